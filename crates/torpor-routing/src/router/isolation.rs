//! Tells a partition of this router's zone from an outage that the whole cluster shares.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use futures::future::try_join;
use futures::stream::FuturesUnordered;
use torpor_proto::NodeId;
use torpor_proto::placement::NodeRole;

use super::Router;
use super::nodes::Distance;
use crate::Network;

const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
const PROBED_STORE_COUNT: usize = 16;

impl<N: Network> Router<N> {
    /// Returns whether no store of another zone answers, unless the placement service confirms that
    /// those stores have no majority either.
    pub async fn is_isolated(&self) -> bool {
        if self.probe_other_zones().await {
            return false;
        }
        // A member without a majority gives a status too, but no timestamp.
        let confirmed_status =
            try_join(self.get_timestamp(PROBE_TIMEOUT), self.get_status(PROBE_TIMEOUT));
        let Ok((_, status)) = confirmed_status.await else { return true };
        let live_stores =
            status.nodes.iter().filter(|it| it.is_up && it.info.role == NodeRole::Store);
        let remote_stores = live_stores.filter(|it| self.is_in_other_zone(it.info.id));
        BTreeSet::from_iter(remote_stores.map(|it| &it.info.zone)).len() > 1
    }

    fn is_in_other_zone(&self, store: NodeId) -> bool {
        self.shared.nodes.get_distance(store) == Distance::OtherZone
    }

    async fn probe_other_zones(&self) -> bool {
        let mut stores =
            Vec::from_iter(self.get_topology().list_nodes(NodeRole::Store).map(|it| it.id));
        stores.retain(|store| self.is_in_other_zone(*store));
        stores.sort_by_cached_key(|_| self.get_network().get_random());
        let deadline = self.compute_deadline(PROBE_TIMEOUT);
        let probes =
            stores.into_iter().take(PROBED_STORE_COUNT).map(|it| self.probe_store(it, deadline));
        FuturesUnordered::from_iter(probes).any(std::future::ready).await
    }
}
