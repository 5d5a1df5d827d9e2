//! The locks in a leader's log: appending them, and resolving them.
//!
//! The timestamp service holds every decision, so a leader can finish any lock without its
//! coordinator, and without any other region.

use std::mem;
use std::time::Duration;

use torpor_proto::limits::LOCK_TIMEOUT;
use torpor_proto::placement::{Decision, DecisionIntent};
use torpor_proto::request::Response;
use torpor_proto::txn::{AttemptId, LockRequest, LockResponse, Mutation, Outcome, TxnIdentity};
use torpor_proto::{Error, MonotonicTime, RegionId, Timestamp};

use super::add::{CounterValue, LockedCounters};
use super::deferred_resolutions::Resolution;
use super::lock_table::{Footprint, Hold, LockTable};
use super::pipeline::{Pipeline, Waiter};
use super::prefetch::Prefetched;
use super::proposer::{Admission, Proposer, make_late_try_error};
use super::validation::Interruption;
use crate::Counter;
use crate::internal::{DecisionAnswer, DecisionRequester};
use crate::io::Token;
use crate::region::{Command, Lock};
use crate::worker::Context;

/// A lock holds its region's resolved timestamp back for this long, which must leave time for a failover.
const MAX_QUERY_BACKOFF: Duration = Duration::from_millis(500);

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

    /// Each query costs an entry, and the slower a large attempt is, the less of that it can afford. So the
    /// interval of its locks doubles with each query.
    fn is_query_due(&self, now: MonotonicTime) -> bool {
        let backoff = (self.queried_at - self.first_seen_at).min(MAX_QUERY_BACKOFF);
        self.query_interval.is_zero() || now - self.queried_at >= self.query_interval.max(backoff)
    }
}

impl Pipeline {
    /// Replaces the locks. Each keeps its age, so that a change of the region does not delay its query.
    pub(super) fn set_locks(&mut self, locks: &[Lock], now: MonotonicTime) {
        let unanswered_count =
            self.table.take_unlogged().len() + self.counters.take_waiters().count();
        assert_eq!(unanswered_count, 0, "requests wait for locks that are being replaced");
        let previous_locks = mem::take(&mut self.locks);
        (self.table, self.counters) = (LockTable::default(), LockedCounters::default());
        for lock in locks {
            let (attempt, content) = (lock.attempt, &lock.content);
            let owner = TxnIdentity { first_try_ms: content.first_try_ms, id: content.header.id };
            let footprint = Footprint::new(&content.mutations, &content.read_spans);
            self.table.insert_logged_lock(owner, attempt, footprint);
            self.counters.insert_lock(lock, &[], false);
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
            let is_timeout = age >= LOCK_TIMEOUT && !mem::replace(&mut held.is_abandoned, true);
            if is_timeout {
                context.output.counters.increment(Counter::LockTimeouts);
            }
            let intent =
                if held.is_abandoned { DecisionIntent::Abort } else { DecisionIntent::Query };
            if age >= min_age && (is_timeout || held.is_query_due(context.env.now)) {
                held.queried_at = context.env.now;
                self.unanswered_query_count += 1;
                context.output.request_decision(DecisionRequester::Leader(region), attempt, intent);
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

    pub fn append_lock(&mut self, token: Token, request: LockRequest, counters: &[CounterValue]) {
        let (owner, attempt) = (request.part.header.id, request.attempt);
        // Both timestamps are issued, and the commit timestamp is requested after this lock.
        let floor_ts = self.context.env.newest_ts.max(self.pipeline.newest_commit_ts);
        let query_interval = request.query_interval;
        let is_one_region =
            !counters.is_empty() && request.part.hash_content() == request.content_hash;
        let lock = Lock::new(request, floor_ts.max(self.pipeline.newest_decided_ts).next());
        self.pipeline.counters.insert_lock(&lock, counters, is_one_region);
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
        if !matches!(admission, Ok(Admission::Admitted(..))) {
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
        let outcome = match self.validate(&request.part, Some(request.attempt), prefetched)? {
            Some(failure) => failure,
            None => match self.validate_adds(&request.part, prefetched)? {
                Ok(counters) => return Ok(Admission::Admitted(request.content_hash, counters)),
                Err(failure) => failure,
            },
        };
        self.refuse_lock(token, outcome);
        Ok(Admission::Answered)
    }

    /// Resolves the decided locks, and raises `min_commit_ts` of all the others with one entry.
    pub fn handle_decisions(&mut self, answers: &[DecisionAnswer]) {
        // Extra rounds can follow each other within milliseconds, and must not each cost an entry.
        let (mut pushes, min_step) = (Vec::new(), self.context.env.get_rounds(1) / 2);
        for &DecisionAnswer { attempt, decision, .. } in answers {
            let Some(decision) = decision else { continue };
            self.apply_decision(attempt, decision);
            if let Decision::Undecided { as_of } = decision
                && let Some(LeaderLock { lock, .. }) = self.pipeline.locks.get_mut(&attempt)
                && as_of.saturating_sub(min_step) >= lock.min_commit_ts
            {
                self.context.output.counters.increment(Counter::LockPushes);
                lock.min_commit_ts = as_of.next();
                pushes.push((attempt, as_of.next()));
            }
        }
        if !pushes.is_empty() {
            self.append(&Command::Push(pushes));
        }
    }

    pub fn apply_decision(&mut self, attempt: AttemptId, decision: Decision) {
        match decision {
            _ if !self.pipeline.locks.contains_key(&attempt) => {}
            Decision::Committed(commit_ts) => self.resolve(attempt, Some(commit_ts)),
            Decision::Aborted | Decision::Expired => self.resolve(attempt, None),
            Decision::Undecided { as_of } => {
                self.pipeline.counters.record_undecided(attempt, as_of)
            }
        }
    }

    /// Serves a coordinator's request to end its attempt.
    pub fn handle_resolve(&mut self, Resolution { token, owner, attempt, commit_ts }: Resolution) {
        if !self.pipeline.locks.contains_key(&attempt) {
            self.pipeline.table.release(owner, Hold::Lock(attempt), self.context.env.now);
            // Only the answer to a commit is relied on, so only that needs the leader's term confirmed.
            if commit_ts.is_none() {
                self.release_reservation(owner);
                return self.context.output.reply(token, Ok(Response::Done));
            }
        }
        self.resolve(attempt, commit_ts);
        match self.pipeline.counters.has_lock(attempt) {
            true => self.pipeline.counters.add_waiter(attempt, token),
            false => self.wait_for_log(Waiter::Request { token, reply: Ok(Response::Done) }),
        }
    }

    /// Ends the attempt's lock, unless it commits adds, which wait for their turn.
    fn resolve(&mut self, attempt: AttemptId, commit_ts: Option<Timestamp>) {
        let Pipeline { locks, counters, newest_decided_ts, .. } = self.pipeline;
        match commit_ts {
            Some(commit_ts)
                if counters.has_lock(attempt)
                    && commit_ts >= locks[&attempt].lock.min_commit_ts =>
            {
                counters.record_commit(attempt, commit_ts);
                *newest_decided_ts = commit_ts.max(*newest_decided_ts);
            }
            _ => {
                counters.abort_lock(attempt);
                self.append_resolution(attempt, commit_ts, Vec::new());
            }
        }
    }

    /// Appends the end of the attempt's lock. Its keys are free from then on, because every later
    /// request is validated against this entry. `results` has the put of each add.
    pub fn append_resolution(
        &mut self,
        attempt: AttemptId,
        commit_ts: Option<Timestamp>,
        results: Vec<Mutation>,
    ) {
        let (lock, locked_at) = self
            .pipeline
            .locks
            .remove(&attempt)
            .map(|held| (held.lock, held.first_seen_at))
            .unzip();
        let is_applied = || self.applied_state.locks.iter().any(|it| it.attempt == attempt);
        let locked_at = locked_at.filter(|_| is_applied());
        let effects =
            lock.as_ref().zip(commit_ts).map(|(lock, ts)| lock.get_commit_effects(ts, &results));
        let index = self.append(&match commit_ts {
            Some(commit_ts) if !results.is_empty() => {
                Command::ResolveAdds { attempt, commit_ts, results }
            }
            _ => Command::Resolve { attempt, commit_ts },
        });
        match effects {
            Some(Some(effects)) => self.add_unapplied_entry(index, effects, locked_at),
            Some(None) => self.context.output.counters.increment(Counter::LateLocksDropped),
            None => {}
        }
        if let Some(lock) = lock {
            self.pipeline.table.release(
                lock.content.header.id,
                Hold::Lock(attempt),
                self.context.env.now,
            );
        }
    }
}
