//! A queue that many threads fill in batches, and that one thread drains whole.

use std::mem;
use std::time::Instant;

use parking_lot::{Condvar, Mutex};

/// The capacity that is kept after a burst.
const RETAINED_ITEM_COUNT: usize = 4096;

/// The size of a queue's content.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Backlog {
    pub item_count: usize,
    pub bytes: usize,
}

impl Backlog {
    pub fn reaches(self, limit: Self) -> bool {
        self.item_count >= limit.item_count || self.bytes >= limit.bytes
    }
}

/// It accepts every item. A sender whose items may be refused checks [`Self::get_backlog`] first.
pub struct Inbox<T> {
    /// The items and their total size in bytes.
    content: Mutex<(Vec<T>, usize)>,
    filled: Condvar,
}

impl<T> Inbox<T> {
    pub fn new() -> Self {
        Self { content: Mutex::new((Vec::new(), 0)), filled: Condvar::new() }
    }

    pub fn get_backlog(&self) -> Backlog {
        let content = self.content.lock();
        Backlog { item_count: content.0.len(), bytes: content.1 }
    }

    /// Appends `items`, whose total size is `bytes`, with at most one thread wake-up.
    pub fn push_items(&self, items: impl IntoIterator<Item = T>, bytes: usize) {
        self.append_items(items, bytes);
        self.wake_consumer();
    }

    /// The first half of [`Self::push_items`], for a caller that holds a contended lock.
    pub fn append_items(&self, items: impl IntoIterator<Item = T>, bytes: usize) {
        let mut content = self.content.lock();
        content.0.extend(items);
        content.1 += bytes;
    }

    /// Makes a system call only if the consumer is blocked.
    pub fn wake_consumer(&self) {
        self.filled.notify_one();
    }

    /// Waits for an item or for `deadline`, then moves every item into the empty `batch`.
    pub fn take_items(&self, batch: &mut Vec<T>, deadline: Option<Instant>) {
        self.wait_for_item(deadline);
        self.take_present_items(batch);
    }

    pub fn wait_for_item(&self, deadline: Option<Instant>) {
        let mut content = self.content.lock();
        let is_empty = |content: &mut (Vec<T>, usize)| content.0.is_empty();
        match deadline {
            Some(deadline) => drop(self.filled.wait_while_until(&mut content, is_empty, deadline)),
            None => self.filled.wait_while(&mut content, is_empty),
        }
    }

    pub fn take_present_items(&self, batch: &mut Vec<T>) {
        assert!(batch.is_empty(), "the previous batch still has {} items", batch.len());
        batch.shrink_to(RETAINED_ITEM_COUNT);
        let mut content = self.content.lock();
        mem::swap(&mut content.0, batch);
        content.1 = 0;
    }
}
