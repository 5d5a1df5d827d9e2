//! The limits on user input.

use std::time::Duration;

use crate::{Error, KeyRange};

pub const MAX_KEY_BYTES: usize = 4 << 10;
pub const MAX_VALUE_BYTES: usize = 1 << 20;
pub const MAX_TXN_BYTES: usize = 8 << 20;
/// A restore repeats a transaction with the results of its adds, of up to 20 bytes each, and with a fence.
pub const MAX_REPLAYED_TXN_BYTES: usize = MAX_TXN_BYTES + 20 * MAX_TXN_KEYS + 4 * MAX_KEY_BYTES;
pub const MAX_TXN_KEYS: usize = 10_000;
pub const MAX_ORIGIN_BYTES: usize = 256;
pub const MAX_SKIPPED_ORIGINS: usize = 64;
/// The most keys in one multi-key get, and the most rows in one page of a scan.
pub const MAX_READ_KEYS: usize = 10_000;
/// A read stops after the row that takes its response past this size.
pub const MAX_READ_BYTES: usize = 2 << 20;
/// The promised bound on the resolved lag.
pub const MAX_RESOLVED_LAG_MS: u64 = 3000;

/// The longest time that a request waits at a leader for a key.
pub const MAX_LOCK_WAIT: Duration = Duration::from_secs(3);
/// The attempt of a lock this old is aborted, unless it has committed or has a lease.
pub const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a transaction's reservation lasts, and how long a request may wait while it holds other keys.
pub const RESERVATION_TIMEOUT: Duration = Duration::from_millis(500);
/// For a bulk command whose commits take longer to arrive. It covers 1 MiB at 1.6 Mbit/s.
pub const MAX_RESERVATION_LIFETIME: Duration = Duration::from_secs(8);

pub fn check_limit(subject: &str, actual: usize, limit: usize) -> Result<(), Error> {
    if actual > limit {
        return Err(Error::TooLarge(format!("{subject} is {actual}, above the limit of {limit}")));
    }
    Ok(())
}

pub fn check_key(key: &[u8]) -> Result<(), Error> {
    if key.is_empty() {
        return Err(Error::InvalidArgument("key is empty; a key has at least 1 byte".into()));
    }
    check_limit("key size in bytes", key.len(), MAX_KEY_BYTES)
}

/// The first poll of a subscription holds its ranges, and must fit in one message.
pub fn check_feed_bounds(bound_bytes: usize) -> Result<(), Error> {
    check_limit("range bound bytes of the feed", bound_bytes, 32 << 20)
}

pub fn check_range(range: &KeyRange) -> Result<(), Error> {
    // A bound can be the successor of a maximal key, which is one byte longer.
    let bound_bytes = range.start.len().max(range.end.len());
    check_limit("range bound size in bytes", bound_bytes, MAX_KEY_BYTES + 1)
}
