//! Copyset placement: which stores hold each of the regions that a cluster is created with.

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use torpor_proto::NodeId;

/// The number of copysets per store. It is odd, so that doubling permutes the layer numbers.
const LAYER_COUNT: usize = 7;
/// How often each layer occurs in the cycle. A longer cycle has smaller rounding errors.
const REPETITION_COUNT: usize = 18;

/// Three stores, in the order of their zones.
type Copyset = [NodeId; 3];

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Slot {
    copyset_index: u32,
    first_voter_index: u8,
}

/// A cycle of slots. The region with index `i` takes slot `i % cycle.len()`, so a region needs no
/// record of its own. The leader computes the layout and replicates it, so the algorithm can change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Layout {
    copysets: Vec<Copyset>,
    cycle: Vec<Slot>,
}

impl Layout {
    /// The cycle is a sequence of passes. Each pass visits every store of the largest zone once, in
    /// random order, and the stores at the same relative position in the other zones, rotated by the
    /// offsets of its layer. So every prefix of the cycle is balanced.
    ///
    /// The three offsets differ pairwise by a different amount in each layer, so each layer gives a
    /// store two new neighbors.
    pub fn new(zones: [&[NodeId]; 3]) -> Self {
        let pass_length = zones.iter().map(|stores| stores.len()).max().unwrap_or(0);
        let mut builder = LayoutBuilder::new(zones);
        let mut positions: Vec<usize> = (0..pass_length).collect();
        for pass in 0..LAYER_COUNT * REPETITION_COUNT {
            let layer = pass % LAYER_COUNT;
            let offsets = [0, layer, 2 * layer % LAYER_COUNT];
            positions.shuffle(&mut builder.rng);
            for position in &positions {
                builder.push_slot(std::array::from_fn(|zone| {
                    // A pass gives some stores of a smaller zone one replica more than the others.
                    // This rounding makes them take turns, whatever the offset is.
                    let (store_count, offset) = (zones[zone].len(), offsets[zone]);
                    let rounding = (pass + offset * (store_count - 1)) * pass_length % store_count;
                    let index = (position * store_count + rounding) / pass_length;
                    zones[zone][(index + offset) % store_count]
                }));
            }
        }
        builder.layout
    }

    /// Returns the stores of a region, the initial leader first.
    pub fn get_voters(&self, region_index: u64) -> [NodeId; 3] {
        let slot = self.cycle[(region_index % self.cycle.len() as u64) as usize];
        let mut voters = self.copysets[slot.copyset_index as usize];
        voters.rotate_left(slot.first_voter_index.into());
        voters
    }

    /// Returns the ascending indexes of the regions on `store`, after the first `offset` of them.
    /// The sequence is endless, unless the store is in no copyset.
    pub fn list_region_indexes(&self, store: NodeId, offset: u64) -> impl Iterator<Item = u64> {
        let has_store = |slot: &Slot| self.copysets[slot.copyset_index as usize].contains(&store);
        let slot_indexes: Vec<u64> =
            (0..).zip(&self.cycle).filter(|(_, slot)| has_store(slot)).map(|pair| pair.0).collect();
        let (slot_count, cycle_length) = (slot_indexes.len() as u64, self.cycle.len() as u64);
        (offset..u64::MAX).map_while(move |ordinal| {
            let cycle_start = ordinal.checked_div(slot_count)?.checked_mul(cycle_length)?;
            cycle_start.checked_add(slot_indexes[(ordinal % slot_count) as usize])
        })
    }

    pub fn get_cycle_length(&self) -> u64 {
        self.cycle.len() as u64
    }
}

struct LayoutBuilder {
    layout: Layout,
    copyset_indexes: FxHashMap<Copyset, u32>,
    /// By node ID.
    leader_counts: Vec<u32>,
    rng: SmallRng,
}

impl LayoutBuilder {
    fn new(zones: [&[NodeId]; 3]) -> Self {
        let max_id = zones.iter().copied().flatten().max().map_or(0, |store| store.0);
        Self {
            layout: Layout { copysets: Vec::new(), cycle: Vec::new() },
            copyset_indexes: FxHashMap::default(),
            leader_counts: vec![0; max_id as usize + 1],
            rng: SmallRng::seed_from_u64(0),
        }
    }

    /// The store with the fewest leaders so far becomes the first voter. Ties are broken at random,
    /// so that regions at a regular distance do not all get the same leader.
    fn push_slot(&mut self, copyset: Copyset) {
        let copyset_index = *self.copyset_indexes.entry(copyset).or_insert_with(|| {
            self.layout.copysets.push(copyset);
            self.layout.copysets.len() as u32 - 1
        });
        let rotation = self.rng.random_range(0..3);
        let first_voter_index = (rotation..rotation + 3)
            .map(|index: u8| index % 3)
            .min_by_key(|index| self.leader_counts[copyset[usize::from(*index)].0 as usize])
            .expect("a copyset has three stores");
        self.leader_counts[copyset[usize::from(first_voter_index)].0 as usize] += 1;
        self.layout.cycle.push(Slot { copyset_index, first_voter_index });
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;

    const ZONE_SIZES: [[u32; 3]; 8] = [
        [1, 1, 1],
        [2, 2, 2],
        [1, 2, 1],
        [2, 3, 5],
        [10, 10, 10],
        [10, 7, 13],
        [100, 100, 100],
        [333, 334, 333],
    ];

    fn make_layout(zone_sizes: [u32; 3]) -> ([Vec<NodeId>; 3], Layout) {
        let mut ids = (4..).map(NodeId);
        let zones = zone_sizes.map(|size| ids.by_ref().take(size as usize).collect::<Vec<_>>());
        let layout = Layout::new([&zones[0], &zones[1], &zones[2]]);
        (zones, layout)
    }

    /// Allows a deviation from the mean of 5% plus 2.
    fn assert_even(counts: &BTreeMap<NodeId, u64>, stores: &[NodeId], context: &str) {
        let counts = stores.iter().map(|store| counts.get(store).copied().unwrap_or(0) as f64);
        let mean = counts.clone().sum::<f64>() / stores.len() as f64;
        for count in counts {
            assert!((count - mean).abs() <= 0.05 * mean + 2.0, "{context}: {count}, mean {mean}");
        }
    }

    #[test]
    fn replicas_and_leaders_are_spread_evenly() {
        for zone_sizes in ZONE_SIZES {
            let (zones, layout) = make_layout(zone_sizes);
            for region_count in [10, 100, 1000, 20_000, 300_000] {
                let (mut replica_counts, mut leader_counts) = (BTreeMap::new(), BTreeMap::new());
                for voters in (0..region_count).map(|index| layout.get_voters(index)) {
                    *leader_counts.entry(voters[0]).or_default() += 1;
                    voters.iter().for_each(|store| *replica_counts.entry(*store).or_default() += 1);
                }
                let context = format!("zones {zone_sizes:?}, {region_count} regions");
                assert_even(&leader_counts, &zones.concat(), &format!("leaders, {context}"));
                for stores in &zones {
                    assert_even(&replica_counts, stores, &format!("replicas, {context}"));
                    let total: u64 = stores.iter().filter_map(|id| replica_counts.get(id)).sum();
                    assert_eq!(total, region_count, "{context}");
                }
            }
        }
    }

    #[test]
    fn neighbor_count_does_not_grow_with_the_cluster() {
        for zone_sizes in [[10, 10, 10], [100, 100, 100], [333, 334, 333]] {
            let mut neighbors: BTreeMap<NodeId, BTreeSet<NodeId>> = BTreeMap::new();
            for copyset in make_layout(zone_sizes).1.copysets {
                for store in copyset {
                    let others = copyset.into_iter().filter(|other| *other != store);
                    neighbors.entry(store).or_default().extend(others);
                }
            }
            for count in neighbors.values().map(BTreeSet::len) {
                assert!((14..=18).contains(&count), "zones {zone_sizes:?}: {count} neighbors");
            }
        }
    }

    #[test]
    fn adjacent_regions_rarely_share_a_copyset() {
        for zone_sizes in [[2, 2, 2], [10, 10, 10]] {
            let (_, layout) = make_layout(zone_sizes);
            let pairs = layout.cycle.windows(2);
            let shared_count = pairs.filter(|pair| pair[0].copyset_index == pair[1].copyset_index);
            assert!(shared_count.count() < layout.cycle.len() / 8);
        }
    }

    #[test]
    fn store_listing_matches_the_voters() {
        let (zones, layout) = make_layout([2, 3, 5]);
        let region_count = 2000;
        for store in zones.concat() {
            let expected: Vec<u64> = (0..region_count)
                .filter(|index| layout.get_voters(*index).contains(&store))
                .collect();
            let listed = layout.list_region_indexes(store, 5).take_while(|i| *i < region_count);
            assert_eq!(listed.collect::<Vec<_>>(), expected[5..]);
        }
        assert_eq!(layout.list_region_indexes(NodeId(99), 0).next(), None);
    }
}
