//! Lets the resolution of a committed lock share the append and the sync of its region's next entry.
//!
//! To the protocol, the wait equals a delay of the coordinator's request. It ends at once when another
//! transaction needs a locked key, and before the round's barrier, so it holds back no resolved timestamp.

use std::mem;
use std::time::Duration;

use torpor_proto::txn::AttemptId;
use torpor_proto::{MonotonicTime, Timestamp, TxnId};

use super::lock_table::Footprint;
use super::proposer::Proposer;
use crate::Counter;
use crate::io::Token;
use crate::replica::Replica;
use crate::worker::Context;

/// With a longer mean interval between entries, a resolution would mostly wait in vain.
const MAX_APPEND_INTERVAL: Duration = Duration::from_millis(50);
/// The mean interval is a moving average over about this many entries.
const AVERAGED_APPEND_COUNT: u32 = 8;

pub(super) struct Resolution {
    pub token: Token,
    pub owner: TxnId,
    pub attempt: AttemptId,
    pub commit_ts: Option<Timestamp>,
}

pub(super) struct DeferredResolutions {
    resolutions: Vec<Resolution>,
    last_append_at: MonotonicTime,
    mean_interval: Duration,
}

impl DeferredResolutions {
    pub fn new(now: MonotonicTime) -> Self {
        Self {
            resolutions: Vec::new(),
            last_append_at: now,
            mean_interval: 4 * MAX_APPEND_INTERVAL,
        }
    }

    /// Takes every proposal that a resolution could have accompanied.
    pub fn record_append(&mut self, now: MonotonicTime) {
        let interval = now - mem::replace(&mut self.last_append_at, now);
        self.mean_interval =
            (self.mean_interval * (AVERAGED_APPEND_COUNT - 1) + interval) / AVERAGED_APPEND_COUNT;
    }

    pub fn take_tokens(&mut self) -> impl Iterator<Item = Token> {
        self.resolutions.drain(..).map(|resolution| resolution.token)
    }
}

impl Replica {
    /// Precedes the round's barrier.
    pub(crate) fn append_deferred_resolutions(&mut self, context: &mut Context) {
        if self.get_pipeline().is_some_and(|it| !it.deferred.resolutions.is_empty()) {
            self.with_proposer(context, |proposer| proposer.append_deferred_resolutions());
        }
    }
}

impl Proposer<'_> {
    pub fn resolve_or_defer(&mut self, resolution: Resolution) {
        let pipeline = &mut *self.pipeline;
        let can_wait = resolution.commit_ts.is_some()
            && pipeline.deferred.mean_interval <= MAX_APPEND_INTERVAL
            && pipeline.locks.contains_key(&resolution.attempt)
            && !pipeline.table.has_waiters(resolution.owner)
            && !pipeline.counters.has_lock(resolution.attempt)
            && pipeline.administration.is_idle();
        if !can_wait {
            return self.handle_resolve(resolution);
        }
        self.context.output.counters.increment(Counter::DeferredResolutions);
        pipeline.deferred.resolutions.push(resolution);
    }

    /// A request must not wait for a lock that has committed.
    pub fn resolve_deferred_conflicts(&mut self, owner: TxnId, footprint: &Footprint) {
        if !self.pipeline.deferred.resolutions.is_empty()
            && self.pipeline.table.has_logged_conflict(owner, footprint)
        {
            self.append_deferred_resolutions();
        }
    }

    pub fn append_deferred_resolutions(&mut self) {
        while let Some(resolution) = self.pipeline.deferred.resolutions.pop() {
            self.handle_resolve(resolution);
        }
    }
}
