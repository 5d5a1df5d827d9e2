//! Searches a topic for changes that a restore has lost. Only the topic knows how far the old cluster's sink had come.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::message::BorrowedMessage;
use rdkafka::{ClientConfig, Message, Offset, TopicPartitionList};
use tokio::runtime::Handle;
use torpor_client::{
    Client, Error, FeedEvent, FeedOptions, FeedStart, Freshness, Key, KeyRange, Mutation,
    ReadOptions, Timestamp,
};
use torpor_proto::error::abbreviate_key;
use torpor_proto::named_feed::RESTORE_MARKER_KEY;

use super::client::describe_error;
use super::decoding::{DecodedRecord, RecordKind, decode_record, decode_undated_tombstone};
use super::producer::compute_partition;
use super::records::RestoredFeedId;
use crate::output::print_notice;

const CONSUMER_PROPERTIES: [(&str, &str); 7] = [
    // An assignment needs a group ID, but the consumer never joins that group.
    ("group.id", "torpor-restore-check"),
    ("enable.auto.commit", "false"),
    ("enable.partition.eof", "true"),
    ("auto.offset.reset", "earliest"),
    ("fetch.wait.max.ms", "10"),
    ("fetch.queue.backoff.ms", "10"),
    ("queued.min.messages", "10000"),
];
/// Each partition is read from its end, in ranges of offsets that double in length.
const FIRST_RANGE_LENGTH: i64 = 1024;
/// The search ends this far before `restored_ts`, since the clocks and the lags of several sinks differ.
const SEARCH_MARGIN: Duration = Duration::from_secs(10);
/// Bounds the memory. Beyond it, an expiry in both clusters can refuse the topic.
const MAX_DELETED_KEY_COUNT: usize = 4 << 20;
/// Of release 0.3.0, in one partition. Further ones are not checked.
const MAX_TOMBSTONE_COUNT: usize = 1 << 16;
/// An old sink counts as stopped once it has written no resolved record for this long.
const OLD_SINK_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_TIMEOUT: Duration = Duration::from_millis(200);
const NOTICE_INTERVAL: Duration = Duration::from_secs(10);

const REMEDY: &str = "deliver a new feed with --initial-scan to a new topic";

#[derive(Clone)]
pub struct LostChangeSearch {
    pub feed_id: RestoredFeedId,
    pub shard_index: u32,
    /// No range means every key.
    pub ranges: Vec<KeyRange>,
    pub restored_ts: Timestamp,
    /// The snapshot at this timestamp has the restored rows.
    pub replay_end_ts: Timestamp,
    /// The old sinks have delivered every restored row up to this timestamp of this cluster.
    pub delivered_ts: Option<Timestamp>,
    pub client: Client,
    pub runtime: Handle,
}

/// What a topic without a loss has from other clusters.
#[derive(Default)]
pub struct OldRecords {
    /// The highest of this feed.
    resolved_ts: Timestamp,
    /// The latest search has found a resolved record of this shard.
    has_record_of_shard: bool,
    /// A record of this feed has ended the search of a partition.
    is_partial: bool,
    /// By the hash of each key with a delete above `restored_ts`, the latest such delete of another cluster.
    delete_timestamps: HashMap<u64, Timestamp>,
}

impl OldRecords {
    /// Returns whether the topic needs no record of `change`, as of an expiry that both clusters have.
    fn has_change(&self, change: &Mutation) -> bool {
        change.key() == RESTORE_MARKER_KEY
            || change.value().is_none()
                && self.delete_timestamps.contains_key(&hash_key(change.key()))
    }

    /// Returns whether a consumer would drop `change` as a repetition, because of a later delete.
    fn hides_put(&self, change: &Mutation, commit_ts: Timestamp) -> bool {
        change.value().is_some()
            && self
                .delete_timestamps
                .get(&hash_key(change.key()))
                .is_some_and(|it| *it >= commit_ts)
    }
}

fn hash_key(key: &[u8]) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(key)
}

impl LostChangeSearch {
    /// Fails if `topic` has a lost change or is unreadable. Blocks, also through an outage of the brokers, and
    /// while the old cluster's sink of this shard writes resolved records.
    pub(super) fn check_topic(
        &self,
        mut properties: ClientConfig,
        topic: &str,
        partition_count: u32,
        query_timeout: Duration,
    ) -> Result<OldRecords> {
        for (name, value) in CONSUMER_PROPERTIES {
            properties.set(name, value);
        }
        // The producer's limit can be below the size of a fetch.
        properties.remove("receive.message.max.bytes");
        let consumer = properties.create().map_err(describe_error)?;
        let mut reader = TopicReader {
            consumer,
            topic,
            partition_count,
            query_timeout,
            notice_time: Instant::now(),
        };
        let (mut old_records, mut start_offsets) =
            (OldRecords::default(), vec![0; partition_count as usize]);
        self.search_partitions(&mut reader, &mut start_offsets, true, &mut old_records)?;
        while std::mem::take(&mut old_records.has_record_of_shard) {
            std::thread::sleep(OLD_SINK_TIMEOUT);
            self.search_partitions(&mut reader, &mut start_offsets, true, &mut old_records)?;
            if old_records.has_record_of_shard {
                print_notice(format_args!(
                    "kafka: the old cluster's sink of this feed still writes to the topic; stop it"
                ));
            }
        }
        // The check of that timestamp needs every old delete.
        if old_records.is_partial && old_records.resolved_ts > self.replay_end_ts {
            start_offsets.fill(0);
            self.search_partitions(&mut reader, &mut start_offsets, false, &mut old_records)?;
        }
        Ok(old_records)
    }

    fn search_partitions(
        &self,
        reader: &mut TopicReader<'_>,
        start_offsets: &mut [i64],
        ends_at_own_record: bool,
        old_records: &mut OldRecords,
    ) -> Result<()> {
        let restored_ts = self.restored_ts;
        for (partition, start_offset) in (0..).zip(start_offsets) {
            let loss = self.search_partition(reader, partition, start_offset, ends_at_own_record, old_records).with_context(|| {
                format!(
                    "cannot check partition {partition} of the topic for changes above the restored \
                     timestamp {restored_ts}; allow the sink to read the topic, or {REMEDY}"
                )
            })?;
            if let Some(loss) = loss.transpose()? {
                bail!(
                    "partition {partition} of the topic has {loss}, above the restored timestamp \
                     {restored_ts}, so it has changes that this cluster lacks; {REMEDY}"
                );
            }
        }
        Ok(())
    }

    /// Fails if the feed has a change above `replay_end_ts` that the old cluster's `resolved_ts` covers, or a
    /// put below the old cluster's delete of its key. Waits until this cluster has resolved those timestamps.
    pub async fn check_resolved_ts(
        &self,
        skipped_origins: Vec<Key>,
        old_records: OldRecords,
    ) -> Result<()> {
        let resolved_ts = old_records.resolved_ts;
        let (client, replay_end_ts) = (&self.client, self.replay_end_ts);
        let end_ts = old_records.delete_timestamps.values().copied().fold(resolved_ts, Ord::max);
        if end_ts <= replay_end_ts {
            return Ok(());
        }
        if end_ts > client.get_timestamp().await? {
            print_notice(format_args!("waiting for the topic's latest timestamp {end_ts}"));
        }
        let (ranges, start) = (self.ranges.clone(), FeedStart::After(replay_end_ts));
        let options = FeedOptions { ranges, start, skipped_origins, ..FeedOptions::default() };
        let mut feed = client.subscribe(options).await?;
        loop {
            for event in feed.read_events().await? {
                match event {
                    FeedEvent::Txn(txn)
                        if txn.commit_ts <= resolved_ts
                            && !txn.mutations.iter().all(|it| old_records.has_change(it)) =>
                    {
                        bail!(
                            "the old cluster's sink has resolved the topic up to {resolved_ts}, but the \
                             topic lacks this cluster's change at {}; {REMEDY}",
                            txn.commit_ts
                        )
                    }
                    FeedEvent::Txn(txn) => {
                        let mut changes = txn.mutations.iter();
                        if let Some(put) =
                            changes.find(|it| old_records.hides_put(it, txn.commit_ts))
                        {
                            bail!(
                                "the topic has the old cluster's delete of key \"{}\", which is later than \
                                 this cluster's put at {}; {REMEDY}",
                                abbreviate_key(put.key()),
                                txn.commit_ts
                            );
                        }
                    }
                    FeedEvent::Resolved(ts) if ts >= end_ts => return Ok(()),
                    _ => {}
                }
            }
        }
    }

    /// Searches the records above `start_offset`, and moves that to the end. Returns the description of a lost
    /// record, or the cluster's error. Extends `old_records`.
    fn search_partition(
        &self,
        reader: &mut TopicReader<'_>,
        partition: i32,
        start_offset: &mut i64,
        ends_at_own_record: bool,
        old_records: &mut OldRecords,
    ) -> Result<Option<Result<String, Error>>, KafkaError> {
        let (mut unread, mut length) = (reader.fetch_offsets(partition)?, FIRST_RANGE_LENGTH);
        unread.start = unread.start.max(*start_offset);
        *start_offset = unread.end.max(*start_offset);
        let (mut loss, mut is_complete, mut has_tombstone) = (None, false, false);
        while !unread.is_empty() && !is_complete && loss.is_none() {
            let offsets = unread.start.max(unread.end - length)..unread.end;
            (unread.end, length) = (offsets.start, 2 * length);
            reader.read_messages(partition, offsets, |message| {
                let Some(record) = decode_record(message) else {
                    has_tombstone |= self.decode_recent_tombstone(message).is_some();
                    return true;
                };
                // A record of this feed follows a successful search.
                let is_own_record = record.feed_id.as_ref() == Some(&self.feed_id);
                old_records.is_partial |= is_own_record && ends_at_own_record;
                is_complete |= match is_own_record {
                    true => ends_at_own_record,
                    false => self.excludes_earlier_loss(&record),
                };
                if let RecordKind::Resolved { feed_name, shard_index } = &record.kind
                    && *feed_name == self.feed_id.name
                    && !is_own_record
                {
                    old_records.resolved_ts = record.timestamp.max(old_records.resolved_ts);
                    old_records.has_record_of_shard |= *shard_index == self.shard_index;
                }
                if let RecordKind::Change { key, is_delete: true } = &record.kind
                    && record.timestamp > self.restored_ts
                    && self.contains_key(key)
                    && old_records.delete_timestamps.len() < MAX_DELETED_KEY_COUNT
                {
                    let delete_ts = old_records.delete_timestamps.entry(hash_key(key)).or_default();
                    if !self.is_from_this_cluster(&record) {
                        *delete_ts = record.timestamp.max(*delete_ts);
                    }
                }
                loss = self.describe_loss(&record).transpose();
                loss.is_none()
            })?;
        }
        if has_tombstone && loss.is_none() {
            return self.search_tombstones(reader, partition, unread.end..*start_offset);
        }
        Ok(loss)
    }

    /// Compaction can leave only the tombstone of a delete, to which release 0.3.0 gave no timestamp. As the last
    /// record of its key, it is a loss if the restored row exists and the feed will not deliver that again.
    fn search_tombstones(
        &self,
        reader: &mut TopicReader<'_>,
        partition: i32,
        offsets: Range<i64>,
    ) -> Result<Option<Result<String, Error>>, KafkaError> {
        let Some(delivered_ts) = self.delivered_ts else { return Ok(None) };
        let (mut write_times, partition_count) = (HashMap::new(), reader.partition_count);
        reader.read_messages(partition, offsets, |message| {
            if let Some(RecordKind::Change { key, .. }) = decode_record(message).map(|it| it.kind) {
                write_times.remove(&key);
            } else if let Some((key, write_time_ms)) = self.decode_recent_tombstone(message)
                // After an addition of partitions, the key's later records are elsewhere.
                && compute_partition(&key, partition_count) == partition as u32
                && write_times.len() < MAX_TOMBSTONE_COUNT
            {
                write_times.insert(key, write_time_ms);
            }
            true
        })?;
        Ok(write_times.into_iter().find_map(|(key, write_time_ms)| {
            // The sink's clock can be behind that of the expiry.
            let time_ms = write_time_ms + SEARCH_MARGIN.as_millis() as u64;
            let commit_ts = self.fetch_live_row_ts(&key, time_ms).transpose()?;
            let description = format!("a tombstone of key \"{}\"", abbreviate_key(&key));
            commit_ts.map(|it| (it <= delivered_ts).then_some(description)).transpose()
        }))
    }

    fn decode_recent_tombstone(&self, message: &impl Message) -> Option<(Vec<u8>, u64)> {
        decode_undated_tombstone(message).filter(|(key, write_time_ms)| {
            *write_time_ms > self.restored_ts.physical_ms() && self.contains_key(key)
        })
    }

    fn contains_key(&self, key: &[u8]) -> bool {
        self.ranges.is_empty() || self.ranges.iter().any(|it| it.contains(key))
    }

    fn is_from_this_cluster(&self, record: &DecodedRecord) -> bool {
        record.feed_id.as_ref().is_some_and(|it| it.cluster == self.feed_id.cluster)
    }

    /// Both times are needed, since a sink repeats old changes after a restart or a seek, and its clock can be behind.
    fn excludes_earlier_loss(&self, record: &DecodedRecord) -> bool {
        let bound_ts = self.restored_ts.saturating_sub(SEARCH_MARGIN);
        record.timestamp < bound_ts
            && record.write_time_ms.is_some_and(|it| it < bound_ts.physical_ms())
    }

    fn describe_loss(&self, record: &DecodedRecord) -> Result<Option<String>, Error> {
        let DecodedRecord { kind, timestamp, .. } = record;
        if *timestamp <= self.restored_ts || self.is_from_this_cluster(record) {
            return Ok(None);
        }
        Ok(match kind {
            RecordKind::Change { key, is_delete }
                if self.contains_key(key)
                    && (!is_delete
                        || self.fetch_live_row_ts(key, timestamp.physical_ms())?.is_some()) =>
            {
                Some(format!("a change of key \"{}\" at {timestamp}", abbreviate_key(key)))
            }
            RecordKind::Gap { feed_name } if *feed_name == self.feed_id.name => {
                Some(format!("a gap up to {timestamp}"))
            }
            _ => None,
        })
    }

    /// Returns the commit timestamp of the restored row of `key`, unless that expires by `time_ms`. Blocks.
    fn fetch_live_row_ts(&self, key: &[u8], time_ms: u64) -> Result<Option<Timestamp>, Error> {
        let options = ReadOptions { freshness: Freshness::At(self.replay_end_ts), store: None };
        let row =
            self.runtime.block_on(self.client.get_with(Key::copy_from_slice(key), options))?.row;
        Ok(row
            .filter(|row| row.expires_at_ms.is_none_or(|it| it > time_ms))
            .map(|row| row.commit_ts))
    }
}

struct TopicReader<'a> {
    consumer: BaseConsumer,
    topic: &'a str,
    partition_count: u32,
    query_timeout: Duration,
    notice_time: Instant,
}

impl TopicReader<'_> {
    fn fetch_offsets(&mut self, partition: i32) -> Result<Range<i64>, KafkaError> {
        let mut timeout = NOTICE_INTERVAL;
        loop {
            match self.consumer.fetch_watermarks(self.topic, partition, timeout) {
                Ok((start, end)) => return Ok(start..end),
                Err(error) if !is_transient(&error) => return Err(error),
                Err(_) => std::thread::sleep(POLL_TIMEOUT),
            }
            timeout = (2 * timeout).min(self.query_timeout).max(NOTICE_INTERVAL);
            self.report_progress(partition);
        }
    }

    /// Passes each message in `offsets` to `visit_message`, until that returns `false`.
    fn read_messages(
        &mut self,
        partition: i32,
        offsets: Range<i64>,
        mut visit_message: impl FnMut(&BorrowedMessage<'_>) -> bool,
    ) -> Result<(), KafkaError> {
        let mut assignment = TopicPartitionList::new();
        assignment.add_partition_offset(self.topic, partition, Offset::Offset(offsets.start))?;
        self.consumer.assign(&assignment)?;
        loop {
            match self.consumer.poll(POLL_TIMEOUT) {
                Some(Ok(message)) if message.partition() == partition => {
                    let is_stopped = !visit_message(&message);
                    if is_stopped || message.offset() + 1 >= offsets.end {
                        return Ok(());
                    }
                }
                Some(Err(KafkaError::PartitionEOF(index))) if index == partition => return Ok(()),
                // librdkafka skips a batch that it cannot decode, so an unknown error must end the search.
                Some(Err(error)) if !is_transient(&error) => return Err(error),
                _ => {}
            }
            self.report_progress(partition);
        }
    }

    fn report_progress(&mut self, partition: i32) {
        if self.notice_time.elapsed() >= NOTICE_INTERVAL {
            self.notice_time = Instant::now();
            print_notice(format_args!(
                "kafka: partition {partition}: still checking for changes above the restored timestamp"
            ));
        }
    }
}

/// Returns whether `error` is from an outage, or from the consumer's unused group.
fn is_transient(error: &KafkaError) -> bool {
    use RDKafkaErrorCode as Code;
    matches!(
        error.rdkafka_error_code(),
        Some(
            Code::AllBrokersDown
                | Code::BrokerTransportFailure
                | Code::Resolve
                | Code::OperationTimedOut
                | Code::RequestTimedOut
                | Code::LeaderNotAvailable
                | Code::NotLeaderForPartition
                | Code::OffsetNotAvailable
                | Code::UnknownPartition
                | Code::UnknownTopicOrPartition
                | Code::GroupAuthorizationFailed
                | Code::CoordinatorNotAvailable
                | Code::CoordinatorLoadInProgress
        )
    )
}
