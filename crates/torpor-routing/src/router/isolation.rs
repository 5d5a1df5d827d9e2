//! Tells a partition of this router's zone from an outage that the whole cluster shares.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use torpor_proto::placement::NodeRole;

use super::Router;
use super::nodes::Distance;
use crate::Network;

const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
const PROBED_STORE_COUNT: usize = 16;

impl<N: Network> Router<N> {
    /// Returns whether neither the timestamp service nor a store of another zone answers.
    pub async fn is_isolated(&self) -> bool {
        if self.get_timestamp(PROBE_TIMEOUT).await.is_ok() {
            return false;
        }
        let mut stores =
            Vec::from_iter(self.get_topology().list_nodes(NodeRole::Store).map(|it| it.id));
        stores.retain(|store| self.shared.nodes.get_distance(*store) == Distance::OtherZone);
        stores.sort_by_cached_key(|_| self.get_network().get_random());
        let deadline = self.compute_deadline(PROBE_TIMEOUT);
        let probes =
            stores.into_iter().take(PROBED_STORE_COUNT).map(|it| self.probe_store(it, deadline));
        !FuturesUnordered::from_iter(probes).any(std::future::ready).await
    }
}
