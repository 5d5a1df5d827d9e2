//! Admits the chunks of snapshots to a full disk.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// A chunk goes to the store's log and to a table file.
const COPY_COUNT: u64 = 2;
/// For this long after its admission, a chunk may be missing from the write buffer, from the log or from
/// the measurement of the disk.
const RESERVATION_DURATION: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct ImportBudget {
    /// `None` admits every chunk.
    pub available_bytes: Option<u64>,
    pub is_last_chunk_refused: bool,
    /// The admission time and size of each recent chunk, oldest first.
    reservations: VecDeque<(Instant, u64)>,
}

impl ImportBudget {
    /// Returns whether `chunk_bytes` fit beside the recent chunks and `kept_bytes`, and then reserves them.
    pub fn admit_chunk(&mut self, now: Instant, chunk_bytes: u64, kept_bytes: u64) -> bool {
        let is_expired = |&(time, _): &(Instant, u64)| time + RESERVATION_DURATION <= now;
        self.reservations.drain(..self.reservations.partition_point(is_expired));
        let is_admitted = self.available_bytes.is_none_or(|available_bytes| {
            let reserved_bytes: u64 = self.reservations.iter().map(|(_, bytes)| bytes).sum();
            available_bytes > kept_bytes + COPY_COUNT * (reserved_bytes + chunk_bytes)
        });
        if is_admitted {
            self.reservations.push_back((now, chunk_bytes));
        }
        self.is_last_chunk_refused = !is_admitted;
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parallel_chunks_and_their_log_copies_share_the_available_bytes() {
        let (mut budget, now) = (ImportBudget::default(), Instant::now());
        assert!(budget.admit_chunk(now, 10, 35));
        budget.available_bytes = Some(100);
        let results = [10, 10, 10, 1].map(|chunk_bytes| budget.admit_chunk(now, chunk_bytes, 35));
        assert_eq!(results, [true, true, false, true]);
        assert!(!budget.admit_chunk(now + RESERVATION_DURATION, 33, 35));
        assert!(budget.admit_chunk(now + RESERVATION_DURATION, 32, 35));
    }
}
