//! Whatever a cluster has accepted is restored, with the attributes of its versions.

use torpor_client::{Increment, Key, Mutation};
use torpor_proto::limits::{MAX_TXN_BYTES, MAX_TXN_KEYS};

use crate::harness::TestCluster;

/// Returns the keys of each shard's initial scan, without `prefix`, in a new feed.
async fn list_shard_rows(cluster: &TestCluster, prefix: &str) -> Vec<Vec<String>> {
    let flags = format!("--prefix {prefix} --shards 3 --shard-by transaction --initial-scan");
    cluster.run_json(&format!("feed create {prefix} {flags}")).await;
    let (end_ts, mut shards) = (cluster.put("z", "1").await, Vec::new());
    for shard in 0..3 {
        let command = format!("feed --name {prefix} --shard {shard} --until {end_ts}");
        let lines = cluster.run_json(&command).await;
        let keys = lines.iter().filter_map(|line| line["key"].as_str()?.strip_prefix(prefix));
        shards.push(keys.map(String::from).collect());
    }
    shards
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_of_a_snapshot_and_of_an_increment_keep_their_shards() {
    let (source, target) = (TestCluster::start().await, TestCluster::start_additional().await);
    let directory = source.directory.path().join("backup");
    for indexes in [0..20, 15..30] {
        for index in indexes.clone() {
            let partition_key = index % 7 + indexes.start;
            source.run_json(&format!("put a{index} 1 --partition-key {partition_key}")).await;
        }
        source.run_json(&format!("backup {}", directory.display())).await;
    }
    let expected = list_shard_rows(&source, "a").await;
    assert!(expected.iter().all(|keys| !keys.is_empty()), "{expected:?}");
    let restore = format!("restore {}", directory.display());
    target.run_json(&restore).await;
    assert_eq!(list_shard_rows(&target, "a").await, expected);
    target.run_json(&format!("{restore} --prefix a --into-prefix b")).await;
    assert_eq!(list_shard_rows(&target, "b").await, expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn largest_unacknowledged_transaction_is_replayed_with_the_results_of_its_adds() {
    let (source, target) = (TestCluster::start().await, TestCluster::start_additional().await);
    let directory = source.directory.path().join("backup");
    source.run_json("feed create billing").await;
    let get_key = |index: usize| Key::from(format!("a/{index:06}"));
    let (put_count, value_bytes) = (8, MAX_TXN_BYTES - MAX_TXN_KEYS * get_key(0).len());
    let mutations = (0..MAX_TXN_KEYS).map(|index| match index < put_count {
        true => {
            Mutation::Put { key: get_key(index), value: vec![1; value_bytes / put_count].into() }
        }
        false => {
            let increment = Increment { delta: i64::MIN, min: None, max: None };
            Mutation::Add { key: get_key(index), increment }
        }
    });
    let client = source.connect().await.with_timeout(crate::harness::TEST_TIMEOUT);
    client.write(mutations.collect()).await.unwrap();
    source.run_json(&format!("backup {}", directory.display())).await;
    target.run_json(&format!("restore {} --timeout 2m", directory.display())).await;
    let row = target.connect().await.get(get_key(MAX_TXN_KEYS - 1)).await.unwrap().unwrap();
    assert_eq!(row.value, i64::MIN.to_string());
}

#[tokio::test(flavor = "multi_thread")]
async fn timestamp_within_an_increment_has_the_feeds_and_the_settings_of_its_time() {
    let (source, target) = (TestCluster::start().await, TestCluster::start_additional().await);
    let directory = source.directory.path().join("backup");
    source.run_json(&format!("backup {}", directory.display())).await;
    for command in ["feed create dropped", "feed create moved", "settings --retry-window 17m"] {
        source.run_json(command).await;
    }
    let (commit_ts, expected) = (source.put("a", "1").await, source.run_json("settings").await);
    for command in [
        "feed drop dropped",
        "feed create dropped --prefix b",
        "feed seek moved --to now",
        "settings --retry-window 18m --history-retention 2h",
    ] {
        source.run_json(command).await;
    }
    source.run_json(&format!("backup {}", directory.display())).await;
    target.run_json(&format!("restore {} --at {commit_ts}", directory.display())).await;
    assert_eq!(target.run_json("settings").await, expected);
    let end_ts = target.put("b", "1").await;
    for name in ["dropped", "moved"] {
        let lines = target.run_json(&format!("feed --name {name} --until {end_ts}")).await;
        let keys = lines.iter().filter_map(|line| line["changes"][0]["key"].as_str());
        assert_eq!(Vec::from_iter(keys), ["a", "b"], "{name}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn first_replayed_transaction_overwrites_a_row_of_the_snapshot() {
    let (source, target) = (TestCluster::start().await, TestCluster::start_additional().await);
    let directory = source.directory.path().join("backup");
    source.put("a", "1").await;
    source.run_json("feed create billing").await;
    source.put("a", "2").await;
    source.run_json(&format!("backup {}", directory.display())).await;
    target.run_json(&format!("restore {}", directory.display())).await;
    assert_eq!(target.connect().await.get("a").await.unwrap().unwrap().value, "2");
}
