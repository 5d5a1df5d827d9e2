//! The lock that one attempt of a cross-region transaction holds in one region.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use torpor_proto::txn::{
    Anchor, AttemptId, CommittedWrite, LockRequest, Mutation, Outcome, RecordedOutcome, RetryKey,
    RetryRecord, Txn, TxnHeader, slice_mutations,
};
use torpor_proto::{KeyRange, Timestamp};

use super::Effects;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Lock {
    pub attempt: AttemptId,
    /// The attempt commits at or above this timestamp, or this lock is a late duplicate.
    pub min_commit_ts: Timestamp,
    pub content: Arc<LockContent>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct LockContent {
    pub header: TxnHeader,
    pub first_try_ms: u64,
    pub anchor: Anchor,
    /// The read set and the keys of the conditions.
    pub read_spans: Vec<KeyRange>,
    pub mutations: Vec<Mutation>,
}

impl LockContent {
    /// Stands for a content that is transferred separately.
    pub fn create_placeholder() -> Self {
        let (header, first_try_ms, read_spans, mutations) = Default::default();
        Self { header, first_try_ms, anchor: Anchor::Remote, read_spans, mutations }
    }
}

impl Lock {
    pub fn new(request: LockRequest, min_commit_ts: Timestamp) -> Self {
        let Txn { header, first_try_ms, conditions, read_set, mutations } = request.part;
        let mut read_spans = read_set.spans;
        read_spans.extend(conditions.iter().map(|condition| KeyRange::from_key(&condition.key)));
        let anchor = request
            .anchor_key
            .map_or(Anchor::Remote, |key| Anchor::Hashed(key, request.content_hash));
        let content = LockContent { header, first_try_ms, anchor, read_spans, mutations };
        Self { attempt: request.attempt, min_commit_ts, content: Arc::new(content) }
    }

    /// Returns what committing this lock writes, or `None` if the attempt committed below
    /// `min_commit_ts`: the lock is then a duplicate, taken after the original was resolved.
    /// `add_results` has the put of each add.
    pub fn get_commit_effects(
        &self,
        commit_ts: Timestamp,
        add_results: &[Mutation],
    ) -> Option<Effects> {
        if commit_ts < self.min_commit_ts {
            return None;
        }
        let LockContent { header, first_try_ms, anchor, mutations, .. } = &*self.content;
        let (mut mutations, mut add_results) = (mutations.clone(), add_results.iter());
        mutations.iter_mut().for_each(|mutation| mutation.start_expiry(commit_ts));
        for add in mutations.iter_mut().filter(|mutation| mutation.is_add()) {
            let result = add_results.next().filter(|result| result.key() == add.key());
            *add =
                result.unwrap_or_else(|| panic!("{add:?} is resolved without its result")).clone();
        }
        let write = (!mutations.is_empty())
            .then(|| Arc::new(CommittedWrite::new(commit_ts, header.clone(), mutations)));
        let record = anchor.get_local().map(|(key, content_hash)| RetryRecord {
            key: RetryKey { anchor_key: key.clone(), id: header.id, first_try_ms: *first_try_ms },
            recorded_ts: commit_ts,
            outcome: RecordedOutcome::new(Outcome::Committed(commit_ts), content_hash),
        });
        Some(Effects::for_commit(commit_ts, write, record))
    }

    /// Returns the part of this lock in `range`, if any.
    pub fn narrow(&self, range: &KeyRange) -> Option<Self> {
        let whole = &*self.content;
        let has_anchor = whole.anchor.get_local().is_some_and(|(key, _)| range.contains(key));
        let content = LockContent {
            header: whole.header.clone(),
            first_try_ms: whole.first_try_ms,
            anchor: if has_anchor { whole.anchor.clone() } else { Anchor::Remote },
            read_spans: whole.read_spans.iter().filter_map(|span| span.intersect(range)).collect(),
            mutations: slice_mutations(&whole.mutations, range).to_vec(),
        };
        let is_empty = content.read_spans.is_empty() && content.mutations.is_empty();
        (!is_empty).then(|| Self { content: Arc::new(content), ..*self })
    }
}
