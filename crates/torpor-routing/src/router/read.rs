//! Reads of single keys and of key sets.

use std::collections::VecDeque;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use smallvec::smallvec;
use torpor_proto::cluster_clock::scale_to_slowest_rate;
use torpor_proto::limits::{MAX_READ_KEYS, check_key, check_limit};
use torpor_proto::read::{Consistency, ReadRequest, ReadResponse, ReadTarget, Row};
use torpor_proto::request::{RegionOperation, RegionRequest, Request, Response};
use torpor_proto::{Epoch, Error, Key, MonotonicTime, NodeId, Timestamp, Value};

use super::{Retry, Router, Target};
use crate::Network;
use crate::expect_response;
use crate::route_page::{Position, Route, RoutePage};

/// The most regions that one operation reads at a time.
pub(super) const MAX_PARALLEL_READS: usize = 64;
/// The most bytes of keys and values that one multi-key get returns.
const MAX_MULTI_GET_BYTES: usize = 32 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Freshness {
    /// Reflects every write acknowledged before the read began.
    #[default]
    Fresh,
    /// Like `Fresh`, and a read of one key also returns its `read_ts`.
    FreshSnapshot,
    /// The snapshot at this timestamp, which must have been issued.
    At(Timestamp),
    /// A snapshot that is at most this old, by the caller's clock.
    MaxStaleness(Duration),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReadOptions {
    pub freshness: Freshness,
    /// Reads at this store's replica or fails. By default the nearest healthy replica serves.
    pub store: Option<NodeId>,
}

impl ReadOptions {
    /// Returns the other options that satisfy a bounded read. It needs them if its first store is cut off,
    /// and so has chosen a snapshot that other stores have collected.
    pub(super) fn to_fresh_snapshot(self) -> Option<Self> {
        matches!(self.freshness, Freshness::MaxStaleness(_))
            .then_some(Self { freshness: Freshness::FreshSnapshot, ..self })
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GetResult {
    /// `None` if the key is absent.
    pub row: Option<Row>,
    /// The store whose replica served the read.
    pub store: NodeId,
    pub read_ts: Option<Timestamp>,
}

impl GetResult {
    /// The result has no `read_ts` if `response` ends before `key`.
    pub(super) fn from_response(response: &ReadResponse, key: &Key) -> Self {
        let row_index = response.rows.binary_search_by(|row| row.key.cmp(key)).ok();
        let is_covered = response.last_covered_key.as_ref().is_none_or(|last_key| key <= last_key);
        let row = row_index.map(|index| response.rows[index].clone());
        Self { row, store: response.store, read_ts: response.read_ts.filter(|_| is_covered) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MultiGetResult {
    /// One for each requested key, in the order of the request.
    pub results: Vec<GetResult>,
    pub read_ts: Timestamp,
}

/// The first key that a response covers, the response, and the keys after those that it covers.
pub(super) type PrefixRead<'a> = (&'a Key, ReadResponse, &'a [Key]);

impl<N: Network> Router<N> {
    pub async fn get(
        &self,
        key: Key,
        options: ReadOptions,
        timeout: Duration,
    ) -> Result<GetResult, Error> {
        check_key(&key)?;
        let consistency = self.choose_consistency(options.freshness);
        let target = ReadTarget::Keys(smallvec![key.clone()]);
        let deadline = self.compute_deadline(timeout);
        let ReadResponse { mut rows, store, read_ts, .. } =
            self.read_region(&key, &target, consistency, options.store, deadline).await?;
        Ok(GetResult { row: rows.pop(), store, read_ts })
    }

    /// Reads `keys`, which may repeat and be in any order, from one snapshot.
    pub async fn get_many(
        &self,
        keys: &[Key],
        options: ReadOptions,
        timeout: Duration,
    ) -> Result<MultiGetResult, Error> {
        let snapshot = self.read_keys(keys, options, timeout).await?;
        self.admit_results(keys, &snapshot.results).map(|()| snapshot)
    }

    /// Limits and charges the results as they will be encoded. Until then, those of a repeated key
    /// share one row.
    pub(super) fn admit_results(&self, keys: &[Key], results: &[GetResult]) -> Result<(), Error> {
        let (mut row_bytes, mut absent_key_bytes) = (0, 0);
        for (key, result) in keys.iter().zip(results) {
            match &result.row {
                Some(row) => row_bytes += count_row_bytes(row),
                None => absent_key_bytes += key.len(),
            }
        }
        check_response_bytes(row_bytes)?;
        self.raise_charge(row_bytes + absent_key_bytes)
    }

    /// Is [`Self::get_many`] without [`Self::admit_results`].
    pub(super) async fn read_keys(
        &self,
        keys: &[Key],
        options: ReadOptions,
        timeout: Duration,
    ) -> Result<MultiGetResult, Error> {
        check_limit("key count of the read", keys.len(), MAX_READ_KEYS)?;
        keys.iter().try_for_each(|key| check_key(key))?;
        if keys.is_empty() {
            let read_ts = self.choose_read_ts(options.freshness, timeout).await?;
            return Ok(MultiGetResult { results: Vec::new(), read_ts });
        }
        let deadline = self.compute_deadline(timeout);
        if let [key] = keys {
            let (target, consistency) =
                (ReadTarget::Keys(keys.into()), self.choose_snapshot(options.freshness));
            let response =
                self.read_region(key, &target, consistency, options.store, deadline).await?;
            let results = vec![GetResult::from_response(&response, key)];
            return Ok(MultiGetResult { results, read_ts: get_read_ts(&response)? });
        }
        let mut sorted_keys = keys.to_vec();
        sorted_keys.sort_unstable();
        sorted_keys.dedup();
        let mut result = self.read_sorted_keys(&sorted_keys, options, deadline).await;
        if let (Err(Error::TooOld(_)), Some(fresh_options)) = (&result, options.to_fresh_snapshot())
        {
            result = Box::pin(self.read_sorted_keys(&sorted_keys, fresh_options, deadline)).await;
        }
        let responses = result?;
        let results = keys.iter().map(|key| {
            let (_, response) = &responses[responses.partition_point(|part| part.0 <= key) - 1];
            GetResult::from_response(response, key)
        });
        Ok(MultiGetResult { results: results.collect(), read_ts: get_read_ts(&responses[0].1)? })
    }

    /// Returns the values of the first of the ascending `keys`: as many as one response holds.
    pub async fn get_first_values(
        &self,
        keys: &[Key],
        read_ts: Timestamp,
        timeout: Duration,
    ) -> Result<Vec<Option<Value>>, Error> {
        let (consistency, deadline) = (Consistency::At(read_ts), self.compute_deadline(timeout));
        let (_, response, rest) = self.read_key_prefix(keys, consistency, None, deadline).await?;
        let get_value = |key| Some(GetResult::from_response(&response, key).row?.value);
        Ok(keys[..keys.len() - rest.len()].iter().map(get_value).collect())
    }

    /// Returns responses that cover `keys`, each with the first key that it covers, in key order.
    async fn read_sorted_keys<'a>(
        &self,
        keys: &'a [Key],
        options: ReadOptions,
        mut deadline: MonotonicTime,
    ) -> Result<Vec<(&'a Key, ReadResponse)>, Error> {
        let mut consistency = self.choose_snapshot(options.freshness);
        let mut unread_keys = VecDeque::from([keys]);
        let mut reads = FuturesUnordered::new();
        let mut responses = Vec::new();
        let mut byte_count = 0;
        loop {
            // The first response fixes the snapshot of the others.
            let is_snapshot_fixed = matches!(consistency, Consistency::At(_));
            while reads.len() < if is_snapshot_fixed { MAX_PARALLEL_READS } else { 1 }
                && let Some(keys) = unread_keys.pop_front()
            {
                // Only the reads load routes. A load here could wait for the lock of a read that is not polled.
                let range = self
                    .find_cached(Position::At(&keys[0]), RoutePage::get_range)
                    .unwrap_or_default();
                let (part, rest) = keys.split_at(keys.partition_point(|key| range.contains(key)));
                unread_keys.extend(Some(rest).filter(|rest| !rest.is_empty()));
                reads.push(self.read_key_prefix(part, consistency, options.store, deadline));
            }
            let Some(result) = reads.next().await else { break };
            let (first_key, response, rest) = result?;
            deadline = self.extend_deadline(deadline);
            unread_keys.extend(Some(rest).filter(|rest| !rest.is_empty()));
            consistency = Consistency::At(get_read_ts(&response)?);
            byte_count += response.rows.iter().map(count_row_bytes).sum::<usize>();
            check_response_bytes(byte_count)?;
            let unread_count =
                if responses.is_empty() { unread_keys.iter().map(|it| it.len()).sum() } else { 0 };
            if unread_count > 0 {
                // A refusal now saves the reads whose rows would be discarded.
                let expected_bytes = byte_count * unread_count / (keys.len() - unread_count);
                self.reserve_response_bytes(expected_bytes.min(MAX_MULTI_GET_BYTES))?;
            }
            responses.push((first_key, response));
        }
        responses.sort_unstable_by_key(|(first_key, _)| *first_key);
        Ok(responses)
    }

    /// Reads the first of `keys` and some that follow.
    pub(super) async fn read_key_prefix<'a>(
        &self,
        keys: &'a [Key],
        consistency: Consistency,
        store: Option<NodeId>,
        deadline: MonotonicTime,
    ) -> Result<PrefixRead<'a>, Error> {
        let mut retry = Retry::new_refusable(deadline);
        loop {
            let (route, range) = self.locate_region(Position::At(&keys[0]), retry.deadline).await?;
            let part = &keys[..keys.partition_point(|key| range.contains(key))];
            let target = ReadTarget::Keys(part.into());
            match self.read_route(&keys[0], route, &target, consistency, store, &mut retry).await {
                Err(Error::StaleRoute(_)) => {}
                Err(error) => return Err(error),
                Ok(response) => {
                    let last_key = response.last_covered_key.as_ref().or(part.last());
                    let covered_count = keys.partition_point(|key| Some(key) <= last_key);
                    return Ok((&keys[0], response, &keys[covered_count..]));
                }
            }
        }
    }

    /// Reads a target that holds only `key`, so that it stays within one region.
    pub(super) async fn read_region(
        &self,
        key: &[u8],
        target: &ReadTarget,
        consistency: Consistency,
        store: Option<NodeId>,
        deadline: MonotonicTime,
    ) -> Result<ReadResponse, Error> {
        let mut retry = Retry::new_refusable(deadline);
        loop {
            let route = self
                .inspect_region(Position::At(key), retry.deadline, |page, i| page.routes[i])
                .await?;
            match self.read_route(key, route, target, consistency, store, &mut retry).await {
                Err(Error::StaleRoute(_)) => {}
                result => return result,
            }
        }
    }

    /// Reads `target` in the region that holds `key`. See `call_region` for `StaleRoute`.
    pub(super) async fn read_route(
        &self,
        key: &[u8],
        route: Route,
        target: &ReadTarget,
        consistency: Consistency,
        store: Option<NodeId>,
        retry: &mut Retry,
    ) -> Result<ReadResponse, Error> {
        if let Some(store) = store
            && !route.stores.contains(&store)
        {
            let (region, stores) = (route.region, route.stores.map(|store| store.0));
            let error = Error::InvalidArgument(format!(
                "store {store} has no replica of region {region}; its stores are {stores:?}"
            ));
            // The region may have moved to that store since its route was cached.
            if !retry.claim_route_reload() && !self.may_replace_removed_store(route, store) {
                return Err(error);
            }
            retry.record_error(None, error);
            // A later epoch from a store's cache can be outdated too.
            let route = Route { epoch: Epoch(u32::MAX), ..route };
            return self.invalidate_route(key, route, retry).await;
        }
        let build_request = || {
            let read = ReadRequest { target: target.clone(), consistency };
            let operation = RegionOperation::Read(read);
            Request::Region(RegionRequest::new(route.region, operation))
        };
        let replica = store.map_or(Target::Nearest, Target::Store);
        let response = self.call_region(key, route, replica, retry, build_request).await?;
        let response = expect_response!(response, Response::Read)?;
        self.charge_response(&response)?;
        Ok(response)
    }

    /// A route that names a removed store is about to change, but only in that store's zone.
    fn may_replace_removed_store(&self, route: Route, store: NodeId) -> bool {
        let topology = self.get_topology();
        let find_zone = |node| topology.find_node(node).map(|info| &info.zone);
        let has_replica_in_zone =
            find_zone(store).is_some_and(|zone| route.stores.map(find_zone).contains(&Some(zone)));
        route.stores.iter().any(|voter| topology.is_removed(*voter))
            && !topology.is_removed(store)
            && !has_replica_in_zone
    }

    /// Returns the consistency of the first read of an operation that needs a `read_ts`.
    pub(super) fn choose_snapshot(&self, freshness: Freshness) -> Consistency {
        match self.choose_consistency(freshness) {
            Consistency::Fresh => Consistency::FreshSnapshot,
            consistency => consistency,
        }
    }

    /// Returns the `read_ts` of an operation that reads no region.
    pub(super) async fn choose_read_ts(
        &self,
        freshness: Freshness,
        timeout: Duration,
    ) -> Result<Timestamp, Error> {
        let fresh_ts = Box::pin(self.get_timestamp(timeout)).await?;
        match freshness {
            Freshness::At(read_ts) if read_ts > fresh_ts => Err(Error::InvalidArgument(format!(
                "timestamp {read_ts} is in the future; the current timestamp is {fresh_ts}"
            ))),
            Freshness::At(read_ts) => Ok(read_ts),
            _ => Ok(fresh_ts),
        }
    }

    fn choose_consistency(&self, freshness: Freshness) -> Consistency {
        match freshness {
            Freshness::Fresh => Consistency::Fresh,
            Freshness::FreshSnapshot => Consistency::FreshSnapshot,
            Freshness::At(read_ts) => Consistency::At(read_ts),
            Freshness::MaxStaleness(_) if !self.get_network().has_cluster_time() => {
                Consistency::FreshSnapshot
            }
            Freshness::MaxStaleness(staleness) => {
                // Either clock can be behind, and a bound that is too high only makes the read fresh.
                let network = self.get_network();
                let get_bound =
                    |now_ms, age| Timestamp::from_physical_ms(now_ms).saturating_sub(age);
                let min_ts = get_bound(network.get_cluster_ms(), scale_to_slowest_rate(staleness));
                Consistency::NotBefore(min_ts.max(get_bound(network.get_unix_ms(), staleness)))
            }
        }
    }
}

fn check_response_bytes(byte_count: usize) -> Result<(), Error> {
    check_limit("response size in bytes of the read", byte_count, MAX_MULTI_GET_BYTES)
}

pub(super) fn get_read_ts(response: &ReadResponse) -> Result<Timestamp, Error> {
    response.read_ts.ok_or_else(|| {
        Error::Unavailable(format!("store {} returned a snapshot without read_ts", response.store))
    })
}

pub(super) fn count_row_bytes(row: &Row) -> usize {
    row.key.len() + row.value.len()
}
