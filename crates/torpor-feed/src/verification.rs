//! Decides whether a position that precedes a restart belongs to this history. It accepts only a proof.

use std::time::Duration;

use futures::channel::mpsc::UnboundedSender;
use torpor_proto::disaster::Gap;
use torpor_proto::feed::{FeedFilter, Shard, SubscriptionOwner};
use torpor_proto::keys::{merge_ranges, subtract_ranges};
use torpor_proto::named_feed::ChangeTotal;
use torpor_proto::timeline::{
    LEGACY_DIGEST_INTERVAL, Restart, TimelineId, TimelineStatus, UnprovenRestart,
};
use torpor_proto::{Error, KeyRange};
use torpor_routing::Network;

use super::change_digest::hash_selection;
use super::options::Subscription;
use super::progress::Progress;
use super::replay::Replay;
use super::restored::list_consumed_ranges;
use super::{ChangeDigest, Checkpoint};
use crate::FeedClient;

/// A checkpoint of release 0.2.0 without a digest is compared with the commits this close to the bound.
const LEGACY_IDLE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) enum FeedKeys {
    /// Normalized.
    Ranges(Vec<KeyRange>),
    Named {
        name: String,
        readable_ranges: Option<Vec<KeyRange>>,
    },
}

/// A position, and the feed that is to continue from it.
pub(crate) struct Verification {
    pub checkpoint: Checkpoint,
    /// What the digest of `checkpoint` covers.
    pub progress: Progress,
    pub keys: FeedKeys,
    pub filter: FeedFilter,
    /// See [`FeedClient::replay_changes`].
    pub stall_sender: Option<UnboundedSender<()>>,
}

impl Verification {
    pub fn new(checkpoint: &Checkpoint, keys: FeedKeys, filter: FeedFilter) -> Self {
        let progress = Progress::new(checkpoint.timestamp, checkpoint.list_progress());
        Self { checkpoint: checkpoint.clone(), progress, keys, filter, stall_sender: None }
    }

    /// Release 0.2.0 left the digest out if a feed had delivered no recent change.
    fn infer_legacy_digest(&self, restart: Restart, ranges: &[KeyRange]) -> Option<ChangeDigest> {
        let Checkpoint { timestamp, scan_key, delivered_spans, .. } = &self.checkpoint;
        let from_ts = (timestamp.saturating_sub(LEGACY_DIGEST_INTERVAL))
            .max(restart.reached_ts.saturating_sub(LEGACY_IDLE_INTERVAL));
        let selection_hash = hash_selection(ranges, &self.checkpoint.list_filters(&self.filter)[0]);
        let digest =
            ChangeDigest::new(from_ts, from_ts.max(self.checkpoint.bound_ts), selection_hash);
        (scan_key.is_none() && delivered_spans.is_empty())
            .then_some(ChangeDigest { total_hash: None, ..digest })
    }

    fn format_verification_error(&self, reason: &str) -> String {
        let timestamp = self.checkpoint.timestamp;
        format!(
            "timestamp {timestamp} may be from an abandoned history: the cluster has restarted since, and \
             {reason}; if no node was rolled back, continue a feed from the plain timestamp \
             {timestamp}, and otherwise start a new feed, export or full backup"
        )
    }

    /// The consumer must then replace all of its keys, so it keeps nothing of an abandoned history.
    fn is_covered_by(&self, gaps: &[Gap], ranges: &[KeyRange]) -> bool {
        let max_ts = self.progress.max_ts;
        let spans = gaps.iter().filter(|gap| gap.to_ts > max_ts).flat_map(|gap| &gap.spans);
        let gap_ranges = spans.filter(|span| span.from_ts < max_ts).map(|span| span.range.clone());
        subtract_ranges(ranges, &merge_ranges(gap_ranges.collect())).is_empty()
    }
}

impl<N: Network> FeedClient<'_, N> {
    /// Refuses the `checkpoint` of a snapshot of every key unless it is provably from this history, whose
    /// current timeline it returns.
    pub async fn verify_snapshot(
        self,
        checkpoint: &Checkpoint,
        timeout: Duration,
    ) -> Result<TimelineId, Error> {
        checkpoint.validate_for_cluster(self.router.get_topology().cluster)?;
        let keys = FeedKeys::Ranges(vec![KeyRange::default()]);
        Ok(self.verify_checkpoint(checkpoint, keys, FeedFilter::default(), timeout).await?.timeline)
    }

    /// Refuses the `checkpoint` of a consumer of the feed `name` unless it is provably from this history.
    pub async fn verify_named_checkpoint(
        self,
        name: &str,
        checkpoint: &Checkpoint,
        timeout: Duration,
    ) -> Result<(), Error> {
        let keys = FeedKeys::Named { name: name.into(), readable_ranges: None };
        self.verify_checkpoint(checkpoint, keys, FeedFilter::default(), timeout).await.map(drop)
    }

    /// `timeout` limits each step, so the replay of a busy feed can take longer.
    pub(crate) async fn verify_checkpoint(
        self,
        checkpoint: &Checkpoint,
        keys: FeedKeys,
        filter: FeedFilter,
        timeout: Duration,
    ) -> Result<TimelineStatus, Error> {
        let status = self.router.check_history(checkpoint.get_history_position(), timeout).await?;
        Box::pin(self.verify_position(
            &Verification::new(checkpoint, keys, filter),
            status,
            timeout,
        ))
        .await
    }

    /// Returns `status` without its `unproven_restart`.
    pub(crate) async fn verify_position(
        self,
        verification: &Verification,
        mut status: TimelineStatus,
        timeout: Duration,
    ) -> Result<TimelineStatus, Error> {
        let Some(UnprovenRestart { restart, is_legacy }) = status.unproven_restart.take() else {
            return Ok(status);
        };
        let Verification { checkpoint, progress, stall_sender, .. } = verification;
        let (ranges, acknowledged) = self.resolve_keys(verification, timeout).await?;
        let owner = Some(match &verification.keys {
            FeedKeys::Ranges(_) => SubscriptionOwner::PROBES,
            FeedKeys::Named { name, .. } => SubscriptionOwner::from_feed_name(name),
        });
        let infer_digest =
            || verification.infer_legacy_digest(restart, &ranges).filter(|_| is_legacy);
        let digest = checkpoint.get_digest().or_else(infer_digest);
        let create_verification_error =
            |reason| Error::InvalidArgument(verification.format_verification_error(reason));
        let refusal = 'proof: {
            let Some(digest) = digest.filter(|it| restart.has_reached(it.bound_ts)) else {
                // Lost stores can have served it, and their gaps exist only once the regions serve again.
                let filter = FeedFilter { shard: Shard::NONE, ..FeedFilter::default() };
                let start_ts = status.current_ts.previous();
                let probe =
                    Subscription::new(ranges.clone(), filter, start_ts, status.clone(), owner);
                self.replay_changes(
                    probe,
                    Replay::new(Progress::new(status.current_ts, std::iter::empty())),
                    None,
                    timeout,
                )
                .await?;
                break 'proof create_verification_error(
                    "no disk shows that the cluster had reached it",
                );
            };
            // The feed has stored this very position, possibly from a feed with other keys.
            let is_stored = acknowledged.is_some_and(|total| {
                total.timestamp == progress.max_ts && Some(total.total_hash) == digest.total_hash
            });
            if progress.max_ts <= digest.from_ts || is_stored {
                return Ok(status);
            }
            let Some(filter) = checkpoint.find_filter(digest, &ranges, &verification.filter) else {
                break 'proof create_verification_error(
                    "only a feed with its keys and skipped origins can verify it",
                );
            };
            let mut refusal = match checkpoint.get_digest() {
                Some(_) => checkpoint.get_history_position().create_abandoned_error(),
                // Its feed can have started after the changes that the inferred digest lacks.
                None => create_verification_error(
                    "release 0.2.0 has recorded no digest of its last changes",
                ),
            };
            for (from_ts, expected_hash) in digest.list_expected_hashes(acknowledged) {
                let subscription = Subscription::new(
                    ranges.clone(),
                    filter.clone(),
                    from_ts,
                    status.clone(),
                    owner,
                );
                let replay = Replay::new(progress.clone());
                match self
                    .replay_changes(subscription, replay, stall_sender.as_ref(), timeout)
                    .await
                {
                    Ok(hash) if hash == expected_hash => return Ok(status),
                    Ok(_) => {}
                    Err(Error::TooOld(_)) => {
                        let reason = "the changes that would verify it have been collected";
                        refusal = Error::TooOld(verification.format_verification_error(reason));
                    }
                    Err(error) => return Err(error),
                }
            }
            refusal
        };
        let gaps = self.router.list_gaps(&ranges, timeout).await?;
        if verification.is_covered_by(&gaps, &ranges) {
            return Ok(status);
        }
        match gaps.iter().any(|gap| gap.to_ts > checkpoint.timestamp) {
            true => Err(create_verification_error(
                "a disaster recovery may have lost the changes that would verify it",
            )),
            false => Err(refusal),
        }
    }

    async fn resolve_keys(
        self,
        verification: &Verification,
        timeout: Duration,
    ) -> Result<(Vec<KeyRange>, Option<ChangeTotal>), Error> {
        let (name, readable_ranges) = match verification.keys.clone() {
            FeedKeys::Ranges(ranges) => return Ok((ranges, None)),
            FeedKeys::Named { name, readable_ranges } => (name, readable_ranges),
        };
        let shard_index = verification.checkpoint.get_shard().index;
        let deadline = self.router.compute_deadline(timeout);
        let (definition, total) =
            self.fetch_shard(&name, shard_index, readable_ranges, deadline).await?;
        let offset = verification.checkpoint.compute_total_offset(&name);
        let total =
            total.map(|it| ChangeTotal { total_hash: it.total_hash.wrapping_sub(offset), ..it });
        Ok((list_consumed_ranges(&definition)?, total))
    }
}
