//! Reads the pages of the watches' snapshots, within the store's memory and around unavailable regions.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};
use torpor_flow::{MemoryAccount, MemoryCharge};
use torpor_proto::limits::{MAX_READ_BYTES, MAX_VALUE_BYTES};
use torpor_proto::{Error, ErrorCode, Key, KeyRange, NodeId};
use torpor_routing::{Freshness, Network, ReadOptions, Router, Scan, ScanPage};

use crate::api::DEFAULT_TIMEOUT;
use crate::api::isolation::run_unless_isolated;

/// Thousands of calls can start together, and their snapshots must not overload the stores.
const MAX_CONCURRENT_READS: usize = 64;
const ROWS_PER_PAGE: u32 = 1000;
const PAGE_BYTES: usize = MAX_READ_BYTES + MAX_VALUE_BYTES;
/// Of a page for which no memory is reserved.
const ROWS_PER_SMALL_PAGE: u32 = 16;
/// Such a page passes whatever the others hold.
const MAX_UNCHECKED_PAGE_BYTES: usize = 2 << 10;
const MEMORY_RETRY_DELAY: Duration = Duration::from_millis(100);
/// A read that takes longer has stalled, and lets other reads start.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// The stalled read has usually cached its route.
const ROUTE_TIMEOUT: Duration = Duration::from_millis(100);
/// Each probe keeps retrying at its stores.
const MAX_PROBES: usize = 1024;

/// Ends once its region answers, or with the error of a region that does not.
type ProbeResult = Shared<BoxFuture<'static, Result<(), Error>>>;

struct Probe {
    region: KeyRange,
    stores: Vec<NodeId>,
    start_time: Instant,
    result: ProbeResult,
}

pub struct SnapshotReader<N> {
    read_permits: Semaphore,
    router: Router<N>,
    /// The regions in which a read has stalled. Further reads there wait without a permit.
    probes: Mutex<Vec<Probe>>,
}

pub struct PageRequest<N> {
    pub router: Router<N>,
    pub range: KeyRange,
    pub freshness: Freshness,
    pub memory: Arc<MemoryAccount>,
    /// A page without a reservation has not fit.
    pub needs_reservation: bool,
    /// A probe of the first region has succeeded.
    pub is_probed: bool,
}

pub enum ReadStep {
    /// The charge is the page's reservation.
    Page(ScanPage, Option<MemoryCharge>),
    Failed(Error),
    /// The page has not been read, for this lack of memory.
    Refused(Error),
    /// The page has not been read, and its region answers again.
    Resumed,
    /// The read continues, and must delay no other.
    Stalled(BoxFuture<'static, ReadStep>),
}

impl<N: Network> SnapshotReader<N> {
    pub fn new(router: Router<N>) -> Arc<Self> {
        let read_permits = Semaphore::new(MAX_CONCURRENT_READS);
        Arc::new(Self { read_permits, router, probes: Mutex::default() })
    }

    pub async fn read_page(self: Arc<Self>, request: PageRequest<N>) -> ReadStep {
        let PageRequest { router, range, freshness, memory, needs_reservation, is_probed } =
            request;
        if needs_reservation {
            sleep(MEMORY_RETRY_DELAY).await;
        }
        let _permit = self.read_permits.acquire().await;
        if !is_probed && self.is_suspected(&range.start).await {
            self.start_probe(range.start.clone()).await;
        }
        if let Some(probe) = self.find_probe(&range.start) {
            let step = probe.map(|it| it.map_or_else(ReadStep::Failed, |()| ReadStep::Resumed));
            return ReadStep::Stalled(step.boxed());
        }
        let reservation = match memory.check_capacity(PAGE_BYTES) {
            Ok(()) => Some(memory.create_charge(PAGE_BYTES)),
            Err(error) if needs_reservation => return ReadStep::Refused(error),
            Err(_) => None,
        };
        let row_limit = if reservation.is_some() { ROWS_PER_PAGE } else { ROWS_PER_SMALL_PAGE };
        let (start, scan) = (range.start.clone(), Scan { range, is_reverse: false, row_limit });
        let options = ReadOptions { freshness, store: None };
        let mut read = async move { router.scan(scan, options, DEFAULT_TIMEOUT).await }.boxed();
        if let Ok(result) = timeout(STALL_TIMEOUT, &mut read).await {
            return admit_page(result, reservation, &memory);
        }
        self.start_probe(start).await;
        ReadStep::Stalled(read.map(move |result| admit_page(result, None, &memory)).boxed())
    }

    fn find_probe(&self, key: &[u8]) -> Option<ProbeResult> {
        self.probes.lock().iter().find(|it| it.region.contains(key)).map(|it| it.result.clone())
    }

    /// Returns whether a majority of the stores of `key` also hold a region that has not answered.
    async fn is_suspected(&self, key: &[u8]) -> bool {
        if self.probes.lock().is_empty() {
            return false;
        }
        let stores = self.router.list_region_stores(key, ROUTE_TIMEOUT).await.unwrap_or_default();
        let count_shared =
            |probe: &Probe| stores.iter().filter(|it| probe.stores.contains(it)).count();
        let is_overdue = |probe: &&Probe| probe.start_time.elapsed() > STALL_TIMEOUT / 2;
        self.probes.lock().iter().filter(is_overdue).any(|it| count_shared(it) > stores.len() / 2)
    }

    /// The stalled read cannot serve as the probe, since it can also wait for a later region or for its rows.
    async fn start_probe(self: &Arc<Self>, key: Key) {
        let Ok(region) = self.router.get_region_range(&key, ROUTE_TIMEOUT).await else { return };
        let stores = self.router.list_region_stores(&key, ROUTE_TIMEOUT).await.unwrap_or_default();
        let mut probes = self.probes.lock();
        if probes.len() >= MAX_PROBES || probes.iter().any(|it| it.region == region) {
            return;
        }
        let (reader, probed_region) = (self.clone(), region.clone());
        let probe = async move {
            let options = ReadOptions { freshness: Freshness::Fresh, store: None };
            let read = reader.router.get(key, options, DEFAULT_TIMEOUT);
            let result = run_unless_isolated(None, read).await;
            reader.probes.lock().retain(|it| it.region != probed_region);
            result.err().filter(|it| it.get_code() == ErrorCode::Unavailable).map_or(Ok(()), Err)
        };
        let result = probe.boxed().shared();
        probes.push(Probe { region, stores, start_time: Instant::now(), result: result.clone() });
        tokio::spawn(result);
    }
}

fn admit_page(
    result: Result<ScanPage, Error>,
    reservation: Option<MemoryCharge>,
    memory: &MemoryAccount,
) -> ReadStep {
    let page = match result {
        Ok(page) => page,
        Err(error) => return ReadStep::Failed(error),
    };
    // Each event also holds the prefix, which is at most as long as the key.
    let bytes = page.rows.iter().map(|it| 2 * it.row.key.len() + it.row.value.len()).sum();
    if reservation.is_none()
        && bytes > MAX_UNCHECKED_PAGE_BYTES
        && let Err(error) = memory.check_capacity(bytes)
    {
        return ReadStep::Refused(error);
    }
    ReadStep::Page(page, reservation)
}
