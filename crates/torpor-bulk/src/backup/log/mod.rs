//! The change log: a layer that the stores extend every few seconds, without a command.
//!
//! A named feed holds its history, and assigns each shard to one store. A shard is a chain of
//! [segments](segment), each of which is named by its start and is created only if absent. So two writers
//! can never fork it, and the bucket alone says where it continues.

mod check;
mod control;
mod feeds;
mod link;
mod reader;
mod segment;
mod takeover;
mod writer;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use torpor_client::Timestamp;

use self::check::CheckedSegments;
pub(super) use self::control::{DEFAULT_MAX_HOLD, LogControl, start_log};
pub(super) use self::feeds::FeedUpdateFailed;
pub(super) use self::link::{SegmentLink, check_links};
pub(super) use self::takeover::{LogWriters, find_neglected_log};
use super::json::decimal;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct ChangeLog {
    /// The timestamp of the previous layer.
    #[serde(with = "decimal")]
    pub start_ts: Timestamp,
    pub shard_count: u32,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    checked: Option<CheckedSegments>,
}

/// Returns the start of the file's log, the index of its shard, and its own start unless it is the head.
pub(super) fn parse_segment_name(name: &str) -> Option<(Timestamp, u32, Option<Timestamp>)> {
    let (log_ts, shard_index, name) = name.strip_prefix("log-")?.split('/').collect_tuple()?;
    let from_ts = if name == "head" { None } else { Some(Timestamp(name.parse().ok()?)) };
    Some((Timestamp(log_ts.parse().ok()?), shard_index.parse().ok()?, from_ts))
}

impl ChangeLog {
    pub fn new(start_ts: Timestamp, shard_count: u32) -> Self {
        Self { start_ts, shard_count, checked: None }
    }

    fn get_shard_directory(self, shard_index: u32) -> String {
        format!("log-{}/{shard_index}", self.start_ts)
    }

    fn get_segment_name(self, shard_index: u32, from_ts: Timestamp) -> String {
        format!("{}/{:020}", self.get_shard_directory(shard_index), from_ts.0)
    }

    /// The head is an empty segment that ends where its shard does, or earlier. Without it, the loss of the
    /// last segments would look like a shorter log.
    fn get_head_name(self, shard_index: u32) -> String {
        format!("{}/head", self.get_shard_directory(shard_index))
    }
}

#[cfg(test)]
impl ChangeLog {
    /// Returns the name and the contents of a segment's file.
    pub fn encode_segment(
        self,
        shard_index: u32,
        from_ts: Timestamp,
        end: torpor_client::HistoryPosition,
        records: super::records::RecordEncoder,
    ) -> (String, bytes::Bytes) {
        let (name, frame) = (self.get_segment_name(shard_index, from_ts), records.finish_frame());
        let segment = segment::Segment { name, end, catalog: None, frame: frame.unwrap() };
        (segment.name.clone(), segment.encode_file().unwrap())
    }
}
