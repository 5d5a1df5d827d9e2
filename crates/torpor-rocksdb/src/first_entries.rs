//! Selects the first entries of a page from sources that are not in page order.

use std::collections::BTreeMap;

/// A map that keeps only its `capacity` smallest keys.
pub struct FirstEntries<K, V> {
    pub entries: BTreeMap<K, V>,
    capacity: usize,
}

impl<K: Ord, V: Default> FirstEntries<K, V> {
    /// Keeps enough entries of at least `min_entry_bytes` to pass `byte_limit`, and one more.
    pub fn new(byte_limit: usize, min_entry_bytes: usize) -> Self {
        Self { entries: BTreeMap::new(), capacity: byte_limit / min_entry_bytes + 2 }
    }

    /// Returns the largest key that can still be kept, once there is such a limit.
    pub fn get_ceiling(&self) -> Option<&K> {
        self.entries.keys().next_back().filter(|_| self.entries.len() == self.capacity)
    }

    /// Returns the value of `key`, which is the default at first, or `None` if `key` is not kept.
    pub fn get_or_insert(&mut self, key: K) -> Option<&mut V> {
        if let Some(ceiling) = self.get_ceiling() {
            if key > *ceiling {
                return None;
            } else if !self.entries.contains_key(&key) {
                self.entries.pop_last();
            }
        }
        Some(self.entries.entry(key).or_default())
    }
}
