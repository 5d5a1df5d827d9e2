//! Triggers a store's checkpoints, and delays their steps.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_node::{AppendPosition, CheckpointPhase, CheckpointProgress, LogCommand};
use torpor_store::WorkerInput;

use super::context::Context;
use super::{LocalEvent, StoreStep};
use crate::environment::Environment;

struct LateWorker {
    input: WorkerInput,
    /// A script has chosen the delay, so no snapshot shortens it.
    is_scripted: bool,
}

pub(super) struct Checkpointer {
    progress: CheckpointProgress,
    /// The workers that have not begun their part yet.
    late_workers: BTreeMap<usize, LateWorker>,
    /// A worker has asked for the next checkpoint.
    is_urgent: bool,
}

impl Checkpointer {
    pub fn start(context: &mut Context<'_>, worker_count: usize) -> Self {
        schedule_periodic_checkpoint(context);
        Self {
            progress: CheckpointProgress::new(worker_count),
            late_workers: BTreeMap::new(),
            is_urgent: false,
        }
    }

    pub fn handle_timer(&mut self, context: &mut Context<'_>) {
        schedule_periodic_checkpoint(context);
        self.request_checkpoint(context);
    }

    pub fn request_checkpoint(&mut self, context: &mut Context<'_>) {
        self.progress.handle_request();
        self.start_requested_checkpoint(context);
    }

    fn start_requested_checkpoint(&mut self, context: &mut Context<'_>) {
        if self.progress.poll_start() {
            context.get_server().log_writer.request_segment();
        }
    }

    /// A snapshot may wait for this checkpoint. The checkers take a store with a late worker for a
    /// healthy one, so no worker has a random delay in it, or in the running one.
    pub fn request_urgent_checkpoint(&mut self, context: &mut Context<'_>) {
        self.is_urgent = true;
        self.end_delays(context);
        self.request_checkpoint(context);
    }

    pub fn end_delays(&self, context: &mut Context<'_>) {
        for (&worker_index, _) in self.late_workers.iter().filter(|(_, it)| !it.is_scripted) {
            context.schedule_after(Duration::ZERO, LocalEvent::StartLateWorker { worker_index });
        }
    }

    pub fn start_late_worker(&mut self, worker_index: usize) -> Option<WorkerInput> {
        Some(self.late_workers.remove(&worker_index)?.input)
    }

    /// Returns the inputs of the workers that start at once, each with the index of its worker.
    pub fn handle_started_segment(
        &mut self,
        context: &mut Context<'_>,
    ) -> Vec<(usize, WorkerInput)> {
        let mut inputs = Vec::new();
        for (worker_index, input) in self.progress.handle_segment_started().into_iter().enumerate()
        {
            let scripted_skew =
                context.environment.checkpoint_skews.remove(&(context.machine.node, worker_index));
            if let Some(delay) =
                scripted_skew.or_else(|| draw_skew(context).filter(|_| !self.is_urgent))
            {
                let worker = LateWorker { input, is_scripted: scripted_skew.is_some() };
                self.late_workers.insert(worker_index, worker);
                context.schedule_after(delay, LocalEvent::StartLateWorker { worker_index });
            } else {
                inputs.push((worker_index, input));
            }
        }
        self.is_urgent = false;
        inputs
    }

    pub fn handle_synced_append(&mut self, position: AppendPosition) {
        self.progress.handle_log_synced(position.writer_index, position.sequence);
    }

    /// The driver has sent [`WorkerInput::CheckpointFinished`] to every worker.
    pub fn handle_deleted_segments(&mut self, context: &mut Context<'_>) {
        context.environment.count_branch("store_checkpoints");
        context.report_step(StoreStep::TruncatedLog);
        self.progress.handle_segments_deleted();
        self.progress.handle_workers_notified();
        self.start_requested_checkpoint(context);
    }

    pub fn handle_ready_worker(&mut self, context: &mut Context<'_>) {
        context.report_step(StoreStep::WroteRecords);
        self.progress.handle_worker_ready();
        if self.progress.get_phase() == CheckpointPhase::FlushingEngine {
            context.schedule_disk_operation(LocalEvent::FlushEngine);
        }
    }

    pub fn handle_flushed_engine(&mut self, context: &mut Context<'_>) {
        context.report_step(StoreStep::FlushedEngine);
        self.progress.handle_engine_flushed();
        context.get_server().log_writer.push_command(LogCommand::DeleteOldSegments);
    }
}

fn schedule_periodic_checkpoint(context: &mut Context<'_>) {
    let interval = context.environment.config.checkpoint_interval;
    let delay = context.environment.random.draw_duration(2 * interval);
    context.schedule_after(delay, LocalEvent::CheckpointTimer);
}

fn draw_skew(context: &mut Context<'_>) -> Option<Duration> {
    let Environment { config, random, .. } = context.environment;
    let is_late = !config.max_checkpoint_skew.is_zero() && random.draw_bool(50);
    is_late.then(|| random.draw_duration(config.max_checkpoint_skew))
}
