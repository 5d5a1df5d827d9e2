//! What the scheduler may do with each store.

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use torpor_proto::NodeId;

use super::Context;
use super::capacity::{Allocation, SpaceClass, allocate_zone};
use crate::clock::RunningTime;
use crate::directory::StoreState;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Condition {
    pub is_up: bool,
    pub is_healthy: bool,
    /// Draining, removed, or down for longer than the timeout. Its replicas must move.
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
    /// When this leader first found the store down.
    noticed_at: RunningTime,
    /// Since when this leader has heard other stores of the zone, but not this one. So neither a
    /// failover, a pause, a partition nor the gradual return of a lost zone starts a rebuild early.
    counted_since: RunningTime,
}

#[derive(Default)]
pub(super) struct StoreConditions {
    conditions: FxHashMap<NodeId, Condition>,
    outages: FxHashMap<NodeId, Outage>,
}

impl StoreConditions {
    pub fn get(&self, store: NodeId) -> Condition {
        self.conditions.get(&store).copied().unwrap_or_default()
    }

    pub fn get_down_duration(&self, store: NodeId, now: RunningTime) -> Duration {
        self.outages.get(&store).map_or(Duration::ZERO, |outage| now - outage.noticed_at)
    }

    pub fn has_live_majority(&self, stores: [NodeId; 3]) -> bool {
        stores.into_iter().filter(|store| self.get(*store).is_up).count() >= 2
    }

    /// Takes O(stores), and returns whether a condition has changed.
    pub fn refresh(&mut self, context: &Context) -> bool {
        let Context { now, directory, liveness, .. } = *context;
        let live_stores = directory.list_stores().filter(|store| liveness.is_up(store.info.id));
        let live_zones: FxHashSet<&str> = live_stores.map(|store| &store.info.zone[..]).collect();
        let mut zones = FxHashMap::<&str, Vec<_>>::default();
        for store in directory.list_stores() {
            let (id, is_up) = (store.info.id, liveness.is_up(store.info.id));
            let has_timed_out = if is_up {
                self.outages.remove(&id);
                false
            } else {
                let outage = self
                    .outages
                    .entry(id)
                    .or_insert(Outage { noticed_at: now, counted_since: now });
                if !live_zones.contains(&store.info.zone[..]) {
                    outage.counted_since = now;
                }
                now - outage.counted_since >= directory.settings.store_down_timeout
            };
            let report = liveness.get_latest_report(id).unwrap_or_default();
            let condition = Condition {
                is_up,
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
