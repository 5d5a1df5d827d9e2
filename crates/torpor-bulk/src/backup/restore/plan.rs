//! Selects what a restore of one timestamp reads.

use anyhow::Result;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use torpor_client::{ClusterId, FeedDefinition, KeyRange, Timestamp};
use torpor_proto::feed::ShardBy;
use torpor_proto::named_feed::{FeedPurpose, RestoredFeed};

use super::{FeedOutcome, RestoreOptions, RestoreSummary};
use crate::backup::catalog::{Catalog, SavedFeed};
use crate::backup::changes::{ChangeBatch, read_layer, select_chunks};
use crate::backup::chunk::Chunk;
use crate::backup::manifest::{Layer, Manifest, ManifestFile};
use crate::backup::storage::Storage;
use crate::backup::store_pool::{StorePool, verify_chunks};
use crate::{Progress, invalid_argument};

pub struct RestorePlan {
    pub storage: Storage,
    /// Its layers are complete, and only the last one can reach beyond `timestamp`.
    pub manifest: Manifest,
    pub timestamp: Timestamp,
    /// It has only the feeds that can be restored, with positions at or below `timestamp`.
    pub catalog: Catalog,
    feed_outcomes: Vec<(String, FeedOutcome)>,
}

impl RestorePlan {
    /// Starts at the snapshot of `snapshot_ts`, or else at the newest that the feeds allow.
    pub async fn load(
        storage: Storage,
        options: &RestoreOptions,
        snapshot_ts: Option<Timestamp>,
    ) -> Result<Self> {
        let mut manifest = read_complete_manifest(&storage).await?;
        let timestamp = choose_timestamp(&storage, &manifest.layers, options)?;
        let catalog = match options.skips_catalog || options.prefix.is_some() {
            true => None,
            false => read_catalog(&storage, &manifest.layers, timestamp).await?,
        };
        manifest.layers.truncate(count_needed_layers(&manifest.layers, timestamp));
        let mut catalog = catalog.unwrap_or_default();
        if catalog.is_uncertain && !options.accepts_uncertain_catalog {
            return Err(invalid_argument(format!(
                "the backup in {storage} has no record of the feeds and the settings at timestamp \
                 {timestamp}, because its change log was behind or the cluster lacked their history; \
                 restore another timestamp, leave them out with --rows-only, or pass \
                 --accept-uncertain-feeds for those of the nearest records"
            )));
        }
        let (min_ts, mut feed_outcomes) = (manifest.get_first_txn_ts(), Vec::new());
        let has_partition_hashes = has_partition_hashes(&manifest);
        catalog.feeds.retain_mut(|feed| {
            let mut outcome = FeedOutcome::Restored;
            for position in feed.positions.iter_mut().filter(|it| it.timestamp > timestamp) {
                (position.timestamp, outcome) = (timestamp, FeedOutcome::Rewound);
            }
            // A row that moves to a shard which has passed its key would be skipped.
            let would_skip_rows = !has_partition_hashes
                && is_scanning_by_txn(feed)
                && !feed.positions.iter().all_equal();
            if feed.get_min_ts() < min_ts || would_skip_rows {
                outcome = FeedOutcome::Omitted;
            }
            feed_outcomes.push((feed.name.clone(), outcome));
            outcome != FeedOutcome::Omitted
        });
        let mut plan = Self { storage, manifest, timestamp, catalog, feed_outcomes };
        let snapshot_ts =
            snapshot_ts.unwrap_or(plan.manifest.find_snapshot_ts(plan.get_replay_ts()));
        plan.manifest.start_at_snapshot(&plan.storage, snapshot_ts).await?;
        if plan.get_snapshot().timestamp != snapshot_ts {
            return Err(invalid_argument(format!(
                "{} no longer has the snapshot of timestamp {snapshot_ts}, with which this restore has \
                 begun; it has been pruned, or is another backup",
                plan.storage
            )));
        }
        Ok(plan)
    }

    /// Returns the definition of `feed` in the new cluster, in which the restored history ends at `end_ts`.
    pub fn build_feed_definition(
        &self,
        feed: &SavedFeed,
        end_ts: Timestamp,
        map_timestamp: impl Fn(Timestamp) -> Timestamp,
    ) -> Result<FeedDefinition> {
        let starts = feed.positions.iter().map(|it| (it.timestamp, map_timestamp(it.timestamp)));
        let restored = RestoredFeed {
            // No cluster has this ID, so every old checkpoint is refused.
            source_cluster: match self.has_moved_scan_rows(feed) {
                true => ClusterId(0),
                false => ClusterId(self.manifest.cluster_id.parse()?),
            },
            source_restart_id: self.catalog.restart_id,
            restored_ts: self.timestamp,
            end_ts,
            shard_starts: starts.collect(),
            source_created_ts: feed.created_ts,
            first_created_ts: feed.first_created_ts.unwrap_or(feed.created_ts),
        };
        let purpose = Some(FeedPurpose::Restored(restored));
        Ok(FeedDefinition { purpose, ..feed.definition.clone() })
    }

    /// Returns whether the rows that remain of the initial scan of `feed` go to other shards than before.
    /// Its consumers' own checkpoints can be ahead of the stored ones, and would then skip rows.
    fn has_moved_scan_rows(&self, feed: &SavedFeed) -> bool {
        !has_partition_hashes(&self.manifest) && is_scanning_by_txn(feed)
    }

    pub fn get_snapshot(&self) -> &Layer {
        &self.manifest.layers[0]
    }

    /// Returns the timestamp above which a restored feed needs each single transaction.
    pub fn get_replay_ts(&self) -> Timestamp {
        self.catalog.feeds.iter().map(|feed| feed.get_min_ts()).fold(self.timestamp, Timestamp::min)
    }

    /// Lists the chunks of the snapshot that can have a key of `range`.
    pub fn list_snapshot_chunks(&self, range: &KeyRange) -> Vec<Chunk> {
        let chunks = &self.get_snapshot().chunks;
        let get_first_key = |index: usize| chunks.get(index)?.first_key.clone();
        let overlaps_range = |index: &usize| {
            let [start, end] = [*index, index + 1].map(|it| get_first_key(it).unwrap_or_default());
            KeyRange::new(start, end).overlaps(range)
        };
        (0..chunks.len()).filter(overlaps_range).map(|index| chunks[index].clone()).collect()
    }

    /// Lists the layers with changes in `(from_ts, to_ts]`, each with its part of that interval.
    pub fn list_layers(
        &self,
        from_ts: Timestamp,
        to_ts: Timestamp,
    ) -> Vec<(&Layer, Timestamp, Timestamp)> {
        let layers = (self.manifest.layers.windows(2))
            .map(|pair| (&pair[1], pair[0].timestamp.max(from_ts), pair[1].timestamp.min(to_ts)));
        layers.filter(|(_, from_ts, to_ts)| from_ts < to_ts).collect()
    }

    /// Yields the changes in `(from_ts, timestamp]`.
    pub fn read_changes(&self, from_ts: Timestamp) -> BoxStream<'_, Result<ChangeBatch>> {
        let layers = self.list_layers(from_ts, self.timestamp).into_iter();
        let reads =
            layers.map(|(layer, from_ts, to_ts)| read_layer(&self.storage, layer, from_ts, to_ts));
        stream::iter(Vec::from_iter(reads)).buffered(1).try_flatten().boxed()
    }

    pub fn list_chunks(&self, range: &KeyRange) -> Vec<Chunk> {
        let mut chunks = self.list_snapshot_chunks(range);
        for (layer, from_ts, to_ts) in self.list_layers(Timestamp::ZERO, self.timestamp) {
            chunks.extend_from_slice(select_chunks(layer, from_ts, to_ts));
        }
        chunks
    }

    /// Reads every file that a restore of `range` needs.
    pub async fn verify_files(
        &self,
        range: &KeyRange,
        pool: Option<&StorePool>,
        progress: &Progress,
    ) -> Result<RestoreSummary> {
        verify_chunks(&self.storage, pool, self.list_chunks(range), progress).await?;
        let mut summary = self.summarize_chunks(range);
        let layers = self.list_layers(Timestamp::ZERO, self.timestamp).into_iter();
        for (layer, from_ts, to_ts) in
            Vec::from_iter(layers.filter(|(layer, ..)| layer.log.is_some()))
        {
            progress.start_stage("Verifying the change log", None);
            let mut batches = read_layer(&self.storage, layer, from_ts, to_ts).await?;
            while let Some(batch) = batches.try_next().await? {
                let (row_count, byte_count) = batch.count_rows_and_bytes();
                progress.add_rows(row_count, byte_count);
                summary.row_count += row_count;
                summary.byte_count += byte_count;
            }
        }
        Ok(summary)
    }

    /// Counts no row of a change log.
    pub fn summarize_chunks(&self, range: &KeyRange) -> RestoreSummary {
        let chunks = self.list_chunks(range);
        RestoreSummary {
            timestamp: self.timestamp,
            is_resumed: false,
            layer_count: self.manifest.layers.len(),
            row_count: chunks.iter().map(|chunk| chunk.row_count).sum(),
            byte_count: chunks.iter().map(|chunk| chunk.byte_count).sum(),
            deleted_row_count: 0,
            feeds: self.feed_outcomes.clone(),
            lacks_settings: self.catalog.lacks_settings,
            has_partition_hashes: has_partition_hashes(&self.manifest),
            is_catalog_uncertain: self.catalog.is_uncertain,
        }
    }
}

/// A running log counts as complete, up to its present end.
pub async fn read_complete_manifest(storage: &Storage) -> Result<Manifest> {
    let mut manifest = ManifestFile::load_existing(storage).await?;
    let last = manifest.get_last_layer_mut();
    if let Some(log) = last.get_running_log() {
        (last.timestamp, last.cursor) = (log.read_end(storage).await?.timestamp, None);
    }
    // A snapshot that was moved back for a feed shares the catalog of the next layer.
    if let [snapshot @ Layer { catalog: None, .. }, next, ..] = &mut manifest.layers[..] {
        snapshot.catalog.clone_from(&next.catalog);
    }
    Ok(manifest)
}

fn count_needed_layers(layers: &[Layer], timestamp: Timestamp) -> usize {
    layers.partition_point(|layer| layer.timestamp < timestamp) + 1
}

/// Returns the feeds and the settings at `timestamp`, which the complete `layers` reach.
pub async fn read_catalog(
    storage: &Storage,
    layers: &[Layer],
    timestamp: Timestamp,
) -> Result<Option<Catalog>> {
    let layers = &layers[..count_needed_layers(layers, timestamp)];
    let mut catalog = match layers {
        [.., previous, Layer { log: Some(log), .. }] => {
            let start_catalog = layers.iter().rev().find_map(|layer| layer.catalog.as_ref());
            log.read_catalog(storage, previous.timestamp, timestamp, start_catalog).await?
        }
        _ => find_layer_catalog(layers, timestamp),
    };
    catalog.iter_mut().for_each(|catalog| catalog.rewind_to(timestamp));
    Ok(catalog)
}

/// Returns the catalog of the last of `layers`, which holds `timestamp`. If the cluster's record of the changes
/// begins later, as after a recovery of the placement service, that is merged with the previous catalog.
fn find_layer_catalog(layers: &[Layer], timestamp: Timestamp) -> Option<Catalog> {
    let (last, earlier_layers) = layers.split_last()?;
    let mut catalog = last.catalog.clone()?;
    if catalog.complete_ts.is_some_and(|complete_ts| timestamp < complete_ts)
        && (timestamp < last.timestamp || catalog.is_read_long_after(timestamp))
    {
        catalog.is_uncertain = true;
        let earlier = earlier_layers.iter().rev().find_map(|layer| layer.catalog.clone());
        earlier.into_iter().for_each(|earlier| catalog.merge_earlier(earlier, timestamp));
    }
    Some(catalog)
}

fn has_partition_hashes(manifest: &Manifest) -> bool {
    manifest.list_chunks().all(|chunk| chunk.has_partition_hashes || chunk.end_ts.is_some())
}

fn is_scanning_by_txn(feed: &SavedFeed) -> bool {
    feed.definition.shard_by == Some(ShardBy::Transaction)
        && feed.positions.iter().any(|position| position.scan_key.is_some())
}

fn choose_timestamp(
    storage: &Storage,
    layers: &[Layer],
    options: &RestoreOptions,
) -> Result<Timestamp> {
    let complete_layers = &layers[..layers.partition_point(|layer| layer.cursor.is_none())];
    let intervals = list_restorable_intervals(complete_layers);
    let last_ts = intervals.last().map(|interval| interval.1);
    let (requested_ts, chosen_ts) = match (options.at_ts, options.until_ts) {
        (Some(_), Some(_)) => return Err(invalid_argument("give either --at or --until")),
        (Some(at_ts), None) if last_ts.is_some() => {
            (at_ts, intervals.iter().any(|it| (it.0..=it.1).contains(&at_ts)).then_some(at_ts))
        }
        (None, Some(until_ts)) if last_ts.is_some() => {
            let interval = intervals.iter().rfind(|interval| interval.0 <= until_ts);
            (until_ts, interval.map(|interval| interval.1.min(until_ts)))
        }
        _ => {
            let alternative =
                last_ts.map(|it| format!(", or restore its last complete state with --until {it}"));
            return last_ts.filter(|_| complete_layers.len() == layers.len()).ok_or_else(|| {
                invalid_argument(format!(
                    "the backup in {storage} is incomplete; run the backup again to finish it{}",
                    alternative.unwrap_or_default()
                ))
            });
        }
    };
    chosen_ts.ok_or_else(|| {
        let format_interval =
            |(first_ts, last_ts): &(Timestamp, Timestamp)| match first_ts == last_ts {
                true => format!("{first_ts}"),
                false => format!("{first_ts} to {last_ts}"),
            };
        invalid_argument(format!(
            "the backup in {storage} cannot restore timestamp {requested_ts}; it has {}",
            Vec::from_iter(intervals.iter().map(format_interval)).join(", ")
        ))
    })
}

/// Both ends of an interval are inclusive.
fn list_restorable_intervals(layers: &[Layer]) -> Vec<(Timestamp, Timestamp)> {
    let mut intervals: Vec<(Timestamp, Timestamp)> = Vec::new();
    for layer in layers {
        match intervals.last_mut() {
            Some(interval) if layer.has_txns() => interval.1 = layer.timestamp,
            _ => intervals.push((layer.timestamp, layer.timestamp)),
        }
    }
    intervals
}

#[cfg(test)]
mod tests {
    use torpor_proto::named_feed::{FeedDefinition, FeedPosition};

    use super::*;

    #[tokio::test]
    async fn scan_by_transaction_is_omitted_if_its_shards_differ_and_rows_lack_their_hashes() {
        let directory = tempfile::tempdir().unwrap();
        let storage = Storage::open(directory.path(), None).unwrap();
        let (mut file, _) = ManifestFile::load(&storage).await.unwrap();
        for (has_hashes, scan_key, expected) in [
            (true, None, (FeedOutcome::Restored, false)),
            (false, Some(""), (FeedOutcome::Restored, true)),
            (false, None, (FeedOutcome::Omitted, true)),
        ] {
            let chunk = r#"{"sha256":"","file_bytes":1,"row_count":1,"byte_count":1}"#;
            let chunk =
                Chunk { has_partition_hashes: has_hashes, ..serde_json::from_str(chunk).unwrap() };
            let (timestamp, shard_by) = (Timestamp(10), Some(ShardBy::Transaction));
            let positions = [Some(""), scan_key]
                .map(|key| FeedPosition { timestamp, scan_key: key.map(Into::into) });
            let feed = SavedFeed {
                first_created_ts: None,
                name: "mirror".into(),
                created_ts: timestamp,
                definition: FeedDefinition { shard_count: 2, shard_by, ..Default::default() },
                positions: positions.into(),
                totals: Default::default(),
            };
            let catalog = Some(Catalog { feeds: vec![feed.clone()], ..Default::default() });
            let layers =
                vec![Layer { timestamp, chunks: vec![chunk], catalog, ..Default::default() }];
            file.save(&Manifest {
                id: "1".into(),
                cluster_id: "2".into(),
                layers,
                ..Default::default()
            })
            .await
            .unwrap();
            let plan = RestorePlan::load(storage.clone(), &Default::default(), None).await.unwrap();
            assert_eq!((plan.feed_outcomes[0].1, plan.has_moved_scan_rows(&feed)), expected);
        }
    }

    #[test]
    fn increment_of_format_1_restores_only_its_own_timestamp() {
        let layers = [(10, ""), (20, ""), (30, r#","end_ts":"25""#)].map(|(timestamp, field)| {
            let chunk =
                format!(r#"{{"sha256":"","file_bytes":1,"row_count":1,"byte_count":1{field}}}"#);
            let layer =
                format!(r#"{{"timestamp":"{timestamp}","chunks":[{chunk}],"cursor":null}}"#);
            serde_json::from_str(&layer).unwrap()
        });
        let storage = Storage::open("b".as_ref(), None).unwrap();
        let choose = |at_ts: Option<u64>, until_ts: Option<u64>| {
            let (at_ts, until_ts) = (at_ts.map(Timestamp), until_ts.map(Timestamp));
            let options = RestoreOptions { at_ts, until_ts, ..RestoreOptions::default() };
            choose_timestamp(&storage, &layers, &options)
                .map(|it| it.0)
                .map_err(|it| it.to_string())
        };
        assert_eq!([10, 20, 27, 30].map(|it| choose(Some(it), None)), [10, 20, 27, 30].map(Ok));
        assert_eq!([19, 27, 99].map(|it| choose(None, Some(it))), [10, 27, 30].map(Ok));
        for at_ts in [9, 19, 31] {
            assert!(choose(Some(at_ts), None).unwrap_err().ends_with("it has 10, 20 to 30"));
        }
    }
}
