//! Finds the prefixes that a transaction's keys match, with one binary search for each key.

use torpor_proto::Key;

#[derive(Default)]
pub struct PrefixIndex {
    /// Ascending, each with the index of the longest other entry that it starts with.
    entries: Vec<(Key, Option<usize>)>,
}

impl PrefixIndex {
    /// `prefixes` must be distinct.
    pub fn new(prefixes: impl IntoIterator<Item = Key>) -> Self {
        let mut entries = Vec::from_iter(prefixes.into_iter().map(|prefix| (prefix, None)));
        entries.sort_unstable();
        for index in 1..entries.len() {
            let mut parent = Some(index - 1);
            while let Some(other) =
                parent.filter(|it| !entries[index].0.starts_with(&entries[*it].0))
            {
                parent = entries[other].1;
            }
            entries[index].1 = parent;
        }
        Self { entries }
    }

    /// Lists each prefix of the ascending `keys` once.
    pub fn find_prefixes<'a>(&self, keys: impl IntoIterator<Item = &'a Key>) -> Vec<&Key> {
        // An entry at or before the previous key is a prefix of a later key only if it is one of both.
        let (mut prefixes, mut start_index) = (Vec::new(), 0);
        for key in keys {
            let end_index = self.entries.partition_point(|(prefix, _)| prefix <= key);
            if end_index == start_index {
                continue;
            }
            // Every prefix of `key` is also one of the last entry at or before it.
            let last_prefix = &self.entries[end_index - 1].0;
            let common_bytes = last_prefix.iter().zip(key).take_while(|(a, b)| a == b).count();
            let find_parent = |index: &usize| self.entries[*index].1;
            let ancestors = std::iter::successors(Some(end_index - 1), find_parent)
                .take_while(|index| *index >= start_index)
                .map(|index| &self.entries[index].0);
            prefixes.extend(ancestors.filter(|prefix| prefix.len() <= common_bytes));
            start_index = end_index;
        }
        prefixes
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn index_finds_the_same_prefixes_as_a_comparison_of_all_pairs() {
        let mut random = SmallRng::seed_from_u64(1);
        let mut create_keys = |max_count| {
            let lengths = Vec::from_iter((0..max_count).map(|_| random.random_range(0..6)));
            let mut create_key = |length| (0..length).map(|_| random.random_range(0..3)).collect();
            BTreeSet::<Key>::from_iter(lengths.into_iter().map(&mut create_key))
        };
        for step in 0..2000 {
            let (prefixes, keys) = (create_keys(step % 40), create_keys(step % 7));
            let index = PrefixIndex::new(prefixes.iter().rev().cloned());
            let mut actual = index.find_prefixes(&keys);
            actual.sort();
            let expected = prefixes.iter().filter(|it| keys.iter().any(|key| key.starts_with(it)));
            assert_eq!(actual, Vec::from_iter(expected), "{prefixes:?} and {keys:?}");
        }
    }
}
