//! Applies the leader's gate to outgoing messages, and collects the votes that open it.

use torpor_proto::raft::LogPosition;
use torpor_proto::region::MovePhase;
use torpor_proto::{LogIndex, NodeId, Term};

use super::Member;
use crate::message::Body;

impl Member {
    fn is_gated(&self, to: NodeId) -> bool {
        self.leadership.as_ref().is_some_and(|leadership| !leadership.gate.is_open(to))
    }

    /// Returns whether `body` may leave. The leader retransmits as after a loss in the network.
    pub(super) fn pass_gate(&mut self, to: NodeId, body: &Body) -> bool {
        if let Body::VoteSynced(term) = *body {
            self.certify_vote(term);
        }
        !(body.is_replication() && self.is_gated(to))
    }

    /// A membership takes effect when it is applied. So while the voters change, every member reports its
    /// commit, or they could disagree for ever on whose vote is needed. No gated leader commits in those phases.
    pub(super) fn find_reported_commit(&self, to: NodeId) -> Option<LogPosition> {
        let replacement = self.state.directory.membership.replacement;
        let is_needed =
            self.is_leader() || replacement.is_some_and(|it| it.phase != MovePhase::Learning);
        (is_needed && !self.is_gated(to)).then(|| self.raft.get_commit())
    }

    /// Answers each heartbeat of a leader whose gate is closed, which makes up for lost messages.
    pub(super) fn confirm_vote(&mut self, leader: NodeId) {
        self.write_raft_log();
        self.send_after_sync(leader, Body::VoteSynced(self.get_term()));
    }

    pub(super) fn handle_synced_vote(&mut self, voter: NodeId, term: Term) {
        if let Some(leadership) = self.leadership.as_mut().filter(|_| term == self.raft.get_term())
        {
            leadership.gate.record_synced_vote(voter);
            self.certify_vote(term);
        }
    }

    /// The vote for `term` is synced. Its position precedes every entry of the term, and any of those implies it.
    fn certify_vote(&mut self, term: Term) {
        if self.raft.get_commit().term < term {
            self.uncertified_position = Some(LogPosition { index: LogIndex(0), term });
            self.request_certification();
        }
    }
}
