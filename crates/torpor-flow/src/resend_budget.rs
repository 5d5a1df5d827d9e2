//! Bounds the bytes that a sender of batches adds while its answers are late or missing.
//!
//! A batch travels once on each path that is known to work. Every other try is speculative, and draws on
//! a budget. So neither an outage nor a congested receiver multiplies the traffic, and a light load still
//! retries at once.

use std::time::Duration;

/// What a message costs in addition to its content, so that the budget also bounds packets.
const MESSAGE_BYTES: usize = 256;
const MIN_BYTES_PER_SECOND: usize = 8 << 10;
const MAX_BALANCE_BYTES: usize = 32 << 10;
/// A receiver drops a request that it has held for this long. On a path that works, the batch was lost.
pub const REQUEST_LIFETIME: Duration = Duration::from_secs(1);

/// The latest try of one batch on a path that worked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LastTry<Path>(Option<(Path, Duration)>);

impl<Path> Default for LastTry<Path> {
    fn default() -> Self {
        Self(None)
    }
}

/// Earns a constant rate, and half of the bytes that are not speculative.
#[derive(Debug, Default)]
pub struct ResendBudget {
    spent_bytes: usize,
    refill_time: Duration,
}

impl ResendBudget {
    /// Returns whether a batch of `byte_count` bytes may be sent at `now`, and if so records that.
    /// `working_path` is the path that has just delivered an answer, and that the try would take.
    pub fn admit_try<Path: PartialEq>(
        &mut self,
        now: Duration,
        working_path: Option<Path>,
        last_try: &mut LastTry<Path>,
        byte_count: usize,
    ) -> bool {
        let cost = byte_count + MESSAGE_BYTES;
        let is_new = |path: &Path| {
            let last_try = last_try.0.as_ref();
            last_try.is_none_or(|(last, time)| last != path || now >= *time + REQUEST_LIFETIME)
        };
        if let Some(path) = working_path.filter(is_new) {
            last_try.0 = Some((path, now));
            self.spent_bytes = self.spent_bytes.saturating_sub(cost / 2);
            return true;
        }
        let elapsed = now.saturating_sub(self.refill_time);
        let earned_bytes = (elapsed.as_secs_f64() * MIN_BYTES_PER_SECOND as f64) as usize;
        if earned_bytes >= MESSAGE_BYTES {
            (self.spent_bytes, self.refill_time) =
                (self.spent_bytes.saturating_sub(earned_bytes), now);
        }
        // A batch above the whole balance is sent when that is unspent, so that it can probe too.
        let is_admitted = self.spent_bytes == 0 || self.spent_bytes + cost <= MAX_BALANCE_BYTES;
        if is_admitted {
            self.spent_bytes += cost;
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the admitted tries of one batch that is offered every 10 ms for 10 s.
    fn count_tries(byte_count: usize, find_path: impl Fn(u64) -> Option<u64>) -> usize {
        let (mut budget, mut last_try) = (ResendBudget::default(), LastTry::default());
        let is_admitted = |time_ms: &u64| {
            let now = Duration::from_millis(*time_ms);
            budget.admit_try(now, find_path(*time_ms), &mut last_try, byte_count)
        };
        (0..10_000).step_by(10).filter(is_admitted).count()
    }

    #[test]
    fn tries_without_a_working_path_stay_within_the_constant_rate() {
        for byte_count in [0, 1000, 20_000, 100_000] {
            let cost = byte_count + MESSAGE_BYTES;
            let max_bytes = 10 * MIN_BYTES_PER_SECOND + MAX_BALANCE_BYTES.max(cost);
            let try_count = count_tries(byte_count, |_| None);
            assert!(
                (1..=max_bytes / cost).contains(&try_count),
                "{try_count} of {byte_count} bytes"
            );
        }
    }

    #[test]
    fn large_batch_takes_each_working_path_once_in_its_lifetime() {
        let mut last_try = LastTry::default();
        let mut budget = ResendBudget { spent_bytes: usize::MAX / 2, ..ResendBudget::default() };
        let results = [(0, 1), (100, 1), (200, 2), (1100, 2), (1200, 2)].map(|(time_ms, path)| {
            budget.admit_try(Duration::from_millis(time_ms), Some(path), &mut last_try, 100_000)
        });
        assert_eq!(results, [true, false, true, false, true]);
    }
}
