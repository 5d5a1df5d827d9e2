//! What a store tells an operator about itself. No answer needs a majority or the placement service.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::region::ResolvedBlocker;
use crate::{Key, LogIndex, RegionId, Timestamp};

/// The most spans in the answer to `GetRegionSpans`.
pub const MAX_REGION_SPANS: u64 = 1024;

/// The replica with the lowest resolved timestamp in one store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowestReplica {
    /// Zero if the replica has had none since it was created or its store started.
    pub resolved_ts: Timestamp,
    pub region: RegionId,
    /// `None` unless the replica is late.
    pub blocker: Option<ResolvedBlocker>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Inspection {
    /// Gives `Response::Report`.
    GetReport,
    /// Gives `Response::Activity`.
    GetActivity,
    /// Gives `Response::Slowest`. Like `GetReport`, it does not wait for a busy worker.
    GetSlowestReplica,
    /// Gives `PlacementResponse::Regions` with the descriptors of the local replicas that hold this
    /// key. Its cost follows the store's replica count.
    LocateKey(Key),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreActivity {
    /// For each kind of request, the count in each latency bucket since the store started.
    pub latency_counts: Vec<Vec<u64>>,
    /// The tries that are in no bucket, because they were refused or committed nothing.
    pub failure_count: u64,
    /// A bounded number of the awake leaders, starting with those that are being written.
    pub awake_leaders: Vec<AwakeLeader>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AwakeLeader {
    pub region: RegionId,
    pub start_key: Key,
    pub applied_index: LogIndex,
}

/// Consecutive regions, which end where the next span starts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionSpan {
    pub start_key: Key,
    pub region_count: u64,
}

/// The most keys in a list of [`ContendedKey`].
pub const MAX_CONTENDED_KEYS: usize = 10;
pub const CONTENTION_WINDOW: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContendedKey {
    pub key: Key,
    /// The requests that found the key in use or overwritten, in the last one to two
    /// [`CONTENTION_WINDOW`]s.
    pub conflict_count: u64,
}
