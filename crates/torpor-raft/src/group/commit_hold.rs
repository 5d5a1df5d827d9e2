//! Keeps a leader from committing an entry that one old disk could still lose.
//!
//! Every replica learns of a commit from the leader, so none applies the entry before. To the protocol,
//! the hold equals a delay of the followers' acceptances.

use bytes::Bytes;
use torpor_proto::LogIndex;
use torpor_proto::raft::LogPosition;

use super::RaftGroup;
use crate::Configuration;

#[derive(Default)]
pub(super) struct CommitHold {
    is_held: Option<fn(&Bytes) -> bool>,
    /// On the leader, the commit index without the hold.
    majority_index: LogIndex,
    certified_index: LogIndex,
}

impl RaftGroup {
    /// Makes a leader commit an entry whose data satisfies `is_held` only up to [`Self::get_safe_index`].
    pub fn hold_commits(&mut self, is_held: fn(&Bytes) -> bool) {
        self.commit_hold.is_held = Some(is_held);
    }

    /// On the leader, returns the last entry that is certified, or that every voter has synced.
    pub fn get_safe_index(&self) -> LogIndex {
        let Configuration { voters, outgoing_voters, .. } = &self.raft.store().configuration;
        let indexes = voters.iter().chain(outgoing_voters).map(|it| self.get_matched_index(*it));
        indexes.min().unwrap_or_default().max(self.commit_hold.certified_index)
    }

    /// Returns the last entry that Raft alone would have committed.
    pub fn get_majority_index(&self) -> LogIndex {
        self.commit_hold.majority_index.max(LogIndex(self.raft.raft_log.committed))
    }

    /// Learns that no old disk can lose the entries up to `position`, which a majority has.
    pub fn handle_certified(&mut self, position: LogPosition) {
        if position.term == self.get_term() {
            self.commit_hold.certified_index = self.commit_hold.certified_index.max(position.index);
            self.withhold_unsafe_commit(self.raft.raft_log.committed);
        }
    }

    /// `raft-rs` has no limit for the commit index, so this sets it before any caller can read it.
    pub(super) fn withhold_unsafe_commit(&mut self, previous_commit: u64) {
        let Some(is_held) = self.commit_hold.is_held.filter(|_| self.is_leader()) else {
            self.commit_hold.majority_index = LogIndex(0);
            return;
        };
        let (majority_index, tail) = (self.get_majority_index(), self.raft.store());
        let mut index = self.get_safe_index().min(majority_index).max(LogIndex(previous_commit));
        while index < majority_index && !is_held(&tail.entries[tail.get_offset(index.next())].data)
        {
            index = index.next();
        }
        (self.commit_hold.majority_index, self.raft.raft_log.committed) = (majority_index, index.0);
        for message in &mut self.raft.msgs {
            message.commit = message.commit.min(index.0);
        }
    }
}
