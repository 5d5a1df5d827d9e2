//! Holds a write's reply until no old disk can lose the write.
//!
//! That is so once every voter has the entry, or once two placement members have logged the log
//! positions of the region's stores. None of those can then start from a disk that lacks the entry.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use torpor_proto::request::{Reply, Response};
use torpor_proto::{Error, LogIndex, MonotonicTime, NodeId, RegionId};

use super::{Context, Output};
use crate::io::{Token, WorkerAction};
use crate::replica::Replica;

/// A live voter usually answers within this time of the commit, and the members are then not asked.
const REQUEST_DELAY: Duration = Duration::from_millis(5);
/// The caller then gets an unknown outcome, as it does from a region without a majority.
const HOLD_TIMEOUT: Duration = Duration::from_secs(2);

struct HeldReply {
    token: Token,
    response: Response,
    index: LogIndex,
    /// That of the first [`WorkerAction::WitnessPositions`] after the commit.
    sequence: u64,
    request_time: MonotonicTime,
}

#[derive(Default)]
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
        is_safe: impl Fn(&HeldReply) -> bool,
    ) -> bool {
        while let Some(held) = self.replies.pop_front_if(|held| is_safe(held)) {
            actions.push(WorkerAction::Reply { token: held.token, reply: Ok(held.response) });
        }
        !self.replies.is_empty()
    }
}

/// It belongs to the worker, so a reply outlasts its replica's leadership.
#[derive(Default)]
pub(crate) struct HeldReplies {
    queues: FxHashMap<RegionId, RegionQueue>,
    next_sequence: u64,
    check_time: MonotonicTime,
}

impl HeldReplies {
    pub fn poll_timeout(&self) -> Option<MonotonicTime> {
        (!self.queues.is_empty()).then_some(self.check_time)
    }

    pub fn release_witnessed(&mut self, sequence: u64, actions: &mut Vec<WorkerAction>) {
        self.queues.retain(|_, queue| queue.release_while(actions, |it| it.sequence <= sequence));
    }

    /// Fails the expired replies, and asks the members for those that a voter has left waiting.
    pub fn flush(&mut self, now: MonotonicTime, actions: &mut Vec<WorkerAction>) {
        if self.poll_timeout().is_none_or(|time| now < time) {
            return;
        }
        let (sequence, expiry_check_time) = (self.next_sequence, now + HOLD_TIMEOUT / 10);
        self.check_time = expiry_check_time;
        self.queues.retain(|region, RegionQueue { replies, .. }| {
            while let Some(held) = replies.pop_front_if(|it| now >= it.request_time + HOLD_TIMEOUT)
            {
                let cause = format!(
                    "region {region} reaches neither its last voter nor two placement members"
                );
                let reply = Err(Error::Unavailable(cause));
                actions.push(WorkerAction::Reply { token: held.token, reply });
            }
            if let Some(held) = replies.get(replies.partition_point(|it| it.sequence < sequence)) {
                self.check_time = self.check_time.min(held.request_time);
            }
            !replies.is_empty()
        });
        if now >= self.check_time {
            let stores = BTreeSet::from_iter(self.queues.values().flat_map(|it| &it.stores));
            let stores = stores.into_iter().copied().collect();
            actions.push(WorkerAction::WitnessPositions { sequence, stores });
            (self.next_sequence, self.check_time) = (sequence + 1, expiry_check_time);
        }
    }
}

impl Replica {
    /// Sends the held replies whose entries every voter has synced. Returns the index up to which they
    /// all have.
    pub(crate) fn release_replicated_replies(&self, output: &mut Output) -> LogIndex {
        let Some(awake) = self.get_awake() else { return LogIndex(0) };
        let descriptor = &self.state.descriptor;
        let replicas = self.get_links().iter().map(|link| link.peer.replica).chain([self.id]);
        let voters = replicas.filter(|it| descriptor.is_joint() || descriptor.has_voter(*it));
        let index =
            voters.map(|voter| awake.group.get_matched_index(voter)).min().unwrap_or_default();
        let queues = &mut output.held_replies.queues;
        if let Some(queue) = queues.get_mut(&descriptor.id)
            && !queue.release_while(&mut output.actions, |held| held.index <= index)
        {
            queues.remove(&descriptor.id);
        }
        index
    }

    /// Replaces [`Output::reply`] for a request whose entry is applied, and not yet at every voter.
    pub(crate) fn hold_reply(
        &self,
        token: Token,
        reply: Reply,
        replicated_index: LogIndex,
        context: &mut Context,
    ) {
        let Context { output, env, .. } = context;
        let Ok(response) = reply else { return output.reply(token, reply) };
        output.admission.take_work(token);
        let (held, descriptor) = (&mut output.held_replies, &self.state.descriptor);
        let is_voter_behind =
            self.get_awake().is_some_and(|it| replicated_index < it.previous_round_applied_index);
        let lacks_voter = is_voter_behind
            || descriptor.voters.iter().any(|it| env.liveness.is_suspected(it.store));
        let request_time = if lacks_voter { env.now } else { env.now + REQUEST_DELAY };
        held.check_time = held.poll_timeout().map_or(request_time, |time| time.min(request_time));
        let queue = held.queues.entry(descriptor.id).or_default();
        for link in self.get_links() {
            if !queue.stores.contains(&link.peer.store) {
                queue.stores.push(link.peer.store);
            }
        }
        let (index, sequence) = (self.get_applied().index, held.next_sequence);
        queue.replies.push_back(HeldReply { token, response, index, sequence, request_time });
    }
}
