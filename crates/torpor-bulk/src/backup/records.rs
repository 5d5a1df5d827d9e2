//! The contents of chunks and log segments: zstd frames of [rows](torpor_engine::rows) or of transactions.
//!
//! A transaction is its commit timestamp (64 bits), its partition hash, the length of its origin, its row
//! count, the origin and the rows. Numbers are little-endian, and otherwise have 32 bits.

use std::io::Write;

use anyhow::{Context, Result};
use bytes::{Buf, BufMut, Bytes};
use torpor_client::{CommittedWrite, Key, Mutation, ScanRow, Timestamp};
use torpor_engine::rows::{COMPRESSION_LEVEL, RowRef};
use torpor_proto::limits::MAX_TXN_BYTES;
use torpor_proto::table::{MAX_TABLE_BYTES, MAX_TABLE_ROWS};
use torpor_proto::txn::TxnHeader;

use crate::snapshot::RowEncoder;

/// Each call of the compressor has a cost, so small records are collected first.
const BUFFER_BYTES: usize = 128 << 10;
/// A snapshot's frame ends this far below the limits of a table, which leaves room for the largest row.
const FRAME_MARGIN_BYTES: usize = 3 << 19;

pub(super) struct RecordEncoder {
    compressor: zstd::Encoder<'static, Vec<u8>>,
    buffer: Vec<u8>,
    /// `row_count`, `record_bytes` and the compressed size at the start of the open frame.
    frame_start: (u64, usize, usize),
    /// Only for the rows of a snapshot.
    pub first_key: Option<Key>,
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
            frame_start: (0, 0, 0),
            first_key: None,
            row_count: 0,
            byte_count: 0,
            record_bytes: 0,
        })
    }

    pub fn add_txn(&mut self, txn: &CommittedWrite) -> Result<()> {
        let TxnHeader { origin, partition_hash, .. } = &txn.header;
        let numbers = [*partition_hash, origin.len() as u32, txn.mutations.len() as u32];
        self.append_record(|buffer| {
            buffer.put_u64_le(txn.commit_ts.0);
            numbers.into_iter().for_each(|number| buffer.put_u32_le(number));
            buffer.put_slice(origin);
        })?;
        txn.mutations.iter().try_for_each(|change| self.add_row(RowRef::from_mutation(change)))
    }

    fn add_row(&mut self, row: RowRef) -> Result<()> {
        self.row_count += 1;
        self.byte_count += row.count_bytes() as u64;
        self.append_record(|buffer| row.encode_into(buffer))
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

    /// Starts another frame if a further row might not fit into one table with the open frame's.
    fn limit_frame(&mut self) -> Result<()> {
        let (row_count, record_bytes, compressed_bytes) = self.frame_start;
        if self.row_count - row_count < MAX_TABLE_ROWS as u64
            && self.record_bytes - record_bytes + FRAME_MARGIN_BYTES < MAX_TABLE_BYTES
            && self.compressor.get_ref().len() - compressed_bytes + FRAME_MARGIN_BYTES
                < MAX_TXN_BYTES
        {
            return Ok(());
        }
        self.compressor.write_all(&std::mem::take(&mut self.buffer))?;
        self.compressor.do_finish()?;
        let frames = std::mem::take(self.compressor.get_mut());
        self.frame_start = (self.row_count, self.record_bytes, frames.len());
        self.compressor = zstd::Encoder::new(frames, COMPRESSION_LEVEL)?;
        Ok(())
    }

    pub fn finish_frame(mut self) -> Result<Bytes> {
        self.compressor.write_all(&self.buffer)?;
        Ok(self.compressor.finish()?.into())
    }
}

impl RowEncoder for RecordEncoder {
    fn encode_rows(&mut self, rows: &[ScanRow]) -> Result<()> {
        if let (None, Some(ScanRow { row, .. })) = (&self.first_key, rows.first()) {
            self.first_key = Some(Key::copy_from_slice(&row.key));
        }
        rows.iter().try_for_each(|ScanRow { row, .. }| {
            self.limit_frame()?;
            let (key, value) = (&row.key[..], Some(&row.value[..]));
            self.add_row(RowRef { key, value, deadline_ms: row.expires_at_ms })
        })
    }
}

pub(super) fn split_frames(contents: &Bytes) -> Result<Vec<Bytes>> {
    let (mut remaining, mut frames) = (contents.clone(), Vec::new());
    while !remaining.is_empty() {
        let frame_bytes = zstd::zstd_safe::find_frame_compressed_size(&remaining);
        frames.push(remaining.split_to(frame_bytes.ok().context("it has a malformed frame")?));
    }
    Ok(frames)
}

/// Decompressing in one call is faster, and needs a bound of the size.
pub(super) fn decompress_frame(frame: &[u8]) -> Result<Bytes> {
    Ok(zstd::bulk::decompress(frame, MAX_TABLE_BYTES).or_else(|_| zstd::decode_all(frame))?.into())
}

pub(super) fn decode_rows(frames: &Bytes) -> Result<Vec<Mutation>> {
    decode_mutations(&zstd::decode_all(&frames[..])?.into())
}

pub(super) fn decode_mutations(rows: &Bytes) -> Result<Vec<Mutation>> {
    decode_records(rows, |remaining| Ok(RowRef::decode(remaining)?.create_mutation(rows)))
}

/// The transactions have no IDs.
pub(super) fn decode_txns(frames: &Bytes) -> Result<Vec<CommittedWrite>> {
    let buffer = Bytes::from(zstd::decode_all(&frames[..])?);
    decode_records(&buffer, |records| {
        let (commit_ts, partition_hash) = (records.try_get_u64_le()?, records.try_get_u32_le()?);
        let (origin_length, row_count) = (records.try_get_u32_le()?, records.try_get_u32_le()?);
        let origin = records.split_off(..origin_length as usize);
        let origin = buffer.slice_ref(origin.context("an origin ends after the end of its frame")?);
        let decode_row = |_| Ok(RowRef::decode(records)?.create_mutation(&buffer));
        let mutations = (0..row_count).map(decode_row).collect::<Result<_>>()?;
        let header = TxnHeader { origin, partition_hash, ..TxnHeader::default() };
        Ok(CommittedWrite::new(Timestamp(commit_ts), header, mutations))
    })
}

fn decode_records<T>(
    mut records: &[u8],
    decode: impl Fn(&mut &[u8]) -> Result<T>,
) -> Result<Vec<T>> {
    let mut items = Vec::new();
    while !records.is_empty() {
        items.push(decode(&mut records)?);
    }
    Ok(items)
}
