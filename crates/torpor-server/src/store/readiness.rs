//! Fails the health checks of a store that cannot serve while others may.
//!
//! An outage that every store shares, such as that of the placement service, leaves them all ready. A load
//! balancer would otherwise have no target for the reads that still work, or for the error that names it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::time::sleep;
use torpor_proto::check::Health;
use torpor_routing::{Network, Router};

use super::Store;
use crate::readiness::UnreadyCause;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A burst of load can stall the workers of every store for a shorter time.
const MIN_STALL_DURATION: Duration = Duration::from_secs(3);

impl Store {
    /// Sends nothing while the neighbors answer and timestamps arrive.
    pub async fn follow_readiness(self: Arc<Self>, router: Router<impl Network>) {
        let (readiness, mut stall_start) = (&self.process.readiness, None);
        let mut was_isolated = false;
        loop {
            sleep(CHECK_INTERVAL).await;
            let (report, _) = self.control.get_state();
            stall_start = (report.health == Health::WorkerStalled)
                .then(|| stall_start.unwrap_or_else(Instant::now));
            let is_stalled = stall_start.is_some_and(|it| it.elapsed() >= MIN_STALL_DURATION);
            readiness.set_cause(UnreadyCause::WorkerStalled, is_stalled).await;

            let has_lost_contact = match report.replica_count {
                0 => report.health == Health::NoTimestamps,
                _ => {
                    report.silent_neighbors[1].is_some()
                        && router.has_lost_neighbors() == Some(true)
                }
            };
            let is_isolated = has_lost_contact && router.is_isolated().await;
            readiness.set_cause(UnreadyCause::Isolated, is_isolated).await;
            match (std::mem::replace(&mut was_isolated, is_isolated), is_isolated) {
                (false, true) => tracing::warn!("{}", UnreadyCause::Isolated),
                (true, false) => tracing::info!("the store reaches other stores again"),
                _ => {}
            }
        }
    }
}
