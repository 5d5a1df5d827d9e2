//! Errors while opening, which are returned, and later errors, which stop the process.

use std::fmt::Display;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use crate::damage::find_damaged_file;
use crate::marker::FORMAT_VERSION;

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("cannot access {path}: {source}")]
    Io { path: PathBuf, source: io::Error },
    #[error(
        "{path} has engine format version {version}, but this binary supports only version \
         {FORMAT_VERSION}; run the version of Torpor that wrote it"
    )]
    UnsupportedFormat { path: PathBuf, version: u32 },
    #[error("{path} is corrupt: {cause}; restart the store with an empty data directory")]
    Corrupt { path: PathBuf, cause: String },
    #[error("cannot open the engine in {path}: {source}")]
    RocksDb { path: PathBuf, source: rocksdb::Error },
}

impl OpenError {
    pub(crate) fn from_rocksdb(directory: &Path, source: rocksdb::Error) -> Self {
        let message = source.as_ref();
        match find_damaged_file(directory, message) {
            Some(path) => {
                // RocksDB appends a sentence that blames its MANIFEST.
                let cause = message.split("  The file ").next().unwrap_or_default().into();
                Self::Corrupt { path, cause }
            }
            None => Self::RocksDb { path: directory.to_owned(), source },
        }
    }
}

/// RocksDB's C interface gives an error only as text. This is that of its subcode `kNoSpace`.
///
/// While writes are stopped and no recovery runs, `DelayWrite` wraps the background error in `Incomplete`.
pub fn is_out_of_space(error: &impl AsRef<str>) -> bool {
    error
        .as_ref()
        .trim_start_matches("Result incomplete: ")
        .starts_with("IO error: No space left on device")
}

pub fn is_write_stall(error: &rocksdb::Error) -> bool {
    error.kind() == rocksdb::ErrorKind::Incomplete && error.as_ref().ends_with("Write stall")
}

pub trait OrAbort<T> {
    /// Stops the process on an error. A panic would stop only one thread, and the others could
    /// acknowledge writes that the engine has lost. RocksDB's own messages name the file.
    fn or_abort(self, directory: &Path) -> T;
}

impl<T, E: Display> OrAbort<T> for Result<T, E> {
    fn or_abort(self, directory: &Path) -> T {
        self.unwrap_or_else(|error| {
            let mut error = error.to_string();
            if let Some(path) = find_damaged_file(directory, &error) {
                error += &format!(" in {}", path.display());
            }
            let directory = directory.display();
            // A closed standard error must not prevent the abort.
            let _ = writeln!(io::stderr(), "fatal: the engine in {directory} failed: {error}");
            std::process::abort()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wrapped_background_error_is_out_of_space_only_for_enospc() {
        for (message, expected) in [
            ("IO error: No space left on device: While appending to file: 9.sst", true),
            ("IO error: While appending to file: 9.sst: Input/output error", false),
            ("Write stall", false),
        ] {
            assert_eq!(is_out_of_space(&message), expected);
            assert_eq!(is_out_of_space(&format!("Result incomplete: {message}")), expected);
        }
    }
}
