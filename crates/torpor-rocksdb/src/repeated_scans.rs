//! Tells the scans that an application repeats from those of an export, a backup or a verification.
//!
//! Both read at a fixed timestamp. A scan counts as repeated if a short one of the same range has ended so
//! recently that everything scanned since then fits into a part of the block cache.

use std::hash::BuildHasher;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::quality::RandomState;

use crate::format::Bounds;
use crate::options::BLOCK_BYTES;

/// The part of the block cache that repeated scans can claim in one round.
const CACHE_DIVISOR: usize = 2;
const MAX_SLOT_COUNT: usize = 16 << 10;
/// A slot has the upper bits of a range's hash, and the lower bits of `block_count`.
const COUNT_MASK: u64 = u32::MAX as u64;

pub struct RepeatedScans {
    slots: Vec<AtomicU64>,
    /// The blocks that all recorded scans have read.
    block_count: AtomicU64,
    max_distance: u64,
    hasher: RandomState,
}

impl RepeatedScans {
    pub fn new(block_cache_bytes: usize) -> Self {
        let max_distance = block_cache_bytes / CACHE_DIVISOR / BLOCK_BYTES;
        let slot_count = (4 * max_distance).clamp(1, MAX_SLOT_COUNT);
        Self {
            slots: (0..slot_count).map(|_| AtomicU64::new(0)).collect(),
            block_count: AtomicU64::new(0),
            max_distance: max_distance as u64,
            hasher: RandomState::default(),
        }
    }

    /// Also returns the range's tag.
    fn find_slot(&self, bounds: &Bounds) -> (&AtomicU64, u64) {
        let hash = self.hasher.hash_one((&bounds.start[..], &bounds.end[..]));
        (&self.slots[(hash & COUNT_MASK) as usize % self.slots.len()], hash & !COUNT_MASK)
    }

    pub fn is_repeated(&self, bounds: &Bounds) -> bool {
        let (slot, tag) = self.find_slot(bounds);
        let slot = slot.load(Relaxed);
        let distance = self.block_count.load(Relaxed).wrapping_sub(slot) & COUNT_MASK;
        slot & !COUNT_MASK == tag && distance <= self.max_distance
    }

    /// A scan that is not `is_short` only increases the distance of the others.
    pub fn record_scan(&self, bounds: &Bounds, byte_count: usize, is_short: bool) {
        let start_count =
            self.block_count.fetch_add(byte_count.div_ceil(BLOCK_BYTES) as u64, Relaxed);
        if is_short {
            let (slot, tag) = self.find_slot(bounds);
            slot.store(tag | start_count & COUNT_MASK, Relaxed);
        }
    }
}
