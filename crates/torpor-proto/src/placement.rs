//! The protocols of the placement service.

use serde::{Deserialize, Serialize};

use crate::check::Health;
use crate::region::RegionDescriptor;
use crate::txn::AttemptId;
use crate::{ClusterId, Key, KeyRange, NodeId, Timestamp};

/// From a store's control to any placement member. A message can be sent again, to any member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToPlacement {
    /// Asks for `count` consecutive timestamps, all issued after this message was first sent.
    Timestamps { id: BatchId, count: u32 },
    /// `finalized` lists attempts whose every lock has been resolved through its region's log.
    Decisions { id: BatchId, requests: Vec<DecisionRequest>, finalized: Vec<AttemptId> },
    /// Sent to every member once a second.
    Report(StoreReport),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromPlacement {
    Timestamps {
        id: BatchId,
        first: Timestamp,
    },
    /// One decision for each request, in order.
    Decisions {
        id: BatchId,
        decisions: Vec<Decision>,
    },
}

/// Never reused by one store, also across restarts.
pub type BatchId = crate::message::QueryId;

/// The most timestamps, or decision requests, in one batch of a store.
pub const MAX_BATCH_LENGTH: u32 = 1 << 14;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DecisionRequest {
    pub attempt: AttemptId,
    pub intent: DecisionIntent,
}

/// The first `Commit` or `Abort` of an attempt wins, and every request returns the winner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DecisionIntent {
    Commit,
    Abort,
    Query,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Decision {
    Committed(Timestamp),
    Aborted,
    /// Answers only a query. `as_of` was issued after the query was sent, and the attempt can only
    /// commit above it.
    Undecided {
        as_of: Timestamp,
    },
    /// The attempt is below the collection point and has no record: it can no longer commit, and if
    /// it did commit, all of its locks have been resolved.
    Expired,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreReport {
    pub health: Health,
    pub replica_count: u64,
    pub leader_count: u64,
    pub awake_leader_count: u64,
    pub awake_replica_count: u64,
}

/// A request that any member answers, by itself or through the leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PlacementRequest {
    /// Answered from the member's own state, which can be stale.
    GetTopology,
    /// Returns up to `limit` consecutive regions that overlap `range`, the first one first.
    /// Answered from the member's own state, which can be stale.
    GetRoutes {
        range: KeyRange,
        limit: u32,
    },
    GetStatus,
    /// Registers a store, or updates its addresses. `token` is random and kept in the store's data
    /// directory, so a repeated request returns the same ID.
    Join {
        token: u64,
        zone: String,
        addresses: NodeAddresses,
    },
    /// Returns up to `limit` of the regions that were created on `store`, after the first `offset`.
    /// Gives `Unavailable` until the regions have been created.
    GetInitialRegions {
        store: NodeId,
        offset: u64,
        limit: u32,
    },
    /// Stages the strictly ascending split keys that follow the first `offset`, for `CreateRegions`.
    StageSplitKeys {
        offset: u64,
        keys: Vec<Key>,
    },
    /// Creates `split_key_count + 1` regions on the stores that have joined. It happens once.
    CreateRegions {
        split_key_count: u64,
    },
    /// Like `GetRoutes`, but returns the last regions that overlap `range`, still in ascending order.
    GetLastRoutes {
        range: KeyRange,
        limit: u32,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PlacementResponse {
    Topology(Topology),
    Regions(Vec<RegionDescriptor>),
    Status(ClusterStatus),
    Joined { cluster: ClusterId, store: NodeId },
    Done,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum NodeRole {
    Store,
    Placement,
}

/// Each is `host:port`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeAddresses {
    pub client: String,
    pub peer: String,
    pub http: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    pub id: NodeId,
    pub role: NodeRole,
    pub zone: String,
    pub addresses: NodeAddresses,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Topology {
    pub cluster: ClusterId,
    /// Ascending by ID.
    pub nodes: Vec<NodeInfo>,
    /// Zero until the regions have been created.
    pub region_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub cluster: ClusterId,
    pub placement_leader: Option<NodeId>,
    pub nodes: Vec<NodeStatus>,
    pub regions: RegionCounts,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub info: NodeInfo,
    pub is_up: bool,
    /// A store's latest report.
    pub report: Option<StoreReport>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionCounts {
    pub total: u64,
    /// Regions whose leader is awake on a live store.
    pub active: u64,
    /// Regions whose leader is hibernated on a live store.
    pub hibernated: u64,
    /// Regions with fewer than three voters on live stores.
    pub under_replicated: u64,
}
