//! Reads a key range at one timestamp, in parallel, as segments in key order.

use std::collections::VecDeque;

use anyhow::Result;
use bytes::Buf;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use tokio_util::task::AbortOnDropHandle;
use torpor_client::{Client, Freshness, KeyRange, ReadOptions, Scan, ScanRow, Timestamp};
use torpor_proto::limits::MAX_READ_KEYS;

use crate::Progress;

const PARALLEL_SEGMENTS: usize = 6;
/// A segment ends after this many bytes of keys and values. It is above the split size, so that
/// one segment usually covers a whole region.
const MAX_SEGMENT_BYTES: u64 = 48 << 20;
const MAX_SEGMENT_REGIONS: u64 = 4096;

/// Turns the rows of one segment into bytes, on the task that reads them.
pub(crate) trait RowEncoder: Send + 'static {
    const NEEDS_PARTITION_HASHES: bool = false;
    /// Small regions are grouped until a segment is expected to hold this much.
    const TARGET_SEGMENT_BYTES: u64 = 16 << 20;

    fn encode_rows(&mut self, rows: &[ScanRow]) -> Result<()>;

    /// Is called for each row, unless the cluster's active version is below 6.
    fn add_partition_hash(&mut self, _partition_hash: u32) {}
}

/// Every row of `range`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Segment<T> {
    pub range: KeyRange,
    /// The part of the requested range that did not fit.
    remaining: Option<KeyRange>,
    pub contents: T,
    pub row_count: u64,
    pub byte_count: u64,
}

impl<T> Segment<T> {
    pub fn replace_contents<U>(self, new_contents: U) -> (Segment<U>, T) {
        let Self { range, remaining, contents, row_count, byte_count } = self;
        (Segment { range, remaining, contents: new_contents, row_count, byte_count }, contents)
    }
}

enum Slot<T> {
    Unread(KeyRange),
    Started { region_count: u64, task: AbortOnDropHandle<Result<Segment<T>>> },
}

type SegmentFuture<T> = BoxFuture<'static, Result<Segment<T>>>;

pub(crate) struct SnapshotReader<'a, T> {
    client: Client,
    /// Runs [`scan_segment`], here or at a store.
    start_segment: Box<dyn Fn(KeyRange) -> SegmentFuture<T> + Send + 'a>,
    parallel_count: usize,
    target_bytes: u64,
    /// In key order.
    slots: VecDeque<Slot<T>>,
    regions_per_segment: u64,
}

impl<'a, T: Send + 'static> SnapshotReader<'a, T> {
    pub fn new(
        client: &Client,
        range: KeyRange,
        parallel_count: usize,
        target_bytes: u64,
        start_segment: impl Fn(KeyRange) -> SegmentFuture<T> + Send + 'a,
    ) -> Self {
        let slots = (!range.is_empty()).then_some(Slot::Unread(range)).into_iter().collect();
        let (client, start_segment) = (client.clone(), Box::new(start_segment));
        Self { client, start_segment, parallel_count, target_bytes, slots, regions_per_segment: 1 }
    }

    /// Reads every segment in this process.
    pub fn scan(
        client: &'a Client,
        range: KeyRange,
        read_ts: Timestamp,
        create_encoder: impl Fn() -> Result<T> + Send + 'a,
        progress: &'a Progress,
    ) -> Self
    where
        T: RowEncoder,
    {
        Self::new(client, range, PARALLEL_SEGMENTS, T::TARGET_SEGMENT_BYTES, move |range| {
            let (client, encoder, progress) = (client.clone(), create_encoder(), progress.clone());
            async move { scan_segment(client, range, read_ts, encoder?, progress).await }.boxed()
        })
    }

    pub fn into_stream(self) -> BoxStream<'a, Result<Segment<T>>> {
        let read_segment = |mut reader: Self| async move {
            Ok(reader.read_segment().await?.map(|segment| (segment, reader)))
        };
        stream::try_unfold(self, read_segment).boxed()
    }

    /// Returns the next segment. Together the segments cover the range exactly.
    pub async fn read_segment(&mut self) -> Result<Option<Segment<T>>> {
        self.start_segments().await?;
        let Some(Slot::Started { region_count, task }) = self.slots.pop_front() else {
            return Ok(None);
        };
        let mut segment = task.await??;
        let fitting_count = region_count * self.target_bytes / segment.byte_count.max(1);
        self.regions_per_segment =
            fitting_count.clamp(1, MAX_SEGMENT_REGIONS.min(8 * region_count));
        if let Some(remaining) = segment.remaining.take() {
            self.regions_per_segment = 1;
            self.slots.push_front(Slot::Unread(remaining));
        }
        self.start_segments().await?;
        Ok(Some(segment))
    }

    /// Starts the first `parallel_count` slots. The rest of a full segment pushes started slots
    /// beyond those, so their total has a limit too, from which the first slot is exempt.
    async fn start_segments(&mut self) -> Result<()> {
        let is_started = |slot: &&Slot<T>| matches!(slot, Slot::Started { .. });
        for index in 0..self.parallel_count {
            let Some(Slot::Unread(range)) = self.slots.get(index) else { continue };
            if index > 0 && self.slots.iter().filter(is_started).count() >= 2 * self.parallel_count
            {
                break;
            }
            let range = range.clone();
            let (first, rest) = split_range(&self.client, range, self.regions_per_segment).await?;
            let task = AbortOnDropHandle::new(tokio::spawn((self.start_segment)(first)));
            self.slots[index] = Slot::Started { region_count: self.regions_per_segment, task };
            if let Some(rest) = rest {
                self.slots.insert(index + 1, Slot::Unread(rest));
            }
        }
        Ok(())
    }
}

/// Splits `range` after its first `region_count` regions.
async fn split_range(
    client: &Client,
    range: KeyRange,
    region_count: u64,
) -> Result<(KeyRange, Option<KeyRange>)> {
    let mut boundary = range.start.clone();
    for _ in 0..region_count {
        boundary = client.get_router().get_region_range(&boundary, client.get_timeout()).await?.end;
        if boundary.is_empty() || !range.ends_after(&boundary) {
            return Ok((range, None));
        }
    }
    Ok((KeyRange::new(range.start, boundary.clone()), Some(KeyRange::new(boundary, range.end))))
}

pub(crate) async fn scan_segment<E: RowEncoder>(
    client: Client,
    range: KeyRange,
    read_ts: Timestamp,
    encoder: E,
    progress: Progress,
) -> Result<Segment<E>> {
    let options = ReadOptions { freshness: Freshness::At(read_ts), store: None };
    let reads_hashes = E::NEEDS_PARTITION_HASHES;
    let router = client.get_router();
    let router = if reads_hashes { router.with_partition_hashes() } else { router.clone() };
    let mut remaining = Some(range.clone());
    let mut segment =
        Segment { range, remaining: None, contents: encoder, row_count: 0, byte_count: 0 };
    while let Some(range) = remaining.take_if(|_| segment.byte_count < MAX_SEGMENT_BYTES) {
        let scan = Scan { range, is_reverse: false, row_limit: MAX_READ_KEYS as u32 };
        let mut page = router.scan(scan, options, client.get_timeout()).await?;
        for ScanRow { row, .. } in page.rows.iter_mut().filter(|_| reads_hashes) {
            segment.contents.add_partition_hash(row.value.try_get_u32_le()?);
        }
        segment.contents.encode_rows(&page.rows)?;
        let row_sizes = page.rows.iter().map(|ScanRow { row, .. }| row.key.len() + row.value.len());
        let (row_count, byte_count) = (page.rows.len() as u64, row_sizes.sum::<usize>() as u64);
        segment.row_count += row_count;
        segment.byte_count += byte_count;
        progress.add_rows(row_count, byte_count);
        remaining = page.remaining;
    }
    if let Some(remaining) = &remaining {
        segment.range.end = remaining.start.clone();
    }
    Ok(Segment { remaining, ..segment })
}
