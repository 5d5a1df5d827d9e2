//! The [`Network`] and [`Host`] of a simulated process. Its tasks queue commands, and the driver
//! carries them out.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::channel::oneshot;
use futures::future::{BoxFuture, LocalBoxFuture};
use parking_lot::Mutex;
use torpor_flow::Credit;
use torpor_gateway::Host;
use torpor_proto::disaster::SurvivingReplica;
use torpor_proto::feed::FeedPoll;
use torpor_proto::inspection::{Inspection, KeySearch};
use torpor_proto::message::NodeMessage;
use torpor_proto::placement::{Decision, DecisionRequest, PlacementResponse, Topology};
use torpor_proto::region::RegionDescriptor;
use torpor_proto::request::{RegionRequest, Reply, Request, Response};
use torpor_proto::txn::AttemptId;
use torpor_proto::{Error, Key, MonotonicTime, NodeId, RegionId, Timestamp};
use torpor_routing::{CallError, Network};
use torpor_store::{Cost, StoreConfig};

use super::LocalEvent;
use super::context::Context;
use super::credit::ClientCredit;
use crate::executor::Executor;
use crate::members::Members;
use crate::node_set::is_client;
use crate::random::Random;
use crate::time::VirtualTime;

type CallResult = Result<Reply, CallError>;

/// The handle through which the tasks of one process reach the simulator.
#[derive(Clone)]
pub struct Runtime(Arc<Shared>);

struct Shared {
    /// `None` in a client.
    store_config: Option<StoreConfig>,
    state: Mutex<State>,
}

struct State {
    now: MonotonicTime,
    unix_ms: u64,
    cluster_ms: u64,
    observed_timestamp: Option<(Timestamp, MonotonicTime)>,
    random: Random,
    commands: Vec<Command>,
}

enum Command {
    Call {
        to: NodeId,
        request: Box<Request>,
        deadline: MonotonicTime,
        sender: oneshot::Sender<CallResult>,
    },
    Sleep {
        deadline: MonotonicTime,
        sender: oneshot::Sender<()>,
    },
    Send {
        to: NodeId,
        message: NodeMessage,
    },
    Spawn(BoxFuture<'static, ()>),
    Store(StoreCommand),
}

pub(super) enum StoreCommand {
    CallWorker { worker_index: usize, request: RegionRequest, sender: oneshot::Sender<Reply> },
    PollWorker { worker_index: usize, poll: Box<FeedPoll>, sender: oneshot::Sender<Reply> },
    LocateKeys(KeySearch, oneshot::Sender<Vec<RegionDescriptor>>),
    ListSurvivors(Key, oneshot::Sender<Vec<SurvivingReplica>>),
    GetTimestamp(oneshot::Sender<Option<Timestamp>>),
    Decide(DecisionRequest, oneshot::Sender<Option<Decision>>),
    Finalize(AttemptId),
    SetMembers(Members),
}

impl Runtime {
    fn push_command(&self, command: Command) {
        self.0.state.lock().commands.push(command);
    }

    async fn await_command<T>(&self, create: impl FnOnce(oneshot::Sender<T>) -> Command) -> T {
        let (sender, receiver) = oneshot::channel();
        self.push_command(create(sender));
        receiver.await.expect("the driver answers every command while the process runs")
    }

    fn get_store_config(&self) -> &StoreConfig {
        self.0.store_config.as_ref().expect("only a store is a host")
    }

    pub(super) fn send_reply(&self, to: NodeId, id: u64, reply: Reply) {
        let message = NodeMessage::Reply { id, reply: Box::new(reply) };
        self.push_command(Command::Send { to, message });
    }
}

impl Network for Runtime {
    async fn call(&self, node: NodeId, request: Request, deadline: MonotonicTime) -> CallResult {
        let request = Box::new(request);
        self.await_command(|sender| Command::Call { to: node, request, deadline, sender }).await
    }

    async fn sleep_until(&self, deadline: MonotonicTime) {
        self.await_command(|sender| Command::Sleep { deadline, sender }).await;
    }

    fn now(&self) -> MonotonicTime {
        self.0.state.lock().now
    }

    fn get_unix_ms(&self) -> u64 {
        self.0.state.lock().unix_ms
    }

    fn get_cluster_ms(&self) -> u64 {
        self.0.state.lock().cluster_ms
    }

    fn get_random(&self) -> u64 {
        self.0.state.lock().random.draw_u64()
    }

    fn learn_topology(&self, topology: &Topology) {
        self.push_command(Command::Store(StoreCommand::SetMembers(Members::from_topology(
            topology,
        ))));
    }
}

impl Host for Runtime {
    fn find_observed_timestamp(&self) -> Option<(Timestamp, MonotonicTime)> {
        self.0.state.lock().observed_timestamp
    }

    fn get_worker_count(&self) -> usize {
        self.get_store_config().worker_count
    }

    fn get_worker_index(&self, region: RegionId) -> usize {
        self.get_store_config().get_worker_index(region)
    }

    /// Has the server's ratio to `max_queued_cost`, which only the scaled limits lower.
    fn get_coordination_window(&self) -> Cost {
        let config = self.get_store_config();
        Cost(config.tuning.max_queued_cost.0 / 4 * config.worker_count as u64)
    }

    async fn call_worker(&self, worker_index: usize, request: RegionRequest) -> Reply {
        let create = |sender| StoreCommand::CallWorker { worker_index, request, sender };
        self.await_command(|sender| Command::Store(create(sender))).await
    }

    async fn poll_worker(&self, worker_index: usize, poll: Box<FeedPoll>) -> Reply {
        let create = |sender| StoreCommand::PollWorker { worker_index, poll, sender };
        self.await_command(|sender| Command::Store(create(sender))).await
    }

    async fn inspect_store(&self, inspection: Inspection) -> Reply {
        match inspection {
            Inspection::LocateKeys(search) => {
                let create = |sender| Command::Store(StoreCommand::LocateKeys(search, sender));
                let descriptors = self.await_command(create).await;
                Ok(Response::Placement(PlacementResponse::Regions(descriptors).into()))
            }
            Inspection::ListSurvivors(key) => {
                let create = |sender| Command::Store(StoreCommand::ListSurvivors(key, sender));
                Ok(Response::Survivors(self.await_command(create).await))
            }
            _ => {
                Err(Error::Unavailable(format!("a simulated store does not answer {inspection:?}")))
            }
        }
    }

    async fn get_timestamp(&self) -> Option<Timestamp> {
        self.await_command(|sender| Command::Store(StoreCommand::GetTimestamp(sender))).await
    }

    async fn decide(&self, request: DecisionRequest) -> Option<Decision> {
        self.await_command(|sender| Command::Store(StoreCommand::Decide(request, sender))).await
    }

    fn finalize(&self, attempt: AttemptId) {
        self.push_command(Command::Store(StoreCommand::Finalize(attempt)));
    }

    fn spawn(&self, future: BoxFuture<'static, ()>) {
        self.push_command(Command::Spawn(future));
    }
}

enum Waiter {
    Sleep(oneshot::Sender<()>),
    Call { to: NodeId, sent_at: VirtualTime, sender: oneshot::Sender<CallResult> },
}

/// The driver's side of a [`Runtime`]: the tasks, and the calls and sleeps that they wait for.
pub(super) struct RuntimeDriver {
    pub runtime: Runtime,
    executor: Executor,
    waiters: BTreeMap<u64, Waiter>,
    /// Only a client uses it.
    credit: Box<ClientCredit>,
}

impl RuntimeDriver {
    pub fn new(context: &mut Context<'_>, store_config: Option<StoreConfig>) -> Self {
        let state = Mutex::new(State {
            now: context.get_now(),
            unix_ms: context.get_unix_ms(),
            cluster_ms: context.get_cluster_ms(),
            observed_timestamp: None,
            random: context.environment.random.fork(),
            commands: Vec::new(),
        });
        let runtime = Runtime(Arc::new(Shared { store_config, state }));
        Self {
            runtime,
            executor: Executor::default(),
            waiters: BTreeMap::new(),
            credit: Box::default(),
        }
    }

    pub fn spawn(&mut self, future: LocalBoxFuture<'static, ()>) {
        self.executor.spawn(future);
    }

    pub fn record_credit(&mut self, node: NodeId, credit: Credit, now: MonotonicTime) {
        if let Some(queue) = self.credit.find_queue(node) {
            queue.record_credit(credit, now);
        }
    }

    /// Ends a sleep, or a call with the gets that have joined it, unless it has ended already.
    pub fn wake_waiter(&mut self, id: u64, call_result: CallResult) {
        let queue = match self.waiters.get(&id) {
            Some(Waiter::Call { to, .. }) => self.credit.find_queue(*to),
            _ => None,
        };
        let call = queue.and_then(|queue| match call_result {
            Ok(_) => queue.take_answered_call(id),
            Err(_) => queue.take_sent_call(id),
        });
        match call {
            Some(call) => call.complete(call_result, |id, result| self.finish_waiter(id, result)),
            None => self.finish_waiter(id, call_result),
        }
    }

    fn finish_waiter(&mut self, id: u64, call_result: CallResult) {
        // A send fails if the task has dropped its future, which it may.
        match self.waiters.remove(&id) {
            Some(Waiter::Sleep(sender)) => _ = sender.send(()),
            Some(Waiter::Call { sender, .. }) => _ = sender.send(call_result),
            None => {}
        }
    }

    pub fn fail_calls(&mut self, peer: NodeId, reset_at: VirtualTime) {
        let is_affected = |waiter: &Waiter| matches!(*waiter, Waiter::Call { to, sent_at, .. } if to == peer && sent_at < reset_at);
        let ids =
            Vec::from_iter(self.waiters.iter().filter(|it| is_affected(it.1)).map(|it| *it.0));
        let queue = self.credit.find_queue(peer);
        let calls = queue.map(|it| it.take_calls(|id, _| ids.binary_search(&id).is_ok()));
        for call in calls.unwrap_or_default() {
            let error = if call.is_sent() { CallError::NoReply } else { CallError::NotSent };
            call.complete(Err(error), |id, result| self.finish_waiter(id, result));
        }
        ids.into_iter().for_each(|id| self.finish_waiter(id, Err(CallError::NoReply)));
    }

    fn release_requests(&mut self, context: &mut Context<'_>) {
        for (id, is_sent) in self.credit.release_requests(context) {
            self.finish_waiter(
                id,
                Err(if is_sent { CallError::NoReply } else { CallError::NoCredit }),
            );
        }
    }

    /// Runs the tasks until they all wait, and returns their commands for the store.
    pub fn run_tasks(&mut self, context: &mut Context<'_>) -> Vec<StoreCommand> {
        let mut store_commands = Vec::new();
        self.release_requests(context);
        while self.executor.has_ready_tasks() {
            let mut state = self.runtime.0.state.lock();
            (state.now, state.unix_ms) = (context.get_now(), context.get_unix_ms());
            state.cluster_ms = context.get_cluster_ms();
            state.observed_timestamp = context.find_observed_timestamp();
            drop(state);
            self.executor.run_until_stalled();
            let commands = std::mem::take(&mut self.runtime.0.state.lock().commands);
            for command in commands {
                match command {
                    Command::Call { to, request, deadline, sender } => {
                        let waiter = Waiter::Call { to, sent_at: context.environment.now, sender };
                        let (id, now) = (self.add_waiter(context, waiter), context.get_now());
                        if !is_client(context.machine.node)
                            || self
                                .credit
                                .get_queue(context, to)
                                .add_call(id, &request, id, deadline, now)
                        {
                            schedule_timer(context, id, deadline);
                            context.send_message(to, NodeMessage::Request { id, request });
                        }
                    }
                    Command::Sleep { deadline, sender } => {
                        let id = self.add_waiter(context, Waiter::Sleep(sender));
                        schedule_timer(context, id, deadline);
                    }
                    Command::Send { to, message } => context.send_message(to, message),
                    Command::Spawn(future) => self.executor.spawn(future),
                    Command::Store(command) => store_commands.push(command),
                }
            }
            self.release_requests(context);
        }
        store_commands
    }

    fn add_waiter(&mut self, context: &mut Context<'_>, waiter: Waiter) -> u64 {
        context.environment.call_count += 1;
        self.waiters.insert(context.environment.call_count, waiter);
        context.environment.call_count
    }
}

fn schedule_timer(context: &mut Context<'_>, id: u64, deadline: MonotonicTime) {
    // Time passes even in a task that keeps sleeping until the present.
    let deadline = deadline.max(MonotonicTime(context.get_now().0 + 1));
    context.schedule_at(deadline, LocalEvent::RuntimeTimer(id));
}

impl Drop for RuntimeDriver {
    /// A queued future holds the runtime that holds it.
    fn drop(&mut self) {
        self.executor = Executor::default();
        let commands = std::mem::take(&mut self.runtime.0.state.lock().commands);
        drop(commands);
    }
}
