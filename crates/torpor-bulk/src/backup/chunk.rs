//! Chunks: the immutable files of [records](super::records) that a manifest lists.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tokio::task::spawn_blocking;
use torpor_client::{Key, Timestamp};

use super::json::{optional_base64, optional_decimal};
use super::records::RecordEncoder;
use super::storage::Storage;

/// A chunk's entry in the manifest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Chunk {
    /// Determines the file name. Without it `sha256` does, so that a late writer changes no file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub number: Option<u64>,
    /// From format 3 on, the timestamp of the layer or the snapshot for which the file was written. It is part of
    /// the file name, so no later run writes a file that a prune is about to delete.
    #[serde(default, with = "optional_decimal", skip_serializing_if = "Option::is_none")]
    pub generation: Option<Timestamp>,
    pub sha256: String,
    pub file_bytes: u64,
    pub row_count: u64,
    /// The bytes of keys and values.
    pub byte_count: u64,
    /// Only in a snapshot, from format 2 on. No row of the chunk is below it, and each earlier chunk's is.
    #[serde(default, with = "optional_base64", skip_serializing_if = "Option::is_none")]
    pub first_key: Option<Key>,
    /// The chunk holds transactions in commit order, up to this timestamp. Other chunks hold rows in key
    /// order. In an increment of format 1, those are the last changes of an unknown interval.
    #[serde(default, with = "optional_decimal", skip_serializing_if = "Option::is_none")]
    pub end_ts: Option<Timestamp>,
    /// Only in a snapshot, from cluster version 6 on. Each transaction of another chunk has its hash.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_partition_hashes: bool,
}

/// What precedes or replaces the checksum in the name of a new chunk's file.
#[derive(Clone, Copy)]
pub(super) enum ChunkName {
    Checksum,
    Number(u64),
    Generation(Timestamp),
}

/// Returns `None` for a file that is no chunk, and zero for one without a generation.
pub(super) fn parse_generation(file_name: &str) -> Option<Timestamp> {
    match file_name.strip_prefix("chunk-")?.strip_suffix(".zst")?.split_once('-') {
        Some((generation, _)) => generation.parse().ok().map(Timestamp),
        None => Some(Timestamp::ZERO),
    }
}

pub(super) fn compute_sha256(contents: &[u8]) -> String {
    format!("{:x}", Sha256::digest(contents))
}

impl Chunk {
    pub async fn write(storage: &Storage, encoder: RecordEncoder, name: ChunkName) -> Result<Self> {
        let (number, generation) = match name {
            ChunkName::Checksum => (None, None),
            ChunkName::Number(number) => (Some(number), None),
            ChunkName::Generation(generation) => (None, Some(generation)),
        };
        let (chunk, contents) = spawn_blocking(move || {
            let (row_count, byte_count) = (encoder.row_count, encoder.byte_count);
            let has_partition_hashes = encoder.has_partition_hashes();
            let (first_key, contents) = (encoder.first_key.clone(), encoder.finish_frame()?);
            let (sha256, file_bytes) = (compute_sha256(&contents), contents.len() as u64);
            let chunk = Self {
                number,
                generation,
                sha256,
                file_bytes,
                row_count,
                byte_count,
                first_key,
                end_ts: None,
                has_partition_hashes,
            };
            anyhow::Ok((chunk, contents))
        })
        .await??;
        storage.write_file(&chunk.get_file_name(), contents).await?;
        Ok(chunk)
    }

    pub fn get_file_name(&self) -> String {
        match (self.number, self.generation) {
            (Some(number), _) => format!("chunk-{number:08}.zst"),
            (None, Some(generation)) => format!("chunk-{generation}-{}.zst", self.sha256),
            (None, None) => format!("chunk-{}.zst", self.sha256),
        }
    }

    /// Compares the file with the manifest, and passes its contents to `decode` on a blocking thread.
    pub async fn read<T: Send + 'static>(
        &self,
        storage: &Storage,
        decode: fn(Bytes) -> Result<T>,
    ) -> Result<T> {
        let (name, chunk) = (self.get_file_name(), self.clone());
        let contents = storage.read_file(&name).await?;
        let result = spawn_blocking(move || {
            chunk.check_size(contents.as_ref().map(|contents| contents.len() as u64))?;
            let contents: Bytes = contents.unwrap_or_default();
            ensure!(
                compute_sha256(&contents) == chunk.sha256,
                "its SHA-256 checksum does not match"
            );
            decode(contents)
        });
        result.await?.with_context(|| storage.describe_damage(&name))
    }

    pub async fn verify_file(&self, storage: &Storage) -> Result<()> {
        self.read(storage, |_| Ok(())).await
    }

    fn check_size(&self, actual: Option<u64>) -> Result<()> {
        let (actual, expected) = (actual.context("it is missing")?, self.file_bytes);
        ensure!(actual == expected, "its size is {actual} bytes, expected {expected}");
        Ok(())
    }
}

/// Checks that every file of `chunks` exists with its size, without reading one.
pub(super) async fn check_chunk_sizes(storage: &Storage, chunks: &[Chunk]) -> Result<()> {
    let sizes = storage.list_files("").await?;
    chunks.iter().try_for_each(|chunk| {
        let name = chunk.get_file_name();
        chunk.check_size(sizes.get(&name).copied()).with_context(|| storage.describe_damage(&name))
    })
}
