//! Locks at the leader: taking them, waiting for them, and resolving them.
//!
//! The timestamp service holds every decision, so a leader can finish any lock without its
//! coordinator, and without any other region.

use std::mem;
use std::time::Duration;

use torpor_proto::placement::{Decision, DecisionIntent};
use torpor_proto::request::Response;
use torpor_proto::txn::{
    AttemptId, LockRequest, LockResponse, RetryKey, Txn, find_mutation, slice_mutations,
};
use torpor_proto::{Error, MonotonicTime, RegionId, Timestamp, TxnId};

use super::Proposal;
use super::pipeline::{Blocked, Pipeline, Waiter};
use super::proposer::Proposer;
use crate::Counter;
use crate::internal::Asker;
use crate::io::Token;
use crate::region::{Command, Lock};
use crate::worker::Context;

/// The attempt of a lock this old is aborted, unless it has committed.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct LeaderLock {
    lock: Lock,
    first_seen_at: MonotonicTime,
    /// When the lock was first seen, or the timestamp service was last asked about it.
    checked_at: MonotonicTime,
    is_wounded: bool,
}

/// For wound-wait: the smaller value is older, and wins. Retries keep their time of first try.
type Priority = (u64, TxnId, Option<AttemptId>);

impl LeaderLock {
    pub fn new(lock: Lock, now: MonotonicTime) -> Self {
        Self { lock, first_seen_at: now, checked_at: now, is_wounded: false }
    }

    /// Keeps the lock's age across a change of the region, which would otherwise delay its query.
    pub fn inherit(lock: Lock, previous_locks: &[Self], now: MonotonicTime) -> Self {
        match previous_locks.iter().find(|previous| previous.lock.attempt == lock.attempt) {
            Some(previous) => Self { lock, ..*previous },
            None => Self::new(lock, now),
        }
    }

    fn get_priority(&self) -> Priority {
        (self.lock.content.first_try_ms, self.lock.content.header.id, Some(self.lock.attempt))
    }

    fn request_decision(&mut self, region: RegionId, context: &mut Context) {
        let intent = if self.is_wounded { DecisionIntent::Abort } else { DecisionIntent::Query };
        self.checked_at = context.now;
        context.request_decision(Asker::Leader(region), self.lock.attempt, intent);
    }
}

impl Proposal {
    fn get_attempt(&self) -> Option<AttemptId> {
        match self {
            Self::Lock(request) => Some(request.attempt),
            Self::Commit(_) | Self::RecordOutcome { .. } => None,
        }
    }

    fn get_priority(&self) -> Priority {
        match self {
            Self::Commit(txn) => (txn.first_try_ms, txn.header.id, None),
            Self::Lock(lock) => (lock.part.first_try_ms, lock.part.header.id, Some(lock.attempt)),
            Self::RecordOutcome(it) => (it.key.first_try_ms, it.key.id, None),
        }
    }

    fn conflicts_with(&self, lock: &Lock) -> bool {
        match self.get_txn() {
            Some(txn) => lock.conflicts_with(txn),
            None => lock.content.header.id == self.get_priority().1,
        }
    }
}

/// Returns whether one of the two writes a key that the other writes, reads or has a condition on.
fn has_common_key(left: &Txn, right: &Txn) -> bool {
    [(left, right), (right, left)].into_iter().any(|(writer, other)| {
        let is_written = |key| find_mutation(&writer.mutations, key).is_some();
        other.mutations.iter().any(|mutation| is_written(mutation.key()))
            || other.conditions.iter().any(|condition| is_written(&condition.key))
            || other
                .read_set
                .spans
                .iter()
                .any(|it| !slice_mutations(&writer.mutations, it).is_empty())
    })
}

impl Pipeline {
    pub(super) fn query_all_locks(&mut self, region: RegionId, context: &mut Context) {
        for lock in &mut self.locks {
            lock.request_decision(region, context);
        }
    }

    /// Answers the requests that have waited for a lock for half a round, so within 1.5 rounds.
    ///
    /// An attempt keeps its turn while its coordinator asks again. Otherwise the oldest could wound one
    /// holder after another, and be absent whenever the lock is released.
    pub(super) fn refuse_long_waits(&mut self, region: RegionId, context: &mut Context) {
        let (max_wait, max_absence) = (context.get_rounds(1) / 2, context.get_rounds(5));
        self.blocked.retain_mut(|blocked| {
            let wait = context.now - blocked.since;
            if wait < max_wait {
                return true;
            }
            context.reply(
                mem::replace(&mut blocked.token, Token::ANSWERED),
                Err(Error::Locked(region)),
            );
            blocked.proposal.get_attempt().is_some() && wait < max_absence
        });
    }

    /// Asks about each lock that has held the resolved timestamp back for more than a round.
    pub(super) fn check_locks(&mut self, region: RegionId, context: &mut Context) {
        let (now, interval) = (context.now, context.get_rounds(3) / 2);
        for lock in self.locks.iter_mut().filter(|lock| now - lock.checked_at >= interval) {
            if !lock.is_wounded && now - lock.first_seen_at >= LOCK_TIMEOUT {
                context.counters.increment(Counter::LockTimeouts);
                lock.is_wounded = true;
            }
            lock.request_decision(region, context);
        }
    }
}

impl Proposer<'_> {
    fn find_lock_index(&self, attempt: AttemptId) -> Option<usize> {
        self.pipeline.locks.iter().position(|held| held.lock.attempt == attempt)
    }

    /// Returns `proposal` if no lock conflicts with it, and otherwise keeps it until that lock is
    /// resolved. An attempt waits only for older ones and for those that it has wounded, so no cycle
    /// lasts. Other proposals hold no locks, and just wait.
    pub fn block_on_conflict(
        &mut self,
        token: Token,
        proposal: Proposal,
        since: MonotonicTime,
    ) -> Option<Proposal> {
        let attempt = proposal.get_attempt();
        if attempt.is_some_and(|attempt| self.find_lock_index(attempt).is_some()) {
            return Some(proposal);
        }
        let Some(blocker) = self.find_blocker(&proposal) else { return Some(proposal) };
        // Validation will refuse it whatever the holder does. Until then it would keep its other
        // locks, and could wound an attempt that can commit.
        if matches!(&proposal, Proposal::Lock(request) if self.has_conflict(&request.part.read_set))
        {
            return Some(proposal);
        }
        if attempt.is_some() {
            self.wound_younger_holders(&proposal);
        }
        self.context.counters.increment(Counter::LockWaits);
        if attempt.is_some() && token != Token::ANSWERED {
            let is_previous =
                |it: &Blocked| it.token == Token::ANSWERED && it.proposal.get_attempt() == attempt;
            self.pipeline.blocked.retain(|blocked| !is_previous(blocked));
        }
        self.pipeline.blocked.push(Blocked { token, proposal, blocker, since });
        None
    }

    /// Returns the attempt whose lock `proposal` must wait for. An attempt also waits behind an older
    /// one that it conflicts with, for the same lock. Otherwise younger attempts could take the older
    /// one's keys in turn, so that it never finds them all free.
    fn find_blocker(&self, proposal: &Proposal) -> Option<AttemptId> {
        let mut locks = self.pipeline.locks.iter();
        if let Some(holder) = locks.find(|held| proposal.conflicts_with(&held.lock)) {
            return Some(holder.lock.attempt);
        }
        let Proposal::Lock(request) = proposal else { return None };
        let is_ahead = |blocked: &&Blocked| match &blocked.proposal {
            Proposal::Lock(other) => {
                blocked.proposal.get_priority() < proposal.get_priority()
                    && has_common_key(&request.part, &other.part)
            }
            Proposal::Commit(_) | Proposal::RecordOutcome { .. } => false,
        };
        self.pipeline.blocked.iter().find(is_ahead).map(|blocked| blocked.blocker)
    }

    fn wound_younger_holders(&mut self, proposal: &Proposal) {
        for holder in &mut self.pipeline.locks {
            if !holder.is_wounded
                && proposal.get_priority() < holder.get_priority()
                && proposal.conflicts_with(&holder.lock)
            {
                self.context.counters.increment(Counter::Wounds);
                holder.is_wounded = true;
                holder.request_decision(self.descriptor.id, self.context);
            }
        }
    }

    pub fn append_lock(&mut self, token: Token, request: LockRequest) {
        if self.find_lock_index(request.attempt).is_some() {
            return self.append_empty_entry(token, Ok(Response::Lock(LockResponse::Locked)));
        }
        if let Some(anchor_key) = request.anchor_key.clone() {
            let (id, first_try_ms) = (request.part.header.id, request.part.first_try_ms);
            let key = RetryKey { anchor_key, id, first_try_ms };
            let make_response = |outcome| Response::Lock(LockResponse::Finished(outcome));
            if !self.admit_first_try(
                token,
                &key,
                request.content_hash,
                self.context.newest_ts,
                make_response,
            ) {
                return;
            }
        }
        if let Err(outcome) = self.validate(&request.part) {
            return self
                .append_empty_entry(token, Ok(Response::Lock(LockResponse::Refused(outcome))));
        }
        // Both timestamps are issued, and the commit timestamp is requested after this lock.
        let floor_ts = self.context.newest_ts.max(self.pipeline.newest_commit_ts);
        let lock = Lock::new(request, floor_ts.next());
        self.context.counters.increment(Counter::Locks);
        self.append(&Command::Lock(lock.clone()));
        self.pipeline.locks.push(LeaderLock::new(lock, self.context.now));
        self.wait_for_log(Waiter::Request {
            token,
            reply: Ok(Response::Lock(LockResponse::Locked)),
        });
    }

    pub fn handle_decision(&mut self, attempt: AttemptId, decision: Decision) {
        let Some(lock_index) = self.find_lock_index(attempt) else { return };
        match decision {
            Decision::Committed(commit_ts) => self.resolve(attempt, Some(commit_ts), None),
            Decision::Aborted | Decision::Expired => self.resolve(attempt, None, None),
            Decision::Undecided { as_of } => {
                let lock = &mut self.pipeline.locks[lock_index].lock;
                if as_of >= lock.min_commit_ts {
                    lock.min_commit_ts = as_of.next();
                    self.context.counters.increment(Counter::LockPushes);
                    self.append(&Command::Push { attempt, min_commit_ts: as_of.next() });
                }
            }
        }
    }

    /// Appends the end of the attempt's lock, and lets the proposals that waited for it continue.
    pub fn resolve(
        &mut self,
        attempt: AttemptId,
        commit_ts: Option<Timestamp>,
        token: Option<Token>,
    ) {
        let is_withdrawn = |blocked: &mut Blocked| blocked.proposal.get_attempt() == Some(attempt);
        for blocked in self.pipeline.blocked.extract_if(.., is_withdrawn) {
            let message = "the attempt ended while it waited for a lock".into();
            self.context.reply(blocked.token, Err(Error::Unavailable(message)));
        }
        let lock =
            self.find_lock_index(attempt).map(|index| self.pipeline.locks.remove(index).lock);
        let index = self.append(&Command::Resolve { attempt, commit_ts });
        if let Some((lock, commit_ts)) = lock.zip(commit_ts) {
            match lock.get_commit_effects(commit_ts) {
                Some(effects) => self.add_effects(index, effects),
                None => self.context.counters.increment(Counter::LateLocksDropped),
            }
        }
        if let Some(token) = token {
            self.wait_for_log(Waiter::Request { token, reply: Ok(Response::Done) });
        }
        // Proposals that take no lock go first, or a queue of attempts would starve them. Then the
        // oldest attempt does, so that it need not wound the others.
        let mut released: Vec<_> =
            self.pipeline.blocked.extract_if(.., |blocked| blocked.blocker == attempt).collect();
        released
            .sort_by_key(|it| (it.proposal.get_attempt().is_some(), it.proposal.get_priority()));
        for Blocked { token, proposal, since, .. } in released {
            if let Some(proposal) = self.block_on_conflict(token, proposal, since) {
                self.submit(token, proposal);
            }
        }
    }
}
