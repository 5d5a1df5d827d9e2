//! Truncates the log when it has grown by `checkpoint_bytes`.

use parking_lot::{Condvar, Mutex};
use torpor_store::WorkerInput;

use super::Store;

#[derive(Default)]
struct CheckpointState {
    is_running: bool,
    ready_worker_count: usize,
}

pub struct Checkpointer {
    checkpoint_bytes: u64,
    state: Mutex<CheckpointState>,
    changed: Condvar,
}

impl Checkpointer {
    pub fn new(checkpoint_bytes: usize) -> Self {
        let checkpoint_bytes = checkpoint_bytes as u64;
        Self { checkpoint_bytes, state: Mutex::default(), changed: Condvar::new() }
    }

    /// The worker has already queued the appends that replace its old records.
    pub fn report_worker_ready(&self) {
        self.state.lock().ready_worker_count += 1;
        self.changed.notify_one();
    }
}

impl Store {
    /// Runs on the log thread, after each sync.
    pub fn start_checkpoint_if_due(&self, segment_bytes: u64) {
        if segment_bytes < self.checkpointer.checkpoint_bytes {
            return;
        }
        let mut state = self.checkpointer.state.lock();
        if !state.is_running {
            *state = CheckpointState { is_running: true, ready_worker_count: 0 };
            // The log's queue is in order, so whatever a worker appends for this checkpoint goes to
            // the new segment.
            self.node.start_log_segment();
            self.workers.iter().for_each(|worker| worker.push_input(WorkerInput::Checkpoint));
        }
    }

    /// The body of the checkpoint thread, which exists because an engine flush blocks.
    pub fn finish_checkpoints(&self) {
        let Checkpointer { state, changed, .. } = &self.checkpointer;
        loop {
            let is_pending =
                |state: &mut CheckpointState| state.ready_worker_count < self.workers.len();
            changed.wait_while(&mut state.lock(), is_pending);
            self.engine.flush();
            self.node.delete_old_log_segments();
            *state.lock() = CheckpointState::default();
        }
    }
}
