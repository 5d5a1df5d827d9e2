//! Restores the rows of one prefix into a running cluster.
//!
//! Feeds see these writes, so each row is written once, with its final value, and no deleted row at all.
//! Each window of rows first reads its range, and commits the absent rows with that read as its read set.
//! So it overwrites nothing, and an interrupted restore needs no stored progress.

use std::collections::VecDeque;
use std::iter::Peekable;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::{EitherOrBoth, Itertools};
use tokio_util::task::AbortOnDropHandle;
use torpor_client::{
    Client, Freshness, Key, KeyRange, Mutation, ReadOptions, ScanOptions, ScanRow, Timestamp,
};
use torpor_proto::keys::get_successor;

use super::change_sorter::ChangeSorter;
use super::plan::RestorePlan;
use super::{PrefixOptions, RestoreSummary, is_conflict};
use crate::backup::RESTORE_MARKER_KEY;
use crate::backup::chunk::compute_sha256;
use crate::backup::records::decode_rows;
use crate::backup::run::FixedRun;
use crate::backup::store_pool::StorePool;
use crate::hold::HistoryHold;
use crate::loader::split_before_window;
use crate::pacer::ReplicaPacer;
use crate::writer::{Committer, Run, Writer};
use crate::{Progress, invalid_argument};

/// For this long after an interruption, the same restore accepts a prefix that is not empty.
const RESUME_LEASE: Duration = Duration::from_secs(24 * 3600);
const WINDOW_BYTES: usize = 32 << 20;
const PARALLEL_WINDOWS: usize = 4;
const PARALLEL_CHUNKS: usize = 2;
/// The changes of the prefix are sorted after this many bytes of any changes.
const MAX_UNSORTED_BYTES: u64 = 128 << 20;
/// A window conflicts with the late batches of an interrupted run, and then with its own.
const MAX_WINDOW_ATTEMPTS: usize = 10;

pub(super) async fn restore_prefix(
    client: &Client,
    plan: &RestorePlan,
    prefixes: &PrefixOptions,
    progress: &Progress,
) -> Result<RestoreSummary> {
    let PrefixOptions { source, target } = prefixes;
    if source.is_empty() || RESTORE_MARKER_KEY.starts_with(target) {
        return Err(invalid_argument("--prefix and --into-prefix must not be empty or reserved"));
    }
    let [source_range, target_range] = [source, target].map(|prefix| KeyRange::from_prefix(prefix));
    let identity = format!("{} {} {source:?} {target:?}", plan.manifest.id, plan.timestamp);
    let owner = format!("prefix-{}", &compute_sha256(identity.as_bytes())[..16]);
    let hold = HistoryHold::new(client, &owner, RESUME_LEASE).limit_to_range(target_range.clone());
    let is_resumed = !hold.list_feeds().await?.is_empty();
    if !is_resumed {
        check_empty(client, target_range.clone()).await?;
    }
    let pool = StorePool::connect(client, &plan.storage).await?;
    let summary = plan.verify_files(&source_range, pool.as_ref(), progress).await?;
    let changes = sort_changes(plan, &source_range, progress).await?.into_sorted()?;
    let mut writer = PrefixWriter {
        client,
        prefixes,
        progress,
        pacer: Default::default(),
        range: target_range,
        rows: Vec::new(),
        window_bytes: 0,
        tasks: VecDeque::new(),
        summary: RestoreSummary { is_resumed, row_count: 0, byte_count: 0, ..summary },
    };
    progress.start_stage("Restoring", None);
    let held_ts = client.get_timestamp().await?;
    let write = writer.write_rows(plan, source_range, changes.peekable());
    hold.run_held(|| held_ts, write).await.with_context(|| {
        format!("the restore is incomplete; run it again with --at {} to resume", plan.timestamp)
    })?;
    hold.release_history().await;
    Ok(writer.summary)
}

async fn check_empty(client: &Client, range: KeyRange) -> Result<()> {
    match client
        .scan(range, ScanOptions { limit: Some(1), ..ScanOptions::default() })
        .await?
        .first()
    {
        Some(row) => Err(create_occupied_error(&row.key)),
        None => Ok(()),
    }
}

fn create_occupied_error(key: &Key) -> anyhow::Error {
    invalid_argument(format!(
        "the prefix is not empty: it has the key \"{}\", and a restore overwrites nothing; delete the prefix, \
         or give another one in --into-prefix",
        key.escape_ascii()
    ))
}

async fn sort_changes(
    plan: &RestorePlan,
    range: &KeyRange,
    progress: &Progress,
) -> Result<ChangeSorter> {
    progress.start_stage("Reading changes", None);
    let (mut sorter, mut unsorted_bytes) = (ChangeSorter::new()?, 0);
    let mut batches = plan.read_changes(plan.get_snapshot().timestamp);
    while let Some(batch) = batches.try_next().await? {
        let (row_count, byte_count) = batch.count_rows_and_bytes();
        progress.add_rows(row_count, byte_count);
        let changes = batch.txns.into_iter().flat_map(|txn| txn.mutations);
        changes
            .filter(|change| range.contains(change.key()))
            .try_for_each(|it| sorter.add_change(it))?;
        unsorted_bytes += byte_count;
        if unsorted_bytes >= MAX_UNSORTED_BYTES {
            sorter.write_run()?;
            unsorted_bytes = 0;
        }
    }
    Ok(sorter)
}

struct PrefixWriter<'a> {
    client: &'a Client,
    prefixes: &'a PrefixOptions,
    progress: &'a Progress,
    pacer: std::sync::Arc<ReplicaPacer>,
    /// The target keys that no started window covers.
    range: KeyRange,
    /// Of the next window.
    rows: Vec<Mutation>,
    window_bytes: usize,
    tasks: VecDeque<AbortOnDropHandle<Result<()>>>,
    summary: RestoreSummary,
}

impl PrefixWriter<'_> {
    async fn write_rows(
        &mut self,
        plan: &RestorePlan,
        range: KeyRange,
        mut changes: Peekable<impl Iterator<Item = Result<Mutation>>>,
    ) -> Result<()> {
        let reads = stream::iter(plan.list_snapshot_chunks(&range))
            .map(|chunk| async move { chunk.read(&plan.storage, decode_rows).await });
        let mut chunks = pin!(reads.buffered(PARALLEL_CHUNKS));
        while let Some(mut rows) = chunks.try_next().await? {
            rows.retain(|row| range.contains(row.key()));
            for row in rows {
                let mut is_replaced = false;
                while let Some(change) =
                    changes.next_if(|it| !it.as_ref().is_ok_and(|it| it.key() > row.key()))
                {
                    let change = change?;
                    is_replaced = change.key() == row.key();
                    self.add_row(change).await?;
                }
                if !is_replaced {
                    self.add_row(row).await?;
                }
            }
        }
        for change in changes {
            self.add_row(change?).await?;
        }
        self.start_window(self.range.clone());
        while let Some(task) = self.tasks.pop_front() {
            task.await??;
        }
        Ok(())
    }

    async fn add_row(&mut self, row: Mutation) -> Result<()> {
        let (key, Some(value)) = (row.key(), row.value().cloned()) else { return Ok(()) };
        let PrefixOptions { source, target } = self.prefixes;
        let row = Mutation::create_put(
            [target, &key[source.len()..]].concat().into(),
            value,
            row.get_expiry(),
        );
        row.validate()?;
        if self.window_bytes >= WINDOW_BYTES {
            let end = get_successor(self.rows.last().expect("the window is full").key());
            let start = std::mem::replace(&mut self.range.start, end.clone());
            self.start_window(KeyRange::new(start, end));
            if self.tasks.len() >= PARALLEL_WINDOWS {
                self.tasks.pop_front().expect("a window was started").await??;
            }
        }
        self.summary.row_count += 1;
        self.summary.byte_count += row.count_bytes() as u64;
        self.window_bytes += size_of::<Mutation>() + row.count_bytes();
        self.rows.push(row);
        Ok(())
    }

    fn start_window(&mut self, range: KeyRange) {
        let (client, pacer, progress) =
            (self.client.clone(), self.pacer.clone(), self.progress.clone());
        let rows = std::mem::take(&mut self.rows);
        self.window_bytes = 0;
        self.tasks.push_back(AbortOnDropHandle::new(tokio::spawn(async move {
            split_before_window(&client, &rows).await;
            let mut attempt_count = 0;
            loop {
                let run = FixedRun {
                    id_prefix: rand::random(),
                    expiry_pause_ts: Timestamp::ZERO,
                    read_ts: client.get_timestamp().await?,
                };
                let absent_rows = list_absent_rows(&client, range.clone(), &rows, run).await?;
                let committer = Committer::with_pacer(&client, Run::Fixed(run), pacer.clone());
                attempt_count += 1;
                match Writer::write_all(&committer, absent_rows, &progress).await {
                    Err(error) if is_conflict(&error) && attempt_count < MAX_WINDOW_ATTEMPTS => {}
                    result => return result,
                }
            }
        })));
    }
}

/// Fails if `range` has a row that is not one of `rows`.
async fn list_absent_rows(
    client: &Client,
    range: KeyRange,
    rows: &[Mutation],
    run: FixedRun,
) -> Result<Vec<Mutation>> {
    let read = ReadOptions { freshness: Freshness::At(run.read_ts), store: None };
    let mut pages = pin!(client.scan_pages(range, ScanOptions { read, ..ScanOptions::default() }));
    let (mut remaining, mut absent_rows) = (rows, Vec::new());
    while let Some(page) = pages.try_next().await? {
        let Some(ScanRow { row: last, .. }) = page.rows.last() else { continue };
        let covered;
        (covered, remaining) =
            remaining.split_at(remaining.partition_point(|it| *it.key() <= last.key));
        for pair in
            covered.iter().merge_join_by(&page.rows, |row, stored| row.key().cmp(&stored.row.key))
        {
            match pair {
                EitherOrBoth::Left(row) => absent_rows.push(row.clone()),
                EitherOrBoth::Both(row, stored) if row.value() == Some(&stored.row.value) => {}
                EitherOrBoth::Both(_, stored) | EitherOrBoth::Right(stored) => {
                    return Err(create_occupied_error(&stored.row.key));
                }
            }
        }
    }
    absent_rows.extend_from_slice(remaining);
    // An earlier attempt may have written such a row, and the cluster has deleted it since.
    absent_rows
        .retain(|row| row.get_expiry().is_none_or(|it| it.deadline_ms > run.read_ts.physical_ms()));
    Ok(absent_rows)
}
