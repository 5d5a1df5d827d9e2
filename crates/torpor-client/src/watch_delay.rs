//! Notices that the events of a `Watch` call wait for its link or a full queue, which the store cannot see.
//!
//! The client sends a probe every second, whose answer waits in the same queues as the events. Every event behind
//! that answer has left the store after the probe was sent, so its delay counts from then.

use std::time::Duration;

use tokio::time::Instant;
use torpor_api::v1::WatchRequest;

/// A view must be marked within this time.
pub const MAX_EVENT_DELAY: Duration = Duration::from_secs(3);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Answers that take longer would mark the views between any two of them, so they keep the views marked.
const PROBE_TIMEOUT: Duration = MAX_EVENT_DELAY.saturating_sub(PROBE_INTERVAL);
/// A change with this much time left shows that the reader can take further events.
pub const MIN_SLACK: Duration = MAX_EVENT_DELAY.checked_div(2).unwrap();

pub struct DelayMonitor {
    /// A probe's ID is one more than the milliseconds from this time to its sending.
    start_time: Instant,
    next_probe_time: Instant,
    /// When the events behind the latest prompt answer become late. `None` before the first answer.
    event_deadline: Option<Instant>,
    /// The deadline has passed, and [`Self::check_late`] has said so.
    is_late: bool,
}

impl DelayMonitor {
    pub fn new(now: Instant) -> Self {
        Self { start_time: now, next_probe_time: now, event_deadline: None, is_late: false }
    }

    pub fn get_event_deadline(&self) -> Option<Instant> {
        self.event_deadline
    }

    /// Returns when [`Self::take_probe`] or [`Self::check_late`] has a new result.
    pub fn poll_timeout(&self) -> Instant {
        self.event_deadline
            .filter(|_| !self.is_late)
            .into_iter()
            .fold(self.next_probe_time, Ord::min)
    }

    pub fn take_probe(&mut self, now: Instant) -> Option<WatchRequest> {
        if now < self.next_probe_time {
            return None;
        }
        self.next_probe_time = now + PROBE_INTERVAL;
        let probe_id = (now - self.start_time).as_millis() as u64 + 1;
        Some(WatchRequest { probe_id, ..Default::default() })
    }

    /// Returns true from the deadline until a prompt answer.
    pub fn check_late(&mut self, now: Instant) -> bool {
        self.is_late = self.event_deadline.is_some_and(|deadline| now >= deadline);
        self.is_late
    }

    /// Returns whether the events of the response are late. They precede its answer.
    pub fn handle_response(&mut self, probe_id: u64, now: Instant) -> bool {
        let is_late = self.check_late(now);
        let send_time = probe_id
            .checked_sub(1)
            .and_then(|it| self.start_time.checked_add(Duration::from_millis(it)));
        if let Some(send_time) = send_time {
            self.event_deadline = match now < send_time + PROBE_TIMEOUT {
                true => Some(send_time + MAX_EVENT_DELAY),
                false => self.event_deadline.or(Some(now)),
            };
            self.check_late(now);
        }
        is_late
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the seconds at which the events are late, if the probe of each second has that round trip.
    fn list_late_seconds(round_trips_ms: &[u64]) -> Vec<u64> {
        let start_time = Instant::now();
        let (mut monitor, mut answers) = (DelayMonitor::new(start_time), Vec::new());
        let mut late_seconds = Vec::new();
        for time_ms in (0..1000 * round_trips_ms.len() as u64).step_by(100) {
            let now = start_time + Duration::from_millis(time_ms);
            if let Some(probe) = monitor.take_probe(now) {
                answers.push((time_ms + round_trips_ms[time_ms as usize / 1000], probe.probe_id));
            }
            for (_, probe_id) in answers.extract_if(.., |it| it.0 <= time_ms) {
                monitor.handle_response(probe_id, now);
            }
            late_seconds.extend(monitor.check_late(now).then_some(time_ms / 1000));
        }
        late_seconds.dedup();
        late_seconds
    }

    #[test]
    fn events_are_late_from_3_s_after_the_last_prompt_probe_until_the_next_one() {
        assert_eq!(list_late_seconds(&[1900; 9]), [0; 0]);
        assert_eq!(list_late_seconds(&[1900, 5000, 4000, 3000, 2000, 1000, 0, 0]), [3, 4, 5]);
        assert_eq!(list_late_seconds(&[0, 2500, 2500, 2500, 2500, 2500]), [3, 4, 5]);
    }
}
