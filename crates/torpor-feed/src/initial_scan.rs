//! The rows that precede a feed's changes. They are the snapshot at its start timestamp, and the
//! changes are those above it, so the two leave no gap and do not overlap.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use torpor_proto::feed::Shard;
use torpor_proto::limits::MAX_READ_KEYS;
use torpor_proto::read::Row;
use torpor_proto::timeline::TimelineStatus;
use torpor_proto::{Error, Key, KeyRange, Timestamp};
use torpor_routing::{
    Freshness, MAX_TRANSFER_DURATION, Network, PeerCalls, ReadOptions, Router, Scan,
};

use crate::FeedClient;

/// A page is extended for this long.
const PAGE_FILL_DURATION: Duration = Duration::from_secs(2);
/// A page that takes longer is read again, unless it is arriving on a slow link.
const PAGE_TIMEOUT: Duration = Duration::from_secs(8);

/// The next page of an initial scan.
pub(crate) struct PageRequest {
    /// Sorted and disjoint. One page covers many small ones, which are read in parallel.
    ranges: Arc<[KeyRange]>,
    scan_key: Key,
    shard: Shard,
    read_ts: Timestamp,
}

pub(crate) struct Page {
    pub rows: Vec<Row>,
    /// `None` completes the scan.
    pub next_key: Option<Key>,
    /// A replica has confirmed that these keys have all of their commits in the snapshot.
    pub last_read_range: Option<KeyRange>,
}

/// A bound that was requested after a read of `range`. A disk with that bound has the snapshot of the
/// whole range, so it also proves the later pages that end in it.
#[derive(Clone)]
pub(crate) struct ScanProof {
    pub range: KeyRange,
    pub status: TimelineStatus,
}

impl ScanProof {
    pub fn covers_page(&self, page: &Page) -> bool {
        page.next_key.as_ref().is_some_and(|key| self.range.contains(key))
    }
}

/// Shared with the read of the next page, which is prepared before the limit is known. Zero is no limit.
#[derive(Default)]
pub(crate) struct ReadLimit {
    max_bytes: AtomicUsize,
    /// The mean of the previous page.
    row_bytes: AtomicUsize,
}

impl ReadLimit {
    pub fn set_max_bytes(&self, max_bytes: Option<usize>) {
        self.max_bytes.store(max_bytes.unwrap_or(0), Relaxed);
    }

    pub fn get_max_bytes(&self) -> usize {
        Some(self.max_bytes.load(Relaxed)).filter(|bytes| *bytes > 0).unwrap_or(usize::MAX)
    }

    fn estimate_row_limit(&self) -> u32 {
        (self.get_max_bytes() / self.row_bytes.load(Relaxed).max(1)).clamp(1, MAX_READ_KEYS) as u32
    }

    /// Leaves the rows beyond the limit to the next page.
    fn truncate_page(&self, mut page: Page) -> Page {
        let (mut row_count, mut byte_count) = (0, 0);
        while let Some(row) = page.rows.get(row_count).filter(|_| byte_count < self.get_max_bytes())
        {
            byte_count += size_of_val(row) + row.key.len() + row.value.len();
            row_count += 1;
        }
        self.row_bytes.store(byte_count / row_count.max(1), Relaxed);
        if let Some(next_row) = page.rows.get(row_count) {
            // Copies, since a slice would keep the whole response.
            page.next_key = Some(Key::copy_from_slice(&next_row.key));
            let copy_row = |row: &Row| {
                let [key, value] = [&row.key, &row.value].map(|bytes| Key::copy_from_slice(bytes));
                Row { key, value, ..row.clone() }
            };
            page.rows = page.rows[..row_count].iter().map(copy_row).collect();
        }
        page
    }
}

impl PageRequest {
    pub fn new(ranges: Arc<[KeyRange]>, scan_key: &Key, shard: Shard, read_ts: Timestamp) -> Self {
        Self { ranges, scan_key: scan_key.clone(), shard, read_ts }
    }

    /// Returns the range from the first subscribed key at or after `key` to the end of the scan.
    fn find_remainder(&self, key: &Key) -> Option<KeyRange> {
        let ranges = &self.ranges[self.ranges.partition_point(|range| !range.ends_after(key))..];
        Some(KeyRange::new(key.max(&ranges.first()?.start).clone(), ranges.last()?.end.clone()))
    }

    /// Outlasts every failure of a node. Each replica refuses a snapshot below its GC safe point
    /// with `TooOld`, which ends the feed.
    pub async fn read_page<N: Network>(
        self,
        router: Router<N>,
        limit: Arc<ReadLimit>,
    ) -> Result<Page, Error> {
        let Some(range) = self.find_remainder(&self.scan_key) else {
            return Ok(Page { rows: Vec::new(), next_key: None, last_read_range: None });
        };
        let scan = Scan { range, is_reverse: false, row_limit: limit.estimate_row_limit() };
        let options = ReadOptions { freshness: Freshness::At(self.read_ts), store: None };
        loop {
            let read = router.scan_ranges(
                scan.clone(),
                &self.ranges,
                self.shard,
                options,
                PAGE_FILL_DURATION,
                MAX_TRANSFER_DURATION,
            );
            match PeerCalls::new(&router).run_until_stalled(PAGE_TIMEOUT, read).await {
                Ok((page, last_read_range)) => {
                    let rows = page.rows.into_iter().map(|scanned| scanned.row).collect();
                    let remainder = page.remaining.and_then(|it| self.find_remainder(&it.start));
                    let next_key = remainder.map(|range| range.start);
                    return Ok(limit.truncate_page(Page { rows, next_key, last_read_range }));
                }
                Err(error) if error.is_retryable() => {
                    FeedClient::new(&router).wait_for_feed_retry().await
                }
                Err(error) => return Err(error),
            }
        }
    }
}
