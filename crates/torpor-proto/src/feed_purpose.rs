//! What a backup or a restore stores with a named feed.

use serde::{Deserialize, Serialize};

use crate::timeline::TimelineId;
use crate::{ClusterId, Timestamp, TxnId};

/// Holds the progress of a restore, and exists only until that is complete. It is never restored, and
/// no restored feed delivers it.
pub const RESTORE_MARKER_KEY: &[u8] = b"\xff\xfftorpor/restore";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedPurpose {
    /// The stores consume the feed, and append it to the log that starts at `start_ts` in this backup.
    ChangeLog {
        url: String,
        start_ts: Timestamp,
    },
    Restored(RestoredFeed),
}

/// Maps the positions of a feed in the cluster that was backed up to positions in this one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoredFeed {
    pub source_cluster: ClusterId,
    /// A checkpoint of an earlier timeline may be from a history that a rollback has abandoned.
    pub source_restart_id: TimelineId,
    /// The source's changes above this timestamp are lost.
    pub restored_ts: Timestamp,
    /// For each shard, its acknowledged timestamp in the source, and the same position here.
    pub shard_starts: Vec<(Timestamp, Timestamp)>,
    /// From a shard's start up to this timestamp, each transaction repeats one of the source, in order.
    pub end_ts: Timestamp,
}

/// Returns the commit timestamp in the source cluster of a transaction that a restore has repeated.
pub fn get_original_ts(id: TxnId) -> Timestamp {
    Timestamp(u128::from_be_bytes(id.0) as u64)
}

pub fn set_original_ts(id: &mut TxnId, original_ts: Timestamp) {
    id.0[8..].copy_from_slice(&original_ts.0.to_be_bytes());
}
