//! The write buffer, which holds the writes since the last flush.

mod arena;
mod boundaries;
mod encoding;
mod index;
mod row_filter;
#[cfg(test)]
mod tests;
mod tree;

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use parking_lot::Mutex;
use torpor_engine::WriteBatch;
use torpor_proto::{KeyRange, RegionId, Timestamp};

use self::encoding::EncodedBatch;
pub use self::index::Entries;
use self::index::EntryIndex;
pub use self::tree::Entry;
use crate::database::Summary;
use crate::format::Bounds;
use crate::log_pages::BufferedLogPages;

const REGION_ENTRY_BYTES: usize = size_of::<(RegionId, Vec<u8>)>() * 2;

pub struct WriteBuffer {
    /// The number of the flush that will take this buffer.
    flush_number: u64,
    index: EntryIndex,
    region_records: Mutex<BTreeMap<RegionId, Vec<u8>>>,
    pub log_pages: BufferedLogPages,
    memory_bytes: AtomicUsize,
    /// The keys and values of the versions and of the retry records.
    entry_bytes: AtomicUsize,
    min_commit_ts: AtomicU64,
    max_commit_ts: AtomicU64,
    min_deletion_ts: AtomicU64,
    max_first_try_ms: AtomicU64,
}

impl WriteBuffer {
    pub fn new(flush_number: u64) -> Self {
        Self::with_index(flush_number, EntryIndex::new(Default::default(), 0))
    }

    /// Returns an empty buffer that suits writes like those in this one.
    pub fn create_successor(&self) -> Self {
        Self::with_index(self.flush_number + 1, self.index.create_successor())
    }

    fn with_index(flush_number: u64, index: EntryIndex) -> Self {
        Self {
            flush_number,
            index,
            region_records: Mutex::default(),
            log_pages: BufferedLogPages::default(),
            memory_bytes: AtomicUsize::new(0),
            entry_bytes: AtomicUsize::new(0),
            min_commit_ts: AtomicU64::new(u64::MAX),
            max_commit_ts: AtomicU64::new(0),
            min_deletion_ts: AtomicU64::new(u64::MAX),
            max_first_try_ms: AtomicU64::new(0),
        }
    }

    /// Returns `flushed` as it will be after the flush of this buffer, which takes no more writes.
    pub fn extend_summary(&self, flushed: Summary) -> Summary {
        Summary {
            flush_number: self.flush_number,
            max_commit_ts: flushed.max_commit_ts.max(Timestamp(self.max_commit_ts.load(Relaxed))),
            max_first_try_ms: flushed.max_first_try_ms.max(self.max_first_try_ms.load(Relaxed)),
        }
    }

    pub fn get_min_deletion_ts(&self) -> Timestamp {
        Timestamp(self.min_deletion_ts.load(Relaxed))
    }

    /// Returns whether a batch whose insertion has ended can have a version in `(from, to]`.
    pub fn may_have_versions(&self, from: Timestamp, to: Timestamp) -> bool {
        from.0 < self.max_commit_ts.load(Relaxed) && self.min_commit_ts.load(Relaxed) <= to.0
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes.load(Relaxed)
    }

    pub fn get_entry_bytes(&self) -> usize {
        self.entry_bytes.load(Relaxed)
    }

    /// Takes the region records and the log pages out of `batch`.
    pub fn insert_batch(&self, batch: &mut WriteBatch) {
        let mut added_bytes = self.log_pages.insert_pages(batch.log_pages.drain(..));
        for (region, record) in batch.region_records.drain(..) {
            added_bytes += REGION_ENTRY_BYTES + record.capacity();
            self.region_records.lock().insert(region, record);
        }
        let encoded = EncodedBatch::new(batch, self.flush_number);
        if !encoded.extents.is_empty() {
            added_bytes += encoded.count_memory_bytes();
            self.entry_bytes.fetch_add(encoded.bytes.len(), Relaxed);
            self.index.insert_entries(encoded);
            self.extend_timestamps(batch);
        }
        self.memory_bytes.fetch_add(added_bytes, Relaxed);
    }

    fn extend_timestamps(&self, batch: &WriteBatch) {
        let (mut min_ts, mut max_ts, mut min_deletion_ts) = (u64::MAX, 0, u64::MAX);
        for write in batch.list_writes() {
            let commit_ts = write.get_commit_ts().0;
            (min_ts, max_ts) = (min_ts.min(commit_ts), max_ts.max(commit_ts));
            if write.list_mutations().any(|mutation| mutation.value().is_none()) {
                min_deletion_ts = min_deletion_ts.min(commit_ts);
            }
        }
        self.min_commit_ts.fetch_min(min_ts, Relaxed);
        self.max_commit_ts.fetch_max(max_ts, Relaxed);
        self.min_deletion_ts.fetch_min(min_deletion_ts, Relaxed);
        let first_tries_ms = batch.list_retry_records().map(|record| record.first_try_ms);
        self.max_first_try_ms.fetch_max(first_tries_ms.max().unwrap_or(0), Relaxed);
    }

    /// Returns the first version at or above `version_key`, if it is of the same row.
    pub fn find_version(&self, version_key: &[u8]) -> Option<Entry<'_>> {
        self.index.find_in_row(version_key)
    }

    /// Returns the value of the version or the retry record that has exactly this key.
    pub fn find_value(&self, key: &[u8]) -> Option<&[u8]> {
        Some(self.index.find_in_row(key).filter(|entry| entry.get_key() == key)?.get_value())
    }

    /// Yields the versions or the retry records in `bounds`, in key order or its reverse.
    pub fn iterate_entries(&self, bounds: &Bounds, is_reverse: bool) -> Entries<'_> {
        self.index.iterate_entries(bounds.clone(), is_reverse)
    }

    /// Yields all entries of one key space in key order, for a caller that reads `value_bytes` of each value.
    pub fn iterate_space(&self, space: u8, value_bytes: usize) -> Entries<'_> {
        let bounds = Bounds::from_range(space, &KeyRange::default());
        self.index.iterate_entries(bounds, false).enable_prefetching(value_bytes)
    }

    pub fn has_entry(&self, bounds: &Bounds) -> bool {
        self.iterate_entries(bounds, false).next().is_some()
    }

    pub fn copy_region_records(&self) -> BTreeMap<RegionId, Vec<u8>> {
        self.region_records.lock().clone()
    }
}
