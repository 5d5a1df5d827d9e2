//! Decides what a worker accepts from outside the store.
//!
//! A check round passes through every worker's inbox, so the time that one batch takes bounds the
//! resolved lag. The inputs from the control, the log and the tasks are always accepted.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use torpor_proto::request::RegionOperation;

use crate::inbox::Backlog;

/// An inbox that takes this long to handle refuses clients' requests.
const TARGET_BATCH_DURATION: Duration = Duration::from_millis(20);
/// A shorter inbox refuses nothing, so a pause of a lightly loaded worker causes no refusal.
const MIN_REQUEST_LIMIT: usize = 256;
/// The largest backlog of a worker or of the log that admits clients' requests.
const REQUEST_BACKLOG_LIMIT: Backlog = Backlog { item_count: 8192, bytes: 64 << 20 };
/// The largest backlog that admits anything.
const MESSAGE_BACKLOG_LIMIT: Backlog = Backlog { item_count: 131_072, bytes: 256 << 20 };

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Admission {
    Nothing,
    /// Messages, feed polls, and the requests of coordinators, which complete admitted work.
    Internal,
    Everything,
}

impl Admission {
    pub fn get_required(operation: &RegionOperation) -> Self {
        if operation.is_internal() { Self::Internal } else { Self::Everything }
    }
}

/// The inbox length that one worker can handle in [`TARGET_BATCH_DURATION`].
pub struct RequestLimit(AtomicUsize);

impl RequestLimit {
    pub fn new() -> Self {
        Self(AtomicUsize::new(REQUEST_BACKLOG_LIMIT.item_count))
    }

    /// Only the worker's thread calls this. A short batch says little about the cost of an item.
    pub fn record_batch(&self, item_count: usize, duration: Duration) {
        if item_count >= MIN_REQUEST_LIMIT / 2 {
            let measured = item_count as f64 * TARGET_BATCH_DURATION.div_duration_f64(duration);
            let measured =
                (measured as usize).clamp(MIN_REQUEST_LIMIT, REQUEST_BACKLOG_LIMIT.item_count);
            self.0.store(measured.midpoint(self.0.load(Ordering::Relaxed)), Ordering::Relaxed);
        }
    }

    pub fn get_admission(&self, inbox: Backlog, log: Backlog) -> Admission {
        let inbox_limit =
            Backlog { item_count: self.0.load(Ordering::Relaxed), ..REQUEST_BACKLOG_LIMIT };
        if inbox.reaches(MESSAGE_BACKLOG_LIMIT) || log.reaches(MESSAGE_BACKLOG_LIMIT) {
            Admission::Nothing
        } else if inbox.reaches(inbox_limit) || log.reaches(REQUEST_BACKLOG_LIMIT) {
            Admission::Internal
        } else {
            Admission::Everything
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_admission(limit: &RequestLimit, item_count: usize) -> Admission {
        limit.get_admission(Backlog { item_count, bytes: 0 }, Backlog::default())
    }

    #[test]
    fn limit_follows_the_cost_of_an_item() {
        let limit = RequestLimit::new();
        (0..20).for_each(|_| limit.record_batch(1000, 2 * TARGET_BATCH_DURATION));
        assert_eq!(get_admission(&limit, 490), Admission::Everything);
        assert_eq!(get_admission(&limit, 510), Admission::Internal);

        (0..20).for_each(|_| limit.record_batch(500, Duration::ZERO));
        assert_eq!(get_admission(&limit, 8000), Admission::Everything);
        assert_eq!(get_admission(&limit, 131_072), Admission::Nothing);
    }

    #[test]
    fn stalled_log_refuses_requests_and_then_messages() {
        let get_admission = |bytes| {
            RequestLimit::new().get_admission(Backlog::default(), Backlog { item_count: 1, bytes })
        };
        assert_eq!(get_admission(64 << 20), Admission::Internal);
        assert_eq!(get_admission(256 << 20), Admission::Nothing);
    }
}
