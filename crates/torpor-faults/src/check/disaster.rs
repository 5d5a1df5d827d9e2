//! Verifies that a disaster recovery loses only what it reports, and that a feed notices it.
//!
//! Every transaction of such a history writes keys that no other writes.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::{Checker, Report};
use crate::history::{Record, Span, Timestamp, TxnNumber};

/// Each key with its commit timestamp.
pub type Versions = BTreeMap<String, Timestamp>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportedGap {
    /// Each span with its `from_ts`.
    pub spans: Vec<(Span, Timestamp)>,
    pub to_ts: Timestamp,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DisasterEvent {
    /// Recorded before the request is sent.
    Begin {
        txn: TxnNumber,
        keys: Vec<String>,
    },
    Acknowledged {
        txn: TxnNumber,
        commit_ts: Timestamp,
    },
    /// `torpor recover` has printed this. Only a recovery of regions may leave a part of a transaction.
    GapReported {
        gap: ReportedGap,
        is_of_regions: bool,
    },
    InDoubtReported {
        is_completed: bool,
    },
    /// The consumer subscribes at its last resolved timestamp, and discards what followed that.
    Subscribed,
    FeedTxn {
        commit_ts: Timestamp,
        keys: Vec<String>,
    },
    /// The feed has delivered a gap that the consumer has accepted.
    FeedGap(ReportedGap),
    FeedRows(Versions),
    FeedResolved(Timestamp),
    /// A scan of all keys after the last transaction. The consumer has passed its timestamp.
    End(Versions),
}

impl ReportedGap {
    fn covers(&self, key: &str, commit_ts: Timestamp) -> bool {
        commit_ts < self.to_ts
            && self.spans.iter().any(|(span, from_ts)| span.contains(key) && *from_ts < commit_ts)
    }
}

pub fn check_disaster_history(records: &[Record<DisasterEvent>]) -> Report {
    let (events, mut report) =
        (Vec::from_iter(records.iter().map(|it| &it.event)), Report::default());
    let Some(DisasterEvent::End(rows)) = events.last() else {
        report.add_violation(Checker::Completeness, "the recorder did not finish".into());
        return report;
    };
    for (checker, result) in [
        (Checker::RealTimeOrder, check_timestamps(&events)),
        (Checker::Loss, check_losses(&events, rows, &mut report)),
        (Checker::Feed, check_feed(&events, rows, &mut report)),
    ] {
        if let Err(error) = result {
            report.add_violation(checker, error.to_string());
        }
    }
    report
}

/// A transaction commits above every timestamp that was acknowledged or published before it began.
fn check_timestamps(events: &[&DisasterEvent]) -> Result<()> {
    let (mut newest_ts, mut floors) = (Timestamp::ZERO, BTreeMap::new());
    for event in events {
        match **event {
            DisasterEvent::Begin { txn, .. } => drop(floors.insert(txn, newest_ts)),
            DisasterEvent::Acknowledged { txn, commit_ts } => {
                let floor_ts = floors[&txn];
                ensure!(commit_ts > floor_ts, "txn {txn} commits at {commit_ts}, after {floor_ts}");
                newest_ts = newest_ts.max(commit_ts);
            }
            DisasterEvent::FeedResolved(ts) => newest_ts = newest_ts.max(ts),
            _ => {}
        }
    }
    Ok(())
}

/// An acknowledged transaction is lost only in a gap, and a transaction is partial only in a gap of
/// regions.
fn check_losses(events: &[&DisasterEvent], rows: &Versions, report: &mut Report) -> Result<()> {
    let (mut txns, mut acknowledged, mut gaps) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
    for event in events {
        match event {
            DisasterEvent::Begin { txn, keys } => drop(txns.insert(txn, keys)),
            DisasterEvent::Acknowledged { txn, commit_ts } => {
                report.add_count("acknowledged transactions");
                acknowledged.insert(txn, *commit_ts);
            }
            DisasterEvent::GapReported { gap, is_of_regions } => gaps.push((gap, *is_of_regions)),
            DisasterEvent::InDoubtReported { is_completed } => {
                report.add_count(match is_completed {
                    true => "transactions in doubt that were completed",
                    false => "transactions in doubt that were rolled back",
                })
            }
            _ => {}
        }
    }
    for (txn, keys) in txns {
        let stored_ts = keys.iter().filter_map(|key| rows.get(key).copied()).max();
        let Some(commit_ts) = acknowledged.get(txn).copied().or(stored_ts) else { continue };
        for key in keys.iter().filter(|key| rows.get(*key) != Some(&commit_ts)) {
            report.add_count("lost writes");
            let is_reported = gaps.iter().any(|(gap, is_of_regions)| {
                (*is_of_regions || stored_ts.is_none()) && gap.covers(key, commit_ts)
            });
            let stored = rows.get(key);
            ensure!(is_reported, "txn {txn} wrote {key} at {commit_ts}, but it has {stored:?}");
        }
    }
    Ok(())
}

/// The consumer passes no gap unnoticed, and ends with a copy of the data.
fn check_feed(events: &[&DisasterEvent], rows: &Versions, report: &mut Report) -> Result<()> {
    let (mut copy, mut pending) = (Versions::new(), Vec::new());
    let (mut resolved_ts, mut passed_gaps) = (Timestamp::ZERO, BTreeSet::new());
    for event in events {
        match event {
            DisasterEvent::Subscribed => pending.clear(),
            DisasterEvent::FeedTxn { commit_ts, .. } => {
                ensure!(*commit_ts > resolved_ts, "{commit_ts} follows the resolved {resolved_ts}");
                pending.push(event);
            }
            DisasterEvent::FeedGap(_) | DisasterEvent::FeedRows(_) => pending.push(event),
            DisasterEvent::FeedResolved(ts) => {
                ensure!(*ts >= resolved_ts, "the resolved timestamp falls to {ts}");
                resolved_ts = *ts;
                for event in pending.drain(..) {
                    apply_feed_event(event, &mut copy, &mut passed_gaps);
                }
            }
            _ => {}
        }
    }
    for event in events {
        if let DisasterEvent::GapReported { gap: ReportedGap { to_ts, .. }, .. } = event {
            report.add_count("gaps");
            ensure!(
                passed_gaps.contains(to_ts),
                "the feed has passed gap {to_ts} without a record"
            );
        }
    }
    let difference = copy.keys().chain(rows.keys()).find(|key| copy.get(*key) != rows.get(*key));
    ensure!(difference.is_none(), "the consumer's copy differs from the scan in {difference:?}");
    Ok(())
}

fn apply_feed_event(event: &DisasterEvent, copy: &mut Versions, gaps: &mut BTreeSet<Timestamp>) {
    match event {
        DisasterEvent::FeedTxn { commit_ts, keys } => {
            copy.extend(keys.iter().map(|key| (key.clone(), *commit_ts)));
        }
        DisasterEvent::FeedGap(gap) => {
            copy.retain(|key, _| !gap.spans.iter().any(|(span, _)| span.contains(key)));
            gaps.insert(gap.to_ts);
        }
        DisasterEvent::FeedRows(rows) => copy.extend(rows.clone()),
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use super::DisasterEvent::*;
    use super::*;

    fn create_keys(keys: &str) -> Vec<String> {
        keys.chars().map(String::from).collect()
    }

    fn create_versions(rows: &[(&str, u64)]) -> Versions {
        rows.iter().map(|(key, ts)| (key.to_string(), Timestamp(*ts))).collect()
    }

    fn create_gap(from_ts: u64) -> ReportedGap {
        ReportedGap { spans: vec![(Span::from_key("b"), Timestamp(from_ts))], to_ts: Timestamp(20) }
    }

    /// Checks a valid history, in which a recovery loses key `b`, with `replacement` at its index.
    fn list_failed_checkers(replacement: Option<(usize, DisasterEvent)>) -> Vec<Checker> {
        let mut events = vec![
            Begin { txn: 1, keys: create_keys("ab") },
            Acknowledged { txn: 1, commit_ts: Timestamp(10) },
            FeedTxn { commit_ts: Timestamp(10), keys: create_keys("ab") },
            FeedResolved(Timestamp(15)),
            GapReported { gap: create_gap(5), is_of_regions: true },
            FeedGap(create_gap(5)),
            FeedResolved(Timestamp(20)),
            Begin { txn: 2, keys: create_keys("c") },
            Acknowledged { txn: 2, commit_ts: Timestamp(30) },
            FeedTxn { commit_ts: Timestamp(30), keys: create_keys("c") },
            FeedResolved(Timestamp(40)),
            End(create_versions(&[("a", 10), ("c", 30)])),
        ];
        replacement.into_iter().for_each(|(index, event)| events[index] = event);
        let records = Vec::from_iter(events.into_iter().map(|event| Record { time_us: 0, event }));
        check_disaster_history(&records).violations.into_keys().collect()
    }

    #[test]
    fn each_altered_history_is_rejected_by_its_checker() {
        assert_eq!(list_failed_checkers(None), []);
        for (expected, index, event) in [
            (Checker::Loss, 4, Subscribed),
            (Checker::Loss, 4, GapReported { gap: create_gap(10), is_of_regions: true }),
            (Checker::Loss, 4, GapReported { gap: create_gap(5), is_of_regions: false }),
            (Checker::Feed, 5, Subscribed),
            (Checker::Feed, 9, Subscribed),
            (Checker::Feed, 6, FeedResolved(Timestamp(14))),
            (Checker::RealTimeOrder, 6, FeedResolved(Timestamp(35))),
            (Checker::Completeness, 11, Subscribed),
        ] {
            let failed_checkers = list_failed_checkers(Some((index, event.clone())));
            assert!(failed_checkers.contains(&expected), "{event:?}: {failed_checkers:?}");
        }
    }
}
