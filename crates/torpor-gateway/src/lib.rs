//! The gateway: what a store does with each request that it receives.
//!
//! It is async but free of I/O: it reaches the store and the network only through [`Host`].

mod coordinator;
mod lease;
mod parts;
mod registry;

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use parking_lot::{Mutex, RwLock};
use torpor_flow::{Cost, WorkClass};
use torpor_proto::feed::{FeedFrame, FeedPoll};
use torpor_proto::inspection::Inspection;
use torpor_proto::placement::{Decision, DecisionRequest, Topology};
use torpor_proto::request::{RegionRequest, Reply, Request, Response};
use torpor_proto::txn::AttemptId;
use torpor_proto::{Error, MonotonicTime, NodeId, RegionId, Timestamp, TxnId};
use torpor_routing::{
    AsyncWindow, CallError, Location, Network, PlacementRelay, RouteServer, Router,
    expect_response, run_until,
};

use self::registry::Registry;

/// How long a store waits for the node to which it forwards a request.
const FORWARD_TIMEOUT: Duration = Duration::from_secs(5);

/// About 350 transactions in three regions each, or one in 1,000 regions.
const COORDINATION_WINDOW_PER_WORKER: Cost = Cost(100_000);

/// The store that a gateway runs in. Its [`Network::call`] only ever addresses other nodes.
pub trait Host: Network {
    fn get_worker_count(&self) -> usize;

    fn get_worker_index(&self, region: RegionId) -> usize;

    /// Returns the cost of the transactions of one class that the store coordinates at once.
    fn get_coordination_window(&self) -> Cost {
        Cost(COORDINATION_WINDOW_PER_WORKER.0 * self.get_worker_count() as u64)
    }

    fn call_worker(
        &self,
        worker_index: usize,
        request: RegionRequest,
    ) -> impl Future<Output = Reply> + Send;

    fn poll_worker(
        &self,
        worker_index: usize,
        poll: Box<FeedPoll>,
    ) -> impl Future<Output = Reply> + Send;

    /// Returns a timestamp of the store's latest round, and when it was received.
    fn find_observed_timestamp(&self) -> Option<(Timestamp, MonotonicTime)> {
        None
    }

    /// Returns `None` if the timestamp service did not answer in time.
    fn get_timestamp(&self) -> impl Future<Output = Option<Timestamp>> + Send;

    /// Returns `None` if the timestamp service did not answer in time. The request may still take
    /// effect.
    fn decide(&self, request: DecisionRequest) -> impl Future<Output = Option<Decision>> + Send;

    /// Reports that every lock of a committed attempt has been resolved.
    fn finalize(&self, attempt: AttemptId);

    fn inspect_store(&self, _inspection: Inspection) -> impl Future<Output = Reply> + Send {
        async { Err(Error::Unavailable("this store answers no inspection".into())) }
    }

    fn run_backup_job(&self, _job: Bytes, _is_restore: bool) -> impl Future<Output = Reply> + Send {
        async { Err(Error::Unavailable("this store runs no backup job".into())) }
    }

    /// Reports how long a transaction that this store coordinated took.
    fn record_coordination(&self, _duration: Duration, _reply: &Reply) {}

    /// Runs `future` in the background, until it ends or the store stops.
    fn spawn(&self, future: BoxFuture<'static, ()>);
}

/// Serves any [`Request`] in one store. Clones share their state.
pub struct Gateway<H> {
    shared: Arc<Shared<H>>,
}

struct Shared<H> {
    router: Router<GatewayNetwork<H>>,
    route_server: RouteServer,
    placement_relay: Arc<PlacementRelay>,
    registry: Mutex<Registry>,
    coordination_window: AsyncWindow,
    bulk_coordination_window: AsyncWindow,
    /// When an attempt last found each of these regions without a leader.
    stall_times: RwLock<BTreeMap<RegionId, MonotonicTime>>,
    /// When each transaction with a lease is abandoned, unless its caller sends a `KeepAlive`.
    caller_deadlines: Mutex<BTreeMap<TxnId, MonotonicTime>>,
    /// An issued timestamp, and when it was received.
    recent_timestamp: Mutex<Option<(Timestamp, MonotonicTime)>>,
}

impl<H> Clone for Gateway<H> {
    fn clone(&self) -> Self {
        Self { shared: self.shared.clone() }
    }
}

impl<H: Host> Gateway<H> {
    pub fn new(host: H, store: NodeId, topology: Topology) -> Self {
        let node = topology.nodes.iter().find(|node| node.id == store);
        let location = Location { zone: node.map(|node| node.zone.clone()), store: Some(store) };
        let window_size = host.get_coordination_window();
        let shared = Arc::new_cyclic(|gateway| {
            let network = GatewayNetwork { host, store, gateway: gateway.clone() };
            Shared {
                router: Router::with_location(network, location, topology),
                route_server: RouteServer::new(store),
                placement_relay: PlacementRelay::new(FORWARD_TIMEOUT),
                registry: Mutex::default(),
                coordination_window: AsyncWindow::new(window_size, WorkClass::Write),
                bulk_coordination_window: AsyncWindow::new(window_size, WorkClass::BulkWrite),
                stall_times: RwLock::default(),
                caller_deadlines: Mutex::default(),
                recent_timestamp: Mutex::default(),
            }
        });
        Self { shared }
    }

    /// Returns a router that prefers this store, and then its zone.
    pub fn get_router(&self) -> &Router<GatewayNetwork<H>> {
        &self.shared.router
    }

    pub fn get_host(&self) -> &H {
        &self.get_router().get_network().host
    }

    /// Serves a request from a client, which may not use a coordinator's operations.
    pub async fn handle_client_request(&self, request: Request) -> Reply {
        let inner_request = match &request {
            Request::Forward { request, .. } => request,
            request => request,
        };
        if matches!(inner_request, Request::Region(inner) if inner.operation.is_internal()) {
            let message = "only a store may send Lock, Resolve or RecordOutcome";
            return Err(Error::InvalidArgument(message.into()));
        }
        self.handle_peer_request(request).await
    }

    /// Serves a request from another store.
    pub async fn handle_peer_request(&self, request: Request) -> Reply {
        match request {
            Request::Region(request) => self.get_router().get_network().call_worker(request).await,
            request => self.dispatch_request(request).await,
        }
    }

    /// The future is boxed because a forwarded request can come back here through the router.
    fn dispatch_request(&self, request: Request) -> BoxFuture<'_, Reply> {
        let router = self.get_router();
        match request {
            Request::Region(request) => router.get_network().call_worker(request).boxed(),
            Request::Coordinate(request) => {
                let (network, start) = (router.get_network(), router.get_network().now());
                let record = move |reply: &Reply| {
                    network.host.record_coordination(network.now() - start, reply)
                };
                self.coordinate_txn(*request).inspect(record).boxed()
            }
            Request::Inspect(inspection) => self.get_host().inspect_store(inspection).boxed(),
            Request::RunBackupJob { job, is_restore } => {
                self.get_host().run_backup_job(job, is_restore).boxed()
            }
            Request::Ping => async { Ok(Response::Done) }.boxed(),
            Request::KeepAlive(txn) => {
                self.record_keep_alive(txn);
                async { Ok(Response::Done) }.boxed()
            }
            Request::PollFeed(poll) => self.poll_workers(*poll).boxed(),
            Request::GetTimestamp => {
                async { self.fetch_timestamp().await.map(Response::Timestamp) }.boxed()
            }
            Request::Placement(request) => {
                self.shared.placement_relay.relay_request(router, *request).boxed()
            }
            Request::GetRoutes(request) => (self.shared.route_server)
                .serve_request(router, *request, |load| self.get_host().spawn(load))
                .map(|result| result.map(|response| Response::Placement(response.into())))
                .boxed(),
            Request::WithServiceClass { .. } => async {
                Err(Error::InvalidArgument("only a store may send WithServiceClass".into()))
            }
            .boxed(),
            Request::Forward { store, request } => self.forward_request(store, *request).boxed(),
        }
    }

    async fn forward_request(&self, store: NodeId, request: Request) -> Reply {
        if matches!(request, Request::Forward { .. }) {
            return Err(Error::InvalidArgument("a Forward request holds another Forward".into()));
        }
        let network = self.get_router().get_network();
        network.call(store, request, network.now() + FORWARD_TIMEOUT).await.unwrap_or_else(|_| {
            let proxy = network.store;
            Err(Error::Unavailable(format!("store {proxy} got no reply from node {store}")))
        })
    }

    async fn fetch_timestamp(&self) -> Result<Timestamp, Error> {
        self.get_host().get_timestamp().await.ok_or_else(|| {
            Error::Unavailable("the timestamp service did not answer; check `torpor status`".into())
        })
    }

    /// Sends each worker its share of `poll`, and merges their frames.
    async fn poll_workers(&self, mut poll: FeedPoll) -> Reply {
        let host = self.get_host();
        // Every worker needs the owners, which a first poll has in `removed`.
        let removed =
            if poll.sequence == 0 { Vec::new() } else { std::mem::take(&mut poll.removed) };
        let added = std::mem::take(&mut poll.added);
        let mut polls = vec![poll; host.get_worker_count()];
        for region in removed {
            polls[host.get_worker_index(region)].removed.push(region);
        }
        for subscription in added {
            polls[host.get_worker_index(subscription.region)].added.push(subscription);
        }
        let calls = polls.into_iter().enumerate().map(|(i, poll)| host.poll_worker(i, poll.into()));
        let mut merged = Box::<FeedFrame>::default();
        for response in try_join_all(calls).await? {
            merged.append_frame(*expect_response!(response, Response::Feed)?);
        }
        merged.limit_size(torpor_proto::feed::MAX_FRAME_WRITE_BYTES);
        Ok(match self.get_router().get_topology().get_generation() {
            0 => Response::Feed(merged),
            generation => Response::FeedAfterRecovery { generation, frame: merged },
        })
    }
}

/// The network of a store's own router. It serves a call to this store without a connection.
pub struct GatewayNetwork<H> {
    host: H,
    store: NodeId,
    gateway: Weak<Shared<H>>,
}

impl<H: Host> GatewayNetwork<H> {
    fn call_worker(&self, request: RegionRequest) -> impl Future<Output = Reply> + Send {
        self.host.call_worker(self.host.get_worker_index(request.region), request)
    }
}

impl<H: Host> Network for GatewayNetwork<H> {
    async fn call(
        &self,
        node: NodeId,
        request: Request,
        deadline: MonotonicTime,
    ) -> Result<Reply, CallError> {
        if node != self.store {
            return self.host.call(node, request, deadline).await;
        }
        let gateway = Gateway { shared: self.gateway.upgrade().ok_or(CallError::NotSent)? };
        let reply = gateway.dispatch_request(request);
        run_until(&self.host, deadline, reply).await.ok_or(CallError::NoReply)
    }

    fn send_request(&self, node: NodeId, request: Request, deadline: MonotonicTime) {
        if let Some(shared) = self.gateway.upgrade() {
            self.host.spawn(Box::pin(async move {
                _ = shared.router.get_network().call(node, request, deadline).await;
            }));
        }
    }

    fn sleep_until(&self, deadline: MonotonicTime) -> impl Future<Output = ()> + Send {
        self.host.sleep_until(deadline)
    }

    fn now(&self) -> MonotonicTime {
        self.host.now()
    }

    fn get_unix_ms(&self) -> u64 {
        self.host.get_unix_ms()
    }

    fn get_cluster_ms(&self) -> u64 {
        self.host.get_cluster_ms()
    }

    fn has_cluster_time(&self) -> bool {
        self.host.has_cluster_time()
    }

    fn get_slow_transfer_time(&self, node: NodeId) -> MonotonicTime {
        self.host.get_slow_transfer_time(node)
    }

    fn list_silent_neighbors(&self) -> Option<Vec<NodeId>> {
        self.host.list_silent_neighbors()
    }

    fn get_random(&self) -> u64 {
        self.host.get_random()
    }

    fn learn_topology(&self, topology: &Topology) {
        self.host.learn_topology(topology);
    }
}
