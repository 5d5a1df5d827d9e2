//! Lets the host move committed entries to its disk, and read them back on another thread.

use torpor_proto::LogIndex;
use torpor_proto::raft::LogPosition;

use super::RaftGroup;
use super::stored_prefix::StoredPrefix;
use torpor_raft::{AppliedEntries, ReadRequest};

impl RaftGroup {
    pub fn get_log_start(&self) -> LogPosition {
        self.raft.store().get_start()
    }

    pub fn get_tail_base(&self) -> LogPosition {
        self.raft.store().base
    }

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

    pub fn set_stored_terms(&mut self, term_ends: Vec<LogPosition>) {
        let tail = self.raft.mut_store();
        tail.stored = term_ends.last().copied().map(|last| {
            assert_eq!(last, tail.base, "the stored entries do not end at the tail");
            Box::new(StoredPrefix { term_ends, loaded: Default::default(), request: None.into() })
        });
    }

    pub fn find_read_request(&self) -> Option<ReadRequest> {
        self.raft.store().stored.as_ref()?.request.get()
    }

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
