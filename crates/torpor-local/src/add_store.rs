//! Adds a store to a local cluster that runs.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use torpor_client::{Client, ClientConfig};

use crate::cluster::read_manifest;
use crate::launch::{STARTUP_POLL_INTERVAL, wait_for_exit};
use crate::manifest::DirectoryLock;
use crate::process::Process;
use crate::{LocalCluster, Node, PORTS_PER_NODE, PortReservation, Role, ZONES};

const JOIN_TIMEOUT: Duration = Duration::from_secs(120);

impl LocalCluster {
    /// Starts a new store on free ports, and returns once the placement service has heard from it.
    pub async fn add_store(&mut self, zone: &str) -> Result<Node> {
        ensure!(
            ZONES.contains(&zone),
            "--zone is {zone:?}; it must be one of {}",
            ZONES.join(", ")
        );
        let endpoints = self.manifest.list_addresses(Role::Placement);
        let client =
            Client::connect(ClientConfig { endpoints, ..self.build_client_config()? }).await;
        let client =
            client.context("the cluster does not run; start it with `torpor cluster up`")?;
        let (node, process) = self.spawn_store(zone)?;
        let wait_for_join = async {
            loop {
                let nodes = client.list_nodes().await.into_iter().flat_map(|list| list.nodes);
                let mut reporting_nodes = nodes.filter(|other| other.report.is_some());
                match reporting_nodes
                    .find(|other| node.has_client_port(&other.info.addresses.client))
                {
                    Some(joined) => return joined.info.id.0,
                    None => tokio::time::sleep(STARTUP_POLL_INTERVAL).await,
                }
            }
        };
        let started = [(node.clone(), process)];
        let id = tokio::select! {
            error = wait_for_exit(&started) => return Err(error),
            id = tokio::time::timeout(JOIN_TIMEOUT, wait_for_join) => id.map_err(|_| {
                let log_path = node.get_log_path();
                anyhow!("{} has not joined after {JOIN_TIMEOUT:?}; see {}", node.name, log_path.display())
            })?,
        };

        let lock = DirectoryLock::acquire(&self.directory)?;
        self.manifest = read_manifest(&self.directory)?;
        let index = self.manifest.find_node_index(&node.name)?;
        self.manifest.nodes[index].id = id;
        self.manifest.write(&lock)?;
        Ok(Node { id, ..node })
    }

    fn spawn_store(&mut self, zone: &str) -> Result<(Node, Process)> {
        let lock = DirectoryLock::acquire(&self.directory)?;
        let mut manifest = read_manifest(&self.directory)?;
        // The ports of a node that is down are free, but must stay its own.
        let reservation = loop {
            let reservation = PortReservation::new(PORTS_PER_NODE)?;
            let suffixes =
                (reservation.get_base_port()..).take(PORTS_PER_NODE).map(|port| format!(":{port}"));
            let addresses = || manifest.nodes.iter().flat_map(Node::get_addresses);
            if !suffixes.into_iter().any(|suffix| addresses().any(|used| used.ends_with(&suffix))) {
                break reservation;
            }
        };
        let node = manifest.add_store(&self.directory, zone, reservation.get_base_port())?;
        let path = node.data_dir.display();
        ensure!(
            fs::symlink_metadata(&node.data_dir).is_err(),
            "{path} already exists; move it away"
        );
        let process = Process::spawn(node, self.is_detached, &self.environment)?;
        node.pid = process.pid as u32;
        let node = node.clone();
        self.manifest = manifest;
        self.port_reservations.push(reservation);
        self.manifest.write(&lock)?;
        Ok((node, process))
    }
}
