//! Divides the sink's queue into transactions, and repeats each one until Kafka has committed it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use tokio::sync::{OwnedSemaphorePermit, mpsc, watch};
use tokio::time::{Instant, sleep_until};
use torpor_client::Checkpoint;

use super::producer::{NEW_TOPIC_REMEDY, Producer, Transaction};
use super::progress::{Progress, RecordTimestamps};
use super::reader::{ProgressQuery, TopicState};
use super::records::Record;
use super::topic::{Failure, Topic, drop_in_background, run_blocking};

/// The sink stops after this many consecutive responses with too few partitions. A single one can be outdated.
const MAX_LOW_PARTITION_COUNTS: u32 = 3;

pub enum Entry {
    Record {
        /// `None` means every partition.
        partition: Option<u32>,
        record: Arc<Record>,
        timestamps: RecordTimestamps,
    },
    /// Every earlier change precedes it. It has a resolved record, except during a scan or within a gap.
    Checkpoint(Box<Checkpoint>, Option<Arc<Record>>),
}

/// The permit stands for the entry's bytes.
pub type QueuedEntry = (Entry, OwnedSemaphorePermit);

/// The only producer whose records the brokers accept.
pub struct ExclusiveProducer {
    producer: Producer,
    /// No other producer can have changed it.
    pub state: TopicState,
}

impl ExclusiveProducer {
    pub async fn start(topic: &Arc<Topic>, query: &ProgressQuery) -> Result<Self> {
        loop {
            let (owned_topic, ProgressQuery { feed, shard, .. }) = (topic.clone(), query.clone());
            match run_blocking(move || Producer::start(owned_topic, &feed, shard)).await {
                Ok(producer) => {
                    return Ok(Self { producer, state: query.read_state(topic).await? });
                }
                Err(failure) => failure.wait_for_retry().await?,
            }
        }
    }
}

pub struct Writer {
    topic: Arc<Topic>,
    query: ProgressQuery,
    /// Covers every record that the topic can have.
    progress: Progress,
    /// That of the progress from which this sink has started.
    start_version: (u64, u64),
    end_offsets: Vec<i64>,
    pending: VecDeque<QueuedEntry>,
    pending_bytes: usize,
    /// Of a transaction. It falls after a failure, since a slow link could never carry the same records in time.
    max_bytes: usize,
}

impl Writer {
    pub fn new(topic: Arc<Topic>, query: ProgressQuery, progress: Progress) -> Self {
        Self {
            start_version: progress.get_version(),
            end_offsets: vec![0; progress.partition_count as usize],
            pending: VecDeque::new(),
            pending_bytes: 0,
            max_bytes: topic.config.get_max_transaction_bytes(),
            topic,
            query,
            progress: Progress { epoch: progress.epoch + 1, ..progress },
        }
    }

    /// Runs until `entries` ends and its last checkpoint is committed. Passes the checkpoints to `committed`, at
    /// most one in each `resolved_interval`.
    pub async fn write_entries(
        mut self,
        ExclusiveProducer { mut producer, .. }: ExclusiveProducer,
        mut entries: mpsc::UnboundedReceiver<QueuedEntry>,
        resolved_interval: Duration,
        committed: watch::Sender<Option<Checkpoint>>,
    ) -> Result<()> {
        let mut resolved_time = Instant::now();
        loop {
            while let Ok(entry) = entries.try_recv() {
                self.add_entry(entry);
            }
            let is_ended = entries.is_closed() && entries.is_empty();
            let is_due = is_ended || resolved_time <= Instant::now();
            let Some(entry_count) = self.count_ready_entries(is_due) else {
                if is_ended {
                    return Ok(());
                }
                tokio::select! {
                    entry = entries.recv() => entry.into_iter().for_each(|it| self.add_entry(it)),
                    () = sleep_until(resolved_time), if !is_due => {}
                }
                continue;
            };
            let start_time = Instant::now();
            let (transaction, checkpoint) = self.build_transaction(entry_count, is_due);
            if transaction.records.iter().all(Vec::is_empty) {
                // The feed must not pass the topic's progress, so this checkpoint is not acknowledged.
                self.remove_entries(entry_count);
                continue;
            }
            let result;
            (result, producer) =
                run_blocking(move || (producer.commit_transaction(&transaction), producer)).await;
            match result {
                Ok(end_offsets) => self.end_offsets = end_offsets,
                Err(failure) => {
                    drop_in_background(producer);
                    producer = self.replace_producer(failure).await?;
                    continue;
                }
            }
            self.max_bytes =
                (2 * self.max_bytes).min(self.topic.config.get_max_transaction_bytes());
            // A checkpoint that is not due stays, and a later one replaces it.
            self.remove_entries(entry_count - usize::from(checkpoint.is_some() && !is_due));
            if is_due && checkpoint.is_some() {
                resolved_time = start_time + resolved_interval;
                committed.send_replace(checkpoint);
            }
        }
    }

    fn add_entry(&mut self, entry: QueuedEntry) {
        let is_checkpoint = |it: &QueuedEntry| matches!(it.0, Entry::Checkpoint(..));
        if is_checkpoint(&entry)
            && let Some((_, permit)) = self.pending.pop_back_if(|it| is_checkpoint(it))
        {
            self.pending_bytes -= permit.num_permits();
        }
        self.pending_bytes += entry.1.num_permits();
        self.pending.push_back(entry);
    }

    fn remove_entries(&mut self, count: usize) {
        self.pending_bytes -=
            self.pending.drain(..count).map(|it| it.1.num_permits()).sum::<usize>();
    }

    /// Returns the length of the next transaction. If it can, that ends at a checkpoint, which lets a later
    /// sink verify every change of the topic.
    fn count_ready_entries(&self, is_resolved_due: bool) -> Option<usize> {
        let (mut bytes, mut checkpoint_count, mut has_record) = (0, None, false);
        for (count, (entry, permit)) in (1..).zip(&self.pending) {
            bytes += permit.num_permits();
            match entry {
                Entry::Record { .. } => has_record = true,
                Entry::Checkpoint(..) if has_record || is_resolved_due => {
                    checkpoint_count = Some(count)
                }
                Entry::Checkpoint(..) => {}
            }
            if has_record && bytes >= self.max_bytes {
                return checkpoint_count.or(Some(count));
            }
        }
        checkpoint_count
    }

    /// Also returns the checkpoint at which the first `entry_count` entries end, if they do.
    fn build_transaction(
        &mut self,
        entry_count: usize,
        is_resolved_due: bool,
    ) -> (Transaction, Option<Checkpoint>) {
        let (mut records, mut last_checkpoint) = (vec![Vec::new(); self.end_offsets.len()], None);
        for (count, (entry, _)) in (1..=entry_count).zip(&self.pending) {
            let (partition, record) = match entry {
                Entry::Record { partition, record, timestamps } => {
                    self.progress.timestamps.merge(*timestamps);
                    (*partition, record)
                }
                Entry::Checkpoint(checkpoint, record) => {
                    self.progress.add_checkpoint(checkpoint);
                    last_checkpoint = (count == entry_count).then(|| (**checkpoint).clone());
                    match record {
                        Some(record) if is_resolved_due && count == entry_count => (None, record),
                        _ => continue,
                    }
                }
            };
            match partition {
                Some(partition) => records[partition as usize].push(record.clone()),
                None => records.iter_mut().for_each(|it| it.push(record.clone())),
            }
        }
        self.progress.sequence += 1;
        let (progress, end_offsets) = (self.progress.clone(), self.end_offsets.clone());
        (Transaction { records, progress, end_offsets }, last_checkpoint)
    }

    /// The failure can be a fence, so the topic is read before this sink fences any other, and again afterwards.
    async fn replace_producer(&mut self, failure: Failure) -> Result<Producer> {
        failure.wait_for_retry().await?;
        self.max_bytes = (self.max_bytes.min(self.pending_bytes) / 2).max(1);
        let expected_count = self.progress.partition_count;
        for attempt in 1.. {
            let state = self.query.read_state(&self.topic).await?;
            let count = state.partition_count;
            if count >= expected_count {
                self.adopt_progress(state.progress)?;
                break;
            }
            let problem = format!("the topic has {count} partitions instead of {expected_count}");
            ensure!(attempt < MAX_LOW_PARTITION_COUNTS, "{problem}, {NEW_TOPIC_REMEDY}");
            Failure::Transient(problem).wait_for_retry().await?;
        }
        let ExclusiveProducer { producer, state } =
            ExclusiveProducer::start(&self.topic, &self.query).await?;
        self.adopt_progress(state.progress)?;
        self.progress.epoch += 1;
        Ok(producer)
    }

    /// Fails if a sink other than this one's predecessor has written since the start.
    fn adopt_progress(&mut self, found: Option<Progress>) -> Result<()> {
        let Some(found) = found.filter(|it| it.get_version() > self.start_version) else {
            return Ok(());
        };
        if found.get_cluster() != self.progress.get_cluster() {
            bail!(
                "a sink of cluster {} has taken over the topic; stop one of the two permanently",
                found.get_cluster()
            );
        }
        ensure!(
            found.session <= self.progress.session,
            "another sink of this shard has taken over the topic"
        );
        (self.progress.epoch, self.progress.sequence) =
            self.progress.get_version().max(found.get_version());
        self.progress.timestamps.merge(found.timestamps);
        self.progress.add_checkpoint(&found.checkpoint);
        Ok(())
    }
}
