//! Backups: a manifest and immutable files, in a directory or a bucket.
//!
//! A backup is a chain of layers. The first holds one snapshot, and each later one holds the transactions
//! since its predecessor: in chunks, or in a [`log`] that the stores extend. Later [`snapshots`] shorten a
//! restore, and let a [`prune`] delete the start of the chain.
//!
//! A command coordinates [`create`] and [`restore`], and alone writes the [`manifest`]. With a bucket it
//! gives the snapshot's chunks as [`jobs`] to the [`agent`] in each store. A new cluster can instead load a
//! backup by [`ingestion`].

mod agent;
mod bucket;
mod bucket_transport;
mod catalog;
mod changes;
mod chunk;
mod create;
mod encryption;
pub(crate) mod fence;
mod ingestion;
mod jobs;
mod json;
mod log;
mod manifest;
mod prefix_history;
mod prune;
mod records;
mod restore;
pub(crate) mod run;
mod snapshots;
mod storage;
mod store_pool;

use torpor_client::{Client, Error, Feed, FeedEvent};
use torpor_proto::named_feed::RESTORE_MARKER_KEY;

pub use self::agent::BackupAgent;
pub use self::create::{
    BackupGap, BackupKind, BackupOptions, BackupSummary, SnapshotSummary, create_backup,
    start_continuous_backup, stop_continuous_backup,
};
pub use self::ingestion::{IngestionPlan, load_replicas};
pub use self::prune::{PruneOptions, PruneSummary, prune_backup};
pub use self::restore::{
    FeedOutcome, PrefixOptions, RestoreOptions, RestoreSummary, restore_backup, verify_backup,
};
pub use self::storage::check_backup_location;

/// Applies the client's timeout, since a feed waits for an unavailable region indefinitely.
async fn read_feed_events(client: &Client, feed: &mut Feed) -> Result<Vec<FeedEvent>, Error> {
    let timeout = client.get_timeout();
    tokio::time::timeout(timeout, feed.read_events()).await.map_err(|_| {
        Error::Unavailable(format!("the change feed did not advance for {timeout:.1?}"))
    })?
}

fn is_transient(error: &Error) -> bool {
    error.is_retryable() || matches!(error, Error::OutcomeUnknown(_))
}
