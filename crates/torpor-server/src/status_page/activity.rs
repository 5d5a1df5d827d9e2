//! Turns the stores' cumulative counts into rates and percentiles, and keeps them for the plots.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use serde::Serialize;
use torpor_proto::inspection::{AwakeLeader, StoreActivity};
use torpor_proto::placement::ClusterStatus;
use torpor_proto::{LogIndex, NodeId, RegionId};

use crate::latency::{BUCKET_BOUNDS, RequestKind, estimate_quantile};

const HISTORY_MS: u64 = 120_000;
/// After a longer pause, a rate would be an average over the time when no page was open.
const MAX_INTERVAL_MS: u64 = 10_000;

#[derive(Serialize)]
pub struct Sample {
    time_ms: u64,
    lag_ms: Option<u64>,
    /// The rates are `None` if no store has answered twice in a row.
    reads_per_s: Option<f64>,
    commits_per_s: Option<f64>,
    failures_per_s: Option<f64>,
    read_p99_ms: Option<f64>,
    commit_p99_ms: Option<f64>,
}

#[derive(Default)]
pub struct ActivityHistory {
    samples: VecDeque<Sample>,
    previous_time_ms: u64,
    previous_counts: FxHashMap<NodeId, Vec<Vec<u64>>>,
    previous_failure_counts: FxHashMap<NodeId, u64>,
    previous_indexes: FxHashMap<RegionId, LogIndex>,
}

impl ActivityHistory {
    pub fn list_samples(&self) -> &VecDeque<Sample> {
        &self.samples
    }

    /// Returns each awake region once, with its log entries per second.
    pub fn add_sample(
        &mut self,
        time_ms: u64,
        status: &ClusterStatus,
        activities: Vec<(NodeId, StoreActivity)>,
    ) -> Vec<(AwakeLeader, f64)> {
        let interval_ms =
            time_ms.saturating_sub(std::mem::replace(&mut self.previous_time_ms, time_ms));
        let compute_rate = |count: u64| 1000.0 * count as f64 / interval_ms.max(1) as f64;
        let (mut counts, mut leaders) = (FxHashMap::default(), FxHashMap::default());
        let previous_failure_counts = std::mem::take(&mut self.previous_failure_counts);
        let mut failure_increase = None;
        for (store, StoreActivity { latency_counts, failure_count, awake_leaders }) in activities {
            self.previous_failure_counts.insert(store, failure_count);
            if let Some(previous_count) = previous_failure_counts.get(&store) {
                *failure_increase.get_or_insert(0) += failure_count.saturating_sub(*previous_count);
            }
            counts.insert(store, latency_counts);
            leaders.extend(awake_leaders.into_iter().map(|leader| (leader.region, leader)));
        }
        self.samples.retain(|it| (it.time_ms..it.time_ms + HISTORY_MS).contains(&time_ms));
        if (1..=MAX_INTERVAL_MS).contains(&interval_ms) {
            let reads = self.sum_increases(&counts, &[RequestKind::Read]);
            let commits =
                self.sum_increases(&counts, &[RequestKind::Commit, RequestKind::CrossRegionCommit]);
            let reports =
                status.nodes.iter().filter(|node| node.is_up).filter_map(|node| node.report);
            let estimate_p99_ms = |counts| Some(1000.0 * estimate_quantile(counts, 0.99)?);
            self.samples.push_back(Sample {
                time_ms,
                lag_ms: reports.map(|report| report.resolved_lag_ms).max(),
                reads_per_s: failure_increase.and(reads.last().copied()).map(compute_rate),
                commits_per_s: failure_increase.and(commits.last().copied()).map(compute_rate),
                failures_per_s: failure_increase.map(compute_rate),
                read_p99_ms: estimate_p99_ms(&reads),
                commit_p99_ms: estimate_p99_ms(&commits),
            });
        } else {
            self.previous_indexes.clear();
        }
        self.previous_counts = counts;
        let indexes =
            leaders.values().map(|leader| (leader.region, leader.applied_index)).collect();
        let previous_indexes = std::mem::replace(&mut self.previous_indexes, indexes);
        let add_rate = |leader: AwakeLeader| {
            let previous = previous_indexes.get(&leader.region).unwrap_or(&leader.applied_index);
            let rate = compute_rate(leader.applied_index.0.saturating_sub(previous.0));
            (leader, rate)
        };
        leaders.into_values().map(add_rate).collect()
    }

    /// Leaves out a store that is new or has restarted.
    fn sum_increases(
        &self,
        counts: &FxHashMap<NodeId, Vec<Vec<u64>>>,
        kinds: &[RequestKind],
    ) -> Vec<u64> {
        let mut totals = vec![0; BUCKET_BOUNDS.len() + 1];
        let pairs =
            counts.iter().filter_map(|(id, now)| Some((now, self.previous_counts.get(id)?)));
        let rows = pairs.flat_map(|(now, before)| {
            kinds.iter().filter_map(|kind| now.get(*kind as usize).zip(before.get(*kind as usize)))
        });
        for (now, before) in rows {
            let increases = now.iter().zip(before).map(|(now, before)| now.checked_sub(*before));
            let increases = increases.collect::<Option<Vec<_>>>().unwrap_or_default();
            totals.iter_mut().zip(increases).for_each(|(total, increase)| *total += increase);
        }
        totals
    }
}
