//! Free space: its measurement, a reserve that no other program can take, and writes that wait for it.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Mutex;
use std::thread;
use std::time::Duration;

use rustix::fs::FallocateFlags;

pub const RESERVE_FILE: &str = "TORPOR-RESERVE";
/// Another program may take what a failed write does not use, so the steps are small.
const RELEASE_STEP_BYTES: u64 = 64 << 10;
pub const SPACE_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Without it, a truncation could extend a file that another thread has just shortened.
static RESERVE_LOCK: Mutex<()> = Mutex::new(());

/// The file system of a directory.
#[derive(Clone, Copy, Debug)]
pub struct Volume {
    pub device: u64,
    /// Includes `reserve_bytes`.
    pub used_bytes: u64,
    /// What this process can write.
    pub available_bytes: u64,
    /// The part of `available_bytes` that only root can write.
    pub privileged_bytes: u64,
    /// What the directory's reserve file holds.
    pub reserve_bytes: u64,
}

impl Volume {
    pub fn measure(directory: &Path) -> io::Result<Self> {
        let statistics = rustix::fs::statvfs(directory)?;
        let block_bytes = statistics.f_frsize;
        // ext4 keeps about 2% of its blocks, and at most 4,096, from root too.
        let other_block_count = statistics.f_bavail + (statistics.f_blocks / 40).min(4096);
        let privileged_bytes = match rustix::process::geteuid().is_root() {
            true => statistics.f_bfree.saturating_sub(other_block_count) * block_bytes,
            false => 0,
        };
        Ok(Self {
            privileged_bytes,
            device: directory.metadata()?.dev(),
            used_bytes: statistics.f_blocks.saturating_sub(statistics.f_bfree) * block_bytes,
            // Some virtual file systems report no blocks at all.
            available_bytes: match statistics.f_blocks {
                0 => u64::MAX / 2,
                _ => statistics.f_bavail * block_bytes + privileged_bytes,
            },
            reserve_bytes: measure_reserve(directory),
        })
    }

    /// Counts like `df`, without the blocks that are reserved for root.
    pub fn get_total_bytes(self) -> u64 {
        self.used_bytes + self.available_bytes - self.privileged_bytes
    }
}

/// A copy of the file can be sparse, so its length alone says nothing.
fn measure_reserve(directory: &Path) -> u64 {
    directory.join(RESERVE_FILE).metadata().map_or(0, |it| it.len().min(it.blocks() * 512))
}

/// Makes the reserve file in `directory` hold `reserve_bytes`. Nothing reads it, so it is never synced.
pub fn resize_reserve(directory: &Path, reserve_bytes: u64) -> io::Result<()> {
    let _guard = RESERVE_LOCK.lock();
    let path = directory.join(RESERVE_FILE);
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    if reserve_bytes > measure_reserve(directory) {
        rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, reserve_bytes)?;
    }
    file.set_len(reserve_bytes)
}

/// Shortens the reserve of `directory`, or that of its parent on the same file system, by one step.
/// Returns `false` if neither has one.
pub fn release_reserve(directory: &Path) -> bool {
    let _guard = RESERVE_LOCK.lock();
    let shorten_file = |owner: &Path| -> io::Result<bool> {
        let file = File::options().write(true).open(owner.join(RESERVE_FILE))?;
        let metadata = file.metadata()?;
        Ok(metadata.len() > 0
            && metadata.dev() == directory.metadata()?.dev()
            && file.set_len(metadata.len().saturating_sub(RELEASE_STEP_BYTES)).is_ok())
    };
    directory.ancestors().take(2).any(|owner| shorten_file(owner).unwrap_or(false))
}

pub fn is_space_error(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// Repeats `write` for as long as it finds no space in `directory`, and releases the reserve for it.
///
/// The kernel may drop the pages of a failed sync, so `write` may sync only what it has written itself.
pub fn retry_until_space<T>(
    directory: &Path,
    mut write: impl FnMut() -> io::Result<T>,
) -> io::Result<T> {
    let mut is_reported = false;
    loop {
        match write() {
            Err(error) if is_space_error(&error) => {
                if release_reserve(directory) {
                    continue;
                }
                if !std::mem::replace(&mut is_reported, true) {
                    tracing::warn!("waiting for free space in {}: {error}", directory.display());
                }
                thread::sleep(SPACE_RETRY_INTERVAL);
            }
            result => return result,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn write_without_space_takes_the_reserve_in_steps_and_then_waits() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("log");
        std::fs::create_dir(&directory).unwrap();
        resize_reserve(root.path(), 2 * RELEASE_STEP_BYTES).unwrap();
        let mut step_counts = Vec::new();
        let result = retry_until_space::<()>(&directory, || {
            step_counts.push(measure_reserve(root.path()) / RELEASE_STEP_BYTES);
            Err(if step_counts.len() < 4 { ErrorKind::StorageFull } else { ErrorKind::Other }
                .into())
        });
        assert_eq!((result.unwrap_err().kind(), step_counts), (ErrorKind::Other, vec![2, 1, 0, 0]));
    }
}
