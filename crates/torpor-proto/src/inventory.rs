//! What a store contributes to the recovery of a placement service that has lost its majority.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::placement::CollectionPoint;
use crate::raft::LogPosition;
use crate::region::RegionDescriptor;
use crate::span_points::SpanPoints;
use crate::txn::AttemptId;
use crate::{Epoch, KeyRange, RegionId, Timestamp, TxnId};

/// The replicas of one store that survive a rollback, each with its epoch before it.
pub type KeptReplicas = BTreeMap<RegionId, Epoch>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    pub replicas: Vec<ReplicaInventory>,
    /// The commit decisions in the log entries that have not been applied.
    pub commits: Vec<(AttemptId, Timestamp)>,
    /// The highest timestamp that the store has received or stored.
    pub newest_ts: Timestamp,
    /// The highest ID of a region that the store holds or has held.
    pub last_region_id: RegionId,
    pub collection_point: CollectionPoint,
    pub span_points: SpanPoints,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaInventory {
    /// Applied, and so committed.
    pub descriptor: RegionDescriptor,
    pub log_end: LogPosition,
    /// A snapshot may have left versions that the log lacks. Only a stopped store reports this.
    pub has_unlogged_versions: bool,
    /// Its descriptor, log and locks are valid, but it lacks data.
    pub is_log_only: bool,
    pub size_bytes: u64,
    /// The locks at `log_end` that write.
    pub locks: Vec<LockInventory>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockInventory {
    pub attempt: AttemptId,
    pub txn: TxnId,
    pub min_commit_ts: Timestamp,
    /// From the lock's first written key through its last.
    pub range: KeyRange,
}

impl Inventory {
    pub fn merge(&mut self, other: Self) {
        self.replicas.extend(other.replicas);
        self.commits.extend(other.commits);
        self.newest_ts = self.newest_ts.max(other.newest_ts);
        self.last_region_id = self.last_region_id.max(other.last_region_id);
        self.collection_point = self.collection_point.merge(other.collection_point);
        self.span_points = self.span_points.merge(&other.span_points);
    }
}
