//! A token bucket for one worker's share of the snapshot rate.

use torpor_proto::MonotonicTime;

use crate::StoreConfig;

#[derive(Default)]
pub(super) struct RateLimit {
    /// The bytes taken beyond the rate.
    debt_bytes: i64,
    refilled_at: MonotonicTime,
}

impl RateLimit {
    /// A busy worker refills in every batch, which spreads the chunks evenly. An idle one runs only
    /// once a round, so the bucket holds a round's bytes.
    pub fn refill(&mut self, now: MonotonicTime, config: &StoreConfig) {
        let rate = config.tuning.snapshot_bytes_per_second as f64 / config.worker_count as f64;
        let capacity_bytes = (rate * config.tuning.round_interval.as_secs_f64()) as i64;
        let earned_bytes = (rate * (now - self.refilled_at).as_secs_f64()) as i64;
        if earned_bytes > 0 {
            self.debt_bytes = self.debt_bytes.saturating_sub(earned_bytes).max(-capacity_bytes);
            self.refilled_at = now;
        }
    }

    pub fn has_capacity(&self) -> bool {
        self.debt_bytes <= 0
    }

    pub fn take_bytes(&mut self, byte_count: usize) {
        self.debt_bytes += byte_count as i64;
    }

    pub fn return_bytes(&mut self, byte_count: usize) {
        self.debt_bytes -= byte_count as i64;
    }
}
