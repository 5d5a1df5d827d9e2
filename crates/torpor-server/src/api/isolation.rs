//! Ends the stalled calls of a feed's consumer at a store that is cut off, so that it moves to another
//! one. Any other stall would be the same at every store.

use std::time::Duration;

use tokio::time::sleep;
use torpor_proto::Error;
use torpor_routing::{Network, Router};

use crate::clock;

/// A check takes another 0.6 s, or 1.5 s if it depends on stores that are not neighbors.
const CHECK_DELAY: Duration = Duration::from_millis(500);
/// Also limits the rate at which a consumer tries the stores.
const LOCAL_CHECK_INTERVAL: Duration = Duration::from_millis(25);
const ISOLATION_MESSAGE: &str =
    "the store is cut off from stores of two zones; resume the feed at another store";
const NO_CONTACT_MESSAGE: &str =
    "the store has had no timestamp for 2 s, and may be cut off; resume the feed at another store";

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
        while clock::find_confirmed_cluster_ms().is_some() || router.is_connected_to_neighbors() {
            sleep(LOCAL_CHECK_INTERVAL).await;
        }
    };
    tokio::select! {
        biased;
        result = run_unless_isolated(router, request) => result,
        () = isolation => Err(Error::Unavailable(NO_CONTACT_MESSAGE.into())),
    }
}
