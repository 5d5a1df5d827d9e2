//! One established stream to a node: reply matching and deadlines.
//!
//! A caller encodes its request into the [`Outbox`]. One task sends the batches, delivers the replies
//! and tracks the [`Silence`]. A call has no timer: one check expires all that are due.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{oneshot, watch};
use tokio::time::{Sleep, sleep_until};
use torpor_api::direct::{Handshake, decode_batch};
use torpor_proto::MonotonicTime;
use torpor_proto::request::{Reply, Request};
use torpor_routing::{CallError, ProbeState};
use torpor_tls::Credentials;

use super::counters;
use super::dial::{DialError, Target, open_stream};
use super::outbox::Outbox;
use super::silence::Silence;
use super::stream::{EnvelopeStream, StreamClosed};
use super::transfer::TransferProgress;

const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(25);
/// Bounds how long an abandoned call counts as pending, and keeps a retired connection open.
const MAX_CHECK_INTERVAL: Duration = Duration::from_millis(500);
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
    health: watch::Sender<Health>,
    progress: Arc<TransferProgress>,
}

#[derive(Default)]
struct State {
    outbox: Outbox,
    pending_calls: FxHashMap<u64, PendingCall>,
    next_id: u64,
    /// `None` while no call is pending.
    check_time: Option<Instant>,
    silence: Silence,
    has_unsent_ping: bool,
    driver_waker: Option<Waker>,
    is_retired: bool,
    is_closed: bool,
}

#[derive(Clone, Copy)]
pub struct CallLimits {
    pub deadline: Instant,
    /// The call also fails once the connection is confirmed to have been silent for this long.
    pub silence_timeout: Option<Duration>,
}

struct PendingCall {
    limits: CallLimits,
    reply_sender: oneshot::Sender<Reply>,
}

pub struct PendingReply(oneshot::Receiver<Reply>);

impl Future for PendingReply {
    type Output = Result<Reply, CallError>;

    #[inline]
    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.0).poll(context).map_err(|_| CallError::NoReply)
    }
}

impl Connection {
    /// Dials `target`, and returns once the node has accepted the stream.
    pub async fn open(target: &Target) -> Result<(Self, Handshake), DialError> {
        let principal_changes = target.credentials.as_ref().map(Credentials::watch_principal);
        let progress = Arc::<TransferProgress>::default();
        let (stream, identity) = open_stream(target, progress.clone()).await?;
        let health = watch::Sender::new(Health::Responsive);
        let shared = Arc::new(Shared { state: Mutex::default(), health, progress });
        let driver = Driver {
            shared: shared.clone(),
            stream,
            target: target.clone(),
            observed_transfer_time: MonotonicTime::default(),
            replies: Vec::new(),
            reply_senders: Vec::new(),
        };
        tokio::spawn(Box::new(driver).run_until_closed());
        let slow_transfer_time = target.slow_transfer_time.clone();
        Ok((Self { shared, slow_transfer_time, principal_changes }, identity))
    }

    pub fn get_transfer_time(&self) -> MonotonicTime {
        self.shared.progress.get_time()
    }

    pub fn get_probe_state(&self) -> ProbeState {
        let state = self.shared.state.lock();
        match state.silence {
            silence if silence.is_confirmed() || state.is_closed => ProbeState::Failed,
            Silence::Idle | Silence::Waiting { .. } if !state.has_unsent_ping => ProbeState::Idle,
            _ => ProbeState::Pending,
        }
    }

    pub fn watch_health(&self) -> watch::Receiver<Health> {
        self.shared.health.subscribe()
    }

    /// Queues `request`. The reply fails at its `limits`, or when the connection closes.
    pub fn submit(&self, request: &Request, limits: CallLimits) -> Result<PendingReply, CallError> {
        let ((reply_sender, reply_receiver), now) = (oneshot::channel(), Instant::now());
        let mut state = self.shared.state.lock();
        let pending_count = state.pending_calls.len();
        if state.is_closed || state.silence.is_confirmed() || pending_count >= MAX_PENDING_CALLS {
            return Err(CallError::NotSent);
        }
        let is_ping = matches!(request, Request::Ping);
        // The node answers, so `NotSent` would only move the load to a proxy and its peer links.
        if state.outbox.count_closed_bytes() >= MAX_OUTBOX_BYTES && !is_ping {
            return Err(CallError::SendQueueFull);
        }
        if is_ping
            || matches!(request, Request::Forward { request, .. } if **request == Request::Ping)
        {
            counters::record_ping();
        }
        let id = state.next_id;
        state.next_id += 1;
        state.pending_calls.insert(id, PendingCall { limits, reply_sender });
        let old_flush_time = state.outbox.get_flush_time();
        state.outbox.push_request(id, request, pending_count, now);
        state.has_unsent_ping |= is_ping;
        let check_time = state.check_time.unwrap_or_else(|| now + MAX_CHECK_INTERVAL);
        state.check_time = Some(check_time.min(limits.deadline));
        let needs_wake_up =
            state.outbox.has_due_batch(now) || state.outbox.get_flush_time() != old_flush_time;
        let driver_waker = state.driver_waker.take_if(|_| needs_wake_up);
        drop(state);

        driver_waker.into_iter().for_each(Waker::wake);
        Ok(PendingReply(reply_receiver))
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        let mut state = self.shared.state.lock();
        state.is_retired = true;
        let driver_waker = state.driver_waker.take();
        drop(state);
        driver_waker.into_iter().for_each(Waker::wake);
    }
}

impl State {
    fn expire_calls(&mut self, now: Instant) {
        if self.check_time.is_some_and(|time| time <= now) {
            let (calls, silence) = (&mut self.pending_calls, self.silence);
            let get_deadline = |call: &PendingCall| {
                let CallLimits { deadline, silence_timeout } = call.limits;
                let expiry_time = silence_timeout.and_then(|it| silence.find_expiry_time(it));
                expiry_time.map_or(deadline, |time| time.min(deadline))
            };
            calls.retain(|_, call| get_deadline(call) > now && !call.reply_sender.is_closed());
            let deadlines = calls.values().map(get_deadline);
            let due_time = deadlines.fold(now + MAX_CHECK_INTERVAL, Instant::min);
            self.check_time = Some(due_time.max(now + MIN_CHECK_INTERVAL));
        }
        self.check_time.take_if(|_| self.pending_calls.is_empty());
    }

    fn update_silence(&mut self, target: &Target, has_contact: bool, now: Instant) {
        if has_contact && let Some(delay) = self.silence.record_contact(now) {
            target.silence_timeout.record_answer(delay, now);
        }
        if !self.pending_calls.is_empty() {
            self.silence.expect_reply(now);
        }
        if std::mem::take(&mut self.has_unsent_ping) {
            self.silence.record_ping(now);
        }
        if self.silence.get_deadline().is_none_or(|deadline| deadline > now) {
            return;
        }
        if self.silence.handle_timeout(
            now,
            target.get_silence_timeout(),
            target.should_defer_ping(),
        ) {
            // The node answers an empty batch at once.
            self.outbox.prepend_batch(Bytes::new());
            counters::record_ping();
            if !target.is_feed {
                target.ping_budget.charge_ping(target.clock.get_time());
            }
        } else if self.silence.is_confirmed() {
            self.check_time = Some(now);
        }
    }
}

/// The task of one connection.
struct Driver {
    shared: Arc<Shared>,
    stream: EnvelopeStream,
    target: Target,
    observed_transfer_time: MonotonicTime,
    /// Scratch buffers, so that decoding and waking callers both happen outside the lock.
    replies: Vec<(u64, Reply)>,
    reply_senders: Vec<Option<oneshot::Sender<Reply>>>,
}

impl Driver {
    async fn run_until_closed(mut self: Box<Self>) {
        let mut timer = pin!(None::<Sleep>);
        poll_fn(|context| {
            let Ok(wake_time) = self.exchange_messages(context) else { return Poll::Ready(()) };
            let wake_time = wake_time.map(tokio::time::Instant::from);
            // A timer that is too early is kept, since every reply postpones the wake time.
            let is_kept =
                |timer: &Sleep| !timer.is_elapsed() && Some(timer.deadline()) <= wake_time;
            if !(*timer).as_ref().is_some_and(is_kept) {
                timer.set(wake_time.map(sleep_until));
            }
            if timer.as_mut().as_pin_mut().is_some_and(|timer| timer.poll(context).is_ready()) {
                context.waker().wake_by_ref();
            }
            Poll::Pending
        })
        .await;
    }

    /// Returns when the next timeout is due.
    fn exchange_messages(
        &mut self,
        context: &mut Context<'_>,
    ) -> Result<Option<Instant>, StreamClosed> {
        // Taken before the socket is read, so that no call expires whose reply had arrived by then.
        let now = Instant::now();
        loop {
            self.send_due_batch(context, now)?;
            self.stream.poll_socket(context);
            self.deliver_replies()?;
            let transfer_time = self.shared.progress.get_time();
            let has_contact =
                std::mem::replace(&mut self.observed_transfer_time, transfer_time) != transfer_time;
            let mut state = self.shared.state.lock();
            let was_silent = state.silence.is_confirmed();
            state.update_silence(&self.target, has_contact, now);
            if was_silent != state.silence.is_confirmed() {
                let health = if was_silent { Health::Responsive } else { Health::Silent };
                self.shared.health.send_replace(health);
            }
            state.expire_calls(now);
            if state.is_retired && state.pending_calls.is_empty() {
                return Err(StreamClosed);
            }
            let has_due_batch = state.outbox.has_due_batch(now);
            if !has_due_batch || !self.stream.poll_capacity(context) {
                state.driver_waker.get_or_insert_with(|| context.waker().clone());
                let flush_time = state.outbox.get_flush_time().filter(|_| !has_due_batch);
                let times = [flush_time, state.check_time, state.silence.get_deadline()];
                return Ok(times.into_iter().flatten().min());
            }
        }
    }

    fn send_due_batch(
        &mut self,
        context: &mut Context<'_>,
        now: Instant,
    ) -> Result<(), StreamClosed> {
        let mut state = self.shared.state.lock();
        if !state.outbox.has_due_batch(now) || !self.stream.poll_capacity(context) {
            return Ok(());
        }
        let batch = state.outbox.take_batch(now);
        drop(state);
        self.stream.send_payload(batch)
    }

    fn deliver_replies(&mut self) -> Result<(), StreamClosed> {
        while let Some(envelope) = self.stream.take_envelope()? {
            self.shared.progress.record_complete_message();
            if let Some(cluster_ms) = envelope.cluster_time_ms {
                self.target.clock.record_cluster_time(cluster_ms);
            }
            for entry in decode_batch(&envelope.payload) {
                self.replies.push(entry.map_err(|_| StreamClosed)?);
            }
            let mut state = self.shared.state.lock();
            state.outbox.requested_interval =
                Duration::from_micros(envelope.send_interval_us.into());
            let calls = self.replies.iter().map(|(id, _)| state.pending_calls.remove(id));
            self.reply_senders.extend(calls.map(|call| Some(call?.reply_sender)));
            drop(state);

            // The transfer's time is that of this reply, and saves a read of the clock.
            let now = self.shared.progress.get_time();
            for (sender, (_, reply)) in self.reply_senders.drain(..).zip(self.replies.drain(..)) {
                if reply.is_ok() {
                    self.target.ping_budget.record_success(now);
                }
                // The call can have expired, and its caller can have been dropped.
                if let Some(sender) = sender {
                    _ = sender.send(reply);
                }
            }
        }
        Ok(())
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        let closed_state = State { is_closed: true, ..State::default() };
        // Dropping the pending calls fails them.
        let _state = std::mem::replace(&mut *self.shared.state.lock(), closed_state);
        self.shared.health.send_replace(Health::Closed);
    }
}
