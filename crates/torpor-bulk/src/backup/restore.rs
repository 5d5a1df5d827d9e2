//! Verifies a backup, and writes it into an empty cluster as ordinary transactions.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tokio_util::task::AbortOnDropHandle;
use torpor_client::{
    Client, CommitRequest, Condition, Expected, KeyRange, Mutation, Outcome, ScanOptions, Timestamp,
};

use super::RESTORE_MARKER_KEY;
use super::chunk::Chunk;
use super::manifest::Manifest;
use crate::loader::split_before;
use crate::writer::{Committer, Writer};
use crate::{Progress, invalid_argument};

const RESTORE_ORIGIN: &str = "restore";
const PARALLEL_VERIFICATIONS: usize = 6;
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
    verify_chunks(directory, &manifest, progress).await?;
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
    let mut marker = Marker::read(client, &manifest).await?;
    let is_resumed = marker.commit_ts.is_some();
    verify_chunks(directory, &manifest, progress).await?;
    let result = write_layers(directory, &manifest, &mut marker, progress).await;
    result.context("the restore is incomplete; run it again to resume")?;
    Ok(summarize_layers(&manifest, is_resumed))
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

async fn verify_chunks(directory: &Path, manifest: &Manifest, progress: &Progress) -> Result<()> {
    progress.start_stage("Verifying", Some(summarize_layers(manifest, false).byte_count));
    let mut tasks = stream::iter(Vec::from_iter(manifest.list_chunks().cloned()))
        .map(|chunk| {
            let directory = directory.to_owned();
            spawn_blocking(move || chunk.read_verified(&directory).map(|_| chunk))
        })
        .buffer_unordered(PARALLEL_VERIFICATIONS);
    while let Some(result) = tasks.try_next().await? {
        let chunk = result?;
        progress.add_rows(chunk.row_count, chunk.byte_count);
    }
    Ok(())
}

/// Writes the chunks that `marker` does not count. Repeating a chunk is harmless: the later chunks
/// are then repeated too, in order.
async fn write_layers(
    directory: &Path,
    manifest: &Manifest,
    marker: &mut Marker,
    progress: &Progress,
) -> Result<()> {
    let first_number = marker.state.chunk_count;
    let is_remaining = |chunk: &&Chunk| chunk.number >= first_number;
    let remaining_bytes = manifest.list_chunks().filter(is_remaining).map(|chunk| chunk.byte_count);
    progress.start_stage("Restoring", Some(remaining_bytes.sum()));
    marker.save().await?;
    let committer = Committer::new(&marker.client, RESTORE_ORIGIN, false);
    for (layer_index, layer) in manifest.layers.iter().enumerate() {
        // Only the chunks of the snapshot have disjoint keys, and so may be written in any order.
        let is_snapshot = layer_index == 0;
        let parallel_count = if is_snapshot { PARALLEL_CHUNKS } else { 1 };
        let loader = Arc::new(ChunkLoader {
            client: marker.client.clone(),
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
            marker.state.chunk_count += 1;
            marker.save().await?;
        }
    }
    marker.commit(Mutation::Delete { key: RESTORE_MARKER_KEY.into() }).await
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

/// The progress of a restore. It is kept in the cluster, so the backup can be read-only.
struct Marker {
    client: Client,
    state: MarkerState,
    /// The version that this process last read or wrote.
    commit_ts: Option<Timestamp>,
}

#[derive(Serialize, Deserialize)]
struct MarkerState {
    backup_id: String,
    timestamp: String,
    /// The chunks with lower numbers are restored.
    chunk_count: u64,
}

impl Marker {
    /// Refuses a cluster that is neither empty nor in the middle of this same restore.
    async fn read(client: &Client, manifest: &Manifest) -> Result<Self> {
        if client.get_topology().cluster.to_string() == manifest.cluster_id {
            return Err(invalid_argument(
                "the backup was taken from this cluster; restore it into a new, empty cluster",
            ));
        }
        let timestamp = manifest.get_last_layer().timestamp.to_string();
        let Some(row) = client.get(RESTORE_MARKER_KEY).await? else {
            let options = ScanOptions { limit: Some(1), ..ScanOptions::default() };
            if let Some(row) = client.scan(KeyRange::default(), options).await?.first() {
                return Err(invalid_argument(format!(
                    "the cluster is not empty: it has the key \"{}\"; restore into a new cluster",
                    row.key.escape_ascii()
                )));
            }
            let state = MarkerState { backup_id: manifest.id.clone(), timestamp, chunk_count: 0 };
            return Ok(Self { client: client.clone(), state, commit_ts: None });
        };
        let state: MarkerState = serde_json::from_slice(&row.value)
            .context("the cluster's restore marker is malformed")?;
        if state.backup_id != manifest.id {
            return Err(invalid_argument(
                "the cluster holds an incomplete restore of another backup; restore into a new cluster",
            ));
        }
        if state.timestamp != timestamp {
            return Err(invalid_argument(format!(
                "the cluster holds an incomplete restore of timestamp {0}, not {timestamp}; resume \
                 it with --until {0}",
                state.timestamp
            )));
        }
        Ok(Self { client: client.clone(), state, commit_ts: Some(row.commit_ts) })
    }

    async fn save(&mut self) -> Result<()> {
        let value = serde_json::to_vec(&self.state)?.into();
        self.commit(Mutation::Put { key: RESTORE_MARKER_KEY.into(), value }).await
    }

    async fn commit(&mut self, mutation: Mutation) -> Result<()> {
        let expected = self.commit_ts.map_or(Expected::Absent, Expected::CommitTs);
        let request = CommitRequest {
            conditions: vec![Condition { key: mutation.key().clone(), expected }],
            mutations: vec![mutation],
            origin: RESTORE_ORIGIN.into(),
            ..CommitRequest::default()
        };
        let txn = self.client.prepare_txn(request)?;
        let Outcome::Committed(commit_ts) = self.client.commit_txn(&txn).await? else {
            return Err(invalid_argument("another restore into this cluster has started"));
        };
        self.commit_ts = Some(commit_ts);
        Ok(())
    }
}
