//! Adds a snapshot that costs only what has changed since the previous one.
//!
//! The backup's own increments and logs say which chunks have changed. So an unchanged region gets no request, and
//! the cluster holds no history since the previous snapshot.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::task::spawn_blocking;
use torpor_client::{HistoryPosition, Key, KeyRange, Timestamp};
use torpor_proto::keys::merge_ranges;

use super::Backup;
use super::chunk_writer::ChunkWriter;
use crate::backup::chunk::{Chunk, check_chunk_sizes};
use crate::backup::ingestion::files::BackupFiles;
use crate::backup::manifest::{Layer, ManifestReplaced};
use crate::backup::restore::{RestorePlan, read_catalog, read_complete_manifest};
use crate::backup::snapshots::Snapshot;
use crate::backup::store_pool::StorePool;
use crate::{Progress, RestoreOptions, invalid_argument};

const PARALLEL_CHANGE_FILES: usize = 32;

/// Describes the chunks of a snapshot.
#[derive(Clone, Copy, Debug, Default)]
pub struct SnapshotSummary {
    pub timestamp: Timestamp,
    /// The bytes of keys and values.
    pub byte_count: u64,
    /// Those of them that were read and written again.
    pub written_bytes: u64,
}

impl Backup {
    /// The backup reaches `timestamp`, and the cluster holds the history there. Nothing is listed before the end.
    pub(super) async fn add_snapshot(
        &mut self,
        timestamp: Timestamp,
        progress: &Progress,
    ) -> Result<SnapshotSummary> {
        let (client, storage) = (self.client.clone(), self.storage.clone());
        let options =
            RestoreOptions { at_ts: Some(timestamp), skips_catalog: true, ..Default::default() };
        let plan = RestorePlan::load(storage.clone(), &options, None).await?;
        let previous_ts = plan.get_snapshot().timestamp;
        let files = Arc::new(BackupFiles::list(&plan).await?);
        let is_changed = find_changed_chunks(&files, progress).await?;
        let (mut chunks, ranges) = divide_chunks(&files.chunks, &is_changed);

        progress.start_stage("Backing up", None);
        let pool = StorePool::connect(&client, &storage).await?;
        let (read_ts, progress) = (timestamp, progress.clone());
        let writer = ChunkWriter { client, storage, pool, read_ts, has_generation: true, progress };
        let (mut segments, mut written_bytes) = (writer.write_ranges(ranges).await?, 0);
        while let Some(segment) = segments.try_next().await? {
            written_bytes += segment.byte_count;
            chunks.extend(segment.contents);
        }
        chunks.sort_by(|left, right| left.first_key.cmp(&right.first_key));
        let byte_count = chunks.iter().map(|chunk| chunk.byte_count).sum();
        let layer = self.complete_layer(timestamp, chunks).await?;
        self.list_snapshot(Snapshot::write(&self.storage, &layer).await?, previous_ts).await?;
        Ok(SnapshotSummary { timestamp, byte_count, written_bytes })
    }

    /// After a prune, the layer can be the first and the last one.
    async fn complete_layer(&self, timestamp: Timestamp, chunks: Vec<Chunk>) -> Result<Layer> {
        let Self { client, storage, manifest, .. } = self;
        check_chunk_sizes(storage, &chunks).await?;
        let layers = read_complete_manifest(storage).await?.layers;
        let catalog = read_catalog(storage, &layers, timestamp).await?;
        let last_layer = manifest.get_last_layer();
        let end = match last_layer.get_running_log() {
            Some(log) => log.read_end(storage).await?,
            None => last_layer.get_position(),
        };
        let mut layer = Layer { chunks, catalog, ..Layer::default() };
        layer.set_position(HistoryPosition { timestamp, ..end });
        // A rollback or a recovery during the copy would have mixed two histories.
        layer.extend_history(client).await?;
        let (admin, timeout) = (client.get_admin_client(), client.get_timeout());
        admin.check_snapshot(KeyRange::default(), timestamp, timestamp, timeout).await?;
        Ok(layer)
    }

    /// A prune keeps only the chunks that each snapshot shares with its direct predecessor.
    async fn list_snapshot(&mut self, snapshot: Snapshot, previous_ts: Timestamp) -> Result<()> {
        loop {
            self.reload_manifest().await?;
            let is_successor = self.manifest.find_snapshot_ts(Timestamp::MAX) == previous_ts;
            (is_successor.then_some(()))
                .ok_or_else(|| {
                    invalid_argument("the backup has a newer snapshot than at the start")
                })
                .context(ManifestReplaced)?;
            self.manifest.snapshots.push(snapshot.clone());
            self.manifest.has_generations = true;
            match self.file.save(&self.manifest).await {
                Err(error) if error.is::<ManifestReplaced>() => {}
                result => return result,
            }
        }
    }
}

/// Returns one flag for each chunk.
async fn find_changed_chunks(files: &Arc<BackupFiles>, progress: &Progress) -> Result<Vec<bool>> {
    let total_bytes = files.change_files.iter().map(|file| file.get_file_bytes()).sum();
    progress.start_stage("Finding the changed regions", Some(total_bytes));
    let flags: Arc<[AtomicBool]> = files.chunks.iter().map(|_| AtomicBool::new(false)).collect();
    let scan_file = async |index: usize| {
        let frame = files.change_files[index].read_frame(&files.storage).await?;
        let (files, flags, progress) = (files.clone(), flags.clone(), progress.clone());
        spawn_blocking(move || {
            let (file, mut change_count) = (&files.change_files[index], 0);
            file.visit_changes(&files.storage, frame, index, |change| {
                flags[files.find_chunk(change.mutation.key())].store(true, Relaxed);
                change_count += 1;
            })?;
            progress.add_rows(change_count, file.get_file_bytes());
            anyhow::Ok(())
        })
        .await?
    };
    let file_count = if flags.is_empty() { 0 } else { files.change_files.len() };
    let scans = stream::iter(0..file_count).map(scan_file).buffer_unordered(PARALLEL_CHANGE_FILES);
    scans.try_collect::<()>().await?;
    Ok(flags.iter().map(|flag| flag.load(Relaxed)).collect())
}

/// Returns the chunks that remain valid, and the keys outside them. A chunk stands for all keys up to the next one.
fn divide_chunks(chunks: &[Chunk], is_changed: &[bool]) -> (Vec<Chunk>, Vec<KeyRange>) {
    let get_start = |index: usize| -> Key {
        let chunk = chunks.get(index).filter(|_| index > 0);
        chunk.and_then(|chunk| chunk.first_key.clone()).unwrap_or_default()
    };
    let (mut kept_chunks, mut ranges) =
        (Vec::new(), Vec::from_iter(chunks.is_empty().then(KeyRange::default)));
    for (index, chunk) in chunks.iter().enumerate() {
        match is_changed[index] || !chunk.has_partition_hashes {
            true => ranges.push(KeyRange::new(get_start(index), get_start(index + 1))),
            false => kept_chunks.push(chunk.clone()),
        }
    }
    (kept_chunks, merge_ranges(ranges))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changed_chunks_and_those_without_partition_hashes_give_their_whole_ranges() {
        let chunk = r#"{"sha256":"","file_bytes":1,"row_count":1,"byte_count":1}"#;
        let chunks = ["b", "d", "f", "h", "j"].map(|key| Chunk {
            first_key: Some(key.into()),
            has_partition_hashes: key != "j",
            ..serde_json::from_str(chunk).unwrap()
        });
        let (kept, ranges) = divide_chunks(&chunks, &[true, false, false, true, false]);
        assert_eq!(Vec::from_iter(kept.into_iter().flat_map(|it| it.first_key)), ["d", "f"]);
        assert_eq!(ranges, [KeyRange::new("", "d"), KeyRange::new("h", "")]);
        assert_eq!(divide_chunks(&[], &[]).1, [KeyRange::default()]);
    }
}
