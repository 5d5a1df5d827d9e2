//! Tells this cluster's history from one that a rollback of every node has abandoned.
//!
//! No node witnesses such a rollback, and the cluster keeps its ID. But the timestamp service starts
//! a *timeline* whenever it gets a new leader or resumes after a stall. So a position of the
//! abandoned history names a timeline that this history lacks, or has missed an [`Outage`] of it.
//!
//! That leaves the last positions before a [`Restart`]. They are valid after a crash and abandoned after a
//! rollback, with equal disks, so such a position must carry a proof.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Error, Timestamp};

/// A shorter interval between two timelines is no [`Outage`]. An ordinary failover stays below it,
/// and the time from a copy of every node to the restart from that copy exceeds it.
pub const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(1);

/// The members' replicated bound of the timestamps is at most this far ahead of the clock.
pub const BOUND_LEAD: Duration = Duration::from_millis(250);

/// The digests of release 0.2.0 cover this interval. It assumed that no commit is in progress for longer.
pub const LEGACY_DIGEST_INTERVAL: Duration = Duration::from_secs(4);

/// The timestamp above which a timeline issues. Its counter is random, so two histories do not share
/// an ID even if their clocks repeat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TimelineId(pub Timestamp);

impl TimelineId {
    /// The timeline of a checkpoint or a backup of release 0.1.0.
    pub const UNKNOWN: Self = Self(Timestamp::ZERO);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline {
    pub id: TimelineId,
    /// The earlier timelines of the list have issued nothing above this timestamp.
    pub previous_end_ts: Timestamp,
    /// False if the list may lack timelines between `previous_end_ts` and `id`.
    pub is_contiguous: bool,
}

impl Timeline {
    pub fn get_outage(&self) -> Option<Outage> {
        let (from_ts, to_ts) = (self.previous_end_ts, self.id.0);
        (self.is_contiguous && to_ts > from_ts.saturating_add(MIN_OUTAGE_DURATION))
            .then_some(Outage { from_ts, to_ts })
    }
}

/// The start of a timeline that no running process links to the previous one. Every node may have been
/// rolled back before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restart {
    pub id: TimelineId,
    /// The disks held every bound up to this one, and so every commit that preceded those bounds.
    pub reached_ts: Timestamp,
}

impl Restart {
    pub fn has_reached(&self, bound_ts: Timestamp) -> bool {
        bound_ts <= self.reached_ts
    }
}

/// The timelines of one history up to `bound_ts`. Every store keeps one, which outlasts all members.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimelineRecord {
    /// Ascending by ID.
    pub timelines: Vec<Timeline>,
    pub first_strict_id: Option<TimelineId>,
    #[serde(default)]
    pub restarts: Vec<Restart>,
    pub bound_ts: Timestamp,
}

/// A timestamp, with the history in which it was observed. The default is in every history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryPosition {
    /// A timeline of that history, with no [`Outage`] between it and `timestamp`, or any later one.
    pub timeline: TimelineId,
    pub timestamp: Timestamp,
    /// Zero, or a [`TimelineStatus::bound_ts`] that was requested after every read of the position.
    pub bound_ts: Timestamp,
}

impl HistoryPosition {
    pub fn create_abandoned_error(&self) -> Error {
        Error::InvalidArgument(format!(
            "timestamp {} is from an abandoned history: every node of the cluster was \
             rolled back to an earlier copy; discard the data derived from that history, and \
             start a new feed, export or full backup",
            self.timestamp
        ))
    }
}

/// This history has issued no timestamp strictly between `from_ts` and `to_ts`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outage {
    pub from_ts: Timestamp,
    pub to_ts: Timestamp,
}

impl Outage {
    pub fn contains(&self, timestamp: Timestamp) -> bool {
        self.from_ts < timestamp && timestamp < self.to_ts
    }
}

/// The first restart after a position, if the position's `bound_ts` does not show that it survived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnprovenRestart {
    pub restart: Restart,
    /// Release 0.2.0 wrote the position.
    pub is_legacy: bool,
}

/// The placement leader's description of its history.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimelineStatus {
    pub timeline: TimelineId,
    /// At least every timestamp that was issued before the request.
    pub current_ts: Timestamp,
    /// The outages within the retained history, in ascending order.
    pub outages: Vec<Outage>,
    /// Of the latest [`Restart`]. No rollback lies between two answers with the same one.
    pub restart_id: TimelineId,
    /// Only from `CheckHistory`. The position is then valid only if its digest proves that.
    pub unproven_restart: Option<UnprovenRestart>,
    /// Only from `RaiseBound`: a durable bound of the timestamps, which no disk held before the request.
    pub bound_ts: Timestamp,
}

impl TimelineStatus {
    pub fn get_position(&self) -> HistoryPosition {
        HistoryPosition {
            timeline: self.timeline,
            timestamp: self.current_ts,
            bound_ts: Timestamp::ZERO,
        }
    }
}
