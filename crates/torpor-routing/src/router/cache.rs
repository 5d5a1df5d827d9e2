//! The route cache: disjoint pages of regions, with gaps where nothing has been loaded.

use std::collections::BTreeMap;
use std::ops::Bound;

use torpor_proto::{Epoch, Key, KeyRange, MonotonicTime, NodeId, RegionId};

use super::page_search::PageSearch;
use crate::ranges::find_overlapping;
use crate::route_page::{Position, RoutePage};

#[derive(Default)]
pub(super) struct RouteCache {
    pages: BTreeMap<PageStart, CachedPage>,
    /// The removed routes whose ranges have not been loaded since, by start key.
    invalidations: BTreeMap<Key, (KeyRange, Invalidation)>,
}

struct CachedPage {
    page: RoutePage,
    search: PageSearch,
    load_time: MonotonicTime,
}

impl CachedPage {
    fn find_index(&self, position: Position) -> Option<usize> {
        self.search.find_index(&self.page, position)
    }
}

/// A key whose first bytes compare as integers, without a pointer or a call. It sorts as the key does.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct PageStart {
    prefix: (u64, u64, u64),
    suffix: Suffix,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Suffix {
    /// The whole key, since the prefix is padded with zeros.
    Key(Box<Key>),
    /// Above every key with the same prefix.
    Unbounded,
}

impl PageStart {
    fn new(key: &[u8]) -> Self {
        Self { prefix: pack_prefix(key), suffix: Suffix::Key(Key::copy_from_slice(key).into()) }
    }
}

fn pack_prefix(key: &[u8]) -> (u64, u64, u64) {
    let mut words = [[0; 8]; 3];
    let length = key.len().min(size_of_val(&words));
    words.as_flattened_mut()[..length].copy_from_slice(&key[..length]);
    words.map(u64::from_be_bytes).into()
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
        let entry = self.find_preceding_entry(position)?;
        Some((&entry.page, entry.find_index(position)?))
    }

    /// Returns the gap around `position`, which is not cached.
    pub fn find_gap(&self, position: Position) -> KeyRange {
        let start =
            self.find_preceding_entry(position).map(|it| it.page.get_end()).unwrap_or_default();
        let next_page = self.pages.range(PageStart::new(&start)..).next();
        let end = next_page.map(|(_, entry)| entry.page.get_start()).unwrap_or_default();
        KeyRange::new(start, end)
    }

    pub fn find_load_time(&self, position: Position) -> Option<MonotonicTime> {
        let entry = self.find_preceding_entry(position)?;
        entry.find_index(position).map(|_| entry.load_time)
    }

    pub fn find_invalidation(&self, position: Position) -> Option<Invalidation> {
        let bounds = (Bound::Unbounded, get_upper_bound(position));
        let (_, (range, invalidation)) = self.invalidations.range::<[u8], _>(bounds).next_back()?;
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
        self.insert_into_gap(page, now);
    }

    fn insert_into_gap(&mut self, page: RoutePage, load_time: MonotonicTime) {
        let (start, search) = (PageStart::new(page.get_bound(0)), PageSearch::new(&page));
        self.pages.insert(start, CachedPage { page, search, load_time });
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
        if let Some((_, CachedPage { page, .. })) =
            self.pages.range_mut(..=PageStart::new(key)).next_back()
            && let Some(index) = page.find_index(Position::At(key))
            && page.routes[index].region == region
        {
            page.routes[index].set_leader(leader);
        }
    }

    /// Returns the last page that starts at or below `position`.
    fn find_preceding_entry(&self, position: Position) -> Option<&CachedPage> {
        // Unless a page starts with the same prefix, the rest of the key need not be copied.
        if let key @ [_, ..] = position.get_key() {
            let bound = PageStart { prefix: pack_prefix(key), suffix: Suffix::Unbounded };
            let (start, entry) = self.pages.range(..&bound).next_back()?;
            if start.prefix != bound.prefix {
                return Some(entry);
            }
        }
        let bounds = (Bound::Unbounded, get_upper_bound(position).map(PageStart::new));
        self.pages.range(bounds).next_back().map(|(_, entry)| entry)
    }

    fn remove_range(&mut self, range: &KeyRange) {
        while let Some(&CachedPage { ref page, load_time, .. }) =
            self.find_preceding_entry(Position::Before(&range.end))
        {
            let overlap = page.find_overlap(range);
            if overlap.is_empty() {
                return;
            }
            let kept_pages = [0..overlap.start, overlap.end..page.routes.len()]
                .map(|indexes| page.copy_regions(indexes));
            self.pages.remove(&PageStart::new(page.get_bound(0)));
            kept_pages.into_iter().flatten().for_each(|it| self.insert_into_gap(it, load_time));
        }
    }
}

/// Bounds the start keys of the ranges that begin at or below `position`.
fn get_upper_bound(position: Position<'_>) -> Bound<&[u8]> {
    match position {
        Position::At(key) => Bound::Included(key),
        Position::Before([]) => Bound::Unbounded,
        Position::Before(end) => Bound::Excluded(end),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn page_starts_sort_as_their_keys() {
        let stems =
            [0, 7, 8, 23, 24, 25].into_iter().flat_map(|length| [0, 1].map(|it| vec![it; length]));
        let keys = Vec::from_iter(
            stems.flat_map(|stem| [&[][..], &[0], &[255]].map(|end| [&stem, end].concat())),
        );
        for (left, right) in keys.iter().flat_map(|left| keys.iter().map(move |it| (left, it))) {
            assert_eq!(PageStart::new(left).cmp(&PageStart::new(right)), left.cmp(right));
        }
    }
}
