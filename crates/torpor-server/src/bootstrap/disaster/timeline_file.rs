//! A store's durable copy of the list of timelines.
//!
//! Only that list shows which history a rollback of every node has abandoned. A recovery from the loss
//! of all members restores it from here.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Result, bail};
use tokio::time::sleep;
use torpor_proto::Timestamp;
use torpor_proto::placement::{PlacementRequest, PlacementResponse};
use torpor_proto::timeline::{MIN_OUTAGE_DURATION, TimelineRecord};
use torpor_routing::{Network, Router};

use crate::process::Process;

const FILE_NAME: &str = "timelines";
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// Without an outage, the list only gains the timelines of leader changes.
const REFRESH_INTERVAL: Duration = Duration::from_secs(60);
const PLACEMENT_TIMEOUT: Duration = Duration::from_secs(2);

/// Saves the list after each jump of `get_timestamp`, as at the store's start, until the process ends.
pub async fn save_timelines(
    process: Arc<Process>,
    router: Router<impl Network>,
    get_timestamp: impl Fn() -> Timestamp,
) {
    let (mut previous_ts, mut saved_ts) = (Timestamp::ZERO, Timestamp::ZERO);
    loop {
        let timestamp = get_timestamp();
        if timestamp > previous_ts.saturating_add(MIN_OUTAGE_DURATION)
            || timestamp > saved_ts.saturating_add(REFRESH_INTERVAL)
        {
            let mut retry_interval = POLL_INTERVAL;
            // The file of any other store is as good, so this store keeps serving.
            while let Err(error) = save_record(&process, &router, timestamp).await {
                tracing::debug!("cannot save the timelines: {error:#}");
                sleep(retry_interval).await;
                retry_interval = MAX_RETRY_INTERVAL.min(2 * retry_interval);
            }
            saved_ts = timestamp;
            process.recovery_state.has_saved_timelines.store(true, Ordering::SeqCst);
        }
        previous_ts = timestamp;
        sleep(POLL_INTERVAL).await;
    }
}

async fn save_record(
    process: &Arc<Process>,
    router: &Router<impl Network>,
    min_bound_ts: Timestamp,
) -> Result<()> {
    let record =
        match router.call_placement(PlacementRequest::GetTimelines, PLACEMENT_TIMEOUT).await? {
            PlacementResponse::Timelines(record) if record.bound_ts >= min_bound_ts => record,
            _ => bail!("the placement member has not reached timestamp {min_bound_ts}"),
        };
    let process = process.clone();
    tokio::task::spawn_blocking(move || process.data_directory.write_file(FILE_NAME, &record))
        .await?
}

/// A missing or damaged file gives the empty record.
pub(super) fn read_timelines(process: &Process) -> TimelineRecord {
    process.data_directory.read_file(FILE_NAME).ok().flatten().unwrap_or_default()
}
