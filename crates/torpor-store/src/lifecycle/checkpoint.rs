//! A worker's part in a checkpoint.

use std::collections::BTreeSet;
use std::mem;
use std::time::Duration;

use torpor_proto::{MonotonicTime, RegionId, codec};

use crate::io::WorkerAction;
use crate::region::StoredRegion;
use crate::worker::{Context, Worker};

/// How long a checkpoint waits for a large failover, which would otherwise wait for a record of every
/// elected region.
const MAX_FAILOVER_WAIT: Duration = Duration::from_secs(3);

#[derive(Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Idle,
    AwaitingFailover,
    AwaitingSync,
    /// A parent's record forgets its split, so it waits until the child is durable by itself. Later
    /// splits are not in the records, so they do not extend the wait.
    AwaitingHandoffs(Vec<(RegionId, Vec<u8>)>),
    AwaitingFinish,
}

#[derive(Default)]
pub(crate) struct Checkpoints {
    phase: Phase,
    started_at: MonotonicTime,
    /// The children that the current checkpoint's records have split off, and that are not yet durable.
    pending_children: BTreeSet<RegionId>,
}

impl Worker {
    pub(crate) fn start_checkpoint(&mut self, truncated_sequence: u64) {
        let checkpoints = &mut self.checkpoints;
        assert!(checkpoints.phase == Phase::Idle, "a checkpoint is already running");
        (checkpoints.phase, checkpoints.started_at) =
            (Phase::AwaitingFailover, self.context.env.now);
        let Context { ownership, env, output, .. } = &mut self.context;
        ownership.start_checkpoint(truncated_sequence, env.now, output);
    }

    /// Runs in every flush, after the replicas have advanced.
    pub(crate) fn advance_checkpoint(&mut self) {
        let context = &mut self.context;
        if let Some(fence) = context.ownership.start_deletions(context.env.now, &mut context.output)
        {
            context.pulls.end_fences(fence);
        }
        let checkpoints = &mut self.checkpoints;
        match &mut checkpoints.phase {
            Phase::Idle => {
                context.ownership.request_due_checkpoint(context.env.now, &mut context.output)
            }
            Phase::AwaitingFailover
                if context.elections.timers.has_large_backlog()
                    && context.env.now < checkpoints.started_at + MAX_FAILOVER_WAIT => {}
            Phase::AwaitingFailover => {
                checkpoints.phase = Phase::AwaitingSync;
                checkpoints.pending_children = context.regions.pending_children.clone();
                self.context.output.log.after_sync.checkpoint = Some(self.collect_dirty_records());
            }
            Phase::AwaitingHandoffs(records) if checkpoints.pending_children.is_empty() => {
                context.output.engine_batch.region_records = mem::take(records);
                context.output.flush_engine_batch(&context.env.engine);
                checkpoints.phase = Phase::AwaitingFinish;
                context.output.actions.push(WorkerAction::CheckpointReady);
            }
            _ => {}
        }
    }

    /// Makes the log segments before the current one unnecessary. Its cost follows the number of
    /// replicas that have been awake since the previous checkpoint.
    fn collect_dirty_records(&mut self) -> Vec<(RegionId, Vec<u8>)> {
        let context = &mut self.context;
        self.import_bounds.log_bounds(&self.replicas, &context.pulls, &mut context.output);
        context.log_only_followers.log_followers(&self.replicas, &mut context.output);
        context.ownership.log_retained_copies(&mut context.output);
        context.regions.dirty.append(&mut context.stored_logs.start_checkpoint());
        let regions = mem::replace(&mut context.regions.dirty, context.regions.awake.clone());
        let encode_record = |region| {
            let stored = match self.replicas.get(&region) {
                Some(replica) => {
                    let record = replica.log_unapplied_entries(context);
                    let is_pinned = context.is_log_pinned(replica);
                    let log = is_pinned.then(|| context.stored_logs.record_log(region)).flatten();
                    match (replica.find_held_data(), log) {
                        (data, Some(log)) => StoredRegion::WithLog(record, data, log),
                        (Some(data), None) => StoredRegion::LogOnly(record, data),
                        (None, None) => StoredRegion::Replica(record),
                    }
                }
                None => StoredRegion::Tombstone(self.tombstones[&region]),
            };
            (region, codec::encode(&stored))
        };
        regions.into_iter().map(encode_record).collect()
    }

    /// The log now holds every entry that `records` have applied.
    pub(crate) fn handle_synced_records(&mut self, records: Vec<(RegionId, Vec<u8>)>) {
        self.checkpoints.phase = Phase::AwaitingHandoffs(records);
    }

    pub(crate) fn handle_durable_child(&mut self, child: RegionId) {
        self.context.regions.pending_children.remove(&child);
        self.checkpoints.pending_children.remove(&child);
    }

    pub(crate) fn finish_checkpoint(&mut self) {
        self.checkpoints.phase = Phase::Idle;
        self.context.stored_logs.finish_checkpoint(&mut self.context.output);
        self.context.ownership.finish_checkpoint();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{Recovery, StoreConfig, WorkerInput};
    use torpor_engine::MemoryEngine;

    fn run_input(worker: &mut Worker, input: WorkerInput) -> Vec<WorkerAction> {
        worker.handle_input(MonotonicTime(0), input);
        worker.flush(MonotonicTime(0));
        worker.drain_actions().collect()
    }

    #[test]
    fn running_task_delays_the_deletion_and_no_checkpoint() {
        check_deletion_waits_for_task(0);
    }

    #[test]
    fn task_of_another_worker_delays_the_deletion() {
        check_deletion_waits_for_task(1);
    }

    fn check_deletion_waits_for_task(task_worker_index: usize) {
        let recovery = Recovery::new(Arc::new(MemoryEngine::new())).unwrap();
        let config = StoreConfig { worker_count: 2, ..StoreConfig::create_for_test() };
        let (_, mut workers) = recovery.finish(config, MonotonicTime(0), false).unwrap();
        let running_task_guard = workers[task_worker_index].context.output.task_guard.clone();
        let [worker, other_worker] = workers.get_disjoint_mut([0, 1]).unwrap();
        run_input(worker, WorkerInput::DeleteUnownedData(Box::default()));
        let has_deletion = |actions: Vec<WorkerAction>| {
            actions
                .iter()
                .any(|it| matches!(it, WorkerAction::RunTask(task) if task.bypasses_log()))
        };
        // The release is in the first log record, so the second checkpoint makes it safe.
        for truncated_sequence in [0, 2] {
            run_input(worker, WorkerInput::Checkpoint { truncated_sequence });
            run_input(other_worker, WorkerInput::Checkpoint { truncated_sequence });
            run_input(other_worker, WorkerInput::LogSynced { sequence: u64::MAX });
            run_input(other_worker, WorkerInput::CheckpointFinished);
            let actions = run_input(worker, WorkerInput::LogSynced { sequence: u64::MAX });
            assert!(actions.iter().any(|action| matches!(action, WorkerAction::CheckpointReady)));
            assert!(!has_deletion(run_input(worker, WorkerInput::CheckpointFinished)));
        }
        drop(running_task_guard);
        assert!(has_deletion(run_input(worker, WorkerInput::SetBacklog(false))));
    }
}
