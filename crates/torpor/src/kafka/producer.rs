//! An idempotent producer of one topic, which reports when Kafka has acknowledged a group of records.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::message::{Header, OwnedHeaders};
use rdkafka::producer::{
    BaseRecord, DeliveryResult, Producer as _, ProducerContext, ThreadedProducer,
};
use rdkafka::{ClientConfig, ClientContext, Message};
use tokio::sync::{oneshot, watch};
use torpor_proto::error::abbreviate_key;

use super::records::Record;
use crate::output::print_notice;

const FULL_QUEUE_DELAY: Duration = Duration::from_millis(2);
const NOTICE_INTERVAL: Duration = Duration::from_secs(10);

/// Each record holds a reference until its delivery report, so dropping the last one completes the group.
pub struct RecordGroup {
    _completion_sender: oneshot::Sender<()>,
}

pub struct GroupCompletion(oneshot::Receiver<()>);

pub fn create_group() -> (Arc<RecordGroup>, GroupCompletion) {
    let (sender, receiver) = oneshot::channel();
    (Arc::new(RecordGroup { _completion_sender: sender }), GroupCompletion(receiver))
}

#[derive(Default)]
struct Reports {
    /// Set before the failed record leaves its group.
    failure: watch::Sender<Option<Failure>>,
    /// The latest error of a connection, and when one was last printed.
    connection_error: Mutex<Option<(String, Instant)>>,
}

struct Failure {
    message: String,
    /// A refusal also fails the other records of its batch, and purges the queue. The most likely cause has
    /// the highest rank.
    rank: (bool, usize),
}

impl Reports {
    fn record_failure(&self, error: &KafkaError, key: &[u8], value_bytes: usize) {
        use RDKafkaErrorCode::{Fatal, PurgeInflight, PurgeQueue};
        let is_refusal =
            !matches!(error.rdkafka_error_code(), Some(Fatal | PurgeInflight | PurgeQueue));
        let rank = (is_refusal, value_bytes);
        self.failure.send_if_modified(|failure| {
            let is_cause = failure.as_ref().is_none_or(|it| it.rank < rank);
            if is_cause {
                let key = abbreviate_key(key);
                let reason =
                    error.rdkafka_error_code().map_or(error.to_string(), |it| it.to_string());
                let message =
                    format!("the record of key \"{key}\" ({value_bytes} bytes): {reason}");
                *failure = Some(Failure { message, rank });
            }
            is_cause
        });
    }
}

impl ClientContext for Reports {
    fn error(&self, error: KafkaError, reason: &str) {
        // This summary follows the error that names the cause.
        if error.rdkafka_error_code() == Some(RDKafkaErrorCode::AllBrokersDown) {
            return;
        }
        let mut latest = self.connection_error.lock().expect("no holder panics");
        let print_time = latest.take().map(|it| it.1).filter(|it| it.elapsed() < NOTICE_INTERVAL);
        if print_time.is_none() {
            print_notice(format_args!("kafka: {reason}"));
        }
        *latest = Some((reason.into(), print_time.unwrap_or_else(Instant::now)));
    }
}

impl ProducerContext for Reports {
    type DeliveryOpaque = Arc<RecordGroup>;

    fn delivery(&self, result: &DeliveryResult<'_>, _group: Arc<RecordGroup>) {
        if let Err((error, record)) = result {
            self.record_failure(error, record.key().unwrap_or_default(), record.payload_len());
        }
    }
}

pub struct Producer {
    client: ThreadedProducer<Reports>,
    topic: String,
    partition_count: AtomicU32,
}

impl Producer {
    /// Fails unless a broker describes `topic` within `timeout`.
    pub async fn connect(
        config: &ClientConfig,
        topic: String,
        timeout: Duration,
    ) -> Result<Arc<Self>> {
        let client =
            config.create_with_context(Reports::default()).map_err(|error| match error {
                // Its own message has the value, which can be a password.
                KafkaError::ClientConfig(_, reason, name, _) => {
                    anyhow!("Kafka property {name}: {reason}")
                }
                error => anyhow!("cannot create the Kafka producer: {error}"),
            })?;
        let producer = Arc::new(Self { client, topic, partition_count: AtomicU32::new(0) });
        producer.refresh_partition_count(timeout).await?;
        Ok(producer)
    }

    pub async fn refresh_partition_count(self: &Arc<Self>, timeout: Duration) -> Result<()> {
        let producer = self.clone();
        let count = tokio::task::spawn_blocking(move || producer.fetch_partition_count(timeout));
        // A topic never loses a partition, but a broker's metadata can be outdated.
        self.partition_count.fetch_max(count.await??, Relaxed);
        Ok(())
    }

    fn fetch_partition_count(&self, timeout: Duration) -> Result<u32> {
        let topic = &self.topic;
        let metadata = self.client.client().fetch_metadata(Some(topic), timeout).map_err(|error| {
            let latest = self.client.context().connection_error.lock().expect("no holder panics");
            let cause = latest.as_ref().map_or(error.to_string(), |it| it.0.clone());
            anyhow!("no Kafka broker has answered in {timeout:.0?}; check the URL and --kafka-config: {cause}")
        })?;
        match metadata.topics().first().map(|it| (it.error(), it.partitions().len())) {
            Some((None, count @ 1..)) => Ok(count as u32),
            Some((Some(error), _)) => bail!(
                "cannot use the topic {topic}; create it, and allow writes to it: {}",
                RDKafkaErrorCode::from(error)
            ),
            _ => bail!("the topic {topic} has no partition; create it"),
        }
    }

    /// Queues `record` for the partition of `key`.
    pub async fn send_record(
        &self,
        key: &[u8],
        record: &Record<'_>,
        group: &Arc<RecordGroup>,
    ) -> Result<()> {
        let partition = crc32fast::hash(key) % self.partition_count.load(Relaxed);
        self.send_to_partition(partition, record, group).await
    }

    pub async fn broadcast_record(
        &self,
        record: &Record<'_>,
        group: &Arc<RecordGroup>,
    ) -> Result<()> {
        for partition in 0..self.partition_count.load(Relaxed) {
            self.send_to_partition(partition, record, group).await?;
        }
        Ok(())
    }

    async fn send_to_partition(
        &self,
        partition: u32,
        record: &Record<'_>,
        group: &Arc<RecordGroup>,
    ) -> Result<()> {
        let mut message = BaseRecord::<[u8], [u8], _>::with_opaque_to(&self.topic, group.clone())
            .partition(partition as i32)
            .key(&record.key);
        message.payload = record.value.as_deref();
        message.headers = (record.header.as_ref())
            .map(|(key, value)| OwnedHeaders::new().insert(Header { key, value: Some(value) }));
        while let Err((error, returned)) = self.client.send(message) {
            if error.rdkafka_error_code() != Some(RDKafkaErrorCode::QueueFull) {
                let value_bytes = returned.payload.map_or(0, <[u8]>::len);
                self.client.context().record_failure(&error, &record.key, value_bytes);
                return Err(self.wait_for_failure().await);
            }
            message = returned;
            tokio::time::sleep(FULL_QUEUE_DELAY).await;
        }
        Ok(())
    }

    /// Succeeds once Kafka has acknowledged every record of the group, unless any record has failed.
    pub async fn wait_for_group(&self, completion: GroupCompletion) -> Result<()> {
        _ = completion.0.await;
        let has_failed = self.client.context().failure.borrow().is_some();
        if has_failed { Err(self.wait_for_failure().await) } else { Ok(()) }
    }

    pub async fn wait_for_failure(&self) -> anyhow::Error {
        /// The reports of one refusal arrive in any order.
        const REPORT_DELAY: Duration = Duration::from_millis(300);
        let failure = &self.client.context().failure;
        _ = failure.subscribe().wait_for(Option::is_some).await.map(drop);
        tokio::time::sleep(REPORT_DELAY).await;
        let failure = failure.borrow();
        let Failure { message, rank: (is_refusal, _) } = failure.as_ref().expect("it was awaited");
        let cause = self.client.client().fatal_error().filter(|_| !is_refusal);
        anyhow!(
            "Kafka has refused {message}{}; nothing was skipped, so correct the cause and start the sink again",
            cause.map_or(String::new(), |(_, reason)| format!(" ({reason})"))
        )
    }
}
