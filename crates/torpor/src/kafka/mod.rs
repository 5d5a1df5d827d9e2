//! Delivers a shard of a named feed to a Kafka topic, at least once.
//!
//! Three steps run concurrently, so that none waits for the round trip of a later one:
//!
//! 1. Queue the records of each event. Those between two checkpoints form a group.
//! 2. Once Kafka has acknowledged every group up to a checkpoint, send its resolved timestamp to every partition.
//! 3. Once Kafka has acknowledged that too, acknowledge the checkpoint in the cluster.

mod client;
mod config;
mod decoding;
mod lost_changes;
mod producer;
mod records;
mod session;
mod transmissions;

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::{Stream, TryStreamExt};
use tokio::sync::{mpsc, watch};
use tokio::time::sleep;
use torpor_api::v1::feed_event::Event;
use torpor_client::Error;

use self::client::MetadataError;
pub use self::config::{TopicUrl, build_producer_config};
pub use self::lost_changes::LostChangeSearch;
pub use self::producer::Producer;
use self::producer::{GroupCompletion, RecordsLost, create_group};
pub use self::records::{RecordEncoder, RecordFormat, RestoredFeedId};
pub use self::session::Session;
use crate::commands::feed::format_gap;
use crate::format::JsonObject;
use crate::output::print_notice;

/// During an outage of Kafka, the feed pauses after this many checkpoints if the producer's queue is not full yet.
const MAX_PENDING_GROUPS: usize = 4096;
const METADATA_INTERVAL: Duration = Duration::from_secs(10);
/// The sink stops after this many consecutive responses with too few partitions. A single one can be outdated.
const MAX_LOW_RESPONSE_COUNT: u32 = 3;

/// Follows the symptom of a topic that has lost its records.
const NEW_TOPIC_REMEDY: &str = "so it has probably been deleted and created again, and may hold a \
    resolved record that covers deleted changes; create it once more while no sink runs, and start the \
    sink, after `torpor feed seek` if the topic needs earlier changes";

pub struct Sink {
    pub session: Session,
    pub producer: Producer,
    pub encoder: RecordEncoder,
    /// The shortest time between two resolved timestamps.
    pub resolved_interval: Duration,
    /// The end of the last accepted gap. A lower resolved record could follow a part of that gap's rescan, by
    /// this sink or by its predecessor, when the consumer lacks the other rows.
    pub min_resolved_ts: u64,
}

#[derive(Clone)]
struct Position {
    checkpoint: String,
    /// `None` during the initial scan.
    resolved_ts: Option<u64>,
}

impl Sink {
    /// Runs until `events` ends and its last checkpoint is acknowledged, or until a failure.
    pub async fn deliver_feed(
        &self,
        events: impl Stream<Item = Result<Vec<Event>, Error>>,
    ) -> Result<()> {
        let (group_sender, groups) = mpsc::channel(MAX_PENDING_GROUPS);
        let (delivered_sender, delivered) = watch::channel(None);
        let (published_sender, published) = watch::channel(None);
        let steps = async {
            let (feed_result, ..) = tokio::try_join!(
                self.queue_records(events, group_sender),
                self.confirm_groups(groups, delivered_sender),
                self.publish_resolved(delivered, published_sender),
                self.acknowledge_checkpoints(published),
            )?;
            Ok(feed_result?)
        };
        let result = tokio::select! {
            result = steps => result,
            Err(error) = self.producer.write_records(&self.session) => Err(error),
            Err(error) = self.session.wait_for_fence() => Err(error.into()),
            Err(error) = self.follow_partition_count() => Err(error),
        };
        let Some(loss) = result.as_ref().err().and_then(|it| it.downcast_ref::<RecordsLost>())
        else {
            return result;
        };
        let count = self.producer.refresh_partition_count(METADATA_INTERVAL).await;
        let problem = count.ok().and_then(|count| self.describe_missing_partitions(count));
        bail!("{}, {NEW_TOPIC_REMEDY}", problem.unwrap_or_else(|| loss.to_string()))
    }

    fn describe_missing_partitions(&self, count: u32) -> Option<String> {
        let expected_count = self.producer.get_partition_count();
        (count < expected_count)
            .then(|| format!("the topic has {count} partitions instead of {expected_count}"))
    }

    /// The inner error is the feed's. It lets the other steps finish, so that the next start is at a gap.
    async fn queue_records(
        &self,
        events: impl Stream<Item = Result<Vec<Event>, Error>>,
        groups: mpsc::Sender<(GroupCompletion, Position)>,
    ) -> Result<Result<(), Error>> {
        let Self { producer, encoder, .. } = self;
        let (mut events, mut group) = (std::pin::pin!(events), create_group());
        loop {
            let batch = match events.try_next().await {
                Ok(Some(batch)) => batch,
                Ok(None) => return Ok(Ok(())),
                Err(error @ Error::Gap(_)) => return Ok(Err(error)),
                Err(error) => return Err(error.into()),
            };
            for event in batch {
                let position = match event {
                    Event::Txn(txn) => {
                        for change in &txn.changes {
                            for record in encoder.encode_change(&txn, change) {
                                producer.send_record(&change.key, record, &group.0).await;
                            }
                        }
                        continue;
                    }
                    Event::Row(row) => {
                        producer.send_record(&row.key, encoder.encode_row(&row), &group.0).await;
                        continue;
                    }
                    Event::Gap(gap) if gap.accepted => {
                        let partition_count = producer.get_partition_count();
                        let object = format_gap(gap).add("partition_count", partition_count);
                        let record = encoder.encode_control("gap", object);
                        producer.broadcast_record(&record, partition_count, &group.0).await;
                        continue;
                    }
                    Event::Resolved(it) => {
                        self.session.set_received_ts(it.ts);
                        Position { checkpoint: it.checkpoint, resolved_ts: Some(it.ts) }
                    }
                    Event::ScanProgress(it) => {
                        Position { checkpoint: it.checkpoint, resolved_ts: None }
                    }
                    // The feed ends at this gap. The others belong to per-region delivery.
                    Event::Gap(_)
                    | Event::Region(_)
                    | Event::RegionResolved(_)
                    | Event::GroupResolved(_) => continue,
                };
                let (_, completion) = std::mem::replace(&mut group, create_group());
                groups.send((completion, position)).await?;
            }
            // A feed that is behind always has events, and the other steps share this task.
            tokio::task::yield_now().await;
        }
    }

    async fn confirm_groups(
        &self,
        mut groups: mpsc::Receiver<(GroupCompletion, Position)>,
        delivered: watch::Sender<Option<Position>>,
    ) -> Result<()> {
        while let Some((completion, position)) = groups.recv().await {
            completion.wait_for_acknowledgements().await;
            delivered.send_replace(Some(position));
        }
        Ok(())
    }

    async fn publish_resolved(
        &self,
        mut delivered: watch::Receiver<Option<Position>>,
        published: watch::Sender<Option<Position>>,
    ) -> Result<()> {
        while let Some(position) = receive_latest(&mut delivered).await {
            let interval = sleep(self.resolved_interval);
            if let Some(resolved_ts) = position.resolved_ts.filter(|it| *it >= self.min_resolved_ts)
            {
                self.producer.verify_end_offset().await?;
                // It tells a consumer that partitions have been added.
                let partition_count = self.producer.get_partition_count();
                let object = JsonObject::default()
                    .add("type", "resolved")
                    .add("ts", resolved_ts.to_string())
                    .add("partition_count", partition_count);
                let (group, completion) = create_group();
                let record = self.encoder.encode_control("resolved", object);
                self.producer.broadcast_record(&record, partition_count, &group).await;
                drop(group);
                completion.wait_for_acknowledgements().await;
            }
            published.send_replace(Some(position));
            interval.await;
        }
        Ok(())
    }

    async fn acknowledge_checkpoints(
        &self,
        mut published: watch::Receiver<Option<Position>>,
    ) -> Result<()> {
        let mut last_result = Ok(());
        while let Some(Position { checkpoint, .. }) = receive_latest(&mut published).await {
            // The next checkpoint replaces one whose acknowledgement has timed out.
            last_result = match self.session.acknowledge_checkpoint(&checkpoint.parse()?).await {
                Err(error) if !error.is_retryable() => return Err(error.into()),
                result => result,
            };
        }
        Ok(last_result?)
    }

    /// Fails if the topic has lost partitions, whose records librdkafka would neither deliver nor fail.
    async fn follow_partition_count(&self) -> Result<Infallible> {
        let (producer, mut low_response_count) = (&self.producer, 0);
        loop {
            sleep(METADATA_INTERVAL).await;
            match producer.refresh_partition_count(METADATA_INTERVAL).await {
                Ok(count) => {
                    let Some(problem) = (self.describe_missing_partitions(count))
                        .filter(|_| !producer.has_acknowledgement_from(count, METADATA_INTERVAL))
                    else {
                        low_response_count = 0;
                        continue;
                    };
                    low_response_count += 1;
                    ensure!(
                        low_response_count < MAX_LOW_RESPONSE_COUNT,
                        "{problem}, {NEW_TOPIC_REMEDY}"
                    );
                    print_notice(format_args!("kafka: {problem}; retrying"));
                }
                Err(error @ MetadataError::TopicError(..)) => {
                    print_notice(format_args!("kafka: {error}"));
                }
                // The client itself reports an outage.
                Err(MetadataError::NoResponse(..)) => {}
            }
        }
    }
}

/// Returns `None` once the sender has ended, and its last position has been returned.
async fn receive_latest(positions: &mut watch::Receiver<Option<Position>>) -> Option<Position> {
    positions.changed().await.ok()?;
    positions.borrow_and_update().clone()
}
