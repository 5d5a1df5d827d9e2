//! What a process knows of the cluster's nodes while it admits one frame.

use torpor_node::TopologyView;
use torpor_proto::NodeId;

use super::process::Role;

impl TopologyView for Role {
    fn is_removed(&self, node: NodeId) -> bool {
        self.check_topology(|topology| topology.is_removed(node))
    }

    fn is_unknown(&self, node: NodeId) -> bool {
        self.check_topology(|it| it.find_node(node).is_none() && !it.is_removed(node))
    }

    fn record_contact(&mut self, peer: NodeId) {
        if let Self::Store(driver) = self {
            driver.record_contact(peer);
        }
    }

    fn request_refresh(&mut self) {
        if let Self::Store(driver) = self {
            driver.refresh_topology();
        }
    }
}

impl Role {
    /// Only a node that serves consults its topology.
    fn check_topology(
        &self,
        check: impl FnOnce(&torpor_proto::placement::Topology) -> bool,
    ) -> bool {
        match self {
            Self::Store(driver) => check(&driver.gateway.get_router().get_topology()),
            Self::Member(driver) => check(&driver.topology),
            _ => false,
        }
    }
}
