//! The regions whose replicas report a load.
//!
//! They do so every 5 s, so nothing here is replicated: a new leader soon has it again.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_proto::placement::RegionReport;
use torpor_proto::{Key, NodeId, RegionId};

use crate::clock::RunningTime;
use crate::directory::Region;

const RATE_TIMEOUT: Duration = Duration::from_secs(12);
/// Stores report no lower rate of log entries, except along with a change of size.
const MIN_WRITE_RATE: u32 = 50;
/// A region is relocated for its load only once that has lasted.
const MIN_HOT_DURATION: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Default)]
struct Rate {
    value: u32,
    reported_at: RunningTime,
}

impl Rate {
    /// It falls gradually, because the first report of a new replica or leader covers only part of its window.
    fn update(&mut self, value: u32, now: RunningTime) {
        *self = Self { value: value.max(self.value / 4 * 3), reported_at: now };
    }
}

/// What replicas add to their store. Costs are estimated microseconds of CPU time per second.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Load {
    /// Log entries per second.
    pub write_rate: i64,
    /// Of reads, and of applying writes. It moves with a replica.
    pub replica_cost: i64,
    /// Of proposing writes, and of confirming reads. It moves with a leadership.
    pub leader_cost: i64,
}

pub(super) struct HotRegion {
    /// The preferred leader first.
    pub stores: [NodeId; 3],
    pub start_key: Key,
    /// The store that last reported the cost of the writes.
    pub reported_leader: Option<NodeId>,
    hot_since: RunningTime,
    write_rate: Rate,
    write_cost: Rate,
    /// In the order of `stores`.
    read_costs: [Rate; 3],
}

impl HotRegion {
    pub fn has_lasted(&self, now: RunningTime) -> bool {
        now >= self.hot_since + MIN_HOT_DURATION
    }

    /// Reads stay in their zone, so a new store among `stores` takes over those of a replaced one.
    fn get_read_costs(&self, stores: [NodeId; 3]) -> [Rate; 3] {
        let mut replaced_indexes = (0..3).filter(|index| !stores.contains(&self.stores[*index]));
        stores.map(|store| {
            let index =
                self.stores.iter().position(|it| *it == store).or_else(|| replaced_indexes.next());
            index.map_or_else(Rate::default, |index| self.read_costs[index])
        })
    }

    /// Returns the load of each of `stores`, if they held the region and the first one led it.
    pub fn list_loads(&self, stores: [NodeId; 3]) -> [(NodeId, Load); 3] {
        let read_costs = self.get_read_costs(stores).map(|rate| i64::from(rate.value));
        let write_cost = i64::from(self.write_cost.value);
        let leader_cost = write_cost + read_costs.iter().sum::<i64>() / 4;
        std::array::from_fn(|index| {
            let load = Load {
                write_rate: self.write_rate.value.into(),
                replica_cost: write_cost + read_costs[index],
                leader_cost: if index == 0 { leader_cost } else { 0 },
            };
            (stores[index], load)
        })
    }

    pub fn get_load(&self, store: NodeId) -> Load {
        let mut loads = self.list_loads(self.stores).into_iter();
        loads.find(|it| it.0 == store).map(|it| it.1).unwrap_or_default()
    }

    /// Returns the cost of the busiest replica.
    pub fn get_max_cost(&self) -> i64 {
        self.list_loads(self.stores).iter().map(|(_, load)| load.replica_cost).fold(0, i64::max)
    }

    pub fn get_total_cost(&self) -> i64 {
        self.list_loads(self.stores).iter().map(|(_, load)| load.replica_cost).sum()
    }
}

#[derive(Default)]
pub(super) struct HotRegions {
    regions: BTreeMap<RegionId, HotRegion>,
}

impl HotRegions {
    pub fn handle_report(&mut self, region: &Region, report: &RegionReport, now: RunningTime) {
        let (id, stores) = (region.record.id, region.record.get_stores());
        let write_rate = report.statistics.as_ref().map(|it| it.write_rate);
        if report.load.is_some() || write_rate >= Some(MIN_WRITE_RATE) {
            self.regions.entry(id).or_insert_with(|| {
                let start_key = Key::copy_from_slice(&region.range.start);
                let (write_rate, write_cost, read_costs) = Default::default();
                HotRegion {
                    stores,
                    start_key,
                    reported_leader: None,
                    hot_since: now,
                    write_rate,
                    write_cost,
                    read_costs,
                }
            });
        }
        let Some(hot) = self.regions.get_mut(&id) else { return };
        (hot.read_costs, hot.stores) = (hot.get_read_costs(stores), stores);
        if let Some(rate) = write_rate {
            let value = if rate >= MIN_WRITE_RATE { rate } else { 0 };
            hot.write_rate = Rate { value, reported_at: now };
        }
        let reporter = report.descriptor.find_store(report.replica);
        if let Some((load, index)) =
            report.load.zip(stores.iter().position(|it| Some(*it) == reporter))
        {
            hot.read_costs[index].update(load.read_cost_rate, now);
            if let Some(rate) = load.write_cost_rate {
                hot.write_cost.update(rate, now);
                hot.reported_leader = reporter;
            }
        }
    }

    pub fn remove_region(&mut self, id: RegionId) {
        self.regions.remove(&id);
    }

    pub fn remove_expired(&mut self, now: RunningTime) {
        self.regions.retain(|_, HotRegion { write_rate, write_cost, read_costs, .. }| {
            let mut has_load = false;
            for rate in read_costs.iter_mut().chain([write_rate, write_cost]) {
                if now >= rate.reported_at + RATE_TIMEOUT {
                    rate.value = 0;
                }
                has_load |= rate.value > 0;
            }
            has_load
        });
    }

    pub fn has_many_writes(&self, id: RegionId) -> bool {
        self.regions.get(&id).is_some_and(|region| region.write_rate.value > 0)
    }

    pub fn find_region(&self, id: RegionId) -> Option<&HotRegion> {
        self.regions.get(&id)
    }

    pub fn get_load(&self, id: RegionId, store: NodeId) -> Load {
        self.regions.get(&id).map(|region| region.get_load(store)).unwrap_or_default()
    }

    pub fn list_regions(&self) -> impl ExactSizeIterator<Item = (RegionId, &HotRegion)> {
        self.regions.iter().map(|(id, region)| (*id, region))
    }
}
