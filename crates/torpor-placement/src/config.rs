//! The settings of a placement member.

use std::time::Duration;

use torpor_proto::placement::{NodeInfo, PLACEMENT_FRAME_COST};
use torpor_proto::version::LocalVersion;
use torpor_proto::{ClusterId, NodeId, ReplicaId};

/// The node IDs of the three founding members. Stores and later members get the IDs that follow.
pub const MEMBER_IDS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

#[derive(Clone, Debug)]
pub struct MemberConfig {
    /// An operator has attested this member's disk at one of its starts.
    pub is_attested: bool,
    pub cluster: ClusterId,
    /// The founding members in the order of [`MEMBER_IDS`], also after they have been replaced.
    pub members: [NodeInfo; 3],
    pub id: NodeId,
    /// Different at every start of this member.
    pub incarnation: u64,
    /// Seeds the randomized election retries.
    pub seed: u64,
    pub version: LocalVersion,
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
    /// How far the GC safe point trails the issued timestamps.
    pub decision_retention: Duration,
    /// A checkpoint starts when the log exceeds twice the size of the previous one by this much.
    pub checkpoint_log_bytes: usize,
    /// The bytes of applied entries that stay in memory for a member that is behind.
    pub log_tail_bytes: usize,
    /// The size of one chunk of a checkpoint, a snapshot or the staged split keys.
    pub chunk_bytes: usize,
    /// The least step of the GC safe point that stores get.
    pub collection_interval: Duration,
    /// The stores' setting of the same name.
    pub placement_frame_cost: Duration,
    pub scheduling: SchedulerTuning,
}

#[derive(Clone, Debug)]
pub struct SchedulerTuning {
    /// Two neighbors merge if their sum is at most this. Keep it well below the stores' split size.
    pub merge_bytes: u64,
    /// A region does not merge for this long after it has split or been busy.
    pub merge_delay: Duration,
    /// Balancing waits this long for an imbalance to pass, and leaves a region alone for this long
    /// after a split or a failed operation.
    pub settle_delay: Duration,
    /// A move whose learner has not caught up after this long is canceled. The region's next move
    /// gets twice as long.
    pub move_timeout: Duration,
    /// A store whose hot regions cost fewer microseconds of CPU time per second sheds none.
    pub min_hot_cost_rate: u32,
    /// Below this mean cost of a store, few messages would share a packet, and hot regions get no homes.
    pub min_home_cost_rate: u32,
    /// The most operations in progress in the cluster.
    pub max_operations: usize,
    /// No repair or drain starts a move that involves a store at this limit.
    pub repair_limit: MoveLimit,
    /// The same for balancing and merging, which must leave room for foreground traffic.
    pub balance_limit: MoveLimit,
}

/// A bound on the moves in progress in which one store takes part, as a voter or as the learner.
#[derive(Clone, Copy, Debug)]
pub struct MoveLimit {
    pub move_count: u32,
    pub size_bytes: u64,
}

impl SchedulerTuning {
    /// Returns the defaults for stores that split a region above `split_bytes`.
    pub fn from_split_bytes(split_bytes: u64) -> Self {
        Self { merge_bytes: split_bytes / 4, ..Self::default() }
    }
}

impl Default for SchedulerTuning {
    fn default() -> Self {
        Self {
            merge_bytes: 10_000_000,
            merge_delay: Duration::from_secs(5 * 60),
            settle_delay: Duration::from_secs(3),
            move_timeout: Duration::from_secs(10 * 60),
            min_hot_cost_rate: 40_000,
            min_home_cost_rate: 20_000,
            max_operations: 2048,
            repair_limit: MoveLimit { move_count: 256, size_bytes: 256 << 20 },
            balance_limit: MoveLimit { move_count: 48, size_bytes: 96 << 20 },
        }
    }
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            election_timeout: Duration::from_millis(300),
            rank_delay: Duration::from_millis(100),
            slow_sync_latency: Duration::from_millis(300),
            decision_retention: Duration::from_secs(10),
            checkpoint_log_bytes: 8 << 20,
            log_tail_bytes: 32 << 20,
            chunk_bytes: 256 << 10,
            collection_interval: Duration::from_secs(3),
            placement_frame_cost: PLACEMENT_FRAME_COST,
            scheduling: SchedulerTuning::default(),
        }
    }
}

pub(crate) fn to_replica_id(member: NodeId) -> ReplicaId {
    ReplicaId(member.0)
}
