//! Keeps a second name for the table of an ingestion, until the MANIFEST's content is certain.
//!
//! After a failed write or sync of the MANIFEST, RocksDB deletes its own name for the table, although the
//! record with that name may have reached the disk. The next start then restores the file. That gives the
//! state of a crash just after the ingestion.

use std::path::{Path, PathBuf};
use std::{fs, io};

use rocksdb::{DB, Options};
use torpor_files::{retry_until_space, sync_directory};

use crate::OpenError;
use crate::table_file::FILE_PREFIX;

/// The flush lock admits one ingestion at a time. RocksDB syncs the directory before the MANIFEST.
pub struct TableLink {
    pub path: PathBuf,
    /// `false` on a file system without hard links, where RocksDB must copy the table.
    pub is_hard_link: bool,
}

/// Release 0.3.0 removes this file as an unfinished table.
fn get_link_path(directory: &Path) -> PathBuf {
    directory.join(format!("{FILE_PREFIX}INGESTION"))
}

impl TableLink {
    pub fn create(directory: &Path, table_path: &Path) -> io::Result<Self> {
        let path = get_link_path(directory);
        let is_hard_link = fs::hard_link(table_path, &path).is_ok();
        if !is_hard_link {
            fs::rename(table_path, &path)?;
        }
        Ok(Self { path, is_hard_link })
    }
}

impl Drop for TableLink {
    fn drop(&mut self) {
        // RocksDB has removed it after a move. The next ingestion or start removes it after an error.
        let _ = fs::remove_file(&self.path);
    }
}

/// Must precede the start of RocksDB, which opens only a few tables and misses the others' absence.
pub fn restore_ingested_table(directory: &Path, options: &Options) -> Result<(), OpenError> {
    let link_path = get_link_path(directory);
    if !link_path.exists() {
        return Ok(());
    }
    let Some(path) = find_missing_table(directory, options)? else { return Ok(()) };
    // If another table is missing, RocksDB refuses this one by its size or its unique ID.
    retry_until_space(directory, || fs::rename(&link_path, &path))
        .and_then(|()| retry_until_space(directory, || sync_directory(directory)))
        .map_err(|source| OpenError::Io { path, source })
}

/// Returns a table of the versions that the MANIFEST names, and that does not exist.
fn find_missing_table(directory: &Path, options: &Options) -> Result<Option<PathBuf>, OpenError> {
    let find_missing = |name: &str| {
        let path = directory.join(Path::new(name).file_name()?);
        (name.ends_with(".sst") && path.try_exists().is_ok_and(|exists| !exists)).then_some(path)
    };
    match DB::open_for_read_only(options, directory, false).and_then(|db| db.live_files()) {
        Ok(files) => Ok(files.iter().find_map(|file| find_missing(&file.name))),
        Err(error) => match error.as_ref().split([' ', ':']).find_map(find_missing) {
            Some(path) => Ok(Some(path)),
            None => Err(OpenError::from_rocksdb(directory, error)),
        },
    }
}
