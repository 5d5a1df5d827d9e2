//! A node whose data directory is an old copy. It keeps that directory while any Raft group may need it.

use std::convert::Infallible;
use std::time::Duration;

use torpor_proto::operator::{OperatorRequest, OperatorResponse};
use torpor_proto::placement::{PlacementRequest, PlacementResponse};

use super::client::Endpoints;
use crate::data_directory::Membership;
use crate::process::{Process, StartupPhase};

const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Restarts the process as a new node once the placement service agrees. `reason` says why the
/// directory is old.
pub async fn retire_when_unneeded(
    process: &Process,
    endpoints: &Endpoints,
    membership: Membership,
    reason: String,
) -> Infallible {
    let mut blockers = vec!["it is asking the placement service".to_owned()];
    while !blockers.is_empty() {
        let (reason, blocker) = (reason.clone(), blockers.join(", and "));
        let phase = StartupPhase::AwaitingRetirement { reason, blocker };
        if phase != process.get_phase() {
            process.enter_phase(phase);
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
        blockers = list_retirement_blockers(endpoints, membership).await;
    }
    process.retire_identity(reason);
    std::future::pending().await
}

pub(super) async fn list_retirement_blockers(
    endpoints: &Endpoints,
    membership: Membership,
) -> Vec<String> {
    let request = PlacementRequest::Operate(OperatorRequest::CheckRetirement(membership.node));
    match endpoints.call_placement(membership.cluster, request).await {
        Ok(PlacementResponse::Operator(OperatorResponse::StopCheck(blockers))) => blockers,
        Ok(PlacementResponse::Operator(OperatorResponse::Pending)) => {
            vec!["the other stores are confirming their replicas".to_owned()]
        }
        _ => vec!["the placement service does not answer".to_owned()],
    }
}
