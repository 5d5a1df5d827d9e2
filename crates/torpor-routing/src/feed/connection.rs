//! The sequence of polls at one store: its subscription, path and timeouts.

use std::time::Duration;

use torpor_proto::feed::{FeedFrame, FeedPoll, SubscriptionId};
use torpor_proto::{MonotonicTime, NodeId, Timestamp};

use super::frontier::Frontier;
use crate::router::Path;
use crate::{Network, Router};

/// The first poll of a subscription is empty, so its timeout never needs to grow.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_millis(500);
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
/// A poll's timeout doubles when polls time out repeatedly, since a frame can be large.
const MAX_TIMEOUT_DOUBLINGS: u32 = 3;
/// This many answered polls restore the shortest timeout.
const RECOVERY_POLL_COUNT: u64 = 50;
const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);
/// A forwarded subscription tries the direct path again after this many polls.
const MAX_FORWARDED_POLLS: u64 = 600;

pub(super) struct Connection {
    path: Path,
    subscription: SubscriptionId,
    /// Of the poll in progress, or else of the next one.
    sequence: u64,
    /// The deadline of the poll in progress.
    deadline: Option<MonotonicTime>,
    /// No handshake starts before this time.
    reconnect_time: MonotonicTime,
    timeout_count: u32,
    /// Of the latest poll.
    ceiling: Timestamp,
    /// Of the latest frame.
    has_more: bool,
}

impl Connection {
    pub fn new(store: NodeId) -> Self {
        Self {
            path: Path { node: store, proxy: None },
            subscription: SubscriptionId(0),
            sequence: 0,
            deadline: None,
            reconnect_time: MonotonicTime::default(),
            timeout_count: 0,
            ceiling: Timestamp::MAX,
            has_more: false,
        }
    }

    pub fn is_ready(&self, now: MonotonicTime) -> bool {
        self.deadline.is_none() && (self.sequence > 0 || now >= self.reconnect_time)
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
        ceiling: Timestamp,
    ) -> (Path, FeedPoll, MonotonicTime) {
        let now = network.now();
        let is_catching_up = self.ceiling < frontier.get_newest_ts() && ceiling > self.ceiling;
        let mut poll = FeedPoll {
            subscription: self.subscription,
            sequence: self.sequence,
            ranges: Vec::new(),
            removed: Vec::new(),
            added: Vec::new(),
            ceiling,
            is_immediate: true,
        };
        let timeout = if self.sequence == 0 {
            self.subscription = SubscriptionId(network.get_random());
            self.reconnect_time = now + RECONNECT_INTERVAL;
            poll.subscription = self.subscription;
            poll.ranges = frontier.get_ranges().to_vec();
            HANDSHAKE_TIMEOUT
        } else {
            let has_more_changes = frontier.fill_poll(self.path.node, &mut poll);
            poll.is_immediate =
                self.has_more || is_catching_up || has_more_changes || !poll.added.is_empty();
            POLL_TIMEOUT * (1 << self.timeout_count.saturating_sub(1).min(MAX_TIMEOUT_DOUBLINGS))
        };
        self.ceiling = ceiling;
        self.deadline = Some(now + timeout);
        (self.path, poll, now + timeout)
    }

    /// Returns the ceiling of the poll that `frame` answers.
    pub fn handle_frame(&mut self, frame: &FeedFrame) -> Timestamp {
        self.deadline = None;
        self.has_more = frame.has_more;
        self.sequence += 1;
        if self.sequence == RECOVERY_POLL_COUNT {
            self.timeout_count = 0;
        }
        if self.sequence == MAX_FORWARDED_POLLS {
            self.path.proxy = None;
        }
        self.ceiling
    }

    /// Abandons the subscription, since a frame may have been lost.
    pub fn handle_failure(&mut self, router: &Router<impl Network>, is_store_down: bool) {
        let now = router.get_network().now();
        let is_timeout = self.deadline.take().is_some_and(|deadline| now >= deadline);
        if self.sequence > 0 {
            self.timeout_count += u32::from(is_timeout);
        } else if is_store_down {
            // Failed handshakes alternate between the direct path and a proxy.
            self.path.proxy = match self.path.proxy {
                None => router.choose_proxy(self.path.node),
                Some(_) => None,
            };
        }
        self.sequence = 0;
        self.has_more = false;
    }
}
