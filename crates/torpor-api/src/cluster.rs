//! Conversions of the cluster's status and of a region's description.

use torpor_admin::{BlockingRegion, ClusterOverview, Problem};
use torpor_proto::inspection::ContendedKey;
use torpor_proto::placement::{NodeRole, NodeStatus};
use torpor_proto::region::{ReplicaMove, ReplicaStatus};
use torpor_proto::version::NodeVersion;
use torpor_routing::RegionInfo;

use crate::v1;

impl From<ClusterOverview> for v1::GetStatusResponse {
    fn from(overview: ClusterOverview) -> Self {
        let (health, problems) = (overview.get_health().into(), overview.list_problems());
        let (confirmed, status) = (overview.is_confirmed(), overview.status);
        let (stores, members): (Vec<_>, Vec<_>) =
            status.nodes.into_iter().partition(|node| node.info.role == NodeRole::Store);
        Self {
            confirmed,
            health,
            contended_keys: overview.contention.keys.into_iter().map(Into::into).collect(),
            contended_keys_incomplete: overview.contention.is_incomplete,
            problems: problems.into_iter().map(Into::into).collect(),
            blocking_region: overview.blocking_region.map(Into::into),
            cluster_id: status.cluster.0,
            active_version: status.version.active.0,
            stores: stores.into_iter().map(v1::Node::from).collect(),
            placement_members: members.into_iter().map(v1::Node::from).collect(),
            placement_leader_id: status.placement_leader.unwrap_or_default().0,
            regions: Some(v1::RegionCounts {
                total: status.regions.total,
                hibernated: status.regions.hibernated,
                active: status.regions.active,
                under_replicated: status.regions.under_replicated,
                without_majority: status.regions.without_majority,
                leaderless: status.regions.leaderless,
            }),
        }
    }
}

impl From<ContendedKey> for v1::ContendedKey {
    fn from(ContendedKey { key, conflict_count }: ContendedKey) -> Self {
        Self { key, conflict_count }
    }
}

impl From<Problem> for v1::Problem {
    fn from(Problem { code, message }: Problem) -> Self {
        Self { code: code.into(), message }
    }
}

impl From<BlockingRegion> for v1::BlockingRegion {
    fn from(region: BlockingRegion) -> Self {
        Self {
            region_id: region.descriptor.id.0,
            range: Some(region.descriptor.range.into()),
            store_id: region.store.0,
            resolved_ts: region.resolved_ts.0,
            blocker: region.blocker.to_string(),
        }
    }
}

impl From<NodeStatus> for v1::Node {
    fn from(node: NodeStatus) -> Self {
        let report = node.report.unwrap_or_default();
        Self {
            condition: node.describe_state(),
            resolved_lag_ms: report.resolved_lag_ms,
            catching_up: report.is_catching_up,
            id: node.info.id.0,
            zone: node.info.zone,
            address: node.info.addresses.client,
            http_address: node.info.addresses.http,
            up: node.is_up,
            replica_count: report.replica_count,
            leader_count: report.leader_count,
            version: node.version.map(Into::into),
        }
    }
}

impl From<NodeVersion> for v1::NodeVersion {
    fn from(NodeVersion { release, supported, stored }: NodeVersion) -> Self {
        let (prepared, active) = (stored.prepared.0, stored.active.0);
        Self { release: release.to_string(), supported: supported.0, prepared, active }
    }
}

impl From<RegionInfo> for v1::GetRegionResponse {
    fn from(region: RegionInfo) -> Self {
        let replicas = region.replicas.into_iter().map(|(store, status)| match status {
            Ok(status) => status.into(),
            Err(_) => v1::Replica { store_id: store.0, ..v1::Replica::default() },
        });
        Self {
            region_id: region.descriptor.id.0,
            epoch: region.descriptor.epoch.0,
            range: Some(region.descriptor.range.into()),
            replicas: replicas.collect(),
            resolved_ts: region.confirmed_ts.unwrap_or_default().0,
            leader_store_id: region.leader.unwrap_or_default().0,
            replica_move: region.descriptor.replica_move.map(|change| (*change).into()),
        }
    }
}

impl From<ReplicaMove> for v1::ReplicaMove {
    fn from(ReplicaMove { from, to, phase }: ReplicaMove) -> Self {
        Self { from_store_id: from.store.0, to_store_id: to.store.0, phase: phase.to_string() }
    }
}

impl From<ReplicaStatus> for v1::Replica {
    fn from(status: ReplicaStatus) -> Self {
        Self {
            store_id: status.store.0,
            reachable: true,
            term: status.term.0,
            leader_store_id: status.leader.unwrap_or_default().0,
            hibernated: status.is_hibernated,
            applied_index: status.applied_index.0,
            resolved_ts: status.resolved_ts.0,
            lock_count: status.lock_count,
            blocker: status.blocker.map(|blocker| blocker.to_string()).unwrap_or_default(),
        }
    }
}
