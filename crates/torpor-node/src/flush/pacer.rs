//! Makes a busy thread take larger batches.
//!
//! A batch costs tens of microseconds in wake-ups, socket writes and syncs, on this thread and on
//! those that receive its output. A thread that takes each input as it arrives pays that for nearly
//! every operation until it is saturated, and by then the machine is too. So a thread that is busy
//! for a notable share of its time starts a batch only at intervals, and sleeps in between without
//! being woken. A lightly loaded thread never waits. `journal/throughput.md` has the measurements.

use std::time::Duration;

use torpor_proto::MonotonicTime;

/// A read passes through three batches, and a one-region commit through five.
const MAX_INTERVAL: Duration = Duration::from_micros(700);
/// The interval grows from zero to its maximum between these shares of busy time.
const PACED_UTILIZATION: (f64, f64) = (0.15, 0.35);
/// The time over which the utilization is averaged.
const AVERAGING_TIME: Duration = Duration::from_millis(20);
/// A shorter sleep would take longer than asked, and save too little.
const MIN_SLEEP: Duration = Duration::from_micros(60);

pub struct WorkerPacer {
    batch_start: MonotonicTime,
    previous_batch_end: MonotonicTime,
    utilization: f64,
}

impl WorkerPacer {
    pub fn new(now: MonotonicTime) -> Self {
        Self { batch_start: now, previous_batch_end: now, utilization: 0.0 }
    }

    pub fn is_pacing(&self) -> bool {
        self.utilization > PACED_UTILIZATION.0
    }

    pub fn start_batch(&mut self, now: MonotonicTime) {
        self.batch_start = now;
    }

    /// Returns when the next batch may start, or `None` if it may start now.
    pub fn finish_batch(&mut self, now: MonotonicTime) -> Option<MonotonicTime> {
        let busy_time = now - self.batch_start;
        let period = now - std::mem::replace(&mut self.previous_batch_end, now);
        let total_time = (AVERAGING_TIME + period).as_secs_f64();
        self.utilization = (self.utilization * AVERAGING_TIME.as_secs_f64()
            + busy_time.as_secs_f64())
            / total_time;
        let (low, high) = PACED_UTILIZATION;
        let factor = ((self.utilization - low) / (high - low)).clamp(0.0, 1.0);
        let delay = MAX_INTERVAL.mul_f64(factor).saturating_sub(busy_time);
        (delay >= MIN_SLEEP).then(|| now + delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn settle_delay_us(busy_us: u64, period_us: u64) -> Option<u64> {
        let (mut pacer, mut delay_us) = (WorkerPacer::new(MonotonicTime(0)), None);
        for end_us in (1..=2000).map(|index| index * period_us) {
            pacer.start_batch(MonotonicTime(end_us - busy_us));
            delay_us = pacer.finish_batch(MonotonicTime(end_us)).map(|it| it.0 - end_us);
        }
        delay_us
    }

    #[test]
    fn only_a_busy_thread_with_short_batches_sleeps() {
        assert_eq!(settle_delay_us(20, 200), None);
        assert_eq!(settle_delay_us(100, 200), Some(600));
        assert_eq!(settle_delay_us(2000, 2000), None);
    }
}
