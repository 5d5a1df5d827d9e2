//! Requests about named feeds, whose checkpoints the placement service stores.

use std::sync::Arc;
use std::time::Duration;

use torpor_proto::feed::FeedFilter;
use torpor_proto::named_feed::{
    ChangeTotal, ConsumeRequest, ConsumerId, FeedDefinition, FeedRequest, FeedResponse, FeedTarget,
    FeedUpdate, NamedFeed, UpdateSource, is_hold_name,
};
use torpor_proto::placement::{PlacementRequest, PlacementResponse};
use torpor_proto::{Error, KeyRange, MonotonicTime, Timestamp};
use torpor_routing::{Network, expect_response, run_until};

use super::change_digest::hash_selection;
use super::checkpoint::hash_feed_name;
use super::continuity::compute_initial_total;
use super::options::{Subscription, normalize_ranges};
use super::restored::list_consumed_ranges;
use super::session::Session;
use super::verification::FeedKeys;
use super::{ChangeDigest, Checkpoint, FeedStart};
use crate::FeedClient;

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

impl<N: Network> FeedClient<'_, N> {
    /// Is [`Self::create_feed`] for a feed that continues `checkpoint`. Refuses a checkpoint that does
    /// not cover every change up to its timestamp, since the feed would skip the rest.
    pub async fn create_feed_from(
        self,
        name: &str,
        options: CreateFeedOptions,
        checkpoint: &Checkpoint,
        request_ts: Option<Timestamp>,
        timeout: Duration,
    ) -> Result<NamedFeed, Error> {
        let shard = checkpoint.validate_for_cluster(self.router.get_topology().cluster)?.shard;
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
        let options = CreateFeedOptions { start_ts: Some(start_ts), ..options };
        self.send_creation(name, options, Some(checkpoint), request_ts, timeout).await
    }

    /// Once this returns, the cluster keeps every change that the feed has not acknowledged.
    pub async fn create_feed(
        self,
        name: &str,
        options: CreateFeedOptions,
        request_ts: Option<Timestamp>,
        timeout: Duration,
    ) -> Result<NamedFeed, Error> {
        self.send_creation(name, options, None, request_ts, timeout).await
    }

    async fn send_creation(
        self,
        name: &str,
        options: CreateFeedOptions,
        checkpoint: Option<&Checkpoint>,
        request_ts: Option<Timestamp>,
        timeout: Duration,
    ) -> Result<NamedFeed, Error> {
        let deadline = self.router.compute_deadline(timeout);
        let CreateFeedOptions { mut definition, start_ts, allows_existing } = options;
        definition.ranges = normalize_ranges(definition.ranges)?;
        if definition.shard_count == 1 {
            definition.shard_by = None;
        } else if allows_existing && definition.shard_by.is_none() {
            let mut feeds = self.list_feeds(timeout).await?.into_iter();
            let existing = feeds.find(|feed| feed.name == name);
            definition.shard_by = existing.and_then(|feed| feed.definition.shard_by);
        }
        let request_ts = self.router.resolve_request_ts(request_ts, timeout).await?;
        // The placement leader compares the start only with a bound, which is ahead of the present.
        if let Some(start_ts) = start_ts.filter(|start_ts| *start_ts > request_ts) {
            self.check_start_ts(start_ts, deadline).await?;
        }
        let (definition, start_ts) = (Arc::new(definition), start_ts.unwrap_or(request_ts));
        let update = FeedUpdate::Create { request_ts, definition, start_ts, allows_existing };
        let response = self.update_feed(name, update, checkpoint, None, deadline).await?;
        let feed: NamedFeed = expect_response!(response, FeedResponse::Feed)?;
        // A survivor may have a dropped feed of this name. The name of a hold is never reused.
        if feed.created_ts == request_ts && !is_hold_name(name) {
            Box::pin(self.confirm_seek(&feed, None, deadline)).await;
        }
        Ok(feed)
    }

    /// Returns the named feeds, in ascending order of name.
    pub async fn list_feeds(self, timeout: Duration) -> Result<Vec<NamedFeed>, Error> {
        let response =
            self.call_feeds(FeedRequest::List, self.router.compute_deadline(timeout)).await?;
        expect_response!(response, FeedResponse::Feeds)
    }

    /// Needs only the rights of the feed's consumer, and fences nobody.
    pub async fn fetch_feed_definition(
        self,
        name: &str,
        timeout: Duration,
    ) -> Result<Arc<FeedDefinition>, Error> {
        Ok(self.fetch_shard(name, 0, None, self.router.compute_deadline(timeout)).await?.0)
    }

    /// Returns the feed's definition, and the total of the latest checkpoint that the shard has stored.
    pub(crate) async fn fetch_shard(
        self,
        name: &str,
        shard_index: u32,
        readable_ranges: Option<Vec<KeyRange>>,
        deadline: MonotonicTime,
    ) -> Result<(Arc<FeedDefinition>, Option<ChangeTotal>), Error> {
        let request = FeedRequest::GetShard { name: name.into(), shard_index, readable_ranges };
        expect_response!(self.call_feeds(request, deadline).await?, FeedResponse::Shard)
    }

    /// Durably records that everything up to `checkpoint` has been processed. An earlier checkpoint
    /// changes nothing. Gives `Fenced` if the consumer that received it has been replaced.
    pub async fn acknowledge_feed(
        self,
        name: &str,
        checkpoint: &Checkpoint,
        timeout: Duration,
    ) -> Result<(), Error> {
        self.acknowledge_feed_within(name, checkpoint, None, timeout).await
    }

    /// Is [`Self::acknowledge_feed`] for a caller whose feed must lie within `readable_ranges`.
    pub async fn acknowledge_feed_within(
        self,
        name: &str,
        checkpoint: &Checkpoint,
        readable_ranges: Option<Vec<KeyRange>>,
        timeout: Duration,
    ) -> Result<(), Error> {
        let position =
            checkpoint.validate_for_cluster(self.router.get_topology().cluster)?.position;
        let (consumer, deadline) =
            (get_consumer(name, checkpoint)?, self.router.compute_deadline(timeout));
        // The consumers of two feeds have one session if their callers have shared a `request_ts`.
        if !checkpoint.matches_feed_name(name) {
            // A missing feed or right is the more precise error.
            self.fetch_shard(name, consumer.shard.index, readable_ranges, deadline).await?;
            return Err(Error::Fenced(format!(
                "the checkpoint is from another feed than {name:?}; use one from that feed's consumer, or seek to this one"
            )));
        }
        let update = FeedUpdate::Acknowledge { consumer, position };
        self.update_feed(name, update, Some(checkpoint), readable_ranges, deadline).await.map(drop)
    }

    /// Sets the sent timestamp that the feed's status shows. A [`Feed`](super::Feed) does this by
    /// itself, twice a second.
    pub async fn report_feed_progress(
        self,
        name: &str,
        checkpoint: &Checkpoint,
        timeout: Duration,
    ) -> Result<(), Error> {
        let (consumer, sent_ts) = (get_consumer(name, checkpoint)?, checkpoint.timestamp);
        let request =
            FeedRequest::Report { name: name.into(), consumer, sent_ts, readable_ranges: None };
        self.call_feeds(request, self.router.compute_deadline(timeout)).await.map(drop)
    }

    /// Moves the acknowledged checkpoint of one shard, or of all, and fences their consumers.
    pub async fn seek_feed(
        self,
        name: &str,
        shard_index: Option<u32>,
        mut target: FeedStart,
        request_ts: Option<Timestamp>,
        timeout: Duration,
    ) -> Result<NamedFeed, Error> {
        Box::pin(self.translate_start(name, shard_index, None, &mut target, timeout)).await?;
        let deadline = self.router.compute_deadline(timeout);
        let resolved_target = self.resolve_target(&target)?;
        let checkpoint = match &target {
            FeedStart::Now => None,
            FeedStart::After(start_ts) => {
                self.check_start_ts(*start_ts, deadline).await.map(|_| None)?
            }
            FeedStart::Checkpoint(checkpoint) => {
                checkpoint.check_has_one_timestamp().map(|()| Some(checkpoint))?
            }
        };
        let first_ts = self
            .router
            .resolve_request_ts(request_ts, deadline - self.router.get_network().now())
            .await?;
        let build_update = |request_ts: Timestamp| {
            let target = resolved_target
                .clone()
                .unwrap_or(FeedTarget { position: request_ts.into(), shard: None });
            FeedUpdate::Seek { request_ts, shard_index, target }
        };
        let response = self
            .override_consumers(
                name,
                first_ts,
                request_ts.is_some(),
                build_update,
                checkpoint,
                deadline,
            )
            .await?;
        let feed: NamedFeed = expect_response!(response, FeedResponse::Feed)?;
        Box::pin(self.confirm_seek(&feed, shard_index, deadline)).await;
        Ok(feed)
    }

    /// Deletes the feed, which ends its consumers and releases its history.
    pub async fn drop_feed(
        self,
        name: &str,
        request_ts: Option<Timestamp>,
        timeout: Duration,
    ) -> Result<(), Error> {
        let deadline = self.router.compute_deadline(timeout);
        let first_ts = self.router.resolve_request_ts(request_ts, timeout).await?;
        let build_update = |request_ts| FeedUpdate::Drop { request_ts };
        self.override_consumers(name, first_ts, request_ts.is_some(), build_update, None, deadline)
            .await
            .map(drop)
    }

    /// Sends a seek or a drop. The leader refuses it if a consumer has acted since `request_ts`, and
    /// then defers the consumers. So a repetition with a new timestamp succeeds. A caller that has set
    /// the timestamp gets `Superseded`, and repeats the request itself if it still waits.
    async fn override_consumers(
        self,
        name: &str,
        mut request_ts: Timestamp,
        is_dated_by_caller: bool,
        build_update: impl Fn(Timestamp) -> FeedUpdate,
        checkpoint: Option<&Checkpoint>,
        deadline: MonotonicTime,
    ) -> Result<FeedResponse, Error> {
        loop {
            let update = build_update(request_ts);
            let reason = match self.update_feed(name, update, checkpoint, None, deadline).await {
                Err(Error::Fenced(reason) | Error::Superseded(reason)) if is_dated_by_caller => {
                    return Err(Error::Superseded(reason));
                }
                Err(Error::Fenced(reason) | Error::Superseded(reason)) => reason,
                result => return result,
            };
            let result = self
                .router
                .resolve_request_ts(None, deadline - self.router.get_network().now())
                .await;
            if self.router.get_network().now() >= deadline {
                return Err(Error::Unavailable(reason));
            }
            request_ts = result?;
        }
    }

    /// Starts or resumes a session, and makes `subscription` follow the named feed.
    pub(crate) async fn attach_consumer(
        self,
        name: String,
        request: ConsumeRequest,
        subscription: &mut Subscription,
        deadline: MonotonicTime,
    ) -> Result<(), Error> {
        let (start, send_time) = (request.start.clone(), self.router.get_network().now());
        let request = FeedRequest::Consume { name: name.clone(), request: request.into() };
        let FeedResponse::Attached { definition, consumer, acknowledged } =
            self.call_feeds(request, deadline).await?
        else {
            return Err(Error::Unavailable(
                "a node's response is not the expected Attached".into(),
            ));
        };
        subscription.ranges = list_consumed_ranges(&definition)?;
        subscription.start = start.map_or(acknowledged, |start| start.position);
        // The previous consumer can have acknowledged a timestamp that was issued later.
        subscription.fresh_ts = subscription.fresh_ts.max(subscription.start.timestamp);
        subscription.filter.shard = consumer.shard;
        let selection_hash = hash_selection(&subscription.ranges, &subscription.filter);
        let digest =
            ChangeDigest::new(subscription.start.timestamp, Timestamp::ZERO, selection_hash);
        // Two feeds with the same start and keys have different chains of checkpoints.
        let total_hash = digest.total_hash.map(|hash| hash ^ hash_feed_name(&name));
        subscription.digest = ChangeDigest { total_hash, ..digest };
        (subscription.session, subscription.consumer) =
            (Some(Session::new(name, send_time)), Some(consumer));
        Ok(())
    }

    /// `update` stores the position of `checkpoint`. The leader checks its history in the same step, so
    /// that a request that is repeated across a rollback stores no abandoned position.
    async fn update_feed(
        self,
        name: &str,
        update: FeedUpdate,
        checkpoint: Option<&Checkpoint>,
        readable_ranges: Option<Vec<KeyRange>>,
        deadline: MonotonicTime,
    ) -> Result<FeedResponse, Error> {
        let mut position = checkpoint.map(Checkpoint::get_history_position).unwrap_or_default();
        let total_hash = match (checkpoint, &update) {
            (Some(checkpoint), _) => (checkpoint.get_digest().and_then(|digest| digest.total_hash))
                .map(|total_hash| total_hash.wrapping_add(checkpoint.compute_total_offset(name))),
            (None, FeedUpdate::Create { request_ts, .. } | FeedUpdate::Seek { request_ts, .. }) => {
                compute_initial_total(name, *request_ts)
            }
            (None, _) => None,
        };
        loop {
            let request = FeedRequest::Update {
                name: name.into(),
                update: update.clone(),
                readable_ranges: readable_ranges.clone(),
                source: UpdateSource { position, total_hash },
            };
            let response = self.call_feeds(request, deadline).await?;
            let Some(checkpoint) = checkpoint.filter(|_| response == FeedResponse::Unproven) else {
                return Ok(response);
            };
            let keys = match &update {
                FeedUpdate::Create { definition, .. } => {
                    FeedKeys::Ranges(definition.ranges.clone())
                }
                _ => {
                    FeedKeys::Named { name: name.into(), readable_ranges: readable_ranges.clone() }
                }
            };
            let timeout = deadline - self.router.get_network().now();
            let verify =
                Box::pin(self.verify_checkpoint(checkpoint, keys, FeedFilter::default(), timeout));
            let status = run_until(self.router.get_network(), deadline, verify).await.ok_or_else(|| {
                Error::Unavailable(format!(
                    "timestamp {} precedes a restart of every node, and was not verified in time; check \
                     that the feed's regions have a majority, and repeat the request",
                    checkpoint.timestamp
                ))
            })?;
            position.timeline = status?.timeline;
        }
    }

    pub(crate) async fn call_feeds(
        self,
        request: FeedRequest,
        deadline: MonotonicTime,
    ) -> Result<FeedResponse, Error> {
        request.validate()?;
        let (request, network) = (PlacementRequest::Feed(request), self.router.get_network());
        loop {
            let response = self.router.send_feed_request(&request, deadline).await?;
            match expect_response!(response, PlacementResponse::Feed)? {
                FeedResponse::Deferred => {}
                response => return Ok(response),
            }
            let retry_time = self.router.compute_deadline(DEFERRAL_POLL_INTERVAL);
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
