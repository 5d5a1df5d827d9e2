//! Feeds of commits whose changes or old values exceed a frame or a message.

use std::collections::BTreeSet;

use futures::TryStreamExt;
use torpor_api::v1::torpor_client::TorporClient;
use torpor_api::v1::{self, feed_event};
use torpor_client::{Delivery, FeedEvent, FeedOptions, FeedStart, Key, Mutation, Value};

use crate::feed_command::filter_lines;
use crate::grpc::open_channel;
use crate::harness::{TestCluster, limit_time, wait_until};

/// Returns 1 MB that identifies `key`.
fn build_value(key: &[u8]) -> Value {
    key.repeat(1_000_000 / key.len()).into()
}

#[tokio::test]
async fn old_values_above_the_message_limit_reach_every_kind_of_consumer() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let keys = Vec::from_iter(
        ["a", "b", "c", "d"]
            .iter()
            .flat_map(|it| (10..28).map(move |i| Key::from(format!("{it}/{i}")))),
    );
    for keys in keys.chunks(4) {
        let puts =
            keys.iter().map(|key| Mutation::Put { key: key.clone(), value: build_value(key) });
        client.write(puts.collect()).await.unwrap();
    }
    let deletes = keys.iter().map(|key| Mutation::Delete { key: key.clone() });
    let absent = Mutation::Delete { key: "d/absent".into() };
    let commit_ts = client.write(deletes.chain([absent]).collect()).await.unwrap();
    let from_ts = commit_ts.previous();

    for (delivery, expected_count) in [(Delivery::Ordered, 1), (Delivery::PerRegion, 4)] {
        let start = FeedStart::After(from_ts);
        let options = FeedOptions { start, delivery, has_old_values: true, ..Default::default() };
        let mut feed = client.subscribe(options).await.unwrap();
        let (mut txn_count, mut delivered_keys) = (0, BTreeSet::new());
        loop {
            match limit_time(feed.try_next()).await.unwrap().unwrap() {
                FeedEvent::Txn(write) => {
                    txn_count += 1;
                    for (key, value) in &write.old_values {
                        assert!(*value == build_value(key) && delivered_keys.insert(key.clone()));
                    }
                }
                FeedEvent::Resolved(ts) if ts >= commit_ts => break,
                _ => {}
            }
        }
        assert_eq!((txn_count, Vec::from_iter(delivered_keys)), (expected_count, keys.clone()));
    }

    // The stub has gRPC's default message limit of 4 MiB.
    let request = v1::FeedRequest {
        from: Some(v1::feed_request::From::FromTs(from_ts.0)),
        until_ts: commit_ts.0,
        old_values: true,
        max_txn_bytes: 3 << 20,
        ..Default::default()
    };
    let mut stub = TorporClient::new(open_channel(&cluster, 0).await);
    let mut responses = stub.feed(request).await.unwrap().into_inner();
    let (mut delivered_keys, mut is_continued) = (Vec::new(), true);
    while let Some(response) = limit_time(responses.message()).await.unwrap() {
        for event in response.events {
            let Some(feed_event::Event::Txn(txn)) = event.event else { continue };
            assert!(std::mem::replace(&mut is_continued, txn.continued));
            for change in txn.changes.into_iter().filter(|change| change.old_value.is_some()) {
                assert!(change.old_value == Some(build_value(&change.key)));
                delivered_keys.push(change.key);
            }
        }
    }
    assert_eq!((delivered_keys, is_continued), (keys, false));

    let flags = "--prefix a/1 --old-values --max-txn-bytes 6500000";
    let lines =
        cluster.run_json(&format!("feed {flags} --from {from_ts} --until {commit_ts}")).await;
    let parts = filter_lines(&lines, "txn").into_iter();
    let parts =
        parts.map(|txn| (txn["changes"].as_array().unwrap().len(), txn["continued"] == true));
    assert_eq!(Vec::from_iter(parts), [(6, true), (4, false)]);
}

#[tokio::test]
async fn store_limits_its_open_feed_calls_with_old_values() {
    /// The limit of a store with the least memory.
    const MAX_CALL_COUNT: usize = 40;
    let cluster = TestCluster::start().await;
    cluster.put("a", "value").await;
    let stub = TorporClient::new(open_channel(&cluster, 0).await);
    let open_feed = async |old_values| {
        limit_time(stub.clone().feed(v1::FeedRequest { old_values, ..Default::default() })).await
    };
    // A call frees its permit if it ends, which it can on a starved machine.
    let mut calls = Vec::new();
    let status = loop {
        match open_feed(true).await {
            Ok(call) => calls.push(call),
            Err(status) => break status,
        }
        assert!(calls.len() <= 3 * MAX_CALL_COUNT, "the store has refused no call");
    };
    assert!(status.message().contains(&format!("serves {MAX_CALL_COUNT} Feed calls")), "{status}");
    assert!(calls.len() >= MAX_CALL_COUNT, "the store served only {} calls", calls.len());
    open_feed(false).await.unwrap();
    calls.pop();
    wait_until("a closed call has freed its permit", async || open_feed(true).await.is_ok()).await;
}
