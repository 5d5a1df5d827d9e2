//! A group's log: the entries in memory, and how far they are written, durable, committed and applied.

use std::collections::VecDeque;
use std::collections::vec_deque::Iter;

use torpor_proto::raft::{Entry, EntryData, LogPosition};
use torpor_proto::{LogIndex, Term, cpu_cache};

use crate::stored_prefix::{ReadRequest, StoredPrefix};
use crate::{AppliedEntries, DurableState};

/// An append ends with the entry that reaches this size.
const MAX_APPEND_BYTES: usize = 1 << 20;
/// How far the prefetches run ahead of the applied entry.
const PREFETCHED_ENTRY_COUNT: usize = 2;

/// Returns the number of the first `entries` that reach `byte_limit`, or of all of them.
fn count_entries<'a>(entries: impl Iterator<Item = &'a Entry>, byte_limit: usize) -> usize {
    let mut byte_count = 0;
    let has_capacity = |entry: &&Entry| {
        byte_count += entry.data.len();
        byte_count - entry.data.len() < byte_limit
    };
    entries.take_while(has_capacity).count()
}

/// What a leader can send from one index on.
pub(crate) enum Selection {
    /// This many entries in memory. It is 0 at the end of the log.
    InMemory(usize),
    Loaded(Vec<Entry>),
    /// The entries wait for the host's read, or for the next budget of the catch-up.
    Delayed,
    /// Only a snapshot can replace the entries.
    Discarded,
}

/// Invariants: `get_start() <= applied <= commit <= get_last_index()`, `base <= commit`, and
/// `persisted < unwritten_index <= get_last_index() + 1`.
pub(crate) struct Log {
    entries: VecDeque<Entry>,
    /// The entry before `entries`.
    base: LogPosition,
    /// Every entry from this index on has this term. So the steady state reads no entry for its term.
    last_term_start: LogPosition,
    applied: LogPosition,
    commit: LogIndex,
    /// Is below `base` while a snapshot is not durable.
    persisted: LogIndex,
    /// The first entry that the host has not taken for a write.
    unwritten_index: LogIndex,
    entry_bytes: usize,
    /// Appends that start at or below this index take their bytes from this budget.
    catch_up_limit: (LogIndex, usize),
    /// Ends at `base`.
    stored: Option<Box<StoredPrefix>>,
}

impl Log {
    pub fn new(state: DurableState) -> Self {
        let DurableState { applied, commit, entries, .. } = state;
        let last_index = LogIndex(applied.index.0 + entries.len() as u64);
        let last_term = entries.last().map_or(applied.term, |entry| entry.term);
        let mut log = Self {
            entry_bytes: entries.iter().map(|entry| entry.data.len()).sum(),
            entries: entries.into(),
            base: applied,
            last_term_start: LogPosition { index: last_index, term: last_term },
            applied,
            commit: applied.index,
            persisted: last_index,
            unwritten_index: last_index.next(),
            catch_up_limit: Default::default(),
            stored: None,
        };
        log.commit_through(commit);
        log
    }

    pub fn prefetch_applied(&self) {
        cpu_cache::prefetch(&self.applied);
    }

    pub fn prefetch_entries(&self) {
        cpu_cache::prefetch_ends(&self.entries);
        self.find_unapplied_entry(0).into_iter().for_each(cpu_cache::prefetch);
    }

    pub fn prefetch_unapplied_entries(&self) {
        (0..PREFETCHED_ENTRY_COUNT).for_each(|offset| self.prefetch_unapplied_entry(offset));
    }

    fn prefetch_unapplied_entry(&self, offset: usize) {
        if let Some(entry) = self.find_unapplied_entry(offset) {
            entry.data.prefetch_start();
            cpu_cache::prefetch(&*entry.data);
        }
    }

    fn find_unapplied_entry(&self, offset: usize) -> Option<&Entry> {
        self.entries.get(self.applied.index.0.checked_sub(self.base.index.0)? as usize + offset)
    }

    /// Returns the position before the first entry, in memory or stored.
    pub fn get_start(&self) -> LogPosition {
        self.stored.as_ref().map_or(self.base, |stored| stored.term_ends[0])
    }

    pub fn get_base(&self) -> LogPosition {
        self.base
    }

    pub fn get_last_index(&self) -> LogIndex {
        LogIndex(self.base.index.0 + self.entries.len() as u64)
    }

    pub fn get_last_position(&self) -> LogPosition {
        LogPosition { index: self.get_last_index(), term: self.last_term_start.term }
    }

    pub fn get_applied(&self) -> LogPosition {
        self.applied
    }

    pub fn get_commit_index(&self) -> LogIndex {
        self.commit
    }

    pub fn get_persisted_index(&self) -> LogIndex {
        self.persisted
    }

    pub fn get_unwritten_index(&self) -> LogIndex {
        self.unwritten_index
    }

    pub fn get_entry_bytes(&self) -> usize {
        self.entry_bytes
    }

    pub fn has_stored_entries(&self) -> bool {
        self.stored.is_some()
    }

    fn get_offset(&self, index: LogIndex) -> usize {
        (index.0 - self.base.index.0 - 1) as usize
    }

    pub fn get_entry(&self, index: LogIndex) -> &Entry {
        &self.entries[self.get_offset(index)]
    }

    /// Lists the entries in memory from `first_index` up to, and without, `end_index`.
    pub fn list_entries(&self, first_index: LogIndex, end_index: LogIndex) -> Iter<'_, Entry> {
        self.entries.range(self.get_offset(first_index)..self.get_offset(end_index))
    }

    pub fn list_entries_from(&self, first_index: LogIndex) -> Iter<'_, Entry> {
        self.entries.range(self.get_offset(first_index)..)
    }

    pub fn find_term(&self, index: LogIndex) -> Option<Term> {
        if index < self.base.index {
            self.stored.as_ref()?.find_term(index)
        } else if index > self.get_last_index() {
            None
        } else if index >= self.last_term_start.index {
            Some(self.last_term_start.term)
        } else if index == self.base.index {
            Some(self.base.term)
        } else {
            Some(self.get_entry(index).term)
        }
    }

    pub fn find_position(&self, index: LogIndex) -> Option<LogPosition> {
        Some(LogPosition { index, term: self.find_term(index)? })
    }

    #[track_caller]
    pub fn get_position(&self, index: LogIndex) -> LogPosition {
        self.find_position(index).unwrap_or_else(|| panic!("the log lacks entry {index}"))
    }

    pub fn has_entry(&self, position: LogPosition) -> bool {
        self.find_term(position.index) == Some(position.term)
    }

    /// Returns the last position up to `limit.index` whose term is at most `limit.term`. No later one can be in a
    /// log that holds `limit`. A position outside this log has the term 0.
    pub fn find_possible_match(&self, limit: LogPosition) -> LogPosition {
        let mut index = limit.index;
        while self.find_term(index) > Some(limit.term) {
            index.0 -= 1;
        }
        LogPosition { index, term: self.find_term(index).unwrap_or_default() }
    }

    /// Returns whether the log holds the entries from `first_index` on, and they may exceed `byte_limit`.
    pub fn exceeds_bytes(&self, first_index: LogIndex, byte_limit: usize) -> bool {
        if first_index <= self.base.index {
            return first_index > self.get_start().index;
        }
        let mut byte_count = 0;
        self.list_entries_from(first_index).any(|entry| {
            byte_count += entry.data.len();
            byte_count > byte_limit
        })
    }

    pub fn push_entry(&mut self, term: Term, data: EntryData) {
        self.entry_bytes += data.len();
        self.entries.push_back(Entry { term, data });
        if term != self.last_term_start.term {
            self.last_term_start = LogPosition { index: self.get_last_index(), term };
        }
    }

    /// Appends `entries` if the log holds `previous`, and returns whether it does. The first entry that differs
    /// replaces the rest of the log.
    pub fn append_after(
        &mut self,
        previous: LogPosition,
        entries: impl IntoIterator<Item = Entry>,
    ) -> bool {
        if !self.has_entry(previous) {
            return false;
        }
        for (index, Entry { term, data }) in (previous.index.0 + 1..).map(LogIndex).zip(entries) {
            if index <= self.get_last_index() {
                if self.has_entry(LogPosition { index, term }) {
                    continue;
                }
                self.truncate_from(index);
            }
            self.push_entry(term, data);
        }
        true
    }

    /// Removes the entries from `index` on.
    pub fn truncate_from(&mut self, index: LogIndex) {
        assert!(index > self.commit, "entry {index} is at or below the commit {}", self.commit);
        let last = self.get_position(LogIndex(index.0 - 1));
        let removed = self.entries.drain(self.get_offset(index)..);
        self.entry_bytes -= removed.map(|entry| entry.data.len()).sum::<usize>();
        self.last_term_start = last;
        self.persisted = self.persisted.min(last.index);
        self.unwritten_index = self.unwritten_index.min(index);
    }

    /// Replaces the log with a snapshot at `position`, which is not durable yet.
    pub fn reset(&mut self, position: LogPosition) {
        self.entries.clear();
        (self.entry_bytes, self.stored) = (0, None);
        (self.base, self.last_term_start, self.applied) = (position, position, position);
        self.persisted = self.persisted.min(self.commit);
        (self.commit, self.unwritten_index) = (position.index, position.index.next());
    }

    /// Returns the first entry that was not written, and counts all as written.
    pub fn take_unwritten_index(&mut self) -> LogIndex {
        let next_index = self.get_last_index().next();
        std::mem::replace(&mut self.unwritten_index, next_index)
    }

    /// Returns whether the durable log has grown. A write whose entries were replaced since does not count.
    pub fn record_persisted(&mut self, position: LogPosition) -> bool {
        let has_grown = position.index > self.persisted
            && position.index < self.unwritten_index
            && self.has_entry(position);
        if has_grown {
            self.persisted = position.index;
        }
        has_grown
    }

    pub fn commit_through(&mut self, index: LogIndex) {
        let last_index = self.get_last_index();
        assert!(index <= last_index, "commit {index} exceeds the last index {last_index}");
        self.commit = self.commit.max(index);
    }

    pub fn take_committed_entry(&mut self) -> Option<(LogIndex, Entry)> {
        let index = Some(self.applied.index.next()).filter(|index| *index <= self.commit)?;
        assert!(index < self.unwritten_index, "entry {index} is not yet written");
        self.prefetch_unapplied_entry(PREFETCHED_ENTRY_COUNT);
        let entry = self.get_entry(index).clone();
        self.applied = LogPosition { index, term: entry.term };
        Some((index, entry))
    }

    pub fn discard_through(&mut self, index: LogIndex) {
        // Each entry's reference count is a cache miss, and atomic updates do not overlap.
        let count = index.0.saturating_sub(self.base.index.0) as usize;
        self.entries.iter().take(count).for_each(|entry| entry.data.prefetch_start());
        while self.base.index < index {
            let entry = self.entries.pop_front().expect("index is at most the last index");
            self.entry_bytes -= entry.data.len();
            self.base = LogPosition { index: self.base.index.next(), term: entry.term };
        }
    }

    /// Extends the log backward, if `applied` ends at its base.
    pub fn prepend_entries(&mut self, applied: AppliedEntries) {
        if applied.get_last_position() == self.base {
            self.base = applied.base;
            for entry in applied.entries.into_iter().rev() {
                self.entry_bytes += entry.data.len();
                self.entries.push_front(entry);
            }
        }
    }

    pub fn set_stored_terms(&mut self, term_ends: Vec<LogPosition>) {
        self.stored = term_ends.last().copied().map(|last| {
            assert_eq!(last, self.base, "the stored entries do not end at those in memory");
            Box::new(StoredPrefix { term_ends, request: None })
        });
    }

    pub fn rewind_applied(&mut self) {
        self.applied = self.get_start();
    }

    pub fn find_read_request(&self) -> Option<ReadRequest> {
        self.stored.as_ref()?.request
    }

    pub fn clear_read_request(&mut self) {
        self.stored.iter_mut().for_each(|stored| stored.request = None);
    }

    pub fn limit_catch_up(&mut self, index: LogIndex, bytes: usize) {
        self.catch_up_limit = (index, bytes);
    }

    /// Lists one append's worth of the entries in memory from `first_index` on.
    pub fn list_append_entries(&self, first_index: LogIndex) -> impl Iterator<Item = &Entry> {
        let entries = self.list_entries_from(first_index);
        entries.clone().take(count_entries(entries, MAX_APPEND_BYTES))
    }

    /// Chooses the entries of an append that starts at `first_index`, and charges the catch-up's budget. Stored
    /// entries come from `loaded`. If that lacks them, they are requested.
    pub fn select_entries(
        &mut self,
        first_index: LogIndex,
        loaded: Option<&AppliedEntries>,
    ) -> Selection {
        if first_index > self.get_last_index() {
            return Selection::InMemory(0);
        }
        if first_index <= self.get_start().index {
            return Selection::Discarded;
        }
        let (paced_index, budget) = self.catch_up_limit;
        let is_paced = first_index <= paced_index;
        let byte_limit = if is_paced { budget.min(MAX_APPEND_BYTES) } else { MAX_APPEND_BYTES };
        if byte_limit == 0 {
            return Selection::Delayed;
        }
        let selection = match self.stored.as_mut().filter(|_| first_index <= self.base.index) {
            None => {
                Selection::InMemory(count_entries(self.list_entries_from(first_index), byte_limit))
            }
            Some(stored) => {
                let entries = loaded.map_or(&[][..], |it| it.get_entries_from(first_index));
                if entries.is_empty() {
                    stored.record_request(ReadRequest { first_index, byte_limit });
                    return Selection::Delayed;
                }
                Selection::Loaded(entries[..count_entries(entries.iter(), byte_limit)].to_vec())
            }
        };
        if is_paced {
            self.catch_up_limit.1 -= byte_limit;
        }
        selection
    }
}
