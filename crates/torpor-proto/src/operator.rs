//! What an operator asks of the placement service.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::disaster::{Gap, LostRegions, RecoveryStep};
use crate::placement::{NodeInfo, StoreReport};
use crate::region::RegionDescriptor;
use crate::version::{ClusterVersion, NodeVersion};
use crate::{Key, KeyRange, NodeId, Timestamp};

/// Every request is idempotent and answered at once by the leader. A client follows a change by
/// repeating its request until the [`Progress`] is complete, which also resumes it after a failover.
/// An unsafe request gives `InvalidArgument` with the reason, or `OutcomeUnknown` if its change may have begun.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OperatorRequest {
    /// Gives `Nodes`.
    ListNodes,
    /// Moves every replica off a store, and keeps it empty. Gives `Progress`.
    Drain(NodeId),
    /// Gives `Progress`, which is complete.
    UndoDrain(NodeId),
    /// Asks whether `nodes` can stop together, by evidence from after `request_ts`. Gives `StopCheck`
    /// or `Pending`.
    CheckStop { nodes: Vec<NodeId>, request_ts: Timestamp },
    /// Removes a store for good, and rebuilds its replicas in its zone. Gives `Progress`.
    Remove(NodeId),
    /// Makes the key a boundary that no automatic merge removes. Gives `Progress`.
    Split(Key),
    /// Merges the region that starts at the key into its left neighbor. Gives `Progress`.
    Merge(Key),
    /// Moves the replica that the key's region has in the zone of `to`. Gives `Progress`.
    Move { key: Key, to: NodeId },
    /// Makes `to` the preferred leader of the key's region. Gives `Progress`.
    TransferLeader { key: Key, to: NodeId },
    /// Applies the changes, of which there may be none, and gives `Settings`.
    UpdateSettings(Vec<Setting>),
    /// Gives a complete `Progress` with the key's region, from the leader's directory.
    Locate(Key),
    /// One step of the recovery from the permanent loss of these stores.
    Recover { lost: Vec<NodeId>, step: RecoveryStep },
    /// Gives `Gaps`, narrowed to these sorted, disjoint ranges. Any feed may ask about its own.
    ListGaps(Vec<KeyRange>),
    /// Asks whether an old copy of this node's data directory may be given up. Gives `StopCheck` or
    /// `Pending`.
    CheckRetirement(NodeId),
    /// Gives the `Boundary` to remove for a merge of the key's region. A repetition names no boundary
    /// outside the two regions that the first request for this key found.
    ChooseMergeBoundary(Key),
    /// Activates the highest version that every node supports. Gives `Progress`.
    FinalizeUpgrade,
}

impl OperatorRequest {
    /// Such a request can start an operation whenever it is accepted, which then outlasts its caller.
    pub fn is_region_change(&self) -> bool {
        matches!(
            self,
            Self::Split(_) | Self::Merge(_) | Self::Move { .. } | Self::TransferLeader { .. }
        )
    }
}

/// A command that a client carries out with ordinary reads and commits. It tells a node first, for the
/// audit log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BulkCommand {
    Backup,
    Restore,
    Import,
    Export(KeyRange),
    DeletePrefix(Key),
}

/// When an operator issued a request that changes the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestTime {
    /// The same in each repetition. It orders the requests about one subject.
    pub issued_ts: Timestamp,
    /// When the caller stops waiting for this repetition.
    pub deadline_ts: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OperatorResponse {
    Nodes(NodeList),
    Progress(Progress),
    /// The reasons not to stop the nodes. Without any, every Raft group keeps its majority.
    StopCheck(Vec<String>),
    Settings(ClusterSettings),
    LostRegions(LostRegions),
    Gaps(Vec<Gap>),
    /// The leader is collecting evidence, so the caller repeats the request.
    Pending,
    /// The request had no effect, since its [`RequestTime`] has expired or precedes this leader.
    Expired,
    Boundary(Key),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The replicas left on a store, or the steps left for a region. Zero means complete.
    pub remaining_count: u64,
    pub remaining_bytes: u64,
    /// Why nothing can advance at the moment.
    pub blocker: Option<String>,
    /// For a request about a key: the region that holds it now.
    pub region: Option<RegionDescriptor>,
    /// Set by a router that was to remove a boundary which did not exist.
    #[serde(skip)]
    pub is_boundary_absent: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeList {
    pub placement_leader: NodeId,
    /// Ascending by ID. A removed store is listed while a region still names it.
    pub nodes: Vec<NodeSummary>,
    /// The splits, merges, moves and leader changes in progress.
    pub operation_count: u64,
    pub version: ClusterVersion,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeSummary {
    pub info: NodeInfo,
    pub state: NodeState,
    /// `None` while the node is up. Otherwise, for how long this leader has not heard it.
    pub down_duration: Option<Duration>,
    /// That duration is too short for the node to count as down.
    pub is_unknown: bool,
    /// The node is up, but one of its disks does not answer.
    pub is_disk_stalled: bool,
    /// A store's latest report.
    pub report: Option<StoreReport>,
    pub replica_count: u64,
    pub preferred_leader_count: u64,
    pub size_bytes: u64,
    /// Log entries per second, over all its replicas.
    pub write_rate: u64,
    pub neighbor_count: u32,
    pub incoming_move_count: u32,
    pub outgoing_move_count: u32,
    /// `None` if this leader has not heard the node.
    pub version: Option<NodeVersion>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum NodeState {
    Active,
    Draining,
    Removed,
    /// A placement member that is catching up to replace another.
    Joining,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterSettings {
    /// The replicas of a store that has been down for this long are rebuilt in its zone.
    pub store_down_timeout: Duration,
    /// How far back past reads and feeds can start.
    pub history_retention: Duration,
    /// For how long a transaction can be retried with the same ID.
    pub retry_window: Duration,
    pub is_balancing_enabled: bool,
    pub is_merging_enabled: bool,
}

impl Default for ClusterSettings {
    fn default() -> Self {
        Self {
            store_down_timeout: Duration::from_secs(30 * 60),
            history_retention: Duration::from_secs(60 * 60),
            retry_window: Duration::from_secs(10 * 60),
            is_balancing_enabled: true,
            is_merging_enabled: true,
        }
    }
}

/// A new value for one field of [`ClusterSettings`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Setting {
    StoreDownTimeout(Duration),
    HistoryRetention(Duration),
    RetryWindow(Duration),
    Balancing(bool),
    Merging(bool),
}
