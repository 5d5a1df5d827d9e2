//! The leader's heartbeats, which also confirm its term, and the repair of its followers' logs.

use std::time::Duration;

use torpor_proto::{LogIndex, NodeId, Term};
use torpor_raft::RaftGroup;

use super::snapshot::SnapshotSender;
use crate::clock::RunningTime;
use crate::config::to_replica_id;
use crate::directory::Membership;
use crate::message::{Body, LeaderSequence, Outbox};
use crate::state::Image;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(50);
/// A follower that has acknowledged no heartbeat for this long is unreachable.
const FOLLOWER_TIMEOUT: Duration = Duration::from_millis(500);
/// A follower is responsive while it has promptly acknowledged this many of the broadcasts that were
/// sent within [`RESPONSIVENESS_WINDOW`]. Heavy loss or a delay fails this test, but not the timeout.
const MIN_ACKNOWLEDGED_BROADCASTS: usize = 8;
const RESPONSIVENESS_WINDOW: Duration = Duration::from_secs(1);
/// With slower confirmations, a lock's decision and a new route use up the bound on the resolved lag.
pub(crate) const MAX_PROMPT_ROUND_TRIP: Duration = Duration::from_millis(200);
const RETRANSMIT_INTERVAL: Duration = Duration::from_millis(100);
/// A learner this close to the commit index is promoted.
const MAX_LEARNER_LAG: u64 = 64;

struct Follower {
    id: NodeId,
    acknowledged_at: RunningTime,
    /// The follower was at the leader's term after this heartbeat was sent.
    acknowledged_sequence: u64,
    /// When the newest acknowledged broadcasts were sent, in ascending order.
    broadcast_times: [RunningTime; MIN_ACKNOWLEDGED_BROADCASTS],
    matched_index: LogIndex,
    /// When to assume that the appends in flight are lost, if the follower is behind. It must also have
    /// acknowledged a later heartbeat than this one, which has followed them on their connection.
    retransmit_at: Option<(RunningTime, u64)>,
    /// How long its log syncs currently take. A copy of the appends would not hasten them.
    sync_latency: Duration,
    snapshot: Option<SnapshotSender>,
}

impl Follower {
    fn is_reachable(&self, now: RunningTime) -> bool {
        now < self.acknowledged_at + FOLLOWER_TIMEOUT
    }

    fn repair_log(
        &mut self,
        now: RunningTime,
        last_sequence: u64,
        raft: &mut RaftGroup,
        outbox: &mut Outbox,
    ) {
        let replica = to_replica_id(self.id);
        let matched_index = raft.get_matched_index(replica);
        if matched_index > self.matched_index {
            (self.matched_index, self.retransmit_at) = (matched_index, None);
        }
        let is_reachable = self.is_reachable(now);
        self.snapshot.take_if(|snapshot| {
            matched_index >= snapshot.get_applied_index()
                || snapshot.has_timed_out(now)
                || !is_reachable
        });
        if !is_reachable {
            raft.pause_replication(replica);
        } else if let Some(snapshot) = &mut self.snapshot {
            let chunks = snapshot.take_due_chunks(now);
            outbox.extend(chunks.map(|chunk| (self.id, Body::SnapshotChunk(chunk))));
        } else if matched_index < raft.get_last_index() {
            let next_retransmission = (now + RETRANSMIT_INTERVAL, last_sequence);
            let (time, sequence) = *self.retransmit_at.get_or_insert(next_retransmission);
            if now >= time + self.sync_latency.min(FOLLOWER_TIMEOUT)
                && self.acknowledged_sequence > sequence
            {
                raft.retransmit(replica);
                self.retransmit_at = Some(next_retransmission);
            }
        }
    }
}

pub(crate) struct Followers {
    term: Term,
    leader: NodeId,
    /// The applied membership.
    membership: Membership,
    followers: Vec<Follower>,
    /// The sequence of the latest heartbeat or snapshot.
    last_sequence: u64,
    /// The voter that acknowledged the newest heartbeat first.
    fastest_follower: NodeId,
    is_confirmation_requested: bool,
    broadcast_at: RunningTime,
}

impl Followers {
    pub fn new(now: RunningTime, leader: NodeId, term: Term, membership: Membership) -> Self {
        let mut followers = Self {
            term,
            leader,
            membership,
            followers: Vec::new(),
            last_sequence: 0,
            fastest_follower: leader,
            is_confirmation_requested: false,
            broadcast_at: now,
        };
        followers.set_membership(now, membership);
        followers
    }

    pub fn set_membership(&mut self, now: RunningTime, membership: Membership) {
        self.membership = membership;
        self.fastest_follower = membership.get_peer_voters(self.leader)[0];
        self.followers.retain(|follower| membership.has_member(follower.id));
        for id in membership.list_members() {
            if id != self.leader && self.find_follower(id).is_none() {
                self.followers.push(Follower {
                    id,
                    acknowledged_at: now,
                    acknowledged_sequence: 0,
                    broadcast_times: [now; MIN_ACKNOWLEDGED_BROADCASTS],
                    matched_index: LogIndex::default(),
                    retransmit_at: None,
                    sync_latency: Duration::ZERO,
                    snapshot: None,
                });
            }
        }
        self.request_broadcast();
    }

    /// Returns whether the followers that have caught up in this term are a majority without the
    /// leader. Reachability is not enough: a new leader assumes it of a dead follower too.
    pub fn has_caught_up_majority(&self, now: RunningTime, commit_index: LogIndex) -> bool {
        self.membership.has_quorum(|id| self.is_caught_up(now, id, commit_index))
    }

    pub fn has_reachable_majority(&self, now: RunningTime) -> bool {
        self.has_quorum(|follower| follower.is_reachable(now))
    }

    pub fn has_responsive_majority(&self, now: RunningTime) -> bool {
        self.has_quorum(|follower| {
            follower.is_reachable(now) && now < follower.broadcast_times[0] + RESPONSIVENESS_WINDOW
        })
    }

    pub fn is_caught_up(&self, now: RunningTime, id: NodeId, commit_index: LogIndex) -> bool {
        self.find_follower(id).is_some_and(|follower| {
            let matched_index = follower.matched_index.0;
            follower.is_reachable(now)
                && matched_index > 0
                && matched_index + MAX_LEARNER_LAG >= commit_index.0
        })
    }

    pub fn get_deadline(&self) -> RunningTime {
        self.broadcast_at
    }

    /// Returns the sequence of the next heartbeat, for a batch that has just arrived from `origin`.
    /// It is sent at once, unless the batch's own message confirms the term.
    pub fn request_confirmation(&mut self, origin: NodeId) -> u64 {
        let sequence = self.last_sequence + 1;
        self.is_confirmation_requested |= !self.is_confirmed(origin, sequence);
        sequence
    }

    /// The quorum rule, in the membership that is applied now. That can be newer than the batch: any
    /// later leader's log holds its entry, so that leader's majority still intersects this one.
    pub fn is_confirmed(&self, origin: NodeId, sequence: u64) -> bool {
        self.has_quorum(|it| it.id == origin || it.acknowledged_sequence >= sequence)
    }

    /// Makes the next heartbeat go to all followers at once, to tell them the commit index.
    pub fn request_broadcast(&mut self) {
        self.broadcast_at = RunningTime::ZERO;
    }

    /// One voter suffices for a confirmation, except during a replacement. If it has failed, the next
    /// broadcast confirms.
    pub fn send_heartbeats(&mut self, now: RunningTime, outbox: &mut Outbox) {
        let is_broadcast = now >= self.broadcast_at;
        if !std::mem::take(&mut self.is_confirmation_requested) && !is_broadcast {
            return;
        }
        if is_broadcast {
            self.broadcast_at = now + HEARTBEAT_INTERVAL;
        }
        let id = self.allocate_sequence();
        let broadcast_at = is_broadcast.then_some(now);
        let is_replacing = self.membership.replacement.is_some();
        for follower in &self.followers {
            if is_broadcast || is_replacing || follower.id == self.fastest_follower {
                outbox.push((follower.id, Body::Heartbeat { id, broadcast_at }));
            }
        }
    }

    pub fn handle_heartbeat_ack(
        &mut self,
        now: RunningTime,
        from: NodeId,
        id: LeaderSequence,
        broadcast_at: Option<RunningTime>,
    ) {
        if id.term != self.term {
            return;
        }
        let is_first = self.followers.iter().all(|it| it.acknowledged_sequence < id.sequence);
        let Some(follower) = self.find_follower_mut(from) else { return };
        follower.acknowledged_at = now;
        follower.acknowledged_sequence = follower.acknowledged_sequence.max(id.sequence);
        if let Some(time) = broadcast_at.filter(|time| *time > follower.broadcast_times[0])
            && now <= time + MAX_PROMPT_ROUND_TRIP
        {
            follower.broadcast_times[0] = time;
            follower.broadcast_times.sort_unstable();
        }
        if is_first {
            self.fastest_follower = from;
        }
    }

    pub fn repair_logs(&mut self, now: RunningTime, raft: &mut RaftGroup, outbox: &mut Outbox) {
        for follower in &mut self.followers {
            follower.repair_log(now, self.last_sequence, raft, outbox);
        }
    }

    pub fn record_sync_latency(&mut self, id: NodeId, latency: Duration) {
        self.find_follower_mut(id).into_iter().for_each(|it| it.sync_latency = latency);
    }

    /// `image` is the state at the applied position of `raft`.
    pub fn start_snapshot(&mut self, now: RunningTime, to: NodeId, raft: &RaftGroup, image: Image) {
        let sender = SnapshotSender::new(now, self.allocate_sequence(), raft.get_applied(), image);
        if let Some(follower) = self.find_follower_mut(to) {
            follower.snapshot = Some(sender);
        }
    }

    pub fn get_snapshot(&mut self, to: NodeId) -> Option<&mut SnapshotSender> {
        self.find_follower_mut(to)?.snapshot.as_mut()
    }

    /// The next retransmission then starts another transfer.
    pub fn abandon_snapshot(&mut self, to: NodeId, transfer: LeaderSequence) {
        if let Some(follower) = self.find_follower_mut(to) {
            follower.snapshot.take_if(|snapshot| snapshot.is_past_first_chunk(transfer));
        }
    }

    /// Returns the last entry that no reachable follower still needs.
    pub fn get_discardable_index(&self, now: RunningTime) -> Option<LogIndex> {
        let reachable = self.followers.iter().filter(|follower| follower.is_reachable(now));
        let indexes = reachable.map(|follower| match &follower.snapshot {
            Some(snapshot) => snapshot.get_applied_index(),
            None => follower.matched_index,
        });
        indexes.min()
    }

    fn allocate_sequence(&mut self) -> LeaderSequence {
        self.last_sequence += 1;
        LeaderSequence { term: self.term, sequence: self.last_sequence }
    }

    /// Returns whether the leader and the followers that satisfy `predicate` are a majority.
    fn has_quorum(&self, predicate: impl Fn(&Follower) -> bool) -> bool {
        self.membership
            .has_quorum(|id| id == self.leader || self.find_follower(id).is_some_and(&predicate))
    }

    fn find_follower(&self, id: NodeId) -> Option<&Follower> {
        self.followers.iter().find(|follower| follower.id == id)
    }

    fn find_follower_mut(&mut self, id: NodeId) -> Option<&mut Follower> {
        self.followers.iter_mut().find(|follower| follower.id == id)
    }
}
