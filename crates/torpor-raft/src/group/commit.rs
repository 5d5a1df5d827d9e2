//! Computes a leader's commit index. The hold keeps it from committing an entry that one old disk could still lose.
//!
//! Every replica learns of a commit from the leader, so none applies the entry before. To the protocol,
//! the hold equals a delay of the followers' acceptances.
//!
//! The leader commits the other entries at once. It has seen the stamps on which they rest, so the loss of one
//! supersedes it. Another replica has not, and learns of such a commit only if its own copy prevents that loss:
//! it is a voter, and has an entry of the committing term. So every commit index is safe, or is of that term.

use torpor_proto::raft::{EntryData, LogPosition};
use torpor_proto::{LogIndex, ReplicaId, Term};

use super::{RaftGroup, Role};

/// See [`RaftGroup::require_confirmation`].
pub(super) struct UnconfirmedEntry {
    index: LogIndex,
    confirmation_index: LogIndex,
}

/// It outlasts a leadership, since a follower shares only safe commits with a learner.
pub(super) struct CommitHold {
    pub is_held: fn(&[u8]) -> bool,
    /// The last entry that is certified, or that every voter has had.
    safe_index: LogIndex,
    /// The first entry of the latest term that this replica has led, until that is safe.
    unsafe_first_index: Option<LogIndex>,
}

impl Default for CommitHold {
    fn default() -> Self {
        Self { is_held: |_| false, safe_index: LogIndex(0), unsafe_first_index: None }
    }
}

impl CommitHold {
    pub fn start_term(&mut self, first_index: LogIndex) {
        self.unsafe_first_index = Some(first_index);
    }
}

impl RaftGroup {
    /// Returns the commit index for an append that ends in `last_term`, without what rests on a stamp that `to` may not
    /// have seen. No other message has a commit index.
    pub(super) fn get_shared_commit(&self, to: ReplicaId, last_term: Term) -> LogIndex {
        let commit = self.log.get_commit_index();
        match last_term < self.get_term() || self.configuration.learners.contains(&to) {
            true => commit.min(self.get_safe_index()),
            false => commit,
        }
    }

    /// Makes a leader commit an entry whose data satisfies `is_held` only up to [`Self::get_safe_index`].
    pub fn hold_commits(&mut self, is_held: fn(&[u8]) -> bool) {
        self.commit_hold.is_held = is_held;
        self.advance_commit(None);
    }

    /// On the leader, returns the last entry that is certified, or that every voter has synced. It is 0 until that
    /// includes the term's first entry, on which the commit of the earlier ones rests (figure 8 of the Raft paper).
    pub fn get_safe_index(&self) -> LogIndex {
        let indexes = self.configuration.list_voters().map(|it| self.get_matched_index(it));
        let index = indexes.min().unwrap_or_default().max(self.commit_hold.safe_index);
        if Some(index) < self.commit_hold.unsafe_first_index { LogIndex(0) } else { index }
    }

    /// Returns whether this leader may confirm reads and timestamps. They rely on its first entry,
    /// which discards the uncommitted writes of earlier leaders, and which an old disk can lose.
    pub fn is_term_safe(&self) -> bool {
        self.commit_hold.unsafe_first_index.is_none() || !self.is_leader()
    }

    /// Returns whether a majority holds an entry that must still become safe.
    pub fn needs_certification(&self) -> bool {
        let majority_index = self.get_majority_index();
        majority_index > self.log.get_commit_index()
            || (!self.is_term_safe() && Some(majority_index) >= self.commit_hold.unsafe_first_index)
    }

    /// Returns the last entry that Raft alone would have committed.
    pub fn get_majority_index(&self) -> LogIndex {
        match &self.role {
            Role::Leader(leadership) => leadership.majority_index.max(self.log.get_commit_index()),
            _ => self.log.get_commit_index(),
        }
    }

    /// Learns that no old disk can lose the entries up to `position`, which a majority has.
    pub fn handle_certified(&mut self, position: LogPosition) {
        if position.term == self.get_term() {
            self.commit_hold.safe_index = self.commit_hold.safe_index.max(position.index);
            self.advance_commit(None);
        }
    }

    /// On the leader, keeps the commit index below the uncommitted entry at `index` until a majority can
    /// prove its commit. Once a majority holds the current log, the leader appends an empty entry, the
    /// confirmation, and both commit together. The caller proposes nothing meanwhile.
    pub fn require_confirmation(&mut self, index: LogIndex) {
        assert!(index > self.get_majority_index(), "a majority already holds entry {index}");
        let entry = UnconfirmedEntry { index, confirmation_index: self.get_last_index().next() };
        let Role::Leader(leadership) = &mut self.role else {
            panic!("replica {} requires a confirmation, and is not the leader", self.id)
        };
        leadership.unconfirmed_entry = Some(Box::new(entry));
    }

    /// On the leader, returns the last entry that a quorum has synced, if that is uncommitted and of its own term. An
    /// entry of an earlier term can still be replaced (figure 8 of the Raft paper).
    pub(super) fn find_quorum_index(&self) -> Option<LogIndex> {
        let term = self.find_leader_term()?;
        let index = self.configuration.get_quorum_index(|voter| self.get_matched_index(voter));
        let is_of_own_term = self.log.has_entry(LogPosition { index, term });
        (index > self.log.get_commit_index() && is_of_own_term).then_some(index)
    }

    /// Returns `quorum_index`, or the index before an unconfirmed entry. Appends the confirmation once it is due.
    fn limit_to_confirmed(&mut self, quorum_index: LogIndex) -> LogIndex {
        let Role::Leader(leadership) = &mut self.role else { return quorum_index };
        leadership.unconfirmed_entry.take_if(|it| quorum_index >= it.confirmation_index);
        match leadership.unconfirmed_entry.as_deref() {
            Some(&UnconfirmedEntry { index, confirmation_index }) if quorum_index >= index => {
                if self.get_last_index() < confirmation_index {
                    self.propose(EntryData::default());
                }
                LogIndex(index.0 - 1)
            }
            _ => quorum_index,
        }
    }

    /// On the leader, commits what the confirmation and the hold allow. `quorum_index` is the result of
    /// [`Self::find_quorum_index`], if that may have changed.
    pub(super) fn advance_commit(&mut self, quorum_index: Option<LogIndex>) {
        let confirmed_index = quorum_index.map(|index| self.limit_to_confirmed(index));
        let majority_index = self.get_majority_index().max(confirmed_index.unwrap_or_default());
        let Role::Leader(leadership) = &mut self.role else { return };
        leadership.majority_index = majority_index;
        let safe_index = self.get_safe_index();
        let hold = &mut self.commit_hold;
        hold.safe_index = hold.safe_index.max(safe_index);
        hold.unsafe_first_index.take_if(|index| *index <= safe_index);
        let mut index = safe_index.min(majority_index).max(self.log.get_commit_index());
        // The exit relies on a majority that knows the joint configuration, which any entry can tell it.
        let is_joint = self.configuration.is_joint();
        while index < majority_index
            && !is_joint
            && !(hold.is_held)(&self.log.get_entry(index.next()).data)
        {
            index = index.next();
        }
        if Some(index) >= hold.unsafe_first_index {
            self.log.commit_through(index);
        }
    }
}
