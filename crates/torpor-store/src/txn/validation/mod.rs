//! Validation against the state at the end of the leader's log, from memory alone: the unapplied
//! entries, the recent writes, and either the engine's caches or the results of a [prefetch](super::prefetch).

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use torpor_engine::{CacheMiss, CachedEngine, HistoryBounds, Version};
use torpor_flow::Cost;
use torpor_proto::add::AddFailure;
use torpor_proto::disaster::Gap;
use torpor_proto::keys::merge_ranges;
use torpor_proto::txn::{
    AttemptId, Condition, Expected, Mutation, Outcome, ReadSet, RecordedOutcome, RetryKey, Txn,
    find_mutation, list_adds, slice_mutations,
};
use torpor_proto::{Error, Key, KeyRange, Timestamp};

use super::pipeline::{Pipeline, Unapplied};
use super::prefetch::Prefetched;
use super::proposer::Proposer;
use super::validation_budget::CostMeter;
use super::{CounterValue, Proposal};
use crate::Counter;
use crate::feed::RecentWrites;
use crate::read::check_history;
use crate::region::SharedWrite;

/// Looking up more keys takes long enough to belong on another thread, even if all are cached.
const MAX_CACHED_READS: usize = 16;
/// With more writes since a read, one cached lookup is cheaper than searching them for a key.
const WRITES_PER_LOOKUP: usize = 8;
/// With more writes since a read, a prefetch is cheaper than searching them.
const MAX_SEARCHED_WRITES: usize = 512;

/// Why a proposal has been neither appended nor answered.
pub(super) enum Interruption {
    /// The proposal needs a prefetch.
    CacheMiss,
    Refused(Error),
}

impl From<CacheMiss> for Interruption {
    fn from(_: CacheMiss) -> Self {
        Self::CacheMiss
    }
}

impl From<Error> for Interruption {
    fn from(error: Error) -> Self {
        Self::Refused(error)
    }
}

/// The engine copies a value at about 3 GB/s, even if only its timestamp is needed.
pub(super) fn estimate_copy_cost(version: Option<&Version>) -> Cost {
    Cost(version.and_then(|it| it.value.as_ref()).map_or(0, |value| value.len() as u64 / 3000))
}

pub(super) fn has_few_keys(read_set: &ReadSet) -> bool {
    read_set.spans.len() <= MAX_CACHED_READS
        && read_set.spans.iter().all(|span| span.as_single_key().is_some())
}

pub(super) fn has_few_lookups(txn: &Txn) -> bool {
    txn.conditions.len() + list_adds(&txn.mutations).count() <= MAX_CACHED_READS
}

pub(super) fn is_condition_met(condition: &Condition, version: Option<&Version>) -> bool {
    match (&condition.expected, version.and_then(|it| Some((it.value.as_ref()?, it.commit_ts)))) {
        (Expected::Absent, None) => true,
        (Expected::Value(expected), Some((value, _))) => expected == value,
        (Expected::CommitTs(expected), Some((_, commit_ts))) => *expected == commit_ts,
        _ => false,
    }
}

/// `newest` is that of the only key of `span`. A deletion below the key's GC safe point may be gone, so
/// an absent key then counts as changed. The newest version of a present key is never collected.
pub(super) fn is_key_changed(
    span: &KeyRange,
    newest: Option<&Version>,
    read_ts: Timestamp,
    engine: &(impl HistoryBounds + ?Sized),
) -> bool {
    newest.is_some_and(|version| version.commit_ts > read_ts)
        || (newest.is_none_or(|version| version.value.is_none())
            && check_history(engine, read_ts, [span]).is_err())
}

/// Returns a span that one of `writes` changes.
fn search_writes<'a>(
    spans: &[KeyRange],
    writes: impl Iterator<Item = &'a SharedWrite>,
) -> Option<KeyRange> {
    let mut merged_spans = None;
    writes.filter(|write| write.may_overlap(spans)).find_map(|write| {
        let mutations = &write.get_decoded().mutations;
        if spans.len() <= mutations.len().max(MAX_CACHED_READS) {
            return spans.iter().find(|span| !slice_mutations(mutations, span).is_empty()).cloned();
        }
        let spans = merged_spans.get_or_insert_with(|| merge_ranges(spans.to_vec()));
        mutations.iter().find_map(|mutation| {
            let index = spans.partition_point(|span| span.start <= mutation.key());
            spans[..index].last().filter(|span| span.contains(mutation.key())).cloned()
        })
    })
}

/// The state at the end of the log, for one proposal.
pub(super) struct Validator<'a> {
    pipeline: &'a Pipeline,
    recent_writes: &'a RecentWrites,
    engine: &'a CachedEngine,
    /// `recent_writes` holds every applied write that it lacks.
    prefetched: Option<&'a Prefetched>,
}

impl Proposer<'_> {
    pub fn create_validator<'a>(&'a self, prefetched: Option<&'a Prefetched>) -> Validator<'a> {
        Validator::new(self.pipeline, self.recent_writes, &self.context.env.engine, prefetched)
    }

    /// No lock may conflict with `txn`. A conflict takes precedence over a failed condition, since
    /// the application may have chosen the condition from what it read. Returns the failure, if any.
    pub fn validate(
        &mut self,
        txn: &Txn,
        attempt: Option<AttemptId>,
        prefetched: Option<&Prefetched>,
    ) -> Result<Option<Outcome>, Interruption> {
        // A recovery changes a key by removing a version, which no search above `read_ts` finds.
        let ReadSet { read_ts, spans } = &txn.read_set;
        let has_changed = |gap: &Gap| spans.iter().any(|it| gap.may_have_changed(it, *read_ts));
        if (!spans.is_empty() && self.applied_state.precedes_gap_end(*read_ts))
            || self.context.env.gaps.iter().any(has_changed)
        {
            self.context.output.counters.increment(Counter::Conflicts);
            return Ok(Some(Outcome::Conflict));
        }
        let mut meter = self.context.validation_budget.create_meter(attempt);
        let validator = self.create_validator(prefetched);
        let result = match validator.find_conflict(&txn.read_set, &mut meter) {
            Ok(Some(span)) => {
                if let Some(key) = span.as_single_key() {
                    self.context.contention.record_conflict(key, self.context.env.now);
                }
                self.context.output.counters.increment(Counter::Conflicts);
                Ok(Some(Outcome::Conflict))
            }
            Ok(None) => validator.check_conditions(&txn.conditions, &mut meter),
            Err(interruption) => Err(interruption),
        };
        self.context.validation_budget.charge_meter(meter);
        result
    }

    /// Is false if the answer is not in memory, or would cost too much now.
    pub fn has_conflict(
        &mut self,
        txn: &Txn,
        attempt: AttemptId,
        prefetched: Option<&Prefetched>,
    ) -> bool {
        let mut meter = self.context.validation_budget.create_meter(Some(attempt));
        let result = self.create_validator(prefetched).find_conflict(&txn.read_set, &mut meter);
        self.context.validation_budget.charge_meter(meter);
        matches!(result, Ok(Some(_)))
    }
}

impl<'a> Validator<'a> {
    fn new(
        pipeline: &'a Pipeline,
        recent_writes: &'a RecentWrites,
        engine: &'a CachedEngine,
        prefetched: Option<&'a Prefetched>,
    ) -> Self {
        let prefetched = prefetched.filter(|it| {
            it.is_valid() && recent_writes.list_writes(it.complete_ts, Timestamp::MAX).is_some()
        });
        Self { pipeline, recent_writes, engine, prefetched }
    }

    /// Predicts a cache miss, which would later cost the proposal its timestamp and its turn.
    pub fn needs_prefetch(&self, proposal: &Proposal) -> bool {
        let Some(txn @ Txn { header, conditions, read_set, mutations, .. }) = proposal.get_txn()
        else {
            return false;
        };
        let is_missing = |key: &Key| self.find_newest_version(key).is_err();
        let is_read_set_missing = || {
            self.list_searchable_writes(read_set.read_ts).is_none()
                && (!has_few_keys(read_set)
                    || read_set.spans.iter().any(|it| is_missing(&it.start)))
        };
        // Such a miss is rare, so it is worth a second lookup only for the holder of a reservation.
        let is_outcome_missing = || {
            self.pipeline.table.find_grant(header.id).is_some()
                && proposal.get_retry_key().is_some_and(|key| self.find_outcome(&key).is_err())
        };
        let has_unapplied_outcome = || {
            proposal.get_retry_key().is_some_and(|it| self.find_unapplied_outcome(&it).is_some())
        };
        self.prefetched.is_none()
            && (!has_few_lookups(txn)
                || self.read_counters(mutations).is_err()
                || conditions.iter().any(|condition| is_missing(&condition.key))
                || (!read_set.spans.is_empty() && is_read_set_missing())
                || is_outcome_missing())
            && !has_unapplied_outcome()
    }

    fn find_unapplied_outcome(&self, key: &RetryKey) -> Option<RecordedOutcome> {
        if !self.pipeline.keys.contains(&key.anchor_key) {
            return None;
        }
        let mut records = self.pipeline.unapplied.iter().filter_map(Unapplied::find_retry_record);
        Some(records.find(|record| record.has_key(key))?.outcome)
    }

    pub fn find_outcome(&self, key: &RetryKey) -> Result<Option<RecordedOutcome>, CacheMiss> {
        match (self.find_unapplied_outcome(key), self.prefetched) {
            (Some(outcome), _) => Ok(Some(outcome)),
            (None, Some(prefetched)) => Ok(prefetched.outcome.clone()),
            (None, None) => self.engine.get_cached_outcome(key),
        }
    }

    fn check_conditions(
        &self,
        conditions: &[Condition],
        meter: &mut CostMeter,
    ) -> Result<Option<Outcome>, Interruption> {
        let mut later_versions = None;
        for (condition, condition_index) in conditions.iter().zip(0..) {
            let later_versions = later_versions.get_or_insert_with(|| self.index_later_versions());
            let later_version = (self.find_unapplied_version(&condition.key))
                .or_else(|| later_versions.get(&condition.key).cloned());
            let version = match (later_version, self.prefetched.map(|it| &it.failed_condition)) {
                (Some(version), _) => Some(version),
                (None, Some(None)) => continue,
                (None, Some(Some((index, _)))) if condition_index < *index => continue,
                (None, Some(Some((index, version)))) if condition_index == *index => {
                    version.clone()
                }
                (None, _) => {
                    let version = self.engine.get_cached(&condition.key, Timestamp::MAX)?;
                    meter.add_cost(estimate_copy_cost(version.as_ref()))?;
                    version
                }
            };
            if !is_condition_met(condition, version.as_ref()) {
                let actual = version.and_then(|version| Some((version.value?, version.commit_ts)));
                // The outcome is replicated and stored with the value, and then sent to the client.
                meter.add_cost(Cost::of_bytes(2 * actual.as_ref().map_or(0, |it| it.0.len())))?;
                return Ok(Some(Outcome::ConditionFailed { condition_index, actual }));
            }
        }
        Ok(None)
    }

    /// Returns the value of each key that `mutations` add to, without the adds of its locks.
    pub fn read_counters(
        &self,
        mutations: &[Mutation],
    ) -> Result<Vec<Result<CounterValue, AddFailure>>, CacheMiss> {
        let mut later_versions = None;
        let read_counter = |(index, (key, _)): (usize, (&Key, _))| {
            if let Some(value) = self.pipeline.counters.find_value(key) {
                return Ok(Ok(value));
            }
            let later_versions = later_versions.get_or_insert_with(|| self.index_later_versions());
            let version =
                self.find_unapplied_version(key).or_else(|| later_versions.get(key).cloned());
            let version = match (version, self.prefetched.and_then(|it| it.counters.get(index))) {
                (None, Some(result)) => return Ok(*result),
                (None, None) => self.engine.get_cached(key, Timestamp::MAX)?,
                (version, _) => version,
            };
            Ok(CounterValue::parse_version(version.as_ref()))
        };
        list_adds(mutations).enumerate().map(read_counter).collect()
    }

    /// Returns the newest applied version of each key that the prefetch may have read too early.
    fn index_later_versions(&self) -> BTreeMap<&Key, Version> {
        let mut versions = BTreeMap::new();
        let list_writes =
            |it: &Prefetched| self.recent_writes.list_writes(it.complete_ts, Timestamp::MAX);
        for write in self.prefetched.and_then(list_writes).into_iter().flatten() {
            let write = write.get_decoded();
            for mutation in &write.mutations {
                versions.insert(mutation.key(), Version::from_mutation(mutation, write.commit_ts));
            }
        }
        versions
    }

    /// Lists the unapplied writes, the newest first.
    fn list_unapplied_writes(&self) -> impl Iterator<Item = &SharedWrite> {
        self.pipeline.unapplied.iter().rev().filter_map(|entry| entry.write.as_ref())
    }

    fn find_unapplied_version(&self, key: &[u8]) -> Option<Version> {
        if !self.pipeline.keys.contains(key) {
            return None;
        }
        self.list_unapplied_writes().map(SharedWrite::get_decoded).find_map(|write| {
            Some(Version::from_mutation(find_mutation(&write.mutations, key)?, write.commit_ts))
        })
    }

    fn find_newest_version(&self, key: &[u8]) -> Result<Option<Version>, CacheMiss> {
        match self.find_unapplied_version(key) {
            None => self.engine.get_cached(key, Timestamp::MAX),
            version => Ok(version),
        }
    }

    /// Lists the applied writes above `from_ts`, if they are in memory and a prefetch would not be cheaper.
    fn list_searchable_writes(
        &self,
        from_ts: Timestamp,
    ) -> Option<impl ExactSizeIterator<Item = &SharedWrite>> {
        let writes = self.recent_writes.list_writes(from_ts, Timestamp::MAX)?;
        (self.prefetched.is_some() || writes.len() <= MAX_SEARCHED_WRITES).then_some(writes)
    }

    /// A read is usually milliseconds old, so the few writes since then are still in memory.
    fn find_conflict(
        &self,
        read_set: &ReadSet,
        meter: &mut CostMeter,
    ) -> Result<Option<KeyRange>, Interruption> {
        if read_set.spans.is_empty() || self.pipeline.newest_commit_ts <= read_set.read_ts {
            return Ok(None);
        }
        let from_ts = match self.prefetched {
            Some(Prefetched { conflict: Some(span), .. }) => return Ok(Some(span.clone())),
            Some(prefetched) => prefetched.complete_ts.max(read_set.read_ts),
            None => read_set.read_ts,
        };
        let applied_writes = self.list_searchable_writes(from_ts);
        if applied_writes.as_ref().is_none_or(|writes| writes.len() > WRITES_PER_LOOKUP)
            && has_few_keys(read_set)
        {
            match self.find_changed_key(read_set, meter) {
                Err(Interruption::CacheMiss) => {}
                result => return result,
            }
        }
        let unapplied_writes = self
            .list_unapplied_writes()
            .filter(|write| write.get_view().get_commit_ts() > read_set.read_ts);
        Ok(search_writes(&read_set.spans, unapplied_writes.chain(applied_writes.ok_or(CacheMiss)?)))
    }

    /// Every span of `read_set` must be a single key.
    fn find_changed_key(
        &self,
        read_set: &ReadSet,
        meter: &mut CostMeter,
    ) -> Result<Option<KeyRange>, Interruption> {
        for span in &read_set.spans {
            let newest = self.find_newest_version(&span.start)?;
            meter.add_cost(estimate_copy_cost(newest.as_ref()))?;
            if is_key_changed(span, newest.as_ref(), read_set.read_ts, self.engine) {
                return Ok(Some(span.clone()));
            }
        }
        Ok(None)
    }
}
