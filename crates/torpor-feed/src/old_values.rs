//! Reads the old values that did not fit in a frame, a few megabytes at a time.

use std::time::Duration;

use torpor_proto::{Error, Key, Timestamp, Value};
use torpor_routing::{MAX_TRANSFER_DURATION, Network, PeerCalls};

use crate::FeedClient;

const READ_TIMEOUT: Duration = Duration::from_secs(60);

impl<N: Network> FeedClient<'_, N> {
    /// Returns the values that the first of the ascending `keys`, at least one, had before `commit_ts`.
    ///
    /// Outlasts every failure of a node. A replica refuses collected history with `TooOld`.
    pub async fn read_old_values(
        self,
        keys: &[Key],
        commit_ts: Timestamp,
    ) -> Result<Vec<Option<Value>>, Error> {
        loop {
            let read =
                self.router.get_first_values(keys, commit_ts.previous(), MAX_TRANSFER_DURATION);
            match PeerCalls::new(self.router).run_until_stalled(READ_TIMEOUT, read).await {
                Err(error) if error.is_retryable() => self.wait_for_feed_retry().await,
                result => return result,
            }
        }
    }
}
