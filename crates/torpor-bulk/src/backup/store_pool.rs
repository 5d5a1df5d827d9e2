//! Divides the [jobs](super::jobs) of one command among the stores, and repeats those of a failed store.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use torpor_client::{Client, Error, Key, KeyRange, NodeId, NodeRole};
use torpor_proto::placement::{PlacementRequest, PlacementResponse};
use torpor_proto::request::{Request, Response};
use torpor_routing::Network;

use super::chunk::Chunk;
use super::jobs::{JOBS_PER_STORE, Job, JobError, JobOutput, JobRequest};
use super::storage::Storage;
use crate::Progress;

/// The chunks that a command handles at once by itself.
pub(super) const LOCAL_PARALLEL_COUNT: usize = 6;
/// Only a last resort: a job fails by itself when the cluster or the bucket stops answering.
const JOB_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
/// A store with a job must answer one probe in each such interval.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// After a failed job, its store gets others only if no store remains.
const EXCLUSION_DURATION: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// One store can lose its connection to the bucket, so a job fails only after this many such errors.
const MAX_STORAGE_ERRORS: usize = 3;
const SILENCE_MESSAGE: &str = "it does not answer";

#[derive(Clone)]
pub(super) struct StorePool {
    client: Client,
    url: Arc<str>,
    stores: Arc<Mutex<BTreeMap<NodeId, StoreState>>>,
}

#[derive(Default)]
struct StoreState {
    /// Each running job holds a clone.
    job_guard: Arc<()>,
    last_job_time: Option<Instant>,
    failure_time: Option<Instant>,
}

impl StorePool {
    /// Returns `None` for a directory, which only the command reaches. Fails if a store that answers
    /// cannot read the manifest.
    pub async fn connect(client: &Client, storage: &Storage) -> Result<Option<Self>> {
        let Some(bucket) = storage.get_bucket() else { return Ok(None) };
        let topology = client.get_topology();
        let stores =
            topology.list_nodes(NodeRole::Store).map(|node| (node.id, StoreState::default()));
        let stores = Arc::new(Mutex::new(stores.collect()));
        let pool = Self { client: client.clone(), url: bucket.get_store_url().into(), stores };
        let request = pool.encode_job(Job::CheckAccess)?;
        let stores = topology.list_nodes(NodeRole::Store).map(|node| node.id);
        try_join_all(stores.map(|store| pool.check_access(store, request.clone()))).await?;
        Ok(Some(pool))
    }

    async fn check_access(&self, store: NodeId, request: Request) -> Result<()> {
        match self.call_store(store, request).await {
            Err(error) if !is_transient(&error) => Err(convert_error(store, error)),
            _ => Ok(()),
        }
    }

    /// Returns how many jobs keep every store busy.
    pub fn get_parallel_count(&self) -> usize {
        JOBS_PER_STORE * self.stores.lock().len()
    }

    /// Divides the keys into one range for every three stores, each with about as many regions. Neighboring
    /// regions often share their stores, so reading in key order would keep only a few stores busy.
    pub async fn divide_keys(&self) -> Result<Vec<KeyRange>> {
        let request = PlacementRequest::GetRegionSpans;
        let spans =
            match self.client.get_router().call_placement(request, self.client.get_timeout()).await
            {
                Ok(PlacementResponse::RegionSpans(spans)) => spans,
                Ok(_) | Err(Error::PermissionDenied(_)) => Vec::new(),
                Err(error) => return Err(error.into()),
            };
        let span_count = spans.len().div_ceil(self.stores.lock().len().div_ceil(3)).max(1);
        let boundaries = spans.into_iter().step_by(span_count).skip(1).map(|span| span.start_key);
        let bounds = [Key::new()].into_iter().chain(boundaries).chain([Key::new()]);
        Ok(bounds.tuple_windows().map(|(start, end)| KeyRange::new(start, end)).collect())
    }

    /// Runs `job` at the least busy store that works, and among `preferred_stores` if one of them does.
    pub async fn run_job(&self, job: Job, preferred_stores: &[NodeId]) -> Result<JobOutput> {
        let request = self.encode_job(job)?;
        let (mut storage_error_count, mut first_failure_time) = (0, None);
        let mut silent_stores = BTreeSet::new();
        loop {
            let (store, _guard) = self.choose_store(preferred_stores, &silent_stores)?;
            let error = match self.call_store(store, request.clone()).await {
                Ok(output) => return Ok(output),
                Err(error) => error,
            };
            // Each store that hangs takes seconds to detect, which is no outage of the cluster.
            if is_silence(&error)
                && silent_stores.insert(store)
                && silent_stores.len() < self.stores.lock().len()
            {
                self.client.get_timestamp().await?;
                continue;
            }
            let outage = first_failure_time.get_or_insert_with(Instant::now).elapsed();
            storage_error_count += usize::from(matches!(error, JobError::Storage(_)));
            let should_retry = match error {
                JobError::Storage(_) => storage_error_count < MAX_STORAGE_ERRORS,
                JobError::Cluster(_) => is_transient(&error) && outage < self.client.get_timeout(),
            };
            if !should_retry {
                return Err(convert_error(store, error));
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    fn encode_job(&self, job: Job) -> Result<Request> {
        let is_restore = job.is_restore();
        let request =
            JobRequest { url: self.url.to_string(), timeout: self.client.get_timeout(), job };
        Ok(Request::RunBackupJob { job: serde_json::to_vec(&request)?.into(), is_restore })
    }

    fn choose_store(
        &self,
        preferred_stores: &[NodeId],
        silent_stores: &BTreeSet<NodeId>,
    ) -> Result<(NodeId, Arc<()>)> {
        let mut stores = self.stores.lock();
        let choice = stores.iter_mut().min_by_key(|(store, state)| {
            let failure_time =
                state.failure_time.filter(|time| time.elapsed() < EXCLUSION_DURATION);
            let job_count = Arc::strong_count(&state.job_guard);
            let (is_silent, is_preferred) =
                (silent_stores.contains(store), preferred_stores.contains(store));
            (is_silent, failure_time, !is_preferred, job_count, state.last_job_time)
        });
        let (store, state) = choice.context("the cluster has no store")?;
        state.last_job_time = Some(Instant::now());
        Ok((*store, state.job_guard.clone()))
    }

    async fn call_store(&self, store: NodeId, request: Request) -> Result<JobOutput, JobError> {
        let router = self.client.get_router();
        let network = router.get_network();
        let call = network.call(store, request, network.now() + JOB_TIMEOUT);
        let wait_for_silence = async {
            tokio::time::sleep(PROBE_INTERVAL).await;
            while router.is_store_answering(store, PROBE_INTERVAL).await {
                tokio::time::sleep(PROBE_INTERVAL).await;
            }
        };
        let reply = tokio::select! {
            biased;
            result = call => result.ok(),
            () = wait_for_silence => None,
        };
        let result = match reply {
            Some(Ok(Response::BackupJob(output))) => serde_json::from_slice(&output)
                .unwrap_or_else(|error| {
                    Err(JobError::Storage(format!("malformed reply: {error}")))
                }),
            Some(Err(error)) => Err(JobError::Cluster(error)),
            _ => Err(JobError::Cluster(Error::Unavailable(SILENCE_MESSAGE.into()))),
        };
        if result.as_ref().is_err_and(|it| matches!(it, JobError::Storage(_)) || is_transient(it)) {
            self.stores.lock().entry(store).or_default().failure_time = Some(Instant::now());
        }
        result
    }
}

fn is_silence(error: &JobError) -> bool {
    matches!(error, JobError::Cluster(Error::Unavailable(message)) if message == SILENCE_MESSAGE)
}

fn is_transient(error: &JobError) -> bool {
    matches!(error, JobError::Cluster(error) if super::is_transient(error))
}

fn convert_error(store: NodeId, error: JobError) -> anyhow::Error {
    let error = match error {
        JobError::Cluster(error) => error.into(),
        JobError::Storage(message) => anyhow!(message),
    };
    error.context(format!("store {store}"))
}

/// Checks the size and the checksum of every file of `chunks`, at the stores if there is a `pool`.
pub(super) async fn verify_chunks(
    storage: &Storage,
    pool: Option<&StorePool>,
    chunks: Vec<Chunk>,
    progress: &Progress,
) -> Result<()> {
    progress.start_stage("Verifying", Some(chunks.iter().map(|chunk| chunk.byte_count).sum()));
    let verify_chunk = |chunk: Chunk| async move {
        match pool {
            Some(pool) => drop(pool.run_job(Job::VerifyChunk(chunk.clone()), &[]).await?),
            None => chunk.verify_file(storage).await?,
        }
        progress.add_rows(chunk.row_count, chunk.byte_count);
        Ok(())
    };
    let parallel_count = pool.map_or(LOCAL_PARALLEL_COUNT, StorePool::get_parallel_count);
    stream::iter(chunks).map(verify_chunk).buffer_unordered(parallel_count).try_collect().await
}
