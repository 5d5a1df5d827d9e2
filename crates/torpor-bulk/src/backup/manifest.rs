//! The manifest: the only file of a backup that is ever replaced, and always atomically.

use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use torpor_client::{Checkpoint, Client, ClusterId, HistoryPosition, Key, TimelineId, Timestamp};

use super::chunk::{Chunk, compute_sha256};
use crate::invalid_argument;

const FORMAT_VERSION: u32 = 1;
const FILE_NAME: &str = "manifest.json";
pub(super) const TEMPORARY_FILE_NAME: &str = "manifest.json.tmp";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Manifest {
    /// Random. It tells two backups of one cluster apart.
    pub id: String,
    pub cluster_id: String,
    /// Never empty. Only the last one can be incomplete.
    pub layers: Vec<Layer>,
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
}

impl Layer {
    pub fn get_position(&self) -> HistoryPosition {
        HistoryPosition {
            timeline: TimelineId(self.timeline),
            timestamp: self.timestamp,
            bound_ts: self.bound_ts,
        }
    }

    pub fn build_checkpoint(&self, cluster: ClusterId) -> Result<Checkpoint> {
        let stored: Option<Checkpoint> = self.checkpoint.as_deref().map(str::parse).transpose()?;
        let digest = stored.and_then(|checkpoint| checkpoint.digest);
        Ok(Checkpoint { digest, ..Checkpoint::from_position(cluster, self.get_position()) })
    }

    /// Fails after a restart of every node. Makes a later rollback refuse what has been read so far.
    pub async fn extend_history(&mut self, client: &Client) -> Result<()> {
        let router = client.get_router();
        let position = router.extend_history(self.get_position(), client.get_timeout()).await?;
        (self.timeline, self.bound_ts) = (position.timeline.0, position.bound_ts);
        Ok(())
    }
}

/// Where an interrupted layer continues.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Cursor {
    /// The chunks hold the snapshot's rows below this key.
    Key(Key),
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

impl Manifest {
    /// Returns `None` if `directory` has no manifest.
    pub fn load(directory: &Path) -> Result<Option<Self>> {
        let path = directory.join(FILE_NAME);
        let text = match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let describe_damage = || format!("the backup is damaged: {}", path.display());
        let Version { format_version } =
            serde_json::from_slice(&text).with_context(describe_damage)?;
        if format_version != FORMAT_VERSION {
            return Err(invalid_argument(format!(
                "{} has format version {format_version}, and this build reads version \
                 {FORMAT_VERSION}; use the release that wrote the backup",
                path.display()
            )));
        }
        Self::parse(&text).map(Some).with_context(describe_damage)
    }

    fn parse(text: &[u8]) -> Result<Self> {
        let Envelope { sha256, backup, .. } = serde_json::from_slice(text)?;
        ensure!(
            compute_sha256(backup.get().as_bytes()) == sha256,
            "its SHA-256 checksum does not match"
        );
        let manifest: Self = serde_json::from_str(backup.get())?;
        ensure!(!manifest.layers.is_empty(), "it lists no layer");
        Ok(manifest)
    }

    /// Replaces the manifest durably. It blocks.
    pub fn save(&self, directory: &Path) -> Result<()> {
        let backup = serde_json::value::to_raw_value(self)?;
        let sha256 = compute_sha256(backup.get().as_bytes());
        let envelope = Envelope { format_version: FORMAT_VERSION, sha256, backup: &backup };
        let text = serde_json::to_vec(&envelope)?;
        // The chunks' directory entries must be durable before the manifest that lists them.
        torpor_files::sync_directory(directory)
            .and_then(|()| torpor_files::replace_file(&directory.join(FILE_NAME), &text))
            .with_context(|| format!("cannot replace {FILE_NAME} in {}", directory.display()))
    }

    pub fn get_last_layer(&self) -> &Layer {
        self.layers.last().expect("a manifest has a layer")
    }

    pub fn list_chunks(&self) -> impl Iterator<Item = &Chunk> {
        self.layers.iter().flat_map(|layer| &layer.chunks)
    }
}

/// Timestamps exceed 2^53, so JSON holds them as strings.
mod decimal {
    use serde::{Deserialize, Deserializer, Serializer};
    use torpor_client::Timestamp;

    pub fn serialize<S: Serializer>(
        timestamp: &Timestamp,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.collect_str(timestamp)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Timestamp, D::Error> {
        String::deserialize(deserializer)?.parse().map(Timestamp).map_err(serde::de::Error::custom)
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
        let directory = tempfile::tempdir().unwrap();
        let (timestamp, timeline) = (Timestamp(u64::MAX), Timestamp(1));
        let layer = Layer {
            timestamp,
            timeline,
            bound_ts: timestamp,
            checkpoint: None,
            chunks: Vec::new(),
            cursor: None,
        };
        let manifest = Manifest { id: "1".into(), cluster_id: "2".into(), layers: vec![layer] };
        manifest.save(directory.path()).unwrap();
        let loaded = Manifest::load(directory.path()).unwrap().unwrap();
        assert_eq!(loaded.get_last_layer().timestamp, Timestamp(u64::MAX));

        let path = directory.path().join(FILE_NAME);
        let text = std::fs::read(&path).unwrap();
        for bit_index in 0..8 * text.len() {
            let mut damaged = text.clone();
            damaged[bit_index / 8] ^= 1 << (bit_index % 8);
            std::fs::write(&path, damaged).unwrap();
            assert!(Manifest::load(directory.path()).is_err(), "bit {bit_index}");
        }
    }
}
