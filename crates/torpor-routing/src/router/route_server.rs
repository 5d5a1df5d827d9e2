//! Serves routes from a store's cache, so that the directory's work does not follow the client count.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::BoxFuture;
use futures::lock::Mutex;
use torpor_proto::placement::{PlacementRequest, PlacementResponse};
use torpor_proto::route_request::{RouteQuery, RouteRequest};
use torpor_proto::{Error, KeyRange, MonotonicTime, NodeId};

use super::locate::{MAX_ROUTE_LOADS, get_lock_index};
use super::route_index::is_directory_divided;
use super::store_routes::MAX_SEARCH_DELAY;
use super::{Retry, Router};
use crate::Network;
use crate::network::run_until;
use crate::route_page::Position;

/// The neighbors on each side that one load from the directory adds.
const LOAD_RADIUS: u32 = 1023;
const LOAD_TIMEOUT: Duration = Duration::from_secs(5);
/// Bounds the reloads of a stale route, which every client of its region keeps reporting.
const MIN_LOAD_INTERVAL: Duration = Duration::from_millis(10);
/// Then the caller tries another zone, since this store may be cut off. The load continues.
const MAX_LOAD_WAIT: Duration = Duration::from_millis(200);
/// The same while other loads complete. The directory is then only busy, and the caller's fallbacks
/// would add to its load.
const MAX_BUSY_LOAD_WAIT: Duration = Duration::from_secs(2);
const MIN_ROUTE_LIFETIME: Duration = Duration::from_secs(1);
/// A zone thus reloads about 50,000 expired routes a second at most, whatever the region count.
const ROUTE_LIFETIME_US_PER_REGION: u64 = 20;

/// Admits one load at a time, and holds the time at which the last one started.
type LoadLock = Arc<Mutex<MonotonicTime>>;

/// Its locks are not the router's, which are held during requests to the servers of other stores.
pub struct RouteServer {
    store: NodeId,
    index_lock: LoadLock,
    page_locks: [LoadLock; MAX_ROUTE_LOADS],
    /// When a page last arrived from the directory.
    load_time: Arc<AtomicU64>,
}

impl RouteServer {
    pub fn new(store: NodeId) -> Self {
        let (index_lock, page_locks, load_time) = Default::default();
        Self { store, index_lock, page_locks, load_time }
    }

    pub async fn serve_request<N: Network>(
        &self,
        router: &Router<N>,
        request: RouteRequest,
        spawn: impl Fn(BoxFuture<'static, ()>),
    ) -> Result<PlacementResponse, Error> {
        request.query.validate()?;
        let lookup = Lookup { router, request: &request, arrival_time: router.get_network().now() };
        if !request.needs_index
            && !request.is_overdue
            && lookup.plan_load().is_none()
            && let Some(response) = lookup.build_response()
        {
            return Ok(response);
        }
        // Boxed, so that a cache hit does not allocate and copy its large future.
        Ok(Box::pin(self.serve_miss(lookup, spawn)).await)
    }

    async fn serve_miss<N: Network>(
        &self,
        lookup: Lookup<'_, N>,
        spawn: impl Fn(BoxFuture<'static, ()>),
    ) -> PlacementResponse {
        let Lookup { router, request, .. } = lookup;
        let (network, index) = (router.get_network(), &router.shared.route_index);
        let deadline = lookup.arrival_time + MAX_LOAD_WAIT;
        if request.needs_index && is_directory_divided(&router.get_topology()) {
            if index.needs_load(network.now()) {
                let plan = || index.needs_load(network.now()).then(|| load_index(router.clone()));
                run_until(network, deadline, run_load(network, &self.index_lock, plan, spawn))
                    .await;
            }
            // Otherwise no page is loaded: without an index, every store is asked for every page.
            if let Some(keys) = index.get_keys() {
                return PlacementResponse::RouteIndex(keys);
            }
        } else {
            let mut load = pin!(async {
                // The lock's previous holder can have loaded the route, or divided its gap.
                while let Some((lock_index, _)) = lookup.plan_load() {
                    let plan = || {
                        let (index, query) = lookup.plan_load()?;
                        (index == lock_index)
                            .then(|| load_page(router.clone(), query, self.load_time.clone()))
                    };
                    run_load(network, &self.page_locks[lock_index], plan, &spawn).await;
                }
            });
            let mut deadline = deadline;
            while run_until(network, deadline, &mut load).await.is_none() {
                deadline = (MonotonicTime(self.load_time.load(Relaxed)) + MAX_LOAD_WAIT)
                    .min(lookup.arrival_time + MAX_BUSY_LOAD_WAIT);
                // A route that is stale or expired needs no queue of loads.
                if deadline <= network.now()
                    || request.stale_route.is_some()
                    || lookup.has_new_route()
                {
                    break;
                }
            }
        }
        if request.is_overdue {
            lookup.search_stores().await;
        }
        lookup.build_response().unwrap_or(PlacementResponse::RoutesPending(self.store))
    }
}

/// Waits for `lock`, and then for the load that `plan` still requires. The load outlives this future.
async fn run_load<F: Future<Output = ()> + Send + 'static>(
    network: &impl Network,
    lock: &LoadLock,
    plan: impl Fn() -> Option<F>,
    spawn: impl Fn(BoxFuture<'static, ()>),
) {
    let mut start_time = lock.clone().lock_owned().await;
    let Some(load) = plan() else { return };
    if network.now() < *start_time + MIN_LOAD_INTERVAL {
        network.sleep_until(*start_time + MIN_LOAD_INTERVAL).await;
    }
    *start_time = network.now();
    let (sender, completion) = oneshot::channel::<()>();
    spawn(load.map(move |()| drop((start_time, sender))).boxed());
    _ = completion.await;
}

async fn load_index<N: Network>(router: Router<N>) {
    let mut retry = Retry::new(router.compute_deadline(LOAD_TIMEOUT));
    if let Ok(PlacementResponse::RouteIndex(keys)) =
        router.call_member(&PlacementRequest::GetRouteIndex, &mut retry).await
    {
        router.shared.route_index.set_keys(keys, router.get_network().now());
    }
}

async fn load_page<N: Network>(router: Router<N>, query: RouteQuery, load_time: Arc<AtomicU64>) {
    let deadline = router.compute_deadline(LOAD_TIMEOUT);
    if let Ok(page) = router.query_directory(&query, deadline).await {
        router.cache_page(page);
        load_time.store(router.get_network().now().0, Relaxed);
    }
}

/// One request's view of the cache.
struct Lookup<'a, N> {
    router: &'a Router<N>,
    request: &'a RouteRequest,
    arrival_time: MonotonicTime,
}

impl<N: Network> Lookup<'_, N> {
    /// Returns whether the route is cached, and is not the caller's stale one.
    fn has_new_route(&self) -> bool {
        let position = self.request.query.get_position();
        self.router.find_cached(position, |page, index| page.routes[index].epoch)
            > self.request.stale_route.map(|route| route.epoch)
    }

    /// Returns the age of the cached route, unless the caller has found it stale since its load.
    fn find_usable_age(&self) -> Option<Duration> {
        let position = self.request.query.get_position();
        let load_time = self.router.shared.routes.read().find_load_time(position)?;
        let age = self.arrival_time - load_time.min(self.arrival_time);
        let is_reloaded = (self.request.stale_route)
            .is_some_and(|route| age <= Duration::from_micros(route.age_us));
        (is_reloaded || self.has_new_route()).then_some(age)
    }

    /// Returns the load that the request needs, and the index of its lock.
    fn plan_load(&self) -> Option<(usize, RouteQuery)> {
        let region_count = self.router.get_topology().region_count;
        let lifetime = Duration::from_micros(ROUTE_LIFETIME_US_PER_REGION * region_count);
        let age = self.find_usable_age();
        if age.is_some_and(|age| age < lifetime.max(MIN_ROUTE_LIFETIME)) {
            return None;
        }
        let (routes, position) =
            (self.router.shared.routes.read(), self.request.query.get_position());
        let (lock_key, range) = match routes.find_region(position) {
            Some((page, _)) if age.is_some() => (page.get_start(), KeyRange::default()),
            Some((page, index)) => (page.get_range(index).start, page.get_range(index)),
            None => (routes.find_gap(position).start, routes.find_gap(position)),
        };
        Some((get_lock_index(&lock_key), RouteQuery::new(position, range, LOAD_RADIUS)))
    }

    async fn search_stores(&self) {
        let Position::At(key) = self.request.query.get_position() else { return };
        // If the first try is too early, it queues the key for the search that is due next.
        for _ in 0..2 {
            if self.has_new_route() || self.router.search_route(key, None).await {
                return;
            }
            let wake_time = self.router.compute_deadline(MAX_SEARCH_DELAY);
            self.router.get_network().sleep_until(wake_time).await;
        }
    }

    /// An expired route is served too, since it is more useful than an error.
    fn build_response(&self) -> Option<PlacementResponse> {
        self.find_usable_age()?;
        let query = &self.request.query;
        let page =
            self.router.find_cached(query.get_position(), |page, _| page.select_regions(query))?;
        page.map(PlacementResponse::Routes)
    }
}
