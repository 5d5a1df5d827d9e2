//! What a leader has in flight: proposals that wait for a lock or a timestamp, and unapplied entries.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use rustc_hash::FxHashMap;
use torpor_proto::message::ReadScope;
use torpor_proto::request::{Reply, Response};
use torpor_proto::txn::{AttemptId, RetryRecord, Txn};
use torpor_proto::write_view::{MutationView, RetryRecordView};
use torpor_proto::{LogIndex, MonotonicTime, Timestamp, TxnId, cpu_cache};

use super::add::LockedCounters;
use super::deferred_resolutions::DeferredResolutions;
use super::key_counts::{KeyCounts, KeyHashes};
use super::large_entries::LargeEntries;
use super::lock_table::{Hold, LockTable};
use super::locks::LeaderLock;
use super::prefetch::PrefetchGuards;
use super::{Proposal, Submission};
use crate::admin::Administration;
use crate::io::Token;
use crate::read::IndexRequester;
use crate::region::{Effects, RegionState, SharedWrite};
use crate::worker::TimestampRequestId;

pub(crate) enum Waiter {
    /// `reply` is sent if the entry is applied.
    Request {
        token: Token,
        reply: Reply,
    },
    Read(IndexRequester),
}

pub(super) enum Queued {
    /// Without a request ID, it only waits for its turn.
    Proposal { submission: Submission, request_id: Option<TimestampRequestId> },
    /// A read index that must cover every proposal ahead of it.
    Read(IndexRequester),
}

/// An appended entry that writes to the engine.
pub(super) struct Unapplied {
    pub index: LogIndex,
    pub write: Option<SharedWrite>,
    record: Option<Box<RetryRecord>>,
    /// For the resolution of an applied lock, when the leader appended or inherited that lock.
    pub locked_at: Option<MonotonicTime>,
    /// Of the written keys, or without any of the key of the retry record.
    key_hashes: KeyHashes,
}

impl Unapplied {
    pub fn new(index: LogIndex, effects: Effects, locked_at: Option<MonotonicTime>) -> Self {
        let Effects { write, record, .. } = effects;
        let written =
            write.iter().flat_map(|write| write.get_view().list_mutations().map(MutationView::key));
        let anchor_key =
            record.as_ref().filter(|_| write.is_none()).map(|it| &it.key.anchor_key[..]);
        let key_hashes = KeyHashes::from_keys(written.chain(anchor_key));
        Self { index, write, record, locked_at, key_hashes }
    }

    pub fn find_retry_record(&self) -> Option<RetryRecordView<'_>> {
        match &self.record {
            Some(record) => Some((&**record).into()),
            None => Some(self.write.as_ref()?.get_encoded()?.get_retry_record()),
        }
    }
}

impl Queued {
    fn hash_keys(&self) -> KeyHashes {
        let mutations = match self {
            Self::Proposal {
                submission: Submission { proposal: Proposal::Commit(txn), .. },
                ..
            } => &txn.mutations[..],
            Self::Proposal {
                submission: Submission { proposal: Proposal::Expire(deletion), .. },
                ..
            } => &deletion.1,
            _ => &[],
        };
        KeyHashes::from_keys(mutations.iter().map(|mutation| &mutation.key()[..]))
    }
}

pub(crate) struct Pipeline {
    /// In order of arrival. Its first element has a request ID.
    pub(super) queue: VecDeque<(Queued, KeyHashes)>,
    /// Each request comes back with what it asked to hold.
    pub(super) table: LockTable<(Submission, Hold)>,
    /// The number of each transaction's commits and locks that `table` has not answered.
    waiting_tries: FxHashMap<TxnId, u32>,
    pub(super) unapplied: VecDeque<Unapplied>,
    /// Ascending by index.
    pub(super) waiters: VecDeque<(LogIndex, Waiter)>,
    pub(super) large_entries: LargeEntries,
    pub(super) keys: KeyCounts,
    pub(super) prefetch_guards: PrefetchGuards,
    /// The locks as of the end of the log.
    pub(super) locks: BTreeMap<AttemptId, LeaderLock>,
    pub(super) counters: LockedCounters,
    pub(super) deferred: DeferredResolutions,
    /// The locks are asked about together, and not again until every answer has arrived.
    pub(super) unanswered_query_count: usize,
    /// The region's newest commit timestamp as of the end of the log.
    pub(super) newest_commit_ts: Timestamp,
    /// The same for the add locks that await their resolution. A later lock commits above it.
    pub(super) newest_decided_ts: Timestamp,
    /// A timestamp requested in this term and epoch has arrived. It is above everything that earlier
    /// leaders confirmed, so the worker's newest timestamp is a safe floor for locks.
    pub(super) has_term_timestamp: bool,
    pub administration: Administration,
}

impl Pipeline {
    /// `state` must be the state at the end of the leader's log.
    pub fn new(state: &RegionState, applied_index: LogIndex, now: MonotonicTime) -> Self {
        let mut pipeline = Self {
            queue: VecDeque::new(),
            table: LockTable::default(),
            waiting_tries: FxHashMap::default(),
            unapplied: VecDeque::new(),
            waiters: VecDeque::new(),
            large_entries: LargeEntries::default(),
            keys: KeyCounts::default(),
            prefetch_guards: PrefetchGuards::default(),
            locks: BTreeMap::new(),
            deferred: DeferredResolutions::new(now),
            counters: LockedCounters::default(),
            unanswered_query_count: 0,
            newest_commit_ts: state.summary.newest_commit_ts,
            newest_decided_ts: Timestamp::ZERO,
            has_term_timestamp: false,
            administration: Administration::new(state, applied_index, now),
        };
        pipeline.set_locks(&state.locks, now);
        pipeline
    }

    /// Runs when a change of the region, which is the last entry of the log, has been applied.
    pub fn start_epoch(&mut self, state: &RegionState, now: MonotonicTime) {
        self.set_locks(&state.locks, now);
        self.newest_commit_ts = state.summary.newest_commit_ts;
        self.has_term_timestamp = false;
        self.prefetch_guards = PrefetchGuards::default();
    }

    pub fn prefetch(&self) {
        cpu_cache::prefetch_ends(&self.queue);
        cpu_cache::prefetch_ends(&self.unapplied);
        cpu_cache::prefetch_ends(&self.waiters);
    }

    /// Returns the transaction of the first proposal that waits for a timestamp.
    pub fn find_next_txn(&self) -> Option<&Txn> {
        let (Queued::Proposal { submission, .. }, _) = self.queue.front()? else { return None };
        submission.proposal.get_txn()
    }

    pub fn has_locks(&self) -> bool {
        !self.locks.is_empty()
    }

    pub fn count_queued_requests(&self) -> usize {
        self.table.count_queued_requests()
    }

    pub(super) fn add_waiting_try(&mut self, proposal: &Proposal) {
        if let Some(txn) = proposal.get_txn() {
            *self.waiting_tries.entry(txn.header.id).or_default() += 1;
        }
    }

    pub(super) fn remove_waiting_try(&mut self, proposal: &Proposal) {
        if let Some(txn) = proposal.get_txn()
            && let Entry::Occupied(mut count) = self.waiting_tries.entry(txn.header.id)
        {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }

    /// Returns whether a try of the transaction waits for a key or a timestamp, or holds a lock.
    pub(super) fn has_try_in_progress(&self, id: TxnId) -> bool {
        let is_try = |queued: &Queued| match queued {
            Queued::Proposal { submission, .. } => submission.proposal.get_identity().id == id,
            Queued::Read(_) => false,
        };
        self.waiting_tries.contains_key(&id)
            || self.table.is_held_by_attempt(id)
            || self.queue.iter().any(|(queued, _)| is_try(queued))
    }

    pub fn is_idle(&self) -> bool {
        self.queue.is_empty()
            && self.table.is_empty()
            && self.waiters.is_empty()
            && self.prefetch_guards.is_empty()
            && self.administration.is_idle()
    }

    /// Returns whether a read of `scope` must wait. A write that has its timestamp, or has requested
    /// it, can be ordered before the read without having been acknowledged. A lock that is not applied
    /// cannot: its coordinator has not asked for a commit timestamp yet.
    pub fn has_writes_in_flight(&self, scope: ReadScope) -> bool {
        match scope {
            ReadScope::KeyHash(hash) => self.keys.contains_hash(hash),
            ReadScope::Barrier => !self.keys.is_empty(),
        }
    }

    pub fn add_read(&mut self, requester: IndexRequester, last_index: LogIndex) {
        if self.queue.is_empty() {
            self.waiters.push_back((last_index, Waiter::Read(requester)));
        } else {
            self.enqueue(Queued::Read(requester));
        }
    }

    pub(super) fn enqueue(&mut self, queued: Queued) {
        let key_hashes = queued.hash_keys();
        self.keys.add(&key_hashes);
        self.queue.push_back((queued, key_hashes));
    }

    /// Removes the first element if it holds `expected_request_id`, where `None` matches no request ID.
    pub(super) fn dequeue(
        &mut self,
        expected_request_id: Option<TimestampRequestId>,
    ) -> Option<Queued> {
        let (queued, key_hashes) = self.queue.pop_front_if(|(queued, _)| match queued {
            Queued::Proposal { request_id, .. } => *request_id == expected_request_id,
            Queued::Read(_) => expected_request_id.is_none(),
        })?;
        self.keys.remove(&key_hashes);
        Some(queued)
    }

    pub(super) fn add_unapplied(&mut self, unapplied: Unapplied) {
        if !self.prefetch_guards.is_empty()
            && let Some(record) = unapplied.find_retry_record()
        {
            self.prefetch_guards.invalidate_results(record.id);
        }
        self.keys.add(&unapplied.key_hashes);
        self.unapplied.push_back(unapplied);
    }

    /// Forgets the entries up to `applied_index`, and returns the next waiter for one of them.
    pub(super) fn take_applied(&mut self, applied_index: LogIndex) -> Option<Waiter> {
        while let Some(entry) = self.unapplied.pop_front_if(|entry| entry.index <= applied_index) {
            self.keys.remove(&entry.key_hashes);
        }
        Some(self.waiters.pop_front_if(|(index, _)| *index <= applied_index)?.1)
    }

    pub(super) fn take_unappended_waiters(&mut self) -> Vec<Waiter> {
        self.waiting_tries.clear();
        let submissions = self.table.take_unlogged().into_iter();
        let mut waiters = Vec::from_iter(submissions.map(|(it, _)| Waiter::for_failure(it.token)));
        waiters.extend(self.counters.take_waiters().map(Waiter::for_failure));
        waiters.extend(self.deferred.take_tokens().map(Waiter::for_failure));
        for (queued, key_hashes) in self.queue.drain(..) {
            self.keys.remove(&key_hashes);
            waiters.push(match queued {
                Queued::Proposal { submission, .. } => Waiter::for_failure(submission.token),
                Queued::Read(requester) => Waiter::Read(requester),
            });
        }
        waiters
    }

    pub(super) fn take_all_waiters(&mut self) -> Vec<Waiter> {
        let mut waiters = self.take_unappended_waiters();
        waiters.extend(self.waiters.drain(..).map(|(_, waiter)| waiter));
        waiters
    }
}

impl Waiter {
    fn for_failure(token: Token) -> Self {
        Self::Request { token, reply: Ok(Response::Done) }
    }
}
