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

/// A larger record does not enlarge the buffer of the next one.
const MAX_EXPECTED_BYTES: usize = 1 << 20;
const MARGIN_BYTES: usize = 256;

/// Builds the encoding of a `Vec<LogItem>`, which is its length and then its elements. An item is encoded when it is
/// added, while its entries are in the CPU's cache.
#[derive(Default)]
pub(crate) struct RecordBuilder {
    /// Unless it is empty, its first byte is reserved for the length.
    bytes: Vec<u8>,
    item_count: usize,
    /// The capacity of a new buffer, whose growth would copy it. It follows the recent records.
    expected_bytes: usize,
}

impl RecordBuilder {
    pub fn push(&mut self, item: LogItem) {
        // Without the margin, the first byte after a large entry would copy the buffer.
        let mut byte_count = MARGIN_BYTES;
        if let LogItem::Append { append, .. } = &item {
            byte_count += append.entries.iter().map(|entry| entry.data.len()).sum::<usize>();
        }
        if self.is_empty() {
            self.bytes.reserve_exact(self.expected_bytes.max(byte_count + byte_count / 8));
            self.bytes.push(0);
        }
        self.bytes.reserve(byte_count);
        codec::encode_into(&item, &mut self.bytes);
        self.item_count += 1;
    }

    pub fn extend(&mut self, items: impl Iterator<Item = LogItem>) {
        items.for_each(|item| self.push(item));
    }

    fn is_empty(&self) -> bool {
        self.item_count == 0
    }

    /// Returns the record, which starts with `encoded_items`.
    fn take_record(&mut self, encoded_items: Vec<Vec<u8>>) -> Vec<u8> {
        let (mut bytes, item_count) = (mem::take(&mut self.bytes), mem::take(&mut self.item_count));
        self.expected_bytes =
            (bytes.len() * 3 / 2).max(self.expected_bytes * 7 / 8).min(MAX_EXPECTED_BYTES);
        let length = codec::encode(&(encoded_items.len() + item_count));
        if encoded_items.is_empty() {
            bytes.splice(..bytes.len().min(1), length);
            return bytes;
        }
        let mut parts = vec![&length[..]];
        parts.extend(encoded_items.iter().map(Vec::as_slice).chain(bytes.get(1..)));
        parts.concat()
    }
}

#[derive(Default)]
pub(crate) struct LogWriter {
    pub items: RecordBuilder,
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
            self.after_sync.persisted.reserve(after_sync.persisted.len().clamp(16, 1024));
            let record = self.items.take_record(mem::take(&mut self.encoded_items));
            actions.push(WorkerAction::AppendLog { sequence, record });
            self.unsynced.push_back(UnsyncedRecord { sequence, running_time, after_sync });
        } else if let Some(newest) = self.unsynced.back_mut() {
            newest.after_sync.actions.append(&mut self.after_sync.actions);
        } else {
            actions.append(&mut self.after_sync.actions);
        }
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

#[cfg(test)]
mod tests {
    use torpor_proto::LogIndex;

    use super::*;

    #[test]
    fn record_is_the_encoding_of_its_list_of_items() {
        let create_item = |index| LogItem::Applied { region: RegionId(7), index: LogIndex(index) };
        let mut builder = RecordBuilder::default();
        for (encoded_count, count) in [(0, 0), (0, 1), (0, 127), (0, 128), (2, 2), (2, 20_000)] {
            builder.extend((encoded_count..count).map(create_item));
            let encoded_items = (0..encoded_count).map(|index| codec::encode(&create_item(index)));
            let expected = codec::encode(&Vec::from_iter((0..count).map(create_item)));
            assert!(builder.take_record(encoded_items.collect()) == expected, "{count} items");
        }
    }
}
