//! Distinguishes a slow link or disk from a busy one, whose queue drains from time to time.

use std::time::Duration;

/// A link or disk is slow if no latency was below this for [`SLOW_DURATION`].
pub const SLOW_LATENCY: Duration = Duration::from_millis(90);
pub const SLOW_DURATION: Duration = Duration::from_secs(2);
/// Load leaves a slow link or disk only for one with a latency below this.
pub const FAST_LATENCY: Duration = Duration::from_millis(45);

/// All times are durations since an origin that the caller chooses.
#[derive(Clone, Copy, Debug, Default)]
pub struct SlownessDetector {
    last_normal_at: Duration,
}

impl SlownessDetector {
    pub fn new(now: Duration) -> Self {
        Self { last_normal_at: now }
    }

    pub fn record_latency(&mut self, now: Duration, latency: Duration) {
        if latency < SLOW_LATENCY {
            self.last_normal_at = now;
        }
    }

    pub fn is_slow(&self, now: Duration) -> bool {
        now > self.last_normal_at + SLOW_DURATION
    }
}
