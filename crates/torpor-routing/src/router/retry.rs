//! The retry state of one operation.

use std::time::Duration;

use smallvec::SmallVec;
use torpor_proto::{Error, MonotonicTime, NodeId, RegionId};

use super::health::{PROBE_INTERVAL, Path, SILENCE_TIMEOUT};
use super::nodes::NodeTable;
use crate::Network;

const MIN_BACKOFF: Duration = Duration::from_millis(2);
const MAX_BACKOFF: Duration = Duration::from_millis(128);
const MAX_OVER_BUDGET_DOUBLINGS: u8 = 3;
/// How often a try's timeout doubles for one path.
const MAX_TIMEOUT_DOUBLINGS: u32 = 4;

/// A node, and whether it is reached through a proxy.
type PathKind = (NodeId, bool);

/// An operation proceeds in passes. A pass tries each path at most once, and ends with a backoff.
pub(crate) struct Retry {
    pub deadline: MonotonicTime,
    /// Whether a try has ended in a way that does not rule out an effect.
    pub may_have_effect: bool,
    /// From then on, a pass in which no replica serves the request returns `Unavailable` to the caller,
    /// which releases what other requests need before it waits for the region.
    pub stall_deadline: Option<MonotonicTime>,
    /// Returns `Overloaded` and `Busy` to the caller, which releases its keys before it waits.
    pub holds_keys: bool,
    /// Returns `Busy` to the caller, which resends the reservation without a backoff.
    pub is_reservation: bool,
    /// The caller can take an `Overloaded` error before its deadline.
    pub is_refusable: bool,
    /// A read at a chosen store has looked its route up a second time.
    pub is_route_reloaded: bool,
    /// When a store first answered that the route is stale.
    pub(super) stale_route_time: Option<MonotonicTime>,
    /// Some node has answered, so not all of them are slow.
    pub(super) has_reply: bool,
    /// The request goes to a leader or a coordinator.
    pub(super) is_write: bool,
    /// A try has ended because a follower named another leader.
    pub(super) has_abandoned_try: bool,
    /// The first node at which a try timed out during a slow transfer.
    pub(super) interrupted_node: Option<NodeId>,
    /// The tries of a bulk command whose slow transfers have postponed `deadline`.
    pub(super) extended_try_count: u8,
    /// The total duration of the tries that ended in `Overloaded`.
    pub(super) overload_wait: Duration,
    /// The client's budget has paid for a retry after an overload or a full key queue.
    pub(super) is_charged: bool,
    /// In this pass.
    pub(super) has_sent_try: bool,
    /// The nodes whose budget of tries was exhausted in this pass.
    skipped_node_count: u8,
    /// The nodes that have refused the request in this pass.
    refusing_nodes: SmallVec<[NodeId; 4]>,
    backoff_count: u32,
    over_budget_count: u8,
    failed_paths: SmallVec<[PathKind; 2]>,
    /// One element for each timeout, in all passes.
    timed_out_paths: SmallVec<[PathKind; 2]>,
    last_failure: Option<Box<(Option<NodeId>, Error)>>,
}

impl Retry {
    pub fn new(deadline: MonotonicTime) -> Self {
        Self {
            deadline,
            may_have_effect: false,
            stall_deadline: None,
            holds_keys: false,
            is_reservation: false,
            is_refusable: false,
            is_route_reloaded: false,
            stale_route_time: None,
            has_reply: false,
            is_write: false,
            has_abandoned_try: false,
            interrupted_node: None,
            extended_try_count: 0,
            overload_wait: Duration::ZERO,
            is_charged: false,
            has_sent_try: false,
            skipped_node_count: 0,
            refusing_nodes: SmallVec::new(),
            backoff_count: 0,
            over_budget_count: 0,
            failed_paths: SmallVec::new(),
            timed_out_paths: SmallVec::new(),
            last_failure: None,
        }
    }

    /// Is [`Self::new`] for an application's read or commit, which overload may refuse at once.
    pub fn new_refusable(deadline: MonotonicTime) -> Self {
        Self { is_refusable: true, ..Self::new(deadline) }
    }

    pub(super) fn is_first_try(&self) -> bool {
        self.last_failure.is_none()
    }

    pub fn record_error(&mut self, node: Option<NodeId>, error: Error) {
        self.last_failure = Some(Box::new((node, error)));
    }

    /// Returns the error of an operation whose deadline has passed.
    pub fn build_timeout_error(&self) -> Error {
        let Some((node, error)) = self.last_failure.as_deref() else {
            let message = "the timeout expired before any node answered; check `torpor status`";
            return Error::Unavailable(message.into());
        };
        let source = node.map(|node| format!(" at node {node}")).unwrap_or_default();
        let message = format!("the timeout expired; the last try failed{source}: {error}");
        match error {
            Error::Overloaded(_) => Error::Overloaded(message),
            _ => Error::Unavailable(message),
        }
    }

    /// Returns a random delay whose mean doubles with each call. A pass without a try repeats sooner.
    pub(super) fn draw_backoff(&mut self, network: &impl Network) -> Duration {
        let doubled_backoff = MIN_BACKOFF * (1 << self.backoff_count.min(16));
        let limit = match self.over_budget_count {
            _ if self.is_waiting_for_budget() => {
                doubled_backoff.min(MAX_BACKOFF / 2 * (1 + self.backoff_count / 32).min(4))
            }
            0 => doubled_backoff.min(MAX_BACKOFF),
            count => MAX_BACKOFF * (1 << count),
        };
        self.backoff_count += 1;
        limit / 2 + limit / 2 * (network.get_random() % 256) as u32 / 256
    }

    /// Lengthens the backoff of a retry that the budget does not cover. A read's pass visits every
    /// replica, and a key's queue drains in seconds, so for those it `is_doubled` up to 1 s.
    pub(super) fn extend_backoff(&mut self, is_doubled: bool) {
        self.backoff_count = self.backoff_count.max(16);
        self.over_budget_count =
            (self.over_budget_count + u8::from(is_doubled)).min(MAX_OVER_BUDGET_DOUBLINGS);
    }

    pub(super) fn start_pass(&mut self) {
        self.failed_paths.clear();
        self.refusing_nodes.clear();
        (self.has_sent_try, self.skipped_node_count) = (false, 0);
    }

    /// Excludes a replica that keeps refusing such requests, without a try.
    pub(super) fn skip_node(&mut self, node: NodeId, region: RegionId) {
        self.failed_paths.extend([(node, false), (node, true)]);
        self.skipped_node_count += 1;
        if self.is_first_try() {
            let message = format!("the replica of region {region} keeps refusing such requests");
            self.record_error(Some(node), Error::Unavailable(message));
        }
    }

    /// Returns whether the budgets of tries have held back all of this pass, which then cost no packet.
    pub(super) fn is_waiting_for_budget(&self) -> bool {
        self.skipped_node_count > 0 && !self.has_sent_try
    }

    pub(super) fn exclude_path(&mut self, path: Path) {
        self.failed_paths.push((path.node, path.proxy.is_some()));
    }

    pub(super) fn exclude_node(&mut self, node: NodeId) {
        self.failed_paths.extend([(node, false), (node, true)]);
        self.refusing_nodes.push(node);
    }

    /// Allows a second try at `leader`, which may have been elected since it refused. The rest of the
    /// pass would wait for its failed predecessor.
    pub(super) fn readmit_leader(&mut self, leader: NodeId) {
        if self.refusing_nodes.iter().filter(|node| **node == leader).count() == 1 {
            self.refusing_nodes.push(leader);
            self.failed_paths.retain(|(node, _)| *node != leader);
        }
    }

    pub(super) fn record_timeout(&mut self, path: Path) {
        self.timed_out_paths.push((path.node, path.proxy.is_some()));
    }

    pub(super) fn count_timeouts(&self, path: Path) -> u32 {
        let kind = (path.node, path.proxy.is_some());
        self.timed_out_paths.iter().filter(|timed_out| **timed_out == kind).count() as u32
    }

    /// Doubles `timeout` for each earlier timeout on `path`. A timeout elsewhere doubles it once on
    /// a direct path, since then all nodes may be slow rather than one of them silent.
    pub(super) fn scale_timeout(&self, path: Path, timeout: Duration) -> Duration {
        let min_count = u32::from(path.proxy.is_none() && !self.timed_out_paths.is_empty());
        let count = self.count_timeouts(path).max(min_count).saturating_sub(self.has_reply.into());
        timeout * (1 << count.min(MAX_TIMEOUT_DOUBLINGS))
    }

    /// Chooses the next path of this pass. `candidates` are in order of preference.
    ///
    /// Healthy direct paths come first, then healthy forwarded ones. A suspected path is the last
    /// resort, for one request at a time. If `needs_first` is set, only the first candidate is
    /// expected to serve the request, so a proxy that is known to reach it precedes the others.
    pub(super) fn choose_path(
        &self,
        network: &impl Network,
        nodes: &NodeTable,
        candidates: &[NodeId],
        needs_first: bool,
        now: MonotonicTime,
    ) -> Option<Path> {
        let admit_direct = |node: NodeId, interval| {
            let is_admitted = !self.failed_paths.contains(&(node, false))
                && nodes.get_health(node).direct.admit_call(now, interval);
            is_admitted.then_some(Path { node, proxy: None })
        };
        let admit_forwarded = |node: NodeId, interval| {
            let health = nodes.get_health(node);
            if !health.direct.is_suspected() || self.failed_paths.contains(&(node, true)) {
                return None;
            }
            let proxy = nodes.choose_proxy(node, candidates, network.get_random())?;
            health.forwarded.admit_call(now, interval).then_some(Path { node, proxy: Some(proxy) })
        };
        let first = *candidates.first()?;
        let mut path = admit_direct(first, PROBE_INTERVAL);
        if path.is_none() && needs_first && nodes.get_health(first).get_proxy().is_some() {
            path = admit_forwarded(first, PROBE_INTERVAL);
        }
        // If two replicas refuse a read, the third is unlikely to confirm it, and they would be its proxies.
        let refusal_count = self.refusing_nodes.len() + usize::from(self.skipped_node_count);
        let is_region_down = self.is_refusable && !self.is_write && refusal_count >= 2;
        let last_resort_interval = if is_region_down { PROBE_INTERVAL } else { SILENCE_TIMEOUT };
        [PROBE_INTERVAL, last_resort_interval].into_iter().fold(path, |path, interval| {
            path.or_else(|| candidates.iter().find_map(|node| admit_direct(*node, interval)))
                .or_else(|| candidates.iter().find_map(|node| admit_forwarded(*node, interval)))
        })
    }
}
