//! A queue that many threads fill, and that one thread drains.

use parking_lot::{Condvar, Mutex};
use torpor_node::{Backlog, QueueItem, QueueSet};

use crate::clock;

/// A [`QueueSet`] whose consumer can block.
pub struct Inbox<T> {
    queue: Mutex<QueueSet<T, 1>>,
    filled: Condvar,
}

impl<T: QueueItem> Inbox<T> {
    pub fn new() -> Self {
        Self { queue: Mutex::default(), filled: Condvar::new() }
    }

    pub fn count_bytes(&self) -> usize {
        self.queue.lock().get_backlogs()[0].bytes
    }

    /// Appends `items`, each with its size in bytes. Makes a system call only if the consumer is blocked.
    pub fn push_items(&self, items: impl IntoIterator<Item = (T, usize)>) {
        let (now, mut queue) = (clock::get_time(), self.queue.lock());
        items.into_iter().for_each(|(item, bytes)| queue.push_item(now, item, bytes));
        drop(queue);
        self.filled.notify_one();
    }

    pub fn wait_for_item(&self) {
        self.filled.wait_while(&mut self.queue.lock(), |queue| queue.is_empty());
    }

    pub fn take_items(&self, batch: &mut Vec<T>) {
        self.queue.lock().take_items(batch, [Backlog::MAX]);
    }
}
