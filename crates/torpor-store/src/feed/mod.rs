//! Serves the change feed from any replica. Writes never wait for it: it reads what is applied, up to
//! the resolved timestamp, and only when the consumer polls.

mod catch_up;
mod history_size;
mod old_values;
mod recent_writes;
mod selection;
mod subscription;

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use torpor_proto::check::Health;
use torpor_proto::feed::{FeedPoll, SubscriptionId};
use torpor_proto::request::Response;
use torpor_proto::{Error, MonotonicTime, RegionId, Timestamp};

pub(crate) use self::catch_up::{CatchUp, CatchUpResult};
pub(crate) use self::history_size::count_history_bytes;
use self::old_values::OldValueCache;
pub(crate) use self::recent_writes::{ExpiredWrites, RecentWrites};
use self::selection::Selection;
use self::subscription::{PollState, Source, Subscription};
use crate::Counter;
use crate::io::Token;
use crate::leader_check::Attachment;
use crate::task::Job;
use crate::worker::{Context, Worker};

const MAX_SUBSCRIPTIONS: usize = 1024;
/// A subscription that has not been polled for this long is dropped.
const SUBSCRIPTION_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Feeds {
    subscriptions: BTreeMap<SubscriptionId, Subscription>,
    /// As of the latest round, a live feed lags because this store reads or encodes its changes too slowly.
    pub is_congested: bool,
    pub is_thread_saturated: bool,
    pub expired_writes: ExpiredWrites,
    /// Exists while several subscriptions have old values.
    old_value_cache: Option<Arc<OldValueCache>>,
}

impl Feeds {
    pub fn detach_region(&mut self, region: RegionId, attachment: Attachment) {
        for subscription in self.subscriptions.values_mut() {
            subscription.detach_region(region, attachment);
        }
    }

    pub fn find_oldest_live_cursor(&self, round_ts: Timestamp) -> Option<Timestamp> {
        self.subscriptions.values().filter_map(|it| it.find_oldest_live_cursor(round_ts)).min()
    }

    fn admit_poll(
        &mut self,
        poll: &mut FeedPoll,
        now: MonotonicTime,
    ) -> Result<&mut Subscription, Error> {
        let id = poll.subscription;
        if poll.sequence == 0 && !self.subscriptions.contains_key(&id) {
            if self.subscriptions.len() >= MAX_SUBSCRIPTIONS {
                let message = format!("the store already serves {MAX_SUBSCRIPTIONS} feeds");
                return Err(Error::Overloaded(message));
            }
            let (ranges, filter) = (mem::take(&mut poll.ranges), mem::take(&mut poll.filter));
            self.subscriptions.insert(id, Subscription::new(Selection { ranges, filter }, now));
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
        subscription.record_poll(now, self.is_thread_saturated);
        Ok(subscription)
    }
}

impl Context {
    fn send_frame(&mut self, id: SubscriptionId, token: Token) {
        let Some(subscription) = self.feeds.subscriptions.get_mut(&id) else { return };
        subscription.poll_state = PollState::Answered;
        subscription.frame.is_isolated = self.env.liveness.status.links.is_empty();
        let frame = Box::new(subscription.take_frame(self.env.now));
        self.output.counters.increment(Counter::FeedFrames);
        self.output.reply(token, Ok(Response::Feed(frame)));
    }
}

impl Worker {
    pub(crate) fn handle_feed_poll(&mut self, token: Token, mut poll: FeedPoll) {
        let (id, is_immediate) = (poll.subscription, poll.is_immediate);
        if self.context.env.liveness.status.health == Health::Stopping {
            let message = format!("store {} is stopping", self.context.env.config.store);
            return self.context.output.reply(token, Err(Error::Unavailable(message)));
        }
        match self.context.feeds.admit_poll(&mut poll, self.context.env.now) {
            Ok(subscription) => {
                subscription.apply_poll(poll, &self.replicas, &*self.context.env.engine);
                subscription.poll_state = PollState::AwaitingRound(token);
            }
            Err(error) => return self.context.output.reply(token, Err(error)),
        }
        if is_immediate {
            self.answer_poll(id);
        }
    }

    /// Once a round: answers the waiting polls, and drops the abandoned subscriptions.
    pub(crate) fn send_feed_frames(&mut self) {
        let (now, subscriptions) = (self.context.env.now, &mut self.context.feeds.subscriptions);
        subscriptions.retain(|_, subscription| {
            !matches!(subscription.poll_state, PollState::Answered)
                || now - subscription.last_poll_at < SUBSCRIPTION_TIMEOUT
        });
        let feeds = &mut self.context.feeds;
        feeds.is_congested = feeds.subscriptions.values().any(|it| {
            it.has_live_backlog(now) && (feeds.is_thread_saturated || it.is_limited_by_engine())
        });
        if feeds.is_congested {
            self.context.output.counters.increment(Counter::FeedCongestedRounds);
        }
        let old_value_feed_count =
            feeds.subscriptions.values().filter(|it| it.selection.filter.has_old_values).count();
        let cache_bytes = self.context.env.config.tuning.recent_write_bytes / 4;
        feeds.old_value_cache = (old_value_feed_count > 1).then(|| {
            feeds.old_value_cache.take().unwrap_or_else(|| OldValueCache::new(cache_bytes).into())
        });
        for id in Vec::from_iter(feeds.subscriptions.keys().copied()) {
            self.answer_poll(id);
        }
    }

    fn answer_poll(&mut self, id: SubscriptionId) {
        let context = &mut self.context;
        let Some(subscription) = context.feeds.subscriptions.get_mut(&id) else { return };
        let PollState::AwaitingRound(token) = subscription.poll_state else { return };
        let (intervals, byte_limit) = subscription.build_frame(&Source {
            replicas: &self.replicas,
            sessions: &context.sessions,
            config: &context.env.config,
            worker_index: context.output.worker_index,
        });
        if intervals.is_empty() {
            return context.send_frame(id, token);
        }
        subscription.poll_state = PollState::AwaitingCatchUp;
        let selection = Arc::clone(&subscription.selection);
        let job = CatchUp {
            subscription: id,
            token,
            selection,
            intervals,
            byte_limit,
            old_value_cache: context.feeds.old_value_cache.clone(),
        };
        context.output.run_task(Job::CatchUp(job), context.env.now);
    }

    pub(crate) fn handle_catch_up_result(&mut self, result: CatchUpResult) {
        let context = &mut self.context;
        let subscription = context.feeds.subscriptions.get_mut(&result.subscription);
        let subscription = subscription.expect("a subscription with an open poll is kept");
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
