//! Test data for the bulk operations, and a way to stop one in its middle.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io::Cursor;
use std::pin::Pin;
use std::task::Poll;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use tokio::io::AsyncWriteExt;
use tokio::process::{Child, Command};
use torpor_bulk::{ImportOptions, Progress, ProgressState, import_rows};
use torpor_client::{Client, Key, KeyRange, ScanOptions, Setting, Value};

use crate::harness::limit_time;
use crate::named_feeds::wait_for_collection;

pub type Rows = BTreeMap<Key, Value>;

/// Returns rows of about 256 bytes, spread over the four regions of a test cluster.
pub fn generate_rows(row_count: usize, tag: &str) -> Rows {
    let generate_row = |index: usize| {
        let key = format!("{}/{index:08}", ["a", "b", "c", "d"][index % 4]);
        (key.into(), format!("{tag}-{index:0240}").into())
    };
    (0..row_count).map(generate_row).collect()
}

/// Returns a CSV file of `rows`, which need no quotes.
pub fn format_csv<'a>(rows: impl IntoIterator<Item = (&'a Key, &'a Value)>) -> Cursor<Vec<u8>> {
    let mut text = b"key,value\n".to_vec();
    for (key, value) in rows {
        text.extend([key, &b","[..], value, b"\n"].concat());
    }
    Cursor::new(text)
}

pub async fn load_rows(client: &Client, rows: &Rows) {
    let progress = Progress::default();
    import_rows(client, format_csv(rows), ImportOptions::default(), &progress).await.unwrap();
}

pub async fn assert_rows(client: &Client, expected: &Rows) {
    let rows = client.scan(KeyRange::default(), ScanOptions::default()).await.unwrap();
    assert_eq!(rows.len(), expected.len());
    for (row, (key, value)) in rows.iter().zip(expected) {
        assert!(
            (&row.key, &row.value) == (key, value),
            "row {:?} differs from row {key:?}",
            row.key
        );
    }
}

/// Polls `operation` until `predicate` holds. The operation must still be incomplete then.
pub async fn advance_until(
    mut operation: Pin<&mut impl Future>,
    progress: &Progress,
    predicate: impl Fn(ProgressState) -> bool,
) {
    limit_time(poll_fn(|context| {
        if predicate(progress.get_state()) {
            return Poll::Ready(());
        }
        assert!(operation.as_mut().poll(context).is_pending(), "the operation ended too early");
        if predicate(progress.get_state()) { Poll::Ready(()) } else { Poll::Pending }
    }))
    .await;
}

pub fn send_signal(child: &Child, signal: Signal) {
    kill_process(Pid::from_raw(child.id().unwrap() as i32).unwrap(), signal).unwrap();
}

/// Returns an `import -` that has begun, and that writes the row `a,imported` once its input is closed.
pub async fn spawn_waiting_import(command: &mut Command) -> Child {
    let mut child = command.spawn().unwrap();
    // The empty rows exceed the pipe's buffer.
    let input = format!("key,value\na,imported{}", "\n".repeat(2 << 20));
    limit_time(child.stdin.as_mut().unwrap().write_all(input.as_bytes())).await.unwrap();
    child
}

/// Sets a short retention, and waits until every store has collected the current timestamp.
pub async fn collect_current_history(client: &Client) {
    let timestamp = client.get_timestamp().await.unwrap();
    client.update_settings(vec![Setting::HistoryRetention(Duration::from_secs(5))]).await.unwrap();
    wait_for_collection(client, timestamp.0).await;
    client
        .update_settings(vec![Setting::HistoryRetention(Duration::from_secs(3600))])
        .await
        .unwrap();
}
