//! Shows a read that does not return, without a clock or a lock on the read's path.

use std::cell::Cell;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

/// Counts the running reads of the current period, and those of the previous one.
#[derive(Default)]
pub struct ReadTracker {
    period_index: AtomicUsize,
    read_counts: [AtomicUsize; 2],
}

pub struct TrackedRead<'a> {
    tracker: &'a ReadTracker,
    period_index: Cell<usize>,
}

impl ReadTracker {
    pub fn start_read(&self) -> TrackedRead<'_> {
        let period_index = self.period_index.load(SeqCst);
        self.read_counts[period_index].fetch_add(1, SeqCst);
        TrackedRead { tracker: self, period_index: period_index.into() }
    }

    /// Starts a new period, unless a read of the previous one still runs. Returns whether it did.
    pub fn advance_period(&self) -> bool {
        let next_index = 1 - self.period_index.load(SeqCst);
        let is_finished = self.read_counts[next_index].load(SeqCst) == 0;
        if is_finished {
            self.period_index.store(next_index, SeqCst);
        }
        is_finished
    }
}

impl TrackedRead<'_> {
    /// Moves a long read to the current period.
    pub fn record_progress(&self) {
        if self.tracker.period_index.load(SeqCst) != self.period_index.get() {
            self.period_index.swap(&self.tracker.start_read().period_index);
        }
    }
}

impl Drop for TrackedRead<'_> {
    fn drop(&mut self) {
        self.tracker.read_counts[self.period_index.get()].fetch_sub(1, SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_read_without_progress_stops_the_periods() {
        let tracker = ReadTracker::default();
        let read = tracker.start_read();
        for _ in 0..3 {
            assert!(tracker.advance_period());
            drop(tracker.start_read());
            assert!(!tracker.advance_period());
            read.record_progress();
        }
        drop(read);
        assert!(tracker.advance_period() && tracker.advance_period());
    }
}
