//! Detects that a thread of a runtime is busy for most of its time.

use std::time::Duration;

use tokio::runtime::{Handle, RuntimeMetrics};
use torpor_proto::MonotonicTime;

/// Frames are sent in bursts, once a round. This is a round, less its jitter.
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(80);
/// Includes the time in which the thread waits for a core. A thread that limits its feeds still idles
/// while their polls are with the workers.
const MIN_BUSY_SHARE: f32 = 0.6;

pub struct SaturationMonitor {
    metrics: RuntimeMetrics,
    sampled_at: MonotonicTime,
    /// For each thread, how often it had parked or unparked, and its busy time.
    samples: Vec<(u64, Duration)>,
    is_saturated: bool,
}

impl SaturationMonitor {
    pub fn new(runtime: &Handle, now: MonotonicTime) -> Self {
        let metrics = runtime.metrics();
        let samples = vec![Default::default(); metrics.num_workers()];
        Self { metrics, sampled_at: now, samples, is_saturated: false }
    }

    pub fn check_saturation(&mut self, now: MonotonicTime) -> bool {
        let interval = now - self.sampled_at;
        if interval < MIN_SAMPLE_INTERVAL {
            return self.is_saturated;
        }
        (self.sampled_at, self.is_saturated) = (now, false);
        for (thread_index, sample) in self.samples.iter_mut().enumerate() {
            let count = self.metrics.worker_park_unpark_count(thread_index);
            let busy_time = self.metrics.worker_total_busy_duration(thread_index);
            let (old_count, old_busy_time) = std::mem::replace(sample, (count, busy_time));
            // A thread that does not park publishes its busy time only now and then.
            let has_run_throughout = count == old_count && count.is_multiple_of(2);
            self.is_saturated |=
                has_run_throughout || busy_time - old_busy_time > interval.mul_f32(MIN_BUSY_SHARE);
        }
        self.is_saturated
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn blocked_thread_is_saturated_and_a_parked_one_is_not() {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).build().unwrap();
        let mut monitor = SaturationMonitor::new(runtime.handle(), MonotonicTime(0));
        let mut check_at = |time_ms: u64| monitor.check_saturation(MonotonicTime(1000 * time_ms));
        while runtime.metrics().worker_park_unpark_count(0).is_multiple_of(2) {
            std::thread::yield_now();
        }
        assert_eq!([0, 1000].map(&mut check_at), [false, false]);
        let (sender, receiver) = mpsc::sync_channel(0);
        runtime.spawn(async move { while sender.send(()).is_ok() {} });
        receiver.recv().unwrap();
        assert_eq!([2000, 2079, 2080].map(check_at), [false, false, true]);
    }
}
