//! Requests about the cluster: topology, status, timestamps and the state of one region.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{join, join_all};
use torpor_proto::disaster::Gap;
use torpor_proto::feed::Shard;
use torpor_proto::inspection::Inspection;
use torpor_proto::limits::check_range;
use torpor_proto::operator::{OperatorRequest, OperatorResponse};
use torpor_proto::placement::{
    ClusterStatus, NodeRole, PlacementRequest, PlacementResponse, Topology,
};
use torpor_proto::read::{Consistency, ReadTarget};
use torpor_proto::region::{RegionDescriptor, ReplicaStatus};
use torpor_proto::request::{RegionOperation, RegionRequest, Request, Response};
use torpor_proto::timeline::{HistoryPosition, TimelineStatus};
use torpor_proto::{Error, Key, KeyRange, MonotonicTime, NodeId, RegionId, Timestamp};

use super::health::SILENCE_TIMEOUT;
use super::hedge::HEDGE_INTERVAL;
use super::{Hedging, Path, Retry, Router};
use crate::Network;
use crate::expect_response;
use crate::request_ts::choose_request_ts;

/// While nodes are unreachable, a router asks this often whether their addresses have changed.
const ADDRESS_REFRESH_INTERVAL: Duration = Duration::from_millis(500);
/// See [`Router::get_fallback_interval`].
const FALLBACK_INTERVAL_PER_NODE: Duration = Duration::from_millis(50);
const MAX_FALLBACK_INTERVAL: Duration = Duration::from_secs(5);
/// How often a feed asks whether nodes have joined.
pub const DISCOVERY_INTERVAL: Duration = Duration::from_millis(200);
/// How long a region's report waits for a replica that is down, or for a majority.
const REGION_INFO_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a report waits for the placement service, and then for a store.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(1500);
const IDENTIFICATION_TIMEOUT: Duration = Duration::from_millis(750);
/// The most nodes that one request tries when any store or any member can serve it.
const MAX_CANDIDATES: usize = 5;

/// The state of one region.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RegionInfo {
    pub descriptor: RegionDescriptor,
    /// Each replica's own, unconfirmed state, or the reason why it is missing.
    pub replicas: Vec<(NodeId, Result<ReplicaStatus, Error>)>,
    /// The leader known to the replicas with the highest term.
    pub leader: Option<NodeId>,
    /// A fresh timestamp that passed the region's barrier, if a majority confirmed one.
    pub confirmed_ts: Option<Timestamp>,
}

impl<N: Network> Router<N> {
    /// Returns a timestamp that is issued after this call began.
    pub async fn get_timestamp(&self, timeout: Duration) -> Result<Timestamp, Error> {
        let mut retry = Retry::new(self.compute_deadline(timeout));
        let mut stores = self.list_nearest(NodeRole::Store);
        // A joining member's topology has no store, so no failed try would reload it.
        while stores.is_empty() {
            Box::pin(self.refresh_addresses(retry.deadline)).await;
            self.back_off(&mut retry).await?;
            stores = self.list_nearest(NodeRole::Store);
        }
        self.demote_slow_nodes(&mut stores);
        let response = self.call_any_node(&stores, &mut retry, || Request::GetTimestamp).await?;
        expect_response!(response, Response::Timestamp)
    }

    /// Unlike [`Self::get_timestamp`], it needs no running store.
    pub async fn fetch_member_timestamp(&self, retry: &mut Retry) -> Result<Timestamp, Error> {
        loop {
            // The failed tries reload the topology, which can show that members were replaced.
            let mut candidates = self.list_candidates(&PlacementRequest::GetStatus);
            self.demote_slow_nodes(&mut candidates);
            if let Some(response) =
                self.run_pass(&candidates, retry, &|| Request::GetTimestamp).await?
            {
                return expect_response!(response, Response::Timestamp);
            }
        }
    }

    /// Returns the timestamp that identifies a request, and orders it among the others of its feed.
    /// A caller that retries at several routers passes the same `request_ts` to each.
    pub async fn resolve_request_ts(
        &self,
        request_ts: Option<Timestamp>,
        timeout: Duration,
    ) -> Result<Timestamp, Error> {
        choose_request_ts(request_ts, self.get_timestamp(timeout).await?)
    }

    /// Returns the parts in `ranges` of every gap that was recorded before this call began.
    pub async fn list_gaps(
        &self,
        ranges: &[KeyRange],
        timeout: Duration,
    ) -> Result<Vec<Gap>, Error> {
        let request = PlacementRequest::Operate(OperatorRequest::ListGaps(ranges.to_vec()));
        let response = self.call_placement(request, timeout).await?;
        let response = expect_response!(response, PlacementResponse::Operator)?;
        expect_response!(response, OperatorResponse::Gaps)
    }

    /// Returns `None` if `store` does not answer by `deadline`.
    pub async fn inspect_store(
        &self,
        store: NodeId,
        inspection: Inspection,
        deadline: MonotonicTime,
    ) -> Option<Response> {
        self.get_network().call(store, Request::Inspect(inspection), deadline).await.ok()?.ok()
    }

    /// Sends `request` to the nearest placement member that answers.
    pub async fn call_placement(
        &self,
        request: PlacementRequest,
        timeout: Duration,
    ) -> Result<PlacementResponse, Error> {
        self.call_member(&request, &mut Retry::new(self.compute_deadline(timeout))).await
    }

    pub async fn get_status(&self, timeout: Duration) -> Result<ClusterStatus, Error> {
        let response = self.call_placement(PlacementRequest::GetStatus, timeout).await?;
        expect_response!(response, PlacementResponse::Status)
    }

    /// Refuses a `position` in the future, or in a history that a rollback has provably abandoned.
    pub async fn check_history(
        &self,
        position: HistoryPosition,
        timeout: Duration,
    ) -> Result<TimelineStatus, Error> {
        self.fetch_timeline_status(PlacementRequest::CheckHistory(position), timeout).await
    }

    /// Returns a status with a `bound_ts`, which takes one commit of the placement service.
    pub async fn raise_bound(
        &self,
        held_ts: Option<Timestamp>,
        timeout: Duration,
    ) -> Result<TimelineStatus, Error> {
        self.fetch_timeline_status(
            PlacementRequest::RaiseBound(held_ts.unwrap_or(Timestamp::MAX)),
            timeout,
        )
        .await
    }

    /// A feed waits for this call after an outage, so it is hedged.
    async fn fetch_timeline_status(
        &self,
        request: PlacementRequest,
        timeout: Duration,
    ) -> Result<TimelineStatus, Error> {
        let mut retry = Retry::new(self.compute_deadline(timeout));
        let response = self.read_placement(&request, Hedging::Enabled, &mut retry).await?;
        expect_response!(response, PlacementResponse::Timeline)
    }

    /// Returns a position from which [`Self::extend_history`] proves the reads that follow.
    pub async fn get_current_position(&self, timeout: Duration) -> Result<HistoryPosition, Error> {
        Ok(self.check_history(HistoryPosition::default(), timeout).await?.get_position())
    }

    /// Gives `position` a bound that proves every read since its timeline was confirmed. Fails if every
    /// node has restarted since, because a rollback would have mixed two histories in those reads.
    pub async fn extend_history(
        &self,
        position: HistoryPosition,
        timeout: Duration,
    ) -> Result<HistoryPosition, Error> {
        let TimelineStatus { timeline, restart_id, bound_ts, .. } =
            self.raise_bound(None, timeout).await?;
        if timeline != position.timeline {
            self.check_history(position, timeout).await?;
        }
        if restart_id > position.timeline {
            let message = "every node has restarted while the snapshot was read; read it again";
            return Err(Error::Unavailable(message.into()));
        }
        Ok(HistoryPosition { timeline, bound_ts, ..position })
    }

    pub fn is_in_store(&self) -> bool {
        self.shared.nodes.is_in_store()
    }

    pub async fn refresh_topology(&self, timeout: Duration) -> Result<Arc<Topology>, Error> {
        self.merge_topology(&self.fetch_topology(timeout).await?);
        Ok(self.get_topology())
    }

    /// Reports on the region that holds `key`, also while its replicas or the placement service are
    /// down.
    pub async fn get_region_info(&self, key: Key, timeout: Duration) -> Result<RegionInfo, Error> {
        let deadline = self.compute_deadline(timeout);
        let range = KeyRange::new(key, "");
        check_range(&range)?;
        let request = PlacementRequest::GetRoutes { range: range.clone(), limit: 1 };
        let step_timeout = get_step_timeout(timeout);
        let descriptor = match self.call_placement(request, step_timeout).await {
            Err(error @ Error::Unavailable(_)) => {
                let deadline = self.compute_deadline(step_timeout);
                let keys = std::slice::from_ref(&range.start);
                Some(self.locate_keys_at_stores(keys, deadline).await.remove(0).ok_or(error)?)
            }
            result => expect_response!(result?, PlacementResponse::Regions)?.pop(),
        };
        let Some(descriptor) = descriptor else {
            return Err(Error::Unavailable("the cluster has no regions; run `torpor init`".into()));
        };
        if descriptor.list_peers().any(|peer| !self.shared.nodes.contains_node(peer.store)) {
            // If this fails, the unknown store is reported as unreachable.
            let _ = self.refresh_topology(step_timeout).await;
        }
        let deadline = deadline.min(self.compute_deadline(REGION_INFO_TIMEOUT));
        let region = descriptor.id;
        let statuses = descriptor.list_peers().map(|peer| async move {
            (peer.store, self.get_replica_status(region, peer.store, deadline).await)
        });
        let barrier = self.run_barrier(range.start, deadline);
        let (replicas, confirmed_ts) = join(join_all(statuses), barrier).await;
        let answers = replicas.iter().filter_map(|(_, status)| status.as_ref().ok());
        let leader = answers.map(|status| (status.term, status.leader)).max().and_then(|max| max.1);
        Ok(RegionInfo { descriptor, replicas, leader, confirmed_ts })
    }

    /// Returns the local state of the replica of `region` at `store`, and does not wake it.
    pub async fn inspect_replica(
        &self,
        region: RegionId,
        store: NodeId,
        timeout: Duration,
    ) -> Result<ReplicaStatus, Error> {
        self.get_replica_status(region, store, self.compute_deadline(timeout)).await
    }

    pub async fn call_member(
        &self,
        request: &PlacementRequest,
        retry: &mut Retry,
    ) -> Result<PlacementResponse, Error> {
        let mut candidates = self.list_candidates(request);
        self.demote_slow_nodes(&mut candidates);
        self.call_candidates(candidates, request, retry).await
    }

    /// Sends `request` to the first of `candidates` that serves it. A store among them relays it.
    pub(super) async fn call_candidates(
        &self,
        mut candidates: Vec<NodeId>,
        request: &PlacementRequest,
        retry: &mut Retry,
    ) -> Result<PlacementResponse, Error> {
        let build_request = || Request::Placement(Box::new(request.clone()));
        let (network, start_time) = (self.get_network(), self.get_network().now());
        loop {
            // Every caller meets the same refusals, so their passes slow down during an outage.
            let next_pass_time =
                network.now() + ((network.now() - start_time) / 2).min(2 * HEDGE_INTERVAL);
            if let Some(response) = self.run_pass(&candidates, retry, &build_request).await? {
                return expect_response!(response, Response::Placement).map(|response| *response);
            }
            network.sleep_until(next_pass_time.min(retry.deadline)).await;
            // The failed tries reload the topology, which can show that members were replaced.
            let topology = self.get_topology();
            // A relay that has failed would delay every pass by its timeout.
            let is_failed_relay = |node: NodeId| {
                self.is_suspected(node)
                    && topology.find_node(node).is_some_and(|it| it.role == NodeRole::Store)
            };
            if candidates.iter().any(|node| topology.is_removed(*node) || is_failed_relay(*node)) {
                candidates = self.list_candidates(request);
            }
        }
    }

    pub(super) fn list_candidates(&self, request: &PlacementRequest) -> Vec<NodeId> {
        // A member that is cut from its leader serves the same stale routes at every try, and it
        // can be the only one that this client reaches. So route requests start at a random node.
        let needs_variety = match request {
            PlacementRequest::GetRoutes { .. }
            | PlacementRequest::GetRoutesAround(_)
            | PlacementRequest::GetRoutesOfRanges { .. } => true,
            // A store learns of new members from the topology.
            PlacementRequest::GetTopology => self.shared.nodes.is_in_store(),
            _ => false,
        };
        let random = needs_variety.then(|| self.get_network().get_random());
        let mut candidates = match random {
            Some(random) => {
                self.shared.nodes.list_nodes(NodeRole::Placement, random).into_iter().collect()
            }
            None => self.list_nearest(NodeRole::Placement),
        };
        // A client that is cut from one member can be cut from all, and a store relays the request.
        // A relay asks only members, so no request travels in a cycle.
        if !self.shared.nodes.is_in_store()
            && let Some(store) = self.shared.nodes.find_answering_store()
        {
            let is_store_first = random.is_some_and(|random| random >> 63 == 0);
            candidates.insert(candidates.len().min(usize::from(!is_store_first)), store);
        }
        candidates
    }

    /// Makes one try to reload the topology, unless another request has done so recently.
    pub(crate) async fn refresh_addresses(&self, deadline: MonotonicTime) {
        let interval = match self.shared.nodes.is_in_store() {
            true => ADDRESS_REFRESH_INTERVAL,
            false => ADDRESS_REFRESH_INTERVAL.max(self.get_fallback_interval()),
        };
        self.reload_topology(interval, deadline).await;
    }

    /// Is [`Self::refresh_addresses`] for a feed, whose lag can depend on a moved store.
    pub(crate) async fn refresh_feed_addresses(&self, deadline: MonotonicTime) {
        self.reload_topology(ADDRESS_REFRESH_INTERVAL, deadline).await;
    }

    async fn reload_topology(&self, interval: Duration, deadline: MonotonicTime) {
        // A stale member refuses this request. Its topology would bring old addresses back.
        let request = PlacementRequest::GetTopologyAbove(NodeId(0));
        if self.claim_refresh(&self.shared.address_refresh_time, interval)
            && let Some(PlacementResponse::Topology(topology)) =
                self.try_placement(request, deadline).await
        {
            if self.shared.nodes.adopt_rollback(&topology) {
                // The routes of the abandoned history have higher epochs than those that replace them.
                *self.shared.routes.write() = Default::default();
            }
            self.merge_topology(&topology);
        }
    }

    /// Makes one try to learn of nodes that have joined, unless another request has just done so. Such
    /// a node can later be the only one that a feed reaches.
    pub(crate) async fn discover_nodes(&self, deadline: MonotonicTime) {
        let last_node = self.get_topology().nodes.last().map(|node| node.id).unwrap_or_default();
        if self.claim_refresh(&self.shared.discovery_time, DISCOVERY_INTERVAL / 2)
            && let Some(PlacementResponse::Topology(topology)) =
                self.try_placement(PlacementRequest::GetTopologyAbove(last_node), deadline).await
        {
            self.merge_topology(&topology);
        }
    }

    /// Asks `peer`, which has contacted this store, for the topology, unless a known member lists it
    /// soon. It may be a new member, and the only one that this store reaches.
    pub async fn identify_peer(&self, peer: NodeId) {
        let (network, nodes) = (self.get_network(), &self.shared.nodes);
        network.sleep_until(self.compute_deadline(SILENCE_TIMEOUT)).await;
        // A store enters a later generation only by its registration.
        if nodes.contains_node(peer)
            || peer.get_generation() != self.get_topology().get_generation()
        {
            return;
        }
        // A member without a leader refuses this request, as one of an abandoned history does.
        let request = Request::Placement(PlacementRequest::GetTopologyAbove(NodeId(0)).into());
        if let Ok(Ok(Response::Placement(response))) =
            network.call(peer, request, self.compute_deadline(IDENTIFICATION_TIMEOUT)).await
            && let PlacementResponse::Topology(topology) = *response
        {
            self.merge_topology(&topology);
        }
    }

    /// Returns how often a client may ask a member or every store because of a failure. All clients meet
    /// the same failures, and a larger cluster has more of them.
    pub(super) fn get_fallback_interval(&self) -> Duration {
        self.scale_by_nodes(FALLBACK_INTERVAL_PER_NODE).min(MAX_FALLBACK_INTERVAL)
    }

    pub(super) fn scale_by_nodes(&self, interval_per_node: Duration) -> Duration {
        interval_per_node * self.get_topology().nodes.len() as u32
    }

    /// Returns true at most once in each `interval`.
    pub(super) fn claim_refresh(&self, last_time: &AtomicU64, interval: Duration) -> bool {
        let now = self.get_network().now();
        let claim = |time| (now - MonotonicTime(time) >= interval).then_some(now.0);
        last_time.fetch_update(Relaxed, Relaxed, claim).is_ok()
    }

    /// Makes one short try, for a caller that can continue without the answer. If the member refuses,
    /// or every known member is suspected, a store forwards the request: the members may all have been
    /// replaced, and the only reachable one may be cut from the others.
    pub(super) async fn try_placement(
        &self,
        request: PlacementRequest,
        deadline: MonotonicTime,
    ) -> Option<PlacementResponse> {
        let (network, nodes) = (self.get_network(), &self.shared.nodes);
        let members = nodes.list_nodes(NodeRole::Placement, network.get_random());
        let is_healthy = |node: &NodeId| !nodes.get_health(*node).direct.is_suspected();
        let mut node = (members.iter().copied().find(is_healthy))
            .or_else(|| {
                // Nothing else may end an old suspicion of a store, so random stores get some of the tries.
                let (proxy, random) = (self.choose_proxy(*members.first()?), network.get_random());
                let quarter_count = match (proxy, nodes.find_answering_store()) {
                    // No request goes to that proxy itself, so it is not suspected even if it is dead.
                    (Some(_), None) => 4,
                    (Some(_), Some(_)) => 1,
                    (None, _) => 2,
                };
                let store = nodes.list_nodes(NodeRole::Store, random).first().copied();
                store.filter(|_| random >> 62 < quarter_count && !nodes.is_in_store()).or(proxy)
            })
            .or(members.first().copied())?;
        loop {
            let (request, send_time) = (Request::Placement(request.clone().into()), network.now());
            let (path, health) = (Path { node, proxy: None }, nodes.get_health(node));
            match network.call(node, request, deadline.min(send_time + SILENCE_TIMEOUT)).await {
                Ok(Ok(Response::Placement(response))) => {
                    health.record_reply(path, send_time, network.now());
                    return Some(*response);
                }
                _ if !members.contains(&node) => return None,
                Ok(_) => node = self.choose_proxy(node)?,
                Err(_) => {
                    health.record_failure(path, send_time, network.now());
                    return None;
                }
            }
        }
    }

    /// Returns whether `store` answers on the direct path. Any reply counts, so the request names a
    /// region that does not exist. The result is recorded, so that a silent store is not chosen as
    /// a proxy or a relay.
    pub(crate) async fn probe_store(&self, store: NodeId, deadline: MonotonicTime) -> bool {
        let operation = RegionOperation::GetReplicaStatus;
        let request = Request::Region(RegionRequest::new(RegionId(0), operation));
        let (network, health) = (self.get_network(), self.shared.nodes.get_health(store));
        let send_time = network.now();
        let is_answered = network.call(store, request, deadline).await.is_ok();
        if is_answered {
            health.record_contact(network.now());
        } else {
            health.record_failure(Path { node: store, proxy: None }, send_time, network.now());
        }
        is_answered
    }

    /// Learns the nodes of `update`, which may be stale.
    pub fn merge_topology(&self, update: &Topology) {
        let network = self.get_network();
        self.shared.nodes.merge_topology(update, |topology| network.learn_topology(topology));
    }

    /// Returns a few nodes with `role`, the nearest first, preferring those not suspected.
    pub(super) fn list_nearest(&self, role: NodeRole) -> Vec<NodeId> {
        let nodes = &self.shared.nodes;
        let mut candidates = nodes.list_nodes(role, self.get_network().get_random());
        if candidates.len() > MAX_CANDIDATES {
            candidates.sort_by_cached_key(|node| {
                (nodes.get_health(*node).direct.is_suspected(), nodes.get_distance(*node))
            });
            // The last two are the farthest healthy nodes, in case the nearest zone is down.
            let healthy_count =
                candidates.partition_point(|node| !nodes.get_health(*node).direct.is_suspected());
            candidates.drain(MAX_CANDIDATES - 2..healthy_count.max(MAX_CANDIDATES) - 2);
            candidates.truncate(MAX_CANDIDATES);
        }
        candidates.sort_by_key(|node| nodes.get_distance(*node));
        candidates
    }

    pub async fn get_replica_status(
        &self,
        region: RegionId,
        store: NodeId,
        deadline: MonotonicTime,
    ) -> Result<ReplicaStatus, Error> {
        let build_request =
            || Request::Region(RegionRequest::new(region, RegionOperation::GetReplicaStatus));
        let response =
            self.call_any_node(&[store], &mut Retry::new(deadline), build_request).await?;
        expect_response!(response, Response::Replica).map(|status| *status)
    }

    /// Runs the barrier of the region that holds `key`, by a snapshot read, and returns its value.
    async fn run_barrier(&self, key: Key, deadline: MonotonicTime) -> Option<Timestamp> {
        let key = if key.is_empty() { Key::from_static(&[0]) } else { key };
        // A scan waits for every write in flight in the region, and a get only for its key's.
        let target = ReadTarget::Scan {
            range: KeyRange::from_key(&key),
            row_limit: 1,
            is_reverse: false,
            shard: Shard::ALL,
        };
        let read = self.read_region(&key, &target, Consistency::FreshSnapshot, None, deadline);
        read.await.ok()?.read_ts
    }
}

/// A report has at most three steps that wait.
pub fn get_step_timeout(timeout: Duration) -> Duration {
    ANSWER_TIMEOUT.min(timeout / 3)
}
