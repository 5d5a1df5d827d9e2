//! Compares the replicas of one region, chunk by chunk, and follows changes of its route.

use std::time::Duration;

use futures::future::join_all;
use torpor_proto::checksum::{Checksum, ChecksumRequest};
use torpor_proto::request::{RegionOperation, RegionRequest, Request, Response};
use torpor_proto::route_page::Route;
use torpor_proto::{Error, KeyRange, MonotonicTime, NodeId, RegionId};
use torpor_routing::{Network, expect_response};

use super::stores::{Admission, PROBE_INTERVAL, StoreState};
use super::{Divergence, MIN_REQUEST_BYTES, UncheckedReplica, Verification, get_remainder};

/// A resolved timestamp advances about this often.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// Most regions are small, so the first request reserves little of the rate limit, and each later one
/// this many times more.
const CHUNK_GROWTH_FACTOR: u64 = 16;
/// A replica is unchecked if it has collected the history of this many timestamps in a row.
const MAX_TIMESTAMP_RENEWALS: u32 = 3;

/// Why a replica has given no checksum.
enum Failure {
    /// The directory has a newer region at the start of the range. It holds this part of the range.
    Rerouted(Route, KeyRange),
    TooOld(String),
    Unchecked(String),
    /// No other region would succeed either.
    Refused(Error),
}

/// The comparison of one region on one route.
struct RegionComparison {
    route: Route,
    /// The stores that have not been reported as unchecked.
    stores: Vec<NodeId>,
    /// The keys that are still to be compared.
    remaining: KeyRange,
}

enum ChunkResult {
    /// The checksums have one `end`. Unless their hashes are equal, they list their rows.
    Compared(ChecksumRequest, Vec<(NodeId, Checksum)>),
    Rerouted(Route, KeyRange),
}

impl RegionComparison {
    fn new(route: Route, remaining: KeyRange) -> Self {
        let mut stores = route.stores.to_vec();
        stores.sort_unstable();
        stores.dedup();
        Self { route, stores, remaining }
    }
}

impl<N: Network> Verification<N> {
    /// Compares every key of `range`, which was one region on `route` when the directory was read.
    pub(super) async fn compare_range(&self, route: Route, range: KeyRange) -> Result<(), Error> {
        let mut comparison = RegionComparison::new(route, range.clone());
        loop {
            self.compare_region(&mut comparison).await?;
            // A split leaves the keys of the new region.
            let Some(remaining) = get_remainder(&range, &comparison.remaining.end) else {
                return Ok(());
            };
            let (route, part) = self.load_routes(&remaining, 1).await?.swap_remove(0);
            comparison = RegionComparison::new(route, part);
        }
    }

    /// Compares the keys up to the end of `comparison.remaining`, which a split can lower.
    async fn compare_region(&self, comparison: &mut RegionComparison) -> Result<(), Error> {
        let (start, mut divergence) = (comparison.remaining.start.clone(), Divergence::default());
        let mut byte_limit = MIN_REQUEST_BYTES;
        loop {
            let (request, checksums) = match self.compare_chunk(comparison, byte_limit).await? {
                ChunkResult::Compared(request, checksums) => (request, checksums),
                ChunkResult::Rerouted(route, part) => {
                    *comparison = RegionComparison::new(route, part);
                    continue;
                }
            };
            let [(_, first), _, ..] = &checksums[..] else {
                for (store, _) in checksums {
                    let reason = "no other replica of the region gave a checksum";
                    self.report_unchecked(comparison, store, reason.into());
                }
                break;
            };
            divergence.add_keys(&checksums, request.read_ts);
            let mut report = self.report.lock();
            report.row_count += first.row_count;
            report.byte_count += first.row_bytes;
            let Some(remaining) = get_remainder(&comparison.remaining, &first.end) else { break };
            comparison.remaining = remaining;
            byte_limit = (byte_limit * CHUNK_GROWTH_FACTOR).min(self.get_max_request_bytes());
        }
        let mut report = self.report.lock();
        report.region_count += 1;
        if divergence.key_count > 0 {
            let range = KeyRange::new(start, comparison.remaining.end.clone());
            report.divergent_region_count += 1;
            report.divergences.push(Divergence {
                region: comparison.route.region,
                range,
                ..divergence
            });
        }
        Ok(())
    }

    /// Gets the checksums of the first keys of `comparison.remaining`.
    async fn compare_chunk(
        &self,
        comparison: &mut RegionComparison,
        byte_limit: u64,
    ) -> Result<ChunkResult, Error> {
        let (range, read_ts) = (comparison.remaining.clone(), *self.read_ts.lock());
        let mut request = ChecksumRequest { range, read_ts, byte_limit, lists_rows: false };
        let mut renewal_count = 0;
        loop {
            let stores = comparison.stores.clone();
            let calls =
                stores.iter().map(|store| self.fetch_checksum(*store, comparison, &request));
            let results = join_all(calls).await;
            let (mut checksums, mut unchecked, mut is_too_old) = (Vec::new(), Vec::new(), false);
            for (store, result) in stores.into_iter().zip(results) {
                match result {
                    Ok(checksum) => checksums.push((store, checksum)),
                    Err(Failure::Refused(error)) => return Err(error),
                    Err(Failure::Rerouted(route, part)) => {
                        return Ok(ChunkResult::Rerouted(route, part));
                    }
                    Err(Failure::TooOld(_)) if renewal_count < MAX_TIMESTAMP_RENEWALS => {
                        is_too_old = true
                    }
                    Err(Failure::TooOld(reason) | Failure::Unchecked(reason)) => {
                        unchecked.push((store, reason))
                    }
                }
            }
            for (store, reason) in unchecked {
                self.report_unchecked(comparison, store, reason);
            }
            let pairs = || checksums.windows(2).map(|pair| (&pair[0].1, &pair[1].1));
            let have_equal_ends = pairs().all(|(left, right)| left.end == right.end);
            let have_equal_hashes = pairs().all(|(left, right)| left.hash == right.hash);
            if is_too_old {
                renewal_count += 1;
                request.read_ts = self.renew_timestamp().await?;
            } else if !have_equal_ends {
                // Deletions count toward the limit until they are collected, so equal replicas can stop
                // at different keys. Each of them reaches the lowest end.
                let ends = checksums.into_iter().map(|(_, checksum)| checksum.end);
                request.range.end = ends.filter(|end| !end.is_empty()).min().unwrap_or_default();
            } else if !have_equal_hashes && !request.lists_rows {
                request.lists_rows = true;
            } else {
                return Ok(ChunkResult::Compared(request, checksums));
            }
        }
    }

    fn report_unchecked(&self, comparison: &mut RegionComparison, store: NodeId, reason: String) {
        comparison.stores.retain(|other| *other != store);
        let (region, range) = (comparison.route.region, comparison.remaining.clone());
        let mut report = self.report.lock();
        report.unchecked_replica_count += 1;
        report.unchecked_replicas.push(UncheckedReplica { region, range, store, reason });
    }

    /// Repeats `request` at one replica until it succeeds or the timeout expires.
    async fn fetch_checksum(
        &self,
        store: NodeId,
        comparison: &RegionComparison,
        request: &ChecksumRequest,
    ) -> Result<Checksum, Failure> {
        let (network, mut deadline) = (self.router.get_network(), None);
        loop {
            let (reply, send_time) =
                self.send_request(store, comparison.route.region, request).await;
            let error = match reply {
                Some(Ok(checksum)) => return Ok(checksum),
                Some(Err(Error::TooOld(reason))) => return Err(Failure::TooOld(reason)),
                Some(Err(error)) if !error.is_retryable() => return Err(Failure::Refused(error)),
                Some(Err(error)) => Some(error),
                None => None,
            };
            let is_impaired = self.with_store(store, |state| state.is_impaired(send_time));
            // A store that is silent or behind may also have lost its replica without knowing it.
            if (!is_impaired || matches!(error, Some(Error::StaleRoute(_))))
                && let Ok(mut routes) = Box::pin(self.load_routes(&comparison.remaining, 1)).await
                && let (route, part) = routes.swap_remove(0)
                && route.epoch > comparison.route.epoch
            {
                return Err(Failure::Rerouted(route, part));
            }
            let now = network.now();
            if is_impaired || now >= *deadline.get_or_insert(send_time + self.timeout) {
                self.with_store(store, |state| {
                    state.record_unchecked(now, self.timeout, error.is_none())
                });
                let reason = error.map_or("the store does not answer".into(), |it| it.to_string());
                return Err(Failure::Unchecked(reason));
            }
            network.sleep_until(now + RETRY_INTERVAL).await;
        }
    }

    /// Waits for the store's rate limit, and sends `request` once. Also returns when that wait ended.
    async fn send_request(
        &self,
        store: NodeId,
        region: RegionId,
        request: &ChecksumRequest,
    ) -> (Option<Result<Checksum, Error>>, MonotonicTime) {
        let (network, reserved_cost) =
            (self.router.get_network(), self.get_cost(request.byte_limit));
        let now = network.now();
        // Half of the timeout leaves a second try for a request that was lost.
        let try_timeout = self.timeout / 2;
        let try_timeout =
            match self.with_store(store, |state| state.admit_request(now, reserved_cost)) {
                Admission::Skip => return (None, now),
                Admission::Probe => try_timeout.min(PROBE_INTERVAL),
                Admission::SendAt(send_time) => {
                    if send_time > now {
                        network.sleep_until(send_time).await;
                    }
                    try_timeout
                }
            };
        let (operation, send_time) =
            (RegionOperation::Checksum(request.clone().into()), network.now());
        let request = Request::Region(RegionRequest::new(region, operation));
        let reply = network.call(store, request, send_time + try_timeout).await.ok();
        let reply = reply.map(|reply| Ok(*expect_response!(reply?, Response::Checksum)?));
        let actual_cost = match &reply {
            Some(Ok(checksum)) => self.get_cost(checksum.scanned_bytes),
            Some(Err(_)) | None => Duration::ZERO,
        };
        self.with_store(store, |state| {
            state.finish_request(reserved_cost, actual_cost, reply.is_some())
        });
        (reply, send_time)
    }

    /// Returns the time that a scan of `byte_count` takes from a store's rate limit.
    fn get_cost(&self, byte_count: u64) -> Duration {
        let byte_count = byte_count.max(MIN_REQUEST_BYTES);
        Duration::from_secs_f64(byte_count as f64 / self.options.bytes_per_second as f64)
    }

    fn with_store<T>(&self, store: NodeId, action: impl FnOnce(&mut StoreState) -> T) -> T {
        action(self.stores.lock().entry(store).or_default())
    }
}
