//! The manifest: the only file of a backup that is ever replaced, and always atomically.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tokio::task::spawn_blocking;
use torpor_client::{
    Checkpoint, Client, ClusterId, HistoryPosition, Key, KeyRange, TimelineId, Timestamp,
};

use super::bucket::ObjectVersion;
use super::catalog::Catalog;
use super::chunk::{Chunk, compute_sha256};
use super::json::decimal;
use super::log::ChangeLog;
use super::snapshots::{Snapshot, read_pruned_ts};
use super::storage::Storage;
use crate::invalid_argument;

/// A backup has the previous one until its second snapshot, so that earlier releases can read it.
const FORMAT_VERSION: u32 = 3;
pub(super) const MANIFEST_NAME: &str = "manifest.json";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Manifest {
    /// Random. It tells two backups of one cluster apart.
    pub id: String,
    pub cluster_id: String,
    /// Never empty. No complete layer follows an incomplete one.
    pub layers: Vec<Layer>,
    /// Ascending. A restore can start at any of them instead of the first layer.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub snapshots: Vec<Snapshot>,
    /// It has format 3, so each new chunk needs a generation.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_generations: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Layer {
    /// The layers up to this one hold the snapshot at this timestamp.
    #[serde(with = "decimal")]
    pub timestamp: Timestamp,
    /// The ID of the cluster's timeline at the layer's latest check. Release 0.1.0 wrote none.
    #[serde(default, with = "decimal")]
    pub timeline: Timestamp,
    /// See [`HistoryPosition::bound_ts`]. It follows every read of a complete layer.
    #[serde(default, with = "decimal")]
    pub bound_ts: Timestamp,
    /// Only from release 0.2.0: a checkpoint at `timestamp`, with a digest of the last changes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checkpoint: Option<String>,
    /// Every file is synced before it is listed. The first layer's are in key order, and the other
    /// layers' in commit order.
    pub chunks: Vec<Chunk>,
    /// Set while the layer is incomplete.
    pub cursor: Option<Cursor>,
    /// Replaces `chunks` and `catalog`. While the log runs, `timestamp` is its start.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub log: Option<ChangeLog>,
    /// Read just after `timestamp` was issued.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub catalog: Option<Catalog>,
}

impl Layer {
    pub fn get_position(&self) -> HistoryPosition {
        HistoryPosition {
            timeline: TimelineId(self.timeline),
            timestamp: self.timestamp,
            bound_ts: self.bound_ts,
        }
    }

    pub fn set_position(&mut self, position: HistoryPosition) {
        let HistoryPosition { timeline: TimelineId(timeline), timestamp, bound_ts } = position;
        (self.timeline, self.timestamp, self.bound_ts) = (timeline, timestamp, bound_ts);
    }

    pub fn get_running_log(&self) -> Option<ChangeLog> {
        self.log.filter(|_| self.cursor.is_some())
    }

    /// Returns whether a layer of changes has each of its transactions, which format 1 lacks.
    pub fn has_txns(&self) -> bool {
        self.chunks.iter().all(|chunk| chunk.end_ts.is_some())
    }

    pub fn build_checkpoint(&self, cluster: ClusterId) -> Result<Checkpoint> {
        let stored: Option<Checkpoint> = self.checkpoint.as_deref().map(str::parse).transpose()?;
        let digest = stored.and_then(|checkpoint| checkpoint.digest);
        Ok(Checkpoint { digest, ..Checkpoint::from_position(cluster, self.get_position()) })
    }

    /// Fails after a restart of every node. Makes a later rollback refuse what has been read so far.
    pub async fn extend_history(&mut self, client: &Client) -> Result<()> {
        let router = client.get_router();
        self.set_position(router.extend_history(self.get_position(), client.get_timeout()).await?);
        Ok(())
    }
}

/// Where an interrupted layer continues.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Cursor {
    /// The chunks hold the snapshot's rows below this key.
    Key(Key),
    /// The chunks hold the snapshot's rows outside these ascending ranges, in any order.
    Ranges(Vec<KeyRange>),
    /// The chunks hold the changes up to and including this timestamp.
    Timestamp(#[serde(with = "decimal")] Timestamp),
}

/// `sha256` covers the text of `backup`.
#[derive(Serialize, Deserialize)]
struct Envelope<'a> {
    format_version: u32,
    sha256: String,
    #[serde(borrow)]
    backup: &'a RawValue,
}

/// The one field that every format version has.
#[derive(Deserialize)]
struct Version {
    format_version: u32,
}

/// The context of a failed save, after which this run no longer owns the backup or its holds.
#[derive(Debug)]
pub(super) struct ManifestReplaced;

impl std::fmt::Display for ManifestReplaced {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("another backup has taken over")
    }
}

/// A directory's lock excludes other writers. In a bucket, each save requires the previous version.
pub(super) struct ManifestFile {
    storage: Storage,
    version: Option<ObjectVersion>,
}

impl ManifestFile {
    /// The manifest is `None` if `storage` has none. It lacks what has been pruned.
    pub async fn load(storage: &Storage) -> Result<(Self, Option<Manifest>)> {
        let (text, version) = match storage {
            Storage::Bucket(bucket) => bucket.read_object(MANIFEST_NAME).await?.unzip(),
            Storage::Directory(_) => (storage.read_file(MANIFEST_NAME).await?, None),
        };
        let mut manifest = text.map(|text| Manifest::parse(&text, storage)).transpose()?;
        if let Some(manifest) = manifest.as_mut().filter(|manifest| manifest.has_generations) {
            manifest.start_at_snapshot(storage, read_pruned_ts(storage).await?).await?;
        }
        Ok((Self { storage: storage.clone(), version }, manifest))
    }

    pub async fn load_existing(storage: &Storage) -> Result<Manifest> {
        let describe_absence =
            || invalid_argument(format!("{storage} is not a backup: it has no manifest.json"));
        Self::load(storage).await?.1.ok_or_else(describe_absence)
    }

    /// Replaces the manifest durably.
    pub async fn save(&mut self, manifest: &Manifest) -> Result<()> {
        let (manifest, storage) = (manifest.clone(), &self.storage);
        let text = spawn_blocking(move || manifest.format_file()).await??;
        let encryption = storage.get_encryption().clone();
        match storage.clone() {
            Storage::Bucket(bucket) => {
                let version =
                    bucket.replace_object(MANIFEST_NAME, text.into(), self.version.clone());
                let error = || invalid_argument(format!("{storage}/{MANIFEST_NAME} has changed"));
                self.version = Some(version.await?.ok_or_else(error).context(ManifestReplaced)?);
                Ok(())
            }
            Storage::Directory(directory) => spawn_blocking(move || {
                let file = encryption.encrypt_file(MANIFEST_NAME, text.into())?;
                // The chunks' directory entries must be durable before the manifest that lists them.
                torpor_files::sync_directory(&directory.path)?;
                anyhow::Ok(torpor_files::replace_file(&directory.path.join(MANIFEST_NAME), &file)?)
            })
            .await?
            .with_context(|| format!("cannot replace {MANIFEST_NAME} in {storage}")),
        }
    }
}

impl Manifest {
    fn parse(text: &[u8], storage: &Storage) -> Result<Self> {
        let describe_damage = || storage.describe_damage(MANIFEST_NAME);
        let Version { format_version } =
            serde_json::from_slice(text).with_context(describe_damage)?;
        if !(1..=FORMAT_VERSION).contains(&format_version) {
            return Err(invalid_argument(format!(
                "{storage}/{MANIFEST_NAME} has format version {format_version}, and this build reads \
                 versions 1 to {FORMAT_VERSION}; use the release that wrote the backup"
            )));
        }
        let parse_envelope = || {
            let Envelope { sha256, backup, .. } = serde_json::from_slice(text)?;
            ensure!(
                compute_sha256(backup.get().as_bytes()) == sha256,
                "its SHA-256 checksum does not match"
            );
            let manifest: Self = serde_json::from_str(backup.get())?;
            ensure!(!manifest.layers.is_empty(), "it lists no layer");
            ensure!(
                manifest.has_generations == (format_version == FORMAT_VERSION),
                "its contents do not match its format version"
            );
            Ok(manifest)
        };
        parse_envelope().with_context(describe_damage)
    }

    fn format_file(&self) -> Result<Vec<u8>> {
        let backup = serde_json::value::to_raw_value(self)?;
        let sha256 = compute_sha256(backup.get().as_bytes());
        Ok(serde_json::to_vec(&Envelope {
            format_version: FORMAT_VERSION - u32::from(!self.has_generations),
            sha256,
            backup: &backup,
        })?)
    }

    /// Returns the timestamp above which the layers have every transaction.
    pub fn get_first_txn_ts(&self) -> Timestamp {
        let index = self.layers.iter().rposition(|layer| !layer.has_txns());
        self.layers[index.unwrap_or(0)].timestamp
    }

    pub fn get_last_layer_mut(&mut self) -> &mut Layer {
        self.layers.last_mut().expect("a manifest has a layer")
    }

    pub fn get_last_layer(&self) -> &Layer {
        self.layers.last().expect("a manifest has a layer")
    }

    pub fn list_chunks(&self) -> impl Iterator<Item = &Chunk> {
        self.layers.iter().flat_map(|layer| &layer.chunks)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn layer_of_the_first_release_has_an_unknown_timeline() {
        let text = r#"{"timestamp":"471697349084708864","chunks":[],"cursor":null}"#;
        let position = serde_json::from_str::<Layer>(text).unwrap().get_position();
        assert_eq!(position.timeline, TimelineId::UNKNOWN);
    }

    #[test]
    fn every_flipped_bit_is_detected() {
        let (timestamp, timeline) = (Timestamp(u64::MAX), Timestamp(1));
        let layer = Layer { timestamp, timeline, bound_ts: timestamp, ..Layer::default() };
        let manifest = Manifest {
            id: "1".into(),
            cluster_id: "2".into(),
            layers: vec![layer],
            ..Default::default()
        };
        let (text, storage) =
            (manifest.format_file().unwrap(), Storage::open(".".as_ref(), None).unwrap());
        let parsed = Manifest::parse(&text, &storage).unwrap();
        assert_eq!(parsed.get_last_layer().timestamp, Timestamp(u64::MAX));
        for bit_index in 0..8 * text.len() {
            let mut damaged = text.clone();
            damaged[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(Manifest::parse(&damaged, &storage).is_err(), "bit {bit_index}");
        }
    }
}
