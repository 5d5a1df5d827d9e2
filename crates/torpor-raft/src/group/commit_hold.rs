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
    pub(super) is_held: Option<fn(&Bytes) -> bool>,
    /// On the leader, the commit index without the hold.
    majority_index: LogIndex,
    certified_index: LogIndex,
    /// On the leader, the first entry of its term until that is safe.
    pub(super) unsafe_first_index: Option<LogIndex>,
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

    /// Returns whether this leader may confirm reads and timestamps. They rely on its first entry,
    /// which discards the uncommitted writes of earlier leaders, and which an old disk can lose.
    pub fn is_term_safe(&self) -> bool {
        !self.is_leader() || self.commit_hold.unsafe_first_index.is_none()
    }

    /// Returns whether a majority holds an entry that must still become safe.
    pub fn needs_certification(&self) -> bool {
        let majority_index = self.get_majority_index();
        majority_index > self.get_commit().index
            || (!self.is_term_safe() && Some(majority_index) >= self.commit_hold.unsafe_first_index)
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
        let safe_index = self.get_safe_index();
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
        (self.commit_hold.majority_index, self.raft.raft_log.committed) = (majority_index, index.0);
        for message in &mut self.raft.msgs {
            message.commit = message.commit.min(index.0);
        }
    }
}

#[cfg(test)]
mod tests {
    use torpor_proto::raft::{RaftBody, RaftMessage};
    use torpor_proto::{ReplicaId, Term};

    use super::*;
    use crate::{DurableState, HardState};

    const APPLIED: LogPosition = LogPosition { index: LogIndex(1), term: Term(1) };

    fn create_configuration() -> Configuration {
        Configuration::from_voters([1, 2, 3].map(ReplicaId))
    }

    fn create_group(configuration: Configuration) -> RaftGroup {
        let state = DurableState::new(HardState { term: Term(1), vote: None }, APPLIED);
        let mut group = RaftGroup::new(ReplicaId(1), configuration, state);
        group.hold_commits(|data| !data.is_empty());
        group
    }

    /// Elects `group`, and returns the position of a write that only it and replica 3 have synced.
    fn replicate_write(group: &mut RaftGroup) -> LogPosition {
        let term = Term(2);
        let transfer = RaftMessage { term: Term(1), body: RaftBody::TimeoutNow };
        group.handle_message(ReplicaId(2), transfer);
        let body = RaftBody::VoteResponse { is_granted: true };
        group.handle_message(ReplicaId(2), RaftMessage { term, body });
        let index = group.propose(Bytes::from_static(b"write"));
        group.take_log_append();
        group.handle_persisted(LogPosition { index, term });
        let body = RaftBody::AppendAccepted { index };
        group.handle_message(ReplicaId(3), RaftMessage { term, body });
        LogPosition { index, term }
    }

    #[track_caller]
    fn assert_held_until_certified(group: &mut RaftGroup, write: LogPosition) {
        assert_eq!(group.get_majority_index(), write.index);
        assert!(group.get_commit().index < write.index, "an uncertified write is committed");
        assert!(group.raft.msgs.iter().all(|message| message.commit < write.index.0));
        group.handle_certified(write);
        assert_eq!(group.get_commit(), write);
    }

    #[test]
    fn write_that_gains_its_majority_by_a_configuration_change_is_held() {
        let outgoing_voters = [1, 2, 4].map(ReplicaId).into_iter().collect();
        let mut group = create_group(Configuration { outgoing_voters, ..create_configuration() });
        let write = replicate_write(&mut group);
        assert_eq!(group.get_majority_index(), APPLIED.index);
        group.set_configuration(create_configuration());
        assert_held_until_certified(&mut group, write);
    }

    #[test]
    fn write_is_held_after_a_rebase_of_the_log() {
        let mut group = create_group(create_configuration());
        group.rebase_log(LogPosition { index: LogIndex(5), ..APPLIED }, create_configuration());
        let write = replicate_write(&mut group);
        assert_held_until_certified(&mut group, write);
    }
}
