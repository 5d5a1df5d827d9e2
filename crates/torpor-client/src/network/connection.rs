//! One established stream to a node: batching, reply matching, deadlines and silence detection.
//!
//! A caller encodes its request into the outbox, and the HTTP/2 task takes all that has accumulated
//! whenever it runs. So a lone request leaves at once, and a [`Coalescer`] makes a busy stream's
//! batches larger. A call has no
//! timer: one sweep expires them all, and runs only when a deadline or a check for silence is due.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::timeout_at;
use torpor_api::direct::{
    Coalescer, Envelope, Handshake, TARGET_BATCH_BYTES, append_entry, decode_batch,
};
use torpor_proto::codec::DecodeError;
use torpor_proto::request::{Reply, Request};
use torpor_proto::{Error, MonotonicTime};
use torpor_routing::CallError;
use torpor_tls::Credentials;

use super::SILENCE_TIMEOUT;
use super::clock::Clock;
use super::dial::{DialError, OpenStream, Target, open_stream};
use super::transfer::TransferProgress;

const MIN_SWEEP_INTERVAL: Duration = Duration::from_millis(25);
/// A ping tells a slow request from a silent node. It leaves half of the timeout for its answer.
const PING_DELAY: Duration = SILENCE_TIMEOUT.checked_div(2).unwrap();
const MAX_PENDING_CALLS: usize = 1 << 16;
const MAX_OUTBOX_BYTES: usize = 32 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    Responsive,
    Silent,
    Closed,
}

/// The owner of a stream. Once it is dropped, the stream closes when its last call has ended, so
/// replacing a connection that was only slow, for example behind a large request, loses no call.
pub struct Connection {
    shared: Arc<Shared>,
    /// That of its [`Target`].
    pub slow_transfer_time: Arc<AtomicU64>,
    /// Notified once the certificate has other rights than the one that opened the stream.
    pub principal_changes: Option<watch::Receiver<()>>,
}

struct Shared {
    state: Mutex<State>,
    /// Makes the sweep choose its next time again.
    activity: Notify,
    health: watch::Sender<Health>,
    clock: Arc<Clock>,
    progress: Arc<TransferProgress>,
}

#[derive(Default)]
struct State {
    outbox: Outbox,
    pending_calls: FxHashMap<u64, PendingCall>,
    next_id: u64,
    /// Since bytes last moved to or from the node. It omits the time by which sweeps were late, so that
    /// a pause of this process is not blamed on the node.
    silence: Duration,
    swept_transfer_time: MonotonicTime,
    /// `None` while the connection is idle.
    next_sweep_time: Option<Instant>,
    is_retired: bool,
    is_closed: bool,
}

struct PendingCall {
    deadline: Instant,
    reply_sender: oneshot::Sender<Reply>,
}

#[derive(Default)]
struct Outbox {
    full_batches: VecDeque<Bytes>,
    full_batch_bytes: usize,
    open_batch: Vec<u8>,
    open_request_count: usize,
    coalescer: Coalescer,
    sender_waker: Option<Waker>,
}

impl Outbox {
    fn close_batch(&mut self) {
        let capacity = self.open_batch.len().min(TARGET_BATCH_BYTES / 16);
        let batch = std::mem::replace(&mut self.open_batch, Vec::with_capacity(capacity));
        self.open_request_count = 0;
        self.full_batch_bytes += batch.len();
        self.full_batches.push_back(batch.into());
    }

    fn prepend_request(&mut self, id: u64, request: &Request) {
        let mut batch = Vec::new();
        append_entry(&mut batch, id, request);
        self.full_batch_bytes += batch.len();
        self.full_batches.push_front(batch.into());
    }

    /// Returns how many of the connection's `pending_count` calls have left the open batch.
    fn count_sent_calls(&self, pending_count: usize) -> usize {
        pending_count.saturating_sub(self.open_request_count)
    }

    /// Returns the sender's waker, unless it would only wait for the coalescer.
    fn take_due_waker(&mut self, pending_count: usize) -> Option<Waker> {
        let is_due = !self.full_batches.is_empty()
            || self.coalescer.needs_wake_up(self.count_sent_calls(pending_count));
        self.sender_waker.take_if(|_| is_due)
    }

    fn poll_batch(&mut self, context: &mut Context<'_>, pending_count: usize) -> Poll<Bytes> {
        if self.full_batches.is_empty()
            && self.coalescer.poll_ready(context, self.count_sent_calls(pending_count)).is_ready()
            && !self.open_batch.is_empty()
        {
            self.close_batch();
            self.coalescer.record_send();
        }
        let Some(batch) = self.full_batches.pop_front() else {
            self.sender_waker = Some(context.waker().clone());
            return Poll::Pending;
        };
        self.full_batch_bytes -= batch.len();
        Poll::Ready(batch)
    }
}

impl Connection {
    /// Dials `target`, and returns once the node has accepted the stream.
    pub async fn open(target: &Target) -> Result<(Self, Handshake), DialError> {
        let shared = Arc::new(Shared {
            progress: Arc::default(),
            state: Mutex::default(),
            activity: Notify::new(),
            health: watch::Sender::new(Health::Responsive),
            clock: target.clock.clone(),
        });
        let principal_changes = target.credentials.as_ref().map(Credentials::watch_principal);
        let stream =
            open_stream(target, shared.progress.clone(), shared.clone().stream_batches()).await?;
        let identity = stream.identity;
        tokio::spawn(shared.clone().run_receiver(stream));
        let slow_transfer_time = target.slow_transfer_time.clone();
        Ok((Self { shared, slow_transfer_time, principal_changes }, identity))
    }

    pub fn get_transfer_time(&self) -> MonotonicTime {
        self.shared.progress.get_time()
    }

    pub fn watch_health(&self) -> watch::Receiver<Health> {
        self.shared.health.subscribe()
    }

    /// Queues `request`. The receiver fails at `deadline`, or when the connection closes.
    pub fn submit(
        &self,
        request: &Request,
        deadline: Instant,
    ) -> Result<oneshot::Receiver<Reply>, CallError> {
        let (reply_sender, reply_receiver) = oneshot::channel();
        let mut state = self.shared.state.lock();
        if state.is_closed
            || state.silence >= SILENCE_TIMEOUT
            || state.pending_calls.len() >= MAX_PENDING_CALLS
        {
            return Err(CallError::NotSent);
        }
        let is_ping = matches!(request, Request::Ping);
        // The node answers, so `NotSent` would only move the load to a proxy and its peer links.
        if state.outbox.full_batch_bytes >= MAX_OUTBOX_BYTES && !is_ping {
            let message = format!(
                "this client has over {MAX_OUTBOX_BYTES} unsent bytes for the store; lower the request rate"
            );
            _ = reply_sender.send(Err(Error::Overloaded(message)));
            return Ok(reply_receiver);
        }
        let id = state.next_id;
        state.next_id += 1;
        state.pending_calls.insert(id, PendingCall { deadline, reply_sender });
        if is_ping && !state.outbox.full_batches.is_empty() {
            state.outbox.prepend_request(id, request);
        } else {
            append_entry(&mut state.outbox.open_batch, id, request);
            state.outbox.open_request_count += 1;
        }

        if request.is_urgent() {
            state.outbox.coalescer.skip_interval();
        }
        if state.outbox.open_batch.len() >= TARGET_BATCH_BYTES {
            state.outbox.close_batch();
        }
        let pending_count = state.pending_calls.len();
        let sender_waker = state.outbox.take_due_waker(pending_count);
        let needs_sweep = state
            .next_sweep_time
            .is_none_or(|time| time.saturating_duration_since(deadline) > MIN_SWEEP_INTERVAL);
        drop(state);

        if needs_sweep {
            self.shared.activity.notify_one();
        }
        if let Some(waker) = sender_waker {
            waker.wake();
        }
        Ok(reply_receiver)
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.shared.state.lock().is_retired = true;
        self.shared.activity.notify_one();
    }
}

impl Shared {
    fn stream_batches(self: Arc<Self>) -> impl futures::Stream<Item = Envelope> {
        futures::stream::poll_fn(move |context| {
            let state = &mut *self.state.lock();
            let batch = state.outbox.poll_batch(context, state.pending_calls.len());
            batch.map(|payload| Some(Envelope::new(payload)))
        })
    }

    async fn run_receiver(self: Arc<Self>, mut stream: OpenStream) {
        let receive_replies = async {
            let mut replies = Vec::new();
            while let Ok(Some(envelope)) = stream.replies.message().await {
                self.progress.record_complete_message();
                if let Some(cluster_ms) = envelope.cluster_time_ms {
                    self.clock.record_cluster_time(cluster_ms);
                }
                if self.deliver_replies(&envelope, &mut replies).is_err() {
                    break;
                }
            }
        };
        tokio::select! {
            biased;
            () = receive_replies => {}
            () = self.sweep_until_drained() => {}
        }
        // Dropping the pending calls fails them.
        *self.state.lock() = State { is_closed: true, ..State::default() };
        self.health.send_replace(Health::Closed);
    }

    /// `replies` is a scratch buffer. Decoding and waking callers both happen outside the lock.
    fn deliver_replies(
        &self,
        envelope: &Envelope,
        replies: &mut Vec<(u64, Reply)>,
    ) -> Result<(), DecodeError> {
        for entry in decode_batch(&envelope.payload) {
            replies.push(entry?);
        }
        let mut state = self.state.lock();
        state.outbox.coalescer.requested_interval =
            Duration::from_micros(envelope.send_interval_us.into());
        self.end_silence(&mut state);
        let calls: Vec<_> = replies.iter().map(|(id, _)| state.pending_calls.remove(id)).collect();
        drop(state);

        for (call, (_, reply)) in calls.into_iter().zip(replies.drain(..)) {
            // The call can have expired, and its caller can have been dropped.
            if let Some(call) = call {
                let _ = call.reply_sender.send(reply);
            }
        }
        Ok(())
    }

    /// Returns once the connection is retired and has no pending call.
    async fn sweep_until_drained(&self) {
        loop {
            self.activity.notified().await;
            loop {
                let interval = self.wait_for_sweep().await;
                let mut state = self.state.lock();
                self.sweep_calls(&mut state, interval);
                if state.is_retired && state.pending_calls.is_empty() {
                    return;
                }
                if state.next_sweep_time.is_none() {
                    break;
                }
            }
        }
    }

    /// Returns the planned length of the wait.
    async fn wait_for_sweep(&self) -> Duration {
        let start_time = Instant::now();
        loop {
            let sweep_time = {
                let mut state = self.state.lock();
                let delay = if state.silence < PING_DELAY {
                    PING_DELAY - state.silence
                } else {
                    PING_DELAY
                };
                let deadlines = state.pending_calls.values().map(|call| call.deadline);
                let due_time = deadlines.fold(start_time + delay, Instant::min);
                *state.next_sweep_time.insert(due_time.max(start_time + MIN_SWEEP_INTERVAL))
            };
            if timeout_at(sweep_time.into(), self.activity.notified()).await.is_err() {
                return sweep_time - start_time;
            }
        }
    }

    fn end_silence(&self, state: &mut State) {
        if std::mem::take(&mut state.silence) >= SILENCE_TIMEOUT {
            self.health.send_replace(Health::Responsive);
        }
    }

    fn sweep_calls(&self, state: &mut State, mut interval: Duration) {
        let transfer_time = self.progress.get_time();
        if std::mem::replace(&mut state.swept_transfer_time, transfer_time) != transfer_time {
            self.end_silence(state);
            interval = interval.min(self.clock.get_time() - transfer_time);
        }
        // Silence keeps counting after the calls have expired, until the node answers the ping.
        if state.pending_calls.is_empty() && state.silence.is_zero() {
            state.next_sweep_time = None;
            return;
        }
        let now = Instant::now();
        state.pending_calls.retain(|_, call| call.deadline > now && !call.reply_sender.is_closed());
        let previous_silence = state.silence;
        state.silence += interval;
        if previous_silence < PING_DELAY && state.silence >= PING_DELAY {
            state.silence = PING_DELAY;
            state.outbox.full_batches.push_front(Bytes::new());
            if let Some(waker) = state.outbox.sender_waker.take() {
                waker.wake();
            }
        } else if previous_silence < SILENCE_TIMEOUT && state.silence >= SILENCE_TIMEOUT {
            self.health.send_replace(Health::Silent);
        }
    }
}
