//! Decides which store writes a shard of a change log. Progress decides: a writer that does not advance stops
//! reporting to the placement service, and stands back while another store takes over.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use torpor_client::{Client, Error, NamedFeed, Timestamp};
use torpor_proto::named_feed::{FeedPurpose, ShardState};

use super::ChangeLog;
use super::writer::{ShardWriter, StallTimeouts};
use crate::backup::bucket::Bucket;
use crate::backup::catalog::read_feed_state;

/// A shard that is this far behind is taken over, unless its consumer has reported within this time.
const TAKEOVER_DELAY: Duration = Duration::from_secs(5);
/// For this long after a failure, a store leaves the shard to the others, which list the feeds every 4 s.
const STANDBY_DURATION: Duration = Duration::from_secs(10);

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

async fn list_neglected_shards(client: &Client, name: &str) -> Result<(NamedFeed, Vec<u32>)> {
    let now_ts = client.get_timestamp().await?;
    let (feed, reports) = read_feed_state(client, name).await?;
    let shards = (0..).zip(feed.shards.iter().zip(reports)).filter(|(_, (shard, report))| {
        is_neglected(shard, report.map_or(Timestamp::ZERO, |report| report.reported_ts), now_ts)
    });
    let shard_indexes = shards.map(|(shard_index, _)| shard_index).collect();
    Ok((feed, shard_indexes))
}

/// A feed's `created_ts` and the index of a shard.
type ShardId = (Timestamp, u32);

/// What one store knows of its own writers.
#[derive(Default)]
pub struct LogWriters {
    /// The shards that it may not take over: until the given time, or while its writer runs.
    excluded_shards: Mutex<BTreeMap<ShardId, Option<Instant>>>,
    timeouts: Mutex<BTreeMap<ShardId, Arc<StallTimeouts>>>,
}

impl LogWriters {
    /// Writes one shard of the feed `name` that has no writer, if there is one, until it fails or is taken over.
    pub async fn take_over_shard(&self, client: &Client, bucket: Bucket, name: &str) -> Result<()> {
        let (feed, shard_indexes) = list_neglected_shards(client, name).await?;
        let Some(FeedPurpose::ChangeLog { start_ts, .. }) = feed.definition.purpose else {
            return Ok(());
        };
        let shard_ids = shard_indexes.into_iter().map(|shard_index| (feed.created_ts, shard_index));
        let Some(shard_id) = shard_ids.filter(|id| !self.is_excluded(*id)).choose(&mut rand::rng())
        else {
            return Ok(());
        };
        let log = ChangeLog::new(start_ts, feed.definition.shard_count);
        let timeouts = Arc::clone(self.timeouts.lock().entry(shard_id).or_default());
        let (shard_index, timeouts) = (shard_id.1, &*timeouts);
        let writer = ShardWriter { client, bucket, feed_name: name, log, shard_index, timeouts };
        // A store that cannot read the bucket fences nobody, and neither does one that was slow to.
        let end = writer.read_verified_end().await?;
        if !list_neglected_shards(client, name).await?.1.contains(&shard_index)
            || self.excluded_shards.lock().insert(shard_id, None).is_some_and(|it| it.is_none())
        {
            return Ok(());
        }
        let result = match writer.write_segments(end).await {
            Err(error) if matches!(error.downcast_ref(), Some(Error::Fenced(_))) => Ok(()),
            result => result,
        };
        let standby_duration = if result.is_ok() { Duration::ZERO } else { STANDBY_DURATION };
        self.excluded_shards.lock().insert(shard_id, Some(Instant::now() + standby_duration));
        let is_same_feed = |other: &NamedFeed| other.created_ts == feed.created_ts;
        if result.is_err() && client.list_feeds().await?.iter().any(is_same_feed) {
            return result;
        }
        Ok(())
    }

    pub fn forget_dropped_feeds(&self, feeds: &[NamedFeed]) {
        let mut timeouts = self.timeouts.lock();
        timeouts.retain(|(created_ts, _), _| feeds.iter().any(|it| it.created_ts == *created_ts));
    }

    fn is_excluded(&self, shard_id: ShardId) -> bool {
        let mut shards = self.excluded_shards.lock();
        shards.retain(|_, end_time| end_time.is_none_or(|it| it > Instant::now()));
        shards.contains_key(&shard_id)
    }
}
