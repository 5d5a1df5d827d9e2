//! The encoding of a batch. All integers are little-endian.
//!
//! ```text
//! batch   = header body
//! header  = body_bytes:u32 body_checksum:u32 zero_sector_count:u32 header_checksum:u32
//! body    = record* padding
//! record  = stream:u8 length:u32 byte*
//! padding = 0xff+                      up to a multiple of 16 bytes
//! ```
//!
//! A header with an empty body is the sync marker. The next batch overwrites it.

use crate::Stream;
use crate::disk::SECTOR_BYTES;

/// Also the alignment of batches, so a header never spans two sectors.
pub(crate) const HEADER_BYTES: usize = 16;
pub(crate) const MAX_BATCH_BYTES: usize = 1 << 30;
const PADDING: u8 = 0xff;
/// A larger buffer is released after its batch, so that one burst does not pin memory.
const RETAINED_BUFFER_BYTES: usize = 4 << 20;

/// Where a header is stored. Its checksum covers this, so that neither a header from another file
/// nor one inside a record is valid.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Location {
    pub salt: u32,
    pub offset: u64,
}

impl Location {
    pub fn add_bytes(self, byte_count: usize) -> Self {
        Self { offset: self.offset + byte_count as u64, ..self }
    }

    fn compute_checksum(self, fields: [u32; 3]) -> u32 {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.salt);
        hasher.update(&self.offset.to_le_bytes());
        hasher.update(fields.map(u32::to_le_bytes).as_flattened());
        hasher.finalize()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Header {
    body_bytes: u32,
    body_checksum: u32,
    zero_sector_count: u32,
}

impl Header {
    pub fn encode_sync_marker(location: Location) -> [u8; HEADER_BYTES] {
        Self::default().encode(location)
    }

    fn encode(self, location: Location) -> [u8; HEADER_BYTES] {
        let fields = [self.body_bytes, self.body_checksum, self.zero_sector_count];
        // The lowest bit is set so that unwritten zeros are never a valid header.
        let words = [fields[0], fields[1], fields[2], location.compute_checksum(fields) | 1];
        std::array::from_fn(|index| words[index / 4].to_le_bytes()[index % 4])
    }

    pub fn decode(bytes: &[u8; HEADER_BYTES], location: Location) -> Option<Self> {
        let (words, _) = bytes.as_chunks();
        let [body_bytes, body_checksum, zero_sector_count, checksum] =
            std::array::from_fn(|index| u32::from_le_bytes(words[index]));
        let header = Self { body_bytes, body_checksum, zero_sector_count };
        let is_valid = checksum != 0
            && header.get_body_bytes() <= MAX_BATCH_BYTES
            && header.get_body_bytes().is_multiple_of(HEADER_BYTES)
            && zero_sector_count as usize <= header.get_body_bytes() / SECTOR_BYTES
            && header.encode(location) == *bytes;
        is_valid.then_some(header)
    }

    pub fn get_body_bytes(self) -> usize {
        self.body_bytes as usize
    }

    pub fn is_sync_marker(self) -> bool {
        self.body_bytes == 0
    }

    pub fn is_body_valid(self, body: &[u8]) -> bool {
        !self.is_sync_marker() && crc32fast::hash(body) == self.body_checksum
    }

    /// Returns whether an incomplete write over zeros can explain the invalid `body`.
    pub fn is_body_torn(self, body: &[u8], location: Location) -> bool {
        body.last() == Some(&0) || count_zero_sectors(body, location) > self.zero_sector_count
    }
}

/// Counts the all-zero sectors within the `body` of the batch at `location`. A partial first
/// sector also holds the header, and a partial last one the padding, so their loss shows there.
fn count_zero_sectors(body: &[u8], location: Location) -> u32 {
    let body_offset = location.add_bytes(HEADER_BYTES).offset;
    let first_index = body_offset.next_multiple_of(SECTOR_BYTES as u64) - body_offset;
    let (sectors, _) = body.get(first_index as usize..).unwrap_or_default().as_chunks();
    sectors.iter().filter(|sector| **sector == [0; SECTOR_BYTES]).count() as u32
}

/// Accumulates the records of the next batch.
#[derive(Debug)]
pub(crate) struct BatchBuilder {
    /// Starts with space for the header.
    buffer: Vec<u8>,
}

impl BatchBuilder {
    pub fn new() -> Self {
        Self { buffer: vec![0; HEADER_BYTES] }
    }

    pub fn get_record_bytes(&self) -> usize {
        self.buffer.len() - HEADER_BYTES
    }

    pub fn append(&mut self, stream: Stream, record: &[u8]) {
        self.buffer.push(stream as u8);
        // A length that overflows also exceeds `MAX_BATCH_BYTES`, so it is never written.
        self.buffer.extend_from_slice(&(record.len() as u32).to_le_bytes());
        self.buffer.extend_from_slice(record);
    }

    /// Returns the encoded batch. The records must total less than [`MAX_BATCH_BYTES`].
    pub fn finish(&mut self, location: Location) -> &[u8] {
        self.buffer.resize((self.buffer.len() + 1).next_multiple_of(HEADER_BYTES), PADDING);
        let (header_bytes, body) = self.buffer.split_at_mut(HEADER_BYTES);
        let header = Header {
            body_bytes: body.len() as u32,
            body_checksum: crc32fast::hash(body),
            zero_sector_count: count_zero_sectors(body, location),
        };
        header_bytes.copy_from_slice(&header.encode(location));
        &self.buffer
    }

    /// Returns the result of [`Self::finish`] again.
    pub fn get_bytes(&self) -> &[u8] {
        &self.buffer
    }

    pub fn clear(&mut self) {
        self.buffer.truncate(HEADER_BYTES);
        self.buffer.shrink_to(RETAINED_BUFFER_BYTES);
    }
}

/// Removes the first record from `body`, and returns `None` at the padding.
pub(crate) fn take_record<'a>(body: &mut &'a [u8]) -> Result<Option<(Stream, &'a [u8])>, String> {
    let (tag, remainder) = match body.split_first() {
        Some((&PADDING, _)) => return Ok(None),
        Some((&tag, remainder)) => (tag, remainder),
        None => return Err("the batch has no padding".into()),
    };
    let stream = Stream::from_repr(tag).ok_or_else(|| format!("unknown stream {tag}"))?;
    let (record, remainder) = remainder
        .split_first_chunk()
        .and_then(|(length, bytes)| bytes.split_at_checked(u32::from_le_bytes(*length) as usize))
        .ok_or("a record extends past the end of its batch")?;
    *body = remainder;
    Ok(Some((stream, record)))
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Checksums keep random files from reaching this decoder, so it is fuzzed directly.
    #[test]
    fn take_record_consumes_or_rejects_arbitrary_bytes() {
        let mut random = SmallRng::seed_from_u64(0);
        let mut record_count = 0;
        for _ in 0..200_000 {
            let bytes: Vec<u8> = (0..random.random_range(0..32))
                .map(|_| [0, 0, 0, 0, 1, 2, PADDING, random.random()][random.random_range(0..8)])
                .collect();
            let mut body = bytes.as_slice();
            let mut consumed_bytes = 0;
            while let Ok(Some((_, record))) = take_record(&mut body) {
                record_count += 1;
                consumed_bytes += 5 + record.len();
            }
            assert_eq!(consumed_bytes + body.len(), bytes.len());
        }
        assert!(record_count > 1000, "decoded only {record_count} records");
    }
}
