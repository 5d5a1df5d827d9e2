//! The leader's heartbeats, which also confirm its term, and the repair of its followers' logs.

use std::time::Duration;

use torpor_proto::{LogIndex, NodeId, Term};
use torpor_raft::RaftGroup;

use super::snapshot::SnapshotSender;
use crate::clock::RunningTime;
use crate::config::{get_peer_ids, to_replica_id};
use crate::message::{Body, LeaderSequence, Outbox};
use crate::state::Image;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(50);
/// A follower that has acknowledged no heartbeat for this long is unreachable.
const FOLLOWER_TIMEOUT: Duration = Duration::from_millis(500);
/// A follower is responsive while it has acknowledged this many of the broadcasts that were sent
/// within [`RESPONSIVENESS_WINDOW`]. Heavy loss or a long delay fails this test, but not the timeout.
const MIN_ACKNOWLEDGED_BROADCASTS: usize = 8;
const RESPONSIVENESS_WINDOW: Duration = Duration::from_secs(1);
const RETRANSMIT_INTERVAL: Duration = Duration::from_millis(100);

struct Follower {
    id: NodeId,
    acknowledged_at: RunningTime,
    /// When the newest acknowledged broadcasts were sent, in ascending order.
    broadcast_times: [RunningTime; MIN_ACKNOWLEDGED_BROADCASTS],
    matched_index: LogIndex,
    /// When to assume that the appends in flight are lost, if the follower is behind.
    retransmit_at: Option<RunningTime>,
    snapshot: Option<SnapshotSender>,
}

impl Follower {
    fn is_reachable(&self, now: RunningTime) -> bool {
        now < self.acknowledged_at + FOLLOWER_TIMEOUT
    }

    fn repair_log(&mut self, now: RunningTime, raft: &mut RaftGroup, outbox: &mut Outbox) {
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
            let chunk = snapshot.take_due_chunk(now);
            outbox.extend(chunk.map(|chunk| (self.id, Body::SnapshotChunk(chunk))));
        } else if matched_index < raft.get_last_index()
            && now >= *self.retransmit_at.get_or_insert(now + RETRANSMIT_INTERVAL)
        {
            raft.retransmit(replica);
            self.retransmit_at = Some(now + RETRANSMIT_INTERVAL);
        }
    }
}

pub(crate) struct Followers {
    term: Term,
    followers: [Follower; 2],
    /// The sequence of the latest heartbeat or snapshot.
    last_sequence: u64,
    /// The leader's term is confirmed as of the sending of this heartbeat.
    confirmed_sequence: u64,
    /// The follower that acknowledged the latest confirmed heartbeat first.
    fastest_follower: NodeId,
    is_confirmation_requested: bool,
    broadcast_at: RunningTime,
}

impl Followers {
    pub fn new(now: RunningTime, leader: NodeId, term: Term) -> Self {
        let followers = get_peer_ids(leader).map(|id| Follower {
            id,
            acknowledged_at: now,
            broadcast_times: [now; MIN_ACKNOWLEDGED_BROADCASTS],
            matched_index: LogIndex::default(),
            retransmit_at: None,
            snapshot: None,
        });
        Self {
            term,
            fastest_follower: followers[0].id,
            followers,
            last_sequence: 0,
            confirmed_sequence: 0,
            is_confirmation_requested: false,
            broadcast_at: now,
        }
    }

    pub fn has_responsive_majority(&self, now: RunningTime) -> bool {
        self.followers.iter().any(|follower| {
            follower.is_reachable(now) && now < follower.broadcast_times[0] + RESPONSIVENESS_WINDOW
        })
    }

    pub fn get_deadline(&self) -> RunningTime {
        self.broadcast_at
    }

    /// Returns the sequence that confirms the term as of this call. Its heartbeat is not yet sent.
    pub fn request_confirmation(&mut self) -> u64 {
        self.is_confirmation_requested = true;
        self.last_sequence + 1
    }

    pub fn is_confirmed(&self, sequence: u64) -> bool {
        sequence <= self.confirmed_sequence
    }

    /// Makes the next heartbeat go to both followers at once, to tell them the commit index.
    pub fn request_broadcast(&mut self) {
        self.broadcast_at = RunningTime::ZERO;
    }

    /// One follower suffices for a confirmation. If it has failed, the next broadcast confirms.
    pub fn send_heartbeats(&mut self, now: RunningTime, raft: &RaftGroup, outbox: &mut Outbox) {
        let is_broadcast = now >= self.broadcast_at;
        if !std::mem::take(&mut self.is_confirmation_requested) && !is_broadcast {
            return;
        }
        if is_broadcast {
            self.broadcast_at = now + HEARTBEAT_INTERVAL;
        }
        let (id, commit) = (self.allocate_sequence(), raft.get_commit());
        let broadcast_at = is_broadcast.then_some(now);
        for follower in &self.followers {
            if is_broadcast || follower.id == self.fastest_follower {
                outbox.push((follower.id, Body::Heartbeat { id, commit, broadcast_at }));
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
        let follower = self.get_follower(from);
        follower.acknowledged_at = now;
        if let Some(time) = broadcast_at.filter(|time| *time > follower.broadcast_times[0]) {
            follower.broadcast_times[0] = time;
            follower.broadcast_times.sort_unstable();
        }
        if id.sequence > self.confirmed_sequence {
            (self.confirmed_sequence, self.fastest_follower) = (id.sequence, from);
        }
    }

    pub fn repair_logs(&mut self, now: RunningTime, raft: &mut RaftGroup, outbox: &mut Outbox) {
        self.followers.iter_mut().for_each(|follower| follower.repair_log(now, raft, outbox));
    }

    /// `image` is the state at the applied position of `raft`.
    pub fn start_snapshot(&mut self, now: RunningTime, to: NodeId, raft: &RaftGroup, image: Image) {
        let sender = SnapshotSender::new(now, self.allocate_sequence(), raft.get_applied(), image);
        self.get_follower(to).snapshot = Some(sender);
    }

    pub fn get_snapshot(&mut self, to: NodeId) -> Option<&mut SnapshotSender> {
        self.get_follower(to).snapshot.as_mut()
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

    fn get_follower(&mut self, id: NodeId) -> &mut Follower {
        self.followers.iter_mut().find(|follower| follower.id == id).expect("id is another member")
    }
}
