//! Looks up routes, and loads the missing ones from the placement service.

use std::pin::pin;
use std::time::Duration;

use futures::future::{pending, select};
use torpor_proto::placement::{PlacementRequest, PlacementResponse};
use torpor_proto::{Error, Key, KeyRange, MonotonicTime, NodeId};

use super::{Hedging, MAX_ROUTE_LOADS, Retry, Router};
use crate::Network;
use crate::network::{expect_response, run_until};
use crate::route_page::{Position, Route, RoutePage};

/// The most regions that one cache miss loads.
const CACHE_PAGE_LENGTH: u32 = 256;
/// The regions in one request of [`Router::load_routes`].
const BULK_PAGE_LENGTH: u32 = 16 * CACHE_PAGE_LENGTH;
/// While stores are unreachable, a router asks this often whether a region has left them.
const ROUTE_REFRESH_INTERVAL: Duration = Duration::from_millis(250);
/// A shorter outage is a failover, whose requests should not wait for the placement service too.
const MIN_ROUTE_REFRESH_OUTAGE: Duration = Duration::from_secs(2);
/// By then a read of the directory has tried every path, and routes that may be stale are accepted.
pub(super) const FALLBACK_DELAY: Duration = Duration::from_secs(1);

impl<N: Network> Router<N> {
    /// Caches the route of every region, so that no later request waits for one. `timeout` applies
    /// to each of its requests.
    pub async fn load_routes(&self, timeout: Duration) -> Result<(), Error> {
        let mut start = Key::new();
        loop {
            let range = KeyRange::new(start.clone(), "");
            let request = PlacementRequest::GetRoutes { range, limit: BULK_PAGE_LENGTH };
            let (position, deadline) = (Position::At(&start), self.compute_deadline(timeout));
            let page = self.fetch_routes(request, position, deadline).await?;
            // An invalidation copies its page, so cached pages stay short.
            let (region_count, length) = (page.routes.len(), CACHE_PAGE_LENGTH as usize);
            let parts = (0..region_count).step_by(length);
            let parts = parts.filter_map(|it| page.copy_regions(it..region_count.min(it + length)));
            parts.for_each(|part| self.shared.routes.write().insert_page(part));
            start = page.get_end();
            if start.is_empty() {
                return Ok(());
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

    /// Like `locate_region`, but a cache miss loads at most `page_length` regions.
    pub(crate) async fn locate_with_page_length(
        &self,
        position: Position<'_>,
        page_length: u32,
        deadline: MonotonicTime,
    ) -> Result<(Route, KeyRange), Error> {
        if self.find_cached(position, |_, _| ()).is_none() {
            Box::pin(self.fill_gap(position, page_length.min(CACHE_PAGE_LENGTH), deadline)).await?;
        }
        self.locate_region(position, deadline).await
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
            Box::pin(self.fill_gap(position, CACHE_PAGE_LENGTH, deadline)).await?;
        }
    }

    pub(super) fn find_cached<T>(
        &self,
        position: Position,
        inspect: impl Fn(&RoutePage, usize) -> T,
    ) -> Option<T> {
        self.shared.routes.read().find_region(position).map(|(page, index)| inspect(page, index))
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
            let response = self.call_member(&request, &mut retry).await?;
            let descriptors = expect_response!(response, PlacementResponse::Regions)?;
            match RoutePage::from_descriptors(&descriptors) {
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
    async fn learn_stores(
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
        let range = KeyRange::new(Key::copy_from_slice(key), "");
        let request = PlacementRequest::GetRoutes { range, limit: 1 };
        let Some(PlacementResponse::Regions(regions)) = self.try_placement(request, deadline).await
        else {
            return false;
        };
        let is_outdated = regions.first().is_some_and(|region| region.epoch > route.epoch);
        if is_outdated {
            // Its neighbors have probably changed too, and one load replaces them all.
            self.shared.routes.write().invalidate_page(key);
        }
        is_outdated
    }

    async fn fill_gap(
        &self,
        position: Position<'_>,
        limit: u32,
        deadline: MonotonicTime,
    ) -> Result<(), Error> {
        let fallback = pin!(async {
            // Only a reverse scan asks for that position, and it needs the placement service anyway.
            let Position::At(key) = position else { return pending().await };
            self.get_network().sleep_until(self.compute_deadline(FALLBACK_DELAY)).await;
            self.load_route_from_stores(key).await;
            Ok(())
        });
        let load = pin!(self.load_routes_from_directory(position, limit, deadline));
        select(load, fallback).await.factor_first().0
    }

    async fn load_routes_from_directory(
        &self,
        position: Position<'_>,
        limit: u32,
        deadline: MonotonicTime,
    ) -> Result<(), Error> {
        let gap_start = self.shared.routes.read().find_gap(position).start;
        let lock_index = crc32fast::hash(&gap_start) as usize % MAX_ROUTE_LOADS;
        let lock = self.shared.route_load_locks[lock_index].lock();
        let Some(_guard) = run_until(self.get_network(), deadline, lock).await else {
            let message = "the timeout expired while loading routes from the placement service";
            return Err(Error::Unavailable(message.into()));
        };
        let gap = {
            let routes = self.shared.routes.read();
            if routes.find_region(position).is_some() {
                return Ok(());
            }
            routes.find_gap(position)
        };
        let request = match position {
            Position::At(key) => {
                let range = KeyRange::new(Key::copy_from_slice(key), gap.end);
                PlacementRequest::GetRoutes { range, limit }
            }
            Position::Before(end) => {
                let range = KeyRange::new(gap.start, Key::copy_from_slice(end));
                PlacementRequest::GetLastRoutes { range, limit }
            }
        };
        let page = self.fetch_routes(request, position, deadline).await?;
        self.shared.routes.write().insert_page(page);
        Ok(())
    }
}
