//! What a consumer asks for, and how that becomes a subscription.

use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join;
use torpor_proto::feed::{FeedFilter, Shard, SubscriptionOwner, TxnIdPrefix};
use torpor_proto::limits::{
    MAX_ORIGIN_BYTES, MAX_READ_KEYS, MAX_SKIPPED_ORIGINS, check_feed_bounds, check_limit,
    check_range,
};
use torpor_proto::named_feed::{ConsumeRequest, ConsumerId, FeedPosition, FeedTarget};
use torpor_proto::timeline::{HistoryPosition, TimelineStatus};
use torpor_proto::{Error, Key, KeyRange, MonotonicTime, Timestamp};
use torpor_routing::ranges::merge_ranges;
use torpor_routing::{Network, choose_request_ts};

use super::change_digest::hash_selection;
use super::session::Session;
use super::verification::FeedKeys;
use super::{ChangeDigest, Checkpoint, DeliveredSpan, Feed};
use crate::FeedClient;

/// A consumer whose runs are too short to get a bound would otherwise lengthen its digest for ever.
const MAX_INHERITED_DIGEST_AGE: Duration = Duration::from_secs(10);
/// An unnamed feed that starts further back holds the history of its digest at once.
const MAX_UNHELD_DIGEST_AGE: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FeedOptions {
    /// In any order, and they may overlap. No range at all means every key.
    pub ranges: Vec<KeyRange>,
    pub start: FeedStart,
    pub delivery: Delivery,
    /// Begins with the rows that exist at the start timestamp. A checkpoint overrides this, since
    /// it records how much of the scan remains.
    pub has_initial_scan: bool,
    /// Fills [`CommittedWrite::old_values`](torpor_proto::txn::CommittedWrite::old_values).
    pub has_old_values: bool,
    /// Leaves out the transactions with these origins. The initial scan still has their rows.
    pub skipped_origins: Vec<Bytes>,
    /// Leaves out the transactions whose IDs begin with these bytes.
    pub skipped_id_prefix: Option<TxnIdPrefix>,
    /// Consumes a shard of a named feed, and fences its previous consumer. The named feed defines
    /// the ranges and the initial scan, and its delivery is ordered.
    pub named: Option<NamedShard>,
    /// Continues the consumer with this session, from [`Checkpoint::consumer`], and fences nobody.
    /// Gives `Fenced` if another consumer or a seek has followed it.
    pub resumed_session: Option<Timestamp>,
    /// The session of a new consumer, by default a fresh timestamp. Calls with the same one do not
    /// fence each other.
    pub request_ts: Option<Timestamp>,
    /// Refuses a consumer, before it fences another, if its named feed has another shard count.
    pub expected_shard_count: Option<u32>,
    /// The same unless it receives the feed's whole initial scan.
    pub needs_full_scan: bool,
    /// The `to_ts` of each gap whose spans the feed rescans. It ends at any other gap.
    pub accepted_gaps: Vec<Timestamp>,
    /// Divides a transaction with more bytes of keys, values and old values into
    /// [parts](super::FeedEvent::TxnPart), each with at least one change. By default a transaction is
    /// held whole, and its old values can have 10 GiB.
    pub max_txn_bytes: Option<usize>,
    /// The caller stops at the first resolved timestamp that reaches this one, and uses this one as
    /// its checkpoint. The feed may leave out later changes.
    pub until_ts: Option<Timestamp>,
    /// Uses the capacity that the stores reserve for named feeds and backups, if the certificate has the
    /// right to either.
    pub uses_reserved_capacity: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NamedShard {
    pub name: String,
    /// Can be omitted for a feed with one shard.
    pub shard_index: Option<u32>,
}

/// A feed delivers the changes above its start.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum FeedStart {
    /// A fresh timestamp. For the consumer of a named feed, the acknowledged checkpoint.
    #[default]
    Now,
    After(Timestamp),
    Checkpoint(Checkpoint),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Delivery {
    /// Transactions, whole within the subscribed ranges, in commit order.
    #[default]
    Ordered,
    /// Each region's changes and resolved timestamp flow independently of the other regions.
    PerRegion,
}

/// The validated options of one [`Feed`].
pub(crate) struct Subscription {
    /// Sorted, disjoint and not empty.
    pub ranges: Vec<KeyRange>,
    pub start: FeedPosition,
    /// Issued, and at least `start`.
    pub fresh_ts: Timestamp,
    pub timeline_status: TimelineStatus,
    pub delivery: Delivery,
    pub filter: FeedFilter,
    /// Set if the feed uses the reserved subscriptions.
    pub owner: Option<SubscriptionOwner>,
    pub accepted_gaps: Vec<Timestamp>,
    /// Both are set for the consumer of a named feed.
    pub session: Option<Session>,
    pub consumer: Option<ConsumerId>,
    pub max_txn_bytes: Option<usize>,
    pub until_ts: Timestamp,
    pub delivered_spans: Vec<DeliveredSpan>,
    /// Of the start.
    pub digest: ChangeDigest,
}

impl Subscription {
    /// Returns an ordered, unnamed subscription from a plain timestamp.
    pub fn new(
        ranges: Vec<KeyRange>,
        filter: FeedFilter,
        start_ts: Timestamp,
        timeline_status: TimelineStatus,
        owner: Option<SubscriptionOwner>,
    ) -> Self {
        Self {
            digest: ChangeDigest::new(start_ts, Timestamp::ZERO, hash_selection(&ranges, &filter)),
            ranges,
            start: start_ts.into(),
            fresh_ts: timeline_status.current_ts,
            timeline_status,
            delivery: Delivery::Ordered,
            filter,
            owner,
            accepted_gaps: Vec::new(),
            session: None,
            max_txn_bytes: None,
            consumer: None,
            until_ts: Timestamp::MAX,
            delivered_spans: Vec::new(),
        }
    }
}

impl FeedOptions {
    /// Checks what needs no request. [`FeedClient::subscribe`] does so too.
    pub fn validate(&self) -> Result<(), Error> {
        check_limit("accepted gap count", self.accepted_gaps.len(), MAX_READ_KEYS)?;
        check_limit("skipped origin count", self.skipped_origins.len(), MAX_SKIPPED_ORIGINS)?;
        for origin in &self.skipped_origins {
            check_limit("skipped origin size in bytes", origin.len(), MAX_ORIGIN_BYTES)?;
        }
        if self.named.is_none()
            && let FeedStart::Checkpoint(Checkpoint { consumer: Some(consumer), .. }) = &self.start
            && consumer.shard != Shard::ALL
        {
            let Shard { index, count, .. } = consumer.shard;
            return Err(Error::InvalidArgument(format!(
                "the checkpoint covers only shard {index} of {count}, so an unnamed feed would skip \
                 changes of the other shards; give the feed's name and shard, or start at the lowest \
                 timestamp of all shards"
            )));
        }
        if let (Some(_), FeedStart::Checkpoint(checkpoint)) = (&self.named, &self.start) {
            checkpoint.check_has_one_timestamp()?;
        }
        let message = if self.skipped_origins.iter().any(Bytes::is_empty) {
            "a skipped origin is empty, which would skip every transaction without an origin"
        } else if self.named.is_some() && (!self.ranges.is_empty() || self.has_initial_scan) {
            "a named feed defines its keys and its initial scan; give them when you create it"
        } else if self.named.is_some() && self.delivery != Delivery::Ordered {
            "a named feed has only ordered delivery"
        } else if self.named.is_none() && self.resumed_session.is_some() {
            "a session requires the name of a feed"
        } else if !self.accepted_gaps.is_empty() && self.delivery != Delivery::Ordered {
            "only ordered delivery can accept a gap; resume per-region delivery after the gap"
        } else {
            return Ok(());
        };
        Err(Error::InvalidArgument(message.into()))
    }
}

impl<N: Network> FeedClient<'_, N> {
    /// Starts a change feed. `timeout` applies only to this call. After a restart of every node, it starts
    /// again whenever the verification of a checkpoint advances.
    pub async fn subscribe(
        self,
        options: FeedOptions,
        timeout: Duration,
    ) -> Result<Feed<N>, Error> {
        self.subscribe_within(options, None, timeout).await
    }

    /// Is [`Self::subscribe`] for a caller whose named feed must lie within `readable_ranges`.
    pub async fn subscribe_within(
        self,
        mut options: FeedOptions,
        readable_ranges: Option<Vec<KeyRange>>,
        timeout: Duration,
    ) -> Result<Feed<N>, Error> {
        options.validate()?;
        let original_start = options.start.clone();
        if let Some(NamedShard { name, shard_index }) = &options.named {
            let (ranges, start) = (readable_ranges.clone(), &mut options.start);
            Box::pin(self.translate_start(name, *shard_index, ranges, start, timeout)).await?;
        }
        let mut deadline = self.router.compute_deadline(timeout);
        let FeedOptions { delivery, has_old_values, skipped_origins, accepted_gaps, .. } = options;
        let ranges = normalize_ranges(options.ranges)?;
        let fresh_ts = self.router.get_timestamp(timeout).await?;
        let skipped_id_prefix = options.skipped_id_prefix;
        let filter =
            FeedFilter { shard: Shard::ALL, skipped_origins, skipped_id_prefix, has_old_values };
        let target = self.resolve_target(&options.start)?;
        let mut start = target.as_ref().map_or(fresh_ts.into(), |target| target.position.clone());
        let (checkpoint, status) = match &options.start {
            FeedStart::Checkpoint(checkpoint) => {
                let keys = match &options.named {
                    Some(NamedShard { name, .. }) => FeedKeys::Named {
                        name: name.clone(),
                        readable_ranges: readable_ranges.clone(),
                    },
                    None => FeedKeys::Ranges(ranges.clone()),
                };
                let step_timeout = deadline - self.router.get_network().now();
                let status =
                    self.verify_checkpoint(checkpoint, keys, filter.clone(), step_timeout).await?;
                deadline = self.router.compute_deadline(step_timeout);
                // The attachment checks a resumed session, and so its checkpoints. Another feed can have that
                // session too, if the two calls have shared a `request_ts`.
                let is_resumed = checkpoint
                    .consumer
                    .is_some_and(|it| Some(it.session) == options.resumed_session);
                if let Some(named) = &options.named
                    && !(is_resumed && checkpoint.has_feed_name(&named.name))
                    && let FeedStart::Checkpoint(original) = &original_start
                {
                    let (start_ts, ranges) = (checkpoint.timestamp, readable_ranges.clone());
                    let check = self.check_named_start(
                        named,
                        original,
                        start_ts,
                        &filter,
                        ranges,
                        step_timeout,
                    );
                    Box::pin(check).await?;
                    deadline = self.router.compute_deadline(step_timeout);
                }
                (Some(checkpoint), status)
            }
            FeedStart::Now | FeedStart::After(_) => {
                start.scan_key = options.has_initial_scan.then(Key::new);
                (None, self.check_start_ts(start.timestamp, deadline).await?)
            }
        };
        let owner = (options.named.as_ref().map(|it| SubscriptionOwner::from_feed_name(&it.name)))
            .or(options.uses_reserved_capacity.then_some(SubscriptionOwner::BACKUPS));
        let plain = Subscription::new(ranges, filter, start.timestamp, status, owner);
        let mut subscription = Subscription {
            fresh_ts: fresh_ts.max(start.timestamp),
            start,
            delivery,
            accepted_gaps,
            max_txn_bytes: options.max_txn_bytes,
            until_ts: options.until_ts.unwrap_or(Timestamp::MAX),
            delivered_spans: checkpoint.map(|it| it.delivered_spans.clone()).unwrap_or_default(),
            ..plain
        };
        if let Some(NamedShard { name, shard_index }) = options.named {
            let session = match options.resumed_session {
                Some(session) => session,
                None => choose_request_ts(options.request_ts, fresh_ts)?,
            };
            let request = ConsumeRequest {
                session,
                is_resumed: options.resumed_session.is_some(),
                shard_index,
                start: target,
                until_ts: options.until_ts,
                expected_shard_count: options.expected_shard_count,
                needs_full_scan: options.needs_full_scan,
                readable_ranges: readable_ranges.clone(),
            };
            self.attach_consumer(name, request, &mut subscription, deadline).await?;
        }
        let has_stored_start = subscription.session.is_some() && options.start == FeedStart::Now;
        if checkpoint.is_some() || has_stored_start {
            // A named feed does not continue the chain of another feed's checkpoints.
            let name = subscription.session.as_ref().map(|session| &session.name);
            let digest = checkpoint
                .filter(|it| name.is_none_or(|name| it.matches_feed_name(name)))
                .and_then(Checkpoint::get_digest);
            Box::pin(self.prove_start(digest, &mut subscription, readable_ranges, deadline))
                .await?;
        }
        // A call can end before its first periodic bound, with a digest that begins at its start.
        let from_ts = subscription.digest.from_ts;
        if subscription.session.is_none()
            && from_ts < fresh_ts.saturating_sub(MAX_UNHELD_DIGEST_AGE)
        {
            self.router
                .raise_bound(Some(from_ts), deadline - self.router.get_network().now())
                .await?;
        }
        Ok(Feed::new(self.router.clone(), subscription))
    }

    /// Makes the feed's digests cover what its predecessors have delivered, and continues their total.
    async fn prove_start(
        self,
        digest: Option<ChangeDigest>,
        subscription: &mut Subscription,
        readable_ranges: Option<Vec<KeyRange>>,
        deadline: MonotonicTime,
    ) -> Result<(), Error> {
        let selection_hash = subscription.digest.selection_hash;
        let digest =
            digest.filter(|it| it.total_hash.is_some() && it.selection_hash == selection_hash);
        let min_ts = subscription.fresh_ts.saturating_sub(MAX_INHERITED_DIGEST_AGE);
        // Only the digest covers the changes of the delivered spans.
        if let Some(digest) = digest
            && (digest.from_ts >= min_ts || !subscription.delivered_spans.is_empty())
        {
            subscription.digest = digest;
            return Ok(());
        }
        let find_total_hash = async {
            let (None, Some(session)) = (digest, &subscription.session) else {
                return Ok(digest.and_then(|digest| digest.total_hash));
            };
            let index = subscription.filter.shard.index;
            let (_, total) =
                self.fetch_shard(&session.name, index, readable_ranges, deadline).await?;
            let total = total.filter(|total| total.timestamp == subscription.start.timestamp);
            Ok(total.map(|total| total.total_hash))
        };
        let raise_bound = self.router.raise_bound(None, deadline - self.router.get_network().now());
        let (status, total_hash) = try_join(raise_bound, find_total_hash).await?;
        subscription.digest.total_hash = total_hash.or(subscription.digest.total_hash);
        if status.restart_id != subscription.timeline_status.restart_id {
            let message = "every node has restarted during the start of the feed; repeat it";
            return Err(Error::Unavailable(message.into()));
        }
        subscription.digest.bound_ts = status.bound_ts;
        // A stored start can follow an outage, so the checkpoints need the later timeline.
        subscription.timeline_status = status;
        Ok(())
    }

    /// Refuses a checkpoint of another cluster. The target of `Now` is `None`.
    pub(crate) fn resolve_target(self, start: &FeedStart) -> Result<Option<FeedTarget>, Error> {
        Ok(match start {
            FeedStart::Now => None,
            &FeedStart::After(timestamp) => {
                Some(FeedTarget { position: timestamp.into(), shard: None })
            }
            FeedStart::Checkpoint(checkpoint) => {
                Some(checkpoint.validate_for_cluster(self.router.get_topology().cluster)?)
            }
        })
    }

    /// Refuses only the future. A plain timestamp can be computed, so one in an outage proves no rollback.
    pub(crate) async fn check_start_ts(
        self,
        start_ts: Timestamp,
        deadline: MonotonicTime,
    ) -> Result<TimelineStatus, Error> {
        let timeout = deadline - self.router.get_network().now();
        let status = self.router.check_history(HistoryPosition::default(), timeout).await?;
        if start_ts > status.current_ts {
            return Err(Error::InvalidArgument(format!(
                "the feed's start timestamp {start_ts} is in the future; \
                 the cluster's current timestamp is {}",
                status.current_ts
            )));
        }
        Ok(status)
    }
}

pub(crate) fn normalize_ranges(ranges: Vec<KeyRange>) -> Result<Vec<KeyRange>, Error> {
    check_limit("range count of the feed", ranges.len(), MAX_READ_KEYS)?;
    ranges.iter().try_for_each(check_range)?;
    check_feed_bounds(ranges.iter().map(|range| range.start.len() + range.end.len()).sum())?;
    if let Some(range) = ranges.iter().find(|range| range.is_empty()) {
        let message = format!("the feed's range {range:?} is empty; start must be below end");
        return Err(Error::InvalidArgument(message));
    }
    Ok(if ranges.is_empty() { vec![KeyRange::default()] } else { merge_ranges(ranges) })
}
