//! Keeps the entries of a new leader from the replicas that a second election of its term would not ask.
//!
//! A voter whose old disk lacks its vote can repeat the election. Among three voters, the third refuses
//! that if it has an entry of the term. During a move, a fourth replica could keep such an entry, and take
//! it for that of the second leader. A certification includes the voters' positions, and so excludes that.

use raft::eraftpb::MessageType;
use torpor_proto::ReplicaId;

use super::RaftGroup;
use crate::Configuration;

impl RaftGroup {
    /// Returns whether a follower waits for [`Self::handle_certified`] with any position of this term.
    pub fn has_held_followers(&self) -> bool {
        self.is_leader() && !self.held_followers.is_empty()
    }

    pub(super) fn record_election(&mut self) {
        // The host of such a group certifies nothing.
        if self.commit_hold.is_held.is_none() {
            return;
        }
        let Configuration { voters, outgoing_voters, learners } = &self.raft.store().configuration;
        self.held_followers = learners.clone();
        // The voters of both halves are a majority without the other two, unless this leader is one of them.
        let is_in_one_half = |it: &ReplicaId| voters.contains(it) != outgoing_voters.contains(it);
        let id = ReplicaId(self.raft.id as u32);
        if !outgoing_voters.is_empty() && is_in_one_half(&id) {
            let followers = voters.iter().chain(outgoing_voters).filter(|it| **it != id);
            self.held_followers.extend(followers.copied().filter(is_in_one_half));
        }
    }

    /// To the protocol, this equals a loss in the network.
    pub(super) fn drop_premature_appends(&mut self) {
        if self.held_followers.is_empty() {
            return;
        }
        self.raft.msgs.retain(|message| {
            !matches!(message.msg_type, MessageType::MsgAppend | MessageType::MsgSnapshot)
                || !self.held_followers.contains(&ReplicaId(message.to as u32))
        });
    }

    pub(super) fn release_held_followers(&mut self) {
        for follower in std::mem::take(&mut self.held_followers) {
            if self.is_leader() && self.raft.prs().get(follower.0.into()).is_some() {
                self.retransmit(follower);
            }
        }
    }
}
