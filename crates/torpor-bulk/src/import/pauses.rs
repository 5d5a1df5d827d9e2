//! The intervals in which an import was suspended, for its whole run.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Included};

use torpor_client::Timestamp;

pub(super) struct Pauses {
    /// The latest timestamp that the process has fetched.
    latest_ts: Timestamp,
    /// Ascending and disjoint. Each excludes its start, and includes its end.
    intervals: Vec<(Timestamp, Timestamp)>,
    /// This run's commits that lie in a pause, or above `latest_ts` and so possibly in the next one.
    own_commits: BTreeSet<Timestamp>,
}

impl Pauses {
    pub fn new(start_ts: Timestamp) -> Self {
        Self { latest_ts: start_ts, intervals: Vec::new(), own_commits: BTreeSet::new() }
    }

    pub fn record_timestamp(&mut self, fresh_ts: Timestamp, follows_pause: bool) {
        let (start_ts, end_ts) = (self.latest_ts, self.latest_ts.max(fresh_ts));
        self.latest_ts = end_ts;
        if follows_pause {
            self.intervals.push((start_ts, end_ts));
        } else {
            let interval = (Excluded(start_ts), Included(end_ts));
            self.own_commits.extract_if(interval, |_| true).for_each(drop);
        }
    }

    pub fn record_own_commit(&mut self, commit_ts: Timestamp) {
        if commit_ts > self.latest_ts || self.contains_foreign_commit(commit_ts) {
            self.own_commits.insert(commit_ts);
        }
    }

    pub fn get_first_start_ts(&self) -> Option<Timestamp> {
        self.intervals.first().map(|(start_ts, _)| *start_ts)
    }

    /// Returns whether another writer made this commit during a pause.
    pub fn contains_foreign_commit(&self, commit_ts: Timestamp) -> bool {
        let next_interval = self.intervals.get(self.count_ends_before(commit_ts));
        next_interval.is_some_and(|(start_ts, _)| *start_ts < commit_ts)
            && !self.own_commits.contains(&commit_ts)
    }

    /// Returns the end of the last pause before `commit_ts`.
    pub fn find_previous_end_ts(&self, commit_ts: Timestamp) -> Option<Timestamp> {
        self.intervals[..self.count_ends_before(commit_ts)].last().map(|(_, end_ts)| *end_ts)
    }

    fn count_ends_before(&self, timestamp: Timestamp) -> usize {
        self.intervals.partition_point(|(_, end_ts)| *end_ts < timestamp)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pauses_never_expire_and_keep_only_the_own_commits_within_them() {
        let mut pauses = Pauses::new(Timestamp(10));
        pauses.record_own_commit(Timestamp(11));
        pauses.record_timestamp(Timestamp(14), true);
        [12, 15].map(Timestamp).into_iter().for_each(|it| pauses.record_own_commit(it));
        pauses.record_timestamp(Timestamp(20), false);
        pauses.record_own_commit(Timestamp(16));
        pauses.record_timestamp(Timestamp(21), true);
        pauses.record_timestamp(Timestamp::MAX, false);

        let foreign_commits = (0..30).filter(|it| pauses.contains_foreign_commit(Timestamp(*it)));
        assert_eq!(Vec::from_iter(foreign_commits), [13, 14, 21]);
        assert_eq!(pauses.own_commits, [11, 12].map(Timestamp).into());
        assert_eq!(pauses.get_first_start_ts(), Some(Timestamp(10)));
    }
}
