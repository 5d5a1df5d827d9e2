//! Lets the host move committed entries to its disk, and read them back on another thread.
//!
//! The group keeps their terms, so it matches and probes logs as before. When it needs their data, it
//! sends nothing and records a [`ReadRequest`].

use torpor_proto::LogIndex;
use torpor_proto::raft::LogPosition;

use super::RaftGroup;
use crate::stored_prefix::StoredPrefix;
use crate::{AppliedEntries, ReadRequest};

impl RaftGroup {
    /// Returns the position before the first entry, in memory or stored.
    pub fn get_log_start(&self) -> LogPosition {
        self.raft.store().get_start()
    }

    /// Returns the position before the first entry in memory.
    pub fn get_tail_base(&self) -> LogPosition {
        self.raft.store().base
    }

    /// Removes about `byte_limit` of the oldest entries in memory. They are of one term, committed,
    /// durable, and at most at `index`. [`Self::set_stored_terms`] must follow.
    ///
    /// An entry that is not applied yet can no longer be taken, so the host must then apply it to a
    /// state of its own, and call [`Self::rebase_log`].
    pub fn take_oldest_entries(&mut self, index: LogIndex, byte_limit: usize) -> AppliedEntries {
        let log = &mut self.raft.raft_log;
        let index = index.min(LogIndex(log.committed.min(log.persisted)));
        let (base, mut byte_count) = (log.store.base, 0);
        let candidates =
            log.store.entries.iter().take(index.0.saturating_sub(base.index.0) as usize);
        let entries = candidates.take_while(|entry| {
            let has_room = byte_count < byte_limit;
            byte_count += entry.data.len();
            has_room && entry.term == log.store.entries[0].term
        });
        let taken = AppliedEntries { base, entries: entries.cloned().collect() };
        log.store.discard_through(taken.get_last_position().index);
        taken
    }

    /// `term_ends` is the position before the first stored entry, and then the last position of each
    /// term. It ends at [`Self::get_tail_base`], or is empty if nothing is stored.
    pub fn set_stored_terms(&mut self, term_ends: Vec<LogPosition>) {
        let tail = self.raft.mut_store();
        tail.stored = term_ends.last().copied().map(|last| {
            assert_eq!(last, tail.base, "the stored entries do not end at the tail");
            Box::new(StoredPrefix { term_ends, loaded: Default::default(), request: None.into() })
        });
    }

    /// For a new group whose stored entries are not applied.
    pub fn rewind_applied_to_log_start(&mut self) {
        self.raft.mut_store().applied = self.get_log_start();
    }

    pub fn find_read_request(&self) -> Option<ReadRequest> {
        self.raft.store().stored.as_ref()?.request.get()
    }

    /// Answers the read request: a leader sends `loaded` to the followers that wait for it.
    pub fn send_loaded_entries(&mut self, loaded: AppliedEntries) {
        let indexes = loaded.base.index.0 + 1..=loaded.get_last_position().index.0;
        let Some(stored) = &mut self.raft.mut_store().stored else { return };
        (stored.loaded, stored.request) = (loaded, None.into());
        for follower in self.list_followers() {
            let mut previous_index = None;
            // The last step requests the next entries, also for a follower whose request was replaced.
            while let Some(index) = self.raft.prs().get(follower).map(|it| it.next_idx)
                && previous_index.map_or(index <= self.get_tail_base().index.0, |it| {
                    it < index && indexes.contains(&it)
                })
            {
                self.raft.send_append(follower);
                previous_index = Some(index);
            }
        }
        if let Some(stored) = &mut self.raft.mut_store().stored {
            stored.loaded = AppliedEntries::default();
        }
    }
}
