//! Finds the most recent surviving copy of each region that has lost its majority.

use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use torpor_proto::disaster::{LostRegions, RecoveryStep, SurvivingReplica};
use torpor_proto::inspection::{Inspection, KeySearch};
use torpor_proto::operator::OperatorResponse;
use torpor_proto::placement::{NodeRole, PlacementResponse};
use torpor_proto::region::{Peer, RegionDescriptor};
use torpor_proto::request::{RegionOperation, RegionRequest, Request, Response};
use torpor_proto::{Error, Key, NodeId, RegionId, ReplicaId};
use torpor_routing::{Network, expect_response};

use super::{LostRegion, PROGRESS_INTERVAL};
use crate::AdminClient;

const MAX_CONCURRENT_INSPECTIONS: usize = 64;
const MAX_SURVIVOR_RETRY_DURATION: Duration = Duration::from_secs(3);

/// A region of the directory, and the replicas that have been found for it.
#[derive(Clone)]
struct Search {
    region: RegionDescriptor,
    /// The stores of its replicas that are not lost.
    stores: Vec<NodeId>,
    removed_peers: Vec<Peer>,
    survivor: Option<SurvivingReplica>,
}

/// What a store has of one region.
enum ReplicaState {
    Present(Box<SurvivingReplica>),
    Removed(ReplicaId),
    /// The store has no data, but can be a member that votes.
    Unknown,
}

impl ReplicaState {
    fn into_survivor(self) -> Option<SurvivingReplica> {
        match self {
            Self::Present(survivor) => Some(*survivor),
            Self::Removed(_) | Self::Unknown => None,
        }
    }
}

impl<N: Network> AdminClient<'_, N> {
    /// Lists what a recovery from the loss of the `lost` stores may lose. It changes nothing.
    /// `timeout` applies to each request.
    pub async fn plan_recovery(
        self,
        lost: &[NodeId],
        timeout: Duration,
    ) -> Result<Vec<LostRegion>, Error> {
        self.router.refresh_topology(timeout).await?;
        let (mut searches, mut next_key) = (Vec::new(), Some(Key::new()));
        while let Some(start) = next_key {
            next_key = self.inspect_page(lost, start, &mut searches, timeout).await?;
        }
        inherit_survivors(&mut searches);
        if searches.iter().any(|search| search.survivor.is_none()) {
            let nodes = self.router.get_status(timeout).await?.nodes;
            let stores = nodes.iter().filter(|it| it.is_up && it.info.role == NodeRole::Store);
            let stores = Vec::from_iter(stores.map(|node| node.info.id));
            let results = stream::iter(searches)
                .map(|search| self.search_stores(search, &stores, timeout))
                .buffered(MAX_CONCURRENT_INSPECTIONS);
            searches = results.try_concat().await?;
        }
        Ok(searches.into_iter().map(Search::into_lost_region).collect())
    }

    /// Adds the lost regions of one page to `searches`, and returns the start of the next. It waits
    /// until the directory has each survivor's descriptor, which can have another majority.
    async fn inspect_page(
        self,
        lost: &[NodeId],
        start: Key,
        searches: &mut Vec<Search>,
        timeout: Duration,
    ) -> Result<Option<Key>, Error> {
        let (network, deadline) =
            (self.router.get_network(), self.router.compute_deadline(timeout));
        loop {
            let step = RecoveryStep::ListRegions(start.clone());
            let response = self.call_step(lost, step, timeout).await?;
            let LostRegions { regions, next_key, lost_stores } =
                expect_response!(response, OperatorResponse::LostRegions)?;
            let inspections = stream::iter(regions)
                .map(|region| self.inspect_peers(region, &lost_stores, timeout))
                .buffered(MAX_CONCURRENT_INSPECTIONS);
            let page: Vec<Option<Search>> = inspections.try_collect().await?;
            if page.iter().all(Option::is_some) {
                let is_lost =
                    |it: &Search| it.region.has_lost_majority(&lost_stores, &it.removed_peers);
                searches.extend(page.into_iter().flatten().filter(is_lost));
                return Ok(next_key);
            }
            if network.now() >= deadline {
                return Err(Error::Unavailable(format!(
                    "a region has changed, and has not reported within {timeout:?}; repeat the recovery"
                )));
            }
            network.sleep_until(network.now() + PROGRESS_INTERVAL).await;
        }
    }

    /// Every peer must answer, so that each run chooses the same one. Returns `None` if one of them
    /// is ahead of the directory, and `region` has no majority.
    async fn inspect_peers(
        self,
        region: RegionDescriptor,
        lost: &[NodeId],
        timeout: Duration,
    ) -> Result<Option<Search>, Error> {
        let peers = Vec::from_iter(region.list_peers().filter(|peer| !lost.contains(&peer.store)));
        let stores = Vec::from_iter(peers.iter().map(|peer| peer.store));
        let calls = stores.iter().map(|store| self.describe_survivor(region.id, *store, timeout));
        let (mut replicas, mut removed_peers) = (Vec::new(), Vec::new());
        for (state, peer) in try_join_all(calls).await?.into_iter().zip(peers.clone()) {
            if self.is_peer_removed(&region, peer, &state, timeout).await? {
                removed_peers.push(peer);
            }
            replicas.extend(state.into_survivor());
        }
        if replicas.is_empty() && self.are_successors_empty(&region, &stores, timeout).await? {
            removed_peers = peers;
        }
        let is_unreported = replicas.iter().any(|SurvivingReplica { descriptor, .. }| {
            descriptor.epoch > region.epoch && descriptor.range.overlaps(&region.range)
        });
        replicas.retain(|replica| has_all_keys(replica, &region));
        let survivor = choose_most_recent(&region, replicas);
        let must_wait = is_unreported && region.has_lost_majority(lost, &removed_peers);
        Ok((!must_wait).then_some(Search { region, stores, removed_peers, survivor }))
    }

    /// Returns whether `region` has lost the survivor of a recovery before the other `stores` got its data. They
    /// are then no majority, unlike stores that have the keys in the parent of a split.
    async fn are_successors_empty(
        self,
        region: &RegionDescriptor,
        stores: &[NodeId],
        timeout: Duration,
    ) -> Result<bool, Error> {
        if !region.epoch.may_follow_recovery() || stores.len() == region.list_peers().count() {
            return Ok(false);
        }
        let calls = stores.iter().map(|it| self.list_survivors(&region.range.start, *it, timeout));
        Ok(try_join_all(calls).await?.iter().flatten().all(|copy| copy.is_retained))
    }

    /// Returns whether the store of `peer` has held the keys of `region` and has released them: it has
    /// removed that replica, or the child of a split that the directory lacks.
    async fn is_peer_removed(
        self,
        region: &RegionDescriptor,
        peer: Peer,
        state: &ReplicaState,
        timeout: Duration,
    ) -> Result<bool, Error> {
        let key = &region.range.start;
        let has_released_key = match state {
            ReplicaState::Present(it) => {
                it.descriptor.epoch > region.epoch && !it.descriptor.range.contains(key)
            }
            ReplicaState::Removed(replica) => peer.replica <= *replica,
            ReplicaState::Unknown => false,
        };
        Ok(has_released_key
            && self.list_replicas_of_key(key, peer.store, timeout).await?.is_empty())
    }

    /// Unless `search` has a survivor, asks `stores` for any copy of its keys. Copies from before a
    /// merge divide the region among them, if they have all of its keys.
    async fn search_stores(
        self,
        search: Search,
        stores: &[NodeId],
        timeout: Duration,
    ) -> Result<Vec<Search>, Error> {
        let (mut parts, mut remainder) = (Vec::new(), search.clone());
        while remainder.survivor.is_none() {
            let key = &remainder.region.range.start;
            let calls = stores.iter().map(|store| self.list_survivors(key, *store, timeout));
            let copies = try_join_all(calls).await?.concat();
            match choose_most_recent(&remainder.region, copies) {
                None => return Ok(vec![search]),
                Some(copy) if has_all_keys(&copy, &remainder.region) => {
                    remainder.survivor = Some(copy)
                }
                Some(copy) => parts.push(remainder.split_first_part(copy)),
            }
        }
        parts.push(remainder);
        Ok(parts)
    }

    async fn list_survivors(
        self,
        key: &Key,
        store: NodeId,
        timeout: Duration,
    ) -> Result<Vec<SurvivingReplica>, Error> {
        let request = Request::Inspect(Inspection::ListSurvivors(key.clone()));
        expect_response!(self.call_survivor(store, request, timeout).await?, Response::Survivors)
    }

    async fn list_replicas_of_key(
        self,
        key: &Key,
        store: NodeId,
        timeout: Duration,
    ) -> Result<Vec<RegionDescriptor>, Error> {
        let request = Request::Inspect(Inspection::LocateKeys(KeySearch::Exhaustive(key.clone())));
        let response = self.call_survivor(store, request, timeout).await?;
        let response = *expect_response!(response, Response::Placement)?;
        expect_response!(response, PlacementResponse::Regions)
    }

    async fn describe_survivor(
        self,
        region: RegionId,
        store: NodeId,
        timeout: Duration,
    ) -> Result<ReplicaState, Error> {
        let request = RegionRequest::new(region, RegionOperation::DescribeSurvivor);
        match self.call_survivor(store, Request::Region(request), timeout).await {
            Err(Error::StaleRoute(_)) => Ok(ReplicaState::Unknown),
            Ok(Response::RemovedReplica(replica)) => Ok(ReplicaState::Removed(replica)),
            reply => Ok(ReplicaState::Present(expect_response!(reply?, Response::Survivor)?)),
        }
    }

    /// Repeats `request`, which changes nothing. The store may have joined after this router's topology, or may be
    /// starting, and an operator who named it as lost would discard its replicas.
    async fn call_survivor(
        self,
        store: NodeId,
        request: Request,
        timeout: Duration,
    ) -> Result<Response, Error> {
        let (network, deadline) =
            (self.router.get_network(), self.router.compute_deadline(timeout));
        let retry_deadline =
            deadline.min(self.router.compute_deadline(MAX_SURVIVOR_RETRY_DURATION));
        loop {
            let error = match network.call(store, request.clone(), deadline).await {
                Ok(Err(error @ Error::Unavailable(_))) => error,
                Ok(reply) => return reply,
                Err(_) => Error::Unavailable(format!(
                    "store {store}, which may hold the last replica of a region, does not answer; start \
                     it, or name it as lost"
                )),
            };
            if network.now() >= retry_deadline {
                return Err(error);
            }
            network.sleep_until(network.now() + PROGRESS_INTERVAL).await;
            if self.router.get_topology().find_node(store).is_none() {
                self.router.refresh_topology(timeout).await?;
            }
        }
    }
}

impl Search {
    /// Takes the keys of `survivor`, which has the region's first key and ends within it.
    fn split_first_part(&mut self, survivor: SurvivingReplica) -> Self {
        let mut region = self.region.clone();
        region.range.end = survivor.descriptor.range.end.clone();
        self.region.range.start = region.range.end.clone();
        Self { survivor: Some(survivor), region, ..self.clone() }
    }

    fn into_lost_region(self) -> LostRegion {
        let survivor = self.survivor.ok_or_else(|| match self.stores.first() {
            Some(store) => format!("store {store} has no replica of it"),
            None => "no replica survives".into(),
        });
        LostRegion {
            id: self.region.id,
            range: self.region.range,
            survivor,
            removed_peers: self.removed_peers,
        }
    }
}

/// The most recent log has every committed entry of the others.
fn choose_most_recent(
    region: &RegionDescriptor,
    copies: Vec<SurvivingReplica>,
) -> Option<SurvivingReplica> {
    copies.into_iter().max_by_key(|copy| {
        let log_end = copy.log_end.map(|end| (copy.descriptor.epoch, end.term, end.index));
        // That of a replica can change, and each run must choose the same one.
        let complete_ts = copy.is_retained.then_some(copy.complete_ts);
        (log_end, complete_ts, region.has_voter(copy.peer.replica), copy.peer.store)
    })
}

fn has_all_keys(copy: &SurvivingReplica, region: &RegionDescriptor) -> bool {
    let range = &copy.descriptor.range;
    range.contains_range(&region.range)
        || (range.contains(&region.range.start) && has_merged_keys(copy, region))
}

/// Returns whether `replica` has the keys of `region` through its prepared merge. `region` starts in
/// the replica's range, or adjoins a region for which the replica has the keys.
///
/// The source keeps its start key for life, so the merge has committed if another region has that key.
/// That took the report of every voter's store that it holds all of the source's data.
fn has_merged_keys(replica: &SurvivingReplica, region: &RegionDescriptor) -> bool {
    let Some((source, merged_range)) = &replica.prepared_merge else { return false };
    *source != region.id
        && merged_range.contains_range(&region.range)
        && region.find_peer(replica.peer.store) == Some(replica.peer)
}

/// A replica that has missed a split also has the keys of the children, which follow it in `searches`.
fn inherit_survivors(searches: &mut [Search]) {
    for index in 1..searches.len() {
        let [previous, search] = &mut searches[index - 1..=index] else { unreachable!() };
        let is_adjacent = previous.region.range.end == search.region.range.start;
        let has_keys = |replica: &SurvivingReplica| {
            replica.descriptor.range.contains_range(&search.region.range)
                || (is_adjacent && has_merged_keys(replica, &search.region))
        };
        if search.survivor.is_none() {
            search.survivor = previous.survivor.clone().filter(has_keys);
        }
    }
}
