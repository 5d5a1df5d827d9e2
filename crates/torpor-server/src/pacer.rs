//! Makes a busy thread take larger batches.
//!
//! A batch costs tens of microseconds in wake-ups, socket writes and syncs, on this thread and on
//! those that receive its output. A thread that takes each input as it arrives pays that for nearly
//! every operation until it is saturated, and by then the machine is too. So a thread that is busy
//! for a notable share of its time starts a batch only at intervals, and sleeps in between without
//! being woken. A lightly loaded thread never waits. `journal/throughput.md` has the measurements.

use std::thread;
use std::time::{Duration, Instant};

/// The interval grows from zero to its maximum between these shares of busy time.
const PACED_UTILIZATION: (f64, f64) = (0.15, 0.35);
/// The time over which the utilization is averaged.
const AVERAGING_TIME: Duration = Duration::from_millis(20);
/// A shorter sleep would take longer than asked, and save too little.
const MIN_SLEEP: Duration = Duration::from_micros(60);

pub struct Pacer {
    max_interval: Duration,
    batch_start: Instant,
    previous_batch_end: Instant,
    utilization: f64,
}

impl Pacer {
    pub fn new(max_interval: Duration) -> Self {
        let now = Instant::now();
        Self { max_interval, batch_start: now, previous_batch_end: now, utilization: 0.0 }
    }

    pub fn start_batch(&mut self) {
        self.batch_start = Instant::now();
    }

    /// Sleeps until the next batch may start.
    pub fn finish_batch(&mut self) {
        let sleep_time = self.record_batch(Instant::now());
        if sleep_time >= MIN_SLEEP {
            thread::sleep(sleep_time);
        }
    }

    pub fn is_pacing(&self) -> bool {
        self.utilization > PACED_UTILIZATION.0
    }

    /// Returns the time until the next batch may start.
    pub fn record_batch(&mut self, end: Instant) -> Duration {
        let busy_time = end - self.batch_start;
        let period = end - std::mem::replace(&mut self.previous_batch_end, end);
        let total_time = (AVERAGING_TIME + period).as_secs_f64();
        self.utilization = (self.utilization * AVERAGING_TIME.as_secs_f64()
            + busy_time.as_secs_f64())
            / total_time;
        let (low, high) = PACED_UTILIZATION;
        let factor = ((self.utilization - low) / (high - low)).clamp(0.0, 1.0);
        self.max_interval.mul_f64(factor).saturating_sub(busy_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_last_sleep(busy_time: Duration, period: Duration) -> Duration {
        let mut pacer = Pacer::new(Duration::from_millis(1));
        let record_batch = |_| {
            pacer.batch_start = pacer.previous_batch_end + period - busy_time;
            pacer.record_batch(pacer.batch_start + busy_time)
        };
        (0..2000).map(record_batch).collect::<Vec<_>>()[1999]
    }

    #[test]
    fn only_a_busy_thread_with_short_batches_sleeps() {
        let micros = Duration::from_micros;
        assert_eq!(get_last_sleep(micros(20), micros(200)), Duration::ZERO);
        assert_eq!(get_last_sleep(micros(100), micros(200)), micros(900));
        assert_eq!(get_last_sleep(micros(2000), micros(2000)), Duration::ZERO);
    }
}
