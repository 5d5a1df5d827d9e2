//! Reads the old values that did not fit in a frame, a few megabytes at a time.
//!
//! A message begins with its length, and one transaction's can have 63 MiB. So that a slow reader pins
//! none of that, a store's `Feed` call reads these values twice: it keeps only a *placeholder* of the
//! same length, and reads the value again when it is about to be sent. Both reads are of one snapshot.

use std::sync::LazyLock;
use std::time::Duration;

use torpor_proto::limits::MAX_VALUE_BYTES;
use torpor_proto::{Error, Key, Timestamp, Value};

use crate::router::MAX_TRANSFER_DURATION;
use crate::{Network, Router};

const READ_TIMEOUT: Duration = Duration::from_secs(60);
/// The smaller values of one transaction have at most 2.5 MiB.
const MIN_PLACEHOLDER_BYTES: usize = 256;

/// Every placeholder is a prefix of this allocation, and no other value is.
static PLACEHOLDER_SOURCE: LazyLock<Value> = LazyLock::new(|| vec![0; MAX_VALUE_BYTES].into());

pub(super) fn replace_with_placeholder(value: &mut Value) {
    if (MIN_PLACEHOLDER_BYTES..=MAX_VALUE_BYTES).contains(&value.len()) {
        *value = PLACEHOLDER_SOURCE.slice(..value.len());
    }
}

/// See [`Feed::defer_old_values`](super::Feed::defer_old_values).
pub fn is_placeholder(value: &Value) -> bool {
    !value.is_empty() && value.as_ptr() == PLACEHOLDER_SOURCE.as_ptr()
}

impl<N: Network> Router<N> {
    /// Returns the values that the first of the ascending `keys`, at least one, had before `commit_ts`.
    ///
    /// Outlasts every failure of a node. A replica refuses collected history with `TooOld`.
    pub async fn read_old_values(
        &self,
        keys: &[Key],
        commit_ts: Timestamp,
    ) -> Result<Vec<Option<Value>>, Error> {
        loop {
            let read = self.get_first_values(keys, commit_ts.previous(), MAX_TRANSFER_DURATION);
            match self.run_until_stalled(READ_TIMEOUT, read).await {
                Err(error) if error.is_retryable() => self.wait_for_feed_retry().await,
                result => return result,
            }
        }
    }
}
