//! Checks strict serializability, with the product's timestamps as the proposed serial order.
//!
//! That order is part of the API, since past reads and the feed expose it. A read without a
//! timestamp may take any point at which it returns the right value. Real time gives only lower
//! bounds, so choosing the earliest point for each such read finds a valid order if one exists.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};

use anyhow::{Context, Result, ensure};

use super::ledger::{Ledger, ReadOperation, TxnOperation, Version, parse_counter};
use super::{Checker, Report};
use crate::frontier::find_key_indexes;
use crate::history::{Expected, Freshness, Reply, Row, Target, Timestamp};

/// Allows for a gRPC store's clock, which sets the bound of a stale read.
const STALENESS_CLOCK_TOLERANCE_MS: u64 = 250;

/// The point of each operation in the serial order, by the operation's unique start time.
pub type SerialPoints = HashMap<u64, Timestamp>;

/// Where an operation can take effect in the serial order.
enum Position<'a> {
    Commit(Timestamp),
    FreshSnapshot(Timestamp),
    /// Real time puts no lower bound on it.
    PastSnapshot(Timestamp),
    /// Wherever `key` has the value in `row`.
    Observation {
        key: &'a str,
        row: Option<&'a Row>,
        /// For a failed condition: from then on, the commit had to get a conflict instead.
        conflict_ts: Option<Timestamp>,
    },
    /// The same for the value of a counter.
    Counter {
        key: &'a str,
        actual: i64,
        conflict_ts: Option<Timestamp>,
    },
}

struct Step<'a> {
    start_us: u64,
    end_us: u64,
    position: Position<'a>,
    operation: &'a dyn std::fmt::Debug,
}

pub fn check_strict_serializability(ledger: &Ledger, report: &mut Report) -> SerialPoints {
    let mut steps = Vec::new();
    let mut add_step = |start_us, end_us, operation, position: Result<_>| match position {
        Ok(position) => steps.push(Step { start_us, end_us, position, operation }),
        Err(error) => {
            report.add_violation(Checker::Serializability, format!("{error}: {operation:?}"))
        }
    };
    for read in &ledger.reads {
        add_step(read.start_us, read.end_us, read, check_read(ledger, read));
    }
    for (txn, commit_ts) in ledger.iter_commits() {
        add_step(txn.start_us, txn.end_us, txn, check_commit(ledger, txn, commit_ts));
    }
    for txn in ledger.txns.values() {
        if let Some(Reply::ConditionFailed { index, actual }) = txn.outcome {
            let position = check_failed_condition(ledger, txn, *index, actual.as_ref());
            add_step(txn.start_us, txn.end_us, txn, position);
        }
        if let Some(Reply::OutOfBounds { key, actual }) = txn.outcome {
            add_step(txn.start_us, txn.end_us, txn, check_failed_bound(ledger, txn, key, *actual));
        }
    }
    check_real_time_order(ledger, steps, report)
}

fn check_read<'a>(ledger: &Ledger, operation: &ReadOperation<'a>) -> Result<Position<'a>> {
    let ReadOperation { read, result, .. } = *operation;
    let is_at_pinned_store = |store: &u32| read.store.is_none_or(|pinned| pinned == *store);
    ensure!(result.stores.iter().all(is_at_pinned_store), "another store served a pinned read");
    if let (Target::Get(key), Freshness::Fresh, None) =
        (&read.target, read.freshness, result.read_ts)
    {
        return Ok(Position::Observation { key, row: result.rows.first(), conflict_ts: None });
    }
    let read_ts = result.read_ts.context("a snapshot read has no read_ts")?;
    let (keys, limit): (Vec<&String>, _) = match &read.target {
        Target::Get(key) => (vec![key], 1),
        Target::MultiGet(keys) => (keys.iter().collect(), keys.len()),
        Target::Scan { span, is_reverse, limit } => {
            let keys = ledger.keys[find_key_indexes(ledger.keys, span)].iter();
            (if *is_reverse { keys.rev().collect() } else { keys.collect() }, *limit)
        }
    };
    let versions =
        keys.into_iter().filter_map(|key| Some((key, ledger.find_version(key, read_ts)?)));
    let expected: Vec<_> = versions.filter(|(_, v)| v.value.is_some()).take(limit).collect();
    let is_equal = expected.len() == result.rows.len()
        && (expected.iter().zip(&result.rows)).all(|((key, version), row)| {
            **key == row.key && is_same_row(Some(*version), Some(row))
        });
    ensure!(is_equal, "the snapshot at {read_ts:?} holds {expected:?}");
    match read.freshness {
        Freshness::Fresh => return Ok(Position::FreshSnapshot(read_ts)),
        Freshness::At(ts) => ensure!(ts == read_ts, "read_ts differs from the requested timestamp"),
        Freshness::MaxStalenessMs(limit_ms) => {
            let staleness_ms = (operation.start_us / 1000).saturating_sub(read_ts.physical_ms());
            let is_recent = staleness_ms <= limit_ms + STALENESS_CLOCK_TOLERANCE_MS;
            ensure!(is_recent, "the snapshot is {staleness_ms} ms old");
        }
    }
    Ok(Position::PastSnapshot(read_ts))
}

fn check_commit(
    ledger: &Ledger,
    txn: &TxnOperation,
    commit_ts: Timestamp,
) -> Result<Position<'static>> {
    for (key, expected) in &txn.commit.conditions {
        let version = ledger.find_version(key, commit_ts.previous());
        let actual = version.and_then(|version| Some((version.value?, Some(version.commit_ts))));
        ensure!(is_satisfied(expected, actual), "the condition on {key} is false for {version:?}");
    }
    if let Some(read_set) = &txn.commit.read_set {
        ensure!(read_set.read_ts < commit_ts, "commit_ts is not above read_ts");
        for index in read_set.spans.iter().flat_map(|span| find_key_indexes(ledger.keys, span)) {
            let key = &ledger.keys[index];
            let version = ledger.find_version(key, commit_ts.previous());
            let is_unchanged = version.is_none_or(|version| version.commit_ts <= read_set.read_ts);
            ensure!(is_unchanged, "{key} was read, and then overwritten by {version:?}");
        }
    }
    Ok(Position::Commit(commit_ts))
}

fn check_failed_condition<'a>(
    ledger: &Ledger,
    txn: &TxnOperation<'a>,
    index: usize,
    row: Option<&'a Row>,
) -> Result<Position<'a>> {
    let (key, expected) =
        txn.commit.conditions.get(index).context("no condition has this index")?;
    let actual = row.map(|row| (row.value.as_str(), row.commit_ts));
    ensure!(!is_satisfied(expected, actual), "the failed condition is true for its actual value");
    Ok(Position::Observation { key, row, conflict_ts: find_conflict_ts(ledger, txn) })
}

fn check_failed_bound<'a>(
    ledger: &Ledger,
    txn: &TxnOperation,
    key: &'a str,
    actual: i64,
) -> Result<Position<'a>> {
    let increment = txn.commit.adds.get(key).context("no add has this key")?;
    ensure!(increment.apply_to(actual).is_err(), "the bounds hold for the actual value");
    Ok(Position::Counter { key, actual, conflict_ts: find_conflict_ts(ledger, txn) })
}

fn find_conflict_ts(ledger: &Ledger, txn: &TxnOperation) -> Option<Timestamp> {
    txn.commit.read_set.as_ref().and_then(|read_set| {
        let indexes = read_set.spans.iter().flat_map(|span| find_key_indexes(ledger.keys, span));
        let versions = indexes.flat_map(|index| ledger.get_versions(&ledger.keys[index]));
        versions.map(|version| version.commit_ts).filter(|ts| *ts > read_set.read_ts).min()
    })
}

fn is_satisfied(expected: &Expected, actual: Option<(&str, Option<Timestamp>)>) -> bool {
    match expected {
        Expected::Absent => actual.is_none(),
        Expected::Value(expected) => actual.is_some_and(|(value, _)| value == expected),
        Expected::CommitTs(expected) => actual.is_some_and(|(_, ts)| ts == Some(*expected)),
    }
}

fn is_same_row(version: Option<Version>, row: Option<&Row>) -> bool {
    version.and_then(|version| version.value) == row.map(|row| row.value.as_str())
        && row
            .and_then(|row| row.commit_ts)
            .is_none_or(|ts| version.is_some_and(|v| v.commit_ts == ts))
}

fn check_real_time_order(
    ledger: &Ledger,
    mut steps: Vec<Step>,
    report: &mut Report,
) -> SerialPoints {
    let mut points = SerialPoints::new();
    steps.sort_by_key(|step| step.start_us);
    let mut running_steps = BinaryHeap::new();
    // The latest point of any step that has ended, and the index of that step.
    let (mut bound, mut bound_index) = (Timestamp::ZERO, 0);
    for (index, step) in steps.iter().enumerate() {
        while let Some(&Reverse((end_us, point, ended_index))) = running_steps.peek()
            && end_us < step.start_us
        {
            running_steps.pop();
            (bound, bound_index) = (bound, bound_index).max((point, ended_index));
        }
        let point = match step.position {
            Position::Commit(ts) => (ts > bound).then_some(ts),
            Position::FreshSnapshot(ts) => (ts >= bound).then_some(ts),
            Position::PastSnapshot(ts) => Some(ts),
            Position::Counter { key, actual, conflict_ts } => {
                let later_points =
                    ledger.get_versions(key).iter().map(|it| it.commit_ts).filter(|ts| *ts > bound);
                let get_value =
                    |ts| parse_counter(ledger.find_version(key, ts).and_then(|it| it.value));
                ([bound].into_iter().chain(later_points))
                    .find(|point| get_value(*point) == Some(actual))
                    .filter(|point| conflict_ts.is_none_or(|conflict_ts| *point < conflict_ts))
            }
            Position::Observation { key, row, conflict_ts } => {
                find_earliest_point(ledger, key, row, bound)
                    .filter(|point| conflict_ts.is_none_or(|conflict_ts| *point < conflict_ts))
            }
        };
        match point {
            Some(point) => {
                running_steps.push(Reverse((step.end_us, point, index)));
                points.insert(step.start_us, point);
            }
            None => {
                let (operation, earlier) = (step.operation, steps[bound_index].operation);
                let current = match step.position {
                    Position::Observation { key, .. } => ledger.find_version(key, bound),
                    _ => None,
                };
                let message = format!(
                    "{operation:?} fits no point from {bound:?} on (current version: {current:?}), \
                     but began after the end of {earlier:?}"
                );
                report.add_violation(Checker::RealTimeOrder, message);
            }
        }
    }
    points
}

/// Returns the lowest timestamp from `bound` on at which `key` reads as `row`.
fn find_earliest_point(
    ledger: &Ledger,
    key: &str,
    row: Option<&Row>,
    bound: Timestamp,
) -> Option<Timestamp> {
    if is_same_row(ledger.find_version(key, bound), row) {
        return Some(bound);
    }
    let versions = ledger.get_versions(key);
    let later_versions =
        &versions[versions.partition_point(|version| version.commit_ts <= bound)..];
    later_versions.iter().find(|version| is_same_row(Some(**version), row)).map(|v| v.commit_ts)
}
