//! Sizes the frames of a feed that reads history, so that a distant consumer fills its link.
//!
//! A subscription has one poll at a time, so it moves one frame in each round trip. The frames therefore grow while
//! reading and sending one takes much less than that round trip. A near consumer, a slow link and a slow disk keep
//! the smallest size, with which a task delays no other work and a consumer asks no other replica.

use std::time::Duration;

use torpor_proto::MonotonicTime;

/// A get from disk takes about 10 µs, or much more on a busy store.
pub(super) const MIN_WINDOW_BYTES: usize = 512 << 10;
/// What a frame may add to the round trip. A consumer takes a silence of 300 ms for a stall.
const MAX_FRAME_DURATION: Duration = Duration::from_millis(100);

pub(super) struct HistoryWindow {
    bytes: usize,
    /// The shortest time from a frame to the next poll.
    round_trip: Duration,
    poll_time: Option<MonotonicTime>,
}

impl Default for HistoryWindow {
    fn default() -> Self {
        Self { bytes: MIN_WINDOW_BYTES, round_trip: Duration::MAX, poll_time: None }
    }
}

impl HistoryWindow {
    pub fn get_bytes(&self) -> usize {
        self.bytes
    }

    /// The previous frame was sent at `frame_time`. The window stays within `max_bytes`, unless that is below the minimum.
    pub fn record_poll(
        &mut self,
        (frame_time, was_frame_full): (MonotonicTime, bool),
        now: MonotonicTime,
        max_bytes: usize,
    ) {
        let Some(previous_time) = self.poll_time.replace(now) else { return };
        self.round_trip = self.round_trip.min(now - frame_time);
        let frame_duration = (now - previous_time).saturating_sub(self.round_trip);
        let max_duration = self.round_trip.min(MAX_FRAME_DURATION);
        if !was_frame_full || frame_duration > max_duration {
            self.bytes /= 2;
        } else if frame_duration < max_duration / 2 {
            self.bytes *= 2;
        }
        self.bytes = self.bytes.min(max_bytes).max(MIN_WINDOW_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the final window of a consumer whose frames move at `bytes_per_us`.
    fn find_window_bytes(round_trip_ms: u64, bytes_per_us: u64) -> usize {
        let (mut window, mut now, mut frame_bytes) =
            (HistoryWindow::default(), MonotonicTime(0), 0);
        for _ in 0..20 {
            let frame_time = now;
            now = MonotonicTime(now.0 + 1000 * round_trip_ms + frame_bytes / bytes_per_us);
            window.record_poll((frame_time, frame_bytes > 0), now, 16 << 20);
            frame_bytes = if frame_time.0 == 0 { 0 } else { window.get_bytes() as u64 };
        }
        window.get_bytes()
    }

    #[test]
    fn window_grows_only_on_a_link_that_is_both_long_and_fast() {
        let actual = [(1, 100), (100, 1), (100, 100), (100, 1000), (400, 100)].map(
            |(round_trip_ms, bytes_per_us)| find_window_bytes(round_trip_ms, bytes_per_us) >> 10,
        );
        assert_eq!(actual, [512, 512, 8192, 16_384, 8192]);
    }
}
