//! Backups in a bucket, which the stores write and read.

use torpor_client::{Client, Key, KeyRange, ScanOptions};

use crate::bulk_support::{Rows, assert_rows, generate_rows, load_rows};
use crate::harness::{
    Output, TestCluster, acquire_cluster_slot, parse_timestamp, run_command, wait_until,
};
use crate::minio::{ACCESS_KEY, Minio, SECRET_KEY};

const URL: &str = "s3://backups/week/02";

async fn start_cluster(minio: &Minio, secret_key: &str, has_tls: bool) -> TestCluster {
    TestCluster::create("b\nc\nd\n", |options| {
        (options.environment, options.has_tls) = (minio.get_environment(secret_key), has_tls);
    })
    .await
}

fn read_node_log(cluster: &TestCluster, name: &str) -> String {
    std::fs::read_to_string(cluster.local.get_node(name).unwrap().get_log_path()).unwrap()
}

#[track_caller]
fn assert_no_credentials(text: &str) {
    assert!(!text.contains(ACCESS_KEY) && !text.contains("secret-key"), "{text}");
}

async fn read_marker(client: &Client) -> Option<torpor_client::Row> {
    client.get(&b"\xff\xfftorpor/restore"[..]).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_and_restore_outlast_a_full_bucket_failed_stores_and_a_killed_command() {
    let (_slot, minio) = (acquire_cluster_slot().await, Minio::start().await);
    let (source, target) = tokio::join!(
        start_cluster(&minio, SECRET_KEY, false),
        start_cluster(&minio, SECRET_KEY, false)
    );
    let (client, target_client) = (source.connect().await, target.connect().await);
    let mut rows = generate_rows(20_000, "old");
    // Only the chunk of the last region exceeds the quota.
    rows.insert(
        "d/random".into(),
        Vec::from_iter((0..500_000).map(|_| rand::random_range(b'a'..=b'z'))).into(),
    );
    load_rows(&client, &rows).await;
    let (backup, restore) = (format!("backup {URL}"), format!("restore {URL}"));

    minio.set_quota(200_000).await;
    source.run(&backup).await.assert_error(&["store", "chunk-", "quota", "run it again"]);
    target.run(&restore).await.assert_error(&["incomplete"]);
    minio.set_quota(1 << 40).await;
    client.put("d/later", "1").await.unwrap();
    source.local.kill_node("store-1").await.unwrap();
    let summary = source.run_json_object(&backup).await;
    assert_eq!((&summary["resumed"], &summary["rows"]), (&true.into(), &rows.len().into()));
    rows.insert("d/later".into(), "1".into());
    assert_eq!(source.run_json_object(&backup).await["rows"], 1);
    assert_eq!(client.list_feeds().await.unwrap(), []);

    let mut first_run = target.build_command(&restore).spawn().unwrap();
    while read_marker(&target_client).await.is_none() && first_run.try_wait().unwrap().is_none() {}
    ["store-1", "store-2"].iter().for_each(|name| target.local.pause_node(name).unwrap());
    _ = first_run.kill().await;
    target.local.kill_node("store-2").await.unwrap();
    target.local.resume_node("store-1").unwrap();
    // Only if this test was descheduled has the first run ended.
    if read_marker(&target_client).await.is_some() {
        assert_eq!(target.run_json_object(&restore).await["resumed"], true);
    }
    assert_rows(&target_client, &rows).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn wrong_credentials_and_damaged_objects_are_named_and_nothing_is_restored() {
    let (_slot, minio) = (acquire_cluster_slot().await, Minio::start().await);
    let (cluster, mut misconfigured) = tokio::join!(
        start_cluster(&minio, SECRET_KEY, false),
        start_cluster(&minio, "wrong-secret-key", false)
    );
    cluster.put("a", "1").await;
    let (backup, restore) = (format!("backup {URL}"), format!("restore {URL}"));
    cluster.run_json(&backup).await;
    let assert_refusal = |output: Output, fragments: &[&str]| {
        output.assert_error(fragments);
        assert_no_credentials(&output.stderr);
    };
    assert_refusal(
        misconfigured.run(&restore).await,
        &["SignatureDoesNotMatch", "AWS_SECRET_ACCESS_KEY"],
    );
    misconfigured.options.environment = minio.get_environment(SECRET_KEY);
    for line in [&restore, "backup s3://backups/other"] {
        assert_refusal(misconfigured.run(line).await, &["store ", "SignatureDoesNotMatch"]);
    }
    let mut command = cluster.build_command(&backup);
    assert_refusal(
        run_command(command.env("AWS_SECRET_ACCESS_KEY", ""), b"").await,
        &["needs credentials"],
    );
    for (line, cause) in [
        ("backup s3://absent/a", "NoSuchBucket"),
        ("restore s3://absent/a", "NoSuchBucket"),
        ("restore s3://backups/week/0", "no manifest.json"),
        ("backup s3://backups/week", "no backup manifest"),
        ("backup s3://backups/week/02 --stop", "no running change log"),
        ("backup /dev/null/a --continuous", "s3://"),
    ] {
        assert_refusal(cluster.run(line).await, &[cause]);
    }

    let [chunk] = minio.list_objects("02/chunk-").await.try_into().unwrap();
    let mut flipped = minio.read_object(&chunk).await;
    flipped[10] ^= 1;
    for (contents, cause) in [(Some(flipped), "checksum"), (None, "missing")] {
        minio.replace_object(&chunk, contents).await;
        for flags in ["--dry-run", "--prefix a --into-prefix b"] {
            assert_refusal(
                cluster.run(&format!("{restore} {flags}")).await,
                &["damaged", &chunk, cause],
            );
        }
    }
    assert_refusal(cluster.run(&backup).await, &["damaged", &chunk]);
    assert_rows(&cluster.connect().await, &Rows::from([("a".into(), "1".into())])).await;
    assert_rows(&misconfigured.connect().await, &Rows::new()).await;
    assert_no_credentials(
        &String::from_utf8(minio.read_object("week/02/manifest.json").await).unwrap(),
    );
    for name in ["store-1", "store-2", "store-3"] {
        assert_no_credentials(
            &(read_node_log(&cluster, name) + &read_node_log(&misconfigured, name)),
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn change_log_outlasts_its_writer_and_restores_every_timestamp() {
    let (_slot, minio) = (acquire_cluster_slot().await, Minio::start().await);
    let (source, target) = tokio::join!(
        start_cluster(&minio, SECRET_KEY, true),
        start_cluster(&minio, SECRET_KEY, true)
    );
    let (client, restore) = (source.connect().await, format!("restore {URL}"));
    let early_ts = source.put("a/0", "full").await;
    assert_eq!(
        source.run_json_object(&format!("backup {URL} --continuous")).await["continuous"],
        true
    );
    source.run_json("feed create billing --prefix a/").await;
    source.run_json("settings --retry-window 20m").await;
    let first_ts = source.put("a/1", "first").await;
    let attach_time = |name: &&str| {
        let log = read_node_log(&source, name);
        log.lines().rfind(|line| line.contains("writing a change log")).map(str::to_owned)
    };
    let writer = ["store-1", "store-2", "store-3"].into_iter().max_by_key(attach_time).unwrap();
    source.local.kill_node(writer).await.unwrap();
    let deletion_ts = client.delete("a/0").await.unwrap().0;
    let last_ts = source.put("a/1", "last").await;
    // No command runs meanwhile.
    let verify_last = format!("{restore} --at {last_ts} --dry-run");
    wait_until("another store continues the log", async || {
        source.run(&verify_last).await.is_success
    })
    .await;
    for timestamp in [early_ts, u64::MAX / 2] {
        target
            .run(&format!("{restore} --at {timestamp}"))
            .await
            .assert_error(&["cannot restore", "it has"]);
    }

    for (timestamp, expected) in [
        (first_ts - 1, &[("0", "full")][..]),
        (first_ts, &[("0", "full"), ("1", "first")]),
        (deletion_ts, &[("1", "first")]),
    ] {
        let prefix = format!("c/{timestamp}/");
        source
            .run_json(&format!("{restore} --at {timestamp} --prefix a/ --into-prefix {prefix}"))
            .await;
        let rows =
            client.scan(KeyRange::from_prefix(prefix.as_bytes()), ScanOptions::default()).await;
        let rows = Vec::from_iter(
            rows.unwrap().into_iter().map(|row| (row.key.slice(prefix.len()..), row.value)),
        );
        assert_eq!(
            rows,
            Vec::from_iter(expected.iter().map(|it| (Key::from(it.0), Key::from(it.1))))
        );
    }
    let summary = target.run_json_object(&format!("{restore} --at {deletion_ts}")).await;
    assert_eq!(
        (parse_timestamp(&summary["ts"]), &summary["feeds"]["billing"]),
        (deletion_ts, &"restored".into())
    );
    let target_client = target.connect().await;
    assert_rows(&target_client, &Rows::from([("a/1".into(), "first".into())])).await;
    assert_eq!(
        target_client.update_settings(Vec::new()).await.unwrap().retry_window.as_secs(),
        1200
    );
    assert_eq!(target_client.list_feeds().await.unwrap().len(), 1);

    let before_stop_ts = source.put("a/2", "1").await;
    let stop_ts =
        parse_timestamp(&source.run_json_object(&format!("backup {URL} --stop")).await["ts"]);
    assert!(stop_ts > before_stop_ts);
    assert_eq!(client.list_feeds().await.unwrap().len(), 1);
    source.put("a/3", "1").await;
    assert_eq!(source.run_json_object(&format!("backup {URL}")).await["rows"], 1);
    let segments = minio.list_objects("/0/0").await;
    for segment in [&segments[0], &segments[1]] {
        let contents = minio.read_object(segment).await;
        for damaged in
            [None, Some(contents[1..].to_vec()), Some(minio.read_object(&segments[2]).await)]
        {
            minio.replace_object(segment, damaged).await;
            source.run(&format!("{restore} --dry-run")).await.assert_error(&["damaged", segment]);
        }
        minio.replace_object(segment, Some(contents)).await;
    }
    source.run_json(&format!("{restore} --dry-run")).await;

    // A job must not report success for a backup that cannot be restored, with or without a running log.
    let contents = minio.read_object(&segments[1]).await;
    for _ in 0..2 {
        minio.replace_object(&segments[1], None).await;
        source.run(&format!("backup {URL}")).await.assert_error(&["damaged", "segments"]);
        minio.replace_object(&segments[1], Some(contents.clone())).await;
        source.run_json(&format!("backup {URL} --continuous")).await;
    }
}
