//! The operations on a local cluster that exists.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::Signal;

use crate::manifest::{DirectoryLock, Manifest};
use crate::process::Process;
use crate::{Node, PortReservation};

/// How long a node may take to exit after a signal.
/// A stop can wait for 95 s of health checks.
const EXIT_TIMEOUT: Duration = Duration::from_secs(120);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// A cluster directory. Other processes can act on the same cluster at the same time.
pub struct LocalCluster {
    pub(crate) directory: PathBuf,
    pub(crate) manifest: Manifest,
    /// If false, dropping this value kills the nodes.
    pub(crate) is_detached: bool,
    pub(crate) environment: Vec<(String, String)>,
    pub(crate) port_reservations: Vec<PortReservation>,
}

impl LocalCluster {
    /// Opens the cluster in `directory` without starting it. Nodes that it starts are detached.
    pub fn open(directory: impl AsRef<Path>) -> Result<Self> {
        let manifest = read_manifest(directory.as_ref())?;
        let directory = directory.as_ref().canonicalize()?;
        Ok(Self {
            directory,
            manifest,
            is_detached: true,
            environment: Vec::new(),
            port_reservations: Vec::new(),
        })
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the stores' client addresses.
    pub fn get_endpoints(&self) -> &[String] {
        &self.manifest.endpoints
    }

    /// Every node serves the page. This is that of the first node.
    pub fn get_status_page_url(&self) -> String {
        let scheme = if self.get_admin_directory().is_some() { "https" } else { "http" };
        format!("{scheme}://{}/", self.get_nodes()[0].http_address)
    }

    pub fn get_nodes(&self) -> &[Node] {
        &self.manifest.nodes
    }

    pub fn get_node(&self, name: &str) -> Result<&Node> {
        Ok(&self.manifest.nodes[self.manifest.find_node_index(name)?])
    }

    /// Returns whether the node has a process, which can be paused.
    pub fn is_node_running(&self, name: &str) -> Result<bool> {
        Ok(self.find_process(name)?.is_some())
    }

    /// Sends SIGKILL, and returns once the node has exited. A node that is down stays down.
    pub async fn kill_node(&self, name: &str) -> Result<()> {
        let has_exited = stop_processes(self.find_process(name)?.as_slice(), Signal::KILL).await?;
        ensure!(has_exited, "{name} has not exited within {EXIT_TIMEOUT:?} of SIGKILL");
        Ok(())
    }

    /// Sends SIGTERM, and returns once the node has handed over its leadership and exited.
    pub async fn stop_node(&self, name: &str) -> Result<()> {
        let has_exited = stop_processes(self.find_process(name)?.as_slice(), Signal::TERM).await?;
        ensure!(has_exited, "{name} has not exited within {EXIT_TIMEOUT:?} of SIGTERM");
        Ok(())
    }

    /// Runs the node's command, and returns once the process is spawned.
    pub fn start_node(&mut self, name: &str) -> Result<()> {
        let lock = DirectoryLock::acquire(&self.directory)?;
        self.manifest = read_manifest(&self.directory)?;
        if let Some(process) = self.find_process(name)? {
            bail!(
                "{name} is already running as process {}; if it is paused, resume it",
                process.pid
            );
        }
        let index = self.manifest.find_node_index(name)?;
        let node = &mut self.manifest.nodes[index];
        node.pid = Process::spawn(node, self.is_detached, &self.environment)?.pid as u32;
        self.manifest.is_stopped = false;
        self.manifest.write(&lock)
    }

    /// Sends SIGSTOP.
    pub fn pause_node(&self, name: &str) -> Result<()> {
        self.signal_node(name, Signal::STOP)
    }

    /// Sends SIGCONT.
    pub fn resume_node(&self, name: &str) -> Result<()> {
        self.signal_node(name, Signal::CONT)
    }

    /// Stops every node, paused ones included, and keeps the data.
    pub async fn down(&self) -> Result<()> {
        let processes = self.find_processes()?;
        // SIGTERM would make each node wait for the others to take over.
        let has_exited = stop_processes(&processes, Signal::INT).await?
            || stop_processes(&processes, Signal::KILL).await?;
        ensure!(has_exited, "a node has not exited within {EXIT_TIMEOUT:?} of SIGKILL");

        let lock = DirectoryLock::acquire(&self.directory)?;
        Manifest { is_stopped: true, ..read_manifest(&self.directory)? }.write(&lock)
    }

    /// Returns once any process has run [`down`](Self::down), or has deleted the cluster.
    pub async fn wait_until_stopped(&self) {
        while read_manifest(&self.directory).is_ok_and(|manifest| !manifest.is_stopped)
            || self.find_processes().is_ok_and(|processes| !processes.is_empty())
        {
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    }

    fn signal_node(&self, name: &str, signal: Signal) -> Result<()> {
        self.find_process(name)?
            .with_context(|| format!("{name} is not running; run `torpor cluster start {name}`"))?
            .send_signal(signal)
    }

    fn find_process(&self, name: &str) -> Result<Option<Process>> {
        Ok(Process::find_all(std::slice::from_ref(self.get_node(name)?))?[0])
    }

    fn find_processes(&self) -> Result<Vec<Process>> {
        // Another process can have added stores.
        let manifest = read_manifest(&self.directory).unwrap_or_else(|_| self.manifest.clone());
        Ok(Process::find_all(&manifest.nodes)?.into_iter().flatten().collect())
    }

    /// Kills every node, and blocks until they have exited, so that their files can be deleted.
    pub fn kill_all_nodes(&self) {
        let processes = self.find_processes().unwrap_or_default();
        for process in &processes {
            // This runs during cleanup, where a failure must not spare the other nodes.
            let _ = process.send_signal(Signal::KILL);
        }
        let deadline = Instant::now() + EXIT_TIMEOUT;
        while processes.iter().any(Process::is_running) && Instant::now() < deadline {
            std::thread::sleep(EXIT_POLL_INTERVAL);
        }
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        if !self.is_detached {
            self.kill_all_nodes();
        }
    }
}

pub(crate) fn read_manifest(directory: &Path) -> Result<Manifest> {
    Manifest::read(directory)?.with_context(|| {
        format!(
            "{} holds no local cluster; pass its --data-dir, or create one with `torpor cluster up`",
            directory.display()
        )
    })
}

/// Sends `signal`, and returns whether every process has exited within `EXIT_TIMEOUT`.
async fn stop_processes(processes: &[Process], signal: Signal) -> Result<bool> {
    for process in processes {
        process.send_signal(signal)?;
        // A paused process handles no signal.
        process.send_signal(Signal::CONT)?;
    }
    let wait_for_exits = async {
        while processes.iter().any(Process::is_running) {
            tokio::time::sleep(EXIT_POLL_INTERVAL).await;
        }
    };
    Ok(tokio::time::timeout(EXIT_TIMEOUT, wait_for_exits).await.is_ok())
}
