//! The deadline of a key.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Error, Timestamp};

/// About 100 years.
const MAX_TTL_MS: u64 = 36_525 * 24 * 3_600_000;

/// When a version is deleted: once the cluster's time has reached `deadline_ms`, and `ttl_ms` has elapsed
/// since the time that is `ttl_ms` before it. A request sets one field, and its commit the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expiry {
    pub ttl_ms: u64,
    /// In Unix milliseconds, or 0 until the commit.
    pub deadline_ms: u64,
}

impl Expiry {
    pub const ENCODED_BYTES: usize = 16;

    /// `ttl` counts from the commit timestamp, and is rounded up to milliseconds.
    pub fn from_ttl(ttl: Duration) -> Self {
        Self {
            ttl_ms: ttl.as_nanos().div_ceil(1_000_000).try_into().unwrap_or(u64::MAX),
            deadline_ms: 0,
        }
    }

    pub fn from_deadline_ms(deadline_ms: u64) -> Self {
        Self { ttl_ms: 0, deadline_ms }
    }

    pub fn validate(self) -> Result<(), Error> {
        let (Self { ttl_ms, deadline_ms }, max_deadline_ms) =
            (self, Timestamp::MAX.physical_ms() - 1);
        let message = match deadline_ms {
            0 if !(1..=MAX_TTL_MS).contains(&ttl_ms) => {
                format!("ttl_ms is {ttl_ms}; it must be from 1 to {MAX_TTL_MS}")
            }
            _ if deadline_ms > max_deadline_ms => {
                format!("expires_at_ms is {deadline_ms}; it must be the Unix time in ms")
            }
            _ => return Ok(()),
        };
        Err(Error::InvalidArgument(message))
    }

    /// Completes the expiry of a request.
    pub fn start_at(self, commit_ts: Timestamp) -> Self {
        match (self.deadline_ms, commit_ts.physical_ms()) {
            (0, commit_ms) => Self { deadline_ms: commit_ms.saturating_add(self.ttl_ms), ..self },
            (deadline_ms, commit_ms) => {
                Self { ttl_ms: deadline_ms.saturating_sub(commit_ms), ..self }
            }
        }
    }

    pub fn to_bytes(self) -> [u8; Self::ENCODED_BYTES] {
        (u128::from(self.ttl_ms) << 64 | u128::from(self.deadline_ms)).to_be_bytes()
    }

    pub fn from_bytes(bytes: [u8; Self::ENCODED_BYTES]) -> Self {
        let fields = u128::from_be_bytes(bytes);
        Self { ttl_ms: (fields >> 64) as u64, deadline_ms: fields as u64 }
    }
}
