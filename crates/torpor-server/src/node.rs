//! What a store and a placement member share: the log, the witness and the transport.
//!
//! The witness gates every received frame, and the core starts only once the witness has confirmed
//! that this node's disk is not an old copy.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Result;
use futures::future::BoxFuture;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;
use torpor_log::{FileDisk, Log, ReplayError, Stream};
use torpor_node::{
    AppendPosition, CompletedSync, FrameAdmission, GroupCommit, LogCommand, PeerAdmission,
    SyncedAppends,
};
use torpor_proto::message::{Lane, NodeMessage};
use torpor_proto::placement::{NodeRole, Topology};
use torpor_proto::raft::LogPosition;
use torpor_proto::request::Request;
use torpor_proto::stamp::{CertificationRequest, CertificationResult, Incarnation, WitnessEpoch};
use torpor_proto::{Error, NodeId, Timestamp};
use torpor_witness::{
    Action, RESET_RECORD, RollbackDetector, RollbackDetectorConfig, StaleReason, Status,
    StoreRegistration, WitnessSets, ZoneId,
};

use crate::bootstrap::disaster::CoreExport;
use crate::clock::{self, Timer};
use crate::data_directory::Membership;
use crate::grpc::ReplyQueue;
use crate::inbox::Inbox;
use crate::log_writer::LogWriter;
use crate::metrics::{Gauge, Metric, Metrics, Sample};
use crate::outbox::{Outbox, ReplyTarget};
use crate::process::Process;
use crate::shutdown::StopMode;
use crate::store::GetSorter;
use crate::topology::TopologyCache;
use crate::transport::{Frame, FrameHandler, LocalNode, Transport, TransportThreads};

/// The time for which a fenced node keeps its transport running, to dial the nodes that it tells.
const FENCE_RELAY_DURATION: Duration = Duration::from_millis(500);

pub struct ReceivedRequest {
    pub target: ReplyTarget,
    pub request: Request,
    pub encoded_bytes: usize,
}

pub struct ReceivedMessage {
    pub from: NodeId,
    pub message: NodeMessage,
    pub encoded_bytes: usize,
}

/// The driver of a role's protocol logic. No method waits for a disk or a socket.
pub trait Core: Send + Sync {
    /// Handles everything that arrived in one read from one connection.
    fn handle_batch(&self, messages: Vec<ReceivedMessage>, requests: Vec<ReceivedRequest>);

    /// Handles one message of a client. A core without workers has no `gets`.
    fn handle_client_batch(
        &self,
        _queue: &Arc<ReplyQueue>,
        _gets: GetSorter,
        requests: Vec<ReceivedRequest>,
    ) {
        self.handle_batch(Vec::new(), requests);
    }

    /// `segment_bytes` is the log's growth since the last checkpoint, or 0 during a checkpoint.
    fn handle_log_synced(&self, positions: &[AppendPosition], segment_bytes: u64);

    /// Runs on the log thread, before the new segment takes its first record.
    fn handle_segment_started(&self) {}

    fn handle_segments_deleted(&self) {}

    /// Answers [`Node::request_certification`]. The witness is locked meanwhile.
    fn handle_witnessed_positions(&self, _position: AppendPosition) {}

    /// Answers [`Node::certify_member_log`] of `member`, at the placement leader.
    fn handle_witnessed_member(
        &self,
        _member: NodeId,
        _position: LogPosition,
        _epoch: WitnessEpoch,
    ) {
    }

    /// Also answers [`Node::certify_member_log`]: `member` has logged the witness sets of `epoch`.
    fn handle_logged_sets(&self, _member: NodeId, _epoch: WitnessEpoch) {}

    /// A store answers with [`Node::handle_certified_stamps`].
    fn certify_stamps(&self, _request: CertificationRequest) {}

    /// A member answers with [`Node::handle_registered_store`].
    fn register_store(&self, _registration: StoreRegistration) {}

    fn handle_refused_connection(&self, _peer: NodeId) {}

    /// Hands over leadership. The future ends within a few seconds, also if that is impossible.
    fn prepare_stop(&self, mode: StopMode) -> BoxFuture<'_, ()>;

    /// Returns whether this is a new member whose predecessor may still be needed.
    fn is_joining(&self) -> bool {
        false
    }

    fn collect_samples(&self) -> Vec<Sample>;

    fn collect_gauges(&self) -> Vec<Gauge>;

    /// Returns the metrics that have labels.
    fn collect_families(&self) -> Vec<prometheus::proto::MetricFamily> {
        Vec::new()
    }

    /// For a recovery of the placement service. The cost follows the region count.
    fn export_state(&self) -> BoxFuture<'_, Result<CoreExport, Error>>;

    /// Returns whether this is a store that the placement service currently answers.
    fn has_timestamps(&self) -> bool {
        false
    }

    /// Returns the newest timestamp that a store has received.
    fn get_newest_timestamp(&self) -> Timestamp {
        Timestamp::ZERO
    }
}

/// A log that has been replayed.
pub struct RecoveredLog {
    log: Log<FileDisk>,
    witness: torpor_witness::Recovery,
}

impl RecoveredLog {
    /// Opens or creates the log, and passes the core's records to `replay` in order.
    pub fn open(
        process: &Process,
        mut replay: impl FnMut(&[u8]) -> Result<(), ReplayError>,
    ) -> Result<Self> {
        let mut witness = torpor_witness::Recovery::default();
        let disk = FileDisk::open(process.data_directory.get_log_path())?;
        let log = Log::open(disk, |stream, record| match stream {
            Stream::Data => replay(record),
            Stream::Witness => Ok(witness.replay(record)?),
        })?;
        Ok(Self { log, witness })
    }

    /// Passes the core's records to `visit` again.
    pub fn read_records(&self, visit: torpor_store::RecordVisitor<'_>) -> Result<()> {
        Ok(self.log.read_records(Stream::Data, visit)?)
    }

    pub fn get_stale_reason(&self) -> Option<StaleReason> {
        self.witness.get_stale_reason()
    }

    /// One batch holds `record` and ends the stale verdict, so a crash keeps both or neither.
    pub fn commit_rollback(&mut self, record: &[u8]) -> Result<()> {
        self.log.append(Stream::Data, record);
        self.log.append(Stream::Witness, RESET_RECORD);
        self.log.sync()?;
        Ok(())
    }
}

pub struct NodeConfig {
    pub membership: Membership,
    pub topology: Topology,
    /// See [`RollbackDetectorConfig::voters`].
    pub voters: [NodeId; 3],
    /// The stores that share a region with this one.
    pub neighbors: Vec<NodeId>,
    pub leader_timeout: Duration,
}

pub struct Node {
    pub membership: Membership,
    /// Higher at every start of this node.
    pub incarnation: u64,
    pub metrics: Arc<Metrics>,
    pub topology: Arc<TopologyCache>,
    pub transport: Arc<Transport>,
    pub log_commands: Inbox<LogCommand>,
    admission: Mutex<PeerAdmission>,
    witness_timer: Timer,
    confirmed: Notify,
    fenced: Notify,
    /// A copy of [`PeerAdmission::is_serving`] that is read without the lock.
    is_serving: AtomicBool,
    is_stale: AtomicBool,
    /// A copy of [`RollbackDetector::get_safe_epoch`] that is read without the witness's lock.
    safe_epoch: Mutex<WitnessEpoch>,
    core: OnceLock<Arc<dyn Core>>,
}

impl Node {
    /// Makes a new incarnation durable, then starts the log thread and the transport.
    pub fn start(
        process: &Arc<Process>,
        recovered: RecoveredLog,
        config: NodeConfig,
        peer_listener: std::net::TcpListener,
    ) -> Result<Arc<Self>> {
        let NodeConfig { membership, topology, voters, neighbors, leader_timeout } = config;
        let witness_config = RollbackDetectorConfig {
            node: membership.node,
            zone: ZoneId::from_name(&process.get_identity().zone),
            placement_members: list_member_zones(&topology),
            voters,
            neighbors,
            random_id: rand::random(),
            leader_timeout,
        };
        let (mut log, generation) = (recovered.log, topology.get_generation());
        let (mut witness, record) =
            recovered.witness.finish(witness_config, log.get_synced_position(), clock::get_time());
        log.append(Stream::Witness, &record);
        witness.handle_log_synced(log.sync()?);

        let (metrics, topology) = (process.metrics.clone(), Arc::new(TopologyCache::new(topology)));
        let stamp = witness.get_stamp();
        let threads = TransportThreads {
            event_loops: process.event_loops.clone(),
            control_runtime: process.control_runtime.clone(),
            runtime: process.peer_runtime.clone(),
        };
        let node = Arc::new(Self {
            membership,
            incarnation: witness.get_incarnation().counter,
            transport: Transport::new(
                LocalNode {
                    membership,
                    credentials: process.credentials.clone(),
                    version: process.version.clone(),
                },
                stamp,
                topology.clone(),
                metrics.clone(),
                threads,
            ),
            metrics,
            topology,
            log_commands: Inbox::new(),
            admission: Mutex::new(PeerAdmission::new(witness, generation)),
            witness_timer: Timer::new(),
            confirmed: Notify::new(),
            fenced: Notify::new(),
            is_serving: AtomicBool::new(false),
            is_stale: AtomicBool::new(false),
            safe_epoch: Mutex::default(),
            core: OnceLock::new(),
        });
        let log_writer = LogWriter::new(process.clone(), node.clone(), log);
        std::thread::Builder::new().name("log".into()).spawn(|| log_writer.run())?;
        node.transport.start(peer_listener, node.clone(), leader_timeout)?;
        process.peer_runtime.spawn(node.clone().run_witness_timer());
        process.peer_runtime.spawn(node.clone().follow_topology());
        Ok(node)
    }

    /// Waits until the witnesses have confirmed this node's disk. An old disk restarts the process.
    pub async fn wait_for_confirmation(&self) {
        self.confirmed.notified().await;
    }

    /// Ends that wait on an operator's word.
    pub fn attest_disk(&self) {
        self.update_witness(|witness| witness.attest_disk(clock::get_time()));
    }

    pub fn record_old_disk(&self, node: NodeId, zone: &str) {
        self.update_witness(|it| {
            it.record_old_disk(clock::get_time(), node, ZoneId::from_name(zone))
        });
    }

    /// Waits until a peer reports that a recovery of the placement service has removed this node.
    pub async fn wait_until_fenced(&self) {
        self.fenced.notified().await;
    }

    pub async fn relay_fence(&self) {
        let Some(message) = self.admission.lock().create_fence_relay() else { return };
        let mut outbox = self.create_outbox();
        for info in self.topology.get_topology().nodes {
            if info.id != self.membership.node {
                outbox.add_message(info.id, Lane::Interactive, &message);
            }
        }
        outbox.send_output();
        tokio::time::sleep(FENCE_RELAY_DURATION).await;
    }

    pub fn set_core(&self, core: Arc<dyn Core>) {
        assert!(self.core.set(core).is_ok(), "the core is started twice");
        self.update_admission(PeerAdmission::handle_core_started);
    }

    /// Returns `None` unless the node serves.
    pub fn get_core(&self) -> Option<&dyn Core> {
        self.core.get().filter(|_| self.is_serving.load(Ordering::Acquire)).map(Arc::as_ref)
    }

    pub fn create_outbox(&self) -> Outbox {
        Outbox::new(self.transport.clone())
    }

    pub fn append_log(&self, position: AppendPosition, record: Vec<u8>) {
        let record_bytes = record.len();
        self.log_commands.push_items([(LogCommand::AppendData { position, record }, record_bytes)]);
    }

    /// No frame is admitted, and the witness appends no record, while the batch is taken.
    pub fn start_log_batch(&self, group_commit: &mut GroupCommit<FileDisk>) {
        let (mut admission, mut commands) = (self.admission.lock(), Vec::new());
        self.log_commands.take_items(&mut commands);
        let record_bytes = commands.iter().map(|it| it.get_record().len() as u64).sum();
        self.metrics.add(Metric::LogRecordBytes, record_bytes);
        group_commit.start_batch(commands, admission.get_rollback_detector_mut());
    }

    pub fn request_certification(&self, writer_index: usize, sequence: u64, stores: Vec<NodeId>) {
        self.update_witness(|it| {
            it.request_certification(clock::get_time(), writer_index, sequence, stores)
        });
    }

    /// The caller may hold the member's lock, since a request alone certifies nothing.
    pub fn certify_member_log(&self, leader: NodeId, position: LogPosition) {
        self.update_witness(|it| it.certify_member_log(clock::get_time(), leader, position));
    }

    pub fn handle_certified_stamps(
        &self,
        member: NodeId,
        request: CertificationRequest,
        result: &CertificationResult,
    ) {
        self.update_witness(|it| {
            it.handle_certified_stamps(clock::get_time(), member, request, result)
        });
    }

    pub fn handle_registered_store(
        &self,
        store: NodeId,
        incarnation: Incarnation,
        result: CertificationResult,
    ) {
        self.update_witness(|it| it.handle_registered_store(store, incarnation, result));
    }

    pub fn get_safe_epoch(&self) -> WitnessEpoch {
        *self.safe_epoch.lock()
    }

    pub fn set_voters(&self, voters: [NodeId; 3]) {
        self.update_witness(|witness| witness.set_voters(voters));
    }

    pub fn record_divergence(&self, peer: NodeId) {
        self.update_witness(|witness| witness.record_divergence(peer));
    }

    pub fn publish_witnesses(&self, sets: Arc<WitnessSets>) {
        self.update_witness(|witness| witness.adopt_sets(sets));
    }

    pub fn advance_stamp(&self, sync: CompletedSync) -> SyncedAppends {
        self.update_witness(|witness| sync.advance_stamp(witness))
    }

    /// Starts the log segment of a checkpoint. It takes every append queued after this call.
    pub fn start_log_segment(&self) {
        // The lock orders the snapshot among the witness's other records.
        let admission = self.admission.lock();
        let witness_snapshot = admission.get_rollback_detector().create_snapshot();
        self.log_commands.push_items([(LogCommand::StartSegment { witness_snapshot }, 0)]);
    }

    /// Ends a checkpoint, once every earlier append is synced.
    pub fn delete_old_log_segments(&self) {
        self.log_commands.push_items([(LogCommand::DeleteOldSegments, 0)]);
    }

    async fn follow_topology(self: Arc<Self>) {
        let mut changes = self.topology.watch_changes();
        loop {
            let topology = changes.borrow_and_update().clone();
            self.update_witness(|witness| {
                witness.set_placement_members(list_member_zones(&topology))
            });
            changes.changed().await.expect("the node owns the sender");
        }
    }

    async fn run_witness_timer(self: Arc<Self>) {
        loop {
            self.update_witness(|witness| witness.flush(clock::get_time()));
            self.witness_timer.wait_for_expiry().await;
        }
    }

    fn update_witness<T>(&self, update: impl FnOnce(&mut RollbackDetector) -> T) -> T {
        self.update_admission(|admission| update(admission.get_rollback_detector_mut()))
    }

    fn update_admission<T>(&self, update: impl FnOnce(&mut PeerAdmission) -> T) -> T {
        let mut admission = self.admission.lock();
        let result = update(&mut admission);
        self.apply_admission(admission);
        result
    }

    /// Carries out the witness's actions, and applies its status and any fence.
    fn apply_admission(&self, mut admission: MutexGuard<'_, PeerAdmission>) {
        self.is_serving.store(admission.is_serving(), Ordering::Release);
        if admission.is_fenced() {
            self.fenced.notify_one();
        }
        let witness = admission.get_rollback_detector_mut();
        self.transport.set_stamp(witness.get_stamp());
        *self.safe_epoch.lock() = witness.get_safe_epoch();
        let is_starting = witness.get_status() == Status::Starting;
        let (mut outbox, mut core_actions) = (self.create_outbox(), Vec::new());
        for action in witness.drain_actions() {
            match action {
                Action::Send { to, message } => {
                    outbox.add_message(to, self.transport.choose_shared_lane(to), &message);
                }
                // The bulk lane carries only what a message of another lane has started.
                Action::Announce { to, payload } => {
                    let message = NodeMessage::Witness(payload);
                    for lane in self.transport.list_lanes(to) {
                        if lane != Lane::Bulk {
                            self.transport.get_link(to, lane).record_announcement();
                            outbox.add_message(to, lane, &message);
                        }
                    }
                }
                Action::PositionsWitnessed { writer_index, sequence } => {
                    let position = AppendPosition { writer_index, sequence };
                    self.get_core().inspect(|core| core.handle_witnessed_positions(position));
                }
                Action::MemberWitnessed { .. }
                | Action::SetsLogged { .. }
                | Action::CertifyStamps(_)
                | Action::RegisterStore(_) => {
                    core_actions.push(action);
                }
                Action::Restart => {
                    let cause = match is_starting {
                        true => {
                            "the witnesses that another member names have not confirmed this disk"
                        }
                        false => "a peer has registered an old disk",
                    };
                    tracing::warn!("restarting, because {cause}");
                    self.log_commands.push_items([(LogCommand::Restart, 0)]);
                }
                Action::AppendLog { record } => {
                    self.log_commands.push_items([(LogCommand::AppendWitness { record }, 0)]);
                }
            }
        }
        match witness.get_status() {
            Status::Starting if !witness.can_run_core() => {}
            Status::Starting | Status::Serving => self.confirmed.notify_one(),
            Status::Stale(_) if self.is_stale.swap(true, Ordering::AcqRel) => {}
            Status::Stale(reason) => {
                tracing::warn!(
                    "{reason}; the node restarts, and serves nothing from this directory"
                );
                self.log_commands.push_items([(LogCommand::Restart, 0)]);
            }
        }
        self.witness_timer.schedule(Some(witness.poll_timeout()));
        // Another thread can then admit the announced node. Its output must follow the announcement.
        let links = outbox.enqueue_output();
        drop(admission);
        links.flush();
        // A member locks the witness while it holds its own lock.
        let Some(core) = self.get_core() else { return };
        for action in core_actions {
            match action {
                Action::MemberWitnessed { member, position, epoch } => {
                    core.handle_witnessed_member(member, position, epoch);
                }
                Action::SetsLogged { member, epoch } => core.handle_logged_sets(member, epoch),
                Action::CertifyStamps(request) => core.certify_stamps(request),
                Action::RegisterStore(registration) => core.register_store(registration),
                action => unreachable!("{action:?} was performed under the lock"),
            }
        }
    }

    /// Returns whether the frame's messages are delivered, and otherwise answers it.
    fn admit_frame(&self, from: NodeId, lane: Lane, frame: &mut Frame) -> bool {
        let (now, messages) =
            (clock::get_time(), frame.messages.iter_mut().map(|(message, _)| message));
        let mut admission = self.admission.lock();
        let result = admission.admit_frame(now, from, frame.stamp, messages, &mut &*self.topology);
        let has_consumed_message =
            frame.messages.iter().any(|(message, _)| PeerAdmission::consumes_message(message));
        match has_consumed_message || admission.get_rollback_detector().has_actions() {
            true => self.apply_admission(admission),
            false => drop(admission),
        }
        match result {
            FrameAdmission::Unverified => self.refuse_calls(from, lane, frame),
            FrameAdmission::SenderFenced { generation: Some(generation) } => {
                let message = NodeMessage::Fenced { generation };
                self.transport.send_message(from, Lane::Interactive, &message);
            }
            _ => {}
        }
        result == FrameAdmission::Admitted
    }

    fn refuse_calls(&self, from: NodeId, lane: Lane, frame: &Frame) {
        let mut targets = Vec::new();
        for (message, _) in &frame.messages {
            match *message {
                NodeMessage::Reply { id, .. } => self.transport.fail_call(id),
                NodeMessage::Request { id, .. } => {
                    targets.push(ReplyTarget::Peer { node: from, lane, id });
                }
                _ => {}
            }
        }
        self.refuse_requests(targets, "has not verified the sender's disk yet");
    }

    /// No call is dropped silently. This node can answer pings a moment later, and its caller would
    /// then keep waiting.
    fn refuse_requests(&self, targets: impl IntoIterator<Item = ReplyTarget>, cause: &str) {
        let mut outbox = self.create_outbox();
        for target in targets {
            let message = format!("node {} {cause}", self.membership.node);
            outbox.add_reply(target, Err(Error::Unavailable(message)));
        }
        outbox.send_output();
    }
}

fn list_member_zones(topology: &Topology) -> BTreeMap<NodeId, ZoneId> {
    let members = topology.list_nodes(NodeRole::Placement);
    members.map(|info| (info.id, ZoneId::from_name(&info.zone))).collect()
}

impl FrameHandler for Node {
    fn create_handshake(&self, peer: NodeId) -> NodeMessage {
        NodeMessage::Witness(self.admission.lock().get_rollback_detector().create_handshake(peer))
    }

    fn is_starting(&self) -> bool {
        self.get_core().is_none()
    }

    fn find_fencing_generation(&self, peer: NodeId) -> Option<u32> {
        self.admission.lock().find_fencing_generation(peer, &&*self.topology)
    }

    fn handle_refused_connection(&self, peer: NodeId) {
        if let Some(core) = self.get_core() {
            core.handle_refused_connection(peer);
        }
    }

    fn handle_fence(&self, generation: u32) {
        self.update_admission(|admission| admission.handle_fence(generation));
    }

    fn handle_frames(&self, from: NodeId, lane: Lane, frames: Vec<Frame>) {
        let message_count = frames.iter().map(|frame| frame.messages.len()).sum();
        let (mut messages, mut requests) = (Vec::with_capacity(message_count), Vec::new());
        let admitted_frames = frames
            .into_iter()
            .filter_map(|mut frame| self.admit_frame(from, lane, &mut frame).then_some(frame));
        for (message, encoded_bytes) in admitted_frames.flat_map(|frame| frame.messages) {
            match message {
                message if PeerAdmission::consumes_message(&message) => {}
                NodeMessage::Reply { id, reply } => self.transport.complete_call(id, *reply),
                NodeMessage::Request { id, request } => {
                    let target = ReplyTarget::Peer { node: from, lane, id };
                    requests.push(ReceivedRequest { target, request: *request, encoded_bytes });
                }
                message => messages.push(ReceivedMessage { from, message, encoded_bytes }),
            }
        }
        match self.get_core() {
            _ if messages.is_empty() && requests.is_empty() => {}
            Some(core) => core.handle_batch(messages, requests),
            None => {
                self.refuse_requests(requests.into_iter().map(|it| it.target), "does not serve yet")
            }
        }
    }
}
