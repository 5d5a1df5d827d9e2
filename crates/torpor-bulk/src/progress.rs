//! The progress of an operation, which another task can poll.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio_util::task::TaskTracker;

/// Clones share one state.
#[derive(Clone, Default)]
pub struct Progress {
    state: Arc<Mutex<ProgressState>>,
    /// These outlive an operation whose future is dropped.
    pub(crate) cleanup_tasks: TaskTracker,
}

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
        *self.state.lock()
    }

    /// Waits until an operation whose future has been dropped has released its history.
    pub async fn wait_for_cleanup(&self) {
        self.cleanup_tasks.close();
        self.cleanup_tasks.wait().await;
    }

    pub fn start_stage(&self, stage: &'static str, total_byte_count: Option<u64>) {
        *self.state.lock() = ProgressState { stage, total_byte_count, ..ProgressState::default() };
    }

    pub fn add_rows(&self, row_count: u64, byte_count: u64) {
        let mut state = self.state.lock();
        state.row_count += row_count;
        state.byte_count += byte_count;
    }
}
