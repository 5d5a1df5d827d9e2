//! The keys and transaction IDs of one recording.

use bytes::Bytes;
use rand::Rng;
use torpor_client::KeyRange;

use crate::history::{Span, TxnNumber};

pub const KEYS_PER_RANGE: usize = 3;

/// A few keys in each of the first ranges of a cluster that was pre-split at `<prefix><i>`. They
/// contain a random run ID, so recordings share regions but never keys.
pub struct KeySpace {
    run_id: u64,
    run_tag: String,
    /// Ascending.
    pub keys: Vec<String>,
}

impl KeySpace {
    pub fn new(prefix: &str, range_count: usize) -> Self {
        let run_id: u64 = rand::random();
        let run_tag = format!("/{run_id:016x}/");
        let format_key = |index| {
            format!("{prefix}{:010}{run_tag}{}", index / KEYS_PER_RANGE, index % KEYS_PER_RANGE)
        };
        let keys = (0..range_count * KEYS_PER_RANGE).map(format_key).collect();
        Self { run_id, run_tag, keys }
    }

    pub fn is_own_key(&self, key: &str) -> bool {
        key.contains(&self.run_tag)
    }

    /// Returns the span from the key at `first_index` through at most `key_count` keys.
    pub fn build_span(&self, first_index: usize, key_count: usize) -> Span {
        let last_key = &self.keys[(first_index + key_count).min(self.keys.len()) - 1];
        Span { start: self.keys[first_index].clone(), end: Span::from_key(last_key).end }
    }

    pub fn build_whole_span(&self) -> Span {
        self.build_span(0, self.keys.len())
    }

    /// Four ranges are contended, and most are written so rarely that they hibernate in between.
    pub fn choose_skewed_index(&self, rng: &mut impl Rng) -> usize {
        let range_count = match rng.random_range(0..100) {
            0..70 => 4,
            70..98 => 16,
            _ => self.keys.len(),
        };
        rng.random_range(0..self.keys.len().min(range_count * KEYS_PER_RANGE))
    }

    pub fn encode_txn_id(&self, txn: TxnNumber) -> [u8; 16] {
        (u128::from(self.run_id) << 64 | u128::from(txn)).to_be_bytes()
    }

    pub fn decode_txn_id(&self, id: &[u8]) -> Option<TxnNumber> {
        let number = id.strip_prefix(&self.run_id.to_be_bytes())?;
        Some(u64::from_be_bytes(number.try_into().ok()?))
    }
}

pub fn encode_text(text: &str) -> Bytes {
    Bytes::copy_from_slice(text.as_bytes())
}

pub fn decode_text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into_owned()
}

pub fn encode_span(span: &Span) -> KeyRange {
    KeyRange::new(encode_text(&span.start), encode_text(&span.end))
}

pub fn decode_span(range: &KeyRange) -> Span {
    Span { start: decode_text(&range.start), end: decode_text(&range.end) }
}
