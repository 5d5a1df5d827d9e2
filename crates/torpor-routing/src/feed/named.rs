//! Requests about named feeds, whose checkpoints the placement service stores.

use std::sync::Arc;
use std::time::Duration;

use torpor_proto::named_feed::{
    ConsumeRequest, ConsumerId, FeedDefinition, FeedRequest, FeedResponse, FeedTarget, FeedUpdate,
    NamedFeed,
};
use torpor_proto::placement::{PlacementRequest, PlacementResponse};
use torpor_proto::timeline::FeedKeys;
use torpor_proto::{Error, KeyRange, MonotonicTime, Timestamp};

use super::options::{Subscription, normalize_ranges};
use super::{Checkpoint, FeedStart};
use crate::network::expect_response;
use crate::request_ts::choose_request_ts;
use crate::{Network, Router};

const DEFERRAL_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CreateFeedOptions {
    pub definition: FeedDefinition,
    /// The feed's first change is above this timestamp. By default a fresh one.
    pub start_ts: Option<Timestamp>,
    /// A feed with the same name and definition is left as it is, instead of giving an error.
    /// A definition without `shard_by` then matches either mode.
    pub allows_existing: bool,
}

impl<N: Network> Router<N> {
    /// Returns the timestamp that identifies a request, and orders it among the others of its feed.
    /// A caller that retries at several routers passes the same `request_ts` to each.
    pub(crate) async fn resolve_request_ts(
        &self,
        request_ts: Option<Timestamp>,
        timeout: Duration,
    ) -> Result<Timestamp, Error> {
        choose_request_ts(request_ts, self.get_timestamp(timeout).await?)
    }

    /// Returns the start of a new feed that continues `checkpoint`. Refuses a checkpoint that does
    /// not cover every change up to its timestamp, since the feed would skip the rest.
    pub async fn resolve_feed_start(
        &self,
        checkpoint: &Checkpoint,
        definition: &FeedDefinition,
        timeout: Duration,
    ) -> Result<Timestamp, Error> {
        let shard = checkpoint.validate_for_cluster(self.get_topology().cluster)?.shard;
        checkpoint.check_has_one_timestamp()?;
        let start_ts = checkpoint.timestamp;
        if let Some(shard) = shard.filter(|shard| shard.count > 1) {
            return Err(Error::InvalidArgument(format!(
                "the checkpoint, at {start_ts}, covers only shard {} of {}; create the feed with --from \
                 the lowest timestamp of all shards, and then run `torpor feed seek NAME --shard INDEX \
                 --to CHECKPOINT` for each",
                shard.index, shard.count
            )));
        }
        if checkpoint.scan_key.is_some() {
            return Err(Error::InvalidArgument(format!(
                "the checkpoint is from an unfinished initial scan; create the feed with --initial-scan \
                 --from {start_ts}, and then run `torpor feed seek NAME --to CHECKPOINT`"
            )));
        }
        let keys = FeedKeys::Ranges(normalize_ranges(definition.ranges.clone())?);
        let deadline = self.compute_deadline(timeout);
        let status = self.check_checkpoint(checkpoint, keys, deadline).await?;
        let ranges = async { Ok(definition.ranges.clone()) };
        self.verify_stored_checkpoint(checkpoint, ranges, status, deadline).await?;
        Ok(start_ts)
    }

    /// Once this returns, the cluster keeps every change that the feed has not acknowledged.
    pub async fn create_feed(
        &self,
        name: &str,
        options: CreateFeedOptions,
        request_ts: Option<Timestamp>,
        timeout: Duration,
    ) -> Result<NamedFeed, Error> {
        let deadline = self.compute_deadline(timeout);
        let CreateFeedOptions { mut definition, start_ts, allows_existing } = options;
        definition.ranges = normalize_ranges(definition.ranges)?;
        if definition.shard_count == 1 {
            definition.shard_by = None;
        } else if allows_existing && definition.shard_by.is_none() {
            let mut feeds = self.list_feeds(timeout).await?.into_iter();
            let existing = feeds.find(|feed| feed.name == name);
            definition.shard_by = existing.and_then(|feed| feed.definition.shard_by);
        }
        let request_ts = self.resolve_request_ts(request_ts, timeout).await?;
        // The placement leader compares the start only with a bound, which is ahead of the present.
        if let Some(start_ts) = start_ts.filter(|start_ts| *start_ts > request_ts) {
            self.check_start_ts(start_ts, deadline).await?;
        }
        let (definition, start_ts) = (Arc::new(definition), start_ts.unwrap_or(request_ts));
        let update = FeedUpdate::Create { request_ts, definition, start_ts, allows_existing };
        expect_response!(self.update_feed(name, update, deadline).await?, FeedResponse::Feed)
    }

    /// Returns the named feeds, in ascending order of name.
    pub async fn list_feeds(&self, timeout: Duration) -> Result<Vec<NamedFeed>, Error> {
        let response = self.call_feeds(FeedRequest::List, self.compute_deadline(timeout)).await?;
        expect_response!(response, FeedResponse::Feeds)
    }

    /// Durably records that everything up to `checkpoint` has been processed. An earlier checkpoint
    /// changes nothing. Gives `Fenced` if the consumer that received it has been replaced.
    pub async fn acknowledge_feed(
        &self,
        name: &str,
        checkpoint: &Checkpoint,
        timeout: Duration,
    ) -> Result<(), Error> {
        self.acknowledge_feed_within(name, checkpoint, None, timeout).await
    }

    /// Is [`Self::acknowledge_feed`] for a caller whose feed must lie within `readable_ranges`.
    pub async fn acknowledge_feed_within(
        &self,
        name: &str,
        checkpoint: &Checkpoint,
        readable_ranges: Option<Vec<KeyRange>>,
        timeout: Duration,
    ) -> Result<(), Error> {
        let position = checkpoint.validate_for_cluster(self.get_topology().cluster)?.position;
        let update =
            FeedUpdate::Acknowledge { consumer: get_consumer(name, checkpoint)?, position };
        let deadline = self.compute_deadline(timeout);
        self.check_checkpoint(checkpoint, FeedKeys::Named(name.into()), deadline).await?;
        let request = FeedRequest::Update { name: name.into(), update, readable_ranges };
        self.call_feeds(request, deadline).await.map(drop)
    }

    /// Sets the sent timestamp that the feed's status shows. A [`Feed`](super::Feed) does this by
    /// itself, twice a second.
    pub async fn report_feed_progress(
        &self,
        name: &str,
        checkpoint: &Checkpoint,
        timeout: Duration,
    ) -> Result<(), Error> {
        let (consumer, sent_ts) = (get_consumer(name, checkpoint)?, checkpoint.timestamp);
        let request =
            FeedRequest::Report { name: name.into(), consumer, sent_ts, readable_ranges: None };
        self.call_feeds(request, self.compute_deadline(timeout)).await.map(drop)
    }

    /// Moves the acknowledged checkpoint of one shard, or of all, and fences their consumers.
    pub async fn seek_feed(
        &self,
        name: &str,
        shard_index: Option<u32>,
        target: FeedStart,
        request_ts: Option<Timestamp>,
        timeout: Duration,
    ) -> Result<NamedFeed, Error> {
        let deadline = self.compute_deadline(timeout);
        if let FeedStart::Checkpoint(checkpoint) = &target {
            checkpoint.check_has_one_timestamp()?;
        }
        let (first_ts, (resolved_target, status)) = futures::try_join!(
            self.resolve_request_ts(request_ts, timeout),
            self.resolve_start(&target, FeedKeys::Named(name.into()), deadline)
        )?;
        if let FeedStart::Checkpoint(checkpoint) = &target {
            let ranges = async {
                let feeds = self.list_feeds(deadline - self.get_network().now()).await?;
                let feed = feeds.into_iter().find(|feed| feed.name == name);
                Ok(feed.map(|feed| feed.definition.ranges.clone()).unwrap_or_default())
            };
            self.verify_stored_checkpoint(checkpoint, ranges, status, deadline).await?;
        }
        let build_update = |request_ts: Timestamp| {
            let target = resolved_target
                .clone()
                .unwrap_or(FeedTarget { position: request_ts.into(), shard: None });
            FeedUpdate::Seek { request_ts, shard_index, target }
        };
        let response = self
            .override_consumers(name, first_ts, request_ts.is_some(), build_update, deadline)
            .await?;
        expect_response!(response, FeedResponse::Feed)
    }

    /// Deletes the feed, which ends its consumers and releases its history.
    pub async fn drop_feed(
        &self,
        name: &str,
        request_ts: Option<Timestamp>,
        timeout: Duration,
    ) -> Result<(), Error> {
        let deadline = self.compute_deadline(timeout);
        let first_ts = self.resolve_request_ts(request_ts, timeout).await?;
        let build_update = |request_ts| FeedUpdate::Drop { request_ts };
        self.override_consumers(name, first_ts, request_ts.is_some(), build_update, deadline)
            .await
            .map(drop)
    }

    /// Sends a seek or a drop. The leader refuses it if a consumer has acted since `request_ts`, and
    /// then defers the consumers. So a repetition with a new timestamp succeeds. A caller that has set
    /// the timestamp gets `Superseded`, and repeats the request itself if it still waits.
    async fn override_consumers(
        &self,
        name: &str,
        mut request_ts: Timestamp,
        is_dated_by_caller: bool,
        build_update: impl Fn(Timestamp) -> FeedUpdate,
        deadline: MonotonicTime,
    ) -> Result<FeedResponse, Error> {
        loop {
            let reason = match self.update_feed(name, build_update(request_ts), deadline).await {
                Err(Error::Fenced(reason) | Error::Superseded(reason)) if is_dated_by_caller => {
                    return Err(Error::Superseded(reason));
                }
                Err(Error::Fenced(reason) | Error::Superseded(reason)) => reason,
                result => return result,
            };
            let result = self.resolve_request_ts(None, deadline - self.get_network().now()).await;
            if self.get_network().now() >= deadline {
                return Err(Error::Unavailable(reason));
            }
            request_ts = result?;
        }
    }

    /// Starts or resumes a session, and makes `subscription` follow the named feed.
    pub(super) async fn attach_consumer(
        &self,
        name: String,
        request: ConsumeRequest,
        subscription: &mut Subscription,
        deadline: MonotonicTime,
    ) -> Result<(), Error> {
        let start = request.start.clone();
        let request = FeedRequest::Consume { name: name.clone(), request: request.into() };
        let FeedResponse::Attached { definition, consumer, acknowledged } =
            self.call_feeds(request, deadline).await?
        else {
            return Err(Error::Unavailable(
                "a node's response is not the expected Attached".into(),
            ));
        };
        subscription.ranges = normalize_ranges(definition.ranges.clone())?;
        subscription.start = start.map_or(acknowledged, |start| start.position);
        // The previous consumer can have acknowledged a timestamp that was issued later.
        subscription.fresh_ts = subscription.fresh_ts.max(subscription.start.timestamp);
        // That timestamp can follow an outage, so the checkpoints need a later timeline.
        if subscription.start.timestamp > subscription.timeline_status.current_ts {
            let position = subscription.timeline_status.get_position();
            subscription.timeline_status =
                self.check_history(position, deadline - self.get_network().now()).await?;
        }
        subscription.filter.shard = consumer.shard;
        subscription.session = Some((name, consumer));
        Ok(())
    }

    async fn update_feed(
        &self,
        name: &str,
        update: FeedUpdate,
        deadline: MonotonicTime,
    ) -> Result<FeedResponse, Error> {
        let request = FeedRequest::Update { name: name.into(), update, readable_ranges: None };
        self.call_feeds(request, deadline).await
    }

    pub(super) async fn call_feeds(
        &self,
        request: FeedRequest,
        deadline: MonotonicTime,
    ) -> Result<FeedResponse, Error> {
        request.validate()?;
        // A consumer waits for these. Each follows an answer of the placement leader to `check_history`,
        // so an outage does not multiply them.
        let is_hedged = matches!(
            request,
            FeedRequest::Consume { .. }
                | FeedRequest::Update { update: FeedUpdate::Acknowledge { .. }, .. }
        );
        let (request, network) = (PlacementRequest::Feed(request), self.get_network());
        loop {
            let response = match is_hedged {
                true => self.send_consumer_request(&request, deadline).await?,
                false => self.call_placement(request.clone(), deadline - network.now()).await?,
            };
            match expect_response!(response, PlacementResponse::Feed)? {
                FeedResponse::Deferred => {}
                response => return Ok(response),
            }
            let retry_time = self.compute_deadline(DEFERRAL_POLL_INTERVAL);
            if retry_time >= deadline {
                return Err(Error::Unavailable(
                    "a seek or a drop of the feed is in progress; send the request again".into(),
                ));
            }
            network.sleep_until(retry_time).await;
        }
    }
}

fn get_consumer(name: &str, checkpoint: &Checkpoint) -> Result<ConsumerId, Error> {
    checkpoint.consumer.ok_or_else(|| {
        Error::InvalidArgument(format!(
            "the checkpoint is not from a named feed; use one from the consumer of feed {name:?}, \
             or seek to this one"
        ))
    })
}
