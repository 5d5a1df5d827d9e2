//! Finds out since when a key has had a value without interruption.

use torpor_flow::Cost;
use torpor_proto::{KeyRange, Timestamp};

use super::check_history;
use crate::txn::{SEEK_COST, estimate_copy_cost};
use torpor_engine::{Engine, Version};

/// Steps back through the versions of keys, within one cost limit for all of them.
pub(crate) struct HistoryTracer<'a> {
    pub engine: &'a dyn Engine,
    pub remaining_cost: Cost,
}

impl HistoryTracer<'_> {
    /// `key` got a value at `commit_ts`. Returns `None` if it was absent between `since_ts` and then.
    /// Otherwise returns the oldest examined commit timestamp, which is above `since_ts` only if the cost
    /// is spent or the earlier history is collected. `find_unapplied` takes precedence over the engine.
    pub fn trace_existence(
        &mut self,
        key: &[u8],
        mut commit_ts: Timestamp,
        since_ts: Timestamp,
        mut find_unapplied: impl FnMut(Timestamp) -> Option<Version>,
    ) -> Option<Timestamp> {
        while commit_ts > since_ts && self.remaining_cost > Cost(0) {
            let read_ts = commit_ts.previous();
            let version = find_unapplied(read_ts).or_else(|| self.engine.get(key, read_ts));
            if check_history(self.engine, read_ts, [KeyRange::from_key(key)]).is_err() {
                break;
            }
            let version = version?;
            self.charge_value(&version.value?);
            commit_ts = version.commit_ts;
        }
        Some(commit_ts)
    }

    pub fn charge_value(&mut self, value: &[u8]) {
        let cost = SEEK_COST.0 + estimate_copy_cost(value.len()).0;
        self.remaining_cost.0 = self.remaining_cost.0.saturating_sub(cost);
    }
}
