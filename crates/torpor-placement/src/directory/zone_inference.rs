//! Infers the zones of stores that only the regions name.
//!
//! A region has one voter in each zone, and a move stays in its zone. One region can leave two zones open for
//! each of two stores, so every region counts.

use std::collections::{BTreeMap, BTreeSet};

use torpor_proto::NodeId;
use torpor_proto::region::RegionDescriptor;

#[derive(Default)]
pub(super) struct ZoneConstraints {
    /// For each store, the others that constrain its zone, and whether they share it.
    by_store: BTreeMap<NodeId, BTreeSet<(NodeId, bool)>>,
}

impl ZoneConstraints {
    pub fn add_region(&mut self, descriptor: &RegionDescriptor) {
        let voters = Vec::from_iter(descriptor.voters.iter().map(|voter| voter.store));
        let moved_stores = descriptor.replica_move.as_ref().map(|it| [it.from.store, it.to.store]);
        self.add_stores(&voters, false);
        self.add_stores(moved_stores.as_ref().map_or(&[], |it| it), true);
    }

    fn add_stores(&mut self, stores: &[NodeId], is_same_zone: bool) {
        for store in stores {
            let others = stores.iter().filter(|other| *other != store);
            self.by_store.entry(*store).or_default().extend(others.map(|it| (*it, is_same_zone)));
        }
    }

    /// Returns one of `zones` for each store that `find_zone` does not know. It takes the store with the fewest
    /// possible zones first. So it guesses only if no region tells two stores apart.
    pub fn infer_zones<'a>(
        &self,
        zones: &[&'a str],
        find_zone: impl Fn(NodeId) -> Option<&'a str>,
    ) -> BTreeMap<NodeId, &'a str> {
        let mut inferred = BTreeMap::new();
        loop {
            let find_zone = |store| find_zone(store).or_else(|| inferred.get(&store).copied());
            let unknown_stores = self.by_store.iter().filter(|it| find_zone(*it.0).is_none());
            let candidates = unknown_stores.map(|(store, others)| {
                let is_possible = |zone: &&str| {
                    others.iter().all(|&(other, is_same_zone)| {
                        find_zone(other).is_none_or(|it| (it == *zone) == is_same_zone)
                    })
                };
                (*store, Vec::from_iter(zones.iter().copied().filter(is_possible)))
            });
            let Some((store, possible_zones)) = candidates.min_by_key(|it| it.1.len()) else {
                return inferred;
            };
            let zone = possible_zones.first().or(zones.first());
            inferred.insert(store, zone.copied().unwrap_or_default());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Stores 1 to 3 are in the zones `a` to `c`.
    fn infer_zones(regions: &[[u32; 3]], moves: &[[u32; 2]]) -> Vec<&'static str> {
        let (zones, mut constraints) = (["a", "b", "c"], ZoneConstraints::default());
        regions.iter().for_each(|it| constraints.add_stores(&it.map(NodeId), false));
        moves.iter().for_each(|it| constraints.add_stores(&it.map(NodeId), true));
        let find_zone = |store: NodeId| zones.get(store.0 as usize - 1).copied();
        constraints.infer_zones(&zones, find_zone).into_values().collect()
    }

    #[test]
    fn later_region_decides_between_two_stores_of_the_first() {
        assert_eq!(infer_zones(&[[3, 4, 5], [1, 4, 3]], &[]), ["b", "a"]);
        assert_eq!(infer_zones(&[[3, 4, 5], [5, 2, 3]], &[]), ["b", "a"]);
        assert_eq!(infer_zones(&[[3, 4, 5]], &[[4, 2]]), ["b", "a"]);
        assert_eq!(infer_zones(&[[4, 5, 6], [3, 5, 6], [6, 2, 3]], &[]), ["c", "b", "a"]);
    }

    #[test]
    fn stores_that_no_region_tells_apart_get_different_zones() {
        assert_eq!(infer_zones(&[[3, 4, 5], [3, 5, 6]], &[]), ["a", "b", "a"]);
    }
}
