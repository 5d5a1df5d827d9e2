//! Keeps a leader from committing an entry that one old disk could still lose.
//!
//! Every replica learns of a commit from the leader, so none applies the entry before. To the protocol,
//! the hold equals a delay of the followers' acceptances.
//!
//! The leader commits the other entries at once. It has seen the stamps on which they rest, so the loss of one
//! supersedes it. Another replica has not, and learns of such a commit only if its own copy prevents that loss:
//! it is a voter, and has an entry of the committing term. So every commit index is safe, or is of that term.

use bytes::Bytes;
use torpor_proto::LogIndex;
use torpor_proto::raft::{LogPosition, RaftBody, RaftMessage};

use super::RaftGroup;
use crate::Configuration;

#[derive(Default)]
pub(super) struct CommitHold {
    pub(super) is_held: Option<fn(&Bytes) -> bool>,
    /// On the leader, the commit index without the hold.
    majority_index: LogIndex,
    /// The last entry that is certified, or that every voter has had.
    safe_index: LogIndex,
    /// On the leader, the first entry of its term until that is safe.
    pub(super) unsafe_first_index: Option<LogIndex>,
}

/// Removes from `message` what rests on a stamp that its receiver may not have seen.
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
    /// Makes a leader commit an entry whose data satisfies `is_held` only up to [`Self::get_safe_index`].
    pub fn hold_commits(&mut self, is_held: fn(&Bytes) -> bool) {
        self.commit_hold.is_held = Some(is_held);
        self.withhold_unsafe_commit(self.raft.raft_log.committed);
    }

    /// On the leader, returns the last entry that is certified, or that every voter has synced. It is 0 until that
    /// includes the term's first entry, on which the commit of the earlier ones rests (figure 8 of the Raft paper).
    pub fn get_safe_index(&self) -> LogIndex {
        let Configuration { voters, outgoing_voters, .. } = &self.raft.store().configuration;
        let indexes = voters.iter().chain(outgoing_voters).map(|it| self.get_matched_index(*it));
        let index = indexes.min().unwrap_or_default().max(self.commit_hold.safe_index);
        if Some(index) < self.commit_hold.unsafe_first_index { LogIndex(0) } else { index }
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
        let held_index = if self.is_leader() { self.commit_hold.majority_index.0 } else { 0 };
        LogIndex(held_index.max(self.raft.raft_log.committed))
    }

    /// Learns that no old disk can lose the entries up to `position`, which a majority has.
    pub fn handle_certified(&mut self, position: LogPosition) {
        if position.term == self.get_term() {
            self.commit_hold.safe_index = self.commit_hold.safe_index.max(position.index);
            self.withhold_unsafe_commit(self.raft.raft_log.committed);
        }
    }

    /// `raft-rs` has no limit for the commit index, so this sets it before any caller can read it.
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

#[cfg(test)]
mod tests {
    use torpor_proto::raft::Entry;
    use torpor_proto::{ReplicaId, Term};

    use super::*;
    use crate::{DurableState, HardState, Outgoing};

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
        for outgoing in group.drain_outgoing() {
            if let Outgoing::Message { message, .. } = outgoing
                && let RaftBody::Append { commit, .. } = message.body
            {
                assert!(commit < write.index, "an append has the commit index {commit}");
            }
        }
        group.handle_certified(write);
        assert_eq!(group.get_commit(), write);
    }

    fn accept_entries(group: &mut RaftGroup, follower: u32, index: u64) {
        let body = RaftBody::AppendAccepted { index: LogIndex(index) };
        group.handle_message(ReplicaId(follower), RaftMessage { term: group.get_term(), body });
    }

    /// Returns the leader of term 2. It has inherited the entries 2 and 3, and only replica 3 has its first entry, 4.
    fn elect_with_inherited_entries(configuration: Configuration, data: [Bytes; 2]) -> RaftGroup {
        let mut state = DurableState::new(HardState { term: Term(1), vote: None }, APPLIED);
        state.entries.extend(data.map(|data| Entry { term: Term(1), data }));
        let mut group = RaftGroup::new(ReplicaId(1), configuration, state);
        group.hold_commits(|data| data == "write");
        group.handle_message(
            ReplicaId(2),
            RaftMessage { term: Term(1), body: RaftBody::TimeoutNow },
        );
        let body = RaftBody::VoteResponse { is_granted: true };
        group.handle_message(ReplicaId(2), RaftMessage { term: Term(2), body });
        group.take_log_append();
        group.handle_persisted(group.get_last_position());
        accept_entries(&mut group, 3, 4);
        group.drain_outgoing().for_each(drop);
        group
    }

    /// Returns the last index and the commit index of the first append to a `follower` whose log ends at `APPLIED`.
    fn send_first_append(group: &mut RaftGroup, follower: u32) -> (u64, u64) {
        let body = RaftBody::AppendRejected { index: LogIndex(3), hint: APPLIED };
        group.handle_message(ReplicaId(follower), RaftMessage { term: Term(2), body });
        match group.drain_outgoing().next() {
            Some(Outgoing::Message {
                message: RaftMessage { body: RaftBody::Append { previous, commit, entries }, .. },
                ..
            }) => (previous.index.0 + entries.len() as u64, commit.0),
            other => panic!("expected an append, got {other:?}"),
        }
    }

    #[test]
    fn earlier_entry_on_every_voter_is_not_safe_before_the_first_entry_of_the_term() {
        let mut group =
            elect_with_inherited_entries(create_configuration(), ["lock".into(), "write".into()]);
        accept_entries(&mut group, 2, 3);
        assert_eq!((group.get_safe_index(), group.get_commit()), (LogIndex(0), APPLIED));
        accept_entries(&mut group, 2, 4);
        assert_eq!((group.get_safe_index(), group.get_commit().index), (LogIndex(4), LogIndex(4)));
    }

    #[test]
    fn append_that_ends_before_the_first_entry_of_the_term_has_no_unsafe_commit() {
        for (byte_count, expected) in [(1, (4, 4)), (1 << 20, (2, 0))] {
            let data = [0; 2].map(|_| Bytes::from(vec![0; byte_count]));
            let mut group = elect_with_inherited_entries(create_configuration(), data);
            assert_eq!(send_first_append(&mut group, 2), expected);
        }
    }

    #[test]
    fn append_to_a_learner_has_no_unsafe_commit() {
        for (is_certified, expected) in [(false, (4, 0)), (true, (4, 4))] {
            let configuration =
                Configuration { learners: vec![ReplicaId(4)], ..create_configuration() };
            let mut group =
                elect_with_inherited_entries(configuration, ["lock".into(), "lock".into()]);
            if is_certified {
                group.handle_certified(group.get_last_position());
            }
            assert_eq!(send_first_append(&mut group, 4), expected);
        }
    }

    #[test]
    fn acceptance_above_the_last_index_does_not_count() {
        let mut group =
            elect_with_inherited_entries(create_configuration(), ["write".into(), "write".into()]);
        accept_entries(&mut group, 2, 5);
        assert_eq!(
            (group.get_matched_index(ReplicaId(2)), group.get_commit()),
            (LogIndex(0), APPLIED)
        );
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
