//! Reads a topic from its end, to find its progress.

use std::collections::BTreeMap;
use std::ffi::CStr;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rdkafka::bindings::{rd_kafka_header_get_last, rd_kafka_message_headers};
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::message::BorrowedMessage;
use rdkafka::types::RDKafkaRespErr::RD_KAFKA_RESP_ERR_NO_ERROR;
use rdkafka::{Message, Offset, TopicPartitionList};
use serde::Deserialize;

use super::migration::decode_resolved_record;
use super::progress::{Progress, ProgressHeader};
use super::records::PROGRESS_HEADER;
use super::topic::{
    ConnectionErrors, Failure, NOTICE_INTERVAL, Topic, drop_in_background, run_blocking,
};
use crate::output::print_notice;

/// Each partition is read from its end, in ranges of offsets that double in length.
const FIRST_RANGE_LENGTH: i64 = 256;

/// What a record means for the search of its partition.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Relevance {
    /// The search ends after a range that has only such records.
    Outdated,
    Inconclusive,
    /// The search ends after this record's range.
    Conclusive,
}

/// Selects the records of one shard of a feed.
#[derive(Clone)]
pub struct ProgressQuery {
    pub feed: String,
    pub shard: u32,
    /// No sink of the feed has written before this Unix time.
    pub min_write_time_ms: u64,
}

pub struct TopicState {
    pub partition_count: u32,
    /// `None` if the shard has no record, or if a sink of an earlier release has written its last ones.
    pub progress: Option<Progress>,
    /// That of such a sink's last resolved records.
    pub legacy_partition_count: Option<u32>,
}

#[derive(Deserialize)]
struct ProgressOwner {
    feed: String,
    shard: u32,
}

enum Statement {
    Progress(Box<Progress>),
    Legacy { partition_count: Option<u32> },
}

impl ProgressQuery {
    fn decode_statement(&self, message: &BorrowedMessage<'_>) -> Result<Option<Statement>> {
        let Some(header) = find_header(message, PROGRESS_HEADER) else {
            let record = decode_resolved_record(message);
            let record = record.filter(|it| it.feed == self.feed && it.shard == self.shard);
            return Ok(record.map(|it| Statement::Legacy { partition_count: it.partition_count }));
        };
        let owner = serde_json::from_slice::<ProgressOwner>(header);
        if !owner.is_ok_and(|it| it.feed == self.feed && it.shard == self.shard) {
            return Ok(None);
        }
        let header: ProgressHeader = serde_json::from_slice(header)
            .context("the topic's progress is from a later release, or is damaged")?;
        Ok((message.offset() >= header.min_offset)
            .then(|| Statement::Progress(header.progress.into())))
    }

    /// Waits through an outage of the brokers.
    pub async fn read_state(&self, topic: &Arc<Topic>) -> Result<TopicState> {
        let query = self.clone();
        read_topic(topic, move |reader| {
            let mut statements = BTreeMap::new();
            let partition_count = reader.search_backward(|message| {
                let Some(statement) = query.decode_statement(message)? else {
                    let write_time_ms = message.timestamp().to_millis().unwrap_or(i64::MAX);
                    return Ok(match write_time_ms < query.min_write_time_ms as i64 {
                        true => Relevance::Outdated,
                        false => Relevance::Inconclusive,
                    });
                };
                // Without transactions, the late request of an old producer can follow a later progress.
                let is_superseded = matches!(
                    (statements.get(&message.partition()), &statement),
                    (Some(Statement::Progress(known)), Statement::Progress(it)) if it.get_version() < known.get_version()
                );
                if !is_superseded {
                    statements.insert(message.partition(), statement);
                }
                Ok(Relevance::Conclusive)
            })?;
            let mut state =
                TopicState { partition_count, progress: None, legacy_partition_count: None };
            for statement in statements.into_values() {
                match statement {
                    Statement::Progress(it) => {
                        let candidates = state.progress.take().into_iter().chain([*it]);
                        state.progress = candidates.max_by_key(Progress::get_version);
                    }
                    Statement::Legacy { partition_count } => {
                        state.legacy_partition_count =
                            state.legacy_partition_count.max(partition_count);
                    }
                }
            }
            Ok(state)
        })
        .await
    }
}

/// Repeats `read` with a new reader until it has no transient failure.
pub async fn read_topic<T: Send + 'static>(
    topic: &Arc<Topic>,
    read: impl FnOnce(&TopicReader) -> Result<T, Failure> + Clone + Send + 'static,
) -> Result<T> {
    loop {
        let (topic, read) = (topic.clone(), read.clone());
        let attempt = run_blocking(move || {
            let reader = TopicReader { consumer: topic.create_consumer()?, topic };
            let result = read(&reader);
            drop_in_background(reader);
            result
        });
        match attempt.await {
            Ok(output) => return Ok(output),
            Err(failure) => failure.wait_for_retry().await?,
        }
    }
}

pub struct TopicReader {
    consumer: BaseConsumer<ConnectionErrors>,
    topic: Arc<Topic>,
}

impl TopicReader {
    /// Passes the ranges of each partition to `visit_message` in descending order, and the records of a range in
    /// ascending order. Returns the topic's partition count. Blocks.
    pub fn search_backward(
        &self,
        mut visit_message: impl FnMut(&BorrowedMessage<'_>) -> Result<Relevance>,
    ) -> Result<u32, Failure> {
        let count = self.topic.fetch_partition_count(&self.consumer, self.get_timeout());
        let count = count.map_err(convert_error)?;
        let starts = self.fetch_offsets(count, Offset::Beginning)?;
        let offsets = starts.into_iter().zip(self.fetch_offsets(count, Offset::End)?);
        let mut unread = BTreeMap::from_iter((0..).zip(offsets.map(|(start, end)| start..end)));
        let (mut length, mut notice_time) = (FIRST_RANGE_LENGTH, Instant::now());
        loop {
            unread.retain(|_, offsets| !offsets.is_empty());
            if unread.is_empty() {
                return Ok(count);
            }
            let ranges = unread.iter_mut().map(|(&partition, offsets)| {
                let range = offsets.start.max(offsets.end - length)..offsets.end;
                offsets.end = range.start;
                (partition, range)
            });
            let mut relevances = BTreeMap::new();
            self.read_ranges(ranges.collect(), |message| {
                let relevance = visit_message(message)?;
                let highest = relevances.entry(message.partition()).or_insert(relevance);
                *highest = relevance.max(*highest);
                if notice_time.elapsed() >= NOTICE_INTERVAL {
                    notice_time = Instant::now();
                    print_notice(format_args!("kafka: still reading the topic's earlier records"));
                }
                Ok(())
            })?;
            unread.retain(|index, _| {
                relevances.get(index).is_none_or(|it| *it == Relevance::Inconclusive)
            });
            length = length.saturating_mul(2);
        }
    }

    /// Unlike a query of the watermarks, this reports the error of each request.
    fn fetch_offsets(&self, partition_count: u32, bound: Offset) -> Result<Vec<i64>, Failure> {
        let mut query = TopicPartitionList::new();
        query.add_partition_range(&self.topic.name, 0, partition_count as i32 - 1);
        query.set_all_offsets(bound).map_err(convert_error)?;
        let response = self.consumer.offsets_for_times(query, self.get_timeout());
        let response = response.map_err(convert_error)?;
        let mut offsets = vec![0; partition_count as usize];
        for element in response.elements() {
            element.error().map_err(convert_error)?;
            let Offset::Offset(offset) = element.offset() else {
                return Err(Failure::Transient(format!(
                    "partition {} has no offset",
                    element.partition()
                )));
            };
            offsets[element.partition() as usize] = offset;
        }
        Ok(offsets)
    }

    fn read_ranges(
        &self,
        mut ranges: BTreeMap<i32, Range<i64>>,
        mut visit_message: impl FnMut(&BorrowedMessage<'_>) -> Result<()>,
    ) -> Result<(), Failure> {
        let mut assignment = TopicPartitionList::new();
        for (&partition, range) in &ranges {
            let offset = Offset::Offset(range.start);
            assignment
                .add_partition_offset(&self.topic.name, partition, offset)
                .map_err(convert_error)?;
        }
        self.consumer.assign(&assignment).map_err(convert_error)?;
        let mut deadline = Instant::now() + self.get_timeout();
        while !ranges.is_empty() {
            let Some(timeout) = deadline.checked_duration_since(Instant::now()) else {
                let cause = format!("no record of the topic for {:.0?}", self.get_timeout());
                return Err(Failure::Transient(cause));
            };
            match self.consumer.poll(timeout) {
                Some(Ok(message)) => {
                    let Some(range) = ranges.get(&message.partition()) else { continue };
                    deadline = Instant::now() + self.get_timeout();
                    if range.contains(&message.offset()) {
                        visit_message(&message)?;
                    }
                    if message.offset() + 1 >= range.end {
                        ranges.remove(&message.partition());
                    }
                }
                Some(Err(KafkaError::PartitionEOF(partition))) => _ = ranges.remove(&partition),
                // librdkafka skips a batch that it cannot decode, so an unknown error ends the attempt.
                Some(Err(error)) if !is_harmless(&error) => return Err(convert_error(error)),
                _ => {}
            }
        }
        Ok(())
    }

    fn get_timeout(&self) -> Duration {
        self.topic.config.timeout
    }
}

/// Returns whether `error` is from one broker's connection, or from the consumer's unused group.
fn is_harmless(error: &KafkaError) -> bool {
    use RDKafkaErrorCode as Code;
    matches!(
        error.rdkafka_error_code(),
        Some(
            Code::BrokerTransportFailure
                | Code::Resolve
                | Code::GroupAuthorizationFailed
                | Code::CoordinatorNotAvailable
                | Code::CoordinatorLoadInProgress
        )
    )
}

fn convert_error(error: KafkaError) -> Failure {
    Failure::from_kafka(&error, || {
        format!("cannot read the topic's progress; allow the sink to read the topic: {error}")
    })
}

/// The binding's iterator panics at another producer's header whose name is not UTF-8.
pub fn find_header<'a>(message: &'a BorrowedMessage<'_>, name: &CStr) -> Option<&'a [u8]> {
    let (mut headers, mut value, mut length) = (std::ptr::null_mut(), std::ptr::null(), 0);
    // SAFETY: `message` owns the headers and their values, and each pointer is read only after a success.
    #[expect(unsafe_code, reason = "the binding does not offer this call")]
    unsafe {
        let is_found = rd_kafka_message_headers(message.ptr(), &mut headers)
            == RD_KAFKA_RESP_ERR_NO_ERROR
            && rd_kafka_header_get_last(headers, name.as_ptr(), &mut value, &mut length)
                == RD_KAFKA_RESP_ERR_NO_ERROR;
        (is_found && !value.is_null()).then(|| std::slice::from_raw_parts(value.cast(), length))
    }
}
