//! Serves the change feed from any replica. Writes never wait for it: it reads what is applied, up to
//! the resolved timestamp, and only when the consumer polls.

mod additions;
mod catch_up;
mod cursors;
mod groups;
mod history_size;
mod history_window;
mod old_values;
mod poll_queue;
mod recent_writes;
mod selection;
mod subscription;

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use torpor_flow::WriteInterner;
use torpor_proto::check::Health;
use torpor_proto::feed::{
    FeedPoll, MAX_FRAME_WRITE_BYTES, MAX_UNCOUNTED_RANGE_BYTES, SubscriptionId, SubscriptionOwner,
};
use torpor_proto::named_feed::{MAX_FEEDS, MAX_SHARDS};
use torpor_proto::request::Response;
use torpor_proto::txn::CommittedWrite;
use torpor_proto::{Error, MonotonicTime, RegionId, Timestamp};

pub(crate) use self::catch_up::{CatchUp, CatchUpResult};
use self::groups::MemberEpochs;
pub(crate) use self::history_size::count_history_bytes;
use self::old_values::OldValueCache;
use self::poll_queue::{PendingPoll, PollQueue, is_small_poll};
pub(crate) use self::recent_writes::{ExpiredWrites, RecentWrites};
use self::selection::Selection;
use self::subscription::{PollState, Source, Subscription};
use crate::io::Token;
use crate::leader_check::Attachment;
use crate::task::Job;
use crate::worker::{Context, Replicas, Worker};
use crate::{Counter, Tuning};

/// The reserved subscriptions and the others each have this limit.
const MAX_SUBSCRIPTIONS: usize = 1024;
/// Of all feeds together. It holds the largest ranges three times.
const MAX_TOTAL_RANGE_BYTES: usize = 100 << 20;
/// This many regions that a poll adds or removes take about as long as one cursor's visit, if the
/// additions stay pending.
const CHANGES_PER_VISIT: usize = 4;
/// Of all workers and feeds together, beyond which each has only the smallest window.
const MAX_HISTORY_WINDOW_BYTES: usize = MAX_FRAME_WRITE_BYTES / 2;
const MIN_SLOW_START_FEEDS: f32 = 12.0;
/// A subscription that has not been polled for this long is dropped.
const SUBSCRIPTION_TIMEOUT: Duration = Duration::from_secs(10);
/// The same when a new consumer needs its slot.
const FULL_STORE_SUBSCRIPTION_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Feeds {
    subscriptions: BTreeMap<SubscriptionId, Subscription>,
    member_epochs: MemberEpochs,
    poll_queue: PollQueue,
    /// As of the latest round, the polls of live feeds wait for the engine or for a feed thread.
    pub is_congested: bool,
    pub is_thread_saturated: bool,
    pub expired_writes: ExpiredWrites,
    /// The bytes of the live feeds' full frames minus those of all other frames, halved in each round.
    backlog_byte_balance: i64,
    live_feed_count: usize,
    /// The same without the idle feeds, and with each shard counted as its share of a feed.
    live_feed_weight: f32,
    busy_feed_count: usize,
    /// The share of one feed that reads history, as of the latest round.
    max_history_window_bytes: usize,
    /// Exists while several subscriptions have old values.
    old_value_cache: Option<Arc<OldValueCache>>,
    write_interner: Arc<WriteInterner<CommittedWrite>>,
}

impl Feeds {
    pub fn detach_region(&mut self, region: RegionId, attachment: Attachment) {
        let Some(epoch) = self.member_epochs.remove(&region) else { return };
        for subscription in self.subscriptions.values_mut() {
            subscription.detach_region(region, epoch, attachment);
        }
    }

    pub fn has_deferred_polls(&self) -> bool {
        !self.poll_queue.is_empty() || self.find_adding_subscription().is_some()
    }

    /// Returns the first subscription with pending additions whose poll waits for a round.
    fn find_adding_subscription(&self) -> Option<(SubscriptionId, Token)> {
        self.poll_queue.adding_subscriptions.iter().find_map(|id| {
            let PollState::AwaitingRound(token) = self.subscriptions[id].poll_state else {
                return None;
            };
            Some((*id, token))
        })
    }

    pub fn has_many_live_feeds(&self) -> bool {
        self.live_feed_weight >= MIN_SLOW_START_FEEDS
    }

    pub fn find_oldest_live_cursor(&self, round_ts: Timestamp) -> Option<Timestamp> {
        self.subscriptions.values().filter_map(|it| it.find_oldest_live_cursor(round_ts)).min()
    }

    /// Returns the timestamp above which some feed has a backlog that is not yet history.
    pub fn find_backlog_start(&self, round_ts: Timestamp) -> Option<Timestamp> {
        self.subscriptions.values().filter_map(|it| it.find_backlog_start(round_ts)).min()
    }

    fn update_congestion(&mut self, now: MonotonicTime, tuning: &Tuning) {
        self.subscriptions.values_mut().for_each(|it| it.update_busy_flag(tuning));
        let live_feeds = self.subscriptions.values().filter(|it| it.is_live);
        self.live_feed_count = live_feeds.clone().count();
        let written_feeds = live_feeds.clone().filter(|it| it.expects_writes(now));
        self.live_feed_weight =
            written_feeds.map(|it| 1.0 / it.selection.filter.shard.count as f32).sum();
        self.busy_feed_count = live_feeds.clone().filter(|it| it.is_busy).count();
        // A thread that is busy with anything else says nothing about the cause of a full frame.
        let is_thread_limiting = self.is_thread_saturated && self.backlog_byte_balance > 0;
        self.is_congested = is_thread_limiting
            || live_feeds.clone().any(|it| it.is_delayed_by_engine(tuning.round_interval, now));
        self.backlog_byte_balance /= 2;
    }

    fn record_round(&mut self, now: MonotonicTime) {
        for subscription in self.subscriptions.values_mut() {
            subscription.record_round(self.is_congested, self.is_thread_saturated, now);
        }
    }

    fn drop_unpolled_subscriptions(&mut self, timeout: Duration, now: MonotonicTime) {
        self.subscriptions.retain(|_, subscription| {
            !matches!(subscription.poll_state, PollState::Answered)
                || !subscription.is_ended && now - subscription.last_poll_at < timeout
        });
        self.poll_queue.adding_subscriptions.retain(|id| self.subscriptions.contains_key(id));
    }

    /// A subscription with an open poll stays until that has been answered.
    fn end_subscription(&mut self, id: SubscriptionId, now: MonotonicTime) {
        if let Some(subscription) = self.subscriptions.get_mut(&id) {
            subscription.is_ended = true;
            self.drop_unpolled_subscriptions(SUBSCRIPTION_TIMEOUT, now);
        }
    }

    fn get_polled_subscription(&mut self, id: SubscriptionId) -> &mut Subscription {
        self.subscriptions.get_mut(&id).expect("a subscription with an open poll is kept")
    }

    fn count_subscriptions_of(&self, owner: SubscriptionOwner) -> usize {
        self.subscriptions.values().filter(|it| it.owner == Some(owner)).count()
    }

    /// An owner above `MAX_SHARDS` subscriptions may hold only as many as are still free.
    fn check_capacity(&self, added: &Subscription) -> Result<(), Error> {
        let count_bytes =
            |it: &Subscription| it.range_bytes.saturating_sub(MAX_UNCOUNTED_RANGE_BYTES);
        let others = self.subscriptions.values().filter(|it| it.is_reserved == added.is_reserved);
        let range_bytes: usize = others.clone().chain([added]).map(count_bytes).sum();
        let free_count = MAX_SUBSCRIPTIONS.saturating_sub(others.count());
        let own_count = added.owner.map_or(0, |owner| self.count_subscriptions_of(owner));
        let cause = if free_count == 0 {
            format!("the store already serves {MAX_SUBSCRIPTIONS} feeds")
        } else if own_count >= free_count.max(MAX_SHARDS as usize) {
            format!("the store already serves {own_count} subscriptions of this feed")
        } else if range_bytes > MAX_TOTAL_RANGE_BYTES {
            format!(
                "the key ranges of the store's feeds would exceed {MAX_TOTAL_RANGE_BYTES} bytes"
            )
        } else {
            return Ok(());
        };
        Err(Error::Overloaded(format!("{cause}; stop other consumers, or use fewer shards")))
    }

    fn admit_poll(
        &mut self,
        poll: &mut FeedPoll,
        now: MonotonicTime,
    ) -> Result<&mut Subscription, Error> {
        let id = poll.subscription;
        if poll.sequence == 0 && !self.subscriptions.contains_key(&id) {
            let (ranges, filter) = (mem::take(&mut poll.ranges), mem::take(&mut poll.filter));
            let mut subscription =
                Subscription::new(Selection { ranges, filter }, poll.is_reserved, now);
            let owners = poll.list_owners().take(MAX_FEEDS).filter(|_| poll.is_reserved);
            subscription.owner = owners.min_by_key(|owner| self.count_subscriptions_of(*owner));
            poll.set_owners([]);
            self.check_capacity(&subscription).or_else(|_| {
                self.drop_unpolled_subscriptions(FULL_STORE_SUBSCRIPTION_TIMEOUT, now);
                self.check_capacity(&subscription)
            })?;
            self.subscriptions.insert(id, subscription);
        }
        let is_expected = |subscription: &&mut Subscription| {
            subscription.next_sequence == poll.sequence
                && matches!(subscription.poll_state, PollState::Answered)
        };
        let subscription =
            self.subscriptions.get_mut(&id).filter(is_expected).ok_or_else(|| {
                Error::Unavailable(format!(
                    "subscription {} does not expect poll {}",
                    id.0, poll.sequence
                ))
            })?;
        subscription.record_poll(poll, now, self.max_history_window_bytes);
        Ok(subscription)
    }
}

impl Context {
    fn borrow_subscriptions<'a>(
        &'a mut self,
        replicas: &'a Replicas,
    ) -> (&'a mut BTreeMap<SubscriptionId, Subscription>, Source<'a>) {
        let source = Source {
            replicas,
            sessions: &self.sessions,
            member_epochs: &mut self.feeds.member_epochs,
            config: &self.env.config,
            worker_index: self.output.worker_index,
            live_feed_count: self.feeds.live_feed_count,
            busy_feed_count: self.feeds.busy_feed_count,
        };
        (&mut self.feeds.subscriptions, source)
    }

    fn send_frame(&mut self, id: SubscriptionId, token: Token) {
        let Some(subscription) = self.feeds.subscriptions.get_mut(&id) else { return };
        subscription.poll_state = PollState::Answered;
        subscription.frame.is_isolated = self.env.liveness.status.links.is_empty();
        if !self.env.is_round_late() {
            subscription.mark_current_groups(|it| it.is_current(&self.env.liveness));
        }
        let frame = Box::new(subscription.take_frame(self.env.now));
        let frame_bytes = subscription.frame_bytes as i64;
        let is_backlog = subscription.is_live && frame.has_more;
        self.feeds.backlog_byte_balance += if is_backlog { frame_bytes } else { -frame_bytes };
        self.output.counters.increment(Counter::FeedFrames);
        self.output.reply(token, Ok(Response::Feed(frame)));
    }
}

impl Worker {
    pub(crate) fn handle_feed_poll(&mut self, token: Token, mut poll: FeedPoll) {
        if self.context.env.liveness.status.health == Health::Stopping {
            let message = format!("store {} is stopping", self.context.env.config.store);
            return self.context.output.reply(token, Err(Error::Unavailable(message)));
        }
        if poll.sequence == FeedPoll::END_SEQUENCE {
            self.context.feeds.end_subscription(poll.subscription, self.context.env.now);
            return self.context.output.reply(token, Ok(Response::Feed(Box::default())));
        }
        let cursor_count = match self.context.feeds.admit_poll(&mut poll, self.context.env.now) {
            Ok(subscription) if poll.is_immediate => subscription.count_cursors(),
            Ok(_) => 0,
            Err(error) => return self.context.output.reply(token, Err(error)),
        };
        let change_count = poll.added.len() + poll.removed.len();
        let (id, region_count) =
            (poll.subscription, change_count / CHANGES_PER_VISIT + cursor_count);
        self.schedule_poll(PendingPoll { id, token, poll: Some(poll), region_count });
    }

    fn schedule_poll(&mut self, poll: PendingPoll) {
        let Context { feeds, env, output, .. } = &mut self.context;
        let (id, queue) = (poll.id, &mut feeds.poll_queue);
        let is_idle = queue.is_empty()
            && queue.adding_subscriptions.is_empty()
            && queue.has_capacity(&env.config.tuning);
        if let Some(poll) = queue.admit_poll(poll, &env.config.tuning) {
            return self.serve_poll(poll, is_idle);
        }
        feeds.get_polled_subscription(id).poll_state = PollState::Deferred;
        output.counters.increment(Counter::FeedPollsDeferred);
    }

    /// Once a step: serves a slice of the polls and additions that have waited.
    pub(crate) fn serve_deferred_polls(&mut self) {
        while self.context.feeds.poll_queue.has_capacity(&self.context.env.config.tuning) {
            let Context { feeds, env, .. } = &mut self.context;
            if let Some(poll) = feeds.poll_queue.take_poll(&env.config.tuning) {
                self.serve_poll(poll, false);
            } else if let Some((id, token)) = feeds.find_adding_subscription() {
                self.apply_additions(id);
                self.answer_poll(id, token);
            } else {
                break;
            }
        }
        self.context.feeds.poll_queue.finish_step();
    }

    /// Many additions stay pending unless `is_idle`, which tells that no other work waits.
    fn serve_poll(&mut self, PendingPoll { id, token, poll, .. }: PendingPoll, is_idle: bool) {
        let Context { feeds, env, output, .. } = &mut self.context;
        // The trees of all subscriptions together take as much as half of a queue.
        let tree_bytes = env.config.tuning.unsent_write_bytes / 2 / feeds.subscriptions.len();
        let subscription = feeds.get_polled_subscription(id);
        subscription.cursors.limit_tree(tree_bytes);
        subscription.poll_state = PollState::AwaitingRound(token);
        let is_frame_due = poll.as_ref().is_none_or(|poll| poll.is_immediate);
        if let Some(poll) = poll {
            subscription.apply_poll(&poll, &self.replicas);
            if is_idle || is_small_poll(poll.added.len(), &env.config.tuning) {
                subscription.add_regions(&poll.added, &self.replicas, &env.engine);
                feeds.poll_queue.record_visits(poll.added.len());
            } else {
                subscription.additions.add_regions(&poll.added);
                output.counters.increment(Counter::FeedAdditionsDeferred);
                if !feeds.poll_queue.adding_subscriptions.contains(&id) {
                    feeds.poll_queue.adding_subscriptions.push_back(id);
                }
            }
        }
        let is_first = feeds.poll_queue.adding_subscriptions.front() == Some(&id);
        // A consumer that keeps adding regions again would otherwise hold any amount of memory.
        if feeds.get_polled_subscription(id).additions.count_entries() > 2 * self.replicas.len()
            || is_first && mem::take(&mut feeds.poll_queue.is_addition_due)
        {
            self.apply_additions(id);
        }
        if is_frame_due {
            self.answer_poll(id, token);
        }
    }

    fn apply_additions(&mut self, id: SubscriptionId) {
        let Context { feeds, env, .. } = &mut self.context;
        let subscription = feeds.get_polled_subscription(id);
        let added = subscription.additions.take_regions();
        subscription.add_regions(&added, &self.replicas, &env.engine);
        feeds.poll_queue.record_visits(added.len());
        feeds.poll_queue.adding_subscriptions.retain(|it| *it != id);
    }

    /// `regions` are ascending, and have their resolved timestamps of the running round.
    pub(crate) fn add_to_feed_frames(&mut self, regions: &[RegionId]) {
        let Some((first, last)) = regions.first().zip(regions.last()) else { return };
        let (subscriptions, mut source) = self.context.borrow_subscriptions(&self.replicas);
        for subscription in subscriptions.values_mut() {
            if matches!(subscription.poll_state, PollState::AwaitingRound(_)) {
                subscription.add_visited_regions(&mut source, *first..=*last);
            }
        }
    }

    /// Once a round: answers the waiting polls, and drops the abandoned subscriptions.
    pub(crate) fn send_feed_frames(&mut self) {
        let now = self.context.env.now;
        self.context.feeds.drop_unpolled_subscriptions(SUBSCRIPTION_TIMEOUT, now);
        let feeds = &mut self.context.feeds;
        feeds.update_congestion(now, &self.context.env.config.tuning);
        let history_feed_count =
            feeds.subscriptions.values().filter(|it| it.is_reading_history()).count();
        feeds.max_history_window_bytes = MAX_HISTORY_WINDOW_BYTES
            / self.context.env.config.worker_count
            / history_feed_count.max(1);
        if self.context.env.is_retry_round {
            feeds.record_round(now);
        }
        if feeds.is_congested {
            self.context.output.counters.increment(Counter::FeedCongestedRounds);
        }
        let old_value_feed_count =
            feeds.subscriptions.values().filter(|it| it.selection.filter.has_old_values).count();
        let cache_bytes = self.context.env.config.tuning.recent_write_bytes / 4;
        feeds.old_value_cache = (old_value_feed_count > 1).then(|| {
            feeds.old_value_cache.take().unwrap_or_else(|| OldValueCache::new(cache_bytes).into())
        });
        feeds.poll_queue.is_addition_due = true;
        let polls = feeds.subscriptions.iter().filter_map(|(&id, subscription)| {
            let PollState::AwaitingRound(token) = subscription.poll_state else { return None };
            Some(PendingPoll { id, token, poll: None, region_count: subscription.count_cursors() })
        });
        for poll in Vec::from_iter(polls) {
            self.schedule_poll(poll);
        }
    }

    fn answer_poll(&mut self, id: SubscriptionId, token: Token) {
        let context = &mut self.context;
        let now = context.env.now;
        let (subscriptions, mut source) = context.borrow_subscriptions(&self.replicas);
        let Some(subscription) = subscriptions.get_mut(&id) else { return };
        let (intervals, byte_limit) = subscription.build_frame(&mut source);
        if intervals.is_empty() {
            return context.send_frame(id, token);
        }
        subscription.poll_state = PollState::AwaitingCatchUp(now);
        let (selection, is_live) = (Arc::clone(&subscription.selection), subscription.is_live);
        let max_read_bytes =
            if is_live { usize::MAX } else { subscription.history_window.get_bytes() };
        let job = CatchUp {
            subscription: id,
            token,
            selection,
            intervals,
            byte_limit,
            max_read_bytes,
            is_live,
            old_value_cache: context.feeds.old_value_cache.clone(),
            write_interner: context.feeds.write_interner.clone(),
        };
        context.output.run_task(Job::CatchUp(job), context.env.now);
    }

    pub(crate) fn handle_catch_up_result(&mut self, result: CatchUpResult) {
        let context = &mut self.context;
        let subscription = context.feeds.get_polled_subscription(result.subscription);
        subscription.next_frame_bytes += result.byte_count;
        subscription.frame.has_more |= result.has_more;
        subscription.frame.incomplete_commits = result.incomplete_commits;
        for (region, error) in result.dropped {
            subscription.drop_region(region, error);
        }
        for batch in result.batches {
            context.output.counters.increment(Counter::FeedCatchUpBatches);
            subscription.advance_cursor(batch);
        }
        context.send_frame(result.subscription, result.token);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_time(time_ms: u64) -> MonotonicTime {
        MonotonicTime(1000 * (time_ms + 10_000))
    }

    fn create_first_poll(id: u64) -> FeedPoll {
        FeedPoll {
            subscription: SubscriptionId(id),
            sequence: 0,
            ranges: Vec::new(),
            filter: Default::default(),
            removed: Vec::new(),
            added: Vec::new(),
            ceiling: Timestamp::MAX,
            is_immediate: false,
            max_frame_bytes: None,
            is_reserved: false,
        }
    }

    /// Adds a feed whose consumer polls at time 0, `pause_ms` after a frame that was not full.
    fn add_feed(feeds: &mut Feeds, pause_ms: u64) -> &mut Subscription {
        let mut poll = create_first_poll(pause_ms);
        feeds.admit_poll(&mut poll, MonotonicTime(create_time(0).0 - 1000 * pause_ms)).unwrap();
        (0..pause_ms / 100).for_each(|_| feeds.record_round(create_time(0)));
        poll.sequence = 1;
        let subscription = feeds.admit_poll(&mut poll, create_time(0)).unwrap();
        subscription.update_liveness();
        subscription
    }

    #[test]
    fn ended_subscription_is_dropped_once_it_has_no_open_poll() {
        let (mut feeds, now) = (Feeds::default(), create_time(0));
        add_feed(&mut feeds, 0);
        add_feed(&mut feeds, 1).poll_state = PollState::Deferred;
        add_feed(&mut feeds, 2);
        [0, 1].into_iter().for_each(|id| feeds.end_subscription(SubscriptionId(id), now));
        assert!(feeds.subscriptions.keys().map(|id| id.0).eq([1, 2]));
        feeds.get_polled_subscription(SubscriptionId(1)).poll_state = PollState::Answered;
        feeds.drop_unpolled_subscriptions(SUBSCRIPTION_TIMEOUT, now);
        assert!(feeds.subscriptions.keys().map(|id| id.0).eq([2]));
    }

    #[test]
    fn unreserved_feeds_do_not_lock_out_a_reserved_one() {
        let create_subscription = |is_reserved| {
            let selection = Selection { ranges: Vec::new(), filter: Default::default() };
            Subscription::new(selection, is_reserved, create_time(0))
        };
        let ids = (0..MAX_SUBSCRIPTIONS as u64).map(SubscriptionId);
        let subscriptions = ids.map(|id| (id, create_subscription(false))).collect();
        let feeds = Feeds { subscriptions, ..Feeds::default() };
        for is_reserved in [false, true] {
            assert_eq!(
                feeds.check_capacity(&create_subscription(is_reserved)).is_ok(),
                is_reserved
            );
        }
    }

    /// Returns how many of `poll_count` reserved subscriptions for any of the feeds `names` are admitted.
    fn count_admissions(feeds: &mut Feeds, names: &[&str], poll_count: usize) -> usize {
        let admit_poll = |_: &usize| {
            let mut poll = create_first_poll(feeds.subscriptions.len() as u64);
            poll.is_reserved = true;
            poll.set_owners(names.iter().map(|name| SubscriptionOwner::from_feed_name(name)));
            feeds.admit_poll(&mut poll, create_time(0)).is_ok()
        };
        (0..poll_count).filter(admit_poll).count()
    }

    #[test]
    fn one_named_feed_leaves_half_of_the_reserved_subscriptions_to_the_others() {
        let mut feeds = Feeds::default();
        let counts =
            ["a", "b", "c"].map(|name| count_admissions(&mut feeds, &[name], MAX_SUBSCRIPTIONS));
        assert_eq!(counts, [512, 256, 256]);
    }

    #[test]
    fn four_feeds_with_the_most_shards_fit_also_if_their_polls_name_no_single_owner() {
        let (names, mut feeds) = (["a", "b", "c", "d"], Feeds::default());
        assert_eq!(names.map(|name| count_admissions(&mut feeds, &[name], 256)), [256; 4]);
        for names in [&names[..], &[]] {
            assert_eq!(count_admissions(&mut Feeds::default(), names, 2000), MAX_SUBSCRIPTIONS);
        }
    }

    #[test]
    fn feeds_of_some_keys_slow_a_burst_only_for_a_minute_after_their_last_write() {
        let mut feeds = Feeds::default();
        (0..15).for_each(|pause_ms| _ = add_feed(&mut feeds, pause_ms));
        let has_slow_start = |feeds: &mut Feeds, time_ms| {
            feeds.update_congestion(create_time(time_ms), &Tuning::default());
            feeds.has_many_live_feeds()
        };
        assert!(!has_slow_start(&mut feeds, 0));
        for subscription in feeds.subscriptions.values_mut() {
            subscription.next_frame_bytes = 100;
            subscription.take_frame(create_time(0));
        }
        assert!(has_slow_start(&mut feeds, 59_000));
        assert!(!has_slow_start(&mut feeds, 61_000));
    }

    #[test]
    fn large_ranges_share_a_limit_that_refuses_no_small_feed() {
        let create_subscription = |range_count| {
            let range = torpor_proto::KeyRange::new(vec![1; 1600], vec![2; 1600]);
            let selection =
                Selection { ranges: vec![range; range_count], filter: Default::default() };
            Subscription::new(selection, false, create_time(0))
        };
        let mut feeds = Feeds::default();
        let results = [10_000, 10_000, 10_000, 10_000, 10].map(|range_count| {
            let (id, added) = (
                SubscriptionId(feeds.subscriptions.len() as u64),
                create_subscription(range_count),
            );
            feeds.check_capacity(&added).map(|()| feeds.subscriptions.insert(id, added)).is_ok()
        });
        assert_eq!(results, [true, true, true, false, true]);
    }

    #[test]
    fn slow_engine_read_is_congestion_only_for_a_consumer_that_waits() {
        for (pause_ms, read_ms, expected) in [
            (0, 50, false),
            (0, 150, true),
            (300, 350, false),
            (400, 450, false),
            (1100, 2000, false),
            (0, 3000, false),
        ] {
            let mut feeds = Feeds::default();
            add_feed(&mut feeds, pause_ms).poll_state = PollState::AwaitingCatchUp(create_time(0));
            feeds.update_congestion(create_time(read_ms), &Tuning::default());
            assert_eq!(feeds.is_congested, expected, "pause_ms {pause_ms}, read_ms {read_ms}");
        }
    }

    #[test]
    fn feed_stops_being_live_only_after_a_pause_that_the_store_cannot_have_caused() {
        for (round_count, is_congested, is_thread_saturated, expected) in [
            (3, false, false, true),
            (4, false, false, false),
            (12, false, true, true),
            (13, false, true, false),
            (80, true, false, true),
        ] {
            let mut feeds = Feeds { is_congested, is_thread_saturated, ..Feeds::default() };
            add_feed(&mut feeds, 0);
            (1..=round_count).for_each(|round| feeds.record_round(create_time(100 * round)));
            let subscription = feeds.subscriptions.values_mut().next().unwrap();
            subscription.update_liveness();
            assert_eq!(subscription.is_live, expected, "round_count {round_count}");
        }
    }

    #[test]
    fn saturated_thread_is_congestion_only_if_it_mostly_serves_a_live_backlog() {
        for (backlog_byte_balance, is_thread_saturated, expected) in
            [(1, true, true), (-1, true, false), (1, false, false)]
        {
            let mut feeds = Feeds { backlog_byte_balance, is_thread_saturated, ..Feeds::default() };
            feeds.update_congestion(create_time(0), &Tuning::default());
            assert_eq!(feeds.is_congested, expected, "backlog_byte_balance {backlog_byte_balance}");
        }
    }
}
