//! How keys, values, timestamps and tables are written, as JSON and as text.

use std::fmt::Write;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use serde::ser::{Serialize, SerializeMap, Serializer};
use serde_json::Value;
use torpor_api::v1;
use torpor_client::Timestamp;
pub use torpor_proto::keys::escape_bytes;

/// A JSON object in Torpor's conventions, with its fields in the order in which they were added.
#[derive(Default)]
pub struct JsonObject(Vec<(std::borrow::Cow<'static, str>, Field)>);

enum Field {
    Scalar(Value),
    Object(JsonObject),
    List(Vec<JsonObject>),
}

impl JsonObject {
    pub fn add(mut self, name: &'static str, value: impl Into<Value>) -> Self {
        self.0.push((name.into(), Field::Scalar(value.into())));
        self
    }

    pub fn add_object(mut self, name: &'static str, object: Self) -> Self {
        self.0.push((name.into(), Field::Object(object)));
        self
    }

    pub fn add_list(mut self, name: &'static str, items: impl IntoIterator<Item = Self>) -> Self {
        self.0.push((name.into(), Field::List(items.into_iter().collect())));
        self
    }

    /// Adds a decimal string, because timestamps exceed 2^53. 0 means none, and gives null.
    pub fn add_timestamp(self, name: &'static str, timestamp: u64) -> Self {
        self.add(name, (timestamp != 0).then(|| timestamp.to_string()))
    }

    /// Adds nothing for `None`.
    pub fn add_optional(self, name: &'static str, value: Option<impl Into<Value>>) -> Self {
        value.into_iter().fold(self, |object, value| object.add(name, value))
    }

    /// Adds `name` as a string or null, or `name_base64` if `bytes` is not valid UTF-8.
    pub fn add_bytes(mut self, name: &'static str, bytes: Option<&[u8]>) -> Self {
        let Some(bytes) = bytes else { return self.add(name, Value::Null) };
        if let Ok(text) = std::str::from_utf8(bytes) {
            return self.add(name, text);
        }
        self.0.push((format!("{name}_base64").into(), Field::Scalar(BASE64.encode(bytes).into())));
        self
    }

    pub fn add_range(self, range: Option<v1::KeyRange>) -> Self {
        let range = range.unwrap_or_default();
        self.add_bytes("start", Some(&range.start)).add_bytes("end", Some(&range.end))
    }

    pub fn add_move(self, replica_move: Option<&v1::ReplicaMove>) -> Self {
        let Some(change) = replica_move else { return self.add("move", Value::Null) };
        let object =
            Self::default().add("from", change.from_store_id).add("to", change.to_store_id);
        self.add_object("move", object.add("phase", &*change.phase))
    }

    pub fn add_change(self, change: &v1::Change, has_old_values: bool) -> Self {
        let object = self
            .add_bytes("key", Some(&change.key))
            .add_bytes("value", change.value.as_deref())
            .add_expiry(change);
        match has_old_values {
            true => object.add_bytes("old_value", change.old_value.as_deref()),
            false => object,
        }
    }

    pub fn add_expiry(self, change: &v1::Change) -> Self {
        self.add_optional("expires_at_ms", change.expires_at_ms)
            .add_optional("expired", change.expired.then_some(true))
    }

    pub fn add_txn_header(self, txn: &v1::FeedTxn) -> Self {
        let object =
            self.add_timestamp("commit_ts", txn.commit_ts).add("id", format!("{:x}", txn.id));
        if txn.origin.is_empty() { object } else { object.add_bytes("origin", Some(&txn.origin)) }
    }

    pub fn add_row(self, row: &v1::Row) -> Self {
        self.add_bytes("key", Some(&row.key))
            .add_bytes("value", row.value.as_deref())
            .add_timestamp("commit_ts", row.commit_ts)
            .add_optional("expires_at_ms", row.expires_at_ms)
    }

    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("writing to a Vec cannot fail")
    }

    /// Appends the object and a newline to `output`.
    pub fn append_line(&self, output: &mut Vec<u8>) {
        serde_json::to_writer(&mut *output, self).expect("writing to a Vec cannot fail");
        output.push(b'\n');
    }
}

impl Serialize for JsonObject {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.0.len()))?;
        for (name, field) in &self.0 {
            match field {
                Field::Scalar(value) => map.serialize_entry(name, value)?,
                Field::Object(object) => map.serialize_entry(name, object)?,
                Field::List(items) => map.serialize_entry(name, items)?,
            }
        }
        map.end()
    }
}

/// Appends the line of `row`: JSON, or its key and value separated by a tab.
pub fn append_row(output: &mut Vec<u8>, row: &v1::Row, read_ts: Option<Timestamp>, is_json: bool) {
    if is_json {
        let mut object = JsonObject::default()
            .add_bytes("key", Some(&row.key))
            .add_bytes("value", row.value.as_deref())
            .add_timestamp("commit_ts", row.commit_ts)
            .add_optional("expires_at_ms", row.expires_at_ms)
            .add("store_id", row.store_id);
        if let Some(read_ts) = read_ts {
            object = object.add_timestamp("read_ts", read_ts.0);
        }
        object.append_line(output);
    } else if let Some(value) = &row.value {
        output.extend(format!("{}\t{}\n", escape_bytes(&row.key), escape_bytes(value)).bytes());
    }
}

pub fn describe_range(range: Option<v1::KeyRange>) -> String {
    let range = range.unwrap_or_default();
    if range.end.strip_suffix(b"\0") == Some(&range.start[..]) {
        return format!("key \"{}\"", escape_bytes(&range.start));
    }
    let [start, end] = [range.start, range.end].map(|bound| match &bound[..] {
        [] => "unbounded".into(),
        key => format!("\"{}\"", escape_bytes(key)),
    });
    format!("[{start}, {end})")
}

pub const UNCONFIRMED_NOTE: &str = " (unconfirmed: the nodes' last known state)";

/// Adds an explanation to the name of a `ResolvedBlocker`.
pub fn describe_blocker(blocker: &str) -> String {
    let explanation = match blocker {
        "no_majority" => "a majority of its replicas is unreachable",
        "no_leader" => "it has no leader",
        "lock" => "a transaction holds a lock",
        "apply_lag" => "its replicas have not applied the log",
        "timestamp_service" => "the timestamp service does not answer",
        _ => return escape_bytes(blocker.as_bytes()),
    };
    format!("{blocker} ({explanation})")
}

pub fn describe_move(change: &v1::ReplicaMove) -> String {
    format!(
        "from store {} to store {} ({})",
        change.from_store_id, change.to_store_id, change.phase
    )
}

/// Returns a timestamp with its time, or `none` for 0.
pub fn describe_timestamp(timestamp: u64) -> String {
    append_time(timestamp, Timestamp(timestamp).physical_ms())
}

/// A time in a flag means the first timestamp of its millisecond. So this rounds up, and a read at the
/// printed time includes the commit.
pub fn describe_commit_timestamp(commit_ts: Timestamp) -> String {
    let physical_ms = commit_ts.physical_ms();
    append_time(
        commit_ts.0,
        physical_ms + u64::from(commit_ts > Timestamp::from_physical_ms(physical_ms)),
    )
}

fn append_time(timestamp: u64, unix_ms: u64) -> String {
    match jiff::Timestamp::from_millisecond(unix_ms as i64) {
        Ok(time) if timestamp != 0 => format!("{timestamp} ({time:.3})"),
        _ => "none".into(),
    }
}

/// Describes the time after `timestamp`, which has no lower bound if `timestamp` is 0.
pub fn describe_period_after(timestamp: u64) -> String {
    match timestamp {
        0 => "since the cluster's creation".into(),
        _ => format!("after {}", describe_timestamp(timestamp)),
    }
}

/// Aligns `rows` under `header`. The result has no final newline.
pub fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let rows: Vec<_> = [header.map(String::from)].into_iter().chain(rows).collect();
    let widths: [usize; N] = std::array::from_fn(|column| {
        rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0)
    });
    let lines = rows.iter().map(|row| {
        let mut line = String::new();
        for (cell, width) in row.iter().zip(widths) {
            write!(line, "{cell:width$}  ").expect("writing to a String cannot fail");
        }
        line.trim_end().to_owned()
    });
    lines.collect::<Vec<_>>().join("\n")
}

#[cfg(test)]
mod tests {
    use torpor_client::KeyRange;

    use super::*;

    #[test]
    fn range_of_one_key_is_described_as_that_key() {
        let describe_keys = |range: KeyRange| describe_range(Some(range.into()));
        assert_eq!(describe_keys(KeyRange::from_key(b"k")), r#"key "k""#);
        assert_eq!(describe_keys(KeyRange::from_prefix(b"k")), r#"["k", "l")"#);
        assert_eq!(describe_keys(KeyRange::default()), "[unbounded, unbounded)");
    }

    #[test]
    fn text_output_escapes_separators_and_terminal_controls() {
        assert_eq!(escape_bytes(b"caf\xc3\xa9\t\n\\\x1b\xff\""), r#"café\t\n\\\u{1b}\xff""#);
    }

    #[test]
    fn printed_time_of_a_commit_is_not_below_its_timestamp() {
        let first_ts = Timestamp::from_physical_ms(1_800_000_000_000);
        for commit_ts in [first_ts, Timestamp(first_ts.0 + 1)] {
            let text = describe_commit_timestamp(commit_ts);
            let read_ts =
                crate::parse::parse_timestamp(text.split(['(', ')']).nth(1).unwrap()).unwrap();
            assert!(
                read_ts >= commit_ts && read_ts.physical_ms() <= commit_ts.physical_ms() + 1,
                "{text}"
            );
        }
    }

    #[test]
    fn period_after_timestamp_zero_is_the_whole_history() {
        assert_eq!(describe_period_after(0), "since the cluster's creation");
        assert_eq!(describe_period_after(1), "after 1 (1970-01-01T00:00:00.000Z)");
    }
}
