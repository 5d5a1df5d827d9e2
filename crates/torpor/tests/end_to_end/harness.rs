//! Starts clusters and runs the `torpor` binary.

use std::ffi::OsStr;
use std::process::Stdio;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use serde_json::Value;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};
use tokio::sync::{Semaphore, SemaphorePermit};
use torpor_client::{Client, ClientConfig};
use torpor_local::{ClusterOptions, LocalCluster};

pub const BINARY: &str = env!("CARGO_BIN_EXE_torpor");
/// Only a hang reaches this, even on a loaded machine.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(120);
/// A test cluster has one region for each of the prefixes `a` to `d`.
pub const REGION_COUNT: usize = 4;

/// Bounds the processes and the disk space that concurrent tests use. Each cluster gets about four cores.
static CLUSTER_SLOTS: LazyLock<Semaphore> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    Semaphore::new((core_count / 4).clamp(4, 8))
});

pub async fn acquire_cluster_slot() -> SemaphorePermit<'static> {
    CLUSTER_SLOTS.acquire().await.unwrap()
}

pub struct TestCluster {
    /// Dropped first, so the nodes have exited when their files are deleted.
    pub local: LocalCluster,
    pub options: ClusterOptions,
    pub directory: TempDir,
    _slot: Option<SemaphorePermit<'static>>,
}

impl TestCluster {
    pub async fn start() -> Self {
        let slot = acquire_cluster_slot().await;
        Self { _slot: Some(slot), ..Self::start_additional().await }
    }

    /// Starts a second cluster for a test that holds a slot, where waiting could deadlock.
    pub async fn start_additional() -> Self {
        Self::create("b\nc\nd\n", |_| {}).await
    }

    /// Commands and clients get an administrator's certificate.
    pub async fn start_with_tls(split_keys: &str) -> Self {
        let slot = acquire_cluster_slot().await;
        Self {
            _slot: Some(slot),
            ..Self::create(split_keys, |options| options.has_tls = true).await
        }
    }

    /// The caller holds a slot. Commands get the `environment` of the nodes.
    pub async fn create(split_keys: &str, configure: impl FnOnce(&mut ClusterOptions)) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let split_keys_file = directory.path().join("split-keys");
        std::fs::write(&split_keys_file, split_keys).unwrap();
        let mut options = ClusterOptions {
            split_keys_file: Some(split_keys_file),
            memory: Some("64MB".into()),
            worker_count: Some(2),
            ..ClusterOptions::new(BINARY, directory.path().join("cluster"))
        };
        configure(&mut options);
        let local = LocalCluster::up(&options).await.unwrap();
        Self { local, options, directory, _slot: None }
    }

    pub async fn connect(&self) -> Client {
        let config = self.local.build_client_config().unwrap();
        Client::connect(ClientConfig { timeout: TEST_TIMEOUT, ..config }).await.unwrap()
    }

    /// Returns a client command for this cluster. `line` is split at whitespace.
    pub fn build_command(&self, line: &str) -> Command {
        let mut command = build_command(line.split_whitespace());
        command.env("TORPOR_ENDPOINTS", self.local.get_endpoints().join(","));
        command.envs(self.local.get_admin_directory().map(|path| ("TORPOR_TLS_DIR", path)));
        command.envs(self.options.environment.iter().cloned());
        if !line.contains("--timeout") {
            command.arg(format!("--timeout={}s", TEST_TIMEOUT.as_secs()));
        }
        command
    }

    pub async fn run(&self, line: &str) -> Output {
        run_command(&mut self.build_command(line), b"").await
    }

    /// Runs a command that must succeed with `--json`, and returns its lines.
    pub async fn run_json(&self, line: &str) -> Vec<Value> {
        self.run(&format!("{line} --json")).await.parse_json_lines()
    }

    /// Runs a command that must print exactly one JSON object.
    pub async fn run_json_object(&self, line: &str) -> Value {
        self.run(&format!("{line} --json")).await.parse_json_object()
    }

    pub async fn run_txn(&self, input: impl ToString) -> Output {
        run_command(&mut self.build_command("txn --json"), input.to_string().as_bytes()).await
    }

    /// Runs `torpor cluster add-store`, and returns the new store's ID.
    pub async fn add_store(&self, zone: &str) -> u64 {
        let mut command = build_command(["cluster", "add-store", "--json", "--zone", zone]);
        command.arg("--data-dir").arg(self.local.get_directory());
        run_command(&mut command, b"").await.parse_json_object()["id"].as_u64().unwrap()
    }

    pub fn get_node_id(&self, name: &str) -> u64 {
        self.local.get_node(name).unwrap().id.into()
    }

    /// Writes one key, and returns the commit timestamp.
    pub async fn put(&self, key: &str, value: &str) -> u64 {
        parse_timestamp(&self.run_json_object(&format!("put {key} {value}")).await["commit_ts"])
    }
}

pub fn build_command(arguments: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Command {
    build_binary_command(BINARY, arguments)
}

pub fn build_binary_command(
    binary: &str,
    arguments: impl IntoIterator<Item = impl AsRef<OsStr>>,
) -> Command {
    let mut command = Command::new(binary);
    command.args(arguments).env_remove("TORPOR_ENDPOINTS").env_remove("TORPOR_ZONE");
    command
        .env_remove("TORPOR_TLS_DIR")
        .env_remove("TORPOR_CLUSTER_ID")
        .env_remove("TORPOR_PRIORITY");
    for (name, _) in std::env::vars_os().filter(|it| it.0.as_encoded_bytes().starts_with(b"AWS_")) {
        command.env_remove(name);
    }
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true);
    command
}

#[derive(Debug)]
pub struct Output {
    pub is_success: bool,
    pub stdout: String,
    pub stderr: String,
}

impl Output {
    pub async fn collect(child: Child) -> Self {
        let output = limit_time(child.wait_with_output()).await.unwrap();
        let [stdout, stderr] = [output.stdout, output.stderr]
            .map(|bytes| String::from_utf8_lossy(&bytes).into_owned());
        Self { is_success: output.status.success(), stdout, stderr }
    }

    #[track_caller]
    pub fn assert_success(&self) -> &str {
        assert!(self.is_success, "{self:?}");
        &self.stdout
    }

    /// Asserts that the command failed, and printed only an error that holds every fragment.
    #[track_caller]
    pub fn assert_error(&self, fragments: &[&str]) {
        assert!(!self.is_success && self.stdout.is_empty(), "{self:?}");
        assert!(!self.stderr.contains("panicked"), "{self:?}");
        for fragment in fragments {
            assert!(self.stderr.contains(fragment), "{fragment:?} is not in {:?}", self.stderr);
        }
    }

    #[track_caller]
    pub fn parse_json_lines(&self) -> Vec<Value> {
        self.assert_success().lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    #[track_caller]
    pub fn parse_json_object(&self) -> Value {
        let [object] = self.parse_json_lines().try_into().expect("exactly one line");
        object
    }
}

pub async fn run_command(command: &mut Command, input: &[u8]) -> Output {
    let mut child = command.spawn().unwrap();
    let mut stdin = child.stdin.take().unwrap();
    // A command that refuses its input can exit before it has read all of it.
    let write_input = async move { drop(stdin.write_all(input).await) };
    tokio::join!(write_input, Output::collect(child)).1
}

/// A command that is still printing JSON lines.
pub struct RunningCommand {
    pub child: Child,
    pub lines: Lines<BufReader<ChildStdout>>,
}

impl RunningCommand {
    pub fn spawn(command: &mut Command) -> Self {
        let mut child = command.spawn().unwrap();
        Self { lines: BufReader::new(child.stdout.take().unwrap()).lines(), child }
    }

    /// Returns the next line for which `predicate` holds.
    pub async fn read_until(&mut self, mut predicate: impl FnMut(&Value) -> bool) -> Value {
        limit_time(async {
            loop {
                let line = self.lines.next_line().await.unwrap().expect("the command has exited");
                let object = serde_json::from_str(&line).unwrap();
                if predicate(&object) {
                    return object;
                }
            }
        })
        .await
    }
}

#[track_caller]
pub fn parse_timestamp(value: &Value) -> u64 {
    value.as_str().expect("a timestamp is a string").parse().unwrap()
}

pub async fn limit_time<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TEST_TIMEOUT, future).await.expect("the test timed out")
}

pub async fn wait_until(description: &str, mut predicate: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + TEST_TIMEOUT;
    while !predicate().await {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}
