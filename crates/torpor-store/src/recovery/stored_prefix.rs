//! Finds the part of the log whose versions the engine has already had.
//!
//! The engine's region records are from different moments: each worker takes its own, and a crash can
//! keep any of them. So one region's record can precede a put, while the record of the region that took
//! the key in a split or a merge follows its deletion. That deletion is not applied again, and may be
//! collected, so writing the put again would bring the key back.
//!
//! A log item is *outdated* if the engine's record of its region was taken after it. The *stored prefix*
//! ends with the last log record that has such an item, and recovery writes no version for it.
//!
//! - Nothing is lost. A worker writes its versions to the engine before it appends the log record that
//!   applies or imports them. A region record reaches the engine after the sync of the items that it
//!   outdates, and a crash keeps it only with every earlier version.
//! - No key returns. A key changes its region only after the log has every put of the old region as
//!   applied. So a put that is applied after the prefix has its deletion in no record, and in no
//!   outdated item.

use rustc_hash::FxHashSet;
use torpor_proto::RegionId;

use super::Recovery;
use crate::region::LogItem;

#[derive(Default)]
pub(super) struct StoredPrefix {
    /// The number of log records in the prefix.
    pub record_count: u64,
    scanned_record_count: u64,
    /// The regions whose engine record a later item has replaced. None of their further items is outdated.
    replaced_regions: FxHashSet<RegionId>,
}

impl StoredPrefix {
    /// Takes the next log record. `stored` has replayed nothing.
    pub fn scan_record(&mut self, items: &[LogItem], stored: &Recovery) {
        self.scanned_record_count += 1;
        for item in items {
            if self.is_outdated(item, stored) {
                self.record_count = self.scanned_record_count;
            }
        }
    }

    /// Returns whether a scanned item has replaced the engine's record of `region`.
    pub fn is_replaced(&self, region: RegionId) -> bool {
        self.replaced_regions.contains(&region)
    }

    fn is_outdated(&mut self, item: &LogItem, stored: &Recovery) -> bool {
        let (region, is_newer) = match item {
            LogItem::Append { region, append } => {
                // An applied entry is never written again, and a removed replica appends nothing.
                let is_older = match stored.records.get(region) {
                    Some(record) => {
                        !append.entries.is_empty() && append.first_index <= record.applied.index
                    }
                    None => stored.tombstones.contains_key(region),
                };
                return is_older && !self.is_replaced(*region);
            }
            LogItem::Snapshot(record) => {
                (record.state.descriptor.id, stored.is_snapshot_newer(record, true))
            }
            LogItem::LogOnly(record, _) => {
                (record.state.descriptor.id, stored.is_snapshot_newer(record, false))
            }
            LogItem::Tombstone { region, tombstone } => {
                (*region, stored.is_tombstone_newer(*region, tombstone))
            }
            _ => return false,
        };
        if is_newer {
            self.replaced_regions.insert(region);
        }
        !self.is_replaced(region)
    }
}
