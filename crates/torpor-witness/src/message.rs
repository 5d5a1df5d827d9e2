//! The one message that witnesses exchange.

use serde::{Deserialize, Serialize};
use torpor_proto::NodeId;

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
    /// The receiver returns those of its own observations that contradict these.
    Query(Vec<Observation>),
    Observations(Vec<Observation>),
}

/// Carries a message between a store and a placement member that do not reach each other.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Relay {
    /// The receiver forwards the message to this node.
    To(NodeId),
    /// The message has been forwarded from this node, whose frame had this stamp.
    From(NodeId, Stamp),
}
