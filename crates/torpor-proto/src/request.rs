//! The requests that a routing client, or another node's gateway, sends to a node.

use std::cell::Cell;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize};

use crate::checksum::{Checksum, ChecksumRequest};
use crate::disaster::SurvivingReplica;
use crate::feed::{FeedFrame, FeedPoll};
use crate::inspection::{ContendedKey, Inspection, SlowestReplica, StoreActivity};
use crate::placement::{PlacementRequest, PlacementResponse, StoreReport};
use crate::read::{ReadRequest, ReadResponse, ReserveRequest};
use crate::region::{RegionDescriptor, ReplicaStatus};
use crate::route_request::RouteRequest;
use crate::service_class::ServiceClass;
use crate::traffic::TrafficEntry;
use crate::txn::{
    AttemptId, ContentHash, CoordinateRequest, LockRequest, LockResponse, Outcome, OutcomeRequest,
    RetryKey, Txn,
};
use crate::{Epoch, Error, NodeId, RegionId, ReplicaId, Timestamp, TxnId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// For the worker that owns the region.
    Region(RegionRequest),
    /// Commits a transaction that spans regions. Gives `Response::Outcome`.
    Coordinate(Box<CoordinateRequest>),
    /// Gives `Response::Feed`.
    PollFeed(Box<FeedPoll>),
    /// Gives a timestamp that is issued after the request was sent.
    GetTimestamp,
    /// A store forwards this to a placement member.
    Placement(Box<PlacementRequest>),
    /// Sends `request`, which is not itself a `Forward`, on to a store that the client cannot reach.
    Forward {
        store: NodeId,
        #[serde(deserialize_with = "deserialize_forwarded")]
        request: Box<Request>,
    },
    /// For a store, which answers from its own state.
    Inspect(Inspection),
    /// A store answers `Response::Done` at once. It tells a slow request from a silent store.
    Ping,
    /// Tells the coordinator of a large transaction that its caller still waits. Gives `Response::Done`.
    KeepAlive(TxnId),
    /// For a store. Gives `PlacementResponse::Routes`, `RouteIndex` or `RoutesPending`.
    GetRoutes(Box<RouteRequest>),
    /// For a store, which has the credentials of the bucket. `torpor-bulk` defines the contents of the
    /// request and of its `Response::BackupJob`. Only a job with `is_restore` can write rows.
    RunBackupJob { job: Bytes, is_restore: bool },
    /// From version 7 on, between stores: a `Region` or `Coordinate` request whose service class is not
    /// the default. A client states its class in the headers of its stream.
    WithServiceClass {
        class: ServiceClass,
        #[serde(deserialize_with = "deserialize_forwarded")]
        request: Box<Request>,
    },
}

impl Request {
    #[inline]
    pub fn set_service_class(&mut self, class: ServiceClass) {
        match self {
            Self::Region(request) => request.service_class = class,
            Self::Coordinate(request) => request.service_class = class,
            Self::Forward { request, .. } => request.set_service_class(class),
            _ => {}
        }
    }

    /// Returns the form in which the request keeps its service class on its way to another store.
    pub fn wrap_service_class(self) -> Self {
        let class = match &self {
            Self::Region(request) => request.service_class,
            Self::Coordinate(request) => request.service_class,
            _ => return self,
        };
        match class == ServiceClass::default() {
            true => self,
            false => Self::WithServiceClass { class, request: self.into() },
        }
    }

    /// Reverses [`Self::wrap_service_class`].
    #[inline]
    pub fn unwrap_service_class(self) -> Self {
        let Self::WithServiceClass { class, mut request } = self else { return self };
        request.set_service_class(class);
        *request
    }

    /// Returns whether a feed or other transactions may wait for this request, so that neither it nor
    /// its reply should wait for a fuller packet.
    pub fn is_urgent(&self) -> bool {
        match self {
            Self::Region(RegionRequest { operation, .. }) => match operation {
                RegionOperation::Commit(txn) => !txn.read_set.spans.is_empty(),
                _ => matches!(operation, RegionOperation::Reserve(_) | RegionOperation::Release(_)),
            },
            _ => matches!(self, Self::Coordinate(_) | Self::PollFeed(_) | Self::Ping),
        }
    }

    pub fn get_client(&self) -> ClientId {
        match self {
            Self::Region(request) => request.client,
            Self::Coordinate(request) => request.client,
            _ => ClientId::default(),
        }
    }

    pub fn set_client(&mut self, client: ClientId) {
        match self {
            Self::Region(request) => request.client = client,
            Self::Coordinate(request) => request.client = client,
            _ => {}
        }
    }

    /// Returns how much longer the caller waits, if the request states that.
    pub fn find_timeout(&self) -> Option<Duration> {
        let timeout_ms = match self {
            Self::Region(request) => request.timeout_ms,
            Self::Coordinate(request) => request.timeout_ms,
            Self::Forward { request, .. } => return request.find_timeout(),
            _ => return None,
        };
        (timeout_ms < u32::MAX).then(|| Duration::from_millis(timeout_ms.into()))
    }

    /// Tells the receiver how much longer the caller waits. A request keeps a lower limit.
    pub fn set_timeout(&mut self, timeout: Duration) {
        let timeout_ms = timeout.as_millis().try_into().unwrap_or(u32::MAX);
        match self {
            Self::Region(request) => request.timeout_ms = timeout_ms.min(request.timeout_ms),
            Self::Coordinate(request) => request.timeout_ms = timeout_ms.min(request.timeout_ms),
            Self::Forward { request, .. } => request.set_timeout(timeout),
            _ => {}
        }
    }
}

/// Refuses a nested `Forward` or `WithServiceClass` before it descends, or deep nesting would overflow the stack.
fn deserialize_forwarded<'de, D: Deserializer<'de>>(source: D) -> Result<Box<Request>, D::Error> {
    thread_local! {
        static IS_IN_FORWARD: Cell<bool> = const { Cell::new(false) };
    }
    if IS_IN_FORWARD.replace(true) {
        return Err(serde::de::Error::custom("a forwarded request is itself a Forward"));
    }
    let request = Box::deserialize(source);
    IS_IN_FORWARD.set(false);
    request
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionRequest {
    pub region: RegionId,
    pub operation: RegionOperation,
    /// How much longer the caller waits.
    pub timeout_ms: u32,
    pub client: ClientId,
    /// A `Commit` gives `Error::Conflict` unless its transaction still has this reservation. It then
    /// follows only the writes that the leader received before it granted that.
    pub required_grant: Option<GrantId>,
    /// The caller can use another replica, so a slow store answers with `Error::SlowStore`.
    pub has_alternative: bool,
    /// It travels in [`Request::WithServiceClass`].
    #[serde(skip)]
    pub service_class: ServiceClass,
}

/// Distinguishes a reservation from one that a delayed copy of its request creates later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GrantId(pub u64);

/// The connection that a request arrived on, at its first store. Stores share their capacity by it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ClientId(pub u64);

impl ClientId {
    /// Returns the ID under which other nodes know a connection of `store`, unless it names a store already.
    pub fn add_store(self, store: NodeId) -> Self {
        Self(u64::from(self.find_store().unwrap_or(store).0) << 32 | u64::from(self.get_number()))
    }

    /// Returns `None` for a connection of this node.
    pub fn find_store(self) -> Option<NodeId> {
        Some(NodeId((self.0 >> 32) as u32)).filter(|store| store.0 != 0)
    }

    /// Returns 0 for a store's own requests.
    pub fn get_number(self) -> u32 {
        self.0 as u32
    }
}

impl RegionRequest {
    pub fn new(region: RegionId, operation: RegionOperation) -> Self {
        Self {
            region,
            operation,
            timeout_ms: u32::MAX,
            client: ClientId::default(),
            required_grant: None,
            has_alternative: false,
            service_class: ServiceClass::default(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RegionOperation {
    /// At any replica. Gives `Response::Read`.
    Read(ReadRequest),
    /// At the leader, for a transaction within the region. Gives `Response::Outcome`.
    Commit(Box<Txn>),
    /// At the leader. Gives `Response::Read` or `Response::Reserved`.
    Reserve(Box<ReserveRequest>),
    /// At the leader: ends this transaction's reservation. Gives `Response::Done`.
    Release(TxnId),
    /// At any replica, without waking it. Gives `Response::Replica`.
    GetReplicaStatus,
    /// From a coordinator to the leader. Gives `Response::Lock`.
    Lock(Box<LockRequest>),
    /// From a coordinator to the leader: turns the attempt's lock into versions at `commit_ts`, or
    /// removes it. Gives `Response::Done` once that is in the log, also if there is no such lock.
    /// Gives `StaleRoute` if the range has changed since `epoch`: a split divides the lock.
    Resolve { txn: TxnId, attempt: AttemptId, epoch: Epoch, commit_ts: Option<Timestamp> },
    /// From a coordinator to the leader of the anchor key: makes a failed outcome final, unless
    /// another attempt has recorded one. It waits while another attempt holds the anchor key. Gives
    /// `Response::Outcome` with the final outcome.
    RecordOutcome(Box<OutcomeRequest>),
    /// Concerns the whole store, whatever the region: estimates the bytes of the versions above each
    /// of these ascending timestamps. Gives `Response::HistoryBytes`.
    MeasureHistory(Vec<Timestamp>),
    /// At any replica, without waking it. Gives `Response::Survivor` or `Response::RemovedReplica`.
    DescribeSurvivor,
    /// At any voter, without waking it. Gives `Response::Checksum`.
    Checksum(Box<ChecksumRequest>),
    /// At the leader of the anchor key. Gives `Response::Outcome` if the transaction has one, `Busy`
    /// while a try of it is in progress there, and otherwise `Response::Done`. It executes nothing.
    /// `Done` costs a log entry if `confirms_absence` is set, and can otherwise be out of date.
    FindOutcome { query: Box<(RetryKey, ContentHash)>, confirms_absence: bool },
}

impl RegionOperation {
    /// Returns whether only a store may send this operation. A client connection must refuse it.
    pub fn is_internal(&self) -> bool {
        matches!(self, Self::Lock(_) | Self::Resolve { .. } | Self::RecordOutcome { .. })
    }

    /// Such an operation must not overtake the timestamps that wait for its worker. Its own is newer, so
    /// the region's other writes would have to request theirs again, possibly without end.
    pub fn has_commit_ts(&self) -> bool {
        matches!(self, Self::Resolve { commit_ts: Some(_), .. })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    Read(ReadResponse),
    Outcome(Outcome),
    Replica(Box<ReplicaStatus>),
    Lock(LockResponse),
    Feed(Box<FeedFrame>),
    Timestamp(Timestamp),
    Placement(Box<PlacementResponse>),
    Done,
    HistoryBytes(Vec<u64>),
    Report(Box<StoreReport>),
    Slowest(Option<Box<(SlowestReplica, RegionDescriptor)>>),
    Activity(Box<StoreActivity>),
    ContendedKeys(Vec<ContendedKey>),
    Survivor(Box<SurvivingReplica>),
    /// Replaces `Feed` once the placement service has been recovered. The consumer must have listed
    /// the gaps in this generation before it uses the frame.
    FeedAfterRecovery {
        generation: u32,
        frame: Box<FeedFrame>,
    },
    Checksum(Box<Checksum>),
    /// The last replica of the region that the store has held.
    RemovedReplica(ReplicaId),
    Survivors(Vec<SurvivingReplica>),
    Reserved(GrantId),
    /// Answers a `Commit` that adds to a locked counter, and had no effect. A coordinator can share that lock.
    NeedsCoordinator,
    BackupJob(Bytes),
    Traffic(Vec<TrafficEntry>),
    ClientNames(Vec<String>),
}

pub type Reply = Result<Response, Error>;

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode, encode};

    #[test]
    fn service_class_reaches_another_store_only_in_its_wrapper() {
        use crate::service_class::{GroupId, Priority};
        let plain =
            Request::Region(RegionRequest::new(RegionId(1), RegionOperation::GetReplicaStatus));
        let mut request = plain.clone();
        request.set_service_class(ServiceClass { group: GroupId(7), priority: Priority::Low });
        assert_eq!(encode(&request), encode(&plain.wrap_service_class()));
        let received: Request = decode(&encode(&request.clone().wrap_service_class())).unwrap();
        assert_eq!(received.unwrap_service_class(), request);
    }

    #[test]
    fn deeply_nested_forward_is_refused_and_a_single_one_is_decoded() {
        let forward = Request::Forward { store: NodeId(4), request: Request::GetTimestamp.into() };
        let bytes = encode(&forward);
        let (prefix, innermost) = bytes.split_at(bytes.len() - 1);
        assert!(decode::<Request>(&[&prefix.repeat(1 << 20), innermost].concat()).is_err());
        assert_eq!(decode::<Request>(&bytes).unwrap(), forward);
    }
}
