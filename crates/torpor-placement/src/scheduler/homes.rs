//! Gathers the hot regions on two copysets of each store, its *homes*.
//!
//! A store writes to each link once for all the messages that have collected for it. Its packets
//! therefore follow the number of its busy links, which homes reduce to four. The idle regions stay
//! spread over all neighbors, so a repair still has many sources.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use torpor_proto::region::RegionAction;
use torpor_proto::{NodeId, RegionId};

use super::capacity::SpaceClass;
use super::hot_regions::{HotRegion, HotRegions};
use super::load_balance::{OVERLOAD_FACTOR, is_worth_relocating};
use super::pass::Pass;
use super::saturation::Saturation;
use super::view::View;
use crate::config::MoveLimit;
use crate::directory::{Copyset, to_copyset};

/// One home saves few more packets, and doubles the load that each survivor of a failure takes.
const HOMES_PER_STORE: usize = 2;
/// With fewer stores in a zone, a store has few neighbors anyway.
const MIN_ZONE_SIZE: usize = 4;
/// The idle regions must be numerous enough to keep the replica counts balanced.
const MIN_REGIONS_PER_HOT_REGION: u64 = 16;
const MIN_HOT_REGIONS_PER_HOME: usize = 4;
/// A region goes to a home that already has one of its replicas, up to this multiple of the mean cost.
const MAX_FILL_FACTOR: f64 = 1.1;
const MAX_MOVES_PER_STORE: u32 = 3;
/// In one pass, of pairs of a region and a home.
const MAX_EVALUATED_CHOICES: usize = 10_000;

#[derive(Default)]
pub(super) struct Homes {
    /// The stores of each zone that `copysets` were chosen for.
    zones: Vec<Vec<NodeId>>,
    copysets: BTreeSet<Copyset>,
    /// The home that each region is on, or moves to.
    assignments: BTreeMap<RegionId, Copyset>,
}

impl Homes {
    pub fn find_home(&self, region: RegionId) -> Option<Copyset> {
        self.assignments.get(&region).copied()
    }

    /// `home` need not be one of the chosen copysets. Only a change of the stores then ends the assignment.
    pub fn set_home(&mut self, region: RegionId, home: Copyset) {
        self.assignments.insert(region, home);
    }

    pub fn remove_cold_regions(&mut self, hot_regions: &HotRegions) {
        self.assignments.retain(|id, _| hot_regions.find_region(*id).is_some());
    }

    /// A store that is down keeps its home, so that a restart moves nothing.
    fn update_copysets(&mut self, view: &View, hot_regions: &HotRegions) {
        let can_host = |store: &NodeId| {
            let condition = view.get_store(*store).condition;
            !condition.is_leaving && condition.allocation.space_class == SpaceClass::Balancing
        };
        let zones = Vec::from_iter(
            view.zones.iter().map(|it| Vec::from_iter(it.iter().copied().filter(can_host))),
        );
        if zones != self.zones {
            self.copysets = match <&[_; 3]>::try_from(&zones[..]) {
                Ok(zones) if zones.iter().all(|it| it.len() >= MIN_ZONE_SIZE) => {
                    choose_copysets(zones, view, hot_regions)
                }
                _ => BTreeSet::new(),
            };
            self.assignments.retain(|_, home| self.copysets.contains(home));
            self.zones = zones;
        }
    }
}

/// Takes layers of disjoint copysets, those with the highest cost first. So existing homes outlast a change of
/// the stores or of the placement leader. Stores of a smaller zone get further homes.
fn choose_copysets(
    zones: &[Vec<NodeId>; 3],
    view: &View,
    hot_regions: &HotRegions,
) -> BTreeSet<Copyset> {
    let stores = || zones.iter().flatten().copied();
    let mut costs =
        BTreeMap::from_iter(stores().flat_map(|it| view.list_copysets(it)).map(|it| (it.0, 0)));
    for (_, hot) in hot_regions.list_regions() {
        *costs.entry(to_copyset(hot.stores)).or_default() += hot.get_total_cost();
    }
    let mut candidates = Vec::from_iter(costs);
    candidates.sort_by_key(|(_, cost)| Reverse(*cost));
    let mut homes = BTreeSet::<Copyset>::new();
    for _ in 0..HOMES_PER_STORE {
        candidates.retain(|(copyset, _)| {
            homes.iter().all(|home| copyset.iter().filter(|it| home.contains(it)).count() < 2)
        });
        let mut home_counts = FxHashMap::from_iter(stores().map(|store| (store, 0)));
        for &(copyset, _) in &candidates {
            if copyset.iter().all(|store| home_counts.get(store) == Some(&0)) {
                home_counts.extend(copyset.map(|store| (store, 1)));
                homes.insert(copyset);
            }
        }
        while stores().any(|store| home_counts[&store] == 0) {
            let copyset = zones.each_ref().map(|zone| {
                *zone.iter().min_by_key(|store| home_counts[store]).expect("the zone has a store")
            });
            home_counts.extend(copyset.map(|store| (store, home_counts[&store] + 1)));
            homes.insert(to_copyset(copyset));
        }
    }
    homes
}

/// Returns the store of `home` in the zone of `store`, or `store` if it has none there.
fn get_counterpart(view: &View, home: Copyset, store: NodeId) -> NodeId {
    let zone_index = view.get_store(store).zone_index;
    home.into_iter().find(|it| view.get_store(*it).zone_index == zone_index).unwrap_or(store)
}

fn adds_busy_store(saturation: &Saturation, hot: &HotRegion, home: Copyset) -> bool {
    home.iter().any(|store| !hot.stores.contains(store) && saturation.is_busy(*store))
}

/// The cost of each store once every assigned region is on its home.
#[derive(Default)]
struct PlannedCosts(FxHashMap<NodeId, i64>);

impl PlannedCosts {
    fn add_region(&mut self, view: &View, hot: &HotRegion, home: Copyset, sign: i64) {
        for (store, load) in hot.list_loads(hot.stores) {
            *self.0.entry(get_counterpart(view, home, store)).or_default() +=
                sign * load.replica_cost;
        }
    }

    /// Returns that of the busiest store.
    fn get_cost(&self, home: Copyset) -> i64 {
        home.iter().filter_map(|store| self.0.get(store)).copied().max().unwrap_or(0)
    }
}

impl Pass<'_, '_> {
    /// Returns `false` if homes would save few packets at the present load.
    pub fn plan_homes(&mut self) -> bool {
        let Some(mean_cost) = self.find_mean_cost() else {
            self.scheduler.homes = Homes::default();
            return false;
        };
        let scheduler = &mut *self.scheduler;
        if !scheduler.hot_regions.list_regions().any(|(_, hot)| hot.has_lasted(self.context.now)) {
            return true;
        }
        scheduler.homes.update_copysets(&self.view, &scheduler.hot_regions);
        if scheduler.homes.copysets.is_empty() {
            return false;
        }
        self.continue_moves_to_homes();
        let mut costs = PlannedCosts::default();
        for (store, load) in self.scheduler.saturation.list_shed_loads() {
            *costs.0.entry(store).or_default() += load.replica_cost;
        }
        for (_, hot, home) in self.list_assigned_regions() {
            costs.add_region(&self.view, hot, home, 1);
        }
        let open_homes = Vec::from_iter(
            self.scheduler.homes.copysets.iter().copied().filter(|it| self.is_open(*it)),
        );
        // After a failure, the regions wait for the homes to open again.
        if 2 * open_homes.len() > self.scheduler.homes.copysets.len() {
            self.assign_new_regions(&open_homes, &mut costs, mean_cost);
        }
        self.relieve_homes(&open_homes, &mut costs, mean_cost);
        true
    }

    /// Returns the mean cost of a store in the busiest zone, if a few regions cause most of a high load.
    fn find_mean_cost(&self) -> Option<f64> {
        let (view, hot_count) = (&self.view, self.scheduler.hot_regions.list_regions().len());
        let (mut mean_cost, mut hot_cost, mut total_cost) = (0.0_f64, 0, 0);
        for zone in &view.zones {
            let stores = || zone.iter().map(|store| view.get_store(*store));
            let store_count = stores().filter(|it| !it.condition.is_leaving).count();
            if hot_count < MIN_HOT_REGIONS_PER_HOME * store_count {
                return None;
            }
            let zone_cost: i64 = stores().map(|it| it.load.replica_cost).sum();
            mean_cost = mean_cost.max(zone_cost as f64 / store_count.max(1) as f64);
            hot_cost += zone_cost;
            let live_stores = zone.iter().filter(|it| view.get_store(**it).condition.is_up);
            let reports = live_stores.filter_map(|it| self.context.liveness.get_latest_report(*it));
            total_cost += reports.map(|it| i64::from(it.cost_rate)).sum::<i64>();
        }
        (mean_cost >= f64::from(self.context.get_tuning().min_home_cost_rate)
            && 4 * hot_cost >= total_cost
            && MIN_REGIONS_PER_HOT_REGION * hot_count as u64
                <= self.context.directory.count_regions())
        .then_some(mean_cost)
    }

    fn is_open(&self, home: Copyset) -> bool {
        let mut conditions = home.iter().map(|store| self.view.get_store(*store).condition);
        self.can_relocate(home)
            && conditions.all(|it| !it.is_slow && it.has_space_for(SpaceClass::Balancing))
    }

    fn list_assigned_regions(&self) -> impl Iterator<Item = (RegionId, &HotRegion, Copyset)> {
        let regions = self.scheduler.hot_regions.list_regions();
        regions.filter_map(|(id, hot)| Some((id, hot, self.scheduler.homes.find_home(id)?)))
    }

    /// A region moves one replica at a time. The hottest regions save the most packets, so they are first.
    fn continue_moves_to_homes(&mut self) {
        let limit = MoveLimit {
            move_count: MAX_MOVES_PER_STORE,
            ..self.context.get_tuning().balance_limit
        };
        let regions =
            self.list_assigned_regions().filter(|(_, hot, home)| to_copyset(hot.stores) != *home);
        let mut regions = Vec::from_iter(
            regions.map(|(id, hot, home)| (Reverse(hot.get_total_cost()), id, hot.stores, home)),
        );
        regions.sort_unstable();
        self.spend_budget(regions.len() / 4);
        for (_, id, stores, home) in regions {
            let mut moves = stores
                .into_iter()
                .rev()
                .map(|from| (from, get_counterpart(&self.view, home, from)));
            if self.can_continue()
                && self.view.can_send(stores, limit)
                && let Some((from, to)) = moves
                    .find(|(from, to)| from != to && self.view.get_store(*to).is_below_limit(limit))
                && !self.scheduler.saturation.is_busy(to)
                && self.can_relocate(stores)
                && self.is_open(home)
                && let Some(hot) = self.scheduler.hot_regions.find_region(id)
                && let Some(region) = self.find_settled_region(id, hot)
            {
                self.start_operation(&region, RegionAction::Move { from, to });
            }
        }
    }

    /// The hottest regions choose first, so that they move least and the others fill the gaps.
    fn assign_new_regions(&mut self, homes: &[Copyset], costs: &mut PlannedCosts, mean_cost: f64) {
        let (view, scheduler) = (&self.view, &mut *self.scheduler);
        let mut regions =
            Vec::from_iter(scheduler.hot_regions.list_regions().filter(|(id, hot)| {
                hot.has_lasted(self.context.now) && scheduler.homes.find_home(*id).is_none()
            }));
        let copysets = &scheduler.homes.copysets;
        let find_current_home = |hot: &HotRegion| copysets.get(&to_copyset(hot.stores)).copied();
        regions.sort_by_cached_key(|(_, hot)| {
            (find_current_home(hot).is_none(), Reverse(hot.get_total_cost()))
        });
        regions.truncate(MAX_EVALUATED_CHOICES / copysets.len());
        let budget = regions.len() * homes.len();
        for (id, hot) in regions {
            let max_cost = (MAX_FILL_FACTOR * mean_cost) as i64 - hot.get_max_cost();
            let get_rank = |home: &Copyset| {
                let cost = costs.get_cost(*home);
                let kept_count =
                    hot.stores.iter().filter(|it| cost <= max_cost && home.contains(it)).count();
                (Reverse(kept_count), cost)
            };
            let has_room = |home: &Copyset| {
                (costs.get_cost(*home) + hot.get_max_cost()) as f64 <= OVERLOAD_FACTOR * mean_cost
                    && !adds_busy_store(&scheduler.saturation, hot, *home)
            };
            // A region that fits on no home stays where it is.
            let home = find_current_home(hot)
                .or_else(|| homes.iter().copied().filter(has_room).min_by_key(get_rank))
                .unwrap_or(to_copyset(hot.stores));
            costs.add_region(view, hot, home, 1);
            scheduler.homes.assignments.insert(id, home);
        }
        self.spend_budget(budget);
    }

    /// Gives one region of each overloaded home to the least loaded one.
    fn relieve_homes(&mut self, homes: &[Copyset], costs: &mut PlannedCosts, mean_cost: f64) {
        for &from in homes {
            if costs.get_cost(from) as f64 <= OVERLOAD_FACTOR * mean_cost || !self.can_continue() {
                continue;
            }
            self.spend_budget(self.scheduler.homes.assignments.len() / 4 + homes.len());
            let is_busy = |store: &NodeId| self.scheduler.saturation.is_busy(*store);
            let targets = homes.iter().copied().filter(|home| !home.iter().any(is_busy));
            let to = targets.min_by_key(|it| costs.get_cost(*it)).unwrap_or(from);
            let mut regions =
                Vec::from_iter(self.list_assigned_regions().filter(|it| it.2 == from));
            regions.sort_by_cached_key(|(_, hot, _)| Reverse(hot.get_max_cost()));
            // The hottest region has the most history to copy, and its leader the least time for it.
            let choice = regions.into_iter().skip(1).find(|(id, hot, _)| {
                is_worth_relocating(hot.get_max_cost(), costs.get_cost(from), costs.get_cost(to))
                    && self.find_settled_region(*id, hot).is_some()
            });
            if let Some((id, hot, _)) = choice {
                costs.add_region(&self.view, hot, from, -1);
                costs.add_region(&self.view, hot, to, 1);
                self.scheduler.homes.assignments.insert(id, to);
            }
        }
    }
}
