//! `put`, `get`, `delete`, `scan`, `txn`, `status` and `region`.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use serde_json::{Value, json};
use torpor_client::Mutation;
use torpor_local::Role;

use crate::harness::{REGION_COUNT, TestCluster, parse_timestamp, run_command, wait_until};

fn list_field<'a>(rows: &'a [Value], field: &str) -> Vec<&'a str> {
    rows.iter().map(|row| row[field].as_str().unwrap_or("null")).collect()
}

#[tokio::test]
async fn put_get_and_delete_print_the_documented_shapes() {
    let cluster = TestCluster::start().await;
    let first_ts = cluster.put("a1", "one").await;
    let row = cluster.run_json_object("get a1").await;
    let store_id = row["store_id"].as_u64().unwrap();
    let commit_ts = first_ts.to_string();
    assert_eq!(
        row,
        json!({"key": "a1", "value": "one", "commit_ts": commit_ts, "store_id": store_id})
    );
    assert_eq!(cluster.run("get a1").await.assert_success(), "one\n");

    let second_ts = cluster.put("d1", "-5").await;
    let rows = cluster.run_json("get d1 b1 a1 d1").await;
    assert_eq!(list_field(&rows, "key"), ["d1", "b1", "a1", "d1"]);
    assert_eq!(list_field(&rows, "value"), ["-5", "null", "one", "-5"]);
    assert!(rows.iter().all(|row| row["read_ts"] == rows[0]["read_ts"]));
    assert!(first_ts < second_ts && second_ts <= parse_timestamp(&rows[0]["read_ts"]));

    let delete_ts = parse_timestamp(&cluster.run_json_object("delete a1").await["commit_ts"]);
    assert!(cluster.run_json_object("get a1").await["value"].is_null());
    let absent = cluster.run("get a1").await;
    assert!(absent.assert_success().is_empty() && absent.stderr.contains("absent"));

    let read_past = async |ts: u64| cluster.run_json_object(&format!("get a1 --at {ts}")).await;
    assert!(read_past(first_ts - 1).await["value"].is_null());
    assert_eq!(read_past(first_ts).await["value"], "one");
    assert_eq!(read_past(delete_ts - 1).await["value"], "one");
    assert!(read_past(delete_ts).await["value"].is_null());

    let stale_row = cluster.run_json_object("get d1 --max-staleness 2s").await;
    let is_covered = parse_timestamp(&stale_row["read_ts"]) >= second_ts;
    assert_eq!(stale_row["value"] == "-5", is_covered);
}

#[tokio::test]
async fn every_replica_serves_the_latest_write() {
    let cluster = TestCluster::start().await;
    for store in cluster.local.get_nodes().iter().filter(|node| node.role == Role::Store) {
        cluster.put("c1", &store.name).await;
        let row = cluster.run_json_object(&format!("get c1 --store {}", store.id)).await;
        assert_eq!((&row["value"], &row["store_id"]), (&json!(store.name), &json!(store.id)));

        let line = format!("get c1 --zone {}", store.zone);
        let is_local = async || cluster.run_json_object(&line).await["store_id"] == store.id;
        wait_until("the client's zone serves a read", is_local).await;
    }
    cluster.run("get c1 --store 99").await.assert_error(&["store 99 has no replica"]);
}

#[tokio::test]
async fn binary_empty_and_maximal_values_round_trip() {
    let cluster = TestCluster::start().await;
    let binary_key = OsStr::from_bytes(b"a\xff");
    let mut put = cluster.build_command("put --value-file -");
    run_command(put.arg(binary_key), b"\x00\xfe").await.assert_success();
    let row = run_command(cluster.build_command("get --json").arg(binary_key), b"").await;
    let row = row.parse_json_object();
    assert_eq!((&row["key_base64"], &row["value_base64"]), (&json!("Yf8="), &json!("AP4=")));
    assert!(row.get("key").is_none() && row.get("value").is_none());

    run_command(cluster.build_command("put b1").arg(""), b"").await.assert_success();
    assert_eq!(cluster.run_json_object("get b1").await["value"], "");

    let (key, value) = ("c".repeat(4 << 10), "v".repeat(1 << 20));
    let mut put = cluster.build_command(&format!("put {key} --value-file -"));
    run_command(&mut put, value.as_bytes()).await.assert_success();
    assert!(cluster.run_json_object(&format!("get {key}")).await["value"] == value);
}

#[tokio::test]
async fn scan_honors_bounds_direction_limit_and_snapshot() {
    let cluster = TestCluster::start().await;
    for key in ["a1", "a2", "b1", "c1", "d1"] {
        cluster.put(key, "old").await;
    }
    for (flags, expected) in [
        ("", "a1 a2 b1 c1 d1"),
        ("--prefix a", "a1 a2"),
        ("--start a2 --end d1", "a2 b1 c1"),
        ("--start a2 --end d1 --reverse", "c1 b1 a2"),
        ("--reverse --limit 2", "d1 c1"),
        ("--prefix a --start a2", "a2"),
        ("--prefix a --start c", ""),
        ("--prefix x", ""),
    ] {
        let rows = cluster.run_json(&format!("scan {flags}")).await;
        assert_eq!(list_field(&rows, "key").join(" "), expected, "scan {flags}");
    }
    assert_eq!(cluster.run("scan --prefix a").await.assert_success(), "a1\told\na2\told\n");
    cluster.run("scan --start c --end a").await.assert_error(&["start is above end"]);

    let read_ts = parse_timestamp(&cluster.run_json("scan").await[0]["read_ts"]);
    cluster.put("b1", "new").await;
    let rows = cluster.run_json(&format!("scan --at {read_ts}")).await;
    assert_eq!(list_field(&rows, "value"), ["old"; 5]);

    // More rows than one page holds.
    let client = cluster.connect().await;
    let keys: Vec<_> = (0..12_000).map(|index| format!("cx{index:05}")).collect();
    for chunk in keys.chunks(6000) {
        let puts =
            chunk.iter().map(|key| Mutation::Put { key: key.clone().into(), value: "".into() });
        client.write(puts.collect()).await.unwrap();
    }
    let rows = cluster.run_json("scan --prefix cx --limit 11000").await;
    assert!(list_field(&rows, "key") == keys[..11_000]);
    assert_eq!(rows[0]["read_ts"], rows[10_999]["read_ts"]);
}

#[tokio::test]
async fn txn_commits_across_regions_or_reports_the_failed_condition() {
    let cluster = TestCluster::start().await;
    let first_ts = cluster.put("a1", "1").await.to_string();
    cluster.put("b1", "doomed").await;
    let txn = json!({
        "conditions": [{"key": "c1", "value": null}, {"key": "a1", "commit_ts": first_ts}],
        "mutations": [{"put": "d1", "value": "x"}, {"put": "a1", "value": "2"}, {"delete": "b1"}],
    });
    let result = cluster.run_txn(&txn).await.parse_json_object();
    let commit_ts = parse_timestamp(&result["commit_ts"]).to_string();
    assert_eq!(result, json!({"committed": true, "commit_ts": commit_ts}));
    let rows = cluster.run_json("scan").await;
    assert_eq!(list_field(&rows, "value"), ["2", "x"]);
    assert_eq!(list_field(&rows, "commit_ts"), [&commit_ts; 2]);

    let actual = json!({"value": "2", "commit_ts": commit_ts});
    let expected = json!({"committed": false, "failed_condition": 1, "actual": actual});
    assert_eq!(cluster.run_txn(&txn).await.parse_json_object(), expected);

    let txn = json!({"conditions": [{"key": "b1", "value": ""}], "mutations": [{"delete": "a1"}]});
    let actual = json!({"value": null, "commit_ts": null});
    let expected = json!({"committed": false, "failed_condition": 0, "actual": actual});
    assert_eq!(cluster.run_txn(txn).await.parse_json_object(), expected);

    // As a Windows editor saves it.
    let txn = "\u{feff}{\r\n\"mutations\": [{\"put_base64\": \"YTE=\", \"value_base64\": \"Mw==\"}]\r\n}\r\n";
    assert_eq!(cluster.run_txn(txn).await.parse_json_object()["committed"], true);
    assert_eq!(cluster.run_json_object("get a1").await["value"], "3");
}

#[tokio::test]
async fn status_and_region_describe_hibernation_and_a_lost_majority() {
    let cluster = TestCluster::start().await;
    let commit_ts = cluster.put("b1", "v").await;
    let all_hibernated = json!({"total": REGION_COUNT, "hibernated": REGION_COUNT, "active": 0, "leaderless": 0, "under_replicated": 0, "without_majority": 0});
    let get_status = async || cluster.run_json_object("status").await;
    wait_until("every region hibernates", async || get_status().await["regions"] == all_hibernated)
        .await;
    assert_eq!(list_field(get_status().await["stores"].as_array().unwrap(), "state"), ["up"; 3]);
    assert!(cluster.run("status").await.assert_success().contains("Regions: 4 total"));

    let get_region = async || cluster.run_json_object("region b1").await;
    wait_until("the region reports hibernation", async || {
        get_region().await["state"] == "hibernated"
    })
    .await;
    let region = get_region().await;
    assert_eq!((&region["start"], &region["end"]), (&json!("b"), &json!("c")));
    assert_eq!(region["replicas"].as_array().unwrap().len(), 3);
    assert!(parse_timestamp(&region["resolved_ts"]) >= commit_ts);
    assert!(cluster.run("region b1").await.assert_success().contains(r#"["b", "c")"#));

    cluster.local.kill_node("store-2").await.unwrap();
    cluster.local.kill_node("store-3").await.unwrap();
    wait_until("both stores are down", async || {
        let status = get_status().await;
        let down_stores =
            status["stores"].as_array().unwrap().iter().filter(|s| s["state"] == "down");
        down_stores.count() == 2 && status["regions"]["under_replicated"] == REGION_COUNT
    })
    .await;
    wait_until("the region reports its lost majority", async || {
        let region = cluster.run_json_object("region b1 --timeout 5s").await;
        region["state"] == "unavailable" && region["blocker"] == "no_majority"
    })
    .await;
    cluster.run("get b1 --timeout 2s").await.assert_error(&["[unavailable]"]);
}
