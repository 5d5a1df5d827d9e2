//! A node's side of the bootstrap protocol.

use tokio::sync::oneshot;
use torpor_proto::placement::{NodeRole, PlacementRequest, PlacementResponse};
use torpor_proto::request::{Request, Response};
use torpor_proto::version::{ClusterVersion, VersionRange};
use torpor_proto::{ClusterId, Error};

use super::restore::StartupState;
use super::{BootstrapReply, BootstrapRequest, BootstrapResponse, FoundingPlan, NodeDescription};
use crate::data_directory::Membership;
use crate::fatal;
use crate::node::ReceivedRequest;
use crate::outbox::ReplyTarget;
use crate::process::{Process, StartupPhase};

pub async fn handle_request(process: &Process, request: BootstrapRequest) -> BootstrapReply {
    match request {
        BootstrapRequest::Describe => {
            Ok(BootstrapResponse::Description(describe_node(process).await))
        }
        BootstrapRequest::Found(plan) => adopt_plan(process, *plan).map(BootstrapResponse::Plan),
        BootstrapRequest::Placement { cluster, request } => {
            check_cluster(process, cluster)?;
            call_placement(process, request).await.map(BootstrapResponse::Placement)
        }
        BootstrapRequest::DescribeStartup(cluster) => {
            check_cluster(process, cluster)?;
            Ok(BootstrapResponse::Startup(match process.get_core() {
                Ok(_) => StartupState::Serving,
                Err(StartupPhase::LoadingBackup(progress)) => StartupState::Loading(progress),
                Err(phase) => StartupState::Waiting(process.explain_phase(&phase)),
            }))
        }
        BootstrapRequest::Recover(request) => {
            super::disaster::handle_request(process, request).await.map(BootstrapResponse::Recovery)
        }
    }
}

async fn describe_node(process: &Process) -> NodeDescription {
    let identity = process.get_identity();
    let has_regions = match identity.role {
        NodeRole::Store => identity.is_bootstrapped,
        NodeRole::Placement => matches!(
            call_placement(process, PlacementRequest::GetTopology).await,
            Ok(PlacementResponse::Topology(topology)) if topology.region_count > 0
        ),
    };
    NodeDescription {
        role: identity.role,
        zone: identity.zone,
        addresses: process.addresses.clone(),
        token: identity.token,
        cluster: identity.membership.map(|membership| membership.cluster),
        configured_cluster: process.configured_cluster,
        plan: identity.plan,
        unavailable_reason: process.get_core().err().map(|phase| phase.to_string()),
        has_regions,
        versions: VersionRange::SUPPORTED,
    }
}

/// The first plan that lists this data directory is final.
fn adopt_plan(process: &Process, plan: FoundingPlan) -> Result<FoundingPlan, Error> {
    let version = ClusterVersion::new_finalized(plan.version);
    VersionRange::SUPPORTED.check_cluster(version).map_err(Error::InvalidArgument)?;
    let has_valid_ids =
        plan.members.iter().map(|member| member.info.id).eq(torpor_placement::MEMBER_IDS);
    let result = process.update_identity(|identity| {
        if let Some(node) = plan.find_member(identity.token)
            && has_valid_ids
            && identity.role == NodeRole::Placement
            && identity.membership.or(identity.predecessor).is_none()
        {
            identity.membership = Some(Membership { cluster: plan.cluster, node });
            identity.version = version;
            identity.plan = Some(plan);
        }
    });
    result.unwrap_or_else(|error| fatal::stop_with_error(error)).plan.ok_or_else(|| {
        Error::InvalidArgument("the plan does not list this node's data directory".into())
    })
}

fn check_cluster(process: &Process, expected: ClusterId) -> Result<(), Error> {
    match process.get_identity().membership {
        Some(Membership { cluster, .. }) if cluster != expected => Err(Error::InvalidArgument(
            format!("the endpoint belongs to cluster {cluster}, not to cluster {expected}"),
        )),
        Some(_) => Ok(()),
        None => Err(Error::Unavailable(process.get_phase().to_string())),
    }
}

async fn call_placement(
    process: &Process,
    request: PlacementRequest,
) -> Result<PlacementResponse, Error> {
    let core = process.get_core().map_err(|phase| Error::Unavailable(phase.to_string()))?;
    let (sender, receiver) = oneshot::channel();
    let (target, request) = (ReplyTarget::Local(sender), Request::Placement(Box::new(request)));
    core.handle_batch(Vec::new(), vec![ReceivedRequest { target, request, encoded_bytes: 0 }]);
    match receiver.await.expect("a core answers every request")? {
        Response::Placement(response) => Ok(*response),
        _ => Err(super::client::create_unexpected_error()),
    }
}
