//! Merging a region, the *source*, into its left neighbor, the *target*, on the same three stores.
//!
//! 1. The target's log prepares the merge. Each target replica asks the source replica on its store.
//! 2. The source's leader, which is on one of those stores, appends a freeze.
//! 3. Each store that has durably applied both tells the target's leader.
//! 4. With all three, that leader has their stamps certified, so that no old disk can lack the source's data.
//! 5. The target's log commits the merge, in an entry that carries no data. After a timeout or an election it
//!    rolls back.
//!
//! Only the target's log decides. The two leaders need not reach each other, because every replica
//! repeats its part in every round until the merge has ended.

use std::time::Duration;

use smallvec::SmallVec;
use torpor_proto::message::{RegionBody, SourceStatus, SourceSummary};
use torpor_proto::region::{Peer, RegionDescriptor};
use torpor_proto::{Epoch, MonotonicTime, RegionId, ReplicaId};

use crate::Counter;
use crate::internal::LocalMessage;
use crate::region::{AdminCommand, MergeSource, MergeState};
use crate::replica::{Activity, Replica};
use crate::worker::{Context, Worker};

/// The source's resolved timestamp stalls for at most this long, plus an election. It is granted once
/// more for long round trips, of which the reports take 3.5. It is granted once more for their
/// certification, or after a rollback, since the source may have needed that time to release its locks.
const MERGE_TIMEOUT: Duration = Duration::from_millis(500);
/// Between distant zones, the source's locks can outlast that. The timeout then ends no sooner than this long after
/// the latest sign that the source has not frozen. So it stalls for no longer than after a rollback.
const FREEZE_TIMEOUT: Duration = Duration::from_millis(600);
/// Those signs count for this long after the merge was prepared, during which the source refuses locks.
/// After a rollback, a new leader of the source gets as long to resolve its locks.
const MAX_FREEZE_DELAY: Duration = Duration::from_secs(2);
/// A query is repeated in every round.
const LOCK_REFUSAL_ROUNDS: u32 = 2;

/// From a target replica to the source replica on the same store.
#[derive(Clone, Copy, Debug)]
pub(crate) struct MergeQuery {
    target: RegionId,
    source_epoch: Epoch,
    /// The source's replica on this store in that epoch.
    source_replica: ReplicaId,
    is_rolled_back: bool,
}

/// What the target's leader keeps about a merge that it has prepared.
pub(super) struct PreparedMerge {
    prepared_at: MonotonicTime,
    deadline: MonotonicTime,
    /// Replaces `deadline` when the certification begins.
    certification_deadline: MonotonicTime,
    /// The voters whose stores hold the source frozen.
    ready_voters: SmallVec<[ReplicaId; 3]>,
    /// The sequence of the request that certifies their reports, and the source's summary.
    certification: Option<(u64, SourceSummary)>,
}

impl Replica {
    pub(super) fn prepare_merge(&mut self, source: RegionDescriptor, context: &mut Context) {
        let target = &self.state.descriptor;
        let is_mergeable = !target.range.end.is_empty()
            && target.range.end == source.range.start
            && source.replica_move.is_none()
            && source.voters.iter().all(|voter| target.find_peer(voter.store).is_some())
            && target.voters.iter().all(|voter| !context.env.liveness.is_suspected(voter.store));
        if !is_mergeable {
            return;
        }
        let source = MergeSource {
            id: source.id,
            epoch: source.epoch,
            voters: source.voters,
            end_key: source.range.end,
        };
        self.propose_admin(AdminCommand::PrepareMerge(source), context);
        let has_slow_link = self.has_slow_link(context);
        if let Some(administration) = self.get_administration() {
            let is_retry = std::mem::take(&mut administration.has_rolled_back_merge);
            let deadline = context.env.now + MERGE_TIMEOUT * (1 + u32::from(has_slow_link));
            administration.prepared_merge = Some(Box::new(PreparedMerge {
                prepared_at: context.env.now,
                deadline: deadline + MERGE_TIMEOUT * u32::from(is_retry),
                certification_deadline: deadline + MERGE_TIMEOUT,
                ready_voters: SmallVec::new(),
                certification: None,
            }));
        }
    }

    pub(crate) fn has_slow_link(&self, context: &Context) -> bool {
        let voters = self.state.descriptor.voters.iter();
        let mut neighbors = voters.filter_map(|it| context.env.liveness.find_answering(it.store));
        neighbors.any(|neighbor| neighbor.round_trip_rounds > 0)
    }

    /// Once a round interval, and after every step. Every local message waits for the log, so it also
    /// says that its sender's state is durable.
    pub(super) fn check_merge(&mut self, context: &mut Context) {
        self.query_merge_source(context);
        match self.state.merge.as_deref() {
            Some(&MergeState::Frozen { target }) => {
                context.membership_checks.add(self.get_region_id(), context.env.now);
                context.output.send_local_after_sync(target, LocalMessage::SourceFrozen);
            }
            Some(MergeState::Prepared(_)) => {
                let deadline = self.find_prepared_merge().map(|it| it.deadline);
                if deadline.is_none_or(|deadline| context.env.now >= deadline) && self.can_append()
                {
                    self.roll_back_merge(context);
                }
            }
            Some(MergeState::RolledBack(_)) | None => {}
        }
    }

    pub(crate) fn query_merge_source(&mut self, context: &mut Context) {
        let (source, is_rolled_back) = match self.state.merge.as_deref() {
            // It may yet drop its hold on the source's range.
            Some(MergeState::Prepared(_)) if self.is_log_only() => return,
            Some(MergeState::Prepared(source)) => (source, false),
            Some(MergeState::RolledBack(source)) => (source, true),
            Some(MergeState::Frozen { .. }) | None => return,
        };
        let local_voter =
            source.voters.iter().find(|voter| voter.store == context.env.config.store);
        let source_replica = local_voter.expect("both regions are on the same stores").replica;
        let (target, source_epoch) = (self.get_region_id(), source.epoch);
        let query = MergeQuery { target, source_epoch, source_replica, is_rolled_back };
        context.output.send_local_after_sync(source.id, LocalMessage::MergeQuery(query));
    }

    fn roll_back_merge(&mut self, context: &mut Context) {
        context.output.counters.increment(Counter::MergeRollbacks);
        let administration = self.get_administration().expect("a leader rolls back");
        (administration.has_rolled_back_merge, administration.prepared_merge) = (true, None);
        self.propose_admin(AdminCommand::RollBackMerge, context);
    }

    /// On the source. Returns its status, if that is one that the target waits for.
    fn answer_merge_query(
        &mut self,
        query: MergeQuery,
        context: &mut Context,
    ) -> Option<SourceStatus> {
        let epoch = self.state.descriptor.epoch;
        if epoch != query.source_epoch {
            return (epoch > query.source_epoch).then_some(SourceStatus::Released);
        }
        if query.is_rolled_back {
            match self.find_leader().filter(|_| !self.is_leader()) {
                Some(leader) => {
                    self.relay_to_leader(leader, RegionBody::Unfreeze { epoch }, context)
                }
                None => self.unfreeze(epoch, context),
            }
        } else if self.state.is_frozen() {
            let summary = self.state.get_source_summary();
            return (!self.is_log_only()).then_some(SourceStatus::Frozen(summary));
        } else if self.is_leader() && self.state.merge.is_none() {
            self.wake(context);
            // A log-only follower reports no freeze, so the source would stall until the rollback.
            let log_only_follower = context.log_only_followers.find_follower(self.get_region_id());
            if log_only_follower.is_none() {
                self.try_freeze(query.target, context);
            }
        }
        if !query.is_rolled_back && self.is_known_unfrozen(context) {
            let (merge, time) = ((self.get_region_id(), epoch), context.env.now);
            let message = LocalMessage::SourceUnfrozen { merge, time };
            context.output.send_local_after_sync(query.target, message);
        }
        None
    }

    /// Returns whether no freeze has reached this replica, although it hears from its leader.
    fn is_known_unfrozen(&self, context: &Context) -> bool {
        let has_recent_message =
            |leader: Peer| context.sessions.get_silence(leader.store) < context.env.get_rounds(2);
        self.has_slow_link(context)
            && self.state.merge.is_none()
            && self.find_unapplied_change().is_none()
            && (self.is_leader() || self.find_leader().is_some_and(has_recent_message))
    }

    /// On the target: postpones the rollback, since the source had not frozen at `time`.
    pub(crate) fn extend_merge_timeout(&mut self, merge: (RegionId, Epoch), time: MonotonicTime) {
        let is_prepared = matches!(self.state.merge.as_deref(),
            Some(MergeState::Prepared(source)) if (source.id, source.epoch) == merge);
        if let Some(merge) = self.find_prepared_merge().filter(|_| is_prepared)
            && merge.ready_voters.is_empty()
            && time - merge.prepared_at <= MAX_FREEZE_DELAY
        {
            merge.deadline = merge.deadline.max(time + FREEZE_TIMEOUT);
            merge.certification_deadline =
                merge.certification_deadline.max(time + FREEZE_TIMEOUT + MERGE_TIMEOUT);
        }
    }

    /// A lock could commit at any time, and the frozen log could not take that commit. A busy region
    /// always has one, so it grants none until the query is repeated. Between distant zones, its locks also
    /// keep its resolved timestamp too late for a change, so it grants none until that has caught up.
    fn try_freeze(&mut self, target: RegionId, context: &mut Context) {
        let can_begin_change = self.can_begin_change(context);
        let is_delayed_by_distance =
            self.has_slow_link(context) && self.can_append() && self.can_commit_change(context);
        if !can_begin_change && !is_delayed_by_distance {
            return;
        }
        let pipeline = self.get_pipeline().expect("a leader that can append has a pipeline");
        if !pipeline.has_locks() && can_begin_change {
            return self.propose_admin(AdminCommand::Freeze { target }, context);
        }
        let (now, administration) = (context.env.now, &mut pipeline.administration);
        let was_refusing = administration.is_refusing_locks(now);
        administration.lock_refusal_end = now + context.env.get_rounds(LOCK_REFUSAL_ROUNDS);
        if !was_refusing {
            self.fail_unappended_requests("is changing the region", context);
        }
    }

    pub(crate) fn unfreeze(&mut self, epoch: Epoch, context: &mut Context) {
        if self.is_leader() && self.state.descriptor.epoch == epoch {
            self.wake(context);
            if self.can_append() {
                let (now, is_late) = (context.env.now, !self.can_begin_change(context));
                let pipeline = self.get_pipeline().expect("it can append");
                pipeline.administration.lock_refusal_end = now;
                // The entry would block the resolution of inherited locks. A frozen source has none.
                let is_new_leader = now < pipeline.administration.created_at + MAX_FREEZE_DELAY;
                if !(is_new_leader && is_late && pipeline.has_locks()) {
                    self.propose_admin(AdminCommand::Unfreeze, context);
                }
            }
        }
    }

    /// On the target: passes the local source's status to the leader, which can be this replica.
    pub(crate) fn relay_source_status(
        &mut self,
        (source, source_epoch): (RegionId, Epoch),
        status: SourceStatus,
        context: &mut Context,
    ) {
        if self.is_leader() {
            self.handle_merge_report(self.id, (source, source_epoch), status, context);
        } else if let Some(leader) = self.find_leader() {
            let body = RegionBody::MergeReport { source, source_epoch, status };
            self.relay_to_leader(leader, body, context);
        }
    }

    /// On a target that cannot learn of the rollback from a leader: gives up the source's keys, so that a
    /// snapshot can replace their rows. The checkpoint that precedes their deletion stores this state.
    pub(crate) fn release_merge_source(&mut self, merge: (RegionId, Epoch), context: &mut Context) {
        if self.is_leader() || self.is_log_only() || !self.needs_membership_check(context) {
            return;
        }
        let previous = self.state.get_shape();
        if let Some(MergeState::Prepared(source)) = self.state.merge.as_deref_mut()
            && (source.id, source.epoch) == merge
        {
            source.end_key = self.state.descriptor.range.end.clone();
            context.regions.dirty.insert(self.get_region_id());
            self.handle_new_shape(previous, context);
        }
    }

    /// A replica that is cut from its leader misses the merge's end, and would relay in every round.
    /// A slow log sync releases the local messages of many rounds at once, of which one is relayed.
    fn relay_to_leader(&mut self, leader: Peer, body: RegionBody, context: &mut Context) {
        // The leader takes no further step until its change commits, which can wait for the placement service.
        if !context.env.liveness.is_answering(leader.store)
            || self.find_unapplied_change().is_some()
        {
            return;
        }
        if let Activity::Awake(awake) = &mut self.activity {
            if context.env.now < awake.next_merge_relay_at {
                return;
            }
            awake.next_merge_relay_at = context.env.now + context.env.get_rounds(1) / 2;
        }
        self.send_message(leader, body, &mut context.output);
    }

    pub(crate) fn handle_merge_report(
        &mut self,
        from: ReplicaId,
        merge: (RegionId, Epoch),
        status: SourceStatus,
        context: &mut Context,
    ) {
        let is_prepared = match self.state.merge.as_deref() {
            Some(MergeState::Prepared(source)) if (source.id, source.epoch) == merge => true,
            Some(MergeState::RolledBack(source)) if (source.id, source.epoch) == merge => false,
            _ => return,
        };
        if !self.can_append() || !self.state.descriptor.has_voter(from) {
            return;
        }
        match (status, is_prepared) {
            (SourceStatus::Released, true) => self.roll_back_merge(context),
            (SourceStatus::Released, false) => {
                self.propose_admin(AdminCommand::FinishMerge, context)
            }
            (SourceStatus::Frozen(_), false) => {}
            (SourceStatus::Frozen(summary), true) => {
                let voters = self.state.descriptor.voters.clone();
                let (region, id) = (self.get_region_id(), self.id);
                let Some(merge) = self.find_prepared_merge() else { return };
                if !merge.ready_voters.contains(&from) {
                    merge.ready_voters.push(from);
                }
                if merge.ready_voters.len() == voters.len() && merge.certification.is_none() {
                    let stores = voters.iter().filter(|it| it.replica != id).map(|it| it.store);
                    let sequence =
                        context.output.held_replies.request_merge_certification(region, stores);
                    (merge.certification, merge.deadline) =
                        (Some((sequence, summary)), merge.certification_deadline);
                }
            }
        }
    }

    /// Holding the entry's commit would not do: a later leader can commit it, and has not seen the reports' stamps.
    pub(crate) fn commit_certified_merge(&mut self, sequence: u64, context: &mut Context) {
        let certification = self
            .find_prepared_merge()
            .and_then(|it| it.certification.take_if(|it| it.0 <= sequence));
        // Otherwise the next report repeats the request.
        if let Some((_, summary)) = certification.filter(|_| self.can_append()) {
            self.get_administration().expect("it can append").prepared_merge = None;
            self.propose_admin(AdminCommand::CommitMerge(summary), context);
        }
    }

    fn find_prepared_merge(&mut self) -> Option<&mut PreparedMerge> {
        self.get_administration()?.prepared_merge.as_deref_mut()
    }
}

impl Worker {
    pub(crate) fn handle_merge_query(&mut self, source: RegionId, query: MergeQuery) {
        let local_epoch = self.replicas.get(&source).map(|it| it.state.descriptor.epoch);
        // A source outlives its epoch only if the merge does not commit, or through a recovery.
        let has_outlived_merge = |epoch: Epoch| {
            epoch > query.source_epoch
                && epoch.count_recoveries() == query.source_epoch.count_recoveries()
        };
        if !query.is_rolled_back
            && local_epoch
                .max(self.blocked_offers.find_epoch(source))
                .is_some_and(has_outlived_merge)
        {
            let message = LocalMessage::MergeAbandoned { merge: (source, query.source_epoch) };
            self.context.output.send_local_after_sync(query.target, message);
        }
        let status = match self.replicas.get_mut(&source) {
            Some(replica) => replica.answer_merge_query(query, &mut self.context),
            // Removing a replica takes a later epoch, or this very merge. The target's leader has
            // then appended the merge, and ignores the report.
            None => self
                .tombstones
                .get(&source)
                .filter(|it| it.has_removed(query.source_replica))
                .map(|_| SourceStatus::Released),
        };
        if let Some(status) = status {
            let message =
                LocalMessage::SourceStatus { merge: (source, query.source_epoch), status };
            self.context.output.send_local_after_sync(query.target, message);
        }
    }
}
