//! Creates a cluster: the placement group, then the regions. Every step can be repeated, so a
//! second run completes an interrupted one.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use torpor_placement::MEMBER_IDS;
use torpor_proto::placement::{NodeInfo, NodeRole, PlacementRequest, Topology, hash_split_keys};
use torpor_proto::restore::{RestoreRequest, RestoredCluster};
use torpor_proto::{ClusterId, Error, Key, Timestamp};
use torpor_tls::Credentials;

use super::client::{Endpoint, Endpoints, retry_attempt};
use super::restore::describe_restore;
use super::{FoundingMember, FoundingPlan, NodeDescription};

/// A page of maximal keys stays within the limit of one request.
const KEY_PAGE_LENGTH: usize = 2000;

#[derive(Clone, Debug)]
pub struct InitOptions {
    /// The client addresses of the three placement members.
    pub endpoints: Vec<String>,
    /// If set, only an interrupted creation of this cluster is completed.
    pub cluster_id: Option<ClusterId>,
    /// An administrator's, if the cluster has TLS.
    pub credentials: Option<Credentials>,
    /// The number of stores to wait for.
    pub store_count: usize,
    /// Strictly ascending.
    pub split_keys: Vec<Key>,
    /// The longest time for each step.
    pub timeout: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InitProgress {
    ContactingMembers,
    WaitingForStores {
        joined_count: usize,
    },
    StagingKeys {
        staged_count: usize,
    },
    /// The stores are loading a backup.
    Loading {
        percent: u8,
        serving_count: usize,
        store_count: usize,
    },
}

/// Describes a cluster that is created from a backup, given a timestamp that it has issued.
pub type RestoreBuilder<'a> = &'a dyn Fn(Timestamp) -> Result<RestoredCluster>;

/// Returns the topology of the new cluster. Its regions are empty without `build_restore`.
pub async fn init_cluster(
    options: &InitOptions,
    build_restore: Option<RestoreBuilder<'_>>,
    report: impl Fn(InitProgress),
) -> Result<Topology> {
    let endpoints = Endpoints::parse(&options.endpoints, options.credentials.clone())?;
    let timeout = Some(options.timeout);
    report(InitProgress::ContactingMembers);
    let descriptions = retry_attempt(timeout, async || describe_members(&endpoints).await).await?;
    ensure!(
        build_restore.is_none() || descriptions.iter().all(NodeDescription::supports_restore),
        "--restore needs release 0.5.0 or later on every node"
    );
    let cluster = found_group(&endpoints, &descriptions, options.cluster_id, timeout).await?;

    let wait_for_stores = async || {
        let topology = endpoints.fetch_topology(cluster).await?;
        let joined_count =
            topology.nodes.iter().filter(|info| info.role == NodeRole::Store).count();
        report(InitProgress::WaitingForStores { joined_count });
        if topology.region_count > 0 {
            return Err(create_exists_error(cluster));
        }
        if joined_count < options.store_count {
            return Err(Error::Unavailable(format!(
                "{joined_count} of {} stores have joined; start the others with `torpor store`, \
                 and run `torpor init` again",
                options.store_count
            )));
        }
        check_stores_answer(&topology, options).await?;
        Ok(topology)
    };
    let topology = retry_attempt(timeout, wait_for_stores).await?;

    let send_request = async |request: PlacementRequest| {
        retry_attempt(timeout, async || endpoints.call_placement(cluster, request.clone()).await)
            .await
    };
    for (page_index, keys) in options.split_keys.chunks(KEY_PAGE_LENGTH).enumerate() {
        let staged_count = page_index * KEY_PAGE_LENGTH;
        report(InitProgress::StagingKeys { staged_count });
        let (offset, keys) = (staged_count as u64, keys.to_vec());
        send_request(PlacementRequest::StageSplitKeys { offset, keys }).await?;
    }
    let split_key_count = options.split_keys.len() as u64;
    let split_key_hash = hash_split_keys(&options.split_keys);
    let request = match build_restore {
        Some(build_restore) => {
            let created_ts = describe_restore(&endpoints, cluster, timeout).await?.current_ts;
            let cluster = build_restore(created_ts)?.into();
            let request =
                RestoreRequest::CreateRegions { split_key_count, split_key_hash, cluster };
            PlacementRequest::Restore(request)
        }
        None => PlacementRequest::CreateRegions { split_key_count, split_key_hash },
    };
    send_request(request).await?;
    Ok(Topology { region_count: split_key_count + 1, ..topology })
}

/// The regions are spread over every store that has joined, also in an earlier run. A region on two
/// stores that never return would never serve.
async fn check_stores_answer(topology: &Topology, options: &InitOptions) -> Result<(), Error> {
    let calls = topology.list_nodes(NodeRole::Store).map(|info| async move {
        let is_answering =
            match Endpoint::parse(&info.addresses.client, options.credentials.clone()) {
                Ok(store) => {
                    store.describe_node().await.is_ok_and(|it| it.cluster == Some(topology.cluster))
                }
                Err(_) => false,
            };
        (!is_answering).then_some(info)
    });
    let silent_stores = Vec::from_iter(join_all(calls).await.into_iter().flatten());
    let Some(first) = silent_stores.first() else { return Ok(()) };
    let Some(second) = silent_stores.iter().find(|it| it.zone != first.zone) else { return Ok(()) };
    Err(Error::Unavailable(format!(
        "the stores at {} and {} have joined, but do not answer; start them, also with empty data \
         directories, and run `torpor init` again",
        first.addresses.client, second.addresses.client
    )))
}

fn create_exists_error(cluster: ClusterId) -> Error {
    Error::InvalidArgument(format!(
        "cluster {cluster} already exists at these endpoints; `torpor init` runs only once"
    ))
}

/// Fails for good if any endpoint that answers belongs to a complete cluster.
async fn describe_members(endpoints: &Endpoints) -> Result<Vec<NodeDescription>, Error> {
    let results = join_all(endpoints.list.iter().map(|endpoint| endpoint.describe_node())).await;
    let complete_node = results.iter().flatten().find(|description| description.has_regions);
    if let Some(cluster) = complete_node.and_then(|description| description.cluster) {
        return Err(create_exists_error(cluster));
    }
    if endpoints.list.len() != MEMBER_IDS.len() {
        return Err(Error::InvalidArgument(format!(
            "--endpoints has {} addresses; give the --listen addresses of the 3 placement members",
            endpoints.list.len()
        )));
    }
    results.into_iter().collect()
}

/// Gives every member the same plan: the one that some of them already have, or a new one.
async fn found_group(
    endpoints: &Endpoints,
    descriptions: &[NodeDescription],
    expected_cluster: Option<ClusterId>,
    timeout: Option<Duration>,
) -> Result<ClusterId> {
    let mut members: Vec<_> = endpoints.list.iter().zip(descriptions).collect();
    let mut plan = match descriptions.iter().find_map(|description| description.plan.clone()) {
        Some(plan) => plan,
        None => create_plan(descriptions)?,
    };
    check_configured_cluster("this command", expected_cluster, &plan)?;
    for (endpoint, description) in &members {
        let address = &endpoint.address;
        check_configured_cluster(address, description.configured_cluster, &plan)?;
        ensure!(description.role == NodeRole::Placement, "{address} is not a placement member");
        ensure!(
            plan.find_member(description.token).is_some(),
            "cluster {} already exists, and the data directory of {address} is not one of its \
             members'; a member with an empty disk cannot join an existing placement group",
            plan.cluster
        );
    }
    // Concurrent runs reach the same member first, and all continue with the plan that it adopts.
    members.sort_by_key(|(_, description)| description.token);
    for (index, (endpoint, _)) in members.iter().enumerate() {
        let adopted_plan = retry_attempt(timeout, async || endpoint.offer_plan(&plan).await)
            .await
            .with_context(|| format!("cannot add {} to the placement group", endpoint.address))?;
        if index > 0 && adopted_plan != plan {
            bail!("{} belongs to another cluster, {}", endpoint.address, adopted_plan.cluster);
        }
        plan = adopted_plan;
    }
    Ok(plan.cluster)
}

/// Members whose disks failed to mount look new, and must not found a second cluster.
fn check_configured_cluster(
    subject: &str,
    configured_cluster: Option<ClusterId>,
    plan: &FoundingPlan,
) -> Result<(), Error> {
    match configured_cluster {
        Some(cluster) if cluster != plan.cluster => Err(Error::InvalidArgument(format!(
            "{subject} is configured for cluster {cluster}, but `torpor init` would create another \
             one; check the endpoints and the members' data directories, or remove --cluster-id \
             (TORPOR_CLUSTER_ID) to create a new cluster"
        ))),
        _ => Ok(()),
    }
}

fn create_plan(descriptions: &[NodeDescription]) -> Result<FoundingPlan> {
    let tokens: BTreeSet<_> = descriptions.iter().map(|description| description.token).collect();
    ensure!(
        tokens.len() == MEMBER_IDS.len(),
        "two of --endpoints reach the same node, or copies of one data directory"
    );
    let zones: BTreeSet<_> = descriptions.iter().map(|description| &description.zone).collect();
    ensure!(
        zones.len() == MEMBER_IDS.len(),
        "the placement members are in the zones {zones:?}; give each its own --zone"
    );
    let members = std::array::from_fn(|index| {
        let NodeDescription { role, zone, addresses, token, .. } = &descriptions[index];
        let (id, zone, addresses) = (MEMBER_IDS[index], zone.clone(), addresses.clone());
        FoundingMember { token: *token, info: NodeInfo { id, role: *role, zone, addresses } }
    });
    let version = descriptions.iter().map(|it| it.versions.max).min().expect("there are three");
    Ok(FoundingPlan { cluster: ClusterId(rand::random_range(1..=u64::MAX)), members, version })
}
