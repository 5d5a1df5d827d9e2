//! Region descriptors, and what a replica reports about itself.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Epoch, KeyRange, LogIndex, NodeId, RegionId, ReplicaId, Term, Timestamp};

/// One replica of a region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Peer {
    pub replica: ReplicaId,
    pub store: NodeId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionDescriptor {
    pub id: RegionId,
    pub epoch: Epoch,
    pub range: KeyRange,
    /// Three voters, on different stores. The first leads the region when it is created.
    pub voters: SmallVec<[Peer; 3]>,
}

impl RegionDescriptor {
    pub fn find_peer(&self, store: NodeId) -> Option<Peer> {
        self.voters.iter().copied().find(|peer| peer.store == store)
    }

    pub fn find_store(&self, replica: ReplicaId) -> Option<NodeId> {
        self.voters.iter().find(|peer| peer.replica == replica).map(|peer| peer.store)
    }
}

/// One replica's local state. No majority has confirmed it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub store: NodeId,
    pub term: Term,
    pub leader: Option<NodeId>,
    pub is_hibernated: bool,
    pub applied_index: LogIndex,
    pub resolved_ts: Timestamp,
    pub lock_count: u32,
    pub blocker: Option<ResolvedBlocker>,
}

/// What holds a replica's resolved timestamp back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum ResolvedBlocker {
    NoMajority,
    NoLeader,
    Lock,
    ApplyLag,
    TimestampService,
}
