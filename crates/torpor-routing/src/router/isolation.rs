//! Tells a partition of this router's zone from an outage that the whole cluster shares.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join, try_join};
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
    /// those stores have no majority either. Without that service, one silent store in each of the
    /// other zones suffices, since a minority can span zones.
    pub async fn is_isolated(&self) -> bool {
        // A member without a majority gives a status too, but no timestamp.
        let confirmed_status =
            try_join(self.get_timestamp(PROBE_TIMEOUT), self.get_status(PROBE_TIMEOUT));
        let ((has_answer, has_complete_zone), confirmed_status) =
            join(self.probe_other_zones(), confirmed_status).await;
        let Ok((_, status)) = confirmed_status else { return !has_complete_zone };
        let live_stores =
            status.nodes.iter().filter(|it| it.is_up && it.info.role == NodeRole::Store);
        let remote_stores = live_stores.filter(|it| self.is_in_other_zone(it.info.id));
        !has_answer && BTreeSet::from_iter(remote_stores.map(|it| &it.info.zone)).len() > 1
    }

    fn is_in_other_zone(&self, store: NodeId) -> bool {
        self.shared.nodes.get_distance(store) == Distance::OtherZone
    }

    /// Returns whether any probed store answers, and whether all of those in one zone do.
    async fn probe_other_zones(&self) -> (bool, bool) {
        let topology = self.get_topology();
        let mut stores =
            Vec::from_iter(topology.list_nodes(NodeRole::Store).map(|it| (it.id, &it.zone)));
        stores.retain(|(store, _)| self.is_in_other_zone(*store));
        stores.sort_by_cached_key(|_| self.get_network().get_random());
        stores.truncate(PROBED_STORE_COUNT);
        let (deadline, probed_count) = (self.compute_deadline(PROBE_TIMEOUT), stores.len());
        let probe =
            |&(store, zone)| async move { (store, zone, self.probe_store(store, deadline).await) };
        let mut probes = FuturesUnordered::from_iter(stores.iter().map(probe));
        while let Some((store, zone, has_answered)) = probes.next().await {
            stores.retain(|it| !has_answered || it.0 != store);
            if stores.iter().all(|it| it.1 != zone) {
                return (true, true);
            }
        }
        (stores.len() < probed_count, false)
    }
}
