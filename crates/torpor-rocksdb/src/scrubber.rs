//! Reads the whole engine once in each period, so that a damaged block stops the process. Otherwise every
//! replica of an idle region could become damaged before anything reads one.
//!
//! It also corrects the garbage samples of the versions that it reads.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use rocksdb::{Cache, ErrorKind};
use serde::{Deserialize, Serialize};
use strum::VariantArray;
use torpor_proto::codec;

use crate::RocksEngine;
use crate::damage::TableOpener;
use crate::database::Family;
use crate::error::OrAbort;
use crate::format::Bounds;
use crate::garbage::survey_versions;
use crate::options::{MemoryBudget, build_family_options};
use crate::storage::Storage;

const FILE_NAME: &str = "TORPOR-SCRUB";
const STEP_BYTES: usize = 1 << 20;
/// A small store reads 4 MiB/s, and so ends its pass early.
const MAX_STEP_INTERVAL: Duration = Duration::from_millis(250);
/// A pass is paced to end after this fraction of the period.
const PASS_FRACTION: f64 = 0.8;
/// A restart repeats at most this much of a pass.
const SAVE_INTERVAL: Duration = Duration::from_secs(30);
/// Above every key of every family.
const END_KEY: &[u8] = &[u8::MAX; 17];

#[derive(Clone, Serialize, Deserialize)]
pub struct ScrubProgress {
    pass_start: SystemTime,
    /// The index of a family, and its next key. `None` between two passes.
    position: Option<(usize, Vec<u8>)>,
    /// The table bytes that the latest pass has read.
    pub read_bytes: u64,
    pub last_pass_end: SystemTime,
}

impl Default for ScrubProgress {
    fn default() -> Self {
        let time = SystemTime::UNIX_EPOCH;
        Self { pass_start: time, position: None, read_bytes: 0, last_pass_end: time }
    }
}

pub struct Scrubber {
    storage: Arc<Storage>,
    period: Duration,
    path: PathBuf,
    progress: ScrubProgress,
    save_time: SystemTime,
}

/// A step of the clock in either direction counts as elapsed time, so none can stop the scrubber.
fn measure_distance(left: SystemTime, right: SystemTime) -> Duration {
    left.duration_since(right).unwrap_or_else(|error| error.duration())
}

/// An ingestion also calls an intact table corrupt, as an "External file", if a database has written it.
fn is_damage(error: &rocksdb::Error) -> bool {
    error.kind() == ErrorKind::Corruption
        && !error.as_ref().to_lowercase().contains("external file")
}

impl Scrubber {
    /// Continues the previous scrubber's pass. Without an intact record of that, it starts a new one.
    pub fn new(engine: &RocksEngine, period: Duration) -> Self {
        let storage = engine.storage.clone();
        let path = storage.database.get_directory().join(FILE_NAME);
        let content = fs::read(&path).unwrap_or_default();
        let progress: ScrubProgress = (content.split_last_chunk())
            .filter(|(body, checksum)| crc32fast::hash(body) == u32::from_be_bytes(**checksum))
            .and_then(|(body, _)| codec::decode(body).ok())
            .unwrap_or_default();
        storage.scrub_progress.lock().clone_from(&progress);
        Self { storage, period, path, progress, save_time: SystemTime::UNIX_EPOCH }
    }

    pub fn is_in_pass(&self) -> bool {
        self.progress.position.is_some()
    }

    /// Reads about `STEP_BYTES` if a pass is due, and returns the delay until the next call.
    pub fn run_step(&mut self, now: SystemTime) -> Duration {
        let pass_age = measure_distance(now, self.progress.pass_start);
        let (family_index, start) = match self.progress.position.take() {
            Some(position) if position.0 < Family::VARIANTS.len() => position,
            _ if pass_age < self.period => return self.period - pass_age,
            _ => {
                (self.progress.pass_start, self.progress.read_bytes) = (now, 0);
                (0, Vec::new())
            }
        };
        let (family, step_start) = (Family::VARIANTS[family_index], Instant::now());
        let end = self.read_entries(family, &start);
        if self.verify_metadata_blocks(family, &start, end.as_deref().unwrap_or(END_KEY)).is_none()
        {
            self.progress.position = Some((family_index, start));
            return SAVE_INTERVAL.min(self.period);
        }
        let database = &self.storage.database;
        let read_bytes =
            database.estimate_range_bytes(family, &start, end.as_deref().unwrap_or(END_KEY));
        let pass_share = read_bytes as f64 / database.sum_table_bytes().max(1) as f64;
        self.progress.read_bytes += read_bytes;
        self.progress.position = match end {
            Some(key) => Some((family_index, key)),
            None => Some((family_index + 1, Vec::new())).filter(|it| it.0 < Family::VARIANTS.len()),
        };
        if !self.is_in_pass() {
            self.progress.last_pass_end = now;
        }
        self.publish_progress(now);
        let interval = self.period.mul_f64(PASS_FRACTION * pass_share).min(MAX_STEP_INTERVAL);
        interval.saturating_sub(step_start.elapsed())
    }

    /// Returns the start of the next step, or `None` at the end of the family. No file stays pinned.
    fn read_entries(&self, family: Family, start: &[u8]) -> Option<Vec<u8>> {
        if family == Family::Versions {
            let bounds = Bounds { start: start.into(), end: END_KEY.into() };
            return survey_versions(&self.storage, &bounds, STEP_BYTES).map(|key| key.to_vec());
        }
        let mut cursor = self.storage.database.open_bulk_cursor(family, start, END_KEY);
        cursor.iterator.seek_to_first();
        let mut read_bytes = 0;
        while let Some((key, value)) = cursor.get_entry().filter(|_| read_bytes <= STEP_BYTES) {
            read_bytes += key.len() + value.len();
            cursor.iterator.next();
        }
        cursor.get_entry().map(|(key, _)| key.to_vec())
    }

    /// Verifies the tables that begin in `[start, end)`. A scan reads no filter, and a get ignores a damaged
    /// one, but a start can refuse its table. Returns `None` if no disk has the space for that.
    fn verify_metadata_blocks(&self, family: Family, start: &[u8], end: &[u8]) -> Option<()> {
        let (database, mut opener) = (&self.storage.database, None);
        let create_opener = || {
            let (budget, cache) = (MemoryBudget::new(STEP_BYTES), Cache::new_lru_cache(STEP_BYTES));
            TableOpener::new(build_family_options(family, budget, &cache), database.get_directory())
        };
        for file in database.list_files(family) {
            if file.start_key.is_some_and(|key| (start..end).contains(&&key[..])) {
                let opener = opener.get_or_insert_with(create_opener).as_ref()?;
                let path = database.get_directory().join(file.name.trim_start_matches('/'));
                let result = opener.open_table(&path);
                if result.as_ref().is_err_and(is_damage) {
                    result.or_abort(database.get_directory());
                }
            }
        }
        Some(())
    }

    fn publish_progress(&mut self, now: SystemTime) {
        self.storage.scrub_progress.lock().clone_from(&self.progress);
        if !self.is_in_pass() || measure_distance(now, self.save_time) >= SAVE_INTERVAL {
            self.save_time = now;
            let mut content = codec::encode(&self.progress);
            content.extend(crc32fast::hash(&content).to_be_bytes());
            // After a failure, such as a full disk, a restart only repeats more of the pass.
            let _ = torpor_files::replace_file(&self.path, &content);
        }
    }
}
