//! Chooses the replicas that continue after the stores were restored from copies of different ages.
//!
//! Such replicas have forgotten votes and acknowledgements, so two older ones could elect a leader
//! that lacks what the third has applied. Each key therefore keeps only its most recent replicas.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bytes::Bytes;
use torpor_proto::disaster::RECOVERY_EPOCH_STEP;
use torpor_proto::inventory::{Inventory, KeptReplicas, ReplicaInventory};
use torpor_proto::region::{Peer, RegionDescriptor};
use torpor_proto::{
    Epoch, Error, Key, KeyRange, LogIndex, NodeId, RegionId, ReplicaId, Term, Timestamp,
};

use super::{REGION_ID_STEP, load_newest_image};
use crate::directory::Directory;

#[derive(Debug)]
pub struct RollbackPlan {
    pub kept_replicas: BTreeMap<NodeId, KeptReplicas>,
    /// The kept replicas have every commit at or below this timestamp.
    pub complete_ts: Timestamp,
}

/// The keys that continue from one replica.
struct Part<'a> {
    range: KeyRange,
    store: NodeId,
    replica: &'a ReplicaInventory,
    is_retained: bool,
}

/// Two replicas for which this is equal have the same range and the same log.
fn get_recency(replica: &ReplicaInventory) -> (Epoch, Term, LogIndex, RegionId) {
    (replica.descriptor.epoch, replica.log_end.term, replica.log_end.index, replica.descriptor.id)
}

/// `chosen` has unlogged versions only if every replica with its log has some, and those can differ.
fn is_equal_replica(chosen: &ReplicaInventory, replica: &ReplicaInventory) -> bool {
    std::ptr::eq(chosen, replica)
        || (get_recency(chosen) == get_recency(replica) && !replica.has_unlogged_versions)
}

/// Returns the regions that continue, all in one epoch above every other that a copy knows.
pub fn plan_rollback(
    survivor_images: &[Vec<Bytes>],
    inventories: &BTreeMap<NodeId, Inventory>,
) -> Result<RollbackPlan, Error> {
    let directory = load_newest_image(survivor_images)?.unwrap_or_default().directory;
    let epoch = choose_epoch(&directory, inventories)?;
    let last_ids = inventories.values().map(|inventory| inventory.last_region_id);
    let first_id = last_ids.fold(directory.last_region_id, RegionId::max).0 + REGION_ID_STEP;
    let replicas = BTreeMap::from_iter(inventories.iter().flat_map(|(store, inventory)| {
        let replicas = inventory.replicas.iter().filter(|replica| !replica.is_log_only);
        replicas.map(|replica| ((*store, replica.descriptor.id), replica))
    }));
    let mut plan = RollbackPlan {
        kept_replicas: inventories.keys().map(|store| (*store, KeptReplicas::new())).collect(),
        complete_ts: Timestamp::MAX,
    };
    for (part, new_id) in
        choose_parts(&replicas, inventories)?.iter().zip((first_id..).map(RegionId))
    {
        let (source, descriptor) =
            (part.replica.descriptor.id, part.describe_region(new_id, epoch));
        for Peer { store, .. } in &descriptor.voters {
            if replicas.get(&(*store, source)).is_some_and(|it| is_equal_replica(part.replica, it))
            {
                let kept = plan.kept_replicas.entry(*store).or_default();
                kept.entry(source).or_default().push(descriptor.clone());
            }
        }
        if part.is_retained {
            let kept = plan.kept_replicas.entry(part.store).or_default();
            kept.insert(descriptor.id, vec![descriptor]);
        }
        plan.complete_ts = plan.complete_ts.min(part.replica.complete_ts);
    }
    Ok(plan)
}

/// A member's copy can be newer than every store's. A record of its directory with a higher epoch would
/// prove the kept replicas removed, and a tombstone with a higher ID would exclude a new voter.
fn choose_epoch(
    directory: &Directory,
    inventories: &BTreeMap<NodeId, Inventory>,
) -> Result<Epoch, Error> {
    let regions =
        directory.get_created_regions().into_iter().flat_map(|it| it.list_regions_from(b""));
    let store_epochs = inventories.values().flat_map(|inventory| {
        let epochs = inventory.replicas.iter().map(|replica| replica.descriptor.epoch.0);
        epochs.chain([inventory.last_dropped_replica.0])
    });
    let max_epoch = regions.map(|region| region.record.epoch.0).chain(store_epochs).max();
    max_epoch.unwrap_or_default().checked_add(RECOVERY_EPOCH_STEP).map(Epoch).ok_or_else(|| {
        Error::InvalidArgument("no epoch is left for another recovery; restore a backup".into())
    })
}

/// Gives each key to the most recent replica that has it. One that has missed a split still supplies
/// the keys for which no copy has a child.
fn choose_parts<'a>(
    replicas: &BTreeMap<(NodeId, RegionId), &'a ReplicaInventory>,
    inventories: &'a BTreeMap<NodeId, Inventory>,
) -> Result<Vec<Part<'a>>, Error> {
    let mut candidates =
        Vec::from_iter(replicas.iter().map(|((store, _), it)| (*store, *it, false)));
    for (store, inventory) in inventories {
        candidates.extend(inventory.retained_copies.iter().map(|copy| (*store, copy, true)));
    }
    candidates.sort_by_key(|(store, replica, _)| {
        let is_learner = replica.descriptor.voters.iter().all(|voter| voter.store != *store);
        (Reverse(get_recency(replica)), replica.has_unlogged_versions, is_learner)
    });
    let mut parts = BTreeMap::new();
    for (store, replica, is_retained) in candidates {
        // It has applied its own removal, so the descriptor does not say which voter it could replace.
        if replica.descriptor.find_peer(store).is_none() {
            continue;
        }
        for range in list_uncovered_ranges(&parts, &replica.descriptor.range) {
            parts.insert(range.start.clone(), Part { range, store, replica, is_retained });
        }
    }
    match list_uncovered_ranges(&parts, &KeyRange::default()).first() {
        None => Ok(parts.into_values().collect()),
        Some(KeyRange { start, .. }) => Err(Error::InvalidArgument(format!(
            "no store holds a usable replica of the keys from {start:?} on; start the stores from \
             copies that were taken closer together, or restore a backup"
        ))),
    }
}

/// `parts` are disjoint, and indexed by their start keys.
fn list_uncovered_ranges(parts: &BTreeMap<Key, Part>, range: &KeyRange) -> Vec<KeyRange> {
    let first = parts.range::<Key, _>(..=&range.start).next_back();
    let first_key =
        first.filter(|(_, it)| it.range.overlaps(range)).map_or(&range.start, |it| it.0);
    let covered = parts.range::<Key, _>(first_key..).map(|(_, part)| &part.range);
    let (mut uncovered, mut start) = (Vec::new(), &range.start);
    for part in covered.take_while(|part| part.overlaps(range)) {
        if *start < part.start {
            uncovered.push(KeyRange::new(start.clone(), part.start.clone()));
        }
        if part.end.is_empty() || !range.ends_after(&part.end) {
            return uncovered;
        }
        start = &part.end;
    }
    uncovered.push(KeyRange::new(start.clone(), range.end.clone()));
    uncovered
}

impl Part<'_> {
    /// The region abandons any move, and a chosen learner takes the vote of the move's other store.
    /// Every voter has a new replica ID, so a store without a kept replica pulls one.
    fn describe_region(&self, new_id: RegionId, epoch: Epoch) -> RegionDescriptor {
        let previous = &self.replica.descriptor;
        let moved_stores = previous.replica_move.as_ref().map(|it| [it.from.store, it.to.store]);
        let moved_stores = moved_stores.filter(|stores| stores.contains(&self.store));
        let voters = (epoch.0..).map(ReplicaId).zip(&previous.voters).map(|(replica, voter)| {
            let is_moved = moved_stores.is_some_and(|stores| stores.contains(&voter.store));
            Peer { replica, store: if is_moved { self.store } else { voter.store } }
        });
        let has_id = !self.is_retained && self.range.start == previous.range.start;
        let id = if has_id { previous.id } else { new_id };
        let (range, voters) = (self.range.clone(), voters.collect());
        RegionDescriptor { id, epoch, range, voters, replica_move: None }
    }
}

#[cfg(test)]
mod tests {
    use torpor_proto::raft::LogPosition;
    use torpor_proto::region::{MovePhase, ReplicaMove};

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
            complete_ts: Timestamp(index),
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
        let plan = plan_rollback(&[], &create_inventories(stores))?.kept_replicas;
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
            let plan = plan_rollback(&[], &inventories).unwrap().kept_replicas;
            assert_eq!(Vec::from_iter(plan.values().map(KeptReplicas::len)), expected);
        }
    }

    #[test]
    fn log_only_replica_is_not_kept_even_with_the_most_recent_log() {
        let mut inventories = create_inventories(&[&[(1, "", "", 1, 9)], &[(1, "", "", 1, 5)]]);
        inventories.get_mut(&NodeId(4)).unwrap().replicas[0].is_log_only = true;
        let plan = plan_rollback(&[], &inventories).unwrap().kept_replicas;
        assert_eq!(Vec::from_iter(plan.values().map(KeptReplicas::len)), [0, 1]);

        inventories.remove(&NodeId(5));
        assert!(plan_rollback(&[], &inventories).is_err());
    }

    #[test]
    fn replica_that_missed_splits_supplies_the_keys_without_a_child() {
        let inventories = create_inventories(&[&[(1, "", "", 1, 4)], &[(2, "f", "m", 3, 9)]]);
        let plan = plan_rollback(&[], &inventories).unwrap();
        let [head, tail] = &plan.kept_replicas[&NodeId(4)][&RegionId(1)][..] else {
            panic!("{plan:?}")
        };
        assert_eq!((head.id, &head.range), (RegionId(1), &KeyRange::new("", "f")));
        assert_eq!(tail.range, KeyRange::new("m", ""));
        assert!(tail.id > RegionId(2));
        assert_eq!(plan.complete_ts, Timestamp(4));
    }

    #[test]
    fn retained_copy_supplies_the_keys_that_no_replica_has() {
        let mut inventories = create_inventories(&[&[(1, "", "m", 2, 9), (1, "m", "", 1, 0)]]);
        let inventory = inventories.get_mut(&NodeId(4)).unwrap();
        inventory.retained_copies = inventory.replicas.split_off(1);
        let kept = &plan_rollback(&[], &inventories).unwrap().kept_replicas[&NodeId(4)];
        let (id, regions) = kept.last_key_value().unwrap();
        assert_eq!((kept.len(), regions[0].id), (2, *id));
        assert_eq!(regions[0].range, KeyRange::new("m", ""));
    }

    #[test]
    fn learner_with_the_most_recent_log_becomes_a_voter() {
        let mut inventories =
            create_inventories(&[&[(1, "", "", 1, 4)], &[], &[], &[(1, "", "", 2, 9)]]);
        let descriptor = &mut inventories.get_mut(&NodeId(7)).unwrap().replicas[0].descriptor;
        let (from, to) = (descriptor.voters[1], Peer { replica: ReplicaId(7), store: NodeId(7) });
        descriptor.replica_move = Some(ReplicaMove { from, to, phase: MovePhase::Learning }.into());
        let plan = plan_rollback(&[], &inventories).unwrap();
        let voters = &plan.kept_replicas[&NodeId(7)][&RegionId(1)][0].voters;
        assert_eq!(Vec::from_iter(voters.iter().map(|voter| voter.store.0)), [4, 7, 6]);
    }

    #[test]
    fn no_tombstone_excludes_a_new_voter() {
        let mut inventories = create_inventories(&[&[(1, "", "", 1, 4)], &[]]);
        let dropped_replica = ReplicaId(RECOVERY_EPOCH_STEP + 9);
        inventories.get_mut(&NodeId(5)).unwrap().last_dropped_replica = dropped_replica;
        let plan = plan_rollback(&[], &inventories).unwrap();
        let voters = &plan.kept_replicas[&NodeId(4)][&RegionId(1)][0].voters;
        assert!(voters.iter().all(|voter| voter.replica > dropped_replica));
    }

    #[test]
    fn keys_without_a_current_replica_are_refused() {
        let error = list_kept_regions(&[&[(3, "m", "", 3, 9)], &[(1, "", "f", 2, 9)]]).unwrap_err();
        assert!(error.to_string().contains("from b\"f\" on"), "{error}");
    }
}
