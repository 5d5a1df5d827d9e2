//! Takes routes from the stores' own replicas, when the directory is unreachable or behind.
//!
//! Such a route is a hint like any other: a store checks the region and range of every request.

use std::time::Duration;

use futures::future::join_all;
use torpor_proto::inspection::{Inspection, KeySearch, MAX_LOCATED_KEYS};
use torpor_proto::placement::{NodeRole, PlacementResponse};
use torpor_proto::region::RegionDescriptor;
use torpor_proto::request::Response;
use torpor_proto::{Key, KeyRange, MonotonicTime};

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
/// No further search of one range starts after this time. Until they end, the caller uses none of their
/// routes, and does not ask the directory for that range.
const MAX_RANGE_SEARCH_DURATION: Duration = Duration::from_millis(250);
/// Every store receives the keys of a search. This is their size if they are equally long.
const MAX_QUEUED_BYTES: usize = 64 << 10;

impl<N: Network> Router<N> {
    /// Returns once the route of `key` is cached, which may be never.
    pub(super) async fn load_route_from_stores(&self, key: &[u8]) {
        let network = self.get_network();
        while self.find_cached(Position::At(key), |_, _| ()).is_none() {
            if !self.claim_search() {
                self.queue_search(key);
                let delay = self.get_search_interval().min(MAX_SEARCH_DELAY);
                network.sleep_until(network.now() + delay).await;
            } else if let Some(page) = self.find_route_at_stores(key).await {
                self.shared.routes.write().insert_page(page);
            } else {
                network.sleep_until(network.now() + SEARCH_RETRY_INTERVAL).await;
            }
        }
    }

    /// Lets the next search, whoever makes it, cache the route of `key` too.
    fn queue_search(&self, key: &[u8]) {
        let mut keys = self.shared.queued_search_keys.lock();
        if keys.len() < (MAX_LOCATED_KEYS - 1).min(MAX_QUEUED_BYTES / key.len().max(1)) {
            keys.insert(Key::copy_from_slice(key));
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
        let deadline = self.compute_deadline(MAX_RANGE_SEARCH_DURATION);
        while pages.len() < MAX_REGIONS_PER_RANGE
            && network.now() < deadline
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
        let mut keys = std::mem::take(&mut *self.shared.queued_search_keys.lock());
        keys.insert(Key::copy_from_slice(key));
        let (keys, mut own_page) = (Vec::from_iter(keys), None);
        let descriptors =
            self.locate_keys_at_stores(&keys, self.compute_deadline(SILENCE_TIMEOUT)).await;
        for (located_key, descriptor) in keys.iter().zip(descriptors) {
            let page = descriptor.and_then(|it| RoutePage::from_descriptors(&[it]).ok());
            if located_key == key {
                own_page = page;
            } else if let Some(page) = page
                && self.find_cached(Position::At(located_key), |_, _| ()).is_none()
            {
                self.shared.routes.write().insert_page(page);
            }
        }
        own_page
    }

    /// Asks every store for its replicas, and returns the newest descriptor of each of the ascending `keys`.
    pub(super) async fn locate_keys_at_stores(
        &self,
        keys: &[Key],
        deadline: MonotonicTime,
    ) -> Vec<Option<RegionDescriptor>> {
        let topology = self.get_topology();
        let calls = topology.list_nodes(NodeRole::Store).map(|store| async move {
            let inspection = Inspection::LocateKeys(KeySearch::Indexed(keys.to_vec()));
            match self.inspect_store(store.id, inspection, deadline).await? {
                Response::Placement(response) => match *response {
                    PlacementResponse::Regions(descriptors) => Some(descriptors),
                    _ => None,
                },
                _ => None,
            }
        });
        let mut descriptors = Vec::from_iter(join_all(calls).await.into_iter().flatten().flatten());
        descriptors.sort_by_key(|descriptor| descriptor.epoch);
        let mut newest_descriptors = vec![None; keys.len()];
        for descriptor in &descriptors {
            let start_index = keys.partition_point(|key| *key < descriptor.range.start);
            let key_count =
                keys[start_index..].partition_point(|key| descriptor.range.contains(key));
            newest_descriptors[start_index..][..key_count].fill(Some(descriptor));
        }
        newest_descriptors.into_iter().map(|descriptor| descriptor.cloned()).collect()
    }
}
