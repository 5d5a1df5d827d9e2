//! Chooses the replicas at which each span is subscribed. Nothing here affects safety.
//!
//! A span that stalls is *hedged*: it is also subscribed at its other replicas. The first that
//! advances is kept. The preferred replica stays subscribed, and takes over once it keeps up.
//! A group is not hedged while its store says that no other replica is ahead.

use std::time::Duration;

use torpor_proto::route_page::REPLICA_COUNT;
use torpor_proto::{NodeId, Timestamp};

use super::span_set::{SpanId, SpanSet};
use super::state::{RouteSample, Slot, Stream, Tick};
use super::{Frontier, MAX_PROGRESS_LAG, PREFERRED_SLOT};

/// 325 ms without progress is a stall.
const STALL_TICKS: u32 = 13;
/// At a store that answers and has neighbors, the usual cause is a failed leader, which stalls every
/// replica alike. So such a span waits 575 ms more for the election, unless it already lags by more
/// than an election takes.
const ELECTION_TICKS: u32 = 23;
/// A stalled group is not hedged while this many of its members keep leaving it for their new leaders.
const MIN_ELECTED_REGIONS: usize = 1024;
/// A store that has sent no frame for 300 ms does not count as answering.
const SILENCE_TICKS: u32 = 12;
/// A needless hedge costs the consumer about 0.1 µs for each region. So the groups of a large
/// subscription wait about as long as that would take.
const SLOTS_PER_STALL_TICK: usize = 262_144;
/// While its store's frames are full, or one is arriving on the consumer's slow link, a span waits
/// up to 5 s for its turn.
const BACKLOG_STALL_TICKS: u32 = 200;
/// Full frames can also mean a slow disk. So a span that is less than `MAX_LIVE_LAG` behind, and
/// thus not reading history, waits only 1.5 s.
const LIVE_BACKLOG_STALL_TICKS: u32 = 60;
const MAX_LIVE_LAG: Duration = Duration::from_secs(3);
/// A store has had 250 ms to use a ceiling that is this old.
const CEILING_TICKS: usize = 10;
/// A dropped slot is subscribed again after 200 ms.
const RESUBSCRIBE_TICKS: u32 = 8;
/// While none of its regions has moved, one route of a store that is down is checked each second.
const ROUTE_SAMPLE_TICKS: u32 = 40;
const ROUTE_SAMPLE_GROWTH: usize = 8;
/// A span that has not advanced for 750 ms, although it is hedged, has its route checked.
const ROUTE_CHECK_STALL_TICKS: u32 = 30;
/// At most `MAX_STALL_ROUTE_CHECKS` such checks start every 250 ms.
const STALL_ROUTE_CHECK_INTERVAL_TICKS: u32 = 10;
const MAX_STALL_ROUTE_CHECKS: usize = 24;
/// The preferred replica takes over when it is at most this far behind. The stores' rounds are not
/// aligned, so it may never be ahead.
const MAX_TAKEOVER_LAG: Duration = Duration::from_millis(300);
/// Replaces `MAX_PROGRESS_LAG` if all subscribed replicas are behind. It leaves time for one stall.
const MAX_CLOCK_LAG: Duration = Duration::from_millis(1750);

/// A slot has reached `slot_ts` while its span was at `resolved_ts`.
#[derive(Clone, Copy)]
pub(super) struct Advance {
    pub slot_ts: Timestamp,
    pub resolved_ts: Timestamp,
}

fn get_election_ticks(stream: &Stream) -> u32 {
    let is_working = !stream.is_down && !stream.is_isolated && stream.silent_ticks < SILENCE_TICKS;
    if is_working { ELECTION_TICKS } else { 0 }
}

fn get_group_stall_ticks(stream: &Stream) -> u32 {
    STALL_TICKS + (stream.active.len() / SLOTS_PER_STALL_TICK) as u32
}

fn get_backlog_ticks(resolved_ts: Timestamp, newest_ts: Timestamp) -> u32 {
    let is_live = resolved_ts >= newest_ts.saturating_sub(MAX_LIVE_LAG);
    if is_live { LIVE_BACKLOG_STALL_TICKS } else { BACKLOG_STALL_TICKS }
}

impl Frontier {
    /// Hedges what has stalled. The cost follows the number of groups and of due timers.
    pub fn handle_tick(&mut self, ceiling: Timestamp) {
        self.tick = self.tick.add_ticks(1);
        if self.recent_ceilings.len() == CEILING_TICKS {
            self.recent_ceilings.pop_front();
        }
        self.recent_ceilings.push_back(ceiling);
        let minimum = self.get_minimum();
        self.emitted_spans.retain(|_, span| span.timestamp > minimum);
        self.hedge_stalled_groups();
        self.hedge_silent_streams();
        if self.tick.count_since(Tick::default()).is_multiple_of(STALL_ROUTE_CHECK_INTERVAL_TICKS) {
            self.check_stalled_routes();
        }
        let due_spans = self.stall_timers.remove(&self.tick).unwrap_or_default();
        self.visit_prefetched(
            &due_spans,
            |id| *id,
            |frontier, id| {
                // The ID can have been reused, which causes at most an early check.
                if frontier.spans.get(id).is_some_and(|span| span.has_stall_timer) {
                    frontier.spans[id].has_stall_timer = false;
                    frontier.check_stall(id);
                }
            },
        );
        while let Some((_, id, slot_index)) =
            self.dropped_slots.pop_front_if(|(tick, ..)| *tick == self.tick)
        {
            if self.spans.get(id).is_some() && (slot_index == PREFERRED_SLOT || self.is_stalled(id))
            {
                self.queue_slot(id, slot_index);
                self.watch_span(id);
            }
        }
    }

    pub fn set_clock_ts(&mut self, clock_ts: Timestamp) {
        self.clock_ts = clock_ts;
    }

    /// Marks exactly `stores` as sending a frame that only the consumer's own link delays.
    pub fn set_sending_stores(&mut self, stores: &[NodeId]) {
        for (store, stream) in &mut self.streams {
            stream.is_sending = stores.contains(store);
        }
    }

    /// Returns the timestamp that a replica must reach for its advance to count as progress.
    pub(super) fn get_progress_ts(&self) -> Timestamp {
        let progress_ts = self.newest_ts.saturating_sub(MAX_PROGRESS_LAG);
        progress_ts.max(self.clock_ts.saturating_sub(MAX_CLOCK_LAG))
    }

    /// Queues every slot at `store` for a new subscription, after a poll has failed.
    pub fn reset_stream(&mut self, store: NodeId, is_store_down: bool) {
        for id in Vec::from_iter(self.streams[&store].active.iter()) {
            let slot_index = self.spans[id].find_slot(store).expect("the span has a slot there");
            self.set_slot(id, slot_index, Slot::Queued);
        }
        let stream = self.get_stream_mut(store);
        stream.groups.clear();
        stream.removed.clear();
        if !is_store_down {
            return;
        }
        if std::mem::replace(&mut stream.is_down, true) {
            return self.sample_routes(store);
        }
        let tick = self.tick;
        self.get_stream_mut(store).route_sample = RouteSample { tick, ..RouteSample::default() };
        self.hedge_queued_spans(store);
    }

    /// A poll's timeout can be long, and the spans that wait to be added have no timer of their own.
    fn hedge_silent_streams(&mut self) {
        let mut silent_stores = Vec::new();
        for (store, stream) in self.streams.iter_mut().filter(|(_, stream)| !stream.is_down) {
            stream.silent_ticks += 1;
            let stall_ticks = get_group_stall_ticks(stream);
            if stream.silent_ticks > stall_ticks && stream.silent_ticks.is_multiple_of(stall_ticks)
            {
                silent_stores.push(*store);
            }
        }
        silent_stores.into_iter().for_each(|store| self.hedge_queued_spans(store));
    }

    fn hedge_queued_spans(&mut self, store: NodeId) {
        for id in Vec::from_iter(self.streams[&store].queued.iter()) {
            if !self.spans[id].find_slot(store).is_some_and(|index| self.is_standby(id, index)) {
                self.hedge_span(id);
            }
        }
    }

    /// A store that is down cannot say that its regions have moved, so a few of their routes are
    /// checked. The sample grows with the spans that have left, so its cost follows change.
    fn sample_routes(&mut self, store: NodeId) {
        let (tick, stream) = (self.tick, &self.streams[&store]);
        let (previous, queued) = (stream.route_sample, &stream.queued);
        let left_count = previous.queued_count.saturating_sub(queued.len());
        if left_count == 0 && tick.count_since(previous.tick) < ROUTE_SAMPLE_TICKS {
            return;
        }
        let mut spans = queued.list_from(previous.cursor);
        self.route_checks.ids.extend(spans.by_ref().take(1 + ROUTE_SAMPLE_GROWTH * left_count));
        let cursor = spans.next().unwrap_or_default();
        drop(spans);
        let sample = RouteSample { tick, queued_count: queued.len(), cursor };
        self.get_stream_mut(store).route_sample = sample;
    }

    /// A replica that missed a move or a split stalls without calling the route stale, and it can be
    /// the only one that the consumer reaches. So the routes of stalled spans are checked in turn.
    ///
    /// No check starts while another is waiting. So if the directory does not answer, as without a
    /// leader, one small request probes it.
    fn check_stalled_routes(&mut self) {
        if self.has_route_load || !self.route_checks.ids.is_empty() {
            return;
        }
        let mut stalled_spans = Vec::new();
        while stalled_spans.len() < MAX_STALL_ROUTE_CHECKS
            && let Some(id) = self.hedged_spans.pop_next()
        {
            if self.is_stalled(id) {
                stalled_spans.push(id);
            }
        }
        for id in stalled_spans {
            self.hedged_spans.ids.insert(id);
            if self.tick.count_since(self.get_progress_tick(id)) >= ROUTE_CHECK_STALL_TICKS {
                self.route_checks.ids.insert(id);
            }
        }
    }

    /// Subscribes a new span at its preferred replica, or at all of them if that one is down or the
    /// span replaces one that lagged. Otherwise each change of a region would restart its timer.
    pub(super) fn subscribe_span(&mut self, id: SpanId) {
        self.queue_slot(id, PREFERRED_SLOT);
        let span = &self.spans[id];
        let is_lagging = span.own_ts > self.start_ts && span.own_ts < self.get_progress_ts();
        if is_lagging || self.streams[&span.get_route().stores[PREFERRED_SLOT]].is_down {
            self.hedge_span(id);
        }
    }

    /// Handles a store's claim that the span's route is stale. The store can itself be behind, so
    /// the span is kept until the directory gives another route.
    pub(super) fn handle_dropped_slot(&mut self, id: SpanId, slot_index: usize) {
        // Only the first drop hedges, or replicas that all refuse would be asked in a tight loop.
        if !self.is_standby(id, slot_index) && !self.spans[id].is_route_suspected {
            self.spans[id].is_route_suspected = true;
            self.hedge_span(id);
        }
        self.set_slot(id, slot_index, Slot::Empty);
        self.route_checks.ids.insert(id);
        self.dropped_slots.push_back((self.tick.add_ticks(RESUBSCRIBE_TICKS), id, slot_index));
    }

    /// Keeps the slot that has advanced, if it is ahead of the span or can take over.
    pub(super) fn handle_advance(&mut self, id: SpanId, slot_index: usize, advance: Advance) {
        if advance.slot_ts > advance.resolved_ts {
            self.spans[id].is_route_suspected = false;
            self.hedged_spans.ids.remove(id);
            self.record_progress(id);
        } else if slot_index != PREFERRED_SLOT
            || advance.slot_ts.saturating_add(MAX_TAKEOVER_LAG) < advance.resolved_ts
            || self.is_stalled(id)
        {
            return;
        }
        for hedge_index in self.list_hedges(id, slot_index) {
            self.set_slot(id, hedge_index, Slot::Empty);
        }
    }

    /// Yields the slots to cancel once the one at `kept_index` advances.
    pub(super) fn list_hedges(
        &self,
        id: SpanId,
        kept_index: usize,
    ) -> impl Iterator<Item = usize> + use<> {
        let slots = self.spans[id].slots;
        (0..REPLICA_COUNT).filter(move |index| {
            ![PREFERRED_SLOT, kept_index].contains(index) && slots[*index] != Slot::Empty
        })
    }

    pub(super) fn hedge_span(&mut self, id: SpanId) {
        (0..REPLICA_COUNT).for_each(|slot_index| self.queue_slot(id, slot_index));
        self.watch_span(id);
        self.hedged_spans.ids.insert(id);
    }

    pub(super) fn record_progress(&mut self, id: SpanId) {
        self.spans[id].progress_tick = self.tick;
        self.arm_stall_timer(id);
    }

    pub(super) fn arm_stall_timer(&mut self, id: SpanId) {
        let idle_ticks = self.tick.count_since(self.spans[id].progress_tick);
        self.set_stall_timer(id, STALL_TICKS.saturating_sub(idle_ticks).max(1));
    }

    fn set_stall_timer(&mut self, id: SpanId, delay_ticks: u32) {
        if !std::mem::replace(&mut self.spans[id].has_stall_timer, true) {
            self.stall_timers.entry(self.tick.add_ticks(delay_ticks)).or_default().push(id);
        }
    }

    fn queue_slot(&mut self, id: SpanId, slot_index: usize) {
        let span = &self.spans[id];
        // A region with fewer voters repeats a store in its route.
        let is_repeated = span.find_slot(span.get_route().stores[slot_index]) != Some(slot_index);
        if is_repeated || span.slots[slot_index] != Slot::Empty {
            return;
        }
        self.set_slot(id, slot_index, Slot::Queued);
    }

    /// Has the group that the span follows cancel its hedges when it advances.
    fn watch_span(&mut self, id: SpanId) {
        if let Some((store, group)) = self.spans[id].find_followed_group() {
            self.get_group_mut(store, group).watched.insert(id);
        }
    }

    /// Returns whether this is the preferred slot of a span that is also subscribed elsewhere.
    fn is_standby(&self, id: SpanId, slot_index: usize) -> bool {
        slot_index == PREFERRED_SLOT && self.list_hedges(id, PREFERRED_SLOT).next().is_some()
    }

    fn is_stalled(&self, id: SpanId) -> bool {
        self.is_overdue(self.get_progress_tick(id))
    }

    fn get_progress_tick(&self, id: SpanId) -> Tick {
        self.find_followed_group(id).map_or(self.spans[id].progress_tick, |it| it.progress_tick)
    }

    fn is_overdue(&self, progress_tick: Tick) -> bool {
        self.tick.count_since(progress_tick) >= STALL_TICKS
    }

    fn hedge_stalled_groups(&mut self) {
        let (mut members, progress_ts) = (SpanSet::default(), self.get_progress_ts());
        for stream in self.streams.values_mut() {
            let lagging_stall_ticks = get_group_stall_ticks(stream);
            let stall_ticks = lagging_stall_ticks.max(STALL_TICKS + get_election_ticks(stream));
            let is_answering = !stream.is_down && stream.silent_ticks < SILENCE_TICKS;
            for group in stream.groups.values_mut().filter(|group| !group.is_stalled) {
                if group.is_current && is_answering {
                    continue;
                }
                let (tick, member_count) = group.election_progress;
                if group.members.len() + MIN_ELECTED_REGIONS <= member_count {
                    group.election_progress = (self.tick, group.members.len());
                } else if tick <= group.progress_tick {
                    group.election_progress = (group.progress_tick, group.members.len());
                }
                let has_elections = group.election_progress.0 > group.progress_tick;
                let stall_ticks = match group.resolved_ts < progress_ts && !has_elections {
                    true => lagging_stall_ticks,
                    false => stall_ticks,
                };
                let is_awaited = stream.is_sending
                    && self.tick.count_since(group.progress_tick)
                        < get_backlog_ticks(group.resolved_ts, self.newest_ts.max(self.clock_ts));
                if !is_awaited && self.tick.count_since(group.election_progress.0) >= stall_ticks {
                    group.is_stalled = true;
                    group.watched.insert_all(&group.members);
                    members.insert_all(&group.members);
                }
            }
        }
        // The groups interleave, so one pass over all of them reads the spans sequentially.
        for id in members.iter() {
            if self.find_followed_group(id).is_some_and(|group| group.is_stalled) {
                (0..REPLICA_COUNT).for_each(|slot_index| self.queue_slot(id, slot_index));
            }
        }
        self.hedged_spans.ids.insert_all(&members);
    }

    /// Handles a span's timer. A hedged span needs none until it advances again.
    fn check_stall(&mut self, id: SpanId) {
        let span = &self.spans[id];
        if span.followed_slot.is_some() {
            return;
        }
        if !self.is_stalled(id) {
            return self.arm_stall_timer(id);
        }
        let slots = span.slots.into_iter().zip(span.get_route().stores);
        let mut streams =
            slots.filter(|(slot, _)| *slot != Slot::Empty).map(|s| &self.streams[&s.1]);
        if !span.has_active_slot() && streams.clone().any(|stream| !stream.is_down) {
            // It waits for a poll to add it. That poll, or its failure, takes over from here.
            return;
        }
        if span.own_ts >= self.recent_ceilings[0] {
            return self.record_progress(id);
        }
        let election_ticks = streams.clone().map(get_election_ticks).max().unwrap_or(0);
        if span.own_ts >= self.get_progress_ts()
            && self.tick.count_since(span.progress_tick) < STALL_TICKS + election_ticks
        {
            return self.set_stall_timer(id, ELECTION_TICKS / 5);
        }
        let is_sending = streams.clone().any(|stream| stream.is_sending);
        let has_backlog =
            streams.any(|stream| stream.backlog_tick.is_some_and(|tick| !self.is_overdue(tick)));
        let idle_ticks = self.tick.count_since(span.progress_tick);
        // `newest_ts` is as old as the latest frame, which was slow too.
        if is_sending
            && idle_ticks < get_backlog_ticks(span.own_ts, self.newest_ts.max(self.clock_ts))
        {
            return self.set_stall_timer(id, ELECTION_TICKS / 5);
        }
        let remaining_ticks =
            get_backlog_ticks(span.own_ts, self.newest_ts).saturating_sub(idle_ticks);
        if has_backlog && remaining_ticks > 0 {
            return self.set_stall_timer(id, STALL_TICKS.min(remaining_ticks));
        }
        if !span.is_own_group_published {
            self.publish_own_ts(id);
        }
        self.hedge_span(id);
    }
}
