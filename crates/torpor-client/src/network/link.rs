//! Keeps one working connection to a node, for as long as there are calls for it.

use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures::future::{Fuse, FusedFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Notify, watch};
use tokio::time::{MissedTickBehavior, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use torpor_proto::MonotonicTime;
use torpor_proto::request::{Reply, Request};
use torpor_routing::{CallError, CreditState, ProbeState};
use torpor_tls::FailureKind;

use super::SILENCE_TIMEOUT;
use super::connection::{CallLimits, Connection, Health, PendingReply};
use super::dial::Target;
use super::redial::RedialQueue;

/// Dials overlap, so a slow one can still succeed. This bounds their number.
const DIAL_TIMEOUT: Duration = Duration::from_secs(3);
/// A process that opens many connections at once can need longer, and would only start them all again.
const FIRST_DIAL_TIMEOUT: Duration = Duration::from_secs(10);
/// If a timer fires this late, this process is too busy to blame an unfinished dial on the node.
const MAX_TIMER_DELAY: Duration = Duration::from_millis(25);
/// While dials get no answer at all, the client's interval between them grows to this.
const MAX_REDIAL_INTERVAL: Duration = Duration::from_millis(500);
/// A node that has completed the TCP handshake is probably only slow, so another dial waits this long.
/// A feed's link does not wait, since its recovery from a partition bounds the lag.
const ACCEPTED_DIAL_INTERVAL: Duration = Duration::from_millis(1500);
/// An unreachable node is dialed until it has had no call for this long.
const DEMAND_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Link {
    shared: Arc<Shared>,
    runtime: Handle,
    /// It starts at the first use, since a client of a large cluster never calls most nodes.
    maintenance_task: OnceLock<AbortOnDropHandle<()>>,
}

struct Shared {
    target: Target,
    redials: Arc<RedialQueue>,
    state: watch::Sender<LinkState>,
    /// Notified by each call that finds no working connection.
    demand: Notify,
    /// The cause, if TLS has refused the latest dial of the present outage.
    tls_refusal: Mutex<Option<String>>,
}

pub enum LinkState {
    /// Calls start a dial, and wait for it.
    Disconnected,
    /// A dial has failed or is unanswered. Calls fail at once, so the router tries another node.
    Unreachable,
    Connected(Connection),
}

type Submission = Result<PendingReply, CallError>;

impl Link {
    pub fn new(
        runtime: &Handle,
        redials: &Arc<RedialQueue>,
        target: Target,
        state: LinkState,
    ) -> Self {
        let shared = Arc::new(Shared {
            target,
            redials: redials.clone(),
            state: watch::Sender::new(state),
            demand: Notify::new(),
            tls_refusal: Mutex::default(),
        });
        let link = Self { shared, runtime: runtime.clone(), maintenance_task: OnceLock::new() };
        if link.is_connected() {
            link.start_maintenance();
        }
        link
    }

    fn start_maintenance(&self) {
        self.maintenance_task.get_or_init(|| {
            AbortOnDropHandle::new(self.runtime.spawn(self.shared.clone().maintain_connection()))
        });
    }

    pub async fn call(&self, request: &Request, limits: CallLimits) -> Result<Reply, CallError> {
        let mut state_changes = self.shared.state.subscribe();
        let deadline = self.shared.target.clock.convert_to_instant(limits.deadline);
        loop {
            if let Some(submission) = self.try_submit(request, limits) {
                return submission?.await;
            }
            if tokio::time::timeout_at(deadline.into(), state_changes.changed()).await.is_err() {
                return Err(CallError::NotSent);
            }
        }
    }

    pub fn get_transfer_time(&self) -> MonotonicTime {
        match &*self.shared.state.borrow() {
            LinkState::Connected(connection) => connection.get_transfer_time(),
            LinkState::Disconnected | LinkState::Unreachable => MonotonicTime::default(),
        }
    }

    pub fn get_credit_state(&self) -> CreditState {
        match &*self.shared.state.borrow() {
            LinkState::Connected(connection) => connection.get_credit_state(),
            LinkState::Disconnected | LinkState::Unreachable => CreditState::default(),
        }
    }

    pub fn get_probe_state(&self) -> ProbeState {
        match &*self.shared.state.borrow() {
            LinkState::Connected(connection) => match connection.get_probe_state() {
                ProbeState::Idle if self.shared.target.is_congested() => ProbeState::Pending,
                state => state,
            },
            LinkState::Unreachable => ProbeState::Failed,
            LinkState::Disconnected => ProbeState::Pending,
        }
    }

    pub fn is_connected(&self) -> bool {
        matches!(*self.shared.state.borrow(), LinkState::Connected(_))
    }

    pub fn find_tls_refusal(&self) -> Option<String> {
        self.shared.tls_refusal.lock().clone()
    }

    /// Returns `None` if the call must wait for a dial.
    pub fn try_submit(&self, request: &Request, limits: CallLimits) -> Option<Submission> {
        let submission = match &*self.shared.state.borrow() {
            LinkState::Connected(connection) => Some(connection.submit(request, limits)),
            LinkState::Unreachable => Some(Err(CallError::NotSent)),
            LinkState::Disconnected => None,
        };
        if matches!(submission, None | Some(Err(CallError::NotSent))) {
            self.start_maintenance();
            self.shared.demand.notify_one();
        }
        submission
    }
}

impl Shared {
    async fn maintain_connection(self: Arc<Self>) {
        loop {
            let watchers = match &*self.state.borrow() {
                LinkState::Connected(connection) => {
                    Some((connection.watch_health(), connection.principal_changes.clone()))
                }
                LinkState::Disconnected | LinkState::Unreachable => None,
            };
            let connection = match watchers {
                Some((health, principal_changes)) => tokio::select! {
                    connection = self.wait_for_replacement(health) => connection,
                    connection = self.redial_for_new_principal(principal_changes) => connection,
                },
                None => {
                    self.demand.notified().await;
                    self.dial_while_demanded().await
                }
            };
            *self.tls_refusal.lock() = None;
            self.state
                .send_replace(connection.map_or(LinkState::Disconnected, LinkState::Connected));
        }
    }

    /// Returns once the current connection is of no further use, with its successor if one answered.
    ///
    /// TCP's retransmission backoff outlasts a partition, so a fresh connection can answer long
    /// before the silent one does.
    async fn wait_for_replacement(
        &self,
        mut health: watch::Receiver<Health>,
    ) -> Option<Connection> {
        loop {
            let current_health = *health.borrow_and_update();
            match current_health {
                Health::Closed => return None,
                Health::Responsive => health.changed().await.ok()?,
                Health::Silent => tokio::select! {
                    change = health.changed() => change.ok()?,
                    connection = self.dial_replacement() => return connection,
                },
            }
        }
    }

    /// A busy node is often silent for a moment, and new connections from all its clients would add to its load.
    async fn dial_replacement(&self) -> Option<Connection> {
        sleep(2 * self.target.get_silence_timeout()).await;
        self.wait_for_redial_turn(Duration::ZERO).await;
        self.dial_while_demanded().await.inspect(|_| self.report_recovery())
    }

    /// A feed's link does not wait, since its recovery from a partition bounds the lag.
    async fn wait_for_redial_turn(&self, silence: Duration) {
        if !self.target.is_feed {
            // At first, up to two links keep their own interval.
            let min_interval = self.target.get_silence_timeout() / 2;
            self.redials
                .acquire_permit((silence / 4).min(MAX_REDIAL_INTERVAL).max(min_interval))
                .await;
        }
    }

    fn report_recovery(&self) {
        if !self.target.is_congested() {
            self.redials.report_recovery();
        }
    }

    /// A node authorizes each request by the certificate that opened its connection.
    async fn redial_for_new_principal(
        &self,
        principal_changes: Option<watch::Receiver<()>>,
    ) -> Option<Connection> {
        let Some(mut changes) = principal_changes else { return std::future::pending().await };
        changes.changed().await.ok()?;
        self.dial_while_demanded().await
    }

    async fn dial_while_demanded(&self) -> Option<Connection> {
        let start_dial = |dial_timeout| timeout(dial_timeout, Connection::open(&self.target));
        let mut dials = FuturesUnordered::from_iter([start_dial(FIRST_DIAL_TIMEOUT)]);
        let mut redials = tokio::time::interval(SILENCE_TIMEOUT);
        redials.set_missed_tick_behavior(MissedTickBehavior::Delay);
        redials.reset();
        let (start_time, mut last_demand) = (Instant::now(), Instant::now());
        let mut turn = pin!(Fuse::terminated());
        loop {
            tokio::select! {
                biased;
                Some(result) = dials.next() => match result {
                    Ok(Ok((connection, _))) => {
                        if matches!(*self.state.borrow(), LinkState::Unreachable) {
                            self.report_recovery();
                        }
                        return Some(connection);
                    }
                    Ok(Err(error)) if error.kind == FailureKind::Tls => {
                        *self.tls_refusal.lock() = Some(error.cause);
                    }
                    Ok(Err(_)) | Err(_) => *self.tls_refusal.lock() = None,
                },
                () = &mut turn => dials.push(start_dial(DIAL_TIMEOUT)),
                due_time = redials.tick() => {
                    let is_process_busy = due_time.elapsed() > MAX_TIMER_DELAY;
                    let extra_time = self.target.get_silence_timeout() - SILENCE_TIMEOUT;
                    let is_early = start_time.elapsed() < extra_time + SILENCE_TIMEOUT / 2;
                    if (is_process_busy || is_early) && !dials.is_empty() && !self.target.is_feed {
                        continue;
                    }
                    if self.demand.notified().now_or_never().is_some() {
                        last_demand = Instant::now();
                    } else if last_demand.elapsed() > DEMAND_TIMEOUT {
                        return None;
                    }
                    let accept_time = *self.target.accept_time.lock();
                    let is_due = dials.is_empty()
                        || self.target.is_feed
                        || accept_time.is_none_or(|time| time.elapsed() >= ACCEPTED_DIAL_INTERVAL + extra_time);
                    if is_due && turn.is_terminated() {
                        // TCP itself repeats the first packet of each open dial.
                        let silence = if dials.is_empty() { Duration::ZERO } else { start_time.elapsed() };
                        turn.set(self.wait_for_redial_turn(silence).fuse());
                    }
                }
            }
            self.state.send_if_modified(|state| {
                let is_first_failure = matches!(state, LinkState::Disconnected);
                if is_first_failure {
                    *state = LinkState::Unreachable;
                }
                is_first_failure
            });
        }
    }
}
