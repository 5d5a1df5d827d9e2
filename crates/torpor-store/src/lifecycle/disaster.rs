//! A surviving replica continues the regions whose majority an operator has declared lost.
//!
//! The plan rests on the replica's applied descriptor. So the recovery applies no change of the region
//! from the log, and the command alone gives the new range and voters.

use torpor_proto::disaster::SurvivingReplica;
use torpor_proto::raft::LogPosition;
use torpor_proto::region::{Peer, RegionDescriptor};
use torpor_proto::{Epoch, LogIndex, RegionId, ReplicaId, Term, Timestamp};
use torpor_raft::HardState;

use super::Handoff;
use crate::internal::LocalMessage;
use crate::region::{AdminCommand, HeldData, LogItem, MergeState, RegionRecord, RegionState};
use crate::replica::Replica;
use crate::worker::{Context, Worker};

/// Far more terms than the lost replicas can have started without the survivor.
const RECOVERY_TERM_STEP: u64 = 1 << 32;

impl RegionRecord {
    /// Returns the record of `replica`, with the part of `state` in the range of `descriptor` and
    /// without a merge. `log_end` bounds the previous log, and `newest_ts` the versions in the engine.
    pub(crate) fn for_recovered_region(
        replica: ReplicaId,
        descriptor: RegionDescriptor,
        state: &RegionState,
        log_end: LogPosition,
        newest_ts: Timestamp,
    ) -> Self {
        let locks = state.locks.iter().filter_map(|lock| lock.narrow(&descriptor.range)).collect();
        let mut summary = state.summary;
        // An interrupted snapshot can have left versions that the summary does not cover.
        if newest_ts > summary.newest_commit_ts
            || !state.descriptor.range.contains_range(&descriptor.range)
        {
            summary.add_deadline(0);
        }
        summary.newest_commit_ts = summary.newest_commit_ts.max(newest_ts);
        if !state.descriptor.range.contains_range(&descriptor.range) {
            summary.newest_delete_ts = summary.newest_commit_ts;
        }
        let state = RegionState { summary, locks, ..RegionState::new(descriptor) };
        let term = Term(log_end.term.0 + RECOVERY_TERM_STEP);
        // Past every entry, so that replaying the log prefers this record, and applies no dropped entry.
        let applied = LogPosition { index: log_end.index.next(), term };
        let hard_state = HardState { term, vote: None };
        Self { replica, hard_state, applied, state, reported_epoch: Epoch(0) }
    }

    fn with_gap_end(mut self, gap_ts: Timestamp) -> Self {
        self.state.raise_gap_end(gap_ts);
        self
    }
}

impl Replica {
    /// Returns `None` for a replica without data.
    pub(crate) fn describe_survivor(&self, context: &Context) -> Option<SurvivingReplica> {
        let data_ts = match self.find_held_data() {
            None => self.state.get_complete_ts(),
            Some(HeldData::Through(data_ts)) => data_ts,
            Some(HeldData::Nothing) => return None,
        };
        // A restart resets the resolved timestamp, and the state then gives the better bound.
        let complete_ts = self.get_resolved_ts(&context.sessions).max(data_ts);
        let prepared_merge = match self.state.merge.as_deref() {
            Some(MergeState::Prepared(source)) if !self.is_log_only() => {
                Some((source.id, self.state.get_covered_range()))
            }
            _ => None,
        };
        let log_end =
            self.get_awake().map_or(self.get_applied(), |it| it.group.get_last_position());
        Some(SurvivingReplica {
            descriptor: self.state.descriptor.clone(),
            complete_ts,
            peer: Peer { replica: self.id, store: context.env.config.store },
            log_end: (!self.is_log_only()).then_some(log_end),
            prepared_merge,
            is_retained: false,
        })
    }

    /// No majority has committed the descriptor of a recovery, so a crash can undo it. While this
    /// holds, reports and offers wait for the log, and no other node learns a descriptor that is undone.
    pub(crate) fn has_unconfirmed_recovery(&self) -> bool {
        self.reported_epoch.count_recoveries() < self.state.descriptor.epoch.count_recoveries()
    }

    /// Returns whether `replica` is older than the region's last recovery, and is no member now. An ID
    /// is at least the epoch that added it, so this never holds for a member that is not yet known here.
    ///
    /// Such a replica must get no answer. Two of them that learned the new term would elect a leader
    /// above it, which could confirm reads and replace this replica's log.
    pub(crate) fn is_replaced_by_recovery(&self, replica: ReplicaId) -> bool {
        let descriptor = &self.state.descriptor;
        Epoch(replica.0).count_recoveries() < descriptor.epoch.count_recoveries()
            && descriptor.find_store(replica).is_none()
    }

    /// Treats the log as committed, since this replica and a lost one may have acknowledged any entry
    /// of it, but stops before a change of the region. No write follows an unapplied change: a leader
    /// appends the next one only after that commit, which its append announces.
    ///
    /// Returns whether every committed entry is applied.
    fn commit_logged_writes(&mut self, context: &mut Context) -> bool {
        self.update_group(context, |group| {
            group.step_down();
            let append = group.get_unapplied_append();
            let entries = (append.first_index.0..).map(LogIndex).zip(&append.entries);
            let writes = entries.take_while(|(_, entry)| AdminCommand::from_entry(entry).is_none());
            if let Some((index, entry)) = writes.last() {
                group.observe_commit(LogPosition { index, term: entry.term });
            }
            group.get_applied().index == group.get_commit().index
        })
    }
}

impl Context {
    /// As in a split, `record` leaves once a restart would apply the entries that hold its data.
    fn hand_off_recovered_region(
        &mut self,
        parent: RegionId,
        record: RegionRecord,
        resolved_ts: Timestamp,
    ) {
        let child = record.state.descriptor.id;
        self.regions.pending_children.insert(child);
        let handoff = Handoff { parent, record, resolved_ts, is_leader: false, leader: None };
        self.output.send_local_after_sync(child, LocalMessage::Handoff(Box::new(handoff)));
    }
}

impl Worker {
    /// Lists the replicas and the retained copies that have the data of `key`.
    pub fn list_survivors(&self, key: &[u8]) -> Vec<SurvivingReplica> {
        let context = &self.context;
        let replicas = self.replicas.values().filter(|it| it.state.descriptor.range.contains(key));
        let copies = context.ownership.list_copies().filter(|it| it.get_range().contains(key));
        let copies = copies.map(|copy| SurvivingReplica {
            descriptor: copy.state.descriptor.clone(),
            complete_ts: copy.complete_ts,
            peer: Peer { replica: copy.replica, store: context.env.config.store },
            // It has no log, so a replica of the same epoch is more recent.
            log_end: Some(LogPosition::default()),
            prepared_merge: None,
            is_retained: true,
        });
        replicas.filter_map(|it| it.describe_survivor(context)).chain(copies).collect()
    }

    /// If `record` continues a retained copy, ends the pull that was updating that copy, and drops the
    /// log-only replica that waited for it. The entries of that replica are within the gap.
    pub(super) fn drop_superseded_catch_up(&mut self, record: &mut RegionRecord) {
        let (region, epoch) = (record.state.descriptor.id, record.state.descriptor.epoch);
        let is_superseded = |state: &RegionState| {
            state.descriptor.epoch.count_recoveries() < epoch.count_recoveries()
        };
        if self.context.pulls.find_offer(region).is_some_and(|it| is_superseded(&it.state)) {
            self.context.abandon_pull(region);
        }
        if epoch.may_follow_recovery() {
            // A restart must not bring back pruned rows, which the new replicas lack.
            self.context.env.engine.flush_removals();
        }
        let Some(replica) = self.replicas.get(&region) else { return };
        if replica.find_held_range().is_none() && is_superseded(&replica.state) {
            // As in `for_recovered_region`, the record must follow every dropped entry.
            let applied = &mut record.applied;
            applied.index = applied.index.max(replica.get_last_position().index.next());
            applied.term = applied.term.max(Term(replica.get_term().0 + RECOVERY_TERM_STEP));
            record.hard_state.term = applied.term;
            self.unload_replica(region);
        }
    }

    /// Continues the keys of `descriptor` from the replica or the retained copy of `region` in `epoch`.
    /// The command is repeated, so it waits here for nothing.
    ///
    /// If `descriptor` is of that region, it replaces the replica, whose other keys are retained.
    /// Otherwise the replica has missed a split. It then stays, and hands the keys to a new one.
    pub(crate) fn replace_lost_voters(
        &mut self,
        region: RegionId,
        epoch: Epoch,
        descriptor: RegionDescriptor,
        gap_ts: Timestamp,
    ) {
        let context = &mut self.context;
        let Some(peer) = descriptor.find_peer(context.env.config.store) else { return };
        if let Some(copy) = context.ownership.find_copy(region, epoch, &descriptor.range) {
            let (state, log_end) = (&copy.state, copy.log_end);
            let record = RegionRecord::for_recovered_region(
                peer.replica,
                descriptor,
                state,
                log_end,
                gap_ts,
            )
            .with_gap_end(gap_ts);
            context.ownership.add_replica(&record.state.descriptor.range);
            return context.hand_off_recovered_region(region, record, Timestamp::ZERO);
        }
        let Some(replica) = self.replicas.get_mut(&region) else { return };
        let Some(held_range) = replica.find_held_range() else { return };
        if replica.state.descriptor.epoch != epoch
            || !held_range.contains_range(&descriptor.range)
            // The entries of a log-only replica are within its gap, and are dropped.
            || !(replica.is_log_only() || replica.commit_logged_writes(context))
        {
            return;
        }
        let index = replica.wake(context).group.get_last_index();
        let (log_end, resolved_ts) =
            (LogPosition { index, term: replica.get_term() }, replica.resolved_ts);
        context.ownership.add_replica(&descriptor.range);
        let record = RegionRecord::for_recovered_region(
            peer.replica,
            descriptor,
            &replica.state,
            log_end,
            gap_ts,
        )
        .with_gap_end(gap_ts);
        if record.state.descriptor.id != region {
            context.abandon_pull(region);
            let index = replica.get_applied().index;
            context.output.log.items.push(LogItem::Applied { region, index });
            return context.hand_off_recovered_region(region, record, resolved_ts);
        }
        replica.retain_keys(Some(&record.state.descriptor.range), context);
        self.unload_replica(region);
        self.create_replica(record, None, false);
        self.with_replica(region, |replica, _| replica.resolved_ts = resolved_ts);
        self.context.release_range(&held_range);
    }
}
