//! Reads at any replica, by ReadIndex. None of this wakes a replica, unless it is behind.
//!
//! A read takes a timestamp if it needs one, gets a read index from a confirmed leader
//! ([`read_index`]), waits until that index is applied, asks for the decisions of the locks in its
//! way, and then reads the engine ([`lookup`]). A fresh read of one key has a cheaper form ([`get`]).

mod checksum;
mod get;
mod lookup;
mod pending;
mod read_index;
mod recovery_guard;

use std::cmp::Reverse;
use std::iter::repeat_n;
use std::mem;

use smallvec::{SmallVec, smallvec};
use torpor_proto::check::Health;
use torpor_proto::cpu_cache::BATCH_LENGTH;
use torpor_proto::message::QueryId;
use torpor_proto::placement::{Decision, DecisionIntent};
use torpor_proto::read::{Consistency, ReadRequest, ReadTarget};
use torpor_proto::region::Peer;
use torpor_proto::request::{Reply, Response};
use torpor_proto::txn::{AttemptId, Mutation, find_mutation, slice_mutations};
use torpor_proto::{Error, KeyRange, MonotonicTime, RegionId, Timestamp};

pub(crate) use self::checksum::{check_checksum_request, compute_checksum};
use self::get::{JoinedGets, PendingGet};
pub(crate) use self::lookup::{Lookup, check_history};
use self::pending::PendingReads;
pub(crate) use self::read_index::{DeferredRead, IndexRequester, hash_key};
pub(crate) use self::recovery_guard::PlacementContact;
use crate::internal::DecisionRequester;
use crate::io::Token;
use crate::leader_check::SessionViews;
use crate::lifecycle::Pulls;
use crate::region::Lock;
use crate::replica::{Activity, Replica};
use crate::task::Job;
use crate::worker::{Environment, Output, Replicas, TimestampRequester};
use crate::{Counter, StoreConfig};

/// A read that has waited this many rounds in one step is refused, so that the client tries another replica.
const READ_TIMEOUT_ROUNDS: u32 = 4;
/// The same while the read waits for a live leader or for decisions, as every other replica would.
const CONFIRMATION_TIMEOUT_ROUNDS: u32 = 10;
/// Distant voters extend both timeouts by their own length for each round in a round trip, up to this count. A read
/// can wait for seven round trips: its own, and the timestamp, replication and certification of earlier writes.
const MAX_ROUND_TRIP_ROUNDS: u32 = 2;

pub(crate) type ReadId = QueryId;

pub(crate) struct Reads {
    pending: PendingReads<PendingRead>,
    /// The reads whose read index has been applied. They run once the engine has been written.
    indexed: Vec<ReadId>,
    joined_gets: JoinedGets,
    /// In the current batch.
    inline_scan_count: usize,
}

impl Reads {
    pub fn new(config: &StoreConfig) -> Self {
        Self {
            pending: PendingReads::new(config.incarnation),
            indexed: Vec::new(),
            joined_gets: JoinedGets::new(),
            inline_scan_count: 0,
        }
    }

    pub fn add_indexed(&mut self, ids: impl Iterator<Item = ReadId>) {
        self.indexed.extend(ids);
    }

    pub fn mark_requests_sent(&mut self) {
        self.joined_gets.mark_requests_sent();
        self.inline_scan_count = 0;
    }
}

/// Runs one step of the reads. It can change only their state and the output.
pub(crate) struct Reader<'a> {
    pub reads: &'a mut Reads,
    pub env: &'a Environment,
    pub sessions: &'a SessionViews,
    pub pulls: &'a Pulls,
    pub output: &'a mut Output,
}

struct PendingRead {
    region: RegionId,
    /// When the read began to wait for its timestamp, its read index, that index's application or its decisions.
    started_at: MonotonicTime,
    /// How often a leader has asked its followers again.
    repetition_count: u8,
    awaiting: Awaiting,
    subject: Subject,
}

enum Subject {
    /// It awaits neither a timestamp nor decisions.
    Get(PendingGet),
    Lookup(Box<LookupRead>),
}

struct LookupRead {
    /// Several if gets of one key have shared this read.
    tokens: SmallVec<[Token; 1]>,
    lookup: Lookup,
}

/// What a read waits for.
enum Awaiting {
    Timestamp,
    /// The terms of these voters, as [`recovery_guard`] explains.
    Voters(Vec<Peer>),
    /// The request for a read index, or a leader's request for a term, has been sent: to this leader,
    /// or by this replica as the leader.
    Confirmation(Option<Peer>),
    Apply,
    Decisions(Vec<Lock>),
}

impl PendingRead {
    fn new(region: RegionId, subject: Subject, started_at: MonotonicTime) -> Self {
        Self { region, started_at, repetition_count: 0, awaiting: Awaiting::Timestamp, subject }
    }

    /// Returns the replica that serves this read, if it still holds all of the read's keys.
    fn find_replica<'a>(&self, replicas: &'a Replicas) -> Option<&'a Replica> {
        let replica = replicas.get(&self.region).filter(|replica| !replica.is_log_only())?;
        self.is_within(&replica.state.descriptor.range).then_some(replica)
    }

    fn is_within(&self, range: &KeyRange) -> bool {
        match &self.subject {
            Subject::Get(get) => range.contains(&get.key),
            Subject::Lookup(read) => read.lookup.target.is_within(range),
        }
    }
}

impl Reader<'_> {
    fn insert_read(&mut self, region: RegionId, read: LookupRead, awaiting: Awaiting) -> ReadId {
        let read = PendingRead::new(region, Subject::Lookup(Box::new(read)), self.env.now);
        self.reads.pending.insert(PendingRead { awaiting, ..read })
    }

    fn take_read(&mut self, id: ReadId) -> Option<LookupRead> {
        Some(match self.reads.pending.remove(id)?.subject {
            Subject::Get(get) => self.convert_to_lookup(&get),
            Subject::Lookup(read) => *read,
        })
    }

    fn fail_read(&mut self, id: ReadId, error: Error) {
        if let Some(read) = self.take_read(id) {
            self.reply_to_all(&read.tokens, Err(error));
        }
    }

    fn refuse_read(&mut self, id: ReadId, cause: &str) {
        if let Some(read) = self.reads.pending.get(id) {
            self.output.counters.increment(Counter::ReadsRefused);
            let (store, region) = (self.env.config.store, read.region);
            let message =
                format!("store {store} cannot confirm a read of region {region}: {cause}");
            self.fail_read(id, Error::Unavailable(message));
        }
    }

    /// A client retries an unavailable read until its deadline, and an overloaded one only within its budget.
    /// Stores also look saturated beside other programs, so the worker must be refusing requests too.
    fn refuse_late_read(&mut self, id: ReadId, replica: Option<&Replica>) {
        let is_saturated =
            |it: &Replica| !self.env.liveness.get_region_load_delay(&it.state.descriptor).is_zero();
        if !self.output.admission.is_refusing_requests(self.env.now)
            || !replica.is_some_and(is_saturated)
        {
            self.refuse_read(id, "timed out");
        } else if let Some(PendingRead { region, .. }) = self.reads.pending.get(id) {
            self.output.counters.increment(Counter::Overloads);
            let message =
                format!("the stores of region {region} are overloaded; lower the request rate");
            self.fail_read(id, Error::Overloaded(message));
        }
    }

    /// Prefetches the first key of each read by keys among `ids`. Gets prefetch their own rows.
    fn prefetch_lookup_rows(&self, ids: &[ReadId]) {
        let find_key = |id: &ReadId| {
            let Subject::Lookup(read) = &self.reads.pending.get(*id)?.subject else { return None };
            let ReadTarget::Keys(keys) = &read.lookup.target else { return None };
            Some(&keys.first()?[..])
        };
        self.env.engine.prefetch_keys(&mut ids.iter().filter_map(find_key));
    }

    /// Answers from memory, or hands the read to a thread that may block.
    fn run_lookup(&mut self, LookupRead { tokens, lookup }: LookupRead) {
        self.output.counters.add(Counter::Reads, tokens.len() as u64);
        match lookup.try_run_cached(&self.env.engine, &mut self.reads.inline_scan_count) {
            Some(result) => self.reply_to_all(&tokens, result.map(Response::Read)),
            None => {
                for (&token, lookup) in tokens.iter().zip(repeat_n(lookup, tokens.len())) {
                    self.output.run_task(Job::Read { token, lookup }, self.env.now);
                }
            }
        }
    }

    fn reply_to_all(&mut self, tokens: &[Token], reply: Reply) {
        for (&token, reply) in tokens.iter().zip(repeat_n(reply, tokens.len())) {
            self.output.reply(token, reply);
        }
    }

    pub fn start_read(&mut self, replica: &Replica, token: Token, request: ReadRequest) {
        if let Some(key) = request.find_get_key() {
            let work = self.output.admission.take_get_work(token);
            return self.start_get(replica, token, key, work);
        }
        let ReadRequest { target, consistency } = request;
        let region = replica.get_region_id();
        if let Err(error) = target.validate() {
            return self.output.reply(token, Err(error));
        }
        if !replica.is_serving() || !target.is_within(&replica.state.descriptor.range) {
            return self.output.reply(token, Err(Error::StaleRoute(region)));
        }
        let mut lookup = Lookup::new(target, self.env.config.store);
        let needs_timestamp = match consistency {
            Consistency::Fresh | Consistency::FreshSnapshot => true,
            Consistency::At(timestamp) | Consistency::NotBefore(timestamp) => {
                let is_exact = matches!(consistency, Consistency::At(_));
                lookup.has_requested_ts = is_exact;
                let resolved_ts = replica.get_resolved_ts(self.sessions);
                // The resolved timestamp is zero after a restart, and a stalled one can be collected.
                let is_retained = || {
                    resolved_ts > self.env.engine.get_gc_safe_point().history_ts
                        && self.env.engine.get_range_safe_points_above(resolved_ts).is_none()
                };
                if (is_exact || is_retained()) && timestamp <= resolved_ts {
                    self.output.counters.increment(Counter::LocalPastReads);
                    lookup.read_ts = Some(if is_exact { timestamp } else { resolved_ts });
                    return self.run_lookup(LookupRead { tokens: smallvec![token], lookup });
                }
                // A barrier holds only for a timestamp that was issued before it.
                lookup.read_ts = is_exact.then_some(timestamp);
                !is_exact || timestamp > self.env.newest_ts
            }
        };
        let read = LookupRead { tokens: smallvec![token], lookup };
        let id = self.insert_read(region, read, Awaiting::Timestamp);
        if !needs_timestamp {
            self.start_read_without_timestamp(replica, id);
        } else if self.env.liveness.status.health == Health::NoTimestamps {
            self.refuse_read(id, "the timestamp service does not answer");
        } else {
            self.output.timestamp_requests.request(TimestampRequester::Read(id));
        }
    }

    /// A lock can stand for a transaction that is already acknowledged, so the read needs its
    /// decision. It does not wait for an undecided one, which can only commit later.
    fn run_indexed_read(&mut self, replica: &Replica, read: LookupRead) {
        let Lookup { target, read_ts, .. } = &read.lookup;
        let is_in_the_way = |lock: &&Lock| {
            read_ts.is_none_or(|read_ts| lock.min_commit_ts <= read_ts)
                && !select_mutations(&lock.content.mutations, target).is_empty()
        };
        let locks: Vec<_> = replica.state.locks.iter().filter(is_in_the_way).cloned().collect();
        if locks.is_empty() {
            return self.run_lookup(read);
        }
        // A later lock can commit below these, so their sum is a value of the key only in a snapshot.
        let has_add = |lock: &Lock| {
            select_mutations(&lock.content.mutations, target).iter().any(|it| it.is_add())
        };
        if read_ts.is_none() && locks.iter().any(has_add) {
            // The new ID keeps a late reply to the first request for a read index from answering the second.
            let id = self.insert_read(replica.get_region_id(), read, Awaiting::Timestamp);
            self.output.timestamp_requests.request(TimestampRequester::Read(id));
            return;
        }
        self.output.counters.increment(Counter::ReadLockQueries);
        let attempts = Vec::from_iter(locks.iter().map(|lock| lock.attempt));
        let id = self.insert_read(replica.get_region_id(), read, Awaiting::Decisions(locks));
        for attempt in attempts {
            self.output.request_decision(
                DecisionRequester::Read(id),
                attempt,
                DecisionIntent::Query,
            );
        }
    }

    pub fn handle_read_timestamp(&mut self, replicas: &Replicas, id: ReadId, fresh_ts: Timestamp) {
        let Some(PendingRead { region, started_at, subject: Subject::Lookup(read), .. }) =
            self.reads.pending.get_mut(id)
        else {
            return;
        };
        *started_at = self.env.now;
        let read_ts = *read.lookup.read_ts.get_or_insert(fresh_ts);
        if read_ts > fresh_ts {
            let message = format!(
                "timestamp {read_ts} is in the future; the current timestamp is {fresh_ts}"
            );
            return self.fail_read(id, Error::InvalidArgument(message));
        }
        if let Some(replica) = replicas.get(region) {
            self.request_read_index(replica, id);
        }
    }

    pub fn run_indexed_reads(&mut self, replicas: &Replicas) {
        let mut ids = mem::take(&mut self.reads.indexed);
        for group in ids.chunks(BATCH_LENGTH) {
            self.prefetch_lookup_rows(group);
            let mut unlocked_gets = SmallVec::<[_; BATCH_LENGTH]>::new();
            for &id in group {
                let Some(read) = self.reads.pending.get(id) else { continue };
                match (read.find_replica(replicas), &read.subject) {
                    (None, _) => self.fail_read(id, Error::StaleRoute(read.region)),
                    (Some(replica), Subject::Get(get)) if !get.is_locked(replica) => {
                        unlocked_gets.push(id)
                    }
                    (Some(replica), _) => {
                        let read = self.take_read(id).expect("the read is pending");
                        self.run_indexed_read(replica, read);
                    }
                }
            }
            self.run_unlocked_gets(&unlocked_gets);
        }
        ids.clear();
        self.reads.indexed = ids;
    }

    pub fn handle_read_decision(
        &mut self,
        replicas: &Replicas,
        id: ReadId,
        attempt: AttemptId,
        decision: Option<Decision>,
    ) {
        let Some(read) = self.reads.pending.get_mut(id) else { return };
        let (Awaiting::Decisions(locks), Subject::Lookup(subject)) =
            (&mut read.awaiting, &mut read.subject)
        else {
            return;
        };
        let Some(lock) = locks.extract_if(.., |lock| lock.attempt == attempt).next() else {
            return;
        };
        match decision {
            Some(Decision::Committed(commit_ts)) if commit_ts >= lock.min_commit_ts => {
                self.output.counters.increment(Counter::ReadsThroughLocks);
                for mutation in select_mutations(&lock.content.mutations, &subject.lookup.target) {
                    subject.lookup.add_committed(mutation, &lock.content.header, commit_ts);
                }
            }
            Some(Decision::Committed(_) | Decision::Aborted | Decision::Undecided { .. }) => {}
            // The attempt may have committed, and been resolved beyond this replica's applied index.
            Some(Decision::Expired) => return self.refuse_read(id, "a lock has expired"),
            None => return self.refuse_read(id, "the timestamp service does not answer"),
        }
        if locks.is_empty() {
            // While the read waited, its keys may have left this store and been deleted from it.
            if read.find_replica(replicas).is_none() {
                let error = Error::StaleRoute(read.region);
                return self.fail_read(id, error);
            }
            let read = self.take_read(id).expect("the read is pending");
            self.run_lookup(read);
        }
    }

    fn get_timeout_rounds(&self, replicas: &Replicas, id: ReadId) -> u32 {
        let read = self.reads.pending.get(id).expect("the read is pending");
        let has_live_leader = |replica: &Replica| match replica.is_leader() {
            true => replica.has_answering_majority(&self.env.liveness),
            false => {
                replica.find_leader().is_some_and(|it| self.env.liveness.is_answering(it.store))
            }
        };
        let Some(replica) = read.find_replica(replicas) else { return READ_TIMEOUT_ROUNDS };
        // A leader applies its own writes in flight, for which a follower would wait before its read index.
        let is_confirming = match read.awaiting {
            Awaiting::Confirmation(_) => has_live_leader(replica),
            Awaiting::Apply => replica.is_leader() && has_live_leader(replica),
            _ => false,
        };
        let is_deciding = matches!(read.awaiting, Awaiting::Decisions(_))
            && self.env.liveness.status.health != Health::NoTimestamps;
        let round_count = if is_confirming || is_deciding {
            CONFIRMATION_TIMEOUT_ROUNDS
        } else {
            READ_TIMEOUT_ROUNDS
        };
        let voters = replica.state.descriptor.voters.iter();
        let neighbors = voters.filter_map(|voter| self.env.liveness.find_answering(voter.store));
        let round_trip_rounds = neighbors.map(|it| it.round_trip_rounds).min().unwrap_or(0);
        round_count * (1 + round_trip_rounds.min(MAX_ROUND_TRIP_ROUNDS))
    }

    /// Once a round: refuses the reads that timed out, and repeats the requests of the others.
    pub fn check_pending_reads(&mut self, replicas: &mut Replicas) {
        let (now, interval) = (self.env.now, self.env.get_rounds(1));
        let reads = &mut self.reads.pending;
        reads.shrink_slots();
        let slow_reads = reads.iter().filter(|(_, read)| now - read.started_at >= interval);
        let mut slow_reads: Vec<_> =
            slow_reads.map(|(id, read)| (id, read.region, now - read.started_at)).collect();
        slow_reads.sort_by_key(|(_, _, age)| Reverse(*age));
        for (id, region, age) in slow_reads {
            if age >= self.get_timeout_rounds(replicas, id) * interval {
                self.refuse_late_read(id, replicas.get(&region).map(Box::as_ref));
                if let Some(Activity::Awake(awake)) =
                    replicas.get_mut(&region).map(|it| &mut it.activity)
                {
                    awake.apply_waiters.retain(|(_, waiter)| *waiter != id);
                }
            } else if let Some(replica) = replicas.get(&region) {
                self.repeat_confirmation_request(replica, id);
            }
        }
    }
}

fn select_mutations<'a>(mutations: &'a [Mutation], target: &ReadTarget) -> Vec<&'a Mutation> {
    let keys = match target {
        ReadTarget::Keys(keys) => &keys[..],
        ReadTarget::Scan { range, .. } | ReadTarget::ScanWithPartitionHashes { range, .. } => {
            return slice_mutations(mutations, range).iter().collect();
        }
    };
    keys.iter().filter_map(|key| find_mutation(mutations, key)).collect()
}
