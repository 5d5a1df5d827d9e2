//! A leader that cannot commit steps down, and its store then leaves elections to the others.

use torpor_proto::check::Health;

use crate::Counter;
use crate::replica::{Activity, Replica};
use crate::worker::Context;

impl Replica {
    /// Once a round. A leader that commits nothing although a follower could acknowledge has a fault
    /// that the checks do not show. So may one that hears neither follower, since they may still
    /// hear it.
    pub(crate) fn check_commit_progress(&mut self, context: &mut Context) {
        let mut links = self.get_links().iter();
        let can_commit = context.liveness.health != Health::DiskStalled
            && links.any(|link| context.liveness.can_replicate_to(link.peer.store));
        let may_step_down =
            self.is_leader() && (can_commit || !self.has_answering_majority(context));
        let Activity::Awake(awake) = &mut self.activity else { return };
        let commit_index = awake.group.get_commit().index;
        let has_uncommitted_entry = commit_index < awake.group.get_last_index();
        // A frozen source waits for a message, which a store known to stall may never get. Its target's
        // leader may already have used up most of the time.
        let is_frozen_on_stalled_store = self.state.is_frozen()
            && context.liveness.stalled_stores.contains(&context.config.store);
        let is_waiting = may_step_down && (has_uncommitted_entry || is_frozen_on_stalled_store);
        if !is_waiting || awake.commit_progress.0 != commit_index {
            awake.commit_progress = (commit_index, context.running_time);
        }
        let mut timeout = context.get_rounds(4);
        if !is_frozen_on_stalled_store {
            // By then a follower with a stalled disk has said so.
            timeout += context.config.tuning.leader_timeout;
        }
        if context.running_time - awake.commit_progress.1 > timeout {
            context.counters.increment(Counter::StalledLeaders);
            context.has_stalled_leader |= can_commit && has_uncommitted_entry;
            self.update_group(context, |group| group.step_down());
            self.postpone_campaign(context.config.tuning.leader_timeout, context);
        }
    }

    /// Returns whether this store has had a stalled leader, and the other voters can elect one.
    pub(crate) fn should_yield_election(&self, context: &Context) -> bool {
        let liveness = &context.liveness;
        liveness.stalled_stores.contains(&context.config.store)
            && !liveness.is_local_voter_needed(&self.state.descriptor)
    }
}
