//! Deletes what no restore of a recent moment needs. It needs no cluster and no lock.
//!
//! It first marks the snapshot at which the backup starts from now on, and then deletes only files from up to
//! that snapshot. A running backup writes only later ones, and shares only chunks of the newest snapshot.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::Result;
use torpor_client::Timestamp;

use super::chunk::{Chunk, check_chunk_sizes, parse_generation};
use super::log::parse_segment_name;
use super::manifest::{Manifest, ManifestFile};
use super::restore::{read_catalog, read_complete_manifest};
use super::snapshots::{format_mark_name, parse_mark_name};
use super::storage::Storage;

#[derive(Clone, Debug)]
pub struct PruneOptions {
    /// Every moment from this one on stays restorable, as does the last one.
    pub cutoff_ts: Timestamp,
    pub is_dry_run: bool,
    pub encryption_key_file: Option<PathBuf>,
}

#[derive(Clone, Debug)]
pub struct PruneSummary {
    /// The oldest timestamp that remains restorable.
    pub first_ts: Timestamp,
    pub snapshot_count: usize,
    pub deleted_file_count: u64,
    pub deleted_bytes: u64,
    /// It keeps an older snapshot, because it had not acknowledged the changes since then.
    pub holding_feed: Option<String>,
}

/// A repetition completes an interrupted call.
pub async fn prune_backup(location: &Path, options: PruneOptions) -> Result<PruneSummary> {
    let storage = Storage::open(location, options.encryption_key_file.as_deref())?;
    let (first_ts, holding_feed) = choose_first_snapshot(&storage, options.cutoff_ts).await?;
    // This one still tells which log is running.
    let mut manifest = ManifestFile::load_existing(&storage).await?;
    if manifest.start_at_snapshot(&storage, first_ts).await? && !options.is_dry_run {
        // Nothing else could then replace a missing chunk.
        check_chunk_sizes(&storage, &manifest.layers[0].chunks).await?;
        storage.write_durable_file(&format_mark_name(first_ts)).await?;
    }
    let mut files = BTreeMap::new();
    if manifest.has_generations {
        let mut kept_ts = manifest.layers[0].timestamp;
        if let Some(log) = manifest.get_last_layer().get_running_log() {
            // The stores find the end of a shard from its head.
            kept_ts = kept_ts.min(log.read_oldest_head_ts(&storage).await?);
        }
        files = select_unneeded_files(&manifest, kept_ts, storage.list_tree("").await?);
    }
    if !options.is_dry_run {
        storage.delete_files(files.keys().cloned().collect()).await?;
    }
    Ok(PruneSummary {
        first_ts: manifest.layers[0].timestamp,
        snapshot_count: BTreeSet::from_iter(manifest.list_snapshot_timestamps()).len(),
        deleted_file_count: files.len() as u64,
        deleted_bytes: files.values().sum(),
        holding_feed,
    })
}

/// Returns the newest snapshot from which every moment since `cutoff_ts` can be restored with its feeds, and the
/// feed that rules out a newer one.
async fn choose_first_snapshot(
    storage: &Storage,
    cutoff_ts: Timestamp,
) -> Result<(Timestamp, Option<String>)> {
    let manifest = read_complete_manifest(storage).await?;
    let unheld_ts = manifest.find_snapshot_ts(cutoff_ts);
    let (mut first_ts, mut holding_feed) = (unheld_ts, None);
    if unheld_ts == manifest.layers[0].timestamp {
        return Ok((first_ts, None));
    }
    let complete_layers = manifest.layers.iter().filter(|layer| layer.cursor.is_none());
    let end_ts = complete_layers.map(|layer| layer.timestamp).max().unwrap_or_default();
    // A seek can move a feed back after the cutoff.
    let next_ts = manifest.list_snapshot_timestamps().find(|it| *it > cutoff_ts);
    for timestamp in next_ts.into_iter().chain([cutoff_ts.min(end_ts), end_ts]) {
        let catalog = read_catalog(storage, &manifest.layers, timestamp).await?;
        let feeds = catalog.into_iter().flat_map(|catalog| catalog.feeds);
        for feed in feeds.filter(|feed| feed.get_min_ts() >= manifest.get_first_txn_ts()) {
            if feed.get_min_ts() < first_ts {
                first_ts = manifest.find_snapshot_ts(feed.get_min_ts());
                holding_feed = Some(feed.name);
            }
        }
    }
    Ok((first_ts, holding_feed))
}

/// Takes the size of each file by its name. A log that `manifest` lists needs its segments from `kept_ts` on.
/// A file with an unknown name stays.
fn select_unneeded_files(
    manifest: &Manifest,
    kept_ts: Timestamp,
    mut files: BTreeMap<String, u64>,
) -> BTreeMap<String, u64> {
    let first_ts = manifest.layers[0].timestamp;
    // A later snapshot has an older chunk only if its predecessor has it too.
    let chunks = manifest.list_chunks().chain(manifest.snapshots.iter().map(|it| &it.index));
    let listed_names = BTreeSet::from_iter(chunks.map(Chunk::get_file_name));
    let log_starts =
        BTreeSet::from_iter(manifest.layers.iter().filter_map(|it| Some(it.log?.start_ts)));
    let mut first_segments = BTreeMap::new();
    for (log_ts, shard_index, from_ts) in files.keys().filter_map(|name| parse_segment_name(name)) {
        if let Some(from_ts) = from_ts.filter(|from_ts| *from_ts <= kept_ts) {
            let first_from_ts = first_segments.entry((log_ts, shard_index)).or_insert(from_ts);
            *first_from_ts = from_ts.max(*first_from_ts);
        }
    }
    files.retain(|name, _| {
        if let Some(generation) = parse_generation(name) {
            return generation <= first_ts && !listed_names.contains(name);
        }
        match parse_segment_name(name) {
            Some((log_ts, ..)) if !log_starts.contains(&log_ts) => log_ts < first_ts,
            Some((log_ts, shard_index, Some(from_ts))) => {
                first_segments.get(&(log_ts, shard_index)).is_some_and(|it| from_ts < *it)
            }
            _ => parse_mark_name(name).is_some_and(|marked_ts| marked_ts < first_ts),
        }
    });
    files
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_unlisted_files_up_to_the_first_snapshot_are_unneeded() {
        let format_chunk =
            |name: &str| format!(r#"{{{name},"file_bytes":1,"row_count":1,"byte_count":1}}"#);
        let [shared, own, index] = [
            r#""sha256":"a""#,
            r#""generation":"50","sha256":"b""#,
            r#""generation":"50","sha256":"i""#,
        ]
        .map(format_chunk);
        let manifest = format!(
            r#"{{"id":"1","cluster_id":"2","snapshots":[{{"timestamp":"50","index":{index}}}],"layers":[
                {{"timestamp":"50","chunks":[{shared},{own}],"cursor":null}},
                {{"timestamp":"30","chunks":[],"cursor":{{"timestamp":"60"}},"log":{{"start_ts":"30","shard_count":2}}}}]}}"#
        );
        let kept = "chunk-a.zst chunk-50-b.zst chunk-50-i.zst chunk-51-c.zst log-30/0/045 log-30/0/055 \
                    log-30/0/head log-30/1/030 log-30/1/051 log-50/0/head pruned/50 pruned/70 manifest.json \
                    notes.txt log-10/notes.txt";
        let unneeded = "chunk-00000007.zst chunk-b.zst chunk-40-a.zst chunk-50-c.zst log-10/0/010 \
                        log-10/0/head log-30/0/030 log-30/0/040 pruned/40";
        let list_files =
            |names: &str| BTreeMap::from_iter(names.split(' ').map(|it| (it.to_owned(), 1)));
        let files = list_files(&format!("{kept} {unneeded}"));
        let manifest = serde_json::from_str(&manifest).unwrap();
        assert_eq!(select_unneeded_files(&manifest, Timestamp(50), files), list_files(unneeded));
    }
}
