//! Orders the engine reads of replays that wait for a thread.
//!
//! A frame stays in memory until every worker has read its part, and each worker queues its reads for all
//! feeds at once. So the other parts of a frame follow its first one.

use std::collections::VecDeque;

use torpor_proto::feed::SubscriptionId;

pub struct CatchUpQueue<T>(VecDeque<(SubscriptionId, T)>);

impl<T> Default for CatchUpQueue<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> CatchUpQueue<T> {
    pub fn push_read(&mut self, subscription: SubscriptionId, read: T) {
        let sibling_index = self.0.iter().rposition(|(other, _)| *other == subscription);
        self.0.insert(sibling_index.map_or(self.0.len(), |index| index + 1), (subscription, read));
    }

    pub fn pop_read(&mut self) -> Option<T> {
        self.0.pop_front().map(|(_, read)| read)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_of_one_frame_are_adjacent() {
        let mut queue = CatchUpQueue::default();
        for (id, read) in [(7, "a1"), (2, "b1"), (3, "c1"), (2, "b2"), (7, "a2")] {
            queue.push_read(SubscriptionId(id), read);
        }
        let reads = Vec::from_iter(std::iter::from_fn(|| queue.pop_read()));
        assert_eq!(reads, ["a1", "a2", "b1", "b2", "c1"]);
    }
}
