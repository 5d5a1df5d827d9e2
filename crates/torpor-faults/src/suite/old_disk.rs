//! A node that returns with an old or an empty disk, in the case that Raft alone gets wrong.
//!
//! Of three nodes, `holder` and `victim` acknowledge writes while `laggard` is down. Then `holder`
//! fails, and `victim` loses those writes with its disk. `victim` and `laggard` would be a majority
//! that lacks them, so nothing may be served until `holder` returns.

use std::fs;
use std::path::Path;
use std::slice::from_ref;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use rand::seq::SliceRandom;
use tokio::process::Command;
use torpor_local::{Node, Role};

use super::testbed::{STEP_TIMEOUT, Testbed, read_log};
use crate::history::{Event, Outage};
use crate::wait::wait_until;

/// Longer than the window in which a copy can go undetected.
pub const MIN_COPY_AGE: Duration = Duration::from_secs(3);
/// Enough for `victim` and `laggard` to start and to hold several elections.
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskLoss {
    Old,
    Empty,
}

impl Testbed {
    /// The cluster must have three nodes of `role`. The victim rejoins under a new ID.
    pub async fn lose_disk(&mut self, role: Role, loss: DiskLoss) -> Result<()> {
        let mut nodes = self.list_nodes(role);
        nodes.shuffle(&mut self.rng);
        let [holder, victim, laggard] = <[Node; 3]>::try_from(nodes)
            .map_err(|nodes| anyhow!("the fault needs 3 nodes of {role:?}, not {}", nodes.len()))?;
        let keys = self.get_keys().to_vec();
        self.record_event(Event::LagExemptionBegin { keys: keys.clone() });

        let copy = victim.data_dir.with_extension("copy");
        self.kill_nodes(&[laggard.clone(), victim.clone()]).await?;
        copy_directory(&victim.data_dir, &copy).await?;
        self.start_nodes(from_ref(&victim)).await?;
        let write_every_key = async || self.send_puts(keys.clone()).await;
        wait_until("every key is written", STEP_TIMEOUT, write_every_key).await?;
        tokio::time::sleep(MIN_COPY_AGE).await;

        self.kill_nodes(&[holder.clone(), victim.clone()]).await?;
        fs::remove_dir_all(&victim.data_dir)?;
        if loss == DiskLoss::Old {
            fs::rename(&copy, &victim.data_dir)?;
        }
        let outage = match role {
            Role::Store => Outage {
                isolated_stores: vec![victim.id],
                keys_without_majority: keys.clone(),
                ..Outage::default()
            },
            Role::Placement => Outage { is_timestamp_service_down: true, ..Outage::default() },
        };
        self.record_event(Event::OutageBegin(outage.clone()));
        let log_length = read_log(&victim)?.len();
        self.cluster.start_node(&victim.name)?;
        self.start_nodes(from_ref(&laggard)).await?;
        if loss == DiskLoss::Old {
            wait_until("the old disk is reported", STEP_TIMEOUT, async || {
                let log = read_log(&victim)?.split_off(log_length);
                ensure!(log.contains("old copy"), "{} has logged: {log}", victim.name);
                Ok(())
            })
            .await?;
        }
        tokio::time::sleep(self.fault_duration.max(MIN_OUTAGE_DURATION)).await;
        self.probe_key(&keys[0]).await;
        self.record_event(Event::OutageEnd);

        self.start_nodes(from_ref(&holder)).await?;
        self.record_event(Event::LagExemptionEnd);
        // The victim's former identity must not answer for the rest of the history either.
        self.record_event(Event::OutageBegin(Outage {
            isolated_stores: vec![victim.id],
            ..Outage::default()
        }));
        self.stopped_nodes.remove(&victim.name);
        self.wait_until_rejoined(&victim).await
    }

    /// The final reads then include the new replicas.
    async fn wait_until_rejoined(&self, victim: &Node) -> Result<()> {
        wait_until("the node has rejoined under a new ID", STEP_TIMEOUT, async || {
            let status = self.get_client().get_status().await?;
            let has_rejoined = status.nodes.iter().any(|node| {
                let is_successor = victim.has_client_port(&node.info.addresses.client);
                is_successor && node.is_up && node.info.id.0 != victim.id
            });
            ensure!(has_rejoined && status.regions.under_replicated == 0, "{status:?}");
            Ok(())
        })
        .await
    }
}

pub async fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    let status = Command::new("cp").arg("-a").args([source, destination]).status().await?;
    ensure!(status.success(), "cannot copy {}: {status}", source.display());
    Ok(())
}
