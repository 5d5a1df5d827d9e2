//! A replica without a leader waits for its turn, and then runs Raft's pre-vote and vote.

use std::time::Duration;

use rand::Rng;
use torpor_proto::check::{Health, LinkState, Probation};
use torpor_proto::message::RegionBody;
use torpor_proto::raft::LogPosition;
use torpor_proto::region::Peer;
use torpor_proto::{MonotonicTime, NodeId, Term};
use torpor_raft::HardState;

use super::ListPhase;
use super::timers::TimerKind;
use super::view::{LeaderEligibility, Step, Trigger, View};
use crate::Counter;
use crate::replica::{Activity, Replica};
use crate::worker::Context;

/// Returns the time for a request and its response, if each waits for `delay`.
fn compute_allowance(delay: Duration, context: &Context) -> Duration {
    2 * delay.min(context.env.config.tuning.get_response_timeout())
}

impl Replica {
    pub(crate) fn get_view(&self, context: &Context) -> View {
        context.elections.voter_sets.get_view(&self.state.descriptor, &context.env.liveness)
    }

    pub(super) fn choose_voter(&self, context: &Context) -> Option<NodeId> {
        self.get_view(context).choose_voter(self.get_claimant())
    }

    pub(super) fn may_campaign(&self) -> bool {
        !self.is_leader() && self.state.descriptor.can_lead(self.id) && !self.is_log_only()
    }

    /// Takes the view's step, unless that is a campaign. Returns whether it is.
    pub(super) fn needs_campaign(&self, trigger: Trigger, context: &mut Context) -> bool {
        // A joint voter needs only its own evidence, so without timestamps each would depose the other.
        let liveness = &context.env.liveness;
        if self.state.descriptor.is_joint()
            && trigger != Trigger::Required
            && liveness.status.health == Health::NoTimestamps
            && self.get_claimant().is_some_and(|leader| {
                self.get_view(context).get_eligibility(leader) == Some(LeaderEligibility::Unfit)
                    && liveness.can_replicate_to(leader)
            })
        {
            return false;
        }
        // The view judges this store by the old voters, which such a replica does not need.
        if let Some(exit) = self.find_joint_exit().filter(|_| self.may_campaign()) {
            return context.env.liveness.status.health.can_follow()
                && exit
                    .voters
                    .iter()
                    .any(|voter| context.env.liveness.can_replicate_to(voter.store))
                && !self.has_trusted_leader(LogPosition::default(), context);
        }
        let trigger = if self.state.descriptor.is_joint() { Trigger::Required } else { trigger };
        match self
            .may_campaign()
            .then(|| self.get_view(context).reconcile(self.get_claimant(), trigger))
        {
            Some(Step::Campaign) => return true,
            Some(Step::QueryVoter(store)) => self.query_voter(store, context),
            Some(Step::Rest) | None => {}
        }
        false
    }

    /// Starts the timer if the region needs an election. It wakes nothing yet.
    pub(crate) fn reconcile(&self, context: &mut Context) {
        let (region, status) = (self.get_region_id(), &context.env.liveness.status);
        // Every view has such a replica rest, and this spares most replicas the lookup.
        if self.get_claimant().is_some_and(|store| status.find_link(store) == Some(LinkState::Good))
            && self.state.merge.is_none()
        {
            return;
        }
        if self.needs_membership_check(context) {
            context.membership_checks.add(region, context.env.now);
        }
        if !self.is_leader()
            && (!context.elections.timers.contains(region) || self.has_become_first(context))
            && self.needs_campaign(Trigger::Change, context)
        {
            let (deadline, kind) = match (self.get_rank_delay(None, context), self.get_awake()) {
                // Requests wait for the regions that are awake, so those go first.
                (Duration::ZERO, Some(_)) => (MonotonicTime::default(), TimerKind::Waiting),
                (delay, None) if !delay.is_zero() => (context.env.now + delay, TimerKind::Yielding),
                (delay, _) => (context.env.now + delay, TimerKind::Waiting),
            };
            context.elections.timers.schedule(region, deadline, kind, Trigger::Timeout);
        }
    }

    /// Returns whether this replica waits for the turn of a voter that now ranks behind it. If the leader
    /// fails together with the timestamp service, each voter first learns of its own lack of timestamps.
    /// It still holds the failed leader's claim, so it has voted for no successor.
    fn has_become_first(&self, context: &Context) -> bool {
        self.get_awake().is_some_and(|awake| awake.group.get_leader().is_some())
            && context.elections.timers.is_waiting_for_turn(self.get_region_id())
            && self.get_claimant().is_some_and(|store| context.env.liveness.is_silent(store))
            && self.get_rank_delay(None, context).is_zero()
    }

    /// Gives another replica `delay` to win its election and to claim this one.
    pub(crate) fn postpone_campaign(&self, delay: Duration, context: &mut Context) {
        let deadline = context.env.now + delay + self.get_rank_delay(None, context);
        let kind =
            if self.has_missed_election() { TimerKind::Yielding } else { TimerKind::Waiting };
        context.elections.timers.schedule(self.get_region_id(), deadline, kind, Trigger::Timeout);
        context.membership_checks.add(self.get_region_id(), context.env.now);
    }

    /// A turn includes a pre-vote and a vote with the nearest voter.
    pub(super) fn get_turn_duration(&self, context: &Context) -> Duration {
        self.get_unloaded_turn_duration(context) + self.get_load_allowance(context)
    }

    /// A pre-vote waits for no sync, and the vote that follows it restarts the timer.
    fn get_pre_vote_timeout(&self, context: &Context) -> Duration {
        let delay = context.env.liveness.get_region_round_delay(&self.state.descriptor);
        self.get_unloaded_turn_duration(context) + compute_allowance(delay, context)
    }

    fn get_unloaded_turn_duration(&self, context: &Context) -> Duration {
        let voters = self.state.descriptor.voters.iter();
        let neighbors = voters.filter_map(|voter| context.env.liveness.find_answering(voter.store));
        let round_count = neighbors.map(|neighbor| neighbor.round_trip_rounds).min().unwrap_or(0);
        context.env.config.tuning.election_duration + context.env.get_rounds(round_count.min(4))
    }

    /// Returns how much longer an election takes because voters are saturated. A vote waits for two syncs.
    pub(crate) fn get_load_allowance(&self, context: &Context) -> Duration {
        let delay = context.env.liveness.get_region_load_delay(&self.state.descriptor);
        compute_allowance(delay, context)
    }

    /// Returns the time for the turns of the better-ranked voters, other than the leader and `loser`.
    pub(super) fn get_rank_delay(&self, loser: Option<NodeId>, context: &Context) -> Duration {
        let rank =
            self.get_view(context).get_rank(&self.state.descriptor, [self.get_claimant(), loser]);
        // Its log is probably behind, and its campaign would wake the region. So it follows both other turns.
        let rank = if self.has_missed_election() && loser.is_none() { 2 } else { rank };
        rank * self.get_turn_duration(context)
    }

    /// Doubles with each election that produced no leader, so that slow disks can finish one. A
    /// voter starts to double later than a candidate, so that a slow candidate loses its turn.
    pub(crate) fn draw_election_timeout(&self, context: &mut Context) -> Duration {
        let own_votes = [self.id, HardState::WINNER_VOTE].map(Some);
        let first_doubling = if own_votes.contains(&self.get_hard_state().vote) { 1 } else { 3 };
        let election_count = self.get_term().0 - self.get_applied().term.0;
        let doubling_count = election_count.saturating_sub(first_doubling).min(2);
        let duration = self.get_turn_duration(context) * (1 << doubling_count);
        duration + duration.mul_f32(context.random.random::<f32>() / 2.0)
    }

    pub(super) fn handle_election_timer(
        &mut self,
        (deadline, trigger): (MonotonicTime, Trigger),
        context: &mut Context,
    ) {
        if !self.needs_campaign(trigger, context) {
            return;
        }
        if trigger == Trigger::Timeout
            && self.can_campaign_in_list(context)
            && self.choose_voter(context).is_some()
        {
            return self.take_turn_in_list(context);
        }
        if self.is_listed_append_pending(context) {
            return self.abandon_listed_election(context);
        }
        let (region, duration) = (self.get_region_id(), self.get_turn_duration(context));
        let retry_factor = 1.0 + context.random.random::<f32>() / 2.0;
        // It would lose, and force the others to campaign, which restarts its catch-up.
        let is_catching_up = context.pulls.contains(region)
            && self
                .get_claimant()
                .is_some_and(|leader| context.env.liveness.can_replicate_to(leader));
        // Its vote has not left yet, so the election that it would end has had no chance.
        let is_voting = match self.get_awake() {
            // It has a leader's claim, so its unsynced records are that leader's entries.
            Some(_) if self.get_claim().is_some() => false,
            Some(awake) => !context.output.log.is_synced(awake.log_sequence),
            // A hibernated replica stores no log sequence, so the worker's oldest unsynced record counts.
            None => {
                self.get_list_phase() == ListPhase::Candidate
                    && context.output.log.get_sync_wait(context.env.running_time) > duration
            }
        };
        let must_wait = is_catching_up || is_voting;
        if !must_wait && context.elections.timers.budget.get_remaining_count() == 0 {
            return context.elections.timers.schedule(
                region,
                deadline,
                TimerKind::OverBudget,
                trigger,
            );
        }
        let (kind, retry_delay) = match must_wait {
            true => (TimerKind::Waiting, duration),
            false => (TimerKind::Campaigning, self.get_pre_vote_timeout(context)),
        };
        context.elections.timers.schedule(
            region,
            context.env.now + retry_delay.mul_f32(retry_factor),
            kind,
            Trigger::Timeout,
        );
        if !must_wait {
            context.output.counters.increment(Counter::Campaigns);
            context.elections.timers.budget.started_count += 1;
            self.wake(context).rejecting_voters.clear();
            self.adopt_joint_exit(context);
            self.update_group(context, |group| group.campaign());
        }
    }

    /// Ends the campaign once no reachable voter could grant it. This replica has missed a move, and cannot
    /// see the leader. If that one fails, a current voter campaigns. The directory knows whether it was removed.
    pub(crate) fn handle_outdated_candidacy(&mut self, from: Peer, context: &mut Context) {
        // A candidate that holds the exit does not ask the outgoing voter.
        let exit = self.find_joint_exit();
        let descriptor = exit.as_ref().unwrap_or(&self.state.descriptor);
        let Activity::Awake(awake) = &mut self.activity else { return };
        if !awake.group.is_pre_candidate() {
            return;
        }
        awake.rejecting_voters.push(from);
        let mut others = descriptor
            .list_peers()
            .filter(|it| descriptor.can_lead(it.replica) && !awake.rejecting_voters.contains(it));
        if !others.any(|peer| context.env.liveness.can_replicate_to(peer.store)) {
            context.elections.timers.cancel(self.get_region_id());
            context.membership_checks.advance_check_time(context.env.now);
        }
    }

    /// A campaign that the only linked voter has refused no longer counts toward `max_campaigns`. That voter has
    /// the longer log and campaigns instead, so each further refusal starts an election that can succeed.
    pub(crate) fn handle_refused_pre_vote(&self, from: Peer, context: &mut Context) {
        let mut others = self.state.descriptor.list_peers().filter(|peer| *peer != from);
        if !others.any(|peer| context.env.liveness.can_replicate_to(peer.store)) {
            context.elections.timers.end_campaign(self.get_region_id());
        }
    }

    /// Two pre-candidates that grant each other would split the vote, so one abandons its pre-vote.
    /// Only the store IDs decide which: pre-votes mostly cross because the views of eligibility differ.
    pub(super) fn yield_to_candidate(&mut self, candidate: Peer, context: &mut Context) {
        let region = self.get_region_id();
        let is_pre_candidate = match self.get_awake() {
            Some(awake) => awake.group.is_pre_candidate(),
            None => context.elections.timers.is_required(region),
        };
        if !is_pre_candidate || context.env.config.store < candidate.store {
            return;
        }
        if self.get_awake().is_some() {
            self.update_group(context, |group| group.step_down());
        } else {
            context.elections.timers.cancel(region);
            self.postpone_campaign(self.get_turn_duration(context), context);
        }
    }

    /// Repeats a pre-vote at once, because a voter can now grant it.
    pub(crate) fn repeat_pre_vote(&self, context: &mut Context) {
        if self.get_awake().is_some_and(|awake| awake.group.is_pre_candidate()) {
            context.elections.timers.schedule(
                self.get_region_id(),
                context.env.now,
                TimerKind::Waiting,
                Trigger::Timeout,
            );
        }
    }

    /// Returns whether this replica has a leader that a candidate whose log ends at `last` must not depose.
    pub(super) fn has_trusted_leader(&self, last: LogPosition, context: &Context) -> bool {
        let leader =
            if self.is_leader() { Some(context.env.config.store) } else { self.get_claimant() };
        // A leader whose peers have all been replaced gets no claim response that would depose it.
        let is_superseded = last.term > self.get_term();
        !is_superseded && leader.is_some_and(|store| self.get_view(context).is_trusted(store))
    }

    /// Returns whether Raft should see a pre-vote request from `candidate`, whose log ends at `last`.
    pub(crate) fn admit_pre_vote(
        &mut self,
        candidate: Peer,
        next_term: Term,
        last: LogPosition,
        context: &mut Context,
    ) -> bool {
        let is_outdated = last.index < self.get_applied().index;
        // A replica that was added beyond the applied index has a longer log.
        let is_removed =
            is_outdated && self.state.descriptor.find_store(candidate.replica).is_none();
        // The vote itself needs a sync, so a stalled store's pre-vote would only start a hopeless term.
        let can_vote = context.env.liveness.status.health.can_follow();
        // A silent store's request can be from a campaign that has long ended. A live one retries.
        if is_outdated && context.env.liveness.is_silent(candidate.store) {
            context.output.counters.increment(Counter::PreVotesIgnored);
            return false;
        }
        if is_removed || !can_vote || self.has_trusted_leader(last, context) {
            context.output.counters.increment(Counter::PreVotesIgnored);
            if is_outdated && can_vote {
                self.send_message(candidate, RegionBody::CandidateOutdated, &mut context.output);
            }
            return false;
        }
        let group = &self.wake(context).group;
        if group.is_log_up_to_date(last) {
            self.yield_to_candidate(candidate, context);
        } else if !group.is_candidate() && self.may_campaign() {
            // The candidate cannot win this vote, and this may be the only replica that can win.
            context.output.counters.increment(Counter::ForcedCampaigns);
            // The candidate would refuse a pre-vote for a term that it has already entered.
            if !self.is_leader() && self.get_claim().is_none() {
                let term = Term(next_term.0.saturating_sub(1));
                self.update_group(context, |group| group.observe_term(term));
            }
            // A fitter candidate keeps its turn, since it may still get the third vote.
            let view = self.get_view(context);
            let is_fitter = view.get_eligibility(candidate.store)
                < view.get_eligibility(context.env.config.store);
            let mut delay = self.get_rank_delay((!is_fitter).then_some(candidate.store), context);
            // An unfit winner would be replaced in turn, and its entry would outdate the candidate's
            // log again. So a candidate that the leader can catch up gets the time for its retry.
            let liveness = &context.env.liveness;
            let can_catch_up = self
                .get_claimant()
                .is_some_and(|leader| liveness.find_link(leader, candidate.store).is_some());
            if is_fitter
                && can_catch_up
                && view.get_eligibility(liveness.store) == Some(LeaderEligibility::Unfit)
            {
                delay = delay.max(2 * self.get_turn_duration(context));
            }
            // `LeaderEligibility::Unfit` hides the probation of a store whose leader could not commit.
            let has_stalled =
                |store| context.env.liveness.find_probation(store) == Some(Probation::AfterStall);
            if has_stalled(context.env.config.store) && !has_stalled(candidate.store) {
                delay = delay.max(match self.has_faster_majority(context) {
                    true => context.env.config.tuning.get_stall_timeout(),
                    false => self.get_turn_duration(context),
                });
            }
            let deadline = context.env.now + delay;
            context.elections.timers.require_campaign(self.get_region_id(), deadline);
        }
        true
    }
}
