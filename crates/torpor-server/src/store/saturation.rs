//! Detects that a thread of a runtime has no idle time.

use std::time::Duration;

use tokio::runtime::{Handle, RuntimeMetrics};
use torpor_proto::MonotonicTime;

/// Longer than the encoding of one feed frame.
const MIN_SATURATED_DURATION: Duration = Duration::from_millis(100);

pub struct SaturationMonitor {
    metrics: RuntimeMetrics,
    /// For each thread, how often it has parked or unparked, and since when.
    transitions: Vec<(u64, MonotonicTime)>,
}

impl SaturationMonitor {
    pub fn new(runtime: &Handle, now: MonotonicTime) -> Self {
        let metrics = runtime.metrics();
        Self { transitions: vec![(0, now); metrics.num_workers()], metrics }
    }

    pub fn check_saturation(&mut self, now: MonotonicTime) -> bool {
        let mut is_saturated = false;
        for (thread_index, (count, changed_at)) in self.transitions.iter_mut().enumerate() {
            let current_count = self.metrics.worker_park_unpark_count(thread_index);
            if std::mem::replace(count, current_count) != current_count {
                *changed_at = now;
            }
            let is_running = current_count.is_multiple_of(2);
            is_saturated |= is_running && now - *changed_at >= MIN_SATURATED_DURATION;
        }
        is_saturated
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
        assert_eq!([2000, 2099, 2100].map(check_at), [false, false, true]);
    }
}
