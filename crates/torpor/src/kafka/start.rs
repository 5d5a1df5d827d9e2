//! Decides whether a sink may continue its topic, and with which progress.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use torpor_client::{Checkpoint, Client, Error, Timestamp};
use torpor_proto::named_feed::{FeedDefinition, FeedPurpose, RestoredFeed};
use torpor_proto::timeline::HistoryPosition;

use super::migration::{SEARCH_MARGIN, SourceSearch};
use super::progress::{Progress, RecordTimestamps};
use super::reader::{ProgressQuery, TopicState};
use super::records::RestoredFeedId;
use super::topic::Topic;
use crate::output::print_notice;

pub struct TopicCheck {
    client: Client,
    pub topic: Arc<Topic>,
    pub query: ProgressQuery,
    definition: FeedDefinition,
    /// A progress that ends at or below this timestamp is ignored.
    discarded_ts: Option<Timestamp>,
}

/// Returns the remedies for a topic whose records end at `end_ts`.
pub fn describe_remedies(end_ts: Timestamp) -> String {
    format!(
        "deliver a new feed with --initial-scan to a new topic, or continue this one regardless with \
         --discard-progress {end_ts}"
    )
}

impl TopicCheck {
    pub fn new(
        client: Client,
        topic: Arc<Topic>,
        (feed, shard): (String, u32),
        (definition, created_ts): (FeedDefinition, Timestamp),
        discarded_ts: Option<Timestamp>,
    ) -> Self {
        let created_ts = definition.find_first_created_ts().unwrap_or(created_ts);
        let min_write_time_ms = created_ts.saturating_sub(SEARCH_MARGIN).physical_ms();
        let query = ProgressQuery { feed, shard, min_write_time_ms };
        Self { client, topic, query, definition, discarded_ts }
    }

    pub fn get_restored_feed(&self) -> Option<&RestoredFeed> {
        match &self.definition.purpose {
            Some(FeedPurpose::Restored(restored)) => Some(restored),
            _ => None,
        }
    }

    pub fn get_feed_id(&self) -> RestoredFeedId {
        RestoredFeedId {
            cluster: self.client.get_topology().cluster,
            name: self.query.feed.clone(),
        }
    }

    /// Returns the progress with which a consumer at `start` continues a topic in `state`.
    pub async fn continue_progress(
        &self,
        state: &TopicState,
        start: &Checkpoint,
    ) -> Result<Progress> {
        let initial = Progress {
            feed: self.query.feed.clone(),
            shard: self.query.shard,
            epoch: state.progress.as_ref().map_or(0, |it| it.epoch),
            sequence: state.progress.as_ref().map_or(0, |it| it.sequence),
            session: start.consumer.map_or(Timestamp::MAX, |it| it.session),
            checkpoint: start.clone(),
            partition_count: state.partition_count,
            timestamps: RecordTimestamps::default(),
            handover_ts: Timestamp::ZERO,
        };
        let (restored, start_ts) = (self.get_restored_feed(), start.timestamp);
        let (timestamps, result) = match (&state.progress, restored) {
            (Some(found), _) if found.get_cluster() == start.cluster => {
                ensure!(
                    found.session <= initial.session,
                    "another sink of this shard has taken over the topic"
                );
                let result =
                    self.verify_history(found).await?.and_then(|()| found.check_start(start_ts));
                (
                    found.timestamps,
                    result.map(|()| Progress { session: initial.session, ..found.clone() }),
                )
            }
            (Some(found), _) => {
                let (result, partition_count) =
                    (found.check_handover(restored, start_ts), found.partition_count);
                (
                    found.timestamps,
                    result.map(|handover_ts| Progress {
                        handover_ts,
                        partition_count,
                        ..initial.clone()
                    }),
                )
            }
            (None, _) => {
                let mut progress = initial.clone();
                progress.partition_count =
                    state.legacy_partition_count.unwrap_or(state.partition_count);
                match restored.filter(|it| start_ts <= it.end_ts) {
                    Some(restored) => {
                        let timestamps = self.search_source(restored).await?;
                        let result = timestamps.compute_handover_ts(restored);
                        (timestamps, result.map(|handover_ts| Progress { handover_ts, ..progress }))
                    }
                    None => (RecordTimestamps::default(), Ok(progress)),
                }
            }
        };
        if self.discarded_ts.is_some_and(|it| timestamps.end_ts <= it) {
            return Ok(initial);
        }
        let result = result.and_then(|progress| {
            let (count, expected_count) = (state.partition_count, progress.partition_count);
            ensure!(
                count >= expected_count,
                "the topic has {count} partitions instead of {expected_count}"
            );
            Ok(progress)
        });
        result.or_else(|error| bail!("{error:#}; {}", describe_remedies(timestamps.end_ts)))
    }

    /// The inner error says that a rollback of every node may have lost changes of the topic.
    async fn verify_history(&self, progress: &Progress) -> Result<Result<()>> {
        let (router, timeout) = (self.client.get_router(), self.client.get_timeout());
        let Progress {
            checkpoint, timestamps: RecordTimestamps { end_ts, .. }, handover_ts, ..
        } = progress;
        let verification = async {
            self.client
                .get_feed_client()
                .verify_named_checkpoint(&progress.feed, checkpoint, timeout)
                .await?;
            // The transaction was too large to end at a checkpoint.
            let position = HistoryPosition {
                timestamp: *end_ts,
                timeline: checkpoint.timeline,
                bound_ts: Timestamp::ZERO,
            };
            Ok(*end_ts <= checkpoint.timestamp.max(*handover_ts)
                || router.check_history(position, timeout).await?.unproven_restart.is_none())
        };
        let cause = "the topic may have changes that this cluster has lost";
        match verification.await {
            Ok(true) => Ok(Ok(())),
            Ok(false) => Ok(Err(anyhow::anyhow!(
                "{cause}: every node has restarted since its changes above {}",
                checkpoint.timestamp
            ))),
            Err(error @ (Error::InvalidArgument(_) | Error::TooOld(_))) => {
                Ok(Err(error).context(cause))
            }
            Err(error) => Err(error.into()),
        }
    }

    async fn search_source(&self, restored: &RestoredFeed) -> Result<RecordTimestamps> {
        let search = SourceSearch {
            feed_id: self.get_feed_id(),
            shard: self.query.shard,
            ranges: self.definition.ranges.clone(),
            restored_ts: restored.restored_ts,
        };
        search.read_timestamps(&self.topic).await
    }
}

pub fn report_unused_partitions(state: &TopicState, progress: &Progress) {
    if state.partition_count > progress.partition_count {
        print_notice(format_args!(
            "kafka: the sink uses {} of the topic's {} partitions, since more would break the order of a \
             key's changes; --discard-progress uses all",
            progress.partition_count, state.partition_count
        ));
    }
}
