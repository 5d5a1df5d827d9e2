//! Looks up routes, and loads the missing ones.

use std::pin::pin;
use std::time::Duration;

use futures::future::{pending, select};
use torpor_proto::placement::{PlacementRequest, PlacementResponse};
use torpor_proto::route_request::RouteQuery;
use torpor_proto::{Error, Key, KeyRange, MonotonicTime, NodeId};

use super::cache::Invalidation;
use super::health::SILENCE_TIMEOUT;
use super::route_load::RouteLoad;
use super::{Hedging, Retry, Router};
use crate::Network;
use crate::route_page::{Position, Route, RoutePage};
use crate::{expect_response, run_until};

/// The most route pages that one router loads at a time.
pub(super) const MAX_ROUTE_LOADS: usize = 16;
/// The neighbors on each side that a cache miss loads. With short keys, they fit in one packet.
const MISS_RADIUS: u32 = 23;
/// The same for a miss at the edge of a cached page, which is probably part of a scan.
const SEQUENTIAL_RADIUS: u32 = 255;
/// The same for [`Router::load_routes`].
const BULK_RADIUS: u32 = 2047;
/// While stores are unreachable, a router asks this often whether a region has left them.
const ROUTE_REFRESH_INTERVAL: Duration = Duration::from_millis(250);
/// A shorter outage is a failover, whose requests should not wait for the placement service too.
const MIN_ROUTE_REFRESH_OUTAGE: Duration = Duration::from_secs(2);
/// By then a read of the directory has tried every path, and routes that may be stale are accepted.
pub(super) const FALLBACK_DELAY: Duration = Duration::from_secs(1);

/// Misses with the same `lock_key` wait for each other, so that one load can serve them all.
pub(super) fn get_lock_index(lock_key: &[u8]) -> usize {
    crc32fast::hash(lock_key) as usize % MAX_ROUTE_LOADS
}

impl<N: Network> Router<N> {
    /// Caches the route of every region, so that no later request waits for one. `timeout` applies
    /// to each of its requests.
    pub async fn load_routes(&self, timeout: Duration) -> Result<(), Error> {
        let mut start = Key::new();
        loop {
            let position = Position::At(&start);
            match self.find_cached(position, |page, _| page.get_end()) {
                Some(end) if end.is_empty() => return Ok(()),
                Some(end) => start = end,
                None => {
                    self.fill_gap(position, BULK_RADIUS, self.compute_deadline(timeout)).await?
                }
            }
        }
    }

    /// Returns the route and the range of the region at `position`.
    pub(crate) async fn locate_region(
        &self,
        position: Position<'_>,
        deadline: MonotonicTime,
    ) -> Result<(Route, KeyRange), Error> {
        let inspect = |page: &RoutePage, index| (page.routes[index], page.get_range(index));
        self.inspect_region(position, deadline, inspect).await
    }

    /// Calls `inspect` with the page and the index of the region at `position`. Unlike
    /// `locate_region`, it touches no reference count that other threads share.
    pub(super) async fn inspect_region<T>(
        &self,
        position: Position<'_>,
        deadline: MonotonicTime,
        inspect: impl Fn(&RoutePage, usize) -> T,
    ) -> Result<T, Error> {
        loop {
            if let Some(output) = self.find_cached(position, &inspect) {
                return Ok(output);
            }
            Box::pin(self.fill_gap(position, MISS_RADIUS, deadline)).await?;
        }
    }

    pub(crate) fn find_cached<T>(
        &self,
        position: Position,
        inspect: impl Fn(&RoutePage, usize) -> T,
    ) -> Option<T> {
        self.shared.routes.read().find_region(position).map(|(page, index)| inspect(page, index))
    }

    pub(super) fn cache_page(&self, page: RoutePage) {
        let now = self.get_network().now();
        self.shared.routes.write().insert_page(page, now);
    }

    pub(super) async fn query_directory(
        &self,
        query: &RouteQuery,
        deadline: MonotonicTime,
    ) -> Result<RoutePage, Error> {
        let request = PlacementRequest::GetRoutesAround(query.clone());
        self.fetch_routes(request, query.get_position(), deadline).await
    }

    /// Sends a request for routes, and returns a page that holds `position`. It is not cached.
    pub(crate) async fn fetch_routes(
        &self,
        request: PlacementRequest,
        position: Position<'_>,
        deadline: MonotonicTime,
    ) -> Result<RoutePage, Error> {
        let mut retry = Retry::new(deadline);
        let page = loop {
            let page = match self.call_member(&request, &mut retry).await? {
                PlacementResponse::Regions(descriptors) => {
                    RoutePage::from_descriptors(&descriptors)
                }
                response => Ok(expect_response!(response, PlacementResponse::Routes)?),
            };
            match page {
                Ok(page) if page.find_index(position).is_some() => break page,
                Ok(_) => {}
                Err(error) => retry.record_error(None, error),
            }
            self.back_off(&mut retry).await?;
        };
        self.learn_stores(std::slice::from_ref(&page), Hedging::Disabled, deadline).await?;
        Ok(page)
    }

    /// Returns the routes of the ascending `ranges` by one hedged request, as a page for each run of
    /// consecutive regions. Any region can be missing. The pages are not cached.
    pub(crate) async fn fetch_routes_of_ranges(
        &self,
        ranges: Vec<KeyRange>,
        limit: u32,
        deadline: MonotonicTime,
    ) -> Result<Vec<RoutePage>, Error> {
        let read = async |request| {
            self.read_placement(&request, Hedging::Enabled, &mut Retry::new(deadline)).await
        };
        let range = ranges.first().cloned().unwrap_or_default();
        // Only a current member answers the first request, and any member the second.
        let current_read = pin!(read(PlacementRequest::GetRoutesOfRanges { ranges, limit }));
        let fallback = Box::pin(async {
            self.get_network().sleep_until(self.compute_deadline(FALLBACK_DELAY)).await;
            self.wait_for_link_capacity().await;
            read(PlacementRequest::GetRoutes { range, limit }).await
        });
        let response = select(current_read, fallback).await.factor_first().0?;
        let descriptors = expect_response!(response, PlacementResponse::Regions)?;
        let runs = descriptors.chunk_by(|left, right| left.range.end == right.range.start);
        let pages = runs.map(RoutePage::from_descriptors).collect::<Result<Vec<_>, _>>()?;
        self.learn_stores(&pages, Hedging::Enabled, deadline).await?;
        Ok(pages)
    }

    /// Reloads the topology if `pages` name an unknown store.
    pub(super) async fn learn_stores(
        &self,
        pages: &[RoutePage],
        hedging: Hedging,
        deadline: MonotonicTime,
    ) -> Result<(), Error> {
        let has_unknown_store = |route: &Route| {
            route.stores.iter().any(|store| !self.shared.nodes.contains_node(*store))
        };
        if pages.iter().any(|page| page.routes.iter().any(has_unknown_store)) {
            let (request, mut retry) = (PlacementRequest::GetTopology, Retry::new(deadline));
            let response = self.read_placement(&request, hedging, &mut retry).await?;
            self.merge_topology(&expect_response!(response, PlacementResponse::Topology)?);
        }
        Ok(())
    }

    /// Makes one try to replace a route that names the unreachable `store`, which cannot answer
    /// `StaleRoute`. Returns whether it did. The route is kept otherwise, so that the region stays
    /// reachable without the placement service.
    pub(super) async fn refresh_route(
        &self,
        key: &[u8],
        route: Route,
        store: NodeId,
        deadline: MonotonicTime,
    ) -> bool {
        let outage =
            self.shared.nodes.get_health(store).direct.get_outage(self.get_network().now());
        if outage < MIN_ROUTE_REFRESH_OUTAGE
            || !self.claim_refresh(&self.shared.route_refresh_time, ROUTE_REFRESH_INTERVAL)
        {
            return false;
        }
        let query = RouteQuery::new(Position::At(key), KeyRange::default(), 0);
        let page = if self.shared.nodes.is_in_store() {
            let response = self.try_placement(PlacementRequest::GetRoutesAround(query), deadline);
            response.await.and_then(|it| expect_response!(it, PlacementResponse::Routes).ok())
        } else {
            // While two replicas answer, the region is available, and a store's cached route suffices.
            let is_urgent = route.stores.iter().filter(|it| self.is_suspected(**it)).count() > 1;
            let (epoch, time) = (route.epoch, self.get_network().now());
            let invalidation = is_urgent.then_some(Invalidation { epoch, time, stale_since: time });
            let load = RouteLoad { router: self, query, invalidation, miss_time: time };
            let mut retry = Retry::new(deadline.min(time + SILENCE_TIMEOUT));
            load.query_stores(&mut retry).await.ok().flatten()
        };
        let is_outdated = page.is_some_and(|page| page.routes[0].epoch > route.epoch);
        if is_outdated {
            // Its neighbors have probably changed too, and one load replaces them all.
            self.shared.routes.write().invalidate_page(key);
        }
        is_outdated
    }

    async fn fill_gap(
        &self,
        position: Position<'_>,
        radius: u32,
        deadline: MonotonicTime,
    ) -> Result<(), Error> {
        let fallback = pin!(async {
            // Only a reverse scan asks for that position, and it needs the placement service anyway.
            let Position::At(key) = position else { return pending().await };
            self.get_network().sleep_until(self.compute_deadline(self.get_search_delay())).await;
            self.load_route_from_stores(key).await;
            Ok(())
        });
        let load = pin!(self.load_gap(position, radius, deadline));
        select(load, fallback).await.factor_first().0
    }

    async fn load_gap(
        &self,
        position: Position<'_>,
        radius: u32,
        deadline: MonotonicTime,
    ) -> Result<(), Error> {
        let miss_time = self.get_network().now();
        let mut held_lock = None;
        let (gap, invalidation) = loop {
            let (gap, invalidation) = {
                let routes = self.shared.routes.read();
                if routes.find_region(position).is_some() {
                    return Ok(());
                }
                (routes.find_gap(position), routes.find_invalidation(position))
            };
            // One load fills the gap of a stale route, or much of a small directory. The gaps of a
            // large one hold many pages, which load in parallel.
            let is_wide = invalidation.is_none() && self.shared.route_index.get_keys().is_some();
            let lock_index = get_lock_index(if is_wide { position.get_key() } else { &gap.start });
            // The lock's previous holder can have divided the gap.
            held_lock = held_lock.filter(|(index, _)| *index == lock_index);
            if held_lock.is_some() {
                break (gap, invalidation);
            }
            let lock = self.shared.route_load_locks[lock_index].lock();
            let Some(guard) = run_until(self.get_network(), deadline, lock).await else {
                let message = "the timeout expired while loading routes from the placement service";
                return Err(Error::Unavailable(message.into()));
            };
            held_lock = Some((lock_index, guard));
        };
        let is_sequential = [&gap.start, &gap.end].iter().any(|it| **it == position.get_key());
        let radius = if is_sequential { radius.max(SEQUENTIAL_RADIUS) } else { radius };
        let query = RouteQuery::new(position, gap, radius);
        let load = RouteLoad { router: self, query, invalidation, miss_time };
        self.cache_page(load.fetch_page(deadline).await?);
        Ok(())
    }
}
