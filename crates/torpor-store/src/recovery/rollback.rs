//! A stopped store's part in the recovery of a cluster that was restored from old copies.

use torpor_proto::inventory::KeptReplicas;
use torpor_proto::raft::LogPosition;
use torpor_proto::region::RegionDescriptor;
use torpor_proto::{KeyRange, LogIndex, NodeId, RegionId, ReplicaId, Timestamp, codec};

use super::{Recovery, RecoveryError};
use crate::region::{LogItem, RegionRecord, RegionState, Tombstone};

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
                let newest_ts = self.get_import_bound(region);
                items.push(build_snapshot(store, descriptor, state, *applied, newest_ts)?);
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
        let new_regions = kept.iter().filter(|(region, _)| !self.records.contains_key(region));
        for descriptor in new_regions.flat_map(|(_, descriptors)| descriptors) {
            let copy = (self.retained_copies.values())
                .filter(|copy| copy.get_range().contains_range(&descriptor.range))
                .max_by_key(|copy| copy.state.descriptor.epoch)
                .ok_or(RecoveryError::UnknownRegion(descriptor.id))?;
            let newest_ts = self.find_newest_commit_ts(&descriptor.range);
            items.push(build_snapshot(store, descriptor, &copy.state, copy.log_end, newest_ts)?);
        }
        Ok(codec::encode(&items))
    }

    /// An interrupted snapshot can have left versions that the state of a retained copy does not cover.
    fn find_newest_commit_ts(&self, range: &KeyRange) -> Timestamp {
        let mut newest_ts = Timestamp::ZERO;
        self.engine.scan(range, Timestamp::MAX, false, &mut |_, version| {
            newest_ts = newest_ts.max(version.commit_ts);
            true
        });
        newest_ts
    }

    pub fn get_last_dropped_replica(&self) -> ReplicaId {
        self.tombstones.values().map(Tombstone::get_replica).max().unwrap_or_default()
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

/// Returns the item that creates the replica of `descriptor` on `store`.
fn build_snapshot(
    store: NodeId,
    descriptor: &RegionDescriptor,
    state: &RegionState,
    log_end: LogPosition,
    newest_ts: Timestamp,
) -> Result<LogItem, RecoveryError> {
    let region = descriptor.id;
    let peer = descriptor.find_peer(store).ok_or(RecoveryError::ForeignRegion { region, store })?;
    let record = RegionRecord::for_recovered_region(
        peer.replica,
        descriptor.clone(),
        state,
        log_end,
        newest_ts,
    );
    // The rebuilt directory starts with this descriptor.
    Ok(LogItem::Snapshot(Box::new(RegionRecord { reported_epoch: descriptor.epoch, ..record })))
}
