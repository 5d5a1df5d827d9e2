//! How a command starts, awaits and stops a change log.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use torpor_admin::AdminClient;
use torpor_client::{
    Checkpoint, Client, Error, HistoryPosition, KeyRange, NodeRole, TimelineId, Timestamp,
};
use torpor_feed::FeedClient;
use torpor_proto::named_feed::MAX_SHARDS;

use super::ChangeLog;
use super::feeds::{LogFeeds, is_working};
use super::segment::Segment;
use crate::backup::bucket::Bucket;
use crate::backup::manifest::{Cursor, Layer, Manifest, ManifestFile};
use crate::backup::storage::Storage;

const STORES_PER_SHARD: usize = 8;
/// For how long the cluster keeps the changes that a log cannot write, unless the backup says otherwise.
pub const DEFAULT_MAX_HOLD: Duration = Duration::from_secs(24 * 3600);
/// The further time in which a store notices a shard without a writer, and writes a segment.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A feed's `max_hold` includes the age of its start. One that exceeds the requested duration by less is kept.
const MAX_HOLD_SURPLUS: Duration = Duration::from_secs(60);

/// Refuses a log that this cluster cannot continue. Returns the current timeline.
pub(super) async fn verify_ends(
    client: &Client,
    ends: &[HistoryPosition],
) -> Result<TimelineId, Error> {
    let (router, timeout) = (client.get_router(), client.get_timeout());
    let verify_end = async |end: &HistoryPosition| {
        AdminClient::new(router)
            .check_snapshot(KeyRange::default(), Timestamp::MAX, end.timestamp, timeout)
            .await?;
        FeedClient::new(router)
            .verify_snapshot(
                &Checkpoint::from_position(client.get_topology().cluster, *end),
                timeout,
            )
            .await
    };
    Ok(try_join_all(ends.iter().map(verify_end)).await?.into_iter().min().unwrap_or_default())
}

/// Adds a log behind the last layer, which is complete. It runs after [`LogControl::continue_log`].
pub async fn start_log(
    client: &Client,
    bucket: &Bucket,
    file: &mut ManifestFile,
    manifest: &mut Manifest,
) -> Result<ChangeLog> {
    let start = manifest.get_last_layer().get_position();
    let store_count = client.get_topology().list_nodes(NodeRole::Store).count();
    let shard_count = MAX_SHARDS.min(store_count.div_ceil(STORES_PER_SHARD) as u32);
    let log = ChangeLog::new(start.timestamp, shard_count);
    for shard_index in 0..shard_count {
        let head = Segment::create_head(log.get_head_name(shard_index), start);
        bucket.replace_object(&head.name, head.encode_file()?, None).await?;
    }
    let cursor = Some(Cursor::Timestamp(start.timestamp));
    let mut layer = Layer { cursor, log: Some(log), ..Layer::default() };
    layer.set_position(start);
    manifest.layers.push(layer);
    file.save(manifest).await?;
    Ok(log)
}

/// A log, and the named feed from which the stores write it.
pub struct LogControl {
    client: Client,
    storage: Storage,
    log: ChangeLog,
    pub feeds: LogFeeds,
}

impl LogControl {
    pub fn new(client: &Client, bucket: Bucket, log: ChangeLog) -> Self {
        let feeds = LogFeeds::new(client, &bucket, log);
        Self { client: client.clone(), storage: Storage::Bucket(bucket), log, feeds }
    }

    /// Creates the feed if that is missing or has failed, waits until the log has passed the present, and then
    /// applies `max_hold`, unless that is zero: only a stop ends a log's hold. Returns the log's end.
    pub async fn continue_log(&self, max_hold: Option<Duration>) -> Result<Timestamp> {
        let max_hold = max_hold.filter(|it| it.as_secs() > 0).map(|it| it.max(TAKEOVER_TIMEOUT));
        let ends = self.log.read_ends(&self.storage).await?;
        verify_ends(&self.client, &ends).await?;
        let now_ts = self.client.get_timestamp().await?;
        let feed = self.feeds.find_feed().await?;
        let old_max_hold = feed.as_ref().and_then(|feed| feed.definition.max_hold);
        let is_working = feed.as_ref().is_some_and(is_working);
        if !is_working {
            let start_ts = ends.iter().map(|end| end.timestamp).min().unwrap_or_default();
            self.feeds
                .replace_feed(start_ts, max_hold.or(old_max_hold).unwrap_or(DEFAULT_MAX_HOLD))
                .await?;
        }
        let end_ts = self.wait_for_end(now_ts).await?.timestamp;
        (end_ts > now_ts).then_some(()).context(Error::Unavailable(format!(
            "the change log stays at timestamp {end_ts}; the stores keep trying, and log the cause"
        )))?;
        if let (true, Some(new), Some(old)) = (is_working, max_hold, old_max_hold)
            && old.checked_sub(new).is_none_or(|surplus| surplus > MAX_HOLD_SURPLUS)
        {
            self.feeds.replace_feed(end_ts, new).await?;
        } else {
            self.feeds.finish_replacement().await?;
        }
        Ok(end_ts)
    }

    /// Returns the end once that is above `min_ts`, or has stopped advancing.
    pub async fn wait_for_end(&self, min_ts: Timestamp) -> Result<HistoryPosition> {
        let (mut end, mut change_time) = (self.log.read_end(&self.storage).await?, Instant::now());
        let timeout = self.client.get_timeout().saturating_add(TAKEOVER_TIMEOUT);
        while end.timestamp <= min_ts && change_time.elapsed() < timeout {
            tokio::time::sleep(POLL_INTERVAL).await;
            if std::mem::replace(&mut end, self.log.read_end(&self.storage).await?) != end {
                change_time = Instant::now();
            }
        }
        Ok(end)
    }

    /// Returns whether the cluster has the changes after `end`.
    pub async fn can_continue(&self, end: HistoryPosition) -> Result<bool> {
        match verify_ends(&self.client, &[end]).await {
            Err(Error::InvalidArgument(_) | Error::TooOld(_) | Error::Gap(_)) => Ok(false),
            result => Ok(result.map(|_| true)?),
        }
    }
}
