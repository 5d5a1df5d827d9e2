//! Keeps a running store's view of the other nodes current.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use torpor_proto::NodeId;
use torpor_proto::placement::{NodeRole, PlacementResponse, Topology};
use torpor_routing::{Network, Router};
use torpor_store::ControlInput;

use super::Store;
use crate::bootstrap::join::create_join_request;
use crate::process::Process;

/// A failed dial or an unknown peer causes a refresh at once, so this only finds the changes that
/// have no effect on the store's connections, such as its own removal.
const IDLE_REFRESH_INTERVAL: Duration = Duration::from_secs(10);
/// A reply lists every node. In a large cluster the interval grows with their number, so that the
/// traffic of an idle store does not.
const REFRESH_INTERVAL_PER_NODE: Duration = Duration::from_millis(200);
const PLACEMENT_TIMEOUT: Duration = Duration::from_secs(5);

pub fn list_nearest_members(topology: &Topology, zone: &str) -> Vec<NodeId> {
    let mut members: Vec<_> = topology.list_nodes(NodeRole::Placement).collect();
    members.sort_by_key(|info| info.zone != zone);
    members.iter().map(|info| info.id).collect()
}

impl Store {
    /// Registers this store's current addresses, and fetches the others'.
    pub async fn refresh_topology(
        self: Arc<Self>,
        process: Arc<Process>,
        router: Router<impl Network>,
    ) {
        let (membership, mut is_registered) = (self.node.membership, false);
        loop {
            if !is_registered {
                let request = create_join_request(&process, None);
                match router.call_placement(request, PLACEMENT_TIMEOUT).await {
                    Ok(PlacementResponse::Removed(_)) => {
                        match process.stop_removed_node(membership).await {}
                    }
                    result => is_registered = result.is_ok(),
                }
            }
            if let Ok(topology) = router.fetch_topology(PLACEMENT_TIMEOUT).await {
                // A topology without this store is stale, or the store has been removed.
                is_registered &= topology.find_node(membership.node).is_some();
                router.merge_topology(&topology);
            }
            sleep(self.node.topology.get_fetch_interval()).await;
            if is_registered {
                let request = self.node.topology.wait_for_refresh_request();
                let node_count = router.get_topology().nodes.len() as u32;
                let interval = IDLE_REFRESH_INTERVAL.max(REFRESH_INTERVAL_PER_NODE * node_count);
                let _ = timeout(interval, request).await;
            }
        }
    }

    pub async fn identify_unknown_peers(self: Arc<Self>, router: Router<impl Network>) {
        let mut peers = self.node.topology.watch_unknown_peers();
        loop {
            peers.changed().await.expect("the node owns the sender");
            let peer = *peers.borrow_and_update();
            router.identify_peer(peer).await;
        }
    }

    pub async fn follow_placement_members(self: Arc<Self>, zone: String) {
        let mut members = self.config.placement_members.clone();
        let mut changes = self.node.topology.watch_changes();
        loop {
            let topology = changes.borrow_and_update().clone();
            let current_members = list_nearest_members(&topology, &zone);
            self.run_control([ControlInput::SetZoneStores(
                topology.list_zone_stores(self.config.store),
            )]);
            if current_members != members {
                members = current_members;
                tracing::info!(?members, "the placement members have changed");
                self.run_control([ControlInput::SetPlacementMembers(members.clone())]);
            }
            changes.changed().await.expect("the node owns the sender");
        }
    }
}
