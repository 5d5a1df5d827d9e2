//! A node that has served from an old disk, or whose peer has registered one.
//!
//! A registration loses nothing that was acknowledged, so a superseded node is rebuilt like one with an old
//! disk. Otherwise, as after a wrong attestation, the node may hold the only copy of acknowledged writes, and
//! only an operator decides what becomes of it.

use std::convert::Infallible;
use std::time::Duration;

use torpor_proto::placement::{PlacementRequest, PlacementResponse};
use torpor_witness::StaleReason;

use super::client::Endpoints;
use super::retirement::list_retirement_blockers;
use crate::data_directory::Membership;
use crate::process::{Process, StartupPhase};

const REPORT_INTERVAL: Duration = Duration::from_millis(500);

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
    loop {
        let responses =
            endpoints.call_each(cluster, &PlacementRequest::ReportDivergence(node)).await;
        needs_operator |= responses.contains(&PlacementResponse::Attested);
        if !needs_operator
            && !responses.is_empty()
            && list_retirement_blockers(&endpoints, membership).await.is_empty()
        {
            process.retire_identity(reason.to_string());
            return std::future::pending().await;
        }
        for response in endpoints.call_each(cluster, &PlacementRequest::GetTopology).await {
            if let PlacementResponse::Topology(topology) = response {
                endpoints.add_known_nodes(&topology);
            }
        }
        tokio::time::sleep(REPORT_INTERVAL).await;
    }
}
