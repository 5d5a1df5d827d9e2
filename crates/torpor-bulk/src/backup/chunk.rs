//! Chunk files: one zstd frame of mutations that are strictly ascending by key.
//!
//! A record is the key's length, the value's length, the key and the value. Lengths are 32-bit
//! little-endian, and a delete has the value length `u32::MAX`.

use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use bytes::{Buf, Bytes};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tokio::task::spawn_blocking;
use torpor_client::{Mutation, ScanRow};

use crate::Progress;
use crate::snapshot::RowEncoder;

const COMPRESSION_LEVEL: i32 = 1;
const DELETE_LENGTH: u32 = u32::MAX;
const RECORD_HEADER_BYTES: u64 = 8;
const PARALLEL_VERIFICATIONS: usize = 6;

/// A chunk's entry in the manifest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Chunk {
    /// Determines the file name.
    pub number: u64,
    pub sha256: String,
    pub file_bytes: u64,
    pub row_count: u64,
    /// The bytes of keys and values.
    pub byte_count: u64,
}

pub(super) fn compute_sha256(contents: &[u8]) -> String {
    format!("{:x}", Sha256::digest(contents))
}

fn format_file_name(number: u64) -> String {
    format!("chunk-{number:08}.zst")
}

pub(super) struct ChunkEncoder {
    compressor: zstd::Encoder<'static, Vec<u8>>,
    row_count: u64,
    byte_count: u64,
}

impl ChunkEncoder {
    pub fn new() -> Result<Self> {
        let compressor = zstd::Encoder::new(Vec::new(), COMPRESSION_LEVEL)?;
        Ok(Self { compressor, row_count: 0, byte_count: 0 })
    }

    pub fn add_record(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        let lengths = [key.len() as u32, value.map_or(DELETE_LENGTH, |value| value.len() as u32)];
        let value = value.unwrap_or_default();
        for part in [lengths.map(u32::to_le_bytes).as_flattened(), key, value] {
            self.compressor.write_all(part)?;
        }
        self.row_count += 1;
        self.byte_count += (key.len() + value.len()) as u64;
        Ok(())
    }

    /// Writes and syncs the chunk's file. It blocks.
    pub fn write_file(self, directory: &Path, number: u64) -> Result<Chunk> {
        let Self { compressor, row_count, byte_count } = self;
        let contents = compressor.finish()?;
        let path = directory.join(format_file_name(number));
        torpor_files::write_synced(&path, &contents)
            .with_context(|| format!("cannot write {}", path.display()))?;
        let (sha256, file_bytes) = (compute_sha256(&contents), contents.len() as u64);
        Ok(Chunk { number, sha256, file_bytes, row_count, byte_count })
    }
}

impl RowEncoder for ChunkEncoder {
    fn encode_rows(&mut self, rows: &[ScanRow]) -> Result<()> {
        rows.iter().try_for_each(|ScanRow { row, .. }| self.add_record(&row.key, Some(&row.value)))
    }
}

impl Chunk {
    /// Returns the file's contents if they match the manifest. It blocks.
    pub fn read_verified(&self, directory: &Path) -> Result<Vec<u8>> {
        let path = directory.join(format_file_name(self.number));
        let read_file = || {
            let (actual, expected) = (std::fs::metadata(&path)?.len(), self.file_bytes);
            ensure!(actual == expected, "its size is {actual} bytes, expected {expected}");
            let contents = std::fs::read(&path)?;
            ensure!(
                compute_sha256(&contents) == self.sha256,
                "its SHA-256 checksum does not match"
            );
            Ok(contents)
        };
        read_file().with_context(|| format!("the backup is damaged: {}", path.display()))
    }

    /// It blocks.
    pub fn read_mutations(&self, directory: &Path) -> Result<Vec<Mutation>> {
        let contents = self.read_verified(directory)?;
        let decode_records = || {
            let capacity = self.byte_count + RECORD_HEADER_BYTES * self.row_count;
            let mut records = Bytes::from(zstd::bulk::decompress(&contents, capacity as usize)?);
            let mut mutations = Vec::with_capacity(self.row_count as usize);
            while !records.is_empty() {
                mutations.push(decode_record(&mut records)?);
            }
            anyhow::Ok(mutations)
        };
        decode_records().with_context(|| format!("{} is malformed", format_file_name(self.number)))
    }
}

/// Checks the size and the checksum of every file of `chunks`.
pub(super) async fn verify_chunks(
    directory: &Path,
    chunks: Vec<Chunk>,
    progress: &Progress,
) -> Result<()> {
    progress.start_stage("Verifying", Some(chunks.iter().map(|chunk| chunk.byte_count).sum()));
    let mut tasks = stream::iter(chunks)
        .map(|chunk| {
            let directory = directory.to_owned();
            spawn_blocking(move || chunk.read_verified(&directory).map(|_| chunk))
        })
        .buffer_unordered(PARALLEL_VERIFICATIONS);
    while let Some(result) = tasks.try_next().await? {
        let chunk = result?;
        progress.add_rows(chunk.row_count, chunk.byte_count);
    }
    Ok(())
}

fn decode_record(records: &mut Bytes) -> Result<Mutation> {
    let (key_length, value_length) = (records.try_get_u32_le()?, records.try_get_u32_le()?);
    let mut take_bytes = |length: u32| {
        ensure!(length as usize <= records.len(), "a record ends after the end of the chunk");
        Ok(records.split_to(length as usize))
    };
    let key = take_bytes(key_length)?;
    Ok(match value_length {
        DELETE_LENGTH => Mutation::Delete { key },
        _ => Mutation::Put { key, value: take_bytes(value_length)? },
    })
}
