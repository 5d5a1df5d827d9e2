//! Bad input gets an error that names the cause, and changes nothing.

use std::net::TcpListener;

use futures::{StreamExt, stream};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use torpor_api::direct::direct_client::DirectClient;
use torpor_api::direct::{Envelope, Handshake};
use torpor_local::{Node, PortReservation, Role};

use crate::grpc::open_channel;
use crate::harness::{Output, TestCluster, build_command, limit_time, run_command};

/// Runs the command of `node` with the values of some flags replaced.
async fn run_node_with(node: &Node, replacements: &[(&str, String)]) -> Output {
    let mut arguments = node.command[1..].to_vec();
    for (flag, value) in replacements {
        let index = arguments.iter().position(|argument| argument == flag).unwrap();
        arguments[index + 1] = value.clone();
    }
    run_command(&mut build_command(arguments), b"").await
}

fn list_listen_flags(ports: &PortReservation) -> Vec<(&'static str, String)> {
    let addresses = (ports.get_base_port()..).map(|port| format!("127.0.0.1:{port}"));
    ["--listen", "--peer-listen", "--http-listen"].into_iter().zip(addresses).collect()
}

fn build_puts(count: usize, value_bytes: usize) -> Value {
    let value = "v".repeat(value_bytes);
    let puts = (0..count).map(|index| json!({"put": format!("a{index}"), "value": value}));
    json!({"mutations": puts.collect::<Value>()})
}

#[tokio::test]
async fn oversized_or_malformed_writes_are_refused() {
    let cluster = TestCluster::start().await;
    let long_key = "k".repeat(4097);
    for line in
        [format!("put {long_key} v"), format!("get {long_key}"), format!("delete {long_key}")]
    {
        cluster.run(&line).await.assert_error(&["[too_large]", "key size", "4096", "hint:"]);
    }
    let mut put = cluster.build_command("put a1 --value-file -");
    run_command(&mut put, &vec![0; (1 << 20) + 1]).await.assert_error(&["[too_large]", "value"]);
    let mut put = cluster.build_command("put");
    run_command(put.args(["", "v"]), b"")
        .await
        .assert_error(&["[invalid_argument]", "key is empty"]);

    for (txn, cause) in [
        (build_puts(1, (1 << 20) + 1), "value size"),
        (build_puts(9, 1 << 20), "transaction size"),
        (build_puts(10_001, 1), "key count"),
    ] {
        cluster.run_txn(txn).await.assert_error(&["[too_large]", cause]);
    }
    for (input, cause) in [
        ("", "malformed"),
        (r#"{"mutations": [{"put": "a", "value": "1"}"#, "line 1"),
        (r#"{"mutations": [{"put": "a", "value": "1"}]} {}"#, "trailing"),
        (r#"{"mutations": [{"put": "a", "value": 1}]}"#, "expected a string"),
        (r#"{"mutations": [{"put": "a", "value": "1"}, {"increment": "b"}]}"#, "increment"),
        (r#"{"mutations": [{"put": "a", "value": "1"}, {"put": "b"}]}"#, "mutations[1]"),
        (r#"{"mutations": [{"put": "a", "value_base64": "!"}]}"#, "not base64"),
        (r#"{"condition": [], "mutations": [{"put": "a", "value": "1"}]}"#, "`condition`"),
        (r#"{"conditions": [{"key": "a"}], "mutations": [{"delete": "a"}]}"#, "conditions[0]"),
        ("{}", "no mutation"),
    ] {
        cluster.run_txn(input).await.assert_error(&["[invalid_argument]", cause]);
    }
    assert_eq!(cluster.run("scan").await.assert_success(), "");
}

#[tokio::test]
async fn future_timestamp_is_refused_and_does_not_affect_later_writes() {
    let cluster = TestCluster::start().await;
    let future_ts = cluster.put("a1", "1").await + (3_600_000 << 18);
    for command in ["get a1 --at", "get a1 d1 --at", "scan --at", "feed --from"] {
        for time in [&future_ts.to_string(), "2999-01-01T00:00:00Z"] {
            let output = cluster.run(&format!("{command} {time}")).await;
            output.assert_error(&["[invalid_argument]", "future"]);
        }
    }
    cluster.run("get a1 --at yesterday").await.assert_error(&["RFC 3339"]);
    cluster.run("feed --from yesterday").await.assert_error(&["checkpoint"]);
    assert!(cluster.put("a1", "2").await < future_ts);
}

#[tokio::test]
async fn unreachable_cluster_is_reported_with_each_cause() {
    let ports = PortReservation::new(1).unwrap();
    let refusing_address = format!("127.0.0.1:{}", ports.get_base_port());
    let mut get = build_command(["get", "a1", "--endpoints", &refusing_address]);
    let fragments = ["[unavailable]", &refusing_address, "refused", "hint:"];
    run_command(&mut get, b"").await.assert_error(&fragments);

    let silent_listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let silent_address = silent_listener.local_addr().unwrap().to_string();
    let mut put =
        build_command(["put", "a1", "v", "--timeout", "1s", "--endpoints", &silent_address]);
    run_command(&mut put, b"").await.assert_error(&["[unavailable]", "no answer"]);

    let mut status = build_command(["status", "--endpoints", "127.0.0.1"]);
    run_command(&mut status, b"").await.assert_error(&["not host:port"]);
}

#[tokio::test]
async fn failed_cluster_up_leaves_no_file() {
    let parent_directory = tempfile::tempdir().unwrap();
    let ports = PortReservation::new(18).unwrap();
    let base_port = ports.get_base_port();
    let run_up = async |flags: &str| {
        let line = format!("cluster up --base-port {base_port} {flags}");
        let mut command = build_command(line.split_whitespace());
        let output = run_command(command.current_dir(&parent_directory), b"").await;
        assert_eq!(std::fs::read_dir(&parent_directory).unwrap().count(), 0, "{flags}");
        output
    };
    run_up("--stores 2").await.assert_error(&["--stores is 2"]);
    run_up("--memory plenty").await.assert_error(&["plenty"]);
    run_up("--split-keys missing-file").await.assert_error(&["missing-file"]);
    let address = format!("127.0.0.1:{}", base_port + 4);
    let _listener = TcpListener::bind(&address).unwrap();
    run_up("").await.assert_error(&[&address, "in use", "--base-port"]);
}

#[tokio::test]
async fn node_refuses_a_port_in_use_and_a_locked_directory() {
    let cluster = TestCluster::start().await;
    let ports = PortReservation::new(3).unwrap();
    let new_directory = cluster.directory.path().join("new-node");
    for name in ["store-1", "placement-1"] {
        let node = cluster.local.get_node(name).unwrap();
        run_node_with(node, &list_listen_flags(&ports)).await.assert_error(&["locked", name]);

        let mut flags = list_listen_flags(&ports);
        flags.push(("--data-dir", new_directory.to_str().unwrap().into()));
        flags.push(("--peer-listen", node.peer_address.clone()));
        run_node_with(node, &flags).await.assert_error(&[&node.peer_address, "in use"]);
        assert!(!new_directory.exists());
    }
    cluster.put("a1", "v").await;
    assert_eq!(cluster.run_json_object("status").await["stores"].as_array().unwrap().len(), 3);
}

#[tokio::test]
async fn directory_and_checkpoint_of_another_cluster_are_refused() {
    let mut cluster = TestCluster::start().await;
    let other_cluster = TestCluster::start_additional().await;
    let commit_ts = cluster.put("a1", "v").await;
    let lines =
        cluster.run_json(&format!("feed --from {} --until {commit_ts}", commit_ts - 1)).await;
    let checkpoint = lines.last().unwrap()["checkpoint"].as_str().unwrap();
    let output = other_cluster.run(&format!("feed --from {checkpoint}")).await;
    output.assert_error(&["[invalid_argument]", "cluster"]);

    cluster.local.kill_node("store-1").await.unwrap();
    let store = cluster.local.get_node("store-1").unwrap().clone();
    let other_nodes = other_cluster.local.get_nodes();
    let other_member = other_nodes.iter().find(|node| node.role == Role::Placement).unwrap();
    let output = run_node_with(&store, &[("--endpoints", other_member.address.clone())]).await;
    output.assert_error(&["belongs to", "cluster"]);
    assert_eq!(
        other_cluster.run_json_object("status").await["stores"].as_array().unwrap().len(),
        3
    );

    cluster.local.start_node("store-1").unwrap();
    let row = cluster.run_json_object(&format!("get a1 --store {}", store.id)).await;
    assert_eq!(row["value"], "v");
}

#[tokio::test]
async fn malformed_frame_closes_only_its_connection() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    client.put("a1", "before").await.unwrap();
    for node in cluster.local.get_nodes() {
        for address in [&node.address, &node.peer_address, &node.http_address] {
            let mut socket = TcpStream::connect(address).await.unwrap();
            socket.write_all(&[0xff; 256]).await.unwrap();
            // It returns at the close, which can be a reset.
            let _ = limit_time(socket.read_to_end(&mut Vec::new())).await;
        }
    }

    let malformed = Envelope::new(vec![0xff; 64]);
    let mut request = tonic::Request::new(stream::iter([malformed]).chain(stream::pending()));
    Handshake::default().write(request.metadata_mut());
    let response = DirectClient::new(open_channel(&cluster, 0).await).exchange(request).await;
    let mut replies = response.unwrap().into_inner();
    assert!(!matches!(limit_time(replies.message()).await, Ok(Some(_))));

    client.put("a1", "after").await.unwrap();
    for node in cluster.local.get_nodes() {
        assert!(cluster.local.is_node_running(&node.name).unwrap(), "{} has exited", node.name);
    }
}

#[tokio::test]
async fn unknown_workload_field_is_refused() {
    let cluster = TestCluster::start().await;
    let path = cluster.directory.path().join("workload.toml");
    std::fs::write(&path, "warp_factor = 9\n").unwrap();
    let mut bench = cluster.build_command("bench --duration 1s");
    run_command(bench.arg("--workload").arg(path), b"").await.assert_error(&["warp_factor"]);
    assert_eq!(cluster.run("scan").await.assert_success(), "");
}

#[tokio::test]
async fn urls_and_durations_without_a_unit_are_refused() {
    let directory = tempfile::tempdir().unwrap();
    let listeners = "--listen 127.0.0.1:0 --peer-listen 127.0.0.1:0 --http-listen 127.0.0.1:0";
    let silent_listener = TcpListener::bind("127.0.0.1:0").unwrap();
    for (line, cause) in [
        ("backup gs://bucket/path", "is a URL"),
        ("restore gs://bucket/path", "is a URL"),
        ("export --output gs://bucket/rows.csv", "is a URL"),
        ("import s3://bucket/rows.csv", "is a URL"),
        ("cluster up --base-port 0 --data-dir ~/cluster", "no shell has expanded"),
        (&format!("placement --zone a --data-dir s3://bucket {listeners}"), "is a URL"),
        ("settings --history-retention 24", "expected a unit"),
        ("settings --retry-window 10", "expected a unit"),
        ("get a --max-staleness 500", "expected a unit"),
    ] {
        let mut command = build_command(line.split_whitespace());
        command.env("TORPOR_ENDPOINTS", silent_listener.local_addr().unwrap().to_string());
        run_command(command.current_dir(&directory), b"").await.assert_error(&[cause]);
    }
    assert_eq!(std::fs::read_dir(&directory).unwrap().count(), 0);
}
