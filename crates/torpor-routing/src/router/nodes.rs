//! The cluster's nodes, with the distance and health of each.

use std::sync::{Arc, OnceLock};

use parking_lot::RwLock;
use torpor_proto::NodeId;
use torpor_proto::placement::{NodeRole, Topology};

use super::health::NodeHealth;

const CHUNK_LENGTH: usize = 64;
/// Node IDs count up from 1. Two that are 65,536 apart share an entry, which only costs tries.
const CHUNK_COUNT: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Distance {
    SameProcess,
    SameZone,
    OtherZone,
}

/// Where the router runs.
pub struct Location {
    pub zone: Option<String>,
    pub store: Option<NodeId>,
}

#[derive(Default)]
struct NodeEntry {
    /// Set once the topology lists the node.
    distance: OnceLock<Distance>,
    health: NodeHealth,
}

/// A node's entry is read without a lock, since every request of every thread reads several.
pub(super) struct NodeTable {
    location: Location,
    topology: RwLock<Arc<Topology>>,
    chunks: Box<[OnceLock<Box<[NodeEntry]>>]>,
}

impl NodeTable {
    pub fn new(topology: Topology, location: Location) -> Self {
        let chunks = (0..CHUNK_COUNT).map(|_| OnceLock::new()).collect();
        let table = Self { location, topology: RwLock::new(Arc::new(topology.clone())), chunks };
        table.merge_topology(&topology, |_| {});
        table
    }

    pub fn get_topology(&self) -> Arc<Topology> {
        self.topology.read().clone()
    }

    /// A client adopts the topology of a member with a leader if that undoes a removal or a join, as a
    /// rollback of every node does. If the member has only been late, a later update repeats the change.
    /// A store's own state is rolled back with the cluster's. Returns whether it has adopted `current`.
    pub fn adopt_rollback(&self, current: &Topology) -> bool {
        let mut topology = self.topology.write();
        let get_last_id = |topology: &Topology| topology.nodes.last().map(|node| node.id);
        let is_rolled_back = !self.is_in_store()
            && (get_last_id(current) < get_last_id(&topology)
                || current.nodes.iter().any(|node| topology.is_removed(node.id)));
        if is_rolled_back {
            *topology =
                Arc::new(Topology { region_count: topology.region_count, ..current.clone() });
        }
        is_rolled_back
    }

    /// Calls `publish` with the result, in the order of the merges.
    pub fn merge_topology(&self, update: &Topology, publish: impl FnOnce(&Topology)) {
        let mut topology = self.topology.write();
        *topology = Arc::new(topology.merge(update));
        publish(&topology);
        for node in &topology.nodes {
            self.get_entry(node.id).distance.get_or_init(|| {
                if Some(node.id) == self.location.store {
                    Distance::SameProcess
                } else if Some(&node.zone) == self.location.zone.as_ref() {
                    Distance::SameZone
                } else {
                    Distance::OtherZone
                }
            });
        }
    }

    /// Lists the nodes with `role`, starting at an index derived from `random`.
    pub fn list_nodes(&self, role: NodeRole, random: u64) -> Vec<NodeId> {
        let topology = self.topology.read();
        let nodes = topology.nodes.iter().filter(|node| node.role == role).map(|node| node.id);
        rotate_nodes(&Vec::from_iter(nodes), random).collect()
    }

    pub fn contains_node(&self, node: NodeId) -> bool {
        self.get_entry(node).distance.get().is_some()
    }

    pub fn get_distance(&self, node: NodeId) -> Distance {
        self.get_entry(node).distance.get().copied().unwrap_or(Distance::OtherZone)
    }

    pub fn get_health(&self, node: NodeId) -> &NodeHealth {
        &self.get_entry(node).health
    }

    /// Returns the other store that answered most recently.
    pub fn find_answering_store(&self) -> Option<NodeId> {
        let stores = self.list_nodes(NodeRole::Store, 0).into_iter();
        let stores = stores.filter(|store| Some(*store) != self.location.store);
        let replies = stores.filter_map(|id| Some((self.get_health(id).get_reply_time()?, id)));
        replies.max().map(|(_, store)| store)
    }

    pub fn is_in_store(&self) -> bool {
        self.location.store.is_some()
    }

    /// Returns a store that can forward to `node`: the one that did so last, or else one of
    /// `neighbors`, or else any store, usually the one that answered last.
    pub fn choose_proxy(&self, node: NodeId, neighbors: &[NodeId], random: u64) -> Option<NodeId> {
        let topology = self.get_topology();
        let is_usable = |proxy: &NodeId| {
            let index = topology.nodes.binary_search_by_key(proxy, |other| other.id);
            *proxy != node
                && index.is_ok_and(|index| topology.nodes[index].role == NodeRole::Store)
                && self.get_distance(*proxy) != Distance::SameProcess
                && !self.get_health(*proxy).direct.is_suspected()
        };
        let last_proxy = self.get_health(node).get_proxy();
        let proxy = last_proxy.into_iter().chain(rotate_nodes(neighbors, random)).find(is_usable);
        // The store that answered last can itself be cut from `node`, so it is not always chosen.
        let proxy = proxy.or_else(|| {
            self.find_answering_store().filter(|store| random >> 62 != 0 && is_usable(store))
        });
        proxy.or_else(|| self.list_nodes(NodeRole::Store, random).into_iter().find(is_usable))
    }

    fn get_entry(&self, node: NodeId) -> &NodeEntry {
        let index = node.0 as usize;
        let create_chunk = || (0..CHUNK_LENGTH).map(|_| NodeEntry::default()).collect();
        let chunk = self.chunks[index / CHUNK_LENGTH % CHUNK_COUNT].get_or_init(create_chunk);
        &chunk[index % CHUNK_LENGTH]
    }
}

fn rotate_nodes(nodes: &[NodeId], random: u64) -> impl Iterator<Item = NodeId> {
    let (head, tail) = nodes.split_at((random % nodes.len().max(1) as u64) as usize);
    tail.iter().chain(head).copied()
}
