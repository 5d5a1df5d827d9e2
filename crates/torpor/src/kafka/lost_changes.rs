//! Searches a topic for changes that a restore has lost. Only the topic knows how far the old cluster's sink had come.

use std::collections::HashSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::{ClientConfig, Message, Offset, TopicPartitionList};
use tokio::runtime::Handle;
use torpor_client::{
    Client, Error, FeedEvent, FeedOptions, FeedStart, Freshness, Key, KeyRange, Mutation,
    ReadOptions, Timestamp,
};
use torpor_proto::error::abbreviate_key;
use torpor_proto::named_feed::RESTORE_MARKER_KEY;

use super::client::describe_error;
use super::decoding::{DecodedRecord, RecordKind, decode_record};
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
const POLL_TIMEOUT: Duration = Duration::from_millis(200);
const NOTICE_INTERVAL: Duration = Duration::from_secs(10);

const REMEDY: &str = "deliver a new feed with --initial-scan to a new topic";

#[derive(Clone)]
pub struct LostChangeSearch {
    pub feed_id: RestoredFeedId,
    /// No range means every key.
    pub ranges: Vec<KeyRange>,
    pub restored_ts: Timestamp,
    /// The snapshot at this timestamp has the restored rows.
    pub replay_end_ts: Timestamp,
    pub client: Client,
    pub runtime: Handle,
}

/// What a topic without a loss has from other clusters.
#[derive(Default)]
pub struct OldRecords {
    /// The highest of this feed.
    resolved_ts: Timestamp,
    /// Of the keys with a delete above `restored_ts`.
    deleted_key_hashes: HashSet<u64>,
}

impl OldRecords {
    /// Returns whether the topic needs no record of `change`, as of an expiry that both clusters have.
    fn has_change(&self, change: &Mutation) -> bool {
        change.key() == RESTORE_MARKER_KEY
            || change.value().is_none() && self.deleted_key_hashes.contains(&hash_key(change.key()))
    }
}

fn hash_key(key: &[u8]) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(key)
}

impl LostChangeSearch {
    /// Fails if `topic` has a lost change or is unreadable. Blocks, also through an outage of the brokers.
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
        let mut reader =
            TopicReader { consumer, topic, query_timeout, notice_time: Instant::now() };
        let (restored_ts, mut old_records) = (self.restored_ts, OldRecords::default());
        for partition in 0..partition_count as i32 {
            let loss = self.search_partition(&mut reader, partition, &mut old_records).with_context(|| {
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
        Ok(old_records)
    }

    /// Fails if the feed has a change above `replay_end_ts` that the old cluster's `resolved_ts` covers. Waits
    /// until this cluster has resolved that timestamp.
    pub async fn check_resolved_ts(
        &self,
        skipped_origins: Vec<Key>,
        old_records: OldRecords,
    ) -> Result<()> {
        let resolved_ts = old_records.resolved_ts;
        let (client, replay_end_ts) = (&self.client, self.replay_end_ts);
        if resolved_ts <= replay_end_ts {
            return Ok(());
        }
        if resolved_ts > client.get_timestamp().await? {
            print_notice(format_args!("waiting for the topic's resolved timestamp {resolved_ts}"));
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
                    FeedEvent::Resolved(ts) if ts >= resolved_ts => return Ok(()),
                    _ => {}
                }
            }
        }
    }

    /// Returns the description of a lost record, or the cluster's error. Extends `old_records`.
    fn search_partition(
        &self,
        reader: &mut TopicReader<'_>,
        partition: i32,
        old_records: &mut OldRecords,
    ) -> Result<Option<Result<String, Error>>, KafkaError> {
        let (mut unread, mut length) = (reader.fetch_offsets(partition)?, FIRST_RANGE_LENGTH);
        let (mut loss, mut is_complete) = (None, false);
        while !unread.is_empty() && !is_complete && loss.is_none() {
            let offsets = unread.start.max(unread.end - length)..unread.end;
            (unread.end, length) = (offsets.start, 2 * length);
            reader.read_records(partition, offsets, |record| {
                is_complete |= self.excludes_earlier_loss(&record);
                if record.feed_id.as_ref() != Some(&self.feed_id)
                    && matches!(&record.kind, RecordKind::Resolved { feed_name } if *feed_name == self.feed_id.name)
                {
                    old_records.resolved_ts = record.timestamp.max(old_records.resolved_ts);
                }
                if let RecordKind::Change { key, is_delete: true } = &record.kind
                    && record.timestamp > self.restored_ts
                    && old_records.deleted_key_hashes.len() < MAX_DELETED_KEY_COUNT
                {
                    old_records.deleted_key_hashes.insert(hash_key(key));
                }
                loss = self.describe_loss(&record).transpose();
                loss.is_none()
            })?;
        }
        Ok(loss)
    }

    /// A record of this feed follows a successful search. Otherwise both times are needed, since a sink repeats
    /// old changes after a restart or a seek, and its clock can be behind.
    fn excludes_earlier_loss(&self, record: &DecodedRecord) -> bool {
        let bound_ts = self.restored_ts.saturating_sub(SEARCH_MARGIN);
        record.feed_id.as_ref() == Some(&self.feed_id)
            || (record.timestamp < bound_ts
                && record.write_time_ms.is_some_and(|it| it < bound_ts.physical_ms()))
    }

    fn describe_loss(&self, record: &DecodedRecord) -> Result<Option<String>, Error> {
        let DecodedRecord { kind, timestamp, feed_id, .. } = record;
        if *timestamp <= self.restored_ts
            || feed_id.as_ref().is_some_and(|it| it.cluster == self.feed_id.cluster)
        {
            return Ok(None);
        }
        Ok(match kind {
            RecordKind::Change { key, is_delete }
                if (self.ranges.is_empty() || self.ranges.iter().any(|it| it.contains(key)))
                    && !(*is_delete && self.is_key_deleted_by(key, *timestamp)?) =>
            {
                Some(format!("a change of key \"{}\" at {timestamp}", abbreviate_key(key)))
            }
            RecordKind::Gap { feed_name } if *feed_name == self.feed_id.name => {
                Some(format!("a gap up to {timestamp}"))
            }
            _ => None,
        })
    }

    /// Returns whether the restored rows lack `key`, or have it expire by `timestamp`. Blocks.
    fn is_key_deleted_by(&self, key: &[u8], timestamp: Timestamp) -> Result<bool, Error> {
        let options = ReadOptions { freshness: Freshness::At(self.replay_end_ts), store: None };
        let row =
            self.runtime.block_on(self.client.get_with(Key::copy_from_slice(key), options))?.row;
        Ok(row.is_none_or(|row| row.expires_at_ms.is_some_and(|it| it <= timestamp.physical_ms())))
    }
}

struct TopicReader<'a> {
    consumer: BaseConsumer,
    topic: &'a str,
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

    /// Passes each record of a sink in `offsets` to `visit_record`, until that returns `false`.
    fn read_records(
        &mut self,
        partition: i32,
        offsets: Range<i64>,
        mut visit_record: impl FnMut(DecodedRecord) -> bool,
    ) -> Result<(), KafkaError> {
        let mut assignment = TopicPartitionList::new();
        assignment.add_partition_offset(self.topic, partition, Offset::Offset(offsets.start))?;
        self.consumer.assign(&assignment)?;
        loop {
            match self.consumer.poll(POLL_TIMEOUT) {
                Some(Ok(message)) if message.partition() == partition => {
                    let is_stopped = decode_record(&message).is_some_and(|it| !visit_record(it));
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
