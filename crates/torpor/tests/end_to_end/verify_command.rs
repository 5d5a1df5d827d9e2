//! `torpor verify`, and the same operation in the Rust client and the gRPC API.

use std::sync::Arc;

use futures::TryStreamExt;
use serde_json::json;
use torpor_api::v1;
use torpor_client::{CommittedWrite, Mutation, Timestamp, VerifyOptions};
use torpor_engine::{Engine, WriteBatch};
use torpor_rocksdb::RocksEngine;

use crate::harness::*;

/// Adds a version to the engine of a stopped store, which no log entry explains.
fn write_to_engine(cluster: &TestCluster, name: &str, key: &'static str, commit_ts: Timestamp) {
    let directory = cluster.local.get_node(name).unwrap().data_dir.join("engine");
    let engine = RocksEngine::open(&directory, 16 << 20).unwrap();
    let mutation = Mutation::Put { key: key.into(), value: "wrong".into() };
    let write = CommittedWrite::new(commit_ts, Default::default(), vec![mutation]);
    engine.write(WriteBatch { writes: vec![Arc::new(write)], ..WriteBatch::default() });
    engine.flush();
}

#[tokio::test]
async fn verify_reports_a_stopped_store_and_then_its_divergent_replica() {
    let mut cluster = TestCluster::start().await;
    cluster.put("a1", "right").await;
    let wrong_ts = Timestamp(cluster.put("b1", "right").await + 1);
    let summary = cluster.run_json_object("verify").await;
    assert_eq!(
        json!([summary["verified"], summary["regions"], summary["rows"]]),
        json!([true, REGION_COUNT, 2])
    );
    cluster.run("verify --rate 10").await.assert_error(&["[invalid_argument]", "minimum of 1000"]);
    cluster.run("verify --prefix a --start b").await.assert_error(&["range to verify is empty"]);

    let store = cluster.get_node_id("store-2");
    cluster.local.kill_node("store-2").await.unwrap();
    let output = cluster.run("verify --timeout 3s").await;
    let expected_line = format!("not checked at store {store}: the store does not answer");
    assert_eq!(output.stdout.matches(&expected_line).count(), REGION_COUNT, "{output:?}");
    assert!(!output.is_success && output.stderr.contains("were not checked"), "{output:?}");

    write_to_engine(&cluster, "store-2", "b1", wrong_ts);
    cluster.local.start_node("store-2").unwrap();
    let output = cluster.run("verify").await;
    let expected_text = format!("[\"b\", \"c\"): 1 keys differ at store {store}\n  key \"b1\"");
    assert!(!output.is_success && output.stdout.contains(&expected_text), "{output:?}");
    assert_eq!(cluster.run_json_object("verify --prefix a").await["rows"], 1);

    let output = cluster.run("verify --json").await;
    assert!(!output.is_success, "{output:?}");
    let [divergence, summary] =
        Output { is_success: true, ..output }.parse_json_lines().try_into().unwrap();
    assert_eq!(divergence["store_ids"], json!([store]));
    let mut missing_rows = divergence["missing_rows"].as_array().unwrap().iter();
    assert!(
        missing_rows.all(|it| it["rows"] == u64::from(it["store_id"] != store)),
        "{divergence}"
    );
    let versions = divergence["first_keys"][0]["versions"].as_array().unwrap();
    let wrong_version = versions.iter().find(|version| version["store_id"] == store).unwrap();
    assert_eq!(parse_timestamp(&wrong_version["commit_ts"]), wrong_ts.0);
    assert_eq!(json!([summary["verified"], summary["divergent_regions"]]), json!([false, 1]));

    let report = cluster.connect().await.verify_replicas(VerifyOptions::default()).await.unwrap();
    assert_eq!(report.divergences[0].first_keys[0].key, "b1");

    let url = format!("http://{}", cluster.local.get_node("store-1").unwrap().address);
    let mut admin = v1::admin_client::AdminClient::connect(url).await.unwrap();
    let response = admin.verify_replicas(v1::VerifyReplicasRequest::default()).await.unwrap();
    let messages: Vec<_> = response.into_inner().try_collect().await.unwrap();
    let divergences = Vec::from_iter(messages.iter().flat_map(|message| &message.divergences));
    assert!(matches!(divergences[..], [it] if it.first_keys[0].key == "b1"), "{messages:?}");
    assert!(messages.last().is_some_and(|last| last.complete && !last.verified), "{messages:?}");
}
