//! The progress of an operation, which another task can poll.

use std::sync::Arc;

use parking_lot::Mutex;

/// Clones share one state.
#[derive(Clone, Default)]
pub struct Progress(Arc<Mutex<ProgressState>>);

#[derive(Clone, Copy, Debug, Default)]
pub struct ProgressState {
    /// What the operation is doing. The counts start from zero in each stage.
    pub stage: &'static str,
    pub row_count: u64,
    /// The bytes of keys and values.
    pub byte_count: u64,
    /// The final `byte_count` of this stage, if it is known.
    pub total_byte_count: Option<u64>,
}

impl Progress {
    pub fn get_state(&self) -> ProgressState {
        *self.0.lock()
    }

    pub fn start_stage(&self, stage: &'static str, total_byte_count: Option<u64>) {
        *self.0.lock() = ProgressState { stage, total_byte_count, ..ProgressState::default() };
    }

    pub fn add_rows(&self, row_count: u64, byte_count: u64) {
        let mut state = self.0.lock();
        state.row_count += row_count;
        state.byte_count += byte_count;
    }
}
