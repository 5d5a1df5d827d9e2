//! The operator's summary of a cluster. Without the placement service, it asks the stores.

use std::cmp::Reverse;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use torpor_proto::inspection::{ContendedKey, Inspection, MAX_CONTENDED_KEYS, rank_contended_keys};
use torpor_proto::placement::{
    ClusterStatus, NodeRole, NodeStatus, PlacementRequest, PlacementResponse, RegionCounts,
    StoreReport,
};
use torpor_proto::region::{RegionDescriptor, ResolvedBlocker};
use torpor_proto::request::{Request, Response};
use torpor_proto::version::ClusterVersion;
use torpor_proto::{Error, MonotonicTime, NodeId, Timestamp};
use torpor_routing::{Network, PeerCalls, get_step_timeout};

use crate::AdminClient;

/// A replica of a late region often has a busy worker, and the report does without its answer.
const REPLICA_TIMEOUT: Duration = Duration::from_millis(100);
/// The report does without the contended keys of a store that takes longer.
const CONTENTION_TIMEOUT: Duration = Duration::from_millis(400);
/// One of this many live stores must answer a report's caller.
const MAX_PROBED_STORES: usize = 5;
/// How many of the stores' slowest regions are compared.
const MAX_INSPECTED_REGIONS: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClusterOverview {
    pub status: ClusterStatus,
    pub blocking_region: Option<BlockingRegion>,
    pub contention: Contention,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Contention {
    /// The most contended first.
    pub keys: Vec<ContendedKey>,
    /// No store is up, or one that has reported conflicts did not answer, so its keys are missing.
    pub is_incomplete: bool,
}

/// The region that holds the resolved timestamp back, as its most advanced replica sees it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockingRegion {
    pub descriptor: RegionDescriptor,
    pub store: NodeId,
    pub resolved_ts: Timestamp,
    pub blocker: ResolvedBlocker,
}

impl ClusterOverview {
    /// Returns false if this is only the last known state of nodes that lack a majority.
    pub fn is_confirmed(&self) -> bool {
        let is_stalled = |region: &BlockingRegion| {
            matches!(
                region.blocker,
                ResolvedBlocker::NoMajority | ResolvedBlocker::TimestampService
            )
        };
        is_complete(&self.status)
            && self.status.regions.without_majority == 0
            && !self.blocking_region.iter().any(is_stalled)
    }
}

impl<N: Network> AdminClient<'_, N> {
    /// Costs a few requests, whatever the store count, unless the placement service is down.
    pub async fn get_overview(self, timeout: Duration) -> Result<ClusterOverview, Error> {
        let step_timeout = get_step_timeout(timeout);
        let status = match self.router.get_status(step_timeout).await {
            Err(error @ Error::Unavailable(_)) => self
                .collect_store_reports(self.router.compute_deadline(step_timeout))
                .await
                .ok_or(error)?,
            result => self.confirm_status(result?, step_timeout).await,
        };
        let deadline = self.router.compute_deadline(step_timeout);
        let inspections = list_late_stores(&status)
            .map(|store| self.inspect_late_store(&status, store, deadline));
        let (regions, contention) =
            join(join_all(inspections), self.collect_contention(&status, deadline)).await;
        let blocking_region = regions.into_iter().flatten().min_by_key(|region| region.resolved_ts);
        Ok(ClusterOverview { status, blocking_region, contention })
    }

    /// A member that has just started or is cut off knows less than the others, and all count a store
    /// as up for a while after it has failed.
    async fn confirm_status(self, mut status: ClusterStatus, timeout: Duration) -> ClusterStatus {
        if !is_complete(&status) {
            let deadline = self.router.compute_deadline(timeout / 3);
            status = self.find_complete_status(deadline).await.unwrap_or(status);
        }
        let (topology, deadline) =
            (self.router.get_topology(), self.router.compute_deadline(timeout * 2 / 3));
        let is_live_store = |node: &NodeStatus| {
            node.is_up
                && node.info.role == NodeRole::Store
                && topology.find_node(node.info.id) == Some(&node.info)
        };
        let stores = status.nodes.iter().filter(|node| is_live_store(node)).take(MAX_PROBED_STORES);
        let probes = FuturesUnordered::from_iter(stores.map(|store| async move {
            let request = Request::Inspect(Inspection::GetReport);
            self.router.get_network().call(store.info.id, request, deadline).await.is_ok()
        }));
        if !probes.any(std::future::ready).await {
            for store in
                status.nodes.iter_mut().filter(|node| is_live_store(node)).take(MAX_PROBED_STORES)
            {
                (store.is_up, store.is_unknown) = (false, true);
            }
        }
        status
    }

    async fn find_complete_status(self, deadline: MonotonicTime) -> Option<ClusterStatus> {
        let members = PeerCalls::new(self.router).list_members().into_iter();
        let mut calls = FuturesUnordered::from_iter(members.map(|member| {
            let request = Request::Placement(PlacementRequest::GetStatus.into());
            self.router.get_network().call(member, request, deadline)
        }));
        while let Some(reply) = calls.next().await {
            if let Ok(Ok(Response::Placement(response))) = reply
                && let PlacementResponse::Status(status) = *response
                && is_complete(&status)
            {
                return Some(status);
            }
        }
        None
    }

    /// The most contended keys are on at most as many stores, so the cost does not follow the store count.
    async fn collect_contention(
        self,
        status: &ClusterStatus,
        deadline: MonotonicTime,
    ) -> Contention {
        let deadline = deadline.min(self.router.compute_deadline(CONTENTION_TIMEOUT));
        let stores = rank_stores(status, |report| {
            Some(report.max_conflict_count).filter(|count| *count > 0)
        });
        let calls = stores.take(MAX_CONTENDED_KEYS).map(|store| async move {
            match self.router.inspect_store(store, Inspection::GetContendedKeys, deadline).await? {
                Response::ContendedKeys(keys) => Some(keys),
                _ => None,
            }
        });
        let answers = join_all(calls).await;
        let has_live_store =
            status.nodes.iter().any(|node| node.is_up && node.info.role == NodeRole::Store);
        let is_incomplete = answers.contains(&None) || !has_live_store;
        Contention {
            keys: rank_contended_keys(answers.into_iter().flatten().flatten()),
            is_incomplete,
        }
    }

    /// Returns `None` if no store answers. Only the directory knows the under-replicated regions.
    async fn collect_store_reports(self, deadline: MonotonicTime) -> Option<ClusterStatus> {
        let topology = self.router.get_topology();
        let calls = topology.nodes.iter().map(|info| async move {
            let response = match info.role {
                NodeRole::Store => {
                    self.router.inspect_store(info.id, Inspection::GetReport, deadline).await
                }
                NodeRole::Placement => None,
            };
            let report = if let Some(Response::Report(it)) = response { Some(*it) } else { None };
            NodeStatus {
                info: info.clone(),
                is_up: report.is_some(),
                is_unknown: false,
                is_log_stalled: false,
                is_incomplete: false,
                version: report.map(|report| report.version),
                report,
            }
        });
        let nodes = join_all(calls).await;
        let reports = nodes.iter().filter_map(|node| node.report);
        let leader_count =
            reports.clone().map(|report| report.leader_count).reduce(|a, b| a + b)?;
        let versions = reports.clone().map(|report| report.version.stored);
        let version = versions.fold(ClusterVersion::default(), ClusterVersion::merge);
        let regions = RegionCounts::from_reports(topology.region_count.max(leader_count), reports);
        Some(ClusterStatus {
            cluster: topology.cluster,
            placement_leader: None,
            nodes,
            regions,
            feeds: Default::default(),
            holding_feed: None,
            clock_offsets_ms: Vec::new(),
            diverged_nodes: Vec::new(),
            version,
        })
    }

    /// Returns `None` if another replica is current: a consumer follows the most advanced one.
    async fn inspect_late_store(
        self,
        status: &ClusterStatus,
        store: NodeId,
        deadline: MonotonicTime,
    ) -> Option<BlockingRegion> {
        let response =
            self.router.inspect_store(store, Inspection::GetSlowestReplica, deadline).await?;
        let Response::Slowest(slowest) = response else { return None };
        let (replica, descriptor) = *slowest?;
        let deadline = deadline.min(self.router.compute_deadline(REPLICA_TIMEOUT));
        let is_up = |store| status.nodes.iter().any(|node| node.info.id == store && node.is_up);
        let calls = (descriptor.voters.iter().filter(|voter| is_up(voter.store)))
            .map(|voter| self.router.get_replica_status(replica.region, voter.store, deadline));
        let answers = join_all(calls).await.into_iter().flatten();
        let (store, resolved_ts, blocker) =
            std::iter::once((store, replica.resolved_ts, replica.blocker))
                .chain(answers.map(|answer| (answer.store, answer.resolved_ts, answer.blocker)))
                .max_by_key(|(_, resolved_ts, _)| *resolved_ts)?;
        Some(BlockingRegion { descriptor, store, resolved_ts, blocker: blocker? })
    }
}

fn is_complete(status: &ClusterStatus) -> bool {
    status.placement_leader.is_some() && !status.nodes.iter().any(|node| node.is_unknown)
}

fn list_late_stores(status: &ClusterStatus) -> impl Iterator<Item = NodeId> {
    rank_stores(status, |report| report.slowest_replica?.blocker.map(|_| report.resolved_lag_ms))
        .take(MAX_INSPECTED_REGIONS)
}

/// Lists the live stores whose report has a score, the highest first.
fn rank_stores(
    status: &ClusterStatus,
    get_score: fn(StoreReport) -> Option<u64>,
) -> impl Iterator<Item = NodeId> {
    let live_nodes = status.nodes.iter().filter(|node| node.is_up);
    let mut stores = Vec::from_iter(
        live_nodes.filter_map(|node| Some((Reverse(get_score(node.report?)?), node.info.id))),
    );
    stores.sort_unstable();
    stores.into_iter().map(|(_, store)| store)
}
