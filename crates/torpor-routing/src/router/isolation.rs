//! Tells a partition of this router's store from an outage that the whole cluster shares.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::{join, join_all, try_join};
use torpor_proto::placement::{NodeInfo, NodeRole, Topology};
use torpor_proto::request::Request;

use super::Router;
use super::nodes::Distance;
use crate::Network;

const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
const PROBED_STORES_PER_ZONE: usize = 8;

impl<N: Network> Router<N> {
    /// Returns whether stores of two zones are silent, other than those that the placement service
    /// confirms to be down.
    ///
    /// A region has one replica in each zone. So otherwise this store reaches a replica of every working
    /// majority, and another store could do no better.
    pub async fn is_isolated(&self) -> bool {
        let topology = self.get_topology();
        // A member without a majority gives a status too, but no timestamp.
        let confirmed_status =
            try_join(self.get_timestamp(PROBE_TIMEOUT), self.get_status(PROBE_TIMEOUT));
        let (mut stores, confirmed_status) =
            join(self.list_silent_stores(&topology), confirmed_status).await;
        if let Ok((_, status)) = confirmed_status {
            stores.retain(|store| {
                status.nodes.iter().any(|it| it.info.id == store.id && (it.is_up || it.is_unknown))
            });
        }
        BTreeSet::from_iter(stores.iter().map(|store| &store.zone)).len() > 1
    }

    /// Pings a few other stores of each zone, first those whose polls or requests have failed.
    async fn list_silent_stores<'a>(&self, topology: &'a Topology) -> Vec<&'a NodeInfo> {
        let (network, deadline) = (self.get_network(), self.compute_deadline(PROBE_TIMEOUT));
        let mut stores = Vec::from_iter(topology.list_nodes(NodeRole::Store));
        stores.retain(|store| self.shared.nodes.get_distance(store.id) != Distance::SameProcess);
        stores.sort_by_cached_key(|store| (!self.is_suspected(store.id), network.get_random()));
        let mut store_counts = BTreeMap::<_, usize>::new();
        stores.retain(|store| {
            let count = store_counts.entry(&store.zone).or_default();
            *count += 1;
            *count <= PROBED_STORES_PER_ZONE
        });
        let pings = stores.into_iter().map(|store| async move {
            network.call(store.id, Request::Ping, deadline).await.is_err().then_some(store)
        });
        join_all(pings).await.into_iter().flatten().collect()
    }
}
