//! Copies of data directories that run beside their originals, or that replace all of them.

use std::fs;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;
use torpor_client::{NodeRole, ReadOptions};

use crate::faults::Workload;
use crate::harness::{MEMBERS, SPARE, STORES, TestCluster, TestNode, assert_contains, run_command};
use crate::replacement::copy_directory;

#[tokio::test]
async fn copies_of_a_running_store_do_not_evict_it() {
    let mut cluster = TestCluster::new();
    let [path, spare_path] = [STORES[0], SPARE].map(|it| cluster.nodes[it].data_directory.clone());
    cluster.nodes[..SPARE].iter_mut().for_each(TestNode::start);
    cluster.nodes[STORES[0]].wait_for_readiness("joining").await;
    copy_directory(&path, &spare_path);
    cluster.run_init(&["--timeout=60s"]).await.unwrap();
    let client = cluster.connect_client().await;
    client.put("key", "value").await.unwrap();

    // The copy from before the join becomes a new store.
    cluster.nodes[SPARE].start();
    cluster.nodes[SPARE].wait_until_serving().await;
    assert_eq!(client.list_nodes().await.unwrap().nodes.len(), 7);
    assert!(!cluster.nodes[SPARE].read_log().contains("old copy"));

    // A copy with the store's ID waits.
    for slot in [STORES[0], SPARE] {
        cluster.nodes[slot].kill().await;
    }
    fs::remove_dir_all(&spare_path).unwrap();
    copy_directory(&path, &spare_path);
    for (slot, expected) in [(STORES[0], "200 OK"), (SPARE, "another process may still be")] {
        cluster.nodes[slot].start();
        cluster.nodes[slot].wait_for_readiness(expected).await;
    }
    cluster.nodes[STORES[1]].kill().await;
    assert_eq!(client.get("key").await.unwrap().unwrap().value, "value");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restored_cluster_waits_and_then_continues_from_its_most_recent_copies() {
    let mut cluster = TestCluster::create().await;
    let client = cluster.connect_client().await;
    let endpoint_flag = format!("--endpoints={}", cluster.list_addresses(STORES).join(","));
    let run_line = async |line: &str| {
        let flags = [&endpoint_flag, "--json", "--timeout=60s"];
        run_command(&Vec::from_iter(line.split(' ').chain(flags))).await
    };
    let start_ts = client.put("bench/0000000029/idle", "kept").await.unwrap();
    // Each copy has one write and one split more than the previous one.
    for (index, slot) in STORES.into_iter().chain(MEMBERS).enumerate() {
        client.put(format!("a{index}"), "kept").await.unwrap();
        run_line(&format!("split a{index}")).await.unwrap();
        // The witnesses record each other's positions once a second.
        tokio::time::sleep(Duration::from_millis(1200)).await;
        let node = &mut cluster.nodes[slot];
        let infos = client.list_nodes().await.unwrap().nodes.into_iter().map(|node| node.info);
        let mut stores = infos.filter(|info| info.role == NodeRole::Store);
        let store = stores.find(|it| it.addresses.client == node.get_address()).map(|it| it.id);
        let options = ReadOptions { store, ..ReadOptions::default() };
        client.get_with(format!("a{index}"), options).await.unwrap();
        node.kill().await;
        copy_directory(&node.data_directory, &node.data_directory.with_extension("copy"));
        node.start();
        node.wait_until_serving().await;
    }
    let lost_ts = client.put("a0", "lost").await.unwrap();
    cluster.nodes[..SPARE].iter().for_each(|node| node.send_signal(Signal::KILL));
    for node in &mut cluster.nodes[..SPARE] {
        node.wait_for_exit().await;
        fs::remove_dir_all(&node.data_directory).unwrap();
        fs::rename(node.data_directory.with_extension("copy"), &node.data_directory).unwrap();
    }
    cluster.nodes[..SPARE].iter_mut().for_each(TestNode::start);
    for slot in STORES {
        cluster.nodes[slot].wait_for_readiness("torpor recover --restored").await;
    }

    assert_contains(&run_line("recover --restored").await.unwrap(), "outdated_replicas");
    let report = run_line("recover --restored --yes").await.unwrap();
    let mut lines = report.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let gap = lines.find(|line| line["type"] == "gap").unwrap();
    assert!(gap["to_ts"].as_str().unwrap().parse::<u64>().unwrap() > lost_ts.0);
    assert_contains(&run_line(&format!("feed --from {start_ts}")).await.unwrap_err(), "[gap]");

    let client = cluster.connect_client().await;
    let infos = client.list_nodes().await.unwrap().nodes.into_iter().map(|node| node.info);
    for store in infos.filter(|info| info.role == NodeRole::Store) {
        for key in ["bench/0000000029/idle", "a0", "a1", "a2", "a3"] {
            let options = ReadOptions { store: Some(store.id), ..ReadOptions::default() };
            let value = client.get_with(key, options).await.unwrap().row.map(|row| row.value);
            assert_eq!(value, (key != "a3").then(|| "kept".into()), "{key} on {}", store.id);
        }
    }
    let workload = Workload::start(&cluster).await;
    workload.wait_for_progress().await;
    workload.check_results().await;
    run_line("verify").await.unwrap();
    assert_contains(&run_line("recover --restored --yes").await.unwrap_err(), "no recovery");
}
