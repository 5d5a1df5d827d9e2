//! `torpor cluster`.

use std::path::Path;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;
use tokio::process::Command;
use torpor_local::{LocalCluster, PortReservation};

use crate::harness::{
    Output, RunningCommand, acquire_cluster_slot, build_command, run_command, wait_until,
};

/// A working directory whose cluster, in the default data directory, is killed at the end.
struct Workspace {
    directory: TempDir,
    ports: PortReservation,
}

impl Workspace {
    fn new() -> Self {
        Self { directory: tempfile::tempdir().unwrap(), ports: PortReservation::new(32).unwrap() }
    }

    fn build_command(&self, line: &str) -> Command {
        let mut command = build_command(line.split_whitespace());
        command.current_dir(&self.directory);
        command
    }

    fn build_up_command(&self, flags: &str) -> Command {
        let base_port = self.ports.get_base_port();
        self.build_command(&format!("cluster up --base-port {base_port} --memory 64MB {flags}"))
    }

    async fn run(&self, line: &str) -> Output {
        run_command(&mut self.build_command(line), b"").await
    }

    fn open_cluster(&self) -> anyhow::Result<LocalCluster> {
        LocalCluster::open(self.directory.path().join("torpor-data"))
    }

    fn read_manifest(&self) -> Value {
        let path = self.directory.path().join("torpor-data/cluster.json");
        serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        if let Ok(cluster) = self.open_cluster() {
            cluster.kill_all_nodes();
        }
    }
}

fn count_running_nodes(cluster: &LocalCluster) -> usize {
    cluster.get_nodes().iter().filter(|node| cluster.is_node_running(&node.name).unwrap()).count()
}

fn send_signal(command: &RunningCommand, signal: Signal) {
    kill_process(Pid::from_raw(command.child.id().unwrap() as i32).unwrap(), signal).unwrap();
}

#[tokio::test]
async fn detached_cluster_survives_faults_and_restarts_from_disk() {
    let _slot = acquire_cluster_slot().await;
    let workspace = Workspace::new();
    let mut up = workspace.build_up_command("--detach --stores 4 --regions 20");
    run_command(&mut up, b"").await.assert_success();

    let manifest = workspace.read_manifest();
    assert_eq!(manifest["endpoints"].as_array().unwrap().len(), 4);
    assert_eq!(manifest["nodes"].as_array().unwrap().len(), 7);
    for node in manifest["nodes"].as_array().unwrap() {
        for field in ["name", "role", "zone", "address", "peer_address", "http_address"] {
            assert!(node[field].is_string(), "{field} of {node}");
        }
        assert!(node["id"].as_u64().unwrap() > 0 && node["command"][1] == node["role"], "{node}");
        assert!(Path::new(node["data_dir"].as_str().unwrap()).is_dir(), "{node}");
        assert!(Path::new(&format!("/proc/{}", node["pid"])).exists(), "{node}");
    }
    // Without --endpoints, commands use the cluster in the default data directory.
    let region =
        workspace.run("region bench/0000000019 --json --timeout 60s").await.parse_json_object();
    assert!(region["start"] == "bench/0000000019" && region["end"] == "", "{region}");
    run_command(&mut up, b"").await.assert_error(&["already running"]);
    workspace.run("cluster kill store-9").await.assert_error(&["no node \"store-9\""]);
    workspace.run("cluster start store-1").await.assert_error(&["already running"]);

    let faults = [("kill", "start"), ("pause", "resume")];
    let mut expected_rows = String::new();
    for (fault, repair) in faults {
        for node in ["placement-1", "store-1"] {
            workspace.run(&format!("cluster {fault} {node}")).await.assert_success();
            workspace.run(&format!("put {fault}/{node} v --timeout 60s")).await.assert_success();
            workspace.run(&format!("cluster {repair} {node}")).await.assert_success();
            expected_rows += &format!("{fault}/{node}\tv\n");
        }
    }
    let cluster = workspace.open_cluster().unwrap();
    assert_ne!(workspace.read_manifest()["nodes"][0]["pid"], manifest["nodes"][0]["pid"]);
    assert_eq!(count_running_nodes(&cluster), 7);

    workspace.run("cluster pause store-2").await.assert_success();
    workspace.run("cluster down").await.assert_success();
    assert_eq!(count_running_nodes(&cluster), 0);
    workspace.run("cluster up --stores 5").await.assert_error(&["has 4 stores"]);
    workspace.run("cluster up --detach").await.assert_success();
    assert_eq!(workspace.run("scan --timeout 60s").await.assert_success(), expected_rows);
}

#[tokio::test]
async fn foreground_cluster_leaves_no_process_however_it_ends() {
    let _slot = acquire_cluster_slot().await;
    let workspace = Workspace::new();
    for signal in [Some(Signal::INT), Some(Signal::KILL), None] {
        let mut up = RunningCommand::spawn(&mut workspace.build_up_command("--json"));
        up.read_until(|line| line["endpoints"].is_array()).await;
        let cluster = workspace.open_cluster().unwrap();
        assert_eq!(count_running_nodes(&cluster), 6);
        match signal {
            Some(signal) => send_signal(&up, signal),
            None => assert_eq!(workspace.run("cluster down").await.assert_success(), ""),
        }
        let output = Output::collect(up.child).await;
        if signal == Some(Signal::KILL) {
            wait_until("the kernel has killed the nodes", async || {
                count_running_nodes(&cluster) == 0
            })
            .await;
            // An exiting process loses its arguments before it releases its ports.
            for node in cluster.get_nodes() {
                let is_port_free = async || std::net::TcpListener::bind(&node.address).is_ok();
                wait_until("the node's port is free", is_port_free).await;
            }
        } else {
            output.assert_success();
            assert_eq!(count_running_nodes(&cluster), 0);
        }
    }
}

#[tokio::test]
async fn interrupted_creation_leaves_no_process_and_no_file() {
    let _slot = acquire_cluster_slot().await;
    let workspace = Workspace::new();
    // Nothing writes to this FIFO, so the creation waits for its split keys until the signal.
    let fifo = workspace.directory.path().join("split-keys");
    assert!(std::process::Command::new("mkfifo").arg(fifo).status().unwrap().success());
    let up =
        RunningCommand::spawn(&mut workspace.build_up_command("--detach --split-keys split-keys"));
    wait_until("the nodes are spawned", async || workspace.open_cluster().is_ok()).await;
    let cluster = workspace.open_cluster().unwrap();

    send_signal(&up, Signal::INT);
    Output::collect(up.child).await.assert_error(&["interrupted"]);
    assert_eq!(count_running_nodes(&cluster), 0);
    assert!(!cluster.get_directory().exists());
}

#[tokio::test]
async fn up_creates_a_cluster_while_the_environment_names_another() {
    let (_slot, workspace) = (acquire_cluster_slot().await, Workspace::new());
    let mut command = workspace.build_up_command("--regions 1 --detach");
    run_command(command.env("TORPOR_CLUSTER_ID", "1"), b"").await.assert_success();
    workspace.run("put key value").await.assert_success();
}
