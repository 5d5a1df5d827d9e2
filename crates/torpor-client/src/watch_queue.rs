//! The queue between a watch's task and its reader. It marks the views while their changes wait in it.
//!
//! The task sees the answer to a probe when that enters this queue, so only the reader can notice this delay.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::Instant;
use torpor_api::v1::watch_event::Event;
use torpor_api::v1::{WatchEvent, WatchStalled, WatchSynced};

use crate::watch_delay::create_event;
use crate::{Error, Key};

#[derive(Default)]
pub struct EventBatch {
    /// Their removal precedes `events`.
    pub removed_prefixes: Vec<Key>,
    pub events: Vec<WatchEvent>,
    /// The changes among `events` are late from then on.
    pub deadline: Option<Instant>,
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
    /// They precede `events`.
    added_events: VecDeque<WatchEvent>,
    /// Both have views that are current according to the delivered events of the task.
    current_views: BTreeMap<Key, View>,
    marked_views: BTreeMap<Key, View>,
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
            added_events,
            current_views,
            marked_views,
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
                self.record_event(&event);
                return Poll::Ready(Some(Ok(event)));
            }
            match self.receiver.poll_recv(context) {
                Poll::Ready(Some(Ok(batch))) => {
                    batch.removed_prefixes.iter().for_each(|prefix| self.remove_view(prefix));
                    (self.events, self.deadline) = (batch.events.into(), batch.deadline);
                }
                Poll::Ready(Some(Err(error))) => return Poll::Ready(Some(Err(error))),
                Poll::Ready(None) => return Poll::Ready(None),
                Poll::Pending => {
                    // The runtime can also make a queue with events pending.
                    if !self.marked_views.is_empty()
                        && self.receiver.is_empty()
                        && !self.next_deadline.has_passed(now, context.waker())
                    {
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
        if matches!(next_event, Some(Event::Txn(_) | Event::Row(_)))
            && self.deadline.is_some_and(|deadline| now >= deadline)
        {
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

    fn record_event(&mut self, WatchEvent { prefix, event }: &WatchEvent) {
        match event {
            Some(Event::Synced(synced)) => {
                self.marked_views.remove(prefix);
                let view = View { timestamp: synced.ts, is_partial: false };
                self.current_views.insert(prefix.clone(), view);
            }
            Some(Event::Txn(txn)) => {
                let view = self.current_views.get_mut(prefix);
                if let Some(view) = view.or_else(|| self.marked_views.get_mut(prefix)) {
                    *view = View { timestamp: txn.commit_ts, is_partial: txn.continued };
                }
            }
            Some(Event::Row(_)) | None => {}
            Some(Event::Started(_) | Event::Stalled(_) | Event::Failed(_)) => {
                self.remove_view(prefix)
            }
        }
    }

    fn remove_view(&mut self, prefix: &Key) {
        self.current_views.remove(prefix);
        self.marked_views.remove(prefix);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use torpor_api::v1::FeedTxn;

    use super::*;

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
            let batch = EventBatch { removed_prefixes, events, deadline: Some(get_time(3)) };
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
