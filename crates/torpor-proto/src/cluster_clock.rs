//! The cluster's time as another process sees it, whatever that process's wall clock shows.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::Duration;

use crate::{MonotonicTime, Timestamp};

/// A node that has seen no new timestamp for this long may have missed a step of the cluster's time.
const OBSERVATION_TIMEOUT: Duration = Duration::from_secs(2);

/// An observation lowers the estimate by at most a fifth of the time since the previous one, and of this.
const MAX_CORRECTION_INTERVAL_MS: u64 = 500;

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
    /// The monotonic time of the latest observation that counted.
    recorded_at_ms: AtomicU64,
    /// The physical part of the latest argument of `observe_timestamp`.
    newest_ms: AtomicU64,
    confirmed_until_us: AtomicU64,
}

impl ClusterClock {
    /// `now` and `unix_ms` are the local clocks when `cluster_ms` was received. It can have waited in a
    /// socket for any time, so it lowers the estimate only as far as slow timestamps explain.
    pub fn record_time(&self, mut cluster_ms: u64, now: MonotonicTime, unix_ms: u64) {
        let now_ms = now.0 / 1000;
        let estimate_ms = self.extrapolate_time_ms(now);
        if self.has_observation() && cluster_ms < estimate_ms {
            let interval_ms = now_ms.saturating_sub(self.recorded_at_ms.load(Relaxed));
            match interval_ms.min(MAX_CORRECTION_INTERVAL_MS) / 5 {
                0 => return,
                correction_ms => {
                    cluster_ms = cluster_ms.max(estimate_ms.saturating_sub(correction_ms))
                }
            }
        }
        self.recorded_at_ms.store(now_ms, Relaxed);
        self.wall_offset_ms.store(cluster_ms.wrapping_sub(unix_ms), Relaxed);
        self.monotonic_offset_ms.store(cluster_ms.wrapping_sub(now.0 / 1000), Release);
    }

    pub fn has_observation(&self) -> bool {
        self.monotonic_offset_ms.load(Acquire) != 0
    }

    /// Takes the newest timestamp that a node knows. The first one can come from its disk, so only an
    /// increase tells the current time.
    pub fn observe_timestamp(&self, newest_ts: Timestamp, now: MonotonicTime, unix_ms: u64) {
        let newest_ms = newest_ts.physical_ms();
        if (1..newest_ms).contains(&self.newest_ms.swap(newest_ms, Relaxed)) {
            self.record_time(newest_ms, now, unix_ms);
            self.confirmed_until_us.store((now + OBSERVATION_TIMEOUT).0, Release);
        }
    }

    /// Returns the time that a node may pass to its clients, if its timestamps have risen recently.
    /// It ignores the wall clock, because a client would take long to correct a step of that.
    pub fn find_confirmed_time_ms(&self, now: MonotonicTime) -> Option<u64> {
        (now.0 < self.confirmed_until_us.load(Acquire)).then(|| self.extrapolate_time_ms(now))
    }

    /// Returns the newest observed timestamp, rounded down, and when it was first observed.
    pub fn find_observation(&self) -> Option<(Timestamp, MonotonicTime)> {
        let timeout_us = OBSERVATION_TIMEOUT.as_micros() as u64;
        let receive_time = self.confirmed_until_us.load(Acquire).checked_sub(timeout_us)?;
        Some((
            Timestamp::from_physical_ms(self.newest_ms.load(Relaxed)),
            MonotonicTime(receive_time),
        ))
    }

    fn extrapolate_time_ms(&self, now: MonotonicTime) -> u64 {
        self.monotonic_offset_ms.load(Acquire).wrapping_add(now.0 / 1000)
    }

    /// Returns `unix_ms` before the first observation. The wall clock can step back, and the monotonic
    /// clock stops while the machine is suspended. An estimate that is too high harms no request, so
    /// the higher one counts.
    pub fn estimate_time_ms(&self, now: MonotonicTime, unix_ms: u64) -> u64 {
        let by_monotonic = self.extrapolate_time_ms(now);
        let wall_offset_ms = self.wall_offset_ms.load(Relaxed).cast_signed();
        by_monotonic.max(unix_ms.saturating_add_signed(wall_offset_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_recent_increase_of_the_timestamps_confirms_the_time() {
        let (clock, now) = (ClusterClock::default(), MonotonicTime(1000));
        for (newest_ms, expected) in [(0, None), (500, None), (500, None), (9000, Some(9000))] {
            clock.observe_timestamp(Timestamp::from_physical_ms(newest_ms), now, 7);
            assert_eq!(clock.find_confirmed_time_ms(now), expected);
        }
        assert_eq!(clock.find_confirmed_time_ms(now + OBSERVATION_TIMEOUT), None);
    }

    #[test]
    fn observation_that_waited_during_a_pause_does_not_set_the_estimate_back() {
        let (clock, get_time) = (ClusterClock::default(), |ms: u64| MonotonicTime(ms * 1000));
        clock.record_time(50_000, get_time(0), 0);
        clock.record_time(50_100, get_time(60_000), 0);
        assert_eq!(clock.estimate_time_ms(get_time(60_000), 0), 109_900);
    }

    #[test]
    fn estimate_follows_timestamps_that_run_at_their_slowest_rate() {
        for interval_ms in [1, 100] {
            let clock = ClusterClock::default();
            for ms in (0..=100_000).step_by(interval_ms) {
                clock.record_time(50_000 + ms * 9 / 10, MonotonicTime(ms * 1000), 0);
            }
            assert!(clock.estimate_time_ms(MonotonicTime(100_000_000), 0).abs_diff(140_000) <= 2);
        }
    }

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
