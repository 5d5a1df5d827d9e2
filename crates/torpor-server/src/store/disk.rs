//! Tells the control when the disk becomes full, and when space has returned.

use std::path::Path;
use std::time::Duration;
use std::{fs, io, mem, thread};

use torpor_proto::check::DiskState;
use torpor_store::ControlInput;

use super::Store;
use crate::data_directory::DataDirectory;
use crate::fatal;
use crate::options::DiskLimit;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// With little free space, writes could take all of it within `CHECK_INTERVAL`.
const LOW_SPACE_BYTES: u64 = 2 << 30;
const LOW_SPACE_CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// A full disk must fall this many points below its limit, so that its state does not oscillate.
const RECOVERY_MARGIN_PERCENT: f64 = 1.0;
/// Takes the writes that leaders admit before they learn of a disk's new state.
const MAX_RESERVE_BYTES: u64 = 256 << 20;

/// Of the fullest file system among those of the data directory, the log and the engine.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskUse {
    pub percent: f64,
    pub available_bytes: u64,
    engine_available_bytes: u64,
    /// Follows from the available bytes alone, whatever the percentage.
    min_state: DiskState,
}

#[derive(Clone, Copy)]
struct Volume {
    device: u64,
    used_bytes: u64,
    available_bytes: u64,
}

impl Volume {
    /// Counts like `df`: the blocks that are reserved for root are neither used nor available.
    fn measure(path: &Path) -> io::Result<Self> {
        let statistics = rustix::fs::statvfs(path)?;
        let block_bytes = statistics.f_frsize;
        let used_bytes = statistics.f_blocks.saturating_sub(statistics.f_bfree) * block_bytes;
        // Some virtual file systems report no blocks at all.
        let available_bytes =
            if statistics.f_blocks == 0 { u64::MAX } else { statistics.f_bavail * block_bytes };
        Ok(Self { device: rustix::fs::stat(path)?.st_dev, used_bytes, available_bytes })
    }

    fn get_total_bytes(self) -> u64 {
        self.used_bytes + self.available_bytes
    }

    /// A checkpoint needs `checkpoint_bytes`. Deletions may use a part of the further `spare_bytes`.
    fn get_state(self, checkpoint_bytes: u64, spare_bytes: u64) -> DiskState {
        match self.available_bytes.saturating_sub(checkpoint_bytes) {
            bytes if bytes < MAX_RESERVE_BYTES.min(spare_bytes / 2) => DiskState::Exhausted,
            bytes if bytes < spare_bytes => DiskState::Full,
            _ => DiskState::Normal,
        }
    }
}

impl Store {
    /// The body of the disk thread.
    pub fn watch_disk(&self, directory: &DataDirectory, limit: DiskLimit, memory_bytes: u64) {
        let mut state = DiskState::Normal;
        loop {
            let disk = measure_disk_use(directory, limit, memory_bytes).unwrap_or_else(|error| {
                fatal::stop_with_error(format!("cannot measure the disk use: {error}"))
            });
            *self.disk_use.lock() = disk;
            let margin = if state.is_full() { RECOVERY_MARGIN_PERCENT } else { 0.0 };
            let previous_state = mem::replace(&mut state, disk.min_state);
            if disk.percent >= limit.full_percent - margin {
                state = state.max(DiskState::Full);
            }
            if state != previous_state {
                self.run_control([ControlInput::SetDiskState(state)]);
                report_state(state, disk);
            }
            if state > previous_state {
                self.checkpointer.request_checkpoint();
            }
            self.engine.set_full_disk(state.is_full().then_some(disk.engine_available_bytes));
            let is_space_low =
                state < DiskState::Exhausted && disk.available_bytes < LOW_SPACE_BYTES;
            thread::sleep(if is_space_low { LOW_SPACE_CHECK_INTERVAL } else { CHECK_INTERVAL });
        }
    }
}

fn report_state(state: DiskState, disk: DiskUse) {
    match state {
        DiskState::Normal => tracing::info!(?disk, "the disk has space again; accepting new data"),
        DiskState::Full => tracing::warn!(?disk, "the disk is nearly full; refusing new data"),
        DiskState::Exhausted => tracing::warn!(?disk, "the disk is full; refusing deletions too"),
    }
}

fn measure_disk_use(
    directory: &DataDirectory,
    limit: DiskLimit,
    memory_bytes: u64,
) -> io::Result<DiskUse> {
    let (log_path, engine_path) = (directory.get_log_path(), directory.get_engine_path());
    let (log, engine) = (Volume::measure(&log_path)?, Volume::measure(&engine_path)?);
    let volumes = [Volume::measure(directory.get_path())?, log, engine];
    let fractions = volumes.map(|it| it.used_bytes as f64 / it.get_total_bytes() as f64);
    let capacity_fraction = (limit.capacity_bytes)
        .map_or(0.0, |bytes| measure_file_bytes(directory.get_path()) as f64 / bytes as f64);
    // A checkpoint copies the log's content into the engine. A compaction then rewrites a few write
    // buffers and the files that they overlap, whose sizes follow the memory budget.
    let log_bytes = measure_file_bytes(&log_path);
    let mut compaction_bytes = memory_bytes;
    if engine.available_bytes < log_bytes + compaction_bytes {
        compaction_bytes = compaction_bytes.min(log_bytes + measure_file_bytes(&engine_path));
    }
    let log_spare_bytes = match log.device == engine.device {
        true => 0,
        false => (2 * MAX_RESERVE_BYTES).min(log.get_total_bytes() / 2),
    };
    Ok(DiskUse {
        percent: 100.0 * fractions.into_iter().fold(capacity_fraction, f64::max),
        available_bytes: log.available_bytes.min(engine.available_bytes),
        engine_available_bytes: engine.available_bytes,
        min_state: (engine.get_state(log_bytes, compaction_bytes))
            .max(log.get_state(0, log_spare_bytes)),
    })
}

/// A file that is deleted during the walk counts as empty.
pub(super) fn measure_file_bytes(directory: &Path) -> u64 {
    let measure_entry = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => measure_file_bytes(&entry.path()),
        metadata => metadata.map_or(0, |metadata| metadata.len()),
    };
    fs::read_dir(directory).into_iter().flatten().flatten().map(measure_entry).sum()
}
