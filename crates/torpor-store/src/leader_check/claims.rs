//! Making, accepting and revoking claims.

use torpor_proto::check::{Claim, ClaimIndexes, ClaimResponse};
use torpor_proto::message::RegionBody;
use torpor_proto::raft::{LogPosition, WonElection};
use torpor_proto::region::Peer;
use torpor_proto::{NodeId, Term};

use crate::Counter;
use crate::replica::{AcceptedClaim, Activity, FollowerLink, Hibernated, Replica, Role};
use crate::worker::Context;

impl Replica {
    /// Until the leader has committed an entry in its term, its log can hold entries of earlier terms
    /// whose fate is open, and its commit index can be behind an earlier leader's.
    pub(super) fn get_claim_indexes(&self) -> Option<ClaimIndexes> {
        let indexes = match &self.activity {
            Activity::Hibernated(Hibernated { applied, .. }) => {
                Some(ClaimIndexes { last: applied.index, commit: applied.index })
            }
            Activity::Awake(awake) => {
                let commit = awake.group.get_commit();
                // Only the unfreeze can follow, and it changes no row and no lock.
                let last = match self.state.is_frozen() {
                    true => commit.index,
                    false => awake.group.get_last_index(),
                };
                (commit.term == awake.group.get_term() && awake.group.is_term_safe())
                    .then_some(ClaimIndexes { last, commit: commit.index })
            }
        };
        indexes.filter(|_| self.can_confirm())
    }

    /// Sends the current claim to the follower on `neighbor`, if this replica leads.
    pub(crate) fn announce_claim(&self, neighbor: NodeId, context: &mut Context) {
        let Some(link) = self.get_links().iter().find(|link| link.peer.store == neighbor) else {
            return;
        };
        let indexes =
            self.get_claim_indexes().filter(|_| self.state.descriptor.has_voter(link.peer.replica));
        let is_applied = indexes.is_some_and(|indexes| indexes.commit == self.get_applied().index);
        let claim = Claim {
            leader: self.id,
            recipient: link.peer.replica,
            term: self.get_term(),
            election_position: self.find_election_position(link.peer),
            epoch: self.state.descriptor.epoch,
            indexes,
            empty_entry_count: if is_applied { self.get_empty_entry_count() } else { 0 },
        };
        self.send_claim(link.peer, claim, context);
    }

    /// Ends this term's claims. The withdrawal travels in the next round, before its timestamp counts.
    pub(crate) fn withdraw_claims(&mut self, context: &mut Context) {
        for link in self.get_links() {
            context.sessions.send_claim(link.peer.store, self.get_region_id(), None);
        }
        if let Activity::Awake(awake) = &mut self.activity {
            awake.barriers.end_leadership();
        }
    }

    /// Leadership is held only in memory, so a hibernated replica gives it up without its Raft group.
    pub(crate) fn step_down_hibernated(&mut self, context: &mut Context) {
        self.detach(context);
        self.leave_leader_role(context);
    }

    /// Tells the followers that the last index of the standing claim is committed, so that they can
    /// use that round's timestamp without waiting for the next append or round.
    pub(crate) fn send_commit_notice(&mut self, context: &mut Context) {
        let Activity::Awake(awake) = &mut self.activity else { return };
        let commit = awake.group.get_commit();
        if !awake.barriers.take_due_notice(commit.index) {
            return;
        }
        for FollowerLink { peer, .. } in self.get_links() {
            if context.env.liveness.can_replicate_to(peer.store) {
                self.send_message(*peer, RegionBody::CommitNotice(commit), &mut context.output);
            }
        }
    }

    pub(super) fn handle_claim(
        &mut self,
        from: NodeId,
        claim: Option<Claim>,
        context: &mut Context,
    ) {
        let region = self.get_region_id();
        let Some(claim) = claim.filter(|claim| claim.recipient == self.id) else {
            if self.get_claimant() == Some(from) {
                // In this order the former leader has no rank, so it adds no delay.
                self.postpone_campaign(context.env.config.tuning.election_duration, context);
                // A leader that has closed its gate still leads, and would otherwise count this store's rounds.
                self.revoke_claim(self.get_term(), context);
            }
            return;
        };
        let is_superseded = claim.term < self.get_term();
        // A leader that has been removed learns of its successor only from a rejection. One that a
        // recovery has replaced must not learn the new term.
        let is_removed = is_superseded
            && claim.epoch.count_recoveries() == self.state.descriptor.epoch.count_recoveries();
        // A new leader repeats its claim until this replica has applied the leader's addition.
        if self.state.descriptor.find_peer(from).is_none() && !is_removed {
            return;
        }
        if is_superseded {
            context.output.counters.increment(Counter::ClaimRejections);
            let claim_response = ClaimResponse { region, term: self.get_term(), accepted_at: None };
            return context.sessions.send_claim_response(from, claim_response);
        }
        let leader = Peer { replica: claim.leader, store: from };
        let election = WonElection { term: claim.term, last: claim.election_position };
        let commit = claim.indexes.map(|it| LogPosition { index: it.commit, term: claim.term });
        if !self.admit_leader(leader, election, context)
            || commit.is_some_and(|commit| self.detect_divergence(leader, commit, context))
        {
            return;
        }
        let is_new = self.get_claim().is_none();
        if self.apply_claimed_empty_entries(claim, context) || is_new {
            let accepted_at = Some(self.get_applied().index);
            context
                .sessions
                .send_claim_response(from, ClaimResponse { region, term: claim.term, accepted_at });
        }
        let accepted = AcceptedClaim::new(from, claim.term, claim.indexes);
        self.set_claim(Some(accepted), context);
        if is_new {
            context.elections.timers.cancel(region);
            self.reconcile(context);
        }
        self.observe_claimed_commit(context);
    }

    /// Returns whether this replica is hibernated, and lacked only the entries of elections.
    fn apply_claimed_empty_entries(&mut self, claim: Claim, context: &mut Context) -> bool {
        let Some(ClaimIndexes { commit, .. }) = claim.indexes else { return false };
        let missing_count = commit.0.saturating_sub(self.get_applied().index.0);
        let is_possible = self.get_awake().is_none()
            && (1..=claim.empty_entry_count.into()).contains(&missing_count);
        if is_possible {
            self.apply_empty_entries(LogPosition { index: commit, term: claim.term }, context);
        }
        is_possible
    }

    /// Also runs in every round of an awake follower: its entries can arrive after the claim, which
    /// is not sent again.
    pub(crate) fn observe_claimed_commit(&mut self, context: &mut Context) {
        if let Some(claim) = self.get_claim()
            && let Some(index) = claim.get_commit_index()
        {
            self.observe_commit(LogPosition { index, term: claim.term }, context);
        }
    }

    /// Rejects the held claim, if any. The claim response travels with the next acknowledgement, so the
    /// leader counts no round that this store examines from now on.
    pub(crate) fn revoke_claim(&mut self, superseding_term: Term, context: &mut Context) {
        if let Some(store) = self.get_claimant() {
            context.output.counters.increment(Counter::ClaimRejections);
            let region = self.get_region_id();
            let claim_response =
                ClaimResponse { region, term: superseding_term, accepted_at: None };
            context.sessions.send_claim_response(store, claim_response);
            self.set_claim(None, context);
        }
    }

    fn set_claim(&mut self, claim: Option<AcceptedClaim>, context: &mut Context) {
        assert!(!self.is_leader(), "the leader of region {} got a claim", self.get_region_id());
        self.detach(context);
        self.role = Role::Follower { claim };
    }

    pub(super) fn handle_claim_response(
        &mut self,
        from: NodeId,
        claim_response: ClaimResponse,
        context: &mut Context,
    ) {
        let term = self.get_term();
        if self.is_leader() && claim_response.term > term {
            match self.get_awake() {
                // The new leader's claim can then bring this replica up to date without waking it.
                None => self.step_down_for_term(claim_response.term, context),
                Some(_) => {
                    self.update_group(context, |group| group.observe_term(claim_response.term))
                }
            }
            return;
        }
        let accepted_at = claim_response.accepted_at.filter(|_| claim_response.term == term);
        self.set_acceptance(from, accepted_at.is_some(), context);
        let (region, applied_index) = (self.get_region_id(), self.get_applied().index);
        let is_current = self.get_awake().is_none() && accepted_at == Some(applied_index);
        let Role::Leader { links } = &mut self.role else { return };
        let Some(link) = links.iter_mut().find(|link| link.peer.store == from) else { return };
        link.is_current = is_current;
        if is_current {
            context.sessions.remove_lagging_region(from, region);
        } else if claim_response.accepted_at.is_none() || link.matched_index < applied_index {
            // The follower may also have been dropped, which only an awake leader finds out.
            context.sessions.add_lagging_region(from, region);
        }
    }

    fn set_acceptance(&mut self, follower: NodeId, is_accepting: bool, context: &mut Context) {
        let is_changed =
            |link: &FollowerLink| link.peer.store == follower && link.is_accepting != is_accepting;
        let Some(index) = self.get_links().iter().position(is_changed) else { return };
        self.detach(context);
        if let Role::Leader { links } = &mut self.role {
            links[index].is_accepting = is_accepting;
        }
    }

    /// Discards the claims and claim responses of the session with `neighbor`.
    pub(super) fn end_session(&mut self, neighbor: NodeId, context: &mut Context) {
        self.set_acceptance(neighbor, false, context);
        if self.get_claimant() == Some(neighbor) {
            self.set_claim(None, context);
        }
        self.reconcile(context);
    }
}
