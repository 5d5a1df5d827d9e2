//! Offers single keys more transactions than they can commit.

use std::cell::{Cell, RefCell};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt};
use serde::Serialize;
use torpor_client::ClientConfig;
use torpor_proto::read::Row;
use torpor_proto::txn::Mutation;
use torpor_proto::{Error, ErrorCode, Key, KeyRange, Timestamp};

use super::corners::{choose_accounts, create_put, format_key};
use super::temporary_cluster::TemporaryCluster;
use super::{ClusterShape, REGION_MESSAGES_METRIC};
use crate::key_space::{RowIndex, Target};
use crate::load::Load;
use crate::options::RunOptions;
use crate::report::Figures;
use crate::session::{Progress, ProgressCallback};
use crate::store::{FeedItem, Store};
use crate::workload::Workload;
use crate::{TorporStore, UnaryStore};

const HOT_TRANSFERS: &str = include_str!("../../../../workloads/hot-transfers.toml");
/// The share of that workload's transfers that write its hottest row.
const HOT_ROW_SHARE: f64 = 65.0 / 300.0;
const MIN_REGION_COUNT: u64 = 1000;
const STEADY_INTERVAL: Duration = Duration::from_millis(5);
const BURST_WRITE_COUNT: usize = 1000;

#[derive(Debug, Serialize)]
#[serde(tag = "case", rename_all = "snake_case")]
pub enum ContentionResult {
    Counter(LoopResult),
    Transfer(LoopResult),
    Burst {
        burst_commits: usize,
        steady_errors: usize,
        p99_before_ms: f64,
        /// From the burst until it has drained, and a steady write is as fast as `p99_before_ms`.
        recovery_ms: Option<u128>,
    },
    HotTransfers {
        /// In multiples of the hottest row's capacity. `None` is the closed loop that measures that.
        load_factor: Option<f64>,
        hot_row_per_s: f64,
        txn_per_s: f64,
        conflicts: u64,
        errors: u64,
        other_keys_p99_ms: f64,
        resolved_lag_max_ms: f64,
    },
}

#[derive(Debug, Serialize)]
pub struct LoopResult {
    pub interface: &'static str,
    pub clients: usize,
    pub commits_per_s: f64,
    pub attempts_per_commit: f64,
    pub min_client_commits: u64,
    pub refusals: u64,
    pub p99_ms: f64,
    pub region_messages_per_commit: f64,
}

fn compute_p99_ms(mut latencies: Vec<Duration>) -> f64 {
    latencies.sort_unstable();
    latencies.get(latencies.len() * 99 / 100).map_or(f64::NAN, |it| it.as_micros() as f64 / 1e3)
}

fn compute_ratio(count: u64, divisor: f64) -> f64 {
    (count as f64 / divisor * 100.0).round() / 100.0
}

fn decode_count(row: Option<Row>) -> u64 {
    row.and_then(|row| row.value[..].try_into().ok()).map_or(0, u64::from_le_bytes)
}

/// Each client increments the keys that `choose_keys` gives for a name and a transaction's number.
/// Fails unless the counters add up to the acknowledged increments.
async fn run_increments<S: Store + Clone, const KEY_COUNT: usize>(
    cluster: &TemporaryCluster,
    (interface, store): (&'static str, &S),
    clients: usize,
    duration: Duration,
    choose_keys: fn(&str, usize) -> [Key; KEY_COUNT],
) -> Result<LoopResult> {
    let name = format!("counter-{interface}-{clients}-{KEY_COUNT}");
    let (txn_count, attempt_count, refusal_count) = (Cell::new(0), Cell::new(0), Cell::new(0));
    let (metrics_before, latencies) = (cluster.scrape_metrics().await, RefCell::new(Vec::new()));
    let start_time = Instant::now();
    let run_client = async |_| {
        // Each clone keeps the age of its own refused reservation.
        let (store, mut commit_count) = (store.clone(), 0);
        while start_time.elapsed() < duration {
            let keys = choose_keys(&name, txn_count.replace(txn_count.get() + 1));
            let increment = |rows: Vec<Option<Row>>| {
                attempt_count.update(|count| count + 1);
                let put = |(key, row): (Key, _)| {
                    let value = (decode_count(row) + 1).to_le_bytes().to_vec().into();
                    Mutation::Put { key, value }
                };
                Ok(keys.iter().cloned().zip(rows).map(put).collect())
            };
            let txn_start_time = Instant::now();
            match store.update(&keys, increment).await {
                Ok(_) => commit_count += 1,
                Err(error) if error.get_code() == ErrorCode::Overloaded => {
                    refusal_count.update(|count| count + 1);
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
                Err(Error::Conflict) => refusal_count.update(|count| count + 1),
                Err(error) => return Err(error),
            }
            latencies.borrow_mut().push(txn_start_time.elapsed());
        }
        Ok(commit_count)
    };
    let commit_counts: Vec<u64> = try_join_all((0..clients).map(run_client)).await?;
    let (elapsed, commit_count) = (start_time.elapsed(), commit_counts.iter().sum());
    let metrics = cluster.scrape_metrics().await;
    let message_count = metrics.get_increase_since(&metrics_before, REGION_MESSAGES_METRIC);

    let keys = (0..txn_count.get()).flat_map(|number| choose_keys(&name, number));
    let reads = std::collections::BTreeSet::from_iter(keys).into_iter().map(|key| store.get(key));
    let sum: u64 = try_join_all(reads).await?.into_iter().map(|it| decode_count(it.data)).sum();
    let expected_sum = commit_count * KEY_COUNT as u64;
    ensure!(sum == expected_sum, "the keys of {name} add up to {sum}; expected {expected_sum}");
    Ok(LoopResult {
        interface,
        clients,
        commits_per_s: compute_ratio(commit_count, elapsed.as_secs_f64()),
        attempts_per_commit: compute_ratio(attempt_count.get(), commit_count as f64),
        min_client_commits: commit_counts.into_iter().min().unwrap_or_default(),
        refusals: refusal_count.get(),
        p99_ms: compute_p99_ms(latencies.take()),
        region_messages_per_commit: compute_ratio(message_count as u64, commit_count as f64),
    })
}

async fn run_closed_loops<S: Store<Config = ClientConfig> + Clone>(
    cluster: &TemporaryCluster,
    interface: &'static str,
    duration: Duration,
) -> Result<Vec<ContentionResult>> {
    let client = (interface, &S::connect(&cluster.get_client_config(), "zone-a").await?);
    let mut results = Vec::new();
    for clients in [1, 64, 1000, 2000] {
        let run = run_increments(cluster, client, clients, duration, |it, _| [format_key(0, it)]);
        results.push(ContentionResult::Counter(run.await?));
    }
    for clients in [1, 32] {
        let run = run_increments(cluster, client, clients, duration, choose_accounts);
        results.push(ContentionResult::Transfer(run.await?));
    }
    Ok(results)
}

/// Starts `operation` with its number once per `STEADY_INTERVAL`. Returns the latency of each, and
/// whether it succeeded.
async fn run_steadily(
    duration: Duration,
    operation: impl AsyncFn(usize) -> bool,
) -> Vec<(Duration, bool)> {
    let start_time = tokio::time::Instant::now();
    let operations = (0..duration.div_duration_f64(STEADY_INTERVAL) as u32).map(async |number| {
        tokio::time::sleep_until(start_time + STEADY_INTERVAL * number).await;
        let operation_start_time = Instant::now();
        let is_success = operation(number as usize).await;
        (operation_start_time.elapsed(), is_success)
    });
    join_all(operations).await
}

/// Writes one key steadily, each time with a key of another region, and adds a burst after `duration`.
async fn run_burst(store: &TorporStore, duration: Duration) -> ContentionResult {
    let write = async |number: usize| {
        let other_key = format_key(1 + number % 99, &format!("burst-{}", rand::random::<u64>()));
        let puts = [format_key(0, "burst"), other_key].map(|key| create_put(key, 16));
        store.commit(puts.into()).await.is_ok()
    };
    let burst = async {
        tokio::time::sleep(duration).await;
        let start_time = Instant::now();
        (join_all((0..BURST_WRITE_COUNT).map(&write)).await, start_time.elapsed())
    };
    let (steady, (burst, burst_duration)) =
        tokio::join!(run_steadily(duration + Duration::from_secs(5), write), burst);
    let count_writes = |duration: Duration| duration.div_duration_f64(STEADY_INTERVAL) as usize;
    let latencies = steady.iter().map(|(latency, _)| *latency);
    let p99_before_ms = compute_p99_ms(latencies.take(count_writes(duration)).collect());
    let normal_index = (steady.iter().skip(count_writes(duration + burst_duration))).position(
        |(latency, is_success)| *is_success && latency.as_secs_f64() * 1e3 <= p99_before_ms,
    );
    ContentionResult::Burst {
        burst_commits: burst.into_iter().filter(|is_success| *is_success).count(),
        steady_errors: steady.iter().filter(|(_, is_success)| !is_success).count(),
        p99_before_ms,
        recovery_ms: normal_index
            .map(|it| (burst_duration + STEADY_INTERVAL * it as u32).as_millis()),
    }
}

/// Counts the commits that wrote `key` in the `duration` after `start_ts`.
async fn count_commits(
    store: &TorporStore,
    key: &Key,
    start_ts: Timestamp,
    duration: Duration,
) -> Result<u64> {
    let end_ts = start_ts.saturating_add(duration);
    let mut feed = store.subscribe(KeyRange::from_key(key), start_ts).await?.boxed_local();
    let mut commit_count = 0;
    loop {
        match feed.try_next().await?.context("the feed ended")? {
            FeedItem::Transaction(write) => commit_count += u64::from(write.commit_ts <= end_ts),
            FeedItem::Resolved(resolved_ts) if resolved_ts >= end_ts => return Ok(commit_count),
            FeedItem::Resolved(_) => {}
        }
    }
}

/// Runs the hot transfers beside steady read-modify-writes of other keys in the hottest row's region.
async fn run_hot_transfers(
    cluster: &TemporaryCluster,
    store: &TorporStore,
    duration: Duration,
    on_progress: ProgressCallback,
) -> Result<Vec<ContentionResult>> {
    let options =
        RunOptions { thread_count: 3, ..RunOptions::new(Workload::parse(HOT_TRANSFERS)?) };
    let mut session = cluster.start_session(options, on_progress).await?;
    let hot_key = session.get_key_space().build_key(Target::Row(RowIndex(0)));
    let hot_region_index = session.get_key_space().get_range_index(0) as usize;
    let update_other_key = async |number: usize| {
        let keys = [format_key(hot_region_index, &format!("other-{number}"))];
        store.update(&keys, |_| Ok(vec![create_put(keys[0].clone(), 16)])).await.is_ok()
    };
    let (mut results, mut capacity, mut last_measurements) = (Vec::new(), 0.0_f64, None);
    for load_factor in [None, Some(0.25), Some(1.0), Some(3.0), Some(10.0)] {
        let load = load_factor.map_or(Load::Closed { concurrency: 64 }, |factor| Load::Open {
            rate: factor * capacity.max(1.0) / HOT_ROW_SHARE,
        });
        let start_ts = store.get_timestamp().await?;
        let (measurements, others) = tokio::join!(
            session.run_load(load, duration),
            run_steadily(duration, update_other_key)
        );
        let measurements = last_measurements.insert(measurements?);
        let (latencies, successes): (_, Vec<_>) = others.into_iter().unzip();
        ensure!(!successes.contains(&false), "a write to another key failed at {load:?}");
        let hot_commit_count = count_commits(store, &hot_key, start_ts, duration).await?;
        let hot_row_per_s = compute_ratio(hot_commit_count, duration.as_secs_f64());
        if load_factor.is_none() {
            capacity = hot_row_per_s;
        }
        let Figures { txn_per_s, conflicts, errors, resolved_lag_max_ms, .. } =
            super::phases::sum_figures(&measurements.timeline);
        results.push(ContentionResult::HotTransfers {
            load_factor,
            hot_row_per_s,
            txn_per_s,
            conflicts,
            errors,
            other_keys_p99_ms: compute_p99_ms(latencies),
            resolved_lag_max_ms,
        });
    }
    session.finish(last_measurements.expect("the loop has run")).await?.ensure_correct()?;
    Ok(results)
}

/// Runs each case for `duration`.
pub async fn run_contention(
    shape: &ClusterShape,
    duration: Duration,
    on_progress: ProgressCallback,
) -> Result<Vec<ContentionResult>> {
    let region_count = shape.region_count;
    ensure!(
        region_count >= MIN_REGION_COUNT,
        "--regions is {region_count}; give at least {MIN_REGION_COUNT}"
    );
    let cluster = &TemporaryCluster::start(shape, &on_progress).await?;
    cluster.wait_for_hibernation().await?;
    on_progress(Progress::Stage("Measuring"));
    let mut results = run_closed_loops::<TorporStore>(cluster, "rust", duration).await?;
    results.extend(run_closed_loops::<UnaryStore>(cluster, "grpc", duration).await?);
    let store = &TorporStore::connect(&cluster.get_client_config(), "zone-a").await?;
    results.push(run_burst(store, duration).await);
    results.extend(run_hot_transfers(cluster, store, duration, on_progress).await?);
    cluster.check_nodes()?;
    Ok(results)
}
