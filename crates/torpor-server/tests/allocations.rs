//! Counts the allocations of a whole cluster, which runs in this process, while it answers gets.

use std::alloc::System;
use std::net::TcpListener;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::mpsc;
use futures::future::BoxFuture;
use stats_alloc::{INSTRUMENTED_SYSTEM, Region, StatsAlloc};
use tonic::Streaming;
use torpor_api::direct::direct_client::DirectClient;
use torpor_api::direct::{Envelope, Handshake, append_entry, decode_batch};
use torpor_proto::get::Get;
use torpor_proto::named_feed::NamedFeed;
use torpor_proto::request::{ClientId, Reply, Request, Response};
use torpor_proto::{RegionId, Timestamp};
use torpor_server::{BackupService, DiskLimit, InitOptions, NodeOptions, StoreOptions};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

const REGION_COUNT: u64 = 4;
const GETS_PER_MESSAGE: u64 = 1000;
const MESSAGE_COUNT: u64 = 100;

struct NoBackups;

impl BackupService for NoBackups {
    fn run_job(&self, _: Bytes, _: bool) -> BoxFuture<'static, Bytes> {
        unreachable!("the test starts no backup")
    }

    fn handle_feeds(&self, _: &[NamedFeed], _: Timestamp) {}
}

/// Returns the client addresses of the stores.
async fn start_cluster(directory: &Path) -> Vec<String> {
    let listeners = [(); 6].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let addresses = listeners.map(|listener| listener.local_addr().unwrap().to_string());
    let (members, stores) = addresses.split_at(3);
    for (index, address) in addresses.iter().enumerate() {
        let node = NodeOptions {
            data_directory: directory.join(index.to_string()),
            zone: format!("zone-{}", index % 3),
            client_listen: address.clone(),
            peer_listen: "127.0.0.1:0".into(),
            http_listen: "127.0.0.1:0".into(),
            advertise: Default::default(),
            credentials: None,
            is_insecure: false,
            memory_bytes: 512 << 20,
            endpoints: if index < 3 { Vec::new() } else { members.into() },
            cluster_id: None,
            replaces: None,
            stop_delay: None,
        };
        std::thread::spawn(move || match index < 3 {
            true => torpor_server::run_placement(&node, u64::MAX).unwrap(),
            false => torpor_server::run_store(
                &create_store_options(node),
                |_| Box::new(NoBackups),
                |_, _| unreachable!("the test restores no backup"),
            )
            .unwrap(),
        });
    }
    let options = InitOptions {
        endpoints: members.into(),
        cluster_id: None,
        credentials: None,
        store_count: 3,
        split_keys: (1..REGION_COUNT).map(|index| index.to_string().into()).collect(),
        timeout: Duration::from_secs(120),
    };
    torpor_server::init_cluster(&options, None, |_| {}).await.unwrap();
    stores.into()
}

fn create_store_options(node: NodeOptions) -> StoreOptions {
    StoreOptions {
        node,
        disk_limit: DiskLimit { full_percent: 100.0, capacity_bytes: None },
        trusts_rebuilt_replicas: false,
        trusts_unsealed_engine: false,
        worker_count: Some(2),
        slow_request_threshold: Duration::from_secs(60),
        checkpoint_bytes: None,
        tuning: Default::default(),
    }
}

/// The keys differ, so no get joins another.
fn encode_gets() -> Bytes {
    let mut payload = Vec::new();
    for id in 0..GETS_PER_MESSAGE {
        let (region, key) =
            (RegionId(1 + id % REGION_COUNT), format!("{}/{id}", id % REGION_COUNT));
        let get = Get { region, key: key.as_bytes(), timeout_ms: 60_000, has_alternative: false };
        append_entry(&mut payload, id, &Request::Region(get.create_request(ClientId(0))));
    }
    payload.into()
}

struct Exchange {
    requests: mpsc::UnboundedSender<Envelope>,
    replies: Streaming<Envelope>,
}

impl Exchange {
    async fn open(address: &str) -> Option<Self> {
        let (requests, receiver) = mpsc::unbounded();
        let mut request = tonic::Request::new(receiver);
        Handshake::default().write(request.metadata_mut());
        let channel = tonic::transport::Endpoint::try_from(format!("http://{address}")).unwrap();
        let response = DirectClient::new(channel.connect().await.ok()?).exchange(request).await;
        Some(Self { requests, replies: response.ok()?.into_inner() })
    }

    /// Returns the number of gets that have succeeded.
    async fn run_gets(&mut self, payload: &Bytes) -> u64 {
        self.requests.unbounded_send(Envelope::new(payload.clone())).unwrap();
        let (mut reply_count, mut success_count) = (0, 0);
        while reply_count < GETS_PER_MESSAGE {
            let envelope = self.replies.message().await.unwrap().unwrap();
            for entry in decode_batch::<Reply>(&envelope.payload) {
                reply_count += 1;
                success_count += u64::from(matches!(entry.unwrap().1, Ok(Response::Read(_))));
            }
        }
        success_count
    }
}

#[tokio::test]
async fn cached_get_takes_no_allocation_of_its_own() {
    let directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join("allocations");
    _ = std::fs::remove_dir_all(&directory);
    let (stores, payload) = (start_cluster(&directory).await, encode_gets());
    let warm_up = async {
        loop {
            if let Some(mut exchange) = Exchange::open(&stores[0]).await
                && exchange.run_gets(&payload).await == GETS_PER_MESSAGE
            {
                return exchange;
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let mut exchange = tokio::time::timeout(Duration::from_secs(120), warm_up).await.unwrap();

    // The cluster also allocates for its rounds, so the message with the fewest allocations counts.
    let mut counts = Vec::new();
    for _ in 0..MESSAGE_COUNT {
        let region = Region::new(ALLOCATOR);
        if exchange.run_gets(&payload).await == GETS_PER_MESSAGE {
            counts.push((region.change().allocations + region.change().reallocations) as u64);
        }
    }
    let count = counts.into_iter().min().expect("all gets of some message have succeeded");
    println!("{count} allocations for {GETS_PER_MESSAGE} gets");
    assert!(count < GETS_PER_MESSAGE / 3, "{count} allocations for {GETS_PER_MESSAGE} gets");
    // The nodes cannot be stopped, and RocksDB's destructors must not run beside their threads.
    signal_hook::low_level::exit(0);
}
