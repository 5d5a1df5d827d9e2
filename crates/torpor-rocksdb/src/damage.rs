//! Finds the damaged file where RocksDB's error names none, or an intact one.

use std::fs;
use std::path::{Path, PathBuf};

use rocksdb::DB;

const CURRENT_FILE: &str = "CURRENT";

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
    // Only an ingestion opens a single table. It then refuses an intact one too, for another reason.
    let scratch_directory = tempfile::tempdir().ok()?;
    let scratch = DB::open_default(scratch_directory.path()).ok()?;
    let is_damaged = |path: &PathBuf| {
        scratch
            .ingest_external_file(vec![path])
            .is_err_and(|error| message.contains(error.as_ref()))
    };
    let paths = fs::read_dir(directory).ok()?.flatten().map(|entry| entry.path());
    paths.filter(|path| path.extension().is_some_and(|it| it == "sst")).find(is_damaged)
}
