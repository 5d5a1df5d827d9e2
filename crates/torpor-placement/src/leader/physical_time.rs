//! The physical part of timestamps: the members' median clock, without its steps.

use std::time::Duration;

use torpor_proto::MonotonicTime;
use torpor_proto::cluster_clock::scale_to_slowest_rate;

/// The median is followed at once by at most this much. A timestamp cannot be taken back, so a
/// larger step counts only once it has lasted for `STEP_CONFIRMATION_DELAY`.
const MAX_UNCONFIRMED_STEP_MS: u64 = 60_000;
const STEP_CONFIRMATION_DELAY: Duration = Duration::from_secs(120);

/// While it cannot follow the median, it advances by the monotonic clock, because retention, feeds
/// and the resolved lag measure durations in timestamps.
pub(super) struct PhysicalTime {
    /// The latest value of the median that was followed, or the initial minimum.
    base_ms: u64,
    base_time: MonotonicTime,
    /// Since when the median has been more than `MAX_UNCONFIRMED_STEP_MS` ahead.
    step_time: Option<MonotonicTime>,
}

impl PhysicalTime {
    pub fn new(now: MonotonicTime, base_ms: u64) -> Self {
        Self { base_ms, base_time: now, step_time: None }
    }

    /// Returns the time in Unix milliseconds, which never decreases.
    pub fn advance_time(&mut self, now: MonotonicTime, median_ms: u64) -> u64 {
        let min_ms = self.base_ms + scale_to_slowest_rate(now - self.base_time).as_millis() as u64;
        let is_step = median_ms > min_ms + MAX_UNCONFIRMED_STEP_MS;
        if is_step && self.step_time.is_none() {
            *self = Self::new(now, min_ms);
        }
        self.step_time = is_step.then(|| self.step_time.unwrap_or(now));
        let is_unconfirmed =
            self.step_time.is_some_and(|time| now - time < STEP_CONFIRMATION_DELAY);
        if is_unconfirmed {
            // The median is ahead, so there is no lead to give up.
            let elapsed_ms = (now - self.base_time).as_millis() as u64;
            self.base_ms += elapsed_ms;
            self.base_time = self.base_time + Duration::from_millis(elapsed_ms);
            return self.base_ms;
        }
        if median_ms <= min_ms {
            return min_ms;
        }
        *self = Self::new(now, median_ms);
        median_ms
    }
}
