//! Finds the regions that have no majority on the running stores.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use torpor_proto::region::RegionDescriptor;
use torpor_proto::{Key, KeyRange, NodeId, RegionId};

/// Keys that stay unavailable after a recovery of the placement service, and may have lost commits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MajorityLoss {
    pub range: KeyRange,
    /// `None` if no running store has a replica of `range`.
    pub region: Option<RegionId>,
}

/// Returns the losses in key order. `descriptors` are those of the replicas on `running_stores`.
/// Some can be stale, so the highest epoch decides for each key. Even that one can name a store that has
/// removed its replica, so a key also needs `min_replica_count` replicas. One of `retained_copies` counts
/// only for a key without a replica.
pub fn find_majority_losses(
    descriptors: &[RegionDescriptor],
    retained_copies: &[RegionDescriptor],
    running_stores: &BTreeSet<NodeId>,
    min_replica_count: usize,
) -> Vec<MajorityLoss> {
    let copies =
        descriptors.iter().map(|it| (it, 1)).chain(retained_copies.iter().map(|it| (it, 0)));
    let boundaries = copies.clone().flat_map(|(it, _)| [&it.range.start, &it.range.end]);
    // Each entry describes the keys up to the next entry, and counts their replicas.
    let mut newest_by_start: BTreeMap<Key, (Option<&RegionDescriptor>, usize)> =
        boundaries.cloned().chain([Key::new()]).map(|key| (key, (None, 0))).collect();
    for (descriptor, count) in copies {
        let KeyRange { start, end } = &descriptor.range;
        let end = if end.is_empty() { Bound::Unbounded } else { Bound::Excluded(end) };
        for (_, (newest, replica_count)) in
            newest_by_start.range_mut::<Key, _>((Bound::Included(start), end))
        {
            *replica_count += count;
            if newest.is_none_or(|it| it.epoch < descriptor.epoch) {
                *newest = Some(descriptor);
            }
        }
    }
    let has_majority =
        |it: &RegionDescriptor| it.has_majority(|store| running_stores.contains(&store));
    let ends = newest_by_start.keys().skip(1).cloned().chain([Key::new()]);
    let mut losses = Vec::<MajorityLoss>::new();
    for ((start, (newest, replica_count)), end) in newest_by_start.iter().zip(ends) {
        if newest.is_some_and(has_majority) && (*replica_count).max(1) >= min_replica_count {
            continue;
        }
        let region = newest.map(|descriptor| descriptor.id);
        match losses.last_mut() {
            Some(last) if last.region == region && last.range.end == start => last.range.end = end,
            _ => {
                losses.push(MajorityLoss { range: KeyRange { start: start.clone(), end }, region })
            }
        }
    }
    losses
}

#[cfg(test)]
mod tests {
    use torpor_proto::region::Peer;
    use torpor_proto::{Epoch, ReplicaId};

    use super::*;

    fn create_range(start: &'static str, end: &'static str) -> KeyRange {
        KeyRange { start: start.into(), end: end.into() }
    }

    fn create_descriptor(
        id: u64,
        epoch: u32,
        range: KeyRange,
        stores: [u32; 3],
    ) -> RegionDescriptor {
        let voters = stores.map(|id| Peer { store: NodeId(id), replica: ReplicaId(1) }).into();
        RegionDescriptor {
            id: RegionId(id),
            epoch: Epoch(epoch),
            range,
            voters,
            replica_move: None,
        }
    }

    #[test]
    fn highest_epoch_decides_and_keys_without_a_replica_are_reported() {
        let descriptors = [
            create_descriptor(1, 3, create_range("", "d"), [1, 4, 5]),
            create_descriptor(2, 1, create_range("b", "c"), [1, 2, 3]),
            create_descriptor(3, 1, create_range("d", "e"), [1, 4, 5]),
            create_descriptor(3, 2, create_range("d", "e"), [1, 2, 5]),
        ];
        let expected = [
            MajorityLoss { range: create_range("", "d"), region: Some(RegionId(1)) },
            MajorityLoss { range: create_range("e", ""), region: None },
        ];
        assert_eq!(
            find_majority_losses(&descriptors, &[], &[1, 2, 3].map(NodeId).into(), 2),
            expected
        );
    }
}
