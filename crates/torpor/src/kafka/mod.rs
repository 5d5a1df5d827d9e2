//! Delivers a shard of a named feed to a Kafka topic, at least once.
//!
//! One rule keeps the topic right: a sink fences the earlier producers, reads the progress that the topic states,
//! and writes only if its feed continues that progress. Then three steps run concurrently:
//!
//! 1. Queue the records and the checkpoints of the feed.
//! 2. Commit them in transactions, each with the new progress.
//! 3. Acknowledge the committed checkpoints in the cluster.

mod config;
mod migration;
mod producer;
mod progress;
mod reader;
mod records;
mod start;
mod topic;
mod writer;

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::{Stream, TryStreamExt};
use tokio::sync::{Semaphore, mpsc, watch};
use torpor_api::v1;
use torpor_api::v1::feed_event::Event;
use torpor_client::{Checkpoint, Client, Error, Timestamp};

pub use self::config::{TopicUrl, build_config};
use self::progress::{Progress, RecordTimestamps};
use self::records::Record;
pub use self::records::{RecordEncoder, RecordFormat};
pub use self::start::TopicCheck;
use self::start::{describe_remedies, report_unused_partitions};
pub use self::topic::Topic;
use self::writer::{Entry, ExclusiveProducer, QueuedEntry, Writer};
use crate::commands::feed::format_gap;
use crate::format::JsonObject;

/// While the queue is full, the feed is not read and learns of no fence, so the sink asks this often.
const REPORT_INTERVAL: Duration = Duration::from_millis(500);

pub struct Sink {
    pub client: Client,
    pub check: TopicCheck,
    /// Identifies the consumer.
    pub start: Checkpoint,
    pub encoder: RecordEncoder,
    /// The shortest time between two resolved timestamps.
    pub resolved_interval: Duration,
    /// The end of the last accepted gap. A lower resolved record could follow a part of that gap's rescan, by
    /// this sink or by its predecessor, when the consumer lacks the other rows.
    pub min_resolved_ts: u64,
}

/// Encodes the events of the feed for the writer.
struct EntryQueue<'a> {
    sink: &'a Sink,
    partition_count: u32,
    handover_ts: Timestamp,
    free_bytes: Arc<Semaphore>,
    entries: mpsc::UnboundedSender<QueuedEntry>,
    /// The feed's status shows it as `sent_ts`.
    received_ts: &'a AtomicU64,
}

impl Sink {
    /// Runs until `events` ends and its last checkpoint is acknowledged, or until a failure.
    pub async fn deliver_feed(
        &self,
        events: impl Stream<Item = Result<Vec<Event>, Error>>,
    ) -> Result<()> {
        let received_ts = AtomicU64::new(self.start.timestamp.0);
        let steps = async {
            let TopicCheck { topic, query, .. } = &self.check;
            let producer = ExclusiveProducer::start(topic, query).await?;
            let progress = self.check.continue_progress(&producer.state, &self.start).await?;
            report_unused_partitions(&producer.state, &progress);
            let Progress { partition_count, handover_ts, .. } = progress;
            let ((entries, entry_receiver), (sender, committed)) =
                (mpsc::unbounded_channel(), watch::channel(None));
            let free_bytes = Arc::new(Semaphore::new(topic.config.max_queue_bytes));
            let queue = EntryQueue {
                sink: self,
                partition_count,
                handover_ts,
                free_bytes,
                entries,
                received_ts: &received_ts,
            };
            let writer = Writer::new(topic.clone(), query.clone(), progress);
            let (feed_result, ..) = tokio::try_join!(
                queue.add_events(events),
                writer.write_entries(producer, entry_receiver, self.resolved_interval, sender),
                self.acknowledge_checkpoints(committed),
            )?;
            Ok(feed_result?)
        };
        tokio::select! {
            result = steps => result,
            Err(error) = self.wait_for_fence(&received_ts) => Err(error.into()),
        }
    }

    async fn acknowledge_checkpoints(
        &self,
        mut committed: watch::Receiver<Option<Checkpoint>>,
    ) -> Result<()> {
        let mut last_result = Ok(());
        while committed.changed().await.is_ok() {
            let checkpoint =
                committed.borrow_and_update().clone().expect("only the first value is empty");
            // The next checkpoint replaces one whose acknowledgement has timed out.
            last_result =
                match self.client.acknowledge_feed(&self.encoder.feed_name, &checkpoint).await {
                    Err(error) if !error.is_retryable() => return Err(error.into()),
                    result => result,
                };
        }
        Ok(last_result?)
    }

    async fn wait_for_fence(&self, received_ts: &AtomicU64) -> Result<Infallible, Error> {
        let (feeds, mut checkpoint) = (self.client.get_feed_client(), self.start.clone());
        loop {
            tokio::time::sleep(REPORT_INTERVAL).await;
            // A feed that advances sends its own reports.
            let previous_ts =
                std::mem::replace(&mut checkpoint.timestamp, Timestamp(received_ts.load(Relaxed)));
            if previous_ts == checkpoint.timestamp
                && let Err(error) = feeds
                    .report_feed_progress(
                        &self.encoder.feed_name,
                        &checkpoint,
                        self.client.get_timeout(),
                    )
                    .await
                && !error.is_retryable()
            {
                return Err(error);
            }
        }
    }
}

impl EntryQueue<'_> {
    /// The inner error is the feed's. It lets the other steps finish, so that the next start is at a gap.
    async fn add_events(
        self,
        events: impl Stream<Item = Result<Vec<Event>, Error>>,
    ) -> Result<Result<(), Error>> {
        let mut events = std::pin::pin!(events);
        loop {
            let batch = match events.try_next().await {
                Ok(Some(batch)) => batch,
                Ok(None) => return Ok(Ok(())),
                Err(error @ Error::Gap(_)) => return Ok(Err(error)),
                Err(error) => return Err(error.into()),
            };
            for event in batch {
                self.add_event(event).await?;
            }
            // A feed that is behind always has events, and the other steps share this task.
            tokio::task::yield_now().await;
        }
    }

    async fn add_event(&self, event: Event) -> Result<()> {
        let (encoder, partition_count) = (&self.sink.encoder, self.partition_count);
        match event {
            Event::Txn(mut txn) => {
                let timestamps = self.order_after_source(&mut txn)?;
                for change in &txn.changes {
                    for record in encoder.encode_change(&txn, change) {
                        self.add_record(Some(&change.key), record, timestamps).await;
                    }
                }
            }
            Event::Row(row) => {
                let timestamps = RecordTimestamps::from_write(Timestamp(row.commit_ts));
                self.add_record(Some(&row.key), encoder.encode_row(&row), timestamps).await;
            }
            Event::Gap(gap) if gap.accepted => {
                let timestamps = RecordTimestamps::from_write(Timestamp(gap.to_ts));
                let object = format_gap(gap).add("partition_count", partition_count);
                self.add_record(None, encoder.encode_control("gap", object), timestamps).await;
            }
            Event::Resolved(v1::Resolved { ts, checkpoint }) => {
                self.received_ts.store(ts, Relaxed);
                let record = (ts >= self.sink.min_resolved_ts).then(|| {
                    let object =
                        JsonObject::default().add("type", "resolved").add("ts", ts.to_string());
                    encoder
                        .encode_control("resolved", object.add("partition_count", partition_count))
                });
                self.add_checkpoint(&checkpoint, record).await?;
            }
            Event::ScanProgress(progress) => {
                self.add_checkpoint(&progress.checkpoint, None).await?
            }
            // The feed ends at this gap. The others belong to per-region delivery.
            Event::Gap(_)
            | Event::Region(_)
            | Event::RegionResolved(_)
            | Event::GroupResolved(_) => {}
        }
        Ok(())
    }

    /// After a restore, the old cluster's records can cover the timestamp of `txn`. Both clusters expire the
    /// restored rows at any time after their deadlines, so an expiry gets a later timestamp, and a write is refused.
    fn order_after_source(&self, txn: &mut v1::FeedTxn) -> Result<RecordTimestamps> {
        let is_expiry = txn.changes.iter().all(|it| it.expired);
        if (self.sink.encoder.replay_end_ts.0 + 1..=self.handover_ts.0).contains(&txn.commit_ts) {
            ensure!(
                is_expiry,
                "the old cluster's sink has resolved the topic up to {}, but the topic lacks this cluster's \
                 change at {}; {}",
                self.handover_ts.previous(),
                txn.commit_ts,
                describe_remedies(self.handover_ts)
            );
            txn.commit_ts = self.handover_ts.0;
        }
        Ok(match is_expiry {
            true => RecordTimestamps::from_end(Timestamp(txn.commit_ts)),
            false => RecordTimestamps::from_write(Timestamp(txn.commit_ts)),
        })
    }

    /// Without a `key`, the record goes to every partition.
    async fn add_record(&self, key: Option<&[u8]>, record: Record, timestamps: RecordTimestamps) {
        let (partition, bytes) =
            (key.map(|it| crc32fast::hash(it) % self.partition_count), record.estimate_bytes());
        self.add_entry(Entry::Record { partition, record: record.into(), timestamps }, bytes).await;
    }

    async fn add_checkpoint(&self, text: &str, record: Option<Record>) -> Result<()> {
        let entry = Entry::Checkpoint(Box::new(text.parse()?), record.map(Arc::new));
        self.add_entry(entry, text.len()).await;
        Ok(())
    }

    async fn add_entry(&self, entry: Entry, bytes: usize) {
        let bytes = self.sink.check.topic.config.count_queue_bytes(bytes);
        let permit = self.free_bytes.clone().acquire_many_owned(bytes).await;
        // A writer that has failed ends the sink with its own error.
        _ = self.entries.send((entry, permit.expect("the semaphore is never closed")));
    }
}
