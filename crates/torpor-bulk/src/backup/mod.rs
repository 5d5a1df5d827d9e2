//! Backups: a directory with a manifest and chunk files.
//!
//! A backup is a chain of layers. The first holds one snapshot, and each later one holds the changes
//! since its predecessor.

mod chunk;
mod create;
mod manifest;
mod marker;
mod restore;
pub(crate) mod run;

use torpor_client::{Client, Error, Feed, FeedEvent};

pub use self::create::{BackupGap, BackupKind, BackupOptions, BackupSummary, create_backup};
pub use self::restore::{RestoreOptions, RestoreSummary, restore_backup, verify_backup};

/// Holds the progress of a restore, and exists only until that is complete. It is never restored.
const RESTORE_MARKER_KEY: &[u8] = b"\xff\xfftorpor/restore";

/// Applies the client's timeout, since a feed waits for an unavailable region indefinitely.
async fn read_feed_events(client: &Client, feed: &mut Feed) -> Result<Vec<FeedEvent>, Error> {
    let timeout = client.get_timeout();
    tokio::time::timeout(timeout, feed.read_events()).await.map_err(|_| {
        Error::Unavailable(format!("the change feed did not advance for {timeout:.1?}"))
    })?
}
