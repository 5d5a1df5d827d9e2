//! Tells the control when the disk becomes full, and when space has returned.

use std::path::Path;
use std::time::Duration;
use std::{fs, io, thread};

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

#[derive(Clone, Copy, Debug, Default)]
pub struct DiskUse {
    pub percent: f64,
    pub available_bytes: u64,
    /// The free space that the next checkpoint and compaction may need before they release any.
    working_bytes: u64,
}

impl Store {
    /// The body of the disk thread.
    pub fn watch_disk(&self, directory: &DataDirectory, limit: DiskLimit, memory_bytes: u64) {
        let mut is_full = false;
        loop {
            let disk = measure_disk_use(directory, limit, memory_bytes).unwrap_or_else(|error| {
                fatal::stop_with_error(format!("cannot measure the disk use: {error}"))
            });
            *self.disk_use.lock() = disk;
            let margin = if is_full { RECOVERY_MARGIN_PERCENT } else { 0.0 };
            let lacks_space = disk.percent >= limit.full_percent - margin
                || disk.available_bytes < disk.working_bytes;
            if lacks_space != is_full {
                is_full = lacks_space;
                self.run_control([ControlInput::SetDiskFull(is_full)]);
                if is_full {
                    tracing::warn!(?disk, "the disk is nearly full; refusing new data");
                    self.checkpointer.request_checkpoint();
                } else {
                    tracing::info!(?disk, "the disk has space again; accepting new data");
                }
            }
            self.engine.set_full_disk(is_full.then_some(disk.available_bytes));
            let is_space_low = !is_full && disk.available_bytes < LOW_SPACE_BYTES;
            thread::sleep(if is_space_low { LOW_SPACE_CHECK_INTERVAL } else { CHECK_INTERVAL });
        }
    }
}

/// Counts like `df`: the blocks that are reserved for root are neither used nor available.
fn measure_disk_use(
    directory: &DataDirectory,
    limit: DiskLimit,
    memory_bytes: u64,
) -> io::Result<DiskUse> {
    let statistics = rustix::fs::statvfs(directory.get_path())?;
    let used_bytes = statistics.f_blocks.saturating_sub(statistics.f_bfree) * statistics.f_frsize;
    // Some virtual file systems report no blocks at all.
    let available_bytes =
        if statistics.f_blocks == 0 { u64::MAX } else { statistics.f_bavail * statistics.f_frsize };
    let mut fraction = used_bytes as f64 / (used_bytes + available_bytes) as f64;
    if let Some(capacity_bytes) = limit.capacity_bytes {
        fraction =
            fraction.max(measure_file_bytes(directory.get_path()) as f64 / capacity_bytes as f64);
    }
    // A checkpoint copies the log's content into the engine. A compaction then rewrites a few write
    // buffers and the files that they overlap, whose sizes follow the memory budget.
    let log_bytes = measure_file_bytes(&directory.get_log_path());
    let mut compaction_bytes = memory_bytes;
    if available_bytes < log_bytes + compaction_bytes {
        compaction_bytes =
            compaction_bytes.min(log_bytes + measure_file_bytes(&directory.get_engine_path()));
    }
    Ok(DiskUse {
        percent: 100.0 * fraction,
        available_bytes,
        working_bytes: log_bytes + compaction_bytes,
    })
}

/// A file that is deleted during the walk counts as empty.
fn measure_file_bytes(directory: &Path) -> u64 {
    let measure_entry = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => measure_file_bytes(&entry.path()),
        metadata => metadata.map_or(0, |metadata| metadata.len()),
    };
    fs::read_dir(directory).into_iter().flatten().flatten().map(measure_entry).sum()
}
