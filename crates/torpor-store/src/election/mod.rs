//! Elections without ticks. The check sessions are the only liveness signal, and a replica has a
//! timer only while it lacks a leader.

mod liveness;
mod queue;
mod replica_query;
mod stall;

use std::time::Duration;

use rand::Rng;
use torpor_proto::check::Health;
use torpor_proto::raft::LogPosition;
use torpor_proto::region::Peer;
use torpor_proto::{MonotonicTime, NodeId, ReplicaId};

pub(crate) use self::liveness::{Liveness, NeighborLiveness};
pub(crate) use self::queue::CampaignQueue;
use crate::Counter;
use crate::replica::{Activity, Replica};
use crate::worker::Context;

impl Replica {
    fn may_campaign(&self) -> bool {
        !self.is_leader() && self.state.descriptor.can_lead(self.id)
    }

    fn list_other_voters(&self) -> impl Iterator<Item = Peer> {
        self.state.descriptor.voters.iter().copied().filter(|voter| voter.replica != self.id)
    }

    /// Without a claim, each other voter's store must have failed or satisfy `is_without_claim`.
    fn lacks_leader(&self, context: &Context, is_without_claim: impl Fn(NodeId) -> bool) -> bool {
        let (descriptor, liveness) = (&self.state.descriptor, &context.liveness);
        match self.get_claimant() {
            _ if !self.may_campaign() => false,
            leader if descriptor.is_joint() => leader.is_none_or(|it| liveness.is_suspected(it)),
            Some(leader) => liveness.has_failed(descriptor, leader),
            None => (self.list_other_voters())
                .all(|it| is_without_claim(it.store) || liveness.has_failed(descriptor, it.store)),
        }
    }

    fn needs_election(&self, context: &Context) -> bool {
        self.lacks_leader(context, |store| context.liveness.is_synchronized(store))
    }

    /// Zero for a voter after a failed election, or else a candidate on a slow link could restart
    /// this replica's timer with every term.
    fn get_rank_delay(&self, context: &Context) -> Duration {
        let has_voted_for_other = self.get_hard_state().vote.is_some_and(|vote| vote != self.id);
        if has_voted_for_other && self.get_term().0 > self.get_applied().term.0 + 1 {
            return Duration::ZERO;
        }
        let rank = context.liveness.get_rank(&self.state.descriptor, self.get_claimant());
        rank * context.config.tuning.election_duration
    }

    /// Doubles with each election that produced no leader, so that slow disks can finish one. A
    /// voter starts to double later than a candidate, so that a slow candidate loses its turn.
    pub(crate) fn get_election_timeout(&self, context: &mut Context) -> Duration {
        let undoubled_count = if self.get_hard_state().vote == Some(self.id) { 1 } else { 3 };
        let election_count = self.get_term().0 - self.get_applied().term.0;
        let failed_count = election_count.saturating_sub(undoubled_count);
        let duration = context.config.tuning.election_duration * (1 << failed_count.min(2));
        duration + duration.mul_f32(context.random.random::<f32>() / 2.0)
    }

    /// Starts the timer if the region needs an election. It wakes nothing yet.
    pub(crate) fn consider_campaign(&self, context: &mut Context) {
        let region = self.get_region_id();
        if self.is_in_doubt(context) {
            context.doubts.add(region, context.now);
        }
        if context.campaigns.is_scheduled(region) {
            return;
        }
        if self.needs_election(context) {
            context.campaigns.schedule(region, context.now + self.get_rank_delay(context));
        } else {
            self.query_other_replica(context);
        }
    }

    /// Gives another replica `delay` to win its election and to claim this one.
    pub(crate) fn postpone_campaign(&self, delay: Duration, context: &mut Context) {
        let deadline = context.now + delay + self.get_rank_delay(context);
        context.campaigns.schedule(self.get_region_id(), deadline);
        context.doubts.add(self.get_region_id(), context.now);
    }

    /// The timer was started for a reason, so a session that has been reset since does not cancel the
    /// campaign. Otherwise a link that keeps resetting would prevent every election.
    ///
    /// A timer that is not restarted here is started again by a change of claim or of liveness.
    pub(crate) fn handle_campaign_timeout(&mut self, context: &mut Context) {
        let (now, duration) = (context.now, context.config.tuning.election_duration);
        // A hibernated replica has heard from no candidate, so no election of its region has failed.
        if self.get_awake().is_none()
            && let Some(delay) = context.campaigns.get_backlog_delay(now, duration)
            && !self.get_rank_delay(context).is_zero()
        {
            context.campaigns.schedule(self.get_region_id(), now + delay);
        } else if self.take_due_campaign(context)
            || self.lacks_leader(context, |store| context.liveness.is_answering(store))
        {
            self.campaign(context);
        } else {
            self.query_other_replica(context);
        }
    }

    /// Such a replica would lose, and force the others to campaign, which restarts its catch-up.
    fn is_catching_up(&self, context: &Context) -> bool {
        context.pulls.contains(self.get_region_id())
            && self.get_claimant().is_some_and(|leader| context.liveness.can_replicate_to(leader))
    }

    fn campaign(&mut self, context: &mut Context) {
        let region = self.get_region_id();
        let duration = context.config.tuning.election_duration;
        let retry_delay = self.get_election_timeout(context);
        context.campaigns.schedule(region, context.now + retry_delay);
        if context.liveness.health == Health::DiskStalled || self.is_catching_up(context) {
            return;
        }
        context.counters.increment(Counter::Campaigns);
        context.campaigns.start_campaign(region, context.now + duration);
        self.update_group(context, |group| group.campaign());
    }

    /// A voter has just been created, and its vote may be the one that the region lacks.
    pub(crate) fn expedite_campaign(&self, context: &mut Context) {
        let is_campaign_due = self.get_awake().is_some_and(|awake| awake.is_campaign_due);
        let is_needed = self.needs_election(context) || (is_campaign_due && self.may_campaign());
        if is_needed && self.should_yield_election(context) {
            self.postpone_campaign(context.config.tuning.election_duration, context);
        } else if is_needed {
            context.campaigns.schedule(self.get_region_id(), MonotonicTime::default());
        }
    }

    /// Two pre-candidates with equal logs would grant each other's request and then split the vote.
    /// The one with the lower ID withholds its pre-vote, once per term: its own request may be lost.
    fn withhold_pre_vote(
        &mut self,
        candidate: ReplicaId,
        last: LogPosition,
        context: &Context,
    ) -> bool {
        let Activity::Awake(awake) = &mut self.activity else { return false };
        let term = awake.group.get_term();
        self.id < candidate
            && context.liveness.health == Health::Healthy
            && awake.group.is_pre_candidate()
            && awake.group.get_last_position() == last
            && std::mem::replace(&mut awake.withheld_term, term) != term
    }

    /// Returns whether Raft should see a pre-vote request from `candidate`, whose log ends at `last`.
    pub(crate) fn admit_pre_vote(
        &mut self,
        candidate: ReplicaId,
        last: LogPosition,
        context: &mut Context,
    ) -> bool {
        let leader =
            if self.is_leader() { Some(context.config.store) } else { self.get_claimant() };
        // A leader whose peers have all been replaced gets no verdict that would depose it.
        let is_superseded =
            last.term > self.get_claim().map_or(self.get_term(), |claim| claim.term);
        if !is_superseded && leader.is_some_and(|store| !context.liveness.is_suspected(store)) {
            context.counters.increment(Counter::PreVotesIgnored);
            return false;
        }
        // The vote itself needs a sync, so a granted pre-vote would only start a hopeless term.
        if context.liveness.health == Health::DiskStalled {
            return false;
        }
        if self.is_leader() || context.campaigns.is_in_progress(self.get_region_id()) {
            return !self.withhold_pre_vote(candidate, last, context);
        }
        let term = self.get_term();
        let awake = self.wake(context);
        if awake.group.is_log_up_to_date(last) {
            // Only once: a candidate that never gets further must not hold the others back.
            if std::mem::replace(&mut awake.postponed_term, term) != term {
                self.postpone_campaign(context.config.tuning.election_duration, context);
            }
        } else if self.should_yield_election(context) {
            // The candidate may still get the third vote.
            self.wake(context).is_campaign_due = true;
            if !context.campaigns.is_scheduled(self.get_region_id()) {
                self.postpone_campaign(context.config.tuning.election_duration, context);
            }
        } else {
            // The candidate cannot win this vote, and this may be the only replica that can win.
            context.counters.increment(Counter::ForcedCampaigns);
            self.campaign(context);
        }
        true
    }
}
