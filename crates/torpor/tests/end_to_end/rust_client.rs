//! The Rust client.

use futures::TryStreamExt;
use futures::future::try_join_all;
use torpor_client::{
    Client, CommitRequest, Condition, Error, ErrorCode, Expected, FeedEvent, FeedOptions, KeyRange,
    Mutation, Outcome, ScanOptions, Timestamp, Transaction,
};
use torpor_local::LocalCluster;

use crate::harness::{TestCluster, limit_time};

async fn increment_key(txn: &mut Transaction, key: &'static str) -> Result<(), Error> {
    let value = txn.get(key.into()).await?.unwrap_or("0".into());
    let count: u32 = std::str::from_utf8(&value).unwrap().parse().unwrap();
    txn.put(key, (count + 1).to_string());
    Ok(())
}

async fn increment_counters(client: Client) -> Result<Timestamp, Error> {
    let body = async |txn: &mut Transaction| {
        increment_key(txn, "a/counter").await?;
        increment_key(txn, "d/counter").await
    };
    Ok(client.transact(body).await?.1)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_transactions_lose_no_update_and_reach_the_feed_in_order() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    // The feed is not read until every transaction has committed.
    let mut feed = client.subscribe(FeedOptions::default()).await.unwrap();
    let tasks = (0..16).map(|_| tokio::spawn(increment_counters(client.clone())));
    let results = try_join_all(tasks).await.unwrap();
    let mut commit_timestamps: Vec<_> = results.into_iter().map(Result::unwrap).collect();
    commit_timestamps.sort();

    let rows = client.scan(KeyRange::default(), ScanOptions::default()).await.unwrap();
    assert_eq!(rows.iter().map(|row| &row.value[..]).collect::<Vec<_>>(), [b"16"; 2]);
    for (count, commit_ts) in (1..).zip(commit_timestamps) {
        let write = loop {
            if let FeedEvent::Txn(write) = limit_time(feed.try_next()).await.unwrap().unwrap() {
                break write;
            }
        };
        let expected = ["a/counter", "d/counter"]
            .map(|key| Mutation::Put { key: key.into(), value: format!("{count}").into() });
        assert_eq!((write.commit_ts, &write.mutations[..]), (commit_ts, &expected[..]));
    }
}

#[tokio::test]
async fn resent_transaction_returns_its_first_outcome_and_a_stale_read_conflicts() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let request = CommitRequest {
        conditions: vec![Condition { key: "a1".into(), expected: Expected::Absent }],
        mutations: ["a1", "c1"]
            .map(|key| Mutation::Put { key: key.into(), value: "v".into() })
            .into(),
        ..CommitRequest::default()
    };
    let txn = client.prepare_txn(request.clone()).unwrap();
    let outcome = client.commit_txn(&txn).await.unwrap();
    let commit_ts = client.get("c1").await.unwrap().unwrap().commit_ts;
    assert_eq!(outcome, Outcome::Committed(commit_ts));
    assert_eq!(client.commit_txn(&txn).await.unwrap(), outcome);
    let expected =
        Outcome::ConditionFailed { condition_index: 0, actual: Some(("v".into(), commit_ts)) };
    assert_eq!(client.commit(request.conditions, request.mutations).await.unwrap(), expected);

    let mut txn = client.begin();
    assert_eq!(txn.get("c1".into()).await.unwrap().unwrap(), "v");
    client.delete("c1").await.unwrap();
    txn.put("b1", "derived");
    assert_eq!(txn.commit().await.unwrap_err().get_code(), ErrorCode::Conflict);
    assert_eq!(client.get("b1").await.unwrap(), None);
}

#[tokio::test]
async fn client_reconnects_after_every_node_is_killed() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let keys: Vec<_> =
        (0..2000).map(|index| format!("{}{index}", ["a", "b", "c", "d"][index % 4])).collect();
    let puts = keys.iter().map(|key| client.put(key.clone(), key.clone()));
    let commit_timestamps = try_join_all(puts).await.unwrap();

    cluster.local.kill_all_nodes();
    let _restarted_cluster = LocalCluster::up(&cluster.options).await.unwrap();
    let rows = try_join_all(keys.iter().map(|key| client.get(key.clone()))).await.unwrap();
    for ((key, commit_ts), row) in keys.iter().zip(commit_timestamps).zip(rows) {
        let row = row.unwrap_or_else(|| panic!("{key} is lost"));
        assert_eq!((&row.value[..], row.commit_ts), (key.as_bytes(), commit_ts));
    }
}

#[tokio::test]
async fn transaction_at_the_size_limit_commits_and_reaches_the_feed_whole() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let mut feed = client.subscribe(FeedOptions::default()).await.unwrap();
    let mutations: Vec<_> = ["a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"]
        .map(|key| Mutation::Put { key: key.into(), value: vec![b'v'; (1 << 20) - 2].into() })
        .into();
    client.write(mutations.clone()).await.unwrap();

    assert_eq!(client.scan(KeyRange::default(), ScanOptions::default()).await.unwrap().len(), 8);
    loop {
        if let FeedEvent::Txn(write) = limit_time(feed.try_next()).await.unwrap().unwrap() {
            assert!(write.mutations == mutations);
            break;
        }
    }
}

#[tokio::test]
async fn transaction_with_many_ranges_conflicts_only_with_changes_in_them() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let create_put = |key: String| Mutation::Put { key: key.into(), value: "v".into() };
    // The first range is too long for a scan, so it is validated with the change index.
    let long_range = (0..2000).map(|row| format!("a00/{row:04}"));
    let short_ranges = (1..40).map(|index| format!("a{index:02}/0000"));
    client.write(long_range.chain(short_ranges).map(create_put).collect()).await.unwrap();
    for (mutation, is_conflict) in [
        (create_put("a20-outside".into()), false),
        (create_put("a20/0001".into()), true),
        (Mutation::Delete { key: "a21/0000".into() }, true),
        (create_put("a00/1999".into()), true),
    ] {
        let mut request =
            CommitRequest { mutations: vec![create_put("a50".into())], ..Default::default() };
        let prefixes = (0..80).map(|index| format!("a{:02}/", index % 40));
        request.read_set.spans = prefixes.map(|it| KeyRange::from_prefix(it.as_bytes())).collect();
        request.read_set.read_ts = client.get_timestamp().await.unwrap();
        client.write(vec![mutation.clone()]).await.unwrap();
        for _ in 0..10 {
            client.put("a60", "v").await.unwrap();
        }
        let outcome = client.commit_txn(&client.prepare_txn(request).unwrap()).await.unwrap();
        assert_eq!(outcome == Outcome::Conflict, is_conflict, "{mutation:?}: {outcome:?}");
    }
}
