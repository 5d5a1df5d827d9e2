//! The cluster's time as another process sees it, whatever that process's wall clock shows.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::Duration;

use crate::MonotonicTime;

/// Returns by how much timestamps advance at least during `duration`. They run this slowly while
/// they are ahead of the members' clocks, which therefore catch up.
pub fn scale_to_slowest_rate(duration: Duration) -> Duration {
    duration - duration / 10
}

/// Extrapolates the latest observation of the cluster's time, in Unix milliseconds.
#[derive(Debug, Default)]
pub struct ClusterClock {
    /// The observed time minus each local clock, modulo 2^64. Zero before the first observation.
    monotonic_offset_ms: AtomicU64,
    wall_offset_ms: AtomicU64,
}

impl ClusterClock {
    /// `now` and `unix_ms` are the local clocks when `cluster_ms` was observed.
    pub fn record_time(&self, cluster_ms: u64, now: MonotonicTime, unix_ms: u64) {
        self.wall_offset_ms.store(cluster_ms.wrapping_sub(unix_ms), Relaxed);
        self.monotonic_offset_ms.store(cluster_ms.wrapping_sub(now.0 / 1000), Release);
    }

    /// Returns `unix_ms` before the first observation. The wall clock can step back, and the monotonic
    /// clock stops while the machine is suspended. An estimate that is too high harms no request, so
    /// the higher one counts.
    pub fn estimate_time_ms(&self, now: MonotonicTime, unix_ms: u64) -> u64 {
        let by_monotonic = self.monotonic_offset_ms.load(Acquire).wrapping_add(now.0 / 1000);
        let wall_offset_ms = self.wall_offset_ms.load(Relaxed).cast_signed();
        by_monotonic.max(unix_ms.saturating_add_signed(wall_offset_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_survives_a_wrong_wall_clock_a_step_back_and_a_suspension() {
        let (clock, get_time) = (ClusterClock::default(), |ms: u64| MonotonicTime(ms * 1000));
        assert_eq!(clock.estimate_time_ms(get_time(5), 700), 700);
        for unix_ms in [1000, 9_000_000] {
            clock.record_time(50_000, get_time(10), unix_ms);
            assert_eq!(clock.estimate_time_ms(get_time(30), unix_ms + 20), 50_020);
            assert_eq!(clock.estimate_time_ms(get_time(30), 0), 50_020);
            assert_eq!(clock.estimate_time_ms(get_time(30), unix_ms + 8000), 58_000);
        }
    }
}
