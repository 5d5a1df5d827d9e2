//! The expected content of the store at every timestamp.

use std::collections::BTreeMap;
use std::ops::Bound;

use torpor_proto::add::{format_counter, parse_counter};
use torpor_proto::txn::Mutation;
use torpor_proto::{Key, KeyRange, Timestamp, Value};

use super::spans::Spans;
use crate::history::{History, ObservedRow, ReadRecord};

/// A commit timestamp, and the value that the commit wrote or `None` for a deletion.
type Version = (Timestamp, Option<Value>);

/// The replay of the committed transactions in timestamp order. A transaction is committed if it
/// was acknowledged, or if a store has applied it. Its effects are those that the client sent.
pub(super) struct Model {
    /// For each transaction of the history.
    pub commit_timestamps: Vec<Option<Timestamp>>,
    /// Commit timestamps and transaction indexes, in ascending order.
    pub commits: Vec<(Timestamp, usize)>,
    /// For each transaction of the history, what it has committed. A valid add is the put of its result.
    pub writes: Vec<Vec<Mutation>>,
    pub spans: Spans,
    versions: BTreeMap<Key, Vec<Version>>,
}

impl Model {
    pub fn new(history: &History) -> Self {
        let acknowledged = history.txns.iter().map(|txn| Some(txn.get_acknowledgement()?.1));
        let mut commit_timestamps: Vec<_> = acknowledged.collect();
        for (applied_ts, origin) in history.applied_writes.lock().iter() {
            let txn_index = history.find_txn_index(origin, *applied_ts);
            if let Some(commit_ts) = txn_index.and_then(|index| commit_timestamps.get_mut(index)) {
                commit_ts.get_or_insert(*applied_ts);
            }
        }
        let indexed = commit_timestamps.iter().enumerate();
        let mut commits: Vec<_> = indexed.filter_map(|(index, ts)| Some(((*ts)?, index))).collect();
        commits.sort();
        let mut versions = BTreeMap::<Key, Vec<Version>>::new();
        let mut writes = vec![Vec::new(); history.txns.len()];
        let mut expiries = BTreeMap::new();
        for &(commit_ts, txn_index) in &commits {
            for mutation in &history.txns[txn_index].mutations {
                let versions = versions.entry(mutation.key().clone()).or_default();
                let expiry = expiries.entry(mutation.key()).or_default();
                let mut mutation = mutation.clone();
                mutation.start_expiry(commit_ts);
                if let Mutation::Add { key, increment } = &mutation
                    && let Ok(actual) = parse_counter(versions.last().and_then(|it| it.1.as_ref()))
                    && let Ok(sum) = increment.apply_to(actual)
                {
                    mutation = Mutation::create_put(key.clone(), format_counter(sum), *expiry);
                }
                *expiry = mutation.get_expiry();
                versions.push((commit_ts, mutation.value().cloned()));
                writes[txn_index].push(mutation);
            }
        }
        Self { commit_timestamps, commits, writes, spans: Spans::new(history), versions }
    }

    fn get_versions(&self, span: &KeyRange) -> impl Iterator<Item = (&Key, &Vec<Version>)> {
        let from_start =
            self.versions.range::<Key, _>((Bound::Included(&span.start), Bound::Unbounded));
        from_start.take_while(|(key, _)| span.ends_after(key))
    }

    /// Returns the rows of `span` at `read_ts`, in key order.
    pub fn get_rows(&self, span: &KeyRange, read_ts: Timestamp) -> Vec<ObservedRow> {
        let rows = self.get_versions(span).filter_map(|(key, versions)| {
            let visible = &versions[..versions.partition_point(|(ts, _)| *ts <= read_ts)];
            let (commit_ts, value) = visible.last()?;
            Some(ObservedRow {
                key: key.clone(),
                value: value.clone()?,
                commit_ts: Some(*commit_ts),
            })
        });
        rows.collect()
    }

    /// Returns the rows that `read` must return at `read_ts`.
    pub fn get_expected_rows(&self, read: &ReadRecord, read_ts: Timestamp) -> Vec<ObservedRow> {
        let rows = read.spans.iter().flat_map(|span| self.get_rows(span, read_ts));
        let mut rows: Vec<_> = rows.collect();
        if read.is_reverse {
            rows.reverse();
        }
        rows
    }

    /// Returns the smallest commit timestamp above `after` of a write to `spans`.
    pub fn find_next_write(&self, spans: &[KeyRange], after: Timestamp) -> Option<Timestamp> {
        let keys = spans.iter().flat_map(|span| self.get_versions(span));
        let next_versions = keys.filter_map(|(_, versions)| {
            versions.get(versions.partition_point(|(commit_ts, _)| *commit_ts <= after))
        });
        next_versions.map(|(commit_ts, _)| *commit_ts).min()
    }

    /// Returns the smallest timestamp from `min_ts` on at which `spans`, which are in key order,
    /// hold exactly `rows`.
    pub fn find_snapshot(
        &self,
        spans: &[KeyRange],
        rows: &[ObservedRow],
        min_ts: Timestamp,
    ) -> Option<Timestamp> {
        std::iter::successors(Some(min_ts), |&ts| self.find_next_write(spans, ts)).find(|&ts| {
            let expected: Vec<_> = spans.iter().flat_map(|span| self.get_rows(span, ts)).collect();
            are_rows_equal(rows, &expected)
        })
    }
}

pub(super) fn are_rows_equal(observed: &[ObservedRow], expected: &[ObservedRow]) -> bool {
    observed.len() == expected.len()
        && observed.iter().zip(expected).all(|(observed, expected)| {
            (&observed.key, &observed.value) == (&expected.key, &expected.value)
                && (observed.commit_ts.is_none() || observed.commit_ts == expected.commit_ts)
        })
}
