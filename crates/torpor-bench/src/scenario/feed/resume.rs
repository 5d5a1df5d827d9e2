//! A consumer resumes after an outage, while the load continues.

use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use torpor_local::Role;

use super::replay::{Outage, ReplayFigures};
use crate::scenario::phases::{Experiment, PhasePlan, PhasedReport, run_prepared_phases};
use crate::scenario::process_usage::read_process_usage;
use crate::session::ProgressCallback;

const MEMORY_SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Debug, Serialize)]
pub struct ResumeResult {
    pub backlog_txns: u64,
    pub catch_up: ReplayFigures,
    /// The catch-up's rate, as a multiple of the rate at which the backlog was written.
    pub live_rate_multiple: f64,
    /// The resident memory before the catch-up, and its peak during it. This process also holds the
    /// load generator and its checks.
    pub consumer_memory_mb: [u64; 2],
    /// The same, summed over the stores.
    pub store_memory_mb: [u64; 2],
}

/// The warm-up is the outage.
pub async fn run_resume(
    plan: &PhasePlan,
    on_progress: ProgressCallback,
) -> Result<PhasedReport<ResumeResult>> {
    let operation = async |experiment: &mut Experiment<'_>, outage: Outage| {
        let Experiment { cluster, session, client, .. } = experiment;
        let backlog = outage.finish(client).await?;
        let stores = cluster.nodes.get_nodes().iter().filter(|node| node.role == Role::Store);
        let process_sets = [vec![std::process::id()], stores.map(|node| node.pid).collect()];
        let measure_mb = |pids: &Vec<u32>| {
            read_process_usage(pids.iter().copied()).map(|usage| usage.resident_bytes / 1_000_000)
        };
        let mut memory_mb =
            [[measure_mb(&process_sets[0])?; 2], [measure_mb(&process_sets[1])?; 2]];
        session.show_stage("Catching up");
        let mut replay = std::pin::pin!(backlog.replay_feed(client));
        let catch_up = loop {
            for ([_, peak_mb], pids) in memory_mb.iter_mut().zip(&process_sets) {
                *peak_mb = measure_mb(pids)?.max(*peak_mb);
            }
            if let Ok(result) = tokio::time::timeout(MEMORY_SAMPLE_INTERVAL, &mut replay).await {
                break result?;
            }
        };
        let outage_ms = backlog.end_ts.physical_ms() - backlog.start_ts.physical_ms();
        Ok(ResumeResult {
            backlog_txns: backlog.digest.txn_count,
            live_rate_multiple: outage_ms as f64 / 1000.0 / catch_up.duration_s,
            catch_up,
            consumer_memory_mb: memory_mb[0],
            store_memory_mb: memory_mb[1],
        })
    };
    run_prepared_phases(plan, on_progress, Outage::start, operation).await
}
