//! The inputs and actions through which a driver runs a store.
//!
//! A store is one [`Control`](crate::Control) and a few [`Worker`](crate::Worker)s. The driver must
//! deliver what one of them sends to another in order and without loss.

use std::time::Duration;
use torpor_proto::batch::MessageBatch;
use torpor_proto::check::{CheckMessage, DiskState, Health};
use torpor_proto::election::ElectionList;
use torpor_proto::feed::FeedPoll;
use torpor_proto::message::{NodeMessage, RegionMessage};
use torpor_proto::placement::{Decision, DecisionRequest, DiskSpace, FromPlacement, ToPlacement};
use torpor_proto::request::{RegionRequest, Reply};
use torpor_proto::routed::Origin;
use torpor_proto::stamp::{CertificationRequest, CertificationResult};
use torpor_proto::txn::AttemptId;
use torpor_proto::version::ClusterVersion;
use torpor_proto::{KeyRange, NodeId, RegionId, Timestamp};

use crate::encoded_replies::EncodedReplies;
use crate::internal::{ToControl, ToWorker};
use crate::task::{Task, TaskResult};

/// The driver's handle for a request. A worker replies to each token exactly once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Token(pub u64);

impl Token {
    /// Marks a proposal of the worker itself, which gets no reply. No driver may use it.
    pub(crate) const INTERNAL: Self = Self(u64::MAX);
}

#[derive(Debug)]
pub enum WorkerInput {
    /// For the worker given by [`StoreConfig::get_worker_index`](crate::StoreConfig).
    Request {
        token: Token,
        request: RegionRequest,
    },
    /// For the worker given by [`StoreConfig::get_worker_index`](crate::StoreConfig).
    Message {
        from: NodeId,
        message: RegionMessage,
    },
    /// For each worker whose regions overlap the batch's interval.
    Batch {
        from: NodeId,
        batch: MessageBatch,
    },
    /// Every worker gets every poll, with `added` and `removed` narrowed to its own regions. The
    /// frames are merged into one.
    PollFeed {
        token: Token,
        poll: Box<FeedPoll>,
    },
    FromControl(ToWorker),
    /// Whether the driver's queues hold much data or old messages for this worker, or much data for the log.
    SetBacklog(bool),
    /// Follows each batch, with its duration. That includes any time for which the thread had no core.
    RecordBatch(Duration),
    /// Whether a thread that encodes and sends feed frames is busy for most of its time.
    SetFeedThreadSaturation(bool),
    /// Every [`WorkerAction::AppendLog`] of this worker up to `sequence` is durable.
    LogSynced {
        sequence: u64,
    },
    /// Answers every [`WorkerAction::WitnessPositions`] up to `sequence`.
    PositionsWitnessed {
        sequence: u64,
    },
    TaskFinished(TaskResult),
    /// While it is `true`, no leader proposes the deletion of an expired key.
    PauseExpiry(bool),
    /// Starts a checkpoint, which truncates the log. One at a time, the driver:
    ///
    /// 1. starts a new log segment, which takes every append that it has not yet written;
    /// 2. sends this input to every worker, and waits for each [`WorkerAction::CheckpointReady`];
    /// 3. flushes the engine;
    /// 4. deletes the segments before the new one;
    /// 5. sends [`Self::CheckpointFinished`] to every worker.
    ///
    /// `truncated_sequence` is that of this worker's last append in the old segments, or 0.
    Checkpoint {
        truncated_sequence: u64,
    },
    CheckpointFinished,
    /// For any one worker: deletes the [unowned data](crate::UnownedDataFinder) in this range.
    DeleteUnownedData(Box<KeyRange>),
}

#[derive(Debug)]
pub enum WorkerAction {
    /// A message that no batch takes: snapshot data, or an append with a large entry.
    Send {
        to: NodeId,
        message: RegionMessage,
    },
    /// Until version 7 is active, the driver sends the batch's messages without its header.
    SendBatch {
        to: NodeId,
        batch: MessageBatch,
    },
    Reply {
        token: Token,
        reply: Reply,
    },
    /// Equals a [`Self::Reply`] for each of them.
    ReplyToGets(EncodedReplies),
    ToControl(ToControl),
    /// Appends one record to the store's log, and syncs it. Recovery passes the records to
    /// [`Recovery::replay_log`](crate::Recovery::replay_log), in the order of their syncs.
    AppendLog {
        sequence: u64,
        record: Vec<u8>,
    },
    /// Has two placement members log the positions of this store and of `stores`, as it knows them now.
    WitnessPositions {
        sequence: u64,
        stores: Vec<NodeId>,
    },
    /// A message of `peer` contradicts a committed entry of `region`, and was dropped. The driver tells the witness.
    ReportDivergence {
        region: RegionId,
        peer: NodeId,
    },
    /// Runs [`Task::run`] on a thread that may block.
    RunTask(Box<Task>),
    /// Asks for a checkpoint soon: the data of removed replicas is deleted only after one.
    RequestCheckpoint,
    CheckpointReady,
    /// For the node's log: the engine lacks a part of the region's pull, which will be repeated.
    ReportTransferMismatch {
        region: RegionId,
        cause: String,
    },
}

#[derive(Debug)]
pub enum ControlInput {
    Check {
        from: NodeId,
        message: Box<CheckMessage>,
    },
    FromPlacement {
        from: NodeId,
        /// The store that has forwarded `message`.
        relay: Option<NodeId>,
        message: FromPlacement,
    },
    /// From a store that uses this one as its relay.
    RelayToPlacement {
        origin: Origin,
        message: ToPlacement,
    },
    Elections {
        from: NodeId,
        list: ElectionList,
    },
    FromWorker(ToControl),
    /// No process listens at this node's address, so it is suspected without a timeout.
    ConnectionRefused(NodeId),
    /// Gives [`ControlAction::Timestamp`], issued after this input.
    GetTimestamp {
        token: Token,
    },
    /// Gives [`ControlAction::Decision`].
    Decide {
        token: Token,
        request: DecisionRequest,
    },
    /// Every lock of this committed attempt has been resolved through its region's log.
    Finalize(AttemptId),
    /// Gives [`ControlAction::StampsCertified`], unless a later request replaces this one.
    CertifyStamps(CertificationRequest),
    /// The placement members have changed. The nearest comes first.
    SetPlacementMembers(Vec<NodeId>),
    /// The stores of this store's zone, in ascending order.
    SetZoneStores(Vec<NodeId>),
    /// While the disk is full, the store's regions refuse new data.
    SetDiskState(DiskState),
    /// For the scheduler, which gives a small disk fewer replicas.
    SetDiskSpace(DiskSpace),
    /// Healthy, [`Health::EngineStalled`], or [`Health::DiskStalled`] once the engine takes no more writes.
    SetEngineHealth(Health),
    /// The engine has a disk of its own, which has synced a write from after this timestamp was issued.
    /// Without this input, the log's syncs stand for the engine's disk too.
    SetEngineSyncedTs(Timestamp),
    /// Starts handing over leadership before a stop. [`ControlAction::HandedOver`] follows, unless a
    /// region has no other majority, so the driver needs a timeout.
    HandOver,
}

#[derive(Debug)]
pub enum ControlAction {
    Send {
        to: NodeId,
        message: NodeMessage,
    },
    ToWorker {
        worker_index: usize,
        message: ToWorker,
    },
    /// `None` if the timestamp service did not answer in time.
    Timestamp {
        token: Token,
        timestamp: Option<Timestamp>,
    },
    /// `None` if the timestamp service did not answer in time. The request may still take effect.
    Decision {
        token: Token,
        decision: Option<Decision>,
    },
    /// The answer that `member` has given or relayed.
    StampsCertified {
        member: NodeId,
        request: CertificationRequest,
        result: CertificationResult,
    },
    /// The store leads no region any more. It repeats in every round.
    HandedOver,
    /// The driver makes this durable, and then records it in [`StoreConfig::version`](crate::StoreConfig).
    /// It repeats until then.
    StoreVersion(ClusterVersion),
}
