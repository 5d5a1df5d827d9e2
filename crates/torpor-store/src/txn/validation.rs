//! Validation against the state at the end of the leader's log: the unapplied entries over the engine.

use torpor_proto::feed::Shard;
use torpor_proto::txn::CommittedWrite;
use torpor_proto::txn::{
    Condition, Expected, Outcome, ReadSet, RecordedOutcome, RetryKey, Txn, find_mutation,
    slice_mutations,
};
use torpor_proto::{KeyRange, Timestamp};

use super::proposer::Proposer;
use crate::Counter;
use crate::engine::Version;

/// With more writes since a read, one engine lookup is cheaper than searching them for a key.
const MAX_SEARCHED_WRITES: usize = 8;

impl Proposer<'_> {
    pub fn find_outcome(&self, key: &RetryKey) -> Option<RecordedOutcome> {
        if self.pipeline.keys.contains(&key.anchor_key) {
            let mut records =
                self.pipeline.unapplied.iter().filter_map(|entry| entry.record.as_ref());
            if let Some(record) =
                records.find(|record| record.key.id == key.id && record.key == *key)
            {
                return Some(record.outcome.clone());
            }
        }
        self.context.engine.get_outcome(key)
    }

    /// No lock may conflict with `txn`. A conflict takes precedence over a failed condition, since
    /// the application may have chosen the condition from what it read.
    pub fn validate(&mut self, txn: &Txn) -> Result<(), Outcome> {
        if let Some(span) = self.find_conflict(&txn.read_set) {
            if let Some(key) = span.as_single_key() {
                self.context.contention.record_conflict(key, self.context.now);
            }
            self.context.counters.increment(Counter::Conflicts);
            return Err(Outcome::Conflict);
        }
        for (condition_index, Condition { key, expected }) in (0..).zip(&txn.conditions) {
            let version = self.find_newest_version(key);
            let actual = version.and_then(|version| Some((version.value?, version.commit_ts)));
            let is_met = match (expected, &actual) {
                (Expected::Absent, None) => true,
                (Expected::Value(expected), Some((value, _))) => expected == value,
                (Expected::CommitTs(expected), Some((_, commit_ts))) => expected == commit_ts,
                _ => false,
            };
            if !is_met {
                return Err(Outcome::ConditionFailed { condition_index, actual });
            }
        }
        Ok(())
    }

    /// Lists the unapplied writes, the newest first.
    fn list_unapplied_writes(&self) -> impl Iterator<Item = &CommittedWrite> {
        self.pipeline.unapplied.iter().rev().filter_map(|entry| entry.write.as_deref())
    }

    fn find_unapplied_version(&self, key: &[u8]) -> Option<Version> {
        if !self.pipeline.keys.contains(key) {
            return None;
        }
        self.list_unapplied_writes().find_map(|write| {
            let value = find_mutation(&write.mutations, key)?.value().cloned();
            Some(Version { commit_ts: write.commit_ts, value })
        })
    }

    fn find_newest_version(&self, key: &[u8]) -> Option<Version> {
        self.find_unapplied_version(key).or_else(|| self.context.engine.get(key, Timestamp::MAX))
    }

    pub fn has_conflict(&self, read_set: &ReadSet) -> bool {
        self.find_conflict(read_set).is_some()
    }

    fn find_conflict<'a>(&self, read_set: &'a ReadSet) -> Option<&'a KeyRange> {
        if self.pipeline.newest_commit_ts <= read_set.read_ts {
            return None;
        }
        read_set.spans.iter().find(|span| {
            // A deletion below the collection point may be gone, so that counts as a conflict.
            self.is_written_after(span, read_set.read_ts)
                || read_set.read_ts < self.context.engine.get_collection_point().history_ts
        })
    }

    /// A read is usually milliseconds old, so the few writes since then are still in memory.
    fn is_written_after(&self, span: &KeyRange, read_ts: Timestamp) -> bool {
        let is_conflict = |write: &CommittedWrite| {
            write.commit_ts > read_ts && !slice_mutations(&write.mutations, span).is_empty()
        };
        let newest_ts = self.pipeline.newest_commit_ts;
        let recent_writes = self.recent_writes.list_writes(read_ts, newest_ts);
        if let Some(key) = span.as_single_key() {
            let version = match recent_writes.filter(|writes| writes.len() <= MAX_SEARCHED_WRITES) {
                Some(mut writes) => match writes.any(|write| is_conflict(write)) {
                    true => return true,
                    false => self.find_unapplied_version(key),
                },
                None => self.find_newest_version(key),
            };
            return version.is_some_and(|version| version.commit_ts > read_ts);
        }
        self.list_unapplied_writes().any(is_conflict)
            || match recent_writes {
                Some(mut writes) => writes.any(|write| is_conflict(write)),
                None => {
                    self.has_stored_changes(span, read_ts, newest_ts)
                        || self.has_collected_changes(span, read_ts)
                }
            }
    }

    /// The change index has no entries below a span point. The point only rises, so this check follows
    /// the read of the index.
    fn has_collected_changes(&self, span: &KeyRange, read_ts: Timestamp) -> bool {
        let points = self.context.engine.get_span_points_above(read_ts);
        points.is_some_and(|points| points.check_history(span, read_ts).is_err())
    }

    fn has_stored_changes(&self, span: &KeyRange, mut from: Timestamp, to: Timestamp) -> bool {
        while from < to {
            let page = self.context.engine.read_changes(span, Shard::ALL, from, to, 1);
            if !page.writes.is_empty() {
                return true;
            }
            from = page.to;
        }
        false
    }
}
