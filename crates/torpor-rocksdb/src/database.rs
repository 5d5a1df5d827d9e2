//! The flushed data, in RocksDB.
//!
//! Memtables of all families reach the disk together, so a crash keeps a prefix of the updates.
//! RocksDB can flush them at any time, so every prefix must be a valid state.

mod flush;
mod reads;
mod tables;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;
use std::{io, thread};

use parking_lot::Mutex;
use rocksdb::properties::PropName;
use rocksdb::{
    Cache, ColumnFamily, ColumnFamilyDescriptor, DB, FlushOptions, WriteBatch, WriteOptions,
    properties,
};
use serde::{Deserialize, Serialize};
use strum::{IntoStaticStr, VariantArray};
use torpor_files::{SPACE_RETRY_INTERVAL, exposes_stale_blocks, retry_until_space};
use torpor_proto::{Timestamp, codec};

pub use self::reads::CacheUse;
use crate::OpenError;
use crate::damage::{check_manifest_record_types, find_manifest_path, remove_scratch_directories};
use crate::deleted_spans::DeletedSpans;
use crate::directory_sync::is_directory_sync_blocked;
use crate::error::{OrAbort, is_out_of_space, is_write_stall};
use crate::filter::{FilterFactory, FilterState};
use crate::hit_rate::HitRate;
use crate::info_log::create_info_logger;
use crate::log_pages::lacks_only_log_pages;
use crate::marker::{Marker, read_marker, write_marker};
use crate::options::{MemoryBudget, build_database_options, build_family_options};
use crate::repeated_scans::RepeatedScans;
use crate::table_file::remove_unfinished_tables;
use crate::table_link::restore_ingested_table;
use crate::torn_manifest::cut_torn_record;

const SUMMARY_KEY: &[u8] = b"summary";
/// Is present while RocksDB has only the start of the flush that the [`Summary`] names.
const PARTIAL_FLUSH_KEY: &[u8] = b"partial_flush";
const BATCH_BYTES: usize = 64 << 10;
const STALL_RETRY_INTERVAL: Duration = Duration::from_millis(1);

/// A column family.
#[derive(Clone, Copy, PartialEq, Eq, IntoStaticStr, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum Family {
    #[strum(serialize = "default")]
    Versions,
    /// Packs of version keys, by commit time.
    Changes,
    /// Packs of retry records, by the time of the first try.
    RetryRecords,
    /// The versions that are deletions, by commit time.
    Deletions,
    /// The region records and the [`Summary`].
    Metadata,
    /// Raft entries, by page ID.
    LogPages,
}

/// Upper bounds of some data. Those of the flushed data let reads of recent data skip RocksDB.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub flush_number: u64,
    pub max_commit_ts: Timestamp,
    pub max_first_try_ms: u64,
}

pub struct Database {
    db: DB,
    pub budget: MemoryBudget,
    pub deleted_spans: DeletedSpans,
    pub repeated_scans: RepeatedScans,
    get_hit_rate: HitRate,
    pub scan_hit_rate: HitRate,
    pub filter_state: Arc<FilterState>,
    /// The last flush that is durable as a whole.
    complete_flush_number: AtomicU64,
    pub applied_batch_count: AtomicU64,
    /// The highest size of the versions after any flush since the collector last took this.
    pub peak_version_bytes: AtomicU64,
    /// The threads that wait for free space.
    blocked_thread_count: AtomicUsize,
    /// For each update in progress, the number of background errors at its start.
    initial_error_counts: Mutex<Vec<u64>>,
}

/// Applies updates in order, in batches of bounded size.
pub struct Updater<'a> {
    database: &'a Database,
    batch: WriteBatch,
}

impl Database {
    pub fn open(directory: &Path, budget: MemoryBudget) -> Result<(Self, Summary), OpenError> {
        let path = || directory.to_owned();
        let marker = read_marker(directory)?;
        let filter_state = Arc::new(FilterState::default());
        if let Some(marker) = &marker {
            filter_state.durable_point.raise_to(marker.gc_safe_point);
            filter_state.durable_range_safe_points.raise_to(&marker.range_safe_points);
        }
        let mut options = build_database_options(budget);
        options.set_info_logger(create_info_logger(directory));
        options.create_if_missing(marker.is_none());
        let cache = Cache::new_hyper_clock_cache(budget.block_cache_bytes, 0);
        let families = Family::VARIANTS.iter().map(|&family| {
            let mut options = build_family_options(family, budget, &cache);
            if !matches!(family, Family::Deletions | Family::Metadata | Family::LogPages) {
                let state = filter_state.clone();
                options.set_compaction_filter_factory(FilterFactory { family, state });
            }
            ColumnFamilyDescriptor::new(<&str>::from(family), options)
        });
        // Opening the database replaces its MANIFEST.
        let manifest_path = find_manifest_path(directory).unwrap_or_else(path);
        if exposes_stale_blocks(directory) && manifest_path.is_file() {
            cut_torn_record(&manifest_path)
                .map_err(|source| OpenError::Io { path: manifest_path.clone(), source })?;
        }
        check_manifest_record_types(&manifest_path)?;
        restore_ingested_table(directory, &options)?;
        // They may hold the space that RocksDB needs to open.
        remove_scratch_directories(directory);
        remove_unfinished_tables(directory)
            .map_err(|source| OpenError::Io { path: path(), source })?;
        let may_create_families = marker.is_none() || lacks_only_log_pages(&options, directory);
        options.create_missing_column_families(may_create_families);
        let open_db = || match DB::open_cf_descriptors(&options, directory, families.clone()) {
            Err(error) if is_out_of_space(&error) => {
                Err(io::Error::new(io::ErrorKind::StorageFull, error))
            }
            result => Ok(result),
        };
        let db = retry_until_space(directory, open_db)
            .map_err(|source| OpenError::Io { path: path(), source })?
            .map_err(|source| OpenError::from_rocksdb(directory, source))?;
        let expected_number = marker.as_ref().map_or(0, |marker| marker.flush_number);
        let database = Self {
            db,
            budget,
            deleted_spans: DeletedSpans::new(budget.buffer_bytes),
            repeated_scans: RepeatedScans::new(budget.block_cache_bytes),
            get_hit_rate: HitRate::default(),
            scan_hit_rate: HitRate::default(),
            filter_state,
            complete_flush_number: expected_number.into(),
            applied_batch_count: 0.into(),
            peak_version_bytes: 0.into(),
            blocked_thread_count: 0.into(),
            initial_error_counts: Mutex::default(),
        };
        let summary: Summary = database
            .read_value(Family::Metadata, SUMMARY_KEY, codec::decode)
            .map_or_else(Summary::default, |summary| summary.or_abort(directory));
        let is_partial = database.read_value(Family::Metadata, PARTIAL_FLUSH_KEY, |_| ()).is_some();
        let actual_number = summary.flush_number - u64::from(is_partial);
        if actual_number < expected_number {
            let cause = format!("it ends at flush {actual_number} of {expected_number}");
            return Err(OpenError::Corrupt { path: manifest_path, cause });
        }
        if marker.is_none() {
            write_marker(directory, &Marker::default())?;
        }
        Ok((database, summary))
    }

    pub fn get_directory(&self) -> &Path {
        self.db.path()
    }

    fn get_handle(&self, family: Family) -> &ColumnFamily {
        self.db.cf_handle(family.into()).expect("every family is open")
    }

    pub fn start_updates(&self) -> Updater<'_> {
        Updater { database: self, batch: WriteBatch::default() }
    }

    pub fn store_summary(&self, summary: Summary) {
        let mut updater = self.start_updates();
        updater.put_value(Family::Metadata, SUMMARY_KEY, &codec::encode(&summary));
        updater.apply_batch();
        self.flush_memtables();
    }

    /// Returns what takes the place of the flush number in an ingested table's index groups. It differs
    /// from every flush number, and rises with every update.
    pub fn create_group_number(&self) -> u64 {
        1 << 63 | self.db.latest_sequence_number()
    }

    /// RocksDB 11.8 compares each family's memtables with the ID of another family's when it waits for
    /// an atomic flush. So it can return too early if an earlier flush of other families is running.
    pub fn flush_memtables(&self) {
        let handles: Vec<_> = Family::VARIANTS.iter().map(|&it| self.get_handle(it)).collect();
        loop {
            self.retry_update(|| self.db.flush_cfs_opt(&handles, &FlushOptions::default()));
            if !self.has_unflushed_memtables() {
                return;
            }
        }
    }

    /// Counts only the memtables that a flush has closed.
    fn has_unflushed_memtables(&self) -> bool {
        let get_count = |&family| self.get_property(family, properties::NUM_IMMUTABLE_MEM_TABLE);
        Family::VARIANTS.iter().map(get_count).any(|count| count > 0)
    }

    /// After a flush has found no space, RocksDB keeps its memtables and refuses updates. It tries to
    /// resume every 5 s, and reads continue meanwhile.
    fn retry_update(&self, update: impl Fn() -> Result<(), rocksdb::Error>) {
        let error_count = self.count_background_errors();
        self.initial_error_counts.lock().push(error_count);
        loop {
            match update() {
                Err(error) if is_out_of_space(&error) => self.wait_for_resumption(),
                Err(error) if is_write_stall(&error) => thread::sleep(STALL_RETRY_INTERVAL),
                result => break result.or_abort(self.get_directory()),
            }
        }
        let mut error_counts = self.initial_error_counts.lock();
        let index = error_counts.iter().position(|&count| count == error_count);
        error_counts.swap_remove(index.expect("this update has added its count"));
    }

    /// Fails during a write stall, and then writes nothing. A write that waits in RocksDB blocks its
    /// write queue, and the recovery from ENOSPC needs that queue for the flush that ends the stall.
    fn write_without_waiting(&self, batch: WriteBatch) -> Result<(), rocksdb::Error> {
        let mut options = WriteOptions::default();
        options.disable_wal(true);
        options.set_no_slowdown(true);
        self.db.write_opt(batch, &options)
    }

    /// It must not poll with flushes: each occupies RocksDB for 1 s, and it resumes only while idle.
    fn wait_for_resumption(&self) {
        self.blocked_thread_count.fetch_add(1, SeqCst);
        loop {
            thread::sleep(SPACE_RETRY_INTERVAL);
            let result = self.write_without_waiting(WriteBatch::default());
            if !result.as_ref().is_err_and(is_out_of_space) {
                break;
            }
        }
        self.blocked_thread_count.fetch_sub(1, SeqCst);
    }

    /// An update that waits for a compaction gets no error while that compaction fails and is repeated.
    /// RocksDB repeats it only after ENOSPC: any other error fails the update.
    pub fn is_waiting_for_space(&self) -> bool {
        let min_error_count = self.initial_error_counts.lock().iter().copied().min();
        self.blocked_thread_count.load(SeqCst) > 0
            || is_directory_sync_blocked()
            || min_error_count.is_some_and(|count| count < self.count_background_errors())
    }

    pub fn get_property(&self, family: Family, name: &PropName) -> u64 {
        let value = self.db.property_int_value_cf(self.get_handle(family), name);
        value.or_abort(self.get_directory()).expect("RocksDB has that property")
    }

    pub fn get_complete_flush_number(&self) -> u64 {
        self.complete_flush_number.load(SeqCst)
    }
}

impl Updater<'_> {
    pub fn put_value(&mut self, family: Family, key: &[u8], value: &[u8]) {
        self.batch.put_cf(self.database.get_handle(family), key, value);
        if self.batch.size_in_bytes() >= BATCH_BYTES {
            self.apply_batch();
        }
    }

    /// Never ends a batch, so consecutive deletions are atomic.
    pub fn delete_key(&mut self, family: Family, key: &[u8]) {
        self.batch.delete_cf(self.database.get_handle(family), key);
    }

    pub fn delete_range(&mut self, family: Family, start: &[u8], end: &[u8]) {
        self.batch.delete_range_cf(self.database.get_handle(family), start, end);
    }

    /// Must follow the last update.
    pub fn apply_batch(&mut self) {
        // A write consumes its batch, also if it fails.
        let write =
            || self.database.write_without_waiting(WriteBatch::from_data(self.batch.data()));
        self.database.retry_update(write);
        self.batch.clear();
        self.database.applied_batch_count.fetch_add(1, SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use rocksdb::BottommostLevelCompaction;
    use torpor_proto::KeyRange;
    use torpor_proto::placement::GcSafePoint;
    use torpor_proto::txn::{CommittedWrite, Mutation};

    use super::*;
    use crate::buffer::WriteBuffer;
    use crate::format::{Bounds, VERSION_SPACE};

    #[test]
    fn compaction_drops_the_garbage_on_both_sides_of_a_newly_written_file() {
        let directory = tempfile::tempdir().unwrap();
        let (database, _) = Database::open(directory.path(), MemoryBudget::new(64 << 20)).unwrap();
        let store_versions = |key: &'static str, flush_number, timestamps: [u64; 2]| {
            let mutations = vec![Mutation::Put { key: key.into(), value: "value".into() }];
            let create_write = |ts| {
                CommittedWrite::new(Timestamp(ts), Default::default(), mutations.clone()).into()
            };
            let mut batch = torpor_engine::WriteBatch::default();
            batch.writes.extend(timestamps.map(create_write));
            let buffer = WriteBuffer::new(flush_number);
            buffer.insert_batch(&mut batch);
            database.store_buffer(&buffer, buffer.extend_summary(Summary::default()));
        };
        for (flush_number, key) in (1..).zip(["a", "b", "c"]) {
            store_versions(key, flush_number, [1, 3]);
            let bounds = Bounds::from_range(VERSION_SPACE, &KeyRange::from_key(key.as_bytes()));
            let bounds = Some((&*bounds.start, &*bounds.end));
            database.compact_range(Family::Versions, bounds, BottommostLevelCompaction::Force);
        }
        store_versions("b", 4, [2, 4]);
        let point = GcSafePoint { history_ts: Timestamp(4), first_try_ms: 0 };
        database.filter_state.durable_point.raise_to(point);
        database.compact_family(Family::Versions);
        let files = database.db.live_files().unwrap();
        let version_files = files.iter().filter(|file| file.column_family_name == "default");
        assert_eq!(version_files.map(|file| file.num_entries).sum::<u64>(), 3);
    }

    #[test]
    fn stored_buffer_is_durable_although_a_flush_of_another_family_was_running() {
        let directory = tempfile::tempdir().unwrap();
        let (database, _) = Database::open(directory.path(), MemoryBudget::new(64 << 20)).unwrap();
        let mut options = FlushOptions::default();
        options.set_wait(false);
        for flush_number in 1..=20 {
            // The metadata is flushed more often, so its memtables have the higher IDs.
            if flush_number % 4 == 0 {
                let mut updater = database.start_updates();
                updater.put_value(Family::Deletions, b"key", &vec![1; 4 << 20]);
                updater.apply_batch();
                database.db.flush_cf_opt(database.get_handle(Family::Deletions), &options).unwrap();
            }
            let summary = Summary { flush_number, ..Summary::default() };
            database.store_buffer(&WriteBuffer::new(flush_number), summary);
            assert!(!database.has_unflushed_memtables(), "flush {flush_number} is not durable");
        }
    }

    #[test]
    fn removal_of_files_keeps_the_end_key() {
        let directory = tempfile::tempdir().unwrap();
        let (database, _) = Database::open(directory.path(), MemoryBudget::new(64 << 20)).unwrap();
        let mut updater = database.start_updates();
        updater.put_value(Family::Deletions, b"a", &[]);
        updater.apply_batch();
        database.compact_family(Family::Deletions);
        for (end, expected) in [(&b"a"[..], Some(())), (b"a\0", None)] {
            database.delete_files_before(Family::Deletions, end);
            assert_eq!(database.read_value(Family::Deletions, b"a", |_| ()), expected);
        }
    }

    #[test]
    fn removal_of_files_is_repeated_after_enospc_in_the_manifest() {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (directory, budget) = (directories[0].path(), MemoryBudget::new(64 << 20));
        let mut options = build_database_options(budget)
            .get_options_from_string("max_manifest_file_size=8192;max_manifest_space_amp_pct=0")
            .unwrap();
        options.create_if_missing(true);
        options.create_missing_column_families(true);
        let db = DB::open_cf(&options, directory, Family::VARIANTS.iter().map(<&str>::from));
        let (template, _) = Database::open(directories[1].path(), budget).unwrap();
        let database = Database { db: db.unwrap(), ..template };
        let store_key = |key: &[u8]| {
            let mut updater = database.start_updates();
            updater.put_value(Family::Deletions, key, &[]);
            updater.apply_batch();
            database.flush_memtables();
        };
        store_key(b"a");
        database.compact_family(Family::Deletions);
        // This key takes the MANIFEST over its limit, so the removal creates a new one.
        store_key(&[b'z'; 16 << 10]);
        let initial_bytes = database.get_table_bytes(Family::Deletions);
        let parse_number = |name: &str| name.trim_matches(|it: char| !it.is_numeric()).parse().ok();
        let entries = std::fs::read_dir(directory).unwrap().flatten();
        let numbers = entries.filter_map(|entry| parse_number(entry.file_name().to_str()?));
        let max_number: u64 = numbers.max().unwrap();
        for number in max_number + 1..=max_number + 3 {
            let path = directory.join(format!("MANIFEST-{number:06}"));
            std::os::unix::fs::symlink("/dev/full", path).unwrap();
        }
        database.delete_files_before(Family::Deletions, b"b");
        let remaining_bytes = database.get_table_bytes(Family::Deletions);
        assert!(remaining_bytes < initial_bytes);
        store_key(b"b");
        assert!(database.get_table_bytes(Family::Deletions) > remaining_bytes);
    }
}
