//! The sequence of polls at one store: its subscription, path and timeouts.

use std::time::Duration;

use torpor_proto::feed::{FeedFilter, FeedFrame, FeedPoll, SubscriptionId};
use torpor_proto::request::Request;
use torpor_proto::{MonotonicTime, NodeId, Timestamp};
use torpor_routing::{Network, Path, Router};

use super::frontier::Frontier;

/// The first poll of a subscription adds no region, so a store answers it at once.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_millis(500);
/// That timeout doubles up to this one, but only after a late answer: it then shows a distant store,
/// and not a lost message, whose repetition a longer timeout would delay.
pub(crate) const MAX_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(4);
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
/// After a timeout every region is subscribed again, which would keep a slow store slow. So a poll
/// waits a few times as long as that takes. Stalled regions are hedged in the meantime.
const POLL_TIMEOUT_PER_REGION: Duration = Duration::from_micros(5);
/// A poll's timeout doubles when polls time out repeatedly, since a frame can be large.
const MAX_TIMEOUT_DOUBLINGS: u32 = 3;
const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);
/// A forwarded subscription probes the direct path once in this many polls.
const POLLS_PER_PROBE: u64 = 10;
/// A full store frees the slot of an abandoned subscription within 1 s.
const OVERLOAD_TIMEOUT: Duration = Duration::from_millis(2500);

pub(crate) struct Connection {
    path: Path,
    subscription: SubscriptionId,
    /// Of the poll in progress, or else of the next one.
    sequence: u64,
    /// Of the poll in progress.
    send_time: Option<MonotonicTime>,
    /// No handshake starts before this time.
    reconnect_time: MonotonicTime,
    timeout_count: u32,
    handshake_timeout: Duration,
    /// Counts the failures, so that each one leads to another proxy.
    failure_count: usize,
    /// Whether a probe has succeeded since the latest poll was sent.
    is_direct_path_confirmed: bool,
    /// Of the latest poll.
    ceiling: Timestamp,
    /// Of the latest frame.
    has_more: bool,
    /// Since this time, the store has refused every poll as overloaded.
    overload_time: Option<MonotonicTime>,
    /// The frame of the poll in progress must not be used.
    pub is_poll_invalid: bool,
    /// Set if the subscription must not wait for its timeout.
    guard: Option<SubscriptionGuard>,
}

/// Ends a subscription when it is dropped.
struct SubscriptionGuard(Box<dyn Fn() + Send + Sync>);

impl Drop for SubscriptionGuard {
    fn drop(&mut self) {
        self.0();
    }
}

impl Connection {
    pub fn new(store: NodeId) -> Self {
        Self {
            path: Path { node: store, proxy: None },
            subscription: SubscriptionId(0),
            sequence: 0,
            send_time: None,
            reconnect_time: MonotonicTime::default(),
            timeout_count: 0,
            handshake_timeout: HANDSHAKE_TIMEOUT,
            failure_count: 0,
            is_direct_path_confirmed: false,
            ceiling: Timestamp::MAX,
            has_more: false,
            overload_time: None,
            is_poll_invalid: false,
            guard: None,
        }
    }

    pub fn is_ready(&self, now: MonotonicTime) -> bool {
        self.send_time.is_none() && (self.sequence > 0 || now >= self.reconnect_time)
    }

    /// Returns zero if no poll is in progress.
    pub fn get_poll_age(&self, now: MonotonicTime) -> Duration {
        self.send_time.map_or(Duration::ZERO, |send_time| now - send_time)
    }

    pub fn has_subscription(&self) -> bool {
        self.sequence > 0
    }

    /// Returns whether the store has answered a poll that added regions, and one after it.
    pub fn is_established(&self) -> bool {
        self.sequence > 2
    }

    /// Returns the next poll, with its path and deadline.
    pub fn build_poll(
        &mut self,
        network: &impl Network,
        frontier: &mut Frontier,
        filter: &FeedFilter,
        ceiling: Timestamp,
    ) -> (Path, FeedPoll, MonotonicTime) {
        let now = network.now();
        let is_catching_up = self.ceiling < frontier.get_newest_ts() && ceiling > self.ceiling;
        let mut poll = FeedPoll { ceiling, ..FeedPoll::new(self.subscription, self.sequence) };
        let timeout = if self.sequence == 0 {
            self.subscription = SubscriptionId(network.get_random());
            self.reconnect_time = now + RECONNECT_INTERVAL;
            poll.subscription = self.subscription;
            poll.ranges = frontier.get_ranges().to_vec();
            poll.filter = filter.clone();
            self.handshake_timeout
        } else {
            let has_more_changes = frontier.fill_poll(self.path.node, &mut poll);
            poll.is_immediate =
                self.has_more || is_catching_up || has_more_changes || !poll.added.is_empty();
            let doubling_count = self.timeout_count.saturating_sub(1).min(MAX_TIMEOUT_DOUBLINGS);
            let region_count = frontier.count_active_slots(self.path.node) as u32;
            POLL_TIMEOUT * (1 << doubling_count) + POLL_TIMEOUT_PER_REGION * region_count
        };
        self.ceiling = ceiling;
        (self.send_time, self.is_poll_invalid) = (Some(now), false);
        self.is_direct_path_confirmed = false;
        (self.path, poll, now + timeout)
    }

    /// Makes the store release the subscription as soon as this connection abandons it.
    pub fn guard_subscription<N: Network>(&mut self, router: Router<N>) {
        let (path, subscription) = (self.path, self.subscription);
        self.guard = Some(SubscriptionGuard(Box::new(move || {
            let poll = FeedPoll::new(subscription, FeedPoll::END_SEQUENCE);
            let request = path.wrap_request(Request::PollFeed(poll.into()));
            let deadline = router.compute_deadline(POLL_TIMEOUT);
            router.get_network().send_request(path.get_first_hop(), request, deadline);
        })));
    }

    /// A handshake gets no changes, so it stays valid.
    pub fn invalidate_poll(&mut self) {
        self.is_poll_invalid = self.has_subscription();
    }

    /// Returns the ceiling of the poll that `frame` answers.
    pub fn handle_frame(&mut self, frame: &FeedFrame, now: MonotonicTime) -> Timestamp {
        let duration = self.finish_poll(now);
        if duration < POLL_TIMEOUT / 2 && self.sequence > 0 {
            self.timeout_count = 0;
        }
        if duration < HANDSHAKE_TIMEOUT {
            self.handshake_timeout = HANDSHAKE_TIMEOUT;
        }
        self.has_more = frame.has_more;
        self.sequence += 1;
        self.ceiling
    }

    /// The store has answered a handshake after its `timeout`.
    pub fn handle_late_handshake(&mut self, timeout: Duration) {
        if !self.has_subscription() {
            self.handshake_timeout =
                (2 * timeout).clamp(self.handshake_timeout, MAX_HANDSHAKE_TIMEOUT);
        }
    }

    /// Returns whether a probe of the direct path should accompany the poll in progress.
    pub fn is_probe_due(&self) -> bool {
        self.path.proxy.is_some() && self.sequence.is_multiple_of(POLLS_PER_PROBE)
    }

    /// The subscription lives in the store, so it continues on any path.
    pub fn use_direct_path(&mut self) {
        self.path.proxy = None;
        self.is_direct_path_confirmed = true;
    }

    /// Returns whether the store answers on the direct path, so that it can serve as a proxy.
    pub fn is_direct(&self) -> bool {
        self.sequence > 0 && self.path.proxy.is_none()
    }

    /// Records the result of a poll. Returns whether the store persistently refuses the feed.
    pub fn record_overload(&mut self, is_overloaded: bool, now: MonotonicTime) -> bool {
        self.overload_time = is_overloaded.then(|| self.overload_time.unwrap_or(now));
        self.overload_time.is_some_and(|time| now - time >= OVERLOAD_TIMEOUT)
    }

    /// Abandons the subscription, since a frame may have been lost. The next handshake goes through
    /// one of `proxies`, if there are any, while a probe tests the direct path.
    pub fn handle_failure(&mut self, now: MonotonicTime, proxies: &[NodeId]) {
        if self.finish_poll(now) >= POLL_TIMEOUT && self.sequence > 0 {
            self.timeout_count += 1;
        }
        self.failure_count = if self.is_established() { 0 } else { self.failure_count + 1 };
        let proxy = proxies.get(self.failure_count % proxies.len().max(1));
        self.path.proxy = proxy.copied().filter(|_| !self.is_direct_path_confirmed);
        self.sequence = 0;
        self.has_more = false;
        self.guard = None;
    }

    /// Returns how long the poll took.
    fn finish_poll(&mut self, now: MonotonicTime) -> Duration {
        now - self.send_time.take().expect("a poll is in progress")
    }
}
