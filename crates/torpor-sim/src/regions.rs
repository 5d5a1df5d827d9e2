//! Every descriptor that a replica has applied during a run.

use std::collections::BTreeMap;

use torpor_proto::region::{MovePhase, RegionDescriptor};
use torpor_proto::{Key, RegionId};

use crate::node_set::NodeSet;
use crate::time::VirtualTime;

#[derive(Default)]
pub(crate) struct RegionHistory {
    /// Each with the time at which the first replica applied it.
    changes: Vec<(VirtualTime, RegionDescriptor)>,
    /// The index of each region's newest descriptor.
    newest_indexes: BTreeMap<RegionId, usize>,
}

impl RegionHistory {
    /// Returns whether the descriptor is new.
    pub fn record_descriptor(&mut self, time: VirtualTime, descriptor: &RegionDescriptor) -> bool {
        if let Some(&index) = self.newest_indexes.get(&descriptor.id) {
            let newest = &self.changes[index].1;
            assert!(
                newest.epoch != descriptor.epoch || newest == descriptor,
                "replicas disagree about an epoch: {newest:?} and {descriptor:?}"
            );
            if newest.epoch >= descriptor.epoch {
                return false;
            }
        }
        self.newest_indexes.insert(descriptor.id, self.changes.len());
        self.changes.push((time, descriptor.clone()));
        true
    }

    pub fn get_changes(&self) -> &[(VirtualTime, RegionDescriptor)] {
        &self.changes
    }

    pub fn get_newest(&self, region: RegionId) -> &RegionDescriptor {
        let index = self.newest_indexes.get(&region);
        &self.changes[*index.unwrap_or_else(|| panic!("region {region} does not exist"))].1
    }

    /// The epoch of the region that holds a key rises with every change.
    pub fn find_owner(&self, key: &[u8], time: VirtualTime) -> &RegionDescriptor {
        let known = self.changes.iter().take_while(|(change_time, _)| *change_time <= time);
        let owners = known.map(|(_, region)| region).filter(|region| region.range.contains(key));
        owners.max_by_key(|region| region.epoch).expect("the regions cover every key")
    }

    /// Lists the descriptors that held `key` at some time from `start` to `end`.
    pub fn list_owners(
        &self,
        key: &[u8],
        start: VirtualTime,
        end: VirtualTime,
    ) -> impl Iterator<Item = &RegionDescriptor> {
        let first = self.find_owner(key, start);
        let later = self.changes.iter().filter(move |(time, region)| {
            (start..=end).contains(time) && region.epoch > first.epoch && region.range.contains(key)
        });
        std::iter::once(first).chain(later.map(|(_, region)| region))
    }

    /// Lists the times at which a configuration took effect.
    pub fn list_change_times(&self) -> impl Iterator<Item = VirtualTime> {
        self.changes.iter().map(|(time, _)| *time)
    }

    /// Returns the regions in key order.
    pub fn list_current(&self) -> Vec<RegionDescriptor> {
        let find_owner = |key: &Key| self.find_owner(key, VirtualTime::MAX);
        let regions = std::iter::successors(Some(find_owner(&Key::new())), |region| {
            (!region.range.end.is_empty()).then(|| find_owner(&region.range.end))
        });
        regions.cloned().collect()
    }
}

pub(crate) fn get_voter_stores(region: &RegionDescriptor) -> NodeSet {
    region.voters.iter().map(|peer| peer.store).collect()
}

/// Lists the sets of voters of which a decision needs a majority: two in a joint configuration.
pub(crate) fn list_voter_sets(region: &RegionDescriptor) -> impl Iterator<Item = NodeSet> {
    let voters = get_voter_stores(region);
    let joint_move =
        region.replica_move.as_deref().filter(|change| change.phase == MovePhase::Joint);
    std::iter::once(voters)
        .chain(joint_move.map(|change| (voters - change.from.store) | change.to.store))
}
