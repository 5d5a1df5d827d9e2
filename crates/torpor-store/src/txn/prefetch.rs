//! Loads the keys of a transaction's conditions into the engine's cache, on a thread that may block,
//! so that validation does not make the worker wait for the disk.

use std::collections::BTreeSet;
use std::fmt;

use torpor_proto::{Error, RegionId, Timestamp};

use super::validation::estimate_copy_cost;
use super::validation_budget::CostMeter;
use super::{Proposal, Submission};
use torpor_engine::Engine;

/// Looking up more keys takes long enough to belong on another thread, even if all are cached.
const MAX_PROBED_KEYS: usize = 16;

pub(crate) struct Prefetch {
    pub region: RegionId,
    pub submission: Submission,
    /// Ends the reads of a transaction that its validation would refuse.
    pub(super) meter: CostMeter,
}

impl fmt::Debug for Prefetch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Prefetch({:?})", self.submission.token)
    }
}

impl Proposal {
    pub(super) fn needs_prefetch(&self, engine: &dyn Engine) -> bool {
        let conditions = self.get_txn().map_or(&[][..], |txn| &txn.conditions);
        conditions.len() > MAX_PROBED_KEYS
            || conditions.iter().any(|it| engine.get_cached(&it.key, Timestamp::MAX).is_err())
    }
}

impl Prefetch {
    /// A larger one mostly takes CPU time, so it must not run on many threads at once.
    pub fn is_small(&self) -> bool {
        self.submission.proposal.get_txn().is_none_or(|txn| txn.conditions.len() <= MAX_PROBED_KEYS)
    }

    pub fn run(&mut self, engine: &dyn Engine) -> Result<(), Error> {
        let conditions = self.submission.proposal.get_txn().map_or(&[][..], |txn| &txn.conditions);
        for key in BTreeSet::from_iter(conditions.iter().map(|condition| &condition.key)) {
            let value = engine.get(key, Timestamp::MAX).and_then(|version| version.value);
            self.meter.add_cost(estimate_copy_cost(value.map_or(0, |value| value.len())))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use torpor_flow::Cost;
    use torpor_proto::Key;
    use torpor_proto::request::ClientId;
    use torpor_proto::txn::{CommittedWrite, Condition, Expected, Mutation, Txn};

    use super::super::validation_budget::ValidationBudget;
    use super::*;
    use crate::Token;
    use torpor_engine::{MemoryEngine, WriteBatch};

    /// Prefetches the keys of 20 conditions, whose stored values have `value_bytes` each.
    fn run_prefetch(budget: &ValidationBudget, value_bytes: usize) -> Result<(), Error> {
        let keys = (0..20).map(|index| Key::from(vec![index]));
        let puts =
            keys.clone().map(|key| Mutation::Put { key, value: vec![0; value_bytes].into() });
        let write = CommittedWrite::new(Timestamp(1), Default::default(), puts.collect());
        let engine = MemoryEngine::new();
        engine.write(WriteBatch { writes: vec![write.into()], ..WriteBatch::default() });
        let conditions = keys.map(|key| Condition { key, expected: Expected::Absent }).collect();
        let submission = Submission {
            token: Token(1),
            client: ClientId(1),
            deadline: Default::default(),
            required_grant: None,
            proposal: Proposal::Commit(Txn { conditions, ..Txn::default() }.into()),
        };
        Prefetch { region: RegionId(1), submission, meter: budget.create_meter(None) }.run(&engine)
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
