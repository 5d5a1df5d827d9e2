//! The state engine: multi-version data, retry records and region records.
//!
//! The engine holds only committed data, and a version never changes. So writing one again is
//! harmless, and so is holding versions beyond a replica's applied index. Recovery and snapshots
//! both rest on this. Locks are not in the engine: they are part of a region's state.

mod cached;
mod memory;
mod pruning;
mod replacement;
mod restore;
mod table;

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_proto::expiry::Expiry;
use torpor_proto::feed::Shard;
use torpor_proto::message::DataChunk;
use torpor_proto::placement::GcSafePoint;
use torpor_proto::range_safe_points::RangeSafePoints;
use torpor_proto::txn::{CommittedWrite, Mutation, RecordedOutcome, RetryKey, RetryRecord};
use torpor_proto::write_view::{EncodedCommit, MutationView, RetryRecordView, WriteView};
use torpor_proto::{Key, KeyRange, RegionId, Timestamp, Value};

pub use self::cached::{CachedEngine, HistoryBounds};
pub use self::memory::MemoryEngine;
pub use self::pruning::{DeletedRowRemover, retain_shrinking_writes};
pub use self::replacement::{Replacement, ReplacementStep};
pub use self::restore::{LoadLimits, RestoreTarget};
pub use self::table::{ItemCounts, TableWriter};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Version {
    pub commit_ts: Timestamp,
    /// `None` is a deletion.
    pub value: Option<Value>,
    pub expiry: Option<Expiry>,
}

/// A [`Version`] whose value is borrowed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VersionRef<'a> {
    pub commit_ts: Timestamp,
    /// `None` is a deletion.
    pub value: Option<&'a [u8]>,
    pub expiry: Option<Expiry>,
}

/// Names an immutable page of Raft entries that a replica keeps outside its memory. It is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPageId(pub u128);

impl Version {
    pub fn from_mutation(mutation: &Mutation, commit_ts: Timestamp) -> Self {
        Self { commit_ts, value: mutation.value().cloned(), expiry: mutation.get_expiry() }
    }

    pub fn as_ref(&self) -> VersionRef<'_> {
        VersionRef { commit_ts: self.commit_ts, value: self.value.as_deref(), expiry: self.expiry }
    }
}

impl VersionRef<'_> {
    pub fn to_version(self) -> Version {
        let Self { commit_ts, value, expiry } = self;
        Version { commit_ts, value: value.map(Value::copy_from_slice), expiry }
    }
}

#[derive(Debug, Default)]
pub struct WriteBatch {
    pub writes: Vec<Arc<CommittedWrite>>,
    pub retry_records: Vec<RetryRecord>,
    /// Each is a further write with its retry record. No two kinds of items have an order.
    pub commits: Vec<EncodedCommit>,
    /// Each replaces the region's previous record.
    pub region_records: Vec<(RegionId, Vec<u8>)>,
    /// `None` deletes the page.
    pub log_pages: Vec<(LogPageId, Option<Bytes>)>,
}

impl WriteBatch {
    pub fn from_chunk(chunk: DataChunk) -> Self {
        let writes = chunk.writes.into_iter().map(Arc::new).collect();
        Self { writes, retry_records: chunk.retry_records, ..Self::default() }
    }

    /// Lists `writes`, and those of `commits`.
    pub fn list_writes(&self) -> impl Iterator<Item = WriteView<'_>> {
        let decoded = self.writes.iter().map(|write| WriteView::Decoded(write));
        decoded.chain(self.commits.iter().map(WriteView::Encoded))
    }

    /// Lists `retry_records`, and those of `commits`.
    pub fn list_retry_records(&self) -> impl Iterator<Item = RetryRecordView<'_>> {
        let decoded = self.retry_records.iter().map(RetryRecordView::from);
        decoded.chain(self.commits.iter().map(EncodedCommit::get_retry_record))
    }

    /// Moves `commits` to the other two lists.
    pub fn decode_commits(&mut self) {
        for commit in self.commits.drain(..) {
            self.writes.push(Arc::new(commit.decode_write()));
            self.retry_records.push(commit.get_retry_record().into_record());
        }
    }

    /// Returns whether the point of a written key in `points` is above `history_ts` and its own in `limits`.
    pub fn has_higher_range_safe_point(
        &self,
        points: &RangeSafePoints,
        history_ts: Timestamp,
        limits: &RangeSafePoints,
    ) -> bool {
        let mut keys =
            self.list_writes().flat_map(WriteView::list_mutations).map(MutationView::key);
        keys.any(|key| points.get_key_ts(key) > history_ts.max(limits.get_key_ts(key)))
    }

    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
            && self.commits.is_empty()
            && self.retry_records.is_empty()
            && self.region_records.is_empty()
            && self.log_pages.is_empty()
    }
}

/// The argument of [`Engine::remove_items`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StaleItems {
    /// Each is a key and a commit timestamp.
    pub versions: Vec<(Key, Timestamp)>,
    pub retry_keys: Vec<RetryKey>,
}

impl StaleItems {
    pub fn is_empty(&self) -> bool {
        self.versions.is_empty() && self.retry_keys.is_empty()
    }
}

/// Every write to a key range in an interval that ends at `to`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ChangePage {
    /// One element per commit timestamp, in ascending order.
    pub writes: Vec<Arc<CommittedWrite>>,
    pub to: Timestamp,
    /// The work of the search, whatever it found, in visited index entries or their equivalent.
    pub step_count: usize,
}

/// A page ends soon after this many steps, which take about 30 ms.
pub const MAX_CHANGE_PAGE_STEPS: usize = 500_000;

/// A result that is not in memory. The caller can repeat the read on a thread that may block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CacheMiss;

/// How much has been written behind a running flush.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum FlushBacklog {
    #[default]
    Small,
    /// The rest of the buffer takes the bulk writes that other stores admit before they learn of this.
    Moderate,
    /// The rest takes the small writes that have already been admitted, here and elsewhere.
    Large,
    /// The rest takes only what other stores have admitted.
    Critical,
    /// [`Engine::write`] blocks, and the callers of [`Engine::write_without_waiting`] must stop.
    Exhausted,
}

pub type HistoryReader<'a> = Box<dyn FnMut(&[u8]) -> Option<Version> + 'a>;

/// No method returns an error: an implementation that meets corrupt data or a failed write stops
/// the process, with a message that names the file.
pub trait Engine: Send + Sync {
    /// Makes `batch` visible to every later call. It is durable after the next [`Self::flush`]. A
    /// crash keeps a region record only if it keeps every version, retry record and log page written
    /// before or with it. It can keep any subset of the unflushed region records.
    fn write(&self, batch: WriteBatch);

    /// Is [`Self::write`], but returns at once at any [`FlushBacklog`].
    fn write_without_waiting(&self, batch: WriteBatch) {
        self.write(batch);
    }

    /// Is [`Self::write`] if the GC safe point is at most `history_ts`, and each written key's range safe point
    /// is at most that or its own in `range_safe_points`. Returns whether it wrote. Nothing is collected by a
    /// higher point between the comparison and the write. A full disk can refuse it too. It does not wait for
    /// a flush, so [`Self::wait_for_capacity`] precedes it.
    fn write_unless_collected(
        &self,
        batch: WriteBatch,
        history_ts: Timestamp,
        range_safe_points: &RangeSafePoints,
    ) -> bool;

    /// Starts a table for a key range that is empty, with a flush since any deletion of it. Nothing else may
    /// write that range until the table is ingested or dropped.
    fn create_table(&self) -> Box<dyn TableWriter> {
        Box::new(table::BufferedTable::default())
    }

    /// Blocks while the write buffer is nearly full. A background writer calls it before each write,
    /// so that the remaining space takes the workers' writes.
    fn wait_for_capacity(&self) {}

    /// It is cheap.
    fn get_flush_backlog(&self) -> FlushBacklog {
        FlushBacklog::Small
    }

    /// Blocks until every earlier write is durable.
    fn flush(&self);

    /// Returns the newest version of `key` at or below `read_ts`.
    fn get(&self, key: &[u8], read_ts: Timestamp) -> Option<Version>;

    /// Is [`Self::get`] without disk I/O.
    fn get_cached(&self, key: &[u8], read_ts: Timestamp) -> Result<Option<Version>, CacheMiss>;

    /// Visits, in order, the index and the newest version of those `keys` that need no search. It allocates
    /// nothing, and overlaps the misses in the CPU's cache. `visit` must not read or write rows.
    fn visit_newest_rows(&self, keys: &[&[u8]], visit: &mut dyn FnMut(usize, Option<VersionRef>)) {
        for (index, key) in keys.iter().enumerate() {
            if let Ok(version) = self.get_cached(key, Timestamp::MAX) {
                visit(index, version.as_ref().map(Version::as_ref));
            }
        }
    }

    /// Returns [`Self::get`] at `read_ts`, for several keys that probably have newer versions. It may
    /// miss writes that follow this call.
    fn open_history_reader(&self, read_ts: Timestamp) -> HistoryReader<'_> {
        Box::new(move |key| self.get(key, read_ts))
    }

    /// A hint that gets of `keys` follow, so that their misses in the CPU's cache can overlap.
    fn prefetch_keys(&self, _keys: &mut dyn Iterator<Item = &[u8]>) {}

    /// Visits, in key order or its reverse, the newest version at or below `read_ts` of each key in
    /// `range`, deletions included, until `visit` returns `false`. It caches only a short scan that is repeated.
    fn scan(
        &self,
        range: &KeyRange,
        read_ts: Timestamp,
        is_reverse: bool,
        visit: &mut dyn FnMut(Key, Version) -> bool,
    );

    /// Is [`Self::scan`], but can omit any deletion. It skips long runs of deleted keys without visiting them,
    /// and caches the first rows.
    fn scan_live_rows(
        &self,
        range: &KeyRange,
        read_ts: Timestamp,
        is_reverse: bool,
        visit: &mut dyn FnMut(Key, Version) -> bool,
    );

    /// Is [`Self::scan_live_rows`] for rows that may be read only once, so it caches as [`Self::scan`] does.
    /// `visit` also takes [`Self::get_partition_hash`] of the version.
    fn scan_snapshot(
        &self,
        range: &KeyRange,
        read_ts: Timestamp,
        is_reverse: bool,
        visit: &mut dyn FnMut(Key, Version, u32) -> bool,
    ) {
        self.scan_live_rows(range, read_ts, is_reverse, &mut |key, version| {
            let hash = self.get_partition_hash(&key, version.commit_ts).unwrap_or_default();
            visit(key, version, hash)
        });
    }

    /// Is [`Self::scan_live_rows`] without disk I/O. It also misses after a few hundred keys, visible or
    /// not. After a miss, the caller discards the rows that it has visited.
    fn scan_cached(
        &self,
        range: &KeyRange,
        read_ts: Timestamp,
        is_reverse: bool,
        visit: &mut dyn FnMut(Key, Version) -> bool,
    ) -> Result<(), CacheMiss>;

    /// Returns the partition hash in the header of one version, unless that has been collected.
    fn get_partition_hash(&self, key: &[u8], commit_ts: Timestamp) -> Option<u32>;

    /// Visits, in any order, sizes that add up to about the uncompressed size of the versions above
    /// `from`. Each comes with a timestamp at most a few seconds above those of its versions.
    fn visit_history_sizes(&self, from: Timestamp, visit: &mut dyn FnMut(Timestamp, u64));

    /// Returns `shard`'s writes to `range` in `(from, page.to]`, at a bounded cost.
    /// `page.to` is above `from` and at most `to`. Only the page's last write can pass `byte_limit`.
    fn read_changes(
        &self,
        range: &KeyRange,
        shard: Shard,
        from: Timestamp,
        to: Timestamp,
        byte_limit: usize,
    ) -> ChangePage;

    fn get_outcome(&self, key: &RetryKey) -> Option<RecordedOutcome>;

    /// Is [`Self::get_outcome`] without disk I/O.
    fn get_cached_outcome(&self, key: &RetryKey) -> Result<Option<RecordedOutcome>, CacheMiss>;

    /// Returns about `byte_limit` of the versions and retry records in `range` with timestamps in
    /// `(since, until]`. Following `next_cursor` from an empty cursor returns all that were written before
    /// the first call, each key's newest version first, except versions that have a newer one at or
    /// below the GC safe point or their key's range safe point. A malformed cursor gives `None`.
    /// `until` is at least all those points. A chunk that has skipped much data can be short, or empty.
    ///
    /// A key that no chunk has returned yet gets the version that is then its newest at or below its point, also if
    /// that was written after the first call. So a missing key had no value at its point.
    ///
    /// A chunk that continues a key's history repeats the last deletion that was returned for that key.
    /// So recovery can write any chunk again after that deletion has been collected.
    fn export_chunk(
        &self,
        range: &KeyRange,
        since: Timestamp,
        until: Timestamp,
        cursor: &Bytes,
        byte_limit: usize,
    ) -> Option<DataChunk>;

    /// Is cheap, and never decreases. A caller that reads history checks it *after* the read.
    fn get_gc_safe_point(&self) -> GcSafePoint;

    /// Lets the engine drop, in the background, the versions, changes and retry records that the point
    /// makes unnecessary. The point is durable before anything is dropped, and after the next flush.
    fn raise_gc_safe_point(&self, point: GcSafePoint);

    /// Returns the range safe points, unless they are all at or below `timestamp`, which is cheap. They
    /// never decrease. A caller that reads history checks them *after* the read.
    fn get_range_safe_points_above(&self, timestamp: Timestamp) -> Option<RangeSafePoints>;

    /// Lets the engine drop the overwritten versions, the deletions and the changes at or below `points`.
    /// They become durable as the GC safe point does.
    fn raise_range_safe_points(&self, points: &RangeSafePoints);

    /// Takes the available bytes of a disk that counts as full, or `None`. On a full disk the engine
    /// releases the space of any collected data, however little, if that needs no more than those bytes.
    fn set_full_disk(&self, _available_bytes: Option<u64>) {}

    /// Returns whether `range` holds any version or retry record that is not collected.
    fn has_data(&self, range: &KeyRange) -> bool;

    /// The order in which [`Self::export_chunk`] returns retry records.
    fn compare_retry_keys(&self, left: &RetryKey, right: &RetryKey) -> std::cmp::Ordering {
        left.cmp(right)
    }

    /// Removes the versions, changes and retry records in `range`. Nothing writes the range, or reads
    /// its changes, until a later flush has returned. A concurrent get can find any of the removed
    /// versions, but has no effect on a later read.
    fn delete_range(&self, range: &KeyRange);

    /// Removes `items` and their changes, and makes that and the current GC safe points durable. No item has
    /// been written since the last flush, and nothing else reads or writes their keys. A put that becomes the
    /// newest version of its key stays, if a read finds it afterwards. Returns `false` if the engine is closing.
    fn remove_items(&self, items: &StaleItems) -> bool;

    /// Is [`Self::remove_items`], but a crash before the next flush can undo the removal.
    fn remove_items_without_flush(&self, items: &StaleItems) -> bool;

    /// Makes every removal durable. It waits for the disk only if one is not.
    fn flush_removals(&self);

    fn read_log_page(&self, id: LogPageId) -> Option<Bytes>;

    /// Deletes the flushed log pages that are not in `kept_ids`, without reading them.
    fn retain_log_pages(&self, kept_ids: &BTreeSet<LogPageId>);

    /// Visits every region record, in ascending order of region ID.
    fn visit_region_records(&self, visit: &mut dyn FnMut(RegionId, &[u8]));
}
