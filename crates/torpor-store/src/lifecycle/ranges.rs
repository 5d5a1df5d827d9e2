//! A worker's holds on key ranges, and the released ranges whose data awaits deletion.
//!
//! A released range is deleted only when nothing can read it or write it again: the log records that
//! recovery would replay into it are truncated, and the tasks that were reading it have ended.

use std::time::Duration;

use torpor_proto::{KeyRange, MonotonicTime};

use super::{Coverage, TaskGuards};
use crate::io::WorkerAction;
use crate::region::LogItem;
use crate::worker::Output;

/// How long released data waits for a checkpoint that is due anyway.
const DELETION_DELAY: Duration = Duration::from_secs(10);

pub(crate) struct Ranges {
    pub coverage: Coverage,
    pub task_guards: TaskGuards,
    /// Each with the sequence of the log record that released it, in ascending order.
    released: Vec<(u64, KeyRange)>,
    /// This many of them are marked as released in `coverage`.
    marked_count: usize,
    checkpoint_at: Option<MonotonicTime>,
}

impl Ranges {
    pub fn new(coverage: Coverage, task_guards: TaskGuards) -> Self {
        Self { coverage, task_guards, released: Vec::new(), marked_count: 0, checkpoint_at: None }
    }

    /// The caller is the only holder of `ranges`, and stays so until they are deleted.
    pub fn schedule_deletion(
        &mut self,
        ranges: Vec<KeyRange>,
        now: MonotonicTime,
        output: &mut Output,
    ) {
        for range in ranges {
            output.log.items.push(LogItem::Release(range.clone()));
            self.released.push((output.log.get_next_sequence(), range));
            self.schedule_checkpoint(now);
        }
    }

    pub fn schedule_checkpoint(&mut self, now: MonotonicTime) {
        self.checkpoint_at.get_or_insert(now + DELETION_DELAY);
    }

    pub fn handle_log_synced(&mut self, sequence: u64) {
        while let Some((_, range)) =
            self.released.get(self.marked_count).filter(|it| it.0 <= sequence)
        {
            self.coverage.mark_released(range);
            self.marked_count += 1;
        }
    }

    /// A snapshot is waiting for a range. If this worker released it, it asks for a checkpoint now.
    pub fn expedite_deletion(&mut self, now: MonotonicTime) {
        self.checkpoint_at = self.checkpoint_at.map(|_| now);
    }

    pub fn request_due_checkpoint(&mut self, now: MonotonicTime, output: &mut Output) {
        if self.checkpoint_at.take_if(|time| *time <= now).is_some() {
            // The request follows the sync, so the release is in the segments that are truncated.
            output.log.after_sync.actions.push(WorkerAction::RequestCheckpoint);
        }
    }

    /// Returns the ranges that a checkpoint makes safe to delete, if it truncates up to `sequence`.
    pub fn take_released(&mut self, sequence: u64, now: MonotonicTime) -> Vec<KeyRange> {
        let count = self.released.partition_point(|(at, _)| *at <= sequence);
        self.checkpoint_at =
            (count < self.released.len()).then(|| self.checkpoint_at.unwrap_or(now));
        self.marked_count = self.marked_count.saturating_sub(count);
        self.released.drain(..count).map(|(_, range)| range).collect()
    }
}
