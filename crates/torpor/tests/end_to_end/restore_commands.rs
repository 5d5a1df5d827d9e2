//! Restores of tables, of named feeds, and of one prefix into a running cluster.

use std::pin::pin;
use std::time::Duration;

use serde_json::{Value, json};
use torpor_bulk::{FeedOutcome, PrefixOptions, Progress, RestoreOptions, restore_backup};
use torpor_client::{Client, CreateFeedOptions, FeedDefinition, KeyRange, Mutation, ScanOptions};

use crate::bulk_support::{advance_until, assert_rows, generate_rows, load_rows};
use crate::harness::{TestCluster, wait_until};
use crate::monitoring::fetch_metric;

/// Returns the transactions up to the present, without their IDs and timestamps, and the last checkpoint.
async fn consume_feed(cluster: &TestCluster, flags: &str) -> (Vec<Value>, String) {
    let now_ts = cluster.connect().await.get_timestamp().await.unwrap();
    let lines = cluster.run_json(&format!("feed {flags} --old-values --until {now_ts}")).await;
    let txns = lines
        .iter()
        .filter(|line| line["type"] == "txn")
        .map(|it| json!([it["origin"], it["changes"]]));
    (txns.collect(), lines.last().unwrap()["checkpoint"].as_str().unwrap().into())
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_feeds_continue_old_checkpoints_exactly_also_after_an_interrupted_restore() {
    let (source, target) = (TestCluster::start().await, TestCluster::start_additional().await);
    let client = source.connect().await.with_origin("shop");
    let directory = source.directory.path().join("backup");
    let write_charges = async |indexes: std::ops::Range<u32>| {
        for index in indexes {
            let put =
                |key: String| Mutation::Put { key: key.into(), value: index.to_string().into() };
            let delete = Mutation::Delete { key: format!("c/{}", index % 3 + 1).into() };
            client
                .write(vec![put(format!("a/{index}")), put(format!("c/{}", index % 3)), delete])
                .await
                .unwrap();
        }
    };
    source.run_json("feed create billing").await;
    source.run_json("feed create audit --prefix c/ --shards 2 --shard-by transaction").await;
    write_charges(0..5).await;
    let (_, early_checkpoint) = consume_feed(&source, "--name billing").await;
    write_charges(5..10).await;
    consume_feed(&source, "--name billing --auto-ack").await;
    consume_feed(&source, "--name audit --shard 1 --auto-ack").await;
    write_charges(10..15).await;
    let (_, checkpoint) = consume_feed(&source, "--name billing").await;
    write_charges(15..30).await;
    source.run_json(&format!("backup {}", directory.display())).await;
    let consumers = [
        "--name billing".to_owned(),
        format!("--name billing --from {checkpoint}"),
        "--name audit --shard 0".to_owned(),
        "--name audit --shard 1".to_owned(),
    ];
    let mut expected = Vec::new();
    for flags in &consumers {
        expected.push(consume_feed(&source, flags).await.0);
    }
    assert_eq!([expected[0].len(), expected[1].len()], [20, 15]);
    write_charges(30..31).await;
    let (_, late_checkpoint) = consume_feed(&source, "--name billing").await;

    let (target_client, progress) = (target.connect().await, Progress::default());
    let mut first_run =
        pin!(restore_backup(&target_client, &directory, RestoreOptions::default(), &progress));
    advance_until(first_run.as_mut(), &progress, |state| {
        state.stage == "Restoring" && state.row_count > 36
    })
    .await;
    let summary = target.run_json_object(&format!("restore {}", directory.display())).await;
    assert_eq!(summary["feeds"], json!({"audit": "restored", "billing": "restored"}));
    first_run.await.unwrap_err();
    for (flags, expected) in consumers.iter().zip(expected) {
        assert_eq!(consume_feed(&target, flags).await.0, expected, "feed {flags}");
    }
    for (checkpoint, cause) in
        [(&late_checkpoint, "above the restored"), (&early_checkpoint, "below the acknowledged")]
    {
        target
            .run(&format!("feed --name billing --from {checkpoint}"))
            .await
            .assert_error(&[cause]);
    }
    target.run(&format!("feed --from {checkpoint}")).await.assert_error(&["only named feeds"]);
    target.run_json("feed create billing --if-not-exists").await;
    target.run_json(&format!("feed seek billing --to {checkpoint}")).await;
    assert_eq!(consume_feed(&target, "--name billing").await.0.len(), 15);
}

#[tokio::test(flavor = "multi_thread")]
async fn prefix_restore_writes_each_final_row_once_resumes_and_overwrites_nothing() {
    let cluster = TestCluster::start().await;
    let (client, directory) = (cluster.connect().await, cluster.directory.path().join("backup"));
    let mut rows = generate_rows(8000, "old");
    load_rows(&client, &rows).await;
    let backup = format!("backup {}", directory.display());
    cluster.run_json(&backup).await;
    client.delete("b/00000001").await.unwrap();
    rows.remove(&b"b/00000001"[..]);
    for key in ["b/", "b/00000005", "b/00000006", "b/z", "c/z"] {
        client.put(key, "overwritten").await.unwrap();
        client.put(key, "new").await.unwrap();
        rows.insert(key.into(), "new".into());
    }
    let good_ts = client.get_timestamp().await.unwrap();
    cluster.put("b/00000005", "bad").await;
    cluster.run_json(&backup).await;
    let restore = format!("restore {} --at {good_ts} --prefix b/", directory.display());
    cluster.run(&restore).await.assert_error(&["not empty", "\"b/\""]);
    cluster.run_json("delete --prefix b/ --yes").await;
    let start_ts = client.get_timestamp().await.unwrap();

    let prefix = Some(PrefixOptions { source: "b/".into(), target: "b/".into() });
    let (options, progress) = (
        RestoreOptions { at_ts: Some(good_ts), prefix, ..Default::default() },
        Progress::default(),
    );
    let mut first_run = pin!(restore_backup(&client, &directory, options, &progress));
    advance_until(first_run.as_mut(), &progress, |state| state.stage == "Restoring").await;
    cluster.put("b/00000009", "foreign").await;
    assert!(format!("{:#}", first_run.await.unwrap_err()).contains("\"b/00000009\""));
    let stored = client.scan(KeyRange::from_prefix(b"b/"), ScanOptions::default()).await.unwrap();
    assert!(stored.len() == 1 && stored[0].value == "foreign", "{stored:?}");
    // As if the first run had written this row.
    client.put("b/00000009", rows[&b"b/00000009"[..]].clone()).await.unwrap();
    let summary = cluster.run_json_object(&restore).await;
    assert_eq!((&summary["resumed"], &summary["rows"]), (&true.into(), &2002.into()));
    assert_rows(&client, &rows).await;
    let (txns, _) = consume_feed(&cluster, &format!("--from {start_ts}")).await;
    let restored_txns = txns.iter().filter(|txn| txn[0] == "restore");
    assert_eq!(restored_txns.map(|txn| txn[1].as_array().unwrap().len()).sum::<usize>(), 2001);
    cluster.run(&restore).await.assert_error(&["not empty"]);
    assert_eq!(client.list_feeds().await.unwrap(), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn overdue_keys_expire_only_after_the_restore_and_its_feeds_deliver_that() {
    let (source, target) = (TestCluster::start().await, TestCluster::start_additional().await);
    let (client, directory) = (source.connect().await, source.directory.path().join("backup"));
    source.run_json("put a 1 --ttl 2s").await;
    let moment_ts = client.get_timestamp().await.unwrap();
    let is_unexpired = client.get("a").await.unwrap().is_some();
    source.run_json(&format!("feed create billing --from {moment_ts}")).await;
    let created_ts = client.get_timestamp().await.unwrap();
    source.run_json(&format!("backup {}", directory.display())).await;
    wait_until("the key has expired", async || client.get("a").await.unwrap().is_none()).await;

    target.run_json(&format!("restore {} --at {created_ts}", directory.display())).await;
    let client = target.connect().await;
    wait_until("the key has expired again", async || client.get("a").await.unwrap().is_none())
        .await;
    let (txns, _) = consume_feed(&target, "--name billing").await;
    let old_values = Vec::from_iter(txns.iter().map(|txn| &txn[1][0]["old_value"]));
    assert!(old_values == ["1"] || !is_unexpired, "{txns:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_that_outlasts_the_max_hold_of_a_feed_omits_only_that_feed() {
    let (source, target) = (TestCluster::start().await, TestCluster::start_additional().await);
    let (client, directory) = (target.connect().await, source.directory.path().join("backup"));
    let backup = format!("backup {}", directory.display());
    source.run_json(&backup).await;
    source.run_json("feed create billing").await;
    source.run_json("feed create brief --max-hold 3s").await;
    source.put("a", "1").await;
    source.run_json(&backup).await;
    let progress = Progress::default();
    let mut restore =
        pin!(restore_backup(&client, &directory, RestoreOptions::default(), &progress));
    advance_until(restore.as_mut(), &progress, |state| {
        state.stage == "Restoring" && state.row_count > 0
    })
    .await;
    let definition =
        FeedDefinition { max_hold: Some(Duration::from_secs(3)), ..Default::default() };
    let start_ts = Some(client.get_timestamp().await.unwrap());
    let options = CreateFeedOptions { definition, start_ts, allows_existing: false };
    wait_until("the replay is older than max_hold", async || {
        client.create_feed("probe", options.clone()).await.is_err()
            || client.drop_feed("probe").await.is_err()
    })
    .await;
    let expected =
        [("billing".into(), FeedOutcome::Restored), ("brief".into(), FeedOutcome::Omitted)];
    assert_eq!(restore.await.unwrap().feeds, expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_commits_tables_that_survive_a_crash_of_every_store_and_reach_feeds_as_transactions()
 {
    let (source, mut target) = (TestCluster::start().await, TestCluster::start_additional().await);
    let (client, directory) = (source.connect().await, source.directory.path().join("backup"));
    let mut rows = generate_rows(40_000, "old");
    load_rows(&client, &rows).await;
    source.run_json("put b/00000002 expiring --ttl 1day").await;
    rows.insert("b/00000002".into(), "expiring".into());
    source.run_json(&format!("backup {}", directory.display())).await;
    let start_ts = target.connect().await.get_timestamp().await.unwrap();
    target.run_json(&format!("restore {}", directory.display())).await;
    let (names, mut table_count) = (["store-1", "store-2", "store-3"], 0.0);
    for name in names {
        table_count += fetch_metric(&target, name, "torpor_table_commits_total").await;
        target.local.kill_node(name).await.unwrap();
    }
    assert!(table_count >= 4.0, "{table_count} tables");
    names.into_iter().for_each(|name| target.local.start_node(name).unwrap());

    let target_client = target.connect().await;
    assert_rows(&target_client, &rows).await;
    target.run("verify").await.assert_success();
    let get_deadline =
        async |client: &Client| client.get("b/00000002").await.unwrap()?.expires_at_ms;
    assert_eq!(get_deadline(&target_client).await.unwrap(), get_deadline(&client).await.unwrap());
    let (txns, _) = consume_feed(&target, &format!("--prefix b/ --from {start_ts}")).await;
    let sizes = Vec::from_iter(txns.iter().map(|txn| txn[1].as_array().unwrap().len()));
    assert!(txns.iter().all(|txn| txn[0] == "restore") && sizes.iter().all(|size| *size <= 1000));
    assert_eq!(sizes.iter().sum::<usize>(), 10_001);
}
