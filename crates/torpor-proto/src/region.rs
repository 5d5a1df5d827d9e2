//! Region descriptors, and what a replica reports about itself.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Epoch, Key, KeyRange, LogIndex, NodeId, RegionId, ReplicaId, Term, Timestamp};

/// One replica of a region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Peer {
    pub replica: ReplicaId,
    pub store: NodeId,
}

/// A region's start key never changes: a split keeps the left part, and a merge absorbs the region on
/// the right. The epoch of the region that holds a given key strictly increases with every change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionDescriptor {
    pub id: RegionId,
    pub epoch: Epoch,
    pub range: KeyRange,
    /// Three voters, on different stores. The first is the preferred leader: it leads a new region,
    /// and leadership returns to it after a failure.
    pub voters: SmallVec<[Peer; 3]>,
    pub replica_move: Option<Box<ReplicaMove>>,
}

/// A membership change in progress, which replaces the voter `from` with `to`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaMove {
    pub from: Peer,
    pub to: Peer,
    pub phase: MovePhase,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum MovePhase {
    /// `to` is a learner.
    Learning,
    /// A decision needs a majority of `voters`, and a majority of them with `to` instead of `from`.
    Joint,
    /// `to` is in `voters`, and `from` is a learner.
    Leaving,
}

impl RegionDescriptor {
    /// Lists the voters, and then the other replica of a move.
    pub fn list_peers(&self) -> impl Iterator<Item = Peer> {
        let extra = self.replica_move.as_ref().map(|change| match change.phase {
            MovePhase::Learning | MovePhase::Joint => change.to,
            MovePhase::Leaving => change.from,
        });
        self.voters.iter().copied().chain(extra)
    }

    pub fn find_peer(&self, store: NodeId) -> Option<Peer> {
        self.list_peers().find(|peer| peer.store == store)
    }

    pub fn find_store(&self, replica: ReplicaId) -> Option<NodeId> {
        self.list_peers().find(|peer| peer.replica == replica).map(|peer| peer.store)
    }

    pub fn has_voter(&self, replica: ReplicaId) -> bool {
        self.voters.iter().any(|voter| voter.replica == replica)
    }

    pub fn is_joint(&self) -> bool {
        self.replica_move.as_ref().is_some_and(|change| change.phase == MovePhase::Joint)
    }

    /// Returns whether the stores for which `is_live` holds have a majority, in both halves of a joint
    /// configuration.
    pub fn has_majority(&self, is_live: impl Fn(NodeId) -> bool) -> bool {
        let joint_move = self.replica_move.as_deref().filter(|_| self.is_joint());
        [None, joint_move].into_iter().all(|change| {
            let voters = (self.voters.iter())
                .map(|voter| change.filter(|it| it.from == *voter).map_or(*voter, |it| it.to));
            2 * voters.filter(|voter| is_live(voter.store)).count() > self.voters.len()
        })
    }

    /// Returns whether `replica` is a voter, in either half of a joint configuration.
    pub fn can_lead(&self, replica: ReplicaId) -> bool {
        self.has_voter(replica) || (self.is_joint() && self.find_store(replica).is_some())
    }
}

/// What the placement service asks a region's leader to do. The leader ignores a command that it
/// cannot start: the service learns every result from the descriptors that replicas report.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionCommand {
    pub region: RegionId,
    /// The command applies only in this epoch.
    pub epoch: Epoch,
    pub action: RegionAction,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RegionAction {
    /// The keys from `key` on become the region `child`, on the same stores. No other command, for
    /// any region or epoch, may ever name the same `child`.
    Split { key: Key, child: RegionId },
    /// Absorbs the region on the right, which must be on the same stores. A merge that is rolled
    /// back raises only the epoch of `source`.
    Merge { source: Box<RegionDescriptor> },
    /// The leader takes the move through all its phases, each in its own epoch.
    Move { from: NodeId, to: NodeId },
    /// Ends a move that is still in its learning phase.
    CancelMove,
    /// Makes this voter the first, and so transfers leadership to it.
    PreferLeader(NodeId),
    /// For a surviving replica, which need not lead: its data in the range of `descriptor` becomes that
    /// region without a majority. The gap that ends at `gap_ts` has been recorded.
    Recover { descriptor: Box<RegionDescriptor>, gap_ts: Timestamp },
    /// From version 7 on. For the target store of a `Move` at this epoch: its learner may take the data from the
    /// replica that it replaces.
    AnnounceMove,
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
