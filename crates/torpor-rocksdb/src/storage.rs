//! The layers of the engine, and the operations that move or remove data across them.

use std::collections::HashSet;
use std::path::Path;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{iter, thread};

use parking_lot::{Mutex, MutexGuard, RwLock};
use rocksdb::BottommostLevelCompaction;
use torpor_engine::{VersionRef, WriteBatch};
use torpor_proto::range_safe_points::RangeSafePoints;
use torpor_proto::{Key, KeyRange, Timestamp};

use crate::OpenError;
use crate::buffer::WriteBuffer;
use crate::database::{Database, Family, Summary, Updater};
use crate::error::OrAbort;
use crate::filter::AtomicGcSafePoint;
use crate::format::{Bounds, RETRY_SPACE, VERSION_SPACE, decode_user_key};
use crate::garbage::{GarbageLedger, Sampler, initialize_ledger};
use crate::import_budget::ImportBudget;
use crate::marker::{Marker, write_marker};
use crate::options::MemoryBudget;
use crate::pack::{get_first_live_bucket, remove_entries};
use crate::range_safe_points::SharedRangeSafePoints;
use crate::row_cache::{RowCache, WrittenRow};
use crate::scrubber::ScrubProgress;
use crate::view::View;

/// A write of this many keys, such as a batch of an import, evicts no row from the row cache.
const MIN_BULK_KEYS: usize = 128;

pub struct Storage {
    pub row_cache: RowCache,
    layers: RwLock<Arc<Layers>>,
    pub database: Database,
    pub import_budget: Mutex<ImportBudget>,
    /// The sum of every [`TableMemory`](crate::table_memory::TableMemory).
    pub table_index_bytes: Arc<AtomicUsize>,
    pub garbage: GarbageLedger,
    pub scrub_progress: Mutex<ScrubProgress>,
    pub gc_safe_point: AtomicGcSafePoint,
    pub range_safe_points: SharedRangeSafePoints,
    /// The available bytes of the disk, while that counts as full.
    pub full_disk_bytes: Mutex<Option<u64>>,
    /// The collector writes tombstones or compacts, or will repeat a compaction.
    pub is_collecting: AtomicBool,
    /// Keeps the GC safe points from rising in [`Self::store_marker`], and so for the collector,
    /// between the comparison and the insertion of [`Self::insert_unless_collected`].
    point_lock: RwLock<()>,
    flush_state: Mutex<FlushState>,
    /// Changes only while flushes are paused.
    pub has_unflushed_removals: AtomicBool,
    /// Serializes range deletions and removals, since two can rewrite the same pack.
    pub deletion_lock: Mutex<()>,
    /// The log pages whose deletion was flushed after the latest compaction of their family.
    pub deleted_page_count: AtomicU64,
}

pub struct Layers {
    /// The active buffer, and then the one that is being flushed, if any.
    pub buffers: Vec<Arc<WriteBuffer>>,
    /// Describes everything that is not in `buffers`.
    pub summary: Summary,
}

/// No flush runs while this is locked.
#[derive(Default)]
pub struct FlushState {
    /// The oldest deletion that has entered the index since the collector last took this.
    pub min_new_deletion_ts: Option<Timestamp>,
    /// Flushed buffers that an open view may still read.
    pub retired_buffers: Vec<Weak<WriteBuffer>>,
    /// An ingestion has added index entries since the collector last reset this.
    pub has_ingested_indexes: bool,
    pub is_closing: bool,
}

impl FlushState {
    pub fn record_deletion(&mut self, commit_ts: Timestamp) {
        self.min_new_deletion_ts =
            Some(commit_ts.min(self.min_new_deletion_ts.unwrap_or(commit_ts)));
    }
}

impl Storage {
    pub fn open(directory: &Path, budget: MemoryBudget) -> Result<Self, OpenError> {
        let (database, summary) = Database::open(directory, budget)?;
        initialize_ledger(&database, summary.flush_number == 0);
        let buffer = WriteBuffer::new(summary.flush_number + 1);
        let layers = Layers { buffers: vec![Arc::new(buffer)], summary };
        let gc_safe_point = AtomicGcSafePoint::default();
        gc_safe_point.raise_to(database.filter_state.durable_point.get_point());
        let range_safe_points = SharedRangeSafePoints::default();
        range_safe_points.raise_to(&database.filter_state.durable_range_safe_points.get_points());
        Ok(Self {
            row_cache: RowCache::new(budget.row_cache_bytes, summary.max_commit_ts),
            layers: RwLock::new(Arc::new(layers)),
            garbage: GarbageLedger::load(&database),
            import_budget: Mutex::default(),
            table_index_bytes: Arc::default(),
            scrub_progress: Mutex::default(),
            database,
            gc_safe_point,
            range_safe_points,
            full_disk_bytes: Mutex::default(),
            is_collecting: AtomicBool::new(false),
            has_unflushed_removals: AtomicBool::new(false),
            point_lock: RwLock::default(),
            flush_state: Mutex::default(),
            deletion_lock: Mutex::default(),
            deleted_page_count: AtomicU64::new(0),
        })
    }

    pub fn open_view(&self) -> View<'_> {
        let layers = self.layers.read().clone();
        let Self { database, gc_safe_point, range_safe_points, .. } = self;
        View { layers, database, gc_safe_point, range_safe_points, read: None }
    }

    pub fn get_active_bytes(&self) -> usize {
        self.layers.read().buffers[0].get_memory_bytes()
    }

    /// Returns the size of the active buffer while the previous one is being flushed, and otherwise 0.
    pub fn get_bytes_behind_flush(&self) -> usize {
        match &self.layers.read().buffers[..] {
            [active, _, ..] => active.get_memory_bytes(),
            _ => 0,
        }
    }

    pub fn insert_batch(&self, mut batch: WriteBatch) {
        // The lock is held throughout, so a flush takes all of the batch or none of it.
        let layers = self.layers.read();
        layers.buffers[0].insert_batch(&mut batch);
        // The collector removes no row of a buffer that is still referenced, so the row cache cannot
        // receive a version after its removal.
        let _referenced_layers = layers.clone();
        drop(layers);
        self.row_cache.record_writes(batch.list_writes().flat_map(|write| {
            let (commit_ts, is_bulk) =
                (write.get_commit_ts(), write.count_mutations() >= MIN_BULK_KEYS);
            write.list_mutations().map(move |mutation| {
                let (value, expiry) = (mutation.value(), mutation.get_expiry());
                let version = VersionRef { commit_ts, value, expiry };
                WrittenRow { key: mutation.key(), version, is_bulk }
            })
        }));
    }

    /// Is [`Engine::write_unless_collected`](torpor_engine::Engine::write_unless_collected) on any disk.
    pub fn insert_unless_collected(
        &self,
        batch: WriteBatch,
        history_ts: Timestamp,
        range_safe_points: &RangeSafePoints,
    ) -> bool {
        let _point_guard = self.point_lock.read();
        let is_current = self.gc_safe_point.get_point().history_ts <= history_ts
            && !batch.has_higher_range_safe_point(
                &self.range_safe_points.get_points(),
                history_ts,
                range_safe_points,
            );
        if is_current {
            self.insert_batch(batch);
        }
        is_current
    }

    /// Applies updates that remove versions of `keys`, and only then evicts those from the row cache.
    /// A concurrent read that has found a removed version got its permit before the eviction, which
    /// therefore voids the permit or evicts the row.
    pub fn apply_removal(&self, mut updater: Updater, keys: impl IntoIterator<Item = Key>) {
        updater.apply_batch();
        keys.into_iter().for_each(|key| self.row_cache.remove_row(&key));
    }

    /// Deletions are small, so they may never fill the buffer, and only flushed ones release space.
    pub fn flush_expired_deletions(&self) {
        let history_ts = self.gc_safe_point.get_point().history_ts;
        let min_deletion_ts = self.layers.read().buffers[0].get_min_deletion_ts();
        if min_deletion_ts <= history_ts.max(self.range_safe_points.get_max_ts()) {
            self.flush_buffer(0);
        }
    }

    /// The owner of a full disk polls [`SpaceUse::is_writing`](crate::SpaceUse), and then releases its reserve.
    pub fn wait_for_reserve(&self) {
        const RELEASE_DELAY: Duration = Duration::from_millis(50);
        if self.full_disk_bytes.lock().is_some() {
            thread::sleep(RELEASE_DELAY);
        }
    }

    /// Announces the collector's first write of a pass.
    pub fn request_space(&self) {
        if !self.is_collecting.swap(true, Relaxed) {
            self.wait_for_reserve();
        }
    }

    /// Applies the updates of `add_updates`, unless the engine is closing. Returns whether it did.
    pub fn update_between_flushes(&self, add_updates: impl FnOnce(&mut Updater)) -> bool {
        let state = self.pause_flushes();
        if !state.is_closing {
            let mut updater = self.database.start_updates();
            add_updates(&mut updater);
            updater.apply_batch();
        }
        !state.is_closing
    }

    /// Compacts `[start, end]` with all earlier tombstones. Returns the size of the files that were
    /// replaced meanwhile, or `None` after a failure or if the engine is closing.
    pub fn compact_range(
        &self,
        family: Family,
        start: &[u8],
        end: &[u8],
        last_level: BottommostLevelCompaction,
    ) -> Option<u64> {
        let database = &self.database;
        self.request_space();
        let state = self.pause_flushes();
        if state.is_closing {
            return None;
        }
        // The compaction's own flush of the tombstones can return before it has ended.
        if database.has_unflushed_updates(family) {
            database.flush_memtables();
        }
        drop(state);
        let (error_count, files) =
            (database.count_background_errors(), database.list_files(family));
        database.compact_range(family, Some((start, end)), last_level);
        let kept_names =
            HashSet::<_>::from_iter(database.list_files(family).into_iter().map(|it| it.name));
        let replaced_files = files.iter().filter(|file| !kept_names.contains(&file.name));
        let replaced_bytes = replaced_files.map(|file| file.size as u64).sum();
        database.filter_state.counters.collector_bytes.fetch_add(replaced_bytes, Relaxed);
        (database.count_background_errors() == error_count).then_some(replaced_bytes)
    }

    pub fn pause_flushes(&self) -> MutexGuard<'_, FlushState> {
        self.flush_state.lock()
    }

    /// Flushes the active buffer whenever it has `min_bytes`, until the deleted spans are complete.
    pub fn run_flusher(&self, min_bytes: usize) {
        loop {
            self.flush_buffer(min_bytes);
            let state = self.pause_flushes();
            if state.is_closing || !self.database.deleted_spans.run_step(&self.database) {
                return;
            }
            MutexGuard::unlock_fair(state);
        }
    }

    /// Waits for a flush in progress, and then flushes the active buffer if it has `min_bytes`.
    pub fn flush_buffer(&self, min_bytes: usize) {
        let mut state = self.pause_flushes();
        let (frozen, summary) = {
            let layers = self.layers.read();
            (layers.buffers[0].clone(), layers.summary)
        };
        if state.is_closing || frozen.get_memory_bytes() < min_bytes {
            return;
        }
        let active = Arc::new(frozen.create_successor());
        let buffers = vec![active.clone(), frozen.clone()];
        *self.layers.write() = Arc::new(Layers { buffers, summary });
        let summary = frozen.extend_summary(summary);
        self.wait_for_reserve();
        self.database.store_buffer(&frozen, summary);
        self.deleted_page_count.fetch_add(frozen.log_pages.count_deletions(), SeqCst);
        *self.layers.write() = Arc::new(Layers { buffers: vec![active], summary });
        self.store_marker(&state);
        state.record_deletion(frozen.get_min_deletion_ts());
        state.retired_buffers.retain(|buffer| buffer.strong_count() > 0);
        state.retired_buffers.push(Arc::downgrade(&frozen));
        // Freeing a buffer takes milliseconds, so this thread should be the one that does it. Short
        // reads have released their views by then, and long ones run on threads that may block.
        if Arc::strong_count(&frozen) > 1 {
            thread::sleep(Duration::from_millis(5));
        }
    }

    /// Makes the GC safe points durable, and then lets compactions use them.
    pub fn store_marker(&self, _: &MutexGuard<FlushState>) {
        let flush_number = self.database.get_complete_flush_number();
        let (gc_safe_point, range_safe_points) = {
            let _point_guard = self.point_lock.write();
            (self.gc_safe_point.get_point(), self.range_safe_points.get_points())
        };
        let directory = self.database.get_directory();
        let marker = Marker { flush_number, gc_safe_point, range_safe_points };
        write_marker(directory, &marker).or_abort(directory);
        self.database.filter_state.durable_range_safe_points.raise_to(&marker.range_safe_points);
        self.database.filter_state.durable_point.raise_to(gc_safe_point);
    }

    /// Is [`Self::store_marker`] if a point has risen since the last call of that.
    pub fn store_raised_points(&self, state: &MutexGuard<FlushState>) {
        let durable = &self.database.filter_state;
        if self.gc_safe_point.get_point() != durable.durable_point.get_point()
            || self.range_safe_points.get_points() != durable.durable_range_safe_points.get_points()
        {
            self.store_marker(state);
        }
    }

    /// Makes the summary cover the timestamps of `other`, durably.
    pub fn raise_summary(&self, other: Summary, _: &MutexGuard<FlushState>) {
        let layers = self.layers.read().clone();
        let summary = Summary {
            max_commit_ts: layers.summary.max_commit_ts.max(other.max_commit_ts),
            max_first_try_ms: layers.summary.max_first_try_ms.max(other.max_first_try_ms),
            ..layers.summary
        };
        if summary != layers.summary {
            self.database.store_summary(summary);
            *self.layers.write() = Arc::new(Layers { buffers: layers.buffers.clone(), summary });
        }
    }

    /// Costs a step for each version in `range`, and two seeks for each group of the indexes.
    pub fn delete_range(&self, range: &KeyRange) {
        let _deletion_guard = self.deletion_lock.lock();
        if self.open_view().has_buffered_data(range) {
            self.flush_buffer(0);
        }
        let mut updater = self.database.start_updates();
        let point = self.database.filter_state.durable_point.get_point();
        for (family, space) in
            [(Family::Changes, VERSION_SPACE), (Family::RetryRecords, RETRY_SPACE)]
        {
            let (bucket, bounds) =
                (get_first_live_bucket(family, point), Bounds::from_range(space, range));
            remove_entries(&self.database, &mut updater, family, bucket, &bounds, |_| true);
        }
        let bounds = Bounds::from_range(VERSION_SPACE, range);
        // The cursor still sees the versions after their removal.
        let mut cursor =
            self.database.open_bulk_cursor(Family::Versions, &bounds.start, &bounds.end);
        cursor.iterator.seek_to_first();
        if cursor.get_entry().is_none() {
            return updater.apply_batch();
        }
        // The versions go last, so that a crash leaves no change index entry without its version.
        updater.delete_range(Family::Versions, &bounds.start, &bounds.end);
        let (sampler, mut samples) = (Sampler::for_versions(&self.database), Vec::new());
        let take_key = || {
            let (key, version) = cursor.get_entry()?;
            samples.extend(sampler.select_version(key, key.len() + version.len(), None));
            let key = decode_user_key(key).or_abort(cursor.directory);
            cursor.iterator.next();
            Some(key)
        };
        self.apply_removal(updater, iter::from_fn(take_key));
        let mut updater = self.database.start_updates();
        self.garbage.add_samples(&mut updater, samples);
        updater.apply_batch();
    }
}

#[cfg(test)]
mod tests {
    use torpor_engine::{Engine, FlushBacklog};
    use torpor_proto::txn::{CommittedWrite, Mutation};

    use super::*;
    use crate::RocksEngine;

    const MIB: usize = 1 << 20;

    fn create_batch(index: u64) -> WriteBatch {
        let put = Mutation::Put { key: index.to_string().into(), value: vec![1; MIB].into() };
        let write = CommittedWrite::new(Timestamp(1 + index), Default::default(), vec![put]);
        WriteBatch { writes: vec![write.into()], ..WriteBatch::default() }
    }

    #[test]
    fn write_without_waiting_returns_and_starts_a_flush_when_the_buffer_is_exhausted() {
        let directory = tempfile::tempdir().unwrap();
        let engine = RocksEngine::open(directory.path(), 13 * MIB).unwrap();
        let paused_flushes = engine.storage.pause_flushes();
        (0..50).for_each(|index| engine.write_without_waiting(create_batch(index)));
        assert_eq!(engine.get_flush_backlog(), FlushBacklog::Exhausted);
        drop(paused_flushes);
        engine.wait_for_capacity();
        assert_eq!(engine.get_flush_backlog(), FlushBacklog::Small);
    }

    #[test]
    fn imports_behind_a_slow_flush_leave_room_for_writes() {
        for memory_mib in [13, 66, 200] {
            let directory = tempfile::tempdir().unwrap();
            let engine = RocksEngine::open(directory.path(), memory_mib * MIB).unwrap();
            let set_buffers = |buffers| {
                let mut layers = engine.storage.layers.write();
                *layers = Arc::new(Layers { buffers, summary: layers.summary });
            };
            let frozen = engine.storage.layers.read().buffers[0].clone();
            let active = Arc::new(frozen.create_successor());
            set_buffers(vec![active.clone(), frozen]);
            // Four threads pass the wait together, until it blocks.
            let backlog = thread::scope(|scope| {
                let _paused_flushes = engine.storage.pause_flushes();
                for round in 0.. {
                    let (sender, receiver) = std::sync::mpsc::channel();
                    let engine = &engine;
                    scope.spawn(move || {
                        engine.wait_for_capacity();
                        sender.send(())
                    });
                    if receiver.recv_timeout(Duration::from_millis(300)).is_err() {
                        break;
                    }
                    (0..4).for_each(|index| engine.write(create_batch(4 * round + index)));
                }
                engine.write(create_batch(1000));
                let backlog = engine.get_flush_backlog();
                set_buffers(vec![active]);
                backlog
            });
            let is_closed = matches!(backlog, FlushBacklog::Critical | FlushBacklog::Exhausted);
            assert!(!is_closed, "memory_mib {memory_mib}");
        }
    }
}
