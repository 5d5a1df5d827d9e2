//! Which nodes have started from a recent copy of their disk, and which have stopped because of that.

use torpor_proto::NodeId;
use torpor_witness::StaleReason;

use crate::node_set::NodeSet;
use crate::time::VirtualTime;

#[derive(Default)]
pub(crate) struct RestoreRecord {
    pub restored_nodes: NodeSet,
    pub stopped_nodes: NodeSet,
    pub last_time: Option<VirtualTime>,
}

impl RestoreRecord {
    /// Returns whether a restore explains that `node` has stopped with `reason`, and records it if so.
    pub fn record_stop(&mut self, node: NodeId, reason: StaleReason) -> bool {
        let is_explained = match reason {
            StaleReason::Superseded { peer } => self.restored_nodes.contains(peer),
            StaleReason::Diverged { .. } => false,
            _ => self.restored_nodes.contains(node),
        };
        if is_explained {
            self.stopped_nodes = self.stopped_nodes | node;
        }
        self.stopped_nodes.contains(node)
    }
}
