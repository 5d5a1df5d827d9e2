//! Holds an entry's commit, or else its reply, until no old disk can lose the entry.
//!
//! That is so once every voter has the entry, or once the placement log has certified the log
//! positions of the region's stores. None of those can then start from a disk that lacks the entry.
//!
//! The two ways race. If a certification has last overtaken the missing voter, the next one starts at once.
//! Otherwise the voter first gets the time that a certification takes, which saves its packets and syncs.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use torpor_proto::raft::LogPosition;
use torpor_proto::request::{Reply, Response};
use torpor_proto::{Error, LogIndex, MonotonicTime, NodeId, RegionId, Term};

use super::{Context, Output};
use crate::io::{Token, WorkerAction};
use crate::replica::Replica;

/// The bounds of the time that the last voter gets before a certification starts.
const MIN_REQUEST_DELAY: Duration = Duration::from_millis(5);
const MAX_REQUEST_DELAY: Duration = Duration::from_millis(25);
/// How long a voter counts as late after a certification has overtaken it.
const LATENESS_DURATION: Duration = Duration::from_secs(1);
/// The caller then gets an unknown outcome, as it does from a region without a majority.
const HOLD_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_SPARE_LISTS: usize = 1024;
const MAX_SPARE_CAPACITY: usize = 8;

struct HeldReply {
    /// `None` if only the commit of the entry waits.
    reply: Option<Box<(Token, Response)>>,
    index: LogIndex,
    term: Term,
    /// That of the first [`WorkerAction::WitnessPositions`] after the commit.
    sequence: u64,
    request_time: MonotonicTime,
    /// The store of a voter that lacked the entry when the hold began.
    missing_store: Option<NodeId>,
}

struct RegionQueue {
    stores: SmallVec<[NodeId; 4]>,
    /// Not empty.
    replies: VecDeque<HeldReply>,
}

impl RegionQueue {
    /// Returns whether replies remain.
    fn release_while(
        &mut self,
        actions: &mut Vec<WorkerAction>,
        mut is_safe: impl FnMut(&HeldReply) -> bool,
    ) -> bool {
        while let Some(held) = self.replies.pop_front_if(|held| is_safe(held)) {
            actions
                .extend(held.reply.map(|it| WorkerAction::Reply { token: it.0, reply: Ok(it.1) }));
        }
        !self.replies.is_empty()
    }
}

/// It belongs to the worker, so a reply outlasts its replica's leadership.
#[derive(Default)]
pub(crate) struct HeldReplies {
    queues: FxHashMap<RegionId, RegionQueue>,
    /// Empty lists. Most holds last from one acceptance to the next, and must not allocate.
    spare_lists: Vec<VecDeque<HeldReply>>,
    /// The next flush requests their certification, with or without a held reply.
    requested_stores: BTreeSet<NodeId>,
    /// The targets of the merges that await a certification, each after its sequence.
    merges: VecDeque<(u64, RegionId)>,
    next_sequence: u64,
    check_time: MonotonicTime,
    /// The stores that were later than a certification with their last held entry, and when that expires.
    late_stores: FxHashMap<NodeId, MonotonicTime>,
    /// The sequence and the time of one unanswered request.
    timed_request: Option<(u64, MonotonicTime)>,
    certification_latency: Duration,
}

impl HeldReplies {
    pub fn poll_timeout(&self) -> Option<MonotonicTime> {
        (!self.queues.is_empty()).then_some(self.check_time)
    }

    /// Returns the sequence of the request that certifies all that `store` has sent so far.
    pub fn request_store_certification(&mut self, store: NodeId) -> u64 {
        self.requested_stores.insert(store);
        self.next_sequence
    }

    /// Is [`Self::request_store_certification`] for the `stores` of a merge into `target`.
    pub fn request_merge_certification(
        &mut self,
        target: RegionId,
        stores: impl Iterator<Item = NodeId>,
    ) -> u64 {
        self.requested_stores.extend(stores);
        self.merges.push_back((self.next_sequence, target));
        self.next_sequence
    }

    pub fn take_certified_merge(&mut self, sequence: u64) -> Option<RegionId> {
        Some(self.merges.pop_front_if(|it| it.0 <= sequence)?.1)
    }

    /// Returns the last certified entry of each region.
    pub fn release_witnessed(
        &mut self,
        now: MonotonicTime,
        sequence: u64,
        actions: &mut Vec<WorkerAction>,
    ) -> Vec<(RegionId, LogPosition)> {
        if let Some((_, sent_at)) = self.timed_request.take_if(|it| it.0 <= sequence) {
            self.certification_latency = now - sent_at;
        }
        let mut positions = Vec::new();
        self.queues.retain(|region, queue| {
            let witnessed = queue.replies.iter().take_while(|it| it.sequence <= sequence);
            self.late_stores.extend(
                witnessed
                    .clone()
                    .filter_map(|it| Some((it.missing_store?, now + LATENESS_DURATION))),
            );
            positions.extend(
                witnessed
                    .map(|it| (it.term, it.index))
                    .max()
                    .map(|(term, index)| (*region, LogPosition { index, term })),
            );
            queue.release_while(actions, |it| it.sequence <= sequence)
        });
        positions
    }

    /// Fails the expired replies, and asks the members for those that a voter has left waiting.
    pub fn flush(&mut self, now: MonotonicTime, actions: &mut Vec<WorkerAction>) {
        if self.requested_stores.is_empty() && self.poll_timeout().is_none_or(|time| now < time) {
            return;
        }
        let (sequence, expiry_check_time) = (self.next_sequence, now + HOLD_TIMEOUT / 10);
        self.check_time = expiry_check_time;
        self.queues.retain(|region, RegionQueue { replies, .. }| {
            // A commit never expires, and the last one stands in for the earlier ones.
            let mut last_commit = None;
            while let Some(held) = replies.pop_front_if(|it| now >= it.request_time + HOLD_TIMEOUT)
            {
                let Some(&(token, _)) = held.reply.as_deref() else {
                    last_commit = Some(held);
                    continue;
                };
                let cause = format!(
                    "region {region} reaches neither its last voter nor two placement members"
                );
                let reply = Err(Error::Unavailable(cause));
                actions.push(WorkerAction::Reply { token, reply });
            }
            last_commit.into_iter().for_each(|held| replies.push_front(held));
            if let Some(held) = replies.get(replies.partition_point(|it| it.sequence < sequence)) {
                self.check_time = self.check_time.min(held.request_time);
            }
            !replies.is_empty()
        });
        if now >= self.check_time || !self.requested_stores.is_empty() {
            let mut stores = std::mem::take(&mut self.requested_stores);
            stores.extend(self.queues.values().flat_map(|it| &it.stores));
            let stores = stores.into_iter().collect();
            actions.push(WorkerAction::WitnessPositions { sequence, stores });
            self.timed_request.get_or_insert((sequence, now));
            (self.next_sequence, self.check_time) = (sequence + 1, expiry_check_time);
        }
    }
}

impl Replica {
    /// Sends the held replies whose entries are safe. Returns the last safe index.
    pub(crate) fn release_replicated_replies(&self, output: &mut Output) -> LogIndex {
        let Some(awake) = self.get_awake() else { return LogIndex(0) };
        let descriptor = &self.state.descriptor;
        let index = awake.group.get_safe_index();
        let HeldReplies { queues, spare_lists, late_stores, .. } = &mut output.held_replies;
        let is_safe = |held: &HeldReply| {
            if let Some(store) = held.missing_store.filter(|_| held.index <= index) {
                late_stores.remove(&store);
            }
            held.index <= index
        };
        // Only a certification opens the gate, so its request must stay.
        if !self.has_gated_follower()
            && let Some(queue) = queues.get_mut(&descriptor.id)
            && !queue.release_while(&mut output.actions, is_safe)
            && let Some(RegionQueue { replies, .. }) = queues.remove(&descriptor.id)
            && replies.capacity() <= MAX_SPARE_CAPACITY
            && spare_lists.len() < MAX_SPARE_LISTS
        {
            spare_lists.push(replies);
        }
        index
    }

    /// Replaces [`Output::reply`] for a request whose entry is applied, and not yet safe.
    pub(crate) fn hold_reply(
        &self,
        token: Token,
        reply: Reply,
        replicated_index: LogIndex,
        context: &mut Context,
    ) {
        let Ok(response) = reply else { return context.output.reply(token, reply) };
        context.output.admission.take_work(token);
        self.hold_entry(
            Some((token, response)),
            self.get_applied().index,
            replicated_index,
            context,
        );
    }

    /// Queues the entries whose commit the Raft group has begun to hold, those of a held offer, and an election with
    /// a gated follower.
    pub(crate) fn request_certification(&self, context: &mut Context) {
        let Some(awake) = self.get_awake() else { return };
        let index = awake.group.get_majority_index();
        let find_last = || {
            let queue = context.output.held_replies.queues.get(&self.get_region_id())?;
            queue.replies.iter().rfind(|it| it.reply.is_none())
        };
        let has_held_offer = awake.held_offer.is_some() && awake.group.is_term_safe();
        if ((awake.group.needs_certification() || has_held_offer)
            && find_last().is_none_or(|it| (it.term, it.index) < (self.get_term(), index)))
            || (self.has_gated_follower() && find_last().is_none_or(|it| it.term < self.get_term()))
        {
            self.hold_entry(None, index, awake.group.get_safe_index(), context);
        }
    }

    fn hold_entry(
        &self,
        reply: Option<(Token, Response)>,
        index: LogIndex,
        replicated_index: LogIndex,
        context: &mut Context,
    ) {
        let Context { output, env, .. } = context;
        let (held, descriptor) = (&mut output.held_replies, &self.state.descriptor);
        let is_voter_behind =
            self.get_awake().is_some_and(|it| replicated_index < it.previous_round_applied_index);
        let missing_store = self.get_awake().and_then(|awake| {
            let mut voters = descriptor.voters.iter();
            voters.find(|it| awake.group.get_matched_index(it.replica) < index).map(|it| it.store)
        });
        let lacks_voter = is_voter_behind
            || missing_store.is_some_and(|store| held.late_stores.get(&store) > Some(&env.now))
            || self.has_gated_follower()
            || descriptor.voters.iter().any(|it| env.liveness.is_suspected(it.store));
        let delay = held.certification_latency.clamp(MIN_REQUEST_DELAY, MAX_REQUEST_DELAY);
        let request_time = if lacks_voter { env.now } else { env.now + delay };
        held.check_time = held.poll_timeout().map_or(request_time, |time| time.min(request_time));
        let queue = held.queues.entry(descriptor.id).or_insert_with(|| RegionQueue {
            stores: SmallVec::new(),
            replies: held.spare_lists.pop().unwrap_or_default(),
        });
        for link in self.get_links() {
            if !queue.stores.contains(&link.peer.store) {
                queue.stores.push(link.peer.store);
            }
        }
        let (term, sequence) = (self.get_term(), held.next_sequence);
        queue.replies.push_back(HeldReply {
            reply: reply.map(Box::new),
            term,
            index,
            sequence,
            request_time,
            missing_store,
        });
    }
}
