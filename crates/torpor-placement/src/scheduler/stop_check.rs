//! Whether nodes can stop together.

use std::collections::BTreeSet;
use std::time::Duration;

use torpor_proto::operator::OperatorResponse;
use torpor_proto::{Error, NodeId, Timestamp};

use super::majority::{Defect, EVIDENCE_TIMEOUT, MajorityLoss, find_loss, find_reported_defect};
use super::node_requests::find_store;
use super::{Context, Scheduler, make_response};
use crate::directory::Step;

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
            .or_else(|| find_loss_after_move(&stores, find_defect, context))
            .or_else(|| self.find_missing_evidence(&stores, request_ts, context));
        let member_loss = find_member_loss(&members, request_ts, context);
        Ok(make_check_response(member_loss.into_iter().chain(store_loss).collect()))
    }
}

/// A move can make its target a voter between this check and the stop. A removal instead cancels it.
fn find_loss_after_move(
    stopped: &BTreeSet<NodeId>,
    find_defect: impl Fn(NodeId) -> Option<Defect>,
    context: &Context,
) -> Option<MajorityLoss> {
    context.directory.regions.list_moving_regions().find_map(|region| {
        let change =
            region.record.replica_move.as_ref().filter(|it| stopped.contains(&it.to.store))?;
        let (id, from, to) = (region.record.id, change.from.store, change.to.store);
        let mut others =
            region.record.get_stores().into_iter().filter(|it| ![from, to].contains(it));
        let other =
            others.find(|store| stopped.contains(store) || find_defect(*store).is_some())?;
        let defect = find_defect(other).map_or(String::new(), |defect| format!(" ({defect})"));
        let reason = format!(
            "region {id} is moving to store {to}, and then has no majority without it and store \
             {other}{defect}"
        );
        Some(MajorityLoss { reason, is_pending: false })
    })
}

pub(super) fn make_check_response(losses: Vec<MajorityLoss>) -> Step {
    let (pending, certain): (Vec<_>, Vec<_>) = losses.into_iter().partition(|it| it.is_pending);
    make_response(match certain.is_empty() && !pending.is_empty() {
        true => OperatorResponse::Pending,
        false => OperatorResponse::StopCheck(certain.into_iter().map(|it| it.reason).collect()),
    })
}

/// The remaining members must have the log, and have completed a round trip with each other since
/// `request_ts`. A member that has just exited still counts as up.
fn find_member_loss(
    stopped: &BTreeSet<NodeId>,
    request_ts: Timestamp,
    context: &Context,
) -> Option<MajorityLoss> {
    let Context { now, current_ts, directory, liveness, links, .. } = *context;
    let has_quorum = |is_usable: &dyn Fn(NodeId) -> bool| {
        directory.membership.has_quorum(|member| !stopped.contains(&member) && is_usable(member))
    };
    if !has_quorum(&|member| liveness.is_up(member)) {
        let reason = "fewer than 2 of the 3 placement members would be running".into();
        return Some(MajorityLoss { reason, is_pending: false });
    }
    let age_ms = current_ts.physical_ms().saturating_sub(request_ts.physical_ms());
    let (leader, age) = (context.config.id, Duration::from_millis(age_ms));
    let requested_at = now.saturating_sub(age);
    let is_confirmed = |member| {
        let has_link = match stopped.contains(&leader) {
            true => links.has_third_round_trip_since(member, requested_at),
            false => links.has_round_trip_since(member, requested_at),
        };
        member == leader || (has_link && context.caught_up_members.contains(&Some(member)))
    };
    (!has_quorum(&is_confirmed)).then(|| MajorityLoss {
        reason: "the remaining placement members have not confirmed that 2 of them run, have \
                 caught up and reach each other"
            .into(),
        is_pending: age < EVIDENCE_TIMEOUT,
    })
}
