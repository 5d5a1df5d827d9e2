//! Ends the stalled calls of a feed's consumer at a store that is cut off, so that it moves to another
//! one. Any other stall would be the same at every store.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::time::sleep;
use torpor_proto::Error;
use torpor_routing::{Network, Router};

use crate::clock;

/// A check takes another 0.6 s, or 1.5 s if it depends on stores that are not neighbors.
const CHECK_DELAY: Duration = Duration::from_millis(500);
/// Also limits the rate at which a consumer tries the stores.
const LOCAL_CHECK_INTERVAL: Duration = Duration::from_millis(25);
const MONITOR_INTERVAL: Duration = Duration::from_millis(100);
const ISOLATION_MESSAGE: &str =
    "the store is cut off from stores of two zones; resume the feed at another store";
const NO_CONTACT_MESSAGE: &str =
    "the store has had no timestamp for 2 s, and may be cut off; resume the feed at another store";

/// The latest result of [`monitor_isolation`].
static IS_ISOLATED: AtomicBool = AtomicBool::new(false);

/// Replaces the failure detector at a store without neighbors. It sends nothing while timestamps arrive.
pub async fn monitor_isolation<N: Network>(router: Router<N>) {
    loop {
        let needs_check =
            clock::find_confirmed_cluster_ms().is_none() && router.has_lost_neighbors().is_none();
        let is_isolated = needs_check && router.is_isolated().await;
        IS_ISOLATED.store(is_isolated, Ordering::Relaxed);
        // A running check ends as soon as the stores answer, so the result outlasts no partition.
        if !is_isolated {
            sleep(if needs_check { CHECK_DELAY } else { MONITOR_INTERVAL }).await;
        }
    }
}

pub async fn run_unless_isolated<N: Network, T>(
    router: &Router<N>,
    read: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    let isolation = async {
        sleep(CHECK_DELAY).await;
        while !Box::pin(router.is_isolated()).await {
            sleep(CHECK_DELAY).await;
        }
    };
    tokio::select! {
        biased;
        result = read => result,
        () = isolation => Err(Error::Unavailable(ISOLATION_MESSAGE.into())),
    }
}

/// Is [`run_unless_isolated`] for a `request` that needs the placement service. A consumer can try every
/// store of an isolated zone, so one that lacks both timestamps and its neighbors waits for no check.
pub async fn call_placement_unless_isolated<N: Network, T>(
    router: &Router<N>,
    request: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    let isolation = async {
        sleep(LOCAL_CHECK_INTERVAL).await;
        while clock::find_confirmed_cluster_ms().is_some()
            || !router.has_lost_neighbors().unwrap_or(IS_ISOLATED.load(Ordering::Relaxed))
        {
            sleep(LOCAL_CHECK_INTERVAL).await;
        }
    };
    tokio::select! {
        biased;
        result = run_unless_isolated(router, request) => result,
        () = isolation => Err(Error::Unavailable(NO_CONTACT_MESSAGE.into())),
    }
}
