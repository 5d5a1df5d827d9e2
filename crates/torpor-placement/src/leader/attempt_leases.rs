//! The attempts whose coordinators are still taking locks.
//!
//! A lease only postpones an abort or an expiry, so it needs no log entry: if the leader changes, the
//! attempt may be aborted, and its transaction is tried again.

use std::collections::BTreeMap;

use torpor_proto::Timestamp;
use torpor_proto::placement::ATTEMPT_LEASE_DURATION;
use torpor_proto::txn::AttemptId;

/// The end of each lease.
#[derive(Default)]
pub(super) struct AttemptLeases(BTreeMap<AttemptId, Timestamp>);

impl AttemptLeases {
    pub fn renew_lease(&mut self, attempt: AttemptId, current_ts: Timestamp) {
        self.0.insert(attempt, current_ts.saturating_add(ATTEMPT_LEASE_DURATION));
    }

    pub fn has_lease(&self, attempt: AttemptId, current_ts: Timestamp) -> bool {
        self.0.get(&attempt).is_some_and(|&end_ts| current_ts < end_ts)
    }

    /// Drops the leases that have ended, and lowers `point` so that no other attempt expires.
    pub fn limit_gc_safe_point(&mut self, point: Timestamp, current_ts: Timestamp) -> Timestamp {
        self.0.retain(|_, end_ts| current_ts < *end_ts);
        self.0.keys().map(|attempt| attempt.begin_ts).fold(point, Timestamp::min)
    }
}
