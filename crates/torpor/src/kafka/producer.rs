//! Writes records to the partitions of one topic in order, and reports when Kafka has acknowledged a group of them.
//!
//! A partition has at most one batch in progress. Idempotence cannot order several: a broker accepts any sequence
//! number from a producer that it does not know or has forgotten, and librdkafka then reports the earlier batches
//! as delivered, even if they have failed.

use std::collections::{BTreeSet, VecDeque};
use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use rdkafka::ClientConfig;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use tokio::sync::{Notify, Semaphore, oneshot};
use tokio::time::sleep;
use torpor_proto::error::abbreviate_key;

use super::client::{BrokerOffset, MetadataError, TopicClient};
use super::config::{BOOTSTRAP_PROPERTY, ProducerConfig};
use super::lost_changes::{LostChangeSearch, OldRecords};
use super::records::Record;
use super::session::Session;
use super::transmissions::STATISTICS_PROPERTY;
use crate::output::print_notice;

/// The shortest time between two rounds of batches, in which the next ones fill.
const BATCH_INTERVAL: Duration = Duration::from_millis(2);
const SESSION_POLL_INTERVAL: Duration = Duration::from_millis(200);
const RESTART_DELAY: Duration = Duration::from_millis(500);
/// A partition without an acknowledgement for this long gets a single record first. The client may lack the topic's
/// metadata by then, and could divide a longer batch when that arrives.
const MAX_IDLE_TIME: Duration = Duration::from_secs(1);
/// librdkafka repeats a batch without a report while a broker refuses it with an error that may end.
const STALL_NOTICE_INTERVAL: Duration = Duration::from_secs(10);
const MIN_OFFSET_QUERY_TIMEOUT: Duration = Duration::from_secs(5);
/// An old broker can report a low offset just after it has become the leader.
const MAX_LOW_OFFSET_COUNT: u32 = 3;

const REMEDY: &str = "nothing was skipped, so correct the cause and start the sink again";

/// A partition lacks records that Kafka has acknowledged.
#[derive(Debug, thiserror::Error)]
#[error("partition {partition} of the topic is at offset {offset} instead of {expected_offset}")]
pub struct RecordsLost {
    partition: u32,
    offset: i64,
    expected_offset: i64,
}

/// Each record holds a reference until Kafka has acknowledged it, so dropping the last one completes the group.
pub struct RecordGroup {
    _completion_sender: oneshot::Sender<()>,
}

pub struct GroupCompletion(oneshot::Receiver<()>);

impl GroupCompletion {
    /// Never returns if a record of the group has failed.
    pub async fn wait_for_acknowledgements(self) {
        _ = self.0.await;
    }
}

pub fn create_group() -> (Arc<RecordGroup>, GroupCompletion) {
    let (sender, receiver) = oneshot::channel();
    (Arc::new(RecordGroup { _completion_sender: sender }), GroupCompletion(receiver))
}

#[derive(Default)]
struct Partition {
    /// A record leaves only when Kafka has acknowledged it.
    queue: VecDeque<(Record, Arc<RecordGroup>)>,
    /// How many records at the front of `queue` form the batch in progress.
    batch_record_count: usize,
    acknowledgement_time: Option<Instant>,
    /// Follows the offset of the last acknowledged record. Zero before the first.
    end_offset: i64,
    /// Of the last acknowledged batch.
    batch_offset: Option<BrokerOffset>,
    /// When the batch in progress was first sent, by any client.
    batch_start_time: Option<Instant>,
}

impl Partition {
    fn list_batch_records(&self) -> impl Iterator<Item = &Record> {
        self.queue.iter().take(self.batch_record_count).map(|(record, _)| record)
    }

    /// Returns `None` if the partition has no record, or a batch in progress.
    fn start_batch(&mut self, config: &ProducerConfig) -> Option<Vec<&Record>> {
        if self.batch_record_count > 0 || self.queue.is_empty() {
            return None;
        }
        let is_active = self.acknowledgement_time.is_some_and(|it| it.elapsed() < MAX_IDLE_TIME);
        let mut batch_bytes = 0;
        let records = self.queue.iter().take(if is_active { config.max_batch_records } else { 1 });
        let fitting_records = records.take_while(|(record, _)| {
            batch_bytes += record.estimate_max_bytes();
            batch_bytes <= config.max_batch_bytes
        });
        self.batch_record_count = fitting_records.count().max(1);
        self.batch_start_time.get_or_insert_with(Instant::now);
        Some(self.list_batch_records().collect())
    }
}

pub struct Producer {
    config: ProducerConfig,
    topic: String,
    /// A request for metadata blocks, and must not keep a client with records alive.
    metadata_client: Arc<TopicClient>,
    /// Twice the duration of the latest query, whether that has succeeded or timed out.
    offset_query_timeout: Mutex<Duration>,
    partitions: Mutex<Vec<Partition>>,
    free_queue_bytes: Semaphore,
    new_records: Notify,
}

impl Producer {
    /// Fails unless a broker describes `topic` within `timeout`.
    pub async fn connect(config: ProducerConfig, topic: String, timeout: Duration) -> Result<Self> {
        let mut producer = Self {
            metadata_client: Arc::new(TopicClient::create(&config.properties, &topic)?),
            offset_query_timeout: MIN_OFFSET_QUERY_TIMEOUT.into(),
            partitions: Mutex::default(),
            free_queue_bytes: Semaphore::new(config.max_queue_bytes),
            new_records: Notify::new(),
            config,
            topic,
        };
        producer.refresh_partition_count(timeout).await?;
        // Once all brokers have failed, librdkafka forgets all but those of its configuration.
        producer.config.properties = producer.build_properties();
        producer.metadata_client =
            Arc::new(TopicClient::create(&producer.config.properties, &producer.topic)?);
        Ok(producer)
    }

    /// Returns the count that a broker reports, which can be below [`Self::get_partition_count`].
    pub async fn refresh_partition_count(&self, timeout: Duration) -> Result<u32, MetadataError> {
        let count = query_brokers(self.metadata_client.clone(), move |it| {
            it.fetch_partition_count(timeout)
        })
        .await?;
        // A topic never loses a partition, but a broker's metadata can be outdated.
        let max_count = count.max(self.get_partition_count());
        self.lock_partitions().resize_with(max_count as usize, Partition::default);
        Ok(count)
    }

    /// Is [`LostChangeSearch::check_topic`] for this topic.
    pub async fn check_lost_changes(&self, search: LostChangeSearch) -> Result<OldRecords> {
        let (properties, partition_count) = (self.build_properties(), self.get_partition_count());
        let (topic, timeout) = (self.topic.clone(), self.config.request_timeout);
        run_on_thread(move || search.check_topic(properties, &topic, partition_count, timeout))
            .await
    }

    /// Waits until a broker confirms that the topic is still the one that has acknowledged the records. One
    /// partition shows that, since the offsets of a new topic start at zero.
    ///
    /// A deposed leader that is cut off from the other brokers reports a low offset too. But that offset
    /// does not rise, and is not below one that this broker has acknowledged.
    pub async fn verify_end_offset(&self) -> Result<()> {
        let first_partition = ((0..).zip(self.lock_partitions().iter()))
            .find_map(|(index, it)| Some((index, it.end_offset, it.batch_offset?.broker)));
        let Some((partition, expected_offset, leader)) = first_partition else { return Ok(()) };
        let (mut low_offset_count, mut max_offset, mut notice_time) = (0, -1, Instant::now());
        loop {
            let client = self.metadata_client.clone();
            let result =
                match self.query_offset(client, partition, TopicClient::fetch_end_offset).await {
                    Ok(offset) if offset >= expected_offset => return Ok(()),
                    // A new client asks any broker for the leader.
                    Ok(_) => {
                        let client = Arc::new(self.create_client()?);
                        self.query_offset(client, partition, TopicClient::fetch_leader_offset).await
                    }
                    Err(error) => Err(error),
                };
            let problem = match result {
                Ok(BrokerOffset { offset, .. }) if offset >= expected_offset => return Ok(()),
                Ok(BrokerOffset { broker, offset }) => {
                    low_offset_count += u32::from(broker == leader || offset > max_offset);
                    max_offset = max_offset.max(offset);
                    let loss = RecordsLost { partition, offset, expected_offset };
                    ensure!(low_offset_count < MAX_LOW_OFFSET_COUNT, loss);
                    format!("{loss} at broker {broker}, which is outdated or has a new topic")
                }
                // With such a broker, only the offsets of the next batches show a loss.
                Err(KafkaError::MetadataFetch(RDKafkaErrorCode::UnsupportedFeature)) => {
                    return Ok(());
                }
                Err(error) => format!("partition {partition}: no end offset: {error}"),
            };
            if notice_time.elapsed() >= STALL_NOTICE_INTERVAL {
                notice_time = Instant::now();
                print_notice(format_args!("kafka: {problem}; retrying"));
            }
            sleep(RESTART_DELAY).await;
            // The partition may have another leader.
            _ = self.refresh_partition_count(self.get_offset_query_timeout()).await;
        }
    }

    async fn query_offset<T: Send + 'static>(
        &self,
        client: Arc<TopicClient>,
        partition: u32,
        query: fn(&TopicClient, u32, Duration) -> Result<T, KafkaError>,
    ) -> Result<T, KafkaError> {
        let (timeout, start_time) = (self.get_offset_query_timeout(), Instant::now());
        let result = tokio::select! {
            result = query_brokers(client, move |it| query(it, partition, timeout)) => result,
            // librdkafka keeps the query at a failed leader until `timeout`.
            () = self.wait_for_leader_change(partition), if timeout > MIN_OFFSET_QUERY_TIMEOUT => {
                Err(KafkaError::MetadataFetch(RDKafkaErrorCode::NotLeaderForPartition))
            }
            never = report_pending_query(partition) => match never {},
        };
        // A query has two requests.
        let next_timeout = 2 * start_time.elapsed().min(self.config.request_timeout);
        *self.offset_query_timeout.lock().expect("no holder panics") = next_timeout;
        result
    }

    async fn wait_for_leader_change(&self, partition: u32) {
        let mut first_leader = None;
        loop {
            let query =
                move |it: &TopicClient| it.fetch_leader(partition, MIN_OFFSET_QUERY_TIMEOUT);
            if let Ok(leader) = query_brokers(self.metadata_client.clone(), query).await
                && *first_leader.get_or_insert(leader) != leader
            {
                return;
            }
            sleep(MIN_OFFSET_QUERY_TIMEOUT).await;
        }
    }

    fn get_offset_query_timeout(&self) -> Duration {
        MIN_OFFSET_QUERY_TIMEOUT.max(*self.offset_query_timeout.lock().expect("no holder panics"))
    }

    /// Returns whether `partition` or a later one has acknowledged a batch within `duration`.
    pub fn has_acknowledgement_from(&self, partition: u32, duration: Duration) -> bool {
        let partitions = self.lock_partitions();
        let times = partitions.iter().skip(partition as usize);
        times.filter_map(|it| it.acknowledgement_time).any(|it| it.elapsed() < duration)
    }

    pub fn get_partition_count(&self) -> u32 {
        self.lock_partitions().len() as u32
    }

    /// Queues `record` for the partition of `key`.
    pub async fn send_record(&self, key: &[u8], record: Record, group: &Arc<RecordGroup>) {
        let partition = compute_partition(key, self.get_partition_count());
        self.send_to_partition(partition, record, group).await;
    }

    pub async fn broadcast_record(
        &self,
        record: &Record,
        partition_count: u32,
        group: &Arc<RecordGroup>,
    ) {
        for partition in 0..partition_count {
            self.send_to_partition(partition, record.clone(), group).await;
        }
    }

    async fn send_to_partition(&self, partition: u32, record: Record, group: &Arc<RecordGroup>) {
        let permit = self.free_queue_bytes.acquire_many(self.count_queue_bytes(&record)).await;
        permit.expect("the semaphore is never closed").forget();
        self.lock_partitions()[partition as usize].queue.push_back((record, group.clone()));
        self.new_records.notify_one();
    }

    /// A record above the queue's limit takes the whole queue.
    fn count_queue_bytes(&self, record: &Record) -> u32 {
        let ProducerConfig { max_queue_bytes, max_queue_records, .. } = self.config;
        let min_bytes = max_queue_bytes / max_queue_records;
        record.estimate_max_bytes().clamp(min_bytes, max_queue_bytes) as u32
    }

    /// Writes the queued records while `session` is confirmed, until a broker refuses one.
    pub async fn write_records(&self, session: &Session) -> Result<Infallible> {
        tokio::select! {
            result = self.run_clients(session) => result,
            never = self.report_stalls(session) => match never {},
        }
    }

    /// Returns its age and its partition.
    fn find_oldest_batch(&self) -> Option<(Duration, usize)> {
        (self.lock_partitions().iter().enumerate())
            .filter_map(|(index, it)| Some((it.batch_start_time?.elapsed(), index)))
            .max()
    }

    /// The brokers of the URL can fail, so a client also gets the others.
    fn build_properties(&self) -> ClientConfig {
        let mut properties = self.config.properties.clone();
        let mut addresses = BTreeSet::from_iter(self.metadata_client.list_broker_addresses());
        let configured_addresses = properties.get(BOOTSTRAP_PROPERTY).unwrap_or_default();
        addresses.extend(configured_addresses.split(',').map(String::from));
        properties.set(BOOTSTRAP_PROPERTY, Vec::from_iter(addresses).join(","));
        properties
    }

    fn list_broker_ports(&self) -> Vec<u16> {
        let properties = self.build_properties();
        let addresses = properties.get(BOOTSTRAP_PROPERTY).unwrap_or_default().split(',');
        addresses.filter_map(|it| it.rsplit_once(':')?.1.parse().ok()).collect()
    }

    fn create_client(&self) -> Result<TopicClient> {
        let (name, value) = STATISTICS_PROPERTY;
        TopicClient::create(self.build_properties().set(name, value), &self.topic)
    }

    async fn report_stalls(&self, session: &Session) -> Infallible {
        loop {
            sleep(STALL_NOTICE_INTERVAL).await;
            if let Some((age, index)) = self.find_oldest_batch()
                && age >= STALL_NOTICE_INTERVAL
                && session.is_confirmed()
            {
                print_notice(format_args!(
                    "kafka: partition {index}: no acknowledgement for {} s; retrying. Check the brokers, the \
                     topic's min.insync.replicas and the client's rights",
                    age.as_secs()
                ));
            }
        }
    }

    async fn run_clients(&self, session: &Session) -> Result<Infallible> {
        loop {
            self.run_client(session).await?;
            for partition in self.lock_partitions().iter_mut() {
                (partition.batch_record_count, partition.acknowledgement_time) = (0, None);
            }
            sleep(RESTART_DELAY).await;
        }
    }

    /// Returns `Ok` if a new client must repeat the batches that were in progress.
    ///
    /// That client has another producer ID, so a broker would append a late request of this one after its
    /// records. So a failure or a stall first stops the sending, and waits for the requests in flight, and an
    /// unconfirmed session only suspends this client.
    async fn run_client(&self, session: &Session) -> Result<()> {
        let client = self.create_client()?;
        let (mut results, mut has_failed, mut stop_report_count) =
            (FuturesUnordered::new(), false, None);
        let (mut fatal_error_time, mut suspended_partition_count) = (None, None);
        loop {
            if let Some((code, reason)) = client.get_fatal_error() {
                ensure!(is_retryable(code), "the Kafka producer has failed: {reason}; {REMEDY}");
                // After such an error, librdkafka can leave a batch without a report.
                let error_time = fatal_error_time.get_or_insert_with(Instant::now);
                if error_time.elapsed() > self.config.request_timeout {
                    return Ok(());
                }
                has_failed = true;
            }
            has_failed |= client.lock_transmissions().has_stalled_partition();
            if !session.is_confirmed() {
                // The client would resend them, possibly after the records of this sink's successor.
                if !results.is_empty() && suspended_partition_count.is_none() {
                    let count = *suspended_partition_count.insert(self.get_partition_count());
                    if !client.suspend_sending(count, &self.list_broker_ports()) {
                        return Ok(());
                    }
                }
            } else if !has_failed {
                if suspended_partition_count.take().is_some_and(|it| !client.resume_sending(it)) {
                    has_failed = true;
                    continue;
                }
                let mut partitions = self.lock_partitions();
                let batches = (0..).zip(partitions.iter_mut());
                let batches = Vec::from_iter(
                    batches.filter_map(|(index, it)| Some((index, it.start_batch(&self.config)?))),
                );
                for (&(index, _), outcome) in batches.iter().zip(client.send_batches(&batches)) {
                    results.push(outcome.wait_for_result().map(move |result| (index, result)));
                }
            } else {
                let report_count = *stop_report_count
                    .get_or_insert_with(|| client.stop_sending(self.get_partition_count()));
                if results.is_empty() || client.lock_transmissions().is_idle_since(report_count) {
                    return Ok(());
                }
            }
            let interval = sleep(BATCH_INTERVAL);
            let mut next_result = tokio::select! {
                Some(result) = results.next() => Some(result),
                () = self.new_records.notified() => None,
                () = sleep(SESSION_POLL_INTERVAL) => None,
            };
            interval.await;
            while let Some((index, result)) =
                next_result.take().or_else(|| results.next().now_or_never().flatten())
            {
                match result {
                    Ok(first_offset) => self.finish_batch(index, first_offset)?,
                    Err(_) if client.get_fatal_error().is_some() => {}
                    Err(error) => {
                        self.handle_failure(index, &error)?;
                        has_failed = true;
                    }
                }
            }
        }
    }

    fn finish_batch(
        &self,
        index: u32,
        first_offset: Option<BrokerOffset>,
    ) -> Result<(), RecordsLost> {
        let partition = &mut self.lock_partitions()[index as usize];
        if let Some(position @ BrokerOffset { offset, .. }) = first_offset {
            // This needs only ascending offsets, and not that each is the batch's first.
            let expected_offset = partition.end_offset;
            if partition.batch_offset.replace(position).is_some_and(|it| offset <= it.offset) {
                return Err(RecordsLost { partition: index, offset, expected_offset });
            }
            partition.end_offset =
                expected_offset.max(offset + partition.batch_record_count as i64);
        }
        let records = partition.queue.drain(..std::mem::take(&mut partition.batch_record_count));
        let bytes = records.map(|(record, _)| self.count_queue_bytes(&record) as usize).sum();
        self.free_queue_bytes.add_permits(bytes);
        (partition.acknowledgement_time, partition.batch_start_time) = (Some(Instant::now()), None);
        Ok(())
    }

    fn handle_failure(&self, index: u32, error: &KafkaError) -> Result<()> {
        let code = error.rdkafka_error_code().unwrap_or(RDKafkaErrorCode::Unknown);
        if is_retryable(code) {
            print_notice(format_args!("kafka: partition {index}: {code}; retrying"));
            return Ok(());
        }
        let partitions = self.lock_partitions();
        // A refusal fails the whole batch, and the most likely cause is its largest record.
        let record = (partitions[index as usize].list_batch_records())
            .max_by_key(|it| it.estimate_max_bytes())
            .expect("a batch has a record");
        Err(anyhow!(
            "Kafka has refused the record of key \"{}\" ({} bytes): {code}; {REMEDY}",
            abbreviate_key(&record.key),
            record.value.as_ref().map_or(0, Vec::len),
        ))
    }

    fn lock_partitions(&self) -> MutexGuard<'_, Vec<Partition>> {
        self.partitions.lock().expect("no holder panics")
    }
}

pub(super) fn compute_partition(key: &[u8], partition_count: u32) -> u32 {
    crc32fast::hash(key) % partition_count
}

async fn report_pending_query(partition: u32) -> Infallible {
    loop {
        sleep(STALL_NOTICE_INTERVAL).await;
        print_notice(format_args!("kafka: partition {partition}: no end offset yet; waiting"));
    }
}

async fn query_brokers<T: Send + 'static>(
    client: Arc<TopicClient>,
    query: impl FnOnce(&TopicClient) -> T + Send + 'static,
) -> T {
    run_on_thread(move || query(&client)).await
}

async fn run_on_thread<T: Send + 'static>(function: impl FnOnce() -> T + Send + 'static) -> T {
    let (sender, receiver) = oneshot::channel();
    // The runtime would wait for a blocking task before the process exits.
    std::thread::spawn(move || _ = sender.send(function()));
    receiver.await.expect("the thread sends a result")
}

/// librdkafka retries most errors itself. These remain: a broker that has just started can deny that the topic
/// exists, a client can be unaware of a new partition, and an old broker refuses a producer that it has forgotten.
fn is_retryable(code: RDKafkaErrorCode) -> bool {
    use RDKafkaErrorCode::{
        UnknownPartition, UnknownProducerId, UnknownTopic, UnknownTopicOrPartition,
    };
    matches!(code, UnknownTopic | UnknownPartition | UnknownTopicOrPartition | UnknownProducerId)
}
