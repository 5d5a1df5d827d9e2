//! Connects a store to the agent that runs its part of backups.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use torpor_proto::named_feed::NamedFeed;
use torpor_proto::{ClusterId, Timestamp};
use torpor_routing::{Network, Router};
use torpor_tls::Credentials;

use super::Store;

const MIN_POLL_INTERVAL: Duration = Duration::from_secs(3);
/// The polls of a large cluster have a constant total rate.
const POLL_INTERVAL_PER_NODE: Duration = Duration::from_millis(200);

/// The agent is a client of the cluster, so the caller of [`run_store`](super::run_store) supplies it.
pub trait BackupService: Send + Sync {
    fn run_job(&self, job: Bytes, is_restore: bool) -> BoxFuture<'static, Bytes>;

    /// Is called periodically, and does not block. The feeds say which change logs need a writer.
    fn handle_feeds(&self, feeds: &[NamedFeed], now_ts: Timestamp);
}

/// How a client in this process reaches its own store.
pub struct StoreEndpoint {
    pub address: String,
    pub cluster: ClusterId,
    pub zone: String,
    pub credentials: Option<Credentials>,
}

impl Store {
    pub async fn poll_change_logs(self: Arc<Self>, router: Router<impl Network>) {
        loop {
            let node_count = router.get_topology().nodes.len() as u32;
            let interval = MIN_POLL_INTERVAL.max(POLL_INTERVAL_PER_NODE * node_count);
            // Stores that have started together would all choose the same shard.
            tokio::time::sleep(interval.mul_f64(rand::random_range(0.5..1.5))).await;
            if let Ok(feeds) = router.list_feeds(MIN_POLL_INTERVAL).await {
                self.backup_service.handle_feeds(&feeds, self.control.get_newest_timestamp());
            }
        }
    }
}
