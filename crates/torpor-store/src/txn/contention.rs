//! Counts a worker's recent conflicts for each key, in bounded memory.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use torpor_proto::inspection::{CONTENTION_WINDOW, ContendedKey, MAX_CONTENDED_KEYS};
use torpor_proto::{Key, MonotonicTime};

/// A count is too low by at most the window's total divided by this.
const MAX_COUNTED_KEYS: usize = 128;

#[derive(Default)]
pub(crate) struct ContentionCounts {
    window_start: MonotonicTime,
    current: BTreeMap<Key, u64>,
    previous: BTreeMap<Key, u64>,
}

impl ContentionCounts {
    /// The Misra-Gries algorithm: a conflict that finds no room lowers every count instead.
    pub fn record_conflict(&mut self, key: &[u8], now: MonotonicTime) {
        let age = now - self.window_start;
        if age >= CONTENTION_WINDOW {
            self.previous = std::mem::take(&mut self.current);
            self.previous.retain(|_, _| age < 2 * CONTENTION_WINDOW);
            self.window_start = now;
        }
        if let Some(count) = self.current.get_mut(key) {
            *count += 1;
        } else if self.current.len() < MAX_COUNTED_KEYS {
            // A copy, since the key may share the buffer of a large request.
            self.current.insert(Key::copy_from_slice(key), 1);
        } else {
            self.current.values_mut().for_each(|count| *count -= 1);
            self.current.retain(|_, count| *count > 0);
        }
    }

    /// Lists the keys with the most conflicts in the current and the previous window.
    pub fn list_keys(&self, now: MonotonicTime) -> Vec<ContendedKey> {
        let mut counts = BTreeMap::<Key, u64>::new();
        for (window, offset) in
            [(&self.current, Duration::ZERO), (&self.previous, CONTENTION_WINDOW)]
        {
            if now - self.window_start + offset < 2 * CONTENTION_WINDOW {
                window
                    .iter()
                    .for_each(|(key, count)| *counts.entry(key.clone()).or_default() += count);
            }
        }
        let keys =
            counts.into_iter().map(|(key, conflict_count)| ContendedKey { key, conflict_count });
        let mut keys = Vec::from_iter(keys);
        keys.sort_by_key(|key| Reverse(key.conflict_count));
        keys.truncate(MAX_CONTENDED_KEYS);
        keys
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hot_key_is_found_among_many_cold_ones_and_then_forgotten() {
        let (mut counts, now) = (ContentionCounts::default(), MonotonicTime::default());
        for index in 0..100_000_u32 {
            let key = if index % 10 == 0 { *b"hot!" } else { index.to_be_bytes() };
            counts.record_conflict(&key, now);
        }
        assert!(counts.current.len() <= MAX_COUNTED_KEYS);
        let hottest = counts.list_keys(now + CONTENTION_WINDOW).remove(0);
        assert!(hottest.key == "hot!" && hottest.conflict_count > 9000, "{hottest:?}");
        assert_eq!(counts.list_keys(now + 2 * CONTENTION_WINDOW), []);
    }
}
