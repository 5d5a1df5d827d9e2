//! Limits how often one link writes to its socket, so that more frames share a packet.

use std::time::Duration;

use torpor_proto::MonotonicTime;

/// A queue of this size gains nothing from waiting.
const MAX_DEFERRED_BYTES: usize = 32 << 10;
/// Half of the timer's resolution. A timer that is set this much early is punctual on average.
const TIMER_LATENESS: Duration = Duration::from_micros(500);

#[derive(Debug, PartialEq, Eq)]
pub enum SendDecision {
    WriteNow,
    /// The caller must write at this time, and then call [`SendInterval::record_deferred_write`].
    DeferUntil(MonotonicTime),
    /// A deferred write will take the frames along.
    AlreadyDeferred,
}

#[derive(Default)]
pub struct SendInterval {
    last_write_time: Option<MonotonicTime>,
    is_deferred: bool,
}

impl SendInterval {
    pub fn decide(
        &mut self,
        now: MonotonicTime,
        interval: Duration,
        queued_bytes: usize,
    ) -> SendDecision {
        if queued_bytes < MAX_DEFERRED_BYTES {
            if self.is_deferred {
                return SendDecision::AlreadyDeferred;
            }
            let due_time =
                self.last_write_time.map(|it| it + interval.saturating_sub(TIMER_LATENESS));
            if let Some(due_time) = due_time.filter(|due_time| now < *due_time) {
                self.is_deferred = true;
                return SendDecision::DeferUntil(due_time);
            }
        }
        self.last_write_time = Some(now);
        SendDecision::WriteNow
    }

    pub fn record_deferred_write(&mut self, now: MonotonicTime) {
        *self = Self { last_write_time: Some(now), is_deferred: false };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_small_queues_within_the_interval_wait() {
        let (start, interval) = (MonotonicTime(0), Duration::from_millis(6));
        let mut state = SendInterval::default();
        let due_time = start + (interval - TIMER_LATENESS);
        assert_eq!(state.decide(start, interval, 1), SendDecision::WriteNow);
        assert_eq!(state.decide(start, interval, 1), SendDecision::DeferUntil(due_time));
        assert_eq!(state.decide(start, interval, 2), SendDecision::AlreadyDeferred);
        assert_eq!(state.decide(start, interval, MAX_DEFERRED_BYTES), SendDecision::WriteNow);
        state.record_deferred_write(due_time);
        assert_eq!(state.decide(due_time + interval, interval, 1), SendDecision::WriteNow);
    }
}
