//! The route cache: disjoint pages of regions, with gaps where nothing has been loaded.

use std::collections::BTreeMap;
use std::ops::Bound;

use smallvec::SmallVec;
use torpor_proto::{KeyRange, NodeId, RegionId};

use crate::route_page::{Position, RoutePage};

#[derive(Default)]
pub(super) struct RouteCache {
    /// By start key. Short keys are inline, so that a search does not follow a pointer for each.
    pages: BTreeMap<SmallVec<[u8; 24]>, RoutePage>,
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
        let end = next_page.map(|(_, page)| page.get_start()).unwrap_or_default();
        KeyRange::new(start, end)
    }

    /// Adds `page` and removes every region that overlaps it.
    pub fn insert_page(&mut self, page: RoutePage) {
        self.remove_range(&KeyRange::new(page.get_start(), page.get_end()));
        self.pages.insert(page.get_bound(0).into(), page);
    }

    /// Removes the region that holds `key`, if it is `region`.
    pub fn invalidate_region(&mut self, key: &[u8], region: RegionId) {
        if let Some((page, index)) = self.find_region(Position::At(key))
            && page.routes[index].region == region
        {
            self.remove_range(&page.get_range(index));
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
        if let Some((_, page)) = self.pages.range_mut::<[u8], _>(bounds).next_back()
            && let Some(index) = page.find_index(Position::At(key))
            && page.routes[index].region == region
        {
            page.routes[index].set_leader(leader);
        }
    }

    fn find_preceding_page(&self, position: Position) -> Option<&RoutePage> {
        let upper_bound = match position {
            Position::At(key) => Bound::Included(key),
            Position::Before([]) => Bound::Unbounded,
            Position::Before(end) => Bound::Excluded(end),
        };
        let mut pages = self.pages.range::<[u8], _>((Bound::Unbounded, upper_bound));
        pages.next_back().map(|(_, page)| page)
    }

    fn remove_range(&mut self, range: &KeyRange) {
        while let Some(page) = self.find_preceding_page(Position::Before(&range.end)) {
            let overlap = page.find_overlap(range);
            if overlap.is_empty() {
                return;
            }
            let kept_pages = [0..overlap.start, overlap.end..page.routes.len()]
                .map(|indexes| page.copy_regions(indexes));
            self.pages.remove(&page.get_start()[..]);
            let kept_pages = kept_pages.into_iter().flatten();
            self.pages.extend(kept_pages.map(|page| (page.get_bound(0).into(), page)));
        }
    }
}
