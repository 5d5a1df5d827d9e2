//! Writes one shard of a change log, for as long as that makes progress.

use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout, timeout_at};
use torpor_client::{
    Client, Error, Feed, FeedEvent, FeedOptions, FeedStart, HistoryPosition, NamedShard, Timestamp,
};

use super::ChangeLog;
use super::control::verify_ends;
use super::segment::Segment;
use crate::backup::bucket::Bucket;
use crate::backup::bucket_transport::MIN_BYTES_PER_SECOND;
use crate::backup::catalog::Catalog;
use crate::backup::records::RecordEncoder;
use crate::backup::storage::Storage;

/// Bounds what a restore loses, together with the resolved lag and one upload.
const SEGMENT_INTERVAL: Duration = Duration::from_secs(2);
/// A segment ends at the first resolved timestamp after this size.
const SEGMENT_BYTES: usize = 16 << 20;
/// After an upload that has used up the interval, the writer reads what has arrived meanwhile for this long.
const MIN_READ_DURATION: Duration = Duration::from_millis(250);
const MIN_FEED_TIMEOUT: Duration = Duration::from_secs(8);
const MIN_APPEND_TIMEOUT: Duration = Duration::from_secs(5);
/// An append that has given its shard up is canceled after this many timeouts, and the time for its bytes.
const APPEND_CANCELLATION_FACTOR: u32 = 3;

/// At least twice the latest duration of each step for one shard, so that a step that is slow at every store still completes.
#[derive(Default)]
pub(super) struct StallTimeouts {
    feed: Mutex<Duration>,
    append: Mutex<Duration>,
}

pub(super) struct ShardWriter<'a> {
    pub client: &'a Client,
    pub bucket: Bucket,
    pub feed_name: &'a str,
    pub log: ChangeLog,
    pub shard_index: u32,
    pub timeouts: &'a StallTimeouts,
}

impl ShardWriter<'_> {
    pub async fn read_verified_end(&self) -> Result<HistoryPosition> {
        // No shard may continue once another one holds a history that a rollback has abandoned.
        let ends = self.log.read_ends(&Storage::Bucket(self.bucket.clone())).await?;
        let timeline = verify_ends(self.client, &ends).await?;
        Ok(HistoryPosition { timeline, ..ends[self.shard_index as usize] })
    }

    /// Returns `Ok` after a segment that was so slow that the writer has given the shard up.
    pub async fn write_segments(&self, mut end: HistoryPosition) -> Result<()> {
        let Self { client, feed_name, shard_index, .. } = *self;
        let options = FeedOptions {
            start: FeedStart::After(end.timestamp),
            named: Some(NamedShard { name: feed_name.into(), shard_index: Some(shard_index) }),
            ..FeedOptions::default()
        };
        let mut feed = client.subscribe(options).await?;
        tracing::info!(url = self.bucket.get_url(), shard_index, "writing a change log");
        let (mut encoder, mut due_time) = (RecordEncoder::new()?, Instant::now());
        loop {
            for event in self.read_events(&mut feed).await? {
                match event {
                    FeedEvent::Txn(txn) => encoder.add_txn(&txn)?,
                    FeedEvent::Resolved(timestamp)
                        if timestamp > end.timestamp
                            && (encoder.record_bytes >= SEGMENT_BYTES
                                || Instant::now() >= due_time) =>
                    {
                        let records = std::mem::replace(&mut encoder, RecordEncoder::new()?);
                        let start_time = Instant::now();
                        let Some(result) =
                            self.append_in_time(feed, end, timestamp, records).await?
                        else {
                            return Ok(());
                        };
                        (feed, end) = result;
                        client.acknowledge_feed(feed_name, &feed.get_checkpoint(timestamp)).await?;
                        due_time =
                            (start_time + SEGMENT_INTERVAL).max(Instant::now() + MIN_READ_DURATION);
                    }
                    _ => {}
                }
            }
        }
    }

    /// Fails if the feed stalls, as it does at a store that is cut off from the others.
    async fn read_events(&self, feed: &mut Feed) -> Result<Vec<FeedEvent>> {
        let (start_time, limit) =
            (Instant::now(), MIN_FEED_TIMEOUT.max(*self.timeouts.feed.lock()));
        let events = timeout(limit, feed.read_events()).await;
        // One quick read does not show that the next will be, so the timeout shrinks only as time passes.
        let elapsed = start_time.elapsed();
        *self.timeouts.feed.lock() = limit.saturating_sub(elapsed).max(2 * elapsed);
        Ok(events.map_err(|_| anyhow!("its feed has not advanced for {limit:.0?}"))??)
    }

    /// Returns `feed` and the new end. If the append is late, it drops `feed` instead, whose reports keep the other
    /// stores from taking over. The upload continues meanwhile, and the first segment to arrive counts.
    async fn append_in_time(
        &self,
        feed: Feed,
        start: HistoryPosition,
        timestamp: Timestamp,
        records: RecordEncoder,
    ) -> Result<Option<(Feed, HistoryPosition)>> {
        let (start_time, limit) =
            (Instant::now(), MIN_APPEND_TIMEOUT.max(*self.timeouts.append.lock()));
        let transfer_time =
            Duration::from_secs_f64(records.record_bytes as f64 / MIN_BYTES_PER_SECOND);
        let mut append = pin!(self.append_segment(start, timestamp, records));
        let result = match timeout(limit, &mut append).await {
            Ok(result) => result.map(|end| Some((feed, end))),
            Err(_) => {
                drop(feed);
                let limit = limit * APPEND_CANCELLATION_FACTOR + transfer_time;
                let result = timeout_at(start_time + limit, append).await;
                let stall = |_| Err(anyhow!("a segment has not been written in {limit:.0?}"));
                result.unwrap_or_else(stall).map(|_| None)
            }
        };
        *self.timeouts.append.lock() = 2 * start_time.elapsed();
        result
    }

    /// Returns the new end of the shard.
    async fn append_segment(
        &self,
        start: HistoryPosition,
        timestamp: Timestamp,
        records: RecordEncoder,
    ) -> Result<HistoryPosition> {
        let Self { client, log, shard_index, .. } = *self;
        let catalog = match shard_index {
            0 => Some(Catalog::read_interval(client, start.timestamp, timestamp).await?),
            _ => None,
        };
        let end = HistoryPosition { timestamp, ..start };
        let end = client.get_router().extend_history(end, client.get_timeout()).await?;
        let name = log.get_segment_name(shard_index, start.timestamp);
        let segment = Segment { name, end, catalog, frame: records.finish_frame()? };
        (self.bucket.replace_object(&segment.name, segment.encode_file()?, None).await?)
            .context(Error::Fenced("another store has written the segment".into()))?;
        let head = Segment::create_head(log.get_head_name(shard_index), end);
        self.bucket.write_object(&head.name, head.encode_file()?).await?;
        Ok(end)
    }
}
