//! Runs a store's checkpoints, one at a time.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_log::SegmentId;
use torpor_store::WorkerInput;

use super::context::Context;
use super::log_writer::SyncedBatch;
use super::{LocalEvent, StoreStep};
use crate::environment::Environment;

struct LateWorker {
    truncated_sequence: u64,
    /// A script has chosen the delay, so no snapshot shortens it.
    is_scripted: bool,
}

pub(super) struct Checkpointer {
    /// For each worker, the sequence number of its last durable record.
    synced_sequences: Vec<u64>,
    is_running: bool,
    /// Another checkpoint follows the running one.
    is_requested: bool,
    /// The segment that the running checkpoint began with.
    segment: Option<SegmentId>,
    unready_worker_count: usize,
    /// The workers that have not begun their part yet.
    late_workers: BTreeMap<usize, LateWorker>,
    /// A worker has asked for the next checkpoint.
    is_urgent: bool,
}

impl Checkpointer {
    pub fn start(context: &mut Context<'_>, worker_count: usize) -> Self {
        schedule_periodic_checkpoint(context);
        Self {
            synced_sequences: vec![0; worker_count],
            is_running: false,
            is_requested: false,
            segment: None,
            unready_worker_count: 0,
            late_workers: BTreeMap::new(),
            is_urgent: false,
        }
    }

    pub fn handle_timer(&mut self, context: &mut Context<'_>) {
        schedule_periodic_checkpoint(context);
        self.request_checkpoint(context);
    }

    pub fn request_checkpoint(&mut self, context: &mut Context<'_>) {
        self.is_requested = std::mem::replace(&mut self.is_running, true);
        if !self.is_requested {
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
        let truncated_sequence = self.late_workers.remove(&worker_index)?.truncated_sequence;
        Some(WorkerInput::Checkpoint { truncated_sequence })
    }

    /// Returns the inputs that `batch` causes, each with the index of its worker.
    pub fn handle_synced_batch(
        &mut self,
        context: &mut Context<'_>,
        batch: SyncedBatch,
    ) -> Vec<(usize, WorkerInput)> {
        let mut inputs = Vec::new();
        for (worker_index, synced_sequence) in self.synced_sequences.iter_mut().enumerate() {
            if batch.new_segment.is_some() {
                let truncated_sequence = *synced_sequence;
                let scripted_skew = context
                    .environment
                    .checkpoint_skews
                    .remove(&(context.machine.node, worker_index));
                if let Some(delay) =
                    scripted_skew.or_else(|| draw_skew(context).filter(|_| !self.is_urgent))
                {
                    let worker =
                        LateWorker { truncated_sequence, is_scripted: scripted_skew.is_some() };
                    self.late_workers.insert(worker_index, worker);
                    context.schedule_after(delay, LocalEvent::StartLateWorker { worker_index });
                } else {
                    inputs.push((worker_index, WorkerInput::Checkpoint { truncated_sequence }));
                }
            }
            let last = batch.sequences.iter().rfind(|(index, _)| *index == worker_index);
            if let Some(&(_, sequence)) = last {
                *synced_sequence = sequence;
                inputs.push((worker_index, WorkerInput::LogSynced { sequence }));
            }
            if batch.has_deleted_segments {
                inputs.push((worker_index, WorkerInput::CheckpointFinished));
            }
        }
        if batch.new_segment.is_some() {
            self.is_urgent = false;
            (self.segment, self.unready_worker_count) =
                (batch.new_segment, self.synced_sequences.len());
        }
        if batch.has_deleted_segments {
            context.environment.count_branch("store_checkpoints");
            context.report_step(StoreStep::TruncatedLog);
            self.is_running = false;
            if self.is_requested {
                self.request_checkpoint(context);
            }
        }
        inputs
    }

    pub fn handle_ready_worker(&mut self, context: &mut Context<'_>) {
        context.report_step(StoreStep::WroteRecords);
        self.unready_worker_count -= 1;
        if self.unready_worker_count == 0 {
            context.schedule_disk_operation(LocalEvent::FlushEngine);
        }
    }

    pub fn handle_flushed_engine(&mut self, context: &mut Context<'_>) {
        context.report_step(StoreStep::FlushedEngine);
        let segment = self.segment.take().expect("a checkpoint has started");
        context.get_server().log_writer.request_deletion(segment);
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
