//! Asks the endpoints for the topology again, once no known node answers for it.
//!
//! A link expects one node ID at one address, so it cannot reach a node that has replaced its own.

use std::time::{Duration, Instant};

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;
use torpor_proto::placement::{PlacementRequest, Topology};
use torpor_proto::{ClusterId, NodeId};

use super::discovery::{discover_cluster, request_topology};
use crate::ClientConfig;

/// The duration of an outage before the first discovery, and the time between two.
const DISCOVERY_DELAY: Duration = Duration::from_secs(2);

pub struct Rediscovery {
    config: ClientConfig,
    outage: Mutex<Option<Outage>>,
}

struct Outage {
    next_discovery_time: Instant,
    task: Option<AbortOnDropHandle<Option<Topology>>>,
}

impl Rediscovery {
    /// Only a node of `cluster` can answer, even if its address has passed to another cluster.
    pub fn new(config: &ClientConfig, cluster: ClusterId) -> Self {
        let config = ClientConfig { cluster_id: Some(cluster), ..config.clone() };
        Self { config, outage: Mutex::default() }
    }

    pub fn end_outage(&self) {
        *self.outage.lock() = None;
    }

    /// Returns the result of a discovery that an earlier failure of this outage has started. A node
    /// up to `last_node` could bring outdated addresses back, so it counts only if it is current.
    pub fn handle_failure(&self, runtime: &Handle, last_node: Option<NodeId>) -> Option<Topology> {
        let (mut outage, now) = (self.outage.lock(), Instant::now());
        let outage =
            outage.get_or_insert(Outage { next_discovery_time: now + DISCOVERY_DELAY, task: None });
        if let Some(task) = &mut outage.task {
            let result = task.now_or_never()?;
            *outage = Outage { next_discovery_time: now + DISCOVERY_DELAY, task: None };
            return result.ok().flatten();
        }
        if now >= outage.next_discovery_time {
            // The first endpoint that answers can be a stale node.
            let mut config = self.config.clone();
            let offset = rand::random_range(..config.endpoints.len());
            config.endpoints.rotate_left(offset);
            let discovery = async move {
                let discovery = discover_cluster(&config).await.ok()?;
                if discovery.node > last_node {
                    return Some(discovery.topology);
                }
                // A member without a leader refuses this request, also through a store.
                let request = PlacementRequest::GetTopologyAbove(NodeId(0));
                request_topology(&discovery.connection, request).await.ok()
            };
            outage.task = Some(AbortOnDropHandle::new(runtime.spawn(discovery)));
        }
        None
    }
}
