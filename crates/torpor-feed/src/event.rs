//! What a feed delivers.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use torpor_proto::disaster::Gap;
use torpor_proto::read::Row;
use torpor_proto::txn::CommittedWrite;
use torpor_proto::{Key, KeyRange, RegionId, Timestamp};
use torpor_routing::ranges::{find_overlapping, subtract_range};

use super::placeholders::count_placeholder_bytes;
use super::{Checkpoint, is_placeholder};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FeedEvent {
    /// In ordered delivery a whole transaction, in commit order. In per-region delivery one
    /// region's part of it, in commit order for each key.
    Txn(Arc<CommittedWrite>),
    /// Only with [`FeedOptions::max_txn_bytes`](super::FeedOptions::max_txn_bytes): the next changes
    /// of a larger transaction. Further parts follow directly, and the last one is a `Txn`.
    TxnPart(Arc<CommittedWrite>),
    /// Every change at or below this timestamp has been delivered, in all subscribed ranges.
    Resolved(Timestamp),
    /// From now on, the resolved timestamp of the keys in `range` is that of `group`. It is never
    /// lower than their previous one. Only in per-region delivery.
    Region { region: RegionId, range: KeyRange, group: u64 },
    /// Precedes the event that gives a group without members a member. Only in per-region delivery.
    GroupResolved { group: u64, ts: Timestamp },
    /// The next rows of the initial scan, in key order. These events precede all others, and the
    /// last one has a checkpoint without a `scan_key`.
    ScanPage { rows: Vec<Row>, checkpoint: Box<Checkpoint> },
    /// A disaster recovery may have lost commits. Unless the gap is accepted, the feed ends here.
    /// Otherwise the rows up to the next `Resolved` replace everything in the gap's spans.
    Gap { gap: Box<Gap>, is_accepted: bool },
    /// The next rows of an accepted gap's spans, as of its end, in key order.
    RescanPage(Vec<Row>),
}

impl FeedEvent {
    pub(crate) fn get_write_mut(&mut self) -> Option<&mut Arc<CommittedWrite>> {
        let (Self::Txn(write) | Self::TxnPart(write)) = self else { return None };
        Some(write)
    }

    /// Returns the memory that the event holds.
    pub fn count_bytes(&self) -> usize {
        let content_bytes = match self {
            Self::Txn(write) | Self::TxnPart(write) => {
                write.count_bytes() - count_placeholder_bytes(write)
            }
            Self::ScanPage { rows, .. } | Self::RescanPage(rows) => {
                let values = rows.iter().map(|row| &row.value).filter(|it| !is_placeholder(it));
                let keys = rows.iter().map(|row| &row.key);
                size_of_val(&rows[..]) + keys.chain(values).map(|it| it.len()).sum::<usize>()
            }
            Self::Region { range, .. } => range.start.len() + range.end.len(),
            Self::Resolved(_) | Self::GroupResolved { .. } | Self::Gap { .. } => 0,
        };
        size_of::<Self>() + content_bytes
    }
}

/// Each region's resolved timestamp, rebuilt from the events of per-region delivery.
#[derive(Default)]
pub struct RegionTable {
    /// By start key. The ranges are disjoint.
    regions: BTreeMap<Key, RegionEntry>,
    groups: FxHashMap<u64, GroupEntry>,
}

#[derive(Clone)]
struct RegionEntry {
    region: RegionId,
    range: KeyRange,
    group: u64,
}

#[derive(Default)]
struct GroupEntry {
    resolved_ts: Timestamp,
    member_count: usize,
}

impl RegionTable {
    pub fn apply(&mut self, event: &FeedEvent) {
        match event {
            FeedEvent::GroupResolved { group, ts } => {
                self.groups.entry(*group).or_default().resolved_ts = *ts;
            }
            FeedEvent::Region { region, range, group } => {
                // Counted first, so that the group is kept if it is also the previous one.
                self.groups.entry(*group).or_default().member_count += 1;
                self.remove_range(range);
                let entry = RegionEntry { region: *region, range: range.clone(), group: *group };
                self.regions.insert(range.start.clone(), entry);
            }
            FeedEvent::Txn(_)
            | FeedEvent::TxnPart(_)
            | FeedEvent::Resolved(_)
            | FeedEvent::ScanPage { .. }
            | FeedEvent::Gap { .. }
            | FeedEvent::RescanPage(_) => {}
        }
    }

    /// Yields each region with its range and resolved timestamp, in key order.
    pub fn iter(&self) -> impl Iterator<Item = (RegionId, &KeyRange, Timestamp)> {
        let entries = self.regions.values();
        entries.map(|entry| (entry.region, &entry.range, self.groups[&entry.group].resolved_ts))
    }

    fn remove_range(&mut self, range: &KeyRange) {
        let overlapping: Vec<_> =
            find_overlapping(&self.regions, range, |entry| &entry.range).cloned().collect();
        for entry in overlapping {
            self.regions.remove(&entry.range.start);
            let Entry::Occupied(mut group) = self.groups.entry(entry.group) else { continue };
            for rest in subtract_range(&entry.range, range) {
                group.get_mut().member_count += 1;
                self.regions.insert(rest.start.clone(), RegionEntry { range: rest, ..entry });
            }
            group.get_mut().member_count -= 1;
            if group.get().member_count == 0 {
                group.remove();
            }
        }
    }
}
