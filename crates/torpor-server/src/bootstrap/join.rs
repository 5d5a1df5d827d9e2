//! How a store gets its ID and its initial regions. Every step can be repeated after a crash.

use std::time::Duration;

use anyhow::{Result, bail};
use torpor_proto::Error;
use torpor_proto::placement::{PlacementRequest, PlacementResponse};
use torpor_store::engine::Engine;

use super::client::{Endpoints, create_unexpected_error, retry_attempt};
use crate::data_directory::Membership;
use crate::process::{Process, StartupPhase};

const REGION_PAGE_LENGTH: u32 = 8192;
/// How long a restart waits for an endpoint to name its cluster.
const CLUSTER_CHECK_TIMEOUT: Duration = Duration::from_millis(500);

pub fn create_join_request(process: &Process) -> PlacementRequest {
    let (identity, addresses) = (process.get_identity(), process.addresses.clone());
    PlacementRequest::Join { token: identity.token, zone: identity.zone, addresses, replaces: None }
}

/// Returns the store's membership. A new store waits for a cluster at `endpoints` and joins it.
pub async fn join_cluster(process: &Process, endpoints: &Endpoints) -> Result<Membership> {
    if let Some(membership) = process.get_identity().membership {
        check_endpoints(membership, endpoints).await?;
        return Ok(membership);
    }
    process.enter_phase(StartupPhase::Joining);
    let attempt = async || {
        let (_, cluster) = endpoints.find_cluster(true).await?;
        match endpoints.call_placement(cluster, create_join_request(process)).await? {
            PlacementResponse::Joined { cluster, store } => Ok(Membership { cluster, node: store }),
            _ => Err(create_unexpected_error()),
        }
    };
    let membership = retry_attempt(None, attempt).await?;
    process.update_identity(|identity| identity.membership = Some(membership))?;
    tracing::info!(cluster = %membership.cluster, store = %membership.node, "joined the cluster");
    Ok(membership)
}

/// Only a diagnosis: every connection checks the cluster ID, and a restart needs no endpoint.
async fn check_endpoints(membership: Membership, endpoints: &Endpoints) -> Result<()> {
    match tokio::time::timeout(CLUSTER_CHECK_TIMEOUT, endpoints.find_cluster(false)).await {
        Ok(Ok((index, cluster))) if cluster != membership.cluster => bail!(
            "the data directory belongs to another cluster: its cluster ID is {}, and that of \
             endpoint {} is {cluster}; correct --endpoints or --data-dir",
            membership.cluster,
            endpoints.list[index].address
        ),
        _ => Ok(()),
    }
}

/// Waits for the cluster's regions, then durably writes this store's replicas and the topology.
pub async fn create_initial_replicas(
    process: &Process,
    endpoints: &Endpoints,
    membership: Membership,
    engine: &dyn Engine,
) -> Result<()> {
    let Membership { cluster, node: store } = membership;
    process.enter_phase(StartupPhase::AwaitingRegions);
    let mut offset = 0;
    loop {
        let request =
            PlacementRequest::GetInitialRegions { store, offset, limit: REGION_PAGE_LENGTH };
        let attempt = async || endpoints.call_placement(cluster, request.clone()).await;
        let PlacementResponse::Regions(regions) = retry_attempt(None, attempt).await? else {
            bail!(create_unexpected_error());
        };
        if regions.is_empty() {
            break;
        }
        torpor_store::create_replicas(engine, store, &regions);
        offset += regions.len() as u64;
    }
    engine.flush();
    tracing::info!(replica_count = offset, "created the initial replicas");

    // A member that knows the regions also knows every store that they name.
    let attempt = async || {
        let topology = endpoints.fetch_topology(cluster).await?;
        if topology.region_count == 0 || !topology.nodes.iter().any(|info| info.id == store) {
            return Err(Error::Unavailable("the placement member is behind".into()));
        }
        Ok(topology)
    };
    process.data_directory.write_topology(&retry_attempt(None, attempt).await?)
}
