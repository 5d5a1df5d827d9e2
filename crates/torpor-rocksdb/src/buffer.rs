//! The write buffer, which holds the writes since the last flush.
//!
//! It is cut by user key into partitions with a lock each, so that workers rarely meet, and a scan
//! still reads one sorted structure. The boundaries never change: they are quantiles of the previous
//! buffer's keys. They affect only speed.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use parking_lot::{Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};
use torpor_proto::{KeyRange, RegionId, Timestamp, codec};
use torpor_store::engine::WriteBatch;

use crate::database::Summary;
use crate::format::{
    Bounds, EngineKey, RETRY_SPACE, encode_retry_key, encode_retry_value, encode_version_key,
    encode_version_start, get_row_prefix,
};

const VERSIONS_PER_PARTITION: usize = 1024;
/// Bounds the work of the next reader of a partition, which can be a worker.
const MAX_UNSORTED_VERSIONS: usize = 2 * VERSIONS_PER_PARTITION;
const CHUNK_BYTES: usize = 16 << 10;
/// The memory of one index entry, whose node or table is about two thirds full.
const VERSION_ENTRY_BYTES: usize = size_of::<(EngineKey, Location)>() * 3 / 2;
const RETRY_ENTRY_BYTES: usize = size_of::<RetryEntry>() * 3 / 2;
const REGION_ENTRY_BYTES: usize = size_of::<(RegionId, Vec<u8>)>() * 2;

pub struct WriteBuffer {
    /// The number of the flush that will take this buffer.
    flush_number: u64,
    /// The first row prefix of each partition but the first, without the space byte.
    boundaries: Vec<EngineKey>,
    partitions: Vec<RwLock<Partition>>,
    region_records: Mutex<BTreeMap<RegionId, Vec<u8>>>,
    hasher: RandomState,
    memory_bytes: AtomicUsize,
    min_commit_ts: AtomicU64,
    max_commit_ts: AtomicU64,
    max_first_try_ms: AtomicU64,
}

#[derive(Default)]
struct Partition {
    arena: Arena,
    versions: BTreeMap<EngineKey, Location>,
    /// The versions that no reader has needed yet. An append touches one cache line, where an
    /// insertion touches a dozen, and most are first read by the flush, which sorts them together.
    unsorted_versions: Vec<(EngineKey, Location)>,
    retry_records: HashTable<RetryEntry>,
}

struct RetryEntry {
    hash: u64,
    key: Location,
    value: Location,
}

/// Copies of values, in few allocations that lie together when the flush reads them.
#[derive(Default)]
struct Arena {
    chunks: Vec<Vec<u8>>,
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
        if self.chunks.last().is_none_or(|chunk| chunk.capacity() - chunk.len() < size) {
            let capacity = if size > CHUNK_BYTES / 4 { size } else { CHUNK_BYTES };
            self.chunks.push(Vec::with_capacity(capacity));
            *added_bytes += capacity;
        }
        let chunk_index = self.chunks.len() - 1;
        let chunk = &mut self.chunks[chunk_index];
        let start = chunk.len() as u32;
        parts.iter().for_each(|part| chunk.extend_from_slice(part));
        Location { chunk_index: chunk_index as u32, start, end: chunk.len() as u32 }
    }

    fn get_bytes(&self, location: Location) -> &[u8] {
        &self.chunks[location.chunk_index as usize][location.start as usize..location.end as usize]
    }
}

impl Partition {
    fn iterate_retry_records(&self, bounds: &Bounds) -> impl Iterator<Item = (&[u8], &[u8])> {
        let entries = self.retry_records.iter();
        entries
            .map(|entry| (self.arena.get_bytes(entry.key), self.arena.get_bytes(entry.value)))
            .filter(|(key, _)| bounds.contains(key))
    }
}

/// Locks `partition` for reading, with every version that was inserted before the call in `versions`.
fn read_sorted(partition: &RwLock<Partition>) -> RwLockReadGuard<'_, Partition> {
    let guard = partition.read();
    if guard.unsorted_versions.is_empty() {
        return guard;
    }
    drop(guard);
    let mut guard = partition.write();
    let unsorted = std::mem::take(&mut guard.unsorted_versions);
    if unsorted.len() > guard.versions.len() / 4 {
        guard.versions.append(&mut unsorted.into_iter().collect());
    } else {
        guard.versions.extend(unsorted);
    }
    RwLockWriteGuard::downgrade(guard)
}

impl WriteBuffer {
    pub fn new(flush_number: u64, boundaries: Vec<EngineKey>) -> Self {
        Self {
            flush_number,
            partitions: (0..=boundaries.len()).map(|_| RwLock::default()).collect(),
            boundaries,
            region_records: Mutex::default(),
            hasher: RandomState::default(),
            memory_bytes: AtomicUsize::new(0),
            min_commit_ts: AtomicU64::new(u64::MAX),
            max_commit_ts: AtomicU64::new(0),
            max_first_try_ms: AtomicU64::new(0),
        }
    }

    /// Returns an empty buffer whose partitions suit writes like those in this one.
    pub fn create_successor(&self) -> Self {
        let mut boundaries = Vec::new();
        let mut version_count = 0;
        for partition in &self.partitions {
            for key in read_sorted(partition).versions.keys() {
                version_count += 1;
                if version_count % VERSIONS_PER_PARTITION == 0 {
                    boundaries.push(EngineKey::from_slice(&get_row_prefix(key)[1..]));
                }
            }
        }
        boundaries.dedup();
        // A buffer that was flushed early says too little about the keys to come.
        let is_small = boundaries.len() < self.boundaries.len() / 2;
        Self::new(
            self.flush_number + 1,
            if is_small { self.boundaries.clone() } else { boundaries },
        )
    }

    /// Returns `flushed` as it will be after the flush of this buffer, which takes no more writes.
    pub fn extend_summary(&self, flushed: Summary) -> Summary {
        Summary {
            flush_number: self.flush_number,
            max_commit_ts: flushed.max_commit_ts.max(Timestamp(self.max_commit_ts.load(Relaxed))),
            max_first_try_ms: flushed.max_first_try_ms.max(self.max_first_try_ms.load(Relaxed)),
        }
    }

    pub fn count_versions(&self) -> u64 {
        self.partitions.iter().map(|partition| read_sorted(partition).versions.len() as u64).sum()
    }

    /// Returns whether a batch whose insertion has ended can have a version in `(from, to]`.
    pub fn may_have_versions(&self, from: Timestamp, to: Timestamp) -> bool {
        from.0 < self.max_commit_ts.load(Relaxed) && self.min_commit_ts.load(Relaxed) <= to.0
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes.load(Relaxed)
    }

    fn find_partition(&self, key: &[u8]) -> usize {
        self.boundaries.partition_point(|boundary| **boundary <= key[1..])
    }

    fn get_partitions(&self, bounds: &Bounds) -> &[RwLock<Partition>] {
        let is_unbounded = bounds.end[0] > bounds.start[0];
        let last =
            if is_unbounded { self.boundaries.len() } else { self.find_partition(&bounds.end) };
        &self.partitions[self.find_partition(&bounds.start)..=last]
    }

    pub fn insert_batch(&self, batch: &mut WriteBatch) {
        let mut added_bytes = 0;
        let mut encoded = Vec::new();
        for write in &batch.writes {
            encoded.clear();
            codec::encode_into(&write.header, &mut encoded);
            for mutation in &write.mutations {
                let key = encode_version_key(mutation.key(), write.commit_ts);
                let start = encode_version_start(self.flush_number, &encoded, mutation.value());
                let parts = [&start[..], &encoded, mutation.value().map_or(&[], |value| value)];
                added_bytes += VERSION_ENTRY_BYTES + if key.spilled() { key.capacity() } else { 0 };
                let partition = &mut *self.partitions[self.find_partition(&key)].write();
                let location = partition.arena.append_parts(&parts, &mut added_bytes);
                if partition.unsorted_versions.len() < MAX_UNSORTED_VERSIONS {
                    partition.unsorted_versions.push((key, location));
                } else {
                    partition.versions.insert(key, location);
                }
            }
        }
        for record in &batch.retry_records {
            encoded.clear();
            encode_retry_value(record, &mut encoded);
            self.insert_retry_record(&encode_retry_key(&record.key), &encoded, &mut added_bytes);
        }
        for (region, record) in batch.region_records.drain(..) {
            added_bytes += REGION_ENTRY_BYTES + record.capacity();
            self.region_records.lock().insert(region, record);
        }
        self.memory_bytes.fetch_add(added_bytes, Relaxed);
        let commit_timestamps = batch.writes.iter().map(|write| write.commit_ts.0);
        self.min_commit_ts.fetch_min(commit_timestamps.clone().min().unwrap_or(u64::MAX), Relaxed);
        self.max_commit_ts.fetch_max(commit_timestamps.max().unwrap_or(0), Relaxed);
        let first_tries_ms = batch.retry_records.iter().map(|record| record.key.first_try_ms);
        self.max_first_try_ms.fetch_max(first_tries_ms.max().unwrap_or(0), Relaxed);
    }

    fn insert_retry_record(&self, key: &[u8], value: &[u8], added_bytes: &mut usize) {
        let hash = self.hasher.hash_one(key);
        let Partition { arena, retry_records, .. } =
            &mut *self.partitions[self.find_partition(key)].write();
        *added_bytes += RETRY_ENTRY_BYTES;
        let [key_location, value] =
            [key, value].map(|part| arena.append_parts(&[part], added_bytes));
        let is_match = |entry: &RetryEntry| entry.hash == hash && arena.get_bytes(entry.key) == key;
        let entry = RetryEntry { hash, key: key_location, value };
        retry_records.entry(hash, is_match, |entry| entry.hash).insert(entry);
    }

    /// Passes the first version at or above `version_key` to `decode`, if it is of the same row.
    pub fn find_version<T>(
        &self,
        version_key: &[u8],
        decode: impl FnOnce(&[u8], &[u8]) -> T,
    ) -> Option<T> {
        let partition = read_sorted(&self.partitions[self.find_partition(version_key)]);
        let mut versions = partition.versions.range::<[u8], _>((Included(version_key), Unbounded));
        let (key, location) = versions.next()?;
        key.starts_with(get_row_prefix(version_key))
            .then(|| decode(key, partition.arena.get_bytes(*location)))
    }

    /// Returns the first version key in `bounds`, or the last.
    pub fn find_edge(&self, bounds: &Bounds, is_last: bool) -> Option<EngineKey> {
        let find_in_partition = |partition: &RwLock<Partition>| {
            let partition = read_sorted(partition);
            let mut versions = partition.versions.range::<[u8], _>(to_range(bounds));
            let (key, _) = if is_last { versions.next_back() } else { versions.next() }?;
            Some(EngineKey::from_slice(key))
        };
        let mut partitions = self.get_partitions(bounds).iter();
        if is_last {
            partitions.rev().find_map(find_in_partition)
        } else {
            partitions.find_map(find_in_partition)
        }
    }

    /// Visits the versions in `bounds`, in key order.
    pub fn visit_versions(&self, bounds: &Bounds, mut visit: impl FnMut(&[u8], &[u8])) {
        for partition in self.get_partitions(bounds) {
            let partition = read_sorted(partition);
            for (key, location) in partition.versions.range::<[u8], _>(to_range(bounds)) {
                visit(key, partition.arena.get_bytes(*location));
            }
        }
    }

    pub fn find_retry_record<T>(&self, key: &[u8], decode: impl FnOnce(&[u8]) -> T) -> Option<T> {
        let Partition { arena, retry_records, .. } =
            &*self.partitions[self.find_partition(key)].read();
        let hash = self.hasher.hash_one(key);
        let entry = retry_records.find(hash, |entry| arena.get_bytes(entry.key) == key)?;
        Some(decode(arena.get_bytes(entry.value)))
    }

    /// Visits the retry records in `bounds`, in any order.
    pub fn visit_retry_records(&self, bounds: &Bounds, mut visit: impl FnMut(&[u8], &[u8])) {
        for partition in self.get_partitions(bounds) {
            partition
                .read()
                .iterate_retry_records(bounds)
                .for_each(|(key, value)| visit(key, value));
        }
    }

    /// Visits every version and retry record, each kind in key order.
    pub fn visit_entries(&self, mut visit: impl FnMut(&[u8], &[u8])) {
        let all_retry_records = Bounds::from_range(RETRY_SPACE, &KeyRange::default());
        for partition in &self.partitions {
            let partition = read_sorted(partition);
            for (key, location) in &partition.versions {
                visit(key, partition.arena.get_bytes(*location));
            }
            let mut records: Vec<_> = partition.iterate_retry_records(&all_retry_records).collect();
            records.sort_unstable_by_key(|(key, _)| *key);
            records.into_iter().for_each(|(key, value)| visit(key, value));
        }
    }

    pub fn copy_region_records(&self) -> BTreeMap<RegionId, Vec<u8>> {
        self.region_records.lock().clone()
    }
}

fn to_range(bounds: &Bounds) -> (Bound<&[u8]>, Bound<&[u8]>) {
    (Included(&bounds.start), Excluded(&bounds.end))
}
