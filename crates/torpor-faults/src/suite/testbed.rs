//! A local cluster behind the proxy, with a recorder attached.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use torpor_client::Client;
use torpor_local::proxy::{PROXY_HOST, Proxy};
use torpor_local::{
    ClusterOptions, LocalCluster, Node, PORTS_PER_NODE, PortReservation, Role, ZONES,
};

use super::command::CommandLine;
use super::{Form, SuiteOptions};
use crate::history::{Event, Reply, Timestamp};
use crate::record::{Recorder, RecorderOptions, Recording, Transport};
use crate::wait::wait_until;

pub const HISTORY_FILE: &str = "history.jsonl";
/// How long any step may take. It catches a stall, and is no limit on speed.
pub const STEP_TIMEOUT: Duration = Duration::from_secs(60);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const SPLIT_PREFIX: &str = "faults/";
/// Small, so that crashes meet checkpoints, and lagging replicas need snapshots.
const STORE_CONFIG: &str = "[tuning]\ncheckpoint_bytes = \"256KB\"\n";

pub struct Testbed {
    pub recorder: Recorder,
    pub recording: Arc<Recording>,
    pub cluster: LocalCluster,
    pub proxy: Proxy,
    pub rng: SmallRng,
    /// The least time that a fault lasts.
    pub fault_duration: Duration,
    pub has_speed_limits: bool,
    /// The names of the nodes that have been killed, or that are expected to stop by themselves.
    pub stopped_nodes: BTreeSet<String>,
    command_line: CommandLine,
    _ports: PortReservation,
}

impl Testbed {
    pub async fn start(
        directory: &Path,
        store_count: usize,
        options: &SuiteOptions,
    ) -> Result<Self> {
        let (range_count, client_count, fault_duration) = match options.form {
            Form::Short => (32, 8, Duration::from_secs(1)),
            Form::Long => (64, 24, Duration::from_secs(5)),
        };
        let port_count = (store_count + ZONES.len()) * PORTS_PER_NODE;
        let ports = PortReservation::new(port_count)?;
        let base_port = ports.get_base_port();
        let proxy = Proxy::start(base_port..base_port + port_count as u16).await?;
        let config_file = directory.join("store.toml");
        fs::write(&config_file, STORE_CONFIG)?;
        let cluster = LocalCluster::up(&ClusterOptions {
            store_count,
            region_count: range_count as u64,
            split_prefix: SPLIT_PREFIX.into(),
            base_port: Some(base_port),
            memory: Some("64MB".into()),
            worker_count: Some(2),
            config_file: Some(config_file),
            advertise_host: Some(PROXY_HOST.to_string()),
            ..ClusterOptions::new(&options.binary, directory.join("cluster"))
        })
        .await?;
        let ports_of_nodes = cluster.get_nodes().iter().map(get_client_port);
        let endpoints = Vec::from_iter(ports_of_nodes.map(|port| format!("{PROXY_HOST}:{port}")));
        let recorder = Recorder::start(RecorderOptions {
            endpoints: endpoints.clone(),
            history_path: directory.join(HISTORY_FILE),
            split_prefix: SPLIT_PREFIX.into(),
            range_count,
            client_count,
            seed: options.seed,
            recovery_timeout: STEP_TIMEOUT,
        })
        .await?;
        Ok(Self {
            command_line: CommandLine::new(&options.binary, &endpoints, directory)?,
            recording: recorder.recording.clone(),
            recorder,
            cluster,
            proxy,
            rng: SmallRng::seed_from_u64(options.seed),
            fault_duration,
            has_speed_limits: options.form == Form::Long,
            stopped_nodes: BTreeSet::new(),
            _ports: ports,
        })
    }

    /// Ends the load and the history, and then compares all replicas.
    pub async fn finish(&mut self) -> Result<()> {
        self.recorder.finish().await?;
        self.command_line.verify_replicas().await
    }

    pub fn record_event(&self, event: Event) {
        self.recording.history.append(event);
    }

    pub fn get_keys(&self) -> &[String] {
        &self.recording.key_space.keys
    }

    pub fn get_client(&self) -> Client {
        self.recording.clients[0].with_timeout(PROBE_TIMEOUT * 2)
    }

    pub fn list_nodes(&self, role: Role) -> Vec<Node> {
        self.cluster.get_nodes().iter().filter(|node| node.role == role).cloned().collect()
    }

    pub fn find_node(&self, id: u32) -> Result<Node> {
        let node = self.cluster.get_nodes().iter().find(|node| node.id == id);
        node.cloned().with_context(|| format!("the cluster has no node {id}"))
    }

    pub fn choose_node(&mut self, role: Role) -> Node {
        self.list_nodes(role).choose(&mut self.rng).expect("each role has a node").clone()
    }

    /// Returns a key of a contended region in most calls, and else one that may be hibernated.
    pub fn choose_key(&mut self) -> String {
        let index = match rand::Rng::random_bool(&mut self.rng, 0.7) {
            true => self.recording.key_space.choose_skewed_index(&mut self.rng),
            false => rand::Rng::random_range(&mut self.rng, 0..self.recording.key_space.keys.len()),
        };
        self.get_keys()[index].clone()
    }

    /// Returns the leader's store of the region of `key`, and the followers' stores.
    pub async fn find_replicas(&self, key: &str) -> Result<(Node, Vec<Node>)> {
        wait_until("the region has a leader", STEP_TIMEOUT, async || {
            self.recording.refresh_regions().await?;
            let region = self.get_client().get_region(key.to_owned()).await?;
            let leader = region.leader.context("no replica knows a leader")?.0;
            let followers =
                self.recording.find_replica_stores(key).into_iter().filter(|id| *id != leader);
            Ok((
                self.find_node(leader)?,
                followers.map(|id| self.find_node(id)).collect::<Result<_>>()?,
            ))
        })
        .await
    }

    pub async fn find_timestamp_leader(&self) -> Result<Node> {
        wait_until("the placement service has a leader", STEP_TIMEOUT, async || {
            let status = self.get_client().get_status().await?;
            self.find_node(status.placement_leader.context("the status names no leader")?.0)
        })
        .await
    }

    pub async fn get_timestamp(&self) -> Result<Timestamp> {
        let attempt = async || Ok(self.get_client().get_timestamp().await?);
        wait_until("a timestamp is issued", STEP_TIMEOUT, attempt).await
    }

    /// Sends all signals before it waits for any exit.
    pub async fn kill_nodes(&mut self, nodes: &[Node]) -> Result<()> {
        self.stopped_nodes.extend(nodes.iter().map(|node| node.name.clone()));
        let kills = nodes.iter().map(|node| self.cluster.kill_node(&node.name));
        futures::future::try_join_all(kills).await.map(drop)
    }

    /// Returns when every thread has stopped, which on a busy machine is long after the signal.
    pub async fn pause_nodes(&self, nodes: &[Node]) -> Result<()> {
        nodes.iter().try_for_each(|node| self.cluster.pause_node(&node.name))?;
        for node in nodes {
            let process = procfs::process::Process::new(node.pid as i32)?;
            wait_until("every thread of the node has stopped", STEP_TIMEOUT, async || {
                for thread in process.tasks()? {
                    let state = thread?.stat()?.state;
                    ensure!(state == 'T', "a thread of {} is in state {state}", node.name);
                }
                Ok(())
            })
            .await?;
        }
        Ok(())
    }

    /// Returns when the nodes serve.
    pub async fn start_nodes(&mut self, nodes: &[Node]) -> Result<()> {
        for node in nodes {
            self.cluster.start_node(&node.name)?;
            self.stopped_nodes.remove(&node.name);
        }
        for node in nodes {
            let description = format!("{} serves", node.name);
            wait_until(&description, STEP_TIMEOUT, async || {
                match fetch_page(node, "/readyz").await {
                    // An exit ends the wait, and is reported below.
                    Err(error) if self.cluster.is_node_running(&node.name)? => Err(error),
                    _ => Ok(()),
                }
            })
            .await?;
        }
        self.check_no_node_has_exited()
    }

    pub fn check_no_node_has_exited(&self) -> Result<()> {
        for node in self.cluster.get_nodes() {
            if !self.stopped_nodes.contains(&node.name)
                && !self.cluster.is_node_running(&node.name)?
            {
                let log = read_log(node)?;
                let cause_offset = log.rfind("panicked").max(log.rfind("error: ")).unwrap_or(0);
                let cause: Vec<_> = log[cause_offset..].lines().take(2).collect();
                bail!("{} has exited by itself: {}", node.name, cause.join(" "));
            }
        }
        Ok(())
    }

    /// Tries once to write `keys` in one transaction.
    pub async fn send_puts(&self, keys: Vec<String>) -> Result<()> {
        let commit = self.recording.build_puts(keys);
        let reply = self.recording.send_commit(Transport::Rust(0), &commit, 1, PROBE_TIMEOUT).await;
        ensure!(matches!(reply, Reply::Committed(_)), "{commit:?} was answered with {reply:?}");
        Ok(())
    }

    /// Waits until every key but `except_keys` is resolved up to the present at every monitor.
    pub async fn wait_until_resolved(&self, except_keys: &[String]) -> Result<()> {
        let ts = self.get_timestamp().await?;
        let attempt = async || self.recorder.check_keys_resolved(ts, except_keys);
        wait_until("every region with a majority advances", STEP_TIMEOUT, attempt).await
    }

    /// Waits until every region advances, and the clients have committed some more transactions.
    pub async fn wait_until_recovered(&self) -> Result<()> {
        self.wait_until_resolved(&[]).await?;
        let expected_count = self.recording.commit_count.load(Relaxed) + 50;
        wait_until("the clients commit", STEP_TIMEOUT, async || {
            let commit_count = self.recording.commit_count.load(Relaxed);
            ensure!(commit_count >= expected_count, "{commit_count} of {expected_count} commits");
            Ok(())
        })
        .await?;
        self.check_no_node_has_exited()
    }
}

pub fn get_client_port(node: &Node) -> u16 {
    let port = node.address.rsplit_once(':').and_then(|(_, port)| port.parse().ok());
    port.expect("a local node's address has a port")
}

pub fn read_log(node: &Node) -> Result<String> {
    Ok(String::from_utf8_lossy(&fs::read(node.get_log_path())?).into_owned())
}

/// Fails unless the HTTP status is 200.
pub async fn fetch_page(node: &Node, path: &str) -> Result<String> {
    let url = format!("http://{}{path}", node.http_address);
    tokio::task::spawn_blocking(move || {
        let config =
            ureq::Agent::config_builder().proxy(None).timeout_global(Some(PROBE_TIMEOUT * 10));
        Ok(config.build().new_agent().get(url).call()?.body_mut().read_to_string()?)
    })
    .await?
}
