//! Estimates how old a store's confirmed timestamp is just before its next round.
//!
//! A round confirms the timestamp of its predecessor, so that age spans two rounds. It follows from the
//! rounds' timestamps alone. So a store computes the same figure for itself as its neighbors do, and no
//! stall of the observer distorts it.

use std::collections::VecDeque;
use std::time::Duration;

use torpor_proto::Timestamp;

/// One long stall lengthens two samples, which must not be their median.
const SAMPLE_COUNT: usize = 5;
const ROUNDS_PER_SAMPLE: usize = 2;

#[derive(Default)]
pub(super) struct ConfirmedAge {
    /// The physical times of the latest rounds that had a new timestamp, the oldest first.
    round_times_ms: VecDeque<u64>,
}

impl ConfirmedAge {
    pub fn record_round(&mut self, round_ts: Timestamp) {
        if self.round_times_ms.back() < Some(&round_ts.physical_ms()) {
            if self.round_times_ms.len() == SAMPLE_COUNT + ROUNDS_PER_SAMPLE {
                self.round_times_ms.pop_front();
            }
            self.round_times_ms.push_back(round_ts.physical_ms());
        }
    }

    /// Returns the median of the recent samples, and the latest one.
    pub fn find_ages(&self) -> Option<(Duration, Duration)> {
        let times_ms = &self.round_times_ms;
        (times_ms.len() == SAMPLE_COUNT + ROUNDS_PER_SAMPLE).then(|| {
            let mut ages: [_; SAMPLE_COUNT] = std::array::from_fn(|index| {
                Duration::from_millis(times_ms[index + ROUNDS_PER_SAMPLE] - times_ms[index])
            });
            let latest_age = ages[SAMPLE_COUNT - 1];
            (*ages.select_nth_unstable(SAMPLE_COUNT / 2).1, latest_age)
        })
    }
}
