//! Calls the placement service on several paths at once, for a caller with a latency bound.
//!
//! Sequential tries are too slow for that: a store can answer promptly and yet be cut from every
//! member, and its timeout grows with each try. A hedge goes to each member, and to stores only while
//! some member does not answer: they would relay it to the same members.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use futures::future::select;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use torpor_proto::placement::{NodeRole, PlacementRequest, PlacementResponse, Topology};
use torpor_proto::request::{Request, Response};
use torpor_proto::{Error, MonotonicTime, NodeId};

use super::health::SILENCE_TIMEOUT;
use super::nodes::Distance;
use super::{Retry, Router};
use crate::Network;
use crate::expect_response;

/// An unanswered read is sent to twice as many stores in each such interval.
pub(super) const HEDGE_INTERVAL: Duration = Duration::from_millis(150);
/// No feed waits for a store's topology, so a member that is only slow causes no hedge.
const TOPOLOGY_HEDGE_DELAY: Duration = Duration::from_millis(500);
/// In a large cluster, the hedges of all stores would connect most pairs of them, and each hedge is
/// relayed to a member that is already late.
const TOPOLOGY_HEDGE_DELAY_PER_NODE: Duration = Duration::from_millis(15);
const MAX_HEDGE_STORES: usize = 12;

/// Whether a slow request is also sent on other paths.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Hedging {
    Disabled,
    Enabled,
}

impl<N: Network> Router<N> {
    /// Sends `request`, which must be safe to repeat, and returns the first response.
    pub(super) async fn read_placement(
        &self,
        request: &PlacementRequest,
        hedging: Hedging,
        retry: &mut Retry,
    ) -> Result<PlacementResponse, Error> {
        if hedging == Hedging::Disabled {
            return self.call_member(request, retry).await;
        }
        // A stale answer ends the read too, so the first node varies. The store that answered last
        // can be one that reaches only a stale member. The leader itself checks a history, and a feed holds
        // its frames back meanwhile, so that request starts at the nearest member.
        let hedges = Hedges::new(self, request, HEDGE_INTERVAL, retry.deadline);
        let mut candidates = self.list_candidates(request);
        if !matches!(request, PlacementRequest::CheckHistory(_) | PlacementRequest::RaiseBound(_))
            && self.get_network().get_random().is_multiple_of(2)
        {
            candidates.splice(..0, hedges.list_stores().into_iter().take(1));
        }
        hedges.run_beside(self.call_candidates(candidates, request, retry)).await
    }

    /// Sends `request` about a named feed. A store's own tries pass at most one proxy, and a
    /// relay adds another hop. The hedges start only once a retry is due, and the leader treats both
    /// alike. A client's own tries already include a relay.
    pub async fn send_feed_request(
        &self,
        request: &PlacementRequest,
        deadline: MonotonicTime,
    ) -> Result<PlacementResponse, Error> {
        let mut retry = Retry::new(deadline);
        let primary = self.call_member(request, &mut retry);
        if !self.shared.nodes.is_in_store() {
            return primary.await;
        }
        // A store that suspects most members has already waited for their silence.
        let members = self.shared.nodes.list_nodes(NodeRole::Placement, 0);
        let suspected_count = members.iter().filter(|member| self.is_suspected(**member)).count();
        let is_cut_off = 2 * suspected_count > members.len();
        let delay = if is_cut_off { HEDGE_INTERVAL } else { SILENCE_TIMEOUT + HEDGE_INTERVAL };
        Hedges::new(self, request, delay, deadline).run_beside(primary).await
    }

    /// Returns a topology that may be stale. The hedges reach members that have replaced all known ones.
    pub async fn fetch_topology(&self, timeout: Duration) -> Result<Topology, Error> {
        let (request, deadline) = (PlacementRequest::GetTopology, self.compute_deadline(timeout));
        // The first hedges, at least, start before the deadline.
        let scaled_delay = self.scale_by_nodes(TOPOLOGY_HEDGE_DELAY_PER_NODE).min(timeout * 3 / 4);
        let delay = TOPOLOGY_HEDGE_DELAY.max(scaled_delay) + HEDGE_INTERVAL;
        let hedges = Hedges::new(self, &request, delay, deadline);
        let response = hedges.run_beside(self.call_placement(request.clone(), timeout)).await?;
        expect_response!(response, PlacementResponse::Topology)
    }
}

/// The further copies of one request. Each node has one in flight at most.
struct Hedges<'a, N> {
    router: &'a Router<N>,
    request: &'a PlacementRequest,
    /// Precedes the first copy. It doubles before each repetition at one node.
    delay: Duration,
    deadline: MonotonicTime,
    /// The members that have not refused their latest copy.
    silent_members: Mutex<BTreeSet<NodeId>>,
}

impl<'a, N: Network> Hedges<'a, N> {
    fn new(
        router: &'a Router<N>,
        request: &'a PlacementRequest,
        delay: Duration,
        deadline: MonotonicTime,
    ) -> Self {
        Self { router, request, delay, deadline, silent_members: Mutex::default() }
    }

    /// Only `primary` reports an error, except for the final refusal of a feed request: a consumer must
    /// learn that it is fenced.
    async fn run_beside(
        &self,
        primary: impl Future<Output = Result<PlacementResponse, Error>>,
    ) -> Result<PlacementResponse, Error> {
        let network = self.router.get_network();
        let hedges = Box::pin(async {
            network.sleep_until(network.now() + self.delay).await;
            let members = self.router.shared.nodes.list_nodes(NodeRole::Placement, 0);
            self.silent_members.lock().extend(&members);
            // The first store waits one interval for the members' refusals, unless a member is
            // already known to be silent.
            let has_suspected_member = members.iter().any(|it| self.router.is_suspected(*it));
            let first_index = if has_suspected_member { 1 } else { 2 };
            let stores = self.list_stores().into_iter().zip(first_index..);
            let calls = (members.into_iter().map(|member| (member, NodeRole::Placement, 0)))
                .chain(stores.map(|(store, index)| (store, NodeRole::Store, u32::ilog2(index))))
                .map(|(node, role, step)| self.call_node(node, role, HEDGE_INTERVAL * step));
            match FuturesUnordered::from_iter(calls).next().await {
                Some(result) => result,
                None => std::future::pending().await,
            }
        });
        select(pin!(primary), hedges).await.factor_first().0
    }

    async fn call_node(
        &self,
        node: NodeId,
        role: NodeRole,
        start_delay: Duration,
    ) -> Result<PlacementResponse, Error> {
        let (network, mut pause) = (self.router.get_network(), self.delay);
        let is_feed_request = matches!(self.request, PlacementRequest::Feed(_));
        network.sleep_until(network.now() + start_delay).await;
        loop {
            self.router.wait_for_link_capacity().await;
            pause = pause.saturating_mul(2);
            if role == NodeRole::Placement || !self.silent_members.lock().is_empty() {
                let request = Request::Placement(Box::new(self.request.clone()));
                match network.call(node, request, self.deadline).await {
                    Ok(Ok(Response::Placement(response))) => {
                        // A suspected store is no proxy, and this one may be the only reachable node.
                        self.router.record_contact(node);
                        return Ok(*response);
                    }
                    Ok(Err(error)) if is_feed_request && !error.is_retryable() => {
                        return Err(error);
                    }
                    Ok(_) => _ = self.silent_members.lock().remove(&node),
                    Err(_) => self
                        .silent_members
                        .lock()
                        .extend((role == NodeRole::Placement).then_some(node)),
                }
            }
            network.sleep_until(network.now() + pause).await;
        }
    }

    /// Lists a few other stores, from a random one on, preferring those that are not suspected.
    fn list_stores(&self) -> Vec<NodeId> {
        let nodes = &self.router.shared.nodes;
        let mut stores = nodes.list_nodes(NodeRole::Store, self.router.get_network().get_random());
        stores.retain(|store| nodes.get_distance(*store) != Distance::SameProcess);
        // The health of a node changes concurrently, so each key is computed once.
        stores.sort_by_cached_key(|store| nodes.get_health(*store).direct.is_suspected());
        stores.truncate(MAX_HEDGE_STORES);
        stores
    }
}
