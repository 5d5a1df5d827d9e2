//! Commits a chunk of the snapshot as [tables](torpor_proto::table), which every replica ingests as files.
//!
//! A frame of the chunk usually is a table already. Only one that is too large, as in the backups of earlier
//! releases, or that crosses a region's end is divided and compressed again. Ordinary transactions write what
//! is too small for a file, and a range that an earlier run has written.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use torpor_client::{Client, Error, Key, KeyRange};
use torpor_engine::rows::{RowRef, compress_rows};
use torpor_proto::keys::get_successor;
use torpor_proto::limits::MAX_TXN_BYTES;
use torpor_proto::table::{MAX_TABLE_BYTES, MAX_TABLE_ROWS};

use crate::Progress;
use crate::backup::RESTORE_MARKER_KEY;
use crate::backup::chunk::Chunk;
use crate::backup::records::{decode_mutations, decompress_frame, split_frames};
use crate::backup::storage::Storage;
use crate::loader::{MIN_SPLIT_BYTES, split_before};
use crate::writer::{Committer, Writer};

const MIN_TABLE_BYTES: usize = 1 << 20;

/// Consecutive rows of one frame.
pub(crate) struct Table {
    /// From the first key through the last one.
    pub range: KeyRange,
    pub has_deadlines: bool,
    /// `None` if the rows need ordinary transactions.
    frame: Option<Bytes>,
    rows: Bytes,
    row_count: usize,
    byte_count: usize,
}

/// The rows of one frame that are not written yet.
struct Frame {
    rows: Bytes,
    /// Holds exactly `rows`, until some of them have been taken.
    compressed: Option<Bytes>,
}

impl Frame {
    /// Removes the next rows that are within `region`, at least one, and compresses them.
    fn take_table(&mut self, region: &KeyRange) -> Result<Table> {
        let mut byte_limit = MAX_TABLE_BYTES;
        loop {
            let mut table = self.select_rows(region, byte_limit)?;
            let whole_frame =
                self.compressed.take().filter(|_| table.rows.len() == self.rows.len());
            if table.byte_count >= MIN_TABLE_BYTES && !table.range.contains(RESTORE_MARKER_KEY) {
                table.frame = whole_frame.or_else(|| Some(compress_rows(&table.rows)));
            }
            match table.frame.as_ref().map(|frame| frame.len().div_ceil(MAX_TXN_BYTES)) {
                Some(part_count @ 2..) => byte_limit = table.rows.len() / part_count,
                _ => {
                    self.rows = self.rows.slice(table.rows.len()..);
                    return Ok(table);
                }
            }
        }
    }

    fn select_rows(&self, region: &KeyRange, byte_limit: usize) -> Result<Table, Error> {
        let first_key = RowRef::decode(&mut &self.rows[..])?.key;
        let (mut remaining, mut last_key, mut end) = (&self.rows[..], first_key, 0);
        let (mut row_count, mut byte_count, mut has_deadlines) = (0, 0, false);
        while !remaining.is_empty() && row_count < MAX_TABLE_ROWS {
            let row = RowRef::decode(&mut remaining)?;
            let row_end = self.rows.len() - remaining.len();
            if row_count > 0 && (row_end > byte_limit || !region.ends_after(row.key)) {
                break;
            }
            (last_key, end, row_count) = (row.key, row_end, row_count + 1);
            byte_count += row.count_bytes();
            has_deadlines |= row.deadline_ms.is_some();
        }
        let range = KeyRange::new(Key::copy_from_slice(first_key), get_successor(last_key));
        let rows = self.rows.slice(..end);
        Ok(Table { range, has_deadlines, frame: None, rows, row_count, byte_count })
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(in crate::backup) struct LoadedChunk {
    pub chunk: Chunk,
    /// The first key of the next chunk, if that gets a region of its own.
    pub end_key: Option<Key>,
}

/// Keeps the order of `chunks`, which are those of a snapshot.
pub(super) fn add_end_keys(chunks: &[Chunk]) -> Vec<LoadedChunk> {
    let sizes = chunks.iter().filter_map(|it| Some((it.first_key.as_ref()?, it.byte_count)));
    let sizes = BTreeMap::from_iter(sizes);
    let add_end_key = |chunk: &Chunk| {
        let find_next = |key| sizes.range::<&Key, _>((Excluded(key), Unbounded)).next();
        let next = chunk.first_key.as_ref().and_then(find_next);
        let next = next.filter(|(_, byte_count)| **byte_count >= MIN_SPLIT_BYTES as u64);
        LoadedChunk { chunk: chunk.clone(), end_key: next.map(|(key, _)| Key::clone(key)) }
    };
    chunks.iter().map(add_end_key).collect()
}

/// It first splits at both ends. A later split would interrupt the tables, and lose the region's size.
pub(in crate::backup) async fn load_chunk(
    client: &Client,
    storage: &Storage,
    LoadedChunk { chunk, end_key }: &LoadedChunk,
    committer: &Arc<Committer>,
    progress: &Progress,
) -> Result<()> {
    let mut is_first_table = true;
    for compressed in chunk.read(storage, split_frames).await? {
        let decompress = move || {
            let rows = decompress_frame(&compressed)?;
            anyhow::Ok(Frame { rows, compressed: Some(compressed) })
        };
        let mut frame = spawn_blocking(decompress).await??;
        while !frame.rows.is_empty() {
            let key = Key::copy_from_slice(RowRef::decode(&mut &frame.rows[..])?.key);
            if std::mem::take(&mut is_first_table) {
                let count_bytes = |region: &_| {
                    frame.select_rows(region, usize::MAX).map_or(0, |it| it.byte_count)
                };
                split_before(client, &key, count_bytes).await;
                if let Some(end_key) = end_key {
                    split_before(client, end_key, |_| MIN_SPLIT_BYTES).await;
                }
            }
            let region = client.get_router().get_region_range(&key, client.get_timeout()).await?;
            let table;
            (table, frame) = spawn_blocking(move || (frame.take_table(&region), frame)).await?;
            write_table(table?, committer, progress).await?;
        }
    }
    Ok(())
}

async fn write_table(table: Table, committer: &Arc<Committer>, progress: &Progress) -> Result<()> {
    if let Some(frame) = &table.frame
        && committer.commit_table(&table, frame).await?
    {
        progress.add_rows(table.row_count as u64, table.byte_count as u64);
        return Ok(());
    }
    let mut rows = decode_mutations(&table.rows)?;
    rows.retain(|row| row.key() != RESTORE_MARKER_KEY);
    Writer::write_all(committer, rows, progress).await
}

#[cfg(test)]
mod tests {
    use rand::RngCore;

    use super::*;

    /// Returns the row count of each table, and whether it has a frame.
    fn divide_frame(values: &[Vec<u8>], region_ends: &[u32]) -> Vec<(usize, bool)> {
        let mut rows = Vec::new();
        for (index, value) in (0_u32..).zip(values) {
            RowRef { key: &index.to_be_bytes(), value: Some(value), deadline_ms: None }
                .encode_into(&mut rows);
        }
        let mut frame = Frame { compressed: Some(compress_rows(&rows)), rows: rows.clone().into() };
        let (mut tables, mut joined_rows) = (Vec::new(), Vec::new());
        while !frame.rows.is_empty() {
            let row_count = tables.iter().map(|(count, _)| *count as u32).sum();
            let end = region_ends.iter().find(|end| **end > row_count);
            let region = KeyRange::new("", end.map_or(Vec::new(), |end| end.to_be_bytes().into()));
            let table = frame.take_table(&region).unwrap();
            if let Some(compressed) = &table.frame {
                assert!(compressed.len() <= MAX_TXN_BYTES);
                assert!(zstd::decode_all(&compressed[..]).unwrap() == table.rows);
                torpor_engine::rows::inspect_table(compressed, &table.range).unwrap();
            }
            joined_rows.extend_from_slice(&table.rows);
            tables.push((table.row_count, table.frame.is_some()));
        }
        assert!(joined_rows == rows);
        tables
    }

    #[test]
    fn frame_is_divided_at_each_limit_of_a_table_and_at_the_ends_of_regions() {
        let create_random_value = |_| {
            let mut value = vec![0; 1 << 20];
            rand::rng().fill_bytes(&mut value);
            value
        };
        let (large_rows, random_rows) =
            (vec![vec![0; 1 << 20]; 30], Vec::from_iter((0..10).map(create_random_value)));
        assert_eq!(divide_frame(&large_rows[..20], &[]), [(20, true)]);
        assert_eq!(divide_frame(&large_rows, &[]), [(23, true), (7, true)]);
        assert_eq!(divide_frame(&large_rows, &[10]), [(10, true), (20, true)]);
        assert_eq!(divide_frame(&random_rows, &[]), [(5, true), (5, true)]);
        let small_rows = vec![vec![0; 10]; MAX_TABLE_ROWS + 1];
        assert_eq!(divide_frame(&small_rows, &[]), [(MAX_TABLE_ROWS, true), (1, false)]);
    }
}
