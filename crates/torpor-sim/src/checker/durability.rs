//! P1: an acknowledged write survives any minority of replicas crashing, restarting or being cut
//! off. A node on a copy of its disk that every witness can detect never votes, acknowledges or answers.

use super::model::{Model, are_rows_equal};
use super::{Audit, CheckResult, Property};
use crate::history::History;

pub(super) fn check_durability(history: &History, audit: &Audit, model: &Model) -> CheckResult {
    if let Some((time, node)) = history.old_disk_messages.first() {
        let message = format!("node {node} served from an old copy of its disk");
        return Err(Property::Durability.report(*time, None, message));
    }
    check_versions_survive(history, audit, model)?;
    check_replicas(audit, model)
}

/// Covers the versions that later writes have replaced, which no read of the final state shows.
fn check_versions_survive(history: &History, audit: &Audit, model: &Model) -> CheckResult {
    for (txn_index, txn) in history.txns.iter().enumerate() {
        let Some((moment, commit_ts)) = txn
            .get_acknowledgement()
            .filter(|(_, commit_ts)| (audit.start_ts.next()..=audit.end_ts).contains(commit_ts))
        else {
            continue;
        };
        let write = audit.writes.iter().find(|write| write.commit_ts == commit_ts);
        let stored = write.map_or(&[][..], |write| &write.mutations);
        if let Some(lost) =
            model.writes[txn_index].iter().find(|mutation| !stored.contains(mutation))
        {
            let message = format!(
                "txn {txn_index} was acknowledged with commit_ts {commit_ts:?}, but the final \
                 change feed lacks {lost:?}"
            );
            return Err(Property::Durability.report(
                moment.time,
                history.find_region(lost.key()),
                message,
            ));
        }
    }
    Ok(())
}

fn check_replicas(audit: &Audit, model: &Model) -> CheckResult {
    for (region, store, rows) in &audit.replicas {
        let expected = model.get_rows(&region.range, audit.end_ts);
        if !are_rows_equal(rows, &expected) {
            let message = format!("store {store} ends with {rows:?}, expected {expected:?}");
            return Err(Property::Durability.report(audit.time, region.id, message));
        }
    }
    Ok(())
}
