//! Spreads a returning follower's catch-up over several seconds.
//!
//! At full speed, the missed entries of a busy region would take its leader's network and CPU time from
//! the clients, just when the cluster has least to spare.

use super::{Activity, Replica};
use crate::worker::Context;

const CATCH_UP_ROUNDS: usize = 80;
const MIN_BYTES_PER_ROUND: usize = 256 << 10;

/// Exists from a follower's absence until every follower is current.
#[derive(Clone, Copy)]
pub(crate) struct CatchUp {
    /// The size to which the retained entries should have shrunk by now.
    tail_bytes: usize,
    bytes_per_round: usize,
}

impl Replica {
    /// Once a round, after the applied entries were discarded.
    pub fn pace_catch_up(&mut self, context: &mut Context) {
        let (region, links) = (self.get_region_id(), self.role.get_links());
        let Activity::Awake(awake) = &mut self.activity else { return };
        let tail_bytes = awake.group.get_tail_bytes() + context.stored_logs.get_cost(region);
        let current_index = awake.previous_round_applied_index;
        let reachable =
            || links.iter().filter(|it| context.env.liveness.can_replicate_to(it.peer.store));
        if reachable().count() < links.len() {
            let bytes_per_round = MIN_BYTES_PER_ROUND.max(tail_bytes / CATCH_UP_ROUNDS);
            awake.catch_up = Some(CatchUp { tail_bytes, bytes_per_round });
            // Every commit now waits for the other follower, so that one has no limit.
            return awake.group.limit_catch_up(Default::default(), 0);
        }
        let Some(catch_up) = &mut awake.catch_up else { return };
        catch_up.tail_bytes = catch_up.tail_bytes.saturating_sub(catch_up.bytes_per_round);
        if catch_up.tail_bytes > 0 {
            awake
                .group
                .limit_catch_up(current_index, tail_bytes.saturating_sub(catch_up.tail_bytes));
        } else {
            awake.catch_up = None;
            awake.group.limit_catch_up(Default::default(), 0);
        }
        for link in links.iter().filter(|link| link.matched_index < current_index) {
            awake.group.continue_catch_up(link.peer.replica);
            awake.mark_touched(region, context);
        }
    }
}
