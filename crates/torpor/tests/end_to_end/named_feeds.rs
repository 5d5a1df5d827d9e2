//! `torpor feed create`, `ack`, `seek`, `status` and `drop`, and the consumers of named feeds.

use std::time::Duration;

use serde_json::{Value, json};
use torpor_client::{Checkpoint, Client, ErrorCode, Freshness, ReadOptions, Setting, Timestamp};
use torpor_local::Node;

use crate::feed_command::list_changes;
use crate::harness::{Output, RunningCommand, TestCluster, parse_timestamp, wait_until};

pub fn get_checkpoint(lines: &[Value]) -> &str {
    lines.last().unwrap()["checkpoint"].as_str().unwrap()
}

/// Returns the first value of each transaction.
fn list_values(lines: &[Value]) -> Value {
    list_changes(lines).as_array().unwrap().iter().map(|txn| txn[0]["value"].clone()).collect()
}

/// Waits until every store refuses to read at `timestamp`.
pub async fn wait_for_collection(client: &Client, timestamp: u64) {
    for store in client.get_region("a").await.unwrap().descriptor.voters {
        let freshness = Freshness::At(Timestamp(timestamp));
        let options = ReadOptions { freshness, store: Some(store.store) };
        wait_until("the history is collected", async || {
            let result = client.get_with("a", options).await;
            result.is_err_and(|error| error.get_code() == ErrorCode::TooOld)
        })
        .await;
    }
}

async fn get_shard_status(cluster: &TestCluster, name: &str) -> Value {
    cluster.run_json_object(&format!("feed status {name}")).await["shards"][0].clone()
}

#[tokio::test]
async fn checkpoint_advances_only_on_an_acknowledgement_and_survives_a_restart() {
    let mut cluster = TestCluster::start().await;
    let created = cluster.run_json_object("feed create billing --prefix a --retain 7d").await;
    let start_ts = parse_timestamp(&created["shards"][0]["acknowledged_ts"]);
    let first_ts = cluster.put("a1", "1").await;
    cluster.put("b1", "outside").await;
    let last_ts = cluster.put("a1", "2").await;
    let read_all = format!("feed --name billing --until {last_ts}");
    assert_eq!(list_values(&cluster.run_json(&read_all).await), json!(["1", "2"]));

    let lines = cluster.run_json(&format!("feed --name billing --until {first_ts}")).await;
    assert_eq!(list_values(&lines), json!(["1"]));
    let status = get_shard_status(&cluster, "billing").await;
    assert_eq!(parse_timestamp(&status["acknowledged_ts"]), start_ts);
    assert!(status["retained_bytes"].as_u64().unwrap() > 0, "{status}");
    let checkpoint = get_checkpoint(&lines);
    cluster.run_json(&format!("feed ack billing {checkpoint}")).await;

    let names = Vec::from_iter(cluster.local.get_nodes().iter().map(|node| node.name.clone()));
    for name in &names {
        cluster.local.kill_node(name).await.unwrap();
    }
    for name in &names {
        cluster.local.start_node(name).unwrap();
    }
    assert_eq!(
        list_values(&cluster.run_json(&format!("{read_all} --auto-ack")).await),
        json!(["2"])
    );
    assert_eq!(list_values(&cluster.run_json(&read_all).await), json!([]));
    let lines = cluster.run_json(&format!("{read_all} --from {checkpoint}")).await;
    assert_eq!(list_values(&lines), json!(["2"]));
    let feeds = cluster.run_json("feed list").await;
    assert_eq!(parse_timestamp(&feeds[0]["shards"][0]["acknowledged_ts"]), last_ts);

    cluster.run_json(&format!("feed seek billing --to {start_ts}")).await;
    let stale_ack = format!("feed ack billing {}", get_checkpoint(&lines));
    cluster.run(&stale_ack).await.assert_error(&["[fenced]"]);
    assert_eq!(list_values(&cluster.run_json(&read_all).await), json!(["1", "2"]));
    cluster.run_json("feed drop billing").await;
    cluster.run(&read_all).await.assert_error(&["no feed named"]);
}

#[tokio::test]
async fn later_consumer_fences_the_previous_one() {
    let cluster = TestCluster::start().await;
    cluster.run_json("feed create billing").await;
    let mut first = RunningCommand::spawn(&mut cluster.build_command("feed --name billing"));
    let first_line = first.read_until(|line| line["type"] == "resolved").await;
    let mut second = RunningCommand::spawn(&mut cluster.build_command("feed --name billing"));
    let second_line = second.read_until(|line| line["type"] == "resolved").await;
    Output::collect(first.child).await.assert_error(&["[fenced]", "another consumer"]);
    let build_ack = |line| format!("feed ack billing {}", get_checkpoint(&[line]));
    cluster.run(&build_ack(first_line)).await.assert_error(&["[fenced]"]);
    cluster.run_json(&build_ack(second_line)).await;

    cluster.run_json("feed drop billing").await;
    Output::collect(second.child).await.assert_error(&["no feed named"]);
}

#[tokio::test]
async fn feed_holds_its_history_until_it_is_dropped_or_exceeds_max_hold() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    // It precedes `early_ts`, so it must have failed once that is collected.
    cluster.run_json("feed create limited --max-hold 2s").await;
    let early_ts = cluster.put("a1", "0").await;
    cluster.run_json("feed create held").await;
    let first_ts = cluster.put("a1", "1").await;
    let last_ts = cluster.put("a1", "2").await;
    client.update_settings(vec![Setting::HistoryRetention(Duration::from_secs(5))]).await.unwrap();
    wait_for_collection(&client, early_ts).await;
    cluster.run(&format!("feed create late --from {early_ts}")).await.assert_error(&["[too_old]"]);
    cluster.run(&format!("feed seek held --to {early_ts}")).await.assert_error(&["[too_old]"]);

    assert_eq!(get_shard_status(&cluster, "limited").await["state"], "failed");
    cluster.run("feed --name limited").await.assert_error(&["[too_old]", "max-hold"]);
    // Without the feed, one more collection interval would take the point past its changes.
    tokio::time::sleep(Duration::from_secs(6)).await;
    let lines = cluster.run_json(&format!("feed --name held --old-values --until {last_ts}")).await;
    let expected = [("1", "0"), ("2", "1")]
        .map(|(value, old_value)| json!([{"key": "a1", "value": value, "old_value": old_value}]));
    assert_eq!(list_changes(&lines), json!(expected));

    cluster.run_json("feed drop held").await;
    wait_for_collection(&client, last_ts).await;
    let checkpoint = get_checkpoint(&lines);
    for start in [format!("{checkpoint} --old-values"), format!("{first_ts} --initial-scan")] {
        cluster.run(&format!("feed --from {start}")).await.assert_error(&["[too_old]"]);
    }
}

#[tokio::test]
async fn feed_holds_only_the_history_of_its_own_keys() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    cluster.put("a", "0").await;
    cluster.put("held/1", "0").await;
    cluster.run_json("feed create held --prefix held/").await;
    let first_ts = cluster.put("held/1", "1").await;
    cluster.put("a", "1").await;
    let last_ts = cluster.put("held/1", "2").await;
    client.update_settings(vec![Setting::HistoryRetention(Duration::from_secs(5))]).await.unwrap();
    wait_for_collection(&client, last_ts).await;

    let lines = cluster.run_json(&format!("feed --name held --old-values --until {last_ts}")).await;
    assert_eq!(list_values(&lines), json!(["1", "2"]));
    cluster.run_json(&format!("feed create second --prefix held/ --from {first_ts}")).await;
    for command in ["feed create wider --from", "feed --prefix a --from", "scan --at"] {
        cluster.run(&format!("{command} {first_ts}")).await.assert_error(&["[too_old]"]);
    }
}

#[tokio::test]
async fn status_tells_a_late_cluster_from_a_late_consumer() {
    let cluster = TestCluster::start().await;
    cluster.run_json("feed create billing --prefix c").await;
    let commit_ts = cluster.put("c1", "1").await;
    wait_until("the cluster is ahead of the consumer", async || {
        let status = get_shard_status(&cluster, "billing").await;
        assert!(parse_timestamp(&status["sent_ts"]) < commit_ts, "{status}");
        status["blocking_span"].is_null() && parse_timestamp(&status["resolved_ts"]) > commit_ts
    })
    .await;
    let _consumer = RunningCommand::spawn(&mut cluster.build_command("feed --name billing"));
    wait_until("the consumer has reported", async || {
        let status = get_shard_status(&cluster, "billing").await;
        assert!(parse_timestamp(&status["acknowledged_ts"]) < commit_ts, "{status}");
        parse_timestamp(&status["sent_ts"]) > commit_ts
    })
    .await;

    cluster.local.kill_node("store-1").await.unwrap();
    cluster.local.kill_node("store-2").await.unwrap();
    let status = cluster.run_json_object("feed status billing").await;
    let (shard, current_ts) = (&status["shards"][0], parse_timestamp(&status["current_ts"]));
    assert_eq!(shard["blocking_span"]["start"], "c", "{status}");
    assert!(parse_timestamp(&shard["resolved_ts"]) < current_ts, "{status}");
    assert!(cluster.run("feed status billing").await.assert_success().contains("[c, d)"));
}

#[tokio::test]
async fn feed_is_created_at_a_checkpoint_and_its_size_is_marked_as_an_upper_bound() {
    let cluster = TestCluster::start().await;
    cluster.run_json("feed create first").await;
    let first_ts = cluster.put("a1", "1").await;
    let lines = cluster.run_json(&format!("feed --name first --until {first_ts}")).await;
    let last_ts = cluster.put("a2", "2").await;
    cluster
        .run_json(&format!("feed create second --prefix a --from {}", get_checkpoint(&lines)))
        .await;
    let lines = cluster.run_json(&format!("feed --name second --until {last_ts}")).await;
    assert_eq!(list_values(&lines), json!(["2"]));

    let lines =
        cluster.run_json(&format!("feed --initial-scan --from {last_ts} --until {last_ts}")).await;
    let mut checkpoint: Checkpoint = get_checkpoint(&lines).parse().unwrap();
    checkpoint.scan_key = Some("a2".into());
    let output = cluster.run(&format!("feed create third --from {checkpoint}")).await;
    output.assert_error(&["unfinished initial scan"]);

    for (name, is_upper_bound) in [("first", false), ("second", true)] {
        let status = get_shard_status(&cluster, name).await;
        assert_eq!(status["retained_bytes_is_upper_bound"], is_upper_bound);
        let output = cluster.run(&format!("feed status {name}")).await;
        assert_eq!(output.assert_success().contains("upper bound"), is_upper_bound);
    }
}

#[tokio::test]
async fn bad_requests_and_foreign_checkpoints_are_refused() {
    let cluster = TestCluster::start().await;
    let other_cluster = TestCluster::start_additional().await;
    cluster.run_json("feed create billing --shards 2 --shard-by key").await;
    cluster.run_json("feed create billing --shards 2 --if-not-exists").await;
    cluster.run_json("feed create unsharded").await;
    let created =
        cluster.run_json_object("feed create whole --shards 2 --shard-by transaction").await;
    assert_eq!(created["shard_by"], "transaction");
    other_cluster.run_json("feed create billing --shards 2 --shard-by key").await;
    let until_ts = cluster.put("a1", "1").await;
    let lines =
        cluster.run_json(&format!("feed --name billing --shard 1 --until {until_ts}")).await;
    let checkpoint = get_checkpoint(&lines);
    for (line, fragment) in [
        ("feed create billing --shards 2 --shard-by key".to_owned(), "already exists"),
        ("feed create billing --if-not-exists".into(), "another definition"),
        ("feed create new --shards 2".into(), "needs --shard-by"),
        ("feed create new --shards 2 --if-not-exists".into(), "needs --shard-by"),
        (
            "feed create whole --shards 2 --shard-by key --if-not-exists".into(),
            "another definition",
        ),
        (format!("feed --name whole --shard 1 --from {checkpoint}"), "from shard 1 of 2 by key"),
        ("feed create a/b".into(), "is invalid"),
        ("feed create wide --shards 257".into(), "limit of 256"),
        ("feed create empty --shards 0".into(), "at least 1"),
        ("feed create future --from 2999-01-01T00:00:00Z".into(), "in the future"),
        ("feed --name billing".into(), "has 2 shards"),
        ("feed --name billing --shard 2".into(), "no shard 2"),
        ("feed drop absent".into(), "no feed named"),
        ("feed ack billing 17".into(), "not a checkpoint"),
        (format!("feed ack billing {checkpoint} --shard 0"), "from shard 1"),
        (format!("feed --name billing --shard 0 --from {checkpoint}"), "from shard 1"),
        (format!("feed seek billing --to {checkpoint}"), "from shard 1"),
        (format!("feed ack unsharded {checkpoint}"), "from another feed"),
        (format!("feed create copy --from {checkpoint}"), "only shard 1 of 2"),
        (format!("feed --from {checkpoint} --until {until_ts}"), "only shard 1 of 2"),
    ] {
        cluster.run(&line).await.assert_error(&[fragment]);
    }
    for line in [
        "feed ack billing",
        "feed create copy --from",
        "feed seek billing --to",
        "feed --name billing --shard 1 --from",
    ] {
        let output = other_cluster.run(&format!("{line} {checkpoint}")).await;
        output.assert_error(&["the checkpoint is from cluster"]);
    }
    // A refused request fences no consumer.
    cluster.run_json(&format!("feed ack billing {checkpoint}")).await;
}

#[tokio::test]
async fn stores_have_saved_a_feed_when_its_creation_returns() {
    let cluster = TestCluster::start().await;
    let (client, mut saved_count) = (cluster.connect().await, 0);
    for index in 0..8 {
        let name = format!("billing-{index}");
        client.create_feed(&name, Default::default()).await.unwrap();
        let has_feed = |node: &&Node| {
            let excerpt = std::fs::read(node.data_dir.join("placement-excerpt"));
            excerpt.is_ok_and(|it| it.windows(name.len()).any(|it| it == name.as_bytes()))
        };
        let store_count = cluster.local.get_nodes().iter().filter(has_feed).count();
        saved_count += usize::from(store_count >= 2);
    }
    // A creation waits for at most 2 s, and not for a store that counts as down.
    assert!(saved_count >= 4, "{saved_count}");
}
