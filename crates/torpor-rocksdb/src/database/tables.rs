//! The table files: their sizes, their removal and their compaction.

use std::path::Path;

use rocksdb::{
    BottommostLevelCompaction, CompactOptions, IngestExternalFileOptions, LiveFile, Range,
    properties,
};
use strum::VariantArray;
use torpor_files::is_space_error;

use super::{Database, Family};
use crate::error::{OrAbort, is_out_of_space};
use crate::table_link::TableLink;

/// RocksDB's default.
const LEVEL_COUNT: usize = 7;

impl Database {
    pub fn list_files(&self, family: Family) -> Vec<LiveFile> {
        let mut files = self.db.live_files().or_abort(self.get_directory());
        files.retain(|file| file.column_family_name == <&str>::from(family));
        files
    }

    /// Returns the table bytes of `[start, end)` in all levels, from the files' indexes.
    pub fn estimate_range_bytes(&self, family: Family, start: &[u8], end: &[u8]) -> u64 {
        self.db.get_approximate_sizes_cf(self.get_handle(family), &[Range::new(start, end)])[0]
    }

    /// Moves the table file at `path` into the deepest level in which it overlaps nothing, durably.
    /// Returns `false` if the disk is full. No later start then finds the table.
    pub fn ingest_versions(&self, path: &Path) -> bool {
        let link = match TableLink::create(self.get_directory(), path) {
            Err(error) if is_space_error(&error) => return false,
            result => result.or_abort(self.get_directory()),
        };
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(link.is_hard_link);
        // RocksDB's own flush of overlapping tombstones can return before it has ended.
        options.set_allow_blocking_flush(false);
        let result = loop {
            if self.has_unflushed_updates(Family::Versions) {
                self.flush_memtables();
            }
            match self.db.ingest_external_file_opts(&options, vec![&link.path]) {
                // A range deletion has added a tombstone meanwhile.
                Err(error) if error.as_ref().ends_with("External file requires flush") => {}
                result => break result,
            }
        };
        if result.as_ref().is_err_and(is_out_of_space) {
            // The MANIFEST may name the table, until RocksDB resumes with a new one.
            self.wait_for_resumption();
            return false;
        }
        result.or_abort(self.get_directory());
        true
    }

    pub fn has_unflushed_updates(&self, family: Family) -> bool {
        self.get_property(family, properties::NUM_ENTRIES_ACTIVE_MEM_TABLE) > 0
            || self.has_unflushed_memtables()
    }

    pub fn get_table_bytes(&self, family: Family) -> u64 {
        self.get_property(family, properties::LIVE_SST_FILES_SIZE)
    }

    pub fn sum_table_bytes(&self) -> u64 {
        Family::VARIANTS.iter().map(|&family| self.get_table_bytes(family)).sum()
    }

    /// Counts the files of the versions.
    pub fn count_files_by_level(&self) -> [u64; LEVEL_COUNT] {
        std::array::from_fn(|level| {
            self.get_property(Family::Versions, &properties::num_files_at_level(level))
        })
    }

    pub fn has_unfinished_compactions(&self) -> bool {
        self.get_property(Family::Versions, properties::NUM_RUNNING_COMPACTIONS) > 0
            || Family::VARIANTS
                .iter()
                .any(|&it| self.get_property(it, properties::COMPACTION_PENDING) > 0)
    }

    /// Rises with each failed flush or compaction.
    pub fn count_background_errors(&self) -> u64 {
        self.get_property(Family::Versions, properties::BACKGROUND_ERRORS)
    }

    /// Removes the files, outside level 0, that hold only keys below `end`. This can reveal older
    /// values of such keys.
    pub fn delete_files_before(&self, family: Family, end: &[u8]) {
        // RocksDB includes its limit, and no byte string directly precedes `end`.
        let last_keys = self.list_files(family).into_iter().filter_map(|file| file.end_key);
        let Some(last_key) = last_keys.filter(|key| key[..] < *end).max() else { return };
        self.retry_update(|| {
            self.db.delete_file_in_range_cf(self.get_handle(family), &[][..], &last_key[..])
        });
    }

    /// Rewrites the whole family through its filter. RocksDB reports an error at the next write.
    pub fn compact_family(&self, family: Family) {
        // By default RocksDB skips the last level's new files, which a concurrent compaction may have
        // filtered by an older point. Version 11.8 also skips the old files that follow them.
        self.compact_range(family, None, BottommostLevelCompaction::Force);
    }

    /// Compacts the files that overlap `bounds`, which include their end, down to the last level.
    pub fn compact_range(
        &self,
        family: Family,
        bounds: Option<(&[u8], &[u8])>,
        last_level: BottommostLevelCompaction,
    ) {
        let mut options = CompactOptions::default();
        options.set_bottommost_level_compaction(last_level);
        let (start, end) = bounds.unzip();
        self.db.compact_range_cf_opt(self.get_handle(family), start, end, &options);
    }

    /// Returns the free space that a compaction of versions can need before it releases any.
    pub fn estimate_compaction_bytes(&self) -> u64 {
        let (mut first_level_bytes, mut other_bytes) = (0, 0);
        for file in self.list_files(Family::Versions) {
            *(if file.level == 0 { &mut first_level_bytes } else { &mut other_bytes }) +=
                file.size as u64;
        }
        (first_level_bytes + other_bytes.min(self.budget.base_level_bytes))
            .max(other_bytes.min(self.budget.get_max_compaction_bytes()))
    }

    /// Ends the compactions in progress, and starts no more. No update may follow.
    pub fn cancel_compactions(&self) {
        self.db.cancel_all_background_work(false);
    }
}

#[cfg(test)]
mod tests {
    use torpor_engine::Engine;
    use torpor_proto::Timestamp;

    use super::*;
    use crate::RocksEngine;
    use crate::format::encode_version_key;

    #[test]
    fn tombstones_without_samples_are_released_after_a_restart() {
        let directory = tempfile::tempdir().unwrap();
        let engine = RocksEngine::open(directory.path(), 64 << 20).unwrap();
        engine.storage.update_between_flushes(|updater| {
            for commit_ts in (1..1000).map(Timestamp) {
                updater.delete_key(Family::Versions, &encode_version_key(b"key", commit_ts));
            }
        });
        engine.flush();
        drop(engine);
        let engine = RocksEngine::open(directory.path(), 64 << 20).unwrap();
        assert_eq!(engine.storage.database.list_files(Family::Versions).len(), 1);
        engine.collect_garbage();
        assert_eq!(engine.storage.database.get_table_bytes(Family::Versions), 0);
    }
}
