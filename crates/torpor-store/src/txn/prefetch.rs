//! The part of a validation that reads the disk, on a thread that may block.
//!
//! Its results return with the submission, so a validation finishes however small the caches are. The
//! leader completes them with the writes that followed, which it has in memory.

use std::fmt;
use std::sync::{Arc, Weak};

use rustc_hash::FxHashMap;
use torpor_engine::{Engine, Version};
use torpor_flow::Cost;
use torpor_proto::add::AddFailure;
use torpor_proto::feed::Shard;
use torpor_proto::keys::merge_ranges;
use torpor_proto::txn::{Condition, ReadSet, RecordedOutcome, list_adds};
use torpor_proto::{Error, KeyRange, RegionId, Timestamp, TxnId};

use super::validation::{
    estimate_copy_cost, has_few_keys, has_few_lookups, is_condition_met, is_key_changed,
};
use super::validation_budget::CostMeter;
use super::{CounterValue, Proposal, Submission};
use crate::read::check_history;

/// A scan passes one row in the time that the change index needs for this much history.
const HISTORY_MS_PER_SCANNED_ROW: u64 = 100;
/// A search of the change index also passes the range's earlier versions in the same bucket or buffer.
const CHANGE_INDEX_COST: u64 = 4000;
const SEEK_COST: Cost = Cost(5);

/// Keeps prefetched results valid. They end with the leader's term or epoch, and when their
/// transaction gets a retry record.
#[derive(Default)]
pub(super) struct PrefetchGuards(FxHashMap<TxnId, Arc<()>>);

impl PrefetchGuards {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn invalidate_results(&mut self, id: TxnId) {
        if !self.is_empty() {
            self.0.remove(&id);
        }
    }

    pub fn remove_unused(&mut self) {
        self.0.retain(|_, guard| Arc::weak_count(guard) > 0);
    }
}

/// What the engine held for one proposal.
pub(crate) struct Prefetched {
    guard: Weak<()>,
    /// The engine held every write of the region at or below this timestamp.
    pub(super) complete_ts: Timestamp,
    pub(super) outcome: Option<RecordedOutcome>,
    /// A span of the read set that has changed.
    pub(super) conflict: Option<KeyRange>,
    /// The index of the first failed condition, and its key's version.
    pub(super) failed_condition: Option<(u32, Option<Version>)>,
    /// One element for each add.
    pub(super) counters: Vec<Result<CounterValue, AddFailure>>,
}

impl Prefetched {
    /// The log must have no unapplied retry record that the proposal would look up.
    pub(super) fn new(guards: &mut PrefetchGuards, id: TxnId, complete_ts: Timestamp) -> Self {
        let guard = Arc::downgrade(guards.0.entry(id).or_default());
        Self {
            guard,
            complete_ts,
            outcome: None,
            conflict: None,
            failed_condition: None,
            counters: Vec::new(),
        }
    }

    pub(super) fn is_valid(&self) -> bool {
        self.guard.strong_count() > 0
    }
}

pub(crate) struct Prefetch {
    pub region: RegionId,
    pub submission: Submission,
    pub(super) results: Box<Prefetched>,
    pub(super) meter: CostMeter,
}

impl fmt::Debug for Prefetch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Prefetch({:?})", self.submission.token)
    }
}

impl Prefetch {
    /// A larger one mostly takes CPU time, so it must not run on many threads at once.
    pub fn is_small(&self) -> bool {
        let txn = self.submission.proposal.get_txn();
        txn.is_none_or(|it| has_few_lookups(it) && has_few_keys(&it.read_set))
    }

    /// Ends at the first result that decides the validation whatever is written later.
    pub fn run(&mut self, engine: &dyn Engine) -> Result<(), Error> {
        let (proposal, results) = (&mut self.submission.proposal, &mut self.results);
        if let Proposal::Table(table) = proposal {
            table.prefetch(engine, results)?;
        }
        results.outcome = proposal.get_retry_key().and_then(|key| engine.get_outcome(&key));
        let Some(txn) = proposal.get_txn().filter(|_| results.outcome.is_none()) else {
            return Ok(());
        };
        let mut reader = StoredReader { engine, meter: &mut self.meter };
        if results.conflict.is_none() {
            results.conflict = reader.find_stored_conflict(&txn.read_set, results.complete_ts)?;
        }
        if results.conflict.is_none() {
            results.failed_condition = reader.find_failed_condition(&txn.conditions)?;
            for (key, _) in list_adds(&txn.mutations) {
                results
                    .counters
                    .push(CounterValue::parse_version(reader.get_version(key)?.as_ref()));
            }
        }
        Ok(())
    }
}

/// Returns `spans` without repeated keys and overlapping ranges, so that together they cost about
/// one scan of the region at most.
fn deduplicate_spans(spans: &[KeyRange]) -> Vec<KeyRange> {
    let (mut keys, ranges): (Vec<_>, _) =
        spans.iter().cloned().partition(|span| span.as_single_key().is_some());
    keys.sort_unstable_by(|left, right| left.start.cmp(&right.start));
    keys.dedup();
    keys.extend(merge_ranges(ranges));
    keys
}

struct StoredReader<'a> {
    engine: &'a dyn Engine,
    meter: &'a mut CostMeter,
}

impl StoredReader<'_> {
    fn get_version(&mut self, key: &[u8]) -> Result<Option<Version>, Error> {
        let version = self.engine.get(key, Timestamp::MAX);
        self.meter.add_cost(estimate_copy_cost(version.as_ref()))?;
        Ok(version)
    }

    fn find_failed_condition(
        &mut self,
        conditions: &[Condition],
    ) -> Result<Option<(u32, Option<Version>)>, Error> {
        let mut sorted = Vec::from_iter(conditions.iter().zip(0_u32..));
        sorted.sort_unstable_by_key(|&(condition, index)| (&condition.key, index));
        let mut failure = None;
        // Each key is read once, however many conditions name it.
        for group in sorted.chunk_by(|left, right| left.0.key == right.0.key) {
            let failed_index = failure.as_ref().map_or(u32::MAX, |(index, _)| *index);
            if group[0].1 > failed_index {
                continue;
            }
            let version = self.get_version(&group[0].0.key)?;
            let failed = group.iter().find(|(it, _)| !is_condition_met(it, version.as_ref()));
            if let Some(&(_, index)) = failed.filter(|(_, index)| *index < failed_index) {
                failure = Some((index, version));
            }
        }
        Ok(failure)
    }

    /// Finds every conflict with a write at or below `complete_ts`, and possibly a later one.
    fn find_stored_conflict(
        &mut self,
        read_set: &ReadSet,
        complete_ts: Timestamp,
    ) -> Result<Option<KeyRange>, Error> {
        let read_ts = read_set.read_ts;
        if complete_ts <= read_ts {
            return Ok(None);
        }
        for span in deduplicate_spans(&read_set.spans) {
            let is_changed = match span.as_single_key() {
                Some(key) => {
                    let version = self.get_version(key)?;
                    is_key_changed(&span, version.as_ref(), read_ts, self.engine)
                }
                // Collected history counts as a conflict. The points only rise, so their check
                // follows the read.
                None => {
                    self.is_range_changed(&span, read_ts, complete_ts)?
                        || check_history(self.engine, read_ts, [&span]).is_err()
                }
            };
            if is_changed {
                return Ok(Some(span));
            }
        }
        Ok(None)
    }

    fn is_range_changed(
        &mut self,
        span: &KeyRange,
        read_ts: Timestamp,
        complete_ts: Timestamp,
    ) -> Result<bool, Error> {
        let search_cost = CHANGE_INDEX_COST
            + (complete_ts.physical_ms() - read_ts.physical_ms()) / HISTORY_MS_PER_SCANNED_ROW;
        if let Some(is_changed) = self.scan_for_changes(span, read_ts, search_cost)? {
            return Ok(is_changed);
        }
        self.meter.add_cost(Cost(search_cost))?;
        let mut from = read_ts;
        while from < complete_ts {
            let page = self.engine.read_changes(span, Shard::ALL, from, complete_ts, 1);
            if !page.writes.is_empty() {
                return Ok(true);
            }
            from = page.to;
        }
        Ok(false)
    }

    /// Returns `None` if `span` has `row_limit` rows, so that a search of its changes is cheaper.
    fn scan_for_changes(
        &mut self,
        span: &KeyRange,
        read_ts: Timestamp,
        row_limit: u64,
    ) -> Result<Option<bool>, Error> {
        let (mut remaining_count, mut is_changed, mut result) =
            (row_limit, false, self.meter.add_cost(SEEK_COST));
        self.engine.scan(span, Timestamp::MAX, false, &mut |_, version| {
            (is_changed, remaining_count) = (version.commit_ts > read_ts, remaining_count - 1);
            result = self.meter.add_cost(Cost(1 + estimate_copy_cost(Some(&version)).0));
            !is_changed && remaining_count > 0 && result.is_ok()
        });
        result.map(|()| (is_changed || remaining_count > 0).then_some(is_changed))
    }
}

#[cfg(test)]
mod tests {
    use torpor_flow::Cost;
    use torpor_proto::Key;
    use torpor_proto::request::ClientId;
    use torpor_proto::txn::{CommittedWrite, Expected, Mutation, Txn};

    use super::super::validation_budget::ValidationBudget;
    use super::*;
    use crate::Token;
    use torpor_engine::{MemoryEngine, WriteBatch};

    /// Prefetches the keys of 20 true conditions, whose stored values have `value_bytes` each.
    fn run_prefetch(budget: &ValidationBudget, value_bytes: usize) -> Result<(), Error> {
        let keys = (0..20).map(|index| Key::from(vec![index]));
        let puts =
            keys.clone().map(|key| Mutation::Put { key, value: vec![0; value_bytes].into() });
        let write = CommittedWrite::new(Timestamp(1), Default::default(), puts.collect());
        let engine = MemoryEngine::new();
        engine.write(WriteBatch { writes: vec![write.into()], ..WriteBatch::default() });
        let conditions =
            keys.map(|key| Condition { key, expected: Expected::CommitTs(Timestamp(1)) }).collect();
        let submission = Submission {
            token: Token(1),
            client: ClientId(1),
            received_at: Default::default(),
            deadline: Default::default(),
            required_grant: None,
            prefetched: None,
            proposal: Proposal::Commit(Txn { conditions, ..Txn::default() }.into()),
        };
        let results =
            Prefetched::new(&mut Default::default(), TxnId::default(), Timestamp(1)).into();
        Prefetch { region: RegionId(1), submission, results, meter: budget.create_meter(None) }
            .run(&engine)
    }

    #[test]
    fn spent_budget_ends_only_a_costly_prefetch() {
        let mut budget = ValidationBudget::default();
        assert_eq!(run_prefetch(&budget, 100_000), Ok(()));
        let mut meter = budget.create_meter(None);
        meter.add_cost(Cost(1_000_000)).unwrap();
        budget.charge_meter(meter);
        assert!(matches!(run_prefetch(&budget, 100_000), Err(Error::Overloaded(_))));
        assert_eq!(run_prefetch(&budget, 10_000), Ok(()));
    }
}
