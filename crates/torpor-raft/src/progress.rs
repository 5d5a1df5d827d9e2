//! What a leader knows about one follower's log, and how much it may send.

use smallvec::SmallVec;
use torpor_proto::{LogIndex, ReplicaId};

const MAX_INFLIGHT_APPENDS: usize = 128;

enum State {
    /// The end of the common log is unknown, so one append with entries is in flight at most.
    Probing { is_paused: bool },
    /// Holds the low 32 bits of the last index of each unanswered append, the oldest first.
    Replicating { inflight_ends: SmallVec<[u32; 4]> },
    /// Nothing is sent until the follower has the offered state, which is at `index`.
    AwaitingSnapshot { index: LogIndex },
}

pub(crate) struct Progress {
    id: ReplicaId,
    /// The follower has answered in this term, or the host has asked to retransmit. A snapshot needs that.
    is_active: bool,
    /// The last index that the follower has confirmed as durable.
    matched_index: LogIndex,
    /// The first entry of the next append.
    next_index: LogIndex,
    state: State,
}

impl Progress {
    pub fn new(id: ReplicaId, next_index: LogIndex) -> Self {
        let state = State::Probing { is_paused: false };
        Self { id, is_active: false, matched_index: LogIndex(0), next_index, state }
    }

    /// Returns the progress of a follower that had `matched_index` when its leader hibernated at `last_index`.
    pub fn restore(id: ReplicaId, matched_index: LogIndex, last_index: LogIndex) -> Self {
        let mut progress = Self { matched_index, ..Self::new(id, last_index.next()) };
        if matched_index == last_index {
            progress.start_replicating();
        }
        progress
    }

    pub fn get_id(&self) -> ReplicaId {
        self.id
    }

    pub fn get_matched_index(&self) -> LogIndex {
        self.matched_index
    }

    pub fn get_next_index(&self) -> LogIndex {
        self.next_index
    }

    /// Returns the first entry that is in flight, or else the next one.
    pub fn get_unanswered_index(&self) -> LogIndex {
        if self.is_replicating() { self.matched_index.next() } else { self.next_index }
    }

    pub fn is_active(&self) -> bool {
        self.is_active
    }

    pub fn is_replicating(&self) -> bool {
        matches!(self.state, State::Replicating { .. })
    }

    pub fn is_awaiting_snapshot(&self) -> bool {
        matches!(self.state, State::AwaitingSnapshot { .. })
    }

    pub fn is_paused(&self) -> bool {
        match &self.state {
            State::Probing { is_paused } => *is_paused,
            State::Replicating { inflight_ends } => inflight_ends.len() == MAX_INFLIGHT_APPENDS,
            State::AwaitingSnapshot { .. } => true,
        }
    }

    pub fn mark_active(&mut self) {
        self.is_active = true;
    }

    fn start_replicating(&mut self) {
        self.next_index = self.matched_index.next();
        self.state = State::Replicating { inflight_ends: SmallVec::new() };
    }

    /// Takes everything in flight for lost. A probe continues at its index.
    pub fn start_probing(&mut self, is_paused: bool) {
        self.next_index = match self.state {
            State::Probing { .. } => self.next_index,
            State::Replicating { .. } => self.matched_index.next(),
            State::AwaitingSnapshot { index } => self.matched_index.max(index).next(),
        };
        self.state = State::Probing { is_paused };
    }

    pub fn await_snapshot(&mut self, index: LogIndex) {
        self.state = State::AwaitingSnapshot { index };
    }

    /// Records an append with the next `entry_count` entries.
    pub fn record_append(&mut self, entry_count: usize) {
        match &mut self.state {
            _ if entry_count == 0 => {}
            State::Probing { is_paused } => *is_paused = true,
            State::Replicating { inflight_ends } => {
                self.next_index.0 += entry_count as u64;
                inflight_ends.push((self.next_index.0 - 1) as u32);
            }
            State::AwaitingSnapshot { .. } => unreachable!("replica {} is paused", self.id),
        }
    }

    /// Precedes [`Self::record_acceptance`] if the leader holds the entries after `index`. Ends the wait for a later
    /// snapshot than the accepted one, and a probe whose answer confirms no new entry. Returns `true` for the latter.
    pub fn resume_after(&mut self, index: LogIndex) -> bool {
        match self.state {
            State::AwaitingSnapshot { .. } if index > self.matched_index => {
                self.start_probing(false);
                false
            }
            State::Probing { .. } if index == self.matched_index => {
                self.start_replicating();
                true
            }
            _ => false,
        }
    }

    /// Returns whether the matched index has risen.
    pub fn record_acceptance(&mut self, index: LogIndex) -> bool {
        self.is_active = true;
        self.next_index = self.next_index.max(index.next());
        if index <= self.matched_index {
            return false;
        }
        self.matched_index = index;
        match &mut self.state {
            State::Probing { .. } => self.start_replicating(),
            // The appends in flight span far fewer than 2^31 entries.
            State::Replicating { inflight_ends } => {
                inflight_ends.retain(|end| end.wrapping_sub(index.0 as u32) as i32 > 0)
            }
            State::AwaitingSnapshot { index: offered } if index >= *offered => {
                self.start_probing(false)
            }
            State::AwaitingSnapshot { .. } => {}
        }
        true
    }

    /// Handles the rejection of the append after `index`. No common entry follows `possible_match`. Returns
    /// `false` for a rejection that a later message has made obsolete.
    pub fn record_rejection(&mut self, index: LogIndex, possible_match: LogIndex) -> bool {
        self.is_active = true;
        if self.is_replicating() {
            let is_current = index > self.matched_index;
            if is_current {
                self.start_probing(false);
            }
            return is_current;
        }
        if index.0 != self.next_index.0 - 1 {
            return false;
        }
        self.next_index = index.min(LogIndex(possible_match.0.saturating_add(1))).max(LogIndex(1));
        if let State::Probing { is_paused } = &mut self.state {
            *is_paused = false;
        }
        true
    }
}
