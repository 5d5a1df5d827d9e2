//! FIFO queues that one consumer drains in bounded batches.

use std::collections::VecDeque;
use std::time::Duration;

use torpor_proto::MonotonicTime;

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

    pub(crate) fn reaches(self, limit: Self) -> bool {
        self.item_count >= limit.item_count || self.bytes >= limit.bytes
    }

    pub(crate) fn add_item(&mut self, item: &impl QueueItem, bytes: usize) {
        self.item_count += item.count_items();
        self.bytes += bytes;
    }
}

pub trait QueueItem {
    /// Items keep their order only within one queue.
    fn get_queue_index(&self) -> usize {
        0
    }

    /// Returns the number of items that this one counts as, toward the limits.
    fn count_items(&self) -> usize {
        1
    }
}

struct Queue<T> {
    /// Each with its size and its arrival time.
    items: VecDeque<(T, usize, MonotonicTime)>,
    backlog: Backlog,
}

/// It accepts every item. A sender whose items may be refused checks [`Self::get_backlogs`] first.
pub struct QueueSet<T, const QUEUE_COUNT: usize>([Queue<T>; QUEUE_COUNT]);

impl<T, const QUEUE_COUNT: usize> Default for QueueSet<T, QUEUE_COUNT> {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Queue { items: VecDeque::new(), backlog: Backlog::default() }))
    }
}

impl<T: QueueItem, const QUEUE_COUNT: usize> QueueSet<T, QUEUE_COUNT> {
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|queue| queue.items.is_empty())
    }

    pub fn get_backlogs(&self) -> [Backlog; QUEUE_COUNT] {
        self.0.each_ref().map(|queue| queue.backlog)
    }

    /// Returns how long the first item of a queue has waited.
    pub(crate) fn get_delay(&self, now: MonotonicTime, queue_index: usize) -> Duration {
        self.0[queue_index].items.front().map_or(Duration::ZERO, |item| now - item.2)
    }

    pub fn push_item(&mut self, now: MonotonicTime, item: T, bytes: usize) {
        let queue = &mut self.0[item.get_queue_index()];
        queue.backlog.add_item(&item, bytes);
        queue.items.push_back((item, bytes, now));
    }

    /// Appends to `batch` the items of each queue in turn, until they reach that queue's limit.
    pub fn take_items(&mut self, batch: &mut Vec<T>, limits: [Backlog; QUEUE_COUNT]) {
        for (queue, limit) in self.0.iter_mut().zip(limits) {
            let mut taken = Backlog::default();
            while let Some((item, bytes, _)) = queue.items.pop_front_if(|_| !taken.reaches(limit)) {
                taken.add_item(&item, bytes);
                batch.push(item);
            }
            queue.backlog.item_count -= taken.item_count;
            queue.backlog.bytes -= taken.bytes;
            if queue.items.is_empty() {
                // The next items start at the buffer's beginning, which is still in the CPU's cache.
                queue.items.clear();
                queue.items.shrink_to(RETAINED_ITEM_COUNT);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl QueueItem for usize {
        fn get_queue_index(&self) -> usize {
            self % 2
        }
    }

    #[test]
    fn long_queue_does_not_delay_the_other() {
        let (mut queues, mut batch) = (QueueSet::<usize, 2>::default(), Vec::new());
        for item in [0, 2, 4, 6, 1] {
            queues.push_item(MonotonicTime(0), item, 10);
        }
        queues.take_items(&mut batch, [Backlog { bytes: 15, ..Backlog::MAX }, Backlog::MAX]);
        assert_eq!(batch, [0, 2, 1]);
        assert_eq!(
            queues.get_backlogs(),
            [Backlog { item_count: 2, bytes: 20 }, Backlog::default()]
        );
    }
}
