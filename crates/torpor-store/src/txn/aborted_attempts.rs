//! The attempts that their coordinators have aborted most recently.
//!
//! An abort never waits, so it can overtake its request for a lock, which waits for admission, a leader or
//! a prefetch. That lock would then hold its keys until its leader's first query.

use std::collections::VecDeque;

use rustc_hash::FxHashSet;
use torpor_proto::txn::AttemptId;

/// Covers the longest of those waits, 1.5 s, at 5,000 aborts a second.
const MAX_ATTEMPT_COUNT: usize = 7500;

#[derive(Default)]
pub(crate) struct AbortedAttempts {
    attempts: FxHashSet<AttemptId>,
    /// The same attempts, the oldest first.
    eviction_queue: VecDeque<AttemptId>,
}

impl AbortedAttempts {
    pub fn record_abort(&mut self, attempt: AttemptId) {
        if !self.attempts.insert(attempt) {
            return;
        }
        self.eviction_queue.push_back(attempt);
        if self.eviction_queue.len() > MAX_ATTEMPT_COUNT
            && let Some(oldest) = self.eviction_queue.pop_front()
        {
            self.attempts.remove(&oldest);
        }
    }

    pub fn contains(&self, attempt: AttemptId) -> bool {
        self.attempts.contains(&attempt)
    }
}

#[cfg(test)]
mod tests {
    use torpor_proto::Timestamp;

    use super::*;

    #[test]
    fn only_the_oldest_attempt_is_evicted() {
        let create_attempt = |nonce| AttemptId { begin_ts: Timestamp(1), nonce };
        let mut aborted = AbortedAttempts::default();
        for nonce in (0..=MAX_ATTEMPT_COUNT as u64).flat_map(|nonce| [nonce; 2]) {
            aborted.record_abort(create_attempt(nonce));
        }
        assert_eq!([0, 1].map(|nonce| aborted.contains(create_attempt(nonce))), [false, true]);
    }
}
