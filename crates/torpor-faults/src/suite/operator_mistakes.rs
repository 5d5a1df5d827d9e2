//! Nodes that start on the wrong files. No node may serve from such files or give them up, and every
//! node must serve under its own ID once the mistake is undone.

use std::fs;
use std::path::{Path, PathBuf};
use std::slice::from_ref;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use torpor_local::{Node, Role};

use super::disruption::Disruption;
use super::old_disk::{MIN_COPY_AGE, copy_directory};
use super::testbed::{STEP_TIMEOUT, Testbed, read_log};
use crate::history::Event;
use crate::wait::wait_until;

/// Longer than the placement service needs to replace a store that no region depends on.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mistake {
    /// Every store starts on an empty directory at its own address, as after a failed mount.
    MissingDirectories,
    /// Two stores of one region start on old copies.
    CopiedDirectories,
    /// Two nodes exchange their logs, their engines or their identity files.
    SwappedFiles,
    /// One part of a store's directory is old or empty.
    PartialRestore,
    /// Two stores of one zone exchange their directories, so each has the other's address.
    ReusedAddresses,
}

impl Testbed {
    /// `stores` are two stores of one region.
    pub async fn inject_mistake(&mut self, mistake: Mistake, stores: [Node; 2]) -> Result<()> {
        self.record_event(Event::LagExemptionBegin { keys: self.get_keys().to_vec() });
        match mistake {
            Mistake::MissingDirectories => {
                let stores = self.list_nodes(Role::Store);
                stores.iter().try_for_each(|store| fs::create_dir(get_copy_path(store)))?;
                self.run_on_copies(&stores, "cannot replace store").await?;
            }
            Mistake::CopiedDirectories => {
                self.create_old_copies(&stores).await?;
                self.run_on_copies(&stores, "have no majority without").await?;
            }
            Mistake::SwappedFiles => self.swap_files(&stores).await?,
            Mistake::PartialRestore => self.restore_parts(&stores[0]).await?,
            Mistake::ReusedAddresses => self.swap_addresses(&stores[0]).await?,
        }
        self.wait_for_addresses(self.cluster.get_nodes()).await?;
        self.record_event(Event::LagExemptionEnd);
        Ok(())
    }

    async fn create_old_copies(&mut self, nodes: &[Node]) -> Result<()> {
        self.kill_nodes(nodes).await?;
        for node in nodes {
            copy_directory(&node.data_dir, &get_copy_path(node)).await?;
        }
        self.start_nodes(nodes).await?;
        self.wait_until_recovered().await?;
        tokio::time::sleep(MIN_COPY_AGE).await;
        Ok(())
    }

    /// Each of `stores` must wait on its copy, and log `expected_reason`.
    async fn run_on_copies(&mut self, stores: &[Node], expected_reason: &str) -> Result<()> {
        let swap_copy = |store: &Node| swap_paths(&store.data_dir, &get_copy_path(store));
        let disruption = Disruption { killed: stores.to_vec(), ..Disruption::default() };
        let outage = self.derive_outage(&disruption);
        self.kill_nodes(stores).await?;
        self.record_event(Event::OutageBegin(outage.clone()));
        stores.iter().try_for_each(swap_copy)?;
        self.start_and_expect_log(stores, expected_reason).await?;
        tokio::time::sleep(REPLACEMENT_TIMEOUT).await;
        self.probe_key(&outage.keys_without_majority[0]).await;
        self.kill_nodes(stores).await?;
        self.record_event(Event::OutageEnd);

        stores.iter().try_for_each(swap_copy)?;
        for path in stores.iter().map(get_copy_path) {
            for entry in fs::read_dir(&path)? {
                let name = entry?.file_name();
                ensure!(!name.to_string_lossy().starts_with("set-aside"), "{path:?} has {name:?}");
            }
            fs::remove_dir_all(path)?;
        }
        self.start_nodes(stores).await
    }

    async fn swap_files(&mut self, stores: &[Node]) -> Result<()> {
        let members = &self.list_nodes(Role::Placement)[..2];
        for (nodes, names) in [(stores, &["log", "engine", "identity"][..]), (members, &["log"])] {
            self.kill_nodes(nodes).await?;
            for name in names {
                let paths = [0, 1].map(|index| nodes[index].data_dir.join(name));
                self.expect_refusal(nodes, &paths, "belongs to").await?;
            }
            self.start_nodes(nodes).await?;
        }
        Ok(())
    }

    async fn restore_parts(&mut self, store: &Node) -> Result<()> {
        let (stores, copy_path) = (from_ref(store), get_copy_path(store));
        self.create_old_copies(stores).await?;
        // A log that has missed only one start, and no checkpoint, is left to the witnesses.
        self.kill_nodes(stores).await?;
        self.start_nodes(stores).await?;
        self.kill_nodes(stores).await?;
        fs::create_dir(copy_path.join("empty"))?;
        for name in ["engine", "log"] {
            for replacement in [name, "empty"] {
                let paths = [store.data_dir.join(name), copy_path.join(replacement)];
                self.expect_refusal(stores, &paths, "restore the matching files").await?;
            }
        }
        fs::remove_dir_all(copy_path)?;
        self.start_nodes(stores).await
    }

    async fn swap_addresses(&mut self, store: &Node) -> Result<()> {
        let mut stores = self.list_nodes(Role::Store).into_iter();
        let other = stores.find(|other| other.zone == store.zone && other.id != store.id);
        let mut pair = [store.clone(), other.context("the zone has one store")?];
        for _ in 0..2 {
            self.kill_nodes(&pair).await?;
            swap_paths(&pair[0].data_dir, &pair[1].data_dir)?;
            (pair[0].id, pair[1].id) = (pair[1].id, pair[0].id);
            self.start_nodes(&pair).await?;
            self.wait_for_addresses(&pair).await?;
            self.wait_until_recovered().await?;
        }
        Ok(())
    }

    /// The stopped `nodes` must exit while `paths` are exchanged.
    async fn expect_refusal(
        &mut self,
        nodes: &[Node],
        paths: &[PathBuf; 2],
        expected_reason: &str,
    ) -> Result<()> {
        swap_paths(&paths[0], &paths[1])?;
        self.start_and_expect_log(nodes, expected_reason).await?;
        for node in nodes {
            wait_until("the node has exited", STEP_TIMEOUT, async || {
                ensure!(!self.cluster.is_node_running(&node.name)?, "{} is running", node.name);
                Ok(())
            })
            .await?;
        }
        swap_paths(&paths[0], &paths[1])
    }

    async fn start_and_expect_log(&mut self, nodes: &[Node], expected_text: &str) -> Result<()> {
        let previous_logs = nodes.iter().map(read_log).collect::<Result<Vec<_>>>()?;
        nodes.iter().try_for_each(|node| self.cluster.start_node(&node.name))?;
        for (node, previous_log) in nodes.iter().zip(previous_logs) {
            wait_until(&format!("a log has {expected_text:?}"), STEP_TIMEOUT, async || {
                let log = read_log(node)?.split_off(previous_log.len());
                ensure!(log.contains(expected_text), "{} has logged: {log}", node.name);
                Ok(())
            })
            .await?;
        }
        Ok(())
    }

    /// Waits until each of `nodes` is up with its ID and address, and the cluster has no new node.
    async fn wait_for_addresses(&self, nodes: &[Node]) -> Result<()> {
        wait_until("every node has its ID and address", STEP_TIMEOUT, async || {
            let statuses = self.get_client().get_status().await?.nodes;
            let is_up = |node: &Node| {
                let mut statuses = statuses.iter().filter(|it| it.is_up && it.info.id.0 == node.id);
                statuses.any(|status| node.has_client_port(&status.info.addresses.client))
            };
            let expected_count = self.cluster.get_nodes().len();
            ensure!(statuses.len() == expected_count && nodes.iter().all(is_up), "{statuses:?}");
            Ok(())
        })
        .await
    }
}

fn get_copy_path(node: &Node) -> PathBuf {
    node.data_dir.with_extension("copy")
}

fn swap_paths(first: &Path, second: &Path) -> Result<()> {
    let temporary_path = first.with_extension("swap");
    fs::rename(first, &temporary_path)?;
    fs::rename(second, first)?;
    Ok(fs::rename(temporary_path, second)?)
}
