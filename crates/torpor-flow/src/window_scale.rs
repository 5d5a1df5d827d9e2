//! Shrinks the windows of a worker whose batches are long.
//!
//! A saturated worker's batch holds a fixed part of the admitted work, so it lengthens as the thread gets
//! less CPU time. A commit, a round and an election each wait for several batches. Smaller windows keep the
//! worker as busy, but move the queue in front of the admission, where only new requests wait.
//! `journal/bugs/busy-stores-depose-each-other.md` has the measurements behind the constants.

use std::mem;
use std::time::Duration;

use torpor_proto::MonotonicTime;

use crate::Cost;

/// Shorter batches cost throughput, and longer ones delay rounds and elections.
const TARGET_BATCH_DURATION: Duration = Duration::from_millis(20);
/// The cost of a refusal, as a share of that of an admitted request.
const REFUSAL_WEIGHT: f32 = 0.3;
const MIN_SCALE: f32 = 1.0 / 16.0;
/// Applies while a saturated worker has a backlog of elections, for which the resolved timestamp waits.
const FAILOVER_SCALE: f32 = 1.0 / 64.0;
/// That scale shortens the batches, so it outlasts the saturation. A backlog without a majority never ends.
const FAILOVER_SCALE_DURATION: Duration = Duration::from_secs(1);
/// The factors of the scale in one period. The last applies only if no batch was long.
const MIN_FACTOR: f32 = 0.5;
const SLOW_GROWTH_FACTOR: f32 = 1.1;
const FAST_GROWTH_FACTOR: f32 = 1.5;

#[derive(Default)]
struct Period {
    start_time: MonotonicTime,
    /// The total duration and the number of the batches above `TARGET_BATCH_DURATION`.
    long_batch_duration: Duration,
    long_batch_count: u32,
    admitted_count: u32,
    refused_count: u32,
}

impl Period {
    /// Returns the part of a long batch that admitted work takes. A smaller window would not shorten the rest.
    fn estimate_admitted_duration(&self) -> Duration {
        let admitted_count = self.admitted_count as f32 + 1.0;
        let total_count = admitted_count + REFUSAL_WEIGHT * self.refused_count as f32;
        (self.long_batch_duration / self.long_batch_count).mul_f32(admitted_count / total_count)
    }
}

pub struct WindowScale {
    scale: f32,
    /// Set while `FAILOVER_SCALE` applies.
    failover_end: Option<MonotonicTime>,
    period: Period,
}

impl Default for WindowScale {
    fn default() -> Self {
        Self { scale: 1.0, failover_end: None, period: Period::default() }
    }
}

impl WindowScale {
    pub fn record_batch(&mut self, duration: Duration) {
        if duration > TARGET_BATCH_DURATION {
            self.period.long_batch_duration += duration;
            self.period.long_batch_count += 1;
        }
    }

    pub fn record_admission(&mut self) {
        self.period.admitted_count += 1;
    }

    pub fn record_refusal(&mut self) {
        self.period.refused_count += 1;
    }

    /// Is called about once a round. The worker is saturated if long batches have taken half of the period.
    pub fn finish_period(&mut self, now: MonotonicTime, has_election_backlog: bool) {
        let period =
            mem::replace(&mut self.period, Period { start_time: now, ..Period::default() });
        let is_saturated = period.long_batch_duration > (now - period.start_time) / 2;
        let failover_end =
            is_saturated.then(|| now + FAILOVER_SCALE_DURATION).or(self.failover_end);
        self.failover_end = failover_end.filter(|end| has_election_backlog && now < *end);
        let factor = if self.failover_end.is_some() {
            1.0
        } else if is_saturated {
            TARGET_BATCH_DURATION
                .div_duration_f32(period.estimate_admitted_duration())
                .clamp(MIN_FACTOR, SLOW_GROWTH_FACTOR)
        } else if period.long_batch_count > 0 {
            SLOW_GROWTH_FACTOR
        } else {
            FAST_GROWTH_FACTOR
        };
        self.scale = (self.scale * factor).clamp(MIN_SCALE, 1.0);
    }

    pub fn scale_window(&self, size: Cost) -> Cost {
        let scale = if self.failover_end.is_some() { FAILOVER_SCALE } else { self.scale };
        Cost((size.0 as f32 * scale).ceil() as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_millis(100);
    const FULL_SIZE: Cost = Cost(1024);

    #[derive(Default)]
    struct TestWorker {
        scale: WindowScale,
        now: MonotonicTime,
        /// For each admitted request.
        refusal_count: u32,
        has_election_backlog: bool,
    }

    impl TestWorker {
        /// Returns the last window size. `get_batch_ms` takes the current one.
        fn run_periods(&mut self, period_count: u32, get_batch_ms: impl Fn(u64) -> u64) -> u64 {
            for _ in 0..period_count {
                let (size, end_time) = (self.scale.scale_window(FULL_SIZE).0, self.now + PERIOD);
                while self.now < end_time {
                    let duration = Duration::from_millis(get_batch_ms(size).max(1));
                    (0..size).for_each(|_| self.scale.record_admission());
                    (0..size as u32 * self.refusal_count).for_each(|_| self.scale.record_refusal());
                    self.scale.record_batch(duration);
                    self.now = self.now + duration;
                }
                self.scale.finish_period(self.now, self.has_election_backlog);
            }
            self.scale.scale_window(FULL_SIZE).0
        }
    }

    #[test]
    fn window_follows_the_batch_duration_in_both_directions() {
        let mut worker = TestWorker::default();
        assert!((190..=320).contains(&worker.run_periods(3, |size| size / 10)));
        assert_eq!(worker.run_periods(10, |_| 100), 64);
        assert_eq!(worker.run_periods(7, |size| size / 60), 1024);
    }

    #[test]
    fn one_long_batch_shrinks_no_window() {
        let mut scale = WindowScale::default();
        scale.record_batch(PERIOD * 4 / 10);
        scale.finish_period(MonotonicTime::default() + PERIOD, true);
        assert_eq!(scale.scale_window(FULL_SIZE), FULL_SIZE);
    }

    #[test]
    fn batches_that_are_long_because_of_refusals_shrink_no_window() {
        let mut worker = TestWorker { refusal_count: 10, ..TestWorker::default() };
        assert_eq!(worker.run_periods(10, |_| 60), 1024);
    }

    #[test]
    fn saturated_worker_yields_to_elections_for_a_bounded_time() {
        let mut worker = TestWorker { has_election_backlog: true, ..TestWorker::default() };
        assert_eq!(worker.run_periods(1, |_| 10), 1024);
        assert_eq!(worker.run_periods(1, |_| 30), 16);
        assert_eq!(worker.run_periods(9, |_| 10), 16);
        assert_eq!(worker.run_periods(1, |_| 10), 1024);
        assert_eq!(worker.run_periods(1, |_| 30), 16);
        worker.has_election_backlog = false;
        assert_eq!(worker.run_periods(1, |_| 10), 1024);
    }
}
