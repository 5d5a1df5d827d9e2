//! Removes single versions and retry records from the database.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::SeqCst;

use itertools::Itertools;
use torpor_engine::StaleItems;

use crate::database::{Family, Updater};
use crate::format::{
    Bounds, EngineKey, encode_retry_key, encode_version_key, get_row_end, get_row_prefix,
    is_deletion, replace_flush_number,
};
use crate::garbage::Sampler;
use crate::pack::{get_first_live_bucket, remove_entries};
use crate::storage::Storage;

/// Returns the bounds of the whole rows from the first of `keys` through the last.
fn find_row_bounds(keys: &BTreeSet<EngineKey>) -> Option<Bounds> {
    let (first_row, last_row) = (get_row_prefix(keys.first()?), get_row_prefix(keys.last()?));
    Some(Bounds { start: first_row.into(), end: get_row_end(last_row) })
}

impl Storage {
    /// Is [`Engine::remove_items`](torpor_engine::Engine::remove_items).
    pub fn remove_items(&self, items: &StaleItems, needs_flush: bool) -> bool {
        let version_keys = items.versions.iter().map(|(key, ts)| encode_version_key(key, *ts));
        let version_keys = BTreeSet::from_iter(version_keys);
        let retry_keys = BTreeSet::from_iter(items.retry_keys.iter().map(encode_retry_key));
        let (_deletion_guard, database) = (self.deletion_lock.lock(), &self.database);
        let mut updater = database.start_updates();
        let bounds = find_row_bounds(&version_keys);
        if let Some(bounds) = &bounds {
            self.remove_index_entries(&mut updater, Family::Changes, bounds, &version_keys);
        }
        if let Some((first, last)) = retry_keys.first().zip(retry_keys.last()) {
            let bounds = Bounds { start: first.clone(), end: [&last[..], &[0]].concat().into() };
            self.remove_index_entries(&mut updater, Family::RetryRecords, &bounds, &retry_keys);
        }
        self.rewrite_uncovered_puts(&mut updater, &version_keys);
        // The versions go last and together, so that a crash leaves no change index entry without its
        // version, and no put without its deletion.
        let (sampler, mut samples) = (Sampler::for_versions(database), Vec::new());
        for key in &version_keys {
            let value_bytes = database.read_value(Family::Versions, key, <[u8]>::len);
            // The tombstone repeats the key.
            let byte_count = 2 * key.len() + value_bytes.unwrap_or(0);
            samples.extend(sampler.select_version(key, byte_count, None));
            updater.delete_key(Family::Versions, key);
        }

        let state = self.pause_flushes();
        if state.is_closing {
            return false;
        }
        // A read below the points would otherwise miss the removed rows after a restart.
        self.store_raised_points(&state);
        // The removal of a deletion can uncover a put.
        bounds.inspect(|bounds| database.deleted_spans.remove_range(bounds));
        self.garbage.add_samples(&mut updater, samples);
        self.apply_removal(updater, items.versions.iter().map(|(key, _)| key.clone()));
        if needs_flush {
            database.flush_memtables();
        }
        self.has_unflushed_removals.store(!needs_flush, SeqCst);
        true
    }

    /// Is [`Engine::flush_removals`](torpor_engine::Engine::flush_removals).
    pub fn flush_removals(&self) {
        if self.has_unflushed_removals.load(SeqCst) {
            let state = self.pause_flushes();
            if !state.is_closing {
                self.database.flush_memtables();
                self.has_unflushed_removals.store(false, SeqCst);
            }
        }
    }

    /// A compaction that lacks the tombstone of a removed version would still drop the older ones that were flushed
    /// no later. So the put that becomes the newest version of its row gets the number of the next flush.
    fn rewrite_uncovered_puts(&self, updater: &mut Updater, removed_keys: &BTreeSet<EngineKey>) {
        let Some(bounds) = find_row_bounds(removed_keys) else { return };
        let flush_number = self.open_view().layers.summary.flush_number + 1;
        let mut cursor =
            self.database.open_bulk_cursor(Family::Versions, &bounds.start, &bounds.end);
        for row_prefix in removed_keys.iter().map(|key| get_row_prefix(key)).dedup() {
            cursor.iterator.seek(row_prefix);
            let mut is_uncovered = false;
            while cursor.get_entry().is_some_and(|(key, _)| {
                get_row_prefix(key) == row_prefix && removed_keys.contains(key)
            }) {
                is_uncovered = true;
                cursor.iterator.next();
            }
            if let Some((key, version)) = cursor.get_entry()
                && is_uncovered
                && get_row_prefix(key) == row_prefix
                && !is_deletion(version)
            {
                updater.put_value(
                    Family::Versions,
                    key,
                    &replace_flush_number(version, flush_number),
                );
            }
        }
    }

    fn remove_index_entries(
        &self,
        updater: &mut Updater,
        family: Family,
        bounds: &Bounds,
        keys: &BTreeSet<EngineKey>,
    ) {
        let point = self.database.filter_state.durable_point.get_point();
        let bucket = get_first_live_bucket(family, point);
        remove_entries(&self.database, updater, family, bucket, bounds, |key| keys.contains(key));
    }
}

#[cfg(test)]
mod tests {
    use torpor_engine::{Engine, WriteBatch};
    use torpor_proto::Timestamp;
    use torpor_proto::txn::{CommittedWrite, Mutation};

    use super::*;
    use crate::RocksEngine;
    use crate::format::get_flush_number;

    #[test]
    fn uncovered_put_counts_as_flushed_after_the_removed_version() {
        let directory = tempfile::tempdir().unwrap();
        let engine = RocksEngine::open(directory.path(), 64 << 20).unwrap();
        for (key, commit_ts) in [("a", 1), ("a", 2), ("b", 1), ("b", 2), ("b", 3)] {
            let mutations = vec![Mutation::Put { key: key.into(), value: key.into() }];
            let write = CommittedWrite::new(Timestamp(commit_ts), Default::default(), mutations);
            engine.write(WriteBatch { writes: vec![write.into()], ..WriteBatch::default() });
            engine.flush();
        }
        let find_flush_number = |key: &[u8], commit_ts| {
            let key = encode_version_key(key, Timestamp(commit_ts));
            engine.storage.database.read_value(Family::Versions, &key, get_flush_number).flatten()
        };
        let (removed_number, covered_number) =
            (find_flush_number(b"a", 2), find_flush_number(b"b", 1));
        let expected = engine.get(b"a", Timestamp(1));
        let versions = ["a", "b"].map(|key| (key.into(), Timestamp(2))).into();
        assert!(engine.remove_items(&StaleItems { versions, retry_keys: Vec::new() }));
        assert!(find_flush_number(b"a", 1) > removed_number);
        assert_eq!(engine.get(b"a", Timestamp::MAX), expected);
        assert_eq!(find_flush_number(b"b", 1), covered_number);
    }
}
