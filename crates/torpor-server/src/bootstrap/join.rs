//! How a node gets its ID, and a store its regions. Every step can be repeated after a crash.

use anyhow::{Result, bail};
use torpor_engine::Engine;
use torpor_proto::operator::{OperatorRequest, OperatorResponse};
use torpor_proto::placement::{PlacementRequest, PlacementResponse};
use torpor_proto::region::RegionDescriptor;
use torpor_proto::restore::RestoreSource;
use torpor_proto::version::VersionRange;
use torpor_proto::{ClusterId, Error, NodeId};

use super::client::{Endpoints, create_unexpected_error, retry_attempt};
use super::membership::check_membership;
use crate::data_directory::Membership;
use crate::process::{Process, StartupPhase};

const REGION_PAGE_LENGTH: u32 = 8192;

pub fn create_join_request(process: &Process, replaces: Option<NodeId>) -> PlacementRequest {
    let (identity, addresses) = (process.get_identity(), process.addresses.clone());
    PlacementRequest::Join {
        token: identity.token,
        zone: identity.zone,
        addresses,
        replaces,
        versions: VersionRange::SUPPORTED,
    }
}

/// Repeats `attempt` without a timeout, and publishes its latest error at `/readyz`.
async fn retry_join<T>(
    process: &Process,
    attempt: impl AsyncFn() -> Result<T, Error>,
) -> Result<T, Error> {
    process.set_join_blocker("its first request has no answer yet".into());
    let record_error = |error: &Error| process.set_join_blocker(error.to_string());
    retry_attempt(None, async || attempt().await.inspect_err(record_error)).await
}

/// Makes a new store wait for a cluster at `endpoints`, and join it.
pub async fn join_store(
    process: &Process,
    endpoints: &Endpoints,
    replaces: Option<NodeId>,
) -> Result<Membership> {
    process.enter_phase(StartupPhase::Joining);
    let attempt = async || {
        let (_, cluster) = endpoints.find_cluster(true).await?;
        let replaces = choose_replaced_node(process, endpoints, cluster, replaces).await?;
        Ok((
            cluster,
            endpoints.call_placement(cluster, create_join_request(process, replaces)).await?,
        ))
    };
    let (membership, version) = match retry_join(process, attempt).await? {
        (_, PlacementResponse::Joined { cluster, store, version }) => {
            (Membership { cluster, node: store }, version)
        }
        (cluster, PlacementResponse::Removed(node)) => {
            match process.stop_removed_node(Membership { cluster, node }).await {}
        }
        _ => bail!(create_unexpected_error()),
    };
    process.update_identity(|it| (it.membership, it.version) = (Some(membership), version))?;
    tracing::info!(cluster = %membership.cluster, store = %membership.node, "joined the cluster");
    Ok(membership)
}

/// Makes a blank placement process wait for a complete cluster at `endpoints`, and replace one of
/// its members.
pub async fn join_member(
    process: &Process,
    endpoints: &Endpoints,
    replaces: Option<NodeId>,
) -> Result<()> {
    let attempt = async || {
        let (_, cluster) = endpoints.find_cluster(true).await?;
        if endpoints.fetch_topology(cluster).await?.region_count == 0 {
            return Err(Error::Unavailable("`torpor init` has not finished".into()));
        }
        let replaces = choose_replaced_node(process, endpoints, cluster, replaces).await?;
        let (identity, addresses) = (process.get_identity(), process.addresses.clone());
        let (token, zone) = (identity.token, identity.zone);
        let request = PlacementRequest::JoinMember {
            token,
            zone,
            addresses,
            replaces,
            versions: VersionRange::SUPPORTED,
        };
        Ok((cluster, endpoints.call_placement(cluster, request).await?))
    };
    // The founders of a new cluster can have `endpoints` too, and do wait for `torpor init`.
    let response = match replaces.is_some() || process.get_identity().predecessor.is_some() {
        true => retry_join(process, attempt).await?,
        false => retry_attempt(None, attempt).await?,
    };
    match response {
        (cluster, PlacementResponse::JoinedMember { member, founders, topology, version }) => {
            process.data_directory.write_topology(&topology)?;
            process.update_identity(|identity| {
                if identity.membership.is_none() {
                    identity.membership = Some(Membership { cluster, node: member });
                    identity.founders = Some(*founders);
                    identity.version = version;
                }
            })?;
            tracing::info!(%cluster, %member, "joined the placement service");
            Ok(())
        }
        (cluster, PlacementResponse::Removed(node)) => {
            match process.stop_removed_node(Membership { cluster, node }).await {}
        }
        _ => bail!(create_unexpected_error()),
    }
}

/// `replaces` is obsolete once that node is removed and this address has joined. The service would
/// refuse it if a recovery has dropped that node's record.
async fn choose_replaced_node(
    process: &Process,
    endpoints: &Endpoints,
    cluster: ClusterId,
    mut replaces: Option<NodeId>,
) -> Result<Option<NodeId>, Error> {
    if let Some(node) = replaces {
        let topology = endpoints.fetch_topology(cluster).await?;
        let has_joined =
            topology.nodes.iter().any(|it| it.addresses.peer == process.addresses.peer);
        if has_joined && topology.is_removed(node) {
            replaces = None;
        }
    }
    Ok(replaces.or(find_silent_predecessor(process, endpoints, cluster).await?))
}

/// Returns the earlier identity of this directory, unless that node is up: the directory was then a
/// copy of a node that still runs. The service itself replaces a node with the same addresses.
async fn find_silent_predecessor(
    process: &Process,
    endpoints: &Endpoints,
    cluster: ClusterId,
) -> Result<Option<NodeId>, Error> {
    let Some(predecessor) = process.get_identity().predecessor else { return Ok(None) };
    let request = PlacementRequest::Operate(OperatorRequest::ListNodes);
    let PlacementResponse::Operator(OperatorResponse::Nodes(list)) =
        endpoints.call_placement(cluster, request).await?
    else {
        return Err(create_unexpected_error());
    };
    let node = list.nodes.iter().find(|node| node.info.id == predecessor.node);
    if node.is_some_and(|node| node.is_unknown) {
        return Err(Error::Unavailable(format!("node {} may still be running", predecessor.node)));
    }
    Ok(node.filter(|node| node.down_duration.is_some()).map(|node| node.info.id))
}

/// The source of a restored cluster, and a store's initial regions in key order.
pub type RestoredRegions = (RestoreSource, Vec<RegionDescriptor>);

/// Waits for the cluster's regions, then durably writes this store's replicas and the topology.
/// `load_replicas` writes those of a restored cluster.
pub async fn create_initial_replicas(
    process: &Process,
    endpoints: &Endpoints,
    membership: Membership,
    engine: &dyn Engine,
    load_replicas: impl FnOnce(RestoredRegions),
) -> Result<()> {
    let Membership { cluster, node: store } = membership;
    process.enter_phase(StartupPhase::AwaitingRegions);
    let (mut offset, mut restored) = (0, None::<RestoredRegions>);
    loop {
        let request =
            PlacementRequest::GetInitialRegions { store, offset, limit: REGION_PAGE_LENGTH };
        let attempt = async || endpoints.call_placement(cluster, request.clone()).await;
        let region_count = match retry_attempt(None, attempt).await? {
            PlacementResponse::Regions(regions) => {
                torpor_store::create_replicas(engine, store, &regions);
                regions.len()
            }
            PlacementResponse::RestoredRegions(regions, source) => {
                restored.get_or_insert((*source, Vec::new())).1.extend_from_slice(&regions);
                regions.len()
            }
            _ => bail!(create_unexpected_error()),
        };
        if region_count == 0 {
            break;
        }
        offset += region_count as u64;
    }
    if let Some(restored) = restored {
        load_replicas(restored);
    }
    engine.flush();
    tracing::info!(replica_count = offset, "created the initial replicas");

    // A member that knows the regions also knows every store that they name.
    let attempt = async || {
        let topology = endpoints.fetch_topology(cluster).await?;
        if topology.region_count == 0 || !topology.nodes.iter().any(|info| info.id == store) {
            // A store that was removed before its first start would otherwise wait for ever.
            let _ = check_membership(process, endpoints, membership, &topology).await;
            return Err(Error::Unavailable("the placement member is behind".into()));
        }
        Ok(topology)
    };
    process.data_directory.write_topology(&retry_attempt(None, attempt).await?)
}
