//! Strict serializability of transactions, reads and scans, and exactly-once commits.
//!
//! Commit timestamps name the serial order, so no search is needed. Every operation gets a point in
//! that order, and the points must agree with real time.

use std::slice;

use torpor_proto::add::{AddFailure, parse_counter};
use torpor_proto::txn::{Condition, Expected, Mutation, Outcome, find_mutation};
use torpor_proto::{Error, Key, KeyRange, Timestamp, Value};

use super::feed::may_be_collected;
use super::model::{Model, are_rows_equal};
use super::{Audit, CheckResult, Property, Violation};
use crate::config::ClusterConfig;
use crate::history::{History, Moment, ObservedRow, ReadExpectation, ReadRecord, TxnRecord};

pub(super) fn check_serializability(
    config: &ClusterConfig,
    history: &History,
    audit: &Audit,
    model: &Model,
) -> CheckResult {
    let checker = Checker { config, history, model };
    checker.check_unique_commits(audit)?;
    for (txn_index, txn) in history.txns.iter().enumerate() {
        checker.check_txn(txn, model.commit_timestamps[txn_index]).map_err(|message| {
            let time = txn.results.last().map_or(txn.invoked, |(moment, _)| *moment).time;
            let message = format!("txn {txn_index} {message}: {txn:?}");
            Property::Serializability.report(
                time,
                history.find_region(txn.get_first_key()),
                message,
            )
        })?;
    }
    history.reads.iter().try_for_each(|read| checker.check_snapshot(read))?;
    checker.check_real_time_order()
}

struct Checker<'a> {
    config: &'a ClusterConfig,
    history: &'a History,
    model: &'a Model,
}

#[derive(Debug)]
enum Operation<'a> {
    Commit {
        txn_index: usize,
        commit_ts: Timestamp,
    },
    /// Saw `row` for `key` in the snapshot at some timestamp.
    Observation {
        key: &'a Key,
        row: Option<ObservedRow>,
        /// For a failed condition: from then on, the transaction had to get a conflict instead.
        conflict_ts: Option<Timestamp>,
    },
    /// An add of `txn` failed in this way at some timestamp.
    FailedAdd {
        txn: &'a TxnRecord,
        key: &'a Key,
        failure: AddFailure,
    },
    Snapshot {
        key: &'a Key,
        read_ts: Timestamp,
    },
}

impl Checker<'_> {
    fn check_unique_commits(&self, audit: &Audit) -> CheckResult {
        let fail = |message| Err(Property::Serializability.report(audit.time, None, message));
        if let Some(pair) = self.model.commits.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            return fail(format!("two transactions share a commit timestamp: {pair:?}"));
        }
        let delivered =
            audit.writes.iter().map(|write| (write.commit_ts, write.header.origin.clone()));
        for (applied_ts, origin) in
            self.history.applied_writes.lock().iter().cloned().chain(delivered)
        {
            let txn_index = self.history.find_txn_index(&origin, applied_ts);
            let commit_ts = txn_index.and_then(|index| *self.model.commit_timestamps.get(index)?);
            if commit_ts != Some(applied_ts) {
                return fail(format!(
                    "txn {txn_index:?} committed at {commit_ts:?} and at {applied_ts:?}"
                ));
            }
        }
        Ok(())
    }

    fn check_txn(&self, txn: &TxnRecord, commit_ts: Option<Timestamp>) -> Result<(), String> {
        let outcome = txn.get_outcome().map(|(_, outcome)| outcome);
        if txn.results.iter().flat_map(|(_, result)| result).any(|other| Some(other) != outcome) {
            return Err("has tries with different outcomes".into());
        }
        let is_refusal =
            |error: &Error| !matches!(error, Error::Unavailable(_) | Error::OutcomeUnknown(_));
        let refusals =
            txn.results.iter().filter(|(_, result)| result.as_ref().is_err_and(is_refusal));
        let is_reported_failed = refusals.count() == txn.try_count
            || txn.results.iter().any(|(_, result)| matches!(result, Err(Error::Expired(_))))
            || outcome.is_some_and(|outcome| !matches!(outcome, Outcome::Committed(_)));
        match (commit_ts, outcome) {
            (Some(commit_ts), _) if is_reported_failed => {
                Err(format!("was reported as failed, but committed at {commit_ts:?}"))
            }
            (Some(commit_ts), _) => self.check_commit(txn, commit_ts),
            (None, Some(Outcome::Conflict))
                if self.model.find_next_write(&txn.requested_spans, txn.read_ts).is_none()
                    && !self.needs_collected_history(txn) =>
            {
                Err("got a conflict, but no write to its read set committed above read_ts".into())
            }
            (None, Some(Outcome::ConditionFailed { condition_index, actual }))
                if txn.conditions.get(*condition_index as usize).is_none_or(|condition| {
                    is_satisfied(condition, actual.as_ref().map(|(value, ts)| (value, *ts)))
                }) =>
            {
                Err("failed on a condition that the reported value satisfies".into())
            }
            (None, _) => Ok(()),
        }
    }

    /// A scan that is older than the retained history gets a conflict, because the deletions in its
    /// range can be gone. The read of an absent key is the scan of an empty range.
    fn needs_collected_history(&self, txn: &TxnRecord) -> bool {
        let is_scan = |span: &KeyRange| {
            span.as_single_key().is_none() || self.model.get_rows(span, txn.read_ts).is_empty()
        };
        txn.requested_spans.iter().any(is_scan)
            && txn.get_outcome().is_some_and(|(moment, _)| {
                may_be_collected(self.config, self.history, txn.read_ts, moment.time)
            })
    }

    fn check_commit(&self, txn: &TxnRecord, commit_ts: Timestamp) -> Result<(), String> {
        let next_write = self.model.find_next_write(&txn.read_spans, txn.read_ts);
        if commit_ts <= txn.read_ts || next_write.is_some_and(|write_ts| write_ts < commit_ts) {
            return Err(format!(
                "committed at {commit_ts:?}, but its reads changed at {next_write:?}"
            ));
        }
        for mutation in &txn.mutations {
            if let Some(failure) = self.find_add_failure(mutation, commit_ts.previous()) {
                return Err(format!("committed at {commit_ts:?}, where its add gives {failure:?}"));
            }
        }
        for condition in &txn.conditions {
            let rows =
                self.model.get_rows(&KeyRange::from_key(&condition.key), commit_ts.previous());
            if !is_satisfied(
                condition,
                rows.first().and_then(|row| Some((&row.value, row.commit_ts?))),
            ) {
                return Err(format!(
                    "committed at {commit_ts:?}, where its condition met {rows:?}"
                ));
            }
        }
        Ok(())
    }

    fn find_add_failure(&self, mutation: &Mutation, read_ts: Timestamp) -> Option<AddFailure> {
        let Mutation::Add { key, increment } = mutation else { return None };
        let rows = self.model.get_rows(&KeyRange::from_key(key), read_ts);
        parse_counter(rows.first().map(|row| &row.value))
            .and_then(|it| increment.apply_to(it))
            .err()
    }

    fn check_snapshot(&self, read: &ReadRecord) -> CheckResult {
        let is_valid_ts = match read.expectation {
            ReadExpectation::Fresh => read.read_ts.is_some() || read.spans.len() == 1,
            ReadExpectation::At(expected_ts) => read.read_ts == Some(expected_ts),
            ReadExpectation::NotBefore(min_ts) => read.read_ts >= Some(min_ts),
        };
        let expected = read.read_ts.map(|read_ts| self.model.get_expected_rows(read, read_ts));
        if is_valid_ts && expected.as_ref().is_none_or(|rows| are_rows_equal(&read.rows, rows)) {
            return Ok(());
        }
        let expected = expected.unwrap_or_default();
        let difference = (0..).find(|&index| match (read.rows.get(index), expected.get(index)) {
            (Some(left), Some(right)) => {
                !are_rows_equal(slice::from_ref(left), slice::from_ref(right))
            }
            _ => true,
        });
        let row = difference.and_then(|index| expected.get(index).or(read.rows.get(index)));
        let region = self.history.find_region(row.map_or(&read.spans[0].start, |row| &row.key));
        let (read_ts, expectation) = (read.read_ts, &read.expectation);
        let message = match is_valid_ts {
            true => format!("a snapshot read returned other rows than {expected:?}: {read:?}"),
            false => format!("read_ts {read_ts:?} does not satisfy {expectation:?}: {read:?}"),
        };
        Err(Property::Serializability.report(read.completed.time, region, message))
    }

    /// Returns the operations that real time constrains, with their invocation and completion.
    fn collect_operations(&self) -> Vec<(Moment, Option<Moment>, Operation<'_>)> {
        let mut operations = Vec::new();
        for (txn_index, txn) in self.history.txns.iter().enumerate() {
            let completed = txn.get_outcome().map(|(moment, _)| moment);
            let operation = match (self.model.commit_timestamps[txn_index], txn.get_outcome()) {
                (Some(commit_ts), _) => Operation::Commit { txn_index, commit_ts },
                (None, Some((_, Outcome::ConditionFailed { condition_index, actual }))) => {
                    let key = &txn.conditions[*condition_index as usize].key;
                    let row = actual.clone().map(|(value, commit_ts)| ObservedRow {
                        key: key.clone(),
                        value,
                        commit_ts: Some(commit_ts),
                    });
                    let conflict_ts = self.model.find_next_write(&txn.read_spans, txn.read_ts);
                    Operation::Observation { key, row, conflict_ts }
                }
                (None, Some((_, Outcome::AddFailed { key, failure }))) => {
                    Operation::FailedAdd { txn, key, failure: *failure }
                }
                (None, _) => continue,
            };
            operations.push((txn.invoked, completed, operation));
        }
        for read in
            self.history.reads.iter().filter(|read| read.expectation == ReadExpectation::Fresh)
        {
            let key = &read.spans[0].start;
            let operation = match read.read_ts {
                Some(read_ts) => Operation::Snapshot { key, read_ts },
                None => Operation::Observation {
                    key,
                    row: read.rows.first().cloned(),
                    conflict_ts: None,
                },
            };
            operations.push((read.invoked, Some(read.completed), operation));
        }
        operations
    }

    /// Gives each operation the lowest valid point that is not below the point of any operation
    /// that completed before it began. A lower point never makes a later operation invalid.
    fn check_real_time_order(&self) -> CheckResult {
        let operations = self.collect_operations();
        let mut steps = Vec::new();
        for (index, (invoked, completed, _)) in operations.iter().enumerate() {
            steps.extend([Some(*invoked), *completed].into_iter().flatten().map(|at| (at, index)));
        }
        steps.sort();
        let mut points = vec![None; operations.len()];
        let mut floor = (Timestamp::ZERO, None);
        for (moment, index) in steps {
            if let Some(point) = points[index] {
                floor = floor.max((point, Some(index)));
                continue;
            }
            let (_, completed, operation) = &operations[index];
            points[index] = self.find_point(operation, floor.0);
            if points[index].is_none() {
                let earlier = floor.1.map(|earlier_index| &operations[earlier_index]);
                let message = format!(
                    "{operation:?} began at {} and has no valid point from {:?} on, which is the \
                     point of the completed {earlier:?}",
                    moment.time, floor.0
                );
                return Err(self.report_operation(operation, completed.unwrap_or(moment), message));
            }
        }
        Ok(())
    }

    fn find_point(&self, operation: &Operation<'_>, floor: Timestamp) -> Option<Timestamp> {
        match operation {
            Operation::Commit { commit_ts, .. } => (*commit_ts > floor).then_some(*commit_ts),
            Operation::Snapshot { read_ts, .. } => (*read_ts >= floor).then_some(*read_ts),
            Operation::FailedAdd { txn, key, failure } => {
                let (add, spans) = (find_mutation(&txn.mutations, key)?, [KeyRange::from_key(key)]);
                let conflict_ts = self.model.find_next_write(&txn.read_spans, txn.read_ts);
                std::iter::successors(Some(floor), |&ts| self.model.find_next_write(&spans, ts))
                    .find(|point| self.find_add_failure(add, *point) == Some(*failure))
                    .filter(|point| conflict_ts.is_none_or(|conflict_ts| *point < conflict_ts))
            }
            Operation::Observation { key, row, conflict_ts } => self
                .model
                .find_snapshot(&[KeyRange::from_key(key)], row.as_slice(), floor)
                .filter(|point| conflict_ts.is_none_or(|conflict_ts| *point < conflict_ts)),
        }
    }

    fn report_operation(
        &self,
        operation: &Operation<'_>,
        at: Moment,
        message: String,
    ) -> Violation {
        let key = match operation {
            Operation::Commit { txn_index, .. } => self.history.txns[*txn_index].get_first_key(),
            Operation::Observation { key, .. }
            | Operation::FailedAdd { key, .. }
            | Operation::Snapshot { key, .. } => key,
        };
        Property::Serializability.report(at.time, self.history.find_region(key), message)
    }
}

fn is_satisfied(condition: &Condition, actual: Option<(&Value, Timestamp)>) -> bool {
    match &condition.expected {
        Expected::Absent => actual.is_none(),
        Expected::Value(expected) => actual.is_some_and(|(value, _)| value == expected),
        Expected::CommitTs(expected) => actual.is_some_and(|(_, commit_ts)| commit_ts == *expected),
    }
}
