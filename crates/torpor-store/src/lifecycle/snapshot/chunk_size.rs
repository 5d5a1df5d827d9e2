//! Lets the chunks of a pull grow while it waits mostly for round trips and syncs.
//!
//! Each request needs the previous chunk's cursor, so only a larger chunk makes one pull faster.

use std::time::Duration;

/// A chunk that takes at most this much longer than twice the fastest one has not filled a queue.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(50);

pub(super) struct ChunkSize {
    pub factor: u8,
    min_duration: Duration,
}

impl Default for ChunkSize {
    fn default() -> Self {
        Self { factor: 1, min_duration: Duration::MAX }
    }
}

impl ChunkSize {
    /// `duration` is the time from a chunk's request to the end of its import.
    pub fn record_chunk(&mut self, duration: Duration) {
        self.min_duration = self.min_duration.min(duration);
        self.factor = if duration <= 2 * self.min_duration + MAX_QUEUE_DELAY {
            self.factor.saturating_mul(2)
        } else {
            self.factor.div_ceil(2)
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn size_follows_the_share_of_the_round_trip_in_the_duration() {
        let list_factors = |durations_ms: [u64; 4]| {
            let mut size = ChunkSize::default();
            durations_ms.map(|duration_ms| {
                size.record_chunk(Duration::from_millis(duration_ms));
                size.factor
            })
        };
        assert_eq!(list_factors([200, 210, 220, 240]), [2, 4, 8, 16]);
        assert_eq!(list_factors([50, 1600, 800, 800]), [2, 1, 1, 1]);
    }
}
