//! Measures the cost of an idle cluster with a feed attached, from outside its processes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::Serialize;
use torpor_local::Role;

use super::process_usage::{ProcessUsage, SocketTraffic, read_process_usage};
use super::temporary_cluster::TemporaryCluster;
use super::{ClusterShape, EventCounts};
use crate::check::Checker;
use crate::consumer::{Consumer, measure_max_lag};
use crate::key_space::KeySpace;
use crate::session::{Progress, ProgressCallback};
use crate::torpor_store::TorporStore;
use crate::workload::Workload;

const REPLICAS_PER_REGION: u64 = 3;

#[derive(Debug, Serialize)]
pub struct IdleReport {
    pub stores: usize,
    pub regions: u64,
    pub active_regions: u64,
    pub duration_s: f64,
    /// From the first process's start until every region served.
    pub creation_s: f64,
    /// From the consumer's start until its first resolved timestamp.
    pub feed_start_s: f64,
    /// The stores and the placement members.
    pub cpu_cores: f64,
    pub store_cpu_cores: f64,
    /// This process: the feed consumer and the lag sampler.
    pub consumer_cpu_cores: f64,
    pub store_resident_bytes: u64,
    pub store_bytes_per_replica: u64,
    pub placement_resident_bytes: u64,
    pub consumer_resident_bytes: u64,
    /// The TCP payload that the nodes and the consumer sent.
    pub network_bytes_per_s: f64,
    pub network_packets_per_s: f64,
    /// Connections whose traffic is missing from the two rates.
    pub closed_connections: usize,
    pub resolved_lag_max_ms: f64,
    pub violations: u64,
    #[serde(flatten)]
    pub events: EventCounts,
}

struct UsageSample {
    time: Instant,
    stores: ProcessUsage,
    placement: ProcessUsage,
    consumer: ProcessUsage,
    sockets: SocketTraffic,
}

pub async fn run_idle(
    shape: &ClusterShape,
    duration: Duration,
    on_progress: ProgressCallback,
) -> Result<IdleReport> {
    let cluster = TemporaryCluster::start(shape, &on_progress).await?;
    measure_idle(&cluster, shape, duration, &on_progress).await
}

pub(super) async fn measure_idle(
    cluster: &TemporaryCluster,
    shape: &ClusterShape,
    duration: Duration,
    on_progress: &ProgressCallback,
) -> Result<IdleReport> {
    on_progress(Progress::Stage("Attaching the feed"));
    let feed_start_time = Instant::now();
    let (_consumer, checker) = attach_feed(cluster).await?;
    let feed_start_s = feed_start_time.elapsed().as_secs_f64();
    on_progress(Progress::Stage("Waiting for the regions to hibernate"));
    let active_regions = cluster.wait_for_hibernation().await?;

    // The scrapes enclose the samples, so that their own CPU time and traffic are not counted.
    on_progress(Progress::Stage("Measuring"));
    let metrics_before = cluster.scrape_metrics().await;
    let before = sample_usage(cluster)?;
    let max_lag = measure_max_lag(&checker, duration).await;
    let after = sample_usage(cluster)?;
    let events = EventCounts::new(&metrics_before, &cluster.scrape_metrics().await);

    let duration_s = (after.time - before.time).as_secs_f64();
    let get_cores = |after: ProcessUsage, before: ProcessUsage| {
        (after.cpu - before.cpu).as_secs_f64() / duration_s
    };
    let store_cpu_cores = get_cores(after.stores, before.stores);
    let traffic = after.sockets.get_traffic_since(&before.sockets);
    Ok(IdleReport {
        stores: shape.store_count,
        regions: shape.region_count,
        active_regions,
        duration_s,
        creation_s: cluster.creation_time.as_secs_f64(),
        feed_start_s,
        cpu_cores: store_cpu_cores + get_cores(after.placement, before.placement),
        store_cpu_cores,
        consumer_cpu_cores: get_cores(after.consumer, before.consumer),
        store_resident_bytes: after.stores.resident_bytes,
        store_bytes_per_replica: after.stores.resident_bytes
            / (shape.region_count * REPLICAS_PER_REGION),
        placement_resident_bytes: after.placement.resident_bytes,
        consumer_resident_bytes: after.consumer.resident_bytes,
        network_bytes_per_s: (traffic.payload_bytes as f64 / duration_s).round(),
        network_packets_per_s: (traffic.packets as f64 / duration_s).round(),
        closed_connections: after.sockets.count_closed_since(&before.sockets),
        resolved_lag_max_ms: max_lag.as_millis() as f64,
        violations: checker.get_findings().count_violations(),
        events,
    })
}

/// Returns once the consumer has its first resolved timestamp.
pub(super) async fn attach_feed(
    cluster: &TemporaryCluster,
) -> Result<(Consumer<TorporStore>, Arc<Checker>)> {
    let (config, zone) = (cluster.get_client_config(), cluster.nodes.get_nodes()[0].zone.clone());
    let start_ts = cluster.connect().await?.get_timestamp().await?;
    // Nothing is written, so any key space serves.
    let key_space = KeySpace::new(&Workload::default(), 1000, 0, 0)?;
    let checker = Arc::new(Checker::new(Arc::new(key_space), 0, 0));
    let mut consumer =
        Consumer::start((config, zone), checker.clone(), Arc::default(), start_ts).await?;
    consumer.wait_for_resolved(start_ts.next()).await?;
    Ok((consumer, checker))
}

fn sample_usage(cluster: &TemporaryCluster) -> Result<UsageSample> {
    let nodes = cluster.nodes.get_nodes();
    let list_pids =
        |role: Role| nodes.iter().filter(move |node| node.role == role).map(|node| node.pid);
    let pids: Vec<u32> = nodes.iter().map(|node| node.pid).chain([std::process::id()]).collect();
    Ok(UsageSample {
        sockets: SocketTraffic::read(&pids)?,
        time: Instant::now(),
        stores: read_process_usage(list_pids(Role::Store))?,
        placement: read_process_usage(list_pids(Role::Placement))?,
        consumer: read_process_usage([std::process::id()])?,
    })
}
