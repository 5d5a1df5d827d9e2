//! Raft entries and messages.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub use crate::entry_data::EntryData;
use crate::{LogIndex, Term};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPosition {
    pub index: LogIndex,
    pub term: Term,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub term: Term,
    /// Empty in the entry that a new leader appends.
    pub data: EntryData,
}

/// Most appends have one entry.
pub type Entries = SmallVec<[Entry; 1]>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RaftMessage {
    pub term: Term,
    pub body: RaftBody,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RaftBody {
    Append {
        previous: LogPosition,
        commit: LogIndex,
        entries: Entries,
    },
    AppendAccepted {
        index: LogIndex,
    },
    AppendRejected {
        index: LogIndex,
        hint: LogPosition,
    },
    PreVoteRequest {
        last: LogPosition,
    },
    PreVoteResponse {
        is_granted: bool,
    },
    VoteRequest {
        last: LogPosition,
    },
    VoteResponse {
        is_granted: bool,
    },
    /// The leader hands over: the receiver campaigns at once, without a pre-vote.
    TimeoutNow,
}

impl RaftBody {
    pub fn is_election_message(&self) -> bool {
        matches!(
            self,
            Self::PreVoteRequest { .. }
                | Self::PreVoteResponse { .. }
                | Self::VoteRequest { .. }
                | Self::VoteResponse { .. }
        )
    }
}

/// The vote request that accompanies everything from the winner of an election.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WonElection {
    pub term: Term,
    /// The end of the winner's log as a candidate. `None` once no old disk can lose a vote that it needed.
    pub last: Option<LogPosition>,
}
