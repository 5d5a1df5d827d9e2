//! The thread of one worker. Each iteration handles a bounded part of its inbox, then emits one batch
//! for the log, one for the control and one for each destination.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::{Mutex, MutexGuard};
use torpor_node::{
    AppendPosition, QueueItem, QueueKind, QueueLimits, WORKER_QUEUE_COUNT, WorkerPacer,
};
use torpor_proto::feed::FeedPoll;
use torpor_proto::message::{NodeMessage, RegionBody, RegionMessage};
use torpor_proto::request::{RegionOperation, RegionRequest, Reply};
use torpor_proto::{MonotonicTime, NodeId, RegionId, cpu_cache};
use torpor_store::{ControlInput, PrefetchDepth, Token, Worker, WorkerAction, WorkerInput};

use super::saturation::SaturationMonitor;
use super::{Store, list_samples};
use crate::batching::BatchKind;
use crate::clock;
use crate::inbox::Inbox;
use crate::latency::RequestKind;
use crate::metrics::{Metric, Sample};
use crate::outbox::{Outbox, ReplyTarget, TokenTable};

const MAX_INLINE_ITEMS: usize = 2;

pub enum WorkerItem {
    Request {
        target: ReplyTarget,
        request: RegionRequest,
        received_at: MonotonicTime,
        is_bulk: bool,
    },
    PollFeed {
        target: ReplyTarget,
        poll: Box<FeedPoll>,
    },
    Input(WorkerInput),
    Query(Box<dyn FnOnce(&Worker) + Send>),
}

impl QueueItem for WorkerItem {
    fn get_queue_index(&self) -> usize {
        let kind = match self {
            Self::Request { request, is_bulk, .. } => {
                QueueKind::from_request(&request.operation, *is_bulk)
            }
            Self::PollFeed { .. } => QueueKind::Control,
            Self::Input(input) => QueueKind::from_input(input),
            Self::Query(_) => QueueKind::Request,
        };
        kind.get_queue_index()
    }
}

impl WorkerItem {
    pub fn from_request(
        target: ReplyTarget,
        request: RegionRequest,
        received_at: MonotonicTime,
        bytes: usize,
        limits: &QueueLimits,
    ) -> Self {
        let is_bulk = limits.is_bulk_request(bytes, || match &target {
            ReplyTarget::Client { queue, .. } => queue.count_unanswered(),
            _ => 0,
        });
        Self::Request { target, request, received_at, is_bulk }
    }

    /// Returns the region that the item is for, and how much of its replica it uses.
    fn get_region_use(&self) -> Option<(RegionId, PrefetchDepth)> {
        let (region, is_read) = match self {
            Self::Request { request, .. } => {
                (request.region, matches!(request.operation, RegionOperation::Read(_)))
            }
            Self::Input(WorkerInput::Message { message, .. }) => {
                let is_read = matches!(
                    message.body,
                    RegionBody::ReadIndexRequest { .. }
                        | RegionBody::ReadIndexReply { .. }
                        | RegionBody::TermRequest { .. }
                        | RegionBody::TermReply { .. }
                );
                (message.region, is_read)
            }
            _ => return None,
        };
        Some((region, if is_read { PrefetchDepth::State } else { PrefetchDepth::Queues }))
    }
}

struct PendingReply {
    target: ReplyTarget,
    /// Set for a request whose latency is measured.
    arrival: Option<(RequestKind, MonotonicTime)>,
}

/// The part of a worker that other threads use.
pub struct WorkerHandle {
    pub inbox: Inbox<WorkerItem, WORKER_QUEUE_COUNT>,
    /// `None` until the worker's thread has started.
    driver: Mutex<Option<WorkerDriver>>,

    /// Shared with the worker's tasks, which reply without a detour through the worker.
    targets: Mutex<TokenTable<PendingReply>>,
    /// Published after each batch, so that a stuck worker does not block `/metrics`.
    pub samples: Mutex<Vec<Sample>>,
}

impl WorkerHandle {
    pub fn new() -> Self {
        let targets = Mutex::new(TokenTable::new());
        Self { inbox: Inbox::new(), driver: Mutex::default(), targets, samples: Mutex::default() }
    }

    pub fn push_input(&self, input: WorkerInput) {
        self.inbox.push_items([(WorkerItem::Input(input), 0)]);
    }

    /// Queues `items`, or handles a few steps of reads on the calling thread if the worker is idle.
    /// That saves a read three thread wake-ups. Reads never wait for the disk in a worker.
    pub fn submit_items(&self, items: Vec<(WorkerItem, usize)>) {
        let is_read = |(item, _): &(WorkerItem, _)| {
            matches!(item.get_region_use(), Some((_, PrefetchDepth::State)))
        };
        // Items leave the inbox only under the driver's lock, so these overtake none.
        if items.len() <= MAX_INLINE_ITEMS
            && items.iter().all(is_read)
            && let Some(Some(driver)) = self.driver.try_lock().as_deref_mut()
            && !driver.pacer.is_pacing()
            && driver.worker.poll_timeout().is_none()
            && self.inbox.get_backlogs().iter().all(|backlog| backlog.item_count == 0)
        {
            driver.run_batch(self, &mut items.into_iter().map(|(item, _)| item).collect());
            driver.pacer.finish_batch(clock::get_time());
            if driver.worker.poll_timeout().is_some() {
                // The worker's thread must learn of the new deadline.
                self.inbox.push_items([(WorkerItem::Query(Box::new(|_| {})), 0)]);
            }
        } else {
            self.inbox.push_items(items);
        }
    }

    fn create_token(
        &self,
        target: ReplyTarget,
        arrival: Option<(RequestKind, MonotonicTime)>,
    ) -> Token {
        Token(self.targets.lock().insert_waiter(PendingReply { target, arrival }))
    }
}

impl Store {
    /// Records the request's latency, and returns where its reply goes.
    pub fn finish_request(&self, worker_index: usize, token: Token, reply: &Reply) -> ReplyTarget {
        let pending = self.workers[worker_index].targets.lock().remove_waiter(token.0);
        if let Some((kind, received_at)) = pending.arrival {
            self.node.metrics.latencies.record_request(
                kind,
                clock::get_time() - received_at,
                reply,
            );
        }
        pending.target
    }
}

/// Whichever thread locks it runs the worker: usually the worker's own.
pub struct WorkerDriver {
    store: Arc<Store>,
    index: usize,
    worker: Worker,
    outbox: Outbox,
    control_inputs: Vec<ControlInput>,
    feed_saturation: SaturationMonitor,
    pacer: WorkerPacer,
}

impl WorkerDriver {
    pub fn new(store: Arc<Store>, index: usize, worker: Worker) -> Self {
        let outbox = store.node.create_outbox();
        let pacer = WorkerPacer::new(clock::get_time());
        let feed_saturation = SaturationMonitor::new(&store.feed_runtime, clock::get_time());
        Self { store, index, worker, outbox, control_inputs: Vec::new(), feed_saturation, pacer }
    }

    /// The body of the worker's thread. It holds the lock except while it waits for an item.
    pub fn run(self) {
        let (store, mut items) = (self.store.clone(), Vec::new());
        let handle = &store.workers[self.index];
        let mut guard = handle.driver.lock();
        *guard = Some(self);
        loop {
            let driver = guard.as_mut().expect("the driver was installed");
            let log_bytes = store.node.log_commands.get_backlogs()[0].bytes;
            let has_backlog = handle.inbox.take_batch(&store.queue_limits, log_bytes, &mut items);
            let now = clock::get_time();
            driver.worker.handle_input(now, WorkerInput::SetBacklog(has_backlog));
            let start_time = Instant::now();
            driver.run_batch(handle, &mut items);
            let end_time = clock::get_time();
            if let Some(next_start) = driver.pacer.finish_batch(end_time) {
                std::thread::sleep(next_start - end_time);
            }
            store.node.transport.batch_intervals.wait_for_next_batch(BatchKind::Worker, start_time);
            let deadline = driver.worker.poll_timeout().map(clock::convert_to_instant);
            MutexGuard::unlocked(&mut guard, || handle.inbox.wait_for_item(deadline));
        }
    }

    fn run_batch(&mut self, handle: &WorkerHandle, items: &mut Vec<WorkerItem>) {
        let (now, item_count) = (clock::get_time(), items.len());
        self.pacer.start_batch(now);
        self.handle_items(handle, now, items);
        self.worker.flush(clock::get_time());
        self.perform_actions();
        self.store.node.metrics.add(Metric::WorkerBatches, 1);
        self.store.node.metrics.add(Metric::WorkerInputs, item_count as u64);
        let mut samples = handle.samples.lock();
        samples.clear();
        samples.extend(list_samples(self.worker.get_counters()));
    }

    fn handle_items(
        &mut self,
        handle: &WorkerHandle,
        now: MonotonicTime,
        items: &mut Vec<WorkerItem>,
    ) {
        let mut items = items.drain(..);
        while let Some(batch) = items.as_slice().chunks(cpu_cache::BATCH_LENGTH).next() {
            let length = batch.len();
            self.worker.prefetch_replicas(batch.iter().filter_map(WorkerItem::get_region_use));
            items.by_ref().take(length).for_each(|item| self.handle_item(handle, now, item));
        }
    }

    fn handle_item(&mut self, handle: &WorkerHandle, now: MonotonicTime, item: WorkerItem) {
        let input = match item {
            WorkerItem::Request { target, request, received_at, .. } => {
                let arrival =
                    RequestKind::from_operation(&request.operation).zip(Some(received_at));
                WorkerInput::Request { token: handle.create_token(target, arrival), request }
            }
            WorkerItem::PollFeed { target, poll } => {
                WorkerInput::PollFeed { token: handle.create_token(target, None), poll }
            }
            // A sample that ends earlier would report a saturated thread up to a round late.
            WorkerItem::Input(WorkerInput::FromControl(message)) if message.is_round() => {
                let is_saturated = self.feed_saturation.check_saturation(now);
                self.worker.handle_input(now, WorkerInput::SetFeedThreadSaturation(is_saturated));
                WorkerInput::FromControl(message)
            }
            WorkerItem::Input(input) => input,
            WorkerItem::Query(query) => return query(&self.worker),
        };
        self.worker.handle_input(now, input);
    }

    fn perform_actions(&mut self) {
        let store = &self.store;

        let mut tasks = Vec::new();
        for action in self.worker.drain_actions() {
            match action {
                WorkerAction::Send { to, message } => add_message(&mut self.outbox, to, message),
                WorkerAction::Reply { token, reply } => {
                    self.outbox.add_reply(store.finish_request(self.index, token, &reply), reply);
                }
                WorkerAction::ToControl(message) => {
                    self.control_inputs.push(ControlInput::FromWorker(message));
                }
                WorkerAction::AppendLog { sequence, record } => {
                    let position = AppendPosition { writer_index: self.index, sequence };
                    store.node.append_log(position, record);
                }
                WorkerAction::WitnessPositions { sequence, stores } => {
                    store.node.request_certification(self.index, sequence, stores)
                }
                WorkerAction::RunTask(task) => tasks.push(task),
                WorkerAction::RequestCheckpoint => store.checkpointer.request_checkpoint(),
                WorkerAction::CheckpointReady => store.checkpointer.report_worker_ready(),
            }
        }
        // Region messages precede the check that may name their entries.
        self.outbox.send_output();
        if !self.control_inputs.is_empty() {
            store.run_control(self.control_inputs.drain(..));
        }
        if !tasks.is_empty() {
            store.spawn_tasks(self.index, tasks);
        }
    }
}

pub fn add_message(outbox: &mut Outbox, to: NodeId, message: RegionMessage) {
    outbox.add_message(to, message.get_lane(), &NodeMessage::Region(message));
}
