//! Nodes that return with an old or empty disk, and placement members that are replaced, under a
//! load whose every answer is checked.

use std::fs;
use std::path::Path;
use std::time::Duration;

use torpor_client::{Client, NodeId, NodeState};

use crate::faults::Workload;
use crate::harness::{MEMBERS, SPARE, STORES, TestCluster, TestNode, assert_contains, wait_until};

pub fn copy_directory(source: &Path, destination: &Path) {
    let status = std::process::Command::new("cp").arg("-a").args([source, destination]).status();
    assert!(status.unwrap().success());
}

/// Waits until `node` has an ID above `old_id`, and the cluster has all its replicas again.
async fn wait_for_successor(client: &Client, node: &TestNode, old_id: NodeId) -> NodeId {
    wait_until("a complete successor", async || {
        let nodes = client.list_nodes().await.unwrap().nodes;
        let is_complete = nodes.iter().all(|other| {
            other.state == NodeState::Active
                && other.down_duration.is_none()
                && other.incoming_move_count == 0
        });
        is_complete && nodes.len() == SPARE && nodes.iter().all(|other| other.info.id != old_id)
    })
    .await;
    let new_id = find_id(client, node).await;
    assert!(new_id > old_id, "{new_id} follows {old_id}");
    new_id
}

async fn find_id(client: &Client, node: &TestNode) -> NodeId {
    let mut nodes = client.list_nodes().await.unwrap().nodes.into_iter();
    nodes.rfind(|other| other.info.addresses.client == node.get_address()).unwrap().info.id
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_with_an_old_disk_sets_it_aside_and_rejoins() {
    let mut cluster = TestCluster::create().await;
    let (client, workload) = (cluster.connect_client().await, Workload::start(&cluster).await);
    for slot in [STORES[0], MEMBERS[0]] {
        let node = &mut cluster.nodes[slot];
        let (path, mut id) = (node.data_directory.clone(), find_id(&client, node).await);
        let copy_path = path.with_file_name(format!("copy-{slot}"));
        node.kill().await;
        copy_directory(&path, &copy_path);
        node.start();
        node.wait_until_serving().await;
        // Several of the heartbeats that tell the witnesses the node's position.
        tokio::time::sleep(Duration::from_secs(3)).await;

        // The witnesses detect the copy the first time. The second time, its ID has been removed.
        for _ in 0..2 {
            workload.wait_for_progress().await;
            node.kill().await;
            fs::remove_dir_all(&path).unwrap();
            copy_directory(&copy_path, &path);
            node.start();
            id = wait_for_successor(&client, node, id).await;
            assert_contains(&node.read_log(), "old copy");
            let mut entries = fs::read_dir(&path).unwrap().map(|entry| entry.unwrap().path());
            assert!(
                entries.any(|entry| entry.join("log").is_dir() && entry.join("identity").is_file())
            );
        }
    }
    workload.check_results().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_node_loses_its_disk_in_turn() {
    let mut cluster = TestCluster::create().await;
    let (client, workload) = (cluster.connect_client().await, Workload::start(&cluster).await);
    let endpoint_flag = format!("--endpoints={}", cluster.list_addresses(STORES).join(","));
    for node in &mut cluster.nodes[..SPARE] {
        workload.wait_for_progress().await;
        let id = find_id(&client, node).await;
        node.kill().await;
        fs::remove_dir_all(&node.data_directory).unwrap();
        node.extra_arguments.push(endpoint_flag.clone());
        node.start();
        wait_for_successor(&client, node, id).await;
    }
    workload.check_results().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn running_member_is_replaced_by_a_process_at_another_address() {
    let mut cluster = TestCluster::create().await;
    let (client, workload) = (cluster.connect_client().await, Workload::start(&cluster).await);
    let old_id = find_id(&client, &cluster.nodes[MEMBERS[0]]).await;
    let endpoint_flag = format!("--endpoints={}", cluster.nodes[STORES[1]].get_address());
    let spare = &mut cluster.nodes[SPARE];
    (spare.role, spare.extra_arguments) = ("placement", vec![endpoint_flag]);
    spare.start();
    assert_eq!(spare.wait_for_exit().await.code(), Some(1));
    spare.extra_arguments.push(format!("--replaces={old_id}"));
    spare.start();
    wait_for_successor(&client, spare, old_id).await;

    let old_member = &mut cluster.nodes[MEMBERS[0]];
    assert_eq!(old_member.wait_for_exit().await.code(), Some(78));
    old_member.start();
    assert_eq!(old_member.wait_for_exit().await.code(), Some(78));
    assert_eq!(old_member.read_log().matches("has been removed").count(), 2);
    // Every majority now includes the successor.
    cluster.nodes[MEMBERS[1]].kill().await;
    workload.wait_for_progress().await;
    workload.check_results().await;
}
