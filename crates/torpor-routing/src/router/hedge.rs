//! Calls the placement service on several paths at once, for a caller with a latency bound.
//!
//! Sequential tries are too slow for that: a store can answer promptly and yet be cut from every
//! member, and its timeout grows with each try.

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, pending, select};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, future};
use torpor_proto::placement::{NodeRole, PlacementRequest, PlacementResponse, Topology};
use torpor_proto::request::{Request, Response};
use torpor_proto::{Error, MonotonicTime, NodeId};

use super::health::SILENCE_TIMEOUT;
use super::nodes::Distance;
use super::{Retry, Router};
use crate::Network;
use crate::expect_response;

/// An unanswered read is sent to twice as many nodes in each such interval.
const HEDGE_INTERVAL: Duration = Duration::from_millis(150);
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
        let mut candidates = self.list_candidates(request);
        if !matches!(request, PlacementRequest::CheckHistory(_) | PlacementRequest::RaiseBound(_))
            && self.get_network().get_random().is_multiple_of(2)
        {
            candidates.splice(..0, self.list_relay_stores().into_iter().take(1));
        }
        let deadline = retry.deadline;
        let primary = pin!(self.call_candidates(&candidates, request, retry));
        select(primary, Box::pin(self.send_hedges(request, deadline))).await.factor_first().0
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
        let primary = pin!(self.call_member(request, &mut retry));
        if !self.shared.nodes.is_in_store() {
            return primary.await;
        }
        let hedges = Box::pin(async {
            self.get_network().sleep_until(self.compute_deadline(SILENCE_TIMEOUT)).await;
            self.send_hedges(request, deadline).await
        });
        select(primary, hedges).await.factor_first().0
    }

    /// Returns a topology that may be stale. The hedges reach members that have replaced all known ones.
    pub async fn fetch_topology(&self, timeout: Duration) -> Result<Topology, Error> {
        let (request, deadline) = (PlacementRequest::GetTopology, self.compute_deadline(timeout));
        let primary = pin!(self.call_placement(request.clone(), timeout));
        let sleep = |delay| self.get_network().sleep_until(self.compute_deadline(delay));
        // The first hedges, at least, start before the deadline.
        let scaled_delay = self.scale_by_nodes(TOPOLOGY_HEDGE_DELAY_PER_NODE).min(timeout * 3 / 4);
        let hedges = Box::pin(async {
            loop {
                sleep(TOPOLOGY_HEDGE_DELAY.max(scaled_delay)).await;
                let hedges = pin!(self.send_hedges(&request, deadline));
                if let Either::Left((result, _)) =
                    select(hedges, pin!(sleep(5 * HEDGE_INTERVAL))).await
                {
                    return result;
                }
            }
        });
        let response = select(primary, hedges).await.factor_first().0?;
        expect_response!(response, PlacementResponse::Topology)
    }

    /// Stays pending if no hedge succeeds, so that the primary request reports the error. Only the final
    /// refusal of a feed request is returned, since a consumer must learn that it is fenced.
    async fn send_hedges(
        &self,
        request: &PlacementRequest,
        deadline: MonotonicTime,
    ) -> Result<PlacementResponse, Error> {
        let network = self.get_network();
        network.sleep_until(network.now() + HEDGE_INTERVAL).await;
        let start_time = network.now();
        let is_feed_request = matches!(request, PlacementRequest::Feed(_));
        let hedges = self.list_hedge_nodes().into_iter().zip(0..).map(|(node, index)| async move {
            network.sleep_until(start_time + HEDGE_INTERVAL * u32::ilog2(index + 1)).await;
            self.wait_for_link_capacity().await;
            match network.call(node, Request::Placement(Box::new(request.clone())), deadline).await
            {
                Ok(Ok(Response::Placement(response))) => {
                    // A suspected store is no proxy, and this one may be the only reachable node.
                    self.record_contact(node);
                    Some(Ok(*response))
                }
                Ok(Err(error)) if is_feed_request && !error.is_retryable() => Some(Err(error)),
                Ok(_) | Err(_) => None,
            }
        });
        match FuturesUnordered::from_iter(hedges).filter_map(future::ready).next().await {
            Some(result) => result,
            None => pending().await,
        }
    }

    /// Lists the members and a few stores that relay, alternately, with the suspected ones last.
    /// A relaying store does not hedge, so no request travels in a cycle.
    fn list_hedge_nodes(&self) -> Vec<NodeId> {
        let (nodes, random) = (&self.shared.nodes, self.get_network().get_random());
        let is_suspected = |node: NodeId| nodes.get_health(node).direct.is_suspected();
        let stores = self.list_relay_stores();
        let members = nodes.list_nodes(NodeRole::Placement, random);
        let mut ranked =
            Vec::from_iter(members.into_iter().enumerate().chain(stores.into_iter().enumerate()));
        ranked.sort_by_cached_key(|(rank, node)| (is_suspected(*node), *rank));
        ranked.into_iter().map(|(_, node)| node).collect()
    }

    /// Lists a few other stores, from a random one on, preferring those that are not suspected.
    fn list_relay_stores(&self) -> Vec<NodeId> {
        let nodes = &self.shared.nodes;
        let mut stores = nodes.list_nodes(NodeRole::Store, self.get_network().get_random());
        stores.retain(|store| nodes.get_distance(*store) != Distance::SameProcess);
        // The health of a node changes concurrently, so each key is computed once.
        stores.sort_by_cached_key(|store| nodes.get_health(*store).direct.is_suspected());
        stores.truncate(MAX_HEDGE_STORES);
        stores
    }
}
