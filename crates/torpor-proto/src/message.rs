//! Messages between nodes. The transport may lose, delay or reorder them, but never duplicates one.

use std::num::NonZeroU32;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::batch::MessageBatch;
use crate::check::CheckMessage;
use crate::election::ElectionList;
use crate::limits::{MAX_ORIGIN_BYTES, check_key};
use crate::measured_size::{MeasuredSize, saturate_to_u32};
use crate::placement::{FromPlacement, GcSafePoint, ToPlacement, is_statistics_batch};
use crate::raft::{Entry, EntryData, LogPosition, RaftBody, RaftMessage, WonElection};
use crate::range_safe_points::RangeSafePoints;
use crate::request::{Reply, Request};
use crate::routed::Routed;
use crate::txn::{AttemptId, CommittedWrite, RetryRecord};
use crate::{Epoch, Key, KeyRange, LogIndex, RegionId, ReplicaId, Term, Timestamp};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeMessage {
    /// Between stores, for the worker that owns the region.
    Region(RegionMessage),
    /// Between stores, for the receiver's control.
    Check(Box<CheckMessage>),
    ToPlacement(ToPlacement),
    /// For a store's control.
    FromPlacement(FromPlacement),
    /// Between placement members. The placement crate defines the content.
    Member(Bytes),
    /// Between any nodes. The witness crate defines the content.
    Witness(Bytes),
    /// A request that one node's gateway sends to another. `id` is random or never reused.
    Request {
        id: u64,
        request: Box<Request>,
    },
    Reply {
        id: u64,
        reply: Box<Reply>,
    },
    /// A recovery of the placement service has removed the receiver. The sender serves in `generation`.
    Fenced {
        generation: u32,
    },
    /// From a fenced node: `generation` serves, so a receiver that runs in an earlier one is removed too.
    Superseded {
        generation: u32,
    },
    /// Between stores, for the receiver's control.
    Elections(ElectionList),
    /// Between any nodes.
    Routed(Box<Routed>),
    /// From version 7 on. Between stores, for the workers that own its regions.
    Batch(MessageBatch),
    /// Replaces `Check`. It stays the last variant.
    #[cfg(feature = "test-next-version")]
    NextVersionCheck(Box<CheckMessage>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionMessage {
    pub region: RegionId,
    pub from: ReplicaId,
    pub to: ReplicaId,
    /// Present if the sender has won its term, and `body` can depend on its log.
    pub election: Option<WonElection>,
    pub body: RegionBody,
}

/// Matches a reply to a request. Never reused, also across restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct QueryId {
    pub incarnation: u64,
    pub sequence: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RegionBody {
    Raft(RaftMessage),
    /// The leader of `position.term` has committed its entry at `position`.
    CommitNotice(LogPosition),
    /// A follower asks for a read index. `term` is its own, as of a moment after the read began.
    ReadIndexRequest {
        id: QueryId,
        term: Term,
        scope: ReadScope,
    },
    /// The leader's commit position, or `None` if the sender cannot give a read index.
    ReadIndexReply {
        id: QueryId,
        commit: Option<LogPosition>,
    },
    /// A leader asks for the follower's term, to confirm its own for a read.
    TermRequest {
        id: QueryId,
    },
    TermReply {
        id: QueryId,
        term: Term,
    },
    /// The receiver is behind the leader's log, or does not exist.
    SnapshotOffer(Box<SnapshotOffer>),
    SnapshotPull(Box<SnapshotPull>),
    /// `chunk` is `None` if the sender cannot serve the pull. The points are the sender's, as of a
    /// moment after it read the chunk. `range_safe_points` is restricted to the pulled range.
    SnapshotChunk {
        id: QueryId,
        chunk: Option<Box<DataChunk>>,
        gc_safe_point: GcSafePoint,
        range_safe_points: Option<RangeSafePoints>,
    },
    /// The addressed replica does not exist yet. It needs a snapshot, or its store's split.
    ReplicaMissing,
    /// Answers a pre-vote. The sender has been removed, or has a longer log and a leader.
    CandidateOutdated,
    /// The sender has just been created.
    ReplicaCreated,
    /// Answers an offer: the store is full, and holds none of the region's keys.
    CreationDeferred,
    /// A replica of a merge's target tells its leader about the source replica on its own store.
    MergeReport {
        source: RegionId,
        source_epoch: Epoch,
        status: SourceStatus,
    },
    /// A replica of a merge's source tells its leader that the merge at `epoch` was rolled back.
    Unfreeze {
        epoch: Epoch,
    },
    /// The entry that ends `epoch` is committed, and the receiver's log holds it.
    ChangeNotice {
        epoch: Epoch,
    },
    /// Asks whether the chunk of a pull is lost or only slow.
    ChunkProbe {
        id: QueryId,
    },
    /// Follows that chunk on its lane. So a receiver that still lacks the chunk requests it again.
    ChunkProbeReply {
        id: QueryId,
    },
    /// `AppendAccepted` from a voter that has the log, and not yet the data before it.
    LogOnlyAcceptance {
        term: Term,
        index: LogIndex,
    },
    /// The entries after `previous`, from such a voter to a candidate whose log ends there.
    LogSuffix {
        previous: LogPosition,
        entries: Vec<Entry>,
        /// The candidate can apply them, and so need not hold a long log in memory.
        is_committed: bool,
    },
    /// Asks for locks that an offer has omitted. The region has had its range since `range_epoch`.
    LockPull {
        range_epoch: Epoch,
        attempts: Vec<AttemptId>,
    },
    /// The encoding of some of those locks.
    LockChunk {
        range_epoch: Epoch,
        locks: Bytes,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotOffer {
    /// `None` if the sender does not lead.
    pub leader_term: Option<Term>,
    pub applied: LogPosition,
    /// The encoded region state at `applied`.
    pub state: Bytes,
    /// The locks of these attempts have no content in `state`.
    pub omitted_locks: Vec<AttemptId>,
    /// The sender's resolved timestamp is late, or it does not reach the third voter.
    pub is_urgent: bool,
    /// The third voter may have only the log, so the receiver must keep its data.
    pub is_data_needed: bool,
    /// The position before the sender's log, and a number of consecutive empty entries that end there.
    /// A receiver that lacks only those can continue from that log.
    pub log_start: (LogPosition, u8),
}

/// Asks for the data in `range` and `(since, until]`, from `cursor` on. An empty cursor starts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotPull {
    pub id: QueryId,
    /// The sender must have applied this index.
    pub applied_index: LogIndex,
    pub range: KeyRange,
    pub since: Timestamp,
    pub until: Timestamp,
    pub cursor: Bytes,
    /// The chunk may have this many times the usual size, within the sender's limit.
    pub size_factor: u8,
    /// The follower's. The sender raises its own to it.
    pub gc_safe_point: GcSafePoint,
    /// Likewise, for the keys of `range`.
    pub range_safe_points: Option<RangeSafePoints>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SourceStatus {
    /// The replica has durably applied the freeze, so its store holds all of the source's data.
    Frozen(SourceSummary),
    /// The source is past the merge's epoch, so that merge can no longer hold or freeze it.
    Released,
}

/// What a region knows about its data without reading it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredSummary", into = "StoredSummary")]
pub struct DataSummary {
    /// The highest timestamp of any version, retry record or released read span.
    pub newest_commit_ts: Timestamp,
    pub newest_delete_ts: Timestamp,
    pub measured: MeasuredSize,
    /// The bytes put, and the keys deleted, since that measurement.
    pub written_bytes: u32,
    pub deleted_key_count: u32,
    /// No key expires before this Unix time. `None` if no key has a deadline. It is in seconds,
    /// so that a hibernated replica stays small.
    pub next_expiry_secs: Option<NonZeroU32>,
}

impl DataSummary {
    pub fn get_next_expiry_ms(&self) -> Option<u64> {
        self.next_expiry_secs.map(|secs| 1000 * u64::from(secs.get()))
    }

    pub fn add_deadline(&mut self, deadline_ms: u64) {
        let secs = NonZeroU32::new((deadline_ms / 1000).clamp(1, u32::MAX.into()) as u32);
        self.next_expiry_secs = self.next_expiry_secs.into_iter().chain(secs).min();
    }
}

/// What the target of a merge takes over from the state of its source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredSummary", into = "StoredSummary")]
pub struct SourceSummary {
    pub data: DataSummary,
    /// The Unix time at which the source's latest gap has ended. It is 0 if the source was never recovered, or
    /// if a node of release 0.3.0 has encoded the summary.
    pub gap_end_secs: u32,
}

impl From<SourceSummary> for StoredSummary {
    fn from(summary: SourceSummary) -> Self {
        Self::from(summary.data).with_gap_end(summary.gap_end_secs)
    }
}

impl From<StoredSummary> for SourceSummary {
    fn from(stored: StoredSummary) -> Self {
        Self { gap_end_secs: stored.get_gap_end_secs(), data: stored.into() }
    }
}

/// The last integer has `next_expiry_secs` above `deleted_key_count`. Its length is variable, so without
/// a deadline this is the encoding of earlier releases.
#[derive(Serialize, Deserialize)]
pub struct StoredSummary(Timestamp, Timestamp, MeasuredSize, u64, u128);

impl StoredSummary {
    /// Puts `gap_end_secs` above `next_expiry_secs`, where a [`DataSummary`] ignores it.
    pub fn with_gap_end(mut self, gap_end_secs: u32) -> Self {
        self.4 |= u128::from(gap_end_secs) << 96;
        self
    }

    pub fn get_gap_end_secs(&self) -> u32 {
        (self.4 >> 96) as u32
    }
}

impl From<DataSummary> for StoredSummary {
    fn from(it: DataSummary) -> Self {
        let last = u128::from(it.next_expiry_secs.map_or(0, u32::from)) << 64
            | u128::from(it.deleted_key_count);
        Self(it.newest_commit_ts, it.newest_delete_ts, it.measured, it.written_bytes.into(), last)
    }
}

impl From<StoredSummary> for DataSummary {
    fn from(
        StoredSummary(newest_commit_ts, newest_delete_ts, measured, written_bytes, last): StoredSummary,
    ) -> Self {
        let deleted_key_count = saturate_to_u32(last as u64);
        let next_expiry_secs = NonZeroU32::new((last >> 64) as u32);
        Self {
            newest_commit_ts,
            newest_delete_ts,
            measured,
            written_bytes: saturate_to_u32(written_bytes),
            deleted_key_count,
            next_expiry_secs,
        }
    }
}

/// The writes that a read index must cover, besides those that are committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadScope {
    /// The writes that have reached the leader, to keys with this hash.
    KeyHash(u32),
    /// Every write that can commit at or below a timestamp issued before the request.
    Barrier,
}

/// A part of a region's stored data.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataChunk {
    /// In any order. One transaction's versions can be spread over several elements and chunks.
    pub writes: Vec<CommittedWrite>,
    pub retry_records: Vec<RetryRecord>,
    /// `None` in the last chunk.
    pub next_cursor: Option<Bytes>,
}

impl DataChunk {
    /// Lists the key of each version and of each retry record.
    pub fn list_keys(&self) -> impl Iterator<Item = &Key> {
        let mutations = self.writes.iter().flat_map(|write| &write.mutations);
        let anchor_keys = self.retry_records.iter().map(|record| &record.key.anchor_key);
        mutations.map(|mutation| mutation.key()).chain(anchor_keys)
    }

    /// Returns whether the chunk may be stored as data of `range`. A key outside it would change another
    /// region, and an engine cannot read back a key or an origin that no transaction could have written.
    pub fn is_valid_for(&self, range: &KeyRange) -> bool {
        self.list_keys().all(|key| check_key(key).is_ok() && range.contains(key))
            && self.writes.iter().all(|write| write.header.origin.len() <= MAX_ORIGIN_BYTES)
            && !self.writes.iter().flat_map(|write| &write.mutations).any(|it| it.is_add())
    }
}

/// Each lane has its own connection, so that bulk data never delays checks or Raft messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    Interactive,
    Bulk,
    /// For checks, lists of elections, the members' votes and timestamps, which must not wait behind large
    /// appends or calls.
    Control,
    /// Between stores, for the region messages and calls of the event loop with this index.
    Worker(u8),
}

impl NodeMessage {
    pub fn get_lane(&self) -> Lane {
        match self {
            Self::Region(message) => message.get_lane(),
            Self::ToPlacement(message) => message.get_lane(),
            Self::FromPlacement(message) => message.get_lane(),
            Self::Routed(routed) => routed.get_lane(),
            Self::Check(_) | Self::Elections(_) => Lane::Control,
            #[cfg(feature = "test-next-version")]
            Self::NextVersionCheck(_) => Lane::Control,
            _ => Lane::Interactive,
        }
    }
}

impl ToPlacement {
    /// The batches that share a frame with timestamps also share their lane. The report keeps that
    /// connection open to every member, so that a failover waits for no dial.
    pub fn get_lane(&self) -> Lane {
        match self {
            Self::Regions { reports, .. } if is_statistics_batch(reports) => Lane::Bulk,
            Self::Regions { .. } | Self::Audit(_) => Lane::Interactive,
            Self::Timestamps { .. }
            | Self::Decisions { .. }
            | Self::Stamps { .. }
            | Self::Report(_)
            | Self::LaggingStores(_) => Lane::Control,
        }
    }
}

impl FromPlacement {
    pub fn get_lane(&self) -> Lane {
        match self {
            Self::Timestamps { .. }
            | Self::Decisions { .. }
            | Self::Stamps { .. }
            | Self::Resuming => Lane::Control,
            _ => Lane::Interactive,
        }
    }
}

impl RegionBody {
    pub fn is_for_read(&self) -> bool {
        matches!(
            self,
            Self::ReadIndexRequest { .. }
                | Self::ReadIndexReply { .. }
                | Self::TermRequest { .. }
                | Self::TermReply { .. }
        )
    }

    pub fn is_snapshot_data(&self) -> bool {
        matches!(
            self,
            Self::SnapshotOffer { .. }
                | Self::SnapshotChunk { .. }
                | Self::ChunkProbe { .. }
                | Self::LockChunk { .. }
                | Self::ChunkProbeReply { .. }
        )
    }
}

impl RegionMessage {
    pub fn new(region: RegionId, from: ReplicaId, to: ReplicaId, body: RegionBody) -> Self {
        Self { region, from, to, election: None, body }
    }

    /// Lists the appended entries whose copy would cost more than a separate socket write.
    pub fn list_large_entries(&self) -> impl Iterator<Item = &EntryData> {
        const MIN_LARGE_ENTRY_BYTES: usize = 256 << 10;
        let entries = match &self.body {
            RegionBody::Raft(RaftMessage { body: RaftBody::Append { entries, .. }, .. }) => {
                &entries[..]
            }
            _ => &[],
        };
        entries.iter().map(|entry| &entry.data).filter(|data| data.len() >= MIN_LARGE_ENTRY_BYTES)
    }

    pub fn get_lane(&self) -> Lane {
        match self.body {
            RegionBody::SnapshotChunk { .. }
            | RegionBody::LockChunk { .. }
            | RegionBody::ChunkProbeReply { .. } => Lane::Bulk,
            _ => Lane::Interactive,
        }
    }
}
