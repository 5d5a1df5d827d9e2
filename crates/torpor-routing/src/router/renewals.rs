//! Renews a transaction's reservations while it waits for the cluster. So they outlast its round trips between
//! distant zones, and still end `RESERVATION_TIMEOUT` after its client has died or has stopped to compute.

use std::collections::BTreeSet;
use std::future::pending;
use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{Either, join_all, select};
use futures::stream::FuturesUnordered;
use torpor_proto::limits::{MAX_LOCK_WAIT, RESERVATION_TIMEOUT};
use torpor_proto::read::ReserveRequest;
use torpor_proto::request::{RegionOperation, RegionRequest, Reply, Request};
use torpor_proto::txn::TxnIdentity;
use torpor_proto::{Key, MonotonicTime};

use super::{Retry, Router, Target};
use crate::Network;
use crate::route_page::Position;

const RENEWAL_INTERVAL: Duration = Duration::from_millis(100);
/// Further renewals would only add to an overload or a failover.
const MAX_FAILED_RENEWALS: usize = 5;

impl<N: Network> Router<N> {
    /// Runs `call`, and meanwhile renews the reservations of `owner` in the regions of `keys`. The first renewal
    /// follows `start_time` by `RENEWAL_INTERVAL`, so a fast transaction sends none.
    pub(crate) async fn run_with_renewals<T>(
        &self,
        owner: TxnIdentity,
        keys: &BTreeSet<Key>,
        start_time: MonotonicTime,
        call: impl Future<Output = T>,
    ) -> T {
        let send_renewals = async {
            self.get_network().sleep_until(start_time + RENEWAL_INTERVAL).await;
            let parts = self.group_by_region(keys, self.compute_deadline(MAX_LOCK_WAIT)).await;
            join_all(parts.iter().flatten().map(|part| self.renew_region(owner, &part[0]))).await;
            pending().await
        };
        select(pin!(call), pin!(send_renewals)).await.factor_first().0
    }

    /// Returns once the leader of `key` grants no renewals. None waits for the reply to the previous one,
    /// which can take two round trips through a proxy.
    async fn renew_region(&self, owner: TxnIdentity, key: &[u8]) {
        let (mut renewals, mut failure_count) = (FuturesUnordered::new(), 0);
        loop {
            renewals.push(self.send_renewal(owner, key));
            let timer = self.get_network().sleep_until(self.compute_deadline(RENEWAL_INTERVAL));
            let refusal = async {
                while let Some(reply) = renewals.next().await {
                    let Err(error) = reply else { continue };
                    failure_count += 1;
                    if !error.is_retryable() || failure_count == MAX_FAILED_RENEWALS {
                        return;
                    }
                }
                pending().await
            };
            if let Either::Left(_) = select(pin!(refusal), pin!(timer)).await {
                return;
            }
        }
    }

    async fn send_renewal(&self, owner: TxnIdentity, key: &[u8]) -> Reply {
        let mut retry = Retry::new(self.compute_deadline(RESERVATION_TIMEOUT));
        retry.holds_keys = true;
        let (route, _) = self.locate_region(Position::At(key), retry.deadline).await?;
        let build_request = || {
            let renewal = ReserveRequest {
                owner,
                keys: Default::default(),
                holds_other_keys: true,
                needs_read: false,
                lifetime: RESERVATION_TIMEOUT,
            };
            Request::Region(RegionRequest::new(
                route.region,
                RegionOperation::Reserve(renewal.into()),
            ))
        };
        self.call_region(key, route, Target::Leader, &mut retry, build_request).await
    }
}
