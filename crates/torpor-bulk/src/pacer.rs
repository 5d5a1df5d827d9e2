//! Limits a bulk write to the speed of the slowest replica.
//!
//! A commit waits only for a majority. The third replica would fall behind its leader's log, and
//! then need snapshots, which slow the other two and leave regions with two copies meanwhile.

use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use torpor_client::{Client, Key, ReadOptions};
use torpor_proto::NodeId;

const REPLICA_TIMEOUT: Duration = Duration::from_secs(3);
/// A store that has timed out is not awaited for this long, so one that is down costs a tenth.
const EXCLUSION_DURATION: Duration = Duration::from_secs(27);

#[derive(Default)]
pub(crate) struct ReplicaPacer {
    /// When each store last timed out.
    timeout_times: Mutex<FxHashMap<NodeId, Instant>>,
}

impl ReplicaPacer {
    /// Waits until the replicas of `key`'s region have applied every acknowledged write. A failure
    /// only ends the wait.
    pub async fn wait_for_replicas(&self, client: &Client, key: &Key) {
        if let Ok(stores) = client.get_router().list_region_stores(key, REPLICA_TIMEOUT).await {
            join_all(stores.into_iter().map(|store| self.wait_for_store(client, key, store))).await;
        }
    }

    async fn wait_for_store(&self, client: &Client, key: &Key, store: NodeId) {
        let timeout_time = self.timeout_times.lock().get(&store).copied();
        if timeout_time.is_some_and(|time| time.elapsed() < EXCLUSION_DURATION) {
            return;
        }
        // A replica answers a fresh read only after it has applied its leader's commit index.
        let options = ReadOptions { store: Some(store), ..ReadOptions::default() };
        let result = client.get_router().get(key.clone(), options, REPLICA_TIMEOUT).await;
        if result.is_err_and(|error| error.is_retryable()) {
            self.timeout_times.lock().insert(store, Instant::now());
        }
    }
}
