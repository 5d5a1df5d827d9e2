//! Tells when a key is due, both by the cluster's time and by elapsed time. It can err only toward later.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use torpor_proto::cluster_clock::scale_to_slowest_rate;
use torpor_proto::elapsed_time::ElapsedTime;
use torpor_proto::expiry::Expiry;
use torpor_proto::{MonotonicTime, Timestamp};

/// A period ends when it would underestimate an age by more than this.
const MAX_ERROR_MS: i64 = 500;
/// Only outages, stalls and clock steps start a period.
const MAX_PERIOD_COUNT: usize = 4096;
/// Every late round exceeds this, so a busy machine keeps such periods for only some minutes.
const MAX_PRECISE_ERROR_MS: i64 = 200;
const MAX_PRECISE_PERIOD_COUNT: usize = 512;
/// Until the placement service's record arrives, any key can turn out to be due.
const INHERITANCE_WAIT_MS: u64 = 250;

/// Rounds during which the cluster's time advanced like the monotonic clock.
#[derive(Clone, Copy)]
struct SteadyPeriod {
    first_cluster_ms: i64,
    first_monotonic_ms: i64,
    last_cluster_ms: i64,
    /// Each cluster time of the period had been observed when the monotonic clock showed it plus this.
    max_offset_ms: i64,
    min_offset_ms: i64,
}

/// The latest `CAPACITY` periods, each of which underestimates an age by at most `ERROR_MS`.
#[derive(Clone, Default)]
struct Periods<const ERROR_MS: i64, const CAPACITY: usize>(VecDeque<SteadyPeriod>);

impl<const ERROR_MS: i64, const CAPACITY: usize> Periods<ERROR_MS, CAPACITY> {
    fn record_round(&mut self, cluster_ms: i64, monotonic_ms: i64) {
        let offset_ms = monotonic_ms - cluster_ms;
        if let Some(period) = self.0.back_mut() {
            let max_offset_ms = period.max_offset_ms.max(monotonic_ms - period.last_cluster_ms);
            let min_offset_ms = period.min_offset_ms.min(offset_ms);
            if max_offset_ms - min_offset_ms <= ERROR_MS {
                *period = SteadyPeriod {
                    last_cluster_ms: cluster_ms,
                    max_offset_ms,
                    min_offset_ms,
                    ..*period
                };
                return;
            }
        }
        if self.0.len() == CAPACITY {
            self.0.pop_front();
        }
        self.0.push_back(SteadyPeriod {
            first_cluster_ms: cluster_ms,
            first_monotonic_ms: monotonic_ms,
            last_cluster_ms: cluster_ms,
            max_offset_ms: offset_ms,
            min_offset_ms: offset_ms,
        });
    }

    /// Returns a monotonic time by which `cluster_ms` had been observed.
    fn find_observation_ms(&self, cluster_ms: i64) -> Option<i64> {
        let period = self.0.get(self.0.partition_point(|it| it.last_cluster_ms < cluster_ms))?;
        Some(match cluster_ms <= period.first_cluster_ms {
            true => period.first_monotonic_ms,
            false => cluster_ms + period.max_offset_ms,
        })
    }
}

#[derive(Clone, Default)]
pub(super) struct ExpiryClock {
    periods: Periods<MAX_ERROR_MS, MAX_PERIOD_COUNT>,
    /// In `periods`, one late round delays every later key by as much.
    precise_periods: Periods<MAX_PRECISE_ERROR_MS, MAX_PRECISE_PERIOD_COUNT>,
    /// The placement service's first and latest record, each with its arrival. They cover the time before
    /// this process, its stalls, and the periods that have been dropped.
    inherited: [Option<(Arc<ElapsedTime>, i64)>; 2],
    /// The latest record covers the latest stall.
    is_record_current: bool,
    monotonic_ms: i64,
}

impl ExpiryClock {
    pub fn observe_round(
        &mut self,
        round_ts: Timestamp,
        now: MonotonicTime,
        elapsed_time: Option<&Arc<ElapsedTime>>,
    ) {
        let (cluster_ms, monotonic_ms) =
            (round_ts.physical_ms() as i64, (now - MonotonicTime::default()).as_millis() as i64);
        self.monotonic_ms = monotonic_ms;
        self.is_record_current = elapsed_time.is_some();
        let [first, latest] = &mut self.inherited;
        if let Some(record) = elapsed_time
            && latest.as_ref().is_none_or(|(known, _)| !Arc::ptr_eq(known, record))
        {
            first.get_or_insert_with(|| (Arc::clone(record), monotonic_ms));
            *latest = Some((Arc::clone(record), monotonic_ms));
        }
        if cluster_ms <= self.get_current_ms() as i64 {
            return;
        }
        self.periods.record_round(cluster_ms, monotonic_ms);
        self.precise_periods.record_round(cluster_ms, monotonic_ms);
    }

    /// Returns the cluster's time as of the latest round.
    pub fn get_current_ms(&self) -> u64 {
        self.periods.0.back().map_or(0, |period| period.last_cluster_ms as u64)
    }

    /// Returns the cluster time at which to examine the key. It is due if that has been reached.
    pub fn estimate_due_ms(&self, expiry: Expiry) -> u64 {
        let Expiry { ttl_ms, deadline_ms } = expiry;
        let current_ms = self.get_current_ms();
        if deadline_ms > current_ms {
            return deadline_ms;
        }
        let start_ms = deadline_ms.saturating_sub(ttl_ms) + 1;
        match self.get_observed_age_ms(start_ms as i64) {
            age_ms if age_ms > ttl_ms => deadline_ms,
            age_ms => match age_ms.max(self.get_inherited_age_ms(start_ms, ttl_ms + 1)) {
                age_ms if age_ms > ttl_ms => deadline_ms,
                _ if !self.is_record_current => current_ms + INHERITANCE_WAIT_MS,
                // The cluster's time can run slowly while the rest of the TTL elapses.
                age_ms => {
                    let remaining = scale_to_slowest_rate(Duration::from_millis(ttl_ms - age_ms));
                    current_ms + 1 + remaining.as_millis() as u64
                }
            },
        }
    }

    fn get_observed_age_ms(&self, cluster_ms: i64) -> u64 {
        let times = [
            self.periods.find_observation_ms(cluster_ms),
            self.precise_periods.find_observation_ms(cluster_ms),
        ];
        let observed_ms = times.into_iter().flatten().min();
        observed_ms.map_or(0, |observed_ms| (self.monotonic_ms - observed_ms).max(0) as u64)
    }

    /// The search ends at `max_age_ms`.
    fn get_inherited_age_ms(&self, cluster_ms: u64, max_age_ms: u64) -> u64 {
        let records = self.inherited.iter().flatten();
        records.map(|it| self.get_recorded_age_ms(it, cluster_ms, max_age_ms)).max().unwrap_or(0)
    }

    fn get_recorded_age_ms(
        &self,
        (elapsed_time, arrival_ms): &(Arc<ElapsedTime>, i64),
        cluster_ms: u64,
        max_age_ms: u64,
    ) -> u64 {
        let has_age = |age_ms| {
            elapsed_time.get_cutoff_ts(Timestamp::MAX, Duration::from_millis(age_ms)).physical_ms()
                >= cluster_ms
        };
        if !has_age(0) {
            return 0;
        }
        let (mut low_ms, mut high_ms) = (0, max_age_ms + 1);
        while high_ms - low_ms > 1 {
            let middle_ms = low_ms.midpoint(high_ms);
            *(if has_age(middle_ms) { &mut low_ms } else { &mut high_ms }) = middle_ms;
        }
        low_ms + (self.monotonic_ms - arrival_ms) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_MS: u64 = 1_800_000_000_000;

    /// Runs rounds until a key that is written after 1 s is due, and returns its age by then.
    fn measure_lifetime_ms(ttl_ms: u64, get_offset_ms: impl Fn(u64) -> u64) -> u64 {
        let get_timestamp =
            |time_ms| Timestamp::from_physical_ms(START_MS + time_ms + get_offset_ms(time_ms));
        let expiry = Expiry { ttl_ms, deadline_ms: 0 }.start_at(get_timestamp(1000));
        let mut clock = ExpiryClock::default();
        let is_due = |time_ms: &u64| {
            let now = MonotonicTime::default() + Duration::from_millis(*time_ms);
            clock.observe_round(get_timestamp(*time_ms), now, None);
            clock.estimate_due_ms(expiry) <= clock.get_current_ms()
        };
        // Each minute has an outage of 3 s.
        (0..).step_by(100).filter(|time_ms| time_ms % 60_000 < 57_000).find(is_due).unwrap() - 1000
    }

    #[test]
    fn estimate_is_not_late_while_a_corrected_step_slows_the_timestamps() {
        let (expiry, mut clock) =
            (Expiry { ttl_ms: 100_000, deadline_ms: START_MS + 100_000 }, ExpiryClock::default());
        let elapsed_time = Arc::default();
        for (time_ms, cluster_ms) in [(0, START_MS), (100, START_MS + 3_600_000)] {
            let now = MonotonicTime::default() + Duration::from_millis(time_ms);
            clock.observe_round(Timestamp::from_physical_ms(cluster_ms), now, Some(&elapsed_time));
        }
        assert_eq!(clock.estimate_due_ms(expiry) - clock.get_current_ms(), 90_001);
    }

    #[test]
    fn late_round_delays_no_later_key() {
        let (expiry, mut clock) =
            (Expiry { ttl_ms: 1000, deadline_ms: START_MS + 6000 }, ExpiryClock::default());
        let is_due = |time_ms: &u64| {
            let now = MonotonicTime::default() + Duration::from_millis(*time_ms);
            clock.observe_round(Timestamp::from_physical_ms(START_MS + time_ms), now, None);
            clock.estimate_due_ms(expiry) <= clock.get_current_ms()
        };
        let mut times = (0..).step_by(100).filter(|time_ms| !(1100..1500).contains(time_ms));
        assert_eq!(times.find(is_due), Some(6200));
    }

    #[test]
    fn clock_steps_and_outages_neither_shorten_nor_extend_a_ttl() {
        for ttl_ms in [5000, 48 * 3_600_000] {
            for (step_time_ms, step_ms) in [(0, 0), (500, 3_600_000), (1100, 300), (3000, 1 << 32)]
            {
                let lifetime_ms =
                    measure_lifetime_ms(
                        ttl_ms,
                        |time_ms| if time_ms < step_time_ms { 0 } else { step_ms },
                    );
                assert!(
                    (ttl_ms..=ttl_ms + 600).contains(&lifetime_ms),
                    "{lifetime_ms} ms with a step of {step_ms} ms"
                );
            }
        }
    }
}
