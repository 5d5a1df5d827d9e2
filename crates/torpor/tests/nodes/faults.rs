//! Kills, pauses and restarts nodes under a load whose every answer is checked.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures::StreamExt;
use rustix::process::Signal;
use tokio::task::JoinHandle;
use torpor_client::{
    Client, Feed, FeedEvent, FeedOptions, Key, Mutation, NodeRole, ReadOptions, Timestamp,
};

use crate::harness::{SPARE, STORES, TEST_TIMEOUT, TestCluster, assert_contains, wait_until};

const WRITER_COUNT: usize = 12;
/// Longer than the time after which a silent node is suspected and its connections are redialed.
const FAULT_DURATION: Duration = Duration::from_millis(1500);

#[derive(Default)]
struct Progress {
    write_counts: [AtomicU64; WRITER_COUNT],
    resolved_ts: AtomicU64,
    /// The timestamp at which the feed ends, once it is not zero.
    final_ts: AtomicU64,
    is_stopping: AtomicBool,
}

/// Writers that each own their keys, and one feed.
pub struct Workload {
    client: Client,
    progress: Arc<Progress>,
    writers: Vec<JoinHandle<Vec<Timestamp>>>,
    consumer: JoinHandle<Vec<Timestamp>>,
}

/// Odd writers write two regions in each transaction.
fn list_keys(writer_index: usize) -> Vec<Key> {
    let regions = [writer_index, writer_index + WRITER_COUNT];
    let format_key = |region| Key::from(format!("bench/{region:010}/counter").into_bytes());
    regions[..1 + writer_index % 2].iter().map(format_key).collect()
}

async fn run_writer(client: Client, progress: Arc<Progress>, index: usize) -> Vec<Timestamp> {
    let mut commit_timestamps = Vec::new();
    while !progress.is_stopping.load(Ordering::SeqCst) {
        let value = format!("{:02000}", commit_timestamps.len());
        let build_put = |key| Mutation::Put { key, value: value.clone().into() };
        let mutations = list_keys(index).into_iter().map(build_put).collect();
        let commit_ts = client.write(mutations).await.unwrap();
        for key in list_keys(index) {
            let row = client.get(key).await.unwrap().expect("the key was written");
            assert_eq!((row.commit_ts, &row.value[..]), (commit_ts, value.as_bytes()));
        }
        commit_timestamps.push(commit_ts);
        progress.write_counts[index].fetch_add(1, Ordering::SeqCst);
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    commit_timestamps
}

async fn run_consumer(mut feed: Feed, progress: Arc<Progress>) -> Vec<Timestamp> {
    let (mut commit_timestamps, mut resolved_ts) = (Vec::new(), Timestamp::ZERO);
    while !(1..=resolved_ts.0).contains(&progress.final_ts.load(Ordering::SeqCst)) {
        match feed.next().await.unwrap().unwrap() {
            FeedEvent::Txn(write) => {
                assert!(write.commit_ts > resolved_ts, "a commit is below {resolved_ts:?}");
                commit_timestamps.push(write.commit_ts);
            }
            FeedEvent::Resolved(timestamp) => {
                assert!(timestamp >= resolved_ts, "{timestamp:?} follows {resolved_ts:?}");
                resolved_ts = timestamp;
                progress.resolved_ts.store(timestamp.0, Ordering::SeqCst);
            }
            _ => {}
        }
    }
    commit_timestamps
}

impl Workload {
    pub async fn start(cluster: &TestCluster) -> Self {
        let (client, progress) = (cluster.connect_client().await, Arc::<Progress>::default());
        let feed = client.subscribe(FeedOptions::default()).await.unwrap();
        let consumer = tokio::spawn(run_consumer(feed, progress.clone()));
        let spawn_writer =
            |index| tokio::spawn(run_writer(client.clone(), progress.clone(), index));
        let writers = (0..WRITER_COUNT).map(spawn_writer).collect();
        Self { client, progress, writers, consumer }
    }

    /// Waits until every writer has made a whole further write, and the feed has passed it.
    pub async fn wait_for_progress(&self) {
        let Progress { write_counts, resolved_ts, .. } = &*self.progress;
        let start_counts = write_counts.each_ref().map(|count| count.load(Ordering::SeqCst));
        for (count, start_count) in write_counts.iter().zip(start_counts) {
            wait_until("a write", async || count.load(Ordering::SeqCst) >= start_count + 2).await;
        }
        let timestamp = self.client.get_timestamp().await.unwrap();
        wait_until("the feed", async || resolved_ts.load(Ordering::SeqCst) >= timestamp.0).await;
    }

    /// Checks that every store has each writer's last write, and the feed exactly all writes.
    pub async fn check_results(self) {
        self.progress.is_stopping.store(true, Ordering::SeqCst);
        let topology = self.client.get_router().refresh_topology(TEST_TIMEOUT).await.unwrap();
        let mut acknowledged = BTreeSet::new();
        for (index, writer) in self.writers.into_iter().enumerate() {
            let commit_timestamps = writer.await.unwrap();
            for store in topology.nodes.iter().filter(|info| info.role == NodeRole::Store) {
                let options = ReadOptions { store: Some(store.id), ..ReadOptions::default() };
                let result = self.client.get_with(list_keys(index).remove(0), options).await;
                assert_eq!(Some(&result.unwrap().row.unwrap().commit_ts), commit_timestamps.last());
            }
            acknowledged.extend(commit_timestamps);
        }
        let final_ts = self.client.get_timestamp().await.unwrap();
        self.progress.final_ts.store(final_ts.0, Ordering::SeqCst);
        let delivered = tokio::time::timeout(TEST_TIMEOUT, self.consumer).await.unwrap().unwrap();
        assert_eq!(delivered, Vec::from_iter(acknowledged));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn service_continues_while_each_node_is_killed_and_restarted() {
    let mut cluster = TestCluster::create().await;
    let workload = Workload::start(&cluster).await;
    for node in &mut cluster.nodes[..SPARE] {
        workload.wait_for_progress().await;
        node.kill().await;
        workload.wait_for_progress().await;
        node.start();
        node.wait_until_serving().await;
    }
    workload.check_results().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn service_continues_while_each_node_is_paused() {
    let cluster = TestCluster::create().await;
    let workload = Workload::start(&cluster).await;
    for node in &cluster.nodes[..SPARE] {
        workload.wait_for_progress().await;
        node.send_signal(Signal::STOP);
        tokio::time::sleep(FAULT_DURATION).await;
        workload.wait_for_progress().await;
        node.send_signal(Signal::CONT);
    }
    workload.check_results().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn acknowledged_writes_survive_checkpoints_and_the_kill_of_every_node() {
    let mut cluster = TestCluster::create().await;
    let workload = Workload::start(&cluster).await;
    for worker_count in [1, 3] {
        for slot in STORES {
            let count_truncations =
                || cluster.nodes[slot].fetch_metric("torpor_log_truncations_total");
            wait_until("two checkpoints", async || count_truncations().await >= 2.0).await;
        }
        cluster.nodes[..SPARE].iter().for_each(|node| node.send_signal(Signal::KILL));
        for (slot, node) in cluster.nodes[..SPARE].iter_mut().enumerate() {
            node.wait_for_exit().await;
            if STORES.contains(&slot) {
                node.extra_arguments.truncate(1);
                node.extra_arguments.push(format!("--workers={worker_count}"));
            }
            node.start();
        }
        for node in &cluster.nodes[..SPARE] {
            node.wait_until_serving().await;
        }
        workload.wait_for_progress().await;
    }
    workload.check_results().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn terminated_nodes_hand_over_their_leadership() {
    let mut cluster = TestCluster::create().await;
    let workload = Workload::start(&cluster).await;
    for node in &mut cluster.nodes[..SPARE] {
        workload.wait_for_progress().await;
        node.send_signal(Signal::TERM);
        assert!(node.wait_for_exit().await.success());
        assert_contains(&node.read_log(), "leadership is handed over");
        node.start();
        node.wait_until_serving().await;
    }
    workload.check_results().await;
}
