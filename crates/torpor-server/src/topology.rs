//! The addresses of the other nodes, as far as this node knows them.

use std::time::Duration;

use tokio::sync::{Notify, watch};
use torpor_node::TopologyView;
use torpor_proto::NodeId;
use torpor_proto::placement::{NodeRole, Topology};

const MIN_FETCH_INTERVAL: Duration = Duration::from_millis(500);
/// A reply lists every node, and all nodes can ask at once. This limits them to 100 requests a second.
const FETCH_INTERVAL_PER_NODE: Duration = Duration::from_millis(10);

pub struct TopologyCache {
    topology: watch::Sender<Topology>,
    refresh_requested: Notify,
    /// The latest sender that is neither listed nor removed.
    unknown_peer: watch::Sender<NodeId>,
}

impl TopologyCache {
    pub fn new(topology: Topology) -> Self {
        Self {
            topology: watch::Sender::new(topology),
            refresh_requested: Notify::new(),
            unknown_peer: watch::Sender::default(),
        }
    }

    pub fn get_topology(&self) -> Topology {
        self.topology.borrow().clone()
    }

    pub fn count_nodes(&self) -> usize {
        self.topology.borrow().nodes.len()
    }

    /// Returns the least time between two requests of this node for the topology.
    pub fn get_fetch_interval(&self) -> Duration {
        MIN_FETCH_INTERVAL.max(FETCH_INTERVAL_PER_NODE * self.count_nodes() as u32)
    }

    pub fn find_peer_address(&self, node: NodeId) -> Option<String> {
        self.topology.borrow().find_node(node).map(|info| info.addresses.peer.clone())
    }

    pub fn find_role(&self, node: NodeId) -> Option<NodeRole> {
        self.topology.borrow().find_node(node).map(|info| info.role)
    }

    /// Returns false unless both nodes are listed.
    pub fn are_in_different_zones(&self, nodes: [NodeId; 2]) -> bool {
        let topology = self.topology.borrow();
        matches!(nodes.map(|node| topology.find_node(node)), [Some(a), Some(b)] if a.zone != b.zone)
    }

    pub fn is_removed(&self, node: NodeId) -> bool {
        self.topology.borrow().is_removed(node)
    }

    /// Returns whether `node` is neither listed nor removed.
    pub fn is_unknown(&self, node: NodeId) -> bool {
        let topology = self.topology.borrow();
        topology.find_node(node).is_none() && !topology.is_removed(node)
    }

    pub fn merge_topology(&self, update: &Topology) {
        self.topology.send_if_modified(|topology| {
            let merged = topology.merge(update);
            // The region count alone is not worth a write of the topology file.
            let is_modified = merged.nodes != topology.nodes
                || (topology.region_count == 0 && merged.region_count > 0);
            *topology = merged;
            is_modified
        });
    }

    pub fn watch_changes(&self) -> watch::Receiver<Topology> {
        self.topology.subscribe()
    }

    /// Reports that a node's address is unknown or does not answer.
    pub fn request_refresh(&self) {
        self.refresh_requested.notify_one();
    }

    pub fn watch_unknown_peers(&self) -> watch::Receiver<NodeId> {
        self.unknown_peer.subscribe()
    }

    pub async fn wait_for_refresh_request(&self) {
        self.refresh_requested.notified().await;
    }
}

impl TopologyView for &TopologyCache {
    fn is_removed(&self, node: NodeId) -> bool {
        TopologyCache::is_removed(self, node)
    }

    fn is_unknown(&self, node: NodeId) -> bool {
        TopologyCache::is_unknown(self, node)
    }

    fn record_contact(&mut self, peer: NodeId) {
        if TopologyCache::is_unknown(self, peer) {
            self.unknown_peer.send_replace(peer);
        }
    }

    fn request_refresh(&mut self) {
        TopologyCache::request_refresh(self)
    }
}
