//! The end of a group's log, in memory.

use std::cell::Cell;
use std::collections::VecDeque;

use raft::eraftpb::{self, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};
use serde::{Deserialize, Serialize};
use torpor_proto::raft::{Entry, LogPosition};
use torpor_proto::{LogIndex, ReplicaId, Term};

use crate::Configuration;
use crate::convert::to_library_entry;
use crate::stored_prefix::{ReadRequest, StoredPrefix};

/// An append ends with the entry that reaches this size.
const MAX_APPEND_BYTES: u64 = 1 << 20;

/// Of two hard states of one replica, the later is the greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HardState {
    pub term: Term,
    pub vote: Option<ReplicaId>,
}

impl HardState {
    /// Replaces a candidate's vote for itself once it has won. It is greater than every replica's ID.
    pub const WINNER_VOTE: ReplicaId = ReplicaId(u32::MAX);
}

/// One write to a group's log. Any entries replace all entries from `first_index` on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogAppend {
    pub hard_state: HardState,
    pub commit: LogIndex,
    pub first_index: LogIndex,
    pub entries: Vec<Entry>,
}

impl LogAppend {
    pub fn get_last_position(&self) -> Option<LogPosition> {
        let term = self.entries.last()?.term;
        let index = LogIndex(self.first_index.0 + self.entries.len() as u64 - 1);
        Some(LogPosition { index, term })
    }
}

/// Everything that a group is built from. All of it must be durable.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DurableState {
    pub hard_state: HardState,
    /// The last entry that the state machine has applied. Its index and term are at least 1.
    pub applied: LogPosition,
    pub commit: LogIndex,
    /// The entries after `applied`.
    pub entries: Vec<Entry>,
}

/// The applied entries that a group keeps for its followers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppliedEntries {
    /// The position before `entries`.
    pub base: LogPosition,
    pub entries: Vec<Entry>,
}

impl AppliedEntries {
    pub fn get_last_position(&self) -> LogPosition {
        let index = LogIndex(self.base.index.0 + self.entries.len() as u64);
        LogPosition { index, term: self.entries.last().map_or(self.base.term, |entry| entry.term) }
    }

    /// Appends the entry after `previous`. Drops the earlier entries unless they end there.
    pub fn push_entry(&mut self, previous: LogPosition, entry: Entry) {
        if self.get_last_position() != previous {
            *self = Self { base: previous, entries: Vec::new() };
        }
        self.entries.push(entry);
    }
}

/// An append does not connect to the entries before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogGap {
    pub last_index: LogIndex,
    pub first_appended_index: LogIndex,
}

impl DurableState {
    pub fn new(hard_state: HardState, applied: LogPosition) -> Self {
        Self { hard_state, applied, commit: applied.index, entries: Vec::new() }
    }

    /// Replays one write. Writes older than `applied` and `hard_state` are harmless.
    pub fn replay(&mut self, append: LogAppend) -> Result<(), LogGap> {
        self.hard_state = self.hard_state.max(append.hard_state);
        let first_index = self.applied.index.next();
        let last_index = LogIndex(self.applied.index.0 + self.entries.len() as u64);
        if append.first_index > last_index.next() {
            return Err(LogGap { last_index, first_appended_index: append.first_index });
        }
        if !append.entries.is_empty() {
            self.entries.truncate(append.first_index.0.saturating_sub(first_index.0) as usize);
            let applied_count = first_index.0.saturating_sub(append.first_index.0) as usize;
            self.entries.extend(append.entries.into_iter().skip(applied_count));
        }
        self.commit = self.commit.max(append.commit);
        Ok(())
    }

    /// Removes the committed entries, which then count as applied.
    pub fn take_committed_entries(&mut self) -> Vec<(LogIndex, Entry)> {
        let count = (self.commit.0 - self.applied.index.0) as usize;
        let take_entry = |entry: Entry| {
            self.applied = LogPosition { index: self.applied.index.next(), term: entry.term };
            (self.applied.index, entry)
        };
        self.entries.drain(..count.min(self.entries.len())).map(take_entry).collect()
    }
}

pub(crate) struct LogTail {
    pub configuration: Configuration,
    /// The entry before `entries`.
    pub base: LogPosition,
    pub entries: VecDeque<Entry>,
    pub entry_bytes: usize,
    /// Appends that start at or below this index take their bytes from this budget.
    pub catch_up_limit: (LogIndex, Cell<u64>),
    /// At least [`Self::get_start`].
    pub applied: LogPosition,
    /// Ends at `base`.
    pub stored: Option<Box<StoredPrefix>>,
}

impl LogTail {
    pub fn get_start(&self) -> LogPosition {
        self.stored.as_ref().map_or(self.base, |stored| stored.term_ends[0])
    }

    pub fn get_last_index(&self) -> LogIndex {
        LogIndex(self.base.index.0 + self.entries.len() as u64)
    }

    pub fn get_offset(&self, index: LogIndex) -> usize {
        (index.0 - self.base.index.0 - 1) as usize
    }

    /// Returns whether the log holds the entries from `first_index` on, and they may exceed `byte_limit`.
    pub fn exceeds_bytes(&self, first_index: LogIndex, byte_limit: usize) -> bool {
        if first_index <= self.base.index {
            return first_index > self.get_start().index;
        }
        let mut byte_count = 0;
        self.entries.iter().skip(self.get_offset(first_index)).any(|entry| {
            byte_count += entry.data.len();
            byte_count > byte_limit
        })
    }

    pub fn append(&mut self, first_index: LogIndex, entries: &[Entry]) {
        let replaced = self.entries.drain(self.get_offset(first_index)..);
        self.entry_bytes -= replaced.map(|entry| entry.data.len()).sum::<usize>();
        self.entry_bytes += entries.iter().map(|entry| entry.data.len()).sum::<usize>();
        self.entries.extend(entries.iter().cloned());
    }

    pub fn discard_through(&mut self, index: LogIndex) {
        while self.base.index < index {
            let entry = self.entries.pop_front().expect("index is at most the last index");
            self.entry_bytes -= entry.data.len();
            self.base = LogPosition { index: self.base.index.next(), term: entry.term };
        }
    }

    pub fn reset(&mut self, position: LogPosition) {
        self.entries.clear();
        self.entry_bytes = 0;
        self.stored = None;
        self.base = position;
        self.applied = position;
    }
}

pub(crate) fn make_snapshot(position: LogPosition, configuration: &Configuration) -> Snapshot {
    let mut snapshot = Snapshot::default();
    let metadata = snapshot.mut_metadata();
    metadata.index = position.index.0;
    metadata.term = position.term.0;
    metadata.set_conf_state(configuration.to_library_state());
    snapshot
}

impl raft::Storage for LogTail {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::new(eraftpb::HardState::default(), self.configuration.to_library_state()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        _max_size: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low <= self.get_start().index.0 {
            return Err(StorageError::Compacted.into());
        }
        let mut remaining_bytes = MAX_APPEND_BYTES;
        let (paced_index, budget) = &self.catch_up_limit;
        let is_paced = context.can_async() && low <= paced_index.0;
        if is_paced && budget.get() == 0 {
            return Err(StorageError::LogTemporarilyUnavailable.into());
        } else if is_paced {
            remaining_bytes = remaining_bytes.min(budget.get());
        }
        let (first_index, byte_limit) = (LogIndex(low), remaining_bytes as usize);
        let (loaded, tail_offset) = match self.stored.as_ref().filter(|_| low <= self.base.index.0)
        {
            None => (&[][..], self.get_offset(first_index)),
            Some(_) if !context.can_async() => return Err(StorageError::Compacted.into()),
            Some(stored) => {
                let loaded = stored.find_loaded_entries(ReadRequest { first_index, byte_limit });
                (loaded.ok_or(StorageError::LogTemporarilyUnavailable)?, self.entries.len())
            }
        };
        if is_paced {
            budget.set(budget.get() - remaining_bytes);
        }
        let mut entries = Vec::new();
        for (index, entry) in
            (low..high).zip(loaded.iter().chain(self.entries.range(tail_offset..)))
        {
            entries.push(to_library_entry(index, entry.clone()));
            remaining_bytes = remaining_bytes.saturating_sub(entry.data.len() as u64);
            if remaining_bytes == 0 {
                break;
            }
        }
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index.checked_sub(self.base.index.0) {
            None => {
                let term = self.stored.as_ref().and_then(|it| it.find_term(LogIndex(index)));
                Ok(term.ok_or(StorageError::Compacted)?.0)
            }
            Some(0) => Ok(self.base.term.0),
            Some(distance) => match self.entries.get(distance as usize - 1) {
                Some(entry) => Ok(entry.term.0),
                None => Err(StorageError::Unavailable.into()),
            },
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.get_start().index.0 + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.get_last_index().0)
    }

    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<Snapshot> {
        Ok(make_snapshot(self.applied, &self.configuration))
    }
}
