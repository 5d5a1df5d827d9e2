//! Transactions at a region's leader.
//!
//! A proposal passes the [`lock_table`], takes a timestamp, is validated against the state at the
//! end of the log, and is appended, the last three in one step. Its answer is fixed then, and sent when
//! its entry is applied. That holds for a refusal too, since it can rest on entries that are not
//! committed yet, and since committing an entry confirms the leader's term.

mod aborted_attempts;
mod add;
mod admission;
mod contention;
mod deferred_resolutions;
mod expiry;
mod handoff;
mod key_counts;
mod large_entries;
mod lock_table;
mod locks;
mod pipeline;
mod prefetch;
mod proposer;
mod validation;
mod validation_budget;

use std::time::Duration;

use torpor_proto::check::{DiskState, Health};
use torpor_proto::placement::DecisionIntent;
use torpor_proto::read::{ReadTarget, ReserveRequest};
use torpor_proto::request::{ClientId, GrantId, Response};
use torpor_proto::txn::{
    AttemptId, ContentHash, LockRequest, Mutation, OutcomeRequest, RetryKey, Txn, TxnIdentity,
};
use torpor_proto::{Epoch, Error, MonotonicTime, Timestamp, TxnId};

pub(crate) use self::aborted_attempts::AbortedAttempts;
pub(crate) use self::add::{CounterRead, CounterValue};
pub(crate) use self::contention::ContentionCounts;
use self::deferred_resolutions::Resolution;
pub(crate) use self::expiry::{DeadlineScan, Expiries, ScannedDeadlines};
pub(crate) use self::pipeline::Pipeline;
use self::pipeline::Waiter;
pub(crate) use self::prefetch::Prefetch;
use self::prefetch::Prefetched;
use self::proposer::Proposer;
pub(crate) use self::validation_budget::ValidationBudget;
use crate::internal::{DecisionAnswer, DecisionRequester};
use crate::io::Token;
use crate::region::RegionState;
use crate::replica::{Activity, Replica};
use crate::worker::{Context, TimestampRequestId};

pub(crate) enum Proposal {
    Commit(Box<Txn>),
    Lock(Box<LockRequest>),
    RecordOutcome(Box<OutcomeRequest>),
    Reserve(Box<ReserveRequest>),
    Expire(Box<(TxnId, [Mutation; 1])>),
    FindOutcome { query: Box<(RetryKey, ContentHash)>, confirms_absence: bool },
}

pub(crate) struct Submission {
    pub token: Token,
    pub client: ClientId,
    pub received_at: MonotonicTime,
    /// The caller has left by then.
    pub deadline: MonotonicTime,
    pub proposal: Proposal,
    pub required_grant: Option<GrantId>,
    pub prefetched: Option<Box<Prefetched>>,
}

impl Proposal {
    fn get_identity(&self) -> TxnIdentity {
        match self {
            Self::Commit(txn) => txn.get_identity(),
            Self::Lock(request) => request.part.get_identity(),
            Self::RecordOutcome(it) => {
                TxnIdentity { first_try_ms: it.key.first_try_ms, id: it.key.id }
            }
            Self::Reserve(request) => request.owner,
            Self::Expire(deletion) => TxnIdentity { first_try_ms: 0, id: deletion.0 },
            Self::FindOutcome { query, .. } => {
                TxnIdentity { first_try_ms: query.0.first_try_ms, id: query.0.id }
            }
        }
    }

    /// Returns the key of the retry record that the proposal looks up.
    fn get_retry_key(&self) -> Option<RetryKey> {
        match self {
            Self::Commit(txn) => Some(txn.get_retry_key()),
            Self::Lock(request) => request.get_retry_key(),
            Self::RecordOutcome(request) => Some(request.key.clone()),
            Self::FindOutcome { query, .. } => Some(query.0.clone()),
            Self::Reserve(_) | Self::Expire(_) => None,
        }
    }

    fn get_txn(&self) -> Option<&Txn> {
        match self {
            Self::Commit(txn) => Some(txn),
            Self::Lock(request) => Some(&request.part),
            Self::RecordOutcome(_)
            | Self::Reserve(_)
            | Self::Expire(_)
            | Self::FindOutcome { .. } => None,
        }
    }

    fn is_routed_to(&self, state: &RegionState) -> bool {
        let range = &state.descriptor.range;
        match self {
            Self::Commit(txn) => txn.is_within(range),
            // After a merge, one attempt's lock must not pass for its lock of the other part.
            Self::Lock(request) => {
                state.has_range_of(request.epoch) && request.part.is_within(range)
            }
            Self::RecordOutcome(request) => range.contains(&request.key.anchor_key),
            Self::FindOutcome { query, .. } => range.contains(&query.0.anchor_key),
            Self::Expire(deletion) => range.contains(deletion.1[0].key()),
            Self::Reserve(request) => request.keys.iter().all(|key| range.contains(key)),
        }
    }

    /// Returns how full a voter's disk may be, or `None` if the proposal stores no row.
    fn get_max_disk_state(&self) -> Option<DiskState> {
        if matches!(self, Self::Expire(_)) {
            return Some(DiskState::Full);
        }
        let has_puts = self.get_txn()?.mutations.iter().any(|it| !it.is_deletion());
        Some(if has_puts { DiskState::Normal } else { DiskState::Full })
    }
}

impl Replica {
    fn can_propose(&mut self) -> bool {
        !self.state.is_frozen()
            && self.get_pipeline().is_some_and(|it| !it.administration.is_blocking())
    }

    /// Runs `action` if the replica can append, and then whatever the lock table has granted.
    fn with_proposer(&mut self, context: &mut Context, action: impl FnOnce(&mut Proposer)) {
        if self.can_propose()
            && let Activity::Awake(awake) = &mut self.activity
            && let Some(pipeline) = &mut awake.pipeline
        {
            let mut proposer = Proposer {
                descriptor: &self.state.descriptor,
                applied_state: &self.state,
                group: &mut awake.group,
                recent_writes: &awake.recent_writes,
                pipeline,
                context,
                reserved_reads: Vec::new(),
            };
            let last_index = proposer.group.get_last_index();
            action(&mut proposer);
            proposer.resolve_ordered_adds();
            proposer.handle_table_answers();
            if proposer.group.get_last_index() > last_index {
                proposer.append_deferred_resolutions();
                proposer.handle_table_answers();
            }
            let reads = proposer.reserved_reads;
            awake.mark_touched(self.state.descriptor.id, context);
            reads
                .into_iter()
                .for_each(|(token, read)| context.borrow_reader().start_read(self, token, read));
        }
    }

    fn make_unavailable_error(&self, cause: &str, context: &Context) -> Error {
        let (region, store) = (self.get_region_id(), context.env.config.store);
        Error::Unavailable(format!("the leader of region {region} on store {store} {cause}"))
    }

    /// Wakes the replica if it can append now.
    fn check_leadership(&mut self, context: &mut Context) -> Result<(), Error> {
        let region = self.get_region_id();
        if !self.is_leader() {
            let leader = self.find_leader().map(|leader| leader.store);
            return Err(Error::NotLeader { region, leader });
        }
        // The request has had no effect, and another replica may know of a newer leader.
        if !self.has_answering_majority(&context.env.liveness) {
            return Err(Error::NotLeader { region, leader: None });
        }
        self.wake(context);
        if !self.can_propose() {
            return Err(Error::NotLeader { region, leader: Some(context.env.config.store) });
        }
        Ok(())
    }

    fn admit(&mut self, proposal: &Proposal, context: &mut Context) -> Result<(), Error> {
        match proposal {
            Proposal::Commit(txn) => txn.validate()?,
            Proposal::Reserve(request) => ReadTarget::Keys(request.keys.clone()).validate()?,
            Proposal::Lock(request) if context.aborted_attempts.contains(request.attempt) => {
                return Err(Error::Busy(self.get_region_id()));
            }
            Proposal::Lock(_)
            | Proposal::RecordOutcome(_)
            | Proposal::Expire(_)
            | Proposal::FindOutcome { .. } => {}
        }
        let is_routed_here = proposal.is_routed_to(&self.state);
        if is_routed_here && let Some(max_state) = proposal.get_max_disk_state() {
            context.env.liveness.check_disks(&self.state.descriptor, max_state)?;
        }
        self.check_admission(is_routed_here, context)?;
        if matches!(proposal, Proposal::Lock(_))
            && self
                .get_pipeline()
                .is_some_and(|it| it.administration.is_refusing_locks(context.env.now))
        {
            let (region, leader) = (self.get_region_id(), Some(context.env.config.store));
            return Err(Error::NotLeader { region, leader });
        }
        Ok(())
    }

    fn check_admission(
        &mut self,
        is_routed_here: bool,
        context: &mut Context,
    ) -> Result<(), Error> {
        if !self.state.descriptor.can_lead(self.id) || !is_routed_here {
            return Err(Error::StaleRoute(self.get_region_id()));
        }
        // A leader that suspects itself stops appending, so that a follower can catch up and win.
        if self.is_leader() && context.env.is_self_suspected() {
            return Err(Error::NotLeader { region: self.get_region_id(), leader: None });
        }
        self.check_leadership(context)
    }

    pub(crate) fn submit(&mut self, submission: Submission, context: &mut Context) {
        if let Err(error) = self.admit(&submission.proposal, context) {
            return context.output.reply(submission.token, Err(error));
        }
        self.with_proposer(context, |proposer| {
            let validator = proposer.create_validator(submission.prefetched.as_deref());
            match validator.needs_prefetch(&submission.proposal) {
                true => proposer.start_prefetch(submission),
                false => proposer.submit(submission),
            }
        });
    }

    pub(crate) fn finish_prefetch(&mut self, prefetch: Prefetch, context: &mut Context) {
        let Prefetch { submission, results, meter, .. } = prefetch;
        context.validation_budget.charge_meter(meter);
        self.submit(Submission { prefetched: Some(results), ..submission }, context);
    }

    pub(crate) fn release_reservation(
        &mut self,
        token: Token,
        owner: TxnId,
        context: &mut Context,
    ) {
        self.with_proposer(context, |proposer| proposer.release_reservation(owner));
        context.output.reply(token, Ok(Response::Done));
    }

    pub(crate) fn expire_reservations(&mut self, context: &mut Context) {
        self.with_proposer(context, |proposer| proposer.expire_waits());
    }

    pub(crate) fn resolve_lock(
        &mut self,
        token: Token,
        owner: TxnId,
        attempt: AttemptId,
        epoch: Epoch,
        commit_ts: Option<Timestamp>,
        context: &mut Context,
    ) {
        if !self.state.has_range_of(epoch) {
            return context.output.reply(token, Err(Error::StaleRoute(self.get_region_id())));
        }
        // As in `admit`, a follower must be able to catch up. With none that could take over, the
        // locks are still released.
        let liveness = &context.env.liveness;
        if self.get_links().iter().any(|link| !liveness.is_suspected(link.peer.store))
            && context.env.is_self_suspected()
        {
            let error = Error::NotLeader { region: self.get_region_id(), leader: None };
            return context.output.reply(token, Err(error));
        }
        match self.check_leadership(context) {
            Ok(()) => self.with_proposer(context, |it| {
                it.resolve_or_defer(Resolution { token, owner, attempt, commit_ts })
            }),
            Err(error) => context.output.reply(token, Err(error)),
        }
    }

    /// A pipeline lives for one term and epoch, so a timestamp is never used in another.
    pub(crate) fn handle_commit_timestamp(
        &mut self,
        request_id: TimestampRequestId,
        timestamp: Timestamp,
        context: &mut Context,
    ) {
        self.with_proposer(context, |proposer| proposer.handle_timestamp(request_id, timestamp));
    }

    pub(crate) fn handle_lock_decisions(
        &mut self,
        answers: &[DecisionAnswer],
        context: &mut Context,
    ) {
        // An earlier pipeline may have asked.
        if let Some(Pipeline { unanswered_query_count: count, .. }) = self.get_pipeline() {
            *count = count.saturating_sub(answers.len());
        }
        self.with_proposer(context, |proposer| proposer.handle_decisions(answers));
    }

    pub(crate) fn get_pipeline(&mut self) -> Option<&mut Pipeline> {
        match &mut self.activity {
            Activity::Awake(awake) => awake.pipeline.as_deref_mut(),
            Activity::Hibernated { .. } => None,
        }
    }

    /// Their coordinator may have failed together with the previous leader. Runs when the pipeline starts. Between
    /// distant zones it also runs at the election, so that the queries overlap the commit of the term's first entry.
    pub(crate) fn query_inherited_locks(&mut self, context: &mut Context) {
        let region = self.get_region_id();
        if let Some(pipeline) = self.get_pipeline() {
            pipeline.query_locks(region, Duration::ZERO, context);
        } else if !self.state.locks.is_empty() && self.has_slow_link(context) {
            for lock in &self.state.locks {
                let requester = DecisionRequester::Leader(region);
                context.output.request_decision(requester, lock.attempt, DecisionIntent::Query);
            }
        }
    }

    pub(crate) fn release_applied_requests(&mut self, context: &mut Context) {
        let applied = self.get_applied();
        let replicated_index = self.release_replicated_replies(&mut context.output);
        for index in [replicated_index.min(applied.index), applied.index] {
            while let Some(waiter) = self.get_pipeline().and_then(|it| it.take_applied(index)) {
                match waiter {
                    Waiter::Request { token, reply } if replicated_index < index => {
                        self.hold_reply(token, reply, replicated_index, context)
                    }
                    Waiter::Request { token, reply } => context.output.reply(token, reply),
                    Waiter::Read(requester) => {
                        context.borrow_reader().send_read_index(self, requester, Some(applied))
                    }
                }
            }
        }
    }

    /// Once a round: looks after old locks, and fails what cannot finish.
    pub(crate) fn check_pipeline(&mut self, context: &mut Context) {
        self.update_expiry_visit(context);
        self.record_transfer_progress(context);
        let (region, has_majority) =
            (self.get_region_id(), self.has_answering_majority(&context.env.liveness));
        let Some(pipeline) = self.get_pipeline().filter(|pipeline| !pipeline.is_idle()) else {
            return;
        };
        pipeline.prefetch_guards.remove_unused();
        if pipeline.unanswered_query_count == 0 {
            pipeline.query_locks(region, context.env.get_rounds(3) / 2, context);
        }
        let (waiters, cause) = if !has_majority {
            (pipeline.take_all_waiters(), "has lost its majority")
        } else if context.env.liveness.status.health == Health::NoTimestamps {
            (pipeline.take_unappended_waiters(), "gets no timestamps")
        } else {
            return self.with_proposer(context, |it| it.expire_waits());
        };
        self.fail_waiters(waiters, cause, context);
    }

    /// Their timestamps, and the routes that they came by, belong to the epoch that is ending.
    pub(crate) fn fail_unappended_requests(&mut self, cause: &str, context: &mut Context) {
        if let Some(waiters) = self.get_pipeline().map(Pipeline::take_unappended_waiters) {
            context.expiries.cancel_proposals(self.get_region_id());
            self.fail_waiters(waiters, cause, context);
        }
    }

    pub(crate) fn close_pipeline(&mut self, context: &mut Context) {
        if let Activity::Awake(awake) = &mut self.activity
            && let Some(mut pipeline) = awake.pipeline.take()
        {
            self.fail_waiters(pipeline.take_all_waiters(), "has stepped down", context);
        }
    }

    fn fail_waiters(&self, waiters: Vec<Waiter>, cause: &str, context: &mut Context) {
        for waiter in waiters {
            match waiter {
                Waiter::Request { token, .. } => {
                    context.output.reply(token, Err(self.make_unavailable_error(cause, context)));
                }
                Waiter::Read(requester) => {
                    context.borrow_reader().send_read_index(self, requester, None)
                }
            }
        }
    }
}
