//! The rules that keep the two leaders of one term apart.
//!
//! A voter whose old disk lacks its vote can elect a second leader, until its stamp is certified. The two
//! leaders' entries differ at equal positions, so no replica may take anything from both.
//!
//! - A replica admits only the winner for which it has voted. Any input from a winner requests that vote.
//!   The logs are compared as for any vote, since the old disk may have accepted more from an earlier leader.
//! - A second election does not need every replica. The others get nothing until the certification.
//!
//! The first leader has seen the lost stamp, so it stops before it hears from the second.

use torpor_proto::raft::{LogPosition, WonElection};
use torpor_proto::{ReplicaId, Term};

use crate::{Configuration, DurableState, HardState};

impl Configuration {
    /// Returns whether a leader that this configuration has elected must send `follower` nothing until its
    /// voters' stamps are certified. Otherwise every election needs one of the two.
    ///
    /// Each half counts by itself, since a rival may not have entered a joint configuration, or may have left it.
    pub fn needs_certified_election(&self, leader: ReplicaId, follower: ReplicaId) -> bool {
        [&self.voters, &self.outgoing_voters].into_iter().any(|half| {
            let other_voters = half.iter().filter(|voter| ![leader, follower].contains(voter));
            2 * other_voters.count() > half.len()
        })
    }
}

impl DurableState {
    /// Treats a candidacy of `id` that a crash has interrupted as won, since a follower may hold entries that
    /// were not synced. A host needs this unless it sends none while [`crate::RaftGroup::is_win_unsynced`].
    pub fn assume_unsynced_win(&mut self, id: ReplicaId) {
        let last_term = self.entries.last().map_or(self.applied.term, |entry| entry.term);
        if self.hard_state.vote == Some(id) && last_term < self.hard_state.term {
            self.hard_state.vote = Some(HardState::WINNER_VOTE);
        }
    }
}

/// A replica that has an input from the winner of an election.
#[derive(Clone, Copy)]
pub struct Receiver {
    pub id: ReplicaId,
    pub hard_state: HardState,
    pub last: LogPosition,
    pub is_candidate: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Admission {
    /// The receiver first becomes a follower with this state.
    pub next_state: Option<HardState>,
    /// A receiver that refuses the input, and stays in its term, waits for the certification.
    pub is_admitted: bool,
}

impl Admission {
    /// Decides what `receiver` does with an input from `leader`, which has won `election`.
    pub fn decide(receiver: Receiver, leader: ReplicaId, election: WonElection) -> Self {
        let (Receiver { id, hard_state, last, is_candidate }, term) = (receiver, election.term);
        let is_ahead = last.term < term
            && election.last.is_some_and(|it| (last.term, last.index) > (it.term, it.index));
        let (next_state, is_admitted) = match hard_state.vote.filter(|_| term == hard_state.term) {
            _ if term < hard_state.term => return Self { next_state: None, is_admitted: false },
            // Every candidate for `term` has a shorter log. This spares a new region's first term a write.
            None if last.term == term => (hard_state, true),
            None => (HardState { term, vote: (!is_ahead).then_some(leader) }, !is_ahead),
            Some(vote) if vote == leader => (hard_state, true),
            Some(vote) if vote == id => (hard_state, !is_ahead),
            // Ignoring `leader` would not do: the vote may have gone to a candidate that lost.
            Some(_) => (HardState { term: Term(term.0 + 1), vote: None }, false),
        };
        Self {
            next_state: (is_candidate || next_state != hard_state).then_some(next_state),
            is_admitted,
        }
    }
}

#[cfg(test)]
mod tests {
    use torpor_proto::LogIndex;
    use torpor_proto::raft::{RaftBody, RaftMessage};

    use super::*;
    use crate::RaftGroup;

    const CERTIFIED_ELECTION: WonElection = WonElection { term: Term(2), last: None };
    const GRANT: RaftMessage =
        RaftMessage { term: Term(2), body: RaftBody::VoteResponse { is_granted: true } };

    fn create_follower() -> RaftGroup {
        let applied = LogPosition { index: LogIndex(1), term: Term(1) };
        let state = DurableState::new(HardState { term: Term(1), vote: None }, applied);
        RaftGroup::new(ReplicaId(1), Configuration::from_voters([1, 2, 3].map(ReplicaId)), state)
    }

    fn create_candidate() -> RaftGroup {
        let mut group = create_follower();
        let transfer = RaftMessage { term: Term(1), body: RaftBody::TimeoutNow };
        group.handle_message(ReplicaId(2), transfer);
        group.take_log_append();
        group.drain_outgoing().for_each(drop);
        group
    }

    #[test]
    fn longer_log_admits_only_a_certified_winner() {
        for mut group in [create_follower(), create_candidate()] {
            let election = WonElection { last: Some(LogPosition::default()), ..CERTIFIED_ELECTION };
            assert!(!group.admit_leader(ReplicaId(2), election));
            assert!(group.admit_leader(ReplicaId(2), CERTIFIED_ELECTION));
        }
    }

    #[test]
    fn follower_admits_one_winner_of_a_term() {
        let mut group = create_follower();
        assert!(group.admit_leader(ReplicaId(2), CERTIFIED_ELECTION));
        assert!(!group.admit_leader(ReplicaId(3), CERTIFIED_ELECTION));
        assert_eq!(group.get_hard_state(), HardState { term: Term(3), vote: None });
        assert!(!group.admit_leader(ReplicaId(2), CERTIFIED_ELECTION));
    }

    #[test]
    fn candidate_that_has_admitted_a_winner_does_not_win() {
        let mut group = create_candidate();
        assert!(group.admit_leader(ReplicaId(2), CERTIFIED_ELECTION));
        group.handle_message(ReplicaId(3), GRANT);
        assert!(!group.is_leader());
    }

    #[test]
    fn restarted_candidate_admits_no_other_winner_of_its_term() {
        let candidate = create_candidate();
        let mut state = DurableState::new(candidate.get_hard_state(), candidate.get_applied());
        state.assume_unsynced_win(ReplicaId(1));
        let mut group = RaftGroup::new(ReplicaId(1), candidate.get_configuration().clone(), state);
        assert!(!group.admit_leader(ReplicaId(2), CERTIFIED_ELECTION));
    }

    #[test]
    fn win_is_durable_with_the_first_entry() {
        let mut group = create_candidate();
        group.handle_message(ReplicaId(3), GRANT);
        group.take_log_append();
        assert!(group.is_win_unsynced());
        group.handle_persisted(group.get_last_position());
        assert!(!group.is_win_unsynced());
    }

    #[test]
    fn only_the_voters_of_both_halves_need_no_certified_election() {
        let configuration = Configuration {
            outgoing_voters: [1, 2, 3].map(ReplicaId).into_iter().collect(),
            ..Configuration::from_voters([1, 2, 4].map(ReplicaId))
        };
        for (leader, follower) in [(1, 2), (1, 3), (1, 4), (3, 1), (3, 4), (4, 2)] {
            let actual =
                configuration.needs_certified_election(ReplicaId(leader), ReplicaId(follower));
            assert_eq!(actual, (leader, follower) != (1, 2), "{leader} to {follower}");
        }
    }
}
