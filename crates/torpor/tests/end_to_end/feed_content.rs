//! Shards, the initial scan, old values and origins.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use serde_json::json;
use torpor_client::{
    Client, CommitRequest, CreateFeedOptions, FeedDefinition, FeedEvent, FeedOptions, Key,
    KeyRange, Mutation, NamedShard, ShardBy, Timestamp, Value,
};

use crate::feed_command::{filter_lines, list_changes};
use crate::harness::{TestCluster, limit_time, parse_timestamp};
use crate::named_feeds::get_checkpoint;

const SHARD_COUNT: u32 = 3;
/// Each shard's part of a subscribed range then takes several pages.
const VALUE_BYTES: usize = 100_000;

/// Writes one key in each of three regions, partitioned by `partition`.
async fn write_customer(client: &Client, customer: u32, partition: u32, version: u8) {
    let value = Value::from(vec![version; VALUE_BYTES]);
    let mutations = ["a", "b", "d"].map(|prefix| Mutation::Put {
        key: format!("{prefix}/{customer}").into(),
        value: value.clone(),
    });
    let partition_key = Some(partition.to_string().into());
    let request =
        CommitRequest { mutations: mutations.into(), partition_key, ..Default::default() };
    client.commit_txn(&client.prepare_txn(request).unwrap()).await.unwrap();
}

/// Builds a shard's copy of its rows. Each consumer ends after one page of the scan, and the next
/// one continues from the acknowledged checkpoint.
async fn replicate_shard(
    client: &Client,
    index: u32,
    by: ShardBy,
    end_ts: Timestamp,
) -> BTreeMap<Key, Value> {
    let named = Some(NamedShard { name: "copy".into(), shard_index: Some(index) });
    let options = FeedOptions { named, has_old_values: true, ..FeedOptions::default() };
    let mut copy = BTreeMap::new();
    let mut feed = client.subscribe(options.clone()).await.unwrap();
    loop {
        match limit_time(feed.try_next()).await.unwrap().unwrap() {
            FeedEvent::ScanPage { rows, checkpoint } => {
                for row in rows {
                    assert!(copy.insert(row.key, row.value).is_none(), "a row is repeated");
                }
                client.acknowledge_feed("copy", &checkpoint).await.unwrap();
                feed = client.subscribe(options.clone()).await.unwrap();
            }
            FeedEvent::Txn(write) => {
                assert!(
                    by == ShardBy::Key || write.mutations.len() == 2,
                    "the transaction is not whole"
                );
                for mutation in &write.mutations {
                    let (key, value) = (mutation.key(), mutation.value().unwrap());
                    let previous = copy.insert(key.clone(), value.clone());
                    assert!(write.get_old_value(key) == previous.as_ref(), "old value of {key:?}");
                }
            }
            FeedEvent::Resolved(ts) if ts >= end_ts => return copy,
            _ => {}
        }
    }
}

async fn create_copy_feed(client: &Client, by: ShardBy) {
    let definition = FeedDefinition {
        ranges: vec![KeyRange::from_prefix(b"a"), KeyRange::from_prefix(b"d")],
        shard_count: SHARD_COUNT,
        shard_by: Some(by),
        has_initial_scan: true,
        ..FeedDefinition::default()
    };
    let options = CreateFeedOptions { definition, ..Default::default() };
    client.create_feed("copy", options).await.unwrap();
}

/// Every transaction has another partition key, as when its smallest key is a request ID.
#[tokio::test]
async fn shards_by_key_keep_each_keys_changes_in_one_shard_and_in_order() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    for version in 0..4 {
        for customer in 0..20 {
            write_customer(&client, customer, customer * 4 + u32::from(version), version).await;
        }
        if version == 0 {
            create_copy_feed(&client, ShardBy::Key).await;
        }
    }
    let end_ts = client.get_timestamp().await.unwrap();
    for index in 0..SHARD_COUNT {
        let keys =
            (0..20).flat_map(|i| ["a", "d"].map(|prefix| Key::from(format!("{prefix}/{i}"))));
        let expected = keys.filter(|key| crc32fast::hash(key) % SHARD_COUNT == index);
        let copy = replicate_shard(&client, index, ShardBy::Key, end_ts).await;
        let versions = BTreeMap::from_iter(copy.into_iter().map(|(key, value)| (key, value[0])));
        assert_eq!(versions, BTreeMap::from_iter(expected.map(|key| (key, 3))));
    }
}

#[tokio::test]
async fn shards_divide_the_scan_and_the_changes_by_partition_key_without_a_gap() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    for customer in 0..100 {
        write_customer(&client, customer, customer, 1).await;
    }
    create_copy_feed(&client, ShardBy::Transaction).await;
    for customer in 80..120 {
        write_customer(&client, customer, customer, 2).await;
    }
    let end_ts = client.get_timestamp().await.unwrap();
    for index in 0..SHARD_COUNT {
        let customers = (0..120u32).filter(|customer| {
            crc32fast::hash(customer.to_string().as_bytes()) % SHARD_COUNT == index
        });
        let expected = customers.flat_map(|customer| {
            let version = if customer < 80 { 1 } else { 2 };
            ["a", "d"].map(|prefix| (Key::from(format!("{prefix}/{customer}")), version))
        });
        let copy = replicate_shard(&client, index, ShardBy::Transaction, end_ts).await;
        let versions = BTreeMap::from_iter(copy.into_iter().map(|(key, value)| (key, value[0])));
        assert_eq!(versions, BTreeMap::from_iter(expected));
    }
}

#[tokio::test]
async fn command_prints_rows_old_values_and_origins() {
    let cluster = TestCluster::start().await;
    let start_ts = cluster.put("a1", "1").await;
    cluster.run_json("put c1 own --origin billing").await;
    let mutations =
        json!([{"put": "a1", "value": ""}, {"delete": "c1"}, {"put": "d1", "value": "3"}]);
    cluster.run_txn(json!({"mutations": mutations, "origin": "web"})).await.assert_success();
    cluster.connect().await.with_origin("billing").put("d1", "own").await.unwrap();
    cluster.run_json("delete --prefix d --yes --origin billing").await;
    let end_ts =
        parse_timestamp(&cluster.run_json_object("delete a1 --origin cron").await["commit_ts"]);

    let flags = format!("--initial-scan --old-values --skip-origin billing --until {end_ts}");
    let lines = cluster.run_json(&format!("feed --from {start_ts} {flags}")).await;
    let row = json!({"type": "row", "key": "a1", "value": "1", "commit_ts": start_ts.to_string()});
    assert_eq!(filter_lines(&lines, "row"), [&row]);
    let expected = json!([
        [
            {"key": "a1", "value": "", "old_value": "1"},
            {"key": "c1", "value": null, "old_value": "own"},
            {"key": "d1", "value": "3", "old_value": null},
        ],
        [{"key": "a1", "value": null, "old_value": ""}],
    ]);
    assert_eq!(list_changes(&lines), expected);
    let origins = Vec::from_iter(filter_lines(&lines, "txn").iter().map(|txn| &txn["origin"]));
    assert_eq!(origins, ["web", "cron"]);

    let scan_end = lines.iter().position(|line| line["complete"] == true).unwrap();
    let checkpoint = get_checkpoint(&lines[..=scan_end]);
    let lines = cluster.run_json(&format!("feed --from {checkpoint} {flags}")).await;
    assert_eq!((filter_lines(&lines, "row").len(), list_changes(&lines)), (0, expected));
}
