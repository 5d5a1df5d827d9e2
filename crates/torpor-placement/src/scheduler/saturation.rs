//! Relieves the stores whose machines are short of CPU time.
//!
//! The other planners balance estimated costs, which are the same on every machine. This one starts from
//! each machine's measured utilization, so it gives the hottest regions to the fastest machines. Stores
//! that share a machine report the same utilization, and exchange nothing.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use torpor_proto::region::RegionAction;
use torpor_proto::{NodeId, RegionId};

use super::capacity::SpaceClass;
use super::hot_regions::{HotRegion, Load};
use super::operations::apply_action;
use super::pass::Pass;
use super::view::View;
use crate::clock::RunningTime;
use crate::counters::Counter;
use crate::directory::to_copyset;

/// A relocation shows in the utilization after about this long.
const PLANNING_INTERVAL: Duration = Duration::from_secs(4);
/// The loss of a zone raises the utilization of the others by about a fifth.
const SATURATED_PERCENT: f64 = 75.0;
/// No other planner moves load to a machine that has this utilization, and this much more than the median.
const BUSY_PERCENT: u8 = 70;
const BUSY_MARGIN_PERCENT: u8 = 6;
/// The receiver must stay this far below the sender's present utilization.
const MIN_GAIN_PERCENT: f64 = 10.0;
/// A smaller relief is not worth a relocation.
const MIN_RELIEF_PERCENT: f64 = 0.5;
/// A new neighbor counts as this much utilization in the choice of a receiver.
const NEIGHBOR_PENALTY_PERCENT: f64 = 0.5;
/// Utilization grows with this power of the cost, since a busier store has larger batches.
const COST_EXPONENT: f64 = 0.5;
/// The work for regions that are not hot, as a share of the mean cost of a store.
const BASE_COST_SHARE: f64 = 0.25;
/// These three bound the work of one pass.
const MAX_RELIEVED_STORES: usize = 24;
const MAX_RELOCATIONS_PER_STORE: usize = 4;
const MAX_EVALUATED_REGIONS: usize = 8;
/// A receiver that turns out to be saturated can pass a region on after this long.
const SETTLING_DURATION: Duration = Duration::from_secs(7);
/// A region does not return to a store that has shed it within this time.
const RETURN_DELAY: Duration = Duration::from_secs(60);
/// The other planners count a shed load at its former store for this long, or they would refill that.
const SHED_LOAD_LIFETIME: Duration = Duration::from_secs(10 * 60);

#[derive(Default)]
pub(super) struct Saturation {
    next_plan_at: RunningTime,
    /// At the previous plan.
    previous_percents: FxHashMap<NodeId, u8>,
    median_percent: u8,
    /// The latest that each store has shed of each region, and when.
    shed_loads: BTreeMap<(RegionId, NodeId), (Load, RunningTime)>,
}

impl Saturation {
    /// Unlike the shed loads, this is known to a new placement leader too.
    pub fn is_busy(&self, store: NodeId) -> bool {
        let min_percent = BUSY_PERCENT.max(self.median_percent.saturating_add(BUSY_MARGIN_PERCENT));
        self.previous_percents.get(&store).is_some_and(|percent| *percent >= min_percent)
    }

    pub fn list_shed_loads(&self) -> impl Iterator<Item = (NodeId, Load)> {
        self.shed_loads.iter().map(|((_, store), (load, _))| (*store, *load))
    }

    /// Returns whether `store`, or any store, has shed a part of `region` within `period`.
    fn has_shed(
        &self,
        region: RegionId,
        store: Option<NodeId>,
        now: RunningTime,
        period: Duration,
    ) -> bool {
        let mut loads = self.shed_loads.range((region, NodeId(0))..=(region, NodeId(u32::MAX)));
        loads.any(|((_, from), (_, time))| {
            store.is_none_or(|it| it == *from) && now < *time + period
        })
    }

    pub fn remove_expired(&mut self, now: RunningTime) {
        self.shed_loads.retain(|_, (_, time)| now < *time + SHED_LOAD_LIFETIME);
    }
}

#[derive(Default)]
struct Machine {
    /// The lower and the higher one of two measurements, so that a burst moves nothing.
    low_percent: f64,
    high_percent: f64,
    measured_cost: f64,
    /// Once the operations in progress have ended.
    planned_cost: f64,
}

impl Machine {
    fn get_growth(&self, added_cost: f64) -> f64 {
        ((self.planned_cost + added_cost) / self.measured_cost).powf(COST_EXPONENT)
    }

    fn predict_after_shedding(&self, cost: f64) -> f64 {
        self.low_percent * self.get_growth(-cost)
    }

    fn predict_after_receiving(&self, cost: f64) -> f64 {
        self.high_percent * self.get_growth(cost)
    }
}

/// Of the stores in service that have measured their utilization.
type Machines = FxHashMap<NodeId, Machine>;

struct Relocation {
    region: RegionId,
    action: RegionAction,
    to: NodeId,
    load: Load,
    /// The higher predicted utilization of the two stores, with the penalty for new neighbors.
    score: f64,
}

fn get_cost(load: Load) -> f64 {
    (load.replica_cost + load.leader_cost) as f64
}

/// Returns `stores` with the actual leader first.
fn order_stores(view: &View, hot: &HotRegion, stores: [NodeId; 3]) -> [NodeId; 3] {
    match hot.reported_leader {
        Some(leader) if !view.get_store(stores[0]).condition.is_in_service() => {
            apply_action(stores, &RegionAction::PreferLeader(leader))
        }
        _ => stores,
    }
}

impl Pass<'_, '_> {
    pub fn plan_saturation_relief(&mut self) {
        let now = self.context.now;
        if now < self.scheduler.saturation.next_plan_at {
            return;
        }
        self.scheduler.saturation.next_plan_at = now + PLANNING_INTERVAL;
        let (mut machines, mean_cost) = self.measure_machines();
        let mut stores =
            Vec::from_iter(self.view.list_stores().filter(|it| machines.contains_key(it)));
        stores.sort_by_key(|store| Reverse(machines[store].predict_after_shedding(0.0) as u32));
        let mut relieved_count = 0;
        for from in stores {
            let relocation_count = (0..MAX_RELOCATIONS_PER_STORE)
                .take_while(|_| self.relieve_store(from, &mut machines, mean_cost))
                .count();
            relieved_count += usize::from(relocation_count > 0);
            if relieved_count == MAX_RELIEVED_STORES {
                break;
            }
        }
    }

    /// Also returns the mean cost of their hot regions.
    fn measure_machines(&mut self) -> (Machines, f64) {
        let (view, scheduler) = (&self.view, &mut *self.scheduler);
        let previous_percents = std::mem::take(&mut scheduler.saturation.previous_percents);
        let mut machines = Machines::default();
        for store in view.list_stores().filter(|it| view.get_store(*it).condition.is_in_service()) {
            let report = self.context.liveness.get_latest_report(store);
            let Some(percent) = report.and_then(|it| it.cpu_percent) else { continue };
            scheduler.saturation.previous_percents.insert(store, percent);
            if let Some(&previous) = previous_percents.get(&store) {
                let (low_percent, high_percent) =
                    (percent.min(previous).into(), percent.max(previous).into());
                machines.insert(store, Machine { low_percent, high_percent, ..Machine::default() });
            }
        }
        let mut percents = Vec::from_iter(scheduler.saturation.previous_percents.values().copied());
        percents.sort_unstable();
        scheduler.saturation.median_percent =
            percents.get(percents.len() / 2).copied().unwrap_or(0);
        for (id, hot) in scheduler.hot_regions.list_regions() {
            let operation = scheduler.operations.find_operation(id);
            let final_stores = operation.map_or(hot.stores, |it| it.get_final_stores());
            for (store, load) in hot.list_loads(order_stores(view, hot, hot.stores)) {
                machines.entry(store).and_modify(|it| it.measured_cost += get_cost(load));
            }
            for (store, load) in hot.list_loads(order_stores(view, hot, final_stores)) {
                machines.entry(store).and_modify(|it| it.planned_cost += get_cost(load));
            }
        }
        let total_cost: f64 = machines.values().map(|it| it.measured_cost).sum();
        let mean_cost = total_cost / machines.len().max(1) as f64;
        let base_cost = (BASE_COST_SHARE * mean_cost).max(1.0);
        for machine in machines.values_mut() {
            machine.measured_cost += base_cost;
            machine.planned_cost += base_cost;
        }
        (machines, mean_cost)
    }

    /// Returns whether it has started a relocation.
    fn relieve_store(&mut self, from: NodeId, machines: &mut Machines, mean_cost: f64) -> bool {
        if machines[&from].predict_after_shedding(0.0) < SATURATED_PERCENT || !self.can_continue() {
            return false;
        }
        let hot_count = self.scheduler.hot_regions.list_regions().len();
        self.spend_budget(hot_count / 64);
        let Some(Relocation { region: id, action, to, load, .. }) =
            self.choose_relocation(from, machines)
        else {
            return false;
        };
        let hot = self.scheduler.hot_regions.find_region(id).expect("the region was just chosen");
        let Some(region) = self.find_settled_region(id, hot) else { return false };
        let stores = self.scheduler.homes.find_home(id).unwrap_or(hot.stores);
        if let RegionAction::Move { .. } = action {
            self.scheduler.homes.set_home(id, to_copyset(apply_action(stores, &action)));
        }
        machines.entry(from).and_modify(|it| it.planned_cost -= get_cost(load));
        machines.entry(to).and_modify(|it| it.planned_cost += get_cost(load));
        // With the whole cost of a very hot region, the store would lose all its others too.
        let load = Load { replica_cost: load.replica_cost.min(mean_cost as i64 / 2), ..load };
        self.scheduler.saturation.shed_loads.insert((id, from), (load, self.context.now));
        self.view.add_store_load(from, load, 1);
        self.context.counters.add(Counter::SaturationRelocations, 1);
        self.start_relocation(&region, action);
        true
    }

    /// Returns the one that leaves the busier of its two stores the most idle time.
    fn choose_relocation(&self, from: NodeId, machines: &Machines) -> Option<Relocation> {
        let (view, scheduler, source) = (&self.view, &*self.scheduler, &machines[&from]);
        let now = self.context.now;
        let regions = scheduler.hot_regions.list_regions().filter(|(id, hot)| {
            hot.stores.contains(&from)
                && scheduler.operations.find_operation(*id).is_none()
                && !scheduler.cooldowns.contains_key(id)
                && !scheduler.saturation.has_shed(*id, None, now, SETTLING_DURATION)
                && scheduler.homes.find_home(*id).is_none_or(|home| home.contains(&from))
        });
        let mut regions = Vec::from_iter(regions.map(|(id, hot)| {
            let loads = hot.list_loads(order_stores(view, hot, hot.stores));
            (id, hot, loads.into_iter().find(|it| it.0 == from).unwrap_or_default().1)
        }));
        regions.sort_by_key(|(_, _, load)| Reverse(get_cost(*load) as i64));
        let source_percent = source.predict_after_shedding(0.0);
        let mut best: Option<Relocation> = None;
        for (region, hot, load) in regions.into_iter().take(MAX_EVALUATED_REGIONS) {
            for (action, to, load) in self.list_relocations(from, hot, load) {
                let Some(target) = machines.get(&to) else { continue };
                let relieved_percent = source.predict_after_shedding(get_cost(load));
                let target_percent = target.predict_after_receiving(get_cost(load));
                if relieved_percent > source_percent - MIN_RELIEF_PERCENT
                    || target_percent > source_percent - MIN_GAIN_PERCENT
                    || view.get_store(to).condition.is_slow
                    || scheduler.saturation.has_shed(region, Some(to), now, RETURN_DELAY)
                {
                    continue;
                }
                let penalty = view.get_neighbor_penalty(to_copyset(hot.stores), from, to);
                // Among receivers that stay below the sender, the least busy one wins.
                let score = relieved_percent.max(target_percent)
                    + target_percent / 10.0
                    + NEIGHBOR_PENALTY_PERCENT * penalty as f64;
                if best.as_ref().is_none_or(|it| score < it.score) {
                    best = Some(Relocation { region, action, to, load, score });
                }
            }
        }
        best
    }

    /// Lists each action that takes `load`, or its leader's part, from `from` to another store. While a
    /// voter is missing, only the leadership changes: a move would make the region depend on a third store.
    fn list_relocations(
        &self,
        from: NodeId,
        hot: &HotRegion,
        load: Load,
    ) -> impl Iterator<Item = (RegionAction, NodeId, Load)> {
        let (view, limit) = (&self.view, self.context.get_tuning().balance_limit);
        let leader_load = Load { leader_cost: load.leader_cost, ..Load::default() };
        let followers = hot.stores.into_iter().filter(move |it| *it != from);
        let can_move = view.is_in_service(hot.stores) && view.can_send(hot.stores, limit);
        let targets = view.get_zone(from).iter().copied().filter(move |to| {
            let target = view.get_store(*to);
            can_move
                && *to != from
                && target.condition.has_space_for(SpaceClass::Balancing)
                && target.is_below_limit(limit)
        });
        (followers.map(move |to| (RegionAction::PreferLeader(to), to, leader_load)))
            .chain(targets.map(move |to| (RegionAction::Move { from, to }, to, load)))
    }
}
