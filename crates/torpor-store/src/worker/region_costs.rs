//! Finds the regions that cause most of a worker's work, and reports them to the scheduler.

use std::mem;
use std::time::Duration;

use rustc_hash::FxHashMap;
use torpor_flow::{Cost, WorkClass};
use torpor_proto::placement::{RegionReport, ReplicaLoad};
use torpor_proto::{MonotonicTime, RegionId};

use super::Worker;

const WINDOW: Duration = Duration::from_secs(5);
/// A reported region has at least this cost per second, and the reciprocal of this count as its share.
const MIN_COST_RATE: Cost = Cost::of_gets(5);
const MAX_REPORTED_REGIONS: u64 = 256;
/// At this count, the regions with under a quarter of that share are forgotten, which are at least half.
const MAX_TRACKED_REGIONS: usize = 8 * MAX_REPORTED_REGIONS as usize;
/// A worker with a lower cost per second reports nothing, since the scheduler would move nothing.
const MIN_TOTAL_COST_RATE: Cost = Cost::of_gets(50);

#[derive(Clone, Copy, Default)]
struct RegionCost {
    reads: u64,
    writes: u64,
}

/// The costs of the requests in the current window.
#[derive(Default)]
pub(super) struct RegionCosts {
    costs: FxHashMap<RegionId, RegionCost>,
    total_cost: u64,
    started_at: Option<MonotonicTime>,
}

impl RegionCosts {
    pub fn record_request(&mut self, region: RegionId, class: WorkClass, Cost(cost): Cost) {
        if self.costs.len() >= MAX_TRACKED_REGIONS {
            let min_cost = self.total_cost / (4 * MAX_REPORTED_REGIONS);
            self.costs.retain(|_, it| it.reads + it.writes > min_cost);
        }
        self.total_cost += cost;
        let region = self.costs.entry(region).or_default();
        match class.is_read() {
            true => region.reads += cost,
            false => region.writes += cost,
        }
    }

    /// Returns nothing until the window has ended.
    fn take_loads(&mut self, now: MonotonicTime) -> Vec<(RegionId, ReplicaLoad)> {
        let elapsed = now - *self.started_at.get_or_insert(now);
        if elapsed < WINDOW {
            return Vec::new();
        }
        let Self { costs, total_cost, .. } =
            mem::replace(self, Self { started_at: Some(now), ..Self::default() });
        let get_rate = |cost: u64| (cost as f64 / elapsed.as_secs_f64()) as u32;
        let is_reported = |cost: u64| {
            cost * MAX_REPORTED_REGIONS >= total_cost
                && u64::from(get_rate(cost)) >= MIN_COST_RATE.0
                && u64::from(get_rate(total_cost)) >= MIN_TOTAL_COST_RATE.0
        };
        let regions = costs.into_iter().filter(|(_, it)| is_reported(it.reads + it.writes));
        let mut loads = Vec::from_iter(regions.map(|(region, RegionCost { reads, writes })| {
            (
                region,
                ReplicaLoad {
                    read_cost_rate: get_rate(reads),
                    write_cost_rate: Some(get_rate(writes)),
                },
            )
        }));
        loads.sort_unstable_by_key(|(region, _)| *region);
        loads
    }
}

impl Worker {
    /// Once a round. A hibernated replica reports its reads too, without waking.
    pub(super) fn report_region_costs(&mut self) {
        for (region, mut load) in self.region_costs.take_loads(self.context.env.now) {
            let Some(replica) = self.replicas.get(&region) else { continue };
            if replica.is_serving() && !replica.has_unconfirmed_recovery() {
                load.write_cost_rate.take_if(|_| !replica.is_leader());
                self.context.output.region_reports.push(RegionReport {
                    descriptor: replica.state.descriptor.clone(),
                    replica: replica.id,
                    statistics: None,
                    load: Some(load),
                    is_retained: false,
                });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hot_region_is_found_among_uniform_reads_with_bounded_memory() {
        let mut costs = RegionCosts::default();
        assert_eq!(costs.take_loads(MonotonicTime(0)), []);
        for index in 1..=500_000 {
            costs.record_request(RegionId(index), WorkClass::Read, Cost(25));
            if index % 100 == 0 {
                costs.record_request(RegionId(0), WorkClass::Read, Cost(20));
                costs.record_request(RegionId(0), WorkClass::Lock, Cost(5));
            }
            assert!(costs.costs.len() <= MAX_TRACKED_REGIONS);
        }
        let expected = ReplicaLoad { read_cost_rate: 20_000, write_cost_rate: Some(5000) };
        assert_eq!(costs.take_loads(MonotonicTime(0) + WINDOW), [(RegionId(0), expected)]);
        assert_eq!(costs.take_loads(MonotonicTime(0) + 2 * WINDOW), []);
    }
}
