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

const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// The further wait for a store that answers, which is enough for the snapshots of a few regions.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);
/// A store that has timed out is not awaited for this long.
const EXCLUSION_DURATION: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct ReplicaPacer {
    /// When each store last timed out.
    timeout_times: Mutex<FxHashMap<NodeId, Instant>>,
}

impl ReplicaPacer {
    /// Waits until the replicas of `key`'s region have applied every acknowledged write. A failure
    /// only ends the wait.
    pub async fn wait_for_replicas(&self, client: &Client, key: &Key) {
        if let Ok(stores) = client.get_router().list_region_stores(key, REQUEST_TIMEOUT).await {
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
        let router = client.get_router();
        let is_read_late = async |timeout| {
            router.get(key.clone(), options, timeout).await.is_err_and(|it| it.is_retryable())
        };
        if is_read_late(REQUEST_TIMEOUT).await
            && (!router.is_store_answering(store, REQUEST_TIMEOUT).await
                || is_read_late(CATCH_UP_TIMEOUT).await)
        {
            self.timeout_times.lock().insert(store, Instant::now());
        }
    }
}
