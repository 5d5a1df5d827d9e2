//! The load of each store and copyset as it will be when the operations in progress have ended.

use rustc_hash::FxHashMap;
use torpor_proto::NodeId;

use super::capacity::SpaceClass;
use super::conditions::{Condition, StoreConditions};
use super::hot_regions::{HotRegion, HotRegions, Load};
use super::operations::Operations;
use super::stalls::Transfer;
use crate::config::MoveLimit;
use crate::directory::{Copyset, CopysetTotals, Directory, Region, to_copyset};

/// Up to this many neighbors cost nothing, since a rebuild needs many sources.
const FREE_NEIGHBOR_COUNT: usize = 14;

#[derive(Clone, Default)]
pub(super) struct StoreView {
    pub condition: Condition,
    pub zone_index: usize,
    pub replica_count: u64,
    pub leader_count: u64,
    pub size_bytes: u64,
    pub load: Load,
    /// Indexes into [`View::copysets`]. Some may have become empty.
    copyset_indexes: Vec<usize>,
    /// Each with the number of nonempty copysets that it shares with this store.
    neighbors: Vec<(NodeId, u32)>,
    /// The moves in progress that this store takes part in, without the stalled ones.
    moves: MoveTotals,
    /// Only those to this store. They transfer nothing, so they limit only the further moves to it.
    stalled_moves: MoveTotals,
    /// It has been cut off, and has not received a replica since.
    may_be_unreachable: bool,
}

#[derive(Clone, Copy, Default)]
struct MoveTotals {
    count: u32,
    size_bytes: u64,
}

impl MoveTotals {
    fn add_region(&mut self, region: &Region) {
        self.count += 1;
        self.size_bytes += u64::from(region.record.size_bytes);
    }

    fn is_below_limit(self, other: Self, limit: MoveLimit) -> bool {
        self.count + other.count < limit.move_count
            && self.size_bytes + other.size_bytes < limit.size_bytes
    }
}

impl StoreView {
    pub fn count_neighbors(&self) -> usize {
        self.neighbors.len()
    }

    pub fn has_many_neighbors(&self) -> bool {
        self.neighbors.len() >= FREE_NEIGHBOR_COUNT
    }

    pub fn is_below_limit(&self, limit: MoveLimit) -> bool {
        self.moves.is_below_limit(self.stalled_moves, limit)
    }

    /// A store that may be unreachable gets one move, which shows when its links work again.
    pub fn accepts_balancing_move(&self) -> bool {
        self.condition.has_space_for(SpaceClass::Balancing)
            && !(self.may_be_unreachable && self.has_moves())
    }

    pub fn has_moves(&self) -> bool {
        self.moves.count + self.stalled_moves.count > 0
    }
}

#[derive(Default)]
pub(super) struct View {
    /// The stores of each zone, in ascending order.
    pub zones: Vec<Vec<NodeId>>,
    /// By node ID.
    /// Node IDs are sparse after a recovery of the placement service.
    stores: FxHashMap<NodeId, StoreView>,
    /// Stands for an ID that is not a store's.
    empty_store: StoreView,
    copysets: Vec<(Copyset, CopysetTotals)>,
    copyset_indexes: FxHashMap<Copyset, usize>,
}

impl View {
    /// Takes O(stores + copysets + operations + hot regions).
    pub fn new(
        directory: &Directory,
        conditions: &StoreConditions,
        operations: &Operations,
        hot_regions: &HotRegions,
    ) -> Self {
        let mut view = Self::from_directory(directory, conditions);
        for store in operations.stall_history.list_unreachable_stores() {
            view.stores.entry(store).and_modify(|it| it.may_be_unreachable = true);
        }
        for operation in operations.list_operations() {
            view.relocate_region(&operation.region, operation.get_final_stores());
            match operation.find_transfer() {
                Some(Transfer { target, .. }) if operation.is_stalled => {
                    view.get_store_mut(target).stalled_moves.add_region(&operation.region)
                }
                Some(Transfer { target, .. }) => view.add_move(&operation.region, target),
                None => {}
            }
        }
        for (id, hot_region) in hot_regions.list_regions() {
            let stores =
                operations.find_operation(id).map(|operation| operation.get_final_stores());
            view.add_load(hot_region, stores.unwrap_or(hot_region.stores), 1);
        }
        view
    }

    /// Ignores the operations in progress and the hot regions.
    pub fn from_directory(directory: &Directory, conditions: &StoreConditions) -> Self {
        let mut view = Self::default();
        let mut zone_indexes = FxHashMap::default();
        for store in directory.list_stores() {
            let zone_index = *zone_indexes.entry(&store.info.zone).or_insert_with(|| {
                view.zones.push(Vec::new());
                view.zones.len() - 1
            });
            view.zones[zone_index].push(store.info.id);
            let store_view = view.get_store_mut(store.info.id);
            (store_view.condition, store_view.zone_index) =
                (conditions.get(store.info.id), zone_index);
        }
        for (copyset, totals) in &directory.regions.totals.copysets {
            view.update_copyset(*copyset, |current| current.add(*totals));
        }
        view
    }

    pub fn get_store(&self, store: NodeId) -> &StoreView {
        self.stores.get(&store).unwrap_or(&self.empty_store)
    }

    /// Lists the stores in the zone of `store`, itself included.
    pub fn get_zone(&self, store: NodeId) -> &[NodeId] {
        &self.zones[self.get_store(store).zone_index]
    }

    pub fn list_stores(&self) -> impl Iterator<Item = NodeId> {
        self.zones.iter().flatten().copied()
    }

    pub fn list_copysets(&self, store: NodeId) -> impl Iterator<Item = &(Copyset, CopysetTotals)> {
        let indexes = self.get_store(store).copyset_indexes.iter();
        indexes.map(|index| &self.copysets[*index]).filter(|(_, totals)| totals.count_regions() > 0)
    }

    pub fn count_copyset_regions(&self, copyset: Copyset) -> u64 {
        self.copyset_indexes
            .get(&copyset)
            .map_or(0, |index| self.copysets[*index].1.count_regions())
    }

    /// Balancing changes only regions whose voters are all healthy, and none of them leaving.
    pub fn is_in_service(&self, copyset: Copyset) -> bool {
        copyset.iter().all(|store| self.get_store(*store).condition.is_in_service())
    }

    /// Returns whether the stores of `copyset` can take part in another move.
    pub fn can_send(&self, copyset: Copyset, limit: MoveLimit) -> bool {
        let mut stores = copyset.iter().map(|store| self.get_store(*store));
        stores.all(|store| {
            !store.condition.is_working || store.moves.is_below_limit(MoveTotals::default(), limit)
        })
    }

    /// Returns the cost of the sessions that `to` needs to replace `from` in `copyset`. Each new one
    /// costs more the more neighbors its ends already have.
    pub fn get_neighbor_penalty(&self, copyset: Copyset, from: NodeId, to: NodeId) -> usize {
        let target = self.get_store(to);
        let is_new =
            |store: &NodeId| *store != from && target.neighbors.iter().all(|it| it.0 != *store);
        let get_cost = |store: NodeId| {
            let count = self.get_store(store).count_neighbors().max(target.count_neighbors());
            (count + 1).saturating_sub(FREE_NEIGHBOR_COUNT)
        };
        copyset.into_iter().filter(is_new).map(get_cost).sum()
    }

    pub fn add_move(&mut self, region: &Region, to: NodeId) {
        let stores = region.record.get_stores();
        for store in stores.into_iter().filter(|store| *store != to).chain([to]) {
            self.get_store_mut(store).moves.add_region(region);
        }
    }

    /// Adds the load that `region` would cause on `stores`, or takes it away if `sign` is -1.
    pub fn add_load(&mut self, region: &HotRegion, stores: [NodeId; 3], sign: i64) {
        for (store, load) in region.list_loads(stores) {
            let total = &mut self.get_store_mut(store).load;
            total.write_rate += sign * load.write_rate;
            total.replica_cost += sign * load.replica_cost;
            total.leader_cost += sign * load.leader_cost;
        }
    }

    /// `stores` has the preferred leader first.
    pub fn relocate_region(&mut self, region: &Region, stores: [NodeId; 3]) {
        let previous_stores = region.record.get_stores();
        if stores != previous_stores {
            let get_totals =
                |stores| CopysetTotals::from_regions(stores, 1, region.record.size_bytes.into());
            self.update_copyset(to_copyset(stores), |totals| totals.add(get_totals(stores)));
            self.update_copyset(to_copyset(previous_stores), |totals| {
                totals.subtract(get_totals(previous_stores))
            });
        }
    }

    fn update_copyset(&mut self, copyset: Copyset, update: impl FnOnce(&mut CopysetTotals)) {
        let next_index = self.copysets.len();
        let index = *self.copyset_indexes.entry(copyset).or_insert(next_index);
        if index == next_index {
            self.copysets.push((copyset, CopysetTotals::default()));
            copyset.iter().for_each(|store| self.get_store_mut(*store).copyset_indexes.push(index));
        }
        let old = self.copysets[index].1;
        update(&mut self.copysets[index].1);
        let new = self.copysets[index].1;
        let shared_delta = i32::from(new.count_regions() > 0) - i32::from(old.count_regions() > 0);
        for (position, id) in copyset.into_iter().enumerate() {
            let store = self.get_store_mut(id);
            store.replica_count = store.replica_count + new.count_regions() - old.count_regions();
            store.size_bytes = store.size_bytes + new.size_bytes - old.size_bytes;
            store.leader_count =
                store.leader_count + new.leader_counts[position] - old.leader_counts[position];
            for neighbor in copyset.into_iter().filter(|other| *other != id && shared_delta != 0) {
                match store.neighbors.iter().position(|it| it.0 == neighbor) {
                    None => store.neighbors.push((neighbor, 1)),
                    Some(index) => {
                        match store.neighbors[index].1.saturating_add_signed(shared_delta) {
                            0 => _ = store.neighbors.swap_remove(index),
                            count => store.neighbors[index].1 = count,
                        }
                    }
                }
            }
        }
    }

    fn get_store_mut(&mut self, store: NodeId) -> &mut StoreView {
        self.stores.entry(store).or_default()
    }
}
