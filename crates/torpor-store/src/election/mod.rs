//! Elections without ticks. The check sessions are the only liveness signal, and a replica has a
//! timer only while it lacks a leader.

mod liveness;
mod queue;

use std::time::Duration;

use rand::Rng;
use torpor_proto::ReplicaId;
use torpor_proto::check::Health;
use torpor_proto::raft::LogPosition;

pub(crate) use self::liveness::{Liveness, NeighborLiveness};
pub(crate) use self::queue::CampaignQueue;
use crate::Counter;
use crate::replica::{Activity, Replica};
use crate::worker::Context;

impl Replica {
    fn needs_election(&self, context: &Context) -> bool {
        let (descriptor, claimant) = (&self.state.descriptor, self.get_claimant());
        if self.is_leader() || !descriptor.can_lead(self.id) {
            return false;
        }
        if descriptor.is_joint() {
            return claimant.is_none_or(|leader| context.liveness.is_suspected(leader));
        }
        context.liveness.needs_election(descriptor, claimant)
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
        if self.needs_election(context) && !context.campaigns.is_scheduled(region) {
            context.campaigns.schedule(region, context.now + self.get_rank_delay(context));
        }
    }

    /// Gives another replica `delay` to win its election and to claim this one.
    pub(crate) fn postpone_campaign(&self, delay: Duration, context: &mut Context) {
        let deadline = context.now + delay + self.get_rank_delay(context);
        context.campaigns.schedule(self.get_region_id(), deadline);
        context.doubts.add(self.get_region_id(), context.now);
    }

    /// A timer that is not restarted here is started again by a change of claim or of liveness.
    pub(crate) fn handle_campaign_timeout(&mut self, context: &mut Context) {
        if self.needs_election(context) {
            self.campaign(context);
        }
    }

    fn campaign(&mut self, context: &mut Context) {
        let region = self.get_region_id();
        let duration = context.config.tuning.election_duration;
        let retry_delay = self.get_election_timeout(context);
        context.campaigns.schedule(region, context.now + retry_delay);
        let is_abstaining =
            self.get_awake().is_some_and(|awake| context.now < awake.abstains_until)
                && !context.liveness.is_local_voter_needed(&self.state.descriptor);
        if is_abstaining || context.liveness.health == Health::DiskStalled {
            return;
        }
        context.counters.increment(Counter::Campaigns);
        context.campaigns.start_campaign(region, context.now + duration);
        self.update_group(context, |group| group.campaign());
    }

    /// Once a round. A leader that commits nothing although a follower could acknowledge has a fault
    /// that the checks do not show. So may one that hears neither follower, since they may still
    /// hear it. It steps down, and leaves the election to them.
    pub(crate) fn check_commit_progress(&mut self, context: &mut Context) {
        let mut links = self.get_links().iter();
        let can_commit = context.liveness.health != Health::DiskStalled
            && links.any(|link| context.liveness.can_replicate_to(link.peer.store));
        let may_step_down =
            self.is_leader() && (can_commit || !self.has_answering_majority(context));
        let Activity::Awake(awake) = &mut self.activity else { return };
        let commit_index = awake.group.get_commit().index;
        let is_waiting = may_step_down && commit_index < awake.group.get_last_index();
        if !is_waiting || awake.commit_progress.0 != commit_index {
            awake.commit_progress = (commit_index, context.running_time);
        }
        // By then a follower with a stalled disk has said so.
        let timeout = context.config.tuning.leader_timeout + context.get_rounds(4);
        if context.running_time - awake.commit_progress.1 > timeout {
            context.counters.increment(Counter::StalledLeaders);
            awake.abstains_until = context.now + timeout;
            self.update_group(context, |group| group.step_down());
            self.postpone_campaign(timeout, context);
        }
    }

    /// A voter has just been created, and its vote may be the one that the region lacks.
    pub(crate) fn expedite_campaign(&self, context: &mut Context) {
        if self.needs_election(context) {
            context.campaigns.schedule(self.get_region_id(), context.now);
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
        } else {
            // The candidate cannot win this vote, and this may be the only replica that can win.
            context.counters.increment(Counter::ForcedCampaigns);
            self.campaign(context);
        }
        true
    }
}
