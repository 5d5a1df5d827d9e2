//! The file operations that the log needs, so that the server and the simulator run the same code.

mod file;
mod memory;

use std::io;
use std::path::PathBuf;

pub use file::{FileDisk, LogFile};
pub use memory::{MemoryDisk, MemoryFile};

/// The unit that a disk writes atomically.
pub(crate) const SECTOR_BYTES: usize = 512;

/// One directory. A change to its entries is durable only after [`Disk::sync_directory`].
pub trait Disk {
    type File: DiskFile;

    /// Returns the path that error messages show for the file `name`.
    fn get_path(&self, name: &str) -> PathBuf;
    fn list_files(&self) -> io::Result<Vec<String>>;
    fn open_file(&self, name: &str) -> io::Result<Self::File>;
    /// Creates an empty file, replacing any file called `name`.
    fn create_file(&self, name: &str) -> io::Result<Self::File>;
    /// Atomically replaces any file called `new_name`.
    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()>;
    fn remove_file(&self, name: &str) -> io::Result<()>;
    fn sync_directory(&self) -> io::Result<()>;
    /// Returns a number that the authors of records cannot predict.
    fn generate_salt(&self) -> u32;
    /// Returns whether a crash can leave arbitrary bytes, and not only zeros, where a file has grown.
    fn exposes_stale_blocks(&self) -> bool;
}

/// An open file. A change to its content or length is durable only after [`DiskFile::sync`].
pub trait DiskFile {
    fn get_length(&self) -> io::Result<u64>;
    fn set_length(&self, length: u64) -> io::Result<()>;
    /// Fills all of `buffer`, or fails.
    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    fn write_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
    /// Advises that these synced bytes will not be read soon.
    fn evict_cached_bytes(&self, _offset: u64, _length: u64) {}
}
