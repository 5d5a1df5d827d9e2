//! Tells a slow request from a silent node, with pings whose rate is limited for the whole client.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use torpor_proto::MonotonicTime;
use torpor_proto::request::Request;

use super::Router;
use super::health::{PING_DELAY, Path};
use crate::{Network, ProbeState};

/// Once a client has used up its budget, a call pings only after a silence between these two.
pub const MIN_DEFERRED_PING_DELAY: Duration = Duration::from_millis(500);
pub const MAX_PING_DELAY: Duration = Duration::from_secs(1);
/// A ping costs this much of a budget, which time and successful requests restore.
const PING_COST_US: u64 = 1_000_000;
const SUCCESSES_PER_PING: u64 = 20;
const MAX_PING_BURST: u64 = 32;
const MIN_CONFIRMATION_INTERVAL: Duration = Duration::from_millis(8);

/// Returns whether a router pings the node while `request` waits, instead of sending it again.
pub(super) fn is_watched_request(request: &Request) -> bool {
    matches!(request, Request::Region(_) | Request::Coordinate(_) | Request::GetRoutes(_))
}

/// Limits the pings of one client to one a second, and one for every 20 successful requests.
#[derive(Default)]
pub struct PingBudget {
    /// When the budget is full again.
    refill_time: AtomicU64,
}

impl PingBudget {
    pub fn has_capacity(&self, now: MonotonicTime) -> bool {
        self.refill_time.load(Relaxed) <= now.0 + (MAX_PING_BURST - 1) * PING_COST_US
    }

    pub(super) fn is_half_full(&self, now: MonotonicTime) -> bool {
        self.refill_time.load(Relaxed) <= now.0 + MAX_PING_BURST / 2 * PING_COST_US
    }

    pub fn charge_ping(&self, now: MonotonicTime) {
        let max_time = now.0 + MAX_PING_BURST * PING_COST_US;
        let charge = |time: u64| Some((time.max(now.0) + PING_COST_US).min(max_time));
        _ = self.refill_time.fetch_update(Relaxed, Relaxed, charge);
    }

    pub fn record_success(&self, now: MonotonicTime) {
        let restore = |time: u64| {
            (time > now.0).then(|| time.saturating_sub(PING_COST_US / SUCCESSES_PER_PING))
        };
        _ = self.refill_time.fetch_update(Relaxed, Relaxed, restore);
    }
}

impl<N: Network> Router<N> {
    /// Is [`Self::wait_for_silence`] for a request that was sent at `send_time`.
    pub(super) async fn watch_call(&self, path: Path, send_time: MonotonicTime, timeout: Duration) {
        self.get_network().sleep_until(send_time + PING_DELAY).await;
        // The failover of a store's own calls bounds the lag, and its pings share packets with Raft.
        let budget = (!self.is_in_store()).then_some(&self.shared.silence_pings);
        // Boxed, so that it does not enlarge the future of every request.
        Box::pin(self.ping_until_silent(path, send_time, timeout, budget)).await;
    }

    /// Returns once nothing has arrived on `path` for `timeout`, not even the answer to a ping. The
    /// calls that wait on one path share their pings.
    pub(crate) async fn wait_for_silence(
        &self,
        path: Path,
        silence_start: MonotonicTime,
        timeout: Duration,
    ) {
        self.ping_until_silent(path, silence_start, timeout, None).await;
    }

    async fn ping_until_silent(
        &self,
        path: Path,
        mut silence_start: MonotonicTime,
        timeout: Duration,
        budget: Option<&PingBudget>,
    ) {
        let (network, health) = (self.get_network(), self.shared.nodes.get_health(path.node));
        let breaker = health.get_breaker(path);
        // On a slow link, a ping waits behind a large request or reply.
        let get_contact_time = || match path.proxy {
            None => breaker.get_reply_time().max(network.get_transfer_time(path.node)),
            Some(_) => breaker.get_reply_time(),
        };
        let is_direct_call = budget.is_some() && path.proxy.is_none();
        let get_probe_state = || network.get_probe_state(path.node).filter(|_| is_direct_call);
        loop {
            let is_silent = move || get_contact_time() <= silence_start;
            network.sleep_until(silence_start + PING_DELAY).await;
            let mut ping_timeout = timeout.saturating_sub(PING_DELAY);
            if is_silent()
                && !breaker.is_suspected()
                && budget.is_some_and(|budget| !budget.has_capacity(network.now()))
            {
                let delay = (timeout / 2).clamp(MIN_DEFERRED_PING_DELAY, MAX_PING_DELAY);
                network.sleep_until(silence_start + delay).await;
                ping_timeout = timeout * 2 / 3;
            }
            if is_silent() {
                // Counted from now, so that a pause of this process is not blamed on the node.
                let ping_time = network.now();
                let deadline = ping_time + ping_timeout;
                let is_redundant = get_probe_state() == Some(ProbeState::Pending);
                if is_redundant || !breaker.claim_ping(ping_time) {
                    network.sleep_until(deadline).await;
                } else {
                    budget.inspect(|budget| budget.charge_ping(ping_time));
                    if let Ok(Ok(_)) = self.call_path(path, Request::Ping, deadline).await {
                        health.record_reply(path, ping_time, network.now());
                    }
                }
            }
            let wait_start = network.now();
            while is_silent() {
                if get_probe_state().is_none_or(|state| state == ProbeState::Failed) {
                    return;
                }
                let interval = MIN_CONFIRMATION_INTERVAL.max(network.now() - wait_start);
                network.sleep_until(self.compute_deadline(interval.min(MAX_PING_DELAY))).await;
            }
            silence_start = get_contact_time();
        }
    }
}
