//! A batch that waits for the answer of the placement service.

use std::time::Duration;

use torpor_flow::{LastTry, SLOW_LATENCY};
use torpor_proto::placement::{BatchId, ToPlacement};
use torpor_proto::{MonotonicTime, NodeId};

pub(super) struct Batch<Waiter> {
    pub id: BatchId,
    pub message: ToPlacement,
    pub waiters: Vec<Waiter>,
    pub created_at: MonotonicTime,
    pub retry_at: MonotonicTime,
    pub try_count: usize,
    /// The member of the latest try.
    pub member_index: usize,
    pub last_try: LastTry<NodeId>,
    /// The budget has refused its latest try.
    pub is_withheld: bool,
}

impl<Waiter> Batch<Waiter> {
    pub fn new(
        id: BatchId,
        message: ToPlacement,
        waiters: Vec<Waiter>,
        now: MonotonicTime,
    ) -> Self {
        Self {
            id,
            message,
            waiters,
            created_at: now,
            retry_at: now,
            try_count: 0,
            member_index: 0,
            last_try: LastTry::default(),
            is_withheld: false,
        }
    }

    /// The answer may have shown a path that this batch has not taken.
    pub fn handle_timestamps(&mut self, now: MonotonicTime) {
        if self.is_withheld {
            self.retry_at = now;
        }
    }

    /// Only the first try ends early, so that a batch does not cycle fast when all members refuse.
    pub fn handle_refusal(&mut self, now: MonotonicTime, member_index: usize) {
        if self.try_count == 1 && self.member_index == member_index {
            self.retry_at = now;
        }
    }
}

/// A batch of timestamps that took a second path too.
pub(super) struct PathProbe {
    id: BatchId,
    pub sent_at: MonotonicTime,
    first_latency: Option<Duration>,
}

impl PathProbe {
    pub fn new(id: BatchId, now: MonotonicTime) -> Self {
        Self { id, sent_at: now, first_latency: None }
    }

    /// Returns whether the answer to the batch `id` is for this probe, and not much later than the first.
    pub fn record_answer(&mut self, now: MonotonicTime, id: BatchId) -> bool {
        let latency = now - self.sent_at;
        id == self.id
            && latency < SLOW_LATENCY.max(*self.first_latency.get_or_insert(latency) * 5 / 4)
    }
}
