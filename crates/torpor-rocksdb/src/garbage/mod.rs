//! A durable sample of the versions whose space a compaction can release.
//!
//! Each sample stands for some bytes near its key, so the samples in a table file's key range add up to
//! that file's garbage, wherever the newer versions are. Samples come from three sources:
//!
//! - A flush stores a few of its versions as *probes*, and the collector looks up what they replaced.
//! - The removal of a deletion or of a range visits its versions anyway.
//! - A *survey* reads a key range, for data of release 0.2.0, and after a store has shrunk to a fraction.
//!
//! All of it is in the metadata family, and is written in order with the updates that it describes. No
//! answer depends on it: a wrong sample only starts or delays a compaction.

mod compaction;
mod probes;
mod survey;

#[cfg(test)]
pub use self::probes::Probe;

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::Bound::{Excluded, Included};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::quality::FixedState;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use torpor_proto::{Timestamp, codec};

pub use self::compaction::GarbageCompactor;
pub use self::probes::{ProbeWriter, resolve_probes};
pub use self::survey::{initialize_ledger, request_full_survey, run_survey_step, survey_versions};
use crate::database::{Database, Family, Updater};
use crate::error::OrAbort;
use crate::format::SAMPLE_SPACE;
use crate::range_safe_points::VersionPoints;

/// A file's worth of garbage has at least this many samples.
const SAMPLES_PER_FILE: u64 = 128;
/// The same for the worth of all files, so that a small store is sampled more densely.
const SAMPLES_PER_STORE: u64 = 1024;
const MIN_SAMPLE_BYTES: u64 = 8 << 10;
/// A sample keeps its key in memory, so it stands for at least this many times that key's length.
const MIN_BYTES_PER_KEY_BYTE: u64 = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    /// The commit timestamp of the row's next version. `None` if a RocksDB tombstone covers this one.
    pub replaced_ts: Option<Timestamp>,
    /// Uncompressed.
    pub byte_count: u64,
}

/// A version key, and its sample.
pub type KeyedSample = (Arc<[u8]>, Sample);

/// Selects items with a probability proportional to their size. The key determines the result.
#[derive(Clone, Copy)]
pub struct Sampler {
    interval_bytes: u64,
    seed: u64,
}

impl Sampler {
    pub fn for_versions(database: &Database) -> Self {
        let interval_bytes = (database.get_table_bytes(Family::Versions) / SAMPLES_PER_STORE)
            .min(database.budget.file_bytes / SAMPLES_PER_FILE)
            .max(MIN_SAMPLE_BYTES);
        // The interval rarely changes, so a repeated survey finds the same samples.
        Self { interval_bytes: 1 << interval_bytes.ilog2(), seed: 0 }
    }

    /// Returns the bytes for which a selected item stands. Their expected value is `item_bytes`.
    fn select_item(self, key: &[u8], item_bytes: u64) -> Option<u64> {
        let hash = FixedState::with_seed(self.seed).hash_one(key);
        let interval_bytes = self.interval_bytes.max(MIN_BYTES_PER_KEY_BYTE * key.len() as u64);
        (hash % interval_bytes < item_bytes).then(|| item_bytes.max(interval_bytes))
    }

    pub fn select_version(
        self,
        version_key: &[u8],
        version_bytes: usize,
        replaced_ts: Option<Timestamp>,
    ) -> Option<KeyedSample> {
        let byte_count = self.select_item(version_key, version_bytes as u64)?;
        Some((version_key.into(), Sample { replaced_ts, byte_count }))
    }
}

/// The copy of the samples in memory. It can hold versions that an ordinary compaction has dropped.
pub struct GarbageLedger {
    samples: Mutex<BTreeMap<Arc<[u8]>, Sample>>,
    /// The size of the samples and probes that were removed since the last compaction of their family.
    pub removed_bytes: AtomicU64,
}

fn encode_sample_key(version_key: &[u8]) -> Vec<u8> {
    [&[SAMPLE_SPACE], version_key].concat()
}

fn is_collectable(version_key: &[u8], sample: &Sample, points: &VersionPoints) -> bool {
    sample.replaced_ts.is_none_or(|it| it <= points.max_ts && it <= points.get_point(version_key))
}

impl GarbageLedger {
    pub fn load(database: &Database) -> Self {
        let mut cursor =
            database.open_cursor(Family::Metadata, &[SAMPLE_SPACE], &[SAMPLE_SPACE + 1]);
        cursor.iterator.seek_to_first();
        let mut samples = BTreeMap::new();
        while let Some((key, value)) = cursor.get_entry() {
            samples.insert(key[1..].into(), codec::decode(value).or_abort(cursor.directory));
            cursor.iterator.next();
        }
        Self { samples: Mutex::new(samples), removed_bytes: AtomicU64::new(0) }
    }

    /// Can end a batch of `updater`.
    pub fn add_samples(&self, updater: &mut Updater, samples: Vec<KeyedSample>) {
        for (key, sample) in &samples {
            updater.put_value(Family::Metadata, &encode_sample_key(key), &codec::encode(sample));
        }
        self.samples.lock().extend(samples);
    }

    fn record_removal(&self, entry_bytes: usize) {
        self.removed_bytes.fetch_add(entry_bytes as u64, Relaxed);
    }

    fn remove_samples(&self, updater: &mut Updater, removed: &[KeyedSample]) {
        let mut samples = self.samples.lock();
        for (key, _) in removed {
            updater.delete_key(Family::Metadata, &encode_sample_key(key));
            self.record_removal(key.len() + size_of::<Sample>());
            samples.remove(key);
        }
    }

    /// Returns the samples in `[start, end)` that pass `is_match`, in key order.
    fn list_samples(
        &self,
        start: &[u8],
        end: &[u8],
        is_match: impl Fn(&[u8], &Sample) -> bool,
    ) -> Vec<KeyedSample> {
        let samples = self.samples.lock();
        let in_range = samples.range::<[u8], _>((Included(start), Excluded(end)));
        let matches = in_range.filter(|(key, sample)| is_match(key, sample));
        matches.map(|(key, sample)| (key.clone(), *sample)).collect()
    }

    /// Returns the bytes of the garbage that `points` have passed, and of the rest.
    pub fn sum_bytes(&self, points: &VersionPoints) -> (u64, u64) {
        let (mut collectable_bytes, mut retained_bytes) = (0, 0);
        for (key, sample) in self.samples.lock().iter() {
            match is_collectable(key, sample, points) {
                true => collectable_bytes += sample.byte_count,
                false => retained_bytes += sample.byte_count,
            }
        }
        (collectable_bytes, retained_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn samples_add_up_to_the_size_of_alternating_small_and_large_items() {
        let sampler = Sampler { interval_bytes: 8192, seed: 0 };
        for sizes in [[100, 100], [10, 1000], [300, 20_000]] {
            let select = |index: usize| {
                sampler.select_item(format!("row/{index:010}").as_bytes(), sizes[index % 2])
            };
            let actual_bytes: u64 = (0..200_000).filter_map(select).sum();
            let expected_bytes = 100_000 * (sizes[0] + sizes[1]);
            assert!(actual_bytes.abs_diff(expected_bytes) < expected_bytes / 10, "{sizes:?}");
        }
    }

    #[test]
    fn samples_of_long_keys_are_few_and_add_up_to_their_size() {
        const ITEM_COUNT: u64 = 100_000;
        let (sampler, mut key) = (Sampler { interval_bytes: 8192, seed: 0 }, [0; 8192]);
        let select = |index: u64| {
            key[..8].copy_from_slice(&index.to_be_bytes());
            sampler.select_item(&key, 8192)
        };
        let sizes = Vec::from_iter((0..ITEM_COUNT).filter_map(select));
        assert!((sizes.len() as u64) < ITEM_COUNT / 100, "{} samples", sizes.len());
        let actual_count = sizes.iter().sum::<u64>() / 8192;
        assert!(actual_count.abs_diff(ITEM_COUNT) < ITEM_COUNT / 5, "{actual_count}");
    }
}
