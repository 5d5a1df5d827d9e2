//! Overloads a cluster in several ways, beside a feed of all keys and a light client.

mod loads;

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, ensure};
use futures::TryStreamExt;
use parking_lot::Mutex;
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};
use serde::Serialize;
use tempfile::TempDir;
use tokio::sync::oneshot;
use torpor_client::{
    Client, ClientConfig, FeedEvent, FeedOptions, KeyRange, ScanOptions, Timestamp,
};
use torpor_local::Role;

pub use self::loads::{LoadGenerator, OutcomeCounts, OverloadCase};
use self::loads::{REGION_COUNT, prepare_backup};
use super::ClusterShape;
use super::corners::format_key;
use super::probe::{Latencies, Probe};
use super::process_usage::read_peak_resident_bytes;
use super::temporary_cluster::TemporaryCluster;
use crate::local_thread::LocalThread;
use crate::session::{Progress, ProgressCallback};

/// The zone of the store that takes the reads and the plain gRPC calls, and serves the feed.
const ZONE: &str = "zone-a";
const MAX_SCALE: f64 = 10.0;
const PROBE_RATE: u32 = 200;
const PROBE_DURATION: Duration = Duration::from_secs(1);
const RECOVERY_DURATION: Duration = Duration::from_secs(3);

pub struct OverloadPlan {
    /// Every case runs if this is empty.
    pub cases: Vec<OverloadCase>,
    pub duration: Duration,
    /// Multiplies each load. The best rate at any scale is the capacity.
    pub scale: f64,
    /// Adds a consumer of old values that stops for this long after each resolved timestamp.
    pub consumer_pause: Option<Duration>,
}

#[derive(Debug, Serialize)]
pub struct OverloadResult {
    pub case: &'static str,
    /// Whether each store had one core to itself.
    pub is_pinned: bool,
    #[serde(flatten)]
    pub outcomes: OutcomeCounts,
    /// From the first request to the last answer.
    pub load_ms: u128,
    pub served_per_s: f64,
    pub max_lag_ms: u64,
    /// From the first request.
    pub max_lag_at_ms: u128,
    /// The highest lag of a consumer at the load's last answer.
    pub final_lag_ms: u64,
    /// Includes one for each of `leader_transfers`.
    pub elections: u64,
    pub leader_transfers: u64,
    pub suspicions: u64,
    /// Summed over the stores.
    pub feed_congested_rounds: u64,
    pub peak_store_mb: u64,
    pub probe_before: Latencies,
    pub probe_during: Latencies,
    /// Begins `RECOVERY_DURATION` after the load's last answer.
    pub probe_after: Latencies,
}

#[derive(Default)]
struct Lag {
    resolved_ts: Option<Timestamp>,
    max_ms: u64,
    max_time: Option<Instant>,
}

impl Lag {
    fn get_current_ms(&self) -> u64 {
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        self.resolved_ts.map_or(0, |ts| now_ms.saturating_sub(ts.physical_ms()))
    }

    /// Includes the current age of the resolved timestamp, so that a stalled feed counts.
    fn update_max_ms(&mut self) -> u64 {
        let age_ms = self.get_current_ms();
        if age_ms > self.max_ms {
            (self.max_ms, self.max_time) = (age_ms, Some(Instant::now()));
        }
        self.max_ms
    }
}

async fn follow_feed(client: &Client, case: OverloadCase, lag: &Mutex<Lag>) -> Result<()> {
    let has_old_values = matches!(case, OverloadCase::OldValues | OverloadCase::ManyOldValues);
    let mut feed =
        client.subscribe(FeedOptions { has_old_values, ..FeedOptions::default() }).await?;
    lag.lock().resolved_ts = Some(feed.get_start_ts());
    while let Some(event) = feed.try_next().await? {
        if let FeedEvent::Resolved(resolved_ts) = event {
            let mut lag = lag.lock();
            lag.update_max_ms();
            lag.resolved_ts = Some(resolved_ts);
        }
    }
    Ok(())
}

/// Blocks its thread during each `pause`, since the client would otherwise keep polling.
async fn follow_feed_slowly(client: &Client, pause: Duration) -> Result<()> {
    let options = FeedOptions { has_old_values: true, ..FeedOptions::default() };
    let mut feed = client.subscribe(options).await?;
    loop {
        if feed.read_events().await?.iter().any(|event| matches!(event, FeedEvent::Resolved(_))) {
            std::thread::sleep(pause);
        }
    }
}

struct Consumer {
    _thread: LocalThread<Client>,
    result: oneshot::Receiver<Result<()>>,
    lag: Arc<Mutex<Lag>>,
}

impl Consumer {
    async fn start(
        config: ClientConfig,
        case: OverloadCase,
        pause: Option<Duration>,
    ) -> Result<Self> {
        let connect = async move || Ok(Client::connect(config).await?);
        let thread = LocalThread::start("bench-feed".into(), connect).await?;
        let lag = Arc::<Mutex<Lag>>::default();
        let thread_lag = lag.clone();
        let result = thread.spawn(async move |client| match pause {
            Some(pause) => follow_feed_slowly(&client, pause).await,
            None => follow_feed(&client, case, &thread_lag).await,
        });
        let result = result.await;
        Ok(Self { _thread: thread, result, lag })
    }
}

/// Gives each store one of `cores`, and the other processes the rest. Returns false if none is left.
fn pin_processes(cluster: &TemporaryCluster, cores: &[usize]) -> Result<bool> {
    let (stores, members): (Vec<_>, Vec<_>) =
        cluster.nodes.get_nodes().iter().partition(|node| node.role == Role::Store);
    let Some((store_cores, other_cores @ [_, ..])) = cores.split_at_checked(stores.len()) else {
        return Ok(false);
    };
    let other_pids = members.iter().map(|node| node.pid).chain([std::process::id()]);
    let store_assignments = stores.iter().map(|node| node.pid).zip(store_cores.chunks(1));
    for (pid, cores) in store_assignments.chain(other_pids.map(|pid| (pid, other_cores))) {
        let mut core_set = CpuSet::new();
        cores.iter().for_each(|core| core_set.set(*core));
        for thread in procfs::process::Process::new(pid as i32)?.tasks()?.flatten() {
            match sched_setaffinity(Pid::from_raw(thread.tid), &core_set) {
                Ok(()) | Err(rustix::io::Errno::SRCH) => {}
                Err(error) => return Err(error.into()),
            }
        }
    }
    Ok(true)
}

async fn run_case(
    cluster: &TemporaryCluster,
    case: OverloadCase,
    plan: &OverloadPlan,
    cores: &[usize],
    backup_directory: &Path,
) -> Result<OverloadResult> {
    let is_pinned = pin_processes(cluster, cores)?;
    let config = ClientConfig { zone: Some(ZONE.into()), ..cluster.get_client_config() };
    let generator = LoadGenerator::prepare_case(&config, case, backup_directory).await?;
    let mut consumers = Vec::new();
    for _ in 0..case.get_consumer_count() {
        consumers.push(Consumer::start(config.clone(), case, None).await?);
    }
    if plan.consumer_pause.is_some() {
        consumers.push(Consumer::start(config.clone(), case, plan.consumer_pause).await?);
    }
    let send_probe = async move |client: &Client, index: usize| {
        let key = format_key(index % REGION_COUNT, "probe");
        // A restore allows no other writer.
        if case != OverloadCase::Restore {
            client.put(key.clone(), "value").await?;
        }
        // The probe's read shares a window with the load's.
        match case {
            OverloadCase::ScanBurst | OverloadCase::QueueHead => {
                let options = ScanOptions { limit: Some(1), ..Default::default() };
                client.scan(KeyRange::from_prefix(&key), options).await.map(drop)
            }
            _ => client.get(key).await.map(drop),
        }
    };
    let probe = Probe::start(config, PROBE_RATE, send_probe).await?;
    // The first period connects and loads routes.
    tokio::time::sleep(2 * PROBE_DURATION).await;

    let (metrics_before, start_time) = (cluster.scrape_metrics().await, Instant::now());
    let outcomes = generator.run_load(plan.duration, plan.scale).await?;
    let end_time = Instant::now();
    let final_lag_ms = consumers.iter().map(|it| it.lag.lock().get_current_ms()).max().unwrap_or(0);
    let recovery_time = end_time + RECOVERY_DURATION;
    // The last probes have half of their period to finish.
    tokio::time::sleep(RECOVERY_DURATION + PROBE_DURATION * 3 / 2).await;
    cluster.check_nodes()?;
    let (mut max_lag_ms, mut max_lag_time) = (0, None);
    for consumer in &mut consumers {
        consumer.result.try_recv().unwrap_or(Ok(()))?;
        let mut lag = consumer.lag.lock();
        if lag.update_max_ms() > max_lag_ms {
            (max_lag_ms, max_lag_time) = (lag.max_ms, lag.max_time);
        }
    }
    let max_lag_at_ms = max_lag_time.map_or(0, |time| (time - start_time).as_millis());
    let mut peak_bytes = 0;
    for node in cluster.nodes.get_nodes().iter().filter(|node| node.role == Role::Store) {
        peak_bytes = peak_bytes.max(read_peak_resident_bytes(node.pid)?);
    }
    let metrics = cluster.scrape_metrics().await;
    let get_increase = |name| metrics.get_increase_since(&metrics_before, name) as u64;
    Ok(OverloadResult {
        case: case.into(),
        is_pinned,
        served_per_s: (outcomes.served as f64 / (end_time - start_time).as_secs_f64() * 10.0)
            .round()
            / 10.0,
        outcomes,
        load_ms: (end_time - start_time).as_millis(),
        max_lag_ms,
        max_lag_at_ms,
        final_lag_ms,
        elections: get_increase("torpor_elections_total"),
        leader_transfers: get_increase("torpor_transfers_total"),
        suspicions: get_increase("torpor_suspicions_total"),
        feed_congested_rounds: get_increase("torpor_feed_congested_rounds_total"),
        peak_store_mb: peak_bytes / 1_000_000,
        probe_before: probe.summarize(&[start_time - PROBE_DURATION..start_time]),
        probe_during: probe.summarize(&[start_time..end_time]),
        probe_after: probe.summarize(&[recovery_time..recovery_time + PROBE_DURATION]),
    })
}

/// Runs each case of `plan` on a new cluster.
pub async fn run_overload(
    shape: &ClusterShape,
    plan: &OverloadPlan,
    on_progress: ProgressCallback,
) -> Result<Vec<OverloadResult>> {
    let (OverloadPlan { cases, scale, .. }, region_count) = (plan, shape.region_count);
    ensure!(
        *scale > 0.0 && *scale <= MAX_SCALE,
        "--scale is {scale}; give a factor above 0, up to {MAX_SCALE}"
    );
    ensure!(
        region_count >= REGION_COUNT as u64,
        "--regions is {region_count}; give at least {REGION_COUNT}"
    );
    let shape = ClusterShape {
        memory: shape.memory.clone().or(Some("1GB".into())),
        worker_count: shape.worker_count.or(Some(1)),
        ..shape.clone()
    };
    let allowed_cores = sched_getaffinity(None)?;
    let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|core| allowed_cores.is_set(*core)));
    let mut results = Vec::new();
    for &case in if cases.is_empty() { strum::VariantArray::VARIANTS } else { &cases[..] } {
        let backup_directory = TempDir::with_prefix_in("torpor-", &shape.parent_directory)?;
        if matches!(case, OverloadCase::Restore) {
            let source = TemporaryCluster::start(&shape, &on_progress).await?;
            prepare_backup(&source.connect().await?, backup_directory.path()).await?;
        }
        let cluster = TemporaryCluster::start(&shape, &on_progress).await?;
        on_progress(Progress::Stage(case.into()));
        results.push(run_case(&cluster, case, plan, &cores, backup_directory.path()).await?);
    }
    Ok(results)
}
