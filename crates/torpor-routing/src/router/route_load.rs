//! Fetches the routes around one cache miss from the stores that cache them.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use torpor_proto::placement::{NodeRole, PlacementRequest, PlacementResponse};
use torpor_proto::request::{Request, Response};
use torpor_proto::route_request::{RouteQuery, RouteRequest, StaleRoute};
use torpor_proto::{Error, MonotonicTime, NodeId};

use super::cache::Invalidation;
use super::route_index::is_directory_divided;
use super::{Hedging, Retry, Router};
use crate::Network;
use crate::expect_response;
use crate::route_page::RoutePage;

/// By then a store of each zone has waited for the directory.
pub(super) const OVERDUE_DELAY: Duration = Duration::from_millis(600);
/// By then the stores have also searched for the route, so a client tries its own paths.
pub(super) const LAST_RESORT_DELAY: Duration = Duration::from_millis(1500);
const OUTAGE_REPORT_LIFETIME: Duration = Duration::from_secs(2);

/// Whether a store has recently reported that the directory does not answer. A long wait alone is no
/// such evidence: the router or the stores can be slow, and a fallback would add to their load.
#[derive(Default)]
pub(super) struct DirectoryOutage {
    expiry_time: AtomicU64,
    search_expiry_time: AtomicU64,
}

impl DirectoryOutage {
    fn is_reported(&self, now: MonotonicTime) -> bool {
        now.0 < self.expiry_time.load(Relaxed)
    }

    /// Returns whether a store has also had to search. Only that justifies the fallbacks of a client,
    /// whose cost grows with the client count.
    pub fn is_confirmed(&self, now: MonotonicTime) -> bool {
        now.0 < self.search_expiry_time.load(Relaxed)
    }

    fn record_report(&self, now: MonotonicTime, has_searched: bool) {
        let expiry_time = now + OUTAGE_REPORT_LIFETIME;
        self.expiry_time.store(expiry_time.0, Relaxed);
        if has_searched {
            self.search_expiry_time.store(expiry_time.0, Relaxed);
        }
    }
}

pub(super) struct RouteLoad<'a, N> {
    pub router: &'a Router<N>,
    pub query: RouteQuery,
    /// Of the route that was cached at the query's position.
    pub invalidation: Option<Invalidation>,
    pub miss_time: MonotonicTime,
}

impl<N: Network> RouteLoad<'_, N> {
    /// Returns a page that holds the query's position. It is not cached.
    pub async fn fetch_page(&self, deadline: MonotonicTime) -> Result<RoutePage, Error> {
        let router = self.router;
        // Another store would save the directory little here, and a coordinator may be holding locks.
        if router.shared.nodes.is_in_store()
            && (self.invalidation.is_some() || !is_directory_divided(&router.get_topology()))
        {
            return router.query_directory(&self.query, deadline).await;
        }
        let mut retry = Retry::new(deadline);
        let page = loop {
            if let Some(page) = self.query_stores(&mut retry).await? {
                break page;
            }
            if let Some(page) = self.query_member(deadline).await {
                break page;
            }
        };
        router.learn_stores(std::slice::from_ref(&page), Hedging::Disabled, deadline).await?;
        Ok(page)
    }

    /// Makes one pass over the candidates, and another if the first only delivers the index.
    pub async fn query_stores(&self, retry: &mut Retry) -> Result<Option<RoutePage>, Error> {
        loop {
            let (candidates, is_overdue) = (self.list_candidates(), self.is_overdue());
            let build_request = || self.build_request(is_overdue);
            let response = self.router.run_pass(&candidates, retry, &build_request).await?;
            let Some(response) = response else { return Ok(None) };
            match *expect_response!(response, Response::Placement)? {
                PlacementResponse::RouteIndex(keys) => {
                    self.router.shared.route_index.set_keys(keys, self.router.get_network().now())
                }
                PlacementResponse::RoutesPending(store) => {
                    let now = self.router.get_network().now();
                    self.router.shared.directory_outage.record_report(now, is_overdue);
                    let message = "the placement service did not answer; check `torpor status`";
                    retry.record_error(Some(store), Error::Unavailable(message.into()));
                    retry.exclude_node(store);
                }
                response => {
                    let page = expect_response!(response, PlacementResponse::Routes)?;
                    // A search finds no neighbors.
                    if is_overdue && page.routes.len() == 1 && self.invalidation.is_none() {
                        let now = self.router.get_network().now();
                        self.router.shared.directory_outage.record_report(now, true);
                    }
                    return Ok(Some(page));
                }
            }
        }
    }

    /// Makes one try at a member, if that is due. The known stores may all have been replaced, or be cut
    /// from the members.
    async fn query_member(&self, deadline: MonotonicTime) -> Option<RoutePage> {
        let router = self.router;
        let now = router.get_network().now();
        let is_needed = now - self.miss_time >= LAST_RESORT_DELAY
            && router.shared.directory_outage.is_confirmed(now)
            || self.list_candidates().into_iter().all(|store| router.is_suspected(store));
        let interval = router.get_fallback_interval();
        if !is_needed || !router.claim_refresh(&router.shared.member_query_time, interval) {
            return None;
        }
        let request = PlacementRequest::GetRoutesAround(self.query.clone());
        let response = router.try_placement(request, deadline).await?;
        expect_response!(response, PlacementResponse::Routes).ok()
    }

    fn is_overdue(&self) -> bool {
        let now = self.router.get_network().now();
        now - self.miss_time >= OVERDUE_DELAY
            && self.router.shared.directory_outage.is_reported(now)
            || self.invalidation.is_some_and(|it| it.time - it.stale_since >= OVERDUE_DELAY)
    }

    fn list_candidates(&self) -> Vec<NodeId> {
        let (router, nodes) = (self.router, &self.router.shared.nodes);
        let (index, position) = (&router.shared.route_index, self.query.get_position());
        let mut stores = (index.find_owners(position, &router.get_topology()))
            .unwrap_or_else(|| router.list_nearest(NodeRole::Store));
        stores.sort_by_key(|store| nodes.get_distance(*store));
        // A store that reaches only a stale member answers every try with the same route.
        if self.invalidation.is_some_and(|it| it.stale_since < it.time) && !stores.is_empty() {
            let offset = router.get_network().get_random() as usize % stores.len();
            stores.rotate_left(offset);
        }
        router.demote_slow_nodes(&mut stores);
        if stores.iter().all(|store| router.is_suspected(*store)) {
            stores.extend(nodes.find_answering_store());
        }
        stores
    }

    fn build_request(&self, is_overdue: bool) -> Request {
        let now = self.router.get_network().now();
        let stale_route = (self.invalidation)
            .map(|it| StaleRoute { epoch: it.epoch, age_us: (now - it.time).as_micros() as u64 });
        Request::GetRoutes(Box::new(RouteRequest {
            query: self.query.clone(),
            needs_index: self.router.shared.route_index.needs_load(now),
            stale_route,
            is_overdue,
        }))
    }
}
