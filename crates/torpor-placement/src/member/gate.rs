//! Applies the leader's gate to outgoing messages, and collects the votes that open it.

use std::time::Duration;

use torpor_proto::raft::{LogPosition, WonElection};
use torpor_proto::region::MovePhase;
use torpor_proto::{LogIndex, NodeId, Term};

use super::Member;
use crate::config::to_replica_id;
use crate::message::Body;

/// How long a member with a longer log waits for the certification of its leader's election.
const CERTIFICATION_TIMEOUT: Duration = Duration::from_secs(1);

impl Member {
    /// Returns whether a message from `leader` may be handled. Without stores no election is certified, so a
    /// refusal ends the term after the timeout. The next winner has an entry of that term, and needs no certification.
    pub(super) fn admit_leader(&mut self, leader: NodeId, election: WonElection) -> bool {
        let is_admitted = self.raft.admit_leader(to_replica_id(leader), election);
        let (term, now) = (election.term, self.clock.running);
        if !is_admitted && term == self.get_term() {
            self.refusal_deadline.take_if(|(refused_term, _)| *refused_term < term);
            if now >= self.refusal_deadline.get_or_insert((term, now + CERTIFICATION_TIMEOUT)).1 {
                self.raft.observe_term(Term(term.0 + 1));
            }
        }
        is_admitted
    }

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
