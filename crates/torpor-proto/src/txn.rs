//! Transactions: what a client commits, what a coordinator sends to regions, and what is stored.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::add::{AddFailure, Increment};
use crate::codec::deserialize_shared;
use crate::expiry::Expiry;
use crate::limits::{
    MAX_ORIGIN_BYTES, MAX_REPLAYED_TXN_BYTES, MAX_TXN_BYTES, MAX_TXN_KEYS, MAX_VALUE_BYTES,
    check_key, check_limit, check_range,
};
use crate::named_feed::{RESTORE_MARKER_KEY, RESTORE_ORIGIN};
use crate::request::ClientId;
pub use crate::retry_record::{
    Anchor, ContentHash, RecordedOutcome, RetryKey, RetryRecord, TryKind, is_after_retry_window,
};
use crate::service_class::ServiceClass;
use crate::{Epoch, Error, Key, KeyRange, Timestamp, TxnId, Value};

/// Replaces a longer retry window for [`Txn::is_unfenced_row`]. It includes the resolved lag of the restore's feed.
pub const UNFENCED_ROW_WINDOW: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mutation {
    Put {
        #[serde(deserialize_with = "deserialize_shared")]
        key: Key,
        #[serde(deserialize_with = "deserialize_shared")]
        value: Value,
    },
    Delete {
        key: Key,
    },
    /// Only in a request or a lock. It commits as the put of its result.
    Add {
        key: Key,
        increment: Increment,
    },
    /// A put whose key is deleted later, unless it is overwritten first.
    ExpiringPut {
        #[serde(deserialize_with = "deserialize_shared")]
        key: Key,
        #[serde(deserialize_with = "deserialize_shared")]
        value: Value,
        expiry: Expiry,
    },
    /// That deletion. Only the cluster commits it.
    Expire {
        key: Key,
    },
}

impl Mutation {
    pub fn create_put(key: Key, value: Value, expiry: Option<Expiry>) -> Self {
        match expiry {
            None => Self::Put { key, value },
            Some(expiry) => Self::ExpiringPut { key, value, expiry },
        }
    }

    pub fn get_expiry(&self) -> Option<Expiry> {
        if let Self::ExpiringPut { expiry, .. } = self { Some(*expiry) } else { None }
    }

    /// Gives the mutation of a request its deadline, if it expires.
    pub fn start_expiry(&mut self, commit_ts: Timestamp) {
        if let Self::ExpiringPut { expiry, .. } = self {
            *expiry = expiry.start_at(commit_ts);
        }
    }

    pub fn key(&self) -> &Key {
        let (Self::Put { key, .. }
        | Self::Delete { key }
        | Self::Add { key, .. }
        | Self::ExpiringPut { key, .. }
        | Self::Expire { key }) = self;
        key
    }

    pub fn value(&self) -> Option<&Value> {
        match self {
            Self::Put { value, .. } | Self::ExpiringPut { value, .. } => Some(value),
            Self::Delete { .. } | Self::Add { .. } | Self::Expire { .. } => None,
        }
    }

    pub fn is_deletion(&self) -> bool {
        matches!(self, Self::Delete { .. } | Self::Expire { .. })
    }

    pub fn is_add(&self) -> bool {
        matches!(self, Self::Add { .. })
    }

    pub fn validate(&self) -> Result<(), Error> {
        check_key(self.key())?;
        self.get_expiry().map_or(Ok(()), Expiry::validate)?;
        if matches!(self, Self::Expire { .. }) {
            return Err(Error::InvalidArgument("a request cannot hold Expire; use Delete".into()));
        }
        if let Self::Add { increment, .. } = self {
            increment.validate()?;
        }
        check_limit("value size in bytes", self.value().map_or(0, Bytes::len), MAX_VALUE_BYTES)
    }

    pub fn count_bytes(&self) -> usize {
        self.key().len() + self.value().map_or(0, Bytes::len)
    }
}

/// Returns the part of `mutations`, which are sorted by key, that lies in `range`.
pub fn slice_mutations<'a>(mutations: &'a [Mutation], range: &KeyRange) -> &'a [Mutation] {
    let tail = &mutations[mutations.partition_point(|mutation| *mutation.key() < range.start)..];
    &tail[..tail.partition_point(|mutation| range.ends_after(mutation.key()))]
}

pub fn list_adds(mutations: &[Mutation]) -> impl Iterator<Item = (&Key, Increment)> {
    mutations.iter().filter_map(|mutation| match mutation {
        Mutation::Add { key, increment } => Some((key, *increment)),
        _ => None,
    })
}

/// Sorts `mutations` by key, and keeps the last of each key. An add may not share its key.
pub fn normalize_mutations(mutations: &mut Vec<Mutation>) -> Result<(), Error> {
    if mutations.is_sorted_by(|left, right| left.key() < right.key()) {
        return Ok(());
    }
    mutations.iter().try_for_each(Mutation::validate)?;
    // The sort is stable and `dedup_by` keeps the first element, which was written last.
    mutations.reverse();
    mutations.sort_by(|left, right| left.key().cmp(right.key()));
    let is_ambiguous =
        |pair: &&[Mutation]| pair.iter().any(Mutation::is_add) && pair[0].key() == pair[1].key();
    if let Some(pair) = mutations.windows(2).find(is_ambiguous) {
        return Err(Error::InvalidArgument(format!(
            "key \"{}\" has an add and another mutation; combine them into one",
            crate::error::abbreviate_key(pair[0].key())
        )));
    }
    mutations.dedup_by(|left, right| left.key() == right.key());
    Ok(())
}

/// Returns the mutation of `key` in `mutations`, which are sorted by key.
pub fn find_mutation<'a>(mutations: &'a [Mutation], key: &[u8]) -> Option<&'a Mutation> {
    let index = mutations.binary_search_by(|mutation| mutation.key()[..].cmp(key)).ok()?;
    Some(&mutations[index])
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Condition {
    pub key: Key,
    pub expected: Expected,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expected {
    Absent,
    Value(Value),
    /// The key exists, and its newest version has this commit timestamp.
    CommitTs(Timestamp),
}

/// The spans that a transaction read. It conflicts with any write to them above `read_ts`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadSet {
    pub read_ts: Timestamp,
    pub spans: Vec<KeyRange>,
}

impl ReadSet {
    /// Refuses a `read_ts` that no read can have returned. It would hide every conflict.
    pub fn check_issued(&self, current_ts: Timestamp) -> Result<(), Error> {
        if self.read_ts > current_ts {
            return Err(Error::InvalidArgument(format!(
                "read_set.read_ts {} is in the future; the current timestamp is {current_ts}; pass \
                 the read_ts that a read returned",
                self.read_ts
            )));
        }
        Ok(())
    }
}

/// What every version records about its transaction.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TxnHeader {
    pub id: TxnId,
    /// A tag that lets a feed consumer recognize its own writes. Empty by default.
    pub origin: Bytes,
    /// The hash of the transaction's partition key, by default its smallest written key.
    pub partition_hash: u32,
}

/// Names a transaction. Of two that contend for a key, the smaller is older and has priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TxnIdentity {
    pub first_try_ms: u64,
    pub id: TxnId,
}

/// A whole transaction, or its part in one region. A retry sends it unchanged.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Txn {
    pub header: TxnHeader,
    /// The client's estimate of the cluster's time at the first try.
    pub first_try_ms: u64,
    pub conditions: Vec<Condition>,
    pub read_set: ReadSet,
    /// Strictly ascending by key.
    pub mutations: Vec<Mutation>,
}

impl Txn {
    pub fn get_identity(&self) -> TxnIdentity {
        TxnIdentity { first_try_ms: self.first_try_ms, id: self.header.id }
    }

    /// Returns the key beside which the retry record is kept: the smallest written key or, without
    /// mutations, the key of the first condition. A valid whole transaction has one.
    pub fn get_anchor_key(&self) -> Option<&Key> {
        self.mutations
            .first()
            .map(Mutation::key)
            .or(self.conditions.first().map(|first| &first.key))
    }

    /// The transaction must be whole and valid.
    pub fn get_retry_key(&self) -> RetryKey {
        let anchor_key = self.get_anchor_key().expect("the transaction is valid").clone();
        RetryKey { anchor_key, id: self.header.id, first_try_ms: self.first_try_ms }
    }

    /// Returns whether this is a single row of a prefix restore, which requires no earlier row of its run.
    pub fn is_unfenced_row(&self) -> bool {
        self.header.origin == RESTORE_ORIGIN
            && self.conditions.is_empty()
            && matches!(
                (&self.mutations[..], &self.read_set.spans[..]),
                ([row], [span]) if span.as_single_key() == Some(row.key())
            )
    }

    pub fn is_within(&self, range: &KeyRange) -> bool {
        self.mutations.iter().all(|mutation| range.contains(mutation.key()))
            && self.conditions.iter().all(|condition| range.contains(&condition.key))
            && self.read_set.spans.iter().all(|span| range.contains_range(span))
    }

    pub fn count_bytes(&self) -> usize {
        let condition_bytes = self.conditions.iter().map(|condition| match &condition.expected {
            Expected::Value(value) => condition.key.len() + value.len(),
            Expected::Absent | Expected::CommitTs(_) => condition.key.len(),
        });
        let span_bytes =
            self.read_set.spans.iter().map(|span| {
                span.as_single_key().map_or(span.start.len() + span.end.len(), Bytes::len)
            });
        self.mutations
            .iter()
            .map(Mutation::count_bytes)
            .chain(condition_bytes)
            .chain(span_bytes)
            .sum()
    }

    /// Hashes the mutations, the conditions and the read set. Retry records store the result, so the
    /// hashed bytes are part of the stored format.
    pub fn hash_content(&self) -> ContentHash {
        let mut hasher = xxhash_rust::xxh64::Xxh64::new(0);
        let mut add_field = |tag: u8, bytes: &[u8]| {
            hasher.update(&((bytes.len() as u64) << 8 | u64::from(tag)).to_le_bytes());
            hasher.update(bytes);
        };
        for mutation in &self.mutations {
            add_field(0, mutation.key());
            mutation.value().inspect(|value| add_field(1, value));
            mutation.get_expiry().inspect(|expiry| add_field(11, &expiry.to_bytes()));
            if let Mutation::Add { increment: Increment { delta, min, max }, .. } = mutation {
                add_field(8, &delta.to_le_bytes());
                min.inspect(|min| add_field(9, &min.to_le_bytes()));
                max.inspect(|max| add_field(10, &max.to_le_bytes()));
            }
        }
        for Condition { key, expected } in &self.conditions {
            add_field(2, key);
            match expected {
                Expected::Absent => {}
                Expected::Value(value) => add_field(3, value),
                Expected::CommitTs(commit_ts) => add_field(4, &commit_ts.0.to_le_bytes()),
            }
        }
        for span in &self.read_set.spans {
            add_field(5, &span.start);
            add_field(6, &span.end);
        }
        add_field(7, &self.read_set.read_ts.0.to_le_bytes());
        ContentHash(hasher.digest().to_le_bytes())
    }

    /// Checks a whole transaction against the limits.
    pub fn validate(&self) -> Result<(), Error> {
        if self.get_anchor_key().is_none() {
            let message = "the transaction has no mutation and no condition";
            return Err(Error::InvalidArgument(message.into()));
        }
        self.mutations.iter().try_for_each(Mutation::validate)?;
        if !self.mutations.is_sorted_by(|left, right| left.key() < right.key()) {
            let message = "mutations are not strictly ascending by key";
            return Err(Error::InvalidArgument(message.into()));
        }
        let puts_marker = |it: &Mutation| {
            it.key() == RESTORE_MARKER_KEY && !matches!(it, Mutation::Delete { .. })
        };
        if self.mutations.iter().any(puts_marker) && self.header.origin != RESTORE_ORIGIN {
            return Err(Error::InvalidArgument(format!(
                "the key \"{}\" is reserved for the progress of a restore",
                RESTORE_MARKER_KEY.escape_ascii()
            )));
        }
        self.conditions.iter().try_for_each(|condition| check_key(&condition.key))?;
        self.read_set.spans.iter().try_for_each(check_range)?;
        check_limit("origin size in bytes", self.header.origin.len(), MAX_ORIGIN_BYTES)?;
        check_limit("written key count of the transaction", self.mutations.len(), MAX_TXN_KEYS)?;
        let read_count = self.conditions.len() + self.read_set.spans.len();
        check_limit("condition and read count of the transaction", read_count, MAX_TXN_KEYS)?;
        // Such a transaction commits only during a restore.
        let is_replayed = self.conditions.first().is_some_and(|condition| {
            condition.key == RESTORE_MARKER_KEY
                && matches!(condition.expected, Expected::CommitTs(_))
        });
        let max_bytes = if is_replayed { MAX_REPLAYED_TXN_BYTES } else { MAX_TXN_BYTES };
        check_limit("transaction size in bytes", self.count_bytes(), max_bytes)
    }
}

/// The final result of a transaction. Every retry within the retry window gets the same one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Committed(Timestamp),
    /// `actual` is the key's value and commit timestamp, or `None` if the key is absent.
    ConditionFailed {
        condition_index: u32,
        actual: Option<(Value, Timestamp)>,
    },
    Conflict,
    /// Every condition holds. `key` is the smallest whose add fails.
    AddFailed {
        key: Key,
        failure: AddFailure,
    },
}

impl Outcome {
    /// For a transaction without conditions.
    pub fn into_commit_ts(self) -> Result<Timestamp, Error> {
        match self {
            Self::Committed(commit_ts) => Ok(commit_ts),
            Self::ConditionFailed { .. } | Self::Conflict => Err(Error::Conflict),
            Self::AddFailed { key, failure } => Err(failure.to_error(&key)),
        }
    }
}

/// The versions that one transaction wrote in one key range.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommittedWrite {
    pub commit_ts: Timestamp,
    pub header: TxnHeader,
    /// Strictly ascending by key.
    pub mutations: Vec<Mutation>,
    /// Only in a feed that asks for them: the previous value of each written key that had one,
    /// ascending by key.
    pub old_values: Vec<(Key, Value)>,
}

impl CommittedWrite {
    pub fn new(commit_ts: Timestamp, header: TxnHeader, mutations: Vec<Mutation>) -> Self {
        Self { commit_ts, header, mutations, old_values: Vec::new() }
    }

    /// In a feed with old values, returns `None` only if the written `key` was absent.
    pub fn get_old_value(&self, key: &[u8]) -> Option<&Value> {
        let index = self.old_values.binary_search_by(|(other, _)| other[..].cmp(key)).ok()?;
        Some(&self.old_values[index].1)
    }

    pub fn count_bytes(&self) -> usize {
        size_of::<Self>()
            + size_of_val(&self.old_values[..])
            + self.old_values.iter().map(|(key, value)| key.len() + value.len()).sum::<usize>()
            + size_of_val(&self.mutations[..])
            + self.mutations.iter().map(Mutation::count_bytes).sum::<usize>()
    }
}

/// Asks a store to commit a transaction across regions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoordinateRequest {
    pub txn: Txn,
    /// How much longer the caller waits.
    pub timeout_ms: u32,
    pub client: ClientId,
    /// It travels in [`Request::WithServiceClass`](crate::request::Request::WithServiceClass).
    #[serde(skip)]
    pub service_class: ServiceClass,
}

impl From<Txn> for Box<CoordinateRequest> {
    fn from(txn: Txn) -> Self {
        let (client, service_class) = Default::default();
        Box::new(CoordinateRequest { txn, timeout_ms: u32::MAX, client, service_class })
    }
}

/// One try of a coordinator to commit a transaction across regions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttemptId {
    /// A recently issued timestamp. The timestamp service compares it with its GC safe point.
    pub begin_ts: Timestamp,
    /// Random.
    pub nonce: u64,
}

/// Asks a region's leader to validate and lock its part of a transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockRequest {
    pub attempt: AttemptId,
    /// The epoch of the route that `part` was cut by. If the region's range has changed since, the
    /// answer is `StaleRoute`, and the coordinator must start another attempt.
    pub epoch: Epoch,
    /// The conditions, read spans and mutations in this region.
    pub part: Txn,
    /// The whole transaction's anchor key, if it is in this region.
    pub anchor_key: Option<Key>,
    /// Of the whole transaction.
    pub content_hash: ContentHash,
    /// The transaction may hold keys in other regions, so the request joins no queue. Otherwise it
    /// waits for its turn and only reserves the part, which gives `LockResponse::Reserved`.
    pub holds_other_keys: bool,
    /// The least time between two queries of the lock, each of which costs a log entry.
    pub query_interval: Duration,
}

impl LockRequest {
    /// Returns `None` if the retry record is in another region.
    pub fn get_retry_key(&self) -> Option<RetryKey> {
        let (id, first_try_ms) = (self.part.header.id, self.part.first_try_ms);
        Some(RetryKey { anchor_key: self.anchor_key.clone()?, id, first_try_ms })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockResponse {
    Reserved,
    /// The lock is replicated.
    Locked,
    /// Validation failed, and no lock was taken. A `condition_index` refers to the part. The cause
    /// can be an earlier attempt of the same transaction, so this outcome is not final until
    /// `RecordOutcome` has accepted it.
    Refused(Outcome),
    /// The retry record exists and holds this final outcome. No lock was taken.
    Finished(Outcome),
}

/// Asks the leader of a transaction's anchor key to make a failed outcome final.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutcomeRequest {
    pub key: RetryKey,
    pub content_hash: ContentHash,
    /// `None` if the retry window has ended.
    pub outcome: Option<Outcome>,
}
