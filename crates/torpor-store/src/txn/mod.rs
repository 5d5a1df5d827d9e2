//! Transactions at a region's leader.
//!
//! A proposal waits for conflicting locks, takes a timestamp, is validated against the state at the
//! end of the log, and is appended, the last three in one step. Its answer is fixed then, and sent when
//! its entry is applied. That holds for a refusal too, since it can rest on entries that are not
//! committed yet, and since committing an entry confirms the leader's term.

mod locks;
mod pipeline;
mod prefetch;
mod proposer;
mod validation;

use torpor_proto::check::Health;
use torpor_proto::placement::Decision;
use torpor_proto::txn::{AttemptId, LockRequest, OutcomeRequest, Txn};
use torpor_proto::{Epoch, Error, Timestamp};

pub(crate) use self::pipeline::Pipeline;
use self::pipeline::Waiter;
pub(crate) use self::prefetch::Prefetch;
use self::proposer::Proposer;
use crate::io::Token;
use crate::region::RegionState;
use crate::replica::{Activity, Replica};
use crate::task::Job;
use crate::worker::{Context, Ticket};

pub(crate) enum Proposal {
    Commit(Box<Txn>),
    Lock(Box<LockRequest>),
    RecordOutcome(Box<OutcomeRequest>),
}

impl Proposal {
    fn get_txn(&self) -> Option<&Txn> {
        match self {
            Self::Commit(txn) => Some(txn),
            Self::Lock(request) => Some(&request.part),
            Self::RecordOutcome { .. } => None,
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
        }
    }

    fn has_puts(&self) -> bool {
        self.get_txn().is_some_and(|txn| txn.mutations.iter().any(|it| it.value().is_some()))
    }
}

impl Replica {
    fn get_proposer<'a>(&'a mut self, context: &'a mut Context) -> Option<Proposer<'a>> {
        let Activity::Awake(awake) = &mut self.activity else { return None };
        if awake.pipeline.as_ref()?.administration.is_blocking() || self.state.is_frozen() {
            return None;
        }
        awake.touch(self.state.descriptor.id, context);
        Some(Proposer {
            descriptor: &self.state.descriptor,
            group: &mut awake.group,
            recent_writes: &awake.recent_writes,
            pipeline: awake.pipeline.as_mut()?,
            context,
        })
    }

    fn make_unavailable_error(&self, cause: &str, context: &Context) -> Error {
        let (region, store) = (self.get_region_id(), context.config.store);
        Error::Unavailable(format!("the leader of region {region} on store {store} {cause}"))
    }

    /// Wakes the replica if it can append now.
    fn check_leadership(&mut self, context: &mut Context) -> Result<(), Error> {
        let region = self.get_region_id();
        if !self.is_leader() {
            context.campaigns.prioritize(region, context.now);
            let leader = self.find_leader().map(|leader| leader.store);
            return Err(Error::NotLeader { region, leader });
        }
        // The request has had no effect, and another replica may know of a newer leader.
        if !self.has_answering_majority(context) {
            return Err(Error::NotLeader { region, leader: None });
        }
        self.wake(context);
        if self.get_proposer(context).is_none() {
            return Err(Error::NotLeader { region, leader: Some(context.config.store) });
        }
        Ok(())
    }

    fn admit(&mut self, proposal: &Proposal, context: &mut Context) -> Result<(), Error> {
        if let Proposal::Commit(txn) = proposal {
            txn.validate()?;
        }
        if !self.state.descriptor.can_lead(self.id) || !proposal.is_routed_to(&self.state) {
            return Err(Error::StaleRoute(self.get_region_id()));
        }
        let mut voters = self.state.descriptor.voters.iter().map(|voter| voter.store);
        if let Some(store) = voters.find(|store| context.liveness.has_full_disk(*store))
            && proposal.has_puts()
        {
            return Err(Error::DiskFull(store));
        }
        // A leader that suspects itself stops appending, so that a follower can catch up and win.
        if self.is_leader() && context.is_self_suspected() {
            return Err(Error::NotLeader { region: self.get_region_id(), leader: None });
        }
        self.check_leadership(context)
    }

    pub(crate) fn submit(&mut self, token: Token, proposal: Proposal, context: &mut Context) {
        if self.is_leader() && proposal.needs_prefetch(&*context.engine) {
            let region = self.get_region_id();
            return context.run_task(Job::Prefetch(Prefetch { region, token, proposal }));
        }
        self.submit_prefetched(token, proposal, context);
    }

    pub(crate) fn submit_prefetched(
        &mut self,
        token: Token,
        proposal: Proposal,
        context: &mut Context,
    ) {
        match self.admit(&proposal, context) {
            Ok(()) => self.get_proposer(context).expect("admitted").submit(token, proposal),
            Err(error) => context.reply(token, Err(error)),
        }
    }

    pub(crate) fn resolve_lock(
        &mut self,
        token: Token,
        attempt: AttemptId,
        epoch: Epoch,
        commit_ts: Option<Timestamp>,
        context: &mut Context,
    ) {
        if !self.state.has_range_of(epoch) {
            return context.reply(token, Err(Error::StaleRoute(self.get_region_id())));
        }
        // As in `admit`, a follower must be able to catch up. With none that could take over, the
        // locks are still released.
        let liveness = &context.liveness;
        if self.get_links().iter().any(|link| !liveness.is_suspected(link.peer.store))
            && context.is_self_suspected()
        {
            let error = Error::NotLeader { region: self.get_region_id(), leader: None };
            return context.reply(token, Err(error));
        }
        match self.check_leadership(context) {
            Ok(()) => {
                let mut proposer = self.get_proposer(context).expect("leadership was checked");
                proposer.resolve(attempt, commit_ts, Some(token));
            }
            Err(error) => context.reply(token, Err(error)),
        }
    }

    /// A pipeline lives for one term and epoch, so a timestamp is never used in another.
    pub(crate) fn handle_commit_timestamp(
        &mut self,
        ticket: Ticket,
        timestamp: Timestamp,
        context: &mut Context,
    ) {
        if let Some(mut proposer) = self.get_proposer(context) {
            proposer.handle_timestamp(ticket, timestamp);
        }
    }

    pub(crate) fn handle_lock_decision(
        &mut self,
        attempt: AttemptId,
        decision: Decision,
        context: &mut Context,
    ) {
        if let Some(mut proposer) = self.get_proposer(context) {
            proposer.handle_decision(attempt, decision);
        }
    }

    pub(crate) fn get_pipeline(&mut self) -> Option<&mut Pipeline> {
        match &mut self.activity {
            Activity::Awake(awake) => awake.pipeline.as_deref_mut(),
            Activity::Hibernated { .. } => None,
        }
    }

    /// Their coordinator may have failed together with the previous leader.
    pub(crate) fn query_inherited_locks(&mut self, context: &mut Context) {
        let region = self.get_region_id();
        if let Some(pipeline) = self.get_pipeline() {
            pipeline.query_all_locks(region, context);
        }
    }

    pub(crate) fn release_applied_requests(&mut self, context: &mut Context) {
        let applied = self.get_applied();
        while let Some(waiter) = self.get_pipeline().and_then(|it| it.take_applied(applied.index)) {
            match waiter {
                Waiter::Request { token, reply } => context.reply(token, reply),
                Waiter::Read(requester) => self.send_read_index(requester, Some(applied), context),
            }
        }
    }

    /// Once a round: looks after old locks, and fails what cannot finish.
    pub(crate) fn check_pipeline(&mut self, context: &mut Context) {
        let (region, has_majority) = (self.get_region_id(), self.has_answering_majority(context));
        let Some(pipeline) = self.get_pipeline().filter(|pipeline| !pipeline.is_idle()) else {
            return;
        };
        pipeline.check_locks(region, context);
        let (waiters, cause) = if !has_majority {
            (pipeline.take_all_waiters(), "has lost its majority")
        } else if context.liveness.health == Health::NoTimestamps {
            (pipeline.take_unappended_waiters(), "gets no timestamps")
        } else {
            return pipeline.refuse_long_waits(region, context);
        };
        self.fail_waiters(waiters, cause, context);
    }

    /// Their timestamps, and the routes that they came by, belong to the epoch that is ending.
    pub(crate) fn fail_unappended_requests(&mut self, cause: &str, context: &mut Context) {
        if let Some(waiters) = self.get_pipeline().map(Pipeline::take_unappended_waiters) {
            self.fail_waiters(waiters, cause, context);
        }
    }

    pub(crate) fn close_pipeline(&mut self, context: &mut Context) {
        if let Some(mut pipeline) = self.wake(context).pipeline.take() {
            self.fail_waiters(pipeline.take_all_waiters(), "has stepped down", context);
        }
    }

    fn fail_waiters(&self, waiters: Vec<Waiter>, cause: &str, context: &mut Context) {
        for waiter in waiters {
            match waiter {
                Waiter::Request { token, .. } => {
                    context.reply(token, Err(self.make_unavailable_error(cause, context)));
                }
                Waiter::Read(requester) => self.send_read_index(requester, None, context),
            }
        }
    }
}
