//! The later snapshots of a backup, and the mark up to which it has been pruned.
//!
//! A snapshot shares the chunks of its predecessor whose keys have not changed. Its layer is in a file of its
//! own, since a week of hourly lists of chunks would not fit in the manifest.
//!
//! A prune never writes the manifest, which a running backup owns. It writes an empty file instead, whose name is
//! the timestamp of the snapshot at which every later reader starts.

use anyhow::Result;
use serde::{Deserialize, Serialize};
use torpor_client::Timestamp;

use super::chunk::{Chunk, ChunkName};
use super::json::decimal;
use super::manifest::{Layer, Manifest};
use super::records::RecordEncoder;
use super::storage::Storage;

const MARK_DIRECTORY: &str = "pruned";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Snapshot {
    #[serde(with = "decimal")]
    pub timestamp: Timestamp,
    /// Holds the JSON of a complete [`Layer`].
    pub index: Chunk,
}

impl Snapshot {
    pub async fn write(storage: &Storage, layer: &Layer) -> Result<Self> {
        let (mut encoder, timestamp) = (RecordEncoder::new()?, layer.timestamp);
        encoder.add_text(&serde_json::to_vec(layer)?)?;
        let index = Chunk::write(storage, encoder, ChunkName::Generation(timestamp)).await?;
        Ok(Self { timestamp, index })
    }

    async fn read_layer(&self, storage: &Storage) -> Result<Layer> {
        let decode =
            |frame: bytes::Bytes| Ok(serde_json::from_slice(&zstd::decode_all(&frame[..])?)?);
        self.index.read(storage, decode).await
    }
}

impl Manifest {
    /// Lists the timestamps at which a restore can start, in ascending order.
    pub fn list_snapshot_timestamps(&self) -> impl DoubleEndedIterator<Item = Timestamp> {
        let later = self.snapshots.iter().map(|snapshot| snapshot.timestamp);
        [self.layers[0].timestamp].into_iter().chain(later)
    }

    /// Returns the newest of those up to `max_ts`, or else the oldest.
    pub fn find_snapshot_ts(&self, max_ts: Timestamp) -> Timestamp {
        self.list_snapshot_timestamps()
            .rfind(|it| *it <= max_ts)
            .unwrap_or(self.layers[0].timestamp)
    }

    /// Makes the later snapshot at `snapshot_ts` the first layer, and drops all that precedes it. Returns whether
    /// there is such a snapshot.
    pub async fn start_at_snapshot(
        &mut self,
        storage: &Storage,
        snapshot_ts: Timestamp,
    ) -> Result<bool> {
        let index = self.snapshots.iter().position(|snapshot| snapshot.timestamp == snapshot_ts);
        let Some(index) = index.filter(|_| snapshot_ts > self.layers[0].timestamp) else {
            return Ok(false);
        };
        let first_layer = self.snapshots[index].read_layer(storage).await?;
        // Its own entry keeps its file from being deleted while the stored manifest needs it.
        self.snapshots.drain(..index);
        self.layers.retain(|layer| layer.cursor.is_some() || layer.timestamp > snapshot_ts);
        self.layers.insert(0, first_layer);
        Ok(true)
    }
}

pub(super) fn format_mark_name(snapshot_ts: Timestamp) -> String {
    format!("{MARK_DIRECTORY}/{snapshot_ts}")
}

pub(super) fn parse_mark_name(file_name: &str) -> Option<Timestamp> {
    file_name.strip_prefix(MARK_DIRECTORY)?.strip_prefix('/')?.parse().ok().map(Timestamp)
}

/// Returns zero if nothing has been pruned.
pub(super) async fn read_pruned_ts(storage: &Storage) -> Result<Timestamp> {
    let names = storage.list_tree(MARK_DIRECTORY).await?.into_keys();
    Ok(Timestamp(names.filter_map(|name| name.parse().ok()).max().unwrap_or(0)))
}
