//! The protocols of the placement service.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::audit::ReplicaAudit;
use crate::check::Health;
use crate::elapsed_time::{ElapsedTime, TimestampAge};
use crate::inspection::{RegionSpan, SlowestReplica};
use crate::inventory::PlacementExcerpt;
use crate::named_feed::{FeedRequest, FeedResponse};
use crate::operator::{BulkCommand, OperatorRequest, OperatorResponse, RequestTime};
use crate::range_safe_points::RangeSafePoints;
use crate::region::{RegionCommand, RegionDescriptor};
use crate::restore::{RestoreDescription, RestoreRequest, RestoreSource};
use crate::route_page::RoutePage;
use crate::route_request::RouteQuery;
use crate::slowness::Slowness;
use crate::stamp::{CertificationResult, Observation};
use crate::timeline::{HistoryPosition, TimelineRecord, TimelineStatus};
use crate::txn::AttemptId;
use crate::version::{ClusterVersion, NodeVersion, VersionRange};
use crate::{ClusterId, Error, Key, KeyRange, NodeId, ReplicaId, Timestamp};

/// From a store's control to any placement member. A message can be sent again, to any member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToPlacement {
    /// Asks for `count` consecutive timestamps, all issued after this message was first sent.
    Timestamps { id: BatchId, count: u32 },
    /// `finalized` lists attempts whose every lock has been resolved through its region's log.
    Decisions { id: BatchId, requests: Vec<DecisionRequest>, finalized: Vec<AttemptId> },
    /// Sent to every member once a second.
    Report(Box<StoreReport>),
    /// Sent again until it is answered.
    Regions { id: BatchId, reports: Vec<RegionReport> },
    /// Precedes a report if the sender's leaders have had lagging voters since the previous one.
    /// It holds each such voter's store.
    LaggingStores(Vec<NodeId>),
    /// Answers [`FromPlacement::AuditRequest`].
    Audit(ReplicaAudit),
    /// Asks the placement log to certify `stamps`.
    Stamps { id: BatchId, stamps: Vec<Observation> },
}

/// From release 0.4.0 on, a learner repeats its report at this interval while its snapshot advances.
pub const PULL_REPORT_INTERVAL: Duration = Duration::from_secs(2);

/// Every replica reports each descriptor that it applies. A replica that has no leader reports to
/// learn whether it was removed, and a leader reports when its statistics change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionReport {
    /// Committed, but possibly outdated.
    pub descriptor: RegionDescriptor,
    pub replica: ReplicaId,
    /// Only from a leader.
    pub statistics: Option<RegionStatistics>,
    /// From any replica that causes a notable part of its store's work, every few seconds.
    pub load: Option<ReplicaLoad>,
    /// The replica has lost the keys in the range of `descriptor`, and its store asks whether it may
    /// delete their rows. Such a report changes no route.
    pub is_retained: bool,
}

impl RegionReport {
    pub fn count_bytes(&self) -> usize {
        size_of::<Self>() + self.descriptor.range.start.len() + self.descriptor.range.end.len()
    }

    /// One region can have several retained copies on a store, which this key distinguishes.
    pub fn find_retained_start(&self) -> Option<Key> {
        self.is_retained.then(|| self.descriptor.range.start.clone())
    }

    /// Returns whether no route, replica or split waits for this report. Its descriptor also has a
    /// report without statistics.
    pub fn is_statistics_only(&self) -> bool {
        self.statistics.as_ref().map_or(self.load.is_some(), |it| it.split_key.is_none())
    }
}

/// Returns whether a batch of `reports` may wait behind all other traffic to the placement service.
pub fn is_statistics_batch(reports: &[RegionReport]) -> bool {
    reports.iter().all(RegionReport::is_statistics_only)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionStatistics {
    /// An estimate, which counts overwritten versions until the next measurement.
    pub size_bytes: u64,
    /// Log entries per second. A busy leader reports every few seconds, and an idle one stops.
    pub write_rate: u32,
    /// The region is too large or too busy, and asks to be split here.
    pub split_key: Option<Key>,
}

/// The estimated cost of a replica's requests, in microseconds of CPU time per second.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaLoad {
    pub read_cost_rate: u32,
    /// Only from a leader.
    pub write_cost_rate: Option<u32>,
}

/// The history that stores may drop. Each field never decreases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GcSafePoint {
    /// Reads and feeds below this timestamp are refused. Of the versions at or below it, only each
    /// key's newest is needed, and not even that if it is a deletion.
    pub history_ts: Timestamp,
    /// Transactions first tried before this Unix time are refused, so their records are not needed.
    pub first_try_ms: u64,
}

impl GcSafePoint {
    /// Refuses a read, or the start of a feed, at a timestamp whose history may be incomplete.
    pub fn check_history(self, timestamp: Timestamp) -> Result<(), Error> {
        if timestamp < self.history_ts {
            return Err(Error::TooOld(format!(
                "timestamp {timestamp} is older than the retained history, which starts at {}",
                self.history_ts
            )));
        }
        Ok(())
    }

    pub fn merge(self, other: Self) -> Self {
        Self {
            history_ts: self.history_ts.max(other.history_ts),
            first_try_ms: self.first_try_ms.max(other.first_try_ms),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromPlacement {
    Timestamps {
        id: BatchId,
        first: Timestamp,
        /// The setting when they were issued, so that no commit is checked against an outdated one.
        retry_window: Duration,
    },
    /// One decision for each request, in order.
    Decisions {
        id: BatchId,
        decisions: Vec<Decision>,
    },
    /// Sent once the directory durably holds every reported descriptor, or a newer one for its keys.
    /// One flag for each report: whether the directory's region at its start key has a higher epoch,
    /// and is another region or lacks the reporting replica, which is not the last copy of its keys.
    Regions {
        id: BatchId,
        is_removed: Vec<bool>,
    },
    /// Sent to every voter's store, since the service does not know which leads. A store that has a
    /// later timestamp ignores them, since an operator may have asked for the opposite by then.
    Commands(Vec<RegionCommand>, Timestamp),
    /// Replicated before it is sent. It should move no more often than every few seconds.
    GcSafePoint(GcSafePoint),
    /// Follows a GC safe point that a named feed holds back.
    RangeSafePoints(RangeSafePoints),
    /// Follows every GC safe point: the named feed that holds it back, if any.
    HoldingFeed(Option<Box<str>>),
    /// Tells a store how old the timestamps from before its start are.
    ElapsedTime(Arc<ElapsedTime>),
    /// Its cost follows the store's replica count.
    AuditRequest,
    /// Refuses a request for timestamps. The sender was paused, has a leader, and serves within a second.
    Resuming,
    Stamps {
        id: BatchId,
        result: CertificationResult,
    },
    /// Answers a report whose stored version is behind.
    ClusterVersion(ClusterVersion),
}

/// Returns the cause and the remedy of a full disk whose history the feed `name` holds.
pub fn describe_holding_feed(name: &str) -> String {
    format!(
        "the named feed {name:?} holds history beyond the retention, deleted values included; \
         consume or drop it (`torpor feed status {name}` shows the size), or add space"
    )
}

/// The default for [`compute_frame_interval`]: a member or a relay receives 2,500 frames a second.
pub const PLACEMENT_FRAME_COST: Duration = Duration::from_micros(400);

/// Returns the time between two frames of each of `sender_count` senders, so that their receiver gets one
/// in each `frame_cost`. It is zero where a timer's resolution would cost more than the batching saves.
pub fn compute_frame_interval(frame_cost: Duration, sender_count: usize) -> Duration {
    const MIN_INTERVAL: Duration = Duration::from_micros(1500);
    Some(frame_cost * sender_count as u32).filter(|it| *it >= MIN_INTERVAL).unwrap_or_default()
}

/// Never reused by one store, also across restarts.
pub type BatchId = crate::message::QueryId;

/// The most timestamps, or decision requests, in one batch of a store.
pub const MAX_BATCH_LENGTH: u32 = 1 << 14;
pub const MAX_ROUTE_RANGES: usize = 256;
/// Ends the error for a request for routes that the directory does not have yet.
pub const UNREPORTED_REGION_CAUSE: &str = "has changed, and has not reported yet";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DecisionRequest {
    pub attempt: AttemptId,
    pub intent: DecisionIntent,
}

/// The first `Commit` or `Abort` of an attempt wins, and every request returns the winner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DecisionIntent {
    /// Aborts the attempt if its commit timestamp would follow the transaction's retry window.
    Commit {
        first_try_ms: u64,
    },
    /// Counts as a query while the attempt has a lease.
    Abort,
    Query,
    /// A query that gives the attempt a lease for [`ATTEMPT_LEASE_DURATION`].
    Renew,
}

pub const ATTEMPT_LEASE_DURATION: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Decision {
    Committed(Timestamp),
    Aborted,
    /// Answers only a query. `as_of` was issued after the query was sent, and the attempt can only
    /// commit above it.
    Undecided {
        as_of: Timestamp,
    },
    /// The attempt is below the GC safe point and has no record: it can no longer commit, and if
    /// it did commit, all of its locks have been resolved.
    Expired,
}

/// The sum of both fields is the store's capacity. Other programs' files count toward neither.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSpace {
    pub used_bytes: u64,
    /// What the store can add before it refuses new data.
    pub free_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreReport {
    /// Different at every start of the store.
    pub incarnation: u64,
    pub health: Health,
    pub slowness: Option<Slowness>,
    /// As [`StoreSpeed::cost_rate`](crate::slowness::StoreSpeed::cost_rate).
    pub cost_rate: u32,
    pub is_disk_full: bool,
    /// `None` until the store has measured it.
    pub disk_space: Option<DiskSpace>,
    pub replica_count: u64,
    /// The replicas that are voters by their own descriptors.
    pub voter_count: u64,
    pub leader_count: u64,
    pub awake_leader_count: u64,
    pub awake_replica_count: u64,
    pub slowest_replica: Option<SlowestReplica>,
    /// The age of that replica's resolved timestamp.
    pub resolved_lag_ms: u64,
    /// A replica has had no resolved timestamp since the store's restart, so that lag is a lower bound.
    pub is_catching_up: bool,
    /// The conflict count of the store's most contended key.
    pub max_conflict_count: u64,
    /// The voters that have a log without its data, and that reach another voter.
    pub log_only_count: u64,
    /// The snapshot chunks received since the store started.
    pub snapshot_chunk_count: u64,
    /// Neighbors that do not answer. A member shows only those that have been running.
    pub silent_neighbors: [Option<NodeId>; 16],
    pub outage: Option<TimestampAge>,
    pub version: NodeVersion,
    /// Asks for [`FromPlacement::ElapsedTime`].
    pub needs_elapsed_time: bool,
}

/// A request that any member answers, by itself or through the leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PlacementRequest {
    /// Answered from the member's own state, which can be stale.
    GetTopology,
    /// Returns up to `limit` consecutive regions that overlap `range`, the first one first.
    /// Answered from the member's own state, which can be stale.
    GetRoutes {
        range: KeyRange,
        limit: u32,
    },
    GetStatus,
    /// Registers a store, or updates its addresses. `token` is random and kept in the store's data
    /// directory, so a repeated request returns the same ID. Gives `Joined` or `Removed`.
    ///
    /// A new store removes the store that it `replaces`, whose replicas are then rebuilt at once. It
    /// also replaces a store with the same zone and peer address.
    Join {
        token: u64,
        zone: String,
        addresses: NodeAddresses,
        replaces: Option<NodeId>,
        versions: VersionRange,
    },
    /// Returns up to `limit` of the regions that were created on `store`, after the first `offset`.
    /// Gives `Unavailable` until the regions have been created.
    GetInitialRegions {
        store: NodeId,
        offset: u64,
        limit: u32,
    },
    /// Stages the strictly ascending split keys that follow the first `offset`, for `CreateRegions`.
    StageSplitKeys {
        offset: u64,
        keys: Vec<Key>,
    },
    /// Creates `split_key_count + 1` regions on the stores that have joined. It happens once.
    CreateRegions {
        split_key_count: u64,
        /// The [`hash_split_keys`] of the caller's keys, since another caller may have staged others.
        split_key_hash: u64,
    },
    /// Gives `Routes`, from the member's own state, which can be stale.
    GetRoutesAround(RouteQuery),
    /// Registers a blank process as the successor of a placement member: of `replaces`, or else of
    /// the one with the same zone and peer address. Gives `JoinedMember` or `Removed`.
    JoinMember {
        token: u64,
        zone: String,
        addresses: NodeAddresses,
        replaces: Option<NodeId>,
        versions: VersionRange,
    },
    Operate(OperatorRequest),
    Feed(FeedRequest),
    /// Divides the regions into a bounded number of equal spans, from the member's own state.
    GetRegionSpans,
    /// The node has stopped because it or a peer has served from an old disk. It repeats this.
    /// Gives `Attested` or `Done`.
    ReportDivergence(NodeId),
    /// Returns the topology if it has a node with a higher ID, and otherwise `Done`.
    GetTopologyAbove(NodeId),
    /// Gives `Timeline`, unless the position is provably from another history.
    CheckHistory(HistoryPosition),
    /// Gives `Timelines`, which can be stale.
    GetTimelines,
    /// Like `GetRoutes` for up to [`MAX_ROUTE_RANGES`] ascending ranges. The regions need not be
    /// consecutive, and one that has changed but not reported yet is left out.
    GetRoutesOfRanges {
        ranges: Vec<KeyRange>,
        limit: u32,
    },
    /// Like `Operate`, but a delayed request neither acts after its deadline nor undoes a later one.
    OperateAt(OperatorRequest, RequestTime),
    /// Gives `RouteIndex`, which can be stale.
    GetRouteIndex,
    /// Commits a higher bound of the timestamps. Gives `Timeline`. The history above this timestamp, at
    /// which a feed's digest begins, outlasts the retention by a few seconds.
    RaiseBound(Timestamp),
    /// Gives `Done`. The node that receives it from a client logs it.
    Announce(BulkCommand),
    /// Gives `Excerpt`, which can be stale. Needs version 6.
    GetExcerpt,
    Restore(RestoreRequest),
}

pub fn hash_split_keys(keys: impl IntoIterator<Item = impl AsRef<[u8]>>) -> u64 {
    keys.into_iter().fold(0, |hash, key| extend_split_key_hash(hash, key.as_ref()))
}

/// Returns the [`hash_split_keys`] of the keys that have `hash`, followed by `key`.
pub fn extend_split_key_hash(hash: u64, key: &[u8]) -> u64 {
    xxhash_rust::xxh64::xxh64(key, hash)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PlacementResponse {
    Topology(Topology),
    Regions(Vec<RegionDescriptor>),
    Status(ClusterStatus),
    Joined {
        cluster: ClusterId,
        store: NodeId,
        version: ClusterVersion,
    },
    Done,
    /// The joining node has been removed for good. Its process needs a new token and no data.
    Removed(NodeId),
    JoinedMember {
        member: NodeId,
        founders: Box<[NodeInfo; 3]>,
        topology: Topology,
        version: ClusterVersion,
    },
    Operator(OperatorResponse),
    Feed(FeedResponse),
    RegionSpans(Vec<RegionSpan>),
    Timeline(TimelineStatus),
    Timelines(TimelineRecord),
    /// An operator has attested this member's disk. If that was wrong, the node can hold acknowledged writes.
    Attested,
    Routes(RoutePage),
    /// Ascending keys that divide the regions into a bounded number of similar parts.
    RouteIndex(Arc<[Key]>),
    /// This store has waited for the directory in vain.
    RoutesPending(NodeId),
    Excerpt(PlacementExcerpt),
    Restore(Box<RestoreDescription>),
    /// Replaces `Regions` in each answer to `GetInitialRegions`, if the cluster is created from a backup.
    RestoredRegions(Vec<RegionDescriptor>, Box<RestoreSource>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum NodeRole {
    Store,
    Placement,
}

/// Each is `host:port`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeAddresses {
    pub client: String,
    pub peer: String,
    pub http: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    pub id: NodeId,
    pub role: NodeRole,
    pub zone: String,
    pub addresses: NodeAddresses,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Topology {
    pub cluster: ClusterId,
    /// Ascending by ID. An ID is never reused, so one that is missing below the highest was removed.
    pub nodes: Vec<NodeInfo>,
    /// Zero until the regions have been created.
    pub region_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub cluster: ClusterId,
    pub placement_leader: Option<NodeId>,
    pub nodes: Vec<NodeStatus>,
    pub regions: RegionCounts,
    pub feeds: FeedSummary,
    /// The hold of an unfinished restore, or else the named feed that holds the GC safe point back.
    pub holding_feed: Option<Box<str>>,
    /// By how much each live member's wall clock is ahead of the timestamps. Empty without a leader.
    pub clock_offsets_ms: Vec<(NodeId, i64)>,
    /// The nodes that have stopped because they or their peers have served from an old disk.
    pub diverged_nodes: Vec<NodeId>,
    pub version: ClusterVersion,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub info: NodeInfo,
    pub is_up: bool,
    /// The node has not been heard, but not for long enough to count as down.
    pub is_unknown: bool,
    /// Only for a placement member. A store reports its own health.
    pub is_log_stalled: bool,
    /// The reports do not show that this store holds the data of all its voters.
    pub is_incomplete: bool,
    /// A store's latest report. That of a stopping member has only its health, and other members have none.
    pub report: Option<StoreReport>,
    /// `None` if the node has not been heard.
    pub version: Option<NodeVersion>,
}

impl NodeStatus {
    /// Returns `up`, `down`, `unknown`, `disk_full`, `catching_up`, or why the node is unhealthy or slow.
    pub fn describe_state(&self) -> String {
        match self.report.unwrap_or_default() {
            _ if self.is_unknown => "unknown".into(),
            _ if !self.is_up => "down".into(),
            _ if self.is_log_stalled => Health::DiskStalled.to_string(),
            report if report.health != Health::Healthy => report.health.to_string(),
            report if report.is_disk_full => "disk_full".into(),
            report if report.is_catching_up || self.is_incomplete => "catching_up".into(),
            StoreReport { slowness: Some(cause), .. } => cause.to_string(),
            _ => "up".into(),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionCounts {
    pub total: u64,
    /// Regions whose leader is awake on a live store.
    pub active: u64,
    /// Regions whose leader is hibernated on a live store.
    pub hibernated: u64,
    /// Regions with fewer than three voters on live stores that have caught up.
    pub under_replicated: u64,
    /// Regions with fewer than two voters on live stores.
    pub without_majority: u64,
    /// Regions that no live store has recently reported as led.
    pub leaderless: u64,
}

impl RegionCounts {
    /// Derives the counts that the `reports` of the live stores determine.
    pub fn from_reports(total: u64, reports: impl Iterator<Item = StoreReport>) -> Self {
        let (mut leader_count, mut awake_count) = (0, 0);
        for report in reports {
            leader_count += report.leader_count;
            awake_count += report.awake_leader_count;
        }
        // The reports differ in age, so two stores can both count a region whose leader has moved.
        let (led_count, active) = (leader_count.min(total), awake_count.min(total));
        let (hibernated, leaderless) = (led_count.saturating_sub(active), total - led_count);
        Self { total, active, hibernated, leaderless, ..Self::default() }
    }
}

/// The state of all named feeds together. It holds no key, so every role may see it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedSummary {
    pub failed_shard_count: u64,
    /// The age of the oldest acknowledgement among the shards that have not failed.
    pub lag_ms: u64,
    /// The feed that has it. Empty if there is none.
    pub slowest_name: String,
}
