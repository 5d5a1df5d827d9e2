//! The part of a backup that runs in a store: the jobs of commands, and the shards of change logs.
//!
//! It is an ordinary client of its own cluster, on threads of its own, so it needs no rule for a split,
//! a move or a failure.

use std::sync::{Arc, OnceLock};

use anyhow::{Result, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{OnceCell, Semaphore};
use torpor_client::{Client, ClientConfig, NamedFeed, Timestamp};
use torpor_proto::feed::TxnIdPrefix;

use super::bucket::Bucket;
use super::fence::RunFence;
use super::jobs::{JOBS_PER_STORE, Job, JobError, JobOutput, JobRequest};
use super::log::{LogWriters, find_neglected_log};
use crate::pacer::ReplicaPacer;

/// It starts no thread and opens no connection before its first work.
pub struct BackupAgent {
    config: ClientConfig,
    runtime: OnceLock<Runtime>,
    client: OnceCell<Client>,
    /// Of the latest job, for its connections and its temporary credentials.
    bucket: Mutex<Option<Bucket>>,
    /// Of the latest run of a restore, so that its later jobs need not lock its marker.
    fence: Mutex<Option<Arc<RunFence>>>,
    job_permits: Semaphore,
    pacer: Arc<ReplicaPacer>,
    log_writers: LogWriters,
}

impl BackupAgent {
    /// `config` has the address, the zone and the credentials of the store.
    pub fn new(config: ClientConfig) -> Arc<Self> {
        Arc::new(Self {
            config,
            runtime: OnceLock::new(),
            client: OnceCell::new(),
            bucket: Mutex::default(),
            fence: Mutex::default(),
            job_permits: Semaphore::new(JOBS_PER_STORE),
            pacer: Arc::default(),
            log_writers: LogWriters::default(),
        })
    }

    /// Answers [`Request::RunBackupJob`](torpor_proto::request::Request::RunBackupJob).
    pub async fn run_job(self: Arc<Self>, request: Bytes, is_restore: bool) -> Bytes {
        let agent = self.clone();
        let task =
            self.get_runtime().spawn(async move { agent.run_request(&request, is_restore).await });
        let result = task.await.unwrap_or_else(|error| Err(error.into())).map_err(JobError::from);
        serde_json::to_vec(&result).expect("every map has string keys").into()
    }

    /// Takes the cluster's named feeds every few seconds, and continues a change log that no store writes.
    pub fn handle_feeds(self: Arc<Self>, feeds: &[NamedFeed], now_ts: Timestamp) {
        self.log_writers.forget_dropped_feeds(feeds);
        let Some((name, url)) = find_neglected_log(feeds, now_ts) else { return };
        self.clone().get_runtime().spawn(async move {
            let write_log = async {
                let (client, bucket) = (self.connect_client().await?, self.open_bucket(&url)?);
                self.log_writers.take_over_shard(client, bucket, &name).await
            };
            if let Err(error) = write_log.await {
                tracing::warn!(url, "this store has stopped writing a change log: {error:#}");
            }
        });
    }

    async fn run_request(&self, request: &[u8], is_restore: bool) -> Result<JobOutput> {
        let JobRequest { url, timeout, job } = serde_json::from_slice(request)?;
        ensure!(is_restore || !job.is_restore(), "a job that writes rows needs is_restore");
        let _permit = match job {
            Job::CheckAccess => None,
            _ => Some(self.job_permits.acquire().await?),
        };
        let client = self.connect_client().await?.with_timeout(timeout).with_overload_wait();
        job.run(&client, self.open_bucket(&url)?, self.pacer.clone(), |it| self.get_fence(it)).await
    }

    fn get_fence(&self, id_prefix: TxnIdPrefix) -> Arc<RunFence> {
        let mut fence = self.fence.lock();
        fence.take_if(|fence| fence.id_prefix != id_prefix);
        fence.get_or_insert_with(|| Arc::new(RunFence::for_cluster(id_prefix))).clone()
    }

    fn get_runtime(&self) -> &Runtime {
        self.runtime.get_or_init(|| {
            let mut builder = Builder::new_multi_thread();
            builder.worker_threads(JOBS_PER_STORE).thread_name("backup").enable_all();
            builder.build().expect("the store can start a thread")
        })
    }

    async fn connect_client(&self) -> Result<&Client> {
        Ok(self.client.get_or_try_init(|| Client::connect(self.config.clone())).await?)
    }

    fn open_bucket(&self, url: &str) -> Result<Bucket> {
        let mut bucket = self.bucket.lock();
        match bucket.as_ref().filter(|bucket| bucket.get_store_url() == url) {
            Some(bucket) => Ok(bucket.clone()),
            None => Ok(bucket.insert(Bucket::open_at_store(url)?).clone()),
        }
    }
}
