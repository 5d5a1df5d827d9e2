//! Decides when a node runs a worker's batch, syncs its log or writes to a socket.
//!
//! [`FlushPolicy`] derives the least interval between batches from the load of the whole node.
//! [`WorkerPacer`] and [`SendInterval`] give the deadlines of one worker and of one link.

mod pacer;
mod rule;
mod send_interval;

use std::cell::LazyCell;
use std::time::Duration;

use strum::{EnumCount, VariantArray};
use torpor_proto::MonotonicTime;

pub use self::pacer::WorkerPacer;
use self::rule::{BatchingLimits, BatchingRule};
pub use self::send_interval::{SendDecision, SendInterval};

const UPDATE_PERIOD: Duration = Duration::from_millis(100);
/// With fewer, each request waits for the previous one, so a delay would merge nothing.
const MIN_INPUTS_PER_BATCH: u64 = 2;

#[derive(Clone, Copy, PartialEq, Eq, EnumCount, VariantArray)]
pub enum BatchKind {
    Worker,
    LogSync,
    PeerPacket,
    ClientPacket,
}

impl BatchKind {
    /// A transaction crosses about ten peer links in a row, and its client's stream two to four times.
    fn get_limits(self) -> BatchingLimits {
        let (max_interval_ms, min_batches_per_core_second, target_utilization) = match self {
            Self::Worker => (2, 250.0, 0.4),
            Self::LogSync => (6, 60.0, 0.4),
            Self::PeerPacket => (8, 450.0, 0.4),
            Self::ClientPacket => (100, 900.0, 0.65),
        };
        BatchingLimits {
            max_interval: Duration::from_millis(max_interval_ms),
            min_batches_per_core_second,
            target_utilization,
        }
    }
}

/// Totals since the start of the process.
#[derive(Clone, Copy, Default)]
pub struct LoadCounts {
    /// Indexed by [`BatchKind`].
    pub batch_counts: [u64; BatchKind::COUNT],
    pub worker_input_count: u64,
}

pub struct FlushPolicy {
    core_count: usize,
    min_peer_interval: Duration,
    rules: [BatchingRule; BatchKind::COUNT],
    period_start: (MonotonicTime, LoadCounts),
}

impl FlushPolicy {
    pub fn new(
        now: MonotonicTime,
        counts: LoadCounts,
        core_count: usize,
        min_peer_interval: Duration,
    ) -> Self {
        let rules =
            std::array::from_fn(|index| BatchingRule::new(BatchKind::VARIANTS[index].get_limits()));
        Self { core_count, min_peer_interval, rules, period_start: (now, counts) }
    }

    /// Returns the least time between the starts of two batches of one thread or connection.
    pub fn get_interval(&self, kind: BatchKind) -> Duration {
        let interval = self.rules[kind as usize].get_interval();
        if kind == BatchKind::PeerPacket { interval.max(self.min_peer_interval) } else { interval }
    }

    /// Returns when [`Self::handle_load`] is due.
    pub fn poll_timeout(&self) -> MonotonicTime {
        self.period_start.0 + UPDATE_PERIOD
    }

    /// `measure_utilization` gives the busy share of the cores. It is not called on a quiet node.
    pub fn handle_load(
        &mut self,
        now: MonotonicTime,
        counts: LoadCounts,
        measure_utilization: impl FnOnce() -> f64,
    ) {
        let (start_time, start_counts) = std::mem::replace(&mut self.period_start, (now, counts));
        let core_seconds = (now - start_time).as_secs_f64() * self.core_count as f64;
        let utilization = LazyCell::new(measure_utilization);
        let count_batches =
            |index: usize| counts.batch_counts[index] - start_counts.batch_counts[index];
        let input_count = counts.worker_input_count - start_counts.worker_input_count;
        let is_sequential =
            input_count < MIN_INPUTS_PER_BATCH * count_batches(BatchKind::Worker as usize);
        for (index, rule) in self.rules.iter_mut().enumerate() {
            let batch_rate =
                if is_sequential { 0.0 } else { count_batches(index) as f64 / core_seconds };
            rule.update_interval(batch_rate, || *utilization);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the intervals after a second with 10,000 batches of each kind on one saturated core.
    fn settle_intervals_ms(inputs_per_batch: u64) -> Vec<u128> {
        let mut policy =
            FlushPolicy::new(MonotonicTime(0), LoadCounts::default(), 1, Duration::from_millis(3));
        for batch_count in (1000..=10_000).step_by(1000) {
            let counts = LoadCounts {
                batch_counts: [batch_count; BatchKind::COUNT],
                worker_input_count: batch_count * inputs_per_batch,
            };
            policy.handle_load(policy.poll_timeout(), counts, || 1.0);
        }
        BatchKind::VARIANTS.iter().map(|kind| policy.get_interval(*kind).as_millis()).collect()
    }

    #[test]
    fn only_concurrent_load_raises_the_intervals() {
        assert_eq!(settle_intervals_ms(1), [0, 0, 3, 0]);
        assert_eq!(settle_intervals_ms(2), [2, 6, 8, 100]);
    }
}
