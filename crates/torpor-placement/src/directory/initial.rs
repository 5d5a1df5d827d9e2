//! The regions that a cluster was created with. They follow from the split keys and the layout.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use torpor_proto::region::Peer;
use torpor_proto::{Epoch, Key, KeyRange, NodeId, RegionId, ReplicaId};

use super::layout::Layout;
use super::record::{Copyset, Region, RegionRecord, to_copyset};
use super::split_keys::SplitKeys;
use crate::restore::RestoreRecord;

/// The region with index `i` has the ID `i + 1`, and ends at split key `i`. Nothing here changes
/// after the creation, so a store can fetch its initial regions at any time.
#[derive(Default)]
pub(super) struct InitialRegions {
    /// The staged keys, and once the regions exist, their boundaries.
    pub split_keys: SplitKeys,
    /// Set if the regions began with the rows of a backup.
    pub restore: Option<Arc<RestoreRecord>>,
    layout: Option<Arc<Layout>>,
    /// Each copyset's ascending positions in the layout's cycle.
    slot_indexes: FxHashMap<Copyset, Vec<u64>>,
}

impl InitialRegions {
    pub fn set_layout(&mut self, layout: Arc<Layout>) {
        for slot_index in 0..layout.get_cycle_length() {
            let copyset = to_copyset(layout.get_voters(slot_index));
            self.slot_indexes.entry(copyset).or_default().push(slot_index);
        }
        self.layout = Some(layout);
    }

    /// Shares the keys and the layout. The copy cannot search by copyset.
    pub fn copy_routes(&self) -> Self {
        Self { split_keys: self.split_keys.clone(), layout: self.layout.clone(), ..Self::default() }
    }

    /// `None` until the regions have been created.
    pub fn get_layout(&self) -> Option<&Arc<Layout>> {
        self.layout.as_ref()
    }

    pub fn count_regions(&self) -> u64 {
        self.layout.as_ref().map_or(0, |_| self.split_keys.count_keys() + 1)
    }

    pub fn get_start_key(&self, index: u64) -> Key {
        index.checked_sub(1).map_or(Key::new(), |previous| self.split_keys.share_key(previous))
    }

    pub fn get_stores(&self, index: u64) -> [NodeId; 3] {
        self.layout.as_ref().expect("the regions have been created").get_voters(index)
    }

    pub fn get_region_bytes(&self) -> u32 {
        self.restore.as_ref().map_or(0, |it| it.mean_region_bytes)
    }

    pub fn get_record(&self, index: u64) -> RegionRecord {
        let stores = self.get_stores(index);
        RegionRecord {
            id: RegionId(index + 1),
            epoch: Epoch(1),
            voters: [0, 1, 2].map(|i| Peer { replica: ReplicaId(i as u32 + 1), store: stores[i] }),
            replica_move: None,
            size_bytes: self.get_region_bytes(),
            is_fixed: self.restore.as_ref().is_none_or(|it| it.has_fixed_boundaries),
            is_fragment: false,
        }
    }

    pub fn list_store_regions(&self, store: NodeId, offset: u64) -> impl Iterator<Item = Region> {
        let region_count = self.count_regions();
        let indexes = self.layout.iter().flat_map(move |it| it.list_region_indexes(store, offset));
        indexes.take_while(move |index| *index < region_count).map(move |index| {
            let is_last = index + 1 == region_count;
            let end = if is_last { Key::new() } else { self.get_start_key(index + 1) };
            let range = KeyRange::new(self.get_start_key(index), end);
            Region { range, record: self.get_record(index) }
        })
    }

    /// Returns the first region of `copyset` whose index is at least `min_index`.
    pub fn find_copyset_region(&self, copyset: Copyset, min_index: u64) -> Option<u64> {
        let slot_indexes = self.slot_indexes.get(&copyset)?;
        let cycle_length = self.layout.as_ref()?.get_cycle_length();
        let min_slot_index = min_index % cycle_length;
        let position = slot_indexes.partition_point(|slot_index| *slot_index < min_slot_index);
        let offset = slot_indexes.get(position).copied().unwrap_or(cycle_length + slot_indexes[0]);
        Some(min_index - min_slot_index + offset).filter(|index| *index < self.count_regions())
    }
}
