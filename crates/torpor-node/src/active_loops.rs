//! Decides how many of a store's event loops run its workers.
//!
//! At a light load, wake-ups and packets cost more than the requests. Workers that share a loop share those,
//! and a request changes threads less often. But each waits for the others' batches, so all loops are active as
//! soon as iterations grow long. `journal/active-loops.md` has the measurements.

use std::time::Duration;

use torpor_proto::MonotonicTime;

use crate::{MAX_TICK, MachineLoad};

/// A loop that is busy for this share of its time, in iterations of at least `MAX_TICK` divided by this, is
/// overloaded. Short iterations alone can fill any share, and only grow longer with the load.
const OVERLOAD: (f32, u32) = (0.5, 8);
/// Fewer loops suffice if each would be busy for less than this share, or if iterations are shorter than that.
const UNDERLOAD: (f32, u32) = (0.35, 20);
/// The consecutive measurement periods of underload before each reduction.
const UNDERLOADED_PERIOD_COUNT: u32 = 4;
/// A loop looks for its own overload this many times in a measurement period.
const CHECKS_PER_PERIOD: u32 = 5;

/// The iterations of one loop, or of all, in some interval.
#[derive(Clone, Copy, Debug, Default)]
pub struct LoopUsage {
    pub busy_time: Duration,
    pub iteration_count: u32,
}

impl LoopUsage {
    fn reaches(self, (share, tick_divisor): (f32, u32), available_time: Duration) -> bool {
        self.busy_time >= available_time.mul_f32(share)
            && self.busy_time >= MAX_TICK / tick_divisor * self.iteration_count
    }
}

/// Watches the iterations of one loop.
#[derive(Default)]
pub struct OverloadDetector {
    start_time: MonotonicTime,
    usage: LoopUsage,
}

impl OverloadDetector {
    /// Returns whether all loops must become active.
    pub fn record_iteration(&mut self, duration: Duration, now: MonotonicTime) -> bool {
        self.usage.busy_time += duration;
        self.usage.iteration_count += 1;
        let elapsed = now - self.start_time;
        if elapsed < MachineLoad::MEASUREMENT_PERIOD / CHECKS_PER_PERIOD {
            return false;
        }
        self.start_time = now;
        std::mem::take(&mut self.usage).reaches(OVERLOAD, elapsed)
    }
}

/// Watches the iterations of all loops.
#[derive(Default)]
pub struct UnderloadDetector {
    period_count: u32,
}

impl UnderloadDetector {
    /// Is called once in each measurement period, and returns a lower number of active loops if that suffices.
    /// It is a power of two, so that stores with different numbers still pair most of their loops.
    pub fn finish_period(&mut self, active_count: usize, usage: LoopUsage) -> Option<usize> {
        let lower_count = active_count.next_power_of_two() / 2;
        let available_time = MachineLoad::MEASUREMENT_PERIOD * lower_count as u32;
        let is_underloaded = lower_count > 0 && !usage.reaches(UNDERLOAD, available_time);
        self.period_count = if is_underloaded { self.period_count + 1 } else { 0 };
        (self.period_count == UNDERLOADED_PERIOD_COUNT).then(|| {
            self.period_count = 0;
            lower_count
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of active loops, of seven, after a minute in which they use `core_count` cores.
    fn settle_count(core_count: f32, iteration_us: u64) -> usize {
        let busy_time = MachineLoad::MEASUREMENT_PERIOD.mul_f32(core_count);
        let iteration_count = (busy_time.as_micros() as u64 / iteration_us) as u32;
        let (mut detector, usage) =
            (UnderloadDetector::default(), LoopUsage { busy_time, iteration_count });
        (0..240).fold(7, |count, _| detector.finish_period(count, usage).unwrap_or(count))
    }

    /// Returns when a loop with these iterations first reports an overload, within a second.
    fn find_overload_ms(iteration_us: u64, idle_us: u64) -> Option<u64> {
        let (mut detector, duration) =
            (OverloadDetector::default(), Duration::from_micros(iteration_us));
        let mut times = (0..1_000_000).step_by((iteration_us + idle_us) as usize).skip(1);
        times
            .find(|time| detector.record_iteration(duration, MonotonicTime(*time)))
            .map(|it| it / 1000)
    }

    #[test]
    fn loops_are_merged_while_they_are_mostly_idle_or_their_iterations_are_short() {
        assert_eq!([0.0, 0.5, 1.0, 3.0].map(|cores| settle_count(cores, 1000)), [1, 2, 4, 7]);
        assert_eq!(settle_count(3.0, 100), 1);
    }

    #[test]
    fn single_busy_period_restarts_the_wait() {
        let busy = LoopUsage { busy_time: MachineLoad::MEASUREMENT_PERIOD, iteration_count: 1 };
        let mut detector = UnderloadDetector::default();
        for period in 0..100 {
            let usage =
                if period % UNDERLOADED_PERIOD_COUNT == 0 { busy } else { Default::default() };
            assert_eq!(detector.finish_period(2, usage), None);
        }
    }

    #[test]
    fn only_a_busy_loop_with_long_iterations_is_overloaded() {
        assert_eq!(find_overload_ms(1000, 0), Some(50));
        assert_eq!(find_overload_ms(100, 0), None);
        assert_eq!(find_overload_ms(1000, 3000), None);
    }
}
