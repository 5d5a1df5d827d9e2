//! The order of a checkpoint's steps, which [`WorkerInput::Checkpoint`] lists. The driver decides when
//! a checkpoint is due, and performs each step. A step out of order would lose log records, so it panics.

use torpor_store::WorkerInput;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CheckpointPhase {
    Idle,
    StartingSegment,
    /// `unready_worker_count` is positive.
    WritingRecords {
        unready_worker_count: usize,
    },
    FlushingEngine,
    DeletingSegments,
    /// The driver sends [`WorkerInput::CheckpointFinished`] to every worker.
    NotifyingWorkers,
}

/// Runs a store's checkpoints one at a time.
pub struct CheckpointProgress {
    phase: CheckpointPhase,
    is_requested: bool,
    /// For each worker, the sequence number of its last durable record.
    synced_sequences: Vec<u64>,
}

impl CheckpointProgress {
    pub fn new(worker_count: usize) -> Self {
        Self {
            phase: CheckpointPhase::Idle,
            is_requested: false,
            synced_sequences: vec![0; worker_count],
        }
    }

    pub fn get_phase(&self) -> CheckpointPhase {
        self.phase
    }

    /// Any number of requests during a checkpoint start one more after it.
    pub fn handle_request(&mut self) {
        self.is_requested = true;
    }

    /// Returns whether a checkpoint starts now. The driver then starts a log segment.
    #[must_use]
    pub fn poll_start(&mut self) -> bool {
        let is_due = self.is_requested && self.phase == CheckpointPhase::Idle;
        if is_due {
            (self.is_requested, self.phase) = (false, CheckpointPhase::StartingSegment);
        }
        is_due
    }

    pub fn handle_log_synced(&mut self, worker_index: usize, sequence: u64) {
        self.synced_sequences[worker_index] = sequence;
    }

    /// Returns the input for each worker. [`Self::handle_log_synced`] must have been called for every
    /// record in the old segments, and for none in the new one.
    pub fn handle_segment_started(&mut self) -> Vec<WorkerInput> {
        let unready_worker_count = self.synced_sequences.len();
        self.change_phase(
            CheckpointPhase::StartingSegment,
            CheckpointPhase::WritingRecords { unready_worker_count },
        );
        let create_input = |&truncated_sequence| WorkerInput::Checkpoint { truncated_sequence };
        self.synced_sequences.iter().map(create_input).collect()
    }

    pub fn handle_worker_ready(&mut self) {
        let CheckpointPhase::WritingRecords { unready_worker_count } = &mut self.phase else {
            panic!("a worker is ready for a checkpoint in phase {:?}", self.phase)
        };
        *unready_worker_count -= 1;
        if *unready_worker_count == 0 {
            self.phase = CheckpointPhase::FlushingEngine;
        }
    }

    pub fn handle_engine_flushed(&mut self) {
        self.change_phase(CheckpointPhase::FlushingEngine, CheckpointPhase::DeletingSegments);
    }

    pub fn handle_segments_deleted(&mut self) {
        self.change_phase(CheckpointPhase::DeletingSegments, CheckpointPhase::NotifyingWorkers);
    }

    pub fn handle_workers_notified(&mut self) {
        self.change_phase(CheckpointPhase::NotifyingWorkers, CheckpointPhase::Idle);
    }

    fn change_phase(&mut self, expected: CheckpointPhase, next: CheckpointPhase) {
        assert_eq!(self.phase, expected, "a checkpoint enters phase {next:?} out of order");
        self.phase = next;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn start_checkpoint() -> (CheckpointProgress, Vec<WorkerInput>) {
        let mut progress = CheckpointProgress::new(2);
        progress.handle_log_synced(1, 7);
        progress.handle_request();
        assert!(progress.poll_start());
        let inputs = progress.handle_segment_started();
        progress.handle_worker_ready();
        (progress, inputs)
    }

    #[test]
    fn request_during_a_checkpoint_starts_another_after_it() {
        use WorkerInput::Checkpoint;
        let (mut progress, inputs) = start_checkpoint();
        assert!(matches!(
            inputs[..],
            [Checkpoint { truncated_sequence: 0 }, Checkpoint { truncated_sequence: 7 }]
        ));
        progress.handle_request();
        progress.handle_worker_ready();
        progress.handle_engine_flushed();
        progress.handle_segments_deleted();
        assert!(!progress.poll_start());
        progress.handle_workers_notified();
        assert!(progress.poll_start());
    }

    #[test]
    #[should_panic(expected = "out of order")]
    fn engine_flush_before_the_last_worker_is_ready_panics() {
        start_checkpoint().0.handle_engine_flushed();
    }
}
