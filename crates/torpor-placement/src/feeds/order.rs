//! Refuses a request that arrives after a later one, which it would undo.
//!
//! A paused store or a partition can delay a request for any time. Its `request_ts` tells when it
//! was issued.

use serde::{Deserialize, Serialize};
use torpor_proto::named_feed::FeedUpdate;
use torpor_proto::{Error, Timestamp};

use super::{DROP_RECORD_RETENTION, FeedTable, History, UpdateId, select_shards};

/// The latest requests that rely on a feed, and whose timestamps its shards do not record.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct FeedUsage {
    /// The `request_ts` of the latest successful `Create`, also if the feed existed before.
    create_ts: Timestamp,
    /// By shard index: the last timestamp that was issued before the leader received the latest
    /// acknowledgement that changed the shard.
    acknowledgement_ts: Vec<Timestamp>,
}

impl FeedTable {
    /// Returns whether `update` needs a log entry.
    pub fn is_update_pending(
        &self,
        name: &str,
        update: &FeedUpdate,
        history: &History,
    ) -> Result<bool, Error> {
        let is_pending = match (self.plan_update(name, update, history)?, update) {
            (Some(_), _) => self.check_order(name, update, history).map(|()| true)?,
            (None, FeedUpdate::Create { request_ts, .. }) => {
                self.usage.get(name).is_none_or(|usage| usage.create_ts < *request_ts)
            }
            (None, _) => false,
        };
        if is_pending && let Some(id) = UpdateId::from_update(name, update) {
            self.refusals.check_update(&id)?;
        }
        Ok(is_pending)
    }

    /// Applies `update`, which the leader received at `received_ts`, unless it is late.
    pub fn apply_ordered_update(
        &mut self,
        name: String,
        update: &FeedUpdate,
        received_ts: Timestamp,
        history: &History,
    ) {
        if !matches!(self.is_update_pending(&name, update, history), Ok(true)) {
            return;
        }
        match update {
            FeedUpdate::Create { request_ts, .. } => {
                self.usage.entry(name.clone()).or_default().create_ts = *request_ts;
            }
            FeedUpdate::Acknowledge { consumer, .. } => {
                let usage = self.usage.entry(name.clone()).or_default();
                usage.acknowledgement_ts.resize(self.feeds[&name].shards.len(), Timestamp::ZERO);
                let latest_ts = &mut usage.acknowledgement_ts[consumer.shard.index as usize];
                *latest_ts = received_ts.max(*latest_ts);
            }
            _ => {}
        }
        self.apply_update(name, update, history);
    }

    /// `update` would change the table.
    fn check_order(&self, name: &str, update: &FeedUpdate, history: &History) -> Result<(), Error> {
        let usage = self.usage.get(name);
        let describe_event = |event: &str| {
            format!(
                "feed {name:?} {event} after this request began, so the request changed nothing; \
                 send a new one if it is still needed"
            )
        };
        let (request_ts, shard_index) = match *update {
            // The record of a later drop has expired by now.
            FeedUpdate::Create { request_ts, .. }
                if request_ts < history.current_ts.saturating_sub(DROP_RECORD_RETENTION) =>
            {
                return Err(Error::Superseded(describe_event("may have been dropped")));
            }
            FeedUpdate::Drop { request_ts }
                if usage.is_some_and(|it| it.create_ts > request_ts) =>
            {
                return Err(Error::InvalidArgument(describe_event("was created again")));
            }
            FeedUpdate::Drop { .. } if !self.feeds.contains_key(name) => return Ok(()),
            FeedUpdate::Drop { request_ts } => (request_ts, None),
            FeedUpdate::Seek { request_ts, shard_index, .. } => (request_ts, shard_index),
            _ => return Ok(()),
        };
        let feed = self.get_feed(name)?;
        let is_drop = matches!(update, FeedUpdate::Drop { .. });
        // A seek leaves a shard as it is if the same seek, or a later one, has moved it.
        let mut changed_indexes = (select_shards(feed, shard_index)?.map(|index| index as usize))
            .filter(|index| is_drop || feed.shards[*index].seek_ts < request_ts);
        if changed_indexes.clone().any(|index| feed.shards[index].seek_ts > request_ts) {
            return Err(Error::InvalidArgument(describe_event("was moved by a seek")));
        }
        if changed_indexes.clone().any(|index| feed.shards[index].session > request_ts) {
            return Err(Error::Fenced(describe_event("got a new consumer")));
        }
        let timestamps = usage.map_or(&[][..], |usage| &usage.acknowledgement_ts);
        if changed_indexes.any(|index| timestamps.get(index) >= Some(&request_ts)) {
            return Err(Error::Superseded(describe_event("was acknowledged")));
        }
        Ok(())
    }
}
