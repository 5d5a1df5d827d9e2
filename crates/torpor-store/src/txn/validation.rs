//! Validation against the state at the end of the leader's log: the unapplied entries over the engine.

use torpor_proto::txn::CommittedWrite;
use torpor_proto::txn::{
    Condition, Expected, Outcome, ReadSet, RetryKey, Txn, find_mutation, slice_mutations,
};
use torpor_proto::{KeyRange, Timestamp};

use super::proposer::Proposer;
use crate::Counter;
use crate::engine::Version;

impl Proposer<'_> {
    pub fn find_outcome(&self, key: &RetryKey) -> Option<Outcome> {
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
        if self.has_conflict(&txn.read_set) {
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

    fn has_conflict(&self, read_set: &ReadSet) -> bool {
        self.pipeline.newest_commit_ts > read_set.read_ts
            && read_set.spans.iter().any(|span| {
                // A deletion below the collection point may be gone, so that counts as a conflict.
                self.is_written_after(span, read_set.read_ts)
                    || read_set.read_ts < self.context.engine.get_collection_point().history_ts
            })
    }

    fn is_written_after(&self, span: &KeyRange, read_ts: Timestamp) -> bool {
        if let Some(key) = span.as_single_key() {
            return self
                .find_newest_version(key)
                .is_some_and(|version| version.commit_ts > read_ts);
        }
        let is_conflict = |write: &CommittedWrite| {
            write.commit_ts > read_ts && !slice_mutations(&write.mutations, span).is_empty()
        };
        if self.list_unapplied_writes().any(is_conflict) {
            return true;
        }
        let newest_ts = self.pipeline.newest_commit_ts;
        match self.recent_writes.list_writes(read_ts, newest_ts) {
            Some(mut writes) => writes.any(|write| is_conflict(write)),
            None => {
                let mut from = read_ts;
                while from < newest_ts {
                    let page = self.context.engine.read_changes(span, from, newest_ts, 1);
                    if !page.writes.is_empty() {
                        return true;
                    }
                    from = page.to;
                }
                false
            }
        }
    }
}
