//! The history that one copy of a backup holds: during a run, and until the next one.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use torpor_client::{Client, Error, Timestamp};

use crate::backup::chunk::compute_sha256;
use crate::backup::manifest::Manifest;
use crate::backup::storage::Storage;
use crate::hold::{HistoryHold, RUN_LEASE};

/// A job that backs up into a new copy of its directory each time leaves one hold for each.
const MAX_HELD_COPIES: usize = 8;

pub(super) struct BackupHolds {
    client: Client,
    manifest_id: String,
    /// A copy of a backup has the same manifest, but needs holds of its own.
    copy_id: String,
    /// `None` for a bucket, and if the file system does not record it.
    creation_ts: Option<Timestamp>,
}

impl BackupHolds {
    pub fn new(client: &Client, storage: &Storage, manifest: &Manifest) -> Result<Self> {
        let (identity, creation_ts) = match storage {
            Storage::Bucket(bucket) => (bucket.get_url().into(), None),
            Storage::Directory(directory) => {
                let (path, inode) =
                    (directory.path.canonicalize()?, directory.path.metadata()?.ino());
                let identity = [&inode.to_le_bytes(), path.as_os_str().as_encoded_bytes()].concat();
                (identity, read_creation_ts(&path))
            }
        };
        let copy_id = compute_sha256(&[manifest.id.as_bytes(), &identity].concat())[..16].into();
        Ok(Self { client: client.clone(), manifest_id: manifest.id.clone(), copy_id, creation_ts })
    }

    /// After an interruption, the hold lasts for at least `min_lease`.
    pub fn create_run_hold(&self, min_lease: Option<Duration>) -> HistoryHold {
        let lease = min_lease.unwrap_or_default().max(RUN_LEASE);
        HistoryHold::new(&self.client, &format!("backup-{}", self.copy_id), lease)
            .keep_predecessor()
    }

    /// Holds the history above `held_ts` for `lease`. `None` changes nothing, and zero ends the hold.
    pub async fn set_later_hold(&self, lease: Option<Duration>, held_ts: Timestamp) -> Result<()> {
        let (client, Some(lease)) = (&self.client, lease) else { return Ok(()) };
        let family = format!("keep-{}", &compute_sha256(self.manifest_id.as_bytes())[..12]);
        let own_hold = HistoryHold::new(client, &format!("{family}-{}", self.copy_id), lease);
        // The clusters of earlier releases store one hold for all copies of a directory.
        let shared_hold = HistoryHold::new(client, &format!("backup-{}", self.manifest_id), lease);
        if lease.as_secs() == 0 {
            let failure = "the backup is complete, but the cluster still keeps the history";
            own_hold.end_leases_after(Timestamp::ZERO).await.context(failure)?;
            return shared_hold
                .end_leases_after(self.creation_ts.unwrap_or_default())
                .await
                .context(failure);
        }
        let failure = "the backup is complete, but the cluster does not keep the later history";
        hold_later_history(client, &family, &own_hold, lease, held_ts).await.context(failure)?;
        // A hold that is older than this directory belongs to its original.
        _ = shared_hold.end_leases_after(self.creation_ts.unwrap_or(Timestamp::MAX)).await;
        Ok(())
    }
}

/// Nothing shows whether another directory of `family` still exists, so no hold ends to make room.
/// The copies beyond [`MAX_HELD_COPIES`] share theirs.
async fn hold_later_history(
    client: &Client,
    family: &str,
    own_hold: &HistoryHold,
    lease: Duration,
    held_ts: Timestamp,
) -> Result<(), Error> {
    let copy_count = HistoryHold::new(client, family, lease).list_feeds().await?.len();
    if copy_count < MAX_HELD_COPIES || !own_hold.list_feeds().await?.is_empty() {
        return own_hold.renew_lease(held_ts).await;
    }
    HistoryHold::new(client, &format!("copies-{family}"), lease).share_lease(held_ts).await
}

fn read_creation_ts(directory: &Path) -> Option<Timestamp> {
    let creation_time = directory.metadata().and_then(|metadata| metadata.created()).ok()?;
    Some(Timestamp::ZERO.saturating_add(creation_time.duration_since(UNIX_EPOCH).ok()?))
}
