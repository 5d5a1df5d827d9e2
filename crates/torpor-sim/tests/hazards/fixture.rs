//! The steps that the scripts are written in.

use std::cell::Cell;
use std::ops::{Deref, DerefMut};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::rc::Rc;
use std::time::Duration;

use torpor_proto::message::{NodeMessage, RegionBody};
use torpor_proto::region::ReplicaStatus;
use torpor_proto::txn::{Mutation, Outcome};
use torpor_proto::{Error, Key, NodeId, RegionId, Timestamp, Value};
use torpor_routing::{Freshness, Network, ReadOptions};
use torpor_sim::{
    Cluster, ClusterConfig, ConsumerOptions, Fault, FaultId, FeedProgress, Links, MessageFilter,
    NodeSet, Pending, Property, Runtime, SentMessage, Session, TxnDraft, VirtualTime, filters,
    get_key,
};

pub const REGION: RegionId = RegionId(1);
/// The right neighbor of `REGION`.
pub const NEXT_REGION: RegionId = RegionId(2);
pub const MILLISECOND: Duration = Duration::from_millis(1);
pub const SECOND: Duration = Duration::from_secs(1);
/// The bound of promise P4.
pub const MAX_LAG: Duration = Duration::from_secs(3);
/// Covers the detection of a failed leader and one election.
pub const FAILOVER_TIMEOUT: Duration = Duration::from_millis(1500);
const READ_TIMEOUT: Duration = Duration::from_millis(300);

pub const ALL_BUT_READS: MessageFilter = MessageFilter {
    name: "ALL_BUT_READS",
    matches: |message| {
        !(filters::READ_QUERIES.matches)(message) && !(filters::READ_CONFIRMATIONS.matches)(message)
    },
};
pub const MESSAGES_OF_REGION: MessageFilter = MessageFilter {
    name: "MESSAGES_OF_REGION",
    matches: |message| matches!(message, NodeMessage::Region(message) if message.region == REGION),
};

pub const MESSAGES_OF_NEXT_REGION: MessageFilter = MessageFilter {
    name: "MESSAGES_OF_NEXT_REGION",
    matches: |message| matches!(message, NodeMessage::Region(it) if it.region == NEXT_REGION),
};

pub const SNAPSHOT_PULLS: MessageFilter = MessageFilter {
    name: "SNAPSHOT_PULLS",
    matches: |message| matches!(message, NodeMessage::Region(it) if matches!(it.body, RegionBody::SnapshotPull(_))),
};

pub type ReadResult = Result<Option<Value>, Error>;
pub type WriteResult = Result<Outcome, Error>;

/// A cluster whose regions are hibernated, with a consumer of all keys. `key` is in `REGION`, and has
/// the value "old". `leader` and `followers` are that region's stores at the start.
pub struct Script {
    cluster: Cluster,
    pub key: Key,
    pub leader: NodeId,
    pub followers: [NodeId; 2],
    pub consumer: NodeId,
    pub progress: FeedProgress,
    loops: Vec<Pending<()>>,
    is_stopping: Rc<Cell<bool>>,
}

/// What a background loop has done so far.
#[derive(Default)]
pub struct LoopStatistics {
    pub success_count: Cell<usize>,
    pub max_latency: Cell<Duration>,
}

/// Runs `steps` twice, once for each order of the followers, since their rank decides elections.
pub fn run_script(steps: impl Fn(&mut Script)) {
    run_script_with_config(ClusterConfig::default(), steps);
}

/// The environment variable `TORPOR_SCRIPT_SEED` draws other delays, as a change of the protocol does.
/// With `TORPOR_SCRIPT_TRACE`, a failure prints the trace of `REGION`.
pub fn run_script_with_config(mut config: ClusterConfig, steps: impl Fn(&mut Script)) {
    if let Ok(seed) = std::env::var("TORPOR_SCRIPT_SEED") {
        config.seed = seed.parse().expect("TORPOR_SCRIPT_SEED is an integer");
    }
    let is_traced = std::env::var_os("TORPOR_SCRIPT_TRACE").is_some();
    if is_traced {
        config.trace_filter =
            Some(torpor_sim::TraceFilter { region: Some(REGION), ..Default::default() });
    }
    for rotation in 0..2 {
        let mut script = Script::new(config.clone());
        script.followers.rotate_left(rotation);
        let result = catch_unwind(AssertUnwindSafe(|| steps(&mut script)));
        if is_traced && result.is_err() {
            println!("{}", script.take_trace());
        }
        // The checkers also run after a failed step, because they name the broken promise.
        script.run_checkers();
        result.unwrap_or_else(|panic| resume_unwind(panic));
    }
}

pub fn create_config(store_count: usize, region_count: u64) -> ClusterConfig {
    ClusterConfig { worker_counts: vec![2; store_count], region_count, ..ClusterConfig::default() }
}

/// A follower that misses a write then needs a snapshot, which has one chunk per key.
pub fn create_snapshot_config() -> ClusterConfig {
    let mut config = ClusterConfig::default();
    config.store_tuning.snapshot_chunk_bytes = 1;
    config
}

pub fn create_draft(keys: &[Key], value: impl Into<Value>) -> TxnDraft {
    let value = value.into();
    let put = |key: &Key| Mutation::Put { key: key.clone(), value: value.clone() };
    TxnDraft { mutations: keys.iter().map(put).collect(), ..TxnDraft::default() }
}

/// History and retry records are collected after 5 s.
pub fn create_collection_config() -> ClusterConfig {
    let mut config = ClusterConfig::default();
    (config.settings.history_retention, config.settings.retry_window) = (5 * SECOND, 5 * SECOND);
    config.member_tuning.collection_interval = SECOND / 2;
    config
}

pub fn is_same_zone(left: NodeId, right: NodeId) -> bool {
    left.0 % 3 == right.0 % 3
}

impl Deref for Script {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl DerefMut for Script {
    fn deref_mut(&mut self) -> &mut Cluster {
        &mut self.cluster
    }
}

/// Setup and faults.
impl Script {
    pub fn new(config: ClusterConfig) -> Self {
        let (mut cluster, key) = (Cluster::new(config), get_key(REGION, 0));
        let (consumer, options) = (cluster.get_clients()[3], ConsumerOptions::default());
        let progress = options.progress.clone();
        cluster.start_consumer(consumer, options);
        cluster.put(&key, "old").unwrap();
        cluster.advance(5 * SECOND);
        let leader = cluster.get_leader(REGION);
        let followers = (cluster.get_replica_stores(REGION) - leader).to_vec().try_into().unwrap();
        let (loops, is_stopping) = Default::default();
        let script =
            Self { cluster, key, leader, followers, consumer, progress, loops, is_stopping };
        assert!(script.is_hibernated(REGION));
        script
    }

    pub fn get_roles(&self) -> (NodeId, [NodeId; 2]) {
        (self.leader, self.followers)
    }

    pub fn cut_links(&mut self, left: impl Into<NodeSet>, right: impl Into<NodeSet>) -> FaultId {
        self.inject(Fault::CutLinks(Links::between(left, right)))
    }

    pub fn hold_messages(
        &mut self,
        from: impl Into<NodeSet>,
        to: impl Into<NodeSet>,
        filter: MessageFilter,
    ) -> FaultId {
        self.inject(Fault::HoldMessages(Links::one_way(from, to), filter))
    }

    pub fn hold_all_messages(&mut self, filter: MessageFilter) -> FaultId {
        self.hold_messages(NodeSet::ALL, NodeSet::ALL, filter)
    }

    pub fn cut_power(&mut self, node: NodeId) -> FaultId {
        self.inject(Fault::Crash { node, is_power_loss: true })
    }

    /// Cuts the power of `node`, and waits until it serves again.
    pub fn restart_node(&mut self, node: NodeId) {
        let crash = self.cut_power(node);
        self.repair(crash);
        self.wait_until(MAX_LAG, |script| script.get_serving_nodes().contains(node));
    }

    /// Commits "new" while `store` is paused, and so suspects no neighbor.
    pub fn put_while_paused(&mut self, store: NodeId) -> Timestamp {
        let pause = self.cluster.inject(Fault::PauseProcess(store));
        // A copy of the write in its log would make an old leader's reads wait in any case.
        let cut = self.cut_links(store, self.get_clients()[0]);
        let commit_ts = self.put_value("new");
        self.repair(cut);
        self.repair(pause);
        commit_ts
    }

    /// Commits "new" under another leader. The caller has cut the links that would tell `leader` of
    /// the new term.
    pub fn depose_leader(&mut self) -> Timestamp {
        let commit_ts = self.put_while_paused(self.leader);
        assert_eq!(self.get_status(REGION, self.leader).leader, Some(self.leader));
        assert_ne!(self.find_leader(REGION), Some(self.leader));
        commit_ts
    }

    /// Writes "new" to 8 keys while `follower` is cut off, and lets the leader drop those entries.
    pub fn make_snapshot_necessary(&mut self, follower: NodeId) -> FaultId {
        let cut = self.cut_links(follower, self.get_stores());
        for key_index in 0..8 {
            self.put(&get_key(REGION, key_index), "new").unwrap();
        }
        self.advance(3 * SECOND);
        cut
    }

    /// A store that misses this must replace its rows of `REGION`. It needs [`create_collection_config`].
    pub fn collect_deletion(&mut self) {
        self.delete_key(get_key(REGION, 9));
        self.advance(15 * SECOND);
    }
}

/// Observations, which take no time.
impl Script {
    pub fn get_status(&self, region: RegionId, store: NodeId) -> ReplicaStatus {
        let replica = self.inspect_replica(region, store);
        replica.unwrap_or_else(|| panic!("store {store} runs no replica of region {region}")).1
    }

    fn list_statuses(&self, region: RegionId) -> impl Iterator<Item = ReplicaStatus> {
        let stores = self.get_stores().iter();
        stores.filter_map(move |store| Some(self.inspect_replica(region, store)?.1))
    }

    /// Returns the running store that leads `region` in the highest term.
    pub fn find_leader(&self, region: RegionId) -> Option<NodeId> {
        let leaders = self.list_statuses(region).filter(|it| it.leader == Some(it.store));
        leaders.max_by_key(|status| status.term).map(|status| status.store)
    }

    pub fn is_hibernated(&self, region: RegionId) -> bool {
        self.list_statuses(region).all(|status| status.is_hibernated)
    }

    pub fn is_behind(&self, store: NodeId) -> bool {
        let leader = self.find_leader(REGION).unwrap();
        self.get_status(REGION, store).applied_index < self.get_status(REGION, leader).applied_index
    }

    pub fn get_resolved_ts(&self, store: NodeId) -> Timestamp {
        self.get_status(REGION, store).resolved_ts
    }

    /// Returns the highest resolved timestamp of any replica of `region`.
    pub fn get_max_resolved_ts(&self, region: RegionId) -> Timestamp {
        self.list_statuses(region).map(|status| status.resolved_ts).max().unwrap()
    }

    pub fn get_age(&self, timestamp: Timestamp) -> Duration {
        self.get_time() - VirtualTime::from_timestamp(timestamp)
    }

    /// Returns the lag of the consumer's minimum behind the simulator's own clock.
    pub fn get_lag(&self) -> Duration {
        self.get_age(self.progress.get_resolved_ts().unwrap())
    }

    /// Returns the sum of one counter over all stores.
    pub fn get_count(&self, counter: &'static str) -> u64 {
        self.get_coverage().get_count("store", counter)
    }

    /// Returns the store that leads `NEXT_REGION`, and the one that leads neither it nor `REGION`.
    pub fn get_next_region_roles(&self) -> (NodeId, NodeId) {
        let leader = self.find_leader(NEXT_REGION).unwrap();
        (leader, (self.get_stores() - leader - self.leader).to_vec()[0])
    }

    pub fn find_client(&self, zone_peer: NodeId) -> NodeId {
        self.get_clients().into_iter().find(|client| is_same_zone(*client, zone_peer)).unwrap()
    }
}

/// Steps that let time pass.
impl Script {
    #[track_caller]
    pub fn wait_until(&mut self, timeout: Duration, is_done: impl Fn(&Self) -> bool) {
        let deadline = self.get_time() + timeout;
        while !is_done(self) {
            assert!(self.get_time() < deadline, "the condition is false after {timeout:?}");
            self.advance(MILLISECOND / 2);
        }
    }

    /// Waits until a store's `counter` rises.
    #[track_caller]
    pub fn wait_for_count(&mut self, counter: &'static str, timeout: Duration) {
        let count = self.get_count(counter);
        self.wait_until(timeout, |script| script.get_count(counter) > count);
    }

    #[track_caller]
    pub fn expect_message(&mut self, filter: MessageFilter) -> SentMessage {
        let message = self.wait_for_message(filter, MAX_LAG);
        let Some(message) = message else { panic!("no node sent {filter:?} within {MAX_LAG:?}") };
        message
    }

    /// Waits until a store other than `self.leader` leads `REGION`, and returns it.
    #[track_caller]
    pub fn wait_for_new_leader(&mut self, timeout: Duration) -> NodeId {
        self.wait_until(timeout, |it| it.find_leader(REGION).is_some_and(|new| new != it.leader));
        self.find_leader(REGION).unwrap()
    }

    pub fn measure_max_lag(&mut self, duration: Duration) -> Duration {
        let (end_time, mut max_lag) = (self.get_time() + duration, Duration::ZERO);
        while self.get_time() < end_time {
            self.advance(10 * MILLISECOND);
            max_lag = max_lag.max(self.get_lag());
        }
        max_lag
    }
}

/// Client requests.
impl Script {
    pub fn put_value(&mut self, value: &'static str) -> Timestamp {
        self.cluster.put(&self.key, value).unwrap()
    }

    pub fn start_commit(&mut self, keys: &[Key], value: &'static str) -> Pending<WriteResult> {
        let (client, draft) = (self.get_clients()[0], create_draft(keys, value));
        self.spawn(client, async |session| session.commit(draft).await)
    }

    pub fn start_put(&mut self, value: &'static str) -> Pending<WriteResult> {
        let keys = [self.key.clone()];
        self.start_commit(&keys, value)
    }

    /// Starts a transaction that writes "both" to one key of `REGION` and one of `NEXT_REGION`.
    pub fn start_cross_region_commit(&mut self) -> Pending<WriteResult> {
        self.start_commit(&[get_key(REGION, 5), get_key(NEXT_REGION, 5)], "both")
    }

    #[track_caller]
    pub fn wait_for_commit(&mut self, commit: Pending<WriteResult>) -> Timestamp {
        match self.wait_for_task(commit) {
            Some(Ok(Outcome::Committed(commit_ts))) => commit_ts,
            result => panic!("the commit gave {result:?}"),
        }
    }

    pub fn delete_key(&mut self, key: Key) {
        let draft = TxnDraft { mutations: vec![Mutation::Delete { key }], ..TxnDraft::default() };
        self.cluster.execute(self.consumer, async |session| session.commit(draft).await).unwrap();
    }

    pub fn fetch_timestamp(&mut self) -> Timestamp {
        let task = async |session: Session<_>| session.get_router().get_timestamp(MAX_LAG).await;
        self.cluster.execute(self.consumer, task).unwrap()
    }

    /// Starts a read of `key` at `store`, which gives up after `READ_TIMEOUT`.
    pub fn start_read(&mut self, store: NodeId, freshness: Freshness) -> Pending<ReadResult> {
        let (key, options) = (self.key.clone(), ReadOptions { freshness, store: Some(store) });
        self.cluster.spawn(self.consumer, async move |session| {
            Ok(session.with_timeout(READ_TIMEOUT).get(key, options).await?.row.map(|row| row.value))
        })
    }

    /// Returns the value of `key` at `store`, or `None` if that replica refuses.
    pub fn read_value(&mut self, store: NodeId, freshness: Freshness) -> Option<Value> {
        let read = self.start_read(store, freshness);
        self.wait_for_read(read)
    }

    pub fn wait_for_read(&mut self, read: Pending<ReadResult>) -> Option<Value> {
        self.wait_for_task(read).unwrap().ok().map(|value| value.expect("the key exists"))
    }

    /// Repeats `operation`, which returns whether it succeeded, until the script ends.
    pub fn start_loop(
        &mut self,
        client: NodeId,
        operation: impl AsyncFn(&Session<Runtime>, usize) -> bool + 'static,
    ) -> Rc<LoopStatistics> {
        let statistics = Rc::new(LoopStatistics::default());
        let (shared, is_stopping) = (statistics.clone(), self.is_stopping.clone());
        let pending = self.spawn(client, async move |session| {
            let network = session.get_router().get_network();
            for iteration in (0..).take_while(|_| !is_stopping.get()) {
                let start_time = network.now();
                let is_success = operation(&session, iteration).await;
                shared.success_count.update(|count| count + usize::from(is_success));
                shared.max_latency.update(|latency| latency.max(network.now() - start_time));
                session.sleep(20 * MILLISECOND).await;
            }
        });
        self.loops.push(pending);
        statistics
    }

    pub fn start_writer(&mut self, key: Key) -> Rc<LoopStatistics> {
        self.start_loop(self.get_clients()[1], async move |session, iteration| {
            session.put(key.clone(), iteration.to_string()).await.is_ok()
        })
    }

    pub fn start_reader(&mut self, store: NodeId) -> Rc<LoopStatistics> {
        let options = ReadOptions { store: Some(store), ..ReadOptions::default() };
        self.start_loop(self.get_clients()[2], async move |session, _| {
            session.get(get_key(REGION, 0), options).await.is_ok()
        })
    }

    /// Ends the script, and panics at any violation.
    pub fn run_checkers(mut self) {
        self.stop_loops();
        self.cluster.verify();
    }

    /// Ends the script, and panics at any violation of a property outside `ignored_properties`.
    pub fn run_checkers_except(&mut self, ignored_properties: &[Property]) {
        self.stop_loops();
        let mut violations = self.find_violations();
        violations.retain(|it| !ignored_properties.contains(&it.property));
        assert_eq!(violations, []);
    }

    fn stop_loops(&mut self) {
        self.repair_all();
        self.is_stopping.set(true);
        for pending in std::mem::take(&mut self.loops) {
            self.wait_for_task(pending);
        }
        // A request that the script has abandoned can still take effect.
        self.advance(2 * SECOND);
    }
}
