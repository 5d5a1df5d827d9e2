//! Garbage collection beyond what ordinary compactions do: expired index files, deletions, and data
//! that no later write would push through a compaction.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use torpor_proto::placement::CollectionPoint;
use torpor_proto::{KeyRange, Timestamp};

use crate::buffer::WriteBuffer;
use crate::database::{Family, Summary, Updater};
use crate::error::OrAbort;
use crate::format::{Bounds, VERSION_SPACE, decode_user_key, get_deleted_version_key};
use crate::garbage::Garbage;
use crate::pack::{get_bucket, get_first_live_bucket};
use crate::storage::Storage;

/// Flushes wait for at most this many deletions.
const DELETIONS_PER_BATCH: usize = 1000;
/// All versions are compacted when one in this many can be garbage.
const GARBAGE_DIVISOR: u64 = 3;
/// A compaction that fails takes the disk's last byte for a moment, so it is not repeated at once.
const COMPACTION_RETRY_DELAY: Duration = Duration::from_secs(5);
const INDEX_FAMILIES: [Family; 2] = [Family::Changes, Family::RetryRecords];

pub struct Collector {
    storage: Arc<Storage>,
    /// Versions that the point has not passed yet, as in `FlushState`.
    future_garbage: Vec<(Timestamp, Garbage)>,
    /// Versions that the highest span point has passed, and the collection point has not. Their keys
    /// are unknown, so they count as garbage at both moments.
    held_garbage: Vec<(Timestamp, Garbage)>,
    garbage: Garbage,
    /// The latest pass left a deletion below the point, because a buffer held its row or space was short.
    has_postponed_deletions: bool,
    /// For each of `INDEX_FAMILIES`, the flush up to which it was compacted to nothing.
    emptied_flush_numbers: [u64; 2],
    /// Set while the latest compaction of `garbage` has failed.
    retry_time: Option<Instant>,
}

/// Returns whether the step from `previous` to `current` is large enough for another pass.
pub fn is_pass_due(previous: CollectionPoint, current: CollectionPoint) -> bool {
    let has_advanced = |&family: &Family| {
        get_first_live_bucket(family, current) > get_first_live_bucket(family, previous)
    };
    INDEX_FAMILIES.iter().any(has_advanced)
}

fn is_fully_expired(family: Family, summary: Summary, point: CollectionPoint) -> bool {
    let max_time_ms = match family {
        Family::Changes => summary.max_commit_ts.physical_ms(),
        _ => summary.max_first_try_ms,
    };
    get_bucket(max_time_ms) < get_first_live_bucket(family, point)
}

impl Collector {
    pub fn new(storage: Arc<Storage>) -> Self {
        // Of the garbage from before a restart, only that of deleted ranges is counted. Unless the disk
        // is full, the rest waits for an ordinary compaction, or for RocksDB's periodic one.
        let unknown = Garbage::new(0, Bounds::from_range(VERSION_SPACE, &KeyRange::default()));
        let max_commit_ts = storage.open_view().layers.summary.max_commit_ts;
        let version_count = storage.database.deleted_version_count.load(Relaxed);
        Self {
            storage,
            future_garbage: vec![(max_commit_ts, unknown.clone())],
            held_garbage: Vec::new(),
            garbage: Garbage { version_count, ..unknown },
            has_postponed_deletions: false,
            emptied_flush_numbers: [0; 2],
            retry_time: None,
        }
    }

    /// Does no I/O once all data has been collected.
    pub fn run_pass(&mut self) {
        let storage = self.storage.clone();
        storage.flush_expired_deletions();
        storage.compact_log_pages();
        let mut state = storage.pause_flushes();
        let summary = storage.open_view().layers.summary;
        self.future_garbage.append(&mut state.future_garbage);
        let deleted_version_count = storage.database.deleted_version_count.load(Relaxed);
        let is_idle = self.future_garbage.is_empty()
            && self.held_garbage.is_empty()
            && !self.has_postponed_deletions
            && !self.is_compaction_due()
            && self.emptied_flush_numbers == [summary.flush_number; 2];
        if state.is_closing || is_idle {
            return;
        }
        storage.store_marker(&state);
        let point = storage.database.filter_state.durable_point.get_point();
        for family in INDEX_FAMILIES {
            let end = get_first_live_bucket(family, point).to_be_bytes();
            storage.database.delete_files_before(family, &end);
        }
        drop(state);

        self.has_postponed_deletions = false;
        // Tombstones take space until the compaction, which needs most of what is left.
        let mut remaining_bytes = match *storage.full_disk_bytes.lock() {
            Some(_) if self.retry_time.is_some() => 0,
            available_bytes => available_bytes.map_or(u64::MAX, |bytes| bytes / 4),
        };
        let mut position = Some(Vec::new());
        while let Some(start) = position.take_if(|_| remaining_bytes > 0) {
            position = self.remove_deletions(&start, point.history_ts, &mut remaining_bytes);
        }
        self.has_postponed_deletions |= position.is_some();
        for (index, family) in INDEX_FAMILIES.into_iter().enumerate() {
            if self.emptied_flush_numbers[index] < summary.flush_number
                && is_fully_expired(family, summary, point)
            {
                self.request_space();
                storage.database.compact_family(family);
                self.emptied_flush_numbers[index] = summary.flush_number;
            }
        }
        self.compact_garbage(point.history_ts, deleted_version_count);
        storage.is_collecting.store(self.retry_time.is_some(), Relaxed);
    }

    fn request_space(&self) {
        if !self.storage.is_collecting.swap(true, Relaxed) {
            self.storage.wait_for_reserve();
        }
    }

    /// The count says nothing about sizes, so on a full disk any garbage is worth a compaction.
    fn is_compaction_due(&self) -> bool {
        let database = &self.storage.database;
        // The output is smaller than the input, and a compaction that finds no space only fails.
        let can_compact = |bytes| bytes > database.estimate_compaction_bytes() / 4;
        self.retry_time.is_some()
            || self.garbage.version_count > database.estimate_version_count() / GARBAGE_DIVISOR
            || (self.garbage.bounds.is_some()
                && self.storage.full_disk_bytes.lock().is_some_and(can_compact))
    }

    /// The known garbage includes `deleted_version_count` versions of deleted ranges.
    fn compact_garbage(&mut self, history_ts: Timestamp, deleted_version_count: u64) {
        let database = &self.storage.database;
        let span_ts = history_ts.max(database.filter_state.durable_span_points.get_max_ts());
        for (timestamp, garbage) in self.future_garbage.extract_if(.., |it| it.0 <= span_ts) {
            if timestamp > history_ts {
                self.garbage.add(garbage.clone());
            }
            self.held_garbage.push((timestamp, garbage));
        }
        for (_, garbage) in self.held_garbage.extract_if(.., |it| it.0 <= history_ts) {
            self.garbage.add(garbage);
        }
        let dropped_count = &database.filter_state.dropped_count;
        self.garbage.version_count =
            self.garbage.version_count.saturating_sub(dropped_count.swap(0, Relaxed));
        if self.is_compaction_due()
            && self.retry_time.is_none_or(|time| Instant::now() >= time)
            && let Some(bounds) = &self.garbage.bounds
        {
            self.request_space();
            // The compaction's own flush of the removals can return before it has ended.
            let state = self.storage.pause_flushes();
            if state.is_closing {
                return;
            }
            database.flush_memtables();
            drop(state);
            let error_count = database.count_background_errors();
            // This one frees space for the next.
            database.compact_family(Family::Deletions);
            database.compact_versions(bounds);
            if span_ts > history_ts {
                database.compact_family(Family::Changes);
            }
            if database.count_background_errors() > error_count {
                self.retry_time = Some(Instant::now() + COMPACTION_RETRY_DELAY);
                return;
            }
            (self.garbage, self.retry_time) = (Garbage::default(), None);
            dropped_count.store(0, Relaxed);
            database.deleted_version_count.fetch_sub(deleted_version_count, Relaxed);
        }
    }

    /// Removes a batch of the deletions at or below `history_ts`, and returns the next position.
    /// It subtracts the size of their tombstones from `remaining_bytes`, and ends when that is 0.
    fn remove_deletions(
        &mut self,
        start: &[u8],
        history_ts: Timestamp,
        remaining_bytes: &mut u64,
    ) -> Option<Vec<u8>> {
        // A flush in between could write a deletion again, together with an older version. This
        // batch would then remove only the deletion.
        let state = self.storage.pause_flushes();
        if state.is_closing {
            return None;
        }
        let database = &self.storage.database;
        let end = history_ts.next().0.to_be_bytes();
        let mut cursor = database.open_cursor(Family::Deletions, start, &end);
        cursor.iterator.seek_to_first();
        let mut buffers = self.storage.open_view().layers.buffers.clone();
        buffers.extend(state.retired_buffers.iter().filter_map(Weak::upgrade));
        let mut updater = database.start_updates();
        let mut removed_keys = Vec::new();
        for _ in 0..DELETIONS_PER_BATCH {
            let Some((key, _)) = cursor.get_entry().filter(|_| *remaining_bytes > 0) else { break };
            self.request_space();
            let bounds = Bounds::from_version(get_deleted_version_key(key));
            match self.remove_history(&bounds, &buffers, &mut updater) {
                Some(version_count) => {
                    updater.delete_key(Family::Deletions, key);
                    let tombstone_bytes = (version_count + 1) * key.len() as u64;
                    *remaining_bytes = remaining_bytes.saturating_sub(tombstone_bytes);
                    removed_keys.push(decode_user_key(&bounds.start).or_abort(cursor.directory));
                    self.garbage.add(Garbage::new(version_count, bounds));
                }
                None => self.has_postponed_deletions = true,
            }
            cursor.iterator.next();
        }
        self.storage.apply_removal(updater, removed_keys);
        cursor.get_entry().map(|(key, _)| key.to_vec())
    }

    /// Removes the deletion at the start of `bounds` together with its row's older versions, and
    /// returns their number. Returns `None` if that must wait, because a read can still find one of
    /// them in `buffers`.
    fn remove_history(
        &self,
        bounds: &Bounds,
        buffers: &[Arc<WriteBuffer>],
        updater: &mut Updater,
    ) -> Option<u64> {
        if buffers.iter().any(|buffer| buffer.find_first_key(bounds).is_some()) {
            return None;
        }
        let mut cursor =
            self.storage.database.open_cursor(Family::Versions, &bounds.start, &bounds.end);
        cursor.iterator.seek_to_first();
        if cursor.get_entry().is_none_or(|(key, _)| *key != *bounds.start) {
            // A filter or a range deletion has already removed it.
            return Some(0);
        }
        let mut version_count = 0;
        while let Some((key, _)) = cursor.get_entry() {
            updater.delete_key(Family::Versions, key);
            version_count += 1;
            cursor.iterator.next();
        }
        Some(version_count)
    }
}
