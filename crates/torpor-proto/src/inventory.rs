//! What a store contributes to the recovery of a placement service that has lost its majority.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::disaster::Gap;
use crate::elapsed_time::ElapsedTime;
use crate::named_feed::{FeedDefinition, ShardState};
use crate::placement::GcSafePoint;
use crate::raft::LogPosition;
use crate::range_safe_points::RangeSafePoints;
use crate::region::RegionDescriptor;
use crate::timeline::TimelineRecord;
use crate::txn::AttemptId;
use crate::{KeyRange, RegionId, ReplicaId, Timestamp, TxnId};

/// The replicas of one store that survive a rollback, each with the regions that it becomes. A region
/// that continues a retained copy is listed under its own, new ID.
pub type KeptReplicas = BTreeMap<RegionId, Vec<RegionDescriptor>>;

/// What the recoveries of the placement service have lost. Every store keeps it, so that it outlasts
/// an interrupted recovery and the loss of all members.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LossRecord {
    /// Ascending by `to_ts`.
    pub gaps: Vec<Gap>,
    /// Any key may lack commits above this timestamp, and no gap says so yet.
    pub pending_from_ts: Option<Timestamp>,
}

impl LossRecord {
    pub fn merge(&mut self, other: Self) {
        self.gaps.extend(other.gaps);
        self.gaps.sort_by_key(|gap| gap.to_ts);
        self.gaps.dedup_by_key(|gap| gap.to_ts);
        self.pending_from_ts = self.pending_from_ts.into_iter().chain(other.pending_from_ts).min();
    }

    /// Takes the record of a recovery, which may have been suspended during later ones. So no gap is dropped, and a
    /// pending loss ends only with a gap that covers it. `fenced_ts` is the store's newest timestamp at its latest fence.
    pub fn apply_update(&mut self, update: Self, fenced_ts: Timestamp) {
        let is_covered = |from_ts: &mut Timestamp| {
            let mut spans =
                update.gaps.iter().filter(|gap| gap.to_ts > fenced_ts).flat_map(|it| &it.spans);
            spans.any(|it| it.range == KeyRange::default() && it.from_ts <= *from_ts)
        };
        self.pending_from_ts.take_if(is_covered);
        self.merge(update);
    }
}

/// The parts of the placement state that no replica shows, and whose loss would extend every TTL or make a feed
/// skip changes. The stores take turns in saving a copy.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlacementExcerpt {
    /// The bound of the timestamps in that state.
    pub bound_ts: Timestamp,
    pub elapsed_time: Option<ElapsedTime>,
    pub seeks: Vec<FeedSeeks>,
}

/// The longest time that a seek waits for a store to save it.
pub const SEEK_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);

impl PlacementExcerpt {
    /// The creation of a feed counts as a seek of every shard at `created_ts`.
    pub fn has_seek(&self, name: &str, seek_ts: Timestamp) -> bool {
        self.seeks.iter().filter(|it| it.name == name).any(|it| {
            it.created_ts >= seek_ts || it.shards.iter().any(|(_, shard)| shard.seek_ts >= seek_ts)
        })
    }

    /// Keeps the newer one. Several states have the same bound, so these keep the seeks of both.
    pub fn merge(&mut self, mut other: Self) {
        match other.bound_ts.cmp(&self.bound_ts) {
            Ordering::Less => {}
            Ordering::Equal => {
                other.seeks.retain(|seeks| !self.seeks.contains(seeks));
                self.seeks.extend(other.seeks);
            }
            Ordering::Greater => *self = other,
        }
    }
}

/// One named feed, with the positions of its shards.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedSeeks {
    pub name: String,
    pub created_ts: Timestamp,
    /// Each with its index. An unfinished initial scan is at its start, which bounds the size.
    pub shards: Vec<(u32, ShardState)>,
    /// Set for the feed of a change log, which no consumer would miss and create again.
    pub log_definition: Option<Arc<FeedDefinition>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    pub replicas: Vec<ReplicaInventory>,
    /// The logs that continue beyond their `log_end`. Only a running store reports this.
    pub unapplied_ends: BTreeMap<RegionId, LogPosition>,
    /// The rows that former replicas have left, each with its descriptor narrowed to their range.
    pub retained_copies: Vec<ReplicaInventory>,
    /// The commit decisions in the log entries that have not been applied.
    pub commits: Vec<(AttemptId, Timestamp)>,
    /// The highest timestamp that the store has received or stored.
    pub newest_ts: Timestamp,
    /// The store has received this timestamp in the history of `timeline_record`.
    pub reached_ts: Timestamp,
    /// This process has saved `timeline_record`, so no rollback of every node has followed that.
    pub is_record_current: bool,
    pub timeline_record: TimelineRecord,
    /// The highest ID of a region that the store holds or has held.
    pub last_region_id: RegionId,
    /// The highest ID of a replica that the store has dropped. Only a stopped store reports this.
    pub last_dropped_replica: ReplicaId,
    /// `None` if the store has been through no recovery that wrote one.
    pub loss_record: Option<LossRecord>,
    pub gc_safe_point: GcSafePoint,
    pub range_safe_points: RangeSafePoints,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaInventory {
    /// Applied, and so committed.
    pub descriptor: RegionDescriptor,
    pub log_end: LogPosition,
    /// Unless it is log-only, the replica has every commit at or below this timestamp.
    pub complete_ts: Timestamp,
    /// A snapshot may have left versions that the log lacks. Only a stopped store reports this.
    pub has_unlogged_versions: bool,
    /// Its descriptor, log and locks are valid, but it lacks data.
    pub is_log_only: bool,
    pub size_bytes: u64,
    /// The locks at `log_end` that write.
    pub locks: Vec<LockInventory>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockInventory {
    pub attempt: AttemptId,
    pub txn: TxnId,
    pub min_commit_ts: Timestamp,
    /// From the lock's first written key through its last.
    pub range: KeyRange,
}

impl Inventory {
    pub fn merge(&mut self, other: Self) {
        self.replicas.extend(other.replicas);
        self.unapplied_ends.extend(other.unapplied_ends);
        self.retained_copies.extend(other.retained_copies);
        self.commits.extend(other.commits);
        self.newest_ts = self.newest_ts.max(other.newest_ts);
        self.reached_ts = self.reached_ts.max(other.reached_ts);
        self.is_record_current |= other.is_record_current;
        if other.timeline_record.bound_ts > self.timeline_record.bound_ts {
            self.timeline_record = other.timeline_record;
        }
        self.last_region_id = self.last_region_id.max(other.last_region_id);
        self.last_dropped_replica = self.last_dropped_replica.max(other.last_dropped_replica);
        if let Some(record) = other.loss_record {
            self.loss_record.get_or_insert_default().merge(record);
        }
        self.gc_safe_point = self.gc_safe_point.merge(other.gc_safe_point);
        self.range_safe_points = self.range_safe_points.merge(&other.range_safe_points);
    }
}
