//! Raft's election for many hibernated regions at once, between two stores.

use serde::{Deserialize, Serialize};

use crate::raft::LogPosition;
use crate::{RegionId, ReplicaId, Term};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ElectionList {
    pub step: ElectionStep,
    pub items: Vec<ElectionItem>,
}

/// Except for pre-votes, each step is sent only after its sender has synced its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ElectionStep {
    /// The leader asks the receiver to campaign.
    HandOver,
    RequestPreVote,
    GrantPreVote,
    RequestVote {
        is_transfer: bool,
    },
    GrantVote,
    /// Also answers a pre-vote. The candidate needs an ordinary campaign.
    RefuseVote,
    /// The sender has won, and appends its term's empty entry after `last`.
    Append,
    AcceptAppend,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ElectionItem {
    pub region: RegionId,
    pub from: ReplicaId,
    pub to: ReplicaId,
    /// In a hand-over or a pre-vote, the term before the election.
    pub term: Term,
    /// The last entry before the election, which the sender has applied.
    pub last: LogPosition,
}
