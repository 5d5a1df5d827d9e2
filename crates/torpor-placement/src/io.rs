//! The inputs and actions through which a driver runs a member.

use std::sync::Arc;

use bytes::Bytes;
use torpor_proto::NodeId;
use torpor_proto::message::{Lane, NodeMessage};
use torpor_proto::placement::{PlacementRequest, ToPlacement};
use torpor_proto::raft::LogPosition;
use torpor_proto::request::Reply;
use torpor_proto::routed::{Routed, RoutedPayload};
use torpor_proto::stamp::{CertificationResult, Incarnation, WitnessEpoch};
use torpor_proto::version::ClusterVersion;
use torpor_witness::{StoreRegistration, WitnessSets};

use crate::RouteRead;

/// The driver's handle for a request. The member replies to each token exactly once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Token(pub u64);

#[derive(Debug)]
pub enum Input {
    /// The answer passes through `relay`, as `message` has.
    FromStore { from: NodeId, relay: Option<NodeId>, message: ToPlacement },
    /// The content of a [`NodeMessage::Member`].
    FromMember { from: NodeId, payload: Bytes },
    /// Gives `Response::Placement`.
    Request { token: Token, request: PlacementRequest },
    /// Gives `Response::Timestamp`, issued after this input.
    GetTimestamp { token: Token },
    /// Every [`Action::AppendLog`] up to `sequence` is durable.
    LogSynced { sequence: u64 },
    /// The result of an [`Action::CertifyLog`] of `member` that names this member as the leader.
    LogCertified { member: NodeId, position: LogPosition, epoch: WitnessEpoch },
    /// Another result of this member's [`Action::CertifyLog`]: `member` has logged the witness sets of `epoch`.
    SetsLogged { member: NodeId, epoch: WitnessEpoch },
    /// Gives [`Action::StoreRegistered`], unless no leader answers in time.
    RegisterStore(StoreRegistration),
    /// The new log segment that [`Action::RequestCheckpoint`] asked for has been started.
    Checkpoint,
    /// No process listens at the address of this node.
    ConnectionRefused(NodeId),
    /// The process is about to stop. The member never campaigns again, and hands over leadership.
    HandOver,
}

impl Input {
    /// Converts an admitted message of node `from`. Returns `None` if it is not for a member.
    pub fn from_message(from: NodeId, message: NodeMessage) -> Option<Self> {
        Some(match message {
            NodeMessage::ToPlacement(message) => Self::FromStore { from, relay: None, message },
            NodeMessage::Member(payload) => Self::FromMember { from, payload },
            NodeMessage::Routed(routed) => match *routed {
                Routed {
                    origin: Some(origin),
                    payload: RoutedPayload::ToPlacement(message),
                    ..
                } => Self::FromStore {
                    from: origin.node,
                    relay: origin.return_route.first().copied(),
                    message,
                },
                _ => return None,
            },
            _ => return None,
        })
    }
}

#[derive(Debug)]
pub enum Action {
    /// The transport may lose, delay or reorder the message.
    Send { to: NodeId, lane: Lane, message: NodeMessage },
    /// Answers [`Input::Request`] or [`Input::GetTimestamp`].
    Reply { token: Token, reply: Reply },
    /// Answers [`Input::Request`] with the result of `read`. It can take milliseconds, so the driver
    /// executes it where no input waits for it.
    ReadRoutes { token: Token, read: Box<RouteRead> },
    /// Appends one record to the log, and syncs it. After a restart the driver passes the records
    /// to [`Recovery::replay`](crate::Recovery::replay) in order.
    AppendLog { sequence: u64, record: Vec<u8> },
    /// The driver has the witnesses log that this member has synced its Raft log up to `position`.
    CertifyLog { leader: NodeId, position: LogPosition },
    /// The driver passes this to the witness, which answers the store.
    StoreRegistered { store: NodeId, incarnation: Incarnation, result: CertificationResult },
    /// The driver passes these to the witness.
    PublishWitnesses(Arc<WitnessSets>),
    /// A message of `peer` contradicts a committed entry, and was dropped. The driver tells the witness.
    ReportDivergence { peer: NodeId },
    /// The driver starts a new log segment, which takes every later append, and then gives
    /// [`Input::Checkpoint`].
    RequestCheckpoint,
    /// The checkpoint is durable. The driver deletes the segments before the new one.
    CheckpointReady,
    /// [`Member::get_topology`](crate::Member::get_topology) may list other nodes or addresses.
    TopologyChanged,
    /// The driver makes this durable, and then records it in [`MemberConfig::version`](crate::MemberConfig).
    StoreVersion(ClusterVersion),
}
