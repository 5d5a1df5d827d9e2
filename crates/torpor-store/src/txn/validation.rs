//! Validation against the state at the end of the leader's log: the unapplied entries over the engine.

use std::borrow::Cow;

use torpor_proto::feed::Shard;
use torpor_proto::keys::merge_ranges;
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
/// Searching the changes for one range takes longer the older the read is. With more ranges than this,
/// each is scanned instead where that is cheaper, so all together cost about one scan of the region at most.
const MAX_SEARCHED_RANGES: usize = 16;
/// A scan passes one row in the time that the change index needs for this much history.
const HISTORY_MS_PER_SCANNED_ROW: u64 = 100;
const MIN_SCANNED_ROWS: u64 = 16;

/// Returns `spans` without overlapping ranges, or `None` if they have few ranges.
fn merge_many_ranges(spans: &[KeyRange]) -> Option<Vec<KeyRange>> {
    let ranges = spans.iter().filter(|span| span.as_single_key().is_none());
    ranges.clone().nth(MAX_SEARCHED_RANGES)?;
    let keys = spans.iter().filter(|span| span.as_single_key().is_some());
    Some(keys.cloned().chain(merge_ranges(ranges.cloned().collect())).collect())
}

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
        self.context.env.engine.get_outcome(key)
    }

    /// No lock may conflict with `txn`. A conflict takes precedence over a failed condition, since
    /// the application may have chosen the condition from what it read.
    pub fn validate(&mut self, txn: &Txn) -> Result<(), Outcome> {
        if let Some(span) = self.find_conflict(&txn.read_set) {
            if let Some(key) = span.as_single_key() {
                self.context.contention.record_conflict(key, self.context.env.now);
            }
            self.context.output.counters.increment(Counter::Conflicts);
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
        self.find_unapplied_version(key)
            .or_else(|| self.context.env.engine.get(key, Timestamp::MAX))
    }

    pub fn has_conflict(&self, read_set: &ReadSet) -> bool {
        self.find_conflict(read_set).is_some()
    }

    fn find_conflict(&self, read_set: &ReadSet) -> Option<KeyRange> {
        if self.pipeline.newest_commit_ts <= read_set.read_ts {
            return None;
        }
        let merged_spans = merge_many_ranges(&read_set.spans);
        let has_many_ranges = merged_spans.is_some();
        let spans = merged_spans.map_or(Cow::from(&read_set.spans), Cow::from);
        let is_conflict = |span: &&KeyRange| {
            // A deletion below the collection point may be gone, so that counts as a conflict.
            self.is_written_after(span, read_set.read_ts, has_many_ranges)
                || read_set.read_ts < self.context.env.engine.get_collection_point().history_ts
        };
        spans.iter().find(is_conflict).cloned()
    }

    /// A read is usually milliseconds old, so the few writes since then are still in memory.
    fn is_written_after(&self, span: &KeyRange, read_ts: Timestamp, has_many_ranges: bool) -> bool {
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
            || match recent_writes.filter(|it| !has_many_ranges || it.len() <= MAX_SEARCHED_WRITES)
            {
                Some(mut writes) => writes.any(|write| is_conflict(write)),
                None => {
                    let scan_result = has_many_ranges.then(|| self.scan_for_changes(span, read_ts));
                    scan_result
                        .flatten()
                        .unwrap_or_else(|| self.has_stored_changes(span, read_ts, newest_ts))
                        || self.has_collected_changes(span, read_ts)
                }
            }
    }

    /// Returns `None` if `span` has so many rows that the change index is cheaper.
    fn scan_for_changes(&self, span: &KeyRange, read_ts: Timestamp) -> Option<bool> {
        let history_ms = self.pipeline.newest_commit_ts.physical_ms() - read_ts.physical_ms();
        let mut remaining_count = MIN_SCANNED_ROWS + history_ms / HISTORY_MS_PER_SCANNED_ROW;
        let mut is_changed = false;
        self.context.env.engine.scan(span, Timestamp::MAX, false, &mut |_, version| {
            (is_changed, remaining_count) = (version.commit_ts > read_ts, remaining_count - 1);
            !is_changed && remaining_count > 0
        });
        (is_changed || remaining_count > 0).then_some(is_changed)
    }

    /// The change index has no entries below a span point. The point only rises, so this check follows
    /// the read of the index.
    fn has_collected_changes(&self, span: &KeyRange, read_ts: Timestamp) -> bool {
        let points = self.context.env.engine.get_span_points_above(read_ts);
        points.is_some_and(|points| points.check_history(span, read_ts).is_err())
    }

    fn has_stored_changes(&self, span: &KeyRange, mut from: Timestamp, to: Timestamp) -> bool {
        while from < to {
            let page = self.context.env.engine.read_changes(span, Shard::ALL, from, to, 1);
            if !page.writes.is_empty() {
                return true;
            }
            from = page.to;
        }
        false
    }
}
