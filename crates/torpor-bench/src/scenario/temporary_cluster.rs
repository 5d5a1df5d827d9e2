//! A local cluster whose processes and files end with it.

use std::collections::BTreeSet;
use std::io::Write;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;
use torpor_client::{Client, ClientConfig};
use torpor_local::proxy::{Link, PROXY_HOST, Proxy};
use torpor_local::{ClusterOptions, LocalCluster, PORTS_PER_NODE, PortReservation, ZONES};

use crate::metrics::ClusterMetrics;
use crate::options::RunOptions;
use crate::session::{Progress, ProgressCallback, Session};
use crate::torpor_store::{TorporStore, describe_cluster};

/// Regions hibernate within 2 s, and stores report once a second.
const HIBERNATION_DELAY: Duration = Duration::from_secs(3);
const HIBERNATION_TIMEOUT: Duration = Duration::from_secs(60);
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Debug)]
pub struct ClusterShape {
    /// The `torpor` binary.
    pub binary: PathBuf,
    /// Where the temporary data directory is created.
    pub parent_directory: PathBuf,
    pub store_count: usize,
    pub region_count: u64,
    pub memory: Option<String>,
    pub worker_count: Option<usize>,
    pub config_file: Option<PathBuf>,
}

/// What only some scenarios need of their cluster.
#[derive(Default)]
pub struct ClusterExtras {
    pub split_keys_file: Option<PathBuf>,
    /// Routes all traffic through a proxy, which [`TemporaryCluster::isolate_nodes`] requires.
    pub has_proxy: bool,
}

pub struct TemporaryCluster {
    /// Declared before the directory, so that the processes end before their files are deleted.
    pub nodes: LocalCluster,
    /// From the first process's start until every region served.
    pub creation_time: Duration,
    /// The nodes that a scenario has killed for good.
    pub killed_nodes: Vec<String>,
    proxy: Option<(Proxy, PortReservation)>,
    _directory: TempDir,
}

impl TemporaryCluster {
    pub async fn start(shape: &ClusterShape, on_progress: &ProgressCallback) -> Result<Self> {
        Self::start_with_extras(shape, ClusterExtras::default(), on_progress).await
    }

    pub async fn start_with_extras(
        shape: &ClusterShape,
        ClusterExtras { split_keys_file, has_proxy }: ClusterExtras,
        on_progress: &ProgressCallback,
    ) -> Result<Self> {
        let ClusterShape { parent_directory, store_count, region_count, .. } = shape;
        on_progress(Progress::Stage(&format!(
            "Starting 3 placement members and {store_count} stores with {region_count} regions"
        )));
        let directory =
            TempDir::with_prefix_in("torpor-", parent_directory).with_context(|| {
                format!("cannot create a directory in {}", parent_directory.display())
            })?;
        let mut proxy = None;
        if has_proxy {
            let port_count = (store_count + ZONES.len()) * PORTS_PER_NODE;
            let ports = PortReservation::new(port_count)?;
            let base_port = ports.get_base_port();
            proxy = Some((Proxy::start(base_port..base_port + port_count as u16).await?, ports));
        }
        let options = ClusterOptions {
            store_count: *store_count,
            region_count: *region_count,
            memory: shape.memory.clone(),
            worker_count: shape.worker_count,
            config_file: shape.config_file.clone(),
            split_keys_file,
            base_port: proxy.as_ref().map(|(_, ports)| ports.get_base_port()),
            advertise_host: has_proxy.then(|| PROXY_HOST.to_string()),
            is_detached: false,
            ..ClusterOptions::new(&shape.binary, directory.path())
        };
        let start_time = Instant::now();
        let nodes = LocalCluster::up(&options).await?;
        Ok(Self {
            nodes,
            creation_time: start_time.elapsed(),
            killed_nodes: Vec::new(),
            proxy,
            _directory: directory,
        })
    }

    /// Fails with the end of its log if a node has exited by itself.
    pub fn check_nodes(&self) -> Result<()> {
        let nodes = self.nodes.get_nodes().iter();
        for node in nodes.filter(|node| !self.killed_nodes.contains(&node.name)) {
            let is_running = self.nodes.is_node_running(&node.name)?;
            ensure!(is_running, "{} has exited:\n{}", node.name, node.read_log_tail());
        }
        Ok(())
    }

    /// Cuts the nodes in `names` off from the other nodes and from clients. Repairs every other link.
    pub fn isolate_nodes(&self, names: &[String]) -> Result<()> {
        let (proxy, _) = self.proxy.as_ref().context("the cluster has no proxy")?;
        let (isolated, others): (Vec<_>, Vec<_>) =
            self.nodes.get_nodes().iter().partition(|node| names.contains(&node.name));
        let mut links = BTreeSet::new();
        for node in isolated {
            links.insert(Link::Client { port: node.address.parse::<SocketAddr>()?.port() });
            for other in &others {
                links.insert(Link::Peer { from: node.id, to: other.id });
                links.insert(Link::Peer { from: other.id, to: node.id });
            }
        }
        proxy.set_cut_links(links);
        Ok(())
    }

    pub fn get_client_config(&self) -> ClientConfig {
        ClientConfig::new(self.nodes.get_endpoints().to_vec())
    }

    pub async fn start_session(
        &self,
        options: RunOptions,
        on_progress: ProgressCallback,
    ) -> Result<Session<TorporStore>> {
        let config = ClientConfig { timeout: options.timeout, ..self.get_client_config() };
        Session::start(describe_cluster(config, false).await?, options, on_progress).await
    }

    pub async fn scrape_metrics(&self) -> ClusterMetrics {
        let addresses: Vec<String> =
            self.nodes.get_nodes().iter().map(|node| node.http_address.clone()).collect();
        ClusterMetrics::scrape(&addresses, None).await
    }

    /// Runs a client command of the binary, and returns its run time.
    pub fn run_command(
        &self,
        shape: &ClusterShape,
        arguments: &[&str],
        input: &[u8],
    ) -> Result<Duration> {
        let start_time = Instant::now();
        let mut command = Command::new(&shape.binary);
        command.args(arguments).env("TORPOR_ENDPOINTS", self.nodes.get_endpoints().join(","));
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        child.stdin.take().context("the standard input is piped")?.write_all(input)?;
        let output = child.wait_with_output()?;
        ensure!(output.status.success(), "torpor {} failed", arguments.join(" "));
        Ok(start_time.elapsed())
    }

    pub async fn connect(&self) -> Result<Client> {
        Ok(Client::connect(self.get_client_config()).await?)
    }

    /// Waits until no region is active, or for `HIBERNATION_TIMEOUT`. Returns the active count.
    pub async fn wait_for_hibernation(&self) -> Result<u64> {
        let (client, start_time) = (self.connect().await?, Instant::now());
        tokio::time::sleep(HIBERNATION_DELAY).await;
        loop {
            let active_count = client.get_status().await?.regions.active;
            if active_count == 0 || start_time.elapsed() > HIBERNATION_TIMEOUT {
                return Ok(active_count);
            }
            tokio::time::sleep(STATUS_POLL_INTERVAL).await;
        }
    }
}
