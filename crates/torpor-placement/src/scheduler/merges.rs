//! Merges small idle neighbors. A merge is named by its *boundary*, the start key of the right region.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use torpor_proto::region::RegionAction;
use torpor_proto::{Key, RegionId};

use super::capacity::SpaceClass;
use super::pass::Pass;
use super::{Context, RETRY_INTERVAL};
use crate::clock::RunningTime;
use crate::directory::{PageId, Region, RegionTable};

/// Further candidates are found by another scan, once there is room.
const MAX_CANDIDATES: usize = 1 << 16;
/// Each holds back the resolved timestamp of its source for a moment.
const MAX_RUNNING_MERGES: usize = 64;
const SCANNED_REGIONS_PER_TICK: usize = 4096;
/// Balancing must not undo the moves that bring the two regions together.
const STEP_COOLDOWN: Duration = Duration::from_secs(10);
const CANDIDATE_COST: usize = 32;

struct RunningMerge {
    regions: [RegionId; 2],
    /// An operator asked for it, so sizes, load and a fixed boundary do not matter.
    is_manual: bool,
    /// The merge command has been sent. If the boundary outlasts its operation, it has failed.
    is_ordered: bool,
    deadline: RunningTime,
}

pub(super) struct Merges {
    /// The boundaries between two small regions, each with the time when it may merge.
    due_times: BTreeMap<Key, RunningTime>,
    queue: BTreeSet<(RunningTime, Key)>,
    running: BTreeMap<Key, RunningMerge>,
    /// A new leader scans the changed pages once, for candidates that its predecessor knew.
    scan_cursor: Option<PageId>,
    is_rescan_needed: bool,
}

impl Default for Merges {
    fn default() -> Self {
        let (due_times, queue, running) = Default::default();
        Self { due_times, queue, running, scan_cursor: Some(PageId(0)), is_rescan_needed: false }
    }
}

/// Returns the two regions that meet at `boundary`.
pub(super) fn find_neighbors(table: &RegionTable, boundary: &Key) -> Option<[Region; 2]> {
    let right = Some(table.get_region(boundary))
        .filter(|it| it.range.start == boundary && !boundary.is_empty())?;
    Some([table.list_regions_before(boundary).next()?, right])
}

fn is_small_pair([left, right]: &[Region; 2], context: &Context) -> bool {
    let size_bytes = u64::from(left.record.size_bytes) + u64::from(right.record.size_bytes);
    !right.record.is_fixed && size_bytes <= context.get_tuning().merge_bytes
}

impl Merges {
    /// `region` has been reported. If it has just split or is hot, its delay starts again.
    pub fn watch_boundaries(&mut self, region: &Region, is_active: bool, context: &Context) {
        if u64::from(region.record.size_bytes) > context.get_tuning().merge_bytes {
            return;
        }
        let start = Some(&region.range.start).filter(|_| !region.record.is_fixed);
        for boundary in start.into_iter().chain([&region.range.end]) {
            if is_active || !self.due_times.contains_key(boundary) {
                self.consider_boundary(boundary, context);
            }
        }
    }

    pub fn scan_directory(&mut self, context: &Context) {
        if self.scan_cursor.is_none() && std::mem::take(&mut self.is_rescan_needed) {
            self.scan_cursor = Some(PageId(0));
        }
        let mut region_count = 0;
        while let Some(page) = self.scan_cursor
            && region_count < SCANNED_REGIONS_PER_TICK
            && self.due_times.len() < MAX_CANDIDATES / 2
        {
            let regions = context.directory.regions.list_changed_regions(page);
            self.scan_cursor = regions.is_some().then_some(page.next());
            region_count += 1;
            for Region { range, record } in regions.into_iter().flatten() {
                let is_small = u64::from(record.size_bytes) <= context.get_tuning().merge_bytes;
                region_count += 1;
                if is_small && !record.is_fixed && !self.due_times.contains_key(&range.start) {
                    region_count += 8;
                    self.consider_boundary(&range.start, context);
                }
            }
        }
    }

    pub fn has_due_work(&self, context: &Context) -> bool {
        !self.running.is_empty() || self.has_due_candidate(context)
    }

    pub fn is_running(&self, boundary: &Key) -> bool {
        self.running.contains_key(boundary)
    }

    /// Does nothing while one of `regions` takes part in another merge, or too many are running.
    pub fn start_merge(&mut self, regions: &[Region; 2], is_manual: bool, context: &Context) {
        let ids = regions.each_ref().map(|region| region.record.id);
        let is_taken = self.running.values().any(|it| it.regions.iter().any(|id| ids.contains(id)));
        if !is_taken && self.running.len() < MAX_RUNNING_MERGES + usize::from(is_manual) {
            let deadline = context.now + context.get_tuning().move_timeout;
            let merge = RunningMerge { regions: ids, is_manual, is_ordered: false, deadline };
            self.running.insert(Key::copy_from_slice(&regions[1].range.start), merge);
        }
    }

    pub fn cancel_merge(&mut self, boundary: &Key) {
        self.running.remove(boundary);
    }

    fn has_due_candidate(&self, context: &Context) -> bool {
        context.directory.settings.is_merging_enabled
            && self.running.len() < MAX_RUNNING_MERGES
            && self.queue.first().is_some_and(|(due_time, _)| context.now >= *due_time)
    }

    fn consider_boundary(&mut self, boundary: &Key, context: &Context) {
        if find_neighbors(&context.directory.regions, boundary)
            .is_some_and(|it| is_small_pair(&it, context))
        {
            self.schedule_boundary(boundary, context.now + context.get_tuning().merge_delay);
        }
    }

    fn schedule_boundary(&mut self, boundary: &Key, due_time: RunningTime) {
        if self.due_times.len() >= MAX_CANDIDATES && !self.due_times.contains_key(boundary) {
            self.is_rescan_needed = true;
            return;
        }
        let boundary = Key::copy_from_slice(boundary);
        if let Some(previous_time) = self.due_times.insert(boundary.clone(), due_time) {
            self.queue.remove(&(previous_time, boundary.clone()));
        }
        self.queue.insert((due_time, boundary));
    }
}

impl Pass<'_, '_> {
    pub fn plan_merges(&mut self) {
        while self.can_continue() && self.scheduler.merges.has_due_candidate(self.context) {
            self.spend_budget(CANDIDATE_COST);
            let merges = &mut self.scheduler.merges;
            let (_, boundary) = merges.queue.pop_first().expect("a candidate is due");
            merges.due_times.remove(&boundary);
            let neighbors = find_neighbors(&self.context.directory.regions, &boundary);
            if let Some(regions) = neighbors.filter(|regions| is_small_pair(regions, self.context))
            {
                // The merge may not start yet. If it does, this finds the boundary gone or running.
                let is_ready =
                    regions.iter().all(|it| self.view.is_in_service(it.record.get_stores()));
                let delay =
                    if is_ready { RETRY_INTERVAL } else { self.context.get_tuning().merge_delay };
                merges.schedule_boundary(&boundary, self.context.now + delay);
                if is_ready {
                    merges.start_merge(&regions, false, self.context);
                }
            }
        }
        for (boundary, mut merge) in std::mem::take(&mut self.scheduler.merges.running) {
            if self.continue_merge(&boundary, &mut merge).is_some() {
                self.scheduler.merges.running.insert(boundary, merge);
            } else {
                self.scheduler.merges.consider_boundary(&boundary, self.context);
            }
        }
    }

    /// Moves the right region to the left one's stores, one replica at a time, and then merges them.
    /// Returns `None` when the merge has ended, in any way.
    fn continue_merge(&mut self, boundary: &Key, merge: &mut RunningMerge) -> Option<()> {
        let regions = find_neighbors(&self.context.directory.regions, boundary)?;
        let is_expected = |(region, id): (&Region, RegionId)| {
            let is_idle = !self.scheduler.hot_regions.has_many_writes(id);
            region.record.id == id
                && (merge.is_manual || is_idle)
                && self.view.is_in_service(region.record.get_stores())
        };
        let is_allowed = merge.is_manual
            || (self.context.directory.settings.is_merging_enabled
                && is_small_pair(&regions, self.context));
        if !is_allowed
            || !regions.iter().zip(merge.regions).all(is_expected)
            || self.context.now >= merge.deadline
        {
            return None;
        }
        merge
            .regions
            .iter()
            .for_each(|id| self.scheduler.start_cooldown(*id, self.context.now + STEP_COOLDOWN));
        if !regions.iter().all(|region| self.scheduler.operations.is_available(region)) {
            return Some(());
        }
        if merge.is_ordered {
            return None;
        }
        let [left, right] = regions;
        let (left_stores, right_stores) = (left.record.get_stores(), right.record.get_stores());
        let Some(from) = right_stores.into_iter().find(|store| !left_stores.contains(store)) else {
            merge.is_ordered = true;
            self.start_operation(
                &left,
                RegionAction::Merge { source: Box::new(right.into_descriptor()) },
            );
            return Some(());
        };
        let to = left_stores.into_iter().find(|store| self.view.get_zone(from).contains(store))?;
        let target = Some(self.view.get_store(to))
            .filter(|it| it.condition.has_space_for(SpaceClass::Repair))?;
        let limit = self.context.get_tuning().balance_limit;
        if target.is_below_limit(limit) && self.view.can_send(right_stores, limit) {
            self.start_operation(&right, RegionAction::Move { from, to });
        }
        Some(())
    }
}
