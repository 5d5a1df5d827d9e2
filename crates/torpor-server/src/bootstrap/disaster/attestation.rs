//! Evidence that no disk of a zone was restored: an operator's statement, or the old disks of another zone.
//!
//! A zone that restarts while another is unreachable looks like a restored one, so its placement member waits.
//! Once that member serves, the placement log registers the zone's stores.

use futures::future::join_all;
use torpor_proto::placement::NodeRole;
use torpor_proto::{Error, NodeId};

use super::survey::discover_nodes;
use super::{PlacementRecoveryOptions, RecoveryRequest};
use crate::bootstrap::client::Endpoint;
use crate::data_directory::Membership;
use crate::fatal;
use crate::node::Node;
use crate::process::Process;

pub struct Attestation {
    pub zone: String,
    pub member: NodeId,
    /// Otherwise the member was serving already, and nothing has changed.
    pub was_waiting: bool,
}

/// Changes nothing unless the member of each of `zones` answers.
pub async fn attest_zones(
    options: &PlacementRecoveryOptions,
    zones: &[String],
) -> Result<Vec<Attestation>, Error> {
    let (reports, topology, _) = discover_nodes(options).await?;
    let mut members = Vec::new();
    for zone in zones {
        let infos =
            Vec::from_iter(topology.list_nodes(NodeRole::Placement).filter(|it| it.zone == *zone));
        let Some(first) = infos.first() else {
            return Err(Error::InvalidArgument(format!("zone {zone:?} has no placement member")));
        };
        let answers = Vec::from_iter(infos.iter().filter_map(|info| {
            let report = reports.get(&info.addresses.client)?.as_ref().ok()?;
            (report.membership?.node == info.id).then_some((*info, !report.is_serving))
        }));
        if answers.is_empty() {
            return Err(Error::Unavailable(format!(
                "placement member {} of zone {zone:?} does not answer at {}; start it",
                first.id, first.addresses.client
            )));
        }
        members.extend(answers);
    }
    let mut attestations = Vec::new();
    for (info, was_waiting) in members {
        options
            .send_request(&options.connect(&info.addresses.client)?, RecoveryRequest::AttestDisk)
            .await?;
        attestations.push(Attestation { zone: info.zone.clone(), member: info.id, was_waiting });
    }
    Ok(attestations)
}

/// Tells the waiting member `node` of each node whose disk was refused, which has left the peer network.
pub async fn find_old_disks(process: &Process, node: &Node) {
    let calls = node.topology.get_topology().nodes.into_iter().map(async |info| {
        let endpoint = Endpoint::parse(&info.addresses.client, process.credentials.clone()).ok()?;
        let report = endpoint.describe_for_recovery().await.ok()?;
        let membership = Membership { node: info.id, ..node.membership };
        (report.is_disk_refused && report.membership == Some(membership))
            .then(|| node.record_old_disk(info.id, &info.zone))
    });
    join_all(calls).await;
}

/// A member whose disk has been found old runs no node, so its error says that.
pub(super) fn attest_disk(process: &Process) -> Result<(), Error> {
    if process.get_identity().role != NodeRole::Placement {
        return Err(Error::InvalidArgument("the node is no placement member".into()));
    }
    let node = process.get_node().map_err(|phase| Error::Unavailable(phase.to_string()))?;
    if node.get_core().is_none() {
        let identity = process.update_identity(|identity| identity.is_attested = true);
        identity.unwrap_or_else(|error| fatal::stop_with_error(error));
        tracing::warn!("an operator has attested that the disks of this zone are current");
        node.attest_disk();
    }
    Ok(())
}
