//! The records of a member's log, and the tracking of their syncs.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_proto::codec;
use torpor_proto::raft::LogPosition;
use torpor_raft::{HardState, LogAppend};

use crate::clock::RunningTime;
use crate::io::Action;

/// The first byte of every record. It also covers the commands and chunks inside.
pub(crate) const FORMAT_VERSION: u8 = 5;
/// A record of this version has the same meaning in every later one.
pub(crate) const MIN_FORMAT_VERSION: u8 = 2;
/// One long stall that has ended must not keep a member from campaigning.
const MAX_REMEMBERED_SYNC_LATENCY: Duration = Duration::from_secs(1);

/// The chunks of at most one checkpoint or snapshot are in progress, interleaved with appends.
#[derive(Serialize, Deserialize)]
pub(crate) enum Record {
    /// The first record that a member ever writes. It stands for the empty state.
    Genesis,
    Append(LogAppend),
    /// Starts an image of the state at `applied`. `unapplied` repeats the rest of the Raft log.
    CheckpointStart {
        applied: LogPosition,
        unapplied: LogAppend,
    },
    CheckpointEnd,
    /// Starts an image from the leader.
    SnapshotStart,
    /// The image replaces the state and the whole Raft log.
    SnapshotEnd {
        applied: LogPosition,
        hard_state: HardState,
    },
    Chunk(Bytes),
}

impl Record {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = vec![FORMAT_VERSION];
        codec::encode_into(self, &mut bytes);
        bytes
    }
}

struct UnsyncedWrite {
    sequence: u64,
    written_at: RunningTime,
    /// The end of the Raft log after this write, if the write changed it.
    last_position: Option<LogPosition>,
}

#[derive(Default)]
pub(crate) struct LogWriter {
    last_sequence: u64,
    unsynced: VecDeque<UnsyncedWrite>,
    last_sync_latency: Duration,
}

impl LogWriter {
    /// Returns the action that writes `record`, and the size of the record.
    pub fn append_record(&mut self, now: RunningTime, record: &Record) -> (Action, usize) {
        let last_position = match record {
            Record::Append(append) => append.get_last_position(),
            Record::SnapshotEnd { applied, .. } => Some(*applied),
            _ => None,
        };
        self.last_sequence += 1;
        let sequence = self.last_sequence;
        self.unsynced.push_back(UnsyncedWrite { sequence, written_at: now, last_position });
        let bytes = record.encode();
        let byte_count = bytes.len();
        (Action::AppendLog { sequence, record: bytes }, byte_count)
    }

    pub fn get_last_sequence(&self) -> u64 {
        self.last_sequence
    }

    pub fn is_synced(&self, sequence: u64) -> bool {
        self.unsynced.front().is_none_or(|write| write.sequence > sequence)
    }

    /// Returns the newest end of the Raft log that has become durable.
    pub fn handle_synced(&mut self, now: RunningTime, sequence: u64) -> Option<LogPosition> {
        if !self.is_synced(sequence) {
            self.last_sync_latency = self.get_unsynced_age(now).min(MAX_REMEMBERED_SYNC_LATENCY);
        }
        let mut last_position = None;
        while let Some(write) = self.unsynced.pop_front_if(|write| write.sequence <= sequence) {
            last_position = write.last_position.or(last_position);
        }
        last_position
    }

    /// Grows without limit while the disk hangs.
    pub fn get_sync_latency(&self, now: RunningTime) -> Duration {
        self.get_unsynced_age(now).max(self.last_sync_latency)
    }

    fn get_unsynced_age(&self, now: RunningTime) -> Duration {
        self.unsynced.front().map_or(Duration::ZERO, |write| now - write.written_at)
    }
}
