//! Runs clients and feed consumers against a cluster, and records all that they send and receive.

mod consumer;
mod grpc_client;
mod keys;
mod named_consumer;
mod rust_client;
mod workload;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use parking_lot::Mutex;
use rand::Rng;
use tokio::task::JoinSet;
use torpor_api::v1::Delivery;
use torpor_client::{Client, ClientConfig, NodeRole};
use torpor_proto::placement::{PlacementRequest, PlacementResponse};
use torpor_proto::region::RegionDescriptor;

pub(crate) use self::consumer::MONITOR_PREFIX;
use self::consumer::{Consumer, ConsumerOptions, ConsumerProgress};
use self::grpc_client::{GrpcCall, Stub};
use self::keys::{KeySpace, encode_span};
use self::named_consumer::NAMED_CONSUMER;
use self::workload::WorkloadClient;
use crate::history::{
    Commit, Event, Freshness, HistoryWriter, Read, ReadResult, Reply, Request, Row, Target,
    Timestamp,
};
use crate::wait::wait_until;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const ROUTE_REFRESH_INTERVAL: Duration = Duration::from_secs(1);
const MAX_ROUTE_COUNT: u32 = 8192;

#[derive(Clone, Debug)]
pub struct RecorderOptions {
    pub endpoints: Vec<String>,
    pub history_path: PathBuf,
    /// The keys lie in the ranges `<split_prefix><i>`, for i below `range_count`.
    pub split_prefix: String,
    pub range_count: usize,
    pub client_count: usize,
    pub seed: u64,
    /// How long each step of [`Recorder::finish`] may wait for the cluster.
    pub recovery_timeout: Duration,
}

/// Dropping a recorder stops its clients and consumers.
pub struct Recorder {
    pub(crate) recording: Arc<Recording>,
    recovery_timeout: Duration,
    workload_tasks: JoinSet<()>,
    background_tasks: JoinSet<()>,
    consumers: Vec<Arc<Mutex<ConsumerProgress>>>,
}

/// The state that the clients and consumers share.
pub(crate) struct Recording {
    pub history: HistoryWriter,
    pub key_space: KeySpace,
    /// One for each zone.
    pub clients: Vec<Client>,
    pub start_ts: Timestamp,
    pub is_read_only: AtomicBool,
    pub commit_count: AtomicU64,
    is_load_stopped: AtomicBool,
    endpoints: Vec<String>,
    /// One for each store.
    stubs: Vec<Stub>,
    regions: Mutex<Vec<RegionDescriptor>>,
    next_number: AtomicU64,
}

/// An index into `Recording::clients` or `Recording::stubs`.
#[derive(Clone, Copy)]
pub(crate) enum Transport {
    Rust(usize),
    Grpc(usize),
}

impl Recorder {
    pub async fn start(options: RecorderOptions) -> Result<Self> {
        let first_client = connect_client(&options.endpoints, None).await?;
        let topology = first_client.get_topology();
        let stores = topology.nodes.iter().filter(|node| node.role == NodeRole::Store);
        let zones: BTreeSet<_> = stores.clone().map(|store| store.zone.clone()).collect();
        let clients =
            zones.iter().map(|zone| connect_client(&options.endpoints, Some(zone.clone())));
        let stubs = stores.map(|store| grpc_client::create_stub(&store.addresses.client));
        let recording = Arc::new(Recording {
            clients: futures::future::try_join_all(clients).await?,
            start_ts: first_client.get_timestamp().await?,
            stubs: stubs.collect::<Result<_>>()?,
            history: HistoryWriter::create(&options.history_path)?,
            key_space: KeySpace::new(&options.split_prefix, options.range_count),
            is_read_only: AtomicBool::new(false),
            commit_count: AtomicU64::new(0),
            is_load_stopped: AtomicBool::new(false),
            endpoints: options.endpoints,
            regions: Mutex::default(),
            next_number: AtomicU64::new(1),
        });
        recording.history.append(Event::Begin { keys: recording.key_space.keys.clone() });
        recording.create_named_feed().await?;

        let mut recorder = Self {
            recording: recording.clone(),
            recovery_timeout: options.recovery_timeout,
            workload_tasks: JoinSet::new(),
            background_tasks: JoinSet::new(),
            consumers: Vec::new(),
        };
        recorder.start_consumers(zones);
        for index in 0..options.client_count as u64 {
            let client = WorkloadClient::new(recording.clone(), options.seed ^ index << 32);
            recorder.workload_tasks.spawn(client.run());
        }
        recorder.background_tasks.spawn(async move {
            loop {
                // The previous routes stay in use while the placement service is unreachable.
                let _ = recording.refresh_regions().await;
                tokio::time::sleep(ROUTE_REFRESH_INTERVAL).await;
            }
        });
        Ok(recorder)
    }

    /// Each zone gets a monitor, so that one is attached to whichever store a fault isolates.
    fn start_consumers(&mut self, zones: BTreeSet<String>) {
        for zone in zones {
            let name = format!("{MONITOR_PREFIX}{zone}");
            self.start_consumer(name, false, Delivery::PerRegion, Some(zone));
        }
        for (name, is_grpc, delivery) in [
            ("rust-ordered", false, Delivery::Ordered),
            ("rust-per-region", false, Delivery::PerRegion),
            (NAMED_CONSUMER, false, Delivery::Ordered),
            ("grpc-ordered", true, Delivery::Ordered),
            ("grpc-per-region", true, Delivery::PerRegion),
            ("grpc-compact", true, Delivery::PerRegionCompact),
        ] {
            self.start_consumer(name.into(), is_grpc, delivery, None);
        }
    }

    fn start_consumer(
        &mut self,
        name: String,
        is_grpc: bool,
        delivery: Delivery,
        zone: Option<String>,
    ) {
        let options = ConsumerOptions { name, is_grpc, delivery, zone };
        let consumer = Consumer::new(self.recording.clone(), options);
        self.consumers.push(consumer.progress.clone());
        self.background_tasks.spawn(consumer.run());
    }

    /// Fails unless every monitor has seen `ts` resolved for each key that is not in `except_keys`.
    pub(crate) fn check_keys_resolved(&self, ts: Timestamp, except_keys: &[String]) -> Result<()> {
        let consumers = self.consumers.iter().map(|progress| progress.lock());
        for progress in consumers.filter(|progress| progress.name.starts_with(MONITOR_PREFIX)) {
            for (key, key_ts) in self.recording.key_space.keys.iter().zip(&progress.key_resolved_ts)
            {
                ensure!(
                    *key_ts >= ts || except_keys.contains(key),
                    "{} has {key} resolved to {key_ts:?}, below {ts:?}",
                    progress.name
                );
            }
        }
        Ok(())
    }

    /// Stops the load, reads every key back at every live replica, and lets every consumer reach the
    /// end. One more consumer replays the whole feed from the change index.
    pub async fn finish(&mut self) -> Result<()> {
        let (recording, timeout) = (self.recording.clone(), self.recovery_timeout);
        recording.is_load_stopped.store(true, Relaxed);
        while let Some(result) = self.workload_tasks.join_next().await {
            result?;
        }
        let mut completed_reads = BTreeSet::new();
        let read_back = async || recording.read_back_keys(&mut completed_reads).await;
        wait_until("every key is read back", timeout, read_back).await?;
        let get_timestamp = async || Ok(recording.clients[0].get_timestamp().await?);
        let final_ts = wait_until("a timestamp is issued", timeout, get_timestamp).await?;

        self.start_consumer("replay".into(), false, Delivery::Ordered, None);
        let check_consumers = async || {
            self.consumers.iter().try_for_each(|progress| {
                let ConsumerProgress { name, resolved_ts, last_error, .. } = &*progress.lock();
                ensure!(
                    *resolved_ts >= final_ts,
                    "{name} is at {resolved_ts:?}, and its last error is {last_error:?}"
                );
                Ok(())
            })
        };
        wait_until("every consumer reaches the end", timeout, check_consumers).await?;
        self.background_tasks.shutdown().await;
        recording.clients[0].with_timeout(timeout).drop_feed(&recording.get_feed_name()).await?;
        recording.history.append(Event::End { final_ts });
        recording.history.flush()
    }
}

impl Recording {
    /// Replaces the routes only with a set that covers every key. A page can end early.
    pub async fn refresh_regions(&self) -> Result<()> {
        let (router, mut regions) = (self.clients[0].get_router(), Vec::new());
        let mut range = encode_span(&self.key_space.build_whole_span());
        loop {
            let request =
                PlacementRequest::GetRoutes { range: range.clone(), limit: MAX_ROUTE_COUNT };
            let response = router.call_placement(request, CALL_TIMEOUT).await?;
            let PlacementResponse::Regions(page) = response else {
                bail!("GetRoutes was answered with {response:?}");
            };
            range.start = page.last().context("GetRoutes returned no region")?.range.end.clone();
            regions.extend(page);
            if range.start.is_empty() || range.is_empty() {
                break;
            }
        }
        *self.regions.lock() = regions;
        Ok(())
    }

    /// As of the last refresh.
    pub fn list_regions(&self) -> Vec<RegionDescriptor> {
        self.regions.lock().clone()
    }

    /// Returns the stores of the voters of `key`, as of the last refresh.
    pub fn find_replica_stores(&self, key: &str) -> Vec<u32> {
        let regions = self.regions.lock();
        let region = regions.iter().find(|region| region.range.contains(key.as_bytes()));
        region.iter().flat_map(|region| &region.voters).map(|peer| peer.store.0).collect()
    }

    fn choose_transport(&self, rng: &mut impl Rng) -> Transport {
        match rng.random_bool(0.25) {
            true => Transport::Grpc(rng.random_range(0..self.stubs.len())),
            false => Transport::Rust(rng.random_range(0..self.clients.len())),
        }
    }

    /// Returns a new transaction that writes a unique value to each of `keys`.
    pub fn build_puts(&self, keys: Vec<String>) -> Commit {
        let txn = self.next_number.fetch_add(1, Relaxed);
        let writes = keys.into_iter().enumerate().map(|(i, key)| (key, Some(format!("{txn}.{i}"))));
        let first_try_ms = Some(self.history.get_time_us() / 1000);
        Commit { txn, first_try_ms, writes: writes.collect(), ..Commit::default() }
    }

    /// `call` is not polled until the request has been recorded.
    async fn record_call(&self, request: Request, call: impl Future<Output = Reply>) -> Reply {
        let id = self.next_number.fetch_add(1, Relaxed);
        self.history.append(Event::Request { id, request });
        let reply = call.await;
        self.history.append(Event::Reply { id, reply: reply.clone() });
        if let Reply::Committed(_) = reply {
            self.commit_count.fetch_add(1, Relaxed);
        }
        reply
    }

    pub async fn send_read(
        &self,
        transport: Transport,
        read: Read,
        timeout: Duration,
    ) -> Result<ReadResult> {
        let key_space = &self.key_space;
        let call = async {
            match transport {
                Transport::Rust(index) => {
                    let client = self.clients[index].with_timeout(timeout);
                    rust_client::send_read(&client, key_space, &read).await
                }
                Transport::Grpc(index) => {
                    let stub = self.stubs[index].clone();
                    GrpcCall { stub, key_space, timeout }.send_read(&read).await
                }
            }
        };
        match self.record_call(Request::Read(read.clone()), call).await {
            Reply::Read(result) => Ok(result),
            reply => Err(anyhow!("{read:?} was answered with {reply:?}")),
        }
    }

    pub async fn send_commit(
        &self,
        transport: Transport,
        commit: &Commit,
        attempt: u32,
        timeout: Duration,
    ) -> Reply {
        let key_space = &self.key_space;
        let call = async {
            match transport {
                Transport::Rust(index) => {
                    let client = self.clients[index].with_timeout(timeout);
                    rust_client::send_commit(&client, key_space, commit, attempt).await
                }
                Transport::Grpc(index) => {
                    let stub = self.stubs[index].clone();
                    GrpcCall { stub, key_space, timeout }.send_commit(commit, attempt).await
                }
            }
        };
        self.record_call(Request::Commit(commit.clone()), call).await
    }

    /// Reads `key` at `store`, or at the nearest replica.
    pub async fn send_get(&self, key: &str, store: Option<u32>) -> Result<ReadResult> {
        let read = Read { target: Target::Get(key.into()), freshness: Freshness::Fresh, store };
        self.send_read(Transport::Rust(0), read, CALL_TIMEOUT).await
    }

    /// Skips the pairs of key index and store that are in `completed_reads`, and adds the others.
    async fn read_back_keys(&self, completed_reads: &mut BTreeSet<(usize, u32)>) -> Result<()> {
        self.refresh_regions().await?;
        let status = self.clients[0].get_status().await?;
        let is_up = |store| status.nodes.iter().any(|node| node.info.id.0 == store && node.is_up);
        for (index, key) in self.key_space.keys.iter().enumerate() {
            for store in self.find_replica_stores(key) {
                if is_up(store) && !completed_reads.contains(&(index, store)) {
                    self.send_get(key, Some(store)).await?;
                    completed_reads.insert((index, store));
                }
            }
        }
        let (span, limit) = (self.key_space.build_whole_span(), self.key_space.keys.len());
        let target = Target::Scan { span, is_reverse: false, limit };
        let read = Read { target, freshness: Freshness::Fresh, store: None };
        self.send_read(Transport::Rust(0), read, CALL_TIMEOUT * 5).await.map(drop)
    }
}

async fn connect_client(endpoints: &[String], zone: Option<String>) -> Result<Client> {
    Ok(Client::connect(ClientConfig { zone, ..ClientConfig::new(endpoints) }).await?)
}

fn build_failed_condition(
    commit: &Commit,
    index: u32,
    actual: Option<(String, Timestamp)>,
) -> Reply {
    let index = index as usize;
    let key = commit.conditions.get(index).map(|(key, _)| key.clone()).unwrap_or_default();
    let actual = actual.map(|(value, commit_ts)| Row { key, value, commit_ts: Some(commit_ts) });
    Reply::ConditionFailed { index, actual }
}
