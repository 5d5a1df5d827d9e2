//! Holds back the resolve of an uncontended lock, so that it shares the Raft messages of another entry.
//!
//! To every other party this is a delayed request. The delay ends early enough for the resolve to be
//! applied before the next round, so the lock does not hold back that round's resolved timestamp.

use std::collections::BTreeSet;
use std::mem;

use rustc_hash::FxHashSet;
use torpor_proto::txn::{AttemptId, Mutation};
use torpor_proto::{MonotonicTime, RegionId, Timestamp, TxnId};

use super::proposer::Proposer;
use crate::Counter;
use crate::io::Token;
use crate::read::hash_key;
use crate::worker::{Context, Worker};

/// Each input of the region examines its deferred resolves, so their number is bounded.
const MAX_DEFERRED_RESOLVES: usize = 16;

pub(crate) struct Resolve {
    pub token: Token,
    pub owner: TxnId,
    pub attempt: AttemptId,
    pub commit_ts: Option<Timestamp>,
    pub can_defer: bool,
}

#[derive(Default)]
pub(crate) struct ResolveDeferrals {
    /// The leaders that may hold deferred resolves.
    regions: BTreeSet<RegionId>,
    /// Of the written keys that were resolved in this round, and in the previous one.
    recent_key_hashes: [FxHashSet<u32>; 2],
}

impl ResolveDeferrals {
    /// The round has appended every deferred resolve.
    pub fn finish_round(&mut self) {
        self.regions.clear();
        self.recent_key_hashes[1] = mem::take(&mut self.recent_key_hashes[0]);
    }

    /// Returns whether one of the keys was recorded recently.
    fn record_keys(&mut self, mutations: &[Mutation]) -> bool {
        let [current, previous] = &mut self.recent_key_hashes;
        let hashes = mutations.iter().map(|mutation| hash_key(mutation.key()));
        hashes.filter(|hash| !current.insert(*hash) || previous.contains(hash)).count() > 0
    }
}

impl Context {
    fn get_resolve_deadline(&self) -> MonotonicTime {
        self.last_round_at + self.get_rounds(1) / 2
    }

    pub fn poll_resolve_timeout(&self) -> Option<MonotonicTime> {
        (!self.deferrals.regions.is_empty()).then(|| self.get_resolve_deadline())
    }
}

impl Worker {
    pub(crate) fn append_due_resolves(&mut self) {
        if self.context.poll_resolve_timeout().is_none_or(|deadline| self.context.now < deadline) {
            return;
        }
        for region in mem::take(&mut self.context.deferrals.regions) {
            self.with_replica(region, |replica, context| {
                replica.with_proposer(context, |proposer| proposer.append_deferred_resolves());
            });
        }
    }
}

impl Proposer<'_> {
    pub fn submit_resolve(&mut self, resolve: Resolve) {
        // A busy key is soon read again, and a read through a lock has to ask for its decision.
        let can_defer = resolve.can_defer
            && (self.pipeline.locks.get(&resolve.attempt))
                .is_some_and(|it| !self.context.deferrals.record_keys(&it.lock.content.mutations));
        if !can_defer || self.context.now >= self.context.get_resolve_deadline() {
            return self.handle_resolve(resolve);
        }
        self.context.counters.increment(Counter::DeferredResolves);
        self.context.deferrals.regions.insert(self.descriptor.id);
        self.pipeline.deferred_resolves.push(resolve);
    }

    /// Appends the deferred resolves if messages leave anyway, or if a request waits for one.
    pub fn check_deferred_resolves(&mut self) {
        let resolves = &self.pipeline.deferred_resolves;
        if resolves.len() >= MAX_DEFERRED_RESOLVES
            || self.group.has_output()
            || resolves.iter().any(|resolve| self.pipeline.table.has_waiters(resolve.owner))
        {
            self.append_deferred_resolves();
        }
    }

    pub fn append_deferred_resolves(&mut self) {
        for resolve in mem::take(&mut self.pipeline.deferred_resolves) {
            self.handle_resolve(resolve);
        }
    }
}
