//! Compares the replicas of each region by the checksums of their rows at one timestamp.
//!
//! The rows of a key range at a resolved timestamp never change, whichever region and stores hold
//! them. So a split, a merge, a move or a lock can delay a comparison, but cannot affect its result.

mod region;
mod report;
mod stores;

use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use torpor_proto::checksum::MAX_CHECKSUM_BYTES;
use torpor_proto::limits::check_range;
use torpor_proto::placement::PlacementRequest;
use torpor_proto::route_page::{Position, Route};
use torpor_proto::{Error, Key, KeyRange, NodeId, Timestamp};
use torpor_routing::{Network, Router, Routes, run_until};

pub use self::report::{Divergence, DivergentKey, UncheckedReplica, VerifyReport};
use self::stores::StoreState;
use crate::AdminClient;

const REPORT_INTERVAL: Duration = Duration::from_millis(100);
const MAX_CONCURRENT_REGIONS: u64 = 256;
const ROUTE_PAGE_LENGTH: u32 = 2048;
/// What a request costs at least, so that the rate also limits the number of empty regions.
const MIN_REQUEST_BYTES: u64 = 1000;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifyOptions {
    pub range: KeyRange,
    /// The bytes that each store scans per second, at least 1,000. A region counts as at least 1,000.
    pub bytes_per_second: u64,
}

impl Default for VerifyOptions {
    fn default() -> Self {
        Self { range: KeyRange::default(), bytes_per_second: 20_000_000 }
    }
}

/// The state that the concurrent comparisons of one verification share.
struct Verification<N> {
    router: Router<N>,
    options: VerifyOptions,
    timeout: Duration,
    /// The timestamp of the next comparison.
    read_ts: Mutex<Timestamp>,
    stores: Mutex<FxHashMap<NodeId, StoreState>>,
    report: Mutex<VerifyReport>,
}

impl<N: Network> AdminClient<'_, N> {
    /// Compares the voters of every region in `options.range`, and yields the progress and the new
    /// findings ten times a second. A replica that gives no checksum within `timeout` is reported as
    /// unchecked. Dropping the stream ends the verification.
    pub fn follow_verification(
        self,
        options: VerifyOptions,
        timeout: Duration,
    ) -> impl Stream<Item = Result<VerifyReport, Error>> + Send + use<N> {
        let (router, (read_ts, stores, report)) = (self.router.clone(), Default::default());
        let verification =
            Arc::new(Verification { router, options, timeout, read_ts, stores, report });
        let task = verification.clone().compare_regions().boxed();
        let batches = stream::unfold(Some((verification, task)), async |state| {
            let (verification, mut task) = state?;
            let network = verification.router.get_network();
            let result = run_until(network, network.now() + REPORT_INTERVAL, &mut task).await;
            let item = verification.report.lock().take_item();
            Some(match result {
                None => (vec![Ok(item)], Some((verification, task))),
                Some(Ok(())) => (vec![Ok(VerifyReport { is_complete: true, ..item })], None),
                Some(Err(error)) => (vec![Ok(item), Err(error)], None),
            })
        });
        batches.flat_map(stream::iter)
    }

    /// Runs [`Self::follow_verification`] to its end, and returns all of its findings.
    pub async fn verify_replicas(
        self,
        options: VerifyOptions,
        timeout: Duration,
    ) -> Result<VerifyReport, Error> {
        let items = self.follow_verification(options, timeout);
        items
            .try_fold(VerifyReport::default(), async |report, item| Ok(report.merge_item(item)))
            .await
    }
}

impl<N: Network> Verification<N> {
    async fn compare_regions(self: Arc<Self>) -> Result<(), Error> {
        let VerifyOptions { range, bytes_per_second } = self.options.clone();
        check_range(&range)?;
        if range.is_empty() {
            let message =
                "the range to verify is empty; start must be below end, and within the prefix";
            return Err(Error::InvalidArgument(message.into()));
        }
        if bytes_per_second < MIN_REQUEST_BYTES {
            return Err(Error::InvalidArgument(format!(
                "the rate is {bytes_per_second} bytes per second, below the minimum of {MIN_REQUEST_BYTES}"
            )));
        }
        let read_ts = self.renew_timestamp().await?;
        self.report.lock().read_ts = read_ts;
        let verification = &*self;
        let pages = stream::try_unfold(Some(range), |remaining| async move {
            let Some(remaining) = remaining else { return Ok::<_, Error>(None) };
            let routes = verification.load_routes(&remaining, ROUTE_PAGE_LENGTH).await?;
            let remaining =
                routes.last().and_then(|(_, last)| get_remainder(&remaining, &last.end));
            Ok(Some((stream::iter(routes).map(Ok).boxed(), remaining)))
        });
        let compare = |(route, range)| verification.compare_range(route, range);
        pages
            .boxed()
            .try_flatten()
            .boxed()
            .try_for_each_concurrent(self.get_concurrency() as usize, compare)
            .await
    }

    /// This and [`Self::get_max_request_bytes`] keep the wait for the rate limit near one second, so
    /// that a request's timestamp and route are still valid when it is sent.
    fn get_concurrency(&self) -> u64 {
        (self.options.bytes_per_second / MIN_REQUEST_BYTES).min(MAX_CONCURRENT_REGIONS)
    }

    fn get_max_request_bytes(&self) -> u64 {
        (self.options.bytes_per_second / self.get_concurrency()).min(MAX_CHECKSUM_BYTES)
    }

    async fn renew_timestamp(&self) -> Result<Timestamp, Error> {
        let fresh_ts = self.router.get_timestamp(self.timeout).await?;
        *self.read_ts.lock() = fresh_ts;
        Ok(fresh_ts)
    }

    /// Returns at least one region from the start of `range` on, each with its part of `range`. It
    /// bypasses the route cache, so that memory does not follow the number of regions.
    async fn load_routes(
        &self,
        range: &KeyRange,
        limit: u32,
    ) -> Result<Vec<(Route, KeyRange)>, Error> {
        let request = PlacementRequest::GetRoutes { range: range.clone(), limit };
        let (position, deadline) =
            (Position::At(&range.start), self.router.compute_deadline(self.timeout));
        let page = Routes::new(&self.router).fetch_routes(request, position, deadline).await?;
        let routes = page.routes.iter().enumerate();
        Ok(routes
            .filter_map(|(index, route)| Some((*route, page.get_range(index).intersect(range)?)))
            .collect())
    }
}

/// Returns the keys of `range` that follow a part which ends at `part_end`, if there are any.
fn get_remainder(range: &KeyRange, part_end: &Key) -> Option<KeyRange> {
    (*part_end != range.end).then(|| KeyRange::new(part_end.clone(), range.end.clone()))
}
