//! `torpor feed`.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use crate::harness::{Output, REGION_COUNT, RunningCommand, TestCluster, parse_timestamp};

pub fn filter_lines<'a>(lines: &'a [Value], kind: &str) -> Vec<&'a Value> {
    lines.iter().filter(|line| line["type"] == kind).collect()
}

pub fn list_changes(lines: &[Value]) -> Value {
    filter_lines(lines, "txn").iter().map(|txn| txn["changes"].clone()).collect()
}

/// Commits three transactions, of which the second spans two regions. Returns their timestamps.
async fn write_history(cluster: &TestCluster) -> [u64; 3] {
    let first_ts = cluster.put("a1", "1").await;
    let txn = json!({"mutations": [{"put": "c1", "value": "2"}, {"delete": "a1"}]});
    let second_ts = parse_timestamp(&cluster.run_txn(txn).await.parse_json_object()["commit_ts"]);
    [first_ts, second_ts, cluster.put("d1", "3").await]
}

#[tokio::test]
async fn ordered_feed_replays_whole_transactions_and_resumes_from_a_checkpoint() {
    let cluster = TestCluster::start().await;
    let [first_ts, second_ts, third_ts] = write_history(&cluster).await;

    let lines =
        cluster.run_json(&format!("feed --from {} --until {second_ts}", first_ts - 1)).await;
    let second_changes = json!([{"key": "a1", "value": null}, {"key": "c1", "value": "2"}]);
    assert_eq!(list_changes(&lines), json!([[{"key": "a1", "value": "1"}], second_changes]));
    let second_txn = filter_lines(&lines, "txn")[1];
    assert_eq!(parse_timestamp(&second_txn["commit_ts"]), second_ts);
    assert_eq!(second_txn["id"].as_str().unwrap().len(), 32);
    let last_line = lines.last().unwrap();
    assert_eq!(
        (&last_line["type"], parse_timestamp(&last_line["ts"])),
        (&json!("resolved"), second_ts)
    );

    let checkpoint = last_line["checkpoint"].as_str().unwrap();
    let lines = cluster.run_json(&format!("feed --from {checkpoint} --until {third_ts}")).await;
    assert_eq!(list_changes(&lines), json!([[{"key": "d1", "value": "3"}]]));

    let time = jiff::Timestamp::from_millisecond((first_ts >> 18) as i64 - 1).unwrap();
    let line = format!("feed --prefix c --prefix d --from {time} --until {third_ts}");
    let expected = json!([[{"key": "c1", "value": "2"}], [{"key": "d1", "value": "3"}]]);
    assert_eq!(list_changes(&cluster.run_json(&line).await), expected);

    let lines = cluster.run_json(&format!("feed --from {third_ts} --until {third_ts}")).await;
    assert_eq!(list_changes(&lines), json!([]));
    cluster.run(&format!("feed --until {first_ts}")).await.assert_error(&["before its start"]);
}

#[tokio::test]
async fn per_region_feeds_report_every_region() {
    let cluster = TestCluster::start().await;
    let [first_ts, second_ts, _] = write_history(&cluster).await;
    let line = format!("feed --per-region --from {first_ts} --until {second_ts}");
    let expected = BTreeMap::from(
        [("", "b"), ("b", "c"), ("c", "d"), ("d", "")].map(|range| (range, second_ts)),
    );
    fn get_range(line: &Value) -> (&str, &str) {
        (line["start"].as_str().unwrap(), line["end"].as_str().unwrap())
    }

    let lines = cluster.run_json(&line).await;
    let parts = filter_lines(&lines, "txn");
    assert!(parts.len() == 2 && parts[0]["id"] == parts[1]["id"], "{parts:?}");
    let reports = filter_lines(&lines, "region_resolved").into_iter();
    let actual: BTreeMap<_, _> =
        reports.map(|line| (get_range(line), parse_timestamp(&line["ts"]))).collect();
    assert_eq!(actual, expected);

    let lines = cluster.run_json(&format!("{line} --compact")).await;
    assert!(filter_lines(&lines, "region_resolved").is_empty());
    let group_timestamps: BTreeMap<_, _> = (filter_lines(&lines, "group_resolved").into_iter())
        .map(|line| (line["group"].as_u64(), parse_timestamp(&line["ts"])))
        .collect();
    let actual: BTreeMap<_, _> = (filter_lines(&lines, "region").into_iter())
        .map(|line| (get_range(line), group_timestamps[&line["group"].as_u64()]))
        .collect();
    assert_eq!(actual, expected);

    // Idle regions keep advancing.
    let mut feed = RunningCommand::spawn(&mut cluster.build_command("feed --per-region"));
    feed.read_until(|line| line["type"] == "resolved").await;
    let now_ts = cluster.connect().await.get_timestamp().await.unwrap().0;
    let mut advanced_regions = std::collections::BTreeSet::new();
    feed.read_until(|line| {
        if line["type"] == "region_resolved" && parse_timestamp(&line["ts"]) > now_ts {
            advanced_regions.insert(line["region"].as_u64().unwrap());
        }
        advanced_regions.len() == REGION_COUNT
    })
    .await;
}

#[tokio::test]
async fn live_feed_survives_the_loss_of_its_store() {
    let cluster = TestCluster::start().await;
    let mut feed = RunningCommand::spawn(&mut cluster.build_command("feed --zone zone-a"));
    let first_line = feed.read_until(|line| line["type"] == "resolved").await;
    let mut resolved_ts = parse_timestamp(&first_line["ts"]);

    let before_ts = cluster.put("b1", "before").await;
    cluster.local.kill_node("store-1").await.unwrap();
    let after_ts = cluster.put("b1", "after").await;
    let mut commit_timestamps = Vec::new();
    feed.read_until(|line| {
        let is_txn = line["type"] == "txn";
        let timestamp = parse_timestamp(&line[if is_txn { "commit_ts" } else { "ts" }]);
        assert!(timestamp > resolved_ts, "{line} is not above {resolved_ts}");
        if is_txn {
            commit_timestamps.push(timestamp)
        } else {
            resolved_ts = timestamp
        }
        resolved_ts >= after_ts
    })
    .await;
    assert_eq!(commit_timestamps, [before_ts, after_ts]);
}

#[tokio::test]
async fn closed_pipe_hides_no_failure_of_a_check() {
    let cluster = TestCluster::start().await;
    let mut command = cluster.build_command("node ok-to-stop 4 5 --json");
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let status = command.stdout(writer).spawn().unwrap().wait().await.unwrap();
    assert_eq!(status.code(), Some(1));
}

#[tokio::test]
async fn closed_pipe_ends_the_feed_quietly() {
    let cluster = TestCluster::start().await;
    let mut feed = RunningCommand::spawn(&mut cluster.build_command("feed"));
    feed.read_until(|line| line["type"] == "resolved").await;
    drop(feed.lines);
    let output = Output::collect(feed.child).await;
    assert!(output.is_success && output.stderr.is_empty(), "{output:?}");
}
