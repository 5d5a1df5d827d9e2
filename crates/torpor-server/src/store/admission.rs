//! Decides what a worker accepts from outside the store.
//!
//! A check round passes through every worker's inbox, so the time that one batch takes bounds the
//! resolved lag. The inputs from the control, the log and the tasks are always accepted.
//!
//! Most of a request's cost comes after its admission, as messages at this and other stores. So the
//! limit is a window on the unanswered requests, which slow batches shrink.

use std::time::Duration;

use torpor_proto::MonotonicTime;
use torpor_proto::request::RegionOperation;

use crate::inbox::Backlog;

/// Two longer batches in a row shrink the window. One alone is usually a round or a page fault, after
/// which a worker with spare capacity catches up. `journal/overload.md` compares other values.
const TARGET_BATCH_DURATION: Duration = Duration::from_millis(25);
/// Fewer requests are never refused, so a pause of a lightly loaded worker causes no refusal.
const MIN_WINDOW: f64 = 256.0;
const MAX_WINDOW: f64 = 8192.0;
const WINDOW_GROWTH_PER_SECOND: f64 = 2048.0;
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

/// The number of unanswered requests that one worker may have: additive increase, multiplicative
/// decrease.
pub struct RequestWindow {
    size: f64,
    last_batch_end: MonotonicTime,
    last_batch_duration: Duration,
}

impl RequestWindow {
    pub fn new() -> Self {
        Self {
            size: MAX_WINDOW,
            last_batch_end: MonotonicTime::default(),
            last_batch_duration: Duration::ZERO,
        }
    }

    /// Adapts the window to a batch that ran from `start` to `end`, and returns its size.
    pub fn record_batch(&mut self, start: MonotonicTime, end: MonotonicTime) -> usize {
        let elapsed = end - std::mem::replace(&mut self.last_batch_end, end);
        let duration =
            std::mem::replace(&mut self.last_batch_duration, end - start).min(end - start);
        let size = match TARGET_BATCH_DURATION.div_duration_f64(duration) {
            ratio if ratio < 1.0 => self.size * ratio.max(0.5),
            _ => self.size + WINDOW_GROWTH_PER_SECOND * elapsed.as_secs_f64(),
        };
        self.size = size.clamp(MIN_WINDOW, MAX_WINDOW);
        self.size as usize
    }
}

/// A snapshot of the queues that one worker's requests pass through.
#[derive(Clone, Copy, Default)]
pub struct WorkerLoad {
    pub inbox: Backlog,
    pub log: Backlog,
    /// The window's size, less the requests that the worker has taken and not answered.
    pub free_window: usize,
    /// The memory budget of each queue. It lowers the limits, and requests may fill half of it.
    pub queue_bytes: usize,
}

impl WorkerLoad {
    /// Every item in the inbox counts against the window, messages too.
    pub fn get_admission(&self) -> Admission {
        let lower_limit =
            |limit: Backlog, bytes| Backlog { bytes: limit.bytes.min(bytes), ..limit };
        let message_limit = lower_limit(MESSAGE_BACKLOG_LIMIT, self.queue_bytes);
        let request_limit = lower_limit(REQUEST_BACKLOG_LIMIT, self.queue_bytes / 2);
        let inbox_limit = Backlog { item_count: self.free_window, ..request_limit };
        if self.inbox.reaches(message_limit) || self.log.reaches(message_limit) {
            Admission::Nothing
        } else if self.inbox.reaches(inbox_limit) || self.log.reaches(request_limit) {
            Admission::Internal
        } else {
            Admission::Everything
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_batches_shrink_the_window_and_time_restores_it() {
        let (mut window, mut now) = (RequestWindow::new(), MonotonicTime::default());
        let mut run_batch = |idle_ms, duration_ms| {
            let start = now + Duration::from_millis(idle_ms);
            now = start + Duration::from_millis(duration_ms);
            window.record_batch(start, now)
        };
        assert_eq!(run_batch(0, 10_000), 8192, "one pause does not shrink the window");
        assert_eq!(run_batch(0, 10_000), 4096, "a second one at most halves it");
        assert_eq!((0..10).map(|_| run_batch(0, 100)).last(), Some(256));
        assert_eq!(run_batch(499, 1), 256 + 1024);
        assert_eq!(run_batch(60_000, 0), 8192);
    }

    #[test]
    fn requests_are_refused_before_messages() {
        let get_admission = |item_count, log_bytes| {
            let inbox = Backlog { item_count, bytes: 0 };
            let log = Backlog { item_count: 1, bytes: log_bytes };
            WorkerLoad { inbox, log, free_window: 100, queue_bytes: usize::MAX }.get_admission()
        };
        assert_eq!(get_admission(99, 0), Admission::Everything);
        assert_eq!(get_admission(100, 0), Admission::Internal);
        assert_eq!(get_admission(0, 64 << 20), Admission::Internal);
        assert_eq!(get_admission(131_072, 0), Admission::Nothing);
        assert_eq!(get_admission(0, 256 << 20), Admission::Nothing);
    }

    #[test]
    fn memory_budget_lowers_the_byte_limits() {
        let get_admission = |bytes| {
            let inbox = Backlog { item_count: 1, bytes };
            WorkerLoad { inbox, free_window: 100, queue_bytes: 1000, ..WorkerLoad::default() }
                .get_admission()
        };
        let expected = [Admission::Everything, Admission::Internal, Admission::Nothing];
        assert_eq!([499, 500, 1000].map(get_admission), expected);
    }
}
