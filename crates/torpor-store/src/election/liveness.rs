//! A store's view of who is alive, and the rules that decide from it when a region campaigns.

use std::collections::BTreeMap;

use torpor_proto::check::Health;
use torpor_proto::region::RegionDescriptor;
use torpor_proto::{Error, NodeId};

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct NeighborLiveness {
    pub health: Health,
    pub is_disk_full: bool,
    pub is_congested: bool,
    /// This store has received all of the neighbor's claims.
    pub is_synchronized: bool,
    /// The neighbor has had no timestamp during a `leader_timeout` in which this store had several.
    pub is_starved: bool,
    /// Includes this store's suspects with which the neighbor has no session. It then lacks its
    /// replica of every region on all three stores, and only a campaign makes it pull one.
    pub suspects: Vec<NodeId>,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Liveness {
    pub store: NodeId,
    pub health: Health,
    pub is_disk_full: bool,
    /// The named feed that keeps deletes from freeing a full disk.
    pub holding_feed: Option<Box<str>>,
    /// This store has had timestamps and log syncs throughout the last `leader_timeout`.
    pub is_stable: bool,
    /// `None` for a neighbor that does not answer.
    pub neighbors: BTreeMap<NodeId, Option<NeighborLiveness>>,
    /// The stores, this one included, on which a leader has recently been unable to commit.
    pub stalled_stores: Vec<NodeId>,
}

impl Liveness {
    fn find_answering(&self, store: NodeId) -> Option<&NeighborLiveness> {
        self.neighbors.get(&store)?.as_ref()
    }

    pub fn is_answering(&self, store: NodeId) -> bool {
        self.find_answering(store).is_some()
    }

    /// Returns whether appends to `store` can be expected to be acknowledged.
    pub fn can_replicate_to(&self, store: NodeId) -> bool {
        self.find_answering(store).is_some_and(|neighbor| neighbor.health != Health::DiskStalled)
    }

    pub fn has_full_disk(&self, store: NodeId) -> bool {
        self.find_answering(store)
            .map_or(store == self.store && self.is_disk_full, |it| it.is_disk_full)
    }

    pub fn build_disk_full_error(&self, store: NodeId) -> Error {
        Error::DiskFull { store, holding_feed: self.holding_feed.clone() }
    }

    pub fn has_congested_neighbor(&self) -> bool {
        self.neighbors
            .values()
            .flatten()
            .any(|neighbor| neighbor.is_congested && neighbor.health == Health::Healthy)
    }

    pub fn is_suspected(&self, store: NodeId) -> bool {
        if store == self.store {
            return self.health != Health::Healthy;
        }
        self.find_answering(store).is_none_or(|neighbor| neighbor.health != Health::Healthy)
    }

    /// Returns whether leadership should stay away from `store`.
    pub fn is_unfit_to_lead(&self, store: NodeId) -> bool {
        self.is_suspected(store) || self.stalled_stores.contains(&store)
    }

    pub fn is_suspected_by(&self, accuser: NodeId, store: NodeId) -> bool {
        self.find_answering(accuser).is_some_and(|view| view.suspects.contains(&store))
    }

    pub fn list_suspects(&self) -> impl Iterator<Item = NodeId> {
        self.neighbors.keys().copied().filter(|neighbor| self.is_suspected(*neighbor))
    }

    /// Only the opinions of answering stores count, so an isolated store finds no majority.
    fn is_suspected_by_majority(&self, region: &RegionDescriptor, suspect: NodeId) -> bool {
        let is_accuser = |voter: NodeId| match self.find_answering(voter) {
            Some(neighbor) if voter == suspect => neighbor.health != Health::Healthy,
            Some(neighbor) => neighbor.suspects.contains(&suspect),
            None => voter == self.store && self.is_suspected(suspect),
        };
        let accuser_count = region.voters.iter().filter(|voter| is_accuser(voter.store)).count();
        2 * accuser_count > region.voters.len()
    }

    /// An outage of the timestamp service makes every store suspect itself. Electing another store
    /// that has no timestamps would gain nothing, but one with late timestamps is better than none.
    pub fn has_failed(&self, region: &RegionDescriptor, store: NodeId) -> bool {
        (self.is_stable || !self.can_replicate_to(store) || self.is_starved(store))
            && self.is_suspected_by_majority(region, store)
    }

    fn is_starved(&self, store: NodeId) -> bool {
        self.find_answering(store).is_some_and(|neighbor| neighbor.is_starved)
    }

    /// Returns whether this store has every claim that `store` makes.
    pub fn is_synchronized(&self, store: NodeId) -> bool {
        self.find_answering(store).is_some_and(|neighbor| neighbor.is_synchronized)
    }

    /// Returns whether the two other voters of `region` may form no majority: one suspects the other,
    /// and not merely because that one says that it should not lead.
    pub fn is_local_voter_needed(&self, region: &RegionDescriptor) -> bool {
        let others =
            || region.voters.iter().map(|voter| voter.store).filter(|it| *it != self.store);
        let can_only_follow = |store| self.can_replicate_to(store) && self.is_suspected(store);
        let mut views = others().filter_map(|store| self.find_answering(store));
        views.any(|view| others().any(|it| view.suspects.contains(&it) && !can_only_follow(it)))
    }

    /// Counts the answering voters, other than `claimant`, that may campaign before this store.
    /// Healthy stores rank first, then those without a stalled leader, then the preferred leader. A
    /// hash breaks ties, which spreads a failed store's regions evenly.
    pub fn get_rank(&self, region: &RegionDescriptor, claimant: Option<NodeId>) -> u32 {
        let get_order = |store: NodeId| {
            let seed = region.id.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ u64::from(store.0);
            let hash = (seed ^ (seed >> 31)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
            let has_stalled = self.stalled_stores.contains(&store);
            (self.is_suspected(store), has_stalled, store != region.voters[0].store, hash, store)
        };
        let rivals = region.voters.iter().map(|voter| voter.store);
        let rivals =
            rivals.filter(|&store| Some(store) != claimant && self.can_replicate_to(store));
        rivals.filter(|&store| get_order(store) < get_order(self.store)).count() as u32
    }

    /// Lists the neighbors whose shared regions may need an election now and did not in `previous`.
    pub fn list_affected_neighbors(&self, previous: &Self) -> impl Iterator<Item = NodeId> {
        self.neighbors.keys().copied().filter(move |&store| {
            if self.is_synchronized(store) && !previous.is_synchronized(store) {
                return true;
            }
            // No majority suspects a store that this one does not suspect: a store that suspects
            // itself tells everyone.
            let is_accuser = |liveness: &Self, accuser| {
                liveness.find_answering(accuser).is_some_and(|view| view.suspects.contains(&store))
            };
            let has_new_accuser = || {
                let mut accusers = self.neighbors.keys();
                accusers.any(|&accuser| is_accuser(self, accuser) && !is_accuser(previous, accuser))
            };
            self.is_suspected(store)
                && (!previous.is_suspected(store)
                    || self.is_stable != previous.is_stable
                    || self.can_replicate_to(store) != previous.can_replicate_to(store)
                    || self.is_starved(store) != previous.is_starved(store)
                    || has_new_accuser())
        })
    }
}
