//! Reads of one region.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::feed::Shard;
use crate::limits::{MAX_READ_KEYS, check_key, check_limit, check_range};
use crate::txn::TxnIdentity;
use crate::{Error, Key, KeyRange, NodeId, Timestamp, Value};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadRequest {
    pub target: ReadTarget,
    pub consistency: Consistency,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadTarget {
    /// Strictly ascending keys.
    Keys(SmallVec<[Key; 1]>),
    Scan {
        range: KeyRange,
        is_reverse: bool,
        row_limit: u32,
        /// Selects rows by the transaction that wrote their visible version.
        shard: Shard,
    },
    /// From version 6 on. A forward `Scan` in which each value begins with the partition hash of its
    /// version, in 4 little-endian bytes.
    ScanWithPartitionHashes { range: KeyRange, row_limit: u32 },
}

/// Reserves keys in the leader's memory, so that other writers wait for `owner`.
/// Validation still decides the commit, so losing a reservation is safe.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReserveRequest {
    pub owner: TxnIdentity,
    /// Strictly ascending.
    pub keys: SmallVec<[Key; 1]>,
    /// The owner has reservations in other regions, so the request joins no queue.
    pub holds_other_keys: bool,
    /// The answer is a fresh snapshot of `keys`, instead of `Response::Reserved`.
    pub needs_read: bool,
    /// Counted from the grant. The leader limits it to `MAX_RESERVATION_LIFETIME`.
    pub lifetime: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Consistency {
    /// Reflects every write acknowledged before the read began. A read of one key takes no
    /// timestamp and returns no `read_ts`. Any other read is treated as `FreshSnapshot`.
    Fresh,
    /// A snapshot at a timestamp that is issued after the read began.
    FreshSnapshot,
    /// The snapshot at this timestamp, which must have been issued.
    At(Timestamp),
    /// The snapshot at the replica's resolved timestamp if that is at least this one, and
    /// otherwise `FreshSnapshot`.
    NotBefore(Timestamp),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    pub key: Key,
    pub value: Value,
    pub commit_ts: Timestamp,
    /// The Unix time after which the key is deleted.
    pub expires_at_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadResponse {
    /// The rows that exist, in the order of the read. Absent keys have no row.
    pub rows: SmallVec<[Row; 1]>,
    /// Set if the read stopped at a row or byte limit. It then covers the target up to and
    /// including this key, in the order of the read, and says nothing about the rest.
    pub last_covered_key: Option<Key>,
    pub read_ts: Option<Timestamp>,
    /// The store whose replica served the read.
    pub store: NodeId,
}

fn check_sorted_keys(keys: &[Key]) -> Result<(), Error> {
    check_limit("key count of the read", keys.len(), MAX_READ_KEYS)?;
    if keys.is_empty() || !keys.is_sorted_by(|left, right| left < right) {
        let message = "a read needs at least one key, in strictly ascending order";
        return Err(Error::InvalidArgument(message.into()));
    }
    keys.iter().try_for_each(|key| check_key(key))
}

impl ReadTarget {
    pub fn validate(&self) -> Result<(), Error> {
        match self {
            Self::Keys(keys) => check_sorted_keys(keys),
            Self::Scan { row_limit: 0, .. }
            | Self::ScanWithPartitionHashes { row_limit: 0, .. } => {
                Err(Error::InvalidArgument("row_limit is 0; it must be at least 1".into()))
            }
            Self::Scan { range, .. } | Self::ScanWithPartitionHashes { range, .. } => {
                check_range(range)
            }
        }
    }

    pub fn contains(&self, key: &Key) -> bool {
        match self {
            Self::Keys(keys) => keys.binary_search(key).is_ok(),
            Self::Scan { range, .. } | Self::ScanWithPartitionHashes { range, .. } => {
                range.contains(key)
            }
        }
    }

    pub fn is_within(&self, bounds: &KeyRange) -> bool {
        match self {
            Self::Keys(keys) => keys.iter().all(|key| bounds.contains(key)),
            Self::Scan { range, .. } | Self::ScanWithPartitionHashes { range, .. } => {
                bounds.contains_range(range)
            }
        }
    }
}
