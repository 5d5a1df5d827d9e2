//! Keeps a leader's entries and commits from the members that a second election of its term would not need.
//!
//! See [`torpor_raft::Admission`]. A leader that is elected during a replacement sends them to nobody,
//! because its followers would pass its commits on.

use std::collections::BTreeSet;

use torpor_proto::NodeId;
use torpor_proto::raft::WonElection;
use torpor_raft::RaftGroup;

use crate::directory::Membership;

pub(crate) struct Gate {
    /// As of the election.
    membership: Membership,
    synced_voters: BTreeSet<NodeId>,
    certified_voters: BTreeSet<NodeId>,
    election: WonElection,
    is_election_final: bool,
}

impl Gate {
    pub fn new(leader: NodeId, raft: &RaftGroup, membership: Membership) -> Self {
        let (synced_voters, certified_voters) = ([leader].into(), BTreeSet::new());
        let election =
            WonElection { term: raft.get_term(), last: Some(raft.get_election_position()) };
        Self { membership, synced_voters, certified_voters, election, is_election_final: false }
    }

    pub fn get_election(&self) -> WonElection {
        WonElection {
            last: self.election.last.filter(|_| !self.is_election_final),
            ..self.election
        }
    }

    pub fn is_open(&self, follower: NodeId) -> bool {
        let Membership { voters, replacement } = self.membership;
        self.is_election_final || (replacement.is_none() && voters.contains(&follower))
    }

    /// If every voter has its vote, those of one zone are too few for another election.
    pub fn record_synced_vote(&mut self, voter: NodeId) {
        self.synced_voters.insert(voter);
        let mut voters = self.membership.list_members().filter(|it| self.membership.can_lead(*it));
        self.is_election_final |= voters.all(|it| self.synced_voters.contains(&it));
    }

    pub fn record_certified_vote(&mut self, voter: NodeId) {
        self.certified_voters.insert(voter);
        self.is_election_final |=
            self.membership.has_quorum(|it| self.certified_voters.contains(&it));
    }

    pub fn mark_election_final(&mut self) {
        self.is_election_final = true;
    }
}
