//! Keeps the rows that a replica loses without having applied the change that took them away.
//!
//! A replica that has missed a split is shrunk by its parent's snapshot, or dropped for another
//! region's. That snapshot says nothing about the other keys, whose replicas can all be lost. So those
//! keys become a *retained copy*, which votes and serves nothing, but which a recovery can continue.
//! So do those of a replica that has missed a collected deletion.
//!
//! A snapshot of those keys pulls the later versions, or else replaces the rows one by one. The copy stays
//! until its replica is durable, and is released only on evidence of another copy:
//!
//! - Another holder on this store has the rows.
//! - The directory has heard from a majority of their regions' stores since the copy was made, and
//!   expects no replica of them on this store.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use torpor_proto::placement::RegionReport;
use torpor_proto::{Epoch, Key, KeyRange, MonotonicTime, RegionId, Timestamp};

use super::state::{CopyVersion, Event, KeyState};
use super::{Holder, RangeOwnership};
use crate::region::{LogItem, RetainedCopy};
use crate::worker::Output;

/// Longer than the directory takes to find a store down, so that its answer is later evidence.
const CHECK_INTERVAL: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct RetainedCopies {
    /// By region and start key, each with the time since which this process has held it.
    copies: BTreeMap<(RegionId, Key), (RetainedCopy, MonotonicTime)>,
    check_at: Option<MonotonicTime>,
    /// The retained keys that another holder has left, each with the sequence of that log record.
    unsynced_changes: VecDeque<(u64, KeyRange)>,
}

/// Whether a snapshot can create its replica from retained copies.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum CopyStatus {
    /// The import now holds the range, whose rows have every commit at or below this timestamp.
    Importing(Timestamp),
    /// A replica or a pull must leave the range first.
    InUse,
    /// No pull of only the later versions can update the rows.
    Unusable,
}

/// What an offer needs of a retained copy in order to pull only the later versions.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CopyRequirement {
    /// That of the offer.
    pub epoch: Epoch,
    pub min_complete_ts: Timestamp,
}

impl CopyRequirement {
    pub fn for_vacant_range(epoch: Epoch) -> Self {
        Self { epoch, min_complete_ts: Timestamp::MAX }
    }

    /// The rows from before a disaster recovery can have commits that it has dropped.
    fn is_met_by(&self, version: CopyVersion) -> bool {
        version.epoch < self.epoch
            && version.epoch.count_recoveries() == self.epoch.count_recoveries()
            && version.complete_ts > Timestamp::ZERO
            && version.complete_ts >= self.min_complete_ts
    }
}

fn get_version(copy: &RetainedCopy) -> CopyVersion {
    CopyVersion { epoch: copy.state.descriptor.epoch, complete_ts: copy.complete_ts }
}

impl RangeOwnership {
    /// Starts an import if retained copies that meet `requirement` hold all of `range`.
    pub fn try_import_over_copies(
        &mut self,
        range: &KeyRange,
        requirement: CopyRequirement,
    ) -> CopyStatus {
        let mut table = self.table.lock();
        let pieces = table.list_pieces(range);
        if pieces.iter().any(|(_, state)| state.is_in_use()) {
            return CopyStatus::InUse;
        }
        let timestamps = pieces.iter().map(|(_, state)| {
            let version = state.find_copy_version().filter(|it| requirement.is_met_by(*it));
            version.map(|version| version.complete_ts)
        });
        let Some(complete_ts) = timestamps.min().flatten() else { return CopyStatus::Unusable };
        table.apply_event(range, Event::Acquire(Holder::Import));
        CopyStatus::Importing(complete_ts)
    }

    /// Starts an import of all versions in `epoch`, if each key of `range` is vacant, or has only copies of
    /// earlier epochs. Returns the parts that can have commits which the region lacks.
    pub fn try_replace_copies(&mut self, range: &KeyRange, epoch: Epoch) -> Option<Vec<KeyRange>> {
        let (mut table, mut diverged_ranges) = (self.table.lock(), Vec::new());
        for (part, state) in table.list_pieces(range) {
            let copy_epoch = state.find_copy_version().map(|version| version.epoch);
            if !copy_epoch.map_or(state.is_vacant(), |copy_epoch| copy_epoch < epoch) {
                return None;
            }
            // A crash can have left any rows in a vacant part.
            if copy_epoch.map(|it| it.count_recoveries()) != Some(epoch.count_recoveries()) {
                diverged_ranges.push(part);
            }
        }
        table.apply_event(range, Event::Acquire(Holder::Import));
        Some(diverged_ranges)
    }

    /// Another worker's log record can overtake this one's. So until its sync, no pull relies on the copies
    /// in `range`, and they are not released for a replica that this record creates.
    pub(super) fn start_holder_change(&mut self, range: &KeyRange, output: &mut Output) {
        let mut table = self.table.lock();
        for part in table.list_parts(range, KeyState::has_copy) {
            table.apply_event(&part, Event::StartHolderChange);
            self.retained.unsynced_changes.push_back((output.log.require_record(), part));
        }
    }

    pub(super) fn sync_holder_changes(&mut self, sequence: u64) {
        let changes = &mut self.retained.unsynced_changes;
        while let Some((_, range)) = changes.pop_front_if(|it| it.0 <= sequence) {
            self.table.lock().apply_event(&range, Event::SyncHolderChange);
        }
    }

    pub fn list_copies(&self) -> impl Iterator<Item = &RetainedCopy> {
        self.retained.copies.values().map(|(copy, _)| copy)
    }

    pub fn find_copy(
        &self,
        region: RegionId,
        epoch: Epoch,
        range: &KeyRange,
    ) -> Option<&RetainedCopy> {
        let copies =
            self.retained.copies.range((region, Key::new())..=(region, range.start.clone()));
        copies.map(|(_, (copy, _))| copy).find(|copy| {
            copy.state.descriptor.epoch == epoch && copy.get_range().contains_range(range)
        })
    }

    pub fn load_retained_copy(
        &mut self,
        copy: RetainedCopy,
        retained_at: MonotonicTime,
        output: &mut Output,
    ) {
        let version = get_version(&copy);
        let mut table = self.table.lock();
        for event in [Event::Acquire(Holder::RetainedCopy), Event::RecordCopy(version)] {
            table.apply_event(copy.get_range(), event);
        }
        drop(table);
        // An earlier copy of the region can also have the keys of its children.
        if let Some((previous, _)) = self.retained.copies.get(&copy.get_id()) {
            let kept_ranges = previous.get_range().subtract(copy.get_range());
            self.narrow_retained_copy(copy.get_id(), kept_ranges, output);
        }
        self.retained.check_at.get_or_insert(retained_at + CHECK_INTERVAL);
        self.retained.copies.insert(copy.get_id(), (copy, retained_at));
    }

    pub fn add_retained_copy(
        &mut self,
        copy: RetainedCopy,
        retained_at: MonotonicTime,
        output: &mut Output,
    ) {
        self.load_retained_copy(copy.clone(), retained_at, output);
        output.log.items.push(LogItem::RetainedCopy(Box::new(copy)));
    }

    fn release_retained_copy(&mut self, id: (RegionId, Key), output: &mut Output) {
        self.narrow_retained_copy(id, Vec::new(), output);
    }

    /// Releases the keys of the copy `id` that are not in `kept_ranges`.
    fn narrow_retained_copy(
        &mut self,
        id: (RegionId, Key),
        kept_ranges: Vec<KeyRange>,
        output: &mut Output,
    ) {
        let Some((copy, retained_at)) = self.retained.copies.remove(&id) else { return };
        output.log.items.push(LogItem::RetainedCopyRelease(id));
        for range in kept_ranges {
            self.add_retained_copy(copy.narrow(range), retained_at, output);
        }
        self.release_range(Holder::RetainedCopy, copy.get_range(), retained_at, output);
    }

    /// Once a round.
    pub fn check_retained_copies(&mut self, now: MonotonicTime, output: &mut Output) {
        let retained = &mut self.retained;
        if retained.check_at.take_if(|time| *time <= now).is_none() {
            return;
        }
        retained.check_at = (!retained.copies.is_empty()).then_some(now + CHECK_INTERVAL);
        let due = retained.copies.values().filter(|(_, time)| *time + CHECK_INTERVAL <= now);
        for copy in Vec::from_iter(due.map(|(copy, _)| copy.clone())) {
            let unshared_ranges =
                self.table.lock().list_parts(copy.get_range(), KeyState::has_only_one_copy);
            if unshared_ranges != std::slice::from_ref(copy.get_range()) {
                self.narrow_retained_copy(copy.get_id(), unshared_ranges, output);
                continue;
            }
            output.region_reports.push(RegionReport {
                descriptor: copy.state.descriptor,
                replica: copy.replica,
                statistics: None,
                load: None,
                is_retained: true,
            });
        }
    }

    /// The directory has answered that the copy `id` of `epoch` is not the last.
    pub fn release_unneeded_copy(
        &mut self,
        id: (RegionId, Key),
        epoch: Epoch,
        output: &mut Output,
    ) {
        let entry = self.retained.copies.get(&id);
        if entry.is_some_and(|(copy, _)| copy.state.descriptor.epoch == epoch) {
            self.release_retained_copy(id, output);
        }
    }

    /// For a checkpoint, which truncates the earlier items.
    pub fn log_retained_copies(&self, output: &mut Output) {
        let copies = self.list_copies().cloned().map(Box::new);
        output.log.items.extend(copies.map(LogItem::RetainedCopy));
    }
}

#[cfg(test)]
mod tests {
    use torpor_proto::ReplicaId;
    use torpor_proto::disaster::RECOVERY_EPOCH_STEP;
    use torpor_proto::region::RegionDescriptor;

    use super::*;
    use crate::StoreConfig;
    use crate::region::RegionState;

    /// Each copy is of region 1 in epoch 5, and is given as its start key, end key and complete timestamp.
    fn load_copies(copies: &[(&'static str, &'static str, u64)]) -> RangeOwnership {
        let mut ownership = RangeOwnership::default();
        let mut output = Output::new(&StoreConfig::create_for_test(), 0);
        for &(start, end, complete_ts) in copies {
            let state = RegionState::new(RegionDescriptor {
                id: RegionId(1),
                epoch: Epoch(5),
                range: KeyRange::new(start, end),
                voters: Default::default(),
                replica_move: None,
            });
            let (log_end, complete_ts) = (Default::default(), Timestamp(complete_ts));
            let copy = RetainedCopy { replica: ReplicaId(1), state, log_end, complete_ts };
            ownership.load_retained_copy(copy, MonotonicTime(0), &mut output);
        }
        ownership
    }

    #[test]
    fn import_needs_copies_of_all_keys_from_an_earlier_epoch_of_the_same_recovery() {
        for (end, epoch, expected) in [
            ("m", 6, CopyStatus::Importing(Timestamp(9))),
            ("x", 6, CopyStatus::Importing(Timestamp(7))),
            ("z", 6, CopyStatus::Unusable),
            ("m", 5, CopyStatus::Unusable),
            ("m", 6 + RECOVERY_EPOCH_STEP, CopyStatus::Unusable),
        ] {
            let mut ownership = load_copies(&[("a", "m", 9), ("m", "x", 7)]);
            let range = KeyRange::new("a", end);
            let requirement =
                CopyRequirement { epoch: Epoch(epoch), min_complete_ts: Timestamp(7) };
            let status = ownership.try_import_over_copies(&range, requirement);
            assert_eq!(status, expected, "{range:?} in epoch {epoch}");
        }
    }

    #[test]
    fn smaller_copy_of_the_same_region_keeps_the_other_keys() {
        let ownership = load_copies(&[("a", "z", 7), ("a", "m", 9)]);
        let ranges = Vec::from_iter(ownership.list_copies().map(|it| it.get_range().clone()));
        assert_eq!(ranges, [KeyRange::new("a", "m"), KeyRange::new("m", "z")]);
    }
}
