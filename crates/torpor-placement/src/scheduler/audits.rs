//! Requests audits from the stores whose replicas must be shown to be current, and keeps the answers.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_proto::NodeId;
use torpor_proto::audit::{CopysetAudit, ReplicaAudit};

use crate::clock::RunningTime;
use crate::directory::{Copyset, Directory};

/// A replica's resolved timestamp passes a new timestamp after about two rounds.
const FIRST_REQUEST_DELAY: Duration = Duration::from_millis(200);
/// An audit visits every replica of its store, so the interval grows to this during a long wait.
const MAX_REQUEST_INTERVAL: Duration = Duration::from_millis(500);
/// The requests end when no check has needed the store for this long.
const DEMAND_LIFETIME: Duration = Duration::from_secs(2);

struct Demand {
    started_at: RunningTime,
    renewed_at: RunningTime,
    request_at: RunningTime,
}

#[derive(Default)]
pub(super) struct Audits {
    demands: BTreeMap<NodeId, Demand>,
    /// Each audit with the directory's region counts when it arrived.
    answers: BTreeMap<NodeId, (ReplicaAudit, BTreeMap<Copyset, u64>)>,
}

fn count_regions(copyset: Copyset, directory: &Directory) -> u64 {
    directory.regions.totals.copysets.get(&copyset).map_or(0, |totals| totals.count_regions())
}

impl Audits {
    pub fn renew_demand(&mut self, store: NodeId, now: RunningTime) {
        let demand =
            Demand { started_at: now, renewed_at: now, request_at: now + FIRST_REQUEST_DELAY };
        self.demands.entry(store).or_insert(demand).renewed_at = now;
    }

    pub fn end_demand(&mut self, store: NodeId) {
        self.demands.remove(&store);
    }

    /// Returns the stores to ask now.
    pub fn take_due_requests(&mut self, now: RunningTime) -> Vec<NodeId> {
        self.demands.retain(|_, demand| now < demand.renewed_at + DEMAND_LIFETIME);
        let due = self.demands.iter_mut().filter(|(_, demand)| now >= demand.request_at);
        let stores = due.map(|(store, demand)| {
            demand.request_at = now + ((now - demand.started_at) / 3).min(MAX_REQUEST_INTERVAL);
            *store
        });
        stores.collect()
    }

    pub fn record_audit(&mut self, store: NodeId, audit: ReplicaAudit, directory: &Directory) {
        let region_counts =
            audit.copysets.keys().map(|it| (*it, count_regions(*it, directory))).collect();
        self.answers.insert(store, (audit, region_counts));
    }

    pub fn find_audit(&self, store: NodeId) -> Option<&ReplicaAudit> {
        Some(&self.answers.get(&store)?.0)
    }

    /// Returns the latest audit of `copyset` at `store`, unless that store lacked one of its replicas.
    /// A split or a move since the audit's arrival is not taken for a missing replica.
    pub fn find_complete_audit(
        &self,
        store: NodeId,
        copyset: Copyset,
        directory: &Directory,
    ) -> Option<CopysetAudit> {
        let (audit, region_counts) = self.answers.get(&store)?;
        let (audit, region_count) = (*audit.copysets.get(&copyset)?, region_counts[&copyset]);
        (audit.replica_count >= region_count.min(count_regions(copyset, directory)))
            .then_some(audit)
    }
}
