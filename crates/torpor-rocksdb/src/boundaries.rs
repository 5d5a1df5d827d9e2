//! The keys at which a write buffer is cut into partitions.

use crate::format::EngineKey;

/// Sorted keys, with a search that compares integers. A search of the keys themselves follows a cold
/// pointer and calls `memcmp` at each step.
#[derive(Clone, Default)]
pub struct Boundaries {
    keys: Vec<EngineKey>,
    /// The length of the prefix that all keys share.
    shared_bytes: usize,
    /// The next 16 bytes of each key.
    abbreviations: Vec<u128>,
}

/// Pads with zeros, so a lower result implies a lower key.
fn abbreviate_key(suffix: &[u8]) -> u128 {
    u128::from_be_bytes(suffix.first_chunk().copied().unwrap_or_else(|| {
        let mut bytes = [0; size_of::<u128>()];
        bytes[..suffix.len()].copy_from_slice(suffix);
        bytes
    }))
}

impl Boundaries {
    pub fn new(keys: Vec<EngineKey>) -> Self {
        let shared_bytes = keys.first().zip(keys.last()).map_or(0, |(first, last)| {
            first.iter().zip(last).take_while(|(left, right)| left == right).count()
        });
        let abbreviations = keys.iter().map(|key| abbreviate_key(&key[shared_bytes..])).collect();
        Self { keys, shared_bytes, abbreviations }
    }

    pub fn count_keys(&self) -> usize {
        self.keys.len()
    }

    /// Returns the number of boundaries at or below `key`.
    pub fn find_partition(&self, key: &[u8]) -> usize {
        let shared_prefix = self.keys.first().map_or(&[][..], |it| &it[..self.shared_bytes]);
        let Some(suffix) = key.strip_prefix(shared_prefix) else {
            return if key < shared_prefix { 0 } else { self.keys.len() };
        };
        let abbreviation = abbreviate_key(suffix);
        let start = self.abbreviations.partition_point(|other| *other < abbreviation);
        let later = &self.abbreviations[start..];
        let tie_count = match later.first() == Some(&abbreviation) {
            true => later.partition_point(|other| *other == abbreviation),
            false => 0,
        };
        start + self.keys[start..start + tie_count].partition_point(|other| **other <= *key)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::{btree_set, vec};
    use proptest::prelude::*;

    use super::*;

    /// Long runs of zeros make keys share prefixes and abbreviations, and equal each other's padding.
    fn generate_key() -> impl Strategy<Value = Vec<u8>> {
        vec(prop_oneof![12 => Just(0_u8), 1 => 0..3_u8], 0..40)
    }

    proptest! {
        #[test]
        fn search_agrees_with_a_comparison_of_whole_keys(
            keys in btree_set(generate_key(), 0..12),
            searched_keys in vec(generate_key(), 20),
        ) {
            let boundaries = Boundaries::new(keys.iter().map(|key| key[..].into()).collect());
            for key in searched_keys.iter().chain(&keys) {
                let expected = keys.iter().filter(|other| *other <= key).count();
                prop_assert_eq!(boundaries.find_partition(key), expected);
            }
        }
    }
}
