//! Finds rows that nothing holds: those of a deletion or a pull that a stop has interrupted.
//!
//! No replica can come to need them. A split or a merge takes its keys from a holder, and a pull starts
//! only in an empty range.

use torpor_proto::keys::merge_ranges;
use torpor_proto::region::RegionDescriptor;
use torpor_proto::{KeyRange, NodeId, Timestamp};

use super::SharedRangeTable;
use super::state::KeyState;
use crate::worker::Worker;
use torpor_engine::Engine;

#[derive(Clone)]
pub struct UnownedDataFinder {
    table: SharedRangeTable,
}

impl UnownedDataFinder {
    /// Lists the parts of `range` that have a version and no holder. It blocks for one seek in each
    /// part without a holder.
    pub fn find_ranges(&self, engine: &dyn Engine, range: &KeyRange) -> Vec<KeyRange> {
        let mut parts = self.table.lock().list_parts(range, KeyState::is_vacant);
        parts.retain(|part| {
            let mut has_version = false;
            engine.scan(part, Timestamp::MAX, false, &mut |_, _| {
                has_version = true;
                false
            });
            has_version
        });
        parts
    }
}

impl Worker {
    pub fn create_unowned_data_finder(&self) -> UnownedDataFinder {
        UnownedDataFinder { table: self.context.ownership.table.clone() }
    }
}

/// Lists the parts of `range` that `routes` assign to other stores than `store`.
pub fn list_foreign_parts(
    range: &KeyRange,
    routes: &[RegionDescriptor],
    store: NodeId,
) -> Vec<KeyRange> {
    let foreign_routes = routes.iter().filter(|route| route.find_peer(store).is_none());
    merge_ranges(foreign_routes.filter_map(|route| route.range.intersect(range)).collect())
}

#[cfg(test)]
mod tests {
    use torpor_proto::region::Peer;
    use torpor_proto::{Epoch, RegionId, ReplicaId};

    use super::*;

    #[test]
    fn rows_stay_if_the_directory_names_the_store_or_lacks_their_region() {
        let routes = [("", "c", 5), ("c", "e", 6), ("e", "g", 4), ("i", "", 5)].map(
            |(start, end, store)| RegionDescriptor {
                id: RegionId(1),
                epoch: Epoch(1),
                range: KeyRange::new(start, end),
                voters: [Peer { replica: ReplicaId(1), store: NodeId(store) }]
                    .into_iter()
                    .collect(),
                replica_move: None,
            },
        );
        let parts = list_foreign_parts(&KeyRange::new("b", "k"), &routes, NodeId(4));
        assert_eq!(parts, [KeyRange::new("b", "e"), KeyRange::new("i", "k")]);
    }
}
