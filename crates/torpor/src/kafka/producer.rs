//! Commits records in Kafka transactions. A new producer fences every earlier one of its topic, feed and shard, so
//! a broker refuses their late requests.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Instant;

use anyhow::anyhow;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::message::{Header, OwnedHeaders};
use rdkafka::producer::{
    BaseRecord, DeliveryResult, Producer as _, ProducerContext, ThreadedProducer,
};
use rdkafka::{ClientContext, Message};
use torpor_proto::error::abbreviate_key;

use super::config::TRANSACTIONAL_ID_PROPERTY;
use super::progress::{Progress, ProgressHeader};
use super::records::{EPOCH_HEADER, PROGRESS_HEADER, Record};
use super::topic::{ConnectionErrors, Failure, Topic};

const REMEDY: &str = "nothing was skipped, so correct the cause and start the sink again";
const NO_TRANSACTIONS_REMEDY: &str =
    "if the brokers have no transactions, put `transactional.id=` in --kafka-config";
/// Follows the symptom of a topic that has lost its records.
pub const NEW_TOPIC_REMEDY: &str = "so it has probably been deleted and created again; start the \
    sink again, after `torpor feed seek` if the topic needs earlier changes";

struct Report {
    partition: usize,
    /// Among the transaction's records of that partition.
    index: usize,
    offset: Result<i64, KafkaError>,
}

struct Reporter {
    connection_errors: ConnectionErrors,
    reports: Sender<Report>,
}

impl ClientContext for Reporter {
    fn error(&self, error: KafkaError, reason: &str) {
        self.connection_errors.error(error, reason);
    }
}

impl ProducerContext for Reporter {
    type DeliveryOpaque = usize;

    fn delivery(&self, result: &DeliveryResult<'_>, index: usize) {
        let (message, offset) = match result {
            Ok(message) => (message, Ok(message.offset())),
            Err((error, message)) => (message, Err(error.clone())),
        };
        _ = self.reports.send(Report { partition: message.partition() as usize, index, offset });
    }
}

pub struct Transaction {
    /// By partition.
    pub records: Vec<Vec<Arc<Record>>>,
    pub progress: Progress,
    /// By partition, the offset that follows the last committed record. Zero before the first.
    pub end_offsets: Vec<i64>,
}

/// After any failure, a new producer replaces it, which also aborts its transaction. Every method blocks.
pub struct Producer {
    client: ThreadedProducer<Reporter>,
    topic: Arc<Topic>,
    reports: Receiver<Report>,
}

impl Producer {
    pub fn start(topic: Arc<Topic>, feed: &str, shard: u32) -> Result<Self, Failure> {
        let (sender, reports) = mpsc::channel();
        let id = format!("torpor/{}/{feed}/{shard}", topic.name);
        let mut properties = topic.config.build_producer_properties();
        if topic.config.has_transactions {
            properties.set(TRANSACTIONAL_ID_PROPERTY, &id);
        }
        let reporter =
            Reporter { connection_errors: topic.connection_errors.clone(), reports: sender };
        let producer = Self { client: topic.create_client(properties, reporter)?, topic, reports };
        if !producer.topic.config.has_transactions {
            return Ok(producer);
        }
        producer.client.init_transactions(producer.topic.config.timeout).map_err(|error| {
            Failure::from_kafka(&error, || {
                format!(
                    "cannot use the transactional ID {id}: {error}; allow the sink to write with it, or {NO_TRANSACTIONS_REMEDY}"
                )
            })
        })?;
        Ok(producer)
    }

    /// Returns the new `end_offsets`.
    pub fn commit_transaction(&self, transaction: &Transaction) -> Result<Vec<i64>, Failure> {
        let timeout = self.topic.config.timeout;
        let convert_error = |error: KafkaError| {
            Failure::from_kafka(&error, || {
                format!(
                    "Kafka has refused a transaction: {error}; {REMEDY}; {NO_TRANSACTIONS_REMEDY}"
                )
            })
        };
        let write_records = || self.write_records(transaction, Instant::now() + timeout);
        let end_offsets = if self.topic.config.has_transactions {
            self.client.begin_transaction().map_err(convert_error)?;
            let result = write_records();
            if let Err(Failure::Permanent(_)) = result {
                // No successor would do so, and an open transaction blocks the consumers until its timeout.
                _ = self.client.abort_transaction(timeout);
            }
            let end_offsets = result?;
            self.client.commit_transaction(timeout).map_err(convert_error)?;
            end_offsets
        } else {
            write_records()?
        };
        end_offsets.ok_or_else(|| Failure::Transient("records were discarded".into()))
    }

    /// Returns `None` if librdkafka has discarded records. The commit then fails with the cause.
    ///
    /// A broker accepts any sequence number from a producer that it does not know or has forgotten, so a batch could
    /// pass a refused one. It forgets none with an open transaction, so each partition first gets a single record.
    fn write_records(
        &self,
        transaction: &Transaction,
        deadline: Instant,
    ) -> Result<Option<Vec<i64>>, Failure> {
        let mut end_offsets = transaction.end_offsets.clone();
        for (start, max_count) in [(0, 1), (1, usize::MAX)] {
            let mut pending_count = 0;
            for (partition, records) in transaction.records.iter().enumerate() {
                for (index, record) in records.iter().enumerate().skip(start).take(max_count) {
                    self.queue_record(transaction, partition, index)
                        .map_err(|error| describe_failure(record, &error))?;
                    pending_count += 1;
                }
            }
            if !self.wait_for_reports(transaction, pending_count, &mut end_offsets, deadline)? {
                return Ok(None);
            }
        }
        Ok(Some(end_offsets))
    }

    fn queue_record(
        &self,
        transaction: &Transaction,
        partition: usize,
        index: usize,
    ) -> Result<(), KafkaError> {
        let records = &transaction.records[partition];
        let record = &records[index];
        let progress = (index == 0 || index + 1 == records.len()).then(|| {
            let (progress, min_offset) =
                (transaction.progress.clone(), transaction.end_offsets[partition]);
            let header = serde_json::to_vec(&ProgressHeader { progress, min_offset });
            (PROGRESS_HEADER, header.expect("its keys are strings"))
        });
        let epoch = (!self.topic.config.has_transactions).then(|| {
            let Progress { feed, shard, epoch, .. } = &transaction.progress;
            (EPOCH_HEADER, format!("{feed}/{shard}/{epoch}").into_bytes())
        });
        let mut message = BaseRecord::<[u8], [u8], _>::with_opaque_to(&self.topic.name, index)
            .partition(partition as i32)
            .key(&record.key);
        message.payload = record.value.as_deref();
        for (name, value) in record.headers.iter().chain(&epoch).chain(&progress) {
            let header = Header { key: name.to_str().expect("it is ASCII"), value: Some(value) };
            message.headers =
                Some(message.headers.unwrap_or_else(OwnedHeaders::new).insert(header));
        }
        self.client.send(message).map_err(|(error, _)| error)
    }

    /// Returns `false` if librdkafka has discarded records, although no broker has refused one.
    fn wait_for_reports(
        &self,
        transaction: &Transaction,
        report_count: usize,
        end_offsets: &mut [i64],
        deadline: Instant,
    ) -> Result<bool, Failure> {
        let mut is_complete = true;
        for _ in 0..report_count {
            let report =
                self.reports.recv_timeout(deadline.saturating_duration_since(Instant::now()));
            let Ok(Report { partition, index, offset }) = report else {
                return Err(Failure::Transient(format!(
                    "no acknowledgement for {:.0?}; check the brokers, the topic's min.insync.replicas and the client's rights",
                    self.topic.config.timeout
                )));
            };
            let expected_offset = transaction.end_offsets[partition];
            match offset {
                Ok(offset) if offset >= end_offsets[partition] => {
                    end_offsets[partition] = offset + 1
                }
                Ok(offset) if (0..expected_offset).contains(&offset) => {
                    return Err(anyhow!("partition {partition} of the topic is at offset {offset} instead of {expected_offset}, {NEW_TOPIC_REMEDY}").into());
                }
                // librdkafka reports a batch as delivered if a later one has been.
                Ok(_) => {
                    return Err(Failure::Transient(format!(
                        "partition {partition} has not confirmed the order of its records"
                    )));
                }
                Err(error)
                    if matches!(
                        error.rdkafka_error_code(),
                        Some(RDKafkaErrorCode::PurgeQueue | RDKafkaErrorCode::PurgeInflight)
                    ) =>
                {
                    is_complete = false;
                }
                Err(error) => {
                    // A refusal fails the whole batch, and the most likely cause is its largest record.
                    let mut batch_bytes = 0;
                    let batch = transaction.records[partition][index..].iter().take_while(|it| {
                        let is_in_batch = batch_bytes == 0
                            || index > 0
                                && batch_bytes + it.estimate_bytes()
                                    <= self.topic.config.max_batch_bytes;
                        batch_bytes += it.estimate_bytes();
                        is_in_batch
                    });
                    let record =
                        batch.max_by_key(|it| it.estimate_bytes()).expect("a batch has a record");
                    return Err(describe_failure(record, &error));
                }
            }
        }
        Ok(is_complete)
    }
}

fn describe_failure(record: &Record, error: &KafkaError) -> Failure {
    Failure::from_kafka(error, || {
        format!(
            "Kafka has refused the record of key \"{}\" ({} bytes): {}; {REMEDY}",
            abbreviate_key(&record.key),
            record.value.as_ref().map_or(0, Vec::len),
            error.rdkafka_error_code().unwrap_or(RDKafkaErrorCode::Unknown),
        )
    })
}
