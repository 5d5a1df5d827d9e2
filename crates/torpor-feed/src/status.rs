//! The status of a named feed. It measures the cluster apart from the consumers, so that an operator
//! can tell which of the two is late.

use std::time::Duration;

use futures::future::{join, join_all};
use torpor_proto::feed::{FeedFilter, Shard, SubscriptionOwner};
use torpor_proto::named_feed::{ConsumerProgress, FeedRequest, FeedResponse, NamedFeed};
use torpor_proto::placement::NodeRole;
use torpor_proto::request::{RegionOperation, RegionRequest, Request, Response};
use torpor_proto::timeline::TimelineStatus;
use torpor_proto::{Error, KeyRange, MonotonicTime, RegionId, Timestamp};
use torpor_routing::{Network, RegionInfo, run_until};

use super::Feed;
use super::options::{Subscription, normalize_ranges};
use crate::{FeedClient, RegionMemory};

/// A span with a majority passes a fresh timestamp within this time.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// How many of the stalled spans are compared to find the one that is furthest behind.
const MAX_INSPECTED_SPANS: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FeedStatus {
    pub feed: NamedFeed,
    /// The cluster's time, from which lags are measured.
    pub current_ts: Timestamp,
    /// How far the cluster can deliver the feed's keys. Every shard covers all of them. `None` if no
    /// replica of the blocking region answers.
    pub resolved_ts: Option<Timestamp>,
    /// The region that holds `resolved_ts` back, if one has stalled.
    pub blocking_region: Option<RegionInfo>,
    /// For each shard, the latest report of its consumer to the current placement leader.
    pub progress: Vec<Option<ConsumerProgress>>,
    /// For each shard, the estimated uncompressed size of the history that it holds: the versions of
    /// every key, in every replica, on the stores that answered.
    pub retained_bytes: Vec<u64>,
}

impl<N: Network> FeedClient<'_, N> {
    /// Subscribes to the feed's keys until its first resolved timestamp, so the cost follows their
    /// region count. It fences no consumer. A store charges those regions to `memory`.
    pub async fn get_feed_status(
        self,
        name: &str,
        memory: Option<RegionMemory>,
        timeout: Duration,
    ) -> Result<FeedStatus, Error> {
        let deadline = self.router.compute_deadline(timeout);
        let request = FeedRequest::GetStatus { name: name.into() };
        let FeedResponse::Status { feed, progress } = self.call_feeds(request, deadline).await?
        else {
            return Err(Error::Unavailable("a node's response is not the expected Status".into()));
        };
        let current_ts =
            self.router.get_timestamp(deadline - self.router.get_network().now()).await?;
        let remaining_time = deadline - self.router.get_network().now();
        let probe_deadline = self.router.compute_deadline(PROBE_TIMEOUT.min(remaining_time / 2));
        let ranges = normalize_ranges(feed.definition.ranges.clone())?;
        let (stalled_ranges, retained_bytes) = join(
            self.list_stalled_ranges(ranges, current_ts, memory, probe_deadline),
            self.measure_retained_bytes(&feed, probe_deadline),
        )
        .await;
        let blocking_region = self.find_slowest_region(stalled_ranges?, deadline).await?;
        let resolved_ts = blocking_region.as_ref().map_or(Some(current_ts), get_resolved_ts);
        Ok(FeedStatus { feed, current_ts, resolved_ts, blocking_region, progress, retained_bytes })
    }

    /// Lists some of the spans in `ranges` that have not passed `fresh_ts` by `deadline`.
    async fn list_stalled_ranges(
        self,
        ranges: Vec<KeyRange>,
        fresh_ts: Timestamp,
        memory: Option<RegionMemory>,
        deadline: MonotonicTime,
    ) -> Result<Vec<KeyRange>, Error> {
        let filter = FeedFilter { shard: Shard::NONE, ..FeedFilter::default() };
        let status = TimelineStatus { current_ts: fresh_ts, ..Default::default() };
        let owner = Some(SubscriptionOwner::PROBES);
        let subscription = Subscription::new(ranges, filter, fresh_ts, status, owner);
        let mut feed = Feed::new(self.router.clone(), subscription);
        if let Some(memory) = memory {
            feed.charge_regions(memory);
        }
        // The filter selects no transaction, so the first event is a resolved timestamp.
        match run_until(self.router.get_network(), deadline, feed.read_events()).await {
            Some(events) => events.map(|_| Vec::new()),
            None => Ok(feed.frontier.list_lowest_ranges().take(MAX_INSPECTED_SPANS).collect()),
        }
    }

    async fn find_slowest_region(
        self,
        ranges: Vec<KeyRange>,
        deadline: MonotonicTime,
    ) -> Result<Option<RegionInfo>, Error> {
        let timeout = deadline - self.router.get_network().now();
        let calls =
            ranges.into_iter().map(|range| self.router.get_region_info(range.start, timeout));
        let regions = join_all(calls).await.into_iter().collect::<Result<Vec<_>, _>>()?;
        Ok(regions.into_iter().min_by_key(get_resolved_ts))
    }

    async fn measure_retained_bytes(self, feed: &NamedFeed, deadline: MonotonicTime) -> Vec<u64> {
        let mut timestamps = Vec::from_iter(feed.shards.iter().map(|shard| shard.retained_ts));
        timestamps.sort_unstable();
        let operation = RegionOperation::MeasureHistory(timestamps.clone());
        let request = Request::Region(RegionRequest::new(RegionId(0), operation));
        let topology = self.router.get_topology();
        let stores = topology.nodes.iter().filter(|node| node.role == NodeRole::Store);
        let calls =
            stores.map(|store| self.router.get_network().call(store.id, request.clone(), deadline));
        let mut totals = vec![0; timestamps.len()];
        for reply in join_all(calls).await {
            if let Ok(Ok(Response::HistoryBytes(byte_counts))) = reply {
                totals.iter_mut().zip(byte_counts).for_each(|(total, count)| *total += count);
            }
        }
        let shards = feed.shards.iter().map(|shard| match shard.failed_ts {
            Some(_) => 0,
            None => totals[timestamps.partition_point(|ts| *ts <= shard.retained_ts) - 1],
        });
        shards.collect()
    }
}

/// A consumer follows whichever replica is furthest ahead.
fn get_resolved_ts(region: &RegionInfo) -> Option<Timestamp> {
    let statuses = region.replicas.iter().filter_map(|(_, status)| status.as_ref().ok());
    statuses.map(|status| status.resolved_ts).max()
}
