//! Queues that many threads fill, and that one thread drains in bounded batches.

use std::time::Instant;

use parking_lot::{Condvar, Mutex};
pub use torpor_node::{Backlog, QueueItem};
use torpor_node::{QueueLimits, QueueSet, WORKER_QUEUE_COUNT};

use crate::clock;

/// The capacity that a batch keeps after a burst.
const RETAINED_ITEM_COUNT: usize = 4096;

/// A [`QueueSet`] whose consumer can block.
pub struct Inbox<T, const QUEUE_COUNT: usize = 1> {
    queues: Mutex<QueueSet<T, QUEUE_COUNT>>,
    filled: Condvar,
}

impl<T: QueueItem, const QUEUE_COUNT: usize> Inbox<T, QUEUE_COUNT> {
    pub fn new() -> Self {
        Self { queues: Mutex::default(), filled: Condvar::new() }
    }

    pub fn get_backlogs(&self) -> [Backlog; QUEUE_COUNT] {
        self.queues.lock().get_backlogs()
    }

    /// Appends `items`, each with its size in bytes, with at most one thread wake-up.
    pub fn push_items(&self, items: impl IntoIterator<Item = (T, usize)>) {
        self.append_items(items);
        self.wake_consumer();
    }

    /// The first half of [`Self::push_items`], for a caller that holds a contended lock.
    pub fn append_items(&self, items: impl IntoIterator<Item = (T, usize)>) {
        let (now, mut queues) = (clock::get_time(), self.queues.lock());
        items.into_iter().for_each(|(item, bytes)| queues.push_item(now, item, bytes));
    }

    /// Makes a system call only if the consumer is blocked.
    pub fn wake_consumer(&self) {
        self.filled.notify_one();
    }

    pub fn wait_for_item(&self, deadline: Option<Instant>) {
        let mut queues = self.queues.lock();
        let is_empty = |queues: &mut QueueSet<T, QUEUE_COUNT>| queues.is_empty();
        match deadline {
            Some(deadline) => drop(self.filled.wait_while_until(&mut queues, is_empty, deadline)),
            None => self.filled.wait_while(&mut queues, is_empty),
        }
    }

    pub fn take_items(&self, batch: &mut Vec<T>, limits: [Backlog; QUEUE_COUNT]) {
        batch.shrink_to(RETAINED_ITEM_COUNT);
        self.queues.lock().take_items(batch, limits);
    }
}

impl<T: QueueItem> Inbox<T, WORKER_QUEUE_COUNT> {
    /// Appends a worker's next batch to `batch`, and returns whether a backlog remains.
    pub fn take_batch(&self, limits: &QueueLimits, log_bytes: usize, batch: &mut Vec<T>) -> bool {
        batch.shrink_to(RETAINED_ITEM_COUNT);
        let (now, mut queues) = (clock::get_time(), self.queues.lock());
        queues.take_batch(limits, batch);
        queues.has_backlog(now, limits, log_bytes)
    }
}
