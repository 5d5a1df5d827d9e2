//! Chooses the replicas that continue after the stores were restored from copies of different ages.
//!
//! Such replicas have forgotten votes and acknowledgements, so two older ones could elect a leader
//! that lacks what the third has applied. Each key therefore keeps only its most recent replicas.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use torpor_proto::inventory::{Inventory, KeptReplicas, ReplicaInventory};
use torpor_proto::{Epoch, Error, Key, LogIndex, NodeId, RegionId, Term};

/// Two replicas for which this is equal have the same range and the same log.
fn get_recency(replica: &ReplicaInventory) -> (Epoch, Term, LogIndex, RegionId) {
    (replica.descriptor.epoch, replica.log_end.term, replica.log_end.index, replica.descriptor.id)
}

/// `chosen` has unlogged versions only if every replica with its log has some, and those can differ.
fn is_equal_replica(chosen: &ReplicaInventory, replica: &ReplicaInventory) -> bool {
    std::ptr::eq(chosen, replica)
        || (get_recency(chosen) == get_recency(replica) && !replica.has_unlogged_versions)
}

/// Returns the replicas that each store keeps.
pub fn plan_rollback(
    inventories: &BTreeMap<NodeId, Inventory>,
) -> Result<BTreeMap<NodeId, KeptReplicas>, Error> {
    // A learner cannot campaign, so it could not bring back the voters.
    let list_voters = |store: NodeId| {
        let replicas = inventories[&store].replicas.iter().filter(|it| !it.is_log_only);
        replicas.filter(move |it| it.descriptor.voters.iter().any(|voter| voter.store == store))
    };
    let mut candidates = Vec::from_iter(inventories.keys().copied().flat_map(list_voters));
    candidates
        .sort_by_key(|replica| (Reverse(get_recency(replica)), replica.has_unlogged_versions));
    let mut chosen_replicas = BTreeMap::<&Key, &ReplicaInventory>::new();
    for candidate in candidates {
        let range = &candidate.descriptor.range;
        let previous = chosen_replicas.range::<&Key, _>(..&range.start).next_back();
        let next = chosen_replicas.range::<&Key, _>(&range.start..).next();
        if !previous.into_iter().chain(next).any(|(_, it)| it.descriptor.range.overlaps(range)) {
            chosen_replicas.insert(&range.start, candidate);
        }
    }
    check_coverage(&chosen_replicas)?;
    let select_kept = |store: &NodeId| {
        let kept = list_voters(*store).filter(|replica| {
            (chosen_replicas.get(&replica.descriptor.range.start))
                .is_some_and(|chosen| is_equal_replica(chosen, replica))
        });
        (*store, kept.map(|replica| (replica.descriptor.id, replica.descriptor.epoch)).collect())
    };
    Ok(inventories.keys().map(select_kept).collect())
}

fn check_coverage(replicas: &BTreeMap<&Key, &ReplicaInventory>) -> Result<(), Error> {
    let mut start = &Key::new();
    while let Some(replica) = replicas.get(start) {
        start = &replica.descriptor.range.end;
        if start.is_empty() {
            return Ok(());
        }
    }
    Err(Error::InvalidArgument(format!(
        "no store holds a usable replica of the keys from {start:?} on; start the stores from copies \
         that were taken closer together, or restore a backup"
    )))
}

#[cfg(test)]
mod tests {
    use torpor_proto::raft::LogPosition;
    use torpor_proto::region::{Peer, RegionDescriptor};
    use torpor_proto::{KeyRange, ReplicaId};

    use super::*;

    /// The region ID, the start and end keys, the epoch and the last log index.
    type Replica = (u64, &'static str, &'static str, u32, u64);

    /// The voters are on the first three stores.
    fn create_inventories(stores: &[&[Replica]]) -> BTreeMap<NodeId, Inventory> {
        let create_peer = |id| Peer { replica: ReplicaId(id), store: NodeId(id) };
        let create_replica = |&(id, start, end, epoch, index): &Replica| ReplicaInventory {
            descriptor: RegionDescriptor {
                id: RegionId(id),
                epoch: Epoch(epoch),
                range: KeyRange::new(start, end),
                voters: [4, 5, 6].map(create_peer).into(),
                replica_move: None,
            },
            log_end: LogPosition { index: LogIndex(index), term: Term(1) },
            has_unlogged_versions: false,
            is_log_only: false,
            size_bytes: 0,
            locks: Vec::new(),
        };
        let inventories = stores.iter().map(|replicas| Inventory {
            replicas: replicas.iter().map(create_replica).collect(),
            ..Inventory::default()
        });
        (4..).map(NodeId).zip(inventories).collect()
    }

    /// Returns the region IDs that each store keeps.
    fn list_kept_regions(stores: &[&[Replica]]) -> Result<Vec<Vec<u64>>, Error> {
        let plan = plan_rollback(&create_inventories(stores))?;
        Ok(plan.values().map(|kept| kept.keys().map(|region| region.0).collect()).collect())
    }

    #[test]
    fn only_the_most_recent_replicas_are_kept() {
        let kept_regions = list_kept_regions(&[
            &[(1, "", "m", 1, 9), (2, "m", "", 1, 5)],
            &[(1, "", "m", 1, 9), (2, "m", "", 1, 7)],
            &[(1, "", "f", 2, 9), (3, "f", "m", 2, 1), (2, "m", "", 1, 7)],
            &[(2, "m", "", 1, 8)],
        ]);
        assert_eq!(kept_regions.unwrap(), [vec![], vec![2], vec![1, 2, 3], vec![]]);
    }

    #[test]
    fn replica_with_unlogged_versions_is_kept_only_as_the_single_one() {
        for (importing_count, expected) in [(1, [0, 1, 1]), (3, [1, 0, 0])] {
            let mut inventories = create_inventories(&[&[(1, "", "", 1, 9)][..]; 3]);
            for inventory in inventories.values_mut().take(importing_count) {
                inventory.replicas[0].has_unlogged_versions = true;
            }
            let plan = plan_rollback(&inventories).unwrap();
            assert_eq!(Vec::from_iter(plan.values().map(KeptReplicas::len)), expected);
        }
    }

    #[test]
    fn log_only_replica_is_not_kept_even_with_the_most_recent_log() {
        let mut inventories = create_inventories(&[&[(1, "", "", 1, 9)], &[(1, "", "", 1, 5)]]);
        inventories.get_mut(&NodeId(4)).unwrap().replicas[0].is_log_only = true;
        let plan = plan_rollback(&inventories).unwrap();
        assert_eq!(Vec::from_iter(plan.values().map(KeptReplicas::len)), [0, 1]);

        inventories.remove(&NodeId(5));
        assert!(plan_rollback(&inventories).is_err());
    }

    #[test]
    fn keys_without_a_current_replica_are_refused() {
        let error = list_kept_regions(&[&[(1, "", "", 1, 9)], &[(1, "", "f", 2, 9)]]).unwrap_err();
        assert!(error.to_string().contains("from b\"f\" on"), "{error}");
    }
}
