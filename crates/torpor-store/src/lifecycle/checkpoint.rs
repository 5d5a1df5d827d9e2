//! A worker's part in a checkpoint, and the deletion of released data after it.

use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use torpor_proto::{KeyRange, MonotonicTime, RegionId, codec};

use crate::io::WorkerAction;
use crate::region::StoredRegion;
use crate::task::Job;
use crate::worker::Worker;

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
    AwaitingTasks,
    AwaitingFinish,
}

#[derive(Default)]
pub(crate) struct Checkpoints {
    phase: Phase,
    started_at: MonotonicTime,
    /// The guard of the tasks that began before the current checkpoint.
    previous_task_guard: Arc<()>,
    /// The children that the current checkpoint's records have split off, and that are not yet durable.
    pending_children: BTreeSet<RegionId>,
    /// The ranges that the current checkpoint makes safe to delete.
    deletable: Vec<KeyRange>,
}

impl Worker {
    pub(crate) fn start_checkpoint(&mut self, truncated_sequence: u64) {
        let checkpoints = &mut self.checkpoints;
        assert!(checkpoints.phase == Phase::Idle, "a checkpoint is already running");
        (checkpoints.phase, checkpoints.started_at) =
            (Phase::AwaitingFailover, self.context.env.now);
        checkpoints.previous_task_guard = mem::take(&mut self.context.output.task_guard);
        checkpoints.deletable =
            self.context.ranges.take_released(truncated_sequence, self.context.env.now);
    }

    /// Runs in every flush, after the replicas have advanced.
    pub(crate) fn advance_checkpoint(&mut self) {
        let context = &mut self.context;
        let checkpoints = &mut self.checkpoints;
        match &mut checkpoints.phase {
            Phase::Idle => {
                context.ranges.request_due_checkpoint(context.env.now, &mut context.output)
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
                context.output.flush_engine_batch(&*context.env.engine);
                checkpoints.phase = Phase::AwaitingTasks;
                self.advance_checkpoint();
            }
            Phase::AwaitingTasks if Arc::strong_count(&checkpoints.previous_task_guard) == 1 => {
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
        let regions = mem::replace(&mut context.regions.dirty, context.regions.awake.clone());
        let encode_record = |region| {
            let stored = match self.replicas.get(&region) {
                Some(replica) => {
                    let record = replica.log_unapplied_entries(context);
                    match replica.find_held_data() {
                        Some(data) => StoredRegion::LogOnly(record, data),
                        None => StoredRegion::Replica(record),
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
        let ranges = mem::take(&mut self.checkpoints.deletable);
        if !ranges.is_empty() {
            self.context.output.run_task(Job::Delete(ranges), self.context.env.now);
        }
    }
}
