//! Event counts. The server exports them as metrics, and the simulator reports them as coverage.

use strum::{EnumCount, EnumIter, EnumMessage, IntoEnumIterator, IntoStaticStr};

#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, EnumIter, EnumMessage, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Counter {
    /// Hibernated replicas that woke.
    Wakeups,
    /// Replicas that hibernated.
    Hibernations,
    /// Campaigns started, each with a pre-vote.
    Campaigns,
    /// Campaigns started because a candidate's log was shorter.
    ForcedCampaigns,
    /// Elections won.
    Elections,
    /// Leaders that stepped down.
    StepDowns,
    /// Leaders that stepped down because they could not commit with healthy followers.
    StalledLeaders,
    /// Changes of range or membership that replicas applied or installed.
    EpochChanges,
    /// Pre-votes ignored because of a live claim.
    PreVotesIgnored,
    /// Per-region Raft and snapshot messages sent.
    RegionMessages,
    /// Messages sent to confirm reads.
    ReadMessages,
    /// Received message batches that could not be decoded to their end.
    MalformedBatches,
    /// Appends sent again after a follower made no progress.
    Retransmissions,
    /// Check rounds run.
    CheckRounds,
    /// Check messages sent.
    CheckMessages,
    /// Check messages sent in the next version's encoding.
    #[cfg(feature = "test-next-version")]
    NextVersionChecks,
    /// Check sessions reset by a gap or a restart.
    SessionResets,
    /// Claims sent.
    Claims,
    /// Claims rejected or revoked.
    ClaimRejections,
    /// Times that a neighbor became suspected.
    Suspicions,
    /// Timestamp batches sent to the placement service, retries included.
    TimestampRequests,
    /// Decision batches sent to the placement service, retries included.
    DecisionRequests,
    /// Certifications sent to the placement service, retries included.
    CertificationRequests,
    /// Batches of other stores passed on to the placement service.
    RelayedRequests,
    /// Relays abandoned because another path to the placement service answered first.
    RelayFailovers,
    /// Commit timestamps discarded and requested again.
    TimestampsDiscarded,
    /// Reads answered with data.
    Reads,
    /// Gets that shared the read index of another get of their key.
    JoinedGets,
    /// Requests that waited for a change of leader.
    LeaderWaits,
    /// Reads answered from the resolved timestamp, with no message.
    LocalPastReads,
    /// Reads that waited for writes in flight at the leader.
    ReadBarriers,
    /// Reads that asked for the decision of a lock.
    ReadLockQueries,
    /// Reads that found a lock's attempt committed, and used its values.
    ReadsThroughLocks,
    /// Reads refused as unavailable.
    ReadsRefused,
    /// Reads that this store sent to another replica, because it was slow or stalled.
    ReadsRedirected,
    /// One-region transactions committed.
    Commits,
    /// Locks proposed.
    Locks,
    /// Validations that continued on another thread, because they needed the disk or many lookups.
    Prefetches,
    /// Reserved reads answered from the resolution of the lock that they had waited for.
    ReservationHandoffs,
    /// Keys deleted because their deadline had passed.
    Expiries,
    /// Scans of a region for its earliest deadlines.
    DeadlineScans,
    /// Resolutions of committed locks that waited for their region's next entry.
    DeferredResolutions,
    /// Queries of undecided add locks that delay the resolution of a committed one.
    AddOrderQueries,
    /// One-region commits sent to a coordinator, because they add to a locked counter.
    AddRedirects,
    /// Requests that found a key in use by another transaction.
    LockWaits,
    /// Requests whose transaction had to release its other keys before it could wait.
    LockRestarts,
    /// Requests refused because their key had more waiters than it could serve in time.
    ContentionRefusals,
    /// Reservations of keys granted.
    Reservations,
    /// Abort decisions requested for a lock that has reached its timeout.
    LockTimeouts,
    /// Locks whose minimum commit timestamp was raised.
    LockPushes,
    /// Locks dropped because their attempt had already committed.
    LateLocksDropped,
    /// Transactions or lock requests that met a conflicting write.
    Conflicts,
    /// Retries answered from their retry record.
    RetriesDeduplicated,
    /// Requests refused as overloaded.
    Overloads,
    /// Chunks received of the locks that a snapshot offer has omitted.
    LockChunks,
    /// New replicas whose data was ingested as a table file.
    TableIngestions,
    /// Pulls repeated because the engine lacked a part of what the source had sent.
    TransferMismatches,
    /// Splits that gave their rows to a child that was already log-only.
    LateSplits,
    /// Key ranges kept as retained copies, because their replica had missed a change of its region.
    RangesRetained,
    /// Pulls of all versions that replace the rows of retained copies.
    ReplacingPulls,
    /// Pulls that free the deleted rows of retained copies on a full disk.
    PruningPulls,
    /// Key ranges that lost their last holder.
    RangesReleased,
    /// Key ranges whose rows were deleted.
    RangesDeleted,
    /// Pages of log entries moved from memory to disk.
    LogPagesStored,
    /// Reads of those pages.
    LogReads,
    /// Those reads whose entries a log-only replica has applied after its pull.
    LogReplays,
    /// Replicas that lost their pages to the budget or to a full disk.
    StoredLogsEvicted,
    /// Log entries applied.
    EntriesApplied,
    /// Snapshots installed.
    Snapshots,
    /// Snapshot chunks received.
    SnapshotChunks,
    /// Snapshot offers ignored because another replica, or data to be deleted, holds their range.
    SnapshotsBlocked,
    /// Times that a replica took a snapshot's state and the log before the data.
    LogOnlyStarts,
    /// Splits, merges and moves that a leader dropped, because only a log-only voter could commit them.
    ChangesWithdrawn,
    /// Times that a leader began to postpone its splits and promotions for a voter that is far behind.
    ChangesPostponed,
    /// Replicas created by a split or a snapshot.
    ReplicasCreated,
    /// Replicas removed after a move or a merge.
    ReplicasRemoved,
    /// Replicas dropped because they missed a merge or a collected deletion.
    ReplicasDiscarded,
    /// Splits applied.
    Splits,
    /// Merges applied.
    Merges,
    /// Merges rolled back.
    MergeRollbacks,
    /// Replica moves completed.
    Moves,
    /// Leadership transfers started.
    Transfers,
    /// Scans that measured a region's size.
    Measurements,
    /// Feed frames sent.
    FeedFrames,
    /// Feed batches read from the change index.
    FeedCatchUpBatches,
    /// Rounds in which a worker throttled writes, because it could not keep up with a live feed.
    FeedCongestedRounds,
    /// Polls of many regions that waited for a later step of their worker.
    FeedPollsDeferred,
    /// Polls that were answered before their regions were added.
    FeedAdditionsDeferred,
}

impl Counter {
    pub fn get_help(self) -> &'static str {
        self.get_documentation().unwrap_or_default()
    }
}

#[derive(Clone, Debug)]
pub struct Counters([u64; Counter::COUNT]);

impl Default for Counters {
    fn default() -> Self {
        Self([0; Counter::COUNT])
    }
}

impl Counters {
    pub(crate) fn add(&mut self, counter: Counter, count: u64) {
        self.0[counter as usize] += count;
    }

    pub(crate) fn increment(&mut self, counter: Counter) {
        self.0[counter as usize] += 1;
    }

    pub fn get(&self, counter: Counter) -> u64 {
        self.0[counter as usize]
    }

    pub fn iter(&self) -> impl Iterator<Item = (Counter, u64)> {
        Counter::iter().zip(self.0)
    }
}
