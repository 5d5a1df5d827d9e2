//! A node that has served from an old disk, or whose peer has registered one.
//!
//! A registration loses nothing that was acknowledged, so a superseded node is rebuilt like one with an old
//! disk. A store that some region needs instead discards only the replicas that it shares with the old disk.
//! Otherwise, as after a wrong attestation, the node may hold the only copy of acknowledged writes, and
//! only an operator decides what becomes of it.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use torpor_proto::operator::{OperatorRequest, OperatorResponse};
use torpor_proto::placement::{PlacementRequest, PlacementResponse};
use torpor_proto::stamp::RepairRequest;
use torpor_proto::version::Version;
use torpor_witness::StaleReason;

use super::client::Endpoints;
use super::retirement::list_retirement_blockers;
use crate::data_directory::Membership;
use crate::fatal;
use crate::process::{Process, StartupPhase};

const REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// A retirement keeps the old files, so it gets this time to collect its evidence before a repair is requested.
const REPAIR_DELAY: Duration = Duration::from_secs(5);

/// Keeps telling every placement member, since `status` asks any one and they may have no leader.
pub async fn report_divergence(
    process: &Process,
    mut endpoints: Endpoints,
    membership: Membership,
    reason: StaleReason,
) -> Infallible {
    let Membership { cluster, node } = membership;
    process.enter_phase(StartupPhase::Diverged { reason: reason.to_string() });
    let mut needs_operator = !matches!(reason, StaleReason::Superseded { .. });
    let (repair_request, start_time) = (create_repair_request(process, membership), Instant::now());
    loop {
        let responses =
            endpoints.call_each(cluster, &PlacementRequest::ReportDivergence(node)).await;
        needs_operator |= responses.contains(&PlacementResponse::Attested);
        if !needs_operator && !responses.is_empty() {
            if list_retirement_blockers(&endpoints, membership).await.is_empty() {
                process.retire_identity(reason.to_string());
                return std::future::pending().await;
            }
            if let Some(request) = &repair_request
                && start_time.elapsed() >= REPAIR_DELAY
                && try_repair_store(process, &endpoints, membership, request).await
            {
                return std::future::pending().await;
            }
        }
        for response in endpoints.call_each(cluster, &PlacementRequest::GetTopology).await {
            if let PlacementResponse::Topology(topology) = response {
                endpoints.add_known_nodes(&topology);
            }
        }
        tokio::time::sleep(REPORT_INTERVAL).await;
    }
}

/// Returns `None` unless this node is a superseded store that may write version 6.
fn create_repair_request(process: &Process, membership: Membership) -> Option<RepairRequest> {
    let state = process.version.is_active(Version::V6).then_some(&process.recovery_state)?;
    let supersession = state.offline_node.lock().as_ref()?.log.find_supersession()?;
    Some(state.replayed_store.lock().as_ref()?.create_repair_request(membership.node, supersession))
}

/// Returns whether the placement service has granted `request`. The process then restarts.
async fn try_repair_store(
    process: &Process,
    endpoints: &Endpoints,
    membership: Membership,
    request: &RepairRequest,
) -> bool {
    let check = PlacementRequest::Operate(OperatorRequest::CheckRepair(request.clone().into()));
    let response = endpoints.call_placement(membership.cluster, check).await;
    let Ok(PlacementResponse::Operator(OperatorResponse::RepairGranted(grant))) = response else {
        return false;
    };
    let (state, peer) = (&process.recovery_state, request.supersession.peer);
    let mut offline_node = state.offline_node.lock();
    // An operator's recovery has taken the replicas first.
    let (Some(node), Some(recovery)) = (offline_node.as_mut(), state.replayed_store.lock().take())
    else {
        return false;
    };
    let (record, regions) = recovery.discard_shared_replicas(peer, &grant.kept_sets);
    let result = node.log.commit_repair(&record, peer, &grant);
    result.unwrap_or_else(|error| fatal::stop_with_error(error));
    let replica_count = regions.len();
    tracing::warn!(%peer, replica_count, "restarting without the replicas that may have diverged");
    process.identity_retired.notify_one();
    true
}
