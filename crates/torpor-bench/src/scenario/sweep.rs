//! Reads and writes every region, restarts the cluster, and measures the idle cost after each step.

use std::io::{BufWriter, Write};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::Serialize;
use tempfile::NamedTempFile;
use torpor_client::Client;
use torpor_feed::{Delivery, FeedEvent, FeedOptions};
use torpor_proto::{Error, Key, NodeId, Timestamp};
use torpor_routing::ReadOptions;

use super::feed_process::{ConsumerCost, measure_consumer};
use super::idle::{IdleReport, attach_feed, measure_idle};
use super::temporary_cluster::{ClusterExtras, TemporaryCluster};
use super::{ClusterShape, EventCounts};
use crate::consumer::measure_max_lag;
use crate::session::{Progress, ProgressCallback};

const CONCURRENCY: usize = 1024;
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);
/// A store writes a checkpoint a few seconds after a burst, which is no idle cost.
const SETTLING_TIME: Duration = Duration::from_secs(8);
const RESTARTED_STORE: &str = "store-1";
const PAUSED_STORE: &str = "store-2";
const PAUSE_DURATION: Duration = Duration::from_secs(4);

#[derive(Debug, Serialize)]
pub struct SweepReport {
    pub idle_when_new: IdleReport,
    pub read_every_region: Step,
    pub write_every_region: Step,
    pub idle_after_writes: IdleReport,
    /// From the start of a killed store until it answers a read.
    pub restart_one_store: Step,
    /// From the start of all killed nodes until every region's resolved timestamp has passed it.
    pub restart_every_node_s: f64,
    /// Until then. More campaigns or elections than regions are wasted work.
    pub restart_every_node_events: EventCounts,
    pub idle_after_restart: IdleReport,
    pub ordered_consumer: ConsumerCost,
    pub per_region_consumer: ConsumerCost,
    /// The run time of `torpor status`.
    pub status_s: f64,
    /// The worst resolved-timestamp lag while a store is paused, and after it has resumed.
    pub pause_lag_max_ms: [u64; 2],
}

#[derive(Debug, Serialize)]
pub struct Step {
    pub duration_s: f64,
    #[serde(flatten)]
    pub events: EventCounts,
}

/// Returns one key of each region. All but the first are random 40-byte split keys.
fn generate_keys(region_count: u64) -> Vec<Key> {
    let mut random = SmallRng::seed_from_u64(region_count);
    let generate_key =
        |_| Key::from(format!("{:032x}{:08x}", random.random::<u128>(), random.random::<u32>()));
    let mut keys: Vec<Key> = (1..region_count).map(generate_key).chain(["!".into()]).collect();
    keys.sort_unstable();
    keys
}

pub async fn run_sweep(
    shape: &ClusterShape,
    duration: Duration,
    on_progress: ProgressCallback,
) -> Result<SweepReport> {
    let keys = generate_keys(shape.region_count);
    let split_keys_file = NamedTempFile::new_in(&shape.parent_directory)?;
    let mut writer = BufWriter::new(split_keys_file.as_file());
    keys[1..].iter().try_for_each(|key| writeln!(writer, "{}", key.escape_ascii()))?;
    writer.flush()?;
    let split_keys_path = Some(split_keys_file.path().to_owned());
    let extras = ClusterExtras { split_keys_file: split_keys_path, has_proxy: false };
    let mut cluster = TemporaryCluster::start_with_extras(shape, extras, &on_progress).await?;
    let client = cluster.connect().await?.with_timeout(RECOVERY_TIMEOUT);
    let idle_when_new = measure_idle(&cluster, shape, duration, &on_progress).await?;

    on_progress(Progress::Stage("Reading every region"));
    let reads = visit_keys(&keys, async |key| client.get(key).await.map(drop));
    let read_every_region = measure_step(&cluster, reads).await?;
    on_progress(Progress::Stage("Writing every region"));
    let writes = visit_keys(&keys, async |key| client.put(key, "written").await.map(drop));
    let write_every_region = measure_step(&cluster, writes).await?;
    let idle_after_writes = measure_settled_idle(&cluster, shape, duration, &on_progress).await?;

    on_progress(Progress::Stage("Restarting one store"));
    let restart_one_store = restart_store(&mut cluster, &client, &keys).await?;
    on_progress(Progress::Stage("Restarting every node"));
    let before = cluster.scrape_metrics().await;
    let restart_every_node_s = restart_cluster(&mut cluster, &client).await?.as_secs_f64();
    let restart_every_node_events = EventCounts::new(&before, &cluster.scrape_metrics().await);
    let idle_after_restart = measure_settled_idle(&cluster, shape, duration, &on_progress).await?;
    on_progress(Progress::Stage("Running torpor feed"));
    let ordered_consumer = measure_consumer(&cluster, shape, Delivery::Ordered, duration).await?;
    let per_region_consumer =
        measure_consumer(&cluster, shape, Delivery::PerRegion, duration).await?;
    let status_time = cluster.run_command(shape, &["status"], &[])?;
    on_progress(Progress::Stage("Pausing one store"));
    let pause_lag_max_ms = pause_store(&cluster).await?.map(|lag| lag.as_millis() as u64);
    Ok(SweepReport {
        idle_when_new,
        read_every_region,
        write_every_region,
        idle_after_writes,
        restart_one_store,
        restart_every_node_s,
        restart_every_node_events,
        idle_after_restart,
        ordered_consumer,
        per_region_consumer,
        status_s: status_time.as_secs_f64(),
        pause_lag_max_ms,
    })
}

async fn measure_settled_idle(
    cluster: &TemporaryCluster,
    shape: &ClusterShape,
    duration: Duration,
    on_progress: &ProgressCallback,
) -> Result<IdleReport> {
    tokio::time::sleep(SETTLING_TIME).await;
    measure_idle(cluster, shape, duration, on_progress).await
}

async fn visit_keys(keys: &[Key], visit: impl AsyncFn(Key) -> Result<(), Error>) -> Result<()> {
    let visits = stream::iter(keys).map(|key| visit(key.clone()));
    Ok(visits.buffer_unordered(CONCURRENCY).try_collect().await?)
}

async fn measure_step(
    cluster: &TemporaryCluster,
    step: impl Future<Output = Result<()>>,
) -> Result<Step> {
    let (before, start_time) = (cluster.scrape_metrics().await, Instant::now());
    step.await?;
    let duration_s = start_time.elapsed().as_secs_f64();
    Ok(Step { duration_s, events: EventCounts::new(&before, &cluster.scrape_metrics().await) })
}

/// The events are those from the kill until the regions have hibernated again.
async fn restart_store(
    cluster: &mut TemporaryCluster,
    client: &Client,
    keys: &[Key],
) -> Result<Step> {
    let store = NodeId(cluster.nodes.get_node(RESTARTED_STORE)?.id);
    let mut local_key = None;
    for key in keys {
        if client.get_region(key.clone()).await?.descriptor.find_peer(store).is_some() {
            local_key = Some(key.clone());
            break;
        }
    }
    let before = cluster.scrape_metrics().await;
    cluster.nodes.kill_node(RESTARTED_STORE).await?;
    tokio::time::sleep(Duration::from_secs(3)).await;
    let start_time = Instant::now();
    cluster.nodes.start_node(RESTARTED_STORE)?;
    let options = ReadOptions { store: Some(store), ..ReadOptions::default() };
    let row = client.get_with(local_key.unwrap_or_default(), options).await?.row;
    ensure!(row.is_some(), "{RESTARTED_STORE} lost a written row");
    let duration_s = start_time.elapsed().as_secs_f64();
    cluster.wait_for_hibernation().await?;
    Ok(Step { duration_s, events: EventCounts::new(&before, &cluster.scrape_metrics().await) })
}

async fn pause_store(cluster: &TemporaryCluster) -> Result<[Duration; 2]> {
    let (_consumer, checker) = attach_feed(cluster).await?;
    // A new consumer lags by the time that it took to load the routes.
    tokio::time::sleep(Duration::from_secs(2)).await;
    cluster.nodes.pause_node(PAUSED_STORE)?;
    let paused_lag = measure_max_lag(&checker, PAUSE_DURATION).await;
    cluster.nodes.resume_node(PAUSED_STORE)?;
    let resumed_lag = measure_max_lag(&checker, SETTLING_TIME).await;
    ensure!(checker.get_findings().count_violations() == 0, "the feed broke a promise");
    Ok([paused_lag, resumed_lag])
}

async fn restart_cluster(cluster: &mut TemporaryCluster, client: &Client) -> Result<Duration> {
    let mut feed = client.subscribe(FeedOptions::default()).await?;
    let mut wait_for_resolved = async |expected_ts: Timestamp| -> Result<()> {
        while !matches!(feed.try_next().await?, Some(FeedEvent::Resolved(ts)) if ts >= expected_ts)
        {
        }
        Ok(())
    };
    wait_for_resolved(client.get_timestamp().await?).await?;
    let names: Vec<_> = cluster.nodes.get_nodes().iter().map(|node| node.name.clone()).collect();
    for name in &names {
        cluster.nodes.kill_node(name).await?;
    }
    let start_time = Instant::now();
    names.iter().try_for_each(|name| cluster.nodes.start_node(name))?;
    let recovery = async { wait_for_resolved(client.get_timestamp().await?).await };
    tokio::time::timeout(RECOVERY_TIMEOUT, recovery).await??;
    Ok(start_time.elapsed())
}
