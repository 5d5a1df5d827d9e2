//! Reads the topics of releases up to 0.4.0, whose records state no progress.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use rdkafka::Message;
use rdkafka::message::BorrowedMessage;
use serde_json::Value;
use torpor_client::{KeyRange, Timestamp};

use super::progress::RecordTimestamps;
use super::reader::{Relevance, find_header, read_topic};
use super::records::{
    COMMIT_TS_HEADER, CONTROL_HEADER, ORIGINAL_TS_HEADER, RESTORED_FEED_HEADER, RestoredFeedId,
};
use super::topic::Topic;
use crate::output::print_notice;

/// A search ends this far before the time of its records, since the clocks and the lags of several sinks differ.
pub const SEARCH_MARGIN: Duration = Duration::from_secs(10);
/// Nothing fences a sink of these releases. It counts as stopped once it has written no resolved record for this long.
const OLD_SINK_TIMEOUT: Duration = Duration::from_secs(3);

/// The offset of the source's last resolved record of one shard, by partition.
type ResolvedOffsets = BTreeMap<i32, i64>;

pub struct ControlRecord {
    pub feed: String,
    pub shard: u32,
    pub partition_count: Option<u32>,
    is_gap: bool,
    timestamp: Timestamp,
}

enum ChangeKind {
    Write,
    Expiry,
    /// It follows a delete or an expiry, and does not tell which.
    Tombstone,
}

/// Finds what the source of a restored feed has written to the topic after the backup.
#[derive(Clone)]
pub struct SourceSearch {
    pub feed_id: RestoredFeedId,
    pub shard: u32,
    /// No range means every key.
    pub ranges: Vec<KeyRange>,
    pub restored_ts: Timestamp,
}

impl SourceSearch {
    /// Waits while the source's sink of this shard writes resolved records, unless the topic has a lost change.
    pub async fn read_timestamps(self, topic: &Arc<Topic>) -> Result<RecordTimestamps> {
        let mut previous_offsets = ResolvedOffsets::new();
        loop {
            let (timestamps, offsets) = self.clone().search_topic(topic).await?;
            if offsets == previous_offsets || timestamps.write_ts > self.restored_ts {
                return Ok(timestamps);
            }
            if !previous_offsets.is_empty() {
                print_notice(format_args!(
                    "kafka: the old cluster's sink of this feed still writes to the topic; stop it"
                ));
            }
            previous_offsets = offsets;
            tokio::time::sleep(OLD_SINK_TIMEOUT).await;
        }
    }

    async fn search_topic(self, topic: &Arc<Topic>) -> Result<(RecordTimestamps, ResolvedOffsets)> {
        read_topic(topic, move |reader| {
            let (mut timestamps, mut offsets) =
                (RecordTimestamps::default(), ResolvedOffsets::new());
            let (mut expiries, mut tombstones) = (BTreeSet::new(), BTreeSet::new());
            reader.search_backward(|message| {
                let header = find_header(message, RESTORED_FEED_HEADER);
                let writer = header.and_then(RestoredFeedId::decode_header);
                if writer.is_some_and(|it| it.cluster == self.feed_id.cluster) {
                    return Ok(Relevance::Inconclusive);
                }
                let timestamp = if let Some(record) = decode_control_record(message) {
                    if record.feed == self.feed_id.name && record.is_gap {
                        timestamps.merge(RecordTimestamps::from_write(record.timestamp));
                    } else if record.feed == self.feed_id.name && record.shard == self.shard {
                        timestamps.merge(RecordTimestamps::from_end(record.timestamp));
                        let offset = offsets.entry(message.partition()).or_default();
                        *offset = message.offset().max(*offset);
                    }
                    record.timestamp
                } else if let Some((key, timestamp, kind)) = decode_change(message) {
                    if self.ranges.is_empty() || self.ranges.iter().any(|it| it.contains(&key)) {
                        timestamps.merge(RecordTimestamps::from_end(timestamp));
                        match kind {
                            ChangeKind::Write => {
                                timestamps.merge(RecordTimestamps::from_write(timestamp))
                            }
                            ChangeKind::Expiry => _ = expiries.insert(timestamp),
                            ChangeKind::Tombstone => _ = tombstones.insert(timestamp),
                        }
                    }
                    timestamp
                } else {
                    return Ok(Relevance::Inconclusive);
                };
                // A sink repeats old changes after a restart or a seek, and its clock can be behind.
                let latest_ts =
                    get_write_ts(message).map_or(Timestamp::MAX, |it| it.max(timestamp));
                Ok(match latest_ts < self.restored_ts.saturating_sub(SEARCH_MARGIN) {
                    true => Relevance::Conclusive,
                    false => Relevance::Inconclusive,
                })
            })?;
            let delete_ts = tombstones.difference(&expiries).last().copied();
            timestamps.merge(RecordTimestamps::from_write(delete_ts.unwrap_or_default()));
            Ok((timestamps, offsets))
        })
        .await
    }
}

pub fn decode_resolved_record(message: &BorrowedMessage<'_>) -> Option<ControlRecord> {
    decode_control_record(message).filter(|it| !it.is_gap)
}

fn decode_control_record(message: &BorrowedMessage<'_>) -> Option<ControlRecord> {
    let control: Value = serde_json::from_slice(find_header(message, CONTROL_HEADER)?).ok()?;
    let key = String::from_utf8(decode_key(message, message.payload().is_none())?).ok()?;
    let (feed, shard) = key.strip_prefix("__torpor/")?.split_once('/')?.1.rsplit_once('/')?;
    let is_gap = control["type"] == "gap";
    Some(ControlRecord {
        feed: feed.into(),
        shard: shard.parse().ok()?,
        partition_count: control["partition_count"].as_u64().and_then(|it| it.try_into().ok()),
        is_gap,
        timestamp: parse_timestamp(&control[if is_gap { "to_ts" } else { "ts" }])?,
    })
}

/// Returns the key and the timestamp of the original commit, or `None` for a record of another producer.
fn decode_change(message: &BorrowedMessage<'_>) -> Option<(Vec<u8>, Timestamp, ChangeKind)> {
    let Some(payload) = message.payload() else {
        let header =
            find_header(message, ORIGINAL_TS_HEADER).or(find_header(message, COMMIT_TS_HEADER));
        let timestamp = match header {
            Some(header) => Timestamp(str::from_utf8(header).ok()?.parse().ok()?),
            // Release 0.3.0 has written it.
            None => get_write_ts(message)?,
        };
        return Some((decode_key(message, true)?, timestamp, ChangeKind::Tombstone));
    };
    let value: Value = serde_json::from_slice(payload).ok()?;
    let source = value.get("source");
    let fields = source.unwrap_or(&value);
    let timestamp =
        parse_timestamp(&fields["original_commit_ts"]).or(parse_timestamp(&fields["commit_ts"]))?;
    let kind = if fields["expired"] == true { ChangeKind::Expiry } else { ChangeKind::Write };
    Some((decode_key(message, source.is_some())?, timestamp, kind))
}

fn parse_timestamp(field: &Value) -> Option<Timestamp> {
    field.as_str()?.parse().ok().map(Timestamp)
}

fn get_write_ts(message: &BorrowedMessage<'_>) -> Option<Timestamp> {
    Some(Timestamp::from_physical_ms(message.timestamp().to_millis()?.try_into().ok()?))
}

fn decode_key(message: &BorrowedMessage<'_>, is_debezium: bool) -> Option<Vec<u8>> {
    if !is_debezium {
        return Some(message.key().unwrap_or_default().into());
    }
    let object: Value = serde_json::from_slice(message.key()?).ok()?;
    match object["key"].as_str() {
        Some(key) => Some(key.into()),
        None => BASE64.decode(object["key_base64"].as_str()?).ok(),
    }
}
