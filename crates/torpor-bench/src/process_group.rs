//! The processes of one run. They synchronize and exchange results through the store under test.
//!
//! Process 0 is the coordinator. It collects the others' messages and answers with one row, so a barrier
//! takes two commits whatever the process count.

use std::cell::Cell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use torpor_proto::limits::MAX_VALUE_BYTES;
use torpor_proto::txn::Mutation;
use torpor_proto::{Error, Timestamp, Value};

use crate::key_space::KeySpace;
use crate::measurements::INTERVAL;
use crate::options::RunOptions;
use crate::store::Store;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const COORDINATOR_INDEX: u16 = 0;
const FAILURE_ROW: &str = "failure";
const FINAL_STAGE: &str = "finished";
/// A process has failed once it has missed this many heartbeats.
const MAX_MISSED_HEARTBEATS: u32 = 60;
/// The same for a process that has sent none yet, since an operator may start the processes in turn.
const MAX_MISSED_FIRST_HEARTBEATS: u32 = 10 * MAX_MISSED_HEARTBEATS;

pub struct ProcessGroup<S> {
    client: S,
    key_space: Arc<KeySpace>,
    process_index: u16,
    process_count: u16,
    heartbeat_interval: Duration,
    start_count: Cell<u32>,
}

/// What this process has read of another one's heartbeats.
struct Peer {
    process_index: u16,
    last_heartbeat: Option<Value>,
    missed_count: u32,
}

impl<S: Store> ProcessGroup<S> {
    /// Reserves this process's index. `settings` describes whatever all processes must agree on.
    pub async fn join(
        client: S,
        key_space: Arc<KeySpace>,
        options: &RunOptions,
        settings: &str,
    ) -> Result<Self> {
        let RunOptions { process_index, process_count, heartbeat_interval, .. } = *options;
        let start_count = Cell::new(0);
        let group = Self {
            client,
            key_space,
            process_index,
            process_count,
            heartbeat_interval,
            start_count,
        };
        ensure!(
            group.read_row(&format!("joined/{process_index}/0")).await?.is_none(),
            "process {process_index} of this run ID has already run on this cluster; choose another --run-id"
        );
        group.publish("joined", settings.as_bytes()).await?;
        Ok(group)
    }

    /// Returns the client that the group uses, which carries no load.
    pub fn get_client(&self) -> &S {
        &self.client
    }

    /// Returns once every process has joined with this one's settings.
    pub async fn compare_settings(&self) -> Result<()> {
        let own_settings = self.receive("joined", self.process_index).await?;
        let compare_process = async |other_index| {
            ensure!(
                self.receive("joined", other_index).await? == own_settings,
                "process {other_index} has another workload, --ranges, --preload, --processes or \
                 --partition-feed than process {}; give all processes the same",
                self.process_index
            );
            Ok(())
        };
        try_join_all(self.list_peers().map(compare_process)).await?;
        self.synchronize("compared").await
    }

    /// Returns once every process has reached `stage`.
    pub async fn synchronize(&self, stage: &str) -> Result<()> {
        if self.process_count > 1 {
            self.run_barrier(stage, async || Ok(Vec::new())).await?;
        }
        Ok(())
    }

    /// Waits until every process has called this equally often, and returns the moment at which all of
    /// them start. It is agreed as a timestamp of the cluster, so the processes' clocks may differ.
    pub async fn agree_on_start_time(&self) -> Result<Instant> {
        if self.process_count == 1 {
            return Ok(Instant::now());
        }
        let stage = format!("start-{}", self.start_count.replace(self.start_count.get() + 1));
        let choose_start_ts = async || {
            let start_ts = self.client.get_timestamp().await?.saturating_add(INTERVAL);
            Ok(postcard::to_stdvec(&start_ts)?)
        };
        let start_ts: Timestamp =
            postcard::from_bytes(&self.run_barrier(&stage, choose_start_ts).await?)?;
        let current_ms = self.client.get_timestamp().await?.physical_ms();
        let offset = Duration::from_millis(start_ts.physical_ms().abs_diff(current_ms));
        let now = Instant::now();
        Ok(if start_ts.physical_ms() >= current_ms { now + offset } else { now - offset })
    }

    /// Sends `results` to the coordinator. That gets the results of the other processes, in their order.
    pub async fn exchange_results(&self, results: &[u8]) -> Result<Vec<Vec<u8>>> {
        self.gather(FINAL_STAGE, results).await
    }

    /// Runs `work` until it ends or another process fails. A failure of `work` ends the other processes.
    pub async fn supervise<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        if self.process_count == 1 {
            return work.await;
        }
        let error = tokio::select! {
            biased;
            result = work => match result {
                Err(error) => error,
                result => return result,
            },
            message = self.wait_for_reported_failure() => return Err(anyhow!(message)),
            error = self.exchange_heartbeats() => error,
        };
        let message = format!("process {} has ended the run: {error:#}", self.process_index);
        // If this write fails, the others notice the missing heartbeats.
        let _ = self.write_row(FAILURE_ROW, message.as_bytes()).await;
        Err(error)
    }

    async fn wait_for_reported_failure(&self) -> String {
        loop {
            if let Ok(Some(message)) = self.read_row(FAILURE_ROW).await {
                return String::from_utf8_lossy(&message).into();
            }
            tokio::time::sleep(self.heartbeat_interval).await;
        }
    }

    /// Returns once a peer has been killed. A heartbeat counts as missed only while this process can
    /// write and read, so an outage of the cluster does not end the run.
    async fn exchange_heartbeats(&self) -> anyhow::Error {
        let create_peer =
            |process_index| Peer { process_index, last_heartbeat: None, missed_count: 0 };
        let mut peers = Vec::from_iter(self.list_peers().map(create_peer));
        let (own_row, mut sequence) = (format!("heartbeat/{}", self.process_index), 0u64);
        loop {
            sequence += 1;
            if self.write_row(&own_row, sequence.to_string().as_bytes()).await.is_ok() {
                let checks = join_all(peers.iter_mut().map(|peer| self.is_peer_lost(peer))).await;
                if let Some(index) = checks.iter().position(|check| matches!(check, Ok(true))) {
                    let Peer { process_index, missed_count, .. } = peers[index];
                    let silence = self.heartbeat_interval * missed_count;
                    return anyhow!(
                        "process {process_index} has sent no heartbeat for {silence:?}"
                    );
                }
            }
            tokio::time::sleep(self.heartbeat_interval).await;
        }
    }

    async fn is_peer_lost(&self, peer: &mut Peer) -> Result<bool, Error> {
        let heartbeat = self.read_row(&format!("heartbeat/{}", peer.process_index)).await?;
        peer.missed_count =
            if heartbeat == peer.last_heartbeat { peer.missed_count + 1 } else { 0 };
        peer.last_heartbeat = heartbeat;
        let max_missed_count = match peer.last_heartbeat {
            Some(_) => MAX_MISSED_HEARTBEATS,
            None => MAX_MISSED_FIRST_HEARTBEATS,
        };
        Ok(peer.missed_count >= max_missed_count
            && self.read_row(&format!("{FINAL_STAGE}/{}/0", peer.process_index)).await?.is_none())
    }

    /// The coordinator's peers are all other processes, and each of those has only the coordinator.
    fn list_peers(&self) -> std::ops::Range<u16> {
        match self.process_index {
            COORDINATOR_INDEX => 1..self.process_count,
            _ => COORDINATOR_INDEX..1,
        }
    }

    /// Returns the message that the coordinator builds once every process has reached `stage`.
    async fn run_barrier(
        &self,
        stage: &str,
        build_message: impl AsyncFnOnce() -> Result<Vec<u8>>,
    ) -> Result<Vec<u8>> {
        self.gather(stage, &[]).await?;
        if self.process_index != COORDINATOR_INDEX {
            return self.receive(stage, COORDINATOR_INDEX).await;
        }
        let message = build_message().await?;
        self.publish(stage, &message).await.map(|()| message)
    }

    async fn gather(&self, stage: &str, message: &[u8]) -> Result<Vec<Vec<u8>>> {
        if self.process_index != COORDINATOR_INDEX {
            return self.publish(stage, message).await.map(|()| Vec::new());
        }
        try_join_all(self.list_peers().map(|index| self.receive(stage, index))).await
    }

    /// Writes `message` in chunks of the maximal value size. A shorter chunk marks the end. The first
    /// chunk is written last, so its presence shows that the message is complete.
    async fn publish(&self, stage: &str, message: &[u8]) -> Result<()> {
        for chunk_index in (0..=message.len() / MAX_VALUE_BYTES).rev() {
            let name = format!("{stage}/{}/{chunk_index}", self.process_index);
            let chunk = message.chunks(MAX_VALUE_BYTES).nth(chunk_index).unwrap_or_default();
            let result = self.write_row(&name, chunk).await;
            result.with_context(|| format!("cannot record stage \"{stage}\" of the run"))?;
        }
        Ok(())
    }

    /// Waits for the message that process `process_index` publishes at `stage`.
    async fn receive(&self, stage: &str, process_index: u16) -> Result<Vec<u8>> {
        let mut message = Vec::new();
        loop {
            let name = format!("{stage}/{process_index}/{}", message.len() / MAX_VALUE_BYTES);
            let Some(chunk) = self.read_row(&name).await? else {
                tokio::time::sleep(POLL_INTERVAL).await;
                continue;
            };
            message.extend_from_slice(&chunk);
            if chunk.len() < MAX_VALUE_BYTES {
                return Ok(message);
            }
        }
    }

    async fn read_row(&self, name: &str) -> Result<Option<Value>, Error> {
        let result = self.client.get(self.key_space.build_coordination_key(name)).await?;
        Ok(result.data.map(|row| row.value))
    }

    async fn write_row(&self, name: &str, value: &[u8]) -> Result<Timestamp, Error> {
        let key = self.key_space.build_coordination_key(name);
        self.client.commit(vec![Mutation::Put { key, value: Bytes::copy_from_slice(value) }]).await
    }
}
