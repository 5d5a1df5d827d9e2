//! Conversions of the requests and responses about named feeds.

use std::time::Duration;

use torpor_feed::{Checkpoint, CreateFeedOptions, FeedStart, FeedStatus};
use torpor_proto::feed::ShardBy;
use torpor_proto::named_feed::{ConsumerProgress, FeedDefinition, NamedFeed, ShardState};
use torpor_proto::{Error, Timestamp};
use torpor_routing::RegionInfo;

use crate::error::invalid_argument;
use crate::feed::join_ranges;
use crate::v1::{self, seek_feed_request};

impl TryFrom<v1::CreateFeedRequest> for CreateFeedOptions {
    type Error = Error;

    fn try_from(request: v1::CreateFeedRequest) -> Result<Self, Error> {
        let shard_by = v1::ShardBy::try_from(request.shard_by)
            .map_err(|_| invalid_argument(format!("shard_by {} is unknown", request.shard_by)))?;
        let definition = FeedDefinition {
            ranges: join_ranges(&request.prefixes, request.ranges),
            shard_count: request.shard_count.max(1),
            shard_by: shard_by.into(),
            has_initial_scan: request.initial_scan,
            retain: Duration::from_millis(request.retain_ms),
            max_hold: (request.max_hold_ms != 0)
                .then(|| Duration::from_millis(request.max_hold_ms)),
            purpose: None,
        };
        let start_ts = request.from_ts.map(Timestamp);
        Ok(Self { definition, start_ts, allows_existing: request.if_not_exists })
    }
}

impl From<v1::ShardBy> for Option<ShardBy> {
    fn from(shard_by: v1::ShardBy) -> Self {
        match shard_by {
            v1::ShardBy::Unspecified => None,
            v1::ShardBy::Key => Some(ShardBy::Key),
            v1::ShardBy::Transaction => Some(ShardBy::Transaction),
        }
    }
}

pub fn parse_start_checkpoint(
    request: &v1::CreateFeedRequest,
) -> Result<Option<Checkpoint>, Error> {
    match (&request.from_checkpoint, request.from_ts) {
        (None, _) => Ok(None),
        (Some(text), None) => text.parse().map(Some),
        _ => Err(invalid_argument("from_ts and from_checkpoint exclude each other")),
    }
}

pub fn parse_seek_target(target: Option<seek_feed_request::To>) -> Result<FeedStart, Error> {
    match target {
        Some(seek_feed_request::To::ToTs(ts)) => Ok(FeedStart::After(Timestamp(ts))),
        Some(seek_feed_request::To::ToCheckpoint(text)) => text.parse().map(FeedStart::Checkpoint),
        Some(seek_feed_request::To::ToNow(true)) => Ok(FeedStart::Now),
        Some(seek_feed_request::To::ToNow(false)) | None => {
            Err(invalid_argument("a seek must set to_ts, to_checkpoint or to_now = true"))
        }
    }
}

impl From<NamedFeed> for v1::NamedFeed {
    fn from(NamedFeed { name, created_ts, definition, shards }: NamedFeed) -> Self {
        let shard_by = match definition.shard_by {
            None => v1::ShardBy::Unspecified,
            Some(ShardBy::Key) => v1::ShardBy::Key,
            Some(ShardBy::Transaction) => v1::ShardBy::Transaction,
        };
        Self {
            shard_by: shard_by.into(),
            name,
            created_ts: created_ts.0,
            ranges: definition.ranges.iter().cloned().map(Into::into).collect(),
            initial_scan: definition.has_initial_scan,
            retain_ms: definition.retain.as_millis() as u64,
            max_hold_ms: definition.max_hold.unwrap_or_default().as_millis() as u64,
            shards: (0..).zip(shards).map(|(index, shard)| convert_shard(index, shard)).collect(),
        }
    }
}

fn convert_shard(index: u32, shard: ShardState) -> v1::FeedShard {
    v1::FeedShard {
        index,
        acknowledged_ts: shard.acknowledged.timestamp.0,
        scanning: shard.acknowledged.scan_key.is_some(),
        retained_ts: shard.retained_ts.0,
        failed_ts: shard.failed_ts.unwrap_or_default().0,
    }
}

impl From<FeedStatus> for v1::GetFeedStatusResponse {
    fn from(status: FeedStatus) -> Self {
        let resolved_ts = status.resolved_ts.unwrap_or_default();
        let blocking_span = status.blocking_region.map(convert_blocking_region);
        let shards = (status.feed.shards.iter()).zip(status.progress).zip(status.retained_bytes);
        let shards = shards.map(|((shard, progress), retained_bytes)| {
            let acknowledged_ts = shard.acknowledged.timestamp;
            let get_sent_ts = |progress: ConsumerProgress| progress.sent_ts.max(acknowledged_ts);
            v1::FeedShardStatus {
                resolved_ts: resolved_ts.0,
                sent_ts: progress.map_or(acknowledged_ts, get_sent_ts).0,
                reported_ts: progress.map_or(0, |progress| progress.reported_ts.0),
                blocking_span: blocking_span.clone(),
                retained_bytes,
            }
        });
        let shards = shards.collect();
        Self { shards, current_ts: status.current_ts.0, feed: Some(status.feed.into()) }
    }
}

fn convert_blocking_region(region: RegionInfo) -> v1::BlockingSpan {
    let statuses = region.replicas.iter().filter_map(|(_, status)| status.as_ref().ok());
    let cause = match statuses.max_by_key(|status| status.resolved_ts) {
        Some(status) => status.blocker.map(|blocker| blocker.to_string()).unwrap_or_default(),
        None => "unreachable".into(),
    };
    let (region_id, range) = (region.descriptor.id.0, Some(region.descriptor.range.into()));
    v1::BlockingSpan { region_id, range, cause }
}
