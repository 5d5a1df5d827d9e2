//! The gaps of a store that has joined a recovered cluster under release 0.3.0, which did not download them.

use std::time::Duration;

use anyhow::Result;
use torpor_proto::disaster::{Gap, GapSpan};
use torpor_proto::{ClusterId, KeyRange, Timestamp};

use super::loss_file::{fetch_losses, read_gaps, read_losses, update_losses};
use super::timestamp_file::{SavedTimestamps, read_timestamps};
use crate::bootstrap::client::Endpoints;
use crate::clock;
use crate::process::Process;

/// The members may need this store as a witness, or be lost, so its start cannot wait for them.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(2);

/// Creates the file of the gaps if it is missing. After a failure, the next start tries again.
pub async fn download_missing_gaps(
    process: &Process,
    endpoints: &Endpoints,
    cluster: ClusterId,
) -> Result<()> {
    // The recovery that has fenced the store writes the file.
    if process.get_identity().fence.is_none() && read_losses(&process.data_directory)?.is_none() {
        let download = async {
            let downloaded = fetch_losses(endpoints, cluster).await?;
            update_losses(process, |record| record.merge(downloaded))
        };
        let result = tokio::time::timeout(DOWNLOAD_TIMEOUT, download).await;
        if let Err(error) = result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            tracing::warn!(%error, "cannot download the gaps, so every earlier read set conflicts");
        }
    }
    Ok(())
}

/// `generation` counts the placement service's recoveries. Without the file, one gap covers all of theirs.
pub fn load_gaps(process: &Process, generation: u32) -> Result<Vec<Gap>> {
    if generation == 0 || read_losses(&process.data_directory)?.is_some() {
        return read_gaps(&process.data_directory);
    }
    // The store has joined after the recoveries, so each timestamp that it has received follows them.
    // Its clock can be wrong, and counts only if it has saved none.
    let to_ts = match read_timestamps(process) {
        saved if saved != SavedTimestamps::default() => saved.get_bound(),
        _ => Timestamp::from_physical_ms(clock::get_unix_ms()),
    };
    let span = GapSpan { range: KeyRange::default(), from_ts: Timestamp::ZERO };
    Ok(vec![Gap { spans: vec![span], to_ts }])
}
