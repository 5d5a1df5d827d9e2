//! Validation against the state at the end of the leader's log: the unapplied entries over the engine.

use smallvec::SmallVec;
use torpor_flow::Cost;
use torpor_proto::feed::Shard;
use torpor_proto::keys::merge_ranges;
use torpor_proto::txn::CommittedWrite;
use torpor_proto::txn::{
    AttemptId, Condition, Expected, Outcome, ReadSet, RecordedOutcome, RetryKey, Txn,
    find_mutation, slice_mutations,
};
use torpor_proto::{Error, KeyRange, Timestamp};

use super::proposer::Proposer;
use super::validation_budget::CostMeter;
use crate::Counter;
use torpor_engine::Version;

/// With more writes since a read, one engine lookup is cheaper than searching them for a key.
const MAX_SEARCHED_WRITES: usize = 8;
/// More spans than this are merged first, so that together they cost about one scan of the region at most.
const MAX_SEARCHED_RANGES: usize = 16;
/// A scan passes one row in the time that the change index needs for this much history.
const HISTORY_MS_PER_SCANNED_ROW: u64 = 100;
const MIN_SCANNED_ROWS: u64 = 16;
/// Searching this many recent writes costs as much as scanning one row.
const WRITES_PER_SCANNED_ROW: u64 = 8;
/// A search of the change index also passes the range's earlier versions in the same bucket or buffer.
const CHANGE_INDEX_COST: u64 = 4000;
const SEEK_COST: Cost = Cost(5);

/// The engine copies a value at about 3 GB/s, even if only its timestamp is needed.
pub(super) fn estimate_copy_cost(value_bytes: usize) -> Cost {
    Cost(value_bytes as u64 / 3000)
}

/// Returns `spans` without repeated keys and overlapping ranges, or `None` if they are few.
fn merge_many_ranges(spans: &[KeyRange]) -> Option<Vec<KeyRange>> {
    spans.get(MAX_SEARCHED_RANGES)?;
    let (mut keys, ranges): (Vec<_>, _) =
        spans.iter().cloned().partition(|span| span.as_single_key().is_some());
    keys.sort_unstable_by(|left, right| left.start.cmp(&right.start));
    keys.dedup();
    keys.extend(merge_ranges(ranges));
    Some(keys)
}

/// Returns the conditions with their indexes, so that those of one key are adjacent and in order.
fn sort_conditions(conditions: &[Condition]) -> SmallVec<[(&Condition, u32); 2]> {
    let mut sorted = SmallVec::from_iter(conditions.iter().zip(0..));
    sorted.sort_unstable_by_key(|&(condition, index): &(&Condition, u32)| (&condition.key, index));
    sorted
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
    /// Returns the failure, if any. An error means that nothing was decided.
    pub fn validate(
        &mut self,
        txn: &Txn,
        attempt: Option<AttemptId>,
    ) -> Result<Option<Outcome>, Error> {
        let mut meter = self.context.validation_budget.create_meter(attempt);
        let result = self.find_failure(txn, &mut meter);
        self.context.validation_budget.charge_meter(meter);
        result
    }

    fn find_failure(&mut self, txn: &Txn, meter: &mut CostMeter) -> Result<Option<Outcome>, Error> {
        if let Some(span) = self.find_conflict(&txn.read_set, meter)? {
            if let Some(key) = span.as_single_key() {
                self.context.contention.record_conflict(key, self.context.env.now);
            }
            self.context.output.counters.increment(Counter::Conflicts);
            return Ok(Some(Outcome::Conflict));
        }
        let mut failure = None;
        // Each key is read once, however many conditions name it.
        for group in
            sort_conditions(&txn.conditions).chunk_by(|left, right| left.0.key == right.0.key)
        {
            let failed_index = failure.as_ref().map_or(u32::MAX, |(index, _)| *index);
            if group[0].1 > failed_index {
                continue;
            }
            let version = self.find_newest_version(&group[0].0.key);
            let actual = version.and_then(|version| Some((version.value?, version.commit_ts)));
            meter.add_cost(estimate_copy_cost(actual.as_ref().map_or(0, |it| it.0.len())))?;
            let is_met = |expected: &Expected| match (expected, &actual) {
                (Expected::Absent, None) => true,
                (Expected::Value(expected), Some((value, _))) => expected == value,
                (Expected::CommitTs(expected), Some((_, commit_ts))) => expected == commit_ts,
                _ => false,
            };
            let failed = group.iter().find(|(condition, _)| !is_met(&condition.expected));
            if let Some(&(_, index)) = failed.filter(|(_, index)| *index < failed_index) {
                failure = Some((index, actual));
            }
        }
        let Some((condition_index, actual)) = failure else { return Ok(None) };
        // The outcome is replicated and stored with the value, and then sent to the client.
        meter.add_cost(Cost::of_bytes(2 * actual.as_ref().map_or(0, |it| it.0.len())))?;
        Ok(Some(Outcome::ConditionFailed { condition_index, actual }))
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

    /// Is false if the answer would cost too much now.
    pub fn has_conflict(&mut self, txn: &Txn, attempt: AttemptId) -> bool {
        let mut meter = self.context.validation_budget.create_meter(Some(attempt));
        let result = self.find_conflict(&txn.read_set, &mut meter);
        self.context.validation_budget.charge_meter(meter);
        matches!(result, Ok(Some(_)))
    }

    fn find_conflict(
        &self,
        read_set: &ReadSet,
        meter: &mut CostMeter,
    ) -> Result<Option<KeyRange>, Error> {
        if self.pipeline.newest_commit_ts <= read_set.read_ts {
            return Ok(None);
        }
        let merged_spans = merge_many_ranges(&read_set.spans);
        for span in merged_spans.as_deref().unwrap_or(&read_set.spans) {
            // A deletion below the collection point may be gone, so that counts as a conflict.
            if self.is_written_after(span, read_set.read_ts, meter)?
                || (read_set.read_ts < self.context.env.engine.get_collection_point().history_ts
                    && !self.is_present_key(span, meter)?)
            {
                return Ok(Some(span.clone()));
            }
        }
        Ok(None)
    }

    /// The newest version of such a key is never collected, so it shows every change.
    fn is_present_key(&self, span: &KeyRange, meter: &mut CostMeter) -> Result<bool, Error> {
        let value = span.as_single_key().and_then(|key| self.find_newest_version(key)?.value);
        meter.add_cost(estimate_copy_cost(value.as_ref().map_or(0, |value| value.len())))?;
        Ok(value.is_some())
    }

    /// A read is usually milliseconds old, so the few writes since then are still in memory.
    fn is_written_after(
        &self,
        span: &KeyRange,
        read_ts: Timestamp,
        meter: &mut CostMeter,
    ) -> Result<bool, Error> {
        let is_conflict = |write: &CommittedWrite| {
            write.commit_ts > read_ts && !slice_mutations(&write.mutations, span).is_empty()
        };
        let newest_ts = self.pipeline.newest_commit_ts;
        let recent_writes = self.recent_writes.list_writes(read_ts, newest_ts);
        let few_writes = recent_writes.clone().filter(|writes| writes.len() <= MAX_SEARCHED_WRITES);
        let is_recently_written =
            few_writes.map(|mut writes| writes.any(|write| is_conflict(write)));
        if let Some(key) = span.as_single_key() {
            let version = match is_recently_written {
                Some(true) => return Ok(true),
                Some(false) => self.find_unapplied_version(key),
                None => self.find_newest_version(key),
            };
            let value = version.as_ref().and_then(|version| version.value.as_ref());
            meter.add_cost(estimate_copy_cost(value.map_or(0, |value| value.len())))?;
            return Ok(version.is_some_and(|version| version.commit_ts > read_ts));
        }
        if self.list_unapplied_writes().any(is_conflict) {
            return Ok(true);
        }
        if let Some(is_written) = is_recently_written {
            return Ok(is_written);
        }
        let search_cost = match &recent_writes {
            Some(writes) => writes.len() as u64 / WRITES_PER_SCANNED_ROW,
            None => {
                CHANGE_INDEX_COST
                    + (newest_ts.physical_ms() - read_ts.physical_ms()) / HISTORY_MS_PER_SCANNED_ROW
            }
        };
        if let Some(is_changed) =
            self.scan_for_changes(span, read_ts, MIN_SCANNED_ROWS + search_cost, meter)?
        {
            return Ok(is_changed || self.has_collected_changes(span, read_ts));
        }
        meter.add_cost(Cost(search_cost))?;
        Ok(match recent_writes {
            Some(mut writes) => writes.any(|write| is_conflict(write)),
            None => self.has_stored_changes(span, read_ts, newest_ts),
        })
    }

    /// Returns `None` if `span` has `row_limit` rows, so that a search of its changes is cheaper.
    fn scan_for_changes(
        &self,
        span: &KeyRange,
        read_ts: Timestamp,
        row_limit: u64,
        meter: &mut CostMeter,
    ) -> Result<Option<bool>, Error> {
        let (mut remaining_count, mut is_changed, mut result) =
            (row_limit, false, meter.add_cost(SEEK_COST));
        self.context.env.engine.scan(span, Timestamp::MAX, false, &mut |_, version| {
            (is_changed, remaining_count) = (version.commit_ts > read_ts, remaining_count - 1);
            let value_cost = estimate_copy_cost(version.value.map_or(0, |value| value.len()));
            result = meter.add_cost(Cost(1 + value_cost.0));
            !is_changed && remaining_count > 0 && result.is_ok()
        });
        result.map(|()| (is_changed || remaining_count > 0).then_some(is_changed))
    }

    /// The change index has no entries below a span point. The point only rises, so this check follows
    /// the read of the index.
    fn has_collected_changes(&self, span: &KeyRange, read_ts: Timestamp) -> bool {
        let points = self.context.env.engine.get_span_points_above(read_ts);
        points.is_some_and(|points| points.check_history(span, read_ts).is_err())
    }

    fn has_stored_changes(&self, span: &KeyRange, read_ts: Timestamp, to: Timestamp) -> bool {
        let mut from = read_ts;
        while from < to {
            let page = self.context.env.engine.read_changes(span, Shard::ALL, from, to, 1);
            if !page.writes.is_empty() {
                return true;
            }
            from = page.to;
        }
        self.has_collected_changes(span, read_ts)
    }
}
