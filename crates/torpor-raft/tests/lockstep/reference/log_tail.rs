//! The end of a group's log, in memory.

use std::cell::Cell;
use std::collections::VecDeque;

use raft::eraftpb::{self, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};
use torpor_proto::LogIndex;
use torpor_proto::raft::{Entry, LogPosition};

use super::configuration::to_library_state;
use super::convert::to_library_entry;
use super::stored_prefix::StoredPrefix;
use torpor_raft::Configuration;
use torpor_raft::ReadRequest;

const MAX_APPEND_BYTES: u64 = 1 << 20;

pub(crate) struct LogTail {
    pub configuration: Configuration,
    pub base: LogPosition,
    pub entries: VecDeque<Entry>,
    pub entry_bytes: usize,
    pub catch_up_limit: (LogIndex, Cell<u64>),
    pub applied: LogPosition,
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
    metadata.set_conf_state(to_library_state(configuration));
    snapshot
}

impl raft::Storage for LogTail {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::new(eraftpb::HardState::default(), to_library_state(&self.configuration)))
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
