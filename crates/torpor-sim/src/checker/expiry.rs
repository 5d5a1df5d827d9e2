//! A key expires only while its newest version has a deadline, never early, and in the end.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_proto::Timestamp;
use torpor_proto::txn::Mutation;

use super::model::Model;
use super::{Audit, CheckResult, Property};
use crate::cluster::Cluster;
use crate::history::{FeedRecord, History, TrafficKind, TrafficRecord, TxnRecord};
use crate::time::VirtualTime;

/// Every key with a TTL up to this must be gone at the audit.
pub(crate) const MAX_AWAITED_TTL_MS: u64 = 4096;
const MAX_DELETION_DELAY: Duration = Duration::from_secs(2);
/// A due key counts as one write request in each such interval.
const PROPOSAL_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) fn wait_for_deadlines(cluster: &mut Cluster) {
    let has_ttl = |txn: &TxnRecord| txn.mutations.iter().any(|it| it.get_expiry().is_some());
    if cluster.environment.recorder.history.borrow().txns.iter().any(has_ttl) {
        // After a step back of the clocks, the cluster's time advances at 90%.
        cluster.advance(Duration::from_millis(MAX_AWAITED_TTL_MS * 10 / 9) + MAX_DELETION_DELAY);
    }
}

/// Returns when a consumer first received each commit.
fn find_delivery_times(history: &History) -> BTreeMap<Timestamp, VirtualTime> {
    let mut times = BTreeMap::new();
    for (moment, event) in history.subscriptions.iter().flat_map(|it| &it.events) {
        if let FeedRecord::Write(write) = event {
            let time = times.entry(write.commit_ts).or_insert(moment.time);
            *time = moment.time.min(*time);
        }
    }
    times
}

/// Records each deletion that no client has sent as an expiry, and a due key as its region's work.
pub(crate) fn record_expiries(history: &mut History, end_time: VirtualTime) {
    let (writes, versions) = (history.applied_writes.clone(), history.applied_versions.clone());
    for (key, versions) in versions.lock().iter() {
        for (&commit_ts, _) in versions.iter().filter(|(_, is_deletion)| **is_deletion) {
            if writes.lock().contains(&(commit_ts, Default::default()))
                && !history.expiry_indexes.contains_key(&commit_ts)
            {
                history.expiry_indexes.insert(commit_ts, history.txns.len());
                let mutations = vec![Mutation::Expire { key: key.clone() }];
                history.txns.push(TxnRecord { mutations, try_count: 1, ..TxnRecord::default() });
            }
        }
    }
    let (model, delivery_times) = (Model::new(history), find_delivery_times(history));
    let (mut end_times, mut delivery_time) = (BTreeMap::new(), end_time);
    for &(commit_ts, txn_index) in model.commits.iter().rev() {
        let txn = &history.txns[txn_index];
        for mutation in txn.mutations.iter().filter(|mutation| !mutation.is_add()) {
            delivery_time = delivery_times.get(&commit_ts).copied().unwrap_or(delivery_time);
            let replaced_at = end_times.insert(mutation.key(), delivery_time).unwrap_or(end_time);
            let Some(expiry) = mutation.get_expiry() else { continue };
            let mut time = txn.invoked.time + Duration::from_millis(expiry.ttl_ms);
            while time <= replaced_at {
                let region = history.regions.find_owner(mutation.key(), time);
                let (region, store) = (region.id, region.voters[0].store);
                history.traffic.push(TrafficRecord {
                    time,
                    region,
                    store,
                    kind: TrafficKind::WriteRequest,
                });
                time = time + PROPOSAL_INTERVAL;
            }
        }
    }
    history.traffic.sort_by_key(|record| record.time);
}

pub(super) fn check_expiries(history: &History, audit: &Audit, model: &Model) -> CheckResult {
    let (delivery_times, mut deadlines) = (find_delivery_times(history), BTreeMap::new());
    for &(commit_ts, txn_index) in &model.commits {
        let txn = &history.txns[txn_index];
        for mutation in txn.mutations.iter().filter(|mutation| !mutation.is_add()) {
            let expiry = mutation.get_expiry().map(|it| (it.start_at(commit_ts), txn.invoked.time));
            let previous = deadlines.insert(mutation.key(), expiry).flatten();
            let time = delivery_times.get(&commit_ts).copied().unwrap_or(audit.time);
            let is_due = previous.is_some_and(|(expiry, put_time)| {
                expiry.deadline_ms <= commit_ts.physical_ms()
                    && put_time + Duration::from_millis(expiry.ttl_ms) <= time
            });
            if matches!(mutation, Mutation::Expire { .. }) && !is_due {
                let message =
                    format!("{mutation:?} at {commit_ts:?} follows the deadline {previous:?}");
                return Err(Property::Expiry.report(
                    time,
                    history.find_region(mutation.key()),
                    message,
                ));
            }
        }
    }
    match deadlines
        .into_iter()
        .find(|(_, it)| it.is_some_and(|it| it.0.ttl_ms <= MAX_AWAITED_TTL_MS))
    {
        None => Ok(()),
        Some((key, deadline)) => {
            let message = format!("{key:?} has not expired, and has the deadline {deadline:?}");
            Err(Property::Expiry.report(audit.time, history.find_region(key), message))
        }
    }
}
