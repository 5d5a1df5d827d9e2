//! Messages between nodes. The transport may lose, delay or reorder them, but never duplicates one.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::check::CheckMessage;
use crate::placement::{FromPlacement, ToPlacement};
use crate::raft::{LogPosition, RaftMessage};
use crate::request::{Reply, Request};
use crate::txn::{CommittedWrite, RetryRecord};
use crate::{LogIndex, RegionId, ReplicaId, Term, Timestamp};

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
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionMessage {
    pub region: RegionId,
    pub from: ReplicaId,
    pub to: ReplicaId,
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
    /// The follower is behind the leader's log. `state` is the encoded region state at `applied`.
    SnapshotOffer {
        term: Term,
        applied: LogPosition,
        state: Bytes,
    },
    /// Asks for the region's data above `since`, from `cursor` on. An empty cursor starts.
    SnapshotPull {
        id: QueryId,
        applied_index: LogIndex,
        since: Timestamp,
        cursor: Bytes,
    },
    /// `chunk` is `None` if the sender cannot serve the pull.
    SnapshotChunk {
        id: QueryId,
        chunk: Option<Box<DataChunk>>,
    },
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

/// Each lane has its own connection, so that bulk data never delays checks or Raft messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    Interactive,
    Bulk,
}

impl RegionMessage {
    pub fn get_lane(&self) -> Lane {
        match self.body {
            RegionBody::SnapshotChunk { .. } => Lane::Bulk,
            _ => Lane::Interactive,
        }
    }
}
