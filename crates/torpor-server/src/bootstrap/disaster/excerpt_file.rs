//! A store's durable copy of the [`PlacementExcerpt`]. A recovery of the placement service uses the newest one.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};
use torpor_proto::inventory::{PlacementExcerpt, SEEK_CONFIRMATION_TIMEOUT};
use torpor_proto::placement::{NodeRole, PlacementRequest, PlacementResponse};
use torpor_proto::{Error, Timestamp, codec};
use torpor_routing::{Network, Router};

use crate::process::Process;

const FILE_NAME: &str = "placement-excerpt";
/// The mean time between two copies in the whole cluster.
const CLUSTER_INTERVAL: Duration = Duration::from_secs(1);
const PLACEMENT_TIMEOUT: Duration = Duration::from_secs(1);
/// The member that has answered may not have applied a seek yet.
const REFRESH_RETRY_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct SavedExcerpt {
    excerpt: watch::Sender<PlacementExcerpt>,
    refresh_request: Notify,
}

impl SavedExcerpt {
    /// Returns once the file has the seek of feed `name` at `seek_ts`.
    pub async fn confirm_seek(&self, name: &str, seek_ts: Timestamp) -> Result<(), Error> {
        let mut receiver = self.excerpt.subscribe();
        let refresh_excerpt = async {
            loop {
                self.refresh_request.notify_one();
                let seek = receiver.wait_for(|excerpt| excerpt.has_seek(name, seek_ts));
                if timeout(REFRESH_RETRY_INTERVAL, seek).await.is_ok() {
                    return;
                }
            }
        };
        timeout(SEEK_CONFIRMATION_TIMEOUT, refresh_excerpt).await.map_err(|_| {
            Error::Unavailable(format!("the store has not saved the seek at {seek_ts}"))
        })
    }
}

/// Runs until the process ends.
pub async fn save_excerpts(process: Arc<Process>, router: Router<impl Network>) {
    let saved = &process.recovery_state.saved_excerpt;
    saved.excerpt.send_replace(read_excerpt(process.data_directory.get_path()));
    loop {
        tokio::select! {
            () = saved.refresh_request.notified() => {}
            () = wait_for_turn(&router) => {}
        }
        // The file of any other store is as good, so this store keeps serving.
        if let Err(error) = save_excerpt(&process, &router).await {
            tracing::debug!("cannot save the placement excerpt: {error:#}");
        }
    }
}

/// Waits for about one `CLUSTER_INTERVAL` for each store. It waits in steps, since their count can change.
async fn wait_for_turn(router: &Router<impl Network>) {
    let mut remaining_share = rand::random_range(0.5..1.0);
    while remaining_share > 0.0 {
        sleep(CLUSTER_INTERVAL).await;
        remaining_share -= 1.0 / router.get_topology().list_nodes(NodeRole::Store).count() as f64;
    }
}

async fn save_excerpt(process: &Arc<Process>, router: &Router<impl Network>) -> Result<()> {
    let response = router.call_placement(PlacementRequest::GetExcerpt, PLACEMENT_TIMEOUT).await?;
    let PlacementResponse::Excerpt(fetched) = response else { bail!("unexpected response") };
    let process = process.clone();
    let write_file = move || {
        let saved = &process.recovery_state.saved_excerpt.excerpt;
        let mut excerpt = saved.borrow().clone();
        excerpt.merge(fetched);
        if excerpt != *saved.borrow() {
            write_excerpt(process.data_directory.get_path(), &excerpt)?;
            saved.send_replace(excerpt);
        }
        Ok(())
    };
    tokio::task::spawn_blocking(write_file).await?
}

/// Overwrites the file in place, so that it takes nothing from the disk's reserve, and no temporary file vanishes
/// during a copy of the directory. A torn write costs only this store's copy.
fn write_excerpt(directory: &Path, excerpt: &PlacementExcerpt) -> io::Result<()> {
    let mut content = codec::encode(excerpt);
    content.extend(crc32fast::hash(&content).to_le_bytes());
    let file =
        File::options().write(true).create(true).truncate(false).open(directory.join(FILE_NAME))?;
    let is_new = file.metadata()?.len() == 0;
    file.write_all_at(&content, 0)?;
    file.set_len(content.len() as u64)?;
    file.sync_data()?;
    if is_new { File::open(directory)?.sync_all() } else { Ok(()) }
}

/// A missing or damaged file gives the empty excerpt.
pub(super) fn read_excerpt(directory: &Path) -> PlacementExcerpt {
    let content = fs::read(directory.join(FILE_NAME)).unwrap_or_default();
    (content.split_last_chunk())
        .filter(|(bytes, checksum)| crc32fast::hash(bytes).to_le_bytes() == **checksum)
        .and_then(|(bytes, _)| codec::decode(bytes).ok())
        .unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shorter_excerpt_replaces_a_longer_one_and_a_damaged_file_is_ignored() {
        let directory = tempfile::tempdir().unwrap();
        for bound_ts in [Timestamp::MAX, Timestamp(1)] {
            let excerpt = PlacementExcerpt { bound_ts, ..PlacementExcerpt::default() };
            write_excerpt(directory.path(), &excerpt).unwrap();
            assert_eq!(read_excerpt(directory.path()), excerpt);
        }
        let file = File::options().write(true).open(directory.path().join(FILE_NAME)).unwrap();
        file.write_all_at(&[2], 0).unwrap();
        assert_eq!(read_excerpt(directory.path()), PlacementExcerpt::default());
    }
}
