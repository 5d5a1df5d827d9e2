//! Splits a received batch among the workers, the control and the gateway.

use std::cell::Cell;
use std::sync::Arc;

use futures::future::BoxFuture;
use torpor_flow::MemoryAccount;
use torpor_gateway::Gateway;
use torpor_node::{
    AppendPosition, Destination, RequestDestination, WorkerBacklogs, route_message, route_request,
};
use torpor_proto::check::Health;
use torpor_proto::message::NodeMessage;
use torpor_proto::placement::PlacementResponse;
use torpor_proto::request::{Request, Response};
use torpor_proto::stamp::CertificationRequest;
use torpor_proto::{Error, MonotonicTime, NodeId, Timestamp};
use torpor_store::{ControlInput, WorkerInput};

use super::get_list::{GetList, GetSorter};
use super::host::StoreHost;
use super::worker::WorkerItem;
use super::{Store, list_samples};
use crate::bootstrap::disaster::CoreExport;
use crate::clock;
use crate::grpc::ReplyQueue;
use crate::metrics::{Gauge, Metric, Sample};
use crate::node::{Core, ReceivedMessage, ReceivedRequest};
use crate::outbox::{Outbox, ReplyTarget};
use crate::shutdown::StopMode;

/// The size that each request counts as at least, which bounds their number.
const MIN_GATEWAY_REQUEST_BYTES: usize = 8 << 10;
/// Coordinating a larger transaction would hold up an event loop.
const MAX_INLINE_REQUEST_BYTES: usize = 64 << 10;
/// The capacity that a worker's share keeps after a burst.
const RETAINED_ITEM_COUNT: usize = 256;

thread_local! {
    /// Emptied by the thread's previous dispatch, and probably still in the CPU's cache.
    static SPARE_BATCHES: Cell<Vec<WorkerBatch>> = const { Cell::new(Vec::new()) };
}

pub struct StoreCore {
    store: Arc<Store>,
    gateway: Gateway<StoreHost>,
    request_memory: Arc<MemoryAccount>,
    /// Separate, so that overload does not stall resolved timestamps.
    poll_memory: Arc<MemoryAccount>,
}

/// One worker's share of a received batch.
#[derive(Default)]
struct WorkerBatch {
    /// Read once, at the first item.
    backlogs: Option<WorkerBacklogs>,
    items: Vec<(WorkerItem, usize)>,
}

struct Dispatch<'a> {
    store: &'a Store,
    batches: Vec<WorkerBatch>,
    replies: Outbox,
    received_at: MonotonicTime,
}

impl<'a> Dispatch<'a> {
    fn new(store: &'a Store) -> Self {
        let mut batches = SPARE_BATCHES.take();
        batches.resize_with(store.workers.len(), WorkerBatch::default);
        Self { store, batches, replies: store.node.create_outbox(), received_at: clock::get_time() }
    }

    fn add_item(&mut self, worker_index: usize, item: WorkerItem, bytes: usize) {
        let (store, batch) = (self.store, &mut self.batches[worker_index]);
        let backlogs =
            batch.backlogs.get_or_insert_with(|| store.workers[worker_index].inbox.get_backlogs());
        match item {
            _ if store.queue_limits.reserve_space(backlogs, &item, bytes) => {
                batch.items.push((item, bytes))
            }
            WorkerItem::Request { target, .. } => self.refuse_request(target),
            WorkerItem::Gets { list: GetList { queue, entries, .. }, .. } => {
                for (_, entry) in entries.iter() {
                    self.refuse_request(ReplyTarget::Client { queue: queue.clone(), id: entry.id });
                }
            }
            _ => store.node.metrics.add(Metric::QueueFullDrops, 1),
        }
    }

    fn refuse_request(&mut self, target: ReplyTarget) {
        self.replies.add_reply(target, Err(self.store.report_overload()));
    }

    fn submit_batches(mut self) {
        for (worker, batch) in self.store.workers.iter().zip(&mut self.batches) {
            batch.backlogs = None;
            if !batch.items.is_empty() {
                worker.inbox.push_items(batch.items.drain(..));
                batch.items.shrink_to(RETAINED_ITEM_COUNT);
            }
        }
        SPARE_BATCHES.set(self.batches);
        self.replies.send_output();
    }
}

impl Store {
    /// Counts a refusal, and returns its error.
    pub fn report_overload(&self) -> Error {
        self.node.metrics.add(Metric::QueueFullRefusals, 1);
        self.node.metrics.latencies.record_failure("overloaded");
        Error::Overloaded(format!("the request queue of store {} is full", self.config.store))
    }
}

impl StoreCore {
    pub fn new(store: Arc<Store>, gateway: Gateway<StoreHost>) -> Self {
        let memory = &store.process.memory;
        let (request_memory, poll_memory) =
            (memory.gateway.open_account(), memory.feed_polls.open_account());
        Self { store, gateway, request_memory, poll_memory }
    }

    fn dispatch_request(&self, dispatch: &mut Dispatch<'_>, received: ReceivedRequest) {
        let ReceivedRequest { target, mut request, encoded_bytes } = received;
        if !matches!(target, ReplyTarget::Client { .. }) {
            request = request.unwrap_service_class();
        }
        request.set_client(target.get_client(request.get_client()));
        let is_from_client = matches!(target, ReplyTarget::Client { .. });
        let Store { config, control, queue_limits, .. } = &*self.store;
        let lacks_timestamps = || control.get_state().0.health == Health::NoTimestamps;
        let request = match route_request(config, request, is_from_client, lacks_timestamps) {
            RequestDestination::Worker { worker_index, request } => {
                let now = dispatch.received_at;
                let item =
                    WorkerItem::from_request(target, request, now, encoded_bytes, queue_limits);
                return dispatch.add_item(worker_index, item, encoded_bytes);
            }
            RequestDestination::Ping => {
                return dispatch.replies.add_reply(target, Ok(Response::Done));
            }
            RequestDestination::CachedTopology => {
                let response = PlacementResponse::Topology(self.store.node.topology.get_topology());
                return dispatch
                    .replies
                    .add_reply(target, Ok(Response::Placement(response.into())));
            }
            RequestDestination::Gateway(request) => request,
        };
        let counted_bytes = encoded_bytes.max(MIN_GATEWAY_REQUEST_BYTES);
        let inner_request = match &request {
            Request::Forward { request, .. } => request,
            request => request,
        };
        let (memory, runtime) = match inner_request {
            Request::PollFeed(_) => (&self.poll_memory, self.store.feed_runtime.clone()),
            Request::Coordinate(_) | Request::GetTimestamp
                if encoded_bytes <= MAX_INLINE_REQUEST_BYTES =>
            {
                (&self.request_memory, self.store.choose_gateway_runtime())
            }
            _ => (&self.request_memory, self.store.client_runtime.clone()),
        };
        // All callers share the account, so it may take all that is free.
        if counted_bytes > memory.count_free_bytes() {
            return dispatch.refuse_request(target);
        }
        let charge = memory.create_charge(counted_bytes);
        let (gateway, mut outbox) = (self.gateway.clone(), self.store.node.create_outbox());
        runtime.spawn(async move {
            let reply = match is_from_client {
                true => gateway.handle_client_request(request).await,
                false => gateway.handle_peer_request(request).await,
            };
            outbox.add_reply(target, reply);
            outbox.send_output();
            drop(charge);
        });
    }
}

impl Core for StoreCore {
    fn handle_batch(&self, messages: Vec<ReceivedMessage>, requests: Vec<ReceivedRequest>) {
        let store = &*self.store;
        let mut dispatch = Dispatch::new(store);
        let mut control_inputs = Vec::new();
        for ReceivedMessage { from, message, encoded_bytes } in messages {
            if matches!(&message, NodeMessage::Region(it) if it.body.is_snapshot_data()) {
                store.node.metrics.add(Metric::SnapshotBytes, encoded_bytes as u64);
            }
            match route_message(&store.config, from, message) {
                Destination::Worker { worker_index, input } => {
                    dispatch.add_item(worker_index, WorkerItem::Input(input), encoded_bytes);
                }
                Destination::Workers { worker_indexes, batch } => {
                    let batches = std::iter::repeat_n(batch, worker_indexes.len());
                    for (worker_index, batch) in worker_indexes.zip(batches) {
                        let item = WorkerItem::Input(WorkerInput::Batch { from, batch });
                        dispatch.add_item(worker_index, item, encoded_bytes);
                    }
                }
                Destination::Control(input) => control_inputs.push(input),
                Destination::Driver(_) => {
                    tracing::debug!(%from, "ignoring a message for a placement member")
                }
            }
        }
        requests.into_iter().for_each(|request| self.dispatch_request(&mut dispatch, request));
        dispatch.submit_batches();
        if !control_inputs.is_empty() {
            store.run_control(control_inputs);
        }
    }

    fn handle_client_batch(
        &self,
        queue: &Arc<ReplyQueue>,
        gets: GetSorter,
        requests: Vec<ReceivedRequest>,
    ) {
        let mut dispatch = Dispatch::new(&self.store);
        let is_bulk = self.store.queue_limits.is_bulk_request(0, || queue.count_unanswered());
        gets.finish(|worker_index, entries| {
            let (bytes, received_at) = (entries.count_bytes(), dispatch.received_at);
            let list = GetList { queue: queue.clone(), received_at, entries };
            dispatch.add_item(worker_index, WorkerItem::Gets { list, is_bulk }, bytes);
        });
        requests.into_iter().for_each(|request| self.dispatch_request(&mut dispatch, request));
        dispatch.submit_batches();
    }

    fn handle_log_synced(&self, positions: &[AppendPosition], segment_bytes: u64) {
        for &AppendPosition { writer_index, sequence } in positions {
            self.store.workers[writer_index].push_input(WorkerInput::LogSynced { sequence });
        }
        self.store.checkpointer.report_log_synced(positions, segment_bytes);
    }

    fn certify_stamps(&self, request: CertificationRequest) {
        self.store.run_control([ControlInput::CertifyStamps(request)]);
    }

    fn handle_witnessed_positions(
        &self,
        AppendPosition { writer_index, sequence }: AppendPosition,
    ) {
        self.store.workers[writer_index].push_input(WorkerInput::PositionsWitnessed { sequence });
    }

    fn handle_refused_connection(&self, peer: NodeId) {
        self.store.run_control([ControlInput::ConnectionRefused(peer)]);
    }

    fn handle_segment_started(&self) {
        self.store.start_worker_checkpoints();
    }

    fn handle_segments_deleted(&self) {
        self.store.checkpointer.report_segments_deleted();
    }

    fn prepare_stop(&self, mode: StopMode) -> BoxFuture<'_, ()> {
        Box::pin(self.store.prepare_stop(mode))
    }

    fn export_state(&self) -> BoxFuture<'_, Result<CoreExport, Error>> {
        Box::pin(async { self.store.take_inventory().await.map(Box::new).map(CoreExport::Store) })
    }

    fn has_timestamps(&self) -> bool {
        self.store.control.get_state().0.health == Health::Healthy
    }

    fn get_newest_timestamp(&self) -> Timestamp {
        self.store.control.get_newest_timestamp()
    }

    fn collect_gauges(&self) -> Vec<Gauge> {
        let engine_gauges = self.store.engine.collect_gauges().into_iter();
        let mut gauges = self.store.collect_gauges();
        gauges.extend(engine_gauges.map(|(name, help, value)| Gauge(name, help, value as f64)));
        gauges.extend(crate::event_loop::collect_gauges(&self.store.process.event_loops));
        gauges.extend(self.store.process.credit.collect_gauges());
        gauges.extend(self.store.process.memory.collect_gauges());
        gauges
    }

    fn collect_samples(&self) -> Vec<Sample> {
        let mut samples = self.store.control.collect_samples();
        let engine_counters = self.store.engine.collect_counters().into_iter();
        samples.extend(engine_counters.map(|(name, help, value)| Sample::new(name, help, value)));
        for worker in &self.store.workers {
            samples.extend(list_samples(&worker.counters.lock()));
        }
        samples
    }
}
