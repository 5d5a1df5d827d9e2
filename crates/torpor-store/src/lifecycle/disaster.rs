//! The only surviving replica of a region replaces the voters that an operator has declared lost.

use torpor_proto::disaster::{RECOVERY_EPOCH_STEP, Survivor};
use torpor_proto::raft::LogPosition;
use torpor_proto::region::RegionDescriptor;
use torpor_proto::{Epoch, ReplicaId, Term, Timestamp};
use torpor_raft::HardState;

use crate::region::{HeldData, RegionRecord};
use crate::replica::Replica;
use crate::worker::{Context, Worker};

/// Far more terms than the lost replicas can have started without the survivor.
pub(crate) const RECOVERY_TERM_STEP: u64 = 1 << 32;

impl Replica {
    /// Returns `None` for a replica without data.
    pub(crate) fn describe_survivor(&self, context: &Context) -> Option<Survivor> {
        let data_ts = match self.find_held_data() {
            None => self.state.get_complete_ts(),
            Some(HeldData::Through(data_ts)) => data_ts,
            Some(HeldData::Nothing) => return None,
        };
        // A restart resets the resolved timestamp, and the state then gives the better bound.
        let complete_ts = self.get_resolved_ts(&context.sessions).max(data_ts);
        let descriptor = self.state.descriptor.clone();
        Some(Survivor { descriptor, complete_ts, is_merging: self.state.merge.is_some() })
    }

    /// Returns whether `replica` is older than the region's last recovery, and is no member now. An ID
    /// is at least the epoch that added it, so this never holds for a member that is not yet known here.
    ///
    /// Such a replica must get no answer. Two of them that learned the new term would elect a leader
    /// above it, which could confirm reads and replace this replica's log.
    pub(crate) fn is_replaced_by_recovery(&self, replica: ReplicaId) -> bool {
        let descriptor = &self.state.descriptor;
        replica.0 / RECOVERY_EPOCH_STEP < descriptor.epoch.0 / RECOVERY_EPOCH_STEP
            && descriptor.find_store(replica).is_none()
    }

    /// Treats the whole log as committed, since this replica and a lost one may have acknowledged
    /// any entry of it. Returns whether all of it is applied.
    fn commit_whole_log(&mut self, context: &mut Context) -> bool {
        self.update_group(context, |group| {
            group.step_down();
            let last = group.get_last_position();
            group.observe_commit(last);
            group.get_applied() == last
        })
    }
}

impl Worker {
    /// The command is repeated, so it waits here for nothing. If applying the rest of the log ends
    /// `epoch`, the recovery plans again from the new descriptor.
    pub(crate) fn replace_lost_voters(
        &mut self,
        epoch: Epoch,
        descriptor: RegionDescriptor,
        gap_ts: Timestamp,
    ) {
        let region = descriptor.id;
        let Some(replica) = self.replicas.get_mut(&region) else { return };
        if replica.state.descriptor.epoch != epoch
            || !descriptor.has_voter(replica.id)
            || replica.state.merge.is_some()
            || replica.find_held_range().is_none()
            // The entries of a log-only replica are within its gap, and are dropped.
            || !(replica.is_log_only() || replica.commit_whole_log(&mut self.context))
        {
            return;
        }
        let last_index = replica.wake(&mut self.context).group.get_last_index();
        let previous = self.unload_replica(region).expect("the replica was just found");
        let term = Term(previous.get_term().0 + RECOVERY_TERM_STEP);
        // Past every entry, so that replaying the log prefers this record, and applies no dropped entry.
        let applied = LogPosition { index: last_index.next(), term };
        let Replica { id, mut state, resolved_ts, reported_epoch, .. } = *previous;
        state.range_epoch = descriptor.epoch;
        state.descriptor = descriptor;
        // An interrupted snapshot can have left versions that the summary does not cover.
        state.summary.newest_commit_ts = state.summary.newest_commit_ts.max(gap_ts);
        let hard_state = HardState { term, vote: None };
        let record = RegionRecord { replica: id, hard_state, applied, state, reported_epoch };
        // The range is unchanged, so the new replica inherits the hold on it.
        self.create_replica(record, None, false);
        self.with_replica(region, |replica, _| replica.resolved_ts = resolved_ts);
    }
}
