//! The disk of a real node: a directory of the file system.

use std::fs::{self, File, TryLockError};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::num::NonZeroU64;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use torpor_files::retry_until_space;

use super::{Disk, DiskFile};
use crate::LogError;

/// A removed file is freed in steps of this size, at up to 200 MiB/s.
const MAX_FREED_BYTES: u64 = 1 << 20;
const SHRINK_INTERVAL: Duration = Duration::from_millis(5);
/// A larger write makes the kernel allocate large folios, which a virtual machine's host must often
/// map first. That costs 7 to 20 times the CPU time (`journal/overload-edge.md`).
const MAX_WRITE_BYTES: usize = 64 << 10;

#[derive(Debug)]
pub struct FileDisk {
    path: PathBuf,
    /// Holds the exclusive lock.
    directory: File,
    exposes_stale_blocks: bool,
}

/// A write that finds no space waits for it.
#[derive(Debug)]
pub struct LogFile {
    file: File,
    directory: PathBuf,
}

impl FileDisk {
    /// Opens and locks the directory at `path`, and creates it if it does not exist.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, LogError> {
        let path = path.as_ref().to_path_buf();
        let directory = torpor_files::create_directory(&path)
            .and_then(|()| File::open(&path))
            .map_err(|error| LogError::Io { path: path.clone(), error })?;
        match directory.try_lock() {
            Ok(()) => Ok(Self {
                exposes_stale_blocks: torpor_files::exposes_stale_blocks(&path),
                path,
                directory,
            }),
            Err(TryLockError::WouldBlock) => Err(LogError::Locked { path }),
            Err(TryLockError::Error(error)) => Err(LogError::Io { path, error }),
        }
    }
}

/// Frees the blocks of an unlinked file in steps. A file system that discards freed blocks stalls
/// every sync meanwhile, for hundreds of milliseconds if it frees a whole segment.
fn shrink_file(file: File) -> io::Result<()> {
    let mut length = file.metadata()?.len();
    while length > 0 {
        length = length.saturating_sub(MAX_FREED_BYTES);
        file.set_len(length)?;
        thread::sleep(SHRINK_INTERVAL);
    }
    Ok(())
}

impl Disk for FileDisk {
    type File = LogFile;

    fn get_path(&self, name: &str) -> PathBuf {
        self.path.join(name)
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.path)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect()
    }

    fn open_file(&self, name: &str) -> io::Result<LogFile> {
        let file = File::options().read(true).write(true).open(self.get_path(name))?;
        Ok(LogFile { file, directory: self.path.clone() })
    }

    fn create_file(&self, name: &str) -> io::Result<LogFile> {
        let path = self.get_path(name);
        let file = retry_until_space(&self.path, || {
            // A failed sync of the directory may have dropped the write of an existing entry. Only
            // a new entry makes the next sync write it again.
            match fs::remove_file(&path) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
                _ => File::create_new(&path),
            }
        })?;
        Ok(LogFile { file, directory: self.path.clone() })
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let (old_path, new_path) = (self.get_path(old_name), self.get_path(new_name));
        retry_until_space(&self.path, || fs::rename(&old_path, &new_path))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let path = self.get_path(name);
        let file = File::options().write(true).open(&path);
        fs::remove_file(path)?;
        // Without the thread, closing the file frees its blocks at once.
        if let Ok(file) = file
            && file.metadata().is_ok_and(|it| it.nlink() == 0 && it.len() > MAX_FREED_BYTES)
        {
            let _ = thread::Builder::new().name("log-delete".into()).spawn(|| shrink_file(file));
        }
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.directory.sync_all()
    }

    fn exposes_stale_blocks(&self) -> bool {
        self.exposes_stale_blocks
    }

    fn generate_salt(&self) -> u32 {
        RandomState::new().hash_one(&self.path) as u32
    }
}

impl DiskFile for LogFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_len(length)
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset)
    }

    fn write_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut chunks = bytes.chunks(MAX_WRITE_BYTES).zip((offset..).step_by(MAX_WRITE_BYTES));
        chunks.try_for_each(|(chunk, offset)| {
            retry_until_space(&self.directory, || self.file.write_all_at(chunk, offset))
        })
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    fn evict_cached_bytes(&self, offset: u64, length: u64) {
        _ = rustix::fs::fadvise(
            &self.file,
            offset,
            NonZeroU64::new(length),
            rustix::fs::Advice::DontNeed,
        );
    }
}
