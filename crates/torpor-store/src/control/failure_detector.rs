//! Decides which neighbors answer, and whether this store is healthy.
//!
//! It measures *running time*, which advances only from round to round and by a bounded step. So a
//! store that was paused, or whose worker was stuck, does not blame its neighbors.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::time::Duration;

use torpor_proto::check::{CheckMessage, Health};
use torpor_proto::{MonotonicTime, NodeId, Timestamp};

use crate::election::{Liveness, NeighborLiveness};
use crate::{StoreConfig, Tuning};

/// A neighbor whose sessions keep ending before they are established does not answer.
const MAX_UNESTABLISHED_SESSIONS: u32 = 2;
/// A session is established when it has carried all of the neighbor's claims, and the neighbor has
/// acknowledged a round that was sent this many intervals after the session began.
const ESTABLISHMENT_ROUNDS: u32 = 2;
/// How long a store ranks last in elections, and is handed no leadership, after a stalled leader.
const STALL_PENALTY: Duration = Duration::from_secs(5);

struct Neighbor {
    /// It answers until this running time, unless it acknowledges a later round.
    answers_until: Duration,
    health: Health,
    is_disk_full: bool,
    is_congested: bool,
    suspects: Vec<NodeId>,
    unknown_suspects: Vec<NodeId>,
    /// The sessions that began since the last established one.
    unestablished_session_count: u32,
    session_started_at: Duration,
    round_ts: Timestamp,
    /// When this store first received a timestamp while the neighbor said that it had none.
    overtaken_at: Option<Duration>,
}

pub(super) struct FailureDetector {
    store: NodeId,
    tuning: Tuning,
    running_time: Duration,
    last_round_at: MonotonicTime,
    /// The rounds sent within `leader_timeout`, with their running times.
    sent_rounds: VecDeque<(u64, Duration)>,
    neighbors: BTreeMap<NodeId, Neighbor>,
    /// The stores that have had a stalled leader, each with the running time until which it counts.
    /// The neighbors remember it too, so that it outlasts a restart.
    stalled_stores: BTreeMap<NodeId, Duration>,
    last_timestamp_at: Duration,
    /// Since the previous round.
    has_new_timestamp: bool,
    /// How long the oldest batch of decision requests has waited. Locks stay without an answer.
    pub decision_wait: Duration,
    sync_wait: Duration,
    /// Since when neither timestamps nor log syncs have been late.
    stable_since: Duration,
    pub is_disk_full: bool,
    pub holding_feed: Option<Box<str>>,
    pub is_stopping: bool,
}

impl FailureDetector {
    pub fn new(config: &StoreConfig, now: MonotonicTime) -> Self {
        Self {
            store: config.store,
            tuning: config.tuning.clone(),
            running_time: Duration::ZERO,
            last_round_at: now,
            sent_rounds: VecDeque::new(),
            neighbors: BTreeMap::new(),
            stalled_stores: BTreeMap::new(),
            last_timestamp_at: Duration::ZERO,
            has_new_timestamp: false,
            decision_wait: Duration::ZERO,
            sync_wait: Duration::ZERO,
            stable_since: Duration::ZERO,
            is_disk_full: false,
            holding_feed: None,
            is_stopping: false,
        }
    }

    /// A new neighbor counts as answering for `leader_timeout` plus `grace`.
    pub fn add_neighbor(&mut self, id: NodeId, grace: Duration) {
        let answers_until = self.running_time + self.tuning.leader_timeout + grace;
        let neighbor = Neighbor {
            answers_until,
            health: Health::Healthy,
            is_disk_full: false,
            is_congested: false,
            suspects: Vec::new(),
            unknown_suspects: Vec::new(),
            unestablished_session_count: 0,
            session_started_at: self.running_time,
            round_ts: Timestamp::ZERO,
            overtaken_at: None,
        };
        self.neighbors.insert(id, neighbor);
    }

    pub fn remove_neighbor(&mut self, id: NodeId) {
        self.neighbors.remove(&id);
    }

    /// Returns whether the neighbor's health or suspects changed.
    pub fn handle_message(&mut self, from: NodeId, message: CheckMessage) -> bool {
        if message.has_stalled_leader {
            self.handle_stalled_leader(from);
        }
        let Some(neighbor) = self.neighbors.get_mut(&from) else { return false };
        if message.sequence == 0 {
            neighbor.unestablished_session_count += 1;
            neighbor.session_started_at = self.running_time;
        }
        if let Some(received_round) = message.received_round
            && let Ok(index) =
                self.sent_rounds.binary_search_by_key(&received_round, |(round, _)| *round)
        {
            let sent_at = self.sent_rounds[index].1;
            let min_duration = ESTABLISHMENT_ROUNDS * self.tuning.round_interval;
            if message.is_synchronized && sent_at >= neighbor.session_started_at + min_duration {
                neighbor.unestablished_session_count = 0;
            }
            if neighbor.unestablished_session_count <= MAX_UNESTABLISHED_SESSIONS {
                neighbor.answers_until = sent_at + self.tuning.leader_timeout;
            }
        }
        if message.round_ts > neighbor.round_ts {
            (neighbor.round_ts, neighbor.overtaken_at) = (message.round_ts, None);
        }
        let is_changed = neighbor.health != message.health || neighbor.suspects != message.suspects;
        (neighbor.health, neighbor.suspects) = (message.health, message.suspects);
        (neighbor.is_disk_full, neighbor.is_congested) =
            (message.is_disk_full, message.is_congested);
        neighbor.unknown_suspects = message.unknown_suspects;
        is_changed
    }

    pub fn handle_stalled_leader(&mut self, store: NodeId) {
        self.stalled_stores.insert(store, self.running_time + STALL_PENALTY);
    }

    /// Lists the stores that `accuser` suspects and with which this store has no session.
    pub fn list_unknown_suspects(&self, accuser: NodeId) -> Vec<NodeId> {
        let suspects = self.neighbors.get(&accuser).into_iter().flat_map(|it| &it.suspects);
        suspects
            .copied()
            .filter(|id| *id != self.store && !self.neighbors.contains_key(id))
            .collect()
    }

    /// A timestamp is only as fresh as its request, which took `latency`.
    pub fn handle_timestamp(&mut self, latency: Duration) {
        self.has_new_timestamp = true;
        self.last_timestamp_at =
            self.last_timestamp_at.max(self.running_time.saturating_sub(latency));
    }

    pub fn set_sync_wait(&mut self, sync_wait: Duration) {
        self.sync_wait = sync_wait;
    }

    /// Advances the running time to the start of `round`, and returns it.
    pub fn start_round(&mut self, round: u64, now: MonotonicTime) -> Duration {
        let elapsed = now - self.last_round_at;
        self.running_time += elapsed.min(2 * self.tuning.round_interval);
        self.last_round_at = now;
        self.update_neighbors(elapsed);
        let oldest_time = self.running_time.saturating_sub(self.tuning.leader_timeout);
        while self.sent_rounds.pop_front_if(|(_, sent_at)| *sent_at < oldest_time).is_some() {}
        self.sent_rounds.push_back((round, self.running_time));
        self.stalled_stores.retain(|_, until| *until > self.running_time);
        // Half the timeout, so that an outage that makes any neighbor suspect itself counts here too.
        let longest_wait = self.sync_wait.max(self.get_placement_wait()).max(elapsed);
        if longest_wait > self.tuning.leader_timeout / 2 {
            self.stable_since = self.running_time;
        }
        self.running_time
    }

    /// Once a round, which began `elapsed` after the previous one.
    fn update_neighbors(&mut self, elapsed: Duration) {
        let has_new_timestamp = mem::take(&mut self.has_new_timestamp);
        for neighbor in self.neighbors.values_mut() {
            if has_new_timestamp && neighbor.health == Health::NoTimestamps {
                neighbor.overtaken_at.get_or_insert(self.running_time);
            }
            // An opinion from before this store's pause must not start an election.
            if elapsed > self.tuning.leader_timeout {
                (neighbor.suspects, neighbor.unknown_suspects) = Default::default();
            }
        }
    }

    fn get_placement_wait(&self) -> Duration {
        (self.running_time - self.last_timestamp_at).max(self.decision_wait)
    }

    pub fn get_health(&self) -> Health {
        if self.sync_wait > self.tuning.leader_timeout {
            Health::DiskStalled
        } else if self.get_placement_wait() > self.tuning.leader_timeout {
            Health::NoTimestamps
        } else if self.is_stopping {
            Health::Stopping
        } else {
            Health::Healthy
        }
    }

    pub fn get_liveness(&self, is_synchronized: impl Fn(NodeId) -> bool) -> Liveness {
        let neighbors = self.neighbors.iter().map(|(&id, neighbor)| {
            let is_answering = self.running_time <= neighbor.answers_until;
            let liveness = is_answering.then(|| NeighborLiveness {
                health: neighbor.health,
                is_disk_full: neighbor.is_disk_full,
                is_congested: neighbor.is_congested,
                is_synchronized: is_synchronized(id),
                is_starved: (neighbor.overtaken_at).is_some_and(|time| {
                    self.last_timestamp_at >= time + self.tuning.leader_timeout
                }),
                suspects: [&neighbor.suspects[..], &neighbor.unknown_suspects].concat(),
            });
            (id, liveness)
        });
        Liveness {
            store: self.store,
            health: self.get_health(),
            is_disk_full: self.is_disk_full,
            holding_feed: self.holding_feed.clone(),
            is_stable: self.running_time - self.stable_since >= self.tuning.leader_timeout,
            neighbors: neighbors.collect(),
            stalled_stores: self.stalled_stores.keys().copied().collect(),
        }
    }
}
