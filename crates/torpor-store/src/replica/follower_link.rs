//! What a leader knows about one follower beyond its Raft progress, also while it is hibernated.

use std::mem;

use torpor_proto::raft::LogPosition;
use torpor_proto::region::Peer;
use torpor_proto::{LogIndex, MonotonicTime};

/// See [`super::gate`]. A position is the end of the leader's log as a candidate.
#[derive(Clone, Copy)]
pub(super) enum Gate {
    /// The follower gets nothing until the election is certified.
    Closed(LogPosition),
    /// Everything that the follower gets also requests its vote.
    Open(LogPosition),
    /// The election is certified, or this follower needs no gate.
    Removed,
}

impl Gate {
    pub fn is_closed(self) -> bool {
        matches!(self, Self::Closed(_))
    }

    pub fn find_election_position(self) -> Option<LogPosition> {
        match self {
            Self::Closed(position) | Self::Open(position) => Some(position),
            Self::Removed => None,
        }
    }

    pub fn handle_refused_vote(&mut self) {
        if let Self::Open(position) = *self {
            *self = Self::Closed(position);
        }
    }

    /// Returns whether the gate was closed.
    pub fn handle_certified(&mut self) -> bool {
        mem::replace(self, Self::Removed).is_closed()
    }
}

/// The gate, the claim, the snapshot offer and the retransmission change independently.
pub(crate) struct FollowerLink {
    pub peer: Peer,
    pub(super) gate: Gate,
    /// The follower accepts this term's claim in the current session.
    pub is_accepting: bool,
    /// The follower has applied this hibernated leader's log. Unlike `matched_index`, a crash can undo it.
    pub is_current: bool,
    /// The follower has been offered a snapshot, and has acknowledged nothing new since.
    pub has_offer: bool,
    /// The follower has requested a chunk since `retransmit_at` last expired.
    pub has_pulled: bool,
    /// The follower's store was too full to create it at the latest offer.
    pub is_creation_deferred: bool,
    /// The applied index of the latest offer.
    pub offered_index: LogIndex,
    /// The leader is a split's new child, and no round has probed the follower yet.
    pub is_first_probe_due: bool,
    /// As of the latest round.
    pub matched_index: LogIndex,
    /// When to send again if `matched_index` has not moved. `None` while nothing is outstanding.
    pub retransmit_at: Option<MonotonicTime>,
}

impl FollowerLink {
    pub fn new(peer: Peer, matched_index: LogIndex) -> Self {
        Self {
            peer,
            gate: Gate::Removed,
            is_accepting: false,
            is_current: false,
            has_offer: false,
            has_pulled: false,
            is_creation_deferred: false,
            offered_index: LogIndex(0),
            is_first_probe_due: false,
            matched_index,
            retransmit_at: None,
        }
    }
}
