//! The queue between a watch's task and its reader. It marks the views while their changes are late.
//!
//! The task sees the answer to a probe when that enters this queue, so only the reader can notice a delay in it.
//!
//! Whoever noticed a delay, a marked view gets no further `Stalled`, and gets `Synced` only while no other event waits,
//! or between prompt ones. So a backlog costs the reader at most one mark for each view.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::Instant;
use torpor_api::v1::watch_event::Event;
use torpor_api::v1::{WatchEvent, WatchStalled, WatchSynced};

use crate::watch_delay::MIN_SLACK;
use crate::{Error, Key};

#[derive(Default)]
pub struct EventBatch {
    /// Their removal precedes `events`.
    pub removed_prefixes: Vec<Key>,
    pub events: Vec<WatchEvent>,
    /// The changes among `events` are late from then on.
    pub deadline: Option<Instant>,
    /// A probe is overdue, so every view is late, even without `events`.
    pub is_late: bool,
}

/// The deadline of the changes that the task has not queued yet.
#[derive(Clone, Default)]
pub struct SharedDeadline(Arc<Mutex<(Option<Instant>, Option<Waker>)>>);

impl SharedDeadline {
    pub fn set_deadline(&self, deadline: Option<Instant>) {
        let (_, waker) = std::mem::replace(&mut *self.0.lock(), (deadline, None));
        waker.into_iter().for_each(Waker::wake);
    }

    /// If it has passed, the next change wakes `waker`.
    fn has_passed(&self, now: Instant, waker: &Waker) -> bool {
        let mut state = self.0.lock();
        state.1 = state.0.filter(|deadline| now >= *deadline).map(|_| waker.clone());
        state.1.is_some()
    }
}

fn create_event(prefix: &Key, event: Event) -> WatchEvent {
    WatchEvent { prefix: prefix.clone(), event: Some(event) }
}

struct View {
    timestamp: u64,
    /// The last part of the transaction at `timestamp` has not been delivered.
    is_partial: bool,
}

pub struct EventReader {
    receiver: mpsc::Receiver<Result<EventBatch, Error>>,
    next_deadline: SharedDeadline,
    events: VecDeque<WatchEvent>,
    deadline: Option<Instant>,
    is_late: bool,
    /// They precede `events`.
    added_events: VecDeque<WatchEvent>,
    /// Both have views that are current according to the processed events of the task.
    current_views: BTreeMap<Key, View>,
    marked_views: BTreeMap<Key, View>,
    /// Marked views that wait for the store's `Synced`, or for a new snapshot.
    stalled_prefixes: BTreeSet<Key>,
}

impl EventReader {
    pub fn new(
        receiver: mpsc::Receiver<Result<EventBatch, Error>>,
        next_deadline: SharedDeadline,
    ) -> Self {
        let (events, deadline, added_events, current_views, marked_views) = Default::default();
        Self {
            receiver,
            next_deadline,
            events,
            deadline,
            is_late: false,
            added_events,
            current_views,
            marked_views,
            stalled_prefixes: BTreeSet::new(),
        }
    }

    pub fn poll_event(
        &mut self,
        context: &mut Context<'_>,
        now: Instant,
    ) -> Poll<Option<Result<WatchEvent, Error>>> {
        loop {
            self.mark_late_views(now);
            if let Some(event) = self.added_events.pop_front() {
                return Poll::Ready(Some(Ok(event)));
            }
            if let Some(event) = self.events.pop_front() {
                if !self.record_event(&event) {
                    continue;
                }
                // The queue of a busy reader is never empty.
                if !self.is_late && self.deadline.is_some_and(|it| now + MIN_SLACK <= it) {
                    self.unmark_view();
                }
                return Poll::Ready(Some(Ok(event)));
            }
            match self.receiver.poll_recv(context) {
                Poll::Ready(Some(Ok(batch))) => {
                    batch.removed_prefixes.iter().for_each(|prefix| self.remove_view(prefix));
                    (self.events, self.deadline) = (batch.events.into(), batch.deadline);
                    self.is_late = batch.is_late;
                }
                Poll::Ready(Some(Err(error))) => return Poll::Ready(Some(Err(error))),
                Poll::Ready(None) => return Poll::Ready(None),
                Poll::Pending => {
                    // The runtime can also make a queue with events pending.
                    if !self.marked_views.is_empty()
                        && self.receiver.is_empty()
                        && !self.next_deadline.has_passed(now, context.waker())
                    {
                        self.is_late = false;
                        self.unmark_view();
                    }
                    if self.added_events.is_empty() {
                        return Poll::Pending;
                    }
                }
            }
        }
    }

    /// The changes of any view can wait behind a late row or change.
    fn mark_late_views(&mut self, now: Instant) {
        let next_event = self.events.front().and_then(|it| it.event.as_ref());
        let has_late_data = matches!(next_event, Some(Event::Txn(_) | Event::Row(_)))
            && self.deadline.is_some_and(|deadline| now >= deadline);
        if self.is_late || has_late_data {
            for (prefix, view) in std::mem::take(&mut self.current_views) {
                self.added_events.push_back(create_event(&prefix, Event::Stalled(WatchStalled {})));
                self.marked_views.insert(prefix, view);
            }
        }
    }

    /// Unmarks only one, since a change that waited behind all of them would be late, and mark them again.
    fn unmark_view(&mut self) {
        if let Some((prefix, view)) =
            self.marked_views.extract_if(.., |_, it| !it.is_partial).next()
        {
            let event = Event::Synced(WatchSynced { ts: view.timestamp });
            self.added_events.push_back(create_event(&prefix, event));
            self.current_views.insert(prefix, view);
        }
    }

    /// Returns whether the reader gets the event.
    fn record_event(&mut self, WatchEvent { prefix, event }: &WatchEvent) -> bool {
        match event {
            Some(Event::Synced(synced)) => {
                let is_marked =
                    self.stalled_prefixes.remove(prefix) || self.marked_views.contains_key(prefix);
                let views =
                    if is_marked { &mut self.marked_views } else { &mut self.current_views };
                views.insert(prefix.clone(), View { timestamp: synced.ts, is_partial: false });
                return !is_marked;
            }
            Some(Event::Stalled(_)) => {
                let is_marked = self.marked_views.remove(prefix).is_some()
                    || self.stalled_prefixes.contains(prefix);
                if is_marked || self.current_views.remove(prefix).is_some() {
                    self.stalled_prefixes.insert(prefix.clone());
                }
                return !is_marked;
            }
            Some(Event::Txn(txn)) => {
                let view = self.current_views.get_mut(prefix);
                if let Some(view) = view.or_else(|| self.marked_views.get_mut(prefix)) {
                    *view = View { timestamp: txn.commit_ts, is_partial: txn.continued };
                }
            }
            Some(Event::Row(_)) | None => {}
            Some(Event::Started(_) | Event::Failed(_)) => self.remove_view(prefix),
        }
        true
    }

    fn remove_view(&mut self, prefix: &Key) {
        self.current_views.remove(prefix);
        self.marked_views.remove(prefix);
        self.stalled_prefixes.remove(prefix);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use torpor_api::v1::FeedTxn;

    use super::*;
    use crate::watch_delay::DelayMonitor;

    #[test]
    fn views_are_stalled_from_a_late_change_until_the_reader_has_caught_up() {
        let start_time = Instant::now();
        let get_time = |seconds| start_time + Duration::from_secs(seconds);
        let create_sync =
            |it: &'static str, ts| create_event(&it.into(), Event::Synced(WatchSynced { ts }));
        let create_stall =
            |it: &'static str| create_event(&it.into(), Event::Stalled(WatchStalled {}));
        let create_txn = |commit_ts, continued| {
            let txn = FeedTxn { commit_ts, continued, ..Default::default() };
            create_event(&"a".into(), Event::Txn(txn))
        };
        let ((sender, receiver), next_deadline) = (mpsc::channel(1), SharedDeadline::default());
        let mut reader = EventReader::new(receiver, next_deadline.clone());
        let mut deliver_events = |removed_prefixes, events, read_time| {
            let batch = EventBatch {
                removed_prefixes,
                events,
                deadline: Some(get_time(3)),
                is_late: false,
            };
            assert!(sender.try_send(Ok(batch)).is_ok());
            let mut context = Context::from_waker(Waker::noop());
            Vec::from_iter(std::iter::from_fn(|| {
                match reader.poll_event(&mut context, get_time(read_time)) {
                    Poll::Ready(result) => result.map(Result::unwrap),
                    Poll::Pending => None,
                }
            }))
        };
        let events = Vec::from(["a", "b", "removed"].map(|prefix| create_sync(prefix, 1)));
        assert_eq!(deliver_events(vec![], events.clone(), 9), events, "no change is late");
        assert_eq!(deliver_events(vec![], vec![create_txn(2, false)], 2), [create_txn(2, false)]);

        next_deadline.set_deadline(Some(get_time(3)));
        assert_eq!(
            deliver_events(vec!["removed".into()], vec![create_txn(3, true)], 3),
            [create_stall("a"), create_stall("b"), create_txn(3, true)]
        );
        next_deadline.set_deadline(Some(get_time(9)));
        assert_eq!(deliver_events(vec![], vec![], 4), [create_sync("b", 1)]);
        assert_eq!(
            deliver_events(vec![], vec![create_stall("b"), create_txn(3, false)], 4),
            [create_stall("b"), create_txn(3, false), create_sync("a", 3)]
        );
    }

    /// Queues `batches`, and returns the events that need no wait.
    fn read_batches(
        reader: &mut EventReader,
        batches: impl IntoIterator<Item = EventBatch>,
        now: Instant,
    ) -> Vec<WatchEvent> {
        let sender;
        (sender, reader.receiver) = mpsc::channel(16);
        batches.into_iter().for_each(|batch| assert!(sender.try_send(Ok(batch)).is_ok()));
        let mut context = Context::from_waker(Waker::noop());
        Vec::from_iter(std::iter::from_fn(|| match reader.poll_event(&mut context, now) {
            Poll::Ready(result) => result.map(Result::unwrap),
            Poll::Pending => None,
        }))
    }

    fn create_events(event: Event) -> Vec<WatchEvent> {
        Vec::from(["a", "b"].map(|prefix| create_event(&prefix.into(), event.clone())))
    }

    fn create_batch(events: &[WatchEvent]) -> EventBatch {
        EventBatch { events: events.to_vec(), ..EventBatch::default() }
    }

    #[test]
    fn backlog_costs_one_mark_for_each_view() {
        let now = Instant::now();
        let mut reader = EventReader::new(mpsc::channel(1).1, SharedDeadline::default());
        let create_syncs = |ts| create_events(Event::Synced(WatchSynced { ts }));
        let create_txns =
            |commit_ts| create_events(Event::Txn(FeedTxn { commit_ts, ..Default::default() }));
        let stalls = create_events(Event::Stalled(WatchStalled {}));
        let batches = [
            create_batch(&create_syncs(1)),
            EventBatch { deadline: Some(now), ..create_batch(&create_txns(2)) },
            create_batch(&stalls),
            create_batch(&create_syncs(3)),
            EventBatch { deadline: Some(now), ..create_batch(&create_txns(4)) },
            create_batch(&stalls),
            create_batch(&create_syncs(5)),
            create_batch(&create_txns(6)),
        ];
        let txns = [2, 4, 6].map(create_txns).concat();
        let expected = [create_syncs(1), stalls.clone(), txns, create_syncs(6)].concat();
        assert_eq!(read_batches(&mut reader, batches, now), expected);

        // Only the store ends its own stall, and a snapshot always gets its `Synced`.
        assert_eq!(read_batches(&mut reader, [&stalls[..]; 2].map(create_batch), now), stalls);
        let starts = create_events(Event::Started(Default::default()));
        let events = [starts, create_syncs(7), create_txns(8)].concat();
        assert_eq!(read_batches(&mut reader, [create_batch(&events)], now), events);
    }

    #[test]
    fn overdue_probe_marks_each_view_once_until_a_prompt_answer() {
        let (now, next_deadline) = (Instant::now(), SharedDeadline::default());
        let mut reader = EventReader::new(mpsc::channel(1).1, next_deadline.clone());
        let syncs = create_events(Event::Synced(WatchSynced { ts: 1 }));
        let stalls = create_events(Event::Stalled(WatchStalled {}));
        let create_late_batch = |events| EventBatch { is_late: true, ..create_batch(events) };
        next_deadline.set_deadline(Some(now));
        assert_eq!(
            read_batches(&mut reader, [create_batch(&syncs[..1]), create_late_batch(&[])], now),
            [&syncs[..1], &stalls[..1]].concat()
        );
        assert_eq!(
            read_batches(&mut reader, [&syncs[1..], &[]].map(create_late_batch), now),
            [&syncs[1..], &stalls[1..]].concat()
        );
        next_deadline.set_deadline(Some(now + Duration::from_secs(3)));
        assert_eq!(read_batches(&mut reader, [], now), syncs);
    }

    /// The store answers a probe at once and then sends the changes, but the answer waits for 1.9 s.
    #[test]
    fn change_behind_a_delayed_answer_is_marked_after_3_s() {
        let start_time = Instant::now();
        let get_time = |milliseconds| start_time + Duration::from_millis(milliseconds);
        let mut reader = EventReader::new(mpsc::channel(1).1, SharedDeadline::default());
        let syncs = create_events(Event::Synced(WatchSynced { ts: 1 }));
        assert_eq!(read_batches(&mut reader, [create_batch(&syncs)], start_time), syncs);
        let mut monitor = DelayMonitor::new(start_time);
        let probe = monitor.take_probe(start_time).unwrap();
        monitor.handle_response(probe.probe_id, get_time(1900));

        let txns = create_events(Event::Txn(FeedTxn { commit_ts: 2, ..Default::default() }));
        let batch = EventBatch { deadline: monitor.get_event_deadline(), ..create_batch(&txns) };
        let events = read_batches(&mut reader, [batch], get_time(4800));
        let stalls = create_events(Event::Stalled(WatchStalled {}));
        assert!(events.starts_with(&stalls), "a change is 4.8 s late without a mark");
    }

    /// One prompt change always waits in the queue.
    #[test]
    fn busy_reader_gets_synced_after_a_stall_of_its_store() {
        let (start_time, mut context) = (Instant::now(), Context::from_waker(Waker::noop()));
        let mut reader = EventReader::new(mpsc::channel(1).1, SharedDeadline::default());
        let create_syncs = |ts| create_events(Event::Synced(WatchSynced { ts }));
        let events = [create_syncs(1), create_events(Event::Stalled(WatchStalled {}))].concat();
        assert_eq!(read_batches(&mut reader, [create_batch(&events)], start_time), events);

        let sender;
        (sender, reader.receiver) = mpsc::channel(2);
        assert!(sender.try_send(Ok(create_batch(&create_syncs(2)))).is_ok());
        let mut synced_count = 0;
        for step in 0..600 {
            let now = start_time + Duration::from_millis(50 * step);
            let txn = FeedTxn { commit_ts: 3 + step, ..Default::default() };
            let batch = create_batch(&[create_event(&"a".into(), Event::Txn(txn))]);
            let deadline = Some(now + Duration::from_secs(3));
            if let Ok(permit) = sender.try_reserve() {
                permit.send(Ok(EventBatch { deadline, ..batch }));
            }
            let Poll::Ready(Some(Ok(event))) = reader.poll_event(&mut context, now) else {
                panic!("no event at step {step}");
            };
            synced_count += usize::from(matches!(event.event, Some(Event::Synced(_))));
        }
        assert!(
            synced_count == 2,
            "{synced_count} of 2 views are synced after 30 s of prompt changes"
        );
    }

    /// The task reports the removal again in the batch that follows such a `Synced`.
    #[test]
    fn in_flight_synced_of_a_removed_prefix_gets_no_later_mark() {
        let mut reader = EventReader::new(mpsc::channel(1).1, SharedDeadline::default());
        let syncs = create_events(Event::Synced(WatchSynced { ts: 1 }));
        let stalls = create_events(Event::Stalled(WatchStalled {}));
        let batches = [
            EventBatch { removed_prefixes: vec!["b".into()], ..create_batch(&syncs) },
            EventBatch { removed_prefixes: vec!["b".into()], is_late: true, ..create_batch(&[]) },
        ];
        // The view of "a" gets `Synced` again, since the queue is then empty.
        let expected = [&syncs[..], &stalls[..1], &syncs[..1]].concat();
        assert_eq!(read_batches(&mut reader, batches, Instant::now()), expected);
    }

    #[test]
    fn change_waits_behind_at_most_one_synced_event() {
        let (now, mut context) = (Instant::now(), Context::from_waker(Waker::noop()));
        let (sender, receiver) = mpsc::channel(1);
        let mut reader = EventReader::new(receiver, SharedDeadline::default());
        let create_view = |prefix| (Key::from(prefix), View { timestamp: 1, is_partial: false });
        reader.marked_views.extend(["a", "b", "c"].map(create_view));
        assert!(reader.poll_event(&mut context, now).is_ready());
        let change = create_event(&"c".into(), Event::Txn(FeedTxn::default()));
        let batch = EventBatch { events: vec![change.clone()], ..EventBatch::default() };
        assert!(sender.try_send(Ok(batch)).is_ok());
        assert!(
            matches!(reader.poll_event(&mut context, now), Poll::Ready(Some(Ok(it))) if it == change)
        );
    }
}
