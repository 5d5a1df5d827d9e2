//! Extends timeouts while a large message moves on a slow link.
//!
//! A request that is sent again waits behind the first copy or its reply. So with any fixed timeout,
//! a transfer that exceeds it would be repeated for ever.

use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{Either, select};
use torpor_proto::{Error, MonotonicTime};

use super::{Path, Retry, Router};
use crate::{Network, SLOW_TRANSFER_DURATION};

/// The deadline of a call that ends when its transfer stalls.
pub const MAX_TRANSFER_DURATION: Duration = Duration::from_secs(3600);
/// How long a client assumes that its own link is the slow one.
pub const SLOW_LINK_LIFETIME: Duration = Duration::from_secs(60);
/// A request for an unavailable region is sent again and again, which keeps a slow link busy too.
const MAX_EXTENDED_TRIES: u8 = 8;
const MAX_SATURATION_AGE: Duration = Duration::from_millis(500);

impl<N: Network> Router<N> {
    /// Returns whether the next try outlasts a slow transfer. The first one does not, since only that
    /// node's link may be slow, and another replica would then answer sooner. A bulk write has no such choice.
    pub(super) fn should_outlast_transfer(
        &self,
        path: Path,
        retry: &Retry,
        now: MonotonicTime,
    ) -> bool {
        if self.shared.nodes.is_in_store() {
            // A burst of Raft messages looks like a slow transfer too. It says nothing about the node
            // behind a proxy, and must not prolong a wait that holds resolved timestamps back.
            return retry.has_interrupted_transfer()
                && path.proxy.is_none()
                && !retry.get_policy().holds_keys;
        }
        retry.has_interrupted_transfer()
            || now.0 < self.shared.slow_link_deadline.load(Relaxed)
            || retry.is_write() && self.find_transfer_timeout(retry).is_some()
    }

    /// A client's bulk command fills its link by itself, so its timeout counts from the latest transfer.
    pub(super) fn find_transfer_timeout(&self, retry: &Retry) -> Option<Duration> {
        self.caller.timeout_after_refusal.filter(|_| {
            !self.shared.nodes.is_in_store() && retry.count_extended_tries() < MAX_EXTENDED_TRIES
        })
    }

    /// Returns whether a slow transfer on `path` since `send_time` has restarted that timeout.
    pub(super) fn restart_transfer_timeout(
        &self,
        path: Path,
        send_time: MonotonicTime,
        retry: &mut Retry,
    ) -> bool {
        let Some(timeout) = self.find_transfer_timeout(retry) else { return false };
        let transfer_time = self.get_network().get_slow_transfer_time(path.get_first_hop());
        if transfer_time > send_time {
            retry.deadline = retry.deadline.max(transfer_time + timeout);
        }
        transfer_time > send_time
    }

    /// Returns whether `path` has had a slow transfer since `start_time`, when a timeout began that
    /// has now expired. If this happens to one operation at two nodes, the slow link is the router's.
    pub(super) fn detect_slow_transfer(
        &self,
        path: Path,
        start_time: MonotonicTime,
        retry: &mut Retry,
    ) -> bool {
        let node = path.get_first_hop();
        let is_slow = self.get_network().get_slow_transfer_time(node) > start_time;
        if is_slow && retry.record_interrupted_transfer(node) {
            let deadline = self.compute_deadline(SLOW_LINK_LIFETIME);
            self.shared.slow_link_deadline.store(deadline.0, Relaxed);
        }
        is_slow
    }

    /// Returns whether this is a client that has slow transfers with several nodes right now. A request
    /// on a further path would only delay those.
    pub(crate) fn is_client_link_saturated(&self) -> bool {
        let (network, topology) = (self.get_network(), self.get_topology());
        let times = topology.nodes.iter().map(|node| network.get_slow_transfer_time(node.id));
        let recent_times =
            times.filter(|time| time.0 > 0 && network.now() - *time < MAX_SATURATION_AGE);
        !self.shared.nodes.is_in_store() && recent_times.count() > 1
    }

    pub(super) async fn wait_for_link_capacity(&self) {
        while self.is_client_link_saturated() {
            self.get_network().sleep_until(self.compute_deadline(SLOW_TRANSFER_DURATION)).await;
        }
    }

    /// Returns once `path` has had no slow transfer for `timeout`.
    pub(crate) async fn wait_for_transfer_end(&self, path: Path, timeout: Duration) {
        let get_time = || self.get_network().get_slow_transfer_time(path.get_first_hop());
        self.wait_for_age(get_time, timeout).await;
    }

    /// Fails `operation` after `timeout`, or once no link has had a slow transfer for that long. It
    /// is for a caller that repeats a failed operation without a limit.
    pub(crate) async fn run_until_stalled<T>(
        &self,
        timeout: Duration,
        operation: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let (network, deadline) = (self.get_network(), self.compute_deadline(timeout));
        let get_time = || {
            let topology = self.get_topology();
            let times = topology.nodes.iter().map(|node| network.get_slow_transfer_time(node.id));
            times.max().unwrap_or_default()
        };
        let stall = async {
            network.sleep_until(deadline).await;
            self.wait_for_age(get_time, timeout).await;
        };
        match select(pin!(operation), pin!(stall)).await {
            Either::Left((result, _)) => result,
            Either::Right(_) => Err(Error::Unavailable(format!("no answer within {timeout:?}"))),
        }
    }

    async fn wait_for_age(&self, get_time: impl Fn() -> MonotonicTime, min_age: Duration) {
        let network = self.get_network();
        while network.now() < get_time() + min_age {
            network.sleep_until(get_time() + min_age).await;
        }
    }
}
