//! The positions of one subscription in the regions that follow no group.
//!
//! When a store fails, every subscription gets a cursor for each region that it has led. So only a share
//! of a worker's memory holds a tree entry for each. The other cursors are *packed*: equal ones share a
//! compressed bitmap of their regions.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use roaring::RoaringTreemap;
use torpor_proto::{Epoch, RegionId, Timestamp};

use crate::leader_check::Attachment;

const TREE_ENTRY_BYTES: usize = 80;
/// A bitmap takes as much memory as several tree entries, so each further one needs this many regions.
const MIN_REGIONS_PER_BITMAP: usize = 16;
const MIN_BITMAP_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Cursor {
    /// Every change at or below this timestamp has been sent.
    pub sent_ts: Timestamp,
    /// The consumer expects the range of this epoch.
    pub epoch: Epoch,
    /// The group that the consumer still believes the region follows.
    pub former_group: Option<Attachment>,
    /// Equals `Subscription::next_sequence` while the frame under construction has the region's batch.
    pub batch_sequence: u64,
}

impl Cursor {
    pub fn new(epoch: Epoch, sent_ts: Timestamp, former_group: Option<Attachment>) -> Self {
        Self { epoch, sent_ts, former_group, batch_sequence: 0 }
    }
}

#[derive(Default)]
pub(super) struct Cursors {
    tree: BTreeMap<RegionId, Cursor>,
    max_tree_length: usize,
    /// Each region is in at most one. A key's `batch_sequence` is 0.
    bitmaps: BTreeMap<Cursor, RoaringTreemap>,
    /// The regions of `bitmaps` that have not been removed. None is in `tree`.
    packed_regions: RoaringTreemap,
    packed_count: usize,
    /// The other regions of `bitmaps`. They are deleted before a visit, since finding each takes a search.
    removed_regions: RoaringTreemap,
}

impl Cursors {
    pub fn limit_tree(&mut self, max_bytes: usize) {
        self.max_tree_length = max_bytes / TREE_ENTRY_BYTES;
    }

    pub fn count_cursors(&self) -> usize {
        self.tree.len() + self.packed_count
    }

    /// Can include that of a cursor which was removed after the latest visit.
    pub fn list_timestamps(&self) -> impl Iterator<Item = Timestamp> {
        self.tree.values().chain(self.bitmaps.keys()).map(|cursor| cursor.sent_ts)
    }

    pub fn insert_cursor(&mut self, region: RegionId, cursor: Cursor) {
        self.remove_packed_cursor(region);
        let is_packed = self.tree.len() >= self.max_tree_length
            && !self.tree.contains_key(&region)
            && self.try_pack_cursor(region, Cursor { batch_sequence: 0, ..cursor });
        if !is_packed {
            self.tree.insert(region, cursor);
        }
    }

    fn try_pack_cursor(&mut self, region: RegionId, cursor: Cursor) -> bool {
        let max_bitmap_count = MIN_BITMAP_COUNT + self.packed_count / MIN_REGIONS_PER_BITMAP;
        if self.removed_regions.contains(region.0)
            || self.bitmaps.len() >= max_bitmap_count && !self.bitmaps.contains_key(&cursor)
        {
            return false;
        }
        self.bitmaps.entry(cursor).or_default().insert(region.0);
        self.packed_regions.insert(region.0);
        self.packed_count += 1;
        true
    }

    pub fn remove_cursor(&mut self, region: RegionId) {
        self.tree.remove(&region);
        self.remove_packed_cursor(region);
    }

    fn remove_packed_cursor(&mut self, region: RegionId) {
        if self.packed_regions.remove(region.0) {
            self.removed_regions.insert(region.0);
            self.packed_count -= 1;
        }
    }

    /// The search for a packed cursor begins at `expected_ts`. The next visit can pack it again.
    pub fn get_cursor_mut(
        &mut self,
        region: RegionId,
        expected_ts: Timestamp,
    ) -> Option<&mut Cursor> {
        if self.packed_regions.contains(region.0) {
            let later_bitmaps = self.bitmaps.range(Cursor::new(Epoch(0), expected_ts, None)..);
            let (cursor, _) = (later_bitmaps.chain(&self.bitmaps))
                .find(|(_, regions)| regions.contains(region.0))
                .expect("a packed region is in a bitmap");
            self.tree.insert(region, *cursor);
            self.remove_packed_cursor(region);
        }
        self.tree.get_mut(&region)
    }

    /// Lists the regions in the order of [`Self::retain_cursors`], except those of the frame `sequence`.
    pub fn list_regions(
        &mut self,
        range: Option<RangeInclusive<RegionId>>,
        sequence: u64,
    ) -> Vec<RegionId> {
        let cursors = self.tree.range(range.clone().unwrap_or(ALL_REGIONS));
        let mut regions =
            Vec::from_iter(cursors.filter(|(_, it)| it.batch_sequence != sequence).map(|it| *it.0));
        if range.is_none() {
            self.delete_removed_regions();
            regions.extend(self.bitmaps.values().flatten().map(RegionId));
        }
        regions
    }

    fn delete_removed_regions(&mut self) {
        let removed_regions = std::mem::take(&mut self.removed_regions);
        self.bitmaps.retain(|_, regions| {
            *regions -= &removed_regions;
            !regions.is_empty()
        });
    }

    /// With `range`, it visits only the tree. Without, it visits every cursor once, and must be a frame's
    /// last visit, since a cursor that it packs loses its `batch_sequence`.
    pub fn retain_cursors(
        &mut self,
        range: Option<RangeInclusive<RegionId>>,
        mut keep_cursor: impl FnMut(RegionId, &mut Cursor) -> bool,
    ) {
        if let Some(range) = range {
            return self
                .tree
                .extract_if(range, |region, it| !keep_cursor(*region, it))
                .for_each(drop);
        }
        let (mut tree_length, mut moved_cursors) = (0, Vec::new());
        self.tree.retain(|region, cursor| {
            if !keep_cursor(*region, cursor) {
                return false;
            }
            tree_length += 1;
            moved_cursors
                .extend((tree_length > self.max_tree_length).then_some((*region, *cursor)));
            tree_length <= self.max_tree_length
        });
        self.delete_removed_regions();
        self.bitmaps.retain(|packed_cursor, regions| {
            let mut departed_regions = RoaringTreemap::new();
            for region in regions.iter().map(RegionId) {
                let mut cursor = *packed_cursor;
                let is_kept = keep_cursor(region, &mut cursor);
                if !is_kept || cursor != *packed_cursor {
                    departed_regions.insert(region.0);
                    moved_cursors.extend(is_kept.then_some((region, cursor)));
                }
            }
            self.packed_count -= departed_regions.len() as usize;
            self.packed_regions -= &departed_regions;
            *regions -= departed_regions;
            !regions.is_empty()
        });
        moved_cursors.into_iter().for_each(|(region, cursor)| self.insert_cursor(region, cursor));
    }
}

const ALL_REGIONS: RangeInclusive<RegionId> = RegionId(0)..=RegionId(u64::MAX);

#[cfg(test)]
mod tests {
    use std::hash::BuildHasher;

    use super::*;

    #[test]
    fn cursors_behave_like_one_tree_at_every_limit() {
        for max_tree_length in [0, 3, 100] {
            let mut cursors = Cursors { max_tree_length, ..Cursors::default() };
            let mut expected = BTreeMap::new();
            for step in 0..20_000_u64 {
                let random = rustc_hash::FxBuildHasher.hash_one((step, step * step));
                let (region, ts) = (RegionId((random >> 8) % 60), Timestamp((random >> 24) % 30));
                match (random >> 40) % 8 {
                    0 => {
                        cursors.remove_cursor(region);
                        expected.remove(&region);
                    }
                    1 => {
                        let advance_cursor = |cursor: &mut Cursor| cursor.sent_ts = ts;
                        let actual = cursors.get_cursor_mut(region, ts).map(advance_cursor);
                        assert_eq!(actual, expected.get_mut(&region).map(advance_cursor));
                    }
                    2 => {
                        let keep_cursor = |other: RegionId, cursor: &mut Cursor| {
                            cursor.sent_ts =
                                if other.0.is_multiple_of(5) { ts } else { cursor.sent_ts };
                            other != region
                        };
                        let (regions, mut visits) = (cursors.list_regions(None, 1), Vec::new());
                        cursors.retain_cursors(None, |region, cursor| {
                            visits.push((region, *cursor));
                            keep_cursor(region, cursor)
                        });
                        assert!(visits.iter().map(|it| it.0).eq(regions));
                        visits.sort_unstable();
                        assert_eq!(visits, Vec::from_iter(expected.clone()));
                        expected.retain(|region, cursor| keep_cursor(*region, cursor));
                    }
                    _ => {
                        cursors.insert_cursor(region, Cursor::new(Epoch(1), ts, None));
                        expected.insert(region, Cursor::new(Epoch(1), ts, None));
                    }
                }
                assert_eq!(cursors.count_cursors(), expected.len());
            }
        }
    }

    #[test]
    fn equal_cursors_beyond_the_limit_take_no_tree_entry() {
        let mut cursors = Cursors { max_tree_length: 10, ..Cursors::default() };
        let cursor = Cursor::new(Epoch(1), Timestamp(5), None);
        (0..10_000).for_each(|id| cursors.insert_cursor(RegionId(id), cursor));
        cursors.retain_cursors(None, |region, cursor| {
            (cursor.sent_ts, cursor.batch_sequence) = (Timestamp(6 + region.0 % 3), 1);
            true
        });
        assert_eq!((cursors.tree.len(), cursors.bitmaps.len()), (10, 3));
    }
}
