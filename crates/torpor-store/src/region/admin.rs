//! The commands that change a region's range or membership.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use torpor_proto::measured_size::{MeasuredSize, saturate_to_u32};
use torpor_proto::message::SourceSummary;
use torpor_proto::raft::Entry;
use torpor_proto::region::{MovePhase, Peer, RegionDescriptor, ReplicaMove};
use torpor_proto::{Epoch, Key, KeyRange, RegionId, Timestamp};

use super::{Command, RegionState};

/// A leader appends nothing after one of these until it has applied it. So every entry is applied in
/// the epoch in which it was proposed.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum AdminCommand {
    Split {
        key: Key,
        child: RegionId,
    },
    SetPeers {
        voters: SmallVec<[Peer; 3]>,
        replica_move: Option<Box<ReplicaMove>>,
    },
    /// In the target's log. It bars the target's other changes until the merge has ended.
    PrepareMerge(MergeSource),
    CommitMerge(SourceSummary),
    RollBackMerge,
    /// Ends a merge that was rolled back, once the source is known to be released.
    FinishMerge,
    /// In the source's log.
    Freeze {
        target: RegionId,
    },
    /// Also raises the epoch of a source that never froze, so that a late request cannot freeze it.
    Unfreeze,
}

impl AdminCommand {
    pub fn from_entry(entry: &Entry) -> Option<Self> {
        match entry.data.decode_shared::<(Epoch, Command)>() {
            Ok((_, Command::Admin(command))) => Some(*command),
            _ => None,
        }
    }

    /// Returns whether it changes the range or the voters. Other replicas drop data once that is
    /// committed, so the majority that commits it must hold all data.
    pub fn needs_data(&self) -> bool {
        match self {
            Self::Split { .. } | Self::CommitMerge(_) => true,
            Self::SetPeers { replica_move, .. } => {
                replica_move.as_ref().is_some_and(|it| it.phase != MovePhase::Learning)
            }
            Self::PrepareMerge(_)
            | Self::RollBackMerge
            | Self::FinishMerge
            | Self::Freeze { .. }
            | Self::Unfreeze => false,
        }
    }
}

/// The source's epoch identifies the merge: either outcome ends that epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct MergeSource {
    pub id: RegionId,
    pub epoch: Epoch,
    pub voters: SmallVec<[Peer; 3]>,
    pub end_key: Key,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum MergeState {
    Prepared(MergeSource),
    RolledBack(MergeSource),
    Frozen { target: RegionId },
}

/// What an [`AdminCommand`] did.
pub(crate) struct Change {
    pub previous: Shape,
    pub child: Option<RegionState>,
    pub absorbed_region: Option<RegionId>,
}

/// The parts of a region's state that its store keeps indexes of.
pub(crate) struct Shape {
    pub descriptor: RegionDescriptor,
    pub covered_range: KeyRange,
}

impl RegionState {
    /// Returns the range whose data this replica's store must keep. A prepared merge adds the source's
    /// range, because the source replica can be removed before this one applies the merge.
    pub fn get_covered_range(&self) -> KeyRange {
        match self.merge.as_deref() {
            Some(MergeState::Prepared(source)) => {
                KeyRange::new(self.descriptor.range.start.clone(), source.end_key.clone())
            }
            _ => self.descriptor.range.clone(),
        }
    }

    pub fn get_shape(&self) -> Shape {
        Shape { descriptor: self.descriptor.clone(), covered_range: self.get_covered_range() }
    }

    pub fn is_frozen(&self) -> bool {
        matches!(self.merge.as_deref(), Some(MergeState::Frozen { .. }))
    }

    pub fn get_source_summary(&self) -> SourceSummary {
        SourceSummary { data: self.summary, gap_end_secs: self.get_encoded_gap_end_secs() }
    }

    /// Returns whether the region had its current range in `epoch`.
    pub fn has_range_of(&self, epoch: Epoch) -> bool {
        (self.range_epoch..=self.descriptor.epoch).contains(&epoch)
    }

    pub(super) fn apply_admin(&mut self, command: AdminCommand) -> Change {
        let mut change = Change { previous: self.get_shape(), child: None, absorbed_region: None };
        let merge = self.merge.take().map(|merge| *merge);
        let next_merge = match (command, merge) {
            (AdminCommand::Split { key, child }, None) => {
                change.child = Some(self.split(key, child));
                None
            }
            (AdminCommand::SetPeers { voters, replica_move }, None) => {
                self.descriptor.epoch.0 += 1;
                (self.descriptor.voters, self.descriptor.replica_move) = (voters, replica_move);
                None
            }
            (AdminCommand::PrepareMerge(source), None) => Some(MergeState::Prepared(source)),
            (AdminCommand::CommitMerge(summary), Some(MergeState::Prepared(source))) => {
                change.absorbed_region = Some(source.id);
                self.absorb(source, summary);
                None
            }
            (AdminCommand::RollBackMerge, Some(MergeState::Prepared(source))) => {
                Some(MergeState::RolledBack(source))
            }
            (AdminCommand::FinishMerge, Some(MergeState::RolledBack(_))) => None,
            (AdminCommand::Freeze { target }, None) => Some(MergeState::Frozen { target }),
            (AdminCommand::Unfreeze, merge) => {
                self.descriptor.epoch.0 += 1;
                merge.filter(|merge| !matches!(merge, MergeState::Frozen { .. }))
            }
            (command, merge) => {
                panic!("region {} cannot apply {command:?} in {merge:?}", self.descriptor.id)
            }
        };
        self.merge = next_merge.map(Box::new);
        change
    }

    /// Each side gets its part of every lock, and the newest timestamps of the whole.
    fn split(&mut self, key: Key, child_id: RegionId) -> RegionState {
        self.descriptor.epoch.0 += 1;
        self.range_epoch = self.descriptor.epoch;
        self.summary.written_bytes = saturate_to_u32(self.get_estimated_bytes(Timestamp::ZERO) / 2);
        self.summary.measured = MeasuredSize::default();
        // A merge adds the counts, so repeated splits and merges would otherwise double them.
        self.summary.deleted_key_count /= 2;
        let mut child = self.clone();
        child.descriptor.id = child_id;
        child.descriptor.range.start = key.clone();
        self.descriptor.range.end = key;
        for side in [self, &mut child] {
            let range = &side.descriptor.range;
            side.locks = side.locks.iter().filter_map(|lock| lock.narrow(range)).collect();
        }
        child
    }

    fn absorb(&mut self, source: MergeSource, source_summary: SourceSummary) {
        let summary = source_summary.data;
        self.descriptor.epoch = Epoch(self.descriptor.epoch.max(source.epoch).0 + 1);
        self.range_epoch = self.descriptor.epoch;
        self.descriptor.range.end = source.end_key;
        self.inherit_gap_end(&source_summary, source.epoch);
        let own = &mut self.summary;
        own.newest_commit_ts = own.newest_commit_ts.max(summary.newest_commit_ts);
        own.newest_delete_ts = own.newest_delete_ts.max(summary.newest_delete_ts);
        // The older history may have expired, so it counts as a write until the next measurement.
        let mut sizes = [own.measured, summary.measured];
        sizes.sort_by_key(|size| size.get_history_end_ts());
        let [older_bytes, newer_bytes] = sizes.map(|size| size.get_history_bytes(Timestamp::ZERO));
        let live_bytes = sizes[0].get_live_bytes() + sizes[1].get_live_bytes();
        own.measured =
            MeasuredSize::new(live_bytes, newer_bytes, sizes[1].get_history_end_ts().previous());
        own.written_bytes = saturate_to_u32(
            u64::from(own.written_bytes) + u64::from(summary.written_bytes) + older_bytes,
        );
        own.deleted_key_count = own.deleted_key_count.saturating_add(summary.deleted_key_count);
        if let Some(deadline_ms) = summary.get_next_expiry_ms() {
            own.add_deadline(deadline_ms);
        }
    }
}

#[cfg(test)]
mod tests {
    use torpor_proto::codec;
    use torpor_proto::disaster::RECOVERY_EPOCH_STEP;
    use torpor_proto::message::DataSummary;

    use super::*;

    fn create_state(epoch: u32) -> RegionState {
        RegionState::new(RegionDescriptor {
            id: RegionId(1),
            epoch: Epoch(epoch),
            range: KeyRange::default(),
            voters: SmallVec::new(),
            replica_move: None,
        })
    }

    #[test]
    fn state_that_release_0_3_0_has_encoded_keeps_a_bound_of_its_gap_end() {
        for (epoch, gap_end_secs, is_encoded_by_0_3_0, expected_secs) in [
            (1, 0, false, 0),
            (1, 0, true, 0),
            (RECOVERY_EPOCH_STEP, 5, false, 5),
            (RECOVERY_EPOCH_STEP, 0, false, 1),
            (RECOVERY_EPOCH_STEP, 5, true, 9),
        ] {
            let mut state = RegionState { gap_end_secs, ..create_state(epoch) };
            state.summary.newest_commit_ts = Timestamp::from_physical_ms(9000);
            let RegionState { descriptor, range_epoch, summary, merge, locks, .. } = &state;
            let encoded = match is_encoded_by_0_3_0 {
                true => codec::encode(&(descriptor, range_epoch, summary, merge, locks)),
                false => codec::encode(&state),
            };
            let mut decoded: RegionState = codec::decode(&encoded).unwrap();
            assert_eq!(decoded.gap_end_secs, expected_secs);

            // A later commit and a further restart do not move the bound.
            decoded.summary.newest_commit_ts = Timestamp::from_physical_ms(20_000);
            let decoded: RegionState = codec::decode(&codec::encode(&decoded)).unwrap();
            assert_eq!(decoded.gap_end_secs, expected_secs);
        }
    }

    #[test]
    fn target_takes_the_gap_end_of_its_source() {
        for (epoch, gap_end_secs, is_relayed_by_0_3_0, expected_secs) in [
            (1, 0, false, 0),
            (1, 0, true, 0),
            (RECOVERY_EPOCH_STEP, 5, false, 5),
            (RECOVERY_EPOCH_STEP, 0, false, 1),
            (RECOVERY_EPOCH_STEP, 5, true, 9),
        ] {
            let mut source = RegionState { gap_end_secs, ..create_state(epoch) };
            source.summary.newest_commit_ts = Timestamp::from_physical_ms(9000);
            let mut encoded = codec::encode(&source.get_source_summary());
            if is_relayed_by_0_3_0 {
                encoded = codec::encode(&codec::decode::<DataSummary>(&encoded).unwrap());
            }
            let RegionDescriptor { id, epoch, voters, range, .. } = source.descriptor;
            let (source, mut target) =
                (MergeSource { id, epoch, voters, end_key: range.end }, create_state(1));
            target.absorb(source, codec::decode(&encoded).unwrap());
            assert_eq!(target.gap_end_secs, expected_secs);
        }
    }
}
