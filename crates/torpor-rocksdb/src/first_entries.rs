//! Selects the first entries of a page from sources that are not in page order.

use std::collections::BTreeMap;

/// A map that keeps only its smallest keys: enough to pass `byte_limit`, and one more.
pub struct FirstEntries<K, V> {
    /// Each value with its size.
    pub entries: BTreeMap<K, (V, usize)>,
    total_bytes: usize,
    byte_limit: usize,
}

impl<K: Ord, V> FirstEntries<K, V> {
    pub fn new(byte_limit: usize) -> Self {
        Self { entries: BTreeMap::new(), total_bytes: 0, byte_limit }
    }

    /// Returns the largest key that can still be kept, once there is such a limit.
    pub fn get_ceiling(&self) -> Option<&K> {
        self.entries.keys().next_back().filter(|_| self.exceeds_limit_without_last(1))
    }

    pub fn insert_entry(&mut self, key: K, value: V, entry_bytes: usize) {
        // A replaced entry never shrinks, or the ceiling could rise above a dropped key.
        let previous_bytes = self.entries.get(&key).map_or(0, |(_, bytes)| *bytes);
        self.entries.insert(key, (value, entry_bytes.max(previous_bytes)));
        self.total_bytes += entry_bytes.saturating_sub(previous_bytes);
        while self.exceeds_limit_without_last(2)
            && let Some((_, (_, bytes))) = self.entries.pop_last()
        {
            self.total_bytes -= bytes;
        }
    }

    fn exceeds_limit_without_last(&self, entry_count: usize) -> bool {
        let last_sizes = self.entries.values().rev().take(entry_count).map(|(_, bytes)| bytes);
        self.total_bytes - last_sizes.sum::<usize>() > self.byte_limit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn kept_entries_are_bounded_by_their_size() {
        let mut map = FirstEntries::new(1000);
        (0..100).rev().chain(0..100).for_each(|key| map.insert_entry(key, (), 600));
        assert!(map.entries.keys().eq(&[0, 1, 2]));
        assert_eq!(map.get_ceiling(), Some(&2));
    }
}
