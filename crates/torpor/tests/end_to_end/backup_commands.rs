//! Backup and restore.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::pin::pin;
use std::time::Duration;

use tokio::task::block_in_place;
use torpor_bulk::{
    BackupOptions, Progress, ProgressState, RestoreOptions, create_backup, restore_backup,
};
use torpor_client::{Client, Error, Freshness, NodeId, ReadOptions};
use torpor_local::{ClusterOptions, LocalCluster};
use torpor_proto::operator::{OperatorRequest, Setting};
use torpor_proto::placement::PlacementRequest;
use torpor_proto::timeline::BOUND_LEAD;

use crate::bulk_support::{Rows, advance_until, assert_rows, generate_rows, load_rows};
use crate::harness::{BINARY, TEST_TIMEOUT, TestCluster, limit_time, wait_until};

async fn back_up(client: &Client, directory: &Path) -> anyhow::Result<torpor_bulk::BackupSummary> {
    create_backup(client, directory, BackupOptions::default(), &Progress::default()).await
}

fn assert_private(path: &Path) {
    // A running node can delete a file after it has been listed.
    let Ok(metadata) = path.metadata() else { return };
    assert_eq!(metadata.permissions().mode() & 0o077, 0, "{}", path.display());
    for entry in std::fs::read_dir(path).into_iter().flatten() {
        assert_private(&entry.unwrap().path());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn full_and_incremental_backups_restore_into_a_cluster_of_another_size() {
    let source = TestCluster::start().await;
    let client = source.connect().await;
    let directory = source.directory.path().join("backup").display().to_string();
    let mut rows = generate_rows(20_000, "old");
    load_rows(&client, &rows).await;
    std::fs::create_dir(&directory).unwrap();
    std::fs::set_permissions(&directory, PermissionsExt::from_mode(0o755)).unwrap();
    let full = source.run_json_object(&format!("backup {directory}")).await;
    assert_private(directory.as_ref());
    assert_private(source.local.get_directory());
    assert_eq!((&full["kind"], &full["rows"]), (&"full".into(), &20_000.into()));
    assert!(full["file_bytes"].as_u64() < full["bytes"].as_u64());
    let unchanged = source.run_json_object(&format!("backup {directory}")).await;
    assert_eq!((&unchanged["kind"], &unchanged["file_bytes"]), (&"incremental".into(), &0.into()));

    let changes = generate_rows(100, "new");
    load_rows(&client, &changes).await;
    rows.extend(changes);
    client.delete(rows.pop_first().unwrap().0).await.unwrap();
    client.put(&b"\xff\x00"[..], "").await.unwrap();
    rows.insert(b"\xff\x00"[..].into(), "".into());
    assert_eq!(source.run_json_object(&format!("backup {directory}")).await["rows"], 102);
    source.run(&format!("restore {directory}")).await.assert_error(&["taken from this cluster"]);

    let mut target = TestCluster::start_additional().await;
    target.local = LocalCluster::up(&ClusterOptions {
        store_count: 4,
        memory: Some("64MB".into()),
        ..ClusterOptions::new(BINARY, target.directory.path().join("four-stores"))
    })
    .await
    .unwrap();
    assert_eq!(target.run_json_object(&format!("restore {directory}")).await["layers"], 3);
    assert_rows(&target.connect().await, &rows).await;
    target.run(&format!("restore {directory}")).await.assert_error(&["not empty"]);
    target.run(&format!("backup {directory}")).await.assert_error(&["holds a backup of cluster"]);
    let other_directory = source.directory.path().display();
    target.run(&format!("backup {other_directory}")).await.assert_error(&["no backup manifest"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_backup_is_refused_before_anything_is_written() {
    let (source, target) = (TestCluster::start().await, TestCluster::start_additional().await);
    let client = source.connect().await;
    let directory = source.directory.path().join("backup");
    for tag in ["old", "new"] {
        load_rows(&client, &generate_rows(1000, tag)).await;
        back_up(&client, &directory).await.unwrap();
    }
    let command = format!("restore {}", directory.display());
    let backup_command = format!("backup {}", directory.display());
    let paths = std::fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().path());
    for path in Vec::from_iter(paths.filter(|path| path.extension().is_some())) {
        let file_name = path.file_name().unwrap().to_str().unwrap();
        let contents = std::fs::read(&path).unwrap();
        let mut flipped = contents.clone();
        flipped[contents.len() / 2] ^= 1;
        for damaged in [&flipped[..], &contents[..contents.len() - 1]] {
            std::fs::write(&path, damaged).unwrap();
            target.run(&command).await.assert_error(&["damaged", file_name]);
            source.run(&backup_command).await.assert_error(&["damaged", file_name]);
        }
        std::fs::remove_file(&path).unwrap();
        target.run(&command).await.assert_error(&[file_name]);
        let cause = if file_name == "manifest.json" { "no backup manifest" } else { file_name };
        source.run(&backup_command).await.assert_error(&[cause]);
        std::fs::write(&path, contents).unwrap();
    }
    assert_rows(&target.connect().await, &Rows::new()).await;
    target.run(&format!("{command} --dry-run")).await.assert_success();

    std::fs::write(directory.join("manifest.json"), r#"{"format_version": 4}"#).unwrap();
    target.run(&command).await.assert_error(&["format version 4"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn interrupted_backups_are_refused_and_resume_at_their_timestamp() {
    let (source, target) = (TestCluster::start().await, TestCluster::start_additional().await);
    let client = source.connect().await;
    let directory = source.directory.path().join("backup");
    let restore_command = format!("restore {}", directory.display());
    let mut rows = generate_rows(1000, "old");
    load_rows(&client, &rows).await;

    // A directory with the name of a chunk makes the write of that chunk fail.
    let progress = Progress::default();
    let mut backup =
        Box::pin(create_backup(&client, &directory, BackupOptions::default(), &progress));
    advance_until(backup.as_mut(), &progress, |state| !state.stage.is_empty()).await;
    let error = back_up(&client, &directory).await.unwrap_err();
    assert!(error.to_string().contains("another backup"), "{error:#}");
    let obstacle = directory.join("chunk-00000001.zst");
    std::fs::create_dir(&obstacle).unwrap();
    assert!(format!("{:#}", backup.await.unwrap_err()).contains("run it again to resume"));
    target.run(&restore_command).await.assert_error(&["incomplete"]);

    // These changes fill three chunks of an incremental backup.
    let changes = Rows::from_iter(
        (0..70).map(|index| (format!("d/large/{index}").into(), vec![b'v'; 1 << 20].into())),
    );
    load_rows(&client, &changes).await;
    std::fs::remove_dir(&obstacle).unwrap();
    let full = back_up(&client, &directory).await.unwrap();
    assert_eq!((full.is_resumed, full.row_count), (true, 1000));

    let file_names = std::fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().file_name());
    let chunk_count = file_names.filter(|name| name.to_str().unwrap().ends_with(".zst")).count();
    let obstacle = directory.join(format!("chunk-{:08}.zst", chunk_count + 1));
    std::fs::create_dir(&obstacle).unwrap();
    let copied_bound_ts = client.get_timestamp().await.unwrap().saturating_add(BOUND_LEAD);
    back_up(&client, &directory).await.unwrap_err();
    // A cluster that is rolled back to a copy from before the layer's reads refuses this bound.
    let manifest: serde_json::Value =
        serde_json::from_slice(&std::fs::read(directory.join("manifest.json")).unwrap()).unwrap();
    let bound_ts = manifest["backup"]["layers"][1]["bound_ts"].as_str().unwrap();
    assert!(bound_ts.parse::<u64>().unwrap() > copied_bound_ts.0, "the bound is {bound_ts}");
    let until_flag = format!("--until {}", full.timestamp);
    target.run(&restore_command).await.assert_error(&["incomplete", &until_flag]);
    let verification =
        target.run_json_object(&format!("{restore_command} {until_flag} --dry-run")).await;
    assert_eq!(verification["rows"], 1000);

    client.put("a/too-late", "").await.unwrap();
    std::fs::remove_dir(&obstacle).unwrap();
    let incremental = back_up(&client, &directory).await.unwrap();
    assert_eq!((incremental.is_resumed, incremental.row_count), (true, 70));
    target.run(&restore_command).await.assert_success();
    rows.extend(changes);
    assert_rows(&target.connect().await, &rows).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_and_restore_survive_killed_stores_and_a_restore_resumes() {
    let (mut source, target) = (TestCluster::start().await, TestCluster::start_additional().await);
    let (client, target_client) = (source.connect().await, target.connect().await);
    let directory = source.directory.path().join("backup");
    load_rows(&client, &generate_rows(60_000, "old")).await;
    let rows = generate_rows(80_000, "new");

    let progress = Progress::default();
    let mut full = pin!(create_backup(&client, &directory, BackupOptions::default(), &progress));
    advance_until(full.as_mut(), &progress, |state| state.row_count > 0).await;
    source.local.kill_node("store-1").await.unwrap();
    load_rows(&client, &rows).await;
    assert_eq!(full.await.unwrap().row_count, 60_000);

    source.local.start_node("store-1").unwrap();
    let progress = Progress::default();
    let mut incremental =
        pin!(create_backup(&client, &directory, BackupOptions::default(), &progress));
    advance_until(incremental.as_mut(), &progress, |state| !state.stage.is_empty()).await;
    source.local.kill_node("store-2").await.unwrap();
    assert_eq!(incremental.await.unwrap().row_count, 80_000);

    let progress = Progress::default();
    let start_restore =
        || restore_backup(&target_client, &directory, RestoreOptions::default(), &progress);
    let mut restore = Box::pin(start_restore());
    advance_until(restore.as_mut(), &progress, |state| {
        state.stage == "Restoring" && state.row_count > 0
    })
    .await;
    target.local.kill_node("store-3").await.unwrap();
    advance_until(restore.as_mut(), &progress, |state| state.row_count > 60_000).await;
    drop(restore);
    let other_directory = target.directory.path().join("backup");
    let error = back_up(&target_client, &other_directory).await.unwrap_err();
    assert!(error.to_string().contains("restore into this cluster is incomplete"), "{error:#}");

    assert!(start_restore().await.unwrap().is_resumed);
    assert!(progress.get_state().row_count < 140_000, "the snapshot was restored twice");
    assert_rows(&target_client, &rows).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_resumes_at_its_first_unwritten_chunk() {
    let (source, target) = (TestCluster::start().await, TestCluster::start_additional().await);
    let (client, target_client) = (source.connect().await, target.connect().await);
    let directory = source.directory.path().join("backup");
    // Each row is a layer of one chunk, so no later chunk covers for a skipped one.
    let rows = generate_rows(3, "value");
    for (key, value) in &rows {
        client.put(key.clone(), value.clone()).await.unwrap();
        back_up(&client, &directory).await.unwrap();
    }
    let progress = Progress::default();
    let start_restore =
        || restore_backup(&target_client, &directory, RestoreOptions::default(), &progress);
    let mut restore = pin!(start_restore());
    advance_until(restore.as_mut(), &progress, |state| state.stage == "Restoring").await;
    let (path, moved_path) = (directory.join("chunk-00000001.zst"), directory.join("moved"));
    std::fs::rename(&path, &moved_path).unwrap();
    restore.await.unwrap_err();
    for (index, key) in rows.keys().enumerate() {
        assert_eq!(target_client.get(key.clone()).await.unwrap().is_some(), index == 0);
    }

    std::fs::rename(&moved_path, &path).unwrap();
    assert!(start_restore().await.unwrap().is_resumed);
    assert_rows(&target_client, &rows).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_starts_over_after_foreign_deletes_and_keeps_foreign_rows() {
    let (source, target) = (TestCluster::start().await, TestCluster::start_additional().await);
    let (client, target_client) = (source.connect().await, target.connect().await);
    let directory = source.directory.path().join("backup");
    let mut rows = generate_rows(1000, "old");
    load_rows(&client, &rows).await;
    back_up(&client, &directory).await.unwrap();
    client.put("d/new", "1").await.unwrap();
    rows.insert("d/new".into(), "1".into());
    back_up(&client, &directory).await.unwrap();
    let restore_command = format!("restore {}", directory.display());

    // The second layer starts only after the marker has counted every chunk of the first.
    let restore_around = async |line| {
        let progress = Progress::default();
        let mut restore =
            pin!(restore_backup(&target_client, &directory, RestoreOptions::default(), &progress));
        advance_until(restore.as_mut(), &progress, |state| {
            state.stage == "Restoring" && state.row_count > 1000
        })
        .await;
        target.run(line).await.assert_success();
    };
    restore_around("put a/00000000 foreign").await;
    target.run(&restore_command).await.assert_error(&["another writer", "not empty"]);
    assert_eq!(target_client.get("a/00000000").await.unwrap().unwrap().value, "foreign");
    for prefix in ["a", "b", "c", "d"] {
        target.run(&format!("delete --prefix {prefix} --yes")).await.assert_success();
    }

    let progress = Progress::default();
    let mut restore =
        pin!(restore_backup(&target_client, &directory, RestoreOptions::default(), &progress));
    advance_until(restore.as_mut(), &progress, |state| state.stage == "Restoring").await;
    target_client.delete("b/00000001").await.unwrap();
    let error = restore.await.unwrap_err();
    assert!(format!("{error:#}").contains("\"b/00000001\" during the restore"), "{error:#}");

    restore_around("delete --prefix a --yes").await;
    target.run(&restore_command).await.assert_success();
    assert_rows(&target_client, &rows).await;
    assert_eq!(target_client.list_feeds().await.unwrap(), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_undoes_a_delete_with_its_origin_and_a_replaced_run_overwrites_nothing() {
    let (source, target) = (TestCluster::start().await, TestCluster::start_additional().await);
    let (client, target_client) = (source.connect().await, target.connect().await);
    let directory = source.directory.path().join("backup");
    for key in ["deleted", "changed"] {
        client.put(key, "restored").await.unwrap();
        back_up(&client, &directory).await.unwrap();
    }

    // The tasks of the first run are suspended whenever this runtime is not driven.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let progress = Progress::default();
    let mut first_run =
        pin!(restore_backup(&target_client, &directory, RestoreOptions::default(), &progress));
    let start_second_chunk = async {
        let has_first_row =
            |state: ProgressState| state.stage == "Restoring" && state.row_count == 1;
        advance_until(first_run.as_mut(), &progress, has_first_row).await;
        // One task reads the feed throughout.
        let has_task = || runtime.metrics().num_alive_tasks() > 1;
        wait_until("the first chunk's task has ended", async || !has_task()).await;
        advance_until(first_run.as_mut(), &progress, |_| has_task()).await;
    };
    block_in_place(|| runtime.block_on(start_second_chunk));
    target.run("delete deleted --origin restore").await.assert_success();
    target.run(&format!("restore {}", directory.display())).await.assert_success();
    target_client.put("changed", "later").await.unwrap();
    let result = block_in_place(move || runtime.block_on(limit_time(first_run)));

    let expected = [("changed".into(), "later".into()), ("deleted".into(), "restored".into())];
    assert_rows(&target_client, &Rows::from(expected)).await;
    assert!(format!("{result:?}").contains("another restore"), "{result:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn held_history_outlasts_the_retention_and_collected_history_fails_loudly() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let [unheld, held] =
        ["unheld", "held"].map(|name| cluster.directory.path().join(name).display().to_string());
    load_rows(&client, &generate_rows(100, "old")).await;
    cluster.run_json_object(&format!("backup {unheld}")).await;
    assert_eq!(client.list_feeds().await.unwrap(), []);
    let old_ts = client.put("a/x", "1").await.unwrap();
    client.put("a/x", "2").await.unwrap();
    cluster.run_json_object(&format!("backup {held} --keep-history 2days")).await;
    client.put("a/x", "3").await.unwrap();

    let retention = Setting::HistoryRetention(Duration::from_secs(10));
    let request = PlacementRequest::Operate(OperatorRequest::UpdateSettings(vec![retention]));
    client.get_router().call_placement(request, TEST_TIMEOUT).await.unwrap();
    for store in cluster.local.get_nodes().iter().filter(|node| node.name.starts_with("store")) {
        let options =
            ReadOptions { freshness: Freshness::At(old_ts), store: Some(NodeId(store.id)) };
        let is_collected =
            async || matches!(client.get_with("a/x", options).await, Err(Error::TooOld(_)));
        wait_until("the unheld history is collected", is_collected).await;
    }
    cluster.run(&format!("backup {unheld}")).await.assert_error(&["[too_old]", "new directory"]);
    cluster.run(&format!("export --at {old_ts}")).await.assert_error(&["[too_old]"]);
    assert_eq!(cluster.run_json_object(&format!("restore {unheld} --dry-run")).await["rows"], 100);

    let [feed] = client.list_feeds().await.unwrap().try_into().unwrap();
    assert!(feed.definition.max_hold >= Some(Duration::from_secs(48 * 3600)));
    assert_eq!(cluster.run_json_object(&format!("backup {held}")).await["rows"], 1);
    assert_eq!(client.list_feeds().await.unwrap(), [feed]);
    cluster.run_json_object(&format!("backup {held} --keep-history 0s")).await;
    assert_eq!(client.list_feeds().await.unwrap(), []);
}
