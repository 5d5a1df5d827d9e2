//! Commits a sequence of mutations as concurrent one-region transactions, in order for each key.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use tokio::task::JoinSet;
use torpor_client::{
    Client, CommitRequest, Condition, Error, Expected, Key, Mutation, Outcome, ReadOptions, Row,
    Timestamp,
};

use crate::Progress;
use crate::backup::run::RestoreRun;
use crate::pacer::ReplicaPacer;

/// The memory of a window. A larger one gives each region larger batches if keys are scattered.
const WINDOW_BYTES: usize = 32 << 20;
const MAX_IN_FLIGHT_BYTES: usize = 4 << 20;
/// Small rows cost a store far more than their bytes. More would only wait there, or be sent again.
const MAX_IN_FLIGHT_ROWS: usize = 16_384;
const MAX_IN_FLIGHT_BATCHES: usize = 512;

/// Consecutive mutations, which are written or stored together.
#[derive(Default)]
pub(crate) struct Window {
    mutations: Vec<Mutation>,
    memory_bytes: usize,
}

impl Window {
    pub fn push(&mut self, mutation: Mutation) {
        self.memory_bytes += size_of::<Mutation>() + mutation.count_bytes();
        self.mutations.push(mutation);
    }

    pub fn is_empty(&self) -> bool {
        self.mutations.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.memory_bytes >= WINDOW_BYTES
    }

    /// Empties the window, and returns the last mutation of each key, ascending by key.
    pub fn take_sorted(&mut self) -> Vec<Mutation> {
        let mut mutations = std::mem::take(self).mutations;
        // The sort is stable and `dedup_by` keeps the first element, which was pushed last.
        mutations.reverse();
        mutations.sort_by(|left, right| left.key().cmp(right.key()));
        mutations.dedup_by(|left, right| left.key() == right.key());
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

    /// Starts the transactions of `mutations`, which are strictly ascending by key.
    pub async fn write_sorted(&mut self, mutations: Vec<Mutation>) -> Result<()> {
        let client = self.committer.client.clone();
        let mut mutations = mutations.into_iter();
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
            self.tasks.spawn(async move {
                let written_count = committer.commit_batch(batch).await?;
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

/// Commits the batches of all writers of one operation.
pub(crate) struct Committer {
    client: Client,
    origin: Bytes,
    restore_run: Option<Arc<RestoreRun>>,
    pacer: ReplicaPacer,
    /// Set for `is_if_absent`. Each transaction has its own commit timestamp, so these identify the
    /// values that an earlier mutation of the same sequence wrote.
    own_commits: Option<Mutex<FxHashSet<Timestamp>>>,
}

impl Committer {
    /// With `is_if_absent`, a key keeps any value that this committer did not write.
    pub fn new(
        client: &Client,
        origin: &'static str,
        restore_run: Option<Arc<RestoreRun>>,
        is_if_absent: bool,
    ) -> Arc<Self> {
        let own_commits = is_if_absent.then(Mutex::default);
        let pacer = ReplicaPacer::default();
        Arc::new(Self {
            client: client.clone(),
            origin: origin.into(),
            restore_run,
            pacer,
            own_commits,
        })
    }

    /// Returns the number of mutations that were committed.
    async fn commit_batch(&self, mut mutations: Vec<Mutation>) -> Result<usize, Error> {
        let Some(own_commits) = &self.own_commits else {
            while self.try_commit(Vec::new(), mutations.clone()).await?.is_none() {
                let run = self.restore_run.as_ref().ok_or(Error::Conflict)?;
                run.confirm_ownership(&self.client).await?;
            }
            return Ok(mutations.len());
        };
        // The first try assumes that every key is absent, which saves the read in a first import.
        let mut rows: Vec<Option<Row>> = vec![None; mutations.len()];
        loop {
            let mut conditions = Vec::new();
            let mut current_rows = rows.into_iter();
            mutations.retain(|mutation| {
                let expected = match current_rows.next().flatten() {
                    None => Expected::Absent,
                    Some(row) if own_commits.lock().contains(&row.commit_ts) => {
                        Expected::CommitTs(row.commit_ts)
                    }
                    Some(_) => return false,
                };
                conditions.push(Condition { key: mutation.key().clone(), expected });
                true
            });
            if mutations.is_empty() {
                return Ok(0);
            }
            if let Some(commit_ts) = self.try_commit(conditions, mutations.clone()).await? {
                own_commits.lock().insert(commit_ts);
                return Ok(mutations.len());
            }
            rows = self.read_versions(&mutations).await?;
        }
    }

    /// Returns `None` after a failed condition or a conflict.
    async fn try_commit(
        &self,
        conditions: Vec<Condition>,
        mutations: Vec<Mutation>,
    ) -> Result<Option<Timestamp>, Error> {
        let origin = self.origin.clone();
        let mut request =
            CommitRequest { conditions, mutations, origin, ..CommitRequest::default() };
        if let Some(run) = &self.restore_run {
            request.id = Some(run.generate_txn_id());
            request.read_set = run.build_read_set(&request.mutations);
        }
        match self.client.commit_txn(&self.client.prepare_txn(request)?).await? {
            Outcome::Committed(commit_ts) => Ok(Some(commit_ts)),
            Outcome::ConditionFailed { .. } | Outcome::Conflict => Ok(None),
        }
    }

    /// Returns the current row of each mutation's key, without its value.
    async fn read_versions(&self, mutations: &[Mutation]) -> Result<Vec<Option<Row>>, Error> {
        let keys = Vec::from_iter(mutations.iter().map(|mutation| mutation.key().clone()));
        let mut rows = Vec::new();
        let mut keys_per_read = keys.len();
        while rows.len() < keys.len() {
            let part = &keys[rows.len()..keys.len().min(rows.len() + keys_per_read)];
            match self.client.get_many(part, ReadOptions::default()).await {
                // The stored values can be far larger than the ones in the batch.
                Err(Error::TooLarge(_)) if keys_per_read > 1 => {
                    keys_per_read = keys_per_read.div_ceil(8)
                }
                response => rows.extend(
                    response?
                        .results
                        .into_iter()
                        .map(|result| result.row.map(|row| Row { value: Bytes::new(), ..row })),
                ),
            }
        }
        Ok(rows)
    }
}
