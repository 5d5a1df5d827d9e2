//! A segment as a link of its shard's chain, which must reach the start of the next one.

use anyhow::{Result, anyhow};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use torpor_client::Timestamp;

use super::ChangeLog;
use super::segment::Segment;
use crate::backup::storage::Storage;

const PARALLEL_HEADER_READS: usize = 32;

#[derive(Clone, Copy)]
pub struct SegmentLink {
    log: ChangeLog,
    shard_index: u32,
    pub(super) from_ts: Timestamp,
    /// Where the next segment that exists starts.
    min_end_ts: Timestamp,
    /// Zero if the listing lacks it.
    pub file_bytes: u64,
}

impl ChangeLog {
    /// Lists the segments of all shards that should cover `(from_ts, to_ts]`.
    pub async fn list_links(
        self,
        storage: &Storage,
        from_ts: Timestamp,
        to_ts: Timestamp,
    ) -> Result<Vec<SegmentLink>> {
        stream::iter(0..self.shard_count)
            .map(|shard_index| self.list_shard_links(storage, shard_index, from_ts, to_ts))
            .buffered(PARALLEL_HEADER_READS)
            .try_concat()
            .await
    }

    /// Lists those of one shard in order, at least one.
    pub(super) async fn list_shard_links(
        self,
        storage: &Storage,
        shard_index: u32,
        from_ts: Timestamp,
        to_ts: Timestamp,
    ) -> Result<Vec<SegmentLink>> {
        let files = self.list_segment_files(storage, shard_index).await?;
        let mut files = Vec::from_iter(files.filter(|it| self.start_ts <= it.0 && it.0 < to_ts));
        if files.first().is_none_or(|file| file.0 > self.start_ts) {
            files.insert(0, (self.start_ts, 0));
        }
        let files = &files[files.partition_point(|it| it.0 <= from_ts).saturating_sub(1)..];
        let min_ends = files.iter().skip(1).map(|file| file.0).chain([to_ts]);
        let links = files.iter().zip(min_ends).map(|(&(from_ts, file_bytes), min_end_ts)| {
            SegmentLink { log: self, shard_index, from_ts, min_end_ts, file_bytes }
        });
        Ok(links.collect())
    }
}

impl SegmentLink {
    pub fn get_name(self) -> String {
        self.log.get_segment_name(self.shard_index, self.from_ts)
    }

    pub async fn read_frame(self, storage: &Storage) -> Result<Bytes> {
        Ok(self.read_segment(storage).await?.frame)
    }

    /// Fails if the segment is missing, or ends before the next one starts.
    pub(super) async fn read_segment(self, storage: &Storage) -> Result<Segment> {
        let missing_ts = match Segment::find(storage, &self.get_name()).await? {
            Some(segment) if segment.end.timestamp >= self.min_end_ts => return Ok(segment),
            segment => segment.map_or(self.from_ts, |it| it.end.timestamp),
        };
        let name = self.log.get_segment_name(self.shard_index, missing_ts);
        Err(anyhow!(
            "it is missing, as the last segments are in a copy of a running log; `restore --until \
             {missing_ts}` restores what precedes it"
        )
        .context(storage.describe_damage(&name)))
    }
}

/// Fails at a gap. It reads only where each segment ends, and so verifies no checksum.
pub async fn check_links(storage: &Storage, links: Vec<SegmentLink>) -> Result<()> {
    let check_link = |link: SegmentLink| async move {
        let end_ts = Segment::peek_end_ts(storage, &link.get_name()).await;
        if end_ts.is_none_or(|end_ts| end_ts < link.min_end_ts) {
            link.read_segment(storage).await?;
        }
        Ok(())
    };
    stream::iter(links).map(check_link).buffered(PARALLEL_HEADER_READS).try_collect().await
}
