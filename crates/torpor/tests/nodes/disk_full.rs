//! A store whose disk is nearly full.

use std::fs::{self, File};

use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use torpor_client::{ErrorCode, Mutation, NodeId, ReadOptions};

use crate::harness::{STORES, TestCluster, assert_contains, run_command, wait_until};

#[tokio::test]
async fn full_store_refuses_new_data_until_space_returns() {
    let cluster = TestCluster::create_with_settings("disk_capacity = '1GB'").await;
    let client = cluster.connect_client().await;
    for key in ["kept", "deleted"] {
        client.put(key, "1").await.unwrap();
    }
    // The file is sparse, and counts with its length.
    let path = cluster.nodes[STORES[0]].data_directory.join("filler");
    File::create(&path).unwrap().set_len(960_000_000).unwrap();
    let keys: Vec<_> = (0..30).map(|index| format!("bench/{index:010}")).collect();
    for key in &keys {
        wait_until("a refusal", async || {
            client
                .put(key.clone(), "1")
                .await
                .is_err_and(|error| error.get_code() == ErrorCode::DiskFull)
        })
        .await;
    }
    let build_put = |key: &String| Mutation::Put { key: key.clone().into(), value: "2".into() };
    let error = client.write(keys.iter().map(build_put).collect()).await.unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::DiskFull, "{error}");
    let endpoint_flag = format!("--endpoints={}", cluster.nodes[STORES[1]].get_address());
    assert_contains(
        &run_command(&["put", "a", "1", &endpoint_flag]).await.unwrap_err(),
        "[disk_full]",
    );

    let find_full_store = async || -> Option<NodeId> {
        let mut nodes = client.list_nodes().await.unwrap().nodes.into_iter();
        nodes
            .find(|node| node.report.is_some_and(|report| report.is_disk_full))
            .map(|node| node.info.id)
    };
    wait_until("the report", async || find_full_store().await.is_some()).await;
    let options = ReadOptions { store: find_full_store().await, ..ReadOptions::default() };
    let delete_ts = client.delete("deleted").await.unwrap();
    assert!(client.get_with("kept", options).await.unwrap().row.is_some());
    assert!(client.get_with("deleted", options).await.unwrap().row.is_none());
    assert!(client.get_region("kept").await.unwrap().confirmed_ts > Some(delete_ts));

    fs::remove_file(path).unwrap();
    wait_until("a write", async || {
        client.write(keys.iter().map(build_put).collect()).await.is_ok()
    })
    .await;
}

#[tokio::test]
async fn deletes_free_a_full_disk_once_the_named_feed_that_holds_it_is_dropped() {
    let cluster = TestCluster::create_with_settings("disk_capacity = '1GB'").await;
    let client = cluster.connect_client().await;
    let endpoint_flag = format!("--endpoints={}", cluster.nodes[STORES[1]].get_address());
    let run_line = async |line: &str| {
        run_command(&Vec::from_iter(line.split(' ').chain([&*endpoint_flag]))).await
    };
    run_line("settings --history-retention 5s").await.unwrap();
    run_line("feed create forgotten").await.unwrap();
    let keys = Vec::from_iter((0..30).map(|index| format!("large/{index}")));
    let mut rng = SmallRng::seed_from_u64(0);
    for key in &keys {
        let mut value = vec![0; 1_000_000];
        rng.fill_bytes(&mut value);
        client.put(key.clone(), value).await.unwrap();
    }
    // With the 30 MB of values the store is above 95%, and without them below 94%.
    let path = cluster.nodes[STORES[0]].data_directory.join("filler");
    File::create(path).unwrap().set_len(925_000_000).unwrap();
    for key in keys {
        client.delete(key).await.unwrap();
    }
    let cause = "the named feed \"forgotten\" holds history";
    wait_until("a refusal that names the feed", async || {
        run_line("put a 1").await.is_err_and(|it| it.contains("[disk_full]") && it.contains(cause))
    })
    .await;
    wait_until("a status that names the feed", async || {
        run_line("status").await.is_ok_and(|status| status.contains(cause))
    })
    .await;

    run_line("feed drop forgotten").await.unwrap();
    wait_until("a write", async || client.put("a", "1").await.is_ok()).await;
}
