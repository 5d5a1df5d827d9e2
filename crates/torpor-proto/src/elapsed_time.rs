//! The age of timestamps by monotonic clocks, which no step of the wall clocks can raise.
//!
//! A duration that ends by [`ElapsedTime`] can end late, but never early. It does not count the
//! placement service's elections, nor an outage that no node has run through.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{MonotonicTime, Timestamp};

/// A tick within these limits extends the newest sample, so a steady term needs only one.
const MAX_STEADY_INTERVAL_MS: u64 = 250;
const MAX_STEADY_DRIFT_MS: u64 = 50;
/// Samples are dropped while the others are at most this fraction of their age apart.
const RESOLUTION_DIVISOR: u64 = 512;
const THINNING_PERIOD: usize = 64;
const MAX_OUTAGE_COUNT: usize = 16;
/// A shorter pause of the timestamps is not worth a log entry.
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(2);
const OUTAGE_REPORT_DURATION: Duration = Duration::from_secs(60);

/// The cluster's time had reached `ts` at least `age` ago.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimestampAge {
    pub ts: Timestamp,
    pub age: Duration,
}

/// One measurement of the placement leader.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Tick {
    /// The monotonic time since the previous tick of this term, or zero for the first.
    pub interval_ms: u64,
    /// The cluster's time: every higher timestamp is issued later.
    pub ts: Timestamp,
    /// No timestamp was ever issued before, so every lower one counts as arbitrarily old.
    pub is_cluster_start: bool,
    /// The last timestamp before an outage.
    pub outage: Option<TimestampAge>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Sample {
    elapsed_ms: u64,
    ts: Timestamp,
    /// For this long afterwards, the cluster's time advanced like the elapsed time.
    steady_ms: u64,
}

impl Sample {
    /// If one of the two times has advanced by `advance_ms`, the other has advanced by at least this.
    fn get_min_advance_ms(&self, advance_ms: u64) -> u64 {
        advance_ms.min(self.steady_ms).saturating_sub(MAX_STEADY_INTERVAL_MS + MAX_STEADY_DRIFT_MS)
    }
}

/// The sum of the ticks, which is part of the placement state.
///
/// Invariant: the real time between two samples is at least the difference of their `elapsed_ms`, less
/// 1 ms of rounding. An outage is not added to the sum, because the ticks may have counted a part of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ElapsedTime {
    elapsed_ms: u64,
    start_ts: Timestamp,
    /// Ascending in both times.
    samples: Vec<Sample>,
    /// Each with the `elapsed_ms` of its tick.
    outages: Vec<(u64, TimestampAge)>,
}

impl ElapsedTime {
    pub fn apply_tick(&mut self, tick: Tick) {
        self.elapsed_ms += tick.interval_ms;
        if tick.is_cluster_start {
            self.start_ts = tick.ts;
        }
        self.outages.extend(tick.outage.map(|outage| (self.elapsed_ms, outage)));
        self.outages.drain(..self.outages.len().saturating_sub(MAX_OUTAGE_COUNT));
        if let Some(sample) = self.samples.last_mut()
            && let steady_ms = self.elapsed_ms - sample.elapsed_ms
            && tick.interval_ms <= MAX_STEADY_INTERVAL_MS
            && tick.ts.physical_ms().abs_diff(sample.ts.physical_ms() + steady_ms)
                < MAX_STEADY_DRIFT_MS
        {
            sample.steady_ms = steady_ms;
            return;
        }
        self.samples.push(Sample { elapsed_ms: self.elapsed_ms, ts: tick.ts, steady_ms: 0 });
        if self.samples.len().is_multiple_of(THINNING_PERIOD) {
            self.thin_samples();
        }
    }

    /// Returns the highest timestamp that is `age` old, both by `current_ts` and by elapsed time. Of several
    /// outages within `age`, only one counts.
    pub fn get_cutoff_ts(&self, current_ts: Timestamp, age: Duration) -> Timestamp {
        let outage_cutoffs = self.outages.iter().map(|&(recorded_ms, outage)| {
            let outage_age = outage.age + Duration::from_millis(self.elapsed_ms - recorded_ms);
            self.get_ts_before(TimestampAge { age: outage_age, ..outage }, age)
        });
        let cutoff_ts = outage_cutoffs.fold(self.get_sampled_ts(self.elapsed_ms, age), Ord::max);
        cutoff_ts.min(current_ts.saturating_sub(age))
    }

    /// Is [`Self::get_cutoff_ts`], but an outage also counts the later ones that began after its tick. So two
    /// reports of one outage never add up.
    pub fn get_cutoff_ts_across_outages(&self, current_ts: Timestamp, age: Duration) -> Timestamp {
        let mut cutoff_ts = self.get_sampled_ts(self.elapsed_ms, age);
        // Each is an elapsed time, and the real time that has at least passed since.
        let mut known_ages = vec![(self.elapsed_ms, Duration::ZERO)];
        for &(recorded_ms, outage) in self.outages.iter().rev() {
            // The elapsed time stands still during an outage, so an equal one can precede the tick.
            let later = known_ages.iter().filter(|(elapsed_ms, _)| *elapsed_ms > recorded_ms);
            let tick_ages = later.map(|(ms, age)| *age + Duration::from_millis(ms - recorded_ms));
            let outage_age = outage.age + tick_ages.max().unwrap_or_default();
            let start = TimestampAge { age: outage_age, ..outage };
            cutoff_ts = cutoff_ts.max(self.get_ts_before(start, age));
            known_ages.push((self.get_elapsed_ms(outage.ts), outage_age));
        }
        cutoff_ts.min(current_ts.saturating_sub(age))
    }

    /// Returns a timestamp at or below that of `start` which is `age` old.
    fn get_ts_before(&self, start: TimestampAge, age: Duration) -> Timestamp {
        let Some(missing_age) = age.checked_sub(start.age) else { return start.ts };
        self.get_sampled_ts(self.get_elapsed_ms(start.ts), missing_age)
    }

    /// Returns an elapsed time that had passed when the cluster's time reached `ts`.
    fn get_elapsed_ms(&self, ts: Timestamp) -> u64 {
        let earlier = &self.samples[..self.samples.partition_point(|it| it.ts < ts)];
        earlier.last().map_or(0, |it| {
            it.elapsed_ms + it.get_min_advance_ms(ts.physical_ms() - it.ts.physical_ms())
        })
    }

    /// Returns whether a tick with `outage` would raise a cutoff noticeably.
    pub fn lacks_outage(&self, outage: TimestampAge) -> bool {
        let tolerance = MIN_OUTAGE_DURATION / 2;
        self.get_cutoff_ts(Timestamp::MAX, outage.age.saturating_sub(tolerance))
            < outage.ts.saturating_sub(tolerance)
    }

    /// Returns a timestamp that was older than `age` at `elapsed_ms`.
    fn get_sampled_ts(&self, elapsed_ms: u64, age: Duration) -> Timestamp {
        let end_ms = Duration::from_millis(elapsed_ms).saturating_sub(age).as_millis() as u64;
        let earlier = &self.samples[..self.samples.partition_point(|it| it.elapsed_ms < end_ms)];
        earlier.last().map_or(self.start_ts, |it| {
            it.ts.saturating_add(Duration::from_millis(
                it.get_min_advance_ms(end_ms - it.elapsed_ms),
            ))
        })
    }

    fn thin_samples(&mut self) {
        for sample in std::mem::take(&mut self.samples) {
            let max_distance_ms = (self.elapsed_ms - sample.elapsed_ms) / RESOLUTION_DIVISOR;
            if let [.., kept, _] = self.samples[..]
                && sample.elapsed_ms - kept.elapsed_ms <= max_distance_ms
            {
                self.samples.pop();
            }
            self.samples.push(sample);
        }
    }
}

/// Measures the pauses of the cluster's time on one node's monotonic clock.
#[derive(Default)]
pub struct OutageObserver {
    /// The highest timestamp, and when it was first observed.
    newest: Option<(Timestamp, MonotonicTime)>,
    outage: Option<Outage>,
    /// The first observation, or the first after the latest outage.
    resumption_time: MonotonicTime,
}

#[derive(Clone, Copy)]
struct Outage {
    last_ts: Timestamp,
    start_time: MonotonicTime,
    duration: Duration,
}

impl OutageObserver {
    /// The cluster's time must have reached `ts`.
    pub fn observe_timestamp(&mut self, now: MonotonicTime, ts: Timestamp) {
        self.outage.take_if(|it| now - it.start_time > it.duration + OUTAGE_REPORT_DURATION);
        if self.newest.is_none_or(|(_, time)| now - time >= MIN_OUTAGE_DURATION) {
            self.resumption_time = now;
        }
        if self.newest.is_none_or(|(newest_ts, _)| newest_ts < ts)
            && let Some((last_ts, start_time)) = self.newest.replace((ts, now))
            && now - start_time >= self.outage.map_or(MIN_OUTAGE_DURATION, |it| it.duration)
        {
            self.outage = Some(Outage { last_ts, start_time, duration: now - start_time });
        }
    }

    /// Returns whether the cluster's time advances, and has had the time to catch up after an outage.
    pub fn is_time_steady(&self, now: MonotonicTime) -> bool {
        self.newest.is_some_and(|(_, time)| now - time < MIN_OUTAGE_DURATION)
            && now - self.resumption_time >= MIN_OUTAGE_DURATION
    }

    /// Returns the last timestamp before the longest recent outage.
    pub fn find_outage(&self, now: MonotonicTime) -> Option<TimestampAge> {
        self.outage.map(|it| TimestampAge { ts: it.last_ts, age: now - it.start_time })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_S: u64 = 1_000_000_000;

    fn build_ts(time_s: u64) -> Timestamp {
        Timestamp::from_physical_ms((START_S + time_s) * 1000)
    }

    /// Applies the ticks of one term, one for each second.
    fn run_term(elapsed: &mut ElapsedTime, times_s: std::ops::RangeInclusive<u64>) {
        for (index, time_s) in (0..).zip(times_s) {
            let interval_ms = 1000 * index.min(1);
            elapsed.apply_tick(Tick { interval_ms, ts: build_ts(time_s), ..Tick::default() });
        }
    }

    #[test]
    fn cutoff_ignores_a_clock_step_and_is_late_by_at_most_the_resolution() {
        let (mut elapsed, end_s) = (ElapsedTime::default(), 7 * 24 * 3600);
        run_term(&mut elapsed, 0..=end_s);
        assert!(elapsed.samples.len() < 6000, "{} samples", elapsed.samples.len());
        for age_s in (0..end_s).step_by(997) {
            let cutoff_ts = elapsed.get_cutoff_ts(build_ts(2 * end_s), Duration::from_secs(age_s));
            let min_s = end_s.saturating_sub(age_s + age_s / RESOLUTION_DIVISOR + 1);
            assert!((build_ts(min_s)..=build_ts(end_s - age_s)).contains(&cutoff_ts), "{age_s} s");
        }
    }

    #[test]
    fn steady_ticks_share_a_sample_whose_cutoff_is_never_early() {
        for (rate_percent, step_ms, max_sample_count) in
            [(100, 0, 1), (100, 40, 5), (90, 5000, 1100)]
        {
            let get_ts = |time_ms: u64| {
                let advance_ms = time_ms * rate_percent / 100 + time_ms / 70_000 * step_ms;
                build_ts(0).saturating_add(Duration::from_millis(advance_ms))
            };
            let mut elapsed = ElapsedTime::default();
            for time_ms in (0..=600_000).step_by(200) {
                let interval_ms = time_ms.min(200);
                elapsed.apply_tick(Tick { interval_ms, ts: get_ts(time_ms), ..Tick::default() });
            }
            assert!(elapsed.samples.len() <= max_sample_count, "{}", elapsed.samples.len());
            let outage = Some(TimestampAge { ts: get_ts(599_000), age: Duration::from_secs(101) });
            elapsed.apply_tick(Tick { ts: get_ts(700_000), outage, ..Tick::default() });
            for time_ms in (3000..599_000).step_by(37) {
                let age = Duration::from_millis(700_000 - time_ms);
                let cutoff_ts = elapsed.get_cutoff_ts(Timestamp::MAX, age);
                assert!((get_ts(time_ms - 3000)..=get_ts(time_ms)).contains(&cutoff_ts), "{age:?}");
            }
        }
    }

    #[test]
    fn outage_counts_once_and_only_for_the_timestamps_before_it() {
        let (mut elapsed, mut observer) = (ElapsedTime::default(), OutageObserver::default());
        for times_s in [0..=100, 400..=410] {
            run_term(&mut elapsed, times_s.clone());
            times_s.for_each(|it| {
                observer.observe_timestamp(MonotonicTime(it * 1_000_000), build_ts(it))
            });
        }
        let outage = observer.find_outage(MonotonicTime(410_000_000));
        for expected in [true, false] {
            assert_eq!(elapsed.lacks_outage(outage.unwrap()), expected);
            elapsed.apply_tick(Tick { ts: build_ts(410), outage, ..Tick::default() });
        }
        for (age_s, expected_s) in [(5, 404), (20, 100), (309, 100), (350, 58)] {
            let cutoff_ts = elapsed.get_cutoff_ts(Timestamp::MAX, Duration::from_secs(age_s));
            assert_eq!(cutoff_ts, build_ts(expected_s), "{age_s} s");
        }
        assert_eq!(
            elapsed.get_cutoff_ts(Timestamp::MAX, Duration::from_secs(411)),
            Timestamp::ZERO
        );
    }

    /// Several nodes report each outage, with different last timestamps and delays.
    #[test]
    fn cutoff_across_outages_counts_each_one_and_is_never_early() {
        let (mut elapsed, mut reports) = (ElapsedTime::default(), Vec::new());
        for times_s in [0..=100, 400..=420, 620..=640, 740..=760] {
            for (index, time_s) in (0..).zip(times_s.clone()) {
                let outage = reports.pop().filter(|_| index > 0).map(|last_s| TimestampAge {
                    ts: build_ts(last_s),
                    age: Duration::from_secs(time_s - last_s),
                });
                let (interval_ms, ts) = (1000 * index.min(1), build_ts(time_s));
                elapsed.apply_tick(Tick { interval_ms, ts, outage, ..Tick::default() });
            }
            reports = [3, 0, 1, 2, 0].map(|delay_s| times_s.end() - delay_s).into();
        }
        for age_s in 0..760 {
            let age = Duration::from_secs(age_s);
            let cutoff_ts = elapsed.get_cutoff_ts_across_outages(Timestamp::MAX, age);
            assert!(cutoff_ts <= build_ts(760 - age_s), "{age_s} s");
            assert!(cutoff_ts >= elapsed.get_cutoff_ts(Timestamp::MAX, age), "{age_s} s");
            if (660..750).contains(&age_s) {
                assert!(cutoff_ts >= build_ts(760 - age_s - 5), "{age_s} s");
            }
        }
    }
}
