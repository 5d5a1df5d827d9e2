//! Tells the control how much space the disk has, when it becomes full, and when space has returned.

use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, io, mem, thread};

use torpor_engine::Engine;
use torpor_files::{RESERVE_FILE, Volume, release_reserve, resize_reserve};
use torpor_log::SEGMENT_SUFFIX;
use torpor_proto::check::DiskState;
use torpor_proto::placement::DiskSpace;
use torpor_rocksdb::{RocksEngine, SpaceUse};
use torpor_store::ControlInput;

use super::Store;
use super::release_timer::{ReleaseTimer, SpaceSample};
use super::space_budget::SpaceBudget;
use crate::data_directory::DataDirectory;
use crate::fatal;
use crate::options::DiskLimit;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// With little free space, writes could take all of it within `CHECK_INTERVAL`.
const LOW_SPACE_BYTES: u64 = 2 << 30;
const LOW_SPACE_CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// A full disk must fall this many points below its limit, so that its state does not oscillate.
const RECOVERY_MARGIN_PERCENT: f64 = 1.0;
/// A failed compaction takes the last byte for a moment, and RocksDB resumes about 5 s after it.
const OUT_OF_SPACE_DELAY: Duration = Duration::from_secs(10);
/// A truncated log is smaller, although its file is extended ahead of the writes.
const MIN_TRUNCATED_LOG_BYTES: u64 = 512 << 10;

/// Of the fullest file system among those of the data directory, the log and the engine.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskUse {
    pub percent: f64,
    pub available_bytes: u64,
    /// With the reserve.
    engine_available_bytes: u64,
    engine_space: SpaceSample,
    log_bytes: u64,
    /// Of the engine's file system, or of the capacity limit if that leaves less.
    space: DiskSpace,
    /// Follows from the available bytes alone, whatever the percentage.
    min_state: DiskState,
}

impl Store {
    /// The body of the disk thread.
    pub fn watch_disk(&self, engine: &RocksEngine, limit: DiskLimit, memory_bytes: u64) {
        let directory = &self.process.data_directory;
        let mut state = DiskState::Normal;
        let (mut last_space_time, mut checkpoint_time) = (Instant::now(), Instant::now());
        let mut release_timer = ReleaseTimer::new_expired(Instant::now());
        let mut next_report_time = Instant::now();
        loop {
            let mut engine_use = engine.get_space_use();
            let is_writing = engine_use.is_writing;
            engine_use.is_writing &= release_timer.has_expired(Instant::now());
            let disk = update_volumes(directory, engine_use, limit, memory_bytes);
            let disk = disk.unwrap_or_else(|error| {
                fatal::stop_with_error(format!("cannot measure the disk use: {error}"))
            });
            *self.disk_use.lock() = disk;
            if Instant::now() >= next_report_time {
                next_report_time = Instant::now() + CHECK_INTERVAL;
                self.run_control([
                    ControlInput::SetDiskSpace(disk.space),
                    ControlInput::SetCpuPercent(self.process.load_monitor.get_cpu_percent()),
                ]);
            }
            let margin = if state.is_full() { RECOVERY_MARGIN_PERCENT } else { 0.0 };
            let previous_state = mem::replace(&mut state, disk.min_state);
            if state < DiskState::OutOfSpace {
                last_space_time = Instant::now();
            } else if last_space_time.elapsed() < OUT_OF_SPACE_DELAY {
                state = DiskState::Exhausted;
            }
            if disk.percent >= limit.full_percent - margin {
                state = state.max(DiskState::Full);
            }
            if !state.is_full() {
                release_timer = ReleaseTimer::new(Instant::now());
            } else if release_timer.record_sample(Instant::now(), disk.engine_space, is_writing) {
                release_reserve(&directory.get_engine_path());
            }
            if state != previous_state {
                self.run_control([ControlInput::SetDiskState(state)]);
                report_state(state, disk);
            }
            let is_log_large =
                disk.log_bytes > MIN_TRUNCATED_LOG_BYTES.max(disk.available_bytes / 8);
            if (state > previous_state && disk.log_bytes > MIN_TRUNCATED_LOG_BYTES)
                || (state.is_full() && is_log_large && checkpoint_time.elapsed() >= CHECK_INTERVAL)
            {
                checkpoint_time = Instant::now();
                self.checkpointer.request_checkpoint();
            }
            self.engine.set_full_disk(state.is_full().then_some(disk.engine_available_bytes));
            let import_bytes = match release_timer.is_release_pending(Instant::now()) {
                true => disk.engine_space.available_bytes.min(disk.engine_available_bytes),
                false => disk.engine_available_bytes,
            };
            engine.limit_imports(state.is_full().then_some(import_bytes));
            let is_space_low = disk.available_bytes < LOW_SPACE_BYTES;
            thread::sleep(if is_space_low { LOW_SPACE_CHECK_INTERVAL } else { CHECK_INTERVAL });
        }
    }
}

fn report_state(state: DiskState, disk: DiskUse) {
    match state {
        DiskState::Normal => tracing::info!(?disk, "the disk has space again; accepting new data"),
        DiskState::Full => tracing::warn!(?disk, "the disk is nearly full; refusing new data"),
        DiskState::Exhausted => tracing::warn!(?disk, "the disk is full; refusing deletions too"),
        DiskState::OutOfSpace => tracing::error!(?disk, "the disk has no space; waiting for some"),
    }
}

/// Gives a start on a full disk the space of the reserves, since the disk thread does not run yet.
pub fn release_reserves_if_full(directory: &DataDirectory) {
    for path in [directory.get_path(), &directory.get_log_path(), &directory.get_engine_path()] {
        if let Ok(volume) = Volume::measure(path) {
            apply_budget(path, volume, SpaceBudget::for_start(volume));
        }
    }
}

/// Resizes the reserve in `directory`, and returns the state of its file system.
fn apply_budget(directory: &Path, volume: Volume, budget: SpaceBudget) -> DiskState {
    let file_bytes = budget.get_file_bytes(volume);
    if file_bytes != volume.reserve_bytes {
        // The space may be gone, or the file system may lack `fallocate`. Writes then wait for space sooner.
        let _ = resize_reserve(directory, file_bytes);
    }
    budget.get_state(volume)
}

/// Measures each file system, and resizes its reserve.
fn update_volumes(
    directory: &DataDirectory,
    engine_use: SpaceUse,
    limit: DiskLimit,
    memory_bytes: u64,
) -> io::Result<DiskUse> {
    let paths = [directory.get_path(), &directory.get_log_path(), &directory.get_engine_path()];
    let [root_path, log_path, engine_path] = paths;
    let [root, log, engine] = paths.map(Volume::measure);
    let [root, log, engine] = [root?, log?, engine?];
    let find_reserve = |path, volume: Volume| match volume.device == root.device {
        true => (root_path, root),
        false => (path, volume),
    };
    let log_bytes = measure_segment_bytes(log_path);
    let (path, volume) = find_reserve(engine_path, engine);
    let budget = SpaceBudget::for_engine(volume, engine_use, log_bytes, memory_bytes);
    let mut min_state = apply_budget(path, volume, budget);
    if engine_use.is_waiting_for_space {
        min_state = DiskState::OutOfSpace;
    }
    if log.device != engine.device {
        let (path, volume) = find_reserve(log_path, log);
        min_state = match apply_budget(path, volume, SpaceBudget::for_log(volume, log_bytes)) {
            // Deletions pass a store that is out of space, but its log must not fill a file system
            // by itself: the checkpoint that would free it writes to the log too.
            DiskState::Exhausted => DiskState::Exhausted,
            state => state.max(min_state),
        };
    } else if log.device != root.device {
        // The log's writes do not find the reserve in the engine's directory.
        apply_budget(log_path, log, SpaceBudget::for_metadata(log));
    }
    if ![log.device, engine.device].contains(&root.device) {
        apply_budget(root_path, root, SpaceBudget::for_metadata(root));
    }
    // A reserve is free space that the store holds.
    let get_used_bytes = |volume: Volume| {
        let directories = [root, log, engine].into_iter().filter(|it| it.device == volume.device);
        let reserve_bytes = directories.map(|it| it.reserve_bytes).sum();
        volume.used_bytes.saturating_sub(reserve_bytes)
    };
    let fractions =
        [root, log, engine].map(|it| get_used_bytes(it) as f64 / it.get_total_bytes() as f64);
    let get_free_bytes = |used_bytes: u64, total_bytes: u64| {
        ((total_bytes as f64 * limit.full_percent / 100.0) as u64).saturating_sub(used_bytes)
    };
    let mut free_bytes = get_free_bytes(get_used_bytes(engine), engine.get_total_bytes())
        .min(budget.get_free_bytes(volume));
    let mut capacity_fraction = 0.0;
    if let Some(capacity_bytes) = limit.capacity_bytes {
        let file_bytes = measure_file_bytes(root_path);
        capacity_fraction = file_bytes as f64 / capacity_bytes as f64;
        free_bytes = free_bytes.min(get_free_bytes(file_bytes, capacity_bytes));
    }
    let shared_log_bytes = if log.device == engine.device { log_bytes } else { 0 };
    Ok(DiskUse {
        percent: 100.0 * fractions.into_iter().fold(capacity_fraction, f64::max),
        available_bytes: log.available_bytes.min(engine.available_bytes),
        engine_available_bytes: budget.get_usable_bytes(volume),
        engine_space: SpaceSample {
            available_bytes: volume.available_bytes,
            held_bytes: volume.reserve_bytes + shared_log_bytes,
        },
        space: DiskSpace {
            used_bytes: engine_use.table_bytes + engine_use.buffered_bytes + shared_log_bytes,
            free_bytes: free_bytes.saturating_sub(engine_use.buffered_bytes),
        },
        log_bytes,
        min_state,
    })
}

/// Another program's files can lie beside the segments, if the directory is a mount point.
fn measure_segment_bytes(directory: &Path) -> u64 {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let segments = entries.filter(|it| it.file_name().to_string_lossy().ends_with(SEGMENT_SUFFIX));
    segments.filter_map(|entry| entry.metadata().ok()).map(|metadata| metadata.len()).sum()
}

/// A reserve, and a file that is deleted during the walk, count as empty.
pub(super) fn measure_file_bytes(directory: &Path) -> u64 {
    let measure_entry = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => measure_file_bytes(&entry.path()),
        _ if entry.file_name() == RESERVE_FILE => 0,
        metadata => metadata.map_or(0, |metadata| metadata.len()),
    };
    fs::read_dir(directory).into_iter().flatten().flatten().map(measure_entry).sum()
}
