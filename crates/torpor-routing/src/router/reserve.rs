//! Reads that first reserve keys, so that a read-modify-write takes its turn instead of conflicting.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use torpor_proto::limits::{
    MAX_LOCK_WAIT, MAX_READ_KEYS, RESERVATION_TIMEOUT, check_key, check_limit,
};
use torpor_proto::read::ReserveRequest;
use torpor_proto::request::{RegionOperation, RegionRequest, Request, Response};
use torpor_proto::txn::TxnIdentity;
use torpor_proto::{Error, Key, MonotonicTime, TxnId};

use super::health::SILENCE_TIMEOUT;
use super::read::get_read_ts;
use super::{Freshness, GetResult, MultiGetResult, ReadOptions, Retry, Router, Target};
use crate::Network;
use crate::route_page::Position;

/// The regions are reserved one after another, all within the time that a reservation lasts.
pub(crate) const MAX_RESERVED_KEYS: usize = 16;

impl<N: Network> Router<N> {
    /// Reserves `reserved_keys` for the transaction `owner`, and reads `keys` in a snapshot that
    /// holds every write to them before that. Other writers then wait until `owner` commits, releases
    /// them or is too slow.
    pub async fn reserve_and_get(
        &self,
        owner: TxnIdentity,
        reserved_keys: &BTreeSet<Key>,
        keys: &[Key],
        timeout: Duration,
    ) -> Result<MultiGetResult, Error> {
        let Some(mut first_key) = reserved_keys.first().cloned() else {
            return self.get_many(keys, ReadOptions::default(), timeout).await;
        };
        check_limit("reserved key count", reserved_keys.len(), MAX_RESERVED_KEYS)?;
        check_limit("key count of the read", keys.len(), MAX_READ_KEYS)?;
        keys.iter().chain(reserved_keys).try_for_each(|key| check_key(key))?;
        let deadline = self.compute_deadline(timeout);
        let resend_deadline = self.compute_deadline(MAX_LOCK_WAIT);
        let mut held_keys = BTreeSet::new();
        let (last_part, response) = loop {
            let request = ReserveRequest {
                owner,
                keys: reserved_keys.difference(&held_keys).cloned().collect(),
                holds_other_keys: !held_keys.is_empty(),
                needs_read: true,
                lifetime: RESERVATION_TIMEOUT,
            };
            let key = if held_keys.is_empty() { &first_key } else { &request.keys[0] }.clone();
            match self.reserve_region(&key, request, deadline).await {
                Ok((part, Response::Read(response))) => break (part, response),
                Ok((part, _)) => held_keys.extend(part),
                Err(error) => {
                    self.release_keys(owner.id, held_keys.iter()).await;
                    match error {
                        Error::Busy(_) | Error::Overloaded(_) if !held_keys.is_empty() => {}
                        // Another reservation of this connection has expired.
                        Error::Busy(_) if self.get_network().now() < resend_deadline => {}
                        Error::Busy(_) => return Err(Error::Contended(key)),
                        _ => return Err(error),
                    }
                    // Without any reservation, the transaction may wait for this key.
                    (first_key, held_keys) = (key, BTreeSet::new());
                }
            }
        };
        let read_ts = get_read_ts(&response)?;
        let results =
            last_part.iter().map(|key| (key.clone(), GetResult::from_response(&response, key)));
        // A response ends early at its byte limit.
        let mut results = BTreeMap::from_iter(results.filter(|(_, it)| it.read_ts.is_some()));
        let unread_keys =
            Vec::from_iter(keys.iter().filter(|key| !results.contains_key(*key)).cloned());
        let options = ReadOptions { freshness: Freshness::At(read_ts), store: None };
        if !unread_keys.is_empty() {
            let snapshot =
                self.read_keys(&unread_keys, options, deadline - self.get_network().now()).await?;
            results.extend(unread_keys.into_iter().zip(snapshot.results));
        }
        let results = Vec::from_iter(keys.iter().map(|key| results[key].clone()));
        self.admit_results(keys, &results)?;
        Ok(MultiGetResult { results, read_ts })
    }

    /// Reserves those keys of `request` that are in the region of `key`, and returns them. If those
    /// are all of its keys, it also makes the read of `request`.
    pub(super) async fn reserve_region(
        &self,
        key: &Key,
        request: ReserveRequest,
        deadline: MonotonicTime,
    ) -> Result<(Vec<Key>, Response), Error> {
        let mut retry = Retry::new_refusable(deadline);
        (retry.is_reservation, retry.holds_keys) = (true, request.holds_other_keys);
        loop {
            let (route, range) = self.locate_region(Position::At(key), retry.deadline).await?;
            let mut part = request.clone();
            part.keys.retain(|key| range.contains(key));
            part.needs_read &= part.keys.len() == request.keys.len();
            let build_request = || {
                Request::Region(RegionRequest::new(
                    route.region,
                    RegionOperation::Reserve(part.clone().into()),
                ))
            };
            match self.call_region(key, route, Target::Leader, &mut retry, build_request).await {
                Err(Error::StaleRoute(_)) => {}
                reply => return Ok((part.keys.into_vec(), reply?)),
            }
        }
    }

    /// A full queue admits the oldest reservations, so this clone's next one inherits `first_try_ms`.
    pub fn record_refused_reservation(&self, first_try_ms: u64) {
        self.refused_first_try_ms.fetch_min(first_try_ms, Relaxed);
    }

    pub fn take_refused_first_try_ms(&self) -> Option<u64> {
        Some(self.refused_first_try_ms.swap(u64::MAX, Relaxed)).filter(|it| *it != u64::MAX)
    }

    /// Makes one try to end the reservations of `owner` in the regions of `keys`. They expire anyway.
    pub(crate) async fn release_keys(&self, owner: TxnId, keys: impl Iterator<Item = &Key>) {
        let routes =
            keys.filter_map(|key| self.find_cached(Position::At(key), |page, i| page.routes[i]));
        let leaders = BTreeMap::from_iter(routes.map(|route| (route.region, route.stores[0])));
        let releases = leaders.into_iter().map(|(region, leader)| {
            let request =
                Request::Region(RegionRequest::new(region, RegionOperation::Release(owner)));
            self.get_network().call(leader, request, self.compute_deadline(SILENCE_TIMEOUT))
        });
        join_all(releases).await;
    }
}
