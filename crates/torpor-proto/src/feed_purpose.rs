//! What a backup or a restore stores with a named feed.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::named_feed::{HOLD_NAME_PREFIX, NamedFeed};
use crate::timeline::TimelineId;
use crate::{ClusterId, Timestamp, TxnId};

/// Holds the progress of a restore, and exists only until that is complete. It is never restored, and
/// no restored feed delivers it.
pub const RESTORE_MARKER_KEY: &[u8] = b"\xff\xfftorpor/restore";
/// Of a restore's transactions. No other may create [`RESTORE_MARKER_KEY`].
pub const RESTORE_ORIGIN: &str = "restore";

/// Follows [`HOLD_NAME_PREFIX`] in the name of the hold of a restore into an empty cluster.
pub const RESTORE_HOLD_OWNER: &str = "restore";

pub fn is_restore_hold_name(name: &str) -> bool {
    let owner = name.strip_prefix(HOLD_NAME_PREFIX).and_then(|it| it.split_once('-'));
    owner.is_some_and(|(owner, _)| owner == RESTORE_HOLD_OWNER)
}

/// No key expires while both such a hold and [`RESTORE_MARKER_KEY`] exist. The restore's later changes may
/// replace the deadline, and its feeds must deliver the deletion.
pub fn is_restore_hold(feed: &NamedFeed) -> bool {
    is_restore_hold_name(&feed.name) && feed.shards.iter().all(|shard| shard.failed_ts.is_none())
}

/// Returns the longest time between two listings of the feeds by one store. The polls of a large cluster
/// have a constant total rate.
pub fn get_feed_poll_interval(node_count: usize) -> Duration {
    Duration::from_secs(4).max(Duration::from_millis(300) * node_count as u32)
}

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
    /// For each shard, its acknowledged timestamp in the source, and the same position here. One more entry
    /// begins with the feed's `created_ts` in the source. Release 0.3.0 neither writes nor reads it.
    pub shard_starts: Vec<(Timestamp, Timestamp)>,
    /// From a shard's start up to this timestamp, each transaction repeats one of the source, in order.
    pub end_ts: Timestamp,
}

impl RestoredFeed {
    /// Returns zero if release 0.3.0 has restored the feed.
    pub fn get_source_created_ts(&self, shard_count: u32) -> Timestamp {
        self.shard_starts.get(shard_count as usize).map_or(Timestamp::ZERO, |entry| entry.0)
    }
}

/// Returns the commit timestamp in the source cluster of a transaction that a restore has repeated.
pub fn get_original_ts(id: TxnId) -> Timestamp {
    Timestamp(u128::from_be_bytes(id.0) as u64)
}

pub fn set_original_ts(id: &mut TxnId, original_ts: Timestamp) {
    id.0[8..].copy_from_slice(&original_ts.0.to_be_bytes());
}
