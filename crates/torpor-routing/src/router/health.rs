//! What a router has observed about one node.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::time::Duration;

use torpor_proto::request::Request;
use torpor_proto::{MonotonicTime, NodeId};

use super::preference::Preference;
use super::throttles::Throttles;

/// A node that leaves a call unanswered for this long, and answers no other, is suspected.
pub(crate) const SILENCE_TIMEOUT: Duration = Duration::from_millis(250);
/// The silence after which a waiting call pings its node. It leaves as long for the answer.
pub(super) const PING_DELAY: Duration = Duration::from_millis(125);
const MAX_SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// One request in this interval probes a suspected path, although it has an alternative.
pub(super) const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Latencies are recorded in these units, so that a fast reply writes no shared memory.
const LATENCY_UNIT: Duration = Duration::from_millis(4);

/// The longest round trip between zones that is supported.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(200);
/// The shortest latency counts as the round trip for this long.
const ROUND_TRIP_LIFETIME: Duration = Duration::from_secs(2);

/// A way to reach a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Path {
    pub node: NodeId,
    /// The store that forwards the request.
    pub proxy: Option<NodeId>,
}

impl Path {
    pub fn get_first_hop(self) -> NodeId {
        self.proxy.unwrap_or(self.node)
    }

    /// Returns the request for the first hop.
    #[inline]
    pub fn wrap_request(self, request: Request) -> Request {
        match self.proxy {
            None => request,
            Some(_) => Request::Forward { store: self.node, request: request.into() },
        }
    }
}

pub(super) fn claim_interval(
    claim_time: &AtomicU64,
    now: MonotonicTime,
    interval: Duration,
) -> bool {
    let claim = |time| (now - MonotonicTime(time) >= interval).then_some(now.0);
    claim_time.fetch_update(Relaxed, Relaxed, claim).is_ok()
}

/// A circuit breaker for one path.
#[derive(Default)]
pub(super) struct Breaker {
    is_suspected: AtomicBool,
    /// When the latest failed call or probe was sent.
    probe_time: AtomicU64,
    /// When the first failed call of the current suspicion was sent.
    outage_start_time: AtomicU64,
    reply_time: AtomicU64,
    ping_time: AtomicU64,
}

impl Breaker {
    pub fn is_suspected(&self) -> bool {
        self.is_suspected.load(Relaxed)
    }

    /// Admits every call on a healthy path, and one call in each `interval` on a suspected one.
    pub fn admit_call(&self, now: MonotonicTime, interval: Duration) -> bool {
        !self.is_suspected() || claim_interval(&self.probe_time, now, interval)
    }

    /// Returns whether the caller should send a ping, because no other call has just sent one.
    pub fn claim_ping(&self, now: MonotonicTime) -> bool {
        claim_interval(&self.ping_time, now, PING_DELAY)
    }

    pub fn get_reply_time(&self) -> MonotonicTime {
        MonotonicTime(self.reply_time.load(Relaxed))
    }

    /// Returns for how long the path has been suspected.
    pub fn get_outage(&self, now: MonotonicTime) -> Duration {
        let start_time = MonotonicTime(self.outage_start_time.load(Relaxed));
        if self.is_suspected() { now - start_time } else { Duration::ZERO }
    }

    fn record_success(&self, now: MonotonicTime) {
        if now - self.get_reply_time() >= LATENCY_UNIT || self.get_reply_time().0 == 0 {
            self.reply_time.store(now.0, Relaxed);
        }
        if self.is_suspected() {
            self.is_suspected.store(false, Relaxed);
        }
    }

    fn record_failure(&self, send_time: MonotonicTime) {
        self.probe_time.fetch_max(send_time.0, Relaxed);
        if !self.is_suspected.swap(true, Relaxed) {
            self.outage_start_time.store(send_time.0, Relaxed);
        }
    }
}

/// The fields are hints that race freely: a lost update costs at most one more try.
#[derive(Default)]
pub(super) struct NodeHealth {
    pub direct: Breaker,
    pub forwarded: Breaker,
    pub preference: Preference,
    pub throttles: Throttles,
    /// The proxy of the latest forwarded call if that was answered, or else 0.
    proxy: AtomicU32,
    /// Eight times the moving average of the silence before a reply, in `LATENCY_UNIT`.
    latency_sum: AtomicU32,
    /// The shortest recent latency, in `LATENCY_UNIT`, and when it was measured.
    round_trip: AtomicU32,
    round_trip_time: AtomicU64,
}

impl NodeHealth {
    pub fn get_breaker(&self, path: Path) -> &Breaker {
        if path.proxy.is_some() { &self.forwarded } else { &self.direct }
    }

    pub fn get_proxy(&self) -> Option<NodeId> {
        Some(NodeId(self.proxy.load(Relaxed))).filter(|proxy| proxy.0 != 0)
    }

    /// Returns when the node last answered on the direct path, unless that is suspected.
    pub fn get_reply_time(&self) -> Option<MonotonicTime> {
        let reply_time = self.direct.get_reply_time();
        (reply_time.0 > 0 && !self.direct.is_suspected()).then_some(reply_time)
    }

    /// Returns four times the average latency, so that a slow node's requests are not resent. It always
    /// leaves a ping its round trip, which exceeds that average while calls overlap.
    pub fn get_silence_timeout(&self) -> Duration {
        let ping_timeout = PING_DELAY + LATENCY_UNIT * self.round_trip.load(Relaxed) * 5 / 4;
        (LATENCY_UNIT * self.latency_sum.load(Relaxed) / 2)
            .clamp(SILENCE_TIMEOUT.max(ping_timeout), MAX_SILENCE_TIMEOUT)
    }

    fn record_round_trip(&self, latency: Duration, now: MonotonicTime) {
        let sample = (latency.min(MAX_ROUND_TRIP).as_micros() / LATENCY_UNIT.as_micros()) as u32;
        if sample < self.round_trip.load(Relaxed)
            || claim_interval(&self.round_trip_time, now, ROUND_TRIP_LIFETIME)
        {
            self.round_trip.store(sample, Relaxed);
        }
    }

    pub fn record_reply(&self, path: Path, send_time: MonotonicTime, now: MonotonicTime) {
        if let Some(proxy) = path.proxy {
            self.forwarded.record_success(now);
            return self.proxy.store(proxy.0, Relaxed);
        }
        // A request that has waited for a key says nothing about the node, which answered others meanwhile.
        self.record_latency(now - send_time.max(self.direct.get_reply_time()));
        self.record_round_trip(now - send_time, now);
        self.preference.record_latency(now, now - send_time);
        self.record_contact(now);
    }

    /// Notes an answer on the direct path whose latency says nothing about the node.
    pub fn record_contact(&self, now: MonotonicTime) {
        self.preference.start_ramp(now, self.direct.get_outage(now));
        self.direct.record_success(now);
    }

    /// Returns whether the node is only slow: it has answered another call since `send_time`.
    pub fn record_failure(&self, path: Path, send_time: MonotonicTime, now: MonotonicTime) -> bool {
        if path.proxy.is_some() {
            self.forwarded.record_failure(send_time);
            self.proxy.store(0, Relaxed);
            return false;
        }
        let reply_time = self.direct.get_reply_time();
        let is_slow = reply_time > send_time && now - reply_time < SILENCE_TIMEOUT / 2;
        if is_slow {
            self.record_latency(now - send_time);
        } else {
            self.direct.record_failure(send_time);
            if now - send_time >= SILENCE_TIMEOUT {
                self.preference.record_latency(now, now - send_time);
            }
        }
        is_slow
    }

    fn record_latency(&self, latency: Duration) {
        let sample = latency.min(MAX_SILENCE_TIMEOUT).as_micros() / LATENCY_UNIT.as_micros();
        let old_sum = self.latency_sum.load(Relaxed);
        let new_sum = old_sum - old_sum / 8 + sample as u32;
        if new_sum != old_sum {
            self.latency_sum.store(new_sum, Relaxed);
        }
    }
}
