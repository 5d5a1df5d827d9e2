//! Encodes a worker's messages into one batch for each store, and decodes the batches that it receives.

use torpor_proto::NodeId;
use torpor_proto::batch::{MessageBatch, WorkerInterval};
use torpor_proto::cpu_cache::BATCH_LENGTH;
use torpor_proto::message::{Lane, RegionMessage};

use super::PrefetchDepth;
use crate::StoreConfig;
use crate::io::WorkerAction;

/// A batch of this size takes no further message.
const MAX_BATCH_BYTES: usize = 64 << 10;
const MIN_BUFFER_BYTES: usize = 256;

struct OpenBatch {
    to: NodeId,
    message_count: u16,
    messages: Vec<u8>,
}

/// The messages to one store keep their order among the actions that the methods append.
pub(crate) struct LinkBatches {
    interval: WorkerInterval,
    max_message_count: u16,
    /// A worker sends to a few stores at a time, so this list is searched.
    open_batches: Vec<OpenBatch>,
    /// The capacity of a new buffer, whose growth would copy it. It follows the recent batches.
    expected_bytes: usize,
}

impl LinkBatches {
    pub fn new(config: &StoreConfig, worker_index: usize) -> Self {
        Self {
            interval: config.get_worker_interval(worker_index),
            max_message_count: config.tuning.max_batch_messages,
            open_batches: Vec::new(),
            expected_bytes: 0,
        }
    }

    #[inline]
    pub fn add_message(
        &mut self,
        to: NodeId,
        message: RegionMessage,
        actions: &mut Vec<WorkerAction>,
    ) {
        let index = self.open_batches.iter().position(|batch| batch.to == to);
        if message.get_lane() != Lane::Interactive
            || message.body.is_snapshot_data()
            || message.list_large_entries().next().is_some()
            || !self.interval.contains(message.region)
        {
            index.into_iter().for_each(|index| self.close_batch(index, actions));
            return actions.push(WorkerAction::Send { to, message });
        }
        let index = index.unwrap_or_else(|| {
            let messages = Vec::with_capacity(self.expected_bytes.max(MIN_BUFFER_BYTES));
            self.open_batches.push(OpenBatch { to, message_count: 0, messages });
            self.open_batches.len() - 1
        });
        let batch = &mut self.open_batches[index];
        MessageBatch::encode_message(&message, &mut batch.messages);
        batch.message_count += 1;
        if batch.message_count >= self.max_message_count || batch.messages.len() >= MAX_BATCH_BYTES
        {
            self.close_batch(index, actions);
        }
    }

    pub fn close_batches(&mut self, actions: &mut Vec<WorkerAction>) {
        while !self.open_batches.is_empty() {
            self.close_batch(0, actions);
        }
    }

    fn close_batch(&mut self, index: usize, actions: &mut Vec<WorkerAction>) {
        let OpenBatch { to, message_count, messages } = self.open_batches.remove(index);
        self.expected_bytes =
            (2 * messages.len()).max(self.expected_bytes * 7 / 8).min(2 * MAX_BATCH_BYTES);
        let batch =
            MessageBatch { interval: self.interval, message_count, messages: messages.into() };
        actions.push(WorkerAction::SendBatch { to, batch });
    }
}

/// Decodes a batch a few messages at a time, so that their replicas can be prefetched together.
pub(super) struct BatchDecoder<I> {
    interval: WorkerInterval,
    messages: I,
    is_malformed: bool,
}

impl<E, I: Iterator<Item = Result<RegionMessage, E>>> BatchDecoder<I> {
    /// `interval` is the receiver's. A sender with another worker count includes other workers' regions.
    pub fn new(interval: WorkerInterval, messages: I) -> Self {
        Self { interval, messages, is_malformed: false }
    }

    /// Fills the empty `group`, and returns whether it has a message.
    pub fn decode_group(&mut self, group: &mut Vec<RegionMessage>) -> bool {
        while group.len() < BATCH_LENGTH {
            match self.messages.next() {
                Some(Ok(message)) if self.interval.contains(message.region) => group.push(message),
                Some(Ok(_)) => {}
                Some(Err(_)) => self.is_malformed = true,
                None => break,
            }
        }
        !group.is_empty()
    }

    pub fn is_malformed(&self) -> bool {
        self.is_malformed
    }
}

impl PrefetchDepth {
    pub fn from_message(message: &RegionMessage) -> Self {
        if message.body.is_for_read() { Self::State } else { Self::Queues }
    }
}

#[cfg(test)]
mod tests {
    use torpor_proto::message::RegionBody;
    use torpor_proto::raft::{Entry, RaftBody, RaftMessage};
    use torpor_proto::{RegionId, ReplicaId};

    use super::*;

    fn create_append(region: u64, entry_bytes: usize) -> RegionMessage {
        let (term, previous, commit) = Default::default();
        let entries = [Entry { term, data: vec![0; entry_bytes].into() }].into_iter().collect();
        let body = RaftBody::Append { previous, commit, entries };
        let body = RegionBody::Raft(RaftMessage { term, body });
        RegionMessage::new(RegionId(region), ReplicaId(1), ReplicaId(2), body)
    }

    /// Returns the regions of each action.
    fn send_messages(messages: impl IntoIterator<Item = RegionMessage>) -> Vec<Vec<u64>> {
        let (mut batches, mut actions) =
            (LinkBatches::new(&StoreConfig::create_for_test(), 0), Vec::new());
        messages.into_iter().for_each(|it| batches.add_message(NodeId(5), it, &mut actions));
        batches.close_batches(&mut actions);
        let list_regions = |action| match action {
            WorkerAction::Send { message, .. } => vec![message.region.0],
            WorkerAction::SendBatch { batch, .. } => {
                batch.decode_messages().map(|message| message.unwrap().region.0).collect()
            }
            action => panic!("{action:?} sends nothing"),
        };
        actions.into_iter().map(list_regions).collect()
    }

    #[test]
    fn large_entry_travels_alone_and_in_order() {
        let sizes = [(1, 10), (2, 10), (3, 1 << 20), (4, 10)];
        let actual = send_messages(sizes.map(|(region, bytes)| create_append(region, bytes)));
        assert_eq!(actual, [vec![1, 2], vec![3], vec![4]]);
    }

    #[test]
    fn batch_closes_at_its_message_count_or_its_size() {
        let count_messages = |message_count, entry_bytes| {
            let batches =
                send_messages((0..message_count).map(|it| create_append(it, entry_bytes)));
            Vec::from_iter(batches.iter().map(Vec::len))
        };
        assert_eq!(count_messages(300, 1), [256, 44]);
        assert_eq!(count_messages(3, MAX_BATCH_BYTES / 2), [2, 1]);
    }

    #[test]
    fn decoder_skips_the_regions_of_other_workers() {
        let interval = WorkerInterval { index: 1, count: 3 };
        let messages = (0..300).map(|region| Ok(create_append(region, 1))).chain([Err(())]);
        let (mut decoder, mut group) = (BatchDecoder::new(interval, messages), Vec::new());
        let mut actual = Vec::new();
        while decoder.decode_group(&mut group) {
            actual.extend(group.drain(..).map(|message| message.region));
        }
        assert!((0..300).map(RegionId).filter(|region| interval.contains(*region)).eq(actual));
        assert!(decoder.is_malformed());
    }
}
