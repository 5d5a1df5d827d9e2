//! An operator's requests about nodes and settings.

use std::time::Duration;

use rustc_hash::FxHashMap;
use torpor_proto::check::Health;
use torpor_proto::operator::{
    ClusterSettings, NodeList, NodeState, NodeSummary, OperatorResponse, Progress, Setting,
};
use torpor_proto::placement::{NodeInfo, NodeRole};
use torpor_proto::region::{MovePhase, RegionAction};
use torpor_proto::{Error, NodeId};

use super::majority::describe_removal_loss;
use super::stalls::describe_stalled_moves;
use super::view::View;
use super::{Context, Scheduler, make_response};
use crate::directory::{DirectoryCommand, NodeRecord, Step, StoreState};

const MIN_SETTING_DURATION: Duration = Duration::from_secs(1);
const MAX_SETTING_DURATION: Duration = Duration::from_secs(10 * 365 * 24 * 60 * 60);

pub(super) fn find_store<'a>(id: NodeId, context: &Context<'a>) -> Result<&'a NodeRecord, Error> {
    let store = context.directory.find_node(id).filter(|node| node.info.role == NodeRole::Store);
    store.ok_or_else(|| {
        Error::InvalidArgument(match context.directory.membership.has_member(id) {
            true => format!("node {id} is a placement member, not a store"),
            // A rebuilt directory has a record of each store that a region names.
            false if id.get_generation() < context.directory.get_last_node_id().get_generation() => {
                format!(
                    "the cluster has no store with ID {id}; if it has been removed, no region names \
                     it any more, so omit it"
                )
            }
            false => format!("the cluster has no store with ID {id}"),
        })
    })
}

pub(super) fn find_present_store<'a>(
    id: NodeId,
    context: &Context<'a>,
) -> Result<&'a NodeRecord, Error> {
    match find_store(id, context)? {
        store if store.state.is_removed() => Err(Error::InvalidArgument(format!(
            "store {id} has been removed, and cannot come back"
        ))),
        store => Ok(store),
    }
}

fn propose_state(store: &NodeRecord, state: StoreState) -> Result<Step, Error> {
    Ok(Step::Propose(DirectoryCommand::PutNodes(vec![store.with_state(state)])))
}

pub(super) fn plan_undo_drain(id: NodeId, context: &Context) -> Result<Step, Error> {
    match find_present_store(id, context)? {
        store if store.state == StoreState::Draining => propose_state(store, StoreState::Active),
        _ => Ok(make_response(OperatorResponse::Progress(Progress::default()))),
    }
}

/// Cancels a replacement whose new member `id` is still a learner, and thus part of no majority.
/// Returns `None` for a store, and for a member that can only be replaced.
fn plan_member_removal(id: NodeId, context: &Context) -> Option<Step> {
    let directory = context.directory;
    directory.find_node(id).filter(|node| node.info.role == NodeRole::Placement)?;
    if directory.is_member_removed(id) {
        return Some(make_response(OperatorResponse::Progress(Progress::default())));
    }
    let mut membership = directory.membership;
    membership.replacement.take_if(|it| it.to == id && it.phase == MovePhase::Learning)?;
    Some(Step::Propose(DirectoryCommand::SetMembership { membership, joined: None }))
}

pub(crate) fn apply_settings(
    mut settings: ClusterSettings,
    changes: &[Setting],
) -> Result<ClusterSettings, Error> {
    let check_duration = |name: &str, value: Duration| {
        (MIN_SETTING_DURATION..=MAX_SETTING_DURATION).contains(&value).then_some(value).ok_or_else(
            || {
                Error::InvalidArgument(format!(
                    "{name} is {value:?}; expected 1 second to 10 years"
                ))
            },
        )
    };
    for change in changes {
        match *change {
            Setting::StoreDownTimeout(value) => {
                settings.store_down_timeout = check_duration("the store down timeout", value)?
            }
            Setting::HistoryRetention(value) => {
                settings.history_retention = check_duration("the history retention", value)?
            }
            Setting::RetryWindow(value) => {
                settings.retry_window = check_duration("the retry window", value)?
            }
            Setting::Balancing(value) => settings.is_balancing_enabled = value,
            Setting::Merging(value) => settings.is_merging_enabled = value,
        }
    }
    Ok(settings)
}

pub(super) fn plan_settings(changes: &[Setting], context: &Context) -> Result<Step, Error> {
    let settings = apply_settings(context.directory.settings, changes)?;
    Ok(match settings == context.directory.settings {
        true => make_response(OperatorResponse::Settings(settings)),
        false => Step::Propose(DirectoryCommand::SetSettings(settings)),
    })
}

/// Says why the zone of `store` cannot do without it. Other leaving stores may still need it as their
/// target, so this does not depend on its own replicas.
fn describe_zone_loss(store: &NodeRecord, context: &Context) -> Option<String> {
    let NodeInfo { id, zone, .. } = &store.info;
    let has_other_store = (context.directory.list_stores())
        .any(|it| it.info.id != *id && it.info.zone == *zone && it.state == StoreState::Active);
    (!has_other_store && context.directory.count_regions() > 0).then(|| {
        format!(
            "zone {zone:?} has no other active store, and each region keeps one replica per zone; \
             add a store to that zone"
        )
    })
}

/// Counts the regions that name `store` as a voter or a learner.
fn count_replicas(store: NodeId, context: &Context) -> Progress {
    let (table, mut progress) = (&context.directory.regions, Progress::default());
    for (_, totals) in table.totals.copysets.iter().filter(|(it, _)| it.contains(&store)) {
        progress.remaining_count += totals.count_regions();
        progress.remaining_bytes += totals.size_bytes;
    }
    let learners = table.list_moving_regions().filter(|region| {
        let change = region.record.replica_move.as_ref();
        change.is_some_and(|it| it.from.store == store || it.to.store == store)
            && !region.record.get_stores().contains(&store)
    });
    progress.remaining_count += learners.count() as u64;
    progress
}

impl Scheduler {
    pub(super) fn plan_drain(&mut self, id: NodeId, context: &Context) -> Result<Step, Error> {
        let store = find_present_store(id, context)?;
        if store.state == StoreState::Draining {
            let progress = self.get_evacuation_progress(store, context);
            return Ok(make_response(OperatorResponse::Progress(progress)));
        }
        if let Some(reason) = self.describe_evacuation_refusal(store, context) {
            return Err(Error::InvalidArgument(format!("cannot drain store {id}: {reason}")));
        }
        self.start_evacuation(store, StoreState::Draining, "drain", context)
    }

    /// It is complete only once no region names the store, whose disk may then be wiped.
    pub(super) fn plan_removal(&mut self, id: NodeId, context: &Context) -> Result<Step, Error> {
        if let Some(step) = plan_member_removal(id, context) {
            return Ok(step);
        }
        let store = find_store(id, context)?;
        if store.state.is_removed() {
            let mut progress = self.get_evacuation_progress(store, context);
            progress.blocker = progress.blocker.map(|reason| {
                format!("the removal has begun and continues by itself, but {reason}")
            });
            return match store.state == StoreState::Removing && progress.remaining_count == 0 {
                true => propose_state(store, StoreState::Removed),
                false => Ok(make_response(OperatorResponse::Progress(progress))),
            };
        }
        let refusal = describe_removal_loss(id, context);
        if let Some(reason) = refusal.or_else(|| self.describe_evacuation_refusal(store, context)) {
            return Err(Error::InvalidArgument(format!("cannot remove store {id}: {reason}")));
        }
        // A drained store keeps its condition, so no other event would complete its removal.
        self.is_retry_needed = true;
        self.start_evacuation(store, StoreState::Removing, "removal", context)
    }

    fn start_evacuation(
        &mut self,
        store: &NodeRecord,
        state: StoreState,
        change_name: &str,
        context: &Context,
    ) -> Result<Step, Error> {
        let Some(delay) = self.find_removal_delay(store.info.id, context) else {
            return propose_state(store, state);
        };
        let progress = count_replicas(store.info.id, context);
        Ok(make_response(OperatorResponse::Progress(Progress {
            remaining_count: progress.remaining_count.max(1),
            blocker: Some(format!("the {change_name} has not begun: {}", delay.reason)),
            ..progress
        })))
    }

    fn describe_evacuation_refusal(&self, store: &NodeRecord, context: &Context) -> Option<String> {
        describe_zone_loss(store, context)
            .or_else(|| self.describe_evacuation_blocker(store, context))
    }

    /// Says why some replicas of `store` cannot move at all.
    fn describe_evacuation_blocker(&self, store: &NodeRecord, context: &Context) -> Option<String> {
        let (id, zone, totals) =
            (store.info.id, &store.info.zone, &context.directory.regions.totals);
        let has_target = self.conditions.list_repair_targets(id, context).next().is_some();
        let voter_count = totals.count_regions(|it| it.contains(&id));
        if voter_count > 0 && !has_target {
            return Some(format!(
                "no other store in zone {zone:?} can take its {voter_count} replicas, and each region \
                 keeps one replica per zone; add a store to that zone"
            ));
        }
        let stuck_count =
            totals.count_regions(|it| it.contains(&id) && !self.conditions.has_live_majority(*it));
        (stuck_count > 0).then(|| format!("{stuck_count} of its regions have no majority"))
    }

    pub(super) fn get_evacuation_progress(
        &self,
        store: &NodeRecord,
        context: &Context,
    ) -> Progress {
        let (id, mut transfers, mut other_transfers) = (store.info.id, Vec::new(), Vec::new());
        let mut progress = count_replicas(id, context);
        for operation in self.operations.list_operations() {
            let Some(RegionAction::Move { from, to }) = operation.action else { continue };
            if from == id { &mut transfers } else { &mut other_transfers }
                .extend(operation.find_transfer());
            // The directory does not show this learner yet.
            progress.remaining_count +=
                u64::from(to == id && operation.region.record.replica_move.is_none());
        }
        if progress.remaining_count > 0 {
            // The moves of other stores can occupy the targets, or go first.
            let transfers = if transfers.is_empty() { other_transfers } else { transfers };
            progress.blocker = (self.describe_evacuation_blocker(store, context))
                .or_else(|| describe_stalled_moves(&transfers, &self.conditions, context));
        }
        progress
    }

    pub(super) fn list_nodes(&self, context: &Context) -> Step {
        let Context { directory, config, .. } = *context;
        let mut view = View::from_directory(directory, &self.conditions);
        for (_, region) in self.hot_regions.list_regions() {
            view.add_load(region, region.stores, 1);
        }
        let unfinished = (directory.list_stores()).filter(|it| {
            it.state == StoreState::Removed && view.get_store(it.info.id).replica_count > 0
        });
        let infos = (directory.list_nodes(config))
            .filter(|it| context.liveness.is_join_safe(it, context.safe_node_id, directory))
            .chain(unfinished.map(|store| &store.info));
        let mut nodes: FxHashMap<_, _> =
            infos.map(|info| (info.id, summarize_node(info, &view, context))).collect();
        for operation in self.operations.list_operations() {
            if let Some(RegionAction::Move { from, to }) = operation.action {
                nodes.entry(from).and_modify(|node| node.outgoing_move_count += 1);
                nodes.entry(to).and_modify(|node| node.incoming_move_count += 1);
            }
        }
        let mut nodes = Vec::from_iter(nodes.into_values());
        nodes.sort_unstable_by_key(|node| node.info.id);
        let operation_count =
            self.operations.list_operations().filter(|it| it.action.is_some()).count() as u64;
        make_response(OperatorResponse::Nodes(NodeList {
            placement_leader: config.id,
            nodes,
            operation_count,
            version: directory.version,
        }))
    }
}

fn summarize_node(info: &NodeInfo, view: &View, context: &Context) -> NodeSummary {
    let Context { directory, liveness, .. } = *context;
    let (id, store) = (info.id, view.get_store(info.id));
    let is_joining = directory.membership.replacement.is_some_and(|change| change.to == id);
    let state = match directory.find_node(id).map(|node| node.state) {
        _ if is_joining => NodeState::Joining,
        None | Some(StoreState::Active) => NodeState::Active,
        Some(StoreState::Draining) => NodeState::Draining,
        Some(StoreState::Removing | StoreState::Removed) => NodeState::Removed,
    };
    let health = liveness.get_latest_report(id).unwrap_or_default().health;
    let is_disk_stalled = liveness.is_log_stalled(id)
        || matches!(health, Health::DiskStalled | Health::EngineStalled);
    NodeSummary {
        info: info.clone(),
        state,
        down_duration: (!liveness.is_up(id))
            .then(|| liveness.get_silence(id).unwrap_or(liveness.get_listening_duration(id))),
        is_unknown: liveness.is_unknown(id),
        is_disk_stalled: is_disk_stalled && liveness.is_up(id),
        report: liveness.get_status_report(id, context.directory),
        replica_count: store.replica_count,
        preferred_leader_count: store.leader_count,
        size_bytes: store.size_bytes,
        write_rate: store.load.write_rate as u64,
        neighbor_count: store.count_neighbors() as u32,
        incoming_move_count: 0,
        outgoing_move_count: 0,
        version: liveness.find_version(id, context.config),
    }
}
