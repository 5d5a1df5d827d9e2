//! Checks from the stores' metrics that idle regions send no messages of their own.

use std::slice::from_ref;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use torpor_local::Role;

use super::testbed::{Testbed, fetch_page};

/// Twice what a failover, a lock timeout and hibernation take together.
const SETTLING_DURATION: Duration = Duration::from_secs(8);

impl Testbed {
    /// Fresh reads and feeds continue throughout, first with all stores and then with one down.
    pub async fn check_silence(&mut self) -> Result<()> {
        self.recording.is_read_only.store(true, Relaxed);
        self.check_metrics_while_idle().await.context("with every store up")?;
        let store = self.choose_node(Role::Store);
        self.kill_nodes(from_ref(&store)).await?;
        self.check_metrics_while_idle().await.context("with one store down")?;
        self.start_nodes(from_ref(&store)).await?;
        self.recording.is_read_only.store(false, Relaxed);
        Ok(())
    }

    async fn check_metrics_while_idle(&self) -> Result<()> {
        const METRICS: [&str; 5] =
            ["region_messages", "wakeups", "reads", "check_rounds", "check_messages"];
        tokio::time::sleep(SETTLING_DURATION).await;
        let before = self.sum_counters(METRICS).await?;
        tokio::time::sleep(self.fault_duration).await;
        let after = self.sum_counters(METRICS).await?;
        let [message_count, wakeup_count, read_count, round_count, check_count] =
            std::array::from_fn(|index| after[index] - before[index]);
        ensure!(
            read_count > 0 && round_count > 0,
            "{read_count} reads and {round_count} rounds ran"
        );
        ensure!(
            message_count == 0 && wakeup_count == 0,
            "idle regions sent {message_count} messages and woke {wakeup_count} times"
        );
        let store_count = self.list_nodes(Role::Store).len() as u64;
        ensure!(
            check_count <= round_count * (store_count - 1),
            "{round_count} rounds sent {check_count} check messages, more than one for each pair"
        );
        Ok(())
    }

    /// Returns the sum of each counter over the running stores.
    pub async fn sum_counters<const N: usize>(&self, names: [&str; N]) -> Result<[u64; N]> {
        let mut sums = [0; N];
        for store in self.list_nodes(Role::Store) {
            if self.stopped_nodes.contains(&store.name) {
                continue;
            }
            let page = fetch_page(&store, "/metrics").await?;
            for (name, sum) in names.iter().zip(&mut sums) {
                let prefix = format!("torpor_{name}_total ");
                let value = page.lines().find_map(|line| line.strip_prefix(&prefix));
                *sum +=
                    value.with_context(|| format!("/metrics lacks {prefix}"))?.parse::<u64>()?;
            }
        }
        Ok(sums)
    }
}
