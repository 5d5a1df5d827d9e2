//! The production [`Engine`]: a row cache and a write buffer in front of RocksDB.
//!
//! A write goes only to the buffer, since the store's Raft log makes it durable. A flush hands the
//! buffer to RocksDB in key order, and derives the change index on the way.

mod background;
mod buffer;
mod changes;
mod collector;
mod cursor;
mod damage;
mod database;
mod deleted_spans;
mod deletions;
mod directory_sync;
mod error;
mod export;
mod filter;
mod first_entries;
mod format;
mod garbage;
mod hit_rate;
mod import_budget;
mod info_log;
mod ingestion;
mod log_pages;
mod marker;
mod options;
mod pack;
mod page_cache;
mod quota_errors;
mod range_safe_points;
mod read_tracker;
mod removal;
mod repeated_scans;
mod row_cache;
mod scan;
#[cfg(test)]
mod schema;
mod scrubber;
mod space_use;
mod statistics;
mod storage;
mod table_file;
mod table_link;
mod table_memory;
mod torn_manifest;
mod view;

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use torpor_engine::{
    CacheMiss, ChangePage, Engine, FlushBacklog, HistoryReader, LogPageId, StaleItems, TableWriter,
    Version, VersionRef, WriteBatch,
};
use torpor_files::Volume;
use torpor_proto::feed::Shard;
use torpor_proto::message::DataChunk;
use torpor_proto::placement::GcSafePoint;
use torpor_proto::range_safe_points::RangeSafePoints;
use torpor_proto::txn::{RecordedOutcome, RetryKey};
use torpor_proto::{Key, KeyRange, RegionId, Timestamp, codec};

use crate::background::BackgroundThread;
pub use crate::background::lower_thread_priority;
use crate::collector::{Collector, is_pass_due};
use crate::database::CacheUse;
pub use crate::error::OpenError;
use crate::format::{Bounds, VERSION_SPACE, encode_retry_key, encode_version_key};
use crate::ingestion::RocksTableWriter;
pub use crate::marker::read_flush_number;
pub use crate::options::{MemoryBudget, compute_max_open_files};
use crate::read_tracker::ReadTracker;
use crate::scan::{Scan, ScanMode, ScannedVersion};
pub use crate::scrubber::Scrubber;
pub use crate::space_use::SpaceUse;
pub use crate::statistics::Statistic;
use crate::storage::Storage;
use crate::view::View;

/// Imports stop this far below [`FlushBacklog::Critical`]. That leaves room for the chunks that have
/// already passed their wait, and then for the clients' writes.
const IMPORT_MARGIN_BYTES: usize = 8 << 20;

/// Dropping it discards the write buffer, and so has the effect of a crash.
pub struct RocksEngine {
    storage: Arc<Storage>,
    budget: MemoryBudget,
    flusher: BackgroundThread,
    collector: Arc<Mutex<Collector>>,
    collector_thread: BackgroundThread,
    reads: ReadTracker,
}

impl RocksEngine {
    /// Opens or creates the engine in `directory`. Buffers and caches share `memory_bytes`.
    pub fn open(directory: &Path, memory_bytes: usize) -> Result<Self, OpenError> {
        Self::open_with_budget(directory, MemoryBudget::new(memory_bytes))
    }

    pub fn open_with_budget(directory: &Path, budget: MemoryBudget) -> Result<Self, OpenError> {
        quota_errors::enable_quota_conversion();
        // The engine's threads, and those of RocksDB, inherit the priority.
        let open = || {
            lower_thread_priority();
            Self::start_threads(directory, budget)
        };
        thread::scope(|scope| scope.spawn(open).join())
            .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }

    fn start_threads(directory: &Path, budget: MemoryBudget) -> Result<Self, OpenError> {
        let convert_error = |source| OpenError::Io { path: directory.to_owned(), source };
        torpor_files::create_directory(directory).map_err(convert_error)?;
        let volume = Volume::measure(directory).map_err(convert_error)?;
        let budget = budget.limit_to_volume(volume.get_total_bytes());
        let storage = Arc::new(Storage::open(directory, budget)?);
        let flushed_storage = storage.clone();
        let flush = move || flushed_storage.run_flusher(budget.buffer_bytes);
        let flusher = BackgroundThread::spawn("engine-flush", flush).map_err(convert_error)?;
        flusher.request_run();
        let collector = Arc::new(Mutex::new(Collector::new(storage.clone())));
        let shared_collector = collector.clone();
        let collect = move || shared_collector.lock().run_pass();
        let collector_thread =
            BackgroundThread::spawn("engine-collect", collect).map_err(convert_error)?;
        Ok(Self {
            storage,
            budget,
            flusher,
            collector,
            collector_thread,
            reads: Default::default(),
        })
    }

    /// Runs a pass of the collector on this thread. A rising GC safe point starts one by itself.
    pub fn collect_garbage(&self) {
        self.collector.lock().run_pass();
    }

    /// Returns a number that rises while a flush prepares its files in memory.
    pub fn count_applied_batches(&self) -> u64 {
        self.storage.database.applied_batch_count.load(Ordering::SeqCst)
    }

    /// Returns whether every read that ran at the last successful call has advanced since.
    pub fn check_read_progress(&self) -> bool {
        self.reads.advance_period()
    }

    /// Returns whether [`Engine::write`] is about to block, and the workers to hold back appends.
    pub fn is_buffer_exhausted(&self) -> bool {
        self.storage.get_active_bytes() >= self.get_blocking_bytes() / 10 * 9
    }

    /// With this much behind a flush, the store admits no write.
    fn get_critical_bytes(&self) -> usize {
        (self.budget.buffer_bytes / 8 * 9).max(IMPORT_MARGIN_BYTES / 2 * 3)
    }

    fn get_blocking_bytes(&self) -> usize {
        /// Admission cannot hold back a committed write. In a smaller buffer, each large one would hold
        /// back the store's appends for a whole flush.
        const MIN_BLOCKING_BYTES: usize = 5 * torpor_proto::limits::MAX_TXN_BYTES;
        self.budget.max_buffer_bytes.max(MIN_BLOCKING_BYTES)
    }

    /// Returns what all unfinished tables together may keep for their indexes.
    pub fn get_table_index_bytes(&self) -> usize {
        self.budget.get_table_index_bytes()
    }

    pub fn get_space_use(&self) -> SpaceUse {
        self.storage.get_space_use()
    }

    /// Takes the bytes that a flush can get on a disk that counts as full, or `None`.
    pub fn limit_imports(&self, available_bytes: Option<u64>) {
        self.storage.import_budget.lock().available_bytes = available_bytes;
    }

    /// Starts the flush of a full buffer, and blocks while the buffer has `limit_bytes`.
    fn limit_buffer(&self, limit_bytes: usize) {
        while let active_bytes = self.storage.get_active_bytes()
            && active_bytes >= self.budget.buffer_bytes
        {
            self.flusher.request_run();
            if active_bytes < limit_bytes {
                return;
            }
            thread::sleep(Duration::from_millis(1));
        }
    }

    fn open_tracked_view(&self) -> View<'_> {
        View { read: Some(self.reads.start_read()), ..self.storage.open_view() }
    }

    fn scan_rows(
        &self,
        range: &KeyRange,
        read_ts: Timestamp,
        is_reverse: bool,
        mode: ScanMode,
        mut visit: impl FnMut(Key, ScannedVersion) -> bool,
    ) -> Result<(), CacheMiss> {
        let read = (mode != ScanMode::Cached).then(|| self.reads.start_read());
        let scan = Scan::new(self.storage.open_view(), read_ts, is_reverse, mode);
        scan.visit_rows(Bounds::from_range(VERSION_SPACE, range), read, &mut visit)
    }

    fn read_version(
        &self,
        key: &[u8],
        read_ts: Timestamp,
        cache_use: CacheUse,
    ) -> Result<Option<Version>, CacheMiss> {
        let read_at = |timestamp| {
            let _read = (cache_use != CacheUse::Only).then(|| self.reads.start_read());
            self.storage.open_view().find_version(
                &encode_version_key(key, timestamp),
                cache_use,
                &mut None,
            )
        };
        let newest = self.storage.row_cache.get_newest(key).or_else(|permit| {
            let counters = &self.storage.database.filter_state.counters;
            let newest = read_at(Timestamp::MAX).inspect_err(|CacheMiss| {
                counters.block_cache_miss_count.fetch_add(1, Ordering::Relaxed);
            })?;
            counters.row_cache_miss_count.fetch_add(1, Ordering::Relaxed);
            self.storage.row_cache.fill_row(permit, key, newest.as_ref());
            Ok(newest)
        })?;
        match newest {
            Some(version) if version.commit_ts > read_ts => read_at(read_ts),
            newest => Ok(newest),
        }
    }
}

impl Drop for RocksEngine {
    fn drop(&mut self) {
        self.storage.pause_flushes().is_closing = true;
        self.storage.database.cancel_compactions();
    }
}

impl Engine for RocksEngine {
    fn write(&self, batch: WriteBatch) {
        self.storage.insert_batch(batch);
        self.limit_buffer(self.get_blocking_bytes());
    }

    fn write_without_waiting(&self, batch: WriteBatch) {
        self.storage.insert_batch(batch);
        self.limit_buffer(usize::MAX);
    }

    fn write_unless_collected(
        &self,
        batch: WriteBatch,
        history_ts: Timestamp,
        range_safe_points: &RangeSafePoints,
    ) -> bool {
        let write_sizes = batch.writes.iter().map(|write| codec::count_encoded_bytes(&**write));
        let chunk_bytes =
            write_sizes.sum::<usize>() + codec::count_encoded_bytes(&batch.retry_records);
        let is_written = self.storage.admit_import(chunk_bytes)
            && self.storage.insert_unless_collected(batch, history_ts, range_safe_points);
        // The caller has waited for capacity, and a worker can be waiting for this call's end.
        self.limit_buffer(usize::MAX);
        is_written
    }

    fn create_table(&self) -> Box<dyn TableWriter> {
        Box::new(RocksTableWriter::new(self.storage.clone()))
    }

    fn get_flush_backlog(&self) -> FlushBacklog {
        /// What a follower has queued, and receives until its leaders have seen its next check.
        const INBOUND_BYTES: usize = 80 << 20;
        let MemoryBudget { buffer_bytes, max_buffer_bytes, .. } = self.budget;
        let moderate_bytes = max_buffer_bytes.saturating_sub(INBOUND_BYTES).max(buffer_bytes / 8);
        match self.storage.get_bytes_behind_flush() {
            _ if self.storage.get_active_bytes() >= self.get_blocking_bytes() => {
                FlushBacklog::Exhausted
            }
            bytes if bytes >= self.get_critical_bytes() => FlushBacklog::Critical,
            bytes if bytes >= buffer_bytes / 3 * 2 => FlushBacklog::Large,
            bytes if bytes >= moderate_bytes => FlushBacklog::Moderate,
            _ => FlushBacklog::Small,
        }
    }

    fn wait_for_capacity(&self) {
        /// The wait ends, because the deletions that can free space wait for the caller's task.
        const FULL_DISK_DELAY: Duration = Duration::from_millis(500);
        self.limit_buffer(self.budget.buffer_bytes);
        while self.storage.get_bytes_behind_flush() + IMPORT_MARGIN_BYTES
            >= self.get_critical_bytes()
        {
            thread::sleep(Duration::from_millis(1));
        }
        if self.storage.import_budget.lock().is_last_chunk_refused {
            thread::sleep(FULL_DISK_DELAY);
        }
    }

    fn flush(&self) {
        self.storage.flush_buffer(0);
        self.flusher.request_run();
    }

    fn get(&self, key: &[u8], read_ts: Timestamp) -> Option<Version> {
        self.read_version(key, read_ts, CacheUse::Fill).expect("only a cached read can miss")
    }

    fn get_cached(&self, key: &[u8], read_ts: Timestamp) -> Result<Option<Version>, CacheMiss> {
        self.read_version(key, read_ts, CacheUse::Only)
    }

    fn visit_newest_rows(&self, keys: &[&[u8]], visit: &mut dyn FnMut(usize, Option<VersionRef>)) {
        self.storage.row_cache.visit_rows(keys, visit);
    }

    fn open_history_reader(&self, read_ts: Timestamp) -> HistoryReader<'_> {
        let mut read_version = self.storage.open_view().into_history_reader(read_ts);
        Box::new(move |key| {
            let _read = self.reads.start_read();
            read_version(key)
        })
    }

    fn prefetch_keys(&self, keys: &mut dyn Iterator<Item = &[u8]>) {
        self.storage.row_cache.prefetch_rows(keys);
    }

    fn scan(
        &self,
        range: &KeyRange,
        read_ts: Timestamp,
        is_reverse: bool,
        visit: &mut dyn FnMut(Key, Version) -> bool,
    ) {
        self.scan_rows(range, read_ts, is_reverse, ScanMode::AllRows, |key, it| {
            visit(key, it.version)
        })
        .expect("only a cached read can miss");
    }

    fn scan_live_rows(
        &self,
        range: &KeyRange,
        read_ts: Timestamp,
        is_reverse: bool,
        visit: &mut dyn FnMut(Key, Version) -> bool,
    ) {
        self.scan_rows(range, read_ts, is_reverse, ScanMode::LiveRows, |key, it| {
            visit(key, it.version)
        })
        .expect("only a cached read can miss");
    }

    fn scan_snapshot(
        &self,
        range: &KeyRange,
        read_ts: Timestamp,
        is_reverse: bool,
        visit: &mut dyn FnMut(Key, Version, u32) -> bool,
    ) {
        let visit = |key, it: ScannedVersion| visit(key, it.version, it.partition_hash);
        self.scan_rows(range, read_ts, is_reverse, ScanMode::Snapshot, visit)
            .expect("only a cached read can miss");
    }

    fn scan_cached(
        &self,
        range: &KeyRange,
        read_ts: Timestamp,
        is_reverse: bool,
        visit: &mut dyn FnMut(Key, Version) -> bool,
    ) -> Result<(), CacheMiss> {
        let hit_rate = &self.storage.database.scan_hit_rate;
        hit_rate.should_search().then_some(()).ok_or(CacheMiss)?;
        let visit = |key, it: ScannedVersion| visit(key, it.version);
        let result = self.scan_rows(range, read_ts, is_reverse, ScanMode::Cached, visit);
        hit_rate.record_search(result.is_err());
        result
    }

    fn get_partition_hash(&self, key: &[u8], commit_ts: Timestamp) -> Option<u32> {
        self.open_tracked_view().find_partition_hash(&encode_version_key(key, commit_ts))
    }

    fn visit_history_sizes(&self, from: Timestamp, visit: &mut dyn FnMut(Timestamp, u64)) {
        self.storage.open_view().visit_history_sizes(from, visit);
    }

    fn read_changes(
        &self,
        range: &KeyRange,
        shard: Shard,
        from: Timestamp,
        to: Timestamp,
        byte_limit: usize,
    ) -> ChangePage {
        self.open_tracked_view().read_changes(range, shard, from, to, byte_limit)
    }

    fn get_outcome(&self, key: &RetryKey) -> Option<RecordedOutcome> {
        Some(self.open_tracked_view().find_retry_record(&encode_retry_key(key))?.outcome)
    }

    fn get_cached_outcome(&self, key: &RetryKey) -> Result<Option<RecordedOutcome>, CacheMiss> {
        let record = self.storage.open_view().find_buffered_retry_record(&encode_retry_key(key))?;
        Ok(record.map(|record| record.outcome))
    }

    fn export_chunk(
        &self,
        range: &KeyRange,
        since: Timestamp,
        until: Timestamp,
        cursor: &Bytes,
        byte_limit: usize,
    ) -> Option<DataChunk> {
        self.open_tracked_view().export_chunk(range, since, until, cursor, byte_limit)
    }

    fn get_gc_safe_point(&self) -> GcSafePoint {
        self.storage.gc_safe_point.get_point()
    }

    fn raise_gc_safe_point(&self, point: GcSafePoint) {
        if is_pass_due(self.storage.gc_safe_point.raise_to(point), point) {
            self.collector_thread.request_run();
            // An ingestion or a range deletion can have left seeds of deleted spans.
            self.flusher.request_run();
        }
    }

    fn get_range_safe_points_above(&self, timestamp: Timestamp) -> Option<RangeSafePoints> {
        let points = &self.storage.range_safe_points;
        (points.get_max_ts() > timestamp).then(|| points.get_points())
    }

    /// The next pass of the collector uses them.
    fn raise_range_safe_points(&self, points: &RangeSafePoints) {
        self.storage.range_safe_points.raise_to(points);
    }

    fn set_full_disk(&self, available_bytes: Option<u64>) {
        *self.storage.full_disk_bytes.lock() = available_bytes;
    }

    fn has_data(&self, range: &KeyRange) -> bool {
        let view = self.open_tracked_view();
        view.has_buffered_data(range) || view.has_flushed_data(range)
    }

    fn delete_range(&self, range: &KeyRange) {
        self.storage.delete_range(range);
    }

    fn compare_retry_keys(&self, left: &RetryKey, right: &RetryKey) -> std::cmp::Ordering {
        export::compare_retry_keys(left, right)
    }

    fn remove_items(&self, items: &StaleItems) -> bool {
        self.storage.remove_items(items, true)
    }

    fn remove_items_without_flush(&self, items: &StaleItems) -> bool {
        self.storage.remove_items(items, false)
    }

    fn flush_removals(&self) {
        self.storage.flush_removals();
    }

    fn read_log_page(&self, id: LogPageId) -> Option<Bytes> {
        let _read = self.reads.start_read();
        self.storage.read_log_page(id)
    }

    fn retain_log_pages(&self, kept_ids: &BTreeSet<LogPageId>) {
        self.storage.retain_log_pages(kept_ids);
    }

    fn visit_region_records(&self, visit: &mut dyn FnMut(RegionId, &[u8])) {
        self.storage.open_view().visit_region_records(visit);
    }
}
