//! Garbage collection beyond what ordinary compactions do: expired index files, deletions, and data
//! that no later write would push through a compaction.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use rocksdb::BottommostLevelCompaction;
use torpor_proto::placement::GcSafePoint;

use crate::database::{Family, Summary};
use crate::deletions::DeletionRemover;
use crate::garbage::{GarbageCompactor, request_full_survey, resolve_probes};
use crate::pack::{get_bucket, get_first_live_bucket};
use crate::range_safe_points::VersionPoints;
use crate::storage::Storage;

/// A compaction that fails takes the disk's last byte for a moment, so it is not repeated at once.
const COMPACTION_RETRY_DELAY: Duration = Duration::from_secs(5);
const INDEX_FAMILIES: [Family; 2] = [Family::Changes, Family::RetryRecords];
/// The expired part of an index is compacted once it times this reaches the size of the index.
const EXPIRED_INDEX_FACTOR: u64 = 4;
const SURVEY_SHRINK_FACTOR: u64 = 4;
const MIN_REMOVED_LEDGER_BYTES: u64 = 8 << 10;

pub struct Collector {
    storage: Arc<Storage>,
    deletions: DeletionRemover,
    compactor: GarbageCompactor,
    /// The flush up to which no probe and no survey is pending.
    sampled_flush_number: Option<u64>,
    /// The highest size of the versions since the latest request for a survey.
    peak_bytes: u64,
    /// For each of `INDEX_FAMILIES`, the flush up to which it was compacted to nothing.
    emptied_flush_numbers: [Option<u64>; 2],
    /// The earlier buckets of the change index were compacted after the highest range safe point had passed them.
    first_unfiltered_bucket: u64,
    /// Set while the latest compaction has failed.
    retry_time: Option<Instant>,
}

/// Returns whether the step from `previous` to `current` is large enough for another pass.
pub fn is_pass_due(previous: GcSafePoint, current: GcSafePoint) -> bool {
    let has_advanced = |&family: &Family| {
        get_first_live_bucket(family, current) > get_first_live_bucket(family, previous)
    };
    INDEX_FAMILIES.iter().any(has_advanced)
}

fn is_fully_expired(family: Family, summary: Summary, point: GcSafePoint) -> bool {
    let max_time_ms = match family {
        Family::Changes => summary.max_commit_ts.physical_ms(),
        _ => summary.max_first_try_ms,
    };
    get_bucket(max_time_ms) < get_first_live_bucket(family, point)
}

impl Collector {
    pub fn new(storage: Arc<Storage>) -> Self {
        Self {
            storage,
            deletions: DeletionRemover::default(),
            compactor: GarbageCompactor::default(),
            sampled_flush_number: None,
            peak_bytes: 0,
            emptied_flush_numbers: [Some(0); 2],
            first_unfiltered_bucket: 0,
            retry_time: None,
        }
    }

    /// Does no I/O once all data has been collected.
    pub fn run_pass(&mut self) {
        let (storage, start) = (self.storage.clone(), Instant::now());
        storage.flush_expired_deletions();
        storage.flush_removals();
        storage.compact_log_pages();
        let mut state = storage.pause_flushes();
        if state.is_closing {
            return;
        }
        if std::mem::take(&mut state.has_ingested_indexes) {
            self.emptied_flush_numbers = [None; 2];
        }
        let summary = storage.open_view().layers.summary;
        let has_indexes = self.deletions.has_postponed_deletions()
            || self.emptied_flush_numbers != [Some(summary.flush_number); 2];
        if has_indexes {
            storage.store_marker(&state);
        }
        let filter_state = &storage.database.filter_state;
        let (point, points) =
            (filter_state.durable_point.get_point(), filter_state.get_version_points());
        for family in INDEX_FAMILIES.into_iter().filter(|_| has_indexes) {
            let end = get_first_live_bucket(family, point).to_be_bytes();
            storage.database.delete_files_before(family, &end);
        }
        drop(state);

        self.survey_after_shrinking();
        if self.sampled_flush_number < Some(summary.flush_number) {
            resolve_probes(&storage, summary.flush_number);
            if self.compactor.run_surveys(&storage, start) {
                self.sampled_flush_number = Some(summary.flush_number);
            }
        }
        if has_indexes {
            // Tombstones take space until the compaction, which needs most of what is left.
            let tombstone_limit_bytes = match *storage.full_disk_bytes.lock() {
                Some(_) if self.retry_time.is_some() => 0,
                available_bytes => available_bytes.map_or(u64::MAX, |bytes| bytes / 4),
            };
            self.deletions.remove_expired(&storage, &points, tombstone_limit_bytes);
            self.empty_expired_indexes(summary, point);
        }
        if self.retry_time.is_none_or(|time| start >= time) {
            // The index of the deletions is first, since it frees space for the others.
            let is_successful = self.compact_deletion_index(&points).is_some()
                && self.compactor.compact_worst_files(&storage, &points, start)
                && self.compact_change_index(point, &points).is_some()
                && self.compact_ledger().is_some();
            self.retry_time = (!is_successful).then(|| Instant::now() + COMPACTION_RETRY_DELAY);
        }
        storage.is_collecting.store(self.retry_time.is_some(), Relaxed);
    }

    /// What the samples of much garbage have missed can be most of the rest. Reading the rest costs a
    /// fraction of the compactions that have left it.
    fn survey_after_shrinking(&mut self) {
        let database = &self.storage.database;
        let table_bytes = database.get_table_bytes(Family::Versions);
        let flushed_bytes = database.peak_version_bytes.swap(0, Relaxed);
        self.peak_bytes = self.peak_bytes.max(table_bytes).max(flushed_bytes);
        if table_bytes < self.peak_bytes / SURVEY_SHRINK_FACTOR {
            self.storage.update_between_flushes(request_full_survey);
            (self.peak_bytes, self.sampled_flush_number) = (table_bytes, None);
        }
    }

    fn empty_expired_indexes(&mut self, summary: Summary, point: GcSafePoint) {
        for (family, flush_number) in
            INDEX_FAMILIES.into_iter().zip(&mut self.emptied_flush_numbers)
        {
            if *flush_number != Some(summary.flush_number)
                && is_fully_expired(family, summary, point)
            {
                self.storage.request_space();
                self.storage.database.compact_family(family);
                *flush_number = Some(summary.flush_number);
            }
        }
    }

    /// Compacts `[start, end)` of an index, unless `expired_bytes` are too few. Returns whether it did, or
    /// `None` after a failure.
    fn compact_index(
        &self,
        family: Family,
        start: u64,
        end: u64,
        expired_bytes: u64,
    ) -> Option<bool> {
        let is_due =
            expired_bytes * EXPIRED_INDEX_FACTOR > self.storage.database.get_table_bytes(family);
        if is_due {
            let [start, end] = [start, end].map(u64::to_be_bytes);
            self.storage.compact_range(family, &start, &end, BottommostLevelCompaction::Force)?;
        }
        Some(is_due)
    }

    fn compact_deletion_index(&mut self, points: &VersionPoints) -> Option<()> {
        let end = points.max_ts.next().0;
        if self.compact_index(Family::Deletions, 0, end, self.deletions.removed_index_bytes)? {
            self.deletions.removed_index_bytes = 0;
        }
        Some(())
    }

    fn compact_ledger(&self) -> Option<()> {
        let removed_bytes = self.storage.garbage.removed_bytes.load(Relaxed);
        if removed_bytes >= MIN_REMOVED_LEDGER_BYTES
            && self.compact_index(Family::Metadata, 0, u64::MAX, removed_bytes)?
        {
            self.storage.garbage.removed_bytes.fetch_sub(removed_bytes, Relaxed);
        }
        Some(())
    }

    /// Drops the packs that only the range safe points have passed. The GC safe point drops whole files.
    fn compact_change_index(&mut self, point: GcSafePoint, points: &VersionPoints) -> Option<()> {
        let start = self.first_unfiltered_bucket.max(get_first_live_bucket(Family::Changes, point));
        let end = get_bucket(points.max_ts.physical_ms());
        if start < end {
            let keys = [start, end].map(u64::to_be_bytes);
            let database = &self.storage.database;
            let expired_bytes = database.estimate_range_bytes(Family::Changes, &keys[0], &keys[1]);
            if self.compact_index(Family::Changes, start, end, expired_bytes)? {
                self.first_unfiltered_bucket = end;
            }
        }
        Some(())
    }
}
