//! Watches, through the Rust client, generated stubs and the command.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use tonic::Streaming;
use torpor_api::v1::torpor_client::TorporClient;
use torpor_api::v1::{WatchRequest, WatchResponse};
use torpor_client::{Key, Value, Watch, WatchEvent, WatchUpdate};

use crate::grpc::open_channel;
use crate::harness::{RunningCommand, TestCluster, limit_time};

/// The rows that the events of one prefix give.
#[derive(Debug, Default)]
struct View {
    rows: BTreeMap<Key, Value>,
    /// Set from `synced` until `started` or `stalled`.
    synced_ts: Option<u64>,
    last_ts: u64,
    snapshot_count: usize,
    /// The values of the changes since the latest snapshot.
    changed_values: Vec<Option<Value>>,
}

#[derive(Debug, Default)]
struct Views(BTreeMap<Key, View>);

impl Views {
    fn apply_event(&mut self, WatchEvent { prefix, event }: WatchEvent) {
        let view = self.0.entry(prefix.clone()).or_default();
        match event.unwrap() {
            WatchUpdate::Started(_) => {
                *view = View { snapshot_count: view.snapshot_count + 1, ..View::default() }
            }
            WatchUpdate::Row(row) => {
                assert!(view.rows.insert(row.key, row.value.unwrap()).is_none())
            }
            WatchUpdate::Synced(synced) => {
                (view.synced_ts, view.last_ts) = (Some(synced.ts), synced.ts)
            }
            WatchUpdate::Stalled(_) => view.synced_ts = None,
            WatchUpdate::Failed(error) => panic!("{error:?}"),
            WatchUpdate::Txn(txn) => {
                assert!(txn.commit_ts > view.last_ts, "{txn:?} is at or below {}", view.last_ts);
                view.last_ts = if txn.continued { view.last_ts } else { txn.commit_ts };
                for change in txn.changes {
                    assert!(change.key.starts_with(&prefix), "{change:?} is outside {prefix:?}");
                    view.changed_values.push(change.value.clone());
                    match change.value {
                        Some(value) => view.rows.insert(change.key, value),
                        None => view.rows.remove(&change.key),
                    };
                }
            }
        }
    }

    fn find_synced(&self, prefix: &str) -> Option<&View> {
        self.0.get(prefix.as_bytes()).filter(|view| view.synced_ts.is_some())
    }

    fn has_value(&self, prefix: &str, key: &str, value: &str) -> bool {
        self.find_synced(prefix)
            .and_then(|view| view.rows.get(key.as_bytes()))
            .is_some_and(|it| it == value)
    }

    async fn read_until(&mut self, watch: &mut Watch, predicate: impl Fn(&Self) -> bool) {
        limit_time(async {
            while !predicate(self) {
                self.apply_event(watch.try_next().await.unwrap().unwrap());
            }
        })
        .await
    }
}

async fn open_call(cluster: &TestCluster, add_prefixes: Vec<Key>) -> Streaming<WatchResponse> {
    let requests = stream::iter([WatchRequest { add_prefixes, ..Default::default() }]);
    TorporClient::new(open_channel(cluster, 0).await).watch(requests).await.unwrap().into_inner()
}

#[tokio::test]
async fn watches_that_start_beside_writes_get_each_later_change_once() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let prefixes = ["a/", "b/", "c/", "a", "", "d/", "b/count", "c/c"];
    let (mut watch, mut views, mut count) = (client.watch([prefixes[0]]), Views::default(), 0);
    // The additions are far enough apart to start separate feeds, which then merge.
    for prefix in prefixes {
        watch.get_prefixes().add_prefix(prefix);
        let end_time = tokio::time::Instant::now() + std::time::Duration::from_millis(600);
        while tokio::time::Instant::now() < end_time {
            count += 1;
            let write_counts = async |txn: &mut torpor_client::Transaction| {
                for region in ["a", "b", "c", "d"] {
                    txn.put(format!("{region}/count"), count.to_string());
                }
                Ok::<_, torpor_client::Error>(())
            };
            client.transact(write_counts).await.unwrap();
        }
    }
    let last_value = Value::from(count.to_string());
    let is_complete =
        |view: &View| !view.rows.is_empty() && view.rows.values().all(|it| *it == last_value);
    views
        .read_until(&mut watch, |views| {
            prefixes.iter().all(|it| views.find_synced(it).is_some_and(is_complete))
        })
        .await;
    for (prefix, view) in &views.0 {
        let parse_count = |value: &Option<Value>| {
            std::str::from_utf8(value.as_ref().unwrap()).unwrap().parse().unwrap()
        };
        let actual: Vec<usize> = view.changed_values.iter().map(parse_count).collect();
        let counts = count + 1 - actual.len() / view.rows.len()..=count;
        let expected = Vec::from_iter(counts.flat_map(|count| vec![count; view.rows.len()]));
        assert_eq!(actual, expected, "prefix {prefix:?}");
    }
    assert!(!views.0[&b"a/"[..]].changed_values.is_empty());
}

#[tokio::test]
async fn removed_prefix_gets_no_change_and_a_new_snapshot_when_it_returns() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let (mut watch, mut views) = (client.watch(["a"]), Views::default());
    views.read_until(&mut watch, |views| views.find_synced("a").is_some()).await;
    watch.get_prefixes().remove_prefix("a");
    watch.get_prefixes().add_prefix("b");
    views.read_until(&mut watch, |views| views.find_synced("b").is_some()).await;
    client.put("a", "1").await.unwrap();
    client.put("b", "1").await.unwrap();
    views.read_until(&mut watch, |views| views.has_value("b", "b", "1")).await;
    assert!(views.0[&b"a"[..]].rows.is_empty());

    watch.get_prefixes().add_prefix("a");
    views.read_until(&mut watch, |views| views.has_value("a", "a", "1")).await;
    client.delete("a").await.unwrap();
    views
        .read_until(&mut watch, |views| views.find_synced("a").is_some_and(|it| it.rows.is_empty()))
        .await;
}

#[tokio::test]
async fn watch_outlasts_the_loss_of_each_store() {
    let mut cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let (mut watch, mut views) = (client.watch(["a"]), Views::default());
    views.read_until(&mut watch, |views| views.find_synced("a").is_some()).await;
    for store in ["store-1", "store-2", "store-3"] {
        cluster.local.kill_node(store).await.unwrap();
        client.put("a", store).await.unwrap();
        views.read_until(&mut watch, |views| views.has_value("a", "a", store)).await;
        cluster.local.start_node(store).unwrap();
        let id = cluster.get_node_id(store);
        let is_serving = async || cluster.run(&format!("get a --store {id}")).await.is_success;
        crate::harness::wait_until("the store serves", is_serving).await;
    }
    assert!(views.0[&b"a"[..]].snapshot_count > 1);
}

#[tokio::test]
async fn call_pages_a_snapshot_divides_a_transaction_and_refuses_only_an_invalid_prefix() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let write_rows = async |row_count: usize, value_bytes: usize| {
        let write = async |txn: &mut torpor_client::Transaction| {
            (0..row_count).for_each(|index| txn.put(format!("a/{index}"), vec![1; value_bytes]));
            Ok::<_, torpor_client::Error>(())
        };
        client.transact(write).await.unwrap();
    };
    write_rows(2500, 1).await;
    let responses = open_call(&cluster, vec![vec![0; 5000].into(), "a/".into()]).await;
    let mut events = responses.flat_map(|response| stream::iter(response.unwrap().events));
    let mut take_event = async || limit_time(events.next()).await.unwrap();
    let refusal = take_event().await.event;
    assert!(
        matches!(&refusal, Some(WatchUpdate::Failed(it)) if it.code == "too_large"),
        "{refusal:?}"
    );
    let mut views = Views::default();
    while views.find_synced("a/").is_none() {
        views.apply_event(take_event().await);
    }
    assert_eq!(views.0[&b"a/"[..]].rows.len(), 2500);
    // The whole transaction is above the stub's message limit.
    write_rows(5, 1 << 20).await;
    while views.0[&b"a/"[..]].changed_values.len() < 5 {
        views.apply_event(take_event().await);
    }
}

#[tokio::test]
async fn client_that_does_not_read_is_refused_and_delays_no_other() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let mut calls =
        [open_call(&cluster, vec!["a".into()]).await, open_call(&cluster, vec!["a".into()]).await];
    let mut views = [Views::default(), Views::default()];
    let mut read_response = async |index: usize| {
        let events = limit_time(calls[index].message()).await?.unwrap().events;
        events.into_iter().for_each(|event| views[index].apply_event(event));
        Ok::<_, tonic::Status>(views[index].find_synced("a").map(|view| view.changed_values.len()))
    };
    for index in 0..2 {
        while read_response(index).await.unwrap().is_none() {}
    }
    for count in 1..=70 {
        client.put("a", vec![1; 1 << 20]).await.unwrap();
        while count % 5 == 0 && read_response(0).await.unwrap() != Some(count) {}
    }
    let status = loop {
        if let Err(status) = read_response(1).await {
            break status;
        }
    };
    assert!(status.message().starts_with("overloaded"), "{status:?}");
}

#[tokio::test]
async fn command_prints_rows_and_then_changes() {
    let cluster = TestCluster::start().await;
    let commit_ts = cluster.put("a/1", "old").await.to_string();
    let mut command = RunningCommand::spawn(&mut cluster.build_command("watch a/"));
    assert_eq!(command.read_until(|_| true).await, json!({"type": "started", "prefix": "a/"}));
    let row = json!({"type": "row", "key": "a/1", "value": "old", "commit_ts": commit_ts, "prefix": "a/"});
    assert_eq!(command.read_until(|_| true).await, row);
    assert_eq!(command.read_until(|_| true).await["type"], "synced");
    cluster.put("b/1", "other").await;
    cluster.put("a/1", "new").await;
    let txn = command.read_until(|line| line["type"] == "txn").await;
    assert_eq!(txn["changes"], json!([{"key": "a/1", "value": "new"}]));
}
