//! Connects a store to the agent that runs its part of backups.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use torpor_proto::named_feed::{
    NamedFeed, RESTORE_MARKER_KEY, get_feed_poll_interval, is_restore_hold,
};
use torpor_proto::{ClusterId, Timestamp};
use torpor_routing::{Network, ReadOptions, Router};
use torpor_store::WorkerInput;
use torpor_tls::Credentials;

use super::Store;

const POLL_TIMEOUT: Duration = Duration::from_secs(3);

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
    /// A store starts with expiry paused, since a restore may be running.
    pub fn set_expiry_paused(&self, is_paused: bool) {
        self.workers
            .iter()
            .for_each(|worker| worker.push_input(WorkerInput::PauseExpiry(is_paused)));
    }

    /// The feeds say whether a restore runs, and which change logs need a writer.
    pub async fn poll_feeds(self: Arc<Self>, router: Router<impl Network>) {
        let mut is_paused = true;
        loop {
            let interval = match router.list_feeds(POLL_TIMEOUT).await {
                Ok(feeds) => {
                    self.backup_service.handle_feeds(&feeds, self.control.get_newest_timestamp());
                    let is_restoring = is_restore_unfinished(&router, &feeds).await;
                    if std::mem::replace(&mut is_paused, is_restoring) != is_paused {
                        self.set_expiry_paused(is_paused);
                    }
                    get_feed_poll_interval(router.get_topology().nodes.len())
                }
                Err(_) => POLL_TIMEOUT,
            };
            // Stores that have started together would all choose the same shard.
            tokio::time::sleep(interval.mul_f64(rand::random_range(0.5..1.0))).await;
        }
    }
}

/// Only an `admin` can create the hold, and it can outlast the marker.
async fn is_restore_unfinished(router: &Router<impl Network>, feeds: &[NamedFeed]) -> bool {
    let get_marker = || router.get(RESTORE_MARKER_KEY.into(), ReadOptions::default(), POLL_TIMEOUT);
    feeds.iter().any(is_restore_hold) && !get_marker().await.is_ok_and(|it| it.row.is_none())
}
