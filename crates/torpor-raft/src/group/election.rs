//! Pre-votes, votes and transfers of leadership.

use torpor_proto::raft::{LogPosition, RaftBody, WonElection};
use torpor_proto::{LogIndex, ReplicaId, Term};

use super::{RaftGroup, Role, Votes};
use crate::{Admission, HardState, Receiver};

impl RaftGroup {
    /// Returns whether a log that ends at `last` is at least as up to date as this one.
    pub fn is_log_up_to_date(&self, last: LogPosition) -> bool {
        let own_last = self.get_last_position();
        (last.term, last.index) >= (own_last.term, own_last.index)
    }

    /// A committed entry can change the configuration, so all must be applied. A snapshot must be durable.
    fn can_campaign(&self) -> bool {
        self.configuration.has_voter(self.id)
            && self.get_applied().index == self.log.get_commit_index()
            && self.log.get_persisted_index() >= self.log.get_base().index
    }

    /// Starts a pre-vote, unless this is the leader or a learner.
    pub fn campaign(&mut self) {
        if self.can_campaign() && !self.is_leader() {
            self.role = Role::PreCandidate(Votes::new());
            let body = RaftBody::PreVoteRequest { last: self.get_last_position() };
            self.request_votes(Term(self.get_term().0 + 1), body);
        }
    }

    fn start_election(&mut self) {
        self.hard_state = HardState { term: Term(self.get_term().0 + 1), vote: Some(self.id) };
        self.role = Role::Candidate(Votes::new());
        let body = RaftBody::VoteRequest { last: self.get_last_position() };
        self.request_votes(self.get_term(), body);
    }

    fn request_votes(&mut self, term: Term, body: RaftBody) {
        for member in self.configuration.list_other_members(self.id) {
            if self.configuration.has_voter(member) {
                self.outbox.push_body(member, term, body.clone());
            }
        }
        self.count_vote(self.id, true);
    }

    fn count_vote(&mut self, from: ReplicaId, is_granted: bool) {
        let (Role::PreCandidate(votes) | Role::Candidate(votes)) = &mut self.role else { return };
        if votes.iter().all(|(voter, _)| *voter != from) {
            votes.push((from, is_granted));
        }
        if self.configuration.is_quorum(|voter| votes.contains(&(voter, true))) {
            if self.is_candidate() { self.become_leader() } else { self.start_election() }
        } else if !self.configuration.is_quorum(|voter| !votes.contains(&(voter, false))) {
            self.step_down();
        }
    }

    /// A follower that knows the leader of its term votes for no other replica in it.
    fn can_vote_for(&self, candidate: ReplicaId) -> bool {
        self.hard_state.vote.map_or(self.get_leader().is_none(), |vote| vote == candidate)
    }

    /// `term` is the one that the candidate would enter, and this replica stays in its own.
    pub(super) fn handle_pre_vote_request(
        &mut self,
        from: ReplicaId,
        term: Term,
        last: LogPosition,
    ) {
        let is_granted = self.is_log_up_to_date(last)
            && (term > self.get_term() || (term == self.get_term() && self.can_vote_for(from)));
        let term = if is_granted { term } else { self.get_term() };
        self.outbox.push_body(from, term, RaftBody::PreVoteResponse { is_granted });
    }

    /// A grant repeats the term of the request, and a refusal has that of its sender.
    pub(super) fn handle_pre_vote_response(
        &mut self,
        from: ReplicaId,
        term: Term,
        is_granted: bool,
    ) {
        if !is_granted {
            self.observe_term(term);
        }
        if term >= self.get_term() && self.is_pre_candidate() {
            self.count_vote(from, is_granted);
        }
    }

    pub(super) fn handle_vote_request(&mut self, from: ReplicaId, term: Term, last: LogPosition) {
        if self.enter_term(term) {
            let is_granted = self.can_vote_for(from) && self.is_log_up_to_date(last);
            if is_granted {
                self.hard_state.vote = Some(from);
            }
            self.send(from, RaftBody::VoteResponse { is_granted });
        }
    }

    pub(super) fn handle_vote_response(&mut self, from: ReplicaId, term: Term, is_granted: bool) {
        if self.enter_term(term) && self.is_candidate() {
            self.count_vote(from, is_granted);
        }
    }

    /// The leader of `term` hands over, so the election needs no pre-vote.
    pub(super) fn handle_transfer(&mut self, term: Term) {
        if self.is_pre_candidate() && term == self.get_term() {
            self.step_down();
        }
        if self.can_campaign()
            && self.enter_term(term)
            && matches!(self.role, Role::Follower { .. })
        {
            self.start_election();
        }
    }

    /// Must precede every input from the winner of `election`. Returns whether that input may be handled.
    pub fn admit_leader(&mut self, leader: ReplicaId, election: WonElection) -> bool {
        let receiver = Receiver {
            id: self.id,
            hard_state: self.hard_state,
            last: self.get_last_position(),
            is_candidate: self.is_candidate(),
        };
        let admission = Admission::decide(receiver, leader, election);
        if let Some(hard_state) = admission.next_state {
            // No append will name a refused leader, and requests must be redirected to it.
            let is_refused = !admission.is_admitted && hard_state.term == election.term;
            self.role = Role::Follower { leader: is_refused.then_some(leader) };
            self.hard_state = hard_state;
        }
        admission.is_admitted
    }

    /// Returns whether a crash would make this leader forget its [`HardState::WINNER_VOTE`].
    pub fn is_win_unsynced(&self) -> bool {
        self.is_leader()
            && self.log.find_term(self.log.get_persisted_index()) != Some(self.get_term())
    }

    /// On a leader that has appended only its first entry, returns the position before that.
    pub fn get_election_position(&self) -> LogPosition {
        let position = self.log.get_position(LogIndex(self.get_last_index().0 - 1));
        assert!(position.term < self.get_term(), "{position:?} is of the leader's term");
        position
    }
}
