//! The splits, merges and moves that a disaster interrupts.

use anyhow::Result;
use tokio::task::JoinSet;
use torpor_client::{ClusterChange, Key, NodeId};

use super::disaster_load::{Load, REGION_COUNT, RETRY_INTERVAL, SPLIT_PREFIX};
use super::testbed::STEP_TIMEOUT;
use crate::wait::wait_until;

/// The changes that complete before a disaster.
const MIN_CHANGE_COUNT: usize = 4;

/// Lists the start keys of every second region.
fn list_boundaries() -> impl Iterator<Item = Key> {
    (1..REGION_COUNT).step_by(2).map(|index| format!("{SPLIT_PREFIX}{index:010}").into())
}

impl Load {
    pub async fn start_merges_and_splits(&self) -> Result<JoinSet<()>> {
        let create_cycle =
            |key: Key| [ClusterChange::Merge(key.clone()), ClusterChange::Split(key)];
        self.start_cycles(list_boundaries().map(create_cycle)).await
    }

    /// The first region stays on `target`, so the loss of that store always affects a region.
    pub async fn start_moves(&self, source: NodeId, target: NodeId) -> Result<JoinSet<()>> {
        let create_move = |key: &Key, to| ClusterChange::Move { key: key.clone(), from: None, to };
        self.complete_change(create_move(&SPLIT_PREFIX.into(), target)).await?;
        let create_cycle = |key| [target, source].map(|to| create_move(&key, to));
        self.start_cycles(list_boundaries().map(create_cycle)).await
    }

    pub async fn restore_boundaries(&self) -> Result<()> {
        for key in list_boundaries() {
            self.complete_change(ClusterChange::Split(key)).await?;
        }
        Ok(())
    }

    async fn complete_change(&self, change: ClusterChange) -> Result<()> {
        let attempt = async || Ok(self.client.apply_change(change.clone()).await?);
        wait_until(&format!("{change:?} is complete"), STEP_TIMEOUT, attempt).await.map(drop)
    }

    /// Repeats each cycle until the result is dropped. Returns once some changes have completed.
    async fn start_cycles(
        &self,
        cycles: impl Iterator<Item = [ClusterChange; 2]>,
    ) -> Result<JoinSet<()>> {
        let (sender, mut completions) = tokio::sync::mpsc::unbounded_channel();
        let tasks = JoinSet::from_iter(cycles.map(|cycle| {
            let (client, sender) = (self.client.clone(), sender.clone());
            async move {
                for change in cycle.into_iter().cycle() {
                    match client.apply_change(change).await {
                        Ok(_) => _ = sender.send(()),
                        Err(_) => tokio::time::sleep(RETRY_INTERVAL).await,
                    }
                }
            }
        }));
        for _ in 0..MIN_CHANGE_COUNT {
            tokio::time::timeout(STEP_TIMEOUT, completions.recv()).await?;
        }
        Ok(tasks)
    }
}
