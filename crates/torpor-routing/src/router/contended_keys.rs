//! The keys on which a router's transactions have recently conflicted.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use torpor_proto::MonotonicTime;

const SLOT_COUNT: usize = 1024;
const RETENTION_SECONDS: u32 = 60;

/// A direct-mapped cache. Each slot holds a key's hash, and the second at which it expires. A wrong
/// answer costs one conflict or one reservation.
pub(crate) struct ContendedKeys([AtomicU64; SLOT_COUNT]);

fn get_second(time: MonotonicTime) -> u32 {
    (time.0 / 1_000_000) as u32
}

impl Default for ContendedKeys {
    fn default() -> Self {
        Self([const { AtomicU64::new(0) }; SLOT_COUNT])
    }
}

impl ContendedKeys {
    fn find_slot(&self, key: &[u8]) -> (&AtomicU64, u64) {
        let hash = crc32fast::hash(key);
        (&self.0[hash as usize % SLOT_COUNT], hash.into())
    }

    pub fn insert(&self, key: &[u8], now: MonotonicTime) {
        let (slot, hash) = self.find_slot(key);
        slot.store(hash << 32 | u64::from(get_second(now) + RETENTION_SECONDS), Relaxed);
    }

    pub fn remove(&self, key: &[u8]) {
        self.find_slot(key).0.store(0, Relaxed);
    }

    pub fn contains(&self, key: &[u8], now: MonotonicTime) -> bool {
        let (slot, hash) = self.find_slot(key);
        let content = slot.load(Relaxed);
        content >> 32 == hash && content as u32 > get_second(now)
    }
}
