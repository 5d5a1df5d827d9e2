//! The state of one key on one store, and its transitions.
//!
//! ```text
//!            ┌───────────┐  last chunk  ┌───────┐  missed change  ┌──────────┐
//! Vacant ───►│ Importing │─────────────►│ Owned │────────────────►│ Retained │
//!   ▲        └─────┬─────┘              └───┬───┘                 └────┬─────┘
//!   │              └── the last holder releases the key ──┬────────────┘
//!   │  checkpoint, no reader  ┌──────────┐  log sync  ┌───▼───────┐
//!   └─────────────────────────│ Deleting │◄───────────│ Releasing │
//!                             └──────────┘            └───────────┘
//! ```
//!
//! A split, a merge and a recovery add the next holder before they remove the previous one, so replicas
//! and retained copies are counted. A deletion starts only where nothing else holds the key. So does an
//! import, unless it updates or replaces a retained copy, which keeps its hold meanwhile.

use torpor_proto::{Epoch, Timestamp};

/// How recent the rows of a retained copy are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct CopyVersion {
    pub epoch: Epoch,
    pub complete_ts: Timestamp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Holder {
    /// Includes a split's child on its way to its worker, and the target of a prepared merge.
    Replica,
    RetainedCopy,
    /// A pull that creates a replica.
    Import,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Operation {
    Importing,
    /// Another holder has released the key during the import, so it may have rows.
    ImportingOverRows,
    /// A crash can still undo the release.
    Releasing,
    Deleting,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Event {
    Acquire(Holder),
    Release(Holder),
    /// Ends an import that has neither found nor written a row.
    CancelImport,
    /// Rows were found that nothing holds.
    ReleaseIfVacant,
    SyncRelease,
    FinishDeletion,
    /// Follows the acquisition by a retained copy.
    RecordCopy(CopyVersion),
    /// Another holder leaves a key that has a retained copy, and a crash can still undo that.
    StartHolderChange,
    SyncHolderChange,
    /// One replica holds the key only for a merge that it has prepared.
    StartMergeHold,
    EndMergeHold,
}

/// The default is vacant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct KeyState {
    replica_count: u16,
    /// Those among `replica_count` that cannot leave a retained copy of the key.
    merge_hold_count: u8,
    copy_count: u8,
    /// The newest since `copy_count` was 0. The key's range has not been deleted since.
    copy_version: CopyVersion,
    unsynced_change_count: u16,
    operation: Option<Operation>,
}

impl KeyState {
    pub fn is_vacant(self) -> bool {
        (self.replica_count, self.copy_count, self.operation) == (0, 0, None)
    }

    pub fn is_releasing(self) -> bool {
        self.operation == Some(Operation::Releasing)
    }

    pub fn is_deleting(self) -> bool {
        self.operation == Some(Operation::Deleting)
    }

    pub fn has_copy(self) -> bool {
        self.copy_count > 0
    }

    /// Returns whether one retained copy is the only holder with complete rows that a restart would find.
    pub fn has_only_one_copy(self) -> bool {
        self.copy_count == 1 && (!self.has_own_replica() || self.unsynced_change_count > 0)
    }

    /// Returns whether the key is in a replica's range, and not only in that of its prepared merge.
    pub fn has_own_replica(self) -> bool {
        self.replica_count > self.merge_hold_count.into()
    }

    /// Returns whether a replica or a pull may write the key, now or after a restart.
    pub fn is_in_use(self) -> bool {
        self.replica_count > 0
            || self.unsynced_change_count > 0
            || matches!(self.operation, Some(Operation::Importing | Operation::ImportingOverRows))
    }

    /// Returns `None` unless a pull can update the rows of a retained copy.
    pub fn find_copy_version(self) -> Option<CopyVersion> {
        (self.has_copy() && self.operation.is_none() && !self.is_in_use())
            .then_some(self.copy_version)
    }

    /// Returns `None` if `event` is impossible in this state.
    pub fn apply_event(mut self, event: Event) -> Option<Self> {
        use Operation::{Deleting, Importing, ImportingOverRows, Releasing};
        match (event, self.operation) {
            (Event::Acquire(Holder::Replica), _) => self.replica_count += 1,
            (Event::Acquire(Holder::RetainedCopy), _) => self.copy_count += 1,
            (Event::Acquire(Holder::Import), _) if self.is_vacant() => {
                self.operation = Some(Importing)
            }
            (Event::Acquire(Holder::Import), _) if self.find_copy_version().is_some() => {
                self.operation = Some(ImportingOverRows)
            }
            (Event::RecordCopy(version), _) if self.has_copy() => {
                self.copy_version = self.copy_version.max(version)
            }
            (Event::StartHolderChange, _) => self.unsynced_change_count += 1,
            (Event::SyncHolderChange, _) => {
                self.unsynced_change_count = self.unsynced_change_count.checked_sub(1)?
            }
            (Event::StartMergeHold, _) => self.merge_hold_count += 1,
            (Event::EndMergeHold, _) => {
                self.merge_hold_count = self.merge_hold_count.checked_sub(1)?
            }
            (Event::Release(Holder::Replica), _) => {
                self.replica_count = self.replica_count.checked_sub(1)?
            }
            (Event::Release(Holder::RetainedCopy), _) => {
                self.copy_count = self.copy_count.checked_sub(1)?;
                if !self.has_copy() {
                    self.copy_version = CopyVersion::default();
                }
            }
            (Event::Release(Holder::Import) | Event::CancelImport, Some(Importing))
            | (Event::FinishDeletion, Some(Deleting)) => self.operation = None,
            (Event::Release(Holder::Import) | Event::CancelImport, Some(ImportingOverRows)) => {
                self.operation = Some(Importing);
                return self.apply_event(Event::Release(Holder::Import));
            }
            (Event::SyncRelease, Some(Releasing)) => self.operation = Some(Deleting),
            (Event::ReleaseIfVacant, _) => {}
            _ => return None,
        }
        if matches!(event, Event::Release(_)) && self.operation == Some(Importing) {
            self.operation = Some(ImportingOverRows);
        }
        if self.is_vacant() && matches!(event, Event::Release(_) | Event::ReleaseIfVacant) {
            self.operation = Some(Releasing);
        }
        Some(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Checks every sequence of `depth` events. `holders` is the model, and `has_rows` says whether the
    /// key may have rows.
    fn check_sequences(state: KeyState, holders: &[Holder], has_rows: bool, depth: usize) -> usize {
        let kinds = [Holder::Replica, Holder::RetainedCopy, Holder::Import];
        let others = [
            Event::CancelImport,
            Event::ReleaseIfVacant,
            Event::SyncRelease,
            Event::FinishDeletion,
        ];
        let events =
            kinds.map(Event::Acquire).into_iter().chain(kinds.map(Event::Release)).chain(others);
        let mut deletion_count = 0;
        for event in events.filter(|_| depth > 0) {
            let Some(next) = state.apply_event(event) else { continue };
            let (mut holders, mut has_rows) = (holders.to_vec(), has_rows);
            let mut remove_holder =
                |holder| holders.remove(holders.iter().position(|it| *it == holder).unwrap());
            match event {
                Event::Acquire(holder) => {
                    let has_only_copies = holders.iter().all(|it| *it == Holder::RetainedCopy);
                    let has_unowned_rows = holders.is_empty() && has_rows;
                    assert!(holder != Holder::Import || (has_only_copies && !has_unowned_rows));
                    holders.push(holder);
                }
                Event::Release(holder) => (_, has_rows) = (remove_holder(holder), true),
                Event::CancelImport => _ = remove_holder(Holder::Import),
                Event::FinishDeletion => (has_rows, deletion_count) = (false, deletion_count + 1),
                _ => {}
            }
            let starts_deletion = next.is_releasing() && !state.is_releasing();
            assert!(
                !starts_deletion || holders.is_empty(),
                "{event:?} deletes rows of {holders:?}"
            );
            assert!(!next.is_vacant() || !has_rows, "{event:?} leaves rows in a vacant key");
            deletion_count += check_sequences(next, &holders, has_rows, depth - 1);
        }
        deletion_count
    }

    #[test]
    fn copy_is_neither_updated_nor_replaced_before_the_change_of_its_holder_is_synced() {
        let apply = |state: KeyState, event| state.apply_event(event).unwrap();
        let copy = apply(KeyState::default(), Event::Acquire(Holder::RetainedCopy));
        let unsynced = apply(copy, Event::StartHolderChange);
        assert!(unsynced.apply_event(Event::Acquire(Holder::Import)).is_none());
        let synced = apply(unsynced, Event::SyncHolderChange);
        assert!(apply(synced, Event::Acquire(Holder::Import)).has_only_one_copy());
        assert!(apply(unsynced, Event::Acquire(Holder::Replica)).has_only_one_copy());
        assert!(!apply(synced, Event::Acquire(Holder::Replica)).has_only_one_copy());
    }

    #[test]
    fn rows_are_deleted_exactly_when_their_last_holder_has_released_them() {
        assert!(check_sequences(KeyState::default(), &[], false, 8) > 100);
    }
}
