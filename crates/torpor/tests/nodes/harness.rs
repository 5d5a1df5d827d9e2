//! Starts nodes one at a time, without the local cluster launcher.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{ExitStatus, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::process::{Child, Command};
use torpor_client::{Client, ClientConfig};
use torpor_local::{PORTS_PER_NODE, PortReservation, ZONES};

pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);
const BINARY: &str = env!("CARGO_BIN_EXE_torpor");
/// Three placement members, three stores, and spare ports for one more node.
const SLOT_COUNT: usize = 7;
pub const MEMBERS: [usize; 3] = [0, 1, 2];
pub const STORES: [usize; 3] = [3, 4, 5];
pub const SPARE: usize = 6;

pub struct TestNode {
    pub role: &'static str,
    zone: &'static str,
    pub base_port: u16,
    pub data_directory: PathBuf,
    pub extra_arguments: Vec<String>,
    /// The hard limit on open files at the next start.
    pub descriptor_limit: Option<usize>,
    process: Option<Child>,
}

impl TestNode {
    pub fn get_address(&self) -> String {
        format!("127.0.0.1:{}", self.base_port)
    }

    pub fn start(&mut self) {
        let mut command = Command::new(BINARY);
        if let Some(limit) = self.descriptor_limit {
            command = Command::new("sh");
            command.args(["-c", &format!("ulimit -n {limit} && exec \"$0\" \"$@\""), BINARY]);
        }
        command.args([self.role, "--zone", self.zone, "--memory", "64MB", "--data-dir"]);
        command.arg(&self.data_directory).args(&self.extra_arguments);
        for (offset, flag) in (0..).zip(["--listen", "--peer-listen", "--http-listen"]) {
            command.args([flag, &format!("127.0.0.1:{}", self.base_port + offset)]);
        }
        let log = File::options().create(true).append(true).open(self.get_log_path()).unwrap();
        command.env_remove("TORPOR_ENDPOINTS").stderr(log).kill_on_drop(true);
        assert!(self.process.replace(command.spawn().unwrap()).is_none(), "already started");
    }

    pub fn send_signal(&self, signal: Signal) {
        let pid = self.process.as_ref().and_then(Child::id).expect("the node is running");
        kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
    }

    pub async fn wait_for_exit(&mut self) -> ExitStatus {
        let mut process = self.process.take().expect("the node was started");
        tokio::time::timeout(TEST_TIMEOUT, process.wait()).await.unwrap().unwrap()
    }

    pub async fn kill(&mut self) {
        self.send_signal(Signal::KILL);
        self.wait_for_exit().await;
    }

    fn get_log_path(&self) -> PathBuf {
        self.data_directory.with_extension("log")
    }

    pub fn read_log(&self) -> String {
        fs::read_to_string(self.get_log_path()).unwrap_or_default()
    }

    /// Returns the whole HTTP response, or an empty string if the node does not listen.
    pub async fn fetch_page(&self, path: &str) -> String {
        let mut response = String::new();
        if let Ok(mut socket) = TcpStream::connect(("127.0.0.1", self.base_port + 2)).await {
            let _ = socket.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await;
            let _ = socket.read_to_string(&mut response).await;
        }
        response
    }

    pub async fn fetch_metric(&self, name: &str) -> f64 {
        let page = self.fetch_page("/metrics").await;
        let value = page.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
        value.unwrap_or_else(|| panic!("no metric {name} in {page}")).parse().unwrap()
    }

    /// Waits until the response of `/readyz` contains `expected`.
    pub async fn wait_for_readiness(&self, expected: &str) {
        wait_until(expected, async || self.fetch_page("/readyz").await.contains(expected)).await;
    }

    pub async fn wait_until_serving(&self) {
        self.wait_for_readiness("200 OK").await;
    }
}

pub struct TestCluster {
    pub nodes: Vec<TestNode>,
    pub directory: TempDir,
    _ports: PortReservation,
}

impl TestCluster {
    /// Starts no process. The stores have two workers, and checkpoint every 256 KB.
    pub fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let ports = PortReservation::new(SLOT_COUNT * PORTS_PER_NODE).unwrap();
        let create_node = |slot: usize| TestNode {
            role: if MEMBERS.contains(&slot) { "placement" } else { "store" },
            zone: ZONES[slot % ZONES.len()],
            base_port: ports.get_base_port() + (slot * PORTS_PER_NODE) as u16,
            data_directory: directory.path().join(format!("node-{slot}")),
            extra_arguments: Vec::new(),
            descriptor_limit: None,
            process: None,
        };
        let nodes = (0..SLOT_COUNT).map(create_node).collect();
        let mut cluster = Self { nodes, directory, _ports: ports };

        let config_path = cluster.directory.path().join("store.toml");
        let endpoints = cluster.list_addresses(MEMBERS);
        let config =
            format!("endpoints = {endpoints:?}\nworkers = 2\n[tuning]\ncheckpoint_bytes = '256KB'");
        fs::write(&config_path, config).unwrap();
        for store in &mut cluster.nodes[STORES[0]..] {
            store.extra_arguments = vec![format!("--config={}", config_path.display())];
        }
        cluster
    }

    /// Returns a serving cluster, whose regions are split at `bench/0000000001` and so on.
    pub async fn create() -> Self {
        Self::create_with_settings("").await
    }

    pub async fn create_with_settings(settings: &str) -> Self {
        let mut cluster = Self::new();
        cluster.add_settings(settings);
        cluster.nodes[..SPARE].iter_mut().for_each(TestNode::start);
        cluster.run_init(&["--regions=30", "--timeout=60s"]).await.unwrap();
        for node in &cluster.nodes[..SPARE] {
            node.wait_until_serving().await;
        }
        cluster
    }

    pub fn list_addresses(&self, slots: [usize; 3]) -> [String; 3] {
        slots.map(|slot| self.nodes[slot].get_address())
    }

    /// Returns the standard output of a success, or the standard error of a failure.
    pub async fn run_init(&self, arguments: &[&str]) -> Result<String, String> {
        let endpoints = self.list_addresses(MEMBERS).join(",");
        run_command(&[&["init", "--endpoints", &endpoints], arguments].concat()).await
    }

    /// Adds top-level `settings` to the stores' configuration file.
    fn add_settings(&self, settings: &str) {
        let path = self.directory.path().join("store.toml");
        fs::write(&path, format!("{settings}\n{}", fs::read_to_string(&path).unwrap())).unwrap();
    }

    pub async fn connect_client(&self) -> Client {
        let config = ClientConfig::new(self.list_addresses(STORES));
        Client::connect(ClientConfig { timeout: TEST_TIMEOUT, ..config }).await.unwrap()
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        for node in self.nodes.iter().filter(|_| std::thread::panicking()) {
            eprintln!("{}:\n{}", node.data_directory.display(), node.read_log());
        }
    }
}

/// Returns the standard output of a success, or the standard error of a failure.
pub async fn run_command(arguments: &[&str]) -> Result<String, String> {
    let mut command = Command::new(BINARY);
    command.args(arguments).env_remove("TORPOR_ENDPOINTS").stdin(Stdio::null()).kill_on_drop(true);
    let output = tokio::time::timeout(2 * TEST_TIMEOUT, command.output()).await.unwrap().unwrap();
    match output.status.success() {
        true => Ok(String::from_utf8(output.stdout).unwrap()),
        false => Err(String::from_utf8(output.stderr).unwrap()),
    }
}

pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + TEST_TIMEOUT;
    while !condition().await {
        assert!(Instant::now() < deadline, "timed out waiting for: {description}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

#[track_caller]
pub fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "expected {expected:?} in {text:?}");
}
