//! Takes routes from the stores' own replicas, when the directory is unreachable or behind.
//!
//! Such a route is a hint like any other: a store checks the region and range of every request.

use std::time::Duration;

use torpor_proto::placement::NodeRole;
use torpor_proto::{Key, KeyRange};

use super::Router;
use super::health::SILENCE_TIMEOUT;
use crate::Network;
use crate::route_page::{Position, REPLICA_COUNT, Route, RoutePage};

/// A search visits every replica of every store, so a router sends at most 1,000 such requests a second.
const SEARCH_INTERVAL_PER_NODE: Duration = Duration::from_millis(1);
/// About 100 times what a search takes, since it blocks the workers and many routers can search.
const SEARCH_INTERVAL_PER_REPLICA: Duration = Duration::from_micros(10);
const SEARCH_RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// The routes that have been found wait no longer for the next search.
const MAX_SEARCH_DELAY: Duration = Duration::from_millis(50);
const MAX_REGIONS_PER_RANGE: usize = 32;

impl<N: Network> Router<N> {
    /// Returns once the route of `key` is cached, which may be never.
    pub(super) async fn load_route_from_stores(&self, key: &[u8]) {
        let network = self.get_network();
        while self.find_cached(Position::At(key), |_, _| ()).is_none() {
            if !self.claim_search() {
                network.sleep_until(network.now() + self.get_search_interval()).await;
            } else if let Some(page) = self.find_route_at_stores(key).await {
                self.shared.routes.write().insert_page(page);
            } else {
                network.sleep_until(network.now() + SEARCH_RETRY_INTERVAL).await;
            }
        }
    }

    /// Makes one try to cache a successor of `stale_route`, which holds `key`.
    pub(super) async fn replace_route_from_stores(&self, key: &[u8], stale_route: Route) {
        if self.claim_search()
            && let Some(page) = self.find_route_at_stores(key).await
            && page.routes[0].epoch > stale_route.epoch
        {
            self.shared.routes.write().insert_page(page);
        }
    }

    /// Returns a page for each of the first regions of `range`, or none. They are not cached.
    pub(crate) async fn fetch_routes_from_stores(&self, range: &KeyRange) -> Vec<RoutePage> {
        let (network, mut pages, mut key) = (self.get_network(), Vec::new(), range.start.clone());
        while pages.len() < MAX_REGIONS_PER_RANGE
            && self.claim_search()
            && let Some(page) = self.find_route_at_stores(&key).await
        {
            key = page.get_end();
            pages.push(page);
            if key.is_empty()
                || !range.contains(&key)
                || self.get_search_interval() > MAX_SEARCH_DELAY
            {
                break;
            }
            network.sleep_until(network.now() + self.get_search_interval()).await;
        }
        pages
    }

    fn get_search_interval(&self) -> Duration {
        let topology = self.get_topology();
        let store_count = topology.list_nodes(NodeRole::Store).count().max(1);
        let replicas_per_store = topology.region_count as usize * REPLICA_COUNT / store_count;
        (SEARCH_INTERVAL_PER_NODE * topology.nodes.len() as u32)
            .max(SEARCH_INTERVAL_PER_REPLICA * replicas_per_store as u32)
    }

    fn claim_search(&self) -> bool {
        self.claim_refresh(&self.shared.store_search_time, self.get_search_interval())
    }

    async fn find_route_at_stores(&self, key: &[u8]) -> Option<RoutePage> {
        let (key, deadline) = (Key::copy_from_slice(key), self.compute_deadline(SILENCE_TIMEOUT));
        RoutePage::from_descriptors(&[self.locate_key_at_stores(&key, deadline).await?]).ok()
    }
}
