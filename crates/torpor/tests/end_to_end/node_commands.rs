//! `torpor node` and `torpor cluster add-store`.

use serde_json::{Value, json};
use torpor_local::LocalCluster;

use crate::harness::{REGION_COUNT, TestCluster, wait_until};

const KEYS: [&str; REGION_COUNT] = ["a", "b", "c", "d"];

async fn start_cluster_with_rows() -> TestCluster {
    let cluster = TestCluster::start().await;
    for key in KEYS {
        cluster.put(key, key).await;
    }
    cluster
}

/// Returns null if the node is not listed.
async fn find_node(cluster: &TestCluster, id: u64) -> Value {
    let nodes = cluster.run_json("node list").await;
    nodes.into_iter().find(|node| node["id"] == id).unwrap_or_default()
}

async fn assert_store_has_rows(cluster: &TestCluster, store: u64) {
    for key in KEYS {
        assert_eq!(
            cluster.run_json_object(&format!("get {key} --store {store}")).await["value"],
            key
        );
    }
}

#[tokio::test]
async fn ok_to_stop_and_remove_protect_majorities() {
    let cluster = TestCluster::start().await;
    let [first, second, member] =
        ["store-1", "store-2", "placement-1"].map(|name| cluster.get_node_id(name));
    let safe_check = format!("node ok-to-stop {first} {member}");
    wait_until("one zone may stop", async || cluster.run(&safe_check).await.is_success).await;
    cluster.run(&format!("node ok-to-stop {first} {second}")).await.assert_error(&["majority"]);
    cluster.run("node ok-to-stop 1,2").await.assert_error(&["placement"]);

    cluster.local.kill_node("store-2").await.unwrap();
    wait_until("the store is down", async || find_node(&cluster, second).await["up"] == false)
        .await;
    assert!(cluster.run("node list").await.assert_success().contains("down for"));
    let output = cluster.run(&format!("node ok-to-stop {first} --json")).await;
    assert!(!output.is_success && output.stdout.starts_with(r#"{"ok":false"#), "{output:?}");
    cluster.run(&format!("node remove {first}")).await.assert_error(&["--yes"]);
    cluster.run(&format!("node remove {first} --yes")).await.assert_error(&["majority"]);
    cluster.run("node remove 99 --yes").await.assert_error(&["99"]);
}

#[tokio::test]
async fn drained_store_is_empty_and_exits_when_it_is_removed() {
    let cluster = start_cluster_with_rows().await;
    let old = cluster.get_node_id("store-1");
    cluster.run(&format!("node drain {old}")).await.assert_error(&["zone-a"]);
    let new = cluster.add_store("zone-a").await;
    assert_eq!(cluster.run_json_object(&format!("node drain {old}")).await["complete"], true);
    let node = find_node(&cluster, old).await;
    assert_eq!((&node["replicas"], &node["membership"]), (&json!(0), &json!("draining")));
    assert_store_has_rows(&cluster, new).await;

    cluster.run(&format!("node remove {old} --yes")).await.assert_success();
    wait_until("the store has exited", async || !cluster.local.is_node_running("store-1").unwrap())
        .await;
    assert!(
        cluster.local.get_node("store-1").unwrap().read_log_tail().contains("has been removed")
    );
}

#[tokio::test]
async fn removed_store_is_rebuilt_and_the_cluster_reopens_without_it() {
    let mut cluster = start_cluster_with_rows().await;
    let (old, client) = (cluster.get_node_id("store-1"), cluster.connect().await);
    client.get("a").await.unwrap();
    cluster.local.kill_node("store-1").await.unwrap();
    cluster.run(&format!("node remove {old} --yes")).await.assert_error(&["zone-a", "add a store"]);

    // Unlike the command, this keeps the store's ports reserved while the cluster is down.
    let new = cluster.local.add_store("zone-a").await.unwrap().id.into();
    assert_eq!(
        cluster.run_json_object(&format!("node remove {old} --yes")).await["complete"],
        true
    );
    assert_store_has_rows(&cluster, new).await;
    client.put("a", "a").await.unwrap();

    cluster.local.down().await.unwrap();
    let reopened = LocalCluster::up(&cluster.options).await.unwrap();
    let old_store = reopened.get_node("store-1").unwrap();
    wait_until("the store refuses to start", async || {
        old_store.read_log_tail().contains("has been removed")
    })
    .await;
    assert_store_has_rows(&cluster, new).await;
}

#[tokio::test]
async fn store_is_rebuilt_after_the_down_timeout() {
    let cluster = start_cluster_with_rows().await;
    cluster.run("settings --store-down-timeout 5s --balancing off").await.assert_success();
    let new = cluster.add_store("zone-a").await;
    cluster.local.kill_node("store-1").await.unwrap();
    wait_until("the repair is complete", async || {
        let node = find_node(&cluster, new).await;
        node["replicas"] == REGION_COUNT && node["incoming_moves"] == 0
    })
    .await;
    assert_store_has_rows(&cluster, new).await;
}

/// A snapshot that is replayed over the range's former rows would bring back their deleted keys.
#[tokio::test]
async fn seal_excludes_an_engine_from_before_a_range_deletion() {
    let cluster = TestCluster::start().await;
    cluster.run("settings --balancing off").await.assert_success();
    cluster.put("a", "moved").await;
    for store in [cluster.add_store("zone-a").await, cluster.get_node_id("store-1")] {
        cluster.run(&format!("move a --to {store}")).await.assert_success();
    }
    cluster.local.kill_node("store-1").await.unwrap();

    // The deletion that preceded the second move was the engine's last flush.
    let data_directory = &cluster.local.get_node("store-1").unwrap().data_dir;
    let flush_number = torpor_rocksdb::read_flush_number(&data_directory.join("engine")).unwrap();
    let seal = std::fs::read_to_string(data_directory.join("log/SEAL")).unwrap();
    let seal: serde_json::Value = serde_json::from_str(seal.split_once('\n').unwrap().1).unwrap();
    assert_eq!(seal["flush_number"], flush_number.unwrap());
}
