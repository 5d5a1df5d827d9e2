//! Holds back Raft appends while the engine's write buffer is exhausted.
//!
//! A worker's write never waits for a flush, so the worker itself must stop the buffer's growth. Admission
//! stops the entries of its own leaders, and this stops those of other leaders. Reads, votes and rounds
//! continue. To Raft, this is a delay or a loss in the network.

use std::collections::VecDeque;
use std::time::Duration;

use torpor_engine::FlushBacklog;
use torpor_proto::limits::MAX_TXN_BYTES;
use torpor_proto::message::{RegionBody, RegionMessage};
use torpor_proto::raft::{RaftBody, RaftMessage};
use torpor_proto::{MonotonicTime, NodeId, codec};

use super::Worker;

/// Further appends are dropped, and their senders repeat them.
const MAX_HELD_BYTES: usize = 4 * MAX_TXN_BYTES;
/// One batch releases about this much, so that the buffer is checked again before it grows far.
const RELEASED_BYTES_PER_BATCH: usize = 1 << 20;
/// The engine does not report the end of a flush.
const POLL_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(super) struct HeldAppends {
    /// Each with its sender and its size.
    messages: VecDeque<(NodeId, RegionMessage, usize)>,
    bytes: usize,
    /// The running time since which every batch has found the buffer exhausted.
    exhausted_since: Option<Duration>,
}

impl HeldAppends {
    /// Returns `message` if the worker may handle it now. Appends keep their order.
    pub fn admit_message(&mut self, from: NodeId, message: RegionMessage) -> Option<RegionMessage> {
        let is_append = matches!(
            message.body,
            RegionBody::Raft(RaftMessage { body: RaftBody::Append { .. }, .. })
        );
        if !is_append || (self.exhausted_since.is_none() && self.messages.is_empty()) {
            return Some(message);
        }
        if self.bytes < MAX_HELD_BYTES {
            let bytes = size_of::<RegionMessage>() + codec::count_encoded_bytes(&message);
            self.bytes += bytes;
            self.messages.push_back((from, message, bytes));
        }
        None
    }

    /// The store cannot follow meanwhile, so this counts like the wait for a log sync.
    pub fn get_flush_wait(&self, running_time: Duration) -> Duration {
        running_time.saturating_sub(self.exhausted_since.unwrap_or(running_time))
    }

    pub fn poll_timeout(&self, now: MonotonicTime) -> Option<MonotonicTime> {
        let delay = if self.exhausted_since.is_some() { POLL_INTERVAL } else { Duration::ZERO };
        (!self.messages.is_empty()).then(|| now + delay)
    }
}

impl Worker {
    /// Once in each batch.
    pub(super) fn release_held_appends(&mut self) {
        let (held, env) = (&mut self.held_appends, &self.context.env);
        if env.engine.get_flush_backlog() == FlushBacklog::Exhausted {
            held.exhausted_since.get_or_insert(env.running_time);
            return;
        }
        held.exhausted_since = None;
        let min_bytes = held.bytes.saturating_sub(RELEASED_BYTES_PER_BATCH);
        while self.held_appends.bytes > min_bytes
            && let Some((from, message, bytes)) = self.held_appends.messages.pop_front()
        {
            self.held_appends.bytes -= bytes;
            self.handle_message(from, message);
        }
    }
}
