//! The route cache: disjoint pages of regions, with gaps where nothing has been loaded.

use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::ops::Bound;

use smallvec::SmallVec;
use torpor_proto::{Epoch, Key, KeyRange, MonotonicTime, NodeId, RegionId};

use crate::ranges::find_overlapping;
use crate::route_page::{Position, RoutePage};

#[derive(Default)]
pub(super) struct RouteCache {
    /// By start key, each with its load time. Short keys are inline, so that a search does not follow a
    /// pointer for each.
    pages: BTreeMap<SmallVec<[u8; 24]>, (RoutePage, MonotonicTime)>,
    /// The removed routes whose ranges have not been loaded since, by start key.
    invalidations: BTreeMap<Key, (KeyRange, Invalidation)>,
}

/// A route has failed, so an equal one from a store's cache is of no use.
#[derive(Clone, Copy)]
pub(super) struct Invalidation {
    pub epoch: Epoch,
    pub time: MonotonicTime,
    /// When the same operation first met a stale route.
    pub stale_since: MonotonicTime,
}

impl RouteCache {
    /// Returns the page and the index of the region at `position`.
    pub fn find_region(&self, position: Position) -> Option<(&RoutePage, usize)> {
        let page = self.find_preceding_page(position)?;
        Some((page, page.find_index(position)?))
    }

    /// Returns the gap around `position`, which is not cached.
    pub fn find_gap(&self, position: Position) -> KeyRange {
        let start = self.find_preceding_page(position).map(RoutePage::get_end).unwrap_or_default();
        let bounds = (Bound::Included(&start[..]), Bound::Unbounded);
        let next_page = self.pages.range::<[u8], _>(bounds).next();
        let end = next_page.map(|(_, (page, _))| page.get_start()).unwrap_or_default();
        KeyRange::new(start, end)
    }

    pub fn find_load_time(&self, position: Position) -> Option<MonotonicTime> {
        let (page, load_time) = find_preceding(&self.pages, position)?;
        page.find_index(position).map(|_| *load_time)
    }

    pub fn find_invalidation(&self, position: Position) -> Option<Invalidation> {
        let (range, invalidation) = find_preceding(&self.invalidations, position)?;
        position.is_within(range).then_some(*invalidation)
    }

    /// Adds `page` and removes every region that overlaps it.
    pub fn insert_page(&mut self, page: RoutePage, now: MonotonicTime) {
        let range = KeyRange::new(page.get_start(), page.get_end());
        self.remove_range(&range);
        let invalidations = find_overlapping(&self.invalidations, &range, |(range, _)| range);
        for start in Vec::from_iter(invalidations.map(|(range, _)| range.start.clone())) {
            self.invalidations.remove(&start);
        }
        self.pages.insert(page.get_bound(0).into(), (page, now));
    }

    /// Removes the region that holds `key`, if it is `region` and has not been replaced by a later epoch.
    pub fn invalidate_region(&mut self, key: &[u8], region: RegionId, invalidation: Invalidation) {
        if let Some((page, index)) = self.find_region(Position::At(key))
            && page.routes[index].region == region
            && page.routes[index].epoch <= invalidation.epoch
        {
            let range = page.get_range(index);
            self.remove_range(&range);
            self.invalidations.insert(range.start.clone(), (range, invalidation));
        }
    }

    /// Removes the page that holds `key`.
    pub fn invalidate_page(&mut self, key: &[u8]) {
        if let Some((page, _)) = self.find_region(Position::At(key)) {
            self.remove_range(&KeyRange::new(page.get_start(), page.get_end()));
        }
    }

    /// Records the leader of the region that holds `key`, if that is `region`.
    pub fn set_leader(&mut self, key: &[u8], region: RegionId, leader: NodeId) {
        let bounds = (Bound::Unbounded, Bound::Included(key));
        if let Some((_, (page, _))) = self.pages.range_mut::<[u8], _>(bounds).next_back()
            && let Some(index) = page.find_index(Position::At(key))
            && page.routes[index].region == region
        {
            page.routes[index].set_leader(leader);
        }
    }

    fn find_preceding_page(&self, position: Position) -> Option<&RoutePage> {
        find_preceding(&self.pages, position).map(|(page, _)| page)
    }

    fn remove_range(&mut self, range: &KeyRange) {
        while let Some(&(ref page, load_time)) =
            find_preceding(&self.pages, Position::Before(&range.end))
        {
            let overlap = page.find_overlap(range);
            if overlap.is_empty() {
                return;
            }
            let kept_pages = [0..overlap.start, overlap.end..page.routes.len()]
                .map(|indexes| page.copy_regions(indexes));
            self.pages.remove(&page.get_start()[..]);
            let kept_pages = kept_pages.into_iter().flatten();
            self.pages.extend(kept_pages.map(|page| (page.get_bound(0).into(), (page, load_time))));
        }
    }
}

/// Returns the last value whose start key is at or below `position`.
fn find_preceding<'a, K: Borrow<[u8]> + Ord, V>(
    values: &'a BTreeMap<K, V>,
    position: Position,
) -> Option<&'a V> {
    let upper_bound = match position {
        Position::At(key) => Bound::Included(key),
        Position::Before([]) => Bound::Unbounded,
        Position::Before(end) => Bound::Excluded(end),
    };
    values.range::<[u8], _>((Bound::Unbounded, upper_bound)).next_back().map(|(_, value)| value)
}
