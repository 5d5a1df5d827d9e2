//! What a store knows about itself and its neighbors.

use std::collections::BTreeMap;
use std::time::Duration;

use smallvec::SmallVec;
use torpor_proto::check::{Congestion, DiskState, Health, LinkState, Probation, StoreStatus};
use torpor_proto::region::RegionDescriptor;
use torpor_proto::slowness::Slowness;
use torpor_proto::{Error, NodeId};

/// Beside saturated neighbors, a log sync or a commit may take this many stall timeouts.
pub(crate) const SATURATED_TIMEOUT_FACTOR: u32 = 2;

/// The recent long delays of a store's rounds and log syncs. Each is zero unless a load saturates that part.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct LoadDelays {
    pub round: Duration,
    pub sync: Duration,
}

/// Returns whether at least half of `delays`, and at least one, are `min_delay` or longer.
pub(crate) fn is_delay_shared(delays: impl Iterator<Item = Duration>, min_delay: Duration) -> bool {
    let (count, long_count) = delays.fold((0, 0), |(count, long_count), delay| {
        (count + 1, long_count + usize::from(delay >= min_delay))
    });
    long_count > 0 && 2 * long_count >= count
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct NeighborLiveness {
    /// `None` until a new neighbor has been heard.
    pub status: Option<StoreStatus>,
    pub disk_state: DiskState,
    pub congestion: Congestion,
    /// This store has received all of the neighbor's claims.
    pub is_synchronized: bool,
    /// The neighbor has had no timestamp during a response timeout in which this store had several, as it still has.
    pub is_starved: bool,
    /// Its health has just changed, and that of other stores may be about to change likewise.
    pub has_new_health: bool,
    /// A recent long round trip, in whole round intervals.
    pub round_trip_rounds: u32,
    pub load_delays: LoadDelays,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Liveness {
    pub store: NodeId,
    pub status: StoreStatus,
    pub disk_state: DiskState,
    pub load_delays: LoadDelays,
    /// The named feed that keeps deletes from freeing a full disk.
    pub holding_feed: Option<Box<str>>,
    /// This store has had timestamps and log syncs throughout the last response timeout.
    pub is_stable: bool,
    /// Within that time its timestamps have stood still or were nearly overdue, so the service may have stalled.
    pub has_service_stalled: bool,
    /// No answer shows yet that a neighbor's recent silence is not due to this store's own isolation.
    pub may_be_isolated: bool,
    /// `None` for a neighbor that does not answer.
    pub neighbors: BTreeMap<NodeId, Option<NeighborLiveness>>,
}

impl Liveness {
    pub fn find_answering(&self, store: NodeId) -> Option<&NeighborLiveness> {
        self.neighbors.get(&store)?.as_ref()
    }

    pub fn is_answering(&self, store: NodeId) -> bool {
        self.find_answering(store).is_some()
    }

    /// Returns those of this store or of a neighbor that answers, and otherwise zeros.
    pub fn get_load_delays(&self, store: NodeId) -> LoadDelays {
        match self.find_answering(store) {
            None if store == self.store => self.load_delays,
            neighbor => neighbor.map(|it| it.load_delays).unwrap_or_default(),
        }
    }

    pub fn is_saturated(&self, store: NodeId) -> bool {
        self.get_load_delays(store) != LoadDelays::default()
    }

    /// Returns how long one step waits in the queues of the fastest majority of `region`. So the delay of a
    /// single store, which may have a fault, counts only if another voter is down.
    pub fn get_region_load_delay(&self, region: &RegionDescriptor) -> Duration {
        self.get_majority_delay(region, |delays| delays.round.max(delays.sync))
    }

    /// Is [`Self::get_region_load_delay`] for a step that needs no log sync.
    pub fn get_region_round_delay(&self, region: &RegionDescriptor) -> Duration {
        self.get_majority_delay(region, |delays| delays.round)
    }

    fn get_majority_delay(
        &self,
        region: &RegionDescriptor,
        select_delay: fn(LoadDelays) -> Duration,
    ) -> Duration {
        let stores = region.voters.iter().map(|voter| voter.store);
        let stores = stores.filter(|store| *store == self.store || self.can_replicate_to(*store));
        let delays = stores.map(|store| self.get_load_delays(store));
        let mut delays = SmallVec::<[_; 3]>::from_iter(delays.map(select_delay));
        delays.sort_unstable();
        delays.get(region.voters.len() / 2).copied().unwrap_or_default()
    }

    pub fn has_saturated_neighbor_disks(&self) -> bool {
        let delays = self.neighbors.values().flatten().map(|it| it.load_delays.sync);
        is_delay_shared(delays, Duration::from_nanos(1))
    }

    /// Returns `false` for a store that is not a neighbor.
    pub fn is_silent(&self, store: NodeId) -> bool {
        self.neighbors.get(&store).is_some_and(Option::is_none)
    }

    /// Returns whether appends to `store` can be expected to be acknowledged.
    pub fn can_replicate_to(&self, store: NodeId) -> bool {
        self.status.find_link(store).is_some()
    }

    /// Fails if the disk of one of the region's voters is beyond `max_state`. Deletions pass a single
    /// voter that is out of space, since refusing them would free nothing there.
    pub fn check_disks(
        &self,
        region: &RegionDescriptor,
        max_state: DiskState,
    ) -> Result<(), Error> {
        let get_state = |store| match self.find_answering(store) {
            None if store == self.store => self.disk_state,
            neighbor => neighbor.map_or(DiskState::Normal, |it| it.disk_state),
        };
        let stores = || region.voters.iter().map(|voter| voter.store);
        let can_store = |store| get_state(store) <= max_state && !self.is_silent(store);
        let is_exempt = |store| {
            max_state.is_full()
                && get_state(store) == DiskState::OutOfSpace
                && stores().all(|other| other == store || can_store(other))
        };
        match stores().find(|&store| get_state(store) > max_state && !is_exempt(store)) {
            Some(store) => Err(Error::DiskFull { store, holding_feed: self.holding_feed.clone() }),
            None => Ok(()),
        }
    }

    /// A neighbor with a stalled engine counts only while a majority may need it: another neighbor is
    /// suspected too.
    pub fn get_neighbor_congestion(&self) -> Congestion {
        let is_counted = |store: &&NodeId| {
            !self.is_suspected(**store)
                || (self.find_status(**store).is_some_and(|it| it.health == Health::EngineStalled)
                    && self.list_suspects().any(|other| other != **store))
        };
        let stores = self.neighbors.keys().filter(is_counted);
        let neighbors = stores.filter_map(|store| self.find_answering(*store));
        neighbors.map(|neighbor| neighbor.congestion).max().unwrap_or_default()
    }

    /// Returns the status of this store, or of a neighbor that answers.
    pub fn find_status(&self, store: NodeId) -> Option<&StoreStatus> {
        if store == self.store {
            Some(&self.status)
        } else {
            self.find_answering(store)?.status.as_ref()
        }
    }

    /// Returns what `observer` says about its link to `store`. A new neighbor's links count as good.
    pub fn find_link(&self, observer: NodeId, store: NodeId) -> Option<LinkState> {
        match self.find_status(observer) {
            Some(status) => status.find_link(store),
            None => self.is_answering(observer).then_some(LinkState::Good),
        }
    }

    pub fn is_suspected(&self, store: NodeId) -> bool {
        if store == self.store {
            return self.status.health != Health::Healthy;
        }
        matches!(self.status.find_link(store), None | Some(LinkState::Unhealthy))
    }

    /// Returns why this store is much slower than its neighbors.
    pub fn find_slowness(&self) -> Option<Slowness> {
        self.status.slowness.or_else(|| self.has_slow_network().then_some(Slowness::Network))
    }

    /// Returns whether most of this store's links are slow, and lead to neighbors whose other links are not.
    fn has_slow_network(&self) -> bool {
        let has_fast_links = |status: &StoreStatus| {
            let links = status.links.iter().filter(|(id, _)| *id != self.store);
            2 * links.clone().filter(|(_, link)| *link == LinkState::Good).count() > links.count()
        };
        let slow_links = self.status.links.iter().filter(|(id, link)| {
            *link == LinkState::Slow && self.find_status(*id).is_some_and(has_fast_links)
        });
        2 * slow_links.count() > self.neighbors.len()
    }

    /// Returns whether another replica can be expected to serve a read much sooner.
    pub fn should_redirect_reads(&self) -> bool {
        let health = self.status.health;
        !health.can_follow() || health == Health::EngineStalled || self.find_slowness().is_some()
    }

    pub fn find_probation(&self, store: NodeId) -> Option<Probation> {
        self.find_status(store)?.probation
    }

    /// Returns whether the neighbor `observer` says that it cannot replicate to `store`.
    pub fn is_cut_from(&self, observer: NodeId, store: NodeId) -> bool {
        observer != store
            && self.is_answering(observer)
            && self.find_link(observer, store).is_none()
    }

    pub fn list_suspects(&self) -> impl Iterator<Item = NodeId> {
        self.neighbors.keys().copied().filter(|neighbor| self.is_suspected(*neighbor))
    }

    /// Returns whether the two other voters of `region` may form no majority.
    pub fn is_local_voter_needed(&self, region: &RegionDescriptor) -> bool {
        let others =
            || region.voters.iter().map(|voter| voter.store).filter(|it| *it != self.store);
        others().any(|observer| others().any(|store| self.is_cut_from(observer, store)))
    }
}
