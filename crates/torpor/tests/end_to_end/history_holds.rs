//! The history that backups, exports and restores hold, across failures and signals.

use std::path::Path;
use std::pin::pin;
use std::time::{Duration, UNIX_EPOCH};

use rustix::process::Signal;
use torpor_bulk::{BackupOptions, Progress, RestoreOptions, create_backup, restore_backup};

use crate::bulk_support::{
    advance_until, collect_current_history, generate_rows, load_rows, send_signal,
};
use crate::harness::{RunningCommand, TestCluster, limit_time};

fn copy_backup(original: &Path, copy: &Path) {
    std::fs::create_dir(copy).unwrap();
    for entry in std::fs::read_dir(original).unwrap().map(Result::unwrap) {
        std::fs::copy(entry.path(), copy.join(entry.file_name())).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_successful_backup_with_keep_history_changes_the_hold_of_its_directory() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let [original, copy] = ["original", "copy"].map(|name| cluster.directory.path().join(name));
    let back_up_original =
        async |flags| cluster.run(&format!("backup {} {flags}", original.display())).await;
    cluster.put("a", "1").await;
    back_up_original("--keep-history 30m").await.assert_success();
    let [hold] = client.list_feeds().await.unwrap().try_into().unwrap();
    assert!(hold.definition.max_hold < Some(Duration::from_secs(3600)));

    copy_backup(&original, &copy);
    for (duration, expected_count) in [("2days", 2), ("0s", 1)] {
        cluster.run_json(&format!("backup {} --keep-history {duration}", copy.display())).await;
        let feeds = client.list_feeds().await.unwrap();
        assert!(feeds.len() == expected_count && feeds.contains(&hold), "{feeds:?}");
    }
    back_up_original("").await.assert_success();
    std::fs::write(original.join("chunk-00000000.zst"), "damaged").unwrap();
    back_up_original("--keep-history 30m").await.assert_error(&["damaged"]);
    assert_eq!(client.list_feeds().await.unwrap(), [hold]);
}

#[tokio::test(flavor = "multi_thread")]
async fn interrupted_export_releases_its_history() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    // The export blocks on its full pipe.
    load_rows(&client, &generate_rows(20_000, "v")).await;
    for signal in [Signal::INT, Signal::TERM] {
        let mut export = RunningCommand::spawn(&mut cluster.build_command("export"));
        export.read_until(|_| true).await;
        assert_eq!(client.list_feeds().await.unwrap().len(), 1);
        send_signal(&export.child, signal);
        assert_eq!(limit_time(export.child.wait()).await.unwrap().code(), Some(1));
        assert_eq!(client.list_feeds().await.unwrap(), []);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_holds_the_history_of_its_marker_after_a_slow_verification() {
    let (source, target) = (TestCluster::start().await, TestCluster::start_additional().await);
    let (client, directory) = (target.connect().await, source.directory.path().join("backup"));
    source.put("a", "restored").await;
    source.run_json(&format!("backup {}", directory.display())).await;
    for is_first_run in [true, false] {
        let progress = Progress::default();
        let mut restore =
            pin!(restore_backup(&client, &directory, RestoreOptions::default(), &progress));
        if is_first_run {
            advance_until(restore.as_mut(), &progress, |state| state.stage == "Verifying").await;
            collect_current_history(&client).await;
        }
        advance_until(restore.as_mut(), &progress, |state| state.stage == "Restoring").await;
        let [hold] = client.list_feeds().await.unwrap().try_into().unwrap();
        let marker = client.get(&b"\xff\xfftorpor/restore"[..]).await.unwrap().unwrap();
        let marker: serde_json::Value = serde_json::from_slice(&marker.value).unwrap();
        assert!(hold.shards[0].retained_ts.0 <= marker["checked_ts"].as_u64().unwrap());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn hold_of_an_earlier_release_is_ended_by_its_directory_and_not_by_a_copy() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let [original, copy] = ["original", "copy"].map(|name| cluster.directory.path().join(name));
    cluster.run_json(&format!("backup {}", original.display())).await;
    let manifest = std::fs::read(original.join("manifest.json")).unwrap();
    let manifest: serde_json::Value = serde_json::from_slice(&manifest).unwrap();
    let name = format!("torpor-hold-backup-{}-0", manifest["backup"]["id"].as_str().unwrap());
    let created_ms =
        client.create_feed(&name, Default::default()).await.unwrap().created_ts.physical_ms();
    // A new cluster's timestamps can be ahead of the clock, and the file system's are behind it.
    let copy_time = Duration::from_millis(created_ms + 100);
    tokio::time::sleep(copy_time.saturating_sub(UNIX_EPOCH.elapsed().unwrap())).await;
    copy_backup(&original, &copy);
    for (directory, lease, is_kept) in [(copy, "1h", true), (original, "0s", false)] {
        cluster.run_json(&format!("backup {} --keep-history {lease}", directory.display())).await;
        let feeds = client.list_feeds().await.unwrap();
        assert_eq!(feeds.iter().any(|feed| feed.name == name), is_kept);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_that_was_interrupted_after_its_last_commit_can_be_repeated() {
    let (source, target) = (TestCluster::start().await, TestCluster::start_additional().await);
    let (client, directory) = (target.connect().await, source.directory.path().join("backup"));
    source.put("a", "restored").await;
    source.run_json(&format!("backup {}", directory.display())).await;
    let (restore_client, progress) = (target.connect().await, Progress::default());
    let mut restore =
        Box::pin(restore_backup(&restore_client, &directory, RestoreOptions::default(), &progress));
    // The release of the hold takes several polls after the last commit.
    let keys = [&b"a"[..], b"\xff\xfftorpor/restore"].map(Into::into);
    loop {
        assert!(futures::poll!(&mut restore).is_pending());
        let rows = client.get_many(&keys, Default::default()).await.unwrap().results;
        if rows[0].row.is_some() && rows[1].row.is_none() {
            break;
        }
    }
    drop(restore);
    let command = format!("restore {}", directory.display());
    target.run(&command).await.assert_success();
    target.run(&command).await.assert_error(&["not empty"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn interrupted_full_backup_holds_its_snapshot_for_keep_history() {
    let cluster = TestCluster::start().await;
    let (client, directory) = (cluster.connect().await, cluster.directory.path().join("backup"));
    let (keep_history, progress) = (Some(Duration::from_secs(48 * 3600)), Progress::default());
    let backup = pin!(create_backup(
        &client,
        &directory,
        BackupOptions { keep_history, ..Default::default() },
        &progress
    ));
    advance_until(backup, &progress, |state| state.stage == "Backing up").await;
    assert!(client.list_feeds().await.unwrap()[0].definition.max_hold >= keep_history);
}

#[tokio::test(flavor = "multi_thread")]
async fn backups_into_many_copies_keep_the_hold_of_the_original() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let original = cluster.directory.path().join("original");
    cluster.run_json(&format!("backup {} --keep-history 2days", original.display())).await;
    let [hold] = client.list_feeds().await.unwrap().try_into().unwrap();
    for index in 1..=8 {
        let copy = cluster.directory.path().join(format!("copy-{index}"));
        copy_backup(&original, &copy);
        cluster.run_json(&format!("backup {} --keep-history 2days", copy.display())).await;
        let feeds = client.list_feeds().await.unwrap();
        assert!(feeds.contains(&hold), "copy {index} has ended the original's hold");
    }
    // Further copies share a hold, unless they need a longer one.
    for (index, (day_count, expected_count)) in
        [(2, 9), (1, 9), (4, 10), (4, 10)].into_iter().enumerate()
    {
        let copy = cluster.directory.path().join(format!("shared-{index}"));
        copy_backup(&original, &copy);
        let lease = Duration::from_secs(day_count * 24 * 3600);
        let options = BackupOptions { keep_history: Some(lease), ..Default::default() };
        let summary = create_backup(&client, &copy, options, &Progress::default()).await.unwrap();
        let feeds = client.list_feeds().await.unwrap();
        assert_eq!(feeds.len(), expected_count);
        let newest = feeds.iter().max_by_key(|feed| feed.created_ts).unwrap();
        let held_ts = newest.shards[0].retained_ts;
        let expiry_ts = held_ts.saturating_add(newest.definition.max_hold.unwrap());
        assert!(
            held_ts <= summary.timestamp && summary.timestamp.saturating_add(lease) <= expiry_ts
        );
    }
}
