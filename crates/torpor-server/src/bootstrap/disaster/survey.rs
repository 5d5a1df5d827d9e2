//! Finds the nodes that a recovery of the placement service involves, and checks that it is needed.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::future::join_all;
use torpor_placement::{RecoveredNodes, list_removed_stores};
use torpor_proto::disaster::GENERATION_NODE_IDS;
use torpor_proto::placement::{NodeInfo, NodeRole, Topology};
use torpor_proto::version::{ClusterVersion, VersionRange};
use torpor_proto::{Error, NodeId};

use super::{NodeReport, PlacementRecoveryOptions};
use crate::bootstrap::client::Endpoint;

/// The answer of each address that was tried.
type Reports = BTreeMap<String, Result<NodeReport, Error>>;

/// A member with a state, as the survey has found it.
pub struct Survivor {
    pub token: u64,
    pub image: Vec<Bytes>,
}

pub struct Survey {
    pub nodes: RecoveredNodes,
    /// Lists the stores and the new members.
    pub topology: Topology,
    /// The members that serve, of any generation, by their client addresses.
    pub survivors: BTreeMap<String, Survivor>,
    /// There has been a recovery, and no member of its generation survives.
    pub may_lack_earlier_gaps: bool,
    /// How far the median of the nodes' clocks is ahead of this process's clock.
    pub clock_offset_ms: i64,
    pub version: ClusterVersion,
}

/// An error is retryable if it can end by itself, as when a node is starting.
pub async fn survey_cluster(options: &PlacementRecoveryOptions) -> Result<Survey, Error> {
    let (reports, known, clock_offset_ms) = discover_nodes(options).await?;
    let version = find_cluster_version(&reports)?;
    let mut survivors = Vec::from_iter(
        (reports.values().flatten())
            .filter(|it| it.role == NodeRole::Placement && it.membership.is_some()),
    );
    // In a restored cluster, a member can wait for ever for witnesses whose own disks are old.
    let is_starting = |report: &&&NodeReport| match options.is_restored {
        true => !report.has_old_disk && report.topology.is_none(),
        false => !report.has_old_disk && !report.is_serving,
    };
    if let Some(NodeReport { addresses, .. }) = survivors.iter().find(is_starting) {
        let message = format!("the placement member at {} is starting", addresses.client);
        return Err(Error::Unavailable(message));
    }
    survivors.retain(|report| report.topology.is_some());
    match options.is_restored {
        true => check_rollback_is_needed(&reports, &known)?,
        false => check_majority_is_lost(&reports, &known, &options.lost_stores)?,
    }

    let generations = survivors.iter().filter_map(|it| Some(it.membership?.node.get_generation()));
    let may_lack_earlier_gaps = generations.max().unwrap_or(0) < known.get_generation();
    let survivors = fetch_survivors(&survivors, options).await?;
    let images = Vec::from_iter(survivors.values().map(|it| it.image.clone()));
    let removed_stores = list_removed_stores(&images)?;
    let (stores, lost_stores) = divide_stores(&reports, &known, &removed_stores, options)?;
    let mut addresses = options.members.clone();
    if addresses.is_empty() {
        // A member that has retired is listed beside its successor, until that has replaced it.
        for NodeInfo { addresses: member, .. } in known.list_nodes(NodeRole::Placement) {
            if !addresses.contains(&member.client) {
                addresses.push(member.client.clone());
            }
        }
    }
    let members = plan_members(&reports, &addresses, known.get_generation() + 1)?;
    let infos = stores.iter().chain(&members).map(|(_, info)| info.clone()).collect();
    Ok(Survey {
        topology: Topology { nodes: infos, ..known },
        nodes: RecoveredNodes { members, stores, lost_stores },
        survivors,
        may_lack_earlier_gaps,
        clock_offset_ms,
        version,
    })
}

async fn fetch_survivors(
    reports: &[&NodeReport],
    options: &PlacementRecoveryOptions,
) -> Result<BTreeMap<String, Survivor>, Error> {
    let mut survivors = BTreeMap::new();
    for NodeReport { addresses, token, .. } in reports {
        if !survivors.contains_key(&addresses.client) {
            let image = options.try_fetch_image(&options.connect(&addresses.client)?).await?;
            survivors.insert(addresses.client.clone(), Survivor { token: *token, image });
        }
    }
    Ok(survivors)
}

/// This process decodes the nodes' states and encodes the new one, so it needs the version too.
fn find_cluster_version(reports: &Reports) -> Result<ClusterVersion, Error> {
    let nodes = reports.values().flatten();
    let version =
        nodes.clone().map(|it| it.stored_version).fold(Default::default(), ClusterVersion::merge);
    let binaries = nodes.map(|it| (&*it.addresses.client, it.supported_versions));
    for (name, versions) in binaries.chain([("this command", VersionRange::SUPPORTED)]) {
        let result = versions.check_cluster(version);
        result.map_err(|reason| Error::InvalidArgument(format!("{name}: {reason}")))?;
    }
    Ok(version)
}

/// Without one member, the others need witness stores in two zones, even to replace it. Only this recovery may
/// declare that those stores and that member never return.
fn check_majority_is_lost(
    reports: &Reports,
    known: &Topology,
    lost_stores: &[NodeId],
) -> Result<(), Error> {
    let mut intact_zones =
        BTreeSet::from_iter(known.list_nodes(NodeRole::Store).map(|it| &it.zone));
    for store in lost_stores.iter().filter_map(|id| known.find_node(*id)) {
        intact_zones.remove(&store.zone);
    }
    let members = Vec::from_iter(known.list_nodes(NodeRole::Placement));
    let member_reports = members.iter().filter_map(|member| find_report(reports, member.id));
    let running_count = member_reports.filter(|report| !report.has_old_disk).count();
    let lacks_witnesses = running_count < members.len() && intact_zones.len() < 2;
    if 2 * running_count > members.len() && !lacks_witnesses {
        let conclusion = match (running_count == members.len(), known.get_generation()) {
            (true, 0) => "no recovery is needed",
            (true, _) => "its latest recovery is complete, and needs no repetition",
            (false, _) => {
                "start the other member, or if its data is lost a new one with --replaces; if stores of two \
                 zones are lost too, name them in --lost"
            }
        };
        return Err(Error::InvalidArgument(format!(
            "{running_count} of {} placement members are running, so the service has its majority; \
             {conclusion}",
            members.len()
        )));
    }
    match reports.values().flatten().find(|report| report.has_timestamps) {
        None => Ok(()),
        Some(NodeReport { addresses, .. }) => Err(Error::Unavailable(format!(
            "the store at {} still gets timestamps, so the placement service has a majority",
            addresses.client
        ))),
    }
}

/// Without an old disk, a rollback is still allowed as the repetition of an interrupted one.
fn check_rollback_is_needed(reports: &Reports, known: &Topology) -> Result<(), Error> {
    let mut answers = reports.values().flatten();
    if answers.clone().any(|report| report.has_old_disk) {
        return Ok(());
    }
    check_majority_is_lost(reports, known, &[]).map_err(|error| {
        match answers.find(|it| !it.is_serving) {
            // The members are gone, and a store has not noticed that yet.
            _ if error.is_retryable() => error,
            Some(NodeReport { addresses, .. }) => {
                Error::Unavailable(format!("the node at {} is starting", addresses.client))
            }
            None => Error::InvalidArgument(
                "no node waits with an old data directory, so no recovery is needed".into(),
            ),
        }
    })
}

/// Asks the given addresses, and then every node that an answer names. Also returns the merged
/// topology and the clock offset.
pub(super) async fn discover_nodes(
    options: &PlacementRecoveryOptions,
) -> Result<(Reports, Topology, i64), Error> {
    let mut addresses =
        BTreeSet::from_iter(options.endpoints.iter().chain(&options.members).cloned());
    let (mut reports, mut known, mut clock_offsets) =
        (Reports::new(), None::<Topology>, Vec::new());
    while !addresses.is_empty() {
        let calls = std::mem::take(&mut addresses).into_iter().map(async |address| {
            let endpoint = Endpoint::parse(&address, options.credentials.clone())
                .map_err(|error| Error::InvalidArgument(error.to_string()));
            let report = async { endpoint?.describe_for_recovery().await }.await;
            (address, report, crate::clock::get_unix_ms())
        });
        for (address, report, unix_ms) in join_all(calls).await {
            clock_offsets.extend(report.iter().map(|it| it.unix_ms as i64 - unix_ms as i64));
            if let Ok(NodeReport { topology: Some(topology), .. }) = &report {
                let merged = known.get_or_insert_with(|| topology.clone());
                let expected = options.cluster_id.unwrap_or(merged.cluster);
                if topology.cluster != expected {
                    return Err(Error::InvalidArgument(format!(
                        "the node at {address} belongs to cluster {}, not to cluster {expected}",
                        topology.cluster
                    )));
                }
                *merged = merged.merge(topology);
                addresses.extend(topology.nodes.iter().map(|it| it.addresses.client.clone()));
            }
            reports.insert(address, report);
        }
        addresses.retain(|address| !reports.contains_key(address));
    }
    let Some(known) = known else {
        return Err(reports.into_values().find_map(Result::err).unwrap_or_else(|| {
            Error::Unavailable("no node at --endpoints belongs to a cluster; name a store".into())
        }));
    };
    clock_offsets.sort_unstable();
    Ok((reports, known, clock_offsets[clock_offsets.len() / 2]))
}

/// Returns the report of `node`, if that has replayed its log.
fn find_report(reports: &Reports, node: NodeId) -> Option<&NodeReport> {
    let mut started = reports.values().flatten().filter(|report| report.topology.is_some());
    started.find(|report| report.membership.is_some_and(|membership| membership.node == node))
}

fn create_info(id: NodeId, report: &NodeReport) -> NodeInfo {
    let (zone, addresses) = (report.zone.clone(), report.addresses.clone());
    NodeInfo { id, role: report.role, zone, addresses }
}

type DividedStores = (Vec<(u64, NodeInfo)>, Vec<NodeInfo>);

/// Returns the running stores and the lost ones. A store that is neither could hold the only record
/// of a commit, or the newest descriptor of a region.
fn divide_stores(
    reports: &Reports,
    known: &Topology,
    removed_stores: &BTreeSet<NodeId>,
    options: &PlacementRecoveryOptions,
) -> Result<DividedStores, Error> {
    let lost = &options.lost_stores;
    for id in lost {
        // An interrupted recovery has already removed the store.
        let is_store =
            known.find_node(*id).map_or(known.is_removed(*id), |info| info.role == NodeRole::Store);
        if !is_store && !removed_stores.contains(id) {
            return Err(Error::InvalidArgument(format!("the cluster has no store with ID {id}")));
        }
    }
    let (mut stores, mut lost_stores) = (Vec::new(), Vec::new());
    for info in known.list_nodes(NodeRole::Store).filter(|it| !removed_stores.contains(&it.id)) {
        let NodeInfo { id, addresses, .. } = info;
        match (find_report(reports, *id), lost.contains(id)) {
            (Some(report), true) if report.has_old_disk => lost_stores.push(info.clone()),
            (Some(report), false) if report.has_old_disk && !options.is_restored => {
                return Err(Error::InvalidArgument(format!(
                    "the data directory of store {id} is an old copy; start it with its current \
                     one, name it in --lost, or pass --restored if the whole cluster was restored"
                )));
            }
            (Some(report), false) => stores.push((report.token, create_info(*id, report))),
            (None, true) => lost_stores.push(info.clone()),
            (Some(_), true) => {
                return Err(Error::InvalidArgument(format!(
                    "store {id} is running; omit it from --lost"
                )));
            }
            (None, false) => {
                return Err(Error::Unavailable(format!(
                    "store {id} does not answer at {}; start it, or name it in --lost",
                    addresses.client
                )));
            }
        }
    }
    Ok((stores, lost_stores))
}

fn plan_members(
    reports: &Reports,
    addresses: &[String],
    generation: u32,
) -> Result<[(u64, NodeInfo); 3], Error> {
    let last_id = (generation.checked_mul(GENERATION_NODE_IDS))
        .ok_or_else(|| Error::InvalidArgument("the cluster has no node IDs left".into()))?;
    let mut members = Vec::new();
    for (id, address) in (last_id + 1..).zip(addresses) {
        let report = reports[address].as_ref().map_err(Error::clone)?;
        if report.role != NodeRole::Placement {
            return Err(Error::InvalidArgument(format!("{address} is not a placement process")));
        }
        members.push((rand::random(), create_info(NodeId(id), report)));
    }
    let zones = BTreeSet::from_iter(members.iter().map(|(_, info)| info.zone.clone()));
    members.try_into().ok().filter(|_| zones.len() == 3).ok_or_else(|| {
        Error::InvalidArgument(format!(
            "--placement has {} addresses in the zones {zones:?}; give the --listen addresses of 3 \
             placement processes, each with its own --zone",
            addresses.len()
        ))
    })
}
