//! The life of a process: recovery, the witnesses' verdict on its disk, and then its role.

use std::sync::Arc;

use futures::future::LocalBoxFuture;
use torpor_gateway::GatewayNetwork;
use torpor_log::{Log, Stream};
use torpor_node::{FrameAdmission, LogCommand, LogEvent, PeerAdmission};
use torpor_placement::Input;
use torpor_proto::message::NodeMessage;
use torpor_proto::{Error, MonotonicTime, NodeId, Term};
use torpor_routing::{CallError, Router};

use torpor_witness::{Action, RollbackDetectorConfig, StaleReason, Stamp, Status, ZoneId};

use super::context::{Context, Machine, ServerState};
use super::credit::StoreCredit;
use super::engine::RecordingEngine;
use super::load_monitor::LoadMonitor;
use super::log_writer::LogWriter;
use super::member::MemberDriver;
use super::runtime::{Runtime, RuntimeDriver};
use super::store::StoreDriver;
use super::{Conditions, LocalEvent, Node};
use crate::config::ZONES;
use crate::coverage::Coverage;
use crate::environment::Environment;
use crate::network::{Packet, Payload};
use crate::node_set::is_client;
use crate::session::Session;

pub(crate) struct Process {
    machine: Machine,
    role: Role,
    /// The earliest witness timer in the queue.
    witness_timer: Option<MonotonicTime>,
}

pub(super) enum Role {
    /// Waits for the witnesses.
    Starting(Recovery),
    Store(Box<StoreDriver>),
    Member(Box<MemberDriver>),
    Client(RuntimeDriver, Router<Runtime>),
    /// Has found its disk old or itself replaced, and exits once its log is durable.
    Exiting,
}

pub(super) enum Recovery {
    Store {
        recovery: Box<torpor_store::Recovery>,
        engine: Arc<RecordingEngine>,
        is_first_start: bool,
    },
    Member(Box<torpor_placement::Recovery>),
}

/// A client of the cluster: the routing library, or the router that serves a store's public API.
pub(crate) enum AnySession {
    Client(Session<Runtime>),
    Store(Session<GatewayNetwork<Runtime>>),
}

impl Process {
    pub fn start(environment: &mut Environment, node: &Node) -> Self {
        let mut machine = Machine {
            node: node.id,
            generation: node.generation,
            cluster_clock: Default::default(),
            started_at: environment.now,
            conditions: node.conditions,
            is_disk_old: node.storage.is_old,
            load_monitor: LoadMonitor::new(environment.config.get_core_count(node.id)),
            server: None,
        };
        let role = if is_client(node.id) {
            let topology = environment.topology.clone();
            let driver =
                RuntimeDriver::new(&mut Context { environment, machine: &mut machine }, None);
            let zone = ZONES[environment.network.get_zone_index(node.id)].to_string();
            let router = Router::new(driver.runtime.clone(), Some(zone), topology);
            Role::Client(driver, router)
        } else {
            let (server, recovery) = recover_server(environment, node);
            machine.server = Some(server);
            Role::Starting(recovery)
        };
        let mut process = Self { machine, role, witness_timer: None };
        process.drive_witness(environment);
        process.finish_step(environment);
        process
    }

    /// A provisional member completes no majority, so it does not count.
    pub fn is_serving(&self) -> bool {
        let is_starting = |server: &ServerState| {
            server.admission.get_rollback_detector().get_status() == Status::Starting
        };
        !matches!(self.role, Role::Starting(_) | Role::Exiting)
            && !self.machine.server.as_ref().is_some_and(is_starting)
    }

    pub fn has_exited(&self) -> bool {
        matches!(self.role, Role::Exiting)
            && self.machine.server.as_ref().is_some_and(|server| server.log_writer.is_idle())
    }

    pub fn set_conditions(&mut self, environment: &mut Environment, conditions: Conditions) {
        let previous = std::mem::replace(&mut self.machine.conditions, conditions);
        let context = &mut Context { environment, machine: &mut self.machine };
        match &mut self.role {
            Role::Store(driver) => driver.handle_conditions(context, previous),
            Role::Member(driver) if conditions.is_handing_over && !previous.is_handing_over => {
                driver.hand_over(context)
            }
            _ => {}
        }
    }

    /// Returns the term in which this process believes that it leads the placement service.
    pub fn get_placement_term(&self) -> Option<Term> {
        match &self.role {
            Role::Member(driver) if driver.member.is_leader() => Some(driver.member.get_term()),
            _ => None,
        }
    }

    /// Returns the worker that owns `region`, if this process is a store that serves.
    pub fn find_worker(&self, region: torpor_proto::RegionId) -> Option<&torpor_store::Worker> {
        let Role::Store(driver) = &self.role else { return None };
        Some(driver.get_worker(region))
    }

    pub fn add_coverage(&self, coverage: &mut Coverage) {
        match &self.role {
            Role::Store(driver) => driver.add_coverage(coverage),
            Role::Member(driver) => driver.add_coverage(coverage),
            Role::Starting(_) | Role::Client(..) | Role::Exiting => {}
        }
    }

    pub fn create_session(&self, environment: &Environment) -> Option<AnySession> {
        let (node, recorder) = (self.machine.node, environment.recorder.clone());
        match &self.role {
            Role::Client(_, router) => {
                Some(AnySession::Client(Session::new(node, router.clone(), recorder)))
            }
            Role::Store(driver) => Some(AnySession::Store(Session::new(
                node,
                driver.gateway.get_router().clone(),
                recorder,
            ))),
            Role::Starting(_) | Role::Member(_) | Role::Exiting => None,
        }
    }

    pub fn spawn(&mut self, environment: &mut Environment, future: LocalBoxFuture<'static, ()>) {
        self.get_runtime_driver().expect("the process is a client or a store").spawn(future);
        // No call has ID 0, so this only runs the task, once the process is not paused.
        let mut context = Context { environment, machine: &mut self.machine };
        context.schedule_at(MonotonicTime(0), LocalEvent::RuntimeTimer(0));
    }

    fn get_runtime_driver(&mut self) -> Option<&mut RuntimeDriver> {
        match &mut self.role {
            Role::Store(driver) => Some(&mut driver.runtime_driver),
            Role::Client(driver, _) => Some(driver),
            Role::Starting(_) | Role::Member(_) | Role::Exiting => None,
        }
    }

    pub fn handle_event(&mut self, environment: &mut Environment, event: LocalEvent) {
        let context = &mut Context { environment, machine: &mut self.machine };
        match (event, &mut self.role) {
            (LocalEvent::WitnessTimer, _) => {
                let now = context.get_now();
                if self.witness_timer.take_if(|time| *time <= now).is_some() {
                    if matches!(self.role, Role::Starting(_)) {
                        // A starting server keeps asking its endpoints for the topology.
                        let members = context.environment.members;
                        context.get_server().set_members(members);
                        for node in context.environment.stale_nodes.iter() {
                            let zone = get_zone(context.environment, node);
                            context
                                .get_server()
                                .get_rollback_detector()
                                .record_old_disk(now, node, zone);
                        }
                    }
                    context.get_server().get_rollback_detector().flush(now);
                    self.drive_witness(environment);
                }
            }
            (LocalEvent::WitnessPositions { worker_index, sequence, stores }, _) => {
                let now = context.get_now();
                context.get_server().get_rollback_detector().request_certification(
                    now,
                    worker_index,
                    sequence,
                    stores,
                );
                self.drive_witness(environment);
            }
            (LocalEvent::CertifyMemberLog { leader, position }, _) => {
                let now = context.get_now();
                context
                    .get_server()
                    .get_rollback_detector()
                    .certify_member_log(now, leader, position);
                self.drive_witness(environment);
            }
            (LocalEvent::DriveWitness, _) => self.drive_witness(environment),
            (LocalEvent::AttestDisk, _) => {
                let now = context.get_now();
                context.get_server().get_rollback_detector().attest_disk(now);
                self.drive_witness(environment);
            }
            (LocalEvent::SyncLog, _) => self.run_log_batch(environment),
            (LocalEvent::RuntimeTimer(id), _) => {
                if let Some(driver) = self.get_runtime_driver() {
                    driver.wake_waiter(id, Err(CallError::NoReply));
                }
            }
            (event, Role::Store(driver)) => driver.handle_event(context, event),
            (event, Role::Member(driver)) => driver.handle_event(context, &event),
            _ => {}
        }
        self.finish_step(environment);
    }

    pub fn handle_packet(&mut self, environment: &mut Environment, packet: Packet) {
        let now = Context { environment, machine: &mut self.machine }.get_now();
        match (packet.payload, self.get_runtime_driver()) {
            (Payload::Message { stamp, mut message, cluster_ms, credit }, driver) => {
                if let Some((driver, credit)) = driver.zip(credit) {
                    driver.record_credit(packet.from, *credit, now);
                }
                if let Some(cluster_ms) = cluster_ms {
                    let context = Context { environment, machine: &mut self.machine };
                    let unix_ms = context.get_unix_ms();
                    self.machine.cluster_clock.record_time(cluster_ms, now, unix_ms);
                }
                if stamp
                    .is_none_or(|stamp| self.admit(environment, packet.from, stamp, &mut message))
                {
                    self.handle_message(environment, packet.from, message);
                } else if let NodeMessage::Request { id, .. } = message {
                    let error = Error::Unavailable("the sender's disk is not verified".into());
                    let reply = NodeMessage::Reply { id, reply: Box::new(Err(error)) };
                    Context { environment, machine: &mut self.machine }
                        .send_message(packet.from, reply);
                } else if let NodeMessage::Reply { id, .. } = message
                    && let Some(driver) = self.get_runtime_driver()
                {
                    driver.wake_waiter(id, Err(CallError::NoReply));
                }
            }
            (Payload::Refused { call_id: None }, _) => {
                let context = &mut Context { environment, machine: &mut self.machine };
                match &mut self.role {
                    Role::Store(driver) => driver.handle_refused_connection(context, packet.from),
                    Role::Member(driver) => driver.handle_refused_connection(context, packet.from),
                    _ => {}
                }
            }
            (Payload::Refused { call_id: Some(call_id) }, Some(driver)) => {
                driver.wake_waiter(call_id, Err(CallError::NotSent));
            }
            (Payload::Reset, Some(driver)) => driver.fail_calls(packet.from, packet.sent_at),
            (_, None) => {}
        }
        self.finish_step(environment);
    }

    /// Passes a frame from another server through the witness. Returns whether the role gets it.
    fn admit(
        &mut self,
        environment: &mut Environment,
        from: NodeId,
        stamp: Stamp,
        message: &mut NodeMessage,
    ) -> bool {
        let mut context = Context { environment, machine: &mut self.machine };
        let now = context.get_now();
        let admission = &mut context.get_server().admission;
        let result = admission.admit_frame(now, from, stamp, [&mut *message], &mut self.role);
        let is_consumed = PeerAdmission::consumes_message(message);
        if is_consumed || admission.get_rollback_detector().has_actions() {
            self.drive_witness(environment);
        }
        match result {
            FrameAdmission::Admitted => !is_consumed,
            FrameAdmission::Unverified => false,
            FrameAdmission::SenderFenced { .. } | FrameAdmission::ReceiverFenced => {
                panic!("{result:?} for node {from}, without a recovery of the placement service")
            }
        }
    }

    /// Runs the log's batch until it ends, or waits for the disk.
    fn run_log_batch(&mut self, environment: &mut Environment) {
        loop {
            let context = &mut Context { environment, machine: &mut self.machine };
            match (context.get_server().log_writer.poll_event(), &mut self.role) {
                (None, _) => return,
                (Some(LogEvent::SyncStarting), _) => {
                    return context.schedule_disk_operation(LocalEvent::SyncLog);
                }
                (Some(LogEvent::Synced(sync)), _) => {
                    let positions =
                        sync.advance_stamp(context.get_server().get_rollback_detector()).positions;
                    self.drive_witness(environment);
                    let context = &mut Context { environment, machine: &mut self.machine };
                    match &mut self.role {
                        Role::Store(driver) => driver.handle_synced_appends(context, &positions),
                        Role::Member(driver) => driver.handle_synced_appends(context, &positions),
                        _ => {}
                    }
                }
                (Some(LogEvent::RestartDue), _) => {
                    context.schedule_at(MonotonicTime(0), LocalEvent::Restart)
                }
                (Some(LogEvent::SegmentStarted), Role::Store(driver)) => {
                    driver.handle_started_segment(context)
                }
                (Some(LogEvent::SegmentsDeleted), Role::Store(driver)) => {
                    driver.handle_deleted_segments(context)
                }
                (Some(LogEvent::SegmentStarted | LogEvent::SegmentsDeleted), _) => {}
            }
        }
    }

    fn handle_message(
        &mut self,
        environment: &mut Environment,
        from: NodeId,
        message: NodeMessage,
    ) {
        let context = &mut Context { environment, machine: &mut self.machine };
        match (message, &mut self.role) {
            (NodeMessage::Reply { id, reply }, _) => {
                if let Some(driver) = self.get_runtime_driver() {
                    driver.wake_waiter(id, Ok(*reply));
                }
            }
            (message, Role::Store(driver)) => driver.handle_message(context, from, message),
            (message, Role::Member(driver)) => driver.handle_message(context, from, message),
            (NodeMessage::Request { id, .. }, _) => {
                let reply = Box::new(Err(Error::Unavailable("the node does not serve yet".into())));
                context.send_message(from, NodeMessage::Reply { id, reply });
            }
            _ => {}
        }
    }

    /// Carries out the witness's actions, and starts or stops the role as its status demands.
    fn drive_witness(&mut self, environment: &mut Environment) {
        let Some(server) = &mut self.machine.server else { return };
        let actions: Vec<_> = server.get_rollback_detector().drain_actions().collect();
        let timeout = server.get_rollback_detector().poll_timeout();
        let can_run_core = server.get_rollback_detector().can_run_core();
        let status = server.get_rollback_detector().get_status();
        let is_stale = matches!(server.get_rollback_detector().get_status(), Status::Stale(_));
        let context = &mut Context { environment, machine: &mut self.machine };
        for action in actions {
            match action {
                Action::Send { to, message } => context.send_message(to, message),
                Action::Announce { to, payload } => {
                    let node_index = context.machine.node.0 as usize;
                    if context.environment.handshake_peers[node_index].contains(to) {
                        context.send_message(to, NodeMessage::Witness(payload))
                    }
                }
                Action::PositionsWitnessed { writer_index, sequence } => {
                    if let Role::Store(driver) = &mut self.role {
                        driver.handle_witnessed_positions(context, writer_index, sequence);
                    }
                }
                Action::MemberWitnessed { member, position, epoch } => {
                    if let Role::Member(driver) = &mut self.role {
                        driver.handle_witness_input(
                            context,
                            Input::LogCertified { member, position, epoch },
                        );
                    }
                }
                Action::SetsLogged { member, epoch } => {
                    if let Role::Member(driver) = &mut self.role {
                        driver.handle_witness_input(context, Input::SetsLogged { member, epoch });
                    }
                }
                Action::RegisterStore(registration) => {
                    if let Role::Member(driver) = &mut self.role {
                        driver.handle_witness_input(context, Input::RegisterStore(registration));
                    }
                }
                Action::CertifyStamps(request) => {
                    if let Role::Store(driver) = &mut self.role {
                        driver.certify_stamps(context, request);
                    }
                }
                Action::Restart => {
                    context.get_server().log_writer.push_command(LogCommand::Restart)
                }
                Action::AppendLog { record } => {
                    context
                        .get_server()
                        .log_writer
                        .push_command(LogCommand::AppendWitness { record });
                }
            }
        }
        if !is_stale && self.witness_timer.is_none_or(|timer| timeout < timer) {
            self.witness_timer = Some(timeout);
            context.schedule_at(timeout, LocalEvent::WitnessTimer);
        }
        if let Status::Stale(reason) = status
            && !matches!(self.role, Role::Exiting)
        {
            let node = context.machine.node;
            let is_superseded = matches!(reason, StaleReason::Superseded { .. });
            let now = context.environment.now;
            context
                .environment
                .trace
                .record_fault(now, format_args!("n{node} is stale: {reason:?}"));
            assert!(
                context.environment.restores.record_stop(node, reason)
                    || context.machine.is_disk_old
                    || matches!(reason, StaleReason::Superseded { peer }
                        if context.environment.old_disk_nodes.contains(peer)),
                "node {node} took its current disk for an old one: {reason:?}"
            );
            context.environment.count_branch(if is_superseded {
                "superseded_peers_stopped"
            } else {
                "old_disks_detected"
            });
            if !is_superseded {
                context.environment.stale_nodes = context.environment.stale_nodes | node;
            }
            self.role = Role::Exiting;
        } else if can_run_core && matches!(self.role, Role::Starting(_)) {
            let Role::Starting(recovery) = std::mem::replace(&mut self.role, Role::Exiting) else {
                unreachable!("the role was just matched")
            };
            if context.environment.restores.restored_nodes.contains(context.machine.node) {
                context.environment.count_branch("restored_nodes_served");
            }
            self.role = match recovery {
                Recovery::Store { recovery, engine, is_first_start } => Role::Store(Box::new(
                    StoreDriver::start(context, *recovery, engine, is_first_start),
                )),
                Recovery::Member(recovery) => {
                    Role::Member(Box::new(MemberDriver::start(context, *recovery)))
                }
            };
        }
    }

    /// Runs the tasks that an event has woken, and writes the records that it has appended.
    fn finish_step(&mut self, environment: &mut Environment) {
        let context = &mut Context { environment, machine: &mut self.machine };
        match &mut self.role {
            Role::Store(driver) => driver.run_gateway(context),
            Role::Client(driver, _) => _ = driver.run_tasks(context),
            Role::Member(driver) if driver.member.is_removed() => {
                context.environment.count_branch("replaced_members_exited");
                driver.add_coverage(&mut context.environment.coverage);
                self.role = Role::Exiting;
            }
            Role::Starting(_) | Role::Member(_) | Role::Exiting => {}
        }
        while let Some(server) = &self.machine.server {
            // A server performs the witness's actions before it unlocks the witness.
            if server.admission.get_rollback_detector().has_actions() {
                self.drive_witness(environment);
            }
            let context = &mut Context { environment, machine: &mut self.machine };
            let ServerState { log_writer, admission, .. } = context.get_server();
            log_writer.queue_requested_segment(admission.get_rollback_detector());
            if !context.start_log_batch() {
                return;
            }
            self.run_log_batch(environment);
        }
    }
}

fn get_zone(environment: &Environment, node: NodeId) -> ZoneId {
    ZoneId::from_name(ZONES[environment.network.get_zone_index(node)])
}

fn recover_server(environment: &mut Environment, node: &Node) -> (ServerState, Recovery) {
    let mut recovery = if node.is_member {
        Recovery::Member(Box::default())
    } else {
        let history = environment.recorder.history.borrow();
        let engine = Arc::new(RecordingEngine {
            inner: node.storage.engine.clone(),
            applied_writes: history.applied_writes.clone(),
            applied_versions: history.applied_versions.clone(),
            cpu_time: Default::default(),
        });
        let recovery = torpor_store::Recovery::new(engine.clone()).expect("the engine recovers");
        Recovery::Store {
            recovery: Box::new(recovery),
            engine,
            is_first_start: node.storage.is_first_start,
        }
    };
    let mut witness_recovery = torpor_witness::Recovery::default();
    let log = Log::open(node.storage.log_disk.clone(), |stream, record| {
        match (stream, &mut recovery) {
            (Stream::Witness, _) => witness_recovery.replay(record)?,
            (Stream::Data, Recovery::Store { .. }) => {}
            (Stream::Data, Recovery::Member(recovery)) => recovery.replay(record)?,
        }
        Ok(())
    });
    let mut log = log.expect("the log recovers");
    if let Recovery::Store { recovery, .. } = &mut recovery {
        recovery
            .replay_log(|visit| log.read_records(Stream::Data, visit))
            .expect("the log replays");
    }
    let members = environment.members;
    let zone = get_zone(environment, node.id);
    environment.stale_nodes = environment.stale_nodes - node.id;
    let own_member = node.is_member.then_some((node.id, zone));
    let config = RollbackDetectorConfig {
        zone,
        node: node.id,
        // A replaced member keeps its role until it learns of its removal.
        placement_members: members.list_zones().into_iter().chain(own_member).collect(),
        voters: match &recovery {
            Recovery::Store { .. } => Default::default(),
            Recovery::Member(recovery) => recovery.get_voters(),
        },
        neighbors: match &recovery {
            Recovery::Store { recovery, .. } => recovery.get_stores(),
            Recovery::Member(_) => Vec::new(),
        },
        random_id: environment.random.draw_u64(),
        leader_timeout: environment.config.store_tuning.get_response_timeout(),
    };
    let (mut witness, record) =
        witness_recovery.finish(config, log.get_synced_position(), MonotonicTime(0));
    log.append(Stream::Witness, &record);
    witness.handle_log_synced(log.sync().expect("the log syncs"));
    let admission = PeerAdmission::new(witness, environment.topology.get_generation());
    let credit = StoreCredit::new(environment.config.credit_tuning);
    (ServerState { log_writer: LogWriter::new(log), admission, credit, members }, recovery)
}
