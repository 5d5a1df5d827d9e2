//! Checksums of a replica's rows, by which the replicas of a region are compared.

use serde::{Deserialize, Serialize};

use crate::{Key, KeyRange, Timestamp};

/// The largest [`ChecksumRequest::byte_limit`].
pub const MAX_CHECKSUM_BYTES: u64 = 256 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChecksumRequest {
    pub range: KeyRange,
    /// A replica whose resolved timestamp is lower answers `Unavailable`.
    pub read_ts: Timestamp,
    /// The scan stops after the key that takes [`Checksum::scanned_bytes`] to this size.
    pub byte_limit: u64,
    /// Asks for [`Checksum::rows`].
    pub lists_rows: bool,
}

/// Describes the rows from the start of the requested range up to `end`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum {
    /// Exclusive, and unbounded if empty.
    pub end: Key,
    /// Covers the key, the commit timestamp and the value of each row.
    pub hash: u64,
    pub row_count: u64,
    /// The size of the rows' keys and values.
    pub row_bytes: u64,
    /// The cost of the scan. It includes deleted keys, so it can differ between equal replicas.
    pub scanned_bytes: u64,
    pub rows: Vec<(Key, RowDigest)>,
}

/// Identifies the version of a row without its value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowDigest {
    pub commit_ts: Timestamp,
    pub value_hash: u64,
}
