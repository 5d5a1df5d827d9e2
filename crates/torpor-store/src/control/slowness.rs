//! Decides whether this store is slow: much slower than neighbors that carry the same load.
//!
//! A store that is late only because it has more work is busy. Moving its work would spread the overload.
//! But once its confirmed timestamp is so old that it holds every consumer back, the load is no excuse.

use std::collections::VecDeque;
use std::time::Duration;

use torpor_flow::{Cost, FAST_LATENCY, SLOW_DURATION, SLOW_LATENCY};
use torpor_proto::slowness::{DelaysMs, Slowness, StoreSpeed};
use torpor_proto::{MonotonicTime, Timestamp};

use super::confirmed_age::ConfirmedAge;

/// For each of [`Slowness::LOCAL`]. A log record waits for the sync in progress and then for its own.
const MIN_SLOW_DELAYS: [Duration; 3] = [FAST_LATENCY, SLOW_LATENCY, FAST_LATENCY];
/// A neighbor is faster if this store's delay is at least this many times its own.
const MIN_DELAY_RATIO: u16 = 5;
/// Two stores have the same load up to this ratio.
const MAX_LOAD_RATIO: f64 = 1.1;
/// This many faster neighbors must have that load. A single one may share this store's hot regions.
const MIN_COMPARABLE_NEIGHBORS: usize = 2;
/// No store is busy at this cost per second.
pub(super) const LIGHT_LOAD: Cost = Cost::of_gets(1000);
/// A store compares a typical delay of its own with a long one of each neighbor. A delay that begins
/// or ends everywhere then shows in the neighbors' figures earlier and for longer.
const OWN_PERCENTILE: usize = 40;
const PUBLISHED_PERCENTILE: usize = 85;
/// Covers the age of the neighbors' figures, and work that reaches them later.
const CONFIRMATION_DURATION: Duration = Duration::from_millis(500);
const MIN_SAMPLE_COUNT: usize = 5;
/// The evidence can leave with the load, so a finding outlasts it. This doubles with each relapse.
const MIN_FINDING_DURATION: Duration = Duration::from_secs(4);
const MAX_DOUBLINGS: u32 = 4;

/// What the workers have measured in one round.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SpeedSample {
    pub delays_ms: DelaysMs,
    pub cost: Cost,
}

impl SpeedSample {
    pub fn record_delay(&mut self, cause: Slowness, delay: Duration) {
        let longest_ms = &mut self.delays_ms[cause as usize];
        *longest_ms = Some(delay.as_millis().try_into().unwrap_or(u16::MAX)).max(*longest_ms);
    }

    pub fn add_sample(&mut self, other: Self) {
        self.delays_ms = std::array::from_fn(|i| self.delays_ms[i].max(other.delays_ms[i]));
        self.cost.0 += other.cost.0;
    }
}

struct SlownessFinding {
    cause: Slowness,
    confirmed_at: MonotonicTime,
    relapse_count: u32,
    /// Some delay since `confirmed_at` was not slow. A finding also expires while idle neighbors
    /// measure nothing, and the same stall is then no relapse.
    has_recovered: bool,
}

impl SlownessFinding {
    fn get_duration(&self) -> Duration {
        MIN_FINDING_DURATION * (1 << self.relapse_count.min(MAX_DOUBLINGS))
    }

    fn is_current(&self, now: MonotonicTime) -> bool {
        now < self.confirmed_at + self.get_duration()
    }
}

#[derive(Default)]
pub(super) struct SpeedComparison {
    /// How late the timer of the running round fired.
    pub timer_delay: Duration,
    /// The oldest first. That one only marks the start of the interval.
    samples: VecDeque<(MonotonicTime, SpeedSample)>,
    speed: StoreSpeed,
    own_delays_ms: DelaysMs,
    confirmed_age: ConfirmedAge,
    /// That age exceeds its limit, and twice that of most neighbors.
    is_behind: bool,
    /// Since when every round has found this store slower.
    slower_since: Option<MonotonicTime>,
    /// It is kept after its end for as long as another would count as a relapse.
    finding: Option<SlownessFinding>,
}

impl SpeedComparison {
    /// Returns the speed to tell the neighbors.
    pub fn record_round(&mut self, now: MonotonicTime, sample: SpeedSample) -> StoreSpeed {
        self.samples.push_back((now, sample));
        while self.samples.len() > MIN_SAMPLE_COUNT + 1 && now - self.samples[1].0 >= SLOW_DURATION
        {
            self.samples.pop_front();
        }
        let interval = now - self.samples[0].0;
        if interval >= SLOW_DURATION {
            let samples = || self.samples.iter().skip(1).map(|(_, sample)| sample);
            let cost: u64 = samples().map(|sample| sample.cost.0).sum();
            let find_delays = |percentile| {
                std::array::from_fn(|index| {
                    find_percentile(
                        samples().filter_map(|it| it.delays_ms[index]).collect(),
                        percentile,
                    )
                })
            };
            self.own_delays_ms = find_delays(OWN_PERCENTILE);
            self.speed = StoreSpeed {
                delays_ms: find_delays(PUBLISHED_PERCENTILE),
                cost_rate: (cost as f64 / interval.as_secs_f64()) as u32,
            };
        }
        self.speed
    }

    /// Precedes [`Self::judge_store`]. `neighbor_ages` has `None` for a neighbor that could take over no work.
    pub fn compare_ages(
        &mut self,
        round_ts: Timestamp,
        max_age: Duration,
        neighbor_ages: &[Option<Duration>],
    ) {
        self.confirmed_age.record_round(round_ts);
        self.is_behind = self.confirmed_age.find_ages().is_some_and(|(age, latest_age)| {
            let fresher_count = neighbor_ages.iter().flatten().filter(|it| 2 * **it < age).count();
            age.min(latest_age) > max_age && 2 * fresher_count > neighbor_ages.len()
        });
    }

    /// `neighbors` has the speed of each neighbor that could take over work, and `None` for the others.
    /// `has_uncounted_work` says that the store spends CPU time on work that its cost rate omits.
    pub fn judge_store(
        &mut self,
        now: MonotonicTime,
        neighbors: &[Option<StoreSpeed>],
        has_uncounted_work: bool,
    ) -> Option<Slowness> {
        self.finding.take_if(|it| now > it.confirmed_at + 5 * it.get_duration());
        if self.finding.as_ref().is_some_and(|it| !self.is_latest_delay_slow(it.cause))
            && let Some(finding) = &mut self.finding
        {
            finding.has_recovered = true;
        }
        // While a zone is missing, the remaining one could not take this store's work too.
        if 2 * neighbors.iter().flatten().count() <= neighbors.len() {
            return None;
        }
        let cause = Slowness::LOCAL.into_iter().find(|it| self.is_slower(*it, neighbors));
        let cause = cause.filter(|it| *it != Slowness::Cpu || !has_uncounted_work);
        self.slower_since = cause.and(self.slower_since.or(Some(now)));
        let confirmed_cause = cause.filter(|cause| {
            self.slower_since.is_some_and(|since| now - since >= CONFIRMATION_DURATION)
                && self.is_latest_delay_slow(*cause)
        });
        // Prompt rounds with old timestamps wait for the placement service.
        let find_lag_cause = || match self.own_delays_ms[Slowness::Cpu as usize] {
            Some(delay_ms) if Duration::from_millis(delay_ms.into()) < FAST_LATENCY => {
                Slowness::Network
            }
            _ => Slowness::Cpu,
        };
        if let Some(cause) = confirmed_cause.or_else(|| self.is_behind.then(find_lag_cause)) {
            let relapse_count = self.finding.as_ref().map_or(0, |it| {
                it.relapse_count + u32::from(it.has_recovered && !it.is_current(now))
            });
            self.finding = Some(SlownessFinding {
                cause,
                confirmed_at: now,
                relapse_count,
                has_recovered: false,
            });
        }
        self.finding.as_ref().filter(|it| it.is_current(now)).map(|it| it.cause)
    }

    /// The percentile outlasts a stall by over a second, which must neither begin nor extend a finding.
    fn is_latest_delay_slow(&self, cause: Slowness) -> bool {
        if cause == Slowness::Network {
            return self.is_behind;
        }
        let mut samples = self.samples.iter().rev();
        let delay_ms = samples.find_map(|(_, sample)| sample.delays_ms[cause as usize]);
        delay_ms
            .is_some_and(|it| Duration::from_millis(it.into()) >= MIN_SLOW_DELAYS[cause as usize])
    }

    fn is_slower(&self, cause: Slowness, neighbors: &[Option<StoreSpeed>]) -> bool {
        let (index, cost_rate) = (cause as usize, self.speed.cost_rate);
        let Some(delay_ms) = self.own_delays_ms[index] else { return false };
        let measured = neighbors.iter().flatten().filter(|it| it.delays_ms[index].is_some());
        let faster =
            measured.clone().filter(|it| it.delays_ms[index] <= Some(delay_ms / MIN_DELAY_RATIO));
        let has_same_load = |it: &&StoreSpeed| {
            u64::from(cost_rate) <= LIGHT_LOAD.0
                || f64::from(cost_rate) <= MAX_LOAD_RATIO * f64::from(it.cost_rate)
        };
        Duration::from_millis(delay_ms.into()) >= MIN_SLOW_DELAYS[index]
            && faster.clone().count() > measured.count() / 2
            && faster.filter(has_same_load).count() >= MIN_COMPARABLE_NEIGHBORS
    }
}

fn find_percentile(mut values: Vec<u16>, percentile: usize) -> Option<u16> {
    let count = values.len();
    (count >= MIN_SAMPLE_COUNT).then(|| *values.select_nth_unstable(count * percentile / 100).1)
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEAVY_LOAD: u32 = 500_000;

    #[derive(Default)]
    struct TestStore {
        comparison: SpeedComparison,
        now: MonotonicTime,
    }

    impl TestStore {
        /// Each speed is a delay in milliseconds and a cost rate.
        fn run_round(
            &mut self,
            cause: Slowness,
            (delay_ms, cost_rate): (u16, u32),
            neighbors: &[Option<(u16, u32)>],
        ) -> Option<Slowness> {
            let mut sample =
                SpeedSample { cost: Cost((cost_rate / 10).into()), ..Default::default() };
            sample.record_delay(cause, Duration::from_millis(delay_ms.into()));
            let neighbors = Vec::from_iter(neighbors.iter().map(|it| {
                it.map(|(delay_ms, cost_rate)| StoreSpeed {
                    delays_ms: [Some(delay_ms); 3],
                    cost_rate,
                })
            }));
            self.now = self.now + Duration::from_millis(100);
            self.comparison.record_round(self.now, sample);
            self.comparison.judge_store(self.now, &neighbors, false)
        }
    }

    #[test]
    fn only_a_store_that_is_slower_at_the_same_load_is_slow() {
        let (fast, slow, idle) = (Some((2, HEAVY_LOAD)), Some((100, HEAVY_LOAD)), Some((2, 0)));
        for (name, own_speed, neighbors, is_slow) in [
            ("same load", (200, HEAVY_LOAD), &[fast, fast][..], true),
            ("light load", (200, 10_000), &[idle, idle], true),
            ("one failed neighbor", (200, HEAVY_LOAD), &[fast, idle, fast, None], true),
            ("busy", (200, HEAVY_LOAD * 5 / 4), &[fast, fast], false),
            ("two busy stores", (200, HEAVY_LOAD), &[fast, idle, idle, None], false),
            ("short delay", (40, HEAVY_LOAD), &[fast, fast], false),
            ("slow neighbors", (200, HEAVY_LOAD), &[fast, fast, slow, slow], false),
            ("failed zone", (200, HEAVY_LOAD), &[fast, fast, None, None], false),
        ] {
            for cause in Slowness::LOCAL {
                let mut store = TestStore::default();
                let findings =
                    Vec::from_iter((0..30).map(|_| store.run_round(cause, own_speed, neighbors)));
                assert_eq!(findings[29], is_slow.then_some(cause), "{name}");
            }
        }
    }

    #[test]
    fn store_with_an_old_confirmed_timestamp_is_slow_beside_neighbors_of_half_that_age() {
        for (name, gaps_ms, neighbor_age_ms, is_slow) in [
            ("busy neighbors", &[410][..], 400, true),
            ("neighbors of over half its age", &[410], 420, false),
            ("below the limit", &[340], 200, false),
            ("single stalls", &[2000, 100, 100, 100, 100, 100, 100], 200, false),
        ] {
            let (mut store, mut time_ms) = (TestStore::default(), 0);
            let neighbor_ages = [Some(Duration::from_millis(neighbor_age_ms)); 2];
            let mut findings = gaps_ms.iter().cycle().take(30).map(|gap_ms| {
                time_ms += gap_ms;
                let (round_ts, max_age) =
                    (Timestamp::from_physical_ms(time_ms), Duration::from_millis(700));
                store.comparison.compare_ages(round_ts, max_age, &neighbor_ages);
                store.run_round(Slowness::Cpu, (330, HEAVY_LOAD), &[Some((100, HEAVY_LOAD)); 2])
            });
            assert_eq!(findings.find_map(|it| it), is_slow.then_some(Slowness::Cpu), "{name}");
        }
    }

    #[test]
    fn delay_that_begins_and_ends_at_all_stores_makes_none_slow() {
        for offset in -8..=8 {
            let [mut store, mut neighbor] = <[TestStore; 2]>::default();
            let get_delay_ms = |round: i32| if (40..80).contains(&round) { 300 } else { 1 };
            for round in 0..120 {
                let published = neighbor.comparison.speed.delays_ms[Slowness::Syncs as usize];
                let neighbors = [published.map(|delay_ms| (delay_ms, 0)); 2];
                let finding =
                    store.run_round(Slowness::Syncs, (get_delay_ms(round), 0), &neighbors);
                assert_eq!(finding, None, "round {round}, offset {offset}");
                neighbor.run_round(Slowness::Syncs, (get_delay_ms(round + offset), 0), &[]);
            }
        }
    }

    #[test]
    fn finding_ignores_a_short_delay_and_lasts_longer_after_each_relapse() {
        let mut store = TestStore::default();
        let mut run_round =
            |delay_ms| store.run_round(Slowness::Cpu, (delay_ms, 0), &[Some((2, 0)); 2]);
        assert!((0..100).all(|round| run_round(if round % 20 < 8 { 500 } else { 2 }).is_none()));
        for (pause_s, expected_s) in [(0, 4), (5, 8), (5, 16), (100, 4)] {
            assert!((0..10 * pause_s).all(|_| run_round(2).is_none()));
            assert!((0..20).any(|_| run_round(500).is_some()));
            // The percentile needs up to a second to fall.
            let round_count = 1 + (0..).take_while(|_| run_round(2).is_some()).count();
            assert_eq!(round_count / 10, expected_s);
        }
    }
}
