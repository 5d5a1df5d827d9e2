//! Commits a sequence of mutations as concurrent one-region transactions, in order for each key.

use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use torpor_client::{Client, CommitRequest, Error, Key, KeyRange, Mutation, Outcome, Timestamp};
use torpor_proto::keys::get_successor;

use crate::Progress;
use crate::backup::fence::RunFence;
use crate::backup::run::{FixedRun, RestoreRun};
use crate::import::run::ImportRun;
use crate::pacer::ReplicaPacer;

/// The memory of a window. A larger one gives each region larger batches if keys are scattered.
const WINDOW_BYTES: usize = 32 << 20;
const MAX_IN_FLIGHT_BYTES: usize = 4 << 20;
/// Small rows cost a store far more than their bytes. More would only wait there, or be sent again.
const MAX_IN_FLIGHT_ROWS: usize = 16_384;
const MAX_IN_FLIGHT_BATCHES: usize = 512;

/// A put or a delete of a backup.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RestoredRow {
    pub mutation: Mutation,
    /// `None` if the backup lacks it.
    pub partition_hash: Option<u32>,
}

impl RestoredRow {
    pub fn get_key(&self) -> &Key {
        self.mutation.key()
    }
}

impl Borrow<Mutation> for RestoredRow {
    fn borrow(&self) -> &Mutation {
        &self.mutation
    }
}

/// Consecutive mutations, which are written or stored together.
pub(crate) struct Window<T = Mutation> {
    mutations: Vec<T>,
    memory_bytes: usize,
}

impl<T> Default for Window<T> {
    fn default() -> Self {
        Self { mutations: Vec::new(), memory_bytes: 0 }
    }
}

impl<T: Borrow<Mutation>> Window<T> {
    pub fn push(&mut self, mutation: T) {
        self.memory_bytes += size_of::<T>() + mutation.borrow().count_bytes();
        self.mutations.push(mutation);
    }

    pub fn is_full(&self) -> bool {
        self.memory_bytes >= WINDOW_BYTES
    }

    /// Empties the window, and returns the last mutation of each key, ascending by key.
    pub fn take_sorted(&mut self) -> Vec<T> {
        let mut mutations = std::mem::take(self).mutations;
        // The sort is stable and `dedup_by` keeps the first element, which was pushed last.
        mutations.reverse();
        mutations.sort_by(|left, right| left.borrow().key().cmp(right.borrow().key()));
        mutations.dedup_by(|left, right| T::borrow(left).key() == T::borrow(right).key());
        mutations
    }
}

/// Dropping the writer abandons its transactions in flight, which may still commit.
pub(crate) struct Writer {
    committer: Arc<Committer>,
    progress: Progress,
    tasks: JoinSet<Result<BatchResult, Error>>,
    /// The first and the last key of each batch in flight. These intervals are disjoint.
    in_flight_keys: BTreeMap<Key, Key>,
    in_flight_bytes: usize,
    in_flight_rows: usize,
    written_count: u64,
}

struct BatchResult {
    first_key: Key,
    row_count: usize,
    byte_count: usize,
    written_count: usize,
}

impl Writer {
    pub fn new(committer: &Arc<Committer>, progress: &Progress) -> Self {
        Self {
            committer: committer.clone(),
            progress: progress.clone(),
            tasks: JoinSet::new(),
            in_flight_keys: BTreeMap::new(),
            in_flight_bytes: 0,
            in_flight_rows: 0,
            written_count: 0,
        }
    }

    /// Commits `rows`, which are strictly ascending by key.
    pub async fn write_all(
        committer: &Arc<Committer>,
        rows: Vec<RestoredRow>,
        progress: &Progress,
    ) -> Result<()> {
        Self::write_groups(committer, vec![rows], progress).await
    }

    /// Is [`Self::write_all`] for the rows of all `groups`. No batch has rows of two groups.
    pub async fn write_groups(
        committer: &Arc<Committer>,
        groups: Vec<Vec<RestoredRow>>,
        progress: &Progress,
    ) -> Result<()> {
        let mut writer = Self::new(committer, progress);
        let write = async {
            for rows in groups {
                let (mutations, hashes) =
                    rows.into_iter().map(|it| (it.mutation, it.partition_hash)).unzip();
                writer.start_batches(mutations, hashes).await?;
            }
            writer.flush().await.map(drop)
        };
        let result = write.await;
        // An abandoned batch would conflict with the repetition.
        if result.as_ref().is_err_and(|error| matches!(error.downcast_ref(), Some(Error::Conflict)))
        {
            writer.tasks.join_all().await;
        }
        result
    }

    /// Starts the transactions of `mutations`, which are strictly ascending by key.
    pub async fn write_sorted(&mut self, mutations: Vec<Mutation>) -> Result<()> {
        self.start_batches(mutations, Vec::new()).await
    }

    /// Only a restore has `partition_hashes`, one for each mutation.
    async fn start_batches(
        &mut self,
        mutations: Vec<Mutation>,
        partition_hashes: Vec<Option<u32>>,
    ) -> Result<()> {
        let client = self.committer.client.clone();
        let (mut mutations, mut partition_hashes) =
            (mutations.into_iter(), partition_hashes.into_iter());
        while mutations.len() > 0 {
            let batch =
                client.get_router().take_batch(&mut mutations, client.get_timeout()).await?;
            let (first_key, last_key) = (batch[0].key().clone(), batch[batch.len() - 1].key());
            // Waiting for every overlapping batch makes the later mutation of a key commit later.
            while self.in_flight_bytes >= MAX_IN_FLIGHT_BYTES
                || self.in_flight_rows >= MAX_IN_FLIGHT_ROWS
                || self.tasks.len() >= MAX_IN_FLIGHT_BATCHES
                || self.overlaps_in_flight(&first_key, last_key)
            {
                self.join_batch().await?;
            }
            let (row_count, byte_count) =
                (batch.len(), batch.iter().map(Mutation::count_bytes).sum());
            self.in_flight_bytes += byte_count;
            self.in_flight_rows += row_count;
            self.in_flight_keys.insert(first_key.clone(), last_key.clone());
            let committer = self.committer.clone();
            let hashes = Vec::from_iter(partition_hashes.by_ref().take(row_count));
            self.tasks.spawn(async move {
                let written_count = committer.commit_batch(batch, &hashes).await?;
                committer.pacer.wait_for_replicas(&committer.client, &first_key).await;
                Ok(BatchResult { first_key, row_count, byte_count, written_count })
            });
        }
        Ok(())
    }

    /// Waits for every transaction, and returns the number of mutations that were committed so far.
    /// It is cancel safe.
    pub async fn flush(&mut self) -> Result<u64> {
        while !self.tasks.is_empty() {
            self.join_batch().await?;
        }
        Ok(self.written_count)
    }

    fn overlaps_in_flight(&self, first_key: &Key, last_key: &Key) -> bool {
        let preceding = self.in_flight_keys.range::<Key, _>(..=last_key).next_back();
        preceding.is_some_and(|(_, other_last_key)| other_last_key >= first_key)
    }

    async fn join_batch(&mut self) -> Result<()> {
        let result = self.tasks.join_next().await.expect("a batch is in flight")??;
        self.in_flight_keys.remove(&result.first_key);
        self.in_flight_bytes -= result.byte_count;
        self.in_flight_rows -= result.row_count;
        self.written_count += result.written_count as u64;
        self.progress.add_rows(result.row_count as u64, result.byte_count as u64);
        Ok(())
    }
}

/// Each kind of run keeps its late batches from overwriting newer data.
pub(crate) enum Run {
    Import(Arc<ImportRun>),
    Restore(Arc<RestoreRun>),
    Fixed(FixedRun, Arc<RunFence>),
}

/// Commits the batches of all writers of one operation.
pub(crate) struct Committer {
    client: Client,
    run: Run,
    pacer: Arc<ReplicaPacer>,
}

impl Committer {
    pub fn new(client: &Client, run: Run) -> Arc<Self> {
        Self::with_pacer(client, run, Arc::default())
    }

    /// Committers that share `pacer` wait for a failed store only once.
    pub fn with_pacer(client: &Client, run: Run, pacer: Arc<ReplicaPacer>) -> Arc<Self> {
        Arc::new(Self { client: client.clone(), run, pacer })
    }

    /// Returns the number of mutations that were committed.
    async fn commit_batch(
        &self,
        mutations: Vec<Mutation>,
        partition_hashes: &[Option<u32>],
    ) -> Result<usize, Error> {
        match &self.run {
            Run::Import(run) => run.commit_batch(mutations).await,
            Run::Restore(run) => run.commit_batch(mutations, partition_hashes).await,
            Run::Fixed(run, fence) => {
                run.commit_batch(&self.client, fence, mutations, partition_hashes).await
            }
        }
    }
}

/// `mutations` is ascending by key, and not empty.
pub(crate) fn get_key_range(mutations: &[Mutation]) -> KeyRange {
    KeyRange::new(mutations[0].key().clone(), get_successor(mutations[mutations.len() - 1].key()))
}

/// Returns `None` after a failed condition or a conflict.
pub(crate) async fn try_commit(
    client: &Client,
    request: CommitRequest,
) -> Result<Option<Timestamp>, Error> {
    match client.commit_request(request).await? {
        Outcome::Committed(commit_ts) => Ok(Some(commit_ts)),
        Outcome::ConditionFailed { .. } | Outcome::Conflict | Outcome::AddFailed { .. } => Ok(None),
    }
}
