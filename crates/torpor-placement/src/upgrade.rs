//! The leader's part of an upgrade. [`torpor_proto::version`] describes the protocol.

use torpor_proto::operator::{OperatorResponse, Progress, RequestTime};
use torpor_proto::placement::PlacementResponse;
use torpor_proto::version::{ClusterVersion, NodeVersion};
use torpor_proto::{Error, NodeId};

use crate::directory::{DirectoryCommand, Step};
use crate::scheduler::Context;

const MAX_NAMED_NODES: usize = 10;

/// Prepares the highest version that every node supports, and then reports the nodes that lack it.
pub(crate) fn plan_finalization(
    time: Option<RequestTime>,
    context: &Context,
) -> Result<Step, Error> {
    let current = context.directory.version;
    let running_versions = list_versions(context)
        .filter_map(|(node, version)| version.filter(|_| context.liveness.is_up(node)));
    let supported_versions = Vec::from_iter(running_versions.map(|version| version.supported));
    let newest = supported_versions.iter().copied().fold(current.active, Ord::max);
    if current.prepared > current.active || newest == current.active {
        return Ok(report_progress(context));
    }
    // A node that is down can return with any binary.
    if let Some(nodes) = name_nodes(context, |node, _| context.liveness.is_unknown(node)) {
        return Err(Error::Unavailable(format!("no report has arrived from {nodes} yet")));
    }
    let is_down = |node, _| !context.liveness.is_up(node) || context.liveness.is_stopping(node);
    if let Some(nodes) = name_nodes(context, is_down) {
        return Err(Error::InvalidArgument(format!(
            "cannot finalize the upgrade without {nodes}; start or remove every node that is down"
        )));
    }
    let is_outdated =
        |_, it: Option<NodeVersion>| it.is_none_or(|it| it.supported <= current.active);
    if let Some(nodes) = name_nodes(context, is_outdated) {
        return Err(Error::InvalidArgument(format!(
            "cannot finalize the upgrade to version {newest}; first restart {nodes} with the new \
             release"
        )));
    }
    // A node that has just stopped still counts as up.
    let precedes_request = |node, _| {
        let silence = context.liveness.get_silence(node).unwrap_or_default();
        time.is_some_and(|time| context.current_ts.saturating_sub(silence) < time.issued_ts)
    };
    if let Some(nodes) = name_nodes(context, precedes_request) {
        return Err(Error::Unavailable(format!(
            "no report has arrived from {nodes} since the request"
        )));
    }
    let prepared = supported_versions.into_iter().fold(newest, Ord::min);
    Ok(Step::Propose(DirectoryCommand::RaiseVersion(ClusterVersion { prepared, ..current })))
}

/// Returns the next step that needs no request, so a finalization outlasts its caller and its leader.
///
/// Joins change the directory too, so every node either counts here or joins at the active version.
pub(crate) fn continue_finalization(context: &Context) -> Option<DirectoryCommand> {
    let (current, stored) = (context.directory.version, context.config.version.get_stored());
    // `torpor init` and a recovery give the version to the members' data directories.
    if current.is_behind(stored) {
        return Some(DirectoryCommand::RaiseVersion(stored));
    }
    let is_prepared = |version: NodeVersion| version.stored.prepared >= current.prepared;
    (current.prepared > current.active
        && list_versions(context).all(|(_, version)| version.is_some_and(is_prepared)))
    .then(|| DirectoryCommand::RaiseVersion(ClusterVersion::new_finalized(current.prepared)))
}

/// Counts two steps for each node. After the activation, a node that is down learns it on its return.
fn report_progress(context: &Context) -> Step {
    let current = context.directory.version;
    let is_active = current.active == current.prepared;
    let is_awaited = |node, version: Option<NodeVersion>| match version {
        _ if is_active && !context.liveness.is_up(node) => false,
        _ => version.is_none_or(|version| version.stored.is_behind(current)),
    };
    let awaited_count = list_versions(context).filter(|(node, it)| is_awaited(*node, *it)).count();
    let later_step_count = if is_active { 0 } else { list_versions(context).count() };
    let step = if is_active { "activate" } else { "prepare" };
    Step::Respond(PlacementResponse::Operator(OperatorResponse::Progress(Progress {
        remaining_count: (awaited_count + later_step_count) as u64,
        blocker: name_nodes(context, is_awaited).map(|nodes| {
            format!(
                "waiting for {nodes} to {step} version {}; the finalization continues by itself \
                 once every node runs the new release or is removed",
                current.prepared
            )
        }),
        ..Progress::default()
    })))
}

/// Lists every node that has not been removed, with its latest report.
fn list_versions(context: &Context) -> impl Iterator<Item = (NodeId, Option<NodeVersion>)> {
    let nodes = context.directory.list_nodes(context.config);
    nodes.map(|node| (node.id, context.liveness.find_version(node.id, context.config)))
}

/// Returns `None` if no node satisfies `predicate`.
fn name_nodes(
    context: &Context,
    predicate: impl Fn(NodeId, Option<NodeVersion>) -> bool,
) -> Option<String> {
    let nodes = list_versions(context).filter(|(node, version)| predicate(*node, *version));
    let ids = Vec::from_iter(nodes.map(|(node, _)| node.to_string()));
    match ids.split_at_checked(MAX_NAMED_NODES).unwrap_or((&ids, &[])) {
        ([], _) => None,
        ([id], _) => Some(format!("node {id}")),
        (named, []) => Some(format!("nodes {}", named.join(", "))),
        (named, others) => Some(format!("nodes {} and {} more", named.join(", "), others.len())),
    }
}
