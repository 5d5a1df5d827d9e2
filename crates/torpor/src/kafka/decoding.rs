//! Decodes the keys and timestamps of the records in `records.rs`, in either format.

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use rdkafka::Message;
use rdkafka::message::Headers;
use serde_json::Value;
use torpor_client::Timestamp;

use super::records::{
    COMMIT_TS_HEADER, CONTROL_HEADER, ORIGINAL_TS_HEADER, RESTORED_FEED_HEADER, RestoredFeedId,
};

pub struct DecodedRecord {
    pub kind: RecordKind,
    /// That of the original commit, the resolved one, or the end of the gap.
    pub timestamp: Timestamp,
    /// By the clock of the sink or of the broker.
    pub write_time_ms: Option<u64>,
    pub feed_id: Option<RestoredFeedId>,
}

pub enum RecordKind {
    /// Also a scanned row, or the tombstone after a delete.
    Change {
        key: Vec<u8>,
        is_delete: bool,
    },
    Gap {
        feed_name: String,
    },
    Resolved {
        feed_name: String,
        shard_index: u32,
    },
}

/// Returns `None` for a record of another producer, and for a tombstone of release 0.3.0, which has no timestamp.
pub fn decode_record(message: &impl Message) -> Option<DecodedRecord> {
    let find_header = |name: &str| {
        let header = message.headers()?.iter().find(|it| it.key == name)?;
        str::from_utf8(header.value?).ok()
    };
    let parse_field = |field: &Value| field.as_str()?.parse().ok();
    let parse_commit_ts = |object: &Value| {
        parse_field(&object["original_commit_ts"]).or_else(|| parse_field(&object["commit_ts"]))
    };
    let record_key = message.key().unwrap_or_default();
    let decode_key = |is_debezium| match is_debezium {
        true => decode_debezium_key(record_key),
        false => Some(record_key.to_vec()),
    };
    let (kind, timestamp) = if let Some(control) = find_header(CONTROL_HEADER) {
        let control: Value = serde_json::from_str(control).ok()?;
        let key = String::from_utf8(decode_key(message.payload().is_none())?).ok()?;
        let (feed_name, shard_index) =
            key.strip_prefix("__torpor/")?.split_once('/')?.1.rsplit_once('/')?;
        let (feed_name, shard_index) = (feed_name.into(), shard_index.parse().ok()?);
        if control["type"] == "gap" {
            (RecordKind::Gap { feed_name }, parse_field(&control["to_ts"])?)
        } else {
            (RecordKind::Resolved { feed_name, shard_index }, parse_field(&control["ts"])?)
        }
    } else if let Some(payload) = message.payload() {
        let value: Value = serde_json::from_slice(payload).ok()?;
        let source = value.get("source");
        let key = decode_key(source.is_some())?;
        let is_delete = value["op"] == "d" || value.get("value").is_some_and(Value::is_null);
        (RecordKind::Change { key, is_delete }, parse_commit_ts(source.unwrap_or(&value))?)
    } else {
        let header = find_header(ORIGINAL_TS_HEADER).or_else(|| find_header(COMMIT_TS_HEADER))?;
        (RecordKind::Change { key: decode_key(true)?, is_delete: true }, header.parse().ok()?)
    };
    Some(DecodedRecord {
        kind,
        timestamp: Timestamp(timestamp),
        write_time_ms: get_write_time_ms(message),
        feed_id: find_header(RESTORED_FEED_HEADER).and_then(RestoredFeedId::decode_header),
    })
}

/// Returns the key and the write time of a tombstone of release 0.3.0.
pub fn decode_undated_tombstone(message: &impl Message) -> Option<(Vec<u8>, u64)> {
    if message.payload().is_some() || message.headers().is_some_and(|it| it.count() > 0) {
        return None;
    }
    Some((decode_debezium_key(message.key()?)?, get_write_time_ms(message)?))
}

fn get_write_time_ms(message: &impl Message) -> Option<u64> {
    message.timestamp().to_millis()?.try_into().ok()
}

fn decode_debezium_key(record_key: &[u8]) -> Option<Vec<u8>> {
    let object: Value = serde_json::from_slice(record_key).ok()?;
    match object["key"].as_str() {
        Some(key) => Some(key.into()),
        None => BASE64.decode(object["key_base64"].as_str()?).ok(),
    }
}
