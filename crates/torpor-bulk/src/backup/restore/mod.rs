//! Verifies a backup, and writes one timestamp of it as ordinary transactions.
//!
//! A whole backup goes into an empty cluster in three stages, whose progress the [`marker`] holds: the
//! snapshot, the changes that every named feed had acknowledged, and the [`replay`] of the rest. A
//! [`prefix`] goes into a running cluster.

mod lanes;
mod marker;
mod plan;
mod prefix;
mod replay;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use tokio_util::task::AbortOnDropHandle;
use torpor_client::{Client, Error, Key, KeyRange, Timestamp};
use torpor_proto::named_feed::RESTORE_HOLD_OWNER;

use self::lanes::Lanes;
pub(super) use self::marker::read_marker_condition;
use self::marker::{Marker, find_other_snapshot_ts, is_restore_complete};
pub(super) use self::plan::{RestorePlan, read_catalog, read_complete_manifest};
use super::RESTORE_MARKER_KEY;
use super::changes::{ChangeBatch, read_layer};
use super::chunk::Chunk;
use super::jobs::Job;
use super::records::decode_snapshot_rows;
use super::run::RestoreRun;
use super::storage::Storage;
use super::store_pool::{LOCAL_PARALLEL_COUNT, StorePool};
use crate::Progress;
use crate::hold::HistoryHold;
use crate::loader::split_before;
use crate::writer::{Committer, Run, Window, Writer};

/// For this long after an interruption, the cluster keeps the history that resuming examines.
const RESUME_LEASE: Duration = Duration::from_secs(30 * 24 * 3600);
const UNRELEASED_HOLD: &str =
    "every row is restored, but the restore still holds the history; run it again to release that";

/// By default a restore takes the last timestamp of the backup, which must be complete.
#[derive(Clone, Debug, Default)]
pub struct RestoreOptions {
    /// Restores exactly this timestamp, or nothing.
    pub at_ts: Option<Timestamp>,
    /// Restores the newest timestamp that the backup has, up to this one.
    pub until_ts: Option<Timestamp>,
    /// Restores neither named feeds nor settings.
    pub skips_catalog: bool,
    /// Restores a timestamp for which [`RestoreSummary::is_catalog_uncertain`] holds, instead of refusing it.
    pub accepts_uncertain_catalog: bool,
    /// Restores only the rows of a prefix, into a cluster that can be in use.
    pub prefix: Option<PrefixOptions>,
    /// Every store needs the same file at the same path, unless only this process reads the backup.
    pub encryption_key_file: Option<PathBuf>,
}

impl RestoreOptions {
    pub(super) fn open_storage(&self, location: &Path) -> Result<Storage> {
        Storage::open(location, self.encryption_key_file.as_deref())
    }
}

#[derive(Clone, Debug)]
pub struct PrefixOptions {
    pub source: Key,
    /// Replaces `source` in each key. The cluster must have no key with this prefix.
    pub target: Key,
}

#[derive(Clone, Debug)]
pub struct RestoreSummary {
    /// The timestamp of the restored snapshot, in the cluster that was backed up.
    pub timestamp: Timestamp,
    pub is_resumed: bool,
    pub layer_count: usize,
    /// The puts and deletes that were read, or the rows of a restored prefix.
    pub row_count: u64,
    /// The bytes of their keys and values.
    pub byte_count: u64,
    /// The rows of a prefix that this restore had written, and that have been deleted since. They are neither
    /// written again, nor in `row_count`.
    pub deleted_row_count: u64,
    /// The backup's named feeds.
    pub feeds: Vec<(String, FeedOutcome)>,
    /// The role that took the backup could not read the settings.
    pub lacks_settings: bool,
    /// Without them, a feed that is sharded by transaction has a row's expiry, and the row in an initial
    /// scan, in another shard than before.
    pub has_partition_hashes: bool,
    /// The backup has no record of the feeds and the settings at `timestamp`, so they are estimates.
    pub is_catalog_uncertain: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FeedOutcome {
    /// It continues at its acknowledged position.
    Restored,
    /// It had acknowledged changes that are not restored, and continues at the restored timestamp.
    Rewound,
    /// It needs changes or partition hashes that the backup lacks, or changes that are older than its
    /// `max_hold`, so it is not restored.
    Omitted,
}

/// Checks that [`restore_backup`] would accept the files at `location`, without a cluster.
pub async fn verify_backup(
    location: &Path,
    options: RestoreOptions,
    progress: &Progress,
) -> Result<RestoreSummary> {
    let range = KeyRange::from_prefix(options.prefix.as_ref().map_or(&[], |it| &it.source[..]));
    RestorePlan::load(options.open_storage(location)?, &options, None)
        .await?
        .verify_files(&range, None, progress)
        .await
}

/// Restores the backup at `location`, which is a directory or `s3://BUCKET/PATH`, or resumes an
/// interrupted restore. Nothing is written until every file has been verified.
///
/// Without a prefix, the cluster must be empty, and nothing else may use it until the restore is complete.
pub async fn restore_backup(
    client: &Client,
    location: &Path,
    options: RestoreOptions,
    progress: &Progress,
) -> Result<RestoreSummary> {
    let mut plan = RestorePlan::load(options.open_storage(location)?, &options, None).await?;
    let client = &client.with_overload_wait();
    if let Some(prefixes) = &options.prefix {
        return prefix::restore_prefix(client, &plan, prefixes, progress).await;
    }
    // The rows of an interrupted run can have been deleted before a later snapshot.
    if let Some(snapshot_ts) = find_other_snapshot_ts(client, &plan).await? {
        plan = RestorePlan::load(plan.storage, &options, Some(snapshot_ts)).await?;
    }
    let hold = HistoryHold::new(
        client,
        &format!("{RESTORE_HOLD_OWNER}-{}", plan.manifest.id),
        RESUME_LEASE,
    );
    let result = run_restore(client, &plan, &hold, progress).await;
    // Without a marker there is nothing to resume, whichever run has left the hold. But after an
    // outage, the next run needs the hold to recognize a complete restore.
    match &result {
        Ok(_) => {
            // This includes those of abandoned restores of other backups.
            let every_hold = HistoryHold::new(client, RESTORE_HOLD_OWNER, RESUME_LEASE);
            release_unused_hold(client, &every_hold).await.context(UNRELEASED_HOLD)?;
        }
        Err(error) if is_transient(error) => {}
        Err(_) => _ = release_unused_hold(client, &hold).await,
    }
    result
}

/// Leaves the leases of a restore that starts meanwhile.
async fn release_unused_hold(client: &Client, hold: &HistoryHold) -> Result<(), Error> {
    let timestamp = client.get_timestamp().await?;
    match client.get(RESTORE_MARKER_KEY).await? {
        None => hold.end_leases_before(timestamp).await,
        Some(_) => Ok(()),
    }
}

fn is_transient(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(super::is_transient)
}

fn is_conflict(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Conflict))
}

async fn run_restore(
    client: &Client,
    plan: &RestorePlan,
    hold: &HistoryHold,
    progress: &Progress,
) -> Result<RestoreSummary> {
    const INTERRUPTION: &str = "the restore is incomplete; run it again to resume";
    let all_keys = KeyRange::default();
    // A run that was interrupted after its last commit has left only its hold.
    let check_completion = async {
        let Some(lease) = hold.list_feeds().await?.pop() else { return Ok(false) };
        is_restore_complete(client, plan, lease.created_ts).await
    };
    match check_completion.await {
        Ok(true) => {
            return Ok(RestoreSummary { is_resumed: true, ..plan.summarize_chunks(&all_keys) });
        }
        Err(error) if is_transient(&error) => return Err(error),
        _ => {}
    }
    let lanes = Lanes::new(&client.get_topology(), &plan.get_snapshot().chunks);
    let chunks = lanes.list_chunks();
    // This only refuses a wrong cluster early. The verification can outlast the history retention.
    Marker::read(client, plan, &chunks).await?;
    replay::check_catalog(client, plan).await?;
    let pool = StorePool::connect(client, &plan.storage).await?;
    let mut summary = plan.verify_files(&all_keys, pool.as_ref(), progress).await?;
    let mut marker = Marker::read(client, plan, &chunks).await?;
    let (is_resumed, run) = (marker.is_stored(), marker.get_run());
    // The hold follows the stored marker, which the next run starts from.
    marker.save_progress().await.context(INTERRUPTION)?;
    let write = async {
        run.record_hold().await?;
        let (written_chunks, remaining_chunks) = chunks.split_at(marker.stages.chunk_count);
        if written_chunks.is_empty() {
            lanes.place_regions(client).await;
        }
        let written_bytes: u64 = written_chunks.iter().map(|chunk| chunk.byte_count).sum();
        progress.start_stage("Restoring", Some(summary.byte_count - written_bytes));
        write_snapshot(client, plan, remaining_chunks, pool, &mut marker, progress).await?;
        write_changes(client, plan, &mut marker, progress).await?;
        let omitted_feeds = replay::restore_catalog(client, plan, &mut marker, progress).await?;
        marker.complete_restore().await.map(|()| omitted_feeds)
    };
    let omitted_feeds = hold.run_held(|| run.get_saved_ts(), write).await.context(INTERRUPTION)?;
    for (_, outcome) in summary.feeds.iter_mut().filter(|(name, _)| omitted_feeds.contains(name)) {
        *outcome = FeedOutcome::Omitted;
    }
    Ok(RestoreSummary { is_resumed, ..summary })
}

/// Writes `chunks`, and counts them in `marker`. Their keys are disjoint, so any order is right.
async fn write_snapshot(
    client: &Client,
    plan: &RestorePlan,
    chunks: &[Chunk],
    pool: Option<StorePool>,
    marker: &mut Marker,
    progress: &Progress,
) -> Result<()> {
    let run = marker.get_run();
    let parallel_count = pool.as_ref().map_or(LOCAL_PARALLEL_COUNT, StorePool::get_parallel_count);
    let committer = Committer::new(client, Run::Restore(run.clone()));
    let spawn_load = |chunk: Chunk| {
        let (client, storage, progress) = (client.clone(), plan.storage.clone(), progress.clone());
        let (pool, run, committer) = (pool.clone(), run.clone(), committer.clone());
        AbortOnDropHandle::new(tokio::spawn(async move {
            match pool {
                Some(pool) => load_at_store(&pool, &run, chunk, &progress).await,
                None => load_chunk(&client, &storage, &chunk, &committer, &progress).await,
            }
        }))
    };
    let mut tasks = stream::iter(chunks.to_vec())
        .map(spawn_load)
        .buffered(parallel_count)
        .ready_chunks(parallel_count);
    while let Some(results) = tasks.next().await {
        let outcome = results
            .into_iter()
            .try_for_each(|result| result?.map(|()| marker.stages.chunk_count += 1));
        outcome.and(marker.save_progress().await)?;
    }
    Ok(())
}

async fn load_at_store(
    pool: &StorePool,
    run: &RestoreRun,
    chunk: Chunk,
    progress: &Progress,
) -> Result<()> {
    loop {
        run.check_recent_ownership().await?;
        match pool
            .run_job(Job::LoadChunk { chunk: chunk.clone(), run: run.fix_read_ts() }, &[])
            .await
        {
            // The job is repeated only if it has conflicted with this same restore.
            Err(error) if is_conflict(&error) => run.raise_read_ts().await?,
            result => return result.map(|_| progress.add_rows(chunk.row_count, chunk.byte_count)),
        }
    }
}

pub(super) async fn load_chunk(
    client: &Client,
    storage: &Storage,
    chunk: &Chunk,
    committer: &Arc<Committer>,
    progress: &Progress,
) -> Result<()> {
    let mut rows = chunk.read(storage, decode_snapshot_rows).await?;
    rows.retain(|row| row.get_key() != RESTORE_MARKER_KEY);
    split_before(client, &rows).await;
    Writer::write_all(committer, rows, progress).await
}

/// Writes the last change of each key in one window after the other. Repeating a window is harmless: the
/// later changes are then repeated too, in order.
async fn write_changes(
    client: &Client,
    plan: &RestorePlan,
    marker: &mut Marker,
    progress: &Progress,
) -> Result<()> {
    let committer = Committer::new(client, Run::Restore(marker.get_run()));
    for (layer, from_ts, to_ts) in plan.list_layers(marker.stages.changes_ts, plan.get_replay_ts())
    {
        let mut batches = read_layer(&plan.storage, layer, from_ts, to_ts).await?;
        let (mut window, mut is_last) = (Window::default(), false);
        while !is_last {
            let batch = batches.try_next().await?;
            is_last = batch.is_none();
            let covered_ts = batch.as_ref().map_or(to_ts, |it| it.covered_ts);
            batch.into_iter().flat_map(ChangeBatch::into_rows).for_each(|row| window.push(row));
            if is_last || window.is_full() {
                Writer::write_all(&committer, window.take_sorted(), progress).await?;
                marker.stages.changes_ts = covered_ts;
                marker.save_progress().await?;
            }
        }
    }
    Ok(())
}
