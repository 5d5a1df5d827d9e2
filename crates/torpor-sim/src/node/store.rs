//! Drives a store: its control, its workers, its blocking tasks and its gateway.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use torpor_engine::Engine;
use torpor_gateway::Gateway;
use torpor_node::{
    AppendPosition, Destination, QueueKind, RequestDestination, estimate_request_bytes,
    route_message, route_request,
};
use torpor_proto::check::{DiskState, Health};
use torpor_proto::get::Get;
use torpor_proto::message::NodeMessage;
use torpor_proto::placement::PlacementResponse;
use torpor_proto::request::{ClientId, RegionOperation, RegionRequest, Request, Response};
use torpor_proto::stamp::CertificationRequest;
use torpor_proto::version::{LocalVersion, Version};
use torpor_proto::{NodeId, RegionId, codec};
use torpor_routing::Network;
use torpor_store::{
    Control, ControlAction, ControlInput, Counter, ReceivedGet, Recovery, StoreConfig, Task,
    TaskOutput, Token, Worker, WorkerAction, WorkerInput,
};

use super::callers::{Caller, Callers, RemoteCall, ReplyTarget};
use super::checkpointer::Checkpointer;
use super::context::Context;
use super::cpu::CpuTime;
use super::credit::find_client_costs;
use super::engine::RecordingEngine;
use super::inbox::{QueuedInput, WorkerInbox, get_queue_limits};
use super::runtime::{Runtime, RuntimeDriver, StoreCommand};
use super::thread::{Thread, ThreadId};
use super::{Conditions, LocalEvent, StoreStep};

use crate::checker::restart::check_restarted_replicas;
use crate::coverage::Coverage;
use crate::history::TrafficKind;
use crate::node_set::is_client;
use crate::trace::Topic;

/// The server's timing of its requests for the topology.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(5);
const REFRESH_INTERVAL: Duration = Duration::from_millis(500);

const COUNTED_STEPS: [(Counter, StoreStep); 7] = [
    (Counter::Splits, StoreStep::AppliedSplit),
    (Counter::Merges, StoreStep::AppliedMerge),
    (Counter::RangesRetained, StoreStep::RetainedRange),
    (Counter::RangesReleased, StoreStep::ReleasedRange),
    (Counter::RangesDeleted, StoreStep::DeletedRange),
    (Counter::SnapshotChunks, StoreStep::ImportedChunk),
    (Counter::LogPagesStored, StoreStep::StoredLogPage),
];

pub(super) struct StoreDriver {
    pub config: StoreConfig,
    engine: Arc<RecordingEngine>,
    control: Control,
    control_thread: Thread<ControlInput>,
    workers: Vec<Worker>,
    worker_threads: Vec<WorkerInbox>,
    /// Each input has the index of its worker.
    scan_thread: Thread<(usize, Task)>,
    pub gateway: Gateway<Runtime>,
    pub runtime_driver: RuntimeDriver,
    callers: Callers,
    checkpointer: Checkpointer,
    /// The latest traced descriptions of the selected region and of the store's liveness.
    traced_states: [String; 2],
    /// A task that reloads the topology holds a clone.
    refresh_guard: Rc<()>,
}

impl StoreDriver {
    pub fn start(
        context: &mut Context<'_>,
        recovery: Recovery,
        engine: Arc<RecordingEngine>,
        is_first_start: bool,
    ) -> Self {
        let store = context.machine.node;
        let members = context.environment.members;
        context.get_server().set_members(members);
        let config = StoreConfig {
            store,
            incarnation: context.get_server().get_rollback_detector().get_incarnation().counter,
            placement_members: list_nearest_members(context),
            worker_count: context.environment.config.get_worker_count(store),
            seed: context.environment.random.draw_u64(),
            version: LocalVersion::new_finalized(context.environment.config.version),
            tuning: context.environment.config.store_tuning.clone(),
        };
        let recovered = recovery.finish(config.clone(), context.get_now(), is_first_start);
        let (control, workers) = recovered.expect("the store recovers");
        for worker in &workers {
            record_descriptors(context, worker);
            check_restarted_replicas(store, worker, &engine.inner, &engine.applied_versions);
        }
        context.report_step(StoreStep::Recovered);
        let runtime_driver = RuntimeDriver::new(context, Some(config.clone()));
        let topology = context.environment.topology.clone();
        let mut driver = Self {
            engine,
            control,
            control_thread: Thread::start(context, ThreadId::Main),
            worker_threads: (0..workers.len())
                .map(|index| WorkerInbox::start(context, index))
                .collect(),
            scan_thread: Thread::start(context, ThreadId::Scanner),
            workers,
            gateway: Gateway::new(runtime_driver.runtime.clone(), store, topology),
            runtime_driver,
            callers: Callers::default(),
            checkpointer: Checkpointer::start(context, config.worker_count),
            traced_states: Default::default(),
            refresh_guard: Rc::default(),
            config,
        };
        driver.handle_conditions(context, Conditions::default());
        driver.update_zone_stores(context);
        driver.delete_unowned_data(context);
        driver
    }

    /// The newest descriptors stand for the directory's answer.
    fn delete_unowned_data(&mut self, context: &mut Context<'_>) {
        let finder = self.workers[0].create_unowned_data_finder();
        for range in finder.find_ranges(&*self.engine.inner, &Default::default()) {
            let routes = context.environment.recorder.history.borrow().regions.list_current();
            for part in torpor_store::list_foreign_parts(&range, &routes, self.config.store) {
                self.worker_threads[0]
                    .push_input(context, WorkerInput::DeleteUnownedData(part.into()));
            }
        }
    }

    fn update_zone_stores(&mut self, context: &mut Context<'_>) {
        let stores = self.gateway.get_router().get_topology().list_zone_stores(self.config.store);
        self.control.handle_input(context.get_now(), ControlInput::SetZoneStores(stores));
    }

    pub fn handle_conditions(&mut self, context: &mut Context<'_>, previous: Conditions) {
        let Conditions { is_disk_full, is_handing_over, .. } = context.machine.conditions;
        if is_disk_full != previous.is_disk_full {
            let state = if is_disk_full { DiskState::Full } else { DiskState::Normal };
            self.control_thread.push_input(context, ControlInput::SetDiskState(state));
        }
        if is_handing_over && !previous.is_handing_over {
            self.control_thread.push_input(context, ControlInput::HandOver);
        }
    }

    pub fn get_worker(&self, region: RegionId) -> &Worker {
        &self.workers[self.config.get_worker_index(region)]
    }

    pub fn add_coverage(&self, coverage: &mut Coverage) {
        coverage.add_counters("store", self.control.get_counters().iter());
        for worker in &self.workers {
            coverage.add_counters("store", worker.get_counters().iter());
        }
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context<'_>,
        from: NodeId,
        message: NodeMessage,
    ) {
        let is_queued = matches!(
            message,
            NodeMessage::Region(_) | NodeMessage::Batch(_) | NodeMessage::Request { .. }
        );
        let bytes = if is_queued { codec::count_encoded_bytes(&message) } else { 0 };
        match route_message(&self.config, from, message) {
            Destination::Worker { worker_index, input } => {
                self.worker_threads[worker_index].push_message(context, input, bytes)
            }
            Destination::Workers { worker_indexes, batch } => {
                if worker_indexes.len() > 1 {
                    context.environment.count_branch("shared_batches");
                }
                for inbox in &mut self.worker_threads[worker_indexes] {
                    let input = WorkerInput::Batch { from, batch: batch.clone() };
                    inbox.push_message(context, input, bytes);
                }
            }
            Destination::Control(input) => self.control_thread.push_input(context, input),
            Destination::Driver(NodeMessage::Request { id, request }) => {
                let call = self.callers.start_remote_call(from, id);
                self.serve_request(context, call, *request, bytes);
            }
            Destination::Driver(message) => panic!("node {from} sent {message:?} to a store"),
        }
    }

    pub fn handle_refused_connection(&mut self, context: &mut Context<'_>, peer: NodeId) {
        self.control_thread.push_input(context, ControlInput::ConnectionRefused(peer));
    }

    fn serve_request(
        &mut self,
        context: &mut Context<'_>,
        call: RemoteCall,
        mut request: Request,
        bytes: usize,
    ) {
        request.set_client(ClientId(call.from.0.into()));
        let client_costs = find_client_costs(call.from, &request).map(|costs| (call.from, costs));
        let lacks_timestamps =
            || self.control.get_report(context.get_now()).health == Health::NoTimestamps;
        let response =
            match route_request(&self.config, request, is_client(call.from), lacks_timestamps) {
                RequestDestination::Worker { worker_index, request } => {
                    let target = ReplyTarget::Remote(call);
                    let token = self.submit_request(context, worker_index, target, request, bytes);
                    if let Some((token, (client, costs))) = token.zip(client_costs) {
                        let now = context.get_now();
                        context.get_server().credit.record_arrival(token, client, costs, now);
                    }
                    return;
                }
                RequestDestination::Gateway(request) => {
                    return self.spawn_gateway_task(call, request);
                }
                RequestDestination::Ping => Response::Done,
                RequestDestination::CachedTopology => {
                    let topology = (*self.gateway.get_router().get_topology()).clone();
                    Response::Placement(PlacementResponse::Topology(topology).into())
                }
            };
        ReplyTarget::Remote(call).send_reply(context, Ok(response));
    }

    fn spawn_gateway_task(&mut self, call: RemoteCall, request: Request) {
        let gateway = self.gateway.clone();
        self.runtime_driver.spawn(Box::pin(async move {
            let reply = if is_client(call.from) {
                gateway.handle_client_request(request).await
            } else {
                gateway.handle_peer_request(request).await
            };
            gateway.get_host().send_reply(call.from, call.id, reply);
            drop(call);
        }));
    }

    fn submit_request(
        &mut self,
        context: &mut Context<'_>,
        worker_index: usize,
        target: ReplyTarget,
        request: RegionRequest,
        bytes: usize,
    ) -> Option<Token> {
        let is_bulk =
            get_queue_limits(context).is_bulk_request(bytes, || target.count_unanswered());
        let kind = QueueKind::from_request(&request.operation, is_bulk);
        let (inbox, region) = (&mut self.worker_threads[worker_index], request.region);
        if !inbox.has_space(context, kind) {
            target.report_full_queue(context);
            return None;
        }
        if kind == QueueKind::BulkRequest {
            context.environment.count_branch("bulk_requests");
        }
        if let Some(kind) = classify_operation(&request.operation) {
            context.environment.record_traffic(region, self.config.store, kind);
        }
        let token = self.callers.insert(Caller::Worker(Some(region), target));
        let text = format_args!("receives {token:?} {request:?}");
        context.record_trace(|| Topic::Regions(vec![region]), text);
        let input = WorkerInput::Request { token, request };
        inbox.push_item(context, QueuedInput { input, bytes, kind });
        Some(token)
    }

    pub fn handle_witnessed_positions(
        &mut self,
        context: &mut Context<'_>,
        worker_index: usize,
        sequence: u64,
    ) {
        self.worker_threads[worker_index]
            .push_input(context, WorkerInput::PositionsWitnessed { sequence });
    }

    pub fn certify_stamps(&mut self, context: &mut Context<'_>, request: CertificationRequest) {
        self.control_thread.push_input(context, ControlInput::CertifyStamps(request));
    }

    pub fn handle_synced_appends(
        &mut self,
        context: &mut Context<'_>,
        positions: &[AppendPosition],
    ) {
        for &position in positions {
            self.checkpointer.handle_synced_append(position);
            let input = WorkerInput::LogSynced { sequence: position.sequence };
            self.worker_threads[position.writer_index].push_input(context, input);
        }
    }

    pub fn handle_started_segment(&mut self, context: &mut Context<'_>) {
        for (worker_index, input) in self.checkpointer.handle_started_segment(context) {
            self.worker_threads[worker_index].push_input(context, input);
        }
    }

    pub fn handle_deleted_segments(&mut self, context: &mut Context<'_>) {
        for thread in &mut self.worker_threads {
            thread.push_input(context, WorkerInput::CheckpointFinished);
        }
        self.checkpointer.handle_deleted_segments(context);
    }

    pub fn handle_event(&mut self, context: &mut Context<'_>, event: LocalEvent) {
        match event {
            LocalEvent::RunThread(id) | LocalEvent::ThreadTimer(id) => match id {
                ThreadId::Main if self.control_thread.handle_event(context, &event) => {
                    self.run_control(context);
                }
                ThreadId::Worker(index)
                    if self.worker_threads[index].thread.handle_event(context, &event) =>
                {
                    self.run_worker(context, index);
                }
                ThreadId::Scanner if self.scan_thread.handle_event(context, &event) => {
                    if let Some((worker_index, task)) = self.scan_thread.take_input(context) {
                        let cpu_time = self.run_task(context, worker_index, task);
                        self.scan_thread.charge_cpu_time(context, cpu_time);
                    }
                }
                _ => {}
            },
            LocalEvent::RunTask { worker_index, task }
                if task.is_client_read() && !task.is_cache_miss() =>
            {
                self.scan_thread.push_input(context, (worker_index, *task));
            }
            // Every other task has a thread of its own.
            LocalEvent::RunTask { worker_index, task } => {
                self.run_task(context, worker_index, *task);
            }
            LocalEvent::CheckpointTimer => self.checkpointer.handle_timer(context),
            LocalEvent::StartCheckpoint => self.checkpointer.request_checkpoint(context),
            LocalEvent::StartLateWorker { worker_index } => {
                if let Some(input) = self.checkpointer.start_late_worker(worker_index) {
                    self.worker_threads[worker_index].push_input(context, input);
                }
            }
            LocalEvent::FlushEngine => {
                self.engine.flush();
                self.checkpointer.handle_flushed_engine(context);
            }
            _ => unreachable!("the process handles the other events"),
        }
    }

    fn run_control(&mut self, context: &mut Context<'_>) {
        let now = context.get_now();
        let mut cpu_time = CpuTime::default();
        for input in self.control_thread.take_inputs() {
            cpu_time.add_input();
            self.control.handle_input(now, input);
        }
        self.control.flush(now);
        context.observe_timestamp(self.control.get_newest_timestamp());
        for action in self.control.drain_actions() {
            match action {
                ControlAction::Send { to, message } => {
                    cpu_time.add_packet(0);
                    context.send_message(to, message);
                }
                ControlAction::ToWorker { worker_index, message } => {
                    context.record_trace(
                        || Topic::Round,
                        format_args!("w{worker_index} <- {message:?}"),
                    );
                    let thread = &mut self.worker_threads[worker_index];
                    thread.push_input(context, WorkerInput::FromControl(message));
                }
                ControlAction::StoreVersion(version) => self.config.version.record_stored(version),
                ControlAction::HandedOver => {
                    context.environment.count_branch("rounds_after_hand_over")
                }
                ControlAction::Timestamp { token, timestamp } => match self.callers.remove(token) {
                    Caller::Timestamp(sender) => _ = sender.send(timestamp),
                    _ => panic!("{token:?} did not ask for a timestamp"),
                },
                ControlAction::StampsCertified { member, request, result } => {
                    context
                        .get_server()
                        .get_rollback_detector()
                        .handle_certified_stamps(now, member, request, &result);
                    context.schedule_at(now, LocalEvent::DriveWitness);
                }
                ControlAction::Decision { token, decision } => match self.callers.remove(token) {
                    Caller::Decision(sender) => _ = sender.send(decision),
                    _ => panic!("{token:?} did not ask for a decision"),
                },
            }
        }
        self.control_thread.charge_cpu_time(context, cpu_time);
        self.control_thread.set_timeout(context, self.control.poll_timeout());
    }

    fn run_worker(&mut self, context: &mut Context<'_>, worker_index: usize) {
        let now = context.get_now();
        let (worker, inbox) =
            (&mut self.workers[worker_index], &mut self.worker_threads[worker_index]);
        let change_count = count_changes(worker);
        let step_counts = COUNTED_STEPS.map(|(counter, _)| worker.get_counters().get(counter));
        let blocked_count = worker.get_counters().get(Counter::SnapshotsBlocked);
        let (batch, mut cpu_time) = (inbox.take_batch(context), CpuTime::default());
        worker.handle_input(now, WorkerInput::SetBacklog(inbox.has_backlog(context)));
        // As in a server, the gets of clients follow the batch's other inputs, in borrowed form.
        let mut client_gets = Vec::new();
        for QueuedInput { input, bytes, .. } in batch {
            if let WorkerInput::Request { token, .. } = input {
                context.get_server().credit.record_start(token, now);
            }
            cpu_time.add_worker_input(&input, bytes);
            match input {
                WorkerInput::Request { token, request }
                    if is_client(NodeId(request.client.get_number()))
                        && Get::from_request(&request).is_some() =>
                {
                    client_gets.push((token, request))
                }
                input => worker.handle_input(now, input),
            }
        }
        let gets = client_gets.iter().filter_map(|(token, request)| {
            Some(ReceivedGet {
                token: *token,
                client: request.client,
                get: Get::from_request(request)?,
            })
        });
        worker.handle_gets(now, &Vec::from_iter(gets));
        worker.flush(now);
        context.get_server().credit.record_admission_waits(worker.take_admission_waits(), now);
        if count_changes(worker) != change_count {
            record_descriptors(context, worker);
        }
        for ((counter, step), count) in COUNTED_STEPS.into_iter().zip(step_counts) {
            if worker.get_counters().get(counter) != count {
                context.report_step(step);
            }
        }
        // A worker that waits for a late one cannot request the checkpoint that the snapshot needs.
        if worker.get_counters().get(Counter::SnapshotsBlocked) != blocked_count {
            self.checkpointer.end_delays(context);
        }
        for action in worker.drain_actions() {
            cpu_time.add_worker_action(&action);
            inbox.record_action(context, &action);
            match action {
                WorkerAction::Send { to, message } => {
                    context.send_message(to, NodeMessage::Region(message));
                }
                WorkerAction::SendBatch { to, batch } => {
                    context.send_batch(to, batch, self.config.version.is_active(Version::V7))
                }
                WorkerAction::Reply { token, reply } => {
                    self.callers.send_reply(context, token, reply)
                }
                WorkerAction::ReplyToGets(replies) => {
                    for (token, reply) in replies.iter() {
                        let reply = codec::decode(reply).expect("the worker has encoded a reply");
                        self.callers.send_reply(context, token, reply)
                    }
                }
                WorkerAction::ToControl(message) => {
                    context.record_trace(
                        || Topic::Round,
                        format_args!("w{worker_index} -> {message:?}"),
                    );
                    self.control_thread.push_input(context, ControlInput::FromWorker(message));
                }
                WorkerAction::AppendLog { sequence, record } => {
                    context.append_log(worker_index, sequence, record);
                }
                WorkerAction::WitnessPositions { sequence, stores } => {
                    context.schedule_after(
                        std::time::Duration::ZERO,
                        LocalEvent::WitnessPositions { worker_index, sequence, stores },
                    );
                }
                WorkerAction::ReportDivergence { peer, .. } => context.report_divergence(peer),
                WorkerAction::RunTask(task) => {
                    context.schedule_disk_operation(LocalEvent::RunTask { worker_index, task });
                }
                WorkerAction::RequestCheckpoint => {
                    self.checkpointer.request_urgent_checkpoint(context)
                }
                WorkerAction::CheckpointReady => self.checkpointer.handle_ready_worker(context),
                WorkerAction::ReportTransferMismatch { region, cause } => {
                    context.record_trace(|| Topic::Regions(vec![region]), format_args!("{cause}"));
                }
            }
        }
        cpu_time.add_time(self.engine.take_cpu_time());
        let duration = cpu_time.convert_to_duration(context.environment.cpu_slowdown);
        worker.handle_input(now, WorkerInput::RecordBatch(duration));
        inbox.finish_batch(context, cpu_time);
        inbox.thread.set_timeout(context, worker.poll_timeout());
        self.trace_state_changes(context);
    }

    fn trace_state_changes(&mut self, context: &mut Context<'_>) {
        let Some(region) = context.environment.trace.get_selected_region() else { return };
        let worker = self.get_worker(region);
        let states =
            [("replica", worker.describe_region(region)), ("liveness", worker.describe_liveness())];
        for ((label, state), traced) in states.into_iter().zip(&mut self.traced_states) {
            if state != *traced {
                context.record_trace(
                    || Topic::Regions(vec![region]),
                    format_args!("{label}: {state}"),
                );
                *traced = state;
            }
        }
    }

    fn run_task(&mut self, context: &mut Context<'_>, worker_index: usize, task: Task) -> CpuTime {
        let output = task.run(&*self.engine, context.get_now());
        let mut cpu_time = self.engine.take_cpu_time();
        match output {
            TaskOutput::Reply { token, reply } => {
                cpu_time.add_packet(codec::encode(&reply).len());
                self.callers.send_reply(context, token, reply)
            }
            TaskOutput::Send { to, message } => {
                context.send_message(to, NodeMessage::Region(message))
            }
            TaskOutput::ToWorker(result) => {
                let thread = &mut self.worker_threads[worker_index];
                thread.push_input(context, WorkerInput::TaskFinished(result));
            }
        }
        cpu_time
    }

    /// A server reloads the topology when an unknown node contacts it, or a dial fails. A new member
    /// causes the first, and the exit of the replaced one the second.
    fn follow_members(&mut self, context: &mut Context<'_>) {
        let members = context.environment.members;
        if context.get_server().members != members {
            self.refresh_topology();
        }
    }

    pub fn refresh_topology(&mut self) {
        if Rc::strong_count(&self.refresh_guard) > 1 {
            return;
        }
        let (gateway, guard) = (self.gateway.clone(), self.refresh_guard.clone());
        self.runtime_driver.spawn(Box::pin(async move {
            _ = gateway.get_router().refresh_topology(REFRESH_TIMEOUT).await;
            let runtime = gateway.get_host();
            runtime.sleep_until(runtime.now() + REFRESH_INTERVAL).await;
            drop(guard);
        }));
    }

    pub fn record_contact(&mut self, peer: NodeId) {
        let router = self.gateway.get_router();
        if router.get_topology().nodes.last().is_some_and(|last| last.id < peer) {
            let router = router.clone();
            self.runtime_driver.spawn(Box::pin(async move { router.identify_peer(peer).await }));
        }
    }

    pub fn run_gateway(&mut self, context: &mut Context<'_>) {
        self.follow_members(context);
        for command in self.runtime_driver.run_tasks(context) {
            match command {
                StoreCommand::CallWorker { worker_index, request, sender } => {
                    let (target, bytes) =
                        (ReplyTarget::Gateway(sender), estimate_request_bytes(&request.operation));
                    self.submit_request(context, worker_index, target, request, bytes);
                }
                StoreCommand::LocateKeys(search, sender) => {
                    _ = sender
                        .send(self.workers.iter().flat_map(|it| it.locate_keys(&search)).collect());
                    context.schedule_after(Duration::ZERO, LocalEvent::RuntimeTimer(0));
                }
                StoreCommand::ListSurvivors(key, sender) => {
                    let survivors = self.workers.iter().flat_map(|it| it.list_survivors(&key));
                    _ = sender.send(survivors.collect());
                    context.schedule_after(Duration::ZERO, LocalEvent::RuntimeTimer(0));
                }
                StoreCommand::PollWorker { worker_index, poll, sender } => {
                    let (inbox, target) =
                        (&mut self.worker_threads[worker_index], ReplyTarget::Gateway(sender));
                    if inbox.has_space(context, QueueKind::Control) {
                        let token = self.callers.insert(Caller::Worker(None, target));
                        inbox.push_input(context, WorkerInput::PollFeed { token, poll });
                    } else {
                        target.report_full_queue(context);
                    }
                }
                StoreCommand::GetTimestamp(sender) => {
                    let token = self.callers.insert(Caller::Timestamp(sender));
                    self.control_thread.push_input(context, ControlInput::GetTimestamp { token });
                }
                StoreCommand::Decide(request, sender) => {
                    let token = self.callers.insert(Caller::Decision(sender));
                    self.control_thread
                        .push_input(context, ControlInput::Decide { token, request });
                }
                StoreCommand::Finalize(attempt) => {
                    self.control_thread.push_input(context, ControlInput::Finalize(attempt));
                }
                StoreCommand::SetMembers(members) => {
                    self.update_zone_stores(context);
                    if context.get_server().set_members(members) {
                        let input =
                            ControlInput::SetPlacementMembers(list_nearest_members(context));
                        self.control_thread.push_input(context, input);
                    }
                }
            }
        }
    }
}

fn list_nearest_members(context: &mut Context<'_>) -> Vec<NodeId> {
    let zone_index = context.environment.network.get_zone_index(context.machine.node);
    context.get_server().members.list_nearest(zone_index)
}

fn count_changes(worker: &Worker) -> u64 {
    let counters = worker.get_counters();
    counters.get(Counter::EpochChanges) + counters.get(Counter::ReplicasCreated)
}

fn record_descriptors(context: &mut Context<'_>, worker: &Worker) {
    for descriptor in worker.list_descriptors() {
        context.environment.record_descriptor(context.machine.node, descriptor);
    }
}

fn classify_operation(operation: &RegionOperation) -> Option<TrafficKind> {
    match operation {
        RegionOperation::GetReplicaStatus | RegionOperation::Checksum(_) => None,
        RegionOperation::Read(_) => Some(TrafficKind::ReadRequest),
        RegionOperation::Reserve(it) if it.needs_read => Some(TrafficKind::ReserveRequest),
        RegionOperation::Lock(_) => Some(TrafficKind::LockRequest),
        _ => Some(TrafficKind::WriteRequest),
    }
}
