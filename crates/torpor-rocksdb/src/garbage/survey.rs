//! Samples the garbage of a key range by reading it.

use torpor_proto::KeyRange;

use super::Sampler;
use crate::database::{Database, Family, Updater};
use crate::format::{
    Bounds, EngineKey, SURVEY_SPACE, VERSION_SPACE, get_commit_ts, get_row_prefix,
};
use crate::storage::Storage;

/// Is present once the samples, the probes and the pending surveys cover all data.
const LEDGER_KEY: &[u8] = b"ledger";
const STEP_BYTES: usize = 16 << 20;

/// Requests the survey of an engine that was written without a ledger. `is_new` says that it has no data.
pub fn initialize_ledger(database: &Database, is_new: bool) {
    if database.read_value(Family::Metadata, LEDGER_KEY, |_| ()).is_none() {
        let mut updater = database.start_updates();
        if !is_new {
            request_full_survey(&mut updater);
        }
        updater.put_value(Family::Metadata, LEDGER_KEY, &[]);
        updater.apply_batch();
    }
}

pub fn request_full_survey(updater: &mut Updater) {
    request_survey(updater, &Bounds::from_range(VERSION_SPACE, &KeyRange::default()));
}

/// A survey is stored under its end, and its value is its position.
fn request_survey(updater: &mut Updater, bounds: &Bounds) {
    updater.put_value(Family::Metadata, &encode_survey_key(bounds), &bounds.start);
}

fn encode_survey_key(bounds: &Bounds) -> Vec<u8> {
    [&[SURVEY_SPACE], &bounds.end[..]].concat()
}

/// Advances the first pending survey. Returns the table bytes that it has read, or `None` if no survey
/// is pending or the engine is closing.
pub fn run_survey_step(storage: &Storage) -> Option<u64> {
    let database = &storage.database;
    let bounds = {
        let mut cursor =
            database.open_cursor(Family::Metadata, &[SURVEY_SPACE], &[SURVEY_SPACE + 1]);
        cursor.iterator.seek_to_first();
        let (key, position) = cursor.get_entry()?;
        Bounds { start: position.into(), end: key[1..].into() }
    };
    let position = survey_versions(storage, &bounds, STEP_BYTES);
    let step_end = position.as_ref().unwrap_or(&bounds.end);
    let read_bytes = database.estimate_range_bytes(Family::Versions, &bounds.start, step_end);
    let is_stored = storage.update_between_flushes(|updater| match position {
        Some(start) => request_survey(updater, &Bounds { start, ..bounds }),
        None => updater.delete_key(Family::Metadata, &encode_survey_key(&bounds)),
    });
    is_stored.then_some(read_bytes)
}

/// Reads about `byte_limit` of the versions in `bounds`, and replaces their samples. Returns the start
/// of the next step, which is the last version of this one, or `None` at the end.
pub fn survey_versions(storage: &Storage, bounds: &Bounds, byte_limit: usize) -> Option<EngineKey> {
    let sampler = Sampler::for_versions(&storage.database);
    let mut cursor =
        storage.database.open_bulk_cursor(Family::Versions, &bounds.start, &bounds.end);
    cursor.iterator.seek_to_first();
    let (mut samples, mut previous_key, mut read_bytes) = (Vec::new(), EngineKey::new(), 0);
    while let Some((key, version)) = cursor.get_entry().filter(|_| read_bytes <= byte_limit) {
        let version_bytes = key.len() + version.len();
        if previous_key.starts_with(get_row_prefix(key)) {
            let replaced_ts = Some(get_commit_ts(&previous_key));
            samples.extend(sampler.select_version(key, version_bytes, replaced_ts));
        }
        // The first version does not count, so that each step advances.
        read_bytes += if previous_key.is_empty() { 0 } else { version_bytes };
        previous_key = key.into();
        cursor.iterator.next();
    }
    let position = cursor.get_entry().map(|_| previous_key);
    drop(cursor);
    let get_successor = |key: &EngineKey| [key, &[0][..]].concat();
    let end = position.as_ref().map_or_else(|| bounds.end.to_vec(), get_successor);
    let previous_samples =
        storage
            .garbage
            .list_samples(&get_successor(&bounds.start), &end, |_, it| it.replaced_ts.is_some());
    if previous_samples != samples {
        storage.update_between_flushes(|updater| {
            storage.garbage.remove_samples(updater, &previous_samples);
            storage.garbage.add_samples(updater, samples);
        });
    }
    position
}
