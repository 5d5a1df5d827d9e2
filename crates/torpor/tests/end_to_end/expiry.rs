//! Keys with a TTL, through the commands and the Rust client.

use std::time::Duration;

use serde_json::json;

use crate::harness::{TestCluster, parse_timestamp, wait_until};

#[tokio::test]
async fn deadline_is_shown_enforced_exported_and_backed_up() {
    let cluster = TestCluster::start().await;
    let start_ts =
        parse_timestamp(&cluster.run_json_object("put a1 5 --ttl 48h").await["commit_ts"]);
    let deadline_ms = (start_ts >> 18) + 48 * 3_600_000;
    cluster.run("add a1 1").await.assert_success();
    assert_eq!(cluster.run_json_object("get a1").await["expires_at_ms"], deadline_ms);
    let invalid = json!({"mutations": [{"put": "b1", "value": "", "ttl_ms": 0}]});
    cluster.run_txn(invalid).await.assert_error(&["invalid_argument", "ttl_ms is 0"]);

    let txn = json!({"mutations": [{"put": "b1", "value": "", "ttl_ms": 1}, {"delete": "d1"}]});
    cluster.run_txn(txn).await.assert_success();
    let client = cluster.connect().await;
    client.put_with_ttl("c1", "", Duration::from_millis(1)).await.unwrap();
    wait_until("both keys have expired", async || cluster.run_json("scan").await.len() == 1).await;
    let end_ts = client.get_timestamp().await.unwrap();
    let lines =
        cluster.run_json(&format!("feed --prefix b --from {start_ts} --until {end_ts}")).await;
    let changes = Vec::from_iter(lines.iter().filter_map(|line| line["changes"].get(0)));
    assert!(changes[0]["expires_at_ms"].is_u64());
    assert_eq!(changes[1..], [&json!({"key": "b1", "value": null, "expired": true})]);

    let directory = tempfile::tempdir().unwrap();
    let [export, backup] =
        ["rows.jsonl", "backup"].map(|name| directory.path().join(name).display().to_string());
    cluster.run("export --format csv").await.assert_error(&["\"a1\" has a deadline"]);
    std::fs::write(&export, cluster.run("export").await.assert_success()).unwrap();
    cluster.run(&format!("backup {backup}")).await.assert_success();
    let cluster = TestCluster::start_additional().await;
    let client = cluster.connect().await;
    for command in [format!("restore {backup}"), format!("import {export}")] {
        cluster.run(&command).await.assert_success();
        let row = client.get("a1").await.unwrap().unwrap();
        assert_eq!(
            (&row.value[..], row.expires_at_ms),
            (&b"6"[..], Some(deadline_ms)),
            "{command}"
        );
        client.delete("a1").await.unwrap();
    }
}
