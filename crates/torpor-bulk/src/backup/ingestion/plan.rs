//! Runs in the command: checks a backup, and describes the cluster that is created from it.

use std::path::Path;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use torpor_client::{Key, KeyRange, Timestamp};
use torpor_proto::measured_size::saturate_to_u32;
use torpor_proto::named_feed::{ChangeTotal, FeedPosition};
use torpor_proto::restore::{InitialFeed, RestoreSource, RestoredCluster};

use super::files::{BackupFiles, ChangeFile, ChangeFileKind, compute_backup_hash};
use super::split_keys::{REGION_CHANGE_BYTES, choose_split_keys};
use crate::backup::catalog::SavedFeed;
use crate::backup::chunk::check_chunk_sizes;
use crate::backup::restore::RestorePlan;
use crate::backup::storage::Storage;
use crate::backup::store_pool::LOCAL_PARALLEL_COUNT;
use crate::{RestoreOptions, RestoreSummary, invalid_argument};

/// The command reads one in this many files of changes, and at most [`MAX_SAMPLED_FILES`].
const FILE_SAMPLE_STEP: usize = 8;
const MAX_SAMPLED_FILES: usize = 32;
const CHANGE_SAMPLE_STEP: u64 = 16;
/// The change files of a backup compress by less, unless their rows are tiny.
const MAX_COMPRESSION_RATIO: u64 = 16;

pub struct IngestionPlan {
    plan: RestorePlan,
    files: BackupFiles,
    /// The stores have other working directories.
    location: String,
}

impl IngestionPlan {
    /// Refuses a backup that is incomplete, or lacks a file. The stores verify the files' contents.
    /// `snapshot_ts` is that of an interrupted restore.
    pub async fn load(
        location: &Path,
        options: &RestoreOptions,
        snapshot_ts: Option<Timestamp>,
    ) -> Result<Self> {
        let plan = RestorePlan::load(options.open_storage(location)?, options, snapshot_ts).await?;
        let location = match &plan.storage {
            Storage::Bucket(bucket) => bucket.get_url().to_owned(),
            Storage::Directory(directory) => std::path::absolute(&directory.path)?
                .components()
                .as_path()
                .to_str()
                .ok_or_else(|| invalid_argument("the path of the backup is not UTF-8"))?
                .to_owned(),
        };
        check_chunk_sizes(&plan.storage, &plan.list_chunks(&KeyRange::default())).await?;
        let files = BackupFiles::list(&plan).await?;
        let links = files.change_files.iter().filter_map(|file| match file.kind {
            ChangeFileKind::Segment(link) => Some(link),
            ChangeFileKind::Chunk(_) => None,
        });
        crate::backup::log::check_links(&plan.storage, links.collect()).await?;
        Ok(Self { plan, files, location })
    }

    /// Counts no row of a change log, which only the stores read.
    pub fn get_summary(&self) -> RestoreSummary {
        self.plan.summarize_chunks(&KeyRange::default())
    }

    /// Returns the size of the log's segments in the backup.
    pub fn count_log_bytes(&self) -> u64 {
        let files = self.files.change_files.iter();
        let segments = files.filter(|file| matches!(file.kind, ChangeFileKind::Segment(_)));
        segments.map(ChangeFile::get_file_bytes).sum()
    }

    /// Returns strictly ascending keys: the backup's boundaries, `extra_keys`, and those that its changes need.
    pub async fn choose_split_keys(&self, extra_keys: Vec<Key>) -> Result<Vec<Key>> {
        let first_keys =
            (1..self.files.chunks.len()).map(|it| self.files.get_first_key(it).clone());
        let mut boundaries = Vec::from_iter(first_keys.chain(extra_keys));
        boundaries.sort_unstable();
        Ok(choose_split_keys(boundaries, self.sample_changes().await?))
    }

    /// Returns changed keys, each with the bytes that it stands for.
    async fn sample_changes(&self) -> Result<Vec<(Key, u64)>> {
        let BackupFiles { storage, change_files: files, .. } = &self.files;
        let total_bytes: u64 = files.iter().map(ChangeFile::get_file_bytes).sum();
        if total_bytes < REGION_CHANGE_BYTES / MAX_COMPRESSION_RATIO {
            return Ok(Vec::new());
        }
        // The samples are evenly spaced in bytes, since most files of a log can be empty.
        let sample_count = files.len().div_ceil(FILE_SAMPLE_STEP).min(MAX_SAMPLED_FILES) as u64;
        let (mut offset, step_bytes) = (0, total_bytes / sample_count);
        let sampled_files = files.iter().filter_map(|file| {
            let count_steps = |offset: u64| (offset + step_bytes / 2) / step_bytes;
            offset += file.get_file_bytes();
            let step_count = count_steps(offset) - count_steps(offset - file.get_file_bytes());
            (step_count > 0).then_some((file, step_count * step_bytes))
        });
        let sample_file = async |(file, represented_bytes): (&ChangeFile, u64)| {
            let (mut samples, mut change_count) = (Vec::new(), 0);
            let factor =
                (CHANGE_SAMPLE_STEP * represented_bytes) as f64 / file.get_file_bytes() as f64;
            file.visit_changes(storage, file.read_frame(storage).await?, 0, |change| {
                change_count += 1;
                if change_count % CHANGE_SAMPLE_STEP == 0 {
                    let byte_count = (change.mutation.count_bytes() as f64 * factor) as u64;
                    samples.push((Key::copy_from_slice(change.mutation.key()), byte_count));
                }
            })?;
            anyhow::Ok(samples)
        };
        stream::iter(sampled_files)
            .map(sample_file)
            .buffered(LOCAL_PARALLEL_COUNT)
            .try_concat()
            .await
    }

    /// `created_ts` is a timestamp of the new cluster.
    pub fn build_source(&self, created_ts: Timestamp) -> RestoreSource {
        RestoreSource {
            location: self.location.clone(),
            encryption_key_file: self.plan.storage.get_encryption().get_key_file().map(Into::into),
            backup_hash: compute_backup_hash(&self.plan),
            restored_ts: self.plan.timestamp,
            replay_ts: self.plan.get_replay_ts(),
            snapshot_ts: self.files.snapshot_ts,
            created_ts,
        }
    }

    pub fn build_cluster(
        &self,
        created_ts: Timestamp,
        region_count: u64,
        has_fixed_boundaries: bool,
    ) -> Result<RestoredCluster> {
        let (source, catalog) = (self.build_source(created_ts), &self.plan.catalog);
        if source.replay_ts.0 <= source.get_timestamp_offset() {
            return Err(invalid_argument(format!(
                "the feeds need the history from timestamp {} to {}, which does not fit below this \
                 cluster's time; use `torpor restore`, or --rows-only",
                source.replay_ts, source.restored_ts
            )));
        }
        let total_bytes = self.get_summary().byte_count + self.count_log_bytes();
        let feeds = catalog.feeds.iter().map(|feed| {
            self.build_feed(&source, feed)
                .with_context(|| format!("cannot restore feed {:?}", feed.name))
        });
        Ok(RestoredCluster {
            feeds: feeds.collect::<Result<_>>()?,
            source,
            mean_region_bytes: saturate_to_u32(total_bytes / region_count),
            has_fixed_boundaries,
            settings: catalog.settings.clone(),
        })
    }

    fn build_feed(&self, source: &RestoreSource, feed: &SavedFeed) -> Result<InitialFeed> {
        let map_timestamp = |original_ts| source.map_timestamp(original_ts);
        let end_ts = map_timestamp(source.restored_ts);
        let definition = self.plan.build_feed_definition(feed, end_ts, map_timestamp)?;
        // As after a create, a total that is not inherited matches that of no other feed.
        let (timestamp, total_hash) = (map_timestamp(feed.get_min_ts()), rand::random());
        let own_total = ChangeTotal { timestamp, total_hash };
        let shards = (0..).zip(&feed.positions).map(|(shard_index, position)| {
            let timestamp = map_timestamp(position.timestamp);
            let total =
                feed.totals.get(&shard_index).filter(|it| it.timestamp == position.timestamp);
            let total = total.map_or(own_total, |total| ChangeTotal { timestamp, ..*total });
            (FeedPosition { timestamp, ..position.clone() }, total)
        });
        Ok(InitialFeed { name: feed.name.clone(), definition, shards: shards.collect() })
    }
}
