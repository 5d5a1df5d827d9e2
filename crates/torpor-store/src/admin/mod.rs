//! A leader's part in changing its region: splits, merges, replica moves and leadership transfers.

mod deleted_rows;
mod history_expiry;
mod inherited_deletions;
mod measurement;
mod membership;
mod merge;
mod postponement;
mod sizing;
mod split_confirmation;
mod transfer;

use torpor_proto::message::RegionBody;
use torpor_proto::raft::EntryData;
use torpor_proto::region::{Peer, RegionAction, RegionCommand};
use torpor_proto::{LogIndex, MonotonicTime};

pub(crate) use self::history_expiry::HistoryEnds;
pub(crate) use self::inherited_deletions::InheritedDeletions;
pub(crate) use self::measurement::{MeasureJob, MeasureResult};
pub(crate) use self::merge::MergeQuery;
use self::merge::PreparedMerge;
use self::postponement::Postponement;
use self::sizing::Sizing;
use self::transfer::Transfer;
use crate::Counter;
use crate::feed::RecentWrites;
use crate::internal::LocalMessage;
use crate::lifecycle::Handoff;
use crate::region::{AdminCommand, Change, Command, LogItem, RegionRecord, RegionState};
use crate::replica::{Activity, Replica};
use crate::worker::Context;

/// An [`AdminCommand`] that is appended and not applied.
#[derive(Clone, Copy)]
struct PendingChange {
    index: LogIndex,
    is_freeze: bool,
    is_unfreeze: bool,
    needs_data: bool,
}

/// What a leader keeps about changes, for one term.
pub(crate) struct Administration {
    pending: Option<PendingChange>,
    /// The empty entry that must commit before the exit from a joint configuration.
    joint_entry_index: Option<LogIndex>,
    postponement: Option<Postponement>,
    transfer: Option<Transfer>,
    /// Of the latest transfer that timed out.
    failed_successor: Option<Peer>,
    /// `None` for a merge that an earlier leader prepared.
    prepared_merge: Option<Box<PreparedMerge>>,
    has_rolled_back_merge: bool,
    /// The source of a merge grants no lock until then.
    lock_refusal_end: MonotonicTime,
    created_at: MonotonicTime,
    sizing: Sizing,
}

impl Administration {
    pub fn new(state: &RegionState, applied_index: LogIndex, now: MonotonicTime) -> Self {
        Self {
            pending: None,
            joint_entry_index: None,
            postponement: None,
            transfer: None,
            failed_successor: None,
            prepared_merge: None,
            has_rolled_back_merge: false,
            lock_refusal_end: now,
            created_at: now,
            sizing: Sizing::new(state, applied_index, now),
        }
    }

    /// Returns whether the leader must not append.
    pub fn is_blocking(&self) -> bool {
        self.pending.is_some() || self.transfer.is_some()
    }

    pub fn is_refusing_locks(&self, now: MonotonicTime) -> bool {
        now < self.lock_refusal_end
    }

    pub fn is_idle(&self) -> bool {
        // Hibernation would restart the delay of a postponed change.
        !self.is_blocking() && self.sizing.is_idle() && self.postponement.is_none()
    }
}

impl Replica {
    fn get_administration(&mut self) -> Option<&mut Administration> {
        Some(&mut self.get_pipeline()?.administration)
    }

    /// Returns whether this is a leader that may append now.
    fn can_append(&mut self) -> bool {
        self.get_administration().is_some_and(|administration| !administration.is_blocking())
    }

    /// A change blocks the log, and with it the resolution of locks. So a region whose resolved
    /// timestamp is late begins none, or a sequence of changes could stall it for any time.
    fn can_begin_change(&mut self, context: &Context) -> bool {
        let min_ts =
            context.env.round_ts.saturating_sub(context.env.config.tuning.get_response_timeout());
        self.can_append()
            && self.get_resolved_ts(&context.sessions) >= min_ts
            && self.can_commit_change(context)
    }

    /// Returns whether this leader and one voter can confirm a read or a timestamp. They are no
    /// majority if the leader has no vote itself, or in a joint configuration, which lasts about two
    /// round trips. A source confirms nothing from the moment that it appends its freeze, since the
    /// target may then take its keys. That ends when it appends the unfreeze, which it does only once the
    /// rollback is final in the target's log.
    pub(crate) fn can_confirm(&self) -> bool {
        let pipeline = self.get_awake().and_then(|awake| awake.pipeline.as_ref());
        let pending = pipeline.and_then(|it| it.administration.pending);
        let is_freezing = pending.is_some_and(|it| it.is_freeze);
        let is_unfreezing = pending.is_some_and(|it| it.is_unfreeze);
        self.is_majority_with_one_voter()
            && (!self.state.is_frozen() || is_unfreezing)
            && !is_freezing
    }

    /// It does not rely on the rules by which a demoted leader or candidate steps down.
    pub(crate) fn is_majority_with_one_voter(&self) -> bool {
        self.state.descriptor.has_voter(self.id) && !self.state.descriptor.is_joint()
    }

    fn append_command(&mut self, command: &Command, context: &mut Context) -> LogIndex {
        let data = EntryData::encode(&(self.state.descriptor.epoch, command));
        self.update_group(context, |group| group.propose(data))
    }

    /// The caller has checked [`Self::can_append`].
    fn propose_admin(&mut self, command: AdminCommand, context: &mut Context) {
        self.fail_unappended_requests("is changing the region", context);
        let is_freeze = matches!(command, AdminCommand::Freeze { .. });
        let is_unfreeze = matches!(command, AdminCommand::Unfreeze);
        let needs_data = command.needs_data();
        let index = self.append_command(&Command::Admin(Box::new(command)), context);
        self.get_administration().expect("a leader proposes").pending =
            Some(PendingChange { index, is_freeze, is_unfreeze, needs_data });
    }

    pub(crate) fn handle_command(&mut self, command: RegionCommand, context: &mut Context) {
        if !self.is_leader() || command.epoch != self.state.descriptor.epoch {
            return;
        }
        self.wake(context);
        let is_moving = self.state.descriptor.replica_move.is_some();
        if !self.can_begin_change(context) || self.state.merge.is_some() {
            return;
        }
        match command.action {
            RegionAction::CancelMove => self.cancel_move(context),
            _ if is_moving => {}
            RegionAction::Split { key, child } => {
                let range = &self.state.descriptor.range;
                if key > range.start && range.ends_after(&key) && !self.postpone_split(context) {
                    self.propose_split(key, child, context);
                }
            }
            RegionAction::Merge { source } => self.prepare_merge(*source, context),
            RegionAction::Move { from, to } => self.start_move(from, to, context),
            RegionAction::PreferLeader(store) => self.prefer_leader(store, context),
            RegionAction::Recover { .. } | RegionAction::AnnounceMove => {
                unreachable!("the worker handles a command that needs no leader")
            }
        }
    }

    /// Takes the next step of whatever is in progress. It runs after every apply on a leader.
    pub(crate) fn continue_changes(&mut self, context: &mut Context) {
        self.continue_transfer(context);
        if self.state.descriptor.replica_move.is_some() && self.can_append() {
            self.continue_move(context);
        }
    }

    /// Once a round, on every awake replica.
    pub(crate) fn check_changes(&mut self, context: &mut Context) {
        if self.state.merge.is_some() && context.env.is_retry_round {
            self.check_merge(context);
        }
        self.withdraw_blocked_change(context);
        if self.is_leader() {
            self.check_postponement(context);
            self.check_transfer(context);
            self.continue_changes(context);
            self.check_size(context);
        }
    }

    /// A change that only a log-only follower could commit would block the log for the whole transfer.
    /// The leader drops it, and the next term continues without it.
    fn withdraw_blocked_change(&mut self, context: &mut Context) {
        if let Some(change) = self.get_administration().and_then(|it| it.pending)
            && change.needs_data
            // The next leader would propose the exit again.
            && !self.state.descriptor.is_joint()
            && !self.can_commit_change(context)
            && self.wake(context).group.can_withdraw_entry(change.index)
        {
            context.output.counters.increment(Counter::ChangesWithdrawn);
            context.output.needs_extra_round = true;
            self.update_group(context, |group| group.withdraw_entry(change.index));
        }
    }

    /// Runs when the [`AdminCommand`] at `index` has been applied to the state.
    pub(crate) fn handle_change(&mut self, index: LogIndex, change: Change, context: &mut Context) {
        let Change { previous, child, absorbed_region } = change;
        let region = self.get_region_id();
        context.output.log.items.push(LogItem::Applied { region, index });
        let is_proposer = self.get_pipeline().is_some_and(|pipeline| {
            pipeline.administration.pending.take_if(|pending| pending.index == index).is_some()
        });
        if is_proposer {
            self.send_change_notice(context);
        }
        if let Some(child) = child {
            self.hand_off_child(child, is_proposer, context);
        }
        if let Some(source) = absorbed_region {
            context.output.counters.increment(Counter::Merges);
            context.output.send_local_after_sync(source, LocalMessage::Absorbed);
        }
        if let Activity::Awake(awake) = &mut self.activity {
            if self.state.descriptor.range != previous.descriptor.range {
                awake.recent_writes = RecentWrites::new(self.state.summary.newest_commit_ts);
            }
            if let Some(pipeline) = &mut awake.pipeline {
                pipeline.start_epoch(&self.state, context.env.now);
            }
        }
        self.apply_membership(context);
        self.handle_new_shape(previous, context);
        self.check_merge(context);
    }

    /// Followers otherwise learn of a commit only with the next append or round.
    fn send_change_notice(&self, context: &mut Context) {
        for link in self.get_links() {
            let notice = RegionBody::CommitNotice(self.get_applied());
            self.send_message(link.peer, notice, &mut context.output);
        }
    }

    /// The child leaves after the sync, so that recovery applies the parent's entries, which hold its
    /// data, wherever it finds the child.
    fn hand_off_child(&mut self, state: RegionState, is_leader: bool, context: &mut Context) {
        context.output.counters.increment(Counter::Splits);
        context.ownership.add_replica(&state.descriptor.range);
        let child = state.descriptor.id;
        context.regions.pending_children.insert(child);
        // The parent's leader can be a replica that was added after this split. Its ID means nothing
        // in the child, and a message to it would remove the child's real replica on that store.
        let is_child_peer =
            |leader: &Peer| state.descriptor.list_peers().any(|peer| peer == *leader);
        let leader =
            self.find_leader().filter(|leader| leader.replica != self.id && is_child_peer(leader));
        let handoff = Handoff {
            parent: self.get_region_id(),
            record: RegionRecord::for_new_region(self.id, state),
            resolved_ts: self.resolved_ts,
            is_leader,
            leader,
        };
        context.output.send_local_after_sync(child, LocalMessage::Handoff(Box::new(handoff)));
    }
}
