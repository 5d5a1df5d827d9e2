//! Turns the stores' cumulative counts into rates and percentiles, and keeps them for the plots.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use serde::Serialize;
use torpor_proto::inspection::{AwakeLeader, StoreActivity};
use torpor_proto::placement::NodeStatus;
use torpor_proto::{NodeId, RegionId};

use crate::latency::{BUCKET_BOUNDS, RequestKind, estimate_quantile};

const HISTORY_MS: u64 = 120_000;
/// After a longer pause, a rate would be an average over the time when no page was open.
const MAX_INTERVAL_MS: u64 = 10_000;

#[derive(Serialize)]
pub struct Sample {
    time_ms: u64,
    lag_ms: Option<u64>,
    /// The rates are `None` unless every live store has answered now, and once before.
    reads_per_s: Option<f64>,
    commits_per_s: Option<f64>,
    failures_per_s: Option<f64>,
    read_p99_ms: Option<f64>,
    commit_p99_ms: Option<f64>,
}

/// A store's answer, and when it arrived. The sample is later if another store was silent.
pub struct TimedActivity {
    pub time_ms: u64,
    pub activity: StoreActivity,
}

#[derive(Default)]
pub struct ActivityHistory {
    samples: VecDeque<Sample>,
    previous_activities: FxHashMap<NodeId, TimedActivity>,
}

/// Two successive answers of one store.
#[derive(Clone, Copy)]
struct Interval<'a> {
    previous: &'a TimedActivity,
    current: &'a TimedActivity,
}

impl ActivityHistory {
    pub fn list_samples(&self) -> &VecDeque<Sample> {
        &self.samples
    }

    /// Returns each awake region once, with its log entries per second unless it has just woken.
    pub fn add_sample(
        &mut self,
        time_ms: u64,
        nodes: &[NodeStatus],
        activities: Vec<(NodeId, TimedActivity)>,
    ) -> Vec<(AwakeLeader, Option<f64>)> {
        self.samples.retain(|it| (it.time_ms..it.time_ms + HISTORY_MS).contains(&time_ms));
        self.previous_activities.retain(|_, it| time_ms <= it.time_ms + MAX_INTERVAL_MS);
        let (mut intervals, mut leaders) = (Vec::new(), FxHashMap::default());
        for (store, current) in &activities {
            let previous = self.previous_activities.get(store);
            let interval = previous.map(|previous| Interval { previous, current });
            let rates = interval.map(Interval::compute_entry_rates).unwrap_or_default();
            for leader in &current.activity.awake_leaders {
                leaders.insert(leader.region, (leader.clone(), rates.get(&leader.region).copied()));
            }
            intervals.extend(interval);
        }
        self.samples.push_back(build_sample(time_ms, nodes, &intervals));
        self.previous_activities.extend(activities);
        leaders.into_values().collect()
    }
}

fn build_sample(time_ms: u64, nodes: &[NodeStatus], intervals: &[Interval]) -> Sample {
    let reports = || nodes.iter().filter(|node| node.is_up).filter_map(|node| node.report);
    // A sum without one of the stores would show a drop that has not happened.
    let intervals = Some(intervals).filter(|it| it.len() >= reports().count().max(1));
    let [reads, commits] =
        [&[RequestKind::Read][..], &[RequestKind::Commit, RequestKind::CrossRegionCommit]]
            .map(|kinds| sum_requests(intervals?, kinds));
    let estimate_p99_ms = |requests: &Option<(f64, Vec<u64>)>| {
        Some(1000.0 * estimate_quantile(&requests.as_ref()?.1, 0.99)?)
    };
    let is_lag_known = !reports().any(|report| report.is_catching_up);
    Sample {
        time_ms,
        lag_ms: reports().map(|report| report.resolved_lag_ms).max().filter(|_| is_lag_known),
        read_p99_ms: estimate_p99_ms(&reads),
        commit_p99_ms: estimate_p99_ms(&commits),
        reads_per_s: reads.map(|(rate, _)| rate),
        commits_per_s: commits.map(|(rate, _)| rate),
        failures_per_s: intervals
            .and_then(|it| it.iter().map(|it| it.compute_failure_rate()).sum()),
    }
}

/// Returns the requests per second and the count in each latency bucket, unless a store has restarted.
fn sum_requests(intervals: &[Interval], kinds: &[RequestKind]) -> Option<(f64, Vec<u64>)> {
    let (mut rate, mut totals) = (0.0, vec![0; BUCKET_BOUNDS.len() + 1]);
    for interval in intervals {
        for kind in kinds {
            let [previous, current] = [interval.previous, interval.current]
                .map(|it| it.activity.latency_counts.get(*kind as usize));
            let increases = current?.iter().zip(previous?).map(|(new, old)| new.checked_sub(*old));
            let increases = increases.collect::<Option<Vec<_>>>()?;
            rate += interval.compute_rate(*increases.last()?);
            totals.iter_mut().zip(increases).for_each(|(total, increase)| *total += increase);
        }
    }
    Some((rate, totals))
}

impl Interval<'_> {
    fn compute_rate(self, count: u64) -> f64 {
        1000.0 * count as f64 / (self.current.time_ms - self.previous.time_ms).max(1) as f64
    }

    fn compute_failure_rate(self) -> Option<f64> {
        let [previous, current] = [self.previous, self.current].map(|it| it.activity.failure_count);
        Some(self.compute_rate(current.checked_sub(previous)?))
    }

    fn compute_entry_rates(self) -> FxHashMap<RegionId, f64> {
        let previous = self.previous.activity.awake_leaders.iter();
        let indexes = FxHashMap::from_iter(previous.map(|it| (it.region, it.applied_index.0)));
        let rates = self.current.activity.awake_leaders.iter().filter_map(|leader| {
            let entry_count = leader.applied_index.0.checked_sub(*indexes.get(&leader.region)?)?;
            Some((leader.region, self.compute_rate(entry_count)))
        });
        rates.collect()
    }
}

#[cfg(test)]
mod tests {
    use torpor_proto::LogIndex;
    use torpor_proto::placement::{NodeInfo, NodeRole};

    use super::*;

    /// Each store serves 1,000 requests of each kind, and appends 1,000 entries, per second.
    fn build_activity(store: u32, time_ms: u64) -> (NodeId, TimedActivity) {
        let (region, applied_index) = (RegionId(store.into()), LogIndex(time_ms));
        let activity = StoreActivity {
            latency_counts: vec![vec![time_ms; BUCKET_BOUNDS.len() + 1]; 3],
            failure_count: 0,
            awake_leaders: vec![AwakeLeader { region, start_key: "".into(), applied_index }],
        };
        (NodeId(store), TimedActivity { time_ms, activity })
    }

    #[test]
    fn rates_are_right_or_unknown_around_a_silent_store() {
        let nodes = [4, 5].map(|id| {
            let (zone, addresses) = Default::default();
            let info = NodeInfo { id: NodeId(id), role: NodeRole::Store, zone, addresses };
            NodeStatus {
                info,
                is_up: true,
                is_unknown: false,
                is_log_stalled: false,
                is_incomplete: false,
                report: Some(Default::default()),
                version: None,
            }
        });
        let mut history = ActivityHistory::default();
        for (answer_ms, sample_ms, stores, expected_reads, expected_entries) in [
            (1000, 1000, 4..6, None, None),
            (2000, 2000, 4..6, Some(2000.0), Some(1000.0)),
            (3000, 3700, 4..5, None, Some(1000.0)),
            (4700, 4700, 4..6, Some(2000.0), Some(1000.0)),
        ] {
            let activities = stores.map(|store| build_activity(store, answer_ms)).collect();
            let leaders = history.add_sample(sample_ms, &nodes, activities);
            assert_eq!(history.samples.back().unwrap().reads_per_s, expected_reads);
            assert_eq!(leaders[0].1, expected_entries);
        }
    }
}
