//! Spaces the passes, so that they take a bounded share of the leader's time on any machine.

use std::time::Duration;

use crate::clock::RunningTime;

/// The time between the starts of two passes is at least this multiple of the first one's duration.
const PERIOD_FACTOR: u32 = 5;

/// A member reads no clock during a flush. So it asks for another flush right after a pass, and
/// takes the time between the two as the duration of the pass.
#[derive(Default)]
pub(super) struct PassTimer {
    /// The start of a pass whose duration is not known yet.
    started_at: Option<RunningTime>,
    next_pass_at: RunningTime,
}

impl PassTimer {
    pub fn get_deadline(&self, is_pass_needed: bool) -> RunningTime {
        match self.started_at {
            Some(_) => RunningTime::ZERO,
            None if is_pass_needed => self.next_pass_at,
            None => RunningTime::MAX,
        }
    }

    pub fn is_due(&self, now: RunningTime) -> bool {
        now >= self.next_pass_at
    }

    pub fn record_pass(&mut self, started_at: RunningTime, min_interval: Duration) {
        (self.started_at, self.next_pass_at) = (Some(started_at), started_at + min_interval);
    }

    /// Call it in every flush, before [`Self::is_due`].
    pub fn measure_pass(&mut self, now: RunningTime) {
        if let Some(started_at) = self.started_at.take() {
            let period = (now - started_at) * PERIOD_FACTOR;
            self.next_pass_at = self.next_pass_at.max(started_at + period);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn period_is_the_minimum_interval_or_five_times_the_duration() {
        for (duration_ms, expected_period_ms) in [(0, 5), (1, 5), (4, 20), (30, 150)] {
            let (mut timer, started_at) = (PassTimer::default(), Duration::from_secs(1));
            timer.record_pass(started_at, Duration::from_millis(5));
            assert_eq!(timer.get_deadline(false), RunningTime::ZERO);
            timer.measure_pass(started_at + Duration::from_millis(duration_ms));
            let expected_deadline = started_at + Duration::from_millis(expected_period_ms);
            timer.measure_pass(expected_deadline);
            assert_eq!(timer.get_deadline(true), expected_deadline);
            assert_eq!(timer.get_deadline(false), RunningTime::MAX);
        }
    }
}
