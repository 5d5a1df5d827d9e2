//! The errors of the log. All of them are fatal to the node.

use std::io;
use std::path::PathBuf;

/// The reason that the owner of a record rejected it during recovery.
pub type ReplayError = Box<dyn std::error::Error + Send + Sync>;

#[derive(Debug, thiserror::Error)]
pub enum LogError {
    #[error("I/O error on log file {path}: {error}")]
    Io { path: PathBuf, error: io::Error },
    #[error("log directory {path} is locked by another process; stop that process first")]
    Locked { path: PathBuf },
    #[error("log file {path} is missing; replace this node, since it has lost synced data")]
    Missing { path: PathBuf },
    #[error(
        "log file {path} is corrupt at offset {offset}: {reason}; replace this node, since it has \
         lost synced data"
    )]
    Corrupt { path: PathBuf, offset: u64, reason: String },
    #[error(
        "log file {path} has format version {version}, but this build reads only version \
         {supported_version}; run the release that wrote it, or a newer one"
    )]
    UnsupportedVersion { path: PathBuf, version: u32, supported_version: u32 },
    #[error("cannot replay a record of the batch at offset {offset} of log file {path}: {error}")]
    Replay { path: PathBuf, offset: u64, error: ReplayError },
    #[error("a batch for log file {path} has {batch_bytes} bytes, above the limit of {max_bytes}")]
    BatchTooLarge { path: PathBuf, batch_bytes: usize, max_bytes: usize },
    #[error("log file {path} accepts no operation after an earlier failure; restart the node")]
    Poisoned { path: PathBuf },
}

impl LogError {
    pub(crate) fn from_io(path: PathBuf, error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::NotFound => Self::Missing { path },
            _ => Self::Io { path, error },
        }
    }
}
