//! Writes images of the state to the log: the member's own checkpoints, and the leader's snapshots.
//!
//! Only one image is written at a time. So the chunks of two images never mix in the log, and a
//! checkpoint never deletes the beginning of a snapshot that ends after it.

use bytes::Bytes;
use torpor_proto::NodeId;

use super::Member;
use crate::clock::RunningTime;
use crate::config::to_replica_id;
use crate::counters::Counter;
use crate::io::Action;
use crate::leader::SNAPSHOT_TIMEOUT;
use crate::log::Record;
use crate::message::{Body, LeaderSequence, SnapshotChunk};
use crate::state::{Image, State};

pub(super) struct Images {
    /// The size of the log that the next checkpoint replaces.
    pub log_bytes: usize,
    /// The size of the latest checkpoint.
    checkpoint_bytes: usize,
    phase: Phase,
}

impl Images {
    pub fn new(log_bytes: usize, checkpoint_bytes: usize) -> Self {
        Self { log_bytes, checkpoint_bytes, phase: Phase::Idle }
    }

    pub fn is_receiving_snapshot(&self) -> bool {
        matches!(self.phase, Phase::ReceivingSnapshot(_))
    }
}

enum Phase {
    Idle,
    CheckpointRequested,
    /// The next record is written when the one at `sequence` is durable, so that a sync of the Raft
    /// log waits for one chunk at most. `image` is `None` once the end has been written.
    WritingCheckpoint {
        image: Option<Image>,
        sequence: u64,
    },
    ReceivingSnapshot(Box<IncomingSnapshot>),
}

struct IncomingSnapshot {
    transfer: LeaderSequence,
    next_index: u64,
    state: State,
    progressed_at: RunningTime,
}

impl Member {
    /// Returns the applied state, for a [`Rebuild`](crate::Rebuild). The later entries are left out:
    /// a newer leader may have replaced them, and decided their attempts otherwise.
    pub fn export_image(&self) -> impl Iterator<Item = Bytes> + use<> {
        self.state.take_image(self.config.tuning.chunk_bytes).encode_chunks()
    }

    pub(super) fn start_checkpoint(&mut self) {
        self.write_raft_log();
        (self.images.log_bytes, self.images.checkpoint_bytes) = (0, 0);
        let (applied, unapplied) = (self.raft.get_applied(), self.raft.get_unapplied_append());
        self.write_record(&Record::CheckpointStart { applied, unapplied });
        let image = Some(self.state.take_image(self.config.tuning.chunk_bytes));
        self.images.phase =
            Phase::WritingCheckpoint { image, sequence: self.log.get_last_sequence() };
    }

    pub(super) fn advance_images(&mut self) {
        let images = &mut self.images;
        let max_log_bytes = 2 * images.checkpoint_bytes + self.config.tuning.checkpoint_log_bytes;
        match &mut images.phase {
            Phase::Idle if images.log_bytes > max_log_bytes => {
                images.phase = Phase::CheckpointRequested;
                self.actions.push(Action::RequestCheckpoint);
            }
            Phase::WritingCheckpoint { image, sequence } if self.log.is_synced(*sequence) => {
                let record = match image.as_mut().map(Image::encode_next_chunk) {
                    Some(Some(chunk)) => {
                        images.checkpoint_bytes += chunk.len();
                        Record::Chunk(chunk)
                    }
                    Some(None) => {
                        *image = None;
                        Record::CheckpointEnd
                    }
                    None => {
                        images.phase = Phase::Idle;
                        self.counters.add(Counter::Checkpoints, 1);
                        return self.actions.push(Action::CheckpointReady);
                    }
                };
                *sequence = self.log.get_last_sequence() + 1;
                self.write_record(&record);
            }
            Phase::ReceivingSnapshot(snapshot)
                if self.clock.running >= snapshot.progressed_at + SNAPSHOT_TIMEOUT =>
            {
                images.phase = Phase::Idle;
            }
            _ => {}
        }
    }

    /// `leader` leads the current term. It sends a chunk again until it is acknowledged.
    pub(super) fn handle_snapshot_chunk(&mut self, leader: NodeId, chunk: SnapshotChunk) {
        let SnapshotChunk { transfer, applied, index, data } = chunk;
        if applied.index <= self.raft.get_commit().index {
            // Raft refuses the snapshot, and tells the leader how far this log is.
            let configuration = self.state.directory.membership.to_configuration();
            let is_installed = self.raft.install_snapshot(
                to_replica_id(leader),
                transfer.term,
                applied,
                configuration,
            );
            return assert!(!is_installed, "committed snapshot at {applied:?} replaced the log");
        }
        if index == 0 {
            self.start_snapshot(transfer);
        }
        let Phase::ReceivingSnapshot(snapshot) = &mut self.images.phase else {
            return self.outbox.push((leader, Body::SnapshotAbandoned(transfer)));
        };
        if snapshot.transfer != transfer || index > snapshot.next_index {
            return;
        }
        if index == snapshot.next_index {
            let Some(data) = data else {
                let state = std::mem::take(&mut snapshot.state);
                self.images.phase = Phase::Idle;
                let configuration = state.directory.membership.to_configuration();
                if self.raft.install_snapshot(
                    to_replica_id(leader),
                    transfer.term,
                    applied,
                    configuration,
                ) {
                    self.replace_state(state);
                }
                return;
            };
            if snapshot.state.load_chunk(&data).is_err() {
                return self.counters.add(Counter::InvalidMessages, 1);
            }
            (snapshot.next_index, snapshot.progressed_at) = (index + 1, self.clock.running);
            self.write_record(&Record::Chunk(data));
        }
        self.send_after_sync(leader, Body::SnapshotAck { transfer, chunk_index: index });
    }

    fn start_snapshot(&mut self, transfer: LeaderSequence) {
        let can_start = match &self.images.phase {
            Phase::Idle => true,
            Phase::ReceivingSnapshot(snapshot) => snapshot.transfer < transfer,
            Phase::CheckpointRequested | Phase::WritingCheckpoint { .. } => false,
        };
        if can_start {
            let (state, progressed_at) = (State::default(), self.clock.running);
            let snapshot = IncomingSnapshot { transfer, next_index: 0, state, progressed_at };
            self.images.phase = Phase::ReceivingSnapshot(Box::new(snapshot));
            self.write_record(&Record::SnapshotStart);
        }
    }

    /// Raft has replaced its log by the snapshot whose chunks built `state`.
    fn replace_state(&mut self, state: State) {
        let (applied, hard_state) = (self.raft.get_applied(), self.raft.get_hard_state());
        self.write_record(&Record::SnapshotEnd { applied, hard_state });
        self.state = state;
        self.discarded_index = applied.index;
        self.adopt_membership();
        self.actions.push(Action::TopologyChanged);
        self.counters.add(Counter::SnapshotsInstalled, 1);
    }
}
