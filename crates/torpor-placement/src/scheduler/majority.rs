//! The one rule by which a store may stop or leave.
//!
//! Each of its regions needs two other voters that have *shown*, after the request began, that they
//! hold every commit up to then, can write and reach each other. The absence of a complaint is no
//! evidence: nobody reports the lagging voter of a region without a leader, or an idle store's hung disk.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use torpor_proto::check::Health;
use torpor_proto::region::{MovePhase, RegionAction};
use torpor_proto::{NodeId, Timestamp};

use super::audits::Audits;
use super::operations::apply_action;
use super::{Context, Scheduler};
use crate::clock::RunningTime;
use crate::directory::{Copyset, Directory, to_copyset};
use crate::status::Liveness;

/// A store that has returned counts toward a majority after this long, by when its leaders have usually
/// reported the replicas that are behind. A stop or a removal also needs `Evidence`.
const MIN_HEALTHY_DURATION: Duration = Duration::from_secs(2);
/// Evidence that is older does not count, and evidence that has not arrived after this long is missing.
pub(super) const EVIDENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// A request that is repeated after a longer interval counts as a new one.
const REMOVAL_REQUEST_LIFETIME: Duration = Duration::from_secs(5);

/// Why a store does not count toward a region's majority.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, strum::Display)]
pub(crate) enum Defect {
    #[strum(to_string = "not available")]
    Unavailable,
    #[strum(to_string = "one of its replicas waits for its snapshot")]
    LogOnly,
    #[strum(to_string = "its replicas are catching up")]
    Lagging,
    #[strum(to_string = "it has not reported all of its replicas")]
    MissingReplicas,
    #[strum(to_string = "it has just returned")]
    Returned,
    #[strum(to_string = "it has not confirmed that it holds every acknowledged write")]
    UnconfirmedReplicas,
    #[strum(to_string = "it has not confirmed that it reaches store {peer}")]
    UnconfirmedLink { peer: NodeId },
    #[strum(to_string = "it has not confirmed that it can write to its disks")]
    UnconfirmedSync,
    #[strum(to_string = "its disk has no space")]
    NoSpace,
}

pub(super) struct MajorityLoss {
    pub reason: String,
    /// Only evidence is missing, and it can still arrive.
    pub is_pending: bool,
}

/// When the repeated requests to give up one store began.
pub(super) struct RemovalRequest {
    request_ts: Timestamp,
    was_store_up: bool,
    repeated_at: RunningTime,
}

/// Returns what the regular reports show to be wrong with `store`.
pub(super) fn find_reported_defect(store: NodeId, context: &Context) -> Option<Defect> {
    let Some(healthy_duration) = context.liveness.get_healthy_duration(store) else {
        return Some(Defect::Unavailable);
    };
    // A member that has just started cannot know whether the store has been absent.
    find_replica_defect(store, context.liveness, context.directory)
        .or((healthy_duration < MIN_HEALTHY_DURATION).then_some(Defect::Returned))
}

/// Says why the voters on `store` may lack data. The cluster's health depends on it too.
pub(crate) fn find_replica_defect(
    store: NodeId,
    liveness: Liveness,
    directory: &Directory,
) -> Option<Defect> {
    match liveness.get_healthy_duration(store) {
        _ if liveness.has_lagging_voters(store) => Some(Defect::Lagging),
        _ if has_log_only_replica(store, liveness) => Some(Defect::LogOnly),
        Some(duration) if duration < MIN_HEALTHY_DURATION && liveness.has_been_absent(store) => {
            Some(Defect::Returned)
        }
        _ if !liveness.has_reported_every_voter(store, directory) => Some(Defect::MissingReplicas),
        _ => None,
    }
}

fn has_log_only_replica(store: NodeId, liveness: Liveness) -> bool {
    liveness.get_latest_report(store).is_some_and(|report| report.log_only_count > 0)
}

fn is_removed(store: NodeId, context: &Context) -> bool {
    context.directory.find_node(store).is_none_or(|node| node.state.is_removed())
}

/// Says which regions have no majority with data without store `id`, so that waiting is pointless.
pub(super) fn describe_removal_loss(id: NodeId, context: &Context) -> Option<String> {
    let find_defect = |other, _| match context.liveness.is_up(other) && !is_removed(other, context)
    {
        true => has_log_only_replica(other, context.liveness).then_some(Defect::LogOnly),
        false => Some(Defect::Unavailable),
    };
    Some(find_loss(&[id].into(), find_defect, context)?.reason)
}

impl Scheduler {
    /// Says why a drain, a removal, a replacement or the retirement of `store` must wait.
    pub(super) fn find_removal_delay(
        &mut self,
        store: NodeId,
        context: &Context,
    ) -> Option<MajorityLoss> {
        let (now, was_store_up) = (context.now, context.liveness.is_up(store));
        self.removal_requests.retain(|_, it| now < it.repeated_at + REMOVAL_REQUEST_LIFETIME);
        // A store that has failed during the wait may have acknowledged writes until then.
        let previous =
            self.removal_requests.get(&store).filter(|it| it.was_store_up == was_store_up);
        let request_ts = previous.map_or(context.current_ts, |request| request.request_ts);
        let find_defect = |other| match is_removed(other, context) {
            true => Some(Defect::Unavailable),
            // A lost region can lack a replica for good. The audits show whether it is one of `store`.
            false => {
                find_reported_defect(other, context).filter(|it| *it != Defect::MissingReplicas)
            }
        };
        if let Some(loss) = find_loss(&[store].into(), |other, _| find_defect(other), context) {
            // The wait for evidence begins when the defect has ended.
            self.removal_requests.remove(&store);
            return Some(loss);
        }
        let request = RemovalRequest { request_ts, was_store_up, repeated_at: now };
        self.removal_requests.insert(store, request);
        self.find_missing_evidence(&[store].into(), request_ts, context)
    }

    /// Applies the rule to `stopped`, and requests the evidence that it lacks. The caller repeats it.
    pub(super) fn find_missing_evidence(
        &mut self,
        stopped: &BTreeSet<NodeId>,
        request_ts: Timestamp,
        context: &Context,
    ) -> Option<MajorityLoss> {
        let min_ts = get_min_evidence_ts(request_ts, context);
        let evidence = Evidence { audits: &self.audits, stopped, min_ts };
        let loss =
            find_loss(stopped, |store, it| evidence.find_defect(store, it, context), context);
        let copysets = list_voter_sets(stopped, context).into_keys();
        for store in copysets.flatten().filter(|store| !stopped.contains(store)) {
            match loss {
                Some(_) => self.audits.renew_demand(store, context.now),
                None => self.audits.end_demand(store),
            }
        }
        loss.map(|loss| MajorityLoss { is_pending: min_ts == request_ts, ..loss })
    }
}

/// Returns `request_ts` for as long as the request waits for its evidence.
pub(super) fn get_min_evidence_ts(request_ts: Timestamp, context: &Context) -> Timestamp {
    request_ts.max(context.current_ts.saturating_sub(EVIDENCE_TIMEOUT))
}

pub(super) struct Evidence<'a> {
    pub audits: &'a Audits,
    pub stopped: &'a BTreeSet<NodeId>,
    pub min_ts: Timestamp,
}

impl Evidence<'_> {
    pub fn find_defect(
        &self,
        store: NodeId,
        copyset: Copyset,
        context: &Context,
    ) -> Option<Defect> {
        // The new voters of a joint configuration are no copyset yet. The audit of the old ones covers
        // the region.
        context.directory.regions.totals.copysets.get(&copyset)?;
        let Some(audit) = self.audits.find_complete_audit(store, copyset, context.directory) else {
            return Some(Defect::UnconfirmedReplicas);
        };
        let silent_peer =
            copyset.into_iter().zip(audit.acknowledged_ts).find(|(peer, timestamp)| {
                *peer != store && !self.stopped.contains(peer) && *timestamp < self.min_ts
            });
        match silent_peer {
            Some((peer, _)) => Some(Defect::UnconfirmedLink { peer }),
            None if audit.resolved_ts < self.min_ts => Some(Defect::UnconfirmedReplicas),
            None => self.find_write_defect(store),
        }
    }

    fn find_write_defect(&self, store: NodeId) -> Option<Defect> {
        match self.audits.find_audit(store).filter(|audit| audit.synced_ts >= self.min_ts) {
            Some(audit) => (audit.health != Health::Healthy).then_some(Defect::Unavailable),
            None => Some(Defect::UnconfirmedSync),
        }
    }
}

/// Lists the sets of voters that include one of `stopped`, each with its region count.
fn list_voter_sets(stopped: &BTreeSet<NodeId>, context: &Context) -> BTreeMap<Copyset, u64> {
    let table = &context.directory.regions;
    let copysets = table.totals.copysets.iter();
    let mut sets = BTreeMap::from_iter(copysets.map(|(it, totals)| (*it, totals.count_regions())));
    // A move that cannot be canceled any more also needs a majority of its new voters.
    for region in table.list_moving_regions() {
        if let Some(change) =
            region.record.replica_move.as_ref().filter(|it| it.phase == MovePhase::Joint)
        {
            let action = RegionAction::Move { from: change.from.store, to: change.to.store };
            let stores = apply_action(region.record.get_stores(), &action);
            *sets.entry(to_copyset(stores)).or_default() += 1;
        }
    }
    sets.retain(|stores, _| stores.iter().any(|store| stopped.contains(store)));
    sets
}

/// Says which regions on `stopped` would be left with fewer than two voters without a defect.
pub(super) fn find_loss(
    stopped: &BTreeSet<NodeId>,
    find_defect: impl Fn(NodeId, Copyset) -> Option<Defect>,
    context: &Context,
) -> Option<MajorityLoss> {
    let (mut region_count, mut lost_stores) = (0, BTreeMap::new());
    for (copyset, count) in list_voter_sets(stopped, context) {
        let lost = copyset.into_iter().filter_map(|store| match stopped.contains(&store) {
            true => Some((store, None)),
            false => find_defect(store, copyset).map(|defect| (store, Some(defect))),
        });
        if lost.clone().count() >= 2 {
            region_count += count;
            lost_stores.extend(lost);
        }
    }
    let names = Vec::from_iter(lost_stores.iter().map(|(store, defect)| match defect {
        Some(defect) => format!("{store} ({defect})"),
        None => store.to_string(),
    }));
    let names = names.join(", ");
    let reason = format!("{region_count} regions have no majority without stores {names}");
    (region_count > 0).then_some(MajorityLoss { reason, is_pending: false })
}
