//! Truncates the log, in the steps that [`WorkerInput::Checkpoint`] lists.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tokio::sync::watch;
use torpor_engine::Engine;
use torpor_node::{AppendPosition, CheckpointPhase, CheckpointProgress};
use torpor_store::WorkerInput;

use super::Store;
use crate::fatal;

/// A log of this age is truncated below `checkpoint_bytes` too. Each truncation flushes the engine, and
/// small flushes multiply its compactions, so `checkpoint_bytes` is what bounds a restart's replay.
const MAX_LOG_AGE: Duration = Duration::from_secs(300);
/// The log that a store has replayed is already old. Its truncation waits only for the elections.
const FIRST_CHECKPOINT_DELAY: Duration = Duration::from_secs(5);
/// A smaller log replays in milliseconds, so an idle store does not flush its engine for it.
const MIN_OLD_LOG_BYTES: u64 = 1 << 20;

/// A log that grows by less than `MAX_IDLE_GROWTH_BYTES` in this time is truncated whatever its age.
/// That frees the engine's write buffer once a burst of writes or elections has ended.
const IDLE_PERIOD: Duration = Duration::from_secs(2);
const MAX_IDLE_GROWTH_BYTES: u64 = 4 << 10;

struct CheckpointState {
    progress: CheckpointProgress,
    started_count: u64,
    /// When the log counts as old.
    due_time: Instant,
    /// When the log last changed by `MAX_IDLE_GROWTH_BYTES`, and its size then.
    last_growth: (Instant, u64),
}

pub struct Checkpointer {
    checkpoint_bytes: u64,
    state: Mutex<CheckpointState>,
    changed: Condvar,
    finished_count: watch::Sender<u64>,
}

impl Checkpointer {
    pub fn new(checkpoint_bytes: usize, worker_count: usize) -> Self {
        let state = CheckpointState {
            progress: CheckpointProgress::new(worker_count),
            started_count: 0,
            due_time: Instant::now() + FIRST_CHECKPOINT_DELAY,
            last_growth: (Instant::now(), 0),
        };
        Self {
            checkpoint_bytes: checkpoint_bytes as u64,
            state: Mutex::new(state),
            changed: Condvar::new(),
            finished_count: watch::Sender::new(0),
        }
    }

    fn update_progress(&self, update: fn(&mut CheckpointProgress)) {
        update(&mut self.state.lock().progress);
        self.changed.notify_one();
    }

    fn wait_for_phase(&self, phase: CheckpointPhase) {
        self.changed.wait_while(&mut self.state.lock(), |it| it.progress.get_phase() != phase);
    }

    pub fn request_checkpoint(&self) {
        self.update_progress(CheckpointProgress::handle_request);
    }

    /// Returns once a checkpoint that started after this call has finished.
    pub async fn complete_checkpoint(&self) {
        let started_count = self.state.lock().started_count;
        self.request_checkpoint();
        let mut finished_count = self.finished_count.subscribe();
        let _ = finished_count.wait_for(|&count| count > started_count).await;
    }

    /// The worker has already queued the appends that replace its old records.
    pub fn report_worker_ready(&self) {
        self.update_progress(CheckpointProgress::handle_worker_ready);
    }

    pub fn report_segments_deleted(&self) {
        self.update_progress(CheckpointProgress::handle_segments_deleted);
    }

    /// Runs on the log thread, after each sync.
    pub fn report_log_synced(&self, positions: &[AppendPosition], segment_bytes: u64) {
        let mut state = self.state.lock();
        for position in positions {
            state.progress.handle_log_synced(position.writer_index, position.sequence);
        }
        let now = Instant::now();
        if segment_bytes.abs_diff(state.last_growth.1) >= MAX_IDLE_GROWTH_BYTES {
            state.last_growth = (now, segment_bytes);
        }
        let is_old = segment_bytes >= MIN_OLD_LOG_BYTES
            && (now >= state.due_time || now - state.last_growth.0 >= IDLE_PERIOD);
        let is_idle = state.progress.get_phase() == CheckpointPhase::Idle;
        if is_idle && (is_old || segment_bytes >= self.checkpoint_bytes) {
            state.progress.handle_request();
            self.changed.notify_one();
        }
    }
}

impl Store {
    /// Runs on the log thread, which writes records only when it syncs them: the old segments end
    /// exactly at the synced sequences.
    pub fn start_worker_checkpoints(&self) {
        let inputs = self.checkpointer.state.lock().progress.handle_segment_started();
        self.workers.iter().zip(inputs).for_each(|(worker, input)| worker.push_input(input));
    }

    pub fn advance_generations(&self) {
        let _generation_guard = self.generation_lock.lock();
        let result = self.process.data_directory.advance_generations(self.node.membership);
        result.unwrap_or_else(|error| fatal::stop_with_error(error));
    }

    /// The body of the checkpoint thread, which exists because an engine flush blocks.
    pub fn run_checkpoints(&self) {
        torpor_rocksdb::lower_thread_priority();
        let Checkpointer { state, changed, finished_count, .. } = &self.checkpointer;
        loop {
            let mut guard = state.lock();
            while !guard.progress.poll_start() {
                changed.wait(&mut guard);
            }
            guard.started_count += 1;
            guard.due_time = Instant::now() + MAX_LOG_AGE;
            drop(guard);

            self.node.start_log_segment();
            self.checkpointer.wait_for_phase(CheckpointPhase::FlushingEngine);
            // Two steps, so that the engine refuses a log from before the flush, and the reverse.
            self.advance_generations();
            self.engine.flush();
            self.advance_generations();
            state.lock().progress.handle_engine_flushed();
            self.node.delete_old_log_segments();
            self.checkpointer.wait_for_phase(CheckpointPhase::NotifyingWorkers);
            for worker in &self.workers {
                worker.push_input(WorkerInput::CheckpointFinished);
            }
            state.lock().progress.handle_workers_notified();
            finished_count.send_modify(|count| *count += 1);
        }
    }
}
