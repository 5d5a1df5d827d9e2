//! A rollback of every node to an earlier copy, which no node can witness.

use std::path::Path;

use torpor_client::{Error, FeedEvent, FeedOptions};
use torpor_local::LocalCluster;
use torpor_proto::timeline::MIN_OUTAGE_DURATION;

use crate::harness::{TestCluster, limit_time, wait_until};
use crate::named_feeds::get_checkpoint;

fn copy_directory(source: &Path, destination: &Path) {
    let mut command = std::process::Command::new("cp");
    assert!(command.arg("-a").args([source, destination]).status().unwrap().success());
}

/// Writes `key`, and returns its commit timestamp and a checkpoint that covers it.
async fn write_and_consume(cluster: &TestCluster, key: &str) -> (u64, String) {
    let commit_ts = cluster.put(key, "1").await;
    let lines =
        cluster.run_json(&format!("feed --from {} --until {commit_ts}", commit_ts - 1)).await;
    (commit_ts, get_checkpoint(&lines).to_owned())
}

#[tokio::test(flavor = "multi_thread")]
async fn backups_and_feeds_of_an_abandoned_history_are_refused_and_earlier_ones_continue() {
    let cluster = TestCluster::start().await;
    let [copy, earlier_backup, abandoned_backup] =
        ["copy", "earlier", "abandoned"].map(|name| cluster.directory.path().join(name));
    let [earlier_command, abandoned_command] =
        [earlier_backup, abandoned_backup].map(|path| format!("backup {}", path.display()));
    cluster.run_json("feed create mirror").await;
    let (_, earlier_checkpoint) = write_and_consume(&cluster, "a/kept").await;
    cluster.run_json(&earlier_command).await;
    let earlier_scan = get_checkpoint(&cluster.run_json("scan --checkpoint").await).to_owned();
    cluster.local.down().await.unwrap();
    copy_directory(cluster.local.get_directory(), &copy);
    let _second_run = LocalCluster::up(&cluster.options).await.unwrap();

    let client = cluster.connect().await;
    let diverged_ts = client.get_timestamp().await.unwrap().saturating_add(MIN_OUTAGE_DURATION);
    let has_diverged = async || client.get_timestamp().await.unwrap() > diverged_ts;
    wait_until("the history has diverged from the copy", has_diverged).await;
    let (abandoned_ts, abandoned_checkpoint) = write_and_consume(&cluster, "a/abandoned").await;
    cluster.run_json(&abandoned_command).await;
    let export_path = cluster.directory.path().join("export.jsonl");
    let export =
        cluster.run_json_object(&format!("export --output {}", export_path.display())).await;
    let export_checkpoint = export["checkpoint"].as_str().unwrap();
    let scan = cluster.run_json("scan --checkpoint").await;
    let mut live_feed = client.subscribe(FeedOptions::default()).await.unwrap();
    live_feed.read_events().await.unwrap();
    cluster.local.down().await.unwrap();
    std::fs::remove_dir_all(cluster.local.get_directory()).unwrap();
    copy_directory(&copy, cluster.local.get_directory());
    let _third_run = LocalCluster::up(&cluster.options).await.unwrap();
    let new_ts = cluster.put("a/new", "1").await;

    let cause = "abandoned history";
    cluster.run(&abandoned_command).await.assert_error(&[cause, "new directory"]);
    for line in [
        format!("feed --from {abandoned_checkpoint} --until {new_ts}"),
        format!("feed --from {export_checkpoint} --until {new_ts}"),
        format!("feed --from {} --until {new_ts}", get_checkpoint(&scan)),
        format!("feed --name mirror --from {abandoned_checkpoint} --until {new_ts}"),
        format!("feed seek mirror --to {abandoned_checkpoint}"),
        format!("feed create second --from {abandoned_checkpoint}"),
    ] {
        cluster.run(&line).await.assert_error(&["[invalid_argument]", cause]);
    }
    let error = loop {
        match limit_time(live_feed.read_events()).await {
            Ok(events) => assert!(!events.iter().any(|event| matches!(event, FeedEvent::Txn(_)))),
            Err(error) => break error,
        }
    };
    assert!(matches!(&error, Error::InvalidArgument(text) if text.contains(cause)), "{error}");

    assert_eq!(cluster.run_json_object(&earlier_command).await["rows"], 1);
    // A plain timestamp stands for a time, which can be in an outage.
    for start in [earlier_checkpoint, earlier_scan, abandoned_ts.to_string()] {
        let lines = cluster.run_json(&format!("feed --from {start} --until {new_ts}")).await;
        let keys =
            Vec::from_iter(lines.iter().filter_map(|line| line["changes"][0]["key"].as_str()));
        assert_eq!(keys, ["a/new"]);
        // The catch-up has crossed the outage, and each of its checkpoints is valid.
        for checkpoint in lines.iter().filter_map(|line| line["checkpoint"].as_str()) {
            cluster.run_json(&format!("feed seek mirror --to {checkpoint}")).await;
        }
    }
}
