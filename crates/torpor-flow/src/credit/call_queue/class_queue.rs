//! The used credit of one class, and the order of its waiting calls.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use torpor_proto::MonotonicTime;
use torpor_proto::request::{RegionOperation, RegionRequest, Request};

use crate::Cost;
use crate::backlog::Backlog;

/// Waiting requests leave in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    /// Its transaction has read, and may hold keys.
    Continuation,
    New,
}

impl Rank {
    pub fn from_request(request: &Request) -> Self {
        let is_continuation = match request {
            Request::Region(RegionRequest { operation, .. }) => match operation {
                RegionOperation::Commit(txn) => !txn.read_set.spans.is_empty(),
                RegionOperation::Reserve(request) => request.holds_other_keys,
                _ => false,
            },
            Request::Coordinate(request) => !request.txn.read_set.spans.is_empty(),
            _ => false,
        };
        if is_continuation { Self::Continuation } else { Self::New }
    }

    /// The requests that use the credit may be waiting for a continuation's keys, so it can exceed it.
    fn scale_limit(self, limit: Cost) -> Cost {
        match self {
            Self::Continuation => Cost(2 * limit.0),
            Self::New => limit,
        }
    }
}

#[derive(Default)]
pub struct ClassQueue {
    /// By deadline within a rank, so that a retry keeps its operation's position.
    ids: BinaryHeap<Reverse<(Rank, MonotonicTime, u64)>>,
    used_cost: Cost,
    pub backlog: Backlog,
}

impl ClassQueue {
    pub fn is_empty(&self) -> bool {
        self.ids.is_empty()
    }

    /// The last request may exceed `limit`, so one of any cost leaves in its turn.
    #[inline]
    pub fn try_charge(&mut self, cost: Cost, limit: Cost) -> bool {
        let has_credit = self.is_empty() && self.used_cost < limit;
        if has_credit {
            self.add_charge(cost);
        }
        has_credit
    }

    #[inline]
    pub fn add_charge(&mut self, cost: Cost) {
        self.used_cost.0 += cost.0;
    }

    #[inline]
    pub fn remove_charge(&mut self, cost: Cost) {
        self.used_cost.0 -= cost.0;
    }

    pub fn push_id(&mut self, rank: Rank, deadline: MonotonicTime, id: u64) {
        self.ids.push(Reverse((rank, deadline, id)));
    }

    #[inline]
    pub fn can_release(&self, limit: Cost) -> bool {
        self.ids.peek().is_some_and(|Reverse((rank, ..))| self.used_cost < rank.scale_limit(limit))
    }

    pub fn pop_id(&mut self, limit: Cost) -> Option<u64> {
        self.can_release(limit).then(|| self.ids.pop()).flatten().map(|Reverse((.., id))| id)
    }

    pub fn retain_ids(&mut self, is_kept: impl Fn(u64) -> bool) {
        self.ids.retain(|Reverse((.., id))| is_kept(*id));
    }
}
