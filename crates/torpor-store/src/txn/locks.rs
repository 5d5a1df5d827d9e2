//! The locks in a leader's log: appending them, and resolving them.
//!
//! The timestamp service holds every decision, so a leader can finish any lock without its
//! coordinator, and without any other region.

use std::mem;
use std::time::Duration;

use torpor_proto::limits::LOCK_TIMEOUT;
use torpor_proto::placement::{Decision, DecisionIntent};
use torpor_proto::request::Response;
use torpor_proto::txn::{AttemptId, LockRequest, LockResponse, Outcome, TxnIdentity};
use torpor_proto::{Error, MonotonicTime, RegionId, Timestamp, TxnId};

use super::lock_table::{Footprint, Hold, LockTable};
use super::pipeline::{Pipeline, Waiter};
use super::prefetch::Prefetched;
use super::proposer::{Admission, Proposer, make_late_try_error};
use super::validation::Interruption;
use crate::Counter;
use crate::internal::{Asker, DecisionAnswer};
use crate::io::Token;
use crate::region::{Command, Lock};
use crate::worker::Context;

pub(super) struct LeaderLock {
    lock: Lock,
    first_seen_at: MonotonicTime,
    is_abandoned: bool,
    /// Zero unless the attempt has many parts, and for an inherited lock.
    query_interval: Duration,
    queried_at: MonotonicTime,
}

impl LeaderLock {
    fn new(lock: Lock, first_seen_at: MonotonicTime, query_interval: Duration) -> Self {
        Self { lock, first_seen_at, is_abandoned: false, query_interval, queried_at: first_seen_at }
    }
}

impl Pipeline {
    /// Replaces the locks. Each keeps its age, so that a change of the region does not delay its query.
    pub(super) fn set_locks(&mut self, locks: &[Lock], now: MonotonicTime) {
        let unanswered_count = self.table.take_unlogged().len();
        assert_eq!(unanswered_count, 0, "requests wait for locks that are being replaced");
        let previous_locks = mem::take(&mut self.locks);
        self.table = LockTable::default();
        for lock in locks {
            let (attempt, content) = (lock.attempt, &lock.content);
            let owner = TxnIdentity { first_try_ms: content.first_try_ms, id: content.header.id };
            let footprint = Footprint::new(&content.mutations, &content.read_spans);
            self.table.insert_logged_lock(owner, attempt, footprint);
            let (first_seen_at, query_interval) = (previous_locks.get(&attempt))
                .map_or((now, Duration::ZERO), |it| (it.first_seen_at, it.query_interval));
            self.locks
                .insert(attempt, LeaderLock::new(lock.clone(), first_seen_at, query_interval));
        }
    }

    /// Asks for the decision of each lock that has reached `min_age`.
    pub(super) fn query_locks(
        &mut self,
        region: RegionId,
        min_age: Duration,
        context: &mut Context,
    ) {
        for (&attempt, held) in &mut self.locks {
            let age = context.env.now - held.first_seen_at;
            if age >= LOCK_TIMEOUT && !mem::replace(&mut held.is_abandoned, true) {
                context.output.counters.increment(Counter::LockTimeouts);
            }
            let intent =
                if held.is_abandoned { DecisionIntent::Abort } else { DecisionIntent::Query };
            if age >= min_age && context.env.now - held.queried_at >= held.query_interval {
                held.queried_at = context.env.now;
                self.unanswered_query_count += 1;
                context.output.request_decision(Asker::Leader(region), attempt, intent);
            }
        }
    }
}

impl Proposer<'_> {
    pub fn confirm_lock(&mut self, token: Token) {
        self.append_empty_entry(token, Ok(Response::Lock(LockResponse::Locked)));
    }

    pub fn refuse_lock(&mut self, token: Token, outcome: Outcome) {
        self.append_empty_entry(token, Ok(Response::Lock(LockResponse::Refused(outcome))));
    }

    pub fn append_lock(&mut self, token: Token, request: LockRequest) {
        let (owner, attempt) = (request.part.header.id, request.attempt);
        // Both timestamps are issued, and the commit timestamp is requested after this lock.
        let floor_ts = self.context.env.newest_ts.max(self.pipeline.newest_commit_ts);
        let query_interval = request.query_interval;
        let lock = Lock::new(request, floor_ts.next());
        self.context.output.counters.increment(Counter::Locks);
        self.append(&Command::Lock(lock.clone()));
        self.pipeline.table.mark_logged(owner);
        self.pipeline
            .locks
            .insert(attempt, LeaderLock::new(lock, self.context.env.now, query_interval));
        self.wait_for_log(Waiter::Request {
            token,
            reply: Ok(Response::Lock(LockResponse::Locked)),
        });
    }

    /// Releases the request's keys unless it is admitted.
    pub fn admit_lock(
        &mut self,
        token: Token,
        request: &LockRequest,
        prefetched: Option<&Prefetched>,
    ) -> Result<Admission, Interruption> {
        let (owner, attempt) = (request.part.header.id, request.attempt);
        // The coordinator can end the attempt while this request waits behind queued writes.
        if !self.pipeline.table.is_granted(owner, attempt) {
            return Err(Error::Busy(self.descriptor.id).into());
        }
        let admission = self.validate_lock(token, request, prefetched);
        if !matches!(admission, Ok(Admission::Admitted(_))) {
            self.pipeline.table.release(owner, Hold::Lock(attempt), self.context.env.now);
        }
        admission
    }

    fn validate_lock(
        &mut self,
        token: Token,
        request: &LockRequest,
        prefetched: Option<&Prefetched>,
    ) -> Result<Admission, Interruption> {
        if let Some(key) = request.get_retry_key() {
            let (query, current_ts) = ((&key, request.content_hash), self.context.env.newest_ts);
            let make_response = |outcome| Response::Lock(LockResponse::Finished(outcome));
            let admission =
                self.admit_first_try(token, query, current_ts, prefetched, make_response)?;
            if admission == Admission::Answered {
                return Ok(admission);
            }
            // The decision would be an abort. The coordinator now records the expiry.
            if self.is_expired(&key, current_ts) {
                return Err(make_late_try_error(&key, current_ts).into());
            }
        }
        let Some(outcome) = self.validate(&request.part, Some(request.attempt), prefetched)? else {
            return Ok(Admission::Admitted(request.content_hash));
        };
        self.refuse_lock(token, outcome);
        Ok(Admission::Answered)
    }

    /// Resolves the decided locks, and raises `min_commit_ts` of all the others with one entry.
    pub fn handle_decisions(&mut self, answers: &[DecisionAnswer]) {
        // Extra rounds can follow each other within milliseconds, and must not each cost an entry.
        let (mut pushes, min_step) = (Vec::new(), self.context.env.get_rounds(1) / 2);
        for &DecisionAnswer { attempt, decision, .. } in answers {
            let Some(LeaderLock { lock, .. }) = self.pipeline.locks.get_mut(&attempt) else {
                continue;
            };
            let owner = lock.content.header.id;
            match decision {
                Some(Decision::Committed(commit_ts)) => {
                    self.resolve(owner, attempt, Some(commit_ts))
                }
                Some(Decision::Aborted | Decision::Expired) => self.resolve(owner, attempt, None),
                Some(Decision::Undecided { as_of })
                    if as_of.saturating_sub(min_step) >= lock.min_commit_ts =>
                {
                    self.context.output.counters.increment(Counter::LockPushes);
                    lock.min_commit_ts = as_of.next();
                    pushes.push((attempt, as_of.next()));
                }
                Some(Decision::Undecided { .. }) | None => {}
            }
        }
        if !pushes.is_empty() {
            self.append(&Command::Push(pushes));
        }
    }

    /// Serves a coordinator's request to end its attempt.
    pub fn handle_resolve(
        &mut self,
        token: Token,
        owner: TxnId,
        attempt: AttemptId,
        commit_ts: Option<Timestamp>,
    ) {
        // Only the answer to a commit is relied on, so only that needs the leader's term confirmed.
        if commit_ts.is_none() && !self.pipeline.locks.contains_key(&attempt) {
            self.pipeline.table.release(owner, Hold::Lock(attempt), self.context.env.now);
            self.release_reservation(owner);
            return self.context.output.reply(token, Ok(Response::Done));
        }
        self.resolve(owner, attempt, commit_ts);
        self.wait_for_log(Waiter::Request { token, reply: Ok(Response::Done) });
    }

    /// Appends the end of the attempt's lock. Its keys are free from then on, because every later
    /// request is validated against this entry.
    fn resolve(&mut self, owner: TxnId, attempt: AttemptId, commit_ts: Option<Timestamp>) {
        let index = self.append(&Command::Resolve { attempt, commit_ts });
        if let Some((held, commit_ts)) = self.pipeline.locks.remove(&attempt).zip(commit_ts) {
            match held.lock.get_commit_effects(commit_ts) {
                Some(effects) => self.add_effects(index, effects),
                None => self.context.output.counters.increment(Counter::LateLocksDropped),
            }
        }
        self.pipeline.table.release(owner, Hold::Lock(attempt), self.context.env.now);
    }
}
