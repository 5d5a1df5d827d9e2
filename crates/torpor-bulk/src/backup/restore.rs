//! Verifies a backup, and writes it into an empty cluster as ordinary transactions.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::task::spawn_blocking;
use tokio_util::task::AbortOnDropHandle;
use torpor_client::{Client, Timestamp};

use super::RESTORE_MARKER_KEY;
use super::chunk::{Chunk, verify_chunks};
use super::manifest::Manifest;
use super::marker::{Marker, is_restore_complete};
use crate::hold::HistoryHold;
use crate::loader::split_before;
use crate::writer::{Committer, Run, Writer};
use crate::{Progress, invalid_argument};

/// For this long after an interruption, the cluster keeps the history that resuming examines.
const RESUME_LEASE: Duration = Duration::from_secs(30 * 24 * 3600);
const PARALLEL_CHUNKS: usize = 6;

#[derive(Clone, Debug, Default)]
pub struct RestoreOptions {
    /// Restores the newest complete layer at or below this timestamp. By default the last layer,
    /// which must be complete.
    pub until_ts: Option<Timestamp>,
}

#[derive(Clone, Debug)]
pub struct RestoreSummary {
    /// The timestamp of the restored snapshot, in the cluster that was backed up.
    pub timestamp: Timestamp,
    pub is_resumed: bool,
    pub layer_count: usize,
    /// The puts and deletes of all layers.
    pub row_count: u64,
    /// The bytes of their keys and values.
    pub byte_count: u64,
}

/// Checks that [`restore_backup`] would accept the files in `directory`, without a cluster.
pub async fn verify_backup(
    directory: &Path,
    options: RestoreOptions,
    progress: &Progress,
) -> Result<RestoreSummary> {
    let manifest = load_layers(directory, options.until_ts)?;
    verify_chunks(directory, manifest.list_chunks().cloned().collect(), progress).await?;
    Ok(summarize_layers(&manifest, false))
}

/// Restores the backup in `directory` into an empty cluster, or resumes an interrupted restore.
///
/// Nothing is written until every file has been verified. Nothing else may use the cluster until
/// the restore is complete.
pub async fn restore_backup(
    client: &Client,
    directory: &Path,
    options: RestoreOptions,
    progress: &Progress,
) -> Result<RestoreSummary> {
    let manifest = load_layers(directory, options.until_ts)?;
    let client = &client.with_overload_wait();
    let hold = HistoryHold::new(client, &format!("restore-{}", manifest.id), RESUME_LEASE);
    let result = run_restore(client, directory, &manifest, &hold, progress).await;
    // Without a marker there is nothing to resume, whichever run has left the hold. But after an
    // outage, the next run needs the hold to recognize a complete restore.
    let is_final = !result.as_ref().is_err_and(is_transient);
    if result.is_ok() || is_final && matches!(client.get(RESTORE_MARKER_KEY).await, Ok(None)) {
        hold.release_history().await;
    }
    result
}

fn is_transient(error: &anyhow::Error) -> bool {
    use torpor_client::Error;
    let error = error.downcast_ref::<Error>();
    error.is_some_and(|it| it.is_retryable() || matches!(it, Error::OutcomeUnknown(_)))
}

async fn run_restore(
    client: &Client,
    directory: &Path,
    manifest: &Manifest,
    hold: &HistoryHold,
    progress: &Progress,
) -> Result<RestoreSummary> {
    const INTERRUPTION: &str = "the restore is incomplete; run it again to resume";
    // A run that was interrupted after its last commit has left only its hold.
    let check_completion = async {
        let Some(lease) = hold.list_feeds().await?.pop() else { return Ok(false) };
        is_restore_complete(client, manifest, lease.created_ts).await
    };
    match check_completion.await {
        Ok(true) => return Ok(summarize_layers(manifest, true)),
        Err(error) if is_transient(&error) => return Err(error),
        _ => {}
    }
    // This only refuses a wrong cluster early. The verification can outlast the history retention.
    Marker::read(client, manifest).await?;
    verify_chunks(directory, manifest.list_chunks().cloned().collect(), progress).await?;
    let mut marker = Marker::read(client, manifest).await?;
    let (is_resumed, run) = (marker.is_stored(), marker.get_run());
    // The hold follows the stored marker, which the next run starts from.
    marker.save_progress(marker.get_chunk_count()).await.context(INTERRUPTION)?;
    let write = write_layers(client, directory, manifest, marker, progress);
    hold.run_held(|| run.get_saved_ts(), write).await.context(INTERRUPTION)?;
    Ok(summarize_layers(manifest, is_resumed))
}

/// Returns the manifest with only the layers to restore, which are complete.
fn load_layers(directory: &Path, until_ts: Option<Timestamp>) -> Result<Manifest> {
    let name = directory.display();
    let mut manifest = Manifest::load(directory)?.ok_or_else(|| {
        invalid_argument(format!("{name} is not a backup: it has no manifest.json"))
    })?;
    let first_ts = manifest.layers[0].timestamp;
    if manifest.layers[0].cursor.is_some()
        || until_ts.is_none() && manifest.get_last_layer().cursor.is_some()
    {
        let previous = manifest.layers.iter().rfind(|layer| layer.cursor.is_none());
        let alternative = previous.map(|layer| {
            format!(", or restore its last complete state with --until {}", layer.timestamp)
        });
        return Err(invalid_argument(format!(
            "the backup in {name} is incomplete; run the backup again to finish it{}",
            alternative.unwrap_or_default()
        )));
    }
    let until_ts = until_ts.unwrap_or(Timestamp::MAX);
    if until_ts < first_ts {
        let message =
            format!("--until is {until_ts}, below the backup's first timestamp {first_ts}");
        return Err(invalid_argument(message));
    }
    manifest.layers.retain(|layer| layer.cursor.is_none() && layer.timestamp <= until_ts);
    Ok(manifest)
}

fn summarize_layers(manifest: &Manifest, is_resumed: bool) -> RestoreSummary {
    RestoreSummary {
        timestamp: manifest.get_last_layer().timestamp,
        is_resumed,
        layer_count: manifest.layers.len(),
        row_count: manifest.list_chunks().map(|chunk| chunk.row_count).sum(),
        byte_count: manifest.list_chunks().map(|chunk| chunk.byte_count).sum(),
    }
}

/// Writes the chunks that `marker` does not count. Repeating a chunk is harmless: the later chunks
/// are then repeated too, in order.
async fn write_layers(
    client: &Client,
    directory: &Path,
    manifest: &Manifest,
    mut marker: Marker,
    progress: &Progress,
) -> Result<()> {
    let first_number = marker.get_chunk_count();
    let is_remaining = |chunk: &&Chunk| chunk.number >= first_number;
    let remaining_bytes = manifest.list_chunks().filter(is_remaining).map(|chunk| chunk.byte_count);
    progress.start_stage("Restoring", Some(remaining_bytes.sum()));
    let mut chunk_count = first_number;
    let committer = Committer::new(client, Run::Restore(marker.get_run()));
    for (layer_index, layer) in manifest.layers.iter().enumerate() {
        // Only the chunks of the snapshot have disjoint keys, and so may be written in any order.
        let is_snapshot = layer_index == 0;
        let parallel_count = if is_snapshot { PARALLEL_CHUNKS } else { 1 };
        let loader = Arc::new(ChunkLoader {
            client: client.clone(),
            committer: committer.clone(),
            directory: directory.into(),
            progress: progress.clone(),
            is_snapshot,
        });
        let mut tasks =
            stream::iter(Vec::from_iter(layer.chunks.iter().filter(is_remaining).cloned()))
                .map(|chunk| AbortOnDropHandle::new(tokio::spawn(loader.clone().load_chunk(chunk))))
                .buffered(parallel_count);
        while let Some(result) = tasks.try_next().await? {
            result?;
            chunk_count += 1;
            marker.save_progress(chunk_count).await?;
        }
    }
    marker.complete_restore().await
}

struct ChunkLoader {
    client: Client,
    committer: Arc<Committer>,
    directory: Arc<Path>,
    progress: Progress,
    is_snapshot: bool,
}

impl ChunkLoader {
    async fn load_chunk(self: Arc<Self>, chunk: Chunk) -> Result<()> {
        let directory = self.directory.clone();
        let mut mutations = spawn_blocking(move || chunk.read_mutations(&directory)).await??;
        mutations.retain(|mutation| mutation.key() != RESTORE_MARKER_KEY);
        if self.is_snapshot {
            split_before(&self.client, &mutations).await;
        }
        let mut writer = Writer::new(&self.committer, &self.progress);
        writer.write_sorted(mutations).await?;
        writer.flush().await.map(drop)
    }
}
