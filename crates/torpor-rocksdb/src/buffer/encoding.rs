//! Encodes the versions and the retry records of one batch as they will be flushed, into one allocation.

use torpor_engine::WriteBatch;

use super::tree::Entry;
use crate::format::{VersionEncoder, append_retry_key, append_version_key, encode_retry_value};
use crate::options::estimate_table_index_bytes;

/// What the encoding adds to a key and a value or an outcome, unless the key has zero bytes.
const VERSION_OVERHEAD_BYTES: usize = 44;
const RETRY_RECORD_OVERHEAD_BYTES: usize = 60;
/// A leaf's vector is about two thirds full.
const INDEX_ENTRY_BYTES: usize = size_of::<Entry>() * 3 / 2;
/// A batch's element in the arena's lists, which are half empty.
const CHUNK_OVERHEAD_BYTES: usize = 64;

/// The size of one entry.
pub struct Extent {
    pub key_length: usize,
    /// Includes the key.
    pub length: usize,
}

pub struct EncodedBatch {
    /// The entries, without gaps.
    pub bytes: Vec<u8>,
    pub extents: Vec<Extent>,
}

impl EncodedBatch {
    pub fn new(batch: &WriteBatch, flush_number: u64) -> Self {
        let (mut byte_count, mut entry_count) =
            (0, batch.retry_records.len() + batch.commits.len());
        for write in batch.list_writes() {
            let header_bytes = write.get_header().origin.len() + VERSION_OVERHEAD_BYTES;
            for mutation in write.list_mutations() {
                let expiry_bytes = mutation.get_expiry().map_or(0, |it| size_of_val(&it));
                byte_count += mutation.count_bytes() + header_bytes + expiry_bytes;
                entry_count += 1;
            }
        }
        for record in batch.list_retry_records() {
            byte_count += record.anchor_key.len() + RETRY_RECORD_OVERHEAD_BYTES;
        }
        let (bytes, extents) = (Vec::with_capacity(byte_count), Vec::with_capacity(entry_count));
        let (mut encoded, mut encoder) =
            (Self { bytes, extents }, VersionEncoder::new(flush_number));
        for write in batch.list_writes() {
            encoder.set_header(write.get_header());
            for mutation in write.list_mutations() {
                encoded.append_entry(
                    |bytes| append_version_key(mutation.key(), write.get_commit_ts(), bytes),
                    |bytes| encoder.append_version(mutation, bytes),
                );
            }
        }
        for record in batch.list_retry_records() {
            encoded.append_entry(
                |bytes| append_retry_key(&record, bytes),
                |bytes| encode_retry_value(&record, bytes),
            );
        }
        if encoded.bytes.capacity() > byte_count {
            encoded.bytes.shrink_to_fit();
        }
        encoded
    }

    fn append_entry(
        &mut self,
        append_key: impl FnOnce(&mut Vec<u8>),
        append_value: impl FnOnce(&mut Vec<u8>),
    ) {
        let start = self.bytes.len();
        append_key(&mut self.bytes);
        let key_length = self.bytes.len() - start;
        append_value(&mut self.bytes);
        self.extents.push(Extent { key_length, length: self.bytes.len() - start });
    }

    /// Includes the allocator's rounding, the buffer's index, and the index that the flush will build.
    pub fn count_memory_bytes(&self) -> usize {
        let count_index_bytes =
            |it: &Extent| INDEX_ENTRY_BYTES + estimate_table_index_bytes(it.key_length, it.length);
        CHUNK_OVERHEAD_BYTES
            + self.bytes.capacity() / 8 * 9
            + self.extents.iter().map(count_index_bytes).sum::<usize>()
    }
}
