//! The rules of elections, as pure functions of the statements in the latest checks.
//!
//! Stores are judged once for each set of voters. Connected voters have the same statements, so they
//! agree on the order of the candidates without a message.

use smallvec::SmallVec;
use torpor_proto::NodeId;
use torpor_proto::check::{Health, LinkState, Probation};
use torpor_proto::region::RegionDescriptor;

use crate::liveness::Liveness;

/// The stores of a region.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct VoterSet {
    /// In ascending order.
    voters: SmallVec<[NodeId; 3]>,
    /// The store that a move adds or removes. It can lead before this replica has applied that step.
    moving_store: Option<NodeId>,
}

impl VoterSet {
    pub fn new(descriptor: &RegionDescriptor) -> Self {
        let mut voters = SmallVec::<[_; 3]>::from_iter(descriptor.voters.iter().map(|it| it.store));
        voters.sort_unstable();
        let mut stores = descriptor.list_peers().map(|peer| peer.store);
        Self { moving_store: stores.find(|store| !voters.contains(store)), voters }
    }

    pub fn has_voter(&self, store: NodeId) -> bool {
        self.voters.contains(&store)
    }

    /// Only the other voters' statements about `store` count. So an isolated store finds itself down,
    /// and a single broken link deposes nobody.
    fn judge_store(&self, store: NodeId, liveness: &Liveness) -> LeaderEligibility {
        let observers = || self.voters.iter().copied().filter(|voter| *voter != store);
        let links = || observers().map(|observer| liveness.find_link(observer, store));
        let is_cut_off = 2 * links().filter(Option::is_none).count() > self.voters.len();
        // A store's own finding has compared it with its neighbors, so their link needs only to work.
        let has_finding =
            |store| liveness.find_status(store).is_some_and(|it| it.slowness.is_some());
        let is_fast = |from, to| match liveness.find_link(from, to) {
            Some(LinkState::Slow) => has_finding(store) && !has_finding(to),
            link => from == to || link == Some(LinkState::Good),
        };
        let is_slow = links().filter(|link| *link == Some(LinkState::Slow)).count() >= 2
            && observers().all(|from| observers().all(|to| is_fast(from, to)));
        match liveness.find_status(store) {
            _ if is_cut_off => LeaderEligibility::Down,
            Some(status) if !status.health.can_follow() => LeaderEligibility::Down,
            Some(status) if status.health != Health::Healthy || is_slow => LeaderEligibility::Unfit,
            Some(status) => {
                status.probation.map_or(LeaderEligibility::Fit, LeaderEligibility::OnProbation)
            }
            None if links().any(|link| link == Some(LinkState::Unhealthy)) => {
                LeaderEligibility::Unfit
            }
            None => LeaderEligibility::Fit,
        }
    }
}

/// How well a store can lead, the best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum LeaderEligibility {
    Fit,
    /// It keeps its leaderships, but is handed none back.
    OnProbation(Probation),
    /// It lacks timestamps, is stopping, or has slower links than the other voters.
    Unfit,
    /// It is part of no working majority.
    Down,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct PeerView {
    store: NodeId,
    eligibility: LeaderEligibility,
    /// This store would be a better leader.
    is_replaceable: bool,
    /// This store's own link to it.
    link: Option<LinkState>,
    is_synchronized: bool,
    /// It is healthy, and cut from a voter that is not. Only this store can then bring it up to date.
    is_cut_from_unhealthy_voter: bool,
}

/// Why a replica reconciles.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Trigger {
    /// Its view, its claim or its members have changed.
    Change,
    /// Its turn has come.
    Timeout,
    /// The view does not suffice: another voter lacks a current replica or log, a listed election has
    /// failed, or the voters are joint.
    Required,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Step {
    Rest,
    /// Asks this store whether it has a replica, since only that one could tell that no store leads, or
    /// could replace the unfit leader.
    QueryVoter(NodeId),
    Campaign,
}

/// One store's judgment of a voter set.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct View {
    store: NodeId,
    eligibility: LeaderEligibility,
    /// The other voters, and then the moving store.
    peers: SmallVec<[PeerView; 3]>,
    other_voter_count: usize,
}

impl View {
    pub(super) fn judge_voters(set: &VoterSet, liveness: &Liveness) -> Self {
        let judge_peer = |store| {
            let (eligibility, neighbor) =
                (set.judge_store(store, liveness), liveness.find_answering(store));
            // An outage of the timestamp service makes every store unfit, at slightly different times.
            let waiting_status =
                liveness.find_status(store).filter(|it| it.health == Health::NoTimestamps);
            let awaits_service = liveness.has_service_stalled && waiting_status.is_some();
            let is_better = !waiting_status.is_some_and(|it| it.awaits_resuming_member)
                && ((liveness.is_stable && !awaits_service)
                    || neighbor.is_some_and(|it| it.is_starved));
            let is_settled = |it| liveness.find_answering(it).is_some_and(|it| !it.has_new_health);
            let is_unhealthy =
                |it| liveness.status.find_link(it) == Some(LinkState::Unhealthy) && is_settled(it);
            PeerView {
                store,
                eligibility,
                is_replaceable: (eligibility == LeaderEligibility::Down
                    && !liveness.may_be_isolated)
                    || (eligibility == LeaderEligibility::Unfit && is_better),
                link: liveness.status.find_link(store),
                is_synchronized: neighbor.is_some_and(|neighbor| neighbor.is_synchronized),
                is_cut_from_unhealthy_voter: !liveness.is_suspected(store)
                    && is_settled(store)
                    && set
                        .voters
                        .iter()
                        .any(|&it| is_unhealthy(it) && liveness.is_cut_from(store, it)),
            }
        };
        let store = liveness.store;
        let stores = set.voters.iter().copied().chain(set.moving_store);
        Self {
            store,
            eligibility: set.judge_store(store, liveness),
            peers: stores.filter(|peer| *peer != store).map(judge_peer).collect(),
            other_voter_count: set.voters.iter().filter(|voter| **voter != store).count(),
        }
    }

    /// Returns whether [`Self::reconcile`] gives the same steps in both views of one set.
    pub(super) fn has_same_steps(&self, other: &Self) -> bool {
        let get_inputs = |peer: &PeerView| {
            (peer.is_replaceable, peer.link, peer.is_synchronized, peer.is_cut_from_unhealthy_voter)
        };
        (self.eligibility == LeaderEligibility::Down)
            == (other.eligibility == LeaderEligibility::Down)
            && self.peers.iter().map(get_inputs).eq(other.peers.iter().map(get_inputs))
    }

    fn find_peer(&self, store: NodeId) -> Option<&PeerView> {
        self.peers.iter().find(|peer| peer.store == store)
    }

    fn list_other_voters(&self) -> impl Iterator<Item = &PeerView> + Clone {
        self.peers[..self.other_voter_count].iter()
    }

    pub fn get_eligibility(&self, store: NodeId) -> Option<LeaderEligibility> {
        if store == self.store {
            Some(self.eligibility)
        } else {
            Some(self.find_peer(store)?.eligibility)
        }
    }

    /// Returns whether this store refuses to help replace `leader`. It needs only its own evidence to
    /// give that up, so it never refuses a candidate that has judged the leader by it.
    pub(super) fn is_trusted(&self, leader: NodeId) -> bool {
        match self.find_peer(leader) {
            Some(peer) => peer.link == Some(LinkState::Good),
            None => self.eligibility < LeaderEligibility::Unfit,
        }
    }

    /// Decides what a replica that may lead, and does not, should do. `claimant` is its leader's store.
    pub(super) fn reconcile(&self, claimant: Option<NodeId>, trigger: Trigger) -> Step {
        // A session that was reset after the timer started does not cancel the campaign. Otherwise a
        // link that keeps resetting would prevent every election.
        let has_no_claim = |voter: &PeerView| {
            voter.is_synchronized || (trigger == Trigger::Timeout && voter.link.is_some())
        };
        let mut voters = self.list_other_voters();
        match claimant {
            _ if self.eligibility == LeaderEligibility::Down => Step::Rest,
            // A stalled store still reports its links. The campaign would only delay those of other regions.
            _ if self.peers.iter().all(|peer| peer.link.is_none()) => Step::Rest,
            Some(leader) if self.is_trusted(leader) => Step::Rest,
            _ if trigger == Trigger::Required => Step::Campaign,
            Some(leader) if self.find_peer(leader).is_none_or(|it| it.is_replaceable) => {
                Step::Campaign
            }
            Some(leader) => voters
                .find(|it| it.is_cut_from_unhealthy_voter && it.store != leader)
                .map_or(Step::Rest, |it| Step::QueryVoter(it.store)),
            None if voters.clone().all(|it| it.is_replaceable || has_no_claim(it)) => {
                Step::Campaign
            }
            None if voters.clone().all(|voter| voter.link.is_some()) => Step::Rest,
            None => voters
                .find(|it| it.link.is_some())
                .map_or(Step::Rest, |it| Step::QueryVoter(it.store)),
        }
    }

    /// Returns the voter that is the most likely to grant a vote.
    pub(super) fn choose_voter(&self, claimant: Option<NodeId>) -> Option<NodeId> {
        let voters = self.list_other_voters().filter(|voter| voter.link.is_some());
        voters
            .min_by_key(|voter| (Some(voter.store) == claimant, voter.eligibility))
            .map(|voter| voter.store)
    }

    /// Counts the voters, other than `excluded`, whose turn precedes this store's. Among equally fit ones
    /// the preferred leader is first. A hash breaks ties, which spreads a failed store's regions evenly.
    pub(super) fn get_rank(&self, region: &RegionDescriptor, excluded: [Option<NodeId>; 2]) -> u32 {
        let get_order = |store: NodeId, eligibility| {
            let seed = region.id.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ u64::from(store.0);
            let hash = (seed ^ (seed >> 31)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
            (eligibility, store != region.voters[0].store, hash, store)
        };
        let own_order = get_order(self.store, self.eligibility);
        let is_earlier = |voter: &&PeerView| {
            voter.link.is_some()
                && !excluded.contains(&Some(voter.store))
                && get_order(voter.store, voter.eligibility) < own_order
        };
        self.list_other_voters().filter(is_earlier).count() as u32
    }
}

#[cfg(test)]
mod tests {
    use torpor_proto::check::StoreStatus;
    use torpor_proto::region::Peer;
    use torpor_proto::{Epoch, KeyRange, RegionId, ReplicaId};

    use super::*;
    use crate::liveness::NeighborLiveness;

    const STORES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

    fn create_region(id: u64) -> RegionDescriptor {
        RegionDescriptor {
            id: RegionId(id),
            epoch: Epoch(1),
            range: KeyRange::default(),
            voters: STORES
                .iter()
                .map(|&store| Peer { replica: ReplicaId(store.0), store })
                .collect(),
            replica_move: None,
        }
    }

    /// `facts` has words such as `cut-12` and `slow-13` for links, and `hung-1` for stores.
    fn create_view(local: NodeId, facts: &str) -> View {
        let has_fact = |name: &str, store: NodeId| facts.contains(&format!("{name}-{store}"));
        let has_link_fact = |name: &str, from: NodeId, to: NodeId| {
            facts.contains(&format!("{name}-{}{}", from.min(to), from.max(to)))
        };
        let get_health = |store| match (has_fact("hung", store), has_fact("late", store)) {
            (true, _) => Health::DiskStalled,
            (_, true) => Health::NoTimestamps,
            _ => Health::Healthy,
        };
        let get_link = |from, to| match get_health(to) {
            health if from == to || has_link_fact("cut", from, to) || !health.can_follow() => None,
            Health::Healthy if has_link_fact("slow", from, to) => Some((to, LinkState::Slow)),
            Health::Healthy => Some((to, LinkState::Good)),
            _ => Some((to, LinkState::Unhealthy)),
        };
        let get_status = |store| StoreStatus {
            health: get_health(store),
            probation: has_fact("probation", store).then_some(Probation::AfterAbsence),
            has_late_commits: false,
            slowness: None,
            has_slow_disk: false,
            awaits_resuming_member: false,
            links: STORES.into_iter().filter_map(|to| get_link(store, to)).collect(),
        };
        let get_neighbor = |store| NeighborLiveness {
            status: Some(get_status(store)),
            is_synchronized: !has_fact("reset", store),
            is_starved: has_fact("starved", store),
            ..NeighborLiveness::default()
        };
        let others = STORES.into_iter().filter(|store| *store != local);
        let liveness = Liveness {
            store: local,
            status: get_status(local),
            disk_state: Default::default(),
            load_delays: Default::default(),
            holding_feed: None,
            is_stable: get_health(local) == Health::Healthy && !has_fact("unstable", local),
            has_service_stalled: false,
            may_be_isolated: false,
            neighbors: others
                .map(|it| (it, (!has_link_fact("cut", local, it)).then(|| get_neighbor(it))))
                .collect(),
        };
        View::judge_voters(&VoterSet::new(&create_region(1)), &liveness)
    }

    #[test]
    fn second_store_reconciles_with_the_facts() {
        use Step::{Campaign, QueryVoter, Rest};
        use Trigger::{Change, Required, Timeout};
        let first = Some(STORES[0]);
        for (facts, claimant, trigger, expected) in [
            ("", first, Change, Rest),
            ("", first, Required, Rest),
            ("cut-12 cut-13", first, Change, Campaign),
            ("cut-12", first, Timeout, Rest),
            ("cut-12", first, Required, Campaign),
            ("cut-13 cut-23", first, Change, Rest),
            ("cut-12 cut-23", first, Required, Rest),
            ("hung-1", first, Change, Campaign),
            ("hung-1 late-2", first, Change, Campaign),
            ("cut-12 cut-13 hung-2", first, Change, Rest),
            ("hung-1 hung-3", first, Required, Rest),
            ("hung-1 cut-23", first, Change, Rest),
            ("probation-1", first, Change, Rest),
            ("late-1", first, Change, Campaign),
            ("late-1 unstable-2", first, Change, Rest),
            ("late-1 late-2 late-3", first, Change, Rest),
            ("late-1 late-2 late-3 cut-12", first, Change, Rest),
            ("late-1 late-2", first, Change, Rest),
            ("late-1 late-2 cut-13", first, Change, QueryVoter(STORES[2])),
            ("late-1 late-3 cut-12", first, Change, Campaign),
            ("late-1 late-2 starved-1", first, Change, Campaign),
            ("slow-12", first, Change, Rest),
            ("slow-12 slow-13", first, Change, Campaign),
            ("slow-12 slow-13 slow-23", first, Change, Rest),
            ("", None, Change, Campaign),
            ("reset-1", None, Change, Rest),
            ("reset-1", None, Timeout, Campaign),
            ("cut-12 cut-13", None, Change, Campaign),
            ("cut-12", None, Timeout, QueryVoter(STORES[2])),
        ] {
            let step = create_view(STORES[1], facts).reconcile(claimant, trigger);
            assert_eq!(step, expected, "{facts:?}, {claimant:?}, {trigger:?}");
        }
    }

    #[test]
    fn connected_voters_agree_on_their_order() {
        let get_ranks = |facts, id| {
            STORES.map(|store| create_view(store, facts).get_rank(&create_region(id), [None; 2]))
        };
        for (facts, first_rank) in [("", 0), ("probation-1", 2), ("probation-1 late-2", 1)] {
            for mut ranks in (0..100).map(|id| get_ranks(facts, id)) {
                assert_eq!(ranks[0], first_rank, "{facts:?}");
                ranks.sort_unstable();
                assert_eq!(ranks, [0, 1, 2], "{facts:?}");
            }
        }
        let won_count =
            (0..1000).filter(|id| get_ranks("cut-12 cut-13", *id)[1..] == [0, 1]).count();
        assert!((450..550).contains(&won_count), "{won_count}");
    }
}
