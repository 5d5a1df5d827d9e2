//! `cluster.json`: the nodes of a local cluster, and the commands that start them.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::options::{get_default_memory, get_default_worker_count};
use crate::tls::get_credentials_directory;
use crate::{ClusterOptions, PORTS_PER_NODE, ZONES};

pub(crate) const MANIFEST_FILE: &str = "cluster.json";
/// A removed node leaves this file in its data directory.
const REMOVAL_FILE: &str = "REMOVED";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// In decimal. Set once the cluster has served.
    #[serde(default)]
    pub cluster_id: Option<String>,
    /// The stores' client addresses.
    pub endpoints: Vec<String>,
    pub nodes: Vec<Node>,
    /// Set by `down`, and cleared when a node starts.
    #[serde(default)]
    pub is_stopped: bool,
    #[serde(default)]
    pub has_tls: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    /// `store-1`, `placement-1` and so on.
    pub name: String,
    pub role: Role,
    /// Assigned by the cluster, and 0 until it has been created.
    pub id: u32,
    pub zone: String,
    /// The most recently started process, which can have exited.
    pub pid: u32,
    pub address: String,
    pub peer_address: String,
    pub http_address: String,
    pub data_dir: PathBuf,
    pub command: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Store,
    Placement,
}

impl Role {
    /// Returns the role's name, which is also its subcommand.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Store => "store",
            Self::Placement => "placement",
        }
    }
}

impl Node {
    fn new(role: Role, index: usize, first_port: usize, directory: &Path) -> Result<Self> {
        let name = format!("{}-{}", role.get_name(), index + 1);
        let [address, peer_address, http_address] =
            [0, 1, 2].map(|offset| format!("127.0.0.1:{}", first_port + offset));
        let mut node = Self {
            data_dir: directory.join(&name),
            name,
            role,
            id: 0,
            zone: ZONES[index % ZONES.len()].into(),
            pid: 0,
            address,
            peer_address,
            http_address,
            command: vec!["torpor".into(), role.get_name().into()],
        };
        node.set_flag("--data-dir", format_path(&node.data_dir)?);
        node.set_flag("--zone", node.zone.clone());
        node.set_flag("--listen", node.address.clone());
        node.set_flag("--peer-listen", node.peer_address.clone());
        node.set_flag("--http-listen", node.http_address.clone());
        Ok(node)
    }

    fn set_flag(&mut self, flag: &str, value: String) {
        match self.command.iter().position(|argument| argument == flag) {
            Some(index) if index + 1 < self.command.len() => self.command[index + 1] = value,
            _ => self.command.extend([flag.into(), value]),
        }
    }

    /// Returns the file that receives the node's standard output and standard error.
    pub fn get_log_path(&self) -> PathBuf {
        self.data_dir.with_extension("log")
    }

    /// Returns whether `address`, which can be a proxy's, has the port of this node's gRPC listener.
    pub fn has_client_port(&self, address: &str) -> bool {
        address.rsplit(':').next() == self.address.rsplit(':').next()
    }

    /// Returns whether the node has learned of its removal from the cluster, and so cannot start.
    pub fn is_removed(&self) -> bool {
        self.data_dir.join(REMOVAL_FILE).exists()
    }

    pub(crate) fn get_addresses(&self) -> [&str; PORTS_PER_NODE] {
        [&self.address, &self.peer_address, &self.http_address]
    }
}

impl Manifest {
    pub fn count_ports(store_count: usize) -> usize {
        store_count.saturating_add(ZONES.len()).saturating_mul(PORTS_PER_NODE)
    }

    /// Lays out a new cluster. The ports of the first three stores and of the placement members do
    /// not depend on `store_count`, and `store-1` listens on `base_port`.
    pub fn new(directory: &Path, store_count: usize, base_port: u16) -> Result<Self> {
        let port_count = Self::count_ports(store_count);
        ensure!(
            base_port > 0 && port_count <= (1 << 16) - usize::from(base_port),
            "--base-port is {base_port}, but {store_count} stores need {port_count} consecutive \
             ports between 1 and 65535"
        );
        let zone_count = ZONES.len();
        let store_slots = (0..zone_count).chain(2 * zone_count..).take(store_count).enumerate();
        let member_slots = (zone_count..2 * zone_count).enumerate();
        let nodes = (member_slots.map(|slot| (Role::Placement, slot)))
            .chain(store_slots.map(|slot| (Role::Store, slot)))
            .map(|(role, (index, slot))| {
                Node::new(role, index, usize::from(base_port) + slot * PORTS_PER_NODE, directory)
            })
            .collect::<Result<_>>()?;

        let mut manifest = Self {
            cluster_id: None,
            endpoints: Vec::new(),
            nodes,
            is_stopped: false,
            has_tls: false,
        };
        manifest.endpoints = manifest.list_addresses(Role::Store);
        let member_addresses = manifest.list_addresses(Role::Placement).join(",");
        let memory = get_default_memory(store_count);
        let worker_count = get_default_worker_count(store_count);
        for node in &mut manifest.nodes {
            // A member uses them to rejoin after it has lost its disk.
            node.set_flag("--endpoints", member_addresses.clone());
            if node.role == Role::Store {
                node.set_flag("--memory", memory.clone());
                node.set_flag("--workers", worker_count.to_string());
            }
        }
        Ok(manifest)
    }

    /// Appends a store with the settings of the last one.
    pub fn add_store(
        &mut self,
        directory: &Path,
        zone: &str,
        first_port: u16,
    ) -> Result<&mut Node> {
        let template = self.nodes.last().context("the cluster has no nodes")?;
        let mut store = Node::new(Role::Store, self.endpoints.len(), first_port.into(), directory)?;
        let own_flags = std::mem::replace(&mut store.command, template.command.clone());
        own_flags[2..].chunks(2).for_each(|pair| store.set_flag(&pair[0], pair[1].clone()));
        store.zone = zone.to_owned();
        store.set_flag("--zone", zone.to_owned());
        self.endpoints.push(store.address.clone());
        self.nodes.push(store);
        Ok(self.nodes.last_mut().expect("a node was just added"))
    }

    /// Points the nodes at their data in `directory`, so that a copy of a cluster never acts on the
    /// files or the processes of the original.
    pub fn set_directory(&mut self, directory: &Path) -> Result<()> {
        for node in &mut self.nodes {
            node.data_dir = directory.join(&node.name);
            node.set_flag("--data-dir", format_path(&node.data_dir)?);
            if self.has_tls {
                let credentials_directory =
                    get_credentials_directory(directory, torpor_tls::Role::Node);
                node.set_flag("--tls-dir", format_path(&credentials_directory)?);
            }
        }
        Ok(())
    }

    /// Updates what can change between two runs.
    pub fn apply_options(&mut self, options: &ClusterOptions) -> Result<()> {
        for node in &mut self.nodes {
            node.command[0] = format_path(&options.binary)?;
            if let Some(host) = &options.advertise_host {
                node.set_flag("--advertise", host.clone());
            }
            if let Some(config_file) = &options.config_file {
                node.set_flag("--config", format_path(config_file)?);
            }
            if node.role != Role::Store {
                continue;
            }
            if let Some(memory) = &options.memory {
                node.set_flag("--memory", memory.clone());
            }
            if let Some(worker_count) = options.worker_count {
                node.set_flag("--workers", worker_count.to_string());
            }
        }
        Ok(())
    }

    pub fn list_addresses(&self, role: Role) -> Vec<String> {
        self.nodes
            .iter()
            .filter(|node| node.role == role)
            .map(|node| node.address.clone())
            .collect()
    }

    pub fn find_node_index(&self, name: &str) -> Result<usize> {
        self.nodes.iter().position(|node| node.name == name).with_context(|| {
            format!(
                "the cluster has no node {name:?}; its nodes are store-1 to store-{} and \
                 placement-1 to placement-{}",
                self.endpoints.len(),
                ZONES.len()
            )
        })
    }

    /// Returns `None` if `directory` holds no cluster.
    pub fn read(directory: &Path) -> Result<Option<Self>> {
        let path = directory.join(MANIFEST_FILE);
        let contents = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let mut manifest: Self = serde_json::from_slice(&contents)
            .with_context(|| format!("{} is malformed", path.display()))?;
        let has_commands = manifest.nodes.iter().all(|node| !node.command.is_empty());
        ensure!(has_commands, "{} is malformed: a node's command is empty", path.display());
        manifest.set_directory(&directory.canonicalize()?)?;
        Ok(Some(manifest))
    }

    /// Replaces the file atomically, so readers need no lock.
    pub fn write(&self, lock: &DirectoryLock) -> Result<()> {
        let path = lock.directory.join(MANIFEST_FILE);
        let text = serde_json::to_string_pretty(self)? + "\n";
        torpor_files::replace_file(&path, text.as_bytes())
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

/// Serializes the commands that read, change and write one `cluster.json`.
pub(crate) struct DirectoryLock {
    directory: PathBuf,
    _handle: File,
}

impl DirectoryLock {
    pub fn acquire(directory: &Path) -> Result<Self> {
        let handle = File::open(directory)
            .and_then(|handle| handle.lock().map(|()| handle))
            .with_context(|| format!("cannot lock {}", directory.display()))?;
        Ok(Self { directory: directory.to_owned(), _handle: handle })
    }
}

/// Returns `path` as an absolute argument, so that a command works from any directory.
fn format_path(path: &Path) -> Result<String> {
    let absolute_path = std::path::absolute(path)?;
    let text = absolute_path.to_str().with_context(|| format!("path {path:?} is not UTF-8"))?;
    Ok(text.to_owned())
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn large_cluster_has_distinct_ports_and_equal_zones() {
        let manifest = Manifest::new(Path::new("/data"), 300, 20_000).unwrap();
        let addresses: HashSet<_> = manifest.nodes.iter().flat_map(Node::get_addresses).collect();
        assert_eq!(addresses.len(), Manifest::count_ports(300));
        assert_eq!(manifest.endpoints[0], "127.0.0.1:20000");
        for zone in ZONES {
            assert_eq!(manifest.nodes.iter().filter(|node| node.zone == zone).count(), 101);
        }
    }

    #[test]
    fn ports_above_65535_are_refused() {
        assert!(Manifest::new(Path::new("/data"), 3, 65_518).is_ok());
        assert!(Manifest::new(Path::new("/data"), 3, 65_519).is_err());
    }
}
