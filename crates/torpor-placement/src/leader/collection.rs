//! Proposes the ticks of the elapsed time, and the collection of the history that is old by then.

use std::time::Duration;

use torpor_proto::elapsed_time::{Tick, TimestampAge};
use torpor_proto::{MonotonicTime, Timestamp};
use torpor_raft::RaftGroup;

use super::timestamps::TimestampAllocator;
use crate::state::{Command, State};

/// A change of the leader loses up to this much elapsed time, besides that of the election.
const TICK_INTERVAL: Duration = Duration::from_millis(150);

/// Lives for one term.
#[derive(Default)]
pub(crate) struct Collector {
    tick_time: Option<MonotonicTime>,
    /// For the next tick, with the time of its report.
    outage: Option<(TimestampAge, MonotonicTime)>,
    /// The argument of the latest `Command::Collect`, and the history that it was expected to release.
    collection_ts: Timestamp,
    history_ts: Timestamp,
}

impl Collector {
    /// Nodes repeat their reports, so one may replace another.
    pub fn record_outage(&mut self, now: MonotonicTime, outage: TimestampAge, state: &State) {
        if state.elapsed_time.as_ref().is_some_and(|it| it.lacks_outage(outage)) {
            self.outage = Some((outage, now));
        }
    }

    /// Must follow a proposal of the bound, so that no later leader issues the tick's timestamp.
    pub(super) fn propose_tick(
        &mut self,
        now: MonotonicTime,
        raft: &mut RaftGroup,
        allocator: &TimestampAllocator,
        is_cluster_start: bool,
    ) {
        let interval_ms = now.0 / 1000 - self.tick_time.replace(now).unwrap_or(now).0 / 1000;
        let outage = (self.outage.take())
            .map(|(outage, time)| TimestampAge { age: outage.age + (now - time), ..outage });
        let tick = Tick { interval_ms, ts: allocator.get_current_ts(), is_cluster_start, outage };
        raft.propose(Command::Tick(tick).encode());
    }

    /// A tick waits for a renewal of the bound, whose log sync it shares.
    pub(super) fn propose_due_entries(
        &mut self,
        now: MonotonicTime,
        raft: &mut RaftGroup,
        state: &State,
        allocator: &TimestampAllocator,
        follows_renewal: bool,
        interval: Duration,
    ) {
        // It is bounded by an issued timestamp, so the GC safe point never passes a fresh read.
        let current_ts = allocator.get_elapsed_ts();
        let compute_history_ts = || state.compute_gc_safe_point(current_ts).history_ts;
        let mut is_due = current_ts.saturating_sub(interval) > self.collection_ts;
        if follows_renewal
            && self.tick_time.is_none_or(|time| now - time >= TICK_INTERVAL.min(interval))
        {
            is_due |= self.outage.is_some()
                || compute_history_ts().saturating_sub(interval) > self.history_ts;
            self.propose_tick(now, raft, allocator, false);
        }
        // A cluster without regions can still be given the history of a backup.
        if is_due && state.directory.count_regions() > 0 {
            (self.collection_ts, self.history_ts) = (current_ts, compute_history_ts());
            raft.propose(Command::Collect(current_ts).encode());
        }
    }
}
