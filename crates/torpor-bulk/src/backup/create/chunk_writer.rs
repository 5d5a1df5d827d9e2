//! Writes key ranges at one timestamp as chunks, in parallel and in any order.

use anyhow::{Result, bail};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use torpor_client::{Client, KeyRange, Timestamp};

use crate::Progress;
use crate::backup::chunk::Chunk;
use crate::backup::jobs::{JOBS_PER_STORE, Job, JobOutput, write_chunk};
use crate::backup::records::TARGET_CHUNK_BYTES;
use crate::backup::storage::Storage;
use crate::backup::store_pool::{LOCAL_PARALLEL_COUNT, StorePool};
use crate::snapshot::{Segment, SnapshotReader};

/// Twice what the three stores of a range run at once.
const MAX_JOBS_PER_RANGE: usize = 6 * JOBS_PER_STORE;

#[derive(Clone)]
pub(super) struct ChunkWriter {
    pub client: Client,
    pub storage: Storage,
    /// Without it, this process moves the rows.
    pub pool: Option<StorePool>,
    pub read_ts: Timestamp,
    pub has_generation: bool,
    pub progress: Progress,
}

impl ChunkWriter {
    /// Together the segments cover `ranges` exactly.
    pub async fn write_ranges(
        &self,
        mut ranges: Vec<KeyRange>,
    ) -> Result<BoxStream<'_, Result<Segment<Option<Chunk>>>>> {
        let (mut range_count, mut job_count) = (2, LOCAL_PARALLEL_COUNT);
        if let Some(pool) = &self.pool {
            range_count = pool.get_parallel_count();
            job_count = range_count.min(MAX_JOBS_PER_RANGE);
            if ranges == [KeyRange::default()] {
                ranges = pool.divide_keys().await?;
            }
        }
        let read_range = move |range| {
            let start_job = |range| self.clone().write_first_chunk(range).boxed();
            SnapshotReader::new(&self.client, range, job_count, TARGET_CHUNK_BYTES, start_job)
                .into_stream()
        };
        Ok(stream::iter(ranges).map(read_range).flatten_unordered(range_count).boxed())
    }

    /// Prefers a store that has the first region of `range`, which then reads its own replica.
    async fn write_first_chunk(self, range: KeyRange) -> Result<Segment<Option<Chunk>>> {
        let Self { client, storage, pool, read_ts, has_generation, progress } = self;
        let segment = match pool {
            None => write_chunk(&client, &storage, range, read_ts, has_generation).await?,
            Some(pool) => {
                let stores = client
                    .get_router()
                    .list_region_stores(&range.start, client.get_timeout())
                    .await?;
                match pool
                    .run_job(Job::WriteChunk { range, read_ts, has_generation }, &stores)
                    .await?
                {
                    JobOutput::Segment(segment) => *segment,
                    JobOutput::Done => bail!("a store's reply to WriteChunk has no segment"),
                }
            }
        };
        progress.add_rows(segment.row_count, segment.byte_count);
        Ok(segment)
    }
}
