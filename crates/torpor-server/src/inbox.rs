//! Queues that many threads fill, and that one thread drains in bounded batches.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use torpor_proto::MonotonicTime;

use crate::clock;

/// The capacity that is kept after a burst.
const RETAINED_ITEM_COUNT: usize = 4096;

/// The size of a queue's content.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Backlog {
    pub item_count: usize,
    pub bytes: usize,
}

impl Backlog {
    pub const MAX: Self = Self { item_count: usize::MAX, bytes: usize::MAX };

    pub fn reaches(self, limit: Self) -> bool {
        self.item_count >= limit.item_count || self.bytes >= limit.bytes
    }

    pub fn add_item(&mut self, bytes: usize) {
        self.item_count += 1;
        self.bytes += bytes;
    }
}

pub trait InboxItem {
    /// Items keep their order only within one queue.
    fn get_queue_index(&self) -> usize {
        0
    }
}

struct Queue<T> {
    /// Each with its size and its arrival time.
    items: VecDeque<(T, usize, MonotonicTime)>,
    bytes: usize,
}

/// It accepts every item. A sender whose items may be refused checks [`Self::get_backlogs`] first.
pub struct Inbox<T, const QUEUE_COUNT: usize = 1> {
    queues: Mutex<[Queue<T>; QUEUE_COUNT]>,
    filled: Condvar,
}

impl<T: InboxItem, const QUEUE_COUNT: usize> Inbox<T, QUEUE_COUNT> {
    pub fn new() -> Self {
        let queues = [const { Queue { items: VecDeque::new(), bytes: 0 } }; QUEUE_COUNT];
        Self { queues: Mutex::new(queues), filled: Condvar::new() }
    }

    pub fn get_backlogs(&self) -> [Backlog; QUEUE_COUNT] {
        self.queues
            .lock()
            .each_ref()
            .map(|it| Backlog { item_count: it.items.len(), bytes: it.bytes })
    }

    /// Returns how long the first item of a queue has waited.
    pub fn get_queue_delay(&self, queue_index: usize) -> Duration {
        let arrival_time = self.queues.lock()[queue_index].items.front().map(|item| item.2);
        arrival_time.map_or(Duration::ZERO, |time| clock::get_time() - time)
    }

    /// Appends `items`, each with its size in bytes, with at most one thread wake-up.
    pub fn push_items(&self, items: impl IntoIterator<Item = (T, usize)>) {
        self.append_items(items);
        self.wake_consumer();
    }

    /// The first half of [`Self::push_items`], for a caller that holds a contended lock.
    pub fn append_items(&self, items: impl IntoIterator<Item = (T, usize)>) {
        let (now, mut queues) = (clock::get_time(), self.queues.lock());
        for (item, bytes) in items {
            let queue = &mut queues[item.get_queue_index()];
            queue.items.push_back((item, bytes, now));
            queue.bytes += bytes;
        }
    }

    /// Makes a system call only if the consumer is blocked.
    pub fn wake_consumer(&self) {
        self.filled.notify_one();
    }

    pub fn wait_for_item(&self, deadline: Option<Instant>) {
        let mut queues = self.queues.lock();
        let is_empty =
            |queues: &mut [Queue<T>; QUEUE_COUNT]| queues.iter().all(|it| it.items.is_empty());
        match deadline {
            Some(deadline) => drop(self.filled.wait_while_until(&mut queues, is_empty, deadline)),
            None => self.filled.wait_while(&mut queues, is_empty),
        }
    }

    /// Appends to `batch` the items of each queue in turn, until they reach that queue's limit.
    pub fn take_items(&self, batch: &mut Vec<T>, limits: [Backlog; QUEUE_COUNT]) {
        batch.shrink_to(RETAINED_ITEM_COUNT);
        for (queue, limit) in self.queues.lock().iter_mut().zip(limits) {
            let mut taken = Backlog::default();
            while let Some((item, bytes, _)) = queue.items.pop_front_if(|_| !taken.reaches(limit)) {
                taken.add_item(bytes);
                batch.push(item);
            }
            queue.bytes -= taken.bytes;
            if queue.items.is_empty() {
                queue.items.shrink_to(RETAINED_ITEM_COUNT);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl InboxItem for usize {
        fn get_queue_index(&self) -> usize {
            self % 2
        }
    }

    #[test]
    fn long_queue_does_not_delay_the_other() {
        let (inbox, mut batch) = (Inbox::<usize, 2>::new(), Vec::new());
        inbox.push_items([0, 2, 4, 6, 1].map(|item| (item, 10)));
        inbox.take_items(&mut batch, [Backlog { bytes: 15, ..Backlog::MAX }, Backlog::MAX]);
        assert_eq!(batch, [0, 2, 1]);
        assert_eq!(
            inbox.get_backlogs(),
            [Backlog { item_count: 2, bytes: 20 }, Backlog::default()]
        );
    }
}
