//! How a store finds a shard of a change log that nobody writes, and continues it.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::seq::IteratorRandom;
use torpor_client::{
    Client, Error, FeedEvent, FeedOptions, FeedStart, HistoryPosition, NamedFeed, NamedShard,
    Timestamp,
};
use torpor_proto::named_feed::{FeedPurpose, ShardState};

use super::ChangeLog;
use super::control::verify_ends;
use super::segment::Segment;
use crate::backup::bucket::Bucket;
use crate::backup::catalog::{Catalog, read_feed_state};
use crate::backup::records::RecordEncoder;
use crate::backup::storage::Storage;

/// Bounds what a restore loses, together with the resolved lag and one upload.
const SEGMENT_INTERVAL: Duration = Duration::from_secs(2);
/// A segment ends at the first resolved timestamp after this size.
const SEGMENT_BYTES: usize = 16 << 20;
/// A shard that is this far behind is taken over, unless its consumer has reported within this time.
const TAKEOVER_DELAY: Duration = Duration::from_secs(5);

fn is_neglected(shard: &ShardState, reported_ts: Timestamp, now_ts: Timestamp) -> bool {
    let active_ts = shard.acknowledged.timestamp.max(shard.session).max(reported_ts);
    shard.failed_ts.is_none()
        && (!shard.is_attached || active_ts.saturating_add(TAKEOVER_DELAY) < now_ts)
}

/// Returns the name and the URL of a log that may have a shard without a writer.
pub fn find_neglected_log(feeds: &[NamedFeed], now_ts: Timestamp) -> Option<(String, String)> {
    let logs = feeds.iter().filter_map(|feed| {
        let Some(FeedPurpose::ChangeLog { url, .. }) = &feed.definition.purpose else {
            return None;
        };
        (feed.shards.iter().any(|shard| is_neglected(shard, Timestamp::ZERO, now_ts)))
            .then(|| (feed.name.clone(), url.clone()))
    });
    logs.choose(&mut rand::rng())
}

/// Writes one shard of the feed `name` that has no writer, if there is one, until another store takes it.
pub async fn take_over_shard(client: &Client, bucket: Bucket, name: &str) -> Result<()> {
    let now_ts = client.get_timestamp().await?;
    let (feed, reports) = read_feed_state(client, name).await?;
    let Some(FeedPurpose::ChangeLog { start_ts, .. }) = feed.definition.purpose else {
        return Ok(());
    };
    let shards = (0..).zip(feed.shards.iter().zip(reports)).filter(|(_, (shard, report))| {
        is_neglected(shard, report.map_or(Timestamp::ZERO, |report| report.reported_ts), now_ts)
    });
    let Some((shard_index, _)) = shards.choose(&mut rand::rng()) else { return Ok(()) };
    let log = ChangeLog { start_ts, shard_count: feed.definition.shard_count };
    let writer = ShardWriter { client, bucket, feed_name: name, log, shard_index };
    let result = writer.write_segments().await;
    let is_fenced = |error: &anyhow::Error| matches!(error.downcast_ref(), Some(Error::Fenced(_)));
    if result.as_ref().is_err_and(|error| !is_fenced(error))
        && client.list_feeds().await?.iter().any(|feed| feed.name == name)
    {
        return result;
    }
    Ok(())
}

struct ShardWriter<'a> {
    client: &'a Client,
    bucket: Bucket,
    feed_name: &'a str,
    log: ChangeLog,
    shard_index: u32,
}

impl ShardWriter<'_> {
    async fn write_segments(&self) -> Result<()> {
        let Self { client, feed_name, log, shard_index, .. } = *self;
        // No shard may continue once another one holds a history that a rollback has abandoned.
        let storage = Storage::Bucket(self.bucket.clone());
        let Segment { end, mut segment_count, .. } =
            log.read_last_segment(&storage, shard_index).await?;
        let mut ends = log.read_ends(&storage).await?;
        ends[shard_index as usize] = end;
        let mut end = HistoryPosition { timeline: verify_ends(client, &ends).await?, ..end };
        let options = FeedOptions {
            start: FeedStart::After(end.timestamp),
            named: Some(NamedShard { name: feed_name.into(), shard_index: Some(shard_index) }),
            ..FeedOptions::default()
        };
        let mut feed = client.subscribe(options).await?;
        tracing::info!(url = self.bucket.get_url(), shard_index, "writing a change log");
        let (mut encoder, mut due_time) = (RecordEncoder::new()?, Instant::now());
        loop {
            for event in feed.read_events().await? {
                match event {
                    FeedEvent::Txn(txn) => encoder.add_txn(&txn)?,
                    FeedEvent::Resolved(timestamp)
                        if timestamp > end.timestamp
                            && (encoder.record_bytes >= SEGMENT_BYTES
                                || Instant::now() >= due_time) =>
                    {
                        let records = std::mem::replace(&mut encoder, RecordEncoder::new()?);
                        due_time = Instant::now() + SEGMENT_INTERVAL;
                        segment_count += 1;
                        end = self.append_segment(end, timestamp, segment_count, records).await?;
                        client.acknowledge_feed(feed_name, &feed.get_checkpoint(timestamp)).await?;
                    }
                    _ => {}
                }
            }
        }
    }

    /// Returns the new end of the shard.
    async fn append_segment(
        &self,
        start: HistoryPosition,
        timestamp: Timestamp,
        segment_count: usize,
        records: RecordEncoder,
    ) -> Result<HistoryPosition> {
        let Self { client, log, shard_index, .. } = *self;
        let catalog = match shard_index {
            0 => Some(Catalog::read(client).await?),
            _ => None,
        };
        let end = HistoryPosition { timestamp, ..start };
        let end = client.get_router().extend_history(end, client.get_timeout()).await?;
        let name = log.get_segment_name(shard_index, start.timestamp);
        let segment = Segment { name, end, segment_count, catalog, frame: records.finish_frame()? };
        (self.bucket.replace_object(&segment.name, segment.encode_file()?, None).await?)
            .context(Error::Fenced("another store has written the segment".into()))?;
        let head = Segment::create_head(log.get_head_name(shard_index), end, segment_count);
        self.bucket.write_object(&head.name, head.encode_file()?).await?;
        Ok(end)
    }
}
