//! Sums over the regions of each copyset, so that no status or plan visits regions.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use torpor_proto::NodeId;

use super::record::{Copyset, to_copyset};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CopysetTotals {
    /// The regions that prefer each store of the copyset as their leader.
    pub leader_counts: [u64; 3],
    pub size_bytes: u64,
}

impl CopysetTotals {
    /// `stores` has the preferred leader first.
    pub fn from_regions(stores: [NodeId; 3], region_count: u64, size_bytes: u64) -> Self {
        let get_count = |store| if store == stores[0] { region_count } else { 0 };
        Self { leader_counts: to_copyset(stores).map(get_count), size_bytes }
    }

    pub fn count_regions(&self) -> u64 {
        self.leader_counts.iter().sum()
    }

    pub fn add(&mut self, other: Self) {
        (0..3).for_each(|index| self.leader_counts[index] += other.leader_counts[index]);
        self.size_bytes += other.size_bytes;
    }

    /// Saturates, because the scheduler subtracts regions as it last saw them.
    pub fn subtract(&mut self, other: Self) {
        for (count, other_count) in self.leader_counts.iter_mut().zip(other.leader_counts) {
            *count = count.saturating_sub(other_count);
        }
        self.size_bytes = self.size_bytes.saturating_sub(other.size_bytes);
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RegionTotals {
    pub region_count: u64,
    /// Only those that hold a region.
    pub copysets: BTreeMap<Copyset, CopysetTotals>,
    #[serde(skip)]
    voter_counts: FxHashMap<NodeId, u64>,
}

impl RegionTotals {
    /// Derives what an image omits.
    pub(super) fn with_voter_counts(mut self) -> Self {
        self.voter_counts.clear();
        for (copyset, totals) in &self.copysets {
            for store in copyset {
                *self.voter_counts.entry(*store).or_default() += totals.count_regions();
            }
        }
        self
    }

    pub fn count_voters(&self, store: NodeId) -> u64 {
        self.voter_counts.get(&store).copied().unwrap_or(0)
    }

    pub(super) fn add_regions(&mut self, stores: [NodeId; 3], region_count: u64, size_bytes: u64) {
        self.region_count += region_count;
        stores.into_iter().for_each(|it| *self.voter_counts.entry(it).or_default() += region_count);
        let totals = self.copysets.entry(to_copyset(stores)).or_default();
        totals.add(CopysetTotals::from_regions(stores, region_count, size_bytes));
    }

    pub(super) fn remove_region(&mut self, stores: [NodeId; 3], size_bytes: u64) {
        self.region_count -= 1;
        stores.into_iter().for_each(|it| *self.voter_counts.entry(it).or_default() -= 1);
        let copyset = to_copyset(stores);
        let totals = self.copysets.get_mut(&copyset).expect("the region was added");
        totals.subtract(CopysetTotals::from_regions(stores, 1, size_bytes));
        if totals.count_regions() == 0 {
            self.copysets.remove(&copyset);
        }
    }

    /// Counts the regions whose copyset satisfies `predicate`, in O(copysets).
    pub fn count_regions(&self, predicate: impl Fn(&Copyset) -> bool) -> u64 {
        let matching = self.copysets.iter().filter(|(copyset, _)| predicate(copyset));
        matching.map(|(_, totals)| totals.count_regions()).sum()
    }
}
