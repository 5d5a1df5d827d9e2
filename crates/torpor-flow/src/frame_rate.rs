//! Bounds the rate of a sender's frames, so that it batches what becomes ready in between.

use std::time::Duration;

use torpor_proto::MonotonicTime;

/// The frames of one request's exchange do not wait at a sender that is otherwise idle.
const BURST_FRAME_COUNT: u32 = 4;

/// A token bucket whose rate can change with each frame.
#[derive(Clone, Copy, Debug, Default)]
pub struct FrameRateLimit {
    full_at: MonotonicTime,
    next_frame_at: MonotonicTime,
}

impl FrameRateLimit {
    pub fn get_next_frame_time(&self) -> MonotonicTime {
        self.next_frame_at
    }

    /// `interval` is the sustained time between two frames.
    pub fn record_frame(&mut self, now: MonotonicTime, interval: Duration) {
        self.full_at = self.full_at.max(now) + interval;
        let wait = (self.full_at - now).saturating_sub((BURST_FRAME_COUNT - 1) * interval);
        self.next_frame_at = now + wait.min(interval);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_follow_the_interval_after_a_burst() {
        let mut limit = FrameRateLimit::default();
        let times_ms = [(); 7].map(|()| {
            let now = limit.get_next_frame_time();
            limit.record_frame(now, Duration::from_millis(5));
            now.0 / 1000
        });
        assert_eq!(times_ms, [0, 0, 0, 0, 5, 10, 15]);
    }
}
