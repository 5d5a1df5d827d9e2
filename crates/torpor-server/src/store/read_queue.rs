//! Orders the reads that wait for a thread, one of each client in turn.
//!
//! Admission only estimates the cost of a read, so one client can have many seconds of them waiting.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use torpor_proto::request::ClientId;

/// The reads that answer no request share the key `None`.
type QueueKey = Option<ClientId>;

pub struct ReadQueue<T> {
    /// No queue is empty.
    queues: FxHashMap<QueueKey, VecDeque<T>>,
    /// Each key of `queues`, once.
    turns: VecDeque<QueueKey>,
}

impl<T> Default for ReadQueue<T> {
    fn default() -> Self {
        Self { queues: FxHashMap::default(), turns: VecDeque::new() }
    }
}

impl<T> ReadQueue<T> {
    pub fn push_read(&mut self, client: QueueKey, read: T) {
        let queue = self.queues.entry(client).or_default();
        if queue.is_empty() {
            self.turns.push_back(client);
        }
        queue.push_back(read);
    }

    pub fn pop_read(&mut self) -> Option<T> {
        let client = self.turns.pop_front()?;
        let queue = self.queues.get_mut(&client).expect("a client with a turn has a queue");
        let read = queue.pop_front();
        match queue.is_empty() {
            true => drop(self.queues.remove(&client)),
            false => self.turns.push_back(client),
        }
        read
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_waits_for_one_read_of_each_other_client() {
        let mut queue = ReadQueue::default();
        for (client, read) in [(1, "a1"), (1, "a2"), (1, "a3"), (2, "b1"), (2, "b2"), (3, "c1")] {
            queue.push_read(Some(ClientId(client)), read);
        }
        let reads = Vec::from_iter(std::iter::from_fn(|| queue.pop_read()));
        assert_eq!(reads, ["a1", "b1", "c1", "a2", "b2", "a3"]);
        assert!(queue.queues.is_empty());
    }
}
