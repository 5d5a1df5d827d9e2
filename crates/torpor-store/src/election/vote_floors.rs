//! The votes of a store whose engine may be older than its log.
//!
//! Such a store may have forgotten entries that it acknowledged. Every committed one is also on another voter,
//! so the store votes as if it held the most recent log that any voter has. That position is the region's *floor*.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use torpor_proto::inventory::Inventory;
use torpor_proto::raft::{LogPosition, RaftBody};
use torpor_proto::{Epoch, KeyRange, LogIndex, NodeId, RegionId, Term};

/// The last entry of a log, ordered as in an election.
type LogEnd = (Term, LogIndex);

/// The floor of a region that a merge has ended. Its stale replicas must elect nobody.
const UNREACHABLE_END: LogEnd = (Term(u64::MAX), LogIndex(u64::MAX));

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoteFloors(BTreeMap<RegionId, LogEnd>);

impl VoteFloors {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Drops the floors that the store's own logs have reached.
    pub fn remove_reached(&mut self, own_inventory: &Inventory) {
        for replica in &own_inventory.replicas {
            if self.admits_candidate(replica.descriptor.id, replica.log_end) {
                self.0.remove(&replica.descriptor.id);
            }
        }
    }

    /// Returns whether this store's vote may count for a candidate whose log ends at `last`.
    pub(crate) fn admits_candidate(&self, region: RegionId, last: LogPosition) -> bool {
        self.0.get(&region).is_none_or(|floor| (last.term, last.index) >= *floor)
    }

    /// Returns whether a replica whose log ends at `own_last` may handle `body`. Below its floor it still asks
    /// for pre-votes, which makes a voter with a longer log campaign, but it counts no answer.
    pub(crate) fn admits_message(
        &self,
        region: RegionId,
        body: &RaftBody,
        own_last: impl FnOnce() -> LogPosition,
    ) -> bool {
        match *body {
            RaftBody::PreVoteRequest { last } | RaftBody::VoteRequest { last, .. } => {
                self.admits_candidate(region, last)
            }
            RaftBody::PreVoteResponse { is_granted: true, .. }
            | RaftBody::VoteResponse { is_granted: true } => {
                self.admits_candidate(region, own_last())
            }
            _ => true,
        }
    }
}

#[derive(Default)]
struct RegionSummary {
    epoch: Epoch,
    /// As of `epoch`.
    range: KeyRange,
    end: LogEnd,
    /// Some replica's descriptor names the surveying store, which may have forgotten its own replica.
    is_local: bool,
}

/// Derives the [`VoteFloors`] of one store from the inventories of all stores, its own included.
pub struct LogSurvey {
    store: NodeId,
    regions: BTreeMap<RegionId, RegionSummary>,
}

impl LogSurvey {
    pub fn new(store: NodeId) -> Self {
        Self { store, regions: BTreeMap::new() }
    }

    pub fn add_inventory(&mut self, holder: NodeId, inventory: &Inventory) {
        for replica in &inventory.replicas {
            let descriptor = &replica.descriptor;
            let summary = self.regions.entry(descriptor.id).or_default();
            summary.is_local |= descriptor.find_peer(self.store).is_some();
            if descriptor.epoch >= summary.epoch {
                (summary.epoch, summary.range) = (descriptor.epoch, descriptor.range.clone());
            }
            // A learner's log can end in an entry that no candidate has.
            if descriptor.find_peer(holder).is_some_and(|peer| descriptor.can_lead(peer.replica)) {
                let end = inventory.unapplied_ends.get(&descriptor.id).unwrap_or(&replica.log_end);
                summary.end = summary.end.max((end.term, end.index));
            }
        }
    }

    pub fn into_floors(self) -> VoteFloors {
        let mut local_regions = Vec::from_iter(self.regions.iter().filter(|(_, it)| it.is_local));
        let mut floors = BTreeMap::from_iter(local_regions.iter().map(|(id, it)| (**id, it.end)));
        local_regions.sort_by_key(|(_, it)| &it.range.start);
        for other in self.regions.values() {
            let first = local_regions.partition_point(|(_, it)| it.range.start < other.range.start);
            let covered = (local_regions[first..].iter())
                .take_while(|(_, it)| other.range.contains(&it.range.start));
            let merged = covered.filter(|(_, it)| it.epoch < other.epoch);
            floors.extend(merged.map(|(id, _)| (**id, UNREACHABLE_END)));
        }
        VoteFloors(floors)
    }
}

#[cfg(test)]
mod tests {
    use torpor_proto::ReplicaId;
    use torpor_proto::region::{MovePhase, Peer, RegionDescriptor, ReplicaMove};

    use super::*;
    use crate::inventory::add_replica;
    use crate::region::RegionState;

    fn create_peer(id: u32) -> Peer {
        Peer { replica: ReplicaId(id), store: NodeId(id) }
    }

    fn create_descriptor(id: u64, epoch: u32, range: [&'static str; 2]) -> RegionDescriptor {
        RegionDescriptor {
            id: RegionId(id),
            epoch: Epoch(epoch),
            range: KeyRange::new(range[0], range[1]),
            voters: [1, 2, 3].map(create_peer).into(),
            replica_move: None,
        }
    }

    fn create_position(index: u64) -> LogPosition {
        LogPosition { index: LogIndex(index), term: Term(1) }
    }

    /// Returns the floors of store 1. Each replica has its store and its last index.
    fn compute_floors(replicas: &[(u32, &RegionDescriptor, u64)]) -> VoteFloors {
        let mut survey = LogSurvey::new(NodeId(1));
        for &(store, descriptor, index) in replicas {
            let (mut inventory, state) =
                (Inventory::default(), RegionState::new(descriptor.clone()));
            add_replica(&mut inventory, &state, create_position(index), [], false);
            survey.add_inventory(NodeId(store), &inventory);
        }
        survey.into_floors()
    }

    fn find_floor(floors: &VoteFloors, region: u64) -> Option<u64> {
        (0..100).find(|index| floors.admits_candidate(RegionId(region), create_position(*index)))
    }

    #[test]
    fn forgotten_split_gives_both_halves_a_floor() {
        let parent = create_descriptor(1, 1, ["", ""]);
        let (left, right) =
            (create_descriptor(1, 2, ["", "m"]), create_descriptor(2, 2, ["m", ""]));
        let floors =
            compute_floors(&[(1, &parent, 3), (2, &left, 9), (2, &right, 5), (3, &parent, 3)]);
        assert_eq!([1, 2].map(|region| find_floor(&floors, region)), [Some(9), Some(5)]);
    }

    #[test]
    fn source_of_a_forgotten_merge_elects_nobody() {
        let (merged, source) =
            (create_descriptor(1, 3, ["", ""]), create_descriptor(2, 2, ["m", ""]));
        let floors = compute_floors(&[(2, &merged, 9), (3, &source, 5)]);
        assert_eq!([1, 2].map(|region| find_floor(&floors, region)), [Some(9), None]);
    }

    #[test]
    fn voters_after_a_forgotten_move_count_and_learners_do_not() {
        let old = create_descriptor(1, 1, ["", ""]);
        let mut moved = create_descriptor(1, 6, ["", ""]);
        moved.voters[0] = create_peer(4);
        let (from, to) = (create_peer(3), create_peer(5));
        moved.replica_move = Some(Box::new(ReplicaMove { from, to, phase: MovePhase::Learning }));
        let floors = compute_floors(&[(1, &old, 3), (4, &moved, 9), (5, &moved, 10)]);
        assert_eq!(find_floor(&floors, 1), Some(9));
    }

    #[test]
    fn replica_below_its_floor_neither_grants_nor_counts_a_vote_for_a_shorter_log() {
        let floors = compute_floors(&[(2, &create_descriptor(1, 1, ["", ""]), 9)]);
        for (index, expected) in [(8, false), (9, true)] {
            let last = create_position(index);
            let grant = RaftBody::VoteResponse { is_granted: true };
            assert_eq!(floors.admits_message(RegionId(1), &grant, || last), expected);
            let request = RaftBody::PreVoteRequest { last };
            assert_eq!(
                floors.admits_message(RegionId(1), &request, LogPosition::default),
                expected
            );
        }
    }
}
