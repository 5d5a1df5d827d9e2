//! Takes routes from the stores' own replicas, when the directory is unreachable or behind.
//!
//! Such a route is a hint like any other: a store checks the region and range of every request.

use std::time::Duration;

use futures::future::join_all;
use torpor_proto::inspection::{Inspection, KeySearch, MAX_LOCATED_KEYS};
use torpor_proto::placement::{NodeRole, PlacementResponse};
use torpor_proto::region::RegionDescriptor;
use torpor_proto::request::Response;
use torpor_proto::{Epoch, Key, KeyRange, MonotonicTime};

use super::Router;
use super::health::SILENCE_TIMEOUT;
use super::locate::FALLBACK_DELAY;
use super::route_load::LAST_RESORT_DELAY;
use crate::Network;
use crate::route_page::{Position, RoutePage};

/// A search asks every store. A router's feeds send at most 1,000 such requests a second.
const RANGE_SEARCH_INTERVAL_PER_NODE: Duration = Duration::from_millis(1);
/// A store sends at most 250 a second for keys, since one search carries all that are waiting.
const KEY_SEARCH_INTERVAL_PER_NODE: Duration = Duration::from_millis(4);
/// The routes that have been found wait no longer for the next search.
pub(super) const MAX_SEARCH_DELAY: Duration = Duration::from_millis(50);
const SEARCH_BATCH_DELAY: Duration = Duration::from_millis(5);
const MAX_REGIONS_PER_RANGE: usize = 32;
/// No further search of one range starts after this time. Until they end, the caller uses none of their
/// routes, and does not ask the directory for that range.
const MAX_RANGE_SEARCH_DURATION: Duration = Duration::from_millis(250);
/// Every store receives the keys of a search. This is their size if they are equally long.
const MAX_QUEUED_BYTES: usize = 64 << 10;

impl<N: Network> Router<N> {
    /// Returns how long a request waits for its route before this router searches. The stores search
    /// on behalf of a client before it does.
    pub(super) fn get_search_delay(&self) -> Duration {
        if self.shared.nodes.is_in_store() { FALLBACK_DELAY } else { LAST_RESORT_DELAY }
    }

    /// Returns once the route of `key` is cached, which may be never.
    pub(super) async fn load_route_from_stores(&self, key: &[u8]) {
        // The requests of a burst then share the first search.
        self.queue_search(key);
        self.get_network().sleep_until(self.compute_deadline(SEARCH_BATCH_DELAY)).await;
        while self.find_cached(Position::At(key), |_, _| ()).is_none() {
            let now = self.get_network().now();
            if !self.shared.nodes.is_in_store() && !self.shared.directory_outage.is_confirmed(now) {
                self.get_network().sleep_until(now + FALLBACK_DELAY).await;
            } else if !self.search_route(key, None).await {
                self.get_network().sleep_until(self.compute_deadline(MAX_SEARCH_DELAY)).await;
            }
        }
    }

    /// Searches for `key` and the queued keys, and caches their routes, except for one of `key` at or
    /// below `stale_epoch`. Returns false, and queues `key`, if no search is due.
    pub(super) async fn search_route(&self, key: &[u8], stale_epoch: Option<Epoch>) -> bool {
        let interval = match self.shared.nodes.is_in_store() {
            true => self.scale_by_nodes(KEY_SEARCH_INTERVAL_PER_NODE).max(MAX_SEARCH_DELAY),
            false => self.get_fallback_interval(),
        };
        if !self.claim_refresh(&self.shared.key_search_time, interval) {
            self.queue_search(key);
            return false;
        }
        let mut keys = std::mem::take(&mut *self.shared.queued_search_keys.lock());
        keys.insert(Key::copy_from_slice(key));
        let keys = Vec::from_iter(keys);
        let descriptors =
            self.locate_keys_at_stores(&keys, self.compute_deadline(SILENCE_TIMEOUT)).await;
        for (located_key, descriptor) in keys.iter().zip(descriptors) {
            let get_epoch = |page: &RoutePage, index: usize| page.routes[index].epoch;
            if let Some(page) = descriptor.and_then(|it| RoutePage::from_descriptors(&[it]).ok())
                && let epoch = Some(get_epoch(&page, 0))
                && epoch >= self.find_cached(Position::At(located_key), get_epoch)
                && (located_key != key || epoch > stale_epoch)
            {
                self.cache_page(page);
            }
        }
        true
    }

    /// Lets the next search, whoever makes it, cache the route of `key` too.
    fn queue_search(&self, key: &[u8]) {
        let mut keys = self.shared.queued_search_keys.lock();
        if keys.len() < (MAX_LOCATED_KEYS - 1).min(MAX_QUEUED_BYTES / key.len().max(1)) {
            keys.insert(Key::copy_from_slice(key));
        }
    }

    /// Returns a page for each of the first regions of `range`, or none. They are not cached.
    pub(crate) async fn fetch_routes_from_stores(&self, range: &KeyRange) -> Vec<RoutePage> {
        let (network, mut pages, mut key) = (self.get_network(), Vec::new(), range.start.clone());
        let deadline = self.compute_deadline(MAX_RANGE_SEARCH_DURATION);
        let interval = self.scale_by_nodes(RANGE_SEARCH_INTERVAL_PER_NODE);
        while pages.len() < MAX_REGIONS_PER_RANGE
            && network.now() < deadline
            && self.claim_refresh(&self.shared.range_search_time, interval)
            && let search_deadline = self.compute_deadline(SILENCE_TIMEOUT)
            && let Some(descriptor) =
                self.locate_keys_at_stores(&[key], search_deadline).await.remove(0)
            && let Ok(page) = RoutePage::from_descriptors(&[descriptor])
        {
            key = page.get_end();
            pages.push(page);
            if key.is_empty() || !range.contains(&key) || interval > MAX_SEARCH_DELAY {
                break;
            }
            network.sleep_until(network.now() + interval).await;
        }
        pages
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
