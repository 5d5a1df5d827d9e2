//! Work that continues after its caller has given up, or after another run has replaced it.

use std::pin::pin;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use rustix::process::Signal;
use tokio::io::AsyncWriteExt;
use torpor_api::v1::{self, torpor_client::TorporClient};
use torpor_bulk::{ImportOptions, Progress, RestoreOptions, import_rows, restore_backup};
use torpor_client::{CommitRequest, CreateFeedOptions, Key, Mutation};

use crate::bulk_support::{
    Rows, advance_until, assert_rows, format_csv, generate_rows, load_rows, send_signal,
    spawn_waiting_import,
};
use crate::grpc::open_channel;
use crate::harness::{Output, RunningCommand, TEST_TIMEOUT, TestCluster, limit_time, wait_until};

/// Longer than the shortest pause that a process detects.
const PAUSE_DURATION: Duration = Duration::from_secs(1);

#[tokio::test(flavor = "multi_thread")]
async fn delete_prefix_call_keeps_what_is_written_after_its_request_ts() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let stub = TorporClient::new(open_channel(&cluster, 0).await);
    let delete_prefix = async |request_ts| {
        let request =
            v1::DeletePrefixRequest { prefix: "a/".into(), request_ts, ..Default::default() };
        stub.clone().delete_prefix(request).await?.into_inner().try_collect::<Vec<_>>().await
    };
    client.put("a/old", "1").await.unwrap();
    let request_ts = client.get_timestamp().await.unwrap().0;
    client.put("a/new", "1").await.unwrap();
    assert_eq!(delete_prefix(request_ts).await.unwrap().last().unwrap().deleted_count, 1);

    assert_rows(&client, &Rows::from([("a/new".into(), "1".into())])).await;

    for key_count in [1, 100] {
        let build_rows = |kind| {
            Rows::from_iter(
                (0..key_count).map(|index| (format!("a/{index}/{kind}").into(), "".into())),
            )
        };
        let [overwritten, recreated, mut kept] =
            ["overwritten", "recreated", "new"].map(build_rows);
        load_rows(&client, &overwritten).await;
        load_rows(&client, &recreated).await;
        let request_ts = client.get_timestamp().await.unwrap().0;
        kept.extend(recreated);
        for key in kept.keys() {
            client.delete(key.clone()).await.unwrap();
        }
        load_rows(&client, &kept).await;
        load_rows(&client, &overwritten).await;
        kept.extend(overwritten);
        let responses = delete_prefix(request_ts).await.unwrap();
        assert_eq!(responses.last().unwrap().kept_count, 3 * key_count);
        assert_rows(&client, &kept).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn suspended_prefix_delete_keeps_recreated_and_overwritten_keys() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    // The deletion reads its third page only after it has been suspended.
    let keys = Vec::from_iter((0..30_000).map(|index| Key::from(format!("a/{index:05}"))));
    load_rows(&client, &keys.iter().map(|key| (key.clone(), "old".into())).collect()).await;
    let mut key_counts = pin!(client.delete_prefix(b"a/").unwrap());
    key_counts.try_next().await.unwrap();
    client.delete("a/29998").await.unwrap();
    for key in ["a/29998", "a/29999", "a/new"].repeat(20) {
        client.put(key, "new").await.unwrap();
    }
    key_counts.try_collect::<Vec<_>>().await.unwrap();
    assert_rows(
        &client,
        &["a/29998", "a/29999", "a/new"].map(|key| (key.into(), "new".into())).into(),
    )
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_around_a_kept_one_are_deleted_in_one_transaction() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    load_rows(&client, &generate_rows(400, "old")).await;
    let request_ts = client.get_timestamp().await.unwrap().0;
    client.delete("a/00000200").await.unwrap();
    client.put("a/00000200", "recreated").await.unwrap();
    let request = v1::DeletePrefixRequest { prefix: "a/".into(), request_ts, ..Default::default() };
    let call = TorporClient::new(open_channel(&cluster, 0).await).delete_prefix(request).await;
    let responses: Vec<_> = call.unwrap().into_inner().try_collect().await.unwrap();
    assert_eq!(responses, [v1::DeletePrefixResponse { deleted_count: 99, kept_count: 1 }]);
    let until_ts = client.get_timestamp().await.unwrap();
    let lines = cluster.run_json(&format!("feed --from {request_ts} --until {until_ts}")).await;
    let last_txn = lines.iter().rfind(|line| line["type"] == "txn").unwrap();
    assert_eq!(last_txn["changes"].as_array().unwrap().len(), 99);
}

#[tokio::test(flavor = "multi_thread")]
async fn prefix_delete_completes_beside_writers_of_its_keys() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    load_rows(&client, &generate_rows(400, "v")).await;
    let writers = join_all((0..8).map(async |index| {
        loop {
            client.put(format!("a/{:08}", index % 2 * 200), "busy").await.unwrap();
        }
    }));
    let deletion = client.delete_prefix_with_counts(b"a/").unwrap().try_collect::<Vec<_>>();
    let batches = tokio::select! {
        batches = limit_time(deletion) => batches.unwrap(),
        _ = writers => unreachable!("the writers never end"),
    };
    assert_eq!(batches.iter().map(|it| it.deleted_count + it.kept_count).sum::<u64>(), 100);
    for row in cluster.run_json("scan --prefix a/").await {
        assert_eq!(row["value"], "busy");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn delayed_batch_overwrites_a_later_write_only_if_its_import_still_runs() {
    let cluster = TestCluster::start().await;
    let (client, import_client) = (cluster.connect().await, cluster.connect().await);
    for (key, is_abandoned) in [(Key::from("a"), true), (Key::from("b"), false)] {
        import_client.put(key.clone(), "old").await.unwrap();
        // The batch waits at the leader until the owner of this reservation has committed.
        let (owner, keys) = (client.get_router().create_identity(), [key.clone()].into());
        client.get_router().reserve_and_get(owner, &keys, &[], TEST_TIMEOUT).await.unwrap();
        let (input, progress) = (format_csv([(&key, &"imported".into())]), Progress::default());
        let mut import =
            Box::pin(import_rows(&import_client, input, ImportOptions::default(), &progress));
        let result = tokio::time::timeout(Duration::from_millis(100), &mut import).await;
        let import = (result.is_err() && !is_abandoned).then_some(import);
        tokio::time::sleep(Duration::from_millis(50)).await;
        let mutations = vec![Mutation::Put { key: key.clone(), value: "later".into() }];
        let request = CommitRequest { mutations, id: Some(owner.id), ..CommitRequest::default() };
        client.commit_txn(&client.prepare_txn(request).unwrap()).await.unwrap();
        if let Some(import) = import {
            assert_eq!(import.await.unwrap().written_count, 1);
        }
    }
    assert_eq!(client.get("a").await.unwrap().unwrap().value, "later");
}

#[tokio::test(flavor = "multi_thread")]
async fn suspended_import_fails_only_at_a_key_that_changed_meanwhile() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    for (line, expected_value) in [
        ("put a later", Some("later")),
        ("delete a", None),
        ("put b other", Some("imported")),
        ("put a imported", Some("imported")),
    ] {
        let child = spawn_waiting_import(&mut cluster.build_command("import -")).await;
        send_signal(&child, Signal::STOP);
        cluster.run(line).await.assert_success();
        tokio::time::sleep(PAUSE_DURATION).await;
        send_signal(&child, Signal::CONT);
        let output = Output::collect(child).await;
        assert_eq!(output.is_success, expected_value == Some("imported"), "{line}: {output:?}");
        let value = client.get("a").await.unwrap().map(|row| row.value);
        assert_eq!(value, expected_value.map(Into::into));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn suspended_import_holds_its_history_and_finds_an_overwritten_change() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let mut child = spawn_waiting_import(&mut cluster.build_command("import -")).await;
    send_signal(&child, Signal::STOP);
    let paused_ts = client.put("changed", "during").await.unwrap();
    tokio::time::sleep(PAUSE_DURATION).await;
    send_signal(&child, Signal::CONT);
    let mut write_window = async |key: &'static str| {
        let rows = format!("{key},{}\n", "v".repeat(1 << 20)).repeat(32);
        child.stdin.as_mut().unwrap().write_all(rows.as_bytes()).await.unwrap();
    };
    write_window("first").await;
    wait_until("the history is held", async || client.list_feeds().await.unwrap().len() == 1).await;
    assert!(client.list_feeds().await.unwrap()[0].shards[0].retained_ts < paused_ts);
    client.put("changed", "after").await.unwrap();
    client.put("concurrent", "after").await.unwrap();
    write_window("concurrent").await;
    let get_value = async |key| client.get(key).await.unwrap().unwrap().value;
    wait_until("the row is imported", async || get_value("concurrent").await != "after").await;
    write_window("changed").await;
    Output::collect(child).await.assert_error(&["[conflict]", "changed"]);
    assert_eq!(get_value("changed").await, "after");
    assert_eq!(client.list_feeds().await.unwrap(), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_that_is_replaced_during_its_verification_writes_nothing() {
    let (source, target) = (TestCluster::start().await, TestCluster::start_additional().await);
    let (client, directory) = (target.connect().await, source.directory.path().join("backup"));
    source.put("a", "restored").await;
    source.run_json(&format!("backup {}", directory.display())).await;
    let progress = Progress::default();
    let mut first_run =
        pin!(restore_backup(&client, &directory, RestoreOptions::default(), &progress));
    advance_until(first_run.as_mut(), &progress, |state| state.stage == "Verifying").await;
    target.run_json(&format!("restore {}", directory.display())).await;
    client.put("a", "later").await.unwrap();
    first_run.await.unwrap_err();
    assert_rows(&client, &Rows::from([("a".into(), "later".into())])).await;
    assert_eq!(client.list_feeds().await.unwrap(), []);
}

#[tokio::test]
async fn refused_consumer_fences_nobody() {
    let cluster = TestCluster::start().await;
    let past_ts = cluster.put("a", "1").await;
    cluster.run_json("feed create billing").await;
    let mut consumer = RunningCommand::spawn(&mut cluster.build_command("feed --name billing"));
    let line = consumer.read_until(|line| line["type"] == "resolved").await;
    let output = cluster.run(&format!("feed --name billing --until {past_ts}")).await;
    output.assert_error(&["before its start"]);
    cluster.run_json(&format!("feed ack billing {}", line["checkpoint"].as_str().unwrap())).await;
}

#[tokio::test]
async fn feed_is_not_created_slightly_in_the_future() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let start_ts = client.get_timestamp().await.unwrap().saturating_add(Duration::from_millis(50));
    let options = CreateFeedOptions { start_ts: Some(start_ts), ..Default::default() };
    match client.create_feed("future", options).await {
        // On a slow machine, the start has passed by now.
        Ok(_) => assert!(client.get_timestamp().await.unwrap() > start_ts),
        Err(error) => assert!(error.to_string().contains("in the future"), "{error}"),
    }
}
