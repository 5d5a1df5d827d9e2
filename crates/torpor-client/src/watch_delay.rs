//! Notices that the events of a `Watch` call wait for its link or a full queue, which the store cannot see.
//!
//! The client sends one probe at a time, whose answer waits in the same queues as the events.

use std::time::Duration;

use tokio::time::Instant;
use torpor_api::v1::WatchRequest;

/// From an answer to the next probe. Together they are the 3 s within which a view must be marked.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
pub const MAX_EVENT_DELAY: Duration = PROBE_INTERVAL.saturating_add(PROBE_TIMEOUT);
/// One probe is in progress at a time, so all have the same ID.
const PROBE_ID: u64 = 1;

pub struct DelayMonitor {
    /// Of the next probe, or of the one in progress.
    send_time: Instant,
    is_probe_in_progress: bool,
    /// A store of release 0.3.0 never answers.
    has_answer: bool,
    is_late: bool,
    /// When the events behind the latest prompt answer become late. `None` before the first answer.
    event_deadline: Option<Instant>,
}

impl DelayMonitor {
    pub fn new(now: Instant) -> Self {
        let (is_probe_in_progress, has_answer, is_late, event_deadline) = Default::default();
        Self { send_time: now, is_probe_in_progress, has_answer, is_late, event_deadline }
    }

    pub fn get_event_deadline(&self) -> Option<Instant> {
        self.event_deadline
    }

    /// Returns when [`Self::take_probe`] or [`Self::check_late`] has a result.
    pub fn poll_timeout(&self) -> Option<Instant> {
        match self.is_probe_in_progress {
            false => Some(self.send_time),
            true => (self.has_answer && !self.is_late).then(|| self.send_time + PROBE_TIMEOUT),
        }
    }

    pub fn take_probe(&mut self, now: Instant) -> Option<WatchRequest> {
        if self.is_probe_in_progress || now < self.send_time {
            return None;
        }
        (self.send_time, self.is_probe_in_progress) = (now, true);
        Some(WatchRequest { probe_id: PROBE_ID, ..Default::default() })
    }

    /// Returns true from an overdue probe until a prompt answer.
    pub fn check_late(&mut self, now: Instant) -> bool {
        self.is_late |=
            self.is_probe_in_progress && self.poll_timeout().is_some_and(|time| now >= time);
        self.is_late
    }

    /// Returns whether the events of the response are late. They precede its answer.
    pub fn handle_response(&mut self, probe_id: u64, now: Instant) -> bool {
        // A response can be ready before the timer of an overdue probe is handled.
        let is_late = self.check_late(now);
        if probe_id == PROBE_ID {
            let is_prompt = now < self.send_time + PROBE_TIMEOUT;
            (self.is_probe_in_progress, self.has_answer) = (false, true);
            self.send_time = if is_prompt { now + PROBE_INTERVAL } else { now };
            self.event_deadline = match is_prompt {
                true => Some(now + MAX_EVENT_DELAY),
                false => self.event_deadline.or(Some(now)),
            };
            self.is_late &= !is_prompt;
        }
        is_late
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn events_are_late_from_an_overdue_probe_until_a_prompt_one() {
        let start_time = Instant::now();
        let get_time = |seconds| start_time + Duration::from_secs(seconds);
        let mut monitor = DelayMonitor::new(start_time);
        monitor.take_probe(get_time(0)).unwrap();
        assert!(!monitor.handle_response(PROBE_ID, get_time(0)));
        monitor.take_probe(get_time(1)).unwrap();
        assert!(!monitor.check_late(get_time(2)));
        assert!(monitor.check_late(get_time(3)));

        assert!(monitor.handle_response(PROBE_ID, get_time(9)));
        assert_eq!(monitor.get_event_deadline(), Some(get_time(3)));
        monitor.take_probe(get_time(9)).unwrap();
        assert!(monitor.handle_response(PROBE_ID, get_time(10)));
        assert!(!monitor.handle_response(0, get_time(10)));
        assert_eq!(monitor.get_event_deadline(), Some(get_time(13)));
    }

    #[test]
    fn store_that_ignores_probes_stalls_no_view() {
        let now = Instant::now();
        let mut monitor = DelayMonitor::new(now);
        monitor.take_probe(now).unwrap();
        monitor.handle_response(0, now);
        assert_eq!(
            (monitor.poll_timeout(), monitor.check_late(now + 9 * PROBE_TIMEOUT)),
            (None, false)
        );
    }
}
