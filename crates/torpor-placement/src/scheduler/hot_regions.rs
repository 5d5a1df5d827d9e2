//! The regions that report a write rate, and the balancing of that load.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_proto::placement::RegionStatistics;
use torpor_proto::region::RegionAction;
use torpor_proto::{Key, NodeId, RegionId};

use super::capacity::SpaceClass;
use super::pass::Pass;
use super::view::StoreView;
use crate::clock::RunningTime;
use crate::config::MoveLimit;
use crate::directory::{Region, to_copyset};

/// A busy leader reports every 5 s, so a rate is not replicated: a new leader soon has it again.
const RATE_TIMEOUT: Duration = Duration::from_secs(12);
/// Stores report no rate below this, except along with a change of size.
const MIN_WRITE_RATE: u32 = 50;
/// A region is relocated for its load only once that has lasted, and then not again for a while.
const MIN_HOT_DURATION: Duration = Duration::from_secs(8);
const RELOCATION_COOLDOWN: Duration = Duration::from_secs(60);
/// A store sheds load while it has this many times the mean.
const OVERLOAD_FACTOR: f64 = 1.25;
/// Rates are noisy, so two stores must differ by this many times the rate that changes sides.
const MIN_GAIN_FACTOR: f64 = 1.5;
/// A store that lags more has no capacity left for a relocation.
const MAX_RESOLVED_LAG_MS: u64 = 500;
const PLANNING_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct HotRegion {
    pub stores: [NodeId; 3],
    pub write_rate: u32,
    start_key: Key,
    hot_since: RunningTime,
    reported_at: RunningTime,
}

#[derive(Default)]
pub(super) struct HotRegions {
    regions: BTreeMap<RegionId, HotRegion>,
    next_plan_at: RunningTime,
}

impl HotRegions {
    /// Returns whether `region` is hot.
    pub fn handle_report(
        &mut self,
        region: &Region,
        statistics: Option<&RegionStatistics>,
        now: RunningTime,
    ) -> bool {
        let (id, stores) = (region.record.id, region.record.get_stores());
        match statistics.map(|statistics| statistics.write_rate) {
            Some(write_rate @ MIN_WRITE_RATE..) => {
                let hot_since = self.regions.get(&id).map_or(now, |known| known.hot_since);
                let start_key = Key::copy_from_slice(&region.range.start);
                self.regions.insert(
                    id,
                    HotRegion { stores, write_rate, start_key, hot_since, reported_at: now },
                );
            }
            Some(_) => self.remove_region(id),
            None => _ = self.regions.entry(id).and_modify(|known| known.stores = stores),
        }
        self.regions.contains_key(&id)
    }

    pub fn remove_region(&mut self, id: RegionId) {
        self.regions.remove(&id);
    }

    pub fn remove_expired(&mut self, now: RunningTime) {
        self.regions.retain(|_, region| now < region.reported_at + RATE_TIMEOUT);
    }

    pub fn get_write_rate(&self, id: RegionId) -> u32 {
        self.regions.get(&id).map_or(0, |region| region.write_rate)
    }

    pub fn list_regions(&self) -> impl Iterator<Item = (RegionId, &HotRegion)> {
        self.regions.iter().map(|(id, region)| (*id, region))
    }
}

fn is_worth_relocating(write_rate: u32, from_rate: u64, to_rate: u64) -> bool {
    from_rate as f64 - to_rate as f64 > MIN_GAIN_FACTOR * f64::from(write_rate)
}

impl Pass<'_, '_> {
    /// Relieves each overloaded store of one replica, and of one leader.
    pub fn plan_write_balance(&mut self) {
        let hot_regions = &mut self.scheduler.hot_regions;
        if hot_regions.regions.is_empty() || self.context.now < hot_regions.next_plan_at {
            return;
        }
        hot_regions.next_plan_at = self.context.now + PLANNING_INTERVAL;
        for zone in self.view.zones.clone() {
            for from in self.list_overloaded_stores(&zone, |store| store.write_rate) {
                // The hottest region has the most history to copy, and its leader the least time for it.
                self.relocate_hot_region(from, 1, |pass, hot| pass.choose_hot_move(from, hot));
            }
        }
        let stores = Vec::from_iter(self.view.list_stores());
        for from in self.list_overloaded_stores(&stores, |store| store.leader_write_rate) {
            self.relocate_hot_region(from, 0, |pass, hot| pass.choose_hot_leader(from, hot));
        }
    }

    /// Returns the busiest first.
    fn list_overloaded_stores(
        &self,
        stores: &[NodeId],
        get_rate: fn(&StoreView) -> u64,
    ) -> Vec<NodeId> {
        let in_service =
            stores.iter().filter(|it| self.view.get_store(**it).condition.is_in_service());
        let mut rates =
            Vec::from_iter(in_service.map(|it| (get_rate(self.view.get_store(*it)), *it)));
        let mean =
            rates.iter().map(|(rate, _)| *rate as f64).sum::<f64>() / rates.len().max(1) as f64;
        let min_rate =
            self.context.get_tuning().min_hot_write_rate.max((OVERLOAD_FACTOR * mean) as u64);
        rates.retain(|(rate, _)| *rate > min_rate);
        rates.sort_unstable();
        rates.into_iter().rev().map(|(_, store)| store).collect()
    }

    /// Starts the action that `choose_action` gives for the hottest possible region on `store`, after
    /// the first `skip_count`.
    fn relocate_hot_region(
        &mut self,
        store: NodeId,
        skip_count: usize,
        choose_action: impl Fn(&Self, &HotRegion) -> Option<RegionAction>,
    ) {
        if !self.can_continue() {
            return;
        }
        let (now, regions) = (self.context.now, &self.scheduler.hot_regions.regions);
        let is_late = |store| {
            self.context
                .liveness
                .get_latest_report(store)
                .is_some_and(|it| it.resolved_lag_ms > MAX_RESOLVED_LAG_MS)
        };
        let mut candidates = Vec::from_iter(regions.iter().filter(|(_, hot)| {
            hot.stores.contains(&store)
                && now >= hot.hot_since + MIN_HOT_DURATION
                && self.view.is_in_service(hot.stores)
                && !hot.stores.into_iter().any(is_late)
        }));
        candidates.sort_by_key(|(_, hot)| std::cmp::Reverse(hot.write_rate));
        let mut cost = regions.len() / 4;
        let choice = candidates.into_iter().skip(skip_count).find_map(|(id, hot)| {
            cost += self.view.get_zone(store).len();
            let action = choose_action(self, hot)?;
            let region = self.context.directory.regions.get_region(&hot.start_key);
            let is_current = region.record.id == *id && region.record.get_stores() == hot.stores;
            (is_current && self.scheduler.is_settled(&region)).then_some((region, action))
        });
        self.spend_budget(cost);
        if let Some((region, action)) = choice {
            self.scheduler.start_cooldown(region.record.id, now + RELOCATION_COOLDOWN);
            self.start_operation(&region, action);
        }
    }

    fn choose_hot_move(&self, from: NodeId, hot: &HotRegion) -> Option<RegionAction> {
        // These stores are the busiest, so each takes part in one such move at a time.
        let limit = MoveLimit { move_count: 1, ..self.context.get_tuning().balance_limit };
        let view = &self.view;
        let targets = view.get_zone(from).iter().copied().filter(|to| {
            let target = view.get_store(*to);
            target.condition.has_space_for(SpaceClass::Balancing)
                && target.is_below_limit(limit)
                && is_worth_relocating(
                    hot.write_rate,
                    view.get_store(from).write_rate,
                    target.write_rate,
                )
        });
        let get_cost = |to: &NodeId| {
            (
                view.get_neighbor_penalty(to_copyset(hot.stores), from, *to),
                view.get_store(*to).write_rate,
            )
        };
        let to = targets.min_by_key(get_cost).filter(|_| view.can_send(hot.stores, limit))?;
        Some(RegionAction::Move { from, to })
    }

    fn choose_hot_leader(&self, from: NodeId, hot: &HotRegion) -> Option<RegionAction> {
        let get_rate = |store: &NodeId| self.view.get_store(*store).leader_write_rate;
        let to = hot.stores.into_iter().min_by_key(get_rate)?;
        (hot.stores[0] == from
            && is_worth_relocating(hot.write_rate, get_rate(&from), get_rate(&to)))
        .then_some(RegionAction::PreferLeader(to))
    }
}
