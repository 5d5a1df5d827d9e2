//! Reads that first reserve keys, so that a read-modify-write takes its turn instead of conflicting.

use std::collections::{BTreeMap, BTreeSet};
use std::iter;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use torpor_proto::limits::{
    MAX_LOCK_WAIT, MAX_READ_KEYS, RESERVATION_TIMEOUT, check_key, check_limit,
};
use torpor_proto::read::{ReadResponse, ReserveRequest};
use torpor_proto::request::{RegionOperation, RegionRequest, Request, Response};
use torpor_proto::txn::TxnIdentity;
use torpor_proto::{Error, Key, MonotonicTime, NodeId, RegionId, Timestamp, TxnId};

use super::health::SILENCE_TIMEOUT;
use super::read::get_read_ts;
use super::{
    Freshness, GetResult, MultiGetResult, ReadOptions, Retry, RetryPolicy, Router, Target,
};
use crate::Network;
use crate::route_page::Position;

/// All regions must be reserved within the time that a reservation lasts.
pub(crate) const MAX_RESERVED_KEYS: usize = 16;
/// Regions are reserved one after another while the later ones take at most this long together. That
/// order suits a busy key best: its waiters hold nothing else, and each reads it at the handoff.
const MAX_SEQUENCE_DURATION: Duration = Duration::from_millis(100);

/// The keys of one region, and their snapshot.
type RegionRead = (Vec<Key>, ReadResponse);

/// Why one try to reserve all regions has ended.
struct ReservationFailure {
    key: Key,
    error: Error,
    /// The request for `key` has joined no queue.
    holds_other_keys: bool,
}

fn build_reserve_request(
    owner: TxnIdentity,
    keys: impl IntoIterator<Item = Key>,
    holds_other_keys: bool,
) -> ReserveRequest {
    let (keys, lifetime) = (keys.into_iter().collect(), RESERVATION_TIMEOUT);
    ReserveRequest { owner, keys, holds_other_keys, needs_read: true, lifetime }
}

/// Returns a snapshot that holds every earlier write to the reserved keys, and the rows of it that
/// `responses` show. The last reservation to be granted must be among them.
fn choose_snapshot(
    responses: &[RegionRead],
    reserved_count: usize,
) -> Result<(Timestamp, BTreeMap<Key, GetResult>), Error> {
    let list_results = |read_ts| {
        let results = responses.iter().flat_map(|(keys, response)| {
            keys.iter().map(move |key| (key.clone(), GetResult::from_response(response, key)))
        });
        // A version belongs to every snapshot from its commit to its read. A response ends early at its byte limit.
        let is_in_snapshot = |result: &GetResult| {
            let oldest_ts = result.row.as_ref().map(|row| row.commit_ts).or(result.read_ts);
            oldest_ts.zip(result.read_ts).is_some_and(|(from, to)| (from..=to).contains(&read_ts))
        };
        let results = results.filter(|(_, result)| is_in_snapshot(result));
        BTreeMap::from_iter(
            results.map(|(key, it)| (key, GetResult { read_ts: Some(read_ts), ..it })),
        )
    };
    let timestamps = responses.iter().map(|(_, response)| get_read_ts(response));
    let timestamps = timestamps.collect::<Result<Vec<_>, _>>()?;
    let (Some(&first_ts), Some(&last_ts)) = (timestamps.iter().min(), timestamps.iter().max())
    else {
        return Err(Error::Unavailable("no response to a reservation has its rows".into()));
    };
    let results = list_results(first_ts);
    Ok(match results.len() == reserved_count || first_ts == last_ts {
        true => (first_ts, results),
        false => (last_ts, list_results(last_ts)),
    })
}

/// Withdraws a reservation when it is dropped, so that a canceled caller holds no key and keeps no position
/// in a key's queue.
pub(crate) struct ReservationGuard(Option<Box<dyn FnOnce() + Send + Sync>>);

impl ReservationGuard {
    pub fn disarm(mut self) {
        self.0 = None;
    }
}

impl Drop for ReservationGuard {
    fn drop(&mut self) {
        if let Some(release_keys) = self.0.take() {
            release_keys();
        }
    }
}

impl<N: Network> Router<N> {
    pub(crate) fn guard_reservation(&self, owner: TxnId, keys: &BTreeSet<Key>) -> ReservationGuard {
        let (router, keys) = (self.clone(), keys.clone());
        ReservationGuard(Some(Box::new(move || {
            let deadline = router.compute_deadline(SILENCE_TIMEOUT);
            for (leader, request) in router.build_releases(owner, keys.iter()) {
                router.get_network().send_request(leader, request, deadline);
            }
        })))
    }

    /// Reserves `reserved_keys` for the transaction `owner`, and reads `keys` in a snapshot that
    /// holds every write to them before that. Other writers then wait until `owner` commits, releases
    /// them or is too slow. Dropping the future withdraws the reservation.
    pub async fn reserve_and_get(
        &self,
        owner: TxnIdentity,
        reserved_keys: &BTreeSet<Key>,
        keys: &[Key],
        timeout: Duration,
    ) -> Result<MultiGetResult, Error> {
        let guard = self.guard_reservation(owner.id, reserved_keys);
        let result = self.reserve_and_read_keys(owner, reserved_keys, keys, timeout).await;
        guard.disarm();
        result
    }

    async fn reserve_and_read_keys(
        &self,
        owner: TxnIdentity,
        reserved_keys: &BTreeSet<Key>,
        keys: &[Key],
        timeout: Duration,
    ) -> Result<MultiGetResult, Error> {
        if reserved_keys.is_empty() {
            return self.get_many(keys, ReadOptions::default(), timeout).await;
        }
        check_limit("reserved key count", reserved_keys.len(), MAX_RESERVED_KEYS)?;
        check_limit("key count of the read", keys.len(), MAX_READ_KEYS)?;
        keys.iter().chain(reserved_keys).try_for_each(|key| check_key(key))?;
        let deadline = self.compute_deadline(timeout);
        let responses = self.reserve_all_regions(owner, reserved_keys, deadline).await?;
        let (read_ts, mut results) = choose_snapshot(&responses, reserved_keys.len())?;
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

    async fn reserve_all_regions(
        &self,
        owner: TxnIdentity,
        keys: &BTreeSet<Key>,
        deadline: MonotonicTime,
    ) -> Result<Vec<RegionRead>, Error> {
        let (resend_deadline, mut busy_key) = (self.compute_deadline(MAX_LOCK_WAIT), None);
        loop {
            let parts = match self.shared.has_slow_reservations.load(Relaxed) {
                true => self.group_by_region(keys, deadline).await?,
                false => Vec::new(),
            };
            let result = match parts.len() {
                0 | 1 => self.reserve_in_sequence(owner, keys, busy_key, deadline).await,
                _ => Box::pin(self.reserve_in_parallel(owner, parts, busy_key, deadline)).await,
            };
            let ReservationFailure { key, error, holds_other_keys } = match result {
                Ok(responses) => return Ok(responses),
                Err(failure) => failure,
            };
            match error {
                Error::Busy(_) | Error::Overloaded(_) if holds_other_keys => {}
                // Another reservation of this connection has expired.
                Error::Busy(_) if self.get_network().now() < resend_deadline => {}
                Error::Busy(_) => return Err(Error::Contended(key)),
                _ => return Err(error),
            }
            // Without any reservation, the transaction may wait for this key.
            busy_key = Some(key);
        }
    }

    async fn group_by_region(
        &self,
        keys: &BTreeSet<Key>,
        deadline: MonotonicTime,
    ) -> Result<Vec<Vec<Key>>, Error> {
        let (mut keys, mut parts) = (keys.iter().cloned().peekable(), Vec::new());
        while let Some(key) = keys.peek() {
            let (_, range) = self.locate_region(Position::At(key), deadline).await?;
            parts.push(Vec::from_iter(iter::from_fn(|| keys.next_if(|key| range.contains(key)))));
        }
        Ok(parts)
    }

    /// Starts in the queue of `busy_key`, or else of the smallest key. A failure leaves nothing reserved.
    async fn reserve_in_sequence(
        &self,
        owner: TxnIdentity,
        keys: &BTreeSet<Key>,
        mut busy_key: Option<Key>,
        deadline: MonotonicTime,
    ) -> Result<Vec<RegionRead>, ReservationFailure> {
        let (mut held_keys, mut responses, mut hold_time) = (BTreeSet::new(), Vec::new(), None);
        while held_keys.len() < keys.len() {
            let holds_other_keys = !held_keys.is_empty();
            if holds_other_keys {
                hold_time.get_or_insert(self.get_network().now());
            }
            let request = build_reserve_request(
                owner,
                keys.difference(&held_keys).cloned(),
                holds_other_keys,
            );
            let key = busy_key.take().unwrap_or_else(|| request.keys[0].clone());
            match self.reserve_region(&key, request, deadline).await {
                Ok((part, response)) => {
                    held_keys.extend(part.iter().cloned());
                    if let Response::Read(response) = response {
                        responses.push((part, response));
                    }
                }
                Err(error) => {
                    self.release_keys(owner.id, held_keys.iter()).await;
                    return Err(ReservationFailure { key, error, holds_other_keys });
                }
            }
        }
        if let Some(hold_time) = hold_time {
            self.record_sequence_duration(self.get_network().now() - hold_time);
        }
        Ok(responses)
    }

    /// Reserves and reads all `parts` at once, after a wait in the queue of `busy_key`. A failure leaves
    /// nothing reserved.
    async fn reserve_in_parallel(
        &self,
        owner: TxnIdentity,
        parts: Vec<Vec<Key>>,
        busy_key: Option<Key>,
        deadline: MonotonicTime,
    ) -> Result<Vec<RegionRead>, ReservationFailure> {
        if let Some(key) = busy_key {
            let request = build_reserve_request(owner, parts.concat(), false);
            let request = ReserveRequest { needs_read: false, ..request };
            let result = self.reserve_region(&key, request, deadline).await;
            result.map_err(|error| ReservationFailure { key, error, holds_other_keys: false })?;
        }
        let start_time = self.get_network().now();
        let reserve_part = |part: Vec<Key>| async move {
            let (key, request) = (part[0].clone(), build_reserve_request(owner, part, true));
            let error = match self.reserve_region(&key, request, deadline).await {
                Ok((keys, Response::Read(response))) => return Ok((keys, response)),
                // The region has split. The next try groups the keys by the new routes.
                Ok(_) => Error::Busy(RegionId::default()),
                Err(error) => error,
            };
            Err(ReservationFailure { key, error, holds_other_keys: true })
        };
        let result = try_join_all(parts.iter().cloned().map(reserve_part)).await;
        if result.is_ok() {
            let later_part_count = parts.len() as u32 - 1;
            self.record_sequence_duration(
                (self.get_network().now() - start_time) * later_part_count,
            );
        } else {
            self.release_keys(owner.id, parts.iter().flatten()).await;
        }
        result
    }

    fn record_sequence_duration(&self, duration: Duration) {
        self.shared.has_slow_reservations.store(duration > MAX_SEQUENCE_DURATION, Relaxed);
    }

    /// Reserves those keys of `request` that are in the region of `key`, and returns them. If that
    /// is the owner's first or last region, it also makes the read of `request`.
    pub(super) async fn reserve_region(
        &self,
        key: &Key,
        request: ReserveRequest,
        deadline: MonotonicTime,
    ) -> Result<(Vec<Key>, Response), Error> {
        let mut retry =
            Retry::with_policy(RetryPolicy::for_reservation(request.holds_other_keys), deadline);
        loop {
            let (route, range) = self.locate_region(Position::At(key), retry.deadline).await?;
            let mut part = request.clone();
            part.keys.retain(|key| range.contains(key));
            part.needs_read &= !request.holds_other_keys || part.keys.len() == request.keys.len();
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
        let deadline = self.compute_deadline(SILENCE_TIMEOUT);
        let releases = self.build_releases(owner, keys).into_iter();
        join_all(releases.map(|(leader, it)| self.get_network().call(leader, it, deadline))).await;
    }

    fn build_releases<'a>(
        &self,
        owner: TxnId,
        keys: impl Iterator<Item = &'a Key>,
    ) -> Vec<(NodeId, Request)> {
        let routes =
            keys.filter_map(|key| self.find_cached(Position::At(key), |page, i| page.routes[i]));
        let leaders = BTreeMap::from_iter(routes.map(|route| (route.region, route.stores[0])));
        Vec::from_iter(leaders.into_iter().map(|(region, leader)| {
            (leader, Request::Region(RegionRequest::new(region, RegionOperation::Release(owner))))
        }))
    }
}

#[cfg(test)]
mod tests {
    use torpor_proto::read::Row;

    use super::*;

    fn create_response(
        key: &'static str,
        commit_ts: Option<u64>,
        read_ts: u64,
    ) -> (Vec<Key>, ReadResponse) {
        let create_row = |commit_ts| Row {
            key: key.into(),
            value: "1".into(),
            commit_ts: Timestamp(commit_ts),
            expires_at_ms: None,
        };
        let (rows, read_ts) =
            (commit_ts.map(create_row).into_iter().collect(), Some(Timestamp(read_ts)));
        (vec![key.into()], ReadResponse { rows, last_covered_key: None, read_ts, store: NodeId(1) })
    }

    #[test]
    fn first_snapshot_serves_only_if_no_reserved_key_can_have_changed_since() {
        for (commit_ts, reserved_count, expected_ts, expected_keys) in [
            (Some(10), 2, 10, &["a", "b"][..]),
            (Some(11), 2, 20, &["b"]),
            (None, 2, 20, &["b"]),
            (Some(10), 3, 20, &["b"]),
        ] {
            let responses =
                [create_response("a", Some(5), 10), create_response("b", commit_ts, 20)];
            let (read_ts, results) = choose_snapshot(&responses, reserved_count).unwrap();
            assert_eq!(read_ts, Timestamp(expected_ts));
            assert_eq!(Vec::from_iter(results.into_keys()), expected_keys);
        }
    }
}
