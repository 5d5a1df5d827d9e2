//! Checks that a change log has every segment, without reading all of a bucket in each run.

use anyhow::Result;
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use torpor_client::Timestamp;

use super::{ChangeLog, check_links};
use crate::backup::json::{decimal, optional_decimal};
use crate::backup::storage::Storage;

/// The segments that start from `pruned_ts` on, and below `end_ts`. They reach it without a gap, so no further one can appear.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckedSegments {
    #[serde(default, with = "optional_decimal", skip_serializing_if = "Option::is_none")]
    pruned_ts: Option<Timestamp>,
    #[serde(with = "decimal")]
    end_ts: Timestamp,
    segment_count: u64,
    file_bytes: u64,
}

impl ChangeLog {
    /// Fails unless the log has every change in `(first_ts, end_ts]`. In a bucket it reads only where each new segment
    /// ends, as long as the others have the count and the size of the previous check.
    pub async fn check_segments(
        &mut self,
        storage: &Storage,
        first_ts: Timestamp,
        end_ts: Timestamp,
    ) -> Result<()> {
        if end_ts <= first_ts {
            return Ok(());
        }
        let pruned_ts = Some(first_ts).filter(|first_ts| *first_ts > self.start_ts);
        self.checked.take_if(|checked| checked.pruned_ts != pruned_ts);
        let mut files = Vec::new();
        for shard_index in 0..self.shard_count {
            files.extend(self.list_segment_files(storage, shard_index).await?);
        }
        let sum_segments = |end_ts| {
            let sizes = files
                .iter()
                .filter(|(start_ts, _)| (first_ts..end_ts).contains(start_ts))
                .map(|it| it.1);
            let (segment_count, file_bytes) = (sizes.clone().count() as u64, sizes.sum());
            CheckedSegments { pruned_ts, end_ts, segment_count, file_bytes }
        };
        let is_unchanged = self.checked.is_none_or(|it| it == sum_segments(it.end_ts));
        if storage.get_bucket().is_some() && is_unchanged {
            let from_ts = self.checked.map_or(first_ts, |it| it.end_ts);
            check_links(storage, self.list_links(storage, from_ts, end_ts).await?).await?;
        } else {
            let mut batches = self.read_changes(storage.clone(), first_ts, end_ts).await?;
            while batches.try_next().await?.is_some() {}
        }
        self.checked = Some(sum_segments(end_ts));
        Ok(())
    }
}
