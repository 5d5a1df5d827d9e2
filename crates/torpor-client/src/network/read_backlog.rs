//! Bounds the requests of one connection that wait in the socket of an overloaded node.
//!
//! With hundreds of connections, reading a request costs as much as serving it, so the node cannot
//! refuse the excess. It reports its backlog instead, and each client sends only as fast as it is read.

use std::time::{Duration, Instant};

use torpor_proto::request::{RegionOperation, Request};
use torpor_routing::CallError;

/// During a backlog, requests are refused once an earlier one has been unread for this long.
const MAX_UNREAD_DURATION: Duration = Duration::from_millis(100);
/// A report is valid for this long, unless another reply withdraws it.
const REPORT_DURATION: Duration = Duration::from_secs(2);
/// A failover would only repeat the requests at the other overloaded nodes.
const MIN_SILENCE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct ReadBacklog {
    end_time: Option<Instant>,
    /// The ID and the time of a request that no reply has shown to be read.
    unread_request: Option<(u64, Instant)>,
}

impl ReadBacklog {
    pub fn is_active(&self, now: Instant) -> bool {
        self.end_time.is_some_and(|end_time| now < end_time)
    }

    pub fn extend_timeout(&self, timeout: Duration, now: Instant) -> Duration {
        if self.is_active(now) { timeout.max(MIN_SILENCE_TIMEOUT) } else { timeout }
    }

    pub fn admit_request(&self, request: &Request, now: Instant) -> Result<(), CallError> {
        let is_unread = |(_, time): (u64, Instant)| now - time > MAX_UNREAD_DURATION;
        match request {
            _ if !self.is_active(now) => Ok(()),
            Request::Forward { .. } => Err(CallError::NotSent),
            _ if is_new_work(request) && self.unread_request.is_some_and(is_unread) => {
                Err(CallError::ReadBacklog)
            }
            _ => Ok(()),
        }
    }

    pub fn record_request(&mut self, id: u64, now: Instant) {
        self.unread_request.get_or_insert((id, now));
    }

    /// `last_id` is the highest ID that a message answers, or `None` for the answer to a ping.
    pub fn record_replies(&mut self, last_id: Option<u64>, has_backlog: bool, now: Instant) {
        self.end_time = has_backlog.then(|| now + REPORT_DURATION);
        self.unread_request.take_if(|(id, _)| last_id.is_none_or(|last_id| last_id >= *id));
    }
}

/// A release, and a commit that holds a reservation, free keys for other clients.
fn is_new_work(request: &Request) -> bool {
    match request {
        Request::Region(request) => match request.operation {
            RegionOperation::Read(_) | RegionOperation::Reserve(_) => true,
            RegionOperation::Commit(_) => request.required_grant.is_none(),
            _ => false,
        },
        request => matches!(request, Request::Coordinate(_)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn request_is_refused_only_behind_an_unread_one_during_a_backlog() {
        let (mut backlog, start_time) = (ReadBacklog::default(), Instant::now());
        let get_time = |time_ms| start_time + Duration::from_millis(time_ms);
        let request = Request::Coordinate(crate::Txn::default().into());
        let list_refusals = |backlog: &ReadBacklog| {
            [50, 500, 5000]
                .map(|time_ms| backlog.admit_request(&request, get_time(time_ms)).is_err())
        };
        backlog.record_request(1, start_time);
        assert_eq!(list_refusals(&backlog), [false; 3]);
        backlog.record_replies(Some(0), true, start_time);
        assert_eq!(list_refusals(&backlog), [false, true, false]);
        assert_eq!(backlog.admit_request(&Request::Ping, get_time(500)), Ok(()));
        // Request 1 waits for a key.
        backlog.record_replies(Some(2), true, start_time);
        assert_eq!(list_refusals(&backlog), [false; 3]);
    }
}
