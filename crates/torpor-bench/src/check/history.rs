//! Compares the versions that reads returned with the versions that the feed delivered.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use torpor_proto::Timestamp;

use super::row_state::Version;

/// About 7 s of versions at 150,000 transactions per second.
const MAX_VERSION_COUNT: usize = 1 << 21;

#[derive(Default)]
pub struct History {
    /// Ascending by commit timestamp. Complete above `evicted_ts`.
    delivered: VecDeque<Version>,
    evicted_ts: Timestamp,
    /// Versions that were read and wait for the resolved timestamp to reach them.
    observed: BinaryHeap<Reverse<Version>>,
    /// Observed versions that were dropped because of `MAX_VERSION_COUNT`.
    pub dropped_count: u64,
}

impl History {
    pub fn add_delivered(&mut self, version: Version) {
        if self.delivered.len() == MAX_VERSION_COUNT
            && let Some(evicted) = self.delivered.pop_front()
        {
            self.evicted_ts = evicted.commit_ts;
        }
        self.delivered.push_back(version);
    }

    pub fn add_observed(&mut self, version: Version) {
        if self.observed.len() < MAX_VERSION_COUNT {
            self.observed.push(Reverse(version));
        } else {
            self.dropped_count += 1;
        }
    }

    /// Removes the observed versions at or below `resolved_ts`, and returns the undelivered ones.
    pub fn take_undelivered(&mut self, resolved_ts: Timestamp) -> Vec<Version> {
        let mut undelivered = Vec::new();
        while let Some(&Reverse(version)) = self.observed.peek()
            && version.commit_ts <= resolved_ts
        {
            self.observed.pop();
            if version.commit_ts <= self.evicted_ts {
                self.dropped_count += 1;
            } else if !self.is_delivered(version) {
                undelivered.push(version);
            }
        }
        undelivered
    }

    fn is_delivered(&self, version: Version) -> bool {
        let start = self.delivered.partition_point(|other| other.commit_ts < version.commit_ts);
        let candidates = self.delivered.range(start..);
        candidates
            .take_while(|other| other.commit_ts == version.commit_ts)
            .any(|other| *other == version)
    }
}
