//! Measures how long a worker's log records and disk reads wait, and how much work it receives.

use std::collections::VecDeque;
use std::mem;
use std::sync::{Arc, Weak};
use std::time::Duration;

use torpor_flow::Cost;
use torpor_proto::MonotonicTime;
use torpor_proto::slowness::Slowness;

use crate::control::SpeedSample;

/// At most one disk read in this time is timed.
const READ_SAMPLING_INTERVAL: Duration = Duration::from_millis(1);
/// It also stands for the disk's own time.
const DISK_READ_COST: Cost = Cost(100);
const MIN_BACKLOG_BYTES: usize = 1 << 20;
const MIN_BACKLOG_DELAY: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct SpeedMeter {
    /// Since the previous round.
    sample: SpeedSample,
    /// Each with its sequence and its size.
    unsynced_records: VecDeque<(MonotonicTime, u64, usize)>,
    unsynced_bytes: usize,
    running_reads: VecDeque<(MonotonicTime, Weak<()>)>,
    /// Of the oldest one at the previous round. It stands for that read's duration, which is unknown.
    previous_read_age: Option<Duration>,
}

impl SpeedMeter {
    pub fn add_cost(&mut self, cost: Cost) {
        self.sample.cost.0 += cost.0;
    }

    pub fn record_append(&mut self, now: MonotonicTime, sequence: u64, byte_count: usize) {
        self.add_cost(Cost::of_log_bytes(byte_count));
        self.unsynced_records.push_back((now, sequence, byte_count));
        self.unsynced_bytes += byte_count;
    }

    pub fn record_sync(&mut self, now: MonotonicTime, sequence: u64) {
        while let Some((appended_at, _, byte_count)) =
            self.unsynced_records.pop_front_if(|it| it.1 <= sequence)
        {
            self.unsynced_bytes -= byte_count;
            self.sample.record_delay(Slowness::Syncs, now - appended_at);
        }
    }

    /// Returns whether large records wait for a slow sync. Further ones would delay every later sync.
    pub fn has_write_backlog(&self, now: MonotonicTime) -> bool {
        self.unsynced_bytes >= MIN_BACKLOG_BYTES
            && self.unsynced_records.front().is_some_and(|it| now - it.0 >= MIN_BACKLOG_DELAY)
    }

    /// The read counts as running until the result is dropped.
    pub fn start_disk_read(&mut self, now: MonotonicTime) -> Option<Arc<()>> {
        self.add_cost(DISK_READ_COST);
        let is_due =
            self.running_reads.back().is_none_or(|it| now - it.0 >= READ_SAMPLING_INTERVAL);
        is_due.then(Arc::default).inspect(|guard| {
            self.running_reads.push_back((now, Arc::downgrade(guard)));
            self.sample.record_delay(Slowness::DiskReads, Duration::ZERO);
        })
    }

    /// Once a round. The age of unfinished work counts as a delay, since it may never end.
    pub fn take_sample(&mut self, now: MonotonicTime) -> SpeedSample {
        self.running_reads.retain(|(_, guard)| guard.strong_count() > 0);
        let age = self.running_reads.front().map(|(started_at, _)| now - *started_at);
        if let Some(delay) = mem::replace(&mut self.previous_read_age, age).max(age) {
            self.sample.record_delay(Slowness::DiskReads, delay);
        }
        if let Some((appended_at, ..)) = self.unsynced_records.front() {
            self.sample.record_delay(Slowness::Syncs, now - *appended_at);
        }
        mem::take(&mut self.sample)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_large_records_behind_a_slow_sync_are_a_backlog() {
        let (mut meter, start) = (SpeedMeter::default(), MonotonicTime(0));
        meter.record_append(start, 1, MIN_BACKLOG_BYTES - 1);
        assert!(!meter.has_write_backlog(start + MIN_BACKLOG_DELAY));
        meter.record_append(start, 2, 1);
        assert!(!meter.has_write_backlog(start + MIN_BACKLOG_DELAY / 2));
        assert!(meter.has_write_backlog(start + MIN_BACKLOG_DELAY));
        meter.record_sync(start + MIN_BACKLOG_DELAY, 1);
        assert!(!meter.has_write_backlog(start + MIN_BACKLOG_DELAY));
    }
}
