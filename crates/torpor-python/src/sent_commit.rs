//! The latest transaction that a call has sent, which becomes `OutcomeUnknownError.request`.

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use prost::Message;
use torpor_api::v1::{self, condition, mutation};
use torpor_client::{Client, DirectNetwork, Expected, Increment, Key, Mutation, Txn};
use torpor_routing::Router;

use crate::process::lock_mutex;

#[derive(Clone)]
pub struct SentCommit {
    request: Arc<Mutex<Option<SentRequest>>>,
    /// A `Txn` has only its hash.
    partition_key: Key,
}

#[derive(Clone)]
#[allow(clippy::large_enum_variant, reason = "a box would add an allocation to each commit")]
enum SentRequest {
    Txn(Txn),
    /// The earlier tries of a resend count even if this call sends nothing.
    Resend(Bytes),
}

impl SentCommit {
    pub fn new(partition_key: Key) -> Self {
        Self { request: Arc::default(), partition_key }
    }

    pub fn from_resend(request: Bytes) -> Self {
        let request = Arc::new(Mutex::new(Some(SentRequest::Resend(request))));
        Self { request, partition_key: Key::new() }
    }

    pub fn get_partition_key(&self) -> Option<Key> {
        Some(self.partition_key.clone()).filter(|key| !key.is_empty())
    }

    /// Returns a router whose commits this records.
    pub fn create_router(&self, client: &Client) -> Router<DirectNetwork> {
        let slot = self.request.clone();
        client
            .get_router()
            .with_txn_observer(move |txn| *lock_mutex(&slot) = Some(SentRequest::Txn(txn.clone())))
    }

    /// Records that the request has not committed, and never will.
    pub fn clear_request(&self) {
        *lock_mutex(&self.request) = None;
    }

    pub fn encode_request(&self) -> Option<Vec<u8>> {
        let txn = match lock_mutex(&self.request).clone()? {
            SentRequest::Txn(txn) => txn,
            SentRequest::Resend(request) => return Some(request.to_vec()),
        };
        let identity = v1::TxnIdentity {
            id: Bytes::copy_from_slice(&txn.header.id.0),
            first_try_ms: txn.first_try_ms,
            record_key: txn.get_anchor_key().cloned().unwrap_or_default(),
            // The program can also resend it through a stub of its own.
            attempt: 2,
        };
        let read_set = v1::ReadSet {
            read_ts: txn.read_set.read_ts.0,
            keys: Vec::new(),
            ranges: txn.read_set.spans.into_iter().map(Into::into).collect(),
        };
        let conditions = txn.conditions.into_iter().map(|condition| v1::Condition {
            key: condition.key,
            expected: Some(convert_expected(condition.expected)),
        });
        let request = v1::CommitRequest {
            conditions: conditions.collect(),
            mutations: txn.mutations.into_iter().map(convert_mutation).collect(),
            read_set: Some(read_set),
            identity: Some(identity),
            origin: txn.header.origin,
            partition_key: self.partition_key.clone(),
        };
        Some(request.encode_to_vec())
    }
}

fn convert_expected(expected: Expected) -> condition::Expected {
    match expected {
        Expected::Absent => condition::Expected::Absent(true),
        Expected::Value(value) => condition::Expected::Value(value),
        Expected::CommitTs(commit_ts) => condition::Expected::CommitTs(commit_ts.0),
    }
}

fn convert_mutation(mutation: Mutation) -> v1::Mutation {
    let kind = match mutation {
        Mutation::Put { key, value } => {
            mutation::Kind::Put(mutation::Put { key, value, ttl_ms: None })
        }
        Mutation::ExpiringPut { key, value, expiry } => {
            mutation::Kind::Put(mutation::Put { key, value, ttl_ms: Some(expiry.ttl_ms) })
        }
        Mutation::Delete { key } | Mutation::Expire { key } => {
            mutation::Kind::Delete(mutation::Delete { key })
        }
        Mutation::Add { key, increment: Increment { delta, min, max } } => {
            mutation::Kind::Add(mutation::Add { key, delta, min, max })
        }
    };
    v1::Mutation { kind: Some(kind) }
}
