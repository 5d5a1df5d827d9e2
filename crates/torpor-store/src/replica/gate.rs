//! Applies the [rules for two leaders of one term](torpor_raft::Admission) to all that a replica exchanges.
//!
//! Messages and claims leave through [`Replica::is_gated`]. Lists need no such check, since only three
//! voters without a move exchange them. All three enter through [`Replica::admit_leader`].

use torpor_proto::check::Claim;
use torpor_proto::message::{RegionBody, RegionMessage};
use torpor_proto::raft::{LogPosition, RaftBody, RaftMessage};
use torpor_proto::region::Peer;
use torpor_proto::{ReplicaId, Term};
use torpor_raft::{Admission, HardState, Receiver};

use super::{Activity, Replica, Role};
use crate::Counter;
use crate::election::ListPhase;
use crate::worker::{Context, Output, Worker};

/// Returns whether `body` makes its receiver rely on no entry of the sender.
fn is_independent_of_log(body: &RegionBody) -> bool {
    match body {
        RegionBody::Raft(message) => message.body.is_election_message(),
        _ => matches!(
            body,
            RegionBody::CandidateOutdated
                | RegionBody::TermRequest { .. }
                | RegionBody::ReadIndexReply { commit: None, .. }
                | RegionBody::SnapshotChunk { chunk: None, .. }
        ),
    }
}

impl Replica {
    /// Runs on a new leader. A follower that is added later needs no gate: the commit hold keeps that
    /// entry back until the election cannot be repeated.
    pub(super) fn close_gate(&mut self) {
        if let (Role::Leader { links }, Activity::Awake(awake)) = (&mut self.role, &self.activity) {
            let configuration = awake.group.get_configuration();
            for link in links {
                link.is_gated = configuration.needs_certified_election(self.id, link.peer.replica);
            }
        }
    }

    /// Returns whether a follower waits for [`Self::handle_certified`] with any position of this term.
    pub fn has_gated_follower(&self) -> bool {
        self.get_links().iter().any(|link| link.is_gated)
    }

    /// Learns that the stamps of the region's stores are certified, as of a request for `position`.
    pub fn handle_certified(&mut self, position: LogPosition, context: &mut Context) {
        let is_current = self.get_awake().is_some() && position.term == self.get_term();
        let (true, Role::Leader { links }) = (is_current, &mut self.role) else { return };
        let followers = Vec::from_iter(
            links.iter_mut().filter_map(|it| std::mem::take(&mut it.is_gated).then_some(it.peer)),
        );
        self.update_group(context, |group| {
            group.handle_certified(position);
            followers.iter().for_each(|follower| group.retransmit(follower.replica));
        });
    }

    /// To the protocol, the gate equals a loss in the network.
    fn is_gated(&self, to: Peer) -> bool {
        self.get_links().iter().any(|link| link.is_gated && link.peer == to)
    }

    /// An awake leader repeats the claim in each round until it is accepted.
    pub fn send_claim(&self, to: Peer, claim: Claim, context: &mut Context) {
        if !self.is_gated(to) {
            context.output.counters.increment(Counter::Claims);
            context.sessions.send_claim(to.store, self.get_region_id(), Some(claim));
        }
    }

    /// Returns `None` if the gate drops the message.
    pub fn address_message(&self, to: Peer, body: RegionBody) -> Option<RegionMessage> {
        let HardState { term, vote } = self.get_hard_state();
        let message = RegionMessage::new(self.get_region_id(), self.id, to.replica, body);
        if vote != Some(HardState::WINNER_VOTE) || is_independent_of_log(&message.body) {
            return Some(message);
        }
        (!self.is_gated(to)).then_some(RegionMessage { won_term: Some(term), ..message })
    }

    pub fn send_message(&self, to: Peer, body: RegionBody, output: &mut Output) {
        if let Some(message) = self.address_message(to, body) {
            output.send(to.store, message);
        }
    }

    pub fn send_message_after_sync(&self, to: Peer, body: RegionBody, output: &mut Output) {
        if let Some(message) = self.address_message(to, body) {
            output.send_after_sync(to.store, message);
        }
    }

    /// Returns whether `message` may be handled.
    pub fn admit_message(&mut self, message: &RegionMessage, context: &mut Context) -> bool {
        // Raft takes nothing from a term that has ended, and its answer deposes the sender.
        message.won_term.is_none_or(|term| self.admit_leader(message.from, term, context))
            || matches!(message.body, RegionBody::Raft(_))
    }

    /// Returns whether an input from `leader`, which has won `term`, may be handled.
    pub fn admit_leader(&mut self, leader: ReplicaId, term: Term, context: &mut Context) -> bool {
        let phase = self.get_list_phase();
        let receiver = Receiver {
            id: self.id,
            hard_state: self.get_hard_state(),
            applied_term: self.get_applied().term,
            is_candidate: phase == ListPhase::Candidate
                || self.get_awake().is_some_and(|awake| awake.group.is_candidate()),
        };
        let Admission { next_state, is_admitted } = Admission::decide(receiver, leader, term);
        let Some(hard_state) = next_state else { return is_admitted };
        // Only a Raft group can keep an entry of an earlier term.
        if self.get_awake().is_some() || phase.has_entry() || !is_admitted {
            return self.update_group(context, |group| group.admit_leader(leader, term));
        }
        self.vote_hibernated(ListPhase::Idle, hard_state, context);
        true
    }
}

impl Worker {
    /// Returns whether the vote that a discarded replica has kept admits `offer`. A refusal deposes its sender.
    pub(crate) fn admit_offer_at_tombstone(&mut self, from: Peer, offer: &RegionMessage) -> bool {
        let (region, id) = (offer.region, offer.to);
        let hard_state = self.tombstones.get(&region).and_then(|it| it.find_hard_state(id));
        let Some((hard_state, term)) = hard_state.zip(offer.won_term) else { return true };
        let receiver = Receiver { id, hard_state, applied_term: Term(0), is_candidate: false };
        let Admission { next_state, is_admitted } = Admission::decide(receiver, from.replica, term);
        if !is_admitted {
            let body = RegionBody::Raft(RaftMessage {
                term: next_state.unwrap_or(hard_state).term,
                body: RaftBody::VoteResponse { is_granted: false },
            });
            self.context
                .output
                .send(from.store, RegionMessage::new(region, id, from.replica, body));
        }
        is_admitted
    }
}
