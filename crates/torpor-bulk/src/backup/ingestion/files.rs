//! The files that hold a backup's rows and changes, which can be read in any order.

use std::ops::Range;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use torpor_client::{CommittedWrite, Key, KeyRange, Timestamp};

use super::merge::Version;
use crate::backup::RESTORE_MARKER_KEY;
use crate::backup::changes::select_chunks;
use crate::backup::chunk::{Chunk, compute_sha256};
use crate::backup::log::SegmentLink;
use crate::backup::records::{RecordReader, SnapshotRows};
use crate::backup::restore::RestorePlan;
use crate::backup::storage::Storage;
use crate::backup::store_pool::LOCAL_PARALLEL_COUNT;

pub struct BackupFiles {
    pub storage: Storage,
    pub snapshot_ts: Timestamp,
    /// In key order. Each has a `first_key`.
    pub chunks: Vec<Chunk>,
    /// In the order of the layers, and of the chunks of each.
    pub change_files: Vec<ChangeFile>,
}

pub struct ChangeFile {
    pub kind: ChangeFileKind,
    /// Only its changes in `(from_ts, to_ts]` count.
    from_ts: Timestamp,
    to_ts: Timestamp,
    /// Its layer lacks the single transactions, so all changes are at `to_ts`, and the later one wins.
    is_collapsed: bool,
}

pub enum ChangeFileKind {
    Chunk(Chunk),
    Segment(SegmentLink),
}

/// Identifies what a restore of `plan` reads. A log's segments never change, and hold their own checksums.
pub(super) fn compute_backup_hash(plan: &RestorePlan) -> String {
    let mut parts = vec![plan.manifest.id.clone(), plan.get_snapshot().timestamp.to_string()];
    parts.extend(plan.get_snapshot().chunks.iter().map(|chunk| chunk.sha256.clone()));
    for (layer, from_ts, to_ts) in plan.list_layers(Timestamp::ZERO, plan.timestamp) {
        parts.push(format!("{from_ts}-{to_ts}"));
        parts.extend(select_chunks(layer, from_ts, to_ts).iter().map(|it| it.sha256.clone()));
    }
    compute_sha256(parts.join(" ").as_bytes())
}

impl BackupFiles {
    pub async fn list(plan: &RestorePlan) -> Result<Self> {
        let (storage, mut change_files) = (plan.storage.clone(), Vec::new());
        for (layer, from_ts, to_ts) in plan.list_layers(Timestamp::ZERO, plan.timestamp) {
            let chunks = select_chunks(layer, from_ts, to_ts).iter().cloned();
            let mut kinds = Vec::from_iter(chunks.map(ChangeFileKind::Chunk));
            if let Some(log) = layer.log {
                let links = log.list_links(&storage, from_ts, to_ts).await?;
                kinds.extend(links.into_iter().map(ChangeFileKind::Segment));
            }
            let is_collapsed = !layer.has_txns();
            change_files.extend(kinds.into_iter().map(|kind| ChangeFile {
                kind,
                from_ts,
                to_ts,
                is_collapsed,
            }));
        }
        let chunks = stream::iter(plan.get_snapshot().chunks.clone())
            .map(|chunk| add_first_key(&storage, chunk))
            .buffered(LOCAL_PARALLEL_COUNT)
            .try_collect()
            .await?;
        Ok(Self { storage, snapshot_ts: plan.get_snapshot().timestamp, chunks, change_files })
    }

    pub fn get_first_key(&self, chunk_index: usize) -> &Key {
        self.chunks[chunk_index].first_key.as_ref().expect("each chunk has a first key")
    }

    /// Returns the index of the chunk that can have `key`, or else that of the first.
    pub fn find_chunk(&self, key: &[u8]) -> usize {
        self.chunks
            .partition_point(|chunk| chunk.first_key.as_deref() <= Some(key))
            .saturating_sub(1)
    }

    /// Returns the indexes of the chunks that can have a key of `range`.
    pub fn find_chunks(&self, range: &KeyRange) -> Range<usize> {
        let starts_before_end =
            |chunk: &Chunk| chunk.first_key.as_ref().is_some_and(|it| range.ends_after(it));
        self.find_chunk(&range.start)..self.chunks.partition_point(starts_before_end)
    }

    /// Yields the rows in the verified `contents` of a chunk.
    pub fn decode_chunk(
        &self,
        chunk_index: usize,
        contents: Bytes,
    ) -> Result<impl Iterator<Item = Result<Version>>> {
        let describe_damage =
            move || self.storage.describe_damage(&self.chunks[chunk_index].get_file_name());
        let rows = SnapshotRows::new(contents).with_context(describe_damage)?;
        let rows =
            rows.filter(|row| !row.as_ref().is_ok_and(|it| it.get_key() == RESTORE_MARKER_KEY));
        Ok(rows.map(move |row| {
            let row = row.with_context(describe_damage)?;
            Ok(Version::from_row(self.snapshot_ts, row.mutation, row.partition_hash))
        }))
    }
}

/// Format 1 does not say where a chunk starts.
async fn add_first_key(storage: &Storage, mut chunk: Chunk) -> Result<Chunk> {
    if chunk.first_key.is_none() {
        let read_key = |contents| {
            let row = SnapshotRows::new(contents)?.next().context("it has no row")??;
            Ok(Key::copy_from_slice(row.get_key()))
        };
        chunk.first_key = Some(chunk.read(storage, read_key).await?);
    }
    Ok(chunk)
}

impl ChangeFile {
    pub fn get_file_bytes(&self) -> u64 {
        match &self.kind {
            ChangeFileKind::Chunk(chunk) => chunk.file_bytes,
            ChangeFileKind::Segment(link) => link.file_bytes,
        }
    }

    /// Returns the frame of its records, after a check of its checksum.
    pub async fn read_frame(&self, storage: &Storage) -> Result<Bytes> {
        match &self.kind {
            ChangeFileKind::Chunk(chunk) => chunk.read(storage, Ok).await,
            ChangeFileKind::Segment(link) => link.read_frame(storage).await,
        }
    }

    /// Visits each change that counts. `file_index` orders the changes of one key at one timestamp.
    pub fn visit_changes(
        &self,
        storage: &Storage,
        frame: Bytes,
        file_index: usize,
        mut visit: impl FnMut(Version),
    ) -> Result<()> {
        let (name, has_txns) = match &self.kind {
            ChangeFileKind::Chunk(chunk) => (chunk.get_file_name(), chunk.end_ts.is_some()),
            ChangeFileKind::Segment(link) => (link.get_name(), true),
        };
        let decode = || {
            let (mut reader, mut sequence) = (RecordReader::new(frame)?, (file_index as u64) << 32);
            let mut visit = |version: Version| {
                sequence += 1;
                if version.mutation.key() != RESTORE_MARKER_KEY {
                    visit(Version { sequence, ..version });
                }
            };
            while reader.has_record()? {
                if !has_txns {
                    visit(Version::from_row(self.to_ts, reader.read_row()?, None));
                    continue;
                }
                let CommittedWrite { commit_ts, header, mutations, .. } = reader.read_txn()?;
                if self.from_ts < commit_ts && commit_ts <= self.to_ts {
                    let commit_ts = if self.is_collapsed { self.to_ts } else { commit_ts };
                    for mutation in mutations {
                        visit(Version::from_change(commit_ts, &header, mutation));
                    }
                }
            }
            anyhow::Ok(())
        };
        decode().with_context(|| storage.describe_damage(&name))
    }
}
