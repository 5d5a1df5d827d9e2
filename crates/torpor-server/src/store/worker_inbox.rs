//! The queues of one worker. Any thread fills them, and its event loop drains them in bounded batches.

use std::sync::Arc;

use parking_lot::Mutex;
use torpor_node::{QueueLimits, WorkerBacklogs, WorkerQueue};

use super::worker::WorkerItem;
use crate::clock;
use crate::event_loop::EventLoop;

/// The capacity that a batch keeps after a burst.
const RETAINED_ITEM_COUNT: usize = 4096;

pub struct WorkerInbox {
    queues: Mutex<WorkerQueue<WorkerItem>>,
    event_loop: Arc<EventLoop>,
}

/// What a batch has left in the queues.
pub struct Remainder {
    pub has_items: bool,
    pub bytes: usize,
    /// The value of [`torpor_store::WorkerInput::SetBacklog`].
    pub has_backlog: bool,
}

impl WorkerInbox {
    pub fn new(event_loop: Arc<EventLoop>) -> Self {
        Self { queues: Mutex::default(), event_loop }
    }

    pub fn get_backlogs(&self) -> WorkerBacklogs {
        self.queues.lock().get_backlogs()
    }

    /// Appends `items`, each with its size in bytes, with at most one thread wake-up.
    pub fn push_items(&self, items: impl IntoIterator<Item = (WorkerItem, usize)>) {
        self.append_items(items);
        self.wake_consumer();
    }

    /// The first half of [`Self::push_items`], for a caller that holds a contended lock.
    pub fn append_items(&self, items: impl IntoIterator<Item = (WorkerItem, usize)>) {
        let (now, mut queues) = (clock::get_time(), self.queues.lock());
        items.into_iter().for_each(|(item, bytes)| queues.push_item(now, item, bytes));
    }

    /// Precedes the item that starts a round, which must not delay the other workers of a shared loop.
    pub fn detach_consumer(&self) {
        self.event_loop.detach_handler();
    }

    pub fn wake_consumer(&self) {
        self.event_loop.request_iteration();
    }

    /// Appends the next batch to `batch`. `log_bytes` is the size of the log's queue.
    pub fn take_batch(
        &self,
        limits: &QueueLimits,
        log_bytes: usize,
        batch: &mut Vec<WorkerItem>,
    ) -> Remainder {
        batch.shrink_to(RETAINED_ITEM_COUNT);
        let (now, mut queues) = (clock::get_time(), self.queues.lock());
        queues.take_batch(limits, batch);
        Remainder {
            has_items: !queues.is_empty(),
            bytes: queues.get_backlogs().iter().map(|backlog| backlog.bytes).sum(),
            has_backlog: queues.has_backlog(now, limits, log_bytes),
        }
    }
}
