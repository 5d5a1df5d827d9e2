//! What the scheduler may do with each store.

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use torpor_proto::NodeId;
use torpor_proto::check::Health;

use super::Context;
use super::capacity::{Allocation, SpaceClass, allocate_zone};
use crate::clock::RunningTime;
use crate::directory::StoreState;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Condition {
    pub is_up: bool,
    /// Up, with a disk and workers that do not hang, and not cut off from the majority of a region.
    pub is_working: bool,
    pub is_healthy: bool,
    /// Draining, removed, or not working for longer than the timeout. Its replicas must move.
    pub is_leaving: bool,
    pub is_full: bool,
    pub is_slow: bool,
    /// Its weight is 0 unless the store is in service.
    pub allocation: Allocation,
}

impl Condition {
    /// Returns whether the store counts toward the mean that balancing aims at.
    pub fn is_in_service(self) -> bool {
        self.is_healthy && !self.is_leaving
    }

    pub fn can_receive(self) -> bool {
        self.is_in_service() && !self.is_full
    }

    /// Returns whether the scheduler may choose the store for a move of the kind `class`.
    pub fn has_space_for(self, class: SpaceClass) -> bool {
        self.is_in_service() && self.allocation.space_class <= class
    }
}

struct Outage {
    /// Since when this leader has found the store down, if it is.
    down_since: Option<RunningTime>,
    /// For how long this leader has found other stores of the zone up, or working, but not this one. So neither a
    /// failover, a pause, a partition nor the gradual return of a lost zone starts a rebuild early.
    counted_duration: Duration,
    refreshed_at: RunningTime,
}

#[derive(Default)]
pub(super) struct StoreConditions {
    conditions: FxHashMap<NodeId, Condition>,
    outages: FxHashMap<NodeId, Outage>,
    /// Both directions of each link on which one running store gets no answer from another.
    broken_links: FxHashSet<(NodeId, NodeId)>,
}

impl StoreConditions {
    pub fn get(&self, store: NodeId) -> Condition {
        self.conditions.get(&store).copied().unwrap_or_default()
    }

    pub fn get_down_duration(&self, store: NodeId, now: RunningTime) -> Duration {
        let down_since = self.outages.get(&store).and_then(|outage| outage.down_since);
        down_since.map_or(Duration::ZERO, |time| now - time)
    }

    pub fn is_link_broken(&self, first: NodeId, second: NodeId) -> bool {
        self.broken_links.contains(&(first, second))
    }

    pub fn list_working_stores(&self, stores: [NodeId; 3]) -> impl Iterator<Item = NodeId> {
        stores.into_iter().filter(|store| self.get(*store).is_working)
    }

    /// Lists the other stores of the zone of `store` that can take one of its replicas.
    pub fn list_repair_targets(
        &self,
        store: NodeId,
        context: &Context,
    ) -> impl Iterator<Item = NodeId> {
        let zone = context.directory.find_node(store).map(|node| &node.info.zone);
        let stores = context.directory.list_stores().filter(move |it| Some(&it.info.zone) == zone);
        (stores.map(|it| it.info.id))
            .filter(move |it| *it != store && self.get(*it).has_space_for(SpaceClass::Repair))
    }

    pub fn has_live_majority(&self, stores: [NodeId; 3]) -> bool {
        stores.into_iter().filter(|store| self.get(*store).is_up).count() >= 2
    }

    /// Also trusts a running store that hears another one, which may reach no member. That is enough for a
    /// split, which changes no voter. A full list of silent neighbors may be truncated.
    pub fn has_majority_for_split(&self, stores: [NodeId; 3], context: &Context) -> bool {
        let hears_other_store = |store: NodeId| {
            let silent_stores = Vec::from_iter(context.liveness.list_silent_neighbors(store));
            let report = context.liveness.get_latest_report(store).unwrap_or_default();
            silent_stores.len() < report.silent_neighbors.len()
                && stores.iter().any(|it| *it != store && !silent_stores.contains(it))
        };
        self.has_live_majority(stores) || self.list_working_stores(stores).any(hears_other_store)
    }

    /// Takes O(stores), or O(copysets) while a link is broken. Returns whether a condition has changed.
    pub fn refresh(&mut self, context: &Context) -> bool {
        let Context { now, directory, liveness, .. } = *context;
        self.broken_links = find_broken_links(context);
        let isolated_stores = self.find_isolated_stores(context);
        let is_working = |store| is_running(store, context) && !isolated_stores.contains(&store);
        let list_zones = |is_selected: &dyn Fn(NodeId) -> bool| {
            let stores = directory.list_stores().filter(|store| is_selected(store.info.id));
            FxHashSet::from_iter(stores.map(|store| &store.info.zone[..]))
        };
        let (live_zones, working_zones) =
            (list_zones(&|it| liveness.is_up(it)), list_zones(&is_working));
        let mut zones = FxHashMap::<&str, Vec<_>>::default();
        for store in directory.list_stores() {
            let (id, is_up) = (store.info.id, liveness.is_up(store.info.id));
            let is_working = is_working(id);
            let has_timed_out = if is_working {
                self.outages.remove(&id);
                false
            } else {
                let outage = self.outages.entry(id).or_insert(Outage {
                    down_since: None,
                    counted_duration: Duration::ZERO,
                    refreshed_at: now,
                });
                outage.down_since = (!is_up).then(|| outage.down_since.unwrap_or(now));
                let better_zones = if is_up { &working_zones } else { &live_zones };
                if better_zones.contains(&store.info.zone[..]) {
                    outage.counted_duration += now - outage.refreshed_at;
                }
                outage.refreshed_at = now;
                outage.counted_duration >= directory.settings.store_down_timeout
            };
            let report = liveness.get_latest_report(id).unwrap_or_default();
            let condition = Condition {
                is_up,
                is_working,
                is_healthy: liveness.get_healthy_duration(id).is_some(),
                is_leaving: has_timed_out || store.state != StoreState::Active,
                is_full: report.is_disk_full,
                is_slow: report.slowness.is_some(),
                allocation: Allocation::default(),
            };
            zones.entry(&store.info.zone).or_default().push((id, condition));
        }
        let mut has_changed = false;
        for mut stores in zones.into_values() {
            set_allocations(&mut stores, context);
            for (id, condition) in stores {
                has_changed |= self.conditions.insert(id, condition) != Some(condition);
            }
        }
        has_changed
    }

    /// Returns the stores that reach neither of the other voters of a region, while those reach each other.
    fn find_isolated_stores(&self, context: &Context) -> FxHashSet<NodeId> {
        if self.broken_links.is_empty() {
            return FxHashSet::default();
        }
        let copysets = context.directory.regions.totals.copysets.keys();
        let rotations = copysets.flat_map(|&[a, b, c]| [[a, b, c], [b, c, a], [c, a, b]]);
        let isolated = rotations.filter(|&[store, first, second]| {
            self.is_link_broken(store, first)
                && self.is_link_broken(store, second)
                && !self.is_link_broken(first, second)
        });
        isolated.map(|[store, ..]| store).collect()
    }
}

/// Returns whether `store` is up, and neither its disk nor a worker hangs.
fn is_running(store: NodeId, context: &Context) -> bool {
    let can_apply = |health: Health| health.can_follow() && health != Health::EngineStalled;
    context.liveness.is_up(store)
        && context.liveness.get_latest_report(store).is_some_and(|report| can_apply(report.health))
}

fn find_broken_links(context: &Context) -> FxHashSet<(NodeId, NodeId)> {
    let stores = context.directory.list_stores().map(|store| store.info.id);
    let links = stores.flat_map(|store| {
        context.liveness.list_silent_neighbors(store).map(move |neighbor| (store, neighbor))
    });
    (links
        .filter(|(store, neighbor)| is_running(*store, context) && is_running(*neighbor, context)))
    .flat_map(|(store, neighbor)| [(store, neighbor), (neighbor, store)])
    .collect()
}

/// `stores` are those of one zone.
fn set_allocations(stores: &mut [(NodeId, Condition)], context: &Context) {
    let (mut serving, mut leaving) = (Vec::new(), Vec::new());
    for &(id, condition) in &*stores {
        let report = context.liveness.get_latest_report(id).unwrap_or_default();
        if condition.is_in_service() {
            serving.push(report);
        } else if condition.is_leaving && context.directory.regions.totals.count_voters(id) > 0 {
            leaving.push(report);
        }
    }
    let conditions = stores.iter_mut().map(|it| &mut it.1).filter(|it| it.is_in_service());
    for (condition, allocation) in conditions.zip(allocate_zone(&serving, &leaving)) {
        condition.allocation = allocation;
    }
}
