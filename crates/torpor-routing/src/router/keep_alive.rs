//! Tells a coordinator that the caller of a large transaction still waits. Without that, its locks get no
//! more time than any others.

use std::pin::pin;
use std::time::Duration;

use futures::future::select;
use torpor_proto::TxnId;
use torpor_proto::limits::LOCK_TIMEOUT;
use torpor_proto::request::Request;

use super::{Path, Router};
use crate::Network;

/// The most regions that a coordinator locks at once. A transaction with more has a lease.
pub const MAX_PARALLEL_PARTS: usize = 256;

const KEEP_ALIVE_INTERVAL: Duration = Duration::from_millis(200);

/// Returns the transaction of `request` if it can span so many regions that it gets a lease.
pub(super) fn find_large_txn(request: &Request) -> Option<TxnId> {
    let Request::Coordinate(request) = request else { return None };
    let (txn, spans) = (&request.txn, &request.txn.read_set.spans);
    let is_large = txn.mutations.len() + txn.conditions.len() + spans.len() > MAX_PARALLEL_PARTS
        || spans.iter().any(|span| span.as_single_key().is_none());
    is_large.then_some(txn.header.id)
}

impl<N: Network> Router<N> {
    pub(super) async fn run_with_keep_alives<T>(
        &self,
        path: Path,
        txn: TxnId,
        call: impl Future<Output = T>,
    ) -> T {
        let send_keep_alives = async {
            let network = self.get_network();
            // Measures the caller's round trip before the coordinator needs a keep-alive.
            self.check_caller_liveness();
            network.sleep_until(self.compute_deadline(LOCK_TIMEOUT / 2)).await;
            loop {
                // No reply is awaited for longer, so the interval does not depend on the round trip.
                let next_time = self.compute_deadline(KEEP_ALIVE_INTERVAL);
                if self.check_caller_liveness() {
                    let _ = self.call_path(path, Request::KeepAlive(txn), next_time).await;
                }
                network.sleep_until(next_time).await;
            }
        };
        select(pin!(call), pin!(send_keep_alives)).await.factor_first().0
    }
}
