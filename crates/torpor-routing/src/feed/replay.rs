//! Computes and verifies a [`ChangeDigest`] by reading its changes.

use std::time::Duration;

use torpor_proto::feed::{FeedFilter, Shard};
use torpor_proto::timeline::{HistoryPosition, TimelineStatus};
use torpor_proto::{Error, KeyRange, MonotonicTime, Timestamp};

use super::change_digest::{ChangeDigest, DIGEST_INTERVAL, add_change_hash, hash_selection};
use super::options::{Subscription, normalize_ranges};
use super::{Checkpoint, Feed, FeedEvent};
use crate::network::run_until;
use crate::{Network, Router};

/// These are small, since all feeds of a store can replay at once.
const ORDER_BUFFER_BYTES: usize = 1 << 20;
const MAX_FRAME_BYTES: usize = 256 << 10;
/// A backup or an export without a digest is better than none.
const SNAPSHOT_DIGEST_TIMEOUT: Duration = Duration::from_secs(2);
/// A valid position is the usual case, and its feed must stay within 3 s at any load.
const VERIFICATION_TIMEOUT: Duration = Duration::from_millis(1500);

impl<N: Network> Router<N> {
    /// Returns the digest for the checkpoint of a snapshot of `range` at `to_ts`, unless there are no
    /// recent changes, or they cannot be read quickly.
    pub async fn compute_digest(&self, range: KeyRange, to_ts: Timestamp) -> Option<ChangeDigest> {
        let (ranges, filter) = (normalize_ranges(vec![range]).ok()?, FeedFilter::default());
        let deadline = self.compute_deadline(SNAPSHOT_DIGEST_TIMEOUT);
        let status = self.check_start_ts(to_ts, deadline).await.ok()?;
        let (from_ts, selection_hash) =
            (to_ts.saturating_sub(DIGEST_INTERVAL), hash_selection(&ranges, &filter));
        let subscription = Subscription::new_internal(ranges, filter, from_ts, status);
        let replay = Box::pin(self.hash_changes(subscription, to_ts));
        let change_hash = run_until(self.get_network(), deadline, replay).await?.ok()?;
        (change_hash != 0).then_some(ChangeDigest { from_ts, to_ts, selection_hash, change_hash })
    }

    /// Verifies the digest in the `checkpoint` of a snapshot of every key.
    pub async fn verify_snapshot_digest(
        &self,
        checkpoint: &Checkpoint,
        timeout: Duration,
    ) -> Result<(), Error> {
        let deadline = self.compute_deadline(timeout);
        let status = self.check_start_ts(checkpoint.timestamp, deadline).await?;
        self.verify_stored_checkpoint(checkpoint, async { Ok(Vec::new()) }, status, deadline).await
    }

    /// Is for a caller that continues from the plain timestamp, so that no feed verifies the digest.
    pub(super) async fn verify_stored_checkpoint(
        &self,
        checkpoint: &Checkpoint,
        ranges: impl Future<Output = Result<Vec<KeyRange>, Error>>,
        status: TimelineStatus,
        deadline: MonotonicTime,
    ) -> Result<(), Error> {
        let digest = checkpoint.get_digest().filter(|it| it.needs_replay(&status, Timestamp::ZERO));
        let Some(digest) = digest else { return Ok(()) };
        let shard = checkpoint.consumer.map_or(Shard::ALL, |consumer| consumer.shard);
        let filter = FeedFilter { shard, ..FeedFilter::default() };
        let replay = self.verify_digest(digest, normalize_ranges(ranges.await?)?, filter, status);
        run_until(self.get_network(), deadline, Box::pin(replay)).await.ok_or_else(|| {
            Error::Unavailable(format!(
                "timestamp {} precedes an outage, and its last changes could not be read to rule \
                 out a rollback; repeat the request with a longer timeout",
                checkpoint.timestamp
            ))
        })?
    }

    /// Refuses a `digest` whose changes this history provably lacks. It accepts one that it cannot read in time.
    pub(super) async fn verify_digest(
        &self,
        digest: ChangeDigest,
        ranges: Vec<KeyRange>,
        filter: FeedFilter,
        status: TimelineStatus,
    ) -> Result<(), Error> {
        if hash_selection(&ranges, &filter) != digest.selection_hash {
            return Ok(());
        }
        let filter = FeedFilter { has_old_values: false, ..filter };
        let subscription = Subscription::new_internal(ranges, filter, digest.from_ts, status);
        let replay = Box::pin(self.hash_changes(subscription, digest.to_ts));
        let deadline = self.compute_deadline(VERIFICATION_TIMEOUT);
        let Some(result) = run_until(self.get_network(), deadline, replay).await else {
            return Ok(());
        };
        match result {
            Ok(change_hash) if change_hash != digest.change_hash => {
                let position = HistoryPosition { timestamp: digest.to_ts, ..Default::default() };
                Err(position.create_abandoned_error())
            }
            // After these errors, a valid history can lack the changes too.
            Ok(_) | Err(Error::Gap(_) | Error::TooOld(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    async fn hash_changes(
        &self,
        subscription: Subscription,
        to_ts: Timestamp,
    ) -> Result<u32, Error> {
        let (mut feed, mut change_hash) = (Feed::new(self.clone(), subscription), 0);
        feed.limit_order_buffer(ORDER_BUFFER_BYTES);
        feed.limit_reads(Some(MAX_FRAME_BYTES));
        while feed.get_resolved_ts() < to_ts {
            for event in feed.read_events().await? {
                if let FeedEvent::Txn(write) = event
                    && write.commit_ts <= to_ts
                {
                    change_hash = add_change_hash(change_hash, &write);
                }
            }
        }
        Ok(change_hash)
    }
}
