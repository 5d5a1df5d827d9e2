//! Writes a full backup, resumes an interrupted one, or appends the changes since the last one.

use std::collections::VecDeque;
use std::ffi::OsString;
use std::fmt;
use std::fs::{File, TryLockError};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use tokio::task::{JoinHandle, spawn_blocking};
use torpor_client::{
    Checkpoint, Client, Error, FeedEvent, FeedOptions, FeedStart, Key, KeyRange, TimelineId,
    Timestamp,
};
use torpor_proto::keys::get_successor;

use super::chunk::{Chunk, ChunkEncoder, compute_sha256, verify_chunks};
use super::manifest::{Cursor, Layer, Manifest, TEMPORARY_FILE_NAME};
use super::{RESTORE_MARKER_KEY, read_feed_events};
use crate::hold::{HistoryHold, RUN_LEASE};
use crate::snapshot::SnapshotReader;
use crate::writer::Window;
use crate::{Progress, invalid_argument};

const LOCK_FILE_NAME: &str = "lock";
/// A directory with only these counts as empty.
const IGNORED_FILE_NAMES: [&str; 3] = [LOCK_FILE_NAME, TEMPORARY_FILE_NAME, "lost+found"];
/// A job that backs up into a new copy of its directory each time leaves one hold for each.
const MAX_HELD_COPIES: usize = 8;
const MAX_PARALLEL_FILE_WRITES: usize = 3;
/// Saving the manifest takes at most about one part in this many of the elapsed time.
const SAVE_INTERVAL_FACTOR: u32 = 10;

#[derive(Clone, Debug, Default)]
pub struct BackupOptions {
    /// Makes the cluster keep the changes after this backup for this long, so that the next
    /// incremental backup can run later than the cluster's own history retention allows. `None`
    /// leaves the hold of an earlier backup as it is, and zero ends it.
    pub keep_history: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BackupKind {
    Full,
    Incremental,
}

/// Describes the layer that a call completed, including what an interrupted call had written of it.
#[derive(Clone, Debug)]
pub struct BackupSummary {
    pub kind: BackupKind,
    pub is_resumed: bool,
    /// The backup now restores the snapshot at this timestamp.
    pub timestamp: Timestamp,
    pub row_count: u64,
    /// The bytes of keys and values.
    pub byte_count: u64,
    pub file_bytes: u64,
}

/// The context of an error from [`create_backup`] after a disaster recovery or a rollback of the
/// cluster. No repetition can continue that backup.
#[derive(Clone, Copy, Debug)]
pub struct BackupGap;

impl fmt::Display for BackupGap {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("this directory can take no further incremental backup")
    }
}

/// Backs the cluster up to `directory`.
///
/// A new or empty directory gets a full backup. An interrupted backup is completed, at its original
/// timestamp. A complete one gets the changes since its timestamp. Existing files are verified first.
pub async fn create_backup(
    client: &Client,
    directory: &Path,
    options: BackupOptions,
    progress: &Progress,
) -> Result<BackupSummary> {
    let client = &client.with_overload_wait();
    if client.get(RESTORE_MARKER_KEY).await?.is_some() {
        return Err(invalid_argument("a restore into this cluster is incomplete; finish it first"));
    }
    // The lock also covers the holds, so that two runs change them in the order of their layers.
    let lock = Arc::new(lock_directory(directory)?);
    let (manifest, is_resumed) = begin_layer(client, directory).await?;
    let Layer { timestamp, cursor, .. } = manifest.get_last_layer().clone();
    let (kind, held_ts) = match cursor.expect("the layer is incomplete") {
        Cursor::Key(_) => (BackupKind::Full, timestamp),
        Cursor::Timestamp(start_ts) => (BackupKind::Incremental, start_ts),
    };
    let (directory_id, manifest_id) =
        (identify_directory(directory, &manifest)?, manifest.id.clone());
    // The next run of a job resumes a full backup, whose snapshot nothing else holds.
    let resume_lease = options.keep_history.filter(|_| matches!(kind, BackupKind::Full));
    let run_lease = resume_lease.unwrap_or_default().max(RUN_LEASE);
    let hold =
        HistoryHold::new(client, &format!("backup-{directory_id}"), run_lease).keep_predecessor();
    let old_chunk_count = count_saved_chunks(directory);
    let write =
        write_layer(client, LayerWriter::new(client, directory, manifest, lock.clone()), progress);
    let result = hold.run_held(|| held_ts, write).await;
    // The hold stays so that the backup can resume. Without progress, a job that keeps failing would
    // extend it for ever.
    if result.is_err() && count_saved_chunks(directory) == old_chunk_count {
        hold.undo_renewals().await;
    }
    let chunks = result?;
    let family = format!("keep-{}", &compute_sha256(manifest_id.as_bytes())[..12]);
    let lease = options.keep_history.unwrap_or_default();
    let next_hold = HistoryHold::new(client, &format!("{family}-{directory_id}"), lease);
    // The clusters of earlier releases store one hold for all copies of a directory.
    let shared_hold = HistoryHold::new(client, &format!("backup-{manifest_id}"), lease);
    if lease.as_secs() > 0 {
        let failure = "the backup is complete, but the cluster does not keep the later history";
        hold_later_history(client, &family, &next_hold, lease, timestamp).await.context(failure)?;
        // A hold that is older than this directory belongs to its original.
        _ = shared_hold
            .end_leases_after(read_creation_ts(directory).unwrap_or(Timestamp::MAX))
            .await;
    }
    hold.release_history().await;
    if options.keep_history.is_some() && lease.as_secs() == 0 {
        let failure = "the backup is complete, but the cluster still keeps the history";
        next_hold.end_leases_after(Timestamp::ZERO).await.context(failure)?;
        shared_hold
            .end_leases_after(read_creation_ts(directory).unwrap_or_default())
            .await
            .context(failure)?;
    }
    Ok(BackupSummary {
        kind,
        is_resumed,
        timestamp,
        row_count: chunks.iter().map(|chunk| chunk.row_count).sum(),
        byte_count: chunks.iter().map(|chunk| chunk.byte_count).sum(),
        file_bytes: chunks.iter().map(|chunk| chunk.file_bytes).sum(),
    })
}

/// Nothing shows whether another directory of `family` still exists, so no hold ends to make room.
/// The copies beyond [`MAX_HELD_COPIES`] share theirs.
async fn hold_later_history(
    client: &Client,
    family: &str,
    own_hold: &HistoryHold,
    lease: Duration,
    held_ts: Timestamp,
) -> Result<(), Error> {
    let copy_count = HistoryHold::new(client, family, lease).list_feeds().await?.len();
    if copy_count < MAX_HELD_COPIES || !own_hold.list_feeds().await?.is_empty() {
        return own_hold.renew_lease(held_ts).await;
    }
    HistoryHold::new(client, &format!("copies-{family}"), lease).share_lease(held_ts).await
}

/// A copy of `directory` has the same manifest, but needs holds of its own.
fn identify_directory(directory: &Path, manifest: &Manifest) -> Result<String> {
    let (path, inode) = (directory.canonicalize()?, directory.metadata()?.ino());
    let parts = [manifest.id.as_bytes(), &inode.to_le_bytes(), path.as_os_str().as_encoded_bytes()];
    Ok(compute_sha256(&parts.concat())[..16].into())
}

/// Returns `None` if the file system does not record it.
fn read_creation_ts(directory: &Path) -> Option<Timestamp> {
    let creation_time = directory.metadata().and_then(|metadata| metadata.created()).ok()?;
    Some(Timestamp::ZERO.saturating_add(creation_time.duration_since(UNIX_EPOCH).ok()?))
}

fn count_saved_chunks(directory: &Path) -> Option<usize> {
    Some(Manifest::load(directory).ok()??.list_chunks().count())
}

/// Verifies the existing files, completes the last layer, and returns its chunks.
async fn write_layer(
    client: &Client,
    mut writer: LayerWriter,
    progress: &Progress,
) -> Result<Vec<Chunk>> {
    let existing_chunks = Vec::from_iter(writer.manifest.list_chunks().cloned());
    if !existing_chunks.is_empty() {
        let failure = "this directory cannot be restored; repair it, or back up to a new directory";
        verify_chunks(&writer.directory, existing_chunks, progress).await.context(failure)?;
    }
    let layer = writer.get_layer();
    let timestamp = layer.timestamp;
    let result = match layer.cursor.clone().expect("the layer is incomplete") {
        Cursor::Key(start) => {
            progress.start_stage("Backing up", None);
            writer.save_manifest().await?;
            copy_snapshot(client, start, timestamp, &mut writer, progress).await
        }
        Cursor::Timestamp(start_ts) => {
            progress.start_stage("Backing up changes", None);
            copy_changes(client, start_ts, timestamp, &mut writer, progress).await
        }
    };
    // A rollback or a recovery during the copy would have mixed two histories.
    let check_layer = async {
        result?;
        writer.get_layer().extend_history(client).await?;
        let (router, timeout) = (client.get_router(), client.get_timeout());
        Ok(router.check_snapshot(KeyRange::default(), timestamp, timestamp, timeout).await?)
    };
    let result = check_layer.await;
    writer.finish(result).await.map_err(|error| match error.downcast_ref() {
        Some(Error::TooOld(_)) => error.context(
            "the history that this backup needs has been collected; back up to a new directory, \
             with --keep-history for the interval between backups",
        ),
        // The feed's own message advises accepting the gap, which a backup cannot do.
        Some(Error::Gap(_)) => anyhow::Error::new(Error::Gap(
            "a disaster recovery may have lost commits since or within its last layer".into(),
        ))
        .context(BackupGap),
        Some(Error::InvalidArgument(_)) => error.context(BackupGap),
        _ => error.context("the backup was interrupted; run it again to resume"),
    })
}

/// Unlocks explicitly, because a child that another thread forks shares the file until its exec.
struct DirectoryLock(File);

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}

/// Creates `directory` if necessary. Refuses one with other files, or with a backup in progress.
fn lock_directory(directory: &Path) -> Result<DirectoryLock> {
    let name = directory.display();
    torpor_files::create_directory(directory).with_context(|| format!("cannot create {name}"))?;
    let mut entries = std::fs::read_dir(directory)?.filter_map(Result::ok);
    let is_ignored = |name: &OsString| IGNORED_FILE_NAMES.iter().any(|ignored| name == ignored);
    // A concurrent backup writes its manifest before any chunk, so the listing comes first.
    if let Some(file_name) =
        entries.find_map(|entry| Some(entry.file_name()).filter(|name| !is_ignored(name)))
        && Manifest::load(directory)?.is_none()
    {
        return Err(invalid_argument(format!(
            "{name} holds {file_name:?} and no backup manifest; use a new or empty directory"
        )));
    }
    let lock = torpor_files::restrict_directory(directory)
        .and_then(|()| torpor_files::create_file(&directory.join(LOCK_FILE_NAME)))
        .with_context(|| format!("cannot write to {name}"))?;
    match lock.try_lock() {
        Err(TryLockError::WouldBlock) => {
            Err(invalid_argument(format!("another backup is writing to {name}")))
        }
        result => {
            result.map(|()| DirectoryLock(lock)).with_context(|| format!("cannot lock {name}"))
        }
    }
}

/// Returns a manifest whose last layer is incomplete, and whether an earlier call began that layer.
async fn begin_layer(client: &Client, directory: &Path) -> Result<(Manifest, bool)> {
    let cluster_id = client.get_topology().cluster.to_string();
    let mut manifest = Manifest::load(directory)?.unwrap_or_else(|| Manifest {
        id: format!("{:016x}", rand::random::<u64>()),
        cluster_id: cluster_id.clone(),
        layers: Vec::new(),
    });
    if manifest.cluster_id != cluster_id {
        return Err(invalid_argument(format!(
            "{} holds a backup of cluster {}, but this is cluster {cluster_id}; use a new directory",
            directory.display(),
            manifest.cluster_id
        )));
    }
    let timestamp = client.get_timestamp().await?;
    let checkpoint = match manifest.layers.last() {
        Some(layer) => layer.build_checkpoint(client.get_topology().cluster)?,
        None => Checkpoint::new(client.get_topology().cluster, Timestamp::ZERO),
    };
    let verification = client.get_router().verify_snapshot(&checkpoint, client.get_timeout());
    let TimelineId(timeline) = match verification.await {
        Err(error @ (Error::InvalidArgument(_) | Error::TooOld(_))) => {
            Err(error).context(BackupGap)?
        }
        result => result?,
    };
    let cursor = match manifest.layers.last() {
        Some(Layer { cursor: Some(_), .. }) => None,
        Some(previous) => Some(Cursor::Timestamp(previous.timestamp)),
        None => Some(Cursor::Key(Key::new())),
    };
    let is_resumed = cursor.is_none();
    if !is_resumed {
        manifest.layers.push(Layer { timestamp, cursor, ..Layer::default() });
    }
    let layer = manifest.layers.last_mut().expect("a manifest has a layer");
    (layer.timeline, layer.checkpoint) = (timeline, None);
    layer.extend_history(client).await?;
    Ok((manifest, is_resumed))
}

async fn copy_snapshot(
    client: &Client,
    start: Key,
    read_ts: Timestamp,
    writer: &mut LayerWriter,
    progress: &Progress,
) -> Result<()> {
    let ranges = vec![KeyRange::new(start, Key::new())];
    let mut reader = SnapshotReader::new(client, ranges, read_ts, ChunkEncoder::new, progress);
    while let Some(segment) = reader.read_segment().await? {
        if segment.row_count > 0 {
            // An empty end is unbounded. Only `finish` may mark the layer as complete.
            let end = Some(segment.range.end).filter(|end| !end.is_empty());
            let cursor = Cursor::Key(end.unwrap_or_else(|| get_successor(&segment.last_key)));
            writer.add_chunk(move || Ok(segment.encoder), cursor).await?;
        }
    }
    Ok(())
}

/// Copies the changes in `(start_ts, end_ts]`. Each chunk keeps only the last change of a key.
async fn copy_changes(
    client: &Client,
    start_ts: Timestamp,
    end_ts: Timestamp,
    writer: &mut LayerWriter,
    progress: &Progress,
) -> Result<()> {
    let options = FeedOptions { start: FeedStart::After(start_ts), ..FeedOptions::default() };
    let mut feed = client.subscribe(options).await?;
    let mut window = Window::default();
    loop {
        for event in read_feed_events(client, &mut feed).await? {
            match event {
                FeedEvent::Txn(txn) if txn.commit_ts <= end_ts => {
                    let byte_count = txn.mutations.iter().map(|change| change.count_bytes() as u64);
                    progress.add_rows(txn.mutations.len() as u64, byte_count.sum());
                    txn.mutations.iter().for_each(|change| window.push(change.clone()));
                    if window.is_full() {
                        // Each transaction has its own commit timestamp, so this is a valid start.
                        writer.add_window(std::mem::take(&mut window), txn.commit_ts).await?;
                    }
                }
                FeedEvent::Resolved(resolved_ts) if resolved_ts >= end_ts => {
                    return writer.add_window(window, end_ts).await;
                }
                _ => {}
            }
        }
    }
}

/// Writes the chunks of the manifest's last layer concurrently, and lists them in order.
struct LayerWriter {
    client: Client,
    directory: Arc<Path>,
    /// Each blocking task shares it, since such a task outlives a dropped writer.
    lock: Arc<DirectoryLock>,
    manifest: Manifest,
    next_number: u64,
    /// Each with the layer's cursor after that chunk.
    file_writes: VecDeque<(JoinHandle<Result<Chunk>>, Cursor)>,
    next_save_time: Instant,
}

impl LayerWriter {
    fn new(
        client: &Client,
        directory: &Path,
        manifest: Manifest,
        lock: Arc<DirectoryLock>,
    ) -> Self {
        Self {
            client: client.clone(),
            directory: directory.into(),
            lock,
            // This overwrites the files that an interrupted call wrote but did not list.
            next_number: manifest.list_chunks().count() as u64,
            manifest,
            file_writes: VecDeque::new(),
            next_save_time: Instant::now(),
        }
    }

    async fn add_window(&mut self, mut window: Window, covered_ts: Timestamp) -> Result<()> {
        if window.is_empty() {
            return Ok(());
        }
        let encode_window = move || {
            let mut encoder = ChunkEncoder::new()?;
            for change in window.take_sorted() {
                encoder.add_record(change.key(), change.value().map(|value| &value[..]))?;
            }
            Ok(encoder)
        };
        self.add_chunk(encode_window, Cursor::Timestamp(covered_ts)).await
    }

    async fn add_chunk(
        &mut self,
        encode_chunk: impl FnOnce() -> Result<ChunkEncoder> + Send + 'static,
        cursor: Cursor,
    ) -> Result<()> {
        let number = self.next_number;
        self.next_number += 1;
        let task = self.spawn_write(move |directory| encode_chunk()?.write_file(directory, number));
        self.file_writes.push_back((task, cursor));
        let mut has_new_chunk = false;
        while self.file_writes.len() >= MAX_PARALLEL_FILE_WRITES
            || self.file_writes.front().is_some_and(|(task, _)| task.is_finished())
        {
            self.list_next_chunk().await?;
            has_new_chunk = true;
        }
        if has_new_chunk && Instant::now() >= self.next_save_time {
            self.save_progress().await?;
        }
        Ok(())
    }

    /// Waits for the oldest file write, and lists its chunk.
    async fn list_next_chunk(&mut self) -> Result<()> {
        let (task, cursor) = self.file_writes.pop_front().expect("a file is being written");
        let result = task.await.unwrap_or_else(|error| Err(error.into()));
        if result.is_err() {
            // Listing a later chunk would leave a gap.
            futures::future::join_all(self.file_writes.drain(..).map(|(task, _)| task)).await;
        }
        let chunk = result?;
        let layer = self.get_layer();
        layer.chunks.push(chunk);
        layer.cursor = Some(cursor);
        Ok(())
    }

    async fn save_manifest(&self) -> Result<()> {
        let manifest = self.manifest.clone();
        self.spawn_write(move |directory| manifest.save(directory)).await?
    }

    /// Saves the listed chunks with a bound that follows their reads, so that no rolled-back cluster
    /// continues them.
    async fn save_progress(&mut self) -> Result<()> {
        let (client, start_time) = (self.client.clone(), Instant::now());
        self.get_layer().extend_history(&client).await?;
        self.save_manifest().await?;
        let interval: Duration = start_time.elapsed() * SAVE_INTERVAL_FACTOR;
        self.next_save_time = start_time + interval;
        Ok(())
    }

    /// Marks the layer as complete and returns its chunks, or after an error saves its progress.
    async fn finish(mut self, mut result: Result<()>) -> Result<Vec<Chunk>> {
        while !self.file_writes.is_empty() {
            result = result.and(self.list_next_chunk().await);
        }
        if result.is_ok() {
            self.get_layer().cursor = None;
            result = self.save_manifest().await;
        } else if !self.get_layer().chunks.is_empty() {
            result = result.and(self.save_progress().await);
        }
        result.map(|()| std::mem::take(&mut self.get_layer().chunks))
    }

    fn get_layer(&mut self) -> &mut Layer {
        self.manifest.layers.last_mut().expect("a manifest has a layer")
    }

    fn spawn_write<T: Send + 'static>(
        &self,
        write: impl FnOnce(&Path) -> Result<T> + Send + 'static,
    ) -> JoinHandle<Result<T>> {
        let (directory, lock) = (self.directory.clone(), self.lock.clone());
        spawn_blocking(move || {
            let _lock = lock;
            write(&directory)
        })
    }
}
