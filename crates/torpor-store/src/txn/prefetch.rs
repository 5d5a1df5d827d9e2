//! Loads the keys of a transaction's conditions into the engine's cache, on a thread that may block,
//! so that validation does not make the worker wait for the disk.

use std::collections::BTreeSet;
use std::fmt;

use torpor_proto::{Error, RegionId, Timestamp};

use super::validation::estimate_copy_cost;
use super::validation_budget::CostMeter;
use super::{Proposal, Submission};
use crate::engine::Engine;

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
