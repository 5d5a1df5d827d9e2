//! Turns gaps into spans as routes are loaded, and replaces the spans of changed regions.

use std::collections::BTreeSet;
use std::sync::Arc;

use torpor_proto::placement::MAX_ROUTE_RANGES;
use torpor_proto::route_page::{REPLICA_COUNT, RoutePage};
use torpor_proto::txn::CommittedWrite;
use torpor_proto::{Key, KeyRange, Timestamp};
use torpor_routing::ranges::{find_overlapping, subtract_range};

use super::span_set::SpanId;
use super::state::{Floor, LoadedPage, Slot, Span};
use super::{Frontier, TICK_INTERVAL};

/// The directory has 500 ms to deliver a route that the feed waits for.
const DIRECTORY_TIMEOUT_TICKS: u32 = 20;
/// The stores are asked at most every 250 ms.
const SEARCH_INTERVAL_TICKS: u32 = 10;

impl Frontier {
    /// Returns ascending ranges whose routes are needed, and whose starts are not in `loading`.
    pub fn take_route_requests(&mut self, loading: &BTreeSet<Key>) -> Vec<KeyRange> {
        let checked_spans = std::iter::from_fn(|| self.route_checks.pop_next());
        let ranges = (self.gaps.values().map(|gap| gap.range.clone()))
            .chain(checked_spans.map(|id| self.spans[id].get_range()))
            .filter(|range| !loading.contains(&range.start));
        let mut ranges = Vec::from_iter(ranges.take(MAX_ROUTE_RANGES));
        self.has_route_load = !loading.is_empty() || !ranges.is_empty();
        ranges.sort_unstable_by(|left, right| left.start.cmp(&right.start));
        ranges
    }

    /// Returns subscribed keys whose route the directory has not delivered in time.
    pub fn take_overdue_range(&mut self) -> Option<KeyRange> {
        // The directory can lack one route while it keeps delivering others.
        if self.watched_gap.as_ref().is_none_or(|(start, _)| !self.gaps.contains_key(start)) {
            self.watched_gap = self.gaps.keys().next().map(|start| (start.clone(), self.tick));
        }
        if self.tick.count_since(self.search_tick) < SEARCH_INTERVAL_TICKS {
            return None;
        }
        self.search_tick = self.tick;
        if let Some((start, tick)) = &self.watched_gap
            && self.tick.count_since(*tick) >= DIRECTORY_TIMEOUT_TICKS
        {
            return Some(self.gaps[start].range.clone());
        }
        let overdue_ts = self
            .newest_ts
            .max(self.clock_ts)
            .saturating_sub(DIRECTORY_TIMEOUT_TICKS * TICK_INTERVAL);
        let &(_, id, _) = self.dropped_slots.iter().find(|&&(_, id, _)| {
            self.spans.get(id).is_some_and(|span| span.is_route_suspected)
                && self.get_resolved_ts(id) < overdue_ts
        })?;
        let range = self.spans[id].get_range();
        self.ranges.iter().find_map(|subscribed| subscribed.intersect(&range))
    }

    /// Requests the routes of `range` again, after a load that left its first region out.
    pub fn repeat_route_request(&mut self, range: &KeyRange) {
        self.route_checks.ids.extend(self.spans.find_overlap(range));
    }

    /// Adopts the routes of `page`. Returns false if the page is older than a known route.
    pub fn insert_page(&mut self, page: RoutePage) -> bool {
        let page_range = KeyRange::new(page.get_start(), page.get_end());
        let mut outdated_spans = self.spans.find_overlap(&page_range);
        for route in &page.routes {
            let Some(id) = self.spans.find_region(route.region) else { continue };
            match self.spans[id].get_route().epoch.cmp(&route.epoch) {
                std::cmp::Ordering::Less => outdated_spans.insert(id),
                std::cmp::Ordering::Equal => outdated_spans.remove(&id),
                std::cmp::Ordering::Greater => return false,
            };
        }
        // The epochs of one key's regions increase, so this finds a parent that is older than its child.
        let is_newer = |id: &SpanId| {
            let span = &self.spans[*id];
            let mut routes = page.routes[page.find_overlap(&span.get_range())].iter();
            routes.any(|route| route.epoch < span.get_route().epoch)
        };
        if outdated_spans.iter().any(is_newer) {
            return false;
        }
        outdated_spans.into_iter().for_each(|id| self.replace_span_with_gaps(id));

        let gaps = self.take_gaps(&page_range);
        let first_group_number = self.allocate_group_numbers(page.routes.len());
        let loaded = Arc::new(LoadedPage { page, first_group_number });
        let mut overlaps = (gaps.iter().enumerate())
            .flat_map(|(gap_index, gap)| {
                loaded.page.find_overlap(&gap.range).map(move |index| (index, gap_index))
            })
            .peekable();
        while let Some((page_index, first_gap)) = overlaps.next() {
            let mut last_gap = first_gap;
            while let Some((_, gap_index)) = overlaps.next_if(|(index, _)| *index == page_index) {
                last_gap = gap_index;
            }
            self.create_span(&loaded, page_index, &gaps[first_gap..=last_gap]);
        }
        true
    }

    pub(super) fn insert_gap(&mut self, gap: Floor) {
        self.holders.insert(gap.resolved_ts);
        self.gaps.insert(gap.range.start.clone(), gap);
    }

    /// Returns whether `resolved_ts` is at least what each key of the span has already reached.
    pub(super) fn pass_floors(&mut self, id: SpanId, resolved_ts: Timestamp) -> bool {
        let Some(floors) = self.floors.get(&id) else { return true };
        floors.iter().all(|floor| floor.resolved_ts <= resolved_ts)
            && self.floors.remove(&id).is_some()
    }

    /// Removes from `write` what was emitted before the span's region merged.
    pub(super) fn remove_emitted_mutations(
        &self,
        id: SpanId,
        mut write: Arc<CommittedWrite>,
    ) -> Option<Arc<CommittedWrite>> {
        for floor in self.floors.get(&id).into_iter().flatten() {
            if write.commit_ts <= floor.resolved_ts {
                let CommittedWrite { mutations, old_values, .. } = Arc::make_mut(&mut write);
                old_values.retain(|(key, _)| !floor.range.contains(key));
                mutations.retain(|mutation| !floor.range.contains(mutation.key()));
            }
        }
        (!write.mutations.is_empty()).then_some(write)
    }

    /// Creates a span that continues from the lowest of the `gaps` that its region overlaps.
    fn create_span(&mut self, loaded: &Arc<LoadedPage>, page_index: usize, gaps: &[Floor]) {
        let own_ts = gaps.iter().map(|gap| gap.resolved_ts).min().expect("there is a gap");
        let id = self.spans.insert_span(Span::new(loaded.clone(), page_index, own_ts, self.tick));
        self.holders.insert(own_ts);
        if gaps.iter().any(|gap| gap.resolved_ts > own_ts) {
            let range = loaded.page.get_range(page_index);
            let floors = gaps.iter().filter_map(|gap| {
                Some(Floor { range: gap.range.intersect(&range)?, resolved_ts: gap.resolved_ts })
            });
            self.floors.insert(id, floors.collect());
        }
        self.subscribe_span(id);
    }

    fn replace_span_with_gaps(&mut self, id: SpanId) {
        // This also moves the span's keys to a group of its own, which never advances again.
        (0..REPLICA_COUNT).for_each(|slot_index| self.set_slot(id, slot_index, Slot::Empty));
        self.route_checks.ids.remove(id);
        self.hedged_spans.ids.remove(id);
        let span = self.spans.remove_span(id);
        self.holders.remove(span.own_ts);
        let floors = self.floors.remove(&id).unwrap_or_else(|| {
            let range = span.get_range();
            let first_index = self.ranges.partition_point(|other| !other.ends_after(&range.start));
            let parts =
                self.ranges[first_index..].iter().map_while(|other| other.intersect(&range));
            parts.map(|range| Floor { range, resolved_ts: span.own_ts }).collect()
        });
        for Floor { range, resolved_ts } in floors {
            self.insert_gap(Floor { range, resolved_ts: resolved_ts.max(span.own_ts) });
        }
    }

    /// Removes and returns the parts of the gaps that lie in `range`, in key order.
    fn take_gaps(&mut self, range: &KeyRange) -> Vec<Floor> {
        let overlapping: Vec<_> =
            find_overlapping(&self.gaps, range, |gap| &gap.range).cloned().collect();
        let clipped_gaps = overlapping.into_iter().filter_map(|gap| {
            let resolved_ts = gap.resolved_ts;
            self.gaps.remove(&gap.range.start);
            self.holders.remove(resolved_ts);
            for rest in subtract_range(&gap.range, range) {
                self.insert_gap(Floor { range: rest, resolved_ts });
            }
            Some(Floor { range: gap.range.intersect(range)?, resolved_ts })
        });
        clipped_gaps.collect()
    }
}
