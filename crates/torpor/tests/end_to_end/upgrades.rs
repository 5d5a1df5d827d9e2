//! Stored formats and protocol versions across releases.
//!
//! `fixtures/` has one cluster for each release, written by that release's binary. None is ever
//! replaced. `make upgrade-fixture BINARY=PATH RELEASE=NAME` adds one.

use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::{Child, Command};
use torpor_client::Credentials;
use torpor_proto::message::Lane;
use torpor_proto::version::VersionRange;
use torpor_proto::{ClusterId, NodeId, codec};
use torpor_tls::{Connection, Service};

use crate::harness::{
    BINARY, Output, TEST_TIMEOUT, TestCluster, acquire_cluster_slot, build_binary_command,
    limit_time, parse_timestamp, run_command, wait_until,
};
use crate::security::run_in_directory;

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");
const MAX_FIXTURE_BYTES: u64 = 200_000;
/// A placement member's addresses are part of its data, so the fixture cannot pick other ports. It
/// has a loopback address of its own instead.
const HOST: &str = "127.84.79.82";
const BASE_PORT: u16 = 17400;
const NODE_NAMES: [&str; 6] =
    ["placement-a", "placement-b", "placement-c", "store-a", "store-b", "store-c"];

struct FixtureCluster {
    binary: String,
    nodes: Vec<Child>,
    directory: TempDir,
    /// Excludes other runs of this test from the ports.
    _lock: TcpListener,
}

fn format_address(node_index: usize, offset: u16) -> String {
    format!("{HOST}:{}", BASE_PORT + 3 * node_index as u16 + offset)
}

impl FixtureCluster {
    async fn reserve_ports(binary: &str) -> Self {
        let mut lock = None;
        wait_until("the fixture's ports are free", async || {
            lock = lock.take().or_else(|| TcpListener::bind((HOST, BASE_PORT - 1)).ok());
            let mut ports = (BASE_PORT..).take(3 * NODE_NAMES.len());
            lock.is_some() && ports.all(|port| TcpListener::bind((HOST, port)).is_ok())
        })
        .await;
        Self {
            binary: binary.into(),
            nodes: Vec::new(),
            directory: tempfile::tempdir().unwrap(),
            _lock: lock.unwrap(),
        }
    }

    fn get_endpoints() -> String {
        [0, 1, 2].map(|index| format_address(index, 0)).join(",")
    }

    fn start_nodes(&mut self) {
        for (index, name) in NODE_NAMES.into_iter().enumerate() {
            let (role, zone) = name.split_once('-').unwrap();
            let mut command =
                build_binary_command(&self.binary, [role, "--zone", zone, "--data-dir", name]);
            for (offset, flag) in (0..).zip(["--listen", "--peer-listen", "--http-listen"]) {
                command.args([flag, &format_address(index, offset)]);
            }
            if role == "store" {
                command.args(["--endpoints", &Self::get_endpoints()]);
            }
            command.args(["--memory", "64MB"]).env("RUST_LOG", "warn").stderr(Stdio::inherit());
            self.nodes.push(command.current_dir(&self.directory).spawn().unwrap());
        }
    }

    async fn stop_nodes(&mut self, signal: Signal) {
        for node in &self.nodes {
            kill_process(Pid::from_raw(node.id().unwrap() as i32).unwrap(), signal).unwrap();
        }
        for mut node in self.nodes.drain(..) {
            limit_time(node.wait()).await.unwrap();
        }
    }

    async fn run_with_input(&self, line: &str, input: &str) -> Vec<Value> {
        let mut command = build_binary_command(&self.binary, line.split_whitespace());
        command.args(["--json", "--endpoints", &Self::get_endpoints()]);
        command.arg(format!("--timeout={}s", TEST_TIMEOUT.as_secs()));
        run_command(&mut command, input.as_bytes()).await.parse_json_lines()
    }

    async fn run(&self, line: &str) -> Vec<Value> {
        self.run_with_input(line, "").await
    }

    async fn commit_mutations(&self, mutations: Value) -> u64 {
        let input = json!({ "mutations": mutations }).to_string();
        parse_timestamp(&self.run_with_input("txn", &input).await[0]["commit_ts"])
    }

    /// Stores more kinds of log entries and placement commands, which every later release must decode.
    async fn store_other_records(&self, name: &str) {
        let options = "--prefix a --prefix x --shards 2 --shard-by key --retain 1h --initial-scan";
        for line in [
            format!("feed create {name} {options}"),
            format!("feed seek {name} --shard 1 --to now"),
            format!("feed create {name}-dropped --max-hold 1h"),
            format!("feed drop {name}-dropped"),
            format!("split {name}"),
            "merge a".into(),
            "settings --balancing off".into(),
        ] {
            self.run(&line).await;
        }
    }

    async fn scan_rows(&self, flags: &str) -> Value {
        let rows = self.run(&format!("scan {flags}")).await;
        rows.iter().map(|row| json!([row["key"], row["value"]])).collect()
    }

    async fn run_tar(&self, arguments: &[&str]) {
        let mut command = Command::new("tar");
        let status = command.args(arguments).current_dir(&self.directory).status().await.unwrap();
        assert!(status.success());
    }

    /// The file holds the commit timestamps, and the feed checkpoint after the second.
    fn get_positions_path(&self) -> PathBuf {
        self.directory.path().join("positions.json")
    }

    async fn read_changes(&self, flags: &str) -> Vec<Value> {
        let lines = self.run(&format!("feed {flags}")).await;
        lines.iter().filter_map(|line| line.get("changes").cloned()).collect()
    }
}

/// A checkpoint puts the first two transactions in the engine. The third is only in the log.
async fn write_fixture(binary: &str) {
    let release = std::env::var("TORPOR_FIXTURE_RELEASE").unwrap();
    let path = format!("{FIXTURE_DIRECTORY}/torpor-{release}.tar.gz");
    assert!(
        !fs::exists(&path).unwrap(),
        "{path} exists, and a release's fixture is never replaced"
    );
    let mut cluster = FixtureCluster::reserve_ports(binary).await;
    cluster.start_nodes();
    cluster.run("init").await;
    // The longest retention: the fixture's history is readable for ten years.
    cluster.run("settings --history-retention 3650d").await;
    let put = |key, value| json!({ "put": key, "value": value });
    let first =
        cluster.commit_mutations(json!([put("a", "1"), put("b", "1"), put("x", "1")])).await;
    cluster.run("split m").await;
    let second = cluster.commit_mutations(json!([{ "delete": "b" }, put("x", "2")])).await;
    cluster.run(&format!("feed create audit --from {first}")).await;
    let lines = cluster.run(&format!("feed --from {first} --until {second}")).await;
    let checkpoint = &lines.last().unwrap()["checkpoint"];
    cluster.run(&format!("backup {}", cluster.directory.path().join("backup").display())).await;
    cluster.store_other_records("early").await;
    cluster.stop_nodes(Signal::INT).await;
    cluster.start_nodes();
    cluster.store_other_records("later").await;
    let third = cluster.commit_mutations(json!([put("c", ""), put("y", "3")])).await;
    cluster.stop_nodes(Signal::KILL).await;
    fs::write(
        cluster.get_positions_path(),
        json!([[first, second, third], checkpoint]).to_string(),
    )
    .unwrap();
    cluster.run_tar(&["-czf", &path, "--numeric-owner", "--exclude=LOG*", "."]).await;
}

#[tokio::test]
async fn cluster_of_each_release_opens_with_its_rows_history_regions_and_feeds() {
    let _slot = acquire_cluster_slot().await;
    if let Ok(binary) = std::env::var("TORPOR_FIXTURE_BINARY") {
        write_fixture(&binary).await;
    }
    let paths =
        Vec::from_iter(fs::read_dir(FIXTURE_DIRECTORY).unwrap().map(|it| it.unwrap().path()));
    assert!(!paths.is_empty(), "{FIXTURE_DIRECTORY} is empty");
    for path in paths {
        println!("opening {}", path.display());
        check_fixture(path.to_str().unwrap()).await;
    }
}

async fn check_fixture(path: &str) {
    assert!(fs::metadata(path).unwrap().len() <= MAX_FIXTURE_BYTES);
    let mut cluster = FixtureCluster::reserve_ports(BINARY).await;
    cluster.run_tar(&["-xzf", path, "--no-same-owner"]).await;
    let ([first, _, third], checkpoint): ([u64; 3], String) =
        serde_json::from_slice(&fs::read(cluster.get_positions_path()).unwrap()).unwrap();
    cluster
        .run(&format!("restore --dry-run {}", cluster.directory.path().join("backup").display()))
        .await;
    cluster.start_nodes();

    for store in 4..=6 {
        let newest = json!([["a", "1"], ["c", ""], ["x", "2"], ["y", "3"]]);
        assert_eq!(cluster.scan_rows(&format!("--store {store}")).await, newest);
        let oldest = json!([["a", "1"], ["b", "1"], ["x", "1"]]);
        assert_eq!(cluster.scan_rows(&format!("--store {store} --at {first}")).await, oldest);
    }
    assert_eq!(cluster.run("region x").await[0]["start"], "m");
    let expected = [
        json!([{ "key": "b", "value": null }, { "key": "x", "value": "2" }]),
        json!([{ "key": "c", "value": "" }, { "key": "y", "value": "3" }]),
    ];
    assert_eq!(cluster.read_changes(&format!("--from {first} --until {third}")).await, expected);
    assert_eq!(cluster.read_changes(&format!("--name audit --until {third}")).await, expected);
    let resumed = cluster.read_changes(&format!("--from {checkpoint} --until {third}")).await;
    assert_eq!(resumed, expected[1..]);
    assert!(cluster.commit_mutations(json!([{ "delete": "a" }, { "delete": "y" }])).await > third);
    let status = cluster.run("upgrade status").await.remove(0);
    assert!(status["active_version"].as_u64() >= Some(VersionRange::SUPPORTED.min.0.into()));
    wait_until("every node has reported its release", async || {
        let status = cluster.run("upgrade status").await.remove(0);
        status["phase"] == "ready" || status["phase"] == "current"
    })
    .await;
    let status = cluster.run("upgrade finalize").await.remove(0);
    assert_eq!(status["active_version"], VersionRange::SUPPORTED.max.0);
    cluster.stop_nodes(Signal::KILL).await;
    cluster.start_nodes();
    assert_eq!(cluster.scan_rows("").await, json!([["c", ""], ["x", "2"]]));
    cluster.stop_nodes(Signal::KILL).await;
    for name in NODE_NAMES {
        let identity = fs::read_to_string(cluster.directory.path().join(name).join("identity"));
        assert!(identity.unwrap().starts_with("torpor 4 "), "release 0.2.0 would open {name}");
    }
}

async fn start_blank_member(directory: &Path) -> Output {
    let listeners = "--listen 127.0.0.1:0 --peer-listen 127.0.0.1:0 --http-listen 127.0.0.1:0";
    run_in_directory(directory, &format!("placement --zone a --data-dir . {listeners}")).await
}

#[tokio::test]
async fn data_directory_with_a_newer_format_is_refused_and_unchanged() {
    let directory = tempfile::tempdir().unwrap();
    let (path, contents) = (directory.path().join("identity"), "torpor 999 00000000\n{}\n");
    fs::write(&path, contents).unwrap();
    let output = start_blank_member(directory.path()).await;
    output.assert_error(&["identity", "format version 999 is newer", "run a newer release"]);
    assert_eq!(fs::read_to_string(path).unwrap(), contents);
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
}

#[tokio::test]
async fn directory_that_is_prepared_for_a_newer_version_is_refused_and_unchanged() {
    let directory = tempfile::tempdir().unwrap();
    let identity = json!({
        "role": "Placement", "zone": "a", "token": 1, "is_bootstrapped": false,
        "membership": { "cluster": 1, "node": 1 }, "version": { "prepared": 999, "active": 5 },
    });
    let identity = identity.to_string();
    let contents = format!("torpor 4 {:08x}\n{identity}", crc32fast::hash(identity.as_bytes()));
    let path = directory.path().join("identity");
    fs::write(&path, &contents).unwrap();
    let output = start_blank_member(directory.path()).await;
    output.assert_error(&["cluster version 999 cannot be undone", "run the newer release"]);
    assert_eq!(fs::read_to_string(path).unwrap(), contents);
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
}

#[tokio::test]
async fn commands_show_each_version_and_a_current_cluster_has_nothing_to_finalize() {
    let (cluster, version) = (TestCluster::start().await, VersionRange::SUPPORTED.max.0);
    let is_current = |node: &Value| {
        node["release"] == env!("CARGO_PKG_VERSION")
            && ["supported_version", "prepared_version", "active_version"]
                .iter()
                .all(|name| node[name] == version)
    };
    wait_until("every node has reported", async || {
        let status = cluster.run_json_object("status").await;
        let status_nodes = ["stores", "placement"].map(|it| status[it].as_array().unwrap().clone());
        let nodes = [status_nodes.concat(), cluster.run_json("node list").await].concat();
        nodes.iter().filter(|node| is_current(node)).count() == 12
    })
    .await;
    for line in ["upgrade finalize", "upgrade status"] {
        let status = cluster.run_json_object(line).await;
        assert!(status["phase"] == "current" && status["active_version"] == version, "{status}");
        assert_eq!(
            status["nodes"].as_array().unwrap().iter().filter(|it| is_current(it)).count(),
            6
        );
    }
}

/// Opens a peer connection as a release with protocol versions 998 to 999, and returns the answer.
pub async fn send_future_hello(address: &str, credentials: Option<&Credentials>) -> String {
    let hello = (998u32, 999u32, ClusterId(1), NodeId(99), NodeId(4), Lane::Interactive, 0u64);
    let payload = codec::encode(&hello);
    let header = [payload.len() as u32, crc32fast::hash(&payload)].map(u32::to_le_bytes);
    let mut connection = Connection::dial(address, Service::Peer, credentials).await.unwrap();
    let mut answer = Vec::new();
    let _ = connection.write_all(&[header.concat(), payload].concat()).await;
    let _ = limit_time(connection.read_to_end(&mut answer)).await;
    String::from_utf8_lossy(&answer).into()
}

#[tokio::test]
async fn peer_with_an_unsupported_protocol_version_is_refused_and_logged() {
    let cluster = TestCluster::start().await;
    let node = cluster.local.get_node("store-1").unwrap();
    let expected = "the dialer supports protocol versions 998 to 999, and the acceptor";
    assert!(send_future_hello(&node.peer_address, None).await.contains(expected));
    let read_log = || fs::read_to_string(node.get_log_path()).unwrap();
    wait_until("the refusal is logged", async || read_log().contains(expected)).await;
}
