//! Checks each key as a register with Porcupine, from values and real time.
//!
//! The search is exponential in the number of concurrent operations. Where there are too many, each
//! operation is first narrowed to one instant of its interval, in the order that the product's
//! timestamps propose. A wrong proposal cannot make a history pass.

use std::time::Duration;

use porcupine_rs::{CheckResult, Model, Operation};

use super::ledger::Ledger;
use super::serializability::SerialPoints;
use super::{Checker, Report};
use crate::history::{Expected, Freshness, Reply, Target, Timestamp};

/// Porcupine's memory is quadratic in the operation count, so a history is checked in chunks.
const MIN_CHUNK_LENGTH: usize = 100;
const MAX_SEARCHED_CONCURRENCY: usize = 12;
/// Limits the search for another order after the proposed one has failed. A timeout is a violation.
const DIAGNOSIS_TIMEOUT: Duration = Duration::from_secs(2);

type Value = Option<String>;

#[derive(Clone, Debug)]
struct Register;

/// A read, a write, or both in one atomic step.
#[derive(Clone, Debug)]
struct Access {
    observed: Option<Value>,
    written: Option<Value>,
}

impl Model for Register {
    type State = Value;
    type Op = Access;
    /// The proposed point in the serial order.
    type Metadata = Timestamp;

    fn init() -> Value {
        None
    }

    fn step(state: &Value, access: &Access) -> (bool, Value) {
        let is_valid = access.observed.as_ref().is_none_or(|observed| observed == state);
        (is_valid, access.written.as_ref().unwrap_or(state).clone())
    }
}

pub fn check_linearizability(ledger: &Ledger, points: &SerialPoints, report: &mut Report) {
    for (key, mut operations) in ledger.keys.iter().zip(collect_operations(ledger, points)) {
        operations.sort_by_key(|operation| operation.call_time);
        for chunk in split_into_chunks(operations) {
            let verdict = match check_chunk(&chunk, report) {
                CheckResult::Ok => continue,
                CheckResult::Illegal => "are not linearizable",
                CheckResult::Unknown => "are not linearizable in the order of their timestamps",
            };
            let (start_us, end_us) = (chunk[0].call_time, chunk[chunk.len() - 1].return_time);
            let message = format!("the operations on {key} in {start_us}..{end_us} us {verdict}");
            report.add_violation(Checker::Linearizability, message);
            break;
        }
    }
}

fn check_chunk(chunk: &[Operation<Register>], report: &mut Report) -> CheckResult {
    if count_max_concurrency(chunk) <= MAX_SEARCHED_CONCURRENCY {
        report.add_count("register chunks checked by a full search");
        let is_linearizable = porcupine_rs::check_operations(chunk);
        return if is_linearizable { CheckResult::Ok } else { CheckResult::Illegal };
    }
    report.add_count("register chunks checked in the proposed order");
    let narrowed_chunks = narrow_intervals(chunk.to_vec()).map(split_into_chunks);
    match narrowed_chunks {
        Some(chunks) if chunks.iter().all(|c| porcupine_rs::check_operations(c)) => CheckResult::Ok,
        _ => porcupine_rs::check_operations_timeout(chunk, DIAGNOSIS_TIMEOUT),
    }
}

fn count_max_concurrency(chunk: &[Operation<Register>]) -> usize {
    let mut return_times = Vec::new();
    let counts = chunk.iter().map(|operation| {
        return_times.retain(|time| *time >= operation.call_time);
        return_times.push(operation.return_time);
        return_times.len()
    });
    counts.max().unwrap_or(0)
}

/// Returns `None` if the proposed order does not fit into the intervals. Times become nanoseconds,
/// so that every operation gets an instant of its own.
fn narrow_intervals(mut chunk: Vec<Operation<Register>>) -> Option<Vec<Operation<Register>>> {
    chunk.sort_by_key(|operation| (operation.metadata, operation.op.written.is_none()));
    let mut time_ns = 0;
    for operation in &mut chunk {
        time_ns = (time_ns + 1).max(operation.call_time * 1000);
        if time_ns > operation.return_time * 1000 {
            return None;
        }
        (operation.call_time, operation.return_time) = (time_ns, time_ns);
    }
    Some(chunk)
}

fn collect_operations(ledger: &Ledger, points: &SerialPoints) -> Vec<Vec<Operation<Register>>> {
    let mut operations = vec![Vec::new(); ledger.keys.len()];
    let mut add_access = |key: &str, start_us: u64, end_us: u64, op| {
        if let Some(index) = ledger.find_key_index(key) {
            let (call_time, return_time) = (start_us as i64, end_us as i64);
            let operation = Operation {
                client_id: None,
                call_time,
                return_time,
                op,
                metadata: points.get(&start_us).copied(),
            };
            operations[index].push(operation);
        }
    };
    for operation in ledger.reads.iter().filter(|op| op.read.freshness == Freshness::Fresh) {
        let rows = &operation.result.rows;
        let keys: Vec<_> = match &operation.read.target {
            Target::Get(key) => vec![key],
            Target::MultiGet(keys) => keys.iter().collect(),
            Target::Scan { .. } => rows.iter().map(|row| &row.key).collect(),
        };
        for key in keys {
            let value = rows.iter().find(|row| row.key == *key).map(|row| row.value.clone());
            let access = Access { observed: Some(value), written: None };
            add_access(key, operation.start_us, operation.end_us, access);
        }
    }
    for (txn, commit_ts) in ledger.iter_commits() {
        for key in txn.commit.adds.keys() {
            let [observed, written] = [commit_ts.previous(), commit_ts].map(|ts| {
                Some(ledger.find_version(key, ts).and_then(|it| it.value).map(String::from))
            });
            add_access(key, txn.start_us, txn.end_us, Access { observed, written });
        }
        for (key, value) in &txn.commit.writes {
            let condition = txn.commit.conditions.iter().find(|(other, _)| other == key);
            let observed = condition.and_then(|(_, expected)| match expected {
                Expected::Absent => Some(None),
                Expected::Value(value) => Some(Some(value.clone())),
                Expected::CommitTs(_) => None,
            });
            add_access(
                key,
                txn.start_us,
                txn.end_us,
                Access { observed, written: Some(value.clone()) },
            );
        }
    }
    for txn in ledger.txns.values() {
        if let Some(Reply::ConditionFailed { index, actual }) = txn.outcome
            && let Some((key, _)) = txn.commit.conditions.get(*index)
        {
            let observed = Some(actual.as_ref().map(|row| row.value.clone()));
            add_access(key, txn.start_us, txn.end_us, Access { observed, written: None });
        }
    }
    operations
}

/// Cuts only after an operation that overlaps no other. That operation fixes the register's value,
/// and the next chunk begins with a write of it, so the chunks are as strict as the whole.
fn split_into_chunks(operations: Vec<Operation<Register>>) -> Vec<Vec<Operation<Register>>> {
    let (mut chunks, mut chunk) = (Vec::new(), Vec::new());
    let mut latest_return_time = i64::MIN;
    for (index, operation) in operations.iter().enumerate() {
        let is_alone = latest_return_time < operation.call_time
            && operations.get(index + 1).is_some_and(|next| operation.return_time < next.call_time);
        latest_return_time = latest_return_time.max(operation.return_time);
        chunk.push(operation.clone());
        if is_alone && chunk.len() >= MIN_CHUNK_LENGTH {
            let written = operation.op.written.clone().or(operation.op.observed.clone());
            let first = Operation { op: Access { observed: None, written }, ..operation.clone() };
            chunks.push(std::mem::replace(&mut chunk, vec![first]));
        }
    }
    chunks.extend((!chunk.is_empty()).then_some(chunk));
    chunks
}
