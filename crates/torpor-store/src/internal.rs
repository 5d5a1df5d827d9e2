//! The messages between a store's control and its workers. They are opaque to the driver.

use std::sync::Arc;
use std::time::Duration;

use torpor_proto::audit::ReplicaAudit;
use torpor_proto::check::{ClaimResponse, ClaimUpdate, Congestion, ReplicaQuery};
use torpor_proto::elapsed_time::ElapsedTime;
use torpor_proto::election::ElectionList;
use torpor_proto::inspection::SlowestReplica;
use torpor_proto::message::SourceStatus;
use torpor_proto::placement::{Decision, DecisionRequest, GcSafePoint, RegionReport, StoreReport};
use torpor_proto::range_safe_points::RangeSafePoints;
use torpor_proto::region::{RegionCommand, RegionDescriptor};
use torpor_proto::txn::AttemptId;
use torpor_proto::{Epoch, Key, MonotonicTime, NodeId, RegionId, ReplicaId, Timestamp};

use crate::admin::MergeQuery;
use crate::control::SpeedSample;
use crate::lifecycle::{Handoff, RangeReleaseRequest};
use crate::liveness::Liveness;
use crate::read::{PlacementContact, ReadId};

#[derive(Debug)]
pub struct ToWorker(pub(crate) WorkerEvent);

impl ToWorker {
    pub fn is_round(&self) -> bool {
        matches!(self.0, WorkerEvent::Round(..))
    }
}

#[derive(Debug)]
pub struct ToControl {
    pub(crate) worker_index: usize,
    pub(crate) event: ControlEvent,
}

#[derive(Debug)]
pub(crate) enum WorkerEvent {
    Round(RoundInput, Arc<Liveness>),
    Liveness(Arc<Liveness>),
    Elections {
        from: NodeId,
        list: ElectionList,
    },
    /// Answers the worker's oldest `count` timestamp requests with consecutive timestamps.
    Timestamps {
        first: Timestamp,
        count: u32,
        retry_window: Duration,
    },
    Decisions(Vec<DecisionAnswer>),
    Command(Box<RegionCommand>),
    ReportAnswers(Vec<ReportAnswer>),
    Local {
        region: RegionId,
        message: LocalMessage,
    },
}

/// From one replica to another on the same store, which another worker can own.
#[derive(Debug)]
pub(crate) enum LocalMessage {
    Handoff(Box<Handoff>),
    HandoffDurable {
        child: RegionId,
    },
    /// From an outdated holder of the receiver's keys, whose log has no confirmed split.
    SplitMissed,
    MergeQuery(MergeQuery),
    /// Has the target send its query now instead of in the next round.
    SourceFrozen,
    /// The local source of this merge had not frozen at `time`.
    SourceUnfrozen {
        merge: (RegionId, Epoch),
        time: MonotonicTime,
    },
    SourceStatus {
        merge: (RegionId, Epoch),
        status: SourceStatus,
    },
    /// The source has outlived the epoch of this merge, which therefore never commits.
    MergeAbandoned {
        merge: (RegionId, Epoch),
    },
    /// The local target has applied the merge that ends this source.
    Absorbed,
}

#[derive(Clone, Debug)]
pub(crate) struct ReportAnswer {
    pub region: RegionId,
    pub replica: ReplicaId,
    pub epoch: Epoch,
    /// Set if the report was of a retained copy.
    pub retained_start: Option<Key>,
    pub is_removed: bool,
}

#[derive(Debug)]
pub(crate) enum ControlEvent {
    RoundFinished(Box<RoundReport>),
    RequestExtraRound,
    SendElections { to: NodeId, list: ElectionList },
    RequestTimestamps { count: u32 },
    RequestDecisions(Vec<(DecisionRequester, DecisionRequest)>),
    Report(Vec<RegionReport>),
    Relay { region: RegionId, message: LocalMessage },
}

/// What a worker needs a decision for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DecisionRequester {
    Read(ReadId),
    Leader(RegionId),
    /// A leader that resolves add locks in the order of their commit timestamps.
    AddOrder(RegionId),
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct DecisionAnswer {
    pub requester: DecisionRequester,
    pub attempt: AttemptId,
    /// `None` if the timestamp service did not answer in time.
    pub decision: Option<Decision>,
}

#[derive(Debug)]
pub(crate) struct RoundInput {
    /// The newest timestamp that the store has received. It repeats while none arrives.
    pub round_ts: Timestamp,
    /// The time that the store has run, without its pauses and without most of a late round.
    pub running_time: Duration,
    pub placement_contact: PlacementContact,
    /// For one worker to pass to the engine.
    pub gc_safe_point: Option<GcSafePoint>,
    pub range_safe_points: Option<RangeSafePoints>,
    /// As of about the first deadline since the start of the store.
    pub elapsed_time: Option<Arc<ElapsedTime>>,
    pub range_release_request: RangeReleaseRequest,
    pub is_audit_requested: bool,
    /// For one worker, since all share the log.
    pub needs_disk_probe: bool,
    /// The sessions that have ended.
    pub closed_sessions: Vec<NodeId>,
    /// The sessions that were reset or have received a message since the previous round.
    pub sessions: Vec<SessionInput>,
}

/// What one neighbor has sent about one worker's regions, since the previous round.
#[derive(Debug)]
pub(crate) struct SessionInput {
    pub neighbor: NodeId,
    /// A new session began before the rest.
    pub is_reset: bool,
    pub deltas: Deltas,
    pub watermarks: Watermarks,
}

/// The newest timestamps confirmed in a session. Both are zero in a new one.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Watermarks {
    /// Of the neighbor's rounds. It counts for the claims that this store accepts.
    pub received: Timestamp,
    /// Of this store's rounds. It counts for the claims that the neighbor accepts.
    pub acknowledged: Timestamp,
}

/// Changes in one direction of a session, in order.
#[derive(Clone, Debug, Default)]
pub(crate) struct Deltas {
    pub claims: Vec<ClaimUpdate>,
    pub claim_responses: Vec<ClaimResponse>,
    pub replica_queries: Vec<ReplicaQuery>,
}

impl Deltas {
    pub fn len(&self) -> usize {
        self.claims.len() + self.claim_responses.len() + self.replica_queries.len()
    }

    pub fn append(&mut self, mut later: Self) {
        self.claims.append(&mut later.claims);
        self.claim_responses.append(&mut later.claim_responses);
        self.replica_queries.append(&mut later.replica_queries);
    }
}

#[derive(Debug)]
pub(crate) struct RoundReport {
    /// The sessions that have deltas or unsent claims.
    pub sessions: Vec<SessionReport>,
    /// How long the oldest unsynced log write has waited, or the write buffer has been exhausted.
    pub sync_wait: Duration,
    pub counts: StoreReport,
    pub audit: Option<ReplicaAudit>,
    pub slowest: Option<Box<(SlowestReplica, RegionDescriptor)>>,
    /// The stores that the worker's regions name.
    pub neighbors: Vec<NodeId>,
    pub lagging_stores: Vec<NodeId>,
    /// The stores of the leaders' log-only followers.
    pub log_only_stores: Vec<NodeId>,
    pub range_release_request: RangeReleaseRequest,
    pub has_stalled_leader: bool,
    pub has_late_commits: bool,
    /// One of the worker's leaders has a key that expires.
    pub has_deadlines: bool,
    pub has_slow_disk: bool,
    pub speed_sample: SpeedSample,
    /// The stores that hibernated leaders wait to hand over to.
    pub preferred_stores: Vec<NodeId>,
    pub congestion: Congestion,
}

#[derive(Debug)]
pub(crate) struct SessionReport {
    pub neighbor: NodeId,
    pub deltas: Deltas,
    pub has_unsent_claims: bool,
}
