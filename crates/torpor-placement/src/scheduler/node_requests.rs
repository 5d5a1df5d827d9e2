//! An operator's requests about nodes and settings.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::FxHashMap;
use torpor_proto::operator::{
    NodeList, NodeState, NodeSummary, OperatorResponse, Progress, Setting,
};
use torpor_proto::placement::{NodeInfo, NodeRole};
use torpor_proto::region::{MovePhase, RegionAction, ResolvedBlocker};
use torpor_proto::{Error, NodeId};

use super::operations::{Operation, apply_action};
use super::view::View;
use super::{Context, Scheduler, make_response};
use crate::directory::{Copyset, DirectoryCommand, NodeRecord, Step, StoreState};
use crate::status::Liveness;

/// A store that has returned counts toward a majority for a stop or a removal after this long, by when
/// its leaders have found the replicas that are behind.
const MIN_HEALTHY_DURATION: Duration = Duration::from_secs(2);
/// It does not count while the resolved timestamp of one of its replicas is older than this.
const MAX_CAUGHT_UP_LAG_MS: u64 = 2000;
const UNAVAILABLE_DEFECT: &str = "not available";
const LOG_ONLY_DEFECT: &str = "one of its replicas waits for its snapshot";
const LAGGING_DEFECT: &str = "its replicas are catching up";
const RETURNED_DEFECT: &str = "it has just returned";
const MIN_SETTING_DURATION: Duration = Duration::from_secs(1);
const MAX_SETTING_DURATION: Duration = Duration::from_secs(10 * 365 * 24 * 60 * 60);

pub(super) fn find_store<'a>(id: NodeId, context: &Context<'a>) -> Result<&'a NodeRecord, Error> {
    let store = context.directory.find_node(id).filter(|node| node.info.role == NodeRole::Store);
    store.ok_or_else(|| {
        Error::InvalidArgument(match context.directory.membership.has_member(id) {
            true => format!("node {id} is a placement member, not a store"),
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

pub(super) fn plan_settings(changes: &[Setting], context: &Context) -> Result<Step, Error> {
    let check_duration = |name: &str, value: Duration| {
        (MIN_SETTING_DURATION..=MAX_SETTING_DURATION).contains(&value).then_some(value).ok_or_else(
            || {
                Error::InvalidArgument(format!(
                    "{name} is {value:?}; expected 1 second to 10 years"
                ))
            },
        )
    };
    let mut settings = context.directory.settings;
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
    Ok(match settings == context.directory.settings {
        true => make_response(OperatorResponse::Settings(settings)),
        false => Step::Propose(DirectoryCommand::SetSettings(settings)),
    })
}

pub(super) fn check_stop(nodes: &[NodeId], context: &Context) -> Result<Step, Error> {
    let Context { directory, liveness, .. } = *context;
    let (members, stores): (BTreeSet<NodeId>, BTreeSet<NodeId>) =
        nodes.iter().partition(|node| directory.membership.has_member(**node));
    stores.iter().try_for_each(|store| find_store(*store, context).map(drop))?;
    let mut reasons = Vec::new();
    if !directory
        .membership
        .has_quorum(|member| liveness.is_up(member) && !members.contains(&member))
    {
        reasons.push("fewer than 2 of the 3 placement members would be running".into());
    }
    reasons.extend(describe_stop_loss(&stores, context));
    Ok(make_response(OperatorResponse::StopCheck(reasons)))
}

/// Says which regions on `stopped` would be left with fewer than two voters that have caught up, if any.
pub(super) fn describe_stop_loss(stopped: &BTreeSet<NodeId>, context: &Context) -> Option<String> {
    let get_defect = |store| describe_store_defect(store, context.liveness);
    describe_loss_by_defects(stopped, get_defect, context)
}

/// Says why `store` does not count toward a majority for a stop or a retirement, if it does not.
fn describe_store_defect(store: NodeId, liveness: Liveness) -> Option<&'static str> {
    let lag_ms = liveness.get_latest_report(store).map_or(0, |report| report.resolved_lag_ms);
    match liveness.get_healthy_duration(store) {
        None => Some(UNAVAILABLE_DEFECT),
        _ if liveness.has_lagging_voters(store) || lag_ms > MAX_CAUGHT_UP_LAG_MS => {
            Some(LAGGING_DEFECT)
        }
        _ if has_log_only_replica(store, liveness) => Some(LOG_ONLY_DEFECT),
        Some(duration) => (duration < MIN_HEALTHY_DURATION).then_some(RETURNED_DEFECT),
    }
}

fn has_log_only_replica(store: NodeId, liveness: Liveness) -> bool {
    liveness.get_latest_report(store).is_some_and(|report| report.log_only_count > 0)
}

/// A removed store can never join again, so its regions must have a majority with data without it.
pub(super) fn describe_removal_loss(id: NodeId, context: &Context) -> Option<String> {
    let get_defect = |other| {
        if !context.liveness.is_up(other) || find_present_store(other, context).is_err() {
            return Some(UNAVAILABLE_DEFECT);
        }
        has_log_only_replica(other, context.liveness).then_some(LOG_ONLY_DEFECT)
    };
    describe_loss_by_defects(&[id].into(), get_defect, context)
}

/// Says why the removal of `id` must wait. A write that a remaining voter still lacks would be left on
/// one disk.
pub(super) fn describe_removal_delay(id: NodeId, context: &Context) -> Option<String> {
    let liveness = context.liveness;
    // Other lag can be permanent, like that of a region that a recovery has refused.
    let has_apply_lag = |store| {
        liveness.get_latest_report(store).is_some_and(|report| {
            let blocker = report.slowest_replica.and_then(|replica| replica.blocker);
            report.resolved_lag_ms > MAX_CAUGHT_UP_LAG_MS
                && blocker == Some(ResolvedBlocker::ApplyLag)
        })
    };
    let get_defect = |other| match liveness.get_healthy_duration(other) {
        None => Some(UNAVAILABLE_DEFECT),
        _ if liveness.has_lagging_voters(other) || has_apply_lag(other) => Some(LAGGING_DEFECT),
        Some(duration) => (duration < MIN_HEALTHY_DURATION).then_some(RETURNED_DEFECT),
    };
    describe_loss_by_defects(&[id].into(), get_defect, context)
}

/// Says which regions on `stopped` would be left with fewer than two usable voters, if any.
pub(super) fn describe_majority_loss(
    stopped: &BTreeSet<NodeId>,
    is_usable: impl Fn(NodeId) -> bool,
    context: &Context,
) -> Option<String> {
    describe_loss_by_defects(
        stopped,
        |store| (!is_usable(store)).then_some(UNAVAILABLE_DEFECT),
        context,
    )
}

fn describe_loss_by_defects(
    stopped: &BTreeSet<NodeId>,
    get_defect: impl Fn(NodeId) -> Option<&'static str>,
    context: &Context,
) -> Option<String> {
    let table = &context.directory.regions;
    let mut groups: BTreeMap<Copyset, u64> = table
        .totals
        .copysets
        .iter()
        .map(|(copyset, totals)| (*copyset, totals.count_regions()))
        .collect();
    // A move that cannot be canceled any more also needs a majority of its new voters.
    for region in table.list_moving_regions() {
        if let Some(change) =
            region.record.replica_move.as_ref().filter(|it| it.phase == MovePhase::Joint)
        {
            let action = RegionAction::Move { from: change.from.store, to: change.to.store };
            *groups.entry(apply_action(region.record.get_stores(), &action)).or_default() += 1;
        }
    }
    let (mut region_count, mut lost_stores) = (0, BTreeSet::new());
    for (stores, count) in
        groups.into_iter().filter(|(it, _)| it.iter().any(|id| stopped.contains(id)))
    {
        let lost = stores
            .into_iter()
            .filter(|store| stopped.contains(store) || get_defect(*store).is_some());
        if lost.clone().count() >= 2 {
            region_count += count;
            lost_stores.extend(lost);
        }
    }
    let names = Vec::from_iter(lost_stores.iter().map(|store| match get_defect(*store) {
        Some(defect) if !stopped.contains(store) => format!("{store} ({defect})"),
        _ => store.to_string(),
    }));
    (region_count > 0).then(|| {
        format!("{region_count} regions have no majority without stores {}", names.join(", "))
    })
}

impl Scheduler {
    pub(super) fn plan_drain(&mut self, id: NodeId, context: &Context) -> Result<Step, Error> {
        let store = find_present_store(id, context)?;
        let progress = self.get_evacuation_progress(store, context);
        match (store.state, &progress.blocker) {
            (StoreState::Active, Some(blocker)) => {
                Err(Error::InvalidArgument(format!("cannot drain store {id}: {blocker}")))
            }
            (StoreState::Active, None) => propose_state(store, StoreState::Draining),
            _ => Ok(make_response(OperatorResponse::Progress(progress))),
        }
    }

    pub(super) fn plan_removal(&mut self, id: NodeId, context: &Context) -> Result<Step, Error> {
        let store = find_store(id, context)?;
        let progress = self.get_evacuation_progress(store, context);
        if store.state.is_removed() {
            return match store.state == StoreState::Removing && progress.remaining_count == 0 {
                true => propose_state(store, StoreState::Removed),
                false => Ok(make_response(OperatorResponse::Progress(progress))),
            };
        }
        if let Some(reason) = describe_removal_loss(id, context).or(progress.blocker) {
            return Err(Error::InvalidArgument(format!("cannot remove store {id}: {reason}")));
        }
        if let Some(reason) = describe_removal_delay(id, context) {
            return Ok(make_response(OperatorResponse::Progress(Progress {
                remaining_count: progress.remaining_count.max(1),
                blocker: Some(format!("the removal has not begun: {reason}")),
                ..progress
            })));
        }
        // A drained store keeps its condition, so no other event would complete its removal.
        self.is_retry_needed = true;
        propose_state(store, StoreState::Removing)
    }

    fn get_evacuation_progress(&self, store: &NodeRecord, context: &Context) -> Progress {
        let (id, zone, table) = (store.info.id, &store.info.zone, &context.directory.regions);
        let mut progress = Progress::default();
        for (_, totals) in table.totals.copysets.iter().filter(|(copyset, _)| copyset.contains(&id))
        {
            progress.remaining_count += totals.count_regions();
            progress.remaining_bytes += totals.size_bytes;
        }
        let has_target = context.directory.list_stores().any(|other| {
            other.info.id != id
                && other.info.zone == *zone
                && self.conditions.get(other.info.id).can_receive()
        });
        let stuck_count = table
            .totals
            .count_regions(|it| it.contains(&id) && !self.conditions.has_live_majority(*it));
        if progress.remaining_count > 0 && !has_target {
            progress.blocker = Some(format!(
                "no other store in zone {zone:?} can take its {} replicas, and each region keeps one \
                 replica per zone; add a store to that zone",
                progress.remaining_count
            ));
        } else if stuck_count > 0 {
            progress.blocker = Some(format!("{stuck_count} of its regions have no majority"));
        }
        let is_learner = |it: &&Operation| {
            matches!(it.action, Some(RegionAction::Move { from, to }) if from == id || to == id)
                && !it.region.record.get_stores().contains(&id)
        };
        progress.remaining_count +=
            self.operations.list_operations().filter(is_learner).count() as u64;
        progress
    }

    pub(super) fn list_nodes(&self, context: &Context) -> Step {
        let Context { directory, config, .. } = *context;
        let mut view = View::from_directory(directory, &self.conditions);
        for (_, region) in self.hot_regions.list_regions() {
            view.add_write_rate(region.stores, region.write_rate.into());
        }
        let unfinished = (directory.list_stores()).filter(|it| {
            it.state == StoreState::Removed && view.get_store(it.info.id).replica_count > 0
        });
        let infos = directory.list_nodes(config).chain(unfinished.map(|store| &store.info));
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
        }))
    }
}

fn summarize_node(info: &NodeInfo, view: &View, context: &Context) -> NodeSummary {
    let Context { now, directory, liveness, .. } = *context;
    let (id, store) = (info.id, view.get_store(info.id));
    let is_joining = directory.membership.replacement.is_some_and(|change| change.to == id);
    let state = match directory.find_node(id).map(|node| node.state) {
        _ if is_joining => NodeState::Joining,
        None | Some(StoreState::Active) => NodeState::Active,
        Some(StoreState::Draining) => NodeState::Draining,
        Some(StoreState::Removing | StoreState::Removed) => NodeState::Removed,
    };
    NodeSummary {
        info: info.clone(),
        state,
        down_duration: (!liveness.is_up(id)).then(|| liveness.get_silence(id).unwrap_or(now)),
        report: liveness.get_latest_report(id),
        replica_count: store.replica_count,
        preferred_leader_count: store.leader_count,
        size_bytes: store.size_bytes,
        write_rate: store.write_rate,
        neighbor_count: store.count_neighbors() as u32,
        incoming_move_count: 0,
        outgoing_move_count: 0,
    }
}
