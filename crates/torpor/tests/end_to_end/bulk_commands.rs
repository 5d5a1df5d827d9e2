//! Import, export and `delete --prefix`.

use std::collections::BTreeSet;
use std::pin::pin;

use futures::TryStreamExt;
use tokio::io::AsyncReadExt;
use torpor_api::v1::{self, torpor_client::TorporClient};
use torpor_bulk::{ExportOptions, Format, ImportOptions, Progress, export_rows, import_rows};
use torpor_client::{FeedEvent, FeedOptions, Key, Value};

use crate::bulk_support::{Rows, advance_until, assert_rows, format_csv, generate_rows, load_rows};
use crate::grpc::open_channel;
use crate::harness::{TestCluster, limit_time, run_command};

#[tokio::test(flavor = "multi_thread")]
async fn binary_rows_survive_export_and_import_in_both_formats() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let mut rows =
        Rows::from_iter((0..=u8::MAX).map(|byte| (vec![b'b', byte].into(), vec![byte; 3].into())));
    rows.insert("b/empty".into(), Value::new());
    rows.insert("b/large".into(), vec![1; 1 << 20].into());
    for (key, value) in &rows {
        client.put(key.clone(), value.clone()).await.unwrap();
    }
    for file_name in ["rows.csv", "rows.jsonl"] {
        let path = cluster.directory.path().join(file_name).display().to_string();
        assert_eq!(cluster.run_json_object(&format!("export --output {path}")).await["rows"], 258);
        assert_eq!(cluster.run_json_object("delete --prefix b --yes").await["deleted"], 258);
        assert_rows(&client, &Rows::new()).await;
        assert_eq!(cluster.run_json_object(&format!("import {path}")).await["written"], 258);
        assert_rows(&client, &rows).await;
    }
    let output = cluster.run("export --format csv --prefix b/e").await;
    assert_eq!(output.assert_success(), "key,value,key_base64,value_base64\nb/empty,,,\n");
}

#[tokio::test(flavor = "multi_thread")]
async fn import_stops_at_a_bad_row_and_names_its_line() {
    let cluster = TestCluster::start().await;
    let input = b"key,value\na,1\nb,2,3\nc,4\n";
    let output = run_command(&mut cluster.build_command("import - --dry-run"), input).await;
    output.assert_error(&["[invalid_argument]", "line 3"]);
    assert_rows(&cluster.connect().await, &Rows::new()).await;
    let output = run_command(&mut cluster.build_command("import -"), input).await;
    output.assert_error(&["[invalid_argument]", "line 3", "only the rows before"]);
    assert_rows(&cluster.connect().await, &Rows::from([("a".into(), "1".into())])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn import_reads_several_files_in_order_each_with_its_own_header() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let [first, second, third, malformed] = [
        ("first.csv", "key,value\na,1\nb,1"),
        ("second.csv", "\u{feff}Title\r\nValue;Key\r\n2;b\r\n2;c\r\n"),
        ("third.jsonl", r#"{"key": "c", "value": "3"}"#),
        ("malformed.csv", "site,key,value,note\nd,4,n\n"),
    ]
    .map(|(file_name, text)| {
        let path = cluster.directory.path().join(file_name);
        std::fs::write(&path, text).unwrap();
        path.display().to_string()
    });
    cluster.run(&format!("import {first} missing.csv")).await.assert_error(&["missing.csv"]);
    assert_rows(&client, &Rows::new()).await;
    let output = cluster.run(&format!("import {first} {malformed}")).await;
    output.assert_error(&["[invalid_argument]", "malformed.csv: line 2"]);
    let summary = cluster.run_json_object(&format!("import {first} {second} {third}")).await;
    assert_eq!(summary["rows"], 5);
    let rows = [("a", "1"), ("b", "2"), ("c", "3")].map(|(key, value)| (key.into(), value.into()));
    assert_rows(&client, &Rows::from(rows)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn repeated_key_ends_with_its_last_value_and_if_absent_protects_other_data() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    // Together the versions span several windows of the import.
    let versions = ["first", "second", "third"].map(|tag| generate_rows(80_000, tag));
    let mut expected = versions[2].clone();
    // Their values exceed what one read can return.
    for (key, value) in expected.iter_mut().take(40) {
        *value = vec![b'n'; 1 << 20].into();
        client.put(key.clone(), value.clone()).await.unwrap();
    }
    let (progress, input) = (Progress::default(), format_csv(versions.iter().flatten()));
    let options = ImportOptions { is_if_absent: true, ..ImportOptions::default() };
    import_rows(&client, input, options, &progress).await.unwrap();
    assert_rows(&client, &expected).await;

    let input = format_csv(versions.iter().rev().flatten());
    import_rows(&client, input, ImportOptions::default(), &progress).await.unwrap();
    assert_rows(&client, &versions[0]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_imports_and_prefix_delete_put_each_row_in_the_feed_once() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let mut feed = client.subscribe(FeedOptions::default()).await.unwrap();
    let imports = ["x", "y", "z"].map(async |tag| {
        let options = ImportOptions { is_if_absent: true, ..ImportOptions::default() };
        let input = format_csv(&generate_rows(10_000, tag));
        import_rows(&client, input, options, &Progress::default()).await.unwrap().written_count
    });
    assert_eq!(futures::future::join_all(imports).await.iter().sum::<u64>(), 10_000);

    let mut stub = TorporClient::new(open_channel(&cluster, 0).await);
    let request_ts = client.get_timestamp().await.unwrap().0;
    let request = v1::DeletePrefixRequest { request_ts, ..Default::default() };
    let status = stub.delete_prefix(request.clone()).await.unwrap_err();
    assert_eq!(status.code(), tonic::Code::InvalidArgument);
    let response = stub
        .delete_prefix(v1::DeletePrefixRequest { prefix: "b/".into(), ..request })
        .await
        .unwrap();
    let responses: Vec<_> = response.into_inner().try_collect().await.unwrap();
    assert_eq!(responses.last().unwrap().deleted_count, 2500);

    let end_ts = client.get_timestamp().await.unwrap();
    let (mut put_keys, mut deleted_keys) = (BTreeSet::<Key>::new(), BTreeSet::new());
    loop {
        match limit_time(feed.try_next()).await.unwrap().unwrap() {
            FeedEvent::Txn(txn) => {
                for change in &txn.mutations {
                    assert_eq!(txn.header.origin == "import", change.value().is_some());
                    let keys =
                        if change.value().is_some() { &mut put_keys } else { &mut deleted_keys };
                    assert!(keys.insert(change.key().clone()), "{:?} changed twice", change.key());
                }
            }
            FeedEvent::Resolved(resolved_ts) if resolved_ts >= end_ts => break,
            _ => {}
        }
    }
    assert_eq!(put_keys.len(), 10_000);
    assert!(deleted_keys.iter().eq(put_keys.iter().filter(|key| key.starts_with(b"b/"))));
}

#[tokio::test(flavor = "multi_thread")]
async fn import_survives_a_killed_store_and_can_be_run_again() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let rows = generate_rows(100_000, "v");
    let progress = Progress::default();
    let start_import =
        || import_rows(&client, format_csv(&rows), ImportOptions::default(), &progress);
    advance_until(pin!(start_import()), &progress, |state| state.row_count > 0).await;

    progress.start_stage("", None);
    let mut import = pin!(start_import());
    advance_until(import.as_mut(), &progress, |state| state.row_count > 0).await;
    cluster.local.kill_node("store-1").await.unwrap();
    assert_eq!(import.await.unwrap().written_count, 100_000);
    assert_rows(&client, &rows).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn export_is_one_snapshot_despite_writes_and_a_killed_store() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    // One region holds more than a segment, so its end is read after the fault.
    let mut rows = generate_rows(1000, "old");
    rows.extend(
        (0..120).map(|index| (format!("a/large/{index:03}").into(), vec![b'v'; 1 << 20].into())),
    );
    load_rows(&client, &rows).await;

    let (mut reader, writer) = tokio::io::duplex(1 << 20);
    let progress = Progress::default();
    let options = ExportOptions { format: Format::Csv, ..ExportOptions::default() };
    let mut export = pin!(export_rows(&client, writer, options, &progress));
    advance_until(export.as_mut(), &progress, |state| state.row_count > 0).await;
    cluster.local.kill_node("store-2").await.unwrap();
    assert_eq!(client.list_feeds().await.unwrap().len(), 1, "the export holds its history");
    client.delete("a/large/119").await.unwrap();
    load_rows(&client, &generate_rows(2000, "new")).await;

    let mut text = String::new();
    let (summary, _) = tokio::join!(export, reader.read_to_string(&mut text));
    assert_eq!(summary.unwrap().row_count, rows.len() as u64);
    assert_eq!(client.list_feeds().await.unwrap(), []);
    let expected_lines = rows.iter().map(|(key, value)| [key, &b","[..], value, b",,"].concat());
    assert!(text.lines().skip(1).map(str::as_bytes).eq(expected_lines));
}

#[tokio::test(flavor = "multi_thread")]
async fn prefix_delete_needs_confirmation_and_survives_a_killed_store() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let mut rows = generate_rows(100_000, "v");
    load_rows(&client, &rows).await;
    cluster.run("delete --prefix b/").await.assert_error(&["--yes"]);
    cluster.run("delete --prefix= --yes").await.assert_error(&["prefix is empty"]);

    let leader = client.get_region("b").await.unwrap().leader.unwrap();
    let leader_name =
        cluster.local.get_nodes().iter().find(|node| node.id == leader.0).unwrap().name.clone();
    let mut key_counts = pin!(client.delete_prefix(b"b/").unwrap());
    let first_count = key_counts.try_next().await.unwrap().unwrap();
    cluster.local.kill_node(&leader_name).await.unwrap();
    let later_counts: Vec<u64> = key_counts.try_collect().await.unwrap();
    assert_eq!(first_count + later_counts.iter().sum::<u64>(), 25_000);
    rows.retain(|key, _| !key.starts_with(b"b/"));
    assert_rows(&client, &rows).await;
}
