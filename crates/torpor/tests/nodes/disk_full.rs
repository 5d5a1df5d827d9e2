//! A store whose disk is nearly full.

use std::fs::{self, File};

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
