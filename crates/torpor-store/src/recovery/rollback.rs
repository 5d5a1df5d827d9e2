//! A stopped store's part in the recovery of a cluster that was restored from old copies.

use torpor_proto::inventory::KeptReplicas;
use torpor_proto::{LogIndex, NodeId, RegionId, ReplicaId, codec};

use super::{Recovery, RecoveryError};
use crate::region::{LogItem, RegionRecord, Tombstone};

impl Recovery {
    /// Returns the log record that turns the `kept` replicas of `store` into their new regions, and
    /// drops all others. The store must append it, and then start again. Equal replicas get equal results.
    pub fn roll_back(
        mut self,
        store: NodeId,
        kept: &KeptReplicas,
    ) -> Result<Vec<u8>, RecoveryError> {
        let mut items = Vec::new();
        for region in Vec::from_iter(self.records.keys().copied()) {
            let descriptors = kept.get(&region).map_or(&[][..], Vec::as_slice);
            if !descriptors.is_empty() {
                let index = self.find_last_index_of_epoch(region);
                self.apply_through(region, index)?;
                items.push(LogItem::Applied { region, index });
            }
            let RegionRecord { replica, applied, state, .. } = &*self.records[&region];
            for descriptor in descriptors {
                let peer = (descriptor.find_peer(store))
                    .ok_or(RecoveryError::ForeignRegion { region, store })?;
                let record = RegionRecord::for_recovered_region(
                    peer.replica,
                    descriptor.clone(),
                    state,
                    *applied,
                    self.get_import_bound(region),
                );
                // The rebuilt directory starts with this descriptor.
                let reported_epoch = descriptor.epoch;
                items.push(LogItem::Snapshot(Box::new(RegionRecord { reported_epoch, ..record })));
            }
            if descriptors.iter().all(|descriptor| descriptor.id != region) {
                items.push(LogItem::Tombstone { region, tombstone: Tombstone::Removed(*replica) });
            }
            // A release spares the keys that a replica holds.
            let covered_range = state.get_covered_range();
            if descriptors.iter().all(|descriptor| descriptor.range != covered_range) {
                items.push(LogItem::Release(covered_range));
            }
        }
        Ok(codec::encode(&items))
    }

    pub fn get_last_dropped_replica(&self) -> ReplicaId {
        let ids = self.tombstones.values().map(|tombstone| match *tombstone {
            Tombstone::Removed(replica)
            | Tombstone::Discarded { replica, .. }
            | Tombstone::DiscardedAtCommit { replica, .. }
            | Tombstone::Outdated { replica, .. } => replica,
        });
        ids.max().unwrap_or_default()
    }

    /// Any entry of the log may have been acknowledged, so it counts as committed. The end of the epoch
    /// is the limit, because the plan rests on the applied descriptors.
    fn find_last_index_of_epoch(&self, region: RegionId) -> LogIndex {
        let record = &self.records[&region];
        let (mut state, mut index) = (record.state.clone(), record.applied.index);
        for entry in self.logs.get(&region).into_iter().flat_map(|log| &log.entries) {
            state.apply_entry(index.next(), &entry.data);
            if state.descriptor.epoch != record.state.descriptor.epoch {
                break;
            }
            index = index.next();
        }
        index
    }
}
