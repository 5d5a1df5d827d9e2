//! The requests that wait for one key, in order of arrival.

use std::collections::VecDeque;
use std::time::Duration;

use torpor_proto::MonotonicTime;

use super::request::Request;

/// The service time is a moving average over about this many requests.
const AVERAGED_REQUEST_COUNT: u32 = 16;
/// No request holds a key for less. It bounds the length of a queue that has not moved yet.
const MIN_SERVICE_TIME: Duration = Duration::from_micros(250);

pub(super) struct KeyQueue<T> {
    pub requests: VecDeque<Request<T>>,
    /// The mean time for which a request stays at the head.
    service_time: Duration,
    head_since: MonotonicTime,
}

impl<T> KeyQueue<T> {
    pub fn new(now: MonotonicTime) -> Self {
        Self { requests: VecDeque::new(), service_time: Duration::ZERO, head_since: now }
    }

    /// Returns whether a request that arrives `now` can expect its turn within two thirds of its time.
    /// A full queue serves every request at that limit. If the limit were `deadline` itself, each
    /// caller would leave just after its grant, and the key would stay idle until that expires.
    pub fn can_serve(&self, deadline: MonotonicTime, now: MonotonicTime) -> bool {
        let expected_wait = self.service_time.max(MIN_SERVICE_TIME) * self.requests.len() as u32;
        expected_wait <= (deadline - now) * 2 / 3
    }

    pub fn pop_head(&mut self, now: MonotonicTime) -> Option<Request<T>> {
        let sample = now - std::mem::replace(&mut self.head_since, now);
        self.service_time =
            (self.service_time * (AVERAGED_REQUEST_COUNT - 1) + sample) / AVERAGED_REQUEST_COUNT;
        self.requests.pop_front()
    }
}
