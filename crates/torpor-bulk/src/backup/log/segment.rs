//! A segment is the SHA-256 of the rest, one line of JSON, and a frame of [transactions](super::super::records).

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use torpor_client::{HistoryPosition, Timestamp};

use crate::backup::catalog::Catalog;
use crate::backup::storage::Storage;

const CHECKSUM_BYTES: usize = 32;
/// Covers the checksum, `name` and `end`.
const PEEKED_BYTES: u64 = 512;

#[derive(Serialize, Deserialize)]
pub(super) struct Segment {
    /// Of its file, so that the checksum covers that too.
    pub name: String,
    /// The start of the next segment.
    pub end: HistoryPosition,
    /// Only in shard 0. It was read after `end`.
    pub catalog: Option<Catalog>,
    #[serde(skip)]
    pub frame: Bytes,
}

impl Segment {
    pub fn create_head(name: String, end: HistoryPosition) -> Self {
        Self { name, end, catalog: None, frame: Bytes::new() }
    }

    pub fn encode_file(&self) -> Result<Bytes> {
        let mut contents = vec![0; CHECKSUM_BYTES];
        serde_json::to_writer(&mut contents, self)?;
        contents.push(b'\n');
        contents.extend_from_slice(&self.frame);
        let checksum = Sha256::digest(&contents[CHECKSUM_BYTES..]);
        contents[..CHECKSUM_BYTES].copy_from_slice(&checksum);
        Ok(contents.into())
    }

    pub async fn read(storage: &Storage, name: &str) -> Result<Self> {
        let segment = Self::find(storage, name).await?;
        segment.context("it is missing").with_context(|| storage.describe_damage(name))
    }

    pub async fn find(storage: &Storage, name: &str) -> Result<Option<Self>> {
        let segment =
            storage.read_file(name).await?.map(|contents| Self::decode_file(contents, name));
        segment.transpose().with_context(|| storage.describe_damage(name))
    }

    /// Reads only the start of an object, and so verifies no checksum. Returns `None` after any failure.
    pub async fn peek_end_ts(storage: &Storage, name: &str) -> Option<Timestamp> {
        let contents = storage.read_file_start(name, PEEKED_BYTES).await.ok()?;
        Self::parse_end_ts(&contents, name)
    }

    fn parse_end_ts(contents: &[u8], name: &str) -> Option<Timestamp> {
        let prefix = format!(r#"{{"name":"{name}","end":"#);
        let text = contents.get(CHECKSUM_BYTES..)?.strip_prefix(prefix.as_bytes())?;
        let end = HistoryPosition::deserialize(&mut serde_json::Deserializer::from_slice(text));
        Some(end.ok()?.timestamp)
    }

    fn decode_file(mut contents: Bytes, name: &str) -> Result<Self> {
        let checksum = contents.split_to(CHECKSUM_BYTES.min(contents.len()));
        ensure!(Sha256::digest(&contents)[..] == checksum, "its SHA-256 checksum does not match");
        let header_bytes = memchr::memchr(b'\n', &contents).context("it has no header")?;
        let segment: Self = serde_json::from_slice(&contents.split_to(header_bytes + 1))?;
        ensure!(segment.name == name, "it is a copy of {}", segment.name);
        Ok(Self { frame: contents, ..segment })
    }
}

#[cfg(test)]
mod tests {
    use torpor_client::TimelineId;

    use super::*;
    use crate::backup::log::ChangeLog;

    #[test]
    fn end_of_the_longest_header_is_within_the_peeked_bytes() {
        let timestamp = Timestamp::MAX;
        let name = ChangeLog::new(timestamp, 1).get_segment_name(u32::MAX, timestamp);
        let end =
            HistoryPosition { timeline: TimelineId(timestamp), timestamp, bound_ts: timestamp };
        let segment = Segment { frame: vec![0; 1000].into(), ..Segment::create_head(name, end) };
        let contents = segment.encode_file().unwrap().slice(..PEEKED_BYTES as usize);
        assert_eq!(Segment::parse_end_ts(&contents, &segment.name), Some(timestamp));
    }
}
