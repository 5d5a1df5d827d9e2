//! The steps of a backup or a restore that a store runs for the command.
//!
//! A job keeps no state, and can run twice or late: a chunk is named by its contents, and a restored
//! batch conflicts with every write after its `read_ts`.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use torpor_client::{Client, Error, KeyRange, Timestamp};
use torpor_proto::feed::TxnIdPrefix;

use super::bucket::Bucket;
use super::chunk::{Chunk, ChunkName};
use super::fence::RunFence;
use super::manifest::MANIFEST_NAME;
use super::records::RecordEncoder;
use super::restore::load_chunk;
use super::run::FixedRun;
use super::storage::Storage;
use crate::Progress;
use crate::pacer::ReplicaPacer;
use crate::snapshot::{Segment, scan_segment};
use crate::writer::{Committer, Run};

/// A store runs this many jobs at once. Each holds up to about 100 MB.
pub(super) const JOBS_PER_STORE: usize = 3;

#[derive(Serialize, Deserialize)]
pub(super) struct JobRequest {
    pub url: String,
    /// Of each request to the cluster.
    pub timeout: Duration,
    pub job: Job,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Job {
    /// Reads the manifest, to show that the store reaches the command's bucket.
    CheckAccess,
    /// Writes the first rows of `range` as one chunk. Gives `Segment`.
    WriteChunk {
        range: KeyRange,
        read_ts: Timestamp,
        /// Only from version 7 on. `read_ts` is the chunk's generation.
        #[serde(default)]
        has_generation: bool,
    },
    VerifyChunk(Chunk),
    /// Commits the rows of a snapshot's chunk, or fails with `Conflict`.
    LoadChunk {
        chunk: Chunk,
        run: FixedRun,
    },
}

#[derive(Serialize, Deserialize)]
pub(super) enum JobOutput {
    Done,
    /// It has no chunk if it has no row.
    Segment(Box<Segment<Option<Chunk>>>),
}

#[derive(Serialize, Deserialize)]
pub(super) enum JobError {
    Cluster(Error),
    Storage(String),
}

impl From<anyhow::Error> for JobError {
    fn from(error: anyhow::Error) -> Self {
        error.downcast().map_or_else(|error| Self::Storage(format!("{error:#}")), Self::Cluster)
    }
}

impl Job {
    pub fn is_restore(&self) -> bool {
        matches!(self, Self::LoadChunk { .. })
    }

    pub async fn run(
        self,
        client: &Client,
        bucket: Bucket,
        pacer: Arc<ReplicaPacer>,
        get_fence: impl FnOnce(TxnIdPrefix) -> Arc<RunFence>,
    ) -> Result<JobOutput> {
        let (storage, progress) = (Storage::Bucket(bucket), Progress::default());
        match self {
            Self::CheckAccess => {
                storage.read_file(MANIFEST_NAME).await?.with_context(|| {
                    format!("{storage}/{MANIFEST_NAME} is missing; give it the command's AWS_ENDPOINT_URL")
                })?;
            }
            Self::WriteChunk { range, read_ts, has_generation } => {
                let segment = write_chunk(client, &storage, range, read_ts, has_generation).await?;
                return Ok(JobOutput::Segment(segment.into()));
            }
            Self::VerifyChunk(chunk) => chunk.verify_file(&storage).await?,
            Self::LoadChunk { chunk, run } => {
                let run = Run::Fixed(run, get_fence(run.id_prefix));
                let committer = Committer::with_pacer(client, run, pacer);
                load_chunk(client, &storage, &chunk, &committer, &progress).await?;
            }
        }
        Ok(JobOutput::Done)
    }
}

/// Is [`Job::WriteChunk`].
pub(super) async fn write_chunk(
    client: &Client,
    storage: &Storage,
    range: KeyRange,
    read_ts: Timestamp,
    has_generation: bool,
) -> Result<Segment<Option<Chunk>>> {
    let (encoder, progress) = (RecordEncoder::new()?, Progress::default());
    let segment = scan_segment(client.clone(), range, read_ts, encoder, progress).await?;
    let (segment, mut encoder) = segment.replace_contents(());
    encoder.set_start_key(&segment.range.start);
    let name = if has_generation { ChunkName::Generation(read_ts) } else { ChunkName::Checksum };
    let chunk = match segment.row_count {
        0 => None,
        _ => Some(Chunk::write(storage, encoder, name).await?),
    };
    Ok(segment.replace_contents(chunk).0)
}
