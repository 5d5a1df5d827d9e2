//! Rebuilds a split's child of which an earlier release has left no record.
//!
//! Its recovery created a child only in memory. After a second crash, the engine could hold the parent's
//! record from after the split, and nothing of the child but its rows. No checkpoint can have finished
//! since, so the log still has the split, and every entry and vote of the child.
//!
//! [`search`] gives the child a provisional state, on which its log is replayed. The end of its range, its
//! voters and its data summary were only in the parent's previous record. The directory and the rows supply them.
//!
//! Nothing supplies a lock from before the log. So the child is log-only until an intact replica completes it.

mod search;
#[cfg(test)]
mod tests;

use bytes::Bytes;
use torpor_proto::measured_size::saturate_to_u32;
use torpor_proto::message::DataSummary;
use torpor_proto::region::RegionDescriptor;
use torpor_proto::{Key, KeyRange, LogIndex, NodeId, RegionId, ReplicaId, Timestamp};

pub(super) use self::search::ChildSearch;
use self::search::{ParentLogs, UNKNOWN_END};
use super::{Recovery, RecoveryError};
use crate::region::{HeldData, RegionRecord, RegionState, StoredRegion, Tombstone};
use torpor_engine::Engine;

/// Marks a provisional record, and so those of its own children. Real IDs start at 1.
const UNKNOWN_REPLICA: ReplicaId = ReplicaId(0);

impl RegionRecord {
    pub(super) fn is_provisional(&self) -> bool {
        self.replica == UNKNOWN_REPLICA
    }

    /// The timestamp precedes every version. It names the applied index, so it no longer matches after an offer
    /// has moved the log's base beyond the rows.
    fn get_rebuilt_data(&self) -> HeldData {
        HeldData::Through(Timestamp(self.applied.index.0))
    }
}

/// What a replica's unapplied entries would do.
struct UnappliedEffects {
    /// Its own descriptor after them, and then those of their children.
    descriptors: Vec<RegionDescriptor>,
    min_commit_ts: Timestamp,
}

impl Recovery {
    pub(super) fn add_provisional_children(&mut self, parent_logs: &ParentLogs) {
        for (parent, state) in parent_logs.list_children(self) {
            let parent = self.records.get(&parent);
            let newest_ts = parent.map_or(Timestamp::MAX, |it| it.state.summary.newest_commit_ts);
            self.max_inherited_ts = self.max_inherited_ts.max(newest_ts);
            let record = RegionRecord::for_new_region(UNKNOWN_REPLICA, state);
            self.replay_snapshot(Box::new(record), None);
        }
    }

    /// Lists the replicas that need [`Self::rebuild_child`] after the replay, each with its first key.
    pub fn list_unrecorded_children(&self) -> Vec<(RegionId, Key)> {
        let records = self.records.iter().filter(|(_, record)| record.is_provisional());
        records.map(|(region, it)| (*region, it.state.descriptor.range.start.clone())).collect()
    }

    /// Completes the record of `region` durably. `routes` are the first regions that the directory has
    /// from its first key on. If they show that the region has continued without this replica, it is dropped.
    pub fn rebuild_child(
        &mut self,
        store: NodeId,
        region: RegionId,
        routes: &[RegionDescriptor],
    ) -> Result<(), RecoveryError> {
        let mut record = RegionRecord::clone(&self.records[&region]);
        record.hard_state = self.logs[&region].hard_state;
        let UnappliedEffects { descriptors, min_commit_ts } = self.find_unapplied_effects(&record);
        let find_logged = |id| descriptors.iter().find(|logged| logged.id == id);
        let descriptor = &mut record.state.descriptor;
        let has_missed_change = routes.iter().any(|route| match find_logged(route.id) {
            Some(logged) => route.epoch > logged.epoch,
            None => route.epoch > descriptor.epoch && route.range.contains(&descriptor.range.start),
        });
        match routes.iter().find(|route| route.id == region) {
            Some(route) if route.epoch == descriptor.epoch => *descriptor = route.clone(),
            Some(route) if descriptor.voters.is_empty() => descriptor.voters = route.voters.clone(),
            _ => {}
        }
        let peer = descriptor.find_peer(store).ok_or(RecoveryError::UnknownRegion(region))?;
        record.replica = peer.replica;
        if has_missed_change {
            // The two other voters have committed that change, so both hold everything before it.
            let (hard_state, epoch) = (record.hard_state, descriptor.epoch);
            let tombstone = Tombstone::Outdated { replica: peer.replica, hard_state, epoch };
            self.replay_tombstone(region, tombstone);
            self.store_records([(region, StoredRegion::Tombstone(tombstone))]);
            return Ok(());
        }
        if descriptor.range.end == UNKNOWN_END {
            // Only a merge into this region removes its end, so the next region still starts there.
            let local_states =
                self.records.values().map(|it| &it.state).filter(|it| !it.is_frozen());
            let others = routes.iter().chain(local_states.map(|state| &state.descriptor));
            let starts = others.filter(|it| find_logged(it.id).is_none()).map(|it| &it.range.start);
            let end = starts.filter(|start| **start > descriptor.range.start).min();
            descriptor.range.end = end.cloned().unwrap_or_default();
        }
        let max_ts = self.max_inherited_ts.min(min_commit_ts.previous());
        add_rows_to_summary(&*self.engine, &descriptor.range, max_ts, &mut record.state.summary);
        self.records.insert(region, Box::new(record.clone()));
        let data = record.get_rebuilt_data();
        self.log_only_replicas.insert(region, data);
        self.store_records([(region, StoredRegion::LogOnly(record, data))]);
        Ok(())
    }

    /// Lists the rebuilt children that no other replica has begun to replace.
    pub fn list_unverified_children(&self) -> Vec<RegionDescriptor> {
        let records =
            self.log_only_replicas.iter().map(|(region, data)| (&self.records[region], *data));
        let children = records.filter(|(record, data)| *data == record.get_rebuilt_data());
        children.map(|(record, _)| record.state.descriptor.clone()).collect()
    }

    /// Lets one of [`Self::list_unverified_children`] serve, although it may lack a lock.
    pub fn trust_child(&mut self, region: RegionId) {
        self.log_only_replicas.remove(&region);
        let record = RegionRecord::clone(&self.records[&region]);
        self.store_records([(region, StoredRegion::Replica(record))]);
    }

    fn find_unapplied_effects(&self, record: &RegionRecord) -> UnappliedEffects {
        let mut state: RegionState = record.state.clone();
        let (mut descriptors, mut min_commit_ts) = (Vec::new(), Timestamp::MAX);
        let indexes = (record.applied.index.0 + 1..).map(LogIndex);
        for (index, entry) in indexes.zip(&self.logs[&state.descriptor.id].entries) {
            let effects = state.apply_entry(index, &entry.data);
            min_commit_ts =
                min_commit_ts.min(effects.get_first_commit_ts().unwrap_or(Timestamp::MAX));
            descriptors
                .extend(effects.change.and_then(|it| it.child).map(|child| child.descriptor));
        }
        descriptors.insert(0, state.descriptor);
        UnappliedEffects { descriptors, min_commit_ts }
    }
}

/// Makes `summary` cover the versions and retry records in `range` up to `max_ts`.
fn add_rows_to_summary(
    engine: &dyn Engine,
    range: &KeyRange,
    max_ts: Timestamp,
    summary: &mut DataSummary,
) {
    const CHUNK_BYTES: usize = 1 << 20;
    let (mut next_cursor, mut byte_count) = (Some(Bytes::new()), 0);
    while let Some(cursor) = next_cursor {
        let chunk =
            engine.export_chunk(range, Timestamp::ZERO, Timestamp::MAX, &cursor, CHUNK_BYTES);
        let chunk = chunk.expect("the engine has issued the cursor");
        let commit_timestamps = chunk.writes.iter().map(|write| write.commit_ts);
        let timestamps =
            commit_timestamps.chain(chunk.retry_records.iter().map(|it| it.recorded_ts));
        summary.newest_commit_ts =
            timestamps.filter(|ts| *ts <= max_ts).fold(summary.newest_commit_ts, Timestamp::max);
        byte_count += chunk.writes.iter().map(|write| write.count_bytes() as u64).sum::<u64>();
        let mutations = chunk.writes.iter().flat_map(|write| &write.mutations);
        mutations
            .filter_map(|it| it.get_expiry())
            .for_each(|it| summary.add_deadline(it.deadline_ms));
        next_cursor = chunk.next_cursor;
    }
    // A collected deletion leaves no trace, and too high a bound only makes a snapshot a full one.
    summary.newest_delete_ts = summary.newest_commit_ts;
    (summary.measured, summary.written_bytes) = (Default::default(), saturate_to_u32(byte_count));
}
