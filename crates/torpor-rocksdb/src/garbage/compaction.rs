//! Compacts the key ranges of the files with the largest share of garbage, at a limited rate.

use std::cmp::Reverse;
use std::mem;
use std::time::{Duration, Instant};

use rocksdb::{BottommostLevelCompaction, LiveFile};
use torpor_proto::Timestamp;

use super::{KeyedSample, is_collectable, run_survey_step};
use crate::buffer::WriteBuffer;
use crate::database::Family;
use crate::format::{Bounds, VERSION_SPACE, append_timestamp, get_row_prefix};
use crate::range_safe_points::VersionPoints;
use crate::storage::Storage;

/// A range is compacted when its uncompressed garbage times this reaches its table bytes. Under writes,
/// ordinary compactions keep the garbage near a tenth, and a lower share would cost many more of them.
const BUSY_GARBAGE_FACTOR: u64 = 4;
/// The same while the store has no write within the history retention.
const IDLE_GARBAGE_FACTOR: u64 = 32;
/// No range that is still written is compacted while the store's uncompressed garbage times this is below its
/// table bytes. Such a range gains garbage again within minutes, and its ordinary compactions drop much of it.
const STORE_GARBAGE_FACTOR: u64 = 6;
/// A range counts as written if the write buffer has this many of its versions.
const MIN_BUFFERED_VERSIONS: usize = 16;
/// The table bytes that compactions and surveys read, unless the disk is full.
const BYTES_PER_SECOND: f64 = 32e6;
/// Passes start about this often, so one pass may use the budget of this long.
const BURST_DURATION: Duration = Duration::from_secs(4);
/// RocksDB's sequence number and lengths.
const TOMBSTONE_OVERHEAD_BYTES: u64 = 11;

#[derive(Default)]
pub struct GarbageCompactor {
    /// The time at which the rate limit covers all past work.
    budget_time: Option<Instant>,
    /// The collectable bytes, table bytes and garbage factor at which no range was worth a compaction.
    finished_state: [u64; 3],
}

struct Candidate {
    bounds: Bounds,
    file_bytes: u64,
    /// Includes `tombstone_bytes`.
    garbage_bytes: u64,
    tombstone_bytes: u64,
    file_name: String,
}

/// One pass of the collector.
struct Pass<'a> {
    storage: &'a Storage,
    points: &'a VersionPoints,
    garbage_factor: u64,
}

fn sum_sample_bytes(samples: &[KeyedSample]) -> u64 {
    samples.iter().map(|(_, sample)| sample.byte_count).sum()
}

/// Above the last level, a compaction replaces each version that it drops with a tombstone, which has no sample.
fn estimate_tombstone_bytes(file: &LiveFile) -> u64 {
    let key_bytes = file.start_key.as_ref().map_or(0, Vec::len) as u64;
    file.num_deletions
        * (key_bytes + TOMBSTONE_OVERHEAD_BYTES).min(file.size as u64 / file.num_entries.max(1))
}

/// Returns 0 if nothing should be compacted.
fn select_garbage_factor(storage: &Storage, points: &VersionPoints, garbage_bytes: u64) -> u64 {
    let (database, view) = (&storage.database, storage.open_view());
    let has_recent_writes = view.layers.summary.max_commit_ts > points.max_ts
        || view.iterate_buffers().any(|it| it.may_have_versions(points.max_ts, Timestamp::MAX));
    let full_disk_bytes = *storage.full_disk_bytes.lock();
    match full_disk_bytes {
        // The output is smaller than the input, and a compaction that finds no space only fails.
        Some(bytes) if bytes > database.estimate_compaction_bytes() / 4 => u64::MAX,
        Some(_) if garbage_bytes < database.get_table_bytes(Family::Versions) / 3 => 0,
        None if !has_recent_writes => IDLE_GARBAGE_FACTOR,
        _ => BUSY_GARBAGE_FACTOR,
    }
}

impl GarbageCompactor {
    fn has_budget(&self, pass_start: Instant) -> bool {
        self.budget_time.is_none_or(|time| time < pass_start + BURST_DURATION)
    }

    fn spend_budget(&mut self, pass_start: Instant, byte_count: u64) {
        let duration = Duration::from_secs_f64(byte_count as f64 / BYTES_PER_SECOND);
        self.budget_time = self.budget_time.max(Some(pass_start)).map(|time| time + duration);
    }

    /// Returns whether no survey remains.
    pub fn run_surveys(&mut self, storage: &Storage, pass_start: Instant) -> bool {
        // They leave half of the budget to the compactions.
        while self.has_budget(pass_start - BURST_DURATION / 2) {
            let Some(read_bytes) = run_survey_step(storage) else { return true };
            self.spend_budget(pass_start, read_bytes);
        }
        false
    }

    /// `points` are durable. Does no I/O while garbage and files stay the same. Returns `false` if
    /// a compaction has failed.
    pub fn compact_worst_files(
        &mut self,
        storage: &Storage,
        points: &VersionPoints,
        pass_start: Instant,
    ) -> bool {
        let get_state = || {
            let (garbage_bytes, _) = storage.garbage.sum_bytes(points);
            let table_bytes = storage.database.get_table_bytes(Family::Versions);
            [garbage_bytes, table_bytes, select_garbage_factor(storage, points, garbage_bytes)]
        };
        let state @ [.., garbage_factor] = get_state();
        if self.finished_state == state {
            return true;
        }
        let has_little_garbage = |[garbage_bytes, table_bytes, factor]: [u64; 3]| {
            factor == BUSY_GARBAGE_FACTOR && garbage_bytes * STORE_GARBAGE_FACTOR < table_bytes
        };
        let pass = Pass { storage, points, garbage_factor };
        let (mut spares_written_ranges, mut has_spared_range) = (has_little_garbage(state), false);
        for candidate in pass.list_candidates() {
            if spares_written_ranges && pass.is_written(&candidate.bounds) {
                has_spared_range = true;
                continue;
            }
            if !self.has_budget(pass_start) && storage.full_disk_bytes.lock().is_none() {
                return true;
            }
            let Some(read_bytes) = pass.compact_candidate(candidate) else { return false };
            self.spend_budget(pass_start, read_bytes);
            spares_written_ranges = spares_written_ranges || has_little_garbage(get_state());
            self.budget_time.take_if(|_| garbage_factor == u64::MAX);
        }
        // A range deletion can add samples at any time, so only a pass without a change is the last.
        let is_finished = get_state() == state && !has_spared_range;
        self.finished_state = if is_finished { state } else { [0; 3] };
        true
    }
}

impl Pass<'_> {
    fn list_samples(&self, start: &[u8], end: &[u8]) -> Vec<KeyedSample> {
        let garbage = &self.storage.garbage;
        garbage.list_samples(start, end, |key, sample| is_collectable(key, sample, self.points))
    }

    fn is_worth_compacting(&self, garbage_bytes: u64, table_bytes: u64) -> bool {
        garbage_bytes.saturating_mul(self.garbage_factor) > table_bytes
    }

    fn is_written(&self, bounds: &Bounds) -> bool {
        let is_retained = |key: &[u8], sample: &_| !is_collectable(key, sample, self.points);
        let has_buffered_versions = |buffer: &WriteBuffer| {
            buffer.iterate_entries(bounds, false).nth(MIN_BUFFERED_VERSIONS - 1).is_some()
        };
        !self.storage.garbage.list_samples(&bounds.start, &bounds.end, is_retained).is_empty()
            || self.storage.open_view().iterate_buffers().any(has_buffered_versions)
    }

    fn remove_samples(&self, samples: &[KeyedSample]) {
        if !samples.is_empty() {
            let garbage = &self.storage.garbage;
            self.storage.update_between_flushes(|updater| garbage.remove_samples(updater, samples));
        }
    }

    /// Each sample counts for the deepest file whose key range holds it. The worst file is first.
    fn list_candidates(&self) -> Vec<Candidate> {
        let mut samples = self.list_samples(&[VERSION_SPACE], &[VERSION_SPACE + 1]);
        let mut files = self.storage.database.list_files(Family::Versions);
        files.sort_by_key(|file| Reverse(file.level));
        let to_candidate = |file: LiveFile| {
            let tombstone_bytes = estimate_tombstone_bytes(&file);
            let mut bounds = Bounds { start: file.start_key?.into(), end: file.end_key?.into() };
            bounds.end.push(0);
            let [start, end] = [&bounds.start, &bounds.end]
                .map(|bound| samples.partition_point(|(key, _)| **key < **bound));
            let sizes = samples[start..end].iter_mut().map(|it| mem::take(&mut it.1.byte_count));
            let (file_bytes, garbage_bytes) =
                (file.size as u64, tombstone_bytes + sizes.sum::<u64>());
            self.is_worth_compacting(garbage_bytes, file_bytes).then_some(Candidate {
                tombstone_bytes,
                file_name: file.name,
                bounds,
                file_bytes,
                garbage_bytes,
            })
        };
        let mut candidates = Vec::from_iter(files.into_iter().filter_map(to_candidate));
        // The remaining samples are in no file.
        samples.retain(|(_, sample)| sample.byte_count > 0);
        self.remove_samples(&samples);
        let get_share = |it: &Candidate| it.garbage_bytes as f64 / it.file_bytes as f64;
        candidates.sort_by(|left, right| get_share(right).total_cmp(&get_share(left)));
        candidates
    }

    /// Removes the samples whose versions are gone. A version below a tombstone cannot be looked up, so it
    /// counts as gone once its range `is_compacted`.
    fn remove_dropped_samples(&self, samples: &mut Vec<KeyedSample>, is_compacted: bool) {
        let is_dropped = |(key, sample): &mut KeyedSample| match sample.replaced_ts {
            Some(_) => !self.storage.database.has_version(key),
            None => is_compacted,
        };
        self.remove_samples(&Vec::from_iter(samples.extract_if(.., is_dropped)));
    }

    /// Returns the table bytes that were read, or `None` after a failure or if the engine is closing.
    fn compact_candidate(&self, candidate: Candidate) -> Option<u64> {
        let (database, Bounds { mut start, end }) = (&self.storage.database, candidate.bounds);
        // An earlier candidate's compaction can have included this file.
        let path = database.get_directory().join(candidate.file_name.trim_start_matches('/'));
        let is_due = |samples: &[KeyedSample], start: &[u8]| {
            let tombstone_bytes = if path.exists() { candidate.tombstone_bytes } else { 0 };
            let range_bytes = database.estimate_range_bytes(Family::Versions, start, &end);
            self.is_worth_compacting(sum_sample_bytes(samples) + tombstone_bytes, range_bytes)
        };
        let mut samples = self.list_samples(&start, &end);
        if is_due(&samples, &start) {
            self.remove_dropped_samples(&mut samples, false);
        }
        if let Some((key, _)) = samples.first() {
            // The filter drops a version only behind a newer one, which can be in the previous file.
            start = start.min(append_timestamp(get_row_prefix(key), self.points.get_point(key)));
        }
        let mut read_bytes = 0;
        // The first run brings the newer versions and the tombstones to the last level. The second
        // rewrites the files there that nothing has overlapped.
        for last_level in [BottommostLevelCompaction::Skip, BottommostLevelCompaction::Force] {
            if !is_due(&samples, &start) {
                break;
            }
            read_bytes += self.storage.compact_range(Family::Versions, &start, &end, last_level)?;
            self.remove_dropped_samples(&mut samples, true);
            if last_level == BottommostLevelCompaction::Force {
                // The filter keeps a version that was flushed after its successor.
                self.remove_samples(&samples);
            }
        }
        Some(read_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn passes_stay_within_the_rate_limit() {
        const COMPACTION_BYTES: u64 = 50_000_000;
        let (mut compactor, start, mut total_bytes) =
            (GarbageCompactor::default(), Instant::now(), 0);
        for pass_start in (0..100).map(|index| start + Duration::from_secs(index)) {
            while compactor.has_budget(pass_start) {
                compactor.spend_budget(pass_start, COMPACTION_BYTES);
                total_bytes += COMPACTION_BYTES;
            }
        }
        let budget_seconds = total_bytes as f64 / BYTES_PER_SECOND;
        assert!((100.0..106.0).contains(&budget_seconds), "budget_seconds is {budget_seconds}");
    }
}
