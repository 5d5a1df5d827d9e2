//! A Bloom filter of the rows in a write buffer. Most lookups are of rows or retry records that it lacks.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use torpor_proto::cpu_cache;

const ROWS_PER_WORD: usize = 6;
const MIN_WORD_COUNT: usize = 1 << 10;

pub struct RowFilter {
    words: Vec<AtomicU64>,
}

impl RowFilter {
    pub fn new(expected_row_count: usize) -> Self {
        let word_count = (expected_row_count / ROWS_PER_WORD).max(MIN_WORD_COUNT);
        Self { words: (0..word_count).map(|_| AtomicU64::new(0)).collect() }
    }

    /// Also returns the row's bits in that word.
    fn find_word(&self, row_hash: u32) -> (&AtomicU64, u64) {
        /// The golden ratio, which makes the bits independent of the word.
        const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
        let bits = u64::from(row_hash).wrapping_mul(MULTIPLIER);
        let mask = [46, 52, 58].iter().fold(0, |mask, shift| mask | 1 << (bits >> shift & 63));
        (&self.words[((u64::from(row_hash) * self.words.len() as u64) >> 32) as usize], mask)
    }

    pub fn prefetch_row(&self, row_hash: u32) {
        cpu_cache::prefetch(self.find_word(row_hash).0);
    }

    pub fn insert_row(&self, row_hash: u32) {
        let (word, mask) = self.find_word(row_hash);
        word.fetch_or(mask, Relaxed);
    }

    pub fn may_have_row(&self, row_hash: u32) -> bool {
        let (word, mask) = self.find_word(row_hash);
        word.load(Relaxed) & mask == mask
    }
}
