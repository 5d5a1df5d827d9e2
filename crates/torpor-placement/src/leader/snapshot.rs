//! The leader's side of a snapshot: a few chunks in flight at a time, so that it delays nothing else.

use std::collections::VecDeque;
use std::time::Duration;

use torpor_proto::LogIndex;
use torpor_proto::raft::LogPosition;

use crate::clock::RunningTime;
use crate::message::{LeaderSequence, SnapshotChunk};
use crate::state::Image;

/// The service can have no majority without this follower, so a chunk does not wait for a round trip.
const MAX_CHUNKS_IN_FLIGHT: usize = 4;
const RESEND_INTERVAL: Duration = Duration::from_millis(300);
/// Either side abandons a snapshot that has made no progress for this long.
pub(crate) const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(3);

/// Most parts of an image are tiny, and each message can cost a round trip and a sync. So parts share one.
const MIN_CHUNK_BYTES: usize = 4096;

pub(crate) struct SnapshotSender {
    image: Image,
    /// The chunks that the follower has not acknowledged, in order. It is never empty.
    chunks: VecDeque<SnapshotChunk>,
    /// How many of them have been sent.
    sent_count: usize,
    progressed_at: RunningTime,
    resend_at: RunningTime,
}

impl SnapshotSender {
    pub fn new(
        now: RunningTime,
        transfer: LeaderSequence,
        applied: LogPosition,
        mut image: Image,
    ) -> Self {
        let (parts, is_last) = image.encode_next_chunks(MIN_CHUNK_BYTES);
        let chunk = SnapshotChunk { transfer, applied, index: 0, parts, is_last };
        Self { image, chunks: [chunk].into(), sent_count: 0, progressed_at: now, resend_at: now }
    }

    pub fn get_applied_index(&self) -> LogIndex {
        self.chunks[0].applied.index
    }

    /// Until then, a repetition of the first chunk starts `transfer` again.
    pub fn is_past_first_chunk(&self, transfer: LeaderSequence) -> bool {
        self.chunks[0].transfer == transfer && self.chunks[0].index > 0
    }

    pub fn has_timed_out(&self, now: RunningTime) -> bool {
        now >= self.progressed_at + SNAPSHOT_TIMEOUT
    }

    /// The final chunk gets no such acknowledgement: Raft reports the follower's new log position.
    pub fn handle_ack(&mut self, now: RunningTime, transfer: LeaderSequence, chunk_index: u64) {
        let first = &self.chunks[0];
        if transfer != first.transfer || chunk_index < first.index {
            return;
        }
        self.fill_window();
        while self.chunks.len() > 1 && self.chunks[0].index <= chunk_index {
            self.chunks.pop_front();
            self.sent_count = self.sent_count.saturating_sub(1);
            self.fill_window();
        }
        (self.progressed_at, self.resend_at) = (now, now + RESEND_INTERVAL);
    }

    fn fill_window(&mut self) {
        while self.chunks.len() < MAX_CHUNKS_IN_FLIGHT
            && let Some(last) = self.chunks.back().filter(|last| !last.is_last)
        {
            let (parts, is_last) = self.image.encode_next_chunks(MIN_CHUNK_BYTES);
            self.chunks.push_back(SnapshotChunk { index: last.index + 1, parts, is_last, ..*last });
        }
    }

    /// The follower drops a chunk that is out of order, so a timeout sends all of them again.
    pub fn take_due_chunks(&mut self, now: RunningTime) -> impl Iterator<Item = SnapshotChunk> {
        if now >= self.resend_at {
            (self.sent_count, self.resend_at) = (0, now + RESEND_INTERVAL);
        }
        let first_index = std::mem::replace(&mut self.sent_count, self.chunks.len());
        self.chunks.range(first_index..).cloned()
    }
}
