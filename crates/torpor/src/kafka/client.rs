//! librdkafka's producer, restricted to batches that a broker appends completely or not at all.

use std::net::Shutdown;
use std::os::fd::BorrowedFd;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI32, AtomicI64};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use procfs::process::{FDTarget, Process};
use rdkafka::bindings::{
    rd_kafka_message_broker_id, rd_kafka_pause_partitions, rd_kafka_resume_partitions,
};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::message::{Header, Message as _, OwnedHeaders};
use rdkafka::producer::{
    BaseRecord, DeliveryResult, Producer as _, ProducerContext, PurgeConfig, ThreadedProducer,
};
use rdkafka::{ClientConfig, ClientContext, Statistics, TopicPartitionList};
use socket2::Socket;
use tokio::sync::mpsc;

use super::records::Record;
use super::transmissions::Transmissions;
use crate::output::print_notice;

const NOTICE_INTERVAL: Duration = Duration::from_secs(10);

/// Each record of a batch holds a reference until its delivery report.
struct BatchReporter {
    errors: mpsc::UnboundedSender<KafkaError>,
    position: Arc<SharedPosition>,
}

struct SharedPosition {
    min_offset: AtomicI64,
    broker: AtomicI32,
}

/// An offset of a partition, and the ID of the broker that has reported it.
#[derive(Clone, Copy)]
pub struct BrokerOffset {
    pub broker: i32,
    pub offset: i64,
}

pub struct BatchOutcome {
    errors: mpsc::UnboundedReceiver<KafkaError>,
    position: Arc<SharedPosition>,
}

impl BatchOutcome {
    /// Succeeds once Kafka has acknowledged every record of the batch. Returns the offset of the first one,
    /// which a broker can omit for a repeated batch.
    pub async fn wait_for_result(mut self) -> Result<Option<BrokerOffset>, KafkaError> {
        if let Some(error) = self.errors.recv().await {
            return Err(error);
        }
        let offset = self.position.min_offset.load(SeqCst);
        Ok((offset >= 0)
            .then(|| BrokerOffset { broker: self.position.broker.load(SeqCst), offset }))
    }
}

#[derive(Debug, thiserror::Error)]
pub enum MetadataError {
    #[error("no Kafka broker has answered in {0:.0?}; check the URL and --kafka-config: {1}")]
    NoResponse(Duration, String),
    #[error("cannot use the topic {0}; create it, and allow writes to it: {1}")]
    TopicError(String, RDKafkaErrorCode),
}

#[derive(Default)]
struct Reports {
    /// The latest error of a connection, and when one was last printed.
    connection_error: Mutex<Option<(String, Instant)>>,
    transmissions: Mutex<Transmissions>,
}

/// librdkafka does not escape `client.id` in the first two fields, so this replaces them.
fn parse_statistics(json: &[u8]) -> serde_json::Result<Statistics> {
    let json = String::from_utf8_lossy(json);
    match json.rfind(r#""type": "producer""#) {
        Some(index) => {
            serde_json::from_str(&[r#"{"name": "", "client_id": "", "#, &json[index..]].concat())
        }
        None => serde_json::from_str(&json),
    }
}

impl ClientContext for Reports {
    fn stats_raw(&self, json: &[u8]) {
        let Ok(statistics) = parse_statistics(json) else { return };
        let partitions = statistics.topics.values().flat_map(|it| it.partitions.values());
        // Partition -1 holds the records whose partition the client does not know yet.
        let partitions = partitions.filter(|it| it.partition >= 0);
        self.transmissions.lock().expect("no holder panics").add_report(partitions);
    }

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
    type DeliveryOpaque = Arc<BatchReporter>;

    fn delivery(&self, result: &DeliveryResult<'_>, reporter: Arc<BatchReporter>) {
        match result {
            Ok(message) => {
                // SAFETY: the pointer is valid while `message` is borrowed.
                #[expect(unsafe_code, reason = "the binding does not offer this call")]
                let broker = unsafe { rd_kafka_message_broker_id(message.ptr()) };
                reporter.position.broker.store(broker, SeqCst);
                reporter.position.min_offset.fetch_min(message.offset(), SeqCst);
            }
            Err((error, _)) => _ = reporter.errors.send(error.clone()),
        }
    }
}

/// Dropping it discards every record that has not left this machine.
pub struct TopicClient {
    producer: ThreadedProducer<Reports>,
    topic: String,
    /// The `host:port` of each broker in the latest metadata that it has fetched.
    broker_addresses: Mutex<Vec<String>>,
}

impl TopicClient {
    pub fn create(config: &ClientConfig, topic: &str) -> Result<Self> {
        let producer = config.create_with_context(Reports::default()).map_err(describe_error)?;
        Ok(Self { producer, topic: topic.into(), broker_addresses: Mutex::default() })
    }

    pub fn list_broker_addresses(&self) -> Vec<String> {
        self.broker_addresses.lock().expect("no holder panics").clone()
    }

    /// Blocks for up to `timeout`.
    pub fn fetch_partition_count(&self, timeout: Duration) -> Result<u32, MetadataError> {
        let result = self.producer.client().fetch_metadata(Some(&self.topic), timeout);
        let metadata = result.map_err(|error| {
            let latest = self.producer.context().connection_error.lock().expect("no holder panics");
            let cause = latest.as_ref().map_or(error.to_string(), |it| it.0.clone());
            MetadataError::NoResponse(timeout, cause)
        })?;
        let addresses = metadata.brokers().iter().map(|broker| match broker.host() {
            host if host.contains(':') => format!("[{host}]:{}", broker.port()),
            host => format!("{host}:{}", broker.port()),
        });
        *self.broker_addresses.lock().expect("no holder panics") = addresses.collect();
        let code = match metadata.topics().first().map(|it| (it.error(), it.partitions().len())) {
            Some((None, count @ 1..)) => return Ok(count as u32),
            Some((Some(error), _)) => error.into(),
            _ => RDKafkaErrorCode::UnknownPartition,
        };
        Err(MetadataError::TopicError(self.topic.clone(), code))
    }

    /// Returns the offset of the next record of `partition`. Blocks for up to `timeout`.
    pub fn fetch_end_offset(&self, partition: u32, timeout: Duration) -> Result<i64, KafkaError> {
        Ok(self.producer.client().fetch_watermarks(&self.topic, partition as i32, timeout)?.1)
    }

    /// Is [`Self::fetch_end_offset`] for a client whose metadata no other call changes meanwhile.
    pub fn fetch_leader_offset(
        &self,
        partition: u32,
        timeout: Duration,
    ) -> Result<BrokerOffset, KafkaError> {
        let broker = self.fetch_leader(partition, timeout)?;
        Ok(BrokerOffset { broker, offset: self.fetch_end_offset(partition, timeout)? })
    }

    /// Returns the ID of the broker that leads `partition`. Blocks for up to `timeout`.
    pub fn fetch_leader(&self, partition: u32, timeout: Duration) -> Result<i32, KafkaError> {
        let metadata = self.producer.client().fetch_metadata(Some(&self.topic), timeout)?;
        let leader = (metadata.topics().iter().flat_map(|it| it.partitions()))
            .find(|it| it.id() == partition as i32)
            .ok_or(KafkaError::MetadataFetch(RDKafkaErrorCode::UnknownPartition))?
            .leader();
        Ok(leader)
    }

    /// Stays empty unless the configuration enables the statistics.
    pub fn lock_transmissions(&self) -> MutexGuard<'_, Transmissions> {
        self.producer.context().transmissions.lock().expect("no holder panics")
    }

    /// Ends the repetitions of every batch. Returns the argument for [`Transmissions::is_idle_since`].
    pub fn stop_sending(&self, partition_count: u32) -> u64 {
        // It fails only for a partition that the client does not know, and so does not send to.
        self.set_paused(&mut self.list_partitions(partition_count), true);
        self.lock_transmissions().get_report_count()
    }

    /// Sends nothing more until [`Self::resume_sending`], not even what the kernel has buffered. The batches keep
    /// their sequence numbers, so a broker ignores a late copy. Returns `false` if the client must be dropped instead.
    pub fn suspend_sending(&self, partition_count: u32, broker_ports: &[u16]) -> bool {
        self.set_paused(&mut self.list_partitions(partition_count), true)
            && reset_connections(broker_ports).is_ok()
    }

    /// Returns `false` if a partition stays paused.
    pub fn resume_sending(&self, partition_count: u32) -> bool {
        let is_resumed = self.set_paused(&mut self.list_partitions(partition_count), false);
        _ = self.producer.flush(Duration::ZERO);
        is_resumed
    }

    fn list_partitions(&self, partition_count: u32) -> TopicPartitionList {
        let mut partitions = TopicPartitionList::new();
        partitions.add_partition_range(&self.topic, 0, partition_count as i32 - 1);
        partitions
    }

    /// Sends the records of each partition in one request, provided that they are within the batch limits,
    /// that the partition has no other batch in progress, and that this client has the topic's metadata.
    pub fn send_batches(&self, batches: &[(u32, Vec<&Record>)]) -> Vec<BatchOutcome> {
        // Unless the partition is paused, a broker's thread can take the first records before the last is queued.
        let mut partitions = TopicPartitionList::new();
        for (partition, _) in batches.iter().filter(|(_, records)| records.len() > 1) {
            partitions.add_partition(&self.topic, *partition as i32);
        }
        let is_paused = self.set_paused(&mut partitions, true);
        let outcomes = batches.iter().map(|(partition, records)| {
            let (sender, receiver) = mpsc::unbounded_channel();
            let position =
                Arc::new(SharedPosition { min_offset: i64::MAX.into(), broker: (-1).into() });
            let reporter = Arc::new(BatchReporter { errors: sender, position: position.clone() });
            let result = match is_paused {
                true => {
                    records.iter().try_for_each(|it| self.queue_record(*partition, it, &reporter))
                }
                false => Err(KafkaError::MessageProduction(RDKafkaErrorCode::UnknownPartition)),
            };
            _ = result.map_err(|error| reporter.errors.send(error));
            BatchOutcome { errors: receiver, position }
        });
        let outcomes = outcomes.collect();
        if partitions.count() > 0 {
            self.set_paused(&mut partitions, false);
            // Unlike a resumption, a flush wakes the brokers' threads.
            _ = self.producer.flush(Duration::ZERO);
        }
        outcomes
    }

    /// Returns the error that has failed every partition, if any.
    pub fn get_fatal_error(&self) -> Option<(RDKafkaErrorCode, String)> {
        self.producer.client().fatal_error()
    }

    fn queue_record(
        &self,
        partition: u32,
        record: &Record,
        reporter: &Arc<BatchReporter>,
    ) -> Result<(), KafkaError> {
        let mut message =
            BaseRecord::<[u8], [u8], _>::with_opaque_to(&self.topic, reporter.clone())
                .partition(partition as i32)
                .key(&record.key);
        message.payload = record.value.as_deref();
        message.headers = (!record.headers.is_empty()).then(|| {
            record.headers.iter().fold(OwnedHeaders::new(), |headers, (key, value)| {
                headers.insert(Header { key, value: Some(value) })
            })
        });
        self.producer.send(message).map_err(|(error, _)| error)
    }

    /// Returns whether the change has taken effect for all `partitions`.
    fn set_paused(&self, partitions: &mut TopicPartitionList, is_paused: bool) -> bool {
        if partitions.count() == 0 {
            return true;
        }
        let call = if is_paused { rd_kafka_pause_partitions } else { rd_kafka_resume_partitions };
        // SAFETY: both pointers are valid, and the call writes only the error fields of `partitions`.
        #[expect(unsafe_code, reason = "the binding offers these calls only to consumers")]
        let code = unsafe { call(self.producer.client().native_ptr(), partitions.ptr()) };
        RDKafkaErrorCode::from(code) == RDKafkaErrorCode::NoError
            && partitions.elements().iter().all(|it| it.error().is_ok())
    }
}

impl Drop for TopicClient {
    fn drop(&mut self) {
        if self.producer.in_flight_count() > 0 {
            // The other sockets need no lingering either.
            _ = visit_sockets(disable_linger);
            self.producer.purge(PurgeConfig::default().queue().inflight().non_blocking());
        }
    }
}

/// By default the kernel keeps sending the data of a closed socket for minutes, so a request would arrive after
/// a partition has healed.
fn disable_linger(socket: &Socket) {
    _ = socket.set_linger(Some(Duration::ZERO));
}

/// Makes librdkafka close its connections to `peer_ports`, which discards their unsent data.
fn reset_connections(peer_ports: &[u16]) -> Result<()> {
    visit_sockets(|socket| {
        let peer = socket.peer_addr().ok().and_then(|it| it.as_socket());
        if peer.is_some_and(|it| peer_ports.contains(&it.port())) {
            disable_linger(socket);
            _ = socket.shutdown(Shutdown::Both);
        }
    })
}

/// Visits every socket of this process, since the binding does not expose its own.
fn visit_sockets(visit_socket: impl Fn(&Socket)) -> Result<()> {
    let descriptors = Process::myself()?.fd()?.flatten();
    for descriptor in descriptors.filter(|it| matches!(it.target, FDTarget::Socket(_))) {
        // SAFETY: if another thread has closed the descriptor, the duplication fails or gives another file.
        #[expect(unsafe_code, reason = "librdkafka owns the descriptor")]
        let original = unsafe { BorrowedFd::borrow_raw(descriptor.fd) };
        if let Ok(duplicate) = original.try_clone_to_owned() {
            visit_socket(&duplicate.into());
        }
    }
    Ok(())
}

pub fn describe_error(error: KafkaError) -> anyhow::Error {
    match error {
        // Its own message has the value, which can be a password.
        KafkaError::ClientConfig(_, reason, name, _) => anyhow!("Kafka property {name}: {reason}"),
        error => anyhow!("cannot create the Kafka producer: {error}"),
    }
}
