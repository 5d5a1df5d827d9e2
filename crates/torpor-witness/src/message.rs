//! The one message that witnesses exchange.

use serde::{Deserialize, Serialize};
use torpor_proto::NodeId;
use torpor_proto::raft::LogPosition;

use crate::observation::Observation;
use crate::reporter::Report;
use crate::{Incarnation, Stamp};

/// Serves as a request, an answer and a heartbeat. The sender's own stamp is on the frame.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Message {
    /// Where some of the sender's earlier incarnations ended.
    pub ends: Vec<Stamp>,
    /// The newest stamp of the receiver that the sender remembers.
    pub remembered: Option<Stamp>,
    /// The incarnation that this answers. It proves that `remembered` was read after that start.
    pub answered_incarnation: Option<Incarnation>,
    pub is_request: bool,
    pub relay: Option<Relay>,
    pub body: Body,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) enum Body {
    #[default]
    Empty,
    Report(Report),
    /// A placement member has received a store's report.
    Confirmation,
    /// A member answers once it has synced these stamps and that of the sender.
    Positions(CertificationId, Vec<Observation>),
    PositionsLogged(CertificationId),
    /// The receiver returns those of its own observations that contradict these.
    Query(Vec<Observation>),
    Observations(Vec<Observation>),
    /// In an answer: every store that the sender knows of. A store that may have forgotten stamps of
    /// another store omits it there.
    Stores(Vec<NodeId>),
    /// The receiver answers once it has synced the sender's stamp.
    MemberPosition {
        end: MemberLogEnd,
        /// The receiver also passes the request on.
        needs_relays: bool,
    },
    MemberPositionLogged(MemberLogEnd),
    /// Tells the placement leader that enough witnesses have answered the sender.
    MemberPositionCertified(LogPosition),
}

/// States that `member` has synced its Raft log up to `position`, which `leader` waits for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct MemberLogEnd {
    pub member: NodeId,
    pub leader: NodeId,
    pub position: LogPosition,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct CertificationId {
    pub incarnation: Incarnation,
    pub number: u64,
}

/// The nodes that forward a message, in order. It is empty for a direct message.
pub(crate) type Route = Vec<NodeId>;

/// Carries a message between two nodes that do not reach each other.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Relay {
    pub origin: NodeId,
    pub origin_stamp: Stamp,
    /// Leads from the receiver of this frame back to `origin`.
    pub return_route: Route,
    /// The nodes after the receiver of this frame, up to and including the destination.
    pub remaining_nodes: Vec<NodeId>,
}

impl Relay {
    /// Returns the node to which `receiver` forwards the message, unless it is the destination.
    pub fn take_next_hop(&mut self, receiver: NodeId) -> Option<NodeId> {
        (!self.remaining_nodes.is_empty()).then(|| {
            self.return_route.insert(0, receiver);
            self.remaining_nodes.remove(0)
        })
    }

    /// Replaces the last hop, to `destination`, by `route` unless that forms a loop. Returns the next hop.
    pub fn try_extend_route(&mut self, route: &[NodeId], destination: NodeId) -> Option<NodeId> {
        let is_visited = |node: &NodeId| *node == self.origin || self.return_route.contains(node);
        let (next_hop, later_relays) = route.split_first()?;
        (self.remaining_nodes.is_empty() && !route.iter().any(is_visited)).then(|| {
            self.remaining_nodes = [later_relays, &[destination]].concat();
            *next_hop
        })
    }
}
