//! Reads data that is far larger than the stores' memory, beside the workload.

use std::fs::{self, File};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::fs::{Advice, fadvise};
use serde::Serialize;
use tokio::time::sleep;
use torpor_client::{Client, Error};
use torpor_local::Role;

use super::phases::{Experiment, PhasePlan, PhasedReport, run_phases};
use super::probe::{Latencies, Probe};
use super::process_usage::read_peak_resident_bytes;
use crate::session::ProgressCallback;

const HOT_KEY_COUNT: usize = 64;
const HOT_RATE: u32 = 1000;
const EVICTION_INTERVAL: Duration = Duration::from_millis(100);
/// The probes connect, load their routes and cache the hot keys before the measurement, and their
/// last requests finish after it.
const PROBE_MARGIN: Duration = Duration::from_secs(1);

#[derive(Debug, Serialize)]
pub struct ColdResult {
    /// The highest resident memory of any store since its start, the preload included.
    pub store_peak_resident_bytes: u64,
    /// The kernel holds the stores' files, so no read waits for the disk.
    pub with_page_cache: ReadLatencies,
    pub without_page_cache: ReadLatencies,
}

#[derive(Debug, Serialize)]
pub struct ReadLatencies {
    pub hot_gets: Latencies,
    pub cold_gets: Latencies,
}

/// Reads the preload uniformly at `cold_rate`, and a few hot keys, twice for `duration`.
pub async fn run_cold(
    plan: &PhasePlan,
    duration: Duration,
    cold_rate: u32,
    on_progress: ProgressCallback,
) -> Result<PhasedReport<ColdResult>> {
    ensure!(plan.options.preload_bytes > 0, "--preload is 0, so there is no cold data to read");
    let operation = async |experiment: &mut Experiment<'_>| {
        let (hot_probe, cold_probe) = start_probes(experiment, cold_rate).await?;
        let nodes = experiment.cluster.nodes.get_nodes().iter();
        let stores = nodes.filter(|node| node.role == Role::Store);
        sleep(PROBE_MARGIN).await;
        let start_time = Instant::now();
        sleep(duration).await;
        experiment.session.show_stage("Evicting the stores' files from the page cache");
        let eviction_time = Instant::now();
        tokio::select! {
            error = evict_repeatedly(stores.clone().map(|it| it.data_dir.clone()).collect()) => error?,
            () = sleep(duration + PROBE_MARGIN) => {}
        };
        let summarize_period = |period: Range<Instant>| ReadLatencies {
            hot_gets: hot_probe.summarize(std::slice::from_ref(&period)),
            cold_gets: cold_probe.summarize(&[period]),
        };
        let peaks = stores.map(|store| read_peak_resident_bytes(store.pid));
        Ok(ColdResult {
            store_peak_resident_bytes: peaks
                .into_iter()
                .try_fold(0, |max, peak| peak.map(|it| it.max(max)))?,
            with_page_cache: summarize_period(start_time..eviction_time),
            without_page_cache: summarize_period(eviction_time..eviction_time + duration),
        })
    };
    run_phases(plan, on_progress, operation).await
}

/// Returns the probe of the hot keys and that of the cold ones.
async fn start_probes(experiment: &Experiment<'_>, cold_rate: u32) -> Result<(Probe, Probe)> {
    let (config, key_space) =
        (experiment.cluster.get_client_config(), experiment.session.get_key_space().clone());
    let draw_key = move || {
        let rank = rand::random_range(0..key_space.range_count);
        key_space.build_cold_key(rank, rand::random_range(0..key_space.cold_rows_per_range))
    };
    let hot_keys: Vec<_> = std::iter::repeat_with(&draw_key).take(HOT_KEY_COUNT).collect();
    let get_row = async |client: &Client, key| {
        let row = client.get(key).await?;
        row.map(drop).ok_or_else(|| Error::Unavailable("a preloaded row is missing".into()))
    };
    let get_hot_row = async move |client: &Client, index: usize| {
        get_row(client, hot_keys[index % HOT_KEY_COUNT].clone()).await
    };
    let get_cold_row = async move |client: &Client, _| get_row(client, draw_key()).await;
    let hot_probe = Probe::start(config.clone(), HOT_RATE, get_hot_row).await?;
    Ok((hot_probe, Probe::start(config, cold_rate, get_cold_row).await?))
}

async fn evict_repeatedly(directories: Vec<PathBuf>) -> Result<()> {
    loop {
        let directories = directories.clone();
        let evict = move || directories.iter().for_each(|directory| evict_table_files(directory));
        tokio::task::spawn_blocking(evict).await?;
        sleep(EVICTION_INTERVAL).await;
    }
}

/// Skips a file that a compaction deletes during the walk.
fn evict_table_files(directory: &Path) {
    for path in fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path()) {
        if path.is_dir() {
            evict_table_files(&path);
        } else if path.extension().is_some_and(|extension| extension == "sst")
            && let Ok(file) = File::open(path)
        {
            let _ = fadvise(file, 0, None, Advice::DontNeed);
        }
    }
}
