//! What the recent runs of `torpor merge KEY` have joined, so that a repeated one joins nothing more.
//! A request that names its boundary needs no record.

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

    pub fn may_have_dropped_merges(&self) -> bool {
        self.0.len() == MAX_MERGES
    }

    pub fn list_merges(&self) -> impl Iterator<Item = &ManualMerge> {
        self.0.iter()
    }
}
