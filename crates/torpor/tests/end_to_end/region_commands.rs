//! `split`, `merge`, `move`, `transfer-leader` and `settings`, and the `Admin` service.

use futures::TryStreamExt;
use serde_json::json;
use tonic::Code;
use torpor_api::v1;
use torpor_api::v1::admin_client::AdminClient;

use crate::grpc::open_channel;
use crate::harness::{
    REGION_COUNT, RunningCommand, TEST_TIMEOUT, TestCluster, limit_time, wait_until,
};

#[tokio::test]
async fn split_and_merge_keep_the_rows_and_the_feed() {
    let cluster = TestCluster::start().await;
    let first_ts = cluster.put("b1", "1").await;
    let mut feed =
        RunningCommand::spawn(&mut cluster.build_command(&format!("feed --from {first_ts}")));
    for _ in 0..2 {
        let region = cluster.run_json_object("split b5").await;
        assert_eq!((&region["start"], &region["end"]), (&json!("b5"), &json!("c")));
    }
    cluster.put("b7", "2").await;

    let region = cluster.run_json_object("merge b7").await;
    assert_eq!((&region["start"], &region["end"]), (&json!("b"), &json!("c")));
    // The first region has no left neighbor.
    assert_eq!(cluster.run_json_object("merge a").await["end"], "c");
    cluster.put("b8", "3").await;
    assert_eq!(cluster.run_json("scan").await.len(), 3);
    for key in ["b7", "b8"] {
        assert_eq!(feed.read_until(|line| line["type"] == "txn").await["changes"][0]["key"], key);
    }
    // A repetition removes no further boundary.
    assert_eq!(cluster.run_json_object("merge a").await["end"], "c");
    for index in 2..REGION_COUNT {
        cluster.run(&format!("merge a{index}")).await.assert_success();
    }
    cluster.run("merge z").await.assert_error(&["only one region"]);
}

#[tokio::test]
async fn moved_replica_serves_its_history_and_takes_the_leadership() {
    let cluster = TestCluster::start().await;
    cluster.run("settings --balancing off").await.assert_success();
    let old_ts = cluster.put("b1", "old").await;
    cluster.put("b1", "new").await;
    let [from, other] = ["store-1", "store-2"].map(|name| cluster.get_node_id(name));
    let to = cluster.add_store("zone-a").await;
    cluster.run(&format!("move b1 --from {other} --to {to}")).await.assert_error(&["zone-b"]);
    cluster.run("move b1 --to 99").await.assert_error(&["99"]);
    cluster.run(&format!("transfer-leader b1 --to {to}")).await.assert_error(&["voters"]);

    let region = cluster.run_json_object(&format!("move b1 --from {from} --to {to}")).await;
    let stores = region["stores"].as_array().unwrap();
    assert!(stores.contains(&json!(to)) && !stores.contains(&json!(from)), "{region}");
    let row = cluster.run_json_object(&format!("get b1 --store {to} --at {old_ts}")).await;
    assert_eq!((&row["value"], &row["store_id"]), (&json!("old"), &json!(to)));
    for leader in [other, to] {
        cluster.run(&format!("transfer-leader b1 --to {leader}")).await.assert_success();
        wait_until("the leader has changed", async || {
            cluster.run_json_object("region b1").await["leader"] == leader
        })
        .await;
    }
}

#[tokio::test]
async fn region_shows_a_move_in_progress() {
    let cluster = TestCluster::start().await;
    cluster.run("settings --balancing off").await.assert_success();
    let to = cluster.add_store("zone-a").await;
    let local = torpor_local::LocalCluster::open(cluster.local.get_directory()).unwrap();
    let client = cluster.connect().await;
    // The store is paused before the placement service can suspect it, so the move starts and stalls.
    local.pause_node("store-4").unwrap();
    let change = torpor_client::ClusterChange::Move {
        key: "b1".into(),
        from: None,
        to: torpor_client::NodeId(to as u32),
    };
    let mut updates = std::pin::pin!(client.follow_change(change.clone()));
    while limit_time(updates.try_next())
        .await
        .unwrap()
        .unwrap()
        .region
        .unwrap()
        .replica_move
        .is_none()
    {}
    let expected = json!({"from": cluster.get_node_id("store-1"), "to": to, "phase": "learning"});
    wait_until("the move is shown", async || {
        cluster.run_json_object("region b1").await["move"] == expected
    })
    .await;
    local.resume_node("store-4").unwrap();
    wait_until("the move is complete", async || client.apply_change(change.clone()).await.is_ok())
        .await;
}

#[tokio::test]
async fn short_retention_makes_old_reads_fail() {
    let cluster = TestCluster::start().await;
    let old_ts = cluster.put("a", "old").await;
    cluster.put("a", "new").await;
    assert_eq!(cluster.run_json_object("settings").await["history_retention_ms"], 3_600_000);
    let settings = cluster.run_json_object("settings --history-retention 10s --merging off").await;
    assert_eq!(
        (&settings["history_retention_ms"], &settings["merging"]),
        (&json!(10_000), &json!(false))
    );
    assert!(cluster.run("settings").await.assert_success().contains("store-down-timeout  30m"));
    let past_read = format!("get a --at {old_ts}");
    wait_until("the history is collected", async || {
        cluster.run(&past_read).await.stderr.contains("[too_old]")
    })
    .await;
    assert_eq!(cluster.run_json_object("get a").await["value"], "new");
}

#[tokio::test]
async fn admin_service_streams_progress_and_names_refusals() {
    let cluster = TestCluster::start().await;
    let mut admin = AdminClient::new(open_channel(&cluster, 0).await);
    let list = admin.list_nodes(v1::ListNodesRequest {}).await.unwrap().into_inner();
    let store_ids: Vec<_> =
        list.nodes.iter().filter(|node| node.role == "store").map(|node| node.id).collect();
    assert_eq!((list.nodes.len(), store_ids.len()), (6, 3));
    let check = admin
        .check_stop(v1::CheckStopRequest { node_ids: store_ids.clone() })
        .await
        .unwrap()
        .into_inner();
    assert!(!check.ok && !check.reasons.is_empty());

    let client = cluster.connect().await;
    let fetch_timestamp = async || client.get_timestamp().await.unwrap().0;
    let split = v1::SplitRegionRequest { key: "x".into(), request_ts: fetch_timestamp().await };
    let updates = admin.split_region(split.clone()).await.unwrap();
    let last =
        limit_time(updates.into_inner().try_collect::<Vec<_>>()).await.unwrap().pop().unwrap();
    assert!(last.complete);
    assert_eq!(last.region.unwrap().range.unwrap().start, "x");

    let left_range = client.get_router().get_region_range(b"w", TEST_TIMEOUT).await.unwrap();
    for (boundary, is_absent, expected_start) in
        [("y", true, &b"x"[..]), ("x", false, &left_range.start), ("x", true, &left_range.start)]
    {
        let request = v1::MergeRegionRequest {
            boundary: boundary.into(),
            request_ts: fetch_timestamp().await,
        };
        let updates = admin.merge_region(request).await.unwrap().into_inner();
        let last = limit_time(updates.try_collect::<Vec<_>>()).await.unwrap().pop().unwrap();
        assert_eq!((last.complete, last.boundary_absent), (true, is_absent), "{boundary}");
        assert_eq!(last.region.unwrap().range.unwrap().start, expected_start);
    }
    let status = admin.split_region(split).await.unwrap().into_inner().message().await.unwrap_err();
    assert!(status.message().contains("superseded"), "{status}");
    let status = admin.merge_region(v1::MergeRegionRequest::default()).await.unwrap_err();
    assert!(status.message().contains("it replaces `key`"), "{status}");

    let request = v1::DrainNodeRequest {
        node_id: store_ids[0],
        undo: false,
        request_ts: fetch_timestamp().await,
    };
    let status = admin.drain_node(request).await.unwrap().into_inner().message().await.unwrap_err();
    assert!(
        status.code() == Code::InvalidArgument && status.message().contains("zone"),
        "{status}"
    );

    let change = v1::Settings {
        store_down_timeout_ms: Some(60_000),
        request_ts: fetch_timestamp().await,
        ..Default::default()
    };
    let settings = admin.update_settings(change).await.unwrap().into_inner();
    assert_eq!((settings.store_down_timeout_ms, settings.balancing), (Some(60_000), Some(true)));
}
