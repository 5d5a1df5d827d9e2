//! How a node or a client follows a [`Topology`] through answers that can be stale.

use crate::NodeId;
use crate::placement::{NodeInfo, NodeRole, Topology};

impl Topology {
    pub fn find_node(&self, node: NodeId) -> Option<&NodeInfo> {
        let index = self.nodes.binary_search_by_key(&node, |info| info.id).ok()?;
        Some(&self.nodes[index])
    }

    pub fn list_nodes(&self, role: NodeRole) -> impl Iterator<Item = &NodeInfo> {
        self.nodes.iter().filter(move |info| info.role == role)
    }

    /// Lists the stores in the zone of `node`, in ascending order.
    pub fn list_zone_stores(&self, node: NodeId) -> Vec<NodeId> {
        let zone = self.find_node(node).map(|info| &info.zone);
        let stores = self.list_nodes(NodeRole::Store).filter(|info| Some(&info.zone) == zone);
        stores.map(|info| info.id).collect()
    }

    /// A node above the highest listed ID may be removed too, or newer than this topology.
    pub fn is_removed(&self, node: NodeId) -> bool {
        self.nodes.last().is_some_and(|last| node < last.id) && self.find_node(node).is_none()
    }

    /// Returns the nodes that either lists and neither has removed, with the addresses of `update`.
    pub fn merge(&self, update: &Self) -> Self {
        let highest_id = update.nodes.last().map(|info| info.id);
        let listed = update.nodes.iter().filter(|info| !self.is_removed(info.id));
        let newer = self.nodes.iter().filter(|info| Some(info.id) > highest_id);
        let region_count = Some(update.region_count).filter(|count| *count > 0);
        Self {
            cluster: self.cluster,
            nodes: listed.chain(newer).cloned().collect(),
            region_count: region_count.unwrap_or(self.region_count),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ClusterId;

    fn create_topology(ids: &[u32]) -> Topology {
        let create_node = |&id| NodeInfo {
            id: NodeId(id),
            role: NodeRole::Store,
            zone: "a".into(),
            addresses: Default::default(),
        };
        let nodes = ids.iter().map(create_node).collect();
        Topology { cluster: ClusterId(1), nodes, region_count: 1 }
    }

    #[test]
    fn stale_topology_neither_drops_new_nodes_nor_restores_removed_ones() {
        let (old, new) = (create_topology(&[1, 2, 3, 4]), create_topology(&[1, 3, 5, 6]));
        assert_eq!(old.merge(&new), new);
        assert_eq!(new.merge(&old), new);
    }
}
