//! The contents of chunks and log segments: one zstd frame of rows or of transactions.
//!
//! A row is the key's length, the value's length, the key and the value. A delete has the value length
//! `u32::MAX`. A transaction is its commit timestamp (64 bits), its partition hash, the length of its
//! origin, its row count, the origin and the rows. Numbers are little-endian, and otherwise have 32 bits.
//! If the highest bit of a key's length is set, the lengths are followed by its deadline (64 bits, Unix ms).
//!
//! A frame of rows can follow a skippable frame, which earlier releases ignore. That holds a zstd frame with the
//! partition hash of each row.

use std::io::Write;

use anyhow::{Context, Result, ensure};
use bytes::{Buf, Bytes};
use torpor_client::{CommittedWrite, Expiry, Key, Mutation, ScanRow, Timestamp};
use torpor_proto::txn::TxnHeader;

use crate::snapshot::RowEncoder;
use crate::writer::RestoredRow;

const COMPRESSION_LEVEL: i32 = 1;
const DELETE_LENGTH: u32 = u32::MAX;
const DEADLINE_FLAG: u32 = 1 << 31;
const SKIPPABLE_FRAME_MAGIC: [u8; 4] = 0x184D_2A50_u32.to_le_bytes();
/// Each call of the compressor has a cost, so small records are collected first.
const BUFFER_BYTES: usize = 128 << 10;

pub(super) struct RecordEncoder {
    compressor: zstd::Encoder<'static, Vec<u8>>,
    buffer: Vec<u8>,
    /// Only for the rows of a snapshot.
    pub first_key: Option<Key>,
    partition_hashes: Vec<u8>,
    pub row_count: u64,
    /// The bytes of keys and values.
    pub byte_count: u64,
    /// The size of the records before compression.
    pub record_bytes: usize,
}

impl RecordEncoder {
    pub fn new() -> Result<Self> {
        Ok(Self {
            compressor: zstd::Encoder::new(Vec::new(), COMPRESSION_LEVEL)?,
            buffer: Vec::new(),
            first_key: None,
            partition_hashes: Vec::new(),
            row_count: 0,
            byte_count: 0,
            record_bytes: 0,
        })
    }

    pub fn add_txn(&mut self, txn: &CommittedWrite) -> Result<()> {
        let TxnHeader { origin, partition_hash, .. } = &txn.header;
        let numbers = [*partition_hash, origin.len() as u32, txn.mutations.len() as u32];
        let numbers = numbers.map(u32::to_le_bytes);
        self.append_parts(&[&txn.commit_ts.0.to_le_bytes(), numbers.as_flattened(), origin])?;
        txn.mutations.iter().try_for_each(|change| {
            let deadline_ms = change.get_expiry().map(|expiry| expiry.deadline_ms);
            self.add_row(change.key(), change.value().map(|it| &it[..]), deadline_ms)
        })
    }

    fn add_row(
        &mut self,
        key: &[u8],
        value: Option<&[u8]>,
        deadline_ms: Option<u64>,
    ) -> Result<()> {
        let key_length = key.len() as u32 | deadline_ms.map_or(0, |_| DEADLINE_FLAG);
        let lengths = [key_length, value.map_or(DELETE_LENGTH, |value| value.len() as u32)];
        let deadline = deadline_ms.map(u64::to_le_bytes);
        let value = value.unwrap_or_default();
        self.row_count += 1;
        self.byte_count += (key.len() + value.len()) as u64;
        self.append_parts(&[
            lengths.map(u32::to_le_bytes).as_flattened(),
            deadline.as_slice().as_flattened(),
            key,
            value,
        ])
    }

    fn append_parts(&mut self, parts: &[&[u8]]) -> Result<()> {
        for part in parts {
            self.buffer.extend_from_slice(part);
            self.record_bytes += part.len();
        }
        if self.buffer.len() >= BUFFER_BYTES {
            self.compressor.write_all(&self.buffer)?;
            self.buffer.clear();
        }
        Ok(())
    }

    pub fn has_partition_hashes(&self) -> bool {
        !self.partition_hashes.is_empty()
    }

    pub fn finish_frame(mut self) -> Result<Bytes> {
        self.compressor.write_all(&self.buffer)?;
        let frame = self.compressor.finish()?;
        if self.partition_hashes.is_empty() {
            return Ok(frame.into());
        }
        let hashes = zstd::encode_all(&self.partition_hashes[..], COMPRESSION_LEVEL)?;
        let length = (hashes.len() as u32).to_le_bytes();
        Ok([&SKIPPABLE_FRAME_MAGIC[..], &length, &hashes, &frame].concat().into())
    }
}

impl RowEncoder for RecordEncoder {
    const NEEDS_PARTITION_HASHES: bool = true;

    fn add_partition_hash(&mut self, partition_hash: u32) {
        self.partition_hashes.extend(partition_hash.to_le_bytes());
    }

    fn encode_rows(&mut self, rows: &[ScanRow]) -> Result<()> {
        if let (None, Some(ScanRow { row, .. })) = (&self.first_key, rows.first()) {
            self.first_key = Some(Key::copy_from_slice(&row.key));
        }
        rows.iter().try_for_each(|ScanRow { row, .. }| {
            self.add_row(&row.key, Some(&row.value), row.expires_at_ms)
        })
    }
}

pub(super) fn decode_rows(frame: &[u8]) -> Result<Vec<Mutation>> {
    decode_frame(frame, decode_row)
}

pub(super) fn decode_snapshot_rows(contents: &[u8]) -> Result<Vec<RestoredRow>> {
    let mut hashes = None;
    if let Some(mut rest) = contents.strip_prefix(&SKIPPABLE_FRAME_MAGIC) {
        let length = rest.try_get_u32_le()? as usize;
        let frame = rest.get(..length).context("the frame of the partition hashes is truncated")?;
        hashes = Some(Bytes::from(zstd::decode_all(frame)?));
    }
    decode_frame(contents, |records| {
        let partition_hash = hashes.as_mut().map(Bytes::try_get_u32_le).transpose()?;
        Ok(RestoredRow { mutation: decode_row(records)?, partition_hash })
    })
}

/// The transactions have no IDs.
pub(super) fn decode_txns(frame: &[u8]) -> Result<Vec<CommittedWrite>> {
    decode_frame(frame, |records| {
        let (commit_ts, partition_hash) = (records.try_get_u64_le()?, records.try_get_u32_le()?);
        let (origin_length, row_count) = (records.try_get_u32_le()?, records.try_get_u32_le()?);
        let origin = take_bytes(records, origin_length)?;
        let mutations = (0..row_count).map(|_| decode_row(records)).collect::<Result<_>>()?;
        let header = TxnHeader { origin, partition_hash, ..TxnHeader::default() };
        Ok(CommittedWrite::new(Timestamp(commit_ts), header, mutations))
    })
}

fn decode_frame<T>(
    frame: &[u8],
    mut decode: impl FnMut(&mut Bytes) -> Result<T>,
) -> Result<Vec<T>> {
    let (mut records, mut items) = (Bytes::from(zstd::decode_all(frame)?), Vec::new());
    while !records.is_empty() {
        items.push(decode(&mut records)?);
    }
    Ok(items)
}

fn decode_row(records: &mut Bytes) -> Result<Mutation> {
    let (key_length, value_length) = (records.try_get_u32_le()?, records.try_get_u32_le()?);
    let deadline_ms = (key_length & DEADLINE_FLAG != 0).then(|| records.try_get_u64_le());
    let expiry = deadline_ms.transpose()?.map(Expiry::from_deadline_ms);
    let key = take_bytes(records, key_length & !DEADLINE_FLAG)?;
    Ok(match value_length {
        DELETE_LENGTH => Mutation::Delete { key },
        _ => Mutation::create_put(key, take_bytes(records, value_length)?, expiry),
    })
}

fn take_bytes(records: &mut Bytes, length: u32) -> Result<Bytes> {
    ensure!(length as usize <= records.len(), "a record ends after the end of its frame");
    Ok(records.split_to(length as usize))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn partition_hashes_are_optional_and_leave_the_frame_of_format_2_readable() {
        let contents = [None, Some(7)].map(|partition_hash| {
            let mut encoder = RecordEncoder::new().unwrap();
            encoder.add_row(b"a", Some(b"1"), None).unwrap();
            partition_hash.inspect(|hash| encoder.add_partition_hash(*hash));
            let contents = encoder.finish_frame().unwrap();
            let mutation = Mutation::Put { key: "a".into(), value: "1".into() };
            let expected = [RestoredRow { mutation, partition_hash }];
            assert_eq!(decode_snapshot_rows(&contents).unwrap(), expected);
            zstd::decode_all(&contents[..]).unwrap()
        });
        assert_eq!(contents[0], contents[1]);
    }
}
