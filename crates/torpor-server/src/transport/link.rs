//! The send queue and the current connection of one peer and lane.
//!
//! An event loop writes its links once in each iteration. Any other link is written by the thread that
//! queues a frame, unless another is already writing: that one then takes the frame along. A task is
//! woken only when the socket is full or the queue keeps refilling.

use std::mem;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;
use torpor_proto::message::Lane;
use torpor_proto::placement::NodeRole;
use torpor_proto::{MonotonicTime, NodeId, codec};
use torpor_routing::SLOW_TRANSFER_DURATION;
use torpor_tls::{DestinationRole, SocketLabel, TrafficKind};

use super::dial_schedule::PeerImportance;
use super::dialer::Dialer;
use super::frame::{self, MAX_PAYLOAD_BYTES};
use super::send_queue::SendQueue;
use super::stream::{ByteStream, WriteHalf};
use super::{Transport, reader};
use crate::clock;
use crate::event_loop::{EventLoop, FlushState, Output};
use crate::metrics::Metric;

/// A queue of this size takes no further frame.
const MAX_QUEUE_BYTES: usize = 64 << 20;
/// The most writes that one caller of [`Link::flush`] makes before it leaves the rest to a task.
const MAX_DIRECT_WRITES: usize = 2;
/// The time for which a replaced connection still delivers the frames that are in flight.
const REPLACED_CONNECTION_TIMEOUT: Duration = Duration::from_secs(1);

/// Both ends compute the same rank for a connection and keep the highest, so they agree on one
/// connection even if they dial each other at the same time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ConnectionRank {
    pub generation: u64,
    pub dialer: NodeId,
}

struct Connection {
    rank: ConnectionRank,
    /// `None` while a thread or task writes.
    writer: Option<Writer>,
    closed: CancellationToken,
    /// `None` once the label has the role of the peer.
    incomplete_label: Option<SocketLabel>,
}

struct Writer {
    rank: ConnectionRank,
    sink: WriteHalf,
    closed: CancellationToken,
    frames: SendQueue,
}

impl Writer {
    /// Cancel-safe: a later call writes the remainder.
    async fn write_frames(&mut self, record_progress: impl Fn()) -> std::io::Result<()> {
        while !self.frames.is_empty() {
            self.frames.merge_short_segments();
            match self.sink.write(self.frames.get_first_slice()).await? {
                0 => return Err(std::io::ErrorKind::WriteZero.into()),
                byte_count => self.frames.consume_bytes(byte_count),
            }
            record_progress();
        }
        self.sink.flush().await
    }
}

#[derive(Default)]
struct LinkState {
    queue: SendQueue,
    connection: Option<Connection>,
    generation: u64,
    /// One dial is due although `queue` is empty: for a refused frame, or as a probe.
    is_dial_requested: bool,
    /// A frame has been queued since the latest failed dial.
    has_new_frame: bool,
    /// The checks since a message was first queued with nothing received afterwards.
    unanswered_check_count: Option<u32>,
    /// The checks since a message was first received with nothing queued afterwards.
    unacknowledged_check_count: Option<u32>,
    announcement_count: u64,
    /// Its value at the handshake of `connection`.
    handshake_announcement_count: u64,
}

impl LinkState {
    fn is_silent(&self) -> bool {
        self.unanswered_check_count.is_some_and(|count| count >= super::CHECKS_PER_SILENCE_TIMEOUT)
    }

    /// Runs when frames are dropped. No later frame may overtake a dropped announcement, and the handshake
    /// of the next connection repeats it.
    fn close_outdated_connection(&mut self) {
        if self.handshake_announcement_count < self.announcement_count
            && let Some(connection) = &mut self.connection
        {
            connection.writer = None;
            connection.closed.cancel();
        }
    }
}

pub struct Link {
    pub peer: NodeId,
    pub lane: Lane,
    pub transport: Arc<Transport>,
    /// That of all links to `peer`.
    pub dialer: Arc<Dialer>,
    state: Mutex<LinkState>,
    slow_transfer_time: AtomicU64,
    event_loop: Option<Arc<EventLoop>>,
    flush_state: FlushState,
}

impl Output for Link {
    fn get_flush_state(&self) -> &FlushState {
        &self.flush_state
    }

    fn flush_output(self: Arc<Self>) -> bool {
        self.write_queue()
    }
}

impl Link {
    pub fn new(transport: Arc<Transport>, peer: NodeId, lane: Lane, dialer: Arc<Dialer>) -> Self {
        let event_loop = match lane {
            // The peer may have more workers.
            Lane::Worker(index) => transport.event_loops.iter().cycle().nth(index.into()).cloned(),
            _ => None,
        };
        Self {
            event_loop,
            flush_state: FlushState::default(),
            peer,
            lane,
            transport,
            dialer,
            state: Mutex::default(),
            slow_transfer_time: AtomicU64::default(),
        }
    }

    /// Queues one frame of encoded `messages` for [`Self::flush`]. Returns `false` if it is dropped.
    pub fn enqueue(self: &Arc<Self>, messages: &[u8]) -> bool {
        self.enqueue_with_remainder(messages, SendQueue::default())
    }

    /// Is [`Self::enqueue`] for a frame whose messages continue in `remainder`.
    pub fn enqueue_with_remainder(self: &Arc<Self>, messages: &[u8], remainder: SendQueue) -> bool {
        let metrics = &self.transport.metrics;
        let frame_bytes = messages.len() + remainder.count_bytes();
        let is_oversized = frame_bytes >= MAX_PAYLOAD_BYTES;
        if is_oversized {
            let peer = self.peer;
            tracing::error!(%peer, frame_bytes, "dropping a frame above {MAX_PAYLOAD_BYTES} bytes");
        }
        let mut state = self.state.lock();
        let is_unreachable = state.connection.is_none() && self.dialer.is_unreachable();
        if is_unreachable && !mem::replace(&mut state.is_dial_requested, true) {
            self.dialer.request_dial();
        }
        if is_oversized || state.queue.count_bytes() >= MAX_QUEUE_BYTES || is_unreachable {
            metrics.add(Metric::PeerFramesDropped, 1);
            state.close_outdated_connection();
            return false;
        }
        // The stamp is read after the messages were created, so it covers every log record that
        // they acknowledge.
        let start = state.queue.count_bytes();
        let stamp = self.transport.get_stamp();
        frame::append_frame_prefix(
            &mut state.queue.tail,
            &stamp,
            messages,
            remainder.list_slices(),
        );
        state.queue.append_queue(remainder);
        metrics.add(Metric::PeerFramesSent, 1);
        metrics.add(Metric::PeerBytesSent, (state.queue.count_bytes() - start) as u64);
        (state.unacknowledged_check_count, state.has_new_frame) = (None, true);
        if frame_bytes > 0 {
            state.unanswered_check_count.get_or_insert(0);
        }
        if state.connection.is_none() && start == 0 {
            self.dialer.request_dial();
        }
        true
    }

    /// Starts to write the queued frames, now or at the end of the loop's iteration. It never blocks.
    pub fn flush(self: &Arc<Self>) {
        match &self.event_loop {
            Some(event_loop) => event_loop.schedule_flush(self),
            None => _ = self.write_queue(),
        }
    }

    fn get_runtime(&self) -> &Handle {
        match (&self.event_loop, self.lane) {
            (Some(event_loop), _) => &event_loop.runtime,
            (None, Lane::Control) => &self.transport.control_runtime,
            (None, _) => &self.transport.runtime,
        }
    }

    /// Returns whether it has tried to write.
    fn write_queue(self: &Arc<Self>) -> bool {
        let Some(mut writer) = self.take_writer(&mut self.state.lock()) else { return false };
        for _ in 0..MAX_DIRECT_WRITES {
            match writer.write_frames(|| {}).now_or_never() {
                None => break,
                Some(result) => match self.finish_write(writer, result) {
                    Some(refilled_writer) => writer = refilled_writer,
                    None => return true,
                },
            }
        }
        self.get_runtime().spawn(self.clone().drain_queue(writer));
        true
    }

    async fn drain_queue(self: Arc<Self>, mut writer: Writer) {
        let closed = writer.closed.clone();
        loop {
            let start_time = clock::get_time();
            let write = writer.write_frames(|| self.record_transfer(start_time));
            let Some(result) = closed.run_until_cancelled(write).await else { return };
            let Some(refilled_writer) = self.finish_write(writer, result) else { return };
            writer = refilled_writer;
        }
    }

    /// Returns the idle writer, filled with the queued frames, if there are any.
    fn take_writer(&self, state: &mut LinkState) -> Option<Writer> {
        let connection = state.connection.as_mut().filter(|_| !state.queue.is_empty())?;
        let mut writer = connection.writer.take()?;
        mem::swap(&mut writer.frames, &mut state.queue);
        self.transport.metrics.add(Metric::PeerSocketWrites, 1);
        Some(writer)
    }

    /// Returns `writer` refilled if more frames have been queued for its connection.
    fn finish_write(&self, writer: Writer, result: std::io::Result<()>) -> Option<Writer> {
        if result.is_err() {
            writer.closed.cancel();
            return None;
        }
        let mut state = self.state.lock();
        let connection = state.connection.as_mut()?;
        if connection.rank != writer.rank || writer.closed.is_cancelled() {
            return None;
        }
        connection.writer = Some(writer);
        self.take_writer(&mut state)
    }

    /// Precedes the frame of an announcement, which updates the connection's handshake.
    pub fn record_announcement(&self) {
        self.state.lock().announcement_count += 1;
    }

    pub fn get_generation(&self) -> u64 {
        self.state.lock().generation
    }

    /// Returns a generation above every one that either end has seen.
    pub fn allocate_generation(&self, dialer_generation: u64) -> u64 {
        let mut state = self.state.lock();
        state.generation = state.generation.max(dialer_generation).saturating_add(1);
        state.generation
    }

    /// Reads from `stream`, and makes it the current connection unless that has a higher rank.
    pub fn install_connection(self: &Arc<Self>, mut stream: ByteStream, rank: ConnectionRank) {
        if self.event_loop.is_some() || self.lane == Lane::Control {
            let _runtime_guard = self.get_runtime().enter();
            // After a failure, the previous runtime keeps reporting the socket's readiness.
            _ = stream.source.register_with_current_runtime();
        }
        let closed = CancellationToken::new();
        let label = stream.source.get_label().clone();
        let ((source, sink), frames) = (stream.split_connection(), SendQueue::default());
        let writer = Writer { rank, sink, closed: closed.clone(), frames };
        let incomplete_label = Some(label).filter(|label| !self.update_label(label));
        let mut other = Some(Connection {
            rank,
            writer: Some(writer),
            closed: closed.clone(),
            incomplete_label,
        });
        // An announcement after the handshake's creation would go to the replaced connection.
        let (mut state, handshake) = loop {
            let announcement_count = self.state.lock().announcement_count;
            let handshake =
                codec::encode(&self.transport.get_handler().create_handshake(self.peer));
            let state = self.state.lock();
            if state.announcement_count == announcement_count {
                break (state, handshake);
            }
        };
        let mut handshake_frame = Vec::new();
        frame::append_frame(&mut handshake_frame, &self.transport.get_stamp(), &handshake);
        state.generation = state.generation.max(rank.generation);
        if state.connection.as_ref().is_none_or(|current| current.rank < rank) {
            mem::swap(&mut state.connection, &mut other);
            state.queue.prepend_segment(handshake_frame.into());
            state.handshake_announcement_count = state.announcement_count;
        }
        state.is_dial_requested = false;
        state.unanswered_check_count = state.unanswered_check_count.map(|_| 0);
        drop(state);

        let runtime = &self.transport.runtime;
        if let Some(Connection { closed, .. }) = other {
            runtime.spawn(async move {
                tokio::time::sleep(REPLACED_CONNECTION_TIMEOUT).await;
                closed.cancel();
            });
        }
        self.get_runtime().spawn(reader::read_connection(self.clone(), source, rank, closed));
        self.transport.metrics.add(Metric::PeerConnectionsOpened, 1);
        self.dialer.record_connection();
        self.flush();
    }

    /// Returns whether the role of the peer is known. A new node connects before it is listed here.
    fn update_label(&self, label: &SocketLabel) -> bool {
        let is_member = |node| self.transport.topology.find_role(node) == Some(NodeRole::Placement);
        let kind = match self.lane {
            // One label then covers a member's votes, timestamps and decisions.
            Lane::Control if is_member(self.peer) || is_member(self.transport.node) => {
                TrafficKind::PeerInteractive
            }
            Lane::Interactive | Lane::Worker(_) => TrafficKind::PeerInteractive,
            Lane::Bulk => TrafficKind::PeerBulk,
            Lane::Control => TrafficKind::PeerControl,
        };
        let (role, destination) = match self.transport.topology.find_role(self.peer) {
            Some(NodeRole::Store) => (DestinationRole::Store, self.peer.to_string()),
            Some(NodeRole::Placement) => (DestinationRole::Placement, self.peer.to_string()),
            None => (DestinationRole::Node, String::new()),
        };
        label.set_traffic(kind, role, &destination);
        let nodes = [self.transport.node, self.peer];
        label.set_cross_zone(self.transport.topology.are_in_different_zones(nodes));
        role != DestinationRole::Node
    }

    pub fn remove_connection(self: &Arc<Self>, rank: ConnectionRank) {
        let mut state = self.state.lock();
        if state.connection.take_if(|connection| connection.rank == rank).is_none() {
            return;
        }
        self.drop_queue(&mut state);
        drop(state);
        // The dial shows at once whether the peer's process has ended.
        if self.lane == Lane::Control {
            self.enqueue(&[]);
        }
    }

    fn drop_queue(&self, state: &mut LinkState) {
        state.queue = SendQueue::default();
        if state.connection.is_none() {
            state.unanswered_check_count = None;
            state.unacknowledged_check_count = None;
        }
        self.transport.calls.fail_calls(self.peer, self.lane);
    }

    /// Records that bytes have moved, in a transfer that began at `start_time`.
    pub fn record_transfer(&self, start_time: MonotonicTime) {
        let now = clock::get_time();
        if now - start_time >= SLOW_TRANSFER_DURATION {
            self.slow_transfer_time.store(now.0, Relaxed);
        }
    }

    pub fn get_slow_transfer_time(&self) -> MonotonicTime {
        MonotonicTime(self.slow_transfer_time.load(Relaxed))
    }

    /// Records that bytes arrived. `has_messages` is false if they were only empty frames.
    pub fn record_receipt(&self, has_messages: bool) {
        let mut state = self.state.lock();
        state.unanswered_check_count = None;
        if has_messages {
            state.unacknowledged_check_count.get_or_insert(0);
        }
    }

    /// Acknowledges one-way traffic with an empty frame, and redials a silent connection.
    ///
    /// Time is counted in checks, so that a pause of this process is not taken for silence.
    pub fn check_connection(self: &Arc<Self>, period: Duration) {
        // A blocked loop reads nothing. Either end would redial without end, and to no effect.
        if self.event_loop.as_ref().is_some_and(|it| it.is_blocked_for(period)) {
            self.record_receipt(true);
        }
        let mut state = self.state.lock();
        state.unanswered_check_count =
            state.unanswered_check_count.map(|count| count.saturating_add(1));
        state.unacknowledged_check_count = state.unacknowledged_check_count.map(|count| count + 1);
        if let Some(connection) = &mut state.connection {
            connection.incomplete_label.take_if(|label| self.update_label(label));
        }
        if state.is_silent() {
            self.dialer.request_dial();
        }
        let needs_acknowledgement = state.unacknowledged_check_count.take_if(|count| *count > 1);
        drop(state);
        if needs_acknowledgement.is_some() && self.enqueue(&[]) {
            self.write_queue();
        }
    }

    /// Has the link dialed once, although it has nothing to send.
    pub fn request_probe(&self) {
        self.state.lock().is_dial_requested = true;
        self.dialer.request_dial();
    }

    pub fn has_working_connection(&self) -> bool {
        let state = self.state.lock();
        state.connection.is_some() && !state.is_silent()
    }

    pub fn needs_dial(&self) -> bool {
        let state = self.state.lock();
        match state.connection {
            Some(_) => state.is_silent(),
            None => state.is_dial_requested || !state.queue.is_empty(),
        }
    }

    pub fn record_dial(&self) {
        self.state.lock().is_dial_requested = false;
    }

    /// Drops the frames and fails the calls that wait for a peer that does not answer a dial.
    ///
    /// A silent connection is closed, or it would be redialed without end. One that is in use to an
    /// essential peer stays: that peer may only be slow, and be unable to accept another.
    pub fn record_dial_failure(&self, importance: PeerImportance) {
        let mut state = self.state.lock();
        let is_in_use = mem::take(&mut state.has_new_frame);
        if state.connection.is_some() && !state.is_silent() {
            return;
        }
        if !state.queue.is_empty() {
            state.is_dial_requested = true;
            state.close_outdated_connection();
        }
        let is_kept = is_in_use && importance == PeerImportance::Essential;
        if let Some(connection) = state.connection.take_if(|_| !is_kept) {
            connection.closed.cancel();
        }
        self.drop_queue(&mut state);
    }
}
