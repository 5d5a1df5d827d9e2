//! The partition of the key space into regions, with its indexes.

use std::collections::{BTreeMap, BTreeSet};
use std::iter;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;

use rustc_hash::FxHashMap;
use torpor_proto::codec::DecodeError;
use torpor_proto::inspection::RegionSpan;
use torpor_proto::{Key, KeyRange};

use super::initial::InitialRegions;
use super::layout::Layout;
use super::page::{ChangedPage, PAGE_CAPACITY, Page, PageId};
use super::record::{Copyset, Region, RegionRecord};
use super::totals::RegionTotals;

const MAX_SAMPLED_KEYS: usize = 1024;

/// Only start keys are stored, so the regions are always sorted, disjoint and without gaps. Every
/// lookup requires that the regions have been created.
#[derive(Default)]
pub(crate) struct RegionTable {
    pub(super) initial: InitialRegions,
    pub totals: RegionTotals,
    /// The recovered regions that this process has applied. Only a recovery adds voters without data.
    pub recovery_count: u64,
    /// By the start key of the page's first region.
    page_ids: BTreeMap<Key, PageId>,
    /// A page whose regions have all been merged away is removed.
    pages: BTreeMap<PageId, Page>,
    next_page_id: PageId,
    /// The changed pages that hold a region of each copyset. The layout locates the other regions.
    copyset_pages: FxHashMap<Copyset, BTreeSet<PageId>>,
    /// The start keys of the regions with a move in progress.
    moving_keys: BTreeSet<Key>,
}

impl RegionTable {
    pub(super) fn create_regions(&mut self, region_count: u64, layout: Layout) {
        self.initial.split_keys.truncate(region_count - 1);
        let cycle_length = layout.get_cycle_length();
        for slot_index in 0..region_count.min(cycle_length) {
            let count = (region_count - slot_index).div_ceil(cycle_length);
            let size_bytes = count * u64::from(self.initial.get_region_bytes());
            self.totals.add_regions(layout.get_voters(slot_index), count, size_bytes);
        }
        self.initial.set_layout(Arc::new(layout));
        let first_indexes = (0..region_count).step_by(PAGE_CAPACITY);
        let start_keys = first_indexes.clone().map(|index| self.initial.get_start_key(index));
        self.page_ids = start_keys.zip((0..).map(PageId)).collect();
        let make_page =
            |first| Page::Initial(first..region_count.min(first + PAGE_CAPACITY as u64));
        self.pages = (0..).map(PageId).zip(first_indexes.map(make_page)).collect();
        self.next_page_id = PageId(self.pages.len() as u32);
    }

    pub fn list_pages(&self) -> impl Iterator<Item = (PageId, Page)> {
        self.pages.iter().map(|(id, page)| (*id, page.clone()))
    }

    /// Is [`Self::push_page`] for a page of an image, which may be malformed.
    pub fn load_page(&mut self, id: PageId, page: Page) -> Result<(), DecodeError> {
        if !(self.next_page_id..PageId(u32::MAX)).contains(&id) || !page.is_valid(&self.initial) {
            return Err(DecodeError::InvalidValue("a page of regions"));
        }
        self.push_page(id, page);
        Ok(())
    }

    /// Adds a page whose regions are already in `totals`. IDs ascend from call to call.
    fn push_page(&mut self, id: PageId, page: Page) {
        let start_key = Key::copy_from_slice(&page.get_start_key(0, &self.initial));
        self.page_ids.insert(start_key, id);
        if let Page::Changed(page) = &page {
            for (index, record) in page.records.iter().enumerate() {
                self.index_record(id, page.start_keys.get_key(index), record);
            }
        }
        self.pages.insert(id, page);
        self.next_page_id = id.next();
    }

    pub fn get_region(&self, key: &[u8]) -> Region {
        let page = self.get_page(self.find_page_id(key));
        self.get_page_region(page, page.find_index(key, &self.initial))
    }

    /// Returns whether changing the region at `key` has to expand a page of initial regions.
    pub fn is_in_initial_page(&self, key: &[u8]) -> bool {
        matches!(self.get_page(self.find_page_id(key)), Page::Initial(_))
    }

    /// Lists the regions in ascending order, from the one that holds `key`.
    pub fn list_regions_from(&self, key: &[u8]) -> impl Iterator<Item = Region> + use<'_> {
        let first_page = self.get_page(self.find_page_id(key));
        let first_index = first_page.find_index(key, &self.initial);
        let later_ids = self.page_ids.range::<[u8], _>((Excluded(key), Unbounded));
        let later_pages = later_ids.map_while(|(_, id)| Some((self.pages.get(id)?, 0)));
        iter::once((first_page, first_index)).chain(later_pages).flat_map(move |(page, first)| {
            (first..page.count_regions()).map(move |index| self.get_page_region(page, index))
        })
    }

    /// Lists the regions that start below `end` in descending order. An empty `end` is unbounded.
    pub fn list_regions_before(&self, end: &[u8]) -> impl Iterator<Item = Region> {
        let bound = if end.is_empty() { Unbounded } else { Excluded(end) };
        let pages = self.page_ids.range::<[u8], _>((Unbounded, bound)).rev();
        pages.map_while(|(_, id)| self.pages.get(id)).flat_map(move |page| {
            let mut count = page.count_regions();
            if !end.is_empty() {
                let index = page.find_index(end, &self.initial).min(count - 1);
                count = index + usize::from(page.get_start_key(index, &self.initial) < end);
            }
            let indexes = (0..count).rev();
            indexes.map(move |index| self.get_page_region(page, index))
        })
    }

    /// Divides the regions into spans of `span_length`, at a cost that follows the page count.
    pub(super) fn list_spans(&self, span_length: usize) -> Vec<RegionSpan> {
        let (mut spans, mut region_count) = (Vec::new(), 0);
        for page in self.page_ids.values().map(|id| self.get_page(*id)) {
            let first_index = spans.len() * span_length - region_count;
            spans.extend((first_index..page.count_regions()).step_by(span_length).map(|index| {
                let start_key = page.get_start_key(index, &self.initial);
                RegionSpan { start_key, region_count: span_length as u64 }
            }));
            region_count += page.count_regions();
        }
        let missing_count = spans.len() * span_length - region_count;
        spans.last_mut().into_iter().for_each(|span| span.region_count -= missing_count as u64);
        spans
    }

    /// Returns the start keys of evenly spaced pages, without the first.
    pub(super) fn sample_keys(&self) -> Arc<[Key]> {
        let step = self.page_ids.len().div_ceil(MAX_SAMPLED_KEYS);
        self.page_ids.keys().step_by(step).skip(1).cloned().collect()
    }

    /// Lists the page at the start of `range`, and those of `region_count` further regions in it.
    pub(super) fn list_first_pages(
        &self,
        range: &KeyRange,
        region_count: u32,
    ) -> impl Iterator<Item = PageId> {
        let later = self.page_ids.range::<[u8], _>((Excluded(&range.start[..]), Unbounded));
        let ids = later.take_while(|(start, _)| range.ends_after(start)).map(|(_, id)| *id);
        iter::once(self.find_page_id(&range.start)).chain(self.limit_pages(ids, region_count))
    }

    /// Lists the pages of the last `region_count` regions of `range`, whose end is bounded.
    pub(super) fn list_last_pages(
        &self,
        range: &KeyRange,
        region_count: u32,
    ) -> impl Iterator<Item = PageId> {
        let (first_id, mut is_complete) = (self.find_page_id(&range.start), false);
        let earlier = self.page_ids.range::<[u8], _>((Unbounded, Excluded(&range.end[..])));
        let mut ids = (earlier.rev().map(|(_, id)| *id))
            .take_while(move |id| !std::mem::replace(&mut is_complete, *id == first_id));
        ids.next().into_iter().chain(self.limit_pages(ids, region_count))
    }

    fn limit_pages(
        &self,
        ids: impl Iterator<Item = PageId>,
        mut region_count: u32,
    ) -> impl Iterator<Item = PageId> {
        ids.take_while(move |id| {
            let remainder = region_count.saturating_sub(self.count_page_regions(&[*id]) as u32);
            std::mem::replace(&mut region_count, remainder) > 0
        })
    }

    /// Counts no fragment, since that does not count toward the limit of a request either.
    pub(super) fn count_page_regions(&self, ids: &[PageId]) -> usize {
        let count_regions = |id: &PageId| match self.get_page(*id) {
            Page::Changed(page) => page.records.iter().filter(|it| !it.is_fragment).count(),
            page => page.count_regions(),
        };
        ids.iter().map(count_regions).sum()
    }

    /// Returns a table that shares the pages `ids`. It supports only listings that start within them,
    /// and those end at the first missing page.
    pub(super) fn copy_excerpt(&self, ids: &[PageId]) -> Self {
        let mut excerpt = Self { initial: self.initial.copy_routes(), ..Self::default() };
        for (id, page) in ids.iter().map(|id| (*id, self.get_page(*id))) {
            // The start of the next page is the end of this one.
            let starts = self.page_ids.range(page.get_start_key(0, &self.initial)..).take(2);
            excerpt.page_ids.extend(starts.map(|(start, id)| (start.clone(), *id)));
            excerpt.pages.insert(id, page.clone());
        }
        excerpt
    }

    pub fn list_moving_regions(&self) -> impl Iterator<Item = Region> {
        self.moving_keys.iter().map(|key| self.get_region(key))
    }

    /// Returns the first page from `min_id` on that holds a region of `copyset`.
    pub fn find_copyset_page(&self, copyset: Copyset, min_id: PageId) -> Option<PageId> {
        let changed_ids = self.copyset_pages.get(&copyset);
        let changed_id = changed_ids.and_then(|ids| ids.range(min_id..).next().copied());
        let find_initial_page = |min_id: PageId| {
            let min_index = u64::from(min_id.0) * PAGE_CAPACITY as u64;
            let index = self.initial.find_copyset_region(copyset, min_index)?;
            Some(PageId((index / PAGE_CAPACITY as u64) as u32))
        };
        iter::successors(find_initial_page(min_id), |id| find_initial_page(id.next()))
            .take_while(|id| changed_id.is_none_or(|changed_id| *id < changed_id))
            .find(|id| matches!(self.pages.get(id), Some(Page::Initial(_))))
            .or(changed_id)
    }

    pub fn list_copyset_regions(
        &self,
        id: PageId,
        copyset: Copyset,
    ) -> impl Iterator<Item = Region> {
        let page = self.get_page(id);
        (0..page.count_regions())
            .filter(move |index| page.get_copyset(*index, &self.initial) == copyset)
            .map(|index| self.get_page_region(page, index))
    }

    /// Lists the regions of a page that has changed. Returns `None` if `id` is past the last page.
    pub fn list_changed_regions(&self, id: PageId) -> Option<impl Iterator<Item = Region>> {
        let page = self.pages.get(&id).into_iter().filter(|it| matches!(it, Page::Changed(_)));
        (id < self.next_page_id).then_some(page.flat_map(move |page| {
            (0..page.count_regions()).map(move |index| self.get_page_region(page, index))
        }))
    }

    /// Replaces the record that starts at `start_key`, or else ends the record that holds it there.
    pub(super) fn put_record(&mut self, start_key: &[u8], record: RegionRecord) {
        let (id, index) = self.prepare_change(start_key);
        let page = self.get_changed_page(id);
        if page.start_keys.get_key(index) == start_key {
            let previous = std::mem::replace(&mut page.records[index], record.clone());
            self.forget_record(id, start_key, &previous);
        } else {
            page.insert_record(index + 1, start_key, record.clone());
        }
        self.totals.add_regions(record.get_stores(), 1, record.size_bytes.into());
        self.index_record(id, start_key, &record);
        if self.get_page(id).count_regions() > PAGE_CAPACITY {
            self.split_page(id);
        }
    }

    /// Gives the keys of the record that starts at `start_key`, which is not empty, to its predecessor.
    pub(super) fn remove_record(&mut self, start_key: &[u8]) {
        let (id, index) = self.prepare_change(start_key);
        let record = self.get_changed_page(id).remove_record(index);
        self.forget_record(id, start_key, &record);
        if index == 0 {
            self.page_ids.remove(start_key);
            let page = self.get_changed_page(id);
            if page.records.is_empty() {
                self.pages.remove(&id);
            } else {
                let start_key = Key::copy_from_slice(page.start_keys.get_key(0));
                self.page_ids.insert(start_key, id);
            }
        }
    }

    /// Returns the position of the record that holds `key`, in a page that is no longer initial.
    fn prepare_change(&mut self, key: &[u8]) -> (PageId, usize) {
        let id = self.find_page_id(key);
        if let Page::Initial(indexes) = self.get_page(id) {
            let page = ChangedPage::from_initial(indexes.clone(), &self.initial);
            for record in &page.records {
                self.copyset_pages.entry(record.get_copyset()).or_default().insert(id);
            }
            self.pages.insert(id, Page::Changed(Arc::new(page)));
        }
        (id, self.get_page(id).find_index(key, &self.initial))
    }

    fn split_page(&mut self, id: PageId) {
        let right_half = self.get_changed_page(id).split_off_half();
        right_half.records.iter().for_each(|record| self.unindex_copyset(id, record.get_copyset()));
        self.push_page(self.next_page_id, Page::Changed(Arc::new(right_half)));
    }

    fn index_record(&mut self, id: PageId, start_key: &[u8], record: &RegionRecord) {
        self.copyset_pages.entry(record.get_copyset()).or_default().insert(id);
        if record.replica_move.is_some() {
            self.moving_keys.insert(Key::copy_from_slice(start_key));
        }
    }

    fn forget_record(&mut self, id: PageId, start_key: &[u8], record: &RegionRecord) {
        self.totals.remove_region(record.get_stores(), record.size_bytes.into());
        self.unindex_copyset(id, record.get_copyset());
        self.moving_keys.remove(start_key);
    }

    fn unindex_copyset(&mut self, id: PageId, copyset: Copyset) {
        if !self.get_changed_page(id).has_copyset(copyset)
            && let Some(ids) = self.copyset_pages.get_mut(&copyset)
            && ids.remove(&id)
            && ids.is_empty()
        {
            self.copyset_pages.remove(&copyset);
        }
    }

    fn find_page_id(&self, key: &[u8]) -> PageId {
        let mut ids = self.page_ids.range::<[u8], _>((Unbounded, Included(key)));
        *ids.next_back().expect("the first page starts at the empty key").1
    }

    fn get_page(&self, id: PageId) -> &Page {
        self.pages.get(&id).expect("an indexed page exists")
    }

    /// Copies the page if an image shares it.
    fn get_changed_page(&mut self, id: PageId) -> &mut ChangedPage {
        match self.pages.get_mut(&id) {
            Some(Page::Changed(page)) => Arc::make_mut(page),
            _ => unreachable!("{id:?} was not prepared for a change"),
        }
    }

    fn get_page_region(&self, page: &Page, index: usize) -> Region {
        let start = page.get_start_key(index, &self.initial);
        let end = if index + 1 < page.count_regions() {
            page.get_start_key(index + 1, &self.initial)
        } else {
            let mut later = self.page_ids.range::<[u8], _>((Excluded(&start[..]), Unbounded));
            later.next().map(|(key, _)| key.clone()).unwrap_or_default()
        };
        Region { range: KeyRange::new(start, end), record: page.get_record(index, &self.initial) }
    }
}
