//! The parts of the router that the feed, the gateway and the admin client use, and no application does.

use std::time::Duration;

use torpor_proto::placement::{NodeRole, PlacementRequest};
use torpor_proto::request::{Reply, Request};
use torpor_proto::route_page::{Position, Route, RoutePage};
use torpor_proto::{Error, KeyRange, MonotonicTime, NodeId};

use super::{Path, Router};
use crate::{CallError, Network};

/// A router's route cache, and its requests for routes.
pub struct Routes<'a, N> {
    router: &'a Router<N>,
}

impl<'a, N: Network> Routes<'a, N> {
    pub fn new(router: &'a Router<N>) -> Self {
        Self { router }
    }

    pub async fn locate_region(
        self,
        position: Position<'_>,
        deadline: MonotonicTime,
    ) -> Result<(Route, KeyRange), Error> {
        self.router.locate_region(position, deadline).await
    }

    pub fn find_cached<T>(
        self,
        position: Position,
        inspect: impl Fn(&RoutePage, usize) -> T,
    ) -> Option<T> {
        self.router.find_cached(position, inspect)
    }

    pub async fn fetch_routes(
        self,
        request: PlacementRequest,
        position: Position<'_>,
        deadline: MonotonicTime,
    ) -> Result<RoutePage, Error> {
        self.router.fetch_routes(request, position, deadline).await
    }

    pub async fn fetch_routes_of_ranges(
        self,
        ranges: Vec<KeyRange>,
        limit: u32,
        deadline: MonotonicTime,
    ) -> Result<Vec<RoutePage>, Error> {
        self.router.fetch_routes_of_ranges(ranges, limit, deadline).await
    }

    pub async fn fetch_routes_from_stores(self, range: &KeyRange) -> Vec<RoutePage> {
        self.router.fetch_routes_from_stores(range).await
    }

    pub fn sort_by_distance(self, routes: &mut [Route]) {
        self.router.sort_by_distance(routes)
    }
}

/// A router's single calls to a node, and its view of the nodes' health.
pub struct PeerCalls<'a, N> {
    router: &'a Router<N>,
}

impl<'a, N: Network> PeerCalls<'a, N> {
    pub fn new(router: &'a Router<N>) -> Self {
        Self { router }
    }

    pub fn contains_node(self, node: NodeId) -> bool {
        self.router.shared.nodes.contains_node(node)
    }

    pub fn list_members(self) -> Vec<NodeId> {
        self.router.shared.nodes.list_nodes(NodeRole::Placement, 0)
    }

    pub fn call_path(
        self,
        path: Path,
        request: Request,
        deadline: MonotonicTime,
    ) -> impl Future<Output = Result<Reply, CallError>> + Send {
        self.router.call_path(path, request, deadline)
    }

    pub fn choose_proxy(self, node: NodeId) -> Option<NodeId> {
        self.router.choose_proxy(node)
    }

    pub fn is_suspected(self, node: NodeId) -> bool {
        self.router.is_suspected(node)
    }

    pub fn record_contact(self, store: NodeId) {
        self.router.record_contact(store)
    }

    pub async fn probe_store(self, store: NodeId, deadline: MonotonicTime) -> bool {
        self.router.probe_store(store, deadline).await
    }

    pub async fn wait_for_silence(
        self,
        path: Path,
        silence_start: MonotonicTime,
        timeout: Duration,
    ) {
        self.router.wait_for_silence(path, silence_start, timeout).await
    }

    pub async fn wait_for_transfer_end(self, path: Path, timeout: Duration) {
        self.router.wait_for_transfer_end(path, timeout).await
    }

    pub fn is_client_link_saturated(self) -> bool {
        self.router.is_client_link_saturated()
    }

    pub async fn run_until_stalled<T>(
        self,
        timeout: Duration,
        operation: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        self.router.run_until_stalled(timeout, operation).await
    }

    pub async fn refresh_feed_addresses(self, deadline: MonotonicTime) {
        self.router.refresh_feed_addresses(deadline).await
    }

    pub async fn discover_nodes(self, deadline: MonotonicTime) {
        self.router.discover_nodes(deadline).await
    }
}
