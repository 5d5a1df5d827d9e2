//! The keys and values of the sink's records.

use std::ffi::CStr;
use std::time::SystemTime;

use serde_json::Value;
use torpor_api::v1;
use torpor_client::Timestamp;
use torpor_proto::feed::Shard;
use torpor_proto::named_feed::get_original_ts;
use torpor_proto::{ClusterId, TxnId};

use crate::format::JsonObject;

/// The header of a record that is no change. It holds the same JSON in both formats.
pub const CONTROL_HEADER: &CStr = c"torpor-control";
/// The header of the tombstone after a delete, which has no value to hold its commit timestamp.
pub const COMMIT_TS_HEADER: &CStr = c"torpor-commit-ts";
/// Its `original_commit_ts`, if a restored feed repeats the delete.
pub const ORIGINAL_TS_HEADER: &CStr = c"torpor-original-commit-ts";
/// Holds a [`ProgressHeader`](super::progress::ProgressHeader).
pub const PROGRESS_HEADER: &CStr = c"torpor-progress";
/// `FEED/SHARD/EPOCH`, in each record of a sink without transactions.
pub const EPOCH_HEADER: &CStr = c"torpor-epoch";
/// A header of each record of a restored feed. Timestamps cannot tell those from the old cluster's records.
pub const RESTORED_FEED_HEADER: &CStr = c"torpor-restored-feed";

#[derive(Clone, PartialEq, Eq)]
pub struct RestoredFeedId {
    pub cluster: ClusterId,
    pub name: String,
}

impl RestoredFeedId {
    fn encode_header(&self) -> Vec<u8> {
        format!("{}/{}", self.cluster, self.name).into()
    }

    pub fn decode_header(header: &[u8]) -> Option<Self> {
        let (cluster, name) = str::from_utf8(header).ok()?.split_once('/')?;
        Some(Self { cluster: ClusterId(cluster.parse().ok()?), name: name.into() })
    }
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum RecordFormat {
    /// The key's bytes, and one JSON object for each change
    Json,
    /// Debezium's envelope without schemas, and a tombstone after each delete
    Debezium,
}

pub struct Record {
    pub key: Vec<u8>,
    pub value: Option<Vec<u8>>,
    pub headers: Vec<(&'static CStr, Vec<u8>)>,
}

impl Record {
    /// Returns about the record's size in an uncompressed batch.
    pub fn estimate_bytes(&self) -> usize {
        let header_bytes: usize =
            self.headers.iter().map(|(name, it)| name.count_bytes() + it.len()).sum();
        self.key.len() + self.value.as_ref().map_or(0, Vec::len) + header_bytes
    }
}

pub struct RecordEncoder {
    pub format: RecordFormat,
    pub feed_name: String,
    pub shard: Shard,
    pub has_old_values: bool,
    /// The transactions up to this timestamp repeat those of the cluster from which the feed was restored.
    pub replay_end_ts: Timestamp,
    pub restored_feed_id: Option<RestoredFeedId>,
}

impl RecordEncoder {
    /// Returns the records of `change`, which is one of those of `txn`.
    pub fn encode_change(
        &self,
        txn: &v1::FeedTxn,
        change: &v1::Change,
    ) -> impl Iterator<Item = Record> + use<> {
        let value = match self.format {
            RecordFormat::Json => {
                let object = JsonObject::default().add("type", "change");
                self.add_txn_header(object.add_change(change, self.has_old_values), txn)
            }
            RecordFormat::Debezium => {
                let operation = match (&change.old_value, &change.value) {
                    (_, None) => "d",
                    (None, Some(_)) => "c",
                    (Some(_), Some(_)) => "u",
                };
                let source = self.add_txn_header(self.build_source(txn.commit_ts, false), txn);
                build_envelope(change, operation, source)
            }
        };
        let needs_tombstone = self.format == RecordFormat::Debezium && change.value.is_none();
        let tombstone = needs_tombstone.then(|| {
            let original = self.find_original_ts(txn).map(|it| (ORIGINAL_TS_HEADER, it.0));
            let timestamps = [(COMMIT_TS_HEADER, txn.commit_ts)].into_iter().chain(original);
            let headers = timestamps.map(|(name, it)| (name, it.to_string().into()));
            let mut record = self.build_record(&change.key, None);
            record.headers.splice(..0, headers);
            record
        });
        [self.build_record(&change.key, Some(value))].into_iter().chain(tombstone)
    }

    /// `row` is from the initial scan, or from the rescan after a gap.
    pub fn encode_row(&self, row: &v1::Row) -> Record {
        let value = match self.format {
            RecordFormat::Json => JsonObject::default().add("type", "row").add_row(row),
            RecordFormat::Debezium => {
                let v1::Row { key, value, expires_at_ms, .. } = row.clone();
                let source = self.build_source(row.commit_ts, true);
                let source = source.add_timestamp("commit_ts", row.commit_ts);
                build_envelope(
                    &v1::Change { key, value, expires_at_ms, ..Default::default() },
                    "r",
                    source,
                )
            }
        };
        self.build_record(&row.key, Some(value))
    }

    /// Returns a record for every partition. A consumer of Debezium's envelope would refuse another value, so
    /// that format has a tombstone. Compaction keeps the last record of each `kind` and shard.
    pub fn encode_control(&self, kind: &str, object: JsonObject) -> Record {
        let object = object.add("shard", self.shard.index).add("shard_count", self.shard.count);
        let key = format!("__torpor/{kind}/{}/{}", self.feed_name, self.shard.index);
        let mut record = self.build_record(key.as_bytes(), None);
        record.value = (self.format == RecordFormat::Json).then(|| object.encode());
        record.headers.insert(0, (CONTROL_HEADER, object.encode()));
        record
    }

    fn find_original_ts(&self, txn: &v1::FeedTxn) -> Option<Timestamp> {
        let replayed_id =
            txn.id[..].try_into().ok().filter(|_| txn.commit_ts <= self.replay_end_ts.0);
        replayed_id.map(|id| get_original_ts(TxnId(id)))
    }

    fn add_txn_header(&self, object: JsonObject, txn: &v1::FeedTxn) -> JsonObject {
        let original_ts = self.find_original_ts(txn).map(|it| it.to_string());
        object.add_txn_header(txn).add_optional("original_commit_ts", original_ts)
    }

    fn build_record(&self, key: &[u8], value: Option<JsonObject>) -> Record {
        let key = match self.format {
            RecordFormat::Json => key.into(),
            RecordFormat::Debezium => JsonObject::default().add_bytes("key", Some(key)).encode(),
        };
        let header =
            self.restored_feed_id.as_ref().map(|it| (RESTORED_FEED_HEADER, it.encode_header()));
        Record { key, value: value.map(|value| value.encode()), headers: Vec::from_iter(header) }
    }

    fn build_source(&self, commit_ts: u64, is_snapshot: bool) -> JsonObject {
        JsonObject::default()
            .add("connector", "torpor")
            .add("name", &*self.feed_name)
            .add("ts_ms", Timestamp(commit_ts).physical_ms())
            .add("snapshot", is_snapshot.to_string())
    }
}

fn build_envelope(change: &v1::Change, operation: &str, source: JsonObject) -> JsonObject {
    let mut envelope = JsonObject::default();
    // Consumers need `before` in every delete, also in that of an absent key.
    let has_before = change.old_value.is_some() || change.value.is_none();
    let states = [
        ("before", &change.old_value, has_before),
        ("after", &change.value, change.value.is_some()),
    ];
    for (name, value, is_present) in states {
        let build_row = || {
            JsonObject::default()
                .add_bytes("key", Some(&change.key))
                .add_bytes("value", value.as_deref())
        };
        envelope = match is_present {
            true => envelope.add_object(name, build_row()),
            false => envelope.add(name, Value::Null),
        };
    }
    let time_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    envelope
        .add_object("source", source.add_expiry(change))
        .add("op", operation)
        .add("ts_ms", time_ms)
}
