//! One established stream to a node: reply matching and deadlines.
//!
//! A caller encodes its request into the [`Outbox`], unless it must wait for credit. One task sends
//! the batches, delivers the replies and tracks the [`Silence`]. A call has no timer: one check expires all
//! that are due.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};
use tokio::time::{Sleep, sleep_until};
use torpor_api::direct::{Handshake, decode_batch};
use torpor_flow::{Call, CallQueue, Release};
use torpor_proto::MonotonicTime;
use torpor_proto::request::{Reply, Request};
use torpor_routing::{CallError, CreditState, ProbeState};
use torpor_tls::Credentials;

use super::clock::Clock;
use super::counters;
use super::dial::{DialError, Target, open_stream};
use super::outbox::Outbox;
use super::silence::Silence;
use super::stream::{EnvelopeStream, StreamClosed};
use super::transfer::TransferProgress;

const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(25);
/// Bounds how long an abandoned call counts as pending, and keeps a retired connection open.
const MAX_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Beyond this, requests wait as they do for credit, so that an expired one is not sent.
const MAX_OUTBOX_BYTES: usize = 8 << 20;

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
    clock: Arc<Clock>,
}

#[derive(Default)]
struct State {
    outbox: Outbox,
    calls: CallQueue<Caller>,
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
    pub deadline: MonotonicTime,
    /// The call also fails once the connection is confirmed to have been silent for this long.
    pub silence_timeout: Option<Duration>,
}

type CallResult = Result<Reply, CallError>;

struct Caller {
    silence_timeout: Option<Duration>,
    result_sender: oneshot::Sender<CallResult>,
}

#[inline]
fn complete_call(call: Call<Caller>, result: CallResult) {
    // A caller can have been dropped.
    call.complete(result, |caller, result| _ = caller.result_sender.send(result));
}

pub struct PendingReply(oneshot::Receiver<CallResult>);

impl Future for PendingReply {
    type Output = Result<Reply, CallError>;

    #[inline]
    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.0).poll(context).map(|result| result.unwrap_or(Err(CallError::NoReply)))
    }
}

impl Connection {
    /// Dials `target`, and returns once the node has accepted the stream.
    pub async fn open(target: &Target) -> Result<(Self, Handshake), DialError> {
        let principal_changes = target.credentials.as_ref().map(Credentials::watch_principal);
        let progress = Arc::<TransferProgress>::default();
        let (stream, identity) = open_stream(target, progress.clone()).await?;
        let health = watch::Sender::new(Health::Responsive);
        let shared = Arc::new(Shared {
            state: Mutex::default(),
            health,
            progress,
            clock: target.clock.clone(),
        });
        let driver = Driver {
            shared: shared.clone(),
            stream,
            target: target.clone(),
            observed_transfer_time: MonotonicTime::default(),
            replies: Vec::new(),
            answered_calls: Vec::new(),
        };
        tokio::spawn(Box::new(driver).run_until_closed());
        let slow_transfer_time = target.slow_transfer_time.clone();
        Ok((Self { shared, slow_transfer_time, principal_changes }, identity))
    }

    pub fn get_clock(&self) -> &Clock {
        &self.shared.clock
    }

    pub fn get_transfer_time(&self) -> MonotonicTime {
        self.shared.progress.get_time()
    }

    pub fn get_credit_state(&self) -> CreditState {
        let (now, calls) = (self.shared.clock.get_time(), &self.shared.state.lock().calls);
        let is_busy = !calls.get_timeout_extension(now).is_zero();
        CreditState { is_busy, release_time: calls.get_release_time() }
    }

    pub fn get_probe_state(&self) -> ProbeState {
        let state = self.shared.state.lock();
        match state.silence {
            silence if silence.is_confirmed() || state.is_closed => ProbeState::Failed,
            // Its reports explain a late answer, and a ping would add to its load.
            _ if !state.calls.get_timeout_extension(self.shared.clock.get_time()).is_zero() => {
                ProbeState::Pending
            }
            Silence::Idle | Silence::Waiting { .. } if !state.has_unsent_ping => ProbeState::Idle,
            _ => ProbeState::Pending,
        }
    }

    pub fn watch_health(&self) -> watch::Receiver<Health> {
        self.shared.health.subscribe()
    }

    /// Queues `request`. The reply fails at its `limits`, or when the connection closes.
    pub fn submit(&self, request: &Request, limits: CallLimits) -> Result<PendingReply, CallError> {
        let ((result_sender, result_receiver), now) = (oneshot::channel(), Instant::now());
        let (clock, caller) =
            (&self.shared.clock, Caller { silence_timeout: limits.silence_timeout, result_sender });
        let mut state = self.shared.state.lock();
        if state.is_closed || state.silence.is_confirmed() {
            return Err(CallError::NotSent);
        }
        let is_ping = matches!(request, Request::Ping);
        if is_ping
            || matches!(request, Request::Forward { request, .. } if **request == Request::Ping)
        {
            counters::record_ping();
        }
        let State { calls, outbox, next_id, .. } = &mut *state;
        let id = *next_id;
        *next_id += 1;
        let (pending_count, old_times) =
            (calls.count_calls(), (outbox.get_flush_time(), calls.find_release_time()));
        calls.set_blocked(outbox.count_closed_bytes() >= MAX_OUTBOX_BYTES);
        if calls.add_call(id, request, caller, limits.deadline, clock.convert_from_instant(now)) {
            outbox.push_request(id, request, pending_count, now);
        }
        let needs_wake_up = outbox.has_due_batch(now)
            || (outbox.get_flush_time(), calls.find_release_time()) != old_times;
        state.has_unsent_ping |= is_ping;
        let check_time = state.check_time.unwrap_or_else(|| now + MAX_CHECK_INTERVAL);
        state.check_time = Some(check_time.min(clock.convert_to_instant(limits.deadline)));
        let driver_waker = state.driver_waker.take_if(|_| needs_wake_up);
        drop(state);

        driver_waker.into_iter().for_each(Waker::wake);
        Ok(PendingReply(result_receiver))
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
    fn expire_calls(&mut self, clock: &Clock, now: Instant) {
        if self.check_time.is_some_and(|time| time <= now) {
            let (silence, time) = (self.silence, clock.convert_from_instant(now));
            let find_deadline = |caller: &Caller| match caller.result_sender.is_closed() {
                true => Some(time),
                false => (caller.silence_timeout.and_then(|it| silence.find_expiry_time(it)))
                    .map(|deadline| clock.convert_from_instant(deadline)),
            };
            let (expired_calls, deadline) = self.calls.take_expired_calls(time, find_deadline);
            for call in expired_calls {
                let error = if call.is_sent() { CallError::NoReply } else { CallError::NoCredit };
                complete_call(call, Err(error));
            }
            let deadline = deadline.map(|deadline| clock.convert_to_instant(deadline));
            let due_time = deadline.into_iter().fold(now + MAX_CHECK_INTERVAL, Instant::min);
            self.check_time = Some(due_time.max(now + MIN_CHECK_INTERVAL));
        }
        self.check_time.take_if(|_| self.calls.count_calls() == 0);
    }

    /// Moves the requests that the credit allows to the outbox.
    fn release_requests(&mut self, clock: &Clock, now: Instant) {
        let Self { calls, outbox, .. } = self;
        calls.set_blocked(outbox.count_closed_bytes() >= MAX_OUTBOX_BYTES);
        calls.release_requests(clock.convert_from_instant(now), |release| match release {
            Release::Send { id, request } => outbox.push_request(id, &request, 0, now),
            Release::Refuse(call) => complete_call(call, Err(CallError::NoCredit)),
        });
    }

    /// Lets their callers try another node, without an unknown outcome.
    fn fail_waiting_calls(&mut self) {
        for call in self.calls.take_calls(|_, call| !call.is_sent()) {
            complete_call(call, Err(CallError::NotSent));
        }
    }

    fn update_silence(&mut self, target: &Target, has_contact: bool, now: Instant) {
        if has_contact && let Some(delay) = self.silence.record_contact(now) {
            target.silence_timeout.record_answer(delay, now);
        }
        if self.calls.count_calls() > 0 {
            self.silence.expect_reply(now);
        }
        if std::mem::take(&mut self.has_unsent_ping) {
            self.silence.record_ping(now);
        }
        if self.silence.get_deadline().is_none_or(|deadline| deadline > now) {
            return;
        }
        let extension = self.calls.get_timeout_extension(target.clock.convert_from_instant(now));
        let (timeout, defers_ping) = (target.get_silence_timeout(), target.should_defer_ping());
        if self.silence.handle_timeout(now, timeout, extension, defers_ping) {
            // The node answers an empty batch at once.
            self.outbox.prepend_batch(Bytes::new());
            counters::record_ping();
            if !target.is_feed {
                target.ping_budget.charge_ping(target.clock.get_time());
            }
        } else if self.silence.is_confirmed() {
            self.fail_waiting_calls();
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
    answered_calls: Vec<Option<Call<Caller>>>,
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
            state.expire_calls(&self.target.clock, now);
            if state.is_retired && state.calls.count_calls() == 0 {
                return Err(StreamClosed);
            }
            state.release_requests(&self.target.clock, now);
            let has_due_batch = state.outbox.has_due_batch(now);
            if !has_due_batch || !self.stream.poll_capacity(context) {
                state.driver_waker.get_or_insert_with(|| context.waker().clone());
                let flush_time = state.outbox.get_flush_time().filter(|_| !has_due_batch);
                let release_time = state.calls.find_release_time();
                let release_time = release_time.map(|it| self.target.clock.convert_to_instant(it));
                let times =
                    [flush_time, release_time, state.check_time, state.silence.get_deadline()];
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
        self.stream.send_payload(batch, self.target.clock.get_time())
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
            // The transfer's time is that of this reply, and saves a read of the clock.
            let now = self.shared.progress.get_time();
            let mut state = self.shared.state.lock();
            state.outbox.requested_interval =
                Duration::from_micros(envelope.send_interval_us.into());
            state.calls.record_credit(envelope.get_credit(), now);
            if envelope.payload.is_empty() {
                state.calls.record_ping_answer(now);
            }
            let calls = self.replies.iter().map(|(id, _)| state.calls.take_answered_call(*id));
            self.answered_calls.extend(calls);
            drop(state);

            for (call, (_, reply)) in self.answered_calls.drain(..).zip(self.replies.drain(..)) {
                if reply.is_ok() {
                    self.target.ping_budget.record_success(now);
                }
                // The call can have expired.
                if let Some(call) = call {
                    complete_call(call, Ok(reply));
                }
            }
        }
        Ok(())
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        let closed_state = State { is_closed: true, ..State::default() };
        // Dropping the sent calls fails them.
        let mut state = std::mem::replace(&mut *self.shared.state.lock(), closed_state);
        state.fail_waiting_calls();
        self.shared.health.send_replace(Health::Closed);
    }
}
