//! How a command starts, awaits and stops a change log.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use torpor_client::{
    Checkpoint, Client, CreateFeedOptions, Error, FeedDefinition, HistoryPosition, KeyRange,
    NodeRole, ShardBy, TimelineId, Timestamp,
};
use torpor_proto::named_feed::{CHANGE_LOG_NAME_PREFIX, FeedPurpose, MAX_SHARDS};

use super::ChangeLog;
use super::segment::Segment;
use crate::backup::bucket::Bucket;
use crate::backup::chunk::compute_sha256;
use crate::backup::manifest::{Cursor, Layer, Manifest, ManifestFile};
use crate::backup::storage::Storage;

const STORES_PER_SHARD: usize = 8;
/// For how long the cluster keeps the changes that a log cannot write, unless the backup says otherwise.
const DEFAULT_MAX_HOLD: Duration = Duration::from_secs(24 * 3600);
/// The further time in which a store notices a shard without a writer, and writes a segment.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

impl ChangeLog {
    fn get_feed_name(self, bucket: &Bucket) -> String {
        let identity = format!("{} {}", self.start_ts, bucket.get_url());
        format!("{CHANGE_LOG_NAME_PREFIX}{}", &compute_sha256(identity.as_bytes())[..16])
    }

    /// Returns the end once that is above `min_ts`, or has stopped advancing.
    async fn wait_for_end(
        self,
        client: &Client,
        storage: &Storage,
        min_ts: Timestamp,
    ) -> Result<HistoryPosition> {
        let (mut end, mut change_time) = (self.read_end(storage).await?, Instant::now());
        let timeout = client.get_timeout().saturating_add(TAKEOVER_TIMEOUT);
        while end.timestamp <= min_ts && change_time.elapsed() < timeout {
            tokio::time::sleep(POLL_INTERVAL).await;
            if std::mem::replace(&mut end, self.read_end(storage).await?) != end {
                change_time = Instant::now();
            }
        }
        Ok(end)
    }
}

/// Refuses a log that this cluster cannot continue. Returns the current timeline.
pub(super) async fn verify_ends(
    client: &Client,
    ends: &[HistoryPosition],
) -> Result<TimelineId, Error> {
    let (router, timeout) = (client.get_router(), client.get_timeout());
    let verify_end = async |end: &HistoryPosition| {
        router.check_snapshot(KeyRange::default(), Timestamp::MAX, end.timestamp, timeout).await?;
        router
            .verify_snapshot(
                &Checkpoint::from_position(client.get_topology().cluster, *end),
                timeout,
            )
            .await
    };
    Ok(try_join_all(ends.iter().map(verify_end)).await?.into_iter().min().unwrap_or_default())
}

/// Adds a log behind the last layer, which is complete. It runs after [`continue_log`].
pub async fn start_log(
    client: &Client,
    bucket: &Bucket,
    file: &mut ManifestFile,
    manifest: &mut Manifest,
) -> Result<ChangeLog> {
    let start = manifest.get_last_layer().get_position();
    let store_count = client.get_topology().list_nodes(NodeRole::Store).count();
    let shard_count = MAX_SHARDS.min(store_count.div_ceil(STORES_PER_SHARD) as u32);
    let log = ChangeLog { start_ts: start.timestamp, shard_count };
    for shard_index in 0..shard_count {
        let head = Segment::create_head(log.get_head_name(shard_index), start, 0);
        bucket.replace_object(&head.name, head.encode_file()?, None).await?;
    }
    let cursor = Some(Cursor::Timestamp(start.timestamp));
    let mut layer = Layer { cursor, log: Some(log), ..Layer::default() };
    layer.set_position(start);
    manifest.layers.push(layer);
    file.save(manifest).await?;
    Ok(log)
}

/// Creates the feed of a running log if that is missing or has failed, and waits until the log has passed
/// the present. Returns its end.
pub async fn continue_log(
    client: &Client,
    bucket: &Bucket,
    log: ChangeLog,
    max_hold: Option<Duration>,
) -> Result<Timestamp> {
    let (storage, name) = (Storage::Bucket(bucket.clone()), log.get_feed_name(bucket));
    let ends = log.read_ends(&storage).await?;
    verify_ends(client, &ends).await?;
    let now_ts = client.get_timestamp().await?;
    let mut feed = client.list_feeds().await?.into_iter().find(|feed| feed.name == name);
    if feed.take_if(|feed| feed.shards.iter().any(|shard| shard.failed_ts.is_some())).is_some() {
        client.drop_feed(&name).await?;
    }
    if feed.is_none() {
        let start_ts = ends.iter().map(|end| end.timestamp).min().unwrap_or_default();
        let age =
            Duration::from_millis(now_ts.physical_ms().saturating_sub(start_ts.physical_ms()));
        let definition = FeedDefinition {
            shard_count: log.shard_count,
            shard_by: Some(ShardBy::Transaction),
            max_hold: Some(age + max_hold.unwrap_or(DEFAULT_MAX_HOLD).max(TAKEOVER_TIMEOUT)),
            purpose: Some(FeedPurpose::ChangeLog {
                url: bucket.get_url().into(),
                start_ts: log.start_ts,
            }),
            ..FeedDefinition::default()
        };
        let options =
            CreateFeedOptions { definition, start_ts: Some(start_ts), allows_existing: true };
        client.create_feed(&name, options).await?;
    }
    let end_ts = log.wait_for_end(client, &storage, now_ts).await?.timestamp;
    (end_ts > now_ts).then_some(end_ts).context(Error::Unavailable(format!(
        "the change log stays at timestamp {end_ts}; the stores keep trying, and log the cause"
    )))
}

/// Completes the last layer, which is `log`, at the present, or where it ends if it cannot advance.
pub async fn stop_log(
    client: &Client,
    bucket: &Bucket,
    log: ChangeLog,
    file: &mut ManifestFile,
    manifest: &mut Manifest,
) -> Result<()> {
    let (storage, name) = (Storage::Bucket(bucket.clone()), log.get_feed_name(bucket));
    let has_feed = client.list_feeds().await?.iter().any(|feed| feed.name == name);
    let layer = manifest.get_last_layer_mut();
    if layer.cursor.take().is_some() {
        let min_ts = if has_feed { client.get_timestamp().await? } else { Timestamp::ZERO };
        layer.set_position(log.wait_for_end(client, &storage, min_ts).await?);
        file.save(manifest).await?;
    }
    if has_feed {
        client.drop_feed(&name).await?;
    }
    Ok(())
}
