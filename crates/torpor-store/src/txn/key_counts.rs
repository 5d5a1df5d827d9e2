//! Counts a leader's queued and unapplied writes by key hash. A collision only costs a wait or a search.

use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::read::hash_key;

/// With the other fields, they fill one cache line.
const INLINE_LENGTH: usize = 13;

/// The hashes of one proposal's keys.
pub(super) struct KeyHashes(SmallVec<[u32; 4]>);

impl KeyHashes {
    pub fn from_keys<'a>(keys: impl Iterator<Item = &'a [u8]>) -> Self {
        Self(keys.map(hash_key).collect())
    }
}

/// A multiset. Most leaders have a few writes in flight, which need no hash table.
#[derive(Default)]
pub(super) struct KeyCounts {
    inline_hashes: [u32; INLINE_LENGTH],
    inline_length: u32,
    /// Is not empty.
    other_counts: Option<Box<FxHashMap<u32, u32>>>,
}

impl KeyCounts {
    fn get_inline_hashes(&self) -> &[u32] {
        &self.inline_hashes[..self.inline_length as usize]
    }

    pub fn is_empty(&self) -> bool {
        self.inline_length == 0 && self.other_counts.is_none()
    }

    pub fn contains_hash(&self, hash: u32) -> bool {
        self.get_inline_hashes().contains(&hash)
            || self.other_counts.as_ref().is_some_and(|counts| counts.contains_key(&hash))
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        !self.is_empty() && self.contains_hash(hash_key(key))
    }

    pub fn count_writes(&self, key: &[u8]) -> u32 {
        let hash = hash_key(key);
        let other_count = self.other_counts.as_ref().and_then(|counts| counts.get(&hash).copied());
        let inline_count = self.get_inline_hashes().iter().filter(|it| **it == hash).count();
        inline_count as u32 + other_count.unwrap_or(0)
    }

    pub fn add(&mut self, hashes: &KeyHashes) {
        for &hash in &hashes.0 {
            match self.inline_hashes.get_mut(self.inline_length as usize) {
                Some(slot) => (*slot, self.inline_length) = (hash, self.inline_length + 1),
                None => *self.other_counts.get_or_insert_default().entry(hash).or_default() += 1,
            }
        }
    }

    pub fn remove(&mut self, hashes: &KeyHashes) {
        for &hash in &hashes.0 {
            if let Some(offset) = self.get_inline_hashes().iter().position(|it| *it == hash) {
                self.inline_length -= 1;
                self.inline_hashes[offset] = self.inline_hashes[self.inline_length as usize];
            } else if let Some(counts) = &mut self.other_counts
                && let Entry::Occupied(mut count) = counts.entry(hash)
            {
                *count.get_mut() -= 1;
                if *count.get() == 0 {
                    count.remove();
                }
                self.other_counts.take_if(|counts| counts.is_empty());
            } else {
                unreachable!("hash {hash} was removed more often than it was added")
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_equal_those_of_a_list_below_and_above_the_inline_length() {
        let hash = |key: u8| KeyHashes::from_keys([&[key][..]].into_iter());
        let (mut counts, mut keys) = (KeyCounts::default(), Vec::new());
        for step in 0..400_usize {
            if step % 100 < 50 {
                keys.push((step * step % 11) as u8);
                counts.add(&hash(keys[keys.len() - 1]));
            } else {
                counts.remove(&hash(keys.remove(step * 7 % keys.len())));
            }
            assert_eq!(counts.is_empty(), keys.is_empty());
            for key in 0..11 {
                let expected = keys.iter().filter(|it| **it == key).count() as u32;
                assert_eq!(counts.count_writes(&[key]), expected, "step {step}");
                assert_eq!(counts.contains(&[key]), expected > 0, "step {step}");
            }
        }
    }
}
