//! `torpor recover`, and the gap that it leaves in feeds.

use std::cell::RefCell;
use std::collections::BTreeSet;

use futures::TryStreamExt;
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::io::AsyncReadExt;
use torpor_api::v1::RecoverRegionsRequest;
use torpor_api::v1::admin_client::AdminClient;
use torpor_client::{
    Client, FeedEvent, FeedOptions, FeedStart, Key, KeyRange, Mutation, NodeId, ScanOptions,
    Timestamp,
};

use crate::grpc::open_channel;
use crate::harness::{
    REGION_COUNT, RunningCommand, TestCluster, limit_time, parse_timestamp, wait_until,
};

const KEYS: [&str; REGION_COUNT] = ["a", "b", "c", "d"];

fn list_fields<'a>(lines: &'a [Value], kind: &str, field: &str) -> Vec<&'a Value> {
    lines.iter().filter(|line| line["type"] == kind).map(|line| &line[field]).collect()
}

fn list_txn_keys(lines: &[Value]) -> Vec<&Value> {
    list_fields(lines, "txn", "changes").into_iter().map(|changes| &changes[0]["key"]).collect()
}

/// Runs a feed that must end at a gap, and returns its lines.
async fn run_feed_to_gap(cluster: &TestCluster, line: &str) -> Vec<Value> {
    let output = cluster.run(line).await;
    assert!(!output.is_success && output.stderr.contains("[gap]"), "{output:?}");
    let lines: Vec<Value> =
        output.stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let gap = lines.last().unwrap();
    assert_eq!((&gap["type"], &gap["accepted"]), (&json!("gap"), &json!(false)));
    lines
}

/// Writes `KEYS`, and waits until `store-3` has applied them.
async fn write_keys(cluster: &TestCluster) {
    let survivor = cluster.get_node_id("store-3");
    for key in KEYS {
        cluster.put(key, "kept").await;
        cluster.run(&format!("get {key} --store {survivor}")).await.assert_success();
    }
}

/// Kills the stores, and returns the command that plans their recovery.
async fn kill_stores(cluster: &TestCluster, names: &[&str]) -> String {
    for name in names {
        cluster.local.kill_node(name).await.unwrap();
    }
    let ids = Vec::from_iter(names.iter().map(|name| cluster.get_node_id(name).to_string()));
    format!("recover --lost {}", ids.join(","))
}

async fn wait_for_plan(cluster: &TestCluster, command: &str) -> Vec<Value> {
    wait_until("the stores count as lost", async || cluster.run(command).await.is_success).await;
    cluster.run_json(command).await
}

async fn assert_store_has_keys(cluster: &TestCluster, store: u64) {
    for key in KEYS {
        let row = cluster.run_json_object(&format!("get {key} --store {store}")).await;
        assert_eq!(row["value"], "kept");
    }
}

#[tokio::test]
async fn lost_write_is_reported_and_feeds_pass_the_gap_only_by_a_rescan() {
    let mut cluster = TestCluster::start().await;
    cluster.run("feed create billing --prefix a --prefix b").await.assert_success();
    let backup_directory = cluster.directory.path().join("backup");
    let backup = format!("backup {} --keep-history 1h", backup_directory.display());
    cluster.run(&backup).await.assert_success();
    let start_ts = cluster.put("d", "start").await;
    let mut live_feed = RunningCommand::spawn(&mut cluster.build_command("feed"));
    live_feed.read_until(|line| line["type"] == "resolved").await;
    write_keys(&cluster).await;
    cluster.local.stop_node("store-3").await.unwrap();
    let lost_ts = cluster.put("a-lost", "lost").await;
    live_feed.read_until(|line| line["changes"][0]["key"] == "a-lost").await;
    let command = kill_stores(&cluster, &["store-1", "store-2"]).await;
    cluster.local.start_node("store-3").unwrap();

    let plan = wait_for_plan(&cluster, &command).await;
    assert_eq!(plan.len(), REGION_COUNT);
    assert!((start_ts..lost_ts).contains(&parse_timestamp(&plan[0]["complete_ts"])), "{plan:?}");
    let output = cluster.run(&format!("{command} --yes")).await;
    assert!(!output.is_success && output.stderr.contains("add a store"), "{output:?}");
    let new_stores = [cluster.add_store("zone-a").await, cluster.add_store("zone-b").await];
    let command = format!("{command} --yes");
    let gap = wait_for_gap(&cluster, &command).await;
    let gap_ts = parse_timestamp(&gap["to_ts"]);
    assert!(gap_ts > lost_ts);

    for store in new_stores {
        assert_store_has_keys(&cluster, store).await;
    }
    assert_eq!(cluster.run_json_object("get a-lost").await["value"], Value::Null);
    let end_ts = cluster.put("a-new", "new").await;
    let live_gap = live_feed.read_until(|line| {
        assert!(line["type"] != "resolved" || parse_timestamp(&line["ts"]) < gap_ts);
        line["type"] == "gap"
    });
    assert_eq!(live_gap.await, gap);
    assert!(!limit_time(live_feed.child.wait()).await.unwrap().success());
    run_feed_to_gap(&cluster, &format!("feed --per-region --from {start_ts}")).await;
    let lines = run_feed_to_gap(&cluster, "feed --name billing --auto-ack").await;
    assert_eq!(list_txn_keys(&lines), ["a"], "the feed ends where region `a` is complete");
    assert_eq!(lines.last().unwrap()["spans"].as_array().unwrap().len(), 2);
    run_feed_to_gap(&cluster, "feed --name billing").await;
    let output = cluster.run(&backup).await;
    output.assert_error(&["[gap]", "full backup into a new directory"]);
    assert!(!output.stderr.contains("resume") && !output.stderr.contains("accept"), "{output:?}");
    cluster.run(&format!("backup {}-new", backup_directory.display())).await.assert_success();

    let accept = format!("feed --name billing --auto-ack --accept-gap {gap_ts} --until {end_ts}");
    let lines = cluster.run(&accept).await.parse_json_lines();
    assert_eq!(list_fields(&lines, "gap", "accepted"), [true]);
    assert_eq!(list_fields(&lines, "row", "key"), ["a", "b"]);
    assert_eq!(list_txn_keys(&lines), ["b", "a-new"]);
    let resume = format!("feed --name billing --until {}", cluster.put("b-new", "new").await);
    assert_eq!(list_txn_keys(&cluster.run(&resume).await.parse_json_lines()), ["b-new"]);
}

#[tokio::test]
async fn export_that_spans_a_recovery_fails_and_a_later_one_succeeds() {
    let mut cluster = TestCluster::start().await;
    write_keys(&cluster).await;
    let read_ts = cluster.put("d", "kept").await;
    let (client, progress) = (cluster.connect().await, Default::default());
    let (output, mut input) = tokio::io::duplex(1);
    let export = torpor_bulk::export_rows(&client, output, Default::default(), &progress);
    let recover = async {
        input.read_u8().await.unwrap();
        let command = kill_stores(&cluster, &["store-1", "store-2"]).await;
        cluster.add_store("zone-a").await;
        cluster.add_store("zone-b").await;
        wait_for_plan(&cluster, &command).await;
        // The survivor's restart resets its resolved timestamps, so the gap starts below the export.
        cluster.local.kill_node("store-3").await.unwrap();
        cluster.local.start_node("store-3").unwrap();
        wait_for_plan(&cluster, &command).await;
        wait_for_gap(&cluster, &format!("{command} --yes")).await;
        input.read_to_end(&mut Vec::new()).await.unwrap();
    };
    let error = tokio::join!(export, recover).0.unwrap_err();
    assert!(matches!(error.downcast_ref(), Some(torpor_client::Error::Gap(_))), "{error:#}");
    cluster.run(&format!("export --at {read_ts}")).await.assert_success();
}

/// Repeats `command` until the new stores can take replicas, and returns the gap that it prints.
async fn wait_for_gap(cluster: &TestCluster, command: &str) -> Value {
    let mut gap = Value::Null;
    wait_until("the regions are recovered", async || {
        let output = cluster.run(&format!("{command} --json")).await;
        if output.stderr.contains("add a store") {
            return false;
        }
        gap = output.parse_json_lines().pop().unwrap();
        true
    })
    .await;
    assert_eq!(gap["spans"].as_array().unwrap().len(), REGION_COUNT);
    gap
}

#[tokio::test]
async fn recovery_survives_restarts_and_the_lost_stores_cannot_return() {
    let mut cluster = TestCluster::start().await;
    cluster.run("settings --balancing off").await.assert_success();
    let start_ts = cluster.put("d", "start").await;
    write_keys(&cluster).await;
    let survivor = cluster.get_node_id("store-3");
    cluster.run(&format!("recover --lost {survivor} --yes")).await.assert_error(&["down for"]);
    cluster.run("recover --lost 99").await.assert_error(&["99"]);
    let command = kill_stores(&cluster, &["store-1", "store-2"]).await;
    let new_store = cluster.add_store("zone-a").await;
    cluster.add_store("zone-b").await;
    wait_for_plan(&cluster, &command).await;

    let mut admin = AdminClient::new(open_channel(&cluster, 2).await);
    let lost_store_ids = ["store-1", "store-2"].map(|it| cluster.get_node_id(it) as u32).to_vec();
    let request = RecoverRegionsRequest { lost_store_ids, confirm: false, request_ts: 0 };
    let plan = admin.recover_regions(request.clone()).await.unwrap().into_inner();
    assert_eq!((plan.regions.len(), plan.gaps.len()), (REGION_COUNT, 0));
    let mut request = RecoverRegionsRequest { confirm: true, ..request };
    let status = admin.recover_regions(request.clone()).await.unwrap_err();
    assert!(status.message().contains("request_ts is required"), "{status}");
    request.request_ts = cluster.connect().await.get_timestamp().await.unwrap().0;
    let report = admin.recover_regions(request).await.unwrap().into_inner();
    assert_eq!((report.regions.len(), report.gaps.len()), (0, 1));
    assert!(cluster.run(&format!("{command} --yes")).await.assert_success().contains("No region"));

    for name in ["store-3", "placement-1", "placement-2", "placement-3"] {
        cluster.local.kill_node(name).await.unwrap();
        cluster.local.start_node(name).unwrap();
    }
    for name in ["store-1", "store-2"] {
        cluster.local.start_node(name).unwrap();
    }
    for name in ["store-1", "store-2"] {
        let node = cluster.local.get_node(name).unwrap();
        wait_until("the store has exited", async || node.read_log_tail().contains("been removed"))
            .await;
    }
    let client = cluster.connect().await;
    client.put("a-new", "new").await.unwrap();
    assert_store_has_keys(&cluster, survivor).await;
    assert_store_has_keys(&cluster, new_store).await;
    let lines = run_feed_to_gap(&cluster, &format!("feed --from {start_ts}")).await;
    assert_eq!(parse_timestamp(&lines.last().unwrap()["to_ts"]), report.gaps[0].to_ts);
}

#[tokio::test]
async fn regions_without_a_survivor_are_refused_and_no_store_is_removed() {
    let mut cluster = TestCluster::start().await;
    write_keys(&cluster).await;
    let command = kill_stores(&cluster, &["store-1", "store-2", "store-3"]).await;
    cluster.add_store("zone-a").await;
    let local = torpor_local::LocalCluster::open(cluster.local.get_directory()).unwrap();
    let command = format!("{command} --endpoints {}", local.get_endpoints().last().unwrap());
    let plan = wait_for_plan(&cluster, &command).await;
    assert_eq!(list_fields(&plan, "region", "refusal"), ["no replica survives"; REGION_COUNT]);
    let output = cluster.run(&format!("{command} --yes")).await;
    assert!(!output.is_success && output.stderr.contains("torpor restore"), "{output:?}");

    for name in ["store-1", "store-2", "store-3"] {
        cluster.local.start_node(name).unwrap();
    }
    assert_eq!(cluster.connect().await.get("a").await.unwrap().unwrap().value, "kept");
}

/// Writes new keys, alternately in one region and in two, and records each acknowledged one.
async fn write_until_dropped(
    client: &Client,
    writer: usize,
    history: &RefCell<Vec<(Key, Timestamp)>>,
) {
    for sequence in 0.. {
        let prefixes = (0..=sequence % 2).map(|offset| KEYS[(writer + offset) % REGION_COUNT]);
        let keys =
            Vec::from_iter(prefixes.map(|it| Key::from(format!("{it}/{writer}/{sequence}"))));
        let mutations =
            keys.iter().map(|key| Mutation::Put { key: key.clone(), value: "v".into() });
        if let Ok(commit_ts) = client.write(mutations.collect()).await {
            history.borrow_mut().extend(keys.into_iter().map(|key| (key, commit_ts)));
        }
    }
}

#[tokio::test]
async fn recovery_under_load_loses_nothing_outside_the_gap_and_the_feed_converges() {
    let cluster = TestCluster::start().await;
    let (client, history) = (cluster.connect().await, RefCell::new(Vec::new()));
    let start = FeedStart::After(client.get_timestamp().await.unwrap());
    let wait_for_writes = async || {
        let expected_count = history.borrow().len() + 500;
        wait_until("writes commit", async || history.borrow().len() >= expected_count).await;
    };
    let recover = async {
        wait_for_writes().await;
        let command = kill_stores(&cluster, &["store-1", "store-2"]).await;
        cluster.add_store("zone-a").await;
        cluster.add_store("zone-b").await;
        wait_for_plan(&cluster, &command).await;
        let lost = ["store-1", "store-2"].map(|name| NodeId(cluster.get_node_id(name) as u32));
        let report = client.recover_regions(&lost).await.unwrap();
        wait_for_writes().await;
        report
    };
    let writers = join_all((0..32).map(|writer| write_until_dropped(&client, writer, &history)));
    let report = tokio::select! { report = recover => report, _ = writers => unreachable!() };
    let ([gap], []) = (&report.gaps[..], &report.refused_regions[..]) else { panic!("{report:?}") };

    let end_ts = client.put("a", "end").await.unwrap();
    let options = FeedOptions { start, accepted_gaps: vec![gap.to_ts], ..FeedOptions::default() };
    let (mut feed, mut copy) = (client.subscribe(options).await.unwrap(), BTreeSet::new());
    loop {
        match limit_time(feed.try_next()).await.unwrap().unwrap() {
            FeedEvent::Txn(write) if write.commit_ts <= end_ts => {
                assert!(write.mutations.iter().all(|it| copy.insert(it.key().clone())));
            }
            FeedEvent::Gap { .. } => copy.clear(),
            FeedEvent::RescanPage(rows) => copy.extend(rows.into_iter().map(|row| row.key)),
            FeedEvent::Resolved(ts) if ts >= end_ts => break,
            _ => {}
        }
    }
    let rows = client.scan(KeyRange::default(), ScanOptions::default()).await.unwrap();
    let rows = rows.into_iter().filter(|row| row.commit_ts <= end_ts);
    assert!(rows.map(|row| row.key).eq(copy.iter().cloned()), "the copy differs from a scan");
    for (key, commit_ts) in history.take() {
        let span = gap.spans.iter().find(|span| span.range.contains(&key)).unwrap();
        let is_in_gap = span.from_ts < commit_ts && commit_ts < gap.to_ts;
        assert!(is_in_gap || copy.contains(&key), "{key:?} at {commit_ts} is lost");
    }
}
