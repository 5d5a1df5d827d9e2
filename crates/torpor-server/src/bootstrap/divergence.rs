//! A node that has served from an old disk, or whose peer has. It may hold the only copy of
//! acknowledged writes, so only an operator decides what becomes of it.

use std::convert::Infallible;
use std::time::Duration;

use torpor_proto::placement::{PlacementRequest, PlacementResponse};

use super::client::Endpoints;
use crate::data_directory::Membership;
use crate::process::{Process, StartupPhase};

const REPORT_INTERVAL: Duration = Duration::from_millis(500);

/// Keeps telling every placement member, since `status` asks any one and they may have no leader.
pub async fn report_divergence(
    process: &Process,
    mut endpoints: Endpoints,
    Membership { cluster, node }: Membership,
    reason: String,
) -> Infallible {
    process.enter_phase(StartupPhase::Diverged { reason });
    loop {
        endpoints.call_each(cluster, &PlacementRequest::ReportDivergence(node)).await;
        for response in endpoints.call_each(cluster, &PlacementRequest::GetTopology).await {
            if let PlacementResponse::Topology(topology) = response {
                endpoints.add_known_nodes(&topology);
            }
        }
        tokio::time::sleep(REPORT_INTERVAL).await;
    }
}
