//! Paged scans across regions.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{Either, select};
use futures::stream::{FuturesOrdered, FuturesUnordered};
use torpor_proto::feed::Shard;
use torpor_proto::keys::get_successor;
use torpor_proto::limits::{MAX_READ_BYTES, MAX_READ_KEYS};
use torpor_proto::read::{Consistency, ReadResponse, ReadTarget, Row};
use torpor_proto::{Error, Key, KeyRange, MonotonicTime, NodeId, Timestamp};

use super::read::{MAX_PARALLEL_READS, count_row_bytes, get_read_ts};
use super::{Freshness, ReadOptions, Retry, Router};
use crate::Network;
use crate::route_page::Position;

/// The bound of the resolved timestamp's lag.
const MAX_UNSTALLED_AGE_MS: u64 = 3000;
/// How long a bounded scan with a stalled snapshot tries to get a fresh one.
const FRESH_PAGE_TIMEOUT: Duration = Duration::from_millis(200);
/// How long it then waits for the snapshots of the other replicas, and at least for the page at one of them.
const LATER_SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(1);
/// After both have failed, as in an outage of the placement service, scans do not wait for this long.
const FRESH_PAGE_BACKOFF: Duration = Duration::from_secs(10);
/// A bounded scan that waits this long for a later region asks that region for its own snapshot.
const SNAPSHOT_PROBE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Scan {
    pub range: KeyRange,
    pub is_reverse: bool,
    /// At least 1.
    pub row_limit: u32,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ScanRow {
    pub row: Row,
    /// The store whose replica served the row.
    pub store: NodeId,
}

/// A page is bounded in rows, bytes and time, so it can be short or empty before the scan's end.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ScanPage {
    pub rows: Vec<ScanRow>,
    pub read_ts: Timestamp,
    /// What this page does not cover. Scan it at `read_ts` to continue in the same snapshot.
    pub remaining: Option<KeyRange>,
}

impl Scan {
    /// Returns the part of `range` that follows `key` in the order of the scan.
    pub(crate) fn skip_key(&self, range: &KeyRange, key: &Key) -> Option<KeyRange> {
        self.skip_range(range, &KeyRange::new(key.clone(), get_successor(key)))
    }

    /// Returns the part of `range` that follows `skipped` in the order of the scan.
    fn skip_range(&self, range: &KeyRange, skipped: &KeyRange) -> Option<KeyRange> {
        let bound = if self.is_reverse { &skipped.start } else { &skipped.end };
        let rest = if self.is_reverse {
            KeyRange::new(range.start.clone(), bound.clone())
        } else {
            KeyRange::new(bound.clone(), range.end.clone())
        };
        (!bound.is_empty() && !rest.is_empty()).then_some(rest)
    }

    fn get_first_position<'a>(&self, range: &'a KeyRange) -> Position<'a> {
        if self.is_reverse { Position::Before(&range.end) } else { Position::At(&range.start) }
    }
}

/// A page that is being filled.
struct PageBuilder<'a> {
    scan: Scan,
    /// The sorted and disjoint parts of the scan's range that are read.
    selected_ranges: &'a [KeyRange],
    shard: Shard,
    rows: Vec<ScanRow>,
    byte_count: usize,
    consistency: Consistency,
    remaining: Option<KeyRange>,
    /// The range of the latest response, which lies in one region.
    last_read_range: Option<KeyRange>,
}

impl PageBuilder<'_> {
    /// Returns the first selected part of `range`, which is a non-empty remainder of the scan.
    fn select_first_part(&self, range: &KeyRange) -> KeyRange {
        let index = self.selected_ranges.partition_point(|it| !it.ends_after(&range.start));
        self.selected_ranges[index].intersect(range).expect("the scan ends with a selected range")
    }

    fn count_free_rows(&self) -> usize {
        (self.scan.row_limit as usize).min(MAX_READ_KEYS) - self.rows.len()
    }

    fn is_full(&self) -> bool {
        self.count_free_rows() == 0 || self.byte_count >= MAX_READ_BYTES
    }

    fn restart_at(&mut self, read_ts: Timestamp) {
        (self.rows, self.byte_count, self.last_read_range) = (Vec::new(), 0, None);
        (self.consistency, self.remaining) =
            (Consistency::At(read_ts), Some(self.scan.range.clone()));
    }

    /// Adds the response for `read_range`, with which the remaining range begins. Returns whether
    /// the page now covers all of `read_range`.
    fn add_response(&mut self, read_range: &KeyRange, response: ReadResponse) -> bool {
        let mut last_covered_key = response.last_covered_key;
        self.last_read_range = Some(read_range.clone());
        for row in response.rows {
            if self.is_full() {
                last_covered_key = self.rows.last().map(|last| last.row.key.clone());
                break;
            }
            self.byte_count += count_row_bytes(&row);
            self.rows.push(ScanRow { row, store: response.store });
        }
        self.remaining = self.remaining.take().and_then(|remaining| match &last_covered_key {
            Some(key) => self.scan.skip_key(&remaining, key),
            None => self.scan.skip_range(&remaining, read_range),
        });
        last_covered_key.is_none()
    }
}

impl<N: Network> Router<N> {
    /// Returns the first page of `scan`.
    pub async fn scan(
        &self,
        scan: Scan,
        options: ReadOptions,
        timeout: Duration,
    ) -> Result<ScanPage, Error> {
        let (ranges, deadline) = ([scan.range.clone()], self.compute_deadline(timeout));
        let fill_page = |options, fill_duration, timeout| {
            self.scan_ranges(scan.clone(), &ranges, Shard::ALL, options, fill_duration, timeout)
        };
        let read_page = |options, timeout: Duration| fill_page(options, timeout / 4, timeout);
        let result = read_page(options, timeout).await.map(|(page, _)| page);
        let Some(fresh_options) = options.to_fresh_snapshot() else { return result };
        let network = self.get_network();
        let page_duration = timeout.saturating_sub(deadline - network.now());
        // A shorter page could end before a region that cannot serve its snapshot. So only a page that has
        // itself run out of time is replaced by such a one.
        let divisor = if page_duration < timeout / 4 { 1 } else { 4 };
        let replace_page =
            |options, timeout: Duration| fill_page(options, timeout / divisor, timeout);
        let timeout = deadline - network.now();
        match result {
            Err(Error::TooOld(_)) => Ok(Box::pin(read_page(fresh_options, timeout)).await?.0),
            // A later page cannot change the snapshot, so a stalled one serves only if no other does.
            Ok(page)
                if page.remaining.is_some()
                    && page.read_ts.physical_ms() + MAX_UNSTALLED_AGE_MS
                        < network.get_cluster_ms()
                    && network.now().0 >= self.shared.fresh_page_time.load(Relaxed) =>
            {
                let result =
                    Box::pin(replace_page(fresh_options, FRESH_PAGE_TIMEOUT.min(timeout / 4)))
                        .await;
                if let Ok((page, _)) = result {
                    return Ok(page);
                }
                let min_ts =
                    page.read_ts.saturating_add(Duration::from_millis(MAX_UNSTALLED_AGE_MS));
                let search_timeout = LATER_SNAPSHOT_TIMEOUT.min(timeout / 4);
                let search = self.find_later_snapshot(&scan, options, min_ts, search_timeout);
                if let Some(read_ts) = Box::pin(search).await {
                    let options = ReadOptions { freshness: Freshness::At(read_ts), ..options };
                    // Another region of the page may be unable to serve that snapshot.
                    let timeout =
                        (search_timeout + 2 * page_duration).min(deadline - network.now());
                    let result = Box::pin(replace_page(options, timeout)).await;
                    if let Ok((page, _)) = result {
                        return Ok(page);
                    }
                }
                let next_time = network.now() + FRESH_PAGE_BACKOFF;
                self.shared.fresh_page_time.store(next_time.0, Relaxed);
                Ok(page)
            }
            result => result,
        }
    }

    /// Returns a snapshot above `min_ts` that some replica of the first region of `scan` chooses for the
    /// bounded `options`. Unlike a fresh one, it needs no leader and no placement service.
    async fn find_later_snapshot(
        &self,
        scan: &Scan,
        options: ReadOptions,
        min_ts: Timestamp,
        timeout: Duration,
    ) -> Option<Timestamp> {
        let position = scan.get_first_position(&scan.range);
        let (route, range) =
            self.locate_region(position, self.compute_deadline(timeout)).await.ok()?;
        let ranges = [range.intersect(&scan.range).filter(|_| options.store.is_none())?];
        let scan = Scan { range: ranges[0].clone(), row_limit: 1, ..scan.clone() };
        let mut reads = FuturesUnordered::from_iter(route.stores.map(|store| {
            let options = ReadOptions { store: Some(store), ..options };
            self.scan_ranges(scan.clone(), &ranges, Shard::ALL, options, timeout, timeout)
        }));
        while let Some(result) = reads.next().await {
            if let Some((page, _)) = result.ok().filter(|(page, _)| page.read_ts > min_ts) {
                return Some(page.read_ts);
            }
        }
        None
    }

    /// Like [`Router::scan`], for the rows in `selected_ranges` whose visible version was written by
    /// `shard`. The scan ends with the last of them, and a reverse one has only one. The page is
    /// extended only for `fill_duration`. Also returns the range of its last read.
    pub async fn scan_ranges(
        &self,
        scan: Scan,
        selected_ranges: &[KeyRange],
        shard: Shard,
        options: ReadOptions,
        fill_duration: Duration,
        timeout: Duration,
    ) -> Result<(ScanPage, Option<KeyRange>), Error> {
        let Scan { range, is_reverse, row_limit } = scan.clone();
        ReadTarget::Scan { range, is_reverse, row_limit, shard }.validate()?;
        let start_time = self.get_network().now();
        let mut page = PageBuilder {
            remaining: Some(scan.range.clone()).filter(|range| !range.is_empty()),
            scan,
            selected_ranges,
            shard,
            rows: Vec::new(),
            byte_count: 0,
            last_read_range: None,
            consistency: self.choose_snapshot(options.freshness),
        };
        // The first response fixes the snapshot, so the first step reads one region.
        let (mut region_count, mut fill_duration) = (1, fill_duration);
        while let Some(remaining) = page.remaining.clone() {
            let old_row_count = page.rows.len();
            let deadline = start_time + timeout;
            match self.scan_regions(&mut page, remaining, region_count, options, deadline).await {
                // Failing the page would discard the work that the stores have admitted for it.
                Err(Error::Overloaded(_)) if page.remaining.as_ref() != Some(&page.scan.range) => {
                    break;
                }
                Ok(Some(earlier_ts)) => {
                    page.restart_at(earlier_ts);
                    // The wait must not end the page before a region with an even earlier snapshot.
                    let elapsed = self.get_network().now() - start_time;
                    fill_duration =
                        fill_duration.max(elapsed + timeout.saturating_sub(elapsed) / 4);
                    continue;
                }
                result => _ = result?,
            }
            if page.is_full() || self.get_network().now() - start_time >= fill_duration {
                break;
            }
            // Widen the next step only if it is unlikely to read rows that the page cannot hold.
            let has_room = (page.rows.len() - old_row_count) * 4 <= page.count_free_rows()
                && page.byte_count * 4 <= MAX_READ_BYTES;
            if has_room {
                region_count = (region_count * 4).min(MAX_PARALLEL_READS);
            }
        }
        let read_ts = match page.consistency {
            Consistency::At(read_ts) if !page.scan.range.is_empty() => read_ts,
            _ => self.choose_read_ts(options.freshness, timeout).await?,
        };
        Ok((ScanPage { rows: page.rows, read_ts, remaining: page.remaining }, page.last_read_range))
    }

    /// Reads the first `region_count` regions of `range` in parallel, and adds them to `page`. Returns an earlier
    /// snapshot if one of them cannot serve that of `page`.
    async fn scan_regions(
        &self,
        page: &mut PageBuilder<'_>,
        range: KeyRange,
        region_count: usize,
        options: ReadOptions,
        deadline: MonotonicTime,
    ) -> Result<Option<Timestamp>, Error> {
        let row_limit = page.count_free_rows() as u32;
        let mut reads = FuturesOrdered::new();
        let mut unread_range = Some(range);
        while reads.len() < region_count
            && let Some(remainder) = unread_range
        {
            let range = page.select_first_part(&remainder);
            let position = page.scan.get_first_position(&range);
            let (_, region_range) = self.locate_region(position, deadline).await?;
            let range = range.intersect(&region_range).expect("the region holds the position");
            unread_range = page.scan.skip_range(&remainder, &range);
            let part = Scan { range, row_limit, is_reverse: page.scan.is_reverse };
            reads.push_back(self.scan_first_region(
                part,
                page.shard,
                page.consistency,
                options,
                deadline,
            ));
        }
        loop {
            let next_result = match (options.freshness, page.consistency, &page.remaining) {
                (Freshness::MaxStaleness(_), Consistency::At(read_ts), Some(range))
                    if !reads.is_empty() =>
                {
                    let scan = Scan { range: range.clone(), row_limit: 1, ..page.scan };
                    let search =
                        Box::pin(self.wait_for_stalled_snapshot(scan, options, read_ts, deadline));
                    match select(reads.next(), search).await {
                        Either::Left((result, _)) => result,
                        Either::Right((earlier_ts, _)) => return Ok(Some(earlier_ts)),
                    }
                }
                _ => reads.next().await,
            };
            let Some(result) = next_result else { break };
            let (read_range, is_whole, response) = result?;
            page.consistency = Consistency::At(get_read_ts(&response)?);
            // After a partial response, the later ones would leave a gap.
            if !page.add_response(&read_range, response) || !is_whole || page.is_full() {
                break;
            }
        }
        Ok(None)
    }

    /// Returns once the first region of `scan` chooses a stalled snapshot below `read_ts` for the bounded
    /// `options`, as it does without a majority.
    async fn wait_for_stalled_snapshot(
        &self,
        scan: Scan,
        options: ReadOptions,
        read_ts: Timestamp,
        deadline: MonotonicTime,
    ) -> Timestamp {
        let network = self.get_network();
        loop {
            network.sleep_until(network.now() + SNAPSHOT_PROBE_INTERVAL).await;
            let consistency = self.choose_snapshot(options.freshness);
            let read =
                self.scan_first_region(scan.clone(), Shard::ALL, consistency, options, deadline);
            if let Ok((.., ReadResponse { read_ts: Some(own_ts), .. })) = read.await
                && own_ts < read_ts
                && own_ts.physical_ms() + MAX_UNSTALLED_AGE_MS < network.get_cluster_ms()
            {
                return own_ts;
            }
        }
    }

    /// Reads the first region of `scan`. Returns the range that was read, whether that is all of
    /// the scan's range, and the response.
    async fn scan_first_region(
        &self,
        scan: Scan,
        shard: Shard,
        consistency: Consistency,
        options: ReadOptions,
        deadline: MonotonicTime,
    ) -> Result<(KeyRange, bool, ReadResponse), Error> {
        let Scan { is_reverse, row_limit, .. } = scan;
        let mut retry = Retry::new_refusable(deadline);
        loop {
            let position = scan.get_first_position(&scan.range);
            let (route, region_range) = self.locate_region(position, retry.deadline).await?;
            let range = scan.range.intersect(&region_range).expect("the region holds the position");
            let target = match self.caller.reads_partition_hashes {
                true => ReadTarget::ScanWithPartitionHashes { range: range.clone(), row_limit },
                false => ReadTarget::Scan { range: range.clone(), is_reverse, row_limit, shard },
            };
            let store = options.store;
            match self
                .read_route(&range.start, route, &target, consistency, store, &mut retry)
                .await
            {
                Err(Error::StaleRoute(_)) => {}
                result => return result.map(|rows| (range.clone(), range == scan.range, rows)),
            }
        }
    }
}
