//! Writes versions into a table file outside RocksDB, for an ingestion.

use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::{fs, io};

use rocksdb::{Cache, Options, SstFileWriter};
use tempfile::TempPath;

use crate::database::Family;
use crate::error::{OrAbort, is_out_of_space};
use crate::options::{MemoryBudget, build_family_options};

pub const FILE_PREFIX: &str = "TORPOR-TABLE-";

/// A table file takes only its format from these, so their sizes do not matter.
static TABLE_OPTIONS: LazyLock<Options> = LazyLock::new(|| {
    build_family_options(Family::Versions, MemoryBudget::new(0), &Cache::new_lru_cache(0))
});

/// Each method returns `None` if the disk is full, and stops the process after any other error. A drop
/// removes the file.
pub struct TableFile {
    writer: SstFileWriter<'static>,
    path: TempPath,
    directory: PathBuf,
}

/// Removes the files of the tables that a crash has interrupted.
pub fn remove_unfinished_tables(directory: &Path) -> io::Result<()> {
    fs::read_dir(directory)?.try_for_each(|entry| match entry? {
        entry if entry.file_name().to_string_lossy().starts_with(FILE_PREFIX) => {
            fs::remove_file(entry.path())
        }
        _ => Ok(()),
    })
}

fn check_space(result: Result<(), rocksdb::Error>, directory: &Path) -> Option<()> {
    (!result.as_ref().is_err_and(is_out_of_space)).then(|| result.or_abort(directory))
}

impl TableFile {
    pub fn create(directory: &Path) -> Option<Self> {
        let path = match tempfile::Builder::new().prefix(FILE_PREFIX).tempfile_in(directory) {
            Err(error) if torpor_files::is_space_error(&error) => return None,
            result => result.or_abort(directory).into_temp_path(),
        };
        let writer = SstFileWriter::create(&TABLE_OPTIONS);
        check_space(writer.open(&path), directory)?;
        Some(Self { writer, path, directory: directory.to_owned() })
    }

    /// Takes keys in strictly ascending order.
    pub fn append_version(&mut self, key: &[u8], version: &[u8]) -> Option<()> {
        check_space(self.writer.put(key, version), &self.directory)
    }

    /// Syncs the file, which must have a version.
    pub fn finish(mut self) -> Option<TempPath> {
        check_space(self.writer.finish(), &self.directory).map(|()| self.path)
    }
}
