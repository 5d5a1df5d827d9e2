//! Connects a store to the agent that runs its part of backups.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::time::{Instant, sleep_until, timeout};
use torpor_feed::FeedClient;
use torpor_proto::named_feed::{
    NamedFeed, RESTORE_MARKER_KEY, get_feed_poll_interval, is_restore_hold,
};
use torpor_proto::{ClusterId, Timestamp};
use torpor_routing::{Network, ReadOptions, Router};
use torpor_store::WorkerInput;
use torpor_tls::Credentials;

use super::Store;

const POLL_TIMEOUT: Duration = Duration::from_secs(3);
/// Below the second that a restore waits beyond the interval.
const MAX_POLL_DELAY: Duration = Duration::from_millis(750);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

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
            let start_time = Instant::now();
            let poll = async {
                let feeds = FeedClient::new(&router).list_feeds(POLL_TIMEOUT).await.ok()?;
                self.backup_service.handle_feeds(&feeds, self.control.get_newest_timestamp());
                Some(is_restore_unfinished(&router, &feeds).await)
            };
            let set_paused = |should_pause| {
                if std::mem::replace(&mut is_paused, should_pause) != should_pause {
                    self.set_expiry_paused(should_pause);
                }
            };
            let interval = match update_expiry_pause(poll, set_paused).await {
                Some(_) => get_feed_poll_interval(router.get_topology().nodes.len()),
                None => RETRY_INTERVAL,
            };
            // Stores that have started together would all choose the same shard.
            sleep_until(start_time + interval.mul_f64(rand::random_range(0.5..1.0))).await;
        }
    }
}

/// Returns the result of `poll`, which is whether a restore runs. A restore waits for only one interval, so no key
/// expires while a poll is late or has failed.
async fn update_expiry_pause(
    poll: impl Future<Output = Option<bool>>,
    mut set_paused: impl FnMut(bool),
) -> Option<bool> {
    let mut poll = pin!(poll);
    let is_restoring = match timeout(MAX_POLL_DELAY, &mut poll).await {
        Ok(result) => result,
        Err(_) => {
            set_paused(true);
            poll.await
        }
    };
    set_paused(is_restoring.unwrap_or(true));
    is_restoring
}

/// Only an `admin` can create the hold, and it can outlast the marker.
async fn is_restore_unfinished(router: &Router<impl Network>, feeds: &[NamedFeed]) -> bool {
    let get_marker = || router.get(RESTORE_MARKER_KEY.into(), ReadOptions::default(), POLL_TIMEOUT);
    feeds.iter().any(is_restore_hold) && !get_marker().await.is_ok_and(|it| it.row.is_none())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn expiry_pauses_while_a_poll_is_late_and_after_one_has_failed() {
        for (result, expected) in [(Some(false), false), (Some(true), true), (None, true)] {
            let mut pauses = Vec::new();
            update_expiry_pause(async { result }, |it| pauses.push(it)).await;
            assert_eq!(pauses, [expected]);
        }
        // This poll is answered only once expiry has paused.
        let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
        let poll = async { receiver.recv().await.map(|_| false) };
        let mut pauses = Vec::new();
        let update = update_expiry_pause(poll, |it| {
            pauses.push(it);
            sender.send(()).unwrap();
        });
        timeout(Duration::from_secs(60), update).await.unwrap();
        assert_eq!(pauses, [true, false]);
    }
}
