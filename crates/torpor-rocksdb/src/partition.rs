//! One key range of a write buffer.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::Bound::{Excluded, Included};

use foldhash::quality::FixedState;
use hashbrown::HashTable;
use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use torpor_proto::{Timestamp, cpu_cache};

use crate::format::{
    Bounds, EngineKey, append_timestamp, get_commit_ts, get_row_end, get_row_prefix,
};

/// Bounds the search of the next reader, which can be a worker.
const MAX_UNSORTED_VERSIONS: usize = 1024;
/// About five bits for each row of a partition of the usual size.
const FILTER_WORD_COUNT: usize = 32;
const CHUNK_BYTES: usize = 16 << 10;
/// About one version and its retry record.
const PREFETCHED_ARENA_BYTES: usize = 512;
/// After this many steps within one row, a search is cheaper than further steps.
const MAX_STEPS: usize = 16;
/// The memory of one index entry, whose node or table is about two thirds full.
const VERSION_ENTRY_BYTES: usize = size_of::<(EngineKey, Location)>() * 3 / 2;
const RETRY_ENTRY_BYTES: usize = size_of::<RetryEntry>() * 3 / 2;

#[derive(Default)]
pub struct Partition {
    arena: Arena,
    versions: BTreeMap<EngineKey, Location>,
    /// The versions that no reader has needed yet. An append touches one cache line, where an
    /// insertion touches a dozen, and most are first read by the flush, which sorts them together.
    unsorted_versions: Vec<(EngineKey, Location)>,
    retry_records: HashTable<RetryEntry>,
    /// A Bloom filter of the rows. Most gets that miss the row cache are of rows that no buffer holds.
    row_filter: [u64; FILTER_WORD_COUNT],
}

/// A row's bits in one word of a partition's filter.
#[derive(Clone, Copy)]
pub struct FilterBits {
    word_index: usize,
    mask: u64,
}

impl FilterBits {
    pub fn new(version_key: &[u8]) -> Self {
        let hash = FixedState::default().hash_one(get_row_prefix(version_key));
        let mask = (0..3).fold(0, |mask, index| mask | 1 << (hash >> (6 * index) & 63));
        Self { word_index: (hash >> 32) as usize % FILTER_WORD_COUNT, mask }
    }
}

struct RetryEntry {
    hash: u64,
    key: Location,
    value: Location,
}

/// Copies of values, in few allocations that lie together when the flush reads them.
#[derive(Default)]
struct Arena {
    full_chunks: Vec<Vec<u8>>,
    open_chunk: Vec<u8>,
}

#[derive(Clone, Copy)]
struct Location {
    chunk_index: u32,
    start: u32,
    end: u32,
}

impl Arena {
    /// Stores the concatenation of `parts`, and adds any new allocation to `added_bytes`.
    fn append_parts(&mut self, parts: &[&[u8]], added_bytes: &mut usize) -> Location {
        let size = parts.iter().map(|part| part.len()).sum();
        if self.open_chunk.capacity() - self.open_chunk.len() < size {
            let capacity = if size > CHUNK_BYTES / 4 { size } else { CHUNK_BYTES };
            let full_chunk = std::mem::replace(&mut self.open_chunk, Vec::with_capacity(capacity));
            self.full_chunks.push(full_chunk);
            *added_bytes += capacity;
        }
        let (chunk_index, start) = (self.full_chunks.len() as u32, self.open_chunk.len() as u32);
        parts.iter().for_each(|part| self.open_chunk.extend_from_slice(part));
        Location { chunk_index, start, end: self.open_chunk.len() as u32 }
    }

    fn get_bytes(&self, location: Location) -> &[u8] {
        let chunk = self.full_chunks.get(location.chunk_index as usize).unwrap_or(&self.open_chunk);
        &chunk[location.start as usize..location.end as usize]
    }
}

/// Locks `partition` for reading. Every version in `bounds` that was inserted before the call is then
/// sorted, and so visible to the methods that read versions.
pub fn read_sorted<'a>(
    partition: &'a RwLock<Partition>,
    bounds: &Bounds,
) -> RwLockReadGuard<'a, Partition> {
    let guard = partition.read();
    if !guard.unsorted_versions.iter().any(|(key, _)| bounds.contains(key)) {
        return guard;
    }
    drop(guard);
    let mut guard = partition.write();
    let Partition { versions, unsorted_versions, .. } = &mut *guard;
    let needed = Vec::from_iter(unsorted_versions.extract_if(.., |(key, _)| bounds.contains(key)));
    if unsorted_versions.is_empty() {
        *unsorted_versions = Vec::new();
    }
    if needed.len() > versions.len() / 4 {
        versions.append(&mut needed.into_iter().collect());
    } else {
        versions.extend(needed);
    }
    RwLockWriteGuard::downgrade(guard)
}

impl Partition {
    /// Loads the memory that the next insertion writes into the CPU's cache.
    pub fn prefetch_ends(&self, bits: FilterBits) {
        cpu_cache::prefetch(&self.row_filter[bits.word_index]);
        cpu_cache::prefetch_spare(&self.arena.open_chunk, PREFETCHED_ARENA_BYTES);
        cpu_cache::prefetch_spare(&self.unsorted_versions, 1);
    }

    pub fn may_have_row(&self, bits: FilterBits) -> bool {
        self.row_filter[bits.word_index] & bits.mask == bits.mask
    }

    pub fn insert_version(
        &mut self,
        key: EngineKey,
        bits: FilterBits,
        parts: &[&[u8]],
        added_bytes: &mut usize,
    ) {
        self.row_filter[bits.word_index] |= bits.mask;
        *added_bytes += VERSION_ENTRY_BYTES + if key.spilled() { key.capacity() } else { 0 };
        let location = self.arena.append_parts(parts, added_bytes);
        if self.unsorted_versions.len() < MAX_UNSORTED_VERSIONS {
            self.unsorted_versions.push((key, location));
        } else {
            self.versions.insert(key, location);
        }
    }

    pub fn insert_retry_record(
        &mut self,
        hash: u64,
        key: &[u8],
        value: &[u8],
        added_bytes: &mut usize,
    ) {
        let Self { arena, retry_records, .. } = self;
        *added_bytes += RETRY_ENTRY_BYTES;
        let [key_location, value] =
            [key, value].map(|part| arena.append_parts(&[part], added_bytes));
        let is_match = |entry: &RetryEntry| entry.hash == hash && arena.get_bytes(entry.key) == key;
        let entry = RetryEntry { hash, key: key_location, value };
        retry_records.entry(hash, is_match, |entry| entry.hash).insert(entry);
    }

    pub fn find_retry_record(&self, hash: u64, key: &[u8]) -> Option<&[u8]> {
        let entry =
            self.retry_records.find(hash, |entry| self.arena.get_bytes(entry.key) == key)?;
        Some(self.arena.get_bytes(entry.value))
    }

    pub fn iterate_retry_records(&self, bounds: &Bounds) -> impl Iterator<Item = (&[u8], &[u8])> {
        let entries = self.retry_records.iter();
        entries
            .map(|entry| (self.arena.get_bytes(entry.key), self.arena.get_bytes(entry.value)))
            .filter(|(key, _)| bounds.contains(key))
    }

    pub fn iterate_versions(
        &self,
        bounds: &Bounds,
    ) -> impl DoubleEndedIterator<Item = (&[u8], &[u8])> + use<'_> {
        let range = (Included(&bounds.start[..]), Excluded(&bounds.end[..]));
        let versions = self.versions.range::<[u8], _>(range);
        versions.map(|(key, location)| (&key[..], self.arena.get_bytes(*location)))
    }

    /// Passes each row of `remaining` to `visit`, with its newest version at or below `read_ts`, until
    /// that returns `false`. The visited rows leave `remaining`.
    pub fn take_rows(
        &self,
        remaining: &mut Bounds,
        read_ts: Timestamp,
        is_reverse: bool,
        mut visit: impl FnMut(Option<(&[u8], &[u8])>) -> bool,
    ) {
        let iterate = |bounds: &Bounds| {
            let mut versions = self.iterate_versions(bounds);
            let step = move || if is_reverse { versions.next_back() } else { versions.next() };
            std::iter::from_fn(step).peekable()
        };
        let mut versions = iterate(remaining);
        while let Some(row_prefix) = versions.peek().map(|(key, _)| get_row_prefix(key)) {
            let is_in_row = |(key, _): &(&[u8], &[u8])| key.starts_with(row_prefix);
            let steps = std::iter::from_fn(|| versions.next_if(is_in_row)).take(MAX_STEPS);
            let visible = steps.filter(|(key, _)| get_commit_ts(key) <= read_ts);
            let mut newest = visible.max_by_key(|(key, _)| get_commit_ts(key));
            if is_reverse {
                remaining.end = EngineKey::from_slice(row_prefix);
            } else {
                remaining.start = get_row_end(row_prefix);
            }
            if versions.peek().is_some_and(is_in_row) {
                newest = self
                    .iterate_versions(&Bounds::from_version(&append_timestamp(row_prefix, read_ts)))
                    .next();
                versions = iterate(remaining);
            }
            if !visit(newest) {
                return;
            }
        }
    }
}
