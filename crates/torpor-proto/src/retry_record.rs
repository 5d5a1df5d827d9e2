//! The hidden records that make a retry return the first outcome.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::txn::Outcome;
use crate::{Error, Key, Timestamp, TxnId, Value};

/// Returns whether a transaction that was first tried at `first_try_ms` may not commit at `commit_ts`.
pub fn is_after_retry_window(commit_ts: Timestamp, first_try_ms: u64, window: Duration) -> bool {
    Duration::from_millis(commit_ts.physical_ms().saturating_sub(first_try_ms)) > window
}

/// What a caller has said about the earlier tries of its transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TryKind {
    /// No earlier try can commit.
    First,
    Resend,
    /// The request has an identity, but no attempt number.
    Unstated,
}

impl TryKind {
    /// `attempt` is `None` for a request without an identity.
    pub fn from_attempt(attempt: Option<u32>) -> Self {
        match attempt {
            None | Some(1) => Self::First,
            Some(0) => Self::Unstated,
            Some(_) => Self::Resend,
        }
    }
}

/// Tells a retry from another transaction that reuses its identity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ContentHash(pub [u8; 8]);

/// Identifies a retry record.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RetryKey {
    pub anchor_key: Key,
    pub id: TxnId,
    pub first_try_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetryRecord {
    pub key: RetryKey,
    /// The commit timestamp, or for a failed transaction a timestamp taken in the same way.
    pub recorded_ts: Timestamp,
    pub outcome: RecordedOutcome,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredOutcome", into = "StoredOutcome")]
pub struct RecordedOutcome {
    /// `None` if the transaction has expired.
    outcome: Option<Outcome>,
    /// `None` in the records of release 0.1.0.
    content_hash: Option<ContentHash>,
}

impl RecordedOutcome {
    pub fn new(outcome: impl Into<Option<Outcome>>, content_hash: Option<ContentHash>) -> Self {
        Self { outcome: outcome.into(), content_hash }
    }

    /// Returns the answer to a request that has this record's identity.
    pub fn answer_retry(self, content_hash: ContentHash) -> Result<Outcome, Error> {
        if self.content_hash.is_some_and(|recorded| recorded != content_hash) {
            let message = "the identity belongs to an earlier transaction with other contents, so \
                           this one was not executed; use a new identity for each transaction";
            return Err(Error::InvalidArgument(message.into()));
        }
        self.outcome.ok_or_else(|| {
            let message = "the retry window that began at first_try_ms has ended, and nothing was \
                           written; send a new transaction, with first_try_ms from GetTimestamp";
            Error::Expired(message.into())
        })
    }
}

/// The first three variants are the encoding of release 0.1.0, which stored a plain [`Outcome`].
#[derive(Serialize, Deserialize)]
enum StoredOutcome {
    Committed(Timestamp),
    ConditionFailed { condition_index: u32, actual: Option<(Value, Timestamp)> },
    Conflict,
    Hashed(Outcome, Option<ContentHash>),
    Expired(Option<ContentHash>),
}

impl From<RecordedOutcome> for StoredOutcome {
    fn from(recorded: RecordedOutcome) -> Self {
        match recorded.outcome {
            Some(outcome) => Self::Hashed(outcome, recorded.content_hash),
            None => Self::Expired(recorded.content_hash),
        }
    }
}

impl From<StoredOutcome> for RecordedOutcome {
    fn from(stored: StoredOutcome) -> Self {
        match stored {
            StoredOutcome::Committed(commit_ts) => Self::new(Outcome::Committed(commit_ts), None),
            StoredOutcome::ConditionFailed { condition_index, actual } => {
                Self::new(Outcome::ConditionFailed { condition_index, actual }, None)
            }
            StoredOutcome::Conflict => Self::new(Outcome::Conflict, None),
            StoredOutcome::Hashed(outcome, content_hash) => Self::new(outcome, content_hash),
            StoredOutcome::Expired(content_hash) => Self::new(None, content_hash),
        }
    }
}

/// What a stored lock knows about its transaction's retry record. The first two variants are the
/// encoding of release 0.1.0, which stored an `Option<Key>`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Anchor {
    /// Another region keeps the record.
    Remote,
    Unhashed(Key),
    Hashed(Key, ContentHash),
}

impl Anchor {
    pub fn get_local(&self) -> Option<(&Key, Option<ContentHash>)> {
        match self {
            Self::Remote => None,
            Self::Unhashed(key) => Some((key, None)),
            Self::Hashed(key, content_hash) => Some((key, Some(*content_hash))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode, encode};
    use crate::txn::{Mutation, Txn};

    #[test]
    fn outcomes_and_anchors_without_a_hash_are_decoded_and_answer_any_retry() {
        let actual = Some(("value".into(), Timestamp(3)));
        let failure = Outcome::ConditionFailed { condition_index: 2, actual };
        for outcome in [Outcome::Committed(Timestamp(9)), failure, Outcome::Conflict] {
            let recorded: RecordedOutcome = decode(&encode(&outcome)).unwrap();
            assert_eq!(recorded.answer_retry(ContentHash([1; 8])), Ok(outcome));
        }
        let decode_anchor = |key: Option<Key>| decode::<Anchor>(&encode(&key)).unwrap();
        assert_eq!(decode_anchor(None), Anchor::Remote);
        assert_eq!(decode_anchor(Some("key".into())), Anchor::Unhashed("key".into()));
    }

    #[test]
    fn content_hash_separates_fields_and_an_empty_value_from_a_deletion() {
        let hash = |mutation| Txn { mutations: vec![mutation], ..Txn::default() }.hash_content();
        let put = |key: &'static str, value: &'static str| Mutation::Put {
            key: key.into(),
            value: value.into(),
        };
        assert_ne!(hash(put("ab", "c")), hash(put("a", "bc")));
        assert_ne!(hash(put("a", "")), hash(Mutation::Delete { key: "a".into() }));
    }
}
