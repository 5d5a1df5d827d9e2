//! The contents of chunks and log segments: one zstd frame of rows or of transactions.
//!
//! A row is the key's length, the value's length, the key and the value. A delete has the value length
//! `u32::MAX`. A transaction is its commit timestamp (64 bits), its partition hash, the length of its
//! origin, its row count, the origin and the rows. Numbers are little-endian, and otherwise have 32 bits.
//! If the highest bit of a key's length is set, the lengths are followed by its deadline (64 bits, Unix ms).
//!
//! A frame of rows can follow a skippable frame, which earlier releases ignore. That holds a zstd frame with the
//! partition hash of each row.

use std::io::{Cursor, Read, Write};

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
/// Smaller regions share a chunk, and so a restored region. A change to one of them costs the whole chunk.
pub(super) const TARGET_CHUNK_BYTES: u64 = 256 << 10;
const TRUNCATION: &str = "a record ends after the end of its frame";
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
        self.append_record(|buffer| {
            encode_txn_header(buffer, txn.commit_ts, *partition_hash, origin, txn.mutations.len());
        })?;
        txn.mutations.iter().try_for_each(|change| {
            let deadline_ms = change.get_expiry().map(|expiry| expiry.deadline_ms);
            self.add_row(change.key(), change.value().map(|it| &it[..]), deadline_ms)
        })
    }

    pub fn add_row(
        &mut self,
        key: &[u8],
        value: Option<&[u8]>,
        deadline_ms: Option<u64>,
    ) -> Result<()> {
        self.row_count += 1;
        self.byte_count += (key.len() + value.unwrap_or_default().len()) as u64;
        self.append_record(|buffer| encode_row(buffer, key, value, deadline_ms))
    }

    /// Takes text that is no record.
    pub fn add_text(&mut self, text: &[u8]) -> Result<()> {
        self.append_record(|buffer| buffer.extend_from_slice(text))
    }

    fn append_record(&mut self, encode: impl FnOnce(&mut Vec<u8>)) -> Result<()> {
        let start = self.buffer.len();
        encode(&mut self.buffer);
        self.record_bytes += self.buffer.len() - start;
        if self.buffer.len() >= BUFFER_BYTES {
            self.compressor.write_all(&self.buffer)?;
            self.buffer.clear();
        }
        Ok(())
    }

    /// Makes the chunk begin at the start of the range that was read, which is a region's.
    pub fn set_start_key(&mut self, start: &Key) {
        if !start.is_empty() {
            self.first_key = Some(start.clone());
        }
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
    const TARGET_SEGMENT_BYTES: u64 = TARGET_CHUNK_BYTES;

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

pub(super) fn encode_txn_header(
    buffer: &mut Vec<u8>,
    commit_ts: Timestamp,
    partition_hash: u32,
    origin: &[u8],
    row_count: usize,
) {
    buffer.extend(commit_ts.0.to_le_bytes());
    let numbers = [partition_hash, origin.len() as u32, row_count as u32];
    buffer.extend_from_slice(numbers.map(u32::to_le_bytes).as_flattened());
    buffer.extend_from_slice(origin);
}

pub(super) fn encode_row(
    buffer: &mut Vec<u8>,
    key: &[u8],
    value: Option<&[u8]>,
    deadline_ms: Option<u64>,
) {
    let key_length = key.len() as u32 | deadline_ms.map_or(0, |_| DEADLINE_FLAG);
    let lengths = [key_length, value.map_or(DELETE_LENGTH, |value| value.len() as u32)];
    buffer.extend_from_slice(lengths.map(u32::to_le_bytes).as_flattened());
    buffer.extend_from_slice(deadline_ms.map(u64::to_le_bytes).as_slice().as_flattened());
    buffer.extend_from_slice(key);
    buffer.extend_from_slice(value.unwrap_or_default());
}

/// Decompresses a frame piece by piece. A key or a value shares the buffer of its piece.
pub(super) struct RecordReader {
    /// `None` after the end of the frame.
    decoder: Option<zstd::Decoder<'static, Cursor<Bytes>>>,
    records: Bytes,
}

impl RecordReader {
    pub fn new(frame: Bytes) -> Result<Self> {
        let decoder = Some(zstd::Decoder::with_buffer(Cursor::new(frame))?);
        Ok(Self { decoder, records: Bytes::new() })
    }

    /// Takes records that are not compressed.
    pub fn from_records(records: Bytes) -> Self {
        Self { decoder: None, records }
    }

    pub fn has_record(&mut self) -> Result<bool> {
        self.fill_buffer(1)?;
        Ok(!self.records.is_empty())
    }

    pub fn read_row(&mut self) -> Result<Mutation> {
        let (key_length, value_length) = (self.read_u32()?, self.read_u32()?);
        let deadline_ms = (key_length & DEADLINE_FLAG != 0).then(|| self.read_u64());
        let expiry = deadline_ms.transpose()?.map(Expiry::from_deadline_ms);
        let key = self.read_bytes(key_length & !DEADLINE_FLAG)?;
        Ok(match value_length {
            DELETE_LENGTH => Mutation::Delete { key },
            _ => Mutation::create_put(key, self.read_bytes(value_length)?, expiry),
        })
    }

    /// The header has no ID. Also returns the count of the rows that follow.
    pub fn read_txn_header(&mut self) -> Result<(Timestamp, TxnHeader, u32)> {
        let (commit_ts, partition_hash) = (Timestamp(self.read_u64()?), self.read_u32()?);
        let (origin_length, row_count) = (self.read_u32()?, self.read_u32()?);
        let origin = self.read_bytes(origin_length)?;
        Ok((commit_ts, TxnHeader { origin, partition_hash, ..TxnHeader::default() }, row_count))
    }

    pub fn read_txn(&mut self) -> Result<CommittedWrite> {
        let (commit_ts, header, row_count) = self.read_txn_header()?;
        let mutations = (0..row_count).map(|_| self.read_row()).collect::<Result<_>>()?;
        Ok(CommittedWrite::new(commit_ts, header, mutations))
    }

    pub fn read_u64(&mut self) -> Result<u64> {
        self.fill_buffer(size_of::<u64>())?;
        self.records.try_get_u64_le().context(TRUNCATION)
    }

    fn read_u32(&mut self) -> Result<u32> {
        self.fill_buffer(size_of::<u32>())?;
        self.records.try_get_u32_le().context(TRUNCATION)
    }

    fn read_bytes(&mut self, length: u32) -> Result<Bytes> {
        self.fill_buffer(length as usize)?;
        ensure!(length as usize <= self.records.len(), TRUNCATION);
        Ok(self.records.split_to(length as usize))
    }

    /// Buffers at least `min_bytes`, or the rest of the frame.
    #[inline]
    fn fill_buffer(&mut self, min_bytes: usize) -> Result<()> {
        if self.records.len() < min_bytes { self.decompress_piece(min_bytes) } else { Ok(()) }
    }

    #[cold]
    fn decompress_piece(&mut self, min_bytes: usize) -> Result<()> {
        let Some(decoder) = &mut self.decoder else { return Ok(()) };
        let mut buffer = Vec::with_capacity(self.records.len() + BUFFER_BYTES);
        buffer.extend_from_slice(&self.records);
        let piece_bytes = min_bytes.max(BUFFER_BYTES);
        if decoder.take(piece_bytes as u64).read_to_end(&mut buffer)? < piece_bytes {
            self.decoder = None;
        }
        self.records = buffer.into();
        Ok(())
    }

    fn read_all<T>(mut self, read: fn(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = Vec::new();
        while self.has_record()? {
            items.push(read(&mut self)?);
        }
        Ok(items)
    }
}

/// The rows in a chunk of a snapshot.
pub(super) struct SnapshotRows {
    reader: RecordReader,
    partition_hashes: Option<RecordReader>,
}

impl SnapshotRows {
    pub fn new(contents: Bytes) -> Result<Self> {
        let mut partition_hashes = None;
        if let Some(mut rest) = contents.strip_prefix(&SKIPPABLE_FRAME_MAGIC) {
            let length = rest.try_get_u32_le()? as usize;
            let frame =
                rest.get(..length).context("the frame of the partition hashes is truncated")?;
            partition_hashes = Some(RecordReader::new(contents.slice_ref(frame))?);
        }
        Ok(Self { reader: RecordReader::new(contents)?, partition_hashes })
    }

    fn read_row(&mut self) -> Result<Option<RestoredRow>> {
        if !self.reader.has_record()? {
            return Ok(None);
        }
        let partition_hash =
            self.partition_hashes.as_mut().map(RecordReader::read_u32).transpose()?;
        Ok(Some(RestoredRow { mutation: self.reader.read_row()?, partition_hash }))
    }
}

impl Iterator for SnapshotRows {
    type Item = Result<RestoredRow>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_row().transpose()
    }
}

pub(super) fn decode_rows(frame: Bytes) -> Result<Vec<Mutation>> {
    RecordReader::new(frame)?.read_all(RecordReader::read_row)
}

pub(super) fn decode_snapshot_rows(contents: Bytes) -> Result<Vec<RestoredRow>> {
    SnapshotRows::new(contents)?.collect()
}

/// The transactions have no IDs.
pub(super) fn decode_txns(frame: Bytes) -> Result<Vec<CommittedWrite>> {
    RecordReader::new(frame)?.read_all(RecordReader::read_txn)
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
            assert_eq!(decode_snapshot_rows(contents.clone()).unwrap(), expected);
            zstd::decode_all(&contents[..]).unwrap()
        });
        assert_eq!(contents[0], contents[1]);
    }
}
