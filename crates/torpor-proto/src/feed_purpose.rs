//! What a backup or a restore stores with a named feed.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::named_feed::{FeedDefinition, HOLD_NAME_PREFIX, NamedFeed};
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
#[serde(from = "EncodedRestoredFeed", into = "EncodedRestoredFeed")]
pub struct RestoredFeed {
    pub source_cluster: ClusterId,
    /// A checkpoint of an earlier timeline may be from a history that a rollback has abandoned.
    pub source_restart_id: TimelineId,
    /// The source's changes above this timestamp are lost.
    pub restored_ts: Timestamp,
    /// For each shard, its acknowledged timestamp in the source, and the same position here, which is above zero.
    pub shard_starts: Vec<(Timestamp, Timestamp)>,
    /// From a shard's start up to this timestamp, each transaction repeats one of the source, in order.
    pub end_ts: Timestamp,
    /// The feed's `created_ts` in the source. Zero if release 0.3.0 has restored it.
    pub source_created_ts: Timestamp,
    /// The same in the first cluster of a chain of restores, as far as its backups have recorded that.
    pub first_created_ts: Timestamp,
}

/// Clients of release 0.4.0 decode this in any cluster version, so it can gain no field. The two creation
/// times follow the shards' entries, each with a position of zero.
#[derive(Serialize, Deserialize)]
#[serde(rename = "RestoredFeed")]
struct EncodedRestoredFeed {
    source_cluster: ClusterId,
    source_restart_id: TimelineId,
    restored_ts: Timestamp,
    shard_starts: Vec<(Timestamp, Timestamp)>,
    end_ts: Timestamp,
}

impl From<RestoredFeed> for EncodedRestoredFeed {
    fn from(feed: RestoredFeed) -> Self {
        let RestoredFeed {
            source_cluster,
            source_restart_id,
            restored_ts,
            mut shard_starts,
            end_ts,
            source_created_ts,
            first_created_ts,
        } = feed;
        // A feed of an earlier release keeps its bytes, and so its part of a checksum.
        let entry_count = match first_created_ts == source_created_ts {
            true => usize::from(source_created_ts != Timestamp::ZERO),
            false => 2,
        };
        let entries = [source_created_ts, first_created_ts].map(|it| (it, Timestamp::ZERO));
        shard_starts.extend(&entries[..entry_count]);
        Self { source_cluster, source_restart_id, restored_ts, shard_starts, end_ts }
    }
}

impl From<EncodedRestoredFeed> for RestoredFeed {
    fn from(feed: EncodedRestoredFeed) -> Self {
        let EncodedRestoredFeed {
            source_cluster,
            source_restart_id,
            restored_ts,
            shard_starts,
            end_ts,
        } = feed;
        let (shard_starts, creations): (Vec<_>, Vec<_>) =
            shard_starts.into_iter().partition(|it| it.1 != Timestamp::ZERO);
        let [source_created_ts, first_created_ts] =
            [creations.first(), creations.last()].map(|it| it.map_or(Timestamp::ZERO, |it| it.0));
        Self {
            source_cluster,
            source_restart_id,
            restored_ts,
            shard_starts,
            end_ts,
            source_created_ts,
            first_created_ts,
        }
    }
}

impl FeedDefinition {
    /// Returns `None` unless the feed is restored.
    pub fn find_first_created_ts(&self) -> Option<Timestamp> {
        match &self.purpose {
            Some(FeedPurpose::Restored(restored)) => Some(restored.first_created_ts),
            _ => None,
        }
    }
}

/// Returns the commit timestamp in the source cluster of a transaction that a restore has repeated.
pub fn get_original_ts(id: TxnId) -> Timestamp {
    Timestamp(u128::from_be_bytes(id.0) as u64)
}

pub fn set_original_ts(id: &mut TxnId, original_ts: Timestamp) {
    id.0[8..].copy_from_slice(&original_ts.0.to_be_bytes());
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn restored_feed_of_each_release_keeps_its_bytes() {
        for (creations, expected) in
            [(&[][..], [0, 0]), (&[7], [7, 7]), (&[7, 3], [7, 3]), (&[7, 0], [7, 0])]
        {
            let starts = [(Timestamp(40), Timestamp(100)), (Timestamp(50), Timestamp(110))];
            let entries = creations.iter().map(|it| (Timestamp(*it), Timestamp::ZERO));
            let bytes = codec::encode(&EncodedRestoredFeed {
                source_cluster: ClusterId(1),
                source_restart_id: TimelineId::UNKNOWN,
                restored_ts: Timestamp(80),
                shard_starts: starts.into_iter().chain(entries).collect(),
                end_ts: Timestamp(120),
            });
            let feed: RestoredFeed = codec::decode(&bytes).unwrap();
            assert_eq!(feed.shard_starts, starts);
            assert_eq!([feed.source_created_ts.0, feed.first_created_ts.0], expected);
            assert_eq!(codec::encode(&feed), bytes);
        }
    }
}
