//! Runs one worker in its event loop. Each batch handles a bounded part of its inbox, then emits one
//! record for the log, one batch for the control and one for each destination.

use std::sync::Arc;

use parking_lot::Mutex;
use smallvec::SmallVec;
use torpor_flow::{MemoryCharge, WaitTotal, WorkerWaits};
use torpor_node::{AppendPosition, FlushPolicy, QueueItem, QueueKind, QueueLimits};
use torpor_proto::feed::FeedPoll;
use torpor_proto::message::{Lane, NodeMessage, RegionMessage};
use torpor_proto::request::{ClientId, RegionOperation, RegionRequest, Reply};
use torpor_proto::version::Version;
use torpor_proto::{MonotonicTime, NodeId, RegionId, codec, cpu_cache};
use torpor_store::{
    ControlInput, Counters, EncodedReplies, PrefetchDepth, ReceivedGet, Token, Worker,
    WorkerAction, WorkerInput,
};

use super::Store;
use super::get_list::{GetEntries, GetList};
use super::pending_replies::{PendingReplies, PendingReply};
use super::saturation::SaturationMonitor;
use super::slow_requests::RequestTrace;
use super::traffic::{TrafficSampler, TrafficSamples};
use super::worker_inbox::WorkerInbox;
use crate::clock;
use crate::event_loop::{BatchHandler, BatchResult, EventLoop};
use crate::latency::{LatencyBatch, RequestKind};
use crate::metrics::Metric;
use crate::outbox::{Outbox, ReplyTarget};

pub enum WorkerItem {
    Request {
        target: ReplyTarget,
        request: RegionRequest,
        received_at: MonotonicTime,
        is_bulk: bool,
    },
    Gets {
        list: GetList,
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
            Self::Gets { is_bulk: true, .. } => QueueKind::BulkRequest,
            Self::Gets { is_bulk: false, .. } => QueueKind::Request,
            Self::PollFeed { .. } => QueueKind::Control,
            Self::Input(input) => QueueKind::from_input(input),
            Self::Query(_) => QueueKind::Request,
        };
        kind.get_queue_index()
    }

    fn count_items(&self) -> usize {
        match self {
            Self::Input(input) => input.count_items(),
            Self::Gets { list, .. } => list.entries.count_gets(),
            _ => 1,
        }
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
        match self {
            Self::Request { request, .. } => Some(match request.operation {
                RegionOperation::Read(_) => (request.region, PrefetchDepth::State),
                _ => (request.region, PrefetchDepth::Queues),
            }),
            Self::Input(WorkerInput::Message { message, .. }) => {
                Some((message.region, PrefetchDepth::from_message(message)))
            }
            _ => None,
        }
    }
}

/// The part of a worker that other threads use.
pub struct WorkerHandle {
    pub inbox: WorkerInbox,
    /// Shared with the worker's tasks, which reply without a detour through the worker.
    targets: Mutex<PendingReplies>,
    /// Published after each batch, so that a stuck worker does not block `/metrics`.
    pub counters: Mutex<Counters>,
    pub traffic: TrafficSamples,
}

impl WorkerHandle {
    pub fn new(event_loop: Arc<EventLoop>) -> Self {
        let targets = Mutex::new(PendingReplies::new());
        Self {
            inbox: WorkerInbox::new(event_loop),
            targets,
            counters: Mutex::default(),
            traffic: TrafficSamples::default(),
        }
    }

    pub fn push_input(&self, input: WorkerInput) {
        self.inbox.push_items([(WorkerItem::Input(input), 0)]);
    }

    fn create_token(
        &self,
        target: ReplyTarget,
        arrival: Option<(RequestKind, MonotonicTime)>,
        trace: Option<RequestTrace>,
    ) -> Token {
        self.targets.lock().insert_request(PendingReply { target, arrival, trace })
    }
}

impl Store {
    /// Records the request's latency, and returns where its reply goes.
    pub fn finish_request(
        &self,
        worker_index: usize,
        token: Token,
        engine_start: MonotonicTime,
        reply: &Reply,
    ) -> ReplyTarget {
        let pending = self.workers[worker_index].targets.lock().take_reply(token);
        let now = clock::get_time();
        self.log_slow_request(pending.trace, engine_start, now, reply);
        if let Some((kind, received_at)) = pending.arrival {
            self.node.metrics.latencies.record_request(kind, now - received_at, reply);
        }
        pending.target
    }
}

pub struct WorkerDriver {
    store: Arc<Store>,
    index: usize,
    worker: Worker,
    outbox: Outbox,
    latencies: LatencyBatch,
    traffic_sampler: TrafficSampler,
    control_inputs: Vec<ControlInput>,
    feed_saturation: SaturationMonitor,
    /// Empty between batches.
    items: Vec<WorkerItem>,
    /// Likewise. Each list follows the token of its first get.
    get_lists: Vec<(Token, ClientId, GetEntries)>,
    log_append_time: MonotonicTime,
    /// Of the requests of the current batch.
    inbox_waits: WaitTotal,
    /// Of the inbox, and of this worker's share of the log's queue.
    queue_charge: MemoryCharge,
}

impl BatchHandler for WorkerDriver {
    fn run_batch(&mut self, policy: &mut FlushPolicy) -> BatchResult {
        let store = self.store.clone();
        let (handle, log_bytes) =
            (&store.workers[self.index], store.node.log_commands.count_bytes());
        let remainder = handle.inbox.take_batch(&store.queue_limits, log_bytes, &mut self.items);
        self.queue_charge.follow_size(remainder.bytes + log_bytes / store.workers.len());
        let (now, item_count) = (clock::get_time(), self.items.len());
        if item_count == 0 && self.poll_timeout().is_none_or(|timeout| now < timeout) {
            return BatchResult::default();
        }
        self.worker.handle_input(now, WorkerInput::SetBacklog(remainder.has_backlog));
        let mut items = std::mem::take(&mut self.items);
        self.handle_items(handle, now, &mut items);
        self.items = items;
        self.worker.flush(clock::get_time());
        let has_woken_tasks = self.perform_actions(clock::get_time(), policy);
        let end_time = clock::get_time();
        self.worker.handle_input(end_time, WorkerInput::RecordBatch(end_time - now));
        let (inbox, windows) =
            (std::mem::take(&mut self.inbox_waits), self.worker.take_admission_waits());
        store.process.credit.record_worker_waits(WorkerWaits { inbox, windows }, end_time);
        store.node.metrics.add(Metric::WorkerBatches, 1);
        store.node.metrics.add(Metric::WorkerInputs, item_count as u64);
        handle.counters.lock().clone_from(self.worker.get_counters());
        BatchResult { is_full: remainder.has_items, has_woken_tasks }
    }

    fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.worker.poll_timeout()
    }
}

impl WorkerDriver {
    pub fn new(store: Arc<Store>, index: usize, worker: Worker) -> Self {
        let outbox = store.node.create_outbox();
        let feed_saturation = SaturationMonitor::new(&store.feed_runtime, clock::get_time());
        // The first batch performs the actions of the recovery.
        store.workers[index].push_input(WorkerInput::SetBacklog(false));
        let (control_inputs, items, log_append_time) = Default::default();
        Self {
            latencies: store.node.metrics.latencies.create_batch(),
            traffic_sampler: TrafficSampler::new(rand::random()),
            queue_charge: store.process.memory.queues.open_account().create_charge(0),
            store,
            index,
            worker,
            outbox,
            control_inputs,
            feed_saturation,
            items,
            get_lists: Vec::new(),
            log_append_time,
            inbox_waits: WaitTotal::default(),
        }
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
        self.handle_get_lists(handle, now);
    }

    /// The gets of all lists share their groups, whose replicas are prefetched together.
    fn handle_get_lists(&mut self, handle: &WorkerHandle, now: MonotonicTime) {
        let mut group = SmallVec::<[_; cpu_cache::BATCH_LENGTH]>::new();
        for &(first_token, client, ref entries) in &self.get_lists {
            for (offset, entry) in entries.iter() {
                let token = PendingReplies::get_listed_token(first_token, offset);
                let get = ReceivedGet { token, client, get: entry.get };
                self.traffic_sampler.observe_get(now, &get, &handle.traffic);
                if group.len() == cpu_cache::BATCH_LENGTH {
                    self.worker.handle_gets(now, &group);
                    group.clear();
                }
                group.push(get);
            }
        }
        self.worker.handle_gets(now, &group);
        drop(group);
        self.get_lists.clear();
    }

    fn handle_item(&mut self, handle: &WorkerHandle, now: MonotonicTime, item: WorkerItem) {
        let input = match item {
            WorkerItem::Request { target, request, received_at, .. } => {
                self.inbox_waits.record_waits(1, now - received_at);
                let arrival =
                    RequestKind::from_operation(&request.operation).zip(Some(received_at));
                let trace = RequestTrace::from_request(&request, received_at, now);
                self.traffic_sampler.observe_request(now, &request, &handle.traffic);
                WorkerInput::Request { token: handle.create_token(target, arrival, trace), request }
            }
            WorkerItem::Gets { list, .. } => {
                self.inbox_waits
                    .record_waits(list.entries.count_gets() as u64, now - list.received_at);
                let (client, entries) = (list.queue.client, list.entries.clone());
                let first_token = handle.targets.lock().insert_gets(list, now);
                return self.get_lists.push((first_token, client, entries));
            }
            WorkerItem::PollFeed { target, poll } => {
                WorkerInput::PollFeed { token: handle.create_token(target, None, None), poll }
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

    /// Returns whether the gateway has got a reply.
    fn perform_actions(&mut self, now: MonotonicTime, policy: &mut FlushPolicy) -> bool {
        let (store, mut tasks, mut has_gateway_reply) = (&self.store, Vec::new(), false);
        let lane = store.node.transport.get_worker_lane(self.index);
        let targets = &store.workers[self.index].targets;
        for action in self.worker.drain_actions() {
            let mut replier =
                Replier { store, outbox: &mut self.outbox, latencies: &self.latencies, now };
            match action {
                WorkerAction::Send { to, message } => {
                    add_message(&mut self.outbox, lane, to, message)
                }
                WorkerAction::SendBatch { to, batch } => {
                    let is_v7_active = store.config.version.is_active(Version::V7);
                    self.outbox.add_batch(to, lane, batch, is_v7_active)
                }
                WorkerAction::Reply { token, reply } => {
                    let pending = targets.lock().take_reply(token);
                    has_gateway_reply |= replier.send_reply(pending, reply);
                }
                WorkerAction::ReplyToGets(replies) => {
                    has_gateway_reply |= replier.send_get_replies(&mut targets.lock(), &replies)
                }
                WorkerAction::ToControl(message) => {
                    self.control_inputs.push(ControlInput::FromWorker(message));
                }
                WorkerAction::AppendLog { sequence, record } => {
                    let position = AppendPosition { writer_index: self.index, sequence };
                    store.node.append_log(position, record);
                    policy.record_write(now, std::mem::replace(&mut self.log_append_time, now));
                }
                WorkerAction::WitnessPositions { sequence, stores } => {
                    store.node.request_certification(self.index, sequence, stores)
                }
                WorkerAction::ReportDivergence { region, peer } => {
                    tracing::warn!(%region, %peer, "a message contradicts a committed entry");
                    store.node.record_divergence(peer)
                }
                WorkerAction::RunTask(task) => tasks.push(*task),
                WorkerAction::RequestCheckpoint => store.checkpointer.request_checkpoint(),
                WorkerAction::CheckpointReady => store.checkpointer.report_worker_ready(),
                WorkerAction::ReportTransferMismatch { region, cause } => {
                    tracing::error!(%region, cause, "a replica's transfer is incomplete; repeating it")
                }
            }
        }
        // Region messages precede the check that may name their entries.
        self.outbox.send_output();
        self.latencies.flush();
        if !self.control_inputs.is_empty() {
            store.run_control(self.control_inputs.drain(..));
        }
        if !tasks.is_empty() {
            store.spawn_tasks(self.index, tasks);
        }
        has_gateway_reply
    }
}

/// Measures the requests that a batch has answered, and adds their replies to its outbox.
struct Replier<'a> {
    store: &'a Store,
    outbox: &'a mut Outbox,
    latencies: &'a LatencyBatch,
    now: MonotonicTime,
}

impl Replier<'_> {
    /// Returns whether the reply is for the gateway.
    fn send_reply(
        &mut self,
        PendingReply { target, arrival, trace }: PendingReply,
        reply: Reply,
    ) -> bool {
        if let Some((kind, received_at)) = arrival {
            let latencies = &self.store.node.metrics.latencies;
            latencies.record_in_batch(self.latencies, kind, self.now - received_at, &reply);
        }
        self.store.log_slow_request(trace, self.now, self.now, &reply);
        let is_for_gateway = matches!(target, ReplyTarget::Gateway { .. });
        self.outbox.add_reply(target, reply);
        is_for_gateway
    }

    /// Returns whether any reply is for the gateway.
    fn send_get_replies(&mut self, targets: &mut PendingReplies, replies: &EncodedReplies) -> bool {
        let mut has_gateway_reply = false;
        for (token, reply) in replies.iter() {
            let is_sent = targets.try_answer_get(token, |list, id| {
                let duration = self.now - list.received_at;
                let is_prompt = !self.store.slow_requests.is_slow(duration);
                if is_prompt {
                    self.latencies.record_success(RequestKind::Read, duration);
                    self.outbox.add_encoded_read(&list.queue, id, reply);
                }
                is_prompt
            });
            if !is_sent {
                let reply = codec::decode(reply).expect("the worker has encoded a reply");
                has_gateway_reply |= self.send_reply(targets.take_reply(token), reply);
            }
        }
        has_gateway_reply
    }
}

pub fn add_message(outbox: &mut Outbox, worker_lane: Lane, to: NodeId, message: RegionMessage) {
    let lane = match message.get_lane() {
        Lane::Interactive => worker_lane,
        lane => lane,
    };
    outbox.add_message(to, lane, &NodeMessage::Region(message));
}
