//! The retry policy of one operation, and what its tries have shown.

use std::mem;
use std::time::Duration;

use smallvec::SmallVec;
use torpor_proto::{Error, MonotonicTime, NodeId};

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

/// Says which failures an operation returns to its caller before its deadline. By default, none.
#[derive(Clone, Copy, Default)]
pub struct RetryPolicy {
    /// From then on, a pass in which no replica serves the request returns `Unavailable` to the caller,
    /// which releases what other requests need before it waits for the region.
    stall_deadline: Option<MonotonicTime>,
    /// Returns `Overloaded` and `Busy` to the caller, which releases its keys before it waits.
    pub(super) holds_keys: bool,
    /// Returns `Busy` to the caller, which resends the reservation without a backoff.
    pub(super) is_reservation: bool,
    /// The call is an application's. It returns `Overloaded` once its wait for credit leaves too little time.
    pub(super) is_refusable: bool,
}

impl RetryPolicy {
    /// For an application's read or commit.
    pub(super) const REFUSABLE: Self =
        Self { stall_deadline: None, holds_keys: false, is_reservation: false, is_refusable: true };

    pub(super) fn for_reservation(holds_keys: bool) -> Self {
        Self { holds_keys, is_reservation: true, ..Self::REFUSABLE }
    }

    /// For an application's commit. One with a permit releases it at once if the region has no leader.
    pub(super) fn for_commit(has_permit: bool) -> Self {
        Self { stall_deadline: has_permit.then(MonotonicTime::default), ..Self::REFUSABLE }
    }

    /// For a caller that holds locks in other regions, and releases them before it waits for this one.
    pub fn for_lock_holder(stall_deadline: MonotonicTime) -> Self {
        Self { holds_keys: true, ..Self::for_permit_holder(stall_deadline) }
    }

    /// For a caller that releases its permit if the region has no leader at `stall_deadline`.
    pub fn for_permit_holder(stall_deadline: MonotonicTime) -> Self {
        Self { stall_deadline: Some(stall_deadline), ..Self::default() }
    }
}

/// An operation proceeds in passes. A pass tries each path at most once, and ends with a backoff.
pub struct Retry {
    policy: RetryPolicy,
    /// Only the progress of a bulk command moves it.
    pub(crate) deadline: MonotonicTime,
    state: RetryState,
}

#[derive(Default)]
struct RetryState {
    /// Whether a try has ended in a way that does not rule out an effect.
    may_have_effect: bool,
    /// The request goes to a leader or a coordinator.
    is_write: bool,
    /// The caller has been told that the policy's `stall_deadline` has passed.
    has_reported_stall: bool,
    /// A read at a chosen store has looked its route up a second time.
    is_route_reloaded: bool,
    /// A try has ended because a follower named another leader.
    has_abandoned_try: bool,
    /// A try has ended in `Overloaded`.
    has_overload: bool,
    /// When the operation first met a throttle.
    throttle_time: Option<MonotonicTime>,
    /// The store may hold the next try only until then.
    store_deadline: Option<MonotonicTime>,
    /// When a store first answered that the route is stale.
    stale_route_time: Option<MonotonicTime>,
    /// The first node at which a try timed out during a slow transfer.
    interrupted_node: Option<NodeId>,
    /// The tries of a bulk command whose slow transfers have postponed the deadline.
    extended_try_count: u8,
    backoff_count: u32,
    over_budget_count: u8,
    /// The nodes that have refused the request in this pass.
    refusing_nodes: SmallVec<[NodeId; 4]>,
    failed_paths: SmallVec<[PathKind; 2]>,
    /// One element for each timeout, in all passes.
    timed_out_paths: SmallVec<[PathKind; 2]>,
    last_failure: Option<Box<(Option<NodeId>, Error)>>,
}

impl Retry {
    pub fn new(deadline: MonotonicTime) -> Self {
        Self::with_policy(RetryPolicy::default(), deadline)
    }

    pub fn with_policy(policy: RetryPolicy, deadline: MonotonicTime) -> Self {
        Self { policy, deadline, state: RetryState::default() }
    }

    /// Is [`Self::new`] for an application's read.
    pub(super) fn new_refusable(deadline: MonotonicTime) -> Self {
        Self::with_policy(RetryPolicy::REFUSABLE, deadline)
    }

    pub(super) fn get_policy(&self) -> &RetryPolicy {
        &self.policy
    }

    pub fn get_deadline(&self) -> MonotonicTime {
        self.deadline
    }

    /// Returns whether a try has ended in a way that does not rule out an effect.
    pub fn may_have_effect(&self) -> bool {
        self.state.may_have_effect
    }

    /// Records a try whose effect is unknown.
    pub fn record_unanswered_try(&mut self) {
        self.state.may_have_effect = true;
    }

    pub(super) fn is_first_try(&self) -> bool {
        self.state.last_failure.is_none()
    }

    /// A read has no effect, whatever became of its earlier tries.
    pub(super) fn start_try(&mut self, is_write: bool) {
        self.state.is_write = is_write;
        self.state.may_have_effect &= is_write;
    }

    pub(super) fn is_write(&self) -> bool {
        self.state.is_write
    }

    /// Returns true once, when the policy's `stall_deadline` has passed.
    pub(super) fn claim_stall(&mut self, now: MonotonicTime) -> bool {
        self.policy.stall_deadline.is_some_and(|deadline| deadline <= now)
            && !mem::replace(&mut self.state.has_reported_stall, true)
    }

    /// Returns true once.
    pub(super) fn claim_route_reload(&mut self) -> bool {
        !mem::replace(&mut self.state.is_route_reloaded, true)
    }

    /// Returns the time of the first stale route, unless this is the first.
    pub(super) fn record_stale_route(&mut self, now: MonotonicTime) -> Option<MonotonicTime> {
        let first_time = self.state.stale_route_time;
        self.state.stale_route_time.get_or_insert(now);
        first_time
    }

    pub(super) fn has_abandoned_try(&self) -> bool {
        self.state.has_abandoned_try
    }

    pub(super) fn record_abandoned_try(&mut self, path: Path) {
        (self.state.may_have_effect, self.state.has_abandoned_try) = (true, true);
        self.exclude_path(path);
    }

    /// Returns the time of the first call, so that the waits before all tries add up.
    pub(super) fn record_throttle(&mut self, now: MonotonicTime) -> MonotonicTime {
        *self.state.throttle_time.get_or_insert(now)
    }

    pub(super) fn limit_next_try(&mut self, store_deadline: MonotonicTime) {
        self.state.store_deadline = Some(store_deadline);
    }

    /// Returns the timeout that the next try states to its store.
    pub(super) fn take_store_timeout(&mut self, now: MonotonicTime) -> Duration {
        self.state.store_deadline.take().unwrap_or(self.deadline) - now
    }

    pub(super) fn has_overload(&self) -> bool {
        self.state.has_overload
    }

    /// The backoff is at least that after `refusal_count` tries, which other operations may have made.
    pub(super) fn record_overload(&mut self, refusal_count: u32) {
        self.state.backoff_count = self.state.backoff_count.max(refusal_count.min(u16::MAX.into()));
        self.state.has_overload = true;
    }

    pub(super) fn has_interrupted_transfer(&self) -> bool {
        self.state.interrupted_node.is_some()
    }

    /// Returns whether the first such timeout was at another node.
    pub(super) fn record_interrupted_transfer(&mut self, node: NodeId) -> bool {
        *self.state.interrupted_node.get_or_insert(node) != node
    }

    pub(super) fn count_extended_tries(&self) -> u8 {
        self.state.extended_try_count
    }

    pub(super) fn record_extended_try(&mut self) {
        self.state.extended_try_count += 1;
    }

    pub fn record_error(&mut self, node: Option<NodeId>, error: Error) {
        self.state.last_failure = Some(Box::new((node, error)));
    }

    /// Returns the error of an operation whose deadline has passed.
    pub fn build_timeout_error(&self) -> Error {
        let Some((node, error)) = self.state.last_failure.as_deref() else {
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

    /// Returns a random delay whose mean doubles with each call.
    pub(super) fn draw_backoff(&mut self, network: &impl Network) -> Duration {
        let limit = match self.state.over_budget_count {
            0 => (MIN_BACKOFF * (1 << self.state.backoff_count.min(16))).min(MAX_BACKOFF),
            count => MAX_BACKOFF * (1 << count),
        };
        self.state.backoff_count += 1;
        limit / 2 + limit / 2 * (network.get_random() % 256) as u32 / 256
    }

    /// Lengthens the backoff of a retry that the budget does not cover. A read's pass visits every
    /// replica, so the reads that have collected during an outage would otherwise prolong it.
    pub(super) fn extend_backoff(&mut self, is_read: bool) {
        self.state.backoff_count = u16::MAX.into();
        self.state.over_budget_count =
            (self.state.over_budget_count + u8::from(is_read)).min(MAX_OVER_BUDGET_DOUBLINGS);
    }

    pub(super) fn start_pass(&mut self) {
        self.state.failed_paths.clear();
        self.state.refusing_nodes.clear();
    }

    pub(super) fn exclude_path(&mut self, path: Path) {
        self.state.failed_paths.push((path.node, path.proxy.is_some()));
    }

    pub(super) fn exclude_node(&mut self, node: NodeId) {
        self.state.failed_paths.extend([(node, false), (node, true)]);
        self.state.refusing_nodes.push(node);
    }

    /// Allows a second try at `leader`, which may have been elected since it refused. The rest of the
    /// pass would wait for its failed predecessor.
    pub(super) fn readmit_leader(&mut self, leader: NodeId) {
        if self.state.refusing_nodes.iter().filter(|node| **node == leader).count() == 1 {
            self.state.refusing_nodes.push(leader);
            self.state.failed_paths.retain(|(node, _)| *node != leader);
        }
    }

    pub(super) fn record_timeout(&mut self, path: Path) {
        self.state.timed_out_paths.push((path.node, path.proxy.is_some()));
    }

    pub(super) fn count_timeouts(&self, path: Path) -> u32 {
        let kind = (path.node, path.proxy.is_some());
        self.state.timed_out_paths.iter().filter(|timed_out| **timed_out == kind).count() as u32
    }

    /// Doubles `timeout` for each earlier timeout on `path`. A timeout elsewhere doubles it once on
    /// a direct path, since then all nodes may be slow rather than one of them silent.
    pub(super) fn scale_timeout(&self, path: Path, timeout: Duration) -> Duration {
        let min_count = u32::from(path.proxy.is_none() && !self.state.timed_out_paths.is_empty());
        let count = self.count_timeouts(path).max(min_count);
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
            let is_admitted = !self.state.failed_paths.contains(&(node, false))
                && nodes.get_health(node).direct.admit_call(now, interval);
            is_admitted.then_some(Path { node, proxy: None })
        };
        let admit_forwarded = |node: NodeId, interval| {
            let health = nodes.get_health(node);
            if !health.direct.is_suspected() || self.state.failed_paths.contains(&(node, true)) {
                return None;
            }
            // A forwarded request needs no credit of `node`, and overtakes its direct ones.
            if network.get_credit_state(node).is_busy {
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
        // An overloaded replica shows that the region serves. A probe would cost it another request, as a proxy.
        let is_overloaded = !self.state.is_write
            && self.state.has_overload
            && !self.state.refusing_nodes.is_empty();
        let intervals: &[_] =
            if is_overloaded { &[Duration::MAX] } else { &[PROBE_INTERVAL, SILENCE_TIMEOUT] };
        intervals.iter().copied().fold(path, |path, interval| {
            path.or_else(|| candidates.iter().find_map(|node| admit_direct(*node, interval)))
                .or_else(|| candidates.iter().find_map(|node| admit_forwarded(*node, interval)))
        })
    }
}
