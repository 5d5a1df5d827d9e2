//! Who holds each key range of the engine, and when its rows are deleted.
//!
//! The engine has no region IDs. So a snapshot may create a replica only where nothing else can read or
//! write, and rows are deleted only after all of these:
//!
//! 1. Their last holder has released them. A replica that has no evidence of another copy leaves a
//!    [retained copy](retained_copies) instead.
//! 2. A checkpoint has truncated the log records that a recovery would replay into the range.
//! 3. The tasks that any worker began before that checkpoint have ended.
//!
//! A pull that replaces a retained copy removes single versions, and waits for the same two steps: a *fence*.
//!
//! [`state`] has the transitions of one key, and nothing outside this module deletes a range.

mod retained_copies;
mod state;
mod table;
mod unowned_data;

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::sync::{Arc, Weak};
use std::time::Duration;

use torpor_proto::{Key, KeyRange, MonotonicTime, RegionId};

use self::retained_copies::RetainedCopies;
pub(crate) use self::retained_copies::{CopyRequirement, CopyStatus};
pub(crate) use self::state::Holder;
use self::state::{Event, KeyState};
pub(crate) use self::table::SharedRangeTable;
pub use self::unowned_data::{UnownedDataFinder, list_foreign_parts};
use crate::Counter;
use crate::io::WorkerAction;
use crate::region::LogItem;
use crate::task::Job;
use crate::worker::Output;

/// How long released data waits for a checkpoint that is due anyway.
const DELETION_DELAY: Duration = Duration::from_secs(10);

/// One worker's holds. Each list of ranges is one stage of a deletion, in their order.
#[derive(Default)]
pub(crate) struct RangeOwnership {
    table: SharedRangeTable,
    retained: RetainedCopies,
    /// Each with the sequence of the log record that releases it, in ascending order.
    unsynced_releases: VecDeque<(u64, KeyRange)>,
    synced_releases: VecDeque<(u64, KeyRange)>,
    /// The running checkpoint truncates their records.
    checkpointed_releases: Vec<KeyRange>,
    waiting_deletions: VecDeque<WaitingDeletion>,
    checkpoint_at: Option<MonotonicTime>,
    /// The latest fence that no checkpoint has started to truncate.
    requested_fence: Option<u64>,
    /// The running checkpoint ends the fences up to this sequence.
    checkpointed_fence: Option<u64>,
    /// The keys of the sources of this worker's prepared merges, by target.
    merge_holds: BTreeMap<RegionId, KeyRange>,
}

/// It waits for the tasks that hold `guards`.
struct WaitingDeletion {
    ranges: Vec<KeyRange>,
    fence: Option<u64>,
    guards: Vec<Weak<()>>,
}

impl RangeOwnership {
    pub fn new(table: SharedRangeTable) -> Self {
        Self { table, ..Self::default() }
    }

    pub fn add_replica(&mut self, range: &KeyRange) {
        self.table.lock().apply_event(range, Event::Acquire(Holder::Replica));
    }

    /// Names the part of the hold of `region` that only its prepared merge explains.
    pub fn set_merge_hold(&mut self, region: RegionId, range: Option<KeyRange>) {
        if self.merge_holds.get(&region) == range.as_ref() {
            return;
        }
        let mut table = self.table.lock();
        if let Some(previous) = self.merge_holds.remove(&region) {
            table.apply_event(&previous, Event::EndMergeHold);
        }
        if let Some(range) = range {
            table.apply_event(&range, Event::StartMergeHold);
            self.merge_holds.insert(region, range);
        }
    }

    /// Returns whether a replica has any key of `range`.
    pub fn has_replica(&self, range: &KeyRange) -> bool {
        !self.table.lock().list_parts(range, KeyState::has_own_replica).is_empty()
    }

    /// Returns the sequence that [`Self::start_deletions`] reaches once the engine has flushed every earlier
    /// write, the log has lost every earlier record, and every earlier task has ended.
    pub fn request_fence(&mut self, now: MonotonicTime, output: &mut Output) -> u64 {
        self.checkpoint_at = Some(now);
        *self.requested_fence.insert(output.log.require_record())
    }

    /// Returns `false` unless all of `range` is vacant.
    pub fn try_start_import(&mut self, range: &KeyRange) -> bool {
        let mut table = self.table.lock();
        let is_vacant = table.list_parts(range, KeyState::is_vacant) == std::slice::from_ref(range);
        if is_vacant {
            table.apply_event(range, Event::Acquire(Holder::Import));
        }
        is_vacant
    }

    /// Ends an import that has neither found nor written a row. Another holder can have left some meanwhile.
    pub fn cancel_import(&mut self, range: &KeyRange, now: MonotonicTime, output: &mut Output) {
        self.apply_release(range, Event::CancelImport, now, output);
    }

    /// Returns whether `key` awaits a deletion that no crash can undo.
    pub fn is_deleting(&self, key: &Key) -> bool {
        self.table.lock().get_state(key).is_deleting()
    }

    /// Gives up one hold on `range`. Where it was the last, the rows are deleted.
    pub fn release_range(
        &mut self,
        holder: Holder,
        range: &KeyRange,
        now: MonotonicTime,
        output: &mut Output,
    ) {
        if holder != Holder::RetainedCopy {
            self.start_holder_change(range, output);
        }
        self.apply_release(range, Event::Release(holder), now, output);
    }

    /// Deletes the rows in those parts of `range` that have no holder.
    pub fn release_vacant_parts(
        &mut self,
        range: &KeyRange,
        now: MonotonicTime,
        output: &mut Output,
    ) {
        self.apply_release(range, Event::ReleaseIfVacant, now, output);
    }

    fn apply_release(
        &mut self,
        range: &KeyRange,
        event: Event,
        now: MonotonicTime,
        output: &mut Output,
    ) {
        let released_parts = self.table.lock().apply_event(range, event);
        for part in released_parts {
            output.counters.increment(Counter::RangesReleased);
            output.log.items.push(LogItem::Release(part.clone()));
            self.unsynced_releases.push_back((output.log.get_next_sequence(), part));
            self.schedule_checkpoint(now);
        }
    }

    pub fn handle_log_synced(&mut self, sequence: u64) {
        self.sync_holder_changes(sequence);
        while let Some(release) = self.unsynced_releases.pop_front_if(|it| it.0 <= sequence) {
            self.table.lock().apply_event(&release.1, Event::SyncRelease);
            self.synced_releases.push_back(release);
        }
    }

    pub fn schedule_checkpoint(&mut self, now: MonotonicTime) {
        self.checkpoint_at.get_or_insert(now + DELETION_DELAY);
    }

    /// A snapshot is waiting for a range. If this worker released it, it asks for a checkpoint now.
    pub fn advance_deletion_time(&mut self, now: MonotonicTime) {
        self.checkpoint_at = self.checkpoint_at.map(|_| now);
    }

    pub fn request_due_checkpoint(&mut self, now: MonotonicTime, output: &mut Output) {
        if self.checkpoint_at.take_if(|time| *time <= now).is_some() {
            // The request follows the sync, so the release is in the segments that are truncated.
            output.log.after_sync.actions.push(WorkerAction::RequestCheckpoint);
        }
    }

    /// The checkpoint truncates this worker's records up to `truncated_sequence`.
    pub fn start_checkpoint(
        &mut self,
        truncated_sequence: u64,
        now: MonotonicTime,
        output: &mut Output,
    ) {
        self.handle_log_synced(truncated_sequence);
        let count = self.synced_releases.partition_point(|it| it.0 <= truncated_sequence);
        self.checkpointed_releases.extend(self.synced_releases.drain(..count).map(|it| it.1));
        self.checkpointed_fence = self.requested_fence.map(|_| truncated_sequence);
        self.requested_fence.take_if(|sequence| *sequence <= truncated_sequence);
        let has_later_releases = self.synced_releases.len() + self.unsynced_releases.len() > 0
            || self.requested_fence.is_some();
        self.checkpoint_at = has_later_releases.then(|| self.checkpoint_at.unwrap_or(now));
        let guards = &mut self.table.lock().task_guards;
        guards.retain(|guard| guard.strong_count() > 0);
        guards.push(Arc::downgrade(&mem::take(&mut output.task_guard)));
    }

    pub fn finish_checkpoint(&mut self) {
        let ranges = mem::take(&mut self.checkpointed_releases);
        let fence = self.checkpointed_fence.take();
        if !ranges.is_empty() || fence.is_some() {
            // Every worker has started this checkpoint, and so has retired its guard after the release.
            let guards = self.table.lock().task_guards.clone();
            self.waiting_deletions.push_back(WaitingDeletion { ranges, fence, guards });
        }
    }

    /// Only a deletion waits for the tasks that may read its ranges, so a long task delays no checkpoint.
    /// Returns the sequence up to which fences have ended in this call.
    pub fn start_deletions(&mut self, now: MonotonicTime, output: &mut Output) -> Option<u64> {
        let is_unused = |deletion: &mut WaitingDeletion| {
            deletion.guards.iter().all(|it| it.strong_count() == 0)
        };
        let mut ended_fence = None;
        while let Some(deletion) = self.waiting_deletions.pop_front_if(is_unused) {
            ended_fence = ended_fence.max(deletion.fence);
            if !deletion.ranges.is_empty() {
                output.run_task(Job::Delete(deletion.ranges), now);
            }
        }
        ended_fence
    }

    pub fn finish_deletion(&mut self, ranges: &[KeyRange], output: &mut Output) {
        for range in ranges {
            output.counters.increment(Counter::RangesDeleted);
            self.table.lock().apply_event(range, Event::FinishDeletion);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::StoreConfig;

    /// The neighbor's replica holds the range for a merge, which is then rolled back.
    #[test]
    fn canceled_import_deletes_a_range_that_another_holder_has_left() {
        let (mut ownership, range) = (RangeOwnership::default(), KeyRange::new("a", "m"));
        let (now, mut output) = (MonotonicTime(0), Output::new(&StoreConfig::create_for_test(), 0));
        assert!(ownership.try_start_import(&range));
        ownership.add_replica(&range);
        ownership.release_range(Holder::Replica, &range, now, &mut output);
        ownership.cancel_import(&range, now, &mut output);
        ownership.handle_log_synced(u64::MAX);
        assert!(ownership.is_deleting(&range.start));
    }
}
