//! The last writes of an awake replica, so that a live feed never reads the engine.

use std::collections::VecDeque;

use torpor_proto::{Timestamp, cpu_cache};

use crate::region::SharedWrite;
use crate::replica::{Activity, Replica};
use crate::worker::Context;

/// How many rounds of writes are kept while memory allows. It covers a failover, during which an
/// ordered consumer's ceiling can hold every region back.
const RETAINED_ROUNDS: u32 = 25;
/// Up to this many more are kept while half the budget is free. A consumer that has fallen behind
/// in an overload then catches up without the engine, which would add to the overload.
const EXTRA_ROUNDS: f64 = 75.0;
/// Reading this many adjacent writes costs about as much as the cache misses of one binary search.
const MAX_LINEAR_STEPS: usize = 64;

pub(crate) struct RecentWrites {
    /// `writes` holds every applied write above this timestamp.
    floor_ts: Timestamp,
    /// Ascending by commit timestamp, which locks make differ from log order.
    writes: VecDeque<RecentWrite>,
    byte_count: usize,
}

/// The copied fields save a cache miss for each write that is only compared or dropped.
struct RecentWrite {
    commit_ts: Timestamp,
    byte_count: usize,
    write: SharedWrite,
}

/// Writes that only remain to be freed. That costs several cache misses each, so it is spread over
/// the flushes that follow a round, instead of delaying the round's requests.
#[derive(Default)]
pub(crate) struct ExpiredWrites(Vec<SharedWrite>);

impl ExpiredWrites {
    pub fn drop_some(&mut self) {
        let count = (self.0.len() / 16).max(cpu_cache::BATCH_LENGTH);
        self.drop_from(self.0.len().saturating_sub(count));
    }

    pub fn drop_all(&mut self) {
        self.drop_from(0);
    }

    fn drop_from(&mut self, index: usize) {
        while self.0.len() > index {
            let start = self.0.len().saturating_sub(cpu_cache::BATCH_LENGTH).max(index);
            self.0[start..].iter().for_each(SharedWrite::prefetch);
            self.0[start..].iter().for_each(SharedWrite::prefetch_mutations);
            self.0.truncate(start);
        }
    }
}

impl RecentWrites {
    pub fn new(floor_ts: Timestamp) -> Self {
        Self { floor_ts, writes: VecDeque::new(), byte_count: 0 }
    }

    pub fn prefetch(&self) {
        cpu_cache::prefetch_ends(&self.writes);
    }

    pub fn get_bytes(&self) -> usize {
        self.byte_count
    }

    pub fn insert(&mut self, write: &SharedWrite) {
        let (commit_ts, byte_count) =
            (write.get_view().get_commit_ts(), write.get_view().count_bytes());
        if commit_ts > self.floor_ts {
            let later = self.writes.iter().rev().take_while(|other| other.commit_ts > commit_ts);
            let index = self.writes.len() - later.count();
            self.writes.insert(index, RecentWrite { commit_ts, byte_count, write: write.clone() });
            self.byte_count += byte_count;
        }
    }

    /// Lists the applied writes in `(from, to]`, or returns `None` if some may have been dropped.
    pub fn list_writes(
        &self,
        from: Timestamp,
        to: Timestamp,
    ) -> Option<impl ExactSizeIterator<Item = &SharedWrite> + Clone> {
        if from < self.floor_ts {
            return None;
        }
        let end = self.count_writes_through(to.max(from));
        Some(self.writes.range(self.count_writes_through(from)..end).map(|recent| &recent.write))
    }

    /// Validation and live feeds ask for recent timestamps, and only the newest writes are in the CPU's cache.
    fn count_writes_through(&self, timestamp: Timestamp) -> usize {
        let mut newest_writes = self.writes.iter().rev().take(MAX_LINEAR_STEPS);
        match newest_writes.position(|it| it.commit_ts <= timestamp) {
            Some(later_count) => self.writes.len() - later_count,
            None => self.writes.partition_point(|it| it.commit_ts <= timestamp),
        }
    }

    /// Returns the first key of up to about `count` evenly spaced writes.
    pub fn sample_keys(&self, count: usize) -> Vec<&[u8]> {
        let writes = self.writes.iter().step_by(self.writes.len() / count + 1);
        writes
            .filter_map(|recent| Some(recent.write.get_view().list_mutations().next()?.key()))
            .collect()
    }

    fn drop_through(&mut self, timestamp: Timestamp, expired: &mut ExpiredWrites) {
        while let Some(recent) = self.writes.pop_front_if(|recent| recent.commit_ts <= timestamp) {
            self.floor_ts = recent.commit_ts;
            self.byte_count -= recent.byte_count;
            expired.0.push(recent.write);
        }
    }
}

impl Replica {
    /// `memory_use` is the used share of the worker's budget for recent writes. The writes above
    /// `unsent_floor_ts` stay in any case.
    pub(crate) fn trim_recent_writes(
        &mut self,
        memory_use: f64,
        unsent_floor_ts: Timestamp,
        context: &mut Context,
    ) {
        let Activity::Awake(awake) = &mut self.activity else { return };
        let round_count = match memory_use {
            ..0.5 => RETAINED_ROUNDS + (EXTRA_ROUNDS * (1.0 - 2.0 * memory_use)) as u32,
            ..1.0 => RETAINED_ROUNDS,
            ..2.0 => 4,
            _ => 0,
        };
        let current_ts = context.env.round_ts.max(self.state.summary.newest_commit_ts);
        awake.recent_writes.drop_through(
            current_ts.saturating_sub(context.env.get_rounds(round_count)).min(unsent_floor_ts),
            &mut context.feeds.expired_writes,
        );
    }
}
