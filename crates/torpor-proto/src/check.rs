//! The batched leader check: one message per neighbor and round.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::raft::LogPosition;
use crate::slowness::{Slowness, StoreSpeed};
use crate::{Epoch, LogIndex, NodeId, RegionId, ReplicaId, Term, Timestamp};

/// One end of a check session. It increases with every restart and every reset.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SessionNonce {
    pub incarnation: u64,
    pub reset_count: u64,
}

/// While a round is late, a *heartbeat* repeats the previous round without changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckMessage {
    pub sender_nonce: SessionNonce,
    /// The receiver's nonce as the sender knows it. With `sender_nonce` it names the session.
    pub receiver_nonce: SessionNonce,
    /// Counts the sender's messages in this session from 0.
    pub sequence: u64,
    /// The sender's round number, which increases throughout an incarnation.
    pub round: u64,
    /// The newest timestamp for which every worker of the sender has run the barrier.
    pub round_ts: Timestamp,
    /// Claims added, changed or withdrawn since the previous message.
    pub claims: Vec<ClaimUpdate>,
    /// Every claim of the sender has been sent in this session.
    pub is_synchronized: bool,
    /// The newest round of the receiver that every worker of the sender has examined.
    pub acknowledged: Option<RoundAcknowledgement>,
    /// The receiver's claims whose acceptance changed, up to and including that examination.
    pub claim_responses: Vec<ClaimResponse>,
    pub replica_queries: Vec<ReplicaQuery>,
    /// The sender has won elections or reset the session, so the receiver runs an extra round.
    pub is_urgent: bool,
    /// The sender has a replica of a region that names the receiver. A session ends when neither
    /// end needs it.
    pub is_needed: bool,
    /// The sender leads idle regions that prefer the receiver, so both probe their log disks.
    pub has_pending_returns: bool,
    pub status: StoreStatus,
    pub probe: Probe,
    pub disk_state: DiskState,
    pub congestion: Congestion,
    pub speed: StoreSpeed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DiskState {
    #[default]
    Normal,
    /// The store's regions take no new data, but still take deletions.
    Full,
    /// A deletion takes space before it frees any, and the accepted writes need the rest. It ends when
    /// those have been flushed and collected.
    Exhausted,
    /// The store waits for space that it cannot free by itself.
    OutOfSpace,
}

impl DiskState {
    pub fn is_full(self) -> bool {
        self >= Self::Full
    }
}

/// What a store cannot do at the rate at which it receives writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Congestion {
    #[default]
    None,
    /// Nothing, but it serves foreground requests, so it and its neighbors limit background work.
    Foreground,
    /// Nothing yet, but it has so many live feeds that its leaders let the write rate rise only gradually.
    ManyFeeds,
    /// Store them. Its leaders hold back bulk writes, and throttle all but the small ones.
    Storage,
    /// Pass them to its live feeds. Its leaders also throttle small writes.
    Feeds,
}

/// What a store says about itself and its neighbors. Elections follow from these statements alone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreStatus {
    pub health: Health,
    pub probation: Option<Probation>,
    /// Many of its leaders commit late, so its neighbors count their links to it as slow.
    pub has_late_commits: bool,
    /// One of [`Slowness::LOCAL`].
    pub slowness: Option<Slowness>,
    pub slowness_evidence: Option<crate::slowness::SlownessEvidence>,
    /// Its log disk has recently become slow, so it is handed no leadership by a faster neighbor.
    pub has_slow_disk: bool,
    /// A placement member that was paused is about to serve it, so a lack of timestamps will not last.
    pub awaits_resuming_member: bool,
    /// The neighbors that answer and can store entries, in ascending order.
    pub links: Vec<(NodeId, LinkState)>,
}

/// A recent reason to prefer other leaders, the weakest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Probation {
    /// The store has started, or was paused, isolated or unhealthy.
    AfterAbsence,
    /// One of its leaders could not commit, for a reason that the checks do not show.
    AfterStall,
}

impl StoreStatus {
    pub fn find_link(&self, neighbor: NodeId) -> Option<LinkState> {
        let index = self.links.binary_search_by_key(&neighbor, |(id, _)| *id).ok()?;
        Some(self.links[index].1)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LinkState {
    Good,
    /// Every recent round trip was long.
    Slow,
    /// The neighbor can follow, but says that it should not lead.
    Unhealthy,
}

/// Measures the round trip between two stores. Each time is the running time of the store that took it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probe {
    pub sent_at: Duration,
    /// The receiver's newest `sent_at` in this session, and how long ago it arrived.
    pub echo: Option<(Duration, Duration)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundAcknowledgement {
    pub round: u64,
    pub round_ts: Timestamp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimUpdate {
    pub region: RegionId,
    /// `None` withdraws the claim.
    pub claim: Option<Claim>,
}

/// A leader's statement to one replica that it leads the region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub leader: ReplicaId,
    pub recipient: ReplicaId,
    pub term: Term,
    /// As [`WonElection::last`](crate::raft::WonElection::last).
    pub election_position: Option<LogPosition>,
    pub epoch: Epoch,
    /// `None` until the leader has committed an entry in its term, while the region is frozen, and
    /// where the leader and the recipient are not a majority. Such a claim only blocks campaigns.
    pub indexes: Option<ClaimIndexes>,
    /// At least this many entries up to the commit index are empty. A hibernated recipient that lacks
    /// only those takes on the commit index without waking.
    pub empty_entry_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimIndexes {
    pub last: LogIndex,
    pub commit: LogIndex,
}

/// A follower's answer to a claim. It stands until another replaces it or the session ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimResponse {
    pub region: RegionId,
    /// The claim's term if it is accepted, and otherwise the higher term that supersedes it.
    pub term: Term,
    /// The follower's applied index if it accepts the claim. It may not be durable.
    pub accepted_at: Option<LogIndex>,
}

/// From a replica that has no claim, and cannot hear the third voter. A receiver with a current replica
/// hears both, so it campaigns by itself if the region has no leader. Any other receiver says so.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaQuery {
    pub region: RegionId,
    pub epoch: Epoch,
    pub from: ReplicaId,
    pub to: ReplicaId,
}

/// A store's opinion of itself. A store that is not healthy suspects itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum Health {
    #[default]
    Healthy,
    NoTimestamps,
    DiskStalled,
    /// The store is about to stop, and wants its followers to take over.
    Stopping,
    WorkerStalled,
    /// A flush or a read of the engine is overdue, but the log syncs and the write buffer has room.
    #[strum(serialize = "disk_stalled")]
    EngineStalled,
}

impl Health {
    /// Returns whether the store can be expected to acknowledge entries and votes.
    pub fn can_follow(self) -> bool {
        !matches!(self, Self::DiskStalled | Self::WorkerStalled)
    }
}
