//! The frontier: how far each key span has been delivered, and at which stores it is subscribed.
//!
//! It is a synchronous state machine. A *span* is one region, as of one epoch, and has a *slot* for
//! each of its replicas. A span either follows one group of one store and shares its timestamp, or
//! has a timestamp of its own. Subscribed keys whose region is not known yet are *gaps*.
//!
//! Invariants:
//!
//! - Every change of a span at or below its resolved timestamp has been emitted, exactly once.
//! - No active slot is ahead of its span. A slot starts at the span's resolved timestamp, and each
//!   of its batches and groups is applied. So what a slot reports next never leaves a hole.
//! - `holders` counts each gap, each group with followers and each span that follows no group.

mod failover;
mod frame;
mod routes;
mod span_set;
mod state;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use torpor_proto::cpu_cache::BATCH_LENGTH;
use torpor_proto::feed::{FeedPoll, GroupId, RegionSubscription};
use torpor_proto::txn::CommittedWrite;
use torpor_proto::{Epoch, Key, KeyRange, NodeId, RegionId, Timestamp};

use self::span_set::{SpanId, SpanRing, SpanSet};
use self::state::{Floor, Group, Slot, SpanTable, Stream, Tick, TimestampCounts};
use super::{DeliveredSpan, Delivery, FeedEvent};

/// The frontier's only clock is the number of calls to `handle_tick`, one in this interval.
pub(super) const TICK_INTERVAL: Duration = Duration::from_millis(25);
/// One poll adds or removes this share of a store's regions, within the bounds below. A store with
/// many regions has several workers, which share a poll.
const POLLS_PER_SUBSCRIPTION: usize = 16;
const CHANGES_PER_POLL: (usize, usize) = (16_384, 131_072);
/// The slot of the nearest replica. It stays subscribed, so that the span can return to it.
const PREFERRED_SLOT: usize = 0;
/// A replica that advances, but stays this far behind the newest timestamp, makes no progress.
const MAX_PROGRESS_LAG: Duration = Duration::from_secs(1);

pub(super) struct Frontier {
    /// Sorted and disjoint.
    ranges: Vec<KeyRange>,
    start_ts: Timestamp,
    delivery: Delivery,
    spans: SpanTable,
    /// By start key.
    gaps: BTreeMap<Key, Floor>,
    /// The parts of a merged region that had reached different timestamps, until it passes them.
    floors: FxHashMap<SpanId, Vec<Floor>>,
    streams: BTreeMap<NodeId, Stream>,
    holders: TimestampCounts,
    /// The highest timestamp that any store has reported.
    newest_ts: Timestamp,
    /// The cluster's time, as the consumer estimates it. It only chooses replicas.
    clock_ts: Timestamp,
    tick: Tick,
    /// The start of one gap, and since when it has waited for its route.
    watched_gap: Option<(Key, Tick)>,
    /// When the frontier last looked for an overdue route.
    search_tick: Tick,
    /// When to check whether a span that follows no group has stalled.
    stall_timers: BTreeMap<Tick, Vec<SpanId>>,
    /// When to subscribe again at a slot that its store has dropped.
    dropped_slots: VecDeque<(Tick, SpanId, usize)>,
    /// The span's resolved timestamp when each slot was last refused as too old.
    too_old_slots: FxHashMap<(SpanId, usize), Timestamp>,
    /// The spans whose routes may be stale.
    route_checks: SpanRing,
    /// Whether routes are being loaded, as of the latest call of `take_route_requests`.
    has_route_load: bool,
    /// The hedged spans, until they are seen to advance.
    hedged_spans: SpanRing,
    /// The ceilings of the latest ticks, the oldest first.
    recent_ceilings: VecDeque<Timestamp>,
    /// The next unused group number of the emitted events.
    next_group_number: u64,
    /// No group event has a higher timestamp.
    max_published_ts: Timestamp,
    /// The spans whose own timestamps were published at `max_published_ts`.
    limited_spans: SpanSet,
    /// In per-region delivery, the emitted changes of each region that has some above the minimum.
    emitted_spans: BTreeMap<(RegionId, Epoch), DeliveredSpan>,
    new_stores: Vec<NodeId>,
    events: Vec<FeedEvent>,
}

impl Frontier {
    pub fn new(
        ranges: Vec<KeyRange>,
        start_ts: Timestamp,
        newest_ts: Timestamp,
        delivery: Delivery,
    ) -> Self {
        let mut frontier = Self {
            ranges: ranges.clone(),
            start_ts,
            delivery,
            spans: SpanTable::default(),
            gaps: BTreeMap::new(),
            floors: FxHashMap::default(),
            streams: BTreeMap::new(),
            holders: TimestampCounts::default(),
            newest_ts,
            clock_ts: Timestamp::ZERO,
            tick: Tick::default(),
            watched_gap: None,
            search_tick: Tick::default(),
            stall_timers: BTreeMap::new(),
            dropped_slots: VecDeque::new(),
            too_old_slots: FxHashMap::default(),
            route_checks: SpanRing::default(),
            has_route_load: false,
            hedged_spans: SpanRing::default(),
            recent_ceilings: VecDeque::new(),
            next_group_number: 1,
            max_published_ts: Timestamp::MAX,
            limited_spans: SpanSet::default(),
            emitted_spans: BTreeMap::new(),
            new_stores: Vec::new(),
            events: Vec::new(),
        };
        for range in ranges {
            frontier.insert_gap(Floor { range, resolved_ts: start_ts });
        }
        frontier
    }

    pub fn get_ranges(&self) -> &[KeyRange] {
        &self.ranges
    }

    /// Returns the lowest resolved timestamp of any subscribed key.
    pub fn get_minimum(&self) -> Timestamp {
        self.holders.get_minimum().expect("every subscribed key has a holder")
    }

    /// Yields the ranges that hold the minimum back. It visits every span.
    pub fn list_lowest_ranges(&self) -> impl Iterator<Item = KeyRange> {
        let minimum = self.get_minimum();
        let spans = self.spans.list_ids().filter(move |id| self.get_resolved_ts(*id) == minimum);
        let gaps = self.gaps.values().filter(move |gap| gap.resolved_ts == minimum);
        spans.map(|id| self.spans[id].get_range()).chain(gaps.map(|gap| gap.range.clone()))
    }

    /// Yields overlapping ranges, each with the timestamp up to which it has been emitted. It visits
    /// every span.
    pub fn list_progress(&self) -> impl Iterator<Item = (KeyRange, Timestamp)> {
        let spans = self.spans.list_ids();
        let floors = self.gaps.values().chain(self.floors.values().flatten());
        (spans.map(|id| (self.spans[id].get_range(), self.get_resolved_ts(id))))
            .chain(floors.map(|floor| (floor.range.clone(), floor.resolved_ts)))
    }

    /// Returns the largest number of spans so far. Their memory is reused, but never released.
    pub fn count_span_entries(&self) -> usize {
        self.spans.count_entries()
    }

    pub fn get_newest_ts(&self) -> Timestamp {
        self.newest_ts
    }

    /// Yields each region's part of each transaction, and in per-region delivery the group events.
    pub fn drain_events(&mut self) -> impl Iterator<Item = FeedEvent> {
        self.events.drain(..)
    }

    /// Returns what the next [`Self::drain_events`] yields.
    pub fn get_events(&self) -> &[FeedEvent] {
        &self.events
    }

    pub fn list_emitted_spans(&self) -> impl Iterator<Item = &DeliveredSpan> {
        self.emitted_spans.values()
    }

    /// A region is one range whose writes are emitted in commit order. So all keys between its emitted
    /// ones are complete up to the latest write.
    fn record_emitted_write(&mut self, id: SpanId, write: &CommittedWrite) {
        let (Delivery::PerRegion, Some(first), Some(last)) =
            (self.delivery, write.mutations.first(), write.mutations.last())
        else {
            return;
        };
        let (route, timestamp) = (self.spans[id].get_route(), write.commit_ts);
        let mut span = DeliveredSpan {
            first_key: first.key().clone(),
            last_key: last.key().clone(),
            timestamp,
        };
        if let Some(earlier) = self.emitted_spans.remove(&(route.region, route.epoch)) {
            span.first_key = span.first_key.min(earlier.first_key);
            span.last_key = span.last_key.max(earlier.last_key);
        }
        self.emitted_spans.insert((route.region, route.epoch), span);
    }

    /// Limits the timestamps of later group events to `max_ts`, which is at least every published one.
    /// `Timestamp::MAX` also publishes what the previous limit has cut off.
    pub fn limit_published_ts(&mut self, max_ts: Timestamp) {
        let previous_ts = std::mem::replace(&mut self.max_published_ts, max_ts);
        if max_ts < Timestamp::MAX || previous_ts == max_ts {
            return;
        }
        let groups = self.streams.iter().flat_map(|(store, stream)| {
            let followed = stream.groups.iter().filter(|(_, group)| group.follower_count > 0);
            followed.map(|(group_id, _)| (*store, *group_id))
        });
        for (store, group_id) in Vec::from_iter(groups) {
            self.publish_store_group(store, group_id);
        }
        for id in std::mem::take(&mut self.limited_spans).iter() {
            if self.spans.get(id).is_some_and(|span| span.followed_slot.is_none()) {
                self.publish_own_ts(id);
            }
        }
    }

    /// Returns a store that needs to be polled from now on.
    pub fn pop_new_store(&mut self) -> Option<NodeId> {
        self.new_stores.pop()
    }

    /// Returns true if nothing is subscribed at `store`, whose subscription must then be abandoned.
    pub fn remove_unused_stream(&mut self, store: NodeId) -> bool {
        self.streams[&store].count_slots() == 0 && self.streams.remove(&store).is_some()
    }

    /// Returns the number of regions that the subscription at `store` holds.
    pub fn count_active_slots(&self, store: NodeId) -> usize {
        self.streams[&store].active.len()
    }

    /// Returns whether a region waits to be subscribed at `store`, and the polls of all its stores fail.
    pub fn has_unserved_span(&self, store: NodeId) -> bool {
        let is_down = |store: &NodeId| self.streams.get(store).is_some_and(|it| it.is_down);
        self.streams[&store]
            .queued
            .iter()
            .any(|id| self.spans[id].get_route().stores.iter().all(is_down))
    }

    /// Yields the stores of one region that waits to be subscribed at `store`.
    pub fn list_neighbors(&self, store: NodeId) -> impl Iterator<Item = NodeId> {
        let span = self.streams[&store].queued.iter().next().map(|id| &self.spans[id]);
        span.into_iter().flat_map(|span| span.get_route().stores)
    }

    /// Moves queued changes of the subscription at `store` into `poll`. Returns whether any remain.
    pub fn fill_poll(&mut self, store: NodeId, poll: &mut FeedPoll) -> bool {
        let stream = self.get_stream_mut(store);
        let limit = (stream.count_slots() / POLLS_PER_SUBSCRIPTION)
            .clamp(CHANGES_PER_POLL.0, CHANGES_PER_POLL.1);
        poll.removed = stream.removed.split_off(stream.removed.len().saturating_sub(limit));
        // Additions wait until no removal remains, because one region can be in both.
        let ids = self.list_queued_spans(store, limit - poll.removed.len());
        // In a loop of their own, the cache misses of the spans and their routes overlap.
        let routes: Vec<_> = ids.into_iter().map(|id| (id, self.spans[id].get_route())).collect();
        for (id, route) in routes {
            let (span, from) = (&self.spans[id], self.get_resolved_ts(id));
            let slot_index = span.find_slot(store).expect("the span is queued at this store");
            if !span.has_active_slot() {
                self.record_progress(id);
            }
            self.set_slot(id, slot_index, Slot::Solo);
            poll.added.push(RegionSubscription { region: route.region, epoch: route.epoch, from });
        }
        let stream = &self.streams[&store];
        !stream.removed.is_empty() || !stream.queued.is_empty()
    }

    /// The two hedges of a span take their queues from opposite ends. So each store adds about half
    /// of a failed store's spans, whose other hedge is cancelled before it is sent.
    fn list_queued_spans(&self, store: NodeId, limit: usize) -> Vec<SpanId> {
        let queued = self.streams[&store].queued.iter();
        if self.list_neighbors(store).skip(PREFERRED_SLOT + 1).max() != Some(store) {
            return queued.take(limit).collect();
        }
        let mut ids = Vec::from_iter(queued.rev().take(limit));
        ids.reverse();
        ids
    }

    /// Calls `visit` for each of `items`, whose spans are prefetched a batch at a time.
    fn visit_prefetched<T: Copy>(
        &mut self,
        items: &[T],
        get_id: impl Fn(&T) -> SpanId + Clone,
        mut visit: impl FnMut(&mut Self, T),
    ) {
        for batch in items.chunks(BATCH_LENGTH) {
            self.spans.prefetch_spans(batch.iter().map(get_id.clone()));
            batch.iter().for_each(|item| visit(self, *item));
        }
    }

    fn get_stream_mut(&mut self, store: NodeId) -> &mut Stream {
        self.streams.entry(store).or_insert_with(|| {
            self.new_stores.push(store);
            Stream::default()
        })
    }

    fn get_group_mut(&mut self, store: NodeId, group: GroupId) -> &mut Group {
        self.get_stream_mut(store).groups.get_mut(&group).expect("a group with members is kept")
    }

    fn find_followed_group(&self, id: SpanId) -> Option<&Group> {
        let (store, group) = self.spans[id].find_followed_group()?;
        Some(&self.streams[&store].groups[&group])
    }

    fn get_resolved_ts(&self, id: SpanId) -> Timestamp {
        self.find_followed_group(id).map_or(self.spans[id].own_ts, |group| group.resolved_ts)
    }

    /// Changes a slot, and the sets that index it. If the span followed the slot's group, it keeps
    /// that timestamp as its own.
    fn set_slot(&mut self, id: SpanId, slot_index: usize, slot: Slot) {
        if self.spans[id].followed_slot == Some(slot_index as u8) {
            self.set_own_ts(id, self.get_resolved_ts(id));
        }
        let span = &mut self.spans[id];
        let old_slot = span.replace_slot(slot_index, slot);
        let route = span.get_route();
        let stream = self.get_stream_mut(route.stores[slot_index]);
        stream.replace_slot(id, old_slot, slot);
        if old_slot.is_active() && !slot.is_active() {
            stream.removed.push(route.region);
        }
    }

    /// Makes a span follow no group, at `resolved_ts`, which is at least its current value.
    fn set_own_ts(&mut self, id: SpanId, resolved_ts: Timestamp) {
        if let Some(progress_tick) = self.leave_holder(id) {
            self.spans[id].progress_tick = progress_tick;
            self.arm_stall_timer(id);
        }
        self.holders.insert(resolved_ts);
        self.spans[id].own_ts = resolved_ts;
        self.publish_own_ts(id);
    }

    /// Makes a span follow the group of its slot, which has reached the span's timestamp.
    fn follow_group(&mut self, id: SpanId, slot_index: usize, group_id: GroupId) {
        self.leave_holder(id);
        let span = &mut self.spans[id];
        span.followed_slot = Some(slot_index as u8);
        span.is_own_group_published = false;
        let store = span.get_route().stores[slot_index];
        let group = self.get_group_mut(store, group_id);
        group.follower_count += 1;
        let Group { number, resolved_ts, follower_count, is_stalled, .. } = *group;
        if follower_count == 1 {
            // A consumer forgets a group without members.
            group.published_ts = None;
            self.holders.insert(resolved_ts);
        }
        self.publish_store_group(store, group_id);
        self.publish_region(id, number);
        if is_stalled {
            self.hedge_span(id);
        }
    }

    /// Stops counting a span in `holders`. Returns the progress of the group that it followed.
    fn leave_holder(&mut self, id: SpanId) -> Option<Tick> {
        let Some((store, group_id)) = self.spans[id].find_followed_group() else {
            self.holders.remove(self.spans[id].own_ts);
            return None;
        };
        self.spans[id].followed_slot = None;
        let group = self.get_group_mut(store, group_id);
        group.follower_count -= 1;
        group.watched.insert(id);
        let Group { resolved_ts, follower_count, progress_tick, .. } = *group;
        if follower_count == 0 {
            self.holders.remove(resolved_ts);
        }
        Some(progress_tick)
    }

    /// Publishes a span that follows no group, as the only member of a group of its own.
    fn publish_own_ts(&mut self, id: SpanId) {
        let span = &self.spans[id];
        let (own_ts, number) = (span.own_ts, span.get_own_group_number());
        if self.pass_floors(id, own_ts) && self.delivery == Delivery::PerRegion {
            self.publish_group_ts(number, own_ts.min(self.max_published_ts));
            if own_ts > self.max_published_ts {
                self.limited_spans.insert(id);
            }
            if !std::mem::replace(&mut self.spans[id].is_own_group_published, true) {
                self.publish_region(id, number);
            }
        }
    }

    fn publish_store_group(&mut self, store: NodeId, group_id: GroupId) {
        let max_ts = self.max_published_ts;
        let group = self.get_group_mut(store, group_id);
        let (number, ts) = (group.number, group.resolved_ts.min(max_ts));
        if group.published_ts.replace(ts) != Some(ts) {
            self.publish_group_ts(number, ts);
        }
    }

    fn publish_group_ts(&mut self, group: u64, ts: Timestamp) {
        if self.delivery == Delivery::PerRegion {
            self.events.push(FeedEvent::GroupResolved { group, ts });
        }
    }

    fn publish_region(&mut self, id: SpanId, group: u64) {
        if self.delivery == Delivery::PerRegion {
            let span = &self.spans[id];
            let (region, range) = (span.get_route().region, span.get_range());
            self.events.push(FeedEvent::Region { region, range, group });
        }
    }

    /// Reserves `count` consecutive group numbers, and returns the first.
    fn allocate_group_numbers(&mut self, count: usize) -> u64 {
        self.next_group_number += count as u64;
        self.next_group_number - count as u64
    }
}
