//! Removes, drains or adds stores under load, and measures the data that moves.

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use serde::Serialize;
use torpor_client::{ClusterChange, NodeId};
use torpor_local::ZONES;

use super::phases::{Balance, Experiment, POLL_INTERVAL, PhasePlan, PhasedReport, run_phases};
use crate::session::ProgressCallback;

const SNAPSHOT_BYTES_METRIC: &str = "torpor_snapshot_bytes_total";
const REMOVED_STORE: &str = "store-1";

#[derive(Debug, Serialize)]
pub struct RemoveResult {
    pub lost_replicas: u64,
    /// From the kill until every region has three voters on live stores.
    pub repair_s: f64,
    /// The snapshot data that the other stores received meanwhile.
    pub repaired_bytes: u64,
    pub repair_mb_per_s: f64,
    #[serde(flatten)]
    pub balance: Balance,
}

fn check_spare_store(plan: &PhasePlan) -> Result<()> {
    ensure!(
        plan.shape.store_count > ZONES.len(),
        "--stores must be at least 4, so that the zone has another store"
    );
    Ok(())
}

/// Kills a store, removes it at once, and waits for the repair.
pub async fn run_remove(
    plan: &PhasePlan,
    on_progress: ProgressCallback,
) -> Result<PhasedReport<RemoveResult>> {
    check_spare_store(plan)?;
    let operation = async |experiment: &mut Experiment<'_>| {
        let Experiment { cluster, session, client, .. } = experiment;
        let store = NodeId(cluster.nodes.get_node(REMOVED_STORE)?.id);
        let nodes = client.list_nodes().await?.nodes;
        let summary = nodes.iter().find(|node| node.info.id == store);
        let lost_replicas = summary.context("the store is not listed")?.replica_count;
        let (metrics, start_time) = (cluster.scrape_metrics().await, Instant::now());
        cluster.nodes.kill_node(REMOVED_STORE).await?;
        cluster.killed_nodes.push(REMOVED_STORE.into());
        let mut updates = std::pin::pin!(client.follow_change(ClusterChange::Remove(store)));
        while let Some(progress) = updates.try_next().await? {
            session.show_stage(&format!("Rebuilding {} replicas", progress.remaining_count));
        }
        while client.get_status().await?.regions.under_replicated > 0 {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        let repair_s = start_time.elapsed().as_secs_f64();
        let repaired_bytes =
            cluster.scrape_metrics().await.get_increase_since(&metrics, SNAPSHOT_BYTES_METRIC);
        Ok(RemoveResult {
            lost_replicas,
            repair_s,
            repaired_bytes: repaired_bytes as u64,
            repair_mb_per_s: repaired_bytes / 1e6 / repair_s,
            balance: Balance::new(&client.list_nodes().await?),
        })
    };
    run_phases(plan, on_progress, operation).await
}

#[derive(Debug, Serialize)]
pub struct DrainResult {
    /// From the request until the store has no replica.
    pub drained_s: f64,
    /// The snapshot data that the other stores received meanwhile.
    pub moved_bytes: u64,
}

/// Moves every replica off a running store.
pub async fn run_drain(
    plan: &PhasePlan,
    on_progress: ProgressCallback,
) -> Result<PhasedReport<DrainResult>> {
    check_spare_store(plan)?;
    let operation = async |experiment: &mut Experiment<'_>| {
        let Experiment { cluster, session, client, .. } = &*experiment;
        let store = NodeId(cluster.nodes.get_node(REMOVED_STORE)?.id);
        let metrics = cluster.scrape_metrics().await;
        let mut updates = std::pin::pin!(client.follow_change(ClusterChange::Drain(store)));
        while let Some(progress) = updates.try_next().await? {
            session.show_stage(&format!("Moving {} replicas", progress.remaining_count));
        }
        let drained_s = experiment.get_elapsed().as_secs_f64();
        let moved_bytes =
            cluster.scrape_metrics().await.get_increase_since(&metrics, SNAPSHOT_BYTES_METRIC);
        Ok(DrainResult { drained_s, moved_bytes: moved_bytes as u64 })
    };
    run_phases(plan, on_progress, operation).await
}

#[derive(Debug, Serialize)]
pub struct ExpandResult {
    /// From the first new store's start until the scheduler was idle.
    pub balanced_s: f64,
    /// The snapshot data that all stores received meanwhile.
    pub moved_bytes: u64,
    /// The part of it that the new stores received.
    pub bytes_to_new_stores: u64,
    /// The new stores' even share of the data, in the scheduler's estimate.
    pub minimum_bytes: u64,
    #[serde(flatten)]
    pub balance: Balance,
}

/// Adds `added_count` stores, to the zones in turn, and waits until the cluster is balanced.
pub async fn run_expand(
    plan: &PhasePlan,
    added_count: usize,
    on_progress: ProgressCallback,
) -> Result<PhasedReport<ExpandResult>> {
    let operation = async |experiment: &mut Experiment<'_>| {
        let metrics = experiment.cluster.scrape_metrics().await;
        let old_count = plan.shape.store_count;
        for zone in ZONES.iter().cycle().skip(old_count).take(added_count) {
            experiment.session.show_stage(&format!("Adding a store to {zone}"));
            experiment.cluster.nodes.add_store(zone).await?;
        }
        let balanced_s = experiment.wait_for_balance().await?.as_secs_f64();
        let balance = Balance::new(&experiment.client.list_nodes().await?);
        let final_metrics = experiment.cluster.scrape_metrics().await;
        let bytes_to_new_stores =
            final_metrics.sum_added_nodes(&metrics, SNAPSHOT_BYTES_METRIC) as u64;
        let bytes_to_old_stores =
            final_metrics.get_increase_since(&metrics, SNAPSHOT_BYTES_METRIC) as u64;
        let total_bytes: u64 = balance.store_bytes.iter().sum();
        Ok(ExpandResult {
            balanced_s,
            moved_bytes: bytes_to_new_stores + bytes_to_old_stores,
            bytes_to_new_stores,
            minimum_bytes: total_bytes * added_count as u64 / (old_count + added_count) as u64,
            balance,
        })
    };
    run_phases(plan, on_progress, operation).await
}
