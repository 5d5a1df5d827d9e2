//! What an operator's recent merges have joined, so that a repeated request joins nothing more.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use torpor_proto::{Key, KeyRange};

const MAX_MERGES: usize = 1024;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ManualMerge {
    /// The key that the operator named.
    pub key: Key,
    pub boundary: Key,
    /// Of both regions.
    pub range: KeyRange,
}

/// The oldest first.
#[derive(Default)]
pub(crate) struct ManualMerges(VecDeque<ManualMerge>);

impl ManualMerges {
    pub fn add_merge(&mut self, merge: ManualMerge) {
        if self.0.len() == MAX_MERGES {
            self.0.pop_front();
        }
        self.0.push_back(merge);
    }

    pub fn find_merge(&self, key: &Key) -> Option<&ManualMerge> {
        self.0.iter().find(|merge| merge.key == key)
    }

    pub fn list_merges(&self) -> impl Iterator<Item = &ManualMerge> {
        self.0.iter()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "a repetition would merge again")]
    fn merge_is_recognized_after_any_number_of_later_ones() {
        let mut merges = ManualMerges::default();
        for key in (0..=MAX_MERGES).map(|index| Key::from(index.to_string())) {
            merges.add_merge(ManualMerge {
                boundary: key.clone(),
                key,
                range: KeyRange::default(),
            });
        }
        assert!(merges.find_merge(&"1".into()).is_some());
        assert!(merges.find_merge(&"0".into()).is_some(), "a repetition would merge again");
    }
}
