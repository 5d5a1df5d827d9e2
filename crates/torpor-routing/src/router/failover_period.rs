//! The seconds after a node has failed, during which a client waits where it would report an overload.
//!
//! The operations that a failure has held back reach the survivors together. That burst exceeds their
//! windows and the queues of hot keys, although it drains well within the operations' deadlines.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use torpor_proto::MonotonicTime;

/// It covers an election, the longest wait for a key, and one more try.
const DURATION: Duration = Duration::from_secs(5);
/// An overloaded store can look failed again and again, and most of its excess must still be refused early.
const MIN_GAP: Duration = Duration::from_secs(5);
/// With less time, an operation reports the refusal instead of a timeout.
const MIN_REMAINING_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct FailoverPeriod {
    /// 0 before the first failure.
    end_time: AtomicU64,
}

impl FailoverPeriod {
    pub fn record_failure(&self, now: MonotonicTime) {
        let start_period = |end_time| {
            (end_time == 0 || now >= MonotonicTime(end_time) + MIN_GAP).then(|| (now + DURATION).0)
        };
        _ = self.end_time.fetch_update(Relaxed, Relaxed, start_period);
    }

    /// Returns whether an operation with this `deadline` outlasts a refusal.
    pub fn should_wait(&self, deadline: MonotonicTime, now: MonotonicTime) -> bool {
        now.0 < self.end_time.load(Relaxed) && deadline - now > MIN_REMAINING_TIME
    }
}
