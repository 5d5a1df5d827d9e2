//! How a follower takes appends, snapshots and commits, and notices a leader whose log lacks a committed entry.
//!
//! Raft assumes that no leader lacks one, and answers anything below the commit index with an acceptance of that
//! index. After a fault outside the assumptions, the leader would count that for entries which nobody else has.

use torpor_proto::raft::{Entries, Entry, LogPosition, RaftBody};
use torpor_proto::{LogIndex, ReplicaId, Term};

use super::{RaftGroup, Role};
use crate::{Configuration, DurableState};

/// Returns whether no log can hold both entries. It does not judge a `position` beyond `commit`.
pub fn contradicts_commit(position: LogPosition, commit: LogPosition) -> bool {
    (position.index < commit.index && position.term > commit.term)
        || (position.index == commit.index && position.term != commit.term)
}

/// Returns the last position that an append names up to `index`, or `previous` if that follows `index`.
fn get_position_through(previous: LogPosition, entries: &[Entry], index: LogIndex) -> LogPosition {
    let count = entries.len().min(index.0.saturating_sub(previous.index.0) as usize);
    let term = entries[..count].last().map_or(previous.term, |entry| entry.term);
    LogPosition { index: LogIndex(previous.index.0 + count as u64), term }
}

impl RaftGroup {
    /// Returns a leader whose log contradicts the committed entries. One of the two replicas must then stop.
    pub fn take_divergence(&mut self) -> Option<ReplicaId> {
        self.diverged_leader.take()
    }

    /// Follows `leader`, whose log holds `position`, and whose `term` is at least this replica's. Returns `false` if
    /// this replica leads that term, or the logs have diverged.
    fn follow_leader(&mut self, leader: ReplicaId, term: Term, position: LogPosition) -> bool {
        if contradicts_commit(position, self.get_commit()) {
            self.diverged_leader = Some(leader);
            return false;
        }
        self.observe_term(term);
        match &mut self.role {
            Role::Follower { leader: known_leader } => *known_leader = Some(leader),
            Role::Leader(_) => return false,
            role => *role = Role::Follower { leader: Some(leader) },
        }
        true
    }

    /// Answers a message that starts below the commit index, and that was compared up to `position`. A later
    /// leader must show its own entry at the commit index before that one counts.
    fn accept_committed_entries(&mut self, leader: ReplicaId, position: LogPosition) {
        let commit = self.get_commit();
        let is_uncompared = position.index < commit.index && commit.term < self.get_term();
        let index = if is_uncompared { position.index } else { commit.index };
        self.send(leader, RaftBody::AppendAccepted { index });
    }

    pub(super) fn handle_append(
        &mut self,
        from: ReplicaId,
        term: Term,
        previous: LogPosition,
        commit: LogIndex,
        entries: Entries,
    ) {
        if term < self.get_term() {
            // The answer's term deposes the sender.
            return self.send(from, RaftBody::AppendAccepted { index: LogIndex(0) });
        }
        let position = get_position_through(previous, &entries, self.log.get_commit_index());
        if !self.follow_leader(from, term, position) {
            return;
        }
        if previous.index < self.log.get_commit_index() {
            return self.accept_committed_entries(from, position);
        }
        let entry_count = entries.len() as u64;
        if self.log.append_after(previous, entries) {
            // The entries after `index` may differ from the leader's.
            let index = LogIndex(previous.index.0 + entry_count);
            self.log.commit_through(commit.min(index));
            self.send(from, RaftBody::AppendAccepted { index });
        } else {
            let index = previous.index.min(self.get_last_index());
            let hint = self.log.find_possible_match(LogPosition { index, ..previous });
            self.send(from, RaftBody::AppendRejected { index: previous.index, hint });
        }
    }

    /// On a follower, learns that the entry at `commit` is committed. If this log holds an entry of
    /// that term at or below that index, it equals the leader's log up to there.
    pub fn observe_commit(&mut self, commit: LogPosition) {
        let index = commit.index.min(self.get_last_index());
        if self.log.has_entry(LogPosition { index, ..commit }) {
            self.log.commit_through(index);
        }
    }

    /// Offers the state at `position`, from the leader of `term`. If this returns `true`, the log is
    /// replaced, and the host must replace its state and write both like a [`crate::LogAppend`].
    pub fn install_snapshot(
        &mut self,
        from: ReplicaId,
        term: Term,
        position: LogPosition,
        configuration: Configuration,
    ) -> bool {
        if term < self.get_term() || !self.follow_leader(from, term, position) {
            return false;
        }
        let is_usable =
            position.index >= self.log.get_commit_index() && configuration.has_member(self.id);
        let is_installed = is_usable && !self.has_entry(position);
        if is_installed {
            self.log.reset(position);
            self.configuration = configuration;
        } else if is_usable {
            self.log.commit_through(position.index);
        }
        self.accept_committed_entries(from, position);
        is_installed
    }

    /// Becomes a follower that has applied the committed entry at `position`, whose term it must have
    /// observed. If the log holds that entry, the later ones stay. The host must replace its state, and
    /// write that with the hard state and [`Self::get_unapplied_append`].
    pub fn rebase_log(&mut self, position: LogPosition, configuration: Configuration) {
        let mut state = DurableState::new(self.hard_state, position);
        if self.has_entry(position) {
            state.entries.extend(self.log.list_entries_from(position.index.next()).cloned());
            state.commit = state.commit.max(self.log.get_commit_index());
        }
        let previous = std::mem::replace(self, Self::new(self.id, configuration, state));
        self.outbox = previous.outbox;
        self.outbox.retain_vote_responses();
        self.hold_commits(previous.commit_hold.is_held);
    }

    /// Returns one append's worth of the entries after `previous`, if they are in memory.
    pub fn list_entries_after(&self, previous: LogPosition) -> Vec<Entry> {
        if !self.has_entry(previous) || previous.index < self.log.get_base().index {
            return Vec::new();
        }
        self.log.list_append_entries(previous.index.next()).cloned().collect()
    }

    /// Appends another follower's `entries`, if the log holds `previous`. That acknowledges nothing, and
    /// leaves a prefix of some leader's log.
    ///
    /// It overwrites entries only if this replica has seen no later term than that of the last new one.
    /// That equals a delayed append from the leader of that term.
    ///
    /// An append tells the commit of one change of the voters together with the next, and this does not. So the
    /// caller must report the commit of any such change among `entries`, or this replica could be elected by former voters.
    pub fn extend_log(&mut self, previous: LogPosition, entries: Vec<Entry>) {
        let Some(term) = entries.last().map(|last| last.term) else { return };
        self.observe_term(term);
        let may_append = self.get_last_position() == previous || self.get_term() == term;
        if !self.is_leader() && !self.is_candidate() && may_append {
            // The committed entries may have been discarded here, so the last of them is matched instead.
            let position = get_position_through(previous, &entries, self.log.get_commit_index());
            let committed_count = (position.index.0 - previous.index.0) as usize;
            self.log.append_after(position, entries.into_iter().skip(committed_count));
        }
    }
}
