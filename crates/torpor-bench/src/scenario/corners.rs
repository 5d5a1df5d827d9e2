//! Times unusual loads through each interface, to find the slowest.

use std::cell::{Cell, RefCell};
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use serde::Serialize;
use torpor_proto::txn::Mutation;
use torpor_proto::{Key, KeyRange, Value};

use super::ClusterShape;
use super::temporary_cluster::TemporaryCluster;
use crate::session::{Progress, ProgressCallback};
use crate::store::{Scan, Store};
use crate::{TorporStore, UnaryStore};

const ROW_BYTES: usize = 256;
const SCAN_ROW_COUNT: usize = 200_000;
const ACCOUNT_COUNT: usize = 8;
const WIDE_REGION_COUNT: usize = 100;
const SMALL_CLIENT_COUNT: usize = 96;

#[derive(Debug, Serialize)]
pub struct Timing {
    pub corner: &'static str,
    pub interface: &'static str,
    pub concurrency: usize,
    pub operations_per_s: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
}

struct Timer<'a> {
    interface: &'static str,
    duration: Duration,
    timings: &'a mut Vec<Timing>,
}

/// Returns a key in the pre-split region `region_index`.
pub(super) fn format_key(region_index: usize, name: &str) -> Key {
    format!("bench/{region_index:010}/{name}").into()
}

pub(super) fn create_put(key: Key, value_bytes: usize) -> Mutation {
    Mutation::Put {
        key,
        value: (0..value_bytes).map(|_| rand::random_range(b'a'..=b'p')).collect(),
    }
}

async fn write(store: &impl Store, mutations: Vec<Mutation>) -> Result<()> {
    store.commit(mutations).await?;
    Ok(())
}

impl Timer<'_> {
    /// Runs `operation` in a closed loop. It gets the index of its loop, and its own number.
    async fn time_corner(
        &mut self,
        corner: &'static str,
        concurrency: usize,
        operation: impl AsyncFn(usize, usize) -> Result<()>,
    ) -> Result<()> {
        let (start_time, latencies, count) =
            (Instant::now(), RefCell::new(Vec::new()), Cell::new(0));
        let run_loop = async |index| -> Result<()> {
            while start_time.elapsed() < self.duration {
                let operation_start_time = Instant::now();
                operation(index, count.replace(count.get() + 1)).await?;
                latencies.borrow_mut().push(operation_start_time.elapsed());
            }
            Ok(())
        };
        try_join_all((0..concurrency).map(run_loop)).await?;
        let mut latencies = latencies.take();
        latencies.sort_unstable();
        let get_ms =
            |percent: usize| latencies[latencies.len() * percent / 100].as_micros() as f64 / 1e3;
        self.timings.push(Timing {
            corner,
            interface: self.interface,
            concurrency,
            operations_per_s: (latencies.len() as f64 / start_time.elapsed().as_secs_f64() * 10.0)
                .round()
                / 10.0,
            p50_ms: get_ms(50),
            p99_ms: get_ms(99),
        });
        Ok(())
    }

    /// Times the echo of a row over TCP from another thread: the floor of one hop of a request.
    async fn time_round_trip(&mut self) -> Result<()> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let (client, server) = (TcpStream::connect(listener.local_addr()?)?, listener.accept()?.0);
        client.set_nodelay(true)?;
        server.set_nodelay(true)?;
        std::thread::spawn(move || {
            let mut row = [0; ROW_BYTES];
            while (&server).read_exact(&mut row).and_then(|()| (&server).write_all(&row)).is_ok() {}
        });
        let echo = async |_, _| {
            let mut row = [0; ROW_BYTES];
            (&client).write_all(&row)?;
            Ok((&client).read_exact(&mut row)?)
        };
        self.time_corner("round_trip", 1, echo).await
    }

    async fn time_store<S: Store>(&mut self, config: &S::Config) -> Result<()> {
        let store = &S::connect(config, "zone-a").await?;
        let hot_put = create_put(format_key(0, "hot"), ROW_BYTES);
        let put_hot_key = async |_, _| write(store, vec![hot_put.clone()]).await;
        let get_hot_key = async |_, _| get_present(store, hot_put.key().clone()).await;
        self.time_corner("put", 1, put_hot_key).await?;
        self.time_corner("get", 1, get_hot_key).await?;
        self.time_corner("put_hot_key", 512, put_hot_key).await?;
        self.time_corner("get_hot_key", 512, get_hot_key).await?;
        self.time_corner("contended_transfer", 32, async |_, number| transfer(store, number).await)
            .await?;
        let put_wide = async |index: usize, _| {
            let put =
                |region_index| create_put(format_key(region_index, &format!("wide{index}")), 16);
            write(store, (0..WIDE_REGION_COUNT).map(put).collect()).await
        };
        self.time_corner("put_100_regions", 1, put_wide).await?;
        let large_puts: Vec<_> =
            (0..8).map(|index| create_put(format_key(index, "large"), 1 << 20)).collect();
        let put_large = async |index: usize, _| write(store, vec![large_puts[index].clone()]).await;
        self.time_corner("put_1_mib", 8, put_large).await?;
        let get_large =
            async |index: usize, _| get_present(store, large_puts[index].key().clone()).await;
        self.time_corner("get_1_mib", 8, get_large).await?;
        for (corner, name, is_reverse, row_count) in [
            ("scan_200k_rows", "rows/", false, SCAN_ROW_COUNT),
            ("reverse_scan_200k_rows", "rows/", true, SCAN_ROW_COUNT),
            ("scan_200k_deleted_rows", "deleted/", false, 0),
            ("scan_1k_rows_of_200_versions", "overwritten/", false, 1000),
        ] {
            let range = KeyRange::from_prefix(&format_key(1, name));
            let scan = async |_, _| {
                let scan =
                    Scan { range: range.clone(), is_reverse, row_limit: u32::MAX, read_ts: None };
                let actual_count = store.scan(scan).await?.data.len();
                ensure!(actual_count == row_count, "{corner} returned {actual_count} rows");
                Ok(())
            };
            self.time_corner(corner, 1, scan).await?;
        }
        let clients =
            try_join_all((0..SMALL_CLIENT_COUNT).map(|_| S::connect(config, "zone-b"))).await?;
        let get = async |index: usize, _| get_present(&clients[index], hot_put.key().clone()).await;
        self.time_corner("get_from_small_clients", SMALL_CLIENT_COUNT, get).await
    }

    async fn time_commands(
        &mut self,
        cluster: &TemporaryCluster,
        shape: &ClusterShape,
    ) -> Result<()> {
        let rows_prefix = String::from_utf8(format_key(1, "rows/").into())?;
        let wide_puts: Vec<_> = (0..WIDE_REGION_COUNT)
            .map(|index| format!(r#"{{"put": "bench/{index:010}/wide", "value": "1"}}"#))
            .collect();
        let wide_txn = format!(r#"{{"mutations": [{}]}}"#, wide_puts.join(","));
        let large_value = vec![b'x'; 1 << 20];
        let commands: [(_, &[&str], &[u8]); 7] = [
            ("put", &["put", "key", "value"], &[]),
            ("get", &["get", "key"], &[]),
            ("put_100_regions", &["txn"], wide_txn.as_bytes()),
            ("put_1_mib", &["put", "large", "--value-file", "-"], &large_value),
            ("get_1_mib", &["get", "large"], &[]),
            ("scan_200k_rows", &["scan", "--prefix", &rows_prefix], &[]),
            ("reverse_scan_200k_rows", &["scan", "--prefix", &rows_prefix, "--reverse"], &[]),
        ];
        for (corner, arguments, input) in commands {
            let run_command = async |_, _| cluster.run_command(shape, arguments, input).map(drop);
            self.time_corner(corner, 1, run_command).await?;
        }
        Ok(())
    }
}

async fn get_present(store: &impl Store, key: Key) -> Result<()> {
    ensure!(store.get(key).await?.data.is_some(), "a written key is absent");
    Ok(())
}

/// Returns two of a few keys named `name`, each in its own region, for transaction `number`.
pub(super) fn choose_accounts(name: &str, number: usize) -> [Key; 2] {
    let first = number % ACCOUNT_COUNT;
    let second = (first + 1 + number / ACCOUNT_COUNT % (ACCOUNT_COUNT - 1)) % ACCOUNT_COUNT;
    [first.min(second), first.max(second)].map(|index| format_key(index, name))
}

/// Reads and writes two accounts, until that commits.
async fn transfer(store: &impl Store, number: usize) -> Result<()> {
    let keys = choose_accounts("account", number);
    store
        .update(&keys, |_| Ok(keys.iter().map(|key| create_put(key.clone(), 8)).collect()))
        .await?;
    Ok(())
}

async fn write_scan_data(store: &impl Store) -> Result<()> {
    let value = create_put(Key::new(), ROW_BYTES).value().cloned().unwrap_or_else(Value::new);
    for first_index in (0..SCAN_ROW_COUNT).step_by(1000) {
        let list_keys = |name: &'static str, offset: usize| {
            (offset..offset + 1000).map(move |index| format_key(1, &format!("{name}/{index:06}")))
        };
        let put = |key| Mutation::Put { key, value: value.clone() };
        let deleted_keys = list_keys("deleted", first_index);
        let keys = deleted_keys.clone().chain(list_keys("overwritten", 0));
        write(store, keys.chain(list_keys("rows", first_index)).map(put).collect()).await?;
        write(store, deleted_keys.map(|key| Mutation::Delete { key }).collect()).await?;
    }
    Ok(())
}

pub async fn run_corners(
    shape: &ClusterShape,
    duration: Duration,
    on_progress: ProgressCallback,
) -> Result<Vec<Timing>> {
    let region_count = shape.region_count;
    ensure!(
        region_count >= WIDE_REGION_COUNT as u64,
        "--regions is {region_count}; give at least {WIDE_REGION_COUNT}"
    );
    let cluster = TemporaryCluster::start(shape, &on_progress).await?;
    let config = cluster.get_client_config();
    on_progress(Progress::Stage("Writing the rows to scan"));
    write_scan_data(&TorporStore::connect(&config, "zone-a").await?).await?;
    cluster.wait_for_hibernation().await?;
    on_progress(Progress::Stage("Measuring"));
    let mut timings = Vec::new();
    let mut timer = Timer { interface: "tcp", duration, timings: &mut timings };
    timer.time_round_trip().await?;
    timer.interface = "rust";
    timer.time_store::<TorporStore>(&config).await?;
    timer.interface = "grpc";
    timer.time_store::<UnaryStore>(&config).await?;
    timer.interface = "cli";
    timer.time_commands(&cluster, shape).await?;
    Ok(timings)
}
