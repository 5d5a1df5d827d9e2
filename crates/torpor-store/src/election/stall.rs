//! A leader that commits nothing, or commits late, steps down, and its store goes on probation.

use std::time::Duration;

use thin_vec::ThinVec;
use torpor_proto::LogIndex;
use torpor_proto::check::{Congestion, LinkState, Probation};

use super::{LeaderEligibility, ListPhase};
use crate::Counter;
use crate::liveness::SATURATED_TIMEOUT_FACTOR;
use crate::replica::{Activity, Replica};
use crate::worker::Context;

/// With this many late leaders in one worker, the fault is the store's and not a region's.
const MIN_LATE_LEADER_COUNT: usize = 8;
const CONGESTED_TIMEOUT_FACTOR: u32 = 4;

/// A leader's last index and the running time, for each round whose entries are not all committed.
#[derive(Default)]
pub(crate) struct UncommittedRounds(ThinVec<(LogIndex, Duration)>);

impl UncommittedRounds {
    /// Returns how long the oldest uncommitted entry has waited.
    fn record_round(&mut self, commit: LogIndex, last: LogIndex, now: Duration) -> Duration {
        self.0.retain(|(index, _)| *index > commit);
        if last > self.0.last().map_or(commit, |(index, _)| *index) {
            self.0.push((last, now));
        }
        self.0.first().map_or(Duration::ZERO, |(_, time)| now - *time)
    }
}

impl Context {
    /// Once a round. Returns whether the store should give up all its leaderships. If they left one by
    /// one, the rest would keep its links saturated, and commit just within the stall timeout.
    pub(crate) fn take_late_commits(&mut self) -> bool {
        // Syncs that are late here too are no evidence that another store would do better.
        let sync_wait = self.output.log.get_sync_wait(self.env.running_time);
        std::mem::take(&mut self.elections.late_leader_count) >= MIN_LATE_LEADER_COUNT
            && sync_wait <= self.env.get_rounds(2)
    }

    /// Treats slow links as a stall. If the leaders' own traffic saturates them, they recover as soon as
    /// the store leads nothing, and only a growing probation keeps the leaderships from cycling.
    pub(super) fn check_own_links(&mut self) {
        let liveness = &self.env.liveness;
        self.elections.has_stalled_leader |= !liveness.is_suspected(liveness.store)
            && liveness.status.links.iter().any(|(_, link)| *link == LinkState::Slow)
            && self.elections.voter_sets.get_eligibility(liveness.store)
                == LeaderEligibility::Unfit;
    }
}

impl Replica {
    /// Once a round. A leader that commits nothing although a follower could acknowledge has a fault
    /// that the checks do not show. So may one that hears neither follower, since they may still
    /// hear it.
    pub(crate) fn check_commit_progress(&mut self, context: &mut Context) {
        let mut links = self.get_links().iter();
        let can_commit = context.env.liveness.status.health.can_follow()
            && links.any(|link| context.env.liveness.can_replicate_to(link.peer.store));
        let may_step_down =
            self.is_leader() && (can_commit || !self.has_answering_majority(&context.env.liveness));
        // A merge over fast links ends within the stall timeout, unless its messages do not reach this leader.
        // After one election the freeze is no longer the last entry, so a blocked target causes no more.
        let awaits_merge = self.state.is_frozen()
            && self.get_empty_entry_count() == 0
            && !self.has_slow_link(context)
            && self.has_faster_majority(context);
        let has_saturated_followers = can_commit && self.are_followers_saturated(context);
        let Activity::Awake(awake) = &mut self.activity else { return };
        let commit_index = awake.group.get_majority_index();
        let has_uncommitted_entry = commit_index < awake.group.get_last_index();
        // A frozen source waits for a message, which a store on probation may never get. Its target's
        // leader may already have used up most of the time.
        let is_frozen_on_probation = self.state.is_frozen()
            && context.env.liveness.status.probation == Some(Probation::AfterStall);
        let is_waiting =
            may_step_down && (has_uncommitted_entry || is_frozen_on_probation || awaits_merge);
        if !is_waiting || awake.commit_progress.0 != commit_index {
            awake.commit_progress = (commit_index, context.env.running_time);
        }
        let timeout = if is_frozen_on_probation {
            context.env.get_rounds(4)
        } else {
            context.env.config.tuning.get_stall_timeout()
        };
        let now = context.env.running_time;
        if !is_waiting {
            return awake.uncommitted_rounds.0.clear();
        }
        let commit_wait =
            awake.uncommitted_rounds.record_round(commit_index, awake.group.get_last_index(), now);
        let progress_wait = now - awake.commit_progress.1;
        let is_late = commit_wait > context.env.config.tuning.get_response_timeout()
            && self.has_faster_majority(context);
        context.elections.late_leader_count += usize::from(is_late);
        // Without a faster majority, an election would only add to the queues that delay the commit.
        let is_congested =
            can_commit && has_uncommitted_entry && now < context.elections.congestion_end;
        let progress_timeout = if is_congested {
            timeout * CONGESTED_TIMEOUT_FACTOR
        } else if has_saturated_followers && has_uncommitted_entry {
            timeout * SATURATED_TIMEOUT_FACTOR
        } else {
            timeout
        };
        if progress_wait > progress_timeout || (is_late && commit_wait > timeout) {
            context.output.counters.increment(Counter::StalledLeaders);
            context.elections.has_stalled_leader |= can_commit && has_uncommitted_entry;
            context.output.needs_extra_round = true;
            self.update_group(context, |group| group.step_down());
            self.postpone_campaign(self.get_abstention_duration(context), context);
        }
    }

    /// Returns whether every follower that could acknowledge an entry is saturated.
    fn are_followers_saturated(&self, context: &Context) -> bool {
        let liveness = &context.env.liveness;
        let stores = self.get_links().iter().map(|link| link.peer.store);
        stores
            .filter(|store| liveness.can_replicate_to(*store))
            .all(|store| liveness.is_saturated(store))
    }

    /// Returns how long a stalled leader leaves the election to the others. With its longer log it would
    /// win again, while they may first have to create a voter.
    fn get_abstention_duration(&self, context: &Context) -> Duration {
        match self.has_faster_majority(context) {
            true => context.env.config.tuning.get_stall_timeout(),
            false => context.env.config.tuning.get_response_timeout(),
        }
    }

    /// Returns whether two other voters can be expected to commit sooner than this leader. Under a load
    /// that is too high for every store, the followers are congested or saturated, or all end up on probation.
    pub(super) fn has_faster_majority(&self, context: &Context) -> bool {
        let (view, liveness) = (self.get_view(context), &context.env.liveness);
        let followers = self.state.descriptor.voters.iter().map(|voter| voter.store).filter(|it| {
            liveness.find_answering(*it).is_some_and(|it| it.congestion < Congestion::Storage)
                && !liveness.is_saturated(*it)
        });
        followers.clone().any(|successor| {
            let is_fast = |voter| liveness.find_link(voter, successor) == Some(LinkState::Good);
            view.get_eligibility(successor)
                < Some(LeaderEligibility::OnProbation(Probation::AfterStall))
                && followers.clone().any(is_fast)
        })
    }

    /// Returns whether this replica has won a listed election, and no
    /// voter has accepted its entry although it has links to both.
    pub(super) fn is_listed_append_pending(&self, context: &Context) -> bool {
        let mut voters = self.state.descriptor.voters.iter().filter(|it| it.replica != self.id);
        self.get_list_phase() == ListPhase::Elected
            && voters.all(|voter| context.env.liveness.can_replicate_to(voter.store))
    }

    /// Treats the winner as a stalled leader. With its longer log it would otherwise win again.
    pub(super) fn abandon_listed_election(&mut self, context: &mut Context) {
        // Waking ends the list phase, so the next timer starts an ordinary campaign.
        self.wake(context);
        context.output.counters.increment(Counter::StalledLeaders);
        context.elections.has_stalled_leader = true;
        context.output.needs_extra_round = true;
        self.postpone_campaign(self.get_abstention_duration(context), context);
    }
}
