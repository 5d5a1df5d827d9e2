//! What a store writes to its log and to its engine about regions.

use serde::{Deserialize, Serialize};
use torpor_proto::message::DataChunk;
use torpor_proto::placement::GcSafePoint;
use torpor_proto::raft::LogPosition;
use torpor_proto::range_safe_points::RangeSafePoints;
use torpor_proto::{Epoch, Key, KeyRange, LogIndex, RegionId, ReplicaId, Term, Timestamp};
use torpor_raft::{AppliedEntries, HardState, LogAppend};

use super::RegionState;
use crate::stored_log::StoredLog;

/// The engine's record of a region.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum StoredRegion {
    Replica(RegionRecord),
    Tombstone(Tombstone),
    LogOnly(RegionRecord, HeldData),
    /// A log-only replica's stored entries follow the record's position. Those of another precede it.
    WithLog(RegionRecord, Option<HeldData>, StoredLog),
}

/// What the engine holds for a log-only replica, which is less than its record's state implies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum HeldData {
    /// The replica does not hold its range either.
    Nothing,
    /// Every version at or below this timestamp.
    Through(Timestamp),
}

/// A log-only voter that has acknowledged this replica's entries, up to at least `index` in `term`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LogOnlyFollower {
    pub replica: ReplicaId,
    pub term: Term,
    pub index: LogIndex,
}

/// A replica as of one applied entry. The engine holds all data up to that entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RegionRecord {
    pub replica: ReplicaId,
    pub hard_state: HardState,
    pub applied: LogPosition,
    pub state: RegionState,
    /// The newest epoch that the directory has confirmed to this replica.
    pub reported_epoch: Epoch,
}

impl RegionRecord {
    /// Every replica of a new region starts here, as if a leader had been elected for this term.
    pub const INITIAL_POSITION: LogPosition = LogPosition { index: LogIndex(1), term: Term(1) };

    pub fn for_new_region(replica: ReplicaId, state: RegionState) -> Self {
        let applied = Self::INITIAL_POSITION;
        let hard_state = HardState { term: applied.term, vote: None };
        Self { replica, hard_state, applied, state, reported_epoch: Epoch(0) }
    }
}

/// Rows of a former replica that may be the last copy of their keys.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RetainedCopy {
    pub replica: ReplicaId,
    /// The replica's last state, narrowed to the retained keys.
    pub state: RegionState,
    /// The replica's last index and its term.
    pub log_end: LogPosition,
    /// The rows have every commit at or below this timestamp.
    pub complete_ts: Timestamp,
}

impl RetainedCopy {
    pub fn get_range(&self) -> &KeyRange {
        &self.state.descriptor.range
    }

    pub fn get_id(&self) -> (RegionId, Key) {
        (self.state.descriptor.id, self.get_range().start.clone())
    }

    pub fn narrow(&self, range: KeyRange) -> Self {
        let mut copy = self.clone();
        copy.state.locks = self.state.locks.iter().filter_map(|it| it.narrow(&range)).collect();
        (copy.state.descriptor.range, copy.state.merge) = (range, None);
        copy
    }
}

/// What remains of a replica, so that a delayed snapshot cannot bring it back without its memory.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Tombstone {
    /// The region, or this replica of it, no longer exists.
    Removed(ReplicaId),
    /// The replica is still a member, but had to drop its data and log. It returns with its vote, and
    /// only from a snapshot at `floor` or later, which covers every entry that it acknowledged.
    Discarded { replica: ReplicaId, hard_state: HardState, floor: LogPosition },
    /// The same, with a `floor` that is known to be committed.
    DiscardedAtCommit { replica: ReplicaId, hard_state: HardState, floor: LogPosition },
    /// The same for a replica that missed the end of `epoch`. Every later epoch covers its entries.
    Outdated { replica: ReplicaId, hard_state: HardState, epoch: Epoch },
}

impl Tombstone {
    pub fn get_replica(&self) -> ReplicaId {
        match *self {
            Self::Removed(replica)
            | Self::Discarded { replica, .. }
            | Self::DiscardedAtCommit { replica, .. }
            | Self::Outdated { replica, .. } => replica,
        }
    }

    /// Returns the vote of replica `id`, if it is still a member.
    pub fn find_hard_state(&self, id: ReplicaId) -> Option<HardState> {
        match *self {
            Self::Removed(_) => None,
            Self::Discarded { replica, hard_state, .. }
            | Self::DiscardedAtCommit { replica, hard_state, .. }
            | Self::Outdated { replica, hard_state, .. } => (replica == id).then_some(hard_state),
        }
    }

    pub fn has_removed(&self, id: ReplicaId) -> bool {
        match *self {
            Self::Removed(replica) => id <= replica,
            Self::Discarded { replica, .. }
            | Self::DiscardedAtCommit { replica, .. }
            | Self::Outdated { replica, .. } => id < replica,
        }
    }

    /// Returns whether replica `id` may exist with `state`, and its log applied up to `position`.
    pub fn admits(&self, id: ReplicaId, position: LogPosition, state: &RegionState) -> bool {
        match *self {
            Self::Discarded { replica, floor, .. }
            | Self::DiscardedAtCommit { replica, floor, .. }
                if replica == id =>
            {
                (position.term, position.index) >= (floor.term, floor.index)
            }
            Self::Outdated { replica, epoch, .. } if replica == id => {
                state.descriptor.epoch > epoch
            }
            _ => !self.has_removed(id),
        }
    }
}

/// One record of the store's log is a list of these.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum LogItem {
    Append {
        region: RegionId,
        append: LogAppend,
    },
    /// The replica has applied its log up to `index`. It precedes whatever relies on those entries,
    /// since the commit index is otherwise written only with later entries.
    Applied {
        region: RegionId,
        index: LogIndex,
    },
    /// Creates the replica, or replaces its state and log. Its data is in earlier items.
    Snapshot(Box<RegionRecord>),
    Import {
        region: RegionId,
        chunk: Box<DataChunk>,
        gc_safe_point: GcSafePoint,
    },
    Tombstone {
        region: RegionId,
        tombstone: Tombstone,
    },
    /// Nothing needs the data in this range any more.
    Release(KeyRange),
    /// Precedes an import whose sender may have collected up to these points.
    RangeSafePoints(RangeSafePoints),
    /// A pull has written versions of the region up to `max_commit_ts`.
    ImportBound {
        region: RegionId,
        max_commit_ts: Timestamp,
    },
    /// Is `Snapshot` without the data. The replica applies nothing until its next `Snapshot`.
    LogOnly(Box<RegionRecord>, HeldData),
    /// The log-only replica whose log starts after `base` has gained or dropped data.
    HeldData {
        region: RegionId,
        base: LogIndex,
        data: HeldData,
    },
    LogOnlyFollower {
        region: RegionId,
        follower: Option<LogOnlyFollower>,
    },
    /// What a replica with a log-only follower keeps in memory for the third voter, as of a checkpoint.
    RetainedEntries {
        region: RegionId,
        entries: AppliedEntries,
    },
    RetainedCopy(Box<RetainedCopy>),
    /// Ends the retained copy with this region and start key.
    RetainedCopyRelease((RegionId, Key)),
    /// A marker without an effect. It stays the last variant.
    #[cfg(feature = "test-next-version")]
    NextVersion(String),
}
