//! Writes a full backup, resumes an interrupted one, or appends the changes since the last one.

mod chunk_writer;
mod continuous;
mod holds;
mod layer_writer;
mod snapshot;

use std::fmt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use torpor_admin::AdminClient;
use torpor_client::{Checkpoint, Client, Error, Key, KeyRange, TimelineId, Timestamp, Version};

use self::holds::BackupHolds;
use self::layer_writer::LayerWriter;
pub use self::snapshot::SnapshotSummary;
use super::RESTORE_MARKER_KEY;
use super::bucket::Bucket;
use super::catalog::{Catalog, SavedFeed};
use super::chunk::{Chunk, check_chunk_sizes};
use super::log::{FeedUpdateFailed, start_log};
use super::manifest::{Cursor, Layer, Manifest, ManifestFile, ManifestReplaced};
use super::snapshots::read_pruned_ts;
use super::storage::Storage;
use super::store_pool::verify_chunks;
use crate::hold::HistoryHold;
use crate::{Progress, invalid_argument};

#[derive(Clone, Debug, Default)]
pub struct BackupOptions {
    /// Makes the cluster keep the changes after this backup for this long, so that the next
    /// incremental backup can run later than the cluster's own history retention allows. `None`
    /// leaves the hold of an earlier backup as it is, and zero ends it. For a continuous backup, it is
    /// the longest outage of the bucket that the log survives, by default a day, and zero is the same as `None`.
    pub keep_history: Option<Duration>,
    /// Ends with a snapshot, from which a restore needs no earlier change. It shares each unchanged chunk with the
    /// previous one.
    pub adds_snapshot: bool,
    /// Every store needs the same file at the same path, unless only this process reads the backup.
    pub encryption_key_file: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BackupKind {
    Full,
    Incremental,
    /// The call has added no layer, because a change log was running.
    Log,
}

/// Describes the layers that a call completed, including what an interrupted call had written of them.
#[derive(Clone, Debug)]
pub struct BackupSummary {
    pub kind: BackupKind,
    pub is_resumed: bool,
    /// The stores keep extending the backup.
    pub is_continuous: bool,
    /// The backup now restores the snapshot at this timestamp.
    pub timestamp: Timestamp,
    pub row_count: u64,
    /// The bytes of keys and values.
    pub byte_count: u64,
    pub file_bytes: u64,
    /// The named feeds that a restore leaves out, because the backup lacks changes that they need.
    pub omitted_feeds: Vec<String>,
    /// The client's role cannot read the settings.
    pub lacks_settings: bool,
    /// An earlier release has let an application put the key of a restore's marker, which no restore writes.
    pub has_reserved_key: bool,
    /// The stopped log has not reached the present.
    pub is_stalled: bool,
    pub snapshot: Option<SnapshotSummary>,
}

impl BackupSummary {
    fn new(kind: BackupKind, timestamp: Timestamp, layers: &[Layer]) -> Self {
        let sum_chunks = |get_count: fn(&Chunk) -> u64| {
            layers.iter().flat_map(|layer| &layer.chunks).map(get_count).sum()
        };
        Self {
            kind,
            is_resumed: false,
            is_continuous: false,
            timestamp,
            row_count: sum_chunks(|chunk| chunk.row_count),
            byte_count: sum_chunks(|chunk| chunk.byte_count),
            file_bytes: sum_chunks(|chunk| chunk.file_bytes),
            omitted_feeds: Vec::new(),
            lacks_settings: false,
            has_reserved_key: false,
            is_stalled: false,
            snapshot: None,
        }
    }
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

/// Backs the cluster up to `location`, which is a directory or `s3://BUCKET/PATH`.
///
/// A new or empty location gets a full backup. An interrupted backup is completed, at its original
/// timestamp. A complete one gets the changes since its timestamp. Existing files are checked first.
/// If a change log runs, the call only waits until that has passed the present.
pub async fn create_backup(
    client: &Client,
    location: &Path,
    options: BackupOptions,
    progress: &Progress,
) -> Result<BackupSummary> {
    extend_backup(client, location, options, false, progress).await
}

/// Is [`create_backup`] for an `s3://` location, to which the stores then write every later change.
pub async fn start_continuous_backup(
    client: &Client,
    location: &Path,
    options: BackupOptions,
    progress: &Progress,
) -> Result<BackupSummary> {
    require_bucket(&Storage::open(location, None)?)?;
    extend_backup(client, location, options, true, progress).await
}

/// Ends the change log at `location`: at the present, or where it has stalled.
pub async fn stop_continuous_backup(
    client: &Client,
    location: &Path,
    options: BackupOptions,
) -> Result<BackupSummary> {
    require_bucket(&Storage::open(location, None)?)?;
    let client = client.with_overload_wait();
    check_rights(&client, location, &options).await?;
    Backup::open(client, location, &options).await?.stop_log(options.keep_history).await
}

async fn extend_backup(
    client: &Client,
    location: &Path,
    options: BackupOptions,
    is_continuous: bool,
    progress: &Progress,
) -> Result<BackupSummary> {
    let client = client.with_overload_wait();
    check_rights(&client, location, &options).await?;
    let marker = client.get(RESTORE_MARKER_KEY).await?;
    if marker.as_ref().is_some_and(|row| is_restore_marker(&row.value)) {
        return Err(invalid_argument("a restore into this cluster is incomplete; finish it first"));
    }
    let backup = Backup::open(client, location, &options).await?;
    let summary = backup.extend(options, is_continuous, progress).await?;
    Ok(BackupSummary { has_reserved_key: marker.is_some(), ..summary })
}

/// Fails before anything has changed if a later step would be denied.
async fn check_rights(client: &Client, location: &Path, options: &BackupOptions) -> Result<()> {
    if Storage::open(location, None)?.get_bucket().is_none() && options.keep_history.is_none() {
        return Ok(());
    }
    // Reading the settings needs the same role, and has no effect.
    match client.update_settings(Vec::new()).await {
        Err(Error::PermissionDenied(cause)) => Err(Error::PermissionDenied(format!(
            "a backup to a bucket or with --keep-history needs the backup role: {cause}"
        ))
        .into()),
        result => Ok(result.map(drop)?),
    }
}

async fn check_version(client: &Client, feature: &str) -> Result<()> {
    if client.get_status().await?.version.active < Version::V7 {
        return Err(invalid_argument(format!(
            "{feature} needs `torpor upgrade finalize` of release 0.5.0"
        )));
    }
    Ok(())
}

/// The marker of every release is a JSON object with this field.
fn is_restore_marker(value: &[u8]) -> bool {
    serde_json::from_slice(value).is_ok_and(|it: serde_json::Value| it["backup_id"].is_string())
}

fn require_bucket(storage: &Storage) -> Result<Bucket> {
    storage.get_bucket().cloned().ok_or_else(|| {
        invalid_argument(
            "the stores write a change log, so it needs a URL such as s3://BUCKET/PATH",
        )
    })
}

struct Backup {
    client: Client,
    /// A directory's lock also covers the holds, so that two runs change them in the order of their layers.
    storage: Storage,
    file: ManifestFile,
    /// It has no layer in a new backup.
    manifest: Manifest,
}

impl Backup {
    async fn open(client: Client, location: &Path, options: &BackupOptions) -> Result<Self> {
        let storage =
            Storage::open_for_writing(location, options.encryption_key_file.as_deref()).await?;
        let (file, manifest) = ManifestFile::load(&storage).await?;
        if storage.get_bucket().is_some() && options.encryption_key_file.is_some() {
            check_version(&client, "--encryption-key-file with a bucket").await?;
        }
        let cluster_id = client.get_topology().cluster.to_string();
        let manifest = manifest.unwrap_or_else(|| Manifest {
            id: format!("{:016x}", rand::random::<u64>()),
            cluster_id: cluster_id.clone(),
            ..Manifest::default()
        });
        if manifest.cluster_id != cluster_id {
            return Err(invalid_argument(format!(
                "{storage} holds a backup of cluster {}, but this is cluster {cluster_id}; use a new directory",
                manifest.cluster_id
            )));
        }
        Ok(Self { client, storage, file, manifest })
    }

    async fn extend(
        mut self,
        options: BackupOptions,
        is_continuous: bool,
        progress: &Progress,
    ) -> Result<BackupSummary> {
        if options.adds_snapshot {
            check_version(&self.client, "--snapshot").await?;
        }
        let holds = BackupHolds::new(&self.client, &self.storage, &self.manifest)?;
        let is_full = self.manifest.layers.first().is_none_or(|layer| layer.cursor.is_some());
        // The next run of a job resumes a full backup, whose snapshot nothing else holds.
        let hold = holds.create_run_hold(options.keep_history.filter(|_| is_full));
        let mut log = self.manifest.layers.last().and_then(Layer::get_running_log);
        let mut summary = match log {
            Some(log) => {
                require_bucket(&self.storage)?;
                self.check_files(progress).await?;
                let omitted_feeds = self.list_omitted_feeds(&Catalog::read(&self.client).await?);
                let summary = BackupSummary::new(BackupKind::Log, log.start_ts, &[]);
                BackupSummary { omitted_feeds, ..summary }
            }
            None => self.write_layers(&hold, progress).await?,
        };
        if is_continuous && log.is_none() {
            let bucket = require_bucket(&self.storage)?;
            log = Some(start_log(&self.client, &bucket, &mut self.file, &mut self.manifest).await?);
        }
        let mut snapshot_ts = (options.adds_snapshot && !is_full).then_some(summary.timestamp);
        if snapshot_ts.is_some() && log.is_some() {
            let now_ts = *snapshot_ts.insert(self.client.get_timestamp().await?);
            hold.renew_lease(now_ts).await?;
        }
        let mut later_lease = options.keep_history;
        if let Some(log) = log {
            progress.start_stage("Waiting for the change log", None);
            summary.timestamp = self.continue_log(log, options.keep_history).await?;
            summary.is_continuous = true;
            // The log's feed replaces that hold.
            later_lease = Some(Duration::ZERO);
        }
        holds.set_later_hold(later_lease, summary.timestamp).await?;
        self.drop_feeds_of_ended_logs().await?;
        let mut snapshot = Ok(None);
        if let Some(timestamp) = snapshot_ts {
            snapshot =
                hold.run_held(|| timestamp, self.add_snapshot(timestamp, progress)).await.map(Some);
        }
        hold.release_history().await;
        let failure = "the backup has every change, but no new snapshot; run the command again";
        Ok(BackupSummary { snapshot: snapshot.context(failure)?, ..summary })
    }

    /// Completes the layers of an interrupted run, or else new ones.
    async fn write_layers(
        &mut self,
        hold: &HistoryHold,
        progress: &Progress,
    ) -> Result<BackupSummary> {
        let is_resumed = self.manifest.layers.last().is_some_and(|layer| layer.cursor.is_some());
        self.begin_layer(is_resumed).await?;
        if !is_resumed && self.manifest.layers.len() == 1 {
            self.move_snapshot_to_oldest_feed(hold).await;
            let snapshot_ts = self.manifest.layers[0].timestamp;
            let catalog = self.manifest.get_last_layer_mut().catalog.as_mut();
            catalog.expect("the layer is new").changes.retain(|it| it.received_ts >= snapshot_ts);
        }
        let layers = &self.manifest.layers;
        let new_count = layers.iter().filter(|layer| layer.cursor.is_some()).count();
        let first_index = layers.len() - new_count;
        let (kind, held_ts) = match layers[first_index].cursor {
            Some(Cursor::Timestamp(start_ts)) => (BackupKind::Incremental, start_ts),
            _ => (BackupKind::Full, layers[first_index].timestamp),
        };
        let old_chunk_count = self.manifest.list_chunks().count();
        let write = async {
            self.check_files(progress).await?;
            let layer_count = self.manifest.layers.len();
            for layer_index in layer_count - new_count..layer_count {
                LayerWriter::new(self, layer_index)
                    .write_layer(progress)
                    .await
                    .map_err(explain_error)?;
            }
            anyhow::Ok(())
        };
        if let Err(error) = hold.run_held(|| held_ts, write).await {
            // The hold stays so that the backup can resume. Without progress, a job that keeps failing
            // would extend it for ever.
            if !error.is::<ManifestReplaced>() && self.count_saved_chunks().await <= old_chunk_count
            {
                hold.undo_renewals().await;
            }
            return Err(error);
        }
        let (layers, last) = (&self.manifest.layers, self.manifest.get_last_layer());
        let catalog = last.catalog.clone().unwrap_or_default();
        Ok(BackupSummary {
            is_resumed,
            omitted_feeds: self.list_omitted_feeds(&catalog),
            lacks_settings: catalog.lacks_settings,
            ..BackupSummary::new(kind, last.timestamp, &layers[layers.len() - new_count..])
        })
    }

    fn list_omitted_feeds(&self, catalog: &Catalog) -> Vec<String> {
        let min_ts = self.manifest.get_first_txn_ts();
        let feeds = catalog.feeds.iter().filter(|feed| feed.get_min_ts() < min_ts);
        feeds.map(|feed| feed.name.clone()).collect()
    }

    /// Verifies that this cluster continues the backup, and makes its last layer incomplete.
    async fn begin_layer(&mut self, is_resumed: bool) -> Result<()> {
        let Self { client, storage, manifest, .. } = self;
        let (cluster, timestamp) = (client.get_topology().cluster, client.get_timestamp().await?);
        let (checkpoint, cursor) = match manifest.layers.last() {
            Some(layer) => (layer.build_checkpoint(cluster)?, Cursor::Timestamp(layer.timestamp)),
            None => (Checkpoint::new(cluster, Timestamp::ZERO), Cursor::Key(Key::new())),
        };
        let verification =
            client.get_feed_client().verify_snapshot(&checkpoint, client.get_timeout());
        let TimelineId(timeline) = match verification.await {
            Err(error @ (Error::InvalidArgument(_) | Error::TooOld(_))) => {
                Err(error).context(BackupGap)?
            }
            result => result?,
        };
        if !is_resumed {
            let mut catalog =
                Catalog::read_interval(client, checkpoint.timestamp, timestamp).await?;
            if catalog.lacks_settings && !manifest.layers.is_empty() {
                let previous = match &manifest.layers[..] {
                    [.., previous, Layer { log: Some(log), timestamp, .. }]
                        if previous.timestamp < *timestamp =>
                    {
                        log.read_catalog(storage, previous.timestamp, *timestamp, None).await?
                    }
                    layers => layers.iter().rev().find_map(|it| it.catalog.clone()),
                };
                catalog.settings = previous.unwrap_or_default().settings;
            }
            manifest.layers.push(Layer {
                timestamp,
                cursor: Some(cursor),
                catalog: Some(catalog),
                ..Layer::default()
            });
        }
        let layer = manifest.get_last_layer_mut();
        (layer.timeline, layer.checkpoint) = (timeline, None);
        layer.extend_history(client).await
    }

    /// A restored feed delivers what it had not acknowledged. So the snapshot of a new backup is at the
    /// oldest position from which the cluster has every change, and a second layer has those changes.
    async fn move_snapshot_to_oldest_feed(&mut self, hold: &HistoryHold) {
        let (client, layer) = (&self.client, self.manifest.get_last_layer_mut());
        let feeds = layer.catalog.iter().flat_map(|catalog| &catalog.feeds);
        let mut starts =
            Vec::from_iter(feeds.map(SavedFeed::get_min_ts).filter(|it| *it < layer.timestamp));
        starts.sort();
        for timestamp in starts {
            let (router, timeout) = (client.get_router(), client.get_timeout());
            if AdminClient::new(router)
                .check_snapshot(KeyRange::default(), layer.timestamp, timestamp, timeout)
                .await
                .is_ok()
                && hold.renew_lease(timestamp).await.is_ok()
            {
                let cursor = layer.cursor.replace(Cursor::Timestamp(timestamp));
                let snapshot = Layer { timestamp, cursor, catalog: None, ..layer.clone() };
                return self.manifest.layers.insert(0, snapshot);
            }
        }
    }

    /// Fails if a restore would miss a file.
    async fn check_files(&mut self, progress: &Progress) -> Result<()> {
        while let Err(error) = self.check_layers(progress).await {
            // A prune can have deleted files since the manifest was read.
            let Self { storage, manifest, .. } = self;
            if !manifest.has_generations
                || !manifest.start_at_snapshot(storage, read_pruned_ts(storage).await?).await?
            {
                return Err(error.context(
                    "this directory cannot be restored; repair it, or back up to a new directory",
                ));
            }
        }
        Ok(())
    }

    async fn check_layers(&mut self, progress: &Progress) -> Result<()> {
        let indexes = self.manifest.snapshots.iter().map(|snapshot| &snapshot.index);
        self.check_chunks(self.manifest.list_chunks().chain(indexes).cloned().collect(), progress)
            .await?;
        let mut previous_ts = Timestamp::ZERO;
        for layer in &mut self.manifest.layers {
            let first_ts = std::mem::replace(&mut previous_ts, layer.timestamp);
            let Some(log) = &mut layer.log else { continue };
            progress.start_stage("Verifying the change log", None);
            let end_ts = match layer.cursor {
                Some(_) => log.read_end(&self.storage).await?.timestamp,
                None => layer.timestamp,
            };
            log.check_segments(&self.storage, first_ts, end_ts).await?;
        }
        Ok(())
    }

    /// A bucket detects damage by itself, and reading all of it would make each increment cost a full backup.
    async fn check_chunks(&self, chunks: Vec<Chunk>, progress: &Progress) -> Result<()> {
        match &self.storage {
            _ if chunks.is_empty() => Ok(()),
            Storage::Bucket(_) => check_chunk_sizes(&self.storage, &chunks).await,
            Storage::Directory(_) => verify_chunks(&self.storage, None, chunks, progress).await,
        }
    }

    /// Assumes this run's count if the manifest cannot be read.
    async fn count_saved_chunks(&self) -> usize {
        match ManifestFile::load(&self.storage).await {
            Ok((_, saved)) => saved.map_or(0, |manifest| manifest.list_chunks().count()),
            Err(_) => self.manifest.list_chunks().count(),
        }
    }
}

fn explain_error(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref() {
        _ if error.is::<ManifestReplaced>() => error,
        Some(Error::TooOld(_)) => error.context(
            "the history that this backup needs has been collected; back up to a new directory, \
             with --keep-history for the interval between backups",
        ),
        // The feed's own message advises accepting the gap, which a backup cannot do.
        Some(Error::Gap(_)) => anyhow::Error::new(Error::Gap(
            "a disaster recovery may have lost commits since or within its last layer".into(),
        ))
        .context(BackupGap),
        Some(Error::InvalidArgument(_)) if error.is::<FeedUpdateFailed>() => error,
        Some(Error::InvalidArgument(_)) => error.context(BackupGap),
        _ => error.context("the backup was interrupted; run it again to resume"),
    }
}
