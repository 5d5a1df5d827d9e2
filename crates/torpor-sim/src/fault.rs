//! The faults that a script or a schedule can inject.

use std::fmt;
use std::time::Duration;

use torpor_proto::NodeId;
use torpor_proto::message::NodeMessage;

use crate::node_set::NodeSet;

/// Identifies an injected fault until it is repaired.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FaultId(pub(crate) u32);

/// A fault lasts until it is repaired. Faults may overlap.
#[derive(Clone, Debug, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Fault {
    /// Loses every message.
    CutLinks(Links),
    /// Holds the messages that the filter selects. The repair delivers them in order.
    HoldMessages(Links, MessageFilter),
    /// Delays every message by the same time.
    DelayLinks(Links, Duration),
    /// Loses some messages, and delays the others by up to `max_delay`.
    DegradeLinks {
        links: Links,
        loss_percent: u32,
        max_delay: Duration,
        is_reordering: bool,
    },
    /// Each connection on the links carries at most this rate, and queues the rest.
    LimitBandwidth {
        links: Links,
        bytes_per_second: u32,
    },
    PauseProcess(NodeId),
    PauseWorker {
        store: NodeId,
        worker_index: usize,
    },
    /// The repair restarts the node. A kill keeps the writes that reached the operating system, and
    /// resets the node's connections. A power loss loses or tears them, and resets nothing.
    Crash {
        node: NodeId,
        is_power_loss: bool,
    },
    /// Adds up to `max_latency` to every disk operation.
    SlowDisk {
        node: NodeId,
        max_latency: Duration,
    },
    HangDisk(NodeId),
    /// The engine reports that its write buffer is exhausted, as behind a flush that does not end.
    ExhaustWriteBuffer(NodeId),
    /// The store refuses new data.
    FillDisk(NodeId),
    /// The node hands over its leadership, as before a stop. The repair restarts it.
    HandOver(NodeId),
    /// Steps the wall clock. The repair steps it back.
    StepClock {
        node: NodeId,
        offset_ms: i64,
    },
}

impl Fault {
    pub(crate) fn get_links(&self) -> Option<Links> {
        match *self {
            Self::CutLinks(links)
            | Self::HoldMessages(links, _)
            | Self::DelayLinks(links, _)
            | Self::LimitBandwidth { links, .. }
            | Self::DegradeLinks { links, .. } => Some(links),
            _ => None,
        }
    }
}

/// The links from every node in `from` to every other node in `to`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Links {
    from: NodeSet,
    to: NodeSet,
    is_bidirectional: bool,
}

impl Links {
    pub fn one_way(from: impl Into<NodeSet>, to: impl Into<NodeSet>) -> Self {
        Self { from: from.into(), to: to.into(), is_bidirectional: false }
    }

    pub fn between(left: impl Into<NodeSet>, right: impl Into<NodeSet>) -> Self {
        Self { is_bidirectional: true, ..Self::one_way(left, right) }
    }

    /// Returns the links between `nodes` and all other nodes, clients included.
    pub fn around(nodes: impl Into<NodeSet>) -> Self {
        let nodes = nodes.into();
        Self::between(nodes, NodeSet::ALL - nodes)
    }

    /// Returns the nodes to which a link leads from `sender`.
    pub(crate) fn get_receivers(&self, sender: NodeId) -> NodeSet {
        let forward = if self.from.contains(sender) { self.to } else { NodeSet::EMPTY };
        let has_backward = self.is_bidirectional && self.to.contains(sender);
        (forward | if has_backward { self.from } else { NodeSet::EMPTY }) - sender
    }

    pub(crate) fn contains(&self, sender: NodeId, receiver: NodeId) -> bool {
        self.get_receivers(sender).contains(receiver)
    }
}

impl fmt::Debug for Links {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let arrow = if self.is_bidirectional { "<->" } else { "->" };
        write!(formatter, "{:?} {arrow} {:?}", self.from, self.to)
    }
}

#[derive(Clone, Copy)]
pub struct MessageFilter {
    /// Describes the selected messages in traces.
    pub name: &'static str,
    pub matches: fn(&NodeMessage) -> bool,
}

impl MessageFilter {
    /// A routed message counts as its payload at every hop.
    pub(crate) fn is_match(&self, message: &NodeMessage) -> bool {
        match message {
            NodeMessage::Routed(routed) => (self.matches)(&routed.payload.clone().into()),
            message => (self.matches)(message),
        }
    }
}

impl fmt::Debug for MessageFilter {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.name)
    }
}
