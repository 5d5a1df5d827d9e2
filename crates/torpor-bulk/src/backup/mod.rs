//! Backups: a directory with a manifest and chunk files.
//!
//! A backup is a chain of layers. The first holds one snapshot, and each later one holds the changes
//! since its predecessor.

mod chunk;
mod create;
mod manifest;
mod restore;

pub use self::create::{BackupGap, BackupKind, BackupOptions, BackupSummary, create_backup};
pub use self::restore::{RestoreOptions, RestoreSummary, restore_backup, verify_backup};

/// Holds the progress of a restore, and exists only until that is complete. It is never restored.
const RESTORE_MARKER_KEY: &[u8] = b"\xff\xfftorpor/restore";
