//! Shrinks the windows of a worker whose batches are long.
//!
//! A saturated worker's batch holds a fixed part of the admitted work, so it lengthens as the thread gets
//! less CPU time. A round, a lock and a feed poll each wait for several batches. Smaller windows keep the
//! worker as busy, but move the queue in front of the admission, where only new requests wait.

use std::time::Duration;

use crate::Cost;

/// Shorter batches cost throughput, and longer ones delay rounds. `journal/lag-under-overload.md` compares limits.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(20);
/// Where packets make the batches long, a smaller window would only lower the throughput.
const MIN_SCALE: f32 = 0.5;
const SHRINK_FACTOR: f32 = 0.75;
const GROWTH_STEP: f32 = 0.05;

pub struct WindowScale {
    scale: f32,
    /// The sum of the queue delays above `MAX_QUEUE_DELAY` in the current period.
    late_duration: Duration,
}

impl Default for WindowScale {
    fn default() -> Self {
        Self { scale: 1.0, late_duration: Duration::ZERO }
    }
}

impl WindowScale {
    /// Takes the longest time that an input of one batch has waited, other than a client's request.
    pub fn record_queue_delay(&mut self, delay: Duration) {
        if delay > MAX_QUEUE_DELAY {
            self.late_duration += delay;
        }
    }

    /// Shrinks the windows if late batches have taken half of `period`, and otherwise grows them.
    pub fn finish_period(&mut self, period: Duration) {
        self.scale = match std::mem::take(&mut self.late_duration) >= period / 2 {
            true => MIN_SCALE.max(self.scale * SHRINK_FACTOR),
            false => (self.scale + GROWTH_STEP).min(1.0),
        };
    }

    pub fn scale_window(&self, size: Cost) -> Cost {
        Cost((size.0 as f32 * self.scale).ceil() as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_millis(100);

    /// Returns the last window size of a worker whose batch takes `full_batch_ms` at a size of 1,000.
    fn settle_window(scale: &mut WindowScale, full_batch_ms: u64) -> u64 {
        for _ in 0..30 {
            let delay = Duration::from_micros(full_batch_ms * scale.scale_window(Cost(1000)).0);
            (0..PERIOD.div_duration_f32(delay) as u32)
                .for_each(|_| scale.record_queue_delay(delay));
            scale.finish_period(PERIOD);
        }
        scale.scale_window(Cost(1000)).0
    }

    #[test]
    fn window_follows_the_batch_duration_in_both_directions() {
        let mut scale = WindowScale::default();
        assert!((525..=775).contains(&settle_window(&mut scale, 28)));
        assert_eq!(settle_window(&mut scale, 100), 500);
        assert_eq!(settle_window(&mut scale, 15), 1000);
    }

    #[test]
    fn one_short_stall_shrinks_no_window() {
        let mut scale = WindowScale::default();
        scale.record_queue_delay(PERIOD * 4 / 10);
        scale.finish_period(PERIOD);
        assert_eq!(scale.scale_window(Cost(1000)), Cost(1000));
    }
}
