//! The protocol that creates a cluster and joins nodes to it.
//!
//! It runs over the client addresses, since a node has no peer connections until it has an ID.

pub mod client;
pub mod disaster;
mod divergence;
pub mod init;
pub mod join;
pub mod membership;
pub mod restore;
mod retirement;
pub mod service;

use serde::{Deserialize, Serialize};
use torpor_proto::placement::{
    NodeAddresses, NodeInfo, NodeRole, PlacementRequest, PlacementResponse,
};
use torpor_proto::version::{Version, VersionRange};
use torpor_proto::{ClusterId, Error, NodeId};

use self::disaster::{RecoveryRequest, RecoveryResponse};
use self::restore::StartupState;

/// The cluster ID and the members of a new placement group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoundingPlan {
    pub cluster: ClusterId,
    pub members: [FoundingMember; 3],
    /// The highest that all members support.
    #[serde(default)]
    pub version: Version,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoundingMember {
    /// Names the one data directory that may become this member.
    pub token: u64,
    pub info: NodeInfo,
}

impl FoundingPlan {
    fn find_member(&self, token: u64) -> Option<NodeId> {
        self.members.iter().find(|member| member.token == token).map(|member| member.info.id)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BootstrapRequest {
    /// Any node answers it, in any phase. Gives `Description`.
    Describe,
    /// A blank placement member adopts the plan. Gives `Plan`, with the plan that the member has.
    Found(Box<FoundingPlan>),
    /// Gives `Placement`. A node of another cluster refuses it.
    Placement { cluster: ClusterId, request: PlacementRequest },
    /// Gives `Recovery`.
    Recover(RecoveryRequest),
    /// Gives `Startup`. Needs version 7.
    DescribeStartup(ClusterId),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum BootstrapResponse {
    Description(NodeDescription),
    Plan(FoundingPlan),
    Placement(PlacementResponse),
    Recovery(RecoveryResponse),
    Startup(StartupState),
}

pub type BootstrapReply = Result<BootstrapResponse, Error>;

#[derive(Debug, Serialize, Deserialize)]
pub struct NodeDescription {
    pub role: NodeRole,
    pub zone: String,
    pub addresses: NodeAddresses,
    pub token: u64,
    pub cluster: Option<ClusterId>,
    /// The `cluster_id` setting, which outlasts a lost or unmounted data directory.
    pub configured_cluster: Option<ClusterId>,
    pub plan: Option<FoundingPlan>,
    /// Why the node does not serve, unless it does.
    pub unavailable_reason: Option<String>,
    /// The node knows that the cluster's regions have been created.
    pub has_regions: bool,
    pub versions: VersionRange,
}

impl NodeDescription {
    fn supports_restore(&self) -> bool {
        self.versions.max >= Version::V7
    }
}
