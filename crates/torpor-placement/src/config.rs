//! The settings of a placement member.

use std::time::Duration;

use torpor_proto::placement::NodeInfo;
use torpor_proto::{ClusterId, NodeId, ReplicaId};

/// The node IDs of the three members. Stores get the IDs that follow.
pub const MEMBER_IDS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

#[derive(Clone, Debug)]
pub struct MemberConfig {
    pub cluster: ClusterId,
    /// In the order of [`MEMBER_IDS`].
    pub members: [NodeInfo; 3],
    pub id: NodeId,
    /// Different at every start of this member.
    pub incarnation: u64,
    /// Seeds the randomized election retries.
    pub seed: u64,
    pub tuning: Tuning,
}

/// Timeouts and bounds. None of them affects safety.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// The best-ranked follower campaigns when the leader has been silent for this long.
    pub election_timeout: Duration,
    /// The time that a follower allows a better-ranked one to win an election.
    pub rank_delay: Duration,
    /// A log whose syncs take longer than this is slow, and its member avoids leading.
    pub slow_sync_latency: Duration,
    /// How far the collection point trails the issued timestamps.
    pub decision_retention: Duration,
    /// A checkpoint starts when the log exceeds twice the size of the previous one by this much.
    pub checkpoint_log_bytes: usize,
    /// The bytes of applied entries that stay in memory for a member that is behind.
    pub log_tail_bytes: usize,
    /// The size of one chunk of a checkpoint, a snapshot or the staged split keys.
    pub chunk_bytes: usize,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            election_timeout: Duration::from_millis(350),
            rank_delay: Duration::from_millis(100),
            slow_sync_latency: Duration::from_millis(300),
            decision_retention: Duration::from_secs(10),
            checkpoint_log_bytes: 8 << 20,
            log_tail_bytes: 32 << 20,
            chunk_bytes: 256 << 10,
        }
    }
}

/// Returns the two members other than `member`.
pub(crate) fn get_peer_ids(member: NodeId) -> [NodeId; 2] {
    [NodeId(member.0 % 3 + 1), NodeId((member.0 + 1) % 3 + 1)]
}

pub(crate) fn to_replica_id(member: NodeId) -> ReplicaId {
    ReplicaId(member.0)
}

pub(crate) fn get_configuration() -> torpor_raft::Configuration {
    torpor_raft::Configuration::from_voters(MEMBER_IDS.map(to_replica_id))
}
