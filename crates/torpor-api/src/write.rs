//! Conversions of writes and their outcomes.

use torpor_proto::add::{AddFailure, Increment};
use torpor_proto::expiry::Expiry;
use torpor_proto::limits::check_key;
use torpor_proto::txn::{Condition, Expected, Mutation, Outcome, ReadSet, TryKind, TxnIdentity};
use torpor_proto::{Error, KeyRange, Timestamp, TxnId};
use torpor_routing::{AddOutcome, CommitRequest};

use crate::error::invalid_argument;
use crate::v1::{self, condition, mutation, operation};

impl From<v1::PutRequest> for v1::CommitRequest {
    fn from(
        v1::PutRequest { key, value, ttl_ms, identity, origin, partition_key }: v1::PutRequest,
    ) -> Self {
        let kind = Some(mutation::Kind::Put(mutation::Put { key, value, ttl_ms }));
        Self {
            mutations: vec![v1::Mutation { kind }],
            identity,
            origin,
            partition_key,
            ..Self::default()
        }
    }
}

impl From<v1::DeleteRequest> for v1::CommitRequest {
    fn from(v1::DeleteRequest { key, identity, origin, partition_key }: v1::DeleteRequest) -> Self {
        let kind = Some(mutation::Kind::Delete(mutation::Delete { key }));
        Self {
            mutations: vec![v1::Mutation { kind }],
            identity,
            origin,
            partition_key,
            ..Self::default()
        }
    }
}

impl From<v1::AddRequest> for v1::CommitRequest {
    fn from(request: v1::AddRequest) -> Self {
        let v1::AddRequest { key, delta, min, max, identity, origin, partition_key } = request;
        let kind = Some(mutation::Kind::Add(mutation::Add { key, delta, min, max }));
        let mutations = vec![v1::Mutation { kind }];
        Self { mutations, identity, origin, partition_key, ..Self::default() }
    }
}

impl From<AddOutcome> for v1::AddResponse {
    fn from(outcome: AddOutcome) -> Self {
        match outcome {
            AddOutcome::Committed { commit_ts, value } => {
                Self { committed: true, commit_ts: commit_ts.0, value }
            }
            AddOutcome::OutOfBounds { actual } => Self { value: actual, ..Self::default() },
        }
    }
}

impl TryFrom<v1::CommitRequest> for CommitRequest {
    type Error = Error;

    fn try_from(request: v1::CommitRequest) -> Result<Self, Error> {
        let v1::TxnIdentity { record_key, attempt, .. } =
            request.identity.clone().unwrap_or_default();
        let identity = request.identity.map(parse_identity).transpose()?;
        let mutations = request.mutations.into_iter().enumerate().map(parse_mutation);
        let conditions = request.conditions.into_iter().enumerate().map(parse_condition);
        Ok(Self {
            mutations: mutations.collect::<Result<_, _>>()?,
            conditions: conditions.collect::<Result<_, _>>()?,
            read_set: parse_read_set(request.read_set.unwrap_or_default())?,
            id: identity.map(|it| it.id),
            first_try_ms: identity.map(|it| it.first_try_ms),
            attempt,
            record_key: Some(record_key).filter(|key| !key.is_empty()),
            origin: request.origin,
            partition_key: Some(request.partition_key).filter(|key| !key.is_empty()),
        })
    }
}

pub fn get_try_kind(identity: Option<&v1::TxnIdentity>) -> TryKind {
    TryKind::from_attempt(identity.map(|identity| identity.attempt))
}

impl v1::Operation {
    pub fn get_try_kind(&self) -> TryKind {
        get_try_kind(match &self.request {
            Some(operation::Request::Put(request)) => request.identity.as_ref(),
            Some(operation::Request::Delete(request)) => request.identity.as_ref(),
            Some(operation::Request::Add(request)) => request.identity.as_ref(),
            Some(operation::Request::Commit(request)) => request.identity.as_ref(),
            _ => None,
        })
    }
}

pub fn parse_identity(identity: v1::TxnIdentity) -> Result<TxnIdentity, Error> {
    let id = identity.id[..].try_into().map_err(|_| {
        invalid_argument(format!("identity.id has {} bytes; it must have 16", identity.id.len()))
    })?;
    let first_try_ms = identity.first_try_ms;
    // A time in microseconds is above every timestamp, so its retry record would never be collected.
    if !(1..=Timestamp::MAX.physical_ms()).contains(&first_try_ms) {
        return Err(invalid_argument(format!(
            "identity.first_try_ms is {first_try_ms}; it must be the Unix time in ms"
        )));
    }
    Ok(TxnIdentity { first_try_ms, id: TxnId(id) })
}

/// Protobuf decodes a kind from a later release as no kind. Skipping it would commit only a part of
/// the transaction.
fn parse_mutation((index, mutation): (usize, v1::Mutation)) -> Result<Mutation, Error> {
    match mutation.kind {
        Some(mutation::Kind::Put(put)) => Ok(Mutation::create_put(
            put.key,
            put.value,
            put.ttl_ms.map(|ttl_ms| Expiry { ttl_ms, deadline_ms: 0 }),
        )),
        Some(mutation::Kind::Delete(delete)) => Ok(Mutation::Delete { key: delete.key }),
        Some(mutation::Kind::Add(mutation::Add { key, delta, min, max })) => {
            Ok(Mutation::Add { key, increment: Increment { delta, min, max } })
        }
        None => Err(invalid_argument(format!(
            "mutations[{index}] has an unknown kind; it must be put, delete or add"
        ))),
    }
}

fn parse_condition((index, condition): (usize, v1::Condition)) -> Result<Condition, Error> {
    let expected = match condition.expected {
        Some(condition::Expected::Absent(true)) => Expected::Absent,
        Some(condition::Expected::Value(value)) => Expected::Value(value),
        Some(condition::Expected::CommitTs(ts)) => Expected::CommitTs(Timestamp(ts)),
        Some(condition::Expected::Absent(false)) | None => {
            return Err(invalid_argument(format!(
                "conditions[{index}] must set value, commit_ts or absent = true"
            )));
        }
    };
    Ok(Condition { key: condition.key, expected })
}

fn parse_read_set(read_set: v1::ReadSet) -> Result<ReadSet, Error> {
    read_set.keys.iter().try_for_each(|key| check_key(key))?;
    let key_spans = read_set.keys.iter().map(|key| KeyRange::from_key(key));
    let spans: Vec<_> = key_spans.chain(read_set.ranges.into_iter().map(KeyRange::from)).collect();
    if !spans.is_empty() && read_set.read_ts == 0 {
        return Err(invalid_argument(
            "read_set.read_ts is 0; pass the read_ts of MultiGet or Scan",
        ));
    }
    if spans.iter().any(|span| !span.end.is_empty() && span.start > span.end) {
        return Err(invalid_argument("a range of read_set has its start above its end"));
    }
    Ok(ReadSet { read_ts: Timestamp(read_set.read_ts), spans })
}

impl TryFrom<Outcome> for v1::CommitResponse {
    type Error = Error;

    fn try_from(outcome: Outcome) -> Result<Self, Error> {
        match outcome {
            Outcome::Committed(commit_ts) => {
                Ok(Self { committed: true, commit_ts: commit_ts.0, ..Self::default() })
            }
            Outcome::ConditionFailed { condition_index, actual } => {
                let (actual_value, actual_commit_ts) = actual.unzip();
                let failed_condition = Some(v1::FailedCondition {
                    index: condition_index,
                    actual_value,
                    actual_commit_ts: actual_commit_ts.unwrap_or_default().0,
                });
                Ok(Self { failed_condition, ..Self::default() })
            }
            Outcome::AddFailed { key, failure: AddFailure::OutOfBounds { actual } } => {
                let failed_add = Some(v1::FailedAdd { key, actual_value: actual });
                Ok(Self { failed_add, ..Self::default() })
            }
            Outcome::AddFailed { key, failure } => Err(failure.to_error(&key)),
            Outcome::Conflict => Err(Error::Conflict),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_try_time_in_another_unit_is_refused() {
        let results = [0, 1_800_000_000_000, 1_800_000_000_000_000].map(|first_try_ms| {
            parse_identity(v1::TxnIdentity {
                id: vec![1; 16].into(),
                first_try_ms,
                ..Default::default()
            })
            .is_ok()
        });
        assert_eq!(results, [false, true, false]);
    }
}
