//! Self-describing values: each names the write that produced it, under a checksum that also covers
//! the key. A reader can therefore verify a value without a copy of it.

use rand::distr::{Alphanumeric, Distribution};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use torpor_proto::Value;
use torpor_proto::limits::MAX_VALUE_BYTES;

use crate::byte_arena::build_bytes;
use crate::digits::{append_hex, take_hex};
use crate::workload::Values;

pub const HEADER_BYTES: usize = 52;
const CHECKSUM_DIGITS: usize = 8;

/// The CRC-32 of a key and its value. Never zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Checksum(pub u32);

impl Checksum {
    pub const NONE: Self = Self(0);
}

/// Identifies one commit request within a run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WriteId {
    pub process_index: u16,
    pub shard_index: u16,
    /// Zero in the preload. At most 48 bits.
    pub sequence: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Header {
    pub write: WriteId,
    /// The checksum of the version of this key that the transaction read, or `NONE`.
    pub predecessor: Checksum,
    /// Zero except in accounts.
    pub balance: i64,
}

/// Returns the header and checksum of `value`, or `None` unless it was written for `key`.
pub fn decode_value(key: &[u8], value: &[u8]) -> Option<(Header, Checksum)> {
    let (mut content, mut trailer) = value.split_at(value.len().checked_sub(CHECKSUM_DIGITS)?);
    let checksum = compute_checksum(key, content);
    if take_hex(&mut trailer, CHECKSUM_DIGITS)? != u64::from(checksum.0) {
        return None;
    }
    let write = WriteId {
        process_index: take_hex(&mut content, 4)? as u16,
        shard_index: take_hex(&mut content, 4)? as u16,
        sequence: take_hex(&mut content, 12)?,
    };
    let predecessor = Checksum(take_hex(&mut content, 8)? as u32);
    let balance = take_hex(&mut content, 16)? as i64;
    Some((Header { write, predecessor, balance }, checksum))
}

fn compute_checksum(key: &[u8], content: &[u8]) -> Checksum {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(key);
    hasher.update(content);
    Checksum(hasher.finalize().max(1))
}

/// Builds printable values with the workload's size distribution and compression ratio.
pub struct ValueEncoder {
    shape: Values,
    /// Random characters. Copying a slice is much faster than generating them for each value.
    entropy_pool: Vec<u8>,
}

impl ValueEncoder {
    pub fn new(shape: &Values, seed: u64) -> Self {
        let characters = Alphanumeric.sample_iter(SmallRng::seed_from_u64(seed));
        Self { shape: shape.clone(), entropy_pool: characters.take(2 * MAX_VALUE_BYTES).collect() }
    }

    pub fn get_max_bytes(&self) -> usize {
        self.shape.max_bytes
    }

    pub fn encode(&self, key: &[u8], header: &Header, rng: &mut SmallRng) -> (Value, Checksum) {
        let Values { min_bytes, mean_bytes, max_bytes, compression_ratio } = self.shape;
        let extra_bytes = rng.sample::<f64, _>(Exp1) * (mean_bytes - min_bytes) as f64;
        let value_bytes = (min_bytes + extra_bytes as usize).min(max_bytes);
        let mut checksum = Checksum::NONE;
        let value = build_bytes(value_bytes, |value| {
            append_hex(value, header.write.process_index.into(), 4);
            append_hex(value, header.write.shard_index.into(), 4);
            append_hex(value, header.write.sequence, 12);
            append_hex(value, header.predecessor.0.into(), 8);
            append_hex(value, header.balance as u64, 16);

            let random_bytes = ((value_bytes - HEADER_BYTES) as f64 / compression_ratio) as usize;
            let offset = rng.random_range(0..self.entropy_pool.len() - random_bytes);
            value.extend_from_slice(&self.entropy_pool[offset..][..random_bytes]);
            value.resize(value_bytes - CHECKSUM_DIGITS, b'.');

            checksum = compute_checksum(key, value);
            append_hex(value, checksum.0.into(), CHECKSUM_DIGITS);
        });
        (value, checksum)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decoding_rejects_any_changed_byte_and_another_key() {
        let write = WriteId { process_index: 1, shard_index: 2, sequence: 3 };
        let header = Header { write, predecessor: Checksum(4), balance: -5 };
        let encoder = ValueEncoder::new(&Values::default(), 1);
        let (value, checksum) = encoder.encode(b"key", &header, &mut SmallRng::seed_from_u64(1));
        assert_eq!(decode_value(b"key", &value), Some((header, checksum)));
        assert_eq!(decode_value(b"other", &value), None);
        for index in 0..value.len() {
            let mut corrupt_value = value.to_vec();
            corrupt_value[index] ^= 1;
            assert_eq!(decode_value(b"key", &corrupt_value), None);
            assert_eq!(decode_value(b"key", &value[..index]), None);
        }
    }

    #[test]
    fn default_sizes_have_the_configured_bounds_and_mean() {
        let encoder = ValueEncoder::new(&Values::default(), 1);
        let mut rng = SmallRng::seed_from_u64(1);
        let sizes: Vec<usize> = (0..20_000)
            .map(|_| encoder.encode(b"k", &Header::default(), &mut rng).0.len())
            .collect();
        assert_eq!((sizes.iter().min(), sizes.iter().max()), (Some(&100), Some(&1000)));
        assert!((sizes.iter().sum::<usize>() / sizes.len()).abs_diff(256) < 6);
    }
}
