//! Overwrites the same rows with a short retention, and samples the memory and the disk space.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use torpor_client::Setting;
use torpor_local::Role;

use super::phases::{Experiment, PhasePlan, PhasedReport, run_phases};
use super::process_usage::read_process_usage;
use crate::session::ProgressCallback;

const SAMPLE_COUNT: u32 = 120;

#[derive(Debug, Serialize)]
pub struct OverwriteResult {
    /// The peak of each quarter of the run, summed over the nodes of a role.
    pub store_memory_mb: [u64; 4],
    pub store_disk_mb: [u64; 4],
    pub placement_memory_mb: [u64; 4],
    pub placement_disk_mb: [u64; 4],
}

/// Sets the history retention and the retry window to `retention`, and runs for `duration`.
pub async fn run_overwrite(
    plan: &PhasePlan,
    duration: Duration,
    retention: Duration,
    on_progress: ProgressCallback,
) -> Result<PhasedReport<OverwriteResult>> {
    let mut plan = plan.clone();
    plan.operation_timeout += duration;
    // Appended events are new data, which no collection removes.
    let mix = &mut plan.options.workload.transactions.mix;
    mix.put += std::mem::take(&mut mix.append_event);
    let operation = async |experiment: &mut Experiment<'_>| {
        let settings = vec![Setting::HistoryRetention(retention), Setting::RetryWindow(retention)];
        experiment.client.update_settings(settings).await?;
        let mut peaks = [[0; 4]; 4];
        for sample_index in 0..SAMPLE_COUNT {
            tokio::time::sleep(duration / SAMPLE_COUNT).await;
            let nodes = experiment.cluster.nodes.get_nodes();
            let mut values = Vec::new();
            for role in [Role::Store, Role::Placement] {
                let nodes = nodes.iter().filter(|node| node.role == role);
                values.push(read_process_usage(nodes.clone().map(|node| node.pid))?.resident_bytes);
                values.push(nodes.map(|node| measure_disk_bytes(&node.data_dir)).sum());
            }
            let quarter = (4 * sample_index / SAMPLE_COUNT) as usize;
            for (series, bytes) in peaks.iter_mut().zip(values) {
                series[quarter] = series[quarter].max(bytes / 1_000_000);
            }
        }
        let [store_memory_mb, store_disk_mb, placement_memory_mb, placement_disk_mb] = peaks;
        Ok(OverwriteResult {
            store_memory_mb,
            store_disk_mb,
            placement_memory_mb,
            placement_disk_mb,
        })
    };
    run_phases(&plan, on_progress, operation).await
}

/// Counts allocated blocks, as `du` does. A file that is deleted during the walk counts as empty.
fn measure_disk_bytes(directory: &Path) -> u64 {
    let measure_entry = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => measure_disk_bytes(&entry.path()),
        metadata => metadata.map_or(0, |metadata| metadata.blocks() * 512),
    };
    fs::read_dir(directory).into_iter().flatten().flatten().map(measure_entry).sum()
}
