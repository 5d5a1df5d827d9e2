//! Conversions of the `Admin` service's messages.

use std::time::Duration;

use torpor_admin::ClusterChange;
use torpor_proto::NodeId;
use torpor_proto::check::Health;
use torpor_proto::operator::{ClusterSettings, NodeList, NodeSummary, Progress, Setting};
use torpor_proto::region::RegionDescriptor;

use crate::v1;

fn convert_to_ms(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}

impl From<NodeList> for v1::ListNodesResponse {
    fn from(list: NodeList) -> Self {
        Self {
            nodes: list.nodes.into_iter().map(Into::into).collect(),
            placement_leader_id: list.placement_leader.0,
            operation_count: list.operation_count,
            active_version: list.version.active.0,
            prepared_version: list.version.prepared.0,
        }
    }
}

impl From<NodeSummary> for v1::NodeSummary {
    fn from(node: NodeSummary) -> Self {
        let up = node.down_duration.is_none();
        let report = node.report.filter(|_| up).unwrap_or_default();
        Self {
            id: node.info.id.0,
            role: node.info.role.to_string(),
            zone: node.info.zone,
            address: node.info.addresses.client,
            http_address: node.info.addresses.http,
            membership: node.state.to_string(),
            up,
            unknown: node.is_unknown,
            down_ms: node.down_duration.map_or(0, convert_to_ms),
            disk_full: report.is_disk_full,
            disk_stalled: node.is_disk_stalled,
            stopping: report.health == Health::Stopping,
            replica_count: node.replica_count,
            leader_count: report.leader_count,
            size_bytes: node.size_bytes,
            write_rate: node.write_rate,
            neighbor_count: node.neighbor_count,
            incoming_move_count: node.incoming_move_count,
            outgoing_move_count: node.outgoing_move_count,
            version: node.version.map(Into::into),
        }
    }
}

impl From<Progress> for v1::Progress {
    fn from(progress: Progress) -> Self {
        Self {
            complete: progress.remaining_count == 0,
            remaining_count: progress.remaining_count,
            remaining_bytes: progress.remaining_bytes,
            blocker: progress.blocker.unwrap_or_default(),
            region: progress.region.map(Into::into),
            boundary_absent: progress.is_boundary_absent,
        }
    }
}

impl From<RegionDescriptor> for v1::RegionSummary {
    fn from(region: RegionDescriptor) -> Self {
        Self {
            region_id: region.id.0,
            epoch: region.epoch.0,
            range: Some(region.range.into()),
            store_ids: region.voters.iter().map(|voter| voter.store.0).collect(),
            replica_move: region.replica_move.map(|change| (*change).into()),
        }
    }
}

impl From<ClusterSettings> for v1::Settings {
    fn from(settings: ClusterSettings) -> Self {
        Self {
            store_down_timeout_ms: Some(convert_to_ms(settings.store_down_timeout)),
            history_retention_ms: Some(convert_to_ms(settings.history_retention)),
            retry_window_ms: Some(convert_to_ms(settings.retry_window)),
            balancing: Some(settings.is_balancing_enabled),
            merging: Some(settings.is_merging_enabled),
            request_ts: 0,
        }
    }
}

impl From<v1::Settings> for Vec<Setting> {
    fn from(settings: v1::Settings) -> Self {
        let changes = [
            (settings.store_down_timeout_ms.map(Duration::from_millis))
                .map(Setting::StoreDownTimeout),
            (settings.history_retention_ms.map(Duration::from_millis))
                .map(Setting::HistoryRetention),
            (settings.retry_window_ms.map(Duration::from_millis)).map(Setting::RetryWindow),
            settings.balancing.map(Setting::Balancing),
            settings.merging.map(Setting::Merging),
        ];
        changes.into_iter().flatten().collect()
    }
}

impl From<v1::DrainNodeRequest> for ClusterChange {
    fn from(request: v1::DrainNodeRequest) -> Self {
        let store = NodeId(request.node_id);
        if request.undo { Self::UndoDrain(store) } else { Self::Drain(store) }
    }
}

impl From<v1::RemoveNodeRequest> for ClusterChange {
    fn from(request: v1::RemoveNodeRequest) -> Self {
        Self::Remove(NodeId(request.node_id))
    }
}

impl From<v1::FinalizeUpgradeRequest> for ClusterChange {
    fn from(_: v1::FinalizeUpgradeRequest) -> Self {
        Self::FinalizeUpgrade
    }
}

impl From<v1::SplitRegionRequest> for ClusterChange {
    fn from(request: v1::SplitRegionRequest) -> Self {
        Self::Split(request.key)
    }
}

impl From<v1::MergeRegionRequest> for ClusterChange {
    fn from(request: v1::MergeRegionRequest) -> Self {
        Self::RemoveBoundary(request.boundary)
    }
}

impl From<v1::MoveReplicaRequest> for ClusterChange {
    fn from(request: v1::MoveReplicaRequest) -> Self {
        let from = (request.from_store_id != 0).then_some(NodeId(request.from_store_id));
        Self::Move { key: request.key, from, to: NodeId(request.to_store_id) }
    }
}

impl From<v1::TransferLeaderRequest> for ClusterChange {
    fn from(request: v1::TransferLeaderRequest) -> Self {
        Self::TransferLeader { key: request.key, to: NodeId(request.to_store_id) }
    }
}
