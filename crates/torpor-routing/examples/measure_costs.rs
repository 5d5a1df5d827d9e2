//! Measures the CPU time and memory of the routing logic, over a network that answers at once.
//!
//! `cargo run --release -p torpor-routing --example measure_costs -- requests|ordered|per-region`
//!
//! The times include the synthetic stores, and exclude encoding and the transport.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use futures::FutureExt;
use parking_lot::Mutex;
use torpor_feed::{Delivery, Feed, FeedClient, FeedOptions};
use torpor_proto::feed::{FeedBatch, FeedFrame, FeedPoll, GroupId};
use torpor_proto::placement::{NodeInfo, NodeRole, PlacementRequest, PlacementResponse, Topology};
use torpor_proto::read::ReadResponse;
use torpor_proto::region::{Peer, RegionDescriptor};
use torpor_proto::request::{RegionOperation, Reply, Request, Response};
use torpor_proto::route_page::RoutePage;
use torpor_proto::txn::{CommittedWrite, Mutation, Outcome};
use torpor_proto::{
    ClusterId, Epoch, Key, KeyRange, MonotonicTime, NodeId, RegionId, ReplicaId, Timestamp,
};
use torpor_routing::{CallError, CommitRequest, Network, ReadOptions, Router};

const STORES_PER_ZONE: u64 = 100;
const GROUPS_PER_STORE: u64 = 16;
const HOT_REGION_COUNT: usize = 3000;
const ROUND_MICROS: u64 = 100_000;
const TIMEOUT: Duration = Duration::from_secs(10);

struct SyntheticCluster {
    region_count: u64,
    now_micros: AtomicU64,
    /// Woken whenever the time advances.
    wakers: Mutex<Vec<Waker>>,
    /// The writes to each hot region in each round.
    writes_per_round: AtomicU64,
    /// For each store, its regions in the order of subscription, and the timestamp of its last frame.
    subscriptions: Mutex<BTreeMap<NodeId, (Vec<RegionId>, Timestamp)>>,
}

fn make_key(index: u64) -> Key {
    format!("bench/{index:010}").into()
}

impl SyntheticCluster {
    fn create_router(region_count: u64) -> Router<Self> {
        let nodes = (0..=3 * STORES_PER_ZONE).map(|index| NodeInfo {
            id: NodeId(index as u32 + 1),
            role: if index < 3 * STORES_PER_ZONE { NodeRole::Store } else { NodeRole::Placement },
            zone: (index / STORES_PER_ZONE).to_string(),
            addresses: Default::default(),
        });
        let topology = Topology { cluster: ClusterId(1), nodes: nodes.collect(), region_count };
        let cluster = Self {
            region_count,
            now_micros: AtomicU64::new(10 * ROUND_MICROS),
            wakers: Mutex::default(),
            writes_per_round: AtomicU64::new(0),
            subscriptions: Mutex::default(),
        };
        Router::new(cluster, Some("0".into()), topology)
    }

    fn list_routes(&self, range: &KeyRange, limit: u32) -> Vec<RegionDescriptor> {
        let parse_key = |key: &Key| Some(str::from_utf8(key.get(6..)?).ok()?.parse().unwrap());
        let get_bound = |i| if i % self.region_count == 0 { Key::new() } else { make_key(i) };
        let indexes = parse_key(&range.start).unwrap_or(0)
            ..parse_key(&range.end).unwrap_or(self.region_count);
        let regions = indexes.take(limit as usize).map(|index| RegionDescriptor {
            replica_move: None,
            id: RegionId(index + 1),
            epoch: Epoch(1),
            range: KeyRange::new(get_bound(index), get_bound(index + 1)),
            voters: (0..3)
                .map(|zone| (zone * STORES_PER_ZONE + index % STORES_PER_ZONE + 1) as u32)
                .map(|id| Peer { replica: ReplicaId(id), store: NodeId(id) })
                .collect(),
        });
        regions.collect()
    }

    fn build_frame(&self, store: NodeId, poll: FeedPoll) -> FeedFrame {
        let mut subscriptions = self.subscriptions.lock();
        let (regions, sent_ts) = subscriptions.entry(store).or_default();
        let (mut frame, to) = (FeedFrame::default(), self.get_round_ts());
        let from = std::mem::replace(sent_ts, to);
        let write_count = if to > from { self.writes_per_round.load(Relaxed) } else { 0 };
        let hot_count =
            if write_count > 0 { HOT_REGION_COUNT / STORES_PER_ZONE as usize } else { 0 };
        for &region in regions.iter().take(hot_count) {
            let writes = (0..write_count).map(|index| {
                let commit_ts =
                    Timestamp(from.saturating_add(Duration::from_millis(index * 19)).0 + region.0);
                let mutations =
                    vec![Mutation::Put { key: make_key(region.0 - 1), value: vec![0; 256].into() }];
                Arc::new(CommittedWrite::new(commit_ts, Default::default(), mutations))
            });
            frame.batches.push(FeedBatch { region, from, to, writes: writes.collect() });
        }
        frame.joined = (0..GROUPS_PER_STORE).map(|id| (GroupId(id as u32), Vec::new())).collect();
        frame.groups = frame.joined.iter().map(|(group, _)| (*group, to)).collect();
        for region in poll.added.iter().map(|added| added.region) {
            frame.joined[(region.0 / STORES_PER_ZONE % GROUPS_PER_STORE) as usize].1.push(region);
            regions.extend(Some(region).filter(|_| regions.len() < HOT_REGION_COUNT));
        }
        frame
    }

    fn get_round_ts(&self) -> Timestamp {
        Timestamp::from_physical_ms(self.now().0 / ROUND_MICROS * ROUND_MICROS / 1000)
    }
}

impl Network for SyntheticCluster {
    async fn call(
        &self,
        node: NodeId,
        request: Request,
        _: MonotonicTime,
    ) -> Result<Reply, CallError> {
        Ok(Ok(match request {
            Request::Region(request) if matches!(request.operation, RegionOperation::Read(_)) => {
                let rows = Default::default();
                Response::Read(ReadResponse {
                    rows,
                    last_covered_key: None,
                    read_ts: None,
                    store: node,
                })
            }
            Request::Region(_) => Response::Outcome(Outcome::Committed(Timestamp(1))),
            Request::GetTimestamp => Response::Timestamp(self.get_round_ts()),
            Request::PollFeed(poll) => {
                if !poll.is_immediate {
                    self.sleep_until(MonotonicTime(
                        (self.now().0 / ROUND_MICROS + 1) * ROUND_MICROS,
                    ))
                    .await;
                }
                Response::Feed(self.build_frame(node, *poll).into())
            }
            Request::GetRoutes(request) => {
                let start = Key::copy_from_slice(request.query.get_position().get_key());
                let range = KeyRange { start, ..request.query.range };
                let regions = self.list_routes(&range, request.query.radius + 1);
                let page = RoutePage::from_descriptors(&regions).unwrap();
                Response::Placement(PlacementResponse::Routes(page).into())
            }
            Request::Placement(request) => match *request {
                PlacementRequest::CheckHistory(_) | PlacementRequest::RaiseBound(_) => {
                    Response::Placement(PlacementResponse::Timeline(Default::default()).into())
                }
                PlacementRequest::GetRoutes { range, limit } => Response::Placement(
                    PlacementResponse::Regions(self.list_routes(&range, limit)).into(),
                ),
                request => panic!("unexpected {request:?}"),
            },
            request => panic!("unexpected {request:?}"),
        }))
    }

    async fn sleep_until(&self, deadline: MonotonicTime) {
        poll_fn(|context| {
            if self.now() >= deadline {
                return Poll::Ready(());
            }
            self.wakers.lock().push(context.waker().clone());
            Poll::Pending
        })
        .await;
    }

    fn now(&self) -> MonotonicTime {
        MonotonicTime(self.now_micros.load(Relaxed))
    }

    fn get_unix_ms(&self) -> u64 {
        self.now().0 / 1000
    }

    fn get_random(&self) -> u64 {
        1
    }
}

fn get_resident_mib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    status.split(' ').nth(1).and_then(|pages| pages.parse::<u64>().ok()).unwrap_or(0) / 256
}

fn measure_requests(region_count: u64) {
    let router = SyntheticCluster::create_router(region_count);
    let get =
        |key| router.get(key, ReadOptions::default(), TIMEOUT).now_or_never().unwrap().unwrap();
    (0..region_count).for_each(|index| drop(get(make_key(index))));
    println!("{region_count} routes cached: {} MiB resident", get_resident_mib());
    let commit = |key| {
        let request =
            CommitRequest { mutations: vec![Mutation::Delete { key }], ..Default::default() };
        router.commit(request, TIMEOUT).now_or_never().unwrap().unwrap();
    };
    let operations: [(&str, &(dyn Fn(Key) + Sync)); 2] =
        [("get", &|key| drop(get(key))), ("commit", &commit)];
    for ((name, operation), thread_count) in
        operations.into_iter().flat_map(|it| [(it, 1), (it, 8)])
    {
        let start_time = Instant::now();
        std::thread::scope(|scope| {
            for _ in 0..thread_count {
                scope.spawn(|| {
                    let keys =
                        (0..HOT_REGION_COUNT as u64).map(|i| make_key(i * 7919 % region_count));
                    Vec::from_iter(keys)
                        .iter()
                        .cycle()
                        .take(1_000_000)
                        .cloned()
                        .for_each(operation);
                });
            }
        });
        // Each thread ran a million operations, so seconds equal microseconds per operation.
        let micros = start_time.elapsed().as_secs_f64();
        println!("{name}, {thread_count} threads: {micros:.2} µs per operation and thread");
    }
}

/// Reads `feed` for `tick_count` steps of 25 ms. Returns the real time that this took.
fn run_feed(
    router: &Router<SyntheticCluster>,
    feed: &mut Feed<SyntheticCluster>,
    tick_count: u32,
) -> Duration {
    let (cluster, start_time) = (router.get_network(), Instant::now());
    for _ in 0..tick_count {
        cluster.now_micros.fetch_add(ROUND_MICROS / 4, Relaxed);
        std::mem::take(&mut *cluster.wakers.lock()).into_iter().for_each(Waker::wake);
        // The feed wakes itself while it has work left, so one poll without a wake-up ends the step.
        let flag = Arc::new(WakeFlag(AtomicBool::new(true)));
        let waker = Waker::from(flag.clone());
        while flag.0.swap(false, Relaxed) {
            while pin!(feed.read_events()).poll(&mut Context::from_waker(&waker)).is_ready() {}
        }
    }
    start_time.elapsed()
}

struct WakeFlag(AtomicBool);

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Relaxed);
    }
}

fn measure_feed(region_count: u64, delivery: Delivery) {
    let router = SyntheticCluster::create_router(region_count);
    let options = FeedOptions { delivery, ..FeedOptions::default() };
    let mut feed =
        FeedClient::new(&router).subscribe(options, TIMEOUT).now_or_never().unwrap().unwrap();
    let start_duration = run_feed(&router, &mut feed, 8);
    assert!(feed.get_resolved_ts() > feed.get_start_ts());
    println!(
        "{delivery:?}: first resolved timestamp after {start_duration:.2?}, {} MiB resident",
        get_resident_mib()
    );
    run_feed(&router, &mut feed, 40);
    println!("  idle: {:.4} cores", run_feed(&router, &mut feed, 400).as_secs_f64() / 10.0);
    router.get_network().writes_per_round.store(5, Relaxed);
    println!(
        "  150,000 transactions/s: {:.3} cores",
        run_feed(&router, &mut feed, 400).as_secs_f64() / 10.0
    );
    assert_eq!(feed.get_resolved_ts(), router.get_network().get_round_ts());
}

fn main() {
    let mut arguments = std::env::args().skip(1);
    let subject = arguments.next().unwrap_or_default();
    let region_count = arguments
        .next()
        .map_or(2_000_000, |count| count.parse().expect("REGION_COUNT is a number"));
    match subject.as_str() {
        "requests" => measure_requests(region_count),
        "ordered" => measure_feed(region_count, Delivery::Ordered),
        "per-region" => measure_feed(region_count, Delivery::PerRegion),
        _ => eprintln!("usage: measure_costs requests|ordered|per-region [REGION_COUNT]"),
    }
}
