//! Finds the damaged file where RocksDB's error names none, or an intact one.

use std::path::{Path, PathBuf};
use std::{env, fs};

use rocksdb::{DB, IngestExternalFileOptions, Options};
use tempfile::TempDir;

const CURRENT_FILE: &str = "CURRENT";
const SCRATCH_PREFIX: &str = "TORPOR-SCRATCH-";
/// No record of a MANIFEST crosses the boundary of a block.
pub const BLOCK_BYTES: usize = 32 << 10;

/// Opens single table files through an empty database, since only an ingestion does that.
pub struct TableOpener {
    database: DB,
    _directory: TempDir,
}

impl TableOpener {
    /// Returns `None` if neither the system's temporary directory nor the engine's can hold a database.
    pub fn new(mut options: Options, engine_directory: &Path) -> Option<Self> {
        options.create_if_missing(true);
        [&env::temp_dir(), engine_directory].into_iter().find_map(|parent| {
            let directory = TempDir::with_prefix_in(SCRATCH_PREFIX, parent).ok()?;
            Some(Self { database: DB::open(&options, &directory).ok()?, _directory: directory })
        })
    }

    /// Reads the table's properties, its index and, with a filter policy in the options, its filter. It
    /// then refuses an intact table too before it copies it, since the table overlaps itself.
    pub fn open_table(&self, path: &Path) -> Result<(), rocksdb::Error> {
        let mut options = IngestExternalFileOptions::default();
        options.set_allow_global_seqno(false);
        self.database.ingest_external_file_opts(&options, vec![path, path])
    }
}

/// Removes what a crash has left of each [`TableOpener`]. A failure costs only a few KiB.
pub fn remove_scratch_directories(engine_directory: &Path) {
    for entry in fs::read_dir(engine_directory).into_iter().flatten().flatten() {
        if entry.file_name().to_string_lossy().starts_with(SCRATCH_PREFIX) {
            let _ = fs::remove_dir_all(entry.path());
        }
    }
}

/// Returns the path that the file `CURRENT` names.
pub fn find_manifest_path(directory: &Path) -> Option<PathBuf> {
    let content = fs::read_to_string(directory.join(CURRENT_FILE)).ok()?;
    Some(directory.join(content.strip_suffix('\n')?))
}

/// Returns the file in `directory` that explains the error `message`, unless that names it already.
pub fn find_damaged_file(directory: &Path, message: &str) -> Option<PathBuf> {
    let current_path = directory.join(CURRENT_FILE);
    if current_path.exists() && !find_manifest_path(directory).is_some_and(|path| path.is_file()) {
        return Some(current_path);
    }
    if message.contains(".sst") || message.starts_with("IO error") {
        return None;
    }
    let opener = TableOpener::new(Options::default(), directory)?;
    let is_damaged =
        |path: &PathBuf| opener.open_table(path).is_err_and(|it| message.contains(it.as_ref()));
    let paths = fs::read_dir(directory).ok()?.flatten().map(|entry| entry.path());
    paths.filter(|path| path.extension().is_some_and(|it| it == "sst")).find(is_damaged)
}

/// Refuses a record of a recyclable type, on which RocksDB's reader loops for ever. RocksDB writes
/// none to a MANIFEST. It reports all other damage itself, including an unreadable file.
pub fn check_manifest_record_types(path: &Path) -> Result<(), crate::OpenError> {
    /// Only for these does `log::Reader::ReadPhysicalRecord` return without consuming a byte.
    const RECYCLABLE_TYPES: [u8; 6] = [5, 6, 7, 8, 11, 131];
    for mut block in fs::read(path).unwrap_or_default().chunks(BLOCK_BYTES) {
        // A header starts with a checksum of 4 bytes.
        while let [_, _, _, _, length_low, length_high, record_type, rest @ ..] = block {
            if RECYCLABLE_TYPES.contains(record_type) {
                let cause = format!("a record has the invalid type {record_type}");
                return Err(crate::OpenError::Corrupt { path: path.to_owned(), cause });
            }
            let length = u16::from_le_bytes([*length_low, *length_high]);
            block = rest.get(usize::from(length)..).unwrap_or_default();
        }
    }
    Ok(())
}
