//! Divides a large directory among the stores of each zone.
//!
//! Each store then caches a contiguous share, so a zone loads the directory once, whatever the number
//! of its stores and clients. The division is a hint: any store serves any route.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use torpor_proto::placement::{NodeRole, Topology};
use torpor_proto::{Key, MonotonicTime, NodeId};

use crate::route_page::Position;

/// Every store can load a directory of this size in about one request.
const MAX_UNDIVIDED_REGIONS: u64 = 2048;
/// An old index only makes the shares uneven.
const INDEX_LIFETIME: Duration = Duration::from_secs(600);

pub(super) fn is_directory_divided(topology: &Topology) -> bool {
    topology.region_count > MAX_UNDIVIDED_REGIONS
}

/// Ascending keys with about equally many regions between them, and when they were loaded.
#[derive(Default)]
pub(super) struct RouteIndex(RwLock<Option<(Arc<[Key]>, MonotonicTime)>>);

impl RouteIndex {
    pub fn get_keys(&self) -> Option<Arc<[Key]>> {
        self.0.read().as_ref().map(|(keys, _)| keys.clone())
    }

    pub fn set_keys(&self, keys: Arc<[Key]>, now: MonotonicTime) {
        *self.0.write() = Some((keys, now));
    }

    pub fn needs_load(&self, now: MonotonicTime) -> bool {
        self.0.read().as_ref().is_none_or(|(_, load_time)| now - *load_time >= INDEX_LIFETIME)
    }

    /// Returns the store of each zone whose share holds `position`, or `None` without an index.
    pub fn find_owners(&self, position: Position, topology: &Topology) -> Option<Vec<NodeId>> {
        let keys = self.get_keys()?;
        let rank = keys.partition_point(|key| position.is_at_or_above(key));
        let mut zones = BTreeMap::<&str, Vec<NodeId>>::new();
        for store in topology.list_nodes(NodeRole::Store) {
            zones.entry(&store.zone).or_default().push(store.id);
        }
        Some(zones.values().map(|stores| stores[rank * stores.len() / (keys.len() + 1)]).collect())
    }
}
