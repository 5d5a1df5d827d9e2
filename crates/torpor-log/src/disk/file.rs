//! The disk of a real node: a directory of the file system.

use std::fs::{self, File, TryLockError};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use super::{Disk, DiskFile};
use crate::LogError;

#[derive(Debug)]
pub struct FileDisk {
    path: PathBuf,
    /// Holds the exclusive lock.
    directory: File,
}

impl FileDisk {
    /// Opens and locks the directory at `path`, and creates it if it does not exist.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, LogError> {
        let path = path.as_ref().to_path_buf();
        let directory = std::path::absolute(&path)
            .and_then(|absolute_path| create_directory(&absolute_path))
            .and_then(|()| File::open(&path))
            .map_err(|error| LogError::Io { path: path.clone(), error })?;
        match directory.try_lock() {
            Ok(()) => Ok(Self { path, directory }),
            Err(TryLockError::WouldBlock) => Err(LogError::Locked { path }),
            Err(TryLockError::Error(error)) => Err(LogError::Io { path, error }),
        }
    }
}

/// Durably creates the directory at the absolute `path`, and its missing ancestors.
fn create_directory(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_directory(parent)?;
    fs::create_dir_all(path)?;
    File::open(parent)?.sync_all()
}

impl Disk for FileDisk {
    type File = File;

    fn get_path(&self, name: &str) -> PathBuf {
        self.path.join(name)
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.path)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect()
    }

    fn open_file(&self, name: &str) -> io::Result<File> {
        File::options().read(true).write(true).open(self.get_path(name))
    }

    fn create_file(&self, name: &str) -> io::Result<File> {
        File::options().read(true).write(true).create(true).truncate(true).open(self.get_path(name))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        fs::rename(self.get_path(old_name), self.get_path(new_name))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.get_path(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.directory.sync_all()
    }

    fn generate_salt(&self) -> u32 {
        RandomState::new().hash_one(&self.path) as u32
    }
}

impl DiskFile for File {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.set_len(length)
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn write_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }
}
