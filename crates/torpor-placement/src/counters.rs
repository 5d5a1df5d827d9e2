//! Event counts for metrics.

use strum::{EnumCount, EnumIter, EnumMessage, IntoEnumIterator, IntoStaticStr};

/// The doc comment of a variant is its help text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, EnumIter, EnumMessage, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Counter {
    /// Timestamps that this member issued as the leader.
    TimestampsIssued,
    /// Commit decisions that this member appended as the leader.
    CommitDecisions,
    /// Abort decisions that this member appended as the leader.
    AbortDecisions,
    /// Decision queries that this member received as the leader.
    DecisionQueries,
    /// Request batches that this member sent to the leader, itself included.
    BatchesSent,
    /// Requests that the leader did not answer in time.
    RequestsExpired,
    /// Requests that were refused because a queue was full.
    RequestsOverloaded,
    /// Messages that were dropped as malformed or over a limit.
    InvalidMessages,
    /// Messages sent to other members.
    MemberMessagesSent,
    /// Pre-votes that this member started.
    Campaigns,
    /// Elections that this member won.
    ElectionsWon,
    /// Times that this member gave up leadership, for a slow disk or a lost majority.
    Resignations,
    /// Times that this member asked another to lead, because its own links or disk were slow.
    SlowLeaderTransfers,
    /// Bytes appended to the log.
    LogBytes,
    /// Completed checkpoints.
    Checkpoints,
    /// Snapshots installed from the leader.
    SnapshotsInstalled,
    /// Region reports that this member examined as the leader.
    RegionReports,
    /// Region reports that changed the directory.
    RegionUpdates,
    /// Splits that this member ordered as the leader.
    SplitsOrdered,
    /// Merges that this member ordered as the leader.
    MergesOrdered,
    /// Replica moves that this member ordered as the leader.
    MovesOrdered,
    /// Changes of the preferred leader that this member ordered as the leader.
    LeaderChangesOrdered,
    /// Moves and leader changes that this member ordered for a machine that was short of CPU time.
    SaturationRelocations,
    /// Moves that were canceled for a timeout or an unusable learner.
    MovesCanceled,
    /// Operations that the region's leader did not start in time.
    OperationsExpired,
}

impl Counter {
    pub fn get_help(self) -> &'static str {
        self.get_documentation().expect("every counter has a doc comment")
    }
}

#[derive(Clone, Debug, Default)]
pub struct Counters([u64; Counter::COUNT]);

impl Counters {
    pub fn get(&self, counter: Counter) -> u64 {
        self.0[counter as usize]
    }

    pub fn iter(&self) -> impl Iterator<Item = (Counter, u64)> + use<> {
        Counter::iter().zip(self.0)
    }

    pub(crate) fn add(&mut self, counter: Counter, amount: u64) {
        self.0[counter as usize] += amount;
    }
}
