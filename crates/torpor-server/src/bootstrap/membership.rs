//! What a restarting node asks before it serves: whether it still belongs to its cluster, and where
//! the placement members are now.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use tokio::time::{sleep, timeout};
use torpor_proto::Error;
use torpor_proto::placement::{NodeRole, PlacementRequest, PlacementResponse, Topology};
use torpor_proto::version::VersionRange;

use super::client::Endpoints;
use super::disaster::{OfflineNode, compare_unsealed_engine, find_old_disks};
use super::divergence::report_divergence;
use super::join::create_join_request;
use super::retirement::retire_when_unneeded;
use crate::data_directory::Membership;
use crate::node::{Node, NodeConfig, RecoveredLog};
use crate::process::{Process, StartupPhase};

/// A restart needs no endpoint, so it waits only this long for one.
const CHECK_TIMEOUT: Duration = Duration::from_millis(500);
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Checks the membership of a node that has one, and adds the nodes that it knows to `endpoints`.
pub async fn prepare_endpoints(process: &Process, endpoints: &mut Endpoints) -> Result<()> {
    let membership = process.get_identity().membership;
    if let Some(membership) = membership {
        check_cluster(membership, endpoints).await?;
    }
    let known_topology = process.data_directory.read_topology()?;
    known_topology.iter().for_each(|topology| endpoints.add_known_nodes(topology));
    if process.data_directory.has_earlier_format()? {
        check_earlier_release_has_stopped(endpoints).await?;
        process.upgrade_format()?;
    }
    if let Some(membership) = membership
        && let Ok(Ok(topology)) =
            timeout(CHECK_TIMEOUT, endpoints.fetch_topology(membership.cluster)).await
    {
        let _ = check_membership(process, endpoints, membership, &topology).await;
        if let Some(known_topology) = known_topology {
            process.data_directory.write_topology(&known_topology.merge(&topology))?;
        }
    }
    Ok(())
}

/// This node could not join nodes of that release, and its migrated directory could not return to them.
async fn check_earlier_release_has_stopped(endpoints: &Endpoints) -> Result<()> {
    let calls = endpoints.list.iter().map(|it| timeout(CHECK_TIMEOUT, it.describe_node()));
    for result in futures::future::join_all(calls).await {
        if let Ok(Err(Error::InvalidArgument(refusal))) = result
            && refusal.contains("protocol version")
        {
            bail!(
                "a node of an earlier release still runs ({refusal}); an upgrade from a cluster \
                 version below {} needs a stop of every node, so stop them all first; nothing has been \
                 changed",
                VersionRange::SUPPORTED.min
            );
        }
    }
    Ok(())
}

/// Only a diagnosis: every connection checks the cluster ID.
async fn check_cluster(membership: Membership, endpoints: &Endpoints) -> Result<()> {
    match timeout(CHECK_TIMEOUT, endpoints.find_cluster(false)).await {
        Ok(Ok((index, cluster))) if cluster != membership.cluster => bail!(
            "the data directory belongs to another cluster: its cluster ID is {}, and that of \
             endpoint {} is {cluster}; correct --endpoints or --data-dir",
            membership.cluster,
            endpoints.list[index].address
        ),
        _ => Ok(()),
    }
}

/// Returns the node once it may serve. One with an old disk opens no peer connection, which could
/// displace those of its current copy, and only answers a recovery.
pub async fn start_confirmed_node(
    process: &Arc<Process>,
    endpoints: Endpoints,
    log: RecoveredLog,
    config: NodeConfig,
    peer_listener: std::net::TcpListener,
) -> Result<Arc<Node>> {
    let (membership, stale_reason) = (config.membership, log.get_stale_reason());
    let awaits_rollback = process.get_identity().fence.is_some_and(|fence| fence.awaits_rollback);
    if stale_reason.is_none() && !awaits_rollback {
        let node = Node::start(process, log, config, peer_listener)?;
        confirm_membership(process, endpoints, &node).await?;
        process.data_directory.advance_generations(membership)?;
        return Ok(node);
    }
    drop(peer_listener);
    *process.recovery_state.offline_node.lock() =
        Some(OfflineNode { topology: config.topology, log });
    if let Some(reason) = stale_reason.filter(|_| !awaits_rollback) {
        if reason.is_divergence() {
            match report_divergence(process, endpoints, membership, reason).await {}
        }
        match retire_when_unneeded(process, &endpoints, membership, reason.to_string()).await {}
    }
    process.enter_phase(StartupPhase::AwaitingRollback);
    std::future::pending().await
}

/// Waits until the witnesses let `node` serve. The members that it knows may all have been
/// replaced, so it keeps asking `endpoints` meanwhile.
async fn confirm_membership(
    process: &Arc<Process>,
    endpoints: Endpoints,
    node: &Arc<Node>,
) -> Result<()> {
    let follow_topology = async {
        loop {
            sleep(CHECK_INTERVAL.max(node.topology.get_fetch_interval())).await;
            if let Ok(topology) = endpoints.fetch_topology(node.membership.cluster).await {
                let _ = check_membership(process, &endpoints, node.membership, &topology).await;
                node.topology.merge_topology(&topology);
            }
        }
    };
    let follow_old_disks = async {
        loop {
            sleep(CHECK_INTERVAL).await;
            find_old_disks(process, node).await;
        }
    };
    let confirm = async {
        process.confirm_node(node).await;
        compare_unsealed_engine(process, node).await
    };
    let is_member = process.get_identity().role == NodeRole::Placement;
    tokio::select! {
        never = follow_old_disks, if is_member => match never as Infallible {},
        result = confirm => result,
        never = follow_topology => match never as Infallible {},
    }
}

/// Returns once one of `endpoints` knows that this placement member has been removed. It asks each
/// of them, since the first to answer may be another replaced member.
pub async fn wait_for_removal(
    mut endpoints: Endpoints,
    node: &Node,
    has_leader: impl Fn() -> bool,
) {
    let Membership { cluster, node: member } = node.membership;
    loop {
        sleep(CHECK_INTERVAL).await;
        if has_leader() {
            continue;
        }
        endpoints.add_known_nodes(&node.topology.get_topology());
        let responses = endpoints.call_each(cluster, &PlacementRequest::GetTopology).await;
        if responses.iter().any(|response| {
            matches!(response, PlacementResponse::Topology(topology) if topology.is_removed(member))
        }) {
            return;
        }
    }
}

/// Does not return if the node has been removed.
pub(super) async fn check_membership(
    process: &Process,
    endpoints: &Endpoints,
    membership: Membership,
    topology: &Topology,
) -> Result<(), Error> {
    let (role, Membership { cluster, node }) = (process.get_identity().role, membership);
    // A member's successor has a higher ID. A missing store may only be newer than the topology.
    let is_removed = topology.is_removed(node)
        || (role == NodeRole::Store && topology.find_node(node).is_none() && {
            // A directory that never listed `node` refuses to replace it, so this adds no store.
            let response =
                endpoints.call_placement(cluster, create_join_request(process, Some(node)));
            matches!(response.await?, PlacementResponse::Removed(_))
        });
    if !is_removed {
        return Ok(());
    }
    match topology.list_nodes(role).find(|info| info.addresses.peer == process.addresses.peer) {
        Some(successor) => {
            let reason = format!(
                "the data directory is an old copy: it belongs to node {node}, which node {} has \
                 replaced at this address",
                successor.id
            );
            match retire_when_unneeded(process, endpoints, membership, reason).await {}
        }
        None => match process.stop_removed_node(membership).await {},
    }
}
