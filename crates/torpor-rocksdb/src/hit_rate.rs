//! Decides whether a worker should search the block cache at all.
//!
//! A search that misses has done most of the read's work, and another thread then repeats it. That costs about
//! as much as a hit saves, so the searches pay only while most of them hit.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

/// The number of searches over which the share of the misses is averaged.
const AVERAGED_COUNT: u32 = 64;
/// The weight of a miss in the sum.
const MISS_WEIGHT: u32 = 256;
/// While most searches miss, one read in this many still searches, which keeps the share current.
const SAMPLE_INTERVAL: u32 = 16;

/// Concurrent updates can be lost, which only delays the average.
#[derive(Default)]
#[repr(align(64))]
pub struct HitRate {
    weighted_miss_sum: AtomicU32,
    skipped_count: AtomicU32,
}

impl HitRate {
    pub fn should_search(&self) -> bool {
        self.weighted_miss_sum.load(Relaxed) < AVERAGED_COUNT * MISS_WEIGHT / 2
            || self.skipped_count.fetch_add(1, Relaxed).is_multiple_of(SAMPLE_INTERVAL)
    }

    pub fn record_search(&self, is_miss: bool) {
        let sum = self.weighted_miss_sum.load(Relaxed);
        let next_sum = sum - sum / AVERAGED_COUNT + u32::from(is_miss) * MISS_WEIGHT;
        if next_sum != sum {
            self.weighted_miss_sum.store(next_sum, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn searches_stop_while_most_miss_and_resume_once_most_hit() {
        let rate = HitRate::default();
        let count_searches = |miss_percent| {
            let mut searches = (0..16_000).filter(|_| rate.should_search()).zip(0..);
            let record_search =
                |&(_, index): &(_, u32)| rate.record_search(index * 37 % 100 < miss_percent);
            searches.by_ref().inspect(record_search).count()
        };
        assert_eq!(count_searches(30), 16_000);
        assert!(count_searches(70) < 1200);
        assert!(count_searches(30) > 14_000);
    }
}
