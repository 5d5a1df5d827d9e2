//! What clients sent and received during a run, and the traffic that regions caused.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use torpor_proto::read::Row;

use torpor_proto::txn::{CommittedWrite, Condition, Mutation, Outcome};
use torpor_proto::{Error, Key, KeyRange, NodeId, RegionId, Term, Timestamp, Value};

use crate::checker::traffic::LoadedFaultRecord;
use crate::cluster::LoadKind;
use crate::connectivity::Timeline;
use crate::coverage::Coverage;
use crate::node::{AppliedVersions, AppliedWrites};
use crate::regions::RegionHistory;
use crate::time::VirtualTime;

/// A point in real time. Sequence numbers order the points that share a virtual time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Moment {
    pub sequence: u64,
    pub time: VirtualTime,
}

/// The history, shared by the driver and the client tasks.
#[derive(Default)]
pub(crate) struct Recorder {
    pub history: RefCell<History>,
    pub now: Cell<VirtualTime>,
    moment_count: Cell<u64>,
}

impl Recorder {
    pub fn take_moment(&self) -> Moment {
        self.moment_count.update(|count| count + 1);
        Moment { sequence: self.moment_count.get(), time: self.now.get() }
    }
}

#[derive(Default)]
pub(crate) struct History {
    pub regions: RegionHistory,
    pub applied_writes: AppliedWrites,
    pub applied_versions: AppliedVersions,
    /// A transaction's origin tag is its index here.
    pub txns: Vec<TxnRecord>,
    /// The indexes in `txns` of the expiries, by commit timestamp. They are added after the run.
    pub expiry_indexes: BTreeMap<Timestamp, usize>,
    /// Only the reads that succeeded.
    pub reads: Vec<ReadRecord>,
    pub subscriptions: Vec<SubscriptionRecord>,
    pub traffic: Vec<TrafficRecord>,
    /// The time, sender and receiver of every check message.
    pub checks: Vec<(VirtualTime, NodeId, NodeId)>,
    /// The time and sender of every message that carries a node's data or opinion, although the
    /// node runs on an old copy of its disk.
    pub old_disk_messages: Vec<(VirtualTime, NodeId)>,
    /// When a node has received a recent copy of its disk.
    pub restored_disks: Vec<(VirtualTime, NodeId)>,
    pub timeline: Timeline,
    /// The highest timestamp that starts a batch which a member has sent to a store.
    pub newest_issued_ts: Timestamp,
    /// When connections between stores were broken. The timeline shows only faults with a duration.
    pub session_breaks: Vec<VirtualTime>,
    pub overloads: Vec<OverloadRecord>,
    pub loaded_faults: Vec<LoadedFaultRecord>,
}

#[derive(Debug)]
pub(crate) struct OverloadRecord {
    /// When `excess_requests` began.
    pub interval: Range<VirtualTime>,
    /// These also precede and follow the overload.
    pub light_requests: Vec<LoadRecord>,
    pub excess_requests: Vec<LoadRecord>,
}

#[derive(Debug)]
pub(crate) struct LoadRecord {
    pub kind: LoadKind,
    pub start_time: VirtualTime,
    pub latency: Duration,
    pub result: Result<(), Error>,
}

impl LoadRecord {
    pub fn get_end_time(&self) -> VirtualTime {
        self.start_time + self.latency
    }
}

#[derive(Debug, Default)]
pub(crate) struct TxnRecord {
    /// Strictly ascending by key.
    pub mutations: Vec<Mutation>,
    pub conditions: Vec<Condition>,
    pub read_ts: Timestamp,
    /// The spans whose content the transaction saw.
    pub read_spans: Vec<KeyRange>,
    /// The spans that it asked for. They are wider if a scan stopped at its row limit.
    pub requested_spans: Vec<KeyRange>,
    /// The start of the first try.
    pub invoked: Moment,
    pub try_count: usize,
    /// The result of each try that returned.
    pub results: Vec<(Moment, Result<Outcome, Error>)>,
}

impl TxnRecord {
    /// Returns the first outcome that any try received.
    pub fn get_outcome(&self) -> Option<(Moment, &Outcome)> {
        self.results.iter().find_map(|(moment, result)| Some((*moment, result.as_ref().ok()?)))
    }

    pub fn get_acknowledgement(&self) -> Option<(Moment, Timestamp)> {
        match self.get_outcome()? {
            (moment, Outcome::Committed(commit_ts)) => Some((moment, *commit_ts)),
            _ => None,
        }
    }

    pub fn get_first_key(&self) -> &Key {
        self.mutations.first().map_or_else(|| &self.conditions[0].key, Mutation::key)
    }
}

pub(crate) fn encode_origin(txn_index: usize) -> Bytes {
    txn_index.to_string().into()
}

fn decode_origin(origin: &[u8]) -> Option<usize> {
    str::from_utf8(origin).ok()?.parse().ok()
}

#[derive(Debug)]
pub(crate) struct ReadRecord {
    pub invoked: Moment,
    pub completed: Moment,
    /// The spans that the answer covers: disjoint, in the order of the rows.
    pub spans: Vec<KeyRange>,
    pub is_reverse: bool,
    pub rows: Vec<ObservedRow>,
    pub read_ts: Option<Timestamp>,
    pub expectation: ReadExpectation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReadExpectation {
    Fresh,
    At(Timestamp),
    NotBefore(Timestamp),
}

#[derive(Clone, Debug)]
pub(crate) struct ObservedRow {
    pub key: Key,
    pub value: Value,
    /// `None` where the interface does not return it.
    pub commit_ts: Option<Timestamp>,
}

impl From<&Row> for ObservedRow {
    fn from(row: &Row) -> Self {
        Self { key: row.key.clone(), value: row.value.clone(), commit_ts: Some(row.commit_ts) }
    }
}

#[derive(Debug)]
pub(crate) struct SubscriptionRecord {
    pub node: NodeId,
    /// Not empty.
    pub ranges: Vec<KeyRange>,
    pub is_ordered: bool,
    /// A named feed holds its history, so it may never fail.
    pub is_named: bool,
    /// The consumer reads without a break, so a lag is the cluster's and not its own.
    pub is_eager: bool,
    pub started: VirtualTime,
    /// `None` while the consumer runs.
    pub ended: Option<VirtualTime>,
    /// Exclusive.
    pub start_ts: Timestamp,
    pub events: Vec<(Moment, FeedRecord)>,
    pub error: Option<Error>,
}

impl SubscriptionRecord {
    pub fn contains(&self, key: &[u8]) -> bool {
        self.ranges.iter().any(|range| range.contains(key))
    }

    pub fn overlaps(&self, other: &KeyRange) -> bool {
        self.ranges.iter().any(|range| range.overlaps(other))
    }
}

#[derive(Debug)]
pub(crate) enum FeedRecord {
    Write(Arc<CommittedWrite>),
    /// The minimum over the subscription.
    Resolved(Timestamp),
    /// The value of a region, or of a part of one.
    RangeResolved(KeyRange, Timestamp),
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct TrafficRecord {
    pub time: VirtualTime,
    pub region: RegionId,
    /// The sender of a message, or the store that received a request.
    pub store: NodeId,
    pub kind: TrafficKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TrafficKind {
    ReadRequest,
    WriteRequest,
    LockRequest,
    /// It wakes the region for a write, and reads the reserved keys.
    ReserveRequest,
    /// A command for a change has arrived, or a replica has applied a change.
    Change,
    /// A message that serves a read.
    ReadMessage,
    /// A message that only the leader of this term sends.
    LeaderMessage(Term),
    /// A handover, or a request for a pre-vote or a vote.
    ElectionRequest,
    /// A pull or a chunk.
    SnapshotMessage,
    SnapshotOffer,
    OtherMessage,
}

impl History {
    pub fn find_txn_index(&self, origin: &[u8], commit_ts: Timestamp) -> Option<usize> {
        decode_origin(origin).or_else(|| self.expiry_indexes.get(&commit_ts).copied())
    }

    pub fn add_coverage(&self, coverage: &mut Coverage) {
        for txn in &self.txns {
            let branch = match txn.get_outcome() {
                Some((_, Outcome::Committed(_))) => "txns_committed",
                Some((_, Outcome::Conflict)) => "txns_conflicted",
                Some((_, Outcome::ConditionFailed { .. })) => "txns_with_failed_condition",
                Some((_, Outcome::AddFailed { .. })) => "txns_with_failed_add",
                None => "txns_without_outcome",
            };
            coverage.add_count("client", branch, 1);
            let outcome_count = txn.results.iter().filter(|(_, result)| result.is_ok()).count();
            coverage.add_count(
                "client",
                "repeated_outcomes",
                outcome_count.saturating_sub(1) as u64,
            );
        }
        for request in self.overloads.iter().flat_map(|overload| &overload.excess_requests) {
            let component = match request.result {
                Ok(()) => "overload_served",
                Err(Error::Overloaded(_) | Error::Contended(_)) => "overload_refused",
                Err(_) => "overload_failed",
            };
            coverage.add_count(component, request.kind.into(), 1);
        }
        coverage.add_count("client", "reads_served", self.reads.len() as u64);
        coverage.add_count("client", "subscriptions", self.subscriptions.len() as u64);
    }

    /// Returns the region that holds `key` at the end of the history.
    pub fn find_region(&self, key: &[u8]) -> RegionId {
        self.regions.find_owner(key, VirtualTime::MAX).id
    }

    /// Returns the store that sent the last message of a leader, among those of the highest term.
    pub fn find_leader(&self, region: RegionId) -> NodeId {
        let leaders = self.traffic.iter().filter_map(|record| match record.kind {
            TrafficKind::LeaderMessage(term) if record.region == region => {
                Some((term, record.store))
            }
            _ => None,
        });
        let first =
            self.regions.get_changes().iter().find(|(_, descriptor)| descriptor.id == region);
        let first_leader =
            first.unwrap_or_else(|| panic!("region {region} does not exist")).1.voters[0].store;
        leaders.max().map_or(first_leader, |(_, store)| store)
    }
}
