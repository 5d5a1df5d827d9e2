//! The router: finds the right node for each request, and retries until the deadline.

mod bulk;
mod cache;
mod call;
mod caller;
mod cluster;
mod commit;
mod contended_keys;
mod delete_prefix;
mod health;
mod hedge;
mod isolation;
mod keep_alive;
mod locate;
mod nodes;
mod page_search;
mod pings;
mod preference;
mod read;
mod relay;
mod reserve;
mod reserved_writer;
mod retry;
mod route_index;
mod route_load;
mod route_server;
mod scan;
mod slow_links;
mod stalled_writes;
mod store_routes;
mod throttles;
mod tries;
mod views;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use torpor_flow::RetryBudgets;
use torpor_proto::placement::Topology;
use torpor_proto::{Key, MonotonicTime, NodeId};

use self::cache::RouteCache;
pub use self::call::Target;
use self::caller::CallerSettings;
pub use self::cluster::DISCOVERY_INTERVAL;
pub use self::cluster::{RegionInfo, get_step_timeout};
pub use self::commit::CommitRequest;
use self::contended_keys::ContendedKeys;
pub use self::delete_prefix::{DeletePrefixOptions, DeletionCounts};
pub use self::health::Path;
use self::hedge::Hedging;
pub use self::keep_alive::MAX_PARALLEL_PARTS;
use self::locate::MAX_ROUTE_LOADS;
pub use self::nodes::Location;
use self::nodes::NodeTable;
pub use self::pings::{MAX_PING_DELAY, MIN_DEFERRED_PING_DELAY, PingBudget};
pub use self::read::{Freshness, GetResult, MultiGetResult, ReadOptions};
pub use self::relay::PlacementRelay;
pub(crate) use self::reserve::{MAX_RESERVED_KEYS, ReservationGuard};
pub use self::reserved_writer::{Reservation, ReservedWriter};
pub use self::retry::{Retry, RetryPolicy};
use self::route_index::RouteIndex;
use self::route_load::DirectoryOutage;
pub use self::route_server::RouteServer;
pub use self::scan::{Scan, ScanPage, ScanRow};
pub use self::slow_links::{MAX_TRANSFER_DURATION, SLOW_LINK_LIFETIME};
pub use self::views::{PeerCalls, Routes};
use crate::Network;
use crate::route_page::Route;

/// A handle to a cluster. Clones share the route cache and the nodes' health.
///
/// Every `timeout` parameter covers all retries of that call.
pub struct Router<N> {
    shared: Arc<Shared<N>>,
    caller: CallerSettings,
    /// Of the oldest reservation that was refused to this clone's runner, or `u64::MAX`.
    refused_first_try_ms: AtomicU64,
}

struct Shared<N> {
    network: N,
    nodes: NodeTable,
    routes: RwLock<RouteCache>,
    route_index: RouteIndex,
    directory_outage: DirectoryOutage,
    contended_keys: ContendedKeys,
    /// Whether the latest reservation in several regions was too slow to take them one after another.
    has_slow_reservations: AtomicBool,
    route_load_locks: [futures::lock::Mutex<()>; MAX_ROUTE_LOADS],
    address_refresh_time: AtomicU64,
    discovery_time: AtomicU64,
    route_refresh_time: AtomicU64,
    member_query_time: AtomicU64,
    key_search_time: AtomicU64,
    range_search_time: AtomicU64,
    queued_search_keys: Mutex<BTreeSet<Key>>,
    /// Until this time, every try outlasts a slow transfer.
    slow_link_deadline: AtomicU64,
    /// From this time on, a bounded scan with a stalled snapshot tries to get a fresh one.
    fresh_page_time: AtomicU64,
    retry_budgets: RetryBudgets,
    stalled_writes: stalled_writes::StalledWrites,
    /// Separate budgets, so that the search for a slow node cannot delay a failover.
    silence_pings: PingBudget,
    latency_pings: PingBudget,
}

impl<N> Router<N> {
    fn from_parts(shared: Arc<Shared<N>>, caller: CallerSettings) -> Self {
        Self { shared, caller, refused_first_try_ms: AtomicU64::new(u64::MAX) }
    }
}

impl<N> Clone for Router<N> {
    fn clone(&self) -> Self {
        Self::from_parts(self.shared.clone(), self.caller.clone())
    }
}

impl<N: Network> Router<N> {
    /// Creates a router that prefers the replicas in `zone`.
    pub fn new(network: N, zone: Option<String>, topology: Topology) -> Self {
        Self::with_location(network, Location { zone, store: None }, topology)
    }

    pub fn with_location(network: N, location: Location, topology: Topology) -> Self {
        network.learn_topology(&topology);
        let shared = Shared {
            nodes: NodeTable::new(topology, location),
            routes: RwLock::default(),
            route_index: RouteIndex::default(),
            directory_outage: DirectoryOutage::default(),
            contended_keys: ContendedKeys::default(),
            has_slow_reservations: AtomicBool::default(),
            route_load_locks: Default::default(),
            address_refresh_time: AtomicU64::new(network.now().0),
            discovery_time: AtomicU64::new(network.now().0),
            route_refresh_time: AtomicU64::new(network.now().0),
            queued_search_keys: Default::default(),
            member_query_time: AtomicU64::new(network.now().0),
            key_search_time: AtomicU64::new(network.now().0),
            range_search_time: AtomicU64::new(network.now().0),
            slow_link_deadline: AtomicU64::default(),
            fresh_page_time: AtomicU64::default(),
            retry_budgets: RetryBudgets::default(),
            stalled_writes: Default::default(),
            silence_pings: PingBudget::default(),
            latency_pings: PingBudget::default(),
            network,
        };
        Self::from_parts(Arc::new(shared), CallerSettings::default())
    }

    pub fn get_network(&self) -> &N {
        &self.shared.network
    }

    pub fn get_topology(&self) -> Arc<Topology> {
        self.shared.nodes.get_topology()
    }

    pub(crate) fn get_contended_keys(&self) -> &ContendedKeys {
        &self.shared.contended_keys
    }

    /// Puts the nearest store of each route first.
    pub(crate) fn sort_by_distance(&self, routes: &mut [Route]) {
        let nodes = &self.shared.nodes;
        for route in routes {
            route.stores.sort_by_key(|store| nodes.get_distance(*store));
        }
    }

    /// Returns a store that may be able to forward a request to `node`.
    pub(crate) fn choose_proxy(&self, node: NodeId) -> Option<NodeId> {
        self.shared.nodes.choose_proxy(node, &[], self.get_network().get_random())
    }

    pub(crate) fn is_suspected(&self, node: NodeId) -> bool {
        self.shared.nodes.get_health(node).direct.is_suspected()
    }

    /// Notes that `store` has answered a feed poll, so that it can relay requests for routes.
    pub(crate) fn record_contact(&self, store: NodeId) {
        self.shared.nodes.get_health(store).record_contact(self.get_network().now());
    }

    pub fn compute_deadline(&self, timeout: Duration) -> MonotonicTime {
        self.get_network().now() + timeout
    }
}
