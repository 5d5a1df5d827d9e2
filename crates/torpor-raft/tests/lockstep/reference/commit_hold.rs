//! Keeps a leader from committing an entry that one old disk could still lose.

use torpor_proto::LogIndex;
use torpor_proto::raft::{LogPosition, RaftBody, RaftMessage};

use super::RaftGroup;
use torpor_raft::Configuration;

#[derive(Default)]
pub(super) struct CommitHold {
    pub(super) is_held: Option<fn(&[u8]) -> bool>,
    majority_index: LogIndex,
    safe_index: LogIndex,
    pub(super) unsafe_first_index: Option<LogIndex>,
}

pub(super) fn restrict_message(
    message: &mut RaftMessage,
    is_for_learner: bool,
    safe_index: LogIndex,
) {
    match &mut message.body {
        RaftBody::Append { previous, commit, entries } => {
            let last_term = entries.last().map_or(previous.term, |entry| entry.term);
            if last_term < message.term || is_for_learner {
                *commit = safe_index.min(*commit);
            }
        }
        // Each is about the sender's own disk, or asks for a vote.
        RaftBody::AppendAccepted { .. }
        | RaftBody::AppendRejected { .. }
        | RaftBody::PreVoteRequest { .. }
        | RaftBody::PreVoteResponse { .. }
        | RaftBody::VoteRequest { .. }
        | RaftBody::VoteResponse { .. }
        | RaftBody::TimeoutNow => {}
    }
}

impl RaftGroup {
    pub fn hold_commits(&mut self, is_held: fn(&[u8]) -> bool) {
        self.commit_hold.is_held = Some(is_held);
        self.withhold_unsafe_commit(self.raft.raft_log.committed);
    }

    pub fn get_safe_index(&self) -> LogIndex {
        let Configuration { voters, outgoing_voters, .. } = &self.raft.store().configuration;
        let indexes = voters.iter().chain(outgoing_voters).map(|it| self.get_matched_index(*it));
        let index = indexes.min().unwrap_or_default().max(self.commit_hold.safe_index);
        if Some(index) < self.commit_hold.unsafe_first_index { LogIndex(0) } else { index }
    }

    pub fn is_term_safe(&self) -> bool {
        !self.is_leader() || self.commit_hold.unsafe_first_index.is_none()
    }

    pub fn needs_certification(&self) -> bool {
        let majority_index = self.get_majority_index();
        majority_index > self.get_commit().index
            || (!self.is_term_safe() && Some(majority_index) >= self.commit_hold.unsafe_first_index)
    }

    pub fn get_majority_index(&self) -> LogIndex {
        let held_index = if self.is_leader() { self.commit_hold.majority_index.0 } else { 0 };
        LogIndex(held_index.max(self.raft.raft_log.committed))
    }

    pub fn handle_certified(&mut self, position: LogPosition) {
        if position.term == self.get_term() {
            self.commit_hold.safe_index = self.commit_hold.safe_index.max(position.index);
            self.withhold_unsafe_commit(self.raft.raft_log.committed);
        }
    }

    pub(super) fn withhold_unsafe_commit(&mut self, previous_commit: u64) {
        if !self.is_leader() {
            self.commit_hold.majority_index = LogIndex(0);
            return;
        }
        let is_held = self.commit_hold.is_held.unwrap_or(|_| false);
        let safe_index = self.get_safe_index();
        self.commit_hold.safe_index = self.commit_hold.safe_index.max(safe_index);
        self.commit_hold.unsafe_first_index.take_if(|index| *index <= safe_index);
        let (majority_index, tail) = (self.get_majority_index(), self.raft.store());
        let mut index = safe_index.min(majority_index).max(LogIndex(previous_commit));
        // The exit relies on a majority that knows the joint configuration, which any entry can tell it.
        let is_joint = !tail.configuration.outgoing_voters.is_empty();
        while index < majority_index
            && !is_joint
            && !is_held(&tail.entries[tail.get_offset(index.next())].data)
        {
            index = index.next();
        }
        if Some(index) < self.commit_hold.unsafe_first_index {
            index = LogIndex(previous_commit);
        }
        (self.commit_hold.majority_index, self.raft.raft_log.committed) = (majority_index, index.0);
    }
}
