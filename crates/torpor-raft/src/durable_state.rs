//! What a group writes to its host's log, and is built from.

use serde::{Deserialize, Serialize};
use torpor_proto::raft::{Entries, Entry, LogPosition};
use torpor_proto::{LogIndex, ReplicaId, Term};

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
    pub entries: Entries,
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

    /// Returns the entries from `first_index` on, or none unless that one is among them.
    pub(crate) fn get_entries_from(&self, first_index: LogIndex) -> &[Entry] {
        let offset = first_index.0.checked_sub(self.base.index.0 + 1);
        offset.and_then(|offset| self.entries.get(offset as usize..)).unwrap_or_default()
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
