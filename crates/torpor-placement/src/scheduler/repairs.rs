//! When a superseded store may discard the replicas that it shares with the old disk, and serve the others.
//!
//! A region whose two other voters continue together needs neither the store's log nor its vote. If the third
//! voter is superseded too, the old disk has had no majority, so no replica has diverged yet. The store with
//! the lower ID then keeps its replica. Its vote is needed until the other has discarded its own, so every
//! leader has the entries that it has applied.

use std::collections::{BTreeMap, BTreeSet};

use torpor_proto::operator::OperatorResponse;
use torpor_proto::stamp::{RepairGrant, RepairRequest, Supersession};
use torpor_proto::{NodeId, Timestamp};

use super::majority::{Defect, Evidence, find_loss, get_min_evidence_ts, is_removed};
use super::stop_check::make_check_response;
use super::{Context, Scheduler, make_response};
use crate::directory::{Copyset, Step};

/// Each store's latest supersession, with the time of its first request for that.
#[derive(Default)]
pub(super) struct SupersededStores(BTreeMap<NodeId, (Supersession, Timestamp)>);

impl SupersededStores {
    /// Returns a time by which the store had stopped.
    fn record_request(&mut self, request: &RepairRequest, current_ts: Timestamp) -> Timestamp {
        let entry = self.0.entry(request.store).or_insert((request.supersession, current_ts));
        if entry.0 != request.supersession {
            *entry = (request.supersession, current_ts);
        }
        entry.1
    }

    fn keeps_replicas(&self, request: &RepairRequest, stores: &[NodeId]) -> bool {
        let is_superseded_partner = |store: &NodeId| {
            *store > request.store
                && self.0.get(store).is_some_and(|it| it.0 == request.supersession)
        };
        stores.len() == 3
            && stores.contains(&request.supersession.peer)
            && stores.iter().any(is_superseded_partner)
    }
}

impl Scheduler {
    pub(super) fn check_repair(&mut self, request: &RepairRequest, context: &Context) -> Step {
        let request_ts = self.superseded_stores.record_request(request, context.current_ts);
        let (kept_sets, discarded_sets): (Vec<_>, Vec<_>) = (request.store_sets.iter().cloned())
            .partition(|stores| self.superseded_stores.keeps_replicas(request, stores));
        let is_discarded = |copyset: Copyset| {
            discarded_sets.iter().any(|stores| copyset.iter().all(|it| stores.contains(it)))
        };
        let stopped = &BTreeSet::from([request.store]);
        let min_ts = get_min_evidence_ts(request_ts, context);
        let evidence = Evidence { audits: &self.audits, stopped, min_ts };
        let find_defect = |store, copyset| match is_discarded(copyset) {
            false => None,
            true if is_removed(store, context) => Some(Defect::Unavailable),
            true => evidence.find_defect(store, copyset, context),
        };
        let Some(loss) = find_loss(stopped, find_defect, context) else {
            let certified_stamp = context.stamps.find_stamp(request.supersession.peer);
            let grant = RepairGrant { kept_sets, certified_stamp };
            return make_response(OperatorResponse::RepairGranted(grant.into()));
        };
        for store in discarded_sets.iter().flatten().filter(|store| **store != request.store) {
            self.audits.renew_demand(*store, context.now);
        }
        make_check_response(vec![loss])
    }
}
