//! Checks that nothing is served without a majority, even if the answer happens to be right.

use std::collections::HashMap;
use std::ops::Range;

use super::ledger::{Ledger, ReadOperation};
use super::{Checker, Report};
use crate::frontier::KeyFrontier;
use crate::history::{Event, FeedEvent, Freshness, Outage, Record, Target};

pub fn check_outages(records: &[Record], ledger: &Ledger, report: &mut Report) {
    let mut current: Option<(u64, &Outage)> = None;
    let mut frontiers = HashMap::new();
    for Record { time_us, event } in records {
        match event {
            Event::OutageBegin(outage) => current = Some((*time_us, outage)),
            Event::OutageEnd | Event::End { .. } => {
                if let Some((start_us, outage)) = current.take() {
                    report.add_count("outages");
                    check_operations(ledger, outage, start_us..*time_us, report);
                }
            }
            Event::Feed { consumer, event } => {
                let frontier =
                    frontiers.entry(consumer).or_insert_with(|| KeyFrontier::new(ledger.keys));
                let mut updates = frontier.apply_event(event);
                let Some((_, Outage { keys_without_majority, fault_ts: Some(fault_ts), .. })) =
                    current
                else {
                    continue;
                };
                if let FeedEvent::Resolved(ts) = event {
                    updates.extend((0..ledger.keys.len()).map(|index| (index, *ts)));
                }
                let advanced = updates.into_iter().filter(|(_, ts)| ts >= fault_ts);
                let mut keys = advanced.map(|(index, _)| &ledger.keys[index]);
                if let Some(key) = keys.find(|key| keys_without_majority.contains(key)) {
                    let message = format!(
                        "{consumer} got {event:?}, but {key} has had no majority since {fault_ts:?}"
                    );
                    report.add_violation(Checker::Outage, message);
                }
            }
            _ => {}
        }
    }
}

/// Checks the operations that began and ended within `interval_us`.
fn check_operations(
    ledger: &Ledger,
    outage: &Outage,
    interval_us: Range<u64>,
    report: &mut Report,
) {
    let is_inside = |start_us, end_us| interval_us.contains(&start_us) && end_us < interval_us.end;
    for read in &ledger.reads {
        if is_inside(read.start_us, read.end_us) && is_read_forbidden(outage, read) {
            report.add_violation(Checker::Outage, format!("{read:?} was served during {outage:?}"));
        }
    }
    for (txn, _) in ledger.iter_commits() {
        let is_forbidden = outage.is_timestamp_service_down
            || txn.commit.list_keys().any(|key| outage.keys_without_majority.contains(key));
        if is_inside(txn.start_us, txn.end_us) && is_forbidden {
            report.add_violation(Checker::Outage, format!("{txn:?} committed during {outage:?}"));
        }
    }
}

fn is_read_forbidden(outage: &Outage, ReadOperation { read, result, .. }: &ReadOperation) -> bool {
    let is_fresh = read.freshness == Freshness::Fresh;
    let is_above_fault = outage.fault_ts.zip(result.read_ts).is_some_and(|(fault, ts)| ts >= fault);
    let lacks_majority = |key: &String| outage.keys_without_majority.contains(key);
    let reads_key_without_majority = match &read.target {
        Target::Get(key) => lacks_majority(key),
        Target::MultiGet(keys) => keys.iter().any(lacks_majority),
        Target::Scan { .. } => result.rows.iter().any(|row| lacks_majority(&row.key)),
    };
    let is_at_isolated_store =
        result.stores.iter().chain(&read.store).any(|id| outage.isolated_stores.contains(id));
    ((is_fresh || is_above_fault) && (reads_key_without_majority || is_at_isolated_store))
        || (is_fresh && result.read_ts.is_some() && outage.is_timestamp_service_down)
}
