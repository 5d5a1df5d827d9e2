//! One consumer's position in each region of one worker, and the frames that advance it.
//!
//! An attached region with no unsent change follows a *group*, whose one watermark stands for all its
//! members. Only the other regions are visited for a frame, so its cost follows change.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use torpor_proto::cpu_cache::{BATCH_LENGTH, prefetch};
use torpor_proto::feed::{
    FeedBatch, FeedFrame, FeedPoll, GroupId, MAX_FRAME_WRITE_BYTES, RegionSubscription,
    SubscriptionOwner, count_range_bytes,
};
use torpor_proto::{Epoch, Error, KeyRange, MonotonicTime, RegionId, Timestamp};

use super::additions::PendingAdditions;
use super::catch_up::{Interval, MAX_CATCH_UP_REGIONS};
use super::cursors::{Cursor, Cursors};
use super::groups::{Groups, MemberEpochs};
use super::history_window::{HistoryWindow, MIN_WINDOW_BYTES};
use super::selection::Selection;
use crate::io::Token;
use crate::leader_check::{Attachment, SessionViews};
use crate::replica::Replica;
use crate::worker::Replicas;
use crate::{StoreConfig, Tuning};
use torpor_engine::CachedEngine;

/// A feed gets one frame for each batch of its worker, and a batch can apply several frames of writes.
/// So the frames of a live feed are larger by this factor. Those of a feed that is less than
/// `MAX_RECENT_LAG` behind grow up to it, while they are full and the next poll is prompt.
const MAX_FRAME_FACTOR: usize = 8;
const MAX_PROMPT_POLL_DELAY: Duration = Duration::from_millis(250);
/// A large frame's transfer adds to that delay, at 16 MB/s.
const TRANSFER_BYTES_PER_US: usize = 16;
/// A feed that is further behind and not live reads history, which yields to other work.
const MAX_RECENT_LAG: Duration = Duration::from_secs(3);
/// A worker keeps no older writes in memory, even for a live feed.
const MAX_RETAINED_LAG: Duration = Duration::from_secs(10);
/// A feed that is further behind does not become live.
const MAX_CURRENT_LAG: Duration = Duration::from_secs(1);
/// A consumer that pauses for more rounds is slow, and its feed is not live.
const MAX_LIVE_PAUSE_ROUNDS: u32 = 3;
/// A saturated feed thread explains this much of the time between a frame and the next poll.
const MAX_THREAD_DELAY: Duration = Duration::from_secs(1);
/// Fewer writes would not end a longer wait for one frame.
const MAX_ENGINE_DELAY: Duration = Duration::from_secs(3);
/// A feed is busy if its latest frame exceeds this part of `feed_frame_bytes`: by default 32 KiB.
const BUSY_FRAME_DIVISOR: usize = 64;
/// A feed of some keys is idle after this time without a write.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// The regions that one step adds to a frame.
enum Scope {
    /// Those in this range that are awake and follow no group, so that no later change affects their batches.
    Awake(RangeInclusive<RegionId>),
    Remaining,
}

pub(super) enum PollState {
    Answered,
    AwaitingRound(Token),
    /// The poll is in the worker's [`PollQueue`](super::poll_queue::PollQueue).
    Deferred,
    /// The frame lacks only the batches that a task has been reading since this time.
    AwaitingCatchUp(MonotonicTime),
}

/// What a frame is built from.
pub(super) struct Source<'a> {
    pub replicas: &'a Replicas,
    pub sessions: &'a SessionViews,
    pub member_epochs: &'a mut MemberEpochs,
    pub config: &'a StoreConfig,
    pub worker_index: usize,
    pub live_feed_count: usize,
    pub busy_feed_count: usize,
}

pub(super) struct Subscription {
    pub selection: Arc<Selection>,
    pub range_bytes: usize,
    /// Its consumer sends no further poll.
    pub is_ended: bool,
    pub is_reserved: bool,
    /// Only a reserved subscription can have one.
    pub owner: Option<SubscriptionOwner>,
    pub next_sequence: u64,
    pub last_poll_at: MonotonicTime,
    pub poll_state: PollState,
    /// The frame under construction.
    pub frame: FeedFrame,
    /// The bytes of the latest frame's writes.
    pub frame_bytes: usize,
    /// The same for `frame`.
    pub next_frame_bytes: usize,
    was_frame_full: bool,
    /// When the latest frame with a write was sent.
    write_time: Option<MonotonicTime>,
    /// The oldest change of the latest frame follows this timestamp.
    frame_from_ts: Option<Timestamp>,
    /// The same for `frame`.
    next_frame_from_ts: Option<Timestamp>,
    frame_factor: usize,
    pub history_window: HistoryWindow,
    max_frame_bytes: Option<u32>,
    /// The consumer has had every change and waited for a round, and has not paused since. So any lag
    /// is due to this store, not to the consumer.
    pub is_live: bool,
    /// As of the latest round, the feed is live and has large frames.
    pub is_busy: bool,
    /// The consecutive rounds in which the consumer has asked for no change, although it could have.
    paused_round_count: u32,
    /// From the previous frame to the current poll. It decays, since a pause enlarges several frames.
    pause: Duration,
    is_poll_immediate: bool,
    ceiling: Timestamp,
    pub cursors: Cursors,
    groups: Groups,
    /// None of them has a cursor or follows a group.
    pub additions: PendingAdditions,
}

fn prefetch_replicas<'a>(replicas: &Replicas, regions: impl Iterator<Item = &'a RegionId>) {
    regions.filter_map(|region| replicas.get(region)).for_each(|replica| prefetch(&**replica));
}

impl Subscription {
    pub fn new(selection: Selection, is_reserved: bool, now: MonotonicTime) -> Self {
        Self {
            range_bytes: count_range_bytes(&selection.ranges),
            is_ended: false,
            selection: Arc::new(selection),
            is_reserved,
            owner: None,
            next_sequence: 0,
            last_poll_at: now,
            poll_state: PollState::Answered,
            frame: FeedFrame::default(),
            frame_bytes: 0,
            next_frame_bytes: 0,
            was_frame_full: false,
            write_time: None,
            frame_from_ts: None,
            next_frame_from_ts: None,
            frame_factor: 1,
            history_window: HistoryWindow::default(),
            max_frame_bytes: None,
            is_live: false,
            is_busy: false,
            paused_round_count: 0,
            pause: Duration::ZERO,
            is_poll_immediate: true,
            ceiling: Timestamp::ZERO,
            cursors: Cursors::default(),
            groups: Groups::default(),
            additions: PendingAdditions::default(),
        }
    }

    pub fn take_frame(&mut self, now: MonotonicTime) -> FeedFrame {
        (self.last_poll_at, self.was_frame_full) = (now, self.frame.has_more);
        self.frame_bytes = std::mem::take(&mut self.next_frame_bytes);
        self.write_time = (self.frame_bytes > 0).then_some(now).or(self.write_time);
        std::mem::take(&mut self.frame)
    }

    /// Returns the number of regions that a frame visits.
    pub fn count_cursors(&self) -> usize {
        self.cursors.count_cursors()
    }

    /// Returns whether a burst of writes would probably reach this feed.
    pub fn expects_writes(&self, now: MonotonicTime) -> bool {
        self.selection.ranges.first() == Some(&KeyRange::default())
            || self.write_time.is_some_and(|time| now - time < IDLE_TIMEOUT)
    }

    pub fn is_reading_history(&self) -> bool {
        self.was_frame_full && !self.is_live
    }

    pub fn record_poll(&mut self, poll: &FeedPoll, now: MonotonicTime, max_window_bytes: usize) {
        let previous_frame = (self.last_poll_at, self.is_reading_history());
        self.history_window.record_poll(previous_frame, now, max_window_bytes);
        let transfer_time =
            Duration::from_micros((self.frame_bytes / TRANSFER_BYTES_PER_US) as u64);
        let is_prompt = now - self.last_poll_at <= MAX_PROMPT_POLL_DELAY + transfer_time;
        self.frame_factor = match self.was_frame_full && is_prompt {
            true => MAX_FRAME_FACTOR.min(2 * self.frame_factor),
            false => self.frame_factor.div_ceil(2),
        };
        self.pause = (now - self.last_poll_at).max(self.pause / 2);
        (self.is_poll_immediate, self.max_frame_bytes) = (poll.is_immediate, poll.max_frame_bytes);
        self.next_sequence += 1;
        self.last_poll_at = now;
    }

    pub fn update_busy_flag(&mut self, tuning: &Tuning) {
        self.is_busy =
            self.is_live && self.frame_bytes > tuning.feed_frame_bytes / BUSY_FRAME_DIVISOR;
    }

    fn get_retention_start(&self, round_ts: Timestamp) -> Timestamp {
        round_ts.saturating_sub(if self.is_live { MAX_RETAINED_LAG } else { MAX_RECENT_LAG })
    }

    pub fn find_oldest_live_cursor(&self, round_ts: Timestamp) -> Option<Timestamp> {
        let start_ts = self.get_retention_start(round_ts);
        self.cursors.list_timestamps().filter(|ts| *ts >= start_ts).min()
    }

    pub fn find_backlog_start(&self, round_ts: Timestamp) -> Option<Timestamp> {
        let start_ts = self.get_retention_start(round_ts);
        self.frame_from_ts.filter(|from| self.was_frame_full && *from >= start_ts)
    }

    /// Returns whether a live feed's poll has waited `min_delay` for the engine. The frame also holds
    /// the writes of the consumer's pause, so the engine has that much more time.
    pub fn is_delayed_by_engine(&self, min_delay: Duration, now: MonotonicTime) -> bool {
        let PollState::AwaitingCatchUp(start_time) = self.poll_state else { return false };
        self.is_live && (min_delay + self.pause..MAX_ENGINE_DELAY).contains(&(now - start_time))
    }

    fn exceeds_lag(&self, lag: Duration) -> bool {
        self.frame_from_ts.is_some_and(|ts| ts < self.frame.newest_ts.saturating_sub(lag))
    }

    /// Counts a round as part of the consumer's pause, unless the store can have delayed the poll.
    pub fn record_round(&mut self, is_congested: bool, is_saturated: bool, now: MonotonicTime) {
        let is_store_delay = is_congested
            || is_saturated && now - self.last_poll_at < MAX_THREAD_DELAY
            || matches!(self.poll_state, PollState::AwaitingCatchUp(_) | PollState::Deferred);
        self.paused_round_count = match self.is_live && is_store_delay {
            true => 0,
            false => self.paused_round_count.saturating_add(1),
        };
        self.is_live &= self.paused_round_count <= MAX_LIVE_PAUSE_ROUNDS;
    }

    /// A poll that waits for a round below its own ceiling does not end a pause.
    pub fn update_liveness(&mut self) {
        if self.is_poll_immediate || self.ceiling >= self.frame.newest_ts {
            self.is_live |= std::mem::take(&mut self.paused_round_count) <= MAX_LIVE_PAUSE_ROUNDS
                && !self.is_poll_immediate
                && !self.exceeds_lag(MAX_CURRENT_LAG);
        }
    }

    fn get_frame_limit(&self, source: &Source<'_>) -> usize {
        let base_bytes = source.config.tuning.feed_frame_bytes;
        if let Some(max_bytes) = self.max_frame_bytes.filter(|_| !self.is_live) {
            return base_bytes.min(max_bytes.max(1) as usize);
        }
        // By default, the base is four of the smallest windows.
        let history_bytes =
            base_bytes * (self.history_window.get_bytes() / MIN_WINDOW_BYTES / 4).max(1);
        if !self.is_live && self.exceeds_lag(MAX_RECENT_LAG) {
            return history_bytes;
        }
        let factor = if self.is_live { MAX_FRAME_FACTOR } else { self.frame_factor };
        let total_bytes = (MAX_FRAME_WRITE_BYTES / source.config.worker_count).max(2 * base_bytes);
        // A burst of writes can make every live feed busy in one round.
        let sharing_feed_count = match self.is_live && !self.is_busy {
            true => source.live_feed_count,
            false => source.busy_feed_count,
        };
        (total_bytes / sharing_feed_count.max(2)).clamp(base_bytes.div_ceil(4), factor * base_bytes)
    }

    /// Also removes the regions that `poll` adds, so that no later frame continues their earlier
    /// subscriptions. The caller adds them.
    pub fn apply_poll(&mut self, poll: &FeedPoll, replicas: &Replicas) {
        self.ceiling = poll.ceiling;
        for regions in poll.removed.chunks(BATCH_LENGTH) {
            prefetch_replicas(replicas, regions.iter().filter(|it| self.groups.has_member(**it)));
            regions.iter().for_each(|region| self.remove_region(*region, replicas));
        }
        poll.added.iter().for_each(|added| self.remove_region(added.region, replicas));
    }

    pub fn add_regions(
        &mut self,
        added: &[RegionSubscription],
        replicas: &Replicas,
        engine: &CachedEngine,
    ) {
        for batch in added.chunks(BATCH_LENGTH) {
            prefetch_replicas(replicas, batch.iter().map(|added| &added.region));
            for &RegionSubscription { region, epoch, from } in batch {
                // The next frame drops a region that has no replica here.
                let check_history = |replica: &Replica| {
                    self.selection.check_history(&replica.state.descriptor.range, from, engine)
                };
                match replicas.get(&region).map_or(Ok(()), |replica| check_history(replica)) {
                    Ok(()) => self.cursors.insert_cursor(region, Cursor::new(epoch, from, None)),
                    Err(error) => self.frame.dropped.push((region, error)),
                }
            }
        }
    }

    fn remove_region(&mut self, region: RegionId, replicas: &Replicas) {
        self.additions.cancel_region(region);
        if self.groups.has_member(region)
            && let Some(attachment) = replicas.get(&region).and_then(|it| it.get_attachment())
        {
            self.groups.remove_member(region, attachment);
        }
        self.cursors.remove_cursor(region);
    }

    pub fn drop_region(&mut self, region: RegionId, error: Error) {
        self.cursors.remove_cursor(region);
        self.frame.dropped.push((region, error));
    }

    pub fn detach_region(&mut self, region: RegionId, epoch: Epoch, attachment: Attachment) {
        if let Some(sent_ts) = self.groups.remove_member(region, attachment) {
            self.cursors.insert_cursor(region, Cursor::new(epoch, sent_ts, Some(attachment)));
        }
    }

    pub fn advance_cursor(&mut self, batch: FeedBatch) {
        if let Some(cursor) = self.cursors.get_cursor_mut(batch.region, batch.from) {
            (cursor.sent_ts, cursor.former_group) = (batch.to, None);
            cursor.batch_sequence = self.next_sequence;
        }
        self.frame.batches.push(batch);
    }

    /// Adds the `regions` that a slice of a round has visited, so that little remains for [`Self::build_frame`].
    /// The second half of the frame is for the regions that are furthest behind.
    pub fn add_visited_regions(
        &mut self,
        source: &mut Source<'_>,
        regions: RangeInclusive<RegionId>,
    ) {
        let byte_limit = self.get_frame_limit(source);
        if self.is_live
            && !self.was_frame_full
            && !self.selection.filter.has_old_values
            && self.next_frame_bytes < byte_limit / 2
        {
            let changed = self.advance_unchanged_regions(source, Scope::Awake(regions));
            self.add_changes(changed, byte_limit, source.live_feed_count);
        }
    }

    /// Fills `frame` from memory. Returns the intervals that must be read from the engine, and the
    /// bytes that are left for them.
    pub fn build_frame(&mut self, source: &mut Source<'_>) -> (Vec<Interval>, usize) {
        let mut changed = self.advance_unchanged_regions(source, Scope::Remaining);
        // The regions that are furthest behind hold the consumer back, so they go first.
        changed.sort_unstable_by_key(|&(from, _, replica)| (from, replica.get_region_id()));
        self.frame_from_ts = self.next_frame_from_ts.take();
        self.update_liveness();
        let remainder =
            self.add_changes(changed, self.get_frame_limit(source), source.live_feed_count);
        for (id, sent_ts) in self.groups.advance_groups(|it| it.get_watermark(source.sessions)) {
            self.frame.groups.push((id, sent_ts));
            self.frame.newest_ts = self.frame.newest_ts.max(sent_ts);
        }
        remainder
    }

    pub fn mark_current_groups(&mut self, is_current: impl Fn(Attachment) -> bool) {
        let groups = self.groups.list_groups().filter(|(_, attachment)| is_current(*attachment));
        self.frame.joined.extend(groups.map(|(id, _)| (id, Vec::new())));
    }

    fn add_changes(
        &mut self,
        changed: Vec<(Timestamp, Timestamp, &Replica)>,
        byte_limit: usize,
        live_feed_count: usize,
    ) -> (Vec<Interval>, usize) {
        let mut remaining_bytes = byte_limit.saturating_sub(self.next_frame_bytes).max(1);
        let mut intervals = Vec::new();
        for (from, to, replica) in changed {
            if remaining_bytes == 0 || intervals.len() == MAX_CATCH_UP_REGIONS {
                self.frame.has_more = true;
                break;
            }
            let (region, range) = (replica.get_region_id(), &replica.state.descriptor.range);
            let recent_writes = (replica.get_awake())
                .and_then(|awake| awake.recent_writes.list_writes(from, to))
                .map(|writes| self.selection.select_recent_writes(writes, range, live_feed_count));
            match recent_writes {
                Some(writes) if writes.is_empty() || !self.selection.filter.has_old_values => {
                    let mut batch = FeedBatch { region, from, to, writes };
                    let batch_bytes = batch.truncate_writes(remaining_bytes);
                    remaining_bytes = remaining_bytes.saturating_sub(batch_bytes);
                    self.next_frame_bytes += batch_bytes;
                    self.frame.has_more |= batch.to < to;
                    self.advance_cursor(batch);
                }
                _ => {
                    let (range, newest_commit_ts) =
                        (range.clone(), replica.state.summary.newest_commit_ts);
                    intervals.push(Interval {
                        region,
                        range,
                        from,
                        to,
                        newest_commit_ts,
                        recent_writes,
                    });
                }
            }
        }
        (intervals, remaining_bytes.max(1))
    }

    /// Returns the regions that may have changes to send, each with its interval.
    fn advance_unchanged_regions<'a>(
        &mut self,
        source: &mut Source<'a>,
        scope: Scope,
    ) -> Vec<(Timestamp, Timestamp, &'a Replica)> {
        let mut changed = Vec::new();
        let mut joined = BTreeMap::<GroupId, Vec<RegionId>>::new();
        let (worker_count, worker_index) = (source.config.worker_count, source.worker_index);
        let get_group_id = |number| GroupId(number * worker_count as u32 + worker_index as u32);
        let (range, is_partial) = match scope {
            Scope::Awake(range) => (Some(range), true),
            Scope::Remaining => (None, false),
        };
        let regions = self.cursors.list_regions(range.clone(), self.next_sequence);
        let mut batches = regions.chunks(BATCH_LENGTH).peekable();
        let keep_cursor = |region, cursor: &mut Cursor| {
            if cursor.batch_sequence == self.next_sequence {
                return true;
            }
            if let Some(batch) = batches.next_if(|batch| batch[0] == region) {
                prefetch_replicas(source.replicas, batch.iter());
            }
            let replica = source.replicas.get(&region);
            let is_awake = replica.is_some_and(|it| it.get_awake().is_some());
            if is_partial && (!is_awake || cursor.former_group.is_some()) {
                return true;
            }
            let Some(replica) =
                replica.filter(|it| it.is_serving() && it.state.has_range_of(cursor.epoch))
            else {
                self.frame.dropped.push((region, Error::StaleRoute(region)));
                return false;
            };
            let (from, newest_commit_ts) = (cursor.sent_ts, replica.state.summary.newest_commit_ts);
            let is_unchanged = newest_commit_ts <= from;
            if is_unchanged
                && let Some(attachment) = replica.get_attachment()
                && let Some(group) = self.groups.try_add_member(
                    (region, from),
                    (attachment, attachment.get_watermark(source.sessions)),
                    get_group_id,
                )
            {
                joined.entry(group).or_default().push(region);
                source.member_epochs.entry(region).or_insert(cursor.epoch);
                return false;
            }
            let resolved_ts = replica.get_resolved_ts(source.sessions);
            self.frame.newest_ts = self.frame.newest_ts.max(resolved_ts);
            let resolved_ts = resolved_ts.max(from);
            let is_limited = !is_unchanged && newest_commit_ts > self.ceiling;
            let to = if is_limited { resolved_ts.min(self.ceiling).max(from) } else { resolved_ts };
            if !is_unchanged && to > from {
                changed.push((from, to, &**replica));
            }
            // The consumer must learn of a departure before it sees the group's next timestamp.
            let empty_to = if is_unchanged { to } else { from };
            // A failed leader's group has none, so its regions move to their next group in one step.
            let is_departure_due = cursor
                .former_group
                .is_some_and(|it| !is_unchanged || it.get_watermark(source.sessions) > from);
            if is_departure_due || empty_to > from {
                self.frame.batches.push(FeedBatch {
                    region,
                    from,
                    to: empty_to,
                    writes: Vec::new(),
                });
                (cursor.sent_ts, cursor.former_group) = (empty_to, None);
                cursor.batch_sequence = self.next_sequence;
            }
            true
        };
        self.cursors.retain_cursors(range, keep_cursor);
        self.next_frame_from_ts =
            changed.iter().map(|it| it.0).chain(self.next_frame_from_ts).min();
        self.frame.joined.extend(joined);
        changed
    }
}
