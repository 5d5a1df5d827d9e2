//! The keys at which a write buffer is cut into partitions.
//!
//! Any keys will do, so they have a fixed length: a shared prefix and 32 more bytes. A search then compares
//! integers in one array, and follows no pointer.

use std::hint::select_unpredictable;

use torpor_proto::cpu_cache;

/// The bytes that follow the shared prefix, padded with zeros. A lower key never has a higher abbreviation.
type Abbreviation = [u128; 2];

#[derive(Clone, Default)]
pub struct Boundaries {
    shared_prefix: Vec<u8>,
    /// Strictly ascending. None is zero, which stands for the keys below `shared_prefix`.
    abbreviations: Vec<Abbreviation>,
}

/// The state of one binary search.
pub struct Search {
    abbreviation: Abbreviation,
    /// The number of boundaries that are known to be at or below the key.
    pub partition_index: usize,
}

impl Boundaries {
    /// Takes ascending keys.
    pub fn new(keys: &[&[u8]]) -> Self {
        let (Some(first), Some(last)) = (keys.first(), keys.last()) else { return Self::default() };
        let shared_bytes =
            first.iter().zip(*last).take_while(|(left, right)| left == right).count();
        let mut boundaries =
            Self { shared_prefix: first[..shared_bytes].into(), ..Self::default() };
        let mut abbreviations = Vec::from_iter(keys.iter().map(|it| boundaries.abbreviate_key(it)));
        abbreviations.dedup();
        abbreviations.retain(|it| *it != Abbreviation::default());
        boundaries.abbreviations = abbreviations;
        boundaries
    }

    pub fn count_keys(&self) -> usize {
        self.abbreviations.len()
    }

    fn abbreviate_key(&self, key: &[u8]) -> Abbreviation {
        let Some(suffix) = key.strip_prefix(&self.shared_prefix[..]) else {
            return [if *key < *self.shared_prefix { 0 } else { u128::MAX }; 2];
        };
        let mut bytes = [[0; size_of::<u128>()]; 2];
        let length = suffix.len().min(size_of::<Abbreviation>());
        bytes.as_flattened_mut()[..length].copy_from_slice(&suffix[..length]);
        bytes.map(u128::from_be_bytes)
    }

    pub fn start_search(&self, key: &[u8]) -> Search {
        Search { abbreviation: self.abbreviate_key(key), partition_index: 0 }
    }

    /// Takes each step for all of `searches` and without a branch, so that their misses in the CPU's cache overlap.
    pub fn finish_searches(&self, searches: &mut [Search]) {
        let mut partition_count = self.abbreviations.len() + 1;
        while partition_count > 1 {
            let step = partition_count / 2;
            for search in &*searches {
                cpu_cache::prefetch(&self.abbreviations[search.partition_index + step - 1]);
            }
            for Search { abbreviation: [high, low], partition_index } in &mut *searches {
                let [boundary_high, boundary_low] = self.abbreviations[*partition_index + step - 1];
                let is_above =
                    (*high > boundary_high) | (*high == boundary_high) & (*low >= boundary_low);
                *partition_index += select_unpredictable(is_above, step, 0);
            }
            partition_count -= step;
        }
    }

    pub fn find_partition(&self, key: &[u8]) -> usize {
        let mut searches = [self.start_search(key)];
        self.finish_searches(&mut searches);
        searches[0].partition_index
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::{btree_set, vec};
    use proptest::prelude::*;

    use super::*;

    /// Long runs of zeros make keys share prefixes and abbreviations, and equal each other's padding.
    fn generate_key() -> impl Strategy<Value = Vec<u8>> {
        vec(prop_oneof![12 => Just(0_u8), 1 => 0..3_u8], 0..70)
    }

    proptest! {
        #[test]
        fn search_counts_the_lower_boundaries_and_keeps_the_order_of_the_keys(
            keys in btree_set(generate_key(), 0..12),
            searched_keys in btree_set(generate_key(), 20),
        ) {
            let boundaries = Boundaries::new(&Vec::from_iter(keys.iter().map(|key| &key[..])));
            let mut previous_index = 0;
            for key in searched_keys.union(&keys) {
                let abbreviation = boundaries.abbreviate_key(key);
                let expected = boundaries.abbreviations.partition_point(|it| *it <= abbreviation);
                prop_assert_eq!(boundaries.find_partition(key), expected);
                prop_assert!(expected >= std::mem::replace(&mut previous_index, expected));
            }
        }
    }
}
