//! Creating a cluster, and joining it.

use std::fs;

use rustix::process::Signal;

use crate::harness::{
    MEMBERS, SPARE, STORES, TestCluster, TestNode, assert_contains, run_command, wait_until,
};

#[tokio::test]
async fn init_completes_an_interrupted_run_and_refuses_an_existing_cluster() {
    let mut cluster = TestCluster::new();
    assert_contains(&cluster.run_init(&["--timeout=200ms"]).await.unwrap_err(), "cannot reach");

    cluster.nodes[..STORES[2]].iter_mut().for_each(TestNode::start);
    cluster.nodes[STORES[0]].wait_for_readiness("joining").await;
    wait_until("a run that finds two stores", async || {
        cluster.run_init(&["--timeout=1s"]).await.unwrap_err().contains("2 of 3 stores")
    })
    .await;
    cluster.nodes[STORES[0]].wait_for_readiness("create the regions").await;
    for slot in [MEMBERS[0], STORES[0]] {
        cluster.nodes[slot].kill().await;
        cluster.nodes[slot].start();
    }

    cluster.nodes[STORES[2]].start();
    let key_path = cluster.directory.path().join("keys.txt");
    fs::write(&key_path, "m\r\nc\r\n").unwrap();
    let key_flag = format!("--split-keys={}", key_path.display());
    let output = cluster.run_init(&[&key_flag, "--timeout=60s", "--json"]).await.unwrap();
    let summary: serde_json::Value = serde_json::from_str(&output).unwrap();
    assert_eq!((&summary["stores"], &summary["regions"]), (&3.into(), &3.into()));

    let client = cluster.connect_client().await;
    client.put("d", "1").await.unwrap();
    assert_eq!(client.get_region("d").await.unwrap().descriptor.range.start, "c");
    assert_contains(&cluster.run_init(&[]).await.unwrap_err(), "already exists");
}

#[tokio::test]
async fn init_creates_no_cluster_if_it_or_a_member_names_an_existing_one() {
    let mut cluster = TestCluster::new();
    cluster.nodes[..STORES[0]].iter_mut().for_each(TestNode::start);
    let error = cluster.run_init(&["--cluster-id=7", "--timeout=60s"]).await.unwrap_err();
    assert_contains(&error, "this command is configured for cluster 7");

    let member = &mut cluster.nodes[MEMBERS[2]];
    member.kill().await;
    member.extra_arguments.push("--cluster-id=8".into());
    member.start();
    let expected = format!("{} is configured for cluster 8", member.get_address());
    assert_contains(&cluster.run_init(&["--timeout=60s"]).await.unwrap_err(), &expected);
    for slot in MEMBERS {
        cluster.nodes[slot].wait_for_readiness("torpor init").await;
    }
}

#[tokio::test]
async fn member_with_an_empty_disk_and_no_endpoints_stays_out_of_its_old_group() {
    let mut cluster = TestCluster::create().await;
    let member = &mut cluster.nodes[MEMBERS[0]];
    member.kill().await;
    fs::remove_dir_all(&member.data_directory).unwrap();
    member.start();
    member.wait_for_readiness("belongs to no cluster").await;

    assert_contains(&cluster.run_init(&[]).await.unwrap_err(), "already exists");
    cluster.connect_client().await.put("key", "value").await.unwrap();
    assert_contains(&cluster.nodes[MEMBERS[0]].fetch_page("/readyz").await, "no cluster");
}

#[tokio::test]
async fn store_joins_through_a_store_and_restarts_at_new_addresses_without_endpoints() {
    let mut cluster = TestCluster::create().await;
    let endpoint_flag = format!("--endpoints={}", cluster.nodes[STORES[0]].get_address());
    let spare = &mut cluster.nodes[SPARE];
    spare.extra_arguments = vec![endpoint_flag];
    spare.start();
    spare.wait_until_serving().await;
    spare.send_signal(Signal::TERM);
    assert!(spare.wait_for_exit().await.success());

    let spare_port = spare.base_port;
    let store = &mut cluster.nodes[STORES[0]];
    store.send_signal(Signal::INT);
    assert!(store.wait_for_exit().await.success());
    (store.base_port, store.extra_arguments) = (spare_port, Vec::new());
    store.start();
    store.wait_until_serving().await;

    let (address, client) = (store.get_address(), cluster.connect_client().await);
    wait_until("the new address", async || {
        let nodes = client.get_status().await.unwrap().nodes;
        let matching = nodes.iter().filter(|node| node.info.addresses.client == address);
        nodes.len() == 7 && matching.count() == 2
    })
    .await;
    cluster.nodes[STORES[1]].kill().await;
    client.put("key", "value").await.unwrap();
}

#[tokio::test]
async fn invalid_settings_are_refused_before_the_data_directory_is_created() {
    let directory = tempfile::tempdir().unwrap();
    let (data_path, config_path) = (directory.path().join("data"), directory.path().join("config"));
    fs::write(&config_path, "[tuning]\nround_intreval = '1s'").unwrap();
    let data_flag = format!("--data-dir={}", data_path.display());
    let config_flag = format!("--config={}", config_path.display());
    let listen_flags = ["--peer-listen=127.0.0.1:0", "--http-listen=127.0.0.1:0"];
    for (role, flag, expected) in [
        ("placement", "--listen=0.0.0.0:0", "--insecure"),
        ("placement", "--listen=127.0.0.1", "HOST:PORT"),
        ("placement", "--memory=512", "with its unit"),
        ("placement", "--advertise=host:1", "peer=HOST:PORT"),
        ("placement", &config_flag, "round_intreval"),
        ("placement", "--replaces=1", "needs --endpoints"),
        ("store", "--workers=0", "1 to 64"),
        ("store", "--endpoints=localhost", "HOST:PORT"),
        ("store", "--listen=127.0.0.1:0", "needs --endpoints"),
    ] {
        let arguments = [&[role, "--zone=a", &data_flag, flag][..], &listen_flags].concat();
        assert_contains(&run_command(&arguments).await.unwrap_err(), expected);
        assert!(!data_path.exists(), "{flag}");
    }
}
