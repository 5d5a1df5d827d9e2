//! The regions that a consumer has added, and that have no cursor yet.
//!
//! Its other regions keep advancing meanwhile. If they waited too, it would hedge them at the other
//! stores, whose frames that would delay in turn.

use std::collections::BTreeMap;

use roaring::RoaringTreemap;
use torpor_proto::feed::RegionSubscription;
use torpor_proto::{Epoch, RegionId, Timestamp};

#[derive(Default)]
pub(super) struct PendingAdditions {
    regions: RoaringTreemap,
    /// The regions of each poll, the latest last. Some have since been canceled or added again.
    polls: Vec<BTreeMap<(Timestamp, Epoch), RoaringTreemap>>,
    /// Of `polls`.
    entry_count: usize,
}

impl PendingAdditions {
    pub fn count_entries(&self) -> usize {
        self.entry_count
    }

    pub fn add_regions(&mut self, added: &[RegionSubscription]) {
        let mut sets = BTreeMap::<_, RoaringTreemap>::new();
        for RegionSubscription { region, epoch, from } in added {
            sets.entry((*from, *epoch)).or_default().insert(region.0);
        }
        sets.values().for_each(|regions| self.regions |= regions);
        self.entry_count += added.len();
        self.polls.push(sets);
    }

    pub fn cancel_region(&mut self, region: RegionId) {
        if self.regions.remove(region.0) && self.regions.is_empty() {
            *self = Self::default();
        }
    }

    /// Returns the latest addition of each region that has not been canceled.
    pub fn take_regions(&mut self) -> Vec<RegionSubscription> {
        let Self { mut regions, polls, .. } = std::mem::take(self);
        let mut added = Vec::new();
        for ((from, epoch), set) in polls.into_iter().rev().flatten() {
            let set = set & &regions;
            regions -= &set;
            added.extend(set.iter().map(|id| RegionSubscription {
                region: RegionId(id),
                epoch,
                from,
            }));
        }
        added
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_latest_addition_of_a_region_counts_unless_it_is_canceled() {
        let create_addition = |(region, from)| RegionSubscription {
            region: RegionId(region),
            epoch: Epoch(1),
            from: Timestamp(from),
        };
        let mut additions = PendingAdditions::default();
        additions.add_regions(&[(1, 10), (2, 10), (3, 10)].map(create_addition));
        additions.cancel_region(RegionId(2));
        additions.add_regions(&[(3, 5)].map(create_addition));
        assert_eq!(additions.take_regions(), [(3, 5), (1, 10)].map(create_addition));
        assert_eq!(additions.count_entries(), 0);
    }
}
