//! Messages between members. Enum variants are encoded by position: append, and never reorder.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_proto::elapsed_time::TimestampAge;
use torpor_proto::message::Lane;
use torpor_proto::named_feed::FeedRequest;
use torpor_proto::placement::{
    BatchId, Decision, DecisionRequest, FromPlacement, PlacementRequest, PlacementResponse,
    RegionReport, ToPlacement,
};
use torpor_proto::raft::{LogPosition, RaftMessage, WonElection};
use torpor_proto::stamp::{CertificationResult, Observation};
use torpor_proto::timeline::HistoryPosition;
use torpor_proto::txn::AttemptId;
use torpor_proto::version::NodeVersion;
use torpor_proto::{Error, LogIndex, NodeId, Term, Timestamp, codec};

use crate::clock::RunningTime;
use crate::directory::DirectoryRequest;
use crate::links::LinkReport;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Envelope {
    /// The sender's term when it sent the message. The receiver adopts a higher term before it reads
    /// `body`, so every message that a leader handles as the leader confirms its term.
    pub term: Term,
    /// Present if the sender leads `term`.
    pub election: Option<WonElection>,
    /// The sender's commit position, if its term has no other leader for the receiver.
    pub commit: Option<LogPosition>,
    /// From a leader: no old disk can lose the entries up to this index.
    pub safe_index: LogIndex,
    pub unix_ms: u64,
    /// The wall clock of the third voter, which the receiver may not reach.
    pub third_clock: Option<(NodeId, u64)>,
    pub sync_latency: Duration,
    pub link: LinkReport,
    pub outage: Option<TimestampAge>,
    /// The stores that have reported to a follower since its previous message to the leader. A sender that is
    /// stopping adds its own ID to every message, which release 0.3.0 accepts and ignores.
    pub heard_stores: BTreeSet<NodeId>,
    pub forwarded_messages: Vec<ForwardedMessage>,
    /// The sender leads, and asks the receiver to have each of its syncs certified.
    pub needs_certification: bool,
    /// A running process links the sender to a timeline of the log, so no rollback is unrecorded.
    pub has_seen_live_timeline: bool,
    pub version: NodeVersion,
    pub body: Body,
}

/// A report, a list of lagging stores or an audit, on its way to the leader.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ForwardedMessage {
    pub store: NodeId,
    /// The member that has received it from `store`.
    pub member: NodeId,
    pub message: ToPlacement,
}

/// Returns the lane of a message between members, and whether it replicates the log or a snapshot.
pub fn classify_member_message(payload: &[u8]) -> (Lane, bool) {
    match codec::decode::<Envelope>(payload) {
        Ok(Envelope { body, .. }) => (body.get_lane(), body.is_replication()),
        Err(_) => (Lane::Interactive, false),
    }
}

/// Renders the payload of a message between members, for a trace.
pub fn format_member_message(payload: &[u8]) -> String {
    match codec::decode::<Envelope>(payload) {
        Ok(Envelope { term, body, .. }) => format!("Member {{ term: {term}, {body:?} }}"),
        Err(error) => error.to_string(),
    }
}

/// A number chosen by a leader. Never reused, because one process at most leads a term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LeaderSequence {
    pub term: Term,
    pub sequence: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    Raft(RaftMessage),
    /// `broadcast_at` is the leader's time if the heartbeat goes to both followers.
    Heartbeat {
        id: LeaderSequence,
        broadcast_at: Option<RunningTime>,
    },
    HeartbeatAck {
        id: LeaderSequence,
        broadcast_at: Option<RunningTime>,
    },
    /// Carries only the envelope, between members that have nothing else to say.
    Presence,
    /// The leader of `term` has stepped down. Followers relay this, as its links may be slow.
    Resignation {
        leader: NodeId,
        term: Term,
    },
    Batch {
        id: BatchId,
        request: BatchRequest,
    },
    BatchResult {
        id: BatchId,
        result: BatchResult,
    },
    SnapshotChunk(SnapshotChunk),
    SnapshotAck {
        transfer: LeaderSequence,
        chunk_index: u64,
    },
    /// The sender has restarted or given up since it acknowledged a chunk of this transfer.
    SnapshotAbandoned(LeaderSequence),
    /// The sender has applied the removal of the receiver.
    Removal,
    /// A read of the directory, from a member whose own state is not current.
    Read {
        id: BatchId,
        request: PlacementRequest,
    },
    /// `result` is `None` if the sender's state is not current either.
    ReadResult {
        id: BatchId,
        result: Option<Result<PlacementResponse, Error>>,
    },
    /// The receiver passes the leader's `message` to `store`, and to `next_member`, which does not
    /// answer the leader.
    ToStore {
        store: NodeId,
        message: FromPlacement,
        next_member: Option<NodeId>,
    },
    /// Answers a heartbeat without a commit, or a new leader's during a snapshot. The sender can vote for no rival of the leader of this term.
    VoteSynced(Term),
}

impl Body {
    /// Returns whether the receiver would put something of the sender's log into its own. No other body may rest on
    /// an uncertified stamp, unless it stays true without that stamp.
    pub fn is_replication(&self) -> bool {
        match self {
            Self::Raft(message) => !message.body.is_election_message(),
            Self::SnapshotChunk(_) => true,
            // The leader holds each until the state that it depends on is safe.
            Self::BatchResult { .. } | Self::ToStore { .. } => false,
            // A replacement commits only safe entries, and epochs check the routes.
            Self::Removal | Self::ReadResult { .. } => false,
            // They say nothing about a commit.
            Self::Heartbeat { .. }
            | Self::HeartbeatAck { .. }
            | Self::Presence
            | Self::Resignation { .. }
            | Self::Batch { .. }
            | Self::SnapshotAck { .. }
            | Self::SnapshotAbandoned(_)
            | Self::Read { .. }
            | Self::VoteSynced(_) => false,
        }
    }

    /// The control lane has all that an election or a timestamp waits for. That includes the log, which
    /// renews the timestamp bound.
    pub fn get_lane(&self) -> Lane {
        match self {
            Self::SnapshotChunk(_)
            | Self::Read { .. }
            | Self::ReadResult { .. }
            | Self::Batch {
                request:
                    BatchRequest::Directory(DirectoryRequest::StageSplitKeys { .. })
                    | BatchRequest::Regions(_),
                ..
            } => Lane::Bulk,
            Self::Batch { request: BatchRequest::Timestamps { .. }, .. }
            | Self::BatchResult { result: BatchResult::Timestamps { .. }, .. } => Lane::Control,
            Self::Batch { .. } | Self::BatchResult { .. } | Self::ToStore { .. } => {
                Lane::Interactive
            }
            Self::Raft(_)
            | Self::Heartbeat { .. }
            | Self::HeartbeatAck { .. }
            | Self::Presence
            | Self::Resignation { .. }
            | Self::SnapshotAck { .. }
            | Self::SnapshotAbandoned(_)
            | Self::Removal
            | Self::VoteSynced(_) => Lane::Control,
        }
    }
}

/// The messages that one flush sends.
pub(crate) type Outbox = Vec<(NodeId, Body)>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum BatchRequest {
    Timestamps {
        count: u32,
    },
    Decisions(DecisionBatch),
    Directory(DirectoryRequest),
    Regions(Vec<RegionReport>),
    /// Gives `BatchResult::Directory`.
    Feed(FeedRequest),
    /// Gives `BatchResult::Directory`.
    CheckHistory(HistoryPosition),
    Stamps(Vec<Observation>),
    /// Gives `BatchResult::Directory`, which all of its requesters share.
    RaiseBound(Timestamp),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DecisionBatch {
    pub requests: Vec<DecisionRequest>,
    pub finalized: Vec<AttemptId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum BatchResult {
    Timestamps { first: Timestamp, retry_window: Duration },
    Decisions(Vec<Decision>),
    Stamps(CertificationResult),
    Directory(Result<PlacementResponse, Error>),
    Regions { is_removed: Vec<bool> },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SnapshotChunk {
    pub transfer: LeaderSequence,
    pub applied: LogPosition,
    pub index: u64,
    /// An encoded [`Chunk`](crate::state::Chunk). `None` ends the snapshot.
    pub data: Option<Bytes>,
}
