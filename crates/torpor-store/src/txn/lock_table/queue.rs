//! The requests that wait for one key. They are served in order of arrival, and admitted by age.

use std::collections::{BTreeSet, VecDeque};
use std::mem;
use std::time::Duration;

use torpor_proto::MonotonicTime;

use super::request::Request;

/// The service time is a moving average over about this many requests.
const AVERAGED_REQUEST_COUNT: u32 = 16;
/// One long turn, as during a failover, says nothing about the next ones. So a sample counts as at most
/// this multiple of the previous sample or of the average.
const MAX_SAMPLE_FACTOR: u32 = 4;
/// No request holds a key for less. It bounds the length of a queue that has not moved yet.
const MIN_SERVICE_TIME: Duration = Duration::from_micros(250);

pub(super) struct KeyQueue<T> {
    requests: VecDeque<Request<T>>,
    /// A request's sequence number is this plus its index in `requests`.
    head_sequence: u64,
    /// The `first_try_ms` and the sequence number of each request with a `reserving_client`.
    reservation_ages: BTreeSet<(u64, u64)>,
    /// The mean time for which a request stays at the head.
    service_time: Duration,
    previous_sample: Duration,
    head_since: MonotonicTime,
}

impl<T> KeyQueue<T> {
    pub fn new(now: MonotonicTime) -> Self {
        let (requests, head_sequence, reservation_ages, service_time) = Default::default();
        Self {
            requests,
            head_sequence,
            reservation_ages,
            service_time,
            previous_sample: Duration::ZERO,
            head_since: now,
        }
    }

    pub fn count_requests(&self) -> usize {
        self.requests.len()
    }

    pub fn get_head(&self) -> Option<&Request<T>> {
        self.requests.front()
    }

    pub fn into_requests(self) -> VecDeque<Request<T>> {
        self.requests
    }

    /// Adds `request`. A full queue returns the request to refuse instead: its youngest reservation if
    /// `request` is older, or else `request`. The older one takes over the index, so no wait grows.
    pub fn admit_request(&mut self, request: Request<T>, now: MonotonicTime) -> Option<Request<T>> {
        if self.can_serve(self.requests.len(), request.deadline, now) {
            self.push_request(request);
            return None;
        }
        let Some(&(first_try_ms, sequence)) = self.reservation_ages.last() else {
            return Some(request);
        };
        let index = (sequence - self.head_sequence) as usize;
        let has_time = request.deadline >= self.requests[index].deadline
            || self.can_serve(index, request.deadline, now);
        if request.owner.first_try_ms >= first_try_ms || !has_time {
            return Some(request);
        }
        self.reservation_ages.pop_last();
        self.record_age(&request, sequence);
        Some(mem::replace(&mut self.requests[index], request))
    }

    /// Removes the head at its turn.
    pub fn pop_head(&mut self, now: MonotonicTime) -> Option<Request<T>> {
        let sample = now - mem::replace(&mut self.head_since, now);
        let usual_time = mem::replace(&mut self.previous_sample, sample).max(self.service_time);
        let sample = sample.min(MAX_SAMPLE_FACTOR * usual_time);
        self.service_time =
            (self.service_time * (AVERAGED_REQUEST_COUNT - 1) + sample) / AVERAGED_REQUEST_COUNT;
        self.pop_request()
    }

    pub fn pop_expired_head(&mut self, now: MonotonicTime) -> Option<Request<T>> {
        if self.get_head()?.deadline <= now { self.pop_request() } else { None }
    }

    /// Removes the selected requests, at a cost that follows the length of the queue.
    pub fn take_requests(&mut self, is_selected: impl Fn(&Request<T>) -> bool) -> Vec<Request<T>> {
        if !self.requests.iter().any(&is_selected) {
            return Vec::new();
        }
        self.reservation_ages.clear();
        let (taken, kept): (Vec<_>, _) =
            mem::take(&mut self.requests).into_iter().partition(is_selected);
        kept.into_iter().for_each(|request| self.push_request(request));
        taken
    }

    /// Returns whether a request at `index` can expect its turn within two thirds of its time. A full
    /// queue serves every request at that limit. If the limit were `deadline` itself, each caller
    /// would leave just after its grant, and the key would stay idle until that expires.
    fn can_serve(&self, index: usize, deadline: MonotonicTime, now: MonotonicTime) -> bool {
        self.service_time.max(MIN_SERVICE_TIME) * index as u32 <= (deadline - now) * 2 / 3
    }

    fn record_age(&mut self, request: &Request<T>, sequence: u64) {
        if request.reserving_client.is_some() {
            self.reservation_ages.insert((request.owner.first_try_ms, sequence));
        }
    }

    fn push_request(&mut self, request: Request<T>) {
        self.record_age(&request, self.head_sequence + self.requests.len() as u64);
        self.requests.push_back(request);
    }

    fn pop_request(&mut self) -> Option<Request<T>> {
        let request = self.requests.pop_front()?;
        self.reservation_ages.remove(&(request.owner.first_try_ms, self.head_sequence));
        self.head_sequence += 1;
        Some(request)
    }
}
