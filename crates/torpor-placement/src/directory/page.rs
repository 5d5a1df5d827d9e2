//! A page of consecutive regions, which is the unit of sharing between the table and its images.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use torpor_proto::Key;

use super::initial::InitialRegions;
use super::record::{Copyset, RegionRecord, to_copyset};
use super::split_keys::KeyPage;

/// The most regions in a page.
pub(super) const PAGE_CAPACITY: usize = 128;

/// Never reused. The initial region with index `i` starts in the page `i / PAGE_CAPACITY`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct PageId(pub u32);

impl PageId {
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

/// Never empty. Each region ends where the next one starts.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Page {
    /// The indexes of initial regions, none of which has changed.
    Initial(Range<u64>),
    Changed(Arc<ChangedPage>),
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ChangedPage {
    pub(super) start_keys: KeyPage,
    pub(super) records: Vec<RegionRecord>,
}

impl Page {
    pub fn count_bytes(&self) -> usize {
        match self {
            // More than its encoding, because loading it also takes a search and a copy of a key.
            Self::Initial(_) => 256,
            Self::Changed(page) => page.start_keys.count_bytes() + size_of_val(&page.records[..]),
        }
    }

    /// Returns whether a decoded page has a region, and a start key and a record for each.
    pub(super) fn is_valid(&self, initial: &InitialRegions) -> bool {
        match self {
            Self::Initial(indexes) => !indexes.is_empty() && indexes.end <= initial.count_regions(),
            Self::Changed(page) => {
                page.start_keys.is_valid() && page.start_keys.count_keys() == page.records.len()
            }
        }
    }

    pub(super) fn count_regions(&self) -> usize {
        match self {
            Self::Initial(indexes) => (indexes.end - indexes.start) as usize,
            Self::Changed(page) => page.records.len(),
        }
    }

    pub(super) fn get_start_key(&self, index: usize, initial: &InitialRegions) -> Key {
        match self {
            Self::Initial(indexes) => initial.get_start_key(indexes.start + index as u64),
            Self::Changed(page) => page.start_keys.share_key(index),
        }
    }

    pub(super) fn get_record(&self, index: usize, initial: &InitialRegions) -> RegionRecord {
        match self {
            Self::Initial(indexes) => initial.get_record(indexes.start + index as u64),
            Self::Changed(page) => page.records[index].clone(),
        }
    }

    pub(super) fn get_copyset(&self, index: usize, initial: &InitialRegions) -> Copyset {
        match self {
            Self::Initial(indexes) => to_copyset(initial.get_stores(indexes.start + index as u64)),
            Self::Changed(page) => page.records[index].get_copyset(),
        }
    }

    /// Returns the index of the region that holds `key`. For a key beyond this page, the result is
    /// the last index or higher.
    pub(super) fn find_index(&self, key: &[u8], initial: &InitialRegions) -> usize {
        match self {
            Self::Initial(indexes) => {
                let index = initial.split_keys.find_partition_point(|start| start <= key);
                (index - indexes.start) as usize
            }
            Self::Changed(page) => page.start_keys.find_partition_point(|start| start <= key) - 1,
        }
    }
}

impl ChangedPage {
    pub(super) fn from_initial(indexes: Range<u64>, initial: &InitialRegions) -> Self {
        let start_keys = indexes.clone().map(|index| match index {
            0 => &[][..],
            _ => initial.split_keys.get_key(index - 1),
        });
        let records = indexes.map(|index| initial.get_record(index)).collect();
        Self { start_keys: KeyPage::new(start_keys), records }
    }

    pub(super) fn insert_record(&mut self, index: usize, start_key: &[u8], record: RegionRecord) {
        let keys = &self.start_keys;
        let (before, after) = (keys.list_keys(0..index), keys.list_keys(index..keys.count_keys()));
        self.start_keys = KeyPage::new(before.chain([start_key]).chain(after));
        self.records.reserve_exact(1);
        self.records.insert(index, record);
    }

    pub(super) fn remove_record(&mut self, index: usize) -> RegionRecord {
        let keys = &self.start_keys;
        let after = keys.list_keys(index + 1..keys.count_keys());
        self.start_keys = KeyPage::new(keys.list_keys(0..index).chain(after));
        self.records.remove(index)
    }

    pub(super) fn split_off_half(&mut self) -> Self {
        let (count, middle) = (self.records.len(), self.records.len() / 2);
        let start_keys = KeyPage::new(self.start_keys.list_keys(middle..count));
        self.start_keys = KeyPage::new(self.start_keys.list_keys(0..middle));
        let records = self.records.split_off(middle);
        self.records.shrink_to_fit();
        Self { start_keys, records }
    }

    pub(super) fn has_copyset(&self, copyset: Copyset) -> bool {
        let is_in_copyset = |record: &RegionRecord| {
            record.voters.iter().all(|voter| copyset.contains(&voter.store))
        };
        self.records.iter().any(is_in_copyset)
    }
}
