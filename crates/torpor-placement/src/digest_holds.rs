//! Keeps the changes that verify a feed's position for as long as that position is within the retention.
//!
//! A digest begins a few seconds below its position, or at the start of a feed that has just caught up. So
//! the retention alone would end too early.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_proto::Timestamp;
use torpor_proto::timeline::Restart;

/// Above the length of a live feed's digest.
pub(crate) const MAX_EXTENSION: Duration = Duration::from_secs(15);
/// A feed has sent its next request when its position is this far above the time of a request.
const MAX_ADVANCE: Duration = Duration::from_millis(1500);
/// Above the seconds of the default retention. About 60 KB of an image.
const MAX_HOLD_COUNT: usize = 4096;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct DigestHolds {
    /// The lowest timestamp that the running feeds have asked for, by the second of their requests.
    held_timestamps: BTreeMap<u64, Timestamp>,
}

impl DigestHolds {
    pub fn add_hold(&mut self, held_ts: Timestamp, current_ts: Timestamp) {
        let lowest_ts =
            self.held_timestamps.entry(current_ts.physical_ms() / 1000).or_insert(held_ts);
        *lowest_ts = held_ts.min(*lowest_ts);
    }

    /// Merges neighboring holds while there are too many. Each then ends later, by up to 0.1% of the time
    /// that all of them span. A power of two keeps a repeated rounding from adding up.
    pub fn merge_holds(&mut self) {
        if self.held_timestamps.len() <= MAX_HOLD_COUNT {
            return;
        }
        let holds = std::mem::take(&mut self.held_timestamps);
        let span_s = holds.keys().next_back().zip(holds.keys().next()).map_or(0, |it| it.0 - it.1);
        let interval_s = (2 * span_s / MAX_HOLD_COUNT as u64).next_power_of_two();
        for (second, held_ts) in holds {
            let lowest_ts =
                self.held_timestamps.entry(second.next_multiple_of(interval_s)).or_insert(held_ts);
            *lowest_ts = held_ts.min(*lowest_ts);
        }
    }

    /// Lowers `history_ts`, the start of the retention. The last checkpoints before each of `restarts`
    /// keep their changes without a request. It keeps nothing below `min_ts`.
    pub fn limit_collection(
        &mut self,
        history_ts: Timestamp,
        min_ts: Timestamp,
        restarts: &[Restart],
    ) -> Timestamp {
        let first_second = history_ts.saturating_sub(MAX_ADVANCE).physical_ms() / 1000;
        self.held_timestamps = self.held_timestamps.split_off(&first_second);
        let ends = restarts.iter().map(|it| it.reached_ts).filter(|end_ts| *end_ts > history_ts);
        let holds = ends
            .map(|end_ts| end_ts.saturating_sub(MAX_EXTENSION))
            .chain(self.held_timestamps.values().copied());
        holds.fold(history_ts, Timestamp::min).max(min_ts)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hold_ends_with_its_positions_and_has_a_limit() {
        let create_ts = |seconds: u64| Timestamp::from_physical_ms(1000 * seconds);
        let mut holds = DigestHolds::default();
        holds.add_hold(create_ts(50), create_ts(100));
        let restarts = [Restart { id: Default::default(), reached_ts: create_ts(200) }];
        for (history, expected) in
            [(40, 40), (60, 50), (101, 86), (103, 103), (199, 185), (200, 200)]
        {
            let min_ts = create_ts(history).saturating_sub(MAX_EXTENSION);
            assert_eq!(
                holds.limit_collection(create_ts(history), min_ts, &restarts),
                create_ts(expected)
            );
        }
    }
}
