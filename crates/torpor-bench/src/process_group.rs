//! The processes of one run. They synchronize and exchange results through the store under test.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use torpor_proto::limits::MAX_VALUE_BYTES;
use torpor_proto::txn::Mutation;

use crate::key_space::KeySpace;
use crate::store::Store;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const PEER_TIMEOUT: Duration = Duration::from_secs(1800);

pub struct ProcessGroup {
    pub key_space: Arc<KeySpace>,
    pub process_index: u16,
    pub process_count: u16,
}

impl ProcessGroup {
    /// Reserves this process's index, and waits for the others. `settings` describes whatever all
    /// processes must agree on.
    pub async fn join(&self, client: &impl Store, settings: String) -> Result<()> {
        let process_index = self.process_index;
        let own_key = self.key_space.build_coordination_key(&format!("joined/{process_index}/0"));
        ensure!(
            client.get(own_key).await?.data.is_none(),
            "process {process_index} of this run ID has already run on this cluster; choose another --run-id"
        );
        self.publish(client, "joined", settings.as_bytes()).await?;
        for other_index in 0..self.process_count {
            ensure!(
                self.receive(client, "joined", other_index).await? == settings.as_bytes(),
                "process {other_index} has another workload, --ranges, --preload, --processes or \
                 --partition-feed than process {process_index}; give all processes the same"
            );
        }
        Ok(())
    }

    /// Returns once every process has reached `stage`.
    pub async fn synchronize(&self, client: &impl Store, stage: &str) -> Result<()> {
        self.publish(client, stage, &[]).await?;
        for other_index in 0..self.process_count {
            self.receive(client, stage, other_index).await?;
        }
        Ok(())
    }

    /// Writes `message` in chunks of the maximal value size. A shorter chunk marks the end.
    pub async fn publish(&self, client: &impl Store, stage: &str, message: &[u8]) -> Result<()> {
        for chunk_index in 0..=message.len() / MAX_VALUE_BYTES {
            let name = format!("{stage}/{}/{chunk_index}", self.process_index);
            let chunk = message.chunks(MAX_VALUE_BYTES).nth(chunk_index).unwrap_or_default();
            let mutation = Mutation::Put {
                key: self.key_space.build_coordination_key(&name),
                value: Bytes::copy_from_slice(chunk),
            };
            let result = client.commit(vec![mutation]).await;
            result.with_context(|| format!("cannot record stage \"{stage}\" of the run"))?;
        }
        Ok(())
    }

    /// Waits for the message that process `process_index` publishes at `stage`.
    pub async fn receive(
        &self,
        client: &impl Store,
        stage: &str,
        process_index: u16,
    ) -> Result<Vec<u8>> {
        let start_time = Instant::now();
        let mut message = Vec::new();
        loop {
            let name = format!("{stage}/{process_index}/{}", message.len() / MAX_VALUE_BYTES);
            if let Some(row) = client.get(self.key_space.build_coordination_key(&name)).await?.data
            {
                message.extend_from_slice(&row.value);
                if row.value.len() < MAX_VALUE_BYTES {
                    return Ok(message);
                }
            } else {
                ensure!(
                    start_time.elapsed() < PEER_TIMEOUT,
                    "process {process_index} did not reach stage \"{stage}\" within {PEER_TIMEOUT:?}"
                );
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
    }
}
