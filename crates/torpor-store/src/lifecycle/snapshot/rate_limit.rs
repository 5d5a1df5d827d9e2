//! The token bucket for the snapshot data that a store receives. Its workers share it, so that a
//! single large region gets the whole rate.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use torpor_proto::MonotonicTime;

use crate::Tuning;

/// Over these utilizations of a machine with foreground work, a refill slows to the rate of rebalancing.
const YIELDING_UTILIZATIONS: Range<f32> = 0.3..0.6;

/// Why a replica is pulled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Urgency {
    /// The region commits nothing without this replica's data.
    Blocking,
    /// The region's majority may need this replica.
    Voter,
    /// The region has lost a voter.
    Repair,
    /// Balancing, a drain or a manual move.
    Rebalance,
}

impl Urgency {
    /// Returns the tokens for `byte_count`. Charging more for each byte gives a lower rate.
    pub fn get_cost(self, byte_count: usize, utilization: f32, tuning: &Tuning) -> i64 {
        let Range { start, end } = YIELDING_UTILIZATIONS;
        let yielded_share = match self {
            Self::Rebalance => 1.0,
            _ => f64::from((utilization - start) / (end - start)).clamp(0.0, 1.0),
        };
        let max_rate = tuning.snapshot_bytes_per_second as f64;
        let min_rate = max_rate.min(tuning.rebalance_bytes_per_second as f64);
        (byte_count as f64
            * (max_rate / (min_rate + (1.0 - yielded_share) * (max_rate - min_rate))))
            as i64
    }
}

#[derive(Clone, Default)]
pub(crate) struct RateLimit(Arc<Mutex<Bucket>>);

#[derive(Default)]
struct Bucket {
    /// Negative after a chunk that cost more than was left.
    token_count: i64,
    refilled_at: MonotonicTime,
}

impl RateLimit {
    /// A busy worker asks in every batch, which spreads the chunks evenly. An idle one runs only once
    /// a round, so the bucket holds a round's tokens. A voter may overdraw as many, and so precedes
    /// the learners of every worker. A blocking pull precedes the voters likewise.
    pub(super) fn has_tokens(&self, urgency: Urgency, now: MonotonicTime, tuning: &Tuning) -> bool {
        let (bucket, rate) = (&mut *self.0.lock(), tuning.snapshot_bytes_per_second as f64);
        let capacity = (rate * tuning.round_interval.as_secs_f64()) as i64;
        let earned_count = (rate * (now - bucket.refilled_at).as_secs_f64()) as i64;
        if earned_count > 0 {
            bucket.token_count = bucket.token_count.saturating_add(earned_count).min(capacity);
            bucket.refilled_at = now;
        }
        let overdraft = match urgency {
            Urgency::Blocking => 2 * capacity,
            Urgency::Voter => capacity,
            Urgency::Repair | Urgency::Rebalance => 0,
        };
        bucket.token_count >= -overdraft
    }

    /// A negative `cost` returns tokens.
    pub(super) fn take_tokens(&self, cost: i64) {
        self.0.lock().token_count -= cost;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHUNK_BYTES: usize = 100_000;

    /// Returns the megabytes that each of `urgencies` receives in 10 s, if it asks every 100 µs.
    fn measure_shares<const N: usize>(urgencies: [Urgency; N], utilization: f32) -> [usize; N] {
        let tuning = Tuning {
            snapshot_bytes_per_second: 100_000_000,
            rebalance_bytes_per_second: 20_000_000,
            ..Tuning::default()
        };
        let (limit, mut byte_counts) = (RateLimit::default(), [0; N]);
        for now in (0..10_000_000).step_by(100).map(MonotonicTime) {
            for (urgency, byte_count) in urgencies.into_iter().zip(&mut byte_counts) {
                if limit.has_tokens(urgency, now, &tuning) {
                    limit.take_tokens(urgency.get_cost(CHUNK_BYTES, utilization, &tuning));
                    *byte_count += CHUNK_BYTES;
                }
            }
        }
        byte_counts.map(|byte_count| byte_count / 1_000_000)
    }

    #[test]
    fn repair_and_rebalancing_get_their_own_rates() {
        assert_eq!(measure_shares([Urgency::Repair], 0.0), [1000]);
        assert_eq!(measure_shares([Urgency::Rebalance], 0.0), [200]);
    }

    #[test]
    fn repair_slows_to_the_rate_of_rebalancing_on_a_busy_machine() {
        let measure_repair = |utilization| measure_shares([Urgency::Repair], utilization)[0];
        assert_eq!([0.3, 0.45, 0.6, 1.0].map(measure_repair), [1000, 600, 200, 200]);
    }

    #[test]
    fn voter_precedes_a_learner_within_the_rate() {
        let [learner_mb, voter_mb] = measure_shares([Urgency::Repair, Urgency::Voter], 0.0);
        assert_eq!(learner_mb, 0);
        assert!((1000..=1010).contains(&voter_mb), "{voter_mb}");
    }
}
