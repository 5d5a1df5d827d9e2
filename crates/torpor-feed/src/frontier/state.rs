//! The frontier's data structures.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Index, IndexMut};
use std::sync::Arc;

use rustc_hash::FxHashMap;
use torpor_proto::cpu_cache::prefetch;
use torpor_proto::feed::GroupId;
use torpor_proto::route_page::{REPLICA_COUNT, Route, RoutePage};
use torpor_proto::{Key, KeyRange, NodeId, RegionId, Timestamp};

use super::span_set::{SpanId, SpanSet};

const SPANS_PER_CHUNK: usize = 4096;
const REGIONS_PER_INDEX_ENTRY: u64 = 8;

/// A count of ticks. It wraps after three years, which at worst delays one stall check.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Tick(u32);

impl Tick {
    pub fn add_ticks(self, count: u32) -> Self {
        Self(self.0.wrapping_add(count))
    }

    pub fn count_since(self, earlier: Self) -> u32 {
        self.0.wrapping_sub(earlier.0)
    }
}

/// A span's subscription at one of its replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Slot {
    Empty,
    /// A later poll adds it. Frames until then belong to an earlier subscription, and are ignored.
    Queued,
    /// The store sends it batches.
    Solo,
    /// Holds the bytes of a `GroupId`. Without alignment, a slot takes 5 bytes instead of 8.
    Member([u8; 4]),
}

impl Slot {
    pub fn from_group(group: GroupId) -> Self {
        Self::Member(group.0.to_ne_bytes())
    }

    pub fn get_group(self) -> Option<GroupId> {
        match self {
            Self::Member(bytes) => Some(GroupId(u32::from_ne_bytes(bytes))),
            Self::Empty | Self::Queued | Self::Solo => None,
        }
    }

    pub fn is_active(self) -> bool {
        matches!(self, Self::Solo | Self::Member(_))
    }
}

/// Keys whose changes have been emitted up to `resolved_ts`.
#[derive(Clone, Debug)]
pub(super) struct Floor {
    pub range: KeyRange,
    pub resolved_ts: Timestamp,
}

pub(super) struct LoadedPage {
    /// Each route's nearest store is first.
    pub page: RoutePage,
    /// The group of its own that region `index` is published in has this number plus `index`.
    pub first_group_number: u64,
}

pub(super) struct Span {
    loaded: Arc<LoadedPage>,
    page_index: u32,
    /// The resolved timestamp, while the span follows no group.
    pub own_ts: Timestamp,
    /// When the span last advanced, while it follows no group.
    pub progress_tick: Tick,
    pub slots: [Slot; REPLICA_COUNT],
    pub followed_slot: Option<u8>,
    pub has_stall_timer: bool,
    /// Set from a `StaleRoute` until the span advances again.
    pub is_route_suspected: bool,
    pub is_own_group_published: bool,
}

impl Span {
    pub fn new(loaded: Arc<LoadedPage>, page_index: usize, own_ts: Timestamp, tick: Tick) -> Self {
        Self {
            loaded,
            page_index: page_index as u32,
            own_ts,
            progress_tick: tick,
            slots: [Slot::Empty; REPLICA_COUNT],
            followed_slot: None,
            has_stall_timer: false,
            is_route_suspected: false,
            is_own_group_published: false,
        }
    }

    pub fn get_route(&self) -> Route {
        self.loaded.page.routes[self.page_index as usize]
    }

    pub fn get_range(&self) -> KeyRange {
        self.loaded.page.get_range(self.page_index as usize)
    }

    pub fn get_own_group_number(&self) -> u64 {
        self.loaded.first_group_number + u64::from(self.page_index)
    }

    pub fn find_slot(&self, store: NodeId) -> Option<usize> {
        self.get_route().stores.iter().position(|candidate| *candidate == store)
    }

    pub fn replace_slot(&mut self, slot_index: usize, slot: Slot) -> Slot {
        std::mem::replace(&mut self.slots[slot_index], slot)
    }

    pub fn has_active_slot(&self) -> bool {
        self.slots.iter().any(|slot| slot.is_active())
    }

    pub fn find_followed_group(&self) -> Option<(NodeId, GroupId)> {
        let slot_index = usize::from(self.followed_slot?);
        let group = self.slots[slot_index].get_group().expect("a followed slot is a member");
        Some((self.get_route().stores[slot_index], group))
    }
}

/// Maps regions to spans. Neighboring regions often have consecutive IDs, which share one entry and
/// so one cache miss.
#[derive(Default)]
struct RegionIndex(FxHashMap<u64, [Option<SpanId>; REGIONS_PER_INDEX_ENTRY as usize]>);

impl RegionIndex {
    fn split_id(region: RegionId) -> (u64, usize) {
        (region.0 / REGIONS_PER_INDEX_ENTRY, (region.0 % REGIONS_PER_INDEX_ENTRY) as usize)
    }

    fn find_span(&self, region: RegionId) -> Option<SpanId> {
        let (key, index) = Self::split_id(region);
        self.0.get(&key)?[index]
    }

    fn set_span(&mut self, region: RegionId, id: Option<SpanId>) {
        let (key, index) = Self::split_id(region);
        let entry = self.0.entry(key).or_default();
        entry[index] = id;
        if entry.iter().all(Option::is_none) {
            self.0.remove(&key);
        }
    }
}

/// The spans, whose ranges are disjoint, indexed by region and by key.
#[derive(Default)]
pub(super) struct SpanTable {
    /// In chunks, since growing one vector would briefly take three times the memory.
    chunks: Vec<Vec<Option<Span>>>,
    free_ids: Vec<SpanId>,
    by_region: RegionIndex,
    /// The start key of each run of spans that are consecutive in one page.
    runs: BTreeMap<Key, Arc<LoadedPage>>,
}

impl SpanTable {
    /// Returns the index of the span's chunk, and its index in that chunk.
    fn get_position(id: SpanId) -> (usize, usize) {
        let index = id.get_index() as usize;
        (index / SPANS_PER_CHUNK, index % SPANS_PER_CHUNK)
    }

    /// Has no effect except on speed.
    pub fn prefetch_spans(&self, ids: impl Iterator<Item = SpanId> + Clone) {
        for (chunk_index, index) in ids.clone().map(Self::get_position) {
            prefetch(&self.chunks[chunk_index][index]);
        }
        for span in ids.filter_map(|id| self.get(id)) {
            prefetch(&span.loaded.page.routes[span.page_index as usize]);
        }
    }

    pub fn prefetch_regions(&self, regions: impl Iterator<Item = RegionId>) {
        let ids = Vec::from_iter(regions.map(|region| self.find_region(region)));
        self.prefetch_spans(ids.iter().flatten().copied());
    }

    pub fn get(&self, id: SpanId) -> Option<&Span> {
        let (chunk_index, index) = Self::get_position(id);
        self.chunks[chunk_index][index].as_ref()
    }

    fn get_entry_mut(&mut self, id: SpanId) -> &mut Option<Span> {
        let (chunk_index, index) = Self::get_position(id);
        &mut self.chunks[chunk_index][index]
    }

    pub fn count_entries(&self) -> usize {
        self.chunks.last().map_or(0, |last| (self.chunks.len() - 1) * SPANS_PER_CHUNK + last.len())
    }

    fn add_entry(&mut self) -> SpanId {
        let index = self.count_entries();
        self.chunks.resize_with(index / SPANS_PER_CHUNK + 1, Vec::new);
        self.chunks[index / SPANS_PER_CHUNK].push(None);
        SpanId::from_index(index as u32)
    }

    pub fn list_ids(&self) -> impl Iterator<Item = SpanId> {
        (0..self.count_entries() as u32)
            .map(SpanId::from_index)
            .filter(|id| self.get(*id).is_some())
    }

    pub fn find_region(&self, region: RegionId) -> Option<SpanId> {
        self.by_region.find_span(region)
    }

    pub fn find_overlap(&self, range: &KeyRange) -> BTreeSet<SpanId> {
        let preceding = self.runs.range::<Key, _>(..&range.start).next_back();
        let following = self.runs.range::<Key, _>(&range.start..);
        let runs = preceding.into_iter().chain(following.take_while(|run| range.ends_after(run.0)));
        let spans = runs.flat_map(|(start, loaded)| {
            let run_range = KeyRange::new(start.max(&range.start).clone(), range.end.clone());
            loaded.page.find_overlap(&run_range).map_while(|index| self.find_in_page(loaded, index))
        });
        spans.collect()
    }

    /// Adds a span. Those of one page must be added in key order.
    pub fn insert_span(&mut self, span: Span) -> SpanId {
        let previous_index = (span.page_index as usize).checked_sub(1);
        if previous_index.and_then(|index| self.find_in_page(&span.loaded, index)).is_none() {
            self.runs.insert(span.get_range().start, span.loaded.clone());
        }
        let id = self.free_ids.pop().unwrap_or_else(|| self.add_entry());
        self.by_region.set_span(span.get_route().region, Some(id));
        *self.get_entry_mut(id) = Some(span);
        id
    }

    pub fn remove_span(&mut self, id: SpanId) -> Span {
        let span = self.get_entry_mut(id).take().expect("the span exists");
        self.free_ids.push(id);
        self.by_region.set_span(span.get_route().region, None);
        let range = span.get_range();
        self.runs.remove(&range.start);
        if self.find_in_page(&span.loaded, span.page_index as usize + 1).is_some() {
            self.runs.insert(range.end, span.loaded.clone());
        }
        span
    }

    fn find_in_page(&self, loaded: &Arc<LoadedPage>, index: usize) -> Option<SpanId> {
        let id = self.find_region(loaded.page.routes.get(index)?.region)?;
        Arc::ptr_eq(&self[id].loaded, loaded).then_some(id)
    }
}

impl Index<SpanId> for SpanTable {
    type Output = Span;

    fn index(&self, id: SpanId) -> &Span {
        self.get(id).expect("the span exists")
    }
}

impl IndexMut<SpanId> for SpanTable {
    fn index_mut(&mut self, id: SpanId) -> &mut Span {
        self.get_entry_mut(id).as_mut().expect("the span exists")
    }
}

/// One group of one store's subscription.
#[derive(Default)]
pub(super) struct Group {
    /// Names the group in the emitted events.
    pub number: u64,
    pub resolved_ts: Timestamp,
    /// The timestamp of its latest emitted event.
    pub published_ts: Option<Timestamp>,
    pub progress_tick: Tick,
    /// When the group last advanced or lost many members, and its size then.
    pub election_progress: (Tick, usize),
    /// Set from the moment that its followers are hedged until it advances again.
    pub is_stalled: bool,
    /// Whether the latest frame gave its timestamp.
    pub is_reported: bool,
    /// By the latest frame, no other replica of its members is ahead.
    pub is_current: bool,
    pub members: SpanSet,
    pub follower_count: usize,
    /// The members to examine when the group advances: those that do not follow it yet, and
    /// followers with hedges to cancel. The others cost nothing.
    pub watched: SpanSet,
}

/// The slots at one store.
#[derive(Default)]
pub(super) struct Stream {
    pub queued: SpanSet,
    /// The solo slots, and the members of every group.
    pub active: SpanSet,
    pub groups: BTreeMap<GroupId, Group>,
    /// The regions that a later poll removes.
    pub removed: Vec<RegionId>,
    /// Set from a failed poll until the next frame.
    pub is_down: bool,
    /// The ticks since the latest frame.
    pub silent_ticks: u32,
    /// As of the latest frame.
    pub is_isolated: bool,
    /// When a frame last left out changes for its size.
    pub backlog_tick: Option<Tick>,
    /// Whether a frame is arriving that only the consumer's own link delays, as of the latest tick.
    pub is_sending: bool,
    pub route_sample: RouteSample,
}

/// The latest check of the routes that name a store that is down.
#[derive(Clone, Copy, Default)]
pub(super) struct RouteSample {
    pub tick: Tick,
    /// The number of spans that were queued at the store.
    pub queued_count: usize,
    /// The next sample starts at this span.
    pub cursor: SpanId,
}

impl Stream {
    pub fn replace_slot(&mut self, id: SpanId, old_slot: Slot, new_slot: Slot) {
        self.queued.update_membership(id, old_slot == Slot::Queued, new_slot == Slot::Queued);
        self.active.update_membership(id, old_slot.is_active(), new_slot.is_active());
        if let Some(group) = old_slot.get_group().and_then(|group| self.groups.get_mut(&group)) {
            group.members.remove(id);
            group.watched.remove(id);
        }
        if let Some(group) = new_slot.get_group().and_then(|group| self.groups.get_mut(&group)) {
            group.members.insert(id);
        }
    }

    pub fn count_slots(&self) -> usize {
        self.active.len() + self.queued.len()
    }
}

/// A multiset of timestamps.
#[derive(Default)]
pub(super) struct TimestampCounts(BTreeMap<Timestamp, usize>);

impl TimestampCounts {
    pub fn insert(&mut self, timestamp: Timestamp) {
        *self.0.entry(timestamp).or_default() += 1;
    }

    pub fn remove(&mut self, timestamp: Timestamp) {
        let Entry::Occupied(mut entry) = self.0.entry(timestamp) else {
            panic!("timestamp {timestamp:?} has no holder");
        };
        *entry.get_mut() -= 1;
        if *entry.get() == 0 {
            entry.remove();
        }
    }

    pub fn get_minimum(&self) -> Option<Timestamp> {
        self.0.keys().next().copied()
    }
}
