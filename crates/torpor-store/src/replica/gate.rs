//! Applies the [rules for two leaders of one term](torpor_raft::Admission) to all that a replica exchanges.
//!
//! Messages and claims leave through [`Replica::is_gated`]. Lists need no such check, since only three
//! voters without a move exchange them. All three enter through [`Replica::admit_leader`].

use torpor_proto::Term;
use torpor_proto::check::Claim;
use torpor_proto::message::{RegionBody, RegionMessage};
use torpor_proto::raft::{LogPosition, RaftBody, RaftMessage, WonElection};
use torpor_proto::region::Peer;
use torpor_raft::{Admission, HardState, Receiver};

use super::follower_link::Gate;
use super::{Activity, Replica, Role};
use crate::Counter;
use crate::election::ListPhase;
use crate::region::Tombstone;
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
    pub(super) fn close_gate(&mut self, election_position: LogPosition) {
        let Role::Leader { links } = &mut self.role else { return };
        for link in links {
            link.gate = Gate::Open(election_position);
            if let Activity::Awake(awake) = &self.activity
                && let configuration = awake.group.get_configuration()
                && configuration.needs_certified_election(self.id, link.peer.replica)
            {
                link.gate = Gate::Closed(election_position);
            }
        }
    }

    /// Returns [`WonElection::last`] for a message to `to`. A former leader asks for no vote.
    pub fn find_election_position(&self, to: Peer) -> Option<LogPosition> {
        let link = self.get_links().iter().find(|link| link.peer == to);
        link.map_or(Some(LogPosition::default()), |link| link.gate.find_election_position())
    }

    /// A follower that refuses its vote has entries that only a certified leader may replace.
    pub(super) fn handle_refused_vote(&mut self, from: Peer, term: Term) {
        if let (true, Role::Leader { links }) = (term == self.get_term(), &mut self.role) {
            for link in links.iter_mut().filter(|link| link.peer == from) {
                link.gate.handle_refused_vote();
            }
        }
    }

    /// Returns whether a follower waits for [`Self::handle_certified`] with any position of this term.
    pub fn has_gated_follower(&self) -> bool {
        self.get_links().iter().any(|link| link.gate.is_closed())
    }

    /// Learns that the stamps of the region's stores are certified, as of a request for `position`.
    pub fn handle_certified(&mut self, position: LogPosition, context: &mut Context) {
        let is_current = self.get_awake().is_some() && position.term == self.get_term();
        let (true, Role::Leader { links }) = (is_current, &mut self.role) else { return };
        let followers = Vec::from_iter(
            links.iter_mut().filter_map(|it| it.gate.handle_certified().then_some(it.peer)),
        );
        self.update_group(context, |group| {
            group.handle_certified(position);
            followers.iter().for_each(|follower| group.retransmit(follower.replica));
        });
    }

    /// To the protocol, the gate equals a loss in the network.
    fn is_gated(&self, to: Peer) -> bool {
        self.get_links().iter().any(|link| link.gate.is_closed() && link.peer == to)
    }

    /// An awake leader repeats the claim in each round until it is accepted. A claim stands until the next
    /// one, so the gate must withdraw it: its last index would otherwise count for later rounds.
    pub fn send_claim(&self, to: Peer, claim: Claim, context: &mut Context) {
        let claim = (!self.is_gated(to)).then_some(claim);
        if claim.is_some() {
            context.output.counters.increment(Counter::Claims);
        }
        context.sessions.send_claim(to.store, self.get_region_id(), claim);
    }

    /// Returns `None` if the gate or [`Self::restrict_body`] drops the message.
    pub fn address_message(&self, to: Peer, body: RegionBody) -> Option<RegionMessage> {
        let (HardState { term, vote }, body) =
            (self.get_hard_state(), self.restrict_body(to, body)?);
        let message = RegionMessage::new(self.get_region_id(), self.id, to.replica, body);
        if vote != Some(HardState::WINNER_VOTE) || is_independent_of_log(&message.body) {
            return Some(message);
        }
        let election = Some(WonElection { term, last: self.find_election_position(to) });
        (!self.is_gated(to)).then_some(RegionMessage { election, ..message })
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
    pub fn admit_message(
        &mut self,
        from: Peer,
        message: &RegionMessage,
        context: &mut Context,
    ) -> bool {
        // Raft takes nothing from a term that has ended, and its answer deposes the sender.
        message.election.is_none_or(|election| self.admit_leader(from, election, context))
            || matches!(&message.body, RegionBody::Raft(it) if it.term < self.get_term())
    }

    /// Returns whether an input from `leader`, which has won `election`, may be handled.
    pub fn admit_leader(
        &mut self,
        leader: Peer,
        election: WonElection,
        context: &mut Context,
    ) -> bool {
        let (phase, group) = (self.get_list_phase(), self.get_awake().map(|awake| &awake.group));
        let receiver = Receiver {
            id: self.id,
            hard_state: self.get_hard_state(),
            last: self.get_last_position(),
            is_candidate: phase == ListPhase::Candidate
                || group.is_some_and(|it| it.is_candidate()),
        };
        let Admission { next_state, is_admitted } =
            Admission::decide(receiver, leader.replica, election);
        match next_state {
            None => {}
            // Only a Raft group can keep an entry of an earlier term.
            Some(hard_state) if is_admitted && group.is_none() && !phase.has_entry() => {
                self.vote_hibernated(ListPhase::Idle, hard_state, context)
            }
            Some(_) => {
                _ = self.update_group(context, |it| it.admit_leader(leader.replica, election))
            }
        }
        if !is_admitted && election.term == self.get_term() {
            self.send_message(leader, create_refusal(election.term), &mut context.output);
        }
        is_admitted
    }
}

fn create_refusal(term: Term) -> RegionBody {
    RegionBody::Raft(RaftMessage { term, body: RaftBody::VoteResponse { is_granted: false } })
}

impl Worker {
    /// Returns whether what a discarded replica has kept of its vote and its log admits `offer`.
    pub(crate) fn admit_offer_at_tombstone(&mut self, from: Peer, offer: &RegionMessage) -> bool {
        let (region, id) = (offer.region, offer.to);
        let tombstone = self.tombstones.get(&region);
        let hard_state = tombstone.and_then(|it| it.find_hard_state(id));
        let Some((hard_state, election)) = hard_state.zip(offer.election) else { return true };
        let last = match tombstone {
            Some(
                Tombstone::Discarded { floor, .. } | Tombstone::DiscardedAtCommit { floor, .. },
            ) => *floor,
            _ => LogPosition::default(),
        };
        let receiver = Receiver { id, hard_state, last, is_candidate: false };
        let Admission { next_state, is_admitted } =
            Admission::decide(receiver, from.replica, election);
        if !is_admitted {
            let body = create_refusal(next_state.unwrap_or(hard_state).term);
            self.context
                .output
                .send(from.store, RegionMessage::new(region, id, from.replica, body));
        }
        is_admitted
    }
}
