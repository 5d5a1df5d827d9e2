//! What the gRPC connections of a node share, and what the calls of one connection share.

use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use tokio::runtime::Handle;
use tokio::sync::{Mutex, Notify, OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use torpor_flow::{Cost, MemoryAccount, MemoryCharge, WorkClass};
use torpor_proto::Error;
use torpor_proto::request::ClientId;
use torpor_routing::AsyncWindow;
use torpor_tls::{DestinationRole, SocketLabel, TrafficKind};

use super::pacing::TurnQueue;
use super::pings::Pinger;
use super::window::ReceiveWindow;
use crate::api::FeedSessions;
use crate::credit::SharedIssuer;
use crate::event_loop::EventLoop;
use crate::memory::NodeMemory;
use crate::process::Process;

/// The unary calls of one connection that wait for a reservation.
pub const MAX_RESERVING_CALLS: usize = 1024;
/// A forwarded write shares its link with replication, whose queue it must not fill.
const BULK_WRITE_BYTES_PER_THREAD: usize = 12 << 20;
const MAX_BULK_WRITE_BYTES: usize = 48 << 20;
/// Such a call can hold about 8 MiB outside the budget, so together they take up to half of `--memory`.
const BUDGET_BYTES_PER_OLD_VALUE_FEED: usize = 2 << 20;
const BUDGET_BYTES_PER_CHUNK_LEASE: usize = 5 << 20;
const MAX_MINIMAL_READS: usize = 4;
/// A call with such a permit holds a few transactions of up to 8 MiB.
const BUDGET_BYTES_PER_FRAME_PERMIT: usize = 40 << 20;

pub struct SharedLimits {
    pub memory: Arc<NodeMemory>,
    /// The share of all unnamed feeds, which leaves at least as much to the named ones.
    unnamed_feed_region_memory: Arc<MemoryAccount>,
    /// The same for all `GetFeedStatus` calls.
    pub feed_status_region_memory: Arc<MemoryAccount>,
    pub feed_sessions: Arc<FeedSessions>,
    /// Orders the `Feed` calls that wait for `memory.feed_events`.
    pub feed_memory_queue: Mutex<()>,
    /// Each permit allows one minimal read while `memory.feed_events` is used up.
    pub minimal_scan_reads: Arc<Semaphore>,
    pub minimal_replay_reads: Arc<Semaphore>,
    /// Each permit lets one `Feed` call keep large frames while `memory.feed_events` is used up.
    pub large_frame_permits: Arc<Semaphore>,
    /// Each permit keeps up to 2 MiB of values in memory, for which a `Feed` call has placeholders.
    pub feed_chunk_leases: Arc<Semaphore>,
    pub credit: Arc<SharedIssuer>,
    pub call_turns: TurnQueue,
    pub catch_up_turns: TurnQueue,
    pub bulk_writes: AsyncWindow,
    /// Each `Feed` call that is behind holds a clone.
    pub lagging_feeds: Arc<()>,
    old_value_feeds: Arc<Semaphore>,
    pub(super) client_runtime: Handle,
    feed_runtime: Handle,
    event_loops: Vec<Arc<EventLoop>>,
    next_loop_index: AtomicUsize,
    next_client_id: AtomicU32,
}

/// The threads that run a call.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RuntimeKind {
    Client,
    Feed,
    EventLoop,
}

pub struct ClientConnection {
    pub id: ClientId,
    pub limits: Arc<SharedLimits>,
    /// Unary calls and `Direct` streams. With its own account, no kind of call can block another.
    pub memory: Arc<MemoryAccount>,
    pub(super) acknowledgement_memory: Arc<MemoryAccount>,
    /// The replies of a `Direct` stream of feed polls.
    pub(super) feed_frame_memory: Arc<MemoryAccount>,
    /// The operations of `Batch` streams, from their start until their results are sent.
    pub batch_memory: Arc<MemoryAccount>,
    /// The messages whose operations have not all started.
    pub(super) batch_input_memory: Arc<MemoryAccount>,
    /// The incomplete messages of `Direct` and reflection streams.
    pub(super) direct_memory: Arc<MemoryAccount>,
    /// The fixed cost of the calls that stay open.
    pub(super) open_call_memory: Arc<MemoryAccount>,
    pub watch_request_memory: Arc<MemoryAccount>,
    pub watch_snapshot_memory: Arc<MemoryAccount>,
    pub(super) window: Arc<ReceiveWindow>,
    pub pinger: Pinger,
    reserving_calls: Semaphore,
    /// Each public call holds a clone until its response begins.
    pub(super) pending_calls: Arc<()>,
    /// Where the connection runs.
    runtime_kind: parking_lot::Mutex<RuntimeKind>,
    event_loop: OnceLock<Option<Arc<EventLoop>>>,
    pub(super) runtime_changed: Notify,
}

impl SharedLimits {
    pub fn new(process: &Process) -> Arc<Self> {
        let Process { client_runtime, feed_runtime, event_loops, memory, .. } = process;
        let memory_bytes = memory.calls.get_limit_bytes();
        let thread_count = client_runtime.metrics().num_workers();
        let bulk_bytes = MAX_BULK_WRITE_BYTES.min(thread_count * BULK_WRITE_BYTES_PER_THREAD);
        Arc::new(Self {
            memory: memory.clone(),
            unnamed_feed_region_memory: memory.feed_regions.open_account(),
            feed_status_region_memory: memory.feed_regions.open_account(),
            feed_sessions: Arc::default(),
            feed_memory_queue: Mutex::default(),
            minimal_scan_reads: Semaphore::new(MAX_MINIMAL_READS).into(),
            minimal_replay_reads: Semaphore::new(MAX_MINIMAL_READS).into(),
            large_frame_permits: Semaphore::new(memory_bytes / BUDGET_BYTES_PER_FRAME_PERMIT)
                .into(),
            feed_chunk_leases: Semaphore::new(memory_bytes / BUDGET_BYTES_PER_CHUNK_LEASE).into(),
            credit: process.credit.clone(),
            call_turns: TurnQueue::new(thread_count),
            catch_up_turns: TurnQueue::new(thread_count),
            bulk_writes: AsyncWindow::new(Cost::of_bytes(bulk_bytes), WorkClass::BulkWrite),
            lagging_feeds: Arc::default(),
            old_value_feeds: Semaphore::new(memory_bytes / BUDGET_BYTES_PER_OLD_VALUE_FEED).into(),
            client_runtime: client_runtime.clone(),
            feed_runtime: feed_runtime.clone(),
            event_loops: event_loops.clone(),
            next_loop_index: AtomicUsize::new(0),
            next_client_id: AtomicU32::new(1),
        })
    }

    pub fn admit_old_value_feed(&self) -> Result<OwnedSemaphorePermit, Error> {
        self.old_value_feeds.clone().try_acquire_owned().map_err(|_| {
            Error::Overloaded(format!(
                "the store already serves {} Feed calls with old values; use another store, or raise --memory",
                self.memory.calls.get_limit_bytes() / BUDGET_BYTES_PER_OLD_VALUE_FEED
            ))
        })
    }

    pub fn create_feed_region_charge(&self, is_named: bool) -> MemoryCharge {
        match is_named {
            true => self.memory.feed_regions.open_account().create_charge(0),
            false => self.unnamed_feed_region_memory.create_charge(0),
        }
    }

    pub fn register_connection(self: &Arc<Self>) -> Arc<ClientConnection> {
        Arc::new(ClientConnection {
            id: ClientId(self.next_client_id.fetch_add(1, Ordering::Relaxed).into()),
            limits: self.clone(),
            memory: self.memory.calls.open_account(),
            acknowledgement_memory: self.memory.acknowledgements.open_account(),
            feed_frame_memory: self.memory.feed_frames.open_account(),
            batch_memory: self.memory.calls.open_account(),
            batch_input_memory: self.memory.batch_input.open_account(),
            direct_memory: self.memory.direct_input.open_account(),
            open_call_memory: self.memory.open_calls.open_account(),
            watch_request_memory: self.memory.feed_requests.open_account(),
            watch_snapshot_memory: self.memory.feed_events.open_account(),
            window: ReceiveWindow::new(
                self.memory.calls.get_limit_bytes(),
                self.memory.receive_windows.open_account(),
            ),
            pinger: Pinger::default(),
            reserving_calls: Semaphore::new(MAX_RESERVING_CALLS),
            pending_calls: Arc::default(),
            runtime_kind: RuntimeKind::Client.into(),
            event_loop: OnceLock::new(),
            runtime_changed: Notify::new(),
        })
    }
}

impl ClientConnection {
    pub fn from_extensions(extensions: &tonic::Extensions) -> Arc<Self> {
        extensions.get::<Arc<Self>>().expect("the server adds it to every call").clone()
    }

    pub fn admit_reservation(&self) -> Result<SemaphorePermit<'_>, Error> {
        self.reserving_calls.try_acquire().map_err(|_| {
            Error::Overloaded(format!(
                "{MAX_RESERVING_CALLS} calls of this connection already wait for a reservation; try \
                 again later, or open more connections"
            ))
        })
    }

    pub(super) fn count_pending_calls(&self) -> usize {
        Arc::strong_count(&self.pending_calls) - 1
    }

    /// Assigns the loops in turn, each at a connection's first use of one.
    pub(super) fn find_event_loop(&self) -> Option<&Arc<EventLoop>> {
        let SharedLimits { event_loops, next_loop_index, .. } = &*self.limits;
        let assign_loop = || {
            let index = next_loop_index.fetch_add(1, Ordering::Relaxed);
            Some(event_loops[index.checked_rem(event_loops.len())?].clone())
        };
        self.event_loop.get_or_init(assign_loop).as_ref()
    }

    pub(super) fn get_runtime(&self) -> &Handle {
        self.find_runtime(*self.runtime_kind.lock())
    }

    /// Returns whether the connection runs in an event loop that is no longer the host of its own.
    pub(super) fn has_changed_host(&self) -> bool {
        *self.runtime_kind.lock() == RuntimeKind::EventLoop
            && self.find_event_loop().is_some_and(|event_loop| !event_loop.is_on_host())
    }

    fn find_runtime(&self, runtime_kind: RuntimeKind) -> &Handle {
        let SharedLimits { client_runtime, feed_runtime, .. } = &*self.limits;
        match runtime_kind {
            RuntimeKind::Client => client_runtime,
            RuntimeKind::Feed => feed_runtime,
            RuntimeKind::EventLoop => {
                self.find_event_loop().map_or(client_runtime, |it| &it.get_host().runtime)
            }
        }
    }

    /// Returns the runtime of a new call. The connection follows, except that only a feed makes it
    /// leave an event loop: a mix of calls would otherwise move it back and forth.
    pub(super) fn select_runtime(&self, runtime_kind: RuntimeKind, label: &SocketLabel) -> &Handle {
        let mut current_kind = self.runtime_kind.lock();
        if *current_kind != runtime_kind
            && (*current_kind, runtime_kind) != (RuntimeKind::EventLoop, RuntimeKind::Client)
        {
            *current_kind = runtime_kind;
            let is_feed = runtime_kind == RuntimeKind::Feed;
            let kind = if is_feed { TrafficKind::Feed } else { TrafficKind::Grpc };
            label.set_traffic(kind, DestinationRole::Client, "");
            self.runtime_changed.notify_one();
        }
        self.find_runtime(runtime_kind)
    }
}
