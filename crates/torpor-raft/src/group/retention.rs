//! Lets the host free applied entries, or move committed ones to its disk and read them back on another thread.
//!
//! The group keeps the terms of stored entries, so it matches and probes logs as before. When it needs their data, it
//! sends nothing and records a [`ReadRequest`].

use torpor_proto::LogIndex;
use torpor_proto::raft::{Entry, LogPosition};

use super::RaftGroup;
use crate::{AppliedEntries, ReadRequest};

impl RaftGroup {
    /// Returns the position before the first entry, in memory or stored.
    pub fn get_log_start(&self) -> LogPosition {
        self.log.get_start()
    }

    /// Returns the position before the first entry in memory.
    pub fn get_tail_base(&self) -> LogPosition {
        self.log.get_base()
    }

    pub fn get_tail_bytes(&self) -> usize {
        self.log.get_entry_bytes()
    }

    fn discard_through(&mut self, index: LogIndex) {
        let leader_term = self.find_leader_term();
        self.outbox.detach_appends(&self.log, index, leader_term);
        self.log.discard_through(index);
    }

    /// Frees the applied and durable entries up to `index`. A follower that lacks one of them then
    /// needs a snapshot. Nothing is freed while stored entries precede them.
    pub fn discard_entries_through(&mut self, index: LogIndex) {
        if !self.log.has_stored_entries() {
            let durable_index = self.get_applied().index.min(self.log.get_persisted_index());
            self.discard_through(index.min(durable_index));
        }
    }

    pub fn has_applied_entries(&self) -> bool {
        self.get_log_start() != self.get_applied()
    }

    pub fn get_applied_entries(&self) -> AppliedEntries {
        let base = self.get_tail_base();
        let entries = self.log.list_entries(base.index.next(), self.get_applied().index.next());
        AppliedEntries { base, entries: entries.cloned().collect() }
    }

    /// Extends the log backward, if `applied` ends where the log starts.
    pub fn restore_applied_entries(&mut self, applied: AppliedEntries) {
        self.log.prepend_entries(applied);
    }

    /// Removes about `byte_limit` of the oldest entries in memory. They are of one term, committed,
    /// durable, and at most at `index`. [`Self::set_stored_terms`] must follow.
    ///
    /// An entry that is not applied yet can no longer be taken, so the host must then apply it to a
    /// state of its own, and call [`Self::rebase_log`].
    pub fn take_oldest_entries(&mut self, index: LogIndex, byte_limit: usize) -> AppliedEntries {
        let index = index.min(self.log.get_commit_index()).min(self.log.get_persisted_index());
        let (base, mut byte_count) = (self.get_tail_base(), 0);
        let first_term = self.log.find_term(base.index.next());
        let is_taken = |entry: &&Entry| {
            let has_capacity = byte_count < byte_limit;
            byte_count += entry.data.len();
            has_capacity && Some(entry.term) == first_term
        };
        let candidates = self.log.list_entries(base.index.next(), index.max(base.index).next());
        let entries = candidates.take_while(is_taken).cloned().collect();
        let taken = AppliedEntries { base, entries };
        self.discard_through(taken.get_last_position().index);
        taken
    }

    /// `term_ends` is the position before the first stored entry, and then the last position of each
    /// term. It ends at [`Self::get_tail_base`], or is empty if nothing is stored.
    pub fn set_stored_terms(&mut self, term_ends: Vec<LogPosition>) {
        self.log.set_stored_terms(term_ends);
    }

    /// For a new group whose stored entries are not applied.
    pub fn rewind_applied_to_log_start(&mut self) {
        self.log.rewind_applied();
    }

    pub fn find_read_request(&self) -> Option<ReadRequest> {
        self.log.find_read_request()
    }
}
