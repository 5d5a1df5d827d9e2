//! Checks each key as a register with Porcupine, from values and real time alone.

use std::time::Duration;

use porcupine_rs::{CheckResult, Model, Operation};

use super::ledger::Ledger;
use super::{Checker, Report};
use crate::history::{Expected, Freshness, Reply, Target};

/// Porcupine's memory is quadratic in the operation count, so a history is checked in chunks.
const MIN_CHUNK_LENGTH: usize = 1000;
const CHUNK_TIMEOUT: Duration = Duration::from_secs(120);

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
    type Metadata = ();

    fn init() -> Value {
        None
    }

    fn step(state: &Value, access: &Access) -> (bool, Value) {
        let is_valid = access.observed.as_ref().is_none_or(|observed| observed == state);
        (is_valid, access.written.as_ref().unwrap_or(state).clone())
    }
}

pub fn check_linearizability(ledger: &Ledger, report: &mut Report) {
    for (key, mut operations) in ledger.keys.iter().zip(collect_operations(ledger)) {
        operations.sort_by_key(|operation| operation.call_time);
        for chunk in split_into_chunks(operations) {
            let verdict = match porcupine_rs::check_operations_timeout(&chunk, CHUNK_TIMEOUT) {
                CheckResult::Ok => continue,
                CheckResult::Illegal => "are not linearizable".into(),
                CheckResult::Unknown => format!("were not decided within {CHUNK_TIMEOUT:?}"),
            };
            let (start_us, end_us) = (chunk[0].call_time, chunk[chunk.len() - 1].return_time);
            let message = format!("the operations on {key} in {start_us}..{end_us} us {verdict}");
            report.add_violation(Checker::Linearizability, message);
            break;
        }
    }
}

fn collect_operations(ledger: &Ledger) -> Vec<Vec<Operation<Register>>> {
    let mut operations = vec![Vec::new(); ledger.keys.len()];
    let mut add_access = |key: &str, start_us: u64, end_us: u64, op| {
        if let Some(index) = ledger.find_key_index(key) {
            let (call_time, return_time) = (start_us as i64, end_us as i64);
            let operation =
                Operation { client_id: None, call_time, return_time, op, metadata: None };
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
    for (txn, _) in ledger.iter_commits() {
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
