//! The rows that precede a feed's changes. They are the snapshot at its start timestamp, and the
//! changes are those above it, so the two leave no gap and do not overlap.

use std::time::Duration;

use torpor_proto::feed::Shard;
use torpor_proto::limits::MAX_READ_KEYS;
use torpor_proto::read::Row;
use torpor_proto::{Error, Key, KeyRange, Timestamp};

use crate::{Freshness, Network, ReadOptions, Router, Scan};

/// A page is returned after a quarter of this at the latest, and read again if it fails.
const PAGE_TIMEOUT: Duration = Duration::from_secs(8);

/// The next page of an initial scan.
pub(super) struct PageRequest {
    /// The first subscribed range that has not been delivered whole, or what remains of it.
    range: Option<KeyRange>,
    next_range_start: Option<Key>,
    shard: Shard,
    read_ts: Timestamp,
}

pub(super) struct Page {
    pub rows: Vec<Row>,
    /// `None` completes the scan.
    pub next_key: Option<Key>,
}

impl PageRequest {
    /// `ranges` are sorted and disjoint.
    pub fn new(ranges: &[KeyRange], scan_key: &Key, shard: Shard, read_ts: Timestamp) -> Self {
        let ranges = &ranges[ranges.partition_point(|range| !range.ends_after(scan_key))..];
        let remaining = KeyRange::new(scan_key.clone(), "");
        let range = ranges.first().and_then(|range| range.intersect(&remaining));
        let next_range_start = ranges.get(1).map(|range| range.start.clone());
        Self { range, next_range_start, shard, read_ts }
    }

    /// Outlasts every failure of a node. Each replica refuses a snapshot below its collection point
    /// with `TooOld`, which ends the feed.
    pub async fn read_page<N: Network>(self, router: Router<N>) -> Result<Page, Error> {
        let Some(range) = self.range else { return Ok(Page { rows: Vec::new(), next_key: None }) };
        let scan = Scan { range, is_reverse: false, row_limit: MAX_READ_KEYS as u32 };
        let options = ReadOptions { freshness: Freshness::At(self.read_ts), store: None };
        loop {
            match router.scan_shard(scan.clone(), self.shard, options, PAGE_TIMEOUT).await {
                Ok(page) => {
                    let rows = page.rows.into_iter().map(|scanned| scanned.row).collect();
                    let next_key = page.remaining.map(|it| it.start).or(self.next_range_start);
                    return Ok(Page { rows, next_key });
                }
                Err(error) if error.is_retryable() => router.wait_for_feed_retry().await,
                Err(error) => return Err(error),
            }
        }
    }
}
