//! The envelope of a message that passes through other nodes.
//!
//! The sender names the nodes on the way, so no message travels in a cycle, and the answer takes the same
//! nodes back. The destination checks the origin's stamp and fence, as it does for a frame.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::NodeId;
use crate::message::{Lane, NodeMessage};
use crate::placement::{FromPlacement, ToPlacement};
use crate::stamp::Stamp;

/// The nodes that forward a message, in order. It is empty for a direct message.
pub type Route = SmallVec<[NodeId; 4]>;

/// The node that has created a message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub node: NodeId,
    /// That of the frame in which the message has left `node`.
    pub stamp: Stamp,
    /// Leads back to `node`.
    pub return_route: Route,
}

impl Origin {
    pub fn from_frame(node: NodeId, stamp: Stamp) -> Self {
        Self { node, stamp, return_route: Route::new() }
    }
}

/// The messages that may be routed. A check may not, since it measures a direct link.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RoutedPayload {
    Witness(Bytes),
    /// A store that is the destination passes it on to the member that it uses itself.
    ToPlacement(ToPlacement),
    FromPlacement(FromPlacement),
}

impl From<RoutedPayload> for NodeMessage {
    fn from(payload: RoutedPayload) -> Self {
        match payload {
            RoutedPayload::Witness(payload) => Self::Witness(payload),
            RoutedPayload::ToPlacement(message) => Self::ToPlacement(message),
            RoutedPayload::FromPlacement(message) => Self::FromPlacement(message),
        }
    }
}

impl RoutedPayload {
    /// Returns the first node on the way to `destination`, and the message for that node.
    pub fn address_through(self, route: &[NodeId], destination: NodeId) -> (NodeId, NodeMessage) {
        let Some((&first_node, later_nodes)) = route.split_first() else {
            return (destination, self.into());
        };
        let remaining_nodes = later_nodes.iter().copied().chain([destination]).collect();
        (first_node, Routed { remaining_nodes, ..Routed::new(self) }.into())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Routed {
    /// `None` in the first frame, whose sender is the origin.
    pub origin: Option<Origin>,
    /// The nodes after the receiver of this frame, up to and including the destination.
    pub remaining_nodes: Route,
    pub payload: RoutedPayload,
}

impl From<Routed> for NodeMessage {
    fn from(routed: Routed) -> Self {
        Self::Routed(Box::new(routed))
    }
}

impl Routed {
    /// The receiver of the frame is the destination.
    pub fn new(payload: RoutedPayload) -> Self {
        Self { origin: None, remaining_nodes: Route::new(), payload }
    }

    /// Returns a message that `relay` sends on behalf of `origin`, to a destination of its own choice.
    pub fn from_relay(relay: NodeId, mut origin: Origin, payload: RoutedPayload) -> Self {
        origin.return_route.insert(0, relay);
        Self { origin: Some(origin), ..Self::new(payload) }
    }

    pub fn get_lane(&self) -> Lane {
        match &self.payload {
            RoutedPayload::ToPlacement(message) => message.get_lane(),
            RoutedPayload::FromPlacement(message) => message.get_lane(),
            _ => Lane::Interactive,
        }
    }

    /// Records the arrival in a frame of `from` with `stamp`. Returns the node to which `receiver` forwards
    /// the message, unless it is the destination.
    pub fn take_next_hop(
        &mut self,
        receiver: NodeId,
        from: NodeId,
        stamp: Stamp,
    ) -> Option<NodeId> {
        let origin = self.origin.get_or_insert_with(|| Origin::from_frame(from, stamp));
        (!self.remaining_nodes.is_empty()).then(|| {
            origin.return_route.insert(0, receiver);
            self.remaining_nodes.remove(0)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::stamp::{Incarnation, SyncPosition};

    fn create_stamp(node: NodeId) -> Stamp {
        let incarnation = Incarnation { counter: 1, random_id: node.0.into() };
        Stamp { incarnation, position: SyncPosition(1) }
    }

    #[test]
    fn destination_gets_the_stamp_of_the_origin_and_the_reversed_route() {
        let [origin, first, second, destination] = [4, 5, 6, 1].map(NodeId);
        let payload = RoutedPayload::Witness(Bytes::new());
        let (to, NodeMessage::Routed(mut routed)) =
            payload.address_through(&[first, second], destination)
        else {
            panic!("the message has no envelope");
        };
        assert_eq!(to, first);
        assert_eq!(routed.take_next_hop(first, origin, create_stamp(origin)), Some(second));
        assert_eq!(routed.take_next_hop(second, first, create_stamp(first)), Some(destination));
        assert_eq!(routed.take_next_hop(destination, second, create_stamp(second)), None);
        let (stamp, return_route) = (create_stamp(origin), Route::from_slice(&[second, first]));
        assert_eq!(routed.origin, Some(Origin { node: origin, stamp, return_route }));
    }
}
