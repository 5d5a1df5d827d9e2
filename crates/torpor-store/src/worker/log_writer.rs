//! Collects one flush's log items into one record, and holds back what must wait for its sync.

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use torpor_proto::raft::LogPosition;
use torpor_proto::{RegionId, codec};

use crate::io::WorkerAction;
use crate::region::LogItem;

/// What happens once a record, and so every record before it, is durable.
#[derive(Default)]
pub(crate) struct AfterSync {
    pub persisted: Vec<(RegionId, LogPosition)>,
    pub actions: Vec<WorkerAction>,
    /// The region records of a checkpoint. They must not reach the engine before the log holds every
    /// entry that they have applied, or recovery could join them to entries that were overwritten.
    pub checkpoint: Option<Vec<(RegionId, Vec<u8>)>>,
}

struct UnsyncedRecord {
    sequence: u64,
    running_time: Duration,
    after_sync: AfterSync,
}

#[derive(Default)]
pub(crate) struct LogWriter {
    pub items: Vec<LogItem>,
    /// Items that tasks have encoded. They precede `items` in the record.
    pub encoded_items: Vec<Vec<u8>>,
    pub after_sync: AfterSync,
    is_record_required: bool,
    last_sequence: u64,
    unsynced: VecDeque<UnsyncedRecord>,
}

impl LogWriter {
    pub fn flush(&mut self, running_time: Duration, actions: &mut Vec<WorkerAction>) {
        if mem::take(&mut self.is_record_required)
            || !self.items.is_empty()
            || !self.encoded_items.is_empty()
            || self.after_sync.checkpoint.is_some()
        {
            self.last_sequence += 1;
            let (sequence, after_sync) = (self.last_sequence, mem::take(&mut self.after_sync));
            actions.push(WorkerAction::AppendLog { sequence, record: self.take_record() });
            self.unsynced.push_back(UnsyncedRecord { sequence, running_time, after_sync });
        } else if let Some(newest) = self.unsynced.back_mut() {
            newest.after_sync.actions.append(&mut self.after_sync.actions);
        } else {
            actions.append(&mut self.after_sync.actions);
        }
    }

    /// Returns the encoding of a `Vec<LogItem>`, which is its length and then its elements.
    fn take_record(&mut self) -> Vec<u8> {
        let record = if self.encoded_items.is_empty() {
            codec::encode(&self.items)
        } else {
            let mut parts = vec![codec::encode(&(self.encoded_items.len() + self.items.len()))];
            parts.append(&mut self.encoded_items);
            parts.extend(self.items.iter().map(codec::encode));
            parts.concat()
        };
        self.items.clear();
        record
    }

    /// Returns the sequence of the record that takes the items added now.
    pub fn get_next_sequence(&self) -> u64 {
        self.last_sequence + 1
    }

    /// Has the next flush write a record even without items, and returns its sequence.
    pub fn require_record(&mut self) -> u64 {
        self.is_record_required = true;
        self.get_next_sequence()
    }

    pub fn is_synced(&self, sequence: u64) -> bool {
        sequence < self.unsynced.front().map_or(self.get_next_sequence(), |oldest| oldest.sequence)
    }

    pub fn take_synced(&mut self, sequence: u64) -> Option<AfterSync> {
        Some(self.unsynced.pop_front_if(|record| record.sequence <= sequence)?.after_sync)
    }

    pub fn get_sync_wait(&self, running_time: Duration) -> Duration {
        self.unsynced.front().map_or(Duration::ZERO, |oldest| running_time - oldest.running_time)
    }
}
