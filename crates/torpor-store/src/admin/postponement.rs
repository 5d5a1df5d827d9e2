//! A leader postpones a split or a promotion while a running voter is far behind.
//!
//! A [log-only](crate::lifecycle::LogOnly) voter accepts neither. If one of the two complete voters failed
//! before the commit, the region would stall until the transfer ends, although its majority runs.

use std::time::Duration;

use torpor_proto::region::Peer;
use torpor_proto::{LogIndex, MonotonicTime};

use crate::Counter;
use crate::replica::{FollowerLink, Replica};
use crate::worker::Context;

const MAX_SPLIT_DELAY: Duration = Duration::from_secs(30);
/// Shorter than the time after which the scheduler takes a move for stalled.
const MAX_PROMOTION_DELAY: Duration = Duration::from_secs(5);
/// A region of this many times the split size splits at once, since its growth lengthens the transfer.
const MAX_SIZE_FACTOR: u64 = 2;
const MIN_OFFER_INTERVAL: Duration = Duration::from_secs(1);

/// Lasts until no running voter is far behind.
pub(super) struct Postponement {
    started_at: MonotonicTime,
    next_offer_at: MonotonicTime,
}

impl Replica {
    /// Returns whether the split must wait. The scheduler repeats its command.
    pub(super) fn postpone_split(&mut self, context: &mut Context) -> bool {
        let max_bytes = context.env.config.tuning.split_bytes.saturating_mul(MAX_SIZE_FACTOR);
        self.get_retained_bytes(context) < max_bytes
            && self.postpone_change(MAX_SPLIT_DELAY, context)
    }

    /// Returns whether the learner must wait for its promotion.
    pub(super) fn postpone_promotion(&mut self, context: &mut Context) -> bool {
        self.postpone_change(MAX_PROMOTION_DELAY, context)
    }

    /// Once a round.
    pub(super) fn check_postponement(&mut self, context: &Context) {
        if self.get_administration().is_some_and(|it| it.postponement.is_some())
            && self.find_lagging_voter(context).is_none()
        {
            self.get_administration().expect("it has a postponement").postponement = None;
        }
    }

    fn postpone_change(&mut self, max_delay: Duration, context: &mut Context) -> bool {
        let Some((voter, needs_snapshot)) = self.find_lagging_voter(context) else { return false };
        let (now, administration) = (context.env.now, self.get_administration());
        let postponement = &mut administration.expect("a leader begins a change").postponement;
        let Postponement { started_at, next_offer_at } = postponement.get_or_insert_with(|| {
            context.output.counters.increment(Counter::ChangesPostponed);
            Postponement { started_at: now, next_offer_at: now }
        });
        let delay = now - *started_at;
        if delay >= max_delay {
            return false;
        }
        // The offer can be lost, and a pull that restarts loses its priority.
        if needs_snapshot && now >= *next_offer_at {
            *next_offer_at = now + delay.max(MIN_OFFER_INTERVAL);
            self.send_blocking_offer(voter, context);
        }
        true
    }

    /// Returns a running voter that lacks more than the entries in memory, and whether it needs a snapshot.
    fn find_lagging_voter(&self, context: &Context) -> Option<(Peer, bool)> {
        let tail_base = self.get_awake()?.group.get_tail_base().index;
        let log_only_follower = context.log_only_followers.find_follower(self.get_region_id());
        let is_running_voter = |link: &&FollowerLink| {
            self.state.descriptor.has_voter(link.peer.replica)
                && context.env.liveness.can_replicate_to(link.peer.store)
                && !link.is_creation_deferred
        };
        self.get_links().iter().filter(is_running_voter).find_map(|link| {
            let needs_snapshot = link.has_offer || log_only_follower == Some(link.peer.replica);
            // A new leader has matched no index yet.
            let is_behind_tail = link.retransmit_at.is_some()
                && (LogIndex(1)..tail_base).contains(&link.matched_index);
            (needs_snapshot || is_behind_tail).then_some((link.peer, needs_snapshot))
        })
    }
}
