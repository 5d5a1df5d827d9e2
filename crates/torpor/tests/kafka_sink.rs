//! `torpor feed sink` against librdkafka's mock cluster, checked by a consumer that shares no code with it.
//!
//! A mock broker that goes down binds its port again, and aborts the process if that fails. It fails while another
//! thread's child is between `fork` and `exec`, so these tests have their own process and run one at a time.

#[expect(dead_code, reason = "the end-to-end tests use the rest")]
#[path = "end_to_end/harness.rs"]
mod harness;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::message::Headers;
use rdkafka::mocking::MockCluster;
use rdkafka::producer::DefaultProducerContext;
use rdkafka::types::{RDKafkaApiKey, RDKafkaRespErr};
use rdkafka::{ClientConfig, Message, Offset, TopicPartitionList};
use serde_json::{Value, json};
use tokio::sync::Mutex;
use torpor_client::{Client, Mutation};

use crate::harness::{TestCluster, parse_timestamp, wait_until};

const TOPIC: &str = "changes";
const PARTITION_COUNT: usize = 4;
const BROKER_IDS: [i32; 2] = [1, 2];

static TEST_LOCK: Mutex<()> = Mutex::const_new(());

/// Keyed by commit timestamp and key.
type Changes = BTreeMap<(u64, String), Value>;

struct Record {
    key: Vec<u8>,
    value: Option<Value>,
    control: Option<Value>,
}

struct Kafka {
    partitions: [Vec<Record>; PARTITION_COUNT],
    /// The marker of each transaction has an offset too.
    next_offsets: [i64; PARTITION_COUNT],
    url: String,
    brokers: MockCluster<'static, DefaultProducerContext>,
}

impl Kafka {
    fn start() -> Self {
        let brokers = MockCluster::new(BROKER_IDS.len() as i32).unwrap();
        brokers.create_topic(TOPIC, PARTITION_COUNT as i32, 2).unwrap();
        let url = format!("kafka://{}/{TOPIC}", brokers.bootstrap_servers());
        Self { partitions: Default::default(), next_offsets: Default::default(), url, brokers }
    }

    /// Continues after the records that have been read. A consumer that has seen an outage can need a minute.
    fn create_consumer(&self) -> BaseConsumer {
        let consumer: BaseConsumer = ClientConfig::new()
            .set("bootstrap.servers", self.brokers.bootstrap_servers())
            .set("group.id", "test")
            .set("enable.auto.commit", "false")
            .set("fetch.wait.max.ms", "20")
            .create()
            .unwrap();
        let mut assignment = TopicPartitionList::new();
        for (partition, offset) in (0..).zip(self.next_offsets) {
            assignment.add_partition_offset(TOPIC, partition, Offset::Offset(offset)).unwrap();
        }
        consumer.assign(&assignment).unwrap();
        consumer
    }

    /// Reads until every partition has a resolved timestamp of at least `timestamp` from each shard.
    async fn read_until(&mut self, timestamp: u64, shard_count: u64) {
        let consumer = self.create_consumer();
        wait_until("every partition has the resolved timestamp", async || {
            while let Some(result) = consumer.poll(Duration::ZERO) {
                let Ok(message) = result else { continue };
                let parse_json = |bytes| serde_json::from_slice(bytes).unwrap();
                let mut headers = message.headers().into_iter().flat_map(Headers::iter);
                let header = headers.find(|header| {
                    header.key != "torpor-progress"
                        && (header.key != "torpor-commit-ts" || message.payload().is_some())
                });
                assert!(header.as_ref().is_none_or(|header| header.key == "torpor-control"));
                let records = &mut self.partitions[message.partition() as usize];
                let next_offset = &mut self.next_offsets[message.partition() as usize];
                assert!(message.offset() >= *next_offset);
                *next_offset = message.offset() + 1;
                records.push(Record {
                    key: message.key().unwrap().into(),
                    value: message.payload().map(parse_json),
                    control: header.and_then(|header| header.value).map(parse_json),
                });
            }
            self.partitions.iter().all(|records| {
                let controls = records.iter().filter_map(|record| record.control.as_ref());
                let late_controls = controls.filter(|it| parse_timestamp(&it["ts"]) >= timestamp);
                BTreeSet::from_iter(late_controls.map(|it| it["shard"].as_u64())).len() as u64
                    == shard_count
            })
        })
        .await;
    }

    /// Returns the values of the changes with `key`, and forgets those records.
    fn take_values(&mut self, key: &[u8]) -> Vec<Option<Value>> {
        let records = self.partitions.iter_mut().flatten().filter(|record| record.key == key);
        records
            .map(|record| {
                record.key.clear();
                record.value.take()
            })
            .collect()
    }
}

/// Commits two keys at a time until `is_stopped`, and returns the changes.
async fn write_changes(client: &Client, writer_index: usize, is_stopped: &AtomicBool) -> Changes {
    let mut changes = Changes::new();
    for count in (0..).take_while(|_| !is_stopped.load(Relaxed)) {
        let (put_key, deleted_key) = (format!("a{}", count % 17), format!("d{}", count % 5));
        let value = format!("{writer_index}/{count}");
        let put = Mutation::Put { key: put_key.clone().into(), value: value.clone().into() };
        let delete = Mutation::Delete { key: deleted_key.clone().into() };
        let commit_ts = client.write(vec![put, delete]).await.unwrap().0;
        changes.insert((commit_ts, put_key), value.into());
        changes.insert((commit_ts, deleted_key), Value::Null);
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    changes
}

fn check_partition(partition: usize, records: &[Record], changes: &Changes) {
    let is_in_partition =
        |key: &str| crc32fast::hash(key.as_bytes()) as usize % PARTITION_COUNT == partition;
    let mut missing_changes = changes.clone();
    missing_changes.retain(|(_, key), _| is_in_partition(key));
    assert!(!missing_changes.is_empty());
    for record in records {
        let value = record.value.as_ref().unwrap();
        if value["type"] == "resolved" {
            let shard = value["shard"].as_u64().unwrap() as u32;
            let is_in_shard = |key: &str| crc32fast::hash(key.as_bytes()) % 3 == shard;
            let first_missing = missing_changes.keys().find(|(_, key)| is_in_shard(key));
            let resolved_ts = parse_timestamp(&value["ts"]);
            assert!(
                first_missing.is_none_or(|it| it.0 > resolved_ts),
                "{first_missing:?} follows {value}"
            );
            continue;
        }
        let id = (parse_timestamp(&value["commit_ts"]), value["key"].as_str().unwrap().to_owned());
        assert_eq!((changes.get(&id), id.1.as_bytes()), (Some(&value["value"]), &record.key[..]));
        let earlier = missing_changes.range(..&id).find(|((_, key), _)| *key == id.1);
        assert!(is_in_partition(&id.1) && earlier.is_none(), "{earlier:?} follows {value}");
        missing_changes.remove(&id);
    }
    assert_eq!(missing_changes, Changes::new());
}

#[tokio::test]
async fn nothing_is_missing_below_a_resolved_timestamp_after_kills_under_load() {
    let _guard = TEST_LOCK.lock().await;
    let (mut cluster, mut kafka) = (TestCluster::start().await, Kafka::start());
    cluster.run("feed create all --shards 3 --shard-by key").await.assert_success();
    let (client, url) = (cluster.connect().await, kafka.url.clone());
    let start_sinks = |cluster: &TestCluster| {
        let lines = [0, 1, 2].map(|shard| format!("feed sink all {url} --shard {shard}"));
        lines.map(|line| cluster.build_command(&line).spawn().unwrap())
    };
    let fetch_timestamp = async || client.get_timestamp().await.unwrap().0;
    let is_stopped = AtomicBool::new(false);
    let writers = join_all((0..8).map(|index| write_changes(&client, index, &is_stopped)));
    let faults = async {
        let mut sinks = start_sinks(&cluster);
        for fault in ["sinks", "brokers", "brokers and sinks", "retryable errors", "store"] {
            kafka.read_until(fetch_timestamp().await, 3).await;
            if fault.starts_with("brokers") {
                BROKER_IDS.iter().for_each(|id| kafka.brokers.broker_down(*id).unwrap());
                let outage_ts = client.get_timestamp().await.unwrap();
                wait_until("the sinks have received changes that Kafka lacks", async || {
                    let progress = client.get_feed_status("all").await.unwrap().progress;
                    let min_ts = outage_ts.saturating_add(Duration::from_millis(500));
                    progress.iter().all(|it| it.is_some_and(|it| it.sent_ts > min_ts))
                })
                .await;
            }
            if fault.ends_with("sinks") {
                for sink in &mut sinks {
                    assert!(sink.try_wait().unwrap().is_none(), "a sink has exited");
                    sink.kill().await.unwrap();
                }
                sinks = start_sinks(&cluster);
            }
            BROKER_IDS.iter().for_each(|id| kafka.brokers.broker_up(*id).unwrap());
            if fault == "retryable errors" {
                use RDKafkaRespErr::*;
                let errors = [RD_KAFKA_RESP_ERR_NOT_ENOUGH_REPLICAS, RD_KAFKA_RESP_ERR__TRANSPORT];
                kafka.brokers.request_errors(RDKafkaApiKey::Produce, &errors.repeat(2));
            } else if fault == "store" {
                cluster.local.kill_node("store-1").await.unwrap();
                kafka.read_until(fetch_timestamp().await, 3).await;
                cluster.local.start_node("store-1").unwrap();
            }
        }
        is_stopped.store(true, Relaxed);
        sinks
    };
    let (changes, _sinks) = tokio::join!(writers, faults);
    let (changes, end_ts) =
        (Changes::from_iter(changes.into_iter().flatten()), fetch_timestamp().await);
    kafka.read_until(end_ts, 3).await;
    for (partition, records) in kafka.partitions.iter().enumerate() {
        check_partition(partition, records, &changes);
    }
    wait_until("the sinks have acknowledged", async || {
        let feed = client.get_feed_status("all").await.unwrap().feed;
        feed.shards.iter().all(|shard| shard.acknowledged.timestamp.0 >= end_ts)
    })
    .await;
}

#[tokio::test]
async fn refused_record_stops_the_sink_and_both_formats_deliver_it_later() {
    let _guard = TEST_LOCK.lock().await;
    let (cluster, mut kafka) = (TestCluster::start().await, Kafka::start());
    let (client, url) = (cluster.connect().await, kafka.url.clone());
    let row_ts = cluster.put("invoice", "1").await;
    for name in ["json", "debezium"] {
        cluster.run(&format!("feed create {name} --initial-scan")).await.assert_success();
    }
    for (error, reason) in [
        (RDKafkaRespErr::RD_KAFKA_RESP_ERR_MSG_SIZE_TOO_LARGE, "too large"),
        (RDKafkaRespErr::RD_KAFKA_RESP_ERR_TOPIC_AUTHORIZATION_FAILED, "authorization"),
    ] {
        kafka.brokers.request_errors(RDKafkaApiKey::Produce, &[error]);
        cluster.run(&format!("feed sink json {url}")).await.assert_error(&["\"invoice\"", reason]);
    }
    let update_ts = cluster.put("invoice", "2").await;
    client.delete("invoice").await.unwrap();
    let end_ts = client.with_origin("app").put("invoice", &b"\xff"[..]).await.unwrap().0;

    cluster.run(&format!("feed sink json {url} --until {end_ts}")).await.assert_success();
    kafka.read_until(end_ts, 1).await;
    let values = Vec::from_iter(kafka.take_values(b"invoice").into_iter().flatten());
    let [row, update, delete, last] = &values[..] else { panic!("{values:?}") };
    assert_eq!(
        *row,
        json!({"type": "row", "key": "invoice", "value": "1", "commit_ts": row_ts.to_string()})
    );
    assert_eq!(
        *update,
        json!({"type": "change", "key": "invoice", "value": "2", "commit_ts": update_ts.to_string(), "id": update["id"]})
    );
    assert_eq!(delete.get("value"), Some(&Value::Null));
    assert_eq!([&last["value_base64"], &last["origin"]], ["/w==", "app"]);
    let status = client.get_feed_status("json").await.unwrap();
    assert_eq!(status.feed.shards[0].acknowledged.timestamp.0, end_ts);

    let end_ts = client.get_timestamp().await.unwrap().0;
    let line = format!("feed sink debezium {url} --format debezium --until {end_ts}");
    cluster.run(&line).await.assert_success();
    kafka.read_until(end_ts, 1).await;
    assert!(kafka.partitions.iter().all(|records| records.last().unwrap().value.is_none()));
    let values = kafka.take_values(br#"{"key":"invoice"}"#);
    let summarize =
        |it: &Value| json!([it["op"], it["before"], it["after"], it["source"]["snapshot"]]);
    let [first, second] = ["1", "2"].map(|value| json!({"key": "invoice", "value": value}));
    let expected = json!([
        ["r", null, first, "true"],
        ["u", first, second, "false"],
        ["d", second, null, "false"],
        null,
        ["c", null, {"key": "invoice", "value_base64": "/w=="}, "false"],
    ]);
    assert_eq!(Value::from_iter(values.iter().map(|it| it.as_ref().map(summarize))), expected);
    assert_eq!(parse_timestamp(&values[1].as_ref().unwrap()["source"]["commit_ts"]), update_ts);

    check_refused_starts(&cluster, &kafka).await;
}

#[tokio::test]
async fn restored_sink_reads_compressed_records_and_refuses_only_a_topic_with_a_lost_change() {
    let _guard = TEST_LOCK.lock().await;
    let (source, target) = (TestCluster::start().await, TestCluster::start_additional().await);
    let (early_topic, late_topic) = (Kafka::start(), Kafka::start());
    let run_sink = async |cluster: &TestCluster, name, kafka: &Kafka, until_ts| {
        cluster.run(&format!("feed sink {name} {} --until {until_ts}", kafka.url)).await
    };
    for name in ["early", "late"] {
        source.run(&format!("feed create {name}")).await.assert_success();
    }
    let kept_ts = source.put("charge", &"1".repeat(1000)).await;
    let backup = source.directory.path().join("backup");
    source.run(&format!("backup {}", backup.display())).await.assert_success();
    let lost_ts = source.put("charge", &"2".repeat(1000)).await;
    for (name, kafka, until_ts, codec) in
        [("early", &early_topic, kept_ts, "gzip"), ("late", &late_topic, lost_ts, "zstd")]
    {
        let path = source.directory.path().join("kafka.properties");
        std::fs::write(&path, format!("compression.type={codec}")).unwrap();
        let flags = format!("--until {until_ts} --kafka-config {}", path.display());
        source.run(&format!("feed sink {name} {} {flags}", kafka.url)).await.assert_success();
    }
    target.run(&format!("restore {}", backup.display())).await.assert_success();
    let until_ts = target.put("other", "1").await;

    let errors = [RDKafkaRespErr::RD_KAFKA_RESP_ERR_GROUP_AUTHORIZATION_FAILED; 2];
    early_topic.brokers.request_errors(RDKafkaApiKey::FindCoordinator, &errors);
    early_topic
        .brokers
        .request_errors(RDKafkaApiKey::Fetch, &[RDKafkaRespErr::RD_KAFKA_RESP_ERR__TRANSPORT]);
    run_sink(&target, "early", &early_topic, until_ts).await.assert_success();

    let client = target.connect().await;
    let fetch_shards = async || client.get_feed_status("late").await.unwrap().feed.shards;
    let expected_session = fetch_shards().await[0].session;
    let output = run_sink(&target, "late", &late_topic, until_ts).await;
    output.assert_error(&[&format!("a change at {lost_ts}"), "--initial-scan"]);
    assert_eq!(fetch_shards().await[0].session, expected_session, "the refusal has fenced");
}

async fn check_refused_starts(cluster: &TestCluster, kafka: &Kafka) {
    let url = &kafka.url;
    cluster.run("feed create whole --shards 2 --shard-by transaction").await.assert_success();
    cluster
        .run(&format!("feed sink whole {url} --shard 0"))
        .await
        .assert_error(&["--shard-by key"]);
    kafka
        .brokers
        .topic_error("absent", RDKafkaRespErr::RD_KAFKA_RESP_ERR_UNKNOWN_TOPIC_OR_PART)
        .unwrap();
    let line = format!("feed sink json {}", url.replace(TOPIC, "absent"));
    cluster.run(&line).await.assert_error(&["topic absent", "create it"]);

    let path = cluster.directory.path().join("kafka.properties");
    // The producer accepts TLS and SCRAM only if they are compiled in. The mock speaks neither.
    let scram = "security.protocol=SASL_SSL\nsasl.mechanism=SCRAM-SHA-512\nsasl.username=a\nsasl.password=secret";
    for (properties, fragment) in [
        ("sasl.pasword=secret", "sasl.pasword"),
        ("acks=1", "acks"),
        (scram, "no Kafka broker has answered"),
    ] {
        std::fs::write(&path, properties).unwrap();
        let line = format!("feed sink json {url} --timeout 3s --kafka-config {}", path.display());
        wait_until("the command has reached the cluster in time", async || {
            let output = cluster.run(&line).await;
            assert!(!output.is_success && !output.stderr.contains("secret"), "{output:?}");
            let has_connected = !output.stderr.contains("[unavailable]");
            assert!(!has_connected || output.stderr.contains(fragment), "{output:?}");
            has_connected
        })
        .await;
    }
}
