//! The queues of one worker: which input joins which, how much each holds, and what a batch takes.

use std::time::Duration;

use strum::EnumCount;
use torpor_proto::MonotonicTime;
use torpor_proto::limits::MAX_TXN_BYTES;
use torpor_proto::request::RegionOperation;
use torpor_store::WorkerInput;

use crate::{Backlog, QueueItem, QueueSet};

pub const WORKER_QUEUE_COUNT: usize = QueueKind::COUNT;
/// A batch that leaves a message of this age signals a backlog. Small rows cost far more than their bytes.
const CONGESTION_DELAY: Duration = Duration::from_millis(50);

/// The queue index of each `T` is a [`QueueKind`].
pub type WorkerQueue<T> = QueueSet<T, WORKER_QUEUE_COUNT>;
pub type WorkerBacklogs = [Backlog; WORKER_QUEUE_COUNT];

/// In the order of a batch. Messages precede the round whose claims name their entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount)]
pub enum QueueKind {
    Message,
    Control,
    Request,
    /// The windows are fair only to requests that reach them, so those that could fill a queue have their own.
    BulkRequest,
}

impl QueueKind {
    /// `is_bulk` comes from [`QueueLimits::is_bulk_request`].
    #[inline]
    pub fn from_request(operation: &RegionOperation, is_bulk: bool) -> Self {
        if operation.has_commit_ts() {
            Self::Control
        } else if operation.is_internal() {
            Self::Message
        } else if is_bulk {
            Self::BulkRequest
        } else {
            Self::Request
        }
    }

    #[inline]
    pub fn from_input(input: &WorkerInput) -> Self {
        match input {
            WorkerInput::Message { .. } | WorkerInput::Batch { .. } => Self::Message,
            WorkerInput::Request { request, .. } => Self::from_request(&request.operation, false),
            _ => Self::Control,
        }
    }
}

#[derive(Clone, Copy)]
pub struct QueueLimits {
    /// So a round or a feed poll waits for one batch of a few milliseconds, whatever the backlog.
    batch_sizes: WorkerBacklogs,
    /// The worker decides what it admits. These bound only the memory of one that is stuck or flooded.
    capacities: WorkerBacklogs,
    /// With this much in the message queue and the log's queue, the store asks for fewer bulk writes.
    congestion_bytes: usize,
    min_bulk_request_bytes: usize,
    /// Every request of a connection with this many unanswered ones counts as bulk.
    min_bulk_unanswered_count: usize,
}

impl QueueLimits {
    /// The least memory budget that a store gives a queue.
    pub const MIN_QUEUE_BYTES: usize = 2 * MAX_TXN_BYTES;

    /// `queue_bytes` is the memory budget of each queue.
    pub fn new(queue_bytes: usize) -> Self {
        let request_batch = Backlog { item_count: 512, ..Backlog::MAX };
        let message_batch = Backlog { item_count: 1536, bytes: 2 << 20 };
        Self {
            batch_sizes: [message_batch, Backlog::MAX, request_batch, request_batch],
            capacities: [131_072, 16_384, 16_384, 16_384]
                .map(|item_count| Backlog { item_count, bytes: queue_bytes }),
            congestion_bytes: 12 << 20,
            min_bulk_request_bytes: 100_000,
            min_bulk_unanswered_count: 512,
        }
    }

    /// Returns the limits that stand for the same times on a core that is `slowdown` times slower.
    pub fn scale_down(self, slowdown: usize) -> Self {
        let scale_backlog = |it: Backlog| Backlog {
            item_count: it.item_count / slowdown,
            bytes: it.bytes / slowdown,
        };
        Self {
            batch_sizes: self.batch_sizes.map(scale_backlog),
            capacities: self.capacities.map(scale_backlog),
            congestion_bytes: self.congestion_bytes / slowdown,
            min_bulk_request_bytes: self.min_bulk_request_bytes / slowdown,
            min_bulk_unanswered_count: self.min_bulk_unanswered_count / slowdown,
        }
    }

    /// `count_unanswered` gives the unanswered requests of the client's connection, if there is one.
    pub fn is_bulk_request(&self, bytes: usize, count_unanswered: impl FnOnce() -> usize) -> bool {
        bytes >= self.min_bulk_request_bytes || count_unanswered() >= self.min_bulk_unanswered_count
    }

    /// Adds `item` to `backlogs`, unless its queue is full. The driver then refuses a request, and
    /// drops a message. Inputs from the store's own parts need no reservation, and are never lost.
    pub fn reserve_space(
        &self,
        backlogs: &mut WorkerBacklogs,
        item: &impl QueueItem,
        bytes: usize,
    ) -> bool {
        let queue_index = item.get_queue_index();
        let has_space = !backlogs[queue_index].reaches(self.capacities[queue_index]);
        if has_space {
            backlogs[queue_index].add_item(item, bytes);
        }
        has_space
    }
}

/// Returns the size that a request of the store's own gateway counts as. It is never encoded.
pub fn estimate_request_bytes(operation: &RegionOperation) -> usize {
    match operation {
        RegionOperation::Commit(txn) => txn.count_bytes(),
        RegionOperation::Lock(lock) => lock.part.count_bytes(),
        _ => 0,
    }
}

impl QueueItem for WorkerInput {
    fn get_queue_index(&self) -> usize {
        QueueKind::from_input(self).get_queue_index()
    }

    fn count_items(&self) -> usize {
        match self {
            Self::Batch { batch, .. } => usize::from(batch.message_count).max(1),
            _ => 1,
        }
    }
}

impl QueueItem for QueueKind {
    fn get_queue_index(&self) -> usize {
        *self as usize
    }
}

impl<T: QueueItem> WorkerQueue<T> {
    /// Appends the next batch to `batch`.
    pub fn take_batch(&mut self, limits: &QueueLimits, batch: &mut Vec<T>) {
        self.take_items(batch, limits.batch_sizes);
    }

    /// Returns the value of [`WorkerInput::SetBacklog`] for the batch that was just taken.
    /// `log_bytes` is the size of the records that wait for the log's next batch.
    pub fn has_backlog(&self, now: MonotonicTime, limits: &QueueLimits, log_bytes: usize) -> bool {
        let queue_index = QueueKind::Message.get_queue_index();
        self.get_backlogs()[queue_index].bytes + log_bytes >= limits.congestion_bytes
            || self.get_delay(now, queue_index) >= CONGESTION_DELAY
    }
}

#[cfg(test)]
mod tests {
    use super::QueueKind::{BulkRequest, Control, Message, Request};
    use super::*;

    const START: MonotonicTime = MonotonicTime(0);

    #[test]
    fn batch_takes_a_bounded_part_of_each_queue_in_order() {
        let (mut queue, mut batch) = (WorkerQueue::default(), Vec::new());
        for kind in [BulkRequest, Request, Control, Message].repeat(2000) {
            queue.push_item(START, kind, 0);
        }
        queue.take_batch(&QueueLimits::new(usize::MAX), &mut batch);
        let runs = Vec::from_iter(batch.chunk_by(PartialEq::eq).map(|run| (run[0], run.len())));
        assert_eq!(runs, [(Message, 1536), (Control, 2000), (Request, 512), (BulkRequest, 512)]);
    }

    #[test]
    fn full_queue_refuses_only_its_own_items() {
        let (limits, mut backlogs) = (QueueLimits::new(1000), WorkerBacklogs::default());
        let results = [BulkRequest, BulkRequest, BulkRequest, Request]
            .map(|kind| limits.reserve_space(&mut backlogs, &kind, 600));
        assert_eq!(results, [true, true, false, true]);
    }

    #[test]
    fn old_message_or_many_queued_bytes_signal_a_backlog() {
        let (limits, mut queue) = (QueueLimits::new(usize::MAX), WorkerQueue::default());
        queue.push_item(START, Request, limits.congestion_bytes);
        assert!(!queue.has_backlog(START + CONGESTION_DELAY, &limits, 0));
        queue.push_item(START, Message, limits.congestion_bytes - 1);
        assert!(!queue.has_backlog(START, &limits, 0));
        assert!(queue.has_backlog(START, &limits, 1));
        assert!(queue.has_backlog(START + CONGESTION_DELAY, &limits, 0));
    }
}
