//! Notices that the events of a `Watch` call wait for its link or a full queue, which the store cannot see.
//!
//! The client sends one probe at a time, whose answer waits in the same queues as the events.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;
use torpor_api::v1::watch_event::Event;
use torpor_api::v1::{WatchEvent, WatchRequest, WatchStalled, WatchSynced};

use crate::Key;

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
    /// The prefixes that are current according to the store, each with the timestamp of its view.
    view_timestamps: BTreeMap<Key, u64>,
}

pub fn create_event(prefix: &Key, event: Event) -> WatchEvent {
    WatchEvent { prefix: prefix.clone(), event: Some(event) }
}

impl DelayMonitor {
    pub fn new(now: Instant) -> Self {
        let (is_probe_in_progress, has_answer, is_late, view_timestamps) = Default::default();
        Self {
            send_time: now,
            is_probe_in_progress,
            has_answer,
            is_late,
            event_deadline: None,
            view_timestamps,
        }
    }

    pub fn get_event_deadline(&self) -> Option<Instant> {
        self.event_deadline
    }

    /// Returns when [`Self::take_probe`] or [`Self::take_stalls`] has a result.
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

    /// Marks every current view once the probe in progress is overdue.
    pub fn take_stalls(&mut self, now: Instant) -> Vec<WatchEvent> {
        if !self.is_probe_in_progress || self.poll_timeout().is_none_or(|time| now < time) {
            return Vec::new();
        }
        self.is_late = true;
        let create_stall = |prefix| create_event(prefix, Event::Stalled(WatchStalled {}));
        self.view_timestamps.keys().map(create_stall).collect()
    }

    pub fn remove_prefix(&mut self, prefix: &Key) {
        self.view_timestamps.remove(prefix);
    }

    /// Returns the `events` of a response with those that its delay adds.
    pub fn handle_response(
        &mut self,
        events: Vec<WatchEvent>,
        probe_id: u64,
        is_watched: impl Fn(&Key) -> bool,
        now: Instant,
    ) -> Vec<WatchEvent> {
        // A response can be ready before the timer of an overdue probe is handled.
        let mut output = self.take_stalls(now);
        for event in events {
            let is_synced = self.record_event(&event, &is_watched);
            let stall = (is_synced && self.is_late)
                .then(|| create_event(&event.prefix, Event::Stalled(WatchStalled {})));
            output.extend([event].into_iter().chain(stall));
        }
        if probe_id == PROBE_ID {
            let is_prompt = now < self.send_time + PROBE_TIMEOUT;
            (self.is_probe_in_progress, self.has_answer) = (false, true);
            self.send_time = if is_prompt { now + PROBE_INTERVAL } else { now };
            self.event_deadline = match is_prompt {
                true => Some(now + MAX_EVENT_DELAY),
                false => self.event_deadline.or(Some(now)),
            };
            if is_prompt && std::mem::take(&mut self.is_late) {
                let create_sync =
                    |(prefix, &ts)| create_event(prefix, Event::Synced(WatchSynced { ts }));
                output.extend(self.view_timestamps.iter().map(create_sync));
            }
        }
        output
    }

    /// Returns whether `event` makes a view current.
    fn record_event(&mut self, event: &WatchEvent, is_watched: impl Fn(&Key) -> bool) -> bool {
        match &event.event {
            Some(Event::Synced(synced)) if is_watched(&event.prefix) => {
                self.view_timestamps.insert(event.prefix.clone(), synced.ts);
                return true;
            }
            Some(Event::Txn(txn)) => self
                .view_timestamps
                .get_mut(&event.prefix)
                .into_iter()
                .for_each(|ts| *ts = txn.commit_ts),
            Some(Event::Row(_)) | None => {}
            Some(Event::Synced(_) | Event::Started(_) | Event::Stalled(_) | Event::Failed(_)) => {
                self.remove_prefix(&event.prefix)
            }
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use torpor_api::v1::FeedTxn;

    use super::*;

    fn create_sync(prefix: &'static str, ts: u64) -> WatchEvent {
        create_event(&prefix.into(), Event::Synced(WatchSynced { ts }))
    }

    fn create_stall(prefix: &'static str) -> WatchEvent {
        create_event(&prefix.into(), Event::Stalled(WatchStalled {}))
    }

    #[test]
    fn views_are_stalled_from_an_overdue_probe_until_a_prompt_one() {
        let start_time = Instant::now();
        let get_time = |seconds| start_time + Duration::from_secs(seconds);
        let mut monitor = DelayMonitor::new(start_time);
        monitor.take_probe(get_time(0)).unwrap();
        let events = vec![create_sync("a", 1), create_sync("b", 1), create_stall("b")];
        assert_eq!(
            monitor.handle_response(events.clone(), PROBE_ID, |_| true, get_time(0)),
            events
        );
        monitor.take_probe(get_time(1)).unwrap();
        assert_eq!(monitor.take_stalls(get_time(2)), []);
        assert_eq!(monitor.take_stalls(get_time(3)), [create_stall("a")]);

        let txn =
            create_event(&"a".into(), Event::Txn(FeedTxn { commit_ts: 5, ..Default::default() }));
        let events = vec![txn.clone(), create_sync("c", 2), create_sync("removed", 2)];
        assert_eq!(
            monitor.handle_response(events, PROBE_ID, |it| it != "removed", get_time(9)),
            [txn, create_sync("c", 2), create_stall("c"), create_sync("removed", 2)]
        );
        monitor.take_probe(get_time(9)).unwrap();
        assert_eq!(
            monitor.handle_response(Vec::new(), PROBE_ID, |_| true, get_time(10)),
            [create_sync("a", 5), create_sync("c", 2)]
        );
    }

    #[test]
    fn store_that_ignores_probes_stalls_no_view() {
        let now = Instant::now();
        let mut monitor = DelayMonitor::new(now);
        monitor.take_probe(now).unwrap();
        monitor.handle_response(vec![create_sync("a", 1)], 0, |_| true, now);
        assert_eq!(
            (monitor.poll_timeout(), monitor.take_stalls(now + 9 * PROBE_TIMEOUT)),
            (None, vec![])
        );
    }
}
