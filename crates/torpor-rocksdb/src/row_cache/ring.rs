//! Rows in the order of their insertion. Each new row overwrites the oldest ones.

use smallvec::SmallVec;
use torpor_engine::VersionRef;
use torpor_proto::expiry::Expiry;
use torpor_proto::{Timestamp, cpu_cache};

/// A position counts the bytes that were appended before a row.
pub const MAX_POSITION: u64 = (1 << 40) - 1;
/// The limit of a row's key and value together.
const MAX_ROW_BYTES: usize = 2 << 10;
/// Each row follows the size of the space that it can use.
const SPACE_FIELD_BYTES: usize = 2;
/// The commit timestamp, the lengths of the key and of the value, and the flags.
const HEADER_BYTES: usize = 13;
const EXPIRY_BYTES: usize = size_of::<Expiry>();
const MAX_ENCODED_BYTES: usize = SPACE_FIELD_BYTES + HEADER_BYTES + MAX_ROW_BYTES + EXPIRY_BYTES;
const HAS_VERSION: u8 = 1;
const HAS_VALUE: u8 = 2;
/// The expiry then follows the value.
const HAS_EXPIRY: u8 = 4;
/// A ring has between one and two times as many segments, unless it is small.
const SEGMENT_COUNT: usize = 16;
const MIN_SEGMENT_BYTES: usize = 8 << 10;
/// About one row.
const PREFETCHED_BYTES: usize = 320;

#[derive(Clone, Copy)]
pub struct Row<'a> {
    pub key: &'a [u8],
    /// `None` if the key has no version.
    pub version: Option<VersionRef<'a>>,
}

pub struct Ring {
    /// They are allocated as the ring fills. No row spans two.
    segments: Vec<Box<[u8]>>,
    segment_count: u32,
    segment_bits: u32,
    end_position: u64,
}

impl<'a> Row<'a> {
    /// Ignores the bytes that follow the row.
    pub fn decode(bytes: &'a [u8]) -> Self {
        let (header, rest) = bytes.split_first_chunk::<HEADER_BYTES>().expect("a row has a header");
        let [commit_ts @ .., key_low, key_high, value_low, value_high, flags] = *header;
        let (key, rest) = rest.split_at(u16::from_le_bytes([key_low, key_high]).into());
        let (value, rest) = rest.split_at(u16::from_le_bytes([value_low, value_high]).into());
        let expiry = rest.first_chunk().filter(|_| flags & HAS_EXPIRY != 0);
        let version = (flags & HAS_VERSION != 0).then(|| VersionRef {
            commit_ts: Timestamp(u64::from_le_bytes(commit_ts)),
            value: (flags & HAS_VALUE != 0).then_some(value),
            expiry: expiry.copied().map(Expiry::from_bytes),
        });
        Self { key, version }
    }

    fn get_value(self) -> Option<&'a [u8]> {
        self.version?.value
    }

    fn get_expiry(self) -> Option<Expiry> {
        self.version?.expiry
    }

    fn count_user_bytes(self) -> usize {
        self.key.len() + self.get_value().map_or(0, <[u8]>::len)
    }

    fn count_encoded_bytes(self) -> usize {
        HEADER_BYTES + self.count_user_bytes() + self.get_expiry().map_or(0, |_| EXPIRY_BYTES)
    }

    fn encode_into(self, output: &mut [u8]) {
        let value = self.get_value().unwrap_or_default();
        let (header, rest) = output.split_at_mut(HEADER_BYTES);
        header[..8].copy_from_slice(&self.version.map_or(0, |it| it.commit_ts.0).to_le_bytes());
        header[8..10].copy_from_slice(&(self.key.len() as u16).to_le_bytes());
        header[10..12].copy_from_slice(&(value.len() as u16).to_le_bytes());
        header[12] = self.version.map_or(0, |_| HAS_VERSION)
            | self.get_value().map_or(0, |_| HAS_VALUE)
            | self.get_expiry().map_or(0, |_| HAS_EXPIRY);
        let (key, rest) = rest.split_at_mut(self.key.len());
        key.copy_from_slice(self.key);
        rest[..value.len()].copy_from_slice(value);
        if let Some(expiry) = self.get_expiry() {
            rest[value.len()..][..EXPIRY_BYTES].copy_from_slice(&expiry.to_bytes());
        }
    }
}

impl Ring {
    pub fn new(memory_bytes: usize) -> Self {
        let segment_bits = (memory_bytes / SEGMENT_COUNT).max(MIN_SEGMENT_BYTES).ilog2();
        let segment_count = (memory_bytes >> segment_bits).max(1) as u32;
        Self { segments: Vec::new(), segment_count, segment_bits, end_position: 0 }
    }

    fn get_capacity(&self) -> u64 {
        u64::from(self.segment_count) << self.segment_bits
    }

    /// Returns whether the next row overwrites none.
    pub fn has_free_space(&self) -> bool {
        self.end_position + 2 * MAX_ENCODED_BYTES as u64 <= self.get_capacity()
    }

    /// Returns whether no byte of the row at `position` has been overwritten.
    pub fn contains(&self, position: u64) -> bool {
        self.end_position - position <= self.get_capacity()
    }

    /// Returns whether the row is in the oldest third.
    pub fn is_expiring(&self, position: u64) -> bool {
        3 * (self.end_position - position) > 2 * self.get_capacity()
    }

    /// Returns whether the next position can exceed [`MAX_POSITION`].
    pub fn is_exhausted(&self) -> bool {
        self.end_position + MAX_ENCODED_BYTES as u64 > MAX_POSITION
    }

    /// The caller must discard all earlier positions.
    pub fn clear(&mut self) {
        self.end_position = 0;
    }

    #[cfg(test)]
    pub fn skip_to(&mut self, position: u64) {
        let segment = vec![0; 1 << self.segment_bits].into();
        self.segments.resize(self.segment_count as usize, segment);
        self.end_position = position;
    }

    /// Returns a segment's index, and an offset in it.
    fn split_position(&self, position: u64) -> (usize, usize) {
        let index = (position >> self.segment_bits) as u32 % self.segment_count;
        (index as usize, position as usize & ((1 << self.segment_bits) - 1))
    }

    /// Returns the rest of the segment, which is empty before its allocation.
    fn get_bytes(&self, position: u64) -> &[u8] {
        let (index, offset) = self.split_position(position);
        self.segments.get(index).map_or(&[], |segment| &segment[offset..])
    }

    /// The ring must contain `position`.
    pub fn get_row(&self, position: u64) -> Row<'_> {
        Row::decode(&self.get_bytes(position)[SPACE_FIELD_BYTES..])
    }

    pub fn copy_row(&self, position: u64) -> SmallVec<[u8; 2 * MAX_ROW_BYTES]> {
        let bytes = &self.get_bytes(position)[SPACE_FIELD_BYTES..];
        SmallVec::from_slice(&bytes[..Row::decode(bytes).count_encoded_bytes()])
    }

    pub fn prefetch_row(&self, position: u64) {
        let bytes = self.get_bytes(position);
        cpu_cache::prefetch(&bytes[..bytes.len().min(PREFETCHED_BYTES)]);
    }

    /// Returns whether `row` has fitted into the space of the row at `position`, which the ring must contain.
    pub fn overwrite_row(&mut self, position: u64, row: Row) -> bool {
        let (index, offset) = self.split_position(position);
        let (field, space) = self.segments[index][offset..].split_at_mut(SPACE_FIELD_BYTES);
        let fits = row.count_user_bytes() <= MAX_ROW_BYTES
            && row.count_encoded_bytes() <= u16::from_le_bytes([field[0], field[1]]).into();
        if fits {
            row.encode_into(space);
        }
        fits
    }

    /// Returns the row's position, or `None` if it is too large.
    pub fn append_row(&mut self, row: Row) -> Option<u64> {
        if row.count_user_bytes() > MAX_ROW_BYTES {
            return None;
        }
        let (space_bytes, segment_bytes) = (row.count_encoded_bytes(), 1 << self.segment_bits);
        let row_bytes = SPACE_FIELD_BYTES + space_bytes;
        let mut position = self.end_position;
        if self.split_position(position).1 + row_bytes > segment_bytes {
            position = position.next_multiple_of(segment_bytes as u64);
        }
        let (index, offset) = self.split_position(position);
        if index == self.segments.len() {
            self.segments.push(vec![0; segment_bytes].into());
        }
        let (field, space) = self.segments[index][offset..].split_at_mut(SPACE_FIELD_BYTES);
        field.copy_from_slice(&(space_bytes as u16).to_le_bytes());
        row.encode_into(space);
        self.end_position = position + row_bytes as u64;
        Some(position)
    }
}
