//! Finds the damaged file where RocksDB's error names none, or an intact one.

use std::fs;
use std::path::{Path, PathBuf};

const CURRENT_FILE: &str = "CURRENT";

/// Returns the path that the file `CURRENT` names.
pub fn find_manifest_path(directory: &Path) -> Option<PathBuf> {
    let content = fs::read_to_string(directory.join(CURRENT_FILE)).ok()?;
    Some(directory.join(content.strip_suffix('\n')?))
}
