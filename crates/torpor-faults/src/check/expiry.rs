//! Checks that a key expires only after the deadline of its newest put, and that no due key remains.

use super::ledger::Ledger;
use super::{Checker, Report};

/// A key that is this long overdue at the end has been forgotten. It covers the last fault of a run.
const MAX_FINAL_DELAY_MS: u64 = 30_000;

pub fn check_expiries(ledger: &Ledger, report: &mut Report) {
    for (key, versions) in ledger.keys.iter().zip(&ledger.versions) {
        // By the cluster's time, and by the recorder's.
        let mut deadline: Option<(u64, u64)> = None;
        for version in versions {
            let (txn, commit_ms) = (&ledger.txns[&version.txn], version.commit_ts.physical_ms());
            if version.txn == version.commit_ts.0 {
                report.add_count("keys expired");
                if deadline.is_none_or(|(due_ms, due_us)| commit_ms < due_ms || txn.end_us < due_us)
                {
                    let message =
                        format!("{key} expired in {txn:?}, with the deadline {deadline:?}");
                    report.add_violation(Checker::Expiry, message);
                }
            }
            if !txn.commit.adds.contains_key(key) {
                // The TTL of a commit applies to its puts, and not to its deletes.
                deadline = (txn.commit.ttl_ms.filter(|_| version.value.is_some()))
                    .map(|ttl_ms| (commit_ms + ttl_ms, txn.start_us + 1000 * ttl_ms));
            }
        }
        if deadline
            .is_some_and(|(due_ms, _)| due_ms + MAX_FINAL_DELAY_MS < ledger.final_ts.physical_ms())
        {
            report.add_violation(
                Checker::Expiry,
                format!("{key} has outlasted its deadline {deadline:?}"),
            );
        }
    }
}
