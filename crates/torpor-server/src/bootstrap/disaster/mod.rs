//! The recovery of a placement service that has lost its majority permanently.
//!
//! It founds a new group, with the node IDs of the next generation, from a state that is rebuilt
//! from the stores and any surviving member. Like `init`, it runs over the client addresses.
//!
//! In a cluster that was restored from copies, it first *rolls back* the stores: each region continues
//! from its most recent replica, and the witnesses forget the abandoned history.

mod attestation;
mod calls;
mod driver;
mod excerpt_file;
mod loss_file;
mod majority;
mod missing_gaps;
mod service;
mod survey;
mod timeline_file;
mod timestamp_file;
mod unsealed_engine;

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_proto::inventory::{LossRecord, PlacementExcerpt};
use torpor_proto::placement::{NodeAddresses, NodeInfo, NodeRole, Topology};
use torpor_proto::version::{ClusterVersion, VersionRange};
use torpor_proto::{NodeId, Timestamp, TxnId};

pub use self::attestation::{Attestation, attest_zones, find_old_disks};
pub use self::driver::{PlacementRecovery, PlacementRecoveryOptions};
pub use self::excerpt_file::save_excerpts;
pub use self::loss_file::download_gaps;
pub use self::majority::MajorityLoss;
pub use self::missing_gaps::{download_missing_gaps, load_gaps};
pub use self::service::{CoreExport, OfflineNode, RecoveryState, handle_request};
pub use self::timeline_file::save_timelines;
pub use self::timestamp_file::save_timestamps;
pub use self::unsealed_engine::{compare_unsealed_engine, load_vote_floors, trust_engine};
use crate::data_directory::Membership;

/// The size of one part of an export or of a staged log.
const PAGE_BYTES: usize = 4 << 20;

/// Every request is idempotent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RecoveryRequest {
    /// Any node answers it, in any phase. Gives `Report`.
    Describe,
    /// Makes a store restart with this topology. It then accepts nothing from the previous members,
    /// and changes no replica until a new member answers. Gives `Done`.
    Fence { topology: Topology, awaits_rollback: bool },
    /// Durably updates a store's record, which its inventory returns. Gives `Done`.
    RecordLosses(LossRecord),
    /// Makes a store that awaits a rollback restart with only the staged replicas. Gives `Done`.
    RollBack { checksum: u32 },
    /// Gives a `Page` of a store's encoded inventory, or of a member's image. Offset 0 takes a new one.
    /// Each `reader` has its own, and a recovery passes `None`.
    Export { reader: Option<NodeId>, offset: usize },
    /// Searches a store's versions in `(from_ts, to_ts]`. Gives `Commits`.
    FindCommits { txns: BTreeSet<TxnId>, from_ts: Timestamp, to_ts: Timestamp },
    /// Replaces the encoded argument of `RollBack` or `Adopt` from `offset` on. Gives `Done`.
    Stage { offset: usize, bytes: Bytes },
    /// Makes a placement process restart as `successor`, with the staged records. Gives `Done`.
    Adopt { successor: Box<Successor>, checksum: u32 },
    /// Makes a member that waits for its witnesses serve. Gives `Done`.
    AttestDisk,
    /// Gives a store's saved `Excerpt`. Needs version 6.
    ReadExcerpt,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum RecoveryResponse {
    Report(Box<NodeReport>),
    /// `bytes` is empty at the end. `checksum` covers all pages.
    Page {
        bytes: Bytes,
        checksum: u32,
    },
    Commits(Vec<(TxnId, Timestamp)>),
    Done,
    Excerpt(PlacementExcerpt),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeReport {
    role: NodeRole,
    zone: String,
    addresses: NodeAddresses,
    token: u64,
    unix_ms: u64,
    membership: Option<Membership>,
    /// `None` until the node has replayed its log.
    topology: Option<Topology>,
    is_serving: bool,
    /// The node does not start without a recovery, or under its present ID.
    has_old_disk: bool,
    /// A witness has proven that, before the node served from this disk.
    is_disk_refused: bool,
    /// The node is a store that has received a timestamp within its leader timeout.
    has_timestamps: bool,
    supported_versions: VersionRange,
    stored_version: ClusterVersion,
}

/// What a store keeps from its latest `Fence`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    pub topology: Topology,
    /// The newest timestamp that the store had received, which a restart would forget.
    pub newest_ts: Timestamp,
    /// The store contacts no peer until its rollback, since it would find the restored ones stale.
    #[serde(default)]
    pub awaits_rollback: bool,
}

/// The identity of one member of the new group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Successor {
    /// Random, so it also tells two concurrent recoveries apart.
    pub token: u64,
    pub membership: Membership,
    pub founders: [NodeInfo; 3],
    pub topology: Topology,
    /// The highest that any node has stored. A survivor's state can have a lower one.
    #[serde(default)]
    pub version: ClusterVersion,
}
