//! Tables: many sorted rows in one compressed frame, which one log entry commits.
//!
//! A table stands for consecutive transactions of ordinary size, each with its own timestamp. No worker
//! reads its rows, and the engine turns them into a file. `torpor_engine::rows` defines the frame.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::deserialize_shared;
use crate::limits::{MAX_TXN_BYTES, check_limit};
use crate::txn::{Txn, TxnHeader};
use crate::{Error, KeyRange, Timestamp};

/// Of the rows before compression, with their lengths.
pub const MAX_TABLE_BYTES: usize = 24 << 20;
pub const MAX_TABLE_ROWS: usize = 250_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableRequest {
    /// Decides the outcome, and gives the header and the retry record. It has no mutation, and one read
    /// span, which contains the rows. A span that has any version can conflict, whatever its timestamp.
    pub txn: Txn,
    #[serde(deserialize_with = "deserialize_shared")]
    pub frame: Bytes,
}

impl TableRequest {
    /// Checks everything but the contents of `frame`.
    pub fn validate(&self) -> Result<(), Error> {
        self.txn.validate()?;
        let (mutation_count, span_count) =
            (self.txn.mutations.len(), self.txn.read_set.spans.len());
        if (mutation_count, span_count) != (0, 1) {
            return Err(Error::InvalidArgument(format!(
                "a table's transaction has {mutation_count} mutations and {span_count} read spans; \
                 expected 0 and 1"
            )));
        }
        check_limit("compressed table size in bytes", self.frame.len(), MAX_TXN_BYTES)
    }

    /// The request must be valid.
    pub fn get_range(&self) -> &KeyRange {
        &self.txn.read_set.spans[0]
    }
}

/// What the leader has found in a frame, so that applying the table need not read it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableSummary {
    pub txn_count: u16,
    /// Of the keys and values.
    pub byte_count: u32,
    pub min_deadline_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommittedTable {
    /// Of the first transaction. The others have the following timestamps.
    pub first_ts: Timestamp,
    /// Each transaction has its own partition hash, and its index mixed into the last two bytes of the ID.
    pub header: TxnHeader,
    pub range: KeyRange,
    pub summary: TableSummary,
    /// Its bytes count as measured, so that they cause no scan of the region.
    pub is_measured: bool,
    #[serde(deserialize_with = "deserialize_shared")]
    pub frame: Bytes,
}

impl CommittedTable {
    pub fn get_last_ts(&self) -> Timestamp {
        Timestamp(self.first_ts.0 + u64::from(self.summary.txn_count) - 1)
    }
}
