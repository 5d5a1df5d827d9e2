//! Drives a replica's Raft group: messages in, log writes and messages out, and retransmission.

use std::mem;
use std::time::Duration;

use torpor_proto::check::{Congestion, Probation};
use torpor_proto::message::RegionBody;
use torpor_proto::raft::{LogPosition, RaftBody, RaftMessage};
use torpor_proto::region::Peer;
use torpor_proto::{LogIndex, RegionId};
use torpor_raft::{Outgoing, RaftGroup};

use super::{Activity, Awake, Replica, Role};
use crate::Counter;
use crate::lifecycle::{build_offer, is_offer_urgent};
use crate::region::LogItem;
use crate::stored_log::ReadPurpose;
use crate::worker::{Context, Environment};

/// A leader sends again to a follower that has acknowledged nothing new for this many rounds.
const RETRANSMIT_ROUNDS: u32 = 3;
/// The further rounds for a congested follower. The append most likely waits in its queue, which
/// each copy would lengthen.
const CONGESTED_RETRANSMIT_ROUNDS: u32 = 6;

impl Awake {
    /// Returns a lower bound of the number of consecutive empty entries that precede the log.
    pub fn count_empty_entries_before_log(&self) -> u8 {
        let (index, count) = self.empty_prefix;
        if self.group.get_log_start().index == index { count } else { 0 }
    }

    /// Has the worker collect the group's output at its next flush.
    pub fn mark_touched(&mut self, region: RegionId, context: &mut Context) {
        if !mem::replace(&mut self.is_touched, true) {
            context.regions.touched.push(region);
        }
    }
}

impl Replica {
    pub fn handle_raft_message(
        &mut self,
        from: Peer,
        mut message: RaftMessage,
        context: &mut Context,
    ) {
        let floors = &context.env.vote_floors;
        if !floors.admits_message(self.get_region_id(), &message.body, || self.get_last_position())
        {
            return;
        }
        if let RaftBody::AppendAccepted { index } = &mut message.body {
            *index = context.log_only_followers.limit_acceptance(self, from.replica, *index);
        }
        if let RaftBody::PreVoteRequest { last } = message.body {
            if !self.admit_pre_vote(from, message.term, last, context) {
                return;
            }
            // The candidate may not know that the joint configuration has ended. It would then need
            // this replica's vote, and a demoted replica with a longer log cannot lead instead.
            if !self.state.descriptor.can_lead(self.id) {
                let notice = RegionBody::CommitNotice(self.get_applied());
                self.send_message(from, notice, &mut context.output);
            }
        } else if message.term < self.get_applied().term {
            // A delayed message. Its sender learns of the later term from a claim response, or has been removed.
            return;
        }
        if self.find_replica(from.replica).is_none() {
            self.wake(context).unknown_peer = Some(from);
        }
        if message.body == (RaftBody::VoteResponse { is_granted: false }) {
            self.handle_refused_vote(from, message.term);
        }
        if message.body == (RaftBody::PreVoteResponse { is_granted: false }) {
            self.handle_refused_pre_vote(from, context);
        }
        if message.body == RaftBody::TimeoutNow {
            let region = self.get_region_id();
            let awake = self.wake(context);
            awake.deferred_transfer = Some(Box::new((from.replica, message)));
            return awake.mark_touched(region, context);
        }
        self.update_group(context, |group| group.handle_message(from.replica, message));
    }

    pub fn handle_replica_created(&mut self, from: Peer, context: &mut Context) {
        self.set_creation_deferred(from, false);
        if self.get_links().iter().any(|link| link.peer == from) {
            self.update_group(context, |group| group.retransmit(from.replica));
        }
        self.repeat_pre_vote(context);
    }

    /// Wakes the replica and runs `update`. Every input that can change the group's term or role goes
    /// through here, so a claim is revoked or withdrawn in the same step, before any message leaves.
    pub fn update_group<T>(
        &mut self,
        context: &mut Context,
        update: impl FnOnce(&mut RaftGroup) -> T,
    ) -> T {
        let region = self.get_region_id();
        let awake = self.wake(context);
        awake.mark_touched(region, context);
        let group = &mut awake.group;
        let previous = (group.get_term(), group.get_leader());
        let result = update(group);
        let (term, leader) = (group.get_term(), group.get_leader());
        if let Some(peer) = group.take_divergence().and_then(|it| self.find_replica(it)) {
            self.report_divergence(peer, context);
        }
        if (term, leader) == previous {
            return result;
        }
        if self.is_leader() {
            self.leave_leader_role(context);
        }
        if self.get_claim().is_some_and(|claim| claim.term < term) {
            self.revoke_claim(term, context);
        }
        if leader == Some(self.id) {
            let election_position = self.wake(context).group.get_election_position();
            self.win_election(election_position, context);
        } else if let Some(leader) = leader.and_then(|leader| self.find_replica(leader))
            && context.env.liveness.is_answering(leader.store)
            // The queued appends of a stalled leader still arrive after it has stepped down.
            && (term > self.get_applied().term || context.env.liveness.find_probation(leader.store) != Some(Probation::AfterStall))
        {
            self.await_claim(context.env.config.tuning.get_response_timeout(), context);
        } else if term > previous.0 {
            self.await_claim(self.draw_election_timeout(context), context);
        }
        result
    }

    fn await_claim(&self, timeout: Duration, context: &mut Context) {
        if self.get_claim().is_none() {
            self.postpone_campaign(timeout, context);
        }
    }

    pub fn win_election(&mut self, election_position: LogPosition, context: &mut Context) {
        context.output.counters.increment(Counter::Elections);
        context.elections.timers.cancel(self.get_region_id());
        if self.get_awake().is_some() {
            context.elections.timers.budget.record_win();
        }
        self.request_failover_round(context);
        assert!(self.get_claim().is_none(), "region {} has two leaders", self.get_region_id());
        // The preferred leader may have lost the region to a fault that the checks do not show.
        let preferred_store = self.state.descriptor.voters[0].store;
        context
            .sessions
            .delay_returns(preferred_store, context.env.config.tuning.leader_return_delay);
        self.confirm_inherited_split();
        self.take_leader_role(LogIndex(0), context);
        self.close_gate(election_position);
        self.query_inherited_locks(context);
    }

    /// After a failure the resolved timestamp is already late. After a transfer it is not, and a stream of
    /// transfers would multiply the rounds of this store and of all its neighbors.
    pub(super) fn request_failover_round(&self, context: &mut Context) {
        let voters = &self.state.descriptor.voters;
        context.output.needs_extra_round |= voters
            .iter()
            .any(|voter| context.env.liveness.is_suspected(voter.store))
            || self.resolved_ts < context.env.round_ts.saturating_sub(context.env.get_rounds(5));
    }

    pub fn leave_leader_role(&mut self, context: &mut Context) {
        context.output.counters.increment(Counter::StepDowns);
        context.regions.leader_count -= 1;
        context.expiries.remove_leader(self.get_region_id());
        self.withdraw_claims(context);
        self.role = Role::Follower { claim: None };
        if self.get_awake().is_none() {
            context.stored_logs.release_log(self.get_region_id(), &mut context.output);
        }
        self.close_pipeline(context);
        context.borrow_reader().resume_deferred_reads(self);
        self.await_claim(context.env.config.tuning.election_duration, context);
    }

    /// On a follower, learns that the entry at `commit` is committed.
    pub fn observe_commit(&mut self, commit: LogPosition, context: &mut Context) {
        if self.find_listed_entry() == Some(commit) {
            self.apply_empty_entries(commit, context);
        }
        if let Activity::Awake(awake) = &mut self.activity
            && commit.index > awake.group.get_commit().index
            && !awake.group.is_leader()
        {
            awake.group.observe_commit(commit);
            awake.mark_touched(self.state.descriptor.id, context);
        }
    }

    /// A candidate that learns of a commit can offer a newer snapshot to a voter that refused one.
    pub fn handle_commit_notice(&mut self, commit: LogPosition, context: &mut Context) {
        let get_commit = |replica: &Self| replica.get_awake().map(|it| it.group.get_commit());
        let previous_commit = get_commit(self);
        self.observe_commit(commit, context);
        if get_commit(self) != previous_commit {
            self.repeat_pre_vote(context);
        }
    }

    pub fn handle_persisted(&mut self, position: LogPosition, context: &mut Context) {
        if let Activity::Awake(awake) = &mut self.activity {
            awake.group.handle_persisted(position);
            if awake.group.is_leader() {
                awake.mark_touched(self.state.descriptor.id, context);
            }
        }
        if let Some((from, message)) = context.log_only_followers.find_deferred_acceptance(self) {
            self.handle_raft_message(from, message, context);
        }
    }

    /// Writes the group's new entries, sends its messages, and applies what is committed.
    pub fn advance(&mut self, context: &mut Context) {
        let Activity::Awake(awake) = &mut self.activity else { return };
        let region = self.state.descriptor.id;
        awake.is_touched = false;
        if let Some(append) = awake.group.take_log_append() {
            awake.log_sequence = context.output.log.get_next_sequence();
            awake.last_active_at = context.env.now;
            context
                .output
                .log
                .after_sync
                .persisted
                .extend(append.get_last_position().map(|last| (region, last)));
            context.output.log.items.push(LogItem::Append { region, append });
        }
        self.release_safe_offer(context);
        self.send_outgoing(context);
        self.apply_committed(context);
        if let Activity::Awake(awake) = &mut self.activity
            && awake.group.get_applied().index == awake.group.get_commit().index
            && let Some(transfer) = awake.deferred_transfer.take()
        {
            let (from, message) = *transfer;
            self.update_group(context, |group| group.handle_message(from, message));
        }
        if let Activity::Awake(awake) = &mut self.activity
            && awake.group.has_output()
        {
            awake.mark_touched(region, context);
        }
    }

    fn send_outgoing(&mut self, context: &mut Context) {
        let Activity::Awake(awake) = &mut self.activity else { return };
        if let Some(request) = awake.group.find_read_request() {
            context.stored_logs.request_read(
                self.state.descriptor.id,
                request,
                ReadPurpose::Append,
            );
        }
        awake.group.merge_acceptances();
        // After a crash it would admit another winner of the term, although a follower holds its entries.
        let is_win_unsynced = awake.group.is_win_unsynced();
        while let Activity::Awake(awake) = &mut self.activity
            && let Some(outgoing) = awake.group.poll_outgoing()
        {
            let (Outgoing::Message { to, .. } | Outgoing::Snapshot { to }) = outgoing;
            let Some(peer) = self.find_replica(to) else { continue };
            let Outgoing::Message { message, needs_sync, .. } = outgoing else {
                self.send_offer(peer, context);
                continue;
            };
            let body = self.wrap_raft_message(message);
            match needs_sync || is_win_unsynced {
                true => self.send_message_after_sync(peer, body, &mut context.output),
                false => self.send_message(peer, body, &mut context.output),
            }
        }
    }

    pub fn send_offer(&mut self, to: Peer, context: &mut Context) {
        let is_urgent = is_offer_urgent(self, to.replica, &context.sessions, &context.env);
        let is_data_needed =
            context.log_only_followers.is_data_needed(self.get_region_id(), to.replica);
        let offer = build_offer(self, is_urgent, is_data_needed, &context.env);
        self.send_built_offer(to, offer, context);
    }

    /// An urgent offer that may not precede its data moves the pull of `to` ahead of its store's backlog.
    pub fn send_blocking_offer(&mut self, to: Peer, context: &mut Context) {
        self.send_built_offer(to, build_offer(self, true, true, &context.env), context);
    }

    fn send_built_offer(&mut self, to: Peer, offer: RegionBody, context: &mut Context) {
        let applied_index = self.get_applied().index;
        if let Role::Leader { links } = &mut self.role
            && let Some(link) = links.iter_mut().find(|link| link.peer == to)
        {
            (link.has_offer, link.offered_index) = (true, applied_index);
        }
        let Some(offer) = self.hold_unsafe_offer(to, offer) else {
            return self.request_certification(context);
        };
        match self.has_unconfirmed_recovery() {
            true => self.send_message_after_sync(to, offer, &mut context.output),
            false => self.send_message(to, offer, &mut context.output),
        }
    }

    /// Counts a request of `follower` for a chunk as progress.
    pub fn record_pull(&mut self, follower: Peer, env: &Environment) {
        let (descriptor, applied_index) = (&self.state.descriptor, self.get_applied().index);
        let has_other_majority = !descriptor.is_joint()
            && self.get_links().iter().any(|link| {
                link.peer != follower
                    && descriptor.has_voter(link.peer.replica)
                    && link.matched_index >= applied_index
                    && env.liveness.can_replicate_to(link.peer.store)
            });
        // The next commit waits for this transfer, and another leader would only repeat it.
        if let Activity::Awake(awake) = &mut self.activity
            && descriptor.can_lead(follower.replica)
            && !has_other_majority
        {
            awake.commit_progress.1 = env.running_time;
        }
        if let Role::Leader { links } = &mut self.role {
            links.iter_mut().for_each(|link| link.has_pulled |= link.peer == follower);
        }
    }

    /// Once a round: retransmits to followers without progress.
    pub fn check_replication(&mut self, context: &mut Context) {
        self.end_obsolete_deferral(context);
        // In an idle region, a pull that advances needs another offer only to become log-only.
        let pulling_followers = self
            .get_links()
            .iter()
            .filter(|link| link.has_pulled && self.is_past_hibernation_delay(context));
        let pulling_follower = pulling_followers
            .map(|link| link.peer.replica)
            .find(|it| !is_offer_urgent(self, *it, &context.sessions, &context.env));
        // If a merge has absorbed the region in this store's absence, no replica is left to reject the claim.
        let may_be_removed = context.env.liveness.status.probation == Some(Probation::AfterAbsence)
            && self.needs_membership_check(context);
        let Activity::Awake(awake) = &mut self.activity else { return };
        let links = match &mut self.role {
            Role::Leader { links } => &mut links[..],
            Role::Follower { .. } => &mut [],
        };
        for link in links {
            let follower = link.peer.replica;
            let matched_index = awake.group.get_matched_index(follower);
            let has_progress =
                mem::replace(&mut link.matched_index, matched_index) != matched_index;
            link.has_pulled &= !has_progress;
            link.has_offer &= !has_progress && matched_index < awake.group.get_last_index();
            let is_first_probe = mem::take(&mut link.is_first_probe_due);
            let next_retransmit_at = context.env.now + context.env.get_rounds(RETRANSMIT_ROUNDS);
            // A follower that ignores its claim may have dropped its replica, which an append reveals.
            let is_unclaimed =
                !link.is_accepting && context.env.liveness.is_answering(link.peer.store);
            if matched_index == awake.group.get_last_index() && !is_unclaimed {
                link.retransmit_at = None;
                continue;
            }
            let is_reachable = context.env.liveness.can_replicate_to(link.peer.store)
                && !link.is_creation_deferred;
            if !is_reachable {
                awake.group.pause_replication(follower);
                if self.state.descriptor.has_voter(follower) {
                    context
                        .sessions
                        .record_stalled_voter(link.peer.store, self.state.descriptor.id);
                }
                link.retransmit_at = Some(context.env.now);
                continue;
            }

            let neighbor = context.env.liveness.find_answering(link.peer.store);
            let backoff = match neighbor.is_some_and(|it| it.congestion >= Congestion::Storage) {
                true if !is_first_probe => context.env.get_rounds(CONGESTED_RETRANSMIT_ROUNDS),
                _ => Duration::ZERO,
            };
            match link.retransmit_at {
                Some(deadline) if !has_progress && context.env.now < deadline + backoff => continue,
                Some(_) if !has_progress => {
                    // Before its first probe, a follower has had nothing to answer. One that lacks
                    // the split is reported after `RETRANSMIT_ROUNDS`, as for any other entry.
                    if !is_first_probe && self.state.descriptor.has_voter(follower) {
                        context
                            .sessions
                            .record_stalled_voter(link.peer.store, self.state.descriptor.id);
                    }
                    context.membership_checks.add(self.state.descriptor.id, context.env.now);
                    if may_be_removed {
                        context.membership_checks.advance_check_time(context.env.now);
                    }
                    link.has_pulled = false;
                    if pulling_follower != Some(follower) {
                        context.output.counters.increment(Counter::Retransmissions);
                        awake.group.retransmit_if_lost(follower);
                        awake.mark_touched(self.state.descriptor.id, context);
                    }
                }
                _ => {}
            }
            link.retransmit_at = Some(next_retransmit_at);
        }
    }
}
