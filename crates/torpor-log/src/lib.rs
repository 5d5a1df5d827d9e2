//! The write-ahead log that all Raft groups of one node share.
//!
//! A log is a manifest and the segment files that it lists. A segment is a sequence of checksummed
//! batches, one for each [`Log::sync`], and a batch is a sequence of opaque records.
//!
//! # Torn writes and corruption
//!
//! A batch is written only after its predecessor is synced, so a crash can tear only the last
//! batch of the last segment. Recovery removes an invalid batch only if all of these hold, and
//! otherwise fails with an error that names the file:
//!
//! 1. It is in the last segment. The manifest has the length of every other one.
//! 2. No valid header follows it. Each sync is followed by an empty header, the *sync marker*, so
//!    this also covers the last synced batch, unless a power loss discarded the marker.
//! 3. The damage is consistent with an incomplete write. A batch only ever overwrites zeros, so a
//!    torn one is short, ends in zero, or has more all-zero sectors than its header counts.
//!
//! On ext4 with `data=writeback`, a crash can expose a new block's former content. There, a batch that
//! extends the file gets its header only after its body is synced, so rule 3 stays as strict.
//!
//! # Limits
//!
//! - The disk must write a 512-byte sector atomically, and leave other sectors intact.
//! - Truncating the last segment, or zeroing it to its end, looks like a torn write. So does damage
//!   to the last batch after a power loss discarded its marker, if it zeroes a sector or changes
//!   several bits of the header. The log then recovers a lower [`SyncPosition`], which witnesses
//!   detect as they do an old disk.

mod batch;
mod disk;
mod error;
mod log;
mod manifest;
mod recovery;
#[cfg(test)]
mod schema;

use serde::{Deserialize, Serialize};
pub use torpor_proto::stamp::SyncPosition;

pub use disk::{Disk, DiskFile, FileDisk, LogFile, MemoryDisk, MemoryFile};
pub use error::{LogError, ReplayError};
pub use log::Log;
pub use manifest::{FILE_NAME as MANIFEST_FILE_NAME, SEGMENT_SUFFIX};

/// The component that owns a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::FromRepr)]
#[repr(u8)]
pub enum Stream {
    /// The Raft state of a store or a placement member.
    Data = 1,
    Witness = 2,
}

/// Numbers the segments of one log in order of creation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SegmentId(u64);
