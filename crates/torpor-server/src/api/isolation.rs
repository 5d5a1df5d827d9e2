//! Ends the stalled calls of a feed's consumer at a store that is cut off, so that it moves to another
//! one. Any other stall would be the same at every store.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures::future::join;
use tokio::sync::Notify;
use tokio::time::sleep;
use torpor_proto::Error;
use torpor_proto::limits::MAX_RESOLVED_LAG_MS;
use torpor_routing::{Network, Router};

use crate::clock;

/// A check takes another 0.6 s, or 1.5 s if it depends on stores that are not neighbors.
const CHECK_DELAY: Duration = Duration::from_millis(500);
/// Also limits the rate at which a consumer tries the stores.
const LOCAL_CHECK_INTERVAL: Duration = Duration::from_millis(25);
/// A feed with this lag has probably stalled at another isolated store, and may have many more to try.
/// With less, its regions still advance. With more, it reads history, which the store may hold.
const RESUMED_LAG_MS: RangeInclusive<u64> = 700..=MAX_RESOLVED_LAG_MS;
const MONITOR_INTERVAL: Duration = Duration::from_millis(100);
const ISOLATION_MESSAGE: &str =
    "the store is cut off from stores of two zones; resume the feed at another store";
const NO_CONTACT_MESSAGE: &str =
    "the store has had no timestamp for 2 s, and may be cut off; resume the feed at another store";

/// The latest result of [`monitor_isolation`].
static IS_ISOLATED: AtomicBool = AtomicBool::new(false);
/// Requests a check, since the silent stores need not be neighbors.
static STALLED_CALL: Notify = Notify::const_new();

/// Runs one check for all of the store's calls, and only while something suggests a partition.
pub async fn monitor_isolation<N: Network>(router: Router<N>) {
    let mut is_isolated = false;
    loop {
        // A running check ends as soon as the stores answer, so the result outlasts no partition.
        let needs_check = is_isolated || wait_for_suspicion(&router).await;
        is_isolated = needs_check && router.is_isolated().await;
        IS_ISOLATED.store(is_isolated, Ordering::Relaxed);
        if needs_check && !is_isolated {
            sleep(CHECK_DELAY).await;
        }
    }
}

/// Makes one observation, and returns whether a check is due.
async fn wait_for_suspicion<N: Network>(router: &Router<N>) -> bool {
    let observation = async {
        sleep(MONITOR_INTERVAL).await;
        match router.has_lost_neighbors() {
            Some(has_lost_neighbors) => has_lost_neighbors,
            None if clock::find_confirmed_cluster_ms().is_none() => true,
            None => join(router.has_two_silent_zones(), sleep(CHECK_DELAY)).await.0,
        }
    };
    tokio::select! {
        () = STALLED_CALL.notified() => true,
        is_suspected = observation => is_suspected,
    }
}

/// Fails if the latest check has found the store isolated.
pub fn check_isolation() -> Result<(), Error> {
    match IS_ISOLATED.load(Ordering::Relaxed) {
        true => Err(Error::Unavailable(ISOLATION_MESSAGE.into())),
        false => Ok(()),
    }
}

/// Fails `read` once it has stalled at an isolated store. `lag_ms` is that of the feed that waits for it.
pub async fn run_unless_isolated<T>(
    lag_ms: Option<u64>,
    read: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    let isolation = async {
        let start_time = Instant::now();
        let is_resumed = lag_ms.is_some_and(|lag_ms| RESUMED_LAG_MS.contains(&lag_ms));
        sleep(if is_resumed { LOCAL_CHECK_INTERVAL } else { CHECK_DELAY }).await;
        while !IS_ISOLATED.load(Ordering::Relaxed) {
            if start_time.elapsed() >= CHECK_DELAY {
                STALLED_CALL.notify_waiters();
            }
            sleep(MONITOR_INTERVAL).await;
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
        result = run_unless_isolated(None, request) => result,
        () = isolation => Err(Error::Unavailable(NO_CONTACT_MESSAGE.into())),
    }
}
