//! Restores the rows of one prefix into a running cluster.
//!
//! Feeds see these writes, so each row is written once, with its final value, and no deleted row at all.
//! Each window of rows first reads its range, and commits the absent rows with that read as its read set.
//! So it overwrites nothing, and an interrupted restore needs no stored progress. The history since the prefix
//! was empty, which the restore holds, tells an unwritten row from one that has been updated or deleted since.
//! No later run resumes a restore whose rows have all been deleted.

use std::collections::{BTreeMap, VecDeque};
use std::iter::Peekable;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::{EitherOrBoth, Itertools};
use tokio_util::task::AbortOnDropHandle;
use torpor_client::{
    Client, Error, Feed, FeedEvent, FeedOptions, FeedStart, Freshness, Key, KeyRange, Mutation,
    ReadOptions, ScanOptions, ScanRow, Timestamp,
};
use torpor_proto::feed::TxnIdPrefix;
use torpor_proto::keys::get_successor;
use torpor_proto::txn::UNFENCED_ROW_WINDOW;

use super::plan::RestorePlan;
use super::{PrefixOptions, RestoreSummary, UNRELEASED_HOLD, is_conflict};
use crate::backup::chunk::compute_sha256;
use crate::backup::fence::RunFence;
use crate::backup::prefix_history::PrefixHistory;
use crate::backup::records::decode_snapshot_rows;
use crate::backup::run::{FixedRun, RESTORE_ORIGIN, SHARED_ID_BYTES, is_from_same_restore};
use crate::backup::store_pool::StorePool;
use crate::backup::{RESTORE_MARKER_KEY, read_feed_events};
use crate::change_sorter::ChangeSorter;
use crate::hold::HistoryHold;
use crate::loader::split_before;
use crate::pacer::ReplicaPacer;
use crate::writer::{Committer, RestoredRow, Run, Writer};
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
    let identity_hash = compute_sha256(identity.as_bytes());
    let owner = format!("prefix-{}", &identity_hash[..16]);
    let mut id_prefix: TxnIdPrefix = rand::random();
    let shared_id = u32::from_str_radix(&identity_hash[..2 * SHARED_ID_BYTES], 16)?;
    id_prefix[..SHARED_ID_BYTES].copy_from_slice(&shared_id.to_be_bytes());
    let hold = HistoryHold::new(client, &owner, RESUME_LEASE).limit_to_range(target_range.clone());
    // A certificate that is limited to prefixes can neither list nor create a hold.
    let leases = match hold.list_feeds().await {
        Err(Error::PermissionDenied(_)) => Vec::new(),
        result => result?,
    };
    let leased_ts = leases.iter().map(|feed| feed.shards[0].acknowledged.timestamp).max();
    let is_resumed = leased_ts.is_some();
    // A restore into an empty prefix starts again, whatever an earlier run has written.
    let first_key = find_first_key(client, &target_range, ScanOptions::default()).await?;
    let get_leased_ts = |key| leased_ts.ok_or_else(|| create_occupied_error(key));
    let resumed_ts = first_key.as_ref().map(get_leased_ts).transpose()?;
    let pool = StorePool::connect(client, &plan.storage).await?;
    let summary = plan.verify_files(&source_range, pool.as_ref(), progress).await?;
    let changes = sort_changes(plan, &source_range, progress).await?.into_sorted()?;
    let start_ts = client.get_timestamp().await?;
    // Another run can have filled the prefix during the verification, and an operator emptied it again.
    let empty_ts = resumed_ts.unwrap_or(start_ts);
    if let Some(key) = &first_key
        && let Some(cause) = find_resume_blocker(client, &target_range, empty_ts, id_prefix).await?
    {
        return Err(create_occupied_error(key)
            .context(format!("the interrupted restore cannot resume, since {cause}")));
    }
    // The fence checks only the history above `start_ts`.
    if first_key.is_none()
        && let Some(key) = find_first_key(client, &target_range, ScanOptions::default()).await?
    {
        return Err(create_occupied_error(&key));
    }
    let renewal = hold.renew_lease(empty_ts).await;
    let history =
        PrefixHistory::subscribe(client, id_prefix, target_range.clone(), start_ts).await?;
    let mut writer = PrefixWriter {
        empty_ts: (first_key.is_some() || renewal.is_ok()).then_some(empty_ts),
        client,
        prefixes,
        progress,
        pacer: Default::default(),
        fence: RunFence::for_prefix(id_prefix, history.clone(), first_key.is_none()).into(),
        range: target_range,
        rows: Vec::new(),
        window_bytes: 0,
        tasks: VecDeque::new(),
        summary: RestoreSummary { is_resumed, row_count: 0, byte_count: 0, ..summary },
    };
    progress.start_stage("Restoring", None);
    let write = async {
        writer.write_rows(plan, source_range, changes.peekable()).await?;
        // After this timestamp, no delayed row of an earlier restore can commit.
        let end_ts = client.get_timestamp().await?.saturating_add(UNFENCED_ROW_WINDOW);
        anyhow::Ok(history.wait_for_timestamp(end_ts).await?)
    };
    hold.run_held(|| empty_ts, write).await.map_err(|error| {
        let remedy = match error.downcast_ref() {
            Some(Error::Gap(_)) => "delete the prefix, and restore it again".into(),
            _ => format!("run it again with --at {} to resume", plan.timestamp),
        };
        error.context(format!("the restore is incomplete; {remedy}"))
    })?;
    hold.end_leases_before(Timestamp::MAX).await.context(UNRELEASED_HOLD)?;
    Ok(writer.summary)
}

async fn find_first_key(
    client: &Client,
    range: &KeyRange,
    options: ScanOptions,
) -> Result<Option<Key>> {
    let rows = client.scan(range.clone(), ScanOptions { limit: Some(1), ..options }).await?;
    Ok(rows.into_iter().next().map(|row| row.key))
}

async fn subscribe_to_range(client: &Client, range: KeyRange, from_ts: Timestamp) -> Result<Feed> {
    let options = FeedOptions {
        ranges: vec![range],
        start: FeedStart::After(from_ts),
        uses_reserved_capacity: true,
        ..FeedOptions::default()
    };
    Ok(client.subscribe(options).await?)
}

/// Describes how `range`, which was empty at `empty_ts`, has lost its last row or got one of another restore.
async fn find_resume_blocker(
    client: &Client,
    range: &KeyRange,
    empty_ts: Timestamp,
    id_prefix: TxnIdPrefix,
) -> Result<Option<String>> {
    let now_ts = client.get_timestamp().await?;
    let mut feed = subscribe_to_range(client, range.clone(), empty_ts).await?;
    // Only the deletion of this key takes a scan.
    let mut existing_key = None;
    loop {
        for event in read_feed_events(client, &mut feed).await? {
            match event {
                FeedEvent::Txn(txn)
                    if txn.header.origin == RESTORE_ORIGIN
                        && !is_from_same_restore(id_prefix, &txn.header) =>
                {
                    return Ok(Some(format!(
                        "another restore, or a run of release 0.3.0 that only that release can resume, \
                         has written the key \"{}\"",
                        txn.mutations[0].key().escape_ascii()
                    )));
                }
                FeedEvent::Txn(txn) => {
                    if let Some(put) = txn.mutations.iter().rfind(|it| it.value().is_some()) {
                        existing_key = Some(Key::copy_from_slice(put.key()));
                    } else if txn.mutations.iter().any(|it| Some(it.key()) == existing_key.as_ref())
                    {
                        // Bulk deletions and queues reach the last key last.
                        let read =
                            ReadOptions { freshness: Freshness::At(txn.commit_ts), store: None };
                        let options = ScanOptions { is_reverse: true, read, limit: None };
                        existing_key = find_first_key(client, range, options).await?;
                        if existing_key.is_none() {
                            return Ok(Some(format!(
                                "all its rows were deleted by {}",
                                txn.commit_ts
                            )));
                        }
                    }
                }
                FeedEvent::Resolved(resolved_ts) if resolved_ts >= now_ts => return Ok(None),
                _ => {}
            }
        }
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
        batch
            .into_rows()
            .filter(|change| range.contains(change.get_key()))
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
    pacer: Arc<ReplicaPacer>,
    fence: Arc<RunFence>,
    /// When the prefix was empty. `None` if the history is not held.
    empty_ts: Option<Timestamp>,
    /// The target keys that no started window covers.
    range: KeyRange,
    /// Of the next window.
    rows: Vec<RestoredRow>,
    window_bytes: usize,
    /// Each returns the rows and the bytes that it has left out, because they were written and then deleted.
    tasks: VecDeque<AbortOnDropHandle<Result<(u64, u64)>>>,
    summary: RestoreSummary,
}

impl PrefixWriter<'_> {
    async fn write_rows(
        &mut self,
        plan: &RestorePlan,
        range: KeyRange,
        mut changes: Peekable<impl Iterator<Item = Result<RestoredRow>>>,
    ) -> Result<()> {
        let reads = stream::iter(plan.list_snapshot_chunks(&range))
            .map(|chunk| async move { chunk.read(&plan.storage, decode_snapshot_rows).await });
        let mut chunks = pin!(reads.buffered(PARALLEL_CHUNKS));
        while let Some(mut rows) = chunks.try_next().await? {
            rows.retain(|row| range.contains(row.get_key()));
            for row in rows {
                let mut is_replaced = false;
                while let Some(change) =
                    changes.next_if(|it| !it.as_ref().is_ok_and(|it| it.get_key() > row.get_key()))
                {
                    let change = change?;
                    is_replaced = change.get_key() == row.get_key();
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
        while !self.tasks.is_empty() {
            self.finish_window().await?;
        }
        Ok(())
    }

    async fn finish_window(&mut self) -> Result<()> {
        let task = self.tasks.pop_front().expect("a window was started");
        let (row_count, byte_count) = task.await??;
        self.summary.deleted_row_count += row_count;
        self.summary.row_count -= row_count;
        self.summary.byte_count -= byte_count;
        Ok(())
    }

    async fn add_row(&mut self, row: RestoredRow) -> Result<()> {
        let RestoredRow { mutation, partition_hash } = row;
        let Some(row) = rename_put(&mutation, self.prefixes) else { return Ok(()) };
        row.validate()?;
        if self.window_bytes >= WINDOW_BYTES {
            let end = get_successor(self.rows.last().expect("the window is full").get_key());
            let start = std::mem::replace(&mut self.range.start, end.clone());
            self.start_window(KeyRange::new(start, end));
            if self.tasks.len() >= PARALLEL_WINDOWS {
                self.finish_window().await?;
            }
        }
        self.summary.row_count += 1;
        self.summary.byte_count += row.count_bytes() as u64;
        self.window_bytes += size_of::<RestoredRow>() + row.count_bytes();
        self.rows.push(RestoredRow { mutation: row, partition_hash });
        Ok(())
    }

    fn start_window(&mut self, range: KeyRange) {
        let (client, pacer, progress) =
            (self.client.clone(), self.pacer.clone(), self.progress.clone());
        let (rows, mut empty_ts) = (std::mem::take(&mut self.rows), self.empty_ts);
        let fence = self.fence.clone();
        self.window_bytes = 0;
        self.tasks.push_back(AbortOnDropHandle::new(tokio::spawn(async move {
            split_before(&client, &rows).await;
            let mut attempt_count = 0;
            loop {
                let run = FixedRun {
                    id_prefix: fence.id_prefix,
                    expiry_pause_ts: Timestamp::ZERO,
                    read_ts: client.get_timestamp().await?,
                };
                let RowDifferences { absent_rows, changed_rows, mut stored_keys } =
                    compare_rows(&client, range.clone(), &rows, run).await?;
                let interval = (*empty_ts.get_or_insert(run.read_ts), run.read_ts);
                // An application may update a row once the restore has written it.
                let occupied_rows =
                    remove_written_rows(&client, range.clone(), changed_rows, interval).await?;
                if let Some(row) = occupied_rows.first() {
                    return Err(create_occupied_error(row.get_key()));
                }
                let (absent_count, absent_bytes) = count_rows_and_bytes(&absent_rows);
                let mut deleted_keys =
                    Vec::from_iter(absent_rows.iter().map(|it| it.get_key().clone()));
                let unwritten_rows =
                    remove_written_rows(&client, range.clone(), absent_rows, interval).await?;
                deleted_keys.retain(|key| {
                    unwritten_rows.binary_search_by(|it| it.get_key().cmp(key)).is_err()
                });
                stored_keys.append(&mut deleted_keys);
                stored_keys.sort();
                let (row_count, byte_count) = count_rows_and_bytes(&unwritten_rows);
                let deleted_counts = (absent_count - row_count, absent_bytes - byte_count);
                let committer =
                    Committer::with_pacer(&client, Run::Fixed(run, fence.clone()), pacer.clone());
                attempt_count += 1;
                // A batch reads the span of its rows, so an update of a restored row among them would conflict.
                let groups = divide_rows(unwritten_rows, &stored_keys);
                match Writer::write_groups(&committer, groups, &progress).await {
                    Err(error) if is_conflict(&error) && attempt_count < MAX_WINDOW_ATTEMPTS => {}
                    result => return result.map(|()| deleted_counts),
                }
            }
        })));
    }
}

/// Starts a new group after each of `boundaries`. Both arguments are ascending by key.
fn divide_rows(rows: Vec<RestoredRow>, boundaries: &[Key]) -> Vec<Vec<RestoredRow>> {
    let groups =
        rows.into_iter().chunk_by(|row| boundaries.partition_point(|it| it < row.get_key()));
    groups.into_iter().map(|(_, rows)| rows.collect()).collect()
}

fn count_rows_and_bytes(rows: &[RestoredRow]) -> (u64, u64) {
    (rows.len() as u64, rows.iter().map(|row| row.mutation.count_bytes() as u64).sum())
}

/// Returns `None` for a delete. It copies the value, since a slice would keep its whole chunk in memory.
fn rename_put(row: &Mutation, prefixes: &PrefixOptions) -> Option<Mutation> {
    let value = Key::copy_from_slice(row.value()?);
    let key = [&prefixes.target, &row.key()[prefixes.source.len()..]].concat();
    Some(Mutation::create_put(key.into(), value, row.get_expiry()))
}

struct RowDifferences {
    absent_rows: Vec<RestoredRow>,
    /// Their keys have other values.
    changed_rows: Vec<RestoredRow>,
    stored_keys: Vec<Key>,
}

/// Fails if `range` has a key that none of `rows` has.
async fn compare_rows(
    client: &Client,
    range: KeyRange,
    rows: &[RestoredRow],
    run: FixedRun,
) -> Result<RowDifferences> {
    let read = ReadOptions { freshness: Freshness::At(run.read_ts), store: None };
    let mut pages = pin!(client.scan_pages(range, ScanOptions { read, ..ScanOptions::default() }));
    let (mut remaining, mut absent_rows, mut changed_rows) = (rows, Vec::new(), Vec::new());
    let mut stored_keys = Vec::new();
    while let Some(page) = pages.try_next().await? {
        let Some(ScanRow { row: last, .. }) = page.rows.last() else { continue };
        let covered;
        (covered, remaining) =
            remaining.split_at(remaining.partition_point(|it| *it.get_key() <= last.key));
        for pair in covered
            .iter()
            .merge_join_by(&page.rows, |row, stored| row.get_key().cmp(&stored.row.key))
        {
            stored_keys.extend(pair.as_ref().both().map(|(row, _)| row.get_key().clone()));
            match pair {
                EitherOrBoth::Left(row) => absent_rows.push(row.clone()),
                EitherOrBoth::Both(row, stored)
                    if row.mutation.value() == Some(&stored.row.value) => {}
                EitherOrBoth::Both(row, _) => changed_rows.push(row.clone()),
                EitherOrBoth::Right(stored) => {
                    return Err(create_occupied_error(&stored.row.key));
                }
            }
        }
    }
    absent_rows.extend_from_slice(remaining);
    absent_rows.retain(|row| {
        row.mutation.get_expiry().is_none_or(|it| it.deadline_ms > run.read_ts.physical_ms())
    });
    Ok(RowDifferences { absent_rows, changed_rows, stored_keys })
}

/// Removes the `rows` of `range` that a restore has written in `(from_ts, to_ts]`.
async fn remove_written_rows(
    client: &Client,
    range: KeyRange,
    rows: Vec<RestoredRow>,
    (from_ts, to_ts): (Timestamp, Timestamp),
) -> Result<Vec<RestoredRow>> {
    if rows.is_empty() || from_ts == to_ts {
        return Ok(rows);
    }
    let mut feed = subscribe_to_range(client, range, from_ts).await?;
    let mut rows = BTreeMap::from_iter(rows.into_iter().map(|row| (row.get_key().clone(), row)));
    loop {
        for event in read_feed_events(client, &mut feed).await? {
            match event {
                FeedEvent::Txn(txn) if txn.header.origin == RESTORE_ORIGIN => {
                    for change in &txn.mutations {
                        let row = rows.get(change.key());
                        if row.is_some_and(|row| row.mutation.value() == change.value()) {
                            rows.remove(change.key());
                        }
                    }
                }
                FeedEvent::Resolved(ts) if ts >= to_ts => return Ok(rows.into_values().collect()),
                _ => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn renamed_row_does_not_keep_its_chunk() {
        let chunk = Key::from(b"a/1value".to_vec());
        let prefixes = PrefixOptions { source: "a/".into(), target: "old/".into() };
        let row =
            rename_put(&Mutation::create_put(chunk.slice(..3), chunk.slice(3..), None), &prefixes);
        assert!(chunk.is_unique());
        assert_eq!(row, Some(Mutation::create_put("old/1".into(), "value".into(), None)));
    }
}
