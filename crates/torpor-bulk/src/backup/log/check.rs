//! Checks that a change log has every segment, without reading all of a bucket in each run.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use torpor_client::Timestamp;

use super::ChangeLog;
use super::segment::Segment;
use crate::backup::json::decimal;
use crate::backup::storage::Storage;

const PARALLEL_HEADER_READS: usize = 32;

/// The segments that start below `end_ts`. They reach it without a gap, so no further one can appear.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckedSegments {
    #[serde(with = "decimal")]
    end_ts: Timestamp,
    segment_count: u64,
    file_bytes: u64,
}

impl ChangeLog {
    /// Fails unless the log has every change up to `end_ts`. In a bucket it reads only where each new segment
    /// ends, as long as the others have the count and the size of the previous check.
    pub async fn check_segments(&mut self, storage: &Storage, end_ts: Timestamp) -> Result<()> {
        if end_ts <= self.start_ts {
            return Ok(());
        }
        let mut files = Vec::new();
        for shard_index in 0..self.shard_count {
            files.extend(self.list_segment_files(storage, shard_index).await?);
        }
        let sum_segments = |end_ts| {
            let sizes = files.iter().filter(|(start_ts, _)| *start_ts < end_ts).map(|it| it.1);
            let (segment_count, file_bytes) = (sizes.clone().count() as u64, sizes.sum());
            CheckedSegments { end_ts, segment_count, file_bytes }
        };
        let is_unchanged = self.checked.is_none_or(|it| it == sum_segments(it.end_ts));
        if storage.get_bucket().is_some() && is_unchanged {
            let from_ts = self.checked.map_or(self.start_ts, |it| it.end_ts);
            for shard_index in 0..self.shard_count {
                self.check_chain(storage, shard_index, from_ts, end_ts).await?;
            }
        } else {
            let mut batches = self.read_changes(storage.clone(), self.start_ts, end_ts).await?;
            while batches.try_next().await?.is_some() {}
        }
        self.checked = Some(sum_segments(end_ts));
        Ok(())
    }

    async fn check_chain(
        self,
        storage: &Storage,
        shard_index: u32,
        from_ts: Timestamp,
        to_ts: Timestamp,
    ) -> Result<()> {
        let starts = self.list_segments(storage, shard_index, from_ts, to_ts).await?;
        let min_ends = Vec::from_iter(starts.iter().skip(1).copied().chain([to_ts]));
        let check_link = |(start_ts, min_end_ts)| async move {
            let name = self.get_segment_name(shard_index, start_ts);
            let end_ts = Segment::peek_end_ts(storage, &name).await;
            if end_ts.is_none_or(|end_ts| end_ts < min_end_ts) {
                self.read_linked_segment(storage, shard_index, start_ts, min_end_ts).await?;
            }
            Ok(())
        };
        let checks = stream::iter(starts.into_iter().zip(min_ends)).map(check_link);
        checks.buffered(PARALLEL_HEADER_READS).try_collect().await
    }
}
