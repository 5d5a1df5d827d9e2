//! A stopped store's part in the recovery of a cluster that was restored from old copies.

use torpor_proto::disaster::RECOVERY_EPOCH_STEP;
use torpor_proto::inventory::KeptReplicas;
use torpor_proto::raft::LogPosition;
use torpor_proto::{Epoch, LogIndex, RegionId, ReplicaId, Term, codec};
use torpor_raft::HardState;

use super::{Recovery, RecoveryError};
use crate::lifecycle::RECOVERY_TERM_STEP;
use crate::region::{LogItem, RegionRecord, Tombstone};

impl Recovery {
    /// Returns the log record that restarts the `kept` replicas in a new epoch, and drops all others.
    /// The store must append it, and then start again.
    pub fn roll_back(mut self, kept: &KeptReplicas) -> Result<Vec<u8>, RecoveryError> {
        let mut items = Vec::new();
        for region in Vec::from_iter(self.records.keys().copied()) {
            let record = &self.records[&region];
            match kept.get(&region) {
                None => items.extend([
                    LogItem::Tombstone { region, tombstone: Tombstone::Removed(record.replica) },
                    LogItem::Release(record.state.descriptor.range.clone()),
                ]),
                Some(epoch) if *epoch == record.state.descriptor.epoch => {
                    let index = self.find_last_index_of_epoch(region);
                    self.apply_through(region, index)?;
                    let mut record = start_recovery_epoch(&self.records[&region])?;
                    // The summary must cover the versions of an interrupted pull.
                    let newest_ts = &mut record.state.summary.newest_commit_ts;
                    *newest_ts = self.get_import_bound(region).max(*newest_ts);
                    items.extend([LogItem::Applied { region, index }, LogItem::Snapshot(record)]);
                }
                // The request is a repetition.
                Some(_) => {}
            }
        }
        Ok(codec::encode(&items))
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

/// Equal replicas get equal results. Every voter has a new replica ID, which no tombstone of the
/// abandoned history excludes, and a store without its replica pulls one.
fn start_recovery_epoch(record: &RegionRecord) -> Result<Box<RegionRecord>, RecoveryError> {
    let (mut state, mut replica) = (record.state.clone(), record.replica);
    let epoch = state.descriptor.epoch.0.checked_add(RECOVERY_EPOCH_STEP);
    let epoch = Epoch(epoch.ok_or(RecoveryError::NoEpochLeft(state.descriptor.id))?);
    for (id, voter) in (epoch.0..).map(ReplicaId).zip(&mut state.descriptor.voters) {
        if std::mem::replace(&mut voter.replica, id) == record.replica {
            replica = id;
        }
    }
    (state.descriptor.epoch, state.range_epoch) = (epoch, epoch);
    (state.descriptor.replica_move, state.merge) = (None, None);
    let term = Term(record.applied.term.0 + RECOVERY_TERM_STEP);
    // One index further, so that replaying the log prefers this record to the previous one.
    let applied = LogPosition { index: record.applied.index.next(), term };
    let hard_state = HardState { term, vote: None };
    Ok(Box::new(RegionRecord { replica, hard_state, applied, state, reported_epoch: epoch }))
}
