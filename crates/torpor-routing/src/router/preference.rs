//! Moves requests off a node that is much slower than the others, and back to a node gradually.
//!
//! A busy store answers pings promptly, because they wait for no worker. Only one that does not is
//! slow. Pings accompany requests, so no request pays for a probe, and an idle router sends none.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use futures::future::join_all;
use torpor_flow::{FAST_LATENCY, SLOW_DURATION, SLOW_LATENCY};
use torpor_proto::request::Request;
use torpor_proto::{MonotonicTime, NodeId};

use super::health::{PROBE_INTERVAL, Path, SILENCE_TIMEOUT, claim_interval};
use super::{Router, Target};
use crate::network::run_until;
use crate::{Network, ProbeState};

const PING_INTERVAL: Duration = Duration::from_millis(250);
const MIN_LATE_PING_COUNT: u32 = 4;
/// After a shorter outage, a store has lost no leadership and needs no snapshot.
const MIN_RAMP_OUTAGE: Duration = Duration::from_millis(500);
/// A ramp lasts as long as the outage did, up to this long.
const MAX_RAMP_DURATION: Duration = Duration::from_millis(3500);
/// The same for a store that was slow. With the two `PING_INTERVAL`s that detect its recovery and
/// two setbacks, it has all its reads back within 4 s.
const MAX_SLOW_STORE_RAMP_DURATION: Duration = Duration::from_secs(3);
/// Each read that a returning store cannot serve promptly sets its ramp back by this much.
const RAMP_SETBACK: Duration = Duration::from_millis(200);
/// Setbacks lengthen a ramp at most by this factor, since one region can stay unavailable.
const MAX_RAMP_EXTENSION: u32 = 8;

/// The fields are times, 0 for none, and hints that race freely. A healthy node's are rarely written.
#[derive(Default)]
pub(super) struct Preference {
    /// The first of the slow replies and timeouts that have followed each other.
    slow_since: AtomicU64,
    late_ping_count: AtomicU32,
    fast_reply_time: AtomicU64,
    probe_time: AtomicU64,
    ramp_start_time: AtomicU64,
    ramp_duration_us: AtomicU64,
    ramp_deadline: AtomicU64,
}

fn get_age(time: &AtomicU64, now: MonotonicTime) -> Option<Duration> {
    Some(time.load(Relaxed)).filter(|time| *time != 0).map(|time| now - MonotonicTime(time))
}

impl Preference {
    pub fn record_latency(&self, now: MonotonicTime, latency: Duration) {
        match (get_age(&self.slow_since, now), latency >= SLOW_LATENCY) {
            (None, true) => {
                self.late_ping_count.store(0, Relaxed);
                self.slow_since.store(now.0, Relaxed);
            }
            (Some(slow_duration), false) => {
                if self.is_slow(now) {
                    let outage = slow_duration.saturating_sub(SLOW_DURATION);
                    self.start_ramp(now, outage.min(MAX_SLOW_STORE_RAMP_DURATION));
                }
                self.slow_since.store(0, Relaxed);
            }
            _ => {}
        }
        if latency < FAST_LATENCY {
            claim_interval(&self.fast_reply_time, now, PING_INTERVAL);
        }
    }

    pub fn start_ramp(&self, now: MonotonicTime, outage: Duration) {
        if outage >= MIN_RAMP_OUTAGE {
            let duration = outage.min(MAX_RAMP_DURATION);
            self.ramp_start_time.store(now.0, Relaxed);
            self.ramp_duration_us.store(duration.as_micros() as u64, Relaxed);
            self.ramp_deadline.store((now + MAX_RAMP_EXTENSION * duration).0, Relaxed);
        }
    }

    /// Notes a read that the store has refused as unavailable, or served very late.
    pub fn set_ramp_back(&self, now: MonotonicTime) {
        if self.get_ramp_share(now) < 1.0 {
            let start_time = MonotonicTime(self.ramp_start_time.load(Relaxed)) + RAMP_SETBACK;
            self.ramp_start_time.store(start_time.min(now).0, Relaxed);
        }
    }

    /// Returns the share of its requests that the node gets. It grows quadratically, so that the
    /// first setbacks arrive while it is small.
    fn get_ramp_share(&self, now: MonotonicTime) -> f64 {
        if now.0 >= self.ramp_deadline.load(Relaxed) {
            return 1.0;
        }
        let elapsed_us = now.0.saturating_sub(self.ramp_start_time.load(Relaxed));
        (elapsed_us as f64 / self.ramp_duration_us.load(Relaxed) as f64).powi(2).min(1.0)
    }

    fn has_only_slow_replies(&self, now: MonotonicTime, duration: Duration) -> bool {
        get_age(&self.slow_since, now) >= Some(duration)
    }

    fn is_slow(&self, now: MonotonicTime) -> bool {
        self.has_only_slow_replies(now, SLOW_DURATION) && self.has_late_pings()
    }

    fn has_late_pings(&self) -> bool {
        self.late_ping_count.load(Relaxed) >= MIN_LATE_PING_COUNT
    }

    fn is_fast(&self, now: MonotonicTime) -> bool {
        get_age(&self.fast_reply_time, now).is_some_and(|age| age < SLOW_DURATION / 2)
    }
}

impl<N: Network> Router<N> {
    /// Moves the first of a route's `stores` to the end, if it is slow or this request is not in
    /// its share. A follower names the present leader sooner than a slow former leader does.
    pub(super) fn demote_first_store(
        &self,
        stores: &mut [NodeId],
        target: Target,
        now: MonotonicTime,
    ) {
        let first = self.get_preference(stores[0]);
        let is_demoted = if first.is_slow(now) {
            // A suspected leader stays first, for its forwarded path.
            (target != Target::Leader
                || !self.shared.nodes.get_health(stores[0]).direct.is_suspected())
                && stores[1..].iter().any(|store| self.get_preference(*store).is_fast(now))
        } else {
            let share = first.get_ramp_share(now);
            // If every store has returned, the outage was this client's own.
            share < 1.0
                && target != Target::Leader
                && stores[1..].iter().any(|store| self.is_established(*store, now))
                && self.get_network().get_random() as f64 >= share * u64::MAX as f64
        };
        if is_demoted {
            stores.rotate_left(1);
        }
    }

    /// Moves the nodes whose replies have all been slow to the end. Members answer no pings, so one
    /// request in each `PROBE_INTERVAL` keeps its order.
    pub(super) fn demote_slow_nodes(&self, nodes: &mut [NodeId]) {
        let now = self.get_network().now();
        // A suspected node is already skipped and probed.
        let is_slow = |node: &NodeId| {
            let health = self.shared.nodes.get_health(*node);
            health.preference.has_only_slow_replies(now, SLOW_DURATION)
                && !health.direct.is_suspected()
        };
        if let Some(first) = nodes.first().filter(|node| is_slow(node))
            && !claim_interval(&self.get_preference(*first).probe_time, now, PROBE_INTERVAL)
        {
            nodes.sort_by_cached_key(is_slow);
        }
    }

    /// Returns the `stores` of a route to ping along with a request to `receiver`. Only a slow
    /// request lasts long enough to find a ping late, and any request can find that a store has recovered.
    pub(super) fn claim_latency_probes(
        &self,
        stores: &[NodeId],
        receiver: NodeId,
        now: MonotonicTime,
    ) -> Vec<NodeId> {
        let is_delayed = |store: &NodeId| match *store == receiver {
            true => self.get_preference(*store).has_only_slow_replies(now, PING_INTERVAL),
            false => self.get_preference(*store).is_slow(now),
        };
        if !stores.iter().any(is_delayed) {
            return Vec::new();
        }
        let budget = &self.shared.latency_pings;
        let is_due = |store: &NodeId| {
            let preference = self.get_preference(*store);
            let age = get_age(&preference.fast_reply_time, now);
            let is_needed = match preference.is_slow(now) {
                // The rest of the budget keeps the other stores known to be fast.
                true => budget.is_half_full(now),
                false => is_delayed(store) || age.is_none_or(|age| age > 2 * PING_INTERVAL),
            };
            let is_due = is_needed
                && self.get_network().get_probe_state(*store) != Some(ProbeState::Pending)
                && budget.has_capacity(now)
                && claim_interval(&preference.probe_time, now, PING_INTERVAL);
            if is_due {
                budget.charge_ping(now);
            }
            is_due
        };
        stores.iter().copied().filter(is_due).collect()
    }

    /// Pings `stores`. It can be dropped at any time.
    pub(super) async fn probe_latencies(&self, stores: Vec<NodeId>) {
        let (network, send_time) = (self.get_network(), self.get_network().now());
        let probes = stores.into_iter().map(|node| async move {
            let health = self.shared.nodes.get_health(node);
            let ping = network.call(node, Request::Ping, send_time + SILENCE_TIMEOUT);
            match run_until(network, send_time + SLOW_LATENCY, ping).await {
                Some(Ok(_)) => {
                    health.record_reply(Path { node, proxy: None }, send_time, network.now())
                }
                Some(Err(_)) | None => _ = health.preference.late_ping_count.fetch_add(1, Relaxed),
            }
        });
        join_all(probes).await;
    }

    fn is_established(&self, store: NodeId, now: MonotonicTime) -> bool {
        let health = self.shared.nodes.get_health(store);
        !health.direct.is_suspected() && health.preference.get_ramp_share(now) >= 1.0
    }

    pub(super) fn get_preference(&self, node: NodeId) -> &Preference {
        &self.shared.nodes.get_health(node).preference
    }
}
