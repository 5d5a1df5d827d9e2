//! Restarts every node in turn under load, as an upgrade does.

use std::time::{Duration, Instant};

use anyhow::Result;
use serde::Serialize;
use tokio::time::sleep;
use torpor_client::NodeId;
use torpor_local::Node;

use super::phases::{Experiment, POLL_INTERVAL, PhasePlan, PhasedReport, run_phases};
use crate::metrics::ClusterMetrics;
use crate::session::ProgressCallback;

const READY_METRIC: &str = "torpor_serving";

#[derive(Debug, Serialize)]
pub struct RestartResult {
    pub restarts: Vec<NodeRestart>,
}

#[derive(Debug, Serialize)]
pub struct NodeRestart {
    pub node: String,
    /// When it got SIGTERM, from the start of the load.
    pub start_s: f64,
    /// From SIGTERM until the exit.
    pub stop_ms: u128,
    /// From the new process's start until it served.
    pub recovery_ms: u128,
}

/// Stops each node once `ok-to-stop` allows it, starts it again, and waits `pause` once it serves.
pub async fn run_restart(
    plan: &PhasePlan,
    pause: Duration,
    on_progress: ProgressCallback,
) -> Result<PhasedReport<RestartResult>> {
    let operation = async |experiment: &mut Experiment<'_>| {
        let mut restarts = Vec::new();
        for node in experiment.cluster.nodes.get_nodes().to_vec() {
            while !experiment.client.check_stop(vec![NodeId(node.id)]).await?.is_empty() {
                sleep(POLL_INTERVAL).await;
            }
            restarts.push(restart_node(experiment, node, plan.warm_up).await?);
            sleep(pause).await;
        }
        Ok(RestartResult { restarts })
    };
    run_phases(plan, on_progress, operation).await
}

async fn restart_node(
    experiment: &mut Experiment<'_>,
    node: Node,
    warm_up: Duration,
) -> Result<NodeRestart> {
    experiment.session.show_stage(&format!("Restarting {}", node.name));
    let (start_s, signal_time) =
        ((warm_up + experiment.get_elapsed()).as_secs_f64(), Instant::now());
    experiment.cluster.nodes.stop_node(&node.name).await?;
    let (stop_ms, spawn_time) = (signal_time.elapsed().as_millis(), Instant::now());
    experiment.cluster.nodes.start_node(&node.name)?;
    let address = [node.http_address];
    while ClusterMetrics::scrape(&address, None).await.sum_nodes(READY_METRIC) < 1.0 {
        experiment.cluster.check_nodes()?;
        sleep(POLL_INTERVAL).await;
    }
    Ok(NodeRestart {
        node: node.name,
        start_s,
        stop_ms,
        recovery_ms: spawn_time.elapsed().as_millis(),
    })
}
