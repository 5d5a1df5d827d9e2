//! A mock cluster: real gateways over a model of the stores, on a virtual clock.

mod feed;
mod store;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::executor::LocalPool;
use futures::future::{BoxFuture, Either, pending, select};
use futures::task::LocalSpawnExt;
use parking_lot::{Mutex, MutexGuard};
use rand::Rng;
use torpor_gateway::{Gateway, Host};
use torpor_proto::feed::FeedPoll;
use torpor_proto::inspection::{Inspection, KeySearch};
use torpor_proto::placement::{Decision, DecisionRequest};
use torpor_proto::request::{RegionRequest, Reply, Request, Response};
use torpor_proto::txn::{AttemptId, Mutation};
use torpor_proto::{Error, Key, MonotonicTime, NodeId, RegionId, Timestamp, codec};
use torpor_routing::{CallError, CommitRequest, Network, Router, SLOW_TRANSFER_DURATION};

pub use self::store::{DecisionFault, Model};

pub const TIMEOUT: Duration = Duration::from_secs(10);
const ROUND_INTERVAL: Duration = Duration::from_millis(100);
const SLOW_LINK_STEP: Duration = Duration::from_millis(10);
/// 1 Mbit/s.
const SLOW_LINK_BYTES_PER_STEP: usize = 1250;
const WORKER_COUNT: usize = 2;

pub fn make_key(index: usize) -> Key {
    format!("k{index:06}").into()
}

pub fn make_put(key_index: usize, value: &str) -> Mutation {
    Mutation::Put { key: make_key(key_index), value: value.to_owned().into() }
}

pub fn make_commit(key_indexes: &[usize], value: &str) -> CommitRequest {
    let mutations = key_indexes.iter().map(|index| make_put(*index, value)).collect();
    CommitRequest { mutations, ..CommitRequest::default() }
}

#[derive(Default)]
pub struct Faults {
    /// These nodes handle nothing and answer nothing.
    pub frozen: BTreeSet<NodeId>,
    /// Calls to these nodes are not sent.
    pub killed: BTreeSet<NodeId>,
    /// These nodes get no call from a client, and do get those of stores.
    pub cut_from_client: BTreeSet<NodeId>,
    /// These nodes get no call from a store, and do get those of placement members.
    pub cut_from_stores: BTreeSet<NodeId>,
    /// What the failure detector of every store reports.
    pub silent_neighbors: Vec<NodeId>,
    pub is_search_refused: bool,
    pub reply_loss_probability: f64,
    pub extra_latency: Duration,
    /// Added to every call to a node.
    pub link_delays: BTreeMap<NodeId, Duration>,
    /// Added to every call to a node, except for pings.
    pub queue_delays: BTreeMap<NodeId, Duration>,
    /// A member handles one request at a time, and each takes this long.
    pub member_service_time: Duration,
    /// These stores refuse every region's request as unavailable.
    pub catching_up: BTreeSet<NodeId>,
    /// The clients' connections to these nodes share `SLOW_LINK_BYTES_PER_STEP` evenly.
    pub behind_slow_link: BTreeSet<NodeId>,
}

impl Faults {
    fn get_delay(&self, node: NodeId, request: &Request) -> Duration {
        let queue_delay =
            self.queue_delays.get(&node).filter(|_| !matches!(request, Request::Ping));
        self.link_delays.get(&node).into_iter().chain(queue_delay).sum::<Duration>()
            + self.extra_latency
    }
}

#[derive(Default)]
struct SlowConnection {
    queued_bytes: usize,
    delivered_bytes: usize,
    busy_duration: Duration,
    slow_transfer_time: MonotonicTime,
}

pub struct State {
    pub model: Model,
    pub faults: Faults,
    /// Every call of a client.
    pub client_calls: Vec<(NodeId, Request)>,
    /// Every call of a store to another node.
    pub store_calls: Vec<(NodeId, Request)>,
    connections: BTreeMap<NodeId, SlowConnection>,
    member_idle_times: BTreeMap<NodeId, MonotonicTime>,
    timers: BTreeMap<MonotonicTime, Vec<oneshot::Sender<()>>>,
    spawned: Vec<BoxFuture<'static, ()>>,
    gateways: BTreeMap<NodeId, Gateway<MockNode>>,
}

#[derive(Clone)]
pub struct Cluster(Arc<Mutex<State>>);

/// Runs `test` against stores 1 to 6 in zones a, b, c, a, b, c. Region `i + 1` starts at
/// `make_key(10 * i)`, and is first led by store `i % 6 + 1`, with replicas on the next two.
pub fn run_test(seed: u64, region_count: usize, test: impl AsyncFnOnce(Cluster) + 'static) {
    let cluster = Cluster(Arc::new(Mutex::new(State {
        model: Model::new(seed, region_count),
        faults: Faults::default(),
        client_calls: Vec::new(),
        store_calls: Vec::new(),
        connections: BTreeMap::new(),
        member_idle_times: BTreeMap::new(),
        timers: BTreeMap::new(),
        spawned: Vec::new(),
        gateways: BTreeMap::new(),
    })));
    let topology = cluster.lock().model.get_topology();
    for store in store::STORES.map(NodeId) {
        let host = MockNode { cluster: cluster.clone(), store: Some(store) };
        let gateway = Gateway::new(host, store, topology.clone());
        cluster.lock().gateways.insert(store, gateway);
    }
    cluster.spawn(cluster.clone().run_rounds());
    let mut pool = LocalPool::new();
    let mut test = pool.spawner().spawn_local_with_handle(test(cluster.clone())).unwrap();
    loop {
        pool.run_until_stalled();
        if (&mut test).now_or_never().is_some() {
            break;
        }
        let mut state = cluster.lock();
        if state.spawned.is_empty() {
            let (time, timers) = state.timers.pop_first().unwrap();
            assert!(time.0 < 3_600_000_000, "seed {seed}: the test has run for a virtual hour");
            state.model.now = state.model.now.max(time);
            timers.into_iter().for_each(|timer| timer.send(()).unwrap_or_default());
        }
        state.spawned.drain(..).for_each(|future| pool.spawner().spawn_local(future).unwrap());
    }
    cluster.lock().gateways.clear();
}

impl Cluster {
    pub fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock()
    }

    pub fn now(&self) -> MonotonicTime {
        self.lock().model.now
    }

    pub fn create_router(&self, zone: &str) -> Router<MockNode> {
        let topology = self.lock().model.get_topology();
        self.create_router_with_topology(zone, topology)
    }

    pub fn create_router_with_topology(
        &self,
        zone: &str,
        topology: torpor_proto::placement::Topology,
    ) -> Router<MockNode> {
        Router::new(MockNode { cluster: self.clone(), store: None }, Some(zone.into()), topology)
    }

    pub fn get_gateway(&self, store: NodeId) -> Gateway<MockNode> {
        self.lock().gateways[&store].clone()
    }

    pub fn spawn(&self, future: impl Future<Output = ()> + Send + 'static) {
        self.lock().spawned.push(future.boxed());
    }

    pub async fn sleep(&self, duration: Duration) {
        self.sleep_until(self.now() + duration).await;
    }

    /// Returns the output of `future`, and the virtual time that it took.
    pub async fn measure<T>(&self, future: impl Future<Output = T>) -> (T, Duration) {
        let start_time = self.now();
        (future.await, self.now() - start_time)
    }

    /// Counts and forgets the recorded calls of clients.
    pub fn take_call_count(&self, is_counted: impl Fn(NodeId, &Request) -> bool) -> usize {
        self.lock().client_calls.drain(..).filter(|call| is_counted(call.0, &call.1)).count()
    }

    async fn sleep_until(&self, deadline: MonotonicTime) {
        let (sender, receiver) = oneshot::channel();
        self.lock().timers.entry(deadline).or_default().push(sender);
        receiver.await.unwrap();
    }

    async fn run_rounds(self) {
        loop {
            self.sleep(ROUND_INTERVAL).await;
            let state = &mut *self.lock();
            state.model.remove_aborted_locks();
            state.model.run_round(&(&state.faults.frozen | &state.faults.killed));
        }
    }

    /// Waits until `byte_count` bytes have passed the slow link, behind the connection's earlier ones.
    async fn transfer_bytes(&self, node: NodeId, byte_count: usize) {
        let (start_offset, end_offset) = {
            let mut state = self.lock();
            let connection = state.connections.entry(node).or_default();
            connection.queued_bytes += byte_count;
            (connection.queued_bytes - byte_count, connection.queued_bytes)
        };
        while self.lock().connections[&node].delivered_bytes < end_offset {
            self.sleep(SLOW_LINK_STEP).await;
            let State { connections, model, .. } = &mut *self.lock();
            let busy_count =
                connections.values().filter(|it| it.delivered_bytes < it.queued_bytes).count();
            let connection = connections.get_mut(&node).unwrap();
            if (start_offset..end_offset).contains(&connection.delivered_bytes) {
                connection.delivered_bytes += SLOW_LINK_BYTES_PER_STEP / busy_count;
                connection.busy_duration += SLOW_LINK_STEP;
                if connection.busy_duration >= SLOW_TRANSFER_DURATION {
                    connection.slow_transfer_time = model.now;
                }
                if connection.delivered_bytes >= connection.queued_bytes {
                    connection.delivered_bytes = connection.queued_bytes;
                    connection.busy_duration = Duration::ZERO;
                }
            }
        }
    }

    async fn serve_call(self, node: NodeId, request: Request, is_client: bool) -> Reply {
        let is_link_slow = is_client && self.lock().faults.behind_slow_link.contains(&node);
        if is_link_slow {
            self.transfer_bytes(node, codec::encode(&request).len()).await;
        }
        let latency = Duration::from_micros(self.lock().model.rng.random_range(200..1000));
        let extra_latency = self.lock().faults.get_delay(node, &request);
        self.sleep(latency + extra_latency).await;
        self.hang_if(|state| is_client && state.faults.cut_from_client.contains(&node)).await;
        self.hang_if(|state| !is_client && state.faults.cut_from_stores.contains(&node)).await;
        self.hang_if(|state| state.faults.frozen.contains(&node)).await;
        let gateway = self.lock().gateways.get(&node).cloned();
        let reply = match (gateway, request) {
            (Some(gateway), request) if is_client => gateway.handle_client_request(request).await,
            (Some(gateway), request) => gateway.handle_peer_request(request).await,
            (None, Request::Ping) => Ok(Response::Done),
            (None, Request::Forward { store, .. }) => {
                self.hang_if(|state| state.faults.frozen.contains(&store)).await;
                match self.lock().faults.killed.contains(&store) {
                    true => Err(Error::Unavailable("the store is down".into())),
                    false => Ok(Response::Done),
                }
            }
            (None, Request::Placement(request)) => {
                self.wait_for_member(node).await;
                self.lock().model.serve_placement(*request)
            }
            (None, request) => panic!("placement member {node} got {request:?}"),
        };
        self.hang_if(|state| state.faults.frozen.contains(&node)).await;
        self.hang_if(|state| state.model.rng.random_bool(state.faults.reply_loss_probability))
            .await;
        if is_link_slow {
            self.transfer_bytes(node, codec::encode(&reply).len()).await;
        }
        reply
    }

    async fn wait_for_member(&self, member: NodeId) {
        let (now, service_time) = (self.now(), self.lock().faults.member_service_time);
        if !service_time.is_zero() {
            let old_time = self.lock().member_idle_times.remove(&member).unwrap_or_default();
            let idle_time = old_time.max(now) + service_time;
            self.lock().member_idle_times.insert(member, idle_time);
            self.sleep_until(idle_time).await;
        }
    }

    async fn hang_if(&self, condition: impl FnOnce(&mut State) -> bool) {
        if condition(&mut self.lock()) {
            pending::<()>().await;
        }
    }
}

/// A client, or the host of a store's gateway.
pub struct MockNode {
    cluster: Cluster,
    store: Option<NodeId>,
}

impl Network for MockNode {
    async fn call(
        &self,
        node: NodeId,
        request: Request,
        deadline: MonotonicTime,
    ) -> Result<Reply, CallError> {
        assert_ne!(Some(node), self.store, "a host is asked to call its own store");
        if self.store.is_none() {
            self.cluster.lock().client_calls.push((node, request.clone()));
        } else {
            self.cluster.lock().store_calls.push((node, request.clone()));
        }
        if self.cluster.lock().faults.killed.contains(&node) {
            return Err(CallError::NotSent);
        }
        let (sender, receiver) = oneshot::channel();
        let reply = self.cluster.clone().serve_call(node, request, self.store.is_none());
        self.cluster.spawn(reply.map(|reply| sender.send(reply).unwrap_or_default()));
        match select(receiver, self.sleep_until(deadline).boxed()).await {
            Either::Left((reply, _)) => Ok(reply.unwrap()),
            Either::Right(_) => Err(CallError::NoReply),
        }
    }

    async fn sleep_until(&self, deadline: MonotonicTime) {
        self.cluster.sleep_until(deadline).await;
    }

    fn now(&self) -> MonotonicTime {
        self.cluster.now()
    }

    fn get_unix_ms(&self) -> u64 {
        self.cluster.lock().model.get_unix_ms()
    }

    fn get_slow_transfer_time(&self, node: NodeId) -> MonotonicTime {
        let state = self.cluster.lock();
        let connection = state.connections.get(&node).filter(|_| self.store.is_none());
        connection.map(|it| it.slow_transfer_time).unwrap_or_default()
    }

    fn list_silent_neighbors(&self) -> Option<Vec<NodeId>> {
        Some(self.cluster.lock().faults.silent_neighbors.clone())
    }

    fn get_random(&self) -> u64 {
        self.cluster.lock().model.rng.random()
    }
}

impl Host for MockNode {
    fn get_worker_count(&self) -> usize {
        WORKER_COUNT
    }

    fn get_worker_index(&self, region: RegionId) -> usize {
        region.0 as usize / 6 % WORKER_COUNT
    }

    async fn call_worker(&self, worker_index: usize, request: RegionRequest) -> Reply {
        assert_eq!(worker_index, self.get_worker_index(request.region));
        if self.cluster.lock().faults.catching_up.contains(&self.store.unwrap()) {
            return Err(Error::Unavailable("the replica is catching up".into()));
        }
        self.cluster.lock().model.serve_region(self.store.unwrap(), request)
    }

    async fn poll_worker(&self, worker_index: usize, poll: Box<FeedPoll>) -> Reply {
        assert!(poll.added.iter().all(|added| self.get_worker_index(added.region) == worker_index));
        let store = self.store.unwrap();
        if !poll.is_immediate {
            // Each store's rounds have their own phase.
            let interval = ROUND_INTERVAL.as_micros() as u64;
            let phase = u64::from(store.0) * 15_000;
            let wait = interval - (self.now().0 + interval - phase) % interval;
            self.cluster.sleep(Duration::from_micros(wait)).await;
        }
        self.cluster.lock().model.serve_poll(store, worker_index, *poll)
    }

    async fn get_timestamp(&self) -> Option<Timestamp> {
        Some(self.cluster.lock().model.issue_timestamp())
    }

    async fn decide(&self, request: DecisionRequest) -> Option<Decision> {
        self.cluster.sleep(Duration::from_millis(1)).await;
        self.cluster.lock().model.decide(request)
    }

    fn finalize(&self, attempt: AttemptId) {
        self.cluster.lock().model.finalize(attempt);
    }

    async fn inspect_store(&self, inspection: Inspection) -> Reply {
        let state = self.cluster.lock();
        match inspection {
            Inspection::LocateKeys(KeySearch::Indexed(keys)) if !state.faults.is_search_refused => {
                Ok(state.model.locate_keys(self.store.unwrap(), &keys))
            }
            _ => Err(Error::Unavailable("the mock refuses this inspection".into())),
        }
    }

    fn spawn(&self, future: BoxFuture<'static, ()>) {
        self.cluster.spawn(future);
    }
}
