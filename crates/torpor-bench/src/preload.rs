//! Writes the initial rows, and reads the written rows back after the load.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use torpor_proto::txn::Mutation;
use torpor_proto::{Error, Timestamp};

use crate::check::INITIAL_BALANCE;
use crate::key_space::{RowIndex, Target};
use crate::shard::{RunContext, Shard};
use crate::store::Store;
use crate::value::Header;

const MAX_BATCH_ROWS: usize = 250;
const MAX_BATCH_BYTES: usize = 1 << 20;
/// The rows that one shard has in flight.
const PRELOAD_WINDOW_ROWS: usize = 8000;
const READ_BACK_CONCURRENCY: usize = 512;
const OVERLOAD_BACKOFF: Duration = Duration::from_millis(50);

/// Part `index` of `count` equal parts of some work.
#[derive(Clone, Copy)]
pub struct Partition {
    pub index: usize,
    pub count: usize,
}

impl Partition {
    fn select(self, length: u32) -> impl Iterator<Item = u32> {
        (0..length).skip(self.index).step_by(self.count)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PreloadKind {
    HotRows,
    ColdRows,
}

impl PreloadKind {
    /// Returns the number of ranges, and of rows in each.
    pub fn get_dimensions(self, context: &RunContext) -> (u32, u64) {
        let keys = &context.key_space;
        match self {
            Self::HotRows => (keys.preloaded_range_count, keys.rows_per_hot_range.into()),
            Self::ColdRows => (keys.range_count, keys.cold_rows_per_range),
        }
    }
}

fn is_overload(error: &Error) -> bool {
    matches!(error, Error::Overloaded(_))
}

impl<S: Store> Shard<S> {
    /// Writes this partition's ranges, and adds the rows that it wrote to `row_counter`.
    ///
    /// Cold ranges are written in key order, so that the engines' files hardly overlap and need
    /// little compaction. Hot ranges are written in rank order.
    pub async fn preload(
        &self,
        kind: PreloadKind,
        partition: Partition,
        row_counter: Arc<AtomicU64>,
    ) -> Result<()> {
        let (range_count, rows_per_range) = kind.get_dimensions(&self.context);
        let batch_rows = (MAX_BATCH_BYTES / self.context.encoder.get_max_bytes())
            .min(MAX_BATCH_ROWS)
            .min(rows_per_range as usize)
            .max(1);
        let batches = partition.select(range_count).flat_map(|range| {
            let starts = (0..rows_per_range).step_by(batch_rows);
            starts.map(move |start| (range, start..rows_per_range.min(start + batch_rows as u64)))
        });
        let concurrency = (PRELOAD_WINDOW_ROWS / batch_rows).min(256);
        let write_batch = async |(range, offsets): (u32, Range<u64>)| {
            self.write_batch(kind, range, offsets.clone()).await?;
            row_counter.fetch_add(offsets.end - offsets.start, Ordering::Relaxed);
            Ok::<_, Error>(())
        };
        let result =
            stream::iter(batches).map(Ok).try_for_each_concurrent(concurrency, &write_batch);
        result.await.context("the preload failed")
    }

    /// `range` is the rank of a hot range, or the index of a cold one.
    async fn write_batch(
        &self,
        kind: PreloadKind,
        range: u32,
        offsets: Range<u64>,
    ) -> Result<(), Error> {
        let RunContext { key_space, encoder, checker, .. } = &*self.context;
        let is_account = kind == PreloadKind::HotRows && range < key_space.account_range_count;
        let header =
            Header { balance: if is_account { INITIAL_BALANCE } else { 0 }, ..Header::default() };
        let mut hot_rows = Vec::new();
        let mutations: Vec<Mutation> = offsets
            .map(|offset| {
                let target = (kind == PreloadKind::HotRows).then(|| {
                    Target::Row(RowIndex(key_space.get_rows(range).start + offset as u32))
                });
                let key = target.map_or_else(
                    || key_space.build_cold_key_at(range, offset),
                    |row| key_space.build_key(row),
                );
                let (value, checksum) =
                    encoder.encode(&key, &header, &mut self.value_rng.borrow_mut());
                hot_rows.extend(target.map(|target| (target, checksum)));
                Mutation::Put { key, value }
            })
            .collect();
        // Hot rows with an unknown outcome could commit during the load, so that ends the run. No
        // check depends on the version of a cold row.
        let is_repeatable = |error: &Error| match error {
            Error::OutcomeUnknown(_) | Error::Unavailable(_) => kind == PreloadKind::ColdRows,
            error => is_overload(error),
        };
        let commit = async || self.get_clients()[0].commit_bulk(mutations.clone()).await;
        let commit_ts = self.retry_call(is_repeatable, commit).await?;
        for (target, checksum) in hot_rows {
            checker.record_committed(target, commit_ts, checksum);
        }
        Ok(())
    }

    /// Reads and checks this partition's rows that were written above `start_ts`, and their last
    /// events. Returns the number of rows.
    pub async fn read_back(&self, partition: Partition, start_ts: Timestamp) -> Result<u64> {
        let RunContext { key_space, checker, .. } = &*self.context;
        let rows = partition.select(key_space.count_rows()).map(RowIndex);
        let written_rows = rows.filter(|row| {
            checker.is_followed(*row) && checker.begin_read(*row).get_commit_ts() > start_ts
        });
        let read_row = async |index: usize, row: RowIndex| {
            let clients = self.get_clients();
            let client = &clients[index % clients.len()];
            self.retry_call(is_overload, async || self.get_row(client, row).await).await?;
            if checker.begin_read(row).has_events() {
                self.retry_call(is_overload, async || self.scan_events(client, row).await).await?;
            }
            Ok::<_, Error>(())
        };
        let reads = stream::iter(written_rows.enumerate()).map(|(index, row)| read_row(index, row));
        let row_count = reads
            .buffer_unordered(READ_BACK_CONCURRENCY)
            .try_fold(0, async |count, ()| Ok(count + 1));
        row_count.await.context("cannot read the written rows back")
    }

    /// Repeats `call` after a repeatable error, until twice the timeout of one call has passed.
    async fn retry_call<T>(
        &self,
        is_repeatable: impl Fn(&Error) -> bool,
        call: impl AsyncFn() -> Result<T, Error>,
    ) -> Result<T, Error> {
        let start_time = Instant::now();
        loop {
            match call().await {
                Err(error)
                    if is_repeatable(&error) && start_time.elapsed() < 2 * self.context.timeout =>
                {
                    tokio::time::sleep(OVERLOAD_BACKOFF).await;
                }
                result => return result,
            }
        }
    }
}
