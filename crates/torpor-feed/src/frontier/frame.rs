//! Applies a store's frame to the frontier.

use torpor_proto::cpu_cache::BATCH_LENGTH;
use torpor_proto::feed::{FeedBatch, FeedFrame, GroupId};
use torpor_proto::{Error, NodeId, RegionId, Timestamp};

use super::failover::Advance;
use super::span_set::SpanId;
use super::state::{Group, Slot};
use super::{Frontier, TICK_INTERVAL};
use crate::FeedEvent;

/// The frame that is being applied.
#[derive(Clone, Copy)]
struct Source {
    store: NodeId,
    /// An advance to at least this timestamp is progress.
    progress_ts: Timestamp,
}

impl Frontier {
    /// Applies the answer to a poll that granted `ceiling`. An error ends the feed.
    pub fn apply_frame(
        &mut self,
        store: NodeId,
        frame: FeedFrame,
        ceiling: Timestamp,
    ) -> Result<(), Error> {
        let tick = self.tick;
        let stream = self.get_stream_mut(store);
        // The time on the consumer's link is not the replica's lag.
        let transfer_ticks =
            if std::mem::take(&mut stream.is_sending) { stream.silent_ticks } else { 0 };
        (stream.is_down, stream.silent_ticks, stream.is_isolated) = (false, 0, frame.is_isolated);
        if frame.has_more {
            stream.backlog_tick = Some(tick);
        }
        let progress_ts = self.get_progress_ts().saturating_sub(TICK_INTERVAL * transfer_ticks);
        let batch_ts = if frame.has_more { Timestamp::ZERO } else { progress_ts.min(ceiling) };
        // If `ceiling` limits every batch, only this shows how far the feed is behind.
        self.newest_ts = self.newest_ts.max(frame.newest_ts);
        for (region, error) in frame.dropped {
            match self.find_active_slot(store, region) {
                // A slot that is behind its span can be too old when the span is not.
                Some((id, slot_index)) if matches!(error, Error::TooOld(_)) => {
                    let resolved_ts = self.get_resolved_ts(id);
                    if self.too_old_slots.insert((id, slot_index), resolved_ts) == Some(resolved_ts)
                    {
                        return Err(error);
                    }
                    self.set_slot(id, slot_index, Slot::Queued);
                }
                // The frame had no space for the region's writes. Its route is still valid.
                Some((id, slot_index)) if matches!(error, Error::Overloaded(_)) => {
                    self.set_slot(id, slot_index, Slot::Queued);
                }
                Some(_) if !error.is_retryable() => return Err(error),
                Some((id, slot_index)) => self.handle_dropped_slot(id, slot_index),
                None => {}
            }
        }
        let mut batches = frame.batches.into_iter();
        while let Some(chunk) = batches.as_slice().chunks(BATCH_LENGTH).next() {
            self.spans.prefetch_regions(chunk.iter().map(|batch| batch.region));
            for batch in batches.by_ref().take(BATCH_LENGTH) {
                self.apply_batch(Source { store, progress_ts: batch_ts }, batch);
            }
        }
        // A region leaves its old group before that advances, and joins the new one after.
        let mut joined_slots = Vec::new();
        let mut current_groups = Vec::new();
        for (group, regions) in frame.joined {
            current_groups.extend(regions.is_empty().then_some(group));
            for chunk in regions.chunks(BATCH_LENGTH) {
                self.spans.prefetch_regions(chunk.iter().copied());
                for region in chunk {
                    if let Some((id, slot_index)) = self.find_active_slot(store, *region) {
                        self.make_slot_solo(id, slot_index);
                        joined_slots.push((id, slot_index, group));
                    }
                }
            }
        }
        let source = Source { store, progress_ts };
        self.get_stream_mut(store).groups.values_mut().for_each(|group| group.is_reported = false);
        for (group, resolved_ts) in frame.groups {
            self.apply_group_ts(source, group, resolved_ts);
        }
        self.visit_prefetched(
            &joined_slots,
            |slot| slot.0,
            |frontier, (id, slot_index, group)| {
                frontier.join_group(source, id, slot_index, group);
            },
        );
        let groups = &mut self.get_stream_mut(store).groups;
        groups.retain(|id, group| {
            group.is_current = current_groups.contains(id);
            group.is_reported || !group.members.is_empty()
        });
        Ok(())
    }

    fn find_active_slot(&self, store: NodeId, region: RegionId) -> Option<(SpanId, usize)> {
        let id = self.spans.find_region(region)?;
        let slot_index = self.spans[id].find_slot(store)?;
        self.spans[id].slots[slot_index].is_active().then_some((id, slot_index))
    }

    fn make_slot_solo(&mut self, id: SpanId, slot_index: usize) {
        if self.spans[id].slots[slot_index] != Slot::Solo {
            self.set_slot(id, slot_index, Slot::Solo);
        }
    }

    fn apply_batch(&mut self, source: Source, batch: FeedBatch) {
        let Some((id, slot_index)) = self.find_active_slot(source.store, batch.region) else {
            return;
        };
        let resolved_ts = self.get_resolved_ts(id);
        if batch.from > resolved_ts {
            // Using this batch, or any later one, would skip the changes in between.
            return self.set_slot(id, slot_index, Slot::Queued);
        }
        if batch.to > resolved_ts {
            for write in batch.writes {
                if write.commit_ts > resolved_ts
                    && let Some(write) = self.remove_emitted_mutations(id, write)
                {
                    self.record_emitted_write(id, &write);
                    self.events.push(FeedEvent::Txn(write));
                }
            }
            self.set_own_ts(id, batch.to);
            self.newest_ts = self.newest_ts.max(batch.to);
        }
        self.make_slot_solo(id, slot_index);
        if batch.to > batch.from && batch.to >= source.progress_ts {
            self.handle_advance(id, slot_index, Advance { slot_ts: batch.to, resolved_ts });
        }
    }

    fn apply_group_ts(&mut self, source: Source, group_id: GroupId, new_ts: Timestamp) {
        let store = source.store;
        self.newest_ts = self.newest_ts.max(new_ts);
        let tick = self.tick;
        let group = self.get_or_create_group(store, group_id);
        group.is_reported = true;
        let old_ts = group.resolved_ts;
        if new_ts < old_ts {
            return self.restart_group(store, group_id, new_ts);
        }
        if new_ts == old_ts {
            return;
        }
        group.resolved_ts = new_ts;
        let is_progress = new_ts >= source.progress_ts;
        if is_progress {
            (group.progress_tick, group.is_stalled) = (tick, false);
        }
        let watched: Vec<SpanId> = group.watched.iter().collect();
        if group.follower_count > 0 {
            self.holders.remove(old_ts);
            self.holders.insert(new_ts);
            self.publish_store_group(store, group_id);
        }
        self.visit_prefetched(
            &watched,
            |id| *id,
            |frontier, id| {
                let slot_index = frontier.spans[id].find_slot(store).expect("the span is a member");
                let is_follower = frontier.spans[id].followed_slot == Some(slot_index as u8);
                let resolved_ts = if is_follower { old_ts } else { frontier.get_resolved_ts(id) };
                let advance = Advance { slot_ts: new_ts, resolved_ts };
                if !frontier.examine_member(id, slot_index, group_id, advance, is_progress) {
                    frontier.get_group_mut(store, group_id).watched.remove(id);
                }
            },
        );
    }

    /// Handles a group whose timestamp has decreased, as when a store reuses the ID of an empty one.
    /// Its new members must not inherit the earlier timestamp.
    fn restart_group(&mut self, store: NodeId, group_id: GroupId, resolved_ts: Timestamp) {
        for id in self.list_followers(store, group_id) {
            self.set_own_ts(id, self.get_resolved_ts(id));
        }
        let number = self.allocate_group_numbers(1);
        let group = self.get_group_mut(store, group_id);
        (group.number, group.resolved_ts) = (number, resolved_ts);
    }

    fn join_group(&mut self, source: Source, id: SpanId, slot_index: usize, group_id: GroupId) {
        let Group { resolved_ts: slot_ts, is_reported, is_stalled, .. } =
            *self.get_or_create_group(source.store, group_id);
        // An earlier element of the frame can have cancelled the slot.
        if !self.spans[id].slots[slot_index].is_active() {
            return;
        }
        self.set_slot(id, slot_index, Slot::from_group(group_id));
        let advance = Advance { slot_ts, resolved_ts: self.get_resolved_ts(id) };
        let is_progress = !is_stalled && slot_ts >= source.progress_ts;
        if !is_reported || self.examine_member(id, slot_index, group_id, advance, is_progress) {
            self.get_group_mut(source.store, group_id).watched.insert(id);
        }
    }

    /// Lets a member use its group's timestamp. Returns whether the group must keep watching it.
    fn examine_member(
        &mut self,
        id: SpanId,
        slot_index: usize,
        group_id: GroupId,
        advance: Advance,
        is_progress: bool,
    ) -> bool {
        if is_progress {
            self.handle_advance(id, slot_index, advance);
        }
        let Advance { slot_ts, resolved_ts } = advance;
        let followed_slot = self.spans[id].followed_slot;
        if followed_slot != Some(slot_index as u8) {
            // Following a group that is merely level would restart the span's stall timer.
            if slot_ts <= resolved_ts {
                return true;
            }
            if !self.pass_floors(id, slot_ts) {
                self.set_own_ts(id, slot_ts);
                return true;
            }
            self.follow_group(id, slot_index, group_id);
        }
        self.list_hedges(id, slot_index).next().is_some()
    }

    fn list_followers(&self, store: NodeId, group_id: GroupId) -> Vec<SpanId> {
        let members = self.streams[&store].groups[&group_id].members.iter();
        let group = Some((store, group_id));
        members.filter(|id| self.spans[*id].find_followed_group() == group).collect()
    }

    fn get_or_create_group(&mut self, store: NodeId, group_id: GroupId) -> &mut Group {
        if !self.streams[&store].groups.contains_key(&group_id) {
            let number = self.allocate_group_numbers(1);
            let group = Group { number, progress_tick: self.tick, ..Group::default() };
            self.get_stream_mut(store).groups.insert(group_id, group);
        }
        self.get_group_mut(store, group_id)
    }
}
