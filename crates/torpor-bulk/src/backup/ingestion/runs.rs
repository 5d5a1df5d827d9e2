//! Sorts the changes of a store's keys into runs of blocks, and decodes those blocks. It has no I/O.
//!
//! A block is a sequence of records, each of which is a sequence number (64 bits) and a transaction of one row.

use std::cmp::Reverse;
use std::ops::Range;

use anyhow::{Result, ensure};
use bytes::Bytes;
use torpor_client::{KeyRange, Timestamp};

use super::merge::{Version, is_needed};
use crate::backup::records::{RecordReader, encode_row, encode_txn_header};

/// A merge holds one block of each run.
const BLOCK_BYTES: usize = 32 << 10;

/// One thread's changes, in the order of their arrival.
pub(super) struct RunBuilder<'a> {
    ranges: &'a [KeyRange],
    replay_ts: Timestamp,
    records: Vec<u8>,
    entries: Vec<Entry>,
}

struct Entry {
    range_index: u32,
    /// The offsets in [`RunBuilder::records`].
    record: Range<u32>,
    key: Range<u32>,
    commit_ts: Timestamp,
    sequence: u64,
}

#[derive(Clone)]
pub(super) struct Block {
    /// The indexes of the ranges from its first key to its last.
    pub range_indexes: Range<u32>,
    /// Within its run.
    pub offsets: Range<u32>,
    checksum: u32,
}

pub(super) struct Run {
    pub contents: Vec<u8>,
    pub blocks: Vec<Block>,
    /// Ascending indexes of ranges, each with the size of its records.
    pub range_sizes: Vec<(u32, u64)>,
}

fn get_slice<'a>(bytes: &'a [u8], offsets: &Range<u32>) -> &'a [u8] {
    &bytes[offsets.start as usize..offsets.end as usize]
}

impl<'a> RunBuilder<'a> {
    pub fn new(ranges: &'a [KeyRange], replay_ts: Timestamp) -> Self {
        Self { ranges, replay_ts, records: Vec::new(), entries: Vec::new() }
    }

    /// The caller takes the run long before this reaches 4 GiB.
    pub fn count_bytes(&self) -> usize {
        self.records.len() + size_of_val(&self.entries[..])
    }

    /// Ignores a change outside the ranges.
    pub fn add_change(&mut self, change: &Version) {
        let Version { commit_ts, sequence, partition_hash, ref origin, ref mutation } = *change;
        let key = mutation.key();
        let range_index = self.ranges.partition_point(|range| !range.ends_after(key));
        if self.ranges.get(range_index).is_none_or(|range| *key < range.start) {
            return;
        }
        let start = self.records.len() as u32;
        self.records.extend(sequence.to_le_bytes());
        encode_txn_header(&mut self.records, commit_ts, partition_hash, origin, 1);
        let value = mutation.value().map(|value| &value[..]);
        encode_row(&mut self.records, key, value, mutation.get_expiry().map(|it| it.deadline_ms));
        let end = self.records.len() as u32;
        let key_end = end - value.map_or(0, <[u8]>::len) as u32;
        self.entries.push(Entry {
            range_index: range_index as u32,
            record: start..end,
            key: key_end - key.len() as u32..key_end,
            commit_ts,
            sequence,
        });
    }

    /// Leaves the builder empty. The run lacks the changes that a later one of it makes unnecessary.
    pub fn take_run(&mut self) -> Run {
        let Self { records, entries, replay_ts, .. } = self;
        let get_key = |entry: &Entry| (entry.range_index, get_slice(records, &entry.key));
        entries.sort_unstable_by_key(|it| (get_key(it), Reverse((it.commit_ts, it.sequence))));
        entries.dedup_by(|entry, newer| {
            !is_needed(entry.commit_ts, newer.commit_ts, *replay_ts)
                && get_key(entry) == get_key(newer)
        });
        let record_bytes = entries.iter().map(|entry| entry.record.len()).sum();
        let (mut contents, mut blocks) = (Vec::with_capacity(record_bytes), Vec::new());
        let (mut block_start, mut first_index) = (0, None);
        for entry in &*entries {
            contents.extend_from_slice(get_slice(records, &entry.record));
            let first_range_index = *first_index.get_or_insert(entry.range_index);
            if contents.len() - block_start >= BLOCK_BYTES || contents.len() == record_bytes {
                blocks.push(Block {
                    range_indexes: first_range_index..entry.range_index + 1,
                    offsets: block_start as u32..contents.len() as u32,
                    checksum: crc32fast::hash(&contents[block_start..]),
                });
                (block_start, first_index) = (contents.len(), None);
            }
        }
        let groups = entries.chunk_by(|left, right| left.range_index == right.range_index);
        let count_bytes = |group: &[Entry]| group.iter().map(|it| it.record.len() as u64).sum();
        let range_sizes = groups.map(|group| (group[0].range_index, count_bytes(group))).collect();
        records.clear();
        entries.clear();
        Run { contents, blocks, range_sizes }
    }
}

/// Returns the blocks of one run that can have a key of the ranges with `range_indexes`.
pub(super) fn select_blocks<'a>(blocks: &'a [Block], range_indexes: &Range<usize>) -> &'a [Block] {
    let start = blocks.partition_point(|it| it.range_indexes.end as usize <= range_indexes.start);
    let end = blocks.partition_point(|it| (it.range_indexes.start as usize) < range_indexes.end);
    &blocks[start..end]
}

impl Block {
    pub fn decode_changes(
        &self,
        contents: Bytes,
    ) -> Result<impl Iterator<Item = Result<Version>> + use<>> {
        ensure!(
            crc32fast::hash(&contents) == self.checksum,
            "the temporary file of the sorted changes is damaged; check the disk, and restart the store"
        );
        let mut reader = RecordReader::from_records(contents);
        let mut read_change = move || {
            if !reader.has_record()? {
                return Ok(None);
            }
            let sequence = reader.read_u64()?;
            let (commit_ts, header, _) = reader.read_txn_header()?;
            Ok(Some(Version {
                sequence,
                ..Version::from_change(commit_ts, &header, reader.read_row()?)
            }))
        };
        Ok(std::iter::from_fn(move || read_change().transpose()))
    }
}
