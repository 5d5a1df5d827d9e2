//! Balances the CPU cost of the hot regions: replicas within each zone, and leaders across all zones.

use std::cmp::Reverse;
use std::time::Duration;

use torpor_proto::region::RegionAction;
use torpor_proto::{NodeId, RegionId};

use super::hot_regions::{HotRegion, Load};
use super::pass::Pass;
use crate::config::MoveLimit;
use crate::directory::{Region, to_copyset};

const RELOCATION_COOLDOWN: Duration = Duration::from_secs(60);
/// A store sheds load while it has this many times the mean.
pub(super) const OVERLOAD_FACTOR: f64 = 1.25;
/// Costs are noisy, so two stores must differ by this many times the cost that changes sides.
const MIN_GAIN_FACTOR: f64 = 1.5;
/// A smaller fraction of a store's cost is not worth a relocation.
const MIN_RELOCATED_SHARE: f64 = 0.01;
/// A store that lags more has no capacity left for a relocation.
const MAX_RESOLVED_LAG_MS: u64 = 500;
const PLANNING_INTERVAL: Duration = Duration::from_millis(500);

type CostSelector = fn(Load) -> i64;

pub(super) fn is_worth_relocating(cost: i64, from_cost: i64, to_cost: i64) -> bool {
    cost as f64 >= MIN_RELOCATED_SHARE * from_cost as f64
        && (from_cost - to_cost) as f64 > MIN_GAIN_FACTOR * cost as f64
}

impl Pass<'_, '_> {
    /// Relieves each overloaded store of one replica, and of one leader.
    pub fn plan_load_balance(&mut self) {
        if self.scheduler.hot_regions.list_regions().len() == 0 {
            return;
        }
        if self.context.now < self.scheduler.next_load_plan_at {
            // The next event may be a report, seconds later.
            self.scheduler.is_retry_needed = true;
            return;
        }
        self.scheduler.next_load_plan_at = self.context.now + PLANNING_INTERVAL;
        if !self.plan_homes() {
            self.plan_hot_replicas();
        }
        let get_cost: CostSelector = |load| load.leader_cost;
        let stores = Vec::from_iter(self.view.list_stores());
        for from in self.list_overloaded_stores(&stores, get_cost) {
            self.relocate_hot_region(from, get_cost, 0, |pass, hot| {
                pass.choose_hot_leader(from, hot)
            });
        }
    }

    fn plan_hot_replicas(&mut self) {
        let get_cost: CostSelector = |load| load.replica_cost;
        let zones = self.view.zones.iter();
        let mut stores =
            Vec::from_iter(zones.flat_map(|zone| self.list_overloaded_stores(zone, get_cost)));
        // The zones compete for the one move that each store of a copyset may take part in.
        stores.sort_by_key(|store| Reverse(get_cost(self.view.get_store(*store).load)));
        for from in stores {
            // The hottest region has the most history to copy, and its leader the least time for it.
            self.relocate_hot_region(from, get_cost, 1, |pass, hot| {
                pass.choose_hot_move(from, hot)
            });
        }
    }

    /// Returns the busiest first.
    fn list_overloaded_stores(&self, stores: &[NodeId], get_cost: CostSelector) -> Vec<NodeId> {
        let in_service =
            stores.iter().filter(|it| self.view.get_store(**it).condition.is_in_service());
        let mut costs =
            Vec::from_iter(in_service.map(|it| (get_cost(self.view.get_store(*it).load), *it)));
        let mean =
            costs.iter().map(|(cost, _)| *cost as f64).sum::<f64>() / costs.len().max(1) as f64;
        let min_cost = i64::from(self.context.get_tuning().min_hot_cost_rate)
            .max((OVERLOAD_FACTOR * mean) as i64);
        costs.retain(|(cost, _)| *cost > min_cost);
        costs.sort_unstable();
        costs.into_iter().rev().map(|(_, store)| store).collect()
    }

    /// Returns whether all of `stores` have time for a relocation.
    pub fn can_relocate(&self, stores: [NodeId; 3]) -> bool {
        let mut reports =
            stores.into_iter().filter_map(|it| self.context.liveness.get_latest_report(it));
        self.view.is_in_service(stores)
            && reports.all(|it| it.resolved_lag_ms <= MAX_RESOLVED_LAG_MS)
    }

    /// Returns the directory's region for `hot`, if balancing may change it now.
    pub fn find_settled_region(&self, id: RegionId, hot: &HotRegion) -> Option<Region> {
        let region = self.context.directory.regions.get_region(&hot.start_key);
        let is_current = region.record.id == id && region.record.get_stores() == hot.stores;
        (is_current && self.scheduler.is_settled(&region)).then_some(region)
    }

    /// Starts the action that `choose_action` gives for the hottest possible region on `store`, after
    /// the first `skip_count`.
    fn relocate_hot_region(
        &mut self,
        store: NodeId,
        get_cost: CostSelector,
        skip_count: usize,
        choose_action: impl Fn(&Self, &HotRegion) -> Option<RegionAction>,
    ) {
        if !self.can_continue() {
            return;
        }
        let (now, regions) = (self.context.now, self.scheduler.hot_regions.list_regions());
        let mut budget = regions.len() / 4;
        let mut candidates = Vec::from_iter(regions.filter(|(id, hot)| {
            // A region that is on its way to its home will change stores anyway.
            hot.stores.contains(&store)
                && !self.scheduler.load_cooldowns.contains_key(&(*id, store))
                && self
                    .scheduler
                    .homes
                    .find_home(*id)
                    .is_none_or(|home| home == to_copyset(hot.stores))
                && hot.has_lasted(now)
                && self.can_relocate(hot.stores)
        }));
        candidates.sort_by_cached_key(|(_, hot)| Reverse(get_cost(hot.get_load(store))));
        let choice = candidates.into_iter().skip(skip_count).find_map(|(id, hot)| {
            budget += self.view.get_zone(store).len();
            let action = choose_action(self, hot)?;
            Some((self.find_settled_region(id, hot)?, action))
        });
        self.spend_budget(budget);
        if let Some((region, action)) = choice {
            if let RegionAction::Move { to, .. } | RegionAction::PreferLeader(to) = action {
                let cooldowns = &mut self.scheduler.load_cooldowns;
                cooldowns.insert((region.record.id, to), now + RELOCATION_COOLDOWN);
            }
            self.start_operation(&region, action);
        }
    }

    fn choose_hot_move(&self, from: NodeId, hot: &HotRegion) -> Option<RegionAction> {
        // These stores are the busiest, so each takes part in one such move at a time.
        let limit = MoveLimit { move_count: 1, ..self.context.get_tuning().balance_limit };
        let (view, cost) = (&self.view, hot.get_load(from).replica_cost);
        // It includes the regions that are too many, and each too cheap, to be reported.
        let get_total_cost =
            |store| self.context.liveness.get_latest_report(store).map(|it| it.cost_rate);
        let targets = view.get_zone(from).iter().copied().filter(|to| {
            let target = view.get_store(*to);
            target.accepts_balancing_move()
                && !target.condition.is_slow
                && target.is_below_limit(limit)
                && is_worth_relocating(
                    cost,
                    view.get_store(from).load.replica_cost,
                    target.load.replica_cost,
                )
                && get_total_cost(*to) <= get_total_cost(from)
        });
        let get_rank = |to: &NodeId| {
            (
                view.get_neighbor_penalty(to_copyset(hot.stores), from, *to),
                view.get_store(*to).load.replica_cost,
            )
        };
        let to = targets.min_by_key(get_rank).filter(|_| view.can_send(hot.stores, limit))?;
        Some(RegionAction::Move { from, to })
    }

    fn choose_hot_leader(&self, from: NodeId, hot: &HotRegion) -> Option<RegionAction> {
        let get_cost = |store: &NodeId| self.view.get_store(*store).load.leader_cost;
        let voters =
            hot.stores.into_iter().filter(|it| !self.view.get_store(*it).condition.is_slow);
        let to = voters.min_by_key(get_cost)?;
        is_worth_relocating(hot.get_load(from).leader_cost, get_cost(&from), get_cost(&to))
            .then_some(RegionAction::PreferLeader(to))
    }
}
