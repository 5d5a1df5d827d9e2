//! The (timestamp, index) pairs of an awake replica.
//!
//! A pair (T, I) says that every commit at or below T is, by index I, written or present as a lock.

use std::collections::VecDeque;

use torpor_proto::check::ClaimIndexes;
use torpor_proto::{LogIndex, Timestamp, cpu_cache};

const MAX_PAIRS: usize = 8;

/// Ascending in both timestamp and index.
#[derive(Default)]
struct Pairs(VecDeque<(Timestamp, LogIndex)>);

impl Pairs {
    /// When full it replaces the newest pair, so that a replica that is behind still reaches one.
    fn push(&mut self, timestamp: Timestamp, index: LogIndex) {
        if self.0.back().is_some_and(|newest| newest.0 >= timestamp && newest.1 <= index) {
            return;
        }
        // A new leader's log can be shorter, and then its pair makes the later ones unnecessary.
        while self.0.pop_back_if(|newest| newest.1 >= index).is_some() {}
        self.0.truncate(MAX_PAIRS - 1);
        self.0.push_back((timestamp, index));
    }
}

#[derive(Default)]
pub(crate) struct Barriers {
    /// A leader's own pairs, which count only once a follower has confirmed its term.
    unconfirmed: Pairs,
    confirmed: Pairs,
    /// The newest timestamp of a confirmed pair whose index is applied.
    applied_ts: Timestamp,
    /// What a leader's standing claims say. `None` until it has sent one in its term.
    announced: Option<Option<ClaimIndexes>>,
    /// The last index of the standing claims, while the followers do not know that it is committed.
    notice_index: Option<LogIndex>,
}

impl Barriers {
    pub fn for_woken_leader(round_ts: Timestamp, applied_index: LogIndex) -> Self {
        let indexes = ClaimIndexes { last: applied_index, commit: applied_index };
        let mut barriers = Self { announced: Some(Some(indexes)), ..Self::default() };
        barriers.unconfirmed.push(round_ts, applied_index);
        barriers
    }

    pub fn prefetch(&self) {
        cpu_cache::prefetch_ends(&self.unconfirmed.0);
        cpu_cache::prefetch_ends(&self.confirmed.0);
    }

    /// Runs a leader's barrier for `round_ts`. Returns whether its claims changed.
    pub(super) fn announce(&mut self, round_ts: Timestamp, indexes: Option<ClaimIndexes>) -> bool {
        if let Some(ClaimIndexes { last, commit }) = indexes {
            self.unconfirmed.push(round_ts, last);
            self.notice_index = (commit < last).then_some(last);
        }
        self.announced.replace(indexes) != Some(indexes)
    }

    pub(super) fn take_due_notice(&mut self, commit_index: LogIndex) -> bool {
        self.notice_index.take_if(|index| *index <= commit_index).is_some()
    }

    /// Notes that the leader's term is confirmed as of the issue of `confirmed_ts`. A barrier for a
    /// later timestamp is also one for `confirmed_ts`.
    pub(super) fn confirm(&mut self, confirmed_ts: Timestamp) {
        while let Some(&(timestamp, index)) = self.unconfirmed.0.front() {
            self.confirmed.push(timestamp.min(confirmed_ts), index);
            if timestamp >= confirmed_ts {
                break;
            }
            self.unconfirmed.0.pop_front();
        }
    }

    pub(super) fn add_confirmed(&mut self, timestamp: Timestamp, index: LogIndex) {
        self.confirmed.push(timestamp, index);
    }

    pub(super) fn end_leadership(&mut self) {
        (self.unconfirmed, self.announced, self.notice_index) = (Pairs::default(), None, None);
    }

    /// Returns the newest confirmed timestamp whose index is at most `applied_index`.
    pub(super) fn advance(&mut self, applied_index: LogIndex) -> Timestamp {
        while let Some((timestamp, _)) =
            self.confirmed.0.pop_front_if(|pair| pair.1 <= applied_index)
        {
            self.applied_ts = self.applied_ts.max(timestamp);
        }
        self.applied_ts
    }
}
