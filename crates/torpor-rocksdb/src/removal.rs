//! Removes single versions and retry records from the database.

use std::collections::BTreeSet;

use torpor_engine::StaleItems;

use crate::database::{Family, Updater};
use crate::format::{
    Bounds, EngineKey, encode_retry_key, encode_version_key, get_row_end, get_row_prefix,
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
    pub fn remove_items(&self, items: &StaleItems) -> bool {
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
        database.flush_memtables();
        true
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
