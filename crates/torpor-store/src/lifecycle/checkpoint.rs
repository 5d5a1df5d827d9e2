//! A worker's part in a checkpoint, and the deletion of released data after it.
//!
//! A released range is deleted only when nothing can read it or write it again: the log records that
//! recovery would replay into it are truncated, and the tasks that were reading it have ended.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use torpor_proto::{KeyRange, MonotonicTime, RegionId, codec};

use crate::io::WorkerAction;
use crate::region::{LogItem, StoredRegion};
use crate::task::Job;
use crate::worker::{Context, Worker};

/// How long released data waits for a checkpoint that is due anyway.
const DELETION_DELAY: Duration = Duration::from_secs(10);

#[derive(Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Idle,
    /// A parent's record forgets its split, so it waits until every child is durable by itself.
    AwaitingHandoffs,
    AwaitingSync,
    AwaitingTasks,
    AwaitingFinish,
}

#[derive(Default)]
pub(crate) struct Checkpoints {
    phase: Phase,
    pub handoff_count: usize,
    /// The guard of the tasks that began before the current checkpoint.
    previous_task_guard: Arc<()>,
    /// Each with the sequence of the log record that released it, in ascending order.
    released: Vec<(u64, KeyRange)>,
    /// The ranges that the current checkpoint makes safe to delete.
    deletable: Vec<KeyRange>,
    request_at: Option<MonotonicTime>,
}

impl Checkpoints {
    /// A snapshot is waiting for a range. If this worker released it, it asks for a checkpoint now.
    pub fn expedite_deletion(&mut self, now: MonotonicTime) {
        self.request_at = self.request_at.map(|_| now);
    }
}

impl Context {
    /// The caller is the only holder of `ranges`, and stays so until they are deleted.
    pub(super) fn schedule_deletion(&mut self, ranges: Vec<KeyRange>) {
        for range in ranges {
            self.output.log.items.push(LogItem::Release(range.clone()));
            self.checkpoints.released.push((self.output.log.get_next_sequence(), range));
            self.checkpoints.request_at.get_or_insert(self.env.now + DELETION_DELAY);
        }
    }
}

impl Worker {
    pub(crate) fn start_checkpoint(&mut self, truncated_sequence: u64) {
        let checkpoints = &mut self.context.checkpoints;
        assert!(checkpoints.phase == Phase::Idle, "a checkpoint is already running");
        checkpoints.phase = Phase::AwaitingHandoffs;
        checkpoints.previous_task_guard = mem::take(&mut self.context.output.task_guard);
        let count = checkpoints.released.partition_point(|(at, _)| *at <= truncated_sequence);
        checkpoints.deletable.extend(checkpoints.released.drain(..count).map(|(_, range)| range));
        let next_request_at = checkpoints.request_at.unwrap_or(self.context.env.now);
        checkpoints.request_at = (!checkpoints.released.is_empty()).then_some(next_request_at);
    }

    /// Runs in every flush, after the replicas have advanced.
    pub(crate) fn advance_checkpoint(&mut self) {
        let context = &mut self.context;
        let checkpoints = &mut context.checkpoints;
        match checkpoints.phase {
            Phase::Idle if checkpoints.request_at.is_some_and(|time| time <= context.env.now) => {
                // The request follows the sync, so the release is in the segments that are truncated.
                checkpoints.request_at = None;
                context.output.log.after_sync.actions.push(WorkerAction::RequestCheckpoint);
            }
            Phase::AwaitingHandoffs if checkpoints.handoff_count == 0 => {
                checkpoints.phase = Phase::AwaitingSync;
                self.context.output.log.after_sync.checkpoint = Some(self.collect_dirty_records());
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
        self.log_import_bounds();
        self.context.log_followers_again();
        let context = &mut self.context;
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

    pub(crate) fn write_checkpoint_records(&mut self, records: Vec<(RegionId, Vec<u8>)>) {
        self.context.output.engine_batch.region_records = records;
        self.context.output.flush_engine_batch(&*self.context.env.engine);
        self.context.checkpoints.phase = Phase::AwaitingTasks;
    }

    pub(crate) fn finish_checkpoint(&mut self) {
        self.context.checkpoints.phase = Phase::Idle;
        let ranges = mem::take(&mut self.context.checkpoints.deletable);
        if !ranges.is_empty() {
            self.context.output.run_task(Job::Delete(ranges), self.context.env.now);
        }
    }
}
