//! Finds the unrecorded children in the log, and the part of their first state that it holds.

use std::collections::{BTreeMap, BTreeSet};

use torpor_proto::limits::MAX_KEY_BYTES;
use torpor_proto::raft::Entry;
use torpor_proto::region::RegionDescriptor;
use torpor_proto::{Epoch, Key, KeyRange, LogIndex, RegionId};
use torpor_raft::LogAppend;

use crate::recovery::Recovery;
use crate::recovery::stored_prefix::StoredPrefix;
use crate::region::{AdminCommand, Command, LogItem, RegionRecord, RegionState};

/// Above every key, and too long to be one.
pub(super) static UNKNOWN_END: Key = Key::from_static(&[u8::MAX; MAX_KEY_BYTES + 2]);

/// A split's parent, and the index of its entry.
type SplitPosition = (RegionId, LogIndex);

fn iterate_entries(append: &LogAppend) -> impl Iterator<Item = (LogIndex, &Entry)> {
    (append.first_index.0..).map(LogIndex).zip(&append.entries)
}

/// Looks for the applied splits that recovery does not apply again, and whose child nothing else creates.
#[derive(Default)]
pub(in crate::recovery) struct ChildSearch {
    appended_splits: BTreeMap<SplitPosition, RegionId>,
    children: BTreeMap<RegionId, SplitPosition>,
}

impl ChildSearch {
    /// Takes the next log item. `stored` has replayed nothing.
    pub fn scan_item(&mut self, item: &LogItem, stored: &Recovery, prefix: &StoredPrefix) {
        match item {
            LogItem::Append { region, append } if !prefix.is_replaced(*region) => {
                let stored_index = match stored.records.get(region) {
                    Some(record) => record.applied.index,
                    None if stored.tombstones.contains_key(region) => LogIndex(u64::MAX),
                    None => return,
                };
                for (index, entry) in iterate_entries(append).take_while(|it| it.0 <= stored_index)
                {
                    match AdminCommand::from_entry(entry) {
                        Some(AdminCommand::Split { child, .. }) => {
                            self.appended_splits.insert((*region, index), child)
                        }
                        _ => self.appended_splits.remove(&(*region, index)),
                    };
                }
            }
            &LogItem::Applied { region, index } => {
                let child = self.appended_splits.remove(&(region, index));
                let child = child.filter(|child| !stored.is_region_known(*child));
                self.children.extend(child.map(|child| (child, (region, index))));
            }
            LogItem::Snapshot(record) | LogItem::LogOnly(record, _) => {
                let region = record.state.descriptor.id;
                // The item has replaced the log, so a later `Applied` is about other entries.
                let replaced = (region, LogIndex(0))..=(region, LogIndex(u64::MAX));
                self.appended_splits.extract_if(replaced, |_, _| true).for_each(drop);
                if record.applied == RegionRecord::INITIAL_POSITION
                    && matches!(item, LogItem::Snapshot(_))
                {
                    self.children.remove(&region);
                }
            }
            _ => {}
        }
    }

    /// Returns `None` if there is no unrecorded child.
    pub fn into_parent_logs(self) -> Option<ParentLogs> {
        let splits = BTreeSet::from_iter(self.children.into_values());
        let entries = splits.iter().map(|(parent, _)| (*parent, BTreeMap::new())).collect();
        (!splits.is_empty()).then_some(ParentLogs { splits, entries, snapshots: BTreeMap::new() })
    }
}

/// What the log holds of the parents of the unrecorded children.
pub(in crate::recovery) struct ParentLogs {
    splits: BTreeSet<SplitPosition>,
    entries: BTreeMap<RegionId, BTreeMap<LogIndex, Entry>>,
    snapshots: BTreeMap<(RegionId, LogIndex), RegionState>,
}

impl ParentLogs {
    pub fn add_item(&mut self, item: LogItem) {
        match item {
            LogItem::Append { region, append } if !append.entries.is_empty() => {
                if let Some(entries) = self.entries.get_mut(&region) {
                    entries.split_off(&append.first_index);
                    entries.extend(iterate_entries(&append).map(|(index, it)| (index, it.clone())));
                }
            }
            LogItem::Snapshot(record) if self.entries.contains_key(&record.state.descriptor.id) => {
                self.snapshots
                    .insert((record.state.descriptor.id, record.applied.index), record.state);
            }
            _ => {}
        }
    }

    /// Lists each child's first state, with its parent.
    pub(super) fn list_children(&self, stored: &Recovery) -> Vec<(RegionId, RegionState)> {
        let build_child = |&(parent, index): &SplitPosition| {
            let mut child = self.apply_through_split((parent, index))?;
            // The parent's next change of its peers can only add a learner, or reorder the voters.
            let later_entries = self.entries[&parent].range(index..).map(|(_, entry)| entry);
            let later_voters =
                later_entries.filter_map(AdminCommand::from_entry).find_map(|it| match it {
                    AdminCommand::SetPeers { voters, .. } => Some(voters),
                    _ => None,
                });
            let stored_voters =
                || Some(stored.records.get(&parent)?.state.descriptor.voters.clone());
            child.descriptor.voters = later_voters.or_else(stored_voters).unwrap_or_default();
            Some((parent, child))
        };
        self.splits.iter().filter_map(build_child).collect()
    }

    /// Applies the parent's logged entries to its last snapshot, or to an empty state, and returns the child.
    fn apply_through_split(&self, split: SplitPosition) -> Option<RegionState> {
        let (parent, split_index) = split;
        let (first_index, mut state) =
            match self.snapshots.range((parent, LogIndex(0))..split).next_back() {
                Some(((_, index), state)) => (index.next(), state.clone()),
                None => {
                    let descriptor = RegionDescriptor {
                        id: parent,
                        epoch: Epoch(0),
                        range: KeyRange::default(),
                        voters: Default::default(),
                        replica_move: None,
                    };
                    (LogIndex(0), RegionState::new(descriptor))
                }
            };
        (state.merge, state.descriptor.replica_move) = (None, None);
        let mut child = None;
        for (index, entry) in self.entries[&parent].range(first_index..=split_index) {
            // No other change affects a lock, and its earlier steps may precede the log.
            if let Ok((epoch, command)) = entry.data.decode_shared::<(Epoch, Command)>()
                && !matches!(command, Command::Admin(it) if !matches!(*it, AdminCommand::Split { .. }))
            {
                (state.descriptor.epoch, state.descriptor.range.end) = (epoch, UNKNOWN_END.clone());
                child =
                    state.apply_entry(*index, &entry.data).change.and_then(|change| change.child);
            }
        }
        child
    }
}
