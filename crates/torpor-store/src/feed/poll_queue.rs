//! Spreads the polls that visit many regions over a worker's steps.
//!
//! After a store's failure, every consumer subscribes to the same thousands of regions at once. In one
//! step, that would outlast the timers of the elections that they all wait for. So the frames take turns,
//! and the [additions](super::additions) follow them, one subscription at a time.

use std::collections::VecDeque;

use torpor_proto::feed::{FeedPoll, SubscriptionId};

use crate::Tuning;
use crate::io::Token;

/// A step starts no further poll once it has visited this many times `round_slice_length` regions.
const SLICE_FACTOR: usize = 128;
/// A poll that visits at most this many times `round_slice_length` regions never waits.
const SMALL_POLL_FACTOR: usize = 2;

pub(super) struct PendingPoll {
    pub id: SubscriptionId,
    pub token: Token,
    /// `None` once it has been applied, and only its frame is due.
    pub poll: Option<FeedPoll>,
    pub region_count: usize,
}

pub(super) fn is_small_poll(region_count: usize, tuning: &Tuning) -> bool {
    region_count <= SMALL_POLL_FACTOR * tuning.round_slice_length
}

#[derive(Default)]
pub(super) struct PollQueue {
    /// At most one for each subscription.
    polls: VecDeque<PendingPoll>,
    /// Of the running step.
    visited_count: usize,
    /// The subscriptions with pending additions, the oldest first.
    pub adding_subscriptions: VecDeque<SubscriptionId>,
    /// In each round, the first of those is served even if frames wait.
    pub is_addition_due: bool,
}

impl PollQueue {
    pub fn is_empty(&self) -> bool {
        self.polls.is_empty()
    }

    /// Returns `poll` if the running step may serve it, and queues it otherwise.
    pub fn admit_poll(&mut self, poll: PendingPoll, tuning: &Tuning) -> Option<PendingPoll> {
        if is_small_poll(poll.region_count, tuning) {
            return Some(poll);
        }
        self.polls.push_back(poll);
        if self.polls.len() == 1 { self.take_poll(tuning) } else { None }
    }

    /// Returns the oldest poll, if the running step may serve it.
    pub fn take_poll(&mut self, tuning: &Tuning) -> Option<PendingPoll> {
        let has_capacity = self.has_capacity(tuning);
        let poll = self.polls.pop_front_if(|_| has_capacity)?;
        self.visited_count += poll.region_count;
        Some(poll)
    }

    pub fn has_capacity(&self, tuning: &Tuning) -> bool {
        self.visited_count < SLICE_FACTOR * tuning.round_slice_length
    }

    pub fn record_visits(&mut self, region_count: usize) {
        self.visited_count += region_count;
    }

    pub fn finish_step(&mut self) {
        self.visited_count = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_polls_take_turns_and_small_ones_pass() {
        let (mut queue, tuning) = (PollQueue::default(), Tuning::default());
        let region_counts = [10_000, 10_000, 20_000, 100, 1000];
        let admitted = Vec::from_iter((0..).zip(region_counts).filter_map(|(id, region_count)| {
            let poll =
                PendingPoll { id: SubscriptionId(id), token: Token(id), poll: None, region_count };
            queue.admit_poll(poll, &tuning).map(|it| it.id.0)
        }));
        assert_eq!(admitted, [0, 1, 3]);
        let steps = [(); 4].map(|()| {
            let ids = Vec::from_iter(std::iter::from_fn(|| Some(queue.take_poll(&tuning)?.id.0)));
            queue.finish_step();
            ids
        });
        assert_eq!(steps, [vec![], vec![2], vec![4], vec![]]);
    }
}
