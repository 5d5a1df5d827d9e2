//! The addresses of the other nodes, as far as this node knows them.

use tokio::sync::{Notify, watch};
use torpor_proto::NodeId;
use torpor_proto::placement::Topology;

pub struct TopologyCache {
    topology: watch::Sender<Topology>,
    refresh_requested: Notify,
}

impl TopologyCache {
    pub fn new(topology: Topology) -> Self {
        Self { topology: watch::Sender::new(topology), refresh_requested: Notify::new() }
    }

    pub fn get_topology(&self) -> Topology {
        self.topology.borrow().clone()
    }

    pub fn find_peer_address(&self, node: NodeId) -> Option<String> {
        let topology = self.topology.borrow();
        let index = topology.nodes.binary_search_by_key(&node, |info| info.id).ok()?;
        Some(topology.nodes[index].addresses.peer.clone())
    }

    /// Forgets nothing that `update` lacks, since a placement member's answer can be stale.
    pub fn merge_topology(&self, update: &Topology) {
        self.topology.send_if_modified(|topology| {
            let mut is_modified = update.region_count > topology.region_count;
            topology.region_count = topology.region_count.max(update.region_count);
            for info in &update.nodes {
                match topology.nodes.binary_search_by_key(&info.id, |known| known.id) {
                    Ok(index) if topology.nodes[index] == *info => continue,
                    Ok(index) => topology.nodes[index] = info.clone(),
                    Err(index) => topology.nodes.insert(index, info.clone()),
                }
                is_modified = true;
            }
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

    pub async fn wait_for_refresh_request(&self) {
        self.refresh_requested.notified().await;
    }
}
