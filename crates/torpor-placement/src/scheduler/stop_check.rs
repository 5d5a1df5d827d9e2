//! Whether nodes can stop together.

use std::collections::BTreeSet;
use std::time::Duration;

use torpor_proto::check::DiskState;
use torpor_proto::operator::OperatorResponse;
use torpor_proto::{Error, NodeId, Timestamp};

use super::majority::{
    Defect, EVIDENCE_TIMEOUT, Evidence, MajorityLoss, find_loss, find_reported_defect,
    get_min_evidence_ts,
};
use super::node_requests::find_store;
use super::{Context, Scheduler, make_response};
use crate::clock::RunningTime;
use crate::directory::{Copyset, Step, to_copyset};

/// A store does not count while the resolved timestamp of any of its replicas is older than this.
const MAX_CAUGHT_UP_LAG_MS: u64 = 2000;

impl Scheduler {
    pub(super) fn check_stop(
        &mut self,
        nodes: &[NodeId],
        request_ts: Timestamp,
        context: &Context,
    ) -> Result<Step, Error> {
        let (members, stores): (BTreeSet<NodeId>, BTreeSet<NodeId>) =
            nodes.iter().partition(|node| context.directory.membership.has_member(**node));
        stores.iter().try_for_each(|store| find_store(*store, context).map(drop))?;
        let find_defect = |store| {
            let report = context.liveness.get_latest_report(store).unwrap_or_default();
            match find_reported_defect(store, context) {
                defect @ Some(Defect::Unavailable) => defect,
                _ if report.resolved_lag_ms > MAX_CAUGHT_UP_LAG_MS => Some(Defect::Lagging),
                defect => defect,
            }
        };
        let store_loss = find_loss(&stores, |store, _| find_defect(store), context)
            .or_else(|| find_loss_after_move(&stores, |store, _, _| find_defect(store), context))
            .or_else(|| self.find_missing_evidence(&stores, request_ts, context))
            .or_else(|| find_loss(&stores, |store, _| self.find_space_defect(store), context))
            .or_else(|| self.find_missing_move_evidence(&stores, request_ts, context));
        let member_loss = find_member_loss(&members, &stores, request_ts, context);
        Ok(make_check_response(member_loss.into_iter().chain(store_loss).collect()))
    }

    /// The next write of such a store can block. A drain or a removal still begins, since it can be the remedy.
    fn find_space_defect(&self, store: NodeId) -> Option<Defect> {
        (self.audits.find_audit(store)?.disk_state >= DiskState::Exhausted)
            .then_some(Defect::NoSpace)
    }

    /// Applies the rule to the voters that stay in each move to one of `stopped`.
    fn find_missing_move_evidence(
        &mut self,
        stopped: &BTreeSet<NodeId>,
        request_ts: Timestamp,
        context: &Context,
    ) -> Option<MajorityLoss> {
        let min_ts = get_min_evidence_ts(request_ts, context);
        let find_defect = |store, copyset, from| {
            let evidence = Evidence { audits: &self.audits, stopped: &[from].into(), min_ts };
            let defect = evidence.find_defect(store, copyset, context);
            if defect.is_some() {
                self.audits.renew_demand(store, context.now);
            }
            defect.or(self.find_space_defect(store))
        };
        let loss = find_loss_after_move(stopped, find_defect, context)?;
        Some(MajorityLoss { is_pending: min_ts == request_ts, ..loss })
    }
}

/// A move can make its target a voter between this check and the stop. A removal instead cancels it.
/// `find_defect` gets every voter that stays, with its copyset and the store that leaves.
fn find_loss_after_move(
    stopped: &BTreeSet<NodeId>,
    mut find_defect: impl FnMut(NodeId, Copyset, NodeId) -> Option<Defect>,
    context: &Context,
) -> Option<MajorityLoss> {
    let losses = context.directory.regions.list_moving_regions().filter_map(|region| {
        let change =
            region.record.replica_move.as_ref().filter(|it| stopped.contains(&it.to.store))?;
        let (id, from, to) = (region.record.id, change.from.store, change.to.store);
        let copyset = to_copyset(region.record.get_stores());
        let others = copyset.into_iter().filter(|it| ![from, to].contains(it));
        let (other, defect) = (others.map(|store| (store, find_defect(store, copyset, from))))
            .filter(|(store, defect)| stopped.contains(store) || defect.is_some())
            .min()?;
        let defect = defect.map_or(String::new(), |defect| format!(" ({defect})"));
        let reason = format!(
            "region {id} is moving to store {to}, and then has no majority without it and store \
             {other}{defect}"
        );
        Some(MajorityLoss { reason, is_pending: false })
    });
    losses.last()
}

pub(super) fn make_check_response(losses: Vec<MajorityLoss>) -> Step {
    let (pending, certain): (Vec<_>, Vec<_>) = losses.into_iter().partition(|it| it.is_pending);
    make_response(match certain.is_empty() && !pending.is_empty() {
        true => OperatorResponse::Pending,
        false => OperatorResponse::StopCheck(certain.into_iter().map(|it| it.reason).collect()),
    })
}

fn find_member_loss(
    members: &BTreeSet<NodeId>,
    stores: &BTreeSet<NodeId>,
    request_ts: Timestamp,
    context: &Context,
) -> Option<MajorityLoss> {
    let Context { now, current_ts, directory, liveness, .. } = *context;
    let members = &add_stopping_nodes(members, directory.membership.list_members(), context);
    let stores = &add_stopping_nodes(stores, directory.list_stores().map(|it| it.info.id), context);
    if !directory.membership.has_quorum(|it| !members.contains(&it) && liveness.is_up(it)) {
        let mut reason = String::from("fewer than 2 of the 3 placement members would be running");
        for member in members.iter().filter(|it| liveness.is_up(**it) && liveness.is_stopping(**it))
        {
            reason += &format!("; member {member} is stopping");
        }
        return Some(MajorityLoss { reason, is_pending: false });
    }
    let age =
        Duration::from_millis(current_ts.physical_ms().saturating_sub(request_ts.physical_ms()));
    let min_time = now.saturating_sub(age.min(EVIDENCE_TIMEOUT));
    let reason = if !has_confirmed_majority(members, min_time, context) {
        "the remaining placement members have not confirmed that 2 of them run, have caught up, can \
         write their logs and reach each other"
            .into()
    } else {
        match count_disconnected_regions(members, stores, min_time, context) {
            0 if has_witnesses(members, stores, min_time, context) => return None,
            0 => "only 2 placement members would be running, and they need running stores in two \
                  zones to answer"
                .into(),
            region_count => format!(
                "no remaining store of {region_count} regions has confirmed that it reaches a \
                 remaining placement member"
            ),
        }
    };
    Some(MajorityLoss { reason, is_pending: age < EVIDENCE_TIMEOUT })
}

/// Returns `named` and those `candidates` that are stopping. Such a node answers normally until it exits.
fn add_stopping_nodes(
    named: &BTreeSet<NodeId>,
    candidates: impl Iterator<Item = NodeId>,
    context: &Context,
) -> BTreeSet<NodeId> {
    let liveness = context.liveness;
    let stopping = candidates.filter(|node| liveness.is_up(*node) && liveness.is_stopping(*node));
    stopping.chain(named.iter().copied()).collect()
}

/// Since `min_time`, the remaining members must have synced an entry and completed a round trip with
/// each other. A member that has just exited still counts as up, and one whose disk hangs still answers.
fn has_confirmed_majority(
    stopped: &BTreeSet<NodeId>,
    min_time: RunningTime,
    context: &Context,
) -> bool {
    let (Context { links, log_syncs, .. }, leader) = (context, context.config.id);
    context.directory.membership.has_quorum(|member| {
        let has_link = match stopped.contains(&leader) {
            true => links.has_third_round_trip_since(member, min_time),
            false => member == leader || links.has_round_trip_since(member, min_time),
        };
        !stopped.contains(&member) && has_link && log_syncs.has_synced_since(member, min_time)
    })
}

/// The service answers only once all members have an entry, or stores of two zones certify it.
fn has_witnesses(
    members: &BTreeSet<NodeId>,
    stores: &BTreeSet<NodeId>,
    min_time: RunningTime,
    context: &Context,
) -> bool {
    let Context { directory, liveness, .. } = *context;
    // A member that has just exited still counts as up.
    let is_running = |it| context.log_syncs.has_synced_since(it, min_time);
    // Nothing needs a certificate before the regions exist.
    if directory.count_regions() == 0
        || (members.is_empty() && directory.membership.list_members().all(is_running))
    {
        return true;
    }
    let can_certify = |store| {
        // A store that has just exited still counts as up. If only stores stop, the audits show that.
        !stores.contains(&store)
            && liveness.is_up(store)
            && liveness.get_latest_report(store).is_some_and(|it| it.health.can_follow())
            && (members.is_empty() || reaches_remaining_member(store, members, min_time, context))
    };
    context.witness_sets.can_certify(can_certify)
}

/// Counts the regions with a running voter that would get no timestamps without `members` and `stores`.
fn count_disconnected_regions(
    members: &BTreeSet<NodeId>,
    stores: &BTreeSet<NodeId>,
    min_time: RunningTime,
    context: &Context,
) -> u64 {
    // The audits show that the remaining stores get timestamps.
    if members.is_empty() {
        return 0;
    }
    let Context { directory, liveness, .. } = *context;
    let is_connected = |store: &NodeId| {
        !stores.contains(store) && reaches_remaining_member(*store, members, min_time, context)
    };
    directory.regions.totals.count_regions(|copyset| {
        copyset.iter().any(|store| liveness.is_up(*store)) && !copyset.iter().any(is_connected)
    })
}

fn reaches_remaining_member(
    store: NodeId,
    stopped_members: &BTreeSet<NodeId>,
    min_time: RunningTime,
    context: &Context,
) -> bool {
    (context.directory.membership.list_members())
        .filter(|member| !stopped_members.contains(member))
        .any(|member| context.liveness.has_reported_since(store, member, min_time))
}
