//! A restore that is replaced, resumed or abandoned. A run that is not polled stands for a suspended one.

use std::pin::{Pin, pin};
use std::time::Duration;

use torpor_bulk::{PrefixOptions, Progress, RestoreOptions, restore_backup};
use torpor_client::{Client, CommitRequest, KeyRange, Mutation, Outcome, ScanOptions};
use torpor_proto::TxnId;
use torpor_proto::named_feed::RESTORE_MARKER_KEY;

use crate::bulk_support::advance_until;
use crate::harness::{TestCluster, limit_time, wait_until};

async fn list_keys(client: &Client, prefix: &str) -> Vec<String> {
    let rows = client.scan(KeyRange::from_prefix(prefix.as_bytes()), ScanOptions::default()).await;
    rows.unwrap().iter().map(|row| row.key.escape_ascii().to_string()).collect()
}

/// Writes `key` as the only interrupted prefix restore would. Its hold's name has the first bytes of its IDs.
async fn write_restored_row(client: &Client, key: &str) {
    let feeds = client.list_feeds().await.unwrap();
    let hash = feeds.iter().find_map(|it| it.name.strip_prefix("torpor-hold-prefix-")).unwrap();
    let now_ts = client.get_timestamp().await.unwrap();
    let id = u128::from_str_radix(&hash[..8], 16).unwrap() << 96 | u128::from(now_ts.0);
    let request = CommitRequest {
        mutations: vec![Mutation::Put { key: key.to_owned().into(), value: "saved".into() }],
        origin: "restore".into(),
        id: Some(TxnId(id.to_be_bytes())),
        first_try_ms: Some(now_ts.physical_ms()),
        ..CommitRequest::default()
    };
    assert!(matches!(client.commit_request(request).await.unwrap(), Outcome::Committed(_)));
}

/// Advances `run` by about one request at a time, until a feed's name begins with `prefix`.
async fn advance_until_feed_exists(mut run: Pin<&mut impl Future>, client: &Client, prefix: &str) {
    limit_time(async {
        while !client.list_feeds().await.unwrap().iter().any(|it| it.name.starts_with(prefix)) {
            assert!(futures::poll!(run.as_mut()).is_pending(), "the run ended too early");
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replaced_run_replays_no_further_transaction() {
    let (source, target) = (TestCluster::start().await, TestCluster::start_additional().await);
    let (client, directory) = (source.connect().await, source.directory.path().join("backup"));
    source.run_json("feed create billing").await;
    for index in 0..100 {
        client.put(format!("a/{index}"), "1").await.unwrap();
    }
    source.run_json(&format!("backup {}", directory.display())).await;
    let (client, progress) = (target.connect().await, [Progress::default(), Progress::default()]);
    let start_run = |index: usize| {
        Box::pin(restore_backup(&client, &directory, RestoreOptions::default(), &progress[index]))
    };
    let (mut first_run, mut second_run) = (start_run(0), start_run(1));
    advance_until(first_run.as_mut(), &progress[0], |it| {
        it.stage == "Restoring" && it.row_count > 0
    })
    .await;
    advance_until(second_run.as_mut(), &progress[1], |it| it.stage == "Restoring").await;
    let keys = list_keys(&client, "a/").await;
    assert!(format!("{:#}", first_run.await.unwrap_err()).contains("another restore"));
    assert_eq!(list_keys(&client, "a/").await, keys);
    second_run.await.unwrap();
    assert_eq!(list_keys(&client, "a/").await.len(), 100);
}

#[tokio::test(flavor = "multi_thread")]
async fn replaced_run_changes_no_feed_and_no_setting() {
    let (source, target) = (TestCluster::start().await, TestCluster::start_additional().await);
    let directory = source.directory.path().join("backup");
    source.run_json("settings --history-retention 2h").await;
    source.run_json("feed create audit --shards 128 --shard-by key").await;
    source.run_json("feed create billing").await;
    source.put("a", "1").await;
    source.run_json(&format!("backup {}", directory.display())).await;
    let (client, progress) = (target.connect().await, Progress::default());
    let mut first_run =
        pin!(restore_backup(&client, &directory, RestoreOptions::default(), &progress));
    advance_until_feed_exists(first_run.as_mut(), &client, "audit").await;
    target.run_json(&format!("restore {}", directory.display())).await;
    target.run_json("feed seek audit --to now").await;
    target.run_json("feed drop billing").await;
    let settings = target.run_json("settings --history-retention 3h").await;
    let feeds = client.list_feeds().await.unwrap();
    first_run.await.unwrap_err();
    assert_eq!(client.list_feeds().await.unwrap(), feeds);
    assert_eq!(target.run_json("settings").await, settings);
}

#[tokio::test(flavor = "multi_thread")]
async fn resumed_prefix_restore_repeats_no_deleted_row_unless_the_prefix_is_empty() {
    let cluster = TestCluster::start().await;
    let (client, directory) = (cluster.connect().await, cluster.directory.path().join("backup"));
    for key in ["a/1", "a/2", "a/3"] {
        cluster.put(key, "saved").await;
    }
    cluster.run_json(&format!("backup {}", directory.display())).await;
    for (target, deleted_count, expected) in
        [("b/", 1, ["2", "3"].as_slice()), ("c/", 2, &["1", "2", "3"])]
    {
        let prefix = Some(PrefixOptions { source: "a/".into(), target: target.into() });
        let (options, progress) =
            (RestoreOptions { prefix, ..Default::default() }, Progress::default());
        let start_run =
            || Box::pin(restore_backup(&client, &directory, options.clone(), &progress));
        advance_until(start_run().as_mut(), &progress, |it| it.stage == "Restoring").await;
        for index in 1..=2 {
            write_restored_row(&client, &format!("{target}{index}")).await;
        }
        for index in 1..=deleted_count {
            client.delete(format!("{target}{index}")).await.unwrap();
        }
        let summary = start_run().await.unwrap();
        assert!(summary.is_resumed);
        let row_count = expected.len() as u64;
        assert_eq!((summary.row_count, summary.deleted_row_count), (row_count, 3 - row_count));
        let expected = Vec::from_iter(expected.iter().map(|suffix| format!("{target}{suffix}")));
        assert_eq!(list_keys(&client, target).await, expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn prefix_restore_does_not_resume_once_its_prefix_has_been_emptied() {
    let cluster = TestCluster::start().await;
    let (client, directory) = (cluster.connect().await, cluster.directory.path().join("backup"));
    for key in ["a/1", "a/2", "a/3"] {
        cluster.put(key, "saved").await;
    }
    cluster.run_json(&format!("backup {}", directory.display())).await;
    let prefix = Some(PrefixOptions { source: "a/".into(), target: "b/".into() });
    let (options, progress) =
        (RestoreOptions { prefix, ..Default::default() }, Progress::default());
    let start_run = || Box::pin(restore_backup(&client, &directory, options.clone(), &progress));
    advance_until(start_run().as_mut(), &progress, |it| it.stage == "Restoring").await;
    for key in ["b/1", "b/2"] {
        write_restored_row(&client, key).await;
    }
    for key in ["b/2", "b/1"] {
        client.delete(key).await.unwrap();
    }
    let location = directory.display();
    cluster.run_json(&format!("restore {location} --prefix a/3 --into-prefix b/3")).await;
    let error = format!("{:#}", start_run().await.unwrap_err());
    assert!(error.contains("cannot resume") && error.contains("delete the prefix"), "{error}");
    assert!(error.contains("all its rows were deleted"), "{error}");
    client.delete("b/3").await.unwrap();
    assert_eq!(start_run().await.unwrap().row_count, 3);
    assert_eq!(list_keys(&client, "b/").await, ["b/1", "b/2", "b/3"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn hold_of_an_abandoned_restore_is_reported_pauses_no_expiry_and_ends_with_the_next() {
    let (source, target) = (TestCluster::start().await, TestCluster::start_additional().await);
    let directories = ["first", "second"].map(|name| source.directory.path().join(name));
    for directory in &directories {
        source.run_json(&format!("backup {}", directory.display())).await;
    }
    let (client, progress) = (target.connect().await, Progress::default());
    let mut first_run =
        Box::pin(restore_backup(&client, &directories[0], RestoreOptions::default(), &progress));
    advance_until_feed_exists(first_run.as_mut(), &client, "torpor-hold-restore").await;
    drop(first_run);
    wait_until("the status has the problem", async || {
        target.run_json_object("status").await["problems"]
            .to_string()
            .contains("restore_unfinished")
    })
    .await;
    client.delete(RESTORE_MARKER_KEY).await.unwrap();
    // Every store polls the feeds before this deadline.
    target.run_json("put a 1 --ttl 6s").await;
    wait_until("the key has expired", async || client.get("a").await.unwrap().is_none()).await;
    target.run_json(&format!("restore {}", directories[1].display())).await;
    assert_eq!(client.list_feeds().await.unwrap(), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn suspended_run_adds_no_row_to_the_restore_of_another_backup() {
    let (source, target) = (TestCluster::start().await, TestCluster::start_additional().await);
    let [empty, full] = ["empty", "full"].map(|name| source.directory.path().join(name));
    source.run_json(&format!("backup {}", empty.display())).await;
    source.put("a", "1").await;
    source.run_json(&format!("backup {}", full.display())).await;
    let (client, progress) = (target.connect().await, Progress::default());
    let mut first_run = pin!(restore_backup(&client, &full, RestoreOptions::default(), &progress));
    limit_time(async {
        while client.get(RESTORE_MARKER_KEY).await.unwrap().is_none() {
            assert!(futures::poll!(first_run.as_mut()).is_pending(), "the run ended too early");
        }
    })
    .await;
    client.delete(RESTORE_MARKER_KEY).await.unwrap();
    target.run_json(&format!("restore {}", empty.display())).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    first_run.await.unwrap_err();
    assert_eq!(list_keys(&client, "").await, [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_fails_if_it_cannot_release_its_hold() {
    let (source, target) = (TestCluster::start().await, TestCluster::start_additional().await);
    let directory = source.directory.path().join("backup");
    source.put("a", "1").await;
    source.run_json(&format!("backup {}", directory.display())).await;
    let (client, progress) = (target.connect().await, Progress::default());
    let run_client = client.with_timeout(Duration::from_secs(15));
    let mut run =
        pin!(restore_backup(&run_client, &directory, RestoreOptions::default(), &progress));
    let keys = [b"a", RESTORE_MARKER_KEY].map(Into::into);
    // The release takes several polls after the deletion of the marker.
    limit_time(async {
        loop {
            assert!(futures::poll!(run.as_mut()).is_pending(), "the run ended too early");
            let rows = client.get_many(&keys, Default::default()).await.unwrap().results;
            if rows[0].row.is_some() && rows[1].row.is_none() {
                break;
            }
        }
    })
    .await;
    // The answer to that commit arrives meanwhile.
    client.get_timestamp().await.unwrap();
    target.local.kill_all_nodes();
    limit_time(run).await.unwrap_err();
}
