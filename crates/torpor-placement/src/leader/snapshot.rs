//! The leader's side of a snapshot: one chunk in flight at a time, so that it delays nothing else.

use std::time::Duration;

use torpor_proto::LogIndex;
use torpor_proto::raft::LogPosition;

use crate::clock::RunningTime;
use crate::message::{LeaderSequence, SnapshotChunk};
use crate::state::Image;

const RESEND_INTERVAL: Duration = Duration::from_millis(300);
/// Either side abandons a snapshot that has made no progress for this long.
pub(crate) const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) struct SnapshotSender {
    image: Image,
    /// The chunk that the follower has not acknowledged.
    chunk: SnapshotChunk,
    progressed_at: RunningTime,
    send_at: RunningTime,
}

impl SnapshotSender {
    pub fn new(
        now: RunningTime,
        transfer: LeaderSequence,
        applied: LogPosition,
        mut image: Image,
    ) -> Self {
        let chunk = SnapshotChunk { transfer, applied, index: 0, data: image.encode_next_chunk() };
        Self { image, chunk, progressed_at: now, send_at: now }
    }

    pub fn get_applied_index(&self) -> LogIndex {
        self.chunk.applied.index
    }

    pub fn has_timed_out(&self, now: RunningTime) -> bool {
        now >= self.progressed_at + SNAPSHOT_TIMEOUT
    }

    /// The final chunk gets no such acknowledgement: Raft reports the follower's new log position.
    pub fn handle_ack(&mut self, now: RunningTime, transfer: LeaderSequence, chunk_index: u64) {
        if (transfer, chunk_index) == (self.chunk.transfer, self.chunk.index) {
            self.chunk.index += 1;
            self.chunk.data = self.image.encode_next_chunk();
            (self.progressed_at, self.send_at) = (now, now);
        }
    }

    pub fn take_due_chunk(&mut self, now: RunningTime) -> Option<SnapshotChunk> {
        (now >= self.send_at).then(|| {
            self.send_at = now + RESEND_INTERVAL;
            self.chunk.clone()
        })
    }
}
